//! A coordinator can revoke an intent without a verdict, unless a recoverer may have seen it.

use crate::harness::*;
use coppicedb_model::Key;
use coppicedb_protocol::*;
use std::time::Duration;

fn revoke_key(cluster: &mut Cluster, attempt: AttemptId, key: &Key) {
    let request = GroupRequest::Revoke { attempt, keys: [key.clone()].into() };
    assert_eq!(cluster.execute_request(cluster.find_owner(key), request), Ok(GroupResponse::Done));
    assert!(cluster.last_reply_barrier.needs_confirmation);
}

#[test]
fn test_revoked_intent_unlocks_its_item_and_fails_every_probe() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    cluster.fail_over(ROOT);
    revoke_key(&mut cluster, attempt, &key);
    assert_eq!(cluster.read_item(&key), None);
    cluster.fail_over(ROOT);
    assert!(!cluster.probe_key(attempt, &key));
}

#[test]
fn test_revocation_fences_the_prepare_that_it_has_overtaken() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let attempt = cluster.issue_attempt_id();
    revoke_key(&mut cluster, attempt, &key);
    let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

#[test]
fn test_probed_intent_is_not_revoked() {
    let save_again = |cluster: &mut Cluster, _: &Key| {
        let other_key = create_key("player", 1);
        for _ in 0..100 {
            let attempt = cluster.prepare_write(create_put(&other_key, 1));
            cluster.release_key(attempt, &other_key);
        }
        cluster.advance_time(Duration::from_secs(2));
        assert!(cluster.counters.relogged_intent_count > 0);
    };
    let migrate_leaf = |cluster: &mut Cluster, key: &Key| {
        cluster.start_migration(key);
        cluster.run_for(Duration::from_secs(1));
        assert_eq!(cluster.find_owner(key), OTHER);
    };
    for change_storage in [|_: &mut Cluster, _: &Key| {}, save_again, migrate_leaf] {
        for has_failover in [false, true] {
            let mut cluster = Cluster::new();
            let key = create_key("player", 0);
            let attempt = cluster.prepare_write(create_put(&key, 1));
            assert!(cluster.probe_key(attempt, &key));
            change_storage(&mut cluster, &key);
            if has_failover {
                cluster.fail_over(cluster.find_owner(&key));
            }
            revoke_key(&mut cluster, attempt, &key);
            cluster.commit_key(attempt, &key);
            assert_eq!(cluster.read_item(&key), Some(create_item(1)));
            revoke_key(&mut cluster, attempt, &key);
            assert!(cluster.probe_key(attempt, &key), "the outcome marker remains");
        }
    }
}
