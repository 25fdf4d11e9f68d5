//! Merges cold, small leaves, so that a range that was once hot does not cost memory indefinitely.
//!
//! The routes and departures that its migrations left behind are merged with it.
//!
//! The thresholds are far below those of a split, and a leaf must stay under them for a while, so nothing oscillates.

use super::Traffic;
use super::warm_tables::count_warm_leaves;
use crate::group::Group;
use crate::migration::MigrationSource;
use crate::tree::{Leaf, LeafShape};
use coppicedb_model::{KeyRange, TableId, get_hash_prefix};
use coppicedb_protocol::{LeaderContext, LeaderOutput, Route, SplitLimits};

/// A leaf is cold below this share of each rate limit.
pub(super) const COLD_SHARE: f64 = 1.0 / 8.0;
/// A merged leaf stays below this share of every limit.
const MERGED_SHARE: f64 = 1.0 / 4.0;
/// A leaf below this share of the rate limits is idle. The controller never moves one to spread load.
const IDLE_SHARE: f64 = 1.0 / 100.0;
/// Bounds the log entry of a merge, which has a forwarder for each leaf.
const MAX_MERGED_LEAF_COUNT: usize = 64;

/// Returns the leaf's traffic as a share of the nearer rate limit.
pub(super) fn get_rate_share(traffic: &Traffic, limits: SplitLimits) -> f64 {
    (traffic.get_write_rate() / f64::from(limits.write_rate)).max(traffic.get_read_rate() / f64::from(limits.read_rate))
}

/// Returns whether the leaf holds whole hash keys only.
fn has_whole_hash_keys(shape: &LeafShape) -> bool {
    !shape.is_range_leaf || shape.range == KeyRange::from_prefix(get_hash_prefix(&shape.range.start))
}

/// Returns the leaf that two adjacent leaves make, unless that would put part of a hash key into a hash leaf.
fn join_shapes(left: &LeafShape, right: &LeafShape) -> Option<LeafShape> {
    let is_range_leaf = left.is_range_leaf
        && right.is_range_leaf
        && get_hash_prefix(&left.range.start) == get_hash_prefix(&right.range.start);
    let is_adjacent = left.range.end == right.range.start
        && TableId::from_key(&left.range.start) == TableId::from_key(&right.range.start);
    if !is_adjacent || !(is_range_leaf || (has_whole_hash_keys(left) && has_whole_hash_keys(right))) {
        return None;
    }
    let mut usage = left.usage;
    usage += right.usage;
    let range = KeyRange { start: left.range.start.clone(), end: right.range.end.clone() };
    Some(LeafShape { range, is_range_leaf, usage, is_usage_estimated: false, is_sequential_end: false })
}

/// Returns a key just below `boundary`.
fn build_key_below(boundary: &[u8]) -> Vec<u8> {
    match boundary {
        [start @ .., last_byte @ 1..=u8::MAX] => [start, &[last_byte - 1], &KeyRange::ALL.end].concat(),
        _ => boundary[..boundary.len().saturating_sub(1)].to_vec(),
    }
}

/// Adjacent leaves that can become one.
struct Run {
    shape: LeafShape,
    rate_share: f64,
    leaf_count: usize,
}

fn is_mergeable(context: &LeaderContext<'_>, group: &Group, leaf: &Leaf) -> bool {
    context.now - leaf.traffic.warm_at >= group.config.merge_delay
        && !leaf.record.shape.is_usage_estimated
        && !group.migrations.overlaps(&leaf.record.shape.range)
}

pub(super) fn merge_cold_leaves(context: &mut LeaderContext<'_>, group: &mut Group) {
    let mut runs: Vec<Run> = Vec::new();
    for (_, leaf) in group.tree.leaves.iter().filter(|(_, leaf)| is_mergeable(context, group, leaf)) {
        let limits = context.map.get_split_limits(leaf.get_table_id());
        let rate_share = get_rate_share(&leaf.traffic, limits);
        if let Some(run) = runs.last_mut()
            && run.leaf_count < MAX_MERGED_LEAF_COUNT
            && let Some(shape) = join_shapes(&run.shape, &leaf.record.shape)
            && shape.usage.get_size_bytes() as f64 <= MERGED_SHARE * limits.size_bytes as f64
            && run.rate_share + rate_share <= MERGED_SHARE
        {
            *run = Run { shape, rate_share: run.rate_share + rate_share, leaf_count: run.leaf_count + 1 };
        } else {
            runs.push(Run { shape: leaf.record.shape.clone(), rate_share, leaf_count: 1 });
        }
    }
    for run in runs {
        if context.store.is_batch_full() {
            break;
        }
        if run.leaf_count > 1 {
            merge_leaves(context, group, run.shape);
        } else if run.rate_share <= IDLE_SHARE {
            move_to_left_neighbour(context, group, run.shape);
        }
    }
}

