//! Tells whether the engine's reads wait for the disk.

use std::cell::Cell;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use nix::sys::resource::{UsageWho, getrusage};

use crate::TableIo;

/// A shorter read cannot have waited for a disk. A longer one can also have been preempted.
const SLOW_READ_DURATION: Duration = Duration::from_micros(40);
/// The moving average covers about this many reads.
const SAMPLE_COUNT: u32 = 512;
const FRACTION_SCALE: u32 = 1 << 20;
/// At this share of slow reads, waiting for them costs about as much as passing every read to another thread.
const COLD_FRACTION: u32 = FRACTION_SCALE / 16;

/// The share of recent reads that were slow. Concurrent updates can overwrite each other, which only drops samples.
pub(crate) struct ReadMonitor {
    slow_fraction: AtomicU32,
}

impl ReadMonitor {
    /// With direct I/O, the reads are cold from the start.
    pub fn new(table_io: TableIo) -> Self {
        Self { slow_fraction: AtomicU32::new(if table_io == TableIo::Direct { FRACTION_SCALE } else { 0 }) }
    }

    /// Returns the result of `read_keys`, which also tells how many reads for its `key_count` keys have waited.
    pub fn time_batch<T>(&self, key_count: usize, read_keys: impl FnOnce() -> (T, usize)) -> T {
        let started_at = Instant::now();
        let (result, deferred_count) = read_keys();
        // A kernel that defers no read blocks instead.
        let slow_count = if is_slow_read(started_at) && deferred_count == 0 { key_count } else { deferred_count };
        (0..key_count).for_each(|index| self.record_read(index < slow_count));
        result
    }

    pub fn is_cold(&self) -> bool {
        self.slow_fraction.load(Ordering::Relaxed) > COLD_FRACTION
    }

    fn record_read(&self, is_slow: bool) {
        let fraction = self.slow_fraction.load(Ordering::Relaxed);
        let fraction = fraction - fraction / SAMPLE_COUNT + u32::from(is_slow) * (FRACTION_SCALE / SAMPLE_COUNT);
        self.slow_fraction.store(fraction, Ordering::Relaxed);
    }
}

fn is_slow_read(started_at: Instant) -> bool {
    started_at.elapsed() > SLOW_READ_DURATION && has_read_from_disk()
}

/// Returns whether the calling thread has read from a disk since its previous call.
fn has_read_from_disk() -> bool {
    thread_local!(static BLOCK_COUNT: Cell<i64> = const { Cell::new(0) });
    let block_count = getrusage(UsageWho::RUSAGE_THREAD).map_or(0, |usage| usage.block_reads());
    BLOCK_COUNT.replace(block_count) != block_count
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_monitor_follows_the_share_of_slow_reads() {
        let monitor = ReadMonitor::new(TableIo::Buffered);
        for (slow_read_period, expected_is_cold) in [(50, false), (8, true), (1, true), (50, false)] {
            (0..5_000).for_each(|index| monitor.record_read(index % slow_read_period == 0));
            assert_eq!(monitor.is_cold(), expected_is_cold, "slow_read_period={slow_read_period}");
        }
    }
}
