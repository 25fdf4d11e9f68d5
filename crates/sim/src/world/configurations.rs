//! Checks each change of a group's voters against the hosts and zones of their nodes.
//!
//! Invariant: a group that keeps a quorum after the loss of any one host, or of any one zone, still does after the
//! change. A voter that was removed or did not answer before the change counts as lost already.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppicedb_node::Node;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord};
use coppicedb_replica::GroupStatus;

/// For each group, the latest status of its latest leader. Its `live_voters` exclude the removed nodes.
#[derive(Default)]
pub(super) struct ConfigurationMonitor(BTreeMap<GroupId, GroupStatus>);

type GetDomain = fn(&NodeRecord) -> &str;

fn tolerates_loss(map: &ClusterMap, status: &GroupStatus, usable_voters: &[NodeId], get_domain: GetDomain) -> bool {
    let find_domain = |node_id: &NodeId| map.nodes.get(node_id).map(get_domain);
    status.exchanged_voters.map_or([None; 2], |ids| ids.map(Some)).into_iter().all(|excluded_id| {
        let voters = status.voters.iter().filter(|&&id| Some(id) != excluded_id);
        voters.clone().all(|failed_id| {
            let is_left = |id: &&NodeId| usable_voters.contains(id) && find_domain(id) != find_domain(failed_id);
            2 * voters.clone().filter(is_left).count() > voters.clone().count()
        })
    })
}

impl ConfigurationMonitor {
    /// Checks the active data groups that `node` leads, after one of its turns.
    pub fn check_node(&mut self, node: &Node) -> Result<()> {
        let map = node.get_map();
        for (group_id, ..) in node.iterate_partition_leaders() {
            // Until it is active a group has no data, and the controller may abandon it and place it anew.
            if !map.groups.get(&group_id).is_some_and(|group| group.is_active) {
                continue;
            }
            let Some(mut status) = node.get_replica_host().get_status(group_id) else { continue };
            status.live_voters.retain(|&node_id| !map.is_node_removed(node_id));
            if let Some(previous) = self.0.get(&group_id) {
                if status.term < previous.term {
                    continue;
                }
                // Under a new leader, several changes can lie between the two.
                if status.term == previous.term
                    && (&status.voters, status.exchanged_voters) != (&previous.voters, previous.exchanged_voters)
                {
                    let domains: [GetDomain; 2] = [|node| &node.machine, |node| &node.zone];
                    for get_domain in domains {
                        ensure!(
                            !tolerates_loss(map, previous, &previous.live_voters, get_domain)
                                || tolerates_loss(map, &status, &status.voters, get_domain),
                            "group_id={group_id} no longer survives the loss of a failure domain: \
                             previous={previous:?}, status={status:?}"
                        );
                    }
                }
            }
            self.0.insert(group_id, status);
        }
        Ok(())
    }
}
