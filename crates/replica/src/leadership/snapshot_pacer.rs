//! Spaces the chunks of one snapshot so that they build no queue in front of requests.
//!
//! Chunks share two threads and a connection with all other traffic. They are therefore small, and each is followed by a
//! pause in proportion to its round trip. A missing replica is a risk, so a copy that falls behind its schedule does
//! not pause, and uses larger chunks. Nor does one that its group's quorum waits for, since that group serves no request.
//! See `journal/decisions/631-returns-and-repairs.md`.

use std::time::Duration;

use coppicedb_protocol::MonotonicTime;

/// The pause after an acknowledgment, in round trips of its chunk.
const PAUSE_FACTOR: u32 = 3;
/// The schedule copies the store at an even rate over this time.
const SCHEDULE_DURATION: Duration = Duration::from_secs(20);
/// The estimate of a store's size omits the writes since the last checkpoint, so it can be far too low.
const MIN_SCHEDULED_BYTES_PER_SECOND: f64 = 1e6;
const MIN_CHUNK_BYTES: usize = 32 << 10;

pub(super) struct SnapshotPacer {
    /// The quorum needs the receiver.
    pub is_urgent: bool,
    max_chunk_bytes: usize,
    scheduled_bytes_per_second: f64,
    /// The time at which the schedule reaches the bytes that were sent.
    scheduled_at: MonotonicTime,
    /// The sequence and the send time of the latest chunk, until it is acknowledged.
    pending_chunk: Option<(u64, MonotonicTime)>,
    paused_until: MonotonicTime,
}

impl SnapshotPacer {
    pub fn new(max_chunk_bytes: usize, store_bytes: u64, now: MonotonicTime) -> Self {
        let bytes_per_second = store_bytes as f64 / SCHEDULE_DURATION.as_secs_f64();
        Self {
            is_urgent: false,
            max_chunk_bytes,
            scheduled_bytes_per_second: bytes_per_second.max(MIN_SCHEDULED_BYTES_PER_SECOND),
            scheduled_at: now,
            pending_chunk: None,
            paused_until: now,
        }
    }

    pub fn get_next_chunk_time(&self) -> MonotonicTime {
        match self.pending_chunk {
            _ if self.is_urgent => MonotonicTime::default(),
            Some(_) => self.scheduled_at,
            None => self.scheduled_at.min(self.paused_until),
        }
    }

    /// Returns the size of the next chunk's entries.
    pub fn get_chunk_bytes(&self, now: MonotonicTime) -> usize {
        if self.is_urgent {
            return self.max_chunk_bytes;
        }
        let overdue_bytes = (now - self.scheduled_at).as_secs_f64() * self.scheduled_bytes_per_second;
        (overdue_bytes as usize).max(MIN_CHUNK_BYTES).min(self.max_chunk_bytes)
    }

    pub fn observe_chunk(&mut self, sequence: u64, size_bytes: usize, now: MonotonicTime) {
        let scheduled_duration = Duration::from_secs_f64(size_bytes as f64 / self.scheduled_bytes_per_second);
        self.scheduled_at = self.scheduled_at + scheduled_duration;
        self.pending_chunk = Some((sequence, now));
    }

    /// Records that the receiver has the first `chunk_count` chunks.
    pub fn observe_acknowledgment(&mut self, chunk_count: u64, now: MonotonicTime) {
        if let Some((_, sent_at)) = self.pending_chunk.take_if(|(sequence, _)| *sequence < chunk_count) {
            self.paused_until = now + (now - sent_at) * PAUSE_FACTOR;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Copies `store_bytes`, one chunk at a time, over a link of 50 MB/s. Returns the seconds that it takes, and the
    /// percentage of that time in which a chunk is in flight.
    fn copy_store(store_bytes: u64, estimated_bytes: u64, latency_us: u64) -> (u64, u64) {
        let mut now = MonotonicTime::default();
        let mut pacer = SnapshotPacer::new(256 << 10, estimated_bytes, now);
        let mut busy_duration = Duration::ZERO;
        let mut sent_bytes = 0;
        let mut chunk_count = 0;
        while sent_bytes < store_bytes {
            now = now.max(pacer.get_next_chunk_time());
            let size_bytes = pacer.get_chunk_bytes(now);
            let round_trip = Duration::from_micros(latency_us + size_bytes as u64 / 50);
            pacer.observe_chunk(chunk_count, size_bytes, now);
            chunk_count += 1;
            sent_bytes += size_bytes as u64;
            busy_duration += round_trip;
            now = now + round_trip;
            pacer.observe_acknowledgment(chunk_count, now);
        }
        let duration = now - MonotonicTime::default();
        (duration.as_secs_f64().round() as u64, (100.0 * busy_duration.div_duration_f64(duration)).round() as u64)
    }

    #[test]
    fn test_copy_that_is_ahead_of_its_schedule_uses_a_quarter_of_the_time() {
        assert_eq!(copy_store(50_000_000, 50_000_000, 500), (7, 25));
    }

    #[test]
    fn test_copy_keeps_its_schedule_despite_a_long_round_trip_or_a_low_estimate() {
        assert_eq!(copy_store(50_000_000, 50_000_000, 20_000).0, 20);
        assert_eq!(copy_store(5_000_000, 0, 100_000).0, 5);
    }

    #[test]
    fn test_copy_that_is_behind_its_schedule_uses_the_whole_link() {
        assert_eq!(copy_store(5_000_000_000, 5_000_000_000, 0), (100, 100));
    }
}
