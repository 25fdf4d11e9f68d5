//! Data directories that start at new addresses, as copies or because their nodes have moved.

use crate::client::{Client, send_get};
use crate::harness::{PEER_PORT_OFFSET, Process, Sandbox, wait_until};
use serde_json::json;
use std::{fs, net::TcpListener, process::Command};

const ORIGINAL_INDEXES: [u16; 3] = [0, 1, 2];
const COPY_INDEXES: [u16; 3] = [3, 4, 5];
const ORIGINAL_KEY_FILE: &str = "original.key";

fn format_address(sandbox: &Sandbox, index: u16) -> String {
    format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index)
}

fn create_key(sandbox: &Sandbox, key_file: &str) {
    sandbox.expect_success(&format!("keygen --cluster-key-file {key_file} --credentials-file {key_file}.credentials"));
}

/// Returns `None` if the node refuses its directory as a copy.
fn start_node(sandbox: &Sandbox, index: u16, join_indexes: [u16; 3], key_file: &str) -> Option<Process> {
    let count_refusals = || {
        let log = fs::read_to_string(sandbox.get_path("commands.log")).unwrap_or_default();
        log.matches("--data-dir is a copy of node_id").count()
    };
    let previous_refusal_count = count_refusals();
    let is_refused = || count_refusals() > previous_refusal_count;
    let join_list = join_indexes.map(|index| format_address(sandbox, index)).join(",");
    let process = sandbox.spawn_node(index, &format!("--join {join_list} --cluster-key-file {key_file}"));
    wait_until("the node listens or is refused", || {
        is_refused() || send_get(&sandbox.get_url(index.into()), "/health").is_some()
    });
    (!is_refused()).then_some(process)
}

fn start_nodes(sandbox: &Sandbox, indexes: [u16; 3], key_file: &str) -> [Process; 3] {
    indexes.map(|index| start_node(sandbox, index, indexes, key_file).expect("the node was refused"))
}

fn create_client(sandbox: &Sandbox, index: u16) -> Client {
    Client::new(vec![sandbox.get_url(index.into())])
}

fn put_item(sandbox: &Sandbox, index: u16, id: u32) {
    let body = json!({"TableName": "events", "Item": {"id": {"N": id.to_string()}}});
    create_client(sandbox, index).call_operation("PutItem", &body).unwrap();
}

fn scan_ids(sandbox: &Sandbox, index: u16) -> Vec<u32> {
    let response = create_client(sandbox, index).call_operation("Scan", &json!({"TableName": "events"})).unwrap();
    let items = response["Items"].as_array().unwrap().iter();
    let mut ids: Vec<_> = items.map(|item| item["id"]["N"].as_str().unwrap().parse().unwrap()).collect();
    ids.sort_unstable();
    ids
}

/// Returns the directories of a stopped cluster that has the item with id 0, and their copies.
fn create_copied_cluster() -> Sandbox {
    let sandbox = Sandbox::new();
    create_key(&sandbox, ORIGINAL_KEY_FILE);
    let nodes = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    let url = sandbox.get_url(0);
    sandbox.expect_success(&format!("init --endpoint {url}"));
    wait_until("every node has replicas", || {
        let status = sandbox.query_json(&url, "status");
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter(|node| node["replica_count"].as_u64() > Some(0)).count() == ORIGINAL_INDEXES.len()
    });
    sandbox.expect_success(&format!("status --wait-healthy --wait-timeout 120 --endpoint {url}"));
    create_client(&sandbox, 0).create_table("events");
    ORIGINAL_INDEXES.into_iter().for_each(|index| put_item(&sandbox, index, 0));
    drop(nodes);
    for indexes in ORIGINAL_INDEXES.into_iter().zip(COPY_INDEXES) {
        let paths = <[u16; 2]>::from(indexes).map(|index| sandbox.get_path(&format!("node-{index}")));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
    }
    sandbox
}

#[test]
fn test_copy_of_a_running_cluster_is_refused_until_it_is_separated() {
    let sandbox = create_copied_cluster();
    let originals = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    let assert_copies_refused = || {
        for index in COPY_INDEXES {
            assert!(start_node(&sandbox, index, COPY_INDEXES, ORIGINAL_KEY_FILE).is_none(), "index={index} started");
        }
    };
    assert_copies_refused();
    put_item(&sandbox, 0, 1);
    drop(originals);
    assert_copies_refused();

    let _originals = start_nodes(&sandbox, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE);
    create_key(&sandbox, "copy.key");
    for index in COPY_INDEXES {
        fs::remove_file(sandbox.get_path(&format!("node-{index}/duplicate-node"))).unwrap();
    }
    let _copies = start_nodes(&sandbox, COPY_INDEXES, "copy.key");
    put_item(&sandbox, COPY_INDEXES[0], 2);
    put_item(&sandbox, 0, 3);
    assert_eq!(ORIGINAL_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 1, 3]; 3]);
    assert_eq!(COPY_INDEXES.map(|index| scan_ids(&sandbox, index)), [[0, 2]; 3]);
    let has_marker = |index| sandbox.get_path(&format!("node-{index}/address-changed")).exists();
    assert_eq!((ORIGINAL_INDEXES.map(has_marker), COPY_INDEXES.map(has_marker)), ([false; 3], [true; 3]));
}

#[test]
fn test_nodes_move_from_addresses_that_are_closed_silent_or_held_by_another_node() {
    let sandbox = create_copied_cluster();
    // Node 1 moves to the address of node 0, and starts first. The address of node 2 accepts and never answers.
    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    fs::rename(sandbox.get_path("node-1"), sandbox.get_path("node-0")).unwrap();
    let _silent_listener = TcpListener::bind(format_address(&sandbox, 2)).unwrap();
    let indexes = [0, COPY_INDEXES[0], COPY_INDEXES[2]];
    let _nodes = start_nodes(&sandbox, indexes, ORIGINAL_KEY_FILE);
    put_item(&sandbox, 0, 1);
    assert_eq!(indexes.map(|index| scan_ids(&sandbox, index)), [[0, 1]; 3]);
}

#[test]
#[should_panic(expected = "known issue 278")]
fn test_copy_that_starts_while_its_original_is_down_stays_separate() {
    let sandbox = create_copied_cluster();
    let _originals = [0, 1].map(|index| start_node(&sandbox, index, ORIGINAL_INDEXES, ORIGINAL_KEY_FILE).unwrap());
    let Some(_copy) = start_node(&sandbox, COPY_INDEXES[2], COPY_INDEXES, ORIGINAL_KEY_FILE) else { return };
    put_item(&sandbox, COPY_INDEXES[2], 1);
    assert_eq!(scan_ids(&sandbox, 0), [0], "known issue 278");
}
