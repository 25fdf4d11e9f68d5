//! Groups that lose two of their replicas permanently. The simulator covers migrations and transactions.

use crate::harness::*;
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse, AdminResult};
use coppicedb_protocol::*;
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn recover_groups(cluster: &mut Cluster, gateway: usize, accepts_data_loss: bool) -> AdminResult {
    cluster.execute_admin_request(gateway, AdminRequest::RecoverGroups { group_ids: [].into(), accepts_data_loss })
}

#[track_caller]
fn assert_refused(result: AdminResult, expected_text: &str) {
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
