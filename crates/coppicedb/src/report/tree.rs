//! Draws a table's partitions as a tree.
//!
//! A large tree is pruned to the paths that lead to its busiest leaves. A forwarder with one child, which a migration
//! leaves behind, is skipped. A merged leaf has several parents and is drawn under the first.

use super::{format_count, format_size, format_table, format_unavailable_groups};
use coppicedb_controller::{Tree, TreePartition};
use coppicedb_protocol::{PartitionKind, compute_load};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

const MAX_KEY_CHARACTER_COUNT: usize = 32;

#[derive(Clone, Default)]
struct Vertex {
    parent_index: Option<usize>,
    /// Only children that have a leaf below them.
    child_indexes: Vec<usize>,
    leaf_count: usize,
    is_drawn: bool,
}

fn is_leaf(partition: &TreePartition) -> bool {
    partition.kind != PartitionKind::Forwarder
}

/// Returns a vertex for each partition, and a last one that is the parent of all roots.
fn build_vertices(partitions: &[TreePartition]) -> Vec<Vertex> {
    let indexes: FxHashMap<_, _> =
        partitions.iter().enumerate().map(|(index, partition)| (partition.id, index)).collect();
    let mut vertices = vec![Vertex::default(); partitions.len() + 1];
    let mut deepest_first: Vec<usize> = (0..partitions.len()).collect();
    deepest_first.sort_by_key(|&index| std::cmp::Reverse(partitions[index].depth));
    for index in deepest_first {
        let partition = &partitions[index];
        let mut parent_indexes = partition.parent_ids.iter().filter_map(|id| indexes.get(id).copied());
        let parent_index = parent_indexes.find(|&parent| partitions[parent].depth < partition.depth);
        let parent_index = parent_index.unwrap_or(partitions.len());
        vertices[index].parent_index = Some(parent_index);
        vertices[index].leaf_count += usize::from(is_leaf(partition));
        if vertices[index].leaf_count > 0 {
            vertices[parent_index].leaf_count += vertices[index].leaf_count;
            vertices[parent_index].child_indexes.push(index);
        }
    }
    vertices.iter_mut().for_each(|vertex| vertex.child_indexes.sort_unstable());
    vertices
}

/// Marks the paths to the busiest leaves, until about `max_row_count` rows are marked.
fn mark_drawn_vertices(partitions: &[TreePartition], vertices: &mut [Vertex], max_row_count: usize) {
    let get_load = |index: usize| compute_load(partitions[index].write_rate, partitions[index].read_rate);
    let mut leaf_indexes: Vec<usize> = (0..partitions.len()).filter(|&index| is_leaf(&partitions[index])).collect();
    leaf_indexes.sort_by(|&left, &right| get_load(right).total_cmp(&get_load(left)));
    let mut row_count = 0;
    for leaf_index in leaf_indexes {
        let mut next_index = Some(leaf_index);
        while let Some(vertex) = next_index.map(|index| &mut vertices[index]).filter(|vertex| !vertex.is_drawn) {
            vertex.is_drawn = true;
            row_count += usize::from(vertex.child_indexes.len() != 1);
            next_index = vertex.parent_index;
        }
        if row_count >= max_row_count {
            break;
        }
    }
}

fn format_row(branch: &str, partition: &TreePartition) -> [String; 6] {
    let hash_range = format!("{:.1}-{:.1}%", partition.start_fraction * 100.0, partition.end_fraction * 100.0);
    let label = match (&partition.hash_key, partition.kind) {
        (_, PartitionKind::Forwarder) if partition.start_fraction == partition.end_fraction => {
            return create_label_row(format!("{branch}split by sort key"));
        }
        (_, PartitionKind::Forwarder) => return create_label_row(format!("{branch}split {hash_range}")),
        (Some(key), _) => format!("range {:?}", key.chars().take(MAX_KEY_CHARACTER_COUNT).collect::<String>()),
        (None, _) => format!("hash {hash_range}"),
    };
    let destination = partition.migrating_to.map(|group_id| format!(" -> {group_id}")).unwrap_or_default();
    [
        format!("{branch}{label}"),
        partition.id.to_string(),
        format!("{}{destination}", partition.group_id),
        format_size(partition.size_bytes),
        format!("{:.0}", partition.write_rate),
        format!("{:.0}", partition.read_rate),
    ]
}

fn create_label_row(label: String) -> [String; 6] {
    let mut row = <[String; 6]>::default();
    row[0] = label;
    row
}

/// What remains to be drawn.
enum PendingRow {
    Partition { index: usize, branch: String, indentation: String },
    Omitted { leaf_count: usize, branch: String },
}

