//! What the API needs from the node that it runs in.

use crate::{AuditLog, Permissions, RequestRecord};
use bytes::Bytes;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, Location, REQUEST_TIMEOUT, TableRecord};
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
};
use tokio::time::Instant;

/// A node, as one API thread sees it. Neither the implementation nor its futures need to be `Send`.
pub trait Backend: 'static {
    /// Returns a number that changes with the map that [`Self::get_cluster_map`] would return. Called for every request.
    fn get_map_version(&self) -> u64;

    /// Returns the node's copy of the cluster map. The server caches tables by name until the version changes.
    fn get_cluster_map(&self) -> Arc<ClusterMap>;

    /// Returns whether every node of the cluster supports the format `version`.
    fn is_format_version_active(&self, _version: u32) -> bool {
        true
    }

    /// Executes a request, no write of which applies after `deadline`. The future must complete shortly after it.
    fn execute_until(&self, request: ClientRequest, deadline: Instant) -> impl Future<Output = ClientResult>;

    /// Like [`Self::execute_until`], but stops sending a write once `withdrawal` completes. An unknown outcome can then
    /// be reported before `deadline`, while a try is still in flight.
    fn execute_unless_withdrawn(
        &self,
        request: ClientRequest,
        deadline: Instant,
        _withdrawal: impl Future<Output = ()>,
    ) -> impl Future<Output = ClientResult> {
        self.execute_until(request, deadline)
    }

    /// Executes a request whose deadline starts now.
    fn execute(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.execute_until(request, Instant::now() + REQUEST_TIMEOUT)
    }

    /// Executes a client's write or catalog change, whose deadline starts at `received_at`. One that waited through a
    /// pause of the process therefore cannot apply after its client's timeout.
    fn execute_write(&self, request: ClientRequest, received_at: Instant) -> impl Future<Output = ClientResult> {
        self.execute_until(request, received_at + REQUEST_TIMEOUT)
    }

    /// Returns whether requests wait for this node.
    fn is_overloaded(&self) -> bool;

    /// Returns whether a connection that has just become idle should leave this thread. Called after every response.
    fn should_release_connection(&self) -> bool {
        false
    }

    /// Returns the approximate size of a table, or zeros if it is not known.
    fn get_table_statistics(&self, table_id: TableId) -> impl Future<Output = TableStatistics>;

    /// Returns the state of the cluster's backup for `table`, or `None` if it is unavailable.
    fn fetch_backup_state(&self, table: &TableRecord) -> impl Future<Output = Option<BackupState>>;

    /// Returns `range` of an object of the stream archive, or a message.
    fn read_object(
        &self,
        location: &Location,
        _name: &str,
        _range: Range<u64>,
    ) -> impl Future<Output = Result<Bytes, String>> {
        async { Err(format!("the backend cannot reach {}", location.url)) }
    }

    /// Serves every request other than `POST /`. A `GET` must have no side effect.
    fn serve_other(&self, request: OtherRequest<'_>) -> impl Future<Output = OtherResponse>;

    /// Notes that the request which the calling task serves has a valid signature, or needs none.
    fn record_authentication(&self) {}

    /// Records a completed DynamoDB request.
    fn record_request(&self, record: &RequestRecord);
}

/// The size figures that `DescribeTable` reports.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TableStatistics {
    /// The number of items.
    pub item_count: u64,
    /// The total size of the items.
    pub size_bytes: u64,
}

/// What `DescribeContinuousBackups` reports.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BackupState {
    /// A backup has started and not stopped.
    pub is_running: bool,
    /// Those of the table, in Unix seconds.
    pub restorable_times: Option<RangeInclusive<u64>>,
}

/// An HTTP request outside the DynamoDB protocol. It has passed the `Host` and `Origin` checks.
#[derive(Clone, Debug)]
pub struct OtherRequest<'a> {
    /// The method. `HEAD` is passed as `GET`.
    pub method: &'a str,
    /// The percent-encoded path.
    pub path: &'a str,
    /// The percent-encoded query string without the `?`, or an empty string.
    pub query: &'a str,
    /// The body.
    pub body: &'a [u8],
    /// The client's permissions if the signature is valid or the server has no credentials, else a message for it.
    pub authentication: Result<&'a Permissions, &'a str>,
    /// The key id that the request names, whether or not its signature is valid.
    pub claimed_key_id: &'a str,
    /// The `x-amzn-RequestId` of the response.
    pub id: u64,
    /// Receives the request if it is denied, or changes the cluster.
    pub audit_log: &'a AuditLog,
}

/// The response to an [`OtherRequest`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OtherResponse {
    /// The HTTP status code.
    pub status: u16,
    /// The `Content-Type` header.
    pub content_type: &'static str,
    /// Further headers, as name and value.
    pub headers: &'static [(&'static str, &'static str)],
    /// The body.
    pub body: Bytes,
}
