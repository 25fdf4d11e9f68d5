//! Dates the requests of one connection. The date fences tokens, and starts a write's deadline.
//!
//! A request's first byte is dated by the last poll of the event loop that found the connection's socket and its TLS
//! buffer empty. A new connection was empty when it was established.
//!
//! Invariants, whatever pause the process had and whatever the client has sent since:
//!
//! - [`Arrival::first_byte_at`] is not after the time at which the kernel received the first byte.
//! - [`Arrival::received_at`] is at most [`MAX_UNCONFIRMED_WAIT`] after the time at which it received the last byte. It
//!   excludes the time in which flow control held that byte at the sender because this node did not read.

use crate::send_time::SendClock;
use coppicedb_protocol::REQUEST_TIMEOUT;
use std::task::{Context, Poll, ready};
use std::{cell::Cell, future::poll_fn, io, pin::pin, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::sync::Notify;
use tokio::time::Instant;

/// How long after it reached a gateway's machine a request can apply. It has a margin over [`MAX_UNCONFIRMED_WAIT`].
pub(crate) const MAX_REQUEST_LIFETIME: Duration = REQUEST_TIMEOUT.saturating_add(Duration::from_secs(1));
/// Tokio's timer adds up to 2 ms, so polls are at most 5 ms apart.
const POLL_INTERVAL: Duration = Duration::from_millis(3);
/// A wait for the client counts until this long after the last poll that found the socket empty. Otherwise none of the
/// waits of an upload would count if its packets were less than [`POLL_INTERVAL`] apart.
const MAX_UNCONFIRMED_WAIT: Duration = Duration::from_millis(100);
const FIRST_READ_BYTES: usize = crate::connection::UNCOUNTED_BUFFER_BYTES;

/// The time of the latest poll of one thread's event loop.
pub(crate) struct PollClock {
    /// Every task whose socket received input before this time, and which was waiting for it, has run since.
    polled_at: Cell<Instant>,
    connection_count: Cell<usize>,
    new_connection: Notify,
}

impl PollClock {
    pub fn new() -> Self {
        Self { polled_at: Cell::new(Instant::now()), connection_count: Cell::new(0), new_connection: Notify::new() }
    }

    pub async fn record_polls(&self) {
        loop {
            while self.connection_count.get() == 0 {
                self.new_connection.notified().await;
            }
            let started_at = Instant::now();
            // The runtime polls the sockets, and then queues this task behind those that the poll has woken.
            tokio::task::yield_now().await;
            self.polled_at.set(started_at);
            tokio::time::sleep_until(started_at + POLL_INTERVAL).await;
        }
    }

    /// Returns whether the runtime's record of a socket's readiness can date from before a pause.
    pub fn is_stale(&self, now: Instant) -> bool {
        now > self.polled_at.get() + MAX_UNCONFIRMED_WAIT
    }
}

/// When a request, or other input, reached this machine.
#[derive(Clone, Copy)]
pub(crate) struct Arrival {
    /// A cancellation after this time fences a transaction with the same token.
    pub first_byte_at: Instant,
    /// `first_byte_at` plus the time for which this node has since waited for the client. A write's deadline starts here.
    pub received_at: Instant,
}

/// What dates the later requests of a connection that no thread serves.
#[derive(Clone, Copy)]
pub struct ConnectionDates {
    /// None of its unread input arrived before this time.
    empty_at: Instant,
    send_clock: SendClock,
}

impl ConnectionDates {
    /// Returns those of a connection that was established no earlier than `established_at`.
    pub fn new(established_at: Instant) -> Self {
        Self { empty_at: established_at, send_clock: SendClock::new(established_at) }
    }
}

/// Dates the input that has not yet been read from one connection.
pub struct ArrivalClock<'a> {
    poll_clock: &'a PollClock,
    /// An earlier poll did not include the socket.
    registered_at: Instant,
    unread_input: Arrival,
    send_clock: SendClock,
}

/// A read that has found the socket empty.
#[derive(Clone, Copy)]
struct PendingRead {
    started_at: Instant,
    has_partial_record: bool,
}

impl<'a> ArrivalClock<'a> {
    pub(crate) fn new(poll_clock: &'a PollClock, ConnectionDates { empty_at, send_clock }: ConnectionDates) -> Self {
        poll_clock.connection_count.update(|count| count + 1);
        poll_clock.new_connection.notify_one();
        let unread_input = Arrival { first_byte_at: empty_at, received_at: empty_at };
        Self { poll_clock, registered_at: Instant::now(), unread_input, send_clock }
    }

    /// Precedes a TLS handshake, whose answer the client must have received before it sends a request.
    pub fn record_output(&mut self) {
        self.send_clock.record_output();
    }

