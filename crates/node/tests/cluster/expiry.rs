//! The permits of time to live. The attribute `value` holds the expiry of the items.

use crate::harness::*;
use coppicedb_protocol::*;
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
    let list_members = |cluster: &Cluster, group_id| -> Vec<usize> {
        let nodes = cluster.iterate_nodes().filter(|(_, node)| node.get_replica_host().has_replica(group_id));
        nodes.map(|(index, _)| index).collect()
    };
    let controller_members = list_members(&cluster, GroupId::CONTROLLER);
    let (leader, stopped_members) = loop {
        cluster.advance_time(Duration::from_secs(1));
        let leaves = table.list_leaves(&mut cluster, 0).into_iter();
        let group_id =
            leaves.max_by(|left, right| left.start_fraction.total_cmp(&right.start_fraction)).unwrap().group_id;
        let members = list_members(&cluster, group_id);
        let others: Vec<_> = controller_members.iter().copied().filter(|index| !members.contains(index)).collect();
        if others.len() >= 2 {
            break (cluster.find_leader(group_id), others);
        }
        table.split_and_migrate(&mut cluster, 0);
    };
    let last_id = (0..1_000).max_by_key(|&id| table.build_key(id)).unwrap();
    stopped_members.iter().for_each(|&index| cluster.crash_node(index));
    cluster.advance_time(EXPIRY_DELETION_TIMEOUT);

    table.put_items(&mut cluster, leader, last_id..last_id + 1, NOW - 60);
    cluster.advance_time(2 * EXPIRY_DELAY);
    table.assert_values(&mut cluster, leader, last_id..last_id + 1, NOW - 60);
    stopped_members.iter().for_each(|&index| cluster.start_node(index));
    cluster.poll_until(|cluster| table.read_items(cluster, leader, last_id..last_id + 1) == [None]);
}
