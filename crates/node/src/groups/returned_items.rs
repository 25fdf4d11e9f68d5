//! Bounds the memory of the items that a node's leaders return to reads, writes and prepares.
//!
//! Gateways limit the size of such a request, which says nothing about its reply. A reply counts from its creation,
//! through the wait for its barrier, to the end of the turn that sends it. Small replies do not count.

use coppicedb_protocol::{GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, ItemWrite, Limit, Overload};

/// A reply with at most this many bytes of items does not count.
const MAX_UNCOUNTED_BYTES: usize = 8 << 10;
/// From this size on, requests that can return items are refused.
const MAX_ADMITTED_BYTES: usize = 16 << 20;
/// Admitted requests can wait in a queue and then finish together. From this size on, their replies are dropped.
const MAX_HELD_BYTES: usize = 2 * MAX_ADMITTED_BYTES;

/// The replies to reads may take this fraction of the node's memory, and at least [`MAX_ADMITTED_BYTES`].
const READ_MEMORY_DIVISOR: u64 = 4;

#[derive(Default)]
struct HeldReplies {
    waiting_bytes: usize,
    /// Of the replies that have stopped waiting in this turn.
    released_bytes: usize,
}

impl HeldReplies {
    fn get_used_bytes(&self) -> usize {
        self.waiting_bytes + self.released_bytes
    }
}

/// Reads and writes have separate limits, so that neither refuses the other.
pub(super) struct ReturnedItemBudget {
    writes: HeldReplies,
    reads: HeldReplies,
    max_read_bytes: usize,
}

fn measure_reply(result: &GroupResult) -> usize {
    let size_bytes = result.as_ref().map_or(0, GroupResponse::count_item_bytes);
    if size_bytes > MAX_UNCOUNTED_BYTES { size_bytes } else { 0 }
}

fn is_write_reply(result: &GroupResult) -> bool {
    matches!(result, Ok(GroupResponse::Write(_) | GroupResponse::Vote(_)))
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
    pub fn new(memory_bytes: u64) -> Self {
        let max_read_bytes = MAX_ADMITTED_BYTES.max((memory_bytes / READ_MEMORY_DIVISOR) as usize);
        Self { writes: HeldReplies::default(), reads: HeldReplies::default(), max_read_bytes }
    }

    fn select_replies(&mut self, result: &GroupResult) -> &mut HeldReplies {
        if is_write_reply(result) { &mut self.writes } else { &mut self.reads }
    }

    pub fn must_refuse(&self, request: &GroupRequest) -> bool {
        self.writes.get_used_bytes() >= MAX_ADMITTED_BYTES && can_return_items(request)
    }

    /// Counts a new reply of `group_id`, or replaces it with an error. That of a write is the error of a lost reply, so the
    /// gateway gets the result through a retry.
    pub fn charge_reply(&mut self, group_id: GroupId, result: GroupResult) -> GroupResult {
        let size_bytes = measure_reply(&result);
        if size_bytes == 0 {
            return result;
        }
        if is_write_reply(&result) {
            if self.writes.get_used_bytes() >= MAX_HELD_BYTES {
                return Err(GroupError::Unknown);
            }
        } else if self.reads.get_used_bytes() >= self.max_read_bytes {
            return Err(GroupError::Overloaded(Overload::from_backlog(Limit::ReplyBacklog, group_id)));
        }
        self.select_replies(&result).waiting_bytes += size_bytes;
        result
    }

    /// Is called once with each result of [`Self::charge_reply`], when it is sent or discarded.
    pub fn release_reply(&mut self, result: &GroupResult) {
        let (size_bytes, replies) = (measure_reply(result), self.select_replies(result));
        replies.waiting_bytes -= size_bytes;
        replies.released_bytes += size_bytes;
    }

    pub fn finish_turn(&mut self) {
        (self.writes.released_bytes, self.reads.released_bytes) = (0, 0);
    }
}
