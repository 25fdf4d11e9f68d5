//! A bulk load beside a follower that is slower than the rest of its group.

use bytes::Bytes;
use coppicedb_budget::Observation;
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, GroupStore};
use coppicedb_replica::ReplicaConfig;

use crate::harness::{Cluster, GROUP, MILLISECOND, SECOND};

const VALUE_BYTES: usize = 1_000;
/// Bulk writes wait for a follower that lacks between about 80 and 320 entries.
const LAG_STEP_BYTES: usize = 10 * VALUE_BYTES;
/// Each round lasts 20 ms, and offers one write.
const ROUND_COUNT: usize = 3_000;

fn create_cluster() -> Cluster {
    // Each append message has one entry.
    let config =
        ReplicaConfig { lag_step_bytes: LAG_STEP_BYTES, max_batch_bytes: 2 * VALUE_BYTES, ..Default::default() };
    let mut cluster = Cluster::with_group(3, config);
    assert_eq!(cluster.find_leader(GROUP), Some(0));
    cluster.network.queue_filter = Some(|_, receiver, text| receiver == 2 && text.contains("Append {"));
    cluster
}

/// Lets machine 2 receive the append messages up to its next entry.
fn deliver_entry(cluster: &mut Cluster) {
    let filter = cluster.network.queue_filter.take();
    let last_index = cluster.get_status(2, GROUP).unwrap().last_index;
    while !cluster.network.queued_messages.is_empty() && cluster.get_status(2, GROUP).unwrap().last_index == last_index
    {
        cluster.network.queue_filter = None;
        let (sender, to, message) = cluster.network.queued_messages.remove(0);
        cluster.send_message(sender, to, &message);
        cluster.network.queue_filter = filter;
        cluster.run_step();
    }
    cluster.network.queue_filter = filter;
}

/// Offers a write in each round, and calls `finish_round` with the round's number. Returns the number of admitted writes.
fn run_load(cluster: &mut Cluster, mut finish_round: impl FnMut(&mut Cluster, usize)) -> usize {
    let mut admitted_count = 0;
    for round in 0..ROUND_COUNT {
        if !cluster.get_host(0).should_pause_bulk_writes(GROUP) {
            let key = Key::copy_from_slice(&round.to_be_bytes());
            let effect = Effect::Put { column: Column(9), key, value: Bytes::from(vec![7; VALUE_BYTES]) };
            cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
            admitted_count += 1;
        }
        cluster.run_for(20 * MILLISECOND);
        finish_round(cluster, round);
    }
    admitted_count
}

fn count_missing_entries(cluster: &Cluster) -> u64 {
    cluster.get_status(0, GROUP).unwrap().last_index - cluster.get_status(2, GROUP).unwrap().last_index
}

fn deliver_every(round_count: usize) -> impl Fn(&mut Cluster, usize) {
    move |cluster, round| {
        if round.is_multiple_of(round_count) {
            deliver_entry(cluster);
        }
    }
}

#[test]
fn test_bulk_load_keeps_to_the_rate_of_a_slow_follower() {
    let mut cluster = create_cluster();
    let admitted_count = run_load(&mut cluster, deliver_every(3));
    let missing_count = count_missing_entries(&cluster);
    assert!(missing_count < 160, "missing_count={missing_count}, admitted_count={admitted_count}");
    assert!((ROUND_COUNT / 3..ROUND_COUNT / 2).contains(&admitted_count), "admitted_count={admitted_count}");
    cluster.release_messages();
    cluster.run_for(SECOND);
    assert!(!cluster.get_host(0).should_pause_bulk_writes(GROUP));
}

#[test]
fn test_very_slow_or_stalled_follower_delays_a_bulk_load_only_briefly() {
    for (round_count, min_admitted_count) in [(50, ROUND_COUNT / 2), (usize::MAX, ROUND_COUNT * 4 / 5)] {
        let mut cluster = create_cluster();
        let deliver_early = deliver_every(1);
        let deliver_late = deliver_every(round_count);
        let admitted_count = run_load(&mut cluster, |cluster, round| {
            if round < 50 { deliver_early(cluster, round) } else { deliver_late(cluster, round) }
        });
        assert!(admitted_count >= min_admitted_count, "round_count={round_count}, admitted_count={admitted_count}");
        assert!(!cluster.get_host(0).should_pause_bulk_writes(GROUP), "round_count={round_count}");
    }
}

#[test]
fn test_no_write_waits_for_a_follower_that_is_down() {
    let mut cluster = create_cluster();
    cluster.kill_process(2);
    assert_eq!(run_load(&mut cluster, |_, _| ()), ROUND_COUNT);
}

#[test]
fn test_no_write_waits_for_a_follower_beside_the_foreground() {
    let mut cluster = create_cluster();
    let mut observation = Observation::default();
    observation.request_count = 100;
    cluster.config.budget.record_observation(observation, 3_600 * SECOND);
    assert_eq!(run_load(&mut cluster, deliver_every(3)), ROUND_COUNT);
}
