//! Unlocks the items of an attempt that has lost a vote and got no verdict, after its client has been answered.
//!
//! A group keeps the intents that a probe has seen. Invariant: those are released only after another group has answered
//! that no later probe of its keys can succeed. No recoverer has then had, or will have, a yes for every data key,
//! unless the attempt has already committed on all of them.

use crate::operation::{BACKGROUND_TIMEOUT, Step, Transition};
use coppicedb_protocol::{AttemptId, GroupRequest, GroupResponse, GroupResult, Keys};

pub(crate) struct Revocation {
    attempt: AttemptId,
    /// The data keys whose result is outstanding.
    pending_key_count: usize,
    /// The keys whose groups may have kept their intents, and have not been sent a release.
    kept_keys: Keys,
    is_commit_excluded: bool,
}

impl Revocation {
    /// Revokes the intents of `attempt` on `keys`, which are all its data keys and not empty.
    pub fn start(step: &mut Step<'_>, attempt: AttemptId, keys: Keys) -> Self {
        let pending_key_count = keys.len();
        step.start_phase();
        step.call_owners(GroupRequest::Revoke { attempt, keys }, None, step.now + BACKGROUND_TIMEOUT);
        Self { attempt, pending_key_count, kept_keys: Keys::new(), is_commit_excluded: false }
    }

    pub fn handle_result(&mut self, step: &mut Step<'_>, request: GroupRequest, result: GroupResult) -> Transition {
        let GroupRequest::Revoke { keys, .. } = request else { unreachable!("a revocation sends no other request") };
        self.pending_key_count -= keys.len();
        match result {
            Ok(GroupResponse::Probed(None)) => self.is_commit_excluded = true,
            Ok(_) => self.kept_keys.extend(keys),
            Err(_) => {}
        }
        if self.is_commit_excluded && !self.kept_keys.is_empty() {
            step.release_keys(self.attempt, std::mem::take(&mut self.kept_keys));
        }
        if self.pending_key_count == 0 { Transition::Finish } else { Transition::Continue }
    }
}
