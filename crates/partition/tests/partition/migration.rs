use crate::harness::*;
use coppicedb_partition::PartitionConfig;
use coppicedb_protocol::*;
use std::collections::BTreeMap;
use std::time::Duration;

fn create_filled_cluster(item_count: u32) -> Cluster {
    let mut cluster = Cluster::with_config(PartitionConfig { chunk_size_bytes: 2_000, ..PartitionConfig::default() });
    (0..item_count).for_each(|index| cluster.write_item(create_put(&create_key("player", index), 0)));
    cluster
}

#[test]
fn test_migration_converges_when_writes_outrun_rate_limit() {
    let mut cluster = create_filled_cluster(200);
    cluster.map.settings.migration_rate = 20_000;
    let first_key = create_key("player", 0);
    cluster.start_migration(&first_key);
    let mut rng = fastrand::Rng::with_seed(3);
    let mut expected = BTreeMap::new();
    for step in 0.. {
        assert!(step < 1_000, "the migration has not finished");
        if cluster.counters.migration_count == 1 {
            break;
        }
        let mut request_ids = Vec::new();
        for _ in 0..40 {
            let key = create_key("player", rng.u32(..200));
            let gold = rng.bool().then_some(step);
            request_ids
                .push(cluster.submit_write(gold.map_or_else(|| create_delete(&key), |gold| create_put(&key, gold))));
            expected.insert(key, gold.map(create_item));
        }
        assert!(request_ids.into_iter().all(|request_id| matches!(cluster.take_reply(request_id), Some(Ok(_)))));
        cluster.run_for(Duration::from_millis(10));
    }
    assert!(cluster.counters.split_count > 0, "the range did not split while it migrated");
    assert_eq!(cluster.count_stored_items(ROOT), 0);
    for (key, item) in expected {
        assert_eq!(cluster.read_item(&key), item);
    }
}

#[test]
fn test_failover_at_any_step_keeps_one_owner_with_intents_and_retry_records() {
    for (step_count, failed_group) in (0..12).flat_map(|step_count| [(step_count, ROOT), (step_count, OTHER)]) {
        let mut cluster = create_filled_cluster(50);
        let [locked_key, counter_key] = [1, 2].map(|index| create_key("player", index));
        let attempt = cluster.prepare_write(create_put(&locked_key, 7));
        let increment = GroupRequest::Write { write: create_add(&counter_key, 1), call: CallIdentity::new(1, 1) };
        let receipt = cluster.execute_request(ROOT, increment.clone());
        cluster.start_migration(&locked_key);
        for _ in 0..step_count {
            cluster.deliver_call();
            cluster.advance_time(Duration::from_millis(2));
        }
        cluster.fail_over(failed_group);
        cluster.run_for(Duration::from_secs(3));

        let owner = cluster.find_owner(&locked_key);
        let item_counts = [ROOT, OTHER].map(|group_id| cluster.count_stored_items(group_id));
        assert_eq!(item_counts, if owner == ROOT { [50, 0] } else { [0, 50] }, "step_count={step_count}");
        assert!(owner == OTHER || (failed_group == ROOT && step_count < 11), "step_count={step_count}");
        cluster.commit_key(attempt, &locked_key);
        assert_eq!(cluster.read_item(&locked_key), Some(create_item(7)));
        assert_eq!(cluster.execute_request(owner, increment), receipt);
        assert_eq!(cluster.read_item(&counter_key), Some(create_item(1)));
    }
}

#[test]
fn test_sealed_range_queues_requests_and_then_redirects() {
    let mut cluster = create_filled_cluster(1);
    let key = create_key("player", 0);
    cluster.start_migration(&key);
    cluster.advance_time(Duration::from_millis(1));
    cluster.deliver_call();
    cluster.advance_time(Duration::from_millis(1));
    let write = cluster.submit_write(create_put(&key, 1));
    assert_eq!(cluster.take_reply(write), None);
    cluster.deliver_call();
    let route = Route { range: TABLE.get_range(), group_id: OTHER, generation: 1 };
    // One is the departure, and one is the cached route.
    assert_eq!(cluster.take_reply(write), Some(Err(GroupError::Redirect(vec![route; 2]))));
}

