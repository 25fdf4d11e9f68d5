//! Records that are kept for a fixed time: retry records, fences, committed tokens and replay records.
//!
//! Records have ascending sequence numbers, and those of one Raft entry share a bundle. They expire by one range delete
//! and never by a delete each. The leader finds them through a [`RecordIndex`].
//!
//! Invariant: a record is found until it is dropped, and the caller raises the attempt floor above every dropped one.
//! Only a client's token ends earlier, at its own expiry time, and the floor is then raised in the same way.

mod archived_tokens;
mod export_gaps;
mod filter;
mod index;
mod maintenance;
mod prefetch;
mod recent_records;
mod record;
mod replay_records;
mod segment;
mod shared_chunks;
mod transaction_records;
mod transfer;
mod write_records;

pub(crate) use archived_tokens::build_token_range;
pub use index::RecordIndexSize;
pub(crate) use transfer::{ExportProgress, RecordBatch, prepare_export_step};

use crate::config::PartitionConfig;
use crate::layout::{LEDGER_RECORDS, REPLAY_RECORDS, RETRY_RECORDS};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupStore, MonotonicTime, Timestamp, encode_into, iterate_stored};
use export_gaps::ExportGaps;
use index::RecordIndex;
use recent_records::RecentRecords;
use record::{Record, RecordHeader, RecordId, Retained, build_range_from, decode_bundle, encode_sequence};
use segment::Summary;
use shared_chunks::ChunkCache;
use std::time::Duration;

/// Expiry runs this many times in a lifetime. A record outlives its lifetime by at most two such periods, or three
/// beside shared chunks.
const EXPIRY_STEP_COUNT: u64 = 20;

/// The logs of a group, which differ in their lifetime.
pub(crate) struct RetainedRecords {
    /// Retry records and fences.
    retries: RetentionLog,
    /// Committed tokens, and the calls of transactions without a token.
    tokens: RetentionLog,
    /// See [`replay_records`]. Each has a lifetime of its own.
    replays: RetentionLog,
    next_index_step_at: MonotonicTime,
}

impl RetainedRecords {
    pub(crate) fn load(store: &mut dyn GroupStore, config: &PartitionConfig, now: MonotonicTime) -> Self {
        Self {
            retries: RetentionLog::load(store, RETRY_RECORDS, config.retry_record_lifetime),
            tokens: RetentionLog::load(store, LEDGER_RECORDS, config.ledger_lifetime),
            replays: RetentionLog::load(store, REPLAY_RECORDS, replay_records::TYPICAL_LIFETIME),
            next_index_step_at: now,
        }
    }
}

pub(crate) struct RetentionLog {
    column: Column,
    lifetime_ms: u64,
    index: RecordIndex,
    next_expiry_ms: u64,
    chunk_cache: ChunkCache,
    recent_records: RecentRecords,
    export_gaps: ExportGaps,
}

/// Reads records of a log, and adds records with one position and expiry time.
struct RecordWriter<'a> {
    log: &'a mut RetentionLog,
    store: &'a mut dyn GroupStore,
    position: KeyPosition,
    expiry_ms: u64,
}

impl RecordWriter<'_> {
    fn find_record(&mut self, id: RecordId) -> Option<Retained> {
        self.log.find_record(self.store, id)
    }

    /// `may_replace` must be set if `id` can have a record with other content, or one that this renews.
    fn write_record(&mut self, id: RecordId, content: Retained, may_replace: bool) {
        let record = self.build_record(id, content, may_replace);
        self.log.append_record(self.store, &record);
    }

    /// Like [`Self::write_record`], for a small record that is read again soon after `elapsed_ms`.
    fn write_recent_record(&mut self, id: RecordId, content: Retained, may_replace: bool, elapsed_ms: u64) {
        let (sequence, record) = (self.log.index.get_end_sequence(), self.build_record(id, content, may_replace));
        self.log.append_record(self.store, &record);
        self.log.recent_records.add_record(sequence, record, elapsed_ms);
    }

    fn build_record(&mut self, id: RecordId, mut content: Retained, may_replace: bool) -> Record {
        if may_replace && let Some((_, previous)) = self.log.read_record(self.store, id) {
            content = previous.create_replacement(content);
        }
        (RecordHeader { id, position: self.position, expiry_ms: self.expiry_ms }, content)
    }
}

