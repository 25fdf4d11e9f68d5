//! A node whose disk is later than those of its restored peers mixes nothing with them, and ordinary restores go on.

use crate::*;
use coppicedb_controller::HistoryConflictKind;
use coppicedb_node::{DeclaredHistory, Node, NodeConfig};
use coppicedb_protocol::format_shard_address;
use coppicedb_storage::memory::DiskImage;

const SECOND: Duration = Duration::from_secs(1);
const NODE_COUNT: usize = 6;
const OMITTED_INDEX: usize = 5;
const HISTORY: DeclaredHistory = DeclaredHistory { id: 1, accepts_mixed_disks: false };

/// Returns a cluster whose tables have the value 0, and the images of its running nodes.
fn create_cluster_with_images(node_count: usize, seed: u64) -> (Cluster, Vec<Table>, Vec<DiskImage>) {
    let mut cluster = Cluster::bootstrap_cluster(node_count, seed, |_, _| {});
    let tables = create_tables(&mut cluster);
    let images = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    (cluster, tables, images)
}

fn write_value(cluster: &mut Cluster, tables: &[Table], gateway: usize, value: u32) {
    tables.iter().for_each(|table| table.put_items(cluster, gateway, 0..1, value));
    cluster.advance_time(3 * SECOND);
}

/// Returns how many tables have `value` for a client of `gateway`. A table whose read fails has none.
fn count_tables_with_value(cluster: &mut Cluster, tables: &[Table], gateway: usize, value: u32) -> usize {
    let submit_read =
        |table: &Table| cluster.submit_request(gateway, ClientRequest::Read([table.build_key(0)].into(), 1));
    let tokens: Vec<_> = tables.iter().map(submit_read).collect();
    let has_value =
        |result| matches!(result, Ok(ClientResponse::Items(items)) if items[0] == Some(create_item(0, value)));
    tokens.into_iter().filter(|&token| has_value(cluster.wait_for_response(token))).count()
}

#[track_caller]
fn assert_all_nodes_serve(cluster: &mut Cluster, tables: &[Table], value: u32) {
    for index in cluster.iterate_nodes().map(|(index, _)| index).collect::<Vec<_>>() {
        assert_eq!(count_tables_with_value(cluster, tables, index, value), tables.len(), "index={index}");
        assert_eq!(list_conflicts(cluster, index), [], "index={index}");
    }
}

fn list_conflicts(cluster: &mut Cluster, index: usize) -> Vec<(String, HistoryConflictKind)> {
    let result = cluster.execute_admin_request(index, AdminRequest::Status);
    let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
    status.history_conflicts.into_iter().map(|conflict| (conflict.peer_address, conflict.kind)).collect()
}

fn restore_nodes(cluster: &mut Cluster, images: &[DiskImage], indexes: &[usize], interval: Duration) {
    indexes.iter().for_each(|&index| cluster.crash_node(index));
    for &index in indexes {
        cluster.disks[index].restore_image(&images[index]);
        cluster.start_node(index);
        cluster.advance_time(interval);
    }
}

fn add_machine(cluster: &mut Cluster, index: usize) {
    let join_addresses = cluster.configs[0].join_addresses.clone();
    cluster.add_node_with_config(NodeConfig { join_addresses, ..NodeConfig::new(create_address(index)) });
}

fn remove_node(cluster: &mut Cluster, gateway: usize, node_id: NodeId) {
    cluster.poll_until(|cluster| cluster.execute_admin_request(gateway, AdminRequest::RemoveNode { node_id }).is_ok());
}

/// Returns the indexes of the voters of a data group.
fn list_voter_indexes(cluster: &mut Cluster) -> Vec<usize> {
    let group_id = *cluster.get_node(0).get_map().groups.keys().next_back().unwrap();
    cluster
        .iterate_nodes()
        .filter(|(_, node)| node.get_replica_host().has_replica(group_id))
        .map(|(index, _)| index)
        .collect()
}

#[test]
fn test_omitted_node_brings_no_later_value_back() {
    for seed in 0..6 {
        let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, seed);
        write_value(&mut cluster, &tables, 0, 1);
        let node_id = cluster.get_node(OMITTED_INDEX).get_node_id();
        let keeps_running = seed % 2 == 0;
        if !keeps_running {
            cluster.crash_node(OMITTED_INDEX);
        }
        restore_nodes(&mut cluster, &images, &[0, 1, 2, 3, 4], 2 * (seed as u32 / 2) * SECOND);
        if !keeps_running {
            cluster.start_node(OMITTED_INDEX);
        }
        cluster.advance_time(15 * SECOND);
        for index in 0..NODE_COUNT {
            assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0, "seed={seed}, index={index}");
            let expected_conflicts = [(OMITTED_INDEX.to_string(), HistoryConflictKind::Refused)];
            assert_eq!(list_conflicts(&mut cluster, index), expected_conflicts, "seed={seed}, index={index}");
        }

        // Either remedy completes the rollback.
        if seed < 3 {
            restore_nodes(&mut cluster, &images, &[OMITTED_INDEX], SECOND);
        } else {
            cluster.crash_node(OMITTED_INDEX);
            remove_node(&mut cluster, 0, node_id);
        }
        cluster.advance_time(15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
    }
}