#[test]
fn test_delayed_steps_of_finished_migration_change_nothing() {
    let mut cluster = create_filled_cluster(50);
    let key = create_key("player", 0);
    cluster.start_migration(&key);
    let old_steps = cluster.run_for(Duration::from_secs(1));
    cluster.start_migration(&key);
    cluster.run_for(Duration::from_secs(1));
    for (group_id, request) in old_steps {
        cluster.execute_request(group_id, request).unwrap();
    }
    assert_eq!(cluster.list_leaves(OTHER, TABLE), []);
    assert_eq!([ROOT, OTHER].map(|group_id| cluster.count_stored_items(group_id)), [50, 0]);
}

/// Tells the root group to move each of `loads` to the other group, by a report of its present load.
fn create_load_plan(cluster: &mut Cluster, loads: &[f64], is_urgent: bool) -> GroupCommand {
    let reported_load = cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now).get_remaining_load());
    GroupCommand::MoveLoad(LoadPlan {
        moves: loads.iter().map(|&load| (OTHER, load)).collect(),
        reported_load,
        is_urgent,
        suspension_load: 2_000.0,
    })
}

#[test]
fn test_move_load_migrates_requested_share() {
    let mut cluster = Cluster::new();
    let write_for_one_second = |cluster: &mut Cluster| {
        for step in 0..100 {
            (0..40).for_each(|index| cluster.write_item(create_put(&create_key(&format!("{step}-{index}"), 0), 0)));
            cluster.run_for(Duration::from_millis(10));
        }
    };
    (0..3).for_each(|_| write_for_one_second(&mut cluster));
    let command = create_load_plan(&mut cluster, &[2_000.0], true);
    cluster.send_command(ROOT, command);
    (0..3).for_each(|_| write_for_one_second(&mut cluster));
    let moved_load = cluster.call_leader(OTHER, |leader, context| leader.get_load(context.now).get_load());
    assert!((1_600.0..2_400.0).contains(&moved_load), "moved_load={moved_load}");
}

/// Returns a cluster whose root group has many cold leaves and a hash key with 3,000 writes/s, and a plan that moves
/// nearly all of those in 24 parts.
fn create_viral_cluster() -> (Cluster, GroupCommand) {
    let mut cluster = create_filled_cluster(0);
    let mut rng = fastrand::Rng::with_seed(1);
    let create_cold_put = |index: u32| create_put(&create_key(&index.to_string(), 0), 0);
    let size_bytes = std::mem::replace(&mut cluster.map.settings.split_limits.size_bytes, 1);
    (0..100).for_each(|index| cluster.write_item(create_cold_put(index)));
    cluster.run_for(Duration::from_secs(3));
    cluster.map.settings.split_limits.size_bytes = size_bytes;
    for step in 0..300 {
        cluster.write_item(create_cold_put(step % 100));
        (0..30).for_each(|_| cluster.write_item(create_put(&create_key("guild", rng.u32(..)), 0)));
        cluster.run_for(Duration::from_millis(10));
    }
    let command = create_load_plan(&mut cluster, &[120.0; 24], true);
    (cluster, command)
}

#[test]
fn test_wide_plan_takes_about_one_migration_for_each_part_and_is_not_repeated() {
    let (mut cluster, command) = create_viral_cluster();
    cluster.send_command(ROOT, command.clone());
    let repeated_reply = cluster.execute_request(ROOT, GroupRequest::Command(command));
    assert!(matches!(repeated_reply, Ok(GroupResponse::Command(Err(_)))), "repeated_reply={repeated_reply:?}");
    let load = cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now));
    assert!((20..=36).contains(&load.migration_count) && load.get_remaining_load() < 350.0, "load={load:?}");
    let leaves = cluster.list_leaves(ROOT, TABLE);
    assert!(leaves.iter().all(|leaf| leaf.migrating_to.is_none() || leaf.kind == PartitionKind::Range));
}

fn count_steps_of_turn(cluster: &mut Cluster, delay_ms: u64) -> usize {
    cluster.now = cluster.now + Duration::from_millis(delay_ms);
    cluster.call_leader(ROOT, |leader, context| leader.handle_tick(context));
    std::mem::take(&mut cluster.calls).len()
}

