//! Decides who may use the API port.
//!
//! With credentials, a request needs a recent signature that covers its host, operation and body. Without them the
//! server listens on loopback only, and the remaining threat is a web page in a browser on the same machine.

use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::Request;
use crate::sigv4::{self, ALGORITHM, HexDigest, SCOPE_SUFFIX, SignedRequest, SigningKey};
use crate::{CredentialStore, Permissions, ServerConfig};
use coppicedb_protocol::{ReplayWindow, RequestDate};
use rustc_hash::FxHashMap;
use std::{net::IpAddr, rc::Rc, sync::Arc, time::SystemTime};

const MAX_CLOCK_SKEW_SECONDS: u64 = 15 * 60;
const MAX_CACHED_KEY_COUNT: usize = 1_024;
const MAX_CACHED_PREFIX_BYTES: usize = 1 << 10;
/// A body up to this size is hashed twice if its signature is wrong.
const MAX_REHASHED_BYTES: usize = 64 << 10;

/// Refuses a request that a web page of another origin made, also through DNS rebinding: such a request has a foreign
/// `Origin`, or a `Host` that is not a loopback name.
pub(crate) fn check_local_origin(request: &Request<'_>) -> ApiResult {
    let deny = |header: &str, value: &[u8], expected: &str| {
        let value = String::from_utf8_lossy(value);
        let message = format!("{header}={value:?} is refused: a server without credentials accepts only {expected}");
        Err(ApiError::new(ErrorKind::AccessDenied, message))
    };
    if !str::from_utf8(request.host).is_ok_and(is_loopback_host) {
        return deny("Host", request.host, "localhost or a loopback address");
    }
    let Some(origin) = request.origin else { return Ok(()) };
    let origin_host = origin.strip_prefix(b"http://").or_else(|| origin.strip_prefix(b"https://"));
    if origin_host == Some(request.host) { Ok(()) } else { deny("Origin", origin, "its own origin") }
}

fn is_loopback_host(host: &str) -> bool {
    let name = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => host.split(':').next(),
    };
    name.is_some_and(|name| {
        name.eq_ignore_ascii_case("localhost") || name.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}

/// The fields of an `Authorization` header.
pub(crate) struct Authorization<'a> {
    /// `<key id>/<date>/<region>/dynamodb/aws4_request`.
    credential: &'a str,
    signed_headers: &'a str,
    signature: &'a [u8; 64],
}

impl<'a> Authorization<'a> {
    /// Returns the header's fields if they are well-formed and recent.
    pub fn from_request(request: &Request<'a>, now: SystemTime) -> ApiResult<Self> {
        let header = request.authorization.ok_or_else(|| {
            ApiError::new(ErrorKind::MissingAuthenticationToken, "the request has no Authorization header")
        })?;
        let authorization = Self::parse(header).ok_or_else(|| {
            let message =
                format!("Authorization must be `{ALGORITHM} Credential=..., SignedHeaders=..., Signature=...`");
            ApiError::new(ErrorKind::IncompleteSignature, message)
        })?;
        let signed_headers = authorization.signed_headers;
        if !authorization.is_coverage_valid(!request.target.is_empty()) {
            let message = format!("SignedHeaders={signed_headers:?} must be sorted and include host and x-amz-target");
            return Err(ApiError::new(ErrorKind::IncompleteSignature, message));
        }
        check_timestamp(request, now)?;
        let (_, scope) = authorization.split_credential();
        if !scope.as_bytes().starts_with(&request.timestamp[..8]) || !scope.ends_with(SCOPE_SUFFIX) {
            let message = format!("credential scope={scope:?} must be <date of X-Amz-Date>/<region>{SCOPE_SUFFIX}");
            return Err(ApiError::new(ErrorKind::InvalidSignature, message));
        }
        Ok(authorization)
    }

    /// Returns the key id and the scope.
    fn split_credential(&self) -> (&'a str, &'a str) {
        self.credential.split_once('/').unwrap_or((self.credential, ""))
    }

