//! Decides how many bytes of deliveries to feeds a node takes (journal/decisions/1200-receivers-grant-deliveries.md).
//!
//! A sender asks for a *grant* before it sends values beyond its small allowance (`router/src/deliveries.rs`). The
//! request waits here until the window has room. The feeds take turns, and each feed's oldest delivery goes first.
//!
//! Invariant: whatever the number of senders, the granted bytes exceed the window by at most one delivery. They are
//! released by the reply to the delivery, which depends on no other delivery, so two groups cannot deadlock.

use super::Requester;
use coppicedb_model::TableId;
use coppicedb_protocol::{GroupError, GroupId, Limit, MAX_UNRESERVED_DELIVERY_BYTES, MonotonicTime, NodeId, Overload};
use rustc_hash::FxHashMap;
use std::collections::BTreeMap;
use std::time::Duration;

const MIN_WINDOW_BYTES: u64 = 1 << 20;
const MAX_WINDOW_BYTES: u64 = 16 << 20;
/// The window halves if no delivery is answered this soon after its grant. A longer queue on a link would make Raft's
/// heartbeats late.
const TARGET_DELIVERY_DURATION: Duration = Duration::from_millis(250);
/// A reservation is refused after this wait, before its sender suspects the link.
const RESERVATION_TIMEOUT: Duration = Duration::from_millis(300);
/// A grant whose values have not arrived after this long is released, since its sender may have stopped.
const GRANT_TIMEOUT: Duration = Duration::from_secs(1);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// While reservations wait, the state of the stores is examined at least this often.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RESERVATION_COUNT: usize = 8_192;

/// A feed, and the group that owns the delivered keys.
pub(crate) type Destination = (TableId, GroupId);

/// A destination, and whether the reservations are urgent.
type QueueId = (Destination, bool);

/// The part of the window that one delivery holds.
#[derive(Clone, Copy)]
pub(crate) struct DeliveryCharge {
    destination: Destination,
    size_bytes: u64,
    /// `None` for a delivery within its sender's allowance.
    granted_at: Option<MonotonicTime>,
}

