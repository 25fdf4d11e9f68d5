//! Fills new tables. A table has a name that no client can use until it is complete, so a partial one never serves.

use crate::cluster::requests::{
    call_archive, change_table, create_response_error, create_table, delete_table, fetch_current_map, list_data_groups,
    wait_for_map,
};
use crate::jobs::load_window::send_within_window;
use crate::{BackupError, Host, Result};
use coppicedb_model::{Item, Key, KeySchema, TableId, WriteAction, WriteKind};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, GroupId, StoredTableName, TableChange, TablePublication, TableRecord,
    TableSettings,
};
use futures_util::{
    StreamExt,
    future::{select, try_join_all},
    stream,
};
use serde::{Deserialize, Serialize};
use std::{cell::RefCell, collections::BTreeMap, pin::pin, sync::Arc, time::Duration};

/// The chunks that one task has in flight.
const CHUNK_CONCURRENCY: usize = 4;
/// Beside the foreground, a chunk has this fraction of its usual size.
const SMALL_CHUNK_DIVISOR: usize = 8;
/// A compaction or a move can free space within this time.
const FULL_DISK_TIMEOUT: Duration = Duration::from_secs(10);
/// The empty ranges that leave one group at once.
const PLACEMENT_CONCURRENCY: usize = 8;
/// The groups that send empty ranges at once.
const SOURCE_GROUP_CONCURRENCY: usize = 32;

/// The definition of a table that a job creates.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct NewTable {
    pub name: String,
    pub key_schema: KeySchema,
    pub settings: TableSettings,
}

pub(crate) fn create_existence_error(name: &str) -> BackupError {
    BackupError::Permanent(format!("the table {name} exists, and is never overwritten; choose another name"))
}

/// Returns `item` with its key, or why a PutItem would refuse it.
pub(crate) fn build_loaded_item(table_id: TableId, key_schema: &KeySchema, item: Item) -> Result<(Key, Item), String> {
    let key = key_schema.build_item_key(table_id, &item).map_err(|error| error.to_string())?;
    let put = WriteAction { kind: WriteKind::Put(item.clone()), condition: None };
    put.evaluate(None).map_err(|error| error.to_string())?;
    Ok((key, item))
}

impl NewTable {
    /// Creates the table under its hidden name, without the settings that would disturb the job.
    pub(crate) async fn create_hidden(&self, host: &impl Host, job_id: u64) -> Result<TableId> {
        let settings =
            TableSettings { is_deletion_protected: false, time_to_live_attribute: None, ..self.settings.clone() };
        let name = StoredTableName::Loading { job_id, final_name: &self.name }.format_name();
        Ok(create_table(host, &name, &self.key_schema, &settings).await?.id)
    }

    fn build_publication(&self, table_id: TableId, name: String) -> TablePublication {
        TablePublication {
            table_id,
            name,
            is_deletion_protected: self.settings.is_deletion_protected,
            time_to_live_attribute: self.settings.time_to_live_attribute.clone(),
        }
    }
}

/// Divides an empty table, and each of its indexes, into up to `max_part_count` equal ranges, each in another group. A
/// range that cannot move stays, which only slows the job.
pub(crate) async fn spread_table(host: &impl Host, table_id: TableId, max_part_count: usize) {
    let map = host.get_map();
    let indexes = map.tables.get(&table_id).into_iter().flat_map(|table| &table.settings.indexes);
    let spread_keys = async |table_id: TableId| {
        let mut group_ids = list_data_groups(&map);
        group_ids.sort_by_key(|&id| map.tables.get(&table_id).is_some_and(|table| id < table.root_group_id));
        group_ids.truncate(max_part_count);
        let place_range = async |index: usize| {
            let range = table_id.get_hash_part(index, group_ids.len());
            call_archive(host, None, ArchiveRequest::PlaceRange { range, destination: group_ids[index] }).await.ok();
        };
        stream::iter(1..group_ids.len()).for_each_concurrent(PLACEMENT_CONCURRENCY, place_range).await;
    };
    let table_ids = [table_id].into_iter().chain(indexes.map(|index| index.feed_id));
    stream::iter(table_ids).for_each_concurrent(SOURCE_GROUP_CONCURRENCY, spread_keys).await;
}

