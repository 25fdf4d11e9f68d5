//! A shard as backups and jobs see it.

use super::backend::NodeBackend;
use coppicedb_api::{Backend, BackupState};
use coppicedb_backup::{
    BackupConfig, BackupStatus, ClockReadings, Host, LoadWindow, Location, Request, Response, Result,
};
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_object_store::ObjectArchive;
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, NodeId, PeerAddress, TableRecord};
use std::sync::{Arc, LazyLock, atomic::Ordering};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io, os::unix::fs::MetadataExt, path::Path};

/// Reports that include the backup's state must not wait for a group without a quorum.
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

/// The id is confidential, so only the exclusive or of its halves leaves the machine.
static MACHINE_ID: LazyLock<Option<u64>> = LazyLock::new(|| {
    let id = u128::from_str_radix(fs::read_to_string("/etc/machine-id").ok()?.trim(), 16).ok()?;
    Some((id >> 64) as u64 ^ id as u64)
});

/// Returns a value that stays when the directory `path` is renamed or mounted again, and differs in a copy of it.
pub fn read_directory_id(path: &Path) -> io::Result<u64> {
    let metadata = path.metadata()?;
    let created = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    Ok(metadata.ino().rotate_left(32) ^ created.as_nanos() as u64)
}

pub struct BackupHost<'a>(pub &'a NodeBackend);

impl BackupHost<'_> {
    /// Returns `None` if the state is unavailable.
    pub async fn fetch_status(&self) -> Option<BackupStatus> {
        // A node outside any cluster has no controller to ask, and would wait for the whole timeout.
        if self.get_map().nodes.is_empty() {
            return None;
        }
        let request = Box::pin(coppicedb_backup::execute_request(self, Request::BackupStatus));
        match tokio::time::timeout(STATUS_TIMEOUT, request).await {
            Ok(Ok(Response::Backup(status))) => Some(status),
            _ => None,
        }
    }

    /// Returns `None` if the state is unavailable.
    pub async fn fetch_table_state(&self, table: &TableRecord) -> Option<BackupState> {
        let request = Box::pin(coppicedb_backup::fetch_table_times(self, table));
        let times = tokio::time::timeout(STATUS_TIMEOUT, request).await.ok()?.ok()?;
        Some(BackupState { is_running: times.is_some(), restorable_times: times.flatten() })
    }
}

impl Host for BackupHost<'_> {
    type Archive = ObjectArchive;

    fn get_config(&self) -> BackupConfig {
        BackupConfig::default()
    }

    fn is_foreground_active(&self) -> bool {
        self.0.get_shared_state().budget.is_foreground_active(self.read_monotonic_clock())
    }

    fn get_load_window(&self) -> &LoadWindow {
        &self.0.get_shared_state().load_window
    }

    fn get_node_id(&self) -> NodeId {
        self.0.get_node_id()
    }

    fn get_peer_address(&self) -> PeerAddress {
        self.0.get_shared_state().peer_address.clone()
    }

    fn has_changed_address(&self) -> bool {
        self.0.get_shared_state().has_changed_address.load(Ordering::Relaxed)
    }

    fn get_machine_id(&self) -> Option<u64> {
        *MACHINE_ID
    }

    fn get_key_fingerprint(&self) -> u64 {
        self.0.get_shared_state().key_fingerprint
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        coppicedb_api::Backend::is_format_version_active(self.0, version)
    }

    fn get_directory_id(&self) -> u64 {
        self.0.get_shared_state().directory_id
    }

    fn get_map(&self) -> Arc<ClusterMap> {
        self.0.get_cluster_map()
    }

    fn execute_request(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.0.execute(request)
    }

    fn open_archive(&self, location: &Location) -> Result<ObjectArchive> {
        ObjectArchive::open(location)
    }

    fn read_wall_clock(&self) -> Duration {
        UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.0.get_shared_state().get_start_time().elapsed()
    }

    async fn fetch_other_clocks(&self) -> Option<ClockReadings> {
        match self.0.get_shared_state().call_admin(AdminRequest::Time).await {
            Some(Ok(AdminResponse::Time(time))) => Some(ClockReadings {
                other_seconds: time.other_readings,
                other_bounds: time.other_bounds,
                is_own_clock_synchronized: time.is_own_clock_synchronized,
            }),
            _ => None,
        }
    }

    async fn fetch_agreed_unix_seconds(&self) -> Option<u64> {
        match self.0.get_shared_state().call_admin(AdminRequest::Time).await {
            Some(Ok(AdminResponse::Time(time))) => time.expiry_unix_seconds,
            _ => None,
        }
    }

    fn sleep(&self, duration: Duration) -> impl Future<Output = ()> {
        tokio::time::sleep(duration)
    }

    fn generate_id(&self) -> u64 {
        getrandom::u64().expect("the operating system provides random bytes")
    }

    async fn run_blocking<T: Send + 'static>(&self, compute: impl FnOnce() -> T + Send + 'static) -> T {
        tokio::task::spawn_blocking(compute).await.expect("a panic ends the process")
    }
}