fn summarize_record(sequence: u64, (header, content): &Record) -> Summary {
    Summary { end_sequence: sequence + 1, expiry_ms: header.expiry_ms, floor: content.get_floor() }
}

impl RetentionLog {
    pub(crate) fn load(store: &mut dyn GroupStore, column: Column, lifetime: Duration) -> Self {
        let mut index = RecordIndex::load(store, column);
        let first_sequence = index.get_end_sequence();
        // Without its index, this scan would decode every record, and the caller discards the result.
        let is_index_complete = !store.has_failed();
        store.scan(column, &build_range_from(first_sequence), Direction::Forward, &mut |key, value| {
            let mut uncounted_bytes = value.len();
            for (sequence, record) in decode_bundle(key, value, first_sequence) {
                let summary = summarize_record(sequence, &record);
                index.add_record(record.0.id.compute_hash(), summary, std::mem::take(&mut uncounted_bytes));
            }
            is_index_complete
        });
        Self {
            column,
            lifetime_ms: lifetime.as_millis() as u64,
            index,
            next_expiry_ms: 0,
            chunk_cache: ChunkCache::default(),
            recent_records: RecentRecords::default(),
            export_gaps: ExportGaps::default(),
        }
    }

    /// No fence or token names a later attempt, so a lookup for one can be skipped.
    fn get_latest_attempt_time(&self) -> Timestamp {
        self.index.get_latest_floor()
    }

    fn append_record(&mut self, store: &mut dyn GroupStore, record: &Record) {
        let sequence = self.index.get_end_sequence();
        let mut size_bytes = 0;
        store.append_record(self.column, &sequence.to_be_bytes(), &mut |bundle| {
            let previous_bytes = bundle.len();
            encode_into(record, bundle);
            size_bytes = bundle.len() - previous_bytes;
        });
        self.index.add_record(record.0.id.compute_hash(), summarize_record(sequence, record), size_bytes);
        self.index.write_full_block(store);
    }

    /// Returns a writer of records that move with the keys at `position`.
    fn open_writer<'a>(
        &'a mut self,
        store: &'a mut dyn GroupStore,
        elapsed_ms: u64,
        position: KeyPosition,
    ) -> RecordWriter<'a> {
        RecordWriter { expiry_ms: elapsed_ms + self.lifetime_ms, log: self, store, position }
    }

    /// Adds a record that moves with `key`.
    fn insert_record(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        id: RecordId,
        key: &[u8],
        content: Retained,
    ) {
        self.open_writer(store, elapsed_ms, KeyPosition::from_key(key)).write_record(id, content, false);
    }

    fn find_record(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<Retained> {
        match self.read_record(store, id)? {
            (_, Retained::Replacement(_, content)) => Some(*content),
            (_, content) => Some(content),
        }
    }

    fn find_position(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<KeyPosition> {
        self.read_record(store, id).map(|(header, _)| header.position)
    }

    fn read_record(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<Record> {
        let mut sequence = u64::MAX;
        let mut record = None;
        while record.is_none() {
            sequence = self.index.find_sequence(store, id.compute_hash(), sequence)?;
            if let Some(record) = self.recent_records.find_record(sequence, id) {
                return Some(record);
            }
            store.scan(self.column, &build_range_from(sequence), Direction::Forward, &mut |_, value| {
                record = iterate_stored::<Record>(value).filter(|(header, _)| header.id == id).last();
                false
            });
        }
        record
    }

    /// Drops expired records when a step is due. It then returns the attempt floor, which the caller logs together
    /// with the elapsed time.
    fn expire_records(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64) -> Option<Timestamp> {
        self.recent_records.drop_old_records(elapsed_ms);
        if elapsed_ms < self.next_expiry_ms || self.index.count_records() == 0 {
            return None;
        }
        self.next_expiry_ms = elapsed_ms + self.lifetime_ms / EXPIRY_STEP_COUNT;
        self.chunk_cache.drop_if_stale(elapsed_ms + self.lifetime_ms);
        self.index.close_segment(store);
        let Some(expired) = self.index.expire_segments(store, elapsed_ms) else { return Some(Timestamp::default()) };
        let range = KeyRange { start: Key::EMPTY, end: encode_sequence(expired.end_sequence) };
        store.write(Effect::DeleteRange { column: self.column, range });
        Some(expired.floor)
    }
}
