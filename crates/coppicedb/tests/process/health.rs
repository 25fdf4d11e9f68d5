//! `/health` and `coppice status --wait-healthy`.

use crate::client::{Client, send_get};
use crate::harness::{Cluster, PEER_PORT_OFFSET, Sandbox, fetch_metric, wait_until};
use rustix::process::Signal;
use serde_json::json;

fn wait_for_health(url: &str, expected_status: u16, expected_text: &str) {
    wait_until(&format!("{url}/health has status={expected_status} and text={expected_text:?}"), || {
        send_get(url, "/health").is_some_and(|(status, body)| status == expected_status && body.contains(expected_text))
    });
}

#[test]
fn test_member_with_wrong_cluster_key_is_not_ready() {
    let sandbox = Sandbox::new();
    sandbox.expect_success("keygen");
    sandbox.expect_success("keygen --credentials-file other-credentials --cluster-key-file other.key");
    let join = format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET);
    let spawn_node = |index, key_file| sandbox.spawn_node(index, &format!("{join} --cluster-key-file {key_file}"));
    let mut nodes = [0, 1, 2].map(|index| spawn_node(index, "cluster.key"));
    (0..3).for_each(|index| wait_for_health(&sandbox.get_url(index), 503, "coppice init"));
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    wait_for_health(&sandbox.get_url(2), 200, r#""is_fully_replicated":true"#);

    nodes[2].signal_and_wait(Signal::TERM);
    nodes[2] = spawn_node(2, "other.key");
    wait_for_health(&sandbox.get_url(2), 503, "--cluster-key-file");
    let wait_command = format!("status --wait-healthy --endpoint {} --wait-timeout", sandbox.get_url(0));
    sandbox.expect_failure(&format!("{wait_command} 6"), "not healthy");
    assert_eq!(send_get(&sandbox.get_url(2), "/health").unwrap().0, 503);
    wait_until("the metrics show the missing node", || {
        let fetch_gauges = |index| {
            ["coppice_ready", "coppice_fully_replicated"].map(|name| fetch_metric(&sandbox.get_url(index), name))
        };
        [0, 2].map(fetch_gauges) == [[1.0, 0.0], [0.0, 0.0]]
    });
    sandbox.expect_failure(&format!("admin check-replicas --endpoint {}", sandbox.get_url(0)), "down_node_ids=[");

    nodes[2].signal_and_wait(Signal::TERM);
    nodes[2] = spawn_node(2, "cluster.key");
    assert!(sandbox.expect_success(&format!("{wait_command} 120")).contains("3 of 3 nodes up"));
    wait_for_health(&sandbox.get_url(2), 200, "");
}

#[test]
fn test_wait_healthy_does_not_return_while_its_endpoint_is_down() {
    let mut cluster = Cluster::start_default();
    cluster.stop_node(1, Signal::TERM);
    let wait_command = format!("status --wait-healthy --endpoint {} --wait-timeout", cluster.nodes[1].api_url);
    cluster.sandbox.expect_failure(&format!("{wait_command} 1"), "cannot reach");
    cluster.spawn_node(1);
    assert!(cluster.sandbox.expect_success(&format!("{wait_command} 120")).contains("3 of 3 nodes up"));
}

#[test]
fn test_second_init_with_same_join_addresses_leaves_one_serving_cluster() {
    let sandbox = Sandbox::new();
    let peer_port = sandbox.first_port + PEER_PORT_OFFSET;
    let join = format!("--join 127.0.0.1:{peer_port},127.0.0.1:{}", peer_port + 1);
    let urls = [0, 1].map(|index| sandbox.get_url(index));
    let mut clients = urls.clone().map(|url| Client::new(vec![url]));
    // With the join addresses, `init` would be refused while the other node is down.
    let mut first_node = sandbox.spawn_node(0, "");
    sandbox.expect_success(&format!("init --endpoint {}", urls[0]));
    clients[0].create_table("items");
    first_node.signal_and_wait(Signal::TERM);
    let mut second_node = sandbox.spawn_node(1, "");
    sandbox.expect_success(&format!("init --endpoint {}", urls[1]));
    second_node.signal_and_wait(Signal::TERM);
    second_node = sandbox.spawn_node(1, &join);

    let _first_node = sandbox.spawn_node(0, &join);
    wait_until("only the cluster with the table serves", || {
        let responses = clients.each_mut().map(|client| client.send_try("ListTables", &json!({}), 1, 1));
        matches!(responses, [Some((200, _)), Some((400, _))])
    });
    wait_for_health(&urls[1], 503, "ran twice");
    wait_for_health(&urls[0], 200, "");
    for (url, expected_text) in urls.iter().zip(["that one refuses", "this one refuses"]) {
        assert!(sandbox.expect_success(&format!("status --endpoint {url}")).contains(expected_text));
    }

    second_node.signal_and_wait(Signal::TERM);
    std::fs::remove_dir_all(sandbox.get_path("node-1")).unwrap();
    let _second_node = sandbox.spawn_node(1, &join);
    wait_for_health(&urls[1], 200, "");
    let output = sandbox.expect_success(&format!("status --wait-healthy --wait-timeout 120 --endpoint {}", urls[0]));
    assert!(output.contains("2 of 2 nodes up"), "{output}");
}

#[test]
fn test_two_zones_get_a_warning() {
    let sandbox = Sandbox::new();
    let join = format!("--join 127.0.0.1:{}", sandbox.first_port + PEER_PORT_OFFSET);
    let _nodes = [0, 1, 2].map(|index| sandbox.spawn_node(index, &format!("{join} --zone zone-{}", index % 2)));
    (0..3).for_each(|index| wait_for_health(&sandbox.get_url(index), 503, "coppice init"));
    sandbox.expect_success(&format!("init --endpoint {}", sandbox.get_url(0)));
    assert!(std::fs::read_to_string(sandbox.get_path("commands.log")).unwrap().contains("only two zones"));
}

#[test]
fn test_waiting_node_is_live_survives_sighup_and_exports_the_metrics_of_alerts() {
    let sandbox = Sandbox::new();
    let mut node = sandbox.spawn_node(0, "");
    let url = sandbox.get_url(0);
    wait_for_health(&url, 503, "coppice init");
    node.send_signal(Signal::HUP);
    assert_eq!(send_get(&url, "/live").unwrap().0, 200);
    for name in [
        "coppice_latest_restorable_time_seconds",
        r#"coppice_request_errors_total{type="InternalServerError"}"#,
        r#"coppice_request_errors_total{type="ThrottlingException"}"#,
    ] {
        assert_eq!(crate::harness::fetch_metric(&url, name), 0.0);
    }
    assert!(node.signal_and_wait(Signal::TERM).success());
}
