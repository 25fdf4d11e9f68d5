//! Fills a new table from an export of DynamoDB or from bare files, and applies incremental exports to it afterwards.

mod csv_rows;
mod decoder;
mod file_checksum;
pub(crate) mod incremental;
pub(crate) mod task;

use crate::cluster::requests::create_system_table;
use crate::cluster::state::{StoredState, open_state_table};
use crate::jobs::dynamodb_format::{DataFile, ExportKind, is_export_directory, read_export};
use crate::jobs::job::{JobKind, Progress};
use crate::jobs::loading::{NewTable, spread_table};
use crate::jobs::salvage::format_staging_table_name;
use crate::jobs::task::JobTask;
use crate::{Archive, ArchiveEntries, BackupError, Host, JobStatus, Location, ObjectInfo, Result};
use coppicedb_model::{KeySchema, TableId};
use coppicedb_protocol::TableSettings;
use serde::{Deserialize, Serialize};
use task::{ImportFileTask, Target};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The state with the hidden table of the latest import, and a checksum of its listing.
const FILES_STATE_NAME: &str = "import-files";

/// What the source of an import holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum ImportFormat {
    /// One full export with its manifests.
    #[default]
    Export,
    /// Files without a manifest. The extensions `gz` and `zst` mark compressed ones.
    Files {
        /// The only file to read. `None` selects all.
        file_name: Option<String>,
        /// `None` for files with one `{"Item": ...}` on each line.
        csv: Option<CsvOptions>,
    },
}

/// How CSV files are read.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CsvOptions {
    /// The byte between two fields.
    pub delimiter: u8,
    /// The names of the columns. `None` takes them from the first row of each file.
    pub header: Option<Vec<String>>,
}

/// Each file with its entry in the manifest, if there is one.
type SourceFiles = Vec<(ObjectInfo, Option<DataFile>)>;

/// Returns false for the files that a file manager or another writer leaves, such as `.DS_Store` and `_SUCCESS`.
fn is_data_file(name: &str) -> bool {
    name.split('/').all(is_export_directory) && !name.rsplit('/').next().unwrap_or_default().starts_with('_')
}

/// Returns the files of `source`, and the tags that let incremental exports follow.
async fn list_source_files(
    host: &impl Host,
    source: &Location,
    format: &ImportFormat,
) -> Result<(SourceFiles, TableSettings)> {
    let archive = host.open_archive(source)?;
    let ImportFormat::Files { file_name, .. } = format else {
        let export = read_export(&archive, ExportKind::Full, None).await?;
        let settings = TableSettings { tags: incremental::build_tags(&export.summary), ..TableSettings::default() };
        return Ok((export.files.into_iter().map(|(object, file)| (object, Some(file))).collect(), settings));
    };
    if let Some(name) = file_name {
        let object = ObjectInfo { name: name.clone(), size_bytes: archive.describe_object(name).await?.size_bytes };
        return Ok((vec![(object, None)], TableSettings::default()));
    }
    let ArchiveEntries { mut objects, skipped_names, .. } =
        archive.list_entries_after("", "", is_export_directory).await?;
    // An S3 key that ends with a slash stands for a directory.
    if let Some(name) = skipped_names.iter().find(|name| is_data_file(name) && !name.ends_with('/')) {
        return Err(BackupError::Permanent(format!(
            "cannot read {name:?} in {}: it is no regular file, its link has no target, or its name is not UTF-8 or \
             has `//` or a control character; rename or remove it",
            source.url
        )));
    }
    objects.retain(|object| is_data_file(&object.name));
    if let Some(object) = objects.iter().find(|object| object.name.split('/').any(|name| name == "_temporary")) {
        return Err(BackupError::Permanent(format!(
            "{:?} in {} is the output of a Spark or Hadoop job that has not finished; repeat that job, or remove \
             `_temporary`",
            object.name, source.url
        )));
    }
    if objects.is_empty() {
        return Err(BackupError::Permanent(format!("{} has no file to import", source.url)));
    }
    Ok((objects.into_iter().map(|object| (object, None)).collect(), TableSettings::default()))
}

/// Fails unless each run that fills `table_id` has `files` with the same names and sizes. The table keeps the items of an
/// interrupted run.
async fn check_files_unchanged(
    host: &impl Host,
    source: &Location,
    table_id: TableId,
    files: &SourceFiles,
) -> Result<()> {
    let checksums = files.iter().map(|(object, _)| xxh3_64_with_seed(object.name.as_bytes(), object.size_bytes));
    let value = Some((table_id, checksums.fold(0, u64::wrapping_add)));
    let state_table_id = open_state_table(host).await?;
    let mut state = StoredState::<Option<(TableId, u64)>>::load(host, state_table_id, FILES_STATE_NAME).await?;
    if state.value.is_none_or(|(stored_id, _)| stored_id != table_id) {
        state.value = value;
        state.save(host).await?;
    }
    let create_error = || BackupError::Permanent(format!("the files in {} have changed during the import", source.url));
    (state.value == value).then_some(()).ok_or_else(create_error)
}

pub(crate) async fn plan_import(
    host: &impl Host,
    source: Location,
    format: ImportFormat,
    name: String,
    key_schema: KeySchema,
    status: &mut JobStatus,
) -> Result<JobKind> {
    let (_, settings) = list_source_files(host, &source, &format).await?;
    status.diagnostics.warnings.extend(incremental::check_time_tag(&settings.tags));
    Ok(JobKind::Import { source, table: NewTable { name, key_schema, settings }, format })
}

/// Runs a task for each of `files`. `choose_target` gets the index of a file.
async fn import_files(
    host: &impl Host,
    source: &Location,
    files: SourceFiles,
    (table_id, key_schema): (TableId, &KeySchema),
    choose_target: impl Fn(usize) -> Target,
    progress: &Progress,
) -> Result<()> {
    let step_bytes = (progress.task_bytes as usize).min(host.get_config().object_bytes);
    let create_task = |(index, (object, manifest_entry))| {
        let (key_schema, target) = (key_schema.clone(), choose_target(index));
        JobTask::ImportFile(ImportFileTask { object, manifest_entry, table_id, key_schema, target, step_bytes })
    };
    let tasks = files.into_iter().enumerate().map(create_task).collect();
    let item_counts: Vec<u64> = progress.run_phase(host, "writing the items", source, tasks).await?;
    progress.record_item_count(item_counts.into_iter().sum());
    Ok(())
}

pub(crate) async fn import_table(
    host: &impl Host,
    job_id: u64,
    source: &Location,
    format: &ImportFormat,
    table: &NewTable,
    progress: &Progress,
) -> Result<()> {
    let (files, _) = list_source_files(host, source, format).await?;
    if *format != ImportFormat::Export {
        // It comes first, so that each map with the hidden table has it too.
        create_system_table(host, &format_staging_table_name(job_id)).await?;
    }
    let table_id = table.create_hidden(host, job_id).await?;
    check_files_unchanged(host, source, table_id, &files).await?;
    let size_bytes: u64 = files.iter().map(|(object, _)| object.size_bytes).sum();
    let part_count = (size_bytes as usize).div_ceil(host.get_config().object_bytes).max(1);
    spread_table(host, table_id, part_count).await;
    let csv = match format {
        ImportFormat::Export => None,
        ImportFormat::Files { csv, .. } => csv.clone(),
    };
    let choose_target = |_| Target::NewTable { csv: csv.clone() };
    import_files(host, source, files, (table_id, &table.key_schema), choose_target, progress).await
}
