//! The parts of a viral hash key leave a group that has many retry records of other keys.

use crate::harness::*;
use coppicedb_protocol::*;
use std::time::Duration;

/// Writes `older_write_count` other keys, among which the hash key `guild` gets some increments, and then makes that key
/// viral. Returns those increments with their receipts.
fn write_history(cluster: &mut Cluster, older_write_count: u32) -> Vec<(u32, GroupRequest, GroupResult)> {
    let mut rng = fastrand::Rng::with_seed(1);
    let sort_keys: Vec<u32> = (0..500).map(|_| rng.u32(..)).collect();
    sort_keys.iter().for_each(|&sort_key| cluster.write_item(create_put(&create_key("guild", sort_key), 0)));
    // Only the records of a promoted hash key name their items. Every part would take any other to the destination.
    let partition_id = cluster.list_leaves(ROOT, TABLE)[0].id;
    cluster.send_command(ROOT, GroupCommand::Split { partition_id });
    cluster.run_for(Duration::from_millis(100));
    assert!(cluster.list_leaves(ROOT, TABLE).iter().any(|leaf| leaf.kind == PartitionKind::Range));
    let mut increments = Vec::new();
    for index in 0..older_write_count {
        cluster.write_item(create_put(&create_key("other", 0), 0));
        // The distances between them include every length near that of the shortest gap.
        if (index < 20_000 && rng.u32(..70) == 0) || index % 9_999 == 0 {
            let sort_key = sort_keys[increments.len()];
            let write = create_add(&create_key("guild", sort_key), 1);
            let request = GroupRequest::Write { write, call: CallIdentity::new(u128::MAX - u128::from(index), 1) };
            increments.push((sort_key, request.clone(), cluster.execute_request(ROOT, request)));
        }
    }
    for _ in 0..500 {
        (0..30).for_each(|_| cluster.write_item(create_put(&create_key("guild", rng.u32(..)), 0)));
        cluster.run_for(Duration::from_millis(10));
    }
    increments
}

/// Migrates every leaf of the hash key at once. Returns their number, and the time until all have moved.
fn migrate_parts(cluster: &mut Cluster) -> (usize, Duration) {
    let mut leaves = cluster.list_leaves(ROOT, TABLE);
    leaves.retain(|leaf| leaf.kind == PartitionKind::Range && leaf.item_count > 1);
    for leaf in &leaves {
        cluster.send_command(ROOT, GroupCommand::Migrate { partition_id: leaf.id, destination: OTHER });
    }
    let started_at = cluster.now;
    while cluster.counters.migration_count < leaves.len() as u64 {
        assert!(cluster.now - started_at < Duration::from_secs(60), "the migrations have not finished");
        cluster.run_for(Duration::from_millis(10));
    }
    (leaves.len(), cluster.now - started_at)
}

#[test]
fn test_parts_of_a_hash_key_share_one_pass_and_keep_their_older_records() {
    let [short_duration, long_duration] = [20_000, 600_000].map(|older_write_count| {
        let mut cluster = Cluster::new();
        let increments = write_history(&mut cluster, older_write_count);
        let (part_count, duration) = migrate_parts(&mut cluster);
        assert!(part_count >= 8, "part_count={part_count}");
        for (sort_key, request, receipt) in increments {
            assert_eq!(cluster.execute_request(OTHER, request), receipt, "sort_key={sort_key}");
            assert_eq!(cluster.read_item(&create_key("guild", sort_key)), Some(create_item(1)), "sort_key={sort_key}");
        }
        duration
    });
    assert!(
        long_duration < short_duration + Duration::from_millis(150),
        "durations={short_duration:?}, {long_duration:?}"
    );
}
