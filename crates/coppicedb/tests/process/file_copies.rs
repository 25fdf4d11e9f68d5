//! A node with an empty disk gets its replicas from the files of its peers, while clients write.

use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::json;

const TABLE_NAME: &str = "documents";
const SENT_METRIC: &str = "coppice_snapshot_sent_bytes_total";
const ITEM_COUNT: usize = 600;
const VALUE_BYTES: usize = 100_000;

#[test]
fn test_empty_disk_is_filled_with_files_although_its_node_is_killed_meanwhile() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "--split-size 1GB --split-write-rate 1000000");
    cluster.wait_until_healthy();
    let mut client = crate::client::Client::new(vec![cluster.nodes[0].api_url.clone()]);
    client.create_table(TABLE_NAME);
    let mut rng = fastrand::Rng::with_seed(0);
    let mut put_item = |id: usize| {
        let text: String = (0..VALUE_BYTES).map(|_| rng.alphanumeric()).collect();
        let item = json!({"id": {"N": (id % ITEM_COUNT).to_string()}, "text": {"S": text}});
        client.call_operation("PutItem", &json!({"TableName": TABLE_NAME, "Item": item})).unwrap();
    };
    (0..ITEM_COUNT).for_each(&mut put_item);
    cluster.wait_until_healthy();

    cluster.stop_node(2, Signal::KILL);
    std::fs::remove_dir_all(&cluster.nodes[2].data_dir).unwrap();
    cluster.spawn_node(2);
    let sum_sent_bytes =
        |cluster: &Cluster| cluster.fetch_metric(0, SENT_METRIC) + cluster.fetch_metric(1, SENT_METRIC);
    let mut ids = 0..;
    wait_until("the copy has begun", || {
        ids.by_ref().take(1).for_each(&mut put_item);
        sum_sent_bytes(&cluster) > 10.0 * VALUE_BYTES as f64
    });
    cluster.stop_node(2, Signal::KILL);
    cluster.spawn_node(2);
    ids.take(100).for_each(&mut put_item);
    cluster.wait_until_healthy();
    cluster.assert_replicas_equal();

    let data_bytes = (ITEM_COUNT * VALUE_BYTES) as f64;
    assert!(sum_sent_bytes(&cluster) > data_bytes / 2.0);
    let checkpoint_bytes = cluster.fetch_metric(2, "coppice_checkpoint_written_bytes_total");
    let log_bytes = cluster.fetch_metric(2, "coppice_log_written_bytes_total");
    assert!(
        checkpoint_bytes < log_bytes + data_bytes / 10.0,
        "checkpoint_bytes={checkpoint_bytes}, log_bytes={log_bytes}"
    );
}
