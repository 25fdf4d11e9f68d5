//! Compares the checksums of each group's replicas.
//!
//! Invariant: only checksums that were computed after the request began, and at the same log index, are compared. A
//! change of leader or members can lose a checksum, so a group starts another until it has a result or the run times
//! out.

use super::find_leaders;
use super::types::{ReplicaCheck, ReplicaChecksum};
use crate::HostedReplica;
use crate::messages::NodeDescription;
use coppicedb_protocol::{ClusterMap, GroupId, LogIndex, MonotonicTime, NodeId, NodeRecord, NodeState};
use std::{collections::BTreeMap, time::Duration};

const BASE_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout grows with the largest group at this rate, which allows for a node that reads all its replicas at once.
const MIN_BYTES_PER_SECOND: u64 = 4 << 20;
/// It doubles with each start, so that a lagging follower reaches one checksum before the next begins.
const RESTART_INTERVAL: Duration = Duration::from_millis(500);

type Descriptions = BTreeMap<NodeId, NodeDescription>;

#[derive(Default)]
struct GroupProgress {
    /// The index of the latest checksum of the first leader that answered, which it read before it started one.
    previous_index: Option<LogIndex>,
    start_count: u32,
    next_start_at: MonotonicTime,
    checksums: Vec<(NodeId, (LogIndex, u64))>,
    is_complete: bool,
}

impl GroupProgress {
    fn is_mismatched(&self) -> bool {
        self.checksums.windows(2).any(|pair| pair[0].1 != pair[1].1)
    }
}

pub(crate) struct ChecksumRun {
    started_at: MonotonicTime,
    max_size_bytes: u64,
    groups: BTreeMap<GroupId, GroupProgress>,
    /// The groups whose leaders must start a checksum in the next round.
    pub due_groups: Vec<GroupId>,
}

fn find_replica(node: &NodeDescription, group_id: GroupId) -> Option<&HostedReplica> {
    node.replicas.iter().find(|replica| replica.group_id == group_id)
}

impl ChecksumRun {
    pub fn new(now: MonotonicTime) -> Self {
        Self { started_at: now, max_size_bytes: 0, groups: BTreeMap::new(), due_groups: Vec::new() }
    }

    /// Takes the answers of one round. Returns the result unless a further round can add to it.
    pub fn compare_checksums(
        &mut self,
        now: MonotonicTime,
        map: &ClusterMap,
        descriptions: &Descriptions,
    ) -> Option<ReplicaCheck> {
        let leaders = find_leaders(descriptions);
        let sizes = leaders.values().map(|(_, group)| group.load.size_bytes);
        self.max_size_bytes = sizes.fold(self.max_size_bytes, u64::max);
        let is_reachable = |node_id: &&NodeId| {
            let is_reporting = |node: &NodeRecord| matches!(node.state, NodeState::Up | NodeState::Draining);
            descriptions.contains_key(node_id) || map.nodes.get(node_id).is_some_and(is_reporting)
        };
        let mut is_pending = false;
        self.groups.retain(|group_id, _| map.groups.contains_key(group_id));
        for (&group_id, record) in &map.groups {
            let progress = self.groups.entry(group_id).or_default();
            if progress.is_complete || progress.is_mismatched() {
                continue;
            }
            let Some(&(leader, group)) = leaders.get(&group_id) else {
                is_pending |=
                    !record.is_active || record.members.iter().filter(is_reachable).count() * 2 > record.members.len();
                continue;
            };
            let get_replica = |node_id: &NodeId| find_replica(descriptions.get(node_id)?, group_id);
            let get_checksum = |node_id: &NodeId| Some((*node_id, get_replica(node_id)?.checksum?));
            let get_index = |(_, (log_index, _)): (NodeId, (LogIndex, u64))| log_index;
            let previous_index = *progress.previous_index.get_or_insert(get_checksum(&leader).map_or(0, get_index));
            // The leader's own result shows that the index is not that of a checksum which it has forgotten.
            let index = get_checksum(&leader).map(get_index).filter(|&index| index > previous_index);
            let checksums = group.voters.iter().filter_map(get_checksum);
            progress.checksums = checksums.filter(|&checksum| Some(get_index(checksum)) == index).collect();
            progress.is_complete = progress.checksums.len() == group.voters.len();
            if progress.checksums.len() == group.voters.iter().filter(is_reachable).count() {
                continue;
            }
            is_pending = true;
            let is_hashing = group.voters.iter().filter_map(get_replica).any(|replica| replica.is_hashing);
            if now >= progress.next_start_at && !(is_hashing && progress.start_count > 0) {
                progress.next_start_at = now + RESTART_INTERVAL * (1 << progress.start_count.min(4));
                progress.start_count += 1;
                self.due_groups.push(group_id);
            }
        }
        let timeout = BASE_TIMEOUT + Duration::from_secs(self.max_size_bytes / MIN_BYTES_PER_SECOND);
        (!is_pending || now - self.started_at >= timeout).then(|| self.build_result(map))
    }

    fn build_result(&self, map: &ClusterMap) -> ReplicaCheck {
        let select_groups = |predicate: fn(&GroupProgress) -> bool| -> Vec<GroupId> {
            self.groups.iter().filter(|(_, progress)| predicate(progress)).map(|(&group_id, _)| group_id).collect()
        };
        let mismatched_groups = select_groups(GroupProgress::is_mismatched);
        let incomplete_groups = select_groups(|progress| !progress.is_complete);
        let replicas = self.groups.iter().flat_map(|(&group_id, progress)| {
            progress.checksums.iter().map(move |&(node_id, (log_index, checksum))| ReplicaChecksum {
                group_id,
                node_id: map.get_process_id(node_id),
                log_index,
                checksum: format!("{checksum:016x}"),
            })
        });
        let is_consistent = mismatched_groups.is_empty() && incomplete_groups.is_empty();
        ReplicaCheck { is_consistent, mismatched_groups, incomplete_groups, replicas: replicas.collect() }
    }
}
