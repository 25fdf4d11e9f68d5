//! Decides which entries a follower accepts while its disk space is exhausted, and what it reports to its leader.
//!
//! Invariant: entries that have committed without this replica never take the space that a deletion needs. It requests only a snapshot
//! that is smaller than its store, because it would otherwise delete that store and have no space for the new one.

use super::Replica;
use crate::context::Context;
use crate::message::{EXHAUSTED_WINDOW_BYTES, encode_snapshot_request};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Accepting,
    /// The replica has refused the last entries for a lack of space.
    Refusing,
    /// It also asks its leader for a snapshot of at most this size.
    RequestingSnapshot { max_size_bytes: u64 },
}

/// The snapshots that a replica was offered while its disk was full.
#[derive(Clone, Copy)]
struct DeclinedOffer {
    /// The leader did not know `max_size_bytes` when it began this transfer.
    first_transfer_id: u64,
    /// The largest snapshot that is worth the deletion of the store.
    max_size_bytes: u64,
}

#[derive(Default)]
pub(super) struct ExhaustionState {
    phase: Phase,
    offer: Option<DeclinedOffer>,
    /// The last heartbeat response reported exhausted space.
    is_reported: bool,
    /// The leader needs this replica although it knows that.
    is_needed: bool,
}

impl Replica {
    /// Returns whether the replica accepts entries of `size_bytes` now. `is_behind` tells that further committed entries
    /// follow them. The leader resends what is dropped.
    pub(super) fn admit_entries(&mut self, context: &mut Context, size_bytes: usize, is_behind: bool) -> bool {
        if size_bytes > 0 {
            self.exhaustion.offer = None;
            if !context.storage.is_space_exhausted()
                || (self.exhaustion.is_needed && (!is_behind || context.catch_up_space.admit_bytes(size_bytes)))
            {
                self.exhaustion.phase = Phase::Accepting;
            } else {
                if self.exhaustion.phase == Phase::Accepting {
                    self.exhaustion.phase = Phase::Refusing;
                }
                return false;
            }
        }
        context.admit_bytes(size_bytes) || (self.is_needed && context.admit_bytes_for_quorum(size_bytes))
    }

    /// Takes `is_needed` from the leader's heartbeat, which answers the previous report.
    pub(super) fn set_needed(&mut self, is_needed: bool) {
        self.is_needed = is_needed;
        self.exhaustion.is_needed = is_needed && self.exhaustion.is_reported;
    }

    /// Returns the `window_bytes` of a heartbeat response.
    pub(super) fn report_window_bytes(&mut self, context: &Context) -> Option<u32> {
        self.exhaustion.is_reported = context.storage.is_space_exhausted();
        self.exhaustion.offer.take_if(|_| !context.storage.get_health().is_full);
        if let Some(offer) = self.exhaustion.offer {
            Some(encode_snapshot_request(offer.max_size_bytes))
        } else if !self.exhaustion.is_reported {
            let get_window_bytes = || context.quorum_allowance.get_window_bytes().min(EXHAUSTED_WINDOW_BYTES - 1);
            context.storage.is_buffer_limit_exceeded().then(get_window_bytes)
        } else if let Phase::RequestingSnapshot { max_size_bytes } = self.exhaustion.phase {
            Some(encode_snapshot_request(max_size_bytes))
        } else {
            Some(EXHAUSTED_WINDOW_BYTES)
        }
    }

    /// Tells the leader that a snapshot is worth the deletion of the store only up to `max_size_bytes`. Returns whether the
    /// offer of `transfer_id` has followed an earlier such report.
    pub fn limit_offered_snapshot(&mut self, transfer_id: u64, max_size_bytes: u64) -> bool {
        let first_transfer_id = self.exhaustion.offer.map_or(transfer_id, |offer| offer.first_transfer_id);
        self.exhaustion.offer = Some(DeclinedOffer { first_transfer_id, max_size_bytes });
        transfer_id != first_transfer_id
    }

    /// Returns whether the replica has refused entries for a lack of space, and has not requested a snapshot yet.
    pub fn can_request_snapshot(&self) -> bool {
        self.exhaustion.phase == Phase::Refusing
    }

    pub fn is_requesting_snapshot(&self) -> bool {
        matches!(self.exhaustion.phase, Phase::RequestingSnapshot { .. })
    }

    /// Requests a snapshot that is smaller than the store by at least one part in `gain_divisor`. One that fits in a single
    /// message replaces the store without a deletion, so it is always requested.
    pub fn request_snapshot(&mut self, context: &Context, gain_divisor: u64) {
        let store_bytes = context.storage.measure_checkpointed_bytes(&self.core.store_id.get_spaces());
        let small_store_bytes = context.config.snapshot_chunk_bytes as u64 / 2;
        let max_size_bytes = (store_bytes - store_bytes / gain_divisor).max(small_store_bytes);
        self.exhaustion.phase = Phase::RequestingSnapshot { max_size_bytes };
    }
}
