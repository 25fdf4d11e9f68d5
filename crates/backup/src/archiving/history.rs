//! Keeps each backup to one history of the cluster.
//!
//! Disks that were rolled back or copied hold the state of a backup that another history of the cluster has extended, or
//! still extends. A coordinator never adds to such a chain of manifests.
//!
//! Invariant: a coordinator saves the state before its first manifest and after each one. Its predecessors thus leave
//! at most manifests with the next number, and a verdict about a successor's manifests is never saved.

use crate::archiving::backup_state::Backup;
use crate::archiving::identities::{NodeChange, list_peer_addresses};
use crate::archiving::own_histories::record_earlier_history;
use crate::cluster::requests::call_archive;
use crate::format::listing::list_own_objects;
use crate::format::manifest::{MANIFEST_DIRECTORY, MARKER_DIRECTORY, Manifest, ObjectNames, parse_name_numbers};
use crate::{Archive, BackupError, Host, Location, Result};
use coppicedb_protocol::{ArchiveRequest, ArchiveResponse, GroupId, LogPosition};
use futures_util::future::try_join_all;
use std::collections::BTreeSet;

/// The manifests between two checks.
const CHECK_INTERVAL_MANIFEST_COUNT: u64 = 6;
/// Another history is abandoned if it adds no manifest within this many round intervals.
const OBSERVED_ROUND_COUNT: u32 = 4;
const REMEDY: &str =
    "on a copy of a cluster run `coppice backup stop`, and on the original repeat `coppice backup start`";

pub(crate) fn format_cluster_name(host: &impl Host) -> String {
    format!("{:016x}", host.get_map().cluster_id)
}

/// Returns the names of the markers of `archive`, unless another cluster has written one.
pub(crate) async fn list_own_markers(host: &impl Host, archive: &impl Archive, url: &str) -> Result<Vec<String>> {
    let names: Vec<_> =
        list_own_objects(archive, MARKER_DIRECTORY, "").await?.into_iter().map(|marker| marker.name).collect();
    if names.iter().any(|name| !name.contains(&format_cluster_name(host))) {
        let message = format!("{url} holds the backup of another cluster; choose another destination");
        return Err(BackupError::Permanent(message));
    }
    Ok(names)
}

/// Writes the marker of a new backup, and returns its name. That is above the names of all backups of `archive`.
pub(crate) async fn create_marker(host: &impl Host, archive: &impl Archive, url: &str) -> Result<String> {
    let mut names = list_own_markers(host, archive, url).await?;
    // The manifests of a backup whose marker was deleted would otherwise pass for the latest.
    let last_name = names.iter().max().and_then(|name| name.strip_prefix(MARKER_DIRECTORY));
    let after = last_name.map(|name| format!("{MANIFEST_DIRECTORY}{name}~")).unwrap_or_default();
    let later_manifests = list_own_objects(archive, MANIFEST_DIRECTORY, &after).await?;
    names.extend(later_manifests.into_iter().map(|object| object.name));
    let numbers = names.iter().filter_map(|name| u64::from_str_radix(name.split('-').nth(1)?, 16).ok());
    let number = numbers.max().map_or(0, |number| number + 1);
    let backup_name = format!("{}-{number:08x}-{:016x}", format_cluster_name(host), host.generate_id());
    let names = ObjectNames { backup_name, manifest_number: 0 };
    names.write_marker(archive).await?;
    Ok(names.backup_name)
}

/// Returns whether `destination` has manifests of this cluster that follow those of its stopped backup `previous`.
pub(crate) async fn has_other_history(
    host: &impl Host,
    previous: Option<&Backup>,
    destination: &Location,
) -> Result<bool> {
    let previous = previous.filter(|previous| previous.manifest_name.is_some()).cloned();
    let previous = previous.unwrap_or(Backup { has_unknown_predecessor: true, ..Backup::default() });
    let backup = Backup { destination: destination.clone(), ..previous };
    Ok(!HistoryGuard::new(&backup).list_foreign_manifests(host, &backup).await?.is_empty())
}

