//! Tells whether the cluster has the key with which its backup was written. Even a block-level copy must have another.

use crate::archiving::backup_state::Backup;
use crate::cluster::state::{StoredState, load_state, open_state_table};
use crate::{Host, Result};
use serde::{Deserialize, Serialize};

const KEY_STATE_NAME: &str = "backup-key";

/// It names its history, so that it ends in the step in which the backup starts a new one.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RecordedKey {
    backup_name: String,
    key_fingerprint: u64,
}

impl Backup {
    /// Returns false if no key is recorded, as by an earlier release.
    pub(crate) async fn has_other_key(&self, host: &impl Host) -> Result<bool> {
        let recorded: RecordedKey = load_state(host, KEY_STATE_NAME).await?;
        Ok(recorded.backup_name == self.name && recorded.key_fingerprint != host.get_key_fingerprint())
    }

    /// Precedes a history's first manifest, and each confirmation.
    pub(crate) async fn record_key(&self, host: &impl Host) -> Result<()> {
        let key = RecordedKey { backup_name: self.name.clone(), key_fingerprint: host.get_key_fingerprint() };
        loop {
            let mut state =
                StoredState::<RecordedKey>::load(host, open_state_table(host).await?, KEY_STATE_NAME).await?;
            if state.value == key {
                return Ok(());
            }
            state.value = key.clone();
            if state.try_save(host).await? {
                return Ok(());
            }
        }
    }
}
