//! Open bugs of docs/reference/known-issues.md. Each test is expected to fail, at the one assertion that names its issue.

use crate::*;

const SECOND: Duration = Duration::from_secs(1);

pub fn list_member_indexes(cluster: &mut Cluster, group_id: GroupId) -> Vec<usize> {
    let members = cluster.get_node(0).get_map().groups[&group_id].members.clone();
    cluster.iterate_nodes().filter(|(_, node)| members.contains(&node.get_node_id())).map(|(index, _)| index).collect()
}

#[test]
#[should_panic(expected = "known issue 20")]
fn test_transaction_does_not_need_a_group_that_has_none_of_its_items() {
    let (mut cluster, table, gateway, lost_indexes) = lost_ledger::create_separate_groups();
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    for token in 0..100 {
        table.put_items(&mut cluster, gateway, 0..1, 0);
        let result = cluster.execute_request(gateway, table.create_transaction(token, vec![table.create_write(1, 1)]));
        assert!(result.is_ok(), "known issue 20: result={result:?}");
    }
}

#[test]
#[should_panic(expected = "known issue 20")]
fn test_name_of_a_deleted_table_is_reused_while_another_group_has_no_quorum() {
    let (mut cluster, table, gateway, _) = lost_ledger::create_separate_groups();
    let controller_indexes = list_member_indexes(&mut cluster, GroupId::CONTROLLER);
    let table_indexes = list_member_indexes(&mut cluster, table.0.root_group_id);
    let map = cluster.get_node(gateway).get_map().clone();
    let find_lost_indexes = |group: &GroupRecord| {
        let mut indexes = list_member_indexes(&mut cluster, group.id);
        indexes.retain(|&index| index != gateway);
        indexes.truncate(2);
        let keeps_quorum = |members: &Vec<usize>| indexes.iter().any(|index| !members.contains(index));
        (keeps_quorum(&controller_indexes) && keeps_quorum(&table_indexes)).then_some(indexes)
    };
    let lost_indexes = map.iterate_active_data_groups().find_map(find_lost_indexes).unwrap();
    lost_indexes.iter().for_each(|&index| cluster.crash_node(index));
    cluster.advance_time(5 * SECOND);
    let name = table.0.name.clone();
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    cluster.execute_request(gateway, ClientRequest::Catalog(CatalogRequest::Delete { name, call })).unwrap();
    cluster.advance_time(30 * SECOND);
    let is_name_reserved = cluster.get_node(gateway).get_map().tables.contains_key(&table.0.id);
    assert!(!is_name_reserved, "known issue 20: the deleted table still has its name");
}

/// The gateway cannot know that these writes were lost, and reports an unknown outcome only once none can apply.
#[test]
#[should_panic(expected = "known issue 130")]
fn test_calls_to_a_group_without_a_quorum_do_not_wait_for_their_deadline() {
    let (mut cluster, table) = create_cluster(1);
    cluster.isolate_node(0);
    cluster.advance_time(3 * SECOND);
    let tokens: Vec<u64> = (0..ITEM_COUNT).map(|id| table.submit_put(&mut cluster, 0, id, 1)).collect();
    cluster.advance_time(4 * SECOND);
    let waiting_count = tokens.into_iter().filter(|&token| cluster.take_response(token).is_none()).count();
    assert!(waiting_count < ITEM_COUNT as usize / 2, "known issue 130: waiting_count={waiting_count}");
}

#[test]
#[should_panic(expected = "known issue 131")]
fn test_cluster_of_two_zones_survives_the_loss_of_either() {
    let mut cluster = Cluster::bootstrap_cluster(4, 1, |index, config| config.zone = format!("zone-{}", index % 2));
    let table = Table::create_table(&mut cluster);
    let member_indexes = list_member_indexes(&mut cluster, table.0.root_group_id);
    let lost_zone = member_indexes.iter().map(|index| index % 2).sum::<usize>() / 2;
    [lost_zone, lost_zone + 2].into_iter().for_each(|index| cluster.crash_node(index));
    cluster.advance_time(60 * SECOND);
    let token = table.submit_put(&mut cluster, 1 - lost_zone, 0, 1);
    let result = cluster.wait_for_response(token);
    assert!(result.is_ok(), "known issue 131: result={result:?}");
}

/// The slow node gives up its groups, but every fifth request still has to cross its link.
#[test]
#[should_panic(expected = "known issue 540")]
fn test_clients_in_rotation_do_not_collect_on_a_node_with_a_saturated_link() {
    const NODE_COUNT: usize = 5;
    const CLIENT_COUNT: usize = 20;
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let slow_index = cluster.find_leader(table.0.root_group_id);
    cluster.slow_link = Some((slow_index, Duration::from_millis(200)));
    let mut clients: Vec<_> = (0..CLIENT_COUNT)
        .map(|id| (id % NODE_COUNT, table.submit_put(&mut cluster, id % NODE_COUNT, id as u32, 0)))
        .collect();
    let mut waiting_counts = Vec::new();
    for _ in 0..4_000 {
        cluster.advance_time(Duration::from_millis(5));
        waiting_counts.push(clients.iter().filter(|(gateway, _)| *gateway == slow_index).count());
        for (id, (gateway, token)) in clients.iter_mut().enumerate() {
            if cluster.take_response(*token).is_some() {
                *gateway = (*gateway + 1) % NODE_COUNT;
                *token = table.submit_put(&mut cluster, *gateway, id as u32, 0);
            }
        }
    }
    assert_ne!(cluster.find_leader(table.0.root_group_id), slow_index, "the slow node still leads");
    let mean_waiting_count = waiting_counts[3_000..].iter().sum::<usize>() / 1_000;
    assert!(mean_waiting_count < CLIENT_COUNT / 2, "known issue 540: mean_waiting_count={mean_waiting_count}");
}

