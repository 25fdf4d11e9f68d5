//! Runs one call of a leader's state machine, and releases each of its outputs when its barrier passes.

use super::barriers::{BarrierQueues, WaitKind};
use super::context::{GroupContext, Requester};
use super::returned_items::ReturnedItemBudget;
use crate::message::Message;
use coppicedb_protocol::{
    Barrier, GroupError, GroupId, GroupResult, GroupStore, LeaderContext, LeaderOutput, LogIndex, MonotonicTime,
    PartitionCounters, RequestId, Term,
};
use coppicedb_router::RouterMessage;
use slab::Slab;
use std::collections::VecDeque;
use std::mem;
use std::time::Duration;

/// A shorter wait for an item is too small a part of the timeouts that follow the round trip to be worth a message.
const MIN_REPORTED_WAIT: Duration = Duration::from_millis(20);

/// One Raft term in which this node leads one group.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct LeadershipId {
    pub group_id: GroupId,
    pub term: Term,
}

/// A request that the state machine has not answered.
pub(super) struct OpenRequest {
    pub requester: Requester,
    pub started_at: MonotonicTime,
    pub is_read: bool,
    /// The read arrived with a valid `TermConfirmation`, so its barrier needs no confirmation round.
    pub is_confirmed: bool,
}

/// An output that waits for its barrier. A reply has its requester, so that sending it needs no random access.
enum PendingOutput {
    Reply {
        requester: Requester,
        result: GroupResult,
        /// The gateway has a copy, which it releases once it has synced this entry.
        delegated_index: Option<LogIndex>,
    },
    Other(LeaderOutput),
}

/// The open requests of one leadership, and its outputs that wait for their barriers.
pub(super) struct PendingOutputs {
    id: LeadershipId,
    /// Indexed by the upper half of a [`RequestId`].
    open_requests: Slab<OpenRequest>,
    /// The lower half of the latest id. The prefetch of an answered request must not end the wait of a later one.
    request_ordinal: u32,
    barriers: BarrierQueues<PendingOutput>,
    /// The first entry whose replies [`Self::delegate_replies`] has not visited.
    next_delegated_index: LogIndex,
}

impl PendingOutputs {
    pub fn new(id: LeadershipId) -> Self {
        Self {
            id,
            open_requests: Slab::new(),
            request_ordinal: 0,
            barriers: BarrierQueues::new(),
            next_delegated_index: 0,
        }
    }

    pub fn get_leadership_id(&self) -> LeadershipId {
        self.id
    }

    pub fn add_request(&mut self, request: OpenRequest) -> RequestId {
        self.request_ordinal = self.request_ordinal.wrapping_add(1);
        RequestId((self.open_requests.insert(request) as u64) << u32::BITS | u64::from(self.request_ordinal))
    }

    fn take_request(&mut self, request_id: RequestId) -> OpenRequest {
        self.open_requests.try_remove((request_id.0 >> u32::BITS) as usize).expect("a request gets only one reply")
    }

    /// Offers the replies whose entries this node has synced since the last call to their gateways.
    pub fn delegate_replies(&mut self, context: &mut GroupContext<'_>, counters: &mut PartitionCounters) {
        let end_index = context.host.get_synced_index(self.id.group_id) + 1;
        let start_index = mem::replace(&mut self.next_delegated_index, end_index);
        for (index, token, output) in self.barriers.iterate_commits(start_index..end_index) {
            if let PendingOutput::Reply { requester, result, delegated_index } = output
                && context.delegate_reply(*requester, *token, result)
            {
                *delegated_index = Some(*index);
                counters.delegated_reply_count += 1;
            }
        }
    }
}

/// The state that all leaders of the node share.
pub(super) struct LeaderExecutor {
    pub counters: PartitionCounters,
    pub returned_items: ReturnedItemBudget,
    rng: fastrand::Rng,
    /// The outputs of the current call. It is empty between calls.
    outputs: Vec<(Barrier, LeaderOutput)>,
    /// Outputs other than replies whose barriers have passed.
    released_outputs: VecDeque<(LeadershipId, LeaderOutput)>,
}

impl LeaderExecutor {
    pub fn new(memory_bytes: u64, rng: fastrand::Rng) -> Self {
        Self {
            counters: PartitionCounters::default(),
            returned_items: ReturnedItemBudget::new(memory_bytes),
            rng,
            outputs: Vec::new(),
            released_outputs: VecDeque::new(),
        }
    }

    pub fn pop_released_output(&mut self) -> Option<(LeadershipId, LeaderOutput)> {
        self.released_outputs.pop_front()
    }

