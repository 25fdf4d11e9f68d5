//! A follower whose disk fills while the other voters have space. All times are virtual.

use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupId, GroupStore};
use coppicedb_replica::ReplicaConfig;

use crate::harness::{Cluster, GROUP, MILLISECOND, SECOND};

const COLUMN: Column = Column(9);
const VALUE_BYTES: usize = 64 << 10;
/// The disk of machine 2 holds fewer than 512 values.
const CAPACITY_BYTES: u64 = 32 << 20;

fn create_cluster(log_memory_bytes: usize) -> Cluster {
    let cluster = Cluster::with_group(3, ReplicaConfig { log_memory_bytes, ..Default::default() });
    cluster.machines[2].disk.set_capacity(CAPACITY_BYTES);
    cluster
}

fn write_effect(cluster: &mut Cluster, group_id: GroupId, effect: Effect) {
    cluster.get_host(0).get_leader_store(group_id).unwrap().write(effect);
    cluster.write_durably(group_id);
}

fn write_values(cluster: &mut Cluster, value_count: u32) {
    let value = Bytes::from(vec![0; VALUE_BYTES]);
    for index in 0..value_count {
        let key = Key::copy_from_slice(&index.to_be_bytes());
        write_effect(cluster, GROUP, Effect::Put { column: COLUMN, key, value: value.clone() });
        cluster.run_for(20 * MILLISECOND);
    }
}

fn delete_values(cluster: &mut Cluster) {
    write_effect(cluster, GROUP, Effect::DeleteRange { column: COLUMN, range: KeyRange::ALL });
}

fn restart_follower(cluster: &mut Cluster) {
    cluster.kill_process(2);
    cluster.start_machine(2);
}

#[track_caller]
fn assert_follower_recovers(cluster: &mut Cluster) {
    let elapsed = cluster.run_until(120 * SECOND, |cluster| {
        let host = cluster.get_host(2);
        host.is_intact() && !host.get_storage().get_health().is_full && cluster.is_replicated()
    });
    assert!(
        elapsed.is_some(),
        "the follower has not recovered: used_bytes={}",
        cluster.machines[2].disk.get_used_bytes()
    );
    cluster.cycle_power();
    cluster.verify_groups();
}

#[test]
fn test_follower_frees_its_full_disk_after_a_deletion() {
    // With the larger log, the leader has every entry that the follower lacks in memory.
    for log_memory_bytes in [128 << 20, 1 << 20] {
        for should_restart in [false, true] {
            let mut cluster = create_cluster(log_memory_bytes);
            write_values(&mut cluster, 600);
            assert!(!cluster.get_host(2).get_storage().get_health().is_log_blocked);
            if should_restart {
                restart_follower(&mut cluster);
            }
            delete_values(&mut cluster);
            assert_follower_recovers(&mut cluster);
        }
    }
}

#[test]
fn test_copy_that_does_not_fit_is_replaced_after_a_deletion() {
    let mut cluster = create_cluster(1 << 20);
    cluster.kill_process(2);
    write_values(&mut cluster, 600);
    // A disk that is full makes the leader offer a snapshot instead of its spilled entries.
    cluster.machines[2].disk.set_capacity(cluster.machines[2].disk.get_used_bytes() + (16 << 10));
    cluster.start_machine(2);
    cluster.run_for(5 * SECOND);
    cluster.machines[2].disk.set_capacity(CAPACITY_BYTES);
    cluster.run_for(20 * SECOND);
    assert!(cluster.get_host(2).get_storage().get_health().is_full);
    delete_values(&mut cluster);
    assert_follower_recovers(&mut cluster);
}

/// Returns a cluster in which other data has taken nearly all free space of the machines `indexes` for 5 s.
fn create_exhausted_cluster(indexes: &[usize]) -> Cluster {
    let mut cluster = create_cluster(128 << 20);
    write_values(&mut cluster, 300);
    cluster.run_for(5 * SECOND);
    for _ in 0..50 {
        for disk in indexes.iter().map(|&index| &cluster.machines[index].disk) {
            disk.set_capacity(disk.get_used_bytes() + (256 << 10));
        }
        cluster.write_durably(GROUP);
        cluster.run_for(100 * MILLISECOND);
    }
    cluster
}

