//! Divides key ranges into parts whose blocks fit one task.

use crate::format::block::RangeBlock;
use coppicedb_model::{Key, KeyRange};
use std::borrow::Borrow;

/// Divides `ranges` into parts with about `task_bytes` of blocks. Both tasks read a base file that a bound divides, so
/// a part takes up to twice that size to end before one.
pub(crate) fn divide_ranges(
    ranges: &[KeyRange],
    base_files: &[RangeBlock],
    log_blocks: &[impl Borrow<RangeBlock>],
    task_bytes: u64,
) -> Vec<KeyRange> {
    let base_files = base_files.iter().map(|file| (file, task_bytes));
    let mut blocks: Vec<_> =
        base_files.chain(log_blocks.iter().map(|block| (block.borrow(), 2 * task_bytes))).collect();
    blocks.sort_unstable_by_key(|(block, _)| &block.range.start);
    let mut bounds: Vec<&Key> = Vec::new();
    let mut size_bytes = 0;
    for (RangeBlock { range, block }, limit_bytes) in blocks {
        if size_bytes >= limit_bytes && bounds.last() != Some(&&range.start) {
            bounds.push(&range.start);
            size_bytes = 0;
        }
        size_bytes += block.size_bytes;
    }
    let mut parts = Vec::new();
    for KeyRange { mut start, end } in ranges.iter().cloned() {
        let first_index = bounds.partition_point(|&bound| *bound <= start);
        for &bound in bounds[first_index..].iter().take_while(|&&bound| *bound < end) {
            parts.push(KeyRange { start: std::mem::replace(&mut start, bound.clone()), end: bound.clone() });
        }
        parts.push(KeyRange { start, end });
    }
    parts
}

/// Returns the blocks that overlap each of `parts`, which are disjoint and ascend.
pub(crate) fn assign_blocks<T: Borrow<RangeBlock> + Clone>(parts: &[KeyRange], blocks: &[T]) -> Vec<Vec<T>> {
    let mut part_blocks = vec![Vec::new(); parts.len()];
    for block in blocks {
        let RangeBlock { range, .. } = block.borrow();
        let first_index = parts.partition_point(|part| part.end <= range.start);
        for index in (first_index..parts.len()).take_while(|&index| parts[index].start < range.end) {
            part_blocks[index].push(block.clone());
        }
    }
    part_blocks
}
