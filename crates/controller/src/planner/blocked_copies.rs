//! Finds the groups that need a new replica which fits on no volume. Such a group gives away leaves until it fits.

use super::{Observations, Volumes};
use crate::failure_domains::{FailureDomains, get_planned_replica_count};
use coppicedb_protocol::{ClusterMap, GroupId, NodeRecord, NodeState};
use rustc_hash::FxHashSet;

/// Returns whether `node` should leave the target of a group. `is_member` is false while its replica is being copied.
fn needs_replacement(observations: &Observations, node: &NodeRecord, is_member: bool) -> bool {
    let is_lost = observations.nodes.get(&node.id).is_some_and(|observation| observation.is_lost);
    match node.state {
        NodeState::Down => is_lost && !(is_member && observations.absences.is_expected(node.id)),
        _ => !node.can_receive_replicas() || (!is_member && !observations.get_disk(node.id).has_space_for(0)),
    }
}

/// Returns the groups whose repair or drain the failure domains allow, and only disk space prevents.
pub(super) fn list_oversized_groups(
    map: &ClusterMap,
    observations: &Observations,
    volumes: &Volumes,
) -> FxHashSet<GroupId> {
    let (domains, replica_count) = (FailureDomains::new(map), get_planned_replica_count(map));
    let groups = map.iterate_active_data_groups().filter(|group| {
        let size_bytes = observations.groups.get(&group.id).map_or(0, |observation| observation.load.size_bytes);
        let is_blocked = |old_member| {
            let constraints = domains.list_constraints(&group.target_members, old_member);
            constraints.iter().all(|constraint| constraint.is_satisfiable)
                && !(domains.iterate_destinations(&group.target_members, old_member))
                    .any(|node| volumes.can_admit_copy(node.process_id, observations.get_disk(node.id), size_bytes))
        };
        let targets = group.target_members.iter().filter_map(|node_id| map.nodes.get(node_id));
        let old_nodes = targets.filter(|node| needs_replacement(observations, node, group.members.contains(&node.id)));
        let vacancy = (group.target_members.len() < replica_count).then_some(None);
        size_bytes > 0 && old_nodes.map(|node| Some(node.id)).chain(vacancy).any(is_blocked)
    });
    groups.map(|group| group.id).collect()
}
