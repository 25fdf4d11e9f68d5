//! Restarts on disks that are current, old or empty.

use coppicedb_replica::{ReplicaConfig, Role};
use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use coppicedb_storage::{Storage, StorageConfig};

use crate::harness::{Cluster, GROUP, Operation, SECOND};

fn create_cluster() -> Cluster {
    Cluster::with_group(3, ReplicaConfig::default())
}

#[track_caller]
fn assert_stays_leaderless(cluster: &mut Cluster) {
    assert_eq!(cluster.run_until(10 * SECOND, |cluster| cluster.find_leader(GROUP).is_some()), None);
}

/// Acknowledges a write on machines 0 and 1 only, and returns a backup of machine 1 from before it.
fn write_without_third_replica(cluster: &mut Cluster) -> DiskImage {
    let backup = cluster.machines[1].disk.create_image();
    cluster.network.cut_links.insert((0, 2));
    cluster.write_durably(GROUP);
    backup
}

#[test]
fn test_process_restart_does_not_wait_for_dead_peer() {
    let mut cluster = create_cluster();
    cluster.kill_process(0);
    cluster.kill_process(1);
    cluster.start_machine(1);
    assert!(cluster.write_durably(GROUP) < cluster.config.election_timeout);
}

#[test]
fn test_power_loss_on_all_machines_loses_nothing() {
    let mut cluster = create_cluster();
    cluster.write_durably(GROUP);
    cluster.cycle_power();
    assert!(cluster.write_durably(GROUP) < cluster.config.election_timeout);
    cluster.verify_groups();
}

#[test]
fn test_old_disk_waits_for_every_member_across_restarts() {
    let mut cluster = create_cluster();
    let backup = write_without_third_replica(&mut cluster);
    cluster.kill_process(0);
    cluster.restore_disk(1, &backup);
    assert_stays_leaderless(&mut cluster);
    cluster.kill_process(1);
    cluster.start_machine(1);
    assert_stays_leaderless(&mut cluster);
    let status = cluster.get_status(1, GROUP).unwrap();
    assert_eq!((status.role, status.awaited_nodes), (Role::Rejoining, vec![cluster.machines[0].node_id]));
    assert_eq!(cluster.get_host(1).get_term_confirmation(GROUP), None);

    cluster.network.cut_links.clear();
    cluster.start_machine(0);
    cluster.verify_groups();
}

#[test]
fn test_vote_floor_blocks_shorter_logs_across_restarts() {
    let mut cluster = create_cluster();
    let backup = write_without_third_replica(&mut cluster);
    cluster.restore_disk(1, &backup);
    cluster.wait_until(|cluster| cluster.get_status(1, GROUP).unwrap().role != Role::Rejoining);
    cluster.isolate_machine(0);
    cluster.kill_process(0);
    assert_stays_leaderless(&mut cluster);
    cluster.kill_process(1);
    cluster.start_machine(1);
    assert_stays_leaderless(&mut cluster);
    assert_eq!(cluster.get_status(1, GROUP).unwrap().awaited_nodes, [cluster.machines[0].node_id]);

    cluster.network.cut_links.clear();
    cluster.start_machine(0);
    cluster.verify_groups();
}

