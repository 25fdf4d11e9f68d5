//! The request loop of one connection.
//!
//! A request that arrives whole costs one read and one write. Every wait for the client has a deadline, and every
//! buffer beyond a small size counts against the memory limit that all connections share.
//!
//! Invariant: a possible copy whose original may still be running gets its unknown outcome only when that original can no
//! longer apply, so a read that follows it is conclusive.

use crate::arrival::{Arrival, DatedStream, MAX_REQUEST_LIFETIME};
use crate::chunked::{ChunkedDecoder, MAX_FRAMING_BYTES};
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::input::InputBuffer;
use crate::large_requests::LARGE_STEP_BYTES;
use crate::message::{MAX_BODY_BYTES, MAX_HEAD_BYTES, Request, ResponseBuffer};
use crate::send_time::DeadlineStart;
use crate::{Backend, Server};
use futures_util::future::select;
use std::future::{pending, poll_fn};
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::SetOnce;
use tokio::time::{Instant, Sleep, sleep_until};

/// Each of a connection's two buffers can keep this size without counting against the memory limit.
pub(crate) const UNCOUNTED_BUFFER_BYTES: usize = MAX_HEAD_BYTES;
/// The least capacity for a request that needs several reads. Most of those fit.
const MIN_GROWN_INPUT_BYTES: usize = 4 << 10;
/// How long input is discarded before a close. Unread input would reset the connection and lose the error response.
const LINGER_TIMEOUT: Duration = Duration::from_secs(2);
/// A new upload leaves room for this many of its size to finish, and at most half of the memory limit.
const UPLOAD_HEADROOM_COUNT: usize = 8;
const DISCARD_STEP_BYTES: usize = 1 << 20;
const CONTINUE_RESPONSE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Bytes that are counted in a shared total until this value is dropped.
pub(crate) struct Reservation<'a> {
    total_bytes: &'a AtomicUsize,
    size_bytes: usize,
}

impl<'a> Reservation<'a> {
    pub fn new(total_bytes: &'a AtomicUsize) -> Self {
        Self { total_bytes, size_bytes: 0 }
    }

    /// Counts a buffer of `size_bytes`, which must not shrink. Returns whether the total is within `limit_bytes`.
    pub fn grow_to(&mut self, size_bytes: usize, limit_bytes: usize) -> bool {
        if size_bytes <= UNCOUNTED_BUFFER_BYTES {
            return true;
        }
        let added_bytes = size_bytes - std::mem::replace(&mut self.size_bytes, size_bytes);
        self.total_bytes.fetch_add(added_bytes, Ordering::Relaxed) + added_bytes <= limit_bytes
    }

    /// Like [`Self::grow_to`], but refuses the request if the total exceeds `limit_bytes`.
    pub fn grow_for_input(&mut self, size_bytes: usize, limit_bytes: usize) -> ApiResult {
        if self.grow_to(size_bytes, limit_bytes) {
            return Ok(());
        }
        let message = format!("buffered requests and responses exceed limit_bytes={limit_bytes}");
        Err(ApiError::new(ErrorKind::NotSubmitted, message))
    }

    /// Like [`Self::grow_for_input`], for a buffer that will grow to `final_bytes`. It must leave headroom, which shrinks
    /// with its progress. New uploads would otherwise keep the memory full, and all others would fail before their end.
    fn grow_for_upload(&mut self, size_bytes: usize, final_bytes: usize, limit_bytes: usize) -> ApiResult {
        let max_headroom_bytes = (UPLOAD_HEADROOM_COUNT * final_bytes).min(limit_bytes / 2);
        // The root spreads the geometric sizes of a growing buffer.
        let progress = (size_bytes as f64 / final_bytes as f64).min(1.0).sqrt();
        let headroom_bytes = (max_headroom_bytes as f64 * (1.0 - progress)) as usize;
        self.grow_for_input(size_bytes, limit_bytes - headroom_bytes).map_err(|_| {
            let message =
                format!("buffered requests and responses, with headroom_bytes={headroom_bytes}, exceed limit_bytes={limit_bytes}");
            ApiError::new(ErrorKind::NotSubmitted, message)
        })
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        if self.size_bytes > 0 {
            self.total_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
        }
    }
}

