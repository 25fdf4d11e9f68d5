//! Bounds the memory of the items that a node's leaders return to writes and prepares.
//!
//! Gateways limit the size of such a request, which says nothing about its reply. A reply counts from its creation,
//! through the wait for its barrier, to the end of the turn that sends it. Small replies do not count.

use coppicedb_protocol::{GroupError, GroupRequest, GroupResponse, GroupResult, ItemWrite};

/// A reply with at most this many bytes of items does not count.
const MAX_UNCOUNTED_BYTES: usize = 8 << 10;
/// From this size on, requests that can return items are refused.
const MAX_ADMITTED_BYTES: usize = 16 << 20;
/// Admitted requests can wait in a queue and then finish together. From this size on, their replies are dropped.
const MAX_HELD_BYTES: usize = 2 * MAX_ADMITTED_BYTES;

#[derive(Default)]
pub(super) struct ReturnedItemBudget {
    waiting_bytes: usize,
    /// Of the replies that have stopped waiting in this turn.
    released_bytes: usize,
}

fn measure_reply(result: &GroupResult) -> usize {
    let Ok(response @ (GroupResponse::Write(_) | GroupResponse::Vote(_))) = result else { return 0 };
    Some(response.count_item_bytes()).filter(|&size_bytes| size_bytes > MAX_UNCOUNTED_BYTES).unwrap_or(0)
}

fn can_return_items(request: &GroupRequest) -> bool {
    let has_returned_item = |ItemWrite { returned_items, .. }: &ItemWrite| {
        returned_items.old || returned_items.new || returned_items.old_on_failure
    };
    match request {
        GroupRequest::Write { write, .. } => has_returned_item(write),
        GroupRequest::Prepare(prepare) => prepare.writes.iter().any(has_returned_item),
        _ => false,
    }
}

impl ReturnedItemBudget {
    fn get_used_bytes(&self) -> usize {
        self.waiting_bytes + self.released_bytes
    }

    pub fn must_refuse(&self, request: &GroupRequest) -> bool {
        self.get_used_bytes() >= MAX_ADMITTED_BYTES && can_return_items(request)
    }

    /// Counts a new reply, or replaces it with the error of a lost one. The gateway then gets it through a retry.
    pub fn charge_reply(&mut self, result: GroupResult) -> GroupResult {
        let size_bytes = measure_reply(&result);
        if size_bytes > 0 && self.get_used_bytes() >= MAX_HELD_BYTES {
            return Err(GroupError::Unknown);
        }
        self.waiting_bytes += size_bytes;
        result
    }

    /// Is called once with each result of [`Self::charge_reply`], when it is sent or discarded.
    pub fn release_reply(&mut self, result: &GroupResult) {
        let size_bytes = measure_reply(result);
        self.waiting_bytes -= size_bytes;
        self.released_bytes += size_bytes;
    }

    pub fn finish_turn(&mut self) {
        self.released_bytes = 0;
    }
}
