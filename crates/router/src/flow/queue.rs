//! The requests that wait for the credits of one window.

use coppicedb_protocol::{ClientRequest, GroupId, Limit, MonotonicTime, Overload, get_retry_rank};
use smallvec::SmallVec;
use std::collections::BTreeMap;
use std::time::Duration;

/// A client's request that has not started. It holds no intent and no credit.
pub(crate) struct PendingRequest {
    pub token: u64,
    pub request: ClientRequest,
    pub deadline: MonotonicTime,
    /// Set for a transaction that an item's group has refused. It only checks its token, and needs no other group.
    pub deferred_refusal: Option<Overload>,
    pub(super) arrived_at: MonotonicTime,
    /// The groups whose queues it has passed. A transaction would starve if it needed all of them to be empty at once.
    pub(super) granted_group_ids: SmallVec<[GroupId; 4]>,
    /// It has been in the queue for an item, which follows those of its groups.
    pub(super) has_waited_for_item: bool,
    /// The memory that is charged for it while it waits.
    pub(super) size_bytes: u64,
}

impl PendingRequest {
    pub fn new(token: u64, request: ClientRequest, deadline: MonotonicTime, now: MonotonicTime) -> Self {
        Self {
            token,
            request,
            deadline,
            deferred_refusal: None,
            arrived_at: now,
            granted_group_ids: SmallVec::new(),
            has_waited_for_item: false,
            size_bytes: 0,
        }
    }

    pub(super) fn get_expiry(&self, max_wait: Duration) -> MonotonicTime {
        self.deadline.min(self.arrived_at + max_wait)
    }

    /// Returns the limit if the request has waited too long, in the queue for `group_id` or else the gateway's.
    pub(super) fn find_timeout(
        &self,
        group_id: Option<GroupId>,
        max_wait: Duration,
        now: MonotonicTime,
    ) -> Option<Overload> {
        let limit = if group_id.is_some() { Limit::GroupCredit } else { Limit::GatewayCredit };
        let [wait_ms, max_wait_ms] =
            [now, self.get_expiry(max_wait)].map(|time| (time - self.arrived_at).as_millis() as u64);
        (now >= self.get_expiry(max_wait)).then(|| Overload::new(limit, group_id, wait_ms, max_wait_ms))
    }
}

/// The rank of a request's try, and whether it has passed the queue of another group. Without the latter, a transaction
/// would have to win one queue after another, and an overload would serve almost none.
type Rank = (usize, bool);

#[derive(Default)]
pub(super) struct RequestQueue {
    /// By rank, arrival time and insertion order.
    requests: BTreeMap<(Rank, MonotonicTime, u64), Box<PendingRequest>>,
    insertion_count: u64,
    size_bytes: u64,
}

impl RequestQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    /// Returns for how long the oldest request of the lowest rank has waited, which is served last.
    pub fn measure_longest_wait(&self, now: MonotonicTime) -> Duration {
        self.requests.first_key_value().map_or(Duration::ZERO, |(&(_, arrived_at, _), _)| now - arrived_at)
    }

    pub fn push_request(&mut self, pending: PendingRequest) {
        self.insertion_count += 1;
        self.size_bytes += pending.size_bytes;
        let rank = (get_retry_rank(pending.request.get_try_number()), !pending.granted_group_ids.is_empty());
        self.requests.insert((rank, pending.arrived_at, self.insertion_count), Box::new(pending));
    }

    /// Removes the oldest request of the highest rank. If that has used half of `max_wait`, not all can be served, and
    /// the newest goes first, so that those which are served are answered soon.
    pub fn pop_request(&mut self, max_wait: Duration, now: MonotonicTime) -> Option<PendingRequest> {
        let newest_key = *self.requests.last_key_value()?.0;
        let oldest_key = *self.requests.range((newest_key.0, MonotonicTime(0), 0)..).next()?.0;
        let key = if now - oldest_key.1 < max_wait / 2 { oldest_key } else { newest_key };
        let pending = *self.requests.remove(&key)?;
        self.size_bytes -= pending.size_bytes;
        Some(pending)
    }

    /// Removes the requests that satisfy `predicate`.
    pub fn extract_requests(&mut self, predicate: impl Fn(&PendingRequest) -> bool) -> Vec<PendingRequest> {
        let entries = self.requests.extract_if(.., |_, pending| predicate(pending));
        entries.map(|(_, pending)| *pending).inspect(|pending| self.size_bytes -= pending.size_bytes).collect()
    }
}
