//! The messages between replicas, and their translation to and from the `raft` crate's.
//!
//! Invariant: bytes from a peer never reach the protobuf parser, and only the message types below reach Raft.

use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{Column, GroupId, LogIndex, NodeId, Term};
use raft::CAMPAIGN_TRANSFER;
use raft::eraftpb::{Message, MessageType};
use serde::{Deserialize, Serialize};

use crate::identity::{CommittedState, LogPosition, ReplicaId};
use crate::log::LogEntry;
use crate::lost_ranges::ColumnRange;
use crate::spaces::StoreEntry;

/// A random number that identifies one run of a node's process. Zero means unknown.
pub(crate) type Incarnation = u32;
/// Grows with each rejoin of a data directory: their number in the high half, and a random low half.
pub(crate) type Generation = u64;

/// The `window_bytes` of a member whose disk space is exhausted. It accepts entries only while it is needed, and then at
/// any rate. A leader of release 0.2.0 reads this and all higher values as a window without a limit.
pub(crate) const EXHAUSTED_WINDOW_BYTES: u32 = 0xF000_0000;
/// The unit of the size in a request for a snapshot.
const SNAPSHOT_REQUEST_UNIT_BYTES: u64 = 4 << 10;

/// Returns the `window_bytes` of an exhausted member that also requests a snapshot, which lets it delete its store, if that
/// snapshot has at most `max_size_bytes`.
pub(crate) fn encode_snapshot_request(max_size_bytes: u64) -> u32 {
    let unit_count = u32::try_from(max_size_bytes / SNAPSHOT_REQUEST_UNIT_BYTES).unwrap_or(u32::MAX);
    (EXHAUSTED_WINDOW_BYTES + 1).saturating_add(unit_count)
}

/// Returns the `max_size_bytes` of [`encode_snapshot_request`], or `None` if `window_bytes` is no request.
pub(crate) fn decode_snapshot_request(window_bytes: u32) -> Option<u64> {
    Some(u64::from(window_bytes.checked_sub(EXHAUSTED_WINDOW_BYTES + 1)?) * SNAPSHOT_REQUEST_UNIT_BYTES)
}

/// A message between two nodes about one group. It may be lost, duplicated or reordered.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaMessage {
    pub(crate) group_id: GroupId,
    pub(crate) sender_nonce: u32,
    pub(crate) receiver_nonce: u32,
    pub(crate) sender_incarnation: Incarnation,
    /// The receiver's incarnation as the sender knew it when it computed the body.
    pub(crate) receiver_incarnation: Incarnation,
    pub(crate) sender_generation: Generation,
    /// Empty unless the body holds a configuration.
    pub(crate) member_generations: Box<[(NodeId, Generation)]>,
    pub(crate) body: Body,
}

impl ReplicaMessage {
    /// Returns whether the message only asks for a report.
    pub fn is_query(&self) -> bool {
        matches!(self.body, Body::Query(_))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Body {
    Raft {
        term: Term,
        body: RaftBody,
    },
    Confirm {
        term: Term,
        round: u64,
    },
    ConfirmResponse {
        term: Term,
        round: u64,
    },
    Query(Box<Query>),
    QueryResponse {
        nonce: u64,
        report: Option<Box<Report>>,
        /// The position that the sender's log had reached before damage truncated it.
        truncation_floor: Option<LogPosition>,
        /// The snapshot that the sender's node is copying.
        staged_files: Option<Box<StagedFiles>>,
        /// The query has spent its resume token, so the receiver's disk is current.
        is_token_spent: bool,
    },
    /// The sender has made its last promise, under the configuration at `configuration_index`.
    ResumeToken {
        value: u64,
        configuration_index: LogIndex,
    },
    ResumeTokenResponse,
    /// An operator has made the group go on without the receiver, and it has reached this state since.
    Abandoned(Box<CommittedState>),
    NoSuchReplica,
    SnapshotOffer(Box<SnapshotOffer>),
    StreamRequest(StreamRequest),
    StreamChunk(StreamChunk),
    /// The sender needs no further chunk.
    StreamEnd {
        copy_id: CopyId,
        /// The bytes at this offset have failed their checksum.
        damaged_offset: Option<u64>,
    },
    SnapshotResponse {
        transfer_id: u64,
        outcome: SnapshotOutcome,
    },
    RepairRequest(Box<RepairRequest>),
    RepairChunk(Box<RepairChunk>),
    /// The sender knows this generation of the receiver, and has ignored a message of a lower one.
    Superseded {
        generation: Generation,
    },
}

/// Asks for the [`Report`] of the addressed replica, or else of any replica of the group on its node.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Query {
    pub nonce: u64,
    /// The value of the token that the sender's disk has given to the receiver.
    pub resume_token: Option<u64>,
    /// The members that the sender does not wait for, on an operator's word. The receiver fences them before it answers.
    pub absent_ids: Vec<ReplicaId>,
}

impl Body {
    pub fn create_query(nonce: u64) -> Self {
        Self::Query(Box::new(Query { nonce, ..Query::default() }))
    }

