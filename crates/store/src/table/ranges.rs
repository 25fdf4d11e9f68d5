//! A set of key ranges, such as the range deletions of a table.

use coppicedb_model::{Direction, KeyRange};
use serde::{Deserialize, Serialize};

/// Non-empty ranges in ascending order, which neither overlap nor touch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RangeSet(Vec<KeyRange>);

impl FromIterator<KeyRange> for RangeSet {
    fn from_iter<T: IntoIterator<Item = KeyRange>>(ranges: T) -> Self {
        let mut ranges: Vec<_> = ranges.into_iter().filter(|range| !range.is_empty()).collect();
        ranges.sort_by(|left, right| left.start.cmp(&right.start));
        ranges.dedup_by(|range, previous| {
            let is_connected = range.start <= previous.end;
            if is_connected && range.end > previous.end {
                previous.end = range.end.clone();
            }
            is_connected
        });
        ranges.shrink_to_fit();
        Self(ranges)
    }
}

impl RangeSet {
    pub fn get_ranges(&self) -> &[KeyRange] {
        &self.0
    }

    /// Returns the first range that has a key of a scan in `direction` from `bound`.
    #[inline]
    pub fn find_next_range(&self, bound: &[u8], direction: Direction) -> Option<&KeyRange> {
        match direction {
            Direction::Forward => self.0.get(self.0.partition_point(|range| *range.end <= *bound)),
            Direction::Backward => self.0[..self.0.partition_point(|range| *range.start < *bound)].last(),
        }
    }

    #[inline]
    pub fn contains_key(&self, key: &[u8]) -> bool {
        self.find_next_range(key, Direction::Forward).is_some_and(|range| *range.start <= *key)
    }

    pub fn contains_range(&self, range: &KeyRange) -> bool {
        let next_range = self.find_next_range(&range.start, Direction::Forward);
        next_range.is_some_and(|other| other.start <= range.start && range.end <= other.end)
    }

    /// Returns the parts of the set within `range`.
    pub fn intersect_range<'a>(&'a self, range: &'a KeyRange) -> impl Iterator<Item = KeyRange> {
        let ranges = &self.0[self.0.partition_point(|other| other.end <= range.start)..];
        ranges.iter().take_while(|other| other.start < range.end).map(|other| other.intersect(range))
    }
}
