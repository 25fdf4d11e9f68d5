//! Runs admin requests as rounds of calls to many nodes or groups.
//!
//! Invariant: every round calls each of its targets, and ends. Each call has a timeout, and a call without a reply only
//! makes the task's answer partial.

use super::Agent;
use super::operations::{Operation, Step};
use crate::messages::{Answer, PeerMessage, Query};
use crate::{AdminError, AdminRequest, AgentOutput};
use coppicedb_protocol::{GroupId, GroupRequest, GroupResponse, MonotonicTime, PeerAddress};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

const MAX_TASK_COUNT: usize = 256;
const INITIAL_CALLS_IN_FLIGHT: usize = 64;
/// Each call without a reply allows this many more, so that a round over N silent nodes takes O(log N) timeouts.
const ADDED_CALLS_PER_FAILURE: usize = 3;
const NODE_TIMEOUT: Duration = Duration::from_secs(1);
/// Long enough for an election after a silent failure.
pub(super) const GROUP_TIMEOUT: Duration = Duration::from_secs(3);
const CONNECTION_TIMEOUT_PER_NODE: Duration = Duration::from_millis(5);

#[expect(clippy::large_enum_variant, reason = "an agent has few calls at a time")]
pub(super) enum Target {
    Node(PeerAddress, Query),
    Group(GroupId, GroupRequest),
}

pub(super) enum Reply {
    Node(Answer),
    Group(GroupResponse),
}

struct Task {
    operation: Operation,
    queued_targets: VecDeque<Target>,
    call_count: usize,
    max_call_count: usize,
    /// The end of a wait between two rounds.
    resumes_at: Option<MonotonicTime>,
}

struct Call {
    request_id: u64,
    target: Target,
    expires_at: MonotonicTime,
    /// Whether the call only reads, and has not yet been sent again after a lost connection.
    can_resend: bool,
}

#[derive(Default)]
pub(super) struct Tasks {
    by_request_id: BTreeMap<u64, Task>,
    calls: BTreeMap<u64, Call>,
}

impl Tasks {
    pub fn get_next_timer(&self) -> Option<MonotonicTime> {
        let resume_times = self.by_request_id.values().filter_map(|task| task.resumes_at);
        resume_times.chain(self.calls.values().map(|call| call.expires_at)).min()
    }
}

impl Agent {
    /// Starts `request`. It gets exactly one [`AgentOutput::AdminResponse`]. `request_id` is unique among the requests
    /// in progress.
    pub fn handle_admin_request(&mut self, now: MonotonicTime, request_id: u64, request: AdminRequest) {
        if request != AdminRequest::Health && !self.is_controller_reachable(now) {
            self.observe_own_addresses(now);
        }
        let step = if request != AdminRequest::Health && self.tasks.by_request_id.len() >= MAX_TASK_COUNT {
            Err(AdminError::Unavailable(format!("the limit of {MAX_TASK_COUNT} concurrent admin requests is reached")))
        } else {
            self.start_operation(now, request)
        };
        self.apply_step(now, request_id, step);
    }

    /// Notes that the connection to `address` has failed, so that admin requests need not wait for a timeout.
    ///
    /// The peer can have closed an idle connection during a partition, so a query that only reads is sent once more.
    pub fn handle_peer_unreachable(&mut self, now: MonotonicTime, address: &str) {
        self.replacement_check.stop_awaiting_address(address);
        let mut resent_calls = Vec::new();
        let mut failed_call_ids = Vec::new();
        for (&call_id, call) in &mut self.tasks.calls {
            match &call.target {
                Target::Node(target, query) if **target == *address => match std::mem::take(&mut call.can_resend) {
                    true => resent_calls.push((call_id, target.clone(), query.clone())),
                    false => failed_call_ids.push(call_id),
                },
                _ => {}
            }
        }
        for (call_id, target, query) in resent_calls {
            self.send_message(target, PeerMessage::Query { call_id, query });
        }
        for call_id in failed_call_ids {
            self.finish_call(now, call_id, None);
        }
    }

