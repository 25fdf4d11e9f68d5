//! Runs the planner for a round: within the turn on a small cluster, and otherwise on a copy of the state, on another
//! thread. See `journal/decisions/942-planning-on-another-thread.md`.
//!
//! Invariant: one plan is in progress at a time. A move from a copy is applied only if its group has not changed since,
//! and its new members can still receive replicas.

use super::Controller;
use crate::planner::{LoadBalancer, Observations, PlacementMove, plan_placement};
use coppicedb_protocol::{
    ClusterMap, GroupCommand, GroupId, GroupRecord, GroupRequest, LeaderContext, LeaderOutput, MonotonicTime, NodeId,
    NodeRecord,
};
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

/// The interval at which the controller looks for the result of a job.
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Where the controller plans.
#[derive(Clone, Copy, Debug)]
pub struct PlannerConfig {
    /// A cluster with fewer groups is planned within a turn.
    pub min_job_group_count: usize,
    /// Runs a job, preferably on another thread. By default it runs at once, and its result is still applied later.
    pub spawn_job: fn(Box<dyn FnOnce() + Send>),
}

impl Default for PlannerConfig {
    fn default() -> Self {
        Self { min_job_group_count: 128, spawn_job: |job| job() }
    }
}

/// The result of a job.
struct Plan {
    /// Each with the record that its group had, or `None` if placement was not due.
    placement_moves: Option<Vec<(PlacementMove, Option<GroupRecord>)>>,
    commands: Vec<(GroupId, GroupCommand)>,
    balancer: LoadBalancer,
}

pub(super) struct PendingPlan {
    receiver: Receiver<Plan>,
    pub(super) next_poll_at: MonotonicTime,
}

fn compute_plan(
    now: MonotonicTime,
    mut map: ClusterMap,
    observations: &Observations,
    mut balancer: LoadBalancer,
    is_placement_due: bool,
) -> Plan {
    let placement_moves = is_placement_due.then(|| plan_placement(&map, observations));
    // The balancer must see the new preferred leaders.
    let apply_move = |placement_move| {
        let PlacementMove::SetTarget { group_id, target_members } = &placement_move else {
            return (placement_move, None);
        };
        let record = GroupRecord { target_members: target_members.clone(), ..map.groups[group_id].clone() };
        let previous_record = map.groups.insert(record.id, record);
        (placement_move, previous_record)
    };
    let placement_moves = placement_moves.map(|moves| moves.into_iter().map(apply_move).collect());
    Plan { placement_moves, commands: balancer.plan_moves(now, &map, observations), balancer }
}

/// Returns whether a move that was planned for `planned_record` is still valid in `map`.
fn is_move_current(map: &ClusterMap, placement_move: &PlacementMove, planned_record: Option<&GroupRecord>) -> bool {
    let (PlacementMove::CreateGroup { target_members } | PlacementMove::SetTarget { target_members, .. }) =
        placement_move;
    let is_eligible = |node_id: &NodeId| {
        planned_record.is_some_and(|record| record.target_members.contains(node_id))
            || map.nodes.get(node_id).is_some_and(NodeRecord::can_receive_replicas)
    };
    planned_record.is_none_or(|record| map.groups.get(&record.id) == Some(record))
        && target_members.iter().all(is_eligible)
}

impl Controller {
    /// Plans the rest of a round, which ends with a version of the map.
    pub(super) fn start_planning(&mut self, context: &mut LeaderContext<'_>, is_placement_due: bool) {
        let (now, map) = (context.now, self.state.get_map());
        if is_placement_due {
            self.last_placement_at = now;
            self.observations.absences.update_nodes(now, map, &self.observations.nodes);
        }
        if map.groups.len() >= self.planner.min_job_group_count {
            let (map, observations, balancer) = (map.clone(), self.observations.clone(), self.balancer.clone());
            let (sender, receiver) = channel();
            self.pending_plan = Some(PendingPlan { receiver, next_poll_at: now + POLL_INTERVAL });
            // The receiver ends with the leadership.
            let run_job = move || drop(sender.send(compute_plan(now, map, &observations, balancer, is_placement_due)));
            return (self.planner.spawn_job)(Box::new(run_job));
        }
        if is_placement_due {
            self.apply_placement(now, plan_placement(map, &self.observations));
        }
        let commands = self.balancer.plan_moves(now, self.state.get_map(), &self.observations);
        self.finish_round(context, commands);
    }

