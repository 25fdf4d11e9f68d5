//! Nodes of two histories of one cluster exchange no data, and nodes of one history always come to know each other.

use crate::reboots::{enlarge_map, reboot_node, store_map};
use crate::rollbacks::{EXTRA_INDEX, abandon_data_node, create_cluster_with_gateway, roll_back_nodes};
use crate::*;
use coppicedb_controller::HistoryConflictKind;
use coppicedb_node::{Node, NodeConfig};
use coppicedb_storage::memory::DiskImage;

const SECOND: Duration = Duration::from_secs(1);
/// Two log jobs take less.
const SYNC_DURATION: Duration = Duration::from_millis(1);

fn list_conflicts(cluster: &mut Cluster, index: usize) -> Vec<(String, HistoryConflictKind)> {
    let result = cluster.execute_admin_request(index, AdminRequest::Status);
    let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
    status.history_conflicts.into_iter().map(|conflict| (conflict.peer_address, conflict.kind)).collect()
}

fn is_in_map(cluster: &mut Cluster, index: usize, listed_index: usize) -> bool {
    let node_id = cluster.get_node(listed_index).get_node_id();
    cluster.get_node(index).get_map().nodes.contains_key(&node_id)
}

fn wait_for_node(cluster: &mut Cluster, index: usize, condition: impl Fn(&Node) -> bool) {
    cluster.wait_until(|cluster| cluster.iterate_nodes().any(|(other, node)| other == index && condition(node)));
}

fn empty_node(cluster: &mut Cluster, index: usize) {
    cluster.crash_node(index);
    cluster.disks[index].restore_image(&DiskImage::default());
    cluster.start_node(index);
}

/// Adds a second shard to the process of node 0.
fn add_shard(cluster: &mut Cluster) {
    let mut config = cluster.configs[0].clone();
    config.peer_address = format_shard_address(&config.peer_address, 1);
    config.process_id = Some(cluster.get_node(0).get_node_id());
    config.shard_index = 1;
    cluster.add_node_with_config(config);
}

/// Returns three stopped nodes whose disks are from before the running fourth one joined.
fn restore_disks_beside_later_node() -> Cluster {
    let (mut cluster, _) = create_cluster(1);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    cluster.add_node();
    cluster.wait_for_replication();
    for (index, image) in images.iter().enumerate() {
        cluster.crash_node(index);
        cluster.disks[index].restore_image(image);
    }
    cluster
}

#[test]
fn test_restored_node_takes_no_map_of_a_later_node() {
    let mut cluster = restore_disks_beside_later_node();
    cluster.start_node(0);
    cluster.advance_time(10 * SECOND);
    assert!(!is_in_map(&mut cluster, 0, EXTRA_INDEX));
}

#[test]
fn test_process_restart_does_not_confirm_a_restored_disk() {
    let mut cluster = restore_disks_beside_later_node();
    cluster.start_node(0);
    wait_for_node(&mut cluster, 0, |node| {
        let storage = node.get_replica_host().get_storage();
        storage.get_synced_sequence() == storage.get_appended_sequence()
    });
    cluster.crash_node(0);
    cluster.start_node(0);
    cluster.advance_time(10 * SECOND);
    assert!(!is_in_map(&mut cluster, 0, EXTRA_INDEX));
}

#[test]
fn test_shard_that_is_added_to_a_restored_node_takes_no_map_of_a_later_node() {
    let mut cluster = restore_disks_beside_later_node();
    cluster.start_node(0);
    add_shard(&mut cluster);
    cluster.advance_time(2 * SECOND);
    cluster.crash_node(EXTRA_INDEX);
    cluster.configs[EXTRA_INDEX].join_addresses = vec![cluster.configs[EXTRA_INDEX + 1].peer_address.clone()];
    cluster.start_node(EXTRA_INDEX);
    cluster.advance_time(10 * SECOND);
    assert!(is_in_map(&mut cluster, EXTRA_INDEX + 1, 0) && !is_in_map(&mut cluster, EXTRA_INDEX + 1, EXTRA_INDEX));
}

