//! Backups to a directory, and restores from it.

mod upgrade;

use crate::bank::{Bank, TABLE_NAME};
use crate::harness::{Cluster, Sandbox, assert_private_entries, wait_until};
use rustix::process::Signal;
use serde_json::json;
use std::{fs, path::PathBuf, time::UNIX_EPOCH};

fn format_endpoint(cluster: &Cluster, index: usize) -> String {
    format!("--endpoint {}", cluster.nodes[index].api_url)
}

/// Returns the destination.
fn start_backup(cluster: &Cluster) -> PathBuf {
    let path = cluster.sandbox.get_path("archive");
    let endpoint = format_endpoint(cluster, 1);
    cluster.sandbox.expect_success(&format!("backup start --destination file://{} {endpoint}", path.display()));
    path
}

/// Waits until every acknowledged write is restorable.
fn wait_until_archived(cluster: &Cluster) {
    let unix_seconds = UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    wait_until("the writes are archived", || {
        cluster.query_json(2, "status")["backup"]["latest_restorable_time"].as_u64() >= Some(unix_seconds)
    });
}

#[test]
fn test_repeated_start_keeps_the_retention() {
    let cluster = Cluster::start_default();
    let destination = format!("--destination file://{}", start_backup(&cluster).display());
    for (command, expected_retention) in [
        ("status".into(), "7 days"),
        (format!("start {destination} --retention 35d"), "35 days"),
        (format!("start {destination}"), "35 days"),
        ("stop".into(), "35 days"),
        (format!("start {destination}"), "35 days"),
        (format!("start {destination} --retention 1m"), "1 minute"),
    ] {
        let output = cluster.sandbox.expect_success(&format!("backup {command} {}", format_endpoint(&cluster, 1)));
        assert!(output.contains(&format!("retention is {expected_retention}.")), "command={command}: {output}");
    }
}

#[test]
fn test_retention_below_one_second_is_refused() {
    let cluster = Cluster::start_default();
    let endpoint = format_endpoint(&cluster, 1);
    let start = format!("backup start --destination file://{} {endpoint}", start_backup(&cluster).display());
    for retention in ["0s", "500ms"] {
        cluster.sandbox.expect_failure(&format!("{start} --retention {retention}"), "at least 1 second");
    }
    assert_eq!(cluster.query_json(1, "backup status")["retention_seconds"], 7 * 24 * 3_600);
}

#[test]
fn test_import_ignores_foreign_files_in_its_source() {
    let cluster = Cluster::start_default();
    let mut client = cluster.create_client();
    client.create_table("wallets");
    let item = json!({ "id": { "N": "1" } });
    client.call_operation("PutItem", &json!({ "TableName": "wallets", "Item": item })).unwrap();
    start_backup(&cluster);
    // An idle table needs no --allow-unordered, even without an ordered point, once several seconds precede the latest.
    (0..3).for_each(|_| wait_until_archived(&cluster));
    let (path, endpoint) = (cluster.sandbox.get_path("export"), format_endpoint(&cluster, 0));
    cluster.sandbox.expect_success(&format!("export wallets --destination file://{} {endpoint}", path.display()));
    fs::create_dir(path.join(".snapshot")).unwrap();
    for name in [".DS_Store", "Icon\r", "._manifest-summary.json", ".snapshot/manifest-summary.json"] {
        fs::write(path.join(name), "").unwrap();
    }
    let import = format!("import copy --source file://{} --hash-key id:N {endpoint}", path.display());
    cluster.sandbox.expect_success(&import);
    assert_eq!(client.call_operation("Scan", &json!({ "TableName": "copy" })).unwrap()["Items"], json!([item]));
}

#[test]
fn test_import_of_bare_files_names_a_file_that_it_would_skip() {
    use std::os::unix::ffi::OsStrExt;
    let cluster = Cluster::start_default();
    let source = cluster.sandbox.get_path("source");
    fs::create_dir_all(source.join("_temporary")).unwrap();
    fs::write(source.join("February.csv"), "id\n1\n").unwrap();
    std::os::unix::fs::symlink("missing", source.join(".#February.csv")).unwrap();
    let command = format!(
        "import items --format csv --hash-key id:N --source file://{} --endpoint {}",
        source.display(),
        cluster.nodes[0].api_url
    );
    for (name, expected_text) in
        [(&b"M\xe4rz.csv"[..], "rz.csv"), (b"April.csv", "April.csv"), (b"_temporary/May.csv", "_temporary/May.csv")]
    {
        let path = source.join(std::ffi::OsStr::from_bytes(name));
        let result = if name == b"April.csv" {
            std::os::unix::fs::symlink("missing", &path)
        } else {
            fs::write(&path, "id\n2\n")
        };
        result.unwrap();
        cluster.sandbox.expect_failure(&command, expected_text);
        fs::remove_file(path).unwrap();
    }
    assert!(cluster.sandbox.expect_success(&command).contains("Items written: 1"));
}