/// Calls [`spread_table`] with each table and its part count. Even an empty range waits for a paced pass over its source's
/// retry records, so only tables with the same root group wait for each other.
pub(crate) async fn spread_tables(host: &impl Host, part_counts: impl Iterator<Item = (TableId, usize)>) {
    let mut tables_by_group: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for (table_id, part_count) in part_counts {
        let root_group_id = host.get_map().tables.get(&table_id).map(|table| table.root_group_id);
        tables_by_group.entry(root_group_id).or_default().push((table_id, part_count));
    }
    let spread_group_tables = async |tables: Vec<(TableId, usize)>| {
        for (table_id, part_count) in tables {
            spread_table(host, table_id, part_count).await;
        }
    };
    stream::iter(tables_by_group.into_values())
        .for_each_concurrent(SOURCE_GROUP_CONCURRENCY, spread_group_tables)
        .await;
}

/// Sends a `Load` or a `LoadTokens`. It fails for good if a disk stays full, since that refuses the clients' writes too,
/// and only the end of the job frees its tables.
pub(crate) async fn send_load(host: &impl Host, request: ArchiveRequest) -> Result<Option<ArchiveResponse>> {
    for _ in 0..FULL_DISK_TIMEOUT.as_secs() {
        match call_archive(host, None, request.clone()).await? {
            Some(ArchiveResponse::DiskFull) => host.sleep(Duration::from_secs(1)).await,
            response => return Ok(response),
        }
    }
    Err(create_full_disk_error())
}

fn create_full_disk_error() -> BackupError {
    BackupError::Permanent(format!("a disk is still full after timeout={FULL_DISK_TIMEOUT:?}; free space or add nodes"))
}

/// Runs `work`, and fails like [`send_load`] once any group would refuse loads for that long. A full disk can also stall
/// the work before it sends one.
pub(crate) async fn run_until_disk_is_full(host: &impl Host, work: impl Future<Output = Result<()>>) -> Result<()> {
    select(pin!(work), pin!(async { Err(wait_for_full_disk(host).await) })).await.factor_first().0
}

async fn wait_for_full_disk(host: &impl Host) -> BackupError {
    let stays_full = async |group_id| {
        for _ in 0..FULL_DISK_TIMEOUT.as_secs() {
            let result = call_archive(host, Some(group_id), ArchiveRequest::Load(Vec::new())).await;
            if !matches!(result, Ok(Some(ArchiveResponse::DiskFull))) {
                return false;
            }
            host.sleep(Duration::from_secs(1)).await;
        }
        true
    };
    loop {
        host.sleep(FULL_DISK_TIMEOUT).await;
        let results = stream::iter(list_data_groups(&host.get_map())).map(stays_full);
        if results.buffer_unordered(SOURCE_GROUP_CONCURRENCY).any(async |is_full| is_full).await {
            return create_full_disk_error();
        }
    }
}

/// Returns the greatest size of the next load. Clients' writes wait behind a whole chunk in each connection, turn and log. See
/// `journal/decisions/1041-bulk-work-measured.md`.
fn select_chunk_bytes(host: &impl Host) -> u64 {
    let divisor = if host.is_foreground_active() { SMALL_CHUNK_DIVISOR } else { 1 };
    host.get_config().get_chunk_bytes().div_ceil(divisor) as u64
}

/// Passes `elements` to `send_chunk` in order, with up to `concurrency` chunks in flight. Each chunk gets its size when the
/// process's window has room for it.
pub(crate) async fn send_in_chunks<T>(
    host: &impl Host,
    elements: impl IntoIterator<Item = T>,
    concurrency: usize,
    get_size: impl Fn(&T) -> u64,
    send_chunk: impl AsyncFn(Vec<T>) -> Result<()>,
) -> Result<()> {
    let elements = RefCell::new(elements.into_iter().peekable());
    let take_chunk = |window_chunk_bytes: u64| {
        let chunk_bytes = window_chunk_bytes.min(select_chunk_bytes(host));
        let (mut elements, mut chunk, mut size_bytes) = (elements.borrow_mut(), Vec::new(), 0);
        while size_bytes < chunk_bytes
            && let Some(element) = elements.next()
        {
            size_bytes += get_size(&element);
            chunk.push(element);
        }
        (!chunk.is_empty()).then_some((chunk, size_bytes))
    };
    let has_elements = || elements.borrow_mut().peek().is_some();
    let run_sender = async |_| {
        while has_elements() {
            send_within_window(host, take_chunk, &send_chunk).await?;
        }
        Ok(())
    };
    try_join_all((0..concurrency).map(run_sender)).await.map(drop)
}

