//! Nodes whose disks could be old copies.

use crate::harness::*;
use coppicedb_controller::{AdminError, AdminRequest, AdminResponse};
use coppicedb_node::{Node, NodeConfig};
use coppicedb_protocol::*;
use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use std::time::Duration;

const SECOND: Duration = Duration::from_secs(1);

fn read_item(cluster: &mut Cluster, table: &Table, gateway: usize) -> ClientResult {
    cluster.execute_request(gateway, ClientRequest::Read([table.build_key(0)].into(), 1))
}

pub fn reboot_node(cluster: &mut Cluster, index: usize) {
    cluster.crash_node(index);
    cluster.disks[index].lose_power();
    cluster.start_node(index);
}

#[test]
fn test_awaited_node_that_answers_without_its_replicas_can_be_removed() {
    let mut cluster = Cluster::start_waiting_nodes(3, 1, |_, _| {});
    let token = cluster.submit_admin_request(0, AdminRequest::Init);
    // The copy has the map, and lacks the replicas of the data groups.
    cluster.wait_until(|cluster| cluster.iterate_nodes().all(|(_, node)| node.get_map().cluster_id != 0));
    cluster.isolate_node(2);
    cluster.advance_time(Duration::from_millis(50));
    let backup = cluster.disks[2].create_image();
    cluster.heal_network();
    cluster.wait_for_admin_response(token).unwrap();
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    cluster.advance_time(3 * SECOND);
    let node_id = cluster.get_node(2).get_node_id();
    assert!(cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).is_err());

    cluster.crash_node(2);
    cluster.disks[2].restore_image(&backup);
    cluster.start_node(2);
    reboot_node(&mut cluster, 1);
    cluster.advance_time(10 * SECOND);
    let result = cluster.execute_admin_request(0, AdminRequest::Status);
    let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
    assert!(status.groups.iter().any(|group| group.waiting_for == [node_id]), "status={status:?}");
    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
    cluster.advance_time(5 * SECOND);
    table.assert_values(&mut cluster, 0, 0..8, 1);
}

/// Makes the map so large that it is stored at most every 4 s.
pub fn enlarge_map(cluster: &mut Cluster, table: &Table) {
    for index in 0..1_000 {
        let request = CatalogRequest::Create {
            name: format!("table{index}"),
            key_schema: table.0.key_schema.clone(),
            settings: Box::default(),
            created_unix_ms: 0,
            call: CallIdentity::new(cluster.allocate_id().into(), 1),
        };
        cluster.execute_request(0, ClientRequest::Catalog(request)).unwrap();
    }
    cluster.advance_time(10 * SECOND);
}

/// Changes the map, so that each node stores it now and not again for a while.
pub fn store_map(cluster: &mut Cluster) {
    let limits =
        AdminRequest::SetLimits { table: TABLE_NAME.into(), size_bytes: None, write_rate: Some(99), read_rate: None };
    cluster.execute_admin_request(0, limits).unwrap();
}

#[test]
fn test_leader_with_an_outdated_map_keeps_the_third_replica() {
    (0..4).for_each(restart_with_outdated_maps);
}

fn restart_with_outdated_maps(seed: u64) {
    let mut cluster = Cluster::bootstrap_cluster(2, seed, |_, _| {});
    let table = Table::create_table(&mut cluster);
    enlarge_map(&mut cluster, &table);
    store_map(&mut cluster);
    cluster.add_node();
    cluster.wait_for_replication();
    let group_ids = cluster.get_node(2).get_replica_host().list_groups();
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| cluster.start_node(index));
    // After this partition the groups elect their leaders at different times, some before the controller.
    cluster.isolate_node(0);
    cluster.advance_time(3 * SECOND);
    cluster.queued_frames.clear();
    cluster.heal_network();
    assert_eq!(cluster.get_node(0).get_map().nodes.len(), 2);
    for _ in 0..5_000 {
        cluster.advance_time(Duration::from_millis(1));
        for &group_id in &group_ids {
            let status = cluster.get_node(0).get_replica_host().get_status(group_id).unwrap();
            assert_eq!(status.voters.len(), 3, "group_id={group_id}, status={status:?}");
        }
    }
}

