//! The flags of a rollback of all disks.

use crate::client::send_get;
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::process::Command;
use std::time::Duration;

/// A write's stamps are stored after about a second.
const STAMP_DELAY: Duration = Duration::from_secs(3);

fn stop_nodes(cluster: &mut Cluster) {
    (0..3).for_each(|index| cluster.stop_node(index, Signal::KILL));
}

/// With three nodes, only the name tells the rollback from the restore of two disks.
#[test]
fn test_named_history_stops_an_omitted_node_until_mixed_disks_are_accepted() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "");
    let paths =
        [0, 1].map(|index| ["node", "snapshot"].map(|name| cluster.sandbox.get_path(&format!("{name}-{index}"))));
    stop_nodes(&mut cluster);
    paths.iter().for_each(|pair| assert!(Command::new("cp").arg("-a").args(pair).status().unwrap().success()));
    (0..3).for_each(|index| cluster.spawn_node(index));
    let mut client = cluster.create_client();
    cluster.wait_until_healthy();
    client.create_table("later");
    std::thread::sleep(STAMP_DELAY);

    stop_nodes(&mut cluster);
    for [data_directory, snapshot] in &paths {
        std::fs::remove_dir_all(data_directory).unwrap();
        std::fs::rename(snapshot, data_directory).unwrap();
    }
    cluster.sandbox.remove_restart_markers();
    (0..2).for_each(|index| cluster.spawn_node_with_arguments(index, &["--history", "first"]));
    cluster.spawn_node(2);
    wait_until("the omitted node refuses requests", || {
        let health = send_get(&cluster.nodes[2].api_url, "/health");
        health.is_some_and(|(status, body)| status == 503 && body.contains("rolled back without it"))
    });
    wait_until("the status names it", || cluster.query_json(0, "status")["history_conflicts"][0]["kind"] == "refused");

    stop_nodes(&mut cluster);
    (0..3).for_each(|index| cluster.spawn_node_with_arguments(index, &["--history", "second", "--accept-mixed-disks"]));
    cluster.wait_until_healthy();
    assert_eq!(cluster.query_json(2, "status")["history_conflicts"], Value::Null);
}
