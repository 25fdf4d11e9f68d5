//! Connects the [`AsyncPrefetcher`] of a shard to the event loop of the shard's thread.

use coppicedb_disk::AsyncPrefetcher;
use coppicedb_storage::{PrefetchJob, StorageEvent};
use std::io;
use std::os::fd::OwnedFd;
use std::task::{Context, Poll};
use tokio::io::{Interest, unix::AsyncFd};

pub struct InlineReads {
    prefetcher: AsyncPrefetcher,
    event_descriptor: AsyncFd<OwnedFd>,
    events: Vec<StorageEvent>,
}

impl InlineReads {
    /// Must be called within the runtime that will poll the result.
    pub fn create() -> io::Result<Self> {
        let prefetcher = AsyncPrefetcher::create()?;
        let descriptor = prefetcher.get_event_descriptor().try_clone_to_owned()?;
        // SAFETY: an `OwnedFd` stays open and unchanged until it is dropped.
        let event_descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { prefetcher, event_descriptor, events: Vec::new() })
    }

    /// See [`AsyncPrefetcher::start_jobs`]. The caller must call [`Self::poll_events`] before it next sleeps.
    pub fn start_jobs(&mut self, jobs: &mut Vec<PrefetchJob>) {
        self.prefetcher.start_jobs(jobs);
    }

    /// Passes each finished job to `handle_event`, and returns those that need a thread that can block.
    pub fn poll_events(
        &mut self,
        context: &mut Context<'_>,
        handle_event: impl FnMut(StorageEvent),
    ) -> Vec<PrefetchJob> {
        // The readiness is cleared first, so a read that ends during the collection wakes the task again.
        while let Poll::Ready(Ok(mut guard)) = self.event_descriptor.poll_read_ready(context) {
            guard.clear_ready();
        }
        let mut blocking_jobs = Vec::new();
        self.prefetcher.collect_results(&mut self.events, &mut blocking_jobs);
        self.events.drain(..).for_each(handle_event);
        blocking_jobs
    }
}
