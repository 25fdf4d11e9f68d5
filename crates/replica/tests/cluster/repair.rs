//! Replicas that lose keys of their stores, or frames of their logs.

use std::time::Duration;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Effect, GroupId, GroupStore, ITEM_COLUMN, LOST_ITEM_FORMAT_VERSION};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::memory::MemoryDisk;

use crate::harness::{Cluster, GROUP, Operation, SECOND};

/// Returns a cluster whose replicas have checkpointed values in two columns.
fn create_cluster() -> Cluster {
    let mut cluster = Cluster::with_group(3, ReplicaConfig { snapshot_chunk_bytes: 100, ..ReplicaConfig::default() });
    (0..100).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.run_for(SECOND);
    (0..3).for_each(|index| _ = cluster.get_host(index).begin_checkpoint().unwrap());
    cluster.run_for(SECOND);
    cluster
}

/// Destroys the one-byte keys of machine `index` that equal `remainder` modulo 3.
fn damage_keys(cluster: &mut Cluster, index: usize, remainder: u8) {
    let disk = &cluster.machines[index].disk;
    while disk.damage_engine_range(1, |_, key| key.len() == 1 && key[0] % 3 == remainder) {}
    assert!(disk.scrub_engine());
}

fn wait_until_intact(cluster: &mut Cluster) {
    cluster.run_for(SECOND);
    cluster.wait_until(|cluster| {
        cluster.machines.iter().filter_map(|machine| machine.inspect_host()).all(|host| host.is_intact())
    });
}

#[test]
fn test_replicas_with_damage_to_different_keys_repair_each_other() {
    for damaged_count in 1..=3 {
        let mut cluster = create_cluster();
        let snapshot_count = cluster.get_host(1).get_statistics().installed_snapshot_count;
        (0..damaged_count).for_each(|index| damage_keys(&mut cluster, index, index as u8));
        wait_until_intact(&mut cluster);
        cluster.verify_groups();
        assert_eq!(cluster.get_host(1).get_statistics().installed_snapshot_count, snapshot_count);
    }
}

/// Returns how long the repair takes if the first `damaged_count` machines lose different keys, and `set_load` has
/// loaded their disks for good.
fn measure_loaded_repair(damaged_count: usize, set_load: fn(&MemoryDisk, bool)) -> Option<Duration> {
    let mut cluster = create_cluster();
    (0..damaged_count).for_each(|index| set_load(&cluster.machines[index].disk, true));
    cluster.run_for(SECOND);
    (0..damaged_count).for_each(|index| damage_keys(&mut cluster, index, index as u8));
    let duration = cluster.run_until(120 * SECOND, |cluster| {
        (0..damaged_count).all(|index| cluster.get_host(index).get_statistics().finished_repair_count > 0)
    })?;
    cluster.machines.iter().for_each(|machine| set_load(&machine.disk, false));
    wait_until_intact(&mut cluster);
    cluster.verify_groups();
    Some(duration)
}

#[test]
fn test_repair_yields_to_a_storage_near_its_backlog_but_finishes() {
    let idle_duration = measure_loaded_repair(1, |_, _| {}).unwrap();
    let duration = measure_loaded_repair(1, MemoryDisk::set_near_backlog);
    assert!(
        duration.is_some_and(|duration| (2 * idle_duration..25 * SECOND).contains(&duration)),
        "duration={duration:?}, idle_duration={idle_duration:?}"
    );
}

#[test]
fn test_repair_that_the_group_waits_for_does_not_yield() {
    let duration = measure_loaded_repair(3, MemoryDisk::set_near_backlog);
    assert!(duration.is_some_and(|duration| duration < 3 * SECOND), "duration={duration:?}");
}

#[test]
fn test_repair_keeps_a_minimum_rate_while_writes_are_refused() {
    for damaged_count in [1, 3] {
        let duration = measure_loaded_repair(damaged_count, MemoryDisk::set_backlogged);
        assert!(duration.is_some(), "damaged_count={damaged_count}");
    }
}

#[test]
fn test_two_damaged_replicas_serve_again_while_the_third_is_down() {
    let mut cluster = create_cluster();
    cluster.kill_process(2);
    (0..2).for_each(|index| damage_keys(&mut cluster, index, index as u8));
    wait_until_intact(&mut cluster);
    (0..50).for_each(|_| _ = cluster.write_durably(GROUP));
}

#[test]
fn test_two_lost_stores_keep_the_writes_that_only_their_logs_hold() {
    let mut cluster = create_cluster();
    cluster.isolate_machine(2);
    (0..2).for_each(|_| _ = cluster.write_durably(GROUP));
    for index in 0..2 {
        cluster.kill_process(index);
        cluster.machines[index].disk.lose_engine();
    }
    cluster.cycle_power();
    wait_until_intact(&mut cluster);
    cluster.verify_groups();
}

