//! The changes that a group has captured for one feed and not yet delivered. A queue never migrates.
//!
//! Invariant: a record is removed only by its acknowledgment, or by the deletion of its feed.

use super::queued_hashes::{QueuedHashes, RecordHash};
use super::shared_items::{MIN_SHARED_BYTES, get_referenced_bytes, release_shared_item};
use crate::layout::{FEED_QUEUES, RecordKind};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange, POSITION_BYTES, TableId, get_next_key};
use coppicedb_protocol::{
    Effect, FeedQueueState, FeedWrites, GroupStore, QueueBatch, Timestamp, decode_stored, encode,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};

/// A change of the leader makes the size too low by at most this, until the queue is next empty.
const MAX_UNSAVED_BYTES: u64 = 64 << 10;

/// The most records of a [`QueueTail`]. A queue that keeps up has those of about 30 ms.
const MAX_TAIL_RECORD_COUNT: usize = 4_096;

/// The latest records of a queue, whose acknowledgment therefore needs no read.
///
/// Invariant: it lists every record with a sequence above `after`, and no other.
struct QueueTail {
    after: Timestamp,
    /// The sequence, the size and the hash of each record, in ascending order.
    records: VecDeque<(Timestamp, u32, RecordHash)>,
}

impl QueueTail {
    /// Returns the hash of the record that has left the tail in exchange.
    fn push_record(&mut self, sequence: Timestamp, size_bytes: usize, hash: RecordHash) -> Option<RecordHash> {
        self.after = self.after.min(Timestamp(sequence.0 - 1));
        let is_full = self.records.len() == MAX_TAIL_RECORD_COUNT;
        let first = self.records.pop_front_if(|_| is_full);
        self.records.push_back((sequence, size_bytes as u32, hash));
        let (first_sequence, _, first_hash) = first?;
        self.after = first_sequence;
        Some(first_hash)
    }

    /// Removes the record `sequence` and returns its size, if it is listed.
    fn remove_record(&mut self, sequence: Timestamp) -> Option<usize> {
        let index = self.records.binary_search_by_key(&sequence, |record| record.0).ok()?;
        self.records.remove(index).map(|(_, size_bytes, _)| size_bytes as usize)
    }
}

impl Default for QueueTail {
    fn default() -> Self {
        Self { after: Timestamp(u64::MAX), records: VecDeque::new() }
    }
}

#[derive(Serialize, Deserialize)]
struct QueueRecord {
    feed_id: TableId,
    size_bytes: u64,
    /// No record has this sequence or a lower one.
    head: Timestamp,
}

pub(crate) struct FeedQueue {
    record: QueueRecord,
    /// `record.size_bytes` as it is stored, or `None` if `record` is not stored yet.
    saved_bytes: Option<u64>,
    is_known_empty: bool,
    tail: QueueTail,
    /// Of the records before the tail, up to `uncounted_after`.
    older_hashes: QueuedHashes,
    /// Under a new leader, the sequence up to which reads have passed the records before the tail.
    uncounted_after: Option<Timestamp>,
}

fn build_queue_key(feed_id: TableId, sequence: Timestamp) -> Key {
    KeyPosition { table_id: feed_id, hash: sequence.0 }.to_boundary()
}

fn parse_sequence(key: &[u8]) -> Timestamp {
    Timestamp(KeyPosition::from_key(key).hash)
}

/// Returns the size of the record `value`, which encodes `writes`, as it will be delivered.
fn measure_record(value: &[u8], writes: &FeedWrites) -> usize {
    value.len() + get_referenced_bytes(writes)
}

/// Returns the highest sequence whose key is below `bound`.
fn compute_sequence_before(bound: &[u8]) -> Timestamp {
    Timestamp(parse_sequence(bound).0 - u64::from(bound.len() <= POSITION_BYTES))
}

