//! A group's side of the delivery of changes to feeds.
//!
//! Invariants: every response waits behind the durable barrier, also for a duplicate, because a deposed leader would
//! otherwise publish uncommitted data. No commit and no `Apply` is refused for a feed's backlog, because two groups that
//! deliver to each other would deadlock.

use super::archive::RETRY_LATER;
use super::feed_waits::FeedWait;
use super::hash_key_order::await_intents;
use super::{BlockReason, Purpose, TryResult, get_durable_barrier};
use crate::feed::build_queue_range;
use crate::feed::shared_items::resolve_references;
use crate::group::{ChangeCause, Group, build_scan, check_items_known};
use crate::layout::{FEED_QUEUES, ITEMS};
use crate::shape::Access;
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    FeedMark, FeedRequest, FeedResponse, FeedSchema, FeedValue, GroupError, GroupOwnership, GroupResponse, GroupStore,
    LeaderContext, Limit, MarkDetails, Overload, RequestId, TableBounds, TableState, Timestamp,
};

/// The ranges of one [`FeedResponse::OwnedRanges`], which have at most about 1.5 MB of keys.
const MAX_CONFIRMED_RANGE_COUNT: usize = 256;
/// A backfill keeps this pace while clients' changes keep its queue above `max_fill_backlog_bytes`.
const MAX_PAGE_INTERVAL: std::time::Duration = std::time::Duration::from_secs(1);

/// Executes one try of a [`FeedRequest`].
pub(super) struct FeedExecutor<'a> {
    group: &'a mut Group,
}

impl<'a> FeedExecutor<'a> {
    pub(super) fn new(group: &'a mut Group) -> Self {
        Self { group }
    }

    /// Like [`GroupStore::prefetch_range`], for what `request` reads.
    pub(super) fn prefetch_reads(
        &mut self,
        store: &mut dyn GroupStore,
        request: &FeedRequest,
        request_id: RequestId,
    ) -> bool {
        let (column, range) = match request {
            FeedRequest::Apply(values) => {
                return store.prefetch_values(ITEMS, &mut values.iter().map(|(key, _)| key), request_id);
            }
            &(FeedRequest::ReadQueue { feed_id, after, through }
            | FeedRequest::ReadQueueChunks { feed_id, after, through, .. }) => {
                let Some(head) = self.group.feeds.find_queue(feed_id).and_then(|queue| queue.get_head()) else {
                    return false;
                };
                (FEED_QUEUES, build_queue_range(feed_id, after.max(head), through))
            }
            FeedRequest::Backfill { range, .. }
            | FeedRequest::FindHighestVersion { range }
            | FeedRequest::Trim { range } => (ITEMS, range.clone()),
            FeedRequest::Store { key, .. } => return store.prefetch_values(ITEMS, &mut [key].into_iter(), request_id),
            _ => return false,
        };
        !range.is_empty()
            && store.prefetch_range(
                column,
                &build_scan(range, request.get_chunk_count() * self.group.config.chunk_size_bytes),
                <[u8]>::len,
                request_id,
            )
    }

