//! What each shard stores about its own writes, so that any process can verify its slots.
//!
//! Invariant: a stored checkpoint covers every write that its shard may have sent. Either the write is in `digest`, or
//! it is in `open_writes`, or `digest` is `None`.

use anyhow::{Context as _, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::bulk::read_inventory;
use super::fill_progress::FillProgress;
use super::inventory::{Inventory, ViralKeys};
use super::manifest::{build_key, build_number, parse_document, read_item};
use super::open_writes::{OpenWrite, undo_open_writes};
use super::population::Shard;
use crate::client::Client;

/// Bounds on the account updates that have applied.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct UpdateCounts {
    pub acknowledged_count: u64,
    /// Updates that may or may not have applied.
    pub unknown_count: u64,
    /// Whether some run has sent updates that neither count includes.
    pub is_incomplete: bool,
}

impl UpdateCounts {
    pub fn add_counts(self, other: Self) -> Self {
        Self {
            acknowledged_count: self.acknowledged_count + other.acknowledged_count,
            unknown_count: self.unknown_count + other.unknown_count,
            is_incomplete: self.is_incomplete || other.is_incomplete,
        }
    }

    pub fn get_max_count(self) -> Option<u64> {
        (!self.is_incomplete).then_some(self.acknowledged_count + self.unknown_count)
    }
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Checkpoint {
    pub shard_count: u32,
    /// The hash of the slots without `open_writes`.
    pub digest: Option<u64>,
    pub viral_keys: ViralKeys,
    pub viral_slot_count: usize,
    /// Over all runs of the shards with this index.
    pub update_counts: UpdateCounts,
    /// With `--write-ahead`, the first violation of the shard's process, whose own output may be lost.
    pub first_violation: Option<String>,
    /// It is zero unless a fill has written this checkpoint.
    pub fill_progress: FillProgress,
    /// See [`Inventory::is_partial`].
    pub is_partial: bool,
    /// Keeps a delayed try from replacing a later checkpoint.
    sequence_number: u64,
    /// Stored in a binary attribute.
    #[serde(skip)]
    open_writes: Vec<OpenWrite>,
}

impl Checkpoint {
    pub fn has_open_writes(&self) -> bool {
        !self.open_writes.is_empty()
    }

    /// Adds the empty slots of this checkpoint's viral guild bank to `inventory`.
    pub fn add_viral_slots(&self, inventory: &mut Inventory) {
        inventory.viral_keys = self.viral_keys;
        inventory.set_viral_slot_count(self.viral_slot_count);
    }

    /// Reads the slots of the empty `inventory`, and reports a violation if they contradict this checkpoint.
    pub async fn verify_slots(&self, client: &Client, mut inventory: Inventory) -> Result<Inventory> {
        self.add_viral_slots(&mut inventory);
        let stored = read_inventory(client, inventory).await?;
        client.context.report_error(self.check_inventory(&stored));
        Ok(stored)
    }

    fn check_inventory(&self, stored: &Inventory) -> Result<()> {
        let Some(expected_digest) = self.digest else { return Ok(()) };
        let digest = if self.has_open_writes() {
            undo_open_writes(stored, &self.open_writes)?.compute_digest()
        } else {
            stored.compute_digest()
        };
        let shard = stored.shard;
        ensure!(
            digest == expected_digest,
            "lost or duplicated write: the items of {shard:?} differ from its checkpoint"
        );
        Ok(())
    }
}

fn format_hash_key(shard_index: u32) -> String {
    format!("checkpoint#{shard_index}")
}

pub(crate) async fn read_checkpoint(client: &Client, table: &str, shard_index: u32) -> Result<Option<Checkpoint>> {
    let Some(item) = read_item(client, table, &format_hash_key(shard_index)).await? else { return Ok(None) };
    let mut checkpoint: Checkpoint = parse_document(&item)?;
    if let Some(text) = item["open_writes"]["B"].as_str() {
        checkpoint.open_writes = postcard::from_bytes(&BASE64_STANDARD.decode(text)?)?;
    }
    Ok(Some(checkpoint))
}

/// Writes the checkpoints of one shard during one fill or run.
pub(crate) struct CheckpointWriter {
    sequence_number: u64,
    earlier_update_counts: UpdateCounts,
    first_violation: Option<String>,
    fill_progress: FillProgress,
}

impl CheckpointWriter {
    pub fn for_run(previous: &Checkpoint) -> Self {
        Self {
            sequence_number: previous.sequence_number,
            earlier_update_counts: previous.update_counts,
            first_violation: previous.first_violation.clone(),
            fill_progress: FillProgress::default(),
        }
    }