#[test]
fn test_restored_node_takes_no_removal_of_a_later_node() {
    let mut cluster = restore_disks_beside_later_node();
    cluster.start_node(0);
    cluster.advance_time(10 * SECOND);
    let node_id = cluster.get_node(0).get_map().nodes.values().find(|node| &*node.peer_address == "2").unwrap().id;
    cluster.execute_admin_request(EXTRA_INDEX, AdminRequest::RemoveNode { node_id }).unwrap();
    assert!(!cluster.get_node(0).get_map().is_node_removed(node_id));
}

#[test]
fn test_later_node_is_refused_and_keeps_its_data_until_it_is_emptied() {
    // The controller keeps 64 epochs.
    for election_count in [0, 70] {
        let (mut cluster, table) = create_cluster(1);
        abandon_data_node(&mut cluster, |_| {});
        for _ in 0..election_count {
            let leader = cluster.find_leader(GroupId::CONTROLLER);
            cluster.crash_node(leader);
            cluster.advance_time(SECOND / 2);
            cluster.start_node(leader);
            cluster.advance_time(SECOND / 2);
            cluster.wait_for_replication();
        }
        cluster.start_node(EXTRA_INDEX);
        let get_state = |node: &Node| (node.get_map().get_position(), node.get_replica_host().list_groups());
        let expected_state = get_state(cluster.get_node(EXTRA_INDEX));
        cluster.advance_time(10 * SECOND);
        assert!(!is_in_map(&mut cluster, 0, EXTRA_INDEX), "election_count={election_count}");
        assert_eq!(get_state(cluster.get_node(EXTRA_INDEX)), expected_state);
        for index in [0, EXTRA_INDEX] {
            assert_eq!(list_conflicts(&mut cluster, index), [("3".into(), HistoryConflictKind::Refused)]);
        }

        empty_node(&mut cluster, EXTRA_INDEX);
        cluster.wait_for_replication();
        table.assert_values(&mut cluster, EXTRA_INDEX, 0..ITEM_COUNT, 0);
        assert_eq!(list_conflicts(&mut cluster, 0), []);
    }
}

/// Grows the cluster of the first `shard_count` nodes by two processes, sets the items to 1, and stops all nodes. The
/// first process then gets its earlier disks and its earlier command line back.
fn restore_one_node_copy(shard_count: usize) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(1, 1, |_, config| config.join_addresses.clear());
    (1..shard_count).for_each(|_| add_shard(&mut cluster));
    cluster.wait_for_replication();
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 0);
    cluster.advance_time(3 * SECOND);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    cluster.crash_node(0);
    cluster.configs[0].join_addresses = [0, shard_count, shard_count + 1].map(create_address).into();
    cluster.start_node(0);
    (0..2).for_each(|_| cluster.add_node());
    cluster.advance_time(20 * SECOND);
    cluster.wait_for_replication();
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
    cluster.advance_time(3 * SECOND);
    (0..shard_count + 2).for_each(|index| cluster.crash_node(index));
    images.iter().zip(&cluster.disks).for_each(|(image, disk)| disk.restore_image(image));
    cluster.configs[0].join_addresses.clear();
    (cluster, table)
}

#[test]
fn test_one_node_copy_that_took_writes_undoes_none_and_refuses_clients() {
    let (mut cluster, table) = restore_one_node_copy(1);
    // Each start raises the terms of the copy's logs.
    for _ in 0..10 {
        reboot_node(&mut cluster, 0);
        table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 2);
    }
    (1..3).for_each(|index| cluster.start_node(index));
    for index in [1, 2, 1, 2] {
        cluster.advance_time(10 * SECOND);
        table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 1);
        cluster.crash_node(index);
        cluster.start_node(index);
    }
    let result = cluster.execute_request(0, ClientRequest::Read([table.build_key(0)].into(), 1));
    assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
    assert_eq!(cluster.get_node(0).get_map().nodes.len(), 1);
    for index in 0..3 {
        assert_eq!(list_conflicts(&mut cluster, index), [("0".into(), HistoryConflictKind::OldCopy)]);
    }

    cluster.configs[0].join_addresses = cluster.configs[1].join_addresses.clone();
    empty_node(&mut cluster, 0);
    cluster.wait_for_replication();
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 1);
}

