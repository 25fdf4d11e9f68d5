//! Keeps each backup to one history of the cluster.
//!
//! Disks that were rolled back or copied hold the state of a backup that another history of the cluster has extended, or
//! still extends. A coordinator never adds to such a chain of manifests.
//!
//! Invariant: a coordinator saves the state before its first manifest and after each one. Its predecessors thus leave
//! at most manifests with the next number, and a verdict about a successor's manifests is never saved.

use crate::backup_state::Backup;
use crate::cluster::list_data_groups;
use crate::manifest::{MANIFEST_DIRECTORY, MARKER_DIRECTORY, ObjectNames, parse_name_numbers};
use crate::task::{Task, run_task};
use crate::{Archive, BackupError, Host, Result};
use coppicedb_protocol::{NodeState, PeerAddress};
use futures_util::future::join_all;
use std::collections::BTreeSet;

/// The manifests between two checks.
const CHECK_INTERVAL_MANIFEST_COUNT: u64 = 6;
/// Another history is abandoned if it adds no manifest within this many round intervals.
const OBSERVED_ROUND_COUNT: u32 = 4;
const MAX_ADDRESS_COUNT: usize = 32;
const REMEDY: &str =
    "on a copy of a cluster run `coppice backup stop`, and on the original repeat `coppice backup start`";

fn format_cluster_name(host: &impl Host) -> String {
    format!("{:016x}", host.get_map().cluster_id)
}

/// Returns the names of the markers of `archive`, unless another cluster has written one.
pub(crate) async fn list_own_markers(host: &impl Host, archive: &impl Archive, url: &str) -> Result<Vec<String>> {
    let names: Vec<_> = archive.list_objects(MARKER_DIRECTORY).await?.into_iter().map(|marker| marker.name).collect();
    if names.iter().any(|name| !name.contains(&format_cluster_name(host))) {
        let message = format!("{url} holds the backup of another cluster; choose another destination");
        return Err(BackupError::Permanent(message));
    }
    Ok(names)
}

/// Writes the marker of a new backup, and returns its name. That is above the names of all backups of `archive`.
pub(crate) async fn create_marker(host: &impl Host, archive: &impl Archive, url: &str) -> Result<String> {
    let markers = list_own_markers(host, archive, url).await?;
    let numbers = markers.iter().filter_map(|name| u64::from_str_radix(name.split('-').nth(1)?, 16).ok());
    let number = numbers.max().map_or(0, |number| number + 1);
    let backup_name = format!("{}-{number:08x}-{:016x}", format_cluster_name(host), host.generate_id());
    let names = ObjectNames { backup_name, manifest_number: 0 };
    archive.put_object(&names.get_marker_name(), "CoppiceDB backup\n".into()).await?;
    Ok(names.backup_name)
}

pub(crate) fn list_peer_addresses(host: &impl Host) -> Vec<PeerAddress> {
    let map = host.get_map();
    let nodes = map.nodes.values().filter(|node| node.shard_index == 0 && node.state != NodeState::Removed);
    let addresses = nodes.filter(|node| !node.is_gateway_only).map(|node| node.peer_address.clone());
    addresses.take(MAX_ADDRESS_COUNT).chain([host.get_peer_address()]).collect()
}

/// Fails unless a node runs at one of the backup's addresses. The map cannot tell, since a copy starts with the old one.
async fn check_addresses(host: &impl Host, backup: &Backup) -> Result<()> {
    let is_known = |address: &PeerAddress| backup.peer_addresses.contains(address);
    if backup.peer_addresses.is_empty() || is_known(&host.get_peer_address()) {
        return Ok(());
    }
    let read_address = |group_id| run_task::<PeerAddress>(host, &backup.destination, group_id, &Task::ReadAddress);
    let results = join_all(list_data_groups(&host.get_map()).into_iter().map(read_address)).await;
    if results.iter().flatten().any(is_known) {
        return Ok(());
    }
    results.into_iter().try_for_each(|result| result.map(drop))?;
    Err(BackupError::Permanent(format!("all nodes have new peer addresses, so this cluster may be a copy; {REMEDY}")))
}

