//! Applies an incremental export of DynamoDB to the table that its full export has filled.
//!
//! Invariants: the table's tags name its source and a time up to which it has every change, and only an export that
//! starts at that time applies. No write of a job applies after that job has ended, although a paused node can still run
//! its task: each is in a transaction that checks a [`Fence`].

use super::import_files;
use super::task::Target;
use crate::cluster::requests::{
    SYSTEM_KEY_ATTRIBUTE, create_response_error, execute_call, fetch_table, try_change_table,
};
use crate::cluster::state::open_state_table;
use crate::format::block::divide_into_batches;
use crate::jobs::dynamodb_format::{Export, ExportKind, Summary, read_export};
use crate::jobs::job::{JobKind, Progress};
use crate::jobs::load_window::send_within_window;
use crate::{BackupError, Host, JobStatus, Location, Result};
use coppicedb_model::{
    Condition, ExpressionBinder, ExpressionNames, ExpressionValues, Item, Key, KeySchema, TableId, WriteAction,
    WriteKind, build_key,
};
use coppicedb_protocol::{
    CallIdentity, ClientRequest, ClientResponse, ItemWrite, ReturnedItems, TableChange, TableRecord, TransactionResult,
    WriteTransaction,
};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc, time::Duration};
use time::{OffsetDateTime, format_description::well_known::Rfc3339};

const SOURCE_TAG: &str = "coppice:import-source";
const TIME_TAG: &str = "coppice:import-time";
/// The end of the latest export whose job has started. Part of its changes can have applied.
const STARTED_TIME_TAG: &str = "coppice:import-started-time";
/// The version from which the controller knows [`TableChange::RequireTags`].
const REQUIRE_TAGS_FORMAT_VERSION: u32 = 10;
/// A transaction locks its fence, so this many can run at once.
const FENCE_COUNT: usize = 256;
const FENCES_PER_TASK: usize = 4;
const MAX_TRANSACTION_WRITE_COUNT: usize = 50;
const MAX_TRANSACTION_BYTES: u64 = 256 << 10;

/// Returns the tags of a table that has the state of the full export with `summary`.
pub(super) fn build_tags(summary: &Summary) -> BTreeMap<String, String> {
    let is_valid = |(source, time): &(String, String)| source.len() <= 256 && time.len() <= 256;
    let values = summary.table_id.clone().zip(summary.export_time.clone()).filter(is_valid);
    values.map(|(source, time)| [(SOURCE_TAG.into(), source), (TIME_TAG.into(), time)].into()).unwrap_or_default()
}

fn parse_time(text: Option<&String>) -> Result<OffsetDateTime, String> {
    let text = text.ok_or("the summary lacks exportFromTime or exportToTime")?;
    OffsetDateTime::parse(text, &Rfc3339).map_err(|_| format!("time={text:?} is not in RFC 3339"))
}

/// Returns a warning if `time`, from which the next export must start, is not a whole second.
fn explain_fractional_time(time: &String) -> Option<String> {
    (parse_time(Some(time)).ok()?.nanosecond() != 0).then(|| {
        format!(
            "an incremental export that follows must start at exactly {time}, but boto3 and the AWS CLI can drop that \
             fraction of a second; request it with an SDK that sends milliseconds, or else repeat the full export and \
             its import, with whole seconds in ExportTime and in each ExportToTime"
        )
    })
}

/// Returns a warning if common tools cannot request the export that follows a table with `tags`.
pub(super) fn check_time_tag(tags: &BTreeMap<String, String>) -> Option<String> {
    explain_fractional_time(tags.get(TIME_TAG)?)
}

