//! The messages between nodes, and how urgent each is. A change of their encoding needs a new frame format version.

use bytes::Bytes;
use coppicedb_network::{Deadline, Payload, TrafficClass};
use coppicedb_protocol::{ClusterMap, GroupId, GroupRequest, GroupResponse, GroupResult};
use coppicedb_replica::{ReplicaMessage, Witness};
use coppicedb_router::{RouterMessage, TryId, is_paced};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const MAX_BACKGROUND_DELAY: Duration = Duration::from_millis(10);
/// A quarter of the age at which a marker is recovered.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(250);

/// A message in a frame. `R` is a [`GroupRequest`], or a reference to one while encoding.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message<R = GroupRequest> {
    Request {
        try_id: TryId,
        group_id: GroupId,
        deadline: Deadline,
        witness: Option<Witness>,
        request: R,
    },
    Reply {
        try_id: TryId,
        result: GroupResult,
    },
    Replica(ReplicaMessage),
    Router(RouterMessage),
    /// The only message that crosses cluster ids, since a node joins through it.
    Agent(Bytes),
}

impl Message {
    /// Returns how long the message may wait for another one to the same node, so that it needs no frame of its own.
    pub fn get_max_delay(&self, map: &ClusterMap) -> Duration {
        match self {
            Self::Router(RouterMessage::ReleaseMarkers(..)) => MAX_RELEASE_DELAY,
            Self::Reply { result: Ok(GroupResponse::Done), .. } => get_background_delay(map),
            _ => Duration::ZERO,
        }
    }
}

/// Returns how long a commit or a reply may wait for other traffic, unless a request waits for it. In a cluster so
/// large that gateways pace their calls, it would rarely meet another message, and would occupy its group's window.
pub(crate) fn get_background_delay(map: &ClusterMap) -> Duration {
    if is_paced(map) { Duration::ZERO } else { MAX_BACKGROUND_DELAY }
}

impl<R: Serialize> Payload for Message<R> {
    fn get_class(&self) -> TrafficClass {
        match self {
            // Every request of a group waits for its Raft messages.
            Self::Replica(_) => TrafficClass::Immediate,
            // The few fixed peers of gossip are worth a connection.
            Self::Router(RouterMessage::GetRoutes(_)) => TrafficClass::Direct,
            _ => TrafficClass::Relayable,
        }
    }

    fn get_reply_delay(&self) -> Option<Duration> {
        match self {
            Self::Request { group_id: GroupId::CONTROLLER, .. } => Some(coppicedb_controller::HOLD_TIMEOUT),
            Self::Request { .. } | Self::Replica(_) => Some(Duration::ZERO),
            Self::Reply { .. } | Self::Router(_) | Self::Agent(_) => None,
        }
    }
}
