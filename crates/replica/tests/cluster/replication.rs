//! Elections, barriers, snapshots and membership, one scenario each. All times are virtual.

use std::time::Duration;

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Barrier, ClusterMap, Column, Effect, GroupId, GroupStore, NodeRecord};
use coppicedb_replica::{CommitCondition, ConditionState, ReplicaConfig, Role};

use crate::harness::{Cluster, GROUP, MILLISECOND, Operation, SECOND};

fn create_cluster() -> Cluster {
    Cluster::with_group(3, ReplicaConfig::default())
}

fn write_many(cluster: &mut Cluster, write_count: usize) {
    for _ in 0..write_count {
        cluster.write_durably(GROUP);
    }
}

#[test]
fn test_founding_waits_for_no_tick() {
    let mut cluster = Cluster::new(1, 3, ReplicaConfig { heartbeat_interval: 60 * SECOND, ..Default::default() });
    cluster.create_group(GROUP, vec![0, 1, 2]);
    assert!(cluster.wait_for_convergence() < SECOND);
}

#[test]
fn test_closed_connection_starts_election_without_timeout() {
    let mut cluster = create_cluster();
    let term = cluster.get_status(0, GROUP).unwrap().term;
    cluster.kill_process(0);
    assert!(cluster.write_durably(GROUP) < cluster.config.heartbeat_interval);
    assert_eq!(cluster.get_status(1, GROUP).unwrap().term, term + 1);
}

#[test]
fn test_silent_leader_is_replaced_and_confirms_no_read() {
    let mut cluster = create_cluster();
    cluster.isolate_machine(0);
    let read_id = cluster.submit_operation(0, GROUP, Operation::Read(None)).unwrap();
    let elapsed = cluster.write_durably(GROUP);
    let timeout = cluster.config.election_timeout;
    assert!(timeout.mul_f64(0.9) < elapsed && elapsed < timeout.mul_f64(1.3), "elapsed={elapsed:?}");
    cluster.wait_until(|cluster| !cluster.get_host(0).is_leader(GROUP));
    assert!(!cluster.oracle.is_acknowledged(read_id));
}

#[test]
fn test_paused_or_isolated_follower_does_not_depose_leader() {
    let mut cluster = create_cluster();
    let term = cluster.get_status(0, GROUP).unwrap().term;
    cluster.machines[1].paused_until = cluster.now + 5 * SECOND;
    cluster.run_for(6 * SECOND);
    cluster.isolate_machine(2);
    cluster.run_for(5 * SECOND);
    cluster.network.cut_links.clear();
    cluster.verify_groups();
    assert_eq!(cluster.get_status(0, GROUP).unwrap().term, term);
}

#[test]
fn test_entry_goes_first_to_the_preferred_follower() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
    cluster.verify_groups();
    for (preferred, other) in [(1, 2), (2, 1), (1, 2)] {
        let node_id = cluster.get_host(preferred).get_node_id();
        let get_last_index = |cluster: &Cluster, index| cluster.get_status(index, GROUP).unwrap().last_index;
        let entry_index = get_last_index(&cluster, 0) + 1;
        cluster.get_host(0).prefer_follower(GROUP, node_id);
        cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
        cluster.wait_until(|cluster| [1, 2].iter().any(|&index| get_last_index(cluster, index) == entry_index));
        assert_eq!(get_last_index(&cluster, preferred), entry_index);
        assert!(get_last_index(&cluster, other) < entry_index, "preferred={preferred}");
        cluster.run_for(SECOND);
    }
}

/// Proposes a write on machine 0, and returns the condition that machine 1 gets for it 50 ms later.
fn delegate_write(cluster: &mut Cluster) -> Option<CommitCondition> {
    let follower_id = cluster.get_host(1).get_node_id();
    let barrier = Barrier::commit_through(cluster.get_status(0, GROUP).unwrap().last_index + 1);
    cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
    cluster.get_host(0).prefer_follower(GROUP, follower_id);
    let token = cluster.get_host(0).register_barrier(GROUP, barrier);
    cluster.run_for(50 * MILLISECOND);
    cluster.get_host(0).delegate_barrier(GROUP, token, follower_id)
}

fn check_condition(cluster: &mut Cluster, condition: CommitCondition) -> ConditionState {
    let leader_id = cluster.get_host(0).get_node_id();
    cluster.get_host(1).check_condition(leader_id, condition)
}

