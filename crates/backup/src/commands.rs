//! An operator's requests, which any node executes. Their JSON forms are part of the admin API.

use crate::backup_state::{BACKUP_STATE_NAME, Backup, SETTINGS_STATE_NAME, Settings, load_backup};
use crate::cluster::{delete_table, fetch_table, list_data_groups, read_timestamp, wait_for_map};
use crate::dynamodb_format::{list_data_files, write_start_marker};
use crate::evidence::TimeBounds;
use crate::gaps::{Gap, GapCause, list_gaps};
use crate::history::{create_marker, find_later_manifest, has_other_history, list_own_markers};
use crate::identities::list_peer_addresses;
use crate::job::{JOB_STATE_NAME, Job, JobKind};
use crate::job_owners::{JobOwners, generate_temporary_directory};
use crate::loading::{NewTable, create_existence_error};
use crate::manifest::Point;
use crate::nearest_times::{Requirement, find_nearest_times};
use crate::pending_start::try_commit_start;
use crate::replay::ArchivedPoint;
use crate::salvage::{SalvageStep, StagedSalvage, execute_step};
use crate::selection::{Caveats, ManifestSeconds, Selection, TimeChoice, list_manifest_seconds};
use crate::state::{StoredState, find_state_table, load_state, open_state_table};
use crate::task::{Task, run_task};
use crate::{Archive, BackupError, Host, Location, Result};
use coppicedb_model::KeySchema;
use coppicedb_protocol::{BACKUP_TABLE_NAME, JOB_TABLE_NAME, TableSettings, Timestamp, is_valid_table_name};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A try fails if another command, or the last round of a stopped backup, changes the state meanwhile.
const MAX_START_TRY_COUNT: u32 = 3;
/// A backup that advances is less than half of this behind.
const STALL_AGE: Duration = Duration::from_secs(15);
/// The names of more tables would not fit the job's state.
const MAX_OMITTED_NAME_COUNT: usize = 100;
const DEFAULT_RETENTION_SECONDS: u64 = 7 * 24 * 3_600;

/// In JSON, `operation` holds the variant's name in snake case. Times are Unix seconds.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "operation", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum Request {
    /// Answered by `Backup`, like the next two.
    BackupStart {
        destination: Location,
        /// `None` keeps that of the last backup to `destination`, or else selects 7 days. 0 is refused.
        retention_seconds: Option<u64>,
    },
    BackupStop,
    BackupStatus,
    /// Starts a job. Answered by `Job`, like the following ones.
    Restore {
        source: Location,
        time: Option<u64>,
        /// Accepts a `time` whose state the backup cannot prove.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_uncertain: bool,
        table_suffix: String,
    },
    Import {
        source: Location,
        table: String,
        key_schema: KeySchema,
    },
    /// `source` is by default the destination of this cluster's backup.
    Export {
        source: Option<Location>,
        time: Option<u64>,
        /// Accepts a `time` whose state the backup cannot prove.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        allow_uncertain: bool,
        table: String,
        destination: Location,
    },
    JobStatus,
    SalvageStart,
    SalvageStep {
        job_id: u64,
        step: SalvageStep,
    },
}

impl Request {
    /// The values of `operation`.
    pub const OPERATIONS: [&str; 9] = [
        "backup_start",
        "backup_stop",
        "backup_status",
        "restore",
        "import",
        "export",
        "job_status",
        "salvage_start",
        "salvage_step",
    ];
}

/// The answer to a [`Request`]. It serializes as its content.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Response {
    Backup(BackupStatus),
    Job(JobStatus),
}

/// The state of the latest backup.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct BackupStatus {
    pub is_running: bool,
    pub destination: Option<String>,
    pub retention_seconds: Option<u64>,
    pub earliest_restorable_time: Option<u64>,
    pub latest_restorable_time: Option<u64>,
    /// The latest ranges of seconds between those two times that are not restorable.
    #[serde(default)]
    pub gaps: Vec<Gap>,
    /// Why `latest_restorable_time` is not advancing.
    pub problem: Option<String>,
    /// Why the objects before the retention period are not being deleted.
    pub deletion_problem: Option<String>,
    /// The cluster has started from copied or rolled-back disks, and `backup start` has not been repeated since.
    #[serde(default)]
    pub is_unconfirmed: bool,
}

