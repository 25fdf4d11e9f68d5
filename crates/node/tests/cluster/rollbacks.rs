//! Nodes that keep the state of the abandoned history after the data nodes return to one snapshot.

use crate::*;

const SECOND: Duration = Duration::from_secs(1);
/// The node whose disk is not rolled back.
pub const EXTRA_INDEX: usize = 3;

pub fn create_cluster_with_gateway(data_node_count: usize) -> (Cluster, Table) {
    let mut cluster = Cluster::start_waiting_nodes(data_node_count + 1, 1, |index, config| {
        config.is_gateway_only = index == data_node_count;
    });
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    cluster.advance_time(5 * SECOND);
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, data_node_count, 0..ITEM_COUNT, 0);
    (cluster, table)
}

/// Undoes `change_cluster` on the first `node_count` nodes.
pub fn roll_back_nodes(cluster: &mut Cluster, node_count: usize, change_cluster: impl FnOnce(&mut Cluster)) {
    cluster.advance_time(3 * SECOND);
    let images: Vec<_> = cluster.disks[..node_count].iter().map(|disk| disk.create_image()).collect();
    change_cluster(cluster);
    (0..node_count).for_each(|index| cluster.crash_node(index));
    for (index, image) in images.iter().enumerate() {
        cluster.disks[index].restore_image(image);
        cluster.start_node(index);
    }
    cluster.advance_time(10 * SECOND);
}

/// Deletes the table, at a higher map version than a restart of the cluster reaches.
fn delete_table(cluster: &mut Cluster) {
    for index in 0..30 {
        Table::create_dated_table(cluster, &format!("table{index}"), Duration::ZERO);
    }
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    let request = CatalogRequest::Delete { name: TABLE_NAME.into(), call };
    cluster.execute_request(0, ClientRequest::Catalog(request)).unwrap();
    cluster.advance_time(3 * SECOND);
}

fn can_read_items(cluster: &mut Cluster, table: &Table, index: usize) -> bool {
    let request = ClientRequest::Read((0..ITEM_COUNT).map(|id| table.build_key(id)).collect(), 1);
    let result = cluster.execute_request(index, request);
    matches!(result, Ok(ClientResponse::Items(items)) if items.iter().all(Option::is_some))
}

#[test]
fn test_restarted_gateway_replaces_its_map_whether_its_version_is_higher_or_lower() {
    for new_table_count in [0, 60] {
        let (mut cluster, table) = create_cluster_with_gateway(3);
        roll_back_nodes(&mut cluster, 3, |cluster| {
            delete_table(cluster);
            cluster.crash_node(EXTRA_INDEX);
        });
        table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
        for index in 0..new_table_count {
            Table::create_dated_table(&mut cluster, &format!("new{index}"), Duration::ZERO);
        }
        cluster.start_node(EXTRA_INDEX);
        cluster.advance_time(5 * SECOND);
        (0..4).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 1));
        let expected_map = cluster.get_node(0).get_map().clone();
        assert_eq!(*cluster.get_node(EXTRA_INDEX).get_map(), expected_map);
    }
}

#[test]
fn test_added_shard_of_a_gateway_uses_the_stored_map_until_the_controller_answers() {
    let (mut cluster, _) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, delete_table);
    (0..=EXTRA_INDEX).for_each(|index| cluster.crash_node(index));
    cluster.start_node(EXTRA_INDEX);
    let mut config = cluster.configs[EXTRA_INDEX].clone();
    config.join_addresses = vec![config.peer_address.clone()];
    config.peer_address = coppicedb_protocol::format_shard_address(&config.peer_address, 1);
    config.process_id = Some(cluster.get_node(EXTRA_INDEX).get_node_id());
    config.shard_index = 1;
    cluster.add_node_with_config(config);
    cluster.advance_time(5 * SECOND);
    let stored_version = cluster.get_node(EXTRA_INDEX).get_map().version;
    assert_eq!(cluster.get_node(EXTRA_INDEX + 1).get_map().version, stored_version);

    (0..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(15 * SECOND);
    let expected_map = cluster.get_node(0).get_map().clone();
    assert_eq!(*cluster.get_node(EXTRA_INDEX + 1).get_map(), expected_map);
}

