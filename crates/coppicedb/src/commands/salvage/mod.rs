//! `coppice salvage`: copies the tables in the data directories of stopped nodes to another cluster.
//!
//! Invariant: it changes no file of the old cluster and no table that exists in the new one, so it can be repeated.

mod directories;
mod item_json;
mod report;

use crate::admin_client::{AdminClient, ClientOptions};
use anyhow::{Context, Result, bail};
use coppicedb_backup::Request;
use coppicedb_node::Salvage;
use coppicedb_protocol::{ArchivedToken, TableRecord, encode};
use report::SalvageReport;
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{mem, thread};

const DAMAGE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const WRITER_COUNT: usize = 8;
const MAX_BATCH_ITEM_COUNT: usize = 25;
/// A batch ends with the item that brings its JSON to this size.
const MAX_BATCH_BYTES: usize = 1 << 20;
/// This many tokens fit the body of an admin request.
const MAX_BATCH_TOKEN_COUNT: usize = 200;
const MAX_TOKEN_TRY_COUNT: usize = 10;
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct SalvageOptions {
    /// Data directory of a stopped node of the old cluster, which is only read; repeat it for each node that is left
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR", required = true)]
    data_dir: Vec<PathBuf>,
    /// Copy the rest although some key ranges have no complete replica in the directories
    #[arg(long, env = "COPPICE_ALLOW_MISSING_RANGES")]
    allow_missing_ranges: bool,
    /// Copy the tables although some can lack their part of transactions that cannot be listed
    #[arg(long, env = "COPPICE_ALLOW_PARTIAL_TRANSACTIONS")]
    allow_partial_transactions: bool,
    #[command(flatten)]
    client: ClientOptions,
}

/// The items of one table, each as the JSON of a write request.
#[derive(Default)]
struct Batch {
    table_name: String,
    requests: Vec<String>,
    size_bytes: usize,
}

pub fn run_salvage(options: &SalvageOptions) -> Result<()> {
    let mut overlays = directories::Overlays::default();
    let (nodes, quarantined_nodes) = directories::open_nodes(&options.data_dir, &mut overlays)?;
    let mut salvage = Salvage::new(nodes, quarantined_nodes, || thread::sleep(DAMAGE_POLL_INTERVAL))?;
    let mut report = SalvageReport::new(&salvage);
    if let Some(missing_data) = report.describe_missing_data().filter(|_| !options.allow_missing_ranges) {
        bail!("{missing_data}; add another --data-dir, or pass --allow-missing-ranges");
    }
    if let Some(tables) = report.describe_unverified_tables().filter(|_| !options.allow_partial_transactions) {
        bail!("{tables}; add another --data-dir, or pass --allow-partial-transactions");
    }

    let client = AdminClient::from_options(&options.client)?;
    salvage.iterate_tables().try_for_each(|table| create_table(&client, table))?;
    report.item_counts = copy_items(&mut salvage, &client)?;
    report.has_all_tokens = salvage.visit_tokens(|tokens| copy_tokens(&client, tokens))?;
    salvage.iterate_tables().try_for_each(|table| copy_settings(&client, table))?;
    if options.client.json {
        println!("{}", json!(report));
    } else {
        report.print_text();
    }
    Ok(())
}

/// Repeats a request that the cluster refuses, or executes only in part.
fn call_until_done(client: &AdminClient, operation: &str, body: &str) -> Result<()> {
    let deadline = Instant::now() + RETRY_TIMEOUT;
    let invocation_id = getrandom::u64()?;
    for try_number in 1.. {
        let (status, text) = client.call_operation(operation, body, invocation_id, try_number)?;
        let response: Value = serde_json::from_str(&text).unwrap_or_default();
        if status == 200 && response["UnprocessedItems"].as_object().is_none_or(|tables| tables.is_empty()) {
            break;
        }
        let is_throttled = response["__type"].as_str().is_some_and(|name| name.ends_with("#ThrottlingException"));
        if !(matches!(status, 200 | 500) || is_throttled) || Instant::now() >= deadline {
            bail!("{operation} failed with status={status}: {}", response["message"]);
        }
        thread::sleep(RETRY_DELAY);
    }
    Ok(())
}

