//! The format of a frame: a version byte, a fixed-size header, and any number of messages.
//!
//! The header has a fixed size so that it can be filled in last. Its hybrid clock then covers every timestamp in the
//! messages.

use bytes::{Buf, BufMut, Bytes};
use coppicedb_protocol::*;
use coppicedb_replica::{ReplicaMessage, Witness};
use coppicedb_router::{RouterMessage, TryId, is_paced};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Changes whenever the encoding of a header or of any message does; see `docs/formats.md`.
const FORMAT_VERSION: u8 = 4;
const MAX_BACKGROUND_DELAY: Duration = Duration::from_millis(10);
/// A quarter of the age at which a marker is recovered.
const MAX_RELEASE_DELAY: Duration = Duration::from_millis(250);
const HEADER_FIELD_COUNT: usize = 7;
pub(crate) const HEADER_BYTES: usize = 1 + 8 * HEADER_FIELD_COUNT;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Header {
    /// 0 until the sender has joined a cluster.
    pub cluster_id: u64,
    pub sender: NodeId,
    /// The node that the sender expects at the address, or 0.
    pub receiver: NodeId,
    /// Random for each process of the sender. It identifies the clock of `sent_at`.
    pub incarnation: u64,
    /// No later than the time at which the frame left.
    pub sent_at: MonotonicTime,
    pub clock: Timestamp,
    pub map_version: u64,
}

impl Header {
    /// Overwrites the first [`HEADER_BYTES`] of `frame`.
    pub fn write_to(self, mut frame: &mut [u8]) {
        let Self { cluster_id, sender, receiver, incarnation, sent_at, clock, map_version } = self;
        frame.put_u8(FORMAT_VERSION);
        for field in [cluster_id, sender.0, receiver.0, incarnation, sent_at.0, clock.0, map_version] {
            frame.put_u64_le(field);
        }
    }

    /// Returns the header and the messages of `frame`, unless it is too short or has another version.
    pub fn read_from(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (mut fields, messages) = frame.split_at_checked(HEADER_BYTES)?;
        if fields.get_u8() != FORMAT_VERSION {
            return None;
        }
        let header = Self {
            cluster_id: fields.get_u64_le(),
            sender: NodeId(fields.get_u64_le()),
            receiver: NodeId(fields.get_u64_le()),
            incarnation: fields.get_u64_le(),
            sent_at: MonotonicTime(fields.get_u64_le()),
            clock: Timestamp(fields.get_u64_le()),
            map_version: fields.get_u64_le(),
        };
        Some((header, messages))
    }
}

/// When a request expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Deadline {
    /// A time in the clock of the receiver's process with that incarnation. No delay in transit extends it.
    At {
        #[serde(with = "postcard::fixint::le")]
        incarnation: u64,
        time: MonotonicTime,
    },
    /// Microseconds from the arrival, for a request whose late execution is harmless.
    AfterMicros(u64),
    /// The sender has no reading of the receiver's clock. The header of the refusal supplies one.
    Expired,
}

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
    Link(LinkMessage),
}

/// Why a frame goes through a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RelayPurpose {
    /// It tests that path. The relay does not count it as traffic, or probes of a dead node would cause each other.
    Probe,
    /// Its sender cannot reach its receiver, whose replies should take the same relay.
    Detour,
    /// It shares frames with others in the grid.
    Grid { needs_reply: bool },
}

/// A message that finds or uses a path between two nodes.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum LinkMessage {
    /// Asks a relay to pass a whole frame to the receiver that its header names.
    Forward {
        purpose: RelayPurpose,
        frame: Bytes,
    },
    /// A frame of the node at `origin`.
    Forwarded {
        origin: PeerAddress,
        purpose: RelayPurpose,
        frame: Bytes,
    },
    /// Frames that the sender was to forward to this node may have been lost.
    ForwardFailed(NodeId),
    /// Asks for a reply on the same path. It carries the sender's monotonic time.
    Probe(MonotonicTime),
    ProbeReply(MonotonicTime),
    /// A direct probe has returned, so the receiver can end its detour too.
    DetourEnded,
    /// The frames for the sender queue this long, so its peers should send fewer and fuller ones.
    Saturated(Duration),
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

impl<R> Message<R> {
    /// Returns the time for which a working receiver may send nothing back, unless it may never do so.
    pub fn get_reply_delay(&self) -> Option<Duration> {
        match self {
            Self::Request { group_id: GroupId::CONTROLLER, .. } => Some(coppicedb_controller::HOLD_TIMEOUT),
            Self::Request { .. } | Self::Replica(_) => Some(Duration::ZERO),
            Self::Link(LinkMessage::Forward { purpose, .. } | LinkMessage::Forwarded { purpose, .. }) => {
                (*purpose == RelayPurpose::Grid { needs_reply: true }).then_some(Duration::ZERO)
            }
            Self::Reply { .. } | Self::Router(_) | Self::Agent(_) | Self::Link(_) => None,
        }
    }
}

/// Passes each message in `bytes` to `receive`.
pub(crate) fn decode_messages(mut bytes: &[u8], mut receive: impl FnMut(Message)) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let (message, remainder) = postcard::take_from_bytes(bytes)?;
        receive(message);
        bytes = remainder;
    }
    Ok(())
}
