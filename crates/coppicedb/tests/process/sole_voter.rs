//! A cluster of one node loses the end of its log.

use crate::client::{Client, send_get};
use crate::damage::find_paths;
use crate::harness::{Cluster, Sandbox, fetch_metric, wait_until};
use coppicedb_storage::BLOCK_BYTES;
use rustix::process::Signal;
use serde_json::{Value, json};
use std::fs;
use std::path::Path;

const TABLE_NAME: &str = "items";
const LAST_TEXT: &str = "the value of the last acknowledged write";

fn build_item(id: usize, text: &str) -> Value {
    json!({"id": {"N": id.to_string()}, "text": {"S": text}})
}

/// Replaces the frame that holds [`LAST_TEXT`] and the rest of its segment with zeros.
fn erase_log_tail(data_directory: &Path) {
    let segment = find_paths(data_directory, ".segment").into_iter().find_map(|path| {
        let contents = fs::read(&path).unwrap();
        let offset = contents.windows(LAST_TEXT.len()).position(|bytes| bytes == LAST_TEXT.as_bytes())?;
        Some((path, contents, offset))
    });
    let (path, mut contents, offset) = segment.expect("a segment holds the last write");
    contents[offset / BLOCK_BYTES * BLOCK_BYTES..].fill(0);
    fs::write(path, contents).unwrap();
}

#[test]
fn test_one_node_reports_its_destroyed_last_frame_and_the_earlier_writes_are_salvaged() {
    let sandbox = Sandbox::new();
    let url = sandbox.get_url(0);
    let start_node = || {
        let process = sandbox.spawn_node(0, "--memory 368MB --threads 2");
        wait_until("the node listens", || send_get(&url, "/health").is_some());
        process
    };
    let mut process = start_node();
    sandbox.expect_success(&format!("init --endpoint {url}"));
    let mut client = Client::new(vec![url.clone()]);
    client.create_table(TABLE_NAME);
    let items = [build_item(1, "an earlier value"), build_item(2, LAST_TEXT)];
    for item in &items {
        client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": item})).unwrap();
    }
    process.signal_and_wait(Signal::KILL);
    sandbox.remove_restart_markers();
    erase_log_tail(&sandbox.get_path("node-0"));

    let mut process = start_node();
    wait_until("the node reports the damage", || fetch_metric(&url, "coppice_damaged_ranges_total") >= 1.0);
    let response = client.send_try("GetItem", &json!({"TableName": TABLE_NAME, "Key": {"id": {"N": "2"}}}), 1, 1);
    assert!(!matches!(response, Some((200, _))), "response={response:?}");
    process.signal_and_wait(Signal::KILL);

    let new_cluster = Cluster::start_default();
    let command = format!("salvage --data-dir node-0 --endpoint {}", new_cluster.nodes[0].api_url);
    let output = sandbox.expect_success(&format!("{command} --allow-partial-transactions"));
    assert!(output.contains("no majority"), "output={output}");
    let page = new_cluster.create_client().call_operation("Scan", &json!({"TableName": TABLE_NAME})).unwrap();
    assert_eq!(page["Items"], json!(items[..1]));
}
