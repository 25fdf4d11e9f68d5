//! Gives a job that continues on a copy of its cluster another temporary directory, and thereby other leases.
//!
//! Invariant: a cluster uses and deletes a temporary directory only if one of its nodes is a recorded owner. A cluster whose
//! nodes have all moved cannot be distinguished from a copy, so it leaves its previous directory to the expiry of the leases.

use crate::archiving::identities::{NodeIdentity, add_identities, read_leader_identities};
use crate::archiving::task::ArchivingTask;
use crate::cluster::requests::list_data_groups;
use crate::cluster::state::StoredState;
use crate::cluster::task::run_task;
use crate::format::manifest::TEMPORARY_DIRECTORY;
use crate::jobs::job::{Job, JobKind};
use crate::{Host, Location, Result};
use futures_util::{StreamExt, future::ready, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};

/// Some nodes of the cluster that has chosen a job's temporary directory. Empty in the state of an earlier release.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct JobOwners(Vec<NodeIdentity>);

impl JobOwners {
    /// Records this node and the leaders that answer at once.
    pub async fn record_running_nodes(&mut self, host: &impl Host, source: &Location) {
        let leaders = read_leader_identities(host, source).await;
        add_identities(&mut self.0, leaders.into_iter().chain([NodeIdentity::from_host(host)]));
    }

    fn contains_node(&self, node: &NodeIdentity) -> bool {
        self.0.iter().any(|owner| owner.is_same_node(node))
    }

    /// Returns whether an owner leads a group of this cluster.
    async fn is_same_cluster(&self, host: &impl Host, source: &Location) -> bool {
        if self.0.is_empty() {
            return !host.has_changed_address();
        }
        let read_identity = |group_id| run_task::<NodeIdentity>(host, source, group_id, &ArchivingTask::ReadIdentity);
        let reads: FuturesUnordered<_> = list_data_groups(&host.get_map()).into_iter().map(read_identity).collect();
        reads.any(|result| ready(result.is_ok_and(|leader| self.contains_node(&leader)))).await
    }
}

pub(crate) fn generate_temporary_directory(host: &impl Host) -> String {
    format!("{TEMPORARY_DIRECTORY}/{:016x}", host.generate_id())
}

/// Makes this node an owner of the job's temporary directory, after replacing one that may be another cluster's. It
/// precedes each run, since no run reads the temporary objects of an earlier one.
pub(crate) async fn claim_temporary_directory(host: &impl Host, state: &mut StoredState<Job>) -> Result<()> {
    let Job { kind, owners, .. } = &mut state.value;
    let Some(JobKind::Restore { point, .. } | JobKind::Export { point, .. }) = kind else { return Ok(()) };
    if owners.contains_node(&NodeIdentity::from_host(host)) {
        return Ok(());
    }
    if !owners.is_same_cluster(host, &point.source).await {
        tracing::warn!(
            previous_directory = point.temporary_directory,
            "the job continues in a new temporary directory, because this cluster may be a copy"
        );
        point.temporary_directory = generate_temporary_directory(host);
        *owners = JobOwners::default();
    }
    owners.record_running_nodes(host, &point.source).await;
    state.save(host).await
}
