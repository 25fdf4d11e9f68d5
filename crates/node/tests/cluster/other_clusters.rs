//! Two clusters with the same join addresses.
//!
//! The tests that are expected to fail show the stated limits of docs/reference/fault-model.md for a reused cluster key.

use crate::harness::*;
use coppicedb_controller::{AdminRequest, AdminResponse, InitStep};
use coppicedb_protocol::*;
use std::{ops::Range, time::Duration};

const SECOND: Duration = Duration::from_secs(1);

fn restart_nodes(cluster: &mut Cluster, indices: Range<usize>, join_indices: Range<usize>) {
    for index in indices {
        cluster.crash_node(index);
        cluster.configs[index].join_addresses = join_indices.clone().map(create_address).collect();
        cluster.start_node(index);
    }
}

fn empty_node(cluster: &mut Cluster, index: usize) {
    cluster.crash_node(index);
    cluster.disks[index].restore_image(&Default::default());
    cluster.start_node(index);
}

fn is_serving(cluster: &mut Cluster, index: usize) -> bool {
    cluster.execute_request(index, ClientRequest::Catalog(CatalogRequest::List { after: None, limit: 1 })).is_ok()
}

/// Bootstraps seven nodes, stops them, and bootstraps a new cluster on the emptied first three. Returns its table, and
/// the old nodes that are left, which include a quorum of the old controller if `has_old_quorum` is set.
fn replace_cluster(has_old_quorum: bool) -> (Cluster, Table, Vec<usize>) {
    let mut cluster = Cluster::start_waiting_nodes(7, 1, |_, _| {});
    cluster.execute_admin_request(6, AdminRequest::Init).unwrap();
    Table::create_table(&mut cluster);
    cluster.advance_time(3 * SECOND);
    let hosts_controller =
        |cluster: &mut Cluster, index| cluster.get_node(index).get_replica_host().has_replica(GroupId::CONTROLLER);
    // A drain moves the controller off the nodes that will be emptied.
    for index in 0..3 {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.execute_admin_request(6, AdminRequest::DrainNode { node_id }).unwrap();
    }
    cluster
        .poll_until(|cluster| (0..3).all(|index| cluster.get_node(index).get_replica_host().list_groups().is_empty()));
    cluster.advance_time(3 * SECOND);
    let controller_indices = (3..7).filter(|&index| hosts_controller(&mut cluster, index));
    let old_indices = controller_indices.take(if has_old_quorum { 2 } else { 1 }).collect();
    (0..7).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(SECOND);

    (0..3).for_each(|index| empty_node(&mut cluster, index));
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    (cluster, table, old_indices)
}

#[test]
fn test_nodes_of_a_dead_cluster_do_not_stop_its_smaller_replacement() {
    for has_old_quorum in [false, true] {
        let (mut cluster, table, old_indices) = replace_cluster(has_old_quorum);
        old_indices.iter().for_each(|&index| cluster.start_node(index));
        for _ in 0..15 {
            cluster.advance_time(SECOND);
            (0..3).for_each(|gateway| table.assert_values(&mut cluster, gateway, 0..8, 1));
        }
        assert!(old_indices.iter().all(|&index| !is_serving(&mut cluster, index)), "has_old_quorum={has_old_quorum}");
    }
}

#[test]
fn test_emptied_node_does_not_enter_a_dead_cluster_while_its_peers_are_silent() {
    for (has_old_quorum, join_indices) in [(false, 0..3), (true, 0..3), (false, 0..0)] {
        let (mut cluster, table, old_indices) = replace_cluster(has_old_quorum);
        old_indices.iter().for_each(|&index| cluster.start_node(index));
        cluster.blocked_links.extend([(1, 0), (2, 0)]);
        cluster.configs[0].join_addresses = join_indices.map(create_address).collect();
        empty_node(&mut cluster, 0);
        cluster.advance_time(20 * SECOND);
        assert_eq!(cluster.get_node(0).get_map().cluster_id, 0, "has_old_quorum={has_old_quorum}");

        cluster.heal_network();
        cluster.advance_time(5 * SECOND);
        table.assert_values(&mut cluster, 0, 0..8, 1);
    }
}

