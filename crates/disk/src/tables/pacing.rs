//! Sets the rates of one store's checkpoints, compactions and deletions.
//!
//! Each runs in proportion to the rate of the log while it keeps up, and exponentially faster as it falls behind, so it
//! settles at the rate that it needs. The [`DiskBudget`] adds pauses that shrink as that rate grows.
//! If compaction falls behind at any rate,
//! client writes are admitted in proportion to its progress, because one compaction can last too long to stop them for
//! it.

use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{mem, thread};

use coppicedb_budget::JobKind;
use coppicedb_storage::{BackgroundStatistics, WriteLoad};
use parking_lot::Mutex;

use super::WorkKind;
use crate::DiskBudget;

const MIB: f64 = (1 << 20) as f64;
/// A log that is written more slowly is idle.
const IDLE_BYTES_PER_SECOND: f64 = MIB / 8.0;
/// The lowest rate of each kind of work, for all stores of the process together.
const MIN_BYTES_PER_SECOND: f64 = 16.0 * MIB;
/// The same for the reclamation of deleted keys.
const RECLAIM_BYTES_PER_SECOND: f64 = 64.0 * MIB;
const DELETION_BYTES_PER_SECOND: f64 = 256.0 * MIB;
/// The longest pause for the budget after one step of work for which no write waits.
const MAX_DEFERRABLE_PAUSE: Duration = Duration::from_millis(50);
/// A merge that has just become due writes as fast as the log, and one at `EVEN_BACKLOG` at this multiple. A higher rate
/// would alternate bursts with idle time; see `journal/decisions/901-even-merges.md`.
const MAX_MERGE_RATE_FACTOR: f64 = 3.0;
/// The reclamation of deleted keys writes at this multiple of the log's rate.
const RECLAIM_RATE_FACTOR: f64 = 2.0;
/// While requests queue for their reads, the merge of a slice without lag runs at this fraction of its rate.
const YIELDING_RATE_FACTOR: f64 = 0.125;
/// The rate grows by this factor for each unit of lag.
const LAG_FACTOR: f64 = 16.0;
const MAX_LAG: f64 = 2.0;
/// Compaction lags above this backlog, by which it has usually finished.
const EVEN_BACKLOG: f64 = 1.5;
/// From this compaction backlog on, a byte of the log needs `MIN_COMPACTION_RATIO` bytes of compaction.
const THROTTLE_BACKLOG: f64 = 2.5;
const MIN_COMPACTION_RATIO: f64 = 1.0;
/// That ratio grows by this factor for each further unit of backlog, so it settles at the write amplification.
const RATIO_GROWTH_FACTOR: f64 = 8.0;
/// Limits the credit in both directions.
const MAX_CREDIT_BYTES: f64 = 32.0 * MIB;
/// While compaction advances, writes at this rate are admitted at any backlog. Repaying the credit can take minutes.
const LIGHT_BYTES_PER_SECOND: f64 = MIB / 4.0;
/// The debt of light writes is limited to this time, so heavy ones are admitted for one tick in each such period.
const MAX_LIGHT_DEBT_SECONDS: f64 = 5.0;
/// Compaction advances if it has read or written within this many ticks.
const MAX_ADVANCING_TICK_COUNT: u32 = 10;
/// The time constants of the two moving averages of the log's rate.
const RECENT_SECONDS: f64 = 0.5;
const SUSTAINED_SECONDS: f64 = 5.0;

struct State {
    store_count: f64,
    reported_at: Instant,
    load: WriteLoad,
    /// Read by compactions since `reported_at`.
    compacted_bytes: u64,
    /// The bytes that the log may grow by before client writes are shed.
    credit_bytes: f64,
    /// The same for [`LIGHT_BYTES_PER_SECOND`]. Writes are shed only while both are negative.
    light_credit_bytes: f64,
    recent_rate: f64,
    sustained_rate: f64,
    checkpoint_merge_backlog: f64,
    slice_backlog: f64,
    /// For each [`WorkKind`], when its last step was due.
    due_times: [Instant; WorkKind::COUNT],
    /// For each [`WorkKind`] with a running compaction, the ticks since its next read or write was due.
    stalled_job_tick_counts: [Option<u32>; WorkKind::COUNT],
    /// The consecutive ticks at which client writes were shed and no compaction had read or written.
    stalled_backlog_tick_count: u32,
    statistics: BackgroundStatistics,
}

impl State {
    fn is_idle(&self) -> bool {
        self.recent_rate < IDLE_BYTES_PER_SECOND
    }