#[test]
fn test_awaited_node_that_no_stored_map_has_can_be_removed() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    enlarge_map(&mut cluster, &table);
    let old_node_id = cluster.get_node(2).get_node_id();
    cluster.crash_node(2);
    cluster.disks[2].restore_image(&Default::default());
    cluster.advance_time(10 * SECOND);
    store_map(&mut cluster);
    cluster.start_node(2);
    cluster.wait_for_replication();
    let node_id = cluster.get_node(2).get_node_id();
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| reboot_node(&mut cluster, index));
    cluster.advance_time(5 * SECOND);
    assert!(cluster.iterate_nodes().all(|(_, node)| !node.get_map().nodes.contains_key(&node_id)));
    assert!(read_item(&mut cluster, &table, 0).is_err());

    let result = cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id: NodeId(node_id.0 + 1) });
    assert!(matches!(result, Err(AdminError::NotFound(_))), "result={result:?}");
    (0..2).for_each(|index| _ = cluster.execute_admin_request(index, AdminRequest::RemoveNode { node_id }).unwrap());
    (0..2).for_each(|index| reboot_node(&mut cluster, index));
    cluster.advance_time(5 * SECOND);
    // The stored placements still name the id that the node had before it was emptied.
    let result = cluster.execute_admin_request(0, AdminRequest::Status);
    let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
    assert!(status.groups.iter().all(|group| group.waiting_for == [old_node_id]), "status={status:?}");
    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id: old_node_id }).unwrap();
    cluster.advance_time(5 * SECOND);
    table.assert_values(&mut cluster, 0, 0..8, 1);
    cluster.poll_until(|cluster| cluster.get_node(0).get_map().is_node_removed(node_id));
}

/// Returns a cluster with one item, whose node 2 is down.
fn create_cluster_with_down_node() -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(3, 2, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 1);
    cluster.crash_node(2);
    (cluster, table)
}

#[test]
fn test_group_serves_after_a_reboot_while_a_peer_is_down() {
    let (mut cluster, table) = create_cluster_with_down_node();
    for index in [1, 0] {
        cluster.advance_time(2 * SECOND);
        for begin_step in [Node::begin_shutdown, Node::issue_resume_tokens] {
            begin_step(cluster.get_node(index));
            cluster.poll_until(|cluster| cluster.get_node(index).is_shutdown_complete());
        }
        reboot_node(&mut cluster, index);
        table.assert_values(&mut cluster, 1 - index, 0..1, 1);
    }
}

const TOKEN_LIFETIME: Duration = Duration::from_secs(60);

/// Returns a cluster with one item, and the indexes of its replicas. The second has stopped cleanly and has left its token
/// with the first, and the third is down.
fn create_cluster_with_held_token(node_count: usize) -> (Cluster, Table, [usize; 3]) {
    let mut cluster =
        Cluster::bootstrap_cluster(node_count, 2, |_, config| config.replica.resume_token_lifetime = TOKEN_LIFETIME);
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 1);
    let has_replica = |(_, node): &(usize, &Node)| node.get_replica_host().has_replica(table.0.root_group_id);
    let indexes = Vec::from_iter(cluster.iterate_nodes().filter(has_replica).map(|(index, _)| index));
    cluster.crash_node(indexes[2]);
    cluster.advance_time(2 * SECOND);
    for begin_step in [Node::begin_shutdown, Node::issue_resume_tokens] {
        begin_step(cluster.get_node(indexes[1]));
        cluster.poll_until(|cluster| cluster.get_node(indexes[1]).is_shutdown_complete());
    }
    cluster.crash_node(indexes[1]);
    (cluster, table, indexes.try_into().unwrap())
}

/// Cuts off node 0, which has the tokens of node 1, and starts the others. Returns the disk of node 1 from its stop.
fn isolate_token_holder() -> (Cluster, Table, DiskImage) {
    let (mut cluster, table, _) = create_cluster_with_held_token(3);
    let image = cluster.disks[1].create_image();
    cluster.isolate_node(0);
    cluster.disks[1].lose_power();
    (1..3).for_each(|index| cluster.start_node(index));
    (cluster, table, image)
}

