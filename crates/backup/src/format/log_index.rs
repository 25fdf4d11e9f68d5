//! Sorts a log segment by hash key and indexes its blocks, so that the changes of one hash key can be read alone.

use crate::format::block::{Block, iterate_records};
use bytes::Bytes;
use coppicedb_model::{KeyPosition, KeyRange};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// A block ends with the record that reaches this size.
const MAX_BLOCK_BYTES: usize = 64 << 10;
/// A group owns scattered ranges, so a segment is also cut at its widest gaps between keys: once for this many bytes.
const BYTES_PER_GAP: usize = 16 << 10;

/// A part of a segment, which starts where the previous one ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexedBlock {
    pub first_position: KeyPosition,
    pub last_position: KeyPosition,
    pub size_bytes: u64,
    pub checksum: u64,
}

/// Returns the parts of `segment`, whose index is `blocks`, that can have a key of `ranges`. Those are disjoint and ascend.
pub(crate) fn select_blocks(segment: &Block, blocks: &[IndexedBlock], ranges: &[KeyRange]) -> Vec<Block> {
    let mut parts = Vec::new();
    let mut offset = 0;
    for block in blocks {
        let first_key = block.first_position.to_bytes();
        let range = ranges.get(ranges.partition_point(|range| *range.end <= first_key[..]));
        if range.is_some_and(|range| KeyPosition::from_key(&range.start) <= block.last_position) {
            parts.push(segment.create_part(offset, block.size_bytes, block.checksum));
        }
        offset += block.size_bytes;
    }
    parts
}

fn measure_gap(earlier: KeyPosition, later: KeyPosition) -> u128 {
    let convert_position = |position: KeyPosition| u128::from(position.table_id.0) << 64 | u128::from(position.hash);
    convert_position(later) - convert_position(earlier)
}

/// Returns the change records of `content` in the order of their hash keys, and the blocks of that result. The records
/// of one hash key keep their order.
pub(crate) fn index_segment(content: &Bytes) -> (Bytes, Vec<IndexedBlock>) {
    let records = iterate_records(content).map(|(record, encoding)| (KeyPosition::from_key(&record.key), encoding));
    let mut records: Vec<_> = records.collect();
    records.sort_by_key(|(position, _)| *position);
    let mut gaps: Vec<_> = records.windows(2).map(|pair| measure_gap(pair[0].0, pair[1].0)).collect();
    gaps.sort_unstable();
    let max_gap = gaps.iter().nth_back(content.len() / BYTES_PER_GAP).copied().unwrap_or(0);
    let (mut sorted, mut blocks) = (Vec::with_capacity(content.len()), Vec::new());
    let (mut block_offset, mut first_index) = (0, 0);
    for (index, &(position, ref encoding)) in records.iter().enumerate() {
        sorted.extend_from_slice(encoding);
        let block = &sorted[block_offset..];
        if block.len() >= MAX_BLOCK_BYTES
            || records.get(index + 1).is_none_or(|next| measure_gap(position, next.0) > max_gap)
        {
            blocks.push(IndexedBlock {
                first_position: records[first_index].0,
                last_position: position,
                size_bytes: block.len() as u64,
                checksum: xxh3_64(block),
            });
            (block_offset, first_index) = (sorted.len(), index + 1);
        }
    }
    (sorted.into(), blocks)
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{TableId, WriteKind, build_key};
    use coppicedb_protocol::{ChangeRecord, Timestamp, encode_into};

    #[test]
    fn test_blocks_of_one_hash_key_have_all_its_changes_in_order_and_few_others() {
        const KEY_COUNT: u64 = 5_000;
        const RECORD_COUNT: u64 = 100_000;
        let create_key = |index: u64| build_key(TableId(7 + index as u32 % 2), &(index % KEY_COUNT).to_be_bytes(), &[]);
        let mut content = Vec::new();
        for sequence in (0..RECORD_COUNT).map(Timestamp) {
            let (key, kind) = (create_key(sequence.0), WriteKind::Delete);
            encode_into(&ChangeRecord { sequence, timestamp: sequence, key, kind, checksum: 0 }, &mut content);
        }
        let content = Bytes::from(content);
        let (sorted, blocks) = index_segment(&content);
        assert!(sorted.len() == content.len() && blocks.len() < content.len() / 10_000, "block_count={}", blocks.len());
        assert_eq!(blocks.iter().map(|block| block.size_bytes).sum::<u64>(), sorted.len() as u64);
        for key_index in (0..KEY_COUNT).step_by(37) {
            let parts =
                select_blocks(&Block::new("", 0, &sorted), &blocks, &[KeyRange::from_prefix(&create_key(key_index))]);
            let selected: Vec<_> = parts.iter().flat_map(|part| part.extract_content(&sorted, 0).unwrap()).collect();
            assert!(selected.len() < 3 * MAX_BLOCK_BYTES, "size_bytes={}", selected.len());
            let selected = Bytes::from(selected);
            let records = iterate_records(&selected).filter(|(record, _)| record.key == create_key(key_index));
            let expected_sequences = (key_index..RECORD_COUNT).step_by(KEY_COUNT as usize);
            assert!(records.map(|(record, _)| record.sequence.0).eq(expected_sequences), "key_index={key_index}");
        }
    }
}
