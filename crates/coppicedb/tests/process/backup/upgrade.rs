//! A backup that commit 40d8802 wrote stays restorable, and continues after the upgrade.
//!
//! The archive has the data directory of a one-node cluster, and the destination of its running backup, which is relative
//! to the node's working directory. After the last manifest, that cluster restored its tables with the suffix `-copy` and
//! changed more items. `expected.json` has what its Scans returned.

use crate::client::Client;
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, wait_until};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, process::Command, time::UNIX_EPOCH};

const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-4.tar.gz");
/// Only the destination of a backup of that commit, during which one trade with a token added 100 gold.
const TRADE_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-4-trade.tar.gz");
const ARCHIVED_PEER_ADDRESS: &str = "127.0.0.1:17530";
const LAST_ARCHIVED_TIME: u64 = 1_799_419_776;

#[derive(Deserialize)]
struct Expected {
    archived_time: u64,
    archived_tables: BTreeMap<String, Value>,
    final_tables: BTreeMap<String, Value>,
}

/// Extracts the members `names`, or else all.
fn extract_members(sandbox: &Sandbox, path: &str, names: &[&str]) {
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--file", path]).args(names).current_dir(sandbox.get_path(""));
    assert!(command.status().unwrap().success(), "command={command:?}");
}

fn extract_archive(sandbox: &Sandbox, names: &[&str]) -> Expected {
    extract_members(sandbox, ARCHIVE_PATH, names);
    serde_json::from_slice(&fs::read(sandbox.get_path("expected.json")).unwrap()).unwrap()
}

fn format_restore(sandbox: &Sandbox, time: u64) -> String {
    let source = format!("--source file://{}", sandbox.get_path("archive").display());
    format!("restore {source} --time {time} --table-suffix -{time} --endpoint {}", sandbox.get_url(0))
}

fn assert_tables(sandbox: &Sandbox, time: u64, expected_tables: &BTreeMap<String, Value>, expected_attribute: Value) {
    let mut client = Client::new(vec![sandbox.get_url(0)]);
    let names = client.call_operation("ListTables", &json!({})).unwrap()["TableNames"].take();
    let is_restored = |name: &&Value| name.as_str().unwrap().ends_with(&format!("-{time}"));
    assert_eq!(names.as_array().unwrap().iter().filter(is_restored).count(), expected_tables.len());
    for (name, expected_items) in expected_tables {
        let request = json!({ "TableName": format!("{name}-{time}"), "ConsistentRead": true });
        assert_eq!(client.call_operation("Scan", &request).unwrap()["Items"], *expected_items, "table={name}");
    }
    let description = client.call_operation("DescribeTimeToLive", &json!({ "TableName": format!("sessions-{time}") }));
    assert_eq!(description.unwrap()["TimeToLiveDescription"]["AttributeName"], expected_attribute);
}

fn assert_restored(sandbox: &Sandbox, time: u64, expected_tables: &BTreeMap<String, Value>) {
    let output = sandbox.expect_success(&format_restore(sandbox, time));
    assert!(output.contains(&format!("Restored {} tables", expected_tables.len())), "output={output}");
    assert_tables(sandbox, time, expected_tables, json!("expiry"));
}

/// The last manifest is the first with the time to live, and has only the settings of its last second.
fn assert_archived_seconds(sandbox: &Sandbox, expected: &Expected) {
    assert_restored(sandbox, LAST_ARCHIVED_TIME, &expected.archived_tables);
    let problem = r#"tables=["sessions"], are restored without their time to live"#;
    sandbox.expect_failure(&format_restore(sandbox, expected.archived_time), problem);
    assert_tables(sandbox, expected.archived_time, &expected.archived_tables, Value::Null);
}

#[test]
fn test_new_cluster_restores_the_backup_of_the_last_release() {
    let cluster = Cluster::start_default();
    let expected = extract_archive(&cluster.sandbox, &["archive", "expected.json"]);
    assert_archived_seconds(&cluster.sandbox, &expected);
}