#[test]
fn test_running_gateway_does_not_spread_its_map() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, delete_table);
    (0..3).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 0));
}

#[test]
fn test_running_gateway_does_not_spread_its_routes() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, |cluster| {
        table.split_and_migrate(cluster, 0);
        table.assert_values(cluster, EXTRA_INDEX, 0..ITEM_COUNT, 0);
    });
    (0..3).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 0));
}

#[test]
fn test_running_gateway_serves_a_table_whose_deletion_was_rolled_back() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, delete_table);
    assert!(can_read_items(&mut cluster, &table, EXTRA_INDEX));
}

#[test]
fn test_gateway_discards_a_removal_of_the_abandoned_history() {
    let (mut cluster, _) = create_cluster_with_gateway(3);
    let node_id = cluster.get_node(2).get_node_id();
    roll_back_nodes(&mut cluster, 3, |cluster| {
        delete_table(cluster);
        (1..3).for_each(|index| cluster.crash_node(index));
        cluster.advance_time(10 * SECOND);
        cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
        assert!(cluster.get_node(EXTRA_INDEX).get_map().is_node_removed(node_id));
    });
    assert!(cluster.iterate_nodes().all(|(_, node)| !node.get_map().is_node_removed(node_id)));
}

/// Adds a data node and calls `change_cluster`. Then stops that node, and rolls the others back.
pub fn abandon_data_node(cluster: &mut Cluster, change_cluster: impl FnOnce(&mut Cluster)) {
    roll_back_nodes(cluster, 3, |cluster| {
        cluster.add_node();
        cluster.advance_time(20 * SECOND);
        cluster.wait_for_replication();
        change_cluster(cluster);
        cluster.crash_node(EXTRA_INDEX);
    });
}

fn restart_nodes_in_turn(cluster: &mut Cluster) {
    for index in 0..3 {
        cluster.crash_node(index);
        cluster.advance_time(3 * SECOND);
        cluster.start_node(index);
        cluster.advance_time(5 * SECOND);
    }
}

#[test]
fn test_data_node_that_joined_after_the_snapshot_purges_no_table() {
    let (mut cluster, table) = create_cluster(1);
    abandon_data_node(&mut cluster, delete_table);
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
    cluster.start_node(EXTRA_INDEX);
    for _ in 0..5_000 {
        cluster.advance_time(Duration::from_millis(1));
        assert!((0..3).all(|index| !cluster.get_node(index).get_map().is_table_dropped(table.0.id)));
    }
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 1);
}

/// Returns a table in each group whose item has the value 1. The stopped node lacks it, in logs of higher terms.
fn create_cluster_with_abandoned_logs(seed: u64) -> (Cluster, Vec<Table>) {
    let (mut cluster, _) = create_cluster(seed);
    let tables: Vec<_> = (0..12)
        .map(|index| Table::create_dated_table(&mut cluster, &format!("table{index}"), Duration::ZERO))
        .collect();
    abandon_data_node(&mut cluster, |cluster| (0..8).for_each(|_| restart_nodes_in_turn(cluster)));
    tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, 1));
    (cluster, tables)
}

/// Restarts the restored nodes in pairs, so that each of them knows no leader for 5 s.
fn force_elections(cluster: &mut Cluster) {
    for indices in [[0, 1], [0, 2], [1, 2]] {
        indices.into_iter().for_each(|index| cluster.crash_node(index));
        cluster.advance_time(5 * SECOND);
        indices.into_iter().for_each(|index| cluster.start_node(index));
        cluster.advance_time(10 * SECOND);
    }
}

