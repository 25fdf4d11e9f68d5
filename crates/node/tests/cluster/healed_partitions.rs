//! The time from the end of a partition until every group serves, in virtual time.

use crate::*;
use std::ops::Range;

const SECOND: Duration = Duration::from_secs(1);
const NODE_COUNT: usize = 5;

fn block_links(cluster: &mut Cluster, left_indices: Range<usize>, right_indices: Range<usize>) {
    let pairs = left_indices.flat_map(|left| right_indices.clone().map(move |right| (left, right)));
    cluster.blocked_links.extend(pairs.flat_map(|(left, right)| [(left, right), (right, left)]));
}

/// Node 0 returns with an old disk, and reaches only node 1, which has missed the same writes.
fn measure_outage_after_healing(seed: u64) -> Duration {
    let mut rng = fastrand::Rng::with_seed(seed);
    let log_memory_bytes = if rng.bool() { 16 << 10 } else { 64 << 20 };
    let mut cluster = Cluster::bootstrap_cluster(NODE_COUNT, seed, |_, config| {
        config.replica.log_memory_bytes = log_memory_bytes;
        config.replica.snapshot_chunk_bytes = 4 << 10;
    });
    let table = Table::create_table(&mut cluster);
    table.put_items(&mut cluster, 2, 0..200, 0);
    (0..3).for_each(|_| table.split_and_migrate(&mut cluster, 2));
    let backup = cluster.disks[0].create_image();
    cluster.isolate_node(1);
    cluster.advance_time(3 * SECOND);
    (1..=5).for_each(|value| table.put_items(&mut cluster, 2, 0..200, value));
    cluster.advance_time(Duration::from_millis(rng.u64(..15_000)));

    cluster.crash_node(0);
    cluster.disks[0].restore_image(&backup);
    if rng.bool() {
        cluster.disks[0].lose_power();
    }
    cluster.blocked_links.clear();
    cluster.queued_frames.clear();
    block_links(&mut cluster, 0..2, 2..NODE_COUNT);
    cluster.start_node(0);
    cluster.advance_time(Duration::from_millis(rng.u64(2_000..40_000)));

    if rng.bool() {
        cluster.queued_frames.clear();
    }
    cluster.heal_network();
    let healed_at = cluster.now;
    for gateway in 0..NODE_COUNT {
        // A gateway refuses at once the requests for a group that has long had no leader.
        cluster.poll_until(|cluster| {
            let keys = (0..200).map(|id| table.build_key(id)).collect();
            cluster.execute_request(gateway, ClientRequest::Read(keys, 1)).is_ok()
        });
        table.assert_values(&mut cluster, gateway, 0..200, 5);
    }
    table.put_items(&mut cluster, rng.usize(..NODE_COUNT), 0..200, 6);
    assert_committed(&cluster.execute_request(0, table.create_transaction(1, vec![table.create_write(0, 7)])));
    cluster.now - healed_at
}

#[test]
fn test_groups_serve_soon_after_a_partition_around_an_old_disk_heals() {
    for seed in 0..8 {
        let outage = measure_outage_after_healing(seed);
        assert!(outage < 3 * SECOND, "seed={seed}, outage={outage:?}");
    }
}