/// Also removes node 0.
fn remove_token_holder() -> (Cluster, Table, DiskImage) {
    let (mut cluster, table, image) = isolate_token_holder();
    let request = AdminRequest::RemoveNode { node_id: cluster.get_node(0).get_node_id() };
    (1..3)
        .for_each(|index| cluster.poll_until(|cluster| cluster.execute_admin_request(index, request.clone()).is_ok()));
    (cluster, table, image)
}

/// Acknowledges a write on nodes 1 and 2, and returns node 1 to `image` beside node 0 only. Both then have the input of a
/// reboot while node 2 is down. Returns whether they serve the value from before that write.
fn serves_old_value_after_restore(
    cluster: &mut Cluster,
    table: &Table,
    image: &DiskImage,
    is_holder_restarted: bool,
) -> bool {
    table.put_items(cluster, 1, 0..1, 2);
    (1..3).for_each(|index| cluster.crash_node(index));
    if is_holder_restarted {
        cluster.crash_node(0);
        cluster.start_node(0);
    }
    cluster.queued_frames.clear();
    cluster.heal_network();
    cluster.disks[1].restore_image(image);
    cluster.start_node(1);
    cluster.advance_time(10 * SECOND);
    read_item(cluster, table, 1) == Ok(ClientResponse::Items([Some(create_item(0, 1))].into()))
}

fn trust_disk(cluster: &mut Cluster, index: usize) {
    cluster.advance_time(3 * SECOND);
    let node_id = cluster.get_node(index).get_node_id();
    cluster.execute_admin_request(index, AdminRequest::TrustDisk { node_id }).unwrap();
}

#[test]
#[should_panic(expected = "stated limit 844")]
fn test_removed_node_vouches_for_no_old_disk() {
    for (is_holder_restarted, message) in [(true, "the control has failed"), (false, "stated limit 844")] {
        let (mut cluster, table, image) = remove_token_holder();
        cluster.advance_time(10 * SECOND);
        assert!(!serves_old_value_after_restore(&mut cluster, &table, &image, is_holder_restarted), "{message}");
    }
}

#[test]
fn test_removed_node_spends_no_expired_token() {
    let (mut cluster, table, image) = remove_token_holder();
    cluster.advance_time(TOKEN_LIFETIME);
    assert!(!serves_old_value_after_restore(&mut cluster, &table, &image, false));
}

#[test]
fn test_rejoin_does_not_wait_for_a_removed_token_holder() {
    let (mut cluster, table, _) = remove_token_holder();
    cluster.advance_time(5 * SECOND);
    assert!(read_item(&mut cluster, &table, 1) == Ok(ClientResponse::Items([Some(create_item(0, 1))].into())));
}

/// The holder's token is still valid unless `delay` exceeds its lifetime.
#[test]
#[should_panic(expected = "stated limit 844")]
fn test_cut_off_node_vouches_for_no_copy_of_a_trusted_disk() {
    for (delay, message) in [(TOKEN_LIFETIME, "the control has failed"), (3 * SECOND, "stated limit 844")] {
        let (mut cluster, table, image) = isolate_token_holder();
        trust_disk(&mut cluster, 1);
        cluster.advance_time(delay);
        assert!(!serves_old_value_after_restore(&mut cluster, &table, &image, false), "{message}");
    }
}

#[test]
fn test_token_outlasts_its_lifetime_only_if_its_holder_reaches_the_controller() {
    for (node_count, downtime, is_spent) in
        [(3, TOKEN_LIFETIME / 2, true), (3, 2 * TOKEN_LIFETIME, false), (9, 2 * TOKEN_LIFETIME, true)]
    {
        let (mut cluster, table, [holder_index, issuer_index, _]) = create_cluster_with_held_token(node_count);
        cluster.advance_time(downtime);
        reboot_node(&mut cluster, issuer_index);
        cluster.advance_time(5 * SECOND);
        let result = read_item(&mut cluster, &table, holder_index);
        assert_eq!(result.is_ok(), is_spent, "node_count={node_count}, downtime={downtime:?}");
        if !is_spent {
            trust_disk(&mut cluster, issuer_index);
        }
        table.assert_values(&mut cluster, holder_index, 0..1, 1);
    }
}

