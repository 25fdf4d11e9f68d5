//! Tracks which nodes and groups are alive.
//!
//! Invariant: silence is measured only over time in which this controller was running as the leader, so a new or
//! resumed leader declares no node down before it could report.

use super::Controller;
use crate::LedGroup;
use crate::admin::processes::iterate_shards;
use crate::failure_domains::{
    FailureDomains, count_possible_replicas, get_full_replica_count, get_planned_replica_count,
};
use crate::messages::Report;
use crate::planner::{GroupObservation, NodeObservation};
use crate::topology::{find_superseded_nodes, get_down_timeout, get_report_interval, has_same_nodes, list_named_nodes};
use crate::versioned_map::Record;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, GroupRecord, MonotonicTime, NodeId, NodeRecord, NodeState, format_shard_address};
use rustc_hash::FxHashSet;
use std::time::Duration;

/// A longer delay of a round means that the process was paused.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// Returns the shards that are down although the first shard at their process's address is up.
fn find_missing_shards(map: &ClusterMap) -> Vec<NodeId> {
    let filter_nodes = |state| map.nodes.values().filter(move |node| node.state == state);
    let down_shards: Vec<_> = filter_nodes(NodeState::Down).filter(|node| node.shard_index > 0).collect();
    if down_shards.is_empty() {
        return Vec::new();
    }
    let up_addresses: FxHashSet<&str> = filter_nodes(NodeState::Up).map(|node| &*node.peer_address).collect();
    let is_missing = |node: &&NodeRecord| up_addresses.contains(node.get_process_address());
    down_shards.into_iter().filter(is_missing).map(|node| node.id).collect()
}

impl Controller {
    pub(super) fn apply_report(&mut self, now: MonotonicTime, report: Report) {
        let node_id = report.node.id;
        let previous = self.state.get_map().nodes.get(&node_id);
        if previous.is_some_and(|node| node.state == NodeState::Removed) {
            return;
        }
        let has_outlived_rollback = self.state.get_map().epochs.contradicts_position(report.membership_position);
        // A shard is drained or removed together with its shard 0.
        let state = match self.state.get_map().nodes.get(&report.node.process_id).map(|node| node.state) {
            Some(state @ (NodeState::Draining | NodeState::Removed)) => state,
            _ => NodeState::Up,
        };
        let node = NodeRecord { state, ..report.node };
        if previous != Some(&node) {
            if let Some(holder_id) = self.find_address_holder(now, &node) {
                tracing::debug!(%node_id, %holder_id, address = &*node.peer_address, "registration delayed");
                return;
            }
            tracing::info!(%node_id, address = &*node.peer_address, ?state, degradation = ?node.degradation, "node registered");
            let others = self.state.get_map().nodes.values();
            let others = others.filter(|other| other.peer_address == node.peer_address && other.id != node_id);
            for other_id in others.filter(|other| other.state != NodeState::Removed).map(|n| n.id).collect::<Vec<_>>() {
                self.state.set_node_state(other_id, NodeState::Down);
            }
            self.store_replica_count();
            self.relocate_shards(&node);
            self.state.put_node(node);
        }
        let degraded_at = self.observations.nodes.get(&node_id).and_then(|node| node.degraded_at).unwrap_or(now);
        let degraded_at = report.node.degradation.map(|_| degraded_at);
        let observation =
            NodeObservation { reported_at: now, disk: report.disk, usage: report.usage, degraded_at, is_lost: false };
        self.observations.nodes.insert(node_id, observation);
        if has_outlived_rollback {
            return;
        }
        for &removed_id in &report.removed_nodes {
            self.state.set_node_state(removed_id, NodeState::Removed);
        }
        // The map can lack shard 0 of a removed process.
        if report.removed_nodes.iter().any(|node_id| !self.state.get_map().nodes.contains_key(node_id)) {
            self.remove_silent_shards(now, &report.removed_nodes);
        }
        for group in report.groups {
            self.apply_group_report(now, node_id, group);
        }
    }

    /// Removes the shards whose process is removed in the map or is among `removed_ids`, since the node that took the command
    /// can have lacked them. A shard can outlive the directory of its shard 0, and then reports another process, so it
    /// must have been silent under this leader.
    fn remove_silent_shards(&mut self, now: MonotonicTime, removed_ids: &[NodeId]) {
        let map = self.state.get_map();
        let is_silent =
            |id| self.observations.nodes.get(&id).is_some_and(|node| now - node.reported_at > get_down_timeout(map));
        let shards = map.nodes.values().filter(|node| {
            node.state == NodeState::Down
                && (map.is_node_removed(node.process_id) || removed_ids.contains(&node.process_id))
                && is_silent(node.id)
        });
        for shard_id in Vec::from_iter(shards.map(|node| node.id)) {
            self.state.set_node_state(shard_id, NodeState::Removed);
        }
    }

