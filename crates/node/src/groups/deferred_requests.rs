//! Divides the clients' requests that arrive together over several turns.
//!
//! The gateways of a large cluster send in waves. One turn for all of them would outlast the election timeout, and the
//! replies would report the delay of the idle time before it. See `journal/decisions/940-rounds-of-a-viral-range.md`.
//!
//! Invariants: Raft, commits, migrations and the controller's commands never wait here. No request is executed after it
//! has waited for [`MAX_LEADER_WAIT`], since its gateway is about to abandon it.

use super::IncomingRequest;
use coppicedb_partition::TurnLimit;
use coppicedb_protocol::{ClusterMap, GroupId, MAX_LEADER_WAIT, MonotonicTime};
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct DeferredRequests {
    limit: TurnLimit,
    /// With the time of their arrival, oldest first.
    requests: VecDeque<(MonotonicTime, GroupId, IncomingRequest)>,
    turn_request_count: usize,
}

impl DeferredRequests {
    pub fn new(limit: TurnLimit) -> Self {
        Self { limit, requests: VecDeque::new(), turn_request_count: 0 }
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Returns `incoming` if this turn executes it, and otherwise keeps it.
    pub fn admit_request(
        &mut self,
        map: &ClusterMap,
        group_id: GroupId,
        incoming: IncomingRequest,
        now: MonotonicTime,
    ) -> Option<IncomingRequest> {
        if map.nodes.len() < self.limit.min_node_count || !incoming.request.is_client_request() {
            return Some(incoming);
        }
        if self.is_empty() && self.turn_request_count < self.limit.max_request_count {
            self.turn_request_count += 1;
            return Some(incoming);
        }
        self.requests.push_back((now, group_id, incoming));
        None
    }

    /// Returns a request that the caller must refuse. It does not count towards the limit of the turn.
    pub fn pop_overdue_request(&mut self, now: MonotonicTime) -> Option<(GroupId, IncomingRequest)> {
        let is_overdue = |(arrived_at, ..): &mut (MonotonicTime, _, _)| now - *arrived_at >= MAX_LEADER_WAIT;
        self.requests.pop_front_if(is_overdue).map(|(_, group_id, incoming)| (group_id, incoming))
    }

    /// Returns the oldest request, unless this turn has reached its limit.
    pub fn pop_request(&mut self) -> Option<(GroupId, IncomingRequest)> {
        let (_, group_id, incoming) =
            self.requests.pop_front_if(|_| self.turn_request_count < self.limit.max_request_count)?;
        self.turn_request_count += 1;
        Some((group_id, incoming))
    }

    /// Returns how long the oldest request has waited, or zero if there is none.
    pub fn measure_delay(&self, now: MonotonicTime) -> Duration {
        self.requests.front().map_or(Duration::ZERO, |&(arrived_at, ..)| now - arrived_at)
    }

    pub fn finish_turn(&mut self) {
        self.turn_request_count = 0;
    }
}
