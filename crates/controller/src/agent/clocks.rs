//! Finds a wall clock time that has certainly passed, for time to live.
//!
//! Invariant: the result is no later than the readings of two machines, unless the cluster has only one. The nodes of a
//! machine share its clock, so they count once. Gateway-only nodes expire nothing, and their clocks are not read.
//! Only a synchronized clock counts towards those two, less its maximum error.
//! A clock that has stepped forward is read as if it had not, until the step has lasted for a day.

use super::Agent;
use super::tasks::Target;
use crate::messages::{Answer, Query};
use crate::{AdminError, AgreedTime};
use coppicedb_protocol::{MonotonicTime, NodeState, PeerClockBounds};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The median of three clocks is right although one is ahead or behind.
const OTHER_MACHINE_COUNT: usize = 2;

/// The version from which a node answers with [`Answer::PreciseClock`].
const PRECISE_CLOCK_FORMAT_VERSION: u32 = 10;

/// Two clocks that are ahead look like one that is behind, so the result is at most this far ahead of every reading.
const MAX_LEAD_SECONDS: u64 = 600;
/// A larger change of the wall clock against the monotonic clock is a step.
const MAX_SLEW_SECONDS: u64 = 5;
/// How long a step must last before it is believed.
const STEP_CONFIRMATION_DELAY: Duration = Duration::from_secs(24 * 60 * 60);

/// Checks the readings of this machine's wall clock against the monotonic clock.
pub(super) struct StepFilter {
    /// A reading that is believed.
    reference: Reading,
    /// The first reading after the latest step.
    step: Option<Reading>,
}

#[derive(Clone, Copy)]
struct Reading {
    unix_seconds: u64,
    time: MonotonicTime,
}

impl Reading {
    /// Returns what the clock reads at `now` if it has not stepped since.
    fn project_seconds(self, now: MonotonicTime) -> u64 {
        self.unix_seconds + (now - self.time).as_secs()
    }

    fn is_continued_by(self, later: Self) -> bool {
        later.unix_seconds.abs_diff(self.project_seconds(later.time)) <= MAX_SLEW_SECONDS
    }
}

impl StepFilter {
    pub(super) fn new(unix_seconds: u64, now: MonotonicTime) -> Self {
        Self { reference: Reading { unix_seconds, time: now }, step: None }
    }

    /// Returns `unix_seconds` without any step forward that is not yet believed.
    fn filter_reading(&mut self, unix_seconds: u64, now: MonotonicTime) -> u64 {
        let reading = Reading { unix_seconds, time: now };
        if self.reference.is_continued_by(reading) {
            self.step = None;
            return unix_seconds;
        }
        let expected_seconds = self.reference.project_seconds(now);
        self.step = self.step.filter(|step| step.is_continued_by(reading));
        if self.step.is_none() && unix_seconds > expected_seconds {
            tracing::warn!(
                step_seconds = unix_seconds - expected_seconds,
                "the wall clock has stepped forward; time to live ignores the step for a day; see --confirmed-time"
            );
        }
        if now - self.step.get_or_insert(reading).time < STEP_CONFIRMATION_DELAY {
            return unix_seconds.min(expected_seconds);
        }
        *self = Self::new(unix_seconds, now);
        unix_seconds
    }
}

/// What one machine's wall clock shows.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ClockReading {
    /// Without a recent step forward.
    unix_seconds: u64,
    unfiltered_seconds: u64,
    /// It covers an unconfirmed jump across a restart, and is `None` if the clock is not synchronized.
    max_error: Option<Duration>,
}

impl ClockReading {
    /// Returns a Unix time that has passed according to the machine's time service.
    fn compute_confirmed_seconds(&self) -> Option<u64> {
        Some(self.unix_seconds.saturating_sub(self.max_error?.as_secs_f64().ceil() as u64))
    }
}

/// Another machine's answer.
pub(super) struct PeerReading {
    pub reading: ClockReading,
    /// `None` if the answer has only whole seconds.
    pub unix_time: Option<Duration>,
    pub received_at: MonotonicTime,
}

impl PeerReading {
    /// The query ends at `now`, which is long after this answer if another machine is silent.
    fn compute_bounds(&self, now: MonotonicTime) -> PeerClockBounds {
        let second = Duration::from_secs(self.reading.unfiltered_seconds);
        PeerClockBounds {
            max_start_time: self.unix_time.unwrap_or(second + Duration::from_secs(1)),
            min_end_time: self.unix_time.unwrap_or(second) + (now - self.received_at),
        }
    }
}

/// By machine.
pub(super) type ClockReadings = BTreeMap<String, PeerReading>;

