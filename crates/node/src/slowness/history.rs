//! The delays of the last few windows.

use serde::{Deserialize, Serialize};
use std::time::Duration;

const WINDOW_COUNT: usize = 8;
/// A single pause or stall touches at most two windows, however long it is.
const SUSTAINED_WINDOW_COUNT: usize = 4;
const TAIL_WINDOW_COUNT: usize = 2;

/// Two order statistics of a [`DelayHistory`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DelaySummary {
    /// Reached in `SUSTAINED_WINDOW_COUNT` windows. A node is judged by this.
    pub sustained: Duration,
    /// Reached in `TAIL_WINDOW_COUNT` windows. Other nodes are compared with this, so a stall that every node has now
    /// and then makes none of them an outlier.
    pub tail: Duration,
}

/// One delay for each window, the oldest first.
#[derive(Default)]
pub(super) struct DelayHistory([Duration; WINDOW_COUNT]);

impl DelayHistory {
    /// Replaces the oldest delay, and returns the new summary.
    pub fn push_delay(&mut self, delay: Duration) -> DelaySummary {
        self.0[0] = delay;
        self.0.rotate_left(1);
        let mut sorted = self.0;
        sorted.sort_unstable();
        DelaySummary {
            sustained: sorted[WINDOW_COUNT - SUSTAINED_WINDOW_COUNT],
            tail: sorted[WINDOW_COUNT - TAIL_WINDOW_COUNT],
        }
    }
}
