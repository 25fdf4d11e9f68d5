//! Dates the requests of one connection, so that a write's deadline starts when it reached this machine.
//!
//! Invariant: a request is dated at most [`MAX_UNMEASURED_AGE`] after the kernel received its last byte, whatever pause
//! the process had and whatever the client has sent since.

use coppicedb_protocol::REQUEST_TIMEOUT;
use std::{cell::Cell, time::Duration};
use tokio::time::Instant;

/// The kernel is asked for a request's age only if it can be older than this.
const MAX_UNMEASURED_AGE: Duration = Duration::from_secs(1);
/// How often a running thread notes the time.
pub(crate) const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
/// Covers the resolution of the kernel's idle times.
const PAUSE_END_MARGIN: Duration = Duration::from_millis(20);

/// The latest two times in which a thread did not run for over [`MAX_UNMEASURED_AGE`]. Any byte resets the kernel's idle time,
/// also one that TLS or HTTP discards, so a request that seems to have arrived in one can be as old as its start.
#[derive(Default)]
pub(crate) struct PauseMonitor {
    /// `None` while no heartbeat runs.
    running_at: Cell<Option<Instant>>,
    /// The start and the end of each, oldest first. A short run between them may not have read every connection.
    pauses: Cell<[Option<(Instant, Instant)>; 2]>,
}

impl PauseMonitor {
    pub fn record_heartbeat(&self, now: Instant) {
        if let Some(running_at) = self.running_at.replace(Some(now)).filter(|&time| now > time + MAX_UNMEASURED_AGE) {
            self.pauses.set([self.pauses.get()[1], Some((running_at, now))]);
        }
    }

    /// Returns the earliest arrival of a request whose connection received its latest byte at `received_at`.
    pub fn account_for_pause(&self, received_at: Instant) -> Instant {
        if self.running_at.get().is_some() {
            self.record_heartbeat(Instant::now());
        }
        let pause = self.pauses.get().into_iter().flatten().find(|&(_, end)| received_at <= end + PAUSE_END_MARGIN);
        pause.map_or(received_at, |(start, _)| start.min(received_at))
    }
}

/// How long ago the kernel last moved data on a connection. Both start when the connection is established.
#[derive(Clone, Copy, Debug, Default)]
#[allow(missing_docs)]
pub struct IdleTimes {
    pub since_receive: Duration,
    pub since_send: Duration,
}

#[derive(Default)]
pub(crate) struct ArrivalClock {
    /// No unanswered request arrived before this.
    earliest_arrival: Option<Instant>,
}

impl ArrivalClock {
    /// Returns whether [`Self::date_request`] needs the idle times for a request that was read at `read_at`.
    pub fn needs_idle_times(&self, read_at: Instant) -> bool {
        self.earliest_arrival.is_none_or(|earliest| read_at > earliest + MAX_UNMEASURED_AGE)
    }

    /// Returns the time of arrival of the next request. `is_followed` tells whether more input had arrived when
    /// `idle_times` were measured, so that they do not describe this request.
    pub fn date_request(
        &mut self,
        read_at: Instant,
        idle_times: Option<IdleTimes>,
        is_followed: bool,
        pauses: &PauseMonitor,
    ) -> Instant {
        let arrived_at = match (idle_times, self.earliest_arrival) {
            _ if !self.needs_idle_times(read_at) => read_at,
            (Some(times), _) if !is_followed => read_at - times.since_receive,
            (_, Some(earliest_arrival)) => earliest_arrival,
            (Some(times), None) => read_at - times.since_send.max(times.since_receive),
            (None, None) => read_at - REQUEST_TIMEOUT,
        };
        self.earliest_arrival = match (is_followed, idle_times) {
            (true, _) => self.earliest_arrival.or(Some(arrived_at)),
            (false, Some(_)) => Some(arrived_at),
            (false, None) => Some(read_at),
        };
        if idle_times.is_some() { pauses.account_for_pause(arrived_at) } else { arrived_at }
    }
}
