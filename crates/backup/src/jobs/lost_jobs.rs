//! The tables of a job whose state was lost, because its group was recovered from a replica that lagged.
//!
//! Invariant: no job gets an id that a hidden table has, and a table is deleted only once the state has reached its id.

use crate::cluster::requests::fetch_current_map;
use crate::cluster::state::StoredState;
use crate::jobs::job::Job;
use crate::jobs::loading::delete_abandoned_tables;
use crate::{Host, JobStatus, Result};
use coppicedb_protocol::ClusterMap;
use std::time::Duration;

/// A salvage creates a table before it saves its state, and has this long to save it.
const START_TIMEOUT: Duration = Duration::from_secs(20);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

fn find_last_job_id(map: &ClusterMap) -> u64 {
    map.tables.values().filter_map(|table| table.get_job_id()).max().unwrap_or(0)
}

/// Returns the id of the job that follows `stored_job_id` in [`crate::jobs::job::JobSlot::Load`].
pub(crate) async fn fetch_next_job_id(host: &impl Host, stored_job_id: u64) -> Result<u64> {
    Ok(stored_job_id.max(find_last_job_id(&*fetch_current_map(host).await?)) + 1)
}

/// Deletes the tables of the jobs before a running one. If none runs, it records a lost job as failed, so that its tables
/// count as abandoned. Returns false if `state` is outdated.
pub(crate) async fn abandon_lost_jobs(host: &impl Host, state: &mut StoredState<Job>) -> Result<bool> {
    let (stored_job_id, job_id) = (state.value.status.job_id, find_last_job_id(&host.get_map()));
    if state.value.kind.is_some() {
        delete_abandoned_tables(host, stored_job_id - 1).await?;
    } else if job_id > stored_job_id && !state.value.is_deleting_objects {
        for _ in 0..START_TIMEOUT.as_millis() / POLL_INTERVAL.as_millis() {
            host.sleep(POLL_INTERVAL).await;
            if state.has_changed(host).await? {
                return Ok(false);
            }
        }
        state.value = Job { status: JobStatus { job_id, ..JobStatus::default() }, ..Job::default() };
        state.value.finish(Some(format!("job_id={job_id} has lost its state, as after `recover-group`; repeat it")));
        return state.try_save(host).await;
    }
    Ok(true)
}
