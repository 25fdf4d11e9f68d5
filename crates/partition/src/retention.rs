//! Records that are kept for a fixed time: retry records, fences and committed tokens.
//!
//! Records have ascending sequence numbers, and those of one Raft entry share a bundle. They expire by one range delete
//! and never by a delete each. The leader finds them through an index in memory. It logs that index in blocks, so that
//! a new leader reads 8 bytes for each record and not the records.
//!
//! Invariant: a record is found until it is dropped, and the caller raises the attempt floor above every dropped one.

use crate::layout::RETENTION_INDEX;
use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange};
use coppicedb_protocol::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::time::Duration;

const BLOCK_RECORD_COUNT: usize = 1_024;
/// Sharding bounds the pause of a rehash or of a sweep.
const SHARD_COUNT: usize = 32;
/// Expiry runs this many times in a lifetime. A record outlives its lifetime by at most two such periods.
const EXPIRY_STEP_COUNT: u64 = 20;
/// What an export charges for a record that it reads and does not send.
const SKIPPED_RECORD_BYTES: usize = 16;
/// A typical stored record is about this many times `SKIPPED_RECORD_BYTES`.
const SKIPPED_RECORD_FACTOR: usize = 4;
/// Scanning past this many records costs about as much as starting another scan.
const MAX_SCANNED_GAP: u64 = 32;

/// Identifies a record. The constructors keep the kinds apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecordId(#[serde(with = "postcard::fixint::le")] u128);

impl RecordId {
    pub(crate) fn from_write_call(call_id: u128) -> Self {
        Self(call_id)
    }

    pub(crate) fn from_transaction_call(call_id: u128) -> Self {
        Self(!call_id)
    }

    pub(crate) fn from_attempt(attempt: Stamp) -> Self {
        Self(u128::from(attempt.time.0) << 64 | u128::from(attempt.node_id.0))
    }

    pub(crate) fn from_ledger_key(key: &[u8]) -> Self {
        Self(xxhash_rust::xxh3::xxh3_128(key))
    }

    fn get_index_key(self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&self.0.to_le_bytes())
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Retained {
    /// The result of a plain write, with whole items, as version 3 of the format stored it.
    Version3Write(WriteResult),
    /// The attempt can no longer prepare.
    Fence { attempt: Stamp },
    /// Lower tries of a transaction's call can no longer prepare.
    LatestTry { try_number: u32 },
    /// A committed token.
    Token {
        #[serde(with = "postcard::fixint::le")]
        digest: u128,
        attempt: Stamp,
        timestamp: Timestamp,
    },
    /// The result of a plain write.
    Write(CallRecord<WriteResult>),
    /// See [`crate::call_records::TransactionRecords`].
    TransactionCall(CallRecord<u128>),
    /// Content that has replaced a record with the same id. Lookups return only the content.
    Replacement(Revision, Box<Retained>),
}

/// Orders the records of one id, so that an import can skip those that the log has already replaced.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Revision {
    /// A hash of the first content. It differs if the id has expired and is in use again.
    origin_hash: u64,
    replacement_count: u64,
}

impl Retained {
    /// Returns the attempt floor that must hold once this record is dropped.
    fn get_floor(&self) -> Timestamp {
        match self {
            Self::Fence { attempt } | Self::Token { attempt, .. } => attempt.time,
            Self::Replacement(_, content) => content.get_floor(),
            Self::Version3Write(_) | Self::Write(_) | Self::TransactionCall(_) | Self::LatestTry { .. } => {
                Timestamp::default()
            }
        }
    }

    fn get_revision(&self) -> Revision {
        match self {
            Self::Replacement(revision, _) => *revision,
            _ => Revision { origin_hash: xxhash_rust::xxh3::xxh3_64(&encode(self)), replacement_count: 0 },
        }
    }

    /// Returns whether this is `other` or one of its replacements.
    fn supersedes(&self, other: &Self) -> bool {
        let Self::Replacement(revision, _) = self else { return self == other };
        let Revision { origin_hash, replacement_count } = other.get_revision();
        revision.origin_hash == origin_hash && revision.replacement_count >= replacement_count
    }
}

/// The start of a stored record. Its content follows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RecordHeader {
    id: RecordId,
    /// Decides which migrations carry the record.
    position: KeyPosition,
    /// The group's elapsed time at expiry. In a migration it is the remaining lifetime.
    expiry_ms: u64,
}

pub(crate) type Record = (RecordHeader, Retained);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct BlockSummary {
    end_sequence: u64,
    expiry_ms: u64,
    floor: Timestamp,
}

/// The progress of one migration through a log.
#[derive(Default)]
pub(crate) struct ExportCursor {
    next_sequence: u64,
    /// The attempt floor of the expired records that were left out.
    pub(crate) floor: Timestamp,
    /// The fences and try numbers that were sent, by id, position and try number. One id can have several of them,
    /// and the import recognizes only a copy of the latest.
    sent_records: FxHashSet<(u128, KeyPosition, u32)>,
}

