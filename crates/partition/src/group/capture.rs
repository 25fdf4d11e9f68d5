//! Records each change of an item or a token for the consumers of changes, in the log entry of the change.

use super::Group;
use crate::change_log::ArchiveSettings;
use crate::feed::shared_items::{
    MIN_SHARED_BYTES, MIN_SHARING_FORMAT_VERSION, get_referenced_bytes, insert_reference, resolve_reference,
    store_shared_item,
};
use crate::migration::MigrationSource;
use coppicedb_model::{Change, IndexProjection, Item, Key, KeySchema, TableId, WriteKind};
use coppicedb_protocol::{
    ArchivedToken, AttemptId, ChangeOrigin, ChangeRecord, ClusterMap, FeedRecord, FeedSchema, FeedWrites, GroupError,
    GroupStore, LeaderContext, Limit, MAX_CAPTURING_GENERATION_COUNT, Overload, Prepare, StreamSchema, Timestamp, Vote,
};

/// Backfills, loads and time to live can fill this fraction of a feed's queue. The rest is for clients' writes.
const BULK_SHARE_DIVISOR: u64 = 4;

/// What has changed an item.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ChangeCause {
    /// A plain write or a load.
    Write,
    Transaction(AttemptId),
    /// Time to live.
    Expiry,
}

/// An action that has just been applied to an item.
pub(crate) struct AppliedChange<'a> {
    pub(crate) key: &'a Key,
    pub(crate) kind: &'a WriteKind,
    /// It can be omitted unless a feed gets the changes of `key`.
    pub(crate) old_item: Option<&'a Item>,
    pub(crate) change: &'a Change,
    /// The commit timestamp. A loaded item has none.
    pub(crate) timestamp: Option<Timestamp>,
    pub(crate) cause: ChangeCause,
}