fn merge_leaves(context: &mut LeaderContext<'_>, group: &mut Group, shape: LeafShape) {
    let range = shape.range.clone();
    let leaves = group.tree.retire_leaves(context.store, &range);
    // The merged leaf has been cold for as long as its parents, so it can merge or move again at once.
    let mut traffic = Traffic::new(context.now);
    traffic.warm_at = leaves.iter().map(|leaf| leaf.traffic.warm_at).max().unwrap_or(context.now);
    let is_usage_inherited = leaves.iter().any(|leaf| leaf.is_usage_inherited);
    let parents: Vec<_> = leaves.into_iter().map(|leaf| leaf.record).collect();
    let generation = group.tree.create_leaf(context.store, &parents, shape, traffic);
    let (_, leaf) = group.tree.leaves.get_mut(&range.start).expect("the merged leaf has just been created");
    leaf.is_usage_inherited = is_usage_inherited;
    context.counters.merge_count += 1;
    let first_route = context.routes.find_route(&range.start);
    if parents.iter().any(|parent| context.routes.find_route(&parent.shape.range.start) != first_route) {
        context.emit_durably(LeaderOutput::PublishRoute(Route { range, group_id: group.id, generation }));
    }
}

/// Replaces several departures by one cached route that is newer than all of them. The group of a cached route has
/// owned its whole range, so it leads to each of those keys.
pub(super) fn merge_departures(context: &mut LeaderContext<'_>, group: &mut Group) {
    let mut routes: Vec<Route> = Vec::new();
    let departures = group.tree.list_departures();
    for (left, right) in departures.zip(group.tree.list_departures().skip(1)) {
        if routes.last().is_none_or(|route| route.range.end <= left.start) {
            routes.extend(context.routes.find_route(&left.start).filter(|route| route.range.end >= right.end));
        }
    }
    for route in routes {
        if route.group_id != group.id
            && !context.store.is_batch_full()
            && group.tree.get_departure_generation(&route.range) < Some(route.generation)
            && group.tree.leaves.iter_overlapping(&route.range).next().is_none()
            && !group.migrations.overlaps(&route.range)
        {
            group.tree.remove_departures(context.store, &route.range);
            group.tree.add_departure(context.store, route);
        }
    }
}

/// Migrates a small, idle leaf to the group of the keys before it, where it can merge. Leaves only move left, so
/// two neighbours never swap groups. The ledger and the hash leaves of a table with a warm throughput stay spread, ready
/// for the next peak.
fn move_to_left_neighbour(context: &mut LeaderContext<'_>, group: &mut Group, shape: LeafShape) {
    let table_id = TableId::from_key(&shape.range.start);
    let max_bytes = context.map.get_split_limits(table_id).size_bytes as f64 * MERGED_SHARE / 2.0;
    let is_warm = context.map.tables.get(&table_id).is_some_and(|table| count_warm_leaves(context.map, table) > 1);
    if table_id == TableId::LEDGER
        || (is_warm && !shape.is_range_leaf)
        || shape.usage.get_size_bytes() as f64 > max_bytes
        || shape.range.start == table_id.get_range().start
        || group.tree.leaves.get_before(&shape.range.start).is_some()
        || group.migrations.list_ranges().next().is_some()
    {
        return;
    }
    // If the leaf left before it merged with one that has just moved next to it, their boundary would remain.
    let arrived_at = group.tree.leaves.get(&shape.range.end).and_then(|(_, leaf)| leaf.traffic.arrived_at);
    if arrived_at.is_some_and(|time| context.now - time < group.config.merge_delay) {
        context.counters.deferred_move_count += 1;
    } else if let Some(table) = context.map.tables.get(&table_id) {
        // Keys that have never migrated have no route.
        let destination =
            context.routes.find_group(&build_key_below(&shape.range.start)).unwrap_or(table.root_group_id);
        // A refusal leaves the leaf where it is.
        let _ = MigrationSource::new(group).start_migration(context, shape.range, destination);
    }
}
