//! Validated client operations: the interface between the API and a node's router.

use crate::{
    CallIdentity, FENCING_TRY_NUMBER, FailureCause, GroupId, RequestDate, TableChange, TableRecord, TableSettings,
    Timestamp, TryNumber,
};
use coppicedb_model::{
    Direction, Item, Key, KeyRange, KeySchema, Projection, TableId, WriteAction, WriteFailure, WriteKind,
};
use serde::{Deserialize, Serialize};
use std::{sync::Arc, time::Duration};

/// The time from the arrival of a client's request to its deadline.
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// No deletion of an expired item applies later than this after the check of its table's setting began.
pub const EXPIRY_DELETION_TIMEOUT: Duration = Duration::from_secs(2);
/// This long after time to live was disabled, no deletion applies any more, even if its node's clock runs slow.
pub const DISABLING_DELAY: Duration = EXPIRY_DELETION_TIMEOUT.saturating_add(Duration::from_millis(100));

/// DynamoDB's limit on the items of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;

/// Which versions of the item a write returns.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReturnedItems {
    /// Return the previous item on success.
    pub old: bool,
    /// Return the resulting item on success.
    pub new: bool,
    /// Return the current item if the condition is false.
    pub old_on_failure: bool,
    /// Reduce the item of `old` or `new` to the paths that an update names.
    pub only_updated_paths: bool,
}

/// An action on one item.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ItemWrite {
    /// The item.
    pub key: Key,
    /// The condition and the change.
    pub action: WriteAction,
    /// In a transaction only `old_on_failure` applies.
    pub returned_items: ReturnedItems,
}

impl ItemWrite {
    /// Returns the paths that the items of the receipt are reduced to, or `None` for whole items.
    pub fn get_returned_paths(&self) -> Option<Projection> {
        match &self.action.kind {
            WriteKind::Update(update) if self.returned_items.only_updated_paths => Some(update.get_target_paths()),
            _ => None,
        }
    }
}

/// A write that was evaluated and not applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteRejection {
    /// The cause.
    pub failure: WriteFailure,
    /// The current item, if it exists and `old_on_failure` was set.
    pub item: Option<Item>,
}

/// A write that was applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WriteReceipt {
    /// Conflicting writes take effect in the order of this value.
    pub timestamp: Timestamp,
    /// The previous item, if it existed and was requested.
    pub old_item: Option<Item>,
    /// The resulting item, if it exists and was requested.
    pub new_item: Option<Item>,
    /// The greater of the sizes before and after, for consumed capacity.
    pub size_bytes: u32,
}

impl WriteReceipt {
    /// Reduces whole items to `paths`, and omits an item that has none of them. It is not idempotent for list indexes.
    pub fn select_paths(self, paths: Option<&Projection>) -> Self {
        let Some(paths) = paths else { return self };
        let project = |item: Option<Item>| item.map(|item| paths.apply(&item)).filter(|item| !item.is_empty());
        Self { old_item: project(self.old_item), new_item: project(self.new_item), ..self }
    }
}

/// The final result of a plain write. Every retry of the same call gets the same one.
pub type WriteResult = Result<WriteReceipt, WriteRejection>;

/// A request for one page of a range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanRequest {
    /// Keys of one table.
    pub range: KeyRange,
    /// The order of the items.
    pub direction: Direction,
    /// The page ends with this many items. At least 1.
    pub max_item_count: u32,
    /// The page ends with the item that brings its total size to this value. At least 1.
    pub max_size_bytes: u32,
}

/// Items in scan order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Page {
    /// The items.
    pub items: Vec<Item>,
    /// Whether a limit or a timeout ended the page. If so, `items` is not empty and more items may follow its last one.
    pub is_limit_reached: bool,
}

/// An atomic group of writes to distinct keys.
#[derive(Clone, Debug, PartialEq)]
pub struct WriteTransaction {
    /// The key of the `ClientRequestToken` in the ledger table.
    pub ledger_key: Key,
    /// A digest of the canonical request, which detects a token that is reused with other parameters.
    pub digest: u128,
    /// The SDK call.
    pub call: CallIdentity,
    /// The actions, in request order.
    pub writes: Vec<ItemWrite>,
    /// The time from the arrival of the request's first bytes until the start of its deadline. A cancellation with its
    /// token in that time fences it.
    pub upload_duration: Duration,
}

impl WriteTransaction {
    /// Returns whether other calls can have the ledger key, because it is not derived from the call id.
    pub fn has_token(&self) -> bool {
        self.ledger_key != self.call.build_ledger_key()
    }

