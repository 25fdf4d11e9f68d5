//! Chooses the next leaf to scan, and splits it if it exceeds the size limit or an operator has requested that.

use super::select_split_limits;
use super::split_key_scan::SplitKeyScan;
use crate::config::PartitionConfig;
use crate::timer::BACKGROUND_STEP_INTERVAL;
use crate::tree::{Leaf, LeafRecord, Tree, Usage};
use coppicedb_model::Key;
use coppicedb_protocol::{LeaderContext, MonotonicTime, PartitionId};
use std::collections::BTreeSet;

/// One search of all leaves schedules the largest of its candidates, and this fraction of the others. The time for a group
/// whose leaves all need a scan therefore grows with their number, and not with its square.
const SCHEDULED_CANDIDATE_DIVISOR: usize = 64;

/// The size of the leaves whose recount is scheduled at once. Each leaf counts as at least the second amount.
const MAX_RECOUNT_BYTES: u64 = 8 << 20;
const MIN_RECOUNT_BYTES: u64 = 64 << 10;

#[derive(Default)]
pub(crate) struct SizeSplitter {
    /// One leaf is scanned at a time.
    scan: Option<SplitKeyScan>,
    /// Present while a scan runs or a leaf may need one.
    next_step_at: Option<MonotonicTime>,
    requested_splits: Vec<PartitionId>,
    /// The oversized leaves in which a scan found no cut. They are scanned again only after all other candidates.
    uncut_leaf_ids: BTreeSet<PartitionId>,
    /// The starts of the leaves that are scanned before the next search, the largest last.
    scheduled_starts: Vec<Key>,
}

/// Returns whether the leaf is over `limit_bytes` and has more than one item.
fn is_oversized(leaf: &Leaf, limit_bytes: u64) -> bool {
    leaf.get_size_bytes() > limit_bytes && leaf.record.shape.usage.item_count > 1
}

/// Has the small leaves scanned whose usage is inherited, within [`MAX_RECOUNT_BYTES`]. The error of a larger leaf is a
/// small part of its size, and ends with its next split or once it is small.
pub(super) fn schedule_recounts(context: &LeaderContext<'_>, tree: &mut Tree) {
    let mut remaining_bytes = if context.store.is_disk_full() { 0 } else { MAX_RECOUNT_BYTES };
    for (_, leaf) in tree.leaves.iter_mut().filter(|(_, leaf)| leaf.is_usage_inherited) {
        if let Some(difference) = remaining_bytes.checked_sub(leaf.get_size_bytes().max(MIN_RECOUNT_BYTES)) {
            (remaining_bytes, leaf.record.shape.is_usage_estimated) = (difference, true);
        }
    }
}

impl Leaf {
    /// Returns the record for the destination of a migration, which takes over a recount that is still due.
    pub(crate) fn into_migrated_record(mut self) -> LeafRecord {
        self.record.shape.is_usage_estimated |= self.is_usage_inherited && self.get_size_bytes() <= MAX_RECOUNT_BYTES;
        self.record
    }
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

    pub(super) fn run_due_step(&mut self, context: &mut LeaderContext<'_>, tree: &mut Tree, config: &PartitionConfig) {
        if self.next_step_at.is_some_and(|time| context.now >= time) {
            let has_work = self.advance_scan(context, tree, config);
            self.next_step_at = has_work.then(|| context.now + BACKGROUND_STEP_INTERVAL);
        }
    }

    fn start_scan(
        &mut self,
        context: &LeaderContext<'_>,
        tree: &Tree,
        config: &PartitionConfig,
    ) -> Option<SplitKeyScan> {
        let requested = std::iter::from_fn(|| self.requested_splits.pop()).find_map(|id| tree.find_leaf(id));
        let select_limit =
            |leaf: &Leaf| select_split_limits(context.map, leaf.get_table_id(), tree.leaves.len(), config).size_bytes;
        let leaf = requested.or_else(|| {
            let is_candidate = |leaf: &&Leaf| {
                (leaf.record.shape.is_usage_estimated || is_oversized(leaf, select_limit(leaf)))
                    && !self.uncut_leaf_ids.contains(&leaf.record.id)
            };
            let scheduled_starts = std::iter::from_fn(|| self.scheduled_starts.pop());
            let scheduled = scheduled_starts.filter_map(|start| Some(tree.leaves.get(&start)?.1)).find(is_candidate);
            scheduled.or_else(|| {
                let mut candidates: Vec<_> = tree.leaves.iter().map(|entry| entry.1).filter(is_candidate).collect();
                candidates.sort_by_key(|leaf| leaf.get_size_bytes());
                let largest = candidates.pop();
                let scheduled = &candidates[candidates.len() - candidates.len() / SCHEDULED_CANDIDATE_DIVISOR..];
                self.scheduled_starts = scheduled.iter().map(|leaf| leaf.record.shape.range.start.clone()).collect();
                largest
            })
        })?;
        Some(SplitKeyScan::new(leaf, select_limit(leaf), requested.is_some()))
    }

    /// Scans one chunk, and returns whether more work may follow.
    fn advance_scan(&mut self, context: &mut LeaderContext<'_>, tree: &mut Tree, config: &PartitionConfig) -> bool {
        let leaf_count = tree.leaves.len();
        let Some(mut scan) = self.scan.take().or_else(|| self.start_scan(context, tree, config)) else {
            // The next search is in the next window, so that an uncut leaf is not scanned without pause.
            self.uncut_leaf_ids.clear();
            return false;
        };
        let leaf = tree.leaves.get_mut(&scan.range.start).map(|entry| entry.1);
        // The leaf may have split by heat, merged or migrated since the last step.
        let Some(leaf) = leaf.filter(|leaf| leaf.record.id == scan.leaf_id) else { return true };
        if !scan.scan_step(context.store, config.chunk_size_bytes) {
            self.scan = Some(scan);
            return true;
        }
        leaf.record.shape.usage = scan.get_usage();
        (leaf.record.shape.is_usage_estimated, leaf.is_usage_inherited) = (false, false);
        leaf.save(context.store);
        let limits = select_split_limits(context.map, leaf.get_table_id(), leaf_count, config);
        if !scan.is_forced && !is_oversized(leaf, limits.size_bytes) {
            return true;
        }
        let children = scan.plan_split(&leaf.record.shape);
        if children.len() > 1 {
            tree.split_leaf(context, &scan.range, children);
        } else {
            self.uncut_leaf_ids.insert(scan.leaf_id);
        }
        true
    }
}
