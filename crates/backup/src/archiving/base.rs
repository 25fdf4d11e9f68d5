//! Scans all tables into base files while they change. No snapshot is held: each page has the sequence at which it
//! was read, and a restore applies only the later changes to it.

use crate::archiving::scan_progress::{ScanProgress, ScanState, ScanStep};
use crate::archiving::task::ArchivingTask;
use crate::archiving::token_scan::ScanTokensTask;
use crate::cluster::requests::{
    call_archive, call_group, create_response_error, list_data_groups, read_timestamp, wait_for_map,
};
use crate::cluster::task::retry_task;
use crate::format::block::{Block, RangeBlock};
use crate::format::manifest::{Base, ObjectNames};
use crate::{Archive, Host, Location, Result};
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, BasePage, ClusterMap, GroupId, GroupRequest, GroupResponse, InspectionRequest,
    TableRecord, Timestamp, encode, encode_into,
};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, rc::Rc, sync::Arc, time::Duration};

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
    /// Scans the start of the range for about one round interval, since only the results of ended tasks are stored.
    pub async fn scan_range(self, host: &impl Host, archive: &impl Archive) -> Result<ScanResult> {
        let Self { names, epoch, mut range } = self;
        names.check_marker(archive).await?;
        let bytes_per_second = host.get_map().settings.migration_rate as f64;
        let mut result = ScanResult::default();
        let mut content = Vec::new();
        let mut file_start = range.start.clone();
        let deadline = host.read_monotonic_clock() + host.get_config().round_interval;
        let mut is_finished = false;
        while !is_finished {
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
            is_finished = range.is_empty() || host.read_monotonic_clock() >= deadline;
            if content.len() >= host.get_config().object_bytes || is_finished {
                let name = names.generate_data_name(host, "base");
                let block = names.write_block(archive, &name, std::mem::take(&mut content).into()).await?;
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
    let hidden_tables = map.tables.values().filter(|table| table.get_job_id().is_some() && !table.is_deleting);
    map.iterate_user_tables().chain(hidden_tables)
}

/// Returns the parts of `range` that are outside `scanned`, which has the end of each of some disjoint ranges by its start.
fn subtract_ranges(mut range: KeyRange, scanned: &BTreeMap<Key, Key>) -> Vec<KeyRange> {
    let first_start = scanned.range::<Key, _>(..=&range.start).next_back().map_or(&range.start, |(start, _)| start);
    let mut parts = Vec::new();
    for (start, end) in scanned.range(first_start.clone()..range.end.clone()) {
        parts.push(KeyRange { start: range.start.clone(), end: start.clone() });
        range.start = range.start.max(end.clone());
    }
    parts.into_iter().chain([range]).filter(|part| part.start < part.end).collect()
}

/// Runs the tasks of `scan` that its stored steps lack, and returns its base with the segments of the tokens. The manifest
/// of `names` must not have been started before the scan. `progress` must be empty, and receives all steps.
pub(crate) async fn scan_base(
    host: &impl Host,
    location: Location,
    names: ObjectNames,
    epoch: TableId,
    scan: ScanState,
    progress: Rc<RefCell<ScanProgress>>,
) -> Result<(Base, Vec<Block>)> {
    let archive = host.open_archive(&location)?;
    let stored_steps = scan.read_steps(&archive).await?;
    let map = wait_for_map(host, |map| map.next_table_id >= scan.next_table_id).await?;
    let mut group_ids: BTreeSet<_> = list_data_groups(&map).into_iter().collect();
    let mut scanned = BTreeMap::new();
    for step in &stored_steps {
        match step {
            ScanStep::Tokens(group_id, _) => _ = group_ids.remove(group_id),
            ScanStep::Range(range, _) => _ = scanned.insert(range.start.clone(), range.end.clone()),
        }
    }
    progress.borrow_mut().steps = stored_steps;
    let report_error = |message| progress.borrow_mut().error = Some(message);
    let scan_tokens = async |group_id| -> Result<()> {
        let task = ArchivingTask::ScanTokens(ScanTokensTask { names: names.clone(), epoch, group_id });
        let segments = retry_task(host, &location, group_id, &task, report_error).await?;
        progress.borrow_mut().add_step(ScanStep::Tokens(group_id, segments));
        Ok(())
    };
    try_join_all(group_ids.into_iter().map(scan_tokens)).await?;
    let mut table_ids =
        iterate_scanned_tables(&map).map(|table| table.id).filter(|&id| id < scan.next_table_id).collect();
    let scan_group = async |(group_id, ranges): (GroupId, Vec<KeyRange>)| -> Result<()> {
        for mut range in ranges.into_iter().flat_map(|range| subtract_ranges(range, &scanned)) {
            while !range.is_empty() {
                let task = ArchivingTask::Scan(ScanTask { names: names.clone(), epoch, range: range.clone() });
                let result: ScanResult = retry_task(host, &location, group_id, &task, report_error).await?;
                let last_file = result.files.last().filter(|_| result.deleted_table_id.is_none());
                let end = last_file.map_or(&range.end, |file| &file.range.end).clone();
                let start = std::mem::replace(&mut range.start, end.clone());
                progress.borrow_mut().add_step(ScanStep::Range(KeyRange { start, end }, result));
            }
        }
        Ok(())
    };
    try_join_all(plan_ranges(host, &map, &table_ids).await?.into_iter().map(scan_group)).await?;
    let (mut files, mut token_segments) = (Vec::new(), Vec::new());
    // The base lacks the tables that were deleted up to now, so the earlier points stay with the previous base.
    let mut last_sequence = read_timestamp(host).await?;
    for step in &progress.borrow().steps {
        match step {
            ScanStep::Tokens(_, segments) => token_segments.extend_from_slice(segments),
            ScanStep::Range(_, result) => {
                files.extend_from_slice(&result.files);
                last_sequence = last_sequence.max(result.last_sequence);
                if let Some(table_id) = result.deleted_table_id {
                    table_ids.remove(&table_id);
                }
            }
        }
    }
    // A bucket's lifecycle rule deletes objects by age, so the marker must be no older than the base.
    names.check_marker(&archive).await?;
    names.write_marker(&archive).await?;
    let base = Base {
        index: names.write_block(&archive, &names.generate_data_name(host, "index"), encode(&files)).await?,
        first_manifest_number: scan.first_manifest_number,
        started_unix_seconds: scan.started_unix_seconds,
        last_sequence,
        size_bytes: files.iter().map(|file| file.block.size_bytes).sum(),
        table_ids,
        next_table_id: scan.next_table_id,
    };
    Ok((base, token_segments))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_only_the_unscanned_parts_of_a_range_remain() {
        let build_key = |byte: u8| Key::copy_from_slice(&[byte]);
        let scanned = [(1, 3), (5, 6), (6, 7), (9, 12)].map(|(start, end)| (build_key(start), build_key(end))).into();
        for (start, end, expected) in [
            (0, 13, vec![(0, 1), (3, 5), (7, 9), (12, 13)]),
            (2, 10, vec![(3, 5), (7, 9)]),
            (5, 7, vec![]),
            (4, 5, vec![(4, 5)]),
        ] {
            let parts = subtract_ranges(KeyRange { start: build_key(start), end: build_key(end) }, &scanned);
            assert_eq!(Vec::from_iter(parts.iter().map(|part| (part.start[0], part.end[0]))), expected);
        }
    }
}
