//! Disputes the unordered points at which some node's hybrid clock was behind.
//!
//! If the sides of a partition have different hybrid clocks, those of one side *jump* at its end: they advance by more
//! than their monotonic clocks. That holds whether this side has lost time or the other has gained, and involves no wall
//! clock. Each node reports its jumps in an item of the backup's system table.
//!
//! A node that stops loses its unstored report. [`crate::clock_offsets`] finds a large gain without one.

use crate::clock_offsets::compute_point_offset_ms;
use crate::cluster::read_timestamp;
use crate::points::{Sample, Samples, find_backup_table};
use crate::state::StoredState;
use crate::{Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::Timestamp;
use futures_util::future::join;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};
use std::{cell::RefCell, time::Duration};

const JUMPS_STATE_NAME: &str = "clock-jumps";
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// Right clocks jump too, because each new leader can be 50 ms ahead.
const MIN_JUMP: Duration = Duration::from_secs(1);
/// A process starts at its wall clock, and has caught up this long after the backup's group has first answered it.
const START_DELAY: Duration = Duration::from_secs(1);
/// The pause of an ordered point can cause a jump for this long after its timestamp.
const MAX_PAUSE_LAG: Duration = Duration::from_secs(1);
/// How long a round waits for the reports after all groups have answered it.
const REPORT_DELAY: Duration = Duration::from_secs(1);
/// Replaces [`REPORT_DELAY`] after an outage, when nodes must first find the current leaders.
const OUTAGE_REPORT_DELAY: Duration = Duration::from_secs(3);
/// This many unordered points are pending only after an outage.
const MIN_OUTAGE_POINT_COUNT: usize = 12;
/// A process that has watched its clock for longer reports no start of that, so that many nodes have equal reports.
const MAX_REPORTED_WATCH_DURATION: Duration = Duration::from_secs(120);
const MAX_JUMP_COUNT: usize = 64;

/// The times are whole seconds of the hybrid clock after the jump, so that many nodes have equal reports.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ClockJump {
    /// Follows the jump.
    end_seconds: u64,
    /// An ordered point before this time was complete before the jump.
    start_seconds: u64,
    size_seconds: u64,
    /// The first reading of the process, by its clock before the jump, or 0. The jump says nothing about earlier points.
    watch_start_seconds: u64,
}

fn convert_to_seconds(timestamp: Timestamp) -> u64 {
    Duration::from_nanos(timestamp.0).as_secs()
}

/// A hybrid time that was read between two monotonic times.
#[derive(Clone, Copy)]
struct ClockReading {
    started_at: Duration,
    hybrid_time: Duration,
    ended_at: Duration,
}