#[test]
fn test_emptied_node_does_not_enter_a_dead_cluster_that_has_a_join_address_and_a_controller() {
    for is_in_contact in [false, true] {
        let (mut cluster, table, old_indices) = replace_cluster(true);
        // In contact, the dead cluster may have most of the join addresses.
        let join_indices = [old_indices[0], if is_in_contact { old_indices[1] } else { 0 }, 1];
        for config in &mut cluster.configs {
            config.join_addresses = join_indices.map(create_address).into();
        }
        for index in (0..3).chain(old_indices.iter().copied()) {
            cluster.crash_node(index);
            cluster.start_node(index);
        }
        if !is_in_contact {
            cluster.blocked_links.extend(old_indices.iter().flat_map(|&old| [(old, 1), (old, 2), (1, old), (2, old)]));
            cluster.crash_node(0);
        }
        cluster.advance_time(10 * SECOND);
        cluster.blocked_links.extend([(1, 0), (2, 0)]);
        empty_node(&mut cluster, 0);
        cluster.advance_time(20 * SECOND);
        assert_eq!(cluster.get_node(0).get_map().cluster_id, 0, "is_in_contact={is_in_contact}");

        cluster.heal_network();
        cluster.advance_time(5 * SECOND);
        table.assert_values(&mut cluster, 0, 0..8, 1);
    }
}

#[test]
fn test_emptied_nodes_enter_their_cluster_although_they_are_all_its_join_addresses() {
    let mut cluster = Cluster::bootstrap_cluster(5, 2, |_, config| config.join_addresses.truncate(2));
    for index in 0..2 {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.execute_admin_request(4, AdminRequest::DrainNode { node_id }).unwrap();
    }
    cluster
        .poll_until(|cluster| (0..2).all(|index| cluster.get_node(index).get_replica_host().list_groups().is_empty()));
    (0..2).for_each(|index| empty_node(&mut cluster, index));
    cluster.wait_for_replication();
}

#[test]
fn test_every_node_of_the_outranked_cluster_refuses_requests_even_during_an_outage_of_the_other() {
    let mut cluster = Cluster::start_waiting_nodes(7, 3, |index, config| {
        config.join_addresses = vec![create_address(if index < 3 { 0 } else { 3 })];
    });
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    cluster.execute_admin_request(3, AdminRequest::Init).unwrap();
    let table = Table::create_table(&mut cluster);
    cluster.advance_time(SECOND);
    // Node 6 is no join address, so the other cluster never contacts it.
    restart_nodes(&mut cluster, 0..7, 3..6);
    cluster.advance_time(8 * SECOND);
    table.put_items(&mut cluster, 0, 0..8, 1);
    let result = cluster.execute_admin_request(6, AdminRequest::Status);
    assert!(matches!(&result, Ok(AdminResponse::Status(status)) if status.is_superseded), "result={result:?}");

    (1..3).for_each(|index| cluster.crash_node(index));
    for _ in 0..20 {
        assert!((3..7).all(|index| !is_serving(&mut cluster, index)));
        cluster.advance_time(SECOND);
    }
    cluster.crash_node(0);
    cluster.poll_until(|cluster| (3..7).all(|index| is_serving(cluster, index)));
}

#[test]
fn test_dead_cluster_keeps_refusing_requests_while_the_nodes_of_its_replacement_restart() {
    let (mut cluster, _, old_indices) = replace_cluster(true);
    old_indices.iter().for_each(|&index| cluster.start_node(index));
    cluster.advance_time(5 * SECOND);
    for indices in [0..1, 1..2, 2..3, 0..3] {
        restart_nodes(&mut cluster, indices, 0..3);
        for _ in 0..300 {
            cluster.advance_time(SECOND / 100);
            for &index in &old_indices {
                let result = cluster.execute_admin_request(index, AdminRequest::Health);
                let Ok(AdminResponse::Health(health)) = result else { panic!("result={result:?}") };
                assert!(health.problem.as_ref().is_some_and(|problem| problem.contains("instead")), "{health:?}");
            }
        }
    }
}

/// Moves all replicas off the first three of seven nodes.
fn drain_join_addresses(cluster: &mut Cluster) {
    for index in 0..3 {
        let node_id = cluster.get_node(index).get_node_id();
        cluster.execute_admin_request(6, AdminRequest::DrainNode { node_id }).unwrap();
    }
    cluster
        .poll_until(|cluster| (0..3).all(|index| cluster.get_node(index).get_replica_host().list_groups().is_empty()));
}

fn list_host_indices(cluster: &mut Cluster, group_id: GroupId) -> Vec<usize> {
    let hosts = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().has_replica(group_id));
    hosts.map(|(index, _)| index).collect()
}

