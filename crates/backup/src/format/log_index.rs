//! Sorts a log segment by hash key and indexes its blocks, so that the changes of one hash key can be read alone.

use crate::format::block::iterate_records;
use bytes::Bytes;
use coppicedb_model::KeyPosition;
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
        for key_index in (0..KEY_COUNT).step_by(37) {
            let position = KeyPosition::from_key(&create_key(key_index));
            let (mut unread, mut selected) = (sorted.clone(), Vec::new());
            for block in &blocks {
                let block_content = unread.split_to(block.size_bytes as usize);
                if (block.first_position..=block.last_position).contains(&position) {
                    assert_eq!(xxh3_64(&block_content), block.checksum);
                    selected.extend_from_slice(&block_content);
                }
            }
            assert!(unread.is_empty() && selected.len() < 3 * MAX_BLOCK_BYTES, "size_bytes={}", selected.len());
            let selected = Bytes::from(selected);
            let records = iterate_records(&selected).filter(|(record, _)| record.key == create_key(key_index));
            let expected_sequences = (key_index..RECORD_COUNT).step_by(KEY_COUNT as usize);
            assert!(records.map(|(record, _)| record.sequence.0).eq(expected_sequences), "key_index={key_index}");
        }
    }
}
