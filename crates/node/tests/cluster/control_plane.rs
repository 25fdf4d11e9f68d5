//! What nodes do without a controller, or with an outdated cluster map.

use crate::assert_committed;
use crate::harness::*;
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;

const NODE_COUNT: usize = 15;

fn list_member_indices(cluster: &Cluster, group_id: GroupId) -> Vec<usize> {
    let members = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().list_groups().contains(&group_id));
    members.map(|(index, _)| index).collect()
}

/// Moves each leaf of `table` that is in none of `group_ids` to one of them that has no other.
fn move_table(cluster: &mut Cluster, table: &str, group_ids: &[GroupId]) {
    loop {
        let leaves = cluster.list_leaves(0, table);
        let Some(leaf) = leaves.iter().find(|leaf| !group_ids.contains(&leaf.group_id)) else { return };
        let group_id = *group_ids.iter().find(|&&id| leaves.iter().all(|leaf| leaf.group_id != id)).unwrap();
        let request = AdminRequest::Migrate { table: table.into(), partition_id: leaf.id, destination: Some(group_id) };
        cluster.execute_admin_request(0, request).unwrap();
        cluster.poll_until(|cluster| cluster.list_leaves(0, table).iter().any(|leaf| leaf.group_id == group_id));
    }
}

/// Returns the groups of the ledger's leaves, once the ledger has had time to spread.
fn list_ledger_groups(cluster: &mut Cluster) -> BTreeSet<GroupId> {
    cluster.advance_time(Duration::from_secs(20));
    cluster.list_leaves(0, LEDGER_TABLE_NAME).iter().map(|leaf| leaf.group_id).collect()
}

#[test]
fn test_ledger_spreads_without_traffic_in_proportion_to_the_groups() {
    for node_count in [3, 2 * NODE_COUNT] {
        let mut cluster = Cluster::bootstrap_cluster(node_count, 30, |_, _| {});
        let ledger_group_count = list_ledger_groups(&mut cluster).len();
        let group_count = cluster.get_node(0).get_map().iterate_active_data_groups().count();
        assert_eq!(ledger_group_count, group_count.div_ceil(6).next_power_of_two(), "group_count={group_count}");
    }
}

#[test]
fn test_requests_splits_and_failover_continue_without_controller() {
    let mut cluster =
        Cluster::bootstrap_cluster(NODE_COUNT, 30, |_, config| config.settings.split_limits.write_rate = 50);
    let table = Table::create_table(&mut cluster);
    // A majority of five. Every data group has a replica on one of all five nodes.
    let controller_indices = list_member_indices(&cluster, GroupId::CONTROLLER)[..3].to_vec();
    let map = cluster.get_node(0).get_map().clone();
    let is_disjoint =
        |id: &GroupId| list_member_indices(&cluster, *id).iter().all(|index| !controller_indices.contains(index));
    let group_ids: Vec<_> = map.groups.keys().copied().filter(is_disjoint).collect();
    // Transactions then span two groups that have no replica on the controller's nodes.
    move_table(&mut cluster, TABLE_NAME, &group_ids[..1]);
    list_ledger_groups(&mut cluster);
    move_table(&mut cluster, LEDGER_TABLE_NAME, &group_ids[1..]);
    cluster.advance_time(Duration::from_secs(5));
    let leader = cluster.find_leader(group_ids[0]);
    let gateway = (0..NODE_COUNT).find(|index| *index != leader && !controller_indices.contains(index)).unwrap();

    controller_indices.iter().for_each(|&index| cluster.crash_node(index));
    // Longer than every timeout of the control plane.
    cluster.advance_time(Duration::from_secs(60));
    let map_version = cluster.get_node(gateway).get_map().version;
    for round in 0..2 {
        if round == 1 {
            cluster.crash_node(leader);
        }
        let value = 100 + round;
        let transaction =
            table.create_transaction(value.into(), (0..8).map(|id| table.create_write(id, value)).collect());
        assert_committed(&cluster.execute_request(gateway, transaction));
        table.assert_values(&mut cluster, gateway, 0..8, value);

        let leaf_count = table.list_leaves(&mut cluster, gateway).len();
        let item_count = 10 + 90 * round;
        for _ in 0..60 {
            table.put_items(&mut cluster, gateway, 0..item_count, round);
            cluster.advance_time(Duration::from_millis(50));
        }
        table.assert_values(&mut cluster, gateway, 0..item_count, round);
        assert!(table.list_leaves(&mut cluster, gateway).len() > leaf_count, "round={round}");
    }
    let catalog_request = ClientRequest::Catalog(CatalogRequest::Describe { name: TABLE_NAME.into() });
    assert!(cluster.execute_request(gateway, catalog_request).is_err());
    assert_eq!(cluster.get_node(gateway).get_map().version, map_version);
}

