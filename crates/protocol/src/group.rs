//! Requests to the leader of a replica group.
//!
//! A request addresses keys, never partitions. A leader executes it only if it owns every key; otherwise it executes
//! nothing and redirects. The transport never duplicates a request.

use crate::{
    ArchiveRequest, ArchiveResponse, AttemptId, CallIdentity, GroupCommand, GroupId, Inspection, InspectionRequest,
    ItemWrite, LogIndex, NodeId, Overload, ReadItems, ScanRequest, Term, Timestamp, WriteRejection, WriteResult,
};
use bytes::Bytes;
use coppicedb_model::{Item, Key, KeyRange, POSITION_BYTES, Projection, TableId};
use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;
use std::time::Duration;

/// How long a message for which nothing waits may wait for another one to the same node. Three such delays and the
/// release of the markers end a transaction well before its recovery would start.
pub const MAX_CLEANUP_DELAY: Duration = Duration::from_millis(100);

/// The keys of one request.
pub type Keys = SmallVec<[Key; 1]>;

/// The statement that `group_id` owned `range` at `generation`. Where two routes overlap, the higher generation wins.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    /// Keys of one table.
    pub range: KeyRange,
    /// The owner.
    pub group_id: GroupId,
    /// Grows with every split, merge and migration. A table's root has generation 0.
    pub generation: u64,
}

/// The state of a leader in which it read some keys. It is opaque to the reader.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadVersion {
    /// The group that was read.
    pub group_id: GroupId,
    /// The leader's term.
    pub term: Term,
    /// The leader's count of item changes in that term.
    pub change_count: u64,
    /// The entry that must be committed before the items are used.
    pub dependency_index: LogIndex,
}

/// The role of a read in its transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadMode {
    /// The only round: this group owns all the keys of the transaction.
    Complete,
    /// The first of two rounds. Its items may be uncommitted, and are valid only after [`GroupRequest::Validate`].
    Tentative,
    /// Like `Tentative`, and writers of the keys wait until the validation or a timeout, which is at least this long.
    /// Used by retries.
    Locking(Duration),
}

/// The ledger entry of a transaction, which is one more "put if absent" among its writes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LedgerWrite {
    /// See [`WriteTransaction::digest`].
    #[serde(with = "postcard::fixint::le")]
    pub digest: u128,
    /// A yes vote for a try above 1 also fences the earlier tries of the call.
    pub call: CallIdentity,
    /// The ledger key is derived from `call.id`, so it can belong to another call. See [`Vote::AmbiguousCall`].
    pub is_key_ambiguous: bool,
    /// The reasons for the later tries of a call that this write fences with [`crate::FENCING_TRY_NUMBER`], if any.
    pub cancellation: Vec<Option<WriteRejection>>,
    /// The attempt only asks whether the token was used. If it was not, the vote is no, so that nothing is locked.
    pub is_token_check: bool,
    /// The attempt precedes the report of a cancellation. Its no vote fences the other calls with the token.
    pub is_token_fence: bool,
    /// The fence of the token that is known to be older than the request. See [`Vote::TokenFenced`].
    pub older_fence: Option<AttemptId>,
    /// Every data key of the transaction, in all groups.
    pub keys: Vec<Key>,
}

impl LedgerWrite {
    /// Returns whether the write only fences the lower try numbers, and must not commit. A client's transaction has keys.
    pub fn is_fence(&self) -> bool {
        self.is_token_check
            || self.is_token_fence
            || self.call.try_number == crate::FENCING_TRY_NUMBER
            || (self.keys.is_empty() && self.call.signed_at.is_some())
    }
}

/// The first phase of a transaction, for the keys of one group.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Prepare {
    /// Fresh for each attempt.
    pub attempt: AttemptId,
    /// The id of the first attempt.
    pub priority: AttemptId,
    /// The key whose owner decides the outcome.
    pub ledger_key: Key,
    /// Present in the one request that is addressed to `ledger_key`.
    pub ledger_write: Option<LedgerWrite>,
    /// The actions on this group's keys.
    pub writes: Vec<ItemWrite>,
    /// If set, a no vote takes read locks on the keys, as [`ReadMode::Locking`] does.
    pub read_lock_timeout: Option<Duration>,
}

impl Prepare {
    /// Returns the keys that a yes vote locks: the data keys, and then the ledger key if this is its request.
    pub fn iterate_keys(&self) -> impl Iterator<Item = &Key> {
        let ledger_key = self.ledger_write.as_ref().map(|_| &self.ledger_key);
        self.writes.iter().map(|write| &write.key).chain(ledger_key)
    }
}