#[test]
fn test_only_a_late_turn_has_steps_of_several_migrations() {
    let (mut cluster, command) = create_viral_cluster();
    cluster.send_command(ROOT, command);
    let step_counts = [1, 1, 100].map(|delay_ms| count_steps_of_turn(&mut cluster, delay_ms));
    assert_eq!(step_counts, [1, 1, 8]);

    let (mut cluster, command) = create_viral_cluster();
    cluster.send_command(ROOT, command);
    cluster.advance_time(Duration::from_millis(1));
    while cluster.deliver_call().is_some() {}
    // The rate limit allows eight small chunks in this time.
    cluster.queueing_delay = Duration::from_millis(9);
    assert_eq!([1, 100].map(|delay_ms| count_steps_of_turn(&mut cluster, delay_ms)), [1, 8]);
}

#[test]
fn test_overloaded_source_suspends_requests_for_migrating_leaves_for_a_limited_time() {
    for (delay_ms, is_destination_reachable) in [(0, false), (50, false), (50, true)] {
        let (mut cluster, command) = create_viral_cluster();
        cluster.queueing_delay = Duration::from_millis(delay_ms);
        cluster.send_command(ROOT, command);
        cluster.advance_time(Duration::from_millis(1));
        let leaves = cluster.list_leaves(ROOT, TABLE);
        let key = &leaves.iter().rfind(|leaf| leaf.migrating_to.is_some()).unwrap().range.start;
        let mut write = cluster.submit_write(create_put(key, 1));
        cluster.write_item(create_put(&create_key("0", 0), 1));
        if delay_ms > 0 {
            assert_eq!(cluster.take_reply(write), None);
        }
        if is_destination_reachable {
            cluster.run_for(Duration::from_millis(500));
            assert!(matches!(cluster.take_reply(write), Some(Err(GroupError::Redirect(_)))));
        } else {
            if delay_ms > 0 {
                cluster.advance_time(Duration::from_millis(2_200));
                assert!(matches!(cluster.take_reply(write), Some(Err(GroupError::Overloaded(_)))));
                cluster.advance_time(Duration::from_secs(3));
                write = cluster.submit_write(create_put(key, 1));
            }
            assert!(matches!(cluster.take_reply(write), Some(Ok(_))), "delay_ms={delay_ms}");
        }
    }
}

#[test]
fn test_suspended_source_takes_no_further_plan() {
    for (delay_ms, is_accepted) in [(0, true), (50, false)] {
        let (mut cluster, command) = create_viral_cluster();
        cluster.queueing_delay = Duration::from_millis(delay_ms);
        cluster.send_command(ROOT, command);
        cluster.advance_time(Duration::from_millis(1));
        let command = create_load_plan(&mut cluster, &[300.0], true);
        let response = cluster.execute_request(ROOT, GroupRequest::Command(command));
        assert_eq!(matches!(response, Ok(GroupResponse::Command(Ok(_)))), is_accepted, "response={response:?}");
    }
}

#[test]
fn test_urgent_move_splits_leaf_that_is_too_large() {
    type KeyChoice = fn(u32) -> coppicedb_model::Key;
    let (hash_keys, sort_keys): (KeyChoice, KeyChoice) =
        (|index| create_key(&index.to_string(), 0), |index| create_key("guild", index));
    let cases = [
        (hash_keys, 4, true, true),
        (sort_keys, 4, true, true),
        (sort_keys, 4, false, false),
        (sort_keys, 1, true, false),
    ];
    for (case_index, (choose_key, writes_per_step, is_urgent, is_move_expected)) in cases.into_iter().enumerate() {
        let mut cluster = Cluster::new();
        let mut rng = fastrand::Rng::with_seed(1);
        let mut write_for_two_seconds = |cluster: &mut Cluster| {
            for _ in 0..200 {
                (0..writes_per_step).for_each(|_| cluster.write_item(create_put(&choose_key(rng.u32(..)), 0)));
                cluster.run_for(Duration::from_millis(10));
            }
        };
        write_for_two_seconds(&mut cluster);
        let load = f64::from(writes_per_step * 50);
        let command = create_load_plan(&mut cluster, &[load], is_urgent);
        cluster.execute_request(ROOT, GroupRequest::Command(command)).unwrap();
        write_for_two_seconds(&mut cluster);
        let moved_load = cluster.call_leader(OTHER, |leader, context| leader.get_load(context.now).get_load());
        let expected_loads = if is_move_expected { 150.0..=250.0 } else { 0.0..=0.0 };
        assert!(expected_loads.contains(&moved_load), "case_index={case_index}, moved_load={moved_load}");
        assert_eq!(cluster.counters.split_count > 0, is_move_expected, "case_index={case_index}");
    }
}

