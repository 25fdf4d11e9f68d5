//! The archived points through which this cluster's own state has passed.
//!
//! The list is replicated like any item, so a rollback of the disks also undoes the entries that no longer hold.

use crate::archiving::backup_state::Backup;
use crate::cluster::state::{StoredState, load_state, open_state_table};
use crate::{Host, Result};
use coppicedb_protocol::Timestamp;

const STATE_NAME: &str = "earlier-histories";
const MAX_HISTORY_COUNT: usize = 256;

/// The name of each backup that a later one has replaced, with the timestamp of its last point. The oldest is first.
type EarlierHistories = Vec<(String, Timestamp)>;

fn describe_history(backup: &Backup) -> Option<(String, Timestamp)> {
    Some((backup.name.clone(), backup.latest_point?.timestamp))
}

/// Precedes the replacement of `backup` by one with another name.
pub(crate) async fn record_earlier_history(host: &impl Host, backup: &Backup) -> Result<()> {
    let Some(history) = describe_history(backup) else { return Ok(()) };
    let mut state = StoredState::<EarlierHistories>::load(host, open_state_table(host).await?, STATE_NAME).await?;
    while !state.value.contains(&history) {
        state.value.push(history.clone());
        state.value.drain(..state.value.len().saturating_sub(MAX_HISTORY_COUNT));
        if !state.try_save(host).await? {
            state = StoredState::load(host, open_state_table(host).await?, STATE_NAME).await?;
        }
    }
    Ok(())
}

/// The latest backup and its predecessors.
pub(crate) struct OwnHistories(EarlierHistories);

impl OwnHistories {
    pub async fn load(host: &impl Host, backup: &Backup) -> Result<Self> {
        let mut histories: EarlierHistories = load_state(host, STATE_NAME).await?;
        histories.extend(describe_history(backup));
        Ok(Self(histories))
    }

    /// Returns whether the one with `history_name` has archived `timestamp` or a later point.
    pub fn has_point(&self, history_name: &str, timestamp: Timestamp) -> bool {
        self.0.iter().any(|(name, last_timestamp)| name == history_name && timestamp <= *last_timestamp)
    }
}
