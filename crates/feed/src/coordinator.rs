//! Marks all data groups in rounds, publishes the watermarks, and completes the barriers of feeds.
//!
//! The first member of the controller's group does this, and another one takes over when it falls silent. Several
//! coordinators can run at once, because the result of each round holds by itself.
//!
//! For the same reason, a round need not wait for the last marks of the previous one. While a group is late, the marks
//! also show the ownership of tables, and a round counts for each table that does not need that group.
//!
//! Readers get their tickets and watermarks from the root group of their table. Those groups are also marked right before
//! and right after a round, which spares a reader one interval each time.

use crate::client::call_group;
use crate::host::{FeedConfig, FeedHost, IDLE_INTERVAL, OWNERSHIP_FORMAT_VERSION};
use crate::watermarks::{Barrier, BarrierTracker, Marks, Round, WatermarkTracker};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    CatalogRequest, ClientRequest, ClusterMap, FeedMark, FeedRecord, FeedRequest, FeedResponse, GroupId,
    GroupOwnership, MarkDetails, TableBounds, Timestamp, Watermarks,
};
use futures_util::future::{Either, FutureExt, LocalBoxFuture, pending, select};
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::Cell, pin::pin, time::Duration};

/// Bounds the rate of the coordinator's messages in a large cluster, without and with waiting readers.
const MIN_INTERVAL_PER_GROUP: Duration = Duration::from_micros(500);
const MIN_FAST_INTERVAL_PER_GROUP: Duration = Duration::from_micros(100);
/// After this time, the next round no longer waits for the last tenth of a round's marks.
const STRAGGLER_TIMEOUT: Duration = Duration::from_millis(50);
const STRAGGLER_DIVISOR: usize = 10;
/// It waits for the others for this time and [`MIN_INTERVAL_PER_GROUP`], so that rounds do not pile up at a busy node.
const MAJORITY_TIMEOUT: Duration = Duration::from_millis(500);
/// While this many rounds with all groups are pending, a new round omits the groups with [`MAX_PENDING_MARK_COUNT`].
const MAX_FULL_ROUND_COUNT: usize = 8;
const MAX_PENDING_MARK_COUNT: usize = 4;
/// A round waits for the map of its marks until this many later ones have started.
const MAX_MAP_WAIT_COUNT: u64 = 200;
/// After this time without an answer, a further group is asked for the coordinator's rank.
const RANK_TIMEOUT: Duration = Duration::from_millis(100);

enum Event {
    /// The end of a mark, and the number of the round that it belongs to.
    Marked(GroupId, Option<u64>, Option<(FeedMark, MarkDetails)>),
    BarriersRequested,
}

#[derive(Default)]
struct PendingRound {
    /// The groups have issued these sequences before the round began.
    earlier_sequences: BTreeMap<GroupId, Timestamp>,
    marks: Marks,
    table_bounds: TableBounds,
    ownership: BTreeMap<GroupId, GroupOwnership>,
    /// It has asked every group.
    is_full: bool,
    pending_count: usize,
    /// Those of the pending groups that were not already late when the round began.
    prompt_group_ids: BTreeSet<GroupId>,
    /// `ownership` has grown since it was last evaluated.
    has_new_ownership: bool,
}

#[derive(Default)]
struct GroupState {
    pending_mark_count: usize,
    /// See [`MarkDetails::awaited_feed_ids`].
    awaited_feed_ids: Vec<TableId>,
}

struct Coordinator<'a, H> {
    host: &'a H,
    rank: u8,
    calls: FuturesUnordered<LocalBoxFuture<'a, Event>>,
    groups: BTreeMap<GroupId, GroupState>,
    /// The sequence of each group's latest mark.
    previous_sequences: BTreeMap<GroupId, Timestamp>,
    /// The groups whose latest mark has reported waiting readers.
    awaited_group_ids: BTreeSet<GroupId>,
    rounds: BTreeMap<u64, PendingRound>,
    latest_round_number: u64,
    /// The latest round that has ended lacked a mark, or had one that did not advance, as on a full disk.
    has_stalled_group: bool,
    /// The root groups of streams have had no publication since the latest round began.
    is_stream_publication_due: bool,
    tracker: WatermarkTracker,
    /// The barrier of all feeds under the key `None`, and those of single tables' streams. Each tracker gets no round up to
    /// its number.
    barriers: BTreeMap<Option<TableId>, (BarrierTracker, u64)>,
    is_requesting_barriers: bool,
}

