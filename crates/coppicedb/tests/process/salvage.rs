//! What an operator can do after two of three nodes are lost.

use crate::bank::{Bank, TABLE_NAME};
use crate::client::Client;
use crate::damage::{assert_documents, damage_document, put_documents, spread_documents};
use crate::harness::{Cluster, Sandbox, wait_until};
use crate::live_copies::damage_checkpointed_document;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::sync::Mutex;
use std::{fs, thread};

/// Returns a cluster whose nodes 1 and 2 were killed after a load, and then declared lost.
fn remove_two_nodes() -> (Cluster, Bank) {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    wait_until("a leaf has migrated", || cluster.sum_metric("coppice_migrations_total") >= 1.0);
    bank.stop_load();
    let specification = json!({"Enabled": true, "AttributeName": "expires"});
    let input = json!({"TableName": TABLE_NAME, "TimeToLiveSpecification": specification});
    cluster.create_client().call_operation("UpdateTimeToLive", &input).unwrap();
    cluster.create_client().enable_stream(TABLE_NAME);
    wait_until("every transaction is applied", || {
        crate::client::send_post(&cluster.nodes[0].api_url, "/admin/activity", &json!({})).unwrap()["intent_count"] == 0
    });
    cluster.assert_replicas_equal();

    (1..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
    let status = cluster.query_json(0, "status");
    let lost_nodes = status["nodes"].as_array().unwrap().iter().filter(|node| node["up"] == false);
    let remove_node = |node: &serde_json::Value| cluster.query_json(0, &format!("admin remove-node {}", node["id"]));
    let messages: Vec<_> = lost_nodes.map(|node| remove_node(node)["message"].to_string()).collect();
    // Both nodes are down, so the first removal already leaves no majority that answers.
    assert_eq!(messages.iter().map(|text| text.contains("coppice salvage")).collect::<Vec<_>>(), [true, true]);
    (cluster, bank)
}

#[test]
fn test_last_replicas_serve_nothing_and_are_salvaged_into_a_new_cluster() {
    let (mut cluster, mut bank) = remove_two_nodes();
    let client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    assert_eq!(client.send_try("Scan", &json!({"TableName": TABLE_NAME}), 1, 1).unwrap().0, 400);

    let new_cluster = Cluster::start_default();
    let endpoint = &new_cluster.nodes[0].api_url;
    let command = format!("salvage --data-dir node-0 --allow-partial-transactions --endpoint {endpoint}");
    cluster.sandbox.expect_failure(&command, "another process is using it");
    cluster.stop_node(0, Signal::KILL);
    cluster.sandbox.expect_failure(&format!("{command} --data-dir absent"), "not the --data-dir of a node");
    assert!(cluster.sandbox.expect_success(&command).contains("Copied accounts: 64 items\n"));
    bank.assert_balances(new_cluster.create_client());
    let response = new_cluster.create_client().call_operation("DescribeTimeToLive", &json!({"TableName": TABLE_NAME}));
    assert_eq!(response.unwrap()["TimeToLiveDescription"]["AttributeName"], "expires");
    new_cluster.create_client().assert_no_stream(TABLE_NAME);
    cluster.sandbox.expect_failure(&command, "a cluster without it");
}

#[test]
fn test_removed_node_that_returns_with_its_data_restores_the_quorum() {
    let (mut cluster, mut bank) = remove_two_nodes();
    cluster.spawn_node(1);
    bank.assert_balances(Client::new(vec![cluster.nodes[0].api_url.clone()]));
}

fn build_key(id: usize) -> Value {
    json!({"id": {"N": id.to_string()}})
}

/// Runs trades that put `2 * id` and `2 * id + 1` into `table_names`, and kills all nodes at once under that load.
/// Returns the ids of the acknowledged trades.
fn kill_during_trades(cluster: &mut Cluster, table_names: [&str; 2]) -> Vec<usize> {
    const TRADER_COUNT: usize = 8;
    let acknowledged_ids = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for trader_index in 0..TRADER_COUNT {
            let client = cluster.create_client();
            let acknowledged_ids = &acknowledged_ids;
            scope.spawn(move || {
                for id in (trader_index..).step_by(TRADER_COUNT) {
                    let build_put = |side| json!({"TableName": table_names[side], "Item": build_key(2 * id + side)});
                    let puts = [0, 1].map(|side| json!({"Put": build_put(side)}));
                    match client.send_try("TransactWriteItems", &json!({"TransactItems": puts}), id as u128, 1) {
                        Some((200, _)) => acknowledged_ids.lock().unwrap().push(id),
                        Some(_) => {}
                        None => return,
                    }
                }
            });
        }
        wait_until("enough trades are acknowledged", || acknowledged_ids.lock().unwrap().len() >= 700);
        for signal in [Signal::STOP, Signal::KILL] {
            (0..3).for_each(|index| cluster.signal_node(index, signal));
        }
    });
    cluster.stop_supervisor();
    acknowledged_ids.into_inner().unwrap()
}

