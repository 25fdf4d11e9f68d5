//! Computes the items of a point in time from an archive. Tasks first sort the log by key, and then merge each key
//! range of it with the base.
//!
//! An item starts as its base page has it. Its changes are then applied in sequence order, if they follow the page and
//! their commit timestamp is not above the point's. A change that follows a skipped one held the item together with it,
//! so the two commute.

use crate::format::block::{Block, RangeBlock, divide_into_batches, iterate_records, read_blocks, sum_block_bytes};
use crate::format::manifest::{RestorePoint, read_manifest_chain};
use crate::jobs::dynamodb_format::{DataFile, write_data_file};
use crate::jobs::job::Progress;
use crate::jobs::loading::load_items;
use crate::jobs::parts::{assign_blocks, divide_ranges};
use crate::jobs::sorting::{BLOCKS_PER_TASK, LogBlock, LogSort, SortTask, is_superseding};
use crate::jobs::task::JobTask;
use crate::{Archive, BackupError, Host, Location, Result};
use bytes::Bytes;
use coppicedb_model::{Change, Item, Key, KeyRange, TableId, WriteKind};
use coppicedb_protocol::{BasePage, ChangeRecord, Timestamp, decode_stored, iterate_stored};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

const MAX_HELD_STEP_COUNT: u64 = 3;

/// Where the items of an archived table go.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Sink {
    Table(TableId),
    Export { destination: Location, directory: String },
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MergeTask {
    range: KeyRange,
    timestamp: Timestamp,
    base_files: Vec<RangeBlock>,
    log_blocks: Vec<LogBlock>,
    /// The size of the log that is read at once.
    step_bytes: u64,
    sink: Sink,
}

/// An item after some of its changes.
struct ReplayedItem {
    /// The error is the sequence of a change that did not give its result.
    item: Result<Option<Item>, Timestamp>,
    has_skipped: bool,
}

impl ReplayedItem {
    fn apply_change(&mut self, record: &ChangeRecord, timestamp: Timestamp) {
        // The sort drops superseded changes only within each run, so those that remain can have gaps.
        if is_superseding(record, timestamp) {
            *self = Self { item: Ok(None), has_skipped: false };
        }
        self.has_skipped |= record.timestamp > timestamp;
        let Some(Ok(item)) = (record.timestamp <= timestamp).then_some(&self.item) else { return };
        let is_checked = !self.has_skipped && matches!(record.kind, WriteKind::Update(_));
        self.item = match record.kind.apply(item.as_ref()) {
            Ok(Change::Put(item)) if !is_checked || ChangeRecord::compute_checksum(&item) == record.checksum => {
                Ok(Some(item))
            }
            Ok(Change::Delete | Change::Keep) => Ok(None),
            _ => Err(record.sequence),
        };
    }
}

/// The items of a key range. It reads the log in steps, so its memory does not grow with the changes of one key.
struct Replay {
    range: KeyRange,
    timestamp: Timestamp,
    page_sequences: BTreeMap<Key, Timestamp>,
    items: BTreeMap<Key, ReplayedItem>,
    /// The sequences and the encodings of the records that an unread one may precede.
    waiting_records: Vec<(Timestamp, Bytes)>,
}

impl Replay {
    fn new(range: KeyRange, timestamp: Timestamp, base_files: &[Bytes]) -> Self {
        let mut items = BTreeMap::new();
        let mut page_sequences = BTreeMap::new();
        for page in base_files.iter().flat_map(|file| iterate_stored::<BasePage>(file)) {
            page_sequences.insert(page.range.start, page.sequence);
            let page_items = page.items.into_iter().filter(|(key, _)| range.contains(key));
            items
                .extend(page_items.map(|(key, item)| (key, ReplayedItem { item: Ok(Some(item)), has_skipped: false })));
        }
        Self { range, timestamp, page_sequences, items, waiting_records: Vec::new() }
    }

    /// Reads `log`, and applies the changes below `unread_sequence`, the lowest sequence of the remaining blocks.
    fn apply_log(mut self, log: &[Bytes], unread_sequence: Timestamp) -> Self {
        for (record, encoding) in log.iter().flat_map(iterate_records) {
            let page = self.page_sequences.range::<Key, _>(..=&record.key).next_back();
            if self.range.contains(&record.key) && page.is_none_or(|(_, sequence)| record.sequence > *sequence) {
                self.waiting_records.push((record.sequence, encoding));
            }
        }
        self.waiting_records.sort_unstable_by_key(|(sequence, _)| *sequence);
        let ready_count = self.waiting_records.partition_point(|(sequence, _)| *sequence < unread_sequence);
        for (_, encoding) in self.waiting_records.drain(..ready_count) {
            let record: ChangeRecord = decode_stored(&encoding);
            let item =
                self.items.entry(record.key.clone()).or_insert(ReplayedItem { item: Ok(None), has_skipped: false });
            item.apply_change(&record, self.timestamp);
        }
        self
    }

