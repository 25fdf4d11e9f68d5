//! The coordinator of a restore, an import, an export or a salvage. A cluster runs one job of each [`JobSlot`] at a time,
//! and the next coordinator starts an interrupted one again.
//!
//! Invariant: a restored token exists only if the job's tables will be published, and they are published only once every token
//! is loaded or has expired. A repeated transaction needs both the names and the token.

use crate::archiving::backup_state::load_backup;
use crate::archiving::unlogged_tables::fetch_unlogged_table_ids;
use crate::cluster::requests::list_data_groups;
use crate::cluster::state::StoredState;
use crate::cluster::task::run_tasks;
use crate::format::manifest::Manifest;
use crate::jobs::cleanup::{finish_first_deletion, schedule_cleanup};
use crate::jobs::dynamodb_format::{DataFile, write_manifests};
use crate::jobs::import::incremental::{IncrementalImport, apply_export, close_fences};
use crate::jobs::import::{ImportFormat, import_table};
use crate::jobs::indexes::{wait_for_indexes, wait_until_indexes_fit};
use crate::jobs::lease::RENEWAL_INTERVAL;
use crate::jobs::loading::{
    NewTable, delete_abandoned_tables, publish_tables, reserve_names, run_until_disk_is_full, spread_tables,
};
use crate::jobs::owners::{JobOwners, claim_temporary_directory};
use crate::jobs::replay::{ArchivedPoint, MergeTask, Sink};
use crate::jobs::salvage::{StagedSalvage, wait_for_renewal};
use crate::jobs::scope::RestoreScope;
use crate::jobs::task::JobTask;
use crate::jobs::task_memory::fetch_task_bytes;
use crate::{BackupError, Host, JobStatus, Location, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{INDEX_WARM_THROUGHPUT_FORMAT_VERSION, TOKEN_LIFETIME};
use futures_util::future::{Either, OptionFuture, select};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::{BTreeMap, BTreeSet};
use std::{cell::RefCell, pin::pin, time::Duration};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);
const TOKEN_RETRY_INTERVAL: Duration = Duration::from_secs(5);
/// A job fails once this many runs have ended with a transient error, and have taken [`MIN_FAILURE_DURATION`] together.
const MAX_FAILURE_COUNT: u32 = 5;
const MIN_FAILURE_DURATION: Duration = Duration::from_secs(300);
const RUN_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RETRY_PHASE_PREFIX: &str = "starting again, after: ";

/// An export creates no table, so it has a state of its own and never keeps a restore waiting.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobSlot {
    /// Restores, imports and salvages, and an export that an earlier release has started.
    Load,
    Export,
}

impl JobSlot {
    pub fn get_state_name(self) -> &'static str {
        match self {
            Self::Load => "job",
            Self::Export => "export",
        }
    }

    pub fn get_cleanup_state_name(self) -> &'static str {
        match self {
            Self::Load => "job-cleanup",
            Self::Export => "export-cleanup",
        }
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum JobKind {
    Restore {
        point: ArchivedPoint,
        table_suffix: String,
        /// The archived tables whose time to live is not restored.
        #[serde(default)]
        unexpiring_table_ids: BTreeSet<TableId>,
        #[serde(default)]
        scope: RestoreScope,
    },
    Import {
        source: Location,
        table: NewTable,
        #[serde(default)]
        format: ImportFormat,
    },
    IncrementalImport(IncrementalImport),
    Export {
        point: ArchivedPoint,
        table_id: TableId,
        destination: Location,
        directory: String,
    },
    Salvage(StagedSalvage),
}

/// The replicated state of the latest job.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Job {
    /// `None` once the job has ended.
    pub kind: Option<JobKind>,
    pub status: JobStatus,
    /// Every task has succeeded.
    pub is_filled: bool,
    /// The names of the tables are reserved, so the job ends only with their publication.
    #[serde(default)]
    pub is_committed: bool,
    /// The planned input of a task, or 0 before the first run. Every run uses it, and so writes the same files.
    #[serde(default)]
    pub task_bytes: u64,
    pub failure_count: u32,
    #[serde(default)]
    pub failure_duration: Duration,
    #[serde(default)]
    pub owners: JobOwners,
    /// The first deletion of the ended job's objects is running. Its command waits, since the cluster may stop after it.
    #[serde(default)]
    pub is_deleting_objects: bool,
}

