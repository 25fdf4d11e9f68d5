//! A DynamoDB client for one thread that signs and retries as the AWS SDKs do.
//!
//! Invariant: all tries of a call carry the same body and `amz-sdk-invocation-id`, and a call is reported as not
//! applied only if none of its tries can have applied.

mod buffer;
mod connection;
mod error;
mod signing;
mod stream;
mod tables;

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result};
use serde::Deserialize;
use serde_json::Value;

use buffer::PooledBuffer;
pub(crate) use connection::Endpoint;
use connection::{ConnectionPool, TlsError, exchange_messages};
pub(crate) use error::CallError;
use error::{Certainty, TryError};
use signing::RequestSigner;
pub(crate) use signing::SigningConfig;
pub(crate) use stream::create_tls_connector;

use crate::context::{Context, lock_mutex};

/// The bases of the exponential backoff with full jitter.
const ERROR_BACKOFF: Duration = Duration::from_millis(25);
const THROTTLING_BACKOFF: Duration = Duration::from_millis(500);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const ENDPOINT_AVOIDANCE: Duration = Duration::from_secs(1);
const COMPARED_ENDPOINT_COUNT: usize = 3;
const MAX_EXCESS_IN_FLIGHT: u32 = 4;
const SETUP_MAX_ATTEMPTS: u32 = 1000;
/// From this try on, a set-up call also uses the fallback endpoints: a gateway may answer and yet reach no leader.
const SETUP_FALLBACK_ATTEMPT: u32 = 4;
/// The type of a try's error for a [`TlsError`]. It is caused by the flags, so a set-up call is not retried.
const TLS_ERROR_NAME: &str = "TlsError";

/// The reusable buffers of one call.
#[derive(Default)]
pub(crate) struct Exchange {
    body: String,
    response: PooledBuffer,
    response_body_offset: usize,
}

impl Exchange {
    /// Clears the request body and returns it for writing.
    pub fn start_body(&mut self) -> &mut String {
        self.body.clear();
        &mut self.body
    }

    /// Discards the response, so that another call can use its buffer.
    pub fn release_response(&mut self) {
        (self.response, self.response_body_offset) = Default::default();
    }

    pub fn from_json(body: &Value) -> Self {
        Self { body: body.to_string(), ..Self::default() }
    }

    /// Parses the body of a successful response. Strings may borrow from it.
    pub fn parse_response<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        let text = str::from_utf8(&self.response[self.response_body_offset..])?;
        serde_json::from_str(text).with_context(|| format!("malformed response {text:.300}"))
    }
}

/// Returns a random UUID for an invocation id or a `ClientRequestToken`, without a system call.
pub(crate) fn generate_uuid() -> uuid::Uuid {
    uuid::Builder::from_random_bytes(fastrand::u128(..).to_le_bytes()).into_uuid()
}

pub(crate) struct Client {
    pub context: Arc<Context>,
    pools: Vec<ConnectionPool>,
    max_idle_streams: usize,
    send_deadline: Cell<Option<Instant>>,
    endpoint_index: Cell<usize>,
    signer: RefCell<RequestSigner>,
}

impl Client {
    pub fn new(context: &Arc<Context>) -> Self {
        let thread_concurrency = context.arguments.get_concurrency() / context.arguments.get_thread_count();
        Self {
            context: context.clone(),
            pools: context.endpoints.iter().map(|_| ConnectionPool::default()).collect(),
            max_idle_streams: (2 * thread_concurrency as usize / context.arguments.endpoints.len()).max(64),
            send_deadline: Cell::new(None),
            endpoint_index: Cell::new(fastrand::usize(..context.endpoints.len())),
            signer: RefCell::new(RequestSigner::new(&context.signing)),
        }
    }

    /// Lets no try of a measured call start after `deadline`, however long the process was suspended.
    pub fn set_send_deadline(&self, deadline: Instant) {
        self.send_deadline.set(Some(deadline));
    }

