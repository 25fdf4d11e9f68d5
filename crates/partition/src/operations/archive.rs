//! A group's side of backups, restores and imports.

use super::{BlockReason, Purpose, TryResult, get_durable_barrier, read_item};
use crate::change_log::{ArchiveSettings, build_range_after};
use crate::intents::IntentState;
use crate::layout::{CHANGE_LOG, ITEMS, LEDGER_RECORDS};
use crate::leader::PartitionLeader;
use crate::retention::build_token_range;
use bytes::Bytes;
use coppicedb_model::{Change, Direction, Item, Key, KeyPosition, KeyRange, TableId, WriteKind};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, ArchivedToken, Barrier, BasePage, ChangeRecord, GroupError, GroupId,
    GroupResponse, GroupStore, LeaderContext, LogMark, LogPosition, Prepare, RequestId, ScanRequest, Timestamp, Vote,
    is_backup_state_table,
};

/// The caller repeats the request after a backoff.
const RETRY_LATER: BlockReason = BlockReason::Refusal(GroupError::Contended);

fn build_scan(range: KeyRange, size_bytes: usize) -> ScanRequest {
    ScanRequest { range, direction: Direction::Forward, max_item_count: u32::MAX, max_size_bytes: size_bytes as u32 }
}

fn reply_at_once(response: ArchiveResponse) -> TryResult {
    Ok((GroupResponse::Archive(Box::new(response)), Barrier::default()))
}

impl PartitionLeader {
    /// Like [`GroupStore::prefetch_range`], for what `request` reads.
    pub(super) fn prefetch_archive_read(
        &self,
        store: &mut dyn GroupStore,
        request: &ArchiveRequest,
        request_id: RequestId,
    ) -> bool {
        let (column, range) = match request {
            ArchiveRequest::ReadLog { after, .. } => (CHANGE_LOG, build_range_after(*after)),
            ArchiveRequest::ReadPage { range, .. } => (ITEMS, range.clone()),
            ArchiveRequest::ReadTokens { first_sequence, .. } => (LEDGER_RECORDS, build_token_range(*first_sequence)),
            _ => return false,
        };
        store.prefetch_range(column, &build_scan(range, self.config.chunk_size_bytes), request_id)
    }

    /// Starts to log changes if the map shows a new backup. It precedes the first write under each map.
    pub(crate) fn follow_backup_table(&mut self, context: &mut LeaderContext<'_>) {
        let epoch = self.change_log.find_backup_epoch(context.map);
        if epoch.is_some() {
            self.adopt_archive_settings(context, ArchiveSettings { epoch, ..ArchiveSettings::default() });
        }
    }

    pub(crate) fn adopt_archive_settings(&mut self, context: &mut LeaderContext<'_>, settings: ArchiveSettings) {
        if self.change_log.merge_settings(context.store, context.map, settings) {
            self.abort_unsealed_migrations(context);
        }
    }

    /// Records that `kind`, with the commit timestamp `timestamp`, has made `change`.
    pub(super) fn log_change(
        &mut self,
        context: &mut LeaderContext<'_>,
        key: &Key,
        timestamp: Timestamp,
        kind: &WriteKind,
        change: &Change,
    ) {
        let is_job_state =
            || context.map.tables.get(&TableId::from_key(key)).is_some_and(|t| is_backup_state_table(&t.name));
        if self.change_log.is_logging() && !matches!(change, Change::Keep) && !is_job_state() {
            let result = if let Change::Put(item) = change { Some(item) } else { None };
            let sequence = self.state.issue_timestamp(context);
            self.change_log.append_change(context.store, sequence, timestamp, key, kind, result);
        }
    }

