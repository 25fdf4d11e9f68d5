//! The controller that sizes a window of calls against a target queueing delay.

use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// A queueing delay above this fraction of the target pauses the requests.
const MIN_PAUSE_LOAD: f64 = 1.0 / 3.0;
/// The limit of a pause while requests already wait. It exceeds the time in which a leader serves the least
/// windows of 1,000 gateways, or its turns would grow until it lost its leadership
/// (`journal/bugs/7019-viral-key-on-1000-machines.md`).
const MAX_BACKLOG_PAUSE: Duration = Duration::from_secs(2);

/// The sizes of a window, in credits, and its target.
#[derive(Clone, Copy)]
pub(super) struct WindowSettings {
    /// The window returns to this size even without demand.
    pub initial_size: f64,
    pub min_size: f64,
    pub target_delay: Duration,
    pub max_wait: Duration,
    /// Requests pause for this multiple of the queueing delay after a reply, and then share one frame. A node
    /// pays more for a frame than for the calls in it, and even the least windows of many gateways are too many frames.
    pub pause_factor: f64,
}

/// One reading of a node's queueing delay, with the state of the window's calls.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub queueing_delay: Duration,
    /// When the call that brought the reading was sent.
    pub sent_at: MonotonicTime,
    /// The credits of the replies for which the reading stands.
    pub returned_count: u32,
    pub credit_count: u32,
    pub has_waiting_requests: bool,
}

pub(super) struct Window {
    size: f64,
    /// Calls that were sent before this time do not yet show the effect of the last decrease.
    settled_at: MonotonicTime,
    paused_until: MonotonicTime,
    /// The pause also applies to a request that finds a free credit and no queue.
    is_pause_strict: bool,
}

impl Window {
    pub fn new(settings: WindowSettings) -> Self {
        Self {
            size: settings.initial_size,
            settled_at: MonotonicTime(0),
            paused_until: MonotonicTime(0),
            is_pause_strict: false,
        }
    }

    pub fn has_credit(&self, credit_count: u32) -> bool {
        f64::from(credit_count) < self.size.round()
    }

    /// Returns the time before which no waiting request starts.
    pub fn get_pause_end(&self) -> MonotonicTime {
        self.paused_until
    }

    /// Returns whether a new request must wait for the end of the pause.
    pub fn holds_new_requests(&self, now: MonotonicTime) -> bool {
        self.is_pause_strict && now < self.paused_until
    }

    /// Below the target, one window of replies at most doubles the window. Above it, the window shrinks in proportion,
    /// once in a round trip. Returns whether it has shrunk.
    pub fn apply_sample(&mut self, settings: WindowSettings, sample: Sample, now: MonotonicTime) -> bool {
        let previous_size = self.size;
        let load = sample.queueing_delay.div_duration_f64(settings.target_delay);
        if load <= 1.0 && (sample.has_waiting_requests || self.size < settings.initial_size) {
            self.size += (1.0 - load) * f64::from(sample.returned_count).min(self.size);
        } else if load > 1.0 && sample.sent_at >= self.settled_at {
            let used_size = self.size.min(f64::from(sample.credit_count));
            self.size = (used_size / load).max(settings.min_size);
            self.settled_at = now + sample.queueing_delay.min(settings.max_wait);
        }
        let was_holding = self.holds_new_requests(now);
        self.paused_until = now;
        // A gateway whose calls to the group do not overlap would gain no shared frame, and only add latency.
        let has_overlap = sample.has_waiting_requests || sample.credit_count > sample.returned_count;
        self.is_pause_strict = load > 1.0 && (has_overlap || was_holding);
        if load > MIN_PAUSE_LOAD {
            // A pause alone makes no request time out.
            let max_pause = if sample.has_waiting_requests { MAX_BACKLOG_PAUSE } else { settings.max_wait / 2 };
            self.paused_until = now + sample.queueing_delay.mul_f64(settings.pause_factor).min(max_pause);
        }
        self.size < previous_size
    }
}
