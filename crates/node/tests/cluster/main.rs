//! Tests of whole nodes in one process.

mod abandoned_tries;
mod admin_tables;
mod backfills;
mod bandwidth;
mod bulk;
mod calls;
mod canceled_tokens;
mod control_plane;
mod degraded_nodes;
mod deliveries;
mod detours;
mod early_inputs;
mod expiry;
mod full_disks;
mod harness;
mod healed_partitions;
mod health;
mod heat;
mod histories;
mod hot_items;
mod incomplete_rollbacks;
mod index_changes;
mod known_issues;
mod loaded_intents;
mod lost_groups;
mod lost_items;
mod lost_ledger;
mod memory;
mod moved_survivors;
mod other_clusters;
mod reboots;
mod rollbacks;
mod salvage;
mod salvage_reports;
mod saturated_leader;
mod upgrades;

use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_model::{Condition, Direction, Item, WriteKind};
use coppicedb_network::Header;
use coppicedb_node::NodeError;
use coppicedb_protocol::*;
use harness::*;
use std::time::Duration;

const ITEM_COUNT: u32 = 40;

/// Returns three nodes and a table with items of value 0 in two groups.
fn create_cluster(seed: u64) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(3, seed, |_, _| {});
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 1, 0..ITEM_COUNT, 0);
    table.split_and_migrate(&mut cluster, 0);
    (cluster, table)
}

fn create_update_of_all_items(table: &Table, token: u64, value: u32) -> ClientRequest {
    table.create_transaction(token, (0..ITEM_COUNT).map(|id| table.create_write(id, value)).collect())
}

#[track_caller]
fn assert_committed(result: &ClientResult) {
    assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Committed(_)))), "result={result:?}");
}

#[test]
fn test_items_are_served_through_every_node_after_split_and_migration() {
    let (mut cluster, table) = create_cluster(1);
    for gateway in 0..3 {
        table.put_items(&mut cluster, gateway, 0..ITEM_COUNT, gateway as u32);
        table.assert_values(&mut cluster, (gateway + 1) % 3, 0..ITEM_COUNT, gateway as u32);
        table.assert_values(&mut cluster, (gateway + 2) % 3, 0..1, gateway as u32);
    }
    let mut expected_ids: Vec<u32> = (0..ITEM_COUNT).collect();
    expected_ids.sort_by_key(|&id| table.build_key(id));
    for direction in [Direction::Forward, Direction::Backward] {
        let scan =
            ScanRequest { range: table.0.id.get_range(), direction, max_item_count: 35, max_size_bytes: 1 << 20 };
        let page =
            Page { items: expected_ids[..35].iter().map(|&id| create_item(id, 2)).collect(), is_limit_reached: true };
        assert_eq!(cluster.execute_request(2, ClientRequest::Scan(scan, 1)), Ok(ClientResponse::Page(page)));
        expected_ids.reverse();
    }
    let result = cluster.execute_admin_request(1, AdminRequest::CheckReplicas);
    let Ok(AdminResponse::ReplicaCheck(check)) = result else { panic!("result={result:?}") };
    assert!(check.mismatched_groups.is_empty() && check.incomplete_groups.is_empty(), "check={check:?}");
}