    fn into_items(self) -> Result<Vec<(Key, Item)>> {
        let create_error = |Timestamp(sequence)| {
            BackupError::Permanent(format!("the archived change with sequence={sequence} does not give its result"))
        };
        let items =
            self.items.into_iter().filter_map(|(key, item)| Some(item.item.transpose()?.map(|item| (key, item))));
        items.collect::<Result<_, _>>().map_err(create_error)
    }
}

/// Divides `blocks` into steps of about `step_bytes`, each with the lowest sequence of the later ones.
fn plan_steps(mut blocks: Vec<LogBlock>, step_bytes: u64) -> Vec<(Vec<Block>, Timestamp)> {
    blocks.sort_by_key(|block| block.first_sequence);
    let batches = divide_into_batches(blocks, step_bytes, |block| block.content.block.size_bytes);
    let unread_sequences: Vec<_> = batches.iter().skip(1).map(|batch| batch[0].first_sequence).collect();
    let order_blocks = |batch: Vec<LogBlock>| {
        let mut blocks: Vec<_> = batch.into_iter().map(|block| block.content.block).collect();
        // Adjacent blocks take one request.
        blocks.sort_unstable();
        blocks
    };
    batches.into_iter().map(order_blocks).zip(unread_sequences.into_iter().chain([Timestamp(u64::MAX)])).collect()
}

impl MergeTask {
    pub fn get_table_id(&self) -> TableId {
        TableId::from_key(&self.range.start)
    }

    /// Returns the size of the blocks that it holds at once. Only those of one key exceed a few steps.
    pub fn measure_input(&self) -> u64 {
        let log_bytes = sum_block_bytes(self.log_blocks.iter().map(|block| &block.content.block));
        sum_block_bytes(self.base_files.iter().map(|file| &file.block))
            + log_bytes.min(MAX_HELD_STEP_COUNT * self.step_bytes)
    }

    /// Returns the number of items, and their file if the sink is an export.
    pub async fn merge_range(self, host: &impl Host, archive: &impl Archive) -> Result<(u64, Option<DataFile>)> {
        let Self { range, timestamp, base_files, log_blocks, step_bytes, sink } = self;
        let files = read_blocks(archive, &base_files.into_iter().map(|file| file.block).collect::<Vec<_>>()).await?;
        let mut replay = host.run_blocking(move || Replay::new(range, timestamp, &files)).await;
        for (blocks, unread_sequence) in plan_steps(log_blocks, step_bytes) {
            let log = read_blocks(archive, &blocks).await?;
            replay = host.run_blocking(move || replay.apply_log(&log, unread_sequence)).await;
        }
        let items = host.run_blocking(move || replay.into_items()).await?;
        let item_count = items.len() as u64;
        match sink {
            Sink::Table(table_id) => {
                let prefix = table_id.0.to_be_bytes();
                let move_item = |(key, item): (Key, Item)| (Key::from_parts(&[&prefix, &key[prefix.len()..]]), item);
                load_items(host, items.into_iter().map(move_item)).await.map(|()| (item_count, None))
            }
            Sink::Export { destination, directory } => {
                write_data_file(host, &destination, &directory, items).await.map(|file| (item_count, Some(file)))
            }
        }
    }
}

/// A point of an archive.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ArchivedPoint {
    pub source: Location,
    pub manifest_name: String,
    pub point: RestorePoint,
    /// The directory of the sorted log.
    pub temporary_directory: String,
}

