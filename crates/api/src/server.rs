//! The state of one API thread, and the dispatch of a complete HTTP request.
//!
//! Threads share only values that change rarely, so a small request takes no lock and writes no shared cache line.

use crate::arrival::{ArrivalClock, ConnectionDates, PollClock};
use crate::authentication::{Authorization, Verifier, check_local_origin, get_claimed_key_id};
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::input::InputBuffer;
use crate::large_requests::WRITE_CAPACITY_BYTES;
use crate::message::{JSON_CONTENT_TYPE, Request, ResponseBuffer};
use crate::operations::execute_operation;
use crate::request_context::{RequestContext, RequestRecord};
use crate::send_time::DeadlineStart;
use crate::sigv4::compute_digest;
use crate::table_cache::TableCache;
use crate::{AuditLog, Backend, CredentialStore, Operation, OtherRequest, Permissions};
use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};
use tokio::sync::{Mutex, Notify, Semaphore};
use tokio::time::Instant;

/// The settings of the API. The clones of one value share one memory limit.
#[derive(Clone, Debug)]
pub struct ServerConfig {
    /// The accepted access keys. `None` accepts every request from the same machine, and is only for loopback.
    pub credentials: Option<Arc<CredentialStore>>,
    /// Whether the connections use TLS, so that no request can be captured.
    pub is_encrypted: bool,
    /// Above this total size of large requests and responses in memory, large requests and multi-item reads are
    /// refused; above twice this size, all requests. It must exceed one request, 16 MB.
    pub max_buffered_bytes: usize,
    /// The time that a client has to send one request, or to receive one response.
    pub transfer_timeout: Duration,
    /// The time after which a connection without requests is closed.
    pub idle_timeout: Duration,
    pub(crate) audit_log: Arc<AuditLog>,
    pub(crate) buffered_bytes: Arc<AtomicUsize>,
    pub(crate) read_capacity: Arc<OnceLock<Semaphore>>,
    pub(crate) sample_capacity: Arc<OnceLock<Semaphore>>,
    pub(crate) write_capacity: Arc<Semaphore>,
    pub(crate) archive_capacity: Arc<OnceLock<Semaphore>>,
}

impl ServerConfig {
    /// Returns the default settings.
    pub fn new(credentials: Option<Arc<CredentialStore>>) -> Self {
        Self {
            credentials,
            is_encrypted: false,
            max_buffered_bytes: 128 << 20,
            transfer_timeout: Duration::from_secs(20),
            idle_timeout: Duration::from_secs(300),
            audit_log: Arc::default(),
            buffered_bytes: Arc::default(),
            read_capacity: Arc::default(),
            sample_capacity: Arc::default(),
            write_capacity: Arc::new(Semaphore::new(WRITE_CAPACITY_BYTES)),
            archive_capacity: Arc::default(),
        }
    }
}

/// The API on one thread. Put it in an `Rc`, and spawn a local task with [`Server::record_polls`], and one with
/// [`Server::serve_connection`] for each accepted connection.
pub struct Server<B> {
    pub(crate) backend: B,
    pub(crate) config: ServerConfig,
    pub(crate) table_cache: RefCell<TableCache>,
    verifier: Option<RefCell<Verifier>>,
    /// For the requests to a server without credentials.
    default_permissions: Rc<Permissions>,
    /// Starts at a random value, so that ids are unique across threads and processes.
    id_counter: Cell<u128>,
    pub(crate) poll_clock: PollClock,
    is_shutting_down: Cell<bool>,
    shutdown: Notify,
    pub(crate) large_step: Mutex<()>,
    pub(crate) large_body: Mutex<()>,
}

impl<B: Backend> Server<B> {
    /// Creates the server of the calling thread.
    pub fn new(backend: B, config: ServerConfig) -> Self {
        let mut seed = [0; 16];
        getrandom::fill(&mut seed).expect("the operating system provides random bytes");
        Self {
            backend,
            verifier: config.credentials.clone().map(|store| RefCell::new(Verifier::new(store))),
            default_permissions: Rc::new(Permissions::UNRESTRICTED),
            config,
            table_cache: RefCell::default(),
            id_counter: Cell::new(u128::from_le_bytes(seed)),
            poll_clock: PollClock::new(),
            is_shutting_down: Cell::new(false),
            shutdown: Notify::new(),
            large_step: Mutex::new(()),
            large_body: Mutex::new(()),
        }
    }

    /// Returns the backend.
    pub fn get_backend(&self) -> &B {
        &self.backend
    }

    /// Returns the settings.
    pub fn get_config(&self) -> &ServerConfig {
        &self.config
    }

    /// Starts a graceful shutdown: idle connections close at once, and the others after their current response. The
    /// caller stops accepting, and waits for its [`Self::serve_connection`] futures.
    pub fn begin_shutdown(&self) {
        self.is_shutting_down.set(true);
        self.shutdown.notify_waiters();
    }

    pub(crate) fn is_shutting_down(&self) -> bool {
        self.is_shutting_down.get()
    }