/// Returns the keys of the records with a sequence above `after` and up to `through`.
pub(crate) fn build_queue_range(feed_id: TableId, after: Timestamp, through: Timestamp) -> KeyRange {
    let start = build_queue_key(feed_id, Timestamp(after.0.saturating_add(1)));
    KeyRange { start, end: get_next_key(&build_queue_key(feed_id, through)) }
}

impl FeedQueue {
    pub(super) fn new(feed_id: TableId) -> Self {
        let record = QueueRecord { feed_id, size_bytes: 0, head: Timestamp::default() };
        let (tail, older_hashes) = Default::default();
        Self { record, saved_bytes: None, is_known_empty: true, tail, older_hashes, uncounted_after: None }
    }

    pub(super) fn load_all(store: &mut dyn GroupStore) -> BTreeMap<TableId, Self> {
        let records = RecordKind::FeedQueue.load_records::<QueueRecord>(store).into_iter();
        records
            .map(|record| {
                (
                    record.feed_id,
                    Self {
                        saved_bytes: Some(record.size_bytes),
                        uncounted_after: Some(record.head),
                        record,
                        is_known_empty: false,
                        tail: QueueTail::default(),
                        older_hashes: QueuedHashes::default(),
                    },
                )
            })
            .collect()
    }

    fn save(&mut self, store: &mut dyn GroupStore) {
        self.saved_bytes = Some(self.record.size_bytes);
        RecordKind::FeedQueue.put_record(store, &encode(&self.record.feed_id), &self.record);
    }

    pub(crate) fn get_size_bytes(&self) -> u64 {
        self.record.size_bytes
    }

    /// Returns `None` if there is no record.
    pub(super) fn get_state(&self) -> Option<FeedQueueState> {
        let QueueRecord { feed_id, size_bytes, .. } = self.record;
        let last_sequence = self.tail.records.back().map(|record| record.0);
        Some(FeedQueueState { feed_id, size_bytes, head: self.get_head()?, last_sequence })
    }

    /// Returns a sequence below those of all records, or `None` if there is no record.
    pub(crate) fn get_head(&self) -> Option<Timestamp> {
        (!self.is_known_empty).then_some(self.record.head)
    }

    /// `sequence` must be above that of every earlier record.
    pub(crate) fn append_record(&mut self, store: &mut dyn GroupStore, sequence: Timestamp, writes: &FeedWrites) {
        assert!(sequence > self.record.head, "sequence={sequence:?} is not above head={:?}", self.record.head);
        if std::mem::take(&mut self.is_known_empty) {
            self.record.head = Timestamp(sequence.0 - 1);
        }
        let value = encode(writes);
        let size_bytes = measure_record(&value, writes);
        self.record.size_bytes += size_bytes as u64;
        let older_hash = self.tail.push_record(sequence, size_bytes, RecordHash::from_writes(writes));
        older_hash.filter(|_| self.uncounted_after.is_none()).inspect(|&hash| self.older_hashes.add_hash(hash));
        store.write(Effect::Insert { column: FEED_QUEUES, key: build_queue_key(self.record.feed_id, sequence), value });
        if self.saved_bytes.is_none_or(|saved_bytes| self.record.size_bytes > saved_bytes + MAX_UNSAVED_BYTES) {
            self.save(store);
        }
    }

    /// Returns about `max_bytes` of the records with a sequence above `after` and up to `through`.
    pub(crate) fn read_batch(
        &mut self,
        store: &mut dyn GroupStore,
        after: Timestamp,
        through: Timestamp,
        max_bytes: usize,
    ) -> QueueBatch {
        self.advance_head(store);
        let range = build_queue_range(self.record.feed_id, after.max(self.record.head), through);
        let mut batch = QueueBatch::default();
        let mut size_bytes = 0;
        if !range.is_empty() {
            let pause_key = store.scan_step(FEED_QUEUES, &range, Direction::Forward, &mut |key, value| {
                let writes = decode_stored(value);
                size_bytes += measure_record(value, &writes);
                batch.records.push((parse_sequence(key), writes));
                batch.paused_at = (size_bytes >= max_bytes).then(|| parse_sequence(key));
                batch.paused_at.is_none()
            });
            batch.paused_at = batch.paused_at.or(pause_key.map(|key| compute_sequence_before(&key)));
        }
        self.count_older_records(&batch, after, through);
        batch
    }

