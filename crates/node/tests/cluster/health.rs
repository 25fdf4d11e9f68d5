//! The readiness that a node reports to a load balancer.

use crate::harness::Cluster;
use crate::known_issues::list_member_indexes;
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_protocol::{GroupRecord, NodeId};
use std::time::Duration;

fn is_ready(cluster: &mut Cluster, index: usize) -> bool {
    match cluster.execute_admin_request(index, AdminRequest::Health) {
        Ok(AdminResponse::Health(health)) => health.is_ready,
        result => panic!("unexpected result={result:?}"),
    }
}

#[test]
fn test_isolated_node_is_not_ready_until_the_network_heals() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    cluster.isolate_node(1);
    cluster.advance_time(Duration::from_secs(10));
    assert_eq!([0, 1, 2].map(|index| is_ready(&mut cluster, index)), [true, false, true]);
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(5));
    assert!(is_ready(&mut cluster, 1));
}

#[test]
fn test_group_without_quorum_ejects_no_gateway() {
    const NODE_COUNT: usize = 7;
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 2, |_, _| {});
    let map = cluster.get_node(0).get_map().clone();
    let lost_ids: Vec<NodeId> = map.iterate_active_data_groups().next().unwrap().members[..2].to_vec();
    let has_quorum = |group: &GroupRecord| lost_ids.iter().any(|node_id| !group.members.contains(node_id));
    assert!(map.iterate_active_data_groups().any(has_quorum));
    let (lost_indexes, surviving_indexes): (Vec<_>, Vec<_>) =
        (0..NODE_COUNT).partition(|&index| lost_ids.contains(&cluster.get_node(index).get_node_id()));
    lost_indexes.into_iter().for_each(|index| cluster.isolate_node(index));
    for step in 0..100 {
        cluster.advance_time(Duration::from_millis(200));
        for &index in &surviving_indexes {
            assert!(is_ready(&mut cluster, index), "step={step}, index={index}");
        }
    }
}

#[test]
fn test_node_that_reaches_few_groups_is_not_ready() {
    const NODE_COUNT: usize = 7;
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 2, |_, _| {});
    let map = cluster.get_node(0).get_map().clone();
    let mut shared_counts = std::collections::BTreeMap::<_, usize>::new();
    for group in map.iterate_active_data_groups() {
        let indexes = list_member_indexes(&mut cluster, group.id);
        for (left, right) in [(0, 1), (0, 2), (1, 2)] {
            *shared_counts.entry([indexes[left], indexes[right]]).or_default() += 1;
        }
    }
    let (pair, shared_count) = shared_counts.into_iter().min_by_key(|&(_, count)| count).unwrap();
    assert!(4 * shared_count < map.iterate_active_data_groups().count(), "shared_count={shared_count}");
    pair.iter().for_each(|&index| cluster.isolate_node(index));
    cluster.blocked_links.retain(|(sender, receiver)| !pair.contains(sender) || !pair.contains(receiver));
    cluster.advance_time(Duration::from_secs(20));
    for index in 0..NODE_COUNT {
        assert_eq!(is_ready(&mut cluster, index), !pair.contains(&index), "index={index}, shared_count={shared_count}");
    }
    cluster.heal_network();
    cluster.advance_time(Duration::from_secs(5));
    assert!(pair.into_iter().all(|index| is_ready(&mut cluster, index)));
}
