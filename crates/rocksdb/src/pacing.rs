//! Spreads the I/O of a checkpoint over time.
//!
//! The log shares the disk, and its syncs would queue behind a file that is written or read at full speed. See
//! `journal/063-background-writes.md`.

use std::thread;
use std::time::{Duration, Instant};

/// The bytes between two sleeps.
pub(crate) const STEP_BYTES: u64 = 1 << 20;
/// A checkpoint is never slower than this, so a small one ends at once.
const MIN_BYTES_PER_SECOND: f64 = (256 << 20) as f64;
/// One pass over the file takes at most this share of the time in which its changes accumulated.
const MAX_TIME_SHARE: f64 = 0.25;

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