/// A participant's answer to a [`Prepare`]. After any vote but `Yes`, the attempt can never commit.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Vote {
    /// Every intent is durable. The commit timestamp is the highest vote.
    Yes(Timestamp),
    /// An action failed. There is one entry for each write of the request. If the request had the ledger write, the
    /// token is unused and earlier tries are fenced, as after `Yes`. [`GroupRequest::Validate`] tells whether the
    /// request's keys have changed since the version.
    No(Vec<Option<WriteRejection>>, ReadVersion),
    /// The attempt yielded to another transaction, or it is fenced. The coordinator starts a new attempt.
    Conflict,
    /// The token belongs to a committed transaction with the same digest.
    AlreadyCommitted(Timestamp),
    /// Another try of the call was canceled for these reasons, one for each action, and has fenced all tries.
    AlreadyCanceled(Vec<Option<WriteRejection>>),
    /// The token belongs to a committed transaction with another digest.
    TokenMismatch,
    /// A later try of the call has taken over, so the outcome of the call is unknown to this try.
    Superseded,
    /// See [`crate::TryStatus::Ambiguous`].
    AmbiguousCall,
    /// A call with the token was canceled, so only a request that has arrived since can commit.
    TokenFenced {
        /// The attempt that wrote the fence.
        fence: AttemptId,
        /// A lower bound of the fence's age, in the monotonic clock of any node.
        min_age: Duration,
    },
}

/// The outcome of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    /// Apply the intents at this timestamp.
    Commit(Timestamp),
    /// Discard the intents.
    Abort,
}

/// What the owner of a ledger key knows about an attempt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptStatus {
    /// The ledger intent exists and has no verdict. Never the answer to a proposal.
    Undecided {
        /// The data keys.
        keys: Vec<Key>,
    },
    /// The verdict is commit, and some data keys may still have intents.
    Committing {
        /// The commit timestamp.
        timestamp: Timestamp,
        /// The data keys.
        keys: Vec<Key>,
    },
    /// Every data key and the ledger entry are committed. Outcome markers can be released.
    Committed(Timestamp),
    /// The attempt is fenced and never commits. Its intents can be released.
    Aborted,
    /// The attempt's record may have expired. What remains of it can be released, and a client is told "unknown".
    Expired,
}

