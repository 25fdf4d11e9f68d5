//! What a group keeps for feeds: as the owner of source items their queues, and as the owner of feed keys their floors.
//!
//! Invariant: once a request was executed under a feed version, no later owner of its keys serves them with an older
//! map. The version is stored, and each handoff carries it.

mod arrivals;
mod queue;
mod queued_hashes;
pub(crate) mod shared_items;
mod tombstones;

pub(crate) use queue::build_queue_range;
pub(crate) use queued_hashes::RecordHash;

use crate::layout::RecordKind;
use crate::tree::Tree;
use arrivals::Arrivals;
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    ClusterMap, FeedBacklog, FeedQueueState, FeedWrites, GroupId, GroupOwnership, GroupStore, LeaderContext,
    MonotonicTime, RangeDigest, TableOwnership, Timestamp, Watermarks,
};
use queue::FeedQueue;
use serde::{Deserialize, Serialize};
use shared_items::HolderSweep;
use std::{collections::BTreeMap, time::Duration};
use tombstones::{Tombstones, measure_element};

/// After this long without a mark, a node of a higher rank runs the rounds.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);
/// It grows by this for each group, because rounds do.
const COORDINATOR_TIMEOUT_PER_GROUP: Duration = Duration::from_millis(2);
/// Rounds stay fast for this long after a request has waited for one.
const READER_TIMEOUT: Duration = Duration::from_secs(1);
/// While the disk is full, one mark in this interval logs its sequence.
const FULL_DISK_MARK_INTERVAL: Duration = Duration::from_secs(30);

/// What the destination of a migration must know about feeds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct FeedHandoff {
    pub(crate) feed_version: u64,
    /// The floor of the range's table, if that is a feed.
    floor: Option<Timestamp>,
}

pub(crate) struct Feeds {
    feed_version: u64,
    arrivals: Arrivals,
    /// The sequence of the latest record or mark.
    latest_sequence: Timestamp,
    queues: BTreeMap<TableId, FeedQueue>,
    holder_sweep: HolderSweep,
    tombstones: BTreeMap<TableId, Tombstones>,
    /// The memory of all their lists.
    tombstone_bytes: usize,
    /// Scans are scheduled for the tombstones of earlier leaders.
    has_scheduled_scans: bool,
    /// The scans of the feeds take turns, and that of this feed or a later one is next.
    scanned_feed_id: TableId,
    pub(crate) next_scan_at: MonotonicTime,
    /// From then on, a page of a backfill does not wait for the receivers of earlier pages.
    pub(crate) page_due_at: MonotonicTime,
    watermarks: BTreeMap<TableId, Watermarks>,
    /// The time of the latest mark, by the rank of its sender.
    mark_times: BTreeMap<u8, MonotonicTime>,
    /// When a mark last logged its sequence on a full disk.
    full_disk_marked_at: Option<MonotonicTime>,
    /// When a request last waited for a watermark.
    awaited_at: Option<MonotonicTime>,
    /// The generations of streams in the map of the latest maintenance.
    stream_ids: Vec<TableId>,
}

impl Feeds {
    pub(crate) fn load(store: &mut dyn GroupStore) -> Self {
        Self {
            feed_version: RecordKind::FeedVersion.load_records(store).pop().unwrap_or(0),
            arrivals: Arrivals::load(store),
            latest_sequence: Timestamp::default(),
            queues: FeedQueue::load_all(store),
            holder_sweep: HolderSweep::new(),
            tombstones: Tombstones::load_all(store),
            tombstone_bytes: 0,
            has_scheduled_scans: false,
            scanned_feed_id: TableId(0),
            next_scan_at: MonotonicTime::default(),
            watermarks: BTreeMap::new(),
            mark_times: BTreeMap::new(),
            page_due_at: MonotonicTime::default(),
            full_disk_marked_at: None,
            awaited_at: None,
            stream_ids: Vec::new(),
        }
    }

    /// A leader whose cluster map has a lower version could omit the capture of a change.
    pub(crate) fn get_version(&self) -> u64 {
        self.feed_version
    }

    #[inline]
    pub(crate) fn raise_version(&mut self, store: &mut dyn GroupStore, feed_version: u64) {
        if feed_version > self.feed_version {
            self.feed_version = feed_version;
            RecordKind::FeedVersion.put_record(store, &[], &feed_version);
        }
    }

