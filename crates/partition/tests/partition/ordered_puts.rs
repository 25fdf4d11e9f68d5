use crate::harness::*;
use coppicedb_model::Key;
use coppicedb_protocol::*;
use std::time::Duration;

const LATE_VOTE: Timestamp = Timestamp(1 << 60);

fn send_other_votes(cluster: &mut Cluster, attempt: AttemptId, keys: &[Key]) {
    let request = GroupRequest::OtherVotes { attempt, keys: keys.into(), timestamp: LATE_VOTE };
    assert_eq!(cluster.execute_request(ROOT, request), Ok(GroupResponse::Done));
}

/// Returns two attempts that hold `key` together. The first puts 1, and the second 2.
fn prepare_two_puts(cluster: &mut Cluster, key: &Key) -> [AttemptId; 2] {
    let first = cluster.prepare_write(create_put(key, 1));
    send_other_votes(cluster, first, std::slice::from_ref(key));
    [first, cluster.prepare_write(create_put(key, 2))]
}

#[test]
fn test_put_follows_only_a_fully_prepared_put_and_votes_above_it() {
    let mut cluster = Cluster::new();
    let key = create_key("bank", 1);
    let holder = cluster.prepare_write(create_put(&key, 0));
    let attempts = [(); 2].map(|()| cluster.issue_attempt_id());
    let [first, second] = attempts.map(|attempt| cluster.submit_prepare(attempt, create_put(&key, 1)));
    assert_eq!(cluster.vote_queries, attempts);
    send_other_votes(&mut cluster, holder, &[key.clone(), create_key("bank", 2)]);
    send_other_votes(&mut cluster, attempts[0], std::slice::from_ref(&key));
    assert_eq!(cluster.take_vote(first), None);
    cluster.commit_key(holder, &key);
    assert!(matches!(cluster.take_vote(first), Some(Vote::Yes(_))));
    assert!(matches!(cluster.take_vote(second), Some(Vote::Yes(vote)) if vote > LATE_VOTE));
}

#[test]
fn test_put_waits_unless_its_condition_holds_for_every_outcome() {
    for (current_gold, pending_gold, is_admitted) in [(5, 5, true), (0, 5, false), (5, 0, false)] {
        let mut cluster = Cluster::new();
        let key = create_key("bank", 1);
        cluster.write_item(create_put(&key, current_gold));
        let holder = cluster.prepare_write(create_put(&key, pending_gold));
        send_other_votes(&mut cluster, holder, std::slice::from_ref(&key));
        let attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(attempt, create_conditional_put(&key, 9, 5));
        assert_eq!(cluster.take_vote(request_id).is_some(), is_admitted, "current_gold={current_gold}");
    }
}

#[test]
fn test_later_put_wins_in_any_commit_order_across_failover_and_migration() {
    for order in [[0, 1], [1, 0]] {
        let mut cluster = Cluster::new();
        let key = create_key("bank", 1);
        let attempts = prepare_two_puts(&mut cluster, &key);
        cluster.start_migration(&key);
        cluster.run_for(Duration::from_millis(200));
        assert_eq!(cluster.find_owner(&key), OTHER);
        for index in order {
            cluster.commit_key(attempts[index], &key);
            cluster.fail_over(OTHER);
        }
        assert_eq!(cluster.read_item(&key), Some(create_item(2)), "order={order:?}");
    }
}

#[test]
fn test_ordered_puts_count_one_item_and_abort_independently() {
    for (committed, expected_gold) in [(vec![0], 1), (vec![1], 2), (vec![0, 1], 2), (vec![1, 0], 2)] {
        let mut cluster = Cluster::new();
        let key = create_key("bank", 1);
        let attempts = prepare_two_puts(&mut cluster, &key);
        committed.iter().for_each(|&index| cluster.commit_key(attempts[index], &key));
        attempts.into_iter().for_each(|attempt| cluster.release_key(attempt, &key));
        assert_eq!(cluster.read_item(&key), Some(create_item(expected_gold)), "committed={committed:?}");
        assert_eq!(cluster.list_leaves(ROOT, TABLE)[0].item_count, 1);
    }
}
