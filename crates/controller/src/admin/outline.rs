//! Arranges a table's leaves as a tree by key range, and lists the rows that are visible when some are expanded.
//!
//! Invariant: a row has at most [`MAX_CHILD_COUNT`] children, which partition its leaves, and a response has at most
//! [`MAX_ROW_COUNT`] rows. A row's id depends only on its key range, so it stays expanded while leaves below it split.

use super::inspection::{build_partition, compute_fractions};
use super::types::{OutlineRow, OutlineRowKind};
use coppicedb_model::{KeyFormat, KeyPosition, get_hash_prefix};
use coppicedb_protocol::{GroupId, PartitionKind, PartitionView};
use rustc_hash::FxBuildHasher;
use std::collections::BTreeSet;
use std::hash::{BuildHasher, Hash};

const HASH_BITS_PER_LEVEL: u32 = 4;
const MAX_CHILD_COUNT: usize = 1 << HASH_BITS_PER_LEVEL;
const MAX_ROW_COUNT: usize = 400;

type Leaf = (GroupId, PartitionView);

/// Consecutive leaves, at least one, that form a row.
struct Subtree<'a> {
    kind: OutlineRowKind,
    id: u64,
    leaves: &'a [Leaf],
}

impl<'a> Subtree<'a> {
    fn new(kind: OutlineRowKind, identity: impl Hash, leaves: &'a [Leaf]) -> Self {
        match leaves {
            [(_, leaf)] => Self { kind: OutlineRowKind::Leaf, id: leaf.id.0, leaves },
            _ => Self { kind, id: FxBuildHasher.hash_one((kind, identity)), leaves },
        }
    }

    fn from_hash_key(leaves: &'a [Leaf]) -> Self {
        Self::new(OutlineRowKind::HashKey, get_hash_prefix(&leaves[0].1.range.start), leaves)
    }
}

fn get_start_hash((_, leaf): &Leaf) -> u64 {
    KeyPosition::from_key(&leaf.range.start).hash
}

fn has_same_hash_key((_, left): &Leaf, (_, right): &Leaf) -> bool {
    (left.kind, right.kind) == (PartitionKind::Range, PartitionKind::Range)
        && get_hash_prefix(&left.range.start) == get_hash_prefix(&right.range.start)
}

/// Divides leaves that have one hash. The boundaries are the start keys with the lowest hashes, since a split keeps
/// every start key and so moves at most one boundary.
fn divide_by_start_key(leaves: &[Leaf]) -> Vec<Subtree<'_>> {
    let mut boundaries: Vec<usize> = (1..leaves.len()).collect();
    boundaries.sort_by_cached_key(|&index| FxBuildHasher.hash_one(&leaves[index].1.range.start));
    boundaries.truncate(MAX_CHILD_COUNT - 1);
    boundaries.extend([0, leaves.len()]);
    boundaries.sort_unstable();
    let runs = boundaries.windows(2).map(|bounds| &leaves[bounds[0]..bounds[1]]);
    let create_subtree = |run| {
        let run: &[Leaf] = run;
        Subtree::new(OutlineRowKind::SortRange, (&run[0].1.range.start, &run[run.len() - 1].1.range.end), run)
    };
    runs.map(create_subtree).collect()
}

fn list_children(leaves: &[Leaf], is_root: bool) -> Vec<Subtree<'_>> {
    let (Some(first), Some(last)) = (leaves.first(), leaves.last()) else { return Vec::new() };
    let hash_key_count = leaves.chunk_by(has_same_hash_key).count();
    if hash_key_count <= MAX_CHILD_COUNT && (hash_key_count > 1 || is_root) {
        return leaves.chunk_by(has_same_hash_key).map(Subtree::from_hash_key).collect();
    }
    let Some(first_different_bit) = (get_start_hash(first) ^ get_start_hash(last)).checked_ilog2() else {
        return divide_by_start_key(leaves);
    };
    let shift = first_different_bit / HASH_BITS_PER_LEVEL * HASH_BITS_PER_LEVEL;
    let runs = leaves.chunk_by(|left, right| get_start_hash(left) >> shift == get_start_hash(right) >> shift);
    runs.map(|run| {
        if has_same_hash_key(&run[0], &run[run.len() - 1]) {
            Subtree::from_hash_key(run)
        } else {
            Subtree::new(OutlineRowKind::HashRange, (shift, get_start_hash(&run[0]) >> shift), run)
        }
    })
    .collect()
}

fn build_row(schema: Option<&dyn KeyFormat>, subtree: &Subtree<'_>, level: u32) -> OutlineRow {
    let leaves = || subtree.leaves.iter().map(|(_, leaf)| leaf);
    let (group_id, first) = &subtree.leaves[0];
    let range_schema = schema.filter(|_| first.kind == PartitionKind::Range);
    OutlineRow {
        id: format!("{:x}", subtree.id),
        level,
        kind: subtree.kind,
        is_expanded: false,
        leaf_count: subtree.leaves.len() as u64,
        range_leaf_count: leaves().filter(|leaf| leaf.kind == PartitionKind::Range).count() as u64,
        migration_count: leaves().filter(|leaf| leaf.migrating_to.is_some()).count() as u64,
        group_count: subtree.leaves.iter().map(|(group_id, _)| group_id).collect::<BTreeSet<_>>().len() as u32,
        size_bytes: leaves().map(|leaf| leaf.size_bytes).sum(),
        write_rate: leaves().map(|leaf| leaf.write_rate).sum(),
        read_rate: leaves().map(|leaf| leaf.read_rate).sum(),
        end_fraction: compute_fractions(&subtree.leaves[subtree.leaves.len() - 1].1.range).1,
        start_sort_key: range_schema.and_then(|schema| schema.format_sort_key(&first.range.start)),
        first_leaf: build_partition(schema, *group_id, first.clone()),
    }
}

