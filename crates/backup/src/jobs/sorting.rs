//! Sorts the archived log by key, with an external merge sort whose runs are temporary objects of the archive.
//!
//! A task that reads a key range reads at least one block of each run. Runs are therefore merged until those reads cost
//! less than another pass, which keeps the total work and each task's memory from growing with the number of runs.

use crate::format::block::{Block, RangeBlock, divide_into_batches, iterate_records, read_blocks, sum_block_bytes};
use crate::jobs::parts::{assign_blocks, divide_ranges};
use crate::{Archive, Host, Result};
use bytes::Bytes;
use coppicedb_model::{Key, KeyRange, WriteKind, get_next_key};
use coppicedb_protocol::{ChangeRecord, Timestamp};
use serde::{Deserialize, Serialize};
use std::borrow::Borrow;

/// The number of runs that one pass merges into one.
const FAN_IN: usize = 32;
/// A task of a pass reads about half of its size twice, once for each neighbouring range.
pub(crate) const BLOCKS_PER_TASK: u64 = 2 * FAN_IN as u64;
/// A pass reads and writes each block once.
const PASS_COST_PER_BLOCK: usize = 2;

/// A block of a sorted run.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LogBlock {
    pub content: RangeBlock,
    /// The lowest sequence of its records.
    pub first_sequence: Timestamp,
}

impl Borrow<RangeBlock> for LogBlock {
    fn borrow(&self) -> &RangeBlock {
        &self.content
    }
}

impl LogBlock {
    fn has_one_key(&self) -> bool {
        get_next_key(&self.content.range.start) == self.content.range.end
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SortTask {
    blocks: Vec<Block>,
    /// The records of other keys are dropped.
    range: KeyRange,
    sort: LogSort,
}

/// The parameters that all tasks of one sort share.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LogSort {
    /// The timestamp that is restored.
    pub timestamp: Timestamp,
    pub output_directory: String,
    /// The unit in which a sorted run is read.
    pub block_bytes: u64,
}

/// What a sort needs of a change record.
struct IndexedRecord {
    key: Key,
    sequence: Timestamp,
    is_superseding: bool,
    encoding: Bytes,
}

/// Returns whether `record` makes the earlier changes of its key irrelevant to a restore of `timestamp`.
pub(crate) fn is_superseding(record: &ChangeRecord, timestamp: Timestamp) -> bool {
    record.timestamp <= timestamp && matches!(record.kind, WriteKind::Put(_) | WriteKind::Delete)
}

impl SortTask {
    /// Returns the content of the object `name`, and its blocks.
    fn sort_records(&self, contents: &[Bytes], name: &str) -> (Vec<u8>, Vec<LogBlock>) {
        let records = contents.iter().flat_map(iterate_records).filter(|(record, _)| self.range.contains(&record.key));
        let index_record = |(record, encoding): (ChangeRecord, Bytes)| {
            let is_superseding = is_superseding(&record, self.sort.timestamp);
            IndexedRecord { key: record.key, sequence: record.sequence, is_superseding, encoding }
        };
        let mut records: Vec<_> = records.map(index_record).collect();
        records.sort_unstable_by(|left, right| left.key.cmp(&right.key).then(right.sequence.cmp(&left.sequence)));
        records.dedup_by(|earlier, later| earlier.key == later.key && later.is_superseding);
        let mut content = Vec::with_capacity(records.iter().map(|record| record.encoding.len()).sum());
        let mut blocks = Vec::new();
        for batch in divide_into_batches(&records, self.sort.block_bytes, |record| record.encoding.len() as u64) {
            let offset = content.len();
            batch.iter().for_each(|record| content.extend_from_slice(&record.encoding));
            let range = KeyRange { start: batch[0].key.clone(), end: get_next_key(&batch[batch.len() - 1].key) };
            let first_sequence = batch.iter().map(|record| record.sequence).fold(Timestamp(u64::MAX), Ord::min);
            let block = Block::new(name, offset, &content[offset..]);
            blocks.push(LogBlock { content: RangeBlock { range, block }, first_sequence });
        }
        (content, blocks)
    }

    pub fn measure_input(&self) -> u64 {
        sum_block_bytes(&self.blocks)
    }