fn create_table(client: &AdminClient, table: &TableRecord) -> Result<()> {
    let keys = [(Some(&table.key_schema.hash_key), "HASH"), (table.key_schema.sort_key.as_ref(), "RANGE")];
    let (key_schema, definitions): (Vec<_>, Vec<_>) = (keys.into_iter().filter_map(|(key, role)| Some((key?, role))))
        .map(|(key, role)| {
            let definition = json!({ "AttributeName": key.name, "AttributeType": key.key_type.get_type_name() });
            (json!({ "AttributeName": key.name, "KeyType": role }), definition)
        })
        .unzip();
    let tags: Vec<_> = table.settings.tags.iter().map(|(key, value)| json!({ "Key": key, "Value": value })).collect();
    let input = json!({
        "TableName": table.name,
        "KeySchema": key_schema,
        "AttributeDefinitions": definitions,
        "BillingMode": "PAY_PER_REQUEST",
        "Tags": tags,
    });
    call_until_done(client, "CreateTable", &input.to_string())
        .with_context(|| format!("cannot create table {}; --endpoint must name a cluster without it", table.name))
}

/// Runs after the items are copied, because a token answers a repeat of its transaction with success.
fn copy_tokens(client: &AdminClient, tokens: &[ArchivedToken]) -> Result<()> {
    for tokens in tokens.chunks(MAX_BATCH_TOKEN_COUNT) {
        let request = Request::LoadTokens { encoded_tokens: encode(&tokens).to_vec() };
        let mut try_numbers = 1..MAX_TOKEN_TRY_COUNT;
        while let Err(error) = client.fetch_json(&request) {
            try_numbers.next().ok_or_else(|| error.context("cannot copy the transaction tokens"))?;
            thread::sleep(RETRY_DELAY);
        }
    }
    Ok(())
}

/// Runs last, so that the tables of a salvage that failed can be deleted.
fn copy_settings(client: &AdminClient, table: &TableRecord) -> Result<()> {
    if let Some(attribute) = &table.settings.time_to_live_attribute {
        let specification = json!({ "Enabled": true, "AttributeName": attribute });
        let input = json!({ "TableName": table.name, "TimeToLiveSpecification": specification });
        call_until_done(client, "UpdateTimeToLive", &input.to_string())?;
    }
    if table.settings.is_deletion_protected {
        let input = json!({ "TableName": table.name, "DeletionProtectionEnabled": true });
        call_until_done(client, "UpdateTable", &input.to_string())?;
    }
    Ok(())
}

/// Returns the number of items of each table.
fn copy_items(salvage: &mut Salvage, client: &AdminClient) -> Result<BTreeMap<String, u64>> {
    let mut item_counts: BTreeMap<_, _> = salvage.iterate_tables().map(|table| (table.name.clone(), 0)).collect();
    thread::scope(|scope| {
        let (sender, receiver) = crossbeam_channel::bounded::<Batch>(WRITER_COUNT);
        let write_batch = |Batch { table_name, requests, .. }| {
            let body = format!(r#"{{"RequestItems":{{{}:[{}]}}}}"#, json!(table_name), requests.join(","));
            call_until_done(client, "BatchWriteItem", &body)
        };
        let spawn_writer =
            |receiver: crossbeam_channel::Receiver<_>| scope.spawn(move || receiver.iter().try_for_each(write_batch));
        let writers: Vec<_> = std::iter::repeat_n(receiver, WRITER_COUNT).map(spawn_writer).collect();

        let mut batch = Batch::default();
        // A writer ends early only after an error.
        let send_batch = |batch: Batch| {
            batch.requests.is_empty()
                || (!writers.iter().any(|writer| writer.is_finished()) && sender.send(batch).is_ok())
        };
        let read_result = salvage.visit_items(|table, item| {
            let is_full = batch.requests.len() == MAX_BATCH_ITEM_COUNT || batch.size_bytes >= MAX_BATCH_BYTES;
            if (is_full || batch.table_name != table.name)
                && !send_batch(mem::replace(&mut batch, Batch { table_name: table.name.clone(), ..Batch::default() }))
            {
                return false;
            }
            let request = format!(r#"{{"PutRequest":{{"Item":{}}}}}"#, item_json::format_item(&item));
            batch.size_bytes += request.len();
            batch.requests.push(request);
            item_counts.get_mut(&table.name).into_iter().for_each(|item_count| *item_count += 1);
            true
        });
        send_batch(batch);
        drop(sender);
        writers.into_iter().try_for_each(|writer| writer.join().expect("a panic ends the process"))?;
        anyhow::Ok(read_result?)
    })?;
    Ok(item_counts)
}
