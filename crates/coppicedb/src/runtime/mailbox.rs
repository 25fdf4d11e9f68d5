//! A queue from any thread to one task, which takes everything at once.
//!
//! A sender wakes the receiver only if it has found the queue empty and is waiting, so a busy receiver costs its
//! senders no system call. The queue has no bound of its own: each sender limits the items that it has outstanding.

use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

struct State<T> {
    items: Vec<T>,
    waker: Option<Waker>,
}

pub struct Mailbox<T>(Mutex<State<T>>);

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        Self(Mutex::new(State { items: Vec::new(), waker: None }))
    }
}

impl<T> Mailbox<T> {
    pub fn send_item(&self, item: T) {
        self.modify_items(|items| items.push(item)).into_iter().for_each(Waker::wake);
    }

    /// Moves all of `batch` into the queue.
    pub fn send_batch(&self, batch: &mut Vec<T>) {
        self.append_batch(batch).into_iter().for_each(Waker::wake);
    }

    /// Like [`Self::send_batch`], but returns the waker of a waiting receiver. The caller must have it woken.
    #[must_use]
    pub fn append_batch(&self, batch: &mut Vec<T>) -> Option<Waker> {
        if batch.is_empty() {
            return None;
        }
        self.modify_items(|items| if items.is_empty() { std::mem::swap(items, batch) } else { items.append(batch) })
    }

    /// Moves the queue into the empty `batch`. If there is nothing, the next send wakes `waker`.
    pub fn receive_batch(&self, batch: &mut Vec<T>, waker: Option<&Waker>) {
        debug_assert!(batch.is_empty());
        let mut state = self.lock_state();
        std::mem::swap(&mut state.items, batch);
        state.waker = waker.filter(|_| batch.is_empty()).cloned();
    }

    fn modify_items(&self, modify: impl FnOnce(&mut Vec<T>)) -> Option<Waker> {
        let mut state = self.lock_state();
        modify(&mut state.items);
        state.waker.take()
    }

    fn lock_state(&self) -> MutexGuard<'_, State<T>> {
        self.0.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{future::poll_fn, sync::Arc, task::Poll};

    #[tokio::test]
    async fn test_items_from_another_thread_arrive_in_order() {
        const ITEM_COUNT: usize = 30_000;
        let mailbox = Arc::new(Mailbox::default());
        let sender = Arc::clone(&mailbox);
        std::thread::spawn(move || {
            for index in (0..ITEM_COUNT).step_by(3) {
                sender.send_item(index);
                sender.send_batch(&mut vec![index + 1, index + 2]);
            }
        });
        let mut received = Vec::new();
        let mut batch = Vec::new();
        while received.len() < ITEM_COUNT {
            poll_fn(|context| {
                mailbox.receive_batch(&mut batch, Some(context.waker()));
                if batch.is_empty() { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            received.append(&mut batch);
        }
        assert!(received.into_iter().eq(0..ITEM_COUNT));
    }
}