#[test]
fn test_old_disk_does_not_vote_twice_in_a_term() {
    let mut cluster = create_cluster();
    let backup = cluster.machines[1].disk.create_image();
    cluster.network.cut_links.extend([(0, 2), (2, 0)]);
    cluster.network.queue_filter = Some(|sender, receiver, text| {
        (sender == 0 && text.contains("kind: Election")) || (receiver == 2 && text.contains("is_pre_vote: false"))
    });
    cluster.get_host(1).begin_shutdown();
    cluster.kill_process(0);
    cluster.start_machine(0);
    cluster.wait_until(|cluster| cluster.network.queued_messages.len() == 2);
    let term = cluster.get_status(0, GROUP).unwrap().term;
    assert_eq!(cluster.get_status(2, GROUP).unwrap().term, term);

    cluster.restore_disk(1, &backup);
    cluster.wait_until(|cluster| cluster.get_status(1, GROUP).unwrap().role != Role::Rejoining);
    // Machine 2 ignores the first vote, whose generation is superseded. A second one would elect machine 0.
    cluster.network.queue_filter = Some(|sender, _, text| sender == 1 && text.contains("kind: "));
    for (sender, to, message) in std::mem::take(&mut cluster.network.queued_messages) {
        cluster.send_message(sender, to, &message);
    }
    cluster.run_for(SECOND / 10);
    let statuses = [0, 2].map(|index| cluster.get_status(index, GROUP).unwrap());
    assert_eq!(statuses.map(|status| (status.role, status.term)), [(Role::Candidate, term); 2]);
    cluster.release_messages();
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some());
}

#[test]
fn test_entries_that_only_a_learner_has_block_no_election() {
    for seed in 0..10 {
        let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
        cluster.rng.seed(seed);
        cluster.set_placement(GROUP, vec![0, 1, 3]);
        cluster.wait_until(|cluster| !cluster.get_status(0, GROUP).unwrap().learners.is_empty());
        cluster.network.cut_links.extend([(0, 1), (0, 2)]);
        cluster.machines[0].stalled_until = cluster.now + SECOND;
        cluster.run_for(SECOND / 2);
        cluster.cycle_power();
        cluster.verify_groups();
    }
}

#[test]
fn test_destroyed_replica_still_answers_rejoin() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.wait_until(|cluster| cluster.get_host(3).has_replica(GROUP));
    // Only the leader's log gets the entry that adds the new replica.
    cluster.network.cut_links.extend([(0, 1), (0, 2), (0, 3), (1, 2), (2, 1)]);
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.wait_until(|cluster| !cluster.get_host(3).has_replica(GROUP));
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.run_for(SECOND);
    cluster.cycle_power();
    cluster.verify_groups();
}

#[test]
fn test_leader_repairs_follower_whose_log_shrank() {
    let mut cluster = create_cluster();
    let term = cluster.get_status(0, GROUP).unwrap().term;
    let backup = cluster.machines[1].disk.create_image();
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    cluster.restore_disk(1, &backup);
    cluster.verify_groups();
    assert_eq!(cluster.get_status(0, GROUP).unwrap().term, term);
}

#[test]
fn test_removed_node_is_not_awaited() {
    let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
    cluster.cut_power(0);
    cluster.cut_power(1);
    cluster.start_machine(1);
    assert_stays_leaderless(&mut cluster);
    cluster.remove_node(cluster.machines[0].node_id);
    cluster.set_placement(GROUP, vec![1, 2, 3]);
    cluster.verify_groups();
}

#[test]
fn test_rejoin_ends_when_the_awaited_member_is_replaced() {
    let mut cluster = Cluster::with_group(5, ReplicaConfig::default());
    cluster.cut_power(2);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.run_for(5 * SECOND);
    cluster.cut_power(1);
    cluster.start_machine(2);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.get_status(2, GROUP).unwrap().awaited_nodes, [cluster.machines[1].node_id]);
    cluster.set_placement(GROUP, vec![0, 3, 4]);
    cluster.wait_until(|cluster| !cluster.get_host(2).has_replica(GROUP));
}

#[test]
fn test_empty_disk_joins_as_new_node() {
    let mut cluster = create_cluster();
    let old_node_id = cluster.machines[0].node_id;
    cluster.restore_disk(0, &DiskImage::default());
    assert_ne!(cluster.machines[0].node_id, old_node_id);
    cluster.verify_groups();
}

