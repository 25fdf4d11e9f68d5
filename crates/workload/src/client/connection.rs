//! HTTP/1.1 keep-alive connections to one endpoint.
//!
//! Invariant: a connection carries one request at a time, and returns to the pool only after a complete response.

use std::cell::{Cell, RefCell};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Instant;

use anyhow::{Context as _, Result, ensure};
use tokio_rustls::TlsConnector;

use super::buffer::PooledBuffer;
use super::stream::{Stream, TlsTarget};

const INITIAL_READ_BYTES: usize = 16 << 10;
/// Twice DynamoDB's largest response.
const MAX_RESPONSE_BYTES: usize = 32 << 20;
const PROBE_TIMEOUT: std::time::Duration = std::time::Duration::from_secs(1);
/// The content type and the major version of a TLS alert (RFC 8446, section 5.1).
const TLS_ALERT_PREFIX: [u8; 2] = [21, 3];

/// The server answers, but it and the client disagree about TLS.
#[derive(Debug, thiserror::Error)]
pub(super) enum TlsError {
    #[error("the TLS handshake failed: {0}; check the endpoint's scheme and host, and --ca-file")]
    Handshake(io::Error),
    #[error("the server uses TLS, but the endpoint's scheme is http://; use https://, and --ca-file if needed")]
    PlainRequest,
}

pub(crate) struct Endpoint {
    /// The value of the `host` header.
    pub authority: String,
    addresses: Vec<SocketAddr>,
    tls_target: Option<TlsTarget>,
}

impl Endpoint {
    pub fn resolve_url(url: &str, connector: &TlsConnector) -> Result<Self> {
        let uri: http::Uri =
            url.trim().parse().with_context(|| format!("--endpoints contains the invalid URL {url:?}"))?;
        let is_tls = uri.scheme_str() == Some("https");
        let authority = uri.authority().filter(|_| (is_tls || uri.scheme_str() == Some("http")) && uri.path() == "/");
        let authority = authority
            .with_context(|| format!("--endpoints contains {url:?}; expected http://HOST:PORT or https://HOST:PORT"))?;
        let address = format!("{}:{}", authority.host(), authority.port_u16().unwrap_or(if is_tls { 443 } else { 80 }));
        let addresses = address.to_socket_addrs().with_context(|| format!("cannot resolve the endpoint {url:?}"))?;
        let server_name = is_tls.then(|| authority.host().trim_matches(['[', ']']).to_owned().try_into()).transpose();
        let server_name = server_name.with_context(|| format!("no certificate can have the host of {url:?}"))?;
        let tls_target = server_name.map(|server_name| TlsTarget { connector: connector.clone(), server_name });
        Ok(Self { authority: authority.to_string(), addresses: addresses.collect(), tls_target })
    }

    pub fn refuses_connections(&self) -> bool {
        self.addresses.iter().all(|address| {
            let result = std::net::TcpStream::connect_timeout(address, PROBE_TIMEOUT);
            result.is_err_and(|error| error.kind() == std::io::ErrorKind::ConnectionRefused)
        })
    }
}

/// One thread's connections to one endpoint.
#[derive(Default)]
pub(super) struct ConnectionPool {
    pub idle_streams: RefCell<Vec<Stream>>,
    pub in_flight_count: Cell<u32>,
    /// Set after a connection error: other endpoints are preferred until then.
    pub avoid_until: Cell<Option<Instant>>,
}

impl ConnectionPool {
    /// Returns the most recently used connection, or a new one.
    pub async fn take_stream(&self, endpoint: &Endpoint) -> Result<Stream> {
        if let Some(stream) = self.pop_open_stream() {
            return Ok(stream);
        }
        Stream::open_connection(&endpoint.addresses, endpoint.tls_target.as_ref()).await.map_err(|error| {
            if error.kind() == io::ErrorKind::InvalidData { TlsError::Handshake(error).into() } else { error.into() }
        })
    }

    /// Skips connections that the server closed while they were idle.
    fn pop_open_stream(&self) -> Option<Stream> {
        let mut streams = self.idle_streams.borrow_mut();
        std::iter::from_fn(|| streams.pop()).find_map(|mut stream| stream.is_open().then_some(stream))
    }
}

pub(super) struct ResponseHead {
    pub status: u16,
    pub body_offset: usize,
    pub is_keep_alive: bool,
    total_length: usize,
}

/// Sends `request` and reads the whole response into `response`. No buffer is held while the server works.
pub(super) async fn exchange_messages(
    stream: &mut Stream,
    request: PooledBuffer,
    response: &mut PooledBuffer,
) -> Result<ResponseHead> {
    stream.send_bytes(&request).await?;
    drop(request);
    stream.wait_until_readable().await?;
    *response = PooledBuffer::take_from_pool();
    let response: &mut Vec<u8> = response;
    response.reserve(INITIAL_READ_BYTES);
    let head = loop {
        ensure!(stream.receive_bytes(response).await? > 0, "the connection closed before the response");
        if let Some(head) = parse_response_head(response)? {
            break head;
        }
    };
    // One spare byte makes the last read a short one, which tells the runtime that the socket is drained.
    response.reserve((head.total_length + 1).saturating_sub(response.len()));
    while response.len() < head.total_length {
        ensure!(stream.receive_bytes(response).await? > 0, "the connection closed inside the response");
    }
    Ok(head)
}

fn parse_response_head(bytes: &[u8]) -> Result<Option<ResponseHead>> {
    ensure!(!bytes.starts_with(&TLS_ALERT_PREFIX), TlsError::PlainRequest);
    let mut headers = [httparse::EMPTY_HEADER; 24];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(body_offset) = response.parse(bytes)? else {
        ensure!(bytes.len() < INITIAL_READ_BYTES, "the response head exceeds limit_bytes={INITIAL_READ_BYTES}");
        return Ok(None);
    };
    let find_header = |name| response.headers.iter().find(|header| header.name.eq_ignore_ascii_case(name));
    let length_header = find_header("content-length").context("the response has no content-length header")?;
    let body_length: usize = str::from_utf8(length_header.value)?.parse()?;
    ensure!(body_length <= MAX_RESPONSE_BYTES, "content-length={body_length} exceeds limit_bytes={MAX_RESPONSE_BYTES}");
    Ok(Some(ResponseHead {
        status: response.code.unwrap_or_default(),
        body_offset,
        is_keep_alive: !find_header("connection").is_some_and(|header| header.value.eq_ignore_ascii_case(b"close")),
        total_length: body_offset + body_length,
    }))
}
