//! Spreads the I/O of checkpoints and compactions over time.
//!
//! The log shares the disk, and its syncs would queue behind a file that is written or read at full speed. See
//! `journal/063-background-writes.md`.

use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

/// The bytes between two sleeps.
pub(crate) const STEP_BYTES: u64 = 1 << 20;
/// A checkpoint is never slower than this, so a small one ends at once.
const MIN_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// One pass over the file takes at most this share of the time in which its changes accumulated.
const MAX_TIME_SHARE: f64 = 0.25;
const MIN_COMPACTION_BYTES_PER_SECOND: u64 = 64 << 20;

/// Returns the bytes per second that compaction may write after a checkpoint of `size_bytes`.
///
/// `backlog` is the number of level 0 files over the number that starts a compaction. The limit equals the rate of
/// writes at 1 and is 16 times that at 3, where the node sheds writes, so it settles at the rate that compaction needs.
fn compute_compaction_rate(size_bytes: usize, fill_time: Duration, backlog: f64) -> u64 {
    let write_rate = size_bytes as f64 / fill_time.as_secs_f64().max(0.1);
    let rate = write_rate.max(MIN_COMPACTION_BYTES_PER_SECOND as f64) * 4f64.powf(backlog.clamp(1.0, 4.0) - 1.0);
    rate as u64
}

/// Limits the total rate of the compaction threads. RocksDB's own limiter cannot be changed through its C interface.
pub(crate) struct CompactionPacer {
    bytes_per_second: AtomicU64,
    size_bytes: AtomicU64,
    /// When the last step was due.
    due_at: Mutex<Instant>,
}

impl CompactionPacer {
    /// There is no limit before the first checkpoint, so a backlog from before a restart clears at full speed.
    pub fn new() -> Self {
        Self {
            bytes_per_second: AtomicU64::new(u64::MAX),
            size_bytes: AtomicU64::new(0),
            due_at: Mutex::new(Instant::now()),
        }
    }

    /// Sets the limit. The parameters are those of [`compute_compaction_rate`].
    pub fn update_rate(&self, size_bytes: usize, fill_time: Duration, backlog: f64) {
        self.bytes_per_second.store(compute_compaction_rate(size_bytes, fill_time, backlog), Ordering::Relaxed);
    }

    /// Counts an entry that a compaction writes, and sleeps after each step until the next one is due.
    pub fn count_entry(&self, size_bytes: u64) {
        let previous_bytes = self.size_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        if previous_bytes % STEP_BYTES + size_bytes >= STEP_BYTES {
            let step_time =
                Duration::from_secs_f64(STEP_BYTES as f64 / self.bytes_per_second.load(Ordering::Relaxed) as f64);
            let (now, mut due_at) = (Instant::now(), self.due_at.lock().expect("no holder panics"));
            *due_at = now.max(*due_at + step_time);
            let delay = *due_at - now;
            drop(due_at);
            thread::sleep(delay);
        }
    }
}

/// Limits the rate of one pass over a checkpoint's table file.
pub(crate) struct Pacer {
    started_at: Instant,
    bytes_per_second: f64,
    next_step_bytes: u64,
}

impl Pacer {
    /// The file has at most `size_bytes` of changes, which accumulated over `fill_time`.
    pub fn start(size_bytes: usize, fill_time: Duration) -> Self {
        let required_rate = size_bytes as f64 / (fill_time.as_secs_f64() * MAX_TIME_SHARE);
        let bytes_per_second = required_rate.max(MIN_BYTES_PER_SECOND);
        Self { started_at: Instant::now(), bytes_per_second, next_step_bytes: STEP_BYTES }
    }

    /// Sleeps until the first `size_bytes` of the file are due.
    pub fn wait_until_due(&mut self, size_bytes: u64) {
        if size_bytes >= self.next_step_bytes {
            self.next_step_bytes = size_bytes + STEP_BYTES;
            let due_time = Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second);
            thread::sleep(due_time.saturating_sub(self.started_at.elapsed()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_compaction_rate_grows_with_writes_and_backlog() {
        let compute_mib = |fill_seconds, backlog| {
            compute_compaction_rate(256 << 20, Duration::from_secs(fill_seconds), backlog) >> 20
        };
        assert_eq!([compute_mib(100, 0.0), compute_mib(2, 1.0), compute_mib(2, 2.0)], [64, 128, 512]);
        assert_eq!(compute_mib(100, 3.0), 1024);
    }
}