#[test]
fn test_one_node_copy_that_meets_its_peers_before_it_leads_catches_up() {
    for shard_count in [1, 2] {
        let (mut cluster, table) = restore_one_node_copy(shard_count);
        (0..shard_count + 2).for_each(|index| cluster.start_node(index));
        cluster.wait_for_replication();
        (0..shard_count).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 1));
    }
}

#[test]
fn test_copy_that_has_finished_a_rejoin_takes_no_grown_map_after_a_reboot() {
    let (mut cluster, _) = restore_one_node_copy(1);
    cluster.start_node(0);
    wait_for_node(&mut cluster, 0, |node| node.get_metrics().replica.finished_rejoin_count > 0);
    reboot_node(&mut cluster, 0);
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(10 * SECOND);
    assert!(!is_in_map(&mut cluster, 0, 1));
}

#[test]
fn test_no_shard_of_a_copy_takes_the_grown_map_after_another_has_finished_a_rejoin() {
    let (mut cluster, _) = restore_one_node_copy(2);
    cluster.start_node(1);
    cluster.advance_time(5 * SECOND);
    cluster.start_node(0);
    wait_for_node(&mut cluster, 1, |node| node.get_metrics().replica.finished_rejoin_count > 0);
    (2..4).for_each(|index| cluster.start_node(index));
    cluster.advance_time(10 * SECOND);
    assert!(!is_in_map(&mut cluster, 0, 2) && !is_in_map(&mut cluster, 1, 2));
}

#[test]
fn test_stored_map_lists_a_node_that_has_a_replica() {
    let (mut cluster, table) = create_cluster(1);
    enlarge_map(&mut cluster, &table);
    cluster.add_node();
    wait_for_node(&mut cluster, EXTRA_INDEX, |node| node.get_replica_host().has_replicas());
    cluster.advance_time(SYNC_DURATION);
    reboot_node(&mut cluster, EXTRA_INDEX);
    assert!(is_in_map(&mut cluster, EXTRA_INDEX, EXTRA_INDEX));
}

#[test]
fn test_new_epoch_is_stored_without_delay() {
    let (mut cluster, table) = create_cluster(1);
    enlarge_map(&mut cluster, &table);
    store_map(&mut cluster);
    cluster.advance_time(SECOND / 10);
    let leader = cluster.find_leader(GroupId::CONTROLLER);
    let index = (leader + 1) % 3;
    let old_epoch_id = cluster.get_node(index).get_map().get_position().epoch_id;
    cluster.crash_node(leader);
    wait_for_node(&mut cluster, index, |node| node.get_map().get_position().epoch_id != old_epoch_id);
    cluster.advance_time(SYNC_DURATION);
    reboot_node(&mut cluster, index);
    assert_ne!(cluster.get_node(index).get_map().get_position().epoch_id, old_epoch_id);
}

/// Returns an isolated gateway, its table of the abandoned history, and the table that now has the same id and the
/// value 1 in its items.
fn create_gateway_with_reused_table_id(other_table_count: usize) -> (Cluster, Table, Table) {
    let (mut cluster, _) = create_cluster_with_gateway(3);
    (0..other_table_count)
        .for_each(|index| _ = Table::create_dated_table(&mut cluster, &format!("other{index}"), SECOND));
    let mut abandoned_table = None;
    roll_back_nodes(&mut cluster, 3, |cluster| {
        let table = abandoned_table.insert(Table::create_dated_table(cluster, "abandoned", Duration::ZERO));
        table.put_items(cluster, EXTRA_INDEX, 0..1, 0);
        cluster.isolate_node(EXTRA_INDEX);
    });
    let table = Table::create_dated_table(&mut cluster, "restored", Duration::ZERO);
    table.put_items(&mut cluster, 0, 0..1, 1);
    cluster.queued_frames.clear();
    let abandoned_table = abandoned_table.unwrap();
    assert_eq!(abandoned_table.0.id, table.0.id);
    (cluster, abandoned_table, table)
}