    /// Returns a transaction without actions. It is canceled if no try of `call` has committed, and none then can.
    pub fn create_fence(ledger_key: Key, call: CallIdentity) -> Self {
        Self {
            ledger_key,
            digest: 0,
            call: CallIdentity { try_number: FENCING_TRY_NUMBER, ..call },
            writes: Vec::new(),
            upload_duration: Duration::ZERO,
        }
    }
}

/// The final result of a write transaction.
#[derive(Clone, Debug, PartialEq)]
pub enum TransactionResult {
    /// Applied, by this request or by an earlier one with the same token.
    Committed(Timestamp),
    /// Not applied. There is one entry for each action, and at least one is `Some` unless there is no action. All
    /// describe one point in time.
    Canceled(Vec<Option<WriteRejection>>),
    /// Not applied: the token belongs to a committed transaction with another digest.
    TokenMismatch,
}

/// A linearizable operation on the table catalog, which the controller executes. A change runs once for each
/// `call`, and every further try gets the first response.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum CatalogRequest {
    /// Creates a table that is usable at once.
    Create {
        name: String,
        key_schema: KeySchema,
        settings: Box<TableSettings>,
        created_unix_ms: u64,
        call: CallIdentity,
    },
    /// Returns a table, which may be in deletion.
    Describe { name: String },
    /// Returns up to `limit` names greater than `after`, in order.
    List { after: Option<String>, limit: u32 },
    /// Changes a table's settings.
    Update { name: String, changes: Vec<TableChange>, call: CallIdentity },
    /// Starts the deletion. The name stays in use until every group has logged it.
    Delete { name: String, call: CallIdentity },
    /// Asks whether a retry can have been executed on a deleted table with this name. Answered by `DataGroups` if so,
    /// by `InUse` during a deletion, and otherwise by `NotFound`.
    FindDeleted { name: String },
    /// Like `FindDeleted`, and keeps the name for as long as a retry record that has just been renewed.
    RenewDeleted { name: String },
    /// Records that the try `call` of plain writes is refused because `table_name` names `table_id`, or no table.
    /// Answered by `Refusal`, or by `InUse` if that is no longer true.
    RecordRefusal { call: CallIdentity, table_name: String, table_id: Option<TableId> },
    /// Answered by `Refusal` if a request with the id and the try number of `call` was refused, else by `NotFound`.
    FindRefusal { call: CallIdentity },
    /// Answered by `ExpiryDelay`.
    GetExpiryDelay,
    /// Answered by `Streams`, for one table name or for all. The tables may have been deleted.
    ListStreams { table_name: Option<String> },
    /// Deletes those of these generations of streams that have an end. Answered by `Done`.
    DeleteGenerations { feed_ids: Vec<TableId> },
    /// Answered by `Done` or `Invalid`.
    ChangeStreamArchive(crate::StreamArchiveChange),
    /// Reports a round in which every group had `feed_version`, and whose highest sequence was `start`. A later round,
    /// whose highest sequence was `end`, found every change with a commit timestamp up to `start` made. Answered by `Done`.
    CompleteFeedBarriers { feed_version: u64, start: Timestamp, end: Timestamp },
    /// Stores the progress of a backfill that has not ended. Without a range, it ends. Answered by `Done`.
    SaveBackfill { feed_id: TableId, unfilled_ranges: Vec<KeyRange> },
    /// Like `CompleteFeedBarriers`, for the streams of `table_id` and rounds of only the groups that this table needs.
    /// Since format version 10. Answered by `Done`.
    CompleteStreamBarriers { table_id: TableId, feed_version: u64, start: Timestamp, end: Timestamp },
}

impl CatalogRequest {
    /// Returns the call of a change, or `None` for a read.
    pub fn get_call(&self) -> Option<CallIdentity> {
        match *self {
            Self::Create { call, .. } | Self::Update { call, .. } | Self::Delete { call, .. } => Some(call),
            Self::Describe { .. }
            | Self::List { .. }
            | Self::FindDeleted { .. }
            | Self::RenewDeleted { .. }
            | Self::RecordRefusal { .. }
            | Self::FindRefusal { .. }
            | Self::CompleteFeedBarriers { .. }
            | Self::CompleteStreamBarriers { .. }
            | Self::SaveBackfill { .. }
            | Self::ListStreams { .. }
            | Self::ChangeStreamArchive(_)
            | Self::DeleteGenerations { .. }
            | Self::GetExpiryDelay => None,
        }
    }
}

