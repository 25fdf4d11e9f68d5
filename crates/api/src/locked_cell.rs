//! Experiment: cells that the workers of a work-stealing runtime can share.

use std::sync::{Mutex, MutexGuard};

/// A lock with the methods of `Cell` and `RefCell`.
#[derive(Default)]
pub struct LockedCell<T>(Mutex<T>);

#[allow(missing_docs)]
impl<T> LockedCell<T> {
    pub fn new(value: T) -> Self {
        Self(Mutex::new(value))
    }

    pub fn borrow_mut(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap()
    }

    pub fn replace(&self, value: T) -> T {
        std::mem::replace(&mut self.borrow_mut(), value)
    }

    pub fn set(&self, value: T) {
        self.replace(value);
    }

    pub fn get(&self) -> T
    where
        T: Copy,
    {
        *self.borrow_mut()
    }
}

/// One value for each worker, so that its lock is not contended.
pub struct PerThread<T>(Vec<(LockedCell<T>, [u8; 128])>);

impl<T> PerThread<T> {
    pub fn new(create: impl Fn() -> T) -> Self {
        Self((0..16).map(|_| (LockedCell::new(create()), [0; 128])).collect())
    }

    pub fn borrow_mut(&self) -> MutexGuard<'_, T> {
        static NEXT: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
        thread_local!(static INDEX: usize = NEXT.fetch_add(1, std::sync::atomic::Ordering::Relaxed) % 16);
        self.0[INDEX.with(|index| *index)].0.borrow_mut()
    }
}