impl ExportCursor {
    /// Returns false for a further copy of a record that was sent.
    fn register_record(&mut self, header: &RecordHeader, content: &Retained) -> bool {
        match *content {
            Retained::Fence { .. } => self.sent_records.insert((header.id.0, header.position, 0)),
            Retained::LatestTry { try_number } => self.sent_records.insert((header.id.0, header.position, try_number)),
            _ => true,
        }
    }
}

pub(crate) struct RetentionLog {
    column: Column,
    lifetime_ms: u64,
    shards: Vec<FxHashMap<u64, u64>>,
    blocks: VecDeque<BlockSummary>,
    /// Its `end_sequence` is the next sequence number.
    open_block: BlockSummary,
    open_index_keys: Vec<u8>,
    first_sequence: u64,
    latest_attempt_time: Timestamp,
    next_expiry_ms: u64,
    unswept_shard_count: usize,
}

/// Reads records of a log, and adds records with one position and expiry time.
pub(crate) struct RecordWriter<'a> {
    log: &'a mut RetentionLog,
    store: &'a mut dyn GroupStore,
    position: KeyPosition,
    expiry_ms: u64,
}

impl RecordWriter<'_> {
    pub(crate) fn find_record(&mut self, id: RecordId) -> Option<Retained> {
        self.log.find_record(self.store, id)
    }

    /// `may_replace` must be set if `id` can have a record with other content, or one that this renews.
    pub(crate) fn write_record(&mut self, id: RecordId, mut content: Retained, may_replace: bool) {
        if may_replace && let Some((_, previous)) = self.log.read_record(self.store, id) {
            let mut revision = previous.get_revision();
            revision.replacement_count += 1;
            content = Retained::Replacement(revision, Box::new(content));
        }
        let header = RecordHeader { id, position: self.position, expiry_ms: self.expiry_ms };
        self.log.append_record(self.store, &(header, content));
    }
}

fn encode_sequence(sequence: u64) -> Key {
    Key::copy_from_slice(&sequence.to_be_bytes())
}

fn decode_sequence(key: &[u8]) -> u64 {
    u64::from_be_bytes(key.try_into().expect("a sequence number has 8 bytes"))
}

/// Returns the records of a bundle whose sequence numbers are at least `min_sequence`, each with its number.
fn decode_bundle(key: &[u8], value: &[u8], min_sequence: u64) -> impl Iterator<Item = (u64, Record)> + use<> {
    let records: Vec<Record> = iterate_stored(value).collect();
    let first_sequence = decode_sequence(key) + 1 - records.len() as u64;
    (first_sequence..).zip(records).filter(move |(sequence, _)| *sequence >= min_sequence)
}

impl RetentionLog {
    pub(crate) fn load(store: &mut dyn GroupStore, column: Column, lifetime: Duration) -> Self {
        let mut log = Self {
            column,
            lifetime_ms: lifetime.as_millis() as u64,
            shards: Vec::new(),
            blocks: VecDeque::new(),
            open_block: BlockSummary::default(),
            open_index_keys: Vec::new(),
            first_sequence: 0,
            latest_attempt_time: Timestamp::default(),
            next_expiry_ms: 0,
            unswept_shard_count: 0,
        };
        // The group serves nothing meanwhile. A shard that is built at once needs no rehash, and fits the CPU's cache.
        let mut shard_entries = vec![Vec::new(); SHARD_COUNT];
        store.scan(RETENTION_INDEX, &KeyRange::from_prefix(&[column.0]), Direction::Forward, &mut |_, value| {
            let (block, index_keys): (BlockSummary, &[u8]) = decode_stored(value);
            let (index_keys, _) = index_keys.as_chunks::<8>();
            for (sequence, index_key) in (block.end_sequence - index_keys.len() as u64..).zip(index_keys) {
                let index_key = u64::from_le_bytes(*index_key);
                shard_entries[index_key as usize % SHARD_COUNT].push((index_key, sequence));
            }
            log.open_block.end_sequence = block.end_sequence;
            log.latest_attempt_time = log.latest_attempt_time.max(block.floor);
            log.blocks.push_back(block);
            true
        });
        log.shards = shard_entries.into_iter().map(FxHashMap::from_iter).collect();
        store.scan(column, &log.get_range_from(log.open_block.end_sequence), Direction::Forward, &mut |key, value| {
            for (sequence, record) in decode_bundle(key, value, log.open_block.end_sequence) {
                log.open_block.end_sequence = sequence;
                log.add_to_open_block(&record);
            }
            true
        });
        log
    }

