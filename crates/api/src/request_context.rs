//! What the server knows about one authenticated request, beyond its bytes.

use crate::{Operation, Permissions};
use coppicedb_model::TableId;
use std::{cell::Cell, rc::Rc, time::Duration};
use tokio::time::Instant;

pub(crate) struct RequestContext {
    /// The `x-amzn-RequestId` of the response.
    pub id: u64,
    /// The start of the deadline. For a write that the network may have delayed, it precedes the arrival.
    pub received_at: Instant,
    pub permissions: Rc<Permissions>,
    /// See [`RequestRecord::table_id`].
    pub table_id: Cell<Option<TableId>>,
}

/// A DynamoDB request that has its response.
#[derive(Clone, Debug)]
pub struct RequestRecord {
    /// The `x-amzn-RequestId` of the response.
    pub id: u64,
    /// The operation.
    pub operation: Operation,
    /// The first existing table whose items it names.
    pub table_id: Option<TableId>,
    /// The error type, such as `ThrottlingException`.
    pub error_name: Option<&'static str>,
    /// When it arrived at the socket.
    pub received_at: Instant,
    /// The time from then until its handling began.
    pub receive_duration: Duration,
    /// The time from then until its response.
    pub duration: Duration,
}
