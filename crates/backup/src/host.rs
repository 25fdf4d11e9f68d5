//! What this crate needs from the node that it runs in.

use crate::LoadWindow;
use bytes::Bytes;
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, Location, NodeId, PeerAddress, PeerClockBounds};
use futures_util::{Stream, TryStreamExt, future::ready};
use serde::{Deserialize, Serialize};
use std::{
    ops::{Range, RangeInclusive},
    sync::Arc,
    time::Duration,
};

/// The result of any operation of this crate.
pub type Result<T, E = BackupError> = std::result::Result<T, E>;

/// Why an operation failed. The text is for the operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum BackupError {
    /// A retry can succeed.
    #[error("{0}")]
    Transient(String),
    /// A retry fails in the same way.
    #[error("{0}")]
    Permanent(String),
}

impl BackupError {
    pub(crate) fn add_context(self, context: &str) -> Self {
        match self {
            Self::Transient(message) => Self::Transient(format!("{context}: {message}")),
            Self::Permanent(message) => Self::Permanent(format!("{context}: {message}")),
        }
    }
}

/// An entry of a listing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ObjectInfo {
    /// The path below the [`Location`].
    pub name: String,
    /// The size of the content.
    pub size_bytes: u64,
}

/// The present state of an object.
#[derive(Debug, PartialEq, Eq)]
pub struct ObjectVersion {
    /// The size of the content.
    pub size_bytes: u64,
    /// It changes with the content. Only the values that one node has read are comparable.
    pub revision: String,
}

/// A listing, or one page of it.
#[derive(Debug, Default)]
pub struct ArchiveEntries {
    /// What can be read.
    pub objects: Vec<ObjectInfo>,
    /// Invalid S3 keys, file names that are not UTF-8, links without a target, and special files.
    pub skipped_names: Vec<String>,
    /// The names of `objects` ascend, and those of all later pages are greater.
    pub is_sorted: bool,
}

/// An opened [`Location`]. An error names its object, and a missing object is a [`BackupError::Permanent`].
pub trait Archive {
    /// Stores an object atomically and durably.
    fn put_object(&self, name: &str, content: Bytes) -> impl Future<Output = Result<()>>;

    /// Returns `range` of an object, or all of it. The result is shorter if the object is.
    fn get_object(&self, name: &str, range: Option<Range<u64>>) -> impl Future<Output = Result<Bytes>>;

    /// Returns the objects below `directory` at any depth whose names are greater than `after`, in any order. A
    /// subdirectory whose file name fails `is_needed_directory` can be omitted, and need not be readable.
    fn list_objects_after(
        &self,
        directory: &str,
        after: &str,
        is_needed_directory: fn(&str) -> bool,
    ) -> impl Future<Output = Result<Vec<ObjectInfo>>> {
        async move { Ok(self.list_entries_after(directory, after, is_needed_directory).await?.objects) }
    }

    /// Like [`Self::list_objects_after`], and also returns the names that are no readable objects.
    fn list_entries_after(
        &self,
        directory: &str,
        after: &str,
        is_needed_directory: fn(&str) -> bool,
    ) -> impl Future<Output = Result<ArchiveEntries>> {
        let append_page = |mut entries: ArchiveEntries, page: ArchiveEntries| {
            entries.objects.extend(page.objects);
            entries.skipped_names.extend(page.skipped_names);
            ready(Ok(entries))
        };
        self.list_pages_after(directory, after, is_needed_directory).try_fold(ArchiveEntries::default(), append_page)
    }

    /// Like [`Self::list_entries_after`], in pages of bounded size. Listed objects can be deleted between two pages.
    fn list_pages_after(
        &self,
        directory: &str,
        after: &str,
        is_needed_directory: fn(&str) -> bool,
    ) -> impl Stream<Item = Result<ArchiveEntries>>;

    /// Returns the state of the object `name`, without a listing.
    fn describe_object(&self, name: &str) -> impl Future<Output = Result<ObjectVersion>>;

