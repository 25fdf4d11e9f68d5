//! The lines of `coppice status` about releases and the progress of an upgrade.

use super::join_values;
use coppicedb_controller::{NodeStatus, NodeVersions};
use coppicedb_protocol::NodeId;
use std::collections::BTreeMap;

pub(super) fn format_versions(nodes: &[NodeStatus]) -> String {
    let mut node_ids: BTreeMap<&NodeVersions, Vec<NodeId>> = BTreeMap::new();
    for (versions, node_id) in nodes.iter().filter_map(|node| Some((node.versions.as_ref()?, node.id))) {
        node_ids.entry(versions).or_default().push(node_id);
    }
    let mut text = String::new();
    for (NodeVersions { release, format_version, latest_format_version }, ids) in &node_ids {
        text += &format!("Release {}, format version {format_version}", release.escape_debug());
        if format_version < latest_format_version {
            text += &format!(" of {latest_format_version}");
        }
        text += &if node_ids.len() > 1 { format!(": node {}\n", join_values(ids)) } else { ".\n".into() };
    }
    if node_ids.keys().any(|versions| versions.format_version < versions.latest_format_version) {
        text +=
            "An upgrade is in progress. Once every node runs the new release, run `coppice admin finalize-upgrade`.\n";
    }
    text
}