#[test]
fn test_disk_from_before_the_replica_gets_new_identity_and_stays_awaited() {
    let mut cluster = Cluster::new(1, 3, ReplicaConfig::default());
    let backup = cluster.machines[1].disk.create_image();
    cluster.create_group(GROUP, vec![0, 1, 2]);
    cluster.verify_groups();
    let old_id = cluster.get_host(1).get_term_confirmation(GROUP).unwrap().replica_id;
    cluster.restore_disk(1, &backup);
    cluster.wait_until(|cluster| cluster.get_host(1).get_term_confirmation(GROUP).is_some());
    cluster.verify_groups();
    assert_ne!(cluster.get_host(1).get_term_confirmation(GROUP).unwrap().replica_id, old_id);

    cluster.cut_power(0);
    cluster.restore_disk(1, &backup);
    cluster.start_machine(0);
    assert_stays_leaderless(&mut cluster);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().awaited_nodes, [cluster.machines[1].node_id]);
}

#[test]
fn test_disk_from_before_the_second_voter_does_not_lead_alone() {
    let mut cluster = Cluster::new(1, 3, ReplicaConfig::default());
    cluster.create_group(GROUP, vec![0]);
    cluster.write_durably(GROUP);
    let backup = cluster.machines[0].disk.create_image();
    cluster.set_placement(GROUP, vec![0, 1, 2]);
    cluster.verify_groups();
    cluster.isolate_machine(0);
    cluster.restore_disk(0, &backup);
    assert_eq!(cluster.run_until(10 * SECOND, |cluster| cluster.get_host(0).is_leader(GROUP)), None);
    cluster.network.cut_links.clear();
    cluster.verify_groups();
}

#[test]
fn test_disk_whose_other_members_were_all_removed_waits_for_the_placement() {
    let mut cluster = create_cluster();
    let backup = cluster.machines[0].disk.create_image();
    for index in [1, 2] {
        let node_id = cluster.machines[index].node_id;
        cluster.restore_disk(index, &DiskImage::default());
        cluster.remove_node(node_id);
        cluster.verify_groups();
    }
    cluster.kill_process(1);
    cluster.restore_disk(0, &backup);
    assert_stays_leaderless(&mut cluster);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().awaited_nodes, [cluster.machines[1].node_id]);
    cluster.start_machine(1);
    cluster.verify_groups();
}

#[test]
fn test_leader_contradicts_marker_that_was_restored_with_the_disk() {
    let mut cluster = create_cluster();
    let backup = cluster.machines[1].disk.create_image();
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    cluster.kill_process(1);
    cluster.machines[1].disk.restore_image(&backup);
    let mut opened =
        Storage::open(cluster.machines[1].disk.create_disk(), StorageConfig::from_memory_budget(0)).unwrap();
    opened.storage.enable_marker();
    opened.run_jobs();
    drop(opened);
    cluster.start_machine(1);
    assert_ne!(cluster.get_status(1, GROUP).unwrap().role, Role::Rejoining);
    cluster.wait_until(|cluster| cluster.get_host(1).get_statistics().finished_rejoin_count == 1);
    cluster.verify_groups();
}

/// Starts a copy of the data directory of machine `index` without its marker, and returns the original machine's disk.
fn start_copy(cluster: &mut Cluster, index: usize) -> MemoryDisk {
    cluster.kill_process(index);
    let original = cluster.machines[index].disk.copy_machine();
    cluster.machines[index].disk.reboot();
    cluster.start_machine(index);
    cluster.verify_groups();
    original
}

fn start_original(cluster: &mut Cluster, index: usize, original: MemoryDisk) {
    cluster.kill_process(index);
    cluster.machines[index].disk = original;
    cluster.start_machine(index);
    assert_ne!(cluster.get_status(index, GROUP).unwrap().role, Role::Rejoining, "the marker is valid");
}