fn build_rows(partitions: &[TreePartition], vertices: &[Vertex]) -> Vec<[String; 6]> {
    let mut rows = Vec::new();
    let root = PendingRow::Partition { index: partitions.len(), branch: String::new(), indentation: String::new() };
    let mut stack = vec![root];
    while let Some(pending_row) = stack.pop() {
        let (mut index, branch, indentation) = match pending_row {
            PendingRow::Partition { index, branch, indentation } => (index, branch, indentation),
            PendingRow::Omitted { leaf_count, branch } => {
                rows.push(create_label_row(format!("{branch}{leaf_count} more")));
                continue;
            }
        };
        while let [only_child] = vertices[index].child_indexes[..]
            && !partitions.get(index).is_some_and(is_leaf)
        {
            index = only_child;
        }
        rows.push(
            partitions.get(index).map_or_else(|| create_label_row("table".into()), |row| format_row(&branch, row)),
        );
        let (drawn, omitted): (Vec<usize>, Vec<usize>) =
            vertices[index].child_indexes.iter().partition(|&&child| vertices[child].is_drawn);
        let leaf_count = omitted.iter().map(|&child| vertices[child].leaf_count).sum();
        if leaf_count > 0 {
            stack.push(PendingRow::Omitted { leaf_count, branch: format!("{indentation}└─ ") });
        }
        for (position, &index) in drawn.iter().rev().enumerate() {
            let (branch, bar) =
                if position == 0 && leaf_count == 0 { ("└─ ", "   ") } else { ("├─ ", "│  ") };
            let branch = format!("{indentation}{branch}");
            let indentation = format!("{indentation}{bar}");
            stack.push(PendingRow::Partition { index, branch, indentation });
        }
    }
    rows
}

/// Draws about `max_row_count` partitions below a summary of all.
pub fn format_tree(tree: &Tree, max_row_count: usize) -> String {
    let leaves = || tree.partitions.iter().filter(|partition| is_leaf(partition));
    let summary = format!(
        "Table {}: {} in {}, depth {}, {}, {:.0} writes/s\n",
        tree.table,
        format_count(leaves().count(), "leaf", "leaves"),
        format_count(leaves().map(|leaf| leaf.group_id).collect::<BTreeSet<_>>().len(), "group", "groups"),
        leaves().map(|leaf| leaf.depth).max().unwrap_or(0),
        format_size(leaves().map(|leaf| leaf.size_bytes).sum()),
        leaves().fold(0.0, |sum, leaf| sum + leaf.write_rate),
    );
    let mut vertices = build_vertices(&tree.partitions);
    mark_drawn_vertices(&tree.partitions, &mut vertices, max_row_count);
    let header = ["PARTITION", "ID", "GROUP", "SIZE", "WRITES/S", "READS/S"];
    summary
        + &format_table(header, build_rows(&tree.partitions, &vertices))
        + &format_unavailable_groups(&tree.unavailable_groups)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_tree() -> Tree {
        let rows = [
            (1, vec![], 0, "forwarder", 0),
            (2, vec![1], 1, "forwarder", 0),
            (4, vec![2], 2, "hash", 5),
            (3, vec![1], 1, "forwarder", 0),
            (5, vec![3], 2, "range", 900),
            (6, vec![3], 2, "hash", 1),
        ];
        let partitions = rows.map(|(id, parent_ids, depth, kind, write_rate): (u64, Vec<u64>, u32, &str, u32)| {
            let partition = serde_json::json!({
                "id": id, "parent_ids": parent_ids, "depth": depth, "kind": kind, "group_id": 1, "generation": depth,
                "size_bytes": 0, "item_count": 0, "write_rate": write_rate, "read_rate": 0, "start_fraction": 0,
                "end_fraction": 1, "hash_key": (kind == "range").then_some("guild"),
            });
            serde_json::from_value(partition).unwrap()
        });
        Tree { table: "items".into(), partitions: partitions.into(), unavailable_groups: Vec::new() }
    }

    fn list_labels(max_row_count: usize) -> Vec<String> {
        let tree = create_tree();
        let mut vertices = build_vertices(&tree.partitions);
        mark_drawn_vertices(&tree.partitions, &mut vertices, max_row_count);
        build_rows(&tree.partitions, &vertices)
            .into_iter()
            .map(|[label, ..]| label.replace(" 0.0-100.0%", ""))
            .collect()
    }

    #[test]
    fn test_tree_skips_migration_forwarders() {
        assert_eq!(list_labels(100), ["split", "├─ hash", "└─ split", "   ├─ range \"guild\"", "   └─ hash"]);
    }

    #[test]
    fn test_pruned_tree_keeps_busiest_leaf() {
        assert_eq!(list_labels(1), ["split", "├─ split", "│  ├─ range \"guild\"", "│  └─ 1 more", "└─ 1 more"]);
    }
}