/// Returns the visible rows in depth-first order, and whether [`MAX_ROW_COUNT`] kept a row of `expanded_ids` collapsed.
/// `leaves` is in key order.
pub(super) fn build_rows(
    schema: Option<&dyn KeyFormat>,
    leaves: &[Leaf],
    expanded_ids: &BTreeSet<String>,
) -> (Vec<OutlineRow>, bool) {
    let mut rows = Vec::new();
    let mut is_truncated = false;
    let mut stack: Vec<_> = list_children(leaves, true).into_iter().rev().map(|child| (child, 0)).collect();
    while let Some((subtree, level)) = stack.pop() {
        let mut row = build_row(schema, &subtree, level);
        if subtree.kind != OutlineRowKind::Leaf && expanded_ids.contains(&row.id) {
            row.is_expanded = rows.len() + stack.len() + MAX_CHILD_COUNT < MAX_ROW_COUNT;
            is_truncated |= !row.is_expanded;
        }
        if row.is_expanded {
            stack.extend(list_children(subtree.leaves, false).into_iter().rev().map(|child| (child, level + 1)));
        }
        rows.push(row);
    }
    (rows, is_truncated)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{KeyRange, TableId, build_key};
    use coppicedb_protocol::PartitionId;

    /// Returns evenly spread hash leaves, and the range leaves of one hash key.
    fn create_leaves(hash_leaf_count: u64, range_leaf_count: u64) -> Vec<Leaf> {
        let table_id = TableId(7);
        let hash_starts = (0..hash_leaf_count).map(|index| {
            (KeyPosition { table_id, hash: u64::MAX / hash_leaf_count * index }.to_boundary(), PartitionKind::Hash)
        });
        let range_starts = (0..range_leaf_count)
            .map(|index| (build_key(table_id, b"guild", &index.to_be_bytes()), PartitionKind::Range));
        let mut starts: Vec<_> = hash_starts.chain(range_starts).collect();
        starts.sort_by(|left, right| left.0.cmp(&right.0));
        let create_leaf = |index: usize| PartitionView {
            id: PartitionId(index as u64),
            parent_ids: Vec::new(),
            depth: 0,
            kind: starts[index].1,
            range: KeyRange {
                start: starts[index].0.clone(),
                end: starts.get(index + 1).map_or(table_id.get_range().end, |next| next.0.clone()),
            },
            generation: 0,
            size_bytes: 10,
            item_count: 1,
            write_rate: 1.0,
            read_rate: 0.0,
            migrating_to: None,
        };
        (0..starts.len()).map(|index| (GroupId(1), create_leaf(index))).collect()
    }

    fn collect_leaf_ids(leaves: &[Leaf], level: u32, leaf_ids: &mut Vec<u64>) {
        let children = list_children(leaves, level == 0);
        assert!(children.len() <= MAX_CHILD_COUNT && level < 16, "child_count={}, level={level}", children.len());
        for child in children {
            match child.kind {
                OutlineRowKind::Leaf => leaf_ids.push(child.id),
                _ => collect_leaf_ids(child.leaves, level + 1, leaf_ids),
            }
        }
    }

    #[test]
    fn test_every_leaf_is_reachable_once_in_key_order() {
        for (hash_leaf_count, range_leaf_count) in [(0, 0), (1, 0), (0, 40), (3, 2), (17, 17), (150_000, 50_000)] {
            let mut leaf_ids = Vec::new();
            collect_leaf_ids(&create_leaves(hash_leaf_count, range_leaf_count), 0, &mut leaf_ids);
            assert!(leaf_ids.into_iter().eq(0..hash_leaf_count + range_leaf_count), "{hash_leaf_count} hash leaves");
        }
    }

    #[test]
    fn test_row_count_is_bounded_when_everything_is_expanded() {
        let leaves = create_leaves(15_000, 5_000);
        let mut expanded_ids = BTreeSet::new();
        for expected_truncation in [false, false, true] {
            let (rows, is_truncated) = build_rows(None, &leaves, &expanded_ids);
            assert!(rows.len() <= MAX_ROW_COUNT, "row_count={}", rows.len());
            assert_eq!(is_truncated, expected_truncation);
            assert_eq!(rows.iter().filter(|row| !row.is_expanded).map(|row| row.leaf_count).sum::<u64>(), 20_000);
            expanded_ids.extend(rows.into_iter().map(|row| row.id));
        }
    }

    #[test]
    fn test_row_ids_survive_splits() {
        let list_ids = |leaves: Vec<Leaf>| -> Vec<String> {
            build_rows(None, &leaves, &BTreeSet::new()).0.into_iter().map(|row| row.id).collect()
        };
        assert_eq!(list_ids(create_leaves(100, 5)), list_ids(create_leaves(300, 50)));
    }
}
