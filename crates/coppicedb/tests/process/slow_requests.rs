//! What the log and the metrics say about a slow request.

use crate::client::{Client, build_table_definition, send_get};
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::json;
use std::{fs, thread, time::Duration};

#[test]
fn test_slow_write_is_logged_with_its_request_id_and_the_stage_that_waited() {
    let cluster = Cluster::start_in(Sandbox::new(), "--slow-request-threshold 200ms");
    let mut client = cluster.create_client();
    client.create_table("wallets");
    let input = json!({ "TableName": "wallets", "Item": { "id": { "N": "1" } } });
    let put_item = || {
        let agent = ureq::Agent::from(ureq::Agent::config_builder().proxy(None).http_status_as_error(false).build());
        let request = agent.post(&cluster.nodes[0].api_url).header("x-amz-target", "DynamoDB_20120810.PutItem");
        let response = request.send(input.to_string()).unwrap();
        response.headers()["x-amzn-requestid"].to_str().unwrap().to_owned()
    };
    put_item();
    (1..3).for_each(|index| cluster.signal_node(index, Signal::STOP));
    let request_id = thread::scope(|scope| {
        let put = scope.spawn(put_item);
        thread::sleep(Duration::from_secs(2));
        (1..3).for_each(|index| cluster.signal_node(index, Signal::CONT));
        put.join().unwrap()
    });

    let expected_text = format!(r#"slow request request_id={request_id} operation="PutItem" table="wallets""#);
    let find_line = || {
        let log = fs::read_to_string(cluster.sandbox.get_path("node-0.log")).unwrap();
        log.lines().find(|line| line.contains(&expected_text)).map(String::from)
    };
    wait_until("the request is logged", || find_line().is_some());
    let line = find_line().unwrap();
    let sum_fields = |names: &[&str]| -> f64 {
        let fields = line.split(' ').filter_map(|field| field.split_once('=')).filter(|field| names.contains(&field.0));
        fields.map(|(_, value)| value.parse::<f64>().unwrap()).sum()
    };
    let (total_ms, group_ms) = (sum_fields(&["total_ms"]), sum_fields(&["retry_ms", "leader_ms"]));
    assert!(group_ms > total_ms / 2.0 && line.contains("leader=\"http://"), "line={line}");
    assert!((sum_fields(&["receive_ms", "gateway_ms", "lock_ms"]) + group_ms - total_ms).abs() < 1.0, "line={line}");

    let table = client.call_operation("DescribeTable", &json!({ "TableName": "wallets" })).unwrap();
    let table_id = &table["Table"]["TableId"].as_str().unwrap()[..8];
    let (_, metrics) = send_get(&cluster.nodes[0].api_url, "/metrics").unwrap();
    let expected_line =
        format!(r#"coppice_table_request_duration_seconds_count{{table_id="{table_id}",kind="write"}} 2"#);
    assert!(metrics.lines().any(|line| line == expected_line) && !metrics.contains("wallets"), "metrics={metrics}");
}

#[test]
fn test_slow_query_of_an_index_is_logged_with_the_leader_that_it_waited_for() {
    let cluster = Cluster::start_in(Sandbox::new(), "--slow-request-threshold 1s");
    let mut client = Client::new(vec![cluster.nodes[0].api_url.clone()]);
    let mut definition = build_table_definition("wallets");
    let index = json!({ "IndexName": "by-id", "KeySchema": definition["KeySchema"], "Projection": { "ProjectionType": "ALL" } });
    definition["GlobalSecondaryIndexes"] = json!([index]);
    client.call_operation("CreateTable", &definition).unwrap();
    let values = json!({ ":id": { "N": "1" } });
    let input = json!({ "TableName": "wallets", "IndexName": "by-id", "KeyConditionExpression": "id = :id", "ExpressionAttributeValues": values });
    client.call_operation("Query", &input).unwrap();
    let has_expected_line = || {
        let log = fs::read_to_string(cluster.sandbox.get_path("node-0.log")).unwrap();
        log.lines().any(|line| line.contains(r#"operation="Query""#) && line.contains("leader_ms="))
    };
    wait_until("a Query is logged with the time of its leader", || {
        (1..3).for_each(|index| cluster.signal_node(index, Signal::STOP));
        thread::scope(|scope| {
            scope.spawn(|| client.call_operation("Query", &input).unwrap());
            thread::sleep(Duration::from_secs(2));
            (1..3).for_each(|index| cluster.signal_node(index, Signal::CONT));
        });
        has_expected_line()
    });
}
