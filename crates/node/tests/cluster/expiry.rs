//! The permits of time to live. The attribute `value` holds the expiry of the items.

use crate::harness::*;
use coppicedb_model::{Item, WriteKind};
use coppicedb_protocol::*;
use std::collections::BTreeSet;
use std::time::Duration;

const NOW: u32 = 1_800_000_000;
/// Covers the time, a permit and the interval between two passes.
const EXPIRY_DELAY: Duration = Duration::from_secs(10);

fn set_time_to_live(cluster: &mut Cluster, gateway: usize, is_enabled: bool) {
    let changes = vec![TableChange::SetTimeToLive { attribute_name: "value".into(), is_enabled }];
    let call = CallIdentity::new(cluster.allocate_id().into(), 1);
    let update = CatalogRequest::Update { name: TABLE_NAME.into(), changes, call };
    cluster.execute_request(gateway, ClientRequest::Catalog(update)).unwrap();
}

/// Returns which of the items with these `expiries` remain, in a table with two groups.
fn run_expiry<const N: usize>(
    expiries: [u32; N],
    configure: impl Fn(usize, &mut coppicedb_node::NodeConfig),
) -> [bool; N] {
    let mut cluster = Cluster::bootstrap_cluster(3, 840, configure);
    let table = Table::create_table(&mut cluster);
    let list_ids = |index| 20 * index as u32..20 * (index as u32 + 1);
    (0..N).for_each(|index| table.put_items(&mut cluster, 0, list_ids(index), expiries[index]));
    table.split_and_migrate(&mut cluster, 0);
    set_time_to_live(&mut cluster, 0, true);
    cluster.advance_time(EXPIRY_DELAY);
    std::array::from_fn(|index| {
        let items = table.read_items(&mut cluster, 0, list_ids(index));
        assert!(items.iter().all(|item| item.is_some() == items[0].is_some()), "items={items:?}");
        items[0].is_some()
    })
}

#[test]
fn test_one_wrong_clock_neither_deletes_a_live_item_nor_delays_a_deletion() {
    let wrong_clocks: [fn() -> u64; 2] = [|| u64::from(NOW) + 7_200, || u64::from(NOW) - 300];
    for (wrong_index, wrong_clock) in (0..3).flat_map(|index| wrong_clocks.map(|clock| (index, clock))) {
        let remaining_items = run_expiry([NOW - 60, NOW + 60], |index, config| {
            config.read_unix_seconds = if index == wrong_index { wrong_clock } else { || NOW.into() };
        });
        assert_eq!(remaining_items, [false, true], "wrong_index={wrong_index}, wrong_clock={}", wrong_clock());
    }
}

#[test]
fn test_nothing_expires_with_fewer_than_two_synchronized_clocks() {
    for (synchronized_count, should_remain) in [(1, true), (2, false)] {
        let remaining_items = run_expiry([NOW - 60], |index, config| {
            config.read_unix_seconds = || NOW.into();
            if index >= synchronized_count {
                config.read_clock_error = || None;
            }
        });
        assert_eq!(remaining_items, [should_remain], "synchronized_count={synchronized_count}");
    }
}

fn list_members(cluster: &Cluster, group_id: GroupId) -> Vec<usize> {
    let nodes = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().has_replica(group_id));
    nodes.map(|(index, _)| index).collect()
}

/// Migrates the table's last leaf until a majority of the controller is outside its group. Returns the group's leader and
/// that majority.
fn separate_from_controller(cluster: &mut Cluster, table: &Table) -> (usize, Vec<usize>) {
    let controller_members = list_members(cluster, GroupId::CONTROLLER);
    loop {
        cluster.advance_time(Duration::from_secs(1));
        let leaves = table.list_leaves(cluster, 0).into_iter();
        let group_id =
            leaves.max_by(|left, right| left.start_fraction.total_cmp(&right.start_fraction)).unwrap().group_id;
        let members = list_members(cluster, group_id);
        let others: Vec<_> = controller_members.iter().copied().filter(|index| !members.contains(index)).collect();
        if 2 * others.len() > controller_members.len() {
            return (cluster.find_leader(group_id), others);
        }
        table.split_and_migrate(cluster, 0);
    }
}

fn count_expired_items(cluster: &Cluster) -> u64 {
    cluster.iterate_nodes().map(|(_, node)| node.get_metrics().partition.expired_item_count).sum()
}

