//! The round trip that a request of a Query takes without an outage, for each group.
//!
//! The replies to one Query cannot tell a series of short outages from a slow link, so this remembers those to earlier
//! ones. Only a reply with a remainder is recorded, so a Query that one request answers does not use it.

use coppicedb_protocol::{GroupId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::collections::hash_map::Entry;
use std::time::Duration;

/// A link counts as slower once every reply of a window has been. A window outlasts a Query and its first retry.
const WINDOW_DURATION: Duration = Duration::from_secs(10);
/// Replies below this size are compared with each other, and larger ones with those of the same power of two.
const MIN_SIZE_CLASS_BYTES: usize = 8 << 10;

/// The shortest round trips of two windows. A window starts with a reply, so an idle gateway forgets nothing.
struct Minimums {
    window_started_at: MonotonicTime,
    current: Duration,
    previous: Duration,
}

#[derive(Default)]
pub(crate) struct PageRoundTrips {
    by_group_and_size_class: FxHashMap<(GroupId, u32), Minimums>,
}

impl PageRoundTrips {
    /// Records `round_trip`, and returns the part of it that a retry would take too.
    ///
    /// `median_round_trip` is that of all groups, or zero if it is unknown. It precedes the first reply of a group.
    pub fn record_reply(
        &mut self,
        now: MonotonicTime,
        group_id: GroupId,
        size_bytes: usize,
        round_trip: Duration,
        median_round_trip: Duration,
    ) -> Duration {
        let size_class = size_bytes.max(MIN_SIZE_CLASS_BYTES - 1).ilog2();
        let minimums = match self.by_group_and_size_class.entry((group_id, size_class)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let previous = if median_round_trip.is_zero() { round_trip } else { median_round_trip };
                entry.insert(Minimums { window_started_at: now, current: round_trip, previous });
                return round_trip.min(median_round_trip);
            }
        };
        if now >= minimums.window_started_at + WINDOW_DURATION {
            *minimums = Minimums { window_started_at: now, current: round_trip, previous: minimums.current };
        }
        minimums.current = minimums.current.min(round_trip);
        minimums.current.min(minimums.previous)
    }
}