/// The omitted node has no stamps of most nodes, and meets some of those before it has found a proof.
#[test]
fn test_omitted_node_of_a_large_cluster_spreads_neither_its_map_nor_its_routes() {
    const LARGE_NODE_COUNT: usize = 20;
    for seed in 0..3 {
        let (mut cluster, tables, _) = create_cluster_with_images(LARGE_NODE_COUNT, seed);
        let migrated_table = Table::create_table(&mut cluster);
        migrated_table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 0);
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
        migrated_table.split_and_migrate(&mut cluster, 0);
        let omitted_index = cluster.find_leader(GroupId::CONTROLLER);
        let mut indexes: Vec<_> = (0..LARGE_NODE_COUNT).rev().filter(|&index| index != omitted_index).collect();
        let [omitted_id, removed_id] = [omitted_index, indexes[0]].map(|index| cluster.get_node(index).get_node_id());
        write_value(&mut cluster, &tables, 0, 1);
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        let request = CatalogRequest::Delete { name: "table0".into(), call };
        cluster.execute_request(0, ClientRequest::Catalog(request)).unwrap();
        cluster.crash_node(indexes[0]);
        remove_node(&mut cluster, 0, removed_id);
        cluster.advance_time(10 * SECOND);

        indexes.rotate_left(5 * seed as usize);
        indexes.iter().for_each(|&index| cluster.crash_node(index));
        cluster.advance_time(3 * SECOND);
        restore_nodes(&mut cluster, &images, &indexes, SECOND);
        cluster.advance_time(5 * SECOND);
        assert!(cluster.get_node(omitted_index).has_rollback_conflict(), "seed={seed}");
        assert!(!cluster.get_node(indexes[0]).get_map().is_node_removed(removed_id), "seed={seed}");
        cluster.crash_node(omitted_index);
        remove_node(&mut cluster, indexes[0], omitted_id);
        cluster.advance_time(15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
        indexes.iter().for_each(|&index| migrated_table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 0));
    }
}

#[test]
fn test_disks_that_are_restored_in_turn_stop_no_node_that_was_down() {
    for seed in 0..4 {
        let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, seed);
        write_value(&mut cluster, &tables, 0, 1);
        cluster.crash_node(OMITTED_INDEX);
        cluster.advance_time(90 * SECOND);
        for index in 0..OMITTED_INDEX {
            restore_nodes(&mut cluster, &images, &[index], 20 * SECOND);
        }
        cluster.start_node(OMITTED_INDEX);
        cluster.advance_time(10 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 1);
    }
}

#[test]
fn test_two_restored_voters_are_repaired_by_the_third() {
    let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, 1);
    write_value(&mut cluster, &tables, 0, 1);
    let indexes = list_voter_indexes(&mut cluster);
    restore_nodes(&mut cluster, &images, &indexes[..2], Duration::ZERO);
    cluster.advance_time(10 * SECOND);
    assert_all_nodes_serve(&mut cluster, &tables, 1);
}

/// Trusts the old disks of two voters of a group, which then removes its third. Returns the index of that node, which has
/// started again.
fn trust_two_restored_voters() -> (Cluster, Vec<Table>, usize) {
    let (mut cluster, tables, images) = create_cluster_with_images(9, 1);
    write_value(&mut cluster, &tables, 0, 1);
    let indexes = list_voter_indexes(&mut cluster);
    // A running leader would prove that the disks are old, and the command would be refused.
    (0..9).for_each(|index| cluster.crash_node(index));
    indexes[..2].iter().for_each(|&index| cluster.disks[index].restore_image(&images[index]));
    (0..9).filter(|&index| index != indexes[2]).for_each(|index| cluster.start_node(index));
    cluster.advance_time(5 * SECOND);
    for &index in &indexes[..2] {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.execute_admin_request(index, AdminRequest::TrustDisk { node_id }).unwrap();
    }
    cluster.advance_time(3 * SECOND);
    cluster.start_node(indexes[2]);
    cluster.advance_time(60 * SECOND);
    (cluster, tables, indexes[2])
}

#[test]
#[should_panic(expected = "known issue 876")]
fn test_absent_voter_stops_no_node_after_two_old_disks_were_trusted() {
    let (mut cluster, _, absent_index) = trust_two_restored_voters();
    assert_eq!(list_conflicts(&mut cluster, absent_index), [], "known issue 876");
}

#[test]
fn test_two_trusted_old_disks_serve_once_mixed_disks_are_accepted() {
    let (mut cluster, tables, _) = trust_two_restored_voters();
    let history = Some(DeclaredHistory { accepts_mixed_disks: true, ..HISTORY });
    (0..9).for_each(|index| cluster.crash_node(index));
    cluster.configs.iter_mut().for_each(|config| config.history = history);
    (0..9).for_each(|index| cluster.start_node(index));
    cluster.advance_time(20 * SECOND);
    write_value(&mut cluster, &tables, 0, 2);
    assert_all_nodes_serve(&mut cluster, &tables, 2);
}

#[test]
fn test_power_loss_under_writes_stops_no_node() {
    let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, 1);
    for value in 1..20 {
        tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, value));
        cluster.advance_time(37 * value * Duration::from_millis(1));
        for index in 0..NODE_COUNT {
            cluster.crash_node(index);
            cluster.disks[index].lose_power();
        }
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index));
        cluster.advance_time(3 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, value);
    }
}

/// A stamp that left before its sync would make the node wait for the two others.
#[test]
fn test_power_loss_with_a_slow_disk_is_no_rollback() {
    let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, 1);
    let indexes = list_voter_indexes(&mut cluster);
    cluster.slow_disk = Some((indexes[0], 3 * SECOND));
    for value in 1..20 {
        tables.iter().for_each(|table| _ = table.submit_put(&mut cluster, indexes[1], 0, value));
        cluster.advance_time(SECOND / 4);
    }
    for &index in &indexes {
        cluster.crash_node(index);
        cluster.disks[index].lose_power();
    }
    cluster.slow_disk = None;
    cluster.start_node(indexes[0]);
    cluster.advance_time(10 * SECOND);
    assert_eq!(list_conflicts(&mut cluster, indexes[0]), []);
}

