//! Continuous backup, restore, import and export.
//!
//! One node, the *coordinator*, divides the work into idempotent tasks, which the leaders' nodes execute in parallel.
//! Everything reaches the cluster, the clock and the object store through [`Host`], so the simulator runs this code.
//!
//! Each layer uses only those before it: `format` and `cluster`, then `archiving`, then `jobs`. The entry points in
//! `commands`, `coordinator` and `workers` use them all.

mod archiving;
mod cluster;
mod commands;
mod coordinator;
mod format;
mod host;
mod jobs;
mod unix_time;
mod workers;

pub use archiving::commands::BackupStatus;
pub use archiving::gaps::{Gap, GapCause};
pub use archiving::table_times::fetch_table_times;
pub use commands::{Request, Response, execute_request};
pub use coordinator::run_node;
pub use coppicedb_protocol::{Location, S3Access};
pub use format::evidence::TimeBounds;
pub use host::{
    Archive, ArchiveEntries, BackupConfig, BackupError, ClockReadings, Host, ObjectInfo, ObjectVersion, Result,
};
pub use jobs::commands::JobStatus;
pub use jobs::import::{CsvOptions, ImportFormat};
pub use jobs::load_window::LoadWindow;
pub use jobs::loading::NewTable;
pub use jobs::salvage::SalvageStep;
pub use jobs::scope::RestoreScope;
pub use jobs::selection::{RestoreDiagnostics, TimeChoice};
pub use unix_time::{format_unix_ms, format_unix_time, parse_unix_time};