    fn fail_expired_calls(&mut self, now: MonotonicTime) {
        let expired_calls = self.tasks.calls.iter().filter(|(_, call)| now >= call.expires_at);
        for call_id in expired_calls.map(|(&call_id, _)| call_id).collect::<Vec<_>>() {
            self.finish_call(now, call_id, None);
        }
    }

    pub(super) fn run_task_timers(&mut self, now: MonotonicTime) {
        for call in self.tasks.calls.values().filter(|call| now >= call.expires_at) {
            if let Target::Node(address, _) = &call.target {
                self.outputs.push(AgentOutput::SuspectPath(address.clone()));
            }
        }
        self.fail_expired_calls(now);
        let tasks = self.tasks.by_request_id.iter().filter(|(_, task)| task.resumes_at.is_some_and(|time| now >= time));
        for request_id in tasks.map(|(&request_id, _)| request_id).collect::<Vec<_>>() {
            self.run_task(now, request_id);
        }
    }

    pub(super) fn finish_call(&mut self, now: MonotonicTime, call_id: u64, reply: Option<Reply>) {
        let Some(call) = self.tasks.calls.remove(&call_id) else { return };
        let Some(task) = self.tasks.by_request_id.get_mut(&call.request_id) else { return };
        task.call_count -= 1;
        match reply {
            Some(reply) => task.operation.add_reply(now, &call.target, reply),
            None => task.max_call_count += ADDED_CALLS_PER_FAILURE,
        }
        self.run_task(now, call.request_id);
    }

    fn apply_step(&mut self, now: MonotonicTime, request_id: u64, step: Result<Step, AdminError>) {
        let (operation, targets, resumes_at) = match step {
            Ok(Step::Call(operation, targets)) => (operation, targets, None),
            Ok(Step::Wait(operation, resumes_at)) => (operation, Vec::new(), Some(resumes_at)),
            Ok(Step::Done(response)) => {
                return self.outputs.push(AgentOutput::AdminResponse { request_id, result: Ok(response) });
            }
            Err(error) => return self.outputs.push(AgentOutput::AdminResponse { request_id, result: Err(error) }),
        };
        let queued_targets = targets.into();
        let task =
            Task { operation, queued_targets, call_count: 0, max_call_count: INITIAL_CALLS_IN_FLIGHT, resumes_at };
        self.tasks.by_request_id.insert(request_id, task);
        if resumes_at.is_none() {
            self.run_task(now, request_id);
        }
    }

    /// Starts queued calls, or takes the next step if the round is over.
    fn run_task(&mut self, now: MonotonicTime, request_id: u64) {
        let Some(mut task) = self.tasks.by_request_id.remove(&request_id) else { return };
        while task.call_count < task.max_call_count
            && let Some(target) = task.queued_targets.pop_front()
        {
            task.call_count += 1;
            self.start_call(now, request_id, target);
        }
        if task.call_count > 0 {
            self.tasks.by_request_id.insert(request_id, task);
        } else {
            let step = self.advance_operation(now, task.operation);
            self.apply_step(now, request_id, step);
        }
    }

    fn start_call(&mut self, now: MonotonicTime, request_id: u64, target: Target) {
        let call_id = self.allocate_call_id();
        // On a large cluster most calls need a new connection, whose first packet can take seconds.
        let connection_timeout = CONNECTION_TIMEOUT_PER_NODE * self.get_map().nodes.len() as u32;
        let timeout = match &target {
            Target::Node(address, query) => {
                self.send_message(address.clone(), PeerMessage::Query { call_id, query: query.clone() });
                NODE_TIMEOUT + connection_timeout
            }
            Target::Group(group_id, request) => {
                let timeout = GROUP_TIMEOUT + connection_timeout;
                self.outputs.push(AgentOutput::Call {
                    call_id,
                    group_id: *group_id,
                    request: request.clone(),
                    timeout,
                });
                timeout
            }
        };
        let can_resend = matches!(target, Target::Node(_, Query::Describe | Query::DescribeSurvivors));
        self.tasks.calls.insert(call_id, Call { request_id, target, expires_at: now + timeout, can_resend });
    }
}
