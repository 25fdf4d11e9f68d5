//! HTTP/1.1 messages. A request borrows the connection's input buffer, and a response is one contiguous buffer.
//!
//! Either `Content-Length` or `Transfer-Encoding: chunked` frames a request. Any ambiguity is an error, so a proxy in
//! front of the server cannot disagree about where a request ends.

use crate::Operation;
use crate::authentication::is_header_signed;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::input::InputBuffer;
use crate::sdk::{Numbering, SdkProfile};
use coppicedb_protocol::{FENCING_TRY_NUMBER, RequestDate, TryNumber, UNKNOWN_TRY_NUMBER};
use httparse::{Header, Status};
use smallvec::SmallVec;
use std::{mem::MaybeUninit, ops::Range, time::Duration};
use tokio::sync::SetOnce;

pub(crate) const MAX_HEAD_BYTES: usize = 16 << 10;
pub(crate) const MAX_BODY_BYTES: usize = 16 << 20;
pub(crate) const MAX_HEADER_COUNT: usize = 64;
pub(crate) const JSON_CONTENT_TYPE: &str = "application/x-amz-json-1.0";
/// Space before a response body, into which the head is written once the length of the body is known.
const RESERVED_HEAD_BYTES: usize = 256;
/// Responses up to this size allocate from one size class, whose latest block is still in the processor's cache.
const INITIAL_RESPONSE_BYTES: usize = 8 << 10;

/// The ranges of a header's name and value in the input. It has a quarter of the size of a [`Header`].
#[derive(Clone)]
struct HeaderRanges([Range<u16>; 2]);

impl HeaderRanges {
    /// `header` must borrow from the first [`MAX_HEAD_BYTES`] of `input`.
    fn new(header: &Header<'_>, input: &[u8]) -> Self {
        let find_range = |part: &[u8]| {
            let start = if part.is_empty() { 0 } else { part.as_ptr().addr() - input.as_ptr().addr() };
            start as u16..(start + part.len()) as u16
        };
        Self([find_range(header.name.as_bytes()), find_range(header.value)])
    }
}

/// A request. An absent header is empty or `None`.
#[derive(Clone)]
pub(crate) struct Request<'a> {
    pub method: &'a str,
    pub path_and_query: &'a str,
    head: &'a [u8],
    header_ranges: SmallVec<[HeaderRanges; 14]>,
    pub host: &'a [u8],
    pub origin: Option<&'a [u8]>,
    pub authorization: Option<&'a [u8]>,
    /// `X-Amz-Target`.
    pub target: &'a [u8],
    /// `X-Amz-Date`.
    pub timestamp: &'a [u8],
    /// `timestamp`, if it is well-formed.
    pub unix_seconds: Option<i64>,
    /// `amz-sdk-invocation-id`, or the `aws-sdk-invocation-id` of the SDKs for PHP and Android.
    pub invocation_id: &'a [u8],
    /// See [`parse_attempt_number`].
    attempt_number: Option<usize>,
    sdk_profile: SdkProfile,
    pub expects_continue: bool,
    pub is_keep_alive: bool,
    /// It has `Via`, `Forwarded` or `X-Forwarded-For`.
    pub is_proxied: bool,
    /// The body is chunked and has not been decoded, so `size_bytes` covers only the head.
    pub has_pending_chunks: bool,
    /// `Content-Encoding: gzip`. The signature covers the compressed body.
    pub is_gzip: bool,
    /// The length of the head plus the declared length of the body.
    pub size_bytes: usize,
    /// Empty until the input holds `size_bytes`.
    pub body: &'a [u8],
    /// The buffer that the request starts, which another thread can share.
    pub input: &'a InputBuffer,
    /// See [`coppicedb_protocol::WriteTransaction::upload_duration`].
    pub upload_duration: Duration,
    /// Is set when the client closes its connection.
    pub disconnection: Option<&'a SetOnce<()>>,
}

