//! Keeps large requests from delaying small ones, and bounds their memory.
//!
//! | Shared resource | Rule for large requests |
//! | --- | --- |
//! | The API thread | One large step runs in each pass, a page is encoded in several, and another thread hashes and decodes a large body |
//! | Turns, peer connections and logs | Few bytes of large writes are in the cluster at once; the others wait here |
//! | Memory | A multi-item read waits for capacity only after a sample has shown that its result is large |
//! | Memory, for the stream archive | Its reads have a capacity of their own, because they keep their memory while it does not answer |
//!
//! Requests wait for capacity in arrival order. One that is slow gives its reservation back, so that an unavailable
//! group does not block the requests for the others. See `journal/decisions/133-large-writes.md` and
//! `journal/decisions/452-memory-of-multi-item-reads.md`.

use crate::connection::{Reservation, UNCOUNTED_BUFFER_BYTES};
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::Request;
use crate::{Backend, Operation, Server};
use std::{pin::pin, time::Duration};
use tokio::sync::{MutexGuard, Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout, timeout_at};

/// Handling this many bytes takes a few hundred microseconds.
pub(crate) const LARGE_STEP_BYTES: usize = 256 << 10;
/// A large response is encoded in steps of this size, each of which takes about 100 microseconds.
const ENCODING_STEP_BYTES: usize = 64 << 10;
/// A smaller body is hashed and decoded in about a millisecond, on the API thread.
const LARGE_BODY_BYTES: usize = 512 << 10;
/// The size of the writes of large requests that a node submits at once.
pub(crate) const WRITE_CAPACITY_BYTES: usize = 2 << 20;
const WAIT_TIMEOUT: Duration = Duration::from_secs(2);
const READ_RESERVATION_TIMEOUT: Duration = Duration::from_millis(500);
const WRITE_RESERVATION_TIMEOUT: Duration = Duration::from_millis(100);
/// The reservations of reads share this fraction of [`crate::ServerConfig::max_buffered_bytes`]. A result exists in
/// several copies on its way from the leader.
const CAPACITY_DIVISOR: usize = 4;
/// Likewise for the samples of pages, most of which are far below their limit.
const SAMPLE_CAPACITY_DIVISOR: usize = 2;
/// Likewise for the reads of the stream archive.
const ARCHIVE_CAPACITY_DIVISOR: usize = 4;

impl<B: Backend> Server<B> {
    /// Waits before work on `size_bytes`, if that is large, until the thread has served its other connections. Large
    /// steps then run one in each pass through the run queue, so a small request waits for one and not for all of them.
    pub(crate) async fn wait_for_large_step(&self, size_bytes: usize) {
        if size_bytes >= LARGE_STEP_BYTES {
            // Boxed, because the size of this future is part of every connection.
            Box::pin(async {
                let _guard = self.large_step.lock().await;
                tokio::task::yield_now().await;
            })
            .await;
        }
    }