#[test]
fn test_transaction_commits_once_or_is_canceled() {
    let (mut cluster, table) = create_cluster(2);
    assert_committed(&cluster.execute_request(0, create_update_of_all_items(&table, 1, 1)));
    table.assert_values(&mut cluster, 1, 0..ITEM_COUNT, 1);
    table.put_items(&mut cluster, 2, 0..ITEM_COUNT, 2);
    assert_committed(&cluster.execute_request(1, create_update_of_all_items(&table, 1, 1)));
    let result = cluster.execute_request(1, table.create_transaction(1, vec![table.create_write(0, 9)]));
    assert_eq!(result, Ok(ClientResponse::Transaction(TransactionResult::TokenMismatch)));

    let mut writes: Vec<_> = (0..ITEM_COUNT).map(|id| table.create_write(id, 3)).collect();
    writes[7].action.condition = Some(Condition::parse("id = :id", r#"{":id":{"N":"0"}}"#).unwrap());
    let result = cluster.execute_request(2, table.create_transaction(2, writes));
    let Ok(ClientResponse::Transaction(TransactionResult::Canceled(rejections))) = result else { panic!("{result:?}") };
    assert_eq!(rejections.iter().position(Option::is_some), Some(7));
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 2);
    assert!(cluster.iterate_nodes().all(|(_, node)| node.get_metrics().router.recovery_count == 0));
}

#[test]
fn test_conflicting_transactions_all_commit_and_reads_see_one_of_them() {
    let (mut cluster, table) = create_cluster(3);
    let submit_update = |value: u32| {
        cluster.submit_request(value as usize % 3, create_update_of_all_items(&table, value.into(), value))
    };
    let tokens: Vec<u64> = (1..=12).map(submit_update).collect();
    for gateway in (0..3).cycle().take(9) {
        let items = table.read_items(&mut cluster, gateway, 0..ITEM_COUNT);
        let has_value = |value| (0..).zip(&items).all(|(id, item)| *item == Some(create_item(id, value)));
        assert!((0..=12).any(has_value), "items={items:?}");
    }
    tokens.into_iter().for_each(|token| assert_committed(&cluster.wait_for_response(token)));
}

#[test]
fn test_leader_failure_causes_no_client_error() {
    for (seed, is_silent) in (10..18).zip([false, true].into_iter().cycle()) {
        let (mut cluster, table) = create_cluster(seed);
        let leader = cluster.find_leader(table.0.root_group_id);
        let gateway = (leader + 1) % 3;
        let transaction_token = cluster.submit_request(gateway, create_update_of_all_items(&table, 1, 1));
        let put_token = table.submit_put(&mut cluster, gateway, ITEM_COUNT, 1);
        cluster.advance_time(Duration::from_micros(150 * (seed - 9)));
        if is_silent {
            cluster.isolate_node(leader)
        } else {
            cluster.crash_node(leader)
        }
        assert!(matches!(cluster.wait_for_response(put_token), Ok(ClientResponse::Write(Ok(_)))), "seed={seed}");
        assert_committed(&cluster.wait_for_response(transaction_token));
        table.assert_values(&mut cluster, (leader + 2) % 3, 0..ITEM_COUNT + 1, 1);
        if is_silent {
            cluster.heal_network()
        } else {
            cluster.start_node(leader)
        }
        table.assert_values(&mut cluster, leader, 0..ITEM_COUNT + 1, 1);
    }
}

#[test]
fn test_transaction_of_crashed_coordinator_is_atomic() {
    let (mut cluster, table) = create_cluster(4);
    let mut previous_value = 0;
    for value in 1..=12 {
        let coordinator = value as usize % 3;
        table.assert_values(&mut cluster, coordinator, 0..ITEM_COUNT, previous_value);
        cluster.submit_request(coordinator, create_update_of_all_items(&table, value.into(), value));
        cluster.advance_time(Duration::from_micros(200) * value);
        cluster.crash_node(coordinator);
        // Prepares that are still in transit would be concurrent with the read.
        cluster.advance_time(Duration::from_millis(1));
        if table.read_items(&mut cluster, (coordinator + 1) % 3, 0..1) == [Some(create_item(0, value))] {
            previous_value = value;
        }
        table.assert_values(&mut cluster, (coordinator + 2) % 3, 0..ITEM_COUNT, previous_value);
        cluster.start_node(coordinator);
        cluster.advance_time(Duration::from_secs(3));
    }
    assert_eq!(previous_value, 12, "a transaction that was acknowledged before the crash is committed");
}

#[test]
fn test_delayed_write_is_not_applied_after_timeout() {
    let (mut cluster, table) = create_cluster(5);
    let leader = cluster.find_leader(table.0.root_group_id);
    let gateway = (leader + 1) % 3;
    table.assert_values(&mut cluster, gateway, 0..ITEM_COUNT, 0);
    cluster.isolate_node(gateway);
    let tokens: Vec<u64> = (0..ITEM_COUNT).map(|id| table.submit_put(&mut cluster, gateway, id, 1)).collect();
    let results: Vec<_> = tokens.into_iter().map(|token| cluster.wait_for_response(token)).collect();
    assert!(results.iter().all(|result| matches!(result, Err(ClientError::Unknown(_)))), "results={results:?}");
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(1));
    table.assert_values(&mut cluster, leader, 0..ITEM_COUNT, 0);
}

#[test]
fn test_data_survives_power_loss_and_replacement_of_disk() {
    let (mut cluster, table) = create_cluster(6);
    assert_committed(&cluster.execute_request(0, create_update_of_all_items(&table, 1, 1)));
    for index in 0..3 {
        cluster.crash_node(index);
        cluster.disks[index].lose_power();
    }
    (0..3).for_each(|index| cluster.start_node(index));
    table.assert_values(&mut cluster, 1, 0..ITEM_COUNT, 1);

    cluster.crash_node(0);
    cluster.disks[0] = coppicedb_storage::memory::MemoryDisk::new(99);
    cluster.start_node(0);
    table.put_items(&mut cluster, 1, 0..ITEM_COUNT, 2);
    cluster.wait_for_replication();
    cluster.crash_node(2);
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 2);
}