/// Applies deadlines with one timer that is not registered again for each request: it may fire before the current
/// deadline, and only then is it moved.
struct DeadlineTimer<'a>(Pin<&'a mut Sleep>);

impl DeadlineTimer<'_> {
    /// Returns the output of `future`, or `None` at `deadline`.
    fn run_until<T>(
        &mut self,
        deadline: Instant,
        mut future: Pin<&mut impl Future<Output = T>>,
    ) -> impl Future<Output = Option<T>> {
        poll_fn(move |context| {
            if let Poll::Ready(output) = future.as_mut().poll(context) {
                return Poll::Ready(Some(output));
            }
            if self.0.deadline() > deadline {
                self.0.as_mut().reset(deadline);
            }
            while self.0.as_mut().poll(context).is_ready() {
                if self.0.deadline() == deadline {
                    return Poll::Ready(None);
                }
                self.0.as_mut().reset(deadline);
            }
            Poll::Pending
        })
    }
}

/// Why the request loop ends.
enum Termination {
    /// The client has closed the connection, or nothing is left to tell it.
    Close,
    /// The request cannot be read to its end, so the connection closes after this response.
    Reject(ApiError),
}

/// What the reading of a chunked body needs of its request, which cannot be borrowed while the input grows.
struct ChunkedHead {
    size_bytes: usize,
    expects_continue: bool,
    is_retry: bool,
    /// The refusal that applies if the body turns out to be large.
    large_body_error: Option<ApiError>,
}

impl ChunkedHead {
    fn new(server: &Server<impl Backend>, request: &Request<'_>) -> Self {
        Self {
            size_bytes: request.size_bytes,
            expects_continue: request.expects_continue,
            is_retry: request.is_possible_retry() || request.is_possible_copy(),
            large_body_error: server.check_request_head(request).err().map(|error| server.audit_error(request, error)),
        }
    }
}

struct Connection<'a, 'b, B, S> {
    server: &'a Server<B>,
    stream: &'b mut DatedStream<'a, S>,
    timer: DeadlineTimer<'b>,
    input: InputBuffer,
    response: ResponseBuffer,
}

impl<B: Backend> Server<B> {
    /// Serves requests on an accepted connection until either side closes it. The caller sets `TCP_NODELAY` and limits
    /// the number of connections.
    ///
    /// Returns the idle `stream` if [`Backend::should_release_connection`] asks for it.
    pub fn serve_connection<'a, S: AsyncRead + AsyncWrite + Unpin>(
        &'a self,
        stream: DatedStream<'a, S>,
    ) -> impl Future<Output = Option<DatedStream<'a, S>>> {
        // A new connection sends its first request at once, so it gets the shorter timeout.
        self.serve_requests(stream, self.config.transfer_timeout)
    }

    /// Like [`Self::serve_connection`], for a `stream` that another server has released.
    pub fn resume_connection<'a, S: AsyncRead + AsyncWrite + Unpin>(
        &'a self,
        stream: DatedStream<'a, S>,
    ) -> impl Future<Output = Option<DatedStream<'a, S>>> {
        self.serve_requests(stream, self.config.idle_timeout)
    }

    #[expect(clippy::manual_async_fn, reason = "an `async fn` would store `stream` twice")]
    fn serve_requests<'a, S: AsyncRead + AsyncWrite + Unpin>(
        &'a self,
        mut stream: DatedStream<'a, S>,
        mut idle_timeout: Duration,
    ) -> impl Future<Output = Option<DatedStream<'a, S>>> {
        async move {
            let sleep = pin!(tokio::time::sleep(self.config.transfer_timeout));
            let mut connection = Connection {
                server: self,
                stream: &mut stream,
                timer: DeadlineTimer(sleep),
                input: InputBuffer::Owned(Vec::new()),
                response: ResponseBuffer::default(),
            };
            let mut shutdown = pin!(self.wait_for_shutdown());
            let termination = loop {
                if !connection.wait_for_request(idle_timeout, shutdown.as_mut()).await {
                    break Termination::Close;
                }
                if let Err(termination) = connection.serve_request().await {
                    break termination;
                }
                if connection.input.is_empty() && self.backend.should_release_connection() {
                    return Some(stream);
                }
                idle_timeout = self.config.idle_timeout;
            };
            Box::pin(connection.close_stream(termination)).await;
            None
        }
    }
}

