//! Loads the state that a turn's replies need, which has left the processor's cache during their round trip.

use super::{Router, Slot};
use crate::TryId;
use crate::calls::Owner;
use crate::operation::Operation;
use coppicedb_model::preload_memory;
use coppicedb_protocol::GroupRequest;
use smallvec::SmallVec;

impl Router {
    /// Makes [`Self::handle_reply`] faster for `try_ids`. Each loop follows one pointer for all of them, so that their
    /// cache misses overlap.
    pub fn preload_calls(&self, try_ids: impl Iterator<Item = TryId>) {
        let calls: SmallVec<[_; 128]> = try_ids.filter_map(|try_id| self.calls.preload_call(try_id)).collect();
        let mut slots = SmallVec::<[&Slot; 128]>::new();
        for &(owner, request) in &calls {
            if let GroupRequest::Prepare(prepare) = request {
                preload_memory(&prepare.writes[..]);
            }
            if let Owner::Operation { index, .. } = *owner
                && let Some(slot) = self.slots.get(index)
            {
                preload_memory(std::slice::from_ref(slot));
                slots.push(slot);
            }
        }
        for slot in &slots {
            match &slot.operation {
                Operation::Transaction(coordinator) => preload_memory(coordinator.get_writes()),
                Operation::Resolution(resolution) => preload_memory(resolution.get_keys()),
                Operation::Read(_) | Operation::Scan(_) | Operation::Revocation(_) => {}
            }
        }
    }
}
