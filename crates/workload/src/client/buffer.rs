//! Message buffers that the calls of one thread share.
//!
//! The most recently released buffer is reused first, so thousands of calls in flight use a few buffers that stay in
//! the CPU's cache (journal/decisions/231-a-cheaper-generator.md).

use std::cell::RefCell;
use std::ops::{Deref, DerefMut};

thread_local! {
    static IDLE_BUFFERS: RefCell<Vec<Vec<u8>>> = const { RefCell::new(Vec::new()) };
}

/// Returns its memory to the thread's pool when it is dropped. The default value has none.
#[derive(Default)]
pub(super) struct PooledBuffer(Vec<u8>);

impl PooledBuffer {
    /// Returns an empty buffer.
    pub fn take_from_pool() -> Self {
        Self(IDLE_BUFFERS.with_borrow_mut(Vec::pop).unwrap_or_default())
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        if self.0.capacity() > 0 {
            self.0.clear();
            IDLE_BUFFERS.with_borrow_mut(|buffers| buffers.push(std::mem::take(&mut self.0)));
        }
    }
}

impl Deref for PooledBuffer {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}
