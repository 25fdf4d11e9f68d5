//! Refuses a point that may be from a copy of the cluster. A *history* is the manifests of one backup name.

use crate::archiving::backup_state::load_backup;
use crate::archiving::history::format_cluster_name;
use crate::archiving::own_histories::OwnHistories;
use crate::format::manifest::Manifest;
use crate::jobs::selection::{ManifestSeconds, Selection, TimeChoice, list_manifest_seconds};
use crate::{Archive, BackupError, Host, Result, format_unix_time};
use std::collections::BTreeMap;

/// An error names this many histories, the latest ones.
const MAX_LISTED_COUNT: usize = 10;

pub(crate) fn parse_history_id(manifest_name: &str) -> &str {
    manifest_name.split('/').nth(1).unwrap_or_default()
}

/// Returns the id, the times and the confirmation of the latest histories.
async fn describe_histories(archive: &impl Archive, manifests: &ManifestSeconds) -> String {
    let mut histories = BTreeMap::new();
    for (name, &(first_seconds, last_seconds)) in manifests {
        histories.entry(parse_history_id(name)).or_insert((first_seconds, (name, last_seconds))).1 =
            (name, last_seconds);
    }
    let mut lines = String::new();
    for (id, (first_seconds, (last_name, last_seconds))) in histories.into_iter().rev().take(MAX_LISTED_COUNT) {
        let state = match Manifest::read_object(archive, last_name).await.map(|manifest| manifest.is_unconfirmed()) {
            Ok(true) => "unconfirmed",
            Ok(false) => "confirmed",
            Err(_) => "unreadable",
        };
        let [first, last] = [first_seconds, last_seconds].map(format_unix_time);
        lines += &format!("\n  --history {id}  {first} to {last}, {state}");
    }
    lines
}

/// Returns the manifests among which `choice` selects.
pub(crate) async fn list_chosen_manifests(archive: &impl Archive, choice: &TimeChoice) -> Result<ManifestSeconds> {
    let mut manifests = list_manifest_seconds(archive).await?;
    let Some(id) = choice.history.as_ref().filter(|_| !manifests.is_empty()) else { return Ok(manifests) };
    if manifests.keys().all(|name| parse_history_id(name) != id) {
        let histories = describe_histories(archive, &manifests).await;
        return Err(BackupError::Permanent(format!(
            "the source has no history={id:?}; its latest ones are:{histories}"
        )));
    }
    manifests.retain(|name, _| parse_history_id(name) == id);
    Ok(manifests)
}

impl Selection {
    /// Warns if the point has this cluster's id, but its state has not passed through it.
    pub(crate) async fn report_undone_history(&mut self, host: &impl Host) -> Result<()> {
        let id = parse_history_id(&self.manifest_name);
        let Some(backup) = load_backup(host).await?.filter(|_| id.contains(&format_cluster_name(host))) else {
            return Ok(());
        };
        // The coordinator saves the state after each manifest.
        let is_current = backup.name == id && self.manifest.number <= backup.get_manifest_number() + 1;
        if !is_current && !OwnHistories::load(host, &backup).await?.has_point(id, self.point.timestamp) {
            self.diagnostics.warnings.push(format!(
                "the latest time is in history={id}, which this cluster does not continue, so it can have writes that a \
                 rollback has undone and lacks those since; for the cluster's present state, wait until `coppice backup \
                 status` shows a later time"
            ));
        }
        Ok(())
    }

    /// Fails unless the point's history is confirmed by now, is named by `choice`, or is the one that this cluster writes.
    pub(crate) async fn check_history(
        &self,
        host: &impl Host,
        archive: &impl Archive,
        manifests: &ManifestSeconds,
        choice: &TimeChoice,
    ) -> Result<()> {
        if !self.manifest.is_unconfirmed() || choice.history.is_some() {
            return Ok(());
        }
        let id = parse_history_id(&self.manifest_name);
        let last_name = manifests.keys().rfind(|name| parse_history_id(name) == id).unwrap_or(&self.manifest_name);
        if load_backup(host).await?.is_some_and(|backup| backup.name == id)
            || !Manifest::read_object(archive, last_name).await?.is_unconfirmed()
        {
            return Ok(());
        }
        Err(BackupError::Permanent(format!(
            "time={} is in history={id}, which may be that of a copy: it began with another cluster key, or on copied, \
             moved or rolled-back disks, and nobody has confirmed it with `coppice backup start`. If that was the \
             original cluster, name this history, and otherwise an earlier one:{}",
            format_unix_time(self.point.unix_seconds),
            describe_histories(archive, manifests).await
        )))
    }
}
