//! Computes the watermarks of feeds from rounds of marks. It performs no I/O.

use coppicedb_model::TableId;
use coppicedb_protocol::{
    ClusterMap, FeedMark, FeedRecord, GroupId, GroupOwnership, RangeDigest, TableBounds, TableOwnership, Timestamp,
    Watermarks,
};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

/// While delivery is stalled, further rounds replace the last one.
const MAX_PENDING_ROUND_COUNT: usize = 64;

pub(crate) type Marks = BTreeMap<GroupId, FeedMark>;

/// The summary of one mark from every group that can own a key, or else from every group that one table needs.
#[derive(Debug)]
pub(crate) struct Round {
    lowest_feed_version: u64,
    lowest_sequence: Timestamp,
    highest_sequence: Timestamp,
    /// It holds for a table only together with `table_bounds`.
    lowest_closed: Timestamp,
    table_bounds: Rc<TableBounds>,
    lowest_queue_heads: Rc<BTreeMap<TableId, Timestamp>>,
}

fn collect_lowest_heads(marks: &Marks) -> Rc<BTreeMap<TableId, Timestamp>> {
    let mut lowest_queue_heads = BTreeMap::new();
    for (&feed_id, &head) in marks.values().flat_map(|mark| &mark.queue_heads) {
        lowest_queue_heads.entry(feed_id).and_modify(|lowest| *lowest = head.min(*lowest)).or_insert(head);
    }
    Rc::new(lowest_queue_heads)
}

/// What the marks of a round show of one table.
#[derive(Default)]
struct TableMarks<'a> {
    digest: RangeDigest,
    /// Those of its owners and its earlier owners.
    marks: Vec<&'a FeedMark>,
    lacks_earlier_owner: bool,
}

impl Round {
    fn summarize_marks(
        map: &ClusterMap,
        marks: &[&FeedMark],
        table_bounds: Rc<TableBounds>,
        lowest_queue_heads: Rc<BTreeMap<TableId, Timestamp>>,
    ) -> Option<Self> {
        let is_map_current = marks.iter().all(|mark| mark.map_version <= map.version);
        is_map_current.then_some(Self {
            lowest_feed_version: marks.iter().map(|mark| mark.feed_version).min()?,
            lowest_sequence: marks.iter().map(|mark| mark.sequence).min()?,
            highest_sequence: marks.iter().map(|mark| mark.sequence).max()?,
            lowest_closed: marks.iter().map(|mark| mark.closed).min()?,
            table_bounds,
            lowest_queue_heads,
        })
    }

    /// Returns a timestamp below that of every pending change of `table_id`, or of all tables if that is `None`.
    fn compute_closed(&self, table_id: Option<TableId>) -> Timestamp {
        self.table_bounds.limit_closed(self.lowest_closed, table_id)
    }

    /// Returns `None` if a key can have moved to a group without a mark. `map` is the map after the last mark.
    pub(crate) fn from_marks(map: &ClusterMap, marks: &Marks, table_bounds: &TableBounds) -> Option<Self> {
        let has_all_groups = map.iterate_active_data_groups().all(|group| marks.contains_key(&group.id));
        has_all_groups.then(|| {
            Self::summarize_marks(
                map,
                &Vec::from_iter(marks.values()),
                Rc::new(table_bounds.clone()),
                collect_lowest_heads(marks),
            )
        })?
    }