#[test]
fn test_deletion_commits_while_both_followers_lack_space() {
    let mut cluster = create_exhausted_cluster(&[1, 2]);
    assert!(cluster.write_durably(GROUP) < SECOND);
    delete_values(&mut cluster);
    cluster.wait_until(|cluster| {
        (1..3).all(|index| {
            let host = cluster.get_host(index);
            host.is_intact() && !host.get_storage().get_health().is_full
        })
    });
    assert_follower_recovers(&mut cluster);
}

#[test]
fn test_follower_without_space_keeps_its_store_while_the_quorum_needs_it() {
    let mut cluster = create_exhausted_cluster(&[2]);
    cluster.kill_process(1);
    for _ in 0..30 {
        assert!(cluster.write_durably(GROUP) < SECOND);
        cluster.run_for(SECOND);
        assert!(cluster.get_host(2).is_intact());
    }
}

#[test]
fn test_follower_keeps_its_store_during_a_brief_lack_of_space() {
    let mut cluster = create_exhausted_cluster(&[2]);
    write_values(&mut cluster, 100);
    cluster.machines[2].disk.set_capacity(1 << 30);
    cluster.verify_groups();
    let statistics = cluster.get_host(2).get_statistics();
    assert_eq!((statistics.installed_snapshot_count, statistics.repaired_bytes), (1, 0));
}

#[test]
fn test_each_refusing_replica_soon_gets_a_snapshot_if_own_data_fills_the_disk() {
    let mut cluster = create_cluster(128 << 20);
    let group_ids = [1, 2, 3].map(GroupId);
    group_ids.iter().for_each(|&group_id| cluster.create_group(group_id, vec![0, 1, 2]));
    cluster.wait_for_convergence();
    write_values(&mut cluster, 300);
    cluster.run_for(5 * SECOND);
    let mut commit_indexes = Vec::new();
    for step in 0..250 {
        let disk = &cluster.machines[2].disk;
        disk.set_capacity(disk.get_used_bytes() + (256 << 10));
        group_ids.iter().for_each(|&group_id| _ = cluster.write_durably(group_id));
        cluster.run_for(100 * MILLISECOND);
        if step == 50 {
            commit_indexes.extend(group_ids.map(|group_id| cluster.get_status(0, group_id).unwrap().commit_index));
        }
        assert!(step < 50 || cluster.get_host(2).get_storage().is_space_exhausted(), "step={step}");
    }
    for (group_id, commit_index) in group_ids.into_iter().zip(commit_indexes) {
        assert!(cluster.get_status(2, group_id).unwrap().last_index > commit_index, "group_id={group_id}");
    }
}

#[test]
fn test_follower_keeps_its_store_while_another_program_takes_all_free_space() {
    let mut cluster = create_exhausted_cluster(&[2]);
    for _ in 0..450 {
        let disk = &cluster.machines[2].disk;
        disk.set_capacity(disk.get_used_bytes() + (256 << 10));
        cluster.write_durably(GROUP);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.get_host(2).is_intact());
    }
}

#[test]
fn test_follower_deletes_only_the_store_that_has_shrunk() {
    let mut cluster = create_cluster(128 << 20);
    let shrinking_id = GroupId(1);
    cluster.create_group(shrinking_id, vec![0, 1, 2]);
    cluster.wait_for_convergence();
    for index in 0..80_u32 {
        let (key, value) = (Key::copy_from_slice(&index.to_be_bytes()), Bytes::from(vec![0; VALUE_BYTES]));
        write_effect(&mut cluster, shrinking_id, Effect::Put { column: COLUMN, key, value });
    }
    write_values(&mut cluster, 300);
    cluster.run_for(5 * SECOND);
    for _ in 0..200 {
        let disk = &cluster.machines[2].disk;
        disk.set_capacity(disk.get_used_bytes() + (256 << 10));
        cluster.write_durably(GROUP);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.get_host(2).is_intact());
    }
    assert!(cluster.get_host(2).get_storage().is_space_exhausted());
    let range = KeyRange { start: Key::copy_from_slice(&10_u32.to_be_bytes()), ..KeyRange::ALL };
    write_effect(&mut cluster, shrinking_id, Effect::DeleteRange { column: COLUMN, range });
    for _ in 0..450 {
        cluster.write_durably(GROUP);
        cluster.run_for(100 * MILLISECOND);
        assert!(cluster.machines[2].disk.get_used_bytes() > 300 * VALUE_BYTES as u64);
    }
    assert_follower_recovers(&mut cluster);
}

