//! What the router needs from its node, and what it reports.

use coppicedb_protocol::{
    AttemptId, ClientResult, ClusterMap, GroupId, GroupRequest, GroupResult, HybridClock, Keys, Limit, MapPosition,
    MonotonicTime, NodeId, NodeRecord, Route,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// Limits and timeouts of a [`crate::Router`].
#[derive(Clone, Debug)]
pub struct RouterConfig {
    /// The limits on client requests.
    pub flow: FlowConfig,
    /// A try without a reply is abandoned after this time, even if no other leader is known.
    pub try_timeout: Duration,
    /// All nodes together deliver this much to the feeds of one node without a reservation. A receiver refuses more than
    /// twice the default.
    pub max_unreserved_delivery_bytes: u64,
    /// The interval between route requests to a peer that has changes.
    pub gossip_interval: Duration,
    /// Stops this node from fetching routes, so that only redirects update its cache. It exists to measure stale
    /// caches (journal/decisions/030-routing-and-deadlines.md), and is off because such a cache depends on ancestor groups being
    /// available.
    pub is_gossip_frozen: bool,
}

impl Default for RouterConfig {
    fn default() -> Self {
        Self {
            flow: FlowConfig::default(),
            try_timeout: Duration::from_millis(2_500),
            max_unreserved_delivery_bytes: coppicedb_protocol::MAX_UNRESERVED_DELIVERY_BYTES,
            gossip_interval: Duration::from_millis(200),
            is_gossip_frozen: false,
        }
    }
}

/// The settings of flow control. A credit allows one call in flight.
#[derive(Clone, Copy, Debug)]
pub struct FlowConfig {
    /// The bound on the requests that wait or are in flight. A request counts as its encoded size plus 2 KiB.
    pub max_memory_bytes: u64,
    /// The windows that load a node shrink while its queueing delay exceeds this, and otherwise grow with the demand.
    pub target_delay: Duration,
    /// The sum of all gateways' windows for a group before its first reply.
    pub initial_credit_count: u32,
    /// The least sum of all gateways' windows for a group.
    pub min_credit_count: u32,
    /// A request is refused after this wait for credits, so the backlog of an overload outlasts it by no more.
    pub max_wait: Duration,
}

impl Default for FlowConfig {
    fn default() -> Self {
        Self {
            max_memory_bytes: 256 << 20,
            target_delay: Duration::from_millis(75),
            initial_credit_count: 512,
            min_credit_count: 64,
            max_wait: Duration::from_secs(1),
        }
    }
}

/// Identifies one transmission of a request. Sequences start at a random value, so a reply to an earlier process of
/// the same node matches nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TryId {
    pub(crate) call_index: usize,
    #[serde(with = "postcard::fixint::le")]
    pub(crate) sequence: u64,
}

impl TryId {
    /// Returns what all tries of one call have in common. A later call can have the same index.
    pub fn get_call_index(self) -> usize {
        self.call_index
    }
}

/// A position in the change log of one process's route cache. The default precedes every change.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouteCursor {
    pub(crate) log_id: u64,
    pub(crate) sequence: u64,
}

/// A message between routers. Any of them may be lost.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum RouterMessage {
    /// Asks for the routes that changed after the cursor.
    GetRoutes(RouteCursor),
    /// One page of changed routes, the cursor of its last one, and the position of the sender's map.
    Routes { routes: Vec<Route>, cursor: RouteCursor, has_more: bool, map_position: MapPosition },
    /// Asks a member of the group who leads it. Answered only if the member knows.
    GetLeader(GroupId),
    /// The answer to `GetLeader`.
    Leader(GroupId, NodeId),
    /// Precedes the reply to a try that waited this long for an item, which is no part of its round trip.
    Waited(TryId, Duration),
    /// Asks an attempt's coordinator whether it is still collecting votes. Answered only if it is.
    CheckAttempt(AttemptId),
    /// The answer to `CheckAttempt`.
    AttemptRunning(AttemptId),
    /// Tells an attempt's coordinator that one of its intents blocks an older transaction.
    Wound(AttemptId),
    /// Tells a group's leader that the attempt's ledger key is committed. It has no reply, and can wait for other
    /// traffic: recovery releases the markers that stay.
    ReleaseMarkers(GroupId, AttemptId),
    /// Asks an attempt's coordinator to send [`GroupRequest::OtherVotes`] for `keys` to the group.
    AskVotes { group_id: GroupId, attempt: AttemptId, keys: Keys },
    /// Tells an attempt's coordinator that a request at the sender waits for the commit, which otherwise waits for
    /// other traffic.
    AwaitCommit(AttemptId),
    /// Asks an attempt's coordinator to send [`GroupRequest::DelegateCommit`] for `keys` to the group. Since format
    /// version 10.
    AskDelegation { group_id: GroupId, attempt: AttemptId, keys: Keys },
}