fn can_share_entries(context: &LeaderContext<'_>, item_bytes: usize) -> bool {
    item_bytes >= MIN_SHARED_BYTES && context.format_version >= MIN_SHARING_FORMAT_VERSION
}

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

    /// The only capture of an item's change. The backup and all feeds get it with one sequence.
    pub(crate) fn log_change(&mut self, context: &mut LeaderContext<'_>, applied: AppliedChange<'_>) {
        let AppliedChange { key, kind, old_item, change, timestamp, cause } = applied;
        let map = context.map;
        let find_table = || map.tables.get(&TableId::from_key(key));
        let is_archived =
            self.change_log.is_logging() && !find_table().is_some_and(|table| table.get_kind().is_backup_state());
        let captured_table = map.feeds.is_captured_key(key).then(find_table).flatten();
        if !(is_archived || captured_table.is_some()) || matches!(change, Change::Keep) {
            return;
        }
        let feeds = map.feeds.iterate_table_feeds(TableId::from_key(key));
        // A slow clock would otherwise give the change a sequence that only an ended stream shows.
        if let Some(end_sequence) = feeds.filter_map(|feed| feed.get_end_sequence()).max() {
            self.state.raise_high_water(context, end_sequence);
        }
        let sequence = self.state.issue_timestamp(context);
        let result = if let Change::Put(item) = change { Some(item) } else { None };
        if is_archived {
            // Every restore point that has the name of a loaded table has all its items, whatever its timestamp is.
            let timestamp = timestamp.unwrap_or_default();
            self.change_log.append_change(context.store, sequence, timestamp, key, kind, result);
        }
        if let Some(table) = captured_table {
            let origin = self.build_origin(context, sequence, timestamp.unwrap_or(sequence), cause);
            let feeds = map.feeds.iterate_open_feeds(key);
            let records =
                feeds.map(|feed| (&**feed, feed.derive_writes(&table.key_schema, origin, key, old_item, result)));
            match result.filter(|item| can_share_entries(context, item.as_bytes().len())) {
                Some(item) => self.enqueue_large_item(context.store, sequence, &table.key_schema, item, records),
                None => records
                    .for_each(|(feed, writes)| self.feeds.enqueue_writes(context.store, feed.id, sequence, &writes)),
            }
        }
    }

    /// Queues `records`, and stores `item` once if that takes less space than their large index entries.
    fn enqueue_large_item<'a>(
        &mut self,
        store: &mut dyn GroupStore,
        sequence: Timestamp,
        table_schema: &KeySchema,
        item: &Item,
        records: impl Iterator<Item = (&'a FeedRecord, FeedWrites)>,
    ) {
        let mut referring_records = Vec::new();
        for (feed, mut writes) in records {
            if let FeedSchema::Index(index) = &feed.definition.schema {
                insert_reference(&mut writes);
                if get_referenced_bytes(&writes) > 0 {
                    referring_records.push((feed.id, index, writes));
                    continue;
                }
            }
            self.feeds.enqueue_writes(store, feed.id, sequence, &writes);
        }
        let entry_bytes: usize = referring_records.iter().map(|(_, _, writes)| get_referenced_bytes(writes)).sum();
        let is_shared = entry_bytes > item.as_bytes().len();
        if is_shared {
            let holder_ids: Vec<_> = referring_records.iter().map(|&(feed_id, ..)| feed_id).collect();
            store_shared_item(store, sequence, item, &holder_ids);
        }
        for (feed_id, index, mut writes) in referring_records {
            if !is_shared {
                resolve_reference(&mut writes, index, table_schema, item);
            }
            self.feeds.enqueue_writes(store, feed_id, sequence, &writes);
        }
    }

    /// Returns about the most that [`Self::log_change`] logs for `key`, if its old and its new item have up to
    /// `item_bytes` each.
    pub(crate) fn estimate_capture_bytes(&self, context: &LeaderContext<'_>, key: &[u8], item_bytes: usize) -> usize {
        let archived_bytes = if self.change_log.is_logging() { item_bytes } else { 0 };
        if !context.map.feeds.is_captured_key(key) {
            return archived_bytes;
        }
        let (mut entry_bytes, mut other_bytes) = (0, archived_bytes);
        for feed in context.map.feeds.iterate_open_feeds(key) {
            other_bytes += 2 * key.len();
            match &feed.definition.schema {
                FeedSchema::Index(index) if index.projection == IndexProjection::KeysOnly => {}
                FeedSchema::Index(_) => entry_bytes += item_bytes,
                FeedSchema::Stream(StreamSchema { view_type, .. }) => {
                    let image_count = usize::from(view_type.has_old_image()) + usize::from(view_type.has_new_image());
                    other_bytes += image_count * item_bytes;
                }
            }
        }
        other_bytes + if can_share_entries(context, item_bytes) { entry_bytes.min(item_bytes) } else { entry_bytes }
    }

    pub(crate) fn build_origin(
        &self,
        context: &LeaderContext<'_>,
        sequence: Timestamp,
        timestamp: Timestamp,
        cause: ChangeCause,
    ) -> ChangeOrigin {
        let unix_ms = context.clock.get_wall_time().as_millis() as u64;
        let attempt = if let ChangeCause::Transaction(attempt) = cause { Some(attempt) } else { None };
        ChangeOrigin {
            group_id: self.id,
            sequence,
            timestamp,
            attempt,
            unix_ms,
            is_expiry: cause == ChangeCause::Expiry,
        }
    }

    /// Refuses a write or a prepare of `key` while the feeds of its table are unknown, one is too far behind, or so
    /// many are ending that the change may not fit a frame.
    pub(crate) fn check_feed_backlog(&self, map: &ClusterMap, key: &[u8]) -> Result<(), GroupError> {
        // The feed version covers this too, except for a root that release 0.2.0 has created.
        if TableId::from_key(key) >= map.next_table_id {
            return Err(GroupError::NotReady);
        }
        if !map.feeds.is_captured_key(key) {
            return Ok(());
        }
        let mut generations = map.feeds.iterate_capturing_generations(TableId::from_key(key));
        if let Some(feed) = generations.nth(MAX_CAPTURING_GENERATION_COUNT) {
            let overload = Overload::from_backlog(Limit::FeedBacklog, self.id);
            return Err(GroupError::Overloaded(Overload { feed_id: Some(feed.id), ..overload }));
        }
        let max_bytes = self.config.max_feed_queue_bytes;
        let Some((feed_id, size_bytes)) = self.feeds.find_backlog(map, key, max_bytes) else { return Ok(()) };
        let overload = Overload::new(Limit::FeedBacklog, Some(self.id), size_bytes, max_bytes);
        Err(GroupError::Overloaded(Overload { feed_id: Some(feed_id), ..overload }))
    }

    /// Returns whether a backfill, a load or the expiry of `key` must wait for the feeds of its table.
    pub(crate) fn is_bulk_load_throttled(&self, map: &ClusterMap, key: &[u8]) -> bool {
        self.feeds.find_backlog(map, key, self.config.max_feed_queue_bytes / BULK_SHARE_DIVISOR).is_some()
    }

    /// Returns whether a backfill or a load of `key` must wait, also for the receivers of its earlier entries.
    pub(crate) fn is_fill_throttled(&mut self, map: &ClusterMap, key: &[u8]) -> bool {
        let feeds = map.feeds.iterate_table_feeds(TableId::from_key(key)).filter(|feed| map.is_feed_loading(feed.id));
        let sizes = feeds.filter_map(|feed| Some(self.feeds.find_queue(feed.id)?.get_size_bytes()));
        sizes.sum::<u64>() > self.config.max_fill_backlog_bytes || self.is_bulk_load_throttled(map, key)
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
