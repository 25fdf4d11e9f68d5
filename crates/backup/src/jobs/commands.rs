//! Plans, starts and describes a job.

use crate::archiving::backup_state::{Backup, load_backup};
use crate::archiving::commands::measure_stall;
use crate::cluster::requests::{fetch_table, read_timestamp};
use crate::cluster::state::{StoredState, find_state_table, load_state, open_state_table};
use crate::format::evidence::TimeBounds;
use crate::format::manifest::RestorePoint;
use crate::jobs::dynamodb_format::write_start_marker;
use crate::jobs::histories::list_chosen_manifests;
use crate::jobs::job::{Job, JobKind, JobSlot};
use crate::jobs::loading::{NewTable, create_existence_error};
use crate::jobs::lost_jobs::fetch_next_job_id;
use crate::jobs::nearest_times::{Requirement, find_nearest_times};
use crate::jobs::owners::{JobOwners, generate_temporary_directory};
use crate::jobs::replay::ArchivedPoint;
use crate::jobs::salvage::StagedSalvage;
use crate::jobs::scope::RestoreScope;
use crate::jobs::selection::{ManifestSeconds, RestoreDiagnostics, Selection, TimeChoice};
use crate::{Archive, BackupError, Host, Location, Result};
use coppicedb_protocol::{JOB_TABLE_NAME, Timestamp, is_valid_table_name};
use serde::{Deserialize, Serialize};

/// The names of more tables would not fit the job's state.
const MAX_OMITTED_NAME_COUNT: usize = 100;

/// The state of the latest job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct JobStatus {
    /// Counts the cluster's exports, or else its other jobs.
    pub job_id: u64,
    /// The time that is restored or exported, and the commit timestamp that it stands for.
    pub time: Option<u64>,
    pub timestamp: Option<Timestamp>,
    /// The number of tables that the job creates.
    pub table_count: u64,
    /// The number of items that the job has written, once it has written all.
    pub item_count: Option<u64>,
    /// The first of the tables that existed at `time` and are not restored, because no scan of the backup had read them.
    pub omitted_tables: Vec<String>,
    /// The number of all such tables.
    #[serde(default)]
    pub omitted_table_count: u64,
    /// The state of `time` can have a write and lack an unrelated one that had ended before it began.
    #[serde(default)]
    pub is_order_unverified: bool,
    /// The time nearest to `time` whose order is verified, if that of `time` is not.
    pub nearest_ordered_time: Option<u64>,
    /// The writes that the state of `time` is proven to have and to lack.
    #[serde(flatten)]
    pub bounds: TimeBounds,
    /// What the archive cannot vouch for.
    #[serde(flatten)]
    pub diagnostics: RestoreDiagnostics,
    /// The directory of an export, below its destination.
    pub directory: Option<String>,
    pub phase: String,
    pub task_count: u64,
    pub finished_task_count: u64,
    pub is_finished: bool,
    pub error: Option<String>,
}

pub(crate) async fn describe_job(host: &impl Host, slot: JobSlot) -> Result<JobStatus> {
    // A read-only key may ask, so this creates no table. Another node may just have done so.
    if find_state_table(host).is_none() {
        fetch_table(host, JOB_TABLE_NAME).await?;
    }
    let job: Job = load_state(host, slot.get_state_name()).await?;
    let is_finished = job.status.is_finished && !job.is_deleting_objects;
    Ok(JobStatus { is_finished, ..job.status })
}

fn build_archived_point(host: &impl Host, source: Location, selection: &Selection) -> ArchivedPoint {
    let temporary_directory = generate_temporary_directory(host);
    ArchivedPoint {
        source,
        manifest_name: selection.manifest_name.clone(),
        point: selection.point,
        temporary_directory,
    }
}