    pub async fn sort_blocks(self, host: &impl Host, archive: &impl Archive) -> Result<Vec<LogBlock>> {
        let contents = read_blocks(archive, &self.blocks).await?;
        let name = format!("{}/{:016x}", self.sort.output_directory, host.generate_id());
        let object_name = name.clone();
        let (content, blocks) = host.run_blocking(move || self.sort_records(&contents, &object_name)).await;
        archive.put_object(&name, content.into()).await?;
        Ok(blocks)
    }
}

impl LogSort {
    /// Returns the blocks of the sorted runs of `range` in `segments`. `run_tasks` returns its results in the order of its tasks.
    pub async fn sort_segments(
        &self,
        segments: Vec<Block>,
        range: KeyRange,
        base_files: &[RangeBlock],
        task_bytes: u64,
        run_tasks: impl AsyncFn(Vec<SortTask>) -> Result<Vec<Vec<LogBlock>>>,
    ) -> Result<Vec<LogBlock>> {
        let create_task = |(range, blocks)| SortTask { blocks, range, sort: self.clone() };
        let batches = divide_into_batches(segments, task_bytes, |segment| segment.size_bytes);
        let mut runs = run_tasks(std::iter::repeat(range).zip(batches).map(create_task).collect()).await?;
        // No range divides the blocks of one key, so one task of a pass would have to hold all of them.
        let mut single_key_blocks = Vec::new();
        loop {
            single_key_blocks.extend(runs.iter_mut().flat_map(|run| run.extract_if(.., |block| block.has_one_key())));
            runs.retain(|run| !run.is_empty());
            let blocks = runs.concat();
            let reader_count = divide_ranges(&[KeyRange::ALL], base_files, &blocks, task_bytes).len();
            if reader_count * runs.len().saturating_sub(1) <= PASS_COST_PER_BLOCK * blocks.len() {
                return Ok([blocks, single_key_blocks].concat());
            }
            let mut tasks = Vec::new();
            let mut task_counts = Vec::new();
            for blocks in runs.chunks(FAN_IN).map(<[_]>::concat) {
                let ranges = divide_ranges(&[KeyRange::ALL], &[], &blocks, task_bytes);
                task_counts.push(ranges.len());
                let task_blocks = assign_blocks(&ranges, &blocks).into_iter();
                let task_blocks =
                    task_blocks.map(|blocks| blocks.into_iter().map(|block| block.content.block).collect());
                tasks.extend(ranges.into_iter().zip(task_blocks).map(create_task));
            }
            let mut results = run_tasks(tasks).await?.into_iter();
            runs = task_counts.into_iter().map(|count| results.by_ref().take(count).flatten().collect()).collect();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::iterate_stored;
    use futures_util::FutureExt;
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

    const BLOCK_BYTES: usize = 128;
    const TASK_BYTES: u64 = 64 * BLOCK_BYTES as u64;

    /// Sorts deletions of `keys`, whose indexes are their timestamps. Returns the timestamps that remain, and the ratio
    /// of the bytes that the sort and its readers read to those of the log. It checks the size of each task.
    fn sort_deletions(keys: impl Iterator<Item = u32>, timestamp: Timestamp) -> (Vec<u64>, u64) {
        let objects = RefCell::new(BTreeMap::new());
        let create_name = || objects.borrow().len().to_string();
        let mut segments = Vec::new();
        for (key, sequence) in keys.zip((0..).map(Timestamp)) {
            let key = Key::from_parts(&[&[1], &key.to_be_bytes()]);
            let record = ChangeRecord { sequence, timestamp: sequence, key, kind: WriteKind::Delete, checksum: 0 };
            let name = create_name();
            let content = coppicedb_protocol::encode(&record);
            segments.push(Block::new(&name, 0, &content));
            objects.borrow_mut().insert(name, content);
        }
        let log_bytes: u64 = segments.iter().map(|segment| segment.size_bytes).sum();
        let read_bytes = Cell::new(0);
        let read_block = |block: &Block| {
            read_bytes.set(read_bytes.get() + block.size_bytes);
            block.extract_content(&objects.borrow()[&block.object_name], 0).unwrap()
        };
        let run_task = |task: SortTask| {
            assert!(task.measure_input() <= 4 * TASK_BYTES, "input_bytes={}", task.measure_input());
            let contents: Vec<_> = task.blocks.iter().map(read_block).collect();
            let name = create_name();
            let (content, blocks) = task.sort_records(&contents, &name);
            objects.borrow_mut().insert(name, content.into());
            blocks
        };
        let sort = LogSort { timestamp, output_directory: String::new(), block_bytes: BLOCK_BYTES as u64 };
        let run_tasks = async |tasks: Vec<_>| Ok(tasks.into_iter().map(run_task).collect());
        let blocks =
            sort.sort_segments(segments, KeyRange::ALL, &[], TASK_BYTES, run_tasks).now_or_never().unwrap().unwrap();

        let ranges = divide_ranges(&[KeyRange::ALL], &[], &blocks, TASK_BYTES);
        let mut timestamps = Vec::new();
        for (range, blocks) in ranges.iter().zip(assign_blocks(&ranges, &blocks)) {
            for content in blocks.iter().map(|block| read_block(&block.content.block)) {
                let records = iterate_stored::<ChangeRecord>(&content).filter(|record| range.contains(&record.key));
                timestamps.extend(records.map(|record| record.timestamp.0));
            }
        }
        timestamps.sort_unstable();
        (timestamps, read_bytes.get().div_ceil(log_bytes))
    }

    #[test]
    fn test_long_log_keeps_each_record_once_and_is_read_a_few_times() {
        const RECORD_COUNT: u32 = 300_000;
        let keys = (0..RECORD_COUNT).map(u32::reverse_bits);
        let (timestamps, read_amplification) = sort_deletions(keys, Timestamp(u64::MAX));
        assert!(timestamps.into_iter().eq(0..RECORD_COUNT.into()));
        assert!(read_amplification <= 4, "read_amplification={read_amplification}");
    }

    #[test]
    fn test_changes_of_a_hot_key_enlarge_no_task() {
        const RECORD_COUNT: u32 = 300_000;
        let keys = (0..RECORD_COUNT).map(|index| if index % 2 == 0 { 1 << 31 } else { (index / 2).reverse_bits() });
        assert_eq!(sort_deletions(keys, Timestamp(0)).0.len(), RECORD_COUNT as usize);
    }

    #[test]
    fn test_only_a_restored_change_supersedes_earlier_ones() {
        assert_eq!(sort_deletions([7, 8, 7, 7, 8].into_iter(), Timestamp(2)).0, [1, 2, 3, 4]);
    }
}
