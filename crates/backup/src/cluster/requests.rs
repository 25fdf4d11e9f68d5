//! Typed requests to the cluster. Each is idempotent, and is retried for a bounded time.

use crate::{BackupError, Host, Result};
use coppicedb_model::{KeyAttribute, KeySchema, KeyType};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, CallIdentity, CatalogRequest, CatalogResponse, ClientError, ClientRequest,
    ClientResponse, ClusterMap, GroupError, GroupId, GroupRequest, GroupResponse, JobRequest, JobResponse, TableChange,
    TableRecord, TableSettings, Timestamp,
};
use std::{collections::BTreeSet, sync::Arc, time::Duration};

const MAX_TRY_COUNT: u32 = 10;
const MIN_BACKOFF: Duration = Duration::from_millis(10);
const MAX_BACKOFF: Duration = Duration::from_secs(1);
const MAP_TIMEOUT: Duration = Duration::from_secs(30);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(20);
pub(crate) const SYSTEM_KEY_ATTRIBUTE: &str = "id";

/// Returns the delay after the try `try_number`, counted from 1.
pub(crate) fn compute_backoff(try_number: u32) -> Duration {
    MAX_BACKOFF.min(MIN_BACKOFF * (1 << try_number.min(10)) / 2)
}

pub(crate) fn create_response_error() -> BackupError {
    BackupError::Transient("a group gave an unexpected answer; another coordinator may have taken over".into())
}

/// Executes the request that `create_request` builds for each try of one call.
pub(crate) async fn execute_call(
    host: &impl Host,
    create_request: impl Fn(CallIdentity) -> ClientRequest,
) -> Result<ClientResponse> {
    let call_id = u128::from(host.generate_id()) << 64 | u128::from(host.generate_id());
    let mut try_number = 1;
    loop {
        let message = match host.execute_request(create_request(CallIdentity::new(call_id, try_number))).await {
            Ok(ClientResponse::Job(JobResponse::Call(Err(error)))) if error != GroupError::TableDropped => {
                format!("a group did not answer: {error:?}")
            }
            Ok(response) => return Ok(response),
            Err(error @ ClientError::TableDropped) => return Err(BackupError::Transient(error.to_string())),
            Err(error) => error.to_string(),
        };
        if try_number == MAX_TRY_COUNT {
            return Err(BackupError::Transient(message));
        }
        host.sleep(compute_backoff(try_number)).await;
        try_number += 1;
    }
}

/// Sends `request` to `group_id`, or else to the owner of its key. Returns `None` if that key's table is deleted.
pub(crate) async fn call_group(
    host: &impl Host,
    group_id: Option<GroupId>,
    request: GroupRequest,
) -> Result<Option<GroupResponse>> {
    let create_request = |_| ClientRequest::Job(Box::new(JobRequest::Call { group_id, request: request.clone() }));
    let add_group = |error| match (error, group_id) {
        (BackupError::Transient(message), Some(id)) => BackupError::Transient(format!("group_id={id}: {message}")),
        (error, _) => error,
    };
    match execute_call(host, create_request).await.map_err(add_group)? {
        ClientResponse::Job(JobResponse::Call(result)) => Ok(result.ok()),
        _ => Err(create_response_error()),
    }
}

/// Like [`call_group`], for an [`ArchiveRequest`].
pub(crate) async fn call_archive(
    host: &impl Host,
    group_id: Option<GroupId>,
    request: ArchiveRequest,
) -> Result<Option<ArchiveResponse>> {
    match call_group(host, group_id, GroupRequest::Archive(Box::new(request))).await? {
        Some(GroupResponse::Archive(response)) => Ok(Some(*response)),
        Some(_) => Err(create_response_error()),
        None => Ok(None),
    }
}

async fn call_catalog(
    host: &impl Host,
    create_request: impl Fn(CallIdentity) -> CatalogRequest,
) -> Result<CatalogResponse> {
    match execute_call(host, |call| ClientRequest::Catalog(create_request(call))).await? {
        ClientResponse::Catalog(CatalogResponse::Invalid(message)) => Err(BackupError::Permanent(message)),
        ClientResponse::Catalog(response) => Ok(response),
        _ => Err(create_response_error()),
    }
}

/// Returns the table `name` according to the catalog, once the node's map has it.
pub(crate) async fn fetch_table(host: &impl Host, name: &str) -> Result<Option<Arc<TableRecord>>> {
    let CatalogResponse::Table(table) = call_catalog(host, |_| CatalogRequest::Describe { name: name.into() }).await?
    else {
        return Ok(None);
    };
    wait_for_map(host, |map| map.next_table_id > table.id).await?;
    Ok(Some(table))
}

