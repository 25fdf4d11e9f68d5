//! Continuous backup, restore, import and export.
//!
//! One node, the *coordinator*, divides the work into idempotent tasks, which the leaders' nodes execute in parallel.
//! Everything reaches the cluster, the clock and the object store through [`Host`], so the simulator runs this code.

mod backup_state;
mod base;
mod block;
mod bounds;
mod clock;
mod cluster;
mod commands;
mod controller_outage;
mod coordinator;
mod dynamodb_format;
mod earlier_release;
mod evidence;
mod gaps;
mod group_clocks;
mod history;
mod host;
mod identities;
mod job;
mod job_cleanup;
mod job_owners;
mod lease;
mod listing;
mod loading;
mod log_index;
mod manifest;
mod missing_points;
mod nearest_times;
mod ordered_point;
mod parts;
mod pending_start;
mod point_log;
mod points;
mod replay;
mod retention;
mod rounds;
mod salvage;
mod scan_progress;
mod segment;
mod selection;
mod sorting;
mod state;
mod table_times;
mod task;
mod task_memory;
mod tokens;
mod unix_time;
mod unlogged_tables;
mod unresponsive_groups;

pub use commands::{BackupStatus, JobStatus, Request, Response, execute_request};
pub use coordinator::run_node;
pub use evidence::TimeBounds;
pub use gaps::{Gap, GapCause};
pub use host::{Archive, BackupConfig, BackupError, ClockReadings, Host, Location, ObjectInfo, Result, S3Access};
pub use loading::NewTable;
pub use salvage::SalvageStep;
pub use selection::Caveats;
pub use table_times::fetch_table_times;
pub use unix_time::{format_unix_ms, format_unix_time, parse_unix_time};