impl<'a> Request<'a> {
    /// Parses the request at the start of `input`. Returns `None` while its head is incomplete.
    /// `decoded_body_bytes` is the length of a chunked body that has been decoded in place.
    pub fn parse(input: &'a InputBuffer, decoded_body_bytes: Option<usize>) -> ApiResult<Option<Self>> {
        let reject = |status, message: String| Err(ApiError::new(ErrorKind::Http(status), message));
        let mut headers = [const { MaybeUninit::uninit() }; MAX_HEADER_COUNT];
        let mut head = httparse::Request::new(&mut []);
        let head_bytes = match head.parse_with_uninit_headers(&input[..input.len().min(MAX_HEAD_BYTES)], &mut headers) {
            Ok(Status::Complete(head_bytes)) => head_bytes,
            Ok(Status::Partial) if input.len() < MAX_HEAD_BYTES => return Ok(None),
            Ok(Status::Partial) | Err(httparse::Error::TooManyHeaders) => {
                return reject(431, format!("headers exceed limit_bytes={MAX_HEAD_BYTES} or count={MAX_HEADER_COUNT}"));
            }
            Err(error) => return reject(400, format!("the request is not valid HTTP/1.1: {error}")),
        };
        let mut request = Self {
            method: head.method.unwrap_or_default(),
            path_and_query: head.path.unwrap_or_default(),
            is_keep_alive: head.version == Some(1),
            head: &input[..head_bytes],
            header_ranges: SmallVec::new(),
            input,
            host: b"",
            origin: None,
            authorization: None,
            target: b"",
            timestamp: b"",
            unix_seconds: None,
            invocation_id: b"",
            attempt_number: None,
            sdk_profile: SdkProfile::WITHOUT_IDS,
            expects_continue: false,
            is_proxied: false,
            has_pending_chunks: false,
            is_gzip: false,
            size_bytes: 0,
            body: b"",
            upload_duration: Duration::ZERO,
            disconnection: None,
        };
        let mut content_length = None;
        let mut is_chunked = false;
        let [mut user_agent, mut retry_state, mut legacy_retry_state] = [&b""[..]; 3];
        for header @ &Header { name, value } in &*head.headers {
            request.header_ranges.push(HeaderRanges::new(header, request.head));
            let is_named = |expected: &str| name.eq_ignore_ascii_case(expected);
            match name.len() {
                3 | 9 | 15 if ["via", "forwarded", "x-forwarded-for"].into_iter().any(is_named) => {
                    request.is_proxied = true
                }
                4 if is_named("host") && request.host.is_empty() => request.host = value,
                4 if is_named("host") => return reject(400, "a request must have a single Host header".into()),
                6 if is_named("origin") => request.origin = Some(value),
                6 if is_named("expect") => {
                    request.expects_continue = head.version == Some(1) && value.eq_ignore_ascii_case(b"100-continue");
                }
                10 if is_named("x-amz-date") => request.timestamp = value,
                10 if is_named("user-agent") => user_agent = value,
                10 if is_named("connection") => {
                    let mut options = value.split(|&byte| byte == b',');
                    request.is_keep_alive &= !options.any(|option| option.trim_ascii().eq_ignore_ascii_case(b"close"));
                }
                12 if is_named("x-amz-target") => request.target = value,
                13 if is_named("authorization") => request.authorization = Some(value),
                13 if is_named("aws-sdk-retry") || is_named("amz-sdk-retry") => legacy_retry_state = value,
                14 if is_named("content-length") => match (content_length, parse_decimal(value)) {
                    (None, Some(length)) => content_length = Some(length),
                    _ => {
                        let value = String::from_utf8_lossy(value);
                        return reject(400, format!("Content-Length={value:?} must be a single decimal number"));
                    }
                },
                15 if is_named("amz-sdk-request") => retry_state = value,
                16 if is_named("content-encoding") => request.is_gzip = value.eq_ignore_ascii_case(b"gzip"),
                17 if is_named("transfer-encoding") => {
                    if is_chunked || head.version != Some(1) || !value.eq_ignore_ascii_case(b"chunked") {
                        let value = String::from_utf8_lossy(value);
                        return reject(
                            400,
                            format!("Transfer-Encoding={value:?} must be a single `chunked` in HTTP/1.1"),
                        );
                    }
                    is_chunked = true;
                }
                // A second id must be signed, or adding one would make a captured request a new call.
                21 if is_invocation_id_header(name.as_bytes())
                    && (request.invocation_id.is_empty()
                        || is_header_signed(find_authorization(head.headers), name.as_bytes())) =>
                {
                    request.invocation_id = value;
                }
                _ => {}
            }
        }
        if is_chunked && content_length.is_some() {
            return reject(400, "a request must not have both Transfer-Encoding and Content-Length".into());
        }
        if !request.path_and_query.starts_with('/') {
            request.path_and_query = remove_origin(request.path_and_query, request.host)?;
        }
        request.unix_seconds = crate::sigv4::parse_timestamp(request.timestamp);
        request.attempt_number = parse_attempt_number(retry_state, legacy_retry_state);
        if !request.invocation_id.is_empty() {
            request.sdk_profile = SdkProfile::from_user_agent(user_agent);
        }
        request.has_pending_chunks = is_chunked && decoded_body_bytes.is_none();
        let body_bytes = content_length.or(decoded_body_bytes).unwrap_or(0);
        if body_bytes > MAX_BODY_BYTES {
            return reject(413, format!("Content-Length={body_bytes} exceeds limit_bytes={MAX_BODY_BYTES}"));
        }
        request.size_bytes = head_bytes + body_bytes;
        request.body = input.get(head_bytes..request.size_bytes).unwrap_or_default();
        Ok(Some(request))
    }

