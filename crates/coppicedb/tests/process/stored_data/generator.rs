//! Writes a data directory in which the store and the log each hold items, forwarders, a migrated range, a promoted
//! hash key, ledger entries, retry records, index entries and stream records. The log also holds a deleted table and pending intents.

use super::feeds::add_feeds;
use super::{DATA_DIRECTORY_NAME, MANIFEST_NAME, Manifest, RecordedCall, Server, TABLE_NAME, get_key, run_tar};
use crate::harness::{Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::{fs, path::Path};

const PADDING_TABLE_NAME: &str = "padding";
const CHECKPOINT_METRIC: &str = "coppice_checkpoints_total";
const SMALL_PLAYER_COUNT: usize = 10;
/// These items exceed the size limit of a leaf, so their hash key is promoted.
const LARGE_PLAYER_ITEM_COUNT: usize = 60;

struct Generator {
    server: Server,
    manifest: Manifest,
}

pub fn write_archive(archive_path: &Path) {
    let mut generator = Generator { server: Server::start_node(Sandbox::new()), manifest: Manifest::default() };
    generator.create_tables();
    generator.write_phase("stored");
    let checkpoint_count = generator.force_checkpoint();
    generator.write_phase("logged");
    generator.delete_padding_table();
    generator.manifest.partitions = generator.server.list_partitions();
    assert_eq!(generator.server.fetch_metric(CHECKPOINT_METRIC), checkpoint_count);
    generator.write_transaction("pending");
    generator.server.process.signal_and_wait(Signal::KILL);

    let sandbox = &generator.server.sandbox;
    fs::write(sandbox.get_path(MANIFEST_NAME), serde_json::to_vec(&generator.manifest).unwrap()).unwrap();
    let options = ["--owner=0", "--group=0", "--numeric-owner"];
    run_tar(sandbox, "--create", archive_path, &[&options[..], &[DATA_DIRECTORY_NAME, MANIFEST_NAME]].concat());
}

/// Returns an item with every attribute type, in the canonical form of a response.
fn create_item(player: &str, slot: usize) -> Value {
    json!({
        "player": {"S": player},
        "slot": {"N": slot.to_string()},
        "gold": {"N": "0"},
        "description": {"S": format!("é{slot:600}")},
        "weight": {"N": "-12.0345"},
        "icon": {"B": "AAH/"},
        "tags": {"SS": ["new", "rare"]},
        "levels": {"NS": ["-1", "0", "2.5"]},
        "seals": {"BS": ["AA==", "/w=="]},
        "history": {"L": [{"BOOL": true}, {"NULL": true}, {"M": {"owner": {"S": ""}}}]},
    })
}

/// Adds 1 to the gold of `item`, and returns the update that does the same in the table.
fn add_gold(item: &mut Value) -> Value {
    let gold: u64 = item["gold"]["N"].as_str().unwrap().parse().unwrap();
    item["gold"]["N"] = json!((gold + 1).to_string());
    json!({
        "TableName": TABLE_NAME,
        "Key": get_key(item),
        "UpdateExpression": "SET gold = gold + :one",
        "ConditionExpression": "gold >= :zero AND contains(tags, :tag)",
        "ExpressionAttributeValues": {":one": {"N": "1"}, ":zero": {"N": "0"}, ":tag": {"S": "rare"}},
    })
}

impl Generator {
    fn run_command(&self, arguments: &str) {
        self.server.sandbox.expect_success(&format!("{arguments} --endpoint {}", self.server.sandbox.get_url(0)));
    }

    fn call_operation(&mut self, operation: &str, request: Value) {
        self.server.client.call_operation(operation, &request).unwrap();
    }

    fn record_call(&mut self, operation: &str, request: Value) {
        let call_id = self.manifest.calls.len() as u64;
        let response = self.server.client.send_tries(operation, &request, call_id.into(), 1).unwrap();
        self.manifest.calls.push(RecordedCall { operation: operation.into(), call_id, request, response });
    }

    fn create_tables(&mut self) {
        self.run_command("init");
        let mut request = json!({
            "TableName": TABLE_NAME,
            "BillingMode": "PAY_PER_REQUEST",
            "KeySchema": [{"AttributeName": "player", "KeyType": "HASH"}, {"AttributeName": "slot", "KeyType": "RANGE"}],
            "AttributeDefinitions":
                [{"AttributeName": "player", "AttributeType": "S"}, {"AttributeName": "slot", "AttributeType": "N"}],
        });
        add_feeds(&mut request);
        self.manifest.has_feeds = true;
        self.call_operation("CreateTable", request);
        self.server.client.create_table(PADDING_TABLE_NAME);
    }

    fn delete_padding_table(&mut self) {
        self.call_operation("DeleteTable", json!({"TableName": PADDING_TABLE_NAME}));
        wait_until("the table is deleted", || {
            self.server.client.call_operation("DescribeTable", &json!({"TableName": PADDING_TABLE_NAME})).is_err()
        });
    }

    /// Overwrites one compressible item until the log's growth causes a checkpoint. Returns the checkpoint count.
    fn force_checkpoint(&mut self) -> f64 {
        let initial_count = self.server.fetch_metric(CHECKPOINT_METRIC);
        let item = json!({"id": {"N": "0"}, "padding": {"S": " ".repeat(400_000)}});
        wait_until("a checkpoint is written", || {
            self.call_operation("PutItem", json!({"TableName": PADDING_TABLE_NAME, "Item": item}));
            self.server.fetch_metric(CHECKPOINT_METRIC) > initial_count
        });
        self.server.fetch_metric(CHECKPOINT_METRIC)
    }

    /// Writes records of every kind, for players whose names start with `phase`.
    fn write_phase(&mut self, phase: &str) {
        let large_player = format!("{phase}-large");
        let small_items = (0..SMALL_PLAYER_COUNT).map(|index| create_item(&format!("{phase}-{index}"), 0));
        for item in small_items.chain((0..LARGE_PLAYER_ITEM_COUNT).map(|slot| create_item(&large_player, slot))) {
            self.call_operation("PutItem", json!({"TableName": TABLE_NAME, "Item": item}));
            self.manifest.items.push(item);
        }
        let mut update = add_gold(self.manifest.items.last_mut().unwrap());
        update["ReturnValues"] = json!("ALL_OLD");
        self.record_call("UpdateItem", update);
        self.write_transaction(phase);
        self.server.wait_for_intent_resolution();
        self.migrate_range_leaf(&large_player);
    }

    /// Deletes one item, puts one, and updates items all over the key space.
    fn write_transaction(&mut self, token: &str) {
        let items = &mut self.manifest.items;
        let deleted_item = items.remove(0);
        let new_item = create_item(token, 0);
        let mut actions: Vec<_> = items.iter_mut().step_by(4).map(|item| json!({"Update": add_gold(item)})).collect();
        actions.push(json!({"Delete": {"TableName": TABLE_NAME, "Key": get_key(&deleted_item)}}));
        actions.push(json!({"Put": {"TableName": TABLE_NAME, "Item": new_item}}));
        items.push(new_item);
        self.record_call("TransactWriteItems", json!({"ClientRequestToken": token, "TransactItems": actions}));
    }

    /// Waits until `player` is promoted and split, and moves its last leaf, which has a retry record, to another group.
    fn migrate_range_leaf(&self, player: &str) {
        let list_range_leaves = || {
            let partitions = self.server.list_partitions().into_iter();
            partitions.filter(|row| row["hash_key"] == player && row["kind"] != "forwarder").collect::<Vec<_>>()
        };
        wait_until("the hash key has several range leaves", || list_range_leaves().len() > 1);
        let leaf = list_range_leaves().pop().unwrap();
        self.run_command(&format!("admin migrate {TABLE_NAME} {}", leaf["id"]));
        wait_until("the leaf has migrated", || {
            list_range_leaves().iter().any(|row| row["parent_ids"] == json!([leaf["id"]]))
        });
    }
}