#[test]
fn test_rollback_of_one_group_stops_no_other_node() {
    let (mut cluster, tables, images) = create_cluster_with_images(9, 1);
    write_value(&mut cluster, &tables, 0, 1);
    let indexes = list_voter_indexes(&mut cluster);
    let latest_images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    restore_nodes(&mut cluster, &images, &indexes, Duration::ZERO);
    cluster.advance_time(10 * SECOND);
    let expected_conflicts: Vec<_> =
        indexes.iter().map(|index| (index.to_string(), HistoryConflictKind::RolledBack)).collect();
    let other_indexes: Vec<_> = (0..9).filter(|index| !indexes.contains(index)).collect();
    let conflicts: Vec<_> = other_indexes.iter().map(|&index| list_conflicts(&mut cluster, index)).collect();
    assert!(conflicts.contains(&expected_conflicts), "conflicts={conflicts:?}");
    assert!(
        conflicts.iter().flatten().all(|conflict| expected_conflicts.contains(conflict)),
        "conflicts={conflicts:?}"
    );
    (0..9).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 0), 0));

    restore_nodes(&mut cluster, &latest_images, &indexes, Duration::ZERO);
    cluster.advance_time(20 * SECOND);
    assert_all_nodes_serve(&mut cluster, &tables, 1);
}

#[test]
fn test_two_omitted_nodes_that_keep_running_mix_nothing() {
    for seed in 0..6 {
        let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, seed);
        write_value(&mut cluster, &tables, 0, 1);
        // They keep the controller's quorum.
        let is_member = |node: &Node| node.get_replica_host().has_replica(GroupId::CONTROLLER);
        let members: Vec<_> = cluster.iterate_nodes().filter(|(_, node)| is_member(node)).map(|(id, _)| id).collect();
        let restored_indexes: Vec<_> = (0..NODE_COUNT).filter(|index| !members[..2].contains(index)).collect();
        restore_nodes(&mut cluster, &images, &restored_indexes, 5 * SECOND);
        for index in 0..NODE_COUNT {
            let counts = [0, 1].map(|value| count_tables_with_value(&mut cluster, &tables, index, value));
            assert!(counts.contains(&0), "seed={seed}, index={index}, counts={counts:?}");
        }
    }
}

#[test]
fn test_accepted_disks_of_two_times_serve_together() {
    let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, 1);
    write_value(&mut cluster, &tables, 0, 1);
    restore_nodes(&mut cluster, &images, &[0, 1, 2, 3, 4], Duration::ZERO);
    cluster.advance_time(5 * SECOND);
    assert_ne!(list_conflicts(&mut cluster, 0), []);

    for history in [Some(DeclaredHistory { accepts_mixed_disks: true, ..HISTORY }), None] {
        (0..NODE_COUNT).for_each(|index| cluster.crash_node(index));
        cluster.configs.iter_mut().for_each(|config| config.history = history);
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index));
        cluster.advance_time(10 * SECOND);
        write_value(&mut cluster, &tables, 0, 2);
        assert_all_nodes_serve(&mut cluster, &tables, 2);
    }
}

#[test]
fn test_restored_node_waits_for_the_other_voters_of_its_group_until_they_are_removed() {
    let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, 1);
    write_value(&mut cluster, &tables, 0, 1);
    let indexes = list_voter_indexes(&mut cluster);
    let down_ids = [1, 2].map(|index| cluster.get_node(indexes[index]).get_node_id());
    indexes[1..].iter().for_each(|&index| cluster.crash_node(index));
    restore_nodes(&mut cluster, &images, &indexes[..1], 10 * SECOND);
    let expected_conflicts = [(indexes[0].to_string(), HistoryConflictKind::AwaitingKnownNode)];
    assert_eq!(list_conflicts(&mut cluster, indexes[0]), expected_conflicts);

    down_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, indexes[0], node_id));
    cluster.advance_time(15 * SECOND);
    for index in cluster.iterate_nodes().map(|(index, _)| index).collect::<Vec<_>>() {
        assert_eq!(list_conflicts(&mut cluster, index), [], "index={index}");
    }
}

/// Returns a cluster in which nodes 3 and 4 have joined and nodes 1 and 2 are drained, and the images from before.
fn create_grown_cluster() -> (Cluster, Vec<Table>, Vec<DiskImage>) {
    let (mut cluster, tables, images) = create_cluster_with_images(3, 1);
    (3..5).for_each(|index| add_machine(&mut cluster, index));
    cluster.advance_time(20 * SECOND);
    for index in 1..3 {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.execute_admin_request(0, AdminRequest::DrainNode { node_id }).unwrap();
    }
    cluster.advance_time(60 * SECOND);
    write_value(&mut cluster, &tables, 0, 1);
    (cluster, tables, images)
}

fn remove_drained_nodes(cluster: &mut Cluster) {
    for index in 1..3 {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.crash_node(index);
        cluster.advance_time(10 * SECOND);
        remove_node(cluster, 0, node_id);
    }
    cluster.advance_time(5 * SECOND);
}

#[test]
fn test_later_nodes_that_are_a_quorum_refuse_clients() {
    let (mut cluster, tables, images) = create_grown_cluster();
    restore_nodes(&mut cluster, &images, &[0, 1, 2], Duration::ZERO);
    cluster.advance_time(10 * SECOND);
    write_value(&mut cluster, &tables, 0, 2);
    (3..5).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0));
    assert_eq!(
        list_conflicts(&mut cluster, 0),
        ["3", "4"].map(|address| (address.into(), HistoryConflictKind::Refused))
    );
}

#[test]
fn test_removed_nodes_on_old_disks_do_not_stop_their_cluster() {
    let (mut cluster, tables, images) = create_grown_cluster();
    remove_drained_nodes(&mut cluster);
    restore_nodes(&mut cluster, &images, &[1, 2], 10 * SECOND);
    for index in [0, 3, 4] {
        assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), tables.len());
    }
}

/// Returns how many tables have the abandoned value on any node, after the only node that both histories have starts first.
fn count_abandoned_values_after_replacement(history: Option<DeclaredHistory>) -> usize {
    let (mut cluster, tables, images) = create_grown_cluster();
    remove_drained_nodes(&mut cluster);
    cluster.configs[..3].iter_mut().for_each(|config| config.history = history);
    restore_nodes(&mut cluster, &images, &[0, 1, 2], 5 * SECOND);
    (0..5).map(|index| count_tables_with_value(&mut cluster, &tables, index, 1)).sum()
}