    /// Returns this request with another body.
    pub fn replace_body(&self, body: &'a InputBuffer) -> Self {
        Self { body, input: body, size_bytes: body.len(), ..self.clone() }
    }

    /// Iterates over the name and the value of each header.
    pub fn iterate_headers(&self) -> impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone {
        let get_part = |range: &Range<u16>| &self.head[range.start.into()..range.end.into()];
        self.header_ranges.iter().map(move |HeaderRanges([name, value])| (get_part(name), get_part(value)))
    }

    pub fn is_disconnected(&self) -> bool {
        self.disconnection.is_some_and(SetOnce::initialized)
    }

    /// Returns once the client is known to have closed its connection.
    pub async fn wait_for_disconnection(&self) {
        match self.disconnection {
            Some(disconnection) => *disconnection.wait().await,
            None => std::future::pending().await,
        }
    }

    /// Returns whether this is a request of the DynamoDB protocol.
    pub fn is_operation(&self) -> bool {
        self.method == "POST" && self.path_and_query == "/"
    }

    /// Returns the attempt number, from 1. A request without a number and without an invocation id is a call of its own.
    /// The numbers of an SDK that resends requests start at 2.
    pub fn get_try_number(&self) -> TryNumber {
        let numbering = self.sdk_profile.numbering;
        if numbering == Numbering::Ignored {
            return UNKNOWN_TRY_NUMBER;
        }
        let offset = TryNumber::from(numbering == Numbering::Resending);
        match self.attempt_number {
            Some(attempt) => attempt.clamp(1, FENCING_TRY_NUMBER as usize - 2) as TryNumber + offset,
            None if self.invocation_id.is_empty() => 1,
            None => UNKNOWN_TRY_NUMBER,
        }
    }

    /// Returns whether the SDK can send another request with the same attempt number.
    pub fn can_be_resent(&self) -> bool {
        self.sdk_profile.numbering != Numbering::Exact
    }

    pub fn is_mutation(&self) -> bool {
        Operation::from_target(self.target).is_ok_and(Operation::is_mutation)
    }

    /// Returns whether the headers state that the SDK has made an earlier attempt.
    pub fn is_declared_retry(&self) -> bool {
        self.attempt_number > Some(1)
    }