    /// Makes a measured call, with the configured number of tries. A rejection is a violation: every request is valid.
    pub async fn call_operation(&self, operation: &str, exchange: &mut Exchange) -> Result<(), CallError> {
        let result = self.call_with_retries(operation, exchange, None).await;
        if let Err(error @ CallError::Rejected { .. }) = &result {
            self.context.report_violation(format!("a valid {operation} request was rejected: {error}"));
        }
        result
    }

    /// Makes a set-up or verification call, which is retried until `--setup-timeout` and not counted.
    pub async fn call_until_timeout(&self, operation: &str, exchange: &mut Exchange) -> Result<()> {
        let deadline = Instant::now() + self.context.arguments.setup_timeout;
        self.call_with_retries(operation, exchange, Some(deadline)).await.with_context(|| format!("{operation} failed"))
    }

    /// Like [`Self::call_until_timeout`], with JSON trees.
    pub async fn call_with_json(&self, operation: &str, body: &Value) -> Result<Value> {
        let mut exchange = Exchange::from_json(body);
        self.call_until_timeout(operation, &mut exchange).await?;
        exchange.parse_response()
    }

    async fn call_with_retries(
        &self,
        operation: &str,
        exchange: &mut Exchange,
        setup_deadline: Option<Instant>,
    ) -> Result<(), CallError> {
        let max_attempts = setup_deadline.map_or(self.context.arguments.max_attempts, |_| SETUP_MAX_ATTEMPTS);
        let invocation_id = generate_uuid();
        let mut certainty = Certainty::NotApplied;
        let mut endpoint_index = self.select_endpoint(self.endpoint_index.get(), false);
        self.endpoint_index.set(endpoint_index);
        let mut attempt = 1;
        loop {
            if setup_deadline.is_none() && self.send_deadline.get().is_some_and(|deadline| Instant::now() > deadline) {
                let error = TryError::from_connection_error("RunEnded", "the run has ended".to_owned(), false);
                return Err(error.into_call_error(certainty));
            }
            exchange.release_response();
            let mut request = PooledBuffer::take_from_pool();
            request.extend_from_slice(b"POST / HTTP/1.1\r\n");
            let host = &self.context.endpoints[endpoint_index].authority;
            let body = &exchange.body;
            self.signer.borrow_mut().append_signed_headers(&mut request, host, operation, body);
            let [mut attempt_text, mut max_attempts_text, mut length_text] = [itoa::Buffer::new(); 3];
            for part in [
                "amz-sdk-invocation-id: ",
                invocation_id.hyphenated().encode_lower(&mut uuid::Uuid::encode_buffer()),
                "\r\namz-sdk-request: attempt=",
                attempt_text.format(attempt),
                "; max=",
                max_attempts_text.format(max_attempts),
                "\r\ncontent-length: ",
                length_text.format(body.len()),
                "\r\n\r\n",
                body,
            ] {
                request.extend_from_slice(part.as_bytes());
            }
            let Err(error) = self.send_request(endpoint_index, request, exchange).await else { return Ok(()) };
            certainty = certainty.max(error.certainty);
            let has_time = setup_deadline.is_none_or(|deadline| Instant::now() < deadline);
            let is_setup_error = setup_deadline.is_some() && error.name == TLS_ERROR_NAME;
            let will_retry = error.is_retryable() && attempt < max_attempts && has_time && !is_setup_error;
            if setup_deadline.is_none() && !error.is_failed_condition() {
                lock_mutex(&self.context.error_counts).count_error(&error.name, error.status, will_retry);
            }
            if !will_retry {
                // Set-up calls are idempotent, so only their last answer matters.
                return Err(error.into_call_error(setup_deadline.map_or(certainty, |_| Certainty::NotApplied)));
            }
            let base = if error.is_throttling() { THROTTLING_BACKOFF } else { ERROR_BACKOFF };
            tokio::time::sleep((base * (1 << (attempt - 1).min(10))).min(MAX_BACKOFF).mul_f64(fastrand::f64())).await;
            attempt += 1;
            let includes_fallbacks = setup_deadline.is_some() && attempt >= SETUP_FALLBACK_ATTEMPT;
            endpoint_index = self.select_endpoint(endpoint_index, includes_fallbacks);
        }
    }

