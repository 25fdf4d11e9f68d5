//! A shard as the tasks of feeds see it, and the steps of `coppice admin check-index`.

use super::backend::NodeBackend;
use coppicedb_api::Backend;
use coppicedb_controller::AdminError;
use coppicedb_feed::{FeedClient, FeedHost, IndexCheck};
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, ClientResult, ClusterMap, NodeId,
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// A check divides the table, and the index, into this many parts for each data group.
const PARTS_PER_GROUP: usize = 4;
const MAX_PART_COUNT: usize = 1_024;

impl FeedClient for NodeBackend {
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.execute(request)
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        Backend::is_format_version_active(self, version)
    }
}

impl FeedHost for NodeBackend {
    fn get_node_id(&self) -> NodeId {
        NodeBackend::get_node_id(self)
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.get_cluster_map()
    }

    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        tokio::time::sleep(duration)
    }
}

/// Asks for the check of one page. `cursor` is that of the previous step.
#[derive(Clone, Serialize, Deserialize)]
#[serde(tag = "operation", rename = "check_index")]
pub struct IndexCheckRequest {
    pub table: String,
    pub index: String,
    pub cursor: Option<String>,
    /// Without a `cursor`, asks only for [`IndexCheckReport::part_cursors`]. Release 0.2.0 checks the first page instead.
    #[serde(default)]
    pub is_parallel: bool,
}

/// The result of one or more steps.
#[derive(Default, Serialize, Deserialize)]
pub struct IndexCheckReport {
    pub item_count: u64,
    pub entry_count: u64,
    /// The items and entries that changed too often to be compared.
    pub skipped_count: u64,
    pub differences: Vec<IndexDifference>,
    /// `None` after the last step.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cursor: Option<String>,
    /// The first cursors of disjoint parts, which cover the table and the index and can be checked concurrently.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub part_cursors: Vec<String>,
}

#[derive(Serialize, Deserialize)]
pub struct IndexDifference {
    /// `missing`, `extra` or `outdated`.
    pub kind: String,
    /// The primary key of the item, in DynamoDB JSON.
    pub key: serde_json::Value,
}

pub async fn check_index_page(
    backend: &NodeBackend,
    request: IndexCheckRequest,
) -> Result<IndexCheckReport, AdminError> {
    let IndexCheckRequest { table: table_name, index: index_name, cursor, is_parallel } = request;
    let table =
        match backend.execute(ClientRequest::Catalog(CatalogRequest::Describe { name: table_name.clone() })).await {
            Ok(ClientResponse::Catalog(CatalogResponse::Table(table))) if !table.is_deleting => table,
            Ok(_) => return Err(AdminError::NotFound(format!("there is no table {table_name}"))),
            Err(error) => return Err(AdminError::Unavailable(error.to_string())),
        };
    let index = table.settings.find_index(&index_name);
    let index = index.ok_or_else(|| AdminError::NotFound(format!("table {table_name} has no index {index_name}")))?;
    if index.is_backfilling {
        return Err(AdminError::Refused(format!("index {index_name} is still being backfilled")));
    }
    let check = IndexCheck { client: backend, table: &table, index };
    // A cursor has the id of the index, the next key, and the end of its part if it has one.
    let format_cursor = |start_key: &Key, end_key: Option<&Key>| {
        let keys = [start_key].into_iter().chain(end_key);
        keys.fold(index.feed_id.0.to_string(), |cursor, key| format!("{cursor}-{}", hex::encode(&**key)))
    };
    if is_parallel && cursor.is_none() {
        let group_count = backend.get_cluster_map().iterate_active_data_groups().count();
        let part_count = (PARTS_PER_GROUP * group_count).clamp(1, MAX_PART_COUNT);
        let parts =
            (0..part_count).flat_map(|part| [table.id, index.feed_id].map(|id| id.get_hash_part(part, part_count)));
        let part_cursors = parts.map(|part| format_cursor(&part.start, Some(&part.end))).collect();
        return Ok(IndexCheckReport { part_cursors, ..IndexCheckReport::default() });
    }
    let parse_cursor = |cursor: String| {
        let parse_key = |text| Some(Key::copy_from_slice(&hex::decode(text).ok()?));
        let keys = cursor.strip_prefix(&format!("{}-", index.feed_id.0))?;
        let (start_key, end_key) = match keys.split_once('-') {
            Some((start, end)) => (parse_key(start)?, Some(parse_key(end)?)),
            None => (parse_key(keys)?, None),
        };
        let is_inside = |range: KeyRange| {
            range.contains(&start_key) && end_key.as_ref().is_none_or(|key| start_key < *key && *key <= range.end)
        };
        [table.id, index.feed_id].map(TableId::get_range).into_iter().any(is_inside).then_some((start_key, end_key))
    };
    let (start_key, end_key) = cursor
        .map_or(Some((check.get_first_key(), None)), parse_cursor)
        .ok_or_else(|| AdminError::Refused(format!("the cursor is not from the current index {index_name}")))?;
    let is_table = TableId::from_key(&start_key) == table.id;
    let page = match end_key.clone() {
        Some(end) => check.check_range_page(KeyRange { start: start_key, end }).await,
        None => check.check_page(start_key).await,
    };
    let page = page.map_err(|_| {
        AdminError::Unavailable(format!(
            "a replica group is unavailable, or index {index_name} is far behind its table"
        ))
    })?;
    let differences = page.differences.into_iter().map(|(kind, key)| IndexDifference {
        kind: format!("{kind:?}").to_lowercase(),
        key: serde_json::from_str(&key.to_json()).expect("an item is valid JSON"),
    });
    Ok(IndexCheckReport {
        item_count: if is_table { page.item_count } else { 0 },
        entry_count: if is_table { 0 } else { page.item_count },
        skipped_count: page.skipped_count,
        differences: differences.collect(),
        cursor: page.next_key.map(|key| format_cursor(&key, end_key.as_ref())),
        part_cursors: Vec::new(),
    })
}
