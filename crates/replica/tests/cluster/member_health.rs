//! Members that lag or whose disks are full: what the leader reports, admits and hands off. All times are virtual.

use bytes::Bytes;
use coppicedb_budget::{Budget, JobKind, Observation, Step};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{ClusterMap, Column, Degradation, Effect, GroupId, GroupStore, NodeId, NodeRecord};
use coppicedb_replica::ReplicaConfig;
use coppicedb_storage::{PrefetchJob, ScanExtent, SpaceId};

use crate::harness::{Cluster, GROUP, MILLISECOND, SECOND};

fn fill_disk(cluster: &mut Cluster, index: usize) {
    // A full node frees what it can.
    for _ in 0..3 {
        let disk = &cluster.machines[index].disk;
        disk.set_capacity(disk.get_used_bytes() * 17 / 16);
        cluster.run_for(SECOND);
    }
    assert!(cluster.get_host(index).get_storage().get_health().is_full);
}

/// Returns a group whose machine 2 has returned, and is receiving a snapshot that takes many seconds.
fn start_lagging_voter() -> Cluster {
    let config = ReplicaConfig {
        log_memory_bytes: 16 << 10,
        snapshot_chunk_bytes: 128,
        snapshot_bytes_per_second: 200,
        ..Default::default()
    };
    let mut cluster = Cluster::with_group(3, config);
    cluster.kill_process(2);
    (0..1_000).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.run_for(SECOND);
    cluster.start_machine(2);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().live_voters.len(), 3);
    assert!(cluster.get_host(0).get_statistics().sent_snapshot_bytes > 0 && !cluster.is_replicated());
    cluster
}

#[test]
fn test_voter_counts_as_a_copy_only_once_it_has_the_data() {
    let mut cluster = start_lagging_voter();
    let installed_count = cluster.get_host(2).get_statistics().installed_snapshot_count;
    cluster.wait_until(|cluster| cluster.get_status(0, GROUP).unwrap().intact_voters.len() == 3);
    assert!(cluster.get_host(2).get_statistics().installed_snapshot_count > installed_count);
}

#[test]
fn test_snapshot_continues_under_a_leader_that_lacks_the_commit_index() {
    let mut cluster = start_lagging_voter();
    // Machine 1 gets the entry, and never its commit index.
    cluster.network.queue_filter = Some(|from, to, text| (from, to) == (0, 1) && text.contains("Heartbeat"));
    cluster.write_durably(GROUP);
    cluster.network.cut_links.insert((0, 1));
    let sent_bytes = cluster.get_host(0).get_statistics().sent_snapshot_bytes;
    cluster.wait_until(|cluster| cluster.get_host(0).get_statistics().sent_snapshot_bytes > sent_bytes);
    cluster.run_for(10 * MILLISECOND);
    cluster.kill_process(0);
    let status = cluster.get_status(1, GROUP).unwrap();
    assert!(status.commit_index < status.last_index, "status={status:?}");
    let outage = cluster.write_durably(GROUP);
    assert!(outage < 25 * SECOND, "outage={outage:?} includes the expiry of the staged copy");
    cluster.network.cut_links.clear();
    cluster.release_messages();
    cluster.start_machine(0);
    cluster.verify_groups();
}

#[test]
fn test_snapshot_does_not_pause_while_the_quorum_needs_its_receiver() {
    let measure_copy = |is_needed: bool| {
        // The foreground stays active, and another job stays in debt, until that time.
        let (budget, end_time) = (Budget::default(), 3_600 * SECOND);
        let mut observation = Observation::default();
        observation.request_count = 100;
        budget.record_observation(observation, end_time);
        let _ = budget.charge_step(Step::from_bytes(JobKind::Scan, 1 << 20), SECOND, end_time);
        let config = ReplicaConfig {
            log_memory_bytes: 256 << 10,
            snapshot_chunk_bytes: 2 << 20,
            snapshot_bytes_per_second: 1 << 30,
            budget,
            ..Default::default()
        };
        let mut cluster = Cluster::with_group(3, config);
        cluster.kill_process(2);
        for index in 0..100u8 {
            let value = Bytes::from(vec![index; 384 << 10]);
            let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
            cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
            cluster.write_durably(GROUP);
        }
        cluster.run_for(SECOND);
        cluster.start_machine(2);
        let sent_bytes = cluster.get_host(0).get_statistics().sent_snapshot_bytes;
        cluster.wait_until(|cluster| cluster.get_host(0).get_statistics().sent_snapshot_bytes > sent_bytes);
        if is_needed {
            cluster.kill_process(1);
        }
        cluster.wait_until(|cluster| cluster.get_host(2).get_statistics().installed_snapshot_count > 0)
    };
    let [paced_duration, urgent_duration] = [false, true].map(measure_copy);
    assert!(
        2 * urgent_duration < paced_duration,
        "urgent_duration={urgent_duration:?}, paced_duration={paced_duration:?}"
    );
}