    /// Returns whether the message relies on the receiver's committed entries being a part of the sender's history.
    /// Entries and snapshots do not, unless their acknowledgments count.
    pub fn assumes_matching_history(&self) -> bool {
        match self {
            Self::Raft { body, .. } => matches!(body, RaftBody::TimeoutNow),
            body => matches!(body, Self::Confirm { .. } | Self::RepairRequest(_) | Self::RepairChunk(_)),
        }
    }

    pub fn has_configuration(&self) -> bool {
        match self {
            Self::Raft { body: RaftBody::Append { entries, .. }, .. } => {
                entries.iter().any(|entry| entry.is_configuration)
            }
            body => matches!(body, Self::SnapshotOffer(_)),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum RaftBody {
    Append {
        previous: LogPosition,
        commit_index: LogIndex,
        entries: Vec<LogEntry>,
    },
    AppendResponse {
        index: LogIndex,
        rejection_hint: Option<LogPosition>,
    },
    /// Some member still needs the entries after `compactable_index`.
    Heartbeat {
        commit_index: LogIndex,
        matched_index: LogIndex,
        compactable_index: LogIndex,
        /// The receiver has reported a window, and no entry commits without such a voter.
        is_needed: bool,
    },
    HeartbeatResponse {
        /// The sender is a suitable leader, except possibly for `is_full`.
        can_lead: bool,
        /// The sender's store has no lost key.
        is_intact: bool,
        /// The sender's disk is full.
        is_full: bool,
        /// The sender's storage or budget has no capacity for bulk writes.
        is_busy: bool,
        /// Set while the sender's write buffer is at its limit: the uncommitted bytes that a leader which needs it may have.
        /// See also [`EXHAUSTED_WINDOW_BYTES`].
        window_bytes: Option<u32>,
    },
    Vote {
        kind: VoteKind,
        last: LogPosition,
        committed: LogPosition,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        committed: LogPosition,
    },
    TimeoutNow,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum VoteKind {
    PreVote,
    Election,
    Transfer,
}

/// The durable state of a replica, or of a destroyed one at its end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Report {
    pub id: ReplicaId,
    pub term: Term,
    pub last: LogPosition,
    pub committed: CommittedState,
    /// The members that uncommitted entries add, each with its entry's index.
    pub additions: Vec<(LogIndex, ReplicaId)>,
}

/// A random number that identifies an export of a store's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct CopyId(pub u64);

/// The files of a store as one stream of bytes, which the node `source` has exported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileCopy {
    pub id: CopyId,
    pub source: NodeId,
    pub size_bytes: u64,
}

/// A copy of a higher priority goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum CopyPriority {
    Move,
    /// The group lacks a working replica, or writes so fast that a slower copy would not end.
    Repair,
    /// The group has no quorum until the receiver has the copy.
    Quorum,
}

/// A leader repeats it until the transfer ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SnapshotOffer {
    pub transfer_id: u64,
    pub term: Term,
    /// The position after which the leader's log begins. A receiver that has it needs no snapshot, and so does not delete
    /// its store to make room. It is zero if the receiver must keep that store.
    pub log_base: LogPosition,
    /// That of `contents`, or an earlier one while there are none.
    pub state: CommittedState,
    pub contents: SnapshotContents,
    pub priority: CopyPriority,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotContents {
    /// The whole of a small store.
    Entries(Vec<StoreEntry>),
    /// `None` until the receiver has accepted the offer and the files are exported.
    Files(Option<FileCopy>),
}

/// An unfinished import, which a later leader can offer again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StagedFiles {
    pub state: CommittedState,
    pub copy: FileCopy,
    /// It needs further chunks, and the source does not answer.
    pub is_source_silent: bool,
}

/// Asks for the bytes at `offsets` of a stream.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamRequest {
    pub copy_id: CopyId,
    pub offsets: Range<u64>,
    /// The sender will neither request nor reject a byte below this offset.
    pub verified_bytes: u64,
    pub priority: CopyPriority,
}

/// The answer to a [`StreamRequest`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StreamChunk {
    pub copy_id: CopyId,
    pub offset: u64,
    pub contents: StreamContents,
    /// The budget of the sender's process slows the stream.
    pub is_limited: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum StreamContents {
    Data(Bytes),
    /// The request is empty, or its answer will follow.
    Pending,
    /// The sender no longer has those bytes, or cannot read them.
    Unavailable,
}

/// Asks for the contents of `ranges` at an applied index of at least `min_index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RepairRequest {
    pub min_index: LogIndex,
    pub ranges: Vec<ColumnRange>,
}

