//! Admin responses as human-readable text. Keys that users wrote are escaped, so they cannot control a terminal.

mod backup;
mod group_recovery;
mod streams;
mod tree;
mod versions;

pub use backup::{StatusWithBackup, format_backup_status, format_status_with_backup};
use comfy_table::{Table, presets};
use coppicedb_controller::{ClusterStatus, GroupHealth, HotKeys, KeyRate, NodeStatus, ReplicaCheck};
use coppicedb_protocol::{GroupId, NodeId, NodeState};
pub use group_recovery::format_group_recovery;
use rustc_hash::FxHashSet;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
pub use tree::format_tree;

/// Formats a size in the units that `--split-size` takes.
pub fn format_size(size_bytes: u64) -> String {
    let unit_index = (size_bytes.max(1).ilog2() / 10).min(4) as usize;
    let value = size_bytes as f64 / (1u64 << (10 * unit_index)) as f64;
    format!("{value:.*} {}", usize::from(unit_index > 0), ["B", "KB", "MB", "GB", "TB"][unit_index])
}

/// Keeps only the line feeds among the control characters of `text`, which can quote users' data.
pub fn escape_control_characters(text: &str) -> String {
    let is_escaped = |character: char| character.is_control() && character != '\n';
    text.chars()
        .map(|character| if is_escaped(character) { character.escape_debug().to_string() } else { character.into() })
        .collect()
}

pub fn format_count<T: Display + PartialEq + From<u8>>(count: T, singular: &str, plural: &str) -> String {
    format!("{count} {}", if count == 1.into() { singular } else { plural })
}

fn format_table<const N: usize>(header: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    let mut table = Table::new();
    table.load_preset(presets::NOTHING).set_header(header).add_rows(rows);
    table.column_iter_mut().for_each(|column| _ = column.set_padding((0, 2)));
    table.trim_fmt() + "\n"
}

fn join_values(values: &[impl Display]) -> String {
    values.iter().map(ToString::to_string).collect::<Vec<_>>().join(", ")
}

fn format_unavailable_groups(group_ids: &[GroupId]) -> String {
    if group_ids.is_empty() {
        return String::new();
    }
    format!("Incomplete: these groups did not answer: {}\n", join_values(group_ids))
}

fn describe_node_state(node: &NodeStatus) -> &'static str {
    match (node.state, node.up) {
        (NodeState::Removed, _) => "removed",
        (NodeState::Draining, _) if node.replica_count == 0 => "drained",
        (_, true) if node.is_gateway_only => "gateway",
        (_, false) if node.is_gateway_only => "gateway, down",
        (_, false) => "DOWN",
        (NodeState::Draining, true) => "draining",
        (_, true) => "up",
    }
}

/// Returns whether each unavailable group has a majority of its members up, whose rejoin waits for another node.
fn can_removal_restore_service(status: &ClusterStatus) -> bool {
    let is_up = |id| status.nodes.iter().any(|node| node.id == id && node.up);
    status.groups.iter().filter(|group| group.health == GroupHealth::Unavailable).all(|group| {
        !group.waiting_for.is_empty() && 2 * group.members.iter().filter(|&&id| is_up(id)).count() > group.members.len()
    })
}

fn sort_node_ids(node_ids: &[NodeId]) -> Vec<NodeId> {
    Vec::from_iter(BTreeSet::from_iter(node_ids.iter().copied()))
}

/// Returns one line for each set of groups that are in the same condition.
fn format_unhealthy_groups(status: &ClusterStatus) -> String {
    let up_node_ids: FxHashSet<_> = status.nodes.iter().filter(|node| node.up).map(|node| node.id).collect();
    let mut groups_by_condition: BTreeMap<String, Vec<String>> = BTreeMap::new();
    for group in &status.groups {
        let mut condition = String::from(match group.health {
            GroupHealth::Healthy => continue,
            GroupHealth::Moving => "Moving a replica",
            GroupHealth::Colocated => "Two replicas share a machine or a zone, although the cluster has another",
            GroupHealth::UnderReplicated => "Under-replicated",
            GroupHealth::Unavailable if group.leader.is_some() => "UNAVAILABLE, because the leader cannot commit",
            GroupHealth::Unavailable => "UNAVAILABLE, without a leader",
        });
        let down_members: BTreeSet<_> = group.members.iter().filter(|id| !up_node_ids.contains(id)).collect();
        if !down_members.is_empty() {
            condition += &format!(", lacking node {}", join_values(&Vec::from_iter(down_members)));
        }
        if !group.full_members.is_empty() {
            condition += &format!(", with a FULL DISK on node {}", join_values(&sort_node_ids(&group.full_members)));
        }
        let mut lagging_members = sort_node_ids(&group.members);
        lagging_members.retain(|id| {
            up_node_ids.contains(id) && !group.healthy_members.contains(id) && !group.full_members.contains(id)
        });
        // A leader that serves is unhealthy only if every replica has lost the same items.
        if group.health == GroupHealth::UnderReplicated && group.leader.is_some_and(|id| lagging_members.contains(&id))
        {
            condition += ", with ITEMS that are damaged on every replica; write them again, or see `coppice admin recover-group`";
        } else if group.leader.is_some() && !lagging_members.is_empty() {
            condition += &format!(", until node {} has caught up", join_values(&lagging_members));
        }
        if !group.waiting_for.is_empty() {
            condition += &format!(", waiting for node {}", join_values(&group.waiting_for));
        }
        let role = if group.id == GroupId::CONTROLLER { " (the controller)" } else { "" };
        groups_by_condition.entry(condition).or_default().push(format!("{}{role}", group.id));
    }
    groups_by_condition
        .iter()
        .map(|(condition, groups)| format!("{condition}: group {}\n", groups.join(", ")))
        .collect()
}

