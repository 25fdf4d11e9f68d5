//! AWS Signature Version 4 for the `dynamodb` service: the computation that signing and verification share.

use crate::AccessKey;
use hmac::{Hmac, KeyInit, Mac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use sha2::{Digest, Sha256};
use std::time::SystemTime;
use time::{Date, Month, Time, UtcDateTime};

pub(crate) const ALGORITHM: &str = "AWS4-HMAC-SHA256";
pub(crate) const SCOPE_SUFFIX: &str = "/dynamodb/aws4_request";
const ESCAPED_PATH_BYTES: &AsciiSet =
    &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');

/// A SHA-256 digest as hexadecimal digits.
pub(crate) type HexDigest = [u8; 64];
type HmacSha256 = Hmac<Sha256>;

fn create_hmac(key: &[u8]) -> HmacSha256 {
    HmacSha256::new_from_slice(key).expect("HMAC accepts a key of any length")
}

fn encode_hex(digest: &[u8]) -> HexDigest {
    let mut digits = [0; 64];
    let _ = hex_simd::encode(digest, hex_simd::Out::from_slice(&mut digits), hex_simd::AsciiCase::Lower);
    digits
}

pub(crate) fn compute_digest(bytes: &[u8]) -> HexDigest {
    encode_hex(&Sha256::digest(bytes))
}

/// The parts of a request that a signature covers.
pub(crate) struct SignedRequest<'a, Headers> {
    pub method: &'a str,
    pub path_and_query: &'a str,
    /// All headers as name and value, in any order and letter case.
    pub headers: Headers,
    /// The lowercase names of the covered headers, sorted and separated by semicolons.
    pub signed_headers: &'a [u8],
    pub timestamp: &'a [u8],
    pub body_digest: HexDigest,
}

impl<'a, Headers: Iterator<Item = (&'a [u8], &'a [u8])> + Clone> SignedRequest<'a, Headers> {
    fn write_canonical_target(&self, output: &mut Vec<u8>) {
        let (path, query) = self.path_and_query.split_once('?').unwrap_or((self.path_and_query, ""));
        output.extend_from_slice(self.method.as_bytes());
        output.push(b'\n');
        utf8_percent_encode(path, ESCAPED_PATH_BYTES).for_each(|part| output.extend_from_slice(part.as_bytes()));
        output.push(b'\n');
        if !query.is_empty() {
            let mut pairs: Vec<_> = query.split('&').map(|pair| pair.split_once('=').unwrap_or((pair, ""))).collect();
            pairs.sort_unstable();
            let pairs: Vec<_> = pairs.iter().map(|(name, value)| format!("{name}={value}")).collect();
            output.extend_from_slice(pairs.join("&").as_bytes());
        }
        output.push(b'\n');
    }

    fn write_canonical_form(&self, output: &mut Vec<u8>) {
        if self.method == "POST" && self.path_and_query == "/" {
            output.extend_from_slice(b"POST\n/\n\n");
        } else {
            self.write_canonical_target(output);
        }
        for signed_name in self.signed_headers.split(|&byte| byte == b';') {
            output.extend_from_slice(signed_name);
            let mut separator = b':';
            for (_, value) in self.headers.clone().filter(|(name, _)| name.eq_ignore_ascii_case(signed_name)) {
                output.push(std::mem::replace(&mut separator, b','));
                write_canonical_value(value, output);
            }
            output.push(b'\n');
        }
        output.push(b'\n');
        output.extend_from_slice(self.signed_headers);
        output.push(b'\n');
        output.extend_from_slice(&self.body_digest);
    }
}

/// Appends a header value, trimmed and with each run of whitespace as one space.
fn write_canonical_value(value: &[u8], output: &mut Vec<u8>) {
    // A fold has no early exit, so it is vectorized.
    if value.iter().fold(true, |is_plain, &byte| is_plain & (byte > b' ')) {
        return output.extend_from_slice(value);
    }
    for (index, word) in value.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).enumerate() {
        if index > 0 {
            output.push(b' ');
        }
        output.extend_from_slice(word);
    }
}

/// The key of one secret for one date and region.
pub(crate) struct SigningKey {
    /// `<date>/<region>/dynamodb/aws4_request`.
    scope: String,
    /// Has absorbed the padded key, which saves two SHA-256 blocks per signature.
    keyed_hmac: HmacSha256,
}

impl SigningKey {
    pub fn derive(secret: &str, scope: &str) -> Self {
        let keyed_hmac = scope.split('/').fold(create_hmac(format!("AWS4{secret}").as_bytes()), |hmac, component| {
            create_hmac(&hmac.chain_update(component).finalize().into_bytes())
        });
        Self { scope: scope.into(), keyed_hmac }
    }

