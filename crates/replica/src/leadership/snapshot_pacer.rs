//! Sizes the chunks of one snapshot so that they build no queue in front of requests.
//!
//! Chunks share their connection and their receiver with all other traffic. They shrink while their round trip exceeds
//! the shortest one by more than a target. A missing replica is a risk, so a copy that falls behind its
//! schedule uses full chunks whatever the delay is. See `journal/402-failover.md`.

use std::time::Duration;

use coppicedb_protocol::MonotonicTime;

const TARGET_QUEUEING_DELAY: Duration = Duration::from_millis(5);
/// The schedule copies the store at an even rate over this time.
const SCHEDULE_DURATION: Duration = Duration::from_secs(60);
const MIN_CHUNK_BYTES: usize = 8 << 10;

pub(super) struct SnapshotPacer {
    chunk_bytes: usize,
    max_chunk_bytes: usize,
    /// An estimate, which omits the writes since the last checkpoint.
    store_bytes: u64,
    sent_bytes: u64,
    started_at: MonotonicTime,
    /// The sequence and the send time of the chunk that is being timed.
    timed_chunk: Option<(u64, MonotonicTime)>,
    min_round_trip: Duration,
}

impl SnapshotPacer {
    pub fn new(max_chunk_bytes: usize, store_bytes: u64, now: MonotonicTime) -> Self {
        Self {
            chunk_bytes: MIN_CHUNK_BYTES.min(max_chunk_bytes),
            max_chunk_bytes,
            store_bytes,
            sent_bytes: 0,
            started_at: now,
            timed_chunk: None,
            min_round_trip: Duration::MAX,
        }
    }

    /// Returns the size of the next chunk's entries. The first chunk is full, so that a small store needs no other.
    pub fn get_chunk_bytes(&self, now: MonotonicTime) -> usize {
        let due_fraction = (now - self.started_at).div_duration_f64(SCHEDULE_DURATION);
        let is_ahead = due_fraction < 1.0 && self.sent_bytes as f64 > due_fraction * self.store_bytes as f64;
        if is_ahead { self.chunk_bytes } else { self.max_chunk_bytes }
    }

    pub fn observe_chunk(&mut self, sequence: u64, size_bytes: usize, now: MonotonicTime) {
        self.sent_bytes += size_bytes as u64;
        self.timed_chunk.get_or_insert((sequence, now));
    }

    /// Records that the receiver has the first `chunk_count` chunks.
    pub fn observe_acknowledgment(&mut self, chunk_count: u64, now: MonotonicTime) {
        let Some((_, sent_at)) = self.timed_chunk.take_if(|(sequence, _)| *sequence < chunk_count) else { return };
        let round_trip = now - sent_at;
        self.min_round_trip = self.min_round_trip.min(round_trip);
        let has_queued = round_trip > self.min_round_trip + TARGET_QUEUEING_DELAY;
        let chunk_bytes = if has_queued { self.chunk_bytes / 2 } else { self.chunk_bytes + self.chunk_bytes / 4 };
        self.chunk_bytes = chunk_bytes.max(MIN_CHUNK_BYTES).min(self.max_chunk_bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies `store_bytes`, one chunk at a time, over a link with a round trip of 2 ms and 10 MB/s. Returns the seconds
    /// that it takes, and the longest round trip after the first.
    fn copy_store(store_bytes: u64) -> (u64, Duration) {
        let mut now = MonotonicTime::default();
        let mut pacer = SnapshotPacer::new(256 << 10, store_bytes, now);
        let mut round_trips = Vec::new();
        while pacer.sent_bytes < store_bytes {
            let size_bytes = pacer.get_chunk_bytes(now);
            let round_trip = Duration::from_micros(2_000 + size_bytes as u64 / 10);
            pacer.observe_chunk(round_trips.len() as u64, size_bytes, now);
            now = now + round_trip;
            round_trips.push(round_trip);
            pacer.observe_acknowledgment(round_trips.len() as u64, now);
        }
        ((now - MonotonicTime::default()).as_secs(), *round_trips[1..].iter().max().unwrap())
    }

    #[test]
    fn test_copy_that_is_ahead_of_its_schedule_builds_no_queue() {
        let (seconds, max_round_trip) = copy_store(100_000_000);
        assert!(seconds < 20 && max_round_trip < Duration::from_millis(10), "{seconds} s, {max_round_trip:?}");
    }

    #[test]
    fn test_copy_that_is_behind_its_schedule_uses_the_whole_link() {
        assert_eq!(copy_store(1_000_000_000).0, 107);
    }
}