async fn describe_selection(
    archive: &impl Archive,
    manifests: &ManifestSeconds,
    selection: &Selection,
    is_ordered: bool,
    status: &mut JobStatus,
) {
    let &Selection { point, ref manifest, .. } = selection;
    status.diagnostics = selection.diagnostics.clone();
    status.is_order_unverified = !is_ordered;
    status.bounds = manifest.get_time_evidence(point).map(|evidence| evidence.bounds).unwrap_or_default();
    if status.is_order_unverified {
        let times = find_nearest_times(archive, manifests, point.unix_seconds, Requirement::Ordered).await;
        status.nearest_ordered_time = times.into_iter().min_by_key(|time| time.abs_diff(point.unix_seconds));
    }
}

pub(crate) async fn plan_restore(
    host: &impl Host,
    source: Location,
    choice: TimeChoice,
    table_suffix: String,
    scope: RestoreScope,
    status: &mut JobStatus,
) -> Result<JobKind> {
    let archive = host.open_archive(&source)?;
    let manifests = list_chosen_manifests(&archive, &choice).await?;
    let mut selection = Selection::find_point(&archive, &manifests, &choice).await?;
    selection.check_history(host, &archive, &manifests, &choice).await?;
    if choice.time.is_none() && choice.history.is_none() {
        selection.report_undone_history(host).await?;
    }
    // A table of some hash keys would pass for the whole one.
    if table_suffix.is_empty() && !scope.hash_keys.is_empty() {
        return Err(BackupError::Permanent("--hash-key requires --table-suffix".into()));
    }
    let unexpiring_table_ids = selection.check_manifest_v1(&archive, &manifests, &scope, false).await?;
    let (tables, mut omitted_tables) = selection.manifest.list_tables(selection.point);
    scope.check_tables(&tables, &crate::format_unix_time(selection.point.unix_seconds))?;
    omitted_tables.retain(|_| scope.has_all_tables());
    status.omitted_table_count = omitted_tables.len() as u64;
    status.omitted_tables =
        omitted_tables.iter().take(MAX_OMITTED_NAME_COUNT).map(|table| table.name.clone()).collect();
    let is_ordered = selection.check_order(host, &archive, &manifests, &scope, &choice).await?;
    describe_selection(&archive, &manifests, &selection, is_ordered, status).await;
    Ok(JobKind::Restore {
        point: build_archived_point(host, source, &selection),
        table_suffix,
        unexpiring_table_ids,
        scope,
    })
}

/// Returns a warning if `point`, the latest at the destination of `backup`, can lack more than a usual lag's writes at
/// `now`. A recent point does if `backup` is behind, since it is then that of another history.
fn explain_stale_export(backup: &Backup, point: RestorePoint, now: Timestamp) -> Option<String> {
    let is_stale = |point: RestorePoint| measure_stall(point.timestamp, now).is_some();
    (is_stale(point) || backup.latest_point.is_none_or(is_stale)).then(|| {
        format!(
            "the backup is stopped or behind, so the export has the state of time={} and can lack every later write; \
             see `coppice backup status`",
            crate::format_unix_time(point.unix_seconds)
        )
    })
}

pub(crate) async fn plan_export(
    host: &impl Host,
    source: Option<Location>,
    choice: TimeChoice,
    table_name: &str,
    destination: Location,
    status: &mut JobStatus,
) -> Result<JobKind> {
    let backup = load_backup(host).await?;
    // The listing can be slow, and an export need not have the writes that follow its request.
    let request_timestamp = read_timestamp(host).await?;
    let Some(source) = source.or(backup.as_ref().map(|backup| backup.destination.clone())) else {
        return Err(BackupError::Permanent("an export reads a backup; run `coppice backup start` first".into()));
    };
    let archive = host.open_archive(&source)?;
    let manifests = list_chosen_manifests(&archive, &choice).await?;
    let mut selection = Selection::find_point(&archive, &manifests, &choice).await?;
    selection.check_history(host, &archive, &manifests, &choice).await?;
    let tables = selection.manifest.list_tables(selection.point).0;
    let Some(table_id) = tables.iter().find(|table| table.name == table_name).map(|table| table.id) else {
        let time = crate::format_unix_time(selection.point.unix_seconds);
        return Err(BackupError::Permanent(format!("the backup has no table {table_name} at {time}")));
    };
    let directory = format!("AWSDynamoDB/{:014}-{:08x}", host.read_wall_clock().as_millis(), host.generate_id() as u32);
    let scope = RestoreScope { tables: [table_name.into()].into(), ..RestoreScope::default() };
    selection.check_manifest_v1(&archive, &manifests, &scope, true).await?;
    if let Some(backup) = backup.filter(|backup| choice.time.is_none() && backup.destination.has_same_url(&source)) {
        selection.diagnostics.warnings.extend(explain_stale_export(&backup, selection.point, request_timestamp));
    }
    let is_ordered = selection.check_order(host, &archive, &manifests, &scope, &choice).await?;
    describe_selection(&archive, &manifests, &selection, is_ordered, status).await;
    Ok(JobKind::Export { point: build_archived_point(host, source, &selection), table_id, destination, directory })
}

