//! A node misses more entries than its peers keep in memory.

use crate::damage::find_paths;
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::json;

const TABLE_NAME: &str = "documents";
const CHECKPOINT_METRIC: &str = "coppice_checkpoints_total";
const ITEM_COUNT: usize = 1_500;
const VALUE_BYTES: usize = 100_000;
const MIN_SPILLED_BYTES: f64 = 4e6;

#[test]
fn test_returning_node_catches_up_from_the_disks_of_restarted_peers() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "--split-size 1GB --split-write-rate 1000000");
    cluster.wait_until_healthy();
    let mut client = crate::client::Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table(TABLE_NAME);
    let mut put_item = |id: usize, letter: &str| {
        let item = json!({"id": {"N": id.to_string()}, "text": {"S": letter.repeat(VALUE_BYTES)}});
        client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": item})).unwrap();
    };
    (0..ITEM_COUNT).for_each(|id| put_item(id, "a"));
    cluster.wait_until_healthy();

    cluster.stop_node(2, Signal::KILL);
    let fetch_peer_metrics = |name| [0, 1].map(|index| cluster.fetch_metric(index, name));
    let mut ids = (0..ITEM_COUNT).cycle();
    let mut write_until = |name, min_values: [f64; 2]| {
        wait_until(name, || {
            ids.by_ref().take(10).for_each(|id| put_item(id, "b"));
            fetch_peer_metrics(name).into_iter().zip(min_values).all(|(value, min_value)| value >= min_value)
        });
    };
    write_until("coppice_raft_spilled_bytes", [MIN_SPILLED_BYTES; 2]);
    // The spilled entries are durable with the first checkpoint that begins after them.
    write_until(CHECKPOINT_METRIC, fetch_peer_metrics(CHECKPOINT_METRIC).map(|count| count + 2.0));
    for index in 0..2 {
        cluster.stop_node(index, Signal::KILL);
    }
    (0..3).for_each(|index| cluster.spawn_node(index));
    put_item(0, "c");
    cluster.wait_until_healthy();
    cluster.assert_replicas_equal();

    assert!(cluster.sum_metric("coppice_raft_spilled_sent_bytes_total") >= MIN_SPILLED_BYTES);
    // The groups without the table are small enough for snapshots.
    let snapshot_bytes = cluster.sum_metric("coppice_snapshot_sent_bytes_total");
    assert!(snapshot_bytes < VALUE_BYTES as f64, "snapshot_bytes={snapshot_bytes}");
    wait_until("no spill file remains", || {
        cluster.nodes.iter().all(|node| find_paths(&node.data_dir, ".spill").is_empty())
    });
}