/// Returns the greatest name of this cluster's manifests, if it follows the last one of `backup`.
pub(crate) async fn find_later_manifest(
    host: &impl Host,
    archive: &impl Archive,
    backup: &Backup,
) -> Result<Option<String>> {
    Ok(list_cluster_manifests(host, archive, backup.manifest_name.as_deref().unwrap_or_default()).await?.pop_last())
}

/// Returns the names of this cluster's manifests that are greater than `after`.
async fn list_cluster_manifests(host: &impl Host, archive: &impl Archive, after: &str) -> Result<BTreeSet<String>> {
    let names = list_own_objects(archive, MANIFEST_DIRECTORY, after).await?.into_iter().map(|object| object.name);
    Ok(names.filter(|name| name.contains(&format_cluster_name(host))).collect())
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

    /// Checks what successful rounds would have shown: the destination has the marker and the last manifest of `backup`,
    /// and no other writer.
    pub async fn can_delete_after_failure(&self, host: &impl Host, backup: &Backup) -> Result<bool> {
        let Some(name) = backup.manifest_name.as_ref().filter(|_| self.is_verified) else { return Ok(false) };
        let archive = host.open_archive(&backup.destination)?;
        backup.get_names(backup.get_manifest_number()).check_marker(&archive).await?;
        Manifest::read_object(&archive, name).await?;
        Ok(self.list_foreign_manifests(host, backup).await?.is_empty())
    }

    pub fn record_manifest(&mut self, name: String) {
        self.own_names.insert(name);
    }

    /// Returns the names of the manifests that another coordinator has added to this backup or a later one, or to
    /// any while the backup has an unknown predecessor.
    async fn list_foreign_manifests(&self, host: &impl Host, backup: &Backup) -> Result<BTreeSet<String>> {
        let first_name = backup.get_names(self.checked_number + 1).get_manifest_prefix();
        let first_name = if backup.has_unknown_predecessor { String::new() } else { first_name };
        let archive = host.open_archive(&backup.destination)?;
        let names = list_cluster_manifests(host, &archive, &first_name).await?;
        Ok(names.into_iter().filter(|name| !self.own_names.contains(name)).collect())
    }

    /// Precedes each round. Fails while the backup must not advance.
    pub async fn check_history(&mut self, host: &impl Host, backup: &mut Backup) -> Result<Verdict> {
        let is_paused = backup.has_other_writer && backup.start_id == backup.checked_start_id;
        let mut change =
            if self.is_verified || is_paused { NodeChange::Unchanged } else { backup.compare_nodes(host).await? };
        if !self.is_verified && !is_paused && backup.has_other_key(host).await? {
            // A confirmation records its key, so a pending one is from before the change.
            backup.checked_start_id = backup.start_id;
            if change == NodeChange::Unchanged {
                change = NodeChange::NewDirectories;
            }
        }
        backup.is_possible_copy |= change != NodeChange::Unchanged;
        // `compare_nodes` has discarded a confirmation that was copied with the disks.
        let is_confirmed = backup.start_id != backup.checked_start_id;
        if backup.has_other_writer && !is_confirmed {
            return Err(BackupError::Permanent(format!("another cluster writes to this backup; {REMEDY}")));
        }
        if change == NodeChange::NewAddresses && !is_confirmed {
            let message = format!("all nodes have new peer addresses, so this cluster may be a copy; {REMEDY}");
            return Err(BackupError::Permanent(message));
        }
        let number = backup.get_manifest_number();
        let mut verdict = Verdict::Continue;
        if !self.is_verified || is_confirmed || number >= self.checked_number + CHECK_INTERVAL_MANIFEST_COUNT {
            let foreign_names = self.list_foreign_manifests(host, backup).await?;
            if !foreign_names.is_empty() || (change == NodeChange::NewDirectories && !is_confirmed) {
                let foreign_name = foreign_names.last();
                tracing::warn!(foreign_name, "another history of this cluster has written to the backup, or still may");
                if (is_confirmed || !self.is_verified) && self.is_abandoned(host, backup, foreign_name).await? {
                    if is_confirmed && foreign_name > backup.confirmed_manifest_name.as_ref() {
                        // The other history has advanced since the command, as when the disks are rolled back to it.
                        backup.checked_start_id = backup.start_id;
                        return Ok(Verdict::Restart);
                    }
                    // Disks that are older than their own chain may be from different moments, and the pending points
                    // of a copy would hide the original's.
                    let is_original = (is_confirmed && backup.has_other_writer)
                        || !foreign_names.iter().any(|name| name.contains(&backup.name));
                    let is_original = foreign_names.is_empty() || (is_original && !backup.is_possible_copy);
                    let is_predecessor = backup.has_unknown_predecessor
                        && foreign_name < Some(&backup.get_names(0).get_manifest_prefix());
                    let is_unconfirmed = !is_confirmed && (backup.is_unconfirmed || !is_predecessor);
                    start_new_chain(host, backup, is_original && is_log_continuous(host, backup).await?).await?;
                    backup.is_unconfirmed = is_unconfirmed;
                } else {
                    backup.has_other_writer = true;
                }
                verdict = Verdict::Restart;
            } else {
                if !self.is_verified {
                    backup.record_key(host).await?;
                }
                (backup.has_other_writer, backup.is_possible_copy, backup.has_unknown_predecessor) =
                    (false, false, false);
                backup.is_unconfirmed &= !is_confirmed;
                self.is_verified = true;
                self.checked_number = self.checked_number.max(number);
                self.own_names.retain(|name| parse_name_numbers(name).next() > Some(self.checked_number));
            }
            backup.checked_start_id = backup.start_id;
            backup.refresh_identities(host).await;
        }
        backup.peer_addresses = list_peer_addresses(host);
        Ok(verdict)
    }

    async fn is_abandoned(&self, host: &impl Host, backup: &Backup, foreign_name: Option<&String>) -> Result<bool> {
        host.sleep(host.get_config().round_interval * OBSERVED_ROUND_COUNT).await;
        Ok(self.list_foreign_manifests(host, backup).await?.last() == foreign_name)
    }
}

