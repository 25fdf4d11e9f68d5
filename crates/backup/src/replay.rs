//! Computes the items of a point in time from an archive. Tasks first sort the log by key, and then merge each key
//! range of it with the base.
//!
//! An item starts as its base page has it. Its changes are then applied in sequence order, if they follow the page and
//! their commit timestamp is not above the point's. A change that follows a skipped one held the item together with it,
//! so the two commute.

use crate::block::{Block, RangeBlock, divide_into_batches, read_blocks};
use crate::dynamodb_format::{DataFile, write_data_file};
use crate::job::Progress;
use crate::loading::load_items;
use crate::manifest::{Manifest, Point};
use crate::task::Task;
use crate::{Archive, BackupError, Host, Location, Result};
use bytes::Bytes;
use coppicedb_model::{Change, Item, Key, KeyRange, TableId, WriteAction, WriteKind};
use coppicedb_protocol::{BasePage, ChangeRecord, Timestamp, encode_into, get_encoded_bytes, iterate_stored};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct SortTask {
    segments: Vec<Block>,
    output_directory: String,
}

/// Returns the content of the object `name`, and its blocks.
fn sort_records(segments: &[Bytes], name: &str, block_bytes: usize) -> (Vec<u8>, Vec<RangeBlock>) {
    let mut records: Vec<ChangeRecord> = segments.iter().flat_map(|segment| iterate_stored(segment)).collect();
    records.sort_unstable_by(|left, right| left.key.cmp(&right.key));
    let mut content = Vec::new();
    let mut blocks = Vec::new();
    for batch in divide_into_batches(records, block_bytes as u64, |record| get_encoded_bytes(record) as u64) {
        let offset = content.len();
        batch.iter().for_each(|record| encode_into(record, &mut content));
        let end = coppicedb_model::get_next_key(&batch[batch.len() - 1].key);
        let range = KeyRange { start: batch[0].key.clone(), end };
        blocks.push(RangeBlock { range, block: Block::new(name, offset, &content[offset..]) });
    }
    (content, blocks)
}

impl SortTask {
    pub async fn sort_segments(self, host: &impl Host, archive: &impl Archive) -> Result<Vec<RangeBlock>> {
        let segments = read_blocks(archive, &self.segments).await?;
        let name = format!("{}/{:016x}", self.output_directory, host.generate_id());
        let object_name = name.clone();
        let block_bytes = host.get_config().get_chunk_bytes();
        let (content, blocks) = host.run_blocking(move || sort_records(&segments, &object_name, block_bytes)).await;
        archive.put_object(&name, content.into()).await?;
        Ok(blocks)
    }
}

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
    base_files: Vec<Block>,
    log_blocks: Vec<Block>,
    sink: Sink,
}

/// Returns the item after `records`, which are one key's changes since its page, in sequence order.
fn replay_changes(mut item: Option<Item>, records: Vec<ChangeRecord>, timestamp: Timestamp) -> Result<Option<Item>> {
    let mut has_skipped = false;
    for record in records {
        if record.timestamp > timestamp {
            has_skipped = true;
            continue;
        }
        let is_checked = !has_skipped && matches!(record.kind, WriteKind::Update(_));
        item = match (WriteAction { kind: record.kind, condition: None }).evaluate(item.as_ref()) {
            Ok(Change::Put(item)) if !is_checked || ChangeRecord::compute_checksum(&item) == record.checksum => {
                Some(item)
            }
            Ok(Change::Delete | Change::Keep) => None,
            _ => {
                let message =
                    format!("the archived change with sequence={} does not give its result", record.sequence.0);
                return Err(BackupError::Permanent(message));
            }
        };
    }
    Ok(item)
}

fn merge_items(range: &KeyRange, timestamp: Timestamp, files: &[Bytes], log: &[Bytes]) -> Result<Vec<(Key, Item)>> {
    let mut items = BTreeMap::new();
    let mut page_sequences = BTreeMap::new();
    for page in files.iter().flat_map(|file| iterate_stored::<BasePage>(file)) {
        page_sequences.insert(page.range.start, page.sequence);
        items.extend(page.items.into_iter().filter(|(key, _)| range.contains(key)));
    }
    let mut changes: BTreeMap<Key, Vec<ChangeRecord>> = BTreeMap::new();
    for record in log.iter().flat_map(|block| iterate_stored::<ChangeRecord>(block)) {
        let page = page_sequences.range::<Key, _>(..=&record.key).next_back();
        if range.contains(&record.key) && page.is_none_or(|(_, sequence)| record.sequence > *sequence) {
            changes.entry(record.key.clone()).or_default().push(record);
        }
    }
    for (key, mut records) in changes {
        records.sort_unstable_by_key(|record| record.sequence);
        if let Some(item) = replay_changes(items.remove(&key), records, timestamp)? {
            items.insert(key, item);
        }
    }
    Ok(items.into_iter().collect())
}

impl MergeTask {
    pub fn get_table_id(&self) -> TableId {
        TableId::from_key(&self.range.start)
    }