struct Reservation {
    requester: Requester,
    size_bytes: u64,
    expires_at: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct DeliveryWindow {
    max_window_bytes: u64,
    window_bytes: u64,
    granted_bytes: u64,
    /// The parts of `granted_bytes`. No value is 0.
    bytes_by_destination: FxHashMap<Destination, u64>,
    unreserved_bytes: u64,
    /// The grants whose values have not arrived, by the sender's node and call.
    grants: FxHashMap<(NodeId, usize), DeliveryCharge>,
    /// Each queue is ordered by the deadline of the call, which a repeated reservation keeps. No queue is empty.
    queues: BTreeMap<QueueId, BTreeMap<(MonotonicTime, u64), Reservation>>,
    reservation_count: usize,
    last_ordinal: u64,
    last_queue_id: Option<QueueId>,
    /// When a delivery was last answered within the target, or the window last shrank.
    adjusted_at: MonotonicTime,
    next_check_at: MonotonicTime,
    next_poll_at: MonotonicTime,
}

fn create_refusal(group_id: GroupId) -> GroupError {
    GroupError::Overloaded(Overload::from_backlog(Limit::ReplicationBacklog, group_id))
}

fn get_call_key(requester: &Requester) -> (NodeId, usize) {
    (requester.node_id, requester.try_id.get_call_index())
}

impl DeliveryWindow {
    /// Returns the window of a node with a memory budget of `memory_bytes`.
    pub fn new(memory_bytes: u64) -> Self {
        let max_window_bytes = (memory_bytes / 64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        Self { max_window_bytes, window_bytes: MIN_WINDOW_BYTES, ..Self::default() }
    }

    /// Returns the bytes of the deliveries that are granted or have arrived, and are not answered.
    pub fn get_held_bytes(&self) -> u64 {
        self.granted_bytes + self.unreserved_bytes
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        (self.reservation_count > 0).then_some(self.next_poll_at)
    }

    pub fn push_reservation(
        &mut self,
        requester: Requester,
        feed_id: TableId,
        size_bytes: u64,
        is_urgent: bool,
        deadline: MonotonicTime,
        now: MonotonicTime,
    ) -> Result<(), GroupError> {
        if self.reservation_count >= MAX_RESERVATION_COUNT {
            return Err(create_refusal(requester.group_id));
        }
        self.reservation_count += 1;
        self.last_ordinal += 1;
        // A peer can name any size.
        let size_bytes = size_bytes.clamp(1, u32::MAX.into());
        let reservation = Reservation { requester, size_bytes, expires_at: now + RESERVATION_TIMEOUT };
        let queue = self.queues.entry(((feed_id, requester.group_id), is_urgent)).or_default();
        queue.insert((deadline, self.last_ordinal), reservation);
        Ok(())
    }

    /// Grants the next reservation that fits and for whose destination, size and urgency `can_write` holds, and returns its
    /// requester. One destination gets about half of the window, so a group that does not commit blocks no other.
    pub fn grant_reservation(
        &mut self,
        now: MonotonicTime,
        mut can_write: impl FnMut(Destination, u64, bool) -> bool,
    ) -> Option<Requester> {
        self.next_poll_at = now + POLL_INTERVAL;
        if self.reservation_count == 0 || self.granted_bytes >= self.window_bytes {
            return None;
        }
        let is_later = |(queue_id, _): &(&QueueId, _)| Some(**queue_id) > self.last_queue_id;
        let mut queues = self.queues.iter().filter(is_later).chain(self.queues.iter().filter(|entry| !is_later(entry)));
        let (&queue_id, _) = queues.find(|&(&(destination, is_urgent), queue)| {
            self.bytes_by_destination.get(&destination).unwrap_or(&0) + self.granted_bytes < self.window_bytes
                && queue
                    .values()
                    .next()
                    .is_some_and(|reservation| can_write(destination, reservation.size_bytes, is_urgent))
        })?;
        let (queue, (destination, _)) = (self.queues.get_mut(&queue_id)?, queue_id);
        let (_, Reservation { requester, size_bytes, .. }) = queue.pop_first()?;
        if queue.is_empty() {
            self.queues.remove(&queue_id);
        }
        self.reservation_count -= 1;
        self.last_queue_id = Some(queue_id);
        self.granted_bytes += size_bytes;
        *self.bytes_by_destination.entry(destination).or_default() += size_bytes;
        let charge = DeliveryCharge { destination, size_bytes, granted_at: Some(now) };
        if let Some(abandoned_charge) = self.grants.insert(get_call_key(&requester), charge) {
            self.release_bytes(abandoned_charge);
        }
        Some(requester)
    }

    /// Releases the unused grants that have timed out, and returns the reservations that have, with their refusals.
    pub fn remove_expired(&mut self, now: MonotonicTime) -> Vec<(Requester, GroupError)> {
        let mut refusals = Vec::new();
        if now < self.next_check_at {
            return refusals;
        }
        self.next_check_at = now + TIMEOUT_CHECK_INTERVAL;
        let is_expired = |charge: &DeliveryCharge| charge.granted_at.is_some_and(|time| now - time >= GRANT_TIMEOUT);
        for (_, charge) in Vec::from_iter(self.grants.extract_if(|_, charge| is_expired(charge))) {
            self.release_bytes(charge);
        }
        self.queues.retain(|&((_, group_id), _), queue| {
            let expired = queue.extract_if(.., |_, reservation| now >= reservation.expires_at);
            refusals.extend(expired.map(|(_, reservation)| (reservation.requester, create_refusal(group_id))));
            !queue.is_empty()
        });
        self.reservation_count -= refusals.len();
        refusals
    }

    /// Admits values that have arrived. Without a grant, they must fit the senders' allowances, and `can_write` must
    /// hold. The caller passes the result to [`Self::finish_delivery`] with its reply.
    pub fn admit_delivery(
        &mut self,
        requester: &Requester,
        feed_id: TableId,
        size_bytes: u64,
        can_write: impl FnOnce() -> bool,
    ) -> Result<DeliveryCharge, GroupError> {
        if let Some(charge) = self.grants.remove(&get_call_key(requester)) {
            if charge.size_bytes == size_bytes {
                return Ok(charge);
            }
            // The sender has abandoned that call, and reused its index.
            self.release_bytes(charge);
        }
        // Before format version 10, each sender can exceed its allowance by one delivery.
        if self.unreserved_bytes >= 2 * MAX_UNRESERVED_DELIVERY_BYTES || !can_write() {
            return Err(create_refusal(requester.group_id));
        }
        self.unreserved_bytes += size_bytes;
        Ok(DeliveryCharge { destination: (feed_id, requester.group_id), size_bytes, granted_at: None })
    }

    /// Releases an answered delivery, and adjusts the window to its duration.
    pub fn finish_delivery(&mut self, charge: DeliveryCharge, now: MonotonicTime) {
        self.release_bytes(charge);
        let Some(granted_at) = charge.granted_at else { return };
        if now - granted_at <= TARGET_DELIVERY_DURATION {
            // The window grows only with the demand, so an idle one does not start with a burst.
            if self.reservation_count > 0 && now - granted_at <= TARGET_DELIVERY_DURATION / 2 {
                self.window_bytes = (self.window_bytes + charge.size_bytes / 2).min(self.max_window_bytes);
            }
            self.adjusted_at = now;
        } else if now - self.adjusted_at >= TARGET_DELIVERY_DURATION {
            self.window_bytes = (self.window_bytes / 2).max(MIN_WINDOW_BYTES);
            self.adjusted_at = now;
        }
    }

    fn release_bytes(&mut self, charge: DeliveryCharge) {
        if charge.granted_at.is_none() {
            self.unreserved_bytes -= charge.size_bytes;
            return;
        }
        self.granted_bytes -= charge.size_bytes;
        let size_bytes = self.bytes_by_destination.get_mut(&charge.destination).expect("the charge was granted");
        *size_bytes -= charge.size_bytes;
        if *size_bytes == 0 {
            self.bytes_by_destination.remove(&charge.destination);
        }
    }
}
