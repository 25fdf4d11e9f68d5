//! A hash key goes viral in a group whose other leaves are large and cold.

use crate::harness::*;
use coppicedb_model::{Item, WriteAction, WriteKind};
use coppicedb_protocol::*;
use std::time::Duration;

const PLAYER_COUNT: u32 = 800;
const ITEM_BYTES: usize = 250_000;

/// Returns a cluster with 200 MB in leaves of up to 40 MB, each of which would take half a minute to migrate.
fn create_dense_cluster() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.map.settings.split_limits.size_bytes = 40 << 20;
    cluster.map.settings.migration_rate = 1 << 20;
    let item = Item::from_json(&format!(r#"{{"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES))).unwrap();
    for player in 0..PLAYER_COUNT {
        let action = WriteAction { kind: WriteKind::Put(item.clone()), condition: None };
        cluster.write_item(ItemWrite { action, ..create_put(&create_key(&player.to_string(), 0), 0) });
        cluster.run_for(Duration::from_millis(10));
    }
    run_traffic(&mut cluster, 0, 5);
    assert!(list_large_leaves(&mut cluster).len() >= 6);
    cluster
}

/// Sends 200 writes/s to all players, and `viral_write_rate` to one hash key.
fn run_traffic(cluster: &mut Cluster, viral_write_rate: u32, seconds: u32) {
    let mut rng = fastrand::Rng::with_seed(seconds.into());
    for _ in 0..100 * seconds {
        (0..2).for_each(|_| cluster.write_item(create_put(&create_key(&rng.u32(..PLAYER_COUNT).to_string(), 1), 0)));
        (0..viral_write_rate / 100).for_each(|_| cluster.write_item(create_put(&create_key("guild", rng.u32(..)), 0)));
        cluster.run_for(Duration::from_millis(10));
    }
}

fn list_large_leaves(cluster: &mut Cluster) -> Vec<PartitionView> {
    cluster.list_leaves(ROOT, TABLE).into_iter().filter(|leaf| leaf.size_bytes > 4 << 20).collect()
}

fn count_large_migrating_leaves(cluster: &mut Cluster) -> usize {
    list_large_leaves(cluster).iter().filter(|leaf| leaf.migrating_to.is_some()).count()
}

fn send_plan(cluster: &mut Cluster, loads: &[f64], is_urgent: bool) -> GroupResult {
    let reported_load = cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now).get_remaining_load());
    let moves = loads.iter().map(|&load| (OTHER, load)).collect();
    let plan = LoadPlan { moves, reported_load, is_urgent, suspension_load: f64::INFINITY };
    cluster.execute_request(ROOT, GroupRequest::Command(GroupCommand::MoveLoad(plan)))
}

fn measure_moved_load(cluster: &mut Cluster) -> f64 {
    cluster.call_leader(OTHER, |leader, context| leader.get_load(context.now).get_load())
}

/// Sends a plan for nearly all of 3,000 viral writes/s, and checks that those have moved after 4 s, without a cold leaf.
#[track_caller]
fn assert_viral_range_moves(cluster: &mut Cluster) {
    let reply = send_plan(cluster, &[125.0; 24], true);
    assert_eq!(count_large_migrating_leaves(cluster), 0, "reply={reply:?}");
    run_traffic(cluster, 3_000, 4);
    let moved_load = measure_moved_load(cluster);
    assert!(moved_load > 2_400.0, "moved_load={moved_load}");
}

#[test]
fn test_plan_for_a_viral_range_takes_no_large_cold_leaf() {
    let mut cluster = create_dense_cluster();
    run_traffic(&mut cluster, 3_000, 3);
    // The hot leaves do not add up to these amounts.
    send_plan(&mut cluster, &[400.0; 8], true).unwrap();
    assert_eq!(count_large_migrating_leaves(&mut cluster), 0);
    run_traffic(&mut cluster, 3_000, 4);
    assert!(measure_moved_load(&mut cluster) > 2_400.0);
}

#[test]
fn test_plan_for_a_viral_range_aborts_the_copies_of_cold_leaves() {
    let mut cluster = create_dense_cluster();
    run_traffic(&mut cluster, 3_000, 3);
    cluster.send_command(ROOT, GroupCommand::MoveBytes { destination: OTHER, size_bytes: 100 << 20 });
    assert!(count_large_migrating_leaves(&mut cluster) > 0);
    assert_viral_range_moves(&mut cluster);
}

