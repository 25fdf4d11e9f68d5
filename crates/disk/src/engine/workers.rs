//! The two merge threads and the scrubber thread of one shard, and the status of their work.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use coppicedb_storage::{BackgroundStatistics, EngineStatus, WriteLoad};
use coppicedb_store::merge::MergeBacklog;
use coppicedb_store::{MergeStep, RepairStep, Scheduler, Scrubber, StoreSet};
use parking_lot::{Condvar, Mutex};

use crate::descriptors::is_near_descriptor_limit;
use crate::read_confirmation::INVALID_DATA_DELAYS;
use crate::tables::{TableDirectory, WorkKind, find_work_kind};

const MERGE_THREAD_COUNT: usize = 2;
/// A thread without work looks again after this long, because the free space or the load can have changed. So does one
/// whose job has failed.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The time in which all tables are verified, unless the minimum rate is faster.
const SCRUB_PERIOD: Duration = Duration::from_secs(24 * 3600);
const MIN_SCRUB_BYTES_PER_SECOND: f64 = (2 << 20) as f64;
/// The pause after the last table of a pass.
const SCRUB_PASS_INTERVAL: Duration = Duration::from_secs(600);

#[derive(Default)]
struct SignalState {
    wakeup_count: u64,
    is_stopped: bool,
}

struct SharedState {
    stores: Arc<StoreSet>,
    directory: Arc<TableDirectory>,
    backlog: Mutex<MergeBacklog>,
    signal: Mutex<SignalState>,
    has_signal: Condvar,
}

impl SharedState {
    fn wake_threads(&self) {
        self.signal.lock().wakeup_count += 1;
        self.has_signal.notify_all();
    }

    /// Returns `None` once the threads must end.
    fn get_wakeup_count(&self) -> Option<u64> {
        let signal = self.signal.lock();
        (!signal.is_stopped).then_some(signal.wakeup_count)
    }

    /// Returns early when the threads must end, or after any wakeup since `wakeup_count` if that is given.
    fn wait_until(&self, deadline: Instant, wakeup_count: Option<u64>) {
        let should_wait = |signal: &mut SignalState| {
            !signal.is_stopped && wakeup_count.is_none_or(|count| count == signal.wakeup_count)
        };
        self.has_signal.wait_while_until(&mut self.signal.lock(), should_wait, deadline);
    }

    /// [`StoreSet::begin_merge`] meets an error again, and records it.
    fn refresh_backlog(&self) {
        if let Ok(backlog) = self.stores.measure_backlog(self.directory.files.pacing.is_idle()) {
            *self.backlog.lock() = backlog;
        }
    }

    fn run_merges(&self) {
        let files = &self.directory.files;
        files.pacing.get_budget().prepare_merge_thread();
        while let Some(mut wakeup_count) = self.get_wakeup_count() {
            self.refresh_backlog();
            let Some(mut merge) = self.stores.begin_merge(files.pacing.is_idle()) else {
                self.wait_until(Instant::now() + RETRY_INTERVAL, Some(wakeup_count));
                continue;
            };
            let kind = find_work_kind(merge.get_purpose()).unwrap_or(WorkKind::SliceMerge);
            let last_step = files.run_work(kind, || {
                loop {
                    let step = merge.run_step();
                    let Some(count) = self.get_wakeup_count().filter(|_| step == MergeStep::Continue) else {
                        break step;
                    };
                    // Checkpoints raise the backlog also while both threads merge.
                    if std::mem::replace(&mut wakeup_count, count) != count {
                        self.refresh_backlog();
                    }
                }
            });
            drop(merge);
            self.wake_threads();
            if last_step == MergeStep::Failed {
                self.stores.remove_obsolete_files().ok();
                self.wait_until(Instant::now() + RETRY_INTERVAL, None);
            }
        }
    }