/// Creates the table `name` unless it exists, and returns it.
pub(crate) async fn create_table(
    host: &impl Host,
    name: &str,
    key_schema: &KeySchema,
    settings: &TableSettings,
) -> Result<Arc<TableRecord>> {
    let created_unix_ms = host.read_wall_clock().as_millis() as u64;
    let create_request = |call| {
        let key_schema = key_schema.clone();
        let settings = settings.clone();
        CatalogRequest::Create { name: name.into(), key_schema, settings: settings.into(), created_unix_ms, call }
    };
    call_catalog(host, create_request).await?;
    let table = fetch_table(host, name).await?.filter(|table| !table.is_deleting);
    table.ok_or_else(|| BackupError::Transient(format!("the table {name} is still being deleted")))
}

pub(crate) async fn create_system_table(host: &impl Host, name: &str) -> Result<Arc<TableRecord>> {
    let hash_key = KeyAttribute { name: SYSTEM_KEY_ATTRIBUTE.into(), key_type: KeyType::String };
    create_table(host, name, &KeySchema { hash_key, sort_key: None }, &TableSettings::default()).await
}

pub(crate) async fn delete_table(host: &impl Host, name: &str) -> Result<()> {
    call_catalog(host, |call| CatalogRequest::Delete { name: name.into(), call }).await.map(drop)
}

pub(crate) async fn change_table(host: &impl Host, name: &str, change: TableChange) -> Result<()> {
    try_change_table(host, name, vec![change]).await.map(drop)
}

/// Applies all of `changes` or none. Returns false if the table does not exist, is being deleted, or fails a condition.
pub(crate) async fn try_change_table(host: &impl Host, name: &str, changes: Vec<TableChange>) -> Result<bool> {
    let create_request = |call| CatalogRequest::Update { name: name.into(), changes: changes.clone(), call };
    Ok(matches!(call_catalog(host, create_request).await?, CatalogResponse::Table(_)))
}

/// Returns a map with every change of the catalog that was acknowledged before the call.
pub(crate) async fn fetch_current_map(host: &impl Host) -> Result<Arc<ClusterMap>> {
    match call_archive(host, Some(GroupId::CONTROLLER), ArchiveRequest::Ping).await? {
        Some(ArchiveResponse::Done { map_version }) => wait_for_map(host, |map| map.version >= map_version).await,
        _ => Err(create_response_error()),
    }
}

/// Returns the node's hybrid clock.
pub(crate) async fn read_timestamp(host: &impl Host) -> Result<Timestamp> {
    match execute_call(host, |_| ClientRequest::Job(Box::new(JobRequest::ReadClock))).await? {
        ClientResponse::Job(JobResponse::Clock(timestamp)) => Ok(timestamp),
        _ => Err(create_response_error()),
    }
}

pub(crate) async fn wait_for_map(host: &impl Host, condition: impl Fn(&ClusterMap) -> bool) -> Result<Arc<ClusterMap>> {
    for _ in 0..MAP_TIMEOUT.as_millis() / MAP_POLL_INTERVAL.as_millis() {
        let map = host.get_map();
        if condition(&map) {
            return Ok(map);
        }
        host.sleep(MAP_POLL_INTERVAL).await;
    }
    Err(BackupError::Transient(format!("the node's cluster map is still outdated after timeout={MAP_TIMEOUT:?}")))
}

/// Returns up to `max_count` data groups, no two of which have their leaders in one process.
pub(crate) fn list_groups_of_distinct_leaders(map: &ClusterMap, max_count: usize) -> Vec<GroupId> {
    let mut process_ids = BTreeSet::new();
    let groups = map.iterate_active_data_groups().filter(|group| {
        process_ids.insert(group.members.first().and_then(|id| map.nodes.get(id)).map(|node| node.process_id))
    });
    groups.take(max_count).map(|group| group.id).collect()
}

pub(crate) fn list_data_groups(map: &ClusterMap) -> Vec<GroupId> {
    map.iterate_active_data_groups().map(|group| group.id).collect()
}

/// Returns the index of this node among the members of the controller's group, whose leader is the first.
pub(crate) fn find_controller_rank(host: &impl Host) -> Option<usize> {
    let node_id = host.get_node_id();
    host.get_map().groups.get(&GroupId::CONTROLLER)?.members.iter().position(|&member| member == node_id)
}
