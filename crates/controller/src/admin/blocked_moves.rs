//! Explains the repairs and drains that wait for a node in another failure domain, for disk space, or for a timeout.

use crate::failure_domains::{DomainLevel, FailureDomains};
use crate::planner::list_zone_outage_nodes;
use coppicedb_protocol::{ClusterMap, GroupId, NodeId, NodeRecord, NodeState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

const MAX_NAMED_NODE_COUNT: usize = 8;

/// Why a replica should be created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MoveKind {
    /// It replaces one on a node that is down or removed.
    Repair,
    /// It replaces one on a draining node.
    Drain,
    /// It replaces one on a node that is up, such as a shard that a lower `--threads` has retired.
    Relocation,
}

impl MoveKind {
    fn from_old_node(node: &NodeRecord) -> Self {
        match node.state {
            NodeState::Down | NodeState::Removed => Self::Repair,
            NodeState::Draining => Self::Drain,
            NodeState::Up => Self::Relocation,
        }
    }
}

/// Why no available node may take a replica.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockCause {
    /// Each would share a failure domain with another member.
    #[default]
    FailureDomain,
    /// Those that the failure domains allow lack the space.
    DiskSpace,
}

/// Replicas that no available node may take.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BlockedMove {
    pub kind: MoveKind,
    #[serde(default)]
    pub cause: BlockCause,
    /// The widest kind of domain that the cluster lacks, or in which it lacks space.
    pub level: DomainLevel,
    /// A node can take the replicas once the zone-outage timeout has expired. The commands of release 0.2.0 would not
    /// parse another `cause`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub waits_for_timeout: bool,
    /// The nodes that keep the replicas meanwhile. It is empty for groups that have lost a member altogether.
    pub node_ids: Vec<NodeId>,
    pub group_ids: Vec<GroupId>,
    /// The cause and the remedies, for the operator.
    pub message: String,
}

fn format_nodes(node_ids: &[NodeId]) -> String {
    let mut names: Vec<_> = node_ids.iter().take(MAX_NAMED_NODE_COUNT).map(NodeId::to_string).collect();
    if node_ids.len() > names.len() {
        names.push(format!("and {} more", node_ids.len() - names.len()));
    }
    if names.is_empty() { "a removed node".into() } else { format!("node {}", names.join(", ")) }
}

fn format_space_message(kind: MoveKind, level: DomainLevel, node_ids: &[NodeId], group_count: usize) -> String {
    let (subject, alternative) = describe_kind(kind, node_ids);
    let location = if level == DomainLevel::Zone { " in the zone that lacks the replicas" } else { "" };
    format!(
        "The {subject} of {} waits, because no node that may take the replicas of {group_count} of its groups has the \
         disk space. Add a node or enlarge a volume{location}{alternative}.",
        format_nodes(node_ids)
    )
}

fn format_timeout_message(map: &ClusterMap, node_ids: &[NodeId]) -> String {
    format!(
        "The repair of {} starts only {} s after the failure, because an outage of a zone is expected to end (see \
         --zone-outage-timeout). To start it now, run `coppice admin remove-node` for each node that is lost.",
        format_nodes(node_ids),
        map.absence_timeouts.zone_outage.as_secs()
    )
}

/// Returns the name of the move, and the remedy that makes it unnecessary.
fn describe_kind(kind: MoveKind, node_ids: &[NodeId]) -> (&'static str, &'static str) {
    match kind {
        MoveKind::Repair if node_ids.is_empty() => ("repair", ""),
        MoveKind::Repair => ("repair", ", or start the nodes that are down"),
        MoveKind::Drain => ("drain", ", or cancel the drain"),
        MoveKind::Relocation => ("relocation of the replicas", ""),
    }
}

fn format_domain_message(kind: MoveKind, level: DomainLevel, node_ids: &[NodeId]) -> String {
    let nodes = format_nodes(node_ids);
    let (subject, alternative) = describe_kind(kind, node_ids);
    let (preposition, domain) = match level {
        DomainLevel::Zone => ("in", "zone"),
        DomainLevel::Machine => ("on", "machine"),
        DomainLevel::Process => {
            return format!("The {subject} of {nodes} waits, because no spare node is up. Add a node{alternative}.");
        }
    };
    let procedure = match (kind, level) {
        (MoveKind::Drain, DomainLevel::Zone) => "restart all its nodes with the --zone of a remaining one",
        _ => "stop and remove all its nodes",
    };
    format!(
        "The {subject} of {nodes} waits, because the nodes that are up would put more of a group's replicas {preposition} \
         one {domain}. Add a node {preposition} another {domain}{alternative}. To run with one {domain} fewer, \
         {procedure}."
    )
}

