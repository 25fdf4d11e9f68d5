//! What the generator stores about itself in the first table, so that phases and processes need no other channel.
//!
//! The manifest describes the population and counts fills and runs. Each shard also has a `checkpoint`.

use std::collections::BTreeSet;

use anyhow::{Context as _, Result};
use serde_json::{Value, json};

use super::checkpoint::UpdateCounts;
use super::population::Population;
use crate::client::Client;

/// Followed by a write deadline, it names the count of the processes that have not finished the run with that deadline.
const OPEN_RUN_PREFIX: &str = "open_run_count_";
/// Followed by a process count, it names the set of the processes that have finished a fill with that count.
const FILLED_SET: &str = "filled_process_indexes";

pub(crate) struct Manifest {
    pub population: Population,
    /// The number of shards of the latest fill or run; zero before the first.
    pub shard_count: u32,
    /// The numbers of shards of all fills and runs.
    pub shard_counts: BTreeSet<u32>,
    /// The processes of the latest fill that have not finished it.
    pub unfilled_process_indexes: Vec<u32>,
    /// The Unix time after which no write of an unfinished run can apply; zero if all runs have finished.
    pub write_deadline: u64,
    pub finished_run_count: u64,
    /// The account updates of generator versions that did not count them in their checkpoints.
    pub update_counts: UpdateCounts,
}

pub(super) fn build_key(hash_key: &str) -> Value {
    json!({"pk": {"S": hash_key}, "sk": {"S": "generator"}})
}

pub(super) async fn read_item(client: &Client, table: &str, hash_key: &str) -> Result<Option<Value>> {
    let request = json!({"TableName": table, "Key": build_key(hash_key), "ConsistentRead": true});
    let mut response = client.call_with_json("GetItem", &request).await.with_context(|| format!("table={table}"))?;
    Ok(response.get_mut("Item").map(Value::take))
}

async fn update_manifest(client: &Client, table: &str, expression: &str, values: Value) -> Result<()> {
    let request = json!({
        "TableName": table,
        "Key": build_key("manifest"),
        "UpdateExpression": expression,
        "ExpressionAttributeValues": values,
    });
    client.call_with_json("UpdateItem", &request).await.map(drop)
}

pub(super) fn build_number(number: impl ToString) -> Value {
    json!({"N": number.to_string()})
}

pub(super) fn parse_document<T: serde::de::DeserializeOwned>(item: &Value) -> Result<T> {
    serde_json::from_str(item["json_text"]["S"].as_str().unwrap_or_default())
        .with_context(|| format!("invalid item={item}"))
}

/// Records `population` unless its first table already has a manifest.
pub(crate) async fn create_manifest(client: &Client, population: &Population) -> Result<()> {
    let values = json!({":new": {"S": serde_json::to_string(population)?}});
    update_manifest(client, &population.tables[0], "SET json_text = if_not_exists(json_text, :new)", values).await
}

pub(crate) async fn read_manifest(client: &Client, table: &str) -> Result<Manifest> {
    let item = read_item(client, table, "manifest").await?;
    let item = item.with_context(|| format!("table={table} has no population; run the `create` phase first"))?;
    let get_count = |name: &str| item[name]["N"].as_str().map_or(Ok(0), str::parse::<u64>);
    let get_set = |name: &str| -> BTreeSet<u32> {
        item[name]["NS"].as_array().into_iter().flatten().filter_map(|number| number.as_str()?.parse().ok()).collect()
    };
    let fill_indexes = 0..u32::try_from(get_count("fill_process_count")?)?;
    // Earlier generator versions used one set for all process counts.
    let filled_indexes = &get_set(&format!("{FILLED_SET}_{}", fill_indexes.end)) | &get_set(FILLED_SET);
    let shard_count = get_count("shard_count")?.try_into()?;
    let mut shard_counts = get_set("shard_counts");
    if shard_count > 0 {
        shard_counts.insert(shard_count);
    }
    let nonzero_attributes = item.as_object().into_iter().flatten().filter(|(_, value)| value["N"] != "0");
    let write_deadlines = nonzero_attributes.filter_map(|(name, _)| name.strip_prefix(OPEN_RUN_PREFIX)?.parse().ok());
    Ok(Manifest {
        population: Population { has_new_keys: get_count("new_keys_run_count")? > 0, ..parse_document(&item)? },
        shard_count,
        shard_counts,
        unfilled_process_indexes: fill_indexes.filter(|index| !filled_indexes.contains(index)).collect(),
        write_deadline: write_deadlines.max().unwrap_or(0),
        finished_run_count: get_count("finished_run_count")?,
        update_counts: UpdateCounts {
            acknowledged_count: get_count("acknowledged_update_count")?,
            unknown_count: get_count("unknown_update_count")?,
            is_incomplete: get_count("open_run_count")? > 0,
        },
    })
}

/// Records that this process starts a run. A verification waits until it finishes, or until the Unix time
/// `write_deadline`.
pub(crate) async fn record_start(client: &Client, table: &str, write_deadline: u64) -> Result<()> {
    let mut values = build_shard_count_values(client);
    values[":one"] = build_number(1);
    values[":new_keys"] = build_number(u8::from(client.context.arguments.uses_new_keys()));
    let expression = format!(
        "SET shard_count = :shard_count \
         ADD shard_counts :shard_set, {OPEN_RUN_PREFIX}{write_deadline} :one, new_keys_run_count :new_keys"
    );
    update_manifest(client, table, &expression, values).await
}

/// Records that no write of the run that this process started with `write_deadline` can still apply.
pub(crate) async fn record_finish(client: &Client, table: &str, write_deadline: u64) -> Result<()> {
    let expression = format!("ADD {OPEN_RUN_PREFIX}{write_deadline} :closed, finished_run_count :finished");
    update_manifest(client, table, &expression, json!({":closed": build_number(-1), ":finished": build_number(1)}))
        .await
}

/// Records that a fill needs all of this benchmark's processes, and whether this one has finished its share.
pub(crate) async fn record_fill(client: &Client, table: &str, is_finished: bool) -> Result<()> {
    let arguments = &client.context.arguments;
    let mut expression =
        "SET fill_process_count = :count, shard_count = :shard_count ADD shard_counts :shard_set".to_owned();
    let mut values = build_shard_count_values(client);
    values[":count"] = build_number(arguments.process_count);
    if is_finished {
        expression += &format!(", {FILLED_SET}_{} :index", arguments.process_count);
        values[":index"] = json!({"NS": [arguments.process_index.to_string()]});
    }
    update_manifest(client, table, &expression, values).await
}

fn build_shard_count_values(client: &Client) -> Value {
    let shard_count = client.context.arguments.get_shard_count();
    json!({":shard_count": build_number(shard_count), ":shard_set": {"NS": [shard_count.to_string()]}})
}
