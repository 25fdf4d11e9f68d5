//! Rejoins that end without a member's report, by a resume token or on an operator's word.

use coppicedb_protocol::{Column, Effect, GroupStore};
use coppicedb_replica::{DiskObjection, ReplicaConfig, Role};
use coppicedb_storage::memory::DiskImage;

use crate::harness::{Cluster, GROUP, Operation, SECOND};

fn create_cluster(machine_count: usize) -> Cluster {
    Cluster::with_group(machine_count, ReplicaConfig::default())
}

#[track_caller]
fn assert_stays_rejoining(cluster: &mut Cluster, index: usize) {
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(index, GROUP).unwrap().role, Role::Rejoining);
}

/// Stops machine 1, which gives its token to machine 0, and returns a copy of its disk.
fn stop_follower(cluster: &mut Cluster) -> DiskImage {
    cluster.stop_with_resume_tokens(1);
    cluster.machines[1].disk.create_image()
}

/// Acknowledges a write on machines 1 and 2 only. Then machine 2 stops, and machine 1 returns to `image`.
fn roll_back_past_a_write(cluster: &mut Cluster, image: &DiskImage) {
    cluster.isolate_machine(0);
    cluster.write_durably(GROUP);
    // A leader's heartbeat would reveal the rollback too.
    cluster.run_for(3 * SECOND);
    cluster.kill_process(2);
    cluster.restore_disk(1, image);
    cluster.network.cut_links.clear();
}

fn reboot_machine(cluster: &mut Cluster, index: usize) {
    cluster.cut_power(index);
    cluster.start_machine(index);
}

#[test]
fn test_cleanly_stopped_replicas_resume_in_turn_while_a_member_is_down() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    for index in [0, 1, 1, 0] {
        cluster.write_durably(GROUP);
        cluster.run_for(SECOND);
        cluster.stop_with_resume_tokens(index);
        cluster.run_for(5 * SECOND);
        reboot_machine(&mut cluster, index);
        assert!(cluster.write_durably(GROUP) < SECOND, "index={index}");
        assert_eq!(cluster.get_host(index).get_statistics().resumed_replica_count, 1);
    }
    cluster.start_machine(2);
    cluster.verify_groups();
}

#[test]
fn test_process_restart_after_a_resumption_waits_for_nobody() {
    let mut cluster = create_cluster(3);
    stop_follower(&mut cluster);
    reboot_machine(&mut cluster, 1);
    cluster.verify_groups();
    (0..2).for_each(|index| cluster.kill_process(index));
    cluster.start_machine(1);
    assert!(cluster.write_durably(GROUP) < SECOND);
}

#[test]
fn test_copy_of_a_stopped_disk_finds_its_token_spent() {
    // The generation of the copy is as high as that of the original, and either can win the tie.
    for (seed, has_marker) in (0..8).zip([false, true].into_iter().cycle()) {
        let mut cluster = create_cluster(3);
        cluster.rng.seed(seed);
        let image = stop_follower(&mut cluster);
        if !has_marker {
            cluster.cut_power(1);
        }
        cluster.start_machine(1);
        cluster.run_for(SECOND);
        roll_back_past_a_write(&mut cluster, &image);
        assert_stays_rejoining(&mut cluster, 1);
        cluster.start_machine(2);
        cluster.verify_groups();
    }
}

#[test]
fn test_marker_does_not_replace_an_issued_token() {
    let mut cluster = create_cluster(3);
    stop_follower(&mut cluster);
    cluster.isolate_machine(0);
    cluster.start_machine(1);
    assert_stays_rejoining(&mut cluster, 1);
}

/// The generation of the earlier copy is as high as that of the later one, and either can win the tie.
#[test]
fn test_rejoin_of_an_earlier_copy_discards_the_token() {
    for attempt_index in 0..8 {
        let mut cluster = create_cluster(3);
        cluster.rng.seed(attempt_index);
        let earlier_image = cluster.machines[1].disk.create_image();
        let image = stop_follower(&mut cluster);
        cluster.restore_disk(1, &earlier_image);
        cluster.verify_groups();
        roll_back_past_a_write(&mut cluster, &image);
        assert_stays_rejoining(&mut cluster, 1);
    }
}