/// Fails unless the export with `summary` takes a table with `tags` to the state of its end. Returns false if the table
/// has that state already.
fn check_continuity(tags: &BTreeMap<String, String>, summary: &Summary) -> Result<bool, String> {
    let Some((source, time)) = tags.get(SOURCE_TAG).zip(tags.get(TIME_TAG)) else {
        return Err(format!(
            "the table lacks the tags {SOURCE_TAG} and {TIME_TAG}, which the import of a full export sets"
        ));
    };
    if summary.table_id.as_ref() != Some(source) {
        return Err(format!("the export has tableId={:?}, and the table is from {source:?}", summary.table_id));
    }
    // An export has no record of an item that was both created and deleted in its period. So it fits only a table that
    // has no state from within that period.
    let end_time = parse_time(summary.export_to_time.as_ref())?;
    let [table_time, started_time] = [time, tags.get(STARTED_TIME_TAG).unwrap_or(time)];
    if started_time != table_time && end_time != parse_time(Some(started_time))? {
        return Err(format!(
            "an import has applied a part of the changes up to {started_time}; repeat that export first"
        ));
    }
    if end_time == parse_time(Some(table_time))? {
        return Ok(false);
    }
    if parse_time(summary.export_from_time.as_ref())? != parse_time(Some(table_time))? {
        let remedy = explain_fractional_time(table_time).unwrap_or("export again from that time".into());
        return Err(format!("the export does not start at {table_time}, so it can lack changes; {remedy}"));
    }
    Ok(true)
}

/// An export that is to be applied to a table.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct IncrementalImport {
    /// The directory above the export's, which also has the data files.
    parent: Location,
    export_id: String,
    table_name: String,
    table_id: TableId,
}

async fn read_next_export(
    host: &impl Host,
    parent: &Location,
    export_id: &str,
    name: &str,
) -> Result<(Arc<TableRecord>, Export)> {
    let mut export = read_export(&host.open_archive(parent)?, ExportKind::Incremental, Some(export_id)).await?;
    let is_usable = |table: &Arc<TableRecord>| !table.is_deleting && coppicedb_protocol::is_valid_table_name(name);
    let table = fetch_table(host, name).await?.filter(is_usable);
    let table = table.ok_or_else(|| BackupError::Permanent(format!("the table {name} does not exist")))?;
    if !check_continuity(&table.settings.tags, &export.summary).map_err(BackupError::Permanent)? {
        export.files.clear();
    }
    Ok((table, export))
}

pub(crate) async fn plan_incremental_import(
    host: &impl Host,
    source: Location,
    table_name: String,
    status: &mut JobStatus,
) -> Result<JobKind> {
    let (parent_url, export_id) = source.url.trim_end_matches('/').rsplit_once('/').unwrap_or_default();
    let (parent, export_id) = (Location { url: parent_url.into(), ..source.clone() }, String::from(export_id));
    let (table, export) = read_next_export(host, &parent, &export_id, &table_name).await?;
    status.diagnostics.warnings.extend(export.summary.export_to_time.as_ref().and_then(explain_fractional_time));
    Ok(JobKind::IncrementalImport(IncrementalImport { parent, export_id, table_name, table_id: table.id }))
}

fn create_write(key: Key, kind: WriteKind, condition: Option<Condition>) -> ItemWrite {
    ItemWrite { key, action: WriteAction { kind, condition }, returned_items: ReturnedItems::default() }
}

/// Items of the state table that hold the id of the last ended incremental import, which only rises.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Fence {
    state_table_id: TableId,
    job_id: u64,
    first_index: usize,
}

impl Fence {
    /// Returns a write of the item at `index` that applies only until the job has ended.
    fn build_write(self, index: usize, create_kind: impl FnOnce(&str) -> WriteKind) -> ItemWrite {
        let name = format!("import-fence-{}", (self.first_index + index) % FENCE_COUNT);
        let values = format!(r#"{{":id":{{"N":"{}"}}}}"#, self.job_id);
        let condition = Condition::parse("attribute_not_exists(ended_job_id) OR ended_job_id < :id", &values);
        let key = build_key(self.state_table_id, name.as_bytes(), &[]);
        create_write(key, create_kind(&name), Some(condition.expect("the text is valid")))
    }

    pub(super) async fn apply_changes(
        self,
        host: &impl Host,
        key_schema: &KeySchema,
        changes: Vec<(Key, Option<Item>)>,
    ) -> Result<()> {
        if changes.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(BackupError::Permanent("the export has two changes of one item".into()));
        }
        let min_bytes = MAX_TRANSACTION_BYTES.div_ceil(MAX_TRANSACTION_WRITE_COUNT as u64);
        let measure_change = |(_, item): &(Key, Option<Item>)| {
            item.as_ref().map_or(0, |item| item.as_bytes().len() as u64).max(min_bytes)
        };
        let batches = divide_into_batches(changes, MAX_TRANSACTION_BYTES, measure_change).into_iter().enumerate();
        let send_batch = async |(index, batch): (usize, Vec<_>)| {
            let size_bytes = batch.iter().map(measure_change).sum();
            let mut chunk = Some((batch, size_bytes));
            let commit_batch = async |batch| self.commit_batch(host, key_schema, index % FENCES_PER_TASK, batch).await;
            send_within_window(host, |_| chunk.take(), commit_batch).await
        };
        stream::iter(batches).map(send_batch).buffered(FENCES_PER_TASK).try_collect().await
    }