    /// Applies the pending plan if its job has finished.
    pub(super) fn poll_plan(&mut self, context: &mut LeaderContext<'_>) {
        let Some(pending) = &mut self.pending_plan else { return };
        pending.next_poll_at = context.now + POLL_INTERVAL;
        let Ok(Plan { placement_moves, commands, balancer }) = pending.receiver.try_recv() else { return };
        self.pending_plan = None;
        self.balancer = balancer;
        if let Some(mut moves) = placement_moves {
            let planned_count = moves.len();
            moves.retain(|(placement_move, record)| {
                is_move_current(self.state.get_map(), placement_move, record.as_ref())
            });
            self.has_changed |= moves.len() < planned_count;
            self.apply_placement(context.now, moves.into_iter().map(|(placement_move, _)| placement_move));
        }
        self.finish_round(context, commands);
    }

    fn apply_placement(&mut self, now: MonotonicTime, moves: impl IntoIterator<Item = PlacementMove>) {
        moves.into_iter().for_each(|placement_move| self.apply_placement_move(now, placement_move));
        self.observations.absences.update_moves(self.state.get_map());
        self.is_fully_replicated = self.check_full_replication();
        self.is_available = self.check_availability();
    }

    fn apply_placement_move(&mut self, now: MonotonicTime, placement_move: PlacementMove) {
        tracing::debug!(?placement_move, "changing placement");
        match placement_move {
            PlacementMove::CreateGroup { target_members } => {
                let leader = target_members[0];
                let group_id = self.state.create_group(target_members);
                self.unsent_creations.entry(leader).or_default().push(group_id);
                self.group_reports.insert(group_id, (0, now));
            }
            PlacementMove::SetTarget { group_id, target_members } => {
                let group = self.state.get_map().groups[&group_id].clone();
                self.state.put_group(GroupRecord { target_members, ..group });
                self.has_changed = true;
            }
        }
    }

    fn finish_round(&mut self, context: &mut LeaderContext<'_>, commands: Vec<(GroupId, GroupCommand)>) {
        self.state.write_version(context);
        for (group_id, command) in commands {
            tracing::debug!(%group_id, ?command, "moving leaves");
            // The destination must be durably active before it gets a leaf.
            context.emit_durably(LeaderOutput::Call { call_id: 0, group_id, request: GroupRequest::Command(command) });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::NodeState;

    #[test]
    fn test_move_is_dropped_if_its_group_or_its_new_member_has_changed() {
        let [members, target_members] = [[1, 2, 3], [1, 2, 4]].map(|ids| ids.map(NodeId).to_vec());
        let record = GroupRecord { id: GroupId(1), target_members: members.clone(), members, is_active: true };
        let nodes = (1..=4).map(NodeId).map(|id| (id, NodeRecord::from_id(id))).collect();
        let map = ClusterMap { nodes, groups: [(record.id, record.clone())].into(), ..ClusterMap::default() };
        let set_target = PlacementMove::SetTarget { group_id: record.id, target_members: target_members.clone() };
        let create_group = PlacementMove::CreateGroup { target_members };
        let check_moves = |change_map: fn(&mut ClusterMap)| {
            let mut map = map.clone();
            change_map(&mut map);
            [is_move_current(&map, &set_target, Some(&record)), is_move_current(&map, &create_group, None)]
        };
        assert_eq!(check_moves(|_| {}), [true, true]);
        assert_eq!(check_moves(|map| map.groups.get_mut(&GroupId(1)).unwrap().members.reverse()), [false, true]);
        assert_eq!(
            check_moves(|map| map.nodes.get_mut(&NodeId(4)).unwrap().state = NodeState::Draining),
            [false, false]
        );
        assert_eq!(check_moves(|map| map.nodes.get_mut(&NodeId(2)).unwrap().state = NodeState::Down), [true, false]);
    }
}
