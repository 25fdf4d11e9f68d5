//! When and how this leader changed the tables, so that a backup can get those of an earlier second.
//!
//! A change takes effect only after the leader has written it. The times of an earlier leader's changes are unknown.

use coppicedb_protocol::{ArchiveResponse, ChangedTable, MonotonicTime, Timestamp};
use std::{collections::VecDeque, time::Duration};

const MAX_CHANGE_COUNT: usize = 4_096;
/// Bounds the size of a response.
const MAX_LISTED_TABLE_COUNT: usize = 64;

struct TableChangeTime {
    map_version: u64,
    written_at: MonotonicTime,
    timestamp: Timestamp,
    tables: Vec<ChangedTable>,
}

#[derive(Default)]
pub(super) struct TableChangeLog {
    /// `changes` has every change after this version of the map.
    floor_version: u64,
    /// The oldest first.
    changes: VecDeque<TableChangeTime>,
}

impl TableChangeLog {
    /// `floor_version` is that of the last change by an earlier leader.
    pub fn new(floor_version: u64) -> Self {
        Self { floor_version, changes: VecDeque::new() }
    }

    pub fn record_change(
        &mut self,
        map_version: u64,
        written_at: MonotonicTime,
        timestamp: Timestamp,
        tables: Vec<ChangedTable>,
    ) {
        self.changes.push_back(TableChangeTime { map_version, written_at, timestamp, tables });
        if self.changes.len() > MAX_CHANGE_COUNT
            && let Some(change) = self.changes.pop_front()
        {
            self.floor_version = change.map_version;
        }
    }

    /// Answers [`coppicedb_protocol::ArchiveRequest::ConfirmTables`].
    pub fn confirm_tables(
        &self,
        map_version: u64,
        timestamp: Timestamp,
        age: Duration,
        now: MonotonicTime,
    ) -> ArchiveResponse {
        if self.is_version_current(map_version, timestamp, age, now) {
            return ArchiveResponse::Done { map_version };
        }
        let changes =
            self.changes.iter().filter(|change| change.map_version > map_version && change.timestamp <= timestamp);
        let tables = changes.clone().flat_map(|change| &change.tables);
        // A change that is less than `age` old has its low timestamp from a hybrid clock that was behind.
        if map_version < self.floor_version
            || changes.clone().any(|change| now - change.written_at < age)
            || tables.clone().count() > MAX_LISTED_TABLE_COUNT
        {
            return ArchiveResponse::Outdated;
        }
        ArchiveResponse::ChangedTables(tables.cloned().collect())
    }

    /// Returns whether every change after `map_version` is known to be less than `age` old and later than `timestamp`.
    ///
    /// Neither clock suffices: a hybrid clock can be ahead in a partition, and a monotonic one stops in a suspension.
    fn is_version_current(&self, map_version: u64, timestamp: Timestamp, age: Duration, now: MonotonicTime) -> bool {
        let next_change = self.changes.get(self.changes.partition_point(|change| change.map_version <= map_version));
        map_version >= self.floor_version
            && next_change.is_none_or(|change| now - change.written_at < age && change.timestamp > timestamp)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::TableId;

    fn build_time(seconds: u64) -> MonotonicTime {
        MonotonicTime::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn test_version_is_current_only_before_the_next_change_by_both_clocks() {
        let mut log = TableChangeLog::new(5);
        log.record_change(8, build_time(10), Timestamp(100), Vec::new());
        log.record_change(9, build_time(15), Timestamp(150), Vec::new());
        for (map_version, timestamp, age_seconds, expected) in [
            (5, 90, 11, true),
            (4, 90, 11, false),
            (7, 100, 11, false),
            (7, 90, 10, false),
            (8, 120, 8, true),
            (9, 190, 1, true),
        ] {
            let age = Duration::from_secs(age_seconds);
            let is_current = log.is_version_current(map_version, Timestamp(timestamp), age, build_time(20));
            assert_eq!(is_current, expected, "map_version={map_version} timestamp={timestamp} age={age:?}");
        }
    }

    #[test]
    fn test_changes_up_to_a_timestamp_are_listed_only_if_all_are_known_and_old_enough() {
        let mut log = TableChangeLog::new(5);
        let tables = [(TableId(1), None), (TableId(2), None)];
        log.record_change(8, build_time(10), Timestamp(100), tables[..1].to_vec());
        log.record_change(9, build_time(15), Timestamp(150), tables[1..].to_vec());
        log.record_change(10, build_time(16), Timestamp(160), vec![(TableId(3), None); MAX_LISTED_TABLE_COUNT]);
        for (map_version, timestamp, age_seconds, expected_range) in [
            (5, 90, 10, Some(0..0)),
            (5, 100, 10, Some(0..1)),
            (5, 150, 5, Some(0..2)),
            (8, 150, 5, Some(1..2)),
            (8, 150, 6, None),
            (4, 150, 5, None),
            (8, 160, 4, None),
        ] {
            let age = Duration::from_secs(age_seconds);
            let expected = expected_range.map(|range| ArchiveResponse::ChangedTables(tables[range].to_vec()));
            assert_eq!(
                log.confirm_tables(map_version, Timestamp(timestamp), age, build_time(20)),
                expected.unwrap_or(ArchiveResponse::Outdated),
                "map_version={map_version} timestamp={timestamp} age={age:?}"
            );
        }
    }

    #[test]
    fn test_version_before_a_dropped_change_is_not_current() {
        let mut log = TableChangeLog::default();
        (1..=MAX_CHANGE_COUNT as u64 + 1)
            .for_each(|version| log.record_change(version, build_time(1), Timestamp(1), Vec::new()));
        let is_current = |version| log.is_version_current(version, Timestamp(0), Duration::from_secs(1), build_time(1));
        assert!(!is_current(0) && is_current(1));
    }
}
