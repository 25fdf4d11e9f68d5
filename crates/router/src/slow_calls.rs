//! The latest slow calls to groups, which explain where a slow request has waited.

use coppicedb_model::TableId;
use coppicedb_protocol::{FeedRequest, GroupId, GroupRequest, MonotonicTime, NodeId};
use std::collections::VecDeque;
use std::time::Duration;

/// A faster call is not recorded.
pub(crate) const MIN_SLOW_DURATION: Duration = Duration::from_millis(5);
const MAX_CALL_COUNT: usize = 1_024;

/// A call for a client's request, as of its latest try.
#[derive(Clone, Debug, PartialEq)]
pub struct SlowCall {
    /// The table of its first key.
    pub table_id: TableId,
    /// The group to which that try went.
    pub group_id: GroupId,
    /// The node that was taken for the group's leader.
    pub node_id: NodeId,
    /// When its first try was sent.
    pub started_at: MonotonicTime,
    /// When that try ended.
    pub ended_at: MonotonicTime,
    /// The time of that try, without waits for locks.
    pub try_duration: Duration,
    /// The time that the leader has reported as waits for other transactions.
    pub lock_wait: Duration,
    /// The queueing delay that the leader's node last reported.
    pub queueing_delay: Duration,
    /// The tries before that one.
    pub retry_count: u32,
}

impl SlowCall {
    /// Returns the time from its first try to the end of its latest.
    pub fn get_duration(&self) -> Duration {
        self.ended_at - self.started_at
    }
}

/// Returns `None` unless `request` reads or writes items for a client, or asks for the progress of a feed.
pub(crate) fn find_table(request: &GroupRequest) -> Option<TableId> {
    let key = match request {
        GroupRequest::Scan(scan) => Some(&scan.range.start),
        GroupRequest::Prepare(prepare) => prepare.iterate_keys().next(),
        GroupRequest::Feed(request)
            if let FeedRequest::GetWatermarks { feed_id }
            | FeedRequest::AwaitVisibility { feed_id, .. }
            | FeedRequest::TraceDelivery { feed_id, .. }
            | FeedRequest::AwaitDelivery { feed_id, .. } = **request =>
        {
            return Some(feed_id);
        }
        request => request.iterate_item_keys().next(),
    };
    key.map(|key| TableId::from_key(key))
}

#[derive(Default)]
pub(crate) struct SlowCalls(VecDeque<SlowCall>);

impl SlowCalls {
    pub fn record_call(&mut self, call: SlowCall) {
        if self.0.len() == MAX_CALL_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(call);
    }

    /// See [`crate::Router::find_slowest_call`].
    pub fn find_slowest(
        &self,
        is_used: impl Fn(TableId) -> bool,
        start: MonotonicTime,
        end: MonotonicTime,
    ) -> Option<&SlowCall> {
        let is_candidate =
            |call: &&SlowCall| start <= call.started_at && call.ended_at <= end && is_used(call.table_id);
        self.0.iter().filter(is_candidate).max_by_key(|call| call.get_duration())
    }
}