    /// Runs `action` on the group's store, and registers its outputs. Returns `None` if the leadership has ended.
    pub fn run_state_machine<T>(
        &mut self,
        context: &mut GroupContext<'_>,
        pending: &mut PendingOutputs,
        action: impl FnOnce(&mut LeaderContext<'_>) -> T,
    ) -> Option<T> {
        let LeadershipId { group_id, term } = pending.id;
        let is_storage_saturated =
            context.host.lacks_space(group_id) || context.host.get_storage().get_health().is_backlogged;
        let format_version = context.host.get_storage().get_format_versions().active;
        let mut store = context.host.get_leader_store(group_id).filter(|store| store.get_term() == term)?;
        let value = action(&mut LeaderContext {
            store: &mut store,
            clock: context.clock,
            now: context.now,
            map: context.map,
            routes: context.routes,
            rng: &mut self.rng,
            counters: &mut self.counters,
            is_storage_saturated,
            format_version,
            queueing_delay: context.peers.queueing_delay.get_delay(),
            budget: &context.peers.budget.budget,
            outputs: &mut self.outputs,
        });
        if store.has_failed() {
            self.outputs.clear();
            context.host.abandon_leadership(group_id);
            return None;
        }
        let commit_index = store.get_commit_index();
        let mut outputs = mem::take(&mut self.outputs);
        for (mut barrier, output) in outputs.drain(..) {
            let mut kind = WaitKind::Commit;
            let output = if let LeaderOutput::Reply { request_id, result } = output {
                let OpenRequest { requester, started_at, is_read, is_confirmed } = pending.take_request(request_id);
                if is_read {
                    barrier.needs_confirmation &= !is_confirmed;
                    kind = WaitKind::ReadDependency;
                }
                if context.now - started_at >= MIN_REPORTED_WAIT && group_id != GroupId::CONTROLLER {
                    let message = RouterMessage::Waited(requester.try_id, context.now - started_at);
                    context.peers.send_message(requester.node_id, Message::Router(message));
                }
                PendingOutput::Reply {
                    requester,
                    result: self.returned_items.charge_reply(group_id, result),
                    delegated_index: None,
                }
            } else {
                PendingOutput::Other(output)
            };
            if barrier.index <= commit_index {
                kind = WaitKind::Confirmation;
            }
            let token = (barrier.index > commit_index || barrier.needs_confirmation)
                .then(|| context.host.register_barrier(group_id, barrier))
                .filter(|&token| !context.host.is_barrier_passed(group_id, token));
            match token {
                Some(token) => pending.barriers.push_output(kind, barrier.index, token, output),
                None => self.execute_output(context, pending.id, output),
            }
        }
        self.outputs = outputs;
        Some(value)
    }

    /// Executes the outputs of `pending` whose barriers have passed.
    pub fn release_outputs(&mut self, context: &mut GroupContext<'_>, pending: &mut PendingOutputs) {
        let group_id = pending.id.group_id;
        while let Some(output) =
            pending.barriers.pop_passed_output(|token| context.host.is_barrier_passed(group_id, token))
        {
            self.execute_output(context, pending.id, output);
        }
    }

    /// Answers every open request of a leadership that has ended. `unexecuted_ids` were queued and never executed.
    pub fn finish_leadership(
        &mut self,
        context: &mut GroupContext<'_>,
        mut pending: PendingOutputs,
        unexecuted_ids: Vec<RequestId>,
    ) {
        let group_id = pending.id.group_id;
        for (token, output) in mem::replace(&mut pending.barriers, BarrierQueues::new()).into_outputs() {
            if context.host.is_barrier_passed(group_id, token) {
                self.execute_output(context, pending.id, output);
            } else if let PendingOutput::Reply { requester, result, .. } = output {
                self.returned_items.release_reply(&result);
                context.send_reply(requester, Err(GroupError::Unknown));
            }
        }
        for request_id in unexecuted_ids {
            let requester = pending.take_request(request_id).requester;
            context.send_reply(requester, Err(context.create_not_leader_error(group_id)));
        }
        for request in pending.open_requests.drain() {
            context.send_reply(request.requester, Err(GroupError::Unknown));
        }
    }

    fn execute_output(&mut self, context: &mut GroupContext<'_>, id: LeadershipId, output: PendingOutput) {
        if let PendingOutput::Reply { result, .. } = &output {
            self.returned_items.release_reply(result);
        }
        match output {
            PendingOutput::Reply { requester, delegated_index: Some(index), .. }
                if context.host.is_acknowledged_by(id.group_id, requester.node_id, index) => {}
            PendingOutput::Reply { requester, result, .. } => context.send_reply(requester, result),
            PendingOutput::Other(output) => self.released_outputs.push_back((id, output)),
        }
    }
}