#[test]
fn test_distant_learner_is_promoted_while_the_group_writes() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    let node_id = cluster.machines[3].node_id;
    // The messages of machine 3 take 350 ms.
    cluster.network.queue_filter = Some(|from, _, _| from == 3);
    let mut delayed_messages = std::collections::VecDeque::new();
    let started_at = cluster.now;
    while !cluster.get_status(0, GROUP).unwrap().voters.contains(&node_id) {
        assert!(cluster.now - started_at < 20 * SECOND, "the learner is never promoted");
        cluster.write_durably(GROUP);
        let due_at = cluster.now + 350 * MILLISECOND;
        delayed_messages.extend(cluster.network.queued_messages.drain(..).map(|message| (due_at, message)));
        let (filter, now) = (cluster.network.queue_filter.take(), cluster.now);
        while let Some((_, (sender, to, message))) = delayed_messages.pop_front_if(|(due_at, _)| *due_at <= now) {
            cluster.send_message(sender, to, &message);
        }
        cluster.network.queue_filter = filter;
    }
}

#[test]
fn test_group_lacks_space_once_its_majority_needs_a_full_disk() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    fill_disk(&mut cluster, 2);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().full_voters, [cluster.machines[2].node_id]);
    assert!(!cluster.get_host(0).lacks_space(GROUP));

    cluster.kill_process(1);
    cluster.run_for(SECOND);
    assert!(cluster.get_host(0).lacks_space(GROUP));
    cluster.start_machine(1);
    cluster.wait_until(|cluster| !cluster.get_host(0).lacks_space(GROUP));

    fill_disk(&mut cluster, 1);
    assert!(cluster.get_host(0).lacks_space(GROUP));
    cluster.machines[2].disk.set_capacity(1 << 40);
    cluster.wait_until(|cluster| !cluster.get_host(0).lacks_space(GROUP));
}

#[test]
fn test_returning_voter_catches_up_without_room_for_a_second_copy() {
    const VALUE_BYTES: usize = 256 << 10;
    let mut cluster = Cluster::with_group(3, ReplicaConfig { log_memory_bytes: 256 << 10, ..Default::default() });
    let write_values = |cluster: &mut Cluster, version: u8| {
        for index in 0..100u8 {
            let value = Bytes::from(vec![version; VALUE_BYTES]);
            let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
            cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
            cluster.write_durably(GROUP);
        }
        cluster.run_for(SECOND);
    };
    write_values(&mut cluster, 0);
    cluster.wait_for_convergence();
    cluster.run_for(60 * SECOND);
    cluster.get_host(2).begin_checkpoint().unwrap();
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    write_values(&mut cluster, 1);
    cluster.machines[2].disk.set_capacity(170 * VALUE_BYTES as u64);
    cluster.start_machine(2);
    let elapsed =
        cluster.run_until(100 * SECOND, |cluster| cluster.get_host(2).get_statistics().installed_snapshot_count > 0);
    assert!(elapsed.is_some(), "the snapshot is neither installed nor discarded");
    cluster.cycle_power();
    cluster.verify_groups();
}

