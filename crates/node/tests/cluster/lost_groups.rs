//! Groups that lose two of their replicas permanently. The simulator covers migrations and transactions.

use crate::harness::*;
use crate::reboots::reboot_node;
use crate::rollbacks::{EXTRA_INDEX, create_cluster_with_gateway};
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse, AdminResult, GroupHealth};
use coppicedb_model::{Direction, KeyRange, Update, WriteKind};
use coppicedb_node::NodeConfig;
use coppicedb_protocol::*;
use coppicedb_storage::SpaceId;
use std::{cell::RefCell, time::Duration};

const SECOND: Duration = Duration::from_secs(1);

/// Names only `gateway` as remaining, so that the survey must find all other nodes by itself.
pub fn recover_groups(cluster: &mut Cluster, gateway: usize, accepts_data_loss: bool) -> AdminResult {
    cluster.execute_admin_request(gateway, build_recovery_request(accepts_data_loss, &[gateway]))
}

fn build_recovery_request(accepts_data_loss: bool, remaining_indexes: &[usize]) -> AdminRequest {
    let remaining_addresses = remaining_indexes.iter().copied().map(create_address).collect();
    AdminRequest::RecoverGroups { group_ids: [].into(), accepts_data_loss, remaining_addresses }
}

#[track_caller]
pub fn assert_refused(result: AdminResult, expected_text: &str) {
    assert!(matches!(&result, Err(AdminError::Refused(text)) if text.contains(expected_text)), "result={result:?}");
}

fn remove_node(cluster: &mut Cluster, gateway: usize, node_id: NodeId) {
    cluster.poll_until(|cluster| cluster.execute_admin_request(gateway, AdminRequest::RemoveNode { node_id }).is_ok());
}

#[test]
fn test_recovery_needs_removals_and_consent_and_old_members_destroy_their_replicas() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    assert_refused(recover_groups(&mut cluster, 0, true), "nothing to recover");
    let node_ids = [1, 2].map(|index| cluster.get_node(index).get_node_id());
    // The other two keep running, and have a leader for every group.
    cluster.isolate_node(0);
    cluster.advance_time(5 * SECOND);
    table.put_items(&mut cluster, 1, 0..8, 2);
    for node_id in node_ids {
        assert_refused(recover_groups(&mut cluster, 0, true), "remove-node");
        remove_node(&mut cluster, 0, node_id);
    }
    assert_refused(recover_groups(&mut cluster, 0, false), "--accept-data-loss");
    recover_groups(&mut cluster, 0, true).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 1);

    cluster.queued_frames.clear();
    cluster.heal_network();
    table.put_items(&mut cluster, 0, 0..8, 3);
    cluster
        .poll_until(|cluster| (1..3).all(|index| cluster.get_node(index).get_replica_host().list_groups().is_empty()));
    table.assert_values(&mut cluster, 0, 0..8, 3);
}

#[test]
fn test_recovered_controller_has_the_table_that_its_survivor_missed() {
    let mut cluster = Cluster::bootstrap_cluster(7, 1, |_, _| {});
    let node_ids = Vec::from_iter((0..7).map(|index| cluster.get_node(index).get_node_id()));
    let members = cluster.get_node(0).get_map().groups[&GroupId::CONTROLLER].members.clone();
    let mut indexes = Vec::from_iter((0..7).filter(|&index| members.contains(&node_ids[index])));
    let survivor = indexes.pop().unwrap();
    cluster.crash_node(survivor);
    cluster.advance_time(2 * SECOND);
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(2 * SECOND);
    indexes.iter().for_each(|&index| cluster.crash_node(index));
    cluster.start_node(survivor);
    indexes.iter().for_each(|&index| remove_node(&mut cluster, survivor, node_ids[index]));

    let result = recover_groups(&mut cluster, survivor, true);
    assert!(matches!(&result, Ok(AdminResponse::GroupRecovery(recovery)) if recovery.has_controller), "{result:?}");
    cluster.wait_for_replication();
    let request = ClientRequest::Catalog(CatalogRequest::Describe { name: TABLE_NAME.into() });
    let result = cluster.execute_request(survivor, request);
    assert!(matches!(result, Ok(ClientResponse::Catalog(CatalogResponse::Table(_)))), "result={result:?}");
    table.assert_values(&mut cluster, survivor, 0..8, 1);
}

