//! The queues of requests that wait for items.
//!
//! An item's queue is in priority order, and a prepare never passes an earlier entry. Plain reads and writes hold
//! nothing and finish at once, so they rank first: a contended item is served in phases, all of them when it settles
//! and then every prepare that commutes. A request joins only the queues of items that have blocked it, and a scan
//! leaves each queue before it joins the next.
//!
//! Invariant: there is no lasting cycle of waits. A cycle needs an older request that waits on an item with a younger
//! holder. Such a request wounds the holder, which then commits or, if it waits itself, releases the item and retries.
//! Should the holder stay, the older request gives way.

use crate::operations::Operation;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{GroupRequest, Keys, MonotonicTime, ReadMode, Stamp, Ticket};
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use std::collections::{BTreeSet, VecDeque};

/// The rank of a request that needs one item for an instant.
const FIRST_RANK: Stamp = Stamp { time: coppicedb_protocol::Timestamp(0), node_id: coppicedb_protocol::NodeId(0) };

/// How a request waits.
#[derive(Clone, Copy)]
pub(crate) struct WaitPolicy {
    /// Its position in a queue, where it blocks later prepares.
    rank: Stamp,
    /// It is tried at every change of the item, whatever its position.
    is_eager: bool,
}

impl WaitPolicy {
    pub(crate) fn from_request(request: &GroupRequest) -> Self {
        let (rank, is_eager) = match request {
            GroupRequest::Prepare(prepare) => (prepare.priority, false),
            GroupRequest::Read { mode: ReadMode::Holding, priority, .. } => (*priority, false),
            GroupRequest::Read { keys, priority, .. } if keys.len() > 1 => (*priority, true),
            GroupRequest::Scan(_) => (FIRST_RANK, true),
            _ => (FIRST_RANK, false),
        };
        Self { rank, is_eager }
    }

    /// Returns the priority of a request that can be part of a cycle of waits.
    pub(crate) fn get_priority(self) -> Option<Stamp> {
        (self.rank != FIRST_RANK).then_some(self.rank)
    }
}

pub(crate) struct Waiter {
    /// Taken out while it is tried.
    pub(crate) operation: Option<Operation>,
    pub(crate) policy: WaitPolicy,
    pub(crate) deadline: MonotonicTime,
    /// The attempt of a prepare.
    attempt: Option<Stamp>,
    /// The items in whose queues it is. It is empty while the request waits for a migration, a prefetch or a turn.
    pub(crate) keys: Keys,
    /// The deadline, or the earlier time at which it may have to give way.
    timeout_at: MonotonicTime,
}

#[derive(Default)]
struct ItemQueue {
    ranked: BTreeSet<(Stamp, Ticket)>,
    eager: Vec<Ticket>,
    /// The priorities and expiry times of read transactions that keep writers out between their two rounds.
    holds: SmallVec<[(Stamp, MonotonicTime); 1]>,
}

#[derive(Default)]
pub(crate) struct Queues {
    waiters: FxHashMap<Ticket, Waiter>,
    items: FxHashMap<Key, ItemQueue>,
    timeouts: BTreeSet<(MonotonicTime, Ticket)>,
    prepares: BTreeSet<(Stamp, Ticket)>,
    hold_expiries: VecDeque<(MonotonicTime, Key)>,
    /// Items whose waiters must be tried again.
    changed_keys: Vec<Key>,
}

impl Queues {
    /// Registers a request that waits, in no queue yet.
    pub(crate) fn add_waiter(&mut self, ticket: Ticket, operation: Operation) {
        let attempt =
            if let GroupRequest::Prepare(prepare) = &operation.request { Some(prepare.attempt) } else { None };
        self.prepares.extend(attempt.map(|attempt| (attempt, ticket)));
        let (policy, deadline) = (WaitPolicy::from_request(&operation.request), operation.deadline);
        self.timeouts.insert((deadline, ticket));
        let operation = Some(operation);
        self.waiters
            .insert(ticket, Waiter { operation, policy, deadline, attempt, keys: Keys::new(), timeout_at: deadline });
    }

    pub(crate) fn get_waiter(&mut self, ticket: Ticket) -> Option<&mut Waiter> {
        self.waiters.get_mut(&ticket)
    }

    /// Adds the waiter to the queue of `key`, and returns whether it was not there yet.
    pub(crate) fn join_queue(&mut self, ticket: Ticket, key: Key) -> bool {
        let Some(waiter) = self.waiters.get_mut(&ticket).filter(|waiter| !waiter.keys.contains(&key)) else {
            return false;
        };
        let policy = waiter.policy;
        // A request without a priority wounds nobody, so it must not block one item while it waits for another.
        let previous_key = if policy.get_priority().is_none() { waiter.keys.pop() } else { None };
        waiter.keys.push(key.clone());
        if let Some(previous_key) = previous_key {
            self.leave_queue(&previous_key, policy, ticket);
        }
        let queue = self.items.entry(key).or_default();
        queue.ranked.insert((policy.rank, ticket));
        if policy.is_eager {
            queue.eager.push(ticket);
        }
        true
    }

    pub(crate) fn leave_queues(&mut self, ticket: Ticket) {
        let Some(waiter) = self.waiters.get_mut(&ticket) else { return };
        let policy = waiter.policy;
        for key in std::mem::take(&mut waiter.keys) {
            self.leave_queue(&key, policy, ticket);
        }
    }

    fn leave_queue(&mut self, key: &Key, policy: WaitPolicy, ticket: Ticket) {
        self.update_queue(key, |queue| {
            queue.ranked.remove(&(policy.rank, ticket));
            if policy.is_eager {
                queue.eager.retain(|other| *other != ticket);
            }
        });
    }