    /// Returns a round for each table that needs no group beside those in `ownership`.
    ///
    /// Each key of such a table had exactly one owner at that owner's mark, which bounds the key's intents and later
    /// changes. An earlier change is applied, or is in the queue of that owner or of a chain of earlier owners.
    pub(crate) fn list_table_rounds(
        map: &ClusterMap,
        marks: &Marks,
        table_bounds: &TableBounds,
        ownership: &BTreeMap<GroupId, GroupOwnership>,
    ) -> Vec<(TableId, Self)> {
        let mut tables: BTreeMap<TableId, TableMarks<'_>> = BTreeMap::new();
        for (group_id, group_ownership) in ownership {
            for (&table_id, TableOwnership { digest, earlier_owners }) in group_ownership {
                let table = tables.entry(table_id).or_default();
                table.digest.add_digest(*digest);
                table.marks.push(&marks[group_id]);
                for (source_id, &sequence) in earlier_owners {
                    // A mark from before the migration would omit the records and the earlier owners of that range.
                    let mark = marks.get(source_id).filter(|mark| mark.sequence > sequence);
                    table.lacks_earlier_owner |= mark.is_none() || !ownership.contains_key(source_id);
                    table.marks.extend(mark);
                }
            }
        }
        let (table_bounds, lowest_queue_heads) = (Rc::new(table_bounds.clone()), collect_lowest_heads(marks));
        let rounds = tables.into_iter().filter_map(|(table_id, table)| {
            let has_all_keys = table.digest == RangeDigest::from_range(&table_id.get_range());
            let marks = (has_all_keys && !table.lacks_earlier_owner).then_some(table.marks)?;
            Some((table_id, Self::summarize_marks(map, &marks, table_bounds.clone(), lowest_queue_heads.clone())?))
        });
        rounds.collect()
    }
}

/// The sequences for the starts and the ends of feeds up to `feed_version`.
#[derive(Debug, PartialEq)]
pub(crate) struct Barrier {
    pub feed_version: u64,
    /// Every change with a higher sequence is captured with that version, and was prepared with it. Every later change has
    /// a higher sequence.
    pub start: Timestamp,
    /// At least `start`, and the sequence of every write that was acknowledged before that version.
    pub end: Timestamp,
}

/// Finds a [`Barrier`] in three rounds, each of which finds no intent and no clock below the highest sequence of the
/// previous one. The second gives the start, because updates that have shared an item before the first apply in any order.
/// The third is needed because a group's clock can be behind that start.
#[derive(Default)]
pub(crate) struct BarrierTracker {
    /// The table for which the rounds hold, or `None` if they hold for all.
    table_id: Option<TableId>,
    /// The lowest feed version and the highest sequence of the latest round that has counted.
    previous_round: Option<(u64, Timestamp)>,
    /// The lowest feed version of the one before.
    first_feed_version: Option<u64>,
}

impl BarrierTracker {
    pub(crate) fn new(table_id: Option<TableId>) -> Self {
        Self { table_id, ..Self::default() }
    }

    pub(crate) fn record_round(&mut self, round: &Round) -> Option<Barrier> {
        let closed_round =
            self.previous_round.take_if(|(_, sequence)| round.compute_closed(self.table_id) >= *sequence);
        self.previous_round.get_or_insert((round.lowest_feed_version, round.highest_sequence));
        let (second_feed_version, start) = closed_round?;
        let feed_version = self.first_feed_version.replace(second_feed_version)?;
        Some(Barrier { feed_version, start, end: round.highest_sequence })
    }
}

#[derive(Default)]
struct FeedProgress {
    watermarks: Watermarks,
    /// For earlier rounds, the value of `resolved` that holds once `delivered` is reached. The oldest is first.
    undelivered_rounds: VecDeque<Watermarks>,
    /// For earlier rounds, the value of `visible` that holds once `resolved` is reached. The oldest is first.
    unresolved_rounds: VecDeque<Watermarks>,
}

fn append_round(rounds: &mut VecDeque<Watermarks>, round: Watermarks) {
    rounds.truncate(MAX_PENDING_ROUND_COUNT - 1);
    rounds.push_back(round);
}

