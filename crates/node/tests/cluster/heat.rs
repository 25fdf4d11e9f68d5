//! Hot ranges and hot items, with the real controller and route gossip.

use crate::harness::*;
use coppicedb_model::build_key;
use coppicedb_protocol::*;
use std::time::Duration;

const NODE_COUNT: usize = 5;
const STEP: Duration = Duration::from_millis(5);

/// One viral hash key a minute for an hour, with time compressed fifteenfold and rate limits tenfold.
#[test]
fn test_hour_of_viral_ranges_leaves_bounded_leaves_and_routes() {
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, 20, |_, config| {
        config.settings.split_limits.write_rate = 50;
        config.partition.merge_delay = Duration::from_secs(2);
        config.partition.retry_record_lifetime = Duration::from_secs(20);
    });
    let table = Table::create_table(&mut cluster);
    let mut rng = fastrand::Rng::with_seed(1);
    let count_routes =
        |cluster: &Cluster| cluster.iterate_nodes().map(|(_, node)| node.get_metrics().route_count).max();
    // The routes of the ledger are permanent, and appear within seconds.
    cluster.advance_time(Duration::from_secs(5));
    let first_route_count = count_routes(&cluster).unwrap();
    let mut counts = Vec::new();
    for guild_index in 0..60u32 {
        let mut tokens = Vec::new();
        for _ in 0..800 {
            for gateway in [rng.usize(..NODE_COUNT), rng.usize(..NODE_COUNT)] {
                let key = build_key(table.0.id, &guild_index.to_be_bytes(), &[rng.u8(..)]);
                let call = CallIdentity::new(cluster.allocate_id().into(), 1);
                let write = ItemWrite { key, ..table.create_write(0, 0) };
                tokens.push(cluster.submit_request(gateway, ClientRequest::Write(write, call)));
            }
            cluster.advance_time(STEP);
        }
        for token in tokens {
            let result = cluster.wait_for_response(token);
            assert!(matches!(result, Ok(ClientResponse::Write(Ok(_)))), "result={result:?}");
        }
        counts.push((table.list_leaves(&mut cluster, 0).len(), count_routes(&cluster).unwrap() - first_route_count));
    }
    let migration_count: u64 =
        cluster.iterate_nodes().map(|(_, node)| node.get_metrics().partition.migration_count).sum();
    assert!(migration_count >= 120, "migration_count={migration_count}");
    // Each hash key makes about 13 leaves.
    assert!(counts.iter().all(|&(leaf_count, route_count)| leaf_count.max(route_count) <= 150), "counts={counts:?}");

    cluster.advance_time(Duration::from_secs(120));
    assert_eq!(table.list_leaves(&mut cluster, 0).len(), 1);
    assert!(count_routes(&cluster) <= Some(first_route_count + 1), "route_count={:?}", count_routes(&cluster));
}

#[test]
fn test_queued_transactions_commit_without_giving_way_or_recovery() {
    let mut cluster = Cluster::bootstrap_cluster(3, 21, |_, _| {});
    let table = Table::create_table(&mut cluster);
    let mut rng = fastrand::Rng::with_seed(2);
    table.put_items(&mut cluster, 0, 0..20, 0);
    table.split_and_migrate(&mut cluster, 0);
    let submit_transaction = |token: u32| {
        let writes = [0, rng.u32(1..20)].map(|id| table.create_write(id, token)).into();
        cluster.submit_request(token as usize % 3, table.create_transaction(token.into(), writes))
    };
    for token in (0..600).map(submit_transaction).collect::<Vec<_>>() {
        crate::assert_committed(&cluster.wait_for_response(token));
    }
    let metrics: Vec<_> = cluster.iterate_nodes().map(|(_, node)| node.get_metrics()).collect();
    assert!(metrics.iter().any(|node| node.partition.wound_count > 0));
    let counts: Vec<_> =
        metrics.iter().map(|node| (node.partition.wound_timeout_count, node.router.recovery_count)).collect();
    assert_eq!(counts, [(0, 0); 3]);
}

#[test]
fn test_large_cluster_divides_a_wave_of_requests_over_turns() {
    const REQUEST_COUNT: u32 = 40;
    for (min_node_count, expected_deferred_count) in [(4, 0), (3, 36)] {
        let mut cluster = Cluster::bootstrap_cluster(3, 940, |_, config| {
            config.partition.turn_limit = coppicedb_partition::TurnLimit { min_node_count, max_request_count: 4 };
        });
        let table = Table::create_table(&mut cluster);
        let leader = cluster.find_leader(table.0.root_group_id);
        let gateway = (leader + 1) % 3;
        table.put_items(&mut cluster, gateway, 0..1, 0);
        table.put_items(&mut cluster, gateway, 0..REQUEST_COUNT, 1);
        assert_eq!(cluster.get_node(leader).get_metrics().partition.deferred_request_count, expected_deferred_count);
        table.assert_values(&mut cluster, gateway, 0..REQUEST_COUNT, 1);
    }
}
