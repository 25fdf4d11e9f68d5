//! Table names and ARNs, and one thread's cache of the tables that they refer to.
//!
//! An entry is only a hint. Table ids are never reused, so a stale entry makes a request fail with `TableDropped`.

use crate::Backend;
use crate::error::{ApiError, ApiResult};
use coppicedb_model::{KeySchema, TableId};
use coppicedb_protocol::{ClusterMap, GroupId, IndexRecord, RefusedTries, RequestDate, TableRecord};
use rustc_hash::FxHashMap;
use std::rc::Rc;

/// Of an invalid name in its error message.
const MAX_QUOTED_BYTES: usize = 300;

/// The properties of a table that requests need. Each thread has a copy, so that no reference count is shared.
pub(crate) struct Table {
    pub id: TableId,
    pub name: String,
    pub key_schema: KeySchema,
    pub root_group_id: GroupId,
    /// They can be outdated. The id of a feed is never reused either.
    pub indexes: Vec<IndexRecord>,
    /// The writes that can have been refused before the table had its name.
    pub refused_tries: Option<RefusedTries>,
}

#[derive(Default)]
pub(crate) struct TableCache {
    map_version: u64,
    tables: FxHashMap<Box<str>, Rc<Table>>,
}

impl TableCache {
    /// Returns the table called `name`, if this thread or the node's cluster map knows it.
    pub fn find_table(&mut self, backend: &impl Backend, name: &str) -> Option<Rc<Table>> {
        let map_version = backend.get_map_version();
        if self.map_version != map_version {
            self.map_version = map_version;
            self.tables.clear();
        }
        if let Some(table) = self.tables.get(name) {
            return Some(table.clone());
        }
        let map = backend.get_cluster_map();
        self.insert_table(map.tables.values().find(|record| record.name == name)?, &map)
    }

    /// Caches a table until the map changes. Returns `None` for a table that clients cannot use.
    pub fn insert_table(&mut self, record: &TableRecord, map: &ClusterMap) -> Option<Rc<Table>> {
        if record.is_deleting || record.id == TableId::LEDGER {
            return None;
        }
        let is_mapped = map.tables.get(&record.id).is_some_and(|table| table.name == record.name);
        let refused_tries = if is_mapped {
            map.refused_tries.get(&record.id).cloned()
        } else {
            Some(RefusedTries::from_latest_date(RequestDate::MAX))
        };
        let table = Rc::new(Table {
            id: record.id,
            name: record.name.clone(),
            key_schema: record.key_schema.clone(),
            root_group_id: record.root_group_id,
            indexes: record.settings.indexes.clone(),
            refused_tries,
        });
        self.tables.insert(record.name.as_str().into(), table.clone());
        Some(table)
    }
}

/// Returns the table name in `reference`, which is a name or a table ARN with any region and account.
pub(crate) fn parse_table_name<'a>(parameter: &str, reference: &'a str) -> ApiResult<&'a str> {
    let arn_resource = reference.strip_prefix("arn:").and_then(|fields| fields.splitn(5, ':').nth(4));
    let name = arn_resource.and_then(|resource| resource.strip_prefix("table/")).unwrap_or(reference);
    if coppicedb_protocol::is_valid_table_name(name) {
        return Ok(name);
    }
    let reference = &reference[..reference.floor_char_boundary(MAX_QUOTED_BYTES)];
    let message = format!("{parameter} must be 3 to 255 characters of [a-zA-Z0-9_.-] or a table ARN: {reference:?}");
    Err(ApiError::from_invalid_input(message))
}

pub(crate) fn format_table_arn(region: &str, name: &str) -> String {
    format!("arn:aws:dynamodb:{region}:000000000000:table/{name}")
}