/// Returns `value`, which the leaders have reported, unless a group is missing from it.
fn format_reported_value(status: &ClusterStatus, value: String) -> String {
    if status.unavailable_group_count == 0 { value } else { "unknown".into() }
}

fn format_indexes(status: &ClusterStatus) -> String {
    if status.indexes.is_empty() {
        return String::new();
    }
    let rows = status.indexes.iter().map(|index| {
        let format_progress = |fraction: f64| format!("backfilling, {:.0}%", (100.0 * fraction).floor());
        [
            index.table.clone(),
            index.name.clone(),
            index.backfill_progress.map_or("active".into(), format_progress),
            format_reported_value(status, format!("{} ms", index.lag_ms)),
            format_reported_value(status, format_size(index.backlog_bytes)),
            index.hidden_table.clone(),
        ]
    });
    format!("\n{}\n", format_table(["TABLE", "INDEX", "STATE", "LAG", "BACKLOG", "STORED AS"], rows))
}

/// Returns one line for each problem of a clock, a disk or the stream archive. The console shows the same lines.
pub fn format_resource_warnings(status: &ClusterStatus) -> String {
    let mut text = streams::format_stream_warnings(status);
    let unsynchronized_ids: Vec<_> =
        status.nodes.iter().filter(|node| node.is_clock_unsynchronized).map(|node| node.id).collect();
    if !unsynchronized_ids.is_empty() {
        text += &format!(
            "The wall clock of node {} is not synchronized, so time to live can be paused. Run a time service, or see --trust-clock.\n",
            join_values(&unsynchronized_ids)
        );
    }
    if status.groups.iter().any(|group| !group.full_members.is_empty()) {
        text += "WARNING: a group refuses writes while its majority needs a full disk. Enlarge the volumes, add nodes or delete tables.\n";
        if !status.streams.is_empty() {
            text += "A stream outlives its table. To free its space, shorten its retention with `coppice admin set-stream`, or \
                     disable it and run `coppice admin delete-streams`.\n";
        }
    }
    text
}

pub fn format_status(status: &ClusterStatus) -> String {
    let mut text = format!(
        "Cluster {}: {} of {} nodes up, {}, {}, {}, {}\n\
         {:.0} writes/s, {:.0} reads/s, {}, {}, {}\n\n",
        status.cluster_id,
        status.nodes.iter().filter(|node| node.up).count(),
        status.nodes.len(),
        format_count(status.groups.len(), "group", "groups"),
        format_count(status.tables.len(), "table", "tables"),
        format_count(status.leaf_count, "leaf", "leaves"),
        format_size(status.size_bytes),
        status.write_rate,
        status.read_rate,
        format_count(status.migration_count, "migration", "migrations"),
        format_count(status.in_doubt_transaction_count, "in-doubt transaction", "in-doubt transactions"),
        format_count(status.under_replicated_group_count, "under-replicated group", "under-replicated groups"),
    );
    let header =
        ["NODE", "API", "ZONE", "STATE", "LEADS", "REPLICAS", "LEAVES", "SIZE", "WRITES/S", "READS/S", "DISK FREE"];
    let rows = status.nodes.iter().map(|node| {
        [
            node.id.to_string(),
            node.api_url.clone(),
            node.zone.clone(),
            describe_node_state(node).to_owned()
                + &node.degradation.map(|cause| format!(", DEGRADED ({cause})")).unwrap_or_default(),
            node.leader_count.to_string(),
            node.replica_count.to_string(),
            node.leaf_count.to_string(),
            format_size(node.size_bytes),
            format!("{:.0}", node.write_rate),
            format!("{:.0}", node.read_rate),
            format_size(node.disk_free_bytes),
        ]
    });
    text += &format_table(header, rows);
    text += "\n";
    text += &versions::format_versions(&status.nodes);
    text += &format_indexes(status);
    text += &streams::format_streams(status);
    text += &format_unhealthy_groups(status);
    text.extend(status.blocked_moves.iter().map(|blocked_move| format!("{}\n", blocked_move.message)));
    let keeping_ids: Vec<_> = status.nodes.iter().filter(|node| node.has_kept_store).map(|node| node.id).collect();
    if !keeping_ids.is_empty() {
        text += &format!(
            "Node {} keeps its data from before the conversion of its store. Once you have checked your tables, delete \
             `before-conversion` in its --data-dir and in each `shard-N` there. The node can keep running.\n",
            join_values(&keeping_ids)
        );
    }
    text.extend(status.history_conflicts.iter().map(|conflict| format!("WARNING: {}.\n", conflict.message)));
    let refusing = if status.is_superseded { "this" } else { "that" };
    for address in &status.conflicting_clusters {
        text += &format!(
            "WARNING: `coppice init` ran twice, so the node at {address} is in another cluster, and {refusing} one refuses \
             requests. Stop the nodes of the cluster that you do not need, and start them with empty data directories.\n"
        );
    }
    if !status.awaited_addresses.is_empty() {
        text += &format!(
            "WARNING: requests fail until the nodes at {} answer, because this node has rebooted and its data could be a \
             backup from before they joined. Start them. If they never joined, start empty nodes at those \
             addresses, or copy this directory to a new cluster with `coppice salvage`.\n",
            status.awaited_addresses.join(", ")
        );
    } else if status.unavailable_group_count > 0 && !can_removal_restore_service(status) {
        text += &format!(
            "WARNING: requests fail for the keys of {}. A group needs a majority of its replicas, so start the nodes that \
             are down with their data; removing or emptying them restores no quorum. If their data is lost, see `coppice admin recover-group --help` and `coppice salvage --help`.\n",
            format_count(status.unavailable_group_count, "unavailable group", "unavailable groups")
        );
    }
    text += &format_resource_warnings(status);
    if status.groups.iter().any(|group| !group.waiting_for.is_empty()) {
        text += "Start the awaited nodes, or declare one permanently lost with `coppice admin remove-node ID`. If a rebooted \
                 node certainly has its current disk, `coppice admin trust-disk ID` ends its wait.\n";
    }
    text
}