#[test]
fn test_replica_makes_no_promise_after_its_token() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    cluster.get_host(1).issue_resume_tokens();
    let ids = [Operation::Write, Operation::Read(None)].map(|operation| cluster.submit_operation(0, GROUP, operation));
    cluster.run_for(5 * SECOND);
    assert!(ids.into_iter().all(|id| !cluster.oracle.is_acknowledged(id.unwrap())));
    assert_eq!(cluster.get_host(1).get_term_confirmation(GROUP), None);
}

#[test]
fn test_two_restored_disks_do_not_vouch_for_each_other() {
    let mut cluster = create_cluster(3);
    let images = [stop_follower(&mut cluster), cluster.machines[0].disk.create_image()];
    reboot_machine(&mut cluster, 1);
    cluster.run_for(SECOND);
    roll_back_past_a_write(&mut cluster, &images[0]);
    cluster.restore_disk(0, &images[1]);
    (0..2).for_each(|index| assert_stays_rejoining(&mut cluster, index));
}

/// Otherwise the issuer could rejoin among the new members, while its holder knows nothing of that.
#[test]
fn test_token_is_void_after_a_change_of_the_members() {
    let mut cluster = create_cluster(4);
    stop_follower(&mut cluster);
    cluster.set_placement(GROUP, vec![0, 1, 2, 3]);
    cluster.run_for(3 * SECOND);
    cluster.kill_process(2);
    reboot_machine(&mut cluster, 1);
    assert_stays_rejoining(&mut cluster, 1);
}

#[test]
fn test_no_token_is_issued_if_the_other_voters_are_a_quorum_without_its_holder() {
    let mut cluster = create_cluster(5);
    cluster.set_placement(GROUP, (0..5).collect());
    cluster.verify_groups();
    stop_follower(&mut cluster);
    cluster.kill_process(4);
    reboot_machine(&mut cluster, 1);
    assert_stays_rejoining(&mut cluster, 1);
}

/// Returns five voters under format version 10. Machines 3 and 4 are down.
fn create_five_voters_without_a_zone() -> Cluster {
    let mut cluster = create_cluster(5);
    cluster.set_placement(GROUP, (0..5).collect());
    (0..5).for_each(|index| _ = cluster.get_host(index).get_storage_mut().raise_format_version(10));
    cluster.verify_groups();
    (3..5).for_each(|index| cluster.kill_process(index));
    cluster.run_for(2 * SECOND);
    cluster
}

#[test]
fn test_one_of_five_voters_resumes_while_two_others_are_down() {
    for index in [0, 1] {
        let mut cluster = create_five_voters_without_a_zone();
        cluster.stop_with_resume_tokens(index);
        reboot_machine(&mut cluster, index);
        cluster.write_durably(GROUP);
        assert_eq!(cluster.get_host(index).get_statistics().resumed_replica_count, 1, "index={index}");
    }
}

/// The other holder and the absent voters are a quorum, and could have replaced the first.
#[test]
fn test_one_of_five_voters_needs_both_of_its_holders() {
    for holder_index in [0, 2] {
        let mut cluster = create_five_voters_without_a_zone();
        stop_follower(&mut cluster);
        cluster.kill_process(holder_index);
        cluster.start_machine(holder_index);
        reboot_machine(&mut cluster, 1);
        assert_stays_rejoining(&mut cluster, 1);
    }
}

#[test]
fn test_truncated_log_has_no_token_and_cannot_be_trusted() {
    let mut cluster = create_cluster(3);
    cluster.get_host(1).issue_resume_tokens();
    cluster.run_for(SECOND);
    let damaged_text = "damaged".repeat(200);
    for value in [damaged_text.clone(), "later".into()] {
        cluster.get_host(1).set_node_record("test", Some(value.into()));
        cluster.run_for(SECOND);
    }
    (1..3).for_each(|index| cluster.kill_process(index));
    assert_eq!(cluster.machines[1].disk.damage_log_contents(damaged_text.as_bytes()), 1);
    cluster.machines[1].has_damaged_log = true;
    cluster.start_machine(1);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Err(DiskObjection::TruncatedLog));
    assert_stays_rejoining(&mut cluster, 1);
}