#[test]
fn test_named_history_stops_later_nodes_that_have_replaced_the_restored_ones() {
    assert_eq!(count_abandoned_values_after_replacement(Some(HISTORY)), 0);
}

#[test]
#[should_panic(expected = "stated limit 293")]
fn test_unnamed_history_stops_later_nodes_that_have_replaced_the_restored_ones() {
    assert_eq!(count_abandoned_values_after_replacement(None), 0, "stated limit 293");
}

/// Its first five seconds are those of the unnamed rollback above, so the later nodes cannot refuse only that one.
#[test]
fn test_old_disk_whose_other_voters_are_removed_is_repaired() {
    let (mut cluster, tables, images) = create_grown_cluster();
    remove_drained_nodes(&mut cluster);
    restore_nodes(&mut cluster, &images, &[0], 20 * SECOND);
    assert_all_nodes_serve(&mut cluster, &tables, 1);
}

#[test]
fn test_later_nodes_refuse_clients_once_the_nodes_that_they_have_replaced_serve_again() {
    let (mut cluster, tables, images) = create_grown_cluster();
    remove_drained_nodes(&mut cluster);
    (3..5).for_each(|index| cluster.crash_node(index));
    restore_nodes(&mut cluster, &images, &[0, 1, 2], SECOND);
    write_value(&mut cluster, &tables, 0, 2);
    (3..5).for_each(|index| cluster.start_node(index));
    cluster.advance_time(20 * SECOND);
    for index in 0..3 {
        assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 2), tables.len(), "index={index}");
    }
    (3..5).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0));
    assert_eq!(
        list_conflicts(&mut cluster, 0),
        ["3", "4"].map(|address| (address.into(), HistoryConflictKind::Refused))
    );
}

fn set_history(cluster: &mut Cluster, id: u64) {
    cluster.configs.iter_mut().for_each(|config| config.history = Some(DeclaredHistory { id, ..HISTORY }));
}

#[test]
fn test_omitted_node_with_the_same_history_name_undoes_no_rollback() {
    let (mut cluster, tables, images) = create_cluster_with_images(3, 1);
    write_value(&mut cluster, &tables, 0, 1);
    (0..3).for_each(|index| cluster.crash_node(index));
    set_history(&mut cluster, 1);
    cluster.start_node(2);
    restore_nodes(&mut cluster, &images, &[0, 1], 5 * SECOND);
    for index in 0..3 {
        assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0, "index={index}");
        assert_eq!(list_conflicts(&mut cluster, index), [("2".into(), HistoryConflictKind::Refused)], "index={index}");
    }
}

/// Rolls back all nodes but node 0 under a name. Node 0 runs without the name, is refused, and is stopped.
fn create_cluster_with_refused_node(node_count: usize) -> (Cluster, Vec<Table>, Vec<DiskImage>) {
    let (mut cluster, tables, images) = create_cluster_with_images(node_count, 1);
    write_value(&mut cluster, &tables, 0, 1);
    (0..node_count).for_each(|index| cluster.crash_node(index));
    cluster.start_node(0);
    cluster.advance_time(SECOND);
    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &Vec::from_iter(1..node_count), Duration::ZERO);
    cluster.advance_time(5 * SECOND);
    assert_eq!(list_conflicts(&mut cluster, 1), [("0".into(), HistoryConflictKind::Refused)]);
    cluster.crash_node(0);
    (cluster, tables, images)
}

#[test]
#[should_panic(expected = "known issue 926")]
fn test_refused_node_completes_the_rollback_with_its_snapshot_and_the_name() {
    for (node_count, message) in [(4, "the control has failed"), (3, "known issue 926")] {
        let (mut cluster, tables, images) = create_cluster_with_refused_node(node_count);
        restore_nodes(&mut cluster, &images, &[0], 15 * SECOND);
        assert_eq!(count_tables_with_value(&mut cluster, &tables, 1, 0), tables.len(), "{message}");
    }
}

#[test]
fn test_refused_node_of_three_completes_the_rollback_with_its_snapshot_and_no_name() {
    for has_run_with_name in [false, true] {
        let (mut cluster, tables, images) = create_cluster_with_refused_node(3);
        if has_run_with_name {
            restore_nodes(&mut cluster, &images, &[0], 5 * SECOND);
        }
        cluster.configs[0].history = None;
        restore_nodes(&mut cluster, &images, &[0], 15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);

        cluster.crash_node(0);
        set_history(&mut cluster, 1);
        cluster.start_node(0);
        cluster.advance_time(5 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
    }
}

/// The two later nodes have each other's stamps with the name, as have the two restored ones in bug 926.
#[test]
fn test_two_omitted_nodes_of_three_with_the_same_history_name_undo_no_rollback() {
    let (mut cluster, tables, images) = create_cluster_with_images(3, 1);
    write_value(&mut cluster, &tables, 0, 1);
    (0..3).for_each(|index| cluster.crash_node(index));
    set_history(&mut cluster, 1);
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(SECOND);
    restore_nodes(&mut cluster, &images, &[0], 15 * SECOND);
    assert_eq!(count_tables_with_value(&mut cluster, &tables, 0, 1), 0);
    assert_eq!(list_conflicts(&mut cluster, 1), [("0".into(), HistoryConflictKind::RolledBack)]);
}

#[test]
fn test_node_that_a_second_rollback_omits_stops_no_other() {
    for has_second_name in [false, true] {
        let (mut cluster, tables, early_images) = create_cluster_with_images(5, 1);
        write_value(&mut cluster, &tables, 0, 1);
        let late_images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
        set_history(&mut cluster, 1);
        restore_nodes(&mut cluster, &early_images, &[0, 1, 2, 3, 4], Duration::ZERO);
        cluster.advance_time(10 * SECOND);

        cluster.crash_node(4);
        set_history(&mut cluster, 2);
        cluster.configs[4].history.take_if(|_| !has_second_name);
        restore_nodes(&mut cluster, &late_images, &[0, 1, 2, 3], SECOND);
        cluster.start_node(4);
        cluster.advance_time(5 * SECOND);
        for index in 0..5 {
            let expected_conflicts = [("4".into(), HistoryConflictKind::Refused)];
            assert_eq!(list_conflicts(&mut cluster, index), expected_conflicts, "has_second_name={has_second_name}");
        }
        restore_nodes(&mut cluster, &late_images, &[4], 20 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 1);
    }
}

#[test]
fn test_named_snapshots_of_different_times_mix_nothing_after_restarts() {
    let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, 1);
    let create_image = |index: usize| {
        write_value(&mut cluster, &tables, 0, index as u32);
        cluster.disks[index].create_image()
    };
    let images: Vec<_> = (0..NODE_COUNT).map(create_image).collect();
    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &Vec::from_iter(0..NODE_COUNT), SECOND);
    for index in (0..NODE_COUNT).chain(0..NODE_COUNT) {
        cluster.crash_node(index);
        cluster.start_node(index);
        cluster.advance_time(5 * SECOND);
    }
    for index in 0..NODE_COUNT {
        let mut values = Vec::from_iter(0..NODE_COUNT as u32);
        values.retain(|&value| count_tables_with_value(&mut cluster, &tables, index, value) > 0);
        assert!(values.len() <= 1, "index={index}, values={values:?}");
        assert_ne!(list_conflicts(&mut cluster, index), [], "index={index}");
    }
}

