//! What leaves a node that is far slower than its peers.

use crate::*;

#[test]
fn test_controller_leaves_a_degraded_node() {
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let leader = cluster.find_leader(GroupId::CONTROLLER);
    cluster.slow_disk = Some((leader, Duration::from_millis(40)));
    for value in 0..1_500 {
        table.put_items(&mut cluster, leader, 0..1, value);
        cluster.advance_time(Duration::from_millis(20));
    }
    let health = cluster.execute_admin_request(leader, AdminRequest::Health);
    assert!(matches!(&health, Ok(AdminResponse::Health(health)) if health.degradation.is_some()), "health={health:?}");
    assert_ne!(cluster.find_leader(GroupId::CONTROLLER), leader, "the controller has not moved");
}
