//! Bounds the rate at which a coordinator calls all groups, so that its shard serves requests at any number of groups.

use crate::Host;
use std::time::Duration;

/// The calls to this many groups start together, and the next ones after `BATCH_INTERVAL`.
const BATCH_GROUP_COUNT: usize = 32;
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
/// The polls of one task for each group are at least this far apart on average.
const POLL_SPACING: Duration = Duration::from_micros(250);
/// A node forgets a task that has not been polled for 10 s.
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(5);

fn compute_start_delay(group_index: usize) -> Duration {
    BATCH_INTERVAL * (group_index / BATCH_GROUP_COUNT) as u32
}

/// Runs `call`, which is the one at `group_index` among those that a coordinator has just created for all groups.
pub(crate) async fn stagger_call<T>(host: &impl Host, group_index: usize, call: impl Future<Output = T>) -> T {
    let delay = compute_start_delay(group_index);
    if !delay.is_zero() {
        host.sleep(delay).await;
    }
    call.await
}

/// Returns the least time between two polls of a task, while each of `group_count` groups can have one.
pub(crate) fn compute_min_poll_interval(group_count: usize) -> Duration {
    (POLL_SPACING * group_count as u32).min(MAX_POLL_INTERVAL)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Ten times the groups of 6 TB.
    const GROUP_COUNT: usize = 14_000;

    #[test]
    fn test_only_a_large_cluster_staggers_its_calls_and_still_starts_them_within_half_a_second() {
        assert_eq!(compute_start_delay(BATCH_GROUP_COUNT - 1), Duration::ZERO);
        assert!((400..500).contains(&compute_start_delay(GROUP_COUNT - 1).as_millis()));
    }

    #[test]
    fn test_rate_of_polls_does_not_grow_with_the_groups() {
        for group_count in [100, 1_400, GROUP_COUNT] {
            assert_eq!((group_count as f64 / compute_min_poll_interval(group_count).as_secs_f64()).round(), 4_000.0);
        }
        assert_eq!(compute_min_poll_interval(100 * GROUP_COUNT), MAX_POLL_INTERVAL);
    }
}