impl FeedProgress {
    /// The root group of the feed's table has issued `ticket` before `round` began.
    fn record_round(&mut self, feed: &FeedRecord, round: &Round, ticket: Timestamp) {
        // An earlier round can lack the root group of a new table, whose clock can be behind.
        let has_started = round.lowest_feed_version >= feed.start.feed_version;
        // A reader could pass the end, and would get the records above it again from the next generation.
        let is_end_unknown = feed.end.is_some_and(|end| end.sequence.is_none());
        if !has_started || is_end_unknown {
            return;
        }
        // A change with a commit timestamp below the end can have a sequence above it, so `resolved` stops earlier.
        if feed.end.is_none() {
            let (highest, zeros) = (round.highest_sequence, Watermarks::default());
            append_round(
                &mut self.undelivered_rounds,
                Watermarks {
                    delivered: highest,
                    resolved: round.compute_closed(Some(feed.definition.table_id)),
                    ..zeros
                },
            );
            // A write that was acknowledged before the round has a commit timestamp below some mark of it.
            append_round(&mut self.unresolved_rounds, Watermarks { resolved: highest, visible: ticket, ..zeros });
        }
        let bounds = [round.lowest_queue_heads.get(&feed.id).copied(), feed.get_end_sequence()];
        let delivered = bounds.into_iter().flatten().fold(round.lowest_sequence, Ord::min);
        self.watermarks.delivered = self.watermarks.delivered.max(delivered);
        while let Some(reached) =
            self.undelivered_rounds.pop_front_if(|earlier| earlier.delivered <= self.watermarks.delivered)
        {
            self.watermarks.advance_to(reached);
        }
        while let Some(reached) =
            self.unresolved_rounds.pop_front_if(|earlier| earlier.resolved <= self.watermarks.resolved)
        {
            self.watermarks.advance_to(reached);
        }
    }
}

/// Invariant: a watermark never decreases, and no change is first applied at or below it.
#[derive(Default)]
pub(crate) struct WatermarkTracker {
    feeds: BTreeMap<TableId, FeedProgress>,
}

impl WatermarkTracker {
    /// `round` must have been built with `map`. The groups have issued `earlier_sequences` before it began.
    pub(crate) fn record_round(
        &mut self,
        map: &ClusterMap,
        round: &Round,
        earlier_sequences: &BTreeMap<GroupId, Timestamp>,
    ) {
        self.feeds.retain(|&feed_id, _| map.feeds.get_feed(feed_id).is_some());
        map.feeds.iterate_feeds().for_each(|feed| self.record_feed_round(feed, round, earlier_sequences));
    }

    /// Like [`Self::record_round`], for a round that holds at least for the table of `feed`.
    pub(crate) fn record_feed_round(
        &mut self,
        feed: &FeedRecord,
        round: &Round,
        earlier_sequences: &BTreeMap<GroupId, Timestamp>,
    ) {
        let ticket = earlier_sequences.get(&feed.source_group_id).copied();
        self.feeds.entry(feed.id).or_default().record_round(feed, round, ticket.unwrap_or_default());
    }

    pub(crate) fn get_watermarks(&self, feed_id: TableId) -> Option<Watermarks> {
        Some(self.feeds.get(&feed_id)?.watermarks)
    }

    pub(crate) fn collect_watermarks(&self) -> BTreeMap<TableId, Watermarks> {
        self.feeds.iter().map(|(&feed_id, progress)| (feed_id, progress.watermarks)).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use coppicedb_model::{KeyAttribute, KeyRange, KeySchema, KeyType};
    use coppicedb_protocol::{FeedBarrier, FeedDefinition, FeedSchema, GroupRecord, StreamSchema, StreamViewType};

    const FEED: TableId = TableId(2);
    const FEED_VERSION: u64 = 5;

    pub(crate) fn build_map(group_count: u32, end: Option<FeedBarrier>) -> ClusterMap {
        let mut map = ClusterMap { version: 9, ..ClusterMap::default() };
        for id in (1..=group_count).map(GroupId) {
            map.groups.insert(id, GroupRecord { id, members: Vec::new(), target_members: Vec::new(), is_active: true });
        }
        let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::String };
        let stream = StreamSchema {
            table_name: "items".into(),
            key_schema: KeySchema { hash_key, sort_key: None },
            created_unix_ms: 1,
            generation_unix_ms: 1,
            parent_unix_ms: None,
            view_type: StreamViewType::KeysOnly,
            shard_count: 1,
            is_sharded_by_hash_key: false,
        };
        let definition = FeedDefinition {
            table_id: TableId(1),
            name: "s".into(),
            schema: FeedSchema::Stream(stream),
            parent_id: None,
        };
        let start = FeedBarrier { feed_version: FEED_VERSION, sequence: None };
        map.feeds.set_feed(
            FEED,
            Some(
                FeedRecord {
                    id: FEED,
                    definition,
                    start,
                    end,
                    unfilled_ranges: Vec::new(),
                    retention_seconds: 1,
                    source_group_id: GroupId(1),
                }
                .into(),
            ),
        );
        map
    }

