//! A cluster key founds one cluster.

use crate::client::{Client, send_get, send_post};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Process, Sandbox, wait_until};
use serde_json::json;
use std::fs;

/// Starts a node whose join addresses are those of `join_indexes`, and waits until it listens.
fn start_node(sandbox: &Sandbox, index: u16, join_indexes: &[u16], key_file: &str) -> Process {
    let addresses =
        join_indexes.iter().map(|index| format!("127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET + index));
    let join_list = addresses.collect::<Vec<_>>().join(",");
    let process = sandbox.spawn_node(index, &format!("--join {join_list} --cluster-key-file {key_file}"));
    wait_until("the node listens", || send_get(&sandbox.get_url(index.into()), "/health").is_some());
    process
}

fn format_init(sandbox: &Sandbox, index: usize, flags: &str) -> String {
    format!("init --endpoint {} {flags}", sandbox.get_url(index))
}

fn is_in_cluster(sandbox: &Sandbox, index: usize) -> bool {
    send_get(&sandbox.get_url(index), "/health").unwrap().1.contains(r#""is_in_cluster":true"#)
}

fn wait_for_replicas(sandbox: &Sandbox, node_count: usize) {
    wait_until("every node has replicas", || {
        let status = sandbox.query_json(&sandbox.get_url(0), "status --wait-healthy --wait-timeout 120");
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter(|node| node["replica_count"].as_u64() > Some(0)).count() == node_count
    });
}

#[test]
fn test_emptied_seed_founds_no_second_cluster_while_its_peers_are_down() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let nodes = [0, 1, 2].map(|index| start_node(&sandbox, index, &[0], "cluster.key"));
    // The repetition stands for that of an init whose response was lost.
    let outputs = [0, 1].map(|_| sandbox.expect_success(&format_init(&sandbox, 0, "")));
    assert_eq!(outputs[0], outputs[1]);
    wait_for_replicas(&sandbox, 3);
    let mut client = Client::new(vec![sandbox.get_url(0)]);
    client.create_table("inventory");
    drop(nodes);

    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    let _seed = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "founds no other");
    assert!(!is_in_cluster(&sandbox, 0));
    let _peers = [1, 2].map(|index| start_node(&sandbox, index, &[0], "cluster.key"));
    assert_eq!(client.call_operation("ListTables", &json!({})).unwrap()["TableNames"], json!(["inventory"]));
}

#[test]
fn test_seed_with_a_disk_from_before_init_founds_no_second_cluster() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    drop(start_node(&sandbox, 0, &[0], "cluster.key"));
    let paths = ["node-0", "snapshot"].map(|name| sandbox.get_path(name));
    assert!(std::process::Command::new("cp").arg("-a").args(&paths).status().unwrap().success());
    let node = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_success(&format_init(&sandbox, 0, ""));
    drop(node);
    fs::remove_dir_all(&paths[0]).and_then(|()| fs::rename(&paths[1], &paths[0])).unwrap();
    let _node = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "founds no other");
}

#[test]
fn test_init_needs_the_token_of_the_cluster_key_and_spends_no_other() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen --init-token-file operator/token");
    sandbox.expect_success("keygen --credentials-file other-credentials --cluster-key-file other.key");
    let other_token = fs::read(sandbox.get_path("other.init-token")).unwrap();
    let _node = start_node(&sandbox, 0, &[0], "cluster.key");
    for (flags, expected_text) in [
        ("", "cluster.init-token is unusable"),
        ("--init-token-file /dev/null", "not a regular file"),
        ("--init-token-file credentials", "not an init token"),
        ("--init-token-file cluster.key", "not an init token"),
        ("--init-token-file other.init-token", "does not belong"),
    ] {
        sandbox.expect_failure(&format_init(&sandbox, 0, flags), expected_text);
    }
    for (path, body) in [("/admin/init", json!({})), ("/admin/init_step", json!({"step": "offer"}))] {
        let response = send_post(&sandbox.get_url(0), path, &body).unwrap();
        assert!(response["message"].as_str().unwrap().contains("init token"), "response={response}");
    }
    assert!(!is_in_cluster(&sandbox, 0));
    assert_eq!(fs::read(sandbox.get_path("other.init-token")).unwrap(), other_token);
    sandbox.expect_success(&format_init(&sandbox, 0, "--init-token-file operator/token"));
}

