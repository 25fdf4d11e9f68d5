//! What an operator can do after two of three nodes are lost.

use crate::bank::{Bank, TABLE_NAME};
use crate::client::Client;
use crate::damage::{assert_documents, damage_document, put_documents, put_unsplit_documents};
use crate::harness::{Cluster, wait_until};
use rustix::process::Signal;
use serde_json::json;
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
    cluster.sandbox.expect_failure(&command, "a cluster without it");
}

#[test]
fn test_removed_node_that_returns_with_its_data_restores_the_quorum() {
    let (mut cluster, mut bank) = remove_two_nodes();
    cluster.spawn_node(1);
    bank.assert_balances(Client::new(vec![cluster.nodes[0].api_url.clone()]));
}

#[test]
fn test_salvage_from_one_damaged_node_needs_a_flag_for_missing_ranges_and_one_for_unverified_tables() {
    let mut cluster = Cluster::start_default();
    cluster.wait_until_healthy();
    // Of three tables in consecutive groups, one shares its group with neither the documents nor the ledger.
    (0..3).for_each(|index| cluster.create_client().create_table(&format!("idle-{index}")));
    put_unsplit_documents(&cluster);
    cluster.assert_replicas_equal();
    for signal in [Signal::STOP, Signal::KILL] {
        (0..3).for_each(|index| cluster.signal_node(index, signal));
    }
    let directory = cluster.nodes[0].data_dir.clone();
    cluster.stop_supervisor();
    damage_document(&directory, ".sst", 1);

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --data-dir node-0 --endpoint {}", new_cluster.nodes[0].api_url);
    cluster.sandbox.expect_failure(&command, r#"lack key ranges of tables=["documents"]"#);
    for expected_text in ["pass --allow-partial-transactions", "\"idle-"] {
        cluster.sandbox.expect_failure(&format!("{command} --allow-missing-ranges"), expected_text);
    }
    assert_eq!(new_cluster.create_client().call_operation("ListTables", &json!({})).unwrap()["TableNames"], json!([]));
    cluster.sandbox.expect_success(&format!("{command} --data-dir node-1"));
    assert_documents(new_cluster.create_client());
}

#[test]
fn test_salvage_after_a_kill_under_load_reads_damaged_and_quarantined_data_and_keeps_trades_whole() {
    const TRADER_COUNT: usize = 8;
    let mut cluster = Cluster::start_default();
    put_documents(cluster.create_client());
    ["trades", "idle"].into_iter().for_each(|name| cluster.create_client().create_table(name));
    let build_key = |id: usize| json!({"id": {"N": id.to_string()}});
    let update = json!({
        "TableName": "trades",
        "Key": build_key(1 << 40),
        "UpdateExpression": "ADD gold :price",
        "ExpressionAttributeValues": {":price": {"N": "100"}},
    });
    let put = json!({"TableName": "trades", "Item": build_key((1 << 40) + 1)});
    let payment = json!({"TransactItems": [{"Update": update}, {"Put": put}], "ClientRequestToken": "payment"});
    cluster.create_client().call_operation("TransactWriteItems", &payment).unwrap();
    let acknowledged_ids = Mutex::new(Vec::new());
    thread::scope(|scope| {
        for trader_index in 0..TRADER_COUNT {
            let client = cluster.create_client();
            let acknowledged_ids = &acknowledged_ids;
            scope.spawn(move || {
                for id in (trader_index..).step_by(TRADER_COUNT) {
                    let puts =
                        [2 * id, 2 * id + 1].map(|id| json!({"Put": {"TableName": "trades", "Item": build_key(id)}}));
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
    let directories: Vec<_> = cluster.nodes.iter().map(|node| node.data_dir.clone()).collect();
    cluster.stop_supervisor();
    (0..2).for_each(|index| damage_document(&directories[index], ".sst", index));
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
    let output = cluster.sandbox.expect_success(&format!("{command} --data-dir node-1"));
    assert!(output.contains("every transaction is whole"), "{output}");
    assert_documents(new_cluster.create_client());
    new_cluster.create_client().call_operation("TransactWriteItems", &payment).unwrap();
    let request = json!({"TableName": "trades", "Key": build_key(1 << 40)});
    assert_eq!(new_cluster.create_client().call_operation("GetItem", &request).unwrap()["Item"]["gold"]["N"], "100");
    let invalid_tokens = json!({"encoded_tokens": [1, 0, 0, 0, 0, 0]});
    let response = crate::client::send_post(&new_cluster.nodes[0].api_url, "/admin/load_tokens", &invalid_tokens);
    assert!(response.unwrap()["message"].as_str().unwrap().contains("not a list of tokens"));
    let page = new_cluster.create_client().call_operation("Scan", &json!({"TableName": "trades"})).unwrap();
    assert_eq!(page.get("LastEvaluatedKey"), None);
    let parse_id = |item: &serde_json::Value| item["id"]["N"].as_str().unwrap().parse().unwrap();
    let ids: BTreeSet<usize> = page["Items"].as_array().unwrap().iter().map(parse_id).collect();
    assert_eq!(ids.iter().find(|&id| !ids.contains(&(id ^ 1))), None);
    assert_eq!(acknowledged_ids.into_inner().unwrap().into_iter().find(|id| !ids.contains(&(2 * id))), None);
}
