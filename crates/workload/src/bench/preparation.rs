//! Prepares one shard for a run.
//!
//! Invariant: slots that are read from the tables are compared with the previous checkpoint before that is replaced, so
//! a loss between two runs is found.

use std::sync::Arc;

use anyhow::Result;

use crate::arguments::{Variant, Workload};
use crate::client::Client;
use crate::game::checkpoint::{Checkpoint, CheckpointWriter, read_checkpoint};
use crate::game::manifest::Manifest;
use crate::game::slot_cache::load_slots;
use crate::game::{Inventory, Shard, ViralKeys};

pub(super) struct PreparedShard {
    pub inventory: Inventory,
    pub writer: CheckpointWriter,
}

/// `known_inventory` is left by this process's fill. `run_id` names the guild bank of a `viral` run.
pub(super) async fn prepare_shard(
    client: &Client,
    manifest: &Manifest,
    shard: Shard,
    known_inventory: Option<Inventory>,
    run_id: u64,
) -> Result<PreparedShard> {
    let arguments = &client.context.arguments;
    let checkpoint = read_checkpoint(client, &manifest.population.tables[0], shard.index).await?;
    let mut inventory = match known_inventory {
        Some(inventory) => inventory,
        None => restore_inventory(client, manifest, shard, checkpoint.as_ref()).await?,
    };
    inventory.is_partial = checkpoint.as_ref().is_some_and(|checkpoint| checkpoint.is_partial);
    if arguments.workload == Workload::Viral {
        inventory.set_viral_slot_count(0);
        inventory.viral_keys = ViralKeys { run_id, is_ascending: arguments.variant == Some(Variant::Ascending) };
    }
    let mut writer = CheckpointWriter::for_run(&checkpoint.unwrap_or_default());
    if !arguments.write_ahead {
        writer.clear_digest(client, &inventory, arguments.workload != Workload::Load).await?;
    }
    Ok(PreparedShard { inventory, writer })
}

async fn restore_inventory(
    client: &Client,
    manifest: &Manifest,
    shard: Shard,
    checkpoint: Option<&Checkpoint>,
) -> Result<Inventory> {
    let arguments = &client.context.arguments;
    let inventory = Inventory::new(&Arc::new(manifest.population.clone()), shard);
    // A run with another number of shards has written these slots without updating this checkpoint.
    if manifest.shard_counts.iter().any(|&count| count != shard.count) {
        return Checkpoint::default().verify_slots(client, inventory).await;
    }
    let Some(checkpoint) = checkpoint else { return Ok(inventory) };
    // This is the last chance to verify the previous viral guild bank.
    let replaces_viral_slots = arguments.workload == Workload::Viral && checkpoint.viral_slot_count > 0;
    let directory = arguments.cache_directory.as_ref().filter(|_| !replaces_viral_slots);
    match directory.and_then(|directory| load_slots(directory, inventory.clone(), checkpoint)) {
        Some(cached_inventory) => Ok(cached_inventory),
        None => checkpoint.verify_slots(client, inventory).await,
    }
}
