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
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use tokio::time::Instant;

/// With the deadline, it stays below [`crate::arrival::MAX_REQUEST_LIFETIME`].
const TRANSIT_ALLOWANCE: Duration = Duration::from_millis(800);
/// The time that an upload takes is added to the allowance, up to one second for each multiple of this size.
const MIN_UPLOAD_BYTES_PER_SECOND: usize = 4 << 10;
/// A request that begins to arrive later than this after the previous output is no sample.
const MAX_SAMPLE_DELAY: Duration = Duration::from_secs(1);
/// After this time any new sample replaces the previous one, so that a small step of the client's clock is forgotten.
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
/// A connection is closed once its sample has this age, which bounds the drift that is subtracted from its dates.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(600);
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
/// A client's clock can gain one part in this many, which is the most that a time service slews it.
const DRIFT_DIVISOR: u32 = 2_000;

/// What one connection has shown of its client's timing.
#[derive(Clone, Copy)]
pub(crate) struct SendClock {
    /// The client cannot have received the latest output before this time.
    output_at: Instant,
    /// `None` once a request has arrived.
    established_at: Option<Instant>,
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
    /// How far the date of a connection's first request was behind this node's clock. Either the client's clock is slow,
    /// or its connect has taken that long, since an SDK signs before it connects.
    lag: Duration,
}

impl Sample {
    /// Returns a time before which the client's clock did not show `unix_seconds`, unless that precedes the sample.
    fn convert_date(self, unix_seconds: i64) -> Option<Instant> {
        let elapsed = Duration::from_secs((unix_seconds - self.unix_seconds).try_into().ok()?);
        self.output_at.checked_add(elapsed - elapsed / DRIFT_DIVISOR)?.checked_sub(DATE_RESOLUTION)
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
        Self { output_at: established_at, established_at: Some(established_at), sample: None, has_refused: false }
    }

    /// Precedes a response, or the server's part of a TLS handshake.
    pub fn record_output(&mut self) {
        self.output_at = Instant::now();
    }

    /// Returns whether the connection must be closed, so that the first request of a new one becomes a sample.
    pub fn has_outdated_sample(&self, now: Instant) -> bool {
        self.sample.is_some_and(|sample| sample.output_at + MAX_SAMPLE_AGE < now)
    }

    /// Takes `request` as a sample if it can be one. `received_at` is returned for anything but a delayed write.
    pub fn date_request(
        &mut self,
        request: &Request<'_>,
        first_byte_at: Instant,
        received_at: Instant,
    ) -> DeadlineStart {
        let established_at = self.established_at.take();
        // Each connection of a proxy carries many clocks, and each retry can get another idle one.
        let Some(unix_seconds) = parse_timestamp(request.timestamp).filter(|_| !request.is_proxied) else {
            return DeadlineStart::At(received_at);
        };
        // Only a retry is trusted to have a slow clock, so that such a client needs one, whichever connection it gets.
        let signed_at = self.sample.and_then(|sample| {
            let lag = if request.is_declared_retry() { Duration::ZERO } else { sample.lag };
            sample.convert_date(unix_seconds)?.checked_sub(lag)
        });
        // A request that was signed long before it was sent, as in an SDK's queue, would date the others too late.
        let is_preferred = self.has_refused
            || self
                .sample
                .is_none_or(|sample| !sample.lag.is_zero() || sample.output_at + SAMPLE_LIFETIME < self.output_at)
            || signed_at.is_some_and(|signed_at| signed_at + DATE_RESOLUTION > self.output_at);
        if is_preferred && first_byte_at <= self.output_at + MAX_SAMPLE_DELAY {
            let output_at = established_at.unwrap_or(self.output_at);
            let lag = established_at.map_or(Duration::ZERO, |time| measure_lag(unix_seconds, time));
            (self.sample, self.has_refused) = (Some(Sample { output_at, unix_seconds, lag }), false);
        }
        let max_upload_duration = Duration::from_secs((request.size_bytes / MIN_UPLOAD_BYTES_PER_SECOND) as u64);
        let upload_allowance = received_at.saturating_duration_since(first_byte_at).min(max_upload_duration);
        let sent_at = signed_at.map_or(self.output_at, |signed_at| signed_at.max(self.output_at));
        let started_at = sent_at + TRANSIT_ALLOWANCE + upload_allowance;
        if started_at >= received_at || !request.is_mutation() {
            return DeadlineStart::At(received_at);
        }
        if started_at + REQUEST_TIMEOUT > received_at {
            return DeadlineStart::At(started_at);
        }
        // The sample stays, because the retry can take another connection. If it follows on this one, it replaces the
        // sample, since the client's clock may have stepped back.
        DeadlineStart::Expired { closes_connection: std::mem::replace(&mut self.has_refused, true) }
    }
}

/// Returns how long before `time` the second `unix_seconds` has ended on this node's clock.
fn measure_lag(unix_seconds: i64, time: Instant) -> Duration {
    let local_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().saturating_sub(time.elapsed());
    local_time.saturating_sub(Duration::from_secs(unix_seconds.try_into().unwrap_or(0)) + DATE_RESOLUTION)
}
