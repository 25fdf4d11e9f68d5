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
}

pub fn format_status_with_backup(status: &StatusWithBackup) -> String {
    super::format_status(&status.cluster) + &status.backup.as_ref().map(format_backup_status).unwrap_or_default()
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
    let mut text = format!("The backup to {destination} is {state}, and {window}.\n");
    if let Some(problem) = status.problem.as_ref().filter(|_| status.is_running) {
        text += &format!("WARNING: the backup is not advancing: {problem}\n");
    }
    text
}
