//! What a gateway needs to protect a table that was deleted and created again. A first try can arrive after its call
//! has been executed if a retry executed it, and those calls are listed. Otherwise it is a copy of the executed
//! request, and has its date, so the latest date is kept for each table.
//!
//! A key starts with the period of its write, whose length is the lifetime of a retry record. Keys never migrate.
//!
//! Invariant: a call is listed for at least that lifetime, and a date while the map has its table or its deleted name.

use crate::layout::{METADATA, RecordKind};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{
    CallFingerprint, Effect, GroupResponse, GroupStore, LeaderContext, RequestDate, decode_stored, encode,
};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The keys that one page reads.
const PAGE_KEY_COUNT: usize = 4_096;

pub(crate) struct RetriedWrites {
    period_ms: u64,
    /// This leader has deleted the earlier periods.
    first_period: u64,
    /// A cache of the stored dates.
    latest_dates: FxHashMap<TableId, RequestDate>,
    next_date_cleanup_ms: u64,
}

fn read_latest_date(store: &mut dyn GroupStore, table_id: TableId) -> Option<RequestDate> {
    let value = store.get(METADATA, &RecordKind::WriteDate.build_key(&encode(&table_id)))?;
    Some(decode_stored::<(TableId, RequestDate)>(&value).1)
}

fn build_period_key(period: u64) -> Key {
    RecordKind::RetriedWrite.build_key(&period.to_be_bytes())
}

impl RetriedWrites {
    pub(crate) fn new(lifetime: Duration) -> Self {
        Self {
            period_ms: (lifetime.as_millis() as u64).max(1),
            first_period: 0,
            latest_dates: FxHashMap::default(),
            next_date_cleanup_ms: 0,
        }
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

    /// Notes that a request with `date` is executed on the table of `key`.
    pub(crate) fn record_date(
        &mut self,
        context: &mut LeaderContext<'_>,
        elapsed_ms: u64,
        key: &[u8],
        date: RequestDate,
    ) {
        let table_id = TableId::from_key(key);
        if self.latest_dates.get(&table_id) >= Some(&date) {
            return;
        }
        if elapsed_ms >= self.next_date_cleanup_ms {
            self.next_date_cleanup_ms = elapsed_ms + self.period_ms;
            self.delete_obsolete_dates(context);
        }
        let stored_date =
            self.latest_dates.get(&table_id).copied().or_else(|| read_latest_date(context.store, table_id));
        if stored_date < Some(date) {
            RecordKind::WriteDate.put_record(context.store, &encode(&table_id), &(table_id, date));
        }
        self.latest_dates.insert(table_id, date.max(stored_date.unwrap_or(0)));
    }

    fn delete_obsolete_dates(&mut self, context: &mut LeaderContext<'_>) {
        if context.map.is_unconfirmed {
            return;
        }
        for (table_id, _) in RecordKind::WriteDate.load_records::<(TableId, RequestDate)>(context.store) {
            if context.map.is_table_deleted(table_id) && !context.map.deleted_tables.contains_key(&table_id) {
                RecordKind::WriteDate.delete_record(context.store, &encode(&table_id));
                self.latest_dates.remove(&table_id);
            }
        }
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
        let latest_date = table_ids.iter().filter_map(|&table_id| read_latest_date(store, table_id)).max();
        GroupResponse::RetriedWrites { fingerprints, cursor, latest_date }
    }
}
