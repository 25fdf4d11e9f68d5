//! Members that miss more entries than their peers keep in memory.

use bytes::Bytes;
use coppicedb_budget::{Budget, JobKind, Observation, Step};
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, GroupStore};
use coppicedb_replica::{ReplicaConfig, ReplicaStatistics};
use coppicedb_storage::SpillDirectory;
use coppicedb_storage::memory::DiskImage;

use crate::harness::{Cluster, GROUP, MILLISECOND, Operation, SECOND};

const LOG_MEMORY_BYTES: usize = 64 << 10;
const VALUE_BYTES: u64 = 2_000;
const WRITE_COUNT: u64 = 300;
const MISSED_BYTES: u64 = VALUE_BYTES * WRITE_COUNT;

fn create_cluster(min_spill_limit_bytes: u64) -> Cluster {
    Cluster::with_group(
        3,
        ReplicaConfig { log_memory_bytes: LOG_MEMORY_BYTES, min_spill_limit_bytes, ..Default::default() },
    )
}

fn write_value(cluster: &mut Cluster, size_bytes: u64) {
    cluster.write_durably(GROUP);
    let key = Key::copy_from_slice(&cluster.now.0.to_be_bytes());
    let effect = Effect::Put { column: Column(9), key, value: Bytes::from(vec![7; size_bytes as usize]) };
    let leader = cluster.find_leader(GROUP).unwrap();
    cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(effect);
    cluster.run_for(20 * MILLISECOND);
}

fn write_values(cluster: &mut Cluster) {
    (0..WRITE_COUNT).for_each(|_| write_value(cluster, VALUE_BYTES));
    cluster.run_for(SECOND);
}

/// Returns a cluster whose machine 2 is down, and has missed [`MISSED_BYTES`].
fn create_lagging_cluster() -> Cluster {
    let mut cluster = create_cluster(u64::MAX);
    cluster.cut_power(2);
    write_values(&mut cluster);
    for index in 0..2 {
        assert!(cluster.get_host(index).get_statistics().log_bytes <= LOG_MEMORY_BYTES as u64);
        assert!(count_files(&cluster, index) > 0);
    }
    cluster
}

fn count_files(cluster: &Cluster, index: usize) -> usize {
    cluster.machines[index].disk.list_spill_files().unwrap().len()
}

fn sum_statistic(cluster: &mut Cluster, get_value: fn(ReplicaStatistics) -> u64) -> u64 {
    (0..3).map(|index| get_value(cluster.get_host(index).get_statistics())).sum()
}

/// Starts machine `index`, and checks its snapshot count, that the replicas become equal, and that no file remains.
#[track_caller]
fn assert_recovery(cluster: &mut Cluster, index: usize, expected_snapshot_count: u64) {
    cluster.start_machine(index);
    cluster.wait_for_convergence();
    cluster.verify_groups();
    assert_eq!(cluster.get_host(index).get_statistics().installed_snapshot_count, expected_snapshot_count);
    cluster.wait_until(|cluster| (0..3).all(|index| count_files(cluster, index) == 0));
}

#[test]
fn test_returning_follower_gets_only_the_missed_entries_from_the_disk() {
    let mut cluster = create_lagging_cluster();
    let spilled_bytes = cluster.get_host(0).get_statistics().spilled_bytes;
    assert_recovery(&mut cluster, 2, 0);
    let sent_bytes = sum_statistic(&mut cluster, |statistics| statistics.sent_spilled_bytes);
    assert!((MISSED_BYTES / 2..spilled_bytes * 11 / 10).contains(&sent_bytes), "sent_bytes={sent_bytes}");
}

#[test]
fn test_catch_up_from_the_disk_yields_to_the_foreground_of_its_receiver() {
    let measure_catch_up = |request_count: u32| {
        let mut cluster = create_cluster(u64::MAX);
        cluster.cut_power(2);
        (0..1_000).for_each(|_| write_value(&mut cluster, 20_000));
        // The foreground stays delayed, and another job stays in debt, until that time.
        let (budget, end_time) = (Budget::default(), 3_600 * SECOND);
        let mut observation = Observation::default();
        observation.request_count = request_count;
        observation.record_delay(SECOND);
        (0..20).for_each(|index| budget.record_observation(observation, end_time + index * SECOND));
        let _ = budget.charge_step(Step::from_bytes(JobKind::Scan, 1 << 20), SECOND, end_time);
        cluster.config.budget = budget;
        cluster.start_machine(2);
        let duration = cluster.wait_for_convergence();
        assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 0);
        duration
    };
    let [idle_duration, busy_duration] = [0, 100].map(measure_catch_up);
    assert!(3 * idle_duration < 2 * busy_duration, "idle_duration={idle_duration:?}, busy_duration={busy_duration:?}");
}

#[test]
fn test_follower_catches_up_from_the_disk_under_writes_and_message_loss() {
    let mut cluster = create_lagging_cluster();
    cluster.network.loss_probability = 0.03;
    cluster.network.duplicate_probability = 0.1;
    cluster.start_machine(2);
    write_values(&mut cluster);
    assert_recovery(&mut cluster, 2, 0);
}

#[test]
fn test_deposed_leader_replaces_its_uncommitted_entries_with_spilled_ones() {
    let mut cluster = create_cluster(u64::MAX);
    cluster.isolate_machine(0);
    for _ in 0..5 {
        cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
        cluster.run_for(20 * MILLISECOND);
    }
    cluster.kill_process(0);
    write_values(&mut cluster);
    cluster.network.cut_links.clear();
    assert_recovery(&mut cluster, 0, 0);
}