pub(crate) async fn run_rounds(host: &impl FeedHost, config: FeedConfig, is_coordinator: &Cell<bool>) {
    let (mut coordinator, mut rank_group_id) = (Coordinator::new(host), GroupId::CONTROLLER);
    loop {
        let rank = find_leading_rank(host, &mut rank_group_id).await;
        is_coordinator.set(rank.is_some());
        let Some(rank) = rank else {
            coordinator.cancel_rounds();
            host.sleep_for(IDLE_INTERVAL).await;
            continue;
        };
        coordinator.rank = rank;
        coordinator.run_round().await;
        coordinator.wait_for_interval(config).await;
    }
}

/// Returns the node's rank if it must run the next round. It first asks `asked_group_id`, the last group that has answered.
async fn find_leading_rank(host: &impl FeedHost, asked_group_id: &mut GroupId) -> Option<u8> {
    let map = Some(host.get_map()).filter(|map| !map.feeds.is_empty())?;
    let rank = map.groups.get(&GroupId::CONTROLLER)?.members.iter().position(|&id| id == host.get_node_id())? as u8;
    let mut group_ids = Vec::from_iter(map.iterate_active_data_groups().map(|group| group.id));
    if rank == 0 {
        return (!group_ids.is_empty()).then_some(rank);
    }
    group_ids.sort_by_key(|group_id| group_id != asked_group_id);
    let check_rank =
        async |group_id| (group_id, call_group(host, Some(group_id), FeedRequest::CheckRank { rank }).await);
    let (mut group_ids, mut calls) = (group_ids.into_iter(), FuturesUnordered::new());
    loop {
        calls.extend(group_ids.next().map(&check_rank));
        match select(calls.next(), pin!(host.sleep_for(RANK_TIMEOUT))).await {
            Either::Left((Some((group_id, Ok(FeedResponse::Outranked(is_outranked)))), _)) => {
                *asked_group_id = group_id;
                return (!is_outranked).then_some(rank);
            }
            Either::Left((None, _)) => return None,
            _ => {}
        }
    }
}

/// Returns whether `feed_version` completes a barrier of a stream of `table_id`, or of any feed if that is `None`.
fn has_due_barrier(map: &ClusterMap, table_id: Option<TableId>, feed_version: u64) -> bool {
    let is_due = |feed: &FeedRecord| {
        feed.end.into_iter().chain([feed.start]).any(|barrier| barrier.is_completed_by(feed_version))
    };
    match table_id {
        None => map.feeds.iterate_feeds().any(|feed| is_due(feed)),
        Some(table_id) => {
            map.feeds.iterate_table_feeds(table_id).any(|feed| feed.get_stream().is_some() && is_due(feed))
        }
    }
}

impl<'a, H: FeedHost> Coordinator<'a, H> {
    fn new(host: &'a H) -> Self {
        Self {
            host,
            rank: 0,
            calls: FuturesUnordered::new(),
            groups: BTreeMap::new(),
            previous_sequences: BTreeMap::new(),
            awaited_group_ids: BTreeSet::new(),
            rounds: BTreeMap::new(),
            latest_round_number: 0,
            has_stalled_group: false,
            is_stream_publication_due: false,
            tracker: WatermarkTracker::default(),
            barriers: BTreeMap::new(),
            is_requesting_barriers: false,
        }
    }

    fn cancel_rounds(&mut self) {
        self.calls.clear();
        self.groups.clear();
        self.rounds.clear();
        self.is_requesting_barriers = false;
    }

    /// Handles the ends of calls until `is_done` holds, or for `timeout`.
    async fn process_events(&mut self, timeout: Duration, is_done: impl Fn(&Self) -> bool) {
        let mut timer = pin!(self.host.sleep_for(timeout));
        while !is_done(self) {
            let next_event = async { if let Some(event) = self.calls.next().await { event } else { pending().await } };
            let event = match select(pin!(next_event), &mut timer).await {
                Either::Left((event, _)) => event,
                Either::Right(_) => return,
            };
            match event {
                Event::Marked(group_id, round_number, reply) => self.handle_mark(group_id, round_number, reply),
                Event::BarriersRequested => self.is_requesting_barriers = false,
            }
        }
    }

    fn count_pending_marks(&self, group_id: GroupId) -> usize {
        self.groups.get(&group_id).map_or(0, |group| group.pending_mark_count)
    }

