//! The Queries that missed their deadline although their replies kept arriving, by the group of their first reply.
//!
//! A reply that is slower than the shortest recent one passes for an outage (see `page_round_trips`). If round trips
//! keep varying, every retry of a long Query would therefore fail. After repeated timeouts, such delays count as work.

use coppicedb_protocol::{GroupId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The third try of an SDK then returns a page.
const MIN_TIMEOUT_COUNT: u32 = 2;
/// A series is forgotten this long after its latest timeout.
const SERIES_RETENTION: Duration = Duration::from_secs(600);

struct TimeoutSeries {
    /// Concurrent Queries count once, since the same outages delay them.
    timeout_count: u32,
    counted_at: MonotonicTime,
    /// The most replies that one of the Queries has received.
    max_reply_count: u32,
}

#[derive(Default)]
pub(crate) struct QueryTimeouts {
    by_first_group: FxHashMap<GroupId, TimeoutSeries>,
}

impl QueryTimeouts {
    pub fn has_repeated_timeouts(&self, now: MonotonicTime, group_id: GroupId) -> bool {
        let series = self.by_first_group.get(&group_id);
        series.is_some_and(|series| {
            series.timeout_count >= MIN_TIMEOUT_COUNT && now < series.counted_at + SERIES_RETENTION
        })
    }

    pub fn record_timeout(
        &mut self,
        now: MonotonicTime,
        group_id: GroupId,
        started_at: MonotonicTime,
        reply_count: u32,
    ) {
        let create_series = || TimeoutSeries { timeout_count: 0, counted_at: started_at, max_reply_count: 0 };
        let series = self.by_first_group.entry(group_id).or_insert_with(create_series);
        if now >= series.counted_at + SERIES_RETENTION {
            *series = create_series();
        }
        if started_at >= series.counted_at {
            series.timeout_count = series.timeout_count.saturating_add(1);
            series.counted_at = now;
        }
        series.max_reply_count = series.max_reply_count.max(reply_count);
    }

    /// Ends the series if a prompt Query has received more replies than any of it. A shorter Query proves nothing.
    pub fn record_completion(&mut self, group_id: GroupId, reply_count: u32) {
        if self.by_first_group.get(&group_id).is_some_and(|series| reply_count > series.max_reply_count) {
            self.by_first_group.remove(&group_id);
        }
    }
}