/// A request to a group's leader. Each variant names its [`GroupResponse`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum GroupRequest {
    /// Reads the keys once none has an intent. Answered by `Items`, or by [`GroupError::Contended`].
    Read { keys: Keys, mode: ReadMode, priority: AttemptId },
    /// The second round of a read transaction or of a cancellation. It drops the read locks of `priority`. Answered by `Validated`.
    Validate { keys: Keys, version: ReadVersion, priority: AttemptId },
    /// Scans the part of the range that this group owns contiguously from the range's first key in scan order.
    /// Answered by `Page`.
    Scan(ScanRequest),
    /// Answered by `Write`. It can be sent again after any error, since a retry record makes it idempotent.
    Write { write: ItemWrite, call: CallIdentity },
    /// Answered by `Vote`. It is sent again only if it is known not to have been executed.
    Prepare(Prepare),
    /// Applies the attempt's intents and keeps outcome markers. The ledger key is committed alone, after every data
    /// key has answered. Idempotent. Answered by `Done`, behind a lazy barrier.
    Commit { attempt: AttemptId, keys: Keys, timestamp: Timestamp },
    /// Drops the attempt's intents, queued prepares and outcome markers. Sent only when the attempt can never commit,
    /// or after its ledger key is committed. Idempotent. Answered by `Done` at once: recovery repeats a lost release.
    Release { attempt: AttemptId, keys: Keys },
    /// Drops those of the attempt's intents that no probe has seen, which leaves recovery unable to commit it. Sent only
    /// by a coordinator that will not commit without a verdict. Idempotent. Answered by `Probed(None)` if no later probe
    /// of the keys can succeed, and all their intents are dropped. Otherwise, and by release 0.2.0, answered by `Done`.
    Revoke { attempt: AttemptId, keys: Keys },
    /// Asks whether every key is prepared or committed, and fences the attempt if not. Answered by `Probed`.
    Probe { attempt: AttemptId, keys: Keys },
    /// Asks the ledger key's owner for the attempt's status, after logging `proposal` if there is no verdict yet. An
    /// attempt without a trace is fenced. Idempotent. Answered by `Status`.
    Decide { attempt: AttemptId, ledger_key: Key, proposal: Option<Verdict> },
    /// An instruction from an operator or the controller. Answered by `Command`.
    Command(GroupCommand),
    /// Answered by `Done` once a quorum has confirmed the leadership.
    Ping,
    /// Answered by `Archive`.
    Archive(Box<ArchiveRequest>),
    /// Answered by `Feed`.
    Feed(Box<crate::FeedRequest>),
    /// Starts a task on the receiving node, unless it knows `task_id`. Answered by `Done` while the task runs, and then
    /// by `Internal` with its result.
    PollTask { task_id: u64, payload: Bytes },
    /// Answered by `Inspection`.
    Inspect(InspectionRequest),
    /// An idempotent message that the leader's own crate defines: a migration step, or a controller request. Answered
    /// by `Internal`.
    Internal(Bytes),
    /// Makes the attempt's prepares that wait in a queue vote [`Vote::Conflict`]. It never touches an intent, so it is
    /// safe at any time. Answered by `Done`.
    Withdraw { attempt: AttemptId, keys: Keys },
    /// Asks for the result of a plain write to `table_id` whose call was executed on an earlier table. Answered by
    /// `Write`, or by `Done` if it was not.
    FindWrite { call: CallIdentity, table_id: TableId, returned_paths: Option<Projection> },
    /// Asks which plain writes to these deleted tables were executed by a retry. `cursor` is empty for the first page.
    /// Answered by `RetriedWrites`.
    ListRetriedWrites { table_ids: Vec<TableId>, cursor: Key },
    /// States that every data key of the attempt but `keys` is prepared, and that `timestamp` is their highest vote.
    /// Once `keys` are prepared too, later puts need not wait for the attempt's puts. It goes to one group and is never
    /// split. Answered by `Done`.
    OtherVotes { attempt: AttemptId, keys: Keys, timestamp: Timestamp },
    /// Like `OtherVotes`, for every key of the attempt including its ledger key. The coordinator no longer aborts the
    /// attempt unless one of `keys` can never be prepared, so the group commits its data keys as soon as all are. Since
    /// format version 10.
    DelegateCommit { attempt: AttemptId, keys: Keys, timestamp: Timestamp },
}

impl ScanRequest {
    /// Returns whether the range stays within one hash key, as that of a Query does.
    pub fn is_query(&self) -> bool {
        let position = self.range.start.get(..POSITION_BYTES);
        position.is_some() && position == self.range.end.get(..POSITION_BYTES)
    }
}

impl GroupRequest {
    /// Returns whether a client waits for the request, so that it may wait or fail early under load.
    pub fn is_client_request(&self) -> bool {
        self.is_client_write() || matches!(self, Self::Read { .. } | Self::Scan(_))
    }

    /// Returns whether a late execution could change an item, so that the request needs a deadline in the receiver's
    /// clock. These are also the requests that are refused while the disk is full or backlogged.
    pub fn is_client_write(&self) -> bool {
        matches!(self, Self::Write { .. } | Self::Prepare(_))
    }

    /// Returns whether the request only ends a transaction or informs its participants, so that no client and no item
    /// waits for the reply. That reply can take [`MAX_CLEANUP_DELAY`] longer, and so can the commit of a ledger key.
    pub fn is_cleanup(&self) -> bool {
        matches!(
            self,
            Self::Commit { .. }
                | Self::Release { .. }
                | Self::Revoke { .. }
                | Self::Withdraw { .. }
                | Self::OtherVotes { .. }
                | Self::DelegateCommit { .. }
        )
    }

    /// See [`crate::FeedRequest::measure_delivery`].
    pub fn measure_delivery(&self) -> Option<(TableId, u64)> {
        if let Self::Feed(request) = self { request.measure_delivery() } else { None }
    }

    /// Returns the keys of the items that a read, a write or a prepare looks up.
    pub fn iterate_item_keys(&self) -> impl Iterator<Item = &Key> {
        let (keys, writes): (&[Key], &[ItemWrite]) = match self {
            Self::Read { keys, .. } => (keys, &[]),
            Self::Write { write, .. } => (&[], std::slice::from_ref(write)),
            Self::Prepare(prepare) => (&[], &prepare.writes),
            _ => (&[], &[]),
        };
        keys.iter().chain(writes.iter().map(|write| &write.key))
    }

