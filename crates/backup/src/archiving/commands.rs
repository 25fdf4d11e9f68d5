//! Starts, stops and describes the backup.

use crate::archiving::backup_state::{BACKUP_STATE_NAME, Backup, SETTINGS_STATE_NAME, Settings, load_backup};
use crate::archiving::gaps::{Gap, GapCause, list_gaps};
use crate::archiving::history::{create_marker, find_later_manifest, has_other_history, list_own_markers};
use crate::archiving::identities::list_peer_addresses;
use crate::archiving::own_histories::record_earlier_history;
use crate::archiving::pending_start::try_commit_start;
use crate::archiving::task::ArchivingTask;
use crate::cluster::requests::{delete_table, fetch_table, list_data_groups, read_timestamp, wait_for_map};
use crate::cluster::state::{StoredState, open_state_table};
use crate::cluster::task::run_task;
use crate::format::manifest::RestorePoint;
use crate::{BackupError, Host, Location, Result};
use coppicedb_protocol::{BACKUP_TABLE_NAME, Timestamp};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A try fails if another command, or the last round of a stopped backup, changes the state meanwhile.
const MAX_START_TRY_COUNT: u32 = 3;
/// A backup that advances is less than half of this behind.
const STALL_AGE: Duration = Duration::from_secs(15);
const DEFAULT_RETENTION_SECONDS: u64 = 7 * 24 * 3_600;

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
    #[serde(rename = "problem")]
    pub last_error: Option<String>,
    /// Why the objects before the retention period are not being deleted.
    #[serde(rename = "deletion_problem")]
    pub last_deletion_error: Option<String>,
    /// The cluster has started with a new key, or from copied or rolled-back disks, and `backup start` has not been repeated since.
    #[serde(default)]
    pub is_unconfirmed: bool,
}

/// Returns the age of `timestamp` at `now`, if it exceeds `STALL_AGE`.
pub(crate) fn measure_stall(timestamp: Timestamp, now: Timestamp) -> Option<Duration> {
    Some(Duration::from_nanos(now.0.saturating_sub(timestamp.0))).filter(|age| *age > STALL_AGE)
}

/// Returns why a running backup is behind at `now`, if it is. A coordinator that hangs, or that cannot save
/// its state, reports nothing itself.
fn explain_stall(backup: &Backup, now: Timestamp) -> Option<String> {
    let measure_stall = |timestamp| measure_stall(timestamp, now);
    if let Some(age) = backup.round_timestamp.and_then(measure_stall) {
        let causes = "the destination or a group is slow or blocked, or a disk is full";
        let last_error = backup.last_error.iter().map(|error| format!("; the last round failed: {error}"));
        return Some(format!(
            "no round has ended for seconds={}; {causes}{}",
            age.as_secs(),
            String::from_iter(last_error)
        ));
    }
    if backup.last_error.is_some() {
        return backup.last_error.clone();
    }
    if backup.has_dropped_changes && backup.base_timestamp.is_none() {
        return Some(format!("{}, and the new scan of the tables has not ended", GapCause::DroppedChanges));
    }
    let age = measure_stall(backup.base_timestamp.or(backup.latest_point.map(|point| point.timestamp))?)?;
    let causes =
        "a transaction is in doubt, the uploads are slow, or the machines do not answer queries of their clocks";
    Some(format!("it is behind by seconds={}; {causes}", age.as_secs()))
}

pub(crate) async fn describe_backup(host: &impl Host) -> Result<BackupStatus> {
    let Some(backup) = load_backup(host).await? else { return Ok(BackupStatus::default()) };
    let is_running = backup.is_running(&host.get_map());
    let last_error =
        if is_running { explain_stall(&backup, read_timestamp(host).await?) } else { backup.last_error.clone() };
    let first_point = backup
        .bases
        .first()
        .map(|base| RestorePoint { unix_seconds: base.first_unix_seconds, timestamp: base.first_timestamp });
    let gaps = first_point.zip(backup.latest_point).map(|(first, latest)| list_gaps(&backup.gaps, first, latest));
    Ok(BackupStatus {
        is_running,
        earliest_restorable_time: first_point.map(|point| point.unix_seconds),
        latest_restorable_time: backup.latest_point.map(|point| point.unix_seconds),
        gaps: gaps.unwrap_or_default(),
        destination: Some(backup.destination.url),
        retention_seconds: Some(backup.retention_seconds),
        last_error,
        last_deletion_error: backup.last_deletion_error,
        is_unconfirmed: backup.is_unconfirmed,
    })
}

pub(crate) async fn stop_backup(host: &impl Host) -> Result<BackupStatus> {
    if let Some(table) = fetch_table(host, BACKUP_TABLE_NAME).await? {
        delete_table(host, BACKUP_TABLE_NAME).await?;
        wait_for_map(host, |map| map.is_table_dropped(table.id)).await?;
    }
    describe_backup(host).await
}

pub(crate) async fn start_backup(
    host: &impl Host,
    destination: Location,
    retention_seconds: Option<u64>,
) -> Result<BackupStatus> {
    if retention_seconds == Some(0) {
        let message = "the retention must be at least 1 second; retention_seconds=0 would delete every earlier time";
        return Err(BackupError::Permanent(message.into()));
    }
    for _ in 0..MAX_START_TRY_COUNT {
        if try_start_backup(host, destination.clone(), retention_seconds).await? {
            return describe_backup(host).await;
        }
    }
    Err(BackupError::Transient("the backup's state changed during each try; repeat the command".into()))
}

/// Starting a running backup again changes its retention and its credentials. Returns false if the state has changed
/// meanwhile.
async fn try_start_backup(host: &impl Host, destination: Location, retention_seconds: Option<u64>) -> Result<bool> {
    list_own_markers(host, &host.open_archive(&destination.clone().inherit_encryption(None))?, &destination.url)
        .await?;
    let map = host.get_map();
    let table_id = open_state_table(host).await?;
    let mut settings = StoredState::<Option<Settings>>::load(host, table_id, SETTINGS_STATE_NAME).await?;
    let mut state = StoredState::<Option<Backup>>::load(host, table_id, BACKUP_STATE_NAME).await?;
    if let Some(backup) = &mut state.value {
        backup.load_settings(host).await?;
    }
    let epoch = fetch_table(host, BACKUP_TABLE_NAME).await?.filter(|table| !table.is_deleting).map(|table| table.id);
    let previous = state.value.as_ref().filter(|backup| backup.destination.has_same_url(&destination));
    let destination = destination.inherit_encryption(previous.map(|backup| &backup.destination));
    let archive = host.open_archive(&destination)?;
    let retention_seconds =
        retention_seconds.or(previous.map(|backup| backup.retention_seconds)).unwrap_or(DEFAULT_RETENTION_SECONDS);
    if let Some(backup) = state.value.as_ref().filter(|backup| Some(backup.epoch) == epoch) {
        if !backup.destination.has_same_url(&destination) {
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
        backup.record_key(host).await?;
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
    let probe = ArchivingTask::Probe(backup.get_names(0).get_marker_name());
    let probes = list_data_groups(&map).into_iter().map(|id| run_task::<()>(host, &backup.destination, id, &probe));
    try_join_all(probes).await.map_err(|error| match error {
        BackupError::Permanent(message) => {
            BackupError::Permanent(format!("not every node sees the destination: {message}"))
        }
        error => error,
    })?;
    backup.record_running_nodes(host).await;
    if let Some(stopped_backup) = &state.value {
        record_earlier_history(host, stopped_backup).await?;
    }
    try_commit_start(host, state, backup).await
}
