//! Chooses the next leaf to scan, and splits it if it exceeds the size limit or an operator has requested that.

use super::split_key_scan::SplitKeyScan;
use crate::timer::BACKGROUND_STEP_INTERVAL;
use crate::tree::{Leaf, Tree, Usage};
use coppicedb_protocol::{LeaderContext, MonotonicTime, PartitionId};

#[derive(Default)]
pub(crate) struct SizeSplitter {
    /// One leaf is scanned at a time.
    scan: Option<SplitKeyScan>,
    /// Present while a scan runs or a leaf may need one.
    next_step_at: Option<MonotonicTime>,
    requested_splits: Vec<PartitionId>,
    /// The oversized leaves in which a scan found no cut. They are scanned again only after all other candidates.
    uncut_leaf_ids: Vec<PartitionId>,
}

/// Returns whether the leaf is over its size limit and has more than one item.
fn is_oversized(context: &LeaderContext<'_>, leaf: &Leaf) -> bool {
    leaf.get_size_bytes() > context.map.get_split_limits(leaf.get_table_id()).size_bytes
        && leaf.record.shape.usage.item_count > 1
}

impl SizeSplitter {
    pub(crate) fn get_next_step(&self) -> Option<MonotonicTime> {
        self.next_step_at
    }

    pub(crate) fn request_split(&mut self, leaf_id: PartitionId) {
        self.requested_splits.push(leaf_id);
        self.next_step_at.get_or_insert_default();
    }

    /// Schedules a search for a leaf to scan at `now`, unless a step is already scheduled.
    pub(super) fn schedule_step(&mut self, now: MonotonicTime) {
        self.next_step_at.get_or_insert(now);
    }

    pub(crate) fn record_change(&mut self, leaf_id: PartitionId, key: &[u8], usage_change: Usage) {
        if let Some(scan) = self.scan.as_mut().filter(|scan| scan.leaf_id == leaf_id) {
            scan.record_change(key, usage_change);
        }
    }

    pub(super) fn run_due_step(&mut self, context: &mut LeaderContext<'_>, tree: &mut Tree, step_bytes: usize) {
        if self.next_step_at.is_some_and(|time| context.now >= time) {
            let has_work = self.advance_scan(context, tree, step_bytes);
            self.next_step_at = has_work.then(|| context.now + BACKGROUND_STEP_INTERVAL);
        }
    }

    fn start_scan(&mut self, context: &LeaderContext<'_>, tree: &Tree) -> Option<SplitKeyScan> {
        let requested = std::iter::from_fn(|| self.requested_splits.pop()).find_map(|id| tree.find_leaf(id));
        let leaf = requested.or_else(|| {
            let leaves = tree.leaves.iter().map(|entry| entry.1);
            let candidates = leaves.filter(|leaf| leaf.record.shape.is_usage_estimated || is_oversized(context, leaf));
            candidates
                .filter(|leaf| !self.uncut_leaf_ids.contains(&leaf.record.id))
                .max_by_key(|leaf| leaf.get_size_bytes())
        })?;
        Some(SplitKeyScan::new(leaf, context.map.get_split_limits(leaf.get_table_id()).size_bytes, requested.is_some()))
    }

    /// Scans about `step_bytes`, and returns whether more work may follow.
    fn advance_scan(&mut self, context: &mut LeaderContext<'_>, tree: &mut Tree, step_bytes: usize) -> bool {
        let Some(mut scan) = self.scan.take().or_else(|| self.start_scan(context, tree)) else {
            // The next search is in the next window, so that an uncut leaf is not scanned without pause.
            self.uncut_leaf_ids.clear();
            return false;
        };
        let leaf = tree.leaves.get_mut(&scan.range.start).map(|entry| entry.1);
        // The leaf may have split by heat, merged or migrated since the last step.
        let Some(leaf) = leaf.filter(|leaf| leaf.record.id == scan.leaf_id) else { return true };
        if !scan.scan_step(context.store, step_bytes) {
            self.scan = Some(scan);
            return true;
        }
        leaf.record.shape.usage = scan.get_usage();
        leaf.record.shape.is_usage_estimated = false;
        leaf.save(context.store);
        if !scan.is_forced && !is_oversized(context, leaf) {
            return true;
        }
        let children = scan.plan_split(&leaf.record.shape);
        if children.len() > 1 {
            tree.split_leaf(context, &scan.range, children);
        } else {
            self.uncut_leaf_ids.push(scan.leaf_id);
        }
        true
    }
}