#[test]
fn test_late_chunk_of_a_deposed_leader_deletes_no_current_store() {
    let config = ReplicaConfig {
        log_memory_bytes: 16 << 10,
        snapshot_chunk_bytes: 128,
        snapshot_bytes_per_second: 2_000,
        ..Default::default()
    };
    let mut cluster = Cluster::with_group(3, config);
    // Machine 1 keeps its whole log: it has the memory, and no heartbeat lets it compact.
    cluster.config.log_memory_bytes = 64 << 20;
    cluster.kill_process(1);
    cluster.start_machine(1);
    cluster.wait_for_convergence();
    cluster.kill_process(2);
    cluster.network.queue_filter = Some(|from, to, text| {
        from == 0
            && ((to == 1 && text.contains("Heartbeat"))
                || (text.contains("SnapshotOffer") && text.contains("Files(Some")))
    });
    (0..1_000).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.start_machine(2);
    let node_id = cluster.machines[2].node_id;
    while !cluster.network.queued_messages.iter().any(|(_, to, _)| *to == node_id) {
        cluster.write_durably(GROUP);
    }
    cluster.network.queued_messages.retain(|(_, to, _)| *to == node_id);

    cluster.kill_process(0);
    cluster.wait_until(|cluster| cluster.get_status(1, GROUP).unwrap().intact_voters.contains(&node_id));
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 0);
    fill_disk(&mut cluster, 2);
    cluster.release_messages();
    cluster.run_for(SECOND);
    let statistics = cluster.get_host(2).get_statistics();
    assert_eq!((statistics.incomplete_replica_count, statistics.repaired_bytes), (0, 0));
}

#[test]
fn test_voter_that_returns_with_a_full_disk_gives_up_its_obsolete_store() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig { log_memory_bytes: 256 << 10, ..Default::default() });
    let write_values = |cluster: &mut Cluster, value_bytes: usize| {
        for index in 0..100u8 {
            let value = Bytes::from(vec![0; value_bytes]);
            let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
            cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
            cluster.write_durably(GROUP);
        }
        cluster.run_for(SECOND);
    };
    write_values(&mut cluster, 256 << 10);
    cluster.wait_for_convergence();
    cluster.get_host(2).begin_checkpoint();
    cluster.run_for(SECOND);
    fill_disk(&mut cluster, 2);
    cluster.kill_process(2);
    write_values(&mut cluster, 16 << 10);
    cluster.start_machine(2);
    let elapsed = cluster.run_until(60 * SECOND, |cluster| cluster.is_replicated());
    assert!(elapsed.is_some(), "the snapshot is refused, although it is far smaller than the store");
    cluster.cycle_power();
    cluster.verify_groups();
}

#[test]
fn test_copy_that_has_filled_the_disk_starts_again_once_the_store_has_shrunk() {
    // The copy is so slow that it pauses within the disk reserve.
    let config = ReplicaConfig {
        log_memory_bytes: 256 << 10,
        snapshot_chunk_bytes: 32 << 10,
        snapshot_bytes_per_second: 2 << 20,
        ..Default::default()
    };
    let mut cluster = Cluster::with_group(3, config);
    cluster.kill_process(2);
    for index in 0..100u8 {
        let value = Bytes::from(vec![0; 256 << 10]);
        let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
        cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
        cluster.write_durably(GROUP);
    }
    let disk = cluster.machines[2].disk.clone();
    disk.set_capacity(disk.get_used_bytes() + (16 << 20));
    cluster.start_machine(2);
    cluster.run_for(30 * SECOND);
    let sent_bytes = cluster.get_host(0).get_statistics().sent_snapshot_bytes;
    assert!(sent_bytes > 0 && cluster.get_host(2).get_storage().get_health().is_full, "sent_bytes={sent_bytes}");
    cluster.run_for(30 * SECOND);
    assert_eq!(cluster.get_host(0).get_statistics().sent_snapshot_bytes, sent_bytes, "a useless copy is repeated");

    let effect = Effect::DeleteRange { column: Column(9), range: KeyRange::ALL };
    cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
    cluster.write_durably(GROUP);
    cluster.get_host(0).begin_checkpoint();
    let elapsed = cluster.run_until(60 * SECOND, |cluster| cluster.is_replicated());
    assert!(elapsed.is_some(), "the copy of the deleted keys keeps the disk full");
    cluster.verify_groups();
}