#[test]
fn test_source_takes_back_a_range_whose_handoff_the_survivor_never_got() {
    let mut cluster = Cluster::bootstrap_cluster(7, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    let node_ids = Vec::from_iter((0..7).map(|index| cluster.get_node(index).get_node_id()));
    let (map, leaf) = (cluster.get_node(0).get_map().clone(), table.list_leaves(&mut cluster, 0).remove(0));
    let source = cluster.find_leader(leaf.group_id);
    let is_distant = |group: &&GroupRecord| {
        let shared_ids = group.members.iter().filter(|id| map.groups[&leaf.group_id].members.contains(id));
        shared_ids.count() <= 1 && !group.members.contains(&node_ids[source])
    };
    let destination = map.iterate_active_data_groups().find(is_distant).unwrap();
    let mut indexes = Vec::from_iter((0..7).filter(|&index| destination.members.contains(&node_ids[index])));
    let survivor = indexes.pop().unwrap();
    cluster.crash_node(survivor);
    cluster.advance_time(2 * SECOND);

    let request =
        AdminRequest::Migrate { table: TABLE_NAME.into(), partition_id: leaf.id, destination: Some(destination.id) };
    cluster.submit_admin_request(source, request);
    cluster.wait_until(|cluster| {
        let mut leaders = cluster.iterate_nodes().flat_map(|(_, node)| node.iterate_partition_leaders());
        leaders.all(|(.., leader)| !leader.list_owned_ranges().contains(&table.0.id.get_range()))
    });
    indexes.iter().for_each(|&index| cluster.crash_node(index));
    cluster.start_node(survivor);
    indexes.iter().for_each(|&index| remove_node(&mut cluster, source, node_ids[index]));
    recover_groups(&mut cluster, source, true).unwrap();
    table.assert_values(&mut cluster, survivor, 0..8, 1);
    table.put_items(&mut cluster, survivor, 0..8, 2);
}

#[test]
fn test_recovery_keeps_the_uncommitted_writes_of_its_survivor() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let group_id = table.0.root_group_id;
    let survivor = cluster.find_leader(group_id);
    table.put_items(&mut cluster, survivor, 0..1, 1);
    let lost_indexes = [1, 2].map(|offset| (survivor + offset) % 3);
    let node_ids = lost_indexes.map(|index| cluster.get_node(index).get_node_id());
    cluster.isolate_node(survivor);
    table.submit_put(&mut cluster, survivor, 0, 2);
    cluster.advance_time(5 * SECOND);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, survivor, node_id));

    recover_groups(&mut cluster, survivor, true).unwrap();
    table.assert_values(&mut cluster, survivor, 0..1, 2);
}

fn crash_nodes<const N: usize>(cluster: &mut Cluster, indexes: [usize; N]) -> [NodeId; N] {
    let node_ids = indexes.map(|index| cluster.get_node(index).get_node_id());
    indexes.into_iter().for_each(|index| cluster.crash_node(index));
    node_ids
}

/// Returns a cluster in which nodes 0 to 2 are down, and the ids of the lost nodes 1 and 2. Node 0 has the value 1 in its
/// items. It has never heard of node 3, which has replaced it, and has the value 2.
fn lose_peers_of_replacement() -> (Cluster, Table, [NodeId; 2]) {
    let (mut cluster, table, _) = replace_first_node();
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    (cluster, table, node_ids)
}

/// Returns a cluster of three nodes whose items have the value 1, and the id of node 0, which is down.
fn crash_first_node() -> (Cluster, Table, NodeId) {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(3 * SECOND);
    let [node_id] = crash_nodes(&mut cluster, [0]);
    (cluster, table, node_id)
}