/// Lets the machines 0 and 1 checkpoint their applied entries, and restarts all machines.
fn checkpoint_and_cycle_power(cluster: &mut Cluster) {
    (0..2).for_each(|index| _ = cluster.wait_until(|cluster| cluster.get_host(index).begin_checkpoint().is_some()));
    cluster.run_for(SECOND);
    cluster.cycle_power();
}

#[test]
fn test_two_incomplete_replicas_update_the_intact_one_after_their_restart() {
    for full_indexes in [&[][..], &[0, 1], &[2]] {
        let mut cluster = create_cluster();
        cluster.isolate_machine(2);
        (0..2).for_each(|_| _ = cluster.write_durably(GROUP));
        let commit_index = cluster.get_status(0, GROUP).unwrap().commit_index;
        let disks: Vec<_> = full_indexes.iter().map(|&index| cluster.machines[index].disk.clone()).collect();
        disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() * 17 / 16));
        (0..2).for_each(|index| damage_keys(&mut cluster, index, 0));
        cluster.wait_until(|cluster| {
            (0..2).all(|index| cluster.get_status(index, GROUP).unwrap().commit_index > commit_index)
        });
        checkpoint_and_cycle_power(&mut cluster);
        let duration = cluster.run_until(60 * SECOND, |cluster| cluster.find_leader(GROUP).is_some());
        assert!(duration.is_some(), "no leader serves with full_indexes={full_indexes:?}");
        disks.iter().for_each(|disk| disk.set_capacity(1 << 40));
        wait_until_intact(&mut cluster);
        cluster.verify_groups();
    }
}

#[test]
fn test_incomplete_leader_yields_to_the_voter_that_has_the_missed_entries() {
    let mut cluster = create_cluster();
    cluster.isolate_machine(2);
    cluster.network.queue_filter = Some(|_, _, text| text.contains("RepairRequest"));
    damage_keys(&mut cluster, 1, 0);
    (0..2).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.run_for(SECOND);
    // Machine 0 is still intact, and so keeps no applied entry. It is the preferred leader.
    checkpoint_and_cycle_power(&mut cluster);
    damage_keys(&mut cluster, 0, 0);
    cluster.run_for(SECOND);
    cluster.release_messages();
    wait_until_intact(&mut cluster);
    cluster.verify_groups();
}

#[test]
fn test_loss_outlasts_restarts_and_follows_moved_values() {
    let mut cluster = create_cluster();
    cluster.network.queue_filter = Some(|_, _, text| text.contains("RepairRequest"));
    damage_keys(&mut cluster, 1, 0);
    cluster.run_for(SECOND);
    for _ in 0..3 {
        (0..5).for_each(|_| _ = cluster.write_durably(GROUP));
        cluster.cut_power(1);
        cluster.start_machine(1);
        cluster.run_for(SECOND);
        assert!(!cluster.machines[1].disk.scrub_engine() && !cluster.get_host(1).is_intact());
        assert_eq!(cluster.get_status(0, GROUP).unwrap().intact_voters.len(), 2);
    }
    cluster.release_messages();
    wait_until_intact(&mut cluster);
    cluster.verify_groups();
}

#[test]
fn test_damaged_data_is_discarded_only_after_its_loss_is_synced() {
    let mut cluster = create_cluster();
    cluster.machines[1].stalled_until = cluster.now + 2 * SECOND;
    damage_keys(&mut cluster, 1, 0);
    cluster.run_for(SECOND);
    assert!(cluster.machines[1].disk.scrub_engine());
    cluster.wait_until(|cluster| !cluster.machines[1].disk.scrub_engine());
}

#[test]
fn test_group_does_not_serve_after_every_replica_has_lost_a_key() {
    let mut cluster = create_cluster();
    (0..3).for_each(|index| damage_keys(&mut cluster, index, 0));
    cluster.run_for(SECOND);
    assert_eq!(cluster.run_until(10 * SECOND, |cluster| cluster.find_leader(GROUP).is_some()), None);
}

const DATA_GROUP: GroupId = GroupId(1);