/// Returns a cluster whose root group has four leaves of about 100 recently written items each, and a low rate limit.
fn create_cluster_with_four_leaves() -> Cluster {
    let mut cluster = create_filled_cluster(0);
    let write_items = |cluster: &mut Cluster| {
        (0..400).for_each(|index| cluster.write_item(create_put(&create_key(&index.to_string(), 0), 0)));
    };
    write_items(&mut cluster);
    for _ in 0..2 {
        for leaf in cluster.list_leaves(ROOT, TABLE) {
            cluster.send_command(ROOT, GroupCommand::Split { partition_id: leaf.id });
        }
        cluster.run_for(Duration::from_millis(300));
    }
    write_items(&mut cluster);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(cluster.list_leaves(ROOT, TABLE).len(), 4);
    cluster.map.settings.migration_rate = 10_000;
    cluster
}

/// Calls `send_commands`, and returns the number of items that the other group stores 0.5 s later.
fn count_copied_items(send_commands: impl Fn(&mut Cluster, &[PartitionView])) -> usize {
    let mut cluster = create_cluster_with_four_leaves();
    let leaves = cluster.list_leaves(ROOT, TABLE);
    send_commands(&mut cluster, &leaves);
    cluster.run_for(Duration::from_millis(500));
    cluster.count_stored_items(OTHER)
}

#[test]
fn test_migrations_of_a_group_share_the_rate_limit() {
    let build_command = |leaf: &PartitionView| GroupCommand::Migrate { partition_id: leaf.id, destination: OTHER };
    let item_count = count_copied_items(|cluster, leaves| {
        leaves.iter().for_each(|leaf| cluster.send_command(ROOT, build_command(leaf)))
    });
    let single_item_count = count_copied_items(|cluster, _| {
        cluster.send_command(ROOT, GroupCommand::MoveBytes { destination: OTHER, size_bytes: 1 << 20 })
    });
    assert!(item_count < single_item_count * 3 / 2, "item_count={item_count}, single_item_count={single_item_count}");
}

#[test]
fn test_move_copies_slowly_until_one_is_urgent() {
    let [slow_count, urgent_count, mixed_count] = [&[false][..], &[true], &[false, true, false]].map(|urgencies| {
        count_copied_items(|cluster, leaves| {
            let load = leaves.iter().map(|leaf| leaf.write_rate).fold(0.0, f64::max);
            for &is_urgent in urgencies {
                let command = create_load_plan(cluster, &[load], is_urgent);
                cluster.send_command(ROOT, command);
            }
        })
    });
    assert!(2 * slow_count < urgent_count, "slow_count={slow_count}, urgent_count={urgent_count}");
    assert!(mixed_count >= urgent_count, "mixed_count={mixed_count}, urgent_count={urgent_count}");
}

#[test]
fn test_records_do_not_multiply_when_range_moves_back_and_forth() {
    let mut cluster = create_filled_cluster(50);
    let key = create_key("player", 0);
    let mut measure_migration = || {
        cluster.start_migration(&key);
        let steps = cluster.run_for(Duration::from_secs(1));
        steps.iter().map(|(_, request)| encode(request).len()).sum::<usize>()
    };
    let sizes_bytes: Vec<_> = (0..8).map(|_| measure_migration()).collect();
    assert!(sizes_bytes[7] < sizes_bytes[0] * 11 / 10, "sizes_bytes={sizes_bytes:?}");
}