    /// Returns the signature as hexadecimal digits. `buffer` is overwritten.
    pub fn compute_signature<'a>(
        &self,
        request: &SignedRequest<'a, impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone>,
        buffer: &mut Vec<u8>,
    ) -> HexDigest {
        buffer.clear();
        request.write_canonical_form(buffer);
        let request_digest = compute_digest(buffer);
        buffer.clear();
        for line in [ALGORITHM.as_bytes(), request.timestamp, self.scope.as_bytes()] {
            buffer.extend_from_slice(line);
            buffer.push(b'\n');
        }
        buffer.extend_from_slice(&request_digest);
        encode_hex(&self.keyed_hmac.clone().chain_update(&buffer).finalize().into_bytes())
    }
}

/// Formats a time as `yyyymmddThhmmssZ`.
pub(crate) fn format_timestamp(time: SystemTime) -> String {
    let time = UtcDateTime::from(time);
    let (year, month, day) = time.to_calendar_date();
    let (hour, minute, second) = time.as_hms();
    format!("{year:04}{:02}{day:02}T{hour:02}{minute:02}{second:02}Z", u8::from(month))
}

/// Parses `yyyymmddThhmmssZ` into Unix seconds.
pub(crate) fn parse_timestamp(text: &[u8]) -> Option<i64> {
    if text.len() != 16 || text[8] != b'T' || text[15] != b'Z' {
        return None;
    }
    let parse_pair = |index: usize| {
        let tens = text[index].wrapping_sub(b'0');
        let units = text[index + 1].wrapping_sub(b'0');
        (tens < 10 && units < 10).then(|| tens * 10 + units)
    };
    let year = i32::from(parse_pair(0)?) * 100 + i32::from(parse_pair(2)?);
    let date = Date::from_calendar_date(year, Month::try_from(parse_pair(4)?).ok()?, parse_pair(6)?).ok()?;
    let time = Time::from_hms(parse_pair(9)?, parse_pair(11)?, parse_pair(13)?).ok()?;
    Some(UtcDateTime::new(date, time).unix_timestamp())
}

pub(crate) fn get_unix_seconds(time: SystemTime) -> u64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
}

/// The values of the two headers that a client adds to a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignatureHeaders<'a> {
    /// The value of `x-amz-date`.
    pub timestamp: &'a str,
    /// The value of `authorization`.
    pub authorization: &'a str,
}

/// Signs requests with one access key. It reuses its buffers and derives the signing key once per day.
pub struct Signer {
    access_key: AccessKey,
    region: String,
    signing_key: SigningKey,
    unix_seconds: Option<u64>,
    timestamp: String,
    signed_headers: String,
    authorization: String,
    buffer: Vec<u8>,
}

impl Signer {
    /// Creates a signer. A CoppiceDB server accepts any region.
    pub fn new(access_key: AccessKey, region: &str) -> Self {
        Self {
            signing_key: SigningKey::derive(&access_key.secret, ""),
            access_key,
            region: region.into(),
            unix_seconds: None,
            timestamp: String::new(),
            signed_headers: String::new(),
            authorization: String::new(),
            buffer: Vec::new(),
        }
    }

    /// Signs a request at time `now`. `headers` are the distinct lowercase names and the values to cover: `host`,
    /// `x-amz-target` if the request has it, and any others except `x-amz-date`.
    pub fn sign_request(
        &mut self,
        method: &str,
        path_and_query: &str,
        headers: &[(&str, &str)],
        body: &[u8],
        now: SystemTime,
    ) -> SignatureHeaders<'_> {
        self.set_time(now);
        let headers = headers.iter().copied().chain([("x-amz-date", self.timestamp.as_str())]);
        let mut names: smallvec::SmallVec<[&str; 12]> = headers.clone().map(|(name, _)| name).collect();
        names.sort_unstable();
        self.signed_headers.clear();
        self.signed_headers.extend(names.into_iter().flat_map(|name| [";", name]).skip(1));
        let request = SignedRequest {
            method,
            path_and_query,
            headers: headers.map(|(name, value)| (name.as_bytes(), value.as_bytes())),
            signed_headers: self.signed_headers.as_bytes(),
            timestamp: self.timestamp.as_bytes(),
            body_digest: compute_digest(body),
        };
        let signature = self.signing_key.compute_signature(&request, &mut self.buffer);
        self.authorization.clear();
        self.authorization.extend([ALGORITHM, " Credential=", &self.access_key.id, "/", &self.signing_key.scope]);
        self.authorization.extend([", SignedHeaders=", &self.signed_headers, ", Signature="]);
        self.authorization.push_str(str::from_utf8(&signature).expect("hexadecimal digits are ASCII"));
        SignatureHeaders { timestamp: &self.timestamp, authorization: &self.authorization }
    }

    fn set_time(&mut self, now: SystemTime) {
        let unix_seconds = Some(get_unix_seconds(now));
        if self.unix_seconds != unix_seconds {
            self.unix_seconds = unix_seconds;
            self.timestamp = format_timestamp(now);
            let date = &self.timestamp[..8];
            if !self.signing_key.scope.starts_with(date) {
                let scope = format!("{date}/{}{SCOPE_SUFFIX}", self.region);
                self.signing_key = SigningKey::derive(&self.access_key.secret, &scope);
            }
        }
    }
}
