//! Lets the concurrent migrations of one hash key or table share their pass over the records of all others.
//!
//! Invariant: a gap is a range of sequence numbers in which an export has read no record of a scope. Records never change
//! and their numbers are not reused, so that stays true. See `journal/decisions/1013-one-pass-over-older-records.md`.

use coppicedb_model::KeyPosition;
use std::collections::BTreeMap;
use std::ops::Range;

/// A shorter gap costs less to read than to skip.
pub(super) const MIN_GAP_LENGTH: u64 = 64;
/// Further gaps are read by each export.
const MAX_GAP_COUNT: usize = 4_096;

/// The positions of one hash key, or of whole tables. Both bounds are included.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Scope(u128, u128);

fn convert_position(position: KeyPosition) -> u128 {
    u128::from(position.table_id.0) << 64 | u128::from(position.hash)
}

impl Scope {
    /// Returns the least scope that has the positions from `first` to `last`.
    pub(super) fn from_positions(first: KeyPosition, last: KeyPosition, is_last_included: bool) -> Self {
        let (first, last) =
            (convert_position(first), convert_position(last).saturating_sub((!is_last_included).into()));
        let hash_mask = if first == last { 0 } else { u128::from(u64::MAX) };
        Self(first & !hash_mask, last | hash_mask)
    }

    pub(super) fn contains(self, position: KeyPosition) -> bool {
        (self.0..=self.1).contains(&convert_position(position))
    }
}

/// The start of each gap, by its scope and its end. The gaps of a scope neither overlap nor touch.
#[derive(Default)]
pub(super) struct ExportGaps(BTreeMap<(Scope, u64), u64>);

impl ExportGaps {
    /// Returns the first gap of `scope` that ends above `sequence`.
    pub(super) fn find_next_gap(&self, scope: Scope, sequence: u64) -> Option<Range<u64>> {
        let (&(_, end), &start) = self.0.range((scope, sequence + 1)..=(scope, u64::MAX)).next()?;
        Some(start..end)
    }

    pub(super) fn add_gap(&mut self, scope: Scope, mut gap: Range<u64>) {
        if gap.end < gap.start + MIN_GAP_LENGTH || self.0.len() >= MAX_GAP_COUNT {
            return;
        }
        while let Some(other) =
            self.find_next_gap(scope, gap.start.saturating_sub(1)).filter(|other| other.start <= gap.end)
        {
            self.0.remove(&(scope, other.end));
            gap = gap.start.min(other.start)..gap.end.max(other.end);
        }
        self.0.insert((scope, gap.end), gap.start);
    }
}
