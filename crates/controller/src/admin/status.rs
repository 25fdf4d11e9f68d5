//! The status of a cluster, from what its nodes say now. The map only supplies what no node could say.

use super::blocked_moves::list_blocked_moves;
use super::find_leaders;
use super::types::{ClusterStatus, GroupHealth, GroupStatus, IndexStatus, NodeStatus};
use crate::failure_domains::{FailureDomains, get_full_replica_count};
use crate::messages::NodeDescription;
use crate::planner::Volumes;
use crate::topology::has_same_nodes;
use coppicedb_protocol::{ClusterMap, GroupId, GroupLoad, NodeId, NodeRecord, NodeState, format_feed_table_name};
use std::collections::{BTreeMap, BTreeSet};

fn build_node_status(node: &NodeRecord, description: Option<&NodeDescription>) -> NodeStatus {
    let disk = description.map(|description| description.disk).unwrap_or_default();
    NodeStatus {
        id: node.id,
        api_url: node.api_url.clone(),
        peer_address: node.peer_address.to_string(),
        machine: node.machine.clone(),
        zone: node.zone.clone(),
        up: description.is_some(),
        state: node.state,
        is_gateway_only: node.is_gateway_only,
        degradation: description.and_then(|description| description.degradation),
        is_clock_unsynchronized: description.is_some_and(|description| description.is_clock_unsynchronized),
        versions: description.map(|description| description.versions.clone()),
        leader_count: 0,
        replica_count: 0,
        leaf_count: 0,
        size_bytes: 0,
        write_rate: 0.0,
        read_rate: 0.0,
        disk_capacity_bytes: disk.capacity_bytes,
        disk_free_bytes: disk.free_bytes,
        has_kept_store: disk.has_kept_store,
    }
}

fn list_indexes<'a>(map: &ClusterMap, loads: impl Iterator<Item = &'a GroupLoad>) -> Vec<IndexStatus> {
    let mut indexes = BTreeMap::new();
    for table in map.iterate_user_tables() {
        for index in &table.settings.indexes {
            let backfilled_feed = map.feeds.get_feed(index.feed_id).filter(|_| index.is_backfilling);
            let status = IndexStatus {
                table: table.name.clone(),
                name: index.name.clone(),
                hidden_table: format_feed_table_name(index.feed_id),
                backfill_progress: backfilled_feed.map(|feed| feed.measure_backfill()),
                lag_ms: 0,
                backlog_bytes: 0,
            };
            indexes.insert(index.feed_id, status);
        }
    }
    for backlog in loads.flat_map(|load| &load.feed_backlogs) {
        if let Some(index) = indexes.get_mut(&backlog.feed_id) {
            index.lag_ms = index.lag_ms.max(backlog.lag_ms);
            index.backlog_bytes += backlog.size_bytes;
        }
    }
    indexes.into_values().collect()
}

/// Returns `map` with the nodes that answer as up. Only the controller records the return of a node.
fn apply_returns(map: &ClusterMap, descriptions: &BTreeMap<NodeId, NodeDescription>) -> ClusterMap {
    let mut map = map.clone();
    let down_nodes = map.nodes.values_mut().filter(|node| node.state == NodeState::Down);
    down_nodes.filter(|node| descriptions.contains_key(&node.id)).for_each(|node| node.state = NodeState::Up);
    map
}

