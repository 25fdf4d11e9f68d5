//! The sender's side of the admission of deliveries to feeds. The receiver's is `node/src/groups/delivery_window.rs`.
//!
//! Invariant: a try carries a delivery's values only if the receiver has granted their size, or if it is the first try
//! and fits this node's part of [`crate::RouterConfig::max_unreserved_delivery_bytes`], its *allowance*.

use crate::RouterContext;
use coppicedb_protocol::{MonotonicTime, NodeId};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The first format version that has [`coppicedb_protocol::FeedRequest::ReserveDelivery`].
pub const RESERVATION_FORMAT_VERSION: u32 = 10;
/// After a node has refused a delivery, each further one needs a reservation for this long.
const REFUSAL_LIFETIME: Duration = Duration::from_millis(100);

/// What a try of a delivery sends.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum DeliveryTry {
    /// The request for a grant.
    Reservation,
    /// The values, after their grant.
    Granted,
    /// The values, whose size counts in the allowance.
    Unreserved { size_bytes: u64 },
}

#[derive(Default)]
struct Receiver {
    unreserved_bytes: u64,
    refused_until: MonotonicTime,
}

/// Counts the bytes that are in flight to each node without a grant.
pub(crate) struct DeliveryAllowances {
    /// The sum of all senders' allowances for one node.
    total_bytes: u64,
    receivers: FxHashMap<NodeId, Receiver>,
}

impl DeliveryAllowances {
    pub fn new(total_bytes: u64) -> Self {
        Self { total_bytes, receivers: FxHashMap::default() }
    }

    /// Starts a try of a delivery that has no grant. Returns `None` if it must wait, which it does only before the
    /// cluster has reservations. One delivery can then exceed the allowance.
    pub fn start_try(
        &mut self,
        context: &RouterContext<'_>,
        node_id: NodeId,
        size_bytes: u64,
        is_first_try: bool,
    ) -> Option<DeliveryTry> {
        // Only the leader of a group delivers.
        let sender_count = context.map.nodes.len().min(context.map.groups.len()).max(1) as u64;
        let receiver = self.receivers.entry(node_id).or_default();
        let is_within_allowance = receiver.unreserved_bytes + size_bytes <= self.total_bytes / sender_count;
        let is_refusing = context.now < receiver.refused_until;
        if context.format_version >= RESERVATION_FORMAT_VERSION {
            if is_refusing || !(is_first_try && is_within_allowance) {
                return Some(DeliveryTry::Reservation);
            }
        } else if is_refusing || !(is_within_allowance || receiver.unreserved_bytes == 0) {
            return None;
        }
        receiver.unreserved_bytes += size_bytes;
        Some(DeliveryTry::Unreserved { size_bytes })
    }

    pub fn end_try(&mut self, node_id: NodeId, delivery_try: DeliveryTry) {
        if let DeliveryTry::Unreserved { size_bytes } = delivery_try {
            self.receivers.get_mut(&node_id).expect("the try was started").unreserved_bytes -= size_bytes;
        }
    }

    pub fn observe_refusal(&mut self, node_id: NodeId, now: MonotonicTime) {
        self.receivers.entry(node_id).or_default().refused_until = now + REFUSAL_LIFETIME;
    }
}