#[test]
fn test_marker_is_void_after_a_copy_of_the_disk_has_run() {
    // The third voter is either a member during the copy's rejoin, or is added later.
    for (third_index, spare_index) in [(2, 3), (3, 2)] {
        let mut cluster = Cluster::with_group(4, ReplicaConfig::default());
        let original = start_copy(&mut cluster, 1);
        cluster.network.cut_links.insert((1, third_index));
        cluster.set_placement(GROUP, vec![0, 1, third_index]);
        cluster.verify_groups();
        cluster.network.cut_links.insert((0, third_index));
        cluster.write_durably(GROUP);
        cluster.kill_process(0);
        cluster.kill_process(third_index);
        cluster.kill_process(spare_index);
        start_original(&mut cluster, 1, original);
        cluster.network.cut_links.clear();
        cluster.start_machine(third_index);
        assert_stays_leaderless(&mut cluster);
        assert_eq!(cluster.get_status(1, GROUP).unwrap().role, Role::Rejoining);

        cluster.start_machine(0);
        cluster.verify_groups();
    }
}

#[test]
fn test_superseded_disk_confirms_no_term() {
    let mut cluster = create_cluster();
    let original = start_copy(&mut cluster, 1);
    let term_confirmation = cluster.get_host(1).get_term_confirmation(GROUP).unwrap();
    assert!(cluster.get_host(0).is_confirmed_by(GROUP, term_confirmation));
    cluster.isolate_machine(1);
    start_original(&mut cluster, 1, original);
    cluster.run_step();
    let old_confirmation = cluster.get_host(1).get_term_confirmation(GROUP).unwrap();
    assert_eq!(old_confirmation.term, term_confirmation.term);
    assert!(!cluster.get_host(0).is_confirmed_by(GROUP, old_confirmation));
}

#[test]
fn test_floor_that_its_reporter_has_lost_blocks_no_election() {
    let mut cluster = create_cluster();
    let backup = cluster.machines[0].disk.create_image();
    cluster.isolate_machine(0);
    cluster.submit_operation(0, GROUP, Operation::Write).unwrap();
    cluster.run_for(SECOND / 10);
    cluster.network.queue_filter = Some(|_, _, text| text.contains("kind: "));
    cluster.cycle_power();
    cluster.wait_until(|cluster| (0..3).all(|index| !cluster.get_host(index).is_rejoining()));
    assert_eq!(cluster.get_status(1, GROUP).unwrap().awaited_nodes, [cluster.machines[0].node_id]);
    cluster.restore_disk(0, &backup);
    cluster.network.queue_filter = None;
    cluster.verify_groups();
}

#[test]
fn test_disk_whose_other_members_were_all_replaced_learns_of_their_successors() {
    let mut cluster = Cluster::new(1, 3, ReplicaConfig::default());
    let empty_images = [1, 2].map(|index| (index, cluster.machines[index].disk.create_image()));
    cluster.create_group(GROUP, vec![0, 1, 2]);
    cluster.verify_groups();
    let backup = cluster.machines[0].disk.create_image();
    for (index, image) in &empty_images {
        cluster.restore_disk(*index, image);
        cluster.wait_until(|cluster| cluster.get_host(*index).get_term_confirmation(GROUP).is_some());
        cluster.verify_groups();
    }
    // No message of an election or of a leader names the successors.
    cluster.network.queue_filter = Some(|_, _, text| text.contains("body: Raft"));
    // The filter does not apply to the messages in flight.
    cluster.run_for(SECOND / 10);
    cluster.restore_disk(0, &backup);
    cluster.wait_until(|cluster| !cluster.get_host(0).is_rejoining());
    cluster.network.queue_filter = None;
    cluster.verify_groups();
}

#[test]
fn test_node_gets_its_first_replica_only_once_that_is_allowed() {
    let mut cluster = Cluster::new(1, 3, ReplicaConfig::default());
    cluster.get_host(2).allow_first_replica(false);
    cluster.create_group(GROUP, vec![0, 1, 2]);
    cluster.run_for(5 * SECOND);
    assert!(cluster.get_host(1).has_replicas() && !cluster.get_host(2).has_replicas());
    cluster.get_host(2).allow_first_replica(true);
    assert!(cluster.wait_until(|cluster| cluster.get_host(2).has_replicas()) < cluster.config.election_timeout);
}