    /// Returns a node of another process that still reports from the address that `node` claims.
    fn find_address_holder(&self, now: MonotonicTime, node: &NodeRecord) -> Option<NodeId> {
        let map = self.state.get_map();
        let is_running = |node: &NodeRecord| matches!(node.state, NodeState::Up | NodeState::Draining);
        if map.nodes.get(&node.id).is_some_and(|own| is_running(own) && own.peer_address == node.peer_address) {
            return None;
        }
        let max_silence = get_report_interval(map) * 5 / 2;
        let is_reporting = |id| self.observations.nodes.get(id).is_none_or(|node| now - node.reported_at < max_silence);
        let holders = map.nodes.values().filter(|other| {
            other.id != node.id
                && other.process_id != node.process_id
                && other.get_process_address() == node.get_process_address()
        });
        holders.filter(|other| is_running(other)).find(|other| is_reporting(&other.id)).map(|other| other.id)
    }

    /// Keeps the full replica count from falling when nodes change their addresses or leave the map.
    fn store_replica_count(&mut self) {
        let count = get_full_replica_count(self.state.get_map()) as u8;
        if count > self.state.get_map().replica_count {
            self.state.put_record(Record::ReplicaCount(count));
        }
    }

    /// Gives all shards of the process of `node` its address and failure domains, so that they never count as two
    /// processes.
    fn relocate_shards(&mut self, node: &NodeRecord) {
        let shards = self.state.get_map().nodes.values().filter(|shard| shard.process_id == node.process_id);
        for shard in shards.cloned().collect::<Vec<_>>() {
            let relocated_shard = NodeRecord {
                peer_address: format_shard_address(node.get_process_address(), shard.shard_index as u8),
                machine: node.machine.clone(),
                zone: node.zone.clone(),
                ..shard.clone()
            };
            if relocated_shard != shard {
                self.state.put_node(relocated_shard);
            }
        }
    }

    fn apply_group_report(&mut self, now: MonotonicTime, leader: NodeId, group: LedGroup) {
        let is_deposed = self.group_reports.get(&group.id).is_some_and(|&(term, _)| term > group.term);
        if is_deposed || !self.state.is_group_id_assigned(group.id) {
            return;
        }
        self.group_reports.insert(group.id, (group.term, now));
        let mut members = group.voters;
        members.sort_by_key(|&node_id| (node_id != leader, !group.healthy_voters.contains(&node_id), node_id));
        let is_healthy = has_same_nodes(&members, &group.healthy_voters) && group.full_voters.is_empty();
        let lagging_voters = members.iter().copied().filter(|id| !group.healthy_voters.contains(id)).collect();
        let drop_version = group.load.drop_version;
        let previous = self.observations.groups.insert(
            group.id,
            GroupObservation { load: group.load, is_healthy, full_voters: group.full_voters, lagging_voters },
        );
        self.has_changed |=
            previous.is_none_or(|old| old.is_healthy != is_healthy || old.load.drop_version != drop_version);

        // A group without a record was abandoned, and is adopted again.
        let map = self.state.get_map();
        let record = map.groups.get(&group.id);
        let target_members = record.map_or_else(|| vec![leader], |record| record.target_members.clone());
        let is_active = record.is_some_and(|record| record.is_active)
            || (is_healthy
                && has_same_nodes(&members, &target_members)
                && members.len() >= get_planned_replica_count(map));
        self.state.put_group(GroupRecord { id: group.id, members, target_members, is_active });
    }

    pub(super) fn detect_failures(&mut self, now: MonotonicTime) {
        let delay = now - self.get_next_round();
        if delay > PAUSE_THRESHOLD {
            let node_times = self.observations.nodes.values_mut().map(|node| &mut node.reported_at);
            let group_times = self.group_reports.values_mut().map(|(_, reported_at)| reported_at);
            node_times.chain(group_times).for_each(|reported_at| *reported_at = now.min(*reported_at + delay));
        }
        self.store_replica_count();
        self.detect_node_failures(now);
        self.remove_silent_shards(now, &[]);
        self.detect_group_failures(now);
    }