impl Job {
    /// Returns whether a salvage command has further steps to send.
    pub fn is_unfinished_salvage(&self) -> bool {
        matches!(self.kind, Some(JobKind::Salvage(_))) && !self.is_filled
    }

    pub fn finish(&mut self, error: Option<String>) {
        (self.kind, self.status.is_finished, self.status.error) = (None, true, error);
    }
}

/// One run of a job's tasks.
pub(crate) struct Progress {
    status: RefCell<JobStatus>,
    /// See [`Job::task_bytes`].
    pub task_bytes: u64,
}

impl Progress {
    fn start_phase(&self, phase: &str, task_count: u64) {
        self.status.replace_with(|status| JobStatus {
            phase: phase.into(),
            task_count,
            finished_task_count: 0,
            ..status.clone()
        });
    }

    pub async fn run_phase<T: DeserializeOwned>(
        &self,
        host: &impl Host,
        phase: &str,
        location: &Location,
        tasks: Vec<JobTask>,
    ) -> Result<Vec<T>> {
        self.start_phase(phase, tasks.len() as u64);
        run_tasks(host, location, tasks, || self.status.borrow_mut().finished_task_count += 1).await
    }

    pub fn record_item_count(&self, item_count: u64) {
        self.status.borrow_mut().item_count = Some(item_count);
    }

    async fn run_merges(&self, host: &impl Host, source: &Location, merges: Vec<MergeTask>) -> Result<Vec<DataFile>> {
        let tasks = merges.into_iter().map(JobTask::Merge).collect();
        let results: Vec<(u64, Option<DataFile>)> = self.run_phase(host, "writing the items", source, tasks).await?;
        self.record_item_count(results.iter().map(|(item_count, _)| item_count).sum());
        Ok(results.into_iter().filter_map(|(_, file)| file).collect())
    }
}

impl JobKind {
    /// Returns the point of a backup that the job reads.
    pub fn get_point(&self) -> Option<&ArchivedPoint> {
        match self {
            Self::Restore { point, .. } | Self::Export { point, .. } => Some(point),
            Self::Import { .. } | Self::IncrementalImport(_) | Self::Salvage(_) => None,
        }
    }

    /// Returns the tables that the job creates, with their ids in the archive.
    pub async fn list_new_tables(&self, host: &impl Host) -> Result<Vec<(TableId, NewTable)>> {
        Ok(match self {
            Self::Restore { point, table_suffix, unexpiring_table_ids, scope } => {
                let manifest = Manifest::read_object(&host.open_archive(&point.source)?, &point.manifest_name).await?;
                let tables =
                    manifest.list_tables(point.point).0.into_iter().filter(|table| scope.contains_table(table));
                let tables = tables.map(|table| {
                    let key_schema = table.key_schema.clone();
                    let mut settings = table.settings.clone();
                    settings.time_to_live_attribute.take_if(|_| unexpiring_table_ids.contains(&table.id));
                    if !scope.hash_keys.is_empty()
                        || !host.is_format_version_active(INDEX_WARM_THROUGHPUT_FORMAT_VERSION)
                    {
                        settings.index_warm_rates.clear();
                    }
                    // A table of some hash keys is temporary and small.
                    if !scope.hash_keys.is_empty() {
                        (settings.is_deletion_protected, settings.warm_throughput) = (false, None);
                    }
                    (table.id, NewTable { name: format!("{}{table_suffix}", table.name), key_schema, settings })
                });
                tables.collect()
            }
            Self::Import { table, .. } => vec![(TableId::default(), table.clone())],
            Self::Export { .. } | Self::IncrementalImport(_) => Vec::new(),
            Self::Salvage(staged) => staged.list_tables(host).await?,
        })
    }