    /// Starts a round, and returns once most of its marks have arrived.
    async fn run_round(&mut self) {
        let is_full = self.rounds.values().filter(|round| round.is_full).count() < MAX_FULL_ROUND_COUNT;
        let mut group_ids = Vec::from_iter(self.host.get_map().iterate_active_data_groups().map(|group| group.id));
        group_ids.retain(|&id| is_full || self.count_pending_marks(id) < MAX_PENDING_MARK_COUNT);
        let round = PendingRound {
            earlier_sequences: self.previous_sequences.clone(),
            is_full,
            pending_count: group_ids.len(),
            prompt_group_ids: group_ids.iter().copied().filter(|&id| self.count_pending_marks(id) == 0).collect(),
            ..PendingRound::default()
        };
        (self.latest_round_number, self.is_stream_publication_due) = (self.latest_round_number + 1, true);
        let number = self.latest_round_number;
        self.start_marks(&group_ids, Some(number));
        self.rounds.insert(number, round);
        let has_ended = |this: &Self| this.rounds.get(&number).is_none_or(|round| round.pending_count == 0);
        self.process_events(STRAGGLER_TIMEOUT, has_ended).await;
        let straggler_count = group_ids.len() / STRAGGLER_DIVISOR;
        let has_most_marks =
            |this: &Self| this.rounds.get(&number).is_none_or(|round| round.prompt_group_ids.len() <= straggler_count);
        self.process_events(MAJORITY_TIMEOUT + MIN_INTERVAL_PER_GROUP * group_ids.len() as u32, has_most_marks).await;
        self.evaluate_rounds(Vec::from_iter(self.rounds.keys().copied()));
    }

    async fn wait_for_interval(&mut self, config: FeedConfig) {
        let group_count = self.host.get_map().groups.len() as u32;
        let has_readers = |this: &Self| !this.awaited_group_ids.is_empty();
        self.process_events(config.round_interval.max(MIN_INTERVAL_PER_GROUP * group_count), has_readers).await;
        if !has_readers(self) {
            return;
        }
        let interval = config.fast_round_interval.max(MIN_FAST_INTERVAL_PER_GROUP * group_count);
        self.process_events(interval, |_| false).await;
        // After a short interval, the marks of the publication are recent enough to serve as tickets.
        if interval > 2 * config.fast_round_interval {
            let group_ids = self.mark_responsive_groups(self.awaited_group_ids.clone());
            let has_tickets = |this: &Self| group_ids.iter().all(|&id| this.count_pending_marks(id) == 0);
            self.process_events(STRAGGLER_TIMEOUT, has_tickets).await;
        }
    }

    /// Starts marks outside of a round, and returns their groups.
    fn mark_responsive_groups(&mut self, mut group_ids: BTreeSet<GroupId>) -> Vec<GroupId> {
        group_ids.retain(|&id| self.count_pending_marks(id) < MAX_PENDING_MARK_COUNT);
        let group_ids = Vec::from_iter(group_ids);
        self.start_marks(&group_ids, None);
        group_ids
    }

    /// Returns the watermarks of the feeds whose table has its root in each of `group_ids`, and of those that it awaits.
    fn select_watermarks(&self, group_ids: &[GroupId]) -> BTreeMap<GroupId, BTreeMap<TableId, Watermarks>> {
        let map = self.host.get_map();
        let mut selection: BTreeMap<_, _> = group_ids.iter().map(|&group_id| (group_id, BTreeMap::new())).collect();
        let rooted_feeds = map.feeds.iterate_feeds().map(|feed| (feed.source_group_id, feed.id));
        let groups = group_ids.iter().filter_map(|&group_id| Some((group_id, self.groups.get(&group_id)?)));
        let awaited_feeds =
            groups.flat_map(|(id, group)| group.awaited_feed_ids.iter().map(move |&feed_id| (id, feed_id)));
        for (group_id, feed_id) in rooted_feeds.chain(awaited_feeds) {
            if let Some(watermarks) = selection.get_mut(&group_id) {
                watermarks.insert(feed_id, self.tracker.get_watermarks(feed_id).unwrap_or_default());
            }
        }
        selection
    }

    fn start_marks(&mut self, group_ids: &[GroupId], round_number: Option<u64>) {
        let (host, rank) = (self.host, self.rank);
        let needs_ownership = round_number.is_some() && (self.has_stalled_group || !self.rounds.is_empty());
        for (group_id, watermarks) in self.select_watermarks(group_ids) {
            let previous_sequence = self.previous_sequences.get(&group_id).copied().unwrap_or_default();
            let request = if host.is_format_version_active(OWNERSHIP_FORMAT_VERSION) {
                FeedRequest::MarkFeeds { rank, previous_sequence, watermarks, needs_ownership }
            } else {
                FeedRequest::Mark { rank, previous_sequence, watermarks: self.tracker.collect_watermarks() }
            };
            self.groups.entry(group_id).or_default().pending_mark_count += 1;
            let call = call_group(host, Some(group_id), request).map(move |result| {
                let reply = match result {
                    Ok(FeedResponse::Mark(mark)) => Some((mark, MarkDetails::default())),
                    Ok(FeedResponse::DetailedMark(mark, details)) => Some((mark, details)),
                    _ => None,
                };
                Event::Marked(group_id, round_number, reply)
            });
            self.calls.push(call.boxed_local());
        }
    }

