//! Runs the background work of a store inline, a random amount on each tick.
//!
//! Invariant: the store suspects only tables that a fault has damaged.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{Engine, EngineStatus, WriteLoad};
use parking_lot::Mutex;

use super::MemoryDirectory;
use crate::{Merge, MergeStep, RepairStep, Scheduler, Scrubber, StoreSet};

/// A merge that no change has made due is looked for once in about this many ticks. So is the scrubber's next part.
const IDLE_TICK_PERIOD: u8 = 50;
/// From this backlog on, a tick finishes all merges.
const MAX_BACKLOG: f64 = 2.0;

struct WorkerState {
    scrubber: Scrubber,
    /// One for each thread of a server.
    merges: [Option<Merge>; 2],
    rng: fastrand::Rng,
    log_bytes: u64,
}

pub(super) struct InlineWorkers {
    pub stores: Arc<StoreSet>,
    directory: MemoryDirectory,
    /// Supplies the parts of the status that a test has set.
    volume: MemoryDisk,
    is_woken: AtomicBool,
    state: Mutex<WorkerState>,
}

impl InlineWorkers {
    pub fn new(stores: Arc<StoreSet>, directory: MemoryDirectory, volume: MemoryDisk, seed: u64) -> Self {
        let scrubber = Scrubber::new(Arc::clone(&stores));
        let state = WorkerState { scrubber, merges: [None, None], rng: fastrand::Rng::with_seed(seed), log_bytes: 0 };
        Self { stores, directory, volume, is_woken: AtomicBool::new(true), state: Mutex::new(state) }
    }

    /// Runs up to `max_step_count` steps of each worker. Returns whether work can remain.
    pub fn run_steps(&self, max_step_count: usize, is_idle: bool) -> bool {
        let WorkerState { scrubber, merges, .. } = &mut *self.state.lock();
        let mut has_work = (0..max_step_count).all(|_| {
            self.check_suspected_tables();
            scrubber.run_repair_step() != RepairStep::Idle
        });
        for slot in merges {
            has_work |= (0..max_step_count).all(|_| {
                let Some(mut merge) = slot.take().or_else(|| self.stores.begin_merge(is_idle)) else { return false };
                let step = merge.run_step();
                *slot = (step == MergeStep::Continue).then_some(merge);
                step != MergeStep::Failed
            });
        }
        has_work || self.check_suspected_tables()
    }

    /// Verifies all files once.
    pub fn run_scrub_pass(&self) {
        let mut scrubber = Scrubber::new(Arc::clone(&self.stores));
        while scrubber.run_scrub_step().is_some() {}
        self.is_woken.store(true, Ordering::Relaxed);
    }

    /// Returns whether there is any.
    fn check_suspected_tables(&self) -> bool {
        let table_numbers = self.stores.list_suspected_tables();
        for &table_number in &table_numbers {
            assert!(self.directory.may_be_damaged(table_number), "no fault has damaged table_number={table_number}");
        }
        !table_numbers.is_empty()
    }
}

impl Scheduler for Arc<InlineWorkers> {
    fn wake_workers(&self) {
        self.is_woken.store(true, Ordering::Relaxed);
    }

    fn report_load(&self, load: WriteLoad) {
        let mut state = self.state.lock();
        let is_idle = std::mem::replace(&mut state.log_bytes, load.log_bytes) == load.log_bytes;
        let is_periodic = state.rng.u8(..IDLE_TICK_PERIOD) == 0;
        if is_periodic {
            state.scrubber.run_scrub_step();
        } else if !self.is_woken.load(Ordering::Relaxed) {
            return;
        }
        let step_count = 1 << state.rng.u32(..6);
        drop(state);
        let backlog = self.stores.measure_backlog(is_idle).unwrap_or_default();
        let is_behind = backlog.checkpoint_backlog.max(backlog.slice_backlog) >= MAX_BACKLOG;
        let has_work = self.run_steps(if is_behind { usize::MAX } else { step_count }, is_idle);
        self.is_woken.store(has_work, Ordering::Relaxed);
    }

    fn complete_status(&self, status: EngineStatus) -> EngineStatus {
        let EngineStatus { is_cold, is_backlogged, is_near_backlog, stalled_compaction_tick_count, .. } =
            self.volume.get_status().unwrap_or_default();
        EngineStatus { is_cold, is_backlogged, is_near_backlog, stalled_compaction_tick_count, ..status }
    }
}