fn detect_jump(first: ClockReading, earlier: ClockReading, later: ClockReading) -> Option<ClockJump> {
    let elapsed = later.ended_at - earlier.started_at;
    let size = later.hybrid_time.checked_sub(earlier.hybrid_time + elapsed).filter(|&size| size >= MIN_JUMP)?;
    let is_recent_watch = later.ended_at - first.started_at < MAX_REPORTED_WATCH_DURATION;
    Some(ClockJump {
        end_seconds: later.hybrid_time.as_secs() + 1,
        start_seconds: later.hybrid_time.saturating_sub(elapsed + MAX_PAUSE_LAG).as_secs(),
        size_seconds: size.as_secs_f64().round() as u64,
        watch_start_seconds: if is_recent_watch { first.hybrid_time.as_secs() } else { 0 },
    })
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ClockJumps(BTreeSet<ClockJump>);

impl ClockJumps {
    /// Keeps the latest jumps. A jump disputes the earlier points of the same outage too.
    fn insert_jump(&mut self, jump: ClockJump) {
        self.0.insert(jump);
        if self.0.len() > MAX_JUMP_COUNT {
            self.0.pop_first();
        }
    }

    /// Returns the reports that `pending` needs. All groups have answered a round by the monotonic time `answered_at`.
    pub async fn fetch_reports(
        host: &impl Host,
        table_id: TableId,
        pending: &Samples,
        answered_at: Duration,
    ) -> Result<Self> {
        let delay = match pending.borrow().iter().filter(|sample| !sample.is_ordered).count() {
            0 => return Ok(Self::default()),
            1..MIN_OUTAGE_POINT_COUNT => REPORT_DELAY,
            _ => OUTAGE_REPORT_DELAY,
        };
        host.sleep((answered_at + delay).saturating_sub(host.read_monotonic_clock())).await;
        Ok(StoredState::load(host, table_id, JUMPS_STATE_NAME).await?.value)
    }

    async fn store_reports(&self, host: &impl Host, table_id: TableId) -> Result<()> {
        loop {
            let mut state = StoredState::<Self>::load(host, table_id, JUMPS_STATE_NAME).await?;
            let stored = state.value.clone();
            self.0.iter().for_each(|&jump| state.value.insert_jump(jump));
            if state.value == stored || state.try_save(host).await? {
                return Ok(());
            }
        }
    }

    /// Returns [`Sample::disagreement_seconds`] of `samples[index]`, by the jumps between it and the next ordered point.
    ///
    /// `upper_bound_ms` is that of the groups' offsets, and tells whether the point's own clock was the one behind.
    pub fn find_disagreement(&self, samples: &VecDeque<Sample>, index: usize, upper_bound_ms: i64) -> Option<i64> {
        let point = Some(&samples[index]).filter(|sample| !sample.is_ordered)?.point;
        let point_seconds = convert_to_seconds(point.timestamp);
        let mut jumps = self
            .0
            .iter()
            .filter(|jump| (jump.watch_start_seconds..jump.end_seconds).contains(&point_seconds))
            .peekable();
        jumps.peek()?;
        let next_ordered = samples.range(index..).find(|sample| sample.is_ordered);
        let ordered_seconds = next_ordered.map_or(u64::MAX, |sample| convert_to_seconds(sample.point.timestamp));
        let jumps = jumps.filter(|jump| jump.start_seconds <= ordered_seconds);
        let size_seconds = jumps.map(|jump| jump.size_seconds as i64).max()?;
        let was_point_behind = 2 * (upper_bound_ms - compute_point_offset_ms(point)) > size_seconds * 1_000;
        Some(if was_point_behind { -size_seconds } else { size_seconds })
    }
}

/// Returns once the group that stores the points has answered, which puts the hybrid clock above all stored points.
async fn wait_for_backup_group(host: &impl Host) {
    loop {
        if let Some(table_id) = find_backup_table(host)
            && StoredState::<ClockJumps>::load(host, table_id, JUMPS_STATE_NAME).await.is_ok()
        {
            return;
        }
        host.sleep(POLL_INTERVAL).await;
    }
}

/// Adds this node's jumps to `unstored` while a backup runs, for ever.
async fn watch_clock(host: &impl Host, unstored: &RefCell<ClockJumps>) {
    wait_for_backup_group(host).await;
    host.sleep(START_DELAY).await;
    let (mut first, mut previous) = (None, None);
    loop {
        let started_at = host.read_monotonic_clock();
        if find_backup_table(host).is_none() {
            previous = None;
        } else if let Ok(timestamp) = read_timestamp(host).await {
            let (hybrid_time, ended_at) = (Duration::from_nanos(timestamp.0), host.read_monotonic_clock());
            let reading = ClockReading { started_at, hybrid_time, ended_at };
            let first = *first.get_or_insert(reading);
            if let Some(jump) = previous.replace(reading).and_then(|previous| detect_jump(first, previous, reading)) {
                unstored.borrow_mut().insert_jump(jump);
            }
        }
        host.sleep(POLL_INTERVAL).await;
    }
}

/// Reports this node's jumps, for ever.
pub(crate) async fn report_clock_jumps(host: &impl Host) {
    let unstored = RefCell::<ClockJumps>::default();
    let store_jumps = async {
        loop {
            host.sleep(POLL_INTERVAL).await;
            let jumps = unstored.take();
            if !jumps.0.is_empty()
                && let Some(table_id) = find_backup_table(host)
                && let Err(error) = jumps.store_reports(host, table_id).await
            {
                tracing::debug!(%error, "the jumps of the hybrid clock are not yet stored");
                jumps.0.into_iter().for_each(|jump| unstored.borrow_mut().insert_jump(jump));
            }
        }
    };
    join(watch_clock(host, &unstored), store_jumps).await;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{manifest::Point, points::Tables};

    fn build_reading(started_ms: u64, hybrid_ms: u64, ended_ms: u64) -> ClockReading {
        let [started_at, hybrid_time, ended_at] = [started_ms, hybrid_ms, ended_ms].map(Duration::from_millis);
        ClockReading { started_at, hybrid_time, ended_at }
    }

    fn detect_first_jump(earlier: ClockReading, later: ClockReading) -> Option<ClockJump> {
        detect_jump(earlier, earlier, later)
    }

    #[test]
    fn test_slow_reading_is_no_jump() {
        assert_eq!(detect_first_jump(build_reading(0, 100_000, 5_000), build_reading(5_250, 110_000, 10_000)), None);
        let expected = ClockJump { start_seconds: 102, end_seconds: 104, size_seconds: 3, watch_start_seconds: 100 };
        assert_eq!(detect_first_jump(build_reading(0, 100_000, 0), build_reading(250, 103_250, 250)), Some(expected));
    }

    #[test]
    #[should_panic(expected = "known issue 246")]
    fn test_jump_below_one_second_is_detected() {
        assert!(detect_first_jump(build_reading(0, 0, 0), build_reading(250, 1_150, 250)).is_some(), "known issue 246");
    }

    #[test]
    fn test_jump_disputes_only_the_unordered_points_since_the_last_ordered_one() {
        let samples = VecDeque::from_iter((0..9).map(|unix_seconds| Sample {
            point: Point { unix_seconds, timestamp: Timestamp(unix_seconds * 1_000_000_000) },
            tables: Tables::default(),
            disagreement_seconds: None,
            is_ordered: [1, 5].contains(&unix_seconds),
        }));
        let jump = ClockJump { start_seconds: 5, end_seconds: 7, size_seconds: 3, watch_start_seconds: 0 };
        let jumps = ClockJumps([jump].into());
        for (upper_bound_ms, lead) in [(0, 3), (3_000, -3)] {
            let leads = (0..9).map(|index| jumps.find_disagreement(&samples, index, upper_bound_ms).unwrap_or(0));
            assert_eq!(Vec::from_iter(leads), [0, 0, lead, lead, lead, 0, lead, 0, 0]);
        }
        // A restarted process disputes no point from before its start.
        let jumps = ClockJumps([ClockJump { watch_start_seconds: 4, ..jump }].into());
        let disputed_indexes = (0..9).filter(|&index| jumps.find_disagreement(&samples, index, 0).is_some());
        assert_eq!(Vec::from_iter(disputed_indexes), [4, 6]);
    }
}
