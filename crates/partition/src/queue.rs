//! The queues of requests that wait for items.
//!
//! An item's queue is in priority order, and a prepare never passes an earlier entry. Plain reads and writes hold
//! nothing and finish at once, so they rank first: a contended item is served in phases, all of them when it settles
//! and then every prepare that commutes. A request joins only the queues of items that have blocked it, and a scan
//! leaves each queue before it joins the next.
//!
//! Invariant: there is no lasting cycle of waits. A cycle needs an older request that waits on an item with a younger
//! holder. Such a request wounds the holder, which then commits or, if it waits itself, releases the item and retries.
//! Should the holder stay, the older request yields.

use crate::operations::Operation;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{
    AttemptId, FeedRequest, GroupError, GroupRequest, GroupResponse, LeaderContext, MonotonicTime, NodeId, ReadMode,
    RequestId, Timestamp, Vote,
};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

/// A waiter with at least this time left is not added to the sorted timeouts at once, since most waits are far shorter.
/// It also bounds how often all waiters are visited to add the remaining ones.
const MIN_UNSORTED_TIMEOUT: Duration = Duration::from_millis(100);

/// The rank of a request that needs one item for an instant.
const FIRST_RANK: AttemptId = AttemptId { time: Timestamp(0), node_id: NodeId(0) };

/// How a request waits.
#[derive(Clone, Copy)]
pub(crate) struct WaitPolicy {
    /// Its position in a queue, where it blocks later prepares.
    rank: AttemptId,
    /// It is tried at every change of the item, whatever its position.
    is_eager: bool,
}

impl WaitPolicy {
    pub(crate) fn from_request(request: &GroupRequest) -> Self {
        let (rank, is_eager) = match request {
            GroupRequest::Prepare(prepare) => (prepare.priority, false),
            GroupRequest::Read { mode: ReadMode::Locking(_), priority, .. } => (*priority, false),
            GroupRequest::Read { keys, priority, .. } if keys.len() > 1 => (*priority, true),
            // An earlier waiter can be blocked by a check of the attempt that has sent this request.
            GroupRequest::Feed(request) if let FeedRequest::AwaitIntents { attempt_and_priority, .. } = **request => {
                (attempt_and_priority.map_or(FIRST_RANK, |(_, priority)| priority), true)
            }
            GroupRequest::Scan(_) => (FIRST_RANK, true),
            _ => (FIRST_RANK, false),
        };
        Self { rank, is_eager }
    }

    /// Returns the priority of a request that can be part of a cycle of waits.
    pub(crate) fn get_priority(self) -> Option<AttemptId> {
        (self.rank != FIRST_RANK).then_some(self.rank)
    }
}

pub(crate) struct Waiter {
    /// `None` while the request is being tried.
    operation: Option<Box<Operation>>,
    pub(crate) policy: WaitPolicy,
    pub(crate) arrived_at: MonotonicTime,
    pub(crate) deadline: MonotonicTime,
    /// The attempt of a prepare.
    pub(crate) attempt: Option<AttemptId>,
    /// The items in whose queues it is. It is empty while the request waits for a migration, a prefetch or a turn.
    pub(crate) keys: Vec<Key>,
    /// The deadline, or the earlier time at which it may have to yield. `None` while [`Queues::timeouts`] lacks it.
    timeout_at: Option<MonotonicTime>,
}

/// Keeps writers out between the two rounds of a read transaction or of a cancellation.
pub(crate) struct ReadLock {
    pub(crate) priority: AttemptId,
    /// The group's change count when the lock was taken.
    pub(crate) change_count: u64,
    pub(crate) expires_at: MonotonicTime,
}

#[derive(Default)]
struct ItemQueue {
    ranked: BTreeSet<(AttemptId, RequestId)>,
    eager: Vec<RequestId>,
    read_locks: SmallVec<[ReadLock; 1]>,
    /// Until then, the item's deletion for time to live ranks first.
    expiry_deadline: Option<MonotonicTime>,
}