#[test]
fn test_copy_that_waits_for_room_does_not_keep_another_group_from_freeing_it() {
    const SHRINKING_GROUP: GroupId = GroupId(GROUP.0 + 1);
    let mut cluster = Cluster::with_group(3, ReplicaConfig { log_memory_bytes: 256 << 10, ..Default::default() });
    cluster.create_group(SHRINKING_GROUP, vec![0, 1, 2]);
    cluster.wait_for_convergence();
    let write_values = |cluster: &mut Cluster, group_id: GroupId, value_bytes: usize| {
        for index in 0..100u8 {
            let value = Bytes::from(vec![0; value_bytes]);
            let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
            cluster.get_host(0).get_leader_store(group_id).unwrap().write(effect);
            cluster.write_durably(group_id);
        }
        cluster.run_for(SECOND);
    };
    write_values(&mut cluster, SHRINKING_GROUP, 256 << 10);
    cluster.run_for(60 * SECOND);
    cluster.get_host(2).begin_checkpoint();
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    write_values(&mut cluster, GROUP, 128 << 10);
    write_values(&mut cluster, SHRINKING_GROUP, 16 << 10);
    cluster.machines[2].disk.set_capacity(36 << 20);
    cluster.start_machine(2);
    assert!(cluster.run_until(60 * SECOND, |cluster| cluster.is_replicated()).is_some(), "the copy waits for ever");
    cluster.verify_groups();
}

#[test]
fn test_replaced_leader_hands_off_to_a_voter_with_a_full_disk() {
    let mut cluster = Cluster::new(1, 2, ReplicaConfig::default());
    cluster.create_group(GROUP, vec![0]);
    cluster.write_durably(GROUP);
    fill_disk(&mut cluster, 0);
    fill_disk(&mut cluster, 1);
    cluster.set_placement(GROUP, vec![1]);
    cluster.wait_until(|cluster| cluster.is_converged() && !cluster.get_host(0).has_replica(GROUP));
}

#[test]
fn test_copy_that_fills_its_only_destination_is_finished_or_discarded() {
    let mut cluster = Cluster::new(1, 2, ReplicaConfig::default());
    cluster.create_group(GROUP, vec![0]);
    for index in 0..200u8 {
        let value = Bytes::from(vec![0; 256 << 10]);
        let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
        cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
        cluster.write_durably(GROUP);
    }
    cluster.machines[1].disk.set_capacity(48 << 20);
    cluster.run_for(5 * SECOND);
    assert!(!cluster.get_host(1).get_storage().get_health().is_full);
    cluster.set_placement(GROUP, vec![1]);
    cluster.run_for(60 * SECOND);
    let is_full = cluster.get_host(1).get_storage().get_health().is_full;
    assert!(!is_full || !cluster.get_host(0).has_replica(GROUP), "the partial copy fills the disk");
    for step in 0..600 {
        cluster.run_for(100 * MILLISECOND);
        assert!(
            !cluster.get_host(1).get_storage().get_health().is_full,
            "the copy fills the disk again at step={step}"
        );
        assert_eq!(Vec::from_iter(cluster.get_host(1).iterate_refused_copies()), [GROUP], "step={step}");
    }
    cluster.machines[1].disk.set_capacity(100 << 20);
    cluster.wait_until(|cluster| cluster.is_converged() && !cluster.get_host(0).has_replica(GROUP));
}

#[test]
fn test_copy_starts_again_after_another_program_has_briefly_filled_the_disk() {
    for delay_ms in [10, 30, 50] {
        let mut cluster = Cluster::new(1, 2, ReplicaConfig::default());
        cluster.create_group(GROUP, vec![0]);
        for index in 0..40u8 {
            let value = Bytes::from(vec![0; 256 << 10]);
            let effect = Effect::Put { column: Column(9), key: Key::copy_from_slice(&[index]), value };
            cluster.get_host(0).get_leader_store(GROUP).unwrap().write(effect);
            cluster.write_durably(GROUP);
        }
        cluster.machines[1].disk.set_capacity(1 << 30);
        cluster.set_placement(GROUP, vec![0, 1]);
        cluster.wait_until(|cluster| cluster.get_host(1).has_replicas());
        cluster.run_for(delay_ms * MILLISECOND);
        let disk = &cluster.machines[1].disk;
        disk.set_capacity(disk.get_used_bytes());
        cluster.run_for(SECOND);
        assert!(!cluster.get_host(1).has_replica(GROUP), "delay_ms={delay_ms}");
        cluster.machines[1].disk.set_capacity(1 << 30);
        cluster.wait_for_convergence();
    }
}

#[test]
fn test_installed_snapshot_outlasts_a_leader_that_cannot_add_it_at_once() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.network.queue_filter = Some(|from, _, text| from == 3 && text.contains("Installed"));
    cluster.set_placement(GROUP, vec![0, 1, 2, 3]);
    cluster.wait_until(|cluster| cluster.get_host(3).has_replica(GROUP));
    cluster.run_for(2 * SECOND + 500 * MILLISECOND);
    cluster.release_messages();
    cluster.wait_for_convergence();
    assert_eq!(cluster.get_host(3).get_statistics().installed_snapshot_count, 1);
}

