//! What a [`crate::Network`] needs from its owner, and what it reports.

use coppicedb_protocol::NodeId;
use serde::Serialize;
use std::time::Duration;

/// A message that a network can carry.
pub trait Payload: Serialize {
    /// Returns the class that restricts the path and the delay of its frame.
    fn get_class(&self) -> TrafficClass;

    /// Returns the time for which a working receiver may send nothing back, unless it may never do so. A peer that is
    /// silent for longer is probed.
    fn get_reply_delay(&self) -> Option<Duration>;

    /// Returns the list that the message holds, if its size follows from that list's length.
    fn describe_list(&self) -> Option<MessageList> {
        None
    }
}

/// A list that makes up most of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum MessageList {
    /// The leaves and forwarders of an inspection.
    Partitions { partition_count: usize },
    /// A page, which ends with the item that reaches its size limit.
    Items { item_count: usize, last_item_bytes: usize },
}

/// What may delay a message. A frame has the highest class of its messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TrafficClass {
    /// It may wait for a batch, and may go through the grid.
    #[default]
    Relayable,
    /// It may wait for a batch, and avoids the grid.
    Direct,
    /// It leaves at the end of the turn, and avoids the grid.
    Immediate,
}

/// How the messages of a frame are to be treated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    /// A node of this cluster.
    Member(NodeId),
    /// It addressed a node that used to have this node's address.
    Misdirected(NodeId),
    /// It belongs to another cluster, or one of the two nodes belongs to none, or its release lacks this node's format.
    Foreign,
}

/// A reason why replies from a peer may never arrive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NetworkEvent {
    /// The peer has restarted, or a relay has lost its connection to the peer.
    PeerStopped(NodeId),
    /// Frames for the peer may have been lost, although it may be running.
    FramesLost(NodeId),
    /// Frames from the peer may have been lost at a relay.
    RepliesLost(NodeId),
}

/// The thresholds above which a node trades latency for fewer frames.
#[derive(Clone, Copy, Debug)]
pub struct BatchingConfig {
    /// In a smaller cluster, each turn already has many messages for each peer.
    pub min_node_count: usize,
    /// Frames are delayed only while their median queueing delay is at least this.
    pub min_queueing_delay: Duration,
    /// The longest time between two batches.
    pub max_flush_delay: Duration,
    /// A batch uses the grid if it has this many frames for each column.
    pub grid_frames_per_column: f64,
    /// In a larger cluster, a frame goes through the grid unless a direct connection is already open.
    pub max_mesh_node_count: usize,
    /// A shard that sends this many messages a second sends them on the trunks of its process.
    pub min_trunk_message_rate: f64,
    /// In a cluster of few processes, two of them have several trunks, so that each shard owns about this many.
    pub min_trunks_per_shard: usize,
    /// The least time between two writes to a trunk. Queueing lengthens it.
    pub min_trunk_write_interval: Duration,
}

impl Default for BatchingConfig {
    fn default() -> Self {
        Self {
            min_node_count: 9,
            min_queueing_delay: Duration::from_millis(1),
            max_flush_delay: Duration::from_millis(30),
            grid_frames_per_column: 1.25,
            max_mesh_node_count: 200,
            min_trunk_message_rate: 5_000.0,
            min_trunks_per_shard: 2,
            min_trunk_write_interval: Duration::from_micros(500),
        }
    }
}

/// Counts of the traffic with peers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounters {
    /// Messages in the frames that were sent.
    pub sent_message_count: u64,
    /// The size of the largest of those messages. A frame that passes through a relay is not one, and neither is a
    /// message with a [`MessageList`].
    pub largest_message_bytes: usize,
    /// The size of the largest message that lists partitions, and their count.
    pub largest_inspection: (usize, usize),
    /// The size of the largest page without its last item, and its item count.
    pub largest_page: (usize, usize),
    /// Frames that were malformed or had another format version.
    pub malformed_frame_count: u64,
    /// Frames of other nodes that this node passed on as a relay.
    pub forwarded_frame_count: u64,
    /// Times that the frames for an unreachable peer moved to a relay.
    pub detour_count: u64,
    /// Turns that left frames for a later batch.
    pub delayed_flush_count: u64,
    /// Frames that this node sent through the grid.
    pub grid_frame_count: u64,
    /// Frames that this node sent on a trunk of its process.
    pub trunk_frame_count: u64,
    /// Frames that reported this node as saturated, so that their receiver sends it fewer.
    pub saturation_report_count: u64,
    /// Probes and their replies that got no frame of their own, because one of the two nodes is saturated.
    pub shared_probe_count: u64,
}

impl PeerCounters {
    pub(crate) fn observe_message_size(&mut self, message_bytes: usize, list: Option<MessageList>) {
        match list {
            None => self.largest_message_bytes = self.largest_message_bytes.max(message_bytes),
            Some(MessageList::Partitions { partition_count }) => {
                self.largest_inspection = self.largest_inspection.max((message_bytes, partition_count));
            }
            Some(MessageList::Items { item_count, last_item_bytes }) => {
                self.largest_page = self.largest_page.max((message_bytes.saturating_sub(last_item_bytes), item_count));
            }
        }
    }
}