/// Returns a new table, and the nodes that host its group.
fn create_table_with_item(cluster: &mut Cluster, clock_lead: Duration) -> (Table, Vec<usize>) {
    let table = Table::create_dated_table(cluster, TABLE_NAME, clock_lead);
    table.put_items(cluster, 0, 0..1, 0);
    cluster.advance_time(3 * SECOND);
    let host_indices = list_host_indices(cluster, table.0.root_group_id);
    (table, host_indices)
}

/// Stops a cluster of seven nodes, and bootstraps a new one with a table on its emptied join addresses.
fn replace_join_addresses(cluster: &mut Cluster) {
    (0..7).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(SECOND);

    (0..3).for_each(|index| empty_node(cluster, index));
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    Table::create_table(cluster).put_items(cluster, 0, 0..1, 1);
}

/// Replaces a cluster of seven nodes. Returns the old table, and two old nodes that hold a quorum of its group.
fn replace_cluster_with_readable_group(seed: u64) -> (Cluster, Table, Vec<usize>) {
    replace_cluster_with_dated_table(seed, Duration::ZERO)
}

fn replace_cluster_with_dated_table(seed: u64, clock_lead: Duration) -> (Cluster, Table, Vec<usize>) {
    let mut cluster = Cluster::bootstrap_cluster(7, seed, |_, _| {});
    drain_join_addresses(&mut cluster);
    let (old_table, host_indices) = create_table_with_item(&mut cluster, clock_lead);
    replace_join_addresses(&mut cluster);
    (cluster, old_table, host_indices[..2].to_vec())
}

fn restart_replacement_without_leaders(cluster: &mut Cluster) {
    // The nodes of the replacement store a map with its table.
    cluster.advance_time(10 * SECOND);
    cluster.blocked_links.extend((0..3).flat_map(|sender| (0..3).map(move |receiver| (sender, receiver))));
    restart_nodes(cluster, 0..3, 0..3);
    cluster.advance_time(SECOND / 10);
}

/// Starts the nodes `old_indices`, and returns how many of their reads and writes succeed in the next 10 s.
fn count_requests_served_after_restart(cluster: &mut Cluster, table: &Table, old_indices: &[usize]) -> usize {
    old_indices.iter().for_each(|&index| cluster.start_node(index));
    let mut tokens = Vec::new();
    for _ in 0..100 {
        for &index in old_indices {
            tokens.push(cluster.submit_request(index, ClientRequest::Read([table.build_key(0)].into(), 1)));
            tokens.push(table.submit_put(cluster, index, 0, 2));
        }
        cluster.advance_time(SECOND / 10);
    }
    tokens.into_iter().filter(|&token| cluster.wait_for_response(token).is_ok()).count()
}

#[test]
fn test_restarted_nodes_of_a_replaced_cluster_serve_no_request() {
    for seed in 0..4 {
        let (mut cluster, table, old_indices) = replace_cluster_with_readable_group(seed);
        assert_eq!(count_requests_served_after_restart(&mut cluster, &table, &old_indices), 0, "seed={seed}");
    }
}

#[test]
fn test_restarted_nodes_of_a_replaced_cluster_serve_no_request_while_its_replacement_restarts_too() {
    for seed in 0..4 {
        let (mut cluster, table, old_indices) = replace_cluster_with_readable_group(seed);
        restart_replacement_without_leaders(&mut cluster);
        assert_eq!(count_requests_served_after_restart(&mut cluster, &table, &old_indices), 0, "seed={seed}");
    }
}

/// The old table and the first new one are dated in the wrong order, and `join_count` join addresses answer.
fn count_requests_served_with_wrong_table_times(join_count: usize, has_later_table: bool) -> usize {
    let (mut cluster, table, old_indices) = replace_cluster_with_dated_table(0, 3_600 * SECOND);
    if has_later_table {
        Table::create_dated_table(&mut cluster, "later", 7_200 * SECOND);
    }
    restart_replacement_without_leaders(&mut cluster);
    (join_count..3).for_each(|index| cluster.crash_node(index));
    count_requests_served_after_restart(&mut cluster, &table, &old_indices)
}

#[test]
fn test_replaced_cluster_yields_to_all_join_addresses_whatever_the_times_of_the_tables() {
    assert_eq!(count_requests_served_with_wrong_table_times(3, false), 0);
}

