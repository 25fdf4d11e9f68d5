//! The replicated state of a backup. The coordinator writes its progress and the operator its settings, each in an item
//! of their own, so that neither interrupts the other.

use crate::archiving::gaps::Discontinuity;
use crate::archiving::identities::{ConfirmedNodes, NodeIdentity};
use crate::archiving::lease_expiry::LeaseObservation;
use crate::archiving::retention::RetainedBase;
use crate::archiving::scan_progress::ScanState;
use crate::cluster::state::load_state;
use crate::format::manifest::{ObjectNames, RestorePoint, parse_name_numbers};
use crate::{Host, Location, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, PeerAddress, Timestamp};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub(crate) const BACKUP_STATE_NAME: &str = "backup";
pub(crate) const SETTINGS_STATE_NAME: &str = "backup-settings";

/// The arguments of the latest `backup start` on a backup that was already running.
#[derive(Serialize, Deserialize)]
pub(crate) struct Settings {
    pub epoch: TableId,
    /// Random for each command.
    pub start_id: u64,
    #[serde(default)]
    pub confirmed_nodes: ConfirmedNodes,
    /// The last manifest that is known to precede the command, which supersedes no history with a later one.
    pub confirmed_manifest_name: Option<String>,
    pub destination: Location,
    pub retention_seconds: u64,
}

/// The progress of a backup. The state of an earlier release lacks some fields.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Backup {
    pub name: String,
    /// See [`coppicedb_protocol::ArchiveRequest::Mark`].
    pub epoch: TableId,
    pub destination: Location,
    pub retention_seconds: u64,
    /// The [`Settings::start_id`] of `destination` and `retention_seconds`.
    pub start_id: u64,
    /// The `start_id` at the latest check of the history. Any other is the operator's confirmation of `confirmed_nodes`.
    pub checked_start_id: u64,
    /// From the [`Settings`] of `start_id`.
    #[serde(skip)]
    pub confirmed_nodes: ConfirmedNodes,
    /// From the [`Settings`] of `start_id`.
    #[serde(skip)]
    pub confirmed_manifest_name: Option<String>,
    /// The addresses of some nodes of the cluster that owns the backup.
    pub peer_addresses: Vec<PeerAddress>,
    /// Those of some of its nodes, the latest last.
    pub identities: Vec<NodeIdentity>,
    /// The number of the last [registration](crate::archiving::identities::register_identity) that was added to `identities`.
    pub last_registration_number: u64,
    /// See [`crate::format::manifest::Header::is_unconfirmed`].
    pub is_unconfirmed: bool,
    /// The nodes differ from those that wrote the last manifest.
    pub is_possible_copy: bool,
    /// The backup is new, and the destination had manifests that its predecessor did not write.
    pub has_unknown_predecessor: bool,
    /// This release has scanned the base. An earlier one archived no tokens.
    pub has_scanned_tokens: bool,
    /// When the tokens that the base of an earlier release lacks had been added to the log.
    pub token_scan_timestamp: Option<Timestamp>,
    /// The scan that gives the next base.
    pub scan: Option<ScanState>,
    /// Another cluster was found to write to the destination.
    pub has_other_writer: bool,
    pub manifest_name: Option<String>,
    /// The oldest first.
    pub bases: Vec<RetainedBase>,
    /// The objects of lower manifest numbers are deleted.
    pub first_stored_number: u64,
    /// The jobs that had leases at the latest deletion, by the id of their temporary directory.
    pub leases: BTreeMap<String, LeaseObservation>,
    /// This release has started the chain, so it has no [unlogged tables](crate::archiving::unlogged_tables).
    pub has_logged_all_loads: bool,
    /// When the base was adopted, while it has no point.
    pub base_timestamp: Option<Timestamp>,
    pub latest_point: Option<RestorePoint>,
    /// Each point after `latest_point` has the writes that were acknowledged before this Unix time.
    pub includes_writes_before_ms: Option<u64>,
    /// The latest ones, the oldest first.
    pub gaps: Vec<Discontinuity>,
    /// A group has dropped its change log since `latest_point`.
    pub has_dropped_changes: bool,
    /// When the latest round ended, or else when the backup started.
    pub round_timestamp: Option<Timestamp>,
    /// Why the latest round made nothing restorable.
    #[serde(rename = "problem")]
    pub last_error: Option<String>,
    /// Why the latest deletion of expired objects failed.
    #[serde(rename = "deletion_problem")]
    pub last_deletion_error: Option<String>,
}

/// Returns the latest backup, with the operator's latest settings.
pub(crate) async fn load_backup(host: &impl Host) -> Result<Option<Backup>> {
    let mut backup: Option<Backup> = load_state(host, BACKUP_STATE_NAME).await?;
    if let Some(backup) = &mut backup {
        backup.load_settings(host).await?;
    }
    Ok(backup)
}

impl Backup {
    pub fn is_running(&self, map: &ClusterMap) -> bool {
        !map.is_table_dropped(self.epoch)
    }

    pub fn get_names(&self, manifest_number: u64) -> ObjectNames {
        ObjectNames { backup_name: self.name.clone(), manifest_number }
    }

    /// Returns 0 before the first manifest.
    pub fn get_manifest_number(&self) -> u64 {
        self.manifest_name.as_deref().and_then(|name| parse_name_numbers(name).next()).unwrap_or(0)
    }

    /// Adopts the operator's latest settings.
    pub async fn load_settings(&mut self, host: &impl Host) -> Result<()> {
        let settings: Option<Settings> = load_state(host, SETTINGS_STATE_NAME).await?;
        if let Some(settings) = settings.filter(|settings| settings.epoch == self.epoch) {
            Settings {
                start_id: self.start_id,
                confirmed_nodes: self.confirmed_nodes,
                confirmed_manifest_name: self.confirmed_manifest_name,
                destination: self.destination,
                retention_seconds: self.retention_seconds,
                ..
            } = settings;
        }
        Ok(())
    }
}