    /// Returns the steps for encoding items of `size_bytes`. Large results take turns, so few are half encoded at a time.
    pub(crate) async fn begin_encoding(&self, size_bytes: usize) -> ApiResult<EncodingSteps<'_>> {
        let mut steps = EncodingSteps { guard: None, step_bytes: 0 };
        if size_bytes > UNCOUNTED_BUFFER_BYTES {
            self.check_buffered_bytes(2)?;
        }
        if size_bytes >= LARGE_STEP_BYTES {
            let mut reservation = Reservation::new(&self.config.buffered_bytes);
            reservation.grow_to(size_bytes, usize::MAX);
            steps.guard = Some((Box::pin(self.large_step.lock()).await, reservation));
            tokio::task::yield_now().await;
        }
        Ok(steps)
    }

    /// Returns when the caller may encode the items of a result, which have `size_bytes`. Any number of requests can be
    /// admitted before the first returns, so this can still refuse one.
    pub(crate) async fn admit_response(&self, size_bytes: usize) -> ApiResult {
        self.begin_encoding(size_bytes).await.map(drop)
    }

    /// Replaces an encoded `result` with an error if it is large and the memory is full. JSON can be 45 times larger than
    /// the items that were admitted. `body_bytes` is the size of a successful response.
    pub(crate) fn admit_encoded_response(
        &self,
        operation: Operation,
        result: ApiResult,
        body_bytes: usize,
    ) -> ApiResult {
        let size_bytes = result.as_ref().map_or_else(|error| error.extra_members.len(), |()| body_bytes);
        if size_bytes > UNCOUNTED_BUFFER_BYTES
            && let Err(refusal) = self.check_buffered_bytes(2)
        {
            // A write was executed, so it cannot be refused. A retry gets its recorded result.
            let is_canceled = result.is_err_and(|error| error.kind == ErrorKind::TransactionCanceled);
            let is_executed = operation.is_mutation() && !is_canceled;
            return Err(if is_executed { ApiError::new(ErrorKind::Unknown, refusal.message) } else { refusal });
        }
        result
    }

    /// Applies `process` to the body of `request`. Large bodies take turns on another thread.
    pub(crate) async fn process_body<T: Send + 'static>(&self, request: &Request<'_>, process: fn(&[u8]) -> T) -> T {
        self.process_body_of_size(request, request.body.len(), process).await
    }

    /// Like [`Self::process_body`], for a `process` that reads or writes `size_bytes`.
    pub(crate) async fn process_body_of_size<T: Send + 'static>(
        &self,
        request: &Request<'_>,
        size_bytes: usize,
        process: fn(&[u8]) -> T,
    ) -> T {
        if size_bytes < LARGE_BODY_BYTES {
            return process(request.body);
        }
        let input = request.input.share_bytes();
        let range = request.size_bytes - request.body.len()..request.size_bytes;
        Box::pin(async {
            let _guard = self.large_body.lock().await;
            let task = tokio::task::spawn_blocking(move || process(&input[range]));
            task.await.expect("a panic ends the process")
        })
        .await
    }

    /// Runs the future of `submit`, which writes `size_bytes` of a request of at least [`LARGE_STEP_BYTES`]. The write first
    /// waits for capacity, until at most [`WAIT_TIMEOUT`] after `received_at`. Only the backend can then refuse it.
    pub(crate) async fn run_large_write<T>(
        &self,
        received_at: Instant,
        size_bytes: usize,
        submit: impl AsyncFnOnce() -> T,
    ) -> T {
        let acquire = self.config.write_capacity.acquire_many(size_bytes.min(WRITE_CAPACITY_BYTES) as u32);
        let reservation = timeout_at(received_at + WAIT_TIMEOUT, acquire).await.ok().and_then(Result::ok);
        run_with_reservation(reservation, WRITE_RESERVATION_TIMEOUT, submit()).await
    }

    /// Runs `read`, whose result has at most `max_size_bytes`. Beside few others, it reserves that size and starts at
    /// once. Otherwise `read_sample` runs first, and only a result that it shows to be large waits for capacity.
    pub(crate) async fn run_multi_item_read<T>(
        &self,
        max_size_bytes: usize,
        read_sample: impl AsyncFnOnce() -> ApiResult<ReadSample<T>>,
        read: impl AsyncFnOnce() -> ApiResult<T>,
    ) -> ApiResult<T> {
        let capacity_bytes = (self.config.max_buffered_bytes / CAPACITY_DIVISOR).min(u32::MAX as usize);
        let semaphore = self.config.read_capacity.get_or_init(|| Semaphore::new(capacity_bytes));
        let mut reservation = None;
        // Reads of unknown size leave a quarter of the capacity to those that are known to be large.
        if semaphore.available_permits() >= capacity_bytes / 2 {
            reservation = semaphore.try_acquire_many(max_size_bytes.min(capacity_bytes / 4) as u32).ok();
        }
        if reservation.is_none() {
            match Box::pin(read_sample()).await? {
                ReadSample::Complete(result) => return Ok(result),
                ReadSample::Small => {}
                ReadSample::Large { size_bytes } => {
                    let acquire = semaphore.acquire_many(size_bytes.min(capacity_bytes) as u32);
                    reservation = timeout(WAIT_TIMEOUT, acquire).await.ok().and_then(Result::ok);
                    if reservation.is_none() {
                        return Err(create_read_refusal(capacity_bytes));
                    }
                    // Responses can have accumulated during the wait.
                    self.check_buffered_bytes(1)?;
                }
            }
        }
        run_with_reservation(reservation, READ_RESERVATION_TIMEOUT, read()).await
    }

    /// Runs `read_sample`, which reads about as many bytes as its argument, within the capacity for samples. If that is
    /// exhausted, it first reads a sample that needs no reservation, so that a small result never waits.
    pub(crate) async fn read_page_sample<T>(
        &self,
        read_sample: impl AsyncFn(usize) -> ApiResult<ReadSample<T>>,
    ) -> ApiResult<ReadSample<T>> {
        let sample_count = (self.config.max_buffered_bytes / SAMPLE_CAPACITY_DIVISOR / LARGE_STEP_BYTES).max(1);
        let semaphore = self.config.sample_capacity.get_or_init(|| Semaphore::new(sample_count));
        let mut reservation = semaphore.try_acquire().ok();
        if reservation.is_none() {
            if let sample @ ReadSample::Complete(_) = read_sample(UNCOUNTED_BUFFER_BYTES).await? {
                return Ok(sample);
            }
            let permit = timeout(WAIT_TIMEOUT, semaphore.acquire()).await.ok().and_then(Result::ok);
            reservation = Some(permit.ok_or_else(|| create_read_refusal(sample_count * LARGE_STEP_BYTES))?);
            self.check_buffered_bytes(1)?;
        }
        run_with_reservation(reservation, READ_RESERVATION_TIMEOUT, read_sample(LARGE_STEP_BYTES)).await
    }

    /// Waits until a read of `size_bytes` from the stream archive fits the capacity for such reads.
    pub(crate) async fn acquire_archive_capacity(&self, size_bytes: usize) -> SemaphorePermit<'_> {
        let capacity_bytes = (self.config.max_buffered_bytes / ARCHIVE_CAPACITY_DIVISOR).min(u32::MAX as usize);
        let semaphore = self.config.archive_capacity.get_or_init(|| Semaphore::new(capacity_bytes));
        semaphore.acquire_many(size_bytes.min(capacity_bytes) as u32).await.expect("the semaphore is never closed")
    }

    /// Counts an item of `size_bytes` while the rest of its batch is read, unless that exceeds the memory limit.
    pub(crate) fn reserve_item(&self, size_bytes: usize) -> ApiResult<Reservation<'_>> {
        let mut reservation = Reservation::new(&self.config.buffered_bytes);
        let limit_bytes = self.config.max_buffered_bytes;
        if reservation.grow_to(size_bytes, limit_bytes) {
            Ok(reservation)
        } else {
            Err(create_read_refusal(limit_bytes))
        }
    }
}