fn count_lost_items(cluster: &mut Cluster, tables: &[Table]) -> usize {
    tables.iter().filter(|table| table.read_items(cluster, 0, 0..1) == [None]).count()
}

#[test]
fn test_data_node_that_joined_after_the_snapshot_is_refused_and_wins_no_election() {
    for seed in 0..8 {
        let (mut cluster, tables) = create_cluster_with_abandoned_logs(seed);
        cluster.start_node(EXTRA_INDEX);
        cluster.advance_time(5 * SECOND);
        force_elections(&mut cluster);
        assert_eq!(count_lost_items(&mut cluster, &tables), 0, "seed={seed}");
        let node_id = cluster.get_node(EXTRA_INDEX).get_node_id();
        assert!((0..3).all(|index| !cluster.get_node(index).get_map().nodes.contains_key(&node_id)), "seed={seed}");
    }
}

#[test]
fn test_data_node_that_joined_after_the_snapshot_wins_no_election_while_the_controller_is_down() {
    for seed in 0..8 {
        let (mut cluster, tables) = create_cluster_with_abandoned_logs(seed);
        cluster.start_node(EXTRA_INDEX);
        force_elections(&mut cluster);
        assert_eq!(count_lost_items(&mut cluster, &tables), 0, "seed={seed}");
    }
}

#[test]
fn test_gateway_has_no_abandoned_map_while_the_controller_is_down() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, |cluster| {
        delete_table(cluster);
        cluster.crash_node(EXTRA_INDEX);
    });
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(5 * SECOND);
    cluster.start_node(EXTRA_INDEX);
    cluster.advance_time(5 * SECOND);
    assert!(!cluster.get_node(EXTRA_INDEX).get_map().is_table_dropped(table.0.id));
}

#[test]
fn test_gateway_of_a_single_data_node_purges_no_table() {
    let (mut cluster, table) = create_cluster_with_gateway(1);
    roll_back_nodes(&mut cluster, 1, delete_table);
    assert!(can_read_items(&mut cluster, &table, 0));
}

#[test]
fn test_running_gateway_discards_the_routes_of_the_abandoned_history() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    roll_back_nodes(&mut cluster, 3, |cluster| {
        table.split_and_migrate(cluster, 0);
        restart_nodes_in_turn(cluster);
        table.assert_values(cluster, EXTRA_INDEX, 0..ITEM_COUNT, 0);
        assert_ne!(cluster.get_node(EXTRA_INDEX).get_metrics().route_count, 0);
    });
    table.assert_values(&mut cluster, EXTRA_INDEX, 0..ITEM_COUNT, 0);
    assert_eq!(cluster.get_node(EXTRA_INDEX).get_metrics().route_count, 0);
}

#[test]
fn test_node_that_restarts_without_a_controller_quorum_pulls_routes() {
    let (mut cluster, table) = create_cluster_with_gateway(3);
    table.split_and_migrate(&mut cluster, 0);
    cluster.advance_time(10 * SECOND);
    (1..=EXTRA_INDEX).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(5 * SECOND);
    cluster.start_node(EXTRA_INDEX);
    cluster.advance_time(5 * SECOND);
    let [expected_count, route_count] = [0, EXTRA_INDEX].map(|index| cluster.get_node(index).get_metrics().route_count);
    assert!(route_count == expected_count && route_count > 0, "route_count={route_count} of {expected_count}");
}

#[test]
fn test_old_disk_of_a_one_node_cluster_does_not_displace_the_nodes_that_joined_it() {
    let mut cluster = Cluster::bootstrap_cluster(1, 1, |_, config| config.join_addresses.clear());
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 0);
    roll_back_nodes(&mut cluster, 1, |cluster| {
        cluster.crash_node(0);
        cluster.configs[0].join_addresses = (0..3).map(create_address).collect();
        cluster.start_node(0);
        (1..3).for_each(|_| cluster.add_node());
        cluster.advance_time(20 * SECOND);
        cluster.wait_for_replication();
        table.put_items(cluster, 0, 0..ITEM_COUNT, 1);
        cluster.advance_time(3 * SECOND);
        (1..3).for_each(|index| cluster.crash_node(index));
        cluster.configs[0].join_addresses.clear();
    });
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(20 * SECOND);
    (1..3).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 1));
    assert!(!can_read_items(&mut cluster, &table, 0));
}