    /// A put is refused if its item has an invalid index key. An update can keep one from before the index existed, so each
    /// refused put is repeated as an update.
    async fn commit_batch(
        self,
        host: &impl Host,
        key_schema: &KeySchema,
        index: usize,
        changes: Vec<(Key, Option<Item>)>,
    ) -> Result<()> {
        let convert_change = |(key, item): &(Key, Option<Item>)| {
            create_write(key.clone(), item.clone().map_or(WriteKind::Delete, WriteKind::Put), None)
        };
        let check = self.build_write(index, |_| WriteKind::Check);
        let mut writes: Vec<_> = changes.iter().map(convert_change).chain([check]).collect();
        loop {
            let create_request = |call: CallIdentity| {
                let (ledger_key, writes, upload_duration) = (call.build_ledger_key(), writes.clone(), Duration::ZERO);
                ClientRequest::Transaction(WriteTransaction { ledger_key, digest: 0, call, writes, upload_duration })
            };
            let rejections = match execute_call(host, create_request).await? {
                ClientResponse::Transaction(TransactionResult::Committed(_)) => return Ok(()),
                ClientResponse::Transaction(TransactionResult::Canceled(rejections)) => rejections,
                _ => return Err(create_response_error()),
            };
            let rejection = rejections.into_iter().enumerate().find_map(|(index, rejection)| Some((index, rejection?)));
            let (write_index, rejection) = rejection.ok_or_else(create_response_error)?;
            let Some((key, Some(item))) = changes.get(write_index) else {
                return Err(BackupError::Permanent(format!("a change is refused: {}", rejection.failure)));
            };
            let key_attributes = key_schema.extract_key(item);
            let kind = match writes[write_index].action.kind {
                WriteKind::Put(_) => {
                    read_item(host, key).await?.and_then(|old| build_update(&key_attributes, &old, item))
                }
                _ => None,
            };
            writes[write_index].action.kind = kind.ok_or_else(|| {
                BackupError::Permanent(format!(
                    "the change of key={} is refused: {}; if an index refuses it, delete that index, repeat the import, and \
                     add the index after the last one",
                    key_attributes.to_json(),
                    rejection.failure
                ))
            })?;
        }
    }
}

async fn read_item(host: &impl Host, key: &Key) -> Result<Option<Item>> {
    match execute_call(host, |call| ClientRequest::Read([key.clone()].into(), call.try_number)).await? {
        ClientResponse::Items(items) => Ok(items.into_iter().next().flatten()),
        _ => Err(create_response_error()),
    }
}

/// Returns the update that turns `old_item` into `new_item`, unless it exceeds the limits of an expression. It is idempotent.
fn build_update(key_attributes: &Item, old_item: &Item, new_item: &Item) -> Option<WriteKind> {
    let set = new_item.iterate_attributes().filter(|&(name, value)| old_item.get_attribute(name) != Some(value));
    let removed = old_item.iterate_attributes().filter(|(name, _)| new_item.get_attribute(name).is_none());
    let attributes = set.map(|(name, value)| (name, Some(value))).chain(removed.map(|(name, _)| (name, None)));
    let attributes: Vec<_> = attributes
        .enumerate()
        .map(|(index, (name, value))| (format!("#{index}"), name, format!(":{index}"), value))
        .collect();
    let names = ExpressionNames::from_entries(attributes.iter().map(|(placeholder, name, ..)| (&**placeholder, *name)));
    let values = attributes.iter().filter_map(|(.., placeholder, value)| Some((&**placeholder, (*value)?)));
    let values = ExpressionValues::from_entries(values);
    let (mut assignments, mut removals) = (Vec::new(), Vec::new());
    for (name_placeholder, _, value_placeholder, value) in &attributes {
        match value {
            Some(_) => assignments.push(format!("{name_placeholder}={value_placeholder}")),
            None => removals.push(name_placeholder.clone()),
        }
    }
    let clauses = [("SET", assignments), ("REMOVE", removals)].into_iter().filter(|(_, actions)| !actions.is_empty());
    let text = Vec::from_iter(clauses.map(|(keyword, actions)| format!("{keyword} {}", actions.join(",")))).join(" ");
    let mut binder = ExpressionBinder::new(Some(&names), Some(&values));
    binder.bind_update((!text.is_empty()).then_some(&text), key_attributes).ok().map(WriteKind::Update)
}

