//! The format of a frame: two version bytes, a fixed-size header, and any number of messages.
//!
//! The header has a fixed size so that it can be filled in last. Its hybrid clock then covers every timestamp in the
//! messages.

use bytes::{Buf, BufMut, Bytes};
use coppicedb_protocol::{DecodeError, HistoryStamp, MonotonicTime, NodeId, PeerAddress, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The first format version with this header. Later ones only append variants to messages; see
/// `docs/internals/formats.md`.
pub const FIRST_HEADER_VERSION: u8 = 9;
const HEADER_FIELD_COUNT: usize = 9;
/// The size of an encoded [`Header`], with the version bytes.
pub const HEADER_BYTES: usize = 2 + 8 * HEADER_FIELD_COUNT;

/// The start of every frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Header {
    /// The format version of the sender's directory. Its messages can have everything that this version has added.
    pub format_version: u8,
    /// The latest format version that the sender's release supports.
    pub latest_format_version: u8,
    /// 0 until the sender has joined a cluster.
    pub cluster_id: u64,
    /// The node that built the frame. A relay does not change it.
    pub sender: NodeId,
    /// The node that the sender expects at the address, or 0.
    pub receiver: NodeId,
    /// Random for each process of the sender. It identifies the clock of `sent_at`.
    pub incarnation: u64,
    /// No later than the time at which the frame left.
    pub sent_at: MonotonicTime,
    /// The sender's hybrid clock.
    pub clock: Timestamp,
    /// The version and the history of the sender's cluster map.
    pub history: HistoryStamp,
}

impl Header {
    /// Overwrites the first [`HEADER_BYTES`] of `frame`.
    pub fn write_to(self, mut frame: &mut [u8]) {
        let Self { cluster_id, sender, receiver, incarnation, sent_at, clock, history, .. } = self;
        let HistoryStamp { map_version, epoch_id, epoch_end_version } = history;
        frame.put_slice(&[self.format_version, self.latest_format_version]);
        for field in [
            cluster_id,
            sender.0,
            receiver.0,
            incarnation,
            sent_at.0,
            clock.0,
            map_version,
            epoch_id,
            epoch_end_version,
        ] {
            frame.put_u64_le(field);
        }
    }

    /// Returns the header and the messages of `frame`, unless it is too short or has an earlier header.
    pub fn read_from(frame: &[u8]) -> Option<(Self, &[u8])> {
        let (mut fields, messages) = frame.split_at_checked(HEADER_BYTES)?;
        let format_version = fields.get_u8();
        if format_version < FIRST_HEADER_VERSION {
            return None;
        }
        let header = Self {
            format_version,
            latest_format_version: fields.get_u8(),
            cluster_id: fields.get_u64_le(),
            sender: NodeId(fields.get_u64_le()),
            receiver: NodeId(fields.get_u64_le()),
            incarnation: fields.get_u64_le(),
            sent_at: MonotonicTime(fields.get_u64_le()),
            clock: Timestamp(fields.get_u64_le()),
            history: HistoryStamp {
                map_version: fields.get_u64_le(),
                epoch_id: fields.get_u64_le(),
                epoch_end_version: fields.get_u64_le(),
            },
        };
        Some((header, messages))
    }
}

/// When a request expires.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Deadline {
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

/// A message in a frame. `M` is a payload, or a reference to one while encoding.
#[derive(Serialize, Deserialize)]
pub(crate) enum Envelope<M> {
    Payload(M),
    Link(LinkMessage),
}

/// Why a frame goes through a relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RelayPurpose {
    /// It tests that path. The relay does not count it as traffic, or probes of a dead node would cause each other.
    Probe,
    /// Its sender cannot reach its receiver, whose replies should take the same relay.
    Detour,
    /// It shares frames with others in the grid.
    Grid { needs_reply: bool },
    /// Like `Probe`, but each hop may take a detour of its own.
    LongProbe,
    /// Like `Detour`, but each hop may take a detour of its own.
    LongDetour,
}

impl RelayPurpose {
    pub(crate) fn is_probe(self) -> bool {
        matches!(self, Self::Probe | Self::LongProbe)
    }

    pub(crate) fn is_detour(self) -> bool {
        matches!(self, Self::Detour | Self::LongDetour)
    }

    pub(crate) fn is_long(self) -> bool {
        matches!(self, Self::LongProbe | Self::LongDetour)
    }

    /// Returns whether a frame that is relayed for this purpose may carry a hop for `inner`. That bounds the nesting.
    pub(crate) fn can_carry(self, inner: Self) -> bool {
        match inner {
            Self::Grid { .. } => self.is_detour(),
            Self::LongProbe | Self::LongDetour => self == Self::Detour,
            Self::Probe | Self::Detour => false,
        }
    }
}

/// A message that finds or uses a path between two nodes.
#[derive(Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LinkMessage {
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
    /// A relay may have lost frames of the sender, on a path that the receiver's own frames do not take. Since format
    /// version 10.
    RepliesLost,
}

/// Passes each message in `bytes` to `receive`.
pub(crate) fn decode_messages<M: DeserializeOwned>(
    mut bytes: &[u8],
    mut receive: impl FnMut(Envelope<M>),
) -> Result<(), DecodeError> {
    while !bytes.is_empty() {
        let (message, remainder) = postcard::take_from_bytes(bytes)?;
        receive(message);
        bytes = remainder;
    }
    Ok(())
}
