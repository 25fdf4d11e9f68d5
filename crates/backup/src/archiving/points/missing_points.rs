//! Has the standbys, the controller's other members, store the points that the coordinator has no sample of.
//!
//! A coordinator whose process has just started lacks the seconds before. It names them in an item of the backup's system
//! table, and waits before it continues the log, which accepts no earlier point afterwards.
//!
//! Invariant: a standby stores only samples that lie between the two named points in both their second and their
//! timestamp, so it displaces none of the coordinator's, and never sets the backup's time back.

use crate::archiving::points::point_log::{PointLog, are_seconds_skipped};
use crate::archiving::points::samples::{Sample, Samples, find_backup_table};
use crate::cluster::requests::find_controller_rank;
use crate::cluster::state::StoredState;
use crate::format::evidence::ClockStatus;
use crate::format::manifest::RestorePoint;
use crate::{Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::GroupId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// How long the coordinator waits for the standbys. Their samples are confirmed only once the controller has a leader.
pub(crate) const STANDBY_TIMEOUT: Duration = Duration::from_secs(5);
/// A standby waits between this and twice this before it skips a second, which is within [`STANDBY_TIMEOUT`].
const MIN_SKIP_DELAY: Duration = Duration::from_millis(1_500);
const REQUEST_STATE_NAME: &str = "missing-points";
const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// The seconds between the log's last point and the coordinator's next sample.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) struct MissingPoints {
    pub after: RestorePoint,
    pub before: RestorePoint,
}

impl MissingPoints {
    /// Replaces the request that the standbys poll.
    pub async fn store_request(self, host: &impl Host, table_id: TableId) -> Result<()> {
        let mut request = StoredState::load(host, table_id, REQUEST_STATE_NAME).await?;
        request.value = Some(self);
        request.save(host).await
    }

    /// A disputed sample is excluded, because its second may be that of a wrong clock.
    fn accepts_sample(&self, sample: &Sample) -> bool {
        let is_before = |left: RestorePoint, right: RestorePoint| {
            left.unix_seconds < right.unix_seconds && left.timestamp < right.timestamp
        };
        is_before(self.after, sample.point)
            && is_before(sample.point, self.before)
            && !matches!(sample.clock_status, ClockStatus::Disputed { .. })
    }
}

pub(crate) fn has_standby(host: &impl Host) -> bool {
    host.get_map().groups.get(&GroupId::CONTROLLER).is_some_and(|group| group.members.len() > 1)
}

/// Returns how many of `samples` a standby stores after `last_point`, `request_age` after it first read the request.
///
/// A skipped second can never be stored afterwards, so the standby first waits for the others. The one with the most
/// samples has the shortest delay.
fn count_due_samples(last_point: RestorePoint, samples: &[Sample], request_age: Duration) -> usize {
    if request_age >= MIN_SKIP_DELAY + MIN_SKIP_DELAY / samples.len().max(1) as u32 {
        return samples.len();
    }
    let previous_points = std::iter::once(last_point).chain(samples.iter().map(|sample| sample.point));
    previous_points.zip(samples).take_while(|(previous, sample)| !are_seconds_skipped(*previous, sample.point)).count()
}

/// A standby's progress on a request.
struct RequestProgress {
    request: MissingPoints,
    /// The monotonic time at which the standby first read `request`.
    read_at: Duration,
    /// The last point that it has stored, or else [`MissingPoints::after`].
    last_point: RestorePoint,
}

/// Appends the requested `samples` that are due to the log, and advances `progress`.
async fn store_requested_samples(
    host: &impl Host,
    table_id: TableId,
    samples: &Samples,
    progress: &mut Option<RequestProgress>,
) -> Result<()> {
    let request = StoredState::<Option<MissingPoints>>::load(host, table_id, REQUEST_STATE_NAME).await?;
    let Some(request) = request.value else { return Ok(()) };
    let now = host.read_monotonic_clock();
    progress.take_if(|progress| progress.request != request);
    let progress = progress.get_or_insert(RequestProgress { request, read_at: now, last_point: request.after });
    let missing_points = MissingPoints { after: progress.last_point, ..request };
    let is_requested = |sample: &&Sample| missing_points.accepts_sample(sample);
    let mut due_samples: Vec<_> = samples.borrow().iter().filter(is_requested).cloned().collect();
    due_samples.truncate(count_due_samples(progress.last_point, &due_samples, now - progress.read_at));
    let Some(last_sample) = due_samples.last() else { return Ok(()) };
    let pending = Samples::default();
    PointLog::load(host, table_id, &pending).await?.append_samples(host, &due_samples, &pending).await?;
    progress.last_point = last_sample.point;
    Ok(())
}

/// Answers the coordinator's requests from `samples` whenever this node is a standby, for ever.
pub(crate) async fn supply_missing_points(host: &impl Host, samples: &Samples) {
    let mut progress = None;
    loop {
        host.sleep(POLL_INTERVAL).await;
        if find_controller_rank(host).is_some_and(|rank| rank > 0)
            && let Some(table_id) = find_backup_table(host)
            && let Err(error) = store_requested_samples(host, table_id, samples, &mut progress).await
        {
            tracing::debug!(%error, "the standby has not stored the backup's missing points");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::Timestamp;

    #[test]
    fn test_only_undisputed_samples_between_both_points_are_accepted() {
        let build_point = |unix_seconds, timestamp| RestorePoint { unix_seconds, timestamp: Timestamp(timestamp) };
        let missing_points = MissingPoints { after: build_point(10, 100), before: build_point(13, 130) };
        for (point, lead_seconds, expected) in [
            (build_point(11, 110), None, true),
            (build_point(11, 110), Some(5), false),
            (build_point(10, 110), None, false),
            (build_point(13, 120), None, false),
            (build_point(11, 100), None, false),
            (build_point(12, 130), None, false),
        ] {
            let clock_status =
                lead_seconds.map(|lead_seconds| ClockStatus::Disputed { lead_seconds }).unwrap_or_default();
            let sample = Sample { point, clock_status, ..Sample::default() };
            assert_eq!(missing_points.accepts_sample(&sample), expected, "point={point:?}");
        }
    }

    #[test]
    fn test_standby_skips_a_second_only_after_those_with_more_samples() {
        let build_point = |unix_seconds| RestorePoint { unix_seconds, timestamp: Timestamp(unix_seconds) };
        let build_sample = |&seconds: &u64| Sample { point: build_point(seconds), ..Sample::default() };
        for (seconds, request_age_ms, expected_count) in [
            (vec![1, 2, 3], 0, 3),
            (vec![1, 2, 8], 0, 2),
            (vec![8], 0, 0),
            (vec![8], 2_500, 0),
            (vec![8], 3_000, 1),
            (vec![5, 6, 7, 8], 2_000, 4),
        ] {
            let samples = Vec::from_iter(seconds.iter().map(build_sample));
            let count = count_due_samples(build_point(0), &samples, Duration::from_millis(request_age_ms));
            assert_eq!(count, expected_count, "seconds={seconds:?} request_age_ms={request_age_ms}");
        }
    }
}