    fn detect_node_failures(&mut self, now: MonotonicTime) {
        let map = self.state.get_map();
        let down_timeout = get_down_timeout(map);
        let mut silent_nodes = Vec::new();
        let mut unused_nodes = find_superseded_nodes(map);
        for node in map.nodes.values() {
            let observation = self.observations.nodes.entry(node.id);
            let observation = observation.or_insert(NodeObservation { reported_at: now, ..Default::default() });
            let silence = now - observation.reported_at;
            if node.state == NodeState::Up && silence > down_timeout {
                silent_nodes.push(node.id);
            }
            let is_lost = silence > down_timeout.max(map.settings.replacement_timeout);
            self.has_changed |= std::mem::replace(&mut observation.is_lost, is_lost) != is_lost;
            // The hosts of applications come and go. One that returns registers again.
            if is_lost && node.is_gateway_only && node.state != NodeState::Removed {
                unused_nodes.insert(node.id);
            }
        }
        unused_nodes.extend(find_missing_shards(map));
        if !unused_nodes.is_empty() {
            for node_id in map.groups.values().flat_map(list_named_nodes) {
                unused_nodes.remove(&node_id);
            }
            // Until every leader has reported, the map may lack a voter.
            if map.groups.keys().any(|group_id| !self.observations.groups.contains_key(group_id)) {
                unused_nodes.clear();
            }
        }
        for node_id in silent_nodes {
            self.state.set_node_state(node_id, NodeState::Down);
        }
        for node_id in unused_nodes {
            self.observations.nodes.remove(&node_id);
            self.state.put_record(Record::Node(node_id, None));
        }
    }

    fn detect_group_failures(&mut self, now: MonotonicTime) {
        let map = self.state.get_map();
        let down_timeout = get_down_timeout(map);
        let mut abandoned_groups = Vec::new();
        for group in map.groups.values() {
            let (_, reported_at) = *self.group_reports.entry(group.id).or_insert((0, now));
            if now - reported_at > down_timeout {
                self.has_changed |= self.observations.groups.remove(&group.id).is_some();
                if !group.is_active {
                    abandoned_groups.push(group.id);
                }
            }
        }
        for group_id in abandoned_groups {
            tracing::info!(%group_id, "abandoning an empty group that does not report");
            self.group_reports.remove(&group_id);
            self.state.put_record(Record::Group(group_id, None));
            self.unsent_creations.retain(|_, group_ids| {
                group_ids.retain(|&unsent_id| unsent_id != group_id);
                !group_ids.is_empty()
            });
        }
    }

    pub(super) fn check_availability(&self) -> bool {
        let map = self.state.get_map();
        map.tables.contains_key(&TableId::LEDGER)
            && map.iterate_active_data_groups().all(|group| self.observations.groups.contains_key(&group.id))
    }

    pub(super) fn check_full_replication(&self) -> bool {
        let map = self.state.get_map();
        let replica_count = get_full_replica_count(map);
        let domains = FailureDomains::new(map);
        let is_up = |node_id| map.nodes.get(node_id).is_some_and(|node| node.state == NodeState::Up);
        map.tables.contains_key(&TableId::LEDGER)
            && map.groups.values().all(|group| {
                group.is_active
                    && group.members.len() >= replica_count
                    && group.members.iter().all(is_up)
                    && !domains.is_colocated(&group.members)
                    && has_same_nodes(&group.members, &group.target_members)
                    && self.observations.groups.get(&group.id).is_some_and(|group| group.is_healthy)
            })
    }

    fn set_process_state(&mut self, node_id: NodeId, state: NodeState) {
        let shards = iterate_shards(self.state.get_map(), node_id).filter(|shard| shard.state != NodeState::Removed);
        for shard_id in shards.map(|shard| shard.id).collect::<Vec<_>>() {
            self.state.set_node_state(shard_id, state);
        }
    }

    pub(super) fn set_draining(&mut self, node_id: NodeId, is_draining: bool) -> Result<(), String> {
        let map = self.state.get_map();
        let state = map.nodes.get(&node_id).map(|node| node.state);
        let other_count = count_possible_replicas(
            map.nodes.values().filter(|node| node.can_receive_replicas() && node.process_id != node_id),
        );
        match (state, is_draining) {
            (None | Some(NodeState::Removed), _) => return Err(format!("node_id={node_id} is not in the cluster")),
            (Some(NodeState::Up | NodeState::Down), true) => {
                let required_count = get_planned_replica_count(map);
                if other_count < required_count {
                    return Err(format!(
                        "draining node_id={node_id} would leave {other_count} nodes for {required_count} replicas; \
                         add a node first"
                    ));
                }
                self.set_process_state(node_id, NodeState::Draining);
            }
            (Some(NodeState::Draining), false) => self.set_process_state(node_id, NodeState::Up),
            _ => {}
        }
        self.has_changed = true;
        self.is_fully_replicated = false;
        Ok(())
    }
}
