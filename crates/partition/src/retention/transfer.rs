//! Copies the records of a migrating range from one group's log to another's.

use super::export_gaps::{ExportGaps, MIN_GAP_LENGTH, Scope};
use super::record::{Record, RecordHeader, RecordId, Retained, build_range_from, decode_bundle, decode_sequence};
use super::{EXPIRY_STEP_COUNT, RetainedRecords, RetentionLog};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange};
use coppicedb_protocol::{Column, GroupStore, Timestamp, get_encoded_bytes};
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize, Serializer};

/// What an export charges for a record that it reads and does not send.
const SKIPPED_RECORD_BYTES: usize = 16;
/// A typical stored record is about this many times `SKIPPED_RECORD_BYTES`.
const SKIPPED_RECORD_FACTOR: usize = 4;
/// Scanning past this many records costs about as much as starting another scan.
const MAX_SCANNED_GAP: u64 = 32;

/// Like [`GroupStore::prepare_scan_step`], for a migration. One that `is_urgent` relieves a hot leader, whose disk is
/// busy exactly then, so it does not yield.
pub(crate) fn prepare_export_step(
    store: &mut dyn GroupStore,
    column: Column,
    range: &KeyRange,
    step_bytes: usize,
    is_urgent: bool,
) -> bool {
    if is_urgent {
        store.prepare_urgent_scan_step(column, range, step_bytes)
    } else {
        store.prepare_scan_step(column, range, step_bytes)
    }
}

/// The progress of one migration through a log.
#[derive(Default)]
struct ExportCursor {
    /// See [`prepare_export_step`].
    is_urgent: bool,
    next_sequence: u64,
    /// No record from this number up to `next_sequence` is in the [`Scope`] of the migration.
    gap_start: u64,
    /// The attempt floor of the expired records that were left out.
    floor: Timestamp,
    /// The fences and try numbers that were sent, by id, position and try number. One id can have several of them,
    /// and the import recognizes only a copy of the latest.
    sent_records: FxHashSet<(RecordId, KeyPosition, u32)>,
}

impl ExportCursor {
    /// Returns false for a further copy of a record that was sent.
    fn register_record(&mut self, header: &RecordHeader, content: &Retained) -> bool {
        match *content {
            Retained::Fence { .. } => self.sent_records.insert((header.id, header.position, 0)),
            Retained::LatestTry { try_number } => self.sent_records.insert((header.id, header.position, try_number)),
            _ => true,
        }
    }
}

/// Returns whether `range` has a key that starts with `position`, which it overlaps, and `key_suffix`.
fn can_contain_key(range: &KeyRange, position: KeyPosition, key_suffix: &[u8]) -> bool {
    key_suffix.is_empty()
        || KeyRange::from_prefix(&Key::from_parts(&[&position.to_bytes(), key_suffix])).overlaps(range)
}