/// Returns whether the controller of a cluster of 43 nodes leaves a leader that has `degradation`.
fn is_controller_handed_off(degradation: Degradation) -> bool {
    assert_eq!(GROUP, GroupId::CONTROLLER);
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    let leader_id = cluster.machines[0].node_id;
    let node_ids = cluster.machines.iter().map(|machine| machine.node_id).chain((1..=40).map(NodeId));
    let mut map =
        ClusterMap { nodes: node_ids.map(|id| (id, NodeRecord::from_id(id))).collect(), ..Default::default() };
    map.nodes.get_mut(&leader_id).unwrap().degradation = Some(degradation);
    for index in 0..3 {
        cluster.get_host(index).set_locations(map.clone().into());
        cluster.get_host(index).set_degraded_nodes(vec![leader_id]);
    }
    cluster.run_for(10 * SECOND);
    cluster.find_leader(GROUP).unwrap() != 0
}

#[test]
fn test_controller_of_a_large_cluster_leaves_a_slow_disk() {
    assert!(is_controller_handed_off(Degradation::Disk));
}

#[test]
#[should_panic(expected = "known issue 28")]
fn test_controller_of_a_large_cluster_leaves_a_slow_cpu() {
    assert!(is_controller_handed_off(Degradation::Cpu), "known issue 28");
}

fn create_cold_cluster() -> Cluster {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    cluster.machines.iter().for_each(|machine| machine.disk.set_cold(true));
    cluster.run_for(SECOND);
    cluster
}

/// Returns a read of machine `index` that stays pending until [`finish_read`].
fn begin_read(cluster: &mut Cluster, index: usize, is_point_read: bool) -> PrefetchJob {
    let key = Key::from(cluster.rng.u64(..).to_be_bytes().to_vec());
    let storage = cluster.get_host(index).get_storage_mut();
    if is_point_read {
        storage.prefetch_values(SpaceId(1), &mut [&key].into_iter(), (0, 0));
    } else {
        let range = KeyRange { start: key, ..KeyRange::ALL };
        let extent = ScanExtent {
            range,
            direction: Direction::Forward,
            max_entry_count: 1,
            max_size_bytes: 1,
            measure_value: <[u8]>::len,
        };
        storage.prefetch_range(SpaceId(1), || extent, (0, 0));
    }
    storage.take_prefetch_jobs().last().unwrap()
}

fn finish_read(cluster: &mut Cluster, index: usize, job: PrefetchJob) {
    cluster.get_host(index).get_storage_mut().handle_event(job.run());
}

#[test]
fn test_leader_hands_off_while_its_point_reads_or_its_scans_hang() {
    for is_point_read in [true, false] {
        let mut cluster = create_cold_cluster();
        let stalled_job = begin_read(&mut cluster, 0, is_point_read);
        for step in 0..300 {
            let job = begin_read(&mut cluster, 0, !is_point_read);
            cluster.run_for(100 * MILLISECOND);
            finish_read(&mut cluster, 0, job);
            assert!(step < 25 || cluster.find_leader(GROUP) == Some(1), "step={step}, is_point_read={is_point_read}");
        }
        finish_read(&mut cluster, 0, stalled_job);
        cluster.wait_for_convergence();
    }
}

#[test]
fn test_leader_stays_while_its_queued_reads_make_progress() {
    let mut cluster = create_cold_cluster();
    let jobs: Vec<_> = (0..20).map(|_| begin_read(&mut cluster, 0, true)).collect();
    for job in jobs {
        cluster.run_for(SECOND);
        assert_eq!(cluster.find_leader(GROUP), Some(0));
        finish_read(&mut cluster, 0, job);
    }
}

#[test]
fn test_group_keeps_one_leader_while_the_reads_of_all_replicas_hang() {
    let mut cluster = create_cold_cluster();
    let _jobs = [0, 1, 2].map(|index| begin_read(&mut cluster, index, true));
    cluster.run_for(5 * SECOND);
    let term = cluster.get_status(0, GROUP).unwrap().term;
    cluster.run_for(20 * SECOND);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().term, term);
}
