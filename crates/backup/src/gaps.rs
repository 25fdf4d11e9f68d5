//! The seconds within a backup that cannot be restored.

use serde::{Deserialize, Serialize};
use std::fmt;

const MAX_GAP_COUNT: usize = 16;

/// Consecutive seconds without a restorable state.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Gap {
    /// The first second, in Unix time.
    pub start: u64,
    /// The last second, in Unix time.
    pub end: u64,
    /// Why they cannot be restored.
    pub cause: GapCause,
}

/// Why a [`Gap`] exists.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapCause {
    /// A group dropped its change log.
    DroppedChanges,
    /// No node recorded the commit timestamps of these seconds.
    UnrecordedTimes,
}

impl fmt::Display for GapCause {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::DroppedChanges => "a group dropped changes that exceeded its limit or its disk",
            Self::UnrecordedTimes => "the cluster was unavailable, or its clocks were set ahead",
        })
    }
}

/// Updates `gaps` for a point at `unix_seconds` that follows one at `previous_seconds`.
pub(crate) fn record_gap(gaps: &mut Vec<Gap>, previous_seconds: u64, unix_seconds: u64, cause: GapCause) {
    gaps.push(Gap { start: previous_seconds + 1, end: u64::MAX, cause });
    // A wall clock that was set back passes through earlier gaps again.
    gaps.retain(|gap| gap.start < unix_seconds);
    if let Some(gap) = gaps.last_mut() {
        gap.end = gap.end.min(unix_seconds - 1);
    }
    gaps.drain(..gaps.len().saturating_sub(MAX_GAP_COUNT));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_gap_of_a_clock_that_was_ahead_ends_when_the_clock_is_set_back() {
        let mut gaps = Vec::new();
        for pair in [10, 11, 14, 15, 300, 305, 20, 21].windows(2) {
            record_gap(&mut gaps, pair[0], pair[1], GapCause::UnrecordedTimes);
        }
        assert!(gaps.iter().map(|gap| gap.start..=gap.end).eq([12..=13, 16..=19]));
    }
}