impl<B: Backend, S: AsyncRead + AsyncWrite + Unpin> Connection<'_, '_, B, S> {
    /// Returns whether the first bytes of a request have arrived.
    async fn wait_for_request(&mut self, timeout: Duration, shutdown: Pin<&mut impl Future<Output = ()>>) -> bool {
        if self.input.is_empty() {
            let read = pin!(self.stream.read_request_bytes(self.input.get_bytes_mut()));
            self.timer.run_until(Instant::now() + timeout, pin!(select(read, shutdown))).await;
        }
        !self.input.is_empty()
    }

    async fn serve_request(&mut self) -> Result<(), Termination> {
        let server = self.server;
        let started_at = Instant::now();
        let mut read_at = started_at;
        let mut input_reservation = Reservation::new(&server.config.buffered_bytes);
        let deadline = started_at + server.config.transfer_timeout;
        let mut decoded_body_bytes = None;
        let disconnection = SetOnce::new();
        let mut parsed_request;
        let request = loop {
            if self.input.len() > UNCOUNTED_BUFFER_BYTES {
                self.input.enable_sharing();
            }
            parsed_request = Request::parse(&self.input, decoded_body_bytes).map_err(Termination::Reject)?;
            let (size_bytes, is_retry) = match &mut parsed_request {
                Some(request) if request.has_pending_chunks => {
                    let head = ChunkedHead::new(server, request);
                    decoded_body_bytes =
                        Some(Box::pin(self.read_chunks(head, deadline, &mut input_reservation)).await?);
                    read_at = Instant::now();
                    continue;
                }
                Some(request) if request.size_bytes <= self.input.len() => break request,
                Some(request) => {
                    if request.size_bytes > UNCOUNTED_BUFFER_BYTES {
                        let result = server.check_request_head(request);
                        result.map_err(|error| Termination::Reject(server.audit_error(request, error)))?;
                    }
                    let progress = (request.size_bytes, request.is_possible_retry() || request.is_possible_copy());
                    if request.expects_continue {
                        write_message(&mut self.stream.inner, &mut self.timer, server, CONTINUE_RESPONSE).await?;
                    }
                    progress
                }
                None => (self.input.len() + 1, false),
            };
            while self.input.len() < size_bytes {
                self.read_input(size_bytes, &mut input_reservation, deadline, is_retry).await?;
            }
            read_at = Instant::now();
        };
        let Arrival { first_byte_at, received_at } = self.stream.date_request(self.input.len() > request.size_bytes);

        server.wait_for_large_step(request.size_bytes).await;
        if server.poll_clock.is_stale(read_at) {
            // The socket's readiness may date from before the pause. Yielding lets the runtime poll it again.
            tokio::task::yield_now().await;
        }
        let mut pipelined_byte = match probe_stream(self.stream).await? {
            StreamState::Open { pipelined_byte } => pipelined_byte,
            StreamState::HalfClosed => server.admit_half_closed(request).map(|()| None).map_err(Termination::Reject)?,
        };
        request.disconnection = Some(&disconnection);
        let has_body = request.method != "HEAD";
        let deadline_start = self.stream.get_send_clock().date_request(request, first_byte_at, received_at);
        if let DeadlineStart::At(started_at) = deadline_start {
            request.upload_duration = started_at.saturating_duration_since(first_byte_at);
        }
        select(
            pin!(server.handle_request(request, &mut self.response, received_at, deadline_start)),
            pin!(watch_stream(self.stream, &mut pipelined_byte, &disconnection)),
        )
        .await;

        let is_keep_alive = request.is_keep_alive;
        // The original of a proxy's copy can still run on another gateway. `received_at` can precede its arrival.
        let conclusive_at =
            std::mem::take(&mut self.response.waits_for_original).then(|| read_at + MAX_REQUEST_LIFETIME);
        let request_bytes = request.size_bytes;
        self.finish_request(request_bytes, pipelined_byte);
        drop(input_reservation);
        if let Some(conclusive_at) = conclusive_at {
            Box::pin(sleep_until(conclusive_at)).await;
        }

        let closes_connection =
            self.response.closes_connection || self.stream.get_send_clock().has_outdated_sample(read_at);
        let is_keep_alive = is_keep_alive && !closes_connection && !server.is_shutting_down();
        let message = self.response.finish_message(is_keep_alive, has_body);
        // A response that exists is sent even above the limit. It is counted so that further requests are refused.
        let mut output_reservation = Reservation::new(&server.config.buffered_bytes);
        output_reservation.grow_to(message.len(), usize::MAX);
        // The thread first encodes its other responses. Consecutive sends cost less than sends between other work.
        requeue_task().await;
        self.stream.get_send_clock().record_output();
        write_message(&mut self.stream.inner, &mut self.timer, server, message).await?;

        self.response.free_buffers();
        if is_keep_alive { Ok(()) } else { Err(Termination::Close) }
    }