fn scan_ids(cluster: &Cluster, table_name: &str) -> BTreeSet<usize> {
    let page = cluster.create_client().call_operation("Scan", &json!({"TableName": table_name})).unwrap();
    assert_eq!(page.get("LastEvaluatedKey"), None);
    page["Items"].as_array().unwrap().iter().map(|item| item["id"]["N"].as_str().unwrap().parse().unwrap()).collect()
}

/// Returns the tables of which a `command` that must fail says that they lack key ranges.
fn list_incomplete_tables(sandbox: &Sandbox, command: &str) -> BTreeSet<String> {
    let output = sandbox.run_command(command);
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && stderr.contains("add another --data-dir"), "stderr={stderr}");
    let Some((_, list)) = stderr.split_once("lack key ranges of tables=") else { return BTreeSet::new() };
    serde_json::from_str(list.split_inclusive(']').next().unwrap()).unwrap()
}

#[test]
fn test_salvage_of_one_damaged_idle_node_names_only_the_damaged_table() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "--split-size 1GB --split-write-rate 1000000");
    cluster.wait_until_healthy();
    for name in ["sellers", "buyers"] {
        cluster.create_client().create_table(name);
        cluster.create_client().call_operation("PutItem", &json!({"TableName": name, "Item": build_key(1)})).unwrap();
    }
    put_documents(cluster.create_client());
    cluster.assert_replicas_equal();
    for signal in [Signal::STOP, Signal::KILL] {
        (0..3).for_each(|index| cluster.signal_node(index, signal));
    }
    cluster.stop_supervisor();
    let sandbox = &cluster.sandbox;
    damage_checkpointed_document(&sandbox.get_path("node-0"), &sandbox.get_path("intact"));

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --data-dir node-0 --endpoint {}", new_cluster.nodes[0].api_url);
    sandbox.expect_failure(&command, r#"lack key ranges of tables=["documents"]"#);
}

#[test]
fn test_salvage_of_one_damaged_node_after_a_kill_under_load_needs_both_flags_and_names_each_half_trade() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "--split-write-rate 1000000");
    cluster.wait_until_healthy();
    // Each group gets a table, and the documents, the trades and the ledger leave some groups without a transaction.
    (0..12).for_each(|index| cluster.create_client().create_table(&format!("idle-{index}")));
    put_documents(cluster.create_client());
    spread_documents(&cluster);
    let table_names = ["sellers", "buyers"];
    table_names.into_iter().for_each(|name| cluster.create_client().create_table(name));
    cluster.assert_replicas_equal();
    kill_during_trades(&mut cluster, table_names);
    let sandbox = &cluster.sandbox;
    damage_checkpointed_document(&sandbox.get_path("node-0"), &sandbox.get_path("intact"));

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --endpoint {} --data-dir", new_cluster.nodes[0].api_url);
    // One node also lacks a range whose migration has just ended. Only the trades have the load that moves one.
    let mut expected_tables = list_incomplete_tables(sandbox, &format!("{command} intact"));
    assert!(expected_tables.iter().all(|name| table_names.contains(&name.as_str())), "tables={expected_tables:?}");
    expected_tables.insert("documents".into());
    assert_eq!(list_incomplete_tables(sandbox, &format!("{command} node-0")), expected_tables);
    let command = format!("{command} node-0 --allow-missing-ranges");
    ["pass --allow-partial-transactions", "\"idle-"]
        .into_iter()
        .for_each(|text| sandbox.expect_failure(&command, text));
    assert_eq!(new_cluster.create_client().call_operation("ListTables", &json!({})).unwrap()["TableNames"], json!([]));

    let output = sandbox.expect_success(&format!("{command} --allow-partial-transactions --json"));
    let report: Value = serde_json::from_str(&output).unwrap();
    let ids = BTreeSet::from_iter(table_names.into_iter().flat_map(|name| scan_ids(&new_cluster, name)));
    assert!(!ids.is_empty() && report["has_all_tokens"] == false, "report={report}");
    for id in ids.iter().filter(|&id| !ids.contains(&(id ^ 1))) {
        let key = json!({"table": table_names[id % 2], "hash_key": id.to_string()});
        let mut transactions = report["undecided_transactions"].as_array().unwrap().iter();
        let is_listed = transactions.any(|transaction| transaction["applied_keys"].as_array().unwrap().contains(&key));
        let other_name = table_names[(id ^ 1) % 2];
        let is_named = report["unverified_tables"][other_name].is_string() || expected_tables.contains(other_name);
        assert!(is_listed || is_named, "id={id}, report={report}");
    }

    let other_cluster = Cluster::start_default();
    let endpoint = &other_cluster.nodes[0].api_url;
    sandbox.expect_success(&format!("salvage --data-dir node-0 --data-dir node-1 --endpoint {endpoint}"));
    assert_documents(other_cluster.create_client());
}