#[test]
fn test_trusted_disk_serves_and_the_absent_member_returns_by_a_snapshot() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    cluster.write_durably(GROUP);
    reboot_machine(&mut cluster, 1);
    assert_stays_rejoining(&mut cluster, 1);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    cluster.start_machine(2);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 1);

    cluster.kill_process(2);
    reboot_machine(&mut cluster, 1);
    assert_stays_rejoining(&mut cluster, 1);
}

#[test]
fn test_disk_is_not_trusted_without_a_quorum() {
    let mut cluster = create_cluster(3);
    (0..3).for_each(|index| cluster.cut_power(index));
    cluster.start_machine(1);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(Vec::new()));
    [0, 2].into_iter().for_each(|index| cluster.start_machine(index));
    cluster.verify_groups();
}

#[test]
fn test_disk_is_not_trusted_if_a_peer_knows_a_newer_state() {
    for has_rejoined_since in [false, true] {
        let mut cluster = create_cluster(3);
        let image = cluster.machines[1].disk.create_image();
        for _ in 0..2 * usize::from(has_rejoined_since) {
            reboot_machine(&mut cluster, 1);
            cluster.verify_groups();
        }
        cluster.kill_process(2);
        cluster.write_durably(GROUP);
        if has_rejoined_since {
            cluster.kill_process(1);
            cluster.run_for(3 * SECOND);
        }
        cluster.restore_disk(1, &image);
        cluster.run_for(3 * SECOND);
        cluster.kill_process(1);
        cluster.start_machine(1);
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.get_host(1).trust_disk(), Err(DiskObjection::NewerState), "{has_rejoined_since}");
        cluster.start_machine(2);
        cluster.verify_groups();
        assert_eq!(cluster.get_host(1).find_disk_objection(), None);
    }
}

/// The absent member has committed entries that the others replace. It returns before its removal is committed.
#[test]
fn test_replicas_stay_equal_after_an_old_disk_was_trusted() {
    let mut cluster = create_cluster(3);
    let image = cluster.machines[1].disk.create_image();
    cluster.isolate_machine(0);
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some_and(|index| index != 0));
    let leader = cluster.find_leader(GROUP).unwrap();
    for _ in 0..20 {
        let (key, value) = (cluster.now.0.to_be_bytes().to_vec().into(), "lost".into());
        let effect = Effect::Put { column: Column(9), key, value };
        cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(effect);
        cluster.run_for(SECOND / 10);
    }
    cluster.kill_process(2);
    cluster.restore_disk(1, &image);
    cluster.network.cut_links.clear();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some());
    cluster.start_machine(2);
    cluster.verify_groups();
}

#[test]
fn test_replica_follows_a_member_that_it_has_fenced_after_its_trust_was_interrupted() {
    let mut cluster = create_cluster(3);
    cluster.network.cut_links.extend([(0, 1), (1, 0)]);
    reboot_machine(&mut cluster, 1);
    cluster.run_for(2 * SECOND);
    cluster.isolate_machine(1);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    cluster.run_for(SECOND);
    reboot_machine(&mut cluster, 1);
    cluster.network.cut_links.clear();
    cluster.verify_groups();
}

/// Trusts machine 0 while machine 2 is down, and then stops machine 1, which is still rejoining.
fn lose_the_peer_of_a_trusted_disk(cluster: &mut Cluster) {
    (0..2).for_each(|index| reboot_machine(cluster, index));
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(0).trust_disk(), Ok(vec![GROUP]));
    cluster.run_for(SECOND);
    cluster.kill_process(1);
}

