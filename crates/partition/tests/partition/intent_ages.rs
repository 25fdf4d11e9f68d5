//! The reported age of an intent follows monotonic time through elections and migrations.

use crate::harness::{Cluster, OTHER, ROOT, create_key, create_put};
use coppicedb_protocol::{GroupId, Timestamp};
use std::time::Duration;

fn measure_age(cluster: &mut Cluster, group_id: GroupId) -> Duration {
    cluster.call_leader(group_id, |leader, context| leader.measure_oldest_intent_age(context.now))
}

#[test]
fn test_age_ignores_jumps_of_the_hybrid_clock_and_counts_time_without_a_leader() {
    let mut cluster = Cluster::new();
    let key = create_key("player", 1);
    let attempt = cluster.prepare_write(create_put(&key, 1));
    cluster.call_leader(ROOT, |_, context| context.clock.observe_timestamp(Timestamp(300_000_000_000)));
    cluster.advance_time(Duration::from_secs(2));
    assert_eq!(measure_age(&mut cluster, ROOT), Duration::from_secs(2));

    cluster.fail_over(ROOT);
    cluster.now = cluster.now + Duration::from_secs(3);
    assert_eq!(measure_age(&mut cluster, ROOT), Duration::from_secs(5));
    cluster.release_key(attempt, &key);
    assert_eq!(measure_age(&mut cluster, ROOT), Duration::ZERO);
    assert_eq!(cluster.counters.intent_lifetimes.get_max(), Duration::from_secs(5));
}

#[test]
fn test_lifetime_is_counted_once_and_includes_a_delayed_handoff() {
    for has_failover in [false, true] {
        let mut cluster = Cluster::new();
        let key = create_key("player", 1);
        let attempt = cluster.prepare_write(create_put(&key, 1));
        let prepared_at = cluster.now;
        cluster.advance_time(Duration::from_secs(2));
        // The destination's clock starts again at zero.
        cluster.fail_over(OTHER);
        cluster.start_migration(&key);
        cluster.advance_time(Duration::from_millis(1));
        cluster.deliver_call();
        cluster.advance_time(Duration::from_secs(3));
        if has_failover {
            cluster.fail_over(ROOT);
        }
        cluster.run_for(Duration::from_secs(1));
        // Only the delay of the fastest step, the reservation, is not counted.
        let expected_age = cluster.now - prepared_at - Duration::from_millis(1);
        assert_eq!(measure_age(&mut cluster, OTHER), expected_age);

        cluster.commit_key(attempt, &key);
        cluster.release_key(attempt, &key);
        let lifetimes = &cluster.counters.intent_lifetimes;
        assert_eq!((lifetimes.get_counts().iter().sum(), lifetimes.get_max()), (1, expected_age));
    }
}
