//! The backups that commits 40d8802, 7d50ad21 and 7cf37bb3 wrote stay restorable, and continue after the upgrade.
//!
//! The archive has the data directory of a one-node cluster, and the destination of its running backup, which is relative
//! to the node's working directory. After the last manifest, that cluster restored its tables with the suffix `-copy` and
//! changed more items. `expected.json` has what its Scans returned.

use crate::client::Client;
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, wait_until};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, collections::BTreeSet, fs, process::Command, time::UNIX_EPOCH};

const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-4.tar.gz");
/// Only the destination of a backup of that commit, during which one trade with a token added 100 gold.
const TRADE_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-4-trade.tar.gz");
/// Like [`ARCHIVE_PATH`], of commit 7d50ad21, whose node was killed with points that it had not archived. Four trades with
/// the tokens `trade-0` to `trade-3` each moved 100 gold.
const VERSION_3_ARCHIVE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-8.tar.gz");
/// Like [`VERSION_3_ARCHIVE_PATH`], of release 0.2.0. Its table `wallets` has the index `by_guild` and a stream.
const FORMAT_9_ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.2.0-format-9.tar.gz");
const ARCHIVED_PEER_ADDRESS: &str = "127.0.0.1:17530";
const LAST_ARCHIVED_TIME: u64 = 1_799_419_776;

#[derive(Deserialize)]
struct Expected {
    archived_time: u64,
    archived_tables: BTreeMap<String, Value>,
    final_tables: BTreeMap<String, Value>,
}