    /// A fill resets the accounts, so earlier updates no longer count.
    pub fn for_fill(previous: &Checkpoint) -> Self {
        Self { earlier_update_counts: UpdateCounts::default(), ..Self::for_run(previous) }
    }

    /// Sets the progress in the following checkpoints.
    pub fn set_fill_progress(&mut self, progress: FillProgress) {
        self.fill_progress = progress;
    }

    /// Stores the progress of a fill. It keeps the sequence number, so it never refuses the final checkpoint of another
    /// process that has taken over the shard.
    pub(super) async fn store_fill_progress(&self, client: &Client, table: &str, shard: Shard) -> Result<()> {
        let checkpoint = Checkpoint {
            shard_count: shard.count,
            first_violation: self.first_violation.clone(),
            fill_progress: self.fill_progress.clone(),
            sequence_number: self.sequence_number,
            ..Checkpoint::default()
        };
        store_checkpoint(client, table, shard.index, &checkpoint).await
    }

    /// Stores a checkpoint for writes that no checkpoint is going to list.
    pub async fn clear_digest(&mut self, client: &Client, inventory: &Inventory, updates_accounts: bool) -> Result<()> {
        let counts = UpdateCounts { is_incomplete: updates_accounts, ..UpdateCounts::default() };
        let checkpoint = Checkpoint { digest: None, ..self.build_checkpoint(client, inventory, counts, Vec::new()) };
        store_checkpoint(client, &inventory.population.tables[0], inventory.shard.index, &checkpoint).await
    }

    /// Stores the checkpoint of a shard that has stopped writing. `counts` are those of this run.
    pub async fn store_final_checkpoint(
        mut self,
        client: &Client,
        inventory: &Inventory,
        counts: UpdateCounts,
    ) -> Result<()> {
        let mut checkpoint = self.build_checkpoint(client, inventory, counts, Vec::new());
        if inventory.has_pending_write() {
            checkpoint.digest = None;
        }
        store_checkpoint(client, &inventory.population.tables[0], inventory.shard.index, &checkpoint).await
    }

    /// Returns the next checkpoint. `counts` are those of this run.
    pub(super) fn build_checkpoint(
        &mut self,
        client: &Client,
        inventory: &Inventory,
        counts: UpdateCounts,
        open_writes: Vec<OpenWrite>,
    ) -> Checkpoint {
        self.sequence_number += 1;
        if self.first_violation.is_none() && client.context.arguments.write_ahead {
            self.first_violation = client.context.get_first_violation();
        }
        Checkpoint {
            shard_count: inventory.shard.count,
            digest: Some(inventory.compute_digest()),
            viral_keys: inventory.viral_keys,
            viral_slot_count: inventory.get_viral_slot_count(),
            update_counts: self.earlier_update_counts.add_counts(counts),
            first_violation: self.first_violation.clone(),
            fill_progress: self.fill_progress.clone(),
            is_partial: inventory.is_partial,
            sequence_number: self.sequence_number,
            open_writes,
        }
    }
}

pub(super) async fn store_checkpoint(
    client: &Client,
    table: &str,
    shard_index: u32,
    checkpoint: &Checkpoint,
) -> Result<()> {
    let mut item = build_key(&format_hash_key(shard_index));
    item["json_text"] = json!({"S": serde_json::to_string(checkpoint)?});
    item["sequence_number"] = build_number(checkpoint.sequence_number);
    item["open_writes"] = json!({"B": BASE64_STANDARD.encode(postcard::to_allocvec(&checkpoint.open_writes)?)});
    let request = json!({
        "TableName": table,
        "Item": item,
        "ConditionExpression": "attribute_not_exists(sequence_number) OR sequence_number <= :number",
        "ExpressionAttributeValues": {":number": build_number(checkpoint.sequence_number)},
    });
    let result = client.call_with_json("PutItem", &request).await;
    result.map(drop).with_context(|| format!("cannot write the checkpoint of shard_index={shard_index}"))
}