    pub(super) fn try_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request: &mut FeedRequest,
        wait: &mut Option<Box<FeedWait>>,
    ) -> TryResult {
        let create_wait = |group: &Group, now| Box::new(FeedWait::new(group, now));
        let chunk_count = request.get_chunk_count();
        let feeds = &mut self.group.feeds;
        let response = match request {
            FeedRequest::ReadQueue { feed_id, after, through }
            | FeedRequest::ReadQueueChunks { feed_id, after, through, .. } => {
                let max_bytes = chunk_count * self.group.config.chunk_size_bytes;
                let queue = feeds.find_queue(*feed_id);
                let batch = queue.map(|queue| queue.read_batch(context.store, *after, *through, max_bytes));
                FeedResponse::Batch(resolve_references(context, *feed_id, batch.unwrap_or_default())?)
            }
            FeedRequest::AcknowledgeQueue { feed_id, sequences } => {
                if let Some(queue) = feeds.find_queue(*feed_id) {
                    queue.remove_records(context.store, sequences);
                }
                FeedResponse::Done
            }
            FeedRequest::Apply(values) => self.apply_values(context, values)?,
            FeedRequest::ReserveDelivery { .. } => unreachable!("the node answers a reservation"),
            FeedRequest::Backfill { feed_id, range } => self.backfill_page(context, *feed_id, range)?,
            FeedRequest::Mark { rank, previous_sequence, watermarks } => {
                feeds.record_mark(context.now, *rank, watermarks);
                let (mark, table_bounds) = self.build_mark(context, *previous_sequence);
                FeedResponse::Mark(FeedMark { closed: table_bounds.limit_closed(mark.closed, None), ..mark })
            }
            FeedRequest::MarkFeeds { rank, previous_sequence, watermarks, needs_ownership } => {
                feeds.record_mark(context.now, *rank, watermarks);
                let mut awaited_feed_ids = feeds.list_awaited_feeds(context.map);
                // A full disk takes a stream's records only near its watermark.
                if context.store.is_disk_full() {
                    awaited_feed_ids.extend(feeds.get_stream_ids());
                }
                let ownership = needs_ownership.then(|| self.collect_ownership(context, watermarks.keys())).flatten();
                let (mark, table_bounds) = self.build_mark(context, *previous_sequence);
                FeedResponse::DetailedMark(mark, MarkDetails { awaited_feed_ids, ownership, table_bounds })
            }
            FeedRequest::CheckRank { rank } => {
                FeedResponse::Outranked(feeds.is_outranked(context.map, context.now, *rank))
            }
            FeedRequest::GetWatermarks { feed_id } => {
                let mut watermarks = feeds.get_watermarks(*feed_id);
                if watermarks.is_outdated_at(context.clock.get_latest()) {
                    watermarks.visible = Timestamp::default();
                }
                FeedResponse::Watermarks(watermarks)
            }
            FeedRequest::AwaitVisibility { feed_id, ticket } => {
                let wait = wait.get_or_insert_with(|| create_wait(self.group, context.now));
                wait.await_visibility(context, self.group, *feed_id, ticket)?
            }
            FeedRequest::AwaitDelivery { feed_id, range } => {
                let wait = wait.get_or_insert_with(|| create_wait(self.group, context.now));
                wait.await_delivery(context, self.group, *feed_id, range)?
            }
            FeedRequest::TraceDelivery { feed_id, range, is_earlier_owner } => {
                let wait = wait.get_or_insert_with(|| create_wait(self.group, context.now));
                wait.trace_delivery(context, self.group, *feed_id, range, *is_earlier_owner)?
            }
            FeedRequest::AwaitIntents { range, attempt_and_priority } => {
                let wait = wait.get_or_insert_with(|| create_wait(self.group, context.now));
                let own_attempt = attempt_and_priority.map(|(attempt, _)| attempt);
                await_intents(context, self.group, range, wait.arrival_ordinal, own_attempt)?
            }
            FeedRequest::ConfirmFeeds { range, map_version } => {
                // The admission of this request has logged the feed version of the leader's map.
                if context.map.version < *map_version {
                    return Err(BlockReason::Refusal(GroupError::NotReady));
                }
                self.group.check_ownership(context, [&range.start], Purpose::Access)?;
                let mut ranges = self.group.list_owned_parts(range);
                ranges.truncate(MAX_CONFIRMED_RANGE_COUNT);
                FeedResponse::OwnedRanges(ranges)
            }
            FeedRequest::Store { key, value } => {
                self.check_stream_write(context, key)?;
                self.group.store_feed_value(context, key, value);
                FeedResponse::Done
            }
            FeedRequest::Trim { range } => {
                self.check_stream_write(context, &range.start)?;
                FeedResponse::Trimmed { next_key: self.group.trim_stream(context, range)? }
            }
            FeedRequest::FindHighestVersion { range } => {
                let (next_key, items) = self.group.read_stored_page(context, range)?;
                let floor = self.group.feeds.open_tombstones(TableId::from_key(&range.start)).get_floor();
                let versions = items.iter().map(|(_, item)| FeedValue::from_item(item).version);
                FeedResponse::HighestVersion { next_key, version: versions.fold(floor, Ord::max) }
            }
        };
        Ok((GroupResponse::Feed(Box::new(response)), get_durable_barrier(context)))
    }

    /// Checks that the retention of a stream can write the owned `key` now.
    fn check_stream_write(&mut self, context: &mut LeaderContext<'_>, key: &Key) -> Result<(), BlockReason> {
        self.group.check_ownership(context, [key], Purpose::Access)?;
        check_items_known(context.store, [key])?;
        if context.map.feeds.get_feed(TableId::from_key(key)).and_then(|feed| feed.get_stream()).is_none() {
            return Err(BlockReason::Refusal(GroupError::NotReady));
        }
        if context.can_free_space() { Ok(()) } else { Err(RETRY_LATER) }
    }

    /// Removes the applied ones from `values`, so that a later try continues with the rest.
    fn apply_values(
        &mut self,
        context: &mut LeaderContext<'_>,
        values: &mut Vec<(Key, FeedValue)>,
    ) -> Result<FeedResponse, BlockReason> {
        self.group.check_ownership(context, values.iter().map(|(key, _)| key), Purpose::Access)?;
        check_items_known(context.store, values.iter().map(|(key, _)| key))?;
        // The entries of a load wait for the same disks as its items.
        let is_loading = |(key, _): &(Key, FeedValue)| {
            let feed = context.map.feeds.get_feed(TableId::from_key(key));
            let table = feed.and_then(|feed| context.map.tables.get(&feed.definition.table_id));
            table.is_some_and(|table| table.get_state() == TableState::Loading)
        };
        let is_disk_full = context.store.is_disk_full();
        if is_disk_full && !self.group.can_deliver_into_reserve(context, values) {
            return Err(BlockReason::Refusal(GroupError::DiskFull));
        }
        if (context.is_storage_saturated && !is_disk_full)
            || (context.store.has_full_voter() && values.iter().any(is_loading))
        {
            let overload = Overload::from_backlog(Limit::StorageBacklog, self.group.id);
            return Err(BlockReason::Refusal(GroupError::Overloaded(overload)));
        }
        if values.iter().any(|(key, _)| self.group.migrations.is_throttled(key, context.now)) {
            return Err(BlockReason::Throttle);
        }
        while let Some((key, value)) = values.pop() {
            self.group.record_access(context, &key, Access::Write);
            self.group.apply_feed_value(context, &key, &value);
            if context.store.is_batch_full() && !values.is_empty() {
                return Err(BlockReason::FullBatch);
            }
        }
        Ok(FeedResponse::Done)
    }

    /// Reads and queues in one step, so that each later change of these items has a higher version than their entries.
    fn backfill_page(
        &mut self,
        context: &mut LeaderContext<'_>,
        feed_id: TableId,
        range: &KeyRange,
    ) -> Result<FeedResponse, BlockReason> {
        let map = context.map;
        if map.is_table_dropped(feed_id) {
            return Err(BlockReason::Refusal(GroupError::TableDropped));
        }
        let table_id = TableId::from_key(&range.start);
        let feed = map.feeds.iterate_table_feeds(table_id).find(|feed| feed.id == feed_id);
        let feed =
            feed.filter(|feed| feed.start.sequence.is_some() && matches!(feed.definition.schema, FeedSchema::Index(_)));
        let feed = feed.ok_or(BlockReason::Refusal(GroupError::NotReady))?;
        self.group.check_ownership(context, [&range.start], Purpose::Access)?;
        let is_throttled = if context.now < self.group.feeds.page_due_at {
            self.group.is_fill_throttled(map, &range.start)
        } else {
            self.group.is_bulk_load_throttled(map, &range.start)
        };
        if context.is_storage_saturated || is_throttled {
            return Err(RETRY_LATER);
        }
        self.group.feeds.page_due_at = context.now + MAX_PAGE_INTERVAL;
        let (next_key, items) = self.group.read_stored_page(context, range)?;
        let sequence = self.group.state.issue_timestamp(context);
        let origin = self.group.build_origin(context, sequence, sequence, ChangeCause::Write);
        let schema = &map.tables[&table_id].key_schema;
        let writes = items.iter().flat_map(|(key, item)| feed.derive_writes(schema, origin, key, None, Some(item)));
        self.group.feeds.enqueue_writes(context.store, feed_id, sequence, &writes.collect());
        let size_bytes = items.iter().map(|(key, item)| (key.len() + item.as_bytes().len()) as u64).sum();
        Ok(FeedResponse::Backfilled { next_key, size_bytes })
    }

    /// First creates the missing roots of the tables of `feed_ids`, because no group would report a table without one.
    fn collect_ownership<'i>(
        &mut self,
        context: &mut LeaderContext<'_>,
        feed_ids: impl Iterator<Item = &'i TableId>,
    ) -> Option<GroupOwnership> {
        let map = context.map;
        for table_id in feed_ids.filter_map(|&feed_id| Some(map.feeds.get_feed(feed_id)?.definition.table_id)) {
            if !(context.store.is_disk_full() || map.is_table_dropped(table_id)) {
                self.group.create_root(context, table_id);
            }
        }
        self.group.feeds.collect_ownership(map, &self.group.tree)
    }

    fn build_mark(&mut self, context: &mut LeaderContext<'_>, previous_sequence: Timestamp) -> (FeedMark, TableBounds) {
        let Group { feeds, state, intents, migrations, migrated_ranges, .. } = &mut *self.group;
        let map = context.map;
        // A group with a full disk keeps its log space for elections. Its marks must still advance, because a record above
        // `delivered` never expires.
        let sequence = if !context.store.is_disk_full() || feeds.admit_full_disk_mark(context.now) {
            state.issue_timestamp(context)
        } else {
            state.issue_unlogged_bound(context)
        };
        feeds.observe_sequence(sequence);
        let captured_intents = intents.iter().filter(|intent| map.feeds.is_captured_key(&intent.record.key));
        let mut table_bounds = TableBounds::default();
        table_bounds.add_bounds(
            captured_intents.filter_map(|intent| {
                Some((TableId::from_key(&intent.record.key), intent.record.get_resolved_bound()?))
            }),
        );
        // An intent can move from a group that this round has not marked yet to one that it has.
        table_bounds.add_bounds(migrations.iterate_sealed_bounds());
        let mark = FeedMark {
            sequence,
            closed: migrated_ranges.iterate_bounds_after(previous_sequence).fold(sequence, Ord::min),
            map_version: migrated_ranges.get_map_version(map),
            feed_version: feeds.get_version(),
            queue_heads: feeds.collect_queue_heads(),
            has_readers: feeds.has_readers(context.now),
        };
        (mark, table_bounds)
    }
}