    fn handle_mark(&mut self, group_id: GroupId, round_number: Option<u64>, reply: Option<(FeedMark, MarkDetails)>) {
        let group = self.groups.entry(group_id).or_default();
        group.pending_mark_count -= 1;
        let mut round = round_number.and_then(|number| self.rounds.get_mut(&number));
        self.awaited_group_ids.remove(&group_id);
        if let Some((mark, MarkDetails { awaited_feed_ids, ownership, table_bounds })) = reply {
            group.awaited_feed_ids = awaited_feed_ids;
            self.awaited_group_ids.extend(mark.has_readers.then_some(group_id));
            self.previous_sequences.insert(group_id, mark.sequence);
            if let Some(round) = &mut round {
                round.marks.insert(group_id, mark);
                round.table_bounds.add_bounds(table_bounds.iterate_bounds());
                round.has_new_ownership |= ownership.is_some();
                round.ownership.extend(ownership.map(|ownership| (group_id, ownership)));
            }
        }
        if let Some(round) = round {
            round.pending_count -= 1;
            round.prompt_group_ids.remove(&group_id);
            if round.pending_count == 0 {
                self.evaluate_rounds(Vec::from_iter(round_number));
            }
        }
    }

    /// Advances the watermarks by these rounds, and sends them to the groups at which reads wait or consumers poll.
    fn evaluate_rounds(&mut self, numbers: Vec<u64>) {
        let map = self.host.get_map();
        if numbers.into_iter().filter(|&number| self.evaluate_round(&map, number)).count() == 0 {
            return;
        }
        let mut group_ids = self.awaited_group_ids.clone();
        if std::mem::take(&mut self.is_stream_publication_due) {
            let streams = map.feeds.iterate_feeds().filter(|feed| feed.get_stream().is_some() && feed.end.is_none());
            group_ids.extend(streams.map(|feed| feed.source_group_id));
        }
        self.mark_responsive_groups(group_ids);
    }

    /// Records what a round shows so far, removes it if it has ended, and returns whether it has counted for any feed.
    fn evaluate_round(&mut self, map: &ClusterMap, number: u64) -> bool {
        let Some(mut pending) = self.rounds.remove(&number) else { return false };
        let PendingRound { earlier_sequences, marks, table_bounds, ownership, .. } = &pending;
        let is_map_current = marks.values().all(|mark| mark.map_version <= map.version);
        let has_ended =
            pending.pending_count == 0 && (is_map_current || number + MAX_MAP_WAIT_COUNT < self.latest_round_number);
        let round = has_ended.then(|| Round::from_marks(map, marks, table_bounds)).flatten();
        let is_stalled = round.is_none()
            || marks.iter().any(|(group_id, mark)| Some(&mark.sequence) <= earlier_sequences.get(group_id));
        let needs_table_rounds = is_stalled && pending.has_new_ownership;
        let table_rounds =
            if needs_table_rounds { Round::list_table_rounds(map, marks, table_bounds, ownership) } else { Vec::new() };
        tracing::trace!(number, ?round, ?table_rounds);
        if let Some(round) = &round {
            self.tracker.record_round(map, round, earlier_sequences);
            self.complete_barriers(map, None, round, number);
        }
        for (table_id, round) in &table_rounds {
            for feed in map.feeds.iterate_table_feeds(*table_id) {
                self.tracker.record_feed_round(feed, round, earlier_sequences);
            }
            if has_due_barrier(map, Some(*table_id), u64::MAX) {
                self.complete_barriers(map, Some(*table_id), round, number);
            }
        }
        self.barriers.retain(|&table_id, _| table_id.is_none() || has_due_barrier(map, table_id, u64::MAX));
        if has_ended {
            self.has_stalled_group = is_stalled;
        } else {
            pending.has_new_ownership &= !is_map_current;
            self.rounds.insert(number, pending);
        }
        round.is_some() || !table_rounds.is_empty()
    }