    /// Returns the endpoint of the next try: a fallback only if `includes_fallbacks` or all others are avoided.
    fn select_endpoint(&self, previous_index: usize, includes_fallbacks: bool) -> usize {
        let count = if includes_fallbacks { self.pools.len() } else { self.context.arguments.endpoints.len() };
        self.find_endpoint(previous_index, count)
            .or_else(|| self.find_endpoint(previous_index, self.pools.len()))
            .unwrap_or((previous_index + 1) % self.pools.len())
    }

    /// Returns the next of the first `count` endpoints that is not avoided. One try at a time probes an avoided endpoint.
    ///
    /// With `--skip-busy-endpoints`, it must also not be much busier than the least busy one.
    fn find_endpoint(&self, previous_index: usize, count: usize) -> Option<usize> {
        let indexes = (1..=count).map(|offset| (previous_index + offset) % count);
        let usable_pools =
            indexes.clone().map(|index| &self.pools[index]).filter(|pool| pool.avoid_until.get().is_none());
        let min_count = usable_pools.take(COMPARED_ENDPOINT_COUNT).map(|pool| pool.in_flight_count.get()).min();
        let is_selectable = |&index: &usize| {
            let pool = &self.pools[index];
            let Some(deadline) = pool.avoid_until.get() else {
                let is_busy = pool.in_flight_count.get() > min_count.unwrap_or_default() + MAX_EXCESS_IN_FLIGHT;
                return !(is_busy && self.context.arguments.skip_busy_endpoints);
            };
            let now = Instant::now();
            if deadline <= now {
                pool.avoid_until.set(Some(now + self.context.arguments.request_timeout));
            }
            deadline <= now
        };
        indexes.clone().find(is_selectable)
    }

    async fn send_request(
        &self,
        endpoint_index: usize,
        request: PooledBuffer,
        exchange: &mut Exchange,
    ) -> Result<(), TryError> {
        let endpoint = &self.context.endpoints[endpoint_index];
        let pool = &self.pools[endpoint_index];
        let timeout = self.context.arguments.request_timeout;
        let mut used_stream = None;
        let transfer = tokio::time::timeout(timeout, async {
            let stream = used_stream.insert(pool.take_stream(endpoint).await?);
            exchange_messages(stream, request, &mut exchange.response).await
        });
        pool.in_flight_count.update(|count| count + 1);
        let result = transfer.await;
        pool.in_flight_count.update(|count| count - 1);
        let (name, cause) = match result {
            Ok(Ok(head)) => {
                pool.avoid_until.set(None);
                let mut idle_streams = pool.idle_streams.borrow_mut();
                if head.is_keep_alive && idle_streams.len() < self.max_idle_streams {
                    idle_streams.extend(used_stream);
                }
                exchange.response_body_offset = head.body_offset;
                return match head.status {
                    200 => Ok(()),
                    status => Err(TryError::from_response(status, &exchange.response[head.body_offset..])),
                };
            }
            Ok(Err(error)) if error.is::<TlsError>() => (TLS_ERROR_NAME, error.to_string()),
            Ok(Err(error)) => ("ConnectionError", error.to_string()),
            Err(_) => ("ClientTimeout", format!("no response within timeout={timeout:?}")),
        };
        let was_sent = used_stream.is_some();
        // The write is read back after `--in-doubt-delay`, and must not arrive later.
        used_stream.into_iter().for_each(stream::Stream::abort_connection);
        pool.avoid_until.set(Some(Instant::now() + ENDPOINT_AVOIDANCE));
        Err(TryError::from_connection_error(name, format!("endpoint={}: {cause}", endpoint.authority), was_sent))
    }
}