pub(crate) fn build_status(map: &ClusterMap, descriptions: &BTreeMap<NodeId, NodeDescription>) -> ClusterStatus {
    let leaders = find_leaders(descriptions);
    let replica_count = get_full_replica_count(map);
    let domains = FailureDomains::new(map);
    let mut awaited_nodes: BTreeMap<GroupId, BTreeSet<NodeId>> = BTreeMap::new();
    for replica in descriptions.values().flat_map(|node| &node.replicas) {
        awaited_nodes.entry(replica.group_id).or_default().extend(&replica.awaited_nodes);
    }
    let mut nodes: BTreeMap<NodeId, NodeStatus> =
        map.nodes.values().map(|node| (node.id, build_node_status(node, descriptions.get(&node.id)))).collect();

    let mut groups = Vec::new();
    for record in map.groups.values() {
        let (leader, group) = leaders.get(&record.id).copied().unzip();
        let members = group.map_or(&record.members, |group| &group.voters).clone();
        let mut healthy_members = group.map(|group| group.healthy_voters.clone()).unwrap_or_default();
        healthy_members.retain(|node_id| descriptions.contains_key(node_id));
        let has_quorum = healthy_members.len() * 2 > members.len();
        let full_members = group.map(|group| group.full_voters.clone()).unwrap_or_default();
        healthy_members.retain(|node_id| !full_members.contains(node_id));
        let mut leader_replicas =
            leader.and_then(|id| descriptions.get(&id)).into_iter().flat_map(|node| &node.replicas);
        let leader_replica = leader_replicas.find(|replica| replica.group_id == record.id);
        let is_stalled = leader_replica.is_some_and(|replica| replica.is_stalled);
        // No voter is healthy then, although they commit.
        let has_lost_items = leader_replica.is_some_and(|replica| !replica.survivor.is_intact);
        let health = if record.is_active && (is_stalled || !(has_quorum || has_lost_items)) {
            GroupHealth::Unavailable
        } else if healthy_members.len() < replica_count {
            GroupHealth::UnderReplicated
        } else if domains.is_colocated(&members) {
            GroupHealth::Colocated
        } else if has_same_nodes(&members, &record.target_members) {
            GroupHealth::Healthy
        } else {
            GroupHealth::Moving
        };
        let GroupLoad { size_bytes, write_rate, read_rate, leaf_count, .. } =
            group.map(|group| group.load.clone()).unwrap_or_default();
        for member in &members {
            let Some(node) = nodes.get_mut(member) else { continue };
            node.replica_count += 1;
            node.size_bytes += size_bytes;
            if leader == Some(*member) && record.id != GroupId::CONTROLLER {
                node.leader_count += 1;
                node.leaf_count += u64::from(leaf_count);
                node.write_rate += write_rate;
                node.read_rate += read_rate;
            }
        }
        groups.push(GroupStatus {
            id: record.id,
            health,
            leader,
            members,
            healthy_members,
            full_members,
            target_members: record.target_members.clone(),
            waiting_for: awaited_nodes.remove(&record.id).into_iter().flatten().collect(),
            leaf_count: leaf_count.into(),
            size_bytes,
            write_rate,
            read_rate,
        });
    }

    let is_listed = |node: &NodeStatus| node.state != NodeState::Removed || node.replica_count > 0;
    let mut nodes: Vec<NodeStatus> = nodes.into_values().filter(is_listed).collect();
    nodes.sort_by(|left, right| left.api_url.cmp(&right.api_url));
    let tables: BTreeSet<String> = map.iterate_user_tables().map(|table| table.name.clone()).collect();
    let count_groups = |health| groups.iter().filter(|group| group.health == health).count() as u32;
    let sum_loads = |get: fn(&GroupLoad) -> u32| leaders.values().map(|(_, g)| u64::from(get(&g.load))).sum::<u64>();
    let get_size_bytes = |group_id| leaders.get(&group_id).map_or(0, |(_, group)| group.load.size_bytes);
    let get_disk = |node_id| descriptions.get(&node_id).map(|description| description.disk).unwrap_or_default();
    let volumes = Volumes::new(map, get_disk, get_size_bytes);
    let has_space = |group_id, node: &NodeRecord| {
        volumes.can_admit_copy(node.process_id, get_disk(node.id), get_size_bytes(group_id))
    };
    let is_controller_available = groups.first().is_some_and(|group| group.health != GroupHealth::Unavailable);
    let is_refusing_copies = |id| get_disk(id).is_refusing_copies;
    let blocked_moves = if is_controller_available {
        list_blocked_moves(map, &domains, replica_count, has_space, is_refusing_copies)
    } else {
        let map = apply_returns(map, descriptions);
        list_blocked_moves(&map, &FailureDomains::new(&map), replica_count, has_space, is_refusing_copies)
    };
    ClusterStatus {
        cluster_id: format!("{:x}", map.cluster_id),
        map_version: map.version,
        is_controller_available,
        under_replicated_group_count: count_groups(GroupHealth::UnderReplicated)
            + count_groups(GroupHealth::Colocated)
            + count_groups(GroupHealth::Unavailable),
        unavailable_group_count: count_groups(GroupHealth::Unavailable),
        in_doubt_transaction_count: sum_loads(|load| load.in_doubt_transaction_count),
        // Both ends count a migration.
        migration_count: sum_loads(|load| load.migration_count).div_ceil(2),
        leaf_count: sum_loads(|load| load.leaf_count),
        size_bytes: groups.iter().map(|group| group.size_bytes).sum(),
        write_rate: groups.iter().map(|group| group.write_rate).sum(),
        read_rate: groups.iter().map(|group| group.read_rate).sum(),
        nodes,
        groups,
        tables: tables.into_iter().collect(),
        indexes: list_indexes(map, leaders.values().map(|(_, group)| &group.load)),
        streams: super::streams::list_streams(map, leaders.values().map(|(_, group)| &group.load)),
        stream_archive: super::streams::describe_archive(map).map(Box::new),
        blocked_moves,
        awaited_addresses: Vec::new(),
        conflicting_clusters: Vec::new(),
        is_superseded: false,
        history_conflicts: Vec::new(),
    }
}
