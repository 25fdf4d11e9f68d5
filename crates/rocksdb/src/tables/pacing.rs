//! Sets the rates of checkpoints, compactions and deletions.
//!
//! Each runs in proportion to the rate of the log while it keeps up, and exponentially faster as it falls behind, so it
//! settles at the rate that it needs. Nothing is limited while the log is idle. If compaction falls behind at any rate,
//! client writes are admitted in proportion to its progress, because one compaction can last too long to stop them for it.

use std::time::{Duration, Instant};
use std::{mem, thread};

use coppicedb_storage::WriteLoad;
use parking_lot::Mutex;

use super::FileKind;

const MIB: f64 = (1 << 20) as f64;
/// A log that is written more slowly is idle.
const IDLE_BYTES_PER_SECOND: f64 = MIB / 8.0;
const MIN_BYTES_PER_SECOND: f64 = 32.0 * MIB;
const DELETION_BYTES_PER_SECOND: f64 = 256.0 * MIB;
/// The rate grows by this factor for each unit of lag.
const LAG_FACTOR: f64 = 16.0;
const MAX_LAG: f64 = 2.0;
/// Compaction keeps an even rate up to this backlog, by which it has usually finished.
const EVEN_BACKLOG: f64 = 1.5;
/// From this compaction backlog on, a byte of the log needs `MIN_COMPACTION_RATIO` bytes of compaction.
const THROTTLE_BACKLOG: f64 = 2.0;
const MIN_COMPACTION_RATIO: f64 = 2.0;
/// That ratio grows by this factor for each further unit of backlog, so it settles at the write amplification.
const RATIO_GROWTH_FACTOR: f64 = 8.0;
/// Up to `PEAK_BACKLOG`, the ratio is at most this. A compaction's input counts as backlog until it ends, so bulk writes
/// raise the backlog that far although compaction keeps up. See `journal/320-admission-after-bulk-writes.md`.
const USUAL_COMPACTION_RATIO: f64 = 3.5;
const PEAK_BACKLOG: f64 = 3.0;
/// Limits the credit in both directions.
const MAX_CREDIT_BYTES: f64 = 32.0 * MIB;
/// The time constants of the two moving averages of the log's rate.
const RECENT_SECONDS: f64 = 0.5;
const SUSTAINED_SECONDS: f64 = 5.0;

struct State {
    reported_at: Instant,
    log_bytes: u64,
    /// Written by compactions since `reported_at`.
    compacted_bytes: u64,
    /// The bytes that the log may grow by before client writes are shed.
    credit_bytes: f64,
    recent_rate: f64,
    sustained_rate: f64,
    /// The even rate of compaction, as a multiple of the log's.
    compaction_factor: f64,
    /// For each [`FileKind`].
    backlogs: [f64; 2],
    /// For each [`FileKind`], when its last step was due.
    due_times: [Instant; 2],
}

impl State {
    fn compute_rate(&self, kind: FileKind) -> f64 {
        if self.recent_rate < IDLE_BYTES_PER_SECOND {
            return f64::INFINITY;
        }
        let backlog = self.backlogs[kind as usize];
        let (rate, lag) = match kind {
            FileKind::Checkpoint => (self.recent_rate, 2.0 * backlog - 1.0),
            FileKind::Compaction => (self.compaction_factor * self.recent_rate, 2.0 * (backlog - EVEN_BACKLOG)),
        };
        rate.max(MIN_BYTES_PER_SECOND) * LAG_FACTOR.powf(lag.clamp(0.0, MAX_LAG))
    }
}

/// Returns the bytes that compaction must write for each byte of the log at `backlog`.
fn compute_compaction_ratio(backlog: f64) -> f64 {
    let max_ratio = USUAL_COMPACTION_RATIO * RATIO_GROWTH_FACTOR.powf((backlog - PEAK_BACKLOG).max(0.0));
    (MIN_COMPACTION_RATIO * RATIO_GROWTH_FACTOR.powf(backlog - THROTTLE_BACKLOG)).min(max_ratio)
}

pub(crate) struct Pacing(Mutex<State>);

impl Pacing {
    pub fn new() -> Self {
        let now = Instant::now();
        Self(Mutex::new(State {
            reported_at: now,
            log_bytes: 0,
            compacted_bytes: 0,
            credit_bytes: 0.0,
            recent_rate: 0.0,
            sustained_rate: 0.0,
            compaction_factor: 1.0,
            backlogs: [0.0; 2],
            due_times: [now; 2],
        }))
    }

    /// `compaction_backlog` is the number of level 0 files over the number that starts a compaction.
    pub fn update_rates(&self, now: Instant, load: WriteLoad, compaction_backlog: f64) {
        let state = &mut *self.0.lock();
        let seconds = (now - state.reported_at).as_secs_f64().max(0.001);
        let logged_bytes = (load.log_bytes - state.log_bytes) as f64;
        let ratio = compute_compaction_ratio(compaction_backlog);
        let credit_bytes = state.credit_bytes + mem::take(&mut state.compacted_bytes) as f64 / ratio - logged_bytes;
        state.credit_bytes = if compaction_backlog < THROTTLE_BACKLOG {
            MAX_CREDIT_BYTES
        } else {
            credit_bytes.clamp(-MAX_CREDIT_BYTES, MAX_CREDIT_BYTES)
        };
        let rate = logged_bytes / seconds;
        for (average, period) in
            [(&mut state.recent_rate, RECENT_SECONDS), (&mut state.sustained_rate, SUSTAINED_SECONDS)]
        {
            *average += (rate - *average) * (1.0 - (-seconds / period).exp());
        }
        (state.reported_at, state.log_bytes) = (now, load.log_bytes);
        state.backlogs = [load.checkpoint_backlog, compaction_backlog];
    }