    /// Returns once [`Self::begin_shutdown`] has been called.
    pub async fn wait_for_shutdown(&self) {
        if !self.is_shutting_down() {
            self.shutdown.notified().await;
        }
    }

    /// Records the polls of this thread's event loop indefinitely. They date the requests. It must be a task of its own,
    /// on a single-threaded runtime whose `max_io_events_per_tick` covers all its sockets.
    pub async fn record_polls(&self) {
        self.poll_clock.record_polls().await
    }

    /// Starts to date the input of a socket that is already registered with this thread's runtime.
    pub fn create_arrival_clock(&self, dates: ConnectionDates) -> ArrivalClock<'_> {
        ArrivalClock::new(&self.poll_clock, dates)
    }

    pub(crate) fn generate_unique_id(&self) -> u128 {
        xxhash_rust::xxh3::xxh3_128(&self.id_counter.replace(self.id_counter.get().wrapping_add(1)).to_le_bytes())
    }

    fn generate_request_id(&self) -> u64 {
        self.generate_unique_id() as u64
    }

    /// Leaves the response to `request` in `response`. Its connection closes after a failed authentication, since it would
    /// keep a place among the few that have no signature.
    pub(crate) async fn handle_request(
        &self,
        request: &Request<'_>,
        response: &mut ResponseBuffer,
        received_at: Instant,
        deadline_start: DeadlineStart,
    ) {
        if self.verifier.is_none()
            && let Err(error) = check_local_origin(request)
        {
            self.log_denial(request, &error);
            return self.write_error(&error, response);
        }
        if !request.is_operation() {
            return Box::pin(self.handle_other_request(request, response)).await;
        }
        let operation = match Operation::from_target(request.target) {
            Ok(operation) => operation,
            Err(error) => return self.write_error(&error, response),
        };
        let (request_id, receive_duration) = (self.generate_request_id(), received_at.elapsed());
        let mut table_id = None;
        let result = match (self.admit_request(operation, request).await, deadline_start) {
            (Ok(_), DeadlineStart::Expired { closes_connection }) => {
                response.closes_connection = closes_connection;
                let message = "the write was not executed, because the network may have delayed it beyond its deadline; \
                               sign it again and repeat it";
                Err(ApiError::new(ErrorKind::NotSubmitted, message))
            }
            (Ok(permissions), DeadlineStart::At(received_at)) => {
                let context = RequestContext { id: request_id, received_at, permissions, table_id: Cell::new(None) };
                let result = if request.is_gzip {
                    Box::pin(async {
                        let (body, _reservation) = self.decompress_body(request).await?;
                        let request = request.replace_body(&body);
                        execute_operation(self, operation, &request, &context, response).await
                    })
                    .await
                } else {
                    execute_operation(self, operation, request, &context, response).await
                };
                table_id = context.table_id.get();
                result
            }
            (Err(error), _) => {
                response.closes_connection = !matches!(error.kind, ErrorKind::NotSubmitted | ErrorKind::AccessDenied);
                Err(error)
            }
        };
        let result = result.map_err(|error| self.audit_error(request, error));
        let body_bytes = if result.is_ok() { response.get_body().len() } else { 0 };
        let error_name = match self.admit_encoded_response(operation, result, body_bytes) {
            Ok(()) => {
                self.write_head(200, request_id, response);
                None
            }
            Err(error) => {
                let error = if operation.is_mutation() { request.account_for_other_requests(error) } else { error };
                response.waits_for_original = error.is_ambiguous_call();
                response.free_buffers();
                self.write_error_with_id(&error, request_id, response);
                Some(error.kind.get_name())
            }
        };
        let duration = received_at.elapsed();
        self.backend.record_request(&RequestRecord {
            id: request_id,
            operation,
            table_id,
            error_name,
            received_at,
            receive_duration,
            duration,
        });
    }

    /// Decides whether a request is decoded. The memory limit is checked before the signature, which costs more.
    async fn admit_request(&self, operation: Operation, request: &Request<'_>) -> ApiResult<Rc<Permissions>> {
        // Operations on one item are refused later, so that unread large responses do not starve them.
        let limit_multiple = if operation.is_multi_item_read() { 1 } else { 2 };
        self.check_buffered_bytes(limit_multiple)?;
        let permissions = self.verify_signature(request).await?;
        permissions.require_role(operation.get_required_role(), operation.get_name()).map_err(ApiError::from_denial)?;
        Ok(permissions)
    }

    /// Logs `error` if it is a denial, and returns what the client is told.
    pub(crate) fn audit_error(&self, request: &Request<'_>, error: ApiError) -> ApiError {
        if error.kind.is_denial() {
            self.log_denial(request, &error);
        }
        request.account_for_authenticated_try(error)
    }

    fn log_denial(&self, request: &Request<'_>, error: &ApiError) {
        self.config.audit_log.log_denial(get_claimed_key_id(request), &request.describe_operation(), &error.message);
    }

    /// Decides about a request whose client has stopped sending. That client may have timed out and concluded that nothing
    /// was applied, so only a read is served, and only while it delays nobody.
    pub(crate) fn admit_half_closed(&self, request: &Request<'_>) -> ApiResult {
        let is_read = if request.is_operation() {
            !Operation::from_target(request.target).is_ok_and(Operation::is_mutation)
        } else {
            matches!(request.method, "GET" | "HEAD")
        };
        if is_read && !self.backend.is_overloaded() {
            return Ok(());
        }
        let message = "the request was not executed, because the client has closed its sending half of the connection";
        let error = ApiError::new(ErrorKind::NotSubmitted, message);
        Err(if is_read { error } else { request.account_for_other_requests(error) })
    }

    /// Refuses a request if the buffered requests and responses exceed `limit_multiple` times their limit.
    pub(crate) fn check_buffered_bytes(&self, limit_multiple: usize) -> ApiResult {
        let limit_bytes = self.config.max_buffered_bytes.saturating_mul(limit_multiple);
        let buffered_bytes = self.config.buffered_bytes.load(Ordering::Relaxed);
        if buffered_bytes > limit_bytes {
            let message =
                format!("the node is overloaded: buffered_bytes={buffered_bytes} exceed limit_bytes={limit_bytes}");
            return Err(ApiError::new(ErrorKind::NotSubmitted, message));
        }
        Ok(())
    }

    /// Returns whether `input` starts with the whole head of a request that has a known key id and a recent date.
    pub fn has_known_key(&self, input: Vec<u8>) -> bool {
        let input = InputBuffer::Owned(input);
        let request = Request::parse(&input, None).ok().flatten();
        self.verifier.is_some() && request.is_some_and(|request| self.check_request_head(&request).is_ok())
    }

    /// Returns whether `input` starts with a whole request, which can be answered without further input.
    pub fn has_complete_request(&self, input: Vec<u8>) -> bool {
        let input = InputBuffer::Owned(input);
        let request = Request::parse(&input, None).ok().flatten();
        request.is_some_and(|request| !request.has_pending_chunks && request.size_bytes <= input.len())
    }

    /// Checks all that can be checked without the body, which decides whether a large one is buffered.
    pub(crate) fn check_request_head(&self, request: &Request<'_>) -> ApiResult {
        match &self.verifier {
            Some(verifier) => verifier.borrow().check_head(request, SystemTime::now()),
            None => check_local_origin(request),
        }
    }

    async fn verify_signature(&self, request: &Request<'_>) -> ApiResult<Rc<Permissions>> {
        let permissions = if let Some(verifier) = &self.verifier {
            let now = SystemTime::now();
            let permissions = verifier.borrow_mut().verify_with_cached_key(request, now);
            if let Some(permissions) = permissions {
                permissions
            } else {
                let authorization = Authorization::from_request(request, now)?;
                let body_digest = self.process_body(request, compute_digest).await;
                verifier.borrow_mut().verify_request(request, authorization, body_digest)?
            }
        } else {
            self.default_permissions.clone()
        };
        self.backend.record_authentication();
        Ok(permissions)
    }

    async fn handle_other_request(&self, request: &Request<'_>, response: &mut ResponseBuffer) {
        let (path, query) = request.path_and_query.split_once('?').unwrap_or((request.path_and_query, ""));
        let method = if request.method == "HEAD" { "GET" } else { request.method };
        let authentication = self.verify_signature(request).await;
        let id = self.generate_request_id();
        let reply = self.backend.serve_other(OtherRequest {
            method,
            path,
            query,
            body: request.body,
            authentication: authentication.as_deref().map_err(|error| error.message.as_str()),
            claimed_key_id: get_claimed_key_id(request),
            id,
            audit_log: &self.config.audit_log,
        });
        let reply = reply.await;
        response.start_body().extend_from_slice(&reply.body);
        response.start_head(reply.status, reply.content_type);
        response.add_header("x-amzn-requestid", itoa::Buffer::new().format(id));
        response.add_header("x-content-type-options", "nosniff");
        reply.headers.iter().for_each(|(name, value)| response.add_header(name, value));
    }

    pub(crate) fn write_error(&self, error: &ApiError, response: &mut ResponseBuffer) {
        self.write_error_with_id(error, self.generate_request_id(), response);
    }

    fn write_error_with_id(&self, error: &ApiError, request_id: u64, response: &mut ResponseBuffer) {
        error.write_json(response.start_body());
        self.write_head(error.kind.get_status(), request_id, response);
        if error.kind == ErrorKind::InvalidSignature {
            // SDKs correct their clock skew from this header.
            response.add_header("date", &httpdate::fmt_http_date(SystemTime::now()));
        }
    }

    fn write_head(&self, status: u16, request_id: u64, response: &mut ResponseBuffer) {
        response.start_head(status, JSON_CONTENT_TYPE);
        response.add_header("x-amzn-requestid", itoa::Buffer::new().format(request_id));
        response.add_header("x-amz-crc32", itoa::Buffer::new().format(crc32fast::hash(response.get_body())));
    }
}