#[test]
fn test_trusted_disk_serves_with_the_member_that_it_has_fenced() {
    for is_log_compacted in [false, true] {
        let mut cluster = create_cluster(3);
        cluster.kill_process(2);
        (0..5).for_each(|_| _ = cluster.write_durably(GROUP));
        if is_log_compacted {
            cluster.get_host(0).begin_checkpoint().unwrap();
        }
        cluster.run_for(SECOND);
        lose_the_peer_of_a_trusted_disk(&mut cluster);
        cluster.start_machine(2);
        cluster.write_durably(GROUP);
        assert_eq!(cluster.get_status(0, GROUP).unwrap().voters.len(), 3);
        cluster.start_machine(1);
        cluster.verify_groups();
    }
}

#[test]
fn test_fenced_member_of_a_removed_node_counts_and_is_replaced() {
    let mut cluster = create_cluster(4);
    cluster.kill_process(2);
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    lose_the_peer_of_a_trusted_disk(&mut cluster);
    cluster.remove_node(cluster.machines[2].node_id);
    cluster.start_machine(2);
    cluster.write_durably(GROUP);
    cluster.start_machine(1);
    cluster.set_placement(GROUP, vec![0, 1, 3]);
    cluster.verify_groups();
}

#[test]
fn test_fenced_former_leader_loses_its_uncommitted_entries_and_then_counts() {
    let mut cluster = create_cluster(3);
    cluster.set_placement(GROUP, vec![2, 0, 1]);
    cluster.wait_for_convergence();
    cluster.isolate_machine(2);
    for _ in 0..20 {
        cluster.submit_operation(2, GROUP, Operation::Write);
        cluster.run_for(SECOND / 100);
    }
    cluster.kill_process(2);
    cluster.network.cut_links.clear();
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    lose_the_peer_of_a_trusted_disk(&mut cluster);
    cluster.start_machine(2);
    cluster.write_durably(GROUP);
    cluster.start_machine(1);
    cluster.verify_groups();
}

/// Machine 2 has committed entries at the indexes of the new leader's, and Raft would take them for a match.
#[test]
fn test_fenced_member_with_another_history_confirms_no_write() {
    let mut cluster = create_cluster(3);
    let image = cluster.machines[1].disk.create_image();
    cluster.isolate_machine(0);
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some_and(|index| index != 0));
    let leader = cluster.find_leader(GROUP).unwrap();
    let (key, value) = (b"lost".to_vec().into(), "lost".into());
    cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(Effect::Put { column: Column(9), key, value });
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    cluster.restore_disk(1, &image);
    cluster.network.cut_links.clear();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some());
    let leader = cluster.find_leader(GROUP).unwrap();
    let commit_index = cluster.get_status(leader, GROUP).unwrap().commit_index;
    cluster.kill_process(1 - leader);
    (0..5).for_each(|_| {
        cluster.submit_operation(leader, GROUP, Operation::Write);
        cluster.run_for(SECOND / 100);
    });
    cluster.start_machine(2);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.get_status(leader, GROUP).unwrap().commit_index, commit_index);
    cluster.start_machine(1 - leader);
    cluster.verify_groups();
}

/// The claim of machine 1 reaches the leader, whose answer is lost, so the group stays in its era.
fn fence_the_third_member(cluster: &mut Cluster) {
    cluster.network.cut_links.extend([(1, 2), (2, 1)]);
    reboot_machine(cluster, 1);
    cluster.run_for(2 * SECOND);
    cluster.network.cut_links.insert((0, 1));
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
}

#[test]
fn test_leader_keeps_a_fenced_voter_that_follows_it() {
    let mut cluster = create_cluster(3);
    fence_the_third_member(&mut cluster);
    cluster.run_for(SECOND / 10);
    cluster.kill_process(1);
    cluster.run_for(3 * SECOND);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.get_status(0, GROUP).unwrap().voters.len(), 3);
    cluster.network.cut_links.clear();
    cluster.start_machine(1);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 1, "only its first snapshot");
}

#[test]
fn test_leader_replaces_a_fenced_voter_beside_a_member_whose_release_keeps_its_fences() {
    let mut cluster = create_cluster(3);
    let node_id = cluster.machines[1].node_id;
    cluster.get_host(0).observe_peer_release(node_id, 9);
    fence_the_third_member(&mut cluster);
    cluster.run_for(SECOND / 10);
    cluster.network.cut_links.clear();
    cluster.run_for(3 * SECOND);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 2);
}