#[test]
fn test_delayed_table_deletion_is_not_applied_after_timeout() {
    let mut cluster = Cluster::bootstrap_cluster(3, 31, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 0);
    let gateway = (cluster.find_leader(GroupId::CONTROLLER) + 1) % 3;
    cluster.isolate_node(gateway);
    let deletion = CatalogRequest::Delete { name: TABLE_NAME.into(), call: CallIdentity::new(1, 1) };
    let result = cluster.execute_request(gateway, ClientRequest::Catalog(deletion));
    assert!(matches!(result, Err(ClientError::Unknown(_))), "result={result:?}");
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(1));
    table.assert_values(&mut cluster, gateway, 0..8, 0);
}

/// Bootstraps a cluster of one node, whose join addresses name the first `address_count` nodes, and writes 0 to eight
/// items.
fn bootstrap_one_node_cluster(seed: u64, address_count: usize) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(1, seed, |_, _| {});
    cluster.crash_node(0);
    cluster.configs[0].join_addresses = (0..address_count).map(create_address).collect();
    cluster.start_node(0);
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..8, 0);
    cluster.advance_time(Duration::from_secs(1));
    (cluster, table)
}

/// Returns a backup of the only node, after which two nodes have joined and every item has a newer version.
fn back_up_and_grow(cluster: &mut Cluster, table: &Table) -> coppicedb_storage::memory::DiskImage {
    let backup = cluster.disks[0].create_image();
    (0..2).for_each(|_| cluster.add_node());
    cluster.advance_time(Duration::from_secs(10));
    cluster.wait_for_replication();
    table.put_items(cluster, 1, 0..8, 1);
    backup
}

fn reboot_node(cluster: &mut Cluster, index: usize) {
    cluster.crash_node(index);
    cluster.disks[index].lose_power();
    cluster.start_node(index);
}

#[test]
fn test_backup_of_one_node_cluster_that_later_grew_serves_no_old_value() {
    for seed in 40..50 {
        let (mut cluster, table) = bootstrap_one_node_cluster(seed, 2);
        let backup = back_up_and_grow(&mut cluster, &table);

        cluster.crash_node(0);
        cluster.advance_time(Duration::from_secs(20 * (seed % 5)));
        cluster.disks[0].restore_image(&backup);
        cluster.start_node(0);
        if seed >= 45 {
            cluster.isolate_node(0);
            cluster.advance_time(Duration::from_secs(20));
            let result = cluster.execute_request(0, ClientRequest::Read([table.build_key(0)].into(), 1));
            assert!(matches!(result, Err(ClientError::Refused(_))), "seed={seed}, result={result:?}");
            let result = cluster.execute_admin_request(0, AdminRequest::Status);
            let Ok(AdminResponse::Status(status)) = result else { panic!("result={result:?}") };
            assert_eq!(status.awaited_addresses, ["1"]);
            cluster.heal_network();
        }
        table.assert_values(&mut cluster, 0, 0..8, 1);
        table.put_items(&mut cluster, 0, 0..8, 2);
        cluster.wait_for_replication();
        (0..3).for_each(|gateway| table.assert_values(&mut cluster, gateway, 0..8, 2));
    }
}

#[test]
fn test_initiator_restored_to_any_step_of_the_bootstrap_leads_no_second_controller() {
    for step_index in 0..8 {
        let mut cluster = Cluster::start_waiting_nodes(3, 60, |_, _| {});
        let token = cluster.submit_admin_request(0, AdminRequest::Init);
        cluster.wait_until(|cluster| cluster.iterate_nodes().any(|(_, node)| node.get_map().cluster_id != 0));
        cluster.advance_time(step_index * Duration::from_micros(200));
        let backup = cluster.disks[0].create_image();
        cluster.wait_for_admin_response(token).unwrap();
        let table = Table::create_table(&mut cluster);
        table.put_items(&mut cluster, 0, 0..8, 1);

        cluster.crash_node(0);
        cluster.isolate_node(0);
        cluster.disks[0].restore_image(&backup);
        cluster.start_node(0);
        cluster.advance_time(Duration::from_secs(5));
        assert!(!cluster.get_node(0).get_replica_host().is_leader(GroupId::CONTROLLER), "step_index={step_index}");
        cluster.heal_network();
        cluster.wait_for_replication();
        table.assert_values(&mut cluster, 0, 0..8, 1);
    }
}