#[derive(Default)]
pub(crate) struct Queues {
    waiters: FxHashMap<RequestId, Waiter>,
    items: FxHashMap<Key, ItemQueue>,
    timeouts: BTreeSet<(MonotonicTime, RequestId)>,
    /// At or before the deadline of every waiter that `timeouts` lacks.
    min_unsorted_deadline: Option<MonotonicTime>,
    prepares: BTreeSet<(AttemptId, RequestId)>,
    /// Also the deadlines of [`Self::start_expiry_wait`].
    read_lock_expiries: BTreeSet<(MonotonicTime, Key)>,
    /// Items whose waiters must be tried again.
    changed_keys: Vec<Key>,
    /// Waiters of which one continues in each turn, so that large pages do not delay other requests.
    pub(crate) paused_scans: VecDeque<RequestId>,
    /// Waiters that found the open batch or the turn full. A request id can be stale or repeated.
    pub(crate) deferred_writes: VecDeque<RequestId>,
    /// Waiters that a migration has throttled. A request id can be stale or repeated.
    pub(crate) throttled_writes: Vec<RequestId>,
    /// Waiters for the progress of a feed. A request id can be stale.
    pub(crate) feed_waiters: BTreeSet<RequestId>,
}

impl Queues {
    /// Registers a request that waits, in no queue yet.
    pub(crate) fn add_waiter(&mut self, request_id: RequestId, operation: Box<Operation>, now: MonotonicTime) {
        let mut attempt = None;
        if let GroupRequest::Prepare(prepare) = &operation.request {
            attempt = Some(prepare.attempt);
            self.prepares.insert((prepare.attempt, request_id));
        }
        let policy = WaitPolicy::from_request(&operation.request);
        let deadline = operation.deadline;
        let timeout_at = Some(deadline).filter(|&deadline| deadline < now + MIN_UNSORTED_TIMEOUT);
        if timeout_at.is_some() {
            self.timeouts.insert((deadline, request_id));
        } else {
            self.min_unsorted_deadline = Some(self.min_unsorted_deadline.map_or(deadline, |time| time.min(deadline)));
        }
        let operation = Some(operation);
        let waiter = Waiter { operation, policy, arrived_at: now, deadline, attempt, keys: Vec::new(), timeout_at };
        let previous = self.waiters.insert(request_id, waiter);
        assert!(previous.is_none(), "request_id={request_id:?} already waits");
    }

    pub(crate) fn get_waiter(&self, request_id: RequestId) -> Option<&Waiter> {
        self.waiters.get(&request_id)
    }

    pub(crate) fn get_operation_mut(&mut self, request_id: RequestId) -> Option<&mut Operation> {
        self.waiters.get_mut(&request_id)?.operation.as_deref_mut()
    }

    /// Returns `None` if `request_id` does not wait or is being tried. Otherwise the caller must then call
    /// [`Self::restore_operation`] or [`Self::remove_waiter`].
    pub(crate) fn take_operation(&mut self, request_id: RequestId) -> Option<Box<Operation>> {
        self.waiters.get_mut(&request_id)?.operation.take()
    }

    pub(crate) fn restore_operation(&mut self, request_id: RequestId, operation: Box<Operation>) {
        self.waiters.get_mut(&request_id).expect("a try does not remove its own waiter").operation = Some(operation);
    }

    /// Adds the waiter to the queue of `key`, and returns whether it was not there yet.
    pub(crate) fn join_queue(&mut self, request_id: RequestId, key: Key) -> bool {
        let Some(waiter) = self.waiters.get_mut(&request_id).filter(|waiter| !waiter.keys.contains(&key)) else {
            return false;
        };
        let policy = waiter.policy;
        // A request without a priority wounds nobody, so it must not block one item while it waits for another.
        let previous_key = if policy.get_priority().is_none() { waiter.keys.pop() } else { None };
        waiter.keys.push(key.clone());
        if let Some(previous_key) = previous_key {
            self.leave_queue(&previous_key, policy, request_id);
        }
        let queue = self.items.entry(key).or_default();
        queue.ranked.insert((policy.rank, request_id));
        if policy.is_eager {
            queue.eager.push(request_id);
        }
        true
    }

    pub(crate) fn leave_queues(&mut self, request_id: RequestId) {
        let Some(waiter) = self.waiters.get_mut(&request_id) else { return };
        let policy = waiter.policy;
        for key in std::mem::take(&mut waiter.keys) {
            self.leave_queue(&key, policy, request_id);
        }
    }

