//! What a query shows of another machine's wall clock.

use std::time::Duration;

/// Two times since the Unix epoch. They allow for the delay of the messages and for the resolution of the answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PeerClockBounds {
    /// At the start of the query, the clock showed at most this time.
    pub max_start_time: Duration,
    /// At the end of the query, the clock showed at least this time.
    pub min_end_time: Duration,
}