    fn record_progress(&mut self, kind: WorkKind) {
        if let Some(tick_count) = &mut self.stalled_job_tick_counts[kind as usize] {
            *tick_count = 0;
            self.stalled_backlog_tick_count = 0;
        }
    }

    fn update_stalled_tick_counts(&mut self, now: Instant) {
        for (tick_count, due_at) in self.stalled_job_tick_counts.iter_mut().zip(self.due_times) {
            *tick_count = tick_count.map(|count| count.saturating_add((due_at <= now).into()));
        }
        self.stalled_backlog_tick_count =
            if self.credit_bytes < 0.0 { self.stalled_backlog_tick_count.saturating_add(1) } else { 0 };
    }

    fn get_compaction_backlog(&self) -> f64 {
        self.checkpoint_merge_backlog.max(self.slice_backlog)
    }

    fn compute_lag(&self, kind: WorkKind) -> f64 {
        let lag = match kind {
            WorkKind::Checkpoint => 2.0 * self.load.checkpoint_backlog - 1.0,
            WorkKind::CheckpointMerge => self.checkpoint_merge_backlog - EVEN_BACKLOG,
            WorkKind::SliceMerge | WorkKind::Reclaim => self.slice_backlog - EVEN_BACKLOG,
            WorkKind::Copy => 0.0,
        };
        lag.clamp(0.0, MAX_LAG)
    }

    fn compute_rate(&self, kind: WorkKind) -> f64 {
        if self.is_idle() {
            return f64::INFINITY;
        }
        let min_rate = if kind == WorkKind::Reclaim { RECLAIM_BYTES_PER_SECOND } else { MIN_BYTES_PER_SECOND };
        let compute_merge_factor =
            |backlog: f64| MAX_MERGE_RATE_FACTOR.powf(((backlog - 1.0) / (EVEN_BACKLOG - 1.0)).clamp(0.0, 1.0));
        let factor = match kind {
            WorkKind::Checkpoint => 1.0,
            WorkKind::CheckpointMerge => compute_merge_factor(self.checkpoint_merge_backlog),
            WorkKind::SliceMerge => compute_merge_factor(self.slice_backlog),
            WorkKind::Reclaim | WorkKind::Copy => RECLAIM_RATE_FACTOR,
        };
        let rate = (factor * self.recent_rate).max(min_rate / self.store_count);
        let lag = self.compute_lag(kind);
        let is_yielding = kind == WorkKind::SliceMerge && lag == 0.0 && self.load.are_reads_queueing;
        rate * if is_yielding { YIELDING_RATE_FACTOR } else { LAG_FACTOR.powf(lag) }
    }

    fn compute_step_time(&self, kind: WorkKind, size_bytes: u64) -> Duration {
        Duration::from_secs_f64(size_bytes as f64 / self.compute_rate(kind))
    }

    /// Returns whether no write waits for `kind`, however slow it is.
    fn is_deferrable(&self, kind: WorkKind) -> bool {
        self.compute_lag(kind) == 0.0 && (self.is_idle() || kind == WorkKind::Reclaim)
    }

    /// Returns for how long the budget may pause `kind` after it has read or written `size_bytes`.
    fn compute_max_pause(&self, kind: WorkKind, size_bytes: u64) -> Duration {
        if self.is_deferrable(kind) { MAX_DEFERRABLE_PAUSE } else { self.compute_step_time(kind, size_bytes) / 2 }
    }
}

pub(crate) struct Pacing {
    budget: Arc<DiskBudget>,
    state: Mutex<State>,
}

impl Pacing {
    pub fn new(budget: Arc<DiskBudget>) -> Self {
        let now = Instant::now();
        let state = Mutex::new(State {
            store_count: budget.get_store_count() as f64,
            reported_at: now,
            load: WriteLoad::default(),
            compacted_bytes: 0,
            credit_bytes: 0.0,
            light_credit_bytes: 0.0,
            recent_rate: 0.0,
            sustained_rate: 0.0,
            checkpoint_merge_backlog: 0.0,
            slice_backlog: 0.0,
            due_times: [now; _],
            stalled_job_tick_counts: [None; _],
            stalled_backlog_tick_count: 0,
            statistics: BackgroundStatistics::default(),
        });
        Self { budget, state }
    }

    pub fn get_budget(&self) -> &DiskBudget {
        &self.budget
    }

    pub fn get_statistics(&self) -> BackgroundStatistics {
        self.state.lock().statistics
    }

