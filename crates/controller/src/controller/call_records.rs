//! The responses to recent catalog changes, and a queue of their call ids by which they expire.
//!
//! Invariant: a record is dropped only after one leader has seen it for [`RETRY_RECORD_LIFETIME`].

use coppicedb_model::Key;
use coppicedb_protocol::{
    CallIdentity, CallRecord, CallRecords, CatalogResponse, Column, Effect, GroupStore, Limit, MonotonicTime, Overload,
    RETRY_RECORD_LIFETIME, TryHistory, decode_stored, encode, take_stored,
};
use std::collections::VecDeque;

/// Each [`Entry`], by call id. Version 3 stored only the response, and versions 4 to 6 no `extra_lifetime_count`.
const RESPONSE_COLUMN: Column = Column(2);
/// The keys of those records by position. Version 4 took each position modulo 65,536, which can only make it smaller.
const QUEUE_COLUMN: Column = Column(3);
/// The end of the queue.
const WRITE_COUNT_KEY: Key = Key::from_short_slice(b"count");
/// The start of the queue.
const DROP_COUNT_KEY: Key = Key::from_short_slice(b"dropped");
/// New calls are refused while the queue has this length.
const MAX_QUEUE_LENGTH: u64 = 1 << 20;
/// The most positions that expire in one round.
const MAX_EXPIRY_COUNT: u64 = 1_024;

/// Times the records for one leader.
#[derive(Default)]
pub(super) struct RecordExpiry {
    /// The end of the queue at each time, oldest first.
    write_counts: VecDeque<(MonotonicTime, u64)>,
    expired_count: u64,
}

impl RecordExpiry {
    /// Returns whether the start of the queue has advanced.
    pub(super) fn expire_records(&mut self, store: &mut dyn GroupStore, now: MonotonicTime) -> bool {
        let mut records = CatalogRecords(store);
        let write_count = records.read_count(&WRITE_COUNT_KEY);
        if write_count > self.write_counts.back().map_or(self.expired_count, |&(_, count)| count) {
            self.write_counts.push_back((now, write_count));
        }
        while let Some((_, count)) = self.write_counts.pop_front_if(|(time, _)| now - *time >= RETRY_RECORD_LIFETIME) {
            self.expired_count = count;
        }
        records.drop_records(self.expired_count)
    }
}

struct Entry {
    record: CallRecord<CatalogResponse>,
    /// The queue position of its last write.
    position: Option<u64>,
    /// How often the record is queued again when it expires, because its request can be replayed for that long.
    extra_lifetime_count: u32,
}

pub(super) struct CatalogRecords<'a>(pub(super) &'a mut dyn GroupStore);

/// The first byte keeps every id inside [`coppicedb_model::KeyRange::ALL`].
fn build_call_key(call_id: u128) -> Key {
    Key::from_parts(&[&[0], &call_id.to_be_bytes()])
}

fn build_position_key(position: u64) -> Key {
    Key::copy_from_slice(&encode(&position))
}

