//! Checks each change of a group's voters against the hosts and zones of their nodes.
//!
//! Invariants: a data group that keeps a quorum after the loss of any one host, or of any one zone, still does after the
//! change. A voter that was removed, or did not answer at the change or its proposal, counts as lost already. So does one that was fenced
//! beside a member whose release never lifts a fence, since it must be replaced. No change in any group
//! makes one process, host or zone a quorum that was none before, unless that domain has a majority of the placement.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use coppicedb_node::Node;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord};
use coppicedb_replica::GroupStatus;

/// The latest format version of the release that never lifts a fence.
const PERMANENT_FENCE_FORMAT_VERSION: u32 = 9;

#[derive(Default)]
pub(super) struct ConfigurationMonitor {
    groups: BTreeMap<GroupId, GroupHistory>,
    /// The nodes that have run that release, until they activate a later format version. A leader learns of an upgrade
    /// only with the next frame.
    old_release_nodes: BTreeSet<NodeId>,
}

struct GroupHistory {
    /// The latest status of the latest leader. Its `live_voters` exclude the removed and the permanently fenced nodes.
    status: GroupStatus,
    /// The placements that the leader has had since it got the voters of `status`.
    placements: Vec<Vec<NodeId>>,
    /// The live voters when the leader proposed its pending change, if it has one.
    proposal_voters: Option<Vec<NodeId>>,
}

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

/// Returns whether the voters that satisfy `is_included` are a quorum.
fn has_quorum(status: &GroupStatus, is_included: impl Fn(&NodeId) -> bool) -> bool {
    status.exchanged_voters.map_or([None; 2], |ids| ids.map(Some)).into_iter().all(|excluded_id| {
        let voters = status.voters.iter().filter(|&&id| Some(id) != excluded_id);
        2 * voters.clone().filter(|id| is_included(id)).count() > voters.count()
    })
}

fn check_quorum_domains(
    map: &ClusterMap,
    group_id: GroupId,
    history: &GroupHistory,
    status: &GroupStatus,
) -> Result<()> {
    let GroupHistory { status: previous, placements, .. } = history;
    let domains: [GetDomain; 3] = [NodeRecord::get_process_address, |node| &node.machine, |node| &node.zone];
    for get_domain in domains {
        let find_domain = |node_id: &NodeId| map.nodes.get(node_id).map(get_domain);
        for domain in status.voters.iter().filter_map(find_domain) {
            let is_in_domain = |node_id: &NodeId| find_domain(node_id) == Some(domain);
            let has_majority = |ids: &Vec<NodeId>| 2 * ids.iter().filter(|id| is_in_domain(id)).count() > ids.len();
            ensure!(
                !has_quorum(status, is_in_domain)
                    || has_quorum(previous, is_in_domain)
                    || placements.iter().any(has_majority),
                "domain={domain} has become a quorum of group_id={group_id}: placements={placements:?}, \
                 previous={previous:?}, status={status:?}"
            );
        }
    }
    Ok(())
}

fn check_fault_tolerance(
    map: &ClusterMap,
    group_id: GroupId,
    previous: &GroupStatus,
    status: &GroupStatus,
) -> Result<()> {
    let domains: [GetDomain; 2] = [|node| &node.machine, |node| &node.zone];
    for get_domain in domains {
        ensure!(
            !tolerates_loss(map, previous, &previous.live_voters, get_domain)
                || tolerates_loss(map, status, &status.voters, get_domain),
            "group_id={group_id} no longer survives the loss of a failure domain: previous={previous:?}, status={status:?}"
        );
    }
    Ok(())
}

impl ConfigurationMonitor {
    /// Checks the controller and the active data groups, if `node` leads them, after one of its turns.
    pub fn check_node(&mut self, node: &Node) -> Result<()> {
        let (map, host) = (node.get_map(), node.get_replica_host());
        let versions = host.get_storage().get_format_versions();
        if versions.latest <= PERMANENT_FENCE_FORMAT_VERSION {
            self.old_release_nodes.insert(node.get_node_id());
        } else if versions.active > PERMANENT_FENCE_FORMAT_VERSION {
            self.old_release_nodes.remove(&node.get_node_id());
        }
        let controller_id = Some(GroupId::CONTROLLER).filter(|&id| host.is_leader(id));
        for group_id in node.iterate_partition_leaders().map(|(group_id, ..)| group_id).chain(controller_id) {
            // Until it is active a group has no data, and the controller may abandon it and place it anew.
            let Some(group) = map.groups.get(&group_id).filter(|group| group.is_active) else { continue };
            let Some(mut status) = host.get_status(group_id) else { continue };
            let is_fenced_permanently = |node_id| {
                let mut members = status.voters.iter().chain(&status.learners);
                host.has_lifted_fence(group_id, node_id)
                    && members
                        .any(|id| ![node_id, node.get_node_id()].contains(id) && self.old_release_nodes.contains(id))
            };
            status.live_voters.retain(|&node_id| !map.is_node_removed(node_id) && !is_fenced_permanently(node_id));
            let Some(history) = self.groups.get_mut(&group_id).filter(|history| status.term <= history.status.term)
            else {
                // Under a new leader, several changes can lie between two statuses.
                let proposal_voters = status.has_pending_configuration.then(|| status.live_voters.clone());
                let placements = vec![group.target_members.clone()];
                self.groups.insert(group_id, GroupHistory { status, placements, proposal_voters });
                continue;
            };
            if status.term < history.status.term {
                continue;
            }
            if history.placements.last() != Some(&group.target_members) {
                history.placements.push(group.target_members.clone());
            }
            let previous = &history.status;
            let have_voters_changed =
                (&status.voters, status.exchanged_voters) != (&previous.voters, previous.exchanged_voters);
            if have_voters_changed || status.learners != previous.learners || !status.has_pending_configuration {
                history.proposal_voters = None;
            }
            if have_voters_changed {
                check_quorum_domains(map, group_id, history, &status)?;
                if group_id != GroupId::CONTROLLER {
                    check_fault_tolerance(map, group_id, previous, &status)?;
                }
                history.placements = vec![group.target_members.clone()];
            }
            if status.has_pending_configuration {
                // A leader cannot take back a change because a voter that was silent at its proposal has returned.
                let proposal_voters = history.proposal_voters.get_or_insert_with(|| status.live_voters.clone());
                status.live_voters.retain(|node_id| proposal_voters.contains(node_id));
            }
            history.status = status;
        }
        Ok(())
    }
}