    /// `round` holds for `table_id`, or for all tables if that is `None`. Each round of a barrier must have begun after
    /// the previous one had ended.
    fn complete_barriers(&mut self, map: &ClusterMap, table_id: Option<TableId>, round: &Round, number: u64) {
        let (tracker, skipped_number) = self.barriers.entry(table_id).or_insert((BarrierTracker::new(table_id), 0));
        if number <= *skipped_number {
            return;
        }
        *skipped_number = self.latest_round_number;
        let Some(Barrier { feed_version, start, end }) = tracker.record_round(round) else { return };
        // Later rounds repeat the request until the map shows its result.
        if !self.is_requesting_barriers && has_due_barrier(map, table_id, feed_version) {
            self.is_requesting_barriers = true;
            let request = ClientRequest::Catalog(match table_id {
                None => CatalogRequest::CompleteFeedBarriers { feed_version, start, end },
                // Only the marks of format version 10 give a round for one table.
                Some(table_id) => CatalogRequest::CompleteStreamBarriers { table_id, feed_version, start, end },
            });
            self.calls.push(self.host.execute_request(request).map(|_| Event::BarriersRequested).boxed_local());
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FeedClient;
    use crate::watermarks::tests::{build_map, build_mark};
    use coppicedb_protocol::{
        ClientResponse, ClientResult, FeedMark, GroupRecord, GroupRequest, GroupResponse, JobRequest, JobResponse,
        NodeId, Watermarks,
    };
    use futures_util::{FutureExt, future::pending};
    use std::{cell::RefCell, sync::Arc};

    const ROOT_GROUP_ID: GroupId = GroupId(1);

    /// The groups have one clock and empty queues, and answer at once.
    struct InstantHost {
        map: Arc<ClusterMap>,
        has_readers: bool,
        clock: Cell<u64>,
        root_watermarks: Cell<Watermarks>,
        /// The clock and the root group's watermarks in the middle of each interval.
        intervals: RefCell<Vec<(Timestamp, Watermarks)>>,
    }

    impl FeedClient for InstantHost {
        async fn execute_request(&self, request: ClientRequest) -> ClientResult {
            let ClientRequest::Job(job) = request else { return Ok(ClientResponse::Job(JobResponse::Owners(vec![]))) };
            let JobRequest::Call { group_id, request: GroupRequest::Feed(request) } = *job else { unreachable!() };
            let FeedRequest::Mark { watermarks, .. } = *request else { unreachable!() };
            let is_root = group_id == Some(ROOT_GROUP_ID);
            if let Some(&watermarks) = watermarks.values().next().filter(|_| is_root) {
                self.root_watermarks.set(watermarks);
            }
            self.clock.update(|clock| clock + 1);
            let mark = FeedMark { has_readers: self.has_readers && is_root, ..build_mark(self.clock.get()) };
            Ok(ClientResponse::Job(JobResponse::Call(Ok(GroupResponse::Feed(Box::new(FeedResponse::Mark(mark)))))))
        }
    }

    impl FeedHost for InstantHost {
        fn get_node_id(&self) -> NodeId {
            NodeId(1)
        }

        fn get_map(&self) -> Arc<ClusterMap> {
            self.map.clone()
        }

        async fn sleep_for(&self, _: Duration) {
            self.clock.update(|clock| clock + 1);
            self.intervals.borrow_mut().push((Timestamp(self.clock.get()), self.root_watermarks.get()));
            if self.intervals.borrow().len() == 10 {
                pending().await
            }
        }
    }

    /// Returns the intervals from a timestamp until the root group's watermark has reached it, with 200 groups.
    fn count_intervals(has_readers: bool, get_watermark: fn(&Watermarks) -> Timestamp) -> Option<usize> {
        let mut map = build_map(200, None);
        let (id, members) = (GroupId::CONTROLLER, vec![NodeId(1)]);
        map.groups.insert(id, GroupRecord { id, members, target_members: Vec::new(), is_active: true });
        let (clock, root_watermarks, intervals) = Default::default();
        let host = InstantHost { map: map.into(), has_readers, clock, root_watermarks, intervals };
        assert_eq!(run_rounds(&host, FeedConfig::default(), &Cell::new(false)).now_or_never(), None);
        let intervals = host.intervals.take();
        intervals.iter().position(|(_, watermarks)| get_watermark(watermarks) >= intervals[0].0)
    }

    #[test]
    fn test_root_group_of_a_stream_gets_the_result_of_a_round_before_the_next_one() {
        assert_eq!(count_intervals(false, |watermarks| watermarks.delivered), Some(1));
    }

    #[test]
    fn test_ticket_is_visible_after_three_rounds() {
        assert_eq!(count_intervals(true, |watermarks| watermarks.visible), Some(3));
    }
}