#[test]
fn test_history_name_that_stays_configured_stops_no_node() {
    let (mut cluster, tables, images) = create_cluster_with_images(3, 1);
    write_value(&mut cluster, &tables, 0, 1);
    cluster.configs.iter_mut().for_each(|config| config.history = Some(HISTORY));
    restore_nodes(&mut cluster, &images, &[0, 1, 2], SECOND);
    add_machine(&mut cluster, 3);
    cluster.advance_time(20 * SECOND);
    write_value(&mut cluster, &tables, 0, 2);
    for history in [Some(HISTORY), None] {
        cluster.configs[1].history = history;
        restore_nodes(&mut cluster, &images, &[1], 20 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 2);
    }
}

/// Node 0 runs on an old disk at the time of the snapshots, and node 1, which has its latest stamp, is down. If
/// `steps_clock_back` is set, node 0 has started on that disk with an earlier time than in the run of that stamp.
fn roll_back_to_unfinished_repair(start_order: [usize; 3], steps_clock_back: bool) -> (Cluster, Vec<Table>) {
    let (mut cluster, tables, old_images) = create_cluster_with_images(3, 1);
    cluster.has_correct_clocks = true;
    write_value(&mut cluster, &tables, 0, 1);
    cluster.crash_node(2);
    cluster.advance_time(5 * SECOND);
    for value in 2..8 {
        write_value(&mut cluster, &tables, 1, value);
        // The lost stamp is then of a run that the old disk does not know.
        if start_order[0] > 0 && value < 6 {
            cluster.crash_node(0);
            cluster.start_node(0);
            cluster.advance_time(3 * SECOND);
        }
    }
    cluster.crash_node(1);
    cluster.has_correct_clocks = !steps_clock_back;
    restore_nodes(&mut cluster, &old_images, &[0], Duration::ZERO);
    cluster.has_correct_clocks = true;
    cluster.start_node(2);
    cluster.advance_time(6 * SECOND);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    cluster.start_node(1);
    cluster.advance_time(20 * SECOND);
    assert_all_nodes_serve(&mut cluster, &tables, 7);
    write_value(&mut cluster, &tables, 0, 8);

    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &start_order, start_order[0] as u32 * 5 * SECOND);
    cluster.advance_time(20 * SECOND);
    (cluster, tables)
}

#[test]
fn test_named_rollback_to_the_time_of_an_unfinished_repair_stops_no_node() {
    for start_order in [[0, 1, 2], [2, 1, 0], [1, 2, 0]] {
        let (mut cluster, tables) = roll_back_to_unfinished_repair(start_order, false);
        assert_all_nodes_serve(&mut cluster, &tables, 7);
    }
}

#[test]
#[should_panic(expected = "known issue 711")]
fn test_named_rollback_to_an_unfinished_repair_with_a_clock_that_stepped_back_stops_no_node() {
    let (mut cluster, tables) = roll_back_to_unfinished_repair([2, 1, 0], true);
    assert!(!cluster.iterate_nodes().any(|(_, node)| node.has_rollback_conflict()), "known issue 711");
    assert_all_nodes_serve(&mut cluster, &tables, 7);
}

/// Nodes 0 and 1 run on old disks at the time of the snapshots, and node 2 is down. The disks and the flags are those of
/// [`test_omitted_node_undoes_no_rollback_that_gets_its_name_at_a_second_start`], which must be refused.
#[test]
#[should_panic(expected = "known issue 711")]
fn test_named_rollback_to_an_unfinished_repair_of_most_nodes_stops_no_node() {
    let (mut cluster, tables, old_images) = create_cluster_with_images(3, 1);
    write_value(&mut cluster, &tables, 0, 1);
    cluster.crash_node(2);
    restore_nodes(&mut cluster, &old_images, &[0, 1], 3 * SECOND);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    cluster.start_node(2);
    cluster.advance_time(20 * SECOND);
    assert_all_nodes_serve(&mut cluster, &tables, 1);
    write_value(&mut cluster, &tables, 0, 2);

    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &[2, 0, 1], Duration::ZERO);
    cluster.advance_time(20 * SECOND);
    assert!(!cluster.iterate_nodes().any(|(_, node)| node.has_rollback_conflict()), "known issue 711");
    assert_all_nodes_serve(&mut cluster, &tables, 1);
}

