//! Snapshots that are copied as files, and the faults that interrupt them. All times are virtual.

use coppicedb_protocol::GroupId;
use coppicedb_replica::ReplicaConfig;

use crate::harness::{Cluster, GROUP, SECOND};

/// A group with a small log, which is about to be copied slowly to machine 3.
fn start_copy() -> Cluster {
    let config = ReplicaConfig {
        log_memory_bytes: 16 << 10,
        snapshot_chunk_bytes: 128,
        snapshot_bytes_per_second: 200,
        ..Default::default()
    };
    let mut cluster = Cluster::with_group(4, config);
    write_many(&mut cluster, 100);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster
}

fn write_many(cluster: &mut Cluster, write_count: usize) {
    (0..write_count).for_each(|_| _ = cluster.write_durably(GROUP));
}

fn sum_sent_bytes(cluster: &Cluster) -> u64 {
    let hosts = cluster.machines.iter().filter_map(|machine| machine.inspect_host());
    hosts.map(|host| host.get_statistics().sent_snapshot_bytes).sum()
}

fn measure_copy_bytes() -> u64 {
    let mut cluster = start_copy();
    cluster.wait_for_convergence();
    sum_sent_bytes(&cluster)
}

/// Returns a cluster that has sent two thirds of its copy.
fn interrupt_copy() -> Cluster {
    let (mut cluster, copy_bytes) = (start_copy(), measure_copy_bytes());
    cluster.wait_until(|cluster| sum_sent_bytes(cluster) > copy_bytes * 2 / 3);
    cluster
}

/// Runs until machine 3 has all files, and has not begun the checkpoint after them.
fn import_files(cluster: &mut Cluster) {
    cluster.wait_until(|cluster| !cluster.get_host(3).get_storage().list_spaces().is_empty());
    assert!(!cluster.get_host(3).has_replica(GROUP));
}

#[test]
fn test_copy_continues_after_a_handoff_and_after_a_silence_of_its_receiver() {
    let copy_bytes = measure_copy_bytes();
    // After 300 writes, the new leader has the entry of the copy only in a spill file.
    for (placement, write_count, is_silent) in [([1, 0, 3], 3, false), ([1, 0, 3], 300, false), ([0, 1, 3], 3, true)] {
        let mut cluster = start_copy();
        cluster.config.min_spill_limit_bytes = 1 << 20;
        cluster.kill_process(1);
        cluster.start_machine(1);
        cluster.wait_until(|cluster| sum_sent_bytes(cluster) > copy_bytes / 3);
        write_many(&mut cluster, write_count);
        if is_silent {
            cluster.isolate_machine(3);
        }
        cluster.set_placement(GROUP, placement.to_vec());
        cluster.wait_until(|cluster| cluster.find_leader(GROUP) == Some(placement[0]));
        assert!(!cluster.get_host(3).has_replica(GROUP));
        cluster.run_for(8 * SECOND);
        cluster.network.cut_links.clear();
        cluster.verify_groups();
        let sent_bytes = sum_sent_bytes(&cluster);
        assert!(
            sent_bytes < copy_bytes * 4 / 3,
            "placement={placement:?}, write_count={write_count}, sent_bytes={sent_bytes}, copy_bytes={copy_bytes}"
        );
    }
}

#[test]
fn test_copy_from_before_the_recovery_of_its_group_catches_up() {
    let mut cluster = interrupt_copy();
    for index in [1, 2] {
        cluster.kill_process(index);
        cluster.remove_node(cluster.machines[index].node_id);
    }
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_none());
    let last_position = cluster.get_host(0).describe_survivor(GROUP).unwrap().last_position;
    cluster.get_host(0).recover_group(GROUP, last_position, Vec::new());
    cluster.set_placement(GROUP, vec![0, 3]);
    cluster.verify_groups();
}

#[test]
fn test_copy_that_is_interrupted_late_sends_only_its_rest_or_starts_again_once() {
    let copy_bytes = measure_copy_bytes();
    let (rest_bytes, whole_bytes) = (1..copy_bytes * 2 / 3, copy_bytes..2 * copy_bytes);
    for (placement, isolated_index, expected_bytes) in
        [([1, 0, 3], None, &rest_bytes), ([0, 1, 3], Some(3), &rest_bytes), ([1, 0, 3], Some(0), &whole_bytes)]
    {
        let mut cluster = interrupt_copy();
        let earlier_bytes = sum_sent_bytes(&cluster);
        if let Some(index) = isolated_index {
            cluster.isolate_machine(index);
        }
        cluster.set_placement(GROUP, placement.to_vec());
        write_many(&mut cluster, 3);
        cluster.run_for(8 * SECOND);
        cluster.network.cut_links.clear();
        cluster.verify_groups();
        let later_bytes = sum_sent_bytes(&cluster) - earlier_bytes;
        assert!(
            expected_bytes.contains(&later_bytes),
            "isolated_index={isolated_index:?}, later_bytes={later_bytes}, copy_bytes={copy_bytes}"
        );
    }
}

#[test]
fn test_copy_starts_again_after_the_loss_of_its_source() {
    for lose_machine in [Cluster::isolate_machine, Cluster::kill_process] {
        let mut cluster = interrupt_copy();
        lose_machine(&mut cluster, 0);
        write_many(&mut cluster, 3);
        let duration = cluster.wait_until(|cluster| cluster.get_host(3).has_replica(GROUP));
        assert!(duration < 25 * SECOND, "duration={duration:?} includes the expiry of the import");
        cluster.network.cut_links.clear();
        cluster.kill_process(0);
        cluster.start_machine(0);
        cluster.verify_groups();
    }
}

