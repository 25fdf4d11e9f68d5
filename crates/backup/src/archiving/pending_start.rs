//! Makes `backup start` atomic, although it first creates the backup's table and then stores the backup's state.
//!
//! The groups log their changes from the first step on. The command is therefore stored before it, and the coordinator
//! executes the second step if the command's node does not.

use crate::archiving::backup_state::{BACKUP_STATE_NAME, Backup};
use crate::archiving::points::samples::find_backup_table;
use crate::cluster::requests::create_system_table;
use crate::cluster::state::{StoredState, load_state, open_state_table};
use crate::{Host, Result};
use coppicedb_protocol::BACKUP_TABLE_NAME;
use serde::{Deserialize, Serialize};

const START_STATE_NAME: &str = "backup-start";

/// The latest command that has passed its checks.
#[derive(Serialize, Deserialize)]
struct PendingStart {
    /// The name of the stopped backup that it replaces. The command is obsolete once the state has another.
    previous_name: Option<String>,
    /// The new state, without its epoch.
    backup: Backup,
}

fn get_backup_name(state: &StoredState<Option<Backup>>) -> Option<String> {
    state.value.as_ref().map(|backup| backup.name.clone())
}

/// Starts `backup` in place of the stopped one of `state`. Returns false if another writer has intervened.
pub(crate) async fn try_commit_start(
    host: &impl Host,
    mut state: StoredState<Option<Backup>>,
    mut backup: Backup,
) -> Result<bool> {
    let mut start = StoredState::load(host, open_state_table(host).await?, START_STATE_NAME).await?;
    start.value = Some(PendingStart { previous_name: get_backup_name(&state), backup: backup.clone() });
    if !start.try_save(host).await? {
        return Ok(false);
    }
    backup.epoch = create_system_table(host, BACKUP_TABLE_NAME).await?.id;
    state.value = Some(backup.clone());
    if state.try_save(host).await? {
        return Ok(true);
    }
    // The coordinator can be faster than this node.
    let stored: Option<Backup> = load_state(host, BACKUP_STATE_NAME).await?;
    Ok(stored.is_some_and(|stored| (stored.name, stored.epoch) == (backup.name, backup.epoch)))
}

/// Stores the backup of the latest command in `state`, if the groups log their changes for a backup without a state.
pub(crate) async fn complete_interrupted_start(
    host: &impl Host,
    state: &mut StoredState<Option<Backup>>,
) -> Result<()> {
    let epoch = find_backup_table(host).filter(|&epoch| !host.get_map().is_table_dropped(epoch));
    if let Some(epoch) = epoch.filter(|&epoch| state.value.as_ref().is_none_or(|backup| backup.epoch < epoch))
        && let Some(start) = load_state::<Option<PendingStart>>(host, START_STATE_NAME).await?
        && start.previous_name == get_backup_name(state)
    {
        state.value = Some(Backup { epoch, ..start.backup });
        state.save(host).await?;
    }
    Ok(())
}