/// Returns why the drain of the process `node_id` cannot finish, if it cannot.
pub(crate) fn explain_blocked_drain(map: &ClusterMap, node_id: NodeId) -> Option<String> {
    let mut moves = list_blocked_moves(map, &FailureDomains::new(map), 0, |_, _| true, |_| false).into_iter();
    moves
        .find(|blocked| blocked.kind == MoveKind::Drain && blocked.node_ids.contains(&node_id))
        .map(|blocked| blocked.message)
}

/// `has_space` returns whether a group's replica fits on a node, and `is_refusing_copies` whether a node has stopped
/// receiving one that did not.
pub(super) fn list_blocked_moves(
    map: &ClusterMap,
    domains: &FailureDomains<'_>,
    full_replica_count: usize,
    has_space: impl Fn(GroupId, &NodeRecord) -> bool,
    is_refusing_copies: impl Fn(NodeId) -> bool,
) -> Vec<BlockedMove> {
    let mut blocked: BTreeMap<_, (BTreeSet<NodeId>, BTreeSet<GroupId>)> = BTreeMap::new();
    let outage_ids = BTreeSet::from_iter(list_zone_outage_nodes(map, |_| true));
    for group in map.groups.values() {
        let mut add_move = |old_node: Option<&NodeRecord>, cause, level, waits_for_timeout| {
            let kind = old_node.map_or(MoveKind::Repair, MoveKind::from_old_node);
            let (node_ids, group_ids) = blocked.entry((kind, cause, level, waits_for_timeout)).or_default();
            node_ids.extend(old_node.map(|node| node.process_id));
            group_ids.insert(group.id);
        };
        let members = group.target_members.iter().filter_map(|node_id| map.nodes.get(node_id));
        let mut old_nodes: Vec<_> = members.filter(|node| !node.can_receive_replicas()).map(Some).collect();
        if group.target_members.len() < full_replica_count {
            old_nodes.push(None);
        }
        for old_node in old_nodes {
            let old_member = old_node.map(|node| node.id);
            let constraints = domains.list_constraints(&group.target_members, old_member);
            let mut destinations = domains.iterate_destinations(&group.target_members, old_member);
            let (cause, level) = match constraints.iter().find(|constraint| !constraint.is_satisfiable) {
                Some(constraint) => (BlockCause::FailureDomain, constraint.level),
                None if destinations.any(|node| has_space(group.id, node)) => {
                    if old_member.is_some_and(|node_id| outage_ids.contains(&node_id)) {
                        add_move(old_node, BlockCause::FailureDomain, DomainLevel::Zone, true);
                    }
                    continue;
                }
                None => (BlockCause::DiskSpace, constraints[0].level),
            };
            add_move(old_node, cause, level, false);
        }
        if group.target_members.iter().any(|&node_id| !group.members.contains(&node_id) && is_refusing_copies(node_id))
        {
            let old_member = group.members.iter().find(|node_id| !group.target_members.contains(node_id));
            add_move(
                old_member.and_then(|node_id| map.nodes.get(node_id)),
                BlockCause::DiskSpace,
                DomainLevel::Process,
                false,
            );
        }
    }
    let build_move = |((kind, cause, level, waits_for_timeout), (node_ids, group_ids))| {
        let node_ids = Vec::from_iter(node_ids);
        let group_ids = Vec::from_iter(group_ids);
        let message = match cause {
            _ if waits_for_timeout => format_timeout_message(map, &node_ids),
            BlockCause::FailureDomain => format_domain_message(kind, level, &node_ids),
            BlockCause::DiskSpace => format_space_message(kind, level, &node_ids, group_ids.len()),
        };
        BlockedMove { kind, cause, level, waits_for_timeout, node_ids, group_ids, message }
    };
    blocked.into_iter().map(build_move).collect()
}