    async fn run_tasks(&self, host: &impl Host, job_id: u64, progress: &Progress) -> Result<()> {
        match self {
            Self::Restore { point, scope, .. } => {
                let manifest = Manifest::read_object(&host.open_archive(&point.source)?, &point.manifest_name).await?;
                let ranges = scope.list_ranges(&manifest.list_tables(point.point).0)?;
                let mut table_ids = BTreeMap::new();
                for (archived_id, table) in self.list_new_tables(host).await? {
                    table_ids.insert(archived_id, table.create_hidden(host, job_id).await?);
                }
                let sinks = table_ids.iter().map(|(&archived_id, &id)| (archived_id, Sink::Table(id))).collect();
                let merges = point.plan_merges(host, &ranges, &sinks, progress).await?;
                let mut merge_counts = BTreeMap::new();
                merges.iter().for_each(|merge| *merge_counts.entry(merge.get_table_id()).or_default() += 1);
                let count_merges = |id| merge_counts.get(&id).copied().unwrap_or_default();
                spread_tables(host, table_ids.into_iter().map(|(archived_id, id)| (id, count_merges(archived_id))))
                    .await;
                progress.run_merges(host, &point.source, interleave_merges(host, merges)).await.map(drop)
            }
            Self::Import { source, table, format } => import_table(host, job_id, source, format, table, progress).await,
            Self::IncrementalImport(import) => apply_export(host, job_id, import, progress).await,
            Self::Export { point, table_id, destination, directory } => {
                let sink = Sink::Export { destination: destination.clone(), directory: directory.clone() };
                let merges =
                    point.plan_merges(host, &[table_id.get_range()], &[(*table_id, sink)].into(), progress).await?;
                let files = progress.run_merges(host, &point.source, merges).await?;
                let manifest = Manifest::read_object(&host.open_archive(&point.source)?, &point.manifest_name).await?;
                let table = manifest.list_tables(point.point).0.into_iter().find(|table| table.id == *table_id);
                let table = table.expect("the plan of the job has found the table in this manifest");
                write_manifests(host, destination, directory, (table, point.point), files).await
            }
            Self::Salvage(_) => unreachable!("`run_job` waits until the command has filled the tables"),
        }
    }
}

/// Reorders `merges`, which are in key order, so that those which run together load different groups.
fn interleave_merges(host: &impl Host, merges: Vec<MergeTask>) -> Vec<MergeTask> {
    let stride = merges.len().div_ceil(list_data_groups(&host.get_map()).len().max(1));
    let mut merges: Vec<_> = merges.into_iter().enumerate().collect();
    merges.sort_by_key(|(index, _)| index % stride);
    merges.into_iter().map(|(_, merge)| merge).collect()
}

/// Completes `work` while it stores the progress of its tasks. The outer error is that of the state.
async fn track_progress(
    host: &impl Host,
    state: &mut StoredState<Job>,
    work: impl AsyncFnOnce(&Progress) -> Result<()>,
) -> Result<Result<()>> {
    let progress = Progress { status: RefCell::new(state.value.status.clone()), task_bytes: state.value.task_bytes };
    let mut tasks = pin!(work(&progress));
    loop {
        if let Either::Left((result, _)) = select(tasks.as_mut(), pin!(host.sleep(PROGRESS_INTERVAL))).await {
            state.value.status.item_count = progress.status.borrow().item_count;
            return Ok(result);
        }
        state.value.status = progress.status.borrow().clone();
        state.save(host).await?;
    }
}

/// Repeats `load_tokens`, which gets the name of its phase. Fails only once the missing tokens have expired.
async fn retry_token_load(
    host: &impl Host,
    progress: &Progress,
    load_tokens: impl AsyncFn(&str) -> Result<()>,
) -> Result<()> {
    let deadline = host.read_monotonic_clock() + TOKEN_LIFETIME;
    let mut phase = String::from("loading the tokens");
    loop {
        let Err(error) = load_tokens(&phase).await else { return Ok(()) };
        if host.read_monotonic_clock() >= deadline {
            return Err(error.add_context("the tables are restored, but some transaction tokens expired unloaded"));
        }
        tracing::warn!(%error, "the job loads its tokens again");
        phase = format!("loading the tokens again, after: {error}");
        progress.status.borrow_mut().phase.clone_from(&phase);
        host.sleep(TOKEN_RETRY_INTERVAL).await;
    }
}

