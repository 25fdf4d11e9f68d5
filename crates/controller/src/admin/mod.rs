//! Builds the responses to admin requests from the answers of nodes and groups.

pub mod blocked_moves;
pub(crate) mod history_conflicts;
pub(crate) mod inspection;
pub(crate) mod loss_report;
pub(crate) mod lost_groups;
mod outline;
pub(crate) mod processes;
pub(crate) mod removal;
pub(crate) mod replica_check;
pub(crate) mod status;
pub(crate) mod streams;
pub(crate) mod types;

use crate::LedGroup;
use crate::messages::NodeDescription;
use coppicedb_protocol::{GroupId, NodeId};
use std::collections::BTreeMap;

/// Returns each group's leader. Of two nodes that claim a group, the one with the higher term leads it.
fn find_leaders(descriptions: &BTreeMap<NodeId, NodeDescription>) -> BTreeMap<GroupId, (NodeId, &LedGroup)> {
    let claims = descriptions.values().flat_map(|node| node.groups.iter().map(|group| (node.node_id, group)));
    let mut claims: Vec<_> = claims.collect();
    claims.sort_by_key(|(_, group)| group.term);
    let mut leaders = BTreeMap::new();
    leaders.extend(claims.into_iter().map(|(node_id, group)| (group.id, (node_id, group))));
    leaders
}
