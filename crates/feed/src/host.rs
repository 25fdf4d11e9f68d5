//! What this crate needs from the node that it runs in.

use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, NodeId};
use std::{sync::Arc, time::Duration};

/// The period at which a task without work looks at the node's map again.
pub(crate) const IDLE_INTERVAL: Duration = Duration::from_millis(250);

/// From this format version on, groups know `MarkFeeds` and `TraceDelivery`.
pub(crate) const OWNERSHIP_FORMAT_VERSION: u32 = 10;
/// From this format version on, groups know `ReadQueueChunks`.
pub(crate) const CHUNKED_READ_FORMAT_VERSION: u32 = 10;

/// The pace of the tasks. No guarantee depends on it.
#[derive(Clone, Copy, Debug)]
pub struct FeedConfig {
    /// How long changes collect in a queue before they are delivered together.
    pub batch_interval: Duration,
    /// The least pause between two rounds of marks.
    pub round_interval: Duration,
    /// That pause while consistent reads wait for rounds.
    pub fast_round_interval: Duration,
    /// The pause between two samples of a stream, at least 1 ms. It is the resolution of the ages of records.
    pub sample_interval: Duration,
    /// The records of one object of the stream archive, before their compression.
    pub object_bytes: usize,
    /// The memory of the records that all queues together have read and not yet delivered.
    pub max_delivery_bytes: usize,
}

impl Default for FeedConfig {
    fn default() -> Self {
        Self {
            batch_interval: Duration::from_millis(10),
            round_interval: Duration::from_millis(100),
            fast_round_interval: Duration::from_millis(5),
            sample_interval: Duration::from_secs(2),
            object_bytes: 16 << 20,
            max_delivery_bytes: 8 << 20,
        }
    }
}

/// A way to reach the cluster. Neither it nor its futures need to be `Send`.
pub trait FeedClient {
    /// Executes a request on a node, within the usual timeout of a request.
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult>;

    /// Returns whether requests of the format `_version` may be sent. Without an override, only the oldest ones are.
    fn is_format_version_active(&self, _version: u32) -> bool {
        false
    }
}

/// A node that runs the tasks of feeds.
pub trait FeedHost: FeedClient {
    /// Returns the id of the node.
    fn get_node_id(&self) -> NodeId;

    /// Returns the node's copy of the cluster map.
    fn get_map(&self) -> Arc<ClusterMap>;

    /// Completes after `duration`.
    fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()>;
}
