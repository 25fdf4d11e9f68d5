//! Chooses a timestamp that separates the writes in real time, although the groups' clocks differ.
//!
//! Every leader pauses its writes and reports its clock, and resumes above the highest report. If each confirms that its
//! pause lasted until then, all were paused at one moment. A write up to that timestamp began before that moment, and a
//! later one ended after it. The argument uses no clock; the timeouts only bound the delay of the writes.

use crate::Host;
use crate::cluster::requests::{call_archive, list_data_groups, wait_for_map};
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, MAX_WRITE_PAUSE, Timestamp};
use futures_util::future::{Either, join_all, select};
use std::{pin::pin, time::Duration};

/// The other half of a pause is for the delivery of its end.
const REPLY_TIMEOUT: Duration = MAX_WRITE_PAUSE.checked_div(2).expect("the divisor is not zero");
/// It includes a commit, and delays no write.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_millis(500);
/// One shard cannot call more groups within `REPLY_TIMEOUT`.
const MAX_GROUP_COUNT: usize = 2_048;

/// A pause that some groups may have started.
pub(crate) struct ClusterPause {
    pause_id: u64,
    pub group_ids: Vec<GroupId>,
    /// The highest clock of the leaders, if all have paused.
    pub timestamp: Option<Timestamp>,
}

async fn await_with_timeout<T>(host: &impl Host, timeout: Duration, future: impl Future<Output = T>) -> Option<T> {
    match select(pin!(future), pin!(host.sleep(timeout))).await {
        Either::Left((value, _)) => Some(value),
        Either::Right(_) => None,
    }
}

/// Returns the answers of all groups, or `None` if one has none within `timeout`.
async fn call_groups(
    host: &impl Host,
    group_ids: &[GroupId],
    request: ArchiveRequest,
    timeout: Duration,
) -> Option<Vec<ArchiveResponse>> {
    let calls = join_all(group_ids.iter().map(|&id| call_archive(host, Some(id), request.clone())));
    await_with_timeout(host, timeout, calls).await?.into_iter().map(|result| result.ok()?).collect()
}

impl ClusterPause {
    /// Pauses no group unless all leaders have just answered quickly, so that a failed one does not delay the others, and all
    /// have budget for a pause.
    pub async fn start(host: &impl Host) -> Option<Self> {
        let group_ids = Some(list_data_groups(&host.get_map())).filter(|ids| ids.len() <= MAX_GROUP_COUNT)?;
        call_groups(host, &group_ids, ArchiveRequest::Probe, REPLY_TIMEOUT).await?;
        let pause_id = host.generate_id();
        let responses = call_groups(host, &group_ids, ArchiveRequest::PauseWrites { pause_id }, REPLY_TIMEOUT).await;
        let timestamps = responses.into_iter().flatten().map(|response| match response {
            ArchiveResponse::Paused(timestamp) => Some(timestamp),
            _ => None,
        });
        let timestamp = timestamps.collect::<Option<Vec<_>>>().into_iter().flatten().max();
        Some(Self { pause_id, group_ids, timestamp })
    }

    /// Resumes the writes above [`Self::timestamp`], and returns whether that separates them.
    pub async fn finish(&self, host: &impl Host) -> bool {
        let timestamp = self.timestamp.unwrap_or_default();
        let request = ArchiveRequest::ResumeWrites { pause_id: self.pause_id, timestamp };
        let Some(responses) = call_groups(host, &self.group_ids, request, CONFIRMATION_TIMEOUT).await else {
            return false;
        };
        let mut map_version = 0;
        for response in responses {
            let ArchiveResponse::Done { map_version: version } = response else { return false };
            map_version = map_version.max(version);
        }
        // A new group was not paused.
        let map = await_with_timeout(host, CONFIRMATION_TIMEOUT, wait_for_map(host, |map| map.version >= map_version));
        self.timestamp.is_some() && matches!(map.await, Some(Ok(map)) if list_data_groups(&map) == self.group_ids)
    }
}
