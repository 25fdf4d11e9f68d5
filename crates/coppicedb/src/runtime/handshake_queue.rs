//! Paces the key exchanges and signatures of one thread's TLS handshakes, which each cost as much as dozens of requests.
//!
//! Invariant: between two polls of the event loop, they take at most a fraction of the time that its other work took in the
//! previous round, plus one handshake. An idle thread polls at once, and so loses no rate.

use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

/// Handshakes get one part of the time for this many parts of other work.
const OTHER_WORK_FACTOR: u32 = 3;

type Computation = Box<dyn FnOnce()>;

/// Its length is bounded by the tickets of the connections without a signed request.
#[derive(Clone)]
pub struct HandshakeQueue(mpsc::UnboundedSender<Computation>);

impl HandshakeQueue {
    /// Spawns the task that serves the queue on this thread. It ends with the last clone.
    pub fn spawn_task() -> Self {
        let (sender, receiver) = mpsc::unbounded_channel();
        tokio::task::spawn_local(run_computations(receiver));
        Self(sender)
    }

    /// Runs `compute` after those that were queued earlier, unless the result is no longer awaited by then.
    pub async fn run_computation<T: 'static>(&self, compute: impl FnOnce() -> T + 'static) -> T {
        let (sender, receiver) = oneshot::channel();
        let computation = move || {
            if !sender.is_closed() {
                sender.send(compute()).ok();
            }
        };
        self.0.send(Box::new(computation)).ok();
        receiver.await.expect("the task of the queue outlives its senders")
    }
}

async fn run_computations(mut receiver: mpsc::UnboundedReceiver<Computation>) {
    let mut credit = Duration::ZERO;
    while let Some(computation) = receiver.recv().await {
        let started_at = Instant::now();
        computation();
        let ended_at = Instant::now();
        credit = credit.saturating_sub(ended_at - started_at);
        if credit.is_zero() {
            tokio::task::yield_now().await;
            credit = ended_at.elapsed() / OTHER_WORK_FACTOR;
        }
        if receiver.is_empty() {
            credit = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{cell::Cell, rc::Rc};
    use tokio::task::{LocalSet, spawn_local, yield_now};

    const HANDSHAKE_COUNT: u32 = 500;

    /// The paused clock gives the other work no duration, so each round has exactly its least share.
    #[tokio::test(start_paused = true)]
    async fn test_other_tasks_run_between_the_handshakes_of_a_burst() {
        let run_burst = async {
            let (queue, finished_count) = (HandshakeQueue::spawn_task(), Rc::new(Cell::new(0)));
            for _ in 0..HANDSHAKE_COUNT {
                let (queue, count) = (queue.clone(), Rc::clone(&finished_count));
                spawn_local(async move { queue.run_computation(move || count.update(|count| count + 1)).await });
            }
            // The first poll waits behind the tasks that fill the queue.
            while finished_count.get() < HANDSHAKE_COUNT / 2 {
                yield_now().await;
            }
            assert!(finished_count.get() < HANDSHAKE_COUNT, "the burst ran without a pause");
            while finished_count.get() < HANDSHAKE_COUNT {
                let previous_count = finished_count.get();
                yield_now().await;
                let round_count = finished_count.get() - previous_count;
                assert!(round_count <= 2, "round_count={round_count}");
            }
        };
        LocalSet::new().run_until(async { spawn_local(run_burst).await.unwrap() }).await;
    }
}
