//! Decides who may use the API port.
//!
//! With credentials, a request needs a recent signature that covers its host, operation and body. Without them the
//! server listens on loopback only, and the remaining threat is a web page in a browser on the same machine.

use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::Request;
use crate::sigv4::{self, ALGORITHM, HexDigest, SCOPE_SUFFIX, SignedRequest, SigningKey};
use crate::{CredentialStore, Permissions, ServerConfig};
use coppicedb_protocol::{ReplayWindow, RequestDate};
use httparse::Header;
use rustc_hash::FxHashMap;
use std::{net::IpAddr, rc::Rc, sync::Arc, time::SystemTime};

const MAX_CLOCK_SKEW_SECONDS: u64 = 15 * 60;
const MAX_CACHED_KEY_COUNT: usize = 1_024;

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
        check_timestamp(request.timestamp, now)?;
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

/// Returns whether the last `Authorization` of `headers`, which is the one that is verified, covers the header `name`.
pub(crate) fn is_header_signed(headers: &[Header<'_>], name: &str) -> bool {
    let header = headers.iter().rfind(|header| header.name.eq_ignore_ascii_case("authorization"));
    header.and_then(|header| Authorization::parse(header.value)).is_some_and(|authorization| {
        authorization.signed_headers.split(';').any(|signed_name| signed_name.eq_ignore_ascii_case(name))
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
    let date: RequestDate = sigv4::parse_timestamp(request.timestamp)?.try_into().ok()?;
    let lead_seconds = u64::from(date).saturating_sub(sigv4::get_unix_seconds(now)).min(MAX_CLOCK_SKEW_SECONDS);
    let duration_seconds = if config.is_encrypted { 0 } else { (MAX_CLOCK_SKEW_SECONDS + lead_seconds) as u16 };
    let can_be_new_call = !request.has_unique_id() && !request.is_declared_retry();
    Some(ReplayWindow { date, duration_seconds, can_be_new_call })
}

/// Verifies signatures on one thread.
pub(crate) struct Verifier {
    store: Arc<CredentialStore>,
    store_version: u64,
    /// By `Credential` field. Only a valid signature adds an entry.
    signing_keys: FxHashMap<Box<str>, (SigningKey, Rc<Permissions>)>,
    buffer: Vec<u8>,
}

impl Verifier {
    pub fn new(store: Arc<CredentialStore>) -> Self {
        Self { store, store_version: 0, signing_keys: FxHashMap::default(), buffer: Vec::new() }
    }

    /// Checks the date and the key id. The signature itself covers the body.
    pub fn check_head(&self, request: &Request<'_>, now: SystemTime) -> ApiResult {
        let (key_id, _) = Authorization::from_request(request, now)?.split_credential();
        self.store.get_credentials().find_key(key_id).map(drop).ok_or_else(|| create_unknown_key_error(key_id))
    }

    pub fn verify_request(
        &mut self,
        request: &Request<'_>,
        authorization: Authorization<'_>,
        body_digest: HexDigest,
    ) -> ApiResult<Rc<Permissions>> {
        let Authorization { credential, signed_headers, signature } = authorization;
        let (key_id, scope) = authorization.split_credential();
        let store_version = self.store.get_version();
        if self.store_version != store_version || self.signing_keys.len() >= MAX_CACHED_KEY_COUNT {
            self.store_version = store_version;
            self.signing_keys.clear();
        }
        let signed_request = SignedRequest {
            method: request.method,
            path_and_query: request.path_and_query,
            headers: request.headers.iter().map(|header| (header.name, header.value)),
            signed_headers: signed_headers.as_bytes(),
            timestamp: request.timestamp,
            body_digest,
        };
        let mut check_signature = |key: &SigningKey| {
            let expected_signature = key.compute_signature(&signed_request, &mut self.buffer);
            if constant_time_eq::constant_time_eq_64(&expected_signature, signature) {
                return Ok(());
            }
            let message = format!(
                "the signature does not match; check the secret of access key id={key_id:?}, and that no proxy has \
                 changed the Host header, which arrived as {:?}",
                String::from_utf8_lossy(request.host)
            );
            Err(ApiError::new(ErrorKind::InvalidSignature, message))
        };
        if let Some((signing_key, permissions)) = self.signing_keys.get(credential) {
            return check_signature(signing_key).map(|()| permissions.clone());
        }
        let credentials = self.store.get_credentials();
        let (access_key, permissions) = credentials.find_key(key_id).ok_or_else(|| create_unknown_key_error(key_id))?;
        let signing_key = SigningKey::derive(&access_key.secret, scope);
        check_signature(&signing_key)?;
        let permissions = Rc::new(permissions.clone());
        self.signing_keys.insert(credential.into(), (signing_key, permissions.clone()));
        Ok(permissions)
    }
}

fn create_unknown_key_error(key_id: &str) -> ApiError {
    ApiError::new(ErrorKind::UnrecognizedClient, format!("access key id={key_id:?} is not known to the server"))
}

fn check_timestamp(timestamp: &[u8], now: SystemTime) -> ApiResult {
    let describe_header = || format!("X-Amz-Date={:?}", String::from_utf8_lossy(timestamp));
    let unix_seconds = sigv4::parse_timestamp(timestamp).ok_or_else(|| {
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