#[test]
fn test_needed_voter_is_replaced_after_the_return_of_a_member_whose_release_keeps_its_fences() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    lose_the_peer_of_a_trusted_disk(&mut cluster);
    let node_id = cluster.machines[1].node_id;
    cluster.get_host(0).observe_peer_release(node_id, 9);
    cluster.start_machine(2);
    cluster.write_durably(GROUP);
    let snapshot_count = cluster.get_host(2).get_statistics().installed_snapshot_count;
    cluster.start_machine(1);
    cluster.run_for(5 * SECOND);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, snapshot_count + 1);
}

/// Machine 1 stands for release 0.2.0, which as a leader would send nothing to the replica that it has fenced. Machine 0 has
/// lifted its own fence of that replica, and forgets that when it restarts.
#[test]
#[should_panic(expected = "known issue 636")]
fn test_needed_voter_is_replaced_although_the_replica_that_lifted_its_fence_has_restarted() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    cluster.write_durably(GROUP);
    cluster.run_for(SECOND);
    lose_the_peer_of_a_trusted_disk(&mut cluster);
    cluster.start_machine(2);
    cluster.write_durably(GROUP);
    cluster.kill_process(0);
    cluster.start_machine(0);
    let node_id = cluster.machines[1].node_id;
    [0, 2].into_iter().for_each(|index| cluster.get_host(index).observe_peer_release(node_id, 9));
    let snapshot_count = cluster.get_host(2).get_statistics().installed_snapshot_count;
    cluster.start_machine(1);
    cluster.run_for(5 * SECOND);
    cluster.verify_groups();
    let is_replaced = cluster.get_host(2).get_statistics().installed_snapshot_count > snapshot_count;
    assert!(is_replaced, "known issue 636: machine 2 keeps the replica that machine 1 has fenced");
}

/// Returns five voters, of which machines 0 and 1 are trusted and the others are down. Machines 3 and 4 are fenced, and have
/// missed `value_count` values of 64 KiB.
fn fence_two_of_five_members(value_count: u8) -> Cluster {
    let mut cluster = create_five_voters_without_a_zone();
    cluster.write_durably(GROUP);
    for index in 0..value_count {
        let leader = cluster.find_leader(GROUP).unwrap();
        let effect = Effect::Put { column: Column(9), key: vec![index].into(), value: vec![0; 64 << 10].into() };
        cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(effect);
        cluster.write_durably(GROUP);
    }
    (0..3).for_each(|index| reboot_machine(&mut cluster, index));
    cluster.run_for(2 * SECOND);
    (0..2).for_each(|index| assert_eq!(cluster.get_host(index).trust_disk(), Ok(vec![GROUP])));
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    cluster
}

#[test]
fn test_two_trusted_disks_of_five_serve_with_one_of_their_fenced_members() {
    for value_count in [0, 40] {
        let mut cluster = fence_two_of_five_members(value_count);
        cluster.start_machine(3);
        cluster.run_for(15 * SECOND);
        assert!((0..2).all(|index| cluster.get_status(index, GROUP).unwrap().awaited_nodes.is_empty()));
        cluster.write_durably(GROUP);
        [2, 4].into_iter().for_each(|index| cluster.start_machine(index));
        cluster.verify_groups();
    }
}