#[test]
fn test_standalone_node_reboots_alone_and_admits_no_other_node() {
    let (mut cluster, table) = bootstrap_one_node_cluster(50, 1);
    reboot_node(&mut cluster, 0);
    table.assert_values(&mut cluster, 0, 0..8, 0);
    cluster.add_node();
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!(cluster.get_node(1).get_map().cluster_id, 0);
}

#[test]
fn test_rebooted_one_node_cluster_grows_once_its_join_addresses_answer() {
    let (mut cluster, table) = bootstrap_one_node_cluster(51, 3);
    reboot_node(&mut cluster, 0);
    (0..2).for_each(|_| cluster.add_node());
    cluster.wait_for_replication();
    (0..3).for_each(|gateway| table.assert_values(&mut cluster, gateway, 0..8, 0));
}

#[test]
fn test_check_replicas_succeeds_while_replicas_and_leaders_move() {
    for seed in 60..70 {
        let mut cluster = Cluster::bootstrap_cluster(4, seed, |_, _| {});
        let table = Table::create_table(&mut cluster);
        table.put_items(&mut cluster, 0, 0..8, 0);
        let node_id = cluster.get_node(3).get_node_id();
        match seed % 3 {
            0 => reboot_node(&mut cluster, 3),
            1 => cluster.add_node(),
            _ => drop(cluster.execute_admin_request(0, AdminRequest::DrainNode { node_id }).unwrap()),
        }
        for _ in 0..5 {
            cluster.advance_time(Duration::from_millis(seed - 60));
            let result = cluster.execute_admin_request(0, AdminRequest::CheckReplicas);
            let Ok(AdminResponse::ReplicaCheck(check)) = result else { panic!("result={result:?}") };
            assert!(check.is_consistent, "seed={seed}, incomplete_groups={:?}", check.incomplete_groups);
        }
    }
}

#[test]
fn test_check_replicas_succeeds_after_a_node_misses_a_query() {
    let mut cluster = Cluster::bootstrap_cluster(3, 70, |_, _| {});
    cluster.isolate_node(2);
    let token = cluster.submit_admin_request(0, AdminRequest::CheckReplicas);
    cluster.advance_time(Duration::from_millis(1_500));
    cluster.heal_network();
    let result = cluster.wait_for_admin_response(token);
    assert!(matches!(&result, Ok(AdminResponse::ReplicaCheck(check)) if check.is_consistent), "result={result:?}");
}

#[test]
fn test_query_takes_a_detour_although_the_unreachable_peer_sends_frames() {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 71, |_, _| {});
    // Neither node sends requests to the other, whose lost replies would reveal the failure.
    let mut nodes = cluster.iterate_nodes().map(|(index, node)| (index, node.get_replica_host().list_groups()));
    let (sender, sender_groups) = nodes.find(|(_, groups)| !groups.contains(&GroupId::CONTROLLER)).unwrap();
    let is_unrelated = |group_id: &GroupId| *group_id != GroupId::CONTROLLER && !sender_groups.contains(group_id);
    let (peer, _) = nodes.find(|(_, groups)| groups.iter().all(is_unrelated)).unwrap();
    drop(nodes);

    // The header of the peer's answer serves as a frame without messages.
    cluster.blocked_links.insert((peer, sender));
    let token = cluster.submit_admin_request(sender, AdminRequest::Status);
    cluster.wait_until(|cluster| !cluster.queued_frames.is_empty());
    let empty_frame = cluster.queued_frames[0].2[..coppicedb_network::HEADER_BYTES].to_vec();
    cluster.heal_network();
    cluster.wait_for_admin_response(token).unwrap();

    cluster.blocked_links.insert((sender, peer));
    let token = cluster.submit_admin_request(sender, AdminRequest::CheckReplicas);
    for _ in 0..250 {
        cluster.get_node(sender).handle_frame(&create_address(peer), &empty_frame);
        cluster.advance_time(Duration::from_millis(100));
    }
    let result = cluster.wait_for_admin_response(token);
    assert!(matches!(&result, Ok(AdminResponse::ReplicaCheck(check)) if check.is_consistent), "result={result:?}");
}

