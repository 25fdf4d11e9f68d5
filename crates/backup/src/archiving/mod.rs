//! The running backup, which copies the tables and their changes to an archive.

pub(crate) mod backup_state;
mod base;
mod cluster_key;
pub(crate) mod commands;
pub(crate) mod gaps;
pub(crate) mod history;
pub(crate) mod identities;
pub(crate) mod lease_expiry;
pub(crate) mod own_histories;
pub(crate) mod pending_start;
pub(crate) mod points;
mod retention;
pub(crate) mod rounds;
mod scan_progress;
mod segment;
pub(crate) mod table_times;
pub(crate) mod task;
pub(crate) mod token_scan;
pub(crate) mod unlogged_tables;
mod unresponsive_groups;
