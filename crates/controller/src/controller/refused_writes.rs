//! Remembers the plain writes that were refused because their table was missing or had other keys. A delayed request of
//! such a call must not apply to a table that gets the name later.
//!
//! Invariant: the map version that gives a table its name also has the latest date of the recorded refusals for that
//! name. A gateway asks about each write that is not dated later.

use super::Controller;
use super::call_records::CatalogRecords;
use crate::versioned_map::Record;
use coppicedb_model::TableId;
use coppicedb_protocol::{
    CallIdentity, CallRecord, CallRecords, CatalogResponse, GroupStore, RequestDate, TableRecord, TryHistory,
};
use xxhash_rust::xxh3::{xxh3_128, xxh3_128_with_seed};

/// Covers the try number, so that an SDK can retry a call until its table exists.
fn compute_try_id(call: CallIdentity) -> u128 {
    xxh3_128_with_seed(&call.id.to_le_bytes(), call.try_number.into())
}

fn compute_name_id(name: &str) -> u128 {
    xxh3_128(name.as_bytes())
}

fn read_refusal_date(store: &mut dyn GroupStore, id: u128) -> Option<RequestDate> {
    match CatalogRecords(store).read_record(id)?.result {
        CatalogResponse::Refusal(date) => Some(date),
        _ => None,
    }
}

pub(super) fn find_refusal(store: &mut dyn GroupStore, call: CallIdentity) -> CatalogResponse {
    read_refusal_date(store, compute_try_id(call)).map_or(CatalogResponse::NotFound, CatalogResponse::Refusal)
}

impl Controller {
    pub(super) fn record_refusal(
        &self,
        store: &mut dyn GroupStore,
        call: CallIdentity,
        table_name: &str,
        table_id: Option<TableId>,
    ) -> CatalogResponse {
        if self.find_table(table_name).filter(|table| !table.is_deleting).map(|table| table.id) != table_id {
            return CatalogResponse::InUse;
        }
        let date = call.signed_at.unwrap_or(0);
        // Records expire in this order, so that of a name outlives those of its tries.
        for id in [compute_try_id(call), compute_name_id(table_name)] {
            let previous_date = read_refusal_date(store, id);
            let result = CatalogResponse::Refusal(date.max(previous_date.unwrap_or(0)));
            let record = CallRecord { result, tries: TryHistory::default() };
            CatalogRecords(store).write_record(id, record, previous_date.is_some());
        }
        CatalogResponse::Refusal(date)
    }

    /// Precedes the storing of `table`.
    pub(super) fn publish_refusal_date(&mut self, store: &mut dyn GroupStore, table: &TableRecord) {
        if !self.state.get_table_ids().contains_key(&table.name)
            && let Some(date) = read_refusal_date(store, compute_name_id(&table.name))
        {
            self.state.put_record(Record::RefusalDate(table.id, Some(date)));
        }
    }

    pub(super) fn expire_refusal_dates(&mut self, store: &mut dyn GroupStore) {
        let map = self.state.get_map();
        let is_expired = |table_id: &TableId| {
            map.tables
                .get(table_id)
                .is_none_or(|table| read_refusal_date(store, compute_name_id(&table.name)).is_none())
        };
        for table_id in map.refusal_dates.keys().copied().filter(is_expired).collect::<Vec<_>>() {
            self.state.put_record(Record::RefusalDate(table_id, None));
        }
    }
}
