//! Finds the groups that cannot serve requests, for the log, the metrics and `coppice status`. No protocol decision
//! depends on it.

use coppicedb_protocol::{ClusterMap, GroupId, LogIndex, MonotonicTime};
use coppicedb_replica::{GroupStatus, ReplicaHost, Role};
use std::{collections::BTreeMap, time::Duration};

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Far longer than an election.
const STALL_TIMEOUT: Duration = Duration::from_secs(10);
const WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// A period in which a replica knew no leader, or led and committed none of its pending entries.
struct Stall {
    commit_index: LogIndex,
    started_at: MonotonicTime,
    warned_at: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct StallMonitor {
    stalls: BTreeMap<GroupId, Stall>,
    next_check_at: MonotonicTime,
}

impl StallMonitor {
    pub fn check_groups(&mut self, now: MonotonicTime, host: &ReplicaHost, map: &ClusterMap) {
        if now < self.next_check_at {
            return;
        }
        self.next_check_at = now + CHECK_INTERVAL;
        // A replica that its group has removed knows no leader either.
        let is_member = |id: &GroupId| map.groups.get(id).is_some_and(|g| g.members.contains(&host.get_node_id()));
        let group_ids = host.list_groups().into_iter().filter(is_member);
        self.observe_statuses(now, group_ids.filter_map(|id| Some((id, host.get_status(id)?))));
    }

    fn observe_statuses(&mut self, now: MonotonicTime, statuses: impl Iterator<Item = (GroupId, GroupStatus)>) {
        let mut previous_stalls = std::mem::take(&mut self.stalls);
        for (group_id, status) in statuses {
            let GroupStatus { role, leader, commit_index, last_index, voters, awaited_nodes, .. } = status;
            let reason = match leader {
                None => "it has no leader",
                Some(_) if role == Role::Leader && last_index > commit_index => "its leader cannot commit",
                Some(_) => continue,
            };
            let stall = previous_stalls.remove(&group_id).filter(|stall| stall.commit_index == commit_index);
            let mut stall = stall.unwrap_or(Stall { commit_index, started_at: now, warned_at: None });
            if now >= stall.warned_at.map_or(stall.started_at + STALL_TIMEOUT, |time| time + WARNING_INTERVAL) {
                stall.warned_at = Some(now);
                let duration_seconds = (now - stall.started_at).as_secs();
                tracing::warn!(%group_id, reason, duration_seconds, ?voters, ?awaited_nodes, "a group is unavailable; see `coppice status`");
            }
            self.stalls.insert(group_id, stall);
        }
    }

    pub fn is_stalled(&self, group_id: GroupId) -> bool {
        self.stalls.get(&group_id).is_some_and(|stall| stall.warned_at.is_some())
    }

    pub fn count_stalled_groups(&self) -> usize {
        self.stalls.values().filter(|stall| stall.warned_at.is_some()).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeId;

    /// Returns whether a leader is stalled after 15 s, given its commit index and last index in each second.
    fn is_leader_stalled(get_indexes: impl Fn(u64) -> (LogIndex, LogIndex)) -> bool {
        let mut monitor = StallMonitor::default();
        for second in 0..15 {
            let (commit_index, last_index) = get_indexes(second);
            let status = GroupStatus {
                role: Role::Leader,
                term: 1,
                leader: Some(NodeId(1)),
                voters: Vec::new(),
                exchanged_voters: None,
                learners: Vec::new(),
                live_voters: Vec::new(),
                intact_voters: Vec::new(),
                full_voters: Vec::new(),
                caught_up_voters: Vec::new(),
                last_index,
                commit_index,
                has_pending_configuration: false,
                awaited_nodes: Vec::new(),
            };
            let now = MonotonicTime::default() + Duration::from_secs(second);
            monitor.observe_statuses(now, [(GroupId(1), status)].into_iter());
        }
        monitor.is_stalled(GroupId(1))
    }

    #[test]
    fn test_leader_is_stalled_only_while_pending_entries_do_not_commit() {
        assert!(is_leader_stalled(|second| (5, 6 + second)));
        assert!(!is_leader_stalled(|_| (5, 5)));
        assert!(!is_leader_stalled(|second| (second, second + 100)));
        assert!(!is_leader_stalled(|second| (if second < 14 { 5 } else { 6 }, 7)));
    }
}
