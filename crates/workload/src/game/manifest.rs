//! What the generator stores about itself in the first table, so that phases and processes need no other channel.
//!
//! The manifest describes the population and counts runs. Each shard has a checkpoint with a digest of its slots.
//! Invariant: a shard clears its digest before it writes and sets it afterwards, so a stored digest is never outdated.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::inventory::{Inventory, ViralKeys};
use super::population::Population;
use crate::client::Client;

pub(crate) struct Manifest {
    pub population: Population,
    /// The number of shards of the latest fill or run; zero before the first.
    pub shard_count: u32,
    /// The processes of the latest fill that have not finished it.
    pub unfilled_process_indexes: Vec<u64>,
    /// Processes that have started a run and not finished it.
    pub open_run_count: u64,
    pub finished_run_count: u64,
    /// Account updates that were acknowledged in finished runs.
    pub acknowledged_update_count: u64,
    /// Account updates with an unknown outcome in finished runs.
    pub unknown_update_count: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub shard_count: u32,
    /// `None` while the shard writes, or if it could not resolve every write.
    pub digest: Option<u64>,
    pub viral_keys: ViralKeys,
    pub viral_slot_count: usize,
}

fn build_key(hash_key: &str) -> Value {
    json!({"pk": {"S": hash_key}, "sk": {"S": "generator"}})
}

async fn read_item(client: &Client, table: &str, hash_key: &str) -> Result<Option<Value>> {
    let request = json!({"TableName": table, "Key": build_key(hash_key), "ConsistentRead": true});
    let mut response = client.call_with_json("GetItem", &request).await.with_context(|| format!("table={table}"))?;
    Ok(response.get_mut("Item").map(Value::take))
}

async fn update_item(client: &Client, table: &str, hash_key: &str, expression: &str, values: Value) -> Result<()> {
    let request = json!({
        "TableName": table,
        "Key": build_key(hash_key),
        "UpdateExpression": expression,
        "ExpressionAttributeValues": values,
    });
    client.call_with_json("UpdateItem", &request).await.map(drop)
}

fn build_number(number: impl ToString) -> Value {
    json!({"N": number.to_string()})
}

fn parse_document<T: serde::de::DeserializeOwned>(item: &Value) -> Result<T> {
    serde_json::from_str(item["json_text"]["S"].as_str().unwrap_or_default())
        .with_context(|| format!("invalid item={item}"))
}

/// Stores `document` unless `should_keep_existing` and the item has one.
async fn write_document(
    client: &Client,
    table: &str,
    hash_key: &str,
    document: &impl Serialize,
    should_keep_existing: bool,
) -> Result<()> {
    let expression =
        if should_keep_existing { "SET json_text = if_not_exists(json_text, :new)" } else { "SET json_text = :new" };
    update_item(client, table, hash_key, expression, json!({":new": {"S": serde_json::to_string(document)?}})).await
}

/// Records `population` unless its first table already has a manifest.
pub(crate) async fn create_manifest(client: &Client, population: &Population) -> Result<()> {
    write_document(client, &population.tables[0], "manifest", population, true).await
}

pub(crate) async fn read_manifest(client: &Client, table: &str) -> Result<Manifest> {
    let item = read_item(client, table, "manifest").await?;
    let item = item.with_context(|| format!("table={table} has no population; run the `create` phase first"))?;
    let get_count = |name: &str| item[name]["N"].as_str().map_or(Ok(0), str::parse::<u64>);
    let filled_indexes = item["filled_process_indexes"]["NS"].as_array().into_iter().flatten();
    let filled_indexes: BTreeSet<u64> = filled_indexes.filter_map(|index| index.as_str()?.parse().ok()).collect();
    Ok(Manifest {
        unfilled_process_indexes: (0..get_count("fill_process_count")?)
            .filter(|i| !filled_indexes.contains(i))
            .collect(),
        population: Population { has_new_keys: get_count("new_keys_run_count")? > 0, ..parse_document(&item)? },
        shard_count: get_count("shard_count")?.try_into()?,
        open_run_count: get_count("open_run_count")?,
        finished_run_count: get_count("finished_run_count")?,
        acknowledged_update_count: get_count("acknowledged_update_count")?,
        unknown_update_count: get_count("unknown_update_count")?,
    })
}

/// Records that this process starts a fill or a run with `shard_count` shards over all processes.
pub(crate) async fn record_start(client: &Client, table: &str, shard_count: u32, is_run: bool) -> Result<()> {
    let values = json!({
        ":shards": build_number(shard_count),
        ":opened": build_number(u8::from(is_run)),
        ":new_keys": build_number(u8::from(is_run && client.context.arguments.uses_new_keys())),
    });
    let expression = "SET shard_count = :shards ADD open_run_count :opened, new_keys_run_count :new_keys";
    update_item(client, table, "manifest", expression, values).await
}

/// Records that a fill needs all of this benchmark's processes, and whether this one has finished its share.
pub(crate) async fn record_fill(client: &Client, table: &str, is_finished: bool) -> Result<()> {
    let arguments = &client.context.arguments;
    let action = if is_finished { "ADD" } else { "DELETE" };
    let expression = format!("SET fill_process_count = :count {action} filled_process_indexes :index");
    let index = json!({"NS": [arguments.process_index.to_string()]});
    let values = json!({":count": build_number(arguments.process_count), ":index": index});
    update_item(client, table, "manifest", &expression, values).await
}

/// Records that no write of this process's run can still apply.
pub(crate) async fn record_finish(
    client: &Client,
    table: &str,
    acknowledged_count: u64,
    unknown_count: u64,
) -> Result<()> {
    let expression = "ADD open_run_count :closed, finished_run_count :finished, \
                      acknowledged_update_count :acknowledged, unknown_update_count :unknown";
    let values = json!({
        ":closed": build_number(-1),
        ":finished": build_number(1),
        ":acknowledged": build_number(acknowledged_count),
        ":unknown": build_number(unknown_count),
    });
    update_item(client, table, "manifest", expression, values).await
}

/// Stores the checkpoint of `inventory`, with a digest unless `is_writing`.
pub(crate) async fn write_checkpoint(client: &Client, inventory: &Inventory, is_writing: bool) -> Result<()> {
    let checkpoint = Checkpoint {
        shard_count: inventory.shard.count,
        digest: if is_writing { None } else { inventory.compute_digest() },
        viral_keys: inventory.viral_keys,
        viral_slot_count: inventory.get_slot_count() - inventory.player_slot_count,
    };
    let hash_key = format!("checkpoint#{}", inventory.shard.index);
    write_document(client, &inventory.population.tables[0], &hash_key, &checkpoint, false).await
}

pub(crate) async fn read_checkpoint(client: &Client, table: &str, shard_index: u32) -> Result<Option<Checkpoint>> {
    read_item(client, table, &format!("checkpoint#{shard_index}")).await?.as_ref().map(parse_document).transpose()
}