#[test]
fn test_abandoned_map_does_not_displace_a_cluster_that_has_since_replaced_its_nodes() {
    let (mut cluster, table) = create_cluster(1);
    abandon_data_node(&mut cluster, |cluster| {
        (0..100).for_each(|index| _ = Table::create_dated_table(cluster, &format!("other{index}"), Duration::ZERO));
        delete_table(cluster);
    });
    for index in 1..3 {
        cluster.crash_node(index);
        cluster.disks[index].restore_image(&Default::default());
        cluster.start_node(index);
        cluster.advance_time(20 * SECOND);
        cluster.wait_for_replication();
    }
    cluster.start_node(EXTRA_INDEX);
    cluster.advance_time(20 * SECOND);
    assert!((0..3).all(|index| can_read_items(&mut cluster, &table, index)));
}

/// Node 0 keeps its restart marker, so it would accept a later node that had its data.
#[test]
fn test_rollback_beside_a_node_that_stayed_stopped_loses_nothing_if_later_nodes_are_emptied() {
    let (mut cluster, table) = create_cluster(1);
    cluster.crash_node(0);
    roll_back_nodes(&mut cluster, 3, |cluster| {
        (3..5).for_each(|_| cluster.add_node());
        cluster.advance_time(60 * SECOND);
        table.put_items(cluster, EXTRA_INDEX, 0..ITEM_COUNT, 9);
        for index in 3..5 {
            cluster.crash_node(index);
            cluster.disks[index].restore_image(&Default::default());
        }
    });
    (3..5).for_each(|index| cluster.start_node(index));
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 0);
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
    force_elections(&mut cluster);
    (0..5).for_each(|index| table.assert_values(&mut cluster, index, 0..ITEM_COUNT, 1));
}

#[test]
fn test_rollback_that_left_out_a_node_is_complete_once_that_node_is_removed_and_emptied() {
    const OMITTED_INDEX: usize = 5;
    // The omitted node is a member of the controller's group with the second seed.
    for seed in 0..2 {
        let mut cluster = Cluster::bootstrap_cluster(OMITTED_INDEX + 1, seed, |_, _| {});
        let tables: Vec<_> = (0..12)
            .map(|index| Table::create_dated_table(&mut cluster, &format!("table{index}"), Duration::ZERO))
            .collect();
        tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, 0));
        let node_id = cluster.get_node(OMITTED_INDEX).get_node_id();
        roll_back_nodes(&mut cluster, OMITTED_INDEX, |cluster| {
            for index in [3, 4] {
                let node_id = cluster.get_node(index).get_node_id();
                cluster.execute_admin_request(0, AdminRequest::DrainNode { node_id }).unwrap();
            }
            cluster.advance_time(60 * SECOND);
            restart_nodes_in_turn(cluster);
            tables.iter().for_each(|table| table.put_items(cluster, 0, 0..1, 9));
            cluster.crash_node(OMITTED_INDEX);
        });
        cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
        cluster.disks[OMITTED_INDEX].restore_image(&Default::default());
        cluster.start_node(OMITTED_INDEX);
        cluster.advance_time(20 * SECOND);
        tables.iter().for_each(|table| table.assert_values(&mut cluster, 0, 0..1, 0));
        tables.iter().for_each(|table| table.put_items(&mut cluster, 0, 0..1, 1));
        force_elections(&mut cluster);
        tables.iter().for_each(|table| table.assert_values(&mut cluster, OMITTED_INDEX, 0..1, 1));
    }
}