/// What a coordinator does after a check.
#[derive(PartialEq)]
pub(crate) enum Verdict {
    Continue,
    /// It saves the changed state, and starts again from there.
    Restart,
}

/// What one coordinator knows about the manifests at the destination.
pub(crate) struct HistoryGuard {
    /// Only this coordinator may have written a manifest with a higher number.
    checked_number: u64,
    /// The manifests above `checked_number` that it has begun to write.
    own_names: BTreeSet<String>,
    is_verified: bool,
}

impl HistoryGuard {
    pub fn new(backup: &Backup) -> Self {
        Self { checked_number: backup.get_manifest_number() + 1, own_names: BTreeSet::new(), is_verified: false }
    }

    /// Returns whether the coordinator may change the destination.
    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    pub fn record_manifest(&mut self, name: String) {
        self.own_names.insert(name);
    }

    /// Returns the greatest name of the manifests that another coordinator has added to this backup or a later one.
    async fn find_foreign_manifest(&self, host: &impl Host, backup: &Backup) -> Result<Option<String>> {
        let first_name = backup.get_names(self.checked_number + 1).get_manifest_prefix();
        let archive = host.open_archive(&backup.destination)?;
        let objects = archive.list_objects_after(MANIFEST_DIRECTORY, &first_name).await?;
        let names = objects.into_iter().map(|object| object.name);
        Ok(names.filter(|name| name.contains(&format_cluster_name(host)) && !self.own_names.contains(name)).max())
    }

    /// Precedes each round. Fails while the backup must not advance.
    pub async fn check_history(&mut self, host: &impl Host, backup: &mut Backup) -> Result<Verdict> {
        let is_confirmed = backup.start_id != backup.checked_start_id;
        if backup.has_other_writer && !is_confirmed {
            return Err(BackupError::Permanent(format!("another cluster writes to this backup; {REMEDY}")));
        }
        if !self.is_verified && !is_confirmed {
            check_addresses(host, backup).await?;
        }
        let number = backup.get_manifest_number();
        let mut verdict = Verdict::Continue;
        if !self.is_verified || is_confirmed || number >= self.checked_number + CHECK_INTERVAL_MANIFEST_COUNT {
            if let Some(foreign_name) = self.find_foreign_manifest(host, backup).await? {
                tracing::warn!(foreign_name, "the destination has a manifest of another history of this cluster");
                if is_confirmed || (!self.is_verified && self.is_abandoned(host, backup, foreign_name).await?) {
                    start_new_chain(host, backup).await?;
                } else {
                    backup.has_other_writer = true;
                }
                verdict = Verdict::Restart;
            } else {
                backup.has_other_writer = false;
                self.is_verified = true;
                self.checked_number = self.checked_number.max(number);
                self.own_names.retain(|name| parse_name_numbers(name).next() > Some(self.checked_number));
            }
            backup.checked_start_id = backup.start_id;
        }
        backup.peer_addresses = list_peer_addresses(host);
        Ok(verdict)
    }

    async fn is_abandoned(&self, host: &impl Host, backup: &Backup, foreign_name: String) -> Result<bool> {
        host.sleep(host.get_config().round_interval * OBSERVED_ROUND_COUNT).await;
        Ok(self.find_foreign_manifest(host, backup).await? == Some(foreign_name))
    }
}

/// Continues under a new name and from a new base. The times of the old name stay restorable.
async fn start_new_chain(host: &impl Host, backup: &mut Backup) -> Result<()> {
    let name = create_marker(host, &host.open_archive(&backup.destination)?, &backup.destination.url).await?;
    let Backup { epoch, destination, retention_seconds, start_id, round_timestamp, .. } = std::mem::take(backup);
    *backup = Backup {
        name,
        epoch,
        destination,
        retention_seconds,
        start_id,
        round_timestamp,
        has_logged_all_loads: true,
        ..Backup::default()
    };
    Ok(())
}
