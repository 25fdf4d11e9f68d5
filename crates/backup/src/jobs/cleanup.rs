//! Deletes the leases and the temporary objects of ended jobs, and repeats that until their source answers.
//!
//! Invariant: a job's leases are deleted after its temporary objects, so that their expiry finds those that remain.

use crate::cluster::state::{StoredState, load_state, open_state_table};
use crate::format::listing::delete_objects;
use crate::jobs::job::{Job, JobSlot};
use crate::jobs::replay::ArchivedPoint;
use crate::{BackupError, Host, Result};
use futures_util::future::select;
use std::collections::BTreeMap;
use std::pin::pin;
use std::time::Duration;

/// See [`Job::is_deleting_objects`].
const FIRST_DELETION_TIMEOUT: Duration = Duration::from_secs(60);
const MAX_PENDING_COUNT: usize = 16;
const RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A task that nobody polls any more still completes its upload, so the deletion is repeated for this long.
const REPETITION_DURATION: Duration = Duration::from_secs(600);

/// The points of the jobs whose objects are not yet deleted, by job id.
pub(crate) type PendingCleanups = BTreeMap<u64, ArchivedPoint>;

/// Precedes the end of the job `job_id`, which removes `point` from the job's state.
pub(crate) async fn schedule_cleanup(
    host: &impl Host,
    slot: JobSlot,
    job_id: u64,
    point: &ArchivedPoint,
) -> Result<()> {
    let mut state =
        StoredState::<PendingCleanups>::load(host, open_state_table(host).await?, slot.get_cleanup_state_name())
            .await?;
    state.value.insert(job_id, point.clone());
    if state.value.len() > MAX_PENDING_COUNT {
        state.value.pop_first();
    }
    state.save(host).await
}

/// Tries to delete the objects of the ended job, and then lets its command return.
pub(crate) async fn finish_first_deletion(host: &impl Host, slot: JobSlot, state: &mut StoredState<Job>) -> Result<()> {
    if !std::mem::take(&mut state.value.is_deleting_objects) {
        return Ok(());
    }
    let cleanups: PendingCleanups = load_state(host, slot.get_cleanup_state_name()).await?;
    if let Some(point) = cleanups.get(&state.value.status.job_id) {
        // `run_cleanups` repeats a deletion that fails or times out.
        select(pin!(point.delete_job_objects(host)), pin!(host.sleep(FIRST_DELETION_TIMEOUT))).await;
    }
    state.save(host).await
}

impl ArchivedPoint {
    pub(crate) async fn delete_job_objects(&self, host: &impl Host) -> Result<()> {
        let archive = host.open_archive(&self.source)?;
        delete_objects(&archive, &self.temporary_directory, |_| true).await?;
        self.delete_leases(&archive).await
    }
}

/// Returns once the pending cleanups have changed.
pub(crate) async fn run_cleanups(
    host: &impl Host,
    slot: JobSlot,
    mut state: StoredState<PendingCleanups>,
) -> Result<()> {
    let pending_count = state.value.len();
    let mut deadlines = BTreeMap::new();
    while pending_count > 0 && !state.has_changed(host).await? {
        let job: Job = load_state(host, slot.get_state_name()).await?;
        for (job_id, point) in state.value.clone() {
            if job_id < job.status.job_id || (job_id == job.status.job_id && job.kind.is_none()) {
                let now = host.read_monotonic_clock();
                let is_last_try = deadlines.get(&job_id).is_some_and(|&deadline| now >= deadline);
                match point.delete_job_objects(host).await {
                    Err(error @ BackupError::Permanent(_)) => {
                        tracing::warn!(%error, job_id, "the job's lease and temporary objects are not deleted")
                    }
                    _ if is_last_try => {}
                    Err(BackupError::Transient(_)) => continue,
                    Ok(()) => {
                        deadlines.entry(job_id).or_insert(now + REPETITION_DURATION);
                        continue;
                    }
                }
                state.value.remove(&job_id);
            }
        }
        if state.value.len() < pending_count {
            return state.save(host).await;
        }
        host.sleep(RETRY_INTERVAL).await;
    }
    Ok(())
}