#[test]
fn test_salvage_after_a_kill_under_load_reads_damaged_and_quarantined_data_and_keeps_trades_whole() {
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    ["trades", "idle"].into_iter().for_each(|name| cluster.create_client().create_table(name));
    let update = json!({
        "TableName": "trades",
        "Key": build_key(1 << 40),
        "UpdateExpression": "ADD gold :price",
        "ExpressionAttributeValues": {":price": {"N": "100"}},
    });
    let put = json!({"TableName": "trades", "Item": build_key((1 << 40) + 1)});
    let payment = json!({"TransactItems": [{"Update": update}, {"Put": put}], "ClientRequestToken": "payment"});
    cluster.create_client().call_operation("TransactWriteItems", &payment).unwrap();
    let directories: Vec<_> = cluster.nodes.iter().map(|node| node.data_dir.clone()).collect();
    let acknowledged_ids = kill_during_trades(&mut cluster, ["trades"; 2]);
    (0..2).for_each(|index| damage_document(&directories[index], ".table", index));
    fs::create_dir(directories[1].join("damaged-1")).unwrap();
    // As a node does, this moves the store and copies the log.
    let quarantine = directories[1].join("damaged-1");
    fs::rename(directories[1].join("store"), quarantine.join("store")).unwrap();
    [directories[1].join("store"), quarantine.join("log")].iter().for_each(|path| fs::create_dir(path).unwrap());
    for entry in fs::read_dir(directories[1].join("log")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), quarantine.join("log").join(entry.file_name())).unwrap();
    }

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --data-dir node-0 --endpoint {}", new_cluster.nodes[0].api_url);
    let other_cluster = Cluster::start_default();
    let output = cluster.sandbox.expect_success(&format!(
        "salvage --data-dir node-0 --data-dir node-1/damaged-1 --allow-missing-ranges --allow-partial-transactions --endpoint {}",
        other_cluster.nodes[0].api_url
    ));
    assert!(output.contains("no majority") && !output.contains("every transaction is whole"), "{output}");
    let output = thread::scope(|scope| {
        let salvage = scope.spawn(|| cluster.sandbox.expect_success(&format!("{command} --data-dir node-1")));
        // The first answer that a client can get must be that of complete tables and tokens.
        let (client, request) =
            (new_cluster.create_client(), json!({"TableName": "trades", "Key": build_key(1 << 40)}));
        for call_id in (1..).take_while(|_| !salvage.is_finished()) {
            if let Some((200, response)) = client.send_try("GetItem", &request, call_id, 1) {
                assert_eq!(response["Item"]["gold"]["N"], "100");
                client.send_try("TransactWriteItems", &payment, call_id, 1);
            }
        }
        salvage.join().unwrap()
    });
    assert!(output.contains("every transaction is whole"), "{output}");
    assert_documents(new_cluster.create_client());
    new_cluster.create_client().call_operation("TransactWriteItems", &payment).unwrap();
    let request = json!({"TableName": "trades", "Key": build_key(1 << 40)});
    assert_eq!(new_cluster.create_client().call_operation("GetItem", &request).unwrap()["Item"]["gold"]["N"], "100");
    let send_request = |path, body| crate::client::send_post(&new_cluster.nodes[0].api_url, path, &body).unwrap();
    let job_id = send_request("/admin/salvage_start", json!({}))["job_id"].clone();
    let step = json!({"stage_tokens": {"index": 0, "encoded_tokens": "010000000000"}});
    let response = send_request("/admin/salvage_step", json!({"job_id": job_id, "step": step}));
    assert!(response["message"].as_str().unwrap().contains("not a list of tokens"));
    let ids = scan_ids(&new_cluster, "trades");
    assert_eq!(ids.iter().find(|&id| !ids.contains(&(id ^ 1))), None);
    assert_eq!(acknowledged_ids.into_iter().find(|id| !ids.contains(&(2 * id))), None);
}
