//! A queue from the core thread to worker threads that block at once when it is empty.
//!
//! The channels of `std` and `crossbeam` spin and call `sched_yield` first. The next job of the log arrives a whole turn
//! later, so that only wastes CPU.

use std::collections::VecDeque;
use std::sync::{Condvar, Mutex};

pub struct JobQueue<Job> {
    jobs: Mutex<VecDeque<Job>>,
    has_job: Condvar,
}

impl<Job> Default for JobQueue<Job> {
    fn default() -> Self {
        Self { jobs: Mutex::default(), has_job: Condvar::new() }
    }
}

impl<Job> JobQueue<Job> {
    /// Moves all of `jobs` into the queue. Wakes one worker, which wakes the next, so the caller pays for one wake-up.
    pub fn send_jobs(&self, jobs: &mut Vec<Job>) {
        if !jobs.is_empty() {
            self.jobs.lock().expect("a panic ends the process").extend(jobs.drain(..));
            self.has_job.notify_one();
        }
    }

    pub fn wait_for_job(&self) -> Job {
        let jobs = self.jobs.lock().expect("a panic ends the process");
        let mut jobs = self.has_job.wait_while(jobs, |jobs| jobs.is_empty()).expect("a panic ends the process");
        let (job, has_next_job) = (jobs.pop_front().expect("the queue is not empty"), !jobs.is_empty());
        drop(jobs);
        if has_next_job {
            self.has_job.notify_one();
        }
        job
    }
}
