//! The read locks with which the retry of a read transaction or of a cancellation makes progress.

use crate::harness::*;
use crate::transactions::{read_version, validate_version};
use coppicedb_protocol::*;
use std::time::Duration;

const LOCK_TIMEOUT: Duration = Duration::from_secs(1);

#[test]
fn test_writes_of_other_keys_do_not_invalidate_a_locking_read() {
    let mut cluster = Cluster::new();
    let key = create_key("idle", 0);
    let [priority, other_priority] = [(); 2].map(|()| cluster.issue_attempt_id());
    let version = read_version(&mut cluster, &key, ReadMode::Locking(LOCK_TIMEOUT), priority);
    let has_collided = (0..200_000).any(|index| {
        cluster.write_item(create_delete(&create_key("hot", index)));
        !validate_version(&mut cluster, &key, version, other_priority)
    });
    assert!(has_collided, "no key shares the change count of key={key:?}");
    assert!(validate_version(&mut cluster, &key, version, priority));
}

#[test]
fn test_later_read_lock_does_not_validate_an_earlier_read() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let priority = cluster.issue_attempt_id();
    let version = read_version(&mut cluster, &key, ReadMode::Tentative, priority);
    cluster.write_item(create_put(&key, 1));
    read_version(&mut cluster, &key, ReadMode::Locking(LOCK_TIMEOUT), priority);
    assert!(!validate_version(&mut cluster, &key, version, priority));
}

#[test]
fn test_each_read_lock_has_the_timeout_of_its_request() {
    let mut cluster = Cluster::new();
    let priority = cluster.issue_attempt_id();
    let writes = [(0, LOCK_TIMEOUT), (1, LOCK_TIMEOUT / 2)].map(|(index, timeout)| {
        read_version(&mut cluster, &create_key("player", index), ReadMode::Locking(timeout), priority);
        cluster.submit_write(create_put(&create_key("player", index), 1))
    });
    cluster.advance_time(LOCK_TIMEOUT * 3 / 4);
    assert_eq!(writes.map(|request_id| cluster.take_reply(request_id).is_some()), [false, true]);
    cluster.advance_time(LOCK_TIMEOUT);
    assert!(cluster.take_reply(writes[0]).is_some());
}

#[test]
fn test_locking_no_vote_delays_writers_and_no_other_no_vote() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 0);
    let locks = [(); 2].map(|()| {
        let attempt = cluster.issue_attempt_id();
        let (ledger_key, writes) = (create_ledger_key("token"), vec![create_add(&key, -1)]);
        let read_lock_timeout = Some(LOCK_TIMEOUT);
        let prepare = Prepare { attempt, priority: attempt, ledger_key, ledger_write: None, writes, read_lock_timeout };
        let reply = cluster.execute_request(ROOT, GroupRequest::Prepare(prepare));
        let Ok(GroupResponse::Vote(Vote::No(_, version))) = reply else { panic!("reply={reply:?}") };
        (version, attempt)
    });
    let attempt = cluster.issue_attempt_id();
    let prepare = cluster.submit_prepare(attempt, create_put(&key, 1));
    for (version, priority) in locks {
        assert_eq!(cluster.take_vote(prepare), None);
        assert!(validate_version(&mut cluster, &key, version, priority));
    }
    assert!(matches!(cluster.take_vote(prepare), Some(Vote::Yes(_))));
    assert!(!validate_version(&mut cluster, &key, locks[0].0, locks[0].1));
}