    pub(crate) fn build_mark(sequence: u64) -> FeedMark {
        let sequence = Timestamp(sequence);
        FeedMark { sequence, closed: sequence, map_version: 9, feed_version: FEED_VERSION, ..FeedMark::default() }
    }

    fn build_round(map: &ClusterMap, marks: [FeedMark; 2]) -> Option<Round> {
        Round::from_marks(map, &(1..).map(GroupId).zip(marks).collect(), &TableBounds::default())
    }

    /// Returns `delivered` and `resolved` after the round of `marks`.
    fn run_round(tracker: &mut WatermarkTracker, map: &ClusterMap, marks: [FeedMark; 2]) -> (u64, u64) {
        tracker.record_round(map, &build_round(map, marks).unwrap(), &BTreeMap::new());
        let Watermarks { delivered, resolved, .. } = tracker.collect_watermarks()[&FEED];
        (delivered.0, resolved.0)
    }

    #[test]
    fn test_resolved_waits_until_the_highest_sequence_of_its_round_is_delivered() {
        let (tracker, map) = (&mut WatermarkTracker::default(), &build_map(2, None));
        let with_intent = FeedMark { closed: Timestamp(8), ..build_mark(20) };
        assert_eq!(run_round(tracker, map, [build_mark(10), with_intent]), (10, 0));
        let with_queue = FeedMark { queue_heads: [(FEED, Timestamp(19))].into(), ..build_mark(40) };
        assert_eq!(run_round(tracker, map, [build_mark(30), with_queue]), (19, 0));
        assert_eq!(run_round(tracker, map, [build_mark(35), build_mark(50)]), (35, 8));
        assert_eq!(run_round(tracker, map, [build_mark(60), build_mark(70)]), (60, 35));
    }

    #[test]
    fn test_ticket_is_visible_once_the_highest_sequence_of_a_later_round_is_resolved() {
        let (mut progress, map) = (FeedProgress::default(), &build_map(2, None));
        for (ticket, sequence, closed, expected) in [(1, 10, 9, 0), (10, 20, 9, 0), (20, 30, 15, 1), (30, 40, 40, 30)] {
            let marks = [build_mark(sequence), FeedMark { closed: Timestamp(closed), ..build_mark(sequence) }];
            progress.record_round(
                map.feeds.get_feed(FEED).unwrap(),
                &build_round(map, marks).unwrap(),
                Timestamp(ticket),
            );
            assert_eq!(progress.watermarks.visible, Timestamp(expected), "ticket={ticket}");
        }
    }

    #[test]
    fn test_round_is_discarded_if_a_key_can_have_moved_to_another_group() {
        assert!(build_round(&build_map(3, None), [build_mark(1), build_mark(2)]).is_none());
        let with_newer_map = FeedMark { map_version: 10, ..build_mark(2) };
        assert!(build_round(&build_map(2, None), [build_mark(1), with_newer_map]).is_none());
    }