    /// The backlogs are those of [`crate::compaction::CompactionStatus`].
    pub fn update_rates(&self, now: Instant, load: WriteLoad, checkpoint_merge_backlog: f64, slice_backlog: f64) {
        let state = &mut *self.state.lock();
        let seconds = (now - mem::replace(&mut state.reported_at, now)).as_secs_f64().max(0.001);
        let previous_load = mem::replace(&mut state.load, load);
        state.checkpoint_merge_backlog = checkpoint_merge_backlog;
        state.slice_backlog = slice_backlog;
        let logged_bytes = (load.log_bytes - previous_load.log_bytes) as f64;
        let excess_backlog = state.get_compaction_backlog() - THROTTLE_BACKLOG;
        let ratio = MIN_COMPACTION_RATIO * RATIO_GROWTH_FACTOR.powf(excess_backlog);
        let credit_bytes = state.credit_bytes + mem::take(&mut state.compacted_bytes) as f64 / ratio - logged_bytes;
        state.credit_bytes = if excess_backlog < 0.0 {
            MAX_CREDIT_BYTES
        } else {
            credit_bytes.clamp(-MAX_CREDIT_BYTES, MAX_CREDIT_BYTES)
        };
        state.update_stalled_tick_counts(now);
        let is_advancing = state.stalled_backlog_tick_count <= MAX_ADVANCING_TICK_COUNT;
        let light_bytes = if is_advancing { LIGHT_BYTES_PER_SECOND * seconds } else { 0.0 };
        state.light_credit_bytes = (state.light_credit_bytes + light_bytes - logged_bytes)
            .clamp(-LIGHT_BYTES_PER_SECOND * MAX_LIGHT_DEBT_SECONDS, LIGHT_BYTES_PER_SECOND);
        let rate = logged_bytes / seconds;
        for (average, period) in
            [(&mut state.recent_rate, RECENT_SECONDS), (&mut state.sustained_rate, SUSTAINED_SECONDS)]
        {
            *average += (rate - *average) * (1.0 - (-seconds / period).exp());
        }
        if !state.is_idle() || load.client_prefetch_count > previous_load.client_prefetch_count {
            self.budget.record_client_activity(now);
        }
    }

    /// Returns whether client writes are ahead of compaction's progress.
    pub fn is_backlogged(&self) -> bool {
        let state = self.state.lock();
        state.credit_bytes < 0.0 && state.light_credit_bytes < 0.0
    }

    /// Returns whether client writes are admitted only in proportion to compaction's progress.
    pub fn is_near_backlog(&self) -> bool {
        self.state.lock().get_compaction_backlog() >= THROTTLE_BACKLOG
    }

    /// Returns for how many ticks one running compaction, or during a backlog all of them, have made no progress.
    pub fn count_stalled_ticks(&self) -> u32 {
        let state = self.state.lock();
        state.stalled_job_tick_counts.into_iter().flatten().fold(state.stalled_backlog_tick_count, u32::max)
    }

    /// At most one compaction of each `kind` runs at a time.
    pub(super) fn set_job_running(&self, kind: WorkKind, is_running: bool) {
        self.state.lock().stalled_job_tick_counts[kind as usize] = is_running.then_some(0);
    }

    pub fn is_idle(&self) -> bool {
        self.state.lock().is_idle()
    }

    /// Returns the log's bytes per second over the last seconds, or zero if it is idle.
    pub(super) fn get_sustained_rate(&self) -> f64 {
        let state = self.state.lock();
        if state.is_idle() { 0.0 } else { state.sustained_rate }
    }

    /// Sleeps after a write that began at `started_at`, until the next one is due and the budget permits it.
    pub(super) fn wait_after_write(&self, kind: WorkKind, size_bytes: u64, started_at: Instant) {
        if kind == WorkKind::Copy {
            return;
        }
        let mut state = self.state.lock();
        let step_time = state.compute_step_time(kind, size_bytes);
        let max_pause = state.compute_max_pause(kind, size_bytes);
        // A merge can write several steps at once, so the next step can make up for one late one.
        let due_at = (state.due_times[kind as usize] + step_time).max(Instant::now() - step_time);
        state.due_times[kind as usize] = due_at;
        state.record_progress(kind);
        match kind {
            WorkKind::Checkpoint => state.statistics.checkpoint_written_bytes += size_bytes,
            _ => state.statistics.compaction_written_bytes += size_bytes,
        }
        // Work for which writes will wait keeps its rate, and the other jobs of the process get what it leaves.
        let is_deferrable = kind != WorkKind::Checkpoint && state.is_deferrable(kind);
        drop(state);
        let job_kind = if kind == WorkKind::Checkpoint { JobKind::Checkpoint } else { JobKind::Merge };
        let max_process_pause = if is_deferrable { MAX_DEFERRABLE_PAUSE } else { due_at - Instant::now() };
        let resume_at = Instant::now() + self.budget.charge_process(job_kind, size_bytes, max_process_pause);
        self.pause_for_budget(started_at, max_pause, due_at.max(resume_at));
    }