/// The runs are those of [`roll_back_to_unfinished_repair`], but node 0 runs with node 1 after the snapshots. Only the
/// clock tells the two orders apart.
#[test]
fn test_omitted_node_undoes_no_rollback_to_a_run_that_preceded_its_own() {
    let (mut cluster, tables, old_images) = create_cluster_with_images(3, 1);
    cluster.has_correct_clocks = true;
    write_value(&mut cluster, &tables, 0, 1);
    let current_images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    [1, 2].into_iter().for_each(|index| cluster.crash_node(index));
    restore_nodes(&mut cluster, &old_images, &[0], Duration::ZERO);
    cluster.start_node(2);
    cluster.advance_time(6 * SECOND);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    cluster.crash_node(2);
    restore_nodes(&mut cluster, &current_images, &[0], Duration::ZERO);
    cluster.start_node(1);
    cluster.advance_time(10 * SECOND);

    cluster.crash_node(1);
    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &[2, 0], Duration::ZERO);
    cluster.start_node(1);
    cluster.advance_time(20 * SECOND);
    assert!(cluster.iterate_nodes().any(|(_, node)| node.has_rollback_conflict()));
}

/// The losses of the restored nodes then precede the name, as after the restore of a single disk.
#[test]
fn test_omitted_node_undoes_no_rollback_that_gets_its_name_at_a_second_start() {
    let (mut cluster, tables, images) = create_cluster_with_images(3, 1);
    write_value(&mut cluster, &tables, 0, 1);
    cluster.crash_node(2);
    restore_nodes(&mut cluster, &images, &[0, 1], 3 * SECOND);
    (0..2).for_each(|index| cluster.crash_node(index));
    set_history(&mut cluster, 1);
    for index in [2, 0, 1] {
        cluster.start_node(index);
        cluster.advance_time(15 * SECOND);
        assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0, "index={index}");
    }
    assert_eq!(list_conflicts(&mut cluster, 0), [("2".into(), HistoryConflictKind::Refused)]);
}

#[test]
fn test_named_rollback_of_a_brief_run_notices_an_omitted_node() {
    for node_count in [3, NODE_COUNT] {
        let (mut cluster, tables, _) = create_cluster_with_images(node_count, 1);
        (0..node_count).for_each(|index| cluster.crash_node(index));
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
        let omitted_index = node_count - 1;
        (0..node_count).rev().for_each(|index| cluster.start_node(index));
        let sum_last_indexes = |cluster: &Cluster| {
            let host = cluster.iterate_nodes().last().unwrap().1.get_replica_host();
            host.list_groups().into_iter().map(|id| host.get_status(id).unwrap().last_index).sum::<u64>()
        };
        let initial_sum = sum_last_indexes(&cluster);
        cluster.wait_until(|cluster| sum_last_indexes(cluster) > initial_sum);
        cluster.advance_time(Duration::from_millis(10));
        (0..node_count).for_each(|index| cluster.crash_node(index));

        set_history(&mut cluster, 1);
        restore_nodes(&mut cluster, &images, &Vec::from_iter(0..omitted_index), Duration::ZERO);
        cluster.start_node(omitted_index);
        cluster.advance_time(15 * SECOND);
        assert!(cluster.get_node(omitted_index).has_rollback_conflict(), "node_count={node_count}");
        restore_nodes(&mut cluster, &images, &[omitted_index], 20 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
    }
}

/// The snapshots are of running nodes, and the cluster stops `delay` after its next writes. Those are concurrent, so the
/// omitted node logs them before any peer has synced one.
#[test]
#[should_panic(expected = "stated limit 420")]
fn test_named_rollback_by_less_than_the_age_of_the_stamps_notices_an_omitted_node() {
    for (delay, message) in [(3 * SECOND, "the control has failed"), (Duration::from_millis(10), "stated limit 420")] {
        let (mut cluster, tables, images) = create_cluster_with_images(NODE_COUNT, 1);
        tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, 1));
        cluster.advance_time(delay);
        cluster.crash_node(OMITTED_INDEX);
        set_history(&mut cluster, 1);
        restore_nodes(&mut cluster, &images, &[0, 1, 2, 3, 4], Duration::ZERO);
        cluster.start_node(OMITTED_INDEX);
        cluster.advance_time(15 * SECOND);
        assert_eq!(count_tables_with_value(&mut cluster, &tables, 0, 1), 0, "{message}");
    }
}

/// The snapshots are of running nodes, and the cluster stops a few milliseconds later, before any node has a new stamp.
#[test]
fn test_named_rollback_of_two_consecutive_writes_notices_an_omitted_node() {
    for (node_count, seed) in [3, NODE_COUNT].into_iter().flat_map(|count| (0..8).map(move |seed| (count, seed))) {
        let (mut cluster, tables, images) = create_cluster_with_images(node_count, seed);
        let omitted_index = seed as usize % node_count;
        let host = cluster.get_node(omitted_index).get_replica_host();
        let table = tables.iter().find(|table| host.has_replica(table.0.root_group_id)).unwrap();
        let get_last_index = |cluster: &Cluster| {
            let (_, node) = cluster.iterate_nodes().nth(omitted_index).unwrap();
            node.get_replica_host().get_status(table.0.root_group_id).unwrap().last_index
        };
        for value in 1..3 {
            let previous_index = get_last_index(&cluster);
            table.put_items(&mut cluster, 0, 0..1, value);
            cluster.wait_until(|cluster| get_last_index(cluster) > previous_index);
            cluster.advance_time(Duration::from_millis(2));
        }
        (0..node_count).for_each(|index| cluster.crash_node(index));
        cluster.disks[omitted_index].lose_power();

        set_history(&mut cluster, 1);
        let has_name = seed >= 4;
        cluster.configs[omitted_index].history.take_if(|_| !has_name);
        let restored_indexes = Vec::from_iter((0..node_count).filter(|&index| index != omitted_index));
        restore_nodes(&mut cluster, &images, &restored_indexes, Duration::ZERO);
        cluster.start_node(omitted_index);
        cluster.advance_time(15 * SECOND);
        let case = format!("node_count={node_count}, seed={seed}");
        assert_ne!(list_conflicts(&mut cluster, omitted_index), [], "{case}");
        // With the same name and few proofs, it takes the proven peers for the wrong disks.
        assert!(has_name || cluster.get_node(omitted_index).has_rollback_conflict(), "{case}");
        for index in 0..node_count {
            assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 2), 0, "{case}, index={index}");
        }
        restore_nodes(&mut cluster, &images, &[omitted_index], 20 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
    }
}

