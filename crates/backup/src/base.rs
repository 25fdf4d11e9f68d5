//! Scans all tables into base files while they change. No snapshot is held: each page has the sequence at which it
//! was read, and a restore applies only the later changes to it.

use crate::block::{Block, RangeBlock};
use crate::cluster::{call_archive, call_group, create_response_error, list_data_groups};
use crate::loading::parse_job_id;
use crate::manifest::{Base, ObjectNames};
use crate::task::{Task, retry_task};
use crate::tokens::ScanTokensTask;
use crate::{Archive, Host, Location, Result};
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, BasePage, ClusterMap, GroupId, GroupRequest, GroupResponse, InspectionRequest,
    TableRecord, Timestamp, encode, encode_into,
};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{sync::Arc, time::Duration};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct ScanTask {
    names: ObjectNames,
    epoch: TableId,
    range: KeyRange,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ScanResult {
    /// Each is a sequence of encoded [`BasePage`]s.
    files: Vec<RangeBlock>,
    last_sequence: Timestamp,
    deleted_table_id: Option<TableId>,
}

impl ScanTask {
    pub async fn scan_range(self, host: &impl Host, archive: &impl Archive) -> Result<ScanResult> {
        let Self { names, epoch, mut range } = self;
        names.check_marker(archive).await?;
        let bytes_per_second = host.get_map().settings.migration_rate as f64;
        let mut result = ScanResult::default();
        let mut content = Vec::new();
        let mut file_start = range.start.clone();
        while !range.is_empty() {
            let request = ArchiveRequest::ReadPage { epoch, range: range.clone() };
            let page: BasePage = match call_archive(host, None, request).await? {
                Some(ArchiveResponse::Page(page)) => page,
                Some(_) => return Err(create_response_error()),
                None => return Ok(ScanResult { deleted_table_id: Some(TableId::from_key(&range.start)), ..result }),
            };
            range.start = page.range.end.clone();
            result.last_sequence = result.last_sequence.max(page.sequence);
            let page_offset = content.len();
            encode_into(&page, &mut content);
            host.sleep(Duration::from_secs_f64((content.len() - page_offset) as f64 / bytes_per_second)).await;
            if content.len() >= host.get_config().object_bytes || range.is_empty() {
                let name = names.generate_data_name(host, "base");
                let block = Block::write_object(archive, &name, std::mem::take(&mut content).into()).await?;
                let start = std::mem::replace(&mut file_start, range.start.clone());
                result.files.push(RangeBlock { range: KeyRange { start, end: range.start.clone() }, block });
            }
        }
        Ok(result)
    }
}

/// Returns the first key of each run of adjacent leaves of `group_id`, cut at about the size of a task.
async fn list_range_starts(host: &impl Host, group_id: GroupId) -> Result<Vec<(Key, GroupId)>> {
    let request = InspectionRequest { table_id: None, includes_forwarders: false, includes_hot_keys: false };
    let response = call_group(host, Some(group_id), GroupRequest::Inspect(request)).await?;
    let Some(GroupResponse::Inspection(inspection)) = response else { return Err(create_response_error()) };
    let mut starts = Vec::new();
    let mut previous_end = None;
    let mut size_bytes = 0;
    for leaf in inspection.partitions {
        let is_adjacent = previous_end.replace(leaf.range.end).is_some_and(|end| end == leaf.range.start);
        if !is_adjacent || size_bytes >= host.get_config().get_task_bytes() {
            starts.push((leaf.range.start, group_id));
            size_bytes = 0;
        }
        size_bytes += leaf.size_bytes;
    }
    Ok(starts)
}

/// Returns ranges that cover `table_ids` exactly, by the group that probably owns them.
async fn plan_ranges(
    host: &impl Host,
    map: &ClusterMap,
    table_ids: &BTreeSet<TableId>,
) -> Result<BTreeMap<GroupId, Vec<KeyRange>>> {
    let starts = try_join_all(list_data_groups(map).into_iter().map(|id| list_range_starts(host, id))).await?;
    let mut starts: BTreeMap<Key, GroupId> = starts.into_iter().flatten().collect();
    let mut ranges: BTreeMap<GroupId, Vec<KeyRange>> = BTreeMap::new();
    for table_id in table_ids {
        let KeyRange { start, mut end } = table_id.get_range();
        starts.entry(start.clone()).or_insert(map.tables[table_id].root_group_id);
        for (start, group_id) in starts.range(start..end.clone()).rev() {
            let range = KeyRange { start: start.clone(), end: std::mem::replace(&mut end, start.clone()) };
            ranges.entry(*group_id).or_default().push(range);
        }
    }
    Ok(ranges)
}

/// Returns the users' tables, and those that a job is loading for them.
fn iterate_scanned_tables(map: &ClusterMap) -> impl Iterator<Item = &Arc<TableRecord>> {
    let hidden_tables = map.tables.values().filter(|table| parse_job_id(table).is_some() && !table.is_deleting);
    map.iterate_user_tables().chain(hidden_tables)
}

/// Scans the tables of `map`, and returns their base with the segments of the tokens. The manifest of `names` must not
/// have been started.
pub(crate) async fn scan_base(
    host: &impl Host,
    location: Location,
    names: ObjectNames,
    epoch: TableId,
    map: Arc<ClusterMap>,
    started_unix_seconds: u64,
) -> Result<(Base, Vec<Block>)> {
    let scan_tokens = async |group_id| {
        let task = Task::ScanTokens(ScanTokensTask { names: names.clone(), epoch, group_id });
        retry_task::<Vec<Block>>(host, &location, group_id, &task).await
    };
    let token_segments = try_join_all(list_data_groups(&map).into_iter().map(scan_tokens)).await?.concat();
    let mut table_ids = iterate_scanned_tables(&map).map(|table| table.id).collect();
    let scan_group = async |(group_id, ranges): (GroupId, Vec<KeyRange>)| {
        let mut results: Vec<ScanResult> = Vec::new();
        for range in ranges {
            let task = Task::Scan(ScanTask { names: names.clone(), epoch, range });
            results.push(retry_task(host, &location, group_id, &task).await?);
        }
        Ok(results)
    };
    let results = try_join_all(plan_ranges(host, &map, &table_ids).await?.into_iter().map(scan_group)).await?;
    let mut files = Vec::new();
    let mut last_sequence = Timestamp::default();
    for result in results.into_iter().flatten() {
        files.extend(result.files);
        last_sequence = last_sequence.max(result.last_sequence);
        if let Some(table_id) = result.deleted_table_id {
            table_ids.remove(&table_id);
        }
    }
    let index_name = names.generate_data_name(host, "index");
    let base = Base {
        index: Block::write_object(&host.open_archive(&location)?, &index_name, encode(&files)).await?,
        first_manifest_number: names.manifest_number,
        started_unix_seconds,
        last_sequence,
        size_bytes: files.iter().map(|file| file.block.size_bytes).sum(),
        table_ids,
        next_table_id: map.next_table_id,
    };
    Ok((base, token_segments))
}
