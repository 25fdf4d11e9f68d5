//! The clock that measures the age of a group's intents across elections and migrations. Only reports read it.
//!
//! It counts monotonic time. A new leader continues from the latest logged reading, plus the time since its replica
//! logged the group's last entry. See `journal/442-intent-lifetimes.md`.
//!
//! Invariant: an age never exceeds the real one. It omits up to 400 ms for each election, and the time
//! after the last entry during which the new leader's process did not run.

use crate::layout::RecordKind;
use coppicedb_protocol::{GroupStore, MonotonicTime};
use serde::{Deserialize, Serialize};
use std::ops::Sub;
use std::time::Duration;

/// A reading of one group's [`IntentClock`], in milliseconds. It is negative for an intent that is older than the
/// clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct IntentTime(i64);

impl Sub<Duration> for IntentTime {
    type Output = Self;

    fn sub(self, duration: Duration) -> Self {
        Self(self.0 - duration.as_millis() as i64)
    }
}

/// Of two estimates of one group's clock, the greater is the more accurate.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IntentClock {
    offset_ms: i64,
}

fn convert_to_milliseconds(time: MonotonicTime) -> i64 {
    (time.0 / 1_000_000) as i64
}

impl IntentClock {
    /// Returns the clock that had `reading` at `time`.
    pub(crate) fn from_reading(reading: IntentTime, time: MonotonicTime) -> Self {
        Self { offset_ms: reading.0 - convert_to_milliseconds(time) }
    }

    /// Continues the clock of the previous leader. `prepare_times` are the readings that the stored intents have.
    pub(crate) fn load(
        store: &mut dyn GroupStore,
        now: MonotonicTime,
        prepare_times: impl Iterator<Item = IntentTime>,
    ) -> Self {
        let reading = prepare_times.chain(RecordKind::IntentClock.load_records(store)).max().unwrap_or_default();
        Self::from_reading(reading, store.get_last_entry_time().unwrap_or(now))
    }

    pub(crate) fn save(self, store: &mut dyn GroupStore, now: MonotonicTime) {
        RecordKind::IntentClock.put_record(store, &[], &self.read_time(now));
    }

    pub(crate) fn read_time(self, now: MonotonicTime) -> IntentTime {
        IntentTime(self.offset_ms + convert_to_milliseconds(now))
    }

    pub(crate) fn measure_age(self, prepared_at: IntentTime, now: MonotonicTime) -> Duration {
        Duration::from_millis(u64::try_from(self.read_time(now).0 - prepared_at.0).unwrap_or(0))
    }
}