#[test]
fn test_shutdown_hands_off_leaderships() {
    let (mut cluster, table) = create_cluster(7);
    cluster.get_node(0).begin_shutdown();
    let token = table.submit_put(&mut cluster, 0, 0, 9);
    assert!(matches!(cluster.wait_for_response(token), Err(ClientError::Refused(_))));
    table.put_items(&mut cluster, 1, 0..ITEM_COUNT, 1);
    cluster.poll_until(|cluster| cluster.get_node(0).is_shutdown_complete());
    assert_eq!(cluster.get_node(0).get_metrics().led_group_count, 0);
}

#[test]
fn test_full_disks_refuse_writes_and_serve_reads() {
    let (mut cluster, table) = create_cluster(8);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() * 11 / 10));
    cluster.advance_time(Duration::from_millis(300));
    let token = table.submit_put(&mut cluster, 0, 0, 1);
    let result = cluster.wait_for_response(token);
    assert!(
        matches!(result, Err(ClientError::Refused(reason)) if reason.to_string().contains("full")),
        "result={result:?}"
    );
    table.assert_values(&mut cluster, 1, 0..ITEM_COUNT, 0);
    cluster.disks.iter().for_each(|disk| disk.set_capacity(1 << 40));
    cluster.advance_time(Duration::from_millis(300));
    table.put_items(&mut cluster, 0, 0..ITEM_COUNT, 1);
}

#[test]
fn test_leader_with_slow_disk_hands_off_and_refuses_no_write() {
    let (mut cluster, table) = create_cluster(24);
    let leader = cluster.find_leader(table.0.root_group_id);
    cluster.slow_disk = Some((leader, Duration::from_millis(450)));
    for value in 0..100 {
        table.put_items(&mut cluster, value as usize % 3, 0..ITEM_COUNT, value);
        cluster.advance_time(Duration::from_millis(20));
    }
    assert_eq!(cluster.get_node(leader).get_metrics().led_group_count, 0);
}

#[test]
fn test_failed_disk_stops_its_node() {
    let (mut cluster, table) = create_cluster(9);
    cluster.disks[0].fail_after(0);
    table.put_items(&mut cluster, 1, 0..ITEM_COUNT, 1);
    assert!(matches!(cluster.failures[..], [(0, NodeError::Storage(_))]), "failures={:?}", cluster.failures);
    table.assert_values(&mut cluster, 2, 0..ITEM_COUNT, 1);
}

#[test]
fn test_gateway_finds_a_detour_to_a_leader_whose_frames_still_arrive() {
    let gateway = 3;
    let mut cluster = Cluster::start_waiting_nodes(4, 19, |index, config| {
        config.is_gateway_only = index == gateway;
        config.router.gossip_interval = Duration::from_millis(20);
    });
    cluster.execute_admin_request(0, AdminRequest::Init).unwrap();
    let table = Table::create_table(&mut cluster);
    cluster.advance_time(Duration::from_secs(3));
    table.put_items(&mut cluster, gateway, 0..1, 0);
    let leader = cluster.find_leader(table.0.root_group_id);
    cluster.blocked_links.insert((gateway, leader));
    table.put_items(&mut cluster, gateway, 0..1, 1);
}

#[test]
fn test_malformed_and_foreign_frames_have_no_effect() {
    const CLUSTER_ID_END: usize = 10;
    // The same seed gives both clusters the same node ids, so only the cluster id tells them apart.
    let (mut cluster, table) = create_cluster(20);
    let (mut twin, twin_table) = create_cluster(20);
    let leader = twin.find_leader(twin_table.0.root_group_id);
    let gateway = (leader + 1) % 3;
    twin.blocked_links.insert((gateway, leader));
    for id in 0..ITEM_COUNT {
        twin_table.submit_put(&mut twin, gateway, id, 1);
    }
    twin.advance_time(Duration::from_millis(1));
    let (_, _, mut frame) = twin.queued_frames.into_iter().max_by_key(|(_, _, frame)| frame.len()).unwrap();
    let (header, _) = Header::read_from(&frame).unwrap();
    Header { cluster_id: header.cluster_id ^ 1, ..header }.write_to(&mut frame);

    let mut rng = fastrand::Rng::with_seed(1);
    let node = cluster.get_node(leader);
    let address = create_address(gateway);
    for length in 0..=frame.len() {
        node.handle_frame(&address, &frame[..length]);
        let mut damaged_frame = frame.clone();
        damaged_frame[rng.usize(CLUSTER_ID_END..frame.len())] = rng.u8(..);
        node.handle_frame(&address, &damaged_frame);
    }
    assert!(node.get_metrics().peers.malformed_frame_count > 0);
    cluster.advance_time(Duration::from_millis(100));
    table.assert_values(&mut cluster, gateway, 0..ITEM_COUNT, 0);
}