#[test]
fn test_copy_starts_again_after_a_restart_of_either_end() {
    for stop_machine in [Cluster::kill_process, Cluster::cut_power] {
        for index in [0, 3] {
            let mut cluster = interrupt_copy();
            stop_machine(&mut cluster, index);
            cluster.start_machine(index);
            write_many(&mut cluster, 2);
            cluster.verify_groups();
        }
    }
}

#[test]
fn test_copy_is_sent_once_more_to_a_receiver_that_restarts_from_a_checkpoint_within_it() {
    let copy_bytes = measure_copy_bytes();
    for stop_machine in [Cluster::kill_process, Cluster::cut_power] {
        let mut cluster = interrupt_copy();
        cluster.wait_until(|cluster| cluster.get_host(3).begin_checkpoint().is_some());
        write_many(&mut cluster, 2);
        cluster.run_for(SECOND);
        stop_machine(&mut cluster, 3);
        write_many(&mut cluster, 2);
        cluster.start_machine(3);
        assert!(!cluster.get_host(3).has_replica(GROUP));
        let earlier_bytes = sum_sent_bytes(&cluster);
        cluster.verify_groups();
        let later_bytes = sum_sent_bytes(&cluster) - earlier_bytes;
        let expected_bytes = copy_bytes * 2 / 3..copy_bytes * 4 / 3;
        assert!(expected_bytes.contains(&later_bytes), "later_bytes={later_bytes}, copy_bytes={copy_bytes}");
    }
}

#[test]
fn test_installation_of_an_older_export_keeps_the_term() {
    let mut cluster = start_copy();
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.kill_process(2);
    write_many(&mut cluster, 1_000);
    cluster.start_machine(2);
    let sent_bytes = sum_sent_bytes(&cluster);
    cluster.wait_until(|cluster| sum_sent_bytes(cluster) > sent_bytes);
    let export_term = cluster.get_status(0, GROUP).unwrap().term;
    cluster.set_placement(GROUP, vec![1, 0, 2]);
    let mut term = 0;
    cluster.wait_until(|cluster| {
        let previous_term = std::mem::replace(&mut term, cluster.get_status(2, GROUP).unwrap().term);
        assert!(term >= previous_term, "term={term} follows previous_term={previous_term}");
        cluster.get_host(2).get_statistics().installed_snapshot_count > 0
    });
    assert!(term > export_term && cluster.get_host(1).get_statistics().sent_snapshot_bytes == 0, "term={term}");
    cluster.verify_groups();
}

#[test]
fn test_files_that_no_checkpoint_has_covered_do_not_reach_a_later_store() {
    let mut cluster = start_copy();
    import_files(&mut cluster);
    let image = cluster.machines[3].disk.create_image();
    cluster.kill_process(3);
    cluster.machines[3].disk.restore_image(&image);
    cluster.isolate_machine(3);
    cluster.start_machine(3);
    // Only the log has this empty store at the next start.
    cluster.get_host(3).create_group(GroupId(77));
    cluster.run_for(SECOND);
    cluster.kill_process(3);
    cluster.start_machine(3);
    assert_eq!(cluster.get_host(3).get_storage().list_spaces(), []);
    cluster.network.cut_links.clear();
    write_many(&mut cluster, 20);
    cluster.verify_groups();
}

#[test]
fn test_files_are_installed_only_after_a_later_checkpoint() {
    let mut cluster = start_copy();
    import_files(&mut cluster);
    cluster.machines[3].are_checkpoints_blocked = true;
    cluster.run_for(5 * SECOND);
    assert!(!cluster.get_host(3).has_replica(GROUP));
    cluster.machines[3].are_checkpoints_blocked = false;
    cluster.verify_groups();
}

#[test]
fn test_files_that_are_damaged_before_their_installation_are_copied_again() {
    let mut cluster = start_copy();
    import_files(&mut cluster);
    cluster.machines[3].are_checkpoints_blocked = true;
    let disk = cluster.machines[3].disk.clone();
    assert!(disk.damage_engine_range(5, |_, _| true) && disk.scrub_engine());
    cluster.run_for(SECOND);
    cluster.machines[3].are_checkpoints_blocked = false;
    cluster.verify_groups();
    assert_eq!(cluster.get_host(3).get_statistics().repaired_bytes, 0);
}

#[test]
fn test_store_that_loses_keys_before_its_export_is_not_copied() {
    let mut cluster = start_copy();
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.get_host(0).begin_checkpoint().unwrap();
    cluster.run_for(SECOND);
    // The checkpoint of the export begins, and ends only after the damaged keys were discarded.
    cluster.machines[0].are_checkpoints_blocked = true;
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.wait_until(|cluster| cluster.get_host(0).get_storage().is_checkpoint_running());
    let disk = cluster.machines[0].disk.clone();
    assert!(disk.damage_engine_range(5, |_, _| true));
    cluster.wait_until(|_| !disk.scrub_engine());
    cluster.machines[0].are_checkpoints_blocked = false;
    cluster.verify_groups();
}

#[test]
fn test_damage_that_the_source_meets_during_a_copy_is_repaired_first() {
    let mut cluster = start_copy();
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.get_host(0).begin_checkpoint().unwrap();
    cluster.run_for(SECOND);
    assert!(cluster.machines[0].disk.damage_engine_range(5, |_, _| true));
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.wait_until(|cluster| cluster.get_host(0).get_statistics().finished_repair_count > 0);
    cluster.verify_groups();
}