/// Parts of a store after the entry `index`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RepairChunk {
    pub index: LogIndex,
    pub ranges: Vec<RangeContents>,
    /// The sender has lost no key at all.
    pub is_sender_intact: bool,
}

/// Every entry of a non-empty range.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct RangeContents {
    pub column: Column,
    pub range: KeyRange,
    pub entries: Vec<(Key, Bytes)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum SnapshotOutcome {
    /// The sender waits for the offered files. See [`StagedFiles::is_source_silent`].
    Accepted {
        is_source_silent: bool,
    },
    /// The sending replica durably has the offered state, at this index.
    Installed(LogIndex),
    Refused,
}

impl RaftBody {
    /// Translates a message that Raft emitted. The caller fills in the fields that Raft does not know.
    pub fn from_message(message: &Message) -> Option<Self> {
        let position = LogPosition { term: message.log_term, index: message.index };
        let committed = LogPosition { term: message.commit_term, index: message.commit };
        let create_vote = |kind| Self::Vote { kind, last: position, committed };
        let create_response = |is_pre_vote| Self::VoteResponse { is_pre_vote, is_granted: !message.reject, committed };
        Some(match message.msg_type {
            MessageType::MsgAppend => Self::Append {
                previous: position,
                commit_index: message.commit,
                entries: message.entries.iter().map(LogEntry::from).collect(),
            },
            MessageType::MsgAppendResponse => Self::AppendResponse {
                index: message.index,
                rejection_hint: message.reject.then_some(LogPosition { index: message.reject_hint, ..position }),
            },
            MessageType::MsgHeartbeatResponse => Self::HeartbeatResponse {
                can_lead: false,
                is_intact: false,
                is_full: false,
                is_busy: false,
                window_bytes: None,
            },
            MessageType::MsgRequestPreVote => create_vote(VoteKind::PreVote),
            MessageType::MsgRequestVote if message.context == CAMPAIGN_TRANSFER => create_vote(VoteKind::Transfer),
            MessageType::MsgRequestVote => create_vote(VoteKind::Election),
            MessageType::MsgRequestPreVoteResponse => create_response(true),
            MessageType::MsgRequestVoteResponse => create_response(false),
            _ => return None,
        })
    }

    pub fn into_message(self, from: ReplicaId, to: ReplicaId, term: Term) -> Message {
        let mut message = Message { from: from.0, to: to.0, term, ..Message::default() };
        message.msg_type = match self {
            Self::Append { previous, commit_index, entries } => {
                message.log_term = previous.term;
                message.index = previous.index;
                message.commit = commit_index;
                let indexes = (1..).map(|offset| previous.index.saturating_add(offset));
                message.entries =
                    entries.into_iter().zip(indexes).map(|(entry, index)| entry.into_entry(index)).collect();
                MessageType::MsgAppend
            }
            Self::AppendResponse { index, rejection_hint } => {
                let hint = rejection_hint.unwrap_or_default();
                message.index = index;
                message.reject = rejection_hint.is_some();
                message.log_term = hint.term;
                message.reject_hint = hint.index;
                MessageType::MsgAppendResponse
            }
            Self::Heartbeat { commit_index, matched_index, .. } => {
                message.commit = commit_index.min(matched_index);
                MessageType::MsgHeartbeat
            }
            Self::HeartbeatResponse { .. } => MessageType::MsgHeartbeatResponse,
            Self::Vote { kind, last, committed } => {
                message.log_term = last.term;
                message.index = last.index;
                message.commit_term = committed.term;
                message.commit = committed.index;
                if kind == VoteKind::Transfer {
                    message.context = CAMPAIGN_TRANSFER.into();
                }
                if kind == VoteKind::PreVote { MessageType::MsgRequestPreVote } else { MessageType::MsgRequestVote }
            }
            Self::VoteResponse { is_pre_vote, is_granted, committed } => {
                message.reject = !is_granted;
                message.commit_term = committed.term;
                message.commit = committed.index;
                if is_pre_vote { MessageType::MsgRequestPreVoteResponse } else { MessageType::MsgRequestVoteResponse }
            }
            Self::TimeoutNow => MessageType::MsgTimeoutNow,
        };
        message
    }

    pub fn is_response(&self) -> bool {
        matches!(self, Self::AppendResponse { .. } | Self::HeartbeatResponse { .. } | Self::VoteResponse { .. })
    }

    /// Returns whether the message claims a vote or log entries, which must be durable before it is sent.
    pub fn is_promise(&self) -> bool {
        match self {
            Self::AppendResponse { rejection_hint, .. } => rejection_hint.is_none(),
            Self::Vote { kind, .. } => *kind != VoteKind::PreVote,
            Self::VoteResponse { is_pre_vote, is_granted, .. } => !is_pre_vote && *is_granted,
            _ => false,
        }
    }
}
