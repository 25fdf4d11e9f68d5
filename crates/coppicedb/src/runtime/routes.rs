//! The HTTP routes outside the DynamoDB protocol.
//!
//! `/health`, `/live` and `/metrics` need no signature, since probes and Prometheus cannot sign, so they reveal no
//! table name, key or item without one. The console's files are constants. Every other route is authenticated.

use super::backup::BackupHost;
use super::feeds::{IndexCheckRequest, check_index_page};
use super::history::{History, HistoryRequest};
use super::shared::{CoreInput, SharedState};
use super::stream_archive::{StreamArchiveRequest, set_stream_archive};
use super::{console, metrics};
use crate::report::{StatusWithBackup, format_resource_warnings};
use coppicedb_api::{OtherRequest, OtherResponse, Permissions, Role};
use coppicedb_backup::{BackupError, Request as BackupRequest, SalvageStep};
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse, AdminResult, Health};
use coppicedb_rpc::InitTokenDigest;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// HTTP's "Precondition Required".
pub const INIT_TOKEN_REQUIRED_STATUS: u16 = 428;
const MAX_ADMIN_BODY_BYTES: usize = 64 << 10;
/// The only operation whose body, with the items of a salvage, has the limit of any HTTP body.
const SALVAGE_STEP_OPERATION: &str = "salvage_step";
/// Every other operation needs an admin.
const READ_ONLY_OPERATIONS: [&str; 13] = [
    "activity",
    "backup_status",
    "export_status",
    "health",
    "history",
    "hot_keys",
    "job_status",
    "status",
    "table_size",
    "time",
    "tree",
    "tree_outline",
    "tree_summary",
];
const STOPPING_MESSAGE: &str = "the node is stopping";

#[allow(clippy::large_enum_variant, reason = "requests are rare, and never stored")]
enum OperatorRequest {
    Admin(AdminRequest),
    Backup(BackupRequest),
    IndexCheck(IndexCheckRequest),
    History(HistoryRequest),
    StreamArchive(StreamArchiveRequest),
}

/// It is decoded directly, because a tree of JSON values can take a hundred times the size of its text.
#[derive(Deserialize)]
struct SalvageStepBody {
    job_id: u64,
    step: SalvageStep,
}

pub async fn serve_request(shared: &SharedState, backup: &BackupHost<'_>, request: OtherRequest<'_>) -> OtherResponse {
    match (request.method, request.path) {
        ("GET", "/health") => match fetch_health(shared).await {
            Ok(AdminResponse::Health(health)) if !health.is_ready => create_json_response(503, &health),
            result => create_admin_response(result),
        },
        // A shard that has stopped running turns does not answer, whatever the state of the cluster.
        ("GET", "/live") => match fetch_health(shared).await {
            Ok(_) => create_json_response(200, &json!({ "is_live": true })),
            result => create_admin_response(result),
        },
        ("GET", "/metrics") => OtherResponse {
            status: 200,
            content_type: "text/plain; version=0.0.4; charset=utf-8",
            headers: &[],
            body: (metrics::format_metrics(
                shared.call_shards(shared.get_shard_count(), CoreInput::Metrics).await,
                match fetch_health(shared).await {
                    Ok(AdminResponse::Health(health)) => Some(health),
                    _ => None,
                },
                backup.fetch_status().await,
                shared.api_certificate.as_ref().and_then(|certificate| certificate.get_expiry_time()),
            ) + &metrics::format_table_metrics(shared, request.authentication.ok()))
                .into(),
        },
        ("GET", path) if let Some(response) = console::find_file(path) => response,
        (_, path) if let Some(operation) = path.strip_prefix("/admin/") => {
            serve_admin_route(shared, backup, operation, &request).await.unwrap_or_else(|message| {
                request.audit_log.log_denial(request.claimed_key_id, operation, &message);
                create_error_response(403, &message)
            })
        }
        _ => {
            create_error_response(404, "the routes are POST /, /console, /health, /live, /metrics and /admin/OPERATION")
        }
    }
}

/// Fails with a message for the client if its key is invalid or lacks a permission.
async fn serve_admin_route(
    shared: &SharedState,
    backup: &BackupHost<'_>,
    operation: &str,
    http_request: &OtherRequest<'_>,
) -> Result<OtherResponse, String> {
    let &OtherRequest { id, audit_log, .. } = http_request;
    let permissions = http_request.authentication?;
    if http_request.method != "POST" {
        return Ok(create_error_response(405, "an admin request must use POST"));
    }
    let canonical_name = operation.replace('-', "_");
    let required_role = get_required_role(&canonical_name);
    permissions.require_role(required_role, operation)?;
    if canonical_name == SALVAGE_STEP_OPERATION {
        permissions.require_all_tables(operation)?;
    }
    let _slot = match shared.admin_slots.acquire_slot(&permissions.key_id, required_role).await {
        Ok(slot) => slot,
        Err(message) => return Ok(create_error_response(503, &message)),
    };
    let (request, init_parameters) = match parse_admin_request(&canonical_name, http_request.body) {
        Ok(parsed) => parsed,
        Err(error) => return Ok(create_error_response(400, &format!("the admin request is invalid: {error}"))),
    };
    check_tables(permissions, &request, operation)?;
    let audit_subject = describe_change(&request).filter(|_| required_role == Role::Admin);
    if let Some(subject) = &audit_subject {
        audit_log.log_change(&permissions.key_id, operation, subject, id);
    }
    let response = match check_init_token(shared, &request, init_parameters) {
        Some(refusal) => refusal,
        None => serve_operator(shared, backup, request).await,
    };
    if audit_subject.is_some() && response.status != 200 {
        audit_log.log_failure(id, &String::from_utf8_lossy(&response.body));
    }
    Ok(response)
}

