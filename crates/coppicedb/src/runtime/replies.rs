//! Delivers the results of one API thread's requests to the tasks that wait for them.
//!
//! Invariant: a slot is reused only after its result has arrived, so a result never reaches another request.

use coppicedb_model::preload_memory;
use coppicedb_protocol::{ClientResponse, ClientResult};
use slab::Slab;
use std::task::{Context, Poll, Waker};
use std::{cell::RefCell, pin::Pin, ptr};

/// The part of a tokio task that a wake-up and the start of a poll read.
const TASK_HEADER_BYTES: usize = 128;

enum Slot {
    Waiting(Waker),
    Ready(ClientResult),
    /// The [`PendingReply`] was dropped before its result arrived.
    Abandoned,
}

#[derive(Default)]
pub struct Replies(RefCell<Slab<Slot>>);

impl Replies {
    pub fn register_request(&self) -> PendingReply<'_> {
        let slot_index = self.0.borrow_mut().insert(Slot::Waiting(Waker::noop().clone()));
        PendingReply { replies: self, slot_index: Some(slot_index) }
    }

    /// Starts to load what the delivery of `result` reads. The cache misses of a batch then overlap.
    pub fn preload_delivery(&self, slot_index: usize, result: &ClientResult) {
        if let Slot::Waiting(waker) = &self.0.borrow()[slot_index] {
            preload_memory(ptr::slice_from_raw_parts(waker.data().cast::<u8>(), TASK_HEADER_BYTES));
        }
        if let Ok(ClientResponse::Items(items)) = result
            && let [Some(item)] = &items[..]
        {
            item.preload_bytes();
        }
    }

    pub fn deliver_result(&self, slot_index: usize, result: ClientResult) {
        let mut slots = self.0.borrow_mut();
        match std::mem::replace(&mut slots[slot_index], Slot::Ready(result)) {
            Slot::Waiting(waker) => waker.wake(),
            Slot::Abandoned => drop(slots.remove(slot_index)),
            Slot::Ready(_) => panic!("slot_index={slot_index} has received a second result"),
        }
    }
}

/// The future of one request's result.
pub struct PendingReply<'a> {
    replies: &'a Replies,
    /// `None` once the result has been returned.
    slot_index: Option<usize>,
}

impl PendingReply<'_> {
    pub fn get_slot_index(&self) -> usize {
        self.slot_index.expect("the reply is pending")
    }
}

impl Future for PendingReply<'_> {
    type Output = ClientResult;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<ClientResult> {
        let (mut slots, slot_index) = (self.replies.0.borrow_mut(), self.get_slot_index());
        if let Slot::Waiting(waker) = &mut slots[slot_index] {
            waker.clone_from(context.waker());
            return Poll::Pending;
        }
        self.slot_index = None;
        let Slot::Ready(result) = slots.remove(slot_index) else { unreachable!("only a drop abandons a slot") };
        Poll::Ready(result)
    }
}

impl Drop for PendingReply<'_> {
    fn drop(&mut self) {
        let Some(slot_index) = self.slot_index else { return };
        let mut slots = self.replies.0.borrow_mut();
        if let Slot::Ready(_) = std::mem::replace(&mut slots[slot_index], Slot::Abandoned) {
            slots.remove(slot_index);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::ClientError;

    fn create_result(size_bytes: usize) -> ClientResult {
        Ok(ClientResponse::OversizedItems { size_bytes })
    }

    #[tokio::test]
    async fn test_result_of_a_dropped_request_reaches_no_later_one() {
        let replies = Replies::default();
        let dropped_index = replies.register_request().get_slot_index();
        let reply = replies.register_request();
        let slot_index = reply.get_slot_index();
        let deliver_results = async {
            replies.deliver_result(dropped_index, Err(ClientError::TableDropped));
            replies.deliver_result(slot_index, create_result(1));
        };
        assert_eq!(tokio::join!(biased; reply, deliver_results).0, create_result(1));
        assert!(replies.0.borrow().is_empty());
    }

    #[test]
    fn test_unread_result_frees_its_slot() {
        let replies = Replies::default();
        let reply = replies.register_request();
        replies.deliver_result(reply.get_slot_index(), create_result(1));
        drop(reply);
        assert!(replies.0.borrow().is_empty());
    }
}
