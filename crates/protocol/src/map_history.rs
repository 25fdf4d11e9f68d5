//! Identifies the history of a cluster map. After a rollback of all disks, the controller assigns versions again.
//!
//! Invariant: each leader of the controller starts an *epoch* with a random id before it answers a request. Two maps
//! with the same epoch at a version therefore share their history up to that version.

use crate::{ClusterMap, GroupId, NodeId};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// A recovery of the controller skips this many versions, which only its lost members may know to be in use.
pub const RECOVERY_VERSION_GAP: u64 = 1_000_000;

/// A version of the map in one history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapPosition {
    /// See [`ClusterMap::version`].
    pub version: u64,
    /// `None` for a bootstrap map, and for a map that an earlier release has stored.
    pub epoch_id: Option<u64>,
}

/// One epoch of a node's map, by which a peer compares their histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStamp {
    /// The version of the sender's map.
    pub map_version: u64,
    /// The sender's epoch at the lower of `map_version` and the receiver's last seen version, or 0 if it has none there.
    pub epoch_id: u64,
    /// The last version of that epoch in the sender's map.
    pub epoch_end_version: u64,
}

/// Whether two maps have the same epoch at the lower of their two versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum HistoryComparison {
    /// They do, so one descends from the other.
    Same,
    /// The stamp is for an earlier version of the receiver's map. The next one decides.
    Outdated,
    /// They do not, or the stamp's epoch is not among the receiver's.
    Different,
}

/// The ids of the latest epochs, by their first version.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct MapEpochs(pub BTreeMap<u64, u64>);

impl MapEpochs {
    /// Returns the first version and the id of the epoch of `version`, unless it precedes all recorded epochs.
    pub fn find_epoch(&self, version: u64) -> Option<(u64, u64)> {
        self.0.range(..=version).next_back().map(|(&first_version, &id)| (first_version, id))
    }

    /// Returns whether `position` is known to belong to this history.
    pub fn matches_position(&self, position: MapPosition) -> bool {
        self.find_epoch(position.version).is_some_and(|(_, id)| Some(id) == position.epoch_id)
    }

    /// Returns whether this history is known to have another epoch at the version of `position`.
    pub fn contradicts_position(&self, position: MapPosition) -> bool {
        self.find_epoch(position.version).is_some_and(|(_, id)| Some(id) != position.epoch_id)
    }
}

impl ClusterMap {
    /// Returns the version of this map with its epoch.
    pub fn get_position(&self) -> MapPosition {
        MapPosition { version: self.version, epoch_id: self.epochs.find_epoch(self.version).map(|(_, id)| id) }
    }

    /// Returns whether the map at `position` is known to be this one or an ancestor of it.
    pub fn descends_from(&self, position: MapPosition) -> bool {
        position.version <= self.version && self.epochs.matches_position(position)
    }

    /// Returns the stamp for a peer whose map was last seen at `peer_version`, if it was seen at all.
    pub fn create_history_stamp(&self, peer_version: Option<u64>) -> HistoryStamp {
        let version = peer_version.map_or(self.version, |version| version.min(self.version));
        let next_epoch = self.epochs.0.range(version + 1..).next();
        HistoryStamp {
            map_version: self.version,
            epoch_id: self.epochs.find_epoch(version).map_or(0, |(_, id)| id),
            epoch_end_version: next_epoch.map_or(self.version, |(first_version, _)| first_version - 1),
        }
    }

    /// Compares this map with the one that `stamp` is from.
    pub fn compare_history(&self, stamp: HistoryStamp) -> HistoryComparison {
        let lower_version = self.version.min(stamp.map_version);
        let epoch = self.epochs.find_epoch(lower_version.min(stamp.epoch_end_version));
        if epoch.map_or(0, |(_, id)| id) != stamp.epoch_id {
            HistoryComparison::Different
        } else if stamp.epoch_end_version < lower_version {
            HistoryComparison::Outdated
        } else {
            HistoryComparison::Same
        }
    }

    /// Returns whether the two maps are known to have different epochs at the lower of their versions.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        let (earlier, later) = if self.version <= other.version { (self, other) } else { (other, self) };
        later.epochs.contradicts_position(earlier.get_position())
    }

    /// Returns the controller's voters as of its last report.
    pub fn get_controller_members(&self) -> &[NodeId] {
        self.groups.get(&GroupId::CONTROLLER).map_or(&[], |group| &group.members)
    }

    /// Returns whether this is the map of a one-node cluster that has grown in the history of `position`, whose controller
    /// has `controller_members`. One old disk can start such a history, whereas any other takes a rollback of all disks.
    pub fn is_superseded_by(&self, position: MapPosition, controller_members: &[NodeId]) -> bool {
        let is_missing = |id: &&NodeId| !self.nodes.contains_key(id) || self.is_node_removed(**id);
        let missing_count = controller_members.iter().filter(is_missing).count();
        // A controller that was recovered from one survivor has one member too, and its lost members can return.
        let is_recovered_since = self.version > position.version + RECOVERY_VERSION_GAP / 2;
        self.get_controller_members().len() == 1
            && !is_recovered_since
            && self.epochs.contradicts_position(position)
            && missing_count > 0
            && 2 * missing_count >= controller_members.len()
    }

    /// See [`Self::is_superseded_by`].
    pub fn supersedes_map(&self, other: &Self) -> bool {
        other.is_superseded_by(self.get_position(), self.get_controller_members())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_stamp_matches_only_at_the_same_epoch_and_always_does_for_the_current_version() {
        let histories = [vec![(3, 10), (6, 11), (8, 12)], vec![(3, 10), (5, 20)], vec![(3, 10)], vec![(2, 30)]];
        let create_map = |epochs: &Vec<(u64, u64)>, version| {
            let epochs = MapEpochs(epochs.iter().copied().filter(|epoch| epoch.0 <= version).collect());
            ClusterMap { version, epochs, ..ClusterMap::default() }
        };
        let maps: Vec<_> =
            histories.iter().flat_map(|epochs| (1..10).map(|version| create_map(epochs, version))).collect();
        for (sender, receiver) in maps.iter().flat_map(|sender| maps.iter().map(move |receiver| (sender, receiver))) {
            let lower_version = sender.version.min(receiver.version);
            let is_same = sender.epochs.find_epoch(lower_version) == receiver.epochs.find_epoch(lower_version);
            for seen_version in (1..10).map(Some).chain([None]) {
                let comparison = receiver.compare_history(sender.create_history_stamp(seen_version));
                if !is_same || seen_version == Some(receiver.version) {
                    assert_eq!(
                        comparison == HistoryComparison::Same,
                        is_same,
                        "{sender:?}, {receiver:?}, {seen_version:?}"
                    );
                }
            }
        }
    }
}
