//! The plain writes that a retry executed. Only their first tries can arrive after the call has been executed, so a
//! gateway needs only these to protect a table that was deleted and created again.
//!
//! A key starts with the period of its write, whose length is the lifetime of a retry record. Keys never migrate.
//!
//! Invariant: a call is listed for at least that lifetime.

use crate::layout::{METADATA, RecordKind};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{CallFingerprint, Effect, GroupResponse, GroupStore, decode_stored, encode};
use std::time::Duration;

/// The keys that one page reads.
const PAGE_KEY_COUNT: usize = 4_096;

pub(crate) struct RetriedWrites {
    period_ms: u64,
    /// This leader has deleted the earlier periods.
    first_period: u64,
}

fn build_period_key(period: u64) -> Key {
    RecordKind::RetriedWrite.build_key(&period.to_be_bytes())
}

impl RetriedWrites {
    pub(crate) fn new(lifetime: Duration) -> Self {
        Self { period_ms: (lifetime.as_millis() as u64).max(1), first_period: 0 }
    }

    fn compute_first_live_period(&self, elapsed_ms: u64) -> u64 {
        (elapsed_ms / self.period_ms).saturating_sub(1)
    }

    pub(crate) fn insert_call(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, key: &[u8], call_id: u128) {
        let first_period = self.compute_first_live_period(elapsed_ms);
        if first_period > self.first_period {
            self.first_period = first_period;
            let range = KeyRange { start: build_period_key(0), end: build_period_key(first_period) };
            store.write(Effect::DeleteRange { column: METADATA, range });
        }
        let call = encode(&(TableId::from_key(key), CallFingerprint::from_call_id(call_id)));
        let key = Key::from_parts(&[&build_period_key(elapsed_ms / self.period_ms), &call]);
        store.write(Effect::Put { column: METADATA, key, value: call });
    }

    pub(crate) fn list_calls(
        &self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        table_ids: &[TableId],
        cursor: Key,
    ) -> GroupResponse {
        let start = cursor.max(build_period_key(self.compute_first_live_period(elapsed_ms)));
        let range = KeyRange { start, end: build_period_key(u64::MAX) };
        let mut fingerprints = Vec::new();
        let mut cursor = None;
        let mut key_count = 0;
        store.scan(METADATA, &range, Direction::Forward, &mut |key, value| {
            let (table_id, fingerprint): (TableId, CallFingerprint) = decode_stored(value);
            if table_ids.contains(&table_id) {
                fingerprints.push(fingerprint);
            }
            key_count += 1;
            cursor = (key_count == PAGE_KEY_COUNT).then(|| coppicedb_model::get_next_key(key));
            cursor.is_none()
        });
        GroupResponse::RetriedWrites { fingerprints, cursor }
    }
}