#[test]
fn test_commit_condition_needs_the_syncs_of_leader_and_follower() {
    let mut cluster = create_cluster();
    cluster.machines[0].stalled_until = cluster.now + 100 * MILLISECOND;
    assert!(delegate_write(&mut cluster).is_none());

    let mut cluster = create_cluster();
    cluster.machines[1].stalled_until = cluster.now + 100 * MILLISECOND;
    let condition = delegate_write(&mut cluster).unwrap();
    assert_eq!(check_condition(&mut cluster, condition), ConditionState::Pending);
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(check_condition(&mut cluster, condition), ConditionState::Met);
}

#[test]
fn test_commit_condition_is_invalid_in_a_later_term() {
    let mut cluster = create_cluster();
    cluster.network.cut_links.extend([(0, 1), (0, 2)]);
    let condition = delegate_write(&mut cluster).unwrap();
    cluster.write_durably(GROUP);
    assert_eq!(check_condition(&mut cluster, condition), ConditionState::Invalid);
}

#[test]
fn test_follower_gets_no_commit_condition_among_four_voters() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![0, 1, 2, 3]);
    cluster.verify_groups();
    assert!(delegate_write(&mut cluster).is_none());
}

#[test]
fn test_write_waits_for_a_quorum_of_syncs() {
    for stalled_indexes in [[0, 1], [1, 2]] {
        let mut cluster = create_cluster();
        stalled_indexes.into_iter().for_each(|index| cluster.machines[index].stalled_until = cluster.now + SECOND / 2);
        assert!(cluster.write_durably(GROUP) >= SECOND / 2, "stalled_indexes={stalled_indexes:?}");
    }
}

#[test]
fn test_leader_steps_down_when_inherited_entry_removes_it() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![0, 1, 2, 3]);
    cluster.verify_groups();
    // Machine 3 alone receives the entry that removes it, and its longer log wins the next election.
    cluster.network.cut_links.extend([(0, 1), (0, 2)]);
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.run_for(10 * MILLISECOND);
    cluster.kill_process(0);
    cluster.wait_until(|cluster| cluster.get_host(3).get_statistics().won_election_count == 1);
    cluster.write_durably(GROUP);
    cluster.wait_until(|cluster| !cluster.get_host(3).has_replica(GROUP));
}

#[test]
fn test_reads_share_one_round_and_need_no_disk() {
    let mut cluster = create_cluster();
    let stalled_until = cluster.now + 60 * SECOND;
    cluster.machines.iter_mut().for_each(|machine| machine.stalled_until = stalled_until);
    let ids: Vec<_> = (0..10).map(|_| cluster.submit_operation(0, GROUP, Operation::Read(None)).unwrap()).collect();
    cluster.run_for(5 * MILLISECOND);
    assert!(ids.iter().all(|&id| cluster.oracle.is_acknowledged(id)));
    assert_eq!(cluster.get_host(0).get_statistics().confirmation_round_count, 1);
}

#[test]
fn test_confirmation_counts_only_as_other_voter_in_same_term() {
    let mut cluster = create_cluster();
    let own_confirmation = cluster.get_host(0).get_term_confirmation(GROUP).unwrap();
    let follower_confirmation = cluster.get_host(1).get_term_confirmation(GROUP).unwrap();
    assert!(!cluster.get_host(0).is_confirmed_by(GROUP, own_confirmation));
    assert!(cluster.get_host(0).is_confirmed_by(GROUP, follower_confirmation));

    cluster.machines[0].paused_until = cluster.now + 60 * SECOND;
    cluster.write_durably(GROUP);
    let later_confirmation = cluster.get_host(1).get_term_confirmation(GROUP).unwrap();
    assert!(cluster.get_host(0).is_leader(GROUP));
    assert!(!cluster.get_host(0).is_confirmed_by(GROUP, later_confirmation));
}

#[test]
fn test_lazy_writes_share_an_entry() {
    let mut cluster = create_cluster();
    let entry_count = cluster.get_host(0).get_statistics().proposed_entry_count;
    let mut last_id = 0;
    for _ in 0..5 {
        last_id = cluster.submit_operation(0, GROUP, Operation::LazyWrite).unwrap();
        cluster.run_step();
    }
    assert!(
        cluster.wait_until(|cluster| cluster.oracle.is_acknowledged(last_id)) < 2 * cluster.config.lazy_batch_delay
    );
    assert_eq!(cluster.get_host(0).get_statistics().proposed_entry_count, entry_count + 1);
}