/// The state of the latest job.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct JobStatus {
    /// Counts the cluster's jobs.
    pub job_id: u64,
    /// The time that is restored or exported, and the commit timestamp that it stands for.
    pub time: Option<u64>,
    pub timestamp: Option<Timestamp>,
    /// The number of tables that the job creates.
    pub table_count: u64,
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
    pub caveats: Caveats,
    /// The directory of an export, below its destination.
    pub directory: Option<String>,
    pub phase: String,
    pub task_count: u64,
    pub finished_task_count: u64,
    pub is_finished: bool,
    pub error: Option<String>,
}

/// Executes an operator's request.
pub async fn execute_request(host: &impl Host, request: Request) -> Result<Response> {
    if host.get_map().cluster_id == 0 {
        return Err(BackupError::Transient("the node has not joined a cluster".into()));
    }
    let mut status = JobStatus::default();
    let kind = match request {
        Request::BackupStart { retention_seconds: Some(0), .. } => {
            let message =
                "the retention must be at least 1 second; retention_seconds=0 would delete every earlier time";
            return Err(BackupError::Permanent(message.into()));
        }
        Request::BackupStart { destination, retention_seconds } => {
            for _ in 0..MAX_START_TRY_COUNT {
                if try_start_backup(host, destination.clone(), retention_seconds).await? {
                    return describe_backup(host).await;
                }
            }
            return Err(BackupError::Transient(
                "the backup's state changed during each try; repeat the command".into(),
            ));
        }
        Request::BackupStop => {
            if let Some(table) = fetch_table(host, BACKUP_TABLE_NAME).await? {
                delete_table(host, BACKUP_TABLE_NAME).await?;
                wait_for_map(host, |map| map.is_table_dropped(table.id)).await?;
            }
            return describe_backup(host).await;
        }
        Request::BackupStatus => return describe_backup(host).await,
        Request::SalvageStart => JobKind::Salvage(StagedSalvage::default()),
        Request::SalvageStep { job_id, step } => return execute_step(host, job_id, step).await.map(Response::Job),
        Request::JobStatus => {
            // A read-only key may ask, so this creates no table. Another node may just have done so.
            if find_state_table(host).is_none() {
                fetch_table(host, JOB_TABLE_NAME).await?;
            }
            let job: Job = load_state(host, JOB_STATE_NAME).await?;
            let is_finished = job.status.is_finished && !job.is_deleting_objects;
            return Ok(Response::Job(JobStatus { is_finished, ..job.status }));
        }
        Request::Restore { source, time, allow_uncertain, table_suffix } => {
            plan_restore(host, source, TimeChoice { time, allow_uncertain }, table_suffix, &mut status).await?
        }
        Request::Import { source, table, key_schema } => {
            list_data_files(&host.open_archive(&source)?).await?;
            JobKind::Import { source, table: NewTable { name: table, key_schema, settings: TableSettings::default() } }
        }
        Request::Export { source, time, allow_uncertain, table, destination } => {
            plan_export(host, source, TimeChoice { time, allow_uncertain }, &table, destination, &mut status).await?
        }
    };
    start_job(host, kind, status).await.map(Response::Job)
}

/// Returns the age of `timestamp` at `now`, if it exceeds `STALL_AGE`.
fn measure_stall(timestamp: Timestamp, now: Timestamp) -> Option<Duration> {
    Some(Duration::from_nanos(now.0.saturating_sub(timestamp.0))).filter(|age| *age > STALL_AGE)
}

/// Returns why a running backup is behind at `now`, if it is. A coordinator that hangs, or that cannot save
/// its state, reports nothing itself.
fn explain_stall(backup: &Backup, now: Timestamp) -> Option<String> {
    let measure_stall = |timestamp| measure_stall(timestamp, now);
    if let Some(age) = backup.round_timestamp.and_then(measure_stall) {
        let causes = "the destination or a group is slow or blocked, or a disk is full";
        let last_error = backup.problem.iter().map(|problem| format!("; the last round failed: {problem}"));
        return Some(format!(
            "no round has ended for seconds={}; {causes}{}",
            age.as_secs(),
            String::from_iter(last_error)
        ));
    }
    if backup.problem.is_some() {
        return backup.problem.clone();
    }
    if backup.has_dropped_changes && backup.base_timestamp.is_none() {
        return Some(format!("{}, and the new scan of the tables has not ended", GapCause::DroppedChanges));
    }
    let age = measure_stall(backup.base_timestamp.or(backup.latest_point.map(|point| point.timestamp))?)?;
    let causes =
        "a transaction is in doubt, the uploads are slow, or the machines do not answer queries of their clocks";
    Some(format!("it is behind by seconds={}; {causes}", age.as_secs()))
}