pub fn format_hot_keys(hot_keys: &HotKeys) -> String {
    let format_row = |rate: &KeyRate| {
        let sort_key = rate.sort_key.as_ref().map(|key| format!(" {key:?}")).unwrap_or_default();
        [format!("{:?}{sort_key}", rate.hash_key), format!("{:.0}", rate.write_rate), format!("{:.0}", rate.read_rate)]
    };
    let text = if hot_keys.hash_keys.is_empty() && hot_keys.items.is_empty() {
        format!("No key of {} is busy now.\n", hot_keys.table)
    } else {
        format_table(["HASH KEY", "WRITES/S", "READS/S"], hot_keys.hash_keys.iter().map(format_row))
            + "\n"
            + &format_table(["ITEM", "WRITES/S", "READS/S"], hot_keys.items.iter().map(format_row))
    };
    text + &format_unavailable_groups(&hot_keys.unavailable_groups)
}

pub fn format_replica_check(check: &ReplicaCheck) -> String {
    if check.is_consistent {
        return format!("Each of the {} replicas equals the others of its group.", check.replicas.len());
    }
    let replicas = check.replicas.iter().filter(|replica| check.mismatched_groups.contains(&replica.group_id));
    let rows = replicas.map(|replica| {
        let group_id = replica.group_id.to_string();
        let node_id = replica.node_id.to_string();
        [group_id, node_id, replica.log_index.to_string(), replica.checksum.clone()]
    });
    let mut text = String::new();
    if !check.mismatched_groups.is_empty() {
        text += "These replicas differ:\n";
        text += &format_table(["GROUP", "NODE", "LOG INDEX", "CHECKSUM"], rows);
    }
    if !check.incomplete_groups.is_empty() {
        text += &format!(
            "Incomplete: a replica of each of these groups gave no checksum: {}\n",
            join_values(&check.incomplete_groups)
        );
    }
    if check.mismatched_groups.is_empty() {
        text += &format!("No difference was found among the {} replicas that answered.\n", check.replicas.len());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_size_uses_largest_unit() {
        assert_eq!([0, 1023, 1536, 64 << 20].map(format_size), ["0 B", "1023 B", "1.5 KB", "64.0 MB"]);
    }

    #[test]
    fn test_error_text_cannot_control_a_terminal() {
        assert_eq!(escape_control_characters("é \"\x1b[2J\u{9b}\r\"\n"), "é \"\\u{1b}[2J\\u{9b}\\r\"\n");
    }

    #[test]
    fn test_replica_check_beside_a_down_node_blames_no_group() {
        let (mismatched_groups, incomplete_groups) = (vec![], vec![GroupId(1)]);
        let check = ReplicaCheck { is_consistent: false, mismatched_groups, incomplete_groups, replicas: vec![] };
        let text = format_replica_check(&check);
        assert!(text.contains("No difference was found") && !text.contains("did not answer"), "text={text}");
    }

    #[test]
    fn test_hot_keys_escape_control_characters() {
        let rate =
            KeyRate { hash_key: "\x1b[2J".into(), sort_key: Some("a\nb".into()), write_rate: 1.0, read_rate: 0.0 };
        let hot_keys =
            HotKeys { table: "items".into(), hash_keys: vec![], items: vec![rate], unavailable_groups: vec![] };
        assert!(format_hot_keys(&hot_keys).contains(r#""\u{1b}[2J" "a\nb""#));
    }
}