#[test]
fn test_lone_survivor_does_not_wait_for_a_removed_token_holder() {
    let (mut cluster, table, _) = remove_token_holder();
    let node_id = cluster.get_node(2).get_node_id();
    cluster.crash_node(2);
    cluster.execute_admin_request(1, AdminRequest::RemoveNode { node_id }).unwrap();
    cluster.advance_time(5 * SECOND);
    assert!(!cluster.get_node(1).get_replica_host().is_rejoining());
    assert!(read_item(&mut cluster, &table, 1).is_err());
}

#[test]
fn test_group_serves_after_a_power_loss_while_a_peer_is_down_once_the_disk_is_trusted() {
    let (mut cluster, table) = create_cluster_with_down_node();
    let request = AdminRequest::TrustDisk { node_id: cluster.get_node(1).get_node_id() };
    reboot_node(&mut cluster, 1);
    cluster.advance_time(60 * SECOND);
    assert!(read_item(&mut cluster, &table, 0).is_err());
    cluster.execute_admin_request(0, request).unwrap();
    table.assert_values(&mut cluster, 0, 0..1, 1);
    cluster.start_node(2);
    cluster.wait_for_replication();
    table.assert_values(&mut cluster, 2, 0..1, 1);
}

/// Nodes 0 and 1 have the same state as if node 1 had returned to a copy that lacks a write of nodes 1 and 2.
#[test]
#[should_panic(expected = "stated limit 17")]
fn test_group_serves_after_a_power_loss_while_a_peer_is_down_without_an_operator() {
    let (mut cluster, table) = create_cluster_with_down_node();
    table.assert_values(&mut cluster, 0, 0..1, 1);
    reboot_node(&mut cluster, 1);
    cluster.advance_time(60 * SECOND);
    let result = read_item(&mut cluster, &table, 0);
    assert!(result.is_ok(), "stated limit 17: result={result:?}");
}

/// Returns node 1 and its restart marker to a time before a write that only nodes 0 and 1 have, as the restore of a
/// virtual machine with its memory does. The nodes in `down_indexes` stop just before.
fn restore_machine_with_memory(down_indexes: &[usize]) -> (Cluster, Table) {
    let (mut cluster, table) = create_cluster_with_down_node();
    cluster.advance_time(SECOND);
    let snapshot = cluster.disks[1].copy_machine();
    table.put_items(&mut cluster, 0, 0..1, 2);
    down_indexes.iter().chain(&[1]).for_each(|&index| cluster.crash_node(index));
    cluster.disks[1] = snapshot;
    (1..3).for_each(|index| cluster.start_node(index));
    cluster.advance_time(10 * SECOND);
    (cluster, table)
}

#[test]
fn test_machine_that_is_restored_with_its_memory_is_repaired_by_a_running_leader() {
    let (mut cluster, table) = restore_machine_with_memory(&[]);
    table.assert_values(&mut cluster, 1, 0..1, 2);
    cluster.crash_node(0);
    cluster.advance_time(10 * SECOND);
    table.assert_values(&mut cluster, 1, 0..1, 2);
}

/// Nodes 1 and 2 have the same input as if node 1 had been paused and the write had never been sent.
#[test]
#[should_panic(expected = "stated limit 12")]
fn test_machine_that_is_restored_with_its_memory_serves_no_old_value_while_a_peer_is_down() {
    let (mut cluster, table) = restore_machine_with_memory(&[0]);
    let old_result = Ok(ClientResponse::Items([Some(create_item(0, 1))].into_iter().collect()));
    assert_ne!(read_item(&mut cluster, &table, 1), old_result, "stated limit 12");
}