#[test]
fn test_part_of_a_hash_key_migrates_with_only_its_own_records() {
    // A record keeps too little of the longer key to tell its leaf.
    for (hash_key, are_records_filtered) in [("guild".to_owned(), true), ("g".repeat(200), false)] {
        let mut cluster = Cluster::new();
        let [kept_key, moved_key] = [0, 1].map(|index| create_key(&hash_key, index));
        for key in [&kept_key, &moved_key] {
            cluster.write_item(create_put(key, 0));
        }
        divide_hash_key(&mut cluster, &kept_key);
        (0..2_000).for_each(|_| cluster.write_item(create_put(&kept_key, 0)));
        let increment = GroupRequest::Write { write: create_add(&moved_key, 1), call: CallIdentity::new(u128::MAX, 1) };
        let receipt = cluster.execute_request(ROOT, increment.clone());
        cluster.start_migration(&moved_key);
        let steps = cluster.run_for(Duration::from_millis(200));

        assert_eq!([&kept_key, &moved_key].map(|key| cluster.find_owner(key)), [ROOT, OTHER]);
        assert_eq!(cluster.execute_request(OTHER, increment), receipt);
        assert_eq!(cluster.read_item(&moved_key), Some(create_item(1)));
        let sent_bytes: usize = steps.iter().map(|(_, request)| encode(request).len()).sum();
        assert_eq!(sent_bytes < 10_000, are_records_filtered, "sent_bytes={sent_bytes}");
    }
}

/// The first split promotes the hash key of `key`, and the second divides it.
fn divide_hash_key(cluster: &mut Cluster, key: &[u8]) {
    for _ in 0..2 {
        let leaves = cluster.list_leaves(ROOT, TABLE);
        let partition_id = leaves.iter().find(|leaf| leaf.range.contains(key)).unwrap().id;
        cluster.send_command(ROOT, GroupCommand::Split { partition_id });
        cluster.run_for(Duration::from_millis(100));
    }
}

#[test]
fn test_waiting_scan_does_not_pass_intent_that_migration_brings() {
    let mut cluster = create_filled_cluster(50);
    let [first_key, last_key] = [0, 49].map(|index| create_key("player", index));
    divide_hash_key(&mut cluster, &first_key);
    cluster.start_migration(&last_key);
    cluster.run_for(Duration::from_millis(100));
    let [first_attempt, last_attempt] = [&first_key, &last_key].map(|key| cluster.prepare_write(create_put(key, 7)));
    let range = coppicedb_model::KeyRange { start: first_key.clone(), end: coppicedb_model::get_next_key(&last_key) };
    let direction = coppicedb_model::Direction::Forward;
    let request = ScanRequest { range, direction, max_item_count: 100, max_size_bytes: 1 << 20 };
    let scan = cluster.submit_request(ROOT, GroupRequest::Scan(request));

    cluster.start_migration(&last_key);
    cluster.run_for(Duration::from_millis(100));
    cluster.commit_key(first_attempt, &first_key);
    cluster.run_for(Duration::from_millis(10));
    assert_eq!(cluster.take_reply(scan), None);
    cluster.commit_key(last_attempt, &last_key);
    cluster.run_for(Duration::from_millis(10));
    let Some(Ok(GroupResponse::Page { items, .. })) = cluster.take_reply(scan) else { panic!("the scan has no page") };
    assert_eq!((items.len(), items.last()), (50, Some(&create_item(7))));
}

#[test]
fn test_source_redirects_while_destination_resolves_intents_on_deleted_table() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    cluster.start_migration(&key);
    cluster.advance_time(Duration::from_millis(1));
    cluster.deliver_call();
    cluster.advance_time(Duration::from_millis(1));
    std::sync::Arc::make_mut(cluster.map.tables.get_mut(&TABLE).unwrap()).is_deleting = true;
    cluster.map.version = 2;
    cluster.map.drop_version = 2;
    cluster.run_for(Duration::from_millis(500));

    let reply = cluster.execute_request(ROOT, GroupRequest::Probe { attempt, keys: [key.clone()].into() });
    assert!(matches!(reply, Err(GroupError::Redirect(_))), "reply={reply:?}");
    let get_drop_version =
        |cluster: &mut Cluster| cluster.call_leader(ROOT, |leader, context| leader.get_load(context.now).drop_version);
    assert_eq!(get_drop_version(&mut cluster), 0);
    cluster.release_key(attempt, &key);
    cluster.run_for(Duration::from_millis(500));
    assert_eq!(get_drop_version(&mut cluster), 2);
}

