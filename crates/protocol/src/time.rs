//! Monotonic time, which expires things, and hybrid logical time, which orders them.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// Nanoseconds since a process started. Readings of different processes are not comparable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MonotonicTime(pub u64);

impl From<MonotonicTime> for Duration {
    /// Returns the time since the clock's origin.
    fn from(time: MonotonicTime) -> Self {
        Self::from_nanos(time.0)
    }
}

impl Add<Duration> for MonotonicTime {
    type Output = Self;

    fn add(self, duration: Duration) -> Self {
        Self(self.0.saturating_add(u64::try_from(duration.as_nanos()).unwrap_or(u64::MAX)))
    }
}

impl Sub for MonotonicTime {
    type Output = Duration;

    /// Saturates at zero.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A hybrid logical clock value, in nanoseconds. It only orders events: nothing expires by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Timestamp(#[serde(with = "postcard::fixint::le")] pub u64);

/// A clock that advances with monotonic time and keeps the offset to any later clock that it observes.
///
/// The wall clock is read once, at start, so setting it afterwards has no effect.
#[derive(Debug)]
pub struct HybridClock {
    latest: u64,
    advanced_at: MonotonicTime,
    wall_time: Duration,
}

impl HybridClock {
    /// Creates a clock that reads `unix_time` at `now`.
    pub fn new(unix_time: Duration, now: MonotonicTime) -> Self {
        // The bound leaves 292 years of range after any wall clock reading.
        Self { latest: unix_time.as_nanos().min(i64::MAX as u128) as u64, advanced_at: now, wall_time: unix_time }
    }

    /// Adds the monotonic time that passed since the last call.
    pub fn advance_to(&mut self, now: MonotonicTime) {
        self.latest = self.latest.saturating_add(now.0.saturating_sub(self.advanced_at.0));
        self.wall_time = self.wall_time.saturating_add(now - self.advanced_at);
        self.advanced_at = self.advanced_at.max(now);
    }

    /// Returns the Unix time of the start plus the monotonic time since. No observed timestamp changes it.
    pub fn get_wall_time(&self) -> Duration {
        self.wall_time
    }

    /// Makes every later timestamp greater than `timestamp`.
    pub fn observe_timestamp(&mut self, timestamp: Timestamp) {
        self.latest = self.latest.max(timestamp.0);
    }

    /// Returns a value no lower than any that was issued or observed.
    pub fn get_latest(&self) -> Timestamp {
        Timestamp(self.latest)
    }

    /// Returns a value greater than any that was issued or observed.
    pub fn issue_timestamp(&mut self) -> Timestamp {
        self.latest = self.latest.saturating_add(1);
        Timestamp(self.latest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_clock_keeps_offset_to_later_clock() {
        let mut clock = HybridClock::new(Duration::from_nanos(100), MonotonicTime(0));
        clock.observe_timestamp(Timestamp(5_000));
        clock.observe_timestamp(Timestamp(200));
        clock.advance_to(MonotonicTime(70));
        assert_eq!(clock.issue_timestamp(), Timestamp(5_071));
        assert_eq!(clock.issue_timestamp(), Timestamp(5_072));
    }
}