/// Returns the images of all nodes under writes of the value 1. They are taken `interval` apart, and lack unsynced data.
fn create_images_under_writes(cluster: &mut Cluster, tables: &[Table], interval: Duration) -> Vec<DiskImage> {
    let submit_writes = |cluster: &mut Cluster, duration: Duration| {
        for table in tables.iter().cycle().take(duration.as_micros() as usize / 100) {
            table.submit_put(cluster, 0, 0, 1);
            cluster.advance_time(Duration::from_micros(100));
        }
    };
    submit_writes(cluster, Duration::from_millis(50));
    let create_image = |index: usize| {
        submit_writes(cluster, interval);
        let disk = cluster.disks[index].copy_machine();
        disk.lose_power();
        disk.create_image()
    };
    (0..NODE_COUNT).map(create_image).collect()
}

#[test]
fn test_named_rollback_to_simultaneous_snapshots_under_writes_stops_no_node() {
    for seed in 0..NODE_COUNT {
        let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, seed as u64);
        cluster.slow_disk = Some((seed, Duration::from_millis(7)));
        let images = create_images_under_writes(&mut cluster, &tables, Duration::ZERO);
        write_value(&mut cluster, &tables, 0, 2);
        set_history(&mut cluster, 1);
        restore_nodes(&mut cluster, &images, &Vec::from_iter(0..NODE_COUNT), Duration::ZERO);
        cluster.advance_time(15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 1);
    }
}

#[test]
fn test_named_snapshots_that_are_milliseconds_apart_are_refused_until_they_are_accepted() {
    let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, 1);
    let images = create_images_under_writes(&mut cluster, &tables, Duration::from_millis(5));
    set_history(&mut cluster, 1);
    restore_nodes(&mut cluster, &images, &Vec::from_iter(0..NODE_COUNT), Duration::ZERO);
    cluster.advance_time(15 * SECOND);
    (0..NODE_COUNT).for_each(|index| assert_ne!(list_conflicts(&mut cluster, index), [], "index={index}"));

    for history in [Some(DeclaredHistory { id: 2, accepts_mixed_disks: true }), None] {
        (0..NODE_COUNT).for_each(|index| cluster.crash_node(index));
        cluster.configs.iter_mut().for_each(|config| config.history = history);
        (0..NODE_COUNT).for_each(|index| cluster.start_node(index));
        cluster.advance_time(15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 1);
    }
}

/// The third voter has missed the later value, and the leader is down. Only nodes outside the group have a proof.
#[test]
fn test_machine_that_is_restored_with_its_memory_rejoins_once_a_peer_has_a_later_stamp() {
    for (cluster_seed, keeps_incarnation) in (1..=6).flat_map(|seed| [(seed, false), (seed, true)]) {
        let (mut cluster, tables, _) = create_cluster_with_images(NODE_COUNT, cluster_seed);
        let has_replica = |node: &Node| node.get_replica_host().has_replica(tables[0].0.root_group_id);
        let indexes = Vec::from_iter(cluster.iterate_nodes().filter(|(_, node)| has_replica(node)).map(|(id, _)| id));
        let [current_index, restored_index, lagging_index] = indexes[..] else { panic!("indexes={indexes:?}") };
        cluster.crash_node(lagging_index);
        cluster.advance_time(3 * SECOND);
        let (snapshot, seed) = (cluster.disks[restored_index].copy_machine(), cluster.get_process_seed(restored_index));
        (0..3).for_each(|_| write_value(&mut cluster, &tables[..1], current_index, 1));
        [current_index, restored_index].into_iter().for_each(|index| cluster.crash_node(index));
        cluster.advance_time(SECOND);
        cluster.disks[restored_index] = snapshot;
        cluster.start_node_with_seed(restored_index, if keeps_incarnation { seed } else { u64::MAX });
        cluster.advance_time(SECOND);
        cluster.start_node(lagging_index);
        cluster.advance_time(10 * SECOND);
        let old_count = count_tables_with_value(&mut cluster, &tables[..1], restored_index, 0);
        assert_eq!(old_count, 0, "cluster_seed={cluster_seed}, keeps_incarnation={keeps_incarnation}");

        cluster.start_node(current_index);
        cluster.advance_time(10 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables[..1], 1);
    }
}

fn create_tables(cluster: &mut Cluster) -> Vec<Table> {
    let create_table = |index| Table::create_dated_table(cluster, &format!("table{index}"), Duration::ZERO);
    let tables: Vec<_> = (0..16).map(create_table).collect();
    write_value(cluster, &tables, 0, 0);
    tables
}

/// Returns the indexes of the members of each group.
fn list_group_indexes(cluster: &mut Cluster) -> Vec<Vec<usize>> {
    let group_ids = Vec::from_iter(cluster.get_node(0).get_map().groups.keys().copied());
    let list_indexes = |group_id| {
        let members = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().has_replica(group_id));
        members.map(|(index, _)| index).collect()
    };
    group_ids.into_iter().map(list_indexes).collect()
}

/// Returns a cluster of six nodes and a drained one, and the indexes of two sets of three that have no common group. The
/// first set has the controller.
fn create_cluster_with_isolated_sets() -> (Cluster, [Vec<usize>; 2]) {
    let create_cluster = |seed| {
        let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, seed, |index, config| {
            (config.machine, config.settings.groups_per_thread) = (format!("host{}", index % 3), 1);
        });
        let node_id = cluster.get_node(2).get_node_id();
        cluster.execute_admin_request(0, AdminRequest::DrainNode { node_id }).unwrap();
        cluster.add_node_with_config(NodeConfig {
            peer_address: create_address(NODE_COUNT),
            ..cluster.configs[2].clone()
        });
        cluster.advance_time(10 * SECOND);
        let groups = list_group_indexes(&mut cluster);
        let other_set = groups.iter().find(|group| group.iter().all(|index| !groups[0].contains(index)))?;
        let sets = [groups[0].clone(), other_set.clone()];
        groups.iter().all(|group| sets.contains(group)).then_some((cluster, sets))
    };
    (0..100).find_map(create_cluster).expect("no seed gives two isolated sets")
}

