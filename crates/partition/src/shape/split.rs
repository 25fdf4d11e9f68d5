//! Replaces a leaf with the children that a [`ChildPlan`] describes.

use super::{heat, merge, select_split_limits};
use crate::config::PartitionConfig;
use crate::tree::{Leaf, LeafShape, Tree, Usage};
use coppicedb_model::{Key, KeyPosition, KeyRange, get_next_key};
use coppicedb_protocol::LeaderContext;
use std::collections::VecDeque;
use std::time::Duration;

/// A split for a move divides the rate limits by this. Its children have a fifth of a limit, so they are not cold.
const MOVE_LIMIT_DIVISOR: u32 = 3;

/// Returns the boundary at which a hash leaf is cut before the hash key of `key`.
pub(super) fn get_hash_boundary(key: &[u8]) -> Key {
    KeyPosition::from_key(key).to_boundary()
}

/// The children of a leaf, which are cut off from left to right. They always cover its range.
pub(super) struct ChildPlan {
    pub(super) children: Vec<LeafShape>,
}

impl ChildPlan {
    pub(super) fn new(parent: &LeafShape) -> Self {
        Self { children: vec![LeafShape { usage: Usage::default(), ..parent.clone() }] }
    }

    pub(super) fn get_last_child(&mut self) -> &mut LeafShape {
        self.children.last_mut().expect("a plan starts with one child")
    }

    /// Cuts the last child at `start`, unless a side would be empty.
    pub(super) fn start_child(&mut self, start: Key) {
        let last = self.get_last_child();
        if last.range.start < start && start < last.range.end {
            let end = std::mem::replace(&mut last.range.end, start.clone());
            let child = LeafShape { range: KeyRange { start, end }, usage: Usage::default(), ..last.clone() };
            self.children.push(child);
        }
    }

    /// Makes `range` a child of its own.
    pub(super) fn isolate_range(&mut self, range: KeyRange) {
        self.start_child(range.start);
        self.start_child(range.end);
    }

    pub(super) fn promote_hash_key(&mut self, hash_prefix: &[u8]) {
        let range = KeyRange::from_prefix(hash_prefix);
        self.isolate_range(range.clone());
        if let Some(child) = self.children.iter_mut().rev().find(|child| child.range == range) {
            child.is_range_leaf = true;
        }
    }
}

impl Tree {
    /// Closes each leaf's traffic window, and splits the leaves that exceed a rate limit.
    pub(super) fn split_hot_leaves(&mut self, context: &mut LeaderContext<'_>, config: &PartitionConfig) {
        let (map, window) = (context.map, config.traffic_window);
        // It includes the children of the planned splits.
        let mut leaf_count = self.leaves.len();
        let mut plan_split = |leaf: &Leaf| {
            let limits = select_split_limits(map, leaf.get_table_id(), leaf_count, config);
            heat::plan_heat_split(leaf, limits, window).inspect(|children| leaf_count += children.len() - 1)
        };
        let mut splits = VecDeque::new();
        for (range, leaf) in self.leaves.iter_mut() {
            if !leaf.traffic.close_window(context.now, window) {
                continue;
            }
            let limits = context.map.get_split_limits(leaf.get_table_id());
            if merge::get_rate_share(&leaf.traffic, limits) >= merge::COLD_SHARE {
                leaf.traffic.warm_at = context.now;
            }
            let children = plan_split(leaf);
            context.counters.read_split_count +=
                u64::from(children.is_some() && !leaf.traffic.writes.exceeds_limit(limits.write_rate));
            splits.extend(children.map(|children| (range.clone(), children)));
        }
        while let Some((range, children)) = splits.pop_front().filter(|_| !context.store.is_batch_full()) {
            let is_hash_leaf = self.leaves.get(&range.start).is_some_and(|(_, leaf)| !leaf.record.shape.is_range_leaf);
            self.split_leaf(context, &range, children);
            // A promoted hash key has all its load in one leaf, which the same samples can divide.
            let children = self.leaves.iter_overlapping(&range);
            for (range, leaf) in children.filter(|(_, leaf)| is_hash_leaf && leaf.record.shape.is_range_leaf) {
                splits.extend(plan_split(leaf).map(|children| (range.clone(), children)));
            }
        }
    }

    /// Splits the leaf of `range` as if its rate limits were lower, and its write limit at most `max_write_rate`, so that a
    /// part of its load can migrate. Returns false if it is within those too, or cannot split.
    pub(crate) fn split_for_move(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        max_write_rate: u32,
        window: Duration,
    ) -> bool {
        let (_, leaf) = self.leaves.get(&range.start).expect("the range is that of a leaf");
        let mut limits = context.map.get_split_limits(leaf.get_table_id());
        let divisor = limits.write_rate.div_ceil(max_write_rate.max(1)).max(MOVE_LIMIT_DIVISOR);
        limits.write_rate = limits.write_rate.div_ceil(divisor);
        limits.read_rate = limits.read_rate.div_ceil(divisor);
        let Some(children) = heat::plan_heat_split(leaf, limits, window) else { return false };
        context.counters.move_split_count += 1;
        self.split_leaf(context, range, children);
        true
    }

    /// Cuts `range` out of the owned leaf that holds its start, and returns the range of the resulting leaf.
    pub(crate) fn isolate_leaf(&mut self, context: &mut LeaderContext<'_>, range: &KeyRange) -> KeyRange {
        let (leaf_range, leaf) = self.leaves.get(&range.start).expect("the caller has checked the ownership");
        let leaf_range = leaf_range.clone();
        let mut plan = ChildPlan::new(&leaf.record.shape);
        plan.get_last_child().is_usage_estimated = true;
        plan.isolate_range(range.clone());
        if plan.children.len() > 1 {
            self.split_leaf(context, &leaf_range, plan.children);
        }
        leaf_range.intersect(range)
    }

    /// Replaces the leaf of `range` with `children`, which cover that range in key order.
    pub(super) fn split_leaf(&mut self, context: &mut LeaderContext<'_>, range: &KeyRange, children: Vec<LeafShape>) {
        let parent = self.retire_leaves(context.store, range).pop().expect("the range is that of a leaf");
        let end = children
            .iter()
            .try_fold(&range.start, |start, child| (child.range.start == *start).then_some(&child.range.end));
        assert_eq!(end, Some(&range.end), "the children of a split do not cover range={range:?}");
        context.counters.split_count += 1;
        context.counters.sequential_cut_count +=
            u64::from(children[0].is_sequential_end && !parent.record.shape.is_sequential_end);
        for child in children {
            context.counters.isolation_count += u64::from(child.range.end == get_next_key(&child.range.start));
            context.counters.promotion_count += u64::from(child.is_range_leaf && !parent.record.shape.is_range_leaf);
            let traffic = parent.traffic.select_range(context.now, &child.range);
            self.create_leaf(context.store, std::slice::from_ref(&parent.record), child, traffic);
        }
    }
}