    /// Removes the request that has been executed from the input.
    fn finish_request(&mut self, request_bytes: usize, pipelined_byte: Option<u8>) {
        let input = self.input.get_bytes_mut();
        input.drain(..request_bytes);
        input.extend(pipelined_byte);
        input.shrink_to(if input.is_empty() { 0 } else { UNCOUNTED_BUFFER_BYTES });
    }

    /// Makes room for more input. The buffer grows with the bytes that have arrived, not with the declared length.
    fn grow_input(&mut self, size_bytes: usize, reservation: &mut Reservation<'_>) -> ApiResult {
        let input = self.input.get_bytes_mut();
        if input.len() == input.capacity() {
            let capacity = size_bytes.max(UNCOUNTED_BUFFER_BYTES).min(MIN_GROWN_INPUT_BYTES.max(input.len() * 4));
            reservation.grow_for_upload(capacity, size_bytes, self.server.config.max_buffered_bytes)?;
            input.reserve_exact(capacity - input.len());
        }
        Ok(())
    }

    /// Reads and decodes a chunked body, and returns its length.
    async fn read_chunks(
        &mut self,
        mut head: ChunkedHead,
        deadline: Instant,
        reservation: &mut Reservation<'_>,
    ) -> Result<usize, Termination> {
        if head.expects_continue {
            write_message(&mut self.stream.inner, &mut self.timer, self.server, CONTINUE_RESPONSE).await?;
        }
        let mut decoder = ChunkedDecoder::new(head.size_bytes);
        let max_input_bytes = head.size_bytes + MAX_BODY_BYTES + MAX_FRAMING_BYTES;
        loop {
            if let Some(body_bytes) = decoder.decode_input(self.input.get_bytes_mut()).map_err(Termination::Reject)? {
                return Ok(body_bytes);
            }
            if let Some(error) = head.large_body_error.take_if(|_| self.input.len() >= UNCOUNTED_BUFFER_BYTES) {
                return Err(Termination::Reject(error));
            }
            self.read_input(max_input_bytes, reservation, deadline, head.is_retry).await?;
        }
    }

    /// Reads once, for a request that has at most `size_bytes`.
    async fn read_input(
        &mut self,
        size_bytes: usize,
        reservation: &mut Reservation<'_>,
        deadline: Instant,
        is_retry: bool,
    ) -> Result<(), Termination> {
        let growth = self.grow_input(size_bytes, reservation);
        growth.map_err(|error| Termination::Reject(error.account_for_retry(is_retry)))?;
        self.server.wait_for_large_step(self.input.len()).await;
        let result =
            self.timer.run_until(deadline, pin!(self.stream.read_request_bytes(self.input.get_bytes_mut()))).await;
        match result {
            Some(Ok(1..)) => Ok(()),
            Some(_) => Err(Termination::Close),
            None => {
                let timeout = self.server.config.transfer_timeout;
                let message = format!("the request did not arrive within timeout={timeout:?}");
                Err(Termination::Reject(ApiError::new(ErrorKind::Http(408), message).account_for_retry(is_retry)))
            }
        }
    }