#[derive(Deserialize)]
struct Version3Expected {
    #[serde(flatten)]
    common: Expected,
    pending_time: u64,
    pending_tables: BTreeMap<String, Value>,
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

/// A busy machine can leave a second unordered. One of a manifest before version 4 must need no flag.
const UNORDERED_FLAG: &str = "--allow-unordered";

fn format_restore(sandbox: &Sandbox, time: u64, flags: &str) -> String {
    let source = format!("--source file://{}", sandbox.get_path("archive").display());
    format!("restore {source} {flags} --time {time} --table-suffix -{time} --endpoint {}", sandbox.get_url(0))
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

fn assert_restored(sandbox: &Sandbox, time: u64, flags: &str, expected_tables: &BTreeMap<String, Value>) {
    let output = sandbox.expect_success(&format_restore(sandbox, time, flags));
    assert!(output.contains(&format!("Restored {} tables", expected_tables.len())), "output={output}");
    assert_tables(sandbox, time, expected_tables, json!("expiry"));
}

/// The last manifest is the first with the time to live, and has only the settings of its last second.
fn assert_archived_seconds(sandbox: &Sandbox, expected: &Expected) {
    assert_restored(sandbox, LAST_ARCHIVED_TIME, "", &expected.archived_tables);
    let problem = r#"tables=["sessions"], are restored without their time to live"#;
    sandbox.expect_failure(&format_restore(sandbox, expected.archived_time, ""), problem);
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
    let _node = sandbox.spawn_node(0, &format!("--moved-from {ARCHIVED_PEER_ADDRESS}"));
    let fetch_status = || sandbox.query_json(&sandbox.get_url(0), "backup status");
    wait_until("the backup pauses", || {
        fetch_status()["problem"].as_str().is_some_and(|text| text.contains("may be a copy"))
    });
    let destination = fetch_status()["destination"].as_str().unwrap().to_owned();
    sandbox.expect_success(&format!("backup start --destination {destination} --endpoint {}", sandbox.get_url(0)));
    assert_backup_continues(&sandbox, &expected);
}

/// Returns a restorable time after the call.
fn wait_until_archived(sandbox: &Sandbox) -> u64 {
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs() + 1;
    let mut latest_time = None;
    wait_until("the backup has advanced", || {
        latest_time = sandbox.query_json(&sandbox.get_url(0), "backup status")["latest_restorable_time"].as_u64();
        // The archive's own times can be ahead of this machine's clock.
        latest_time.is_some_and(|time| (unix_seconds..unix_seconds + 600).contains(&time))
    });
    latest_time.unwrap()
}

/// The extracted directory is a copy, so the chain continues under a new name. The pending time is in a new manifest, and
/// needs the base and the log of the old ones.
#[test]
fn test_backup_of_manifest_version_3_is_restored_and_continues_in_its_chain() {
    let sandbox = Sandbox::new();
    extract_members(&sandbox, VERSION_3_ARCHIVE_PATH, &[]);
    let expected: Version3Expected =
        serde_json::from_slice(&fs::read(sandbox.get_path("expected.json")).unwrap()).unwrap();
    let peer_port = sandbox.first_port + PEER_PORT_OFFSET;
    let _node =
        sandbox.spawn_node(0, &format!("--peer-listen 127.0.0.1:{peer_port} --advertise {ARCHIVED_PEER_ADDRESS}"));
    for (time, expected_tables, expected_bound_count) in [
        (wait_until_archived(&sandbox), &expected.common.final_tables, 2),
        (expected.pending_time, &expected.pending_tables, 2),
        (expected.common.archived_time, &expected.common.archived_tables, 0),
    ] {
        let flags = if expected_bound_count > 0 { UNORDERED_FLAG } else { "" };
        let output = sandbox.expect_success(&format_restore(&sandbox, time, flags));
        assert_eq!(output.matches("The result has ").count(), expected_bound_count, "output={output}");
        assert_tables(&sandbox, time, expected_tables, json!("expiry"));
    }
}

#[test]
fn test_backup_of_format_9_is_restored_with_its_index_and_continues_after_the_finalization() {
    let sandbox = Sandbox::new();
    extract_members(&sandbox, FORMAT_9_ARCHIVE_PATH, &[]);
    let expected: Expected = serde_json::from_slice(&fs::read(sandbox.get_path("expected.json")).unwrap()).unwrap();
    let peer_port = sandbox.first_port + PEER_PORT_OFFSET;
    let _node =
        sandbox.spawn_node(0, &format!("--peer-listen 127.0.0.1:{peer_port} --advertise {ARCHIVED_PEER_ADDRESS}"));
    let first_time = wait_until_archived(&sandbox);
    sandbox.expect_success(&format!("admin finalize-upgrade --endpoint {}", sandbox.get_url(0)));
    let mut client = Client::new(vec![sandbox.get_url(0)]);
    for (time, expected_tables) in [
        (wait_until_archived(&sandbox), &expected.final_tables),
        (first_time, &expected.final_tables),
        (expected.archived_time, &expected.archived_tables),
    ] {
        assert_restored(&sandbox, time, UNORDERED_FLAG, expected_tables);
        let request =
            json!({ "TableName": format!("wallets-{time}"), "IndexName": "by_guild", "ConsistentRead": true });
        let [entries, expected_entries] =
            [&client.call_operation("Scan", &request).unwrap()["Items"], &expected_tables["wallets"]]
                .map(|items| BTreeSet::from_iter(items.as_array().unwrap().iter().map(Value::to_string)));
        assert_eq!(entries, expected_entries, "time={time}");
    }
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
    wait_until("the tables are scanned again", || count_bases() == 2);
    wait_until_archived(sandbox);
    assert_restored(sandbox, wait_until_archived(sandbox), UNORDERED_FLAG, &expected.final_tables);
    assert_archived_seconds(sandbox, expected);
    assert_eq!(fs::read_dir(sandbox.get_path("archive/manifests")).unwrap().count(), 1);
}

#[test]
fn test_restore_of_manifest_version_1_warns_that_it_has_no_tokens() {
    let cluster = Cluster::start_in(Sandbox::new(), "");
    let sandbox = &cluster.sandbox;
    extract_members(sandbox, TRADE_ARCHIVE_PATH, &[]);
    let source = sandbox.get_path("archive");
    let output =
        sandbox.run_command(&format!("restore --source file://{} --endpoint {}", source.display(), sandbox.get_url(0)));
    let has_warning = String::from_utf8_lossy(&output.stderr).contains("it has no transaction tokens");
    assert!(output.status.success() && has_warning, "output={output:?}");
    let request = json!({ "TableName": "wallets", "Key": { "pk": { "S": "a" } }, "ConsistentRead": true });
    assert_eq!(cluster.create_client().call_operation("GetItem", &request).unwrap()["Item"]["gold"]["N"], "100");
}
