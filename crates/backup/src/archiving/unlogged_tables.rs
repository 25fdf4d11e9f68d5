//! The tables that an earlier release has loaded, which it did without change records. Only a base can restore them.
//!
//! The groups know the loaded tables, and forget a deleted one when a later job ends. The set is therefore stored before
//! the first job or round after the upgrade.

use crate::archiving::backup_state::Backup;
use crate::archiving::rounds::mark_log;
use crate::cluster::requests::{fetch_current_map, list_data_groups};
use crate::cluster::state::StoredState;
use crate::{Host, Result};
use coppicedb_model::TableId;
use futures_util::future::try_join_all;
use std::collections::BTreeSet;

const UNLOGGED_STATE_NAME: &str = "unlogged-tables";

/// Returns the unlogged tables of the running `backup`, and stores them at the first call.
pub(crate) async fn fetch_unlogged_table_ids(host: &impl Host, backup: &Backup) -> Result<BTreeSet<TableId>> {
    if backup.has_logged_all_loads {
        return Ok(BTreeSet::new());
    }
    loop {
        let mut state = StoredState::<Option<BTreeSet<TableId>>>::load(host, backup.epoch, UNLOGGED_STATE_NAME).await?;
        if let Some(table_ids) = state.value {
            return Ok(table_ids);
        }
        let map = fetch_current_map(host).await?;
        let marks = list_data_groups(&map).into_iter().map(|group_id| mark_log(host, backup.epoch, group_id, None));
        let loaded_ids = try_join_all(marks).await?.into_iter().flat_map(|mark| mark.loaded_table_ids);
        // The upgrade has interrupted their job.
        let hidden_ids = map.tables.values().filter(|table| table.get_job_id().is_some()).map(|table| table.id);
        state.value = Some(loaded_ids.chain(hidden_ids).collect());
        state.try_save(host).await?;
    }
}