    /// Returns the number of records in the index, and its memory. A slot of a hash table has one control byte.
    pub(crate) fn measure_index(&self) -> (usize, usize) {
        let slot_count: usize = self.shards.iter().map(|shard| shard.capacity() * 8 / 7).sum();
        (self.shards.iter().map(FxHashMap::len).sum(), slot_count * (size_of::<(u64, u64)>() + 1))
    }

    /// No fence or token names a later attempt, so a lookup for one can be skipped.
    pub(crate) fn get_latest_attempt_time(&self) -> Timestamp {
        self.latest_attempt_time
    }

    fn get_range_from(&self, sequence: u64) -> KeyRange {
        KeyRange { start: encode_sequence(sequence), end: KeyRange::ALL.end }
    }

    fn build_block_key(&self, end_sequence: u64) -> Key {
        Key::from_parts(&[&[self.column.0], &end_sequence.to_be_bytes()])
    }

    fn add_to_open_block(&mut self, (header, content): &Record) {
        let index_key = header.id.get_index_key();
        self.shards[index_key as usize % SHARD_COUNT].insert(index_key, self.open_block.end_sequence);
        self.open_index_keys.extend(index_key.to_le_bytes());
        self.open_block.end_sequence += 1;
        self.open_block.expiry_ms = self.open_block.expiry_ms.max(header.expiry_ms);
        self.open_block.floor = self.open_block.floor.max(content.get_floor());
        self.latest_attempt_time = self.latest_attempt_time.max(self.open_block.floor);
    }

    fn close_block(&mut self, store: &mut dyn GroupStore) {
        let block = self.open_block;
        let value = encode(&(block, Bytes::from(std::mem::take(&mut self.open_index_keys))));
        store.write(Effect::Put { column: RETENTION_INDEX, key: self.build_block_key(block.end_sequence), value });
        self.blocks.push_back(block);
        self.open_block = BlockSummary { end_sequence: block.end_sequence, ..BlockSummary::default() };
    }

    fn append_record(&mut self, store: &mut dyn GroupStore, record: &Record) {
        let key = self.open_block.end_sequence.to_be_bytes();
        store.append_record(self.column, &key, &mut |value| encode_into(record, value));
        self.add_to_open_block(record);
        if self.open_index_keys.len() >= BLOCK_RECORD_COUNT * size_of::<u64>() {
            self.close_block(store);
        }
    }