/// Writes to `group_id` on the first machine as a commit does, for as long as its store takes more. Returns the bytes.
fn write_until_full(cluster: &mut Cluster, group_id: GroupId, max_bytes: usize) -> usize {
    let mut written_bytes = 0;
    while let Some(mut store) = cluster.get_host(0).get_leader_store(group_id).filter(|store| !store.is_batch_full())
        && written_bytes < max_bytes
    {
        let key = Key::copy_from_slice(&written_bytes.to_be_bytes());
        store.write(Effect::Put { column: Column(9), key, value: vec![0; 1_000].into() });
        written_bytes += 1_000;
    }
    written_bytes
}

#[test]
fn test_unapplied_writes_of_any_kind_stay_within_the_limits_of_the_group_and_of_the_node() {
    let config = ReplicaConfig { max_batch_bytes: 2_000, max_uncommitted_bytes: 60_000, ..Default::default() };
    for (max_total_bytes, expected_sizes) in [(usize::MAX, [60_000; 4]), (40_000, [40_000, 10_000, 10_000, 10_000])] {
        let config = ReplicaConfig { max_total_uncommitted_bytes: max_total_bytes, ..config.clone() };
        let mut cluster = Cluster::with_group(3, config);
        let group_ids = [0, 1, 2, 3].map(|index| GroupId(GROUP.0 + index));
        group_ids[1..].iter().for_each(|&group_id| cluster.create_group(group_id, vec![0, 1, 2]));
        cluster.wait_for_convergence();
        for (group_id, expected_bytes) in group_ids.into_iter().zip(expected_sizes) {
            let written_bytes = write_until_full(&mut cluster, group_id, 1_000_000);
            assert!(written_bytes.abs_diff(expected_bytes) <= 3_000, "written_bytes={written_bytes}");
            assert!(cluster.get_host(0).is_backlogged(group_id));
        }
        cluster.run_for(Duration::from_secs(1));
        assert!(write_until_full(&mut cluster, GROUP, 10_000) == 10_000 && !cluster.get_host(0).is_backlogged(GROUP));
    }
}

#[test]
fn test_uncommitted_bytes_report_a_backlog() {
    let mut cluster = Cluster::with_group(3, ReplicaConfig { max_uncommitted_bytes: 4096, ..Default::default() });
    cluster.isolate_machine(0);
    for _ in 0..100 {
        cluster.submit_operation(0, GROUP, Operation::Write);
        cluster.run_step();
    }
    assert!(cluster.get_host(0).is_backlogged(GROUP));
    cluster.network.cut_links.clear();
    cluster.verify_groups();
    assert!(!cluster.get_host(0).is_backlogged(GROUP));
}

#[test]
fn test_lagging_follower_needs_snapshot_only_beyond_log_memory() {
    for (log_memory_bytes, expected_snapshot_count) in [(1 << 20, 0), (4 << 10, 1)] {
        let config = ReplicaConfig { log_memory_bytes, snapshot_chunk_bytes: 256, ..Default::default() };
        let mut cluster = Cluster::with_group(3, config);
        let replica_id = cluster.get_host(2).get_term_confirmation(GROUP).unwrap().replica_id;
        cluster.kill_process(2);
        write_many(&mut cluster, 200);
        cluster.run_for(SECOND);
        assert!(cluster.get_host(0).get_statistics().log_bytes <= log_memory_bytes as u64);
        cluster.start_machine(2);
        cluster.wait_for_convergence();
        assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, expected_snapshot_count);
        assert_eq!(cluster.get_host(2).get_term_confirmation(GROUP).unwrap().replica_id, replica_id);
        cluster.verify_groups();
    }
}

#[test]
fn test_snapshot_slows_while_its_receiver_sheds_writes() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig { snapshot_chunk_bytes: 32, ..Default::default() });
    write_many(&mut cluster, 100);
    cluster.machines[3].disk.set_backlogged(true);
    cluster.run_for(SECOND);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.run_for(3 * SECOND);
    assert!(!cluster.get_host(3).has_replica(GROUP));
    cluster.machines[3].disk.set_backlogged(false);
    cluster.run_for(3 * SECOND);
    assert!(cluster.get_host(3).has_replica(GROUP));
    cluster.verify_groups();
}

