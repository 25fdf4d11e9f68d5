//! Decides which entries a follower accepts while its disk space is exhausted, and what it reports to its leader.
//!
//! Invariant: entries that commit without this replica never take the space that a deletion needs. It requests only a snapshot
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

#[derive(Default)]
pub(super) struct ExhaustionState {
    phase: Phase,
    /// The last heartbeat response reported exhausted space.
    is_reported: bool,
    /// The leader needs this replica although it knows that.
    is_needed: bool,
}

impl Replica {
    /// Returns whether the replica accepts entries of `size_bytes` now. The leader resends what is dropped.
    pub(super) fn admit_entries(&mut self, context: &mut Context, size_bytes: usize) -> bool {
        if size_bytes > 0 {
            if self.exhaustion.is_needed || !context.storage.is_space_exhausted() {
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
        if !self.exhaustion.is_reported {
            let get_window_bytes = || context.quorum_allowance.get_window_bytes().min(EXHAUSTED_WINDOW_BYTES - 1);
            context.storage.is_buffer_limit_exceeded().then(get_window_bytes)
        } else if let Phase::RequestingSnapshot { max_size_bytes } = self.exhaustion.phase {
            Some(encode_snapshot_request(max_size_bytes))
        } else {
            Some(EXHAUSTED_WINDOW_BYTES)
        }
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