    /// Sleeps after a compaction's read that began at `started_at`, until the budget permits the next one.
    pub(super) fn wait_after_read(&self, kind: WorkKind, size_bytes: u64, started_at: Instant) {
        let mut state = self.state.lock();
        state.record_progress(kind);
        state.compacted_bytes += size_bytes;
        state.statistics.compaction_read_bytes += size_bytes;
        let max_pause = state.compute_max_pause(kind, size_bytes);
        drop(state);
        self.pause_for_budget(started_at, max_pause, started_at);
    }

    /// Like [`Self::wait_after_read`], for a step of the scrubber, for which nothing waits.
    pub fn wait_after_scrub_step(&self, size_bytes: u64, started_at: Instant) {
        let resume_at = Instant::now() + self.budget.charge_process(JobKind::Scrub, size_bytes, MAX_DEFERRABLE_PAUSE);
        self.pause_for_budget(started_at, MAX_DEFERRABLE_PAUSE, resume_at);
    }

    /// The budget does not slow deletions, since they must keep up with compaction.
    pub(super) fn wait_after_deletion(&self, size_bytes: u64, started_at: Instant) {
        self.pause_for_budget(started_at, Duration::ZERO, started_at);
        if !self.is_idle() {
            thread::sleep(Duration::from_secs_f64(size_bytes as f64 / DELETION_BYTES_PER_SECOND));
        }
    }