    /// Returns whether the request only reads items, so that a follower can confirm the leadership for it.
    pub fn is_item_read(&self) -> bool {
        matches!(self, Self::Read { .. } | Self::Validate { .. } | Self::Scan(_))
    }
}

/// The answer to a [`GroupRequest`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum GroupResponse {
    Items {
        items: ReadItems,
        version: ReadVersion,
    },
    /// Whether no key has changed or been prepared since the read.
    Validated(bool),
    /// `remainder` is the part of the range that is left to scan although no limit was reached: another group owns it,
    /// or the scan has taken too long.
    Page {
        #[serde(deserialize_with = "decode_page_items")]
        items: Vec<Item>,
        is_limit_reached: bool,
        remainder: Option<KeyRange>,
        /// How long the leader read, or waited for locks. It excludes the wait for a quorum, and is `None` after a wait
        /// for a transaction in doubt.
        execution_duration: Option<Duration>,
    },
    Write(WriteResult),
    /// Answers a plain write in place of `Write`. See [`crate::TryStatus::Ambiguous`].
    AmbiguousCall,
    Vote(Vote),
    Done,
    /// The highest vote of the keys, or `None` if the attempt is now fenced.
    Probed(Option<Timestamp>),
    Status(AttemptStatus),
    /// A description of what was started, or of why nothing was.
    Command(Result<String, String>),
    Inspection(Inspection),
    Archive(Box<ArchiveResponse>),
    Feed(Box<crate::FeedResponse>),
    Internal(Bytes),
    /// `cursor` selects the next page, if there is one.
    RetriedWrites {
        fingerprints: Vec<CallFingerprint>,
        cursor: Option<Key>,
        /// Of all plain writes to the tables, also those that a first try executed.
        latest_date: Option<crate::RequestDate>,
    },
}

/// The low 20 bits of a call id, so that any set of them fits in memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CallFingerprint(u32);

impl CallFingerprint {
    /// Returns the fingerprint of `call_id`.
    pub fn from_call_id(call_id: u128) -> Self {
        Self(call_id as u32 % (1 << 20))
    }
}

impl GroupResponse {
    /// Returns the encoded size of the items in the response.
    pub fn count_item_bytes(&self) -> usize {
        fn sum_sizes<'a>(items: impl IntoIterator<Item = &'a Item>) -> usize {
            items.into_iter().map(|item| item.as_bytes().len()).sum()
        }
        match self {
            Self::Items { items, .. } => sum_sizes(items.iter().flatten()),
            Self::Page { items, .. } => sum_sizes(items),
            Self::Write(Ok(receipt)) => sum_sizes(receipt.old_item.iter().chain(&receipt.new_item)),
            Self::Write(Err(rejection)) => sum_sizes(&rejection.item),
            Self::Vote(Vote::No(rejections, _) | Vote::AlreadyCanceled(rejections)) => {
                sum_sizes(rejections.iter().flatten().flat_map(|rejection| &rejection.item))
            }
            _ => 0,
        }
    }
}

/// Copies the items into one allocation, since they are dropped together and by another thread.
fn decode_page_items<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Item>, D::Error> {
    let encoded_items = Vec::<&[u8]>::deserialize(deserializer)?;
    let mut buffer = Bytes::from(encoded_items.concat());
    Ok(encoded_items.iter().map(|encoded| Item::from_encoded(buffer.split_to(encoded.len()))).collect())
}

/// Why a [`GroupRequest`] has no answer. Every variant but `Unknown` means that it was not executed and never will be.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum GroupError {
    /// The node does not lead the group.
    NotLeader {
        /// The node that it believes to lead the group.
        leader: Option<NodeId>,
    },
    /// The group does not own every key. The routes cover the keys that it knows about, and some neighbours.
    Redirect(Vec<Route>),
    /// The deadline passed, or it was expressed in the clock of another process.
    Expired,
    /// The request met a limit of the leader.
    Overloaded(Overload),
    /// The leader's cluster map does not yet allow the request.
    NotReady,
    /// The leader's disk is full.
    DiskFull,
    /// The request yielded to a transaction.
    Contended,
    /// A key belongs to a deleted table.
    TableDropped,
    /// The request may have been executed: leadership, the connection or the reply was lost.
    Unknown,
    /// Every replica has lost an item of the request. It is sent from [`crate::LOST_ITEM_FORMAT_VERSION`] on.
    ItemLost,
}

/// The result of a [`GroupRequest`].
pub type GroupResult = Result<GroupResponse, GroupError>;
