//! The interface between the router and the state machines of requests that need several calls.
//!
//! Invariant: an operation receives only the results of calls that it started in its current phase, and a call of an
//! earlier phase is never sent again. A prepare that waits for a retry is therefore canceled with its attempt.

use crate::addressing::{Resolver, Target};
use crate::calls::{Calls, Owner};
use crate::coordinator::Coordinator;
use crate::read::ReadTransaction;
use crate::resolution::Resolution;
use crate::revocation::Revocation;
use crate::scan::Scan;
use coppicedb_model::Key;
use coppicedb_protocol::{
    AttemptId, ClientError, ClientResult, ClusterMap, FailureCause, GroupError, GroupId, GroupRequest, HybridClock,
    Keys, MonotonicTime, NodeId, Timestamp,
};
use std::time::Duration;

/// How long a step that no client waits for is retried. Recovery repeats whatever is left undone, from its first step.
pub(crate) const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(15);
/// Bounds the time for which the read locks of a failed gateway block writers.
const MAX_READ_LOCK_TIMEOUT: Duration = Duration::from_secs(2);

#[allow(clippy::large_enum_variant, reason = "a box would cost each transaction an allocation")]
pub(crate) enum Operation {
    Read(ReadTransaction),
    Scan(Scan),
    Transaction(Coordinator),
    Resolution(Resolution),
    Revocation(Revocation),
}

impl Operation {
    /// Returns the attempt for which a coordinator collects votes.
    pub fn get_running_attempt(&self) -> Option<AttemptId> {
        if let Self::Transaction(coordinator) = self { Some(coordinator.get_attempt()) } else { None }
    }
}

/// What happens to an operation after a step.
#[must_use]
pub(crate) enum Transition {
    Continue,
    /// Answers the client and ends.
    Respond(ClientResult),
    /// Answers the client that the transaction committed at the timestamp, and finishes it in the background.
    Commit(Timestamp, Resolution),
    /// Answers the client that the outcome is unknown, and revokes the attempt in the background.
    Revoke(Revocation),
    /// Ends the resolution of an attempt whose ledger key is committed, and tells the owners of these data keys.
    ReleaseMarkers(Keys),
    /// Ends without an answer.
    Finish,
}

/// What an operation can do in one step.
pub(crate) struct Step<'a> {
    pub now: MonotonicTime,
    pub node_id: NodeId,
    pub map: &'a ClusterMap,
    pub clock: &'a mut HybridClock,
    pub calls: &'a mut Calls,
    pub index: usize,
    pub phase: &'a mut u64,
    pub last_phase: &'a mut u64,
    pub retry_count: &'a mut u64,
    /// The memory that is charged for the items which the operation has received.
    pub result_bytes: &'a mut u64,
}

impl Step<'_> {
    pub fn issue_attempt_id(&mut self) -> AttemptId {
        AttemptId { time: self.clock.issue_timestamp(), node_id: self.node_id }
    }

    /// Abandons the calls that were started so far.
    pub fn start_phase(&mut self) {
        *self.last_phase += 1;
        *self.phase = *self.last_phase;
    }

    /// Releases the charge of the items that were received so far. The caller has dropped them.
    pub fn release_results(&mut self) {
        self.calls.flow.release_result(std::mem::take(self.result_bytes));
    }

    /// Returns the timeout for the read locks of a retry. The failed tries since `started_at` took two rounds each, and
    /// a lock must last for one, so the timeout follows the round trip and the waits in other groups.
    pub fn choose_read_lock_timeout(&self, started_at: MonotonicTime) -> Duration {
        (self.now - started_at).min(MAX_READ_LOCK_TIMEOUT)
    }

    /// Returns one of `keys` whose group is known to lack a quorum.
    pub fn find_unavailable_key<'k>(&self, mut keys: impl Iterator<Item = &'k Key>) -> Option<&'k Key> {
        let Calls { routes, outages, .. } = &*self.calls;
        if outages.is_empty() {
            return None;
        }
        let resolver = Resolver { routes, map: self.map };
        keys.find(|key| matches!(resolver.resolve_client_key(key), Target::Group(id) if outages.lacks_quorum(id)))
    }

    /// Sends `request` to the owners of its keys, after a backoff of about 2^`backoff_exponent` milliseconds.
    pub fn call_owners(&mut self, request: GroupRequest, backoff_exponent: Option<u32>, deadline: MonotonicTime) {
        let start_at = backoff_exponent.map(|exponent| self.now + self.calls.choose_backoff(exponent));
        self.calls.start_call(self.get_owner(), None, request, start_at, deadline);
    }

    pub fn call_group(&mut self, group_id: GroupId, request: GroupRequest, deadline: MonotonicTime) {
        self.calls.start_call(self.get_owner(), Some(group_id), request, None, deadline);
    }

    /// Releases `keys` in the background.
    pub fn release_keys(&mut self, attempt: AttemptId, keys: Keys) {
        self.send_detached(None, GroupRequest::Release { attempt, keys });
    }

    /// Sends `request` to `group_id` or else to the owners of its keys, and ignores the result.
    pub fn send_detached(&mut self, group_id: Option<GroupId>, request: GroupRequest) {
        self.calls.start_call(Owner::Detached, group_id, request, None, self.now + BACKGROUND_TIMEOUT);
    }

    fn get_owner(&self) -> Owner {
        Owner::Operation { index: self.index, phase: *self.phase }
    }
}

/// Returns the client's error for a request that was not applied because of `error`. If `has_earlier_try`, another try
/// of the same SDK call may have been applied.
pub(crate) fn convert_error(error: &GroupError, has_earlier_try: bool) -> ClientError {
    let create_error = if has_earlier_try { ClientError::Unknown } else { ClientError::Refused };
    let reason = match error {
        GroupError::TableDropped => return ClientError::TableDropped,
        GroupError::NotLeader { .. } => "no leader of a replica group was reachable before the deadline",
        GroupError::Redirect(_) => "a key range was migrating until the deadline",
        GroupError::Expired => "the deadline passed without an answer from a replica group",
        GroupError::Unknown => "a replica group gave no result, as after a timeout or the deletion of a table",
        GroupError::Overloaded(overload) => return create_error(FailureCause::Overload(*overload)),
        GroupError::NotReady => "the leader of a replica group is waiting for the cluster map",
        GroupError::DiskFull => "a disk is full that the replica group needs for its majority",
        GroupError::ItemLost => "an item is damaged on every replica; see `coppice admin recover-group`",
        GroupError::Contended => "other transactions held an item until the deadline",
    };
    create_error(reason.into())
}