#[test]
fn test_retry_does_not_apply_again_to_a_table_that_was_created_again() {
    let mut cluster = Cluster::bootstrap_cluster(3, 80, |_, _| {});
    let send_try = |cluster: &mut Cluster, table: &Table, id: u32, try_number| {
        let call = CallIdentity::new(id.into(), try_number);
        cluster.execute_request(1, ClientRequest::Write(table.create_write(id, 7), call)).unwrap()
    };
    let old_table = Table::create_table(&mut cluster);
    old_table.split_and_migrate(&mut cluster, 0);
    let responses: Vec<_> = (0..8).map(|id| send_try(&mut cluster, &old_table, id, 1)).collect();
    let deletion = CatalogRequest::Delete { name: TABLE_NAME.into(), call: CallIdentity::new(1, 1) };
    cluster.execute_request(0, ClientRequest::Catalog(deletion)).unwrap();
    cluster.advance_time(Duration::from_secs(1));
    let table = Table::create_table(&mut cluster);
    (0..3).for_each(|index| reboot_node(&mut cluster, index));
    cluster.advance_time(Duration::from_secs(290));

    assert_eq!((0..8).map(|id| send_try(&mut cluster, &table, id, 2)).collect::<Vec<_>>(), responses);
    assert_eq!(table.read_items(&mut cluster, 0, 0..8), vec![None; 8]);
    // The first try of this call never arrived.
    send_try(&mut cluster, &table, 8, 2);
    table.assert_values(&mut cluster, 0, 8..9, 7);
    cluster.advance_time(coppicedb_protocol::RETRY_RECORD_LIFETIME + Duration::from_secs(1));
    assert!(cluster.get_node(1).get_map().deleted_tables.is_empty());
}

#[test]
fn test_other_try_does_not_apply_to_a_table_that_the_gateway_knows_by_a_hidden_name() {
    // A job renames its table twice, and can have created it before the deleted table was.
    let hidden_names = ["system:load:1:".to_owned(), format!("system:load:1{RESERVED_NAME_SEPARATOR}")];
    for (prefix, is_created_first) in hidden_names.iter().flat_map(|prefix| [(prefix, false), (prefix, true)]) {
        let mut cluster = Cluster::bootstrap_cluster(3, 82, |_, _| {});
        let submit_tries = |cluster: &mut Cluster, table: &Table, try_numbers: [_; 2]| {
            [0, 1].map(|id: u32| {
                let call = CallIdentity::new(id.into(), try_numbers[id as usize]);
                cluster.submit_request(1, ClientRequest::Write(table.create_write(id, 7), call))
            })
        };
        let rename_table = |cluster: &mut Cluster, table: &Table, name: String| {
            let (table_id, time_to_live_attribute) = (table.0.id, None);
            let tables =
                vec![TablePublication { table_id, name, is_deletion_protected: false, time_to_live_attribute }];
            let request = GroupRequest::Archive(Box::new(ArchiveRequest::Publish { tables, created_unix_ms: 1 }));
            let request = JobRequest::Call { group_id: Some(GroupId::CONTROLLER), request };
            cluster.execute_request(0, ClientRequest::Job(Box::new(request))).unwrap();
        };
        let create_hidden =
            |cluster: &mut Cluster| Table::create_dated_table(cluster, "system:load:1:", Duration::ZERO);
        let table = is_created_first.then(|| create_hidden(&mut cluster));
        let old_table = Table::create_table(&mut cluster);
        let responses =
            submit_tries(&mut cluster, &old_table, [1, 2]).map(|token| cluster.wait_for_response(token).unwrap());
        let deletion = CatalogRequest::Delete { name: TABLE_NAME.into(), call: CallIdentity::new(1, 1) };
        cluster.execute_request(0, ClientRequest::Catalog(deletion)).unwrap();
        let table = table.unwrap_or_else(|| create_hidden(&mut cluster));
        let hidden_name = format!("{prefix}{TABLE_NAME}");
        rename_table(&mut cluster, &table, hidden_name.clone());
        cluster.advance_time(Duration::from_secs(3));
        cluster.isolate_node(1);
        cluster.advance_time(Duration::from_secs(3));
        rename_table(&mut cluster, &table, TABLE_NAME.into());
        assert_eq!(cluster.get_node(1).get_map().tables[&table.0.id].name, hidden_name);

        let tokens = submit_tries(&mut cluster, &table, [2, 1]);
        cluster.advance_time(Duration::from_millis(10));
        cluster.heal_network();
        assert_eq!(tokens.map(|token| cluster.wait_for_response(token).unwrap()), responses);
        let items = table.read_items(&mut cluster, 0, 0..2);
        assert_eq!(items, vec![None; 2], "hidden_name={hidden_name} is_created_first={is_created_first}");
        table.put_items(&mut cluster, 1, 0..2, 8);
    }
}