#[test]
fn test_omitted_node_whose_peers_have_no_other_group_notices_the_rollback() {
    for (set_index, keeps_running) in [(0, false), (0, true), (1, false), (1, true)] {
        let (mut cluster, sets) = create_cluster_with_isolated_sets();
        let tables = create_tables(&mut cluster);
        let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
        write_value(&mut cluster, &tables, 0, 1);
        let omitted_index = sets[set_index][0];
        let indexes: Vec<_> = (0..images.len()).filter(|&index| index != omitted_index).collect();
        if !keeps_running {
            indexes.iter().for_each(|&index| cluster.crash_node(index));
            cluster.crash_node(omitted_index);
            cluster.start_node(omitted_index);
        }
        restore_nodes(&mut cluster, &images, &indexes, SECOND);
        cluster.advance_time(10 * SECOND);
        (0..images.len()).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0));
        assert!(
            cluster.get_node(omitted_index).has_rollback_conflict(),
            "set_index={set_index}, keeps_running={keeps_running}"
        );

        restore_nodes(&mut cluster, &images, &[omitted_index], 15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 0);
    }
}

#[test]
fn test_two_old_disks_of_an_isolated_set_are_repaired() {
    let (mut cluster, [_, isolated_indexes]) = create_cluster_with_isolated_sets();
    let tables = create_tables(&mut cluster);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    for (value, indexes) in (1..).zip([&isolated_indexes[..2], &isolated_indexes[1..]]) {
        write_value(&mut cluster, &tables, 0, value);
        restore_nodes(&mut cluster, &images, indexes, Duration::ZERO);
        cluster.advance_time(15 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, value);
    }
}

#[test]
fn test_rollback_of_only_an_isolated_set_serves_no_old_value() {
    let (mut cluster, [_, isolated_indexes]) = create_cluster_with_isolated_sets();
    let tables = create_tables(&mut cluster);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    write_value(&mut cluster, &tables, 0, 1);
    restore_nodes(&mut cluster, &images, &isolated_indexes, Duration::ZERO);
    cluster.advance_time(10 * SECOND);
    (0..images.len()).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 0), 0));
    assert!(isolated_indexes.iter().all(|&index| cluster.get_node(index).has_rollback_conflict()));
}

/// The first shard of each process has this index or a lower one.
const LAST_PROCESS_INDEX: usize = 3;

/// Returns a cluster of four processes, of which the first three have three shards. Each group has the last process or a
/// further shard.
fn create_cluster_with_shards() -> Cluster {
    let create_cluster = |seed| {
        let mut cluster = Cluster::start_waiting_nodes(LAST_PROCESS_INDEX + 1, seed, |_, config| {
            config.settings.groups_per_thread = 1
        });
        for (index, shard_index) in (0..LAST_PROCESS_INDEX).flat_map(|index| [(index, 1), (index, 2)]) {
            let mut config = cluster.configs[index].clone();
            config.peer_address = format_shard_address(&config.peer_address, shard_index);
            (config.process_id, config.shard_index) = (Some(cluster.get_node(index).get_node_id()), shard_index.into());
            cluster.add_node_with_config(config);
        }
        cluster.run_init();
        (!list_group_indexes(&mut cluster).contains(&vec![0, 1, 2])).then_some(cluster)
    };
    (0..100).find_map(create_cluster).expect("every seed gives a group of the first shards")
}

/// Moves the replicas off the further shards, stops those, and waits until the map lacks them.
fn retire_further_shards(cluster: &mut Cluster) {
    for index in LAST_PROCESS_INDEX + 1..cluster.configs.len() {
        cluster.crash_node(index);
        cluster.configs[index].is_gateway_only = true;
        cluster.start_node(index);
        cluster.poll_until(|cluster| !cluster.get_node(index).get_replica_host().has_replicas());
        cluster.crash_node(index);
        cluster.configs[index].is_gateway_only = false;
    }
    cluster.poll_until(|cluster| cluster.get_node(LAST_PROCESS_INDEX).get_map().nodes.len() == LAST_PROCESS_INDEX + 1);
}

#[test]
fn test_shard_that_was_retired_after_the_snapshots_hides_no_rollback() {
    let mut cluster = create_cluster_with_shards();
    let tables = create_tables(&mut cluster);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    retire_further_shards(&mut cluster);
    write_value(&mut cluster, &tables, 0, 1);
    let indexes: Vec<_> = (0..images.len()).filter(|&index| index != LAST_PROCESS_INDEX).collect();
    restore_nodes(&mut cluster, &images, &indexes, SECOND / 10);
    cluster.advance_time(15 * SECOND);
    (0..images.len()).for_each(|index| assert_eq!(count_tables_with_value(&mut cluster, &tables, index, 1), 0));
    assert!(cluster.get_node(LAST_PROCESS_INDEX).has_rollback_conflict());
}

#[test]
fn test_old_disks_that_name_retired_shards_are_repaired() {
    let mut cluster = create_cluster_with_shards();
    let tables = create_tables(&mut cluster);
    let images: Vec<_> = cluster.disks.iter().map(|disk| disk.create_image()).collect();
    retire_further_shards(&mut cluster);
    write_value(&mut cluster, &tables, 0, 1);
    for index in 0..LAST_PROCESS_INDEX {
        restore_nodes(&mut cluster, &images, &[index], 20 * SECOND);
        assert_all_nodes_serve(&mut cluster, &tables, 1);
    }
}