#[test]
fn test_request_of_a_gateway_with_an_abandoned_map_reaches_no_other_table() {
    const MIN_MAP_FRAME_BYTES: usize = 300;
    // The table's group, and so the path of the read, depends on the number of tables.
    for other_table_count in 0..4 {
        let (mut cluster, abandoned_table, table) = create_gateway_with_reused_table_id(other_table_count);
        let read = ClientRequest::Read([abandoned_table.build_key(0)].into(), 1);
        let tokens =
            [cluster.submit_request(EXTRA_INDEX, read), abandoned_table.submit_put(&mut cluster, EXTRA_INDEX, 0, 2)];
        for _ in 0..100 {
            cluster.advance_time(SECOND / 50);
            cluster
                .queued_frames
                .retain(|(sender, _, frame)| *sender == EXTRA_INDEX || frame.len() < MIN_MAP_FRAME_BYTES);
            cluster.heal_network();
            cluster.isolate_node(EXTRA_INDEX);
        }
        assert_eq!(cluster.get_node(EXTRA_INDEX).get_map().tables[&table.0.id].name, "abandoned");
        // The requests are still pending when the map is replaced.
        cluster.heal_network();
        for token in tokens {
            let result = cluster.wait_for_response(token);
            assert!(result.is_err(), "result={result:?}");
        }
        table.assert_values(&mut cluster, EXTRA_INDEX, 0..1, 1);
    }
}

/// Stops node 0, and moves all replicas of nodes 1 and 2 to nodes that it has never heard of.
fn replace_peers_of_stopped_node() -> (Cluster, Table, [NodeId; 2]) {
    let (mut cluster, table) = create_cluster(1);
    cluster.crash_node(0);
    for index in 3..6 {
        let config = NodeConfig::new(create_address(index));
        cluster
            .add_node_with_config(NodeConfig { join_addresses: cluster.configs[0].join_addresses.clone(), ..config });
    }
    cluster.advance_time(10 * SECOND);
    let node_ids = [1, 2].map(|index| cluster.get_node(index).get_node_id());
    for node_id in node_ids {
        cluster.execute_admin_request(3, AdminRequest::DrainNode { node_id }).unwrap();
    }
    cluster.advance_time(60 * SECOND);
    for index in [1, 2] {
        wait_for_node(&mut cluster, index, |node| !node.get_replica_host().has_replicas());
        cluster.crash_node(index);
    }
    (cluster, table, node_ids)
}

#[test]
fn test_rebooted_node_joins_unknown_peers_once_a_known_node_starts_or_all_are_removed() {
    for is_removed in [false, true] {
        let (mut cluster, table, node_ids) = replace_peers_of_stopped_node();
        reboot_node(&mut cluster, 0);
        cluster.advance_time(5 * SECOND);
        for index in [0, 3] {
            assert_eq!(list_conflicts(&mut cluster, index), [("0".into(), HistoryConflictKind::AwaitingKnownNode)]);
        }
        if is_removed {
            for node_id in node_ids {
                cluster.execute_admin_request(3, AdminRequest::RemoveNode { node_id }).unwrap();
            }
        } else {
            cluster.start_node(1);
        }
        cluster.advance_time(2 * SECOND);
        table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 0);
        assert_eq!(list_conflicts(&mut cluster, 3), []);
    }
}

#[test]
fn test_restarted_process_joins_unknown_peers_while_all_known_nodes_are_down() {
    let (mut cluster, table, _) = replace_peers_of_stopped_node();
    cluster.start_node(0);
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 0);
}

#[test]
fn test_gateway_that_became_a_data_node_after_the_snapshot_is_refused() {
    let (mut cluster, _) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, |cluster| {
        cluster.crash_node(EXTRA_INDEX);
        cluster.configs[EXTRA_INDEX].is_gateway_only = false;
        cluster.start_node(EXTRA_INDEX);
        cluster.wait_for_replication();
        cluster.crash_node(EXTRA_INDEX);
    });
    cluster.start_node(EXTRA_INDEX);
    cluster.advance_time(10 * SECOND);
    assert_eq!(cluster.get_node(0).get_map().nodes.values().filter(|node| !node.is_gateway_only).count(), 3);
    assert_eq!(list_conflicts(&mut cluster, 0), [("3".into(), HistoryConflictKind::Refused)]);
}