fn create_large_put(cluster: &mut Cluster, table: &Table, id: u32) -> ClientRequest {
    let attributes = format!(r#"{{"id":{{"N":"{id}"}},"data":{{"S":"{}"}}}}"#, "x".repeat(390_000));
    let mut write = table.create_write(id, 0);
    write.action.kind = WriteKind::Put(Item::from_json(&attributes).unwrap());
    ClientRequest::Write(write, CallIdentity::new(cluster.allocate_id().into(), 1))
}

/// Returns a cluster of three nodes whose table stays in one leaf, and has `item_count` items of 390 KB.
pub fn create_single_leaf_cluster(item_count: u32) -> (Cluster, Table) {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, config| {
        config.settings.split_limits = SplitLimits { size_bytes: 1 << 40, write_rate: u32::MAX, read_rate: u32::MAX };
        config.replica.log_memory_bytes = 8 << 20;
        config.replica.min_spill_limit_bytes = u64::MAX;
    });
    let table = Table::create_table(&mut cluster);
    write_large_items(&mut cluster, &table, 0, item_count);
    (cluster, table)
}

pub fn write_large_items(cluster: &mut Cluster, table: &Table, gateway: usize, item_count: u32) {
    for id in 0..item_count {
        let request = create_large_put(cluster, table, id);
        cluster.execute_request(gateway, request).unwrap();
        cluster.advance_time(Duration::from_millis(10));
    }
}

/// Every frame for the node waits behind the appends. These links never close, so no append is sent twice.
#[test]
fn test_catch_up_queues_less_than_a_second_on_a_slow_link() {
    for link_bytes_per_second in [125e6, 6.25e6] {
        let (mut cluster, table) = create_single_leaf_cluster(0);
        let leader = cluster.find_leader(table.0.root_group_id);
        let controller = cluster.find_leader(GroupId::CONTROLLER);
        let follower = (0..3).find(|index| ![leader, controller].contains(index)).unwrap();
        cluster.crash_node(follower);
        write_large_items(&mut cluster, &table, leader, 250);
        cluster.link_bytes_per_second = link_bytes_per_second;
        cluster.start_node(follower);
        let read_durations = (0..200).map(|_| {
            cluster.advance_time(Duration::from_millis(100));
            let started_at = cluster.now;
            table.read_items(&mut cluster, follower, 250..251);
            cluster.now - started_at
        });
        let max_duration = read_durations.max().unwrap();
        assert!(max_duration < SECOND, "link_bytes_per_second={link_bytes_per_second}: max_duration={max_duration:?}");
        // The 100 MB take 16 s on the slower link.
        let get_last_index = |cluster: &mut Cluster, index| {
            cluster.get_node(index).get_replica_host().get_synced_index(table.0.root_group_id)
        };
        assert!(get_last_index(&mut cluster, follower) >= 250, "link_bytes_per_second={link_bytes_per_second}");
    }
}

#[test]
#[should_panic(expected = "known issue 707")]
fn test_catch_up_that_a_quorum_needs_queues_less_than_a_second_on_a_slow_link() {
    for (is_needed, message) in [(false, "the control has failed"), (true, "known issue 707")] {
        let (mut cluster, table) = create_single_leaf_cluster(0);
        let leader = cluster.find_leader(table.0.root_group_id);
        let [follower, other_follower] = [1, 2].map(|offset| (leader + offset) % 3);
        cluster.crash_node(follower);
        cluster.advance_time(3 * SECOND);
        write_large_items(&mut cluster, &table, leader, 100);
        cluster.link_bytes_per_second = 6.25e6;
        cluster.start_node(follower);
        cluster.advance_time(SECOND);
        if is_needed {
            cluster.crash_node(other_follower);
        }
        let queue_durations = (0..50).map(|_| {
            cluster.advance_time(Duration::from_millis(100));
            cluster.link_idle_times[&follower].max(cluster.now) - cluster.now
        });
        let max_duration = queue_durations.max().unwrap();
        assert!(max_duration < SECOND, "{message}: max_duration={max_duration:?}");
    }
}

/// The controller sizes its plan by this rate. The excess waits at the gateway, where the leader cannot count it.
#[test]
#[should_panic(expected = "known issue 791")]
fn test_saturated_leader_reports_the_load_that_it_is_offered() {
    for (offered_rate, message) in [(100, "the control has failed"), (2_000, "known issue 791")] {
        let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
        let table = Table::create_table(&mut cluster);
        table.put_items(&mut cluster, 0, 0..1, 0);
        cluster.advance_time(5 * SECOND);
        let group_id = table.0.root_group_id;
        let gateway = (cluster.find_leader(group_id) + 1) % 3;
        // A leader serves 500 Queries/s.
        cluster.scan_duration = Some(Duration::from_millis(2));
        let range = coppicedb_model::KeyRange::from_prefix(coppicedb_model::get_hash_prefix(&table.build_key(0)));
        let query = ScanRequest { range, direction: Direction::Forward, max_item_count: 1, max_size_bytes: 1 << 20 };
        for _ in 0..3 * offered_rate {
            cluster.submit_request(gateway, ClientRequest::Query(query.clone(), 1));
            cluster.advance_time(SECOND / offered_rate);
        }
        let leaders = cluster.iterate_nodes().flat_map(|(_, node)| node.iterate_partition_leaders());
        let read_rate: f64 = leaders.map(|(.., leader)| leader.get_load(MonotonicTime(0)).read_rate).sum();
        assert!(read_rate > f64::from(offered_rate) / 2.0, "{message}: read_rate={read_rate:.0}");
    }
}
