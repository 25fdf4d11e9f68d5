//! What a salvage concludes from the uncommitted entries of a group without a quorum.

use crate::harness::*;
use coppicedb_partition::{CommittedPrepares, SalvagedGroup, resolve_intents};
use coppicedb_protocol::*;

#[test]
fn test_uncommitted_release_of_an_intent_leaves_its_group_unverified() {
    for is_released in [false, true] {
        let (mut cluster, key) = (Cluster::new(), create_key("player", 1));
        // It keeps the events of later intents in the store.
        cluster.prepare_write(create_put(&create_key("player", 2), 1));
        let attempt = cluster.issue_attempt_id();
        let request_id = cluster.submit_prepare(attempt, create_put(&key, 1));
        let Some(Vote::Yes(timestamp)) = cluster.take_vote(request_id) else { panic!("the key is not prepared") };
        let prepares = cluster.call_leader(ROOT, |_, context| CommittedPrepares::load(context.store));
        if is_released {
            cluster.release_key(attempt, &key);
        }
        let result = cluster.call_leader(ROOT, |_, context| {
            let mut other_store = MemoryGroupStore::default();
            let other_prepares = CommittedPrepares::load(&mut other_store);
            // The other group has committed the attempt at `timestamp`, and has deleted its events.
            let groups = [
                (ROOT, SalvagedGroup::load(context.store, false, prepares, Timestamp::default())),
                (OTHER, SalvagedGroup::load(&mut other_store, true, other_prepares, timestamp)),
            ];
            resolve_intents(groups.into(), &|_| Some(ROOT))
        });
        assert_eq!(result.unverified_groups.contains_key(&ROOT), is_released);
    }
}