    fn leave_queue(&mut self, key: &Key, policy: WaitPolicy, request_id: RequestId) {
        self.update_queue(key, |queue| {
            queue.ranked.remove(&(policy.rank, request_id));
            if policy.is_eager {
                queue.eager.retain(|other| *other != request_id);
            }
        });
    }

    pub(crate) fn remove_waiter(&mut self, request_id: RequestId) {
        self.leave_queues(request_id);
        let Some(waiter) = self.waiters.remove(&request_id) else { return };
        if let Some(time) = waiter.timeout_at {
            self.timeouts.remove(&(time, request_id));
        }
        if let Some(attempt) = waiter.attempt {
            self.prepares.remove(&(attempt, request_id));
        }
    }

    /// Answers a waiter with `error`, and removes it.
    pub(crate) fn refuse_waiter(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId, error: GroupError) {
        let Some(operation) = self.take_operation(request_id) else {
            return;
        };
        let result = match (operation.request, error) {
            (GroupRequest::Prepare(_), GroupError::Contended) => Ok(GroupResponse::Vote(Vote::Conflict)),
            (_, error) => Err(error),
        };
        context.reply_now(request_id, result);
        self.remove_waiter(request_id);
    }

    fn update_queue(&mut self, key: &Key, update: impl FnOnce(&mut ItemQueue)) {
        let Some(queue) = self.items.get_mut(key) else { return };
        update(queue);
        if queue.ranked.is_empty() && queue.read_locks.is_empty() && queue.expiry_deadline.is_none() {
            self.items.remove(key);
        } else if self.changed_keys.last() != Some(key) {
            self.changed_keys.push(key.clone());
        }
    }

    /// Schedules another try of the waiters of `key`.
    pub(crate) fn mark_changed(&mut self, key: &Key) {
        self.update_queue(key, |_| {});
    }

    pub(crate) fn pop_changed_key(&mut self) -> Option<Key> {
        self.changed_keys.pop()
    }

    pub(crate) fn get_first_waiter(&self, key: &[u8]) -> Option<RequestId> {
        Some(self.items.get(key)?.ranked.first()?.1)
    }

    pub(crate) fn list_eager_waiters(&self, key: &[u8]) -> Vec<RequestId> {
        self.items.get(key).map(|queue| queue.eager.clone()).unwrap_or_default()
    }

    pub(crate) fn get_queue_length(&self, key: &[u8]) -> usize {
        self.items.get(key).map_or(0, |queue| queue.ranked.len())
    }

    /// Returns whether at least `waiter_count` requests precede `request_id` in the queue of `key`, which it has joined.
    pub(crate) fn is_behind_waiters(&self, key: &[u8], request_id: RequestId, waiter_count: usize) -> bool {
        self.items.get(key).is_some_and(|queue| {
            let excess_count = queue.ranked.len().saturating_sub(waiter_count);
            queue.ranked.iter().rev().take(excess_count).any(|entry| entry.1 == request_id)
        })
    }

    pub(crate) fn has_earlier_waiter(&self, key: &[u8], priority: AttemptId, request_id: RequestId) -> bool {
        self.items.get(key).is_some_and(|queue| {
            queue.expiry_deadline.is_some() || queue.ranked.first().is_some_and(|first| *first < (priority, request_id))
        })
    }

    /// Keeps new transactions from `key` until `deadline`, as a plain write that waits for it does.
    pub(crate) fn start_expiry_wait(&mut self, key: &Key, deadline: MonotonicTime) {
        self.read_lock_expiries.insert((deadline, key.clone()));
        self.items.entry(key.clone()).or_default().expiry_deadline = Some(deadline);
    }

    pub(crate) fn end_expiry_wait(&mut self, key: &Key) {
        self.update_queue(key, |queue| queue.expiry_deadline = None);
    }

    pub(crate) fn list_prepares(&self, attempt: AttemptId) -> Vec<RequestId> {
        self.prepares.range((attempt, RequestId(0))..=(attempt, RequestId(u64::MAX))).map(|entry| entry.1).collect()
    }

    /// Returns the waiters that a change in the ownership of `range` can affect, oldest first.
    pub(crate) fn list_waiters(&self, range: &KeyRange) -> Vec<RequestId> {
        let is_affected = |keys: &[Key]| keys.is_empty() || keys.iter().any(|key| range.contains(key));
        let mut request_ids: Vec<_> =
            self.waiters.iter().filter(|(_, waiter)| is_affected(&waiter.keys)).map(|entry| *entry.0).collect();
        request_ids.sort_unstable();
        request_ids
    }

