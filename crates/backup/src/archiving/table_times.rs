//! The first second at which each table is restorable. It comes from the manifests, because a table's time of creation
//! is that of one machine's clock, and precedes its commit.

use crate::archiving::backup_state::{Backup, load_backup};
use crate::cluster::state::StoredState;
use crate::format::manifest::Manifest;
use crate::{Host, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::TableRecord;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

const TIMES_STATE_NAME: &str = "table-times";

/// The restorable tables of the latest point. It is `None` until this release has archived one.
type FirstSeconds = Option<BTreeMap<TableId, u64>>;

fn get_creation_seconds(table: &TableRecord) -> u64 {
    table.created_unix_ms.div_ceil(1_000)
}

/// Updates the stored seconds for `manifest`, which is written. A repetition for a later manifest gives later seconds.
pub(crate) async fn record_table_times(
    host: &impl Host,
    backup: &Backup,
    manifest: &Manifest,
    unlogged_ids: &BTreeSet<TableId>,
) -> Result<()> {
    let Some(&last_point) = manifest.points.last() else { return Ok(()) };
    let mut state = StoredState::<FirstSeconds>::load(host, backup.epoch, TIMES_STATE_NAME).await?;
    let mut first_seconds: BTreeMap<TableId, u64> =
        manifest.list_tables(last_point).0.iter().map(|table| (table.id, u64::MAX)).collect();
    for (table, seconds) in &manifest.tables {
        let earlier_seconds = match &state.value {
            Some(stored) => stored.get(&table.id).copied(),
            // Only the creation tells since when the manifests of an earlier release have the table.
            None => {
                (!backup.has_logged_all_loads && !unlogged_ids.contains(&table.id)).then(|| get_creation_seconds(table))
            }
        };
        if let Some(first) = first_seconds.get_mut(&table.id) {
            *first = (*first).min(*seconds.start()).min(earlier_seconds.unwrap_or(u64::MAX));
        }
    }
    if state.value.as_ref() != Some(&first_seconds) {
        state.value = Some(first_seconds);
        state.save(host).await?;
    }
    Ok(())
}

/// Returns `None` if no backup runs, and otherwise the first and the last Unix second of `table` in it, if it has any.
pub async fn fetch_table_times(host: &impl Host, table: &TableRecord) -> Result<Option<Option<RangeInclusive<u64>>>> {
    let Some(backup) = load_backup(host).await?.filter(|backup| backup.is_running(&host.get_map())) else {
        return Ok(None);
    };
    let Some((base, latest_point)) = backup.bases.first().zip(backup.latest_point) else { return Ok(Some(None)) };
    let first_seconds = match StoredState::<FirstSeconds>::load(host, backup.epoch, TIMES_STATE_NAME).await?.value {
        Some(stored) => stored.get(&table.id).copied(),
        None => Some(get_creation_seconds(table)),
    };
    let first_seconds = first_seconds.filter(|&first| first <= latest_point.unix_seconds);
    Ok(Some(first_seconds.map(|first| first.max(base.first_unix_seconds)..=latest_point.unix_seconds)))
}
