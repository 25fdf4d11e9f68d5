//! The schedule of a run: a warm-up, then steps of equal length.
//!
//! Invariant: a run starts on a whole Unix second, so the timelines of several processes line up.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context as _, Result};

/// The step length of a run that ends when its traffic is exhausted.
pub(crate) const UNLIMITED_SECONDS: u32 = u32::MAX;

#[derive(Clone)]
pub(crate) struct Schedule {
    pub start: Instant,
    pub start_unix_seconds: u64,
    pub warmup_seconds: u32,
    pub step_seconds: u32,
    /// Each step's requests per second over all processes, or the single step `None` for a closed loop.
    pub rates: Vec<Option<f64>>,
}

impl Schedule {
    pub fn new(
        start_unix_seconds: u64,
        warmup_seconds: u32,
        step_seconds: u32,
        rates: Vec<Option<f64>>,
    ) -> Result<Self> {
        let start = (Instant::now() + Duration::from_secs(start_unix_seconds)).checked_sub(get_unix_time());
        let start = start.with_context(|| format!("--start-at={start_unix_seconds} is too far in the past"))?;
        Ok(Self { start, start_unix_seconds, warmup_seconds, step_seconds, rates })
    }

    /// Returns the start of the step at `index`. The index after the last step gives the end of the run.
    pub fn get_step_start(&self, index: usize) -> Instant {
        self.start + Duration::from_secs(u64::from(self.warmup_seconds) + index as u64 * u64::from(self.step_seconds))
    }

    pub fn get_end(&self) -> Instant {
        self.get_step_start(self.rates.len())
    }

    /// Returns the step that contains `time`, or `None` during the warm-up and after the end.
    pub fn get_step_index(&self, time: Instant) -> Option<usize> {
        let elapsed = time.checked_duration_since(self.get_step_start(0))?;
        Some((elapsed.as_secs() / u64::from(self.step_seconds)) as usize).filter(|&index| index < self.rates.len())
    }

    /// Returns the part of the measured time that has passed at `time`.
    pub fn get_elapsed_fraction(&self, time: Instant) -> f64 {
        let elapsed_seconds = time.saturating_duration_since(self.get_step_start(0)).as_secs_f64();
        elapsed_seconds / (f64::from(self.step_seconds) * self.rates.len() as f64)
    }
}

pub(crate) fn get_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