#[test]
#[should_panic(expected = "stated limit 12")]
fn test_isolated_backup_of_a_node_that_had_no_join_addresses_serves_no_old_value() {
    let mut cluster = Cluster::bootstrap_cluster(1, 3, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 0);
    cluster.advance_time(SECOND);
    let old_result = read_item(&mut cluster, &table, 0);
    let backup = cluster.disks[0].create_image();
    cluster.crash_node(0);
    cluster.configs[0].join_addresses = (0..3).map(create_address).collect();
    cluster.start_node(0);
    (0..2).for_each(|_| cluster.add_node());
    cluster.wait_for_replication();
    table.put_items(&mut cluster, 1, 0..1, 1);

    cluster.crash_node(0);
    cluster.disks[0].restore_image(&backup);
    cluster.configs[0].join_addresses.clear();
    cluster.isolate_node(0);
    cluster.start_node(0);
    cluster.advance_time(10 * SECOND);
    assert_ne!(read_item(&mut cluster, &table, 0), old_result, "stated limit 12");
}

/// A copy from before the growth would serve the old value, because it sees the same as after a reboot.
#[test]
fn test_isolated_node_without_join_addresses_serves_no_old_value_from_an_empty_disk() {
    let mut cluster = Cluster::bootstrap_cluster(1, 3, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 0);
    cluster.advance_time(SECOND);
    cluster.crash_node(0);
    cluster.configs[0].join_addresses = (0..3).map(create_address).collect();
    cluster.start_node(0);
    (0..2).for_each(|_| cluster.add_node());
    cluster.wait_for_replication();
    table.put_items(&mut cluster, 1, 0..1, 1);

    cluster.crash_node(0);
    cluster.disks[0].restore_image(&Default::default());
    cluster.configs[0].join_addresses.clear();
    cluster.isolate_node(0);
    cluster.start_node(0);
    cluster.advance_time(10 * SECOND);
    assert!(read_item(&mut cluster, &table, 0).is_err());
    cluster.heal_network();
    cluster.wait_for_replication();
    table.assert_values(&mut cluster, 0, 0..1, 1);
}

#[test]
fn test_node_that_has_not_stored_its_first_map_enters_again_without_a_quorum() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 1);
    let lost_id = cluster.get_node(2).get_node_id();
    cluster.crash_node(2);
    cluster.disks[2].restore_image(&Default::default());
    cluster.isolate_node(2);
    cluster.start_node(2);
    cluster.advance_time(5 * SECOND);
    cluster.slow_disk = Some((2, 1_000 * SECOND));
    cluster.heal_network();
    cluster.advance_time(10 * SECOND);
    let node_id = cluster.get_node(2).get_node_id();
    assert!(cluster.get_node(0).get_map().groups[&GroupId::CONTROLLER].target_members.contains(&node_id));

    cluster.slow_disk = None;
    (0..3).for_each(|index| cluster.crash_node(index));
    (0..3).for_each(|index| reboot_node(&mut cluster, index));
    assert_eq!(cluster.get_node(2).get_map().cluster_id, 0);
    cluster.advance_time(5 * SECOND);
    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id: lost_id }).unwrap();
    cluster.wait_for_replication();
    table.assert_values(&mut cluster, 2, 0..8, 1);
}

#[test]
fn test_cluster_starts_after_a_power_loss_before_its_other_node_has_a_map() {
    let mut cluster = Cluster::start_waiting_nodes(2, 1, |_, _| {});
    cluster.advance_time(2 * SECOND);
    cluster.slow_disk = Some((1, 1_000 * SECOND));
    cluster.submit_admin_request(0, AdminRequest::Init);
    cluster.advance_time(3 * SECOND);
    cluster.slow_disk = None;
    (0..2).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| reboot_node(&mut cluster, index));
    assert_eq!(cluster.get_node(1).get_map().cluster_id, 0);
    cluster.wait_for_replication();
}

#[test]
fn test_removed_node_that_has_rebooted_learns_of_the_other_removal_and_restores_the_quorum() {
    let (mut cluster, table) = create_cluster_with_down_node();
    let node_ids = cluster.get_node(0).get_map().nodes.keys().copied().collect::<Vec<_>>();
    let own_id = cluster.get_node(0).get_node_id();
    cluster.crash_node(1);
    cluster.advance_time(10 * SECOND);
    for node_id in node_ids.into_iter().filter(|&node_id| node_id != own_id) {
        cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
    }
    reboot_node(&mut cluster, 1);
    cluster.advance_time(10 * SECOND);
    table.assert_values(&mut cluster, 0, 0..1, 1);
}