    fn parse(header: &'a [u8]) -> Option<Self> {
        let mut fields = str::from_utf8(header).ok()?.strip_prefix(ALGORITHM)?.split(',');
        let mut parse_field = |prefix| fields.next()?.trim_ascii().strip_prefix(prefix);
        Some(Self {
            credential: parse_field("Credential=")?,
            signed_headers: parse_field("SignedHeaders=")?,
            signature: parse_field("Signature=")?.as_bytes().try_into().ok()?,
        })
    }

    /// Requires the headers that select the server and the operation. Strict order excludes repeated names, which
    /// would make the canonical request much larger than the request.
    fn is_coverage_valid(&self, has_target: bool) -> bool {
        let mut previous_name = &b""[..];
        let mut covers_host = false;
        let mut covers_target = !has_target;
        for name in self.signed_headers.as_bytes().split(|&byte| byte == b';') {
            if std::mem::replace(&mut previous_name, name) >= name {
                return false;
            }
            covers_host |= name == b"host";
            covers_target |= name == b"x-amz-target";
        }
        covers_host && covers_target
    }
}

/// Returns the region that a request was signed for.
pub(crate) fn get_signing_region<'a>(request: &Request<'a>) -> Option<&'a str> {
    Authorization::parse(request.authorization?)?.credential.split('/').nth(2)
}

/// Returns the key id that a request names, which is unverified, or an empty string.
pub(crate) fn get_claimed_key_id<'a>(request: &Request<'a>) -> &'a str {
    request.authorization.and_then(Authorization::parse).map_or("", |authorization| authorization.split_credential().0)
}

/// Returns whether the `Authorization` header with the value `authorization` covers the header `name`.
pub(crate) fn is_header_signed(authorization: Option<&[u8]>, name: &[u8]) -> bool {
    authorization.and_then(Authorization::parse).is_some_and(|authorization| {
        let mut signed_names = authorization.signed_headers.as_bytes().split(|&byte| byte == b';');
        signed_names.any(|signed_name| signed_name.eq_ignore_ascii_case(name))
    })
}

/// Returns the window of a verified `request`, or `None` without credentials. A date in the past does not shorten it,
/// since this node's clock can be the wrong one.
pub(crate) fn compute_replay_window(
    config: &ServerConfig,
    request: &Request<'_>,
    now: SystemTime,
) -> Option<ReplayWindow> {
    config.credentials.as_ref()?;
    let date: RequestDate = request.unix_seconds?.try_into().ok()?;
    let lead_seconds = u64::from(date).saturating_sub(sigv4::get_unix_seconds(now)).min(MAX_CLOCK_SKEW_SECONDS);
    let duration_seconds = if config.is_encrypted { 0 } else { (MAX_CLOCK_SKEW_SECONDS + lead_seconds) as u16 };
    let can_be_new_call = !request.has_unique_id() && !request.is_declared_retry();
    Some(ReplayWindow { date, duration_seconds, can_be_new_call })
}

/// What all `Authorization` headers have in common that differ only in their signature.
struct CachedKey {
    signing_key: SigningKey,
    permissions: Rc<Permissions>,
    signed_headers: Box<[u8]>,
    /// The first part of the scope.
    date: [u8; 8],
    covers_target: bool,
}

/// Verifies signatures on one thread.
pub(crate) struct Verifier {
    store: Arc<CredentialStore>,
    store_version: u64,
    /// By the text of an `Authorization` header before its signature. Only a valid signature adds an entry.
    cached_keys: FxHashMap<Box<[u8]>, CachedKey>,
    buffer: Vec<u8>,
}

impl Verifier {
    pub fn new(store: Arc<CredentialStore>) -> Self {
        Self { store, store_version: 0, cached_keys: FxHashMap::default(), buffer: Vec::new() }
    }

    /// Checks the date and the key id. The signature itself covers the body.
    pub fn check_head(&self, request: &Request<'_>, now: SystemTime) -> ApiResult {
        let (key_id, _) = Authorization::from_request(request, now)?.split_credential();
        self.store.get_credentials().find_key(key_id).map(drop).ok_or_else(|| create_unknown_key_error(key_id))
    }