/// Returns the cluster of [`lose_peers_of_replacement`] before the loss, and the id of node 0.
fn replace_first_node() -> (Cluster, Table, NodeId) {
    let (mut cluster, table, replaced_id) = crash_first_node();
    cluster.add_node_with_config(NodeConfig {
        join_addresses: [1, 2].map(create_address).into(),
        ..NodeConfig::new(create_address(3))
    });
    cluster.advance_time(60 * SECOND);
    cluster.wait_for_replication();
    table.put_items(&mut cluster, 3, 0..8, 2);
    cluster.advance_time(3 * SECOND);
    (cluster, table, replaced_id)
}

#[test]
fn test_recovery_through_a_removed_node_starts_from_its_replacement() {
    for is_rebooted in [false, true] {
        let (mut cluster, table, replaced_id) = replace_first_node();
        remove_node(&mut cluster, 3, replaced_id);
        cluster.advance_time(3 * SECOND);
        let node_ids = crash_nodes(&mut cluster, [1, 2]);
        if is_rebooted {
            reboot_node(&mut cluster, 0)
        } else {
            cluster.start_node(0)
        }
        node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
        let result = recover_groups(&mut cluster, 0, true);
        if matches!(result, Err(AdminError::Refused(_))) {
            node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 3, node_id));
            recover_groups(&mut cluster, 3, true).unwrap();
        }
        assert!(cluster.get_node(0).get_map().is_node_removed(replaced_id), "result={result:?}");
        table.assert_values(&mut cluster, 3, 0..8, 2);
    }
}

#[test]
fn test_recovery_through_either_node_starts_from_the_replacement_and_not_from_the_replaced_node() {
    for (gateway, is_rebooted) in [(0, true), (0, false), (3, true), (3, false)] {
        let (mut cluster, table, node_ids) = lose_peers_of_replacement();
        if is_rebooted {
            reboot_node(&mut cluster, 0)
        } else {
            cluster.start_node(0)
        }
        node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, gateway, node_id));
        let result = recover_groups(&mut cluster, gateway, true);
        assert!(result.is_ok(), "gateway={gateway}, is_rebooted={is_rebooted}, result={result:?}");
        table.assert_values(&mut cluster, gateway, 0..8, 2);
        cluster.add_node_with_config(NodeConfig {
            join_addresses: vec![create_address(3)],
            ..NodeConfig::new(create_address(4))
        });
        cluster.advance_time(20 * SECOND);
        cluster.wait_for_replication();
        table.assert_values(&mut cluster, 0, 0..8, 2);
    }
}

#[test]
fn test_replaced_node_that_has_finished_its_rejoin_takes_the_map_of_its_replacement() {
    let (mut cluster, table, node_ids) = lose_peers_of_replacement();
    cluster.crash_node(3);
    reboot_node(&mut cluster, 0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    cluster.poll_until(|cluster| !cluster.get_node(0).get_replica_host().is_rejoining());
    cluster.start_node(3);
    cluster.advance_time(2 * SECOND);
    recover_groups(&mut cluster, 0, true).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 2);
}