    /// Returns a writer of records that move with the keys at `position`.
    pub(crate) fn open_writer<'a>(
        &'a mut self,
        store: &'a mut dyn GroupStore,
        elapsed_ms: u64,
        position: KeyPosition,
    ) -> RecordWriter<'a> {
        RecordWriter { expiry_ms: elapsed_ms + self.lifetime_ms, log: self, store, position }
    }

    /// Adds a record that moves with `key`.
    pub(crate) fn insert_record(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        id: RecordId,
        key: &[u8],
        content: Retained,
    ) {
        self.open_writer(store, elapsed_ms, KeyPosition::from_key(key)).write_record(id, content, false);
    }

    pub(crate) fn find_record(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<Retained> {
        match self.read_record(store, id)? {
            (_, Retained::Replacement(_, content)) => Some(*content),
            (_, content) => Some(content),
        }
    }

    pub(crate) fn find_position(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<KeyPosition> {
        self.read_record(store, id).map(|(header, _)| header.position)
    }

    fn read_record(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<Record> {
        let (range, mut record) = (self.get_range_from(self.find_sequence(id)?), None);
        store.scan(self.column, &range, Direction::Forward, &mut |_, value| {
            record = iterate_stored::<Record>(value).filter(|(header, _)| header.id == id).last();
            false
        });
        record
    }

    /// Returns the sequence number of the latest record whose index key is that of `id`.
    fn find_sequence(&self, id: RecordId) -> Option<u64> {
        let index_key = id.get_index_key();
        let sequence = self.shards[index_key as usize % SHARD_COUNT].get(&index_key).copied();
        // A bundle stays in the store until its last record has expired.
        sequence.filter(|sequence| *sequence >= self.first_sequence)
    }

    /// Returns the records with the ascending `sequences`, each with its number. Nearby records share one scan.
    fn read_records(&self, store: &mut dyn GroupStore, mut sequences: &[u64]) -> Vec<(u64, Record)> {
        let mut records = Vec::new();
        while let Some(&first_sequence) = sequences.first() {
            let mut unread = std::mem::take(&mut sequences);
            store.scan(self.column, &self.get_range_from(first_sequence), Direction::Forward, &mut |key, value| {
                let last_sequence = decode_sequence(key);
                let (bundled, later) = unread.split_at(unread.partition_point(|&sequence| sequence <= last_sequence));
                if !bundled.is_empty() {
                    let bundle = decode_bundle(key, value, bundled[0]);
                    records.extend(bundle.filter(|(sequence, _)| bundled.binary_search(sequence).is_ok()));
                }
                (unread, sequences) = (later, later);
                later.first().is_some_and(|&sequence| sequence - last_sequence <= MAX_SCANNED_GAP)
            });
        }
        records
    }

    /// Drops expired records when a step is due. It then returns the attempt floor, which the caller logs together
    /// with the elapsed time.
    pub(crate) fn expire_records(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64) -> Option<Timestamp> {
        if let Some(shard_index) = self.unswept_shard_count.checked_sub(1) {
            self.unswept_shard_count = shard_index;
            let shard = &mut self.shards[shard_index];
            shard.retain(|_, sequence| *sequence >= self.first_sequence);
            shard.shrink_to(2 * shard.len());
        }
        if elapsed_ms < self.next_expiry_ms || (self.blocks.is_empty() && self.open_index_keys.is_empty()) {
            return None;
        }
        self.next_expiry_ms = elapsed_ms + self.lifetime_ms / EXPIRY_STEP_COUNT;
        if !self.open_index_keys.is_empty() {
            self.close_block(store);
        }
        let mut floor = Timestamp::default();
        let previous_first_sequence = self.first_sequence;
        while let Some(block) = self.blocks.pop_front_if(|block| block.expiry_ms < elapsed_ms) {
            floor = floor.max(block.floor);
            self.first_sequence = block.end_sequence;
        }
        if self.first_sequence > previous_first_sequence {
            let records = KeyRange { start: Key::EMPTY, end: encode_sequence(self.first_sequence) };
            let blocks =
                KeyRange { start: self.build_block_key(0), end: self.build_block_key(self.first_sequence + 1) };
            store.write(Effect::DeleteRange { column: self.column, range: records });
            store.write(Effect::DeleteRange { column: RETENTION_INDEX, range: blocks });
            self.unswept_shard_count = SHARD_COUNT;
        }
        Some(floor)
    }

    /// Returns the next live records of `range`, and subtracts the bytes that it read from `budget_bytes`. The export
    /// is complete if some budget remains. Where `range` is part of a hash key, it gets all records of that hash key.
    pub(crate) fn export_records(
        &self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        range: &KeyRange,
        cursor: &mut ExportCursor,
        budget_bytes: &mut usize,
    ) -> Vec<Record> {
        let (first, last) = (KeyPosition::from_key(&range.start), KeyPosition::from_key(&range.end));
        let is_last_included = last.to_boundary() < range.end;
        let mut records = Vec::new();
        let unread = self.get_range_from(cursor.next_sequence);
        if *budget_bytes == 0 || !store.prepare_scan_step(self.column, &unread, *budget_bytes * SKIPPED_RECORD_FACTOR) {
            *budget_bytes = 0;
            return records;
        }
        store.scan(self.column, &unread, Direction::Forward, &mut |key, value| {
            for (_, (header, content)) in decode_bundle(key, value, cursor.next_sequence) {
                let RecordHeader { position, expiry_ms, .. } = header;
                let mut size_bytes = SKIPPED_RECORD_BYTES;
                if (first..last).contains(&position) || (position == last && is_last_included) {
                    size_bytes = get_encoded_bytes(&(&header, &content));
                    match expiry_ms.checked_sub(elapsed_ms) {
                        Some(_) if !cursor.register_record(&header, &content) => {}
                        Some(expiry_ms) => records.push((RecordHeader { expiry_ms, ..header }, content)),
                        None => cursor.floor = cursor.floor.max(content.get_floor()),
                    }
                }
                *budget_bytes = budget_bytes.saturating_sub(size_bytes);
            }
            cursor.next_sequence = decode_sequence(key) + 1;
            *budget_bytes > 0
        });
        records
    }

    /// Skips the records that the log still has from an earlier stay of their range. Otherwise their number would grow
    /// exponentially while a range moves back and forth.
    pub(crate) fn import_records(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, records: Vec<Record>) {
        let mut sequences: Vec<u64> = records.iter().filter_map(|(header, _)| self.find_sequence(header.id)).collect();
        sequences.sort_unstable();
        let mut stored_records = self.read_records(store, &sequences);
        for (header, content) in records {
            let find_index = |sequence| stored_records.binary_search_by_key(&sequence, |entry| entry.0).ok();
            let latest = self.find_sequence(header.id).and_then(find_index).map(|index| &stored_records[index].1);
            if latest.is_some_and(|(latest_header, latest_content)| {
                (latest_header.id, latest_header.position) == (header.id, header.position)
                    && latest_content.supersedes(&content)
            }) {
                continue;
            }
            let sequence = self.open_block.end_sequence;
            let record = (RecordHeader { expiry_ms: elapsed_ms + header.expiry_ms, ..header }, content);
            self.append_record(store, &record);
            stored_records.push((sequence, record));
        }
    }
}
