//! A queue from the core thread to worker threads that block at once when it is empty.
//!
//! The channels of `std` and `crossbeam` spin and call `sched_yield` first. The next job of the log arrives a whole
//! turn later, so that only wastes CPU.
//!
//! Invariant: a queued job waits only while a worker is running a batch. An idle worker takes less than a full batch
//! only if none is, so batches grow with the load, and a job of a light load starts at once.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex, MutexGuard};

struct State<Job> {
    jobs: VecDeque<Job>,
    running_count: usize,
    is_closed: bool,
}

pub struct JobQueue<Job> {
    state: Mutex<State<Job>>,
    has_batch: Condvar,
    batch_size: usize,
}

impl<Job> Default for JobQueue<Job> {
    fn default() -> Self {
        Self::with_batch_size(1)
    }
}

impl<Job> JobQueue<Job> {
    /// A worker takes up to `batch_size` jobs at once.
    pub fn with_batch_size(batch_size: usize) -> Self {
        let state = Mutex::new(State { jobs: VecDeque::new(), running_count: 0, is_closed: false });
        Self { state, has_batch: Condvar::new(), batch_size }
    }

    /// Moves all of `jobs` into the queue. Wakes one worker, which wakes the next, so the caller pays for one wake-up.
    pub fn send_jobs(&self, jobs: &mut Vec<Job>) {
        if !jobs.is_empty() {
            let mut state = self.lock_state();
            state.jobs.extend(jobs.drain(..));
            self.wake_worker(state);
        }
    }

    /// Makes each worker return after its current batch. The queued jobs never run.
    pub fn close_queue(&self) {
        self.lock_state().is_closed = true;
        self.has_batch.notify_all();
    }

    /// Passes each batch that this thread takes to `run_batch`, which must empty it, until the queue is closed.
    pub fn run_worker(&self, mut run_batch: impl FnMut(&mut Vec<Job>)) {
        let mut batch = Vec::new();
        let mut state = self.lock_state();
        loop {
            state = self
                .has_batch
                .wait_while(state, |state| !state.is_closed && !self.is_batch_ready(state))
                .expect("a panic ends the process");
            if state.is_closed {
                return;
            }
            let job_count = state.jobs.len().min(self.batch_size);
            batch.extend(state.jobs.drain(..job_count));
            state.running_count += 1;
            self.wake_worker(state);
            run_batch(&mut batch);
            state = self.lock_state();
            state.running_count -= 1;
        }
    }

    fn is_batch_ready(&self, state: &State<Job>) -> bool {
        state.jobs.len() >= if state.running_count == 0 { 1 } else { self.batch_size }
    }

    fn wake_worker(&self, state: MutexGuard<'_, State<Job>>) {
        let is_ready = self.is_batch_ready(&state);
        drop(state);
        if is_ready {
            self.has_batch.notify_one();
        }
    }

    fn lock_state(&self) -> MutexGuard<'_, State<Job>> {
        self.state.lock().expect("a panic ends the process")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{Arc, mpsc};

    #[test]
    fn test_jobs_wait_for_the_running_worker_until_they_fill_a_batch() {
        let queue = Arc::new(JobQueue::with_batch_size(3));
        let (batch_sender, batches) = mpsc::channel();
        for _ in 0..2 {
            let queue = Arc::clone(&queue);
            let batch_sender = batch_sender.clone();
            std::thread::spawn(move || {
                queue.run_worker(|batch| {
                    // The batch runs until the test drops `guard`.
                    let (guard, receiver) = mpsc::channel::<()>();
                    batch_sender.send((std::mem::take(batch), guard)).unwrap();
                    receiver.recv().ok();
                })
            });
        }
        queue.send_jobs(&mut vec![1]);
        let first = batches.recv().unwrap();
        (2..=5).for_each(|job| queue.send_jobs(&mut vec![job]));
        let second = batches.recv().unwrap();
        assert_eq!((&first.0, &second.0), (&vec![1], &vec![2, 3, 4]));
        drop((first, second));
        assert_eq!(batches.recv().unwrap().0, [5]);
    }
}