#[test]
fn test_write_to_a_staging_table_does_not_wait_for_a_final_name() {
    let mut cluster = Cluster::bootstrap_cluster(3, 83, |_, _| {});
    let table = Table::create_dated_table(&mut cluster, "system:load:1:system:staging", Duration::ZERO);
    table.put_items(&mut cluster, 1, 0..2, 8);
}

#[test]
fn test_first_try_that_follows_its_retry_does_not_apply_to_a_table_that_was_created_again() {
    // More than two pages of one group's listing.
    const CALL_COUNT: u32 = 9_000;
    let mut cluster = Cluster::bootstrap_cluster(3, 81, |_, config| config.settings.split_limits.write_rate = u32::MAX);
    let send_tries = |cluster: &mut Cluster, table: &Table, try_number| {
        let mut responses = Vec::new();
        for first_id in (0..CALL_COUNT).step_by(100) {
            let submit_try = |id: u32| {
                let call = CallIdentity::new(id.into(), try_number);
                cluster.submit_request(1, ClientRequest::Write(table.create_write(id, 7), call))
            };
            let tokens: Vec<_> = (first_id..first_id + 100).rev().map(submit_try).collect();
            responses.extend(tokens.into_iter().map(|token| cluster.wait_for_response(token).unwrap()));
        }
        responses
    };
    let old_table = Table::create_table(&mut cluster);
    let responses = send_tries(&mut cluster, &old_table, 2);
    let deletion = CatalogRequest::Delete { name: TABLE_NAME.into(), call: CallIdentity::new(1, 1) };
    cluster.execute_request(0, ClientRequest::Catalog(deletion)).unwrap();
    (0..3).for_each(|index| reboot_node(&mut cluster, index));
    cluster.advance_time(Duration::from_secs(285));
    // The gateway does not know the new table when the first tries arrive.
    cluster.isolate_node(1);
    cluster.advance_time(Duration::from_secs(3));
    let table = Table::create_table(&mut cluster);
    cluster.heal_network();

    assert!(send_tries(&mut cluster, &table, 1) == responses);
    assert_eq!(table.read_items(&mut cluster, 0, 0..100), vec![None; 100]);
    let call = CallIdentity::new(CALL_COUNT.into(), 1);
    cluster.execute_request(1, ClientRequest::Write(table.create_write(0, 8), call)).unwrap();
    table.assert_values(&mut cluster, 0, 0..1, 8);
}

#[test]
fn test_backup_of_one_node_cluster_serves_no_old_value_without_its_join_addresses() {
    let (mut cluster, table) = bootstrap_one_node_cluster(52, 2);
    let backup = back_up_and_grow(&mut cluster, &table);

    cluster.crash_node(0);
    cluster.disks[0].restore_image(&backup);
    cluster.configs[0].join_addresses.clear();
    cluster.isolate_node(0);
    // The second start has a restart marker.
    for _ in 0..2 {
        cluster.crash_node(0);
        cluster.start_node(0);
        cluster.advance_time(Duration::from_secs(20));
        let result = cluster.execute_request(0, ClientRequest::Read([table.build_key(0)].into(), 1));
        assert!(matches!(result, Err(ClientError::Refused(_))), "result={result:?}");
    }
    cluster.heal_network();
    table.assert_values(&mut cluster, 0, 0..8, 1);
}

#[test]
fn test_restart_on_a_current_disk_forgets_dropped_join_addresses() {
    let (mut cluster, table) = bootstrap_one_node_cluster(53, 2);
    cluster.crash_node(0);
    cluster.configs[0].join_addresses.clear();
    cluster.start_node(0);
    cluster.advance_time(Duration::from_secs(1));
    reboot_node(&mut cluster, 0);
    table.assert_values(&mut cluster, 0, 0..8, 0);
}