    /// Records that `ledger_key` has been committed with the commit timestamp `timestamp`.
    pub(super) fn log_committed_token(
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
    pub(super) fn log_token_renewal(&mut self, context: &mut LeaderContext<'_>, prepare: &Prepare, vote: &Vote) {
        if let (&Vote::AlreadyCommitted(timestamp), Some(write)) = (vote, &prepare.ledger_write) {
            // An imported token can have a timestamp above the group's high-water mark.
            context.clock.observe_timestamp(timestamp);
            self.log_committed_token(context, &prepare.ledger_key, write.digest, timestamp);
        }
    }

    fn log_token(&mut self, context: &mut LeaderContext<'_>, token: &ArchivedToken) {
        let ChangeRecord { sequence, timestamp, key, kind, .. } = token.to_record(self.state.issue_timestamp(context));
        self.change_log.append_change(context.store, sequence, timestamp, &key, &kind, None);
    }

    pub(super) fn try_archive_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request: &ArchiveRequest,
    ) -> TryResult {
        self.check_ownership(context, request.get_key(), Purpose::Access)?;
        let response = match request {
            &ArchiveRequest::Mark { epoch, archived } => {
                self.mark_log(context, epoch, archived).map(ArchiveResponse::Mark)
            }
            &ArchiveRequest::ReadLog { after, through } => {
                let result = self.change_log.read_records(context.store, after, through, self.config.chunk_size_bytes);
                result.map(|(records, last_sequence)| ArchiveResponse::Log { records: records.into(), last_sequence })
            }
            ArchiveRequest::ReadPage { epoch, range } => {
                self.read_base_page(context, *epoch, range)?.map(ArchiveResponse::Page)
            }
            ArchiveRequest::Load(_) | ArchiveRequest::LoadTokens { can_use_reserve: false, .. }
                if context.store.is_disk_full() =>
            {
                Some(ArchiveResponse::DiskFull)
            }
            ArchiveRequest::Load(items) => self.load_items(context, items)?,
            &ArchiveRequest::ReadTokens { epoch, first_sequence } => self.join_epoch(context, epoch).then(|| {
                let (elapsed_ms, now) = (self.state.get_elapsed_ms(context.now), context.clock.get_latest());
                let max_bytes = self.config.chunk_size_bytes;
                let (tokens, next_sequence) =
                    self.records.get_tokens().read_tokens(context.store, elapsed_ms, now, first_sequence, max_bytes);
                ArchiveResponse::Tokens { tokens, next_sequence }
            }),
            ArchiveRequest::LoadTokens { tokens, source_time, .. } => {
                Some(self.load_tokens(context, tokens, *source_time)?)
            }
            ArchiveRequest::FinishLoad(table_ids) => {
                let loaded_table_ids = table_ids.iter().copied().collect();
                self.adopt_archive_settings(context, ArchiveSettings { epoch: None, loaded_table_ids });
                Some(ArchiveResponse::Done { map_version: self.change_log.get_map_version(context.map) })
            }
            ArchiveRequest::Ping => Some(ArchiveResponse::Done { map_version: context.map.version }),
            ArchiveRequest::Publish { .. } | ArchiveRequest::ConfirmTables { .. } => None,
            ArchiveRequest::IssueTimestamp => Some(ArchiveResponse::Issued(self.state.issue_timestamp(context))),
            ArchiveRequest::Probe if !self.pause.has_budget(context.now) => {
                return reply_at_once(ArchiveResponse::Outdated);
            }
            ArchiveRequest::Probe => return reply_at_once(ArchiveResponse::Done { map_version: context.map.version }),
            &ArchiveRequest::PauseWrites { pause_id } => return reply_at_once(self.pause_writes(context, pause_id)),
            &ArchiveRequest::ResumeWrites { pause_id, timestamp } => self.resume_writes(context, pause_id, timestamp),
            ArchiveRequest::PlaceRange { range, destination } => {
                Some(self.place_range(context, range, *destination)?)
            }
        };
        let response = GroupResponse::Archive(Box::new(response.unwrap_or(ArchiveResponse::Outdated)));
        Ok((response, get_durable_barrier(context)))
    }

    /// Returns whether the group logs its changes for `epoch`.
    fn join_epoch(&mut self, context: &mut LeaderContext<'_>, epoch: TableId) -> bool {
        self.adopt_archive_settings(context, ArchiveSettings { epoch: Some(epoch), ..ArchiveSettings::default() });
        self.change_log.is_logging_epoch(epoch)
    }

    fn mark_log(
        &mut self,
        context: &mut LeaderContext<'_>,
        epoch: TableId,
        archived: Option<LogPosition>,
    ) -> Option<LogMark> {
        if !self.join_epoch(context, epoch) {
            return None;
        }
        let sequence = self.state.issue_timestamp(context);
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        let (end, resolved) = self.change_log.mark_end(context.store, elapsed_ms, archived, sequence)?;
        let resolved =
            self.intents.iter().filter_map(|intent| intent.record.get_resolved_bound()).fold(resolved, Ord::min);
        Some(LogMark {
            end,
            resolved: self.migrations.iterate_sealed_bounds().fold(resolved, Ord::min),
            map_version: self.change_log.get_map_version(context.map),
            loaded_table_ids: self.change_log.get_settings().loaded_table_ids.iter().copied().collect(),
            is_backlogged: self.change_log.is_backlogged(),
        })
    }

