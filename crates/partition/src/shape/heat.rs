//! Chooses the children of a leaf that is over its rate limit.
//!
//! The sampled keys are cut into runs of equal traffic. A hash key that is hot by itself gets a range leaf, and an item
//! that is hot by itself gets a leaf of one key, unless its traffic is one short burst, as in a bulk fill. Ascending or
//! descending keys are cut once, at the hot end.

use super::sequence::find_sequential_end;
use super::split::{ChildPlan, get_hash_boundary};
use super::traffic::Meter;
use crate::tree::{Leaf, LeafShape, Usage};
use coppicedb_model::{Key, KeyRange, TableId, get_hash_prefix};
use coppicedb_protocol::{MonotonicTime, SplitLimits};
use std::time::Duration;

/// A child starts at about this share of the limit.
pub(super) const TARGET_SHARE: f64 = 0.6;
const MAX_CHILD_COUNT: usize = 32;
/// The middle half of a key's samples spans this fraction of a window, or its traffic is a burst.
const MIN_SPREAD_DIVISOR: u32 = 5;

fn plan_cuts(shape: &LeafShape, meter: &Meter, limit: u32, window: Duration) -> ChildPlan {
    let mut plan = ChildPlan::new(shape);
    if shape.is_range_leaf
        && let Some(key) = find_sequential_end(&meter.samples)
    {
        if !shape.is_sequential_end {
            plan.start_child(key.clone());
            plan.children.iter_mut().for_each(|child| child.is_sequential_end = true);
        }
        return plan;
    }
    let get_unit = |key| if shape.is_range_leaf { key } else { get_hash_prefix(key) };
    let mut units: Vec<(&[u8], MonotonicTime)> =
        meter.samples.iter().map(|sample| (get_unit(&sample.key[..]), sample.time)).collect();
    units.sort_unstable();
    let share = TARGET_SHARE * f64::from(limit) / meter.window_rate;
    let target_count = ((units.len() as f64 * share) as usize).max(units.len() / MAX_CHILD_COUNT).max(2);
    let can_isolate = TableId::from_key(&shape.range.start) != TableId::LEDGER;
    let mut child_count = 0;
    for run in units.chunk_by(|left, right| left.0 == right.0) {
        let unit = run[0].0;
        // The quartiles ignore a stray access before or after a burst.
        let is_sustained = run[run.len() * 3 / 4].1 - run[run.len() / 4].1 >= window / MIN_SPREAD_DIVISOR;
        if run.len() >= target_count && is_sustained && can_isolate {
            child_count = 0;
            if !shape.is_range_leaf {
                plan.promote_hash_key(unit);
            } else if get_hash_prefix(unit) != unit {
                plan.isolate_range(KeyRange::from_key(unit));
            }
            continue;
        }
        if child_count + run.len() > target_count && child_count > 0 {
            child_count = 0;
            plan.start_child(if shape.is_range_leaf { Key::copy_from_slice(unit) } else { get_hash_boundary(unit) });
        }
        child_count += run.len();
    }
    plan
}

/// Returns the children of `leaf`, if its last window was over a limit and a split can help.
pub(super) fn plan_heat_split(leaf: &Leaf, limits: SplitLimits, window: Duration) -> Option<Vec<LeafShape>> {
    let shape = &leaf.record.shape;
    let meters = [(&leaf.traffic.writes, limits.write_rate), (&leaf.traffic.reads, limits.read_rate)];
    let over_limit = meters.into_iter().filter(|(meter, limit)| meter.exceeds_limit(*limit));
    let mut children = over_limit
        .map(|(meter, limit)| plan_cuts(shape, meter, limit, window).children)
        .find(|children| children.len() > 1)?;
    let child_count = children.len() as i64;
    for child in &mut children {
        child.usage = Usage {
            size_bytes: shape.usage.size_bytes / child_count,
            item_count: shape.usage.item_count / child_count,
        };
        child.is_usage_estimated = true;
    }
    Some(children)
}
