//! The responses to recent catalog changes. A ring of call ids drops the record that was written longest ago.

use coppicedb_model::Key;
use coppicedb_protocol::{
    CallRecord, CallRecords, CatalogResponse, Column, Effect, GroupStore, TryHistory, decode_stored, encode,
    take_stored,
};

/// Each [`CallRecord`] and the ring position of its last write, by call id. Version 3 stored only the response.
const RESPONSE_COLUMN: Column = Column(2);
/// The keys of those records in a ring, and the number of records ever written under `WRITE_COUNT_KEY`.
const CALL_RING_COLUMN: Column = Column(3);
const WRITE_COUNT_KEY: Key = Key::from_short_slice(b"count");
/// More than the changes that the largest catalog sees within the five minutes between an SDK's retries.
const RING_SLOT_COUNT: u64 = 65_536;

pub(super) struct CatalogRecords<'a>(pub(super) &'a mut dyn GroupStore);

/// The first byte keeps every id inside [`coppicedb_model::KeyRange::ALL`].
fn build_call_key(call_id: u128) -> Key {
    Key::from_parts(&[&[0], &call_id.to_be_bytes()])
}

impl CatalogRecords<'_> {
    fn read_entry(&mut self, key: &[u8]) -> Option<(CallRecord<CatalogResponse>, Option<u64>)> {
        let value = self.0.get(RESPONSE_COLUMN, key)?;
        let mut bytes = &value[..];
        let result = take_stored(&mut bytes);
        if bytes.is_empty() {
            return Some((CallRecord { result, tries: TryHistory::default() }, None));
        }
        let (tries, position) = decode_stored(bytes);
        Some((CallRecord { result, tries }, Some(position)))
    }
}

impl CallRecords for CatalogRecords<'_> {
    type CallResult = CatalogResponse;

    fn read_record(&mut self, id: u128) -> Option<CallRecord<CatalogResponse>> {
        self.read_entry(&build_call_key(id)).map(|(record, _)| record)
    }

    fn write_record(&mut self, id: u128, record: CallRecord<CatalogResponse>, _is_replacement: bool) {
        let position: u64 = self.0.get(CALL_RING_COLUMN, &WRITE_COUNT_KEY).map_or(0, |value| decode_stored(&value));
        let slot = Key::copy_from_slice(&encode(&(position % RING_SLOT_COUNT)));
        if let Some(oldest_key) = self.0.get(CALL_RING_COLUMN, &slot)
            && let Some((_, last_position)) = self.read_entry(&oldest_key)
            && last_position.is_none_or(|last_position| last_position + RING_SLOT_COUNT == position)
        {
            self.0.write(Effect::Delete { column: RESPONSE_COLUMN, key: Key::copy_from_slice(&oldest_key) });
        }
        let key = build_call_key(id);
        self.0.write(Effect::Put { column: RESPONSE_COLUMN, key: key.clone(), value: encode(&(record, position)) });
        self.0.write(Effect::Put { column: CALL_RING_COLUMN, key: slot, value: key.to_vec().into() });
        self.0.write(Effect::Put { column: CALL_RING_COLUMN, key: WRITE_COUNT_KEY, value: encode(&(position + 1)) });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::{CallIdentity, MemoryGroupStore, TryStatus};

    #[test]
    fn test_version_3_record_answers_its_retry_which_renews_it() {
        let mut store = MemoryGroupStore::default();
        let mut records = CatalogRecords(&mut store);
        let write_records = |records: &mut CatalogRecords<'_>, ids: std::ops::Range<u64>| {
            let record = CallRecord { result: CatalogResponse::NotFound, tries: TryHistory::default() };
            ids.for_each(|id| records.write_record(id.into(), record.clone(), false));
        };
        write_records(&mut records, 0..10);
        let value = encode(&CatalogResponse::InUse);
        records.0.write(Effect::Put { column: RESPONSE_COLUMN, key: build_call_key(0), value });
        assert_eq!(records.answer_try(CallIdentity::new(0, 2)), TryStatus::Executed(CatalogResponse::InUse));

        write_records(&mut records, 10..RING_SLOT_COUNT + 5);
        assert_eq!(records.answer_try(CallIdentity::new(0, 3)), TryStatus::Executed(CatalogResponse::InUse));
        assert_eq!(records.read_record(1), None);
    }
}