    fn read_base_page(
        &mut self,
        context: &mut LeaderContext<'_>,
        epoch: TableId,
        range: &KeyRange,
    ) -> Result<Option<BasePage>, BlockReason> {
        if !self.join_epoch(context, epoch) {
            return Ok(None);
        }
        // An ordered put from before the backup discards an earlier put, which would then have no record.
        if self.intents.iter().any(|intent| matches!(intent.record.state, IntentState::OrderedPut { .. })) {
            return Err(RETRY_LATER);
        }
        let max_bytes = self.config.chunk_size_bytes;
        let mut range = self.find_owned_range(context, &build_scan(range.clone(), max_bytes))?;
        let mut items = Vec::new();
        let mut size_bytes = 0;
        let mut next_key = None;
        let pause_key = context.store.scan_step(ITEMS, &range, Direction::Forward, &mut |key, value| {
            if size_bytes >= max_bytes {
                next_key = Some(Key::copy_from_slice(key));
                return false;
            }
            size_bytes += key.len() + value.len();
            items.push((Key::copy_from_slice(key), Item::from_encoded(Bytes::copy_from_slice(value))));
            true
        });
        range.end = next_key.or(pause_key).unwrap_or(range.end);
        Ok(Some(BasePage { range, sequence: self.state.issue_timestamp(context), items }))
    }

    fn load_items(
        &mut self,
        context: &mut LeaderContext<'_>,
        items: &[(Key, Item)],
    ) -> Result<Option<ArchiveResponse>, BlockReason> {
        let loaded_table_ids = &self.change_log.get_settings().loaded_table_ids;
        if items.first().is_none_or(|(key, _)| loaded_table_ids.contains(&TableId::from_key(key))) {
            return Ok(None);
        }
        if context.is_storage_saturated || self.change_log.is_backlogged() {
            return Err(RETRY_LATER);
        }
        let item_count = items.iter().take_while(|(key, _)| self.tree.leaves.get(key).is_some()).count();
        for (key, item) in &items[..item_count] {
            match read_item(context.store, key) {
                None => {
                    let change = Change::Put(item.clone());
                    self.apply_change(context, key, None, &change);
                    // Every point that has the table's name has all of these items, whatever its timestamp is.
                    self.log_change(context, key, Timestamp::default(), &WriteKind::Put(item.clone()), &change);
                }
                Some(current) if current == *item => {}
                Some(_) => return Ok(Some(ArchiveResponse::DuplicateKey)),
            }
        }
        Ok(Some(ArchiveResponse::Loaded { item_count }))
    }

    fn load_tokens(
        &mut self,
        context: &mut LeaderContext<'_>,
        tokens: &[ArchivedToken],
        source_time: Timestamp,
    ) -> Result<ArchiveResponse, BlockReason> {
        let item_count = tokens.iter().take_while(|token| self.tree.leaves.get(&token.position).is_some()).count();
        let tokens = &tokens[..item_count];
        // A pending transaction with the same token would store a second record.
        let is_loaded = |key: &Key| {
            tokens
                .binary_search_by_key(&KeyPosition::from_key(key), |token| KeyPosition::from_key(&token.position))
                .is_ok()
        };
        // A full disk counts as saturated, and gets only the few tokens that its reserve can take.
        if (context.is_storage_saturated && !context.store.is_disk_full())
            || self.change_log.is_backlogged()
            || self.intents.iter().any(|intent| is_loaded(&intent.record.key))
        {
            return Err(RETRY_LATER);
        }
        let (elapsed_ms, now) = (self.state.get_elapsed_ms(context.now), self.state.issue_timestamp(context));
        for token in tokens {
            let token = self.records.load_token(context.store, elapsed_ms, token, source_time, now);
            if let Some(token) = token.filter(|_| self.change_log.is_logging()) {
                self.log_token(context, &token);
            }
        }
        Ok(ArchiveResponse::Loaded { item_count })
    }

    fn place_range(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        destination: GroupId,
    ) -> Result<ArchiveResponse, BlockReason> {
        if destination == self.group_id {
            return Ok(ArchiveResponse::Placed);
        }
        let range = self.tree.isolate_leaf(context, range);
        // It fails while the migration of an earlier try is in progress.
        self.start_migration(context, range, destination).ok();
        Err(RETRY_LATER)
    }
}