#[test]
fn test_leader_that_misses_the_disabling_deletes_nothing_after_its_delay() {
    const ITEM_COUNT: u32 = 1_000;
    let mut cluster = Cluster::bootstrap_cluster(8, 843, |_, config| {
        config.read_unix_seconds = || NOW.into();
        config.settings.split_limits.write_rate = u32::MAX;
    });
    let table = Table::create_table(&mut cluster);
    // Every second item is large and live. A pass reads their 20 MB in 10 s, and deletes the others meanwhile.
    for id in (0..ITEM_COUNT).step_by(2) {
        table.put_items(&mut cluster, 0, id + 1..id + 2, NOW - 60);
        let mut write = table.create_write(id, 0);
        let attributes = format!(r#"{{"id":{{"N":"{id}"}},"data":{{"S":"{}"}}}}"#, "x".repeat(40_000));
        write.action.kind = WriteKind::Put(Item::from_json(&attributes).unwrap());
        let call = CallIdentity::new(cluster.allocate_id().into(), 1);
        cluster.execute_request(0, ClientRequest::Write(write, call)).unwrap();
    }
    let members = list_members(&cluster, table.0.root_group_id);
    let others = Vec::from_iter((0..8).filter(|index| !members.contains(index)));
    set_time_to_live(&mut cluster, 0, true);
    cluster.wait_until(|cluster| count_expired_items(cluster) >= 20);

    cluster.blocked_links.extend(others.iter().flat_map(|&other| members.iter().map(move |&member| (other, member))));
    set_time_to_live(&mut cluster, others[0], false);
    let count_at_commit = count_expired_items(&cluster);
    cluster.advance_time(DISABLING_DELAY);
    let count_at_response = count_expired_items(&cluster);
    assert!(count_at_commit < count_at_response, "no deletion was running, count_at_commit={count_at_commit}");
    assert!(count_at_response < u64::from(ITEM_COUNT / 2), "no expired item is left");
    cluster.advance_time(2 * EXPIRY_DELAY);
    cluster.heal_network();
    cluster.advance_time(EXPIRY_DELAY);
    assert_eq!(count_expired_items(&cluster), count_at_response);
}

#[test]
fn test_saturated_storage_pauses_the_deletions() {
    let mut cluster = Cluster::bootstrap_cluster(3, 844, |_, config| config.read_unix_seconds = || NOW.into());
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..20, NOW - 60);
    set_time_to_live(&mut cluster, 0, true);
    for (is_backlogged, expected_count) in [(true, 0), (false, 20)] {
        cluster.disks.iter().for_each(|disk| disk.set_backlogged(is_backlogged));
        cluster.advance_time(EXPIRY_DELAY);
        assert_eq!(count_expired_items(&cluster), expected_count, "is_backlogged={is_backlogged}");
    }
}

#[test]
fn test_group_without_a_quorum_delays_the_expiry_of_its_own_items_only() {
    let mut cluster = Cluster::bootstrap_cluster(9, 845, |_, config| config.read_unix_seconds = || NOW.into());
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..100, NOW - 60);
    // Two members of one group that are a majority of neither the controller nor the group of another leaf.
    let stopped_members = loop {
        table.split_and_migrate(&mut cluster, 0);
        let group_ids = BTreeSet::from_iter(table.list_leaves(&mut cluster, 0).iter().map(|leaf| leaf.group_id));
        let keeps_quorum = |pair: &[usize], group_id| {
            let members = list_members(&cluster, group_id);
            2 * members.iter().filter(|index| !pair.contains(index)).count() > members.len()
        };
        let mut pairs = group_ids.iter().map(|&group_id| list_members(&cluster, group_id)[..2].to_vec());
        let is_suitable = |pair: &Vec<usize>| {
            keeps_quorum(pair, GroupId::CONTROLLER) && group_ids.iter().any(|&group_id| keeps_quorum(pair, group_id))
        };
        if let Some(pair) = pairs.find(is_suitable) {
            break pair;
        }
    };
    let gateway = (0..9).find(|index| !stopped_members.contains(index)).unwrap();
    stopped_members.iter().for_each(|&index| cluster.crash_node(index));
    cluster.advance_time(Duration::from_secs(3));
    set_time_to_live(&mut cluster, gateway, true);
    cluster.advance_time(EXPIRY_DELAY);
    let expired_count = count_expired_items(&cluster);
    assert!((1..100).contains(&expired_count), "expired_count={expired_count}");
    stopped_members.iter().for_each(|&index| cluster.start_node(index));
    cluster.wait_until(|cluster| count_expired_items(cluster) == 100);
}

#[test]
fn test_leader_that_cannot_reach_the_controller_deletes_nothing() {
    let mut cluster = Cluster::bootstrap_cluster(9, 841, |_, config| {
        config.read_unix_seconds = || NOW.into();
        config.settings.split_limits.write_rate = u32::MAX;
    });
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 0, 0..1_000, NOW + 60);
    set_time_to_live(&mut cluster, 0, true);
    cluster.advance_time(EXPIRY_DELAY);
    let (leader, stopped_members) = separate_from_controller(&mut cluster, &table);
    let last_id = (0..1_000).max_by_key(|&id| table.build_key(id)).unwrap();
    stopped_members.iter().for_each(|&index| cluster.crash_node(index));
    cluster.advance_time(EXPIRY_DELETION_TIMEOUT);

    table.put_items(&mut cluster, leader, last_id..last_id + 1, NOW - 60);
    cluster.advance_time(2 * EXPIRY_DELAY);
    table.assert_values(&mut cluster, leader, last_id..last_id + 1, NOW - 60);
    stopped_members.iter().for_each(|&index| cluster.start_node(index));
    cluster.poll_until(|cluster| table.read_items(cluster, leader, last_id..last_id + 1) == [None]);
}