#[test]
fn test_replaced_cluster_yields_to_most_join_addresses_if_one_table_is_dated_later() {
    assert_eq!(count_requests_served_with_wrong_table_times(2, true), 0);
}

#[test]
#[should_panic(expected = "stated limit 55")]
fn test_replaced_cluster_yields_to_most_join_addresses_although_no_table_is_dated_later() {
    assert_eq!(count_requests_served_with_wrong_table_times(2, false), 0, "stated limit 55");
}

#[test]
fn test_replaced_cluster_yields_to_a_later_one_that_has_yielded_to_it() {
    let (mut cluster, table, old_indices) = replace_cluster_with_readable_group(0);
    restart_replacement_without_leaders(&mut cluster);
    // The only join address of the replacement runs on its old directory.
    let seed_index = old_indices[0];
    restart_nodes(&mut cluster, 0..3, seed_index..seed_index + 1);
    cluster.start_node(seed_index);
    cluster.advance_time(5 * SECOND);
    cluster.crash_node(seed_index);
    assert_eq!(count_requests_served_after_restart(&mut cluster, &table, &old_indices), 0);
}

/// Restarts two join addresses on the directories of a dead cluster, whose table is dated by `old_clock_lead`. Returns
/// the table of the replacement, which lacks a group, and two nodes that hold the quorum of that table.
fn return_join_addresses(
    has_stale_map: bool,
    old_clock_lead: Duration,
    has_new_key: bool,
) -> (Cluster, Table, [usize; 2]) {
    let mut cluster = Cluster::bootstrap_cluster(7, 0, |_, _| {});
    Table::create_dated_table(&mut cluster, TABLE_NAME, old_clock_lead);
    cluster.advance_time(10 * SECOND);
    (0..7).for_each(|index| cluster.crash_node(index));
    let old_images = [0, 1].map(|index| cluster.disks[index].create_image());
    (0..7).for_each(|index| empty_node(&mut cluster, index));
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    cluster.wait_for_replication();
    drain_join_addresses(&mut cluster);
    if has_stale_map {
        // The stored map of node 2 has no table.
        cluster.crash_node(2);
    }
    let (table, host_indices) = create_table_with_item(&mut cluster, Duration::ZERO);

    // The replacement loses the quorum of its controller, but not that of `table`.
    let controller_indices = list_host_indices(&mut cluster, GroupId::CONTROLLER);
    let controller_count = |pair: &[usize; 2]| pair.iter().filter(|index| controller_indices.contains(index)).count();
    let pairs = [[0, 1], [0, 2], [1, 2]].map(|pair| pair.map(|position| host_indices[position]));
    let live_indices = pairs.into_iter().find(|pair| controller_count(pair) < 2).unwrap();
    (0..7).filter(|index| *index != 2 && !live_indices.contains(index)).for_each(|index| cluster.crash_node(index));
    // Node 2 notices the loss. Until then it would displace the dead cluster.
    cluster.advance_time(10 * SECOND);
    if has_new_key {
        // Nodes with different cluster keys exchange no frame.
        cluster.blocked_links.extend((0..2).flat_map(|old| (2..7).flat_map(move |new| [(old, new), (new, old)])));
    }
    for (index, image) in old_images.iter().enumerate() {
        cluster.disks[index].restore_image(image);
        cluster.start_node(index);
    }
    if has_stale_map {
        // Node 2 gets the answers of the dead cluster before it gets a map.
        cluster.blocked_links.extend(live_indices.map(|index| (index, 2)));
        cluster.start_node(2);
        cluster.advance_time(5 * SECOND);
        cluster.heal_network();
    }
    (cluster, table, live_indices)
}

#[test]
fn test_join_addresses_that_return_to_a_dead_cluster_do_not_stop_its_replacement() {
    for has_stale_map in [false, true] {
        let (mut cluster, table, live_indices) = return_join_addresses(has_stale_map, Duration::ZERO, false);
        for _ in 0..6 {
            cluster.advance_time(5 * SECOND);
            live_indices.iter().for_each(|&gateway| table.assert_values(&mut cluster, gateway, 0..1, 0));
        }
    }
}

#[test]
#[should_panic(expected = "stated limit 272")]
fn test_later_table_of_a_dead_cluster_does_not_stop_a_replacement_with_the_same_key() {
    let (mut cluster, table, live_indices) = return_join_addresses(false, 3_600 * SECOND, false);
    cluster.advance_time(10 * SECOND);
    let result = cluster.execute_request(live_indices[0], ClientRequest::Read([table.build_key(0)].into(), 1));
    assert!(result.is_ok(), "stated limit 272: result={result:?}");
}