#[test]
fn test_handoff_is_small_after_burst_of_writes() {
    for step_count in 1..30 {
        let mut cluster = create_filled_cluster(200);
        let key = create_key("player", 0);
        cluster.start_migration(&key);
        for _ in 0..step_count {
            cluster.deliver_call();
            cluster.advance_time(Duration::from_millis(2));
        }
        let writes = (0..200).map(|index| create_put(&create_key("player", index), 1));
        let _: Vec<_> = writes.map(|write| cluster.submit_write(write)).collect();
        let steps = cluster.run_for(Duration::from_millis(300));
        assert_eq!(cluster.counters.migration_count, 1, "step_count={step_count}");
        let handoff_bytes = steps.last().map_or(0, |(_, request)| encode(request).len());
        assert!(handoff_bytes < 2_000, "step_count={step_count}, handoff_bytes={handoff_bytes}");
    }
}

#[test]
fn test_records_travel_in_small_chunks_unless_the_group_is_idle() {
    for is_idle in [false, true] {
        let mut cluster = Cluster::new();
        let key = create_key("player", 0);
        (0..40_000).for_each(|_| cluster.write_item(create_put(&key, 0)));
        cluster.start_migration(&key);
        let mut sizes_bytes = Vec::new();
        for _ in 0..100 {
            if !is_idle {
                cluster.submit_write(create_put(&key, 0));
            }
            let steps = cluster.run_for(Duration::from_millis(10));
            sizes_bytes.extend(steps.iter().map(|(_, request)| encode(request).len()));
        }
        assert_eq!(cluster.find_owner(&key), OTHER);
        assert_eq!(sizes_bytes.iter().any(|&size_bytes| size_bytes >= 100 << 10), is_idle, "{sizes_bytes:?}");
    }
}

#[test]
fn test_records_of_other_ranges_cost_few_round_trips() {
    let mut cluster = create_filled_cluster(2);
    let key = create_key("player", 0);
    let other_key = create_key("other", 0);
    cluster.write_item(create_put(&other_key, 0));
    let partition_id = cluster.list_leaves(ROOT, TABLE)[0].id;
    cluster.send_command(ROOT, GroupCommand::Split { partition_id });
    cluster.run_for(Duration::from_millis(100));
    for index in 0..5_000 {
        cluster.write_item(create_put(if index % 100 == 0 { &key } else { &other_key }, 0));
    }
    cluster.start_migration(&key);
    let step_count = cluster.run_for(Duration::from_millis(300)).len();
    assert_eq!([&key, &other_key].map(|key| cluster.find_owner(key)), [OTHER, ROOT]);
    assert!(step_count <= 6, "step_count={step_count}");
}

#[test]
fn test_intent_and_marker_of_a_range_that_keeps_migrating_are_recovered() {
    for is_committed in [false, true] {
        let mut cluster = Cluster::new();
        let key = create_key("bank", 1);
        let attempt = cluster.prepare_write(create_put(&key, 7));
        if is_committed {
            cluster.commit_key(attempt, &key);
        }
        for _ in 0..6 {
            cluster.start_migration(&key);
            cluster.run_for(Duration::from_millis(500));
        }
        assert!(cluster.recoveries.contains(&attempt), "is_committed={is_committed}");
    }
}

#[test]
fn test_deposed_destination_without_the_last_staged_chunk_ignores_the_activation() {
    let key = create_key("player", 0);
    let [mut current, mut deposed] = [(); 2].map(|()| create_filled_cluster(450));
    current.start_migration(&key);
    let calls = current.run_for(Duration::from_millis(1_500));
    assert!(calls.len() > 2 && current.find_owner(&key) == OTHER);
    for (group_id, request) in [&calls[0], calls.last().unwrap()] {
        deposed.execute_request(*group_id, request.clone()).unwrap();
    }
    assert_eq!(deposed.list_leaves(OTHER, TABLE), []);
}