/// Deletes the first `value_count` values.
fn delete_first_values(cluster: &mut Cluster, value_count: u32) {
    let range = KeyRange { end: Key::copy_from_slice(&value_count.to_be_bytes()), ..KeyRange::ALL };
    write_effect(cluster, GROUP, Effect::DeleteRange { column: COLUMN, range });
}

/// Lets another program take all space that machine 2 frees for 45 s, and calls `write` every 100 ms.
fn take_freed_space(cluster: &mut Cluster, write: impl Fn(&mut Cluster)) {
    for _ in 0..450 {
        let disk = &cluster.machines[2].disk;
        disk.set_capacity(disk.get_used_bytes() + (256 << 10));
        write(cluster);
        cluster.run_for(100 * MILLISECOND);
    }
}

#[test]
fn test_follower_keeps_a_store_whose_missed_entries_have_left_the_leaders_memory() {
    for log_memory_bytes in [128 << 20, 1 << 20] {
        let mut cluster = create_cluster(log_memory_bytes);
        write_values(&mut cluster, 300);
        cluster.run_for(5 * SECOND);
        take_freed_space(&mut cluster, |cluster| write_values(cluster, 1));
        assert!(cluster.get_host(2).is_intact(), "log_memory_bytes={log_memory_bytes}");
        cluster.machines[2].disk.set_capacity(1 << 30);
        assert_follower_recovers(&mut cluster);
    }
}

#[test]
#[should_panic(expected = "known issue 741")]
fn test_follower_keeps_a_shrunk_store_while_another_program_takes_all_free_space() {
    let mut cluster = create_exhausted_cluster(&[2]);
    assert!(cluster.get_host(2).is_intact());
    delete_first_values(&mut cluster, 100);
    take_freed_space(&mut cluster, |cluster| _ = cluster.write_durably(GROUP));
    assert!(cluster.get_host(2).is_intact(), "known issue 741");
}

#[test]
#[should_panic(expected = "known issue 740")]
fn test_small_deletion_frees_space_on_an_exhausted_follower() {
    // The store has 300 values, so 8 are less than one part in 32.
    for (value_count, message) in [(100, "the control has failed"), (8, "known issue 740")] {
        let mut cluster = create_exhausted_cluster(&[2]);
        let initial_bytes = cluster.machines[2].disk.get_used_bytes();
        delete_first_values(&mut cluster, value_count);
        cluster.run_for(120 * SECOND);
        let used_bytes = cluster.machines[2].disk.get_used_bytes();
        let max_bytes = initial_bytes - u64::from(value_count) * VALUE_BYTES as u64 / 2;
        assert!(used_bytes <= max_bytes, "{message}: used_bytes={used_bytes} exceeds max_bytes={max_bytes}");
    }
}

#[test]
fn test_follower_that_the_quorum_needs_keeps_the_space_for_a_deletion() {
    let mut cluster = create_cluster(128 << 20);
    write_values(&mut cluster, 600);
    assert!(!cluster.get_host(2).get_storage().get_health().is_log_blocked);
    cluster.kill_process(1);
    cluster.run_for(30 * SECOND);
    assert!(!cluster.get_host(2).get_storage().get_health().is_log_blocked);
    cluster.start_machine(1);
    cluster.write_durably(GROUP);
    cluster.wait_until(|cluster| cluster.get_host(0).is_leader(GROUP));
    delete_values(&mut cluster);
    assert_follower_recovers(&mut cluster);
}

#[test]
fn test_exhausted_follower_that_the_quorum_needs_receives_a_backlog_that_fits() {
    let mut cluster = create_cluster(128 << 20);
    cluster.machines[2].disk.set_capacity(1 << 30);
    write_values(&mut cluster, 4_000);
    cluster.run_for(5 * SECOND);
    let disk = &cluster.machines[2].disk;
    disk.set_capacity(disk.get_used_bytes() + (7 << 20));
    cluster.run_for(SECOND);
    write_values(&mut cluster, 20);
    assert!(cluster.get_host(2).get_storage().is_space_exhausted());
    cluster.kill_process(1);
    assert!(cluster.write_durably(GROUP) < 2 * SECOND);
}