#[test]
fn test_later_table_of_a_dead_cluster_does_not_stop_a_replacement_with_a_new_key() {
    let (mut cluster, table, live_indices) = return_join_addresses(false, 3_600 * SECOND, true);
    cluster.advance_time(10 * SECOND);
    table.assert_values(&mut cluster, live_indices[0], 0..1, 0);
}

#[test]
fn test_replaced_cluster_without_tables_yields_to_a_replacement_without_leaders() {
    let mut cluster = Cluster::bootstrap_cluster(7, 0, |_, _| {});
    drain_join_addresses(&mut cluster);
    cluster.advance_time(3 * SECOND);
    let old_indices = list_host_indices(&mut cluster, GroupId::CONTROLLER)[..2].to_vec();
    replace_join_addresses(&mut cluster);
    restart_replacement_without_leaders(&mut cluster);
    old_indices.iter().for_each(|&index| cluster.start_node(index));
    cluster.advance_time(10 * SECOND);
    assert!(old_indices.iter().all(|&index| !is_serving(&mut cluster, index)));
}

#[test]
fn test_restarted_nodes_of_a_replaced_cluster_wait_for_join_addresses_that_answer_late() {
    let (mut cluster, table, old_indices) = replace_cluster_with_readable_group(0);
    cluster.blocked_links.extend(old_indices.iter().flat_map(|&old| (0..3).map(move |new| (old, new))));
    old_indices.iter().for_each(|&index| cluster.start_node(index));
    let token = table.submit_put(&mut cluster, old_indices[0], 0, 2);
    // TCP repeats a lost SYN after 1 s and after 3 s.
    cluster.advance_time(SECOND * 7 / 2);
    cluster.heal_network();
    assert!(cluster.wait_for_response(token).is_err());
}

#[test]
#[should_panic(expected = "stated limit 55")]
fn test_restarted_nodes_of_a_replaced_cluster_serve_no_request_while_cut_off_from_its_replacement() {
    let (mut cluster, table, old_indices) = replace_cluster_with_readable_group(0);
    cluster
        .blocked_links
        .extend(old_indices.iter().flat_map(|&old| (0..3).flat_map(move |new| [(old, new), (new, old)])));
    let served_count = count_requests_served_after_restart(&mut cluster, &table, &old_indices);

    // The limit ends with the network partition.
    cluster.heal_network();
    cluster.advance_time(10 * SECOND);
    for &index in &old_indices {
        let result = cluster.execute_request(index, ClientRequest::Read([table.build_key(0)].into(), 1));
        assert!(result.is_err(), "index={index} of the replaced cluster has result={result:?}");
    }
    assert!((0..3).all(|index| is_serving(&mut cluster, index)), "the replacement has stopped");
    assert_eq!(served_count, 0, "stated limit 55");
}

#[test]
#[should_panic(expected = "stated limit 10")]
fn test_init_without_a_token_is_refused_while_only_nodes_outside_the_join_addresses_have_a_cluster() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, config| config.join_addresses.truncate(1));
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(SECOND);
    empty_node(&mut cluster, 0);
    assert!(cluster.execute_admin_request(0, AdminRequest::Init).is_err(), "stated limit 10");
}

#[test]
fn test_restarted_node_serves_although_its_join_addresses_are_silent() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    cluster.isolate_node(2);
    cluster.advance_time(3 * SECOND);
    restart_nodes(&mut cluster, 0..1, 2..3);
    table.put_items(&mut cluster, 0, 0..8, 1);
}

#[test]
fn test_spent_init_is_refused_while_only_nodes_outside_the_join_addresses_have_a_cluster() {
    let mut cluster = Cluster::start_waiting_nodes(3, 1, |_, config| config.join_addresses.truncate(1));
    let response = cluster.execute_admin_request(0, AdminRequest::InitStep { step: InitStep::Offer });
    let Ok(AdminResponse::InitOffer(offer)) = response else { panic!("response={response:?}") };
    let request = AdminRequest::InitStep { step: InitStep::Bootstrap { cluster_id: offer.cluster_id } };
    cluster.execute_admin_request(0, request.clone()).unwrap();
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(SECOND);
    empty_node(&mut cluster, 0);
    assert!(cluster.execute_admin_request(0, request).is_err());
}