    async fn close_stream(mut self, termination: Termination) {
        self.input = InputBuffer::Owned(Vec::new());
        let stream = &mut self.stream.inner;
        let close = async {
            let Termination::Reject(error) = termination else { return stream.shutdown().await };
            self.server.write_error(&error, &mut self.response);
            stream.write_all(self.response.finish_message(false, true)).await?;
            stream.shutdown().await?;
            while tokio::io::copy(&mut stream.take(DISCARD_STEP_BYTES as u64), &mut tokio::io::sink()).await? > 0 {
                self.server.wait_for_large_step(DISCARD_STEP_BYTES).await;
            }
            Ok(())
        };
        if let Some(Err(error)) = self.timer.run_until(Instant::now() + LINGER_TIMEOUT, pin!(close)).await {
            tracing::debug!(%error, "closing an API connection failed");
        }
    }
}

/// Moves the calling task to the end of the run queue. `yield_now` would also wait for a poll of the sockets.
async fn requeue_task() {
    let mut is_requeued = false;
    poll_fn(|context| {
        if std::mem::replace(&mut is_requeued, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

async fn write_message<B>(
    stream: &mut (impl AsyncWrite + Unpin),
    timer: &mut DeadlineTimer<'_>,
    server: &Server<B>,
    message: &[u8],
) -> Result<(), Termination> {
    let write = async {
        for (index, part) in message.chunks(LARGE_STEP_BYTES).enumerate() {
            if index > 0 {
                tokio::task::yield_now().await;
            }
            stream.write_all(part).await?;
        }
        stream.flush().await
    };
    let result = timer.run_until(Instant::now() + server.config.transfer_timeout, pin!(write)).await;
    result.and_then(Result::ok).ok_or(Termination::Close)
}

/// Sets `disconnection` if the client closes the connection before it sends another byte. It never returns.
///
/// Its first poll must be in the same poll of the task as [`probe_stream`], which has registered the task's waker.
async fn watch_stream(
    stream: &mut DatedStream<'_, impl AsyncRead + Unpin>,
    pipelined_byte: &mut Option<u8>,
    disconnection: &SetOnce<()>,
) {
    if pipelined_byte.is_none() {
        let mut is_first_poll = true;
        let poll_byte = |context: &mut Context<'_>| {
            if std::mem::take(&mut is_first_poll) { Poll::Pending } else { stream.poll_pipelined_byte(context) }
        };
        *pipelined_byte = poll_fn(poll_byte).await.ok().flatten();
        if pipelined_byte.is_none() {
            disconnection.set(()).ok();
        }
    }
    pending().await
}

/// What follows a complete request.
enum StreamState {
    /// With the first byte of a pipelined request, if any.
    Open { pipelined_byte: Option<u8> },
    /// The client has closed its sending half or the whole connection, which look the same.
    HalfClosed,
}

/// Fails if the connection was reset. On a drained socket tokio answers without a system call.
async fn probe_stream(stream: &mut DatedStream<'_, impl AsyncRead + Unpin>) -> Result<StreamState, Termination> {
    let probe = poll_fn(|context| {
        Poll::Ready(match stream.poll_pipelined_byte(context) {
            Poll::Pending => Ok(StreamState::Open { pipelined_byte: None }),
            Poll::Ready(Ok(None)) => Ok(StreamState::HalfClosed),
            Poll::Ready(Ok(pipelined_byte)) => Ok(StreamState::Open { pipelined_byte }),
            Poll::Ready(Err(_)) => Err(Termination::Close),
        })
    });
    // With its cooperative budget exhausted, a task would see `Pending` on a closed socket.
    tokio::task::unconstrained(probe).await
}
