//! Checks each change of a group's voters against the hosts and zones of their nodes.
//!
//! Invariant: a group that keeps a quorum after the loss of any one host, or of any one zone, still does after the
//! change. A voter that was removed or did not answer before the change counts as lost already. A group may follow
//! a placement that lacks this tolerance itself, as after the removal of one of three nodes; `placement.rs` checks those.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use coppicedb_node::Node;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord};
use coppicedb_replica::GroupStatus;

/// The functions that name a node's host and its zone.
const DOMAIN_GETTERS: [fn(&NodeRecord) -> &str; 2] = [|node| &node.machine, |node| &node.zone];

/// A group as of the last turn of its latest leader.
struct Observation {
    /// Its `live_voters` exclude the removed nodes.
    status: GroupStatus,
    /// For each kind of domain, whether every placement since the last change has tolerated the loss of one.
    are_placements_tolerant: [bool; 2],
}

#[derive(Default)]
pub(super) struct ConfigurationMonitor(BTreeMap<GroupId, Observation>);

/// Returns, for each kind of domain, whether `usable_voters` are a quorum without any one domain.
fn check_tolerance(
    map: &ClusterMap,
    voters: &[NodeId],
    exchanged_voters: Option<[NodeId; 2]>,
    usable_voters: &[NodeId],
) -> [bool; 2] {
    DOMAIN_GETTERS.map(|get_domain| {
        let find_domain = |node_id: &NodeId| map.nodes.get(node_id).map(get_domain);
        exchanged_voters.map_or([None; 2], |ids| ids.map(Some)).into_iter().all(|excluded_id| {
            let voters = voters.iter().filter(|&&id| Some(id) != excluded_id);
            voters.clone().all(|failed_id| {
                let is_left = |id: &&NodeId| usable_voters.contains(id) && find_domain(id) != find_domain(failed_id);
                2 * voters.clone().filter(is_left).count() > voters.clone().count()
            })
        })
    })
}

impl ConfigurationMonitor {
    /// Checks the active data groups that `node` leads, after one of its turns.
    pub fn check_node(&mut self, node: &Node) -> Result<()> {
        let map = node.get_map();
        for (group_id, ..) in node.iterate_partition_leaders() {
            // Until it is active a group has no data, and the controller may abandon it and place it anew.
            let Some(group) = map.groups.get(&group_id).filter(|group| group.is_active) else { continue };
            let Some(mut status) = node.get_replica_host().get_status(group_id) else { continue };
            status.live_voters.retain(|&node_id| !map.is_node_removed(node_id));
            let mut are_placements_tolerant = check_tolerance(map, &group.target_members, None, &group.target_members);
            if let Some(observation) = self.0.get(&group_id) {
                let previous = &observation.status;
                if status.term < previous.term {
                    continue;
                }
                if (&status.voters, status.exchanged_voters) == (&previous.voters, previous.exchanged_voters) {
                    (0..2).for_each(|kind| are_placements_tolerant[kind] &= observation.are_placements_tolerant[kind]);
                } else if status.term == previous.term {
                    // Under a new leader, several changes could lie between the two.
                    let before =
                        check_tolerance(map, &previous.voters, previous.exchanged_voters, &previous.live_voters);
                    let after = check_tolerance(map, &status.voters, status.exchanged_voters, &status.voters);
                    ensure!(
                        (0..2).all(|kind| after[kind] || !before[kind] || !observation.are_placements_tolerant[kind]),
                        "group_id={group_id} no longer survives the loss of a failure domain: previous={previous:?}, \
                         status={status:?}"
                    );
                }
            }
            self.0.insert(group_id, Observation { status, are_placements_tolerant });
        }
        Ok(())
    }
}
