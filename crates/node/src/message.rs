//! The messages between nodes, and how urgent each is. A change of their encoding needs a new frame format version.

use crate::bulk::BulkCharge;
use crate::rollbacks::LineageMessage;
use crate::slowness::SlownessReport;
use bytes::Bytes;
use coppicedb_network::{Deadline, MessageList, Payload, TrafficClass};
use coppicedb_protocol::{GroupId, GroupRequest, GroupResponse, GroupResult, HistoryStamp, NodeId};
use coppicedb_replica::{CommitCondition, ReplicaMessage, TermConfirmation};
use coppicedb_router::{RouterMessage, TryId};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A quarter of the age at which a marker is recovered.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(250);
/// Stamps leave with the next heartbeat or its response, if there is one.
const MAX_STAMP_DELAY: Duration = Duration::from_millis(100);

/// A read that takes a follower's [`TermConfirmation`] to the leader.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct ForwardedRead<R> {
    pub try_id: TryId,
    pub group_id: GroupId,
    pub timeout: Duration,
    pub request: R,
}

/// A leader's answer to one try of a request.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Reply {
    pub try_id: TryId,
    pub result: GroupResult,
    /// The queueing delay of the leader's node, by which the gateway sizes its window for the group.
    pub queueing_delay_us: u32,
    /// Present if the request was a bulk request and has been executed.
    pub bulk_charge: Option<Box<BulkCharge>>,
}

/// A message in a frame. `R` is a [`GroupRequest`], or a reference to one while encoding.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<R = GroupRequest> {
    Request {
        try_id: TryId,
        group_id: GroupId,
        deadline: Deadline,
        term_confirmation: Option<TermConfirmation>,
        request: R,
    },
    Reply(Reply),
    /// A reply that is valid once the receiver's follower meets the condition.
    DelegatedReply(CommitCondition, Reply),
    /// The first hop of a read through a follower.
    ReadThroughFollower {
        leader_id: NodeId,
        read: ForwardedRead<R>,
    },
    /// Its second hop. The leader replies to the gateway.
    ReadFromFollower {
        gateway_id: NodeId,
        /// From the header of the gateway's frame.
        gateway_history: HistoryStamp,
        term_confirmation: Option<TermConfirmation>,
        read: ForwardedRead<R>,
    },
    Replica(ReplicaMessage),
    /// Accompanies a `Replica` message.
    Slowness(Box<SlownessReport>),
    Router(RouterMessage),
    /// The only message that crosses cluster ids, since a node joins through it.
    Agent(Bytes),
    /// Since format version 10.
    Lineage(Box<LineageMessage>),
}

impl Message {
    /// Returns how long the message may wait for another one to the same node, so that it needs no frame of its own.
    pub fn get_max_delay(&self) -> Duration {
        match self {
            Self::Router(RouterMessage::ReleaseMarkers(..)) => MAX_RELEASE_DELAY,
            Self::Lineage(message) if message.is_periodic() => MAX_STAMP_DELAY,
            _ => Duration::ZERO,
        }
    }
}

impl<R: Serialize> Payload for Message<R> {
    fn get_class(&self) -> TrafficClass {
        match self {
            // Every request of a group waits for its Raft messages.
            Self::Replica(_) => TrafficClass::Immediate,
            Self::Lineage(message) if !message.is_periodic() => TrafficClass::Immediate,
            // A follower has a connection to its leader.
            Self::ReadFromFollower { .. } => TrafficClass::Direct,
            // The few fixed peers of gossip are worth a connection.
            Self::Router(RouterMessage::GetRoutes(_)) => TrafficClass::Direct,
            _ => TrafficClass::Relayable,
        }
    }

    fn describe_list(&self) -> Option<MessageList> {
        let Self::Reply(Reply { result: Ok(response), .. }) = self else { return None };
        match response {
            GroupResponse::Inspection(inspection) => {
                Some(MessageList::Partitions { partition_count: inspection.partitions.len() })
            }
            GroupResponse::Page { items, .. } => {
                Some(MessageList::Items { item_count: items.len(), last_item_bytes: items.last()?.as_bytes().len() })
            }
            _ => None,
        }
    }

    fn get_reply_delay(&self) -> Option<Duration> {
        match self {
            Self::Request { group_id: GroupId::CONTROLLER, .. } => Some(coppicedb_controller::LONG_POLL_TIMEOUT),
            Self::Request { .. } | Self::Replica(_) => Some(Duration::ZERO),
            Self::Reply(_) | Self::DelegatedReply(..) | Self::Router(_) | Self::Slowness(_) | Self::Agent(_) => None,
            Self::ReadThroughFollower { .. } | Self::ReadFromFollower { .. } => None,
            Self::Lineage(message) => matches!(**message, LineageMessage::Query(_)).then_some(Duration::ZERO),
        }
    }
}
