//! Compares the checksums of each group's replicas.
//!
//! Invariant: only checksums that were computed after the request began, and at the same log index, are compared.

use super::find_leaders;
use super::types::{ReplicaCheck, ReplicaChecksum};
use crate::messages::NodeDescription;
use coppicedb_protocol::*;
use std::{collections::BTreeMap, time::Duration};

const BASE_TIMEOUT: Duration = Duration::from_secs(20);
/// The timeout grows with the largest group at this rate, which allows for a node that reads all its replicas at once.
const MIN_BYTES_PER_SECOND: u64 = 4 << 20;

pub(crate) struct ChecksumRun {
    /// The groups whose leaders started a checksum, each with the index of that leader's previous checksum.
    started_groups: BTreeMap<GroupId, LogIndex>,
    deadline: MonotonicTime,
}

fn find_checksum(node: &NodeDescription, group_id: GroupId) -> Option<(LogIndex, u64)> {
    node.replicas.iter().find(|replica| replica.group_id == group_id)?.checksum
}

impl ChecksumRun {
    pub fn new(now: MonotonicTime, descriptions: &BTreeMap<NodeId, NodeDescription>) -> Self {
        let leaders = find_leaders(descriptions);
        let max_size_bytes = leaders.values().map(|(_, group)| group.load.size_bytes).max().unwrap_or(0);
        // A follower may already have the new checksum when it answers, but a leader answers before it starts one.
        let get_previous_index = |group_id, leader| find_checksum(&descriptions[&leader], group_id).map_or(0, |c| c.0);
        Self {
            started_groups: leaders.iter().map(|(&id, &(leader, _))| (id, get_previous_index(id, leader))).collect(),
            deadline: now + BASE_TIMEOUT + Duration::from_secs(max_size_bytes / MIN_BYTES_PER_SECOND),
        }
    }

    /// Returns `None` while a replica that answers has yet to finish.
    pub fn compare_checksums(
        &self,
        now: MonotonicTime,
        map: &ClusterMap,
        descriptions: &BTreeMap<NodeId, NodeDescription>,
    ) -> Option<ReplicaCheck> {
        let leaders = find_leaders(descriptions);
        let (mut mismatched_groups, mut incomplete_groups, mut replicas) = (Vec::new(), Vec::new(), Vec::new());
        for (&group_id, record) in &map.groups {
            let Some(&previous_index) = self.started_groups.get(&group_id) else {
                incomplete_groups.push(group_id);
                continue;
            };
            let members = leaders.get(&group_id).map_or(&record.members, |(_, group)| &group.voters);
            let answers = members.iter().filter_map(|node_id| descriptions.get(node_id));
            let mut checksums: Vec<_> =
                answers.clone().filter_map(|node| Some((node.node_id, find_checksum(node, group_id)?))).collect();
            let latest_index = checksums.iter().map(|(_, (log_index, _))| *log_index).max();
            checksums.retain(|&(_, (log_index, _))| log_index > previous_index && Some(log_index) == latest_index);
            if checksums.len() < answers.count() && now < self.deadline {
                return None;
            }
            incomplete_groups.extend((checksums.len() < members.len()).then_some(group_id));
            mismatched_groups.extend(checksums.windows(2).any(|pair| pair[0].1 != pair[1].1).then_some(group_id));
            replicas.extend(checksums.into_iter().map(|(node_id, (log_index, checksum))| ReplicaChecksum {
                group_id,
                node_id,
                log_index,
                checksum: format!("{checksum:016x}"),
            }));
        }
        let is_consistent = mismatched_groups.is_empty() && incomplete_groups.is_empty();
        Some(ReplicaCheck { is_consistent, mismatched_groups, incomplete_groups, replicas })
    }
}
