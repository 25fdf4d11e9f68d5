//! Nodes whose number of shards changes.

use crate::bank::Bank;
use crate::harness::{Cluster, Sandbox, wait_until};
use rustix::process::Signal;
use serde_json::Value;
use std::fs;

fn list_node_ids(cluster: &Cluster) -> Vec<Value> {
    cluster.query_json(0, "status")["nodes"].as_array().unwrap().iter().map(|node| node["id"].clone()).collect()
}

fn restart_with_shards(cluster: &mut Cluster, index: usize, shard_count: usize) {
    cluster.stop_node(index, Signal::TERM);
    cluster.set_node_option(index, "--threads", 2 * shard_count);
    cluster.set_node_option(index, "--memory", "384MB");
    cluster.restart_node(index);
}

#[test]
fn test_changing_threads_under_load_loses_nothing() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    let expected_node_ids = list_node_ids(&cluster);
    (0..3).for_each(|index| restart_with_shards(&mut cluster, index, 3));
    wait_until("every shard has a replica", || cluster.sum_metric("coppice_shards_with_replicas") == 9.0);
    bank.wait_for_progress();

    for (index, shard_count) in [1, 2, 1].into_iter().enumerate() {
        restart_with_shards(&mut cluster, index, shard_count);
    }
    wait_until("the retired shards are deleted", || {
        let has_shard = |name| [0, 1, 2].map(|index| cluster.nodes[index].data_dir.join(name).exists());
        has_shard("shard-1") == [false, true, false] && has_shard("shard-2") == [false; 3]
    });
    assert_eq!(cluster.sum_metric("coppice_shards"), 4.0);
    bank.wait_for_progress();
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(list_node_ids(&cluster), expected_node_ids);
}

#[test]
fn test_deleted_shard_returns_its_files_and_its_share_of_the_volume() {
    let mut cluster = Cluster::start_default();
    restart_with_shards(&mut cluster, 0, 1);
    let shard_path = cluster.nodes[0].data_dir.join("shard-1");
    wait_until("the retired shard is deleted", || !shard_path.exists());
    wait_until("no file of the deleted shard is open", || {
        let descriptors = fs::read_dir(format!("/proc/{}/fd", cluster.nodes[0].pid)).unwrap().flatten();
        let mut paths = descriptors.filter_map(|entry| fs::read_link(entry.path()).ok());
        !paths.any(|path| path.to_string_lossy().contains("shard-1"))
    });
    wait_for_volume_report(&cluster);
}

#[test]
fn test_node_with_shards_reports_its_whole_volume() {
    let cluster = Cluster::start_default();
    assert!(cluster.fetch_metric(0, "coppice_shards") > 1.0);
    wait_for_volume_report(&cluster);
}

fn wait_for_volume_report(cluster: &Cluster) {
    wait_until("the status and the metrics agree with the file system", || {
        let volume = rustix::fs::statvfs(&cluster.nodes[0].data_dir).unwrap();
        let is_near = |bytes: f64, block_count| (bytes / (block_count * volume.f_frsize) as f64 - 1.0).abs() < 0.1;
        let node = &cluster.query_json(0, "status")["nodes"][0];
        is_near(node["disk_capacity_bytes"].as_f64().unwrap(), volume.f_blocks)
            && is_near(node["disk_free_bytes"].as_f64().unwrap(), volume.f_bavail)
            && is_near(cluster.fetch_metric(0, "coppice_disk_free_bytes"), volume.f_bavail)
    });
}

#[test]
fn test_lost_shard_is_rebuilt_in_its_process() {
    let mut cluster = Cluster::start_default();
    let mut bank = Bank::start_load(|| cluster.create_client());
    let expected_node_ids = list_node_ids(&cluster);
    cluster.stop_node(1, Signal::KILL);
    fs::remove_dir_all(cluster.nodes[1].data_dir.join("shard-1")).unwrap();
    cluster.restart_node(1);
    bank.assert_balances(cluster.create_client());
    cluster.assert_replicas_equal();
    assert_eq!(list_node_ids(&cluster), expected_node_ids);
    for group in cluster.query_json(0, "status")["groups"].as_array().unwrap() {
        let members = group["members"].as_array().unwrap();
        assert!(expected_node_ids.iter().all(|node_id| members.contains(node_id)), "group={group}");
    }
}

#[test]
fn test_all_shards_rejoin_if_one_fails_its_restart_check() {
    let mut cluster = Cluster::start_in(Sandbox::new(), "");
    let mut bank = Bank::start_load(|| cluster.create_client());
    let shard_path = cluster.nodes[1].data_dir.join("shard-1");
    let backup_path = cluster.sandbox.get_path("backup");
    cluster.stop_node(1, Signal::KILL);
    assert!(std::process::Command::new("cp").arg("-a").args([&shard_path, &backup_path]).status().unwrap().success());
    cluster.restart_node(1);
    bank.wait_for_progress();
    assert_eq!(cluster.fetch_metric(1, "coppice_rejoins_total"), 0.0);

    let group_count = cluster.query_json(0, "status")["groups"].as_array().unwrap().len() as f64;
    cluster.stop_node(1, Signal::KILL);
    fs::remove_dir_all(&shard_path).and_then(|()| fs::rename(&backup_path, &shard_path)).unwrap();
    cluster.restart_node(1);
    wait_until("every replica has rejoined", || cluster.fetch_metric(1, "coppice_rejoins_total") >= group_count);
    bank.assert_balances(cluster.create_client());
}
