//! Runs one task of a test in virtual time.

use futures_util::{FutureExt, future::poll_fn};
use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::task::{Poll, Waker};
use std::time::Duration;

/// The resolution of the clock.
pub(crate) const TICK: Duration = Duration::from_millis(5);

#[derive(Default)]
pub(crate) struct VirtualClock {
    now: Cell<Duration>,
    wakers: RefCell<BTreeMap<Duration, Vec<Waker>>>,
}

impl VirtualClock {
    pub(crate) fn get_time(&self) -> Duration {
        self.now.get()
    }

    pub(crate) fn sleep_for(&self, duration: Duration) -> impl Future<Output = ()> {
        let deadline = self.now.get() + duration;
        poll_fn(move |context| {
            if self.now.get() >= deadline {
                return Poll::Ready(());
            }
            self.wakers.borrow_mut().entry(deadline).or_default().push(context.waker().clone());
            Poll::Pending
        })
    }

    /// Runs `task`, which must not end, for `duration`.
    pub(crate) fn run_for(&self, task: &mut (impl Future<Output = ()> + Unpin), duration: Duration) {
        for _ in 0..duration.as_millis() / TICK.as_millis() {
            self.now.update(|now| now + TICK);
            let due_wakers = Vec::from_iter(self.wakers.borrow_mut().extract_if(..=self.now.get(), |_, _| true));
            due_wakers.into_iter().flat_map(|(_, wakers)| wakers).for_each(Waker::wake);
            // One poll of a `FuturesUnordered` can leave ready futures.
            (0..3).for_each(|_| assert_eq!((&mut *task).now_or_never(), None));
        }
    }
}
