//! Measures a leaf by scanning it in small steps, and chooses its children by size.
//!
//! The scan divides the leaf into segments. Writes behind the cursor adjust their segment, so the sums are exact when
//! the scan ends.

use super::split::{ChildPlan, get_hash_boundary};
use crate::group::skip_lost_items;
use crate::layout::ITEMS;
use crate::tree::{Leaf, LeafShape, Usage};
use coppicedb_model::{Direction, Item, Key, KeyPosition, KeyRange, get_hash_prefix, get_next_key};
use coppicedb_protocol::{GroupStore, PartitionId};

/// The number of segments in a child of the target size.
const SEGMENT_COUNT: u64 = 16;
/// The target size doubles after each this many segments, so that a leaf far above its limit has few children.
const DOUBLING_SEGMENT_COUNT: usize = 512;

struct Segment {
    start: Key,
    usage: Usage,
    /// The segment is exactly one hash key, which is large enough for a range leaf.
    is_dominant: bool,
}

pub(super) struct SplitKeyScan {
    pub(super) leaf_id: PartitionId,
    /// An operator asked for a split, whatever the size.
    pub(super) is_forced: bool,
    pub(super) range: KeyRange,
    is_range_leaf: bool,
    /// The size that a child should have.
    target_bytes: u64,
    /// The keys below it have been counted.
    cursor: Key,
    segments: Vec<Segment>,
    /// The hash key at the cursor, and the usage of its items so far.
    hash_prefix: Vec<u8>,
    hash_key_usage: Usage,
}

impl SplitKeyScan {
    pub(super) fn new(leaf: &Leaf, limit_bytes: u64, is_forced: bool) -> Self {
        let LeafShape { range, is_range_leaf, .. } = leaf.record.shape.clone();
        let whole_bytes = if is_forced { limit_bytes.min(leaf.get_size_bytes()) } else { limit_bytes };
        Self {
            leaf_id: leaf.record.id,
            is_forced,
            is_range_leaf,
            target_bytes: (whole_bytes / 2).max(1),
            cursor: range.start.clone(),
            segments: vec![Segment { start: range.start.clone(), usage: Usage::default(), is_dominant: false }],
            range,
            hash_prefix: Vec::new(),
            hash_key_usage: Usage::default(),
        }
    }

    pub(super) fn record_change(&mut self, key: &[u8], usage_change: Usage) {
        if *key < *self.cursor {
            let index = self.segments.partition_point(|segment| *segment.start <= *key) - 1;
            self.segments[index].usage += usage_change;
            if get_hash_prefix(key) == self.hash_prefix {
                self.hash_key_usage += usage_change;
            }
        }
    }

    fn get_last_segment(&mut self) -> &mut Segment {
        self.segments.last_mut().expect("a split key scan starts with one segment")
    }

    fn start_segment(&mut self, start: Key) {
        if start > self.get_last_segment().start {
            self.segments.push(Segment { start, usage: Usage::default(), is_dominant: false });
            if self.segments.len().is_multiple_of(DOUBLING_SEGMENT_COUNT) {
                self.target_bytes *= 2;
            }
        }
    }

