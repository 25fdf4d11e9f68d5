//! Members whose checkpoints or compactions hang while their logs sync. All times are virtual.

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, GroupStore};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::SpaceId;

use crate::harness::{Cluster, GROUP, MILLISECOND, Operation, SECOND};

/// Starts a checkpoint on machine `index` that does not finish, and then adds `size_bytes` to its write buffer.
fn block_checkpoint(cluster: &mut Cluster, index: usize, size_bytes: usize) {
    cluster.run_for(SECOND);
    cluster.machines[index].are_checkpoints_blocked = true;
    let host = cluster.get_host(index);
    host.begin_checkpoint().unwrap();
    host.get_storage_mut().put(SpaceId(1 << 40), b"key", &vec![0; size_bytes]);
}

#[test]
fn test_leader_hands_off_while_its_checkpoint_hangs() {
    for (size_bytes, expected_seconds) in [(1 << 20, 5), (0, 60)] {
        let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
        block_checkpoint(&mut cluster, 0, size_bytes);
        for seconds in 1..=90 {
            cluster.run_for(SECOND);
            let expected_leader = Some(usize::from(seconds > expected_seconds));
            let is_expected = seconds == expected_seconds || cluster.find_leader(GROUP) == expected_leader;
            assert!(is_expected, "seconds={seconds}, size_bytes={size_bytes}");
        }
        cluster.machines[0].are_checkpoints_blocked = false;
        cluster.wait_for_convergence();
    }
}

#[test]
fn test_leader_stays_while_its_late_checkpoint_makes_progress() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    block_checkpoint(&mut cluster, 0, 1 << 20);
    for _ in 0..30 {
        cluster.run_for(3 * SECOND);
        assert!(cluster.get_host(0).get_storage().get_health().is_backlogged);
        assert_eq!(cluster.find_leader(GROUP), Some(0));
        cluster.machines[0].disk.record_checkpoint_progress(1);
    }
}

#[test]
fn test_leader_hands_off_only_if_its_compaction_hangs_during_a_backlog() {
    for (is_backlogged, stalled_ticks, expected_leader) in [(true, 50, 1), (true, 40, 0), (false, 50, 0)] {
        let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
        cluster.machines[0].disk.set_backlogged(is_backlogged);
        cluster.machines[0].disk.set_stalled_compaction_ticks(stalled_ticks);
        cluster.run_for(20 * SECOND);
        let leader = cluster.find_leader(GROUP);
        assert_eq!(leader, Some(expected_leader), "is_backlogged={is_backlogged}, stalled_ticks={stalled_ticks}");
    }
}

#[test]
fn test_group_keeps_one_leader_while_the_checkpoints_of_all_replicas_hang() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    (0..3).for_each(|index| block_checkpoint(&mut cluster, index, 1 << 20));
    cluster.run_for(8 * SECOND);
    let term = cluster.get_status(0, GROUP).unwrap().term;
    cluster.run_for(20 * SECOND);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().term, term);
}

#[test]
fn test_write_buffer_of_a_follower_stays_bounded_while_its_checkpoint_hangs() {
    // With the smaller log, the follower needs snapshots, each of which is one chunk.
    for log_memory_bytes in [64 << 20, 512 << 10] {
        let mut cluster = Cluster::with_group(3, ReplicaConfig { log_memory_bytes, ..Default::default() });
        block_checkpoint(&mut cluster, 2, 0);
        let mut sizes = Vec::new();
        for _ in 0..2 {
            for _ in 0..250 {
                let value = Bytes::from(vec![0; 128 << 10]);
                let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(b"key"), value };
                cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
                cluster.write_durably(GROUP);
                cluster.run_for(100 * MILLISECOND);
            }
            let statistics = cluster.get_host(2).get_storage().get_statistics();
            sizes.push((statistics.write_buffer_bytes, statistics.log_written_bytes));
        }
        let is_bounded = sizes[1].0 == sizes[0].0 && sizes[1].1 - sizes[0].1 < 1 << 20;
        assert!(is_bounded, "sizes={sizes:?}, log_memory_bytes={log_memory_bytes}");
        cluster.machines[2].are_checkpoints_blocked = false;
        cluster.wait_for_convergence();
    }
}

#[test]
fn test_group_commits_while_one_follower_is_down_and_the_checkpoint_of_the_other_hangs() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    block_checkpoint(&mut cluster, 2, 64 << 20);
    cluster.write_durably(GROUP);
    cluster.kill_process(1);
    let id = cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
    let duration = cluster.run_until(20 * SECOND, |cluster| cluster.oracle.is_acknowledged(id));
    assert!(duration.is_some(), "the write has not committed");
}

#[test]
#[should_panic(expected = "known issue 232")]
fn test_group_commits_while_one_follower_is_down_and_the_other_is_far_behind() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    block_checkpoint(&mut cluster, 2, 64 << 20);
    for number in 0..200u32 {
        let (key, value) = (Key::copy_from_slice(&number.to_be_bytes()), Bytes::from(vec![0; 128 << 10]));
        cluster.get_host(0).get_leader_store(GROUP).unwrap().write(Effect::Put { column: Column(9), key, value });
        cluster.write_durably(GROUP);
    }
    cluster.kill_process(1);
    let id = cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
    let duration = cluster.run_until(20 * SECOND, |cluster| cluster.oracle.is_acknowledged(id));

    // The group commits again once the follower's disk works.
    cluster.machines[2].are_checkpoints_blocked = false;
    cluster.write_durably(GROUP);
    assert!(duration.is_some(), "known issue 232: the write has not committed");
}

#[test]
fn test_leader_is_paced_to_a_needed_follower_whose_memory_stays_bounded() {
    const ALLOWANCE_BYTES: usize = 1 << 20;
    let config = ReplicaConfig { max_uncommitted_bytes: ALLOWANCE_BYTES, ..Default::default() };
    let mut cluster = Cluster::with_group(3, config);
    block_checkpoint(&mut cluster, 2, 64 << 20);
    cluster.kill_process(1);
    cluster.run_for(SECOND);
    let get_buffer_bytes =
        |cluster: &mut Cluster| cluster.get_host(2).get_storage().get_statistics().write_buffer_bytes;
    let initial_bytes = get_buffer_bytes(&mut cluster);
    for seconds in 0..40 {
        // Clients offer 1 MB/s.
        for _ in 0..100 {
            for index in 0..10 {
                let key = Key::copy_from_slice(&(cluster.now.0 + index).to_be_bytes());
                let effect = Effect::Put { column: Column(9), key, value: Bytes::from(vec![0; 1_000]) };
                if !cluster.get_host(0).is_backlogged(GROUP) {
                    cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
                }
            }
            cluster.run_for(10 * MILLISECOND);
        }
        let id = cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
        let latency = cluster.run_until(3 * SECOND, |cluster| cluster.oracle.is_acknowledged(id));
        assert!(latency.is_some(), "a write has not committed after seconds={seconds}");
    }
    let grown_bytes = (get_buffer_bytes(&mut cluster) - initial_bytes) as usize;
    assert!((ALLOWANCE_BYTES / 2..ALLOWANCE_BYTES * 2).contains(&grown_bytes), "grown_bytes={grown_bytes}");
}