#[test]
fn test_new_cluster_restores_a_backup_that_outlasted_an_outage_and_a_crash() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    let path = start_backup(&cluster);
    wait_until_archived(&cluster);
    wait_until("the metric is set", || cluster.fetch_metric(1, "coppice_latest_restorable_time_seconds") > 0.0);

    let (markers, hidden_markers) = (path.join("backups"), cluster.sandbox.get_path("hidden-markers"));
    fs::rename(&markers, &hidden_markers).unwrap();
    wait_until("the outage is reported", || cluster.query_json(1, "backup status")["problem"].is_string());
    bank.wait_for_progress();
    fs::rename(&hidden_markers, &markers).unwrap();
    cluster.stop_node(0, Signal::KILL);
    bank.wait_for_progress();
    bank.stop_load();
    wait_until_archived(&cluster);
    assert_eq!(cluster.query_json(1, "backup status")["gaps"], json!([]));
    cluster.stop_supervisor();

    let mut new_cluster = Cluster::start_default();
    let restore =
        format!("restore --allow-unordered --source file://{} {}", path.display(), format_endpoint(&new_cluster, 2));
    let command = new_cluster.sandbox.spawn_command(&restore);
    let mut client = new_cluster.create_client();
    let mut is_restored = || client.call_operation("DescribeTable", &json!({ "TableName": TABLE_NAME })).is_ok();
    wait_until("the restore has started", || path.join("temporary").exists());
    drop(command);
    new_cluster.stop_node(0, Signal::KILL);
    wait_until("the table is restored", &mut is_restored);
    bank.assert_balances(new_cluster.create_client());
}

#[test]
fn test_restore_names_a_damaged_or_missing_object_and_creates_no_table() {
    let cluster = Cluster::start_in(Sandbox::new(), "");
    let mut bank = Bank::start_load(|| cluster.create_client());
    bank.stop_load();
    let path = start_backup(&cluster);
    wait_until_archived(&cluster);
    cluster.sandbox.expect_success(&format!("backup stop {}", format_endpoint(&cluster, 1)));
    assert_private_entries(&path);
    let directory = fs::read_dir(path.join("data")).unwrap().next().unwrap().unwrap().path();
    let mut names = fs::read_dir(&directory).unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let name = names.find(|name| name.contains("-base-")).unwrap();
    let object = directory.join(&name);
    let content = fs::read(directory.join(&name)).unwrap();

    let other_cluster = Cluster::start_in(Sandbox::new(), "");
    let sandbox = &other_cluster.sandbox;
    let endpoint = format_endpoint(&other_cluster, 0);
    sandbox
        .expect_failure(&format!("backup start --destination file://{} {endpoint}", path.display()), "another cluster");
    let restore = format!("restore --allow-unordered --source file://{} {endpoint}", path.display());
    for damaged_content in [content.iter().map(|byte| byte ^ 1).collect(), Vec::new()] {
        fs::write(&object, damaged_content).unwrap();
        sandbox.expect_failure(&restore, &format!("{name} is damaged"));
    }
    fs::remove_file(&object).unwrap();
    sandbox.expect_failure(&restore, &name);
    assert_eq!(other_cluster.query_json(0, "status")["tables"], json!([]));
    fs::write(&object, content).unwrap();
    sandbox.expect_success(&restore);
    bank.assert_balances(other_cluster.create_client());
}

