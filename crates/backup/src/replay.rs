//! Computes the items of a point in time from an archive. Tasks first sort the log by key, and then merge each key
//! range of it with the base.
//!
//! An item starts as its base page has it. Its changes are then applied in sequence order, if they follow the page and
//! their commit timestamp is not above the point's. A change that follows a skipped one held the item together with it,
//! so the two commute.

use crate::block::{Block, RangeBlock, read_blocks};
use crate::dynamodb_format::{DataFile, write_data_file};
use crate::job::Progress;
use crate::loading::load_items;
use crate::manifest::{Point, read_manifest_chain};
use crate::parts::{assign_blocks, divide_ranges};
use crate::sorting::{LogSort, SortTask, is_superseding};
use crate::task::Task;
use crate::{Archive, BackupError, Host, Location, Result};
use bytes::Bytes;
use coppicedb_model::{Change, Item, Key, KeyRange, TableId, WriteKind};
use coppicedb_protocol::{BasePage, ChangeRecord, Timestamp, iterate_stored};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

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
    // The sort drops superseded changes only within each run, so those that remain can have gaps.
    let first_index = records.iter().rposition(|record| is_superseding(record, timestamp)).unwrap_or(0);
    let mut has_skipped = false;
    for record in records.into_iter().skip(first_index) {
        if record.timestamp > timestamp {
            has_skipped = true;
            continue;
        }
        let is_checked = !has_skipped && matches!(record.kind, WriteKind::Update(_));
        item = match record.kind.apply(item.as_ref()) {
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
    /// Sorts the log, and returns the tasks that send each table's items to its sink.
    pub async fn plan_merges(
        &self,
        host: &impl Host,
        sinks: &BTreeMap<TableId, Sink>,
        progress: &Progress,
    ) -> Result<Vec<MergeTask>> {
        let task_bytes = host.get_config().get_task_bytes();
        let archive = host.open_archive(&self.source)?;
        let (base, segments) = read_manifest_chain(&archive, &self.manifest_name).await?;
        let base_files: Vec<RangeBlock> = base.index.read_value(&archive).await?;
        let timestamp = self.point.timestamp;
        let run_sorts = async |tasks: Vec<SortTask>| {
            let tasks = tasks.into_iter().map(Task::Sort).collect();
            progress.run_phase(host, "sorting the changes", &self.source, tasks).await
        };
        let sort = LogSort { timestamp, output_directory: self.temporary_directory.clone() };
        let log_blocks = sort.sort_segments(segments, &base_files, task_bytes, run_sorts).await?;

        let table_ranges: Vec<_> = sinks.keys().map(|table_id| table_id.get_range()).collect();
        let ranges = divide_ranges(&table_ranges, &base_files, &log_blocks, task_bytes);
        let inputs = assign_blocks(&ranges, &base_files).into_iter().zip(assign_blocks(&ranges, &log_blocks));
        let create_merge = |(range, (base_files, log_blocks)): (KeyRange, _)| {
            let sink = sinks[&TableId::from_key(&range.start)].clone();
            MergeTask { range, timestamp, base_files, log_blocks, sink }
        };
        Ok(ranges.into_iter().zip(inputs).map(create_merge).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::Update;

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