    /// Sleeps once, for the budget's pause and at least until `resume_at`.
    fn pause_for_budget(&self, started_at: Instant, max_pause: Duration, resume_at: Instant) {
        let now = Instant::now();
        let pause = self.budget.charge_step(started_at, now).min(max_pause);
        thread::sleep(pause.max(resume_at - now));
        self.state.lock().statistics.paused_microseconds += pause.as_micros() as u64;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_rates_follow_the_log_and_grow_with_the_backlog() {
        let pacing = Pacing::new(Arc::default());
        let mut now = Instant::now();
        let mut log_bytes = 0;
        let mut measure_rates =
            |log_mib_per_second: u64, [checkpoint_backlog, merge_backlog, slice_backlog]: [f64; 3]| {
                for _ in 0..20 {
                    now += Duration::from_secs(1);
                    log_bytes += log_mib_per_second << 20;
                    let load = WriteLoad { log_bytes, checkpoint_backlog, ..WriteLoad::default() };
                    pacing.update_rates(now, load, merge_backlog, slice_backlog);
                }
                let kinds = [WorkKind::Checkpoint, WorkKind::CheckpointMerge, WorkKind::SliceMerge];
                kinds.map(|kind| (pacing.state.lock().compute_rate(kind) / MIB).round())
            };
        assert_eq!(measure_rates(1, [0.1, 0.5, 0.5]), [16.0; 3]);
        assert_eq!(measure_rates(40, [0.5, 1.0, 1.25]), [40.0, 40.0, 69.0]);
        assert_eq!(measure_rates(40, [0.75, 1.5, 2.0]), [160.0, 120.0, 480.0]);
        assert_eq!(measure_rates(40, [1.0, 2.5, 1.0]), [640.0, 1920.0, 40.0]);
        assert_eq!(measure_rates(0, [0.0, 1.0, 1.0]), [f64::INFINITY; 3]);
    }

    #[test]
    fn test_slice_merge_yields_to_queueing_reads_until_it_lags() {
        let pacing = Pacing::new(Arc::default());
        for (are_reads_queueing, slice_backlog, expected_mib) in
            [(false, 1.0, 16.0), (true, 1.5, 2.0), (true, 1.75, 32.0)]
        {
            let load = WriteLoad { are_reads_queueing, ..WriteLoad::default() };
            pacing.update_rates(Instant::now(), load, 0.0, slice_backlog);
            let mut state = pacing.state.lock();
            state.recent_rate = MIB;
            assert_eq!(state.compute_rate(WorkKind::SliceMerge), expected_mib * MIB, "slice_backlog={slice_backlog}");
        }
    }

    /// Returns the stalled ticks after 100 ticks, in each of which the compactions `active_kinds` read one byte.
    fn measure_stall(running_kinds: &[WorkKind], active_kinds: &[WorkKind], slice_backlog: f64) -> u32 {
        let pacing = Pacing::new(Arc::default());
        running_kinds.iter().for_each(|&kind| pacing.set_job_running(kind, true));
        for tick in 1..=100 {
            let load = WriteLoad { log_bytes: tick << 20, ..WriteLoad::default() };
            pacing.update_rates(Instant::now(), load, 0.0, slice_backlog);
            active_kinds.iter().for_each(|&kind| pacing.wait_after_read(kind, 1, Instant::now()));
        }
        assert_eq!(pacing.is_backlogged(), slice_backlog > THROTTLE_BACKLOG);
        pacing.count_stalled_ticks()
    }

    #[test]
    fn test_compaction_is_stalled_only_without_progress() {
        let kinds = [WorkKind::CheckpointMerge, WorkKind::SliceMerge];
        assert_eq!(measure_stall(&kinds, &kinds, 3.0), 0);
        assert_eq!(measure_stall(&kinds[..1], &kinds[..1], 3.0), 0);
        assert_eq!(measure_stall(&kinds, &kinds[..1], 3.0), 100);
        assert_eq!(measure_stall(&kinds[..1], &[], 1.0), 100);
        assert_eq!(measure_stall(&[], &[], 3.0), 100);
        assert_eq!(measure_stall(&[], &[], 1.0), 0);
    }

    /// Returns how many of 1,000 writes of 1 MiB are admitted while compaction reads `compacted_mib` beside each.
    fn count_admitted_writes(compaction_backlog: f64, compacted_mib: u64) -> u64 {
        let pacing = Pacing::new(Arc::default());
        let now = Instant::now();
        let mut log_mib = 0;
        pacing.update_rates(now, WriteLoad::default(), 0.0, 0.0);
        for _ in 0..1_000 {
            log_mib += u64::from(!pacing.is_backlogged());
            pacing.state.lock().compacted_bytes = compacted_mib << 20;
            let load = WriteLoad { log_bytes: log_mib << 20, ..WriteLoad::default() };
            pacing.update_rates(now, load, compaction_backlog, 0.0);
        }
        log_mib
    }

    /// Logs 64 MiB at once, and then offers `offered_bytes` in each of 1,000 ticks of 100 ms. Compaction reads
    /// `compacted_bytes` in each, at a backlog that requires 64 bytes for each of the log. Returns the ticks that admitted
    /// their writes.
    fn list_admitting_ticks(offered_bytes: u64, compacted_bytes: u64) -> Vec<u32> {
        let pacing = Pacing::new(Arc::default());
        pacing.set_job_running(WorkKind::SliceMerge, true);
        let (started_at, mut log_bytes) = (Instant::now(), 64 << 20);
        let mut admitting_ticks = Vec::new();
        for tick in 1..=1_000 {
            if compacted_bytes > 0 {
                let mut state = pacing.state.lock();
                state.compacted_bytes = compacted_bytes;
                state.record_progress(WorkKind::SliceMerge);
            }
            let now = started_at + Duration::from_millis(100) * tick;
            pacing.update_rates(now, WriteLoad { log_bytes, ..WriteLoad::default() }, 0.0, THROTTLE_BACKLOG + 2.0);
            if !pacing.is_backlogged() {
                log_bytes += offered_bytes;
                admitting_ticks.push(tick);
            }
        }
        admitting_ticks
    }

    /// At 15 MiB/s, compaction needs 137 s to repay the credit.
    #[test]
    fn test_light_writes_are_admitted_soon_after_a_burst_while_compaction_advances() {
        let ticks = list_admitting_ticks(16 << 10, 3 << 19);
        assert!(ticks.iter().copied().skip_while(|&tick| tick < 60).eq(60..=1_000), "ticks={ticks:?}");
        assert_eq!(list_admitting_ticks(16 << 10, 0), [], "compaction is stalled");
        let ticks = list_admitting_ticks(4 << 20, 3 << 19);
        assert!(ticks.len() <= 20, "heavy writes were admitted in ticks={ticks:?}");
    }

    #[test]
    fn test_moderate_writes_are_admitted_at_the_peak_backlog_of_bulk_writes() {
        assert_eq!(count_admitted_writes(3.0, 4), 1_000);
    }

    #[test]
    fn test_writes_are_admitted_in_proportion_to_compaction() {
        for (compaction_backlog, compacted_mib, expected_count) in
            [(2.4, 0, 1_000), (2.5, 0, 33), (3.0, 1, 386), (3.5, 1, 157)]
        {
            let count = count_admitted_writes(compaction_backlog, compacted_mib);
            assert!(count.abs_diff(expected_count) <= 1, "compaction_backlog={compaction_backlog}, count={count}");
        }
    }
}
