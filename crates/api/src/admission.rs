//! Makes the requests beyond a thread's limit wait, before anything but their head is parsed.
//!
//! A waiting request costs no CPU, and its client sends nothing else on that connection. So a backlog, as after a
//! failover, is served without a refusal, and a lasting overload slows the clients. The order ignores the operation, so
//! writes keep their share (journal/301-waiting-for-admission.md).
//!
//! Invariant: a request waits only while the limit is reached, and for at most `MAX_WAIT` and one window of the limit.

use crate::request_limit::RequestLimit;
use coppicedb_protocol::{MAX_RETRY_RANK, TryNumber, get_retry_rank};
use futures_util::future::{Either, select};
use std::{cell::RefCell, collections::VecDeque, pin::pin, time::Duration};
use tokio::sync::{Mutex, oneshot};
use tokio::time::{Instant, sleep_until};

/// A write that is admitted this late still has time until its deadline.
const MAX_WAIT: Duration = Duration::from_secs(3);
/// Once the oldest request has waited this long, the newest is admitted first. Not all can be served, and so those that
/// are served are answered soon.
const MAX_FAIR_WAIT: Duration = Duration::from_secs(1);

struct Waiter {
    arrived_at: Instant,
    /// Dropping it refuses the request.
    sender: oneshot::Sender<()>,
}

struct State {
    limit: RequestLimit,
    admitted_count: usize,
    /// In arrival order, for each rank of retries. A higher rank is admitted first.
    queues: [VecDeque<Waiter>; MAX_RETRY_RANK + 1],
}

impl State {
    /// Refuses the requests that have waited too long, and admits as many as the limit allows.
    fn serve_queues(&mut self, now: Instant) {
        self.limit.update_limit(now);
        for queue in self.queues.iter_mut().rev() {
            while let Some(wait) = queue.front().map(|waiter| now - waiter.arrived_at) {
                if wait >= MAX_WAIT {
                    queue.pop_front();
                } else if self.limit.admit_request(self.admitted_count) {
                    let waiter = if wait < MAX_FAIR_WAIT { queue.pop_front() } else { queue.pop_back() };
                    self.admitted_count += usize::from(waiter.is_some_and(|waiter| waiter.sender.send(()).is_ok()));
                } else {
                    break;
                }
            }
        }
    }
}

pub(crate) struct Admission {
    state: RefCell<State>,
    /// The waiting request that holds it runs the timer for all.
    timer_lock: Mutex<()>,
}

/// A request in progress.
pub(crate) struct Permit<'a> {
    admission: &'a Admission,
    admitted_at: Instant,
    is_answered: bool,
}

impl Permit<'_> {
    /// Ends a request that was executed, and whose latency therefore shows the node's queue.
    pub fn record_answer(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let (mut state, now) = (self.admission.state.borrow_mut(), Instant::now());
        state.admitted_count -= 1;
        if self.is_answered {
            state.limit.record_latency(now - self.admitted_at);
        }
        state.serve_queues(now);
    }
}

/// Returns the permit of a request that is dropped between its admission and its next poll.
struct PendingPermit<'a> {
    admission: &'a Admission,
    receiver: oneshot::Receiver<()>,
}

impl Drop for PendingPermit<'_> {
    fn drop(&mut self) {
        if self.receiver.try_recv().is_ok() {
            drop(self.admission.create_permit(Instant::now()));
        }
    }
}

impl Admission {
    pub fn new() -> Self {
        let state = State { limit: RequestLimit::new(Instant::now()), admitted_count: 0, queues: Default::default() };
        Self { state: RefCell::new(state), timer_lock: Mutex::new(()) }
    }

    /// Returns whether the thread is in an overload.
    pub fn is_limiting(&self) -> bool {
        let (mut state, now) = (self.state.borrow_mut(), Instant::now());
        state.serve_queues(now);
        state.limit.is_active()
    }

    /// Returns a permit if the limit is not reached at `now`.
    pub fn try_acquire_permit(&self, now: Instant) -> Option<Permit<'_>> {
        let state = &mut *self.state.borrow_mut();
        state.limit.admit_request(state.admitted_count).then(|| {
            state.admitted_count += 1;
            self.create_permit(now)
        })
    }

    /// Returns a permit, or `None` after `MAX_WAIT`.
    pub async fn wait_for_permit(&self, try_number: TryNumber) -> Option<Permit<'_>> {
        let (sender, receiver) = oneshot::channel();
        let waiter = Waiter { arrived_at: Instant::now(), sender };
        self.state.borrow_mut().queues[get_retry_rank(try_number)].push_back(waiter);
        let mut pending = PendingPermit { admission: self, receiver };
        let run_timer = pin!(async {
            let _guard = self.timer_lock.lock().await;
            loop {
                let deadline = self.state.borrow().limit.get_next_deadline();
                sleep_until(deadline).await;
                self.state.borrow_mut().serve_queues(Instant::now());
            }
        });
        let is_admitted = matches!(select(&mut pending.receiver, run_timer).await, Either::Left((Ok(()), _)));
        is_admitted.then(|| self.create_permit(Instant::now()))
    }

    fn create_permit(&self, admitted_at: Instant) -> Permit<'_> {
        Permit { admission: self, admitted_at, is_answered: false }
    }
}
