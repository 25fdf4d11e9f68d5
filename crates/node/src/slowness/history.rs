//! The delays of the last few windows.

use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The recent windows, by which a node is judged.
const WINDOW_COUNT: usize = 8;
/// A single pause or stall touches at most two windows, however long it is.
const SUSTAINED_WINDOW_COUNT: usize = 4;
const TAIL_WINDOW_COUNT: usize = 2;
const PERSISTENCE_PERIOD_WINDOW_COUNT: usize = 12;
const PERSISTENT_WINDOW_COUNT: usize = 11;
/// The least delay of a window is high only if a queue has lasted throughout it, so fewer windows are evidence.
const STANDING_WINDOW_COUNT: usize = 3;
const HISTORY_WINDOW_COUNT: usize = 64;
const OCCASIONAL_WINDOW_COUNT: usize = 2;

/// Order statistics of a [`DelayHistory`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct DelaySummary {
    /// Reached in `SUSTAINED_WINDOW_COUNT` recent windows. A node is judged by this.
    pub sustained: Duration,
    /// Reached in `TAIL_WINDOW_COUNT` recent windows. Other nodes are compared with this, so a stall that every node has
    /// now and then makes none of them an outlier.
    pub tail: Duration,
    /// Reached in `OCCASIONAL_WINDOW_COUNT` windows of the whole history, or in one recent window, since it can just have
    /// begun. A delay that is so common can fall into half of the recent windows of one node by chance.
    pub occasional: Duration,
    /// Reached in `PERSISTENT_WINDOW_COUNT` of the last `PERSISTENCE_PERIOD_WINDOW_COUNT` windows, which chance does not
    /// explain.
    pub persistent: Duration,
}

/// One delay for each window, the newest first.
pub(super) struct DelayHistory([Duration; HISTORY_WINDOW_COUNT]);

impl Default for DelayHistory {
    fn default() -> Self {
        Self([Duration::ZERO; HISTORY_WINDOW_COUNT])
    }
}

impl DelayHistory {
    /// Replaces the oldest delay, and returns the new summary.
    pub fn push_delay(&mut self, delay: Duration) -> DelaySummary {
        self.0.rotate_right(1);
        self.0[0] = delay;
        DelaySummary {
            sustained: self.find_reached_delay(SUSTAINED_WINDOW_COUNT, WINDOW_COUNT),
            tail: self.find_reached_delay(TAIL_WINDOW_COUNT, WINDOW_COUNT),
            occasional: self
                .find_reached_delay(OCCASIONAL_WINDOW_COUNT, HISTORY_WINDOW_COUNT)
                .max(self.find_reached_delay(1, WINDOW_COUNT)),
            persistent: self.find_reached_delay(PERSISTENT_WINDOW_COUNT, PERSISTENCE_PERIOD_WINDOW_COUNT),
        }
    }

    /// Returns the delay that each of the latest few windows has reached.
    pub fn find_standing_delay(&self) -> Duration {
        self.find_reached_delay(STANDING_WINDOW_COUNT, STANDING_WINDOW_COUNT)
    }

    /// Returns the highest delay that `reached_count` of the last `window_count` windows have reached.
    fn find_reached_delay(&self, reached_count: usize, window_count: usize) -> Duration {
        let mut delays = self.0;
        *delays[..window_count].select_nth_unstable(window_count - reached_count).1
    }
}
