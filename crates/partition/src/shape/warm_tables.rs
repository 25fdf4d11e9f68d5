//! Spreads a table over the groups once after its warm throughput is set (journal/decisions/863-warm-throughput.md).
//!
//! The table's hashes are divided into equal parts, each of which is assigned to one group. A group that owns much more
//! than one part sends its ranges to their assigned groups. Any other keeps what it has, so a table that is already
//! spread does not move. Afterwards the controller's balancer is free to move the leaves.

use super::hash_ranges::{HASH_COUNT, build_hash_range, count_hashes, get_hash_bounds};
use super::heat::TARGET_SHARE;
use crate::group::Group;
use crate::migration::MigrationSource;
use coppicedb_model::KeyRange;
use coppicedb_protocol::{ClusterMap, GroupId, LeaderContext, TableRecord};

/// A group keeps up to this many halves of a part.
const MAX_KEPT_HALF_COUNT: u128 = 3;
/// No further range starts to move while the group has this many migrations.
const MAX_MIGRATION_COUNT: usize = 48;

#[derive(Default)]
pub(super) struct WarmTableSpreader {
    /// The latest map version at which the group had nothing to give away.
    pub(super) finished_version: u64,
}

impl WarmTableSpreader {
    pub(super) fn spread_tables(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        let map = context.map;
        if self.finished_version == map.version || map.is_unconfirmed {
            return;
        }
        let mut is_finished = true;
        for table in map.tables.values().filter(|table| table.is_spreading()) {
            is_finished &= spread_table(context, group, table, &assign_parts(map, table));
        }
        if is_finished {
            self.finished_version = map.version;
        }
    }
}

/// Returns the leaves that the warm throughput of `table` needs, or 0 without one.
pub(super) fn count_warm_leaves(map: &ClusterMap, table: &TableRecord) -> usize {
    let Some(throughput) = table.settings.warm_throughput else { return 0 };
    let limits = map.get_split_limits(table.id);
    let limit_multiple = (throughput.write_rate as f64 / f64::from(limits.write_rate))
        .max(throughput.read_rate as f64 / f64::from(limits.read_rate));
    (limit_multiple / TARGET_SHARE).ceil() as usize
}

/// Returns the group of each part, in key order. There is a part for each needed leaf, up to the number of groups. The
/// root's group keeps the first.
fn assign_parts(map: &ClusterMap, table: &TableRecord) -> Vec<GroupId> {
    let mut group_ids: Vec<GroupId> = map.iterate_active_data_groups().map(|group| group.id).collect();
    group_ids.sort_by_key(|&group_id| group_id < table.root_group_id);
    group_ids.truncate(count_warm_leaves(map, table));
    group_ids
}

/// Starts the next migrations of `table`. Returns whether the group has none left to start or to finish.
fn spread_table(context: &mut LeaderContext<'_>, group: &mut Group, table: &TableRecord, owners: &[GroupId]) -> bool {
    if context.store.is_batch_full() {
        return false;
    }
    group.create_root(context, table.id);
    let table_range = table.id.get_range();
    let part_count = owners.len() as u128;
    // A hash key cannot be divided by hash, and covers no hashes.
    let hash_leaves =
        group.tree.leaves.iter_overlapping(&table_range).filter(|(_, leaf)| !leaf.record.shape.is_range_leaf);
    let staying_ranges = hash_leaves.map(|(range, _)| range).filter(|range| !group.migrations.overlaps(range));
    let mut hash_count = 0;
    let mut foreign_ranges: Vec<(KeyRange, GroupId)> = Vec::new();
    for range in staying_ranges {
        hash_count += count_hashes(range);
        let hashes = get_hash_bounds(range);
        let parts = (hashes.start * part_count / HASH_COUNT..part_count).map(|index| {
            let [start, end] = [index, index + 1].map(|index| (index * HASH_COUNT).div_ceil(part_count));
            (range.intersect(&build_hash_range(table.id, start..end)), owners[index as usize])
        });
        let parts = parts.take_while(|(part, _)| !part.is_empty());
        foreign_ranges.extend(parts.filter(|&(_, owner)| owner != group.id));
    }
    // An unavailable destination then delays no other.
    context.rng.shuffle(&mut foreign_ranges);
    while 2 * hash_count * part_count > MAX_KEPT_HALF_COUNT * HASH_COUNT
        && let Some((range, owner)) = foreign_ranges.pop()
    {
        if context.store.is_batch_full()
            || group.migrations.list_ranges().count() >= MAX_MIGRATION_COUNT
            || MigrationSource::new(group).is_at_migrating_byte_limit()
        {
            return false;
        }
        hash_count -= count_hashes(&range);
        let range = group.tree.isolate_leaf(context, &range);
        if MigrationSource::new(group).start_migration(context, range, owner).is_err() {
            return false;
        }
    }
    !group.migrations.overlaps(&table_range)
}