impl CatalogRecords<'_> {
    /// Returns an overload if the record of a new call does not fit.
    pub(super) fn check_capacity(&mut self) -> Result<(), Overload> {
        self.check_length(MAX_QUEUE_LENGTH)
    }

    /// Like [`Self::check_capacity`], but keeps half of the queue for table operations.
    pub(super) fn check_refusal_capacity(&mut self) -> Result<(), Overload> {
        self.check_length(MAX_QUEUE_LENGTH / 2)
    }

    fn check_length(&mut self, max_length: u64) -> Result<(), Overload> {
        let length = self.read_count(&WRITE_COUNT_KEY).saturating_sub(self.read_count(&DROP_COUNT_KEY));
        if length < max_length { Ok(()) } else { Err(Overload::new(Limit::TableOperations, None, length, max_length)) }
    }

    fn read_count(&mut self, key: &Key) -> u64 {
        self.0.get(QUEUE_COLUMN, key).map_or(0, |value| decode_stored(&value))
    }

    /// Drops some of the records that were last written below `end_position`.
    fn drop_records(&mut self, end_position: u64) -> bool {
        let first_position = self.read_count(&DROP_COUNT_KEY);
        let positions = first_position..end_position.min(first_position + MAX_EXPIRY_COUNT);
        if positions.is_empty() {
            return false;
        }
        self.0.write(Effect::Put { column: QUEUE_COLUMN, key: DROP_COUNT_KEY, value: encode(&positions.end) });
        for position_key in positions.map(build_position_key) {
            let Some(key) = self.0.get(QUEUE_COLUMN, &position_key) else { continue };
            let key = Key::copy_from_slice(&key);
            if let Some(entry) = self.read_entry(&key).filter(|entry| entry.position < Some(end_position)) {
                match entry.extra_lifetime_count.checked_sub(1) {
                    Some(count) => self.write_entry(key, entry.record, count),
                    None => self.0.write(Effect::Delete { column: RESPONSE_COLUMN, key }),
                }
            }
            self.0.write(Effect::Delete { column: QUEUE_COLUMN, key: position_key });
        }
        true
    }

    fn read_entry(&mut self, key: &[u8]) -> Option<Entry> {
        let value = self.0.get(RESPONSE_COLUMN, key)?;
        let mut bytes = &value[..];
        let result = take_stored(&mut bytes);
        if bytes.is_empty() {
            let record = CallRecord { result, tries: TryHistory::default() };
            return Some(Entry { record, position: None, extra_lifetime_count: 0 });
        }
        let (tries, position) = take_stored(&mut bytes);
        let extra_lifetime_count = if bytes.is_empty() { 0 } else { decode_stored(bytes) };
        Some(Entry { record: CallRecord { result, tries }, position: Some(position), extra_lifetime_count })
    }

    fn write_entry(&mut self, key: Key, record: CallRecord<CatalogResponse>, extra_lifetime_count: u32) {
        let position = self.read_count(&WRITE_COUNT_KEY);
        let value = encode(&(record, position, extra_lifetime_count));
        self.0.write(Effect::Put { column: RESPONSE_COLUMN, key: key.clone(), value });
        self.0.write(Effect::Put {
            column: QUEUE_COLUMN,
            key: build_position_key(position),
            value: key.to_vec().into(),
        });
        self.0.write(Effect::Put { column: QUEUE_COLUMN, key: WRITE_COUNT_KEY, value: encode(&(position + 1)) });
    }

    /// Keeps the record of `call`, if it has one, for as long as its request or a retry can be replayed.
    pub(super) fn cover_replay_window(&mut self, call: CallIdentity) {
        let Some(lifetime) = call.replay_window.map(|window| window.get_record_lifetime(RETRY_RECORD_LIFETIME)) else {
            return;
        };
        let count = lifetime.as_secs().div_ceil(RETRY_RECORD_LIFETIME.as_secs()) as u32 - 1;
        let key = build_call_key(call.id);
        if let Some(entry) = self.read_entry(&key).filter(|entry| entry.extra_lifetime_count < count) {
            self.write_entry(key, entry.record, count);
        }
    }
}