/// Stores `items`, which are in key order.
pub(crate) async fn load_items(host: &impl Host, items: impl IntoIterator<Item = (Key, Item)>) -> Result<()> {
    let load_chunk = async |mut items: Vec<(Key, Item)>| {
        while !items.is_empty() {
            match send_load(host, ArchiveRequest::Load(items.clone())).await? {
                Some(ArchiveResponse::Loaded { item_count }) => drop(items.drain(..item_count)),
                Some(ArchiveResponse::DuplicateKey) => {
                    let message = "two different items have the same key; check the hash key and the sort key";
                    return Err(BackupError::Permanent(message.into()));
                }
                _ => return Err(create_response_error()),
            }
        }
        Ok(())
    };
    let get_size = |(key, item): &(Key, Item)| (key.len() + item.as_bytes().len()) as u64;
    send_in_chunks(host, items, CHUNK_CONCURRENCY, get_size, load_chunk).await
}

/// Reserves the names of all complete tables, or of none. Every group first refuses further chunks, since a delayed one
/// would overwrite a client's write.
pub(crate) async fn reserve_names(host: &impl Host, job_id: u64, tables: &[NewTable]) -> Result<()> {
    let map = fetch_current_map(host).await?;
    let ids_by_name: BTreeMap<&str, TableId> = map.tables.values().map(|table| (&*table.name, table.id)).collect();
    let build_publication = |table: &NewTable| {
        let loading_name = StoredTableName::Loading { job_id, final_name: &table.name }.format_name();
        let reserved_name = StoredTableName::Reserved { job_id, final_name: &table.name }.format_name();
        Some(table.build_publication(*ids_by_name.get(&*loading_name)?, reserved_name))
    };
    // An earlier coordinator has reserved the others.
    let publications: Vec<_> = tables.iter().filter_map(build_publication).collect();
    let table_ids: Vec<_> = publications.iter().map(|publication| publication.table_id).collect();
    let finish_load =
        async |group_id| match call_archive(host, Some(group_id), ArchiveRequest::FinishLoad(table_ids.clone())).await?
        {
            Some(ArchiveResponse::Done { map_version }) => Ok(map_version),
            _ => Err(create_response_error()),
        };
    loop {
        let group_ids = list_data_groups(&host.get_map());
        let map_versions = try_join_all(group_ids.iter().copied().map(finish_load)).await?;
        let map = wait_for_map(host, |map| map_versions.iter().all(|&version| map.version >= version)).await?;
        if list_data_groups(&map) == group_ids {
            break;
        }
    }
    rename_tables(host, publications).await
}

/// Gives the tables of the job `job_id` their reserved names in one step. It needs only the controller.
pub(crate) async fn publish_tables(host: &impl Host, job_id: u64) -> Result<()> {
    let map = fetch_current_map(host).await?;
    let build_publication = |table: &Arc<TableRecord>| {
        let final_name = table.get_final_name();
        let is_reserved = StoredTableName::parse_name(&table.name) == StoredTableName::Reserved { job_id, final_name };
        is_reserved.then(|| TablePublication {
            table_id: table.id,
            name: final_name.into(),
            is_deletion_protected: table.settings.is_deletion_protected,
            time_to_live_attribute: table.settings.time_to_live_attribute.clone(),
        })
    };
    rename_tables(host, map.tables.values().filter_map(build_publication).collect()).await
}

/// Deletes the tables that the failed jobs up to `last_job_id` have left.
pub(crate) async fn delete_abandoned_tables(host: &impl Host, last_job_id: u64) -> Result<()> {
    for table in host.get_map().tables.values().filter(|table| !table.is_deleting) {
        if table.get_job_id().is_some_and(|job_id| job_id <= last_job_id) {
            if table.settings.is_deletion_protected {
                change_table(host, &table.name, TableChange::SetDeletionProtection(false)).await?;
            }
            delete_table(host, &table.name).await?;
        }
    }
    Ok(())
}

async fn rename_tables(host: &impl Host, publications: Vec<TablePublication>) -> Result<()> {
    // A slow local clock must not set the time of creation.
    let (agreed_seconds, local_time) = (host.fetch_agreed_unix_seconds().await, host.read_wall_clock());
    let later_seconds = agreed_seconds.filter(|&seconds| seconds > local_time.as_secs());
    let created_unix_ms = later_seconds.map_or(local_time.as_millis() as u64, |seconds| (seconds + 1) * 1_000);
    let request = ArchiveRequest::Publish { tables: publications, created_unix_ms };
    match call_archive(host, Some(GroupId::CONTROLLER), request).await? {
        Some(ArchiveResponse::Done { .. }) => Ok(()),
        Some(ArchiveResponse::NameInUse(name)) => Err(create_existence_error(&name)),
        _ => Err(create_response_error()),
    }
}
