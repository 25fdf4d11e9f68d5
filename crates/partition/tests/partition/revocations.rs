//! A coordinator can revoke an intent without a verdict, unless a recoverer may have seen it.

use crate::harness::*;
use coppicedb_model::Key;
use coppicedb_protocol::*;
use std::time::Duration;

/// The answer to a revocation that has excluded the commit.
const REVOKED: GroupResponse = GroupResponse::Probed(None);

fn revoke_keys(cluster: &mut Cluster, attempt: AttemptId, keys: &[Key]) -> GroupResponse {
    let request = GroupRequest::Revoke { attempt, keys: keys.iter().cloned().collect() };
    let response = cluster.execute_request(cluster.find_owner(&keys[0]), request).unwrap();
    assert!(cluster.last_reply_barrier.needs_confirmation);
    response
}

fn revoke_key(cluster: &mut Cluster, attempt: AttemptId, key: &Key) -> GroupResponse {
    revoke_keys(cluster, attempt, std::slice::from_ref(key))
}

#[test]
fn test_revoked_intent_unlocks_its_item_and_fails_every_probe() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    cluster.fail_over(ROOT);
    assert_eq!(revoke_key(&mut cluster, attempt, &key), REVOKED);
    assert_eq!(cluster.read_item(&key), None);
    cluster.fail_over(ROOT);
    assert!(!cluster.probe_key(attempt, &key));
}

#[test]
fn test_revocation_fences_the_prepare_that_it_has_overtaken() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let attempt = cluster.issue_attempt_id();
    assert_eq!(revoke_key(&mut cluster, attempt, &key), REVOKED);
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
            assert_eq!(revoke_key(&mut cluster, attempt, &key), GroupResponse::Done);
            cluster.commit_key(attempt, &key);
            assert_eq!(cluster.read_item(&key), Some(create_item(1)));
            assert_eq!(revoke_key(&mut cluster, attempt, &key), GroupResponse::Done);
            assert!(cluster.probe_key(attempt, &key), "the outcome marker remains");
        }
    }
}

/// Migrates an intent with a failover of the source or the destination after each number of steps, and then revokes it.
fn assert_revocation_after_migration(format_version: u32, is_probed: bool, is_revoked_at_destination: bool) {
    for (step_count, failed_group) in (0..8).flat_map(|step_count| [(step_count, ROOT), (step_count, OTHER)]) {
        let mut cluster = Cluster::new();
        cluster.format_version = format_version;
        let [key, other_key] = [0, 1].map(|index| create_key("player", index));
        let attempt = cluster.prepare_write(create_put(&key, 1));
        let other_attempt = cluster.prepare_write(create_put(&other_key, 1));
        assert!(if is_probed {
            cluster.probe_key(attempt, &key)
        } else {
            cluster.probe_key(other_attempt, &other_key)
        });
        cluster.start_migration(&key);
        for _ in 0..step_count {
            cluster.deliver_call();
            cluster.advance_time(Duration::from_millis(2));
        }
        cluster.fail_over(failed_group);
        cluster.run_for(Duration::from_secs(3));
        let is_migrated = cluster.find_owner(&key) == OTHER;
        assert!(is_migrated || (failed_group == ROOT && step_count < 2), "step_count={step_count}");
        let is_revoked = if is_migrated { is_revoked_at_destination } else { !is_probed };
        assert_eq!(revoke_key(&mut cluster, attempt, &key) == REVOKED, is_revoked, "step_count={step_count}");
        assert_eq!(cluster.probe_key(attempt, &key), !is_revoked, "step_count={step_count}");
    }
}

#[test]
fn test_migrated_intent_is_revoked_unless_it_was_probed() {
    assert_revocation_after_migration(10, false, true);
    assert_revocation_after_migration(10, true, false);
}

#[test]
fn test_intent_that_migrates_in_format_version_9_counts_as_probed() {
    assert_revocation_after_migration(9, false, false);
}

#[test]
fn test_probed_intent_is_released_with_a_missing_key_of_its_attempt() {
    let mut cluster = Cluster::new();
    let keys = [0, 1].map(|index| create_key("player", index));
    let attempt = cluster.prepare_write(create_put(&keys[0], 1));
    assert!(cluster.probe_key(attempt, &keys[0]));
    assert_eq!(revoke_keys(&mut cluster, attempt, &keys), REVOKED);
    assert_eq!(cluster.read_item(&keys[0]), None);
    cluster.fail_over(ROOT);
    let request_id = cluster.submit_prepare(attempt, create_put(&keys[1], 1));
    assert_eq!(cluster.take_vote(request_id), Some(Vote::Conflict));
}

/// A full disk logs no fence, so the missing key could still be prepared.
#[test]
fn test_missing_key_without_a_fence_releases_no_probed_intent() {
    let mut cluster = Cluster::new();
    let keys = [0, 1].map(|index| create_key("player", index));
    let attempt = cluster.prepare_write(create_put(&keys[0], 1));
    assert!(cluster.probe_key(attempt, &keys[0]));
    cluster.fill_disk(ROOT);
    assert_eq!(revoke_keys(&mut cluster, attempt, &keys), GroupResponse::Done);
    assert!(cluster.probe_key(attempt, &keys[0]));
}