/// Returns a cluster in which every replica of [`DATA_GROUP`] has lost the item `key`.
fn lose_item(key: &Key) -> Cluster {
    let mut cluster = create_cluster();
    cluster.create_group(DATA_GROUP, vec![0, 1, 2]);
    cluster.wait_for_convergence();
    let effect = Effect::Put { column: ITEM_COLUMN, key: key.clone(), value: Bytes::from("value") };
    cluster.get_host(0).get_leader_store(DATA_GROUP).unwrap().write(effect);
    cluster.run_for(SECOND);
    (0..3).for_each(|index| _ = cluster.get_host(index).begin_checkpoint().unwrap());
    cluster.run_for(SECOND);
    for machine in &cluster.machines {
        assert!(
            machine.disk.damage_engine_range(1, |_, stored_key| *stored_key == **key) && machine.disk.scrub_engine()
        );
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(DATA_GROUP), None, "a node of an earlier format could not decode the refusals");

    (0..3)
        .for_each(|index| _ = cluster.get_host(index).get_storage_mut().raise_format_version(LOST_ITEM_FORMAT_VERSION));
    cluster
}

#[test]
fn test_leader_that_reads_a_lost_item_fails_and_does_not_serve_again() {
    let key = Key::copy_from_slice(b"lost item");
    for is_scan in [false, true] {
        let mut cluster = lose_item(&key);
        let mut failed_indexes = Vec::new();
        while cluster.run_until(10 * SECOND, |cluster| cluster.find_leader(DATA_GROUP).is_some()).is_some() {
            let index = cluster.find_leader(DATA_GROUP).unwrap();
            assert!(!failed_indexes.contains(&index), "index={index}");
            let mut store = cluster.get_host(index).get_leader_store(DATA_GROUP).unwrap();
            assert!(store.get(ITEM_COLUMN, b"other item").is_none() && !store.has_failed());
            if is_scan {
                store.scan(ITEM_COLUMN, &KeyRange::ALL, Direction::Forward, &mut |_, _| true);
            } else {
                store.get(ITEM_COLUMN, &key);
            }
            assert!(store.has_failed());
            cluster.get_host(index).abandon_leadership(DATA_GROUP);
            failed_indexes.push(index);
        }
        assert!(!failed_indexes.is_empty());
    }
}

/// Makes the logs of `indexes` lose a frame that precedes those of `run_later`, and restarts all machines.
fn damage_logs(cluster: &mut Cluster, indexes: &[usize], run_later: impl FnOnce(&mut Cluster)) {
    const PATTERN: &str = "damaged frame";
    for &index in indexes {
        cluster.get_host(index).set_node_record(PATTERN, None);
    }
    cluster.run_for(SECOND / 4);
    run_later(cluster);
    for &index in indexes {
        cluster.kill_process(index);
        cluster.machines[index].has_damaged_log = true;
        assert_eq!(cluster.machines[index].disk.damage_log_contents(PATTERN.as_bytes()), 1);
    }
    cluster.cycle_power();
}

#[test]
fn test_two_truncated_logs_are_restored_from_the_third() {
    let mut cluster = create_cluster();
    damage_logs(&mut cluster, &[0, 1], |cluster| {
        cluster.write_durably(GROUP);
        cluster.run_for(SECOND);
    });
    cluster.verify_groups();
    cluster.cycle_power();
    cluster.verify_groups();
}

#[test]
fn test_group_elects_no_leader_without_a_write_that_only_truncated_logs_had() {
    let mut cluster = create_cluster();
    damage_logs(&mut cluster, &[0, 1], |cluster| {
        cluster.isolate_machine(2);
        cluster.write_durably(GROUP);
    });
    for _ in 0..2 {
        assert_eq!(cluster.run_until(10 * SECOND, |cluster| cluster.find_leader(GROUP).is_some()), None);
        cluster.cycle_power();
    }
}

#[test]
fn test_uncommitted_entries_of_one_truncated_log_block_no_election() {
    let mut cluster = create_cluster();
    damage_logs(&mut cluster, &[0], |cluster| {
        cluster.isolate_machine(0);
        cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
        cluster.run_for(SECOND / 4);
    });
    cluster.verify_groups();
}

#[test]
fn test_replaced_store_leaves_a_full_disk_only_if_another_replica_is_intact() {
    const STORE_BYTES: u64 = 1 << 30;
    for has_intact_replica in [true, false] {
        let mut cluster = create_cluster();
        cluster.kill_process(0);
        if !has_intact_replica {
            (1..3).for_each(|index| damage_keys(&mut cluster, index, 0));
            cluster.run_for(SECOND);
        }
        let disk = cluster.machines[0].disk.clone();
        disk.lose_engine();
        disk.keep_replaced_store(STORE_BYTES);
        disk.set_capacity(disk.get_used_bytes() + (8 << 20));
        cluster.start_machine(0);
        cluster.run_for(10 * SECOND);
        assert_eq!(disk.get_used_bytes() < STORE_BYTES, has_intact_replica);
        assert_eq!(cluster.get_host(0).is_intact(), has_intact_replica);
    }
}
