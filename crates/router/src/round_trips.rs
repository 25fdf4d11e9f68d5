//! The median round trip of the calls to all groups together.
//!
//! It lengthens the timeouts that would otherwise answer a slow cluster with more messages
//! (journal/decisions/250-congestion-collapse.md). A few dead or slow groups do not move it.

use std::time::Duration;

const SAMPLE_COUNT: usize = 15;
/// Bounds the timeouts that derive from the round trip.
pub(crate) const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct RoundTrips {
    /// The latest latencies, as a ring.
    samples: [Duration; SAMPLE_COUNT],
    next_sample_index: usize,
}

impl RoundTrips {
    pub fn record_sample(&mut self, latency: Duration) {
        self.samples[self.next_sample_index] = latency;
        self.next_sample_index = (self.next_sample_index + 1) % SAMPLE_COUNT;
    }

    pub fn get_median(&self) -> Duration {
        let mut samples = self.samples;
        MAX_ROUND_TRIP.min(*samples.select_nth_unstable(SAMPLE_COUNT / 2).1)
    }
}