    /// Sets the even rate of compaction, as a multiple of the log's.
    pub fn set_compaction_factor(&self, factor: f64) {
        self.0.lock().compaction_factor = factor;
    }

    /// Returns whether client writes are ahead of compaction's progress.
    pub fn is_backlogged(&self) -> bool {
        self.0.lock().credit_bytes < 0.0
    }

    /// Returns whether client writes are admitted only in proportion to compaction's progress.
    pub fn is_near_backlog(&self) -> bool {
        self.0.lock().backlogs[FileKind::Compaction as usize] >= THROTTLE_BACKLOG
    }

    pub(super) fn is_idle(&self) -> bool {
        self.0.lock().recent_rate < IDLE_BYTES_PER_SECOND
    }

    /// Returns the log's bytes per second over the last seconds, or zero if it is idle.
    pub(super) fn get_sustained_rate(&self) -> f64 {
        let state = self.0.lock();
        if state.recent_rate < IDLE_BYTES_PER_SECOND { 0.0 } else { state.sustained_rate }
    }

    /// Sleeps until the next step of `kind` is due. All compactions share one rate.
    pub(super) fn wait_after_write(&self, kind: FileKind, size_bytes: u64) {
        let (now, mut state) = (Instant::now(), self.0.lock());
        let step_time = Duration::from_secs_f64(size_bytes as f64 / state.compute_rate(kind));
        // RocksDB fills a buffer of several steps at once, so the next step can make up for one late one.
        let due_at = (state.due_times[kind as usize] + step_time).max(now - step_time);
        state.due_times[kind as usize] = due_at;
        if matches!(kind, FileKind::Compaction) {
            state.compacted_bytes += size_bytes;
        }
        drop(state);
        thread::sleep(due_at - now);
    }

    pub(super) fn wait_after_deletion(&self, size_bytes: u64) {
        if !self.is_idle() {
            thread::sleep(Duration::from_secs_f64(size_bytes as f64 / DELETION_BYTES_PER_SECOND));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_rates_follow_the_log_and_grow_with_the_backlog() {
        let (pacing, mut now, mut log_bytes) = (Pacing::new(), Instant::now(), 0);
        pacing.set_compaction_factor(1.25);
        let mut measure_rates = |log_mib_per_second: u64, checkpoint_backlog, compaction_backlog| {
            for _ in 0..20 {
                (now, log_bytes) = (now + Duration::from_secs(1), log_bytes + (log_mib_per_second << 20));
                pacing.update_rates(now, WriteLoad { log_bytes, checkpoint_backlog }, compaction_backlog);
            }
            [FileKind::Checkpoint, FileKind::Compaction].map(|kind| (pacing.0.lock().compute_rate(kind) / MIB).round())
        };
        assert_eq!(measure_rates(1, 0.1, 0.5), [32.0, 32.0]);
        assert_eq!(measure_rates(40, 0.5, 1.0), [40.0, 50.0]);
        assert_eq!(measure_rates(40, 0.75, 1.5), [160.0, 50.0]);
        assert_eq!(measure_rates(40, 1.0, 2.0), [640.0, 800.0]);
        assert_eq!(measure_rates(0, 0.0, 1.0), [f64::INFINITY; 2]);
    }

    #[test]
    fn test_moderate_writes_are_admitted_at_the_peak_backlog_of_bulk_writes() {
        let (pacing, now) = (Pacing::new(), Instant::now());
        for tick in 0..300 {
            pacing.0.lock().compacted_bytes = 12 << 20;
            pacing.update_rates(now, WriteLoad { log_bytes: tick * (3 << 20), checkpoint_backlog: 0.5 }, 2.75);
            assert!(!pacing.is_backlogged(), "tick={tick}");
        }
    }

    #[test]
    fn test_writes_are_admitted_in_proportion_to_compaction() {
        for (compaction_backlog, compacted_mib, expected_mib) in
            [(1.9, 0, 1_000), (2.0, 0, 33), (2.0, 1, 533), (3.0, 1, 318), (4.0, 1, 68)]
        {
            let (pacing, now, mut log_mib) = (Pacing::new(), Instant::now(), 0);
            pacing.update_rates(now, WriteLoad::default(), 0.0);
            for _ in 0..1_000 {
                log_mib += u64::from(!pacing.is_backlogged());
                pacing.0.lock().compacted_bytes = compacted_mib << 20;
                pacing.update_rates(
                    now,
                    WriteLoad { log_bytes: log_mib << 20, checkpoint_backlog: 0.0 },
                    compaction_backlog,
                );
            }
            assert!(log_mib.abs_diff(expected_mib) <= 1, "compaction_backlog={compaction_backlog}, log_mib={log_mib}");
        }
    }
}
