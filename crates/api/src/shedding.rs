//! Moves clients that have other endpoints away from a saturated node (journal/bugs/7540-clients-collect-on-a-saturated-node.md).
//!
//! A refusal needs the same packets as an answer, and the client's next request would come here again. The node therefore
//! closes the connection of a first attempt without executing it, after which a client prefers other endpoints. It begins
//! with a few requests of each client address, and serves that address as usual if their retries return here.
//!
//! Invariant: only a first attempt that announces a retry is shed, so no call fails for that alone.

use crate::message::Request;
use std::collections::HashMap;
use std::net::IpAddr;
use std::time::Duration;
use tokio::time::Instant;

/// A client is judged after each such period. It covers an SDK's first backoff.
const PERIOD_DURATION: Duration = Duration::from_secs(2);
/// A probe lasts longer by this many round trips on the saturated link: for the close, a new connection and the retry.
const PROBE_ROUND_TRIP_COUNT: u32 = 3;
/// The requests that are shed before a client is known to use other endpoints.
const PROBE_REQUEST_COUNT: f64 = 8.0;
/// A client has no other endpoint if this node gets this many of its retries for each shed request.
const MIN_RETURN_FRACTION: f64 = 0.5;
/// Such a client is exempt for this long, and twice as long after each further probe.
const MIN_EXEMPTION_DURATION: Duration = Duration::from_secs(10);
const MAX_EXEMPTION_DURATION: Duration = Duration::from_secs(640);
/// Further addresses are served as usual.
const MAX_CLIENT_COUNT: usize = 16_384;

#[derive(Debug)]
enum Phase {
    /// Nothing is shed before this time. The next first attempt after it starts a probe.
    Exempt { until: Instant },
    /// The counts include half of those of the previous period.
    Shedding { is_probe: bool, period_end: Instant, shed_count: f64, retry_count: f64 },
}

#[derive(Debug)]
struct Client {
    phase: Phase,
    exemption_duration: Duration,
    seen_at: Instant,
}

impl Client {
    fn finish_period(&mut self, now: Instant) {
        let Phase::Shedding { period_end, shed_count, retry_count, .. } = self.phase else { return };
        if now < period_end {
            return;
        }
        self.phase = if retry_count >= MIN_RETURN_FRACTION * shed_count {
            let until = now + self.exemption_duration;
            self.exemption_duration = (2 * self.exemption_duration).min(MAX_EXEMPTION_DURATION);
            Phase::Exempt { until }
        } else if now < period_end + PERIOD_DURATION {
            let [shed_count, retry_count] = [shed_count / 2.0, retry_count / 2.0];
            Phase::Shedding { is_probe: false, period_end: now + PERIOD_DURATION, shed_count, retry_count }
        } else {
            // The evidence is outdated.
            Phase::Exempt { until: now }
        };
    }

    fn admit_first_attempt(&mut self, link_delay: Duration, now: Instant) -> bool {
        match &mut self.phase {
            Phase::Exempt { until } if now < *until => return true,
            Phase::Exempt { .. } => {
                let period_end = now + PERIOD_DURATION + link_delay * PROBE_ROUND_TRIP_COUNT;
                self.phase = Phase::Shedding { is_probe: true, period_end, shed_count: 1.0, retry_count: 0.0 };
            }
            Phase::Shedding { is_probe: true, shed_count, .. } if *shed_count >= PROBE_REQUEST_COUNT => return true,
            Phase::Shedding { shed_count, .. } => *shed_count += 1.0,
        }
        false
    }
}

/// Returns whether `request` is a first attempt that its SDK would repeat with the next attempt number.
fn announces_first_retry(request: &Request<'_>) -> bool {
    request.get_try_number() == 1 && !request.invocation_id.is_empty() && request.parse_max_attempt_count() > Some(1)
}

/// The clients that a process has seen while it was saturated.
#[derive(Debug, Default)]
pub(crate) struct ClientShedder {
    clients: HashMap<IpAddr, Client>,
    next_sweep_at: Option<Instant>,
}

impl ClientShedder {
    /// Returns whether the saturated node executes `request`, which has a known key id and comes from `address`.
    pub fn admit_request(
        &mut self,
        request: &Request<'_>,
        address: IpAddr,
        link_delay: Duration,
        now: Instant,
    ) -> bool {
        // A proxy has its own choice of nodes, and turns a closed connection into an error.
        if request.is_proxied || !request.is_operation() {
            return true;
        }
        if self.next_sweep_at.is_none_or(|time| now >= time) {
            self.next_sweep_at = Some(now + MIN_EXEMPTION_DURATION);
            self.clients.retain(|_, client| now - client.seen_at < MAX_EXEMPTION_DURATION);
        }
        if self.clients.len() >= MAX_CLIENT_COUNT && !self.clients.contains_key(&address) {
            return true;
        }
        let phase = Phase::Exempt { until: now };
        let new_client = Client { phase, exemption_duration: MIN_EXEMPTION_DURATION, seen_at: now };
        let client = self.clients.entry(address).or_insert(new_client);
        client.seen_at = now;
        // A retry that ends a period belongs to it.
        if let Phase::Shedding { retry_count, .. } = &mut client.phase {
            *retry_count += f64::from(request.is_declared_retry());
        }
        client.finish_period(now);
        !announces_first_retry(request) || client.admit_first_attempt(link_delay, now)
    }
}
