//! Keeps the leaves of a group within their limits: splits by heat and by size, promotion, and merges.
//!
//! A split or a merge is one log entry that changes leaf records only. No item moves and no request waits, because
//! items, intents and retry records are addressed by key.

mod heat;
mod merge;
mod split_key_scan;
mod traffic;

pub(crate) use traffic::{Access, Traffic, find_hot_keys};

use crate::leader::{BACKGROUND_STEP_INTERVAL, PartitionLeader, align_after};
use crate::tree::{Leaf, LeafShape, Usage};
use coppicedb_model::{Key, KeyPosition, KeyRange, get_next_key};
use coppicedb_protocol::{LeaderContext, MonotonicTime, PartitionId};
use split_key_scan::SplitKeyScan;
use std::time::Duration;

/// The period at which sizes that changed only slightly are stored, and cold leaves are merged.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A split for a move divides the rate limits by this. Its children have a fifth of a limit, so they are not cold.
const MOVE_LIMIT_DIVISOR: u32 = 3;

/// Returns the boundary at which a hash leaf is cut before the hash key of `key`.
fn get_hash_boundary(key: &[u8]) -> Key {
    KeyPosition::from_key(key).to_boundary()
}

/// The children of a leaf, which are cut off from left to right. They always cover its range.
struct ChildPlan {
    children: Vec<LeafShape>,
}

impl ChildPlan {
    fn new(parent: &LeafShape) -> Self {
        Self { children: vec![LeafShape { usage: Usage::default(), ..parent.clone() }] }
    }

    fn get_last_child(&mut self) -> &mut LeafShape {
        self.children.last_mut().expect("a plan starts with one child")
    }

    /// Cuts the last child at `start`, unless a side would be empty.
    fn start_child(&mut self, start: Key) {
        let last = self.get_last_child();
        if last.range.start < start && start < last.range.end {
            let end = std::mem::replace(&mut last.range.end, start.clone());
            let child = LeafShape { range: KeyRange { start, end }, usage: Usage::default(), ..last.clone() };
            self.children.push(child);
        }
    }

    /// Makes `range` a child of its own.
    fn isolate_range(&mut self, range: KeyRange) {
        self.start_child(range.start);
        self.start_child(range.end);
    }

    fn promote_hash_key(&mut self, hash_prefix: &[u8]) {
        let range = KeyRange::from_prefix(hash_prefix);
        self.isolate_range(range.clone());
        if let Some(child) = self.children.iter_mut().rev().find(|child| child.range == range) {
            child.is_range_leaf = true;
        }
    }
}

#[derive(Default)]
pub(crate) struct SplitMergeScheduler {
    next_window_at: MonotonicTime,
    next_save_at: MonotonicTime,
    /// One leaf is scanned at a time.
    split_key_scan: Option<SplitKeyScan>,
    /// Present while a split key scan runs or a leaf may need one.
    next_split_key_scan_step_at: Option<MonotonicTime>,
    requested_splits: Vec<PartitionId>,
}

impl SplitMergeScheduler {
    pub(crate) fn get_next_step(&self) -> MonotonicTime {
        self.next_split_key_scan_step_at.map_or(self.next_window_at, |time| time.min(self.next_window_at))
    }

    pub(crate) fn request_split(&mut self, leaf_id: PartitionId) {
        self.requested_splits.push(leaf_id);
        self.next_split_key_scan_step_at.get_or_insert_default();
    }

    pub(crate) fn record_change(&mut self, leaf_id: PartitionId, key: &[u8], usage_change: Usage) {
        if let Some(split_key_scan) =
            self.split_key_scan.as_mut().filter(|split_key_scan| split_key_scan.leaf_id == leaf_id)
        {
            split_key_scan.record_change(key, usage_change);
        }
    }
}

/// Returns whether the leaf is over its size limit and has more than one item.
fn is_oversized(context: &LeaderContext<'_>, leaf: &Leaf) -> bool {
    leaf.get_size_bytes() > context.map.get_split_limits(leaf.get_table_id()).size_bytes
        && leaf.record.shape.usage.item_count > 1
}

impl PartitionLeader {
    pub(crate) fn reshape_tree(&mut self, context: &mut LeaderContext<'_>) {
        if context.now >= self.split_merge_scheduler.next_window_at {
            self.split_merge_scheduler.next_window_at = align_after(context.now, self.config.traffic_window);
            self.split_merge_scheduler.next_split_key_scan_step_at.get_or_insert(context.now);
            self.split_hot_leaves(context);
        }
        if context.now >= self.split_merge_scheduler.next_save_at {
            self.split_merge_scheduler.next_save_at =
                align_after(context.now, SAVE_INTERVAL.min(self.config.merge_delay));
            for (_, leaf) in self.tree.leaves.iter_mut().filter(|(_, leaf)| leaf.saved_usage != leaf.record.shape.usage)
            {
                if context.store.is_batch_full() {
                    break;
                }
                leaf.save(context.store);
            }
            self.merge_cold_leaves(context);
            self.merge_departures(context);
        }
        if self.split_merge_scheduler.next_split_key_scan_step_at.is_some_and(|time| context.now >= time) {
            let has_work = self.advance_split_key_scan(context);
            self.split_merge_scheduler.next_split_key_scan_step_at =
                has_work.then(|| context.now + BACKGROUND_STEP_INTERVAL);
        }
    }

