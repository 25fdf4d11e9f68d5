//! The overdue attempts whose coordinators were asked whether they still collect votes.

use coppicedb_model::Key;
use coppicedb_protocol::{AttemptId, Keys, MonotonicTime};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

struct AttemptCheck {
    due: MonotonicTime,
    ledger_key: Key,
    keys: Keys,
}

#[derive(Default)]
pub(crate) struct AttemptChecks {
    checks: FxHashMap<AttemptId, AttemptCheck>,
    /// The due time of each of `checks`.
    timeouts: BTreeSet<(MonotonicTime, AttemptId)>,
}

impl AttemptChecks {
    /// Starts a check that times out at `due` and returns true, or else adds `keys` to the running check of `attempt`.
    pub fn start_check(&mut self, attempt: AttemptId, ledger_key: Key, keys: Keys, due: MonotonicTime) -> bool {
        if let Some(check) = self.checks.get_mut(&attempt) {
            let new_keys: Keys = keys.into_iter().filter(|key| !check.keys.contains(key)).collect();
            check.keys.extend(new_keys);
            return false;
        }
        self.checks.insert(attempt, AttemptCheck { due, ledger_key, keys });
        self.timeouts.insert((due, attempt));
        true
    }

    /// Ends the check of `attempt`, and returns its ledger key and its keys.
    pub fn remove_check(&mut self, attempt: AttemptId) -> Option<(Key, Keys)> {
        let check = self.checks.remove(&attempt)?;
        self.timeouts.remove(&(check.due, attempt));
        Some((check.ledger_key, check.keys))
    }

    pub fn find_timed_out_attempt(&self, now: MonotonicTime) -> Option<AttemptId> {
        self.timeouts.first().filter(|(due, _)| *due <= now).map(|&(_, attempt)| attempt)
    }

    pub fn get_next_timeout(&self) -> Option<MonotonicTime> {
        self.timeouts.first().map(|&(due, _)| due)
    }
}