#[test]
fn test_former_follower_sends_its_spilled_entries_when_the_quorum_needs_the_receiver() {
    let mut cluster = create_cluster(u64::MAX);
    cluster.kill_process(2);
    write_values(&mut cluster);
    cluster.kill_process(0);
    cluster.start_machine(2);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 0);
    assert_recovery(&mut cluster, 0, 0);
}

#[test]
fn test_spilled_entries_survive_restarts_and_power_loss() {
    let mut cluster = create_lagging_cluster();
    for index in 0..2 {
        cluster.kill_process(index);
        cluster.start_machine(index);
        write_values(&mut cluster);
    }
    cluster.cycle_power();
    assert_recovery(&mut cluster, 2, 0);
}

#[test]
fn test_damaged_spill_file_causes_a_snapshot() {
    for damaged_count in 1..=12 {
        let mut cluster = create_lagging_cluster();
        (0..damaged_count).for_each(|_| cluster.machines[0].disk.damage_spill_file());
        cluster.start_machine(2);
        cluster.wait_for_convergence();
        // The last files are not read, since their entries are still in memory.
        let failed_count = cluster.get_host(0).get_statistics().failed_spill_read_count;
        assert!(failed_count == 1 || damaged_count < 4, "damaged_count={damaged_count}");
        assert_recovery(&mut cluster, 2, failed_count);
    }
}

/// One of the files has entries on both sides of the base of the log in memory. After its failed read, the remaining
/// files begin after that base.
#[test]
fn test_follower_recovers_after_the_loss_of_any_one_spill_file() {
    for file_index in 0.. {
        let mut cluster = create_cluster(u64::MAX);
        cluster.kill_process(2);
        while count_files(&cluster, 1) < 3 {
            write_value(&mut cluster, 300);
        }
        cluster.wait_until(|cluster| cluster.get_host(1).begin_checkpoint().is_some());
        cluster.run_for(SECOND);
        let disk = &cluster.machines[1].disk;
        let Some(&(file_id, _)) = disk.list_spill_files().unwrap().get(file_index) else { break };
        disk.remove_spill_file(file_id).unwrap();
        // A new leader retains its whole log for the first ticks.
        cluster.kill_process(0);
        cluster.start_machine(2);
        cluster.write_durably(GROUP);
        cluster.run_for(SECOND);
        cluster.start_machine(0);
        cluster.verify_groups();
    }
}

#[test]
fn test_changed_value_in_a_spill_file_never_reaches_a_follower() {
    let mut cluster = create_lagging_cluster();
    let disk = &cluster.machines[0].disk;
    for (file_id, _) in disk.list_spill_files().unwrap() {
        let mut contents = disk.read_spill_file(file_id).unwrap();
        if let Some(offset) = contents.windows(100).position(|bytes| bytes == [7; 100]) {
            contents[offset + 50] = 8;
            disk.write_spill_file(file_id, &contents).unwrap();
        }
    }
    assert_recovery(&mut cluster, 2, 1);
}

#[test]
fn test_spilled_log_is_dropped_above_its_limit() {
    let mut cluster = create_cluster(MISSED_BYTES / 2);
    cluster.cut_power(2);
    write_values(&mut cluster);
    assert_eq!([0, 1].map(|index| count_files(&cluster, index)), [0, 0]);
    assert_recovery(&mut cluster, 2, 1);
}

#[test]
fn test_spilled_log_is_dropped_before_the_disk_is_full() {
    let mut cluster = create_lagging_cluster();
    let disk = cluster.machines[0].disk.clone();
    disk.set_capacity(disk.get_used_bytes() * 5 / 4);
    cluster.wait_until(|cluster| {
        assert!(!cluster.get_host(0).get_storage().get_health().is_full);
        count_files(cluster, 0) + count_files(cluster, 1) == 0
    });
    disk.set_capacity(1 << 40);
    assert_recovery(&mut cluster, 2, 1);
}

#[test]
fn test_memory_of_unwritten_spill_files_is_bounded() {
    let mut cluster = create_lagging_cluster();
    cluster.machines[0].are_checkpoints_blocked = true;
    (0..200).for_each(|_| write_value(&mut cluster, 128 << 10));
    let pending_bytes = cluster.get_host(0).get_storage().get_pending_spill_bytes();
    assert!((1..18 << 20).contains(&pending_bytes), "pending_bytes={pending_bytes}");
}

#[test]
fn test_old_disk_catches_up_from_the_spilled_entries_that_follow_it() {
    for is_image_older in [false, true] {
        let mut cluster = create_cluster(u64::MAX);
        let older_image = cluster.machines[2].disk.create_image();
        write_values(&mut cluster);
        cluster.cut_power(2);
        let image = if is_image_older { older_image } else { cluster.machines[2].disk.create_image() };
        write_values(&mut cluster);
        cluster.restore_disk(2, &image);
        assert_recovery(&mut cluster, 2, is_image_older.into());
    }
}

#[test]
fn test_installation_removes_the_spilled_log_of_a_restored_disk() {
    let mut cluster = create_lagging_cluster();
    let image = cluster.machines[1].disk.create_image();
    assert_recovery(&mut cluster, 2, 0);
    write_values(&mut cluster);
    cluster.restore_disk(1, &image);
    assert_recovery(&mut cluster, 1, 1);
}

#[test]
fn test_spilled_log_is_removed_when_the_member_returns_with_an_empty_disk() {
    let mut cluster = create_lagging_cluster();
    cluster.remove_node(cluster.machines[2].node_id);
    cluster.restore_disk(2, &DiskImage::default());
    assert_recovery(&mut cluster, 2, 1);
}