#[test]
fn test_node_that_was_down_at_a_removal_learns_of_it_without_a_controller() {
    let mut cluster = Cluster::bootstrap_cluster(3, 2, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1, 1);
    let node_id = cluster.get_node(2).get_node_id();
    (1..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(10 * SECOND);
    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
    reboot_node(&mut cluster, 1);
    cluster.advance_time(10 * SECOND);
    table.assert_values(&mut cluster, 0, 0..1, 1);
}

#[test]
fn test_removal_of_a_process_covers_the_shard_that_no_stored_map_has() {
    let mut cluster = Cluster::bootstrap_cluster(2, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    enlarge_map(&mut cluster, &table);
    cluster.add_node();
    cluster.wait_for_replication();
    cluster.advance_time(10 * SECOND);
    let node_id = cluster.get_node(2).get_node_id();
    store_map(&mut cluster);
    let peer_address = format_shard_address(&cluster.configs[2].peer_address, 1);
    let config = NodeConfig { peer_address, process_id: Some(node_id), shard_index: 1, ..cluster.configs[2].clone() };
    cluster.add_node_with_config(config);
    let shard_id = cluster.get_node(3).get_node_id();
    cluster.poll_until(|cluster| cluster.get_node(0).get_map().nodes.contains_key(&shard_id));
    (0..4).for_each(|index| cluster.crash_node(index));
    (0..2).for_each(|index| reboot_node(&mut cluster, index));
    cluster.advance_time(5 * SECOND);
    assert!(cluster.iterate_nodes().all(|(_, node)| !node.get_map().nodes.contains_key(&shard_id)));

    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
    cluster.poll_until(|cluster| cluster.get_node(0).get_map().is_node_removed(shard_id));
}

#[test]
fn test_removal_of_a_lost_first_shard_spares_a_shard_that_has_yet_to_report_its_new_process() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let node_id = cluster.get_node(2).get_node_id();
    let peer_address = format_shard_address(&cluster.configs[2].peer_address, 1);
    let config = NodeConfig { peer_address, process_id: Some(node_id), shard_index: 1, ..cluster.configs[2].clone() };
    cluster.add_node_with_config(config);
    let shard_id = cluster.get_node(3).get_node_id();
    cluster.advance_time(20 * SECOND);
    (2..4).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(6 * SECOND);
    reboot_node(&mut cluster, 1);
    cluster.disks[2] = MemoryDisk::new(cluster.allocate_id());
    cluster.start_node(2);
    cluster.configs[3].process_id = Some(cluster.get_node(2).get_node_id());
    cluster.start_node(3);
    cluster.advance_time(5 * SECOND);
    assert_eq!(cluster.get_node(0).get_map().nodes[&shard_id].state, NodeState::Down);

    cluster.execute_admin_request(0, AdminRequest::RemoveNode { node_id }).unwrap();
    cluster.advance_time(10 * SECOND);
    assert_eq!(cluster.get_node(0).get_map().nodes[&shard_id].state, NodeState::Up);
}

#[test]
fn test_removal_through_a_node_that_has_yet_to_register_is_not_lost() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let node_id = cluster.get_node(2).get_node_id();
    cluster.crash_node(2);
    cluster.advance_time(5 * SECOND);
    cluster.add_node();
    cluster.wait_until(|cluster| cluster.iterate_nodes().all(|(_, node)| node.get_map().cluster_id != 0));
    (0..2).for_each(|index| cluster.crash_node(index));
    let own_id = cluster.get_node(3).get_node_id();
    assert!(!cluster.get_node(3).get_map().nodes.contains_key(&own_id));
    cluster.execute_admin_request(3, AdminRequest::RemoveNode { node_id }).unwrap();
    (0..2).for_each(|index| cluster.start_node(index));
    cluster.poll_until(|cluster| cluster.get_node(0).get_map().is_node_removed(node_id));
}
