//! Rolling upgrades between two releases, of which the new one supports one more format version.

use crate::harness::{Cluster, Table};
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse};
use coppicedb_network::{HEADER_BYTES, Header};
use coppicedb_node::{Node, NodeConfig};
use coppicedb_protocol::MonotonicTime;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{LATEST_FORMAT_VERSION, OLDEST_FORMAT_VERSION, OpenError, Storage, StorageConfig};
use std::time::Duration;

const OLD_VERSION: u32 = LATEST_FORMAT_VERSION;
const NEW_VERSION: u32 = OLD_VERSION + 1;

fn restart_node(cluster: &mut Cluster, index: usize, latest_version: u32) {
    cluster.crash_node(index);
    cluster.latest_versions.insert(index, latest_version);
    cluster.start_node(index);
    cluster.advance_time(Duration::from_secs(1));
}

fn upgrade_nodes(cluster: &mut Cluster, indexes: std::ops::Range<usize>) {
    for index in indexes {
        restart_node(cluster, index, NEW_VERSION);
        cluster.wait_for_replication();
    }
}

fn list_versions(cluster: &Cluster) -> Vec<u32> {
    cluster
        .iterate_nodes()
        .map(|(_, node)| node.get_replica_host().get_storage().get_format_versions().active)
        .collect()
}

fn finalize_upgrade(cluster: &mut Cluster) -> Result<(), AdminError> {
    cluster.execute_admin_request(0, AdminRequest::FinalizeUpgrade).map(drop)
}

fn is_refused_by_old_release(cluster: &mut Cluster, index: usize) -> bool {
    cluster.crash_node(index);
    let result = Storage::open(cluster.disks[index].create_disk(), StorageConfig::from_memory_budget(32 << 20));
    matches!(result, Err(OpenError::NewerFormat { format_version: NEW_VERSION, .. }))
}

#[test]
fn test_rollback_is_possible_until_every_node_is_upgraded_and_the_upgrade_is_finalized() {
    let cluster = &mut Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(cluster);
    upgrade_nodes(cluster, 0..2);
    table.put_items(cluster, 0, 0..10, 1);
    let old_id = cluster.get_node(2).get_node_id().to_string();
    let result = finalize_upgrade(cluster);
    assert!(matches!(&result, Err(AdminError::Refused(reason)) if reason.contains(&old_id)), "result={result:?}");

    cluster.crash_node(2);
    cluster.advance_time(Duration::from_secs(3));
    let result = finalize_upgrade(cluster);
    assert!(matches!(&result, Err(AdminError::Unavailable(reason)) if reason.contains(&old_id)), "result={result:?}");
    upgrade_nodes(cluster, 2..3);
    assert_eq!(list_versions(cluster), [OLD_VERSION; 3]);

    restart_node(cluster, 1, OLD_VERSION);
    table.assert_values(cluster, 1, 0..10, 1);
    upgrade_nodes(cluster, 1..2);
    finalize_upgrade(cluster).unwrap();
    finalize_upgrade(cluster).unwrap();
    table.assert_values(cluster, 1, 0..10, 1);
    assert!((0..3).all(|index| is_refused_by_old_release(cluster, index)));
}

#[test]
fn test_finalized_cluster_raises_a_new_node_and_admits_no_old_release() {
    let cluster = &mut Cluster::bootstrap_cluster(3, 2, |_, _| {});
    upgrade_nodes(cluster, 0..3);
    finalize_upgrade(cluster).unwrap();
    cluster.add_node();
    cluster.advance_time(Duration::from_secs(20));
    assert_eq!(cluster.get_node(3).get_map().cluster_id, 0);
    assert!(cluster.get_node(3).get_metrics().peers.malformed_frame_count > 0, "it logs the reason");

    cluster.crash_node(3);
    cluster.latest_versions.insert(3, NEW_VERSION);
    cluster.start_node(3);
    cluster.wait_until(|cluster| cluster.iterate_nodes().all(|(_, node)| node.get_map().cluster_id != 0));
    assert_eq!(list_versions(cluster), [NEW_VERSION; 4]);
}

