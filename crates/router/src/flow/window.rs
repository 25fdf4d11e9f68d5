//! The controller that sizes a window of calls against a target queueing delay.

use super::MAX_WAIT;
use coppicedb_protocol::MonotonicTime;
use std::time::Duration;

/// A queueing delay above this fraction of the target pauses the waiting requests.
const MIN_PAUSE_LOAD: f64 = 1.0 / 3.0;

/// The sizes of a window, in credits, and its target.
#[derive(Clone, Copy)]
pub(super) struct WindowSettings {
    /// The window returns to this size even without demand.
    pub initial_size: f64,
    pub min_size: f64,
    pub target_delay: Duration,
    /// Waiting requests pause for this multiple of the queueing delay after a reply, and then share one frame. A node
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
}

impl Window {
    pub fn new(settings: WindowSettings) -> Self {
        Self { size: settings.initial_size, settled_at: MonotonicTime(0), paused_until: MonotonicTime(0) }
    }

    pub fn has_credit(&self, credit_count: u32) -> bool {
        f64::from(credit_count) < self.size.round()
    }

    /// Returns the time before which no waiting request starts.
    pub fn get_pause_end(&self) -> MonotonicTime {
        self.paused_until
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
            self.settled_at = now + sample.queueing_delay.min(MAX_WAIT);
        }
        self.paused_until = now;
        if load > MIN_PAUSE_LOAD {
            self.paused_until = now + sample.queueing_delay.mul_f64(settings.pause_factor).min(MAX_WAIT / 2);
        }
        self.size < previous_size
    }
}