#[test]
fn test_running_backup_continues_after_the_upgrade() {
    let sandbox = Sandbox::new();
    let expected = extract_archive(&sandbox, &[]);
    // The node has no peer that would dial the advertised address.
    let peer_port = sandbox.first_port + PEER_PORT_OFFSET;
    let _node =
        sandbox.spawn_node(0, &format!("--peer-listen 127.0.0.1:{peer_port} --advertise {ARCHIVED_PEER_ADDRESS}"));
    assert_backup_continues(&sandbox, &expected);
}

#[test]
fn test_running_backup_needs_a_confirmation_after_an_upgrade_at_a_new_address() {
    let sandbox = Sandbox::new();
    let expected = extract_archive(&sandbox, &[]);
    let _node = sandbox.spawn_node(0, "");
    let fetch_status = || sandbox.query_json(&sandbox.get_url(0), "backup status");
    wait_until("the backup pauses", || {
        fetch_status()["problem"].as_str().is_some_and(|text| text.contains("may be a copy"))
    });
    let destination = fetch_status()["destination"].as_str().unwrap().to_owned();
    sandbox.expect_success(&format!("backup start --destination {destination} --endpoint {}", sandbox.get_url(0)));
    assert_backup_continues(&sandbox, &expected);
}

fn assert_backup_continues(sandbox: &Sandbox, expected: &Expected) {
    // The last release loaded tables without change records, so they are restorable only from the end of a new scan.
    let count_bases = || {
        let directory = fs::read_dir(sandbox.get_path("archive/data")).unwrap().next().unwrap().unwrap().path();
        fs::read_dir(directory)
            .unwrap()
            .flatten()
            .filter(|entry| entry.path().to_string_lossy().contains("-index-"))
            .count()
    };
    let wait_until_archived = || {
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
        let mut latest_time = None;
        wait_until("the backup has advanced", || {
            latest_time = sandbox.query_json(&sandbox.get_url(0), "backup status")["latest_restorable_time"].as_u64();
            // The archive's own times can be ahead of this machine's clock.
            latest_time.is_some_and(|time| (unix_seconds..unix_seconds + 600).contains(&time))
        });
        latest_time.unwrap()
    };
    wait_until("the tables are scanned again", || count_bases() == 2);
    wait_until_archived();
    assert_restored(sandbox, wait_until_archived(), &expected.final_tables);
    assert_archived_seconds(sandbox, expected);
    assert_eq!(fs::read_dir(sandbox.get_path("archive/manifests")).unwrap().count(), 1);
}

#[test]
#[should_panic(expected = "known issue 13")]
fn test_trade_that_is_repeated_after_a_restore_of_the_last_release_applies_once() {
    let cluster = Cluster::start_in(Sandbox::new(), "");
    let sandbox = &cluster.sandbox;
    extract_members(sandbox, TRADE_ARCHIVE_PATH, &[]);
    let source = sandbox.get_path("archive");
    sandbox.expect_success(&format!("restore --source file://{} --endpoint {}", source.display(), sandbox.get_url(0)));
    let mut client = cluster.create_client();
    let read_gold = |client: &mut Client| {
        let request = json!({ "TableName": "wallets", "Key": { "pk": { "S": "a" } }, "ConsistentRead": true });
        client.call_operation("GetItem", &request).unwrap()["Item"]["gold"]["N"].take()
    };
    assert_eq!(read_gold(&mut client), "100");
    let update = json!({
        "TableName": "wallets",
        "Key": { "pk": { "S": "a" } },
        "UpdateExpression": "ADD gold :price",
        "ExpressionAttributeValues": { ":price": { "N": "100" } },
    });
    let trade = json!({ "TransactItems": [{ "Update": update }], "ClientRequestToken": "trade" });
    client.call_operation("TransactWriteItems", &trade).unwrap();
    assert_eq!(read_gold(&mut client), "100", "known issue 13");
}
