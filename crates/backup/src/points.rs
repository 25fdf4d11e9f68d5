//! Assigns a commit timestamp to each second of the wall clock.
//!
//! Every member of the controller's group takes samples, so a new coordinator has those that its predecessor lost.

use crate::Host;
use crate::coordinator::find_controller_rank;
use crate::manifest::Point;
use coppicedb_protocol::{BACKUP_TABLE_NAME, ClientRequest, ClientResponse, ClusterMap, JobRequest, JobResponse};
use futures_util::future::{Either, select};
use std::{cell::RefCell, collections::VecDeque, ops::RangeInclusive, pin::pin, sync::Arc, time::Duration};

/// The seconds that can become restorable after an outage of the archive.
const MAX_COORDINATOR_SAMPLE_COUNT: usize = 3_600;
/// The seconds that can become restorable after a failover.
const MAX_STANDBY_SAMPLE_COUNT: usize = 120;
/// A longer wait for a stopped peer would leave seconds without a sample.
const CLOCK_QUERY_TIMEOUT: Duration = Duration::from_millis(700);
const MAX_GAP_COUNT: usize = 16;

/// A point that is not yet restorable.
pub(crate) struct Sample {
    pub point: Point,
    /// It has the tables of that time.
    pub map: Arc<ClusterMap>,
    /// Other machines answered at that time, so `point.timestamp` was not behind their clocks.
    is_confirmed: bool,
}

/// The oldest first.
pub(crate) type Samples = RefCell<VecDeque<Sample>>;

/// Returns by how many seconds the wall clock is behind those of other machines, if they answer in time.
async fn measure_clock_lag(host: &impl Host) -> Option<u64> {
    match select(pin!(host.fetch_agreed_unix_seconds()), pin!(host.sleep(CLOCK_QUERY_TIMEOUT))).await {
        Either::Left((agreed_seconds, _)) => Some(agreed_seconds?.saturating_sub(host.read_wall_clock().as_secs())),
        Either::Right(_) => None,
    }
}

/// Appends a sample at the start of each second in which a backup runs and this node can become its coordinator.
pub(crate) async fn collect_samples(host: &impl Host, samples: &Samples) {
    let mut lag_seconds = 0;
    loop {
        host.sleep(Duration::from_nanos((1_000_000_000 - host.read_wall_clock().subsec_nanos()).into())).await;
        let has_backup = || host.get_map().tables.values().any(|table| table.name == BACKUP_TABLE_NAME);
        let Some(rank) = find_controller_rank(host).filter(|_| has_backup()) else {
            samples.take();
            continue;
        };
        let local_seconds = host.read_wall_clock().as_secs();
        let response = host.execute_request(ClientRequest::Job(Box::new(JobRequest::ReadClock))).await;
        // After a pause, the timestamp can be of any second within it.
        if let Ok(ClientResponse::Job(JobResponse::Clock(timestamp))) = response
            && host.read_wall_clock().as_secs() == local_seconds
        {
            let map = host.get_map();
            // A time that is too early would make the retention period delete the bases before it.
            let measured_lag = measure_clock_lag(host).await;
            lag_seconds = measured_lag.unwrap_or(lag_seconds);
            let point = Point { unix_seconds: local_seconds + lag_seconds, timestamp };
            let mut samples = samples.borrow_mut();
            samples.push_back(Sample { point, map, is_confirmed: measured_lag.is_some() });
            let max_count = if rank == 0 { MAX_COORDINATOR_SAMPLE_COUNT } else { MAX_STANDBY_SAMPLE_COUNT };
            let excess_count = samples.len().saturating_sub(max_count);
            samples.drain(..excess_count);
        }
    }
}

/// Discards the samples that may be from a time in which the node was partitioned from the cluster.
pub(crate) fn discard_stale_samples(samples: &Samples, current_map: &ClusterMap) {
    samples.borrow_mut().retain(|Sample { map, is_confirmed, .. }| {
        *is_confirmed && map.next_table_id == current_map.next_table_id && map.tables == current_map.tables
    });
}

/// Updates `gaps`, the latest ranges of seconds without a point, for a point that follows one at `previous_seconds`.
pub(crate) fn record_gap(gaps: &mut Vec<RangeInclusive<u64>>, previous_seconds: u64, unix_seconds: u64) {
    gaps.push(previous_seconds + 1..=u64::MAX);
    // A wall clock that was set back passes through earlier gaps again.
    gaps.retain(|gap| *gap.start() < unix_seconds);
    if let Some(gap) = gaps.last_mut() {
        *gap = *gap.start()..=(unix_seconds - 1).min(*gap.end());
    }
    gaps.drain(..gaps.len().saturating_sub(MAX_GAP_COUNT));
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::TableId;
    use coppicedb_protocol::Timestamp;

    #[test]
    fn test_new_coordinator_keeps_only_confirmed_samples_with_the_current_tables() {
        let create_map = |id| Arc::new(ClusterMap { next_table_id: TableId(id), ..ClusterMap::default() });
        let create_sample = |(unix_seconds, next_table_id, is_confirmed)| {
            let point = Point { unix_seconds, timestamp: Timestamp(unix_seconds) };
            Sample { point, map: create_map(next_table_id), is_confirmed }
        };
        let samples = Samples::new([(1, 4, true), (2, 5, true), (3, 5, false), (4, 5, true)].map(create_sample).into());
        discard_stale_samples(&samples, &create_map(5));
        assert!(samples.take().iter().map(|sample| sample.point.unix_seconds).eq([2, 4]));
    }

    #[test]
    fn test_gap_of_a_clock_that_was_ahead_ends_when_the_clock_is_set_back() {
        let mut gaps = Vec::new();
        for pair in [10, 11, 14, 15, 300, 305, 20, 21].windows(2) {
            record_gap(&mut gaps, pair[0], pair[1]);
        }
        assert_eq!(gaps, [12..=13, 16..=19]);
    }
}
