//! Decides which entries a follower accepts while its disk space is exhausted, and what it reports to its leader.
//!
//! Invariant: entries that commit without this replica never take the space that a deletion needs.

use super::Replica;
use crate::context::Context;
use crate::message::{EXHAUSTED_WINDOW_BYTES, SNAPSHOT_REQUEST_WINDOW_BYTES};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Accepting,
    /// The replica has refused the last entries for a lack of space.
    Refusing,
    /// It also asks its leader for a snapshot.
    RequestingSnapshot,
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
            context.storage.is_buffer_limit_exceeded().then(|| context.quorum_allowance.get_window_bytes())
        } else if self.exhaustion.phase == Phase::RequestingSnapshot {
            Some(SNAPSHOT_REQUEST_WINDOW_BYTES)
        } else {
            Some(EXHAUSTED_WINDOW_BYTES)
        }
    }

    /// Returns whether the replica has refused entries for a lack of space, and has not requested a snapshot yet.
    pub fn can_request_snapshot(&self) -> bool {
        self.exhaustion.phase == Phase::Refusing
    }

    pub fn request_snapshot(&mut self) {
        self.exhaustion.phase = Phase::RequestingSnapshot;
    }
}
