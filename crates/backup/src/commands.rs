//! An operator's requests, which any node executes. Their JSON forms are part of the admin API.

use crate::archiving::commands::{BackupStatus, describe_backup, start_backup, stop_backup};
use crate::jobs::commands::{JobStatus, describe_job, plan_export, plan_restore, start_job};
use crate::jobs::import::incremental::plan_incremental_import;
use crate::jobs::import::{ImportFormat, plan_import};
use crate::jobs::job::{JobKind, JobSlot};
use crate::jobs::salvage::{SalvageStep, StagedSalvage, execute_step};
use crate::jobs::scope::RestoreScope;
use crate::jobs::selection::TimeChoice;
use crate::{BackupError, Host, Location, Result};
use coppicedb_model::KeySchema;
use serde::{Deserialize, Serialize};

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
        #[serde(default)]
        scope: RestoreScope,
    },
    Import {
        source: Location,
        table: String,
        key_schema: KeySchema,
        #[serde(default)]
        format: ImportFormat,
    },
    /// Applies the incremental export in the directory `source` to an imported table.
    IncrementalImport {
        source: Location,
        table: String,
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
    /// Describes the latest restore, import or salvage.
    JobStatus,
    ExportStatus,
    SalvageStart,
    SalvageStep {
        job_id: u64,
        step: SalvageStep,
    },
    /// Like `Restore`, with every option of the point. Release 0.2.0 lacks it, and the next one.
    RestoreWithChoice {
        source: Location,
        choice: TimeChoice,
        table_suffix: String,
        #[serde(default)]
        scope: RestoreScope,
    },
    ExportWithChoice {
        source: Option<Location>,
        choice: TimeChoice,
        table: String,
        destination: Location,
    },
}

impl Request {
    /// The values of `operation`.
    pub const OPERATIONS: [&str; 13] = [
        "backup_start",
        "backup_stop",
        "backup_status",
        "restore",
        "import",
        "incremental_import",
        "export",
        "job_status",
        "export_status",
        "salvage_start",
        "salvage_step",
        "restore_with_choice",
        "export_with_choice",
    ];

    /// Returns the equal `Restore` or `Export` if there is one, which a node of release 0.2.0 accepts too.
    pub fn into_compatible(self) -> Self {
        match self {
            Self::RestoreWithChoice {
                source,
                choice: TimeChoice { time, allow_uncertain, allow_unordered: false, history: None },
                table_suffix,
                scope,
            } => Self::Restore { source, time, allow_uncertain, table_suffix, scope },
            Self::ExportWithChoice {
                source,
                choice: TimeChoice { time, allow_uncertain, allow_unordered: false, history: None },
                table,
                destination,
            } => Self::Export { source, time, allow_uncertain, table, destination },
            request => request,
        }
    }
}

/// The answer to a [`Request`]. It serializes as its content.
#[derive(Clone, Debug, Serialize)]
#[serde(untagged)]
#[allow(missing_docs)]
pub enum Response {
    Backup(BackupStatus),
    Job(JobStatus),
}

/// Executes an operator's request.
pub async fn execute_request(host: &impl Host, request: Request) -> Result<Response> {
    if host.get_map().cluster_id == 0 {
        return Err(BackupError::Transient("the node has not joined a cluster".into()));
    }
    let mut status = JobStatus::default();
    let kind = match request {
        Request::BackupStart { destination, retention_seconds } => {
            return start_backup(host, destination, retention_seconds).await.map(Response::Backup);
        }
        Request::BackupStop => return stop_backup(host).await.map(Response::Backup),
        Request::BackupStatus => return describe_backup(host).await.map(Response::Backup),
        Request::SalvageStart => JobKind::Salvage(StagedSalvage::default()),
        Request::SalvageStep { job_id, step } => return execute_step(host, job_id, step).await.map(Response::Job),
        Request::JobStatus => return describe_job(host, JobSlot::Load).await.map(Response::Job),
        Request::ExportStatus => return describe_job(host, JobSlot::Export).await.map(Response::Job),
        Request::Restore { source, time, allow_uncertain, table_suffix, scope } => {
            plan_restore(
                host,
                source,
                TimeChoice { time, allow_uncertain, ..TimeChoice::default() },
                table_suffix,
                scope,
                &mut status,
            )
            .await?
        }
        Request::RestoreWithChoice { source, choice, table_suffix, scope } => {
            plan_restore(host, source, choice, table_suffix, scope, &mut status).await?
        }
        Request::ExportWithChoice { source, choice, table, destination } => {
            plan_export(host, source, choice, &table, destination, &mut status).await?
        }
        Request::Import { source, table, key_schema, format } => {
            plan_import(host, source, format, table, key_schema, &mut status).await?
        }
        Request::IncrementalImport { source, table } => {
            plan_incremental_import(host, source, table, &mut status).await?
        }
        Request::Export { source, time, allow_uncertain, table, destination } => {
            plan_export(
                host,
                source,
                TimeChoice { time, allow_uncertain, ..TimeChoice::default() },
                &table,
                destination,
                &mut status,
            )
            .await?
        }
    };
    start_job(host, kind, status).await.map(Response::Job)
}
