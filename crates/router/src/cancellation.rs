//! Collects the no votes of one attempt, and confirms that all its votes were true at one point in time.
//!
//! Groups vote at different times, and a no vote holds no intent. Invariant: a cancellation is reported only if, at the
//! instant at which the last data vote arrived, no key of a no vote had changed and every passed condition still had
//! its intent. The token was unused at that instant or later, so it cannot have caused a reason.

use crate::operation::Step;
use coppicedb_model::WriteKind;
use coppicedb_protocol::{
    AttemptId, GroupRequest, GroupResponse, GroupResult, ItemWrite, Keys, MonotonicTime, Prepare, ReadVersion,
    WriteRejection,
};

#[derive(Default)]
pub(crate) struct Cancellation {
    /// Empty until a participant votes no, and then one entry for each write.
    pub rejections: Vec<Option<WriteRejection>>,
    /// The keys and the version of each no vote that has not been validated.
    no_votes: Vec<(Keys, ReadVersion)>,
    /// The no votes have taken read locks.
    has_read_locks: bool,
    /// A yes vote was for an action that fails on some items.
    has_conditional_yes: bool,
    /// Keys whose validation or probe is outstanding.
    pending_key_count: usize,
    has_failed_check: bool,
}

/// Returns whether the vote for `write` depends on its item.
pub(crate) fn can_fail(write: &ItemWrite) -> bool {
    write.action.condition.is_some() || matches!(write.action.kind, WriteKind::Update(_))
}

impl Cancellation {
    pub fn record_yes_vote(&mut self, prepare: &Prepare) {
        self.has_conditional_yes |= prepare.writes.iter().any(can_fail);
    }

    pub fn record_no_vote(&mut self, prepare: &Prepare, version: ReadVersion) {
        self.no_votes.push((prepare.iterate_keys().cloned().collect(), version));
        self.has_read_locks = prepare.read_lock_timeout.is_some();
    }

    /// Drops the read locks of the no votes that were not validated.
    pub fn release_read_locks(&mut self, step: &mut Step<'_>, priority: AttemptId) {
        for (keys, version) in self.no_votes.drain(..).filter(|_| self.has_read_locks) {
            step.send_detached(Some(version.group_id), GroupRequest::Validate { keys, version, priority });
        }
    }

    /// Returns whether the reasons depend on the items of more than one group.
    pub fn spans_groups(&self) -> bool {
        self.no_votes.len() > 1 || self.has_conditional_yes
    }

    /// Starts the checks, after the last vote. `held_keys` must still have their intents.
    pub fn start_checks(
        &mut self,
        step: &mut Step<'_>,
        (attempt, priority): (AttemptId, AttemptId),
        held_keys: Keys,
        deadline: MonotonicTime,
    ) {
        if !self.spans_groups() {
            self.release_read_locks(step, priority);
        }
        for (keys, version) in self.no_votes.drain(..) {
            self.pending_key_count += keys.len();
            step.call_group(version.group_id, GroupRequest::Validate { keys, version, priority }, deadline);
        }
        if !held_keys.is_empty() {
            self.pending_key_count += held_keys.len();
            step.call_owners(GroupRequest::Probe { attempt, keys: held_keys }, None, deadline);
        }
    }

    /// Receives the result of the validation or the probe of `keys`.
    pub fn record_check(&mut self, keys: &Keys, result: &GroupResult) {
        self.pending_key_count -= keys.len();
        self.has_failed_check |= !matches!(result, Ok(GroupResponse::Validated(true) | GroupResponse::Probed(Some(_))));
    }

    /// Returns whether the reasons are confirmed, or `None` while a check is outstanding.
    pub fn get_check_result(&self) -> Option<bool> {
        (self.pending_key_count == 0).then_some(!self.has_failed_check)
    }
}
