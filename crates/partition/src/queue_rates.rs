//! Measures how fast the queue of each contended item serves its prepares.

use coppicedb_model::Key;
use coppicedb_protocol::MonotonicTime;
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The median of this many intervals ignores a stall, and is zero for prepares that share their item.
const SAMPLE_COUNT: usize = 15;
/// An item is forgotten after this time without a served prepare.
const RETENTION: Duration = Duration::from_secs(1);

#[derive(Default)]
struct ServiceMeter {
    served_at: MonotonicTime,
    /// How long each of the latest prepares was the next in the queue, as a ring.
    intervals_us: [u32; SAMPLE_COUNT],
    next_index: usize,
}

#[derive(Default)]
pub(crate) struct QueueRates {
    meters: FxHashMap<Key, ServiceMeter>,
}

impl QueueRates {
    /// Records that a prepare which has waited for `key` since `arrived_at` has voted.
    pub(crate) fn record_service(&mut self, key: &Key, arrived_at: MonotonicTime, now: MonotonicTime) {
        let meter = self.meters.entry(key.clone()).or_default();
        let interval = now - std::mem::replace(&mut meter.served_at, now).max(arrived_at);
        meter.intervals_us[meter.next_index] = interval.as_micros().try_into().unwrap_or(u32::MAX);
        meter.next_index = (meter.next_index + 1) % SAMPLE_COUNT;
    }

    /// Returns how many prepares the queue of `key` serves within `duration`, if that is known and limited.
    pub(crate) fn count_served_prepares(&self, key: &Key, duration: Duration) -> Option<usize> {
        let mut intervals_us = self.meters.get(key)?.intervals_us;
        let median_us = *intervals_us.select_nth_unstable(SAMPLE_COUNT / 2).1;
        (duration.as_micros() as usize).checked_div(median_us as usize)
    }

    pub(crate) fn remove_idle_items(&mut self, now: MonotonicTime) {
        self.meters.retain(|_, meter| now < meter.served_at + RETENTION);
    }
}
