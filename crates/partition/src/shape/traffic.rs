//! Measures one leaf's traffic in windows: exact counts, and a uniform sample of the keys.

use coppicedb_model::{Key, KeyRange, get_hash_prefix};
use coppicedb_protocol::{HotKey, MonotonicTime, compute_load};
use std::collections::BTreeMap;
use std::time::Duration;

const MAX_SAMPLE_COUNT: usize = 256;
/// The weight of the latest window in the reported rate.
const RATE_SMOOTHING: f64 = 0.6;
/// A decaying rate below this is zero.
const MIN_RATE: f64 = 0.01;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Access {
    Read,
    Write,
}

#[derive(Clone)]
pub(super) struct Sample {
    pub(super) key: Key,
    /// The order of arrival in its window.
    pub(super) ordinal: usize,
    pub(super) time: MonotonicTime,
}

/// The accesses of one kind.
#[derive(Default)]
pub(super) struct Meter {
    open_count: usize,
    open_samples: Vec<Sample>,
    /// The sample of the last complete window.
    pub(super) samples: Vec<Sample>,
    /// The rate of the last complete window.
    pub(super) window_rate: f64,
    smoothed_rate: f64,
}

impl Meter {
    fn close_window(&mut self, elapsed: Duration) {
        self.window_rate = std::mem::take(&mut self.open_count) as f64 / elapsed.as_secs_f64();
        self.samples = std::mem::take(&mut self.open_samples);
        self.smoothed_rate += RATE_SMOOTHING * (self.window_rate - self.smoothed_rate);
        if self.smoothed_rate < MIN_RATE {
            self.smoothed_rate = 0.0;
        }
    }

    /// Returns whether the rate is over `limit` both now and on average. One window that is only slightly over is
    /// noise.
    pub(super) fn exceeds_limit(&self, limit: u32) -> bool {
        self.window_rate.min(self.smoothed_rate) > f64::from(limit)
    }

    fn get_sample_rate(&self) -> f64 {
        self.window_rate / self.samples.len().max(1) as f64
    }

    fn select_range(&self, range: &KeyRange) -> Self {
        let samples: Vec<_> = self.samples.iter().filter(|sample| range.contains(&sample.key)).cloned().collect();
        let window_rate = self.get_sample_rate() * samples.len() as f64;
        Self { samples, window_rate, smoothed_rate: window_rate, ..Self::default() }
    }
}

pub(crate) struct Traffic {
    pub(super) reads: Meter,
    pub(super) writes: Meter,
    window_start: MonotonicTime,
    /// The end of the last window in which the leaf was not cold.
    pub(super) warm_at: MonotonicTime,
    /// When a migration brought the leaf, or an ancestor, to this leader.
    pub(crate) arrived_at: Option<MonotonicTime>,
}

impl Traffic {
    pub(crate) fn new(now: MonotonicTime) -> Self {
        Self { reads: Meter::default(), writes: Meter::default(), window_start: now, warm_at: now, arrived_at: None }
    }

    /// Returns the traffic of a migrated leaf, which had these rates in its previous group.
    pub(crate) fn from_migration(now: MonotonicTime, write_rate: f64, read_rate: f64) -> Self {
        let build_meter = |smoothed_rate| Meter { smoothed_rate, ..Meter::default() };
        Self { reads: build_meter(read_rate), writes: build_meter(write_rate), arrived_at: Some(now), ..Self::new(now) }
    }

    /// Returns the traffic of a child leaf, as far as the sample shows it.
    pub(super) fn select_range(&self, now: MonotonicTime, range: &KeyRange) -> Self {
        let reads = self.reads.select_range(range);
        let writes = self.writes.select_range(range);
        Self { reads, writes, arrived_at: self.arrived_at, ..Self::new(now) }
    }

    pub(crate) fn record_access(&mut self, key: &Key, access: Access, time: MonotonicTime, rng: &mut fastrand::Rng) {
        let meter = if access == Access::Read { &mut self.reads } else { &mut self.writes };
        let ordinal = meter.open_count;
        meter.open_count += 1;
        if ordinal < MAX_SAMPLE_COUNT {
            meter.open_samples.push(Sample { key: key.clone(), ordinal, time });
        } else if let Some(sample) = meter.open_samples.get_mut(rng.usize(..=ordinal)) {
            *sample = Sample { key: key.clone(), ordinal, time };
        }
    }

    /// Ends the window and returns true, unless less than half of `window` has passed since the leaf was created.
    pub(super) fn close_window(&mut self, now: MonotonicTime, window: Duration) -> bool {
        let elapsed = now - self.window_start;
        if elapsed < window / 2 {
            return false;
        }
        self.window_start = now;
        self.reads.close_window(elapsed);
        self.writes.close_window(elapsed);
        true
    }

    pub(crate) fn get_write_rate(&self) -> f64 {
        self.writes.smoothed_rate
    }

    pub(crate) fn get_read_rate(&self) -> f64 {
        self.reads.smoothed_rate
    }

    pub(crate) fn get_load(&self) -> f64 {
        compute_load(self.get_write_rate(), self.get_read_rate())
    }
}

/// Returns up to `max_count` of the busiest hash keys and as many of the busiest items, by the samples of `leaves`.
pub(crate) fn find_hot_keys<'a>(leaves: impl Iterator<Item = &'a Traffic>, max_count: usize) -> Vec<HotKey> {
    let mut rates: BTreeMap<(bool, &[u8]), [f64; 2]> = BTreeMap::new();
    for traffic in leaves {
        for (kind_index, meter) in [&traffic.writes, &traffic.reads].into_iter().enumerate() {
            for Sample { key, .. } in &meter.samples {
                for entry in [(false, &key[..]), (true, get_hash_prefix(key))] {
                    rates.entry(entry).or_default()[kind_index] += meter.get_sample_rate();
                }
            }
        }
    }
    let mut ranked: Vec<_> = rates.into_iter().collect();
    ranked.sort_by(|(_, left), (_, right)| compute_load(right[0], right[1]).total_cmp(&compute_load(left[0], left[1])));
    let select_kind = |kind| ranked.iter().filter(move |((is_hash_key, _), _)| *is_hash_key == kind).take(max_count);
    let build_hot_key = |&((is_hash_key, key), [write_rate, read_rate]): &((bool, &[u8]), [f64; 2])| HotKey {
        key: Key::copy_from_slice(key),
        is_hash_key,
        write_rate,
        read_rate,
    };
    select_kind(true).chain(select_kind(false)).map(build_hot_key).collect()
}