    /// Accepts a small `request` without parsing its `Authorization`, if that differs from a verified one only in its
    /// signature. After `None`, [`Self::verify_request`] decides, and finds the cause of a failure.
    pub fn verify_with_cached_key(&mut self, request: &Request<'_>, now: SystemTime) -> Option<Rc<Permissions>> {
        let (prefix, signature) = request.authorization?.split_last_chunk()?;
        let key = self.cached_keys.get(prefix)?;
        let is_valid = self.store_version == self.store.get_version()
            && request.body.len() <= MAX_REHASHED_BYTES
            && (key.covers_target || request.target.is_empty())
            && request.timestamp.starts_with(&key.date)
            && check_timestamp(request, now).is_ok()
            && key.is_signature_valid(request, sigv4::compute_digest(request.body), signature, &mut self.buffer);
        is_valid.then(|| key.permissions.clone())
    }

    /// `authorization` must be the result of [`Authorization::from_request`].
    pub fn verify_request(
        &mut self,
        request: &Request<'_>,
        authorization: Authorization<'_>,
        body_digest: HexDigest,
    ) -> ApiResult<Rc<Permissions>> {
        let (key_id, scope) = authorization.split_credential();
        let store_version = self.store.get_version();
        if self.store_version != store_version || self.cached_keys.len() >= MAX_CACHED_KEY_COUNT {
            self.store_version = store_version;
            self.cached_keys.clear();
        }
        let credentials = self.store.get_credentials();
        let (access_key, permissions) = credentials.find_key(key_id).ok_or_else(|| create_unknown_key_error(key_id))?;
        let permissions = Rc::new(permissions.clone());
        let key = CachedKey {
            signing_key: SigningKey::derive(&access_key.secret, scope),
            permissions: permissions.clone(),
            signed_headers: authorization.signed_headers.as_bytes().into(),
            date: *request.timestamp.first_chunk().expect("the timestamp was checked"),
            covers_target: authorization.is_coverage_valid(true),
        };
        if !key.is_signature_valid(request, body_digest, authorization.signature, &mut self.buffer) {
            let message = format!(
                "the signature does not match; check the secret of access key id={key_id:?}, and that no proxy has \
                 changed the Host header, which arrived as {:?}",
                String::from_utf8_lossy(request.host)
            );
            return Err(ApiError::new(ErrorKind::InvalidSignature, message));
        }
        if let Some((prefix, signature)) = request.authorization.and_then(<[u8]>::split_last_chunk)
            && std::ptr::eq(signature, authorization.signature)
            && prefix.len() <= MAX_CACHED_PREFIX_BYTES
        {
            self.cached_keys.insert(prefix.into(), key);
        }
        Ok(permissions)
    }
}

impl CachedKey {
    /// `buffer` is overwritten.
    fn is_signature_valid(
        &self,
        request: &Request<'_>,
        body_digest: HexDigest,
        signature: &HexDigest,
        buffer: &mut Vec<u8>,
    ) -> bool {
        let signed_request = SignedRequest {
            method: request.method,
            path_and_query: request.path_and_query,
            headers: request.iterate_headers(),
            signed_headers: &self.signed_headers,
            timestamp: request.timestamp,
            body_digest,
        };
        constant_time_eq::constant_time_eq_64(&self.signing_key.compute_signature(&signed_request, buffer), signature)
    }
}

fn create_unknown_key_error(key_id: &str) -> ApiError {
    ApiError::new(ErrorKind::UnrecognizedClient, format!("access key id={key_id:?} is not known to the server"))
}

fn check_timestamp(request: &Request<'_>, now: SystemTime) -> ApiResult {
    let describe_header = || format!("X-Amz-Date={:?}", String::from_utf8_lossy(request.timestamp));
    let unix_seconds = request.unix_seconds.ok_or_else(|| {
        ApiError::new(ErrorKind::IncompleteSignature, format!("{} must be yyyymmddThhmmssZ", describe_header()))
    })?;
    if unix_seconds.abs_diff(sigv4::get_unix_seconds(now) as i64) > MAX_CLOCK_SKEW_SECONDS {
        let header = describe_header();
        let server_time = sigv4::format_timestamp(now);
        let message = format!("Signature expired: {header} is more than 15 minutes from server time={server_time}");
        return Err(ApiError::new(ErrorKind::InvalidSignature, message));
    }
    Ok(())
}