    /// Returns the file, if the sink is an export.
    pub async fn merge_range(self, host: &impl Host, archive: &impl Archive) -> Result<Option<DataFile>> {
        let Self { range, timestamp, base_files, log_blocks, sink } = self;
        let files = read_blocks(archive, &base_files).await?;
        let log = read_blocks(archive, &log_blocks).await?;
        let items = host.run_blocking(move || merge_items(&range, timestamp, &files, &log)).await?;
        match sink {
            Sink::Table(table_id) => {
                let prefix = table_id.0.to_be_bytes();
                let move_item = |(key, item): (Key, Item)| (Key::from_parts(&[&prefix, &key[prefix.len()..]]), item);
                load_items(host, items.into_iter().map(move_item)).await.map(|()| None)
            }
            Sink::Export { destination, directory } => {
                write_data_file(host, &destination, &directory, items).await.map(Some)
            }
        }
    }
}

/// Divides each table of `sinks` into ranges with about `task_bytes` of `blocks`, whose flags mark the base files. Both
/// tasks read a file that a bound divides, so a range takes up to twice that size to end before one.
fn divide_tables(
    sinks: &BTreeMap<TableId, Sink>,
    mut blocks: Vec<(&RangeBlock, bool)>,
    task_bytes: u64,
) -> Vec<KeyRange> {
    blocks.sort_unstable_by_key(|(block, _)| &block.range.start);
    let mut bounds: Vec<Key> = Vec::new();
    let mut size_bytes = 0;
    for (RangeBlock { range, block }, is_base_file) in blocks {
        if size_bytes >= if is_base_file { task_bytes } else { 2 * task_bytes } {
            bounds.push(range.start.clone());
            size_bytes = 0;
        }
        size_bytes += block.size_bytes;
    }
    bounds.extend(sinks.keys().map(|table_id| table_id.get_range()).flat_map(|range| [range.start, range.end]));
    bounds.sort_unstable();
    bounds.dedup();
    let ranges = bounds.windows(2).map(|pair| KeyRange { start: pair[0].clone(), end: pair[1].clone() });
    let is_selected = |range: &KeyRange| {
        let table_id = TableId::from_key(&range.start);
        sinks.contains_key(&table_id) && table_id.get_range().contains(&range.start)
    };
    ranges.filter(is_selected).collect()
}

/// A point of an archive.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ArchivedPoint {
    pub source: Location,
    pub manifest_name: String,
    pub point: Point,
    /// The directory of the sorted log.
    pub temporary_directory: String,
}

impl ArchivedPoint {
    /// Returns the base's files, and the segments since the base's start.
    async fn list_blocks(&self, archive: &impl Archive) -> Result<(Vec<RangeBlock>, Vec<Block>)> {
        let mut manifest = Manifest::read_object(archive, &self.manifest_name).await?;
        let base = manifest.base.take().expect("a manifest with a point has a base");
        let mut segments = std::mem::take(&mut manifest.segments);
        while let Some(name) = manifest.previous_name.filter(|_| manifest.number > base.first_manifest_number) {
            manifest = Manifest::read_object(archive, &name).await?;
            segments.append(&mut manifest.segments);
        }
        Ok((base.index.read_value(archive).await?, segments))
    }

    /// Sorts the log, and returns the tasks that send each table's items to its sink.
    pub async fn plan_merges(
        &self,
        host: &impl Host,
        sinks: &BTreeMap<TableId, Sink>,
        progress: &Progress,
    ) -> Result<Vec<MergeTask>> {
        let task_bytes = host.get_config().get_task_bytes();
        let (base_files, segments) = self.list_blocks(&host.open_archive(&self.source)?).await?;
        let batches = divide_into_batches(segments, task_bytes, |segment| segment.size_bytes);
        let create_sort =
            |segments| Task::Sort(SortTask { segments, output_directory: self.temporary_directory.clone() });
        let sorts = batches.into_iter().map(create_sort).collect();
        let runs: Vec<Vec<RangeBlock>> = progress.run_phase(host, "sorting the changes", &self.source, sorts).await?;

        let blocks =
            base_files.iter().map(|file| (file, true)).chain(runs.iter().flatten().map(|block| (block, false)));
        let create_merge = |range: KeyRange| {
            let sink = sinks[&TableId::from_key(&range.start)].clone();
            MergeTask { range, timestamp: self.point.timestamp, base_files: Vec::new(), log_blocks: Vec::new(), sink }
        };
        let ranges = divide_tables(sinks, blocks.clone().collect(), task_bytes);
        let mut tasks: Vec<MergeTask> = ranges.into_iter().map(create_merge).collect();
        for (RangeBlock { range, block }, is_base_file) in blocks {
            let first_index = tasks.partition_point(|task| task.range.end <= range.start);
            for task in tasks[first_index..].iter_mut().take_while(|task| task.range.start < range.end) {
                let task_blocks = if is_base_file { &mut task.base_files } else { &mut task.log_blocks };
                task_blocks.push(block.clone());
            }
        }
        Ok(tasks)
    }
}