async fn complete_job(host: &impl Host, state: &mut StoredState<Job>, kind: &JobKind) -> Result<()> {
    let job_id = state.value.status.job_id;
    if let Some(backup) = load_backup(host).await?.filter(|backup| backup.is_running(&host.get_map())) {
        // The end of this job makes the groups forget some of them.
        fetch_unlogged_table_ids(host, &backup).await?;
    }
    if state.value.task_bytes == 0 {
        state.value.task_bytes = fetch_task_bytes(host).await?;
        state.save(host).await?;
    }
    let creates_tables = !matches!(kind, JobKind::Export { .. } | JobKind::IncrementalImport(_));
    if !state.value.is_filled {
        let run_tasks = async |progress: &Progress| {
            let tasks = kind.run_tasks(host, job_id, progress);
            if creates_tables { run_until_disk_is_full(host, tasks).await } else { tasks.await }
        };
        track_progress(host, state, run_tasks).await??;
        state.value.is_filled = true;
        state.save(host).await?;
    }
    if !creates_tables {
        return Ok(());
    }
    if !state.value.is_committed {
        let wait_for_entries = async |progress: &Progress| {
            // The cause of an earlier run's failure stays visible.
            if !progress.status.borrow().phase.starts_with(RETRY_PHASE_PREFIX) {
                progress.start_phase("waiting for the indexes", 0);
            }
            wait_until_indexes_fit(host, job_id).await
        };
        track_progress(host, state, wait_for_entries).await??;
        let tables: Vec<_> = kind.list_new_tables(host).await?.into_iter().map(|(_, table)| table).collect();
        reserve_names(host, job_id, &tables).await?;
        state.value.is_committed = true;
        state.save(host).await?;
    }
    // A token stands for the tables of the original names.
    let token_result = match kind {
        JobKind::Restore { point, table_suffix, scope, .. } if table_suffix.is_empty() => {
            let needs_tokens = scope.has_all_tables() || !point.has_cluster_kept_tokens(host).await?;
            let load_tokens = async |progress: &Progress| {
                retry_token_load(host, progress, async |phase| point.restore_tokens(host, progress, phase).await).await
            };
            if needs_tokens { track_progress(host, state, load_tokens).await? } else { Ok(()) }
        }
        JobKind::Salvage(staged) => {
            let load_tokens = async |progress: &Progress| {
                retry_token_load(host, progress, async |_| staged.load_tokens(host).await).await
            };
            track_progress(host, state, load_tokens).await?
        }
        _ => Ok(()),
    };
    wait_for_indexes(host, job_id).await?;
    publish_tables(host, job_id).await?;
    token_result.map_err(|error| BackupError::Permanent(error.to_string()))
}

/// Runs the current job to its end, or else deletes the tables that failed jobs have left.
pub(crate) async fn run_job(host: &impl Host, slot: JobSlot, mut state: StoredState<Job>) -> Result<()> {
    claim_temporary_directory(host, &mut state).await?;
    let Some(kind) = state.value.kind.clone() else {
        finish_first_deletion(host, slot, &mut state).await?;
        return match slot {
            JobSlot::Load => delete_abandoned_tables(host, state.value.status.job_id).await,
            JobSlot::Export => Ok(()),
        };
    };
    if state.value.is_unfinished_salvage() {
        return wait_for_renewal(host, state).await;
    }
    let renew_lease = async {
        loop {
            if let Some(Err(error)) = OptionFuture::from(kind.get_point().map(|point| point.write_lease(host))).await {
                tracing::warn!(%error, "the job's lease on its backup is not renewed");
            }
            host.sleep(RENEWAL_INTERVAL).await;
        }
    };
    let started_at = host.read_monotonic_clock();
    let result = select(pin!(complete_job(host, &mut state, &kind)), pin!(renew_lease)).await.factor_first().0;
    state.value.failure_count += 1;
    state.value.failure_duration += host.read_monotonic_clock() - started_at + RUN_RETRY_INTERVAL;
    let Job { is_committed, failure_count, failure_duration, .. } = state.value;
    if let Err(BackupError::Transient(message)) = &result
        && (is_committed || failure_count < MAX_FAILURE_COUNT || failure_duration < MIN_FAILURE_DURATION)
    {
        state.value.status.phase = format!("{RETRY_PHASE_PREFIX}{message}");
        state.save(host).await?;
        host.sleep(RUN_RETRY_INTERVAL).await;
        return Ok(());
    }
    if matches!(kind, JobKind::IncrementalImport(_)) {
        close_fences(host, state.value.status.job_id).await?;
    }
    if let Some(point) = kind.get_point() {
        schedule_cleanup(host, slot, state.value.status.job_id, point).await?;
    }
    state.value.finish(result.err().map(|error| error.to_string()));
    state.value.is_deleting_objects = kind.get_point().is_some();
    state.save(host).await?;
    finish_first_deletion(host, slot, &mut state).await
}