async fn describe_backup(host: &impl Host) -> Result<Response> {
    let Some(backup) = load_backup(host).await? else { return Ok(Response::Backup(BackupStatus::default())) };
    let is_running = backup.is_running(&host.get_map());
    let problem = if is_running { explain_stall(&backup, read_timestamp(host).await?) } else { backup.problem.clone() };
    let first_point = backup
        .bases
        .first()
        .map(|base| Point { unix_seconds: base.first_unix_seconds, timestamp: base.first_timestamp });
    let gaps = first_point.zip(backup.latest_point).map(|(first, latest)| list_gaps(&backup.gaps, first, latest));
    Ok(Response::Backup(BackupStatus {
        is_running,
        earliest_restorable_time: first_point.map(|point| point.unix_seconds),
        latest_restorable_time: backup.latest_point.map(|point| point.unix_seconds),
        gaps: gaps.unwrap_or_default(),
        destination: Some(backup.destination.url),
        retention_seconds: Some(backup.retention_seconds),
        problem,
        deletion_problem: backup.deletion_problem,
        is_unconfirmed: backup.is_unconfirmed,
    }))
}

/// Starting a running backup again changes its retention and its credentials. Returns false if the state has changed
/// meanwhile.
async fn try_start_backup(host: &impl Host, destination: Location, retention_seconds: Option<u64>) -> Result<bool> {
    let archive = host.open_archive(&destination)?;
    list_own_markers(host, &archive, &destination.url).await?;
    let map = host.get_map();
    let table_id = open_state_table(host).await?;
    let mut settings = StoredState::<Option<Settings>>::load(host, table_id, SETTINGS_STATE_NAME).await?;
    let mut state = StoredState::<Option<Backup>>::load(host, table_id, BACKUP_STATE_NAME).await?;
    if let Some(backup) = &mut state.value {
        backup.load_settings(host).await?;
    }
    let epoch = fetch_table(host, BACKUP_TABLE_NAME).await?.filter(|table| !table.is_deleting).map(|table| table.id);
    let previous = state.value.as_ref().filter(|backup| backup.destination.url == destination.url);
    let retention_seconds =
        retention_seconds.or(previous.map(|backup| backup.retention_seconds)).unwrap_or(DEFAULT_RETENTION_SECONDS);
    if let Some(backup) = state.value.as_ref().filter(|backup| Some(backup.epoch) == epoch) {
        if backup.destination.url != destination.url {
            let message = format!("a backup to {} is running; stop it first", backup.destination.url);
            return Err(BackupError::Permanent(message));
        }
        // The listing must follow the reading of the state, whose backup may just have changed its name.
        let marker_name = backup.get_names(0).get_marker_name();
        if !list_own_markers(host, &archive, &destination.url).await?.contains(&marker_name) {
            return Err(BackupError::Permanent(format!(
                "{} lacks the marker {marker_name} of the running backup; mount its volume, or else stop the backup \
                 and start it again",
                destination.url
            )));
        }
        let start_id = host.generate_id();
        let confirmed_nodes = backup.read_confirmed_nodes(host).await;
        // A new key or retention must also apply during an outage.
        let listed_name = find_later_manifest(host, &archive, backup).await.unwrap_or_default();
        let confirmed_manifest_name = listed_name.or(backup.manifest_name.clone());
        settings.value = Some(Settings {
            epoch: backup.epoch,
            start_id,
            confirmed_nodes,
            confirmed_manifest_name,
            destination,
            retention_seconds,
        });
        return settings.try_save(host).await;
    }
    let has_unknown_predecessor = has_other_history(host, previous, &destination).await?;
    let is_unconfirmed = previous.is_some_and(|previous| {
        previous.is_unconfirmed || (has_unknown_predecessor && previous.manifest_name.is_some())
    });
    // Each point follows a scan of all tables, and so has every write that is acknowledged by now.
    let start_seconds = host.fetch_agreed_unix_seconds().await.min(Some(host.read_wall_clock().as_secs()));
    let mut backup = Backup {
        includes_writes_before_ms: start_seconds.map(|seconds| seconds * 1_000),
        is_unconfirmed,
        has_unknown_predecessor,
        name: create_marker(host, &archive, &destination.url).await?,
        destination,
        retention_seconds,
        peer_addresses: list_peer_addresses(host),
        has_logged_all_loads: true,
        round_timestamp: Some(read_timestamp(host).await?),
        ..Backup::default()
    };
    let probe = Task::Probe(backup.get_names(0).get_marker_name());
    let probes = list_data_groups(&map).into_iter().map(|id| run_task::<()>(host, &backup.destination, id, &probe));
    try_join_all(probes).await.map_err(|error| match error {
        BackupError::Permanent(message) => {
            BackupError::Permanent(format!("not every node sees the destination: {message}"))
        }
        error => error,
    })?;
    backup.record_running_nodes(host).await;
    try_commit_start(host, state, backup).await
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
    status: &mut JobStatus,
) {
    let &Selection { point, ref manifest, .. } = selection;
    status.caveats = selection.caveats.clone();
    status.is_order_unverified = !manifest.is_ordered(point);
    status.bounds = manifest.get_time_evidence(point).map(|evidence| evidence.bounds).unwrap_or_default();
    if status.is_order_unverified {
        let times = find_nearest_times(archive, manifests, point.unix_seconds, Requirement::Ordered).await;
        status.nearest_ordered_time = times.into_iter().min_by_key(|time| time.abs_diff(point.unix_seconds));
    }
}