    /// Adds the records of `batch` to `older_hashes`, if its read has started at or below `uncounted_after`.
    fn count_older_records(&mut self, batch: &QueueBatch, after: Timestamp, through: Timestamp) {
        let Some(counted) = self.uncounted_after.filter(|&counted| after <= counted.max(self.record.head)) else {
            return;
        };
        for (_, writes) in
            batch.records.iter().filter(|(sequence, _)| counted < *sequence && *sequence <= self.tail.after)
        {
            self.older_hashes.add_hash(RecordHash::from_writes(writes));
        }
        self.uncounted_after =
            Some(counted.max(batch.paused_at.unwrap_or(through))).filter(|&end| end < self.tail.after);
    }

    /// Returns whether a record up to `sequence` can have a key with `hash`, or any key if that is `None`.
    pub(super) fn can_have_record(&self, sequence: Timestamp, hash: Option<RecordHash>) -> bool {
        let can_match = |hash| {
            let mut tail_records = self.tail.records.iter().take_while(|record| record.0 <= sequence);
            self.uncounted_after.is_some()
                || self.older_hashes.can_contain(hash)
                || tail_records.any(|(_, _, record_hash)| record_hash.can_match(hash))
        };
        self.get_head().is_some_and(|head| head < sequence) && hash.is_none_or(can_match)
    }

    pub(crate) fn remove_records(&mut self, store: &mut dyn GroupStore, sequences: &[Timestamp]) {
        for &sequence in sequences {
            let key = build_queue_key(self.record.feed_id, sequence);
            let size_bytes = if sequence > self.tail.after {
                self.tail.remove_record(sequence)
            } else {
                store.get(FEED_QUEUES, &key).map(|value| {
                    let writes = decode_stored(&value);
                    if self.uncounted_after.is_none_or(|counted| sequence <= counted) {
                        self.older_hashes.remove_hash(RecordHash::from_writes(&writes));
                    }
                    measure_record(&value, &writes)
                })
            };
            if let Some(size_bytes) = size_bytes {
                self.record.size_bytes = self.record.size_bytes.saturating_sub(size_bytes as u64);
                store.write(Effect::Delete { column: FEED_QUEUES, key });
                if size_bytes >= MIN_SHARED_BYTES {
                    release_shared_item(store, sequence, self.record.feed_id);
                }
            }
        }
        self.advance_head(store);
        self.save(store);
    }

    /// Moves the head towards the first record, as far as the work of one turn allows.
    fn advance_head(&mut self, store: &mut dyn GroupStore) {
        let head = if self.record.head >= self.tail.after {
            self.tail.records.front().map(|(sequence, ..)| Timestamp(sequence.0 - 1))
        } else {
            self.scan_for_head(store)
        };
        match head {
            Some(head) => self.record.head = head,
            None => (self.is_known_empty, self.record.size_bytes, self.uncounted_after) = (true, 0, None),
        }
    }

    /// Returns a sequence below those of all records, or `None` if there is no record.
    fn scan_for_head(&self, store: &mut dyn GroupStore) -> Option<Timestamp> {
        let range = build_queue_range(self.record.feed_id, self.record.head, Timestamp(u64::MAX));
        let mut head = None;
        let pause_key = store.scan_step(FEED_QUEUES, &range, Direction::Forward, &mut |key, _| {
            head = Some(compute_sequence_before(key));
            false
        });
        head.or(pause_key.map(|key| compute_sequence_before(&key)))
    }

