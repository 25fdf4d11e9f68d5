//! Runs the coordinators on the node that leads the controller, and the workers on every node.

use crate::backup_state::BACKUP_STATE_NAME;
use crate::identities::register_identity;
use crate::job::{JOB_STATE_NAME, run_job};
use crate::job_cleanup::{CLEANUP_STATE_NAME, run_cleanups};
use crate::missing_points::supply_missing_points;
use crate::pending_start::complete_interrupted_start;
use crate::points::{Samples, collect_samples};
use crate::rounds::run_rounds;
use crate::state::{StoredState, find_state_table};
use crate::task::run_workers;
use crate::{Host, Result};
use coppicedb_protocol::GroupId;
use futures_util::future::{Either, join, join5, select};
use serde::{Serialize, de::DeserializeOwned};
use std::{pin::pin, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Returns the index of this node among the members of the controller's group, whose leader is the first.
pub(crate) fn find_controller_rank(host: &impl Host) -> Option<usize> {
    let node_id = host.get_node_id();
    host.get_map().groups.get(&GroupId::CONTROLLER)?.members.iter().position(|&member| member == node_id)
}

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

/// Does this node's part of backups and jobs, for ever.
pub async fn run_node(host: &impl Host) {
    let samples = Samples::default();
    let backup = run_coordinator(host, BACKUP_STATE_NAME, async |mut state| {
        complete_interrupted_start(host, &mut state).await?;
        Box::pin(run_rounds(host, &samples, state)).await
    });
    let job = run_coordinator(host, JOB_STATE_NAME, async |state| Box::pin(run_job(host, state)).await);
    let cleanup = run_coordinator(host, CLEANUP_STATE_NAME, async |state| Box::pin(run_cleanups(host, state)).await);
    let sampling = join(Box::pin(collect_samples(host, &samples)), Box::pin(supply_missing_points(host, &samples)));
    join5(backup, job, cleanup, sampling, join(run_workers(host), Box::pin(register_identity(host)))).await;
}