#[test]
fn test_recovery_is_refused_while_an_unknown_node_makes_contact() {
    let (mut cluster, _, node_ids) = lose_peers_of_replacement();
    // Node 0 gets no map from node 3.
    cluster.blocked_links.insert((0, 3));
    reboot_node(&mut cluster, 0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    assert_refused(recover_groups(&mut cluster, 0, true), "the node at 3");
}

#[test]
fn test_recovery_through_a_node_that_is_cut_off_from_its_replacement_is_refused() {
    for is_rebooted in [false, true] {
        let (mut cluster, table, node_ids) = lose_peers_of_replacement();
        cluster.blocked_links.extend([(0, 3), (3, 0)]);
        if is_rebooted {
            reboot_node(&mut cluster, 0)
        } else {
            cluster.start_node(0)
        }
        node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
        assert_refused(cluster.execute_admin_request(0, build_recovery_request(true, &[])), "add --remaining-nodes");
        let request = build_recovery_request(true, &[0, 3]);
        assert_refused(cluster.execute_admin_request(0, request.clone()), "--remaining-nodes has 3");

        cluster.heal_network();
        cluster.execute_admin_request(0, request).unwrap();
        table.assert_values(&mut cluster, 0, 0..8, 2);
    }
}

/// Node 0 has the disk, the command and the messages of a cluster that node 3 has never joined.
#[test]
#[should_panic(expected = "stated limit 604")]
fn test_recovery_is_refused_although_the_operator_omits_a_replacement_that_is_cut_off() {
    let (mut cluster, _, node_ids) = lose_peers_of_replacement();
    cluster.blocked_links.extend([(0, 3), (3, 0)]);
    cluster.start_node(0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    assert!(cluster.execute_admin_request(0, build_recovery_request(true, &[0])).is_err(), "stated limit 604");
}

/// Node 0 has the disk and the input that it has in the previous test, but its replicas are the only ones.
#[test]
fn test_recovery_from_a_node_that_was_down_and_was_not_replaced_is_accepted() {
    let (mut cluster, table, _) = crash_first_node();
    cluster.advance_time(60 * SECOND);
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    cluster.start_node(0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    cluster.execute_admin_request(0, build_recovery_request(true, &[0])).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 1);
}

/// Node 3 is drained in the map of node 0, and takes the replicas of that node while it is down.
#[test]
fn test_recovery_of_the_controller_waits_for_a_silent_node_that_had_no_replica_in_the_map() {
    let mut cluster = Cluster::bootstrap_cluster(4, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let node_id = cluster.get_node(3).get_node_id();
    cluster.execute_admin_request(0, AdminRequest::DrainNode { node_id }).unwrap();
    cluster.poll_until(|cluster| cluster.get_node(3).get_replica_host().list_groups().is_empty());
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(3 * SECOND);
    cluster.crash_node(0);
    cluster.poll_until(|cluster| cluster.execute_admin_request(3, AdminRequest::CancelDrain { node_id }).is_ok());
    cluster.advance_time(60 * SECOND);
    table.put_items(&mut cluster, 3, 0..8, 2);
    cluster.advance_time(3 * SECOND);
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    cluster.crash_node(3);
    cluster.start_node(0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    assert_refused(recover_groups(&mut cluster, 0, true), "at 3 does not answer");

    cluster.start_node(3);
    recover_groups(&mut cluster, 0, true).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 2);
}

/// Like [`lose_peers_of_replacement`], but nodes 3 and 4 are a majority of the controller, and neither is one of the two
/// predecessors of node 0 in the order of the ids.
fn lose_peers_beside_live_controller() -> (Cluster, Table, [NodeId; 2]) {
    let create_cluster = |seed| {
        let mut cluster = Cluster::bootstrap_cluster(3, seed, |_, _| {});
        let table = Table::create_table(&mut cluster);
        table.put_items(&mut cluster, 0, 0..8, 1);
        cluster.advance_time(3 * SECOND);
        let [replaced_id] = crash_nodes(&mut cluster, [0]);
        for index in [3, 4] {
            let join_addresses = [1, 2].map(create_address).into();
            cluster.add_node_with_config(NodeConfig { join_addresses, ..NodeConfig::new(create_address(index)) });
        }
        let mut indexes = [1, 2, 3, 4];
        indexes.sort_by_key(|&index| replaced_id.0.wrapping_sub(cluster.get_node(index).get_node_id().0));
        (indexes[0].max(indexes[1]) == 2).then_some((cluster, table))
    };
    let (mut cluster, table) = (1..).find_map(create_cluster).unwrap();
    cluster.advance_time(60 * SECOND);
    let node_id = cluster.get_node(1).get_node_id();
    cluster.execute_admin_request(3, AdminRequest::DrainNode { node_id }).unwrap();
    cluster.poll_until(|cluster| cluster.get_node(1).get_replica_host().list_groups().is_empty());
    cluster.execute_admin_request(3, AdminRequest::CancelDrain { node_id }).unwrap();
    cluster.advance_time(60 * SECOND);
    table.put_items(&mut cluster, 3, 0..8, 2);
    cluster.advance_time(3 * SECOND);
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    cluster.advance_time(6 * SECOND);
    cluster.find_leader(GroupId::CONTROLLER);
    (cluster, table, node_ids)
}

#[test]
fn test_replaced_node_learns_of_a_controller_that_has_its_quorum_before_a_recovery() {
    let (mut cluster, table, node_ids) = lose_peers_beside_live_controller();
    reboot_node(&mut cluster, 0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    let result = cluster.execute_admin_request(0, build_recovery_request(true, &[]));
    assert!(matches!(&result, Ok(AdminResponse::GroupRecovery(recovery)) if !recovery.has_controller), "{result:?}");
    cluster.wait_for_replication();
    table.assert_values(&mut cluster, 0, 0..8, 2);
}

#[test]
fn test_status_counts_no_leader_that_was_recovered_in_another_history() {
    let (mut cluster, _, node_ids) = lose_peers_beside_live_controller();
    let list_unavailable_groups = |cluster: &mut Cluster| match cluster.execute_admin_request(3, AdminRequest::Status) {
        Ok(AdminResponse::Status(status)) => {
            let groups = status.groups.into_iter().filter(|group| group.health == GroupHealth::Unavailable);
            Vec::from_iter(groups.map(|group| group.id))
        }
        result => panic!("result={result:?}"),
    };
    let expected_group_ids = list_unavailable_groups(&mut cluster);
    assert!(!expected_group_ids.is_empty());
    cluster.blocked_links.extend([(0, 3), (3, 0), (0, 4), (4, 0)]);
    reboot_node(&mut cluster, 0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    recover_groups(&mut cluster, 0, true).unwrap();
    cluster.queued_frames.clear();
    cluster.heal_network();
    cluster.advance_time(5 * SECOND);
    assert_eq!(list_unavailable_groups(&mut cluster), expected_group_ids);
}

/// Returns a cluster whose node 0 has been recovered from the loss of the other two.
fn recover_last_node() -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(SECOND);
    crash_nodes(&mut cluster, [1, 2]).into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    recover_groups(&mut cluster, 0, true).unwrap();
    cluster.advance_time(5 * SECOND);
    (cluster, table)
}

fn add_nodes_and_wait_for_replication(cluster: &mut Cluster) {
    for index in [3, 4] {
        let join_addresses = [0, 3, 4].map(create_address).into();
        cluster.add_node_with_config(NodeConfig { join_addresses, ..NodeConfig::new(create_address(index)) });
    }
    cluster.wait_for_replication();
}

#[test]
fn test_last_node_admits_nodes_at_new_addresses_after_its_recovery() {
    let (mut cluster, table) = recover_last_node();
    add_nodes_and_wait_for_replication(&mut cluster);
    table.assert_values(&mut cluster, 4, 0..8, 1);
}

#[test]
fn test_last_node_waits_for_no_removed_node_when_it_reboots_after_its_recovery() {
    let (mut cluster, table) = recover_last_node();
    reboot_node(&mut cluster, 0);
    table.assert_values(&mut cluster, 0, 0..8, 1);
    add_nodes_and_wait_for_replication(&mut cluster);
}

#[test]
fn test_last_node_can_be_recovered_after_a_reboot_that_follows_the_removals() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(SECOND);
    crash_nodes(&mut cluster, [1, 2]).into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    reboot_node(&mut cluster, 0);
    recover_groups(&mut cluster, 0, true).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 1);
}

#[test]
fn test_last_node_can_be_recovered_after_its_disk_has_moved_to_a_new_address() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(SECOND);
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    cluster.crash_node(0);
    cluster.add_node();
    cluster.crash_node(3);
    cluster.disks.swap(0, 3);
    cluster.start_node(3);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 3, node_id));
    recover_groups(&mut cluster, 3, true).unwrap();
    table.assert_values(&mut cluster, 3, 0..8, 1);
}