#[test]
fn test_loaded_table_is_restorable_from_its_earliest_reported_time() {
    let cluster = Cluster::start_in(Sandbox::new(), "");
    let mut bank = Bank::start_load(|| cluster.create_client());
    bank.stop_load();
    let restore = format!(
        "restore --allow-unordered --source file://{} {}",
        start_backup(&cluster).display(),
        format_endpoint(&cluster, 0)
    );
    wait_until_archived(&cluster);
    cluster.sandbox.expect_success(&format!("{restore} --table-suffix -copy"));
    wait_until_archived(&cluster);
    let mut client = cluster.create_client();
    let request = json!({ "TableName": format!("{TABLE_NAME}-copy") });
    let description = client.call_operation("DescribeContinuousBackups", &request).unwrap();
    let recovery = &description["ContinuousBackupsDescription"]["PointInTimeRecoveryDescription"];
    let unix_seconds = recovery["EarliestRestorableDateTime"].as_u64().unwrap();
    cluster.sandbox.expect_success(&format!("{restore} --table-suffix -later --time {unix_seconds}"));
    let mut scan_table = |suffix: &str| {
        let request = json!({ "TableName": format!("{TABLE_NAME}{suffix}"), "ConsistentRead": true });
        client.call_operation("Scan", &request).unwrap()["Items"].take()
    };
    assert_eq!(scan_table("-copy-later"), scan_table(""));
}

#[test]
fn test_trade_that_is_repeated_after_a_restore_applies_once() {
    let build_trade = |token: &str| {
        let update = json!({
            "TableName": "wallets",
            "Key": { "id": { "N": "1" } },
            "UpdateExpression": "ADD gold :price",
            "ExpressionAttributeValues": { ":price": { "N": "100" } },
        });
        json!({ "TransactItems": [{ "Update": update }], "ClientRequestToken": token })
    };
    let cluster = Cluster::start_default();
    let mut client = cluster.create_client();
    client.create_table("wallets");
    client.call_operation("TransactWriteItems", &build_trade("before-the-backup")).unwrap();
    let path = start_backup(&cluster);
    wait_until_archived(&cluster);
    client.call_operation("TransactWriteItems", &build_trade("during-the-backup")).unwrap();
    wait_until_archived(&cluster);

    let new_cluster = Cluster::start_default();
    let restore =
        format!("restore --allow-unordered --source file://{} {}", path.display(), format_endpoint(&new_cluster, 0));
    new_cluster.sandbox.expect_success(&restore);
    let mut client = new_cluster.create_client();
    for token in ["before-the-backup", "during-the-backup", "new"] {
        client.call_operation("TransactWriteItems", &build_trade(token)).unwrap();
    }
    let items = client.call_operation("Scan", &json!({ "TableName": "wallets", "ConsistentRead": true })).unwrap();
    assert_eq!(items["Items"][0]["gold"]["N"], "300");
}

#[test]
fn test_deleted_table_and_one_hash_key_are_restored_beside_the_other_tables() {
    let cluster = Cluster::start_default();
    let mut client = cluster.create_client();
    let items = ["-1", "2"].map(|id| json!({ "id": { "N": id } }));
    for name in ["wallets", "guilds"] {
        client.create_table(name);
        client.call_operation("PutItem", &json!({ "TableName": name, "Item": items[0] })).unwrap();
    }
    let path = start_backup(&cluster);
    wait_until_archived(&cluster);
    client.call_operation("PutItem", &json!({ "TableName": "wallets", "Item": items[1] })).unwrap();
    wait_until_archived(&cluster);
    let time = &cluster.query_json(1, "backup status")["latest_restorable_time"];
    client.call_operation("DeleteTable", &json!({ "TableName": "wallets" })).unwrap();
    let table = json!({ "TableName": "wallets" });
    wait_until("the table is deleted", || client.call_operation("DescribeTable", &table).is_err());

    let restore = format!("restore --allow-unordered --source file://{} --time {time} --table wallets", path.display());
    let run_restore = |flags: &str| cluster.query_json(0, &format!("{restore} {flags}"))["item_count"].clone();
    assert_eq!(run_restore(""), 2);
    assert_eq!(client.call_operation("Scan", &table).unwrap()["Count"], 2);
    assert_eq!(run_restore("--table guilds --hash-key -1 --hash-key -1.0 --table-suffix -one"), 2);
    for name in ["wallets-one", "guilds-one"] {
        assert_eq!(client.call_operation("Scan", &json!({ "TableName": name })).unwrap()["Items"], json!([items[0]]));
    }
    let endpoint = format_endpoint(&cluster, 0);
    cluster.sandbox.expect_failure(&format!("{restore} --hash-key ann --table-suffix -x {endpoint}"), "does not fit");
}