/// Returns a cluster with a small log, whose group is about to be copied slowly to machine 3.
fn start_slow_snapshot() -> Cluster {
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

#[test]
fn test_snapshot_finishes_although_its_receiver_pauses_while_the_log_is_trimmed() {
    let mut cluster = start_slow_snapshot();
    for round in 0.. {
        assert!(round < 100, "the snapshot never finishes");
        cluster.run_for(SECOND);
        if cluster.get_host(3).has_replica(GROUP) {
            assert!(round > 1, "the snapshot was not paused");
            break;
        }
        cluster.isolate_machine(3);
        write_many(&mut cluster, 200);
        cluster.network.cut_links.clear();
    }
    cluster.verify_groups();
}

#[test]
fn test_snapshot_finishes_although_the_writes_meanwhile_exceed_the_log_memory() {
    let mut cluster = start_slow_snapshot();
    let mut write_count = 0;
    while !cluster.get_host(3).has_replica(GROUP) {
        assert!(write_count < 10_000, "the snapshot never finishes");
        write_many(&mut cluster, 1);
        write_count += 1;
    }
    assert!(write_count > 500, "write_count={write_count} fits in the log");
    cluster.verify_groups();
}

#[test]
fn test_snapshot_waits_while_the_disk_of_its_receiver_is_full() {
    let mut cluster = start_slow_snapshot();
    cluster.run_for(SECOND);
    let disk = cluster.machines[3].disk.clone();
    disk.set_capacity(disk.get_used_bytes() * 17 / 16);
    cluster.run_for(60 * SECOND);
    assert!(!cluster.get_host(3).has_replica(GROUP));
    disk.set_capacity(1 << 40);
    // The retransmissions have used the test's low rate for this long.
    cluster.run_for(200 * SECOND);
    cluster.verify_groups();
}

#[test]
fn test_repair_finishes_before_an_earlier_move_of_the_same_sender() {
    const REPAIRED_GROUP: GroupId = GroupId(77);
    let config = ReplicaConfig { snapshot_chunk_bytes: 128, snapshot_bytes_per_second: 200, ..Default::default() };
    let mut cluster = Cluster::with_group(5, config);
    cluster.create_group(REPAIRED_GROUP, vec![0, 1, 4]);
    cluster.wait_for_convergence();
    write_many(&mut cluster, 100);
    (0..100).for_each(|_| _ = cluster.write_durably(REPAIRED_GROUP));
    cluster.kill_process(4);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.run_for(2 * SECOND);
    cluster.set_placement(REPAIRED_GROUP, vec![0, 1, 3]);
    cluster.wait_until(|cluster| cluster.get_host(3).has_replica(REPAIRED_GROUP));
    assert!(!cluster.get_host(3).has_replica(GROUP));
    cluster.start_machine(4);
    cluster.verify_groups();
}

#[test]
fn test_group_moves_to_other_nodes_and_leaves_no_data() {
    let mut cluster = Cluster::with_group(6, ReplicaConfig { snapshot_chunk_bytes: 256, ..Default::default() });
    write_many(&mut cluster, 50);
    cluster.set_placement(GROUP, vec![4, 3, 5]);
    cluster.verify_groups();
    cluster.wait_until(|cluster| (0..3).all(|index| !cluster.get_host(index).has_replica(GROUP)));
    assert!((0..3).all(|index| cluster.get_host(index).get_storage().list_spaces().is_empty()));
}

#[test]
fn test_group_survives_the_loss_of_both_ends_of_a_move() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![3, 1, 2]);
    cluster
        .wait_until(|cluster| (1..3).all(|index| cluster.get_host(index).get_status(GROUP).unwrap().voters.len() == 4));
    (0..4).for_each(|index| cluster.kill_process(index));
    (1..3).for_each(|index| cluster.start_machine(index));
    cluster.write_durably(GROUP);
}

#[test]
fn test_new_voter_replaces_the_surplus_voter_of_its_machine() {
    for shared_index in [0, 1] {
        let mut cluster = Cluster::with_group(5, ReplicaConfig::default());
        let mut map = ClusterMap::default();
        for (machine, name) in cluster.machines.iter().zip([0, 1, 2, 3, shared_index]) {
            let record = NodeRecord { machine: name.to_string(), ..NodeRecord::from_id(machine.node_id) };
            map.nodes.insert(machine.node_id, record);
        }
        (0..5).for_each(|index| cluster.get_host(index).set_locations(map.clone().into()));
        cluster.kill_process(3);
        cluster.set_placement(GROUP, vec![2, 3, 4]);
        cluster.run_for(5 * SECOND);
        assert!(cluster.get_status(2, GROUP).unwrap().voters.contains(&cluster.machines[4].node_id));
        cluster.kill_process(shared_index);
        cluster.kill_process(4);
        cluster.write_durably(GROUP);
    }
}