    fn run_scrubber(&self, mut scrubber: Scrubber) {
        let mut scrub_due_at = Instant::now();
        let mut has_repaired = false;
        while let Some(wakeup_count) = self.get_wakeup_count() {
            match scrubber.run_repair_step() {
                RepairStep::Continue => has_repaired = true,
                RepairStep::Confirm => self.wait_until(Instant::now() + INVALID_DATA_DELAYS[1], None),
                RepairStep::Idle if std::mem::take(&mut has_repaired) => self.wake_threads(),
                RepairStep::Idle if Instant::now() >= scrub_due_at => {
                    scrub_due_at = self.scrub_next_part(&mut scrubber)
                }
                RepairStep::Idle => {
                    self.wait_until(scrub_due_at.min(Instant::now() + RETRY_INTERVAL), Some(wakeup_count))
                }
            }
        }
    }

    /// Returns when the next part is due.
    fn scrub_next_part(&self, scrubber: &mut Scrubber) -> Instant {
        let started_at = Instant::now();
        let Some(size_bytes) = scrubber.run_scrub_step() else { return started_at + SCRUB_PASS_INTERVAL };
        self.directory.files.pacing.wait_after_scrub_step(size_bytes, started_at);
        let bytes_per_second = self.stores.get_totals().size_bytes as f64 / SCRUB_PERIOD.as_secs_f64();
        Instant::now() + Duration::from_secs_f64(size_bytes as f64 / bytes_per_second.max(MIN_SCRUB_BYTES_PER_SECOND))
    }
}

/// Dropping it stops the threads.
pub(super) struct Workers {
    shared: Arc<SharedState>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn start(
        stores: &Arc<StoreSet>,
        directory: Arc<TableDirectory>,
        scrubber: Scrubber,
        should_merge: bool,
    ) -> io::Result<Self> {
        let (backlog, signal, has_signal) = Default::default();
        let shared = Arc::new(SharedState { stores: Arc::clone(stores), directory, backlog, signal, has_signal });
        let mut workers = Self { shared, threads: Vec::new() };
        workers.spawn_thread("scrub", |shared| shared.run_scrubber(scrubber))?;
        for _ in 0..if should_merge { MERGE_THREAD_COUNT } else { 0 } {
            workers.spawn_thread("merge", SharedState::run_merges)?;
        }
        Ok(workers)
    }

    fn spawn_thread(&mut self, name: &str, run: impl FnOnce(&SharedState) + Send + 'static) -> io::Result<()> {
        let shared = Arc::clone(&self.shared);
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || run(&shared))?);
        Ok(())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.shared.signal.lock().is_stopped = true;
        self.shared.has_signal.notify_all();
        for thread in self.threads.drain(..) {
            thread.join().ok();
        }
    }
}

impl Scheduler for Workers {
    fn wake_workers(&self) {
        self.shared.wake_threads();
    }

    fn report_load(&self, load: WriteLoad) {
        let MergeBacklog { checkpoint_backlog, slice_backlog, .. } = *self.shared.backlog.lock();
        self.shared.directory.files.pacing.update_rates(Instant::now(), load, checkpoint_backlog, slice_backlog);
    }

    fn complete_status(&self, status: EngineStatus) -> EngineStatus {
        let SharedState { stores, directory, .. } = &*self.shared;
        let pacing = &directory.files.pacing;
        let store_count = pacing.get_budget().get_store_count();
        EngineStatus {
            lacks_descriptors: is_near_descriptor_limit(
                &directory.lock.0,
                stores.get_totals().table_count,
                store_count,
            ),
            spare_bytes: directory.files.sum_spare_bytes(),
            is_cold: directory.read_monitor.is_cold(),
            is_backlogged: pacing.is_backlogged(),
            stalled_compaction_tick_count: pacing.count_stalled_ticks(),
            is_near_backlog: pacing.is_near_backlog(),
            is_disk_busy: pacing.get_budget().is_exhausted(Instant::now()),
            background: BackgroundStatistics {
                sorted_run_count: status.background.sorted_run_count,
                ..pacing.get_statistics()
            },
            ..status
        }
    }
}