    /// Returns the Unix second at which `name` was stored, by the clock of the store's server, or `None` without one.
    fn fetch_upload_time(&self, name: &str) -> impl Future<Output = Result<Option<u64>>>;

    /// Returns bounds of the time since the Unix epoch that the store's server has now, if a response has shown its clock.
    fn estimate_server_time(&self) -> Option<RangeInclusive<Duration>>;

    /// Deletes an object if it exists.
    fn delete_object(&self, name: &str) -> impl Future<Output = Result<()>>;
}

/// The granularity of the work.
#[derive(Clone, Copy, Debug)]
pub struct BackupConfig {
    /// The time between two manifests.
    pub round_interval: Duration,
    /// The size of a log segment or a base file. A task handles a few times this.
    pub object_bytes: usize,
}

impl Default for BackupConfig {
    fn default() -> Self {
        Self { round_interval: Duration::from_secs(5), object_bytes: 4 << 20 }
    }
}

impl BackupConfig {
    pub(crate) fn get_task_bytes(self) -> u64 {
        4 * self.object_bytes as u64
    }

    /// Returns the size of one request to a group.
    pub(crate) fn get_chunk_bytes(self) -> usize {
        self.object_bytes / 16
    }
}

/// The result of a query of the machines' wall clocks.
#[derive(Clone, Debug)]
pub struct ClockReadings {
    /// The Unix seconds of up to two other machines. It is empty in a cluster of one machine.
    pub other_seconds: Vec<u64>,
    /// The same clocks, as precisely as they are known.
    pub other_bounds: Vec<PeerClockBounds>,
    /// This machine's clock follows a time service, or the operator trusts it.
    pub is_own_clock_synchronized: bool,
}

/// A node. Neither it nor its futures need to be `Send`.
pub trait Host {
    /// The client of an object store.
    type Archive: Archive;

    /// Returns the settings.
    fn get_config(&self) -> BackupConfig;

    /// Returns whether the node's process serves clients, whose requests long steps would delay.
    fn is_foreground_active(&self) -> bool {
        false
    }

    /// Returns the window that all shards of the node's process share.
    fn get_load_window(&self) -> &LoadWindow;

    /// Returns the id of the node.
    fn get_node_id(&self) -> NodeId;

    /// Returns the address that the node's process advertises now, which its map may not have yet.
    fn get_peer_address(&self) -> PeerAddress;

    /// Returns whether the node has ever started at another address than its stored map had.
    fn has_changed_address(&self) -> bool;

    /// Returns a value that a copy of the files of the node's data directory does not have.
    fn get_directory_id(&self) -> u64;

    /// Returns a value that stays when the machine reboots and differs on another one, if the machine has one.
    fn get_machine_id(&self) -> Option<u64>;

    /// Returns a value that identifies the cluster key, and may be published.
    fn get_key_fingerprint(&self) -> u64;

    /// Returns whether the node may send the messages of the format `version`.
    fn is_format_version_active(&self, version: u32) -> bool;

    /// Returns the node's copy of the cluster map.
    fn get_map(&self) -> Arc<ClusterMap>;

    /// Executes a request on the node.
    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult>;

    /// Returns a client for `location`.
    fn open_archive(&self, location: &Location) -> Result<Self::Archive>;

    /// Returns the wall clock's time since the Unix epoch.
    fn read_wall_clock(&self) -> Duration;

    /// Returns the time since some moment before the node started. It is never set.
    fn read_monotonic_clock(&self) -> Duration;

    /// Queries the other machines' wall clocks. Returns `None` if there are some and none answers.
    fn fetch_other_clocks(&self) -> impl Future<Output = Option<ClockReadings>>;

    /// Returns a Unix time that has passed even if one machine's wall clock is wrong, or `None` if none is known.
    fn fetch_agreed_unix_seconds(&self) -> impl Future<Output = Option<u64>>;

    /// Completes after `duration`.
    fn sleep(&self, duration: Duration) -> impl Future<Output = ()>;

    /// Returns a random value.
    fn generate_id(&self) -> u64;

    /// Runs `compute` where it delays no request.
    fn run_blocking<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> impl Future<Output = T>;
}