#[test]
fn test_move_is_reverted_after_its_new_voter_was_added() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![3, 1, 2]);
    cluster.wait_until(|cluster| cluster.get_host(0).get_status(GROUP).unwrap().voters.len() == 4);
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.wait_until(|cluster| !cluster.get_host(3).has_replica(GROUP));
    cluster.kill_process(1);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.find_leader(GROUP), Some(0));
}

#[test]
fn test_shutdown_hands_off_leadership_for_good() {
    let mut cluster = create_cluster();
    cluster.create_group(GroupId(1), vec![0]);
    let write_id = cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
    cluster.write_durably(GroupId(1));
    cluster.get_host(0).begin_shutdown();
    assert!(!cluster.get_host(0).is_shutdown_finished());
    assert!(
        cluster.wait_until(|cluster| cluster.get_host(0).is_shutdown_finished()) < cluster.config.heartbeat_interval
    );
    cluster.run_for(5 * SECOND);
    assert!(cluster.oracle.is_acknowledged(write_id));
    assert_eq!(cluster.find_leader(GROUP), Some(1));
}

#[test]
fn test_leader_with_stalled_log_hands_off() {
    let mut cluster = create_cluster();
    cluster.machines[0].stalled_until = cluster.now + 10 * SECOND;
    cluster.write_durably(GROUP);
    assert!(cluster.wait_until(|cluster| cluster.find_leader(GROUP) == Some(1)) < 2 * cluster.config.election_timeout);
    cluster.verify_groups();
}

#[test]
fn test_stalled_leader_stays_if_the_election_needs_its_vote() {
    let mut cluster = create_cluster();
    cluster.kill_process(2);
    cluster.machines[0].stalled_until = cluster.now + 60 * SECOND;
    cluster.get_host(0).set_node_record("key", None);
    cluster.run_for(5 * SECOND);
    let read_id = cluster.submit_operation(0, GROUP, Operation::Read(None)).unwrap();
    cluster.wait_until(|cluster| cluster.oracle.is_acknowledged(read_id));
}

#[test]
fn test_dead_node_is_sent_no_snapshot() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    let sent_bytes = cluster.get_host(0).get_statistics().sent_snapshot_bytes;
    cluster.kill_process(3);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_host(0).get_statistics().sent_snapshot_bytes, sent_bytes);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().live_voters.len(), 3);
    cluster.start_machine(3);
    cluster.verify_groups();
}

#[test]
fn test_full_disk_hands_off_but_reads_survive_three() {
    let mut cluster = create_cluster();
    for index in 0..3 {
        let disk = &cluster.machines[index].disk;
        disk.set_capacity(disk.get_used_bytes());
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.find_leader(GROUP), Some(2.min(index + 1)));
    }
    let read_id = cluster.submit_operation(2, GROUP, Operation::Read(None)).unwrap();
    cluster.wait_until(|cluster| cluster.oracle.is_acknowledged(read_id));
    assert_eq!(cluster.get_status(0, GROUP).unwrap().role, Role::Follower);
}

#[test]
fn test_node_records_survive_log_replay_and_checkpoint() {
    let mut cluster = create_cluster();
    let node_id = cluster.machines[0].node_id;
    cluster.get_host(0).set_node_record("checkpointed", Some(Bytes::from("a")));
    cluster.get_host(0).set_node_record("deleted", Some(Bytes::from("b")));
    cluster.get_host(0).begin_checkpoint().unwrap();
    cluster.get_host(0).set_node_record("deleted", None);
    let sequence = cluster.get_host(0).set_node_record("logged", Some(Bytes::from("c")));
    assert!(!cluster.get_host(0).is_synced(sequence));
    cluster.run_for(SECOND);
    assert!(cluster.get_host(0).is_synced(sequence));
    cluster.cut_power(0);
    cluster.start_machine(0);
    let host = cluster.get_host(0);
    let records = ["checkpointed", "deleted", "logged"].map(|key| host.get_node_record(key));
    assert_eq!(records, [Some(&Bytes::from("a")), None, Some(&Bytes::from("c"))]);
    assert_eq!(host.get_node_id(), node_id);
}