    /// Returns the name of the DynamoDB operation, or else the path. Both are the client's text.
    pub fn describe_operation(&self) -> String {
        if !self.is_operation() {
            return self.path_and_query.split('?').next().unwrap_or_default().into();
        }
        String::from_utf8_lossy(self.target.rsplit(|&byte| byte == b'.').next().unwrap_or_default()).into()
    }

    /// Turns an authentication `error` into an unknown outcome if an earlier attempt, which could still be
    /// authenticated, can have changed something.
    pub fn account_for_authenticated_try(&self, error: ApiError) -> ApiError {
        let can_be_new =
            matches!(error.kind, ErrorKind::UnrecognizedClient | ErrorKind::InvalidSignature | ErrorKind::AccessDenied);
        if can_be_new && self.is_possible_retry() && self.is_mutation() { error.into_unknown_outcome() } else { error }
    }

    /// Returns the date of a request whose copy would be recognized by its invocation id.
    pub fn parse_date(&self) -> Option<RequestDate> {
        let unix_seconds = || self.unix_seconds?.try_into().ok();
        (!self.invocation_id.is_empty()).then(|| unix_seconds().unwrap_or(0))
    }

    /// Returns whether the signature covers the invocation id.
    pub fn has_signed_id(&self) -> bool {
        let mut ids = self.iterate_headers().filter(|(name, value)| is_invocation_id_header(name) && !value.is_empty());
        ids.any(|(name, _)| is_header_signed(self.authorization, name))
    }

    /// Returns whether no other call can have the identity of this one.
    pub fn has_unique_id(&self) -> bool {
        self.sdk_profile.has_unique_ids
    }

    /// Returns whether the call can have an earlier try, or this request can be a recognizable copy.
    pub fn can_have_other_requests(&self) -> bool {
        !self.invocation_id.is_empty() || self.is_possible_retry()
    }

    /// Returns whether a proxy may have sent this request to another node too. Only an invocation id makes the two one
    /// call.
    pub fn is_possible_copy(&self) -> bool {
        self.is_proxied && !self.invocation_id.is_empty()
    }

    /// Turns the refusal of a mutation into an unknown outcome if another request of its call can apply.
    pub fn account_for_other_requests(&self, error: ApiError) -> ApiError {
        let is_possible_copy = self.is_possible_copy();
        if is_possible_copy && error.kind == ErrorKind::Refused {
            return error.into_unknown_outcome();
        }
        error.account_for_retry(is_possible_copy || self.is_possible_retry())
    }

    /// Returns whether the SDK may have sent an earlier try of the call.
    pub fn is_possible_retry(&self) -> bool {
        self.get_try_number() != 1
    }
}

/// Returns the path and query of a `target` in absolute form, such as a client sends to a proxy.
fn remove_origin<'a>(target: &'a str, host: &[u8]) -> ApiResult<&'a str> {
    let Some((_, rest)) = target.split_once("://") else { return Ok(target) };
    let (authority, path_and_query) = rest.find('/').map_or((rest, "/"), |index| rest.split_at(index));
    if !authority.as_bytes().eq_ignore_ascii_case(host) {
        let message =
            format!("authority={authority:?} of the target differs from Host={:?}", String::from_utf8_lossy(host));
        return Err(ApiError::new(ErrorKind::Http(400), message));
    }
    Ok(path_and_query)
}

fn is_invocation_id_header(name: &[u8]) -> bool {
    name.eq_ignore_ascii_case(b"amz-sdk-invocation-id") || name.eq_ignore_ascii_case(b"aws-sdk-invocation-id")
}

/// Returns the last `Authorization` of `headers`, which is the one that is verified.
fn find_authorization<'a>(headers: &[Header<'a>]) -> Option<&'a [u8]> {
    headers.iter().rfind(|header| header.name.eq_ignore_ascii_case("authorization")).map(|header| header.value)
}