pub(crate) async fn check_new_table(host: &impl Host, table: &NewTable) -> Result<()> {
    if !is_valid_table_name(&table.name) {
        let message = format!("the table name {:?} must be 3 to 255 characters of [a-zA-Z0-9_.-]", table.name);
        return Err(BackupError::Permanent(message));
    }
    fetch_table(host, &table.name).await?.map_or(Ok(()), |_| Err(create_existence_error(&table.name)))
}

/// `status` has what the plan of the job reports.
pub(crate) async fn start_job(host: &impl Host, mut kind: JobKind, status: JobStatus) -> Result<JobStatus> {
    let slot = if matches!(kind, JobKind::Export { .. }) { JobSlot::Export } else { JobSlot::Load };
    let mut state = StoredState::<Job>::load(host, open_state_table(host).await?, slot.get_state_name()).await?;
    // The command of an unfinished salvage may have been killed, so the next salvage replaces it.
    let is_replacement = state.value.is_unfinished_salvage() && matches!(kind, JobKind::Salvage(_));
    if (state.value.kind.is_some() || state.value.is_deleting_objects) && !is_replacement {
        let name = match (slot, &state.value.kind) {
            (JobSlot::Export, _) | (_, Some(JobKind::Export { .. })) => "another export",
            (_, Some(JobKind::Salvage(_))) => "a salvage",
            _ => "another restore or import",
        };
        return Err(BackupError::Transient(format!("{name} is running")));
    }
    let job_id = match slot {
        JobSlot::Load => fetch_next_job_id(host, state.value.status.job_id).await?,
        JobSlot::Export => state.value.status.job_id + 1,
    };
    let tables = kind.list_new_tables(host).await?;
    for (_, table) in &tables {
        check_new_table(host, table).await?;
    }
    if let JobKind::Salvage(staged) = &mut kind {
        *staged = StagedSalvage::create_table(host, job_id).await?;
    }
    let (point, directory) = match &kind {
        JobKind::Restore { point, .. } => (Some(point.point), None),
        JobKind::Export { point, directory, .. } => (Some(point.point), Some(directory.clone())),
        JobKind::Import { .. } | JobKind::IncrementalImport(_) | JobKind::Salvage(_) => (None, None),
    };
    let status = JobStatus {
        job_id,
        time: point.map(|point| point.unix_seconds),
        timestamp: point.map(|point| point.timestamp),
        table_count: tables.len() as u64,
        directory,
        phase: "starting".into(),
        ..status
    };
    // The job would retry an unwritable destination for over a minute, and block every other job meanwhile.
    if let JobKind::Export { destination, directory, .. } = &kind {
        write_start_marker(host, destination, directory).await?;
    }
    let mut owners = JobOwners::default();
    if let Some(point) = kind.get_point() {
        owners.record_running_nodes(host, &point.source).await;
        point.write_lease(host).await?;
    }
    state.value = Job { kind: Some(kind), status, owners, ..Job::default() };
    if state.try_save(host).await? {
        return Ok(state.value.status);
    }
    if let Some(point) = state.value.kind.as_ref().and_then(JobKind::get_point) {
        point.delete_leases(&host.open_archive(&point.source)?).await?;
    }
    Err(BackupError::Transient("another restore, import, export or salvage has started or ended meanwhile".into()))
}