/// Returns a cluster whose machine 0 has restarted and lacks 300 entries, at the lowest catch-up rate.
fn create_cluster_with_lagging_machine(group_ids: &[GroupId]) -> Cluster {
    let mut cluster = Cluster::with_group(3, ReplicaConfig { catch_up_bytes_per_second: 0, ..Default::default() });
    group_ids.iter().for_each(|&group_id| cluster.create_group(group_id, vec![0, 1, 2]));
    cluster.wait_for_convergence();
    cluster.kill_process(0);
    write_many(&mut cluster, 300);
    cluster.run_for(SECOND);
    cluster.start_machine(0);
    cluster.run_for(3 * SECOND);
    assert!(!cluster.is_replicated());
    cluster
}

#[test]
fn test_limited_catch_up_gains_on_continuous_writes() {
    let mut cluster = create_cluster_with_lagging_machine(&[]);
    write_many(&mut cluster, 1000);
    assert!(cluster.is_replicated());
    cluster.verify_groups();
}

#[test]
fn test_catch_up_is_unlimited_once_the_quorum_needs_the_follower() {
    let mut cluster = create_cluster_with_lagging_machine(&[]);
    let leader_index = cluster.find_leader(GROUP).unwrap();
    cluster.kill_process(3 - leader_index);
    assert!(cluster.write_durably(GROUP) < 3 * cluster.config.heartbeat_interval);
}

#[test]
fn test_node_regains_no_leadership_while_it_catches_up_in_another_group() {
    let idle_group_id = GroupId(1);
    let mut cluster = create_cluster_with_lagging_machine(&[idle_group_id]);
    assert_eq!(cluster.find_leader(idle_group_id), cluster.find_leader(GROUP));
    write_many(&mut cluster, 1000);
    cluster.wait_for_convergence();
}

/// Writes in every step for a second. Returns the number of entries, and how often each follower's log grew.
fn count_entries_and_appends(cluster: &mut Cluster) -> (u64, [u64; 2]) {
    let get_last_indexes =
        |cluster: &Cluster| [0, 1, 2].map(|index| cluster.get_status(index, GROUP).unwrap().last_index);
    cluster.verify_groups();
    let first_index = get_last_indexes(cluster)[0];
    let end = cluster.now + SECOND;
    let mut append_counts = [0; 2];
    while cluster.now < end {
        let previous_indexes = get_last_indexes(cluster);
        cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
        cluster.run_step();
        for index in [1, 2] {
            append_counts[index - 1] += u64::from(get_last_indexes(cluster)[index] > previous_indexes[index]);
        }
    }
    let entry_count = get_last_indexes(cluster)[0] - first_index;
    cluster.verify_groups();
    (entry_count, append_counts)
}

#[test]
fn test_third_replica_gets_few_appends() {
    let (_, mut append_counts) = count_entries_and_appends(&mut Cluster::with_group(3, ReplicaConfig::default()));
    append_counts.sort_unstable();
    assert!(append_counts[0] <= 30 && append_counts[1] >= 200, "append_counts={append_counts:?}");
}

#[test]
fn test_entry_interval_makes_fewer_entries_and_does_not_delay_a_single_write() {
    let entry_counts = [Duration::ZERO, SECOND].map(|interval| {
        let mut cluster = Cluster::with_group(3, ReplicaConfig::default());
        cluster.get_host(0).set_entry_interval(interval);
        assert!(cluster.write_durably(GROUP) + cluster.write_durably(GROUP) < SECOND / 10);
        count_entries_and_appends(&mut cluster).0
    });
    assert!(2 * entry_counts[1] < entry_counts[0], "entry_counts={entry_counts:?}");
}

#[test]
fn test_deferral_delays_only_the_transfer_to_the_preferred_leader() {
    for (placement, is_delayed) in [(vec![1, 0, 2], true), (vec![1, 2, 3], false)] {
        let mut cluster = Cluster::new(1, 4, ReplicaConfig::default());
        cluster.create_group(GROUP, vec![0, 1, 2]);
        cluster.wait_for_convergence();
        let end = cluster.now + 10 * SECOND;
        cluster.get_host(0).defer_preferred_leader(GROUP, end);
        cluster.set_placement(GROUP, placement);
        cluster.run_for(9 * SECOND);
        assert_eq!(cluster.find_leader(GROUP), Some(if is_delayed { 0 } else { 1 }));
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.find_leader(GROUP), Some(1));
    }
}
