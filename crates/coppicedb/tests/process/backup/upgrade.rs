//! A backup that commit 40d8802 wrote stays restorable, and continues after the upgrade.
//!
//! The archive has the data directory of a one-node cluster, and the destination of its running backup, which is relative
//! to the node's working directory. After the last manifest, that cluster restored its tables with the suffix `-copy` and
//! changed more items. `expected.json` has what its Scans returned.

use crate::client::Client;
use crate::harness::{Cluster, Sandbox, wait_until};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeMap, fs, process::Command, time::UNIX_EPOCH};

const ARCHIVE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backups/coppice-0.1.0-format-4.tar.gz");

#[derive(Deserialize)]
struct Expected {
    archived_time: u64,
    archived_tables: BTreeMap<String, Value>,
    final_tables: BTreeMap<String, Value>,
}

/// Extracts the members `names`, or else all.
fn extract_archive(sandbox: &Sandbox, names: &[&str]) -> Expected {
    let mut command = Command::new("tar");
    command.args(["--extract", "--gzip", "--file", ARCHIVE_PATH]).args(names).current_dir(sandbox.get_path(""));
    assert!(command.status().unwrap().success(), "command={command:?}");
    serde_json::from_slice(&fs::read(sandbox.get_path("expected.json")).unwrap()).unwrap()
}

fn assert_restored(sandbox: &Sandbox, time: u64, expected_tables: &BTreeMap<String, Value>) {
    let url = sandbox.get_url(0);
    let source = format!("--source file://{}", sandbox.get_path("archive").display());
    let output =
        sandbox.expect_success(&format!("restore {source} --time {time} --table-suffix -{time} --endpoint {url}"));
    assert!(output.contains(&format!("Restored {} tables", expected_tables.len())), "output={output}");
    let mut client = Client::new(vec![url]);
    for (name, expected_items) in expected_tables {
        let request = json!({ "TableName": format!("{name}-{time}"), "ConsistentRead": true });
        assert_eq!(client.call_operation("Scan", &request).unwrap()["Items"], *expected_items, "table={name}");
    }
    let description = client.call_operation("DescribeTimeToLive", &json!({ "TableName": format!("sessions-{time}") }));
    assert_eq!(description.unwrap()["TimeToLiveDescription"]["AttributeName"], "expiry");
}

#[test]
fn test_new_cluster_restores_the_backup_of_the_last_release() {
    let cluster = Cluster::start_default();
    let expected = extract_archive(&cluster.sandbox, &["archive", "expected.json"]);
    assert_restored(&cluster.sandbox, expected.archived_time, &expected.archived_tables);
}

#[test]
fn test_running_backup_continues_after_the_upgrade() {
    let sandbox = Sandbox::new();
    let expected = extract_archive(&sandbox, &[]);
    let _node = sandbox.spawn_node(0, "");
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
    assert_restored(&sandbox, wait_until_archived(), &expected.final_tables);
    assert_restored(&sandbox, expected.archived_time, &expected.archived_tables);
    assert_eq!(fs::read_dir(sandbox.get_path("archive/manifests")).unwrap().count(), 1);
}
