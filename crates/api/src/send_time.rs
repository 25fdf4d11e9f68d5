//! Bounds the time at which a client sent a request, so that a delay in the network counts against a write's deadline.
//!
//! A client that does not pipeline sends a request after it has received the connection's previous output. That bound
//! needs no clock, but is too early after a pause of the client. A request that directly follows that output shows the
//! offset of the client's clock, which then dates the later ones by their `X-Amz-Date`.
//!
//! Invariant: a write's deadline starts at most [`TRANSIT_ALLOWANCE`] after its client began to send it, plus the
//! allowance for its size. That assumes that the connection has one client, and that at least one of its sampled
//! requests was signed after the output that it followed.

use crate::message::Request;
use crate::sigv4::parse_timestamp;
use coppicedb_protocol::REQUEST_TIMEOUT;
use std::time::Duration;
use tokio::time::Instant;

/// With the deadline, it stays below [`crate::arrival::MAX_REQUEST_LIFETIME`].
const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(800);
/// A request gets one more second for each multiple of this size.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 32 << 10;
/// A request that begins to arrive later than this after the previous output is no sample.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(1);
/// After this time any new sample replaces the previous one, so that a small step of the client's clock is forgotten.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// A client's clock can lose one part in this many, which is the most that a time service slews it.
const DRIFT_DIVISOR: u32 = 2_000;

/// What one connection has shown of its client's timing.
#[derive(Clone, Copy)]
pub(crate) struct SendClock {
    /// The client cannot have received the latest output before this time.
    output_at: Instant,
    /// The sample that dates requests earliest.
    sample: Option<Sample>,
    /// A write was refused, and no sample was taken since.
    has_refused: bool,
}

/// A request whose `X-Amz-Date` was `unix_seconds`, and which followed an output at `output_at`.
#[derive(Clone, Copy)]
struct Sample {
    output_at: Instant,
    unix_seconds: i64,
}

impl Sample {
    /// Returns a time before which the client's clock did not show `unix_seconds`, unless that precedes the sample.
    fn convert_date(self, unix_seconds: i64) -> Option<Instant> {
        let elapsed = Duration::from_secs((unix_seconds - self.unix_seconds).try_into().ok()?);
        self.output_at.checked_add(elapsed + elapsed / DRIFT_DIVISOR)?.checked_sub(DATE_RESOLUTION)
    }
}

/// When the deadline of a write starts.
#[derive(Clone, Copy)]
pub(crate) enum DeadlineStart {
    At(Instant),
    /// The deadline can have ended before the write arrived.
    Expired {
        /// The client has not retried the previous such write in time, so only a new connection will give a sample.
        closes_connection: bool,
    },
}

impl SendClock {
    pub fn new(established_at: Instant) -> Self {
        Self { output_at: established_at, sample: None, has_refused: false }
    }

    /// Precedes a response, or the server's part of a TLS handshake.
    pub fn record_output(&mut self) {
        self.output_at = Instant::now();
    }

    /// Takes `request` as a sample if it can be one. `received_at` is returned for anything but a delayed write.
    pub fn date_request(
        &mut self,
        request: &Request<'_>,
        first_byte_at: Instant,
        received_at: Instant,
    ) -> DeadlineStart {
        // Each connection of a proxy carries many clocks, and each retry can get another idle one.
        let Some(unix_seconds) = parse_timestamp(request.timestamp).filter(|_| !request.is_proxied) else {
            return DeadlineStart::At(received_at);
        };
        let signed_at = self.sample.and_then(|sample| sample.convert_date(unix_seconds));
        // A request that was signed long before it was sent, as in an SDK's queue, would date the others too late.
        let is_preferred = self.sample.is_none_or(|sample| sample.output_at + SAMPLE_LIFETIME < self.output_at)
            || signed_at.is_some_and(|signed_at| signed_at + DATE_RESOLUTION > self.output_at);
        if is_preferred && first_byte_at <= self.output_at + MAX_SAMPLE_DELAY {
            (self.sample, self.has_refused) = (Some(Sample { output_at: self.output_at, unix_seconds }), false);
        }
        let upload_allowance = Duration::from_secs((request.size_bytes / MIN_UPLOAD_BYTES_PER_SECOND) as u64);
        let sent_at = signed_at.map_or(self.output_at, |signed_at| signed_at.max(self.output_at));
        let started_at = sent_at + TRANSIT_ALLOWANCE + upload_allowance;
        if started_at >= received_at || !request.is_mutation() {
            return DeadlineStart::At(received_at);
        }
        if started_at + REQUEST_TIMEOUT > received_at {
            return DeadlineStart::At(started_at);
        }
        // The client's clock may have stepped back. Its retry is then the next sample.
        self.sample = None;
        DeadlineStart::Expired { closes_connection: std::mem::replace(&mut self.has_refused, true) }
    }
}