/// What became of a request that was passed to [`Transport::send_request`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// The receiver may execute it.
    Executable,
    /// It was sent without a valid deadline. The receiver answers [`GroupError::Expired`] and never executes it.
    Expired,
    /// It was not sent, because the node's address is unknown.
    Unaddressable,
}

/// The router's access to other nodes and to local replicas.
pub trait Transport {
    /// Sends `request` to a node, which may be the local one. A client write has no effect after `deadline`, which is
    /// in the local clock. The reply is passed to [`crate::Router::handle_reply`].
    fn send_request(
        &mut self,
        node_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        deadline: MonotonicTime,
    ) -> Delivery;

    /// Like [`Self::send_request`], for a read that passes `follower_id`, which confirms the leadership of `leader_id`
    /// for it. Returns whether it was sent.
    fn send_read_through_follower(
        &mut self,
        follower_id: NodeId,
        leader_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        deadline: MonotonicTime,
    ) -> bool;

    /// Sends `message` to the router of a node, which may be the local one.
    fn send_message(&mut self, node_id: NodeId, message: RouterMessage);

    /// Makes the messages for `node_id` that wait for other traffic leave now. Commits are among them.
    fn flush_messages(&mut self, node_id: NodeId);

    /// Reports that a request to `node_id` has timed out.
    fn report_timeout(&mut self, node_id: NodeId);

    /// Returns the queueing delay of the link to `node` if it is far above that of the others, or else zero.
    fn get_slow_link_delay(&self, node: &NodeRecord) -> Duration;

    /// Returns the leader that the local replica of the group follows or is.
    fn get_local_leader(&self, group_id: GroupId) -> Option<NodeId>;
}

/// Identifies the receiver of a result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallToken {
    /// The token of [`crate::Router::submit_request`].
    Request(u64),
    /// The token of [`crate::Router::submit_call`].
    Call(u64),
}

/// What the router can use during one call.
#[allow(missing_docs)]
pub struct RouterContext<'a> {
    pub now: MonotonicTime,
    /// How long the inputs of this node wait for a turn.
    pub queueing_delay: Duration,
    /// The format version that the node may write.
    pub format_version: u32,
    pub map: &'a ClusterMap,
    pub clock: &'a mut HybridClock,
    pub transport: &'a mut dyn Transport,
}

/// The results that the router has produced, by token. The node drains them.
#[derive(Debug, Default)]
pub struct RouterOutput {
    /// Results of [`crate::Router::submit_request`].
    pub responses: Vec<(u64, ClientResult)>,
    /// Results of [`crate::Router::submit_call`].
    pub call_results: Vec<(u64, GroupResult)>,
}

/// The inclusive upper bounds of [`RouterCounters::redirect_histogram`].
pub const REDIRECT_BUCKETS: [u32; 5] = [0, 1, 2, 4, 8];

/// Counts of events since the router was created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RouterCounters {
    /// Admitted client requests by their longest chain of redirects. There is one entry for each of
    /// [`REDIRECT_BUCKETS`] and a last one for longer chains. Entries are not cumulative.
    pub redirect_histogram: [u64; REDIRECT_BUCKETS.len() + 1],
    /// The sum of the values in `redirect_histogram`.
    pub redirect_count: u64,
    /// Tries that failed for another reason than a redirect, and were sent again.
    pub retry_count: u64,
    /// Calls that the reply to an abandoned try completed.
    pub late_reply_count: u64,
    /// Reads that went to their leader through a follower.
    pub follower_read_count: u64,
    /// Those of them that were overdue, and were also sent straight to the leader.
    pub overdue_follower_read_count: u64,
    /// Attempts of read and write transactions after the first.
    pub transaction_retry_count: u64,
    /// Recoveries of in-doubt transactions that were started.
    pub recovery_count: u64,
    /// Client requests that waited for a credit.
    pub delayed_request_count: u64,
    /// Times that a window of flow control shrank.
    pub window_decrease_count: u64,
    /// Client requests that failed, by the limit that they met.
    pub refusal_counts: BTreeMap<Limit, u64>,
}

impl RouterCounters {
    /// Returns the number of client requests that failed at `limit`.
    pub fn get_refusal_count(&self, limit: Limit) -> u64 {
        self.refusal_counts.get(&limit).copied().unwrap_or(0)
    }

    /// Returns the number of client requests that failed at any limit but that for a group without a leader.
    pub fn count_shed_requests(&self) -> u64 {
        self.refusal_counts.values().sum::<u64>() - self.get_refusal_count(Limit::LeaderlessTime)
    }

    pub(crate) fn record_redirects(&mut self, redirect_count: u32) {
        self.redirect_histogram[REDIRECT_BUCKETS.partition_point(|&bound| bound < redirect_count)] += 1;
        self.redirect_count += u64::from(redirect_count);
    }
}