#[test]
fn test_trusted_disk_ends_the_wait_for_a_join_address_that_is_no_node_of_the_map() {
    let (mut cluster, table) = recover_last_node();
    cluster.configs[0].join_addresses.push(create_address(9));
    reboot_node(&mut cluster, 0);
    cluster.advance_time(10 * SECOND);
    assert!(cluster.get_node(0).get_replica_host().is_rejoining());
    let node_id = cluster.get_node(0).get_node_id();
    cluster.execute_admin_request(0, AdminRequest::TrustDisk { node_id }).unwrap();
    table.assert_values(&mut cluster, 0, 0..8, 1);
}

#[test]
fn test_recovery_has_a_higher_term_than_lost_members_that_trusted_a_disk() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let get_term = |cluster: &mut Cluster, index| {
        cluster.get_node(index).get_replica_host().get_status(table.0.root_group_id).unwrap().term
    };
    cluster.advance_time(SECOND);
    cluster.crash_node(0);
    reboot_node(&mut cluster, 1);
    cluster.advance_time(3 * SECOND);
    let node_id = cluster.get_node(1).get_node_id();
    cluster.execute_admin_request(1, AdminRequest::TrustDisk { node_id }).unwrap();
    for index in [1, 2, 1, 2] {
        cluster.crash_node(index);
        cluster.start_node(index);
        cluster.advance_time(3 * SECOND);
    }
    let lost_term = get_term(&mut cluster, 1);
    let node_ids = crash_nodes(&mut cluster, [1, 2]);
    cluster.start_node(0);
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    recover_groups(&mut cluster, 0, true).unwrap();
    assert!(get_term(&mut cluster, 0) > lost_term, "lost_term={lost_term}");
}