async fn plan_restore(
    host: &impl Host,
    source: Location,
    choice: TimeChoice,
    table_suffix: String,
    status: &mut JobStatus,
) -> Result<JobKind> {
    let archive = host.open_archive(&source)?;
    let manifests = list_manifest_seconds(&archive).await?;
    let mut selection = Selection::find_point(&archive, &manifests, choice).await?;
    let unexpiring_table_ids = selection.check_earlier_release(&archive, &manifests, None).await?;
    let (_, omitted_tables) = selection.manifest.list_tables(selection.point);
    status.omitted_table_count = omitted_tables.len() as u64;
    status.omitted_tables =
        omitted_tables.iter().take(MAX_OMITTED_NAME_COUNT).map(|table| table.name.clone()).collect();
    describe_selection(&archive, &manifests, &selection, status).await;
    Ok(JobKind::Restore { point: build_archived_point(host, source, &selection), table_suffix, unexpiring_table_ids })
}

/// Returns a warning if `point`, the latest at the destination of `backup`, can lack more than a usual lag's writes at
/// `now`. A recent point does if `backup` is behind, since it is then that of another history.
fn explain_stale_export(backup: &Backup, point: Point, now: Timestamp) -> Option<String> {
    let is_stale = |point: Point| measure_stall(point.timestamp, now).is_some();
    (is_stale(point) || backup.latest_point.is_none_or(is_stale)).then(|| {
        format!(
            "the backup is stopped or behind, so the export has the state of time={} and can lack every later write; \
             see `coppice backup status`",
            crate::format_unix_time(point.unix_seconds)
        )
    })
}

async fn plan_export(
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
    let manifests = list_manifest_seconds(&archive).await?;
    let mut selection = Selection::find_point(&archive, &manifests, choice).await?;
    let tables = selection.manifest.list_tables(selection.point).0;
    let Some(table_id) = tables.iter().find(|table| table.name == table_name).map(|table| table.id) else {
        let time = crate::format_unix_time(selection.point.unix_seconds);
        return Err(BackupError::Permanent(format!("the backup has no table {table_name} at {time}")));
    };
    let directory = format!("AWSDynamoDB/{:014}-{:08x}", host.read_wall_clock().as_millis(), host.generate_id() as u32);
    selection.check_earlier_release(&archive, &manifests, Some(table_id)).await?;
    if let Some(backup) = backup.filter(|backup| {
        choice.time.is_none() && backup.destination.url.trim_end_matches('/') == source.url.trim_end_matches('/')
    }) {
        selection.caveats.warnings.extend(explain_stale_export(&backup, selection.point, request_timestamp));
    }
    describe_selection(&archive, &manifests, &selection, status).await;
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
async fn start_job(host: &impl Host, mut kind: JobKind, status: JobStatus) -> Result<JobStatus> {
    let mut state = StoredState::<Job>::load(host, open_state_table(host).await?, JOB_STATE_NAME).await?;
    // The command of an unfinished salvage may have been killed, so the next salvage replaces it.
    let is_replacement = state.value.is_unfinished_salvage() && matches!(kind, JobKind::Salvage(_));
    if (state.value.kind.is_some() || state.value.is_deleting_objects) && !is_replacement {
        let name = if matches!(state.value.kind, Some(JobKind::Salvage(_))) {
            "a salvage"
        } else {
            "another restore, import or export"
        };
        return Err(BackupError::Transient(format!("{name} is running")));
    }
    let job_id = state.value.status.job_id + 1;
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
        JobKind::Import { .. } | JobKind::Salvage(_) => (None, None),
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