    fn split_hot_leaves(&mut self, context: &mut LeaderContext<'_>) {
        let mut splits = Vec::new();
        for (range, leaf) in self.tree.leaves.iter_mut() {
            if !leaf.traffic.close_window(context.now, self.config.traffic_window) {
                continue;
            }
            let limits = context.map.get_split_limits(leaf.get_table_id());
            if merge::get_rate_share(&leaf.traffic, limits) >= merge::COLD_SHARE {
                leaf.traffic.warm_at = context.now;
            }
            let children = heat::plan_heat_split(leaf, limits, self.config.traffic_window);
            context.counters.read_split_count +=
                u64::from(children.is_some() && !leaf.traffic.writes.exceeds_limit(limits.write_rate));
            splits.extend(children.map(|children| (range.clone(), children)));
        }
        for (range, children) in splits {
            if context.store.is_batch_full() {
                break;
            }
            self.split_leaf(context, &range, children);
        }
    }

    /// Splits the leaf of `range` as if its rate limits were lower, so that a part of its load can migrate. Returns
    /// false if it is within those too, or cannot split.
    pub(crate) fn split_for_move(&mut self, context: &mut LeaderContext<'_>, range: &KeyRange) -> bool {
        let (_, leaf) = self.tree.leaves.get(&range.start).expect("the range is that of a leaf");
        let mut limits = context.map.get_split_limits(leaf.get_table_id());
        limits.write_rate = limits.write_rate.div_ceil(MOVE_LIMIT_DIVISOR);
        limits.read_rate = limits.read_rate.div_ceil(MOVE_LIMIT_DIVISOR);
        let Some(children) = heat::plan_heat_split(leaf, limits, self.config.traffic_window) else { return false };
        context.counters.move_split_count += 1;
        self.split_leaf(context, range, children);
        true
    }

    /// Cuts `range` out of the owned leaf that holds its start, and returns the range of the resulting leaf.
    pub(crate) fn isolate_leaf(&mut self, context: &mut LeaderContext<'_>, range: &KeyRange) -> KeyRange {
        let (leaf_range, leaf) = self.tree.leaves.get(&range.start).expect("the caller has checked the ownership");
        let leaf_range = leaf_range.clone();
        let mut plan = ChildPlan::new(&leaf.record.shape);
        plan.get_last_child().is_usage_estimated = true;
        plan.isolate_range(range.clone());
        if plan.children.len() > 1 {
            self.split_leaf(context, &leaf_range, plan.children);
        }
        leaf_range.intersect(range)
    }

    fn split_leaf(&mut self, context: &mut LeaderContext<'_>, range: &KeyRange, children: Vec<LeafShape>) {
        let parent = self.tree.retire_leaves(context.store, range).pop().expect("the range is that of a leaf");
        context.counters.split_count += 1;
        context.counters.sequential_cut_count +=
            u64::from(children[0].is_sequential_end && !parent.record.shape.is_sequential_end);
        for child in children {
            context.counters.isolation_count += u64::from(child.range.end == get_next_key(&child.range.start));
            context.counters.promotion_count += u64::from(child.is_range_leaf && !parent.record.shape.is_range_leaf);
            let traffic = parent.traffic.select_range(context.now, &child.range);
            self.tree.create_leaf(context.store, std::slice::from_ref(&parent.record), child, traffic);
        }
    }

    fn start_split_key_scan(&mut self, context: &LeaderContext<'_>) -> Option<SplitKeyScan> {
        let requested = std::iter::from_fn(|| self.split_merge_scheduler.requested_splits.pop())
            .find_map(|id| self.tree.find_leaf(id));
        let leaf = requested.or_else(|| {
            let leaves = self.tree.leaves.iter().map(|entry| entry.1);
            let candidates = leaves.filter(|leaf| leaf.record.shape.is_usage_estimated || is_oversized(context, leaf));
            candidates.max_by_key(|leaf| leaf.get_size_bytes())
        })?;
        Some(SplitKeyScan::new(leaf, context.map.get_split_limits(leaf.get_table_id()).size_bytes, requested.is_some()))
    }

    /// Runs one step, and returns whether more work may follow.
    fn advance_split_key_scan(&mut self, context: &mut LeaderContext<'_>) -> bool {
        let Some(mut split_key_scan) =
            self.split_merge_scheduler.split_key_scan.take().or_else(|| self.start_split_key_scan(context))
        else {
            return false;
        };
        let leaf = self.tree.leaves.get_mut(&split_key_scan.range.start).map(|entry| entry.1);
        // The leaf may have split by heat, merged or migrated since the last step.
        let Some(leaf) = leaf.filter(|leaf| leaf.record.id == split_key_scan.leaf_id) else { return true };
        if !split_key_scan.scan_step(context.store, self.config.chunk_size_bytes) {
            self.split_merge_scheduler.split_key_scan = Some(split_key_scan);
            return true;
        }
        leaf.record.shape.usage = split_key_scan.get_usage();
        leaf.record.shape.is_usage_estimated = false;
        leaf.save(context.store);
        if !split_key_scan.is_forced && !is_oversized(context, leaf) {
            return true;
        }
        let children = split_key_scan.plan_split(&leaf.record.shape);
        let is_split = children.len() > 1;
        if is_split {
            self.split_leaf(context, &split_key_scan.range, children);
        }
        // A leaf that could not be cut waits for the next window, so that it is not scanned without pause.
        is_split || split_key_scan.is_forced
    }
}