#[test]
fn test_failed_init_leaves_the_token_usable_after_a_restart() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let node = start_node(&sandbox, 0, &[0, 1], "cluster.key");
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "init needs all --join addresses");
    drop(node);
    let _node = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_success(&format_init(&sandbox, 0, ""));
}

#[test]
fn test_cluster_key_without_a_token_needs_none() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen --no-init-token");
    assert_eq!(fs::read_to_string(sandbox.get_path("cluster.key")).unwrap().trim().len(), 64);
    let _node = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_success(&format_init(&sandbox, 0, ""));
}

#[test]
fn test_key_of_an_earlier_release_founds_no_second_cluster_unless_that_is_allowed() {
    let sandbox = Sandbox::new();
    fs::write(sandbox.get_path("cluster.key"), "5a".repeat(32)).unwrap();
    let nodes = [0, 1, 2].map(|index| start_node(&sandbox, index, &[0], "cluster.key"));
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "--allow-key-reuse");
    sandbox.expect_success(&format_init(&sandbox, 0, "--allow-key-reuse"));
    wait_for_replicas(&sandbox, nodes.len());
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "already");
    drop(nodes);

    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    let _seed = start_node(&sandbox, 0, &[0], "cluster.key");
    sandbox.expect_failure(&format_init(&sandbox, 0, ""), "--allow-key-reuse");
    assert!(!is_in_cluster(&sandbox, 0));
    let _others = [1, 2].map(|index| start_node(&sandbox, index, &[0], "cluster.key"));
    wait_until("the emptied seed has joined", || is_in_cluster(&sandbox, 0));
}

#[test]
fn test_local_cluster_spends_the_token_of_its_key() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    let mut cluster = Cluster::start_in(sandbox, "--cluster-key-file cluster.key");
    cluster.stop_supervisor();
    let port = cluster.sandbox.first_port;
    let command =
        format!("cluster --data-dir second --nodes 1 --threads 1 --port {port} --cluster-key-file cluster.key");
    cluster.sandbox.expect_failure(&command, "founds no other");
}

/// The old nodes are two of the three seeds, have a quorum of every old group, and create the latest table.
#[test]
fn test_replacement_with_a_new_key_is_unaffected_by_the_nodes_of_the_replaced_cluster() {
    const SEED_INDEXES: [u16; 3] = [0, 1, 2];
    let sandbox = Sandbox::new();
    let create_client = |index| Client::new(vec![sandbox.get_url(index)]);
    sandbox.expect_success("keygen");
    let old_nodes = SEED_INDEXES.map(|index| start_node(&sandbox, index, &SEED_INDEXES, "cluster.key"));
    sandbox.expect_success(&format_init(&sandbox, 0, ""));
    wait_for_replicas(&sandbox, 3);
    create_client(0).create_table("old");
    drop(old_nodes);

    sandbox.expect_success("keygen --credentials-file new-credentials --cluster-key-file new.key");
    fs::remove_dir_all(sandbox.get_path("node-0")).unwrap();
    let new_node = start_node(&sandbox, 0, &[0], "new.key");
    sandbox.expect_success(&format_init(&sandbox, 0, "--init-token-file new.init-token"));
    create_client(0).create_table("new");
    drop(new_node);

    let _old_nodes = [1, 2].map(|index| start_node(&sandbox, index, &SEED_INDEXES, "cluster.key"));
    create_client(1).create_table("later");
    let _new_nodes =
        [(0, [1, 2, 3]), (3, SEED_INDEXES)].map(|(index, join)| start_node(&sandbox, index, &join, "new.key"));
    for index in [3, 0] {
        assert_eq!(
            create_client(index).call_operation("ListTables", &json!({})).unwrap()["TableNames"],
            json!(["new"])
        );
    }
}