    #[test]
    fn test_table_has_a_round_only_with_each_key_once_and_a_later_mark_of_each_earlier_owner() {
        let (map, table_id) = (&build_map(5, None), TableId(1));
        let middle = coppicedb_model::KeyPosition { table_id, hash: 7 }.to_boundary();
        let (low, high) = table_id.get_range().split_at(&middle, coppicedb_model::Direction::Forward);
        /// A group's range, and the id and the sequence of an earlier owner.
        type Part<'a> = (Option<&'a KeyRange>, Option<(u32, u64)>);
        // Group 4 is silent, and group N has the sequence 10 N.
        let find_sequences = |parts: [Part<'_>; 3]| {
            let marks = (1..=3).map(|id| (GroupId(id), build_mark(10 * u64::from(id)))).collect();
            let ownership = (1..).map(GroupId).zip(parts).map(|(group_id, (range, source))| {
                let earlier_owners =
                    source.map(|(id, sequence)| (GroupId(id), Timestamp(sequence))).into_iter().collect();
                let table =
                    TableOwnership { digest: range.map(RangeDigest::from_range).unwrap_or_default(), earlier_owners };
                (group_id, [(table_id, table)].into_iter().filter(|_| range.is_some() || source.is_some()).collect())
            });
            let (_, round) =
                Round::list_table_rounds(map, &marks, &TableBounds::default(), &ownership.collect()).pop()?;
            Some((round.lowest_sequence.0, round.highest_sequence.0))
        };
        let (low, high, nothing) = (Some(&low), Some(&high), (None, None));
        assert_eq!(find_sequences([nothing, (low, None), (high, None)]), Some((20, 30)));
        assert_eq!(find_sequences([nothing, (low, None), nothing]), None);
        assert_eq!(find_sequences([(low, None), (low, None), (high, None)]), None);
        assert_eq!(find_sequences([nothing, (low, Some((1, 9))), (high, None)]), Some((10, 30)));
        assert_eq!(find_sequences([nothing, (low, Some((1, 10))), (high, None)]), None);
        assert_eq!(find_sequences([nothing, (low, Some((4, 1))), (high, None)]), None);
        assert_eq!(find_sequences([(None, Some((4, 1))), (low, Some((1, 9))), (high, None)]), None);
    }

    #[test]
    fn test_watermarks_advance_only_from_the_barrier_on() {
        let (tracker, map) = (&mut WatermarkTracker::default(), &build_map(2, None));
        let marks = [build_mark(10), FeedMark { feed_version: FEED_VERSION - 1, ..build_mark(20) }];
        assert_eq!(run_round(tracker, map, marks), (0, 0));
        assert_eq!(run_round(tracker, map, [build_mark(30), build_mark(40)]), (30, 0));
    }

    #[test]
    fn test_barrier_waits_for_slow_clocks_and_for_the_intents_of_its_first_round() {
        let (mut tracker, map) = (BarrierTracker::default(), &build_map(2, None));
        let mut run_round = |marks| tracker.record_round(&build_round(map, marks).unwrap());
        assert_eq!(run_round([build_mark(10), FeedMark { feed_version: FEED_VERSION - 1, ..build_mark(20) }]), None);
        assert_eq!(run_round([build_mark(19), build_mark(30)]), None);
        assert_eq!(run_round([build_mark(35), FeedMark { closed: Timestamp(15), ..build_mark(40) }]), None);
        assert_eq!(run_round([build_mark(45), build_mark(50)]), None);
        assert_eq!(run_round([build_mark(49), build_mark(60)]), None, "a clock is behind the start");
        assert_eq!(run_round([build_mark(65), FeedMark { closed: Timestamp(45), ..build_mark(70) }]), None);
        let expected = Barrier { feed_version: FEED_VERSION - 1, start: Timestamp(50), end: Timestamp(80) };
        assert_eq!(run_round([build_mark(75), build_mark(80)]), Some(expected));
        let expected = Barrier { feed_version: FEED_VERSION, start: Timestamp(80), end: Timestamp(90) };
        assert_eq!(run_round([build_mark(85), build_mark(90)]), Some(expected));
    }

    #[test]
    fn test_watermarks_of_an_ending_stream_never_pass_its_end() {
        let tracker = &mut WatermarkTracker::default();
        assert_eq!(run_round(tracker, &build_map(2, None), [build_mark(10), build_mark(20)]), (10, 0));
        let mut end = FeedBarrier { feed_version: FEED_VERSION, sequence: None };
        assert_eq!(run_round(tracker, &build_map(2, Some(end)), [build_mark(50), build_mark(60)]), (10, 0));
        end.sequence = Some(Timestamp(40));
        assert_eq!(run_round(tracker, &build_map(2, Some(end)), [build_mark(70), build_mark(80)]), (40, 10));
    }
}