/// `retry_state` is an `amz-sdk-request` such as `attempt=2; max=4`. The SDKs without that header send `aws-sdk-retry` or
/// `amz-sdk-retry`, which is `legacy_retry_state` and has the form `RETRY_COUNT/DELAY`.
fn parse_attempt_number(retry_state: &[u8], legacy_retry_state: &[u8]) -> Option<usize> {
    let mut fields = retry_state.split(|&byte| byte == b';');
    let attempt = fields.find_map(|field| parse_decimal(field.trim_ascii().strip_prefix(b"attempt=")?));
    let retry_count = || parse_decimal(legacy_retry_state.split(|&byte| byte == b'/').next()?);
    attempt.or_else(|| Some(retry_count()?.saturating_add(1)))
}

fn parse_decimal(digits: &[u8]) -> Option<usize> {
    digits.first()?;
    digits.iter().try_fold(0_usize, |number, digit| {
        number.checked_mul(10)?.checked_add(digit.is_ascii_digit().then(|| usize::from(digit - b'0'))?)
    })
}

/// Builds a response without moving its body. It allocates only once the response is started.
#[derive(Default)]
pub(crate) struct ResponseBuffer {
    head: Vec<u8>,
    message: Vec<u8>,
    pub closes_connection: bool,
    /// The request can be a copy, and the response must not be sent while its original can apply.
    pub waits_for_original: bool,
}

impl ResponseBuffer {
    /// Discards any earlier body and returns the buffer that the body is appended to.
    pub fn start_body(&mut self) -> &mut Vec<u8> {
        self.message.clear();
        self.message.reserve(INITIAL_RESPONSE_BYTES);
        self.message.extend_from_slice(&[0; RESERVED_HEAD_BYTES]);
        &mut self.message
    }

    /// Like [`Self::start_body`], and opens a JSON object.
    pub fn start_object(&mut self) -> &mut Vec<u8> {
        self.start_body().push(b'{');
        &mut self.message
    }

    pub fn finish_object(&mut self) {
        self.message.push(b'}');
    }

    pub fn get_body(&self) -> &[u8] {
        &self.message[RESERVED_HEAD_BYTES..]
    }

    /// Starts the head, after the body is complete.
    #[inline]
    pub fn start_head(&mut self, status: u16, content_type: &str) {
        let status = http::StatusCode::from_u16(status).unwrap_or(http::StatusCode::INTERNAL_SERVER_ERROR);
        self.head.clear();
        self.head.reserve(RESERVED_HEAD_BYTES);
        if status == http::StatusCode::OK {
            self.head.extend_from_slice(b"HTTP/1.1 200 OK\r\n");
        } else {
            for part in ["HTTP/1.1 ", status.as_str(), " ", status.canonical_reason().unwrap_or_default(), "\r\n"] {
                self.head.extend_from_slice(part.as_bytes());
            }
        }
        self.add_header("content-type", content_type);
        self.add_header("content-length", itoa::Buffer::new().format(self.get_body().len()));
    }

    /// It is inlined and has no loop, so that a constant part is copied without a call.
    #[inline(always)]
    pub fn add_header(&mut self, name: &str, value: &str) {
        self.head.extend_from_slice(name.as_bytes());
        self.head.extend_from_slice(b": ");
        self.head.extend_from_slice(value.as_bytes());
        self.head.extend_from_slice(b"\r\n");
    }

    /// Returns the bytes to send.
    pub fn finish_message(&mut self, is_keep_alive: bool, has_body: bool) -> &[u8] {
        if !is_keep_alive {
            self.add_header("connection", "close");
        }
        self.head.extend_from_slice(b"\r\n");
        if !has_body {
            return &self.head;
        }
        if let Some(start) = RESERVED_HEAD_BYTES.checked_sub(self.head.len()) {
            self.message[start..RESERVED_HEAD_BYTES].copy_from_slice(&self.head);
            &self.message[start..]
        } else {
            self.head.extend_from_slice(&self.message[RESERVED_HEAD_BYTES..]);
            &self.head
        }
    }

    pub fn free_buffers(&mut self) {
        (self.head, self.message) = Default::default();
    }
}