    pub(crate) fn remove_waiter(&mut self, ticket: Ticket) {
        self.leave_queues(ticket);
        let Some(waiter) = self.waiters.remove(&ticket) else { return };
        self.timeouts.remove(&(waiter.timeout_at, ticket));
        if let Some(attempt) = waiter.attempt {
            self.prepares.remove(&(attempt, ticket));
        }
    }

    fn update_queue(&mut self, key: &Key, update: impl FnOnce(&mut ItemQueue)) {
        let Some(queue) = self.items.get_mut(key) else { return };
        update(queue);
        if queue.ranked.is_empty() && queue.holds.is_empty() {
            self.items.remove(key);
        } else if self.changed_keys.last() != Some(key) {
            self.changed_keys.push(key.clone());
        }
    }

    /// Has the waiters of `key` tried again.
    pub(crate) fn mark_changed(&mut self, key: &Key) {
        self.update_queue(key, |_| {});
    }

    pub(crate) fn pop_changed_key(&mut self) -> Option<Key> {
        self.changed_keys.pop()
    }

    pub(crate) fn get_first_waiter(&self, key: &[u8]) -> Option<Ticket> {
        Some(self.items.get(key)?.ranked.first()?.1)
    }

    pub(crate) fn list_eager_waiters(&self, key: &[u8]) -> Vec<Ticket> {
        self.items.get(key).map(|queue| queue.eager.clone()).unwrap_or_default()
    }

    pub(crate) fn get_queue_length(&self, key: &[u8]) -> usize {
        self.items.get(key).map_or(0, |queue| queue.ranked.len())
    }

    pub(crate) fn has_earlier_waiter(&self, key: &[u8], priority: Stamp, ticket: Ticket) -> bool {
        self.items.get(key).and_then(|queue| queue.ranked.first()).is_some_and(|first| *first < (priority, ticket))
    }

    pub(crate) fn list_prepares(&self, attempt: Stamp) -> Vec<Ticket> {
        self.prepares.range((attempt, Ticket(0))..=(attempt, Ticket(u64::MAX))).map(|entry| entry.1).collect()
    }

    /// Returns the waiters that a change in the ownership of `range` can affect, oldest first.
    pub(crate) fn list_waiters(&self, range: &KeyRange) -> Vec<Ticket> {
        let is_affected = |keys: &Keys| keys.is_empty() || keys.iter().any(|key| range.contains(key));
        let mut tickets: Vec<_> =
            self.waiters.iter().filter(|(_, waiter)| is_affected(&waiter.keys)).map(|entry| *entry.0).collect();
        tickets.sort_unstable();
        tickets
    }

    /// Makes the waiter time out at `time` at the latest.
    pub(crate) fn advance_timeout(&mut self, ticket: Ticket, time: MonotonicTime) {
        let Some(waiter) = self.waiters.get_mut(&ticket) else { return };
        self.timeouts.remove(&(waiter.timeout_at, ticket));
        waiter.timeout_at = waiter.timeout_at.min(time);
        self.timeouts.insert((waiter.timeout_at, ticket));
    }

    /// Returns a waiter whose timeout is due, and resets that timeout to its deadline. The caller removes the waiter
    /// if the deadline has passed too.
    pub(crate) fn pop_due_waiter(&mut self, now: MonotonicTime) -> Option<Ticket> {
        let (_, ticket) = *self.timeouts.first().filter(|(time, _)| *time <= now)?;
        self.timeouts.pop_first();
        let waiter = self.waiters.get_mut(&ticket)?;
        waiter.timeout_at = waiter.deadline;
        self.timeouts.insert((waiter.timeout_at, ticket));
        Some(ticket)
    }

    pub(crate) fn get_next_timeout(&self) -> Option<MonotonicTime> {
        let hold_expiry = self.hold_expiries.front().map(|entry| entry.0);
        self.timeouts.first().map(|entry| entry.0).into_iter().chain(hold_expiry).min()
    }

    pub(crate) fn add_hold(&mut self, key: &Key, priority: Stamp, expires_at: MonotonicTime) {
        self.items.entry(key.clone()).or_default().holds.push((priority, expires_at));
        self.hold_expiries.push_back((expires_at, key.clone()));
    }

    pub(crate) fn remove_hold(&mut self, key: &Key, priority: Stamp) {
        self.update_queue(key, |queue| queue.holds.retain(|hold| hold.0 != priority));
    }

    pub(crate) fn expire_holds(&mut self, now: MonotonicTime) {
        while let Some((_, key)) = self.hold_expiries.pop_front_if(|entry| entry.0 <= now) {
            self.update_queue(&key, |queue| queue.holds.retain(|hold| hold.1 > now));
        }
    }

    /// Drops the holds that are younger than `priority`. Their validation fails if the item is then written.
    pub(crate) fn remove_younger_holds(&mut self, key: &Key, priority: Stamp) {
        if self.items.get(key).is_some_and(|queue| queue.holds.iter().any(|hold| hold.0 > priority)) {
            self.update_queue(key, |queue| queue.holds.retain(|hold| hold.0 <= priority));
        }
    }

    /// Returns whether a read transaction holds `key`.
    pub(crate) fn is_held(&self, key: &[u8]) -> bool {
        self.items.get(key).is_some_and(|queue| !queue.holds.is_empty())
    }

    pub(crate) fn take_tickets(&mut self) -> Vec<Ticket> {
        std::mem::take(self).timeouts.into_iter().map(|entry| entry.1).collect()
    }
}