/// Returns whether the backup's last manifest and its base still exist, and every group's log continues from it.
async fn is_log_continuous(host: &impl Host, backup: &Backup) -> Result<bool> {
    let archive = host.open_archive(&backup.destination)?;
    let check_position = async |(group_id, position): (GroupId, LogPosition)| {
        let request = ArchiveRequest::Mark { epoch: backup.epoch, archived: Some(position) };
        let response = call_archive(host, Some(group_id), request).await?;
        Ok(matches!(response, Some(ArchiveResponse::Mark(mark)) if mark.end.logged_bytes >= position.logged_bytes))
    };
    let check_manifest = async {
        let Some(name) = &backup.manifest_name else { return Ok(false) };
        let Manifest { base: Some(base), positions, .. } = Manifest::read_object(&archive, name).await? else {
            return Ok(false);
        };
        archive.get_object(&base.index.object_name, Some(0..1)).await?;
        Ok(try_join_all(positions.into_iter().map(check_position))
            .await?
            .into_iter()
            .all(|is_continuous| is_continuous))
    };
    match check_manifest.await {
        Err(BackupError::Permanent(_)) => Ok(false),
        result => result,
    }
}

/// Continues under a new name, so that the objects of the old one are neither extended nor deleted. The new chain starts
/// at the last manifest if `keeps_manifests` is set, which makes the pending points restorable, and else at a new base.
async fn start_new_chain(host: &impl Host, backup: &mut Backup, keeps_manifests: bool) -> Result<()> {
    let name = create_marker(host, &host.open_archive(&backup.destination)?, &backup.destination.url).await?;
    // Otherwise the disks can be from different moments, and lack what the last point has.
    if keeps_manifests {
        record_earlier_history(host, backup).await?;
    }
    let previous = std::mem::take(backup);
    *backup = if keeps_manifests {
        Backup { name, has_other_writer: false, is_possible_copy: false, scan: None, ..previous }
    } else {
        let Backup { epoch, destination, retention_seconds, start_id, round_timestamp, .. } = previous;
        let last_registration_number = previous.last_registration_number;
        let backup = Backup { has_logged_all_loads: true, last_registration_number, ..Backup::default() };
        Backup { name, epoch, destination, retention_seconds, start_id, round_timestamp, ..backup }
    };
    Ok(())
}
