//! Restores, imports, exports and salvages.

pub(crate) mod cleanup;
pub(crate) mod commands;
pub(crate) mod dynamodb_format;
mod expired_manifests;
mod histories;
pub(crate) mod import;
pub(crate) mod indexes;
pub(crate) mod job;
mod lease;
pub(crate) mod load_window;
pub(crate) mod loading;
pub(crate) mod lost_jobs;
mod manifest_v1;
mod nearest_times;
mod order;
mod owners;
mod parts;
mod replay;
pub(crate) mod salvage;
pub(crate) mod scope;
pub(crate) mod selection;
mod sorting;
pub(crate) mod task;
pub(crate) mod task_memory;
mod tokens;
