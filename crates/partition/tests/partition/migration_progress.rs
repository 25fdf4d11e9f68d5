//! A migration ends under any load and on a slow link, and its route outlasts the caches.

use crate::harness::*;
use coppicedb_model::{Item, WriteKind};
use coppicedb_protocol::*;
use std::time::Duration;

const LARGE_ITEM_BYTES: usize = 10_000;

fn create_large_put(sort_key: u32) -> ItemWrite {
    let mut write = create_put(&create_key("player", sort_key), 0);
    let item = Item::from_json(&format!(r#"{{"t":{{"S":"{}"}}}}"#, "x".repeat(LARGE_ITEM_BYTES))).unwrap();
    write.action.kind = WriteKind::Put(item);
    write
}

#[test]
fn test_new_leader_publishes_the_routes_of_its_leaves() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    cluster.write_item(create_put(&key, 1));
    cluster.start_migration(&key);
    cluster.run_for(Duration::from_secs(1));
    cluster.clear_routes();
    cluster.fail_over(OTHER);
    cluster.advance_time(Duration::from_millis(1));
    assert_eq!(cluster.find_owner(&key), OTHER);
}

#[test]
fn test_migration_converges_while_failed_conditions_return_the_item() {
    let mut cluster = Cluster::new();
    cluster.write_item(create_large_put(0));
    let mut write = create_conditional_put(&create_key("player", 0), 1, 1);
    write.returned_items.old_on_failure = true;
    cluster.start_migration(&write.key);
    for _ in 0..50 {
        for _ in 0..40 {
            let request_id = cluster.submit_write(write.clone());
            cluster.take_reply(request_id);
        }
        cluster.run_for(Duration::from_millis(10));
    }
    assert_eq!(cluster.counters.migration_count, 1);
}

#[test]
fn test_large_step_whose_call_times_out_is_sent_again_only_if_it_was_lost() {
    for is_first_copy_lost in [false, true] {
        let mut cluster = Cluster::new();
        (1..50).for_each(|sort_key| cluster.write_item(create_large_put(sort_key)));
        let key = create_key("player", 0);
        let attempt = cluster.prepare_write(create_large_put(0));
        cluster.start_migration(&key);
        let mut large_step_count = 0;
        for _ in 0..500 {
            cluster.advance_time(Duration::from_millis(10));
            let Some((source, call_id, target, request)) = cluster.calls.front().cloned() else { continue };
            if get_encoded_bytes(&request) < LARGE_ITEM_BYTES {
                cluster.deliver_call();
                continue;
            }
            cluster.calls.pop_front();
            large_step_count += 1;
            if !is_first_copy_lost || large_step_count % 2 == 0 {
                cluster.execute_request(target, request).unwrap();
            }
            cluster.call_leader(source, |leader, context| {
                leader.handle_call_result(context, call_id, Err(GroupError::Unknown))
            });
        }
        assert_eq!((cluster.counters.migration_count, cluster.find_owner(&key)), (1, OTHER));
        cluster.commit_key(attempt, &key);
        assert_eq!(cluster.count_stored_items(OTHER), 50);
    }
}

#[test]
fn test_migration_ends_although_overlapping_transactions_keep_its_handoff_too_large() {
    let config = coppicedb_partition::PartitionConfig { max_handoff_bytes: 2 * LARGE_ITEM_BYTES, ..Default::default() };
    let mut cluster = Cluster::with_config(config);
    cluster.write_item(create_large_put(0));
    let mut holders = std::collections::VecDeque::new();
    for round in 0..200 {
        let attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(attempt, create_large_put(round));
        holders.push_back(matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))).then_some((attempt, round)));
        if round == 10 {
            cluster.start_migration(&create_key("player", 0));
        }
        if round >= 10
            && let Some((attempt, sort_key)) = holders.pop_front().flatten()
        {
            cluster.commit_key(attempt, &create_key("player", sort_key));
        }
        cluster.run_for(Duration::from_millis(10));
    }
    assert_eq!(cluster.counters.migration_count, 1);
}