    pub(super) fn delete_queue(self, store: &mut dyn GroupStore) {
        store.write(Effect::DeleteRange { column: FEED_QUEUES, range: self.record.feed_id.get_range() });
        RecordKind::FeedQueue.delete_record(store, &encode(&self.record.feed_id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::MemoryGroupStore;

    #[test]
    fn test_queue_matches_a_set_across_leaders_and_acknowledgments_in_any_order() {
        const FEED: TableId = TableId(2);
        for seed in 0..10 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (store, mut queue) = (&mut MemoryGroupStore::default(), FeedQueue::new(FEED));
            let (mut expected, mut sequence) = (Vec::new(), Timestamp(0));
            for _ in 0..60 {
                for _ in 0..rng.usize(1..=[5, 2 * MAX_TAIL_RECORD_COUNT][usize::from(seed == 0)]) {
                    sequence.0 += rng.u64(1..3);
                    queue.append_record(store, sequence, &vec![(Key::EMPTY, None)]);
                    expected.push(sequence);
                }
                let retained_percent = [0, 10, 90][rng.usize(..3)];
                let mut removed = Vec::from_iter(expected.extract_if(.., |_| rng.u8(..100) >= retained_percent));
                removed.extend(removed.first().copied());
                rng.shuffle(&mut removed);
                queue.remove_records(store, &removed);
                let record_bytes = encode(&vec![(Key::EMPTY, None::<u8>)]).len();
                assert_eq!(queue.get_size_bytes(), (expected.len() * record_bytes) as u64, "seed={seed}");
                assert_eq!(queue.get_head().is_none(), expected.is_empty(), "seed={seed}");
                assert!(expected.first().is_none_or(|&first| queue.get_head() < Some(first)), "seed={seed}");
                let mut actual = Vec::new();
                store.scan(FEED_QUEUES, &KeyRange::ALL, Direction::Forward, &mut |key, _| {
                    actual.push(parse_sequence(key));
                    true
                });
                assert_eq!(actual, expected, "seed={seed}");
                if rng.u8(..8) == 0 {
                    queue = FeedQueue::load_all(store).remove(&FEED).unwrap();
                }
            }
        }
    }

    #[test]
    fn test_queue_knows_the_hash_keys_of_its_records_across_leaders() {
        const FEED: TableId = TableId(2);
        let keys = Vec::from_iter((0..20).map(|index| KeyPosition { table_id: FEED, hash: index << 56 }.to_boundary()));
        for seed in 0..30 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let (store, mut queue) = (&mut MemoryGroupStore::default(), FeedQueue::new(FEED));
            let (mut key_indexes, mut sequence, mut cursor) = (BTreeMap::new(), Timestamp(0), Timestamp(0));
            let mut is_counted = true;
            for _ in 0..40 {
                for _ in 0..rng.usize(1..=[20, 2 * MAX_TAIL_RECORD_COUNT][usize::from(seed < 3)]) {
                    sequence.0 += 1;
                    let key_index = rng.usize(..keys.len());
                    queue.append_record(store, sequence, &vec![(keys[key_index].clone(), None)]);
                    key_indexes.insert(sequence, key_index);
                }
                for _ in 0..rng.u8(..4) {
                    let paused_at = queue.read_batch(store, cursor, Timestamp(u64::MAX), 1 << rng.u8(..20)).paused_at;
                    (cursor, is_counted) = (paused_at.unwrap_or(sequence), is_counted || paused_at.is_none());
                }
                let removed_indexes = rng.usize(..keys.len())..;
                let removed = key_indexes.extract_if(.., |_, index| removed_indexes.contains(index));
                queue.remove_records(store, &Vec::from_iter(removed.map(|(sequence, _)| sequence)));
                for (index, key) in keys.iter().enumerate() {
                    let expected = key_indexes.values().any(|&key_index| key_index == index);
                    let actual = queue.can_have_record(sequence, Some(RecordHash::from_key(key)));
                    assert!(actual == expected || (actual && !is_counted), "seed={seed} index={index} actual={actual}");
                }
                if rng.u8(..8) == 0 {
                    (queue, cursor, is_counted) =
                        (FeedQueue::load_all(store).remove(&FEED).unwrap(), Timestamp(0), false);
                }
            }
        }
    }
}