    fn count_item(&mut self, key: &[u8], usage: Usage) {
        // A large item starts a segment, or its leaf could not be cut between it and a small predecessor.
        let size_bytes = self.get_last_segment().usage.get_size_bytes();
        let is_full = size_bytes > 0 && size_bytes.max(usage.get_size_bytes()) * SEGMENT_COUNT >= self.target_bytes;
        let hash_prefix = get_hash_prefix(key);
        if self.is_range_leaf {
            if is_full {
                self.start_segment(Key::copy_from_slice(key));
            }
        } else if hash_prefix != self.hash_prefix {
            let is_new_position = KeyPosition::from_key(key) != KeyPosition::from_key(&self.hash_prefix);
            if self.get_last_segment().is_dominant {
                self.start_segment(KeyRange::from_prefix(&self.hash_prefix).end);
            } else if is_full && is_new_position {
                self.start_segment(get_hash_boundary(key));
            }
            hash_prefix.clone_into(&mut self.hash_prefix);
            self.hash_key_usage = Usage::default();
        }
        self.get_last_segment().usage += usage;
        self.hash_key_usage += usage;
        let hash_key_usage = self.hash_key_usage;
        if !self.is_range_leaf
            && hash_key_usage.get_size_bytes() > self.target_bytes
            && !self.get_last_segment().is_dominant
        {
            self.get_last_segment().usage += Usage::default() - hash_key_usage;
            self.start_segment(Key::copy_from_slice(hash_prefix));
            self.get_last_segment().usage += hash_key_usage;
            self.get_last_segment().is_dominant = true;
        }
    }

    /// Counts about `budget_bytes` more, and returns whether the scan has ended.
    pub(super) fn scan_step(&mut self, store: &mut dyn GroupStore, mut budget_bytes: usize) -> bool {
        let unscanned = skip_lost_items(store, KeyRange { start: self.cursor.clone(), end: self.range.end.clone() });
        if !store.prepare_scan_step(ITEMS, &unscanned, budget_bytes) {
            return false;
        }
        self.cursor = unscanned.end.clone();
        let pause_key = store.scan_step(ITEMS, &unscanned, Direction::Forward, &mut |key, value| {
            self.count_item(key, Usage { size_bytes: Item::read_size_bytes(value) as i64, item_count: 1 });
            budget_bytes = budget_bytes.saturating_sub(key.len() + value.len());
            if budget_bytes == 0 {
                self.cursor = get_next_key(key);
            }
            budget_bytes > 0
        });
        if let Some(pause_key) = pause_key {
            self.cursor = pause_key;
        }
        self.cursor >= self.range.end
    }

    pub(super) fn get_usage(&self) -> Usage {
        let mut total = Usage::default();
        self.segments.iter().for_each(|segment| total += segment.usage);
        total
    }

    /// Returns the children of the scanned leaf. There is one if it cannot be cut.
    pub(super) fn plan_split(&self, shape: &LeafShape) -> Vec<LeafShape> {
        let total_bytes = self.get_usage().get_size_bytes();
        let child_bytes = total_bytes / (total_bytes / self.target_bytes).max(2);
        let mut plan = ChildPlan::new(shape);
        let mut remaining_bytes = total_bytes;
        for segment in &self.segments {
            let last_bytes = plan.get_last_child().usage.get_size_bytes();
            // What the earlier cuts have left over by rounding stays with the last child.
            let is_remainder = plan.children.len() > 1 && remaining_bytes < child_bytes / 2;
            remaining_bytes = remaining_bytes.saturating_sub(segment.usage.get_size_bytes());
            if segment.is_dominant {
                plan.promote_hash_key(&segment.start);
            } else if !is_remainder && last_bytes > 0 && last_bytes + segment.usage.get_size_bytes() / 2 > child_bytes {
                plan.start_child(segment.start.clone());
            }
            let index = plan.children.partition_point(|child| child.range.start <= segment.start) - 1;
            plan.children[index].usage += segment.usage;
        }
        if self.is_forced && plan.children.len() == 1 && !self.is_range_leaf && total_bytes == 0 {
            let first = KeyPosition::from_key(&self.range.start);
            let last = KeyPosition::from_key(&self.range.end);
            let last_hash = if first.table_id == last.table_id { last.hash } else { u64::MAX };
            plan.start_child(KeyPosition { hash: first.hash.midpoint(last_hash), ..first }.to_boundary());
        }
        // An insert behind the cursor, just after a dominant hash key, is counted with that hash key.
        let is_usage_estimated = self.segments.iter().any(|segment| segment.is_dominant);
        plan.children.iter_mut().for_each(|child| child.is_usage_estimated = is_usage_estimated);
        plan.children
    }
}