/// A key that is limited to some tables can make only requests about one of them, and those that reveal no table.
fn check_tables(permissions: &Permissions, request: &OperatorRequest, operation: &str) -> Result<(), String> {
    match request {
        OperatorRequest::Admin(AdminRequest::Health | AdminRequest::Time) => Ok(()),
        OperatorRequest::Admin(request) if let Some(name) = request.get_table_name() => permissions.require_table(name),
        OperatorRequest::Admin(AdminRequest::DeleteStreams { table_name }) => permissions.require_table(table_name),
        OperatorRequest::IndexCheck(request) => permissions.require_table(&request.table),
        _ => permissions.require_all_tables(operation),
    }
}

/// Returns the subject of `request` for the audit log, or `None` if it is not logged. Only the URL of a location is logged,
/// because its other settings hold secrets.
fn describe_change(request: &OperatorRequest) -> Option<String> {
    match request {
        OperatorRequest::Admin(request) => Some(format!("{request:?}")),
        OperatorRequest::Backup(BackupRequest::SalvageStep { .. }) => None,
        OperatorRequest::Backup(
            BackupRequest::Import { table, source, .. } | BackupRequest::IncrementalImport { table, source, .. },
        ) => Some(format!("{table} from {}", source.url)),
        OperatorRequest::Backup(
            BackupRequest::Export { table, destination, .. }
            | BackupRequest::ExportWithChoice { table, destination, .. },
        ) => Some(format!("{table} to {}", destination.url)),
        OperatorRequest::Backup(BackupRequest::BackupStart { destination, .. })
        | OperatorRequest::StreamArchive(StreamArchiveRequest { destination: Some(destination), .. }) => {
            Some(destination.url.clone())
        }
        OperatorRequest::IndexCheck(IndexCheckRequest { table, index, cursor: None, .. }) => {
            Some(format!("{table}/{index}"))
        }
        OperatorRequest::Backup(
            BackupRequest::Restore { scope, .. } | BackupRequest::RestoreWithChoice { scope, .. },
        ) => Some(Vec::from_iter(scope.tables.clone()).join(",")),
        OperatorRequest::Backup(_) | OperatorRequest::StreamArchive(_) => Some(String::new()),
        OperatorRequest::IndexCheck(_) | OperatorRequest::History(_) => None,
    }
}

async fn serve_operator(shared: &SharedState, backup: &BackupHost<'_>, request: OperatorRequest) -> OtherResponse {
    match request {
        OperatorRequest::Admin(request) => match call_admin(shared, request).await {
            Ok(AdminResponse::Status(cluster)) => {
                let warnings = format_resource_warnings(&cluster).lines().map(String::from).collect();
                create_json_response(200, &StatusWithBackup { cluster, backup: backup.fetch_status().await, warnings })
            }
            result => create_admin_response(result),
        },
        OperatorRequest::History(request) => {
            let response = History::collect_changes(shared).create_response(&request);
            create_json_response(200, &response)
        }
        OperatorRequest::StreamArchive(request) => {
            create_admin_response(set_stream_archive(backup.0, request).await.map(AdminResponse::Message))
        }
        OperatorRequest::IndexCheck(request) => match check_index_page(backup.0, request).await {
            Ok(report) => create_json_response(200, &report),
            Err(error) => create_admin_response(Err(error)),
        },
        OperatorRequest::Backup(request) => match coppicedb_backup::execute_request(backup, request).await {
            Ok(response) => create_json_response(200, &response),
            Err(BackupError::Permanent(message)) => create_error_response(400, &message),
            Err(BackupError::Transient(message)) => create_error_response(503, &message),
        },
    }
}

/// The parameters that permit `init`.
#[derive(Default)]
struct InitParameters {
    /// The digest of `init_token`.
    token_digest: Option<InitTokenDigest>,
    allow_key_reuse: bool,
}