#[test]
fn test_migration_is_aborted_when_a_key_of_its_range_goes_viral() {
    let mut cluster = create_dense_cluster();
    run_traffic(&mut cluster, 200, 3);
    send_plan(&mut cluster, &[230.0], false).unwrap();
    let is_migrating =
        |leaf: &PartitionView| leaf.range.contains(&create_key("guild", 0)) && leaf.migrating_to.is_some();
    run_traffic(&mut cluster, 200, 2);
    assert!(list_large_leaves(&mut cluster).iter().any(is_migrating));
    run_traffic(&mut cluster, 3_000, 3);
    assert!(!cluster.list_leaves(ROOT, TABLE).iter().any(is_migrating));
    assert_viral_range_moves(&mut cluster);
}

#[test]
fn test_cold_leaves_move_without_a_viral_range_or_at_the_command_of_an_operator() {
    let mut cluster = create_dense_cluster();
    for load in [30.0, 60.0] {
        let migrating_count = count_large_migrating_leaves(&mut cluster);
        send_plan(&mut cluster, &[load], true).unwrap();
        assert!(count_large_migrating_leaves(&mut cluster) > migrating_count, "load={load}");
    }
    assert_eq!(cluster.counters.aborted_migration_count, 0);

    let mut cluster = create_dense_cluster();
    cluster.start_migration(&create_key("guild", 0));
    run_traffic(&mut cluster, 3_000, 3);
    send_plan(&mut cluster, &[125.0; 24], true).unwrap();
    assert_eq!(cluster.counters.aborted_migration_count, 0);
}

/// Returns a cluster that has begun to migrate a hash key of 20 MB with 200 writes/s, which takes over a minute.
fn start_slow_migration() -> Cluster {
    let mut cluster = Cluster::new();
    cluster.map.settings.migration_rate = 1 << 20;
    let item = Item::from_json(&format!(r#"{{"text":{{"S":"{}"}}}}"#, "x".repeat(ITEM_BYTES))).unwrap();
    for index in 0..80 {
        let action = WriteAction { kind: WriteKind::Put(item.clone()), condition: None };
        cluster.write_item(ItemWrite { action, ..create_put(&create_key("guild", index * (u32::MAX / 80)), 0) });
    }
    run_traffic(&mut cluster, 200, 3);
    send_plan(&mut cluster, &[400.0], false).unwrap();
    cluster
}

/// The range has no cold leaf. The controller plans no move for load that is migrating, so one destination would
/// receive all of it.
#[test]
fn test_range_that_goes_viral_during_its_migration_can_be_divided() {
    let mut cluster = start_slow_migration();
    run_traffic(&mut cluster, 3_000, 10);

    let summary = cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now));
    let (load, remaining_load) = (summary.get_load(), summary.get_remaining_load());
    assert!(load > 2_400.0, "load={load}");
    assert!(remaining_load > load / 2.0, "load={load:.0}, remaining_load={remaining_load:.0}");

    // The migrations of the next plan are not aborted for the same load.
    send_plan(&mut cluster, &[1_600.0], true).unwrap();
    run_traffic(&mut cluster, 3_000, 20);
    assert_eq!(cluster.counters.aborted_migration_count, 1);
    assert!(measure_moved_load(&mut cluster) > 1_100.0);
}

#[test]
fn test_migration_continues_if_its_load_only_doubles() {
    let mut cluster = start_slow_migration();
    run_traffic(&mut cluster, 600, 5);
    assert_eq!(cluster.counters.aborted_migration_count, 0);
}

/// The requests that make a leader hot also keep its disk busy.
#[test]
fn test_only_a_migration_that_relieves_a_hot_leader_reads_a_busy_disk() {
    for is_urgent in [false, true] {
        let mut cluster = Cluster::new();
        run_traffic(&mut cluster, 3_000, 3);
        cluster.get_store(ROOT).is_disk_busy = true;
        send_plan(&mut cluster, &[400.0; 6], is_urgent).unwrap();
        run_traffic(&mut cluster, 3_000, 4);
        let moved_load = measure_moved_load(&mut cluster);
        assert!(if is_urgent { moved_load > 1_800.0 } else { moved_load == 0.0 }, "moved_load={moved_load}");
    }
}
