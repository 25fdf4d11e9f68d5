//! Records each change of an item or a token for the consumers of changes, in the log entry of the change.

use super::Group;
use crate::change_log::ArchiveSettings;
use crate::migration::MigrationSource;
use coppicedb_model::{Change, Key, TableId, WriteKind};
use coppicedb_protocol::{ArchivedToken, ChangeRecord, LeaderContext, Prepare, Timestamp, Vote};

impl Group {
    /// Starts to log changes if the map shows a new backup. It precedes the first write under each map.
    pub(crate) fn follow_backup_table(&mut self, context: &mut LeaderContext<'_>) {
        let epoch = self.change_log.find_backup_epoch(context.map);
        if epoch.is_some() {
            self.adopt_archive_settings(context, ArchiveSettings { epoch, ..ArchiveSettings::default() });
        }
    }

    pub(crate) fn adopt_archive_settings(&mut self, context: &mut LeaderContext<'_>, settings: ArchiveSettings) {
        if self.change_log.merge_settings(context.store, context.map, settings) {
            MigrationSource::new(self).abort_unsealed_migrations(context);
        }
    }

    /// Records that `kind`, with the commit timestamp `timestamp`, has made `change`.
    pub(crate) fn log_change(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        timestamp: Timestamp,
        kind: &WriteKind,
        change: &Change,
    ) {
        let is_job_state =
            || context.map.tables.get(&TableId::from_key(key)).is_some_and(|t| t.get_kind().is_backup_state());
        if self.change_log.is_logging() && !matches!(change, Change::Keep) && !is_job_state() {
            let result = if let Change::Put(item) = change { Some(item) } else { None };
            let sequence = self.state.issue_timestamp(context);
            self.change_log.append_change(context.store, sequence, timestamp, key, kind, result);
        }
    }

    /// Records that `ledger_key` has been committed with the commit timestamp `timestamp`.
    pub(crate) fn log_committed_token(
        &mut self,
        context: &mut LeaderContext<'_>,
        ledger_key: &Key,
        digest: u128,
        timestamp: Timestamp,
    ) {
        if self.change_log.is_logging() {
            let token = self.records.get_tokens().build_archived_token(
                ledger_key,
                digest,
                timestamp,
                context.clock.get_latest(),
            );
            self.log_token(context, &token);
        }
    }

    /// Records the new lifetime of the token of `prepare`, if `vote` has renewed it.
    pub(crate) fn log_token_renewal(&mut self, context: &mut LeaderContext<'_>, prepare: &Prepare, vote: &Vote) {
        if let (&Vote::AlreadyCommitted(timestamp), Some(write)) = (vote, &prepare.ledger_write) {
            // An imported token can have a timestamp above the group's high-water mark.
            context.clock.observe_timestamp(timestamp);
            self.log_committed_token(context, &prepare.ledger_key, write.digest, timestamp);
        }
    }

    pub(crate) fn log_token(&mut self, context: &mut LeaderContext<'_>, token: &ArchivedToken) {
        let ChangeRecord { sequence, timestamp, key, kind, .. } = token.to_record(self.state.issue_timestamp(context));
        self.change_log.append_change(context.store, sequence, timestamp, &key, &kind, None);
    }
}
