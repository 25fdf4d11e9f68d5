//! The intents that a new leader finds in its store.

use crate::*;

const SECOND: Duration = Duration::from_secs(1);

fn restart_nodes(cluster: &mut Cluster, outage: Duration) {
    (0..3).for_each(|index| cluster.crash_node(index));
    cluster.advance_time(outage);
    (0..3).for_each(|index| cluster.start_node(index));
}

fn measure_max_lifetime_ms(cluster: &Cluster) -> u128 {
    let metrics: Vec<_> = cluster.iterate_nodes().map(|(_, node)| node.get_metrics()).collect();
    assert!(metrics.iter().any(|metrics| metrics.router.recovery_count > 0), "no intent outlived the outage");
    metrics.iter().map(|metrics| metrics.partition.intent_lifetimes.get_max().as_millis()).max().unwrap()
}

#[test]
fn test_lifetime_of_an_intent_includes_an_outage_of_its_group() {
    let (mut cluster, table) = create_cluster(1);
    cluster.has_correct_clocks = true;
    restart_nodes(&mut cluster, Duration::ZERO);
    cluster.advance_time(5 * SECOND);
    assert_committed(&cluster.execute_request(0, create_update_of_all_items(&table, 1, 1)));
    restart_nodes(&mut cluster, 60 * SECOND);
    table.assert_values(&mut cluster, 0, 0..ITEM_COUNT, 1);
    cluster.advance_time(5 * SECOND);
    let lifetime_ms = measure_max_lifetime_ms(&cluster);
    assert!((60_000..66_000).contains(&lifetime_ms), "lifetime_ms={lifetime_ms}");
}

#[test]
fn test_lifetime_ignores_the_wall_clock_of_a_successor_that_has_not_restarted() {
    let (mut cluster, table) = create_cluster(1);
    for value in 1..=3 {
        let leader = cluster.find_leader(table.0.root_group_id);
        assert_committed(&cluster.execute_request(leader, create_update_of_all_items(&table, value.into(), value)));
        cluster.crash_node(leader);
        cluster.advance_time(5 * SECOND);
        let lifetime_ms = measure_max_lifetime_ms(&cluster);
        assert!(lifetime_ms <= 5_100, "lifetime_ms={lifetime_ms}");
        cluster.start_node(leader);
        cluster.wait_for_replication();
    }
}

#[test]
fn test_requests_wait_for_a_leader_that_loads_in_several_turns() {
    const INTENT_COUNT: u32 = 1_000;
    let mut cluster = Cluster::bootstrap_cluster(3, 1, |_, config| config.partition.chunk_size_bytes = 1);
    let table = Table::create_table(&mut cluster);
    let writes = (0..INTENT_COUNT).map(|id| table.create_write(id, 1)).collect();
    assert_committed(&cluster.execute_request(0, table.create_transaction(1, writes)));
    restart_nodes(&mut cluster, SECOND);
    table.assert_values(&mut cluster, 0, INTENT_COUNT - ITEM_COUNT..INTENT_COUNT, 1);
    assert!(measure_max_lifetime_ms(&cluster) > 0);
}