#[test]
fn test_emptied_node_joins_soon_after_its_connections_stop_failing() {
    for failure_count in [100, 125, 150, 175] {
        let mut cluster = Cluster::bootstrap_cluster(3, 90, |_, _| {});
        cluster.crash_node(2);
        cluster.disks[2].restore_image(&Default::default());
        cluster.blocked_links.extend([(2, 0), (2, 1)]);
        cluster.start_node(2);
        for _ in 0..failure_count {
            cluster.advance_time(Duration::from_millis(40));
            for (_, receiver, _) in std::mem::take(&mut cluster.queued_frames) {
                cluster.get_node(2).handle_disconnect(&create_address(receiver));
            }
        }
        cluster.heal_network();
        cluster.advance_time(Duration::from_millis(1_200));
        assert_ne!(cluster.get_node(2).get_map().cluster_id, 0, "failure_count={failure_count}");
    }
}

#[test]
fn test_few_nodes_of_a_sparse_cluster_dial_the_controller_for_a_new_map() {
    const GRID_WIDTH: usize = 7;
    let node_count = GRID_WIDTH * GRID_WIDTH;
    let mut cluster = Cluster::start_waiting_nodes(node_count, 63, |_, config| config.batching.max_mesh_node_count = 0);
    // Otherwise `init` dials every node to raise its version, and this harness closes no idle connection.
    for index in 0..node_count {
        cluster.crash_node(index);
        cluster.latest_versions.insert(index, coppicedb_storage::OLDEST_FORMAT_VERSION);
        cluster.start_node(index);
    }
    cluster.run_init();
    let leader_index = cluster.find_leader(GroupId::CONTROLLER);
    cluster.used_links.clear();
    let table = Table::create_table(&mut cluster);
    for index in 0..node_count {
        cluster.submit_request(index, ClientRequest::Catalog(CatalogRequest::List { after: None, limit: 1 }));
    }
    cluster
        .wait_until(|cluster| cluster.iterate_nodes().all(|(_, node)| node.get_map().tables.contains_key(&table.0.id)));
    let sender_count = cluster.used_links.iter().filter(|&&(_, receiver)| receiver == leader_index).count();
    // Its row and its column, and as many nodes that share a group or gossip with it.
    assert!(sender_count <= 4 * GRID_WIDTH, "sender_count={sender_count}");
}

/// Crashes all nodes soon after `deletion_count` table deletions, and writes to another table without a controller.
fn assert_service_after_deletions_and_crash(deletion_count: usize) {
    let mut cluster = Cluster::bootstrap_cluster(7, 706, |_, _| {});
    let mut tables: Vec<_> = (0..300)
        .map(|index| Table::create_dated_table(&mut cluster, &format!("table-{index}"), Duration::ZERO))
        .collect();
    let controller_indexes = crate::known_issues::list_member_indexes(&mut cluster, GroupId::CONTROLLER);
    let lost_indexes = &controller_indexes[..2];
    let deleted_tables = tables.split_off(tables.len() - deletion_count);
    tables.retain(|table| {
        let member_indexes = crate::known_issues::list_member_indexes(&mut cluster, table.0.root_group_id);
        !member_indexes.iter().any(|index| lost_indexes.contains(index))
    });
    cluster.advance_time(Duration::from_secs(5));
    // This change starts the interval between two writes of the map.
    Table::create_dated_table(&mut cluster, "latest", Duration::ZERO);
    cluster.advance_time(Duration::from_millis(200));
    for (index, table) in deleted_tables.iter().enumerate() {
        if index > 0 {
            cluster.advance_time(Duration::from_millis(100));
        }
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        cluster.submit_request(0, ClientRequest::Catalog(CatalogRequest::Delete { name: table.0.name.clone(), call }));
    }
    cluster.advance_time(Duration::from_millis(500));

    (0..7).for_each(|index| cluster.crash_node(index));
    let started_indexes = Vec::from_iter((0..7).filter(|index| !lost_indexes.contains(index)));
    started_indexes.iter().for_each(|&index| cluster.start_node(index));
    cluster.advance_time(Duration::from_secs(5));
    tables[0].put_items(&mut cluster, started_indexes[0], 0..1, 0);
}

#[test]
fn test_group_serves_without_the_controller_after_a_crash_that_follows_a_table_deletion() {
    assert_service_after_deletions_and_crash(1);
}

#[test]
fn test_group_serves_without_the_controller_after_a_crash_that_follows_many_table_deletions() {
    [9, 14, 19].into_iter().for_each(assert_service_after_deletions_and_crash);
}
