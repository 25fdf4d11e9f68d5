//! The state of the backup, alone and as a part of the cluster's status.

use coppicedb_backup::{BackupStatus, format_unix_time};
use coppicedb_controller::ClusterStatus;
use serde::{Deserialize, Serialize};

/// The response of the admin operation `status`.
#[derive(Serialize, Deserialize)]
pub struct StatusWithBackup {
    #[serde(flatten)]
    pub cluster: ClusterStatus,
    /// `None` if it is unavailable.
    pub backup: Option<BackupStatus>,
    /// The lines of [`super::format_resource_warnings`], for the console.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub warnings: Vec<String>,
}

pub fn format_status_with_backup(status: &StatusWithBackup) -> String {
    super::format_status(&status.cluster) + &status.backup.as_ref().map(format_backup_status).unwrap_or_default()
}

/// `humantime` would print 35 days as a month and a fraction of days.
pub(super) fn format_retention(seconds: u64) -> String {
    let mut units = [(86_400, "day"), (3_600, "hour"), (60, "minute")].into_iter();
    let (unit_seconds, unit) = units.find(|unit| seconds.is_multiple_of(unit.0)).unwrap_or((1, "second"));
    super::format_count(seconds / unit_seconds, unit, &format!("{unit}s"))
}

pub fn format_backup_status(status: &BackupStatus) -> String {
    let Some(destination) = &status.destination else {
        return "No backup is running; see `coppice backup start --help`.\n".into();
    };
    let window = match status.earliest_restorable_time.zip(status.latest_restorable_time) {
        Some((first, last)) => format!("restorable from {} to {}", format_unix_time(first), format_unix_time(last)),
        None => "not restorable before its first scan of the tables ends".into(),
    };
    let state = if status.is_running { "running" } else { "stopped" };
    let retention = format_retention(status.retention_seconds.unwrap_or_default());
    let mut text = format!("The backup to {destination} is {state}, and {window}. Its retention is {retention}.\n");
    for gap in &status.gaps {
        let [start, end] = [gap.start, gap.end].map(format_unix_time);
        text += &format!("Not restorable from this cluster's history: {start} to {end}, because {}.\n", gap.cause);
    }
    if let Some(message) = status.last_error.as_ref().filter(|_| status.is_running) {
        text += &format!("WARNING: the backup is not advancing: {message}\n");
    }
    if let Some(message) = status.last_deletion_error.as_ref().filter(|_| status.is_running) {
        text += &format!("WARNING: the expired objects of the backup are not deleted: {message}\n");
    }
    if status.is_unconfirmed && status.is_running {
        text += "WARNING: the backup has started a new history, because disks were copied or rolled back, or the cluster \
                 key is new; on a copy of a cluster run `coppice backup stop`, and otherwise repeat `coppice backup start`\n";
    }
    text
}