impl ArchivedPoint {
    /// Sorts the log, and returns the tasks that send the items of `ranges`, which are disjoint and ascend, to their tables' sinks.
    pub async fn plan_merges(
        &self,
        host: &impl Host,
        ranges: &[KeyRange],
        sinks: &BTreeMap<TableId, Sink>,
        progress: &Progress,
    ) -> Result<Vec<MergeTask>> {
        let Some((first_range, last_range)) = ranges.first().zip(ranges.last()) else { return Ok(Vec::new()) };
        let outer_range = KeyRange { start: first_range.start.clone(), end: last_range.end.clone() };
        let task_bytes = progress.task_bytes;
        let archive = host.open_archive(&self.source)?;
        let (base, segments) =
            read_manifest_chain(host, &archive, &self.manifest_name, Some(ranges.into()), |_| Timestamp::default())
                .await?;
        let mut base_files: Vec<RangeBlock> = base.index.read_value(&archive).await?;
        base_files.retain(|file| {
            let next_range = ranges.get(ranges.partition_point(|range| range.end <= file.range.start));
            next_range.is_some_and(|range| range.start < file.range.end)
        });
        let timestamp = self.point.timestamp;
        let run_sorts = async |tasks: Vec<SortTask>| {
            let tasks = tasks.into_iter().map(JobTask::Sort).collect();
            progress.run_phase(host, "sorting the changes", &self.source, tasks).await
        };
        let sort = LogSort {
            timestamp,
            output_directory: self.temporary_directory.clone(),
            block_bytes: task_bytes / BLOCKS_PER_TASK,
        };
        let log_blocks = sort.sort_segments(segments, outer_range, &base_files, task_bytes, run_sorts).await?;

        let ranges = divide_ranges(ranges, &base_files, &log_blocks, task_bytes);
        let inputs = assign_blocks(&ranges, &base_files).into_iter().zip(assign_blocks(&ranges, &log_blocks));
        let create_merge = |(range, (base_files, log_blocks)): (KeyRange, _)| {
            let sink = sinks[&TableId::from_key(&range.start)].clone();
            MergeTask { range, timestamp, base_files, log_blocks, step_bytes: task_bytes, sink }
        };
        Ok(ranges.into_iter().zip(inputs).map(create_merge).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::Update;

    fn replay_changes(
        item: Option<Item>,
        records: Vec<ChangeRecord>,
        timestamp: Timestamp,
    ) -> Result<Option<Item>, Timestamp> {
        let mut item = ReplayedItem { item: Ok(item), has_skipped: false };
        records.iter().for_each(|record| item.apply_change(record, timestamp));
        item.item
    }

    #[test]
    fn test_updates_of_one_item_are_replayed_in_order_and_in_bounded_steps() {
        const RECORD_COUNT: u64 = 1_000;
        const STEP_BYTES: u64 = 2_000;
        let key = Key::from_parts(&[b"a"]);
        let build_item = |count| Item::from_json(&format!(r#"{{"pk":{{"S":"a"}},"n":{{"N":"{count}"}}}}"#)).unwrap();
        let update = Update::parse("ADD n :n", r#"{"pk":{"S":"a"}}"#, r#"{":n":{"N":"1"}}"#).unwrap();
        let mut objects = BTreeMap::new();
        let mut blocks = Vec::new();
        // Each block has every second record of 20, so the sequences of two blocks interleave.
        for first in (1..=RECORD_COUNT).rev().filter(|first| matches!(first % 20, 1 | 2)) {
            let mut content = Vec::new();
            for count in (first..first + 20).step_by(2) {
                let (kind, checksum) =
                    (WriteKind::Update(update.clone()), ChangeRecord::compute_checksum(&build_item(count)));
                let (sequence, key) = (Timestamp(count), key.clone());
                coppicedb_protocol::encode_into(
                    &ChangeRecord { sequence, timestamp: sequence, key, kind, checksum },
                    &mut content,
                );
            }
            let block = Block::new(&first.to_string(), 0, &content);
            objects.insert(first.to_string(), Bytes::from(content));
            blocks.push(LogBlock {
                content: RangeBlock { range: KeyRange::ALL, block },
                first_sequence: Timestamp(first),
            });
        }
        let mut replay = Replay::new(KeyRange::ALL, Timestamp(RECORD_COUNT), &[]);
        for (blocks, unread_sequence) in plan_steps(blocks, STEP_BYTES) {
            let log: Vec<_> = blocks.iter().map(|block| objects[&block.object_name].clone()).collect();
            assert!(log.iter().map(Bytes::len).sum::<usize>() < 2 * STEP_BYTES as usize);
            replay = replay.apply_log(&log, unread_sequence);
            assert!(replay.waiting_records.len() < 10);
        }
        assert_eq!(replay.into_items().unwrap(), [(key, build_item(RECORD_COUNT))]);
    }

    #[test]
    fn test_update_without_its_predecessor_fails_unless_it_is_superseded() {
        let update = Update::parse("SET n = n + n", r#"{"pk":{"S":"a"}}"#, "{}").unwrap();
        let records = [(2, WriteKind::Update(update)), (3, WriteKind::Delete)].map(|(time, kind)| {
            let key = Key::from_parts(&[b"a"]);
            ChangeRecord { sequence: Timestamp(time), timestamp: Timestamp(time), key, kind, checksum: 0 }
        });
        assert!(replay_changes(None, records.to_vec(), Timestamp(2)).is_err());
        assert!(matches!(replay_changes(None, records.to_vec(), Timestamp(3)), Ok(None)));
    }

    #[test]
    fn test_archived_removal_that_created_its_item_is_restored() {
        let item = Item::from_json(r#"{"pk":{"S":"a"}}"#).unwrap();
        let kind = WriteKind::Update(Update::parse("REMOVE equipped", &item.to_json(), "").unwrap());
        let (key, checksum) = (Key::from_parts(&[b"a"]), ChangeRecord::compute_checksum(&item));
        let record = ChangeRecord { sequence: Timestamp(1), timestamp: Timestamp(1), key, kind, checksum };
        assert_eq!(replay_changes(None, vec![record], Timestamp(1)).unwrap(), Some(item));
    }
}
