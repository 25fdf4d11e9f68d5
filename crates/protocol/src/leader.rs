//! The interface between a node and the logic that runs on a group's leader: partitions, or the controller.
//!
//! The logic is created from the store when a leader has applied every earlier term's entries, and is dropped when
//! leadership ends. It performs no I/O and reads no clock.

use crate::{
    AttemptId, Barrier, ClusterMap, GroupId, GroupRequest, GroupResult, GroupStore, HybridClock, Keys, MonotonicTime,
    PartitionCounters, Route,
};
use coppicedb_budget::Budget;
use coppicedb_model::Key;
use std::time::Duration;

/// Identifies a request that awaits its reply. The node assigns it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RequestId(pub u64);

/// Something that a leader asks its node to do.
#[derive(Debug)]
#[allow(missing_docs)]
pub enum LeaderOutput {
    /// Answers a request. If leadership ends before the barrier is passed, the node answers [`GroupError::Unknown`].
    Reply { request_id: RequestId, result: GroupResult },
    /// Sends an idempotent request to the leader of `group_id`. The node retries it for a few seconds, and passes the
    /// result to [`GroupLeader::handle_call_result`] exactly once if this leadership still lasts.
    Call { call_id: u64, group_id: GroupId, request: GroupRequest },
    /// Like [`Self::Call`], to the owner of the request's key.
    CallOwner { call_id: u64, request: GroupRequest },
    /// Resolves an attempt that has held intents or outcome markers on `keys` for too long, unless its coordinator is
    /// still collecting votes. Repeated while they remain. The attempt started at least `min_age` ago.
    Recover { attempt: AttemptId, ledger_key: Key, keys: Keys, min_age: Duration },
    /// Tells the coordinator of an attempt that its intent blocks an older transaction.
    Wound(AttemptId),
    /// Tells the coordinator of an attempt that a request waits for its intent, so that it does not delay the commit.
    AwaitCommit(AttemptId),
    /// Asks the coordinator of an attempt, whose prepare of `keys` is queued, for [`GroupRequest::OtherVotes`].
    AskVotes { attempt: AttemptId, keys: Keys },
    /// Asks the coordinator of an attempt, whose prepare of `keys` is queued, for [`GroupRequest::DelegateCommit`].
    AskDelegation { attempt: AttemptId, keys: Keys },
    /// Adds a route to the node's cache, from where it spreads.
    PublishRoute(Route),
    /// Calls [`GroupLeader::resume_request`], if this leadership still lasts.
    Resume(RequestId),
}

/// Looks up the owner of a key in a route cache.
pub trait RouteSource {
    /// Returns the group that is believed to own `key`.
    fn find_group(&self, key: &[u8]) -> Option<GroupId>;

    /// Returns the cached route of `key`, with which a redirect can skip the groups that the key has left since.
    fn find_route(&self, _key: &[u8]) -> Option<Route> {
        None
    }
}

/// What a leader can use during one call.
#[allow(missing_docs)]
pub struct LeaderContext<'a> {
    pub store: &'a mut dyn GroupStore,
    pub clock: &'a mut HybridClock,
    pub now: MonotonicTime,
    pub map: &'a ClusterMap,
    pub routes: &'a dyn RouteSource,
    pub rng: &'a mut fastrand::Rng,
    pub counters: &'a mut PartitionCounters,
    /// Whether the node's disk is full or backlogged, so that bulk writes must wait.
    pub is_storage_saturated: bool,
    /// The active format version, which decides what the leader may log and send.
    pub format_version: u32,
    /// How long the node's inputs wait for a turn.
    pub queueing_delay: std::time::Duration,
    /// Paces the background work of the node's process.
    pub budget: &'a Budget,
    /// Each output is executed once its barrier is passed, in any order.
    pub outputs: &'a mut Vec<(Barrier, LeaderOutput)>,
}

impl LeaderContext<'_> {
    /// Returns whether background deletions, and the small writes that they depend on, may run. A full disk needs them.
    pub fn can_free_space(&self) -> bool {
        !self.is_storage_saturated || self.store.is_disk_full()
    }

    /// Answers `request_id` once every write so far is committed and leadership is confirmed.
    pub fn reply_durably(&mut self, request_id: RequestId, result: GroupResult) {
        let barrier = Barrier::confirm_after(self.store.get_write_index());
        self.outputs.push((barrier, LeaderOutput::Reply { request_id, result }));
    }

    /// Answers `request_id` at once, with a result that does not depend on uncommitted state or on leadership.
    pub fn reply_now(&mut self, request_id: RequestId, result: GroupResult) {
        self.emit_now(LeaderOutput::Reply { request_id, result });
    }

    /// Executes `output` without a barrier.
    pub fn emit_now(&mut self, output: LeaderOutput) {
        self.outputs.push((Barrier::default(), output));
    }

    /// Executes `output` once every write so far is committed.
    pub fn emit_durably(&mut self, output: LeaderOutput) {
        self.outputs.push((Barrier::commit_through(self.store.get_write_index()), output));
    }
}

/// The logic of a group's leader.
pub trait GroupLeader {
    /// Executes or queues `request`. It gets exactly one reply, and has no effect after `deadline`.
    fn handle_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        request: GroupRequest,
        deadline: MonotonicTime,
    );

    /// Receives the result of a [`LeaderOutput::Call`].
    fn handle_call_result(&mut self, context: &mut LeaderContext<'_>, call_id: u64, result: GroupResult);

    /// Continues the request that has waited for the barrier of a [`LeaderOutput::Resume`].
    fn resume_request(&mut self, _context: &mut LeaderContext<'_>, _request_id: RequestId) {}

    /// Notes that the prefetch for `request_id` has finished. The request id may have been answered and reused since.
    fn handle_prefetch(&mut self, _context: &mut LeaderContext<'_>, _request_id: RequestId) {}

    /// Like [`Self::handle_prefetch`], for a prefetch of a client's request that has waited too long to be executed.
    fn handle_expired_prefetch(&mut self, _context: &mut LeaderContext<'_>, _request_id: RequestId) {}

    /// Runs timers and background work.
    fn handle_tick(&mut self, context: &mut LeaderContext<'_>);

    /// Returns the time at which [`Self::handle_tick`] is due. Any other call can make it earlier.
    fn get_next_tick(&self) -> MonotonicTime;

    /// Ends the leadership, and returns the requests that were queued and never executed.
    fn take_queued_request_ids(&mut self) -> Vec<RequestId>;
}