#[test]
fn test_recovered_controller_has_the_table_that_only_a_gateway_knows() {
    for is_rebooted in [false, true] {
        let (mut cluster, _) = create_cluster_with_gateway(3);
        cluster.advance_time(3 * SECOND);
        cluster.crash_node(2);
        Table::create_dated_table(&mut cluster, "later", Duration::ZERO);
        cluster.advance_time(6 * SECOND);
        let node_ids = crash_nodes(&mut cluster, [0, 1]);
        if is_rebooted {
            reboot_node(&mut cluster, 2)
        } else {
            cluster.start_node(2)
        }
        node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 2, node_id));
        recover_groups(&mut cluster, 2, true).unwrap();
        let request = ClientRequest::Catalog(CatalogRequest::Describe { name: "later".into() });
        let result = cluster.execute_request(EXTRA_INDEX, request);
        assert!(matches!(result, Ok(ClientResponse::Catalog(CatalogResponse::Table(_)))), "result={result:?}");
    }
}

/// Restarts the node without one of the keys for which `is_damaged` holds, and reads those as its scrubber would.
fn damage_key(cluster: &mut Cluster, index: usize, is_damaged: impl Fn(&[u8]) -> bool) {
    let keys = RefCell::new(Vec::new());
    cluster.crash_node(index);
    assert!(cluster.disks[index].damage_engine_range(1, |space, key| {
        keys.borrow_mut().extend(is_damaged(key).then(|| (space, key.to_vec())));
        is_damaged(key)
    }));
    cluster.start_node(index);
    for (space, key) in keys.into_inner() {
        let storage = cluster.get_node(index).get_replica_host().get_storage();
        let snapshot = storage.create_snapshot(SpaceId::ALL);
        _ = snapshot.scan(space, &KeyRange::from_key(&key), Direction::Forward, &mut |_, _| true);
    }
    cluster.poll_until(|cluster| !cluster.get_node(index).get_replica_host().is_intact());
}

/// Returns a cluster of `node_count` nodes, of which all but node 0 are removed. That one has lost a key
/// for which `is_damaged` holds. The items have the value 1.
fn damage_last_node(node_count: usize, is_damaged: impl Fn(&Table, &[u8]) -> bool) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(node_count, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let checkpoint_count = cluster.get_node(0).get_metrics().storage.checkpoint_count;
    table.put_items(&mut cluster, 0, 0..8, 1);
    while cluster.get_node(0).get_metrics().storage.checkpoint_count < checkpoint_count + 2 {
        table.put_items(&mut cluster, 0, 8..40, 1);
    }
    cluster.advance_time(SECOND);
    let node_ids = Vec::from_iter((1..node_count).map(|index| crash_nodes(&mut cluster, [index])[0]));
    damage_key(&mut cluster, 0, |key| is_damaged(&table, key));
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, 0, node_id));
    (cluster, table)
}