/// Precedes the end of the job `job_id`, whether it has succeeded or failed. No task of it can write afterwards.
pub(crate) async fn close_fences(host: &impl Host, job_id: u64) -> Result<()> {
    let fence = Fence { state_table_id: open_state_table(host).await?, job_id, first_index: 0 };
    let close_fence = async |index| {
        let write = fence.build_write(index, |name| {
            let text = format!(r#"{{"{SYSTEM_KEY_ATTRIBUTE}":{{"S":"{name}"}},"ended_job_id":{{"N":"{job_id}"}}}}"#);
            WriteKind::Put(Item::from_json(&text).expect("the text is valid"))
        });
        match execute_call(host, |call| ClientRequest::Write(write.clone(), call)).await? {
            ClientResponse::Write(Ok(_)) => Ok(()),
            ClientResponse::Write(Err(rejection))
                if matches!(rejection.failure, coppicedb_model::WriteFailure::ConditionFailed) =>
            {
                Ok(())
            }
            _ => Err(create_response_error()),
        }
    };
    try_join_all((0..FENCE_COUNT).map(close_fence)).await.map(drop)
}

pub(crate) async fn apply_export(
    host: &impl Host,
    job_id: u64,
    import: &IncrementalImport,
    progress: &Progress,
) -> Result<()> {
    let &IncrementalImport { ref parent, ref export_id, ref table_name, table_id } = import;
    let (table, Export { summary, files }) = read_next_export(host, parent, export_id, table_name).await?;
    if table.id != table_id {
        return Err(BackupError::Permanent(format!("the table {table_name} was deleted during the import")));
    }
    let read_tag = |name: &str| (String::from(name), table.settings.tags.get(name).cloned());
    let mut expected_tags = BTreeMap::from([SOURCE_TAG, TIME_TAG, STARTED_TIME_TAG].map(read_tag));
    // A deposed coordinator can get here after later imports, whose times it must not set back.
    let mut set_tag = async |name: &str| {
        let time = summary.export_to_time.clone().unwrap_or_default();
        let mut changes = vec![TableChange::AddTags([(name.into(), time.clone())].into())];
        if host.is_format_version_active(REQUIRE_TAGS_FORMAT_VERSION) {
            changes.push(TableChange::RequireTags(table_id, expected_tags.clone()));
        }
        expected_tags.insert(name.into(), Some(time));
        let create_error = || BackupError::Transient(format!("the table {table_name} or its import tags have changed"));
        try_change_table(host, table_name, changes).await?.then_some(()).ok_or_else(create_error)
    };
    set_tag(STARTED_TIME_TAG).await?;
    let state_table_id = open_state_table(host).await?;
    let choose_target =
        |index| Target::ExistingTable(Fence { state_table_id, job_id, first_index: index * FENCES_PER_TASK });
    let files = files.into_iter().map(|(object, file)| (object, Some(file))).collect();
    import_files(host, parent, files, (table_id, &table.key_schema), choose_target, progress).await?;
    set_tag(TIME_TAG).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_time_with_a_fraction_gets_a_warning_and_its_truncation_stays_refused() {
        for (time, has_fraction) in [("2027-01-08T12:28:34.028Z", true), ("2027-01-08T12:28:35.000Z", false)] {
            let tags = BTreeMap::from([(SOURCE_TAG.into(), "t".into()), (TIME_TAG.into(), time.into())]);
            assert_eq!(check_time_tag(&tags).is_some(), has_fraction, "time={time}");
            let summary = r#"{"tableId":"t","itemCount":1,"outputFormat":"DYNAMODB_JSON",
                "exportFromTime":"2027-01-08T12:28:34.000Z","exportToTime":"2027-01-08T13:00:00.000Z"}"#;
            let error = check_continuity(&tags, &serde_json::from_str(summary).unwrap()).unwrap_err();
            assert!(error.contains("does not start at") && error.contains("boto3") == has_fraction, "error={error}");
        }
    }
}
