//! What an archive proves about the real time of a restore point.

use crate::{format_unix_ms, format_unix_time};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A chosen time is refused if a bound of its point is further than this from it.
const MAX_BOUND_DISTANCE_MS: u64 = 10_000;
/// A chosen time is refused if the clock of the destination's server was further than this from the machines' clocks.
pub(crate) const MAX_SERVER_DISTANCE: Duration = Duration::from_secs(10);

/// The real-time interval of a restore point, in Unix milliseconds. A bound is `None` if it is unknown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TimeBounds {
    /// The point has every write that was acknowledged before this time.
    pub includes_writes_before_ms: Option<u64>,
    /// The point has no write that began after this time.
    pub excludes_writes_after_ms: Option<u64>,
}

/// Whether the wall clock that named a restore point was confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum ClockStatus {
    /// Two machines agreed on it, or the cluster had one machine, whose clock was synchronized.
    #[default]
    Confirmed,
    /// No two machines agreed on it, or the server of the destination did not. The most distant clock was `lead_seconds` ahead.
    Disputed { lead_seconds: i64 },
    /// The cluster had other machines, and none answered.
    OthersUnreachable,
    /// The cluster had one machine, whose clock was not synchronized.
    Unsynchronized,
}

/// Stored for each restore point since manifest version 4.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct TimeEvidence {
    pub bounds: TimeBounds,
    pub clock_status: ClockStatus,
}

impl TimeEvidence {
    /// Returns the reasons why the point may not be the state of its second `unix_seconds`.
    pub fn list_uncertainties(&self, unix_seconds: u64) -> Vec<String> {
        let mut messages = Vec::new();
        let bounds = [self.bounds.includes_writes_before_ms, self.bounds.excludes_writes_after_ms];
        let is_distant = |bound_ms: u64| bound_ms.abs_diff(unix_seconds * 1_000) > MAX_BOUND_DISTANCE_MS;
        if bounds.iter().any(|bound_ms| bound_ms.is_none_or(is_distant)) {
            let [lower, upper] = bounds.map(|bound_ms| bound_ms.map_or("an unknown time".into(), format_unix_ms));
            messages.push(format!(
                "a group did not answer around that second, or the clocks were set, so each item can have its state of \
                 any time from {lower} to {upper}"
            ));
        }
        match self.clock_status {
            ClockStatus::Confirmed | ClockStatus::Unsynchronized => {}
            ClockStatus::Disputed { lead_seconds } => messages.push(describe_dispute(unix_seconds, lead_seconds)),
            ClockStatus::OthersUnreachable => {
                messages.push("only one machine's clock named that second, because no other machine answered".into());
            }
        }
        messages
    }
}

pub(crate) fn describe_dispute(unix_seconds: u64, lead_seconds: i64) -> String {
    let other_time = format_unix_time(unix_seconds.saturating_add_signed(lead_seconds));
    format!(
        "the clocks disagreed on that second; by that of another machine or of the object store, items can have the state of {other_time}"
    )
}