#[test]
fn test_damaged_item_of_a_survivor_is_reported_and_costs_no_other_item() {
    for node_count in [3, 1] {
        let (mut cluster, table) = damage_last_node(node_count, |table, key| *key == *table.build_key(3));
        assert_refused(recover_groups(&mut cluster, 0, false), "without its damaged items");
        let result = recover_groups(&mut cluster, 0, true);
        let Ok(AdminResponse::GroupRecovery(recovery)) = result else { panic!("result={result:?}") };
        let ranges = recovery.groups.iter().flat_map(|group| &group.emptied_ranges);
        assert_eq!(Vec::from_iter(ranges.map(|range| range.hash_key.as_deref())), [Some("3")]);
        let expected_items = Vec::from_iter((0..8).map(|id| (id != 3).then(|| create_item(id, 1))));
        assert_eq!(table.read_items(&mut cluster, 0, 0..8), expected_items);

        table.put_items(&mut cluster, 0, 3..4, 1);
        reboot_node(&mut cluster, 0);
        table.assert_values(&mut cluster, 0, 0..8, 1);
        if node_count == 3 {
            add_nodes_and_wait_for_replication(&mut cluster);
            table.assert_values(&mut cluster, 4, 0..8, 1);
        }
    }
}

#[test]
fn test_recovery_drops_the_prepared_update_of_a_damaged_item() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let build_update =
        |text| WriteKind::Update(Update::parse(text, r#"{"id":{"N":"3"}}"#, r#"{":one":{"N":"1"}}"#).unwrap());
    let mut write = table.create_write(3, 0);
    write.action.kind = build_update("SET n = :one");
    cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(1, 1))).unwrap();
    let checkpoint_count = cluster.get_node(0).get_metrics().storage.checkpoint_count;
    while (0..3).any(|index| cluster.get_node(index).get_metrics().storage.checkpoint_count < checkpoint_count + 2) {
        table.put_items(&mut cluster, 0, 8..40, 1);
    }
    let survivor = cluster.find_leader(table.0.root_group_id);
    let mut write = table.create_write(3, 0);
    write.action.kind = build_update("SET n = n + :one");
    let token = cluster.submit_request(survivor, table.create_transaction(2, vec![write, table.create_write(4, 2)]));
    let result = cluster.wait_for_response(token);
    assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))), "result={result:?}");
    let node_ids = crash_nodes(&mut cluster, [1, 2].map(|offset| (survivor + offset) % 3));
    damage_key(&mut cluster, survivor, |key| *key == *table.build_key(3));
    node_ids.into_iter().for_each(|node_id| remove_node(&mut cluster, survivor, node_id));
    let result = recover_groups(&mut cluster, survivor, true);
    let Ok(AdminResponse::GroupRecovery(recovery)) = result else { panic!("result={result:?}") };
    let mut keys = recovery.groups.iter().flat_map(|group| group.transactions.iter().flatten());
    assert!(keys.any(|key| key.hash_key == "3"), "recovery={recovery:?}");
    cluster.advance_time(10 * SECOND);
    assert_eq!(table.read_items(&mut cluster, survivor, 3..4), [None]);
    table.put_items(&mut cluster, survivor, 3..5, 3);
}

#[test]
#[should_panic(expected = "known issue 24")]
fn test_damaged_leaf_record_of_a_survivor_blocks_no_other_group() {
    const LEAF_RECORD_KIND: u8 = 1;
    let (mut cluster, _) = damage_last_node(3, |_, key| key.first() == Some(&LEAF_RECORD_KIND));
    let result = recover_groups(&mut cluster, 0, true);
    assert!(!matches!(&result, Err(AdminError::Refused(text)) if text.contains("is damaged")), "known issue 24");
    result.unwrap();
}

#[test]
fn test_group_is_recovered_again_if_its_last_replica_finds_damage_later() {
    let (mut cluster, table) = recover_last_node();
    let checkpoint_count = cluster.get_node(0).get_metrics().storage.checkpoint_count;
    while cluster.get_node(0).get_metrics().storage.checkpoint_count < checkpoint_count + 2 {
        table.put_items(&mut cluster, 0, 8..40, 1);
    }
    damage_key(&mut cluster, 0, |key| *key == *table.build_key(0));
    recover_groups(&mut cluster, 0, true).unwrap();
    add_nodes_and_wait_for_replication(&mut cluster);
    table.assert_values(&mut cluster, 4, 1..8, 1);
}