impl RetentionLog {
    /// Returns the next live records of `range`, and subtracts the bytes that it read from `budget_bytes`. The export
    /// is complete if some budget remains. Where `range` is part of a hash key, it gets those records of that hash key
    /// too that have no key suffix.
    fn export_records(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        range: &KeyRange,
        cursor: &mut ExportCursor,
        budget_bytes: &mut usize,
    ) -> Vec<Record> {
        let first = KeyPosition::from_key(&range.start);
        let last = KeyPosition::from_key(&range.end);
        let is_last_included = last.to_boundary() < range.end;
        let scope = Scope::from_positions(first, last, is_last_included);
        let mut records = Vec::new();
        let mut unread = build_range_from(cursor.next_sequence);
        let mut prepared_sequence = None;
        loop {
            let next_gap = self.export_gaps.find_next_gap(scope, cursor.next_sequence);
            if let Some(gap) = next_gap.as_ref().filter(|gap| gap.contains(&cursor.next_sequence)) {
                let charged_count = MIN_GAP_LENGTH.min(gap.end - cursor.next_sequence);
                cursor.next_sequence = gap.end;
                unread = build_range_from(gap.end);
                *budget_bytes = budget_bytes.saturating_sub(charged_count as usize * SKIPPED_RECORD_BYTES);
                continue;
            }
            let stop_sequence = next_gap.map_or(u64::MAX, |gap| gap.start);
            // A step that has passed only deleted keys has not moved the cursor, so a later call would repeat it.
            let has_advanced = prepared_sequence.replace(cursor.next_sequence) != Some(cursor.next_sequence);
            let step_bytes = *budget_bytes * SKIPPED_RECORD_FACTOR;
            let step_range = build_range_from(cursor.next_sequence);
            if step_bytes == 0
                || (has_advanced && !prepare_export_step(store, self.column, &step_range, step_bytes, cursor.is_urgent))
            {
                *budget_bytes = 0;
                return records;
            }
            let pause_key = store.scan_step(self.column, &unread, Direction::Forward, &mut |key, value| {
                for (sequence, (header, content)) in decode_bundle(key, value, cursor.next_sequence) {
                    let RecordHeader { position, expiry_ms, .. } = header;
                    if scope.contains(position) {
                        self.export_gaps.add_gap(scope, cursor.gap_start..sequence);
                        cursor.gap_start = sequence + 1;
                    }
                    let mut size_bytes = SKIPPED_RECORD_BYTES;
                    let is_position_included =
                        (first..last).contains(&position) || (position == last && is_last_included);
                    if is_position_included && can_contain_key(range, position, content.get_key_suffix()) {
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
                *budget_bytes > 0 && cursor.next_sequence < stop_sequence
            });
            self.export_gaps.add_gap(scope, cursor.gap_start..cursor.next_sequence);
            if cursor.next_sequence >= stop_sequence {
                unread = build_range_from(cursor.next_sequence);
                continue;
            }
            // A step pauses at the end of what was prefetched.
            let Some(pause_key) = pause_key else { return records };
            unread.start = pause_key;
        }
    }

    /// Skips the records that the log still has from an earlier stay of their range. Otherwise their number would grow
    /// exponentially while a range moves back and forth.
    fn import_records(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, records: Vec<Record>) {
        let sequences = self.find_sequences(store, &records);
        let mut stored_records = self.read_records(store, &sequences);
        for (header, content) in records {
            let expiry_ms = elapsed_ms + header.expiry_ms;
            if stored_records.get(&header.id).is_some_and(|(latest_header, latest_content)| {
                // This log's copy has aged while the source had no leader. Each transfer adds a little time too.
                let is_outlived = latest_header.expiry_ms + self.lifetime_ms / EXPIRY_STEP_COUNT < expiry_ms
                    && matches!(content.get_content(), Retained::Token { .. })
                    && *latest_content == content;
                latest_header.position == header.position && latest_content.supersedes(&content) && !is_outlived
            }) {
                continue;
            }
            let record = (RecordHeader { expiry_ms, ..header }, content);
            self.append_record(store, &record);
            stored_records.insert(header.id, record);
        }
    }

    /// Returns the ascending sequence numbers of the latest records that probably have the ids of `records`.
    fn find_sequences(&self, store: &mut dyn GroupStore, records: &[Record]) -> Vec<u64> {
        let hashes = records.iter().map(|(header, _)| header.id.compute_hash());
        let mut sequences: Vec<u64> =
            hashes.filter_map(|hash| self.index.find_sequence(store, hash, u64::MAX)).collect();
        sequences.sort_unstable();
        sequences
    }

    /// Returns the records with the ascending `sequences`. Nearby records share one scan.
    fn read_records(&self, store: &mut dyn GroupStore, mut sequences: &[u64]) -> FxHashMap<RecordId, Record> {
        let mut records = FxHashMap::default();
        while let Some(&first_sequence) = sequences.first() {
            let mut unread = std::mem::take(&mut sequences);
            store.scan(self.column, &build_range_from(first_sequence), Direction::Forward, &mut |key, value| {
                let last_sequence = decode_sequence(key);
                let (bundled, later) = unread.split_at(unread.partition_point(|&sequence| sequence <= last_sequence));
                if !bundled.is_empty() {
                    let bundle = decode_bundle(key, value, bundled[0]);
                    let matches = bundle.filter(|(sequence, _)| bundled.binary_search(sequence).is_ok());
                    records.extend(matches.map(|(_, record)| (record.0.id, record)));
                }
                unread = later;
                sequences = later;
                later.first().is_some_and(|&sequence| sequence - last_sequence <= MAX_SCANNED_GAP)
            });
        }
        records
    }
}

/// The records in one chunk of a migration.
#[derive(Clone, Default, Deserialize)]
#[serde(from = "(Vec<Record>, Vec<Record>)")]
pub(crate) struct RecordBatch {
    pub(super) retries: Vec<Record>,
    pub(super) tokens: Vec<Record>,
    pub(super) replays: Vec<Record>,
}

/// A seal stores a batch, and those of earlier format versions have two lists. So replay records share the first.
impl Serialize for RecordBatch {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        (self.retries.iter().chain(&self.replays).collect::<Vec<_>>(), &self.tokens).serialize(serializer)
    }
}

impl From<(Vec<Record>, Vec<Record>)> for RecordBatch {
    fn from((mut retries, tokens): (Vec<Record>, Vec<Record>)) -> Self {
        let is_replay = |(_, content): &mut Record| {
            matches!(content.get_content(), Retained::Replay { .. } | Retained::TokenRequest(_))
        };
        let replays = retries.extract_if(.., is_replay).collect();
        Self { retries, tokens, replays }
    }
}

/// The progress of one migration through all logs.
#[derive(Default)]
pub(crate) struct ExportProgress {
    retries: ExportCursor,
    tokens: ExportCursor,
    replays: ExportCursor,
}

impl ExportProgress {
    /// See [`prepare_export_step`].
    pub(crate) fn set_urgent(&mut self, is_urgent: bool) {
        for cursor in [&mut self.retries, &mut self.tokens, &mut self.replays] {
            cursor.is_urgent = is_urgent;
        }
    }

    /// Returns the attempt floor that covers the expired records which were not sent.
    pub(crate) fn get_floor(&self) -> Timestamp {
        self.retries.floor.max(self.tokens.floor)
    }
}

impl RetainedRecords {
    /// Appends the result of [`RetentionLog::export_records`] for each log to `batch`.
    pub(crate) fn export_batch(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        range: &KeyRange,
        progress: &mut ExportProgress,
        batch: &mut RecordBatch,
        budget_bytes: &mut usize,
    ) {
        for (log, cursor, records) in [
            (&mut self.retries, &mut progress.retries, &mut batch.retries),
            (&mut self.tokens, &mut progress.tokens, &mut batch.tokens),
            (&mut self.replays, &mut progress.replays, &mut batch.replays),
        ] {
            records.extend(log.export_records(store, elapsed_ms, range, cursor, budget_bytes));
        }
    }

    /// Frees what the exports so far have learned about the records.
    pub(crate) fn forget_export_gaps(&mut self) {
        for log in [&mut self.retries, &mut self.tokens, &mut self.replays] {
            log.export_gaps = ExportGaps::default();
        }
    }

    pub(crate) fn import_batch(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, batch: RecordBatch) {
        self.retries.import_records(store, elapsed_ms, batch.retries);
        self.tokens.import_records(store, elapsed_ms, batch.tokens);
        self.replays.import_records(store, elapsed_ms, batch.replays);
    }
}
