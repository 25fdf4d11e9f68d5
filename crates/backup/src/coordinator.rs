//! Runs the coordinators on the node that leads the controller, and the workers on every node.

use crate::archiving::backup_state::BACKUP_STATE_NAME;
use crate::archiving::identities::register_identity;
use crate::archiving::pending_start::complete_interrupted_start;
use crate::archiving::points::clock::AgreedClock;
use crate::archiving::points::missing_points::supply_missing_points;
use crate::archiving::points::samples::{Samples, collect_samples};
use crate::archiving::rounds::run_rounds;
use crate::cluster::requests::find_controller_rank;
use crate::cluster::state::{StoredState, find_state_table};
use crate::jobs::cleanup::run_cleanups;
use crate::jobs::job::{JobSlot, run_job};
use crate::jobs::lost_jobs::abandon_lost_jobs;
use crate::workers::run_workers;
use crate::{Host, Result};
use futures_util::future::{Either, join, join5, select};
use serde::{Serialize, de::DeserializeOwned};
use std::{pin::pin, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

fn is_coordinator(host: &impl Host) -> bool {
    find_controller_rank(host) == Some(0)
}

/// Repeats `coordinate` on the stored state `name` whenever this node is the coordinator.
async fn run_coordinator<T: Default + Serialize + DeserializeOwned>(
    host: &impl Host,
    name: &'static str,
    coordinate: impl AsyncFn(StoredState<T>) -> Result<()>,
) {
    loop {
        host.sleep(POLL_INTERVAL).await;
        let Some(table_id) = is_coordinator(host).then(|| find_state_table(host)).flatten() else { continue };
        let work = pin!(async { coordinate(StoredState::load(host, table_id, name).await?).await });
        let wait_for_successor = pin!(async {
            while is_coordinator(host) {
                host.sleep(POLL_INTERVAL).await;
            }
        });
        if let Either::Left((Err(error), _)) = select(work, wait_for_successor).await {
            tracing::info!(%error, "the coordinator of the {name} starts again");
        }
    }
}

async fn run_jobs(host: &impl Host, slot: JobSlot) {
    let job = run_coordinator(host, slot.get_state_name(), async |mut state| {
        if slot == JobSlot::Load && !Box::pin(abandon_lost_jobs(host, &mut state)).await? {
            return Ok(());
        }
        Box::pin(run_job(host, slot, state)).await
    });
    let clean_up = async |state| Box::pin(run_cleanups(host, slot, state)).await;
    join(job, run_coordinator(host, slot.get_cleanup_state_name(), clean_up)).await;
}

/// Does this node's part of backups and jobs, for ever.
pub async fn run_node(host: &impl Host) {
    let (clock, samples) = (AgreedClock::default(), Samples::default());
    let backup = run_coordinator(host, BACKUP_STATE_NAME, async |mut state| {
        complete_interrupted_start(host, &mut state).await?;
        Box::pin(run_rounds(host, &clock, &samples, state)).await
    });
    let [loads, exports] = [JobSlot::Load, JobSlot::Export].map(|slot| Box::pin(run_jobs(host, slot)));
    let sampling =
        join(Box::pin(collect_samples(host, &clock, &samples)), Box::pin(supply_missing_points(host, &samples)));
    join5(backup, loads, exports, sampling, join(run_workers(host), Box::pin(register_identity(host)))).await;
}