/// Returns the refusal of a step of `init` that does not show that the cluster key is unused.
fn check_init_token(
    shared: &SharedState,
    request: &OperatorRequest,
    InitParameters { token_digest, allow_key_reuse }: InitParameters,
) -> Option<OtherResponse> {
    let is_init = matches!(request, OperatorRequest::Admin(AdminRequest::Init | AdminRequest::InitStep { .. }));
    if is_init && shared.is_key_possibly_used && !allow_key_reuse && shared.get_shard(0).get_map().cluster_id == 0 {
        return Some(create_error_response(
            400,
            "this node's cluster key has no init token, so it can already belong to a cluster. If that cluster has \
             data, start its other nodes: emptied ones join them without init. For a new cluster, run `coppice keygen`, \
             or pass --allow-key-reuse if no other node with this key can ever run again",
        ));
    }
    let expected_digest = shared.init_token_digest?;
    match request {
        OperatorRequest::Admin(AdminRequest::Init) => Some(create_error_response(
            INIT_TOKEN_REQUIRED_STATUS,
            "this node's cluster key has an init token; run `coppice init --init-token-file FILE`",
        )),
        OperatorRequest::Admin(AdminRequest::InitStep { .. }) if token_digest != Some(expected_digest) => {
            Some(create_error_response(400, "the init token does not belong to this node's --cluster-key-file"))
        }
        _ => None,
    }
}

fn get_required_role(operation: &str) -> Role {
    if READ_ONLY_OPERATIONS.contains(&operation) { Role::ReadOnly } else { Role::Admin }
}

/// Combines the operation in the path with the parameters in `body`, which is a JSON object or empty. Also returns those
/// that permit `init`.
fn parse_admin_request(operation: &str, body: &[u8]) -> anyhow::Result<(OperatorRequest, InitParameters)> {
    if operation == SALVAGE_STEP_OPERATION {
        let SalvageStepBody { job_id, step } = serde_json::from_slice(body)?;
        return Ok((OperatorRequest::Backup(BackupRequest::SalvageStep { job_id, step }), InitParameters::default()));
    }
    anyhow::ensure!(body.len() <= MAX_ADMIN_BODY_BYTES, "the body exceeds limit_bytes={MAX_ADMIN_BODY_BYTES}");
    let mut fields: Map<String, Value> = if body.is_empty() { Map::new() } else { serde_json::from_slice(body)? };
    let is_backup_request = BackupRequest::OPERATIONS.contains(&operation);
    let (is_index_check, is_history) = (operation == "check_index", operation == "history");
    let is_stream_archive = operation == "set_stream_archive";
    fields.insert("operation".into(), operation.into());
    let token_digest = fields.remove("init_token").as_ref().and_then(Value::as_str).map(InitTokenDigest::from_token);
    let allow_key_reuse = operation.starts_with("init") && fields.remove("allow_key_reuse") == Some(true.into());
    let request = if is_backup_request {
        OperatorRequest::Backup(serde_json::from_value(fields.into())?)
    } else if is_history {
        OperatorRequest::History(serde_json::from_value(fields.into())?)
    } else if is_stream_archive {
        OperatorRequest::StreamArchive(serde_json::from_value(fields.into())?)
    } else if is_index_check {
        OperatorRequest::IndexCheck(serde_json::from_value(fields.into())?)
    } else {
        OperatorRequest::Admin(serde_json::from_value(fields.into())?)
    };
    Ok((request, InitParameters { token_digest, allow_key_reuse }))
}

async fn call_admin(shared: &SharedState, request: AdminRequest) -> AdminResult {
    if request == AdminRequest::Health {
        return fetch_health(shared).await;
    }
    let result = shared.call_admin(request).await;
    result.unwrap_or_else(|| Err(AdminError::Unavailable(STOPPING_MESSAGE.into())))
}

/// Returns the health of the node, which is that of its least healthy active shard.
pub async fn fetch_health(shared: &SharedState) -> AdminResult {
    let create_input = |reply| CoreInput::Admin(AdminRequest::Health.into(), reply);
    let results = shared.call_shards(shared.get_active_shard_count(), create_input).await;
    let healths = results.into_iter().filter_map(|result| match result {
        Ok(AdminResponse::Health(health)) => Some(health),
        _ => None,
    });
    let health = healths.reduce(Health::add_shard).map(AdminResponse::Health);
    health.ok_or_else(|| AdminError::Unavailable(STOPPING_MESSAGE.into()))
}

fn create_admin_response(result: AdminResult) -> OtherResponse {
    match result {
        Ok(response) => create_json_response(200, &response),
        Err(AdminError::NotFound(message)) => create_error_response(404, &message),
        Err(AdminError::Refused(message)) => create_error_response(400, &message),
        Err(AdminError::Unavailable(message)) => create_error_response(503, &message),
    }
}

fn create_error_response(status: u16, message: &str) -> OtherResponse {
    create_json_response(status, &json!({ "message": message }))
}

fn create_json_response(status: u16, value: &impl Serialize) -> OtherResponse {
    let body = serde_json::to_vec(value).expect("responses have only string keys").into();
    OtherResponse { status, content_type: "application/json", headers: &[("cache-control", "no-store")], body }
}