/// Machine 4 could still win an election with the votes of the machines that lack that entry.
#[test]
fn test_one_of_two_fences_stays_until_a_quorum_has_an_entry_of_the_leaders_term() {
    let mut cluster = fence_two_of_five_members(0);
    cluster.network.queue_filter = Some(|_, receiver, message| receiver < 2 && message.contains("Append {"));
    cluster.start_machine(3);
    cluster.run_for(5 * SECOND);
    // A replica queries a member at each tick for as long as it has fenced it.
    cluster.network.queued_messages.clear();
    cluster.network.queue_filter = Some(|sender, receiver, message| {
        (receiver < 2 && message.contains("Append {")) || (sender < 2 && receiver == 3 && message.contains("Query("))
    });
    cluster.run_for(SECOND / 2);
    for index in 0..2 {
        let is_query =
            |(sender, _, message): &&(usize, _, _)| *sender == index && format!("{message:?}").contains("Query(");
        let query_count = cluster.network.queued_messages.iter().filter(is_query).count();
        assert!(query_count >= 4, "index={index} has lifted its fence: query_count={query_count}");
    }
    cluster.release_messages();
    cluster.write_durably(GROUP);
}

/// Machines 0 and 1 are trusted with old disks. Machines 3 and 4 are absent then, and only machine 4 has the forgotten entries.
/// Returns the cluster in which only machine 3 can be elected, and machines 2 to 4 are down.
fn fence_two_members_by_a_wrong_claim() -> Cluster {
    let mut cluster = create_cluster(5);
    cluster.set_placement(GROUP, vec![0, 1, 2, 3, 4]);
    cluster.verify_groups();
    cluster.run_for(SECOND);
    (2..4).for_each(|index| cluster.kill_process(index));
    let images = [0, 1].map(|index| cluster.machines[index].disk.create_image());
    for index in 0..20 {
        let leader = cluster.find_leader(GROUP).unwrap();
        let effect = Effect::Put { column: Column(9), key: vec![index].into(), value: "lost".into() };
        cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(effect);
        cluster.run_for(SECOND / 10);
    }
    cluster.kill_process(4);
    cluster.network.queue_filter = Some(|sender, _, message| sender != 3 && message.contains("Vote {"));
    (0..2).for_each(|index| cluster.kill_process(index));
    (0..2).for_each(|index| cluster.restore_disk(index, &images[index]));
    reboot_machine(&mut cluster, 2);
    cluster.run_for(2 * SECOND);
    (0..2).for_each(|index| assert_eq!(cluster.get_host(index).trust_disk(), Ok(vec![GROUP])));
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    cluster.set_placement(GROUP, vec![3, 0, 1, 2, 4]);
    cluster
}

#[test]
fn test_fenced_member_that_leads_counts_no_member_with_another_history() {
    let mut cluster = fence_two_members_by_a_wrong_claim();
    cluster.start_machine(3);
    cluster.write_durably(GROUP);
    assert_eq!(cluster.find_leader(GROUP), Some(3));
    cluster.network.queue_filter = None;
    [2, 4].into_iter().for_each(|index| cluster.start_machine(index));
    (0..40).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.verify_groups();
    assert_eq!(cluster.get_host(4).get_statistics().installed_snapshot_count, 1);
}

/// Holds back the votes that would elect another machine than 3, and the queries that tell it of the other fence.
fn delay_queries_to_the_candidate(cluster: &mut Cluster) {
    cluster.network.queue_filter = Some(|sender, receiver, message| {
        (sender != 3 && message.contains("Vote {")) || (receiver == 3 && message.contains("Query("))
    });
}

/// Requires that machine 3 is elected only after a query, and then replaces the history of machine 4.
fn check_election_after_first_query(cluster: &mut Cluster) {
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(GROUP), None, "machine 3 was elected without the fence of machine 4");
    cluster.network.queued_messages.clear();
    cluster.network.queue_filter = Some(|sender, _, message| sender != 3 && message.contains("Vote {"));
    cluster.write_durably(GROUP);
    assert_eq!(cluster.find_leader(GROUP), Some(3));
    cluster.network.queue_filter = None;
    [2, 4].into_iter().for_each(|index| cluster.start_machine(index));
    (0..40).for_each(|_| _ = cluster.write_durably(GROUP));
    cluster.verify_groups();
    assert_eq!(cluster.get_host(4).get_statistics().installed_snapshot_count, 1);
}

#[test]
fn test_fenced_member_that_leads_before_its_first_query_counts_no_member_with_another_history() {
    let mut cluster = fence_two_members_by_a_wrong_claim();
    delay_queries_to_the_candidate(&mut cluster);
    cluster.start_machine(3);
    check_election_after_first_query(&mut cluster);
}

