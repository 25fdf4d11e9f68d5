//! Bounds the tries with which one node finishes overdue transactions in one group (journal/decisions/474-recovery-storms.md).
//!
//! Every leader that holds an overdue intent asks the same groups. Without a bound, a group that has fallen behind
//! gets more tries than it can answer before they time out, and never catches up.

use coppicedb_protocol::{GroupId, GroupRequest, MonotonicTime};
use std::collections::{BTreeMap, VecDeque};

/// Returns whether a try of `request` waits for its turn. Any other has a client, or follows an answer of its
/// transaction's groups, so it cannot outpace them.
pub(crate) fn is_recovery_try(request: &GroupRequest, is_first_try: bool) -> bool {
    match request {
        GroupRequest::Decide { proposal: None, .. } | GroupRequest::Probe { .. } => true,
        GroupRequest::Commit { .. } | GroupRequest::Release { .. } | GroupRequest::Revoke { .. } => !is_first_try,
        _ => false,
    }
}

#[derive(Default)]
pub(crate) struct RecoveryQueue {
    /// The recovery tries in flight.
    try_counts: BTreeMap<GroupId, u32>,
    /// The index of each waiting call, and when it was enqueued. No queue is empty.
    queues: BTreeMap<GroupId, VecDeque<(usize, MonotonicTime)>>,
}

impl RecoveryQueue {
    pub fn get_try_count(&self, group_id: GroupId) -> u32 {
        self.try_counts.get(&group_id).copied().unwrap_or(0)
    }

    pub fn add_try(&mut self, group_id: GroupId) {
        *self.try_counts.entry(group_id).or_default() += 1;
    }

    pub fn remove_try(&mut self, group_id: GroupId) {
        *self.try_counts.get_mut(&group_id).expect("the try was added") -= 1;
    }

    pub fn push_call(&mut self, group_id: GroupId, index: usize, now: MonotonicTime) {
        self.queues.entry(group_id).or_default().push_back((index, now));
    }

    /// Removes the oldest call of a group for which `has_credit(group_id, try_count)` is true.
    pub fn pop_call(&mut self, has_credit: impl Fn(GroupId, u32) -> bool) -> Option<(usize, MonotonicTime)> {
        let group_id = *self.queues.keys().find(|&&id| has_credit(id, self.get_try_count(id)))?;
        let queue = self.queues.get_mut(&group_id)?;
        let call = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&group_id);
        }
        call
    }
}