/// Returns the latest time that `min_count` of `times` have reached.
fn find_reached_time(mut times: Vec<u64>, min_count: usize) -> Option<u64> {
    times.sort_unstable();
    times.iter().nth_back(min_count - 1).copied()
}

impl Agent {
    /// Returns whether time to live would read this node's wall clock, but does not count it.
    pub fn is_clock_unsynchronized(&self) -> bool {
        !self.config.node.is_gateway_only && (self.config.read_clock_error)().is_none()
    }

    fn take_clock_reading(&mut self, now: MonotonicTime) -> ClockReading {
        // In the other order, a first synchronization in between would vouch for a wrong time.
        let (max_error, unfiltered_seconds) = ((self.config.read_clock_error)(), (self.config.read_unix_seconds)());
        let unix_seconds = self.step_filter.filter_reading(unfiltered_seconds, now);
        let jump = Duration::from_secs(unix_seconds.saturating_sub((self.config.read_max_confirmed_seconds)()));
        ClockReading { unix_seconds, unfiltered_seconds, max_error: max_error.map(|error| error.max(jump)) }
    }

    pub(super) fn read_clock(&mut self, now: MonotonicTime) -> Answer {
        let (machine, reading) = (self.config.node.machine.clone(), self.take_clock_reading(now));
        if self.format_version < PRECISE_CLOCK_FORMAT_VERSION {
            return Answer::Clock { machine, reading };
        }
        Answer::PreciseClock { machine, reading, unix_time: (self.config.read_unix_time)() }
    }

    /// Prefers this node's successors, to which its pings keep connections open.
    pub(super) fn choose_clocks(&self) -> Vec<Target> {
        let own = &self.config.node;
        let mut machines = BTreeSet::from([&own.machine]);
        let successors = self.get_map().iterate_nodes_from(own.id);
        let others = successors.filter(|node| node.can_receive_replicas() && machines.insert(&node.machine));
        others.take(OTHER_MACHINE_COUNT).map(|node| Target::Node(node.peer_address.clone(), Query::ReadClock)).collect()
    }

    pub(super) fn agree_on_time(
        &mut self,
        now: MonotonicTime,
        mut readings: ClockReadings,
    ) -> Result<AgreedTime, AdminError> {
        let own_reading = self.take_clock_reading(now);
        let own_machine = &self.config.node.machine;
        readings.remove(own_machine);
        let other_bounds = readings.values().map(|peer| peer.compute_bounds(now)).collect();
        let mut readings = BTreeMap::from_iter(readings.into_iter().map(|(machine, peer)| (machine, peer.reading)));
        let other_readings = readings.values().map(|reading| reading.unfiltered_seconds).collect();
        readings.insert(own_machine.clone(), own_reading);
        let mut nodes = self.get_map().nodes.values().filter(|node| !node.is_gateway_only);
        let has_other_machine = nodes.any(|node| node.state != NodeState::Removed && node.machine != *own_machine);
        let min_count = 1 + usize::from(has_other_machine);
        let times = readings.values().map(|reading| reading.unix_seconds);
        let reached_seconds = find_reached_time(times.clone().collect(), min_count).ok_or_else(|| {
            AdminError::Unavailable(format!("no machine but {own_machine} gave the time of its clock"))
        })?;
        let unix_seconds = times.map(|time| time + MAX_LEAD_SECONDS).fold(reached_seconds, u64::min);
        let confirmed_times = readings.values().filter_map(ClockReading::compute_confirmed_seconds).collect();
        Ok(AgreedTime {
            unix_seconds,
            expiry_unix_seconds: find_reached_time(confirmed_times, min_count).map(|time| time.min(unix_seconds)),
            other_readings,
            other_bounds,
            is_own_clock_synchronized: own_reading.max_error.is_some(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_step_forward_is_believed_only_after_it_has_lasted_for_a_day() {
        const DAY: u64 = 86_400;
        let mut filter = StepFilter::new(10 * DAY, MonotonicTime::default());
        // The elapsed seconds, and the offsets of the reading and of the result from the true time.
        for (elapsed, offset, expected_offset) in [
            (10, 900, 0),
            (20, -900, -900),
            (30, 2, 2),
            (DAY + 20, 900, 0),
            (2 * DAY + 19, 900, 0),
            (2 * DAY + 20, 900, 900),
            (2 * DAY + 30, 900, 900),
            // A small step does not vouch for a later one.
            (3 * DAY, 906, 900),
            (4 * DAY + 10, 90_000, 900),
        ] {
            let now = MonotonicTime::default() + Duration::from_secs(elapsed);
            let add_offset = |offset| (10 * DAY + elapsed).saturating_add_signed(offset);
            assert_eq!(
                filter.filter_reading(add_offset(offset), now),
                add_offset(expected_offset),
                "elapsed={elapsed}"
            );
        }
    }
}