    pub(crate) fn get_stream_ids(&self) -> &[TableId] {
        &self.stream_ids
    }

    pub(crate) fn find_queue(&mut self, feed_id: TableId) -> Option<&mut FeedQueue> {
        self.queues.get_mut(&feed_id)
    }

    /// `sequence` must be above that of every earlier record.
    pub(crate) fn enqueue_writes(
        &mut self,
        store: &mut dyn GroupStore,
        feed_id: TableId,
        sequence: Timestamp,
        writes: &FeedWrites,
    ) {
        self.observe_sequence(sequence);
        if !writes.is_empty() {
            self.queues
                .entry(feed_id)
                .or_insert_with(|| FeedQueue::new(feed_id))
                .append_record(store, sequence, writes);
        }
    }

    pub(crate) fn observe_sequence(&mut self, sequence: Timestamp) {
        self.latest_sequence = sequence;
    }

    pub(crate) fn list_backlogs(&self) -> Vec<FeedBacklog> {
        let backlogs = self.queues.iter().filter_map(|(&feed_id, queue)| {
            let lag = Duration::from_nanos(self.latest_sequence.0.saturating_sub(queue.get_head()?.0));
            Some(FeedBacklog { feed_id, size_bytes: queue.get_size_bytes(), lag_ms: lag.as_millis() as u64 })
        });
        backlogs.collect()
    }

    pub(crate) fn iterate_queue_states(&self) -> impl Iterator<Item = FeedQueueState> {
        self.queues.values().filter_map(FeedQueue::get_state)
    }

    pub(crate) fn open_tombstones(&mut self, feed_id: TableId) -> &mut Tombstones {
        self.tombstones.entry(feed_id).or_insert_with(|| Tombstones::new(feed_id, Timestamp::default()))
    }

    pub(crate) fn get_tombstone_bytes(&self) -> usize {
        self.tombstone_bytes
    }

    /// Lists the tombstone at `key`, or leaves it to a scan if the lists of all feeds would exceed `max_bytes`.
    pub(crate) fn list_tombstone(&mut self, version: Timestamp, key: &[u8], max_bytes: usize) {
        let total_bytes = self.tombstone_bytes + measure_element(key);
        let tombstones = self.open_tombstones(TableId::from_key(key));
        if total_bytes > max_bytes {
            tombstones.omit_tombstone(version);
        } else if tombstones.list_tombstone(version, key) {
            self.tombstone_bytes = total_bytes;
        }
    }

