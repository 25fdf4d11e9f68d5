//! What the marks of backups and feeds must know about the ranges that have left the group.
//!
//! A round marks the groups at different times. A range that moves from a group that is marked later to one that was
//! marked earlier is in neither mark, so its source answers for it.

use crate::layout::RecordKind;
use coppicedb_protocol::{ClusterMap, GroupStore, Timestamp};
use serde::{Deserialize, Serialize};

const MAX_RANGE_COUNT: usize = 256;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct MigratedRange {
    /// Was issued after the destination had taken over.
    sequence: Timestamp,
    /// Below the commit timestamp of each of its later changes.
    resolved: Timestamp,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct MigratedRanges {
    /// The oldest first. The first also stands for all earlier ones.
    ranges: Vec<MigratedRange>,
    /// The highest version of the map at a seal or a takeover.
    map_version: u64,
}

impl MigratedRanges {
    /// `version8_ranges` is the copy that data directories up to version 8 have in the state of the change log.
    pub(crate) fn load(store: &mut dyn GroupStore, version8_ranges: &Self) -> Self {
        RecordKind::MigratedRanges.load_records(store).pop().unwrap_or_else(|| version8_ranges.clone())
    }

    /// Returns a version of the map that has every group to which a range has migrated or is sealed for.
    pub(crate) fn get_map_version(&self, map: &ClusterMap) -> u64 {
        self.map_version.max(map.version)
    }

    /// Returns, for the ranges that were taken over after `sequence`, a bound below their later commit timestamps.
    pub(crate) fn iterate_bounds_after(&self, sequence: Timestamp) -> impl Iterator<Item = Timestamp> {
        self.ranges.iter().filter(move |range| range.sequence > sequence).map(|range| range.resolved)
    }

    /// Stores the version of `map`, which has the destination of a migration. The next leader's map can lack it.
    pub(crate) fn save_map_version(&mut self, store: &mut dyn GroupStore, map: &ClusterMap) {
        self.map_version = self.get_map_version(map);
        RecordKind::MigratedRanges.put_record(store, &[], self);
    }

    /// Notes that the destination of a migration has taken over. It is also noted without a backup or a feed, because
    /// the destination can answer its first mark earlier than this group.
    pub(crate) fn record_takeover(
        &mut self,
        store: &mut dyn GroupStore,
        map: &ClusterMap,
        sequence: Timestamp,
        resolved: Timestamp,
    ) {
        self.ranges.push(MigratedRange { sequence, resolved });
        if self.ranges.len() > MAX_RANGE_COUNT {
            let oldest = self.ranges.remove(0);
            self.ranges[0].resolved = self.ranges[0].resolved.min(oldest.resolved);
        }
        self.save_map_version(store, map);
    }
}