/// Returns whether a leaf moves within 20 s while transactions rewrite `item_count` items in each round trip.
fn migrate_under_rewrites(item_count: u32) -> bool {
    let config = coppicedb_partition::PartitionConfig { chunk_size_bytes: LARGE_ITEM_BYTES, ..Default::default() };
    let mut cluster = Cluster::with_config(config);
    (0..item_count).for_each(|sort_key| cluster.write_item(create_large_put(sort_key)));
    cluster.start_migration(&create_key("player", 0));
    for _ in 0..200 {
        for sort_key in 0..item_count {
            let attempt = cluster.issue_attempt_id();
            let request_id = cluster.submit_prepare(attempt, create_large_put(sort_key));
            if matches!(cluster.take_vote(request_id), Some(Vote::Yes(_))) {
                cluster.commit_key(attempt, &create_key("player", sort_key));
            }
        }
        cluster.advance_time(Duration::from_millis(100));
        if !cluster.calls.is_empty() {
            cluster.deliver_call();
        }
    }
    cluster.counters.migration_count == 1
}

#[test]
fn test_migration_ends_although_each_round_trip_rewrites_more_than_the_largest_chunk() {
    assert!(migrate_under_rewrites(10));
    assert!(migrate_under_rewrites(50), "the copy is never complete");
}

/// Clients that each rewrite their own item in a closed loop, alternately with a transaction and with a plain write.
struct RewritingClients {
    cluster: Cluster,
    /// The open request of each client, with the attempt of a prepare.
    requests: Vec<Option<(RequestId, Option<AttemptId>)>>,
    write_counts: Vec<u32>,
}

impl RewritingClients {
    const CLIENT_COUNT: u32 = 200;

    fn start_migration() -> Self {
        let config = coppicedb_partition::PartitionConfig { chunk_size_bytes: LARGE_ITEM_BYTES, ..Default::default() };
        let mut cluster = Cluster::with_config(config);
        cluster.map.settings.split_limits.write_rate = u32::MAX;
        (0..Self::CLIENT_COUNT).for_each(|sort_key| cluster.write_item(create_large_put(sort_key)));
        cluster.start_migration(&create_key("player", 0));
        let client_count = Self::CLIENT_COUNT as usize;
        Self { cluster, requests: vec![None; client_count], write_counts: vec![0; client_count] }
    }

    /// Runs 100 ms, in which all prepares precede all commits. Returns the number of finished writes.
    fn run_round_trip(&mut self, is_call_delivered: bool) -> usize {
        let Self { cluster, requests, write_counts } = self;
        for (sort_key, request) in (0..).zip(requests.iter_mut()).filter(|(_, request)| request.is_none()) {
            let attempt =
                (sort_key + write_counts[sort_key as usize]).is_multiple_of(2).then(|| cluster.issue_attempt_id());
            let request_id = match attempt {
                Some(attempt) => cluster.submit_prepare(attempt, create_large_put(sort_key)),
                None => cluster.submit_write(create_large_put(sort_key)),
            };
            *request = Some((request_id, attempt));
        }
        let mut finished_count = 0;
        for (sort_key, request) in (0..).zip(requests) {
            let (request_id, attempt) = request.unwrap();
            let Some(reply) = cluster.take_reply(request_id) else { continue };
            match (reply, attempt) {
                (Ok(GroupResponse::Vote(Vote::Yes(_))), Some(attempt)) => {
                    cluster.submit_commit(attempt, &create_key("player", sort_key));
                }
                (Ok(GroupResponse::Write(Ok(_))), None) | (Err(GroupError::Redirect(_)), _) => {}
                (reply, _) => panic!("sort_key={sort_key} got reply={reply:?}"),
            }
            *request = None;
            write_counts[sort_key as usize] += 1;
            finished_count += 1;
        }
        if is_call_delivered {
            cluster.deliver_call();
        }
        cluster.advance_time(Duration::from_millis(100));
        finished_count
    }
}

#[test]
fn test_migration_ends_and_refuses_no_throttled_write() {
    let mut clients = RewritingClients::start_migration();
    for _ in 0..50 {
        clients.run_round_trip(true);
    }
    assert_eq!(clients.cluster.counters.migration_count, 1);
    assert_eq!(clients.cluster.count_stored_items(OTHER), RewritingClients::CLIENT_COUNT as usize);
}

#[test]
fn test_throttle_ends_if_the_destination_does_not_answer() {
    let mut clients = RewritingClients::start_migration();
    let client_count = RewritingClients::CLIENT_COUNT as usize;
    let is_throttled = (0..50).any(|_| clients.run_round_trip(true) < client_count);
    assert!(is_throttled);
    (0..22).for_each(|_| _ = clients.run_round_trip(false));
    assert_eq!(clients.run_round_trip(false), client_count);
}