/// The result of a [`CatalogRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CatalogResponse {
    /// The table after the operation.
    Table(Arc<TableRecord>),
    /// Table names.
    Names(Vec<String>),
    /// No table has that name.
    NotFound,
    /// The name is taken, or the table is in deletion.
    InUse,
    /// The request is not allowed, for the given reason.
    Invalid(String),
    /// See [`crate::TryStatus::Ambiguous`]. The node reports it as [`ClientError::Unknown`].
    AmbiguousCall,
    /// The groups that can hold the retry records of a deleted table.
    DataGroups(Vec<GroupId>),
    /// Writes with at most this date were refused.
    Refusal(RequestDate),
    /// The time after which no expired item is deleted from a table whose time to live is now disabled.
    ExpiryDelay(Duration),
    /// The writes that were refused for one table name. It is only stored.
    RefusedTries(crate::RefusedTries),
    /// The request has succeeded, and has no result.
    Done,
    /// The table has no index with this name that the change applies to.
    IndexNotFound(String),
    /// The generations of streams, oldest first.
    Streams(Vec<Arc<crate::FeedRecord>>),
}

/// An operation that a node executes for a client.
#[derive(Clone, Debug, PartialEq)]
pub enum ClientRequest {
    /// Reads distinct keys at one point in time. Answered by [`ClientResponse::Items`].
    Read(smallvec::SmallVec<[Key; 1]>, TryNumber),
    /// Answered by [`ClientResponse::Page`].
    Scan(ScanRequest, TryNumber),
    /// Like `Scan`, but an unavailable group fails the page instead of ending it.
    Query(ScanRequest, TryNumber),
    /// Answered by [`ClientResponse::Write`].
    Write(ItemWrite, CallIdentity),
    /// Answered by [`ClientResponse::Transaction`].
    Transaction(WriteTransaction),
    /// Answered by [`ClientResponse::Catalog`].
    Catalog(CatalogRequest),
    /// Answered by [`ClientResponse::Job`].
    Job(Box<crate::JobRequest>),
    /// Asks whether a try of plain writes was executed on a deleted table called `table_name`. Without `calls`, any
    /// recent deletion counts. The result is [`ClientError::TableDropped`] if none was, [`ClientError::Unknown`] if
    /// one was, and [`ClientError::Refused`] if that is not known.
    #[allow(missing_docs)]
    FindWrites { table_name: Box<str>, calls: Vec<CallIdentity> },
}

impl ClientRequest {
    /// Returns the call of a request that changes something, or `None` for a read.
    pub fn get_call(&self) -> Option<CallIdentity> {
        match self {
            Self::Read(..) | Self::Scan(..) | Self::Query(..) | Self::Job(_) | Self::FindWrites { .. } => None,
            Self::Write(_, call) | Self::Transaction(WriteTransaction { call, .. }) => Some(*call),
            Self::Catalog(request) => request.get_call(),
        }
    }

    /// Returns which try of its SDK call the request is. A read of the catalog counts as a first try.
    pub fn get_try_number(&self) -> TryNumber {
        match self {
            Self::Read(_, try_number) | Self::Scan(_, try_number) | Self::Query(_, try_number) => *try_number,
            _ => self.get_call().map_or(1, |call| call.try_number),
        }
    }
}

/// The items of a read, in the order of its keys.
pub type ReadItems = smallvec::SmallVec<[Option<Item>; 1]>;

/// The answer to a [`ClientRequest`].
#[derive(Clone, Debug, PartialEq)]
#[allow(missing_docs)]
pub enum ClientResponse {
    Items(ReadItems),
    /// Answers a read that does not fit the gateway's memory and exceeds [`MAX_TRANSACTION_BYTES`] by its first items.
    OversizedItems {
        size_bytes: usize,
    },
    Page(Page),
    Write(WriteResult),
    Transaction(TransactionResult),
    Catalog(CatalogResponse),
    Job(crate::JobResponse),
}

/// Why a [`ClientRequest`] has no answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    /// No try of this call was or will be applied. The client can retry.
    #[error("the request was not applied: {0}")]
    Refused(FailureCause),
    /// This or an earlier try of the call may have been applied. A later read reveals it.
    #[error("the outcome of the request is unknown: {0}")]
    Unknown(FailureCause),
    /// This try was not applied, because a table id of the request was deleted. The caller resolves the name again.
    #[error("the table was deleted")]
    TableDropped,
}

/// The result of a [`ClientRequest`].
pub type ClientResult = Result<ClientResponse, ClientError>;