    /// Once for each leader, schedules a scan of each index that has one of `ranges`.
    pub(crate) fn schedule_scans<'r>(&mut self, map: &ClusterMap, ranges: impl Iterator<Item = &'r KeyRange>) {
        if self.has_scheduled_scans || map.is_unconfirmed || map.version < self.feed_version {
            return;
        }
        self.has_scheduled_scans = true;
        let feeds = ranges.filter_map(|range| map.feeds.get_feed(TableId::from_key(&range.start)));
        feeds
            .filter(|feed| feed.get_stream().is_none())
            .for_each(|feed| self.open_tombstones(feed.id).omit_earlier_tombstones());
    }

    /// Returns the next range of the scan whose turn it is.
    pub(crate) fn find_unscanned_range(&mut self, map: &ClusterMap, rng: &mut fastrand::Rng) -> Option<KeyRange> {
        let range = [self.scanned_feed_id, TableId(0)].into_iter().find_map(|first_id| {
            let mut feeds = self.tombstones.range_mut(first_id..).filter(|(id, _)| map.feeds.get_feed(**id).is_some());
            feeds.find_map(|(_, tombstones)| tombstones.find_unscanned_range(rng))
        })?;
        self.scanned_feed_id = TableId::from_key(&range.start);
        Some(range)
    }

    /// The scan has read the range of [`Self::find_unscanned_range`] up to `next_key`, which ends its turn.
    pub(crate) fn advance_scan(&mut self, next_key: Key) {
        self.open_tombstones(self.scanned_feed_id).advance_scan(next_key);
        self.scanned_feed_id.0 += 1;
    }

    /// See [`coppicedb_protocol::FeedMark::queue_heads`].
    pub(crate) fn collect_queue_heads(&self) -> BTreeMap<TableId, Timestamp> {
        self.queues.iter().filter_map(|(&feed_id, queue)| Some((feed_id, queue.get_head()?))).collect()
    }

    /// Returns a feed that gets the changes of the item `key` and whose queue exceeds `max_bytes`, with that queue's size.
    #[inline]
    pub(crate) fn find_backlog(&self, map: &ClusterMap, key: &[u8], max_bytes: u64) -> Option<(TableId, u64)> {
        if !map.feeds.is_captured_key(key) {
            return None;
        }
        let feeds = map.feeds.iterate_table_feeds(TableId::from_key(key));
        let mut sizes = feeds.filter_map(|feed| Some((feed.id, self.queues.get(&feed.id)?.get_size_bytes())));
        sizes.find(|&(_, size_bytes)| size_bytes > max_bytes)
    }

    /// Returns whether the queue of `feed_id` has no record up to `sequence` with `hash`, or none at all if that is `None`.
    pub(crate) fn is_delivered(&self, feed_id: TableId, sequence: Timestamp, hash: Option<RecordHash>) -> bool {
        !self.queues.get(&feed_id).is_some_and(|queue| queue.can_have_record(sequence, hash))
    }

    /// Returns the earlier owners of keys of `table_id` that can have records for `feed_id`, or `None` if one is unknown.
    pub(crate) fn list_earlier_owners(&self, table_id: TableId, feed_id: TableId) -> Option<Vec<GroupId>> {
        let delivered = self.get_watermarks(feed_id).delivered;
        let sources = self.arrivals.get_sources().get(&table_id).into_iter().flatten();
        let source_ids = sources.filter(|(_, sequence)| **sequence > delivered).map(|(&source_id, _)| source_id);
        (self.arrivals.get_anonymous_sequence() <= Some(delivered)).then(|| source_ids.collect())
    }

    /// See [`coppicedb_protocol::MarkDetails::ownership`].
    pub(crate) fn collect_ownership(&self, map: &ClusterMap, tree: &Tree) -> Option<GroupOwnership> {
        if self.arrivals.get_anonymous_sequence().is_some() {
            return None;
        }
        let build_entry = |(&table_id, sources): (&TableId, &BTreeMap<_, _>)| {
            (table_id, TableOwnership { earlier_owners: sources.clone(), ..TableOwnership::default() })
        };
        let mut ownership: GroupOwnership = self.arrivals.get_sources().iter().map(build_entry).collect();
        for (range, _) in tree.leaves.iter().filter(|(range, _)| map.feeds.is_captured_key(&range.start)) {
            ownership
                .entry(TableId::from_key(&range.start))
                .or_default()
                .digest
                .add_digest(RangeDigest::from_range(range));
        }
        Some(ownership)
    }

    /// See [`coppicedb_protocol::MarkDetails::awaited_feed_ids`].
    pub(crate) fn list_awaited_feeds(&self, map: &ClusterMap) -> Vec<TableId> {
        if self.arrivals.get_anonymous_sequence().is_some() {
            return map.feeds.iterate_feeds().map(|feed| feed.id).collect();
        }
        let arrived_feeds =
            self.arrivals.get_sources().keys().flat_map(|&table_id| map.feeds.iterate_table_feeds(table_id));
        let purged_feeds = self.tombstones.iter().filter(|(_, tombstones)| tombstones.needs_watermark());
        arrived_feeds.map(|feed| feed.id).chain(purged_feeds.map(|(&feed_id, _)| feed_id)).collect()
    }

    pub(crate) fn delete_delivered_arrivals(&mut self, context: &mut LeaderContext<'_>) {
        if context.map.is_unconfirmed || context.map.version < self.feed_version || !context.can_free_space() {
            return;
        }
        self.arrivals.delete_delivered_arrivals(context, |feed, sequence| {
            let last_sequence = feed.get_end_sequence().map_or(sequence, |end| end.min(sequence));
            self.watermarks.get(&feed.id).is_some_and(|watermarks| watermarks.delivered >= last_sequence)
        });
    }

    pub(crate) fn record_reader(&mut self, now: MonotonicTime) {
        self.awaited_at = Some(now);
    }

    pub(crate) fn has_readers(&self, now: MonotonicTime) -> bool {
        self.awaited_at.is_some_and(|time| now - time < READER_TIMEOUT)
    }

    pub(crate) fn get_watermarks(&self, feed_id: TableId) -> Watermarks {
        self.watermarks.get(&feed_id).copied().unwrap_or_default()
    }

    pub(crate) fn record_mark(&mut self, now: MonotonicTime, rank: u8, watermarks: &BTreeMap<TableId, Watermarks>) {
        self.mark_times.insert(rank, now);
        for (&feed_id, &watermarks) in watermarks {
            self.watermarks.entry(feed_id).or_default().advance_to(watermarks);
        }
    }

    /// Returns whether a mark may log its sequence now, although the disk is full.
    pub(crate) fn admit_full_disk_mark(&mut self, now: MonotonicTime) -> bool {
        let is_due = self.full_disk_marked_at.is_none_or(|time| now - time >= FULL_DISK_MARK_INTERVAL);
        if is_due {
            self.full_disk_marked_at = Some(now);
        }
        is_due
    }

    pub(crate) fn is_outranked(&self, map: &ClusterMap, now: MonotonicTime, rank: u8) -> bool {
        let timeout = COORDINATOR_TIMEOUT + COORDINATOR_TIMEOUT_PER_GROUP * map.groups.len() as u32;
        self.mark_times.range(..rank).any(|(_, &time)| now - time < timeout)
    }

    /// Removes and returns up to `max_count` listed tombstones that `delivered` has passed at least `delay` ago.
    pub(crate) fn take_due_tombstones(
        &mut self,
        now: MonotonicTime,
        delay: Duration,
        max_count: usize,
    ) -> Vec<(Timestamp, Key)> {
        let mut due_tombstones = Vec::new();
        for (feed_id, tombstones) in &mut self.tombstones {
            let delivered = self.watermarks.get(feed_id).copied().unwrap_or_default().delivered;
            tombstones.observe_watermark(now, delivered, delay);
            let remaining_count = max_count - due_tombstones.len();
            due_tombstones.extend(std::iter::from_fn(|| tombstones.pop_due_tombstone()).take(remaining_count));
        }
        self.tombstone_bytes -= due_tombstones.iter().map(|(_, key)| measure_element(key)).sum::<usize>();
        due_tombstones
    }

    /// Returns the part of the handoff of a range of `table_id`.
    pub(crate) fn build_handoff(&self, map: &ClusterMap, table_id: TableId) -> FeedHandoff {
        let floor = self.tombstones.get(&table_id).map(Tombstones::get_floor);
        FeedHandoff { feed_version: self.feed_version.max(map.feeds.version), floor }
    }

    /// `high_water` is at least every sequence of the range's source.
    pub(crate) fn apply_handoff(
        &mut self,
        context: &mut LeaderContext<'_>,
        table_id: TableId,
        source_id: GroupId,
        handoff: FeedHandoff,
        high_water: Timestamp,
    ) {
        if context.map.feeds.iterate_table_feeds(table_id).next().is_some() {
            self.arrivals.record_arrival(context, table_id, source_id, high_water);
        }
        let store = &mut *context.store;
        self.raise_version(store, handoff.feed_version);
        if let Some(floor) = handoff.floor {
            self.open_tombstones(table_id).raise_floor(store, floor);
        }
    }

    /// Follows the map: frees the queues of feeds in deletion, and the floors of those whose deletion is complete.
    pub(crate) fn drop_deleted_feeds(&mut self, context: &mut LeaderContext<'_>) {
        let map = context.map;
        self.stream_ids =
            map.feeds.iterate_feeds().filter(|feed| feed.get_stream().is_some()).map(|feed| feed.id).collect();
        if map.is_unconfirmed {
            return;
        }
        for (_, queue) in self.queues.extract_if(.., |&feed_id, _| map.is_table_dropped(feed_id)) {
            queue.delete_queue(context.store);
            self.holder_sweep = HolderSweep::new();
        }
        if context.format_version >= shared_items::MIN_SHARING_FORMAT_VERSION {
            self.holder_sweep.run_step(context.store, |feed_id| self.queues.contains_key(&feed_id));
        }
        for (_, tombstones) in self.tombstones.extract_if(.., |&feed_id, _| map.is_table_deleted(feed_id)) {
            self.tombstone_bytes -= tombstones.get_listed_bytes();
            tombstones.delete_floor(context.store);
        }
        self.watermarks.retain(|&feed_id, _| !map.is_table_dropped(feed_id));
    }
}
