//! `--cache-directory`: a shard's slots in a local file, so that its next run need not read them from the tables.
//!
//! Invariant: a file is used only if it has the digest of the shard's checkpoint.

use std::path::{Path, PathBuf};

use anyhow::{Context as _, Result};

use super::checkpoint::Checkpoint;
use super::inventory::Inventory;
use super::record::SlotState;

fn build_path(directory: &Path, inventory: &Inventory) -> PathBuf {
    directory.join(format!("{}-{}.slots", inventory.population.tables[0], inventory.shard.index))
}

pub(crate) fn save_slots(directory: &Path, inventory: &Inventory) -> Result<()> {
    let states: Vec<SlotState> = inventory.list_states().collect();
    let bytes = postcard::to_allocvec(&states)?;
    std::fs::create_dir_all(directory)
        .and_then(|()| std::fs::write(build_path(directory, inventory), bytes))
        .with_context(|| format!("cannot write to --cache-directory={}", directory.display()))
}

/// Fills the empty `inventory` from its file. Returns `None` if that is missing or differs from `checkpoint`.
pub(crate) fn load_slots(directory: &Path, mut inventory: Inventory, checkpoint: &Checkpoint) -> Option<Inventory> {
    let states: Vec<SlotState> = postcard::from_bytes(&std::fs::read(build_path(directory, &inventory)).ok()?).ok()?;
    checkpoint.add_viral_slots(&mut inventory);
    for (slot_index, state) in (0..inventory.get_slot_count()).zip(states) {
        inventory.set_state(slot_index, state);
    }
    (!checkpoint.has_open_writes() && checkpoint.digest == Some(inventory.compute_digest())).then_some(inventory)
}