#[test]
fn test_fenced_member_whose_release_keeps_its_fences_learns_of_the_other_fence() {
    let mut cluster = fence_two_members_by_a_wrong_claim();
    let node_id = cluster.machines[3].node_id;
    (0..2).for_each(|index| cluster.get_host(index).observe_peer_release(node_id, 9));
    delay_queries_to_the_candidate(&mut cluster);
    cluster.start_machine(3);
    check_election_after_first_query(&mut cluster);
}

/// Machine 3 has reported, but the others cannot know whether its disk still has the other fence.
#[test]
fn test_fenced_member_that_restarts_is_told_of_the_other_fence_again() {
    let mut cluster = fence_two_members_by_a_wrong_claim();
    cluster.network.queue_filter = Some(|_, _, message| message.contains("Vote {"));
    cluster.start_machine(3);
    cluster.run_for(SECOND);
    cluster.kill_process(3);
    cluster.run_for(SECOND);
    cluster.network.queued_messages.clear();
    delay_queries_to_the_candidate(&mut cluster);
    cluster.start_machine(3);
    check_election_after_first_query(&mut cluster);
}

/// Machines 2 and 1 are trusted in turn, each while the other is down. The second claim is wrong, and machine 0 answers both.
#[test]
fn test_claim_of_a_fenced_member_fences_its_absent_member() {
    let mut cluster = create_cluster(3);
    cluster.run_for(SECOND);
    let image = cluster.machines[1].disk.create_image();
    cluster.isolate_machine(0);
    cluster.wait_until(|cluster| cluster.find_leader(GROUP).is_some_and(|index| index != 0));
    for index in 0..20 {
        let leader = cluster.find_leader(GROUP).unwrap();
        let effect = Effect::Put { column: Column(9), key: vec![index].into(), value: "lost".into() };
        cluster.get_host(leader).get_leader_store(GROUP).unwrap().write(effect);
        cluster.run_for(SECOND / 10);
    }
    cluster.kill_process(1);
    reboot_machine(&mut cluster, 2);
    cluster.network.queue_filter = Some(|sender, _, message| sender != 0 && message.contains("Vote {"));
    cluster.network.cut_links.clear();
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(2).trust_disk(), Ok(vec![GROUP]));
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    cluster.restore_disk(1, &image);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    (0..40).for_each(|_| _ = cluster.write_durably(GROUP));
    assert_eq!(cluster.find_leader(GROUP), Some(0));
    cluster.network.queued_messages.clear();
    cluster.network.queue_filter = None;
    cluster.start_machine(2);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 1);
}

#[test]
fn test_follower_lifts_its_fence_before_it_leads() {
    let mut cluster = create_cluster(3);
    fence_the_third_member(&mut cluster);
    cluster.run_for(SECOND / 10);
    reboot_machine(&mut cluster, 1);
    cluster.network.cut_links.clear();
    cluster.set_placement(GROUP, vec![2, 1, 0]);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 1, "only its first snapshot");
    cluster.run_for(SECOND);
    cluster.kill_process(2);
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.find_leader(GROUP), Some(1));
    assert_eq!(cluster.get_status(1, GROUP).unwrap().voters.len(), 3);
    cluster.start_machine(2);
    cluster.verify_groups();
    assert_eq!(cluster.get_host(2).get_statistics().installed_snapshot_count, 0);
}

#[test]
fn test_disk_is_trusted_after_boots_that_ended_before_their_first_sync() {
    let mut cluster = create_cluster(3);
    cluster.kill_process(2);
    cluster.cut_power(1);
    let image = cluster.machines[1].disk.create_image();
    for _ in 0..10 {
        cluster.machines[1].stalled_until = cluster.now + SECOND;
        cluster.restore_disk(1, &image);
        cluster.run_for(SECOND / 2);
    }
    cluster.restore_disk(1, &image);
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.get_host(1).trust_disk(), Ok(vec![GROUP]));
    cluster.write_durably(GROUP);
}