#[test]
fn test_mutated_frames_of_every_kind_are_decoded_or_dropped() {
    let (mut cluster, table) = create_cluster(22);
    cluster.allows_unknown_addresses = true;
    cluster.isolate_node(0);
    for (gateway, id) in (0..3).zip(0..) {
        table.submit_put(&mut cluster, gateway, id, 1);
        cluster.submit_request(gateway, ClientRequest::Read([table.build_key(id)].into(), 1));
        cluster.submit_request(gateway, table.create_transaction(id.into(), vec![table.create_write(id + 3, 1)]));
    }
    cluster.advance_time(Duration::from_secs(3));
    let frames = std::mem::take(&mut cluster.queued_frames);
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..100 {
        let node = cluster.get_node(1);
        for _ in 0..500 {
            let mut frame = rng.choice(&frames).unwrap().2.clone();
            // Another cluster id, because a member is trusted once its frame is well-formed.
            frame[1] ^= 1;
            for _ in 0..rng.usize(1..4) {
                let index = rng.usize(9..=frame.len());
                let other_frame = &rng.choice(&frames).unwrap().2;
                let end = (index + rng.usize(..4)).min(frame.len());
                let replacement = match rng.u8(..3) {
                    0 => vec![rng.u8(..); end - index],
                    1 => [vec![0xff; rng.usize(..10)], vec![1]].concat(),
                    _ => other_frame[rng.usize(..other_frame.len())..].to_vec(),
                };
                frame.splice(index..end, replacement);
            }
            node.handle_frame(&create_address(9), &frame);
        }
        cluster.advance_time(Duration::from_millis(1));
    }
    assert!(cluster.get_node(1).get_metrics().peers.malformed_frame_count > 10_000);
    table.assert_values(&mut cluster, 1, 6..ITEM_COUNT, 0);
}

#[test]
fn test_stale_cache_needs_one_redirect_after_ten_migrations() {
    const STALE_GATEWAY: usize = 5;
    let mut cluster =
        Cluster::bootstrap_cluster(6, 21, |index, config| config.router.is_gossip_frozen = index == STALE_GATEWAY);
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..4_096, 0);
    (0..10).for_each(|_| table.split_and_migrate(&mut cluster, 0));
    cluster.advance_time(Duration::from_secs(5));
    let last_id = (0..4_096).max_by_key(|&id| table.build_key(id)).unwrap();
    for _ in 0..2 {
        table.assert_values(&mut cluster, STALE_GATEWAY, last_id..last_id + 1, 0);
    }
    let histogram = cluster.get_node(STALE_GATEWAY).get_metrics().router.redirect_histogram;
    assert!(histogram[0] >= 1 && histogram[0] + histogram[1] == 2, "histogram={histogram:?}");
}

#[test]
fn test_large_reads_do_not_fill_the_connection_to_a_peer() {
    let mut cluster = Cluster::bootstrap_cluster(3, 23, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let item = Item::from_json(&format!(r#"{{"id":{{"N":"0"}},"text":{{"S":"{}"}}}}"#, "x".repeat(400_000))).unwrap();
    let mut write = table.create_write(0, 0);
    write.action.kind = WriteKind::Put(item.clone());
    cluster.execute_request(0, ClientRequest::Write(write, CallIdentity::new(1, 1))).unwrap();
    table.put_items(&mut cluster, 0, 1..2, 0);
    let leader = cluster.find_leader(table.0.root_group_id);
    let gateway = (leader + 1) % 3;
    let request = ClientRequest::Read([table.build_key(0)].into(), 1);

    for token in (0..200).map(|_| cluster.submit_request(gateway, request.clone())).collect::<Vec<_>>() {
        let expected_items = [Some(item.clone())].into();
        assert!(cluster.wait_for_response(token) == Ok(ClientResponse::Items(expected_items)));
    }
    assert!(cluster.max_turn_bytes < 36 << 20, "max_turn_bytes={}", cluster.max_turn_bytes);

    cluster.get_node(leader).set_backlogged_peers(vec![create_address(gateway)]);
    assert!(matches!(cluster.execute_request(gateway, request), Err(ClientError::Refused(_))));
    table.assert_values(&mut cluster, gateway, 1..2, 0);
}