/// Lets the thread serve its other connections, and its shard, while it encodes a large result.
pub(crate) struct EncodingSteps<'a> {
    /// `None` for a small result, which is encoded in one step.
    guard: Option<(MutexGuard<'a, ()>, Reservation<'a>)>,
    step_bytes: usize,
}

impl EncodingSteps<'_> {
    /// Counts `size_bytes` of work, and yields if they have completed a step.
    pub(crate) async fn record_work(&mut self, size_bytes: usize) {
        self.step_bytes += size_bytes;
        if self.guard.is_some() && self.step_bytes >= ENCODING_STEP_BYTES {
            self.step_bytes = 0;
            tokio::task::yield_now().await;
        }
    }
}

/// What a small part of a multi-item read shows about its result.
pub(crate) enum ReadSample<T> {
    /// That part is the whole result.
    Complete(T),
    Small,
    Large {
        size_bytes: usize,
    },
}

fn create_read_refusal(limit_bytes: usize) -> ApiError {
    let message = format!("the node is overloaded: multi-item reads exceed limit_bytes={limit_bytes}");
    ApiError::new(ErrorKind::NotSubmitted, message)
}

/// Runs `future` to its end, and holds `reservation` meanwhile for at most `max_duration`.
async fn run_with_reservation<T>(
    reservation: Option<SemaphorePermit<'_>>,
    max_duration: Duration,
    future: impl Future<Output = T>,
) -> T {
    let mut future = pin!(future);
    let result = timeout(max_duration, &mut future).await;
    drop(reservation);
    match result {
        Ok(output) => output,
        Err(_) => future.await,
    }
}