impl CallRecords for CatalogRecords<'_> {
    type CallResult = CatalogResponse;

    fn read_record(&mut self, id: u128) -> Option<CallRecord<CatalogResponse>> {
        self.read_entry(&build_call_key(id)).map(|entry| entry.record)
    }

    fn write_record(&mut self, id: u128, record: CallRecord<CatalogResponse>, is_replacement: bool) {
        let key = build_call_key(id);
        let previous_entry = is_replacement.then(|| self.read_entry(&key)).flatten();
        self.write_entry(key, record, previous_entry.map_or(0, |entry| entry.extra_lifetime_count));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::{MemoryGroupStore, ReplayWindow, TryStatus};
    use std::time::Duration;

    fn write_records(store: &mut MemoryGroupStore, ids: std::ops::Range<u128>) {
        ids.for_each(|id| CatalogRecords(store).record_result(CallIdentity::new(id, 1), CatalogResponse::NotFound));
    }

    fn run_rounds(expiry: &mut RecordExpiry, store: &mut MemoryGroupStore, seconds: u64) {
        (0..100)
            .for_each(|_| _ = expiry.expire_records(store, MonotonicTime::default() + Duration::from_secs(seconds)));
    }

    #[test]
    fn test_records_expire_by_age_whatever_their_count() {
        let mut store = MemoryGroupStore::default();
        let mut expiry = RecordExpiry::default();
        write_records(&mut store, 0..70_000);
        [0, 319].into_iter().for_each(|seconds| run_rounds(&mut expiry, &mut store, seconds));
        let status = CatalogRecords(&mut store).answer_try(CallIdentity::new(0, 2));
        assert_eq!(status, TryStatus::Executed(CatalogResponse::NotFound));

        run_rounds(&mut expiry, &mut store, 320);
        assert_eq!([0, 1, 69_999].map(|id| CatalogRecords(&mut store).read_record(id).is_some()), [true, false, false]);
        run_rounds(&mut expiry, &mut store, 640);
        assert_eq!(CatalogRecords(&mut store).read_record(0), None);
    }

    #[test]
    fn test_record_of_a_request_that_can_be_replayed_outlives_its_signature() {
        let mut store = MemoryGroupStore::default();
        let mut expiry = RecordExpiry::default();
        write_records(&mut store, 0..1);
        let replay_window = Some(ReplayWindow { date: 1, duration_seconds: 900, can_be_new_call: false });
        CatalogRecords(&mut store).cover_replay_window(CallIdentity { replay_window, ..CallIdentity::new(0, 1) });
        CatalogRecords(&mut store).answer_try(CallIdentity::new(0, 2));
        for seconds in (0..=1_400).step_by(20) {
            run_rounds(&mut expiry, &mut store, seconds);
            assert_eq!(CatalogRecords(&mut store).read_record(0).is_some(), seconds < 1_280, "seconds={seconds}");
        }
    }

    #[test]
    fn test_full_queue_refuses_until_records_expire() {
        let mut store = MemoryGroupStore::default();
        store.write(Effect::Put { column: QUEUE_COLUMN, key: WRITE_COUNT_KEY, value: encode(&MAX_QUEUE_LENGTH) });
        let mut expiry = RecordExpiry::default();
        for (seconds, expected_capacity) in [(0, false), (320, true)] {
            run_rounds(&mut expiry, &mut store, seconds);
            assert_eq!(CatalogRecords(&mut store).check_capacity().is_ok(), expected_capacity);
        }
    }

    #[test]
    fn test_records_of_versions_3_and_4_answer_their_retries_and_expire() {
        let mut store = MemoryGroupStore::default();
        let record = CallRecord { result: CatalogResponse::InUse, tries: TryHistory::default() };
        let values = [encode(&record.result), encode(&(&record, 65_537_u64))];
        for (id, value) in (0..4).zip(values.into_iter().cycle()) {
            let key = build_call_key(id);
            let position_key = build_position_key(id as u64);
            store.write(Effect::Put { column: QUEUE_COLUMN, key: position_key, value: key.to_vec().into() });
            store.write(Effect::Put { column: RESPONSE_COLUMN, key, value });
        }
        store.write(Effect::Put { column: QUEUE_COLUMN, key: WRITE_COUNT_KEY, value: encode(&65_538_u64) });
        let mut expiry = RecordExpiry::default();
        [0, 319].into_iter().for_each(|seconds| run_rounds(&mut expiry, &mut store, seconds));
        let answer_try = |store: &mut MemoryGroupStore, id| CatalogRecords(store).answer_try(CallIdentity::new(id, 2));
        let expected = TryStatus::Executed(record.result);
        (0..2).for_each(|id| assert_eq!(answer_try(&mut store, id), expected, "id={id}"));

        // Only the records that were renewed outlive their first lifetime.
        run_rounds(&mut expiry, &mut store, 320);
        let statuses = [0, 1, 2, 3].map(|id| answer_try(&mut store, id));
        assert_eq!(statuses, [expected.clone(), expected, TryStatus::New, TryStatus::New]);
    }
}
