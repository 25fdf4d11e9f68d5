//! Passes the verdicts on one shard to the other shards of its process, which have the same link, disk and CPUs.
//!
//! Invariant: only the verdicts of peers are passed on, so the shards cannot keep each other degraded.

use coppicedb_protocol::Degradation;
use std::sync::{Arc, Mutex, MutexGuard};

/// The verdicts on the shards of one process. Its clones share them.
#[derive(Clone, Debug, Default)]
pub struct SharedVerdicts(Arc<Mutex<VerdictLog>>);

#[derive(Debug, Default)]
struct VerdictLog {
    verdict_count: u64,
    latest_cause: Option<Degradation>,
}

/// One shard's access to the [`SharedVerdicts`].
pub(super) struct VerdictReader {
    shared: SharedVerdicts,
    read_count: u64,
}

impl SharedVerdicts {
    fn lock_log(&self) -> MutexGuard<'_, VerdictLog> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl VerdictReader {
    pub fn new(shared: SharedVerdicts) -> Self {
        Self { shared, read_count: 0 }
    }

    /// Publishes `own_cause`, and returns the latest cause that another shard has published since the previous call.
    pub fn exchange_verdicts(&mut self, own_cause: Option<Degradation>) -> Option<Degradation> {
        let mut log = self.shared.lock_log();
        let shared_cause = log.latest_cause.filter(|_| log.verdict_count > self.read_count);
        if own_cause.is_some() {
            *log = VerdictLog { verdict_count: log.verdict_count + 1, latest_cause: own_cause };
        }
        self.read_count = log.verdict_count;
        shared_cause
    }
}