    /// Makes the waiter time out at `time` at the latest.
    pub(crate) fn advance_timeout(&mut self, request_id: RequestId, time: MonotonicTime) {
        let Some(waiter) = self.waiters.get_mut(&request_id) else { return };
        let previous_time = waiter.timeout_at.unwrap_or(waiter.deadline);
        self.timeouts.remove(&(previous_time, request_id));
        self.timeouts.insert((*waiter.timeout_at.insert(previous_time.min(time)), request_id));
    }

    /// Adds every waiter to `timeouts`.
    fn sort_timeouts(&mut self) {
        self.min_unsorted_deadline = None;
        for (&request_id, waiter) in self.waiters.iter_mut().filter(|(_, waiter)| waiter.timeout_at.is_none()) {
            self.timeouts.insert((*waiter.timeout_at.insert(waiter.deadline), request_id));
        }
    }

    /// Returns a waiter whose timeout is due, and resets that timeout to its deadline. The caller removes the waiter
    /// if the deadline has passed too.
    pub(crate) fn pop_due_waiter(&mut self, now: MonotonicTime) -> Option<RequestId> {
        if self.min_unsorted_deadline.is_some_and(|time| time <= now) {
            self.sort_timeouts();
        }
        let (_, request_id) = *self.timeouts.first().filter(|(time, _)| *time <= now)?;
        self.timeouts.pop_first();
        let waiter = self.waiters.get_mut(&request_id)?;
        self.timeouts.insert((*waiter.timeout_at.insert(waiter.deadline), request_id));
        Some(request_id)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<MonotonicTime> {
        let read_lock_expiry = self.read_lock_expiries.first().map(|entry| entry.0);
        self.timeouts
            .first()
            .map(|entry| entry.0)
            .into_iter()
            .chain(read_lock_expiry)
            .chain(self.min_unsorted_deadline)
            .min()
    }

    pub(crate) fn add_read_lock(&mut self, key: &Key, lock: ReadLock) {
        self.read_lock_expiries.insert((lock.expires_at, key.clone()));
        self.items.entry(key.clone()).or_default().read_locks.push(lock);
    }

    /// Returns whether a read lock of `priority` has kept every writer from `key` since `change_count`.
    pub(crate) fn is_read_locked_since(&self, key: &Key, priority: AttemptId, change_count: u64) -> bool {
        let mut locks = self.items.get(key).into_iter().flat_map(|queue| &queue.read_locks);
        locks.any(|lock| lock.priority == priority && lock.change_count <= change_count)
    }

    pub(crate) fn remove_read_lock(&mut self, key: &Key, priority: AttemptId) {
        self.update_queue(key, |queue| queue.read_locks.retain(|lock| lock.priority != priority));
    }

    pub(crate) fn expire_read_locks(&mut self, now: MonotonicTime) {
        while self.read_lock_expiries.first().is_some_and(|entry| entry.0 <= now)
            && let Some((_, key)) = self.read_lock_expiries.pop_first()
        {
            self.update_queue(&key, |queue| {
                queue.read_locks.retain(|lock| lock.expires_at > now);
                queue.expiry_deadline.take_if(|deadline| *deadline <= now);
            });
        }
    }

    /// Drops the read locks that are younger than `priority`. Their validation fails if the item is then written.
    pub(crate) fn remove_younger_read_locks(&mut self, key: &Key, priority: AttemptId) {
        if self.items.get(key).is_some_and(|queue| queue.read_locks.iter().any(|lock| lock.priority > priority)) {
            self.update_queue(key, |queue| queue.read_locks.retain(|lock| lock.priority <= priority));
        }
    }

    /// Returns whether `key` has a read lock.
    pub(crate) fn is_read_locked(&self, key: &[u8]) -> bool {
        self.items.get(key).is_some_and(|queue| !queue.read_locks.is_empty())
    }

    pub(crate) fn take_request_ids(&mut self) -> Vec<RequestId> {
        self.sort_timeouts();
        std::mem::take(self).timeouts.into_iter().map(|entry| entry.1).collect()
    }
}
