//! The clock that measures the age of a group's intents across elections and migrations. Only reports read it.
//!
//! It counts monotonic time. A new leader continues from the latest logged reading, plus the time since its replica
//! logged the group's last entry. See `journal/decisions/442-intent-lifetimes.md`. If its process has started since, only
//! the wall clock tells how long the group was down.
//!
//! Invariant: an age omits up to 400 ms for each election. It exceeds the real one only after such a restart, by the
//! difference between the wall clocks of the two leaders.

use crate::layout::RecordKind;
use coppicedb_protocol::{GroupStore, HybridClock, LeaderContext, MonotonicTime};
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

fn read_wall_ms(clock: &HybridClock) -> i64 {
    clock.get_wall_time().as_millis() as i64
}

impl IntentClock {
    /// Returns the clock that had `reading` at `time`.
    pub(crate) fn from_reading(reading: IntentTime, time: MonotonicTime) -> Self {
        Self { offset_ms: reading.0 - convert_to_milliseconds(time) }
    }

    /// Continues the clock of the previous leader. `latest_prepare_time` is the highest reading of a stored intent.
    pub(crate) fn load(context: &mut LeaderContext<'_>, latest_prepare_time: Option<IntentTime>) -> Self {
        let LeaderContext { store, clock, now, .. } = context;
        let reading = latest_prepare_time.max(RecordKind::IntentClock.load_records(*store).pop()).unwrap_or_default();
        let continued = Self::from_reading(reading, store.get_last_entry_time().unwrap_or(*now));
        let epoch_ms = RecordKind::IntentClockEpoch.load_records::<i64>(*store).pop();
        let wall_reading =
            epoch_ms.filter(|_| !store.has_logged_entry()).map(|epoch_ms| read_wall_ms(clock) - epoch_ms);
        wall_reading.map_or(continued, |reading| continued.max(Self::from_reading(IntentTime(reading), *now)))
    }

    /// Logs the wall clock time at which this clock read zero.
    pub(crate) fn save_epoch(self, context: &mut LeaderContext<'_>) {
        let epoch_ms = read_wall_ms(context.clock) - self.read_time(context.now).0;
        RecordKind::IntentClockEpoch.put_record(context.store, &[], &epoch_ms);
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