    /// Runs `future`, such as a TLS handshake. While it is pending, it must wait for the socket and hold no byte of a request.
    pub async fn wait_for_input<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        self.measure_wait(|context| (future.as_mut().poll(context), false)).await.0
    }

    /// Returns the output of `poll_input`, and how long it has waited for the client. `poll_input` also returns whether
    /// the TLS buffer holds part of a record.
    async fn measure_wait<T>(
        &mut self,
        mut poll_input: impl FnMut(&mut Context<'_>) -> (Poll<T>, bool),
    ) -> (T, Duration) {
        let mut pending_read = None;
        let mut wait_duration = Duration::ZERO;
        poll_fn(|context| {
            // Input from before the latest poll would have woken this task earlier.
            if let Some(read) = pending_read.take() {
                wait_duration += self.record_wait(read, Instant::now());
            }
            let (result, has_partial_record) = poll_input(context);
            // A task without cooperative budget gets `Pending` also from a socket that has input.
            if result.is_pending() && tokio::task::coop::has_budget_remaining() {
                let read = *pending_read.insert(PendingRead { started_at: Instant::now(), has_partial_record });
                self.record_wait(read, read.started_at);
            }
            result.map(|output| (output, wait_duration))
        })
        .await
    }

    /// Notes that the latest poll found the socket empty. Returns how long `read` has waited for the client.
    fn record_wait(&mut self, read: PendingRead, now: Instant) -> Duration {
        let polled_at = self.poll_clock.polled_at.get();
        let empty_at = if polled_at >= self.registered_at { polled_at } else { self.unread_input.first_byte_at };
        let ended_at = now.min(empty_at + MAX_UNCONFIRMED_WAIT);
        let wait_duration = ended_at.saturating_duration_since(read.started_at);
        if read.has_partial_record {
            self.unread_input.received_at += wait_duration;
        } else {
            self.unread_input = Arrival { first_byte_at: empty_at, received_at: ended_at };
        }
        wait_duration
    }
}

impl Drop for ArrivalClock<'_> {
    fn drop(&mut self) {
        self.poll_clock.connection_count.update(|count| count - 1);
    }
}

/// A connection's stream, with the dates of the input that has been read from it.
pub struct DatedStream<'a, S> {
    /// Only the methods of this type read from it.
    pub(crate) inner: S,
    has_partial_record: fn(&S) -> bool,
    clock: ArrivalClock<'a>,
    /// The request that [`Self::date_request`] returns next, once a byte of it has been read.
    next_request: Option<Arrival>,
    /// The input of the latest [`Self::read_request_bytes`].
    latest_read: Arrival,
}

impl<'a, S: AsyncRead + Unpin> DatedStream<'a, S> {
    /// `has_partial_record` returns whether `stream` has read bytes from its socket that it cannot decrypt yet.
    pub fn new(stream: S, clock: ArrivalClock<'a>, has_partial_record: fn(&S) -> bool) -> Self {
        Self { inner: stream, has_partial_record, latest_read: clock.unread_input, clock, next_request: None }
    }

    /// Returns the stream, and what another thread needs to date its requests.
    pub fn into_parts(self) -> (S, ConnectionDates) {
        (
            self.inner,
            ConnectionDates { empty_at: self.clock.unread_input.first_byte_at, send_clock: self.clock.send_clock },
        )
    }

    pub(crate) fn get_send_clock(&mut self) -> &mut SendClock {
        &mut self.clock.send_clock
    }

    /// Reads once into `input`, which must hold no complete request.
    ///
    /// An `input` without capacity gets that of the bytes that were read. A connection therefore holds no buffer while it
    /// is idle, and all connections of a thread read into the block that its allocator has freed last.
    pub(crate) async fn read_request_bytes(&mut self, input: &mut Vec<u8>) -> io::Result<usize> {
        let is_first_read = input.capacity() == 0;
        let poll_input = |context: &mut Context<'_>| {
            if is_first_read {
                input.reserve_exact(FIRST_READ_BYTES);
            }
            let result = pin!(self.inner.read_buf(input)).poll(context);
            if is_first_read {
                input.shrink_to_fit();
            }
            (result, (self.has_partial_record)(&self.inner))
        };
        let (result, wait_duration) = self.clock.measure_wait(poll_input).await;
        self.latest_read = self.clock.unread_input;
        match &mut self.next_request {
            Some(request) => request.received_at += wait_duration,
            None => self.next_request = Some(self.latest_read),
        }
        result
    }

    /// Reads a byte that follows the request which was dated last. Returns `None` at the end of the stream.
    ///
    /// The time between two calls is not a wait. While a task executes a request, another thread can wake it, and it can
    /// then run after [`PollClock::record_polls`].
    pub(crate) fn poll_pipelined_byte(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Option<u8>>> {
        let mut byte = [0];
        let poll_input = |context: &mut Context<'_>| {
            let result = pin!(self.inner.read(&mut byte)).poll(context);
            (result, (self.has_partial_record)(&self.inner))
        };
        let size_bytes = ready!(pin!(self.clock.measure_wait(poll_input)).poll(context)).0?;
        self.next_request.get_or_insert(self.clock.unread_input);
        Poll::Ready(Ok((size_bytes > 0).then_some(byte[0])))
    }

    /// Returns the arrival of the request that is now complete. `is_followed` tells whether later input has been read.
    pub(crate) fn date_request(&mut self, is_followed: bool) -> Arrival {
        let arrival = std::mem::replace(&mut self.next_request, is_followed.then_some(self.latest_read));
        arrival.expect("a complete request has been read")
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures_util::FutureExt;
    use tokio::io::AsyncWriteExt;

    #[tokio::test]
    async fn test_first_read_keeps_only_the_memory_of_its_bytes() {
        let poll_clock = PollClock::new();
        let (mut client_stream, server_stream) = tokio::io::duplex(FIRST_READ_BYTES);
        let clock = ArrivalClock::new(&poll_clock, ConnectionDates::new(Instant::now()));
        let mut stream = DatedStream::new(server_stream, clock, |_| false);
        for size_bytes in [100, 10_000] {
            let mut input = Vec::new();
            assert!(stream.read_request_bytes(&mut input).now_or_never().is_none());
            assert_eq!(input.capacity(), 0);
            client_stream.write_all(&vec![7; size_bytes]).await.unwrap();
            assert_eq!(stream.read_request_bytes(&mut input).await.unwrap(), size_bytes);
            assert_eq!((input.capacity(), input), (size_bytes, vec![7; size_bytes]));
        }
    }
}