#[test]
fn test_old_disk_with_the_old_release_counts_as_down_until_it_is_upgraded() {
    let cluster = &mut Cluster::bootstrap_cluster(3, 3, |_, _| {});
    let table = Table::create_table(cluster);
    table.put_items(cluster, 0, 0..10, 1);
    let image = cluster.disks[2].create_image();
    upgrade_nodes(cluster, 0..3);
    finalize_upgrade(cluster).unwrap();
    table.put_items(cluster, 0, 0..10, 2);

    cluster.crash_node(2);
    cluster.disks[2].restore_image(&image);
    restart_node(cluster, 2, OLD_VERSION);
    cluster.advance_time(Duration::from_secs(20));
    let node_id = cluster.get_node(2).get_node_id();
    assert_eq!(cluster.get_node(0).get_map().nodes[&node_id].state, coppicedb_protocol::NodeState::Down);
    table.assert_values(cluster, 0, 0..10, 2);

    upgrade_nodes(cluster, 2..3);
    assert_eq!(list_versions(cluster), [NEW_VERSION; 3]);
    table.assert_values(cluster, 2, 0..10, 2);
}

#[test]
fn test_init_chooses_the_latest_version_that_all_nodes_support() {
    for (new_count, expected_version) in [(3, NEW_VERSION), (2, OLDEST_FORMAT_VERSION)] {
        let cluster = &mut Cluster::start_waiting_nodes(3, 4, |_, _| {});
        (0..new_count).for_each(|index| restart_node(cluster, index, NEW_VERSION));
        let result = cluster.execute_admin_request(0, AdminRequest::Init);
        let Ok(AdminResponse::Message(confirmation)) = result else { panic!("result={result:?}") };
        assert_eq!(confirmation.message.contains("finalize-upgrade"), expected_version != NEW_VERSION);
        assert_eq!(list_versions(cluster), [expected_version; 3]);
    }
}

#[test]
fn test_contact_with_a_finalized_cluster_does_not_finalize_another_one() {
    let cluster = &mut Cluster::bootstrap_cluster(3, 5, |_, _| {});
    upgrade_nodes(cluster, 0..3);
    cluster.latest_versions.insert(3, NEW_VERSION);
    cluster.add_node_with_config(NodeConfig::new("3".into()));
    cluster.execute_admin_request(3, AdminRequest::Init).unwrap();
    // It hears the finalized cluster first, which cannot admit it.
    cluster.latest_versions.insert(4, NEW_VERSION);
    cluster.blocked_links.extend((0..3).map(|index| (4, index)));
    let join_addresses = ["0", "1", "2", "3"].map(Into::into).into();
    cluster.add_node_with_config(NodeConfig { join_addresses, ..NodeConfig::new("4".into()) });
    cluster.advance_time(Duration::from_secs(1));
    assert!(cluster.used_links.contains(&(3, 4)));
    cluster.isolate_node(3);
    cluster.blocked_links.retain(|&(sender, receiver)| sender == 3 || receiver == 3);
    cluster.poll_until(|cluster| cluster.get_node(4).get_map().cluster_id != 0);
    cluster.advance_time(Duration::from_secs(5));
    assert_eq!(list_versions(cluster), [OLD_VERSION, OLD_VERSION, OLD_VERSION, NEW_VERSION, OLD_VERSION]);
}

#[test]
fn test_node_with_the_default_settings_reads_only_frames_of_the_versions_of_its_build() {
    let opened = Storage::open(MemoryDisk::new(0).create_disk(), StorageConfig::from_memory_budget(32 << 20)).unwrap();
    let config = NodeConfig::new("0".into());
    let mut node = Node::open(config, opened.storage, opened.recovery, MonotonicTime(0), Duration::ZERO, 1).unwrap();
    let is_read = |&format_version: &u8| {
        let mut frame = [0; HEADER_BYTES];
        Header { format_version, ..Header::default() }.write_to(&mut frame);
        let malformed_count = node.get_metrics().peers.malformed_frame_count;
        node.handle_frame(&"peer".into(), &frame);
        node.get_metrics().peers.malformed_frame_count == malformed_count
    };
    let versions = Vec::from_iter((0..=u8::MAX).filter(is_read).map(u32::from));
    assert_eq!(versions, Vec::from_iter(OLDEST_FORMAT_VERSION..=LATEST_FORMAT_VERSION));
}
