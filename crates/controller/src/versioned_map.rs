//! The cluster map as records that each carry the version of their last change.
//!
//! Invariant: applying [`VersionedMap::build_delta`] of a newer copy makes an older copy equal to it. A removed record
//! leaves a tombstone, and a copy that is older than the oldest dropped tombstone gets the whole map.

use coppicedb_model::TableId;
use coppicedb_protocol::{
    AbsenceTimeouts, ClusterMap, ClusterSettings, FeedRecord, GroupId, GroupRecord, MapEpochs, MapPosition, NodeId,
    NodeRecord, NodeState, PeerAddress, RefusedTries, RequestDate, TableRecord,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// The version of the map that a bootstrapping node writes by itself. It never leaves that node.
pub(crate) const BOOTSTRAP_VERSION: u64 = 1;

const MAX_TOMBSTONE_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum RecordKey {
    Node(NodeId),
    Group(GroupId),
    Table(TableId),
    DeletedTable(TableId),
    ReplicaCount,
    RefusedTries(TableId),
    Epoch(u64),
    StoppedProcess(NodeId),
    AbsenceTimeouts,
    Feed(TableId),
    FeedVersion,
    StreamArchive,
}

/// A record, or its tombstone if the value is `None`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Record {
    /// It is only decoded.
    Version3Node(NodeId, Option<Version3NodeRecord>),
    Group(GroupId, Option<GroupRecord>),
    Table(TableId, Option<Arc<TableRecord>>),
    DeletedTable(TableId, Option<Arc<str>>),
    Node(NodeId, Option<NodeRecord>),
    ReplicaCount(u8),
    /// It is only decoded.
    Version6RefusalDate(TableId, Option<RequestDate>),
    RefusedTries(TableId, Option<RefusedTries>),
    /// The first version of an epoch, and its id.
    Epoch(u64, Option<u64>),
    StoppedProcess(NodeId, Option<u64>),
    AbsenceTimeouts(AbsenceTimeouts),
    Feed(TableId, Option<Arc<FeedRecord>>),
    FeedVersion(u64),
    StreamArchive(Option<Arc<coppicedb_protocol::StreamArchive>>),
}

/// A node as data directories up to version 3 store it. Such a node is a process of its own.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Version3NodeRecord {
    id: NodeId,
    peer_address: PeerAddress,
    api_url: String,
    machine: String,
    zone: String,
    thread_count: u32,
    state: NodeState,
}

impl From<Version3NodeRecord> for NodeRecord {
    fn from(node: Version3NodeRecord) -> Self {
        let Version3NodeRecord { id, peer_address, api_url, machine, zone, thread_count, state } = node;
        Self {
            id,
            peer_address,
            api_url,
            process_id: id,
            shard_index: 0,
            machine,
            zone,
            thread_count,
            is_gateway_only: false,
            state,
            degradation: None,
        }
    }
}

impl Record {
    pub fn from_map(map: &ClusterMap, key: RecordKey) -> Self {
        match key {
            RecordKey::Node(id) => Self::Node(id, map.nodes.get(&id).cloned()),
            RecordKey::Group(id) => Self::Group(id, map.groups.get(&id).cloned()),
            RecordKey::Table(id) => Self::Table(id, map.tables.get(&id).cloned()),
            RecordKey::DeletedTable(id) => Self::DeletedTable(id, map.deleted_tables.get(&id).cloned()),
            RecordKey::RefusedTries(id) => Self::RefusedTries(id, map.refused_tries.get(&id).cloned()),
            RecordKey::StoppedProcess(id) => Self::StoppedProcess(id, map.stopped_processes.get(&id).copied()),
            RecordKey::AbsenceTimeouts => Self::AbsenceTimeouts(map.absence_timeouts),
            RecordKey::Feed(id) => Self::Feed(id, map.feeds.get_feed(id).cloned()),
            RecordKey::StreamArchive => Self::StreamArchive(map.feeds.archive.clone()),
            RecordKey::FeedVersion => Self::FeedVersion(map.feeds.version),
            RecordKey::ReplicaCount => Self::ReplicaCount(map.replica_count),
            RecordKey::Epoch(version) => Self::Epoch(version, map.epochs.0.get(&version).copied()),
        }
    }

    pub fn get_key(&self) -> RecordKey {
        match self {
            Self::Node(id, _) | Self::Version3Node(id, _) => RecordKey::Node(*id),
            Self::Group(id, _) => RecordKey::Group(*id),
            Self::Table(id, _) => RecordKey::Table(*id),
            Self::DeletedTable(id, _) => RecordKey::DeletedTable(*id),
            Self::RefusedTries(id, _) | Self::Version6RefusalDate(id, _) => RecordKey::RefusedTries(*id),
            Self::StoppedProcess(id, _) => RecordKey::StoppedProcess(*id),
            Self::AbsenceTimeouts(_) => RecordKey::AbsenceTimeouts,
            Self::Feed(id, _) => RecordKey::Feed(*id),
            Self::StreamArchive(_) => RecordKey::StreamArchive,
            Self::FeedVersion(_) => RecordKey::FeedVersion,
            Self::ReplicaCount(_) => RecordKey::ReplicaCount,
            Self::Epoch(version, _) => RecordKey::Epoch(*version),
        }
    }

    /// Returns whether the record is a tombstone.
    pub fn write_to(self, map: &mut ClusterMap) -> bool {
        fn write_entry<K: Ord, V>(entries: &mut BTreeMap<K, V>, key: K, value: Option<V>) -> bool {
            let is_tombstone = value.is_none();
            match value {
                Some(value) => entries.insert(key, value),
                None => entries.remove(&key),
            };
            is_tombstone
        }
        match self {
            Self::Version3Node(id, node) => write_entry(&mut map.nodes, id, node.map(NodeRecord::from)),
            Self::Node(id, node) => write_entry(&mut map.nodes, id, node),
            Self::Group(id, group) => write_entry(&mut map.groups, id, group),
            Self::Table(id, table) => write_entry(&mut map.tables, id, table),
            Self::DeletedTable(id, name) => write_entry(&mut map.deleted_tables, id, name),
            Self::Version6RefusalDate(id, date) => {
                write_entry(&mut map.refused_tries, id, date.map(RefusedTries::from_latest_date))
            }
            Self::RefusedTries(id, tries) => write_entry(&mut map.refused_tries, id, tries),
            Self::Epoch(version, id) => write_entry(&mut map.epochs.0, version, id),
            Self::StoppedProcess(id, version) => write_entry(&mut map.stopped_processes, id, version),
            Self::AbsenceTimeouts(timeouts) => {
                map.absence_timeouts = timeouts;
                false
            }
            Self::Feed(id, feed) => {
                let is_tombstone = feed.is_none();
                map.feeds.set_feed(id, feed);
                is_tombstone
            }
            Self::StreamArchive(archive) => {
                map.feeds.archive = archive;
                map.feeds.archive.is_none()
            }
            Self::FeedVersion(version) => {
                map.feeds.version = version;
                false
            }
            Self::ReplicaCount(count) => {
                map.replica_count = count;
                false
            }
        }
    }
}

pub(crate) fn list_record_keys(map: &ClusterMap) -> impl Iterator<Item = RecordKey> + '_ {
    let nodes = map.nodes.keys().copied().map(RecordKey::Node);
    let groups = map.groups.keys().copied().map(RecordKey::Group);
    let tables = map.tables.keys().copied().map(RecordKey::Table);
    let deleted_tables = map.deleted_tables.keys().copied().map(RecordKey::DeletedTable);
    let refused_tries = map.refused_tries.keys().copied().map(RecordKey::RefusedTries);
    let epochs = map.epochs.0.keys().copied().map(RecordKey::Epoch);
    let feeds = map.feeds.iterate_feeds().map(|feed| RecordKey::Feed(feed.id));
    let feed_version = (map.feeds.version > 0).then_some(RecordKey::FeedVersion);
    let archive = map.feeds.archive.as_ref().map(|_| RecordKey::StreamArchive);
    let table_keys = tables.chain(deleted_tables).chain(refused_tries).chain(feeds).chain(feed_version).chain(archive);
    let stops = map.stopped_processes.keys().copied().map(RecordKey::StoppedProcess);
    let singletons = [RecordKey::ReplicaCount, RecordKey::AbsenceTimeouts];
    nodes.chain(groups).chain(table_keys).chain(epochs).chain(stops).chain(singletons)
}

/// The fields of the map that are not records. Every delta has them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MapHeader {
    pub cluster_id: u64,
    pub version: u64,
    pub drop_version: u64,
    pub next_table_id: TableId,
    pub settings: ClusterSettings,
    /// Tombstones up to this version may have been dropped.
    pub tombstone_floor: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MapDelta {
    /// The delta holds every change after this version. At 0 it replaces the whole map.
    pub base_version: u64,
    pub header: MapHeader,
    pub records: Vec<(u64, Record)>,
}

impl MapDelta {
    /// Returns the epochs from `base_version` on, for a result of [`VersionedMap::build_delta_since`].
    pub fn collect_epochs(&self) -> MapEpochs {
        let epochs = self.records.iter().filter_map(|(_, record)| match *record {
            Record::Epoch(version, id) => Some((version, id?)),
            _ => None,
        });
        MapEpochs(epochs.collect())
    }

    /// Returns the map of this delta if that is whole, and has another history than `position`.
    pub fn build_conflicting_map(&self, position: MapPosition) -> Option<Arc<ClusterMap>> {
        (self.base_version == 0 && self.collect_epochs().contradicts_position(position)).then(|| {
            let mut versioned = VersionedMap::default();
            versioned.apply_delta(self.clone());
            versioned.map
        })
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct VersionedMap {
    map: Arc<ClusterMap>,
    /// An earlier version. Once its readers are gone, it is brought up to date instead of a copy of the whole map.
    spare_map: Option<Arc<ClusterMap>>,
    versions: BTreeMap<RecordKey, u64>,
    changes: BTreeSet<(u64, RecordKey)>,
    tombstones: BTreeSet<(u64, RecordKey)>,
    tombstone_floor: u64,
}

impl VersionedMap {
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.map
    }

    pub fn get_record_version(&self, key: RecordKey) -> u64 {
        self.versions.get(&key).copied().unwrap_or(0)
    }

    pub fn build_header(&self) -> MapHeader {
        self.build_header_of(&self.map)
    }

    fn build_header_of(&self, map: &ClusterMap) -> MapHeader {
        MapHeader {
            cluster_id: map.cluster_id,
            version: map.version,
            drop_version: map.drop_version,
            next_table_id: map.next_table_id,
            settings: map.settings.clone(),
            tombstone_floor: self.tombstone_floor,
        }
    }

    /// Returns the delta from this map to the later `map`, in which only the records of `keys` differ.
    pub fn build_change(&self, map: &ClusterMap, keys: impl Iterator<Item = RecordKey>) -> MapDelta {
        let records = keys.map(|key| (map.version, Record::from_map(map, key))).collect();
        MapDelta { base_version: self.map.version, header: self.build_header_of(map), records }
    }

    /// Returns what a copy at `known_version` lacks.
    pub fn build_delta(&self, known_version: u64) -> MapDelta {
        let base_version = if self.has_changes_since(known_version) { known_version } else { 0 };
        let changes = self.changes.range((base_version.saturating_add(1), RecordKey::Node(NodeId(0)))..);
        let records = changes.map(|&(version, key)| (version, Record::from_map(&self.map, key))).collect();
        MapDelta { base_version, header: self.build_header(), records }
    }

    /// Returns what a copy at `position` lacks, with the epoch of `position`. That is the whole map unless this map
    /// descends from it.
    pub fn build_delta_since(&self, position: MapPosition) -> MapDelta {
        let mut delta = self.build_delta(if self.map.descends_from(position) { position.version } else { 0 });
        let base_epoch = self.map.epochs.find_epoch(delta.base_version);
        delta.records.extend(base_epoch.map(|(version, id)| (version, Record::Epoch(version, Some(id)))));
        delta
    }

    /// Returns whether `delta` belongs to this cluster, is newer than this map and leaves no gap.
    pub fn can_apply(&self, delta: &MapDelta) -> bool {
        (self.map.cluster_id == 0 || self.map.cluster_id == delta.header.cluster_id)
            && delta.base_version <= self.map.version
            && delta.header.version > self.map.version
    }

    /// Replaces a map that has readers by an equal one that has none, except for the fields of the header.
    fn unshare_map(&mut self) {
        if Arc::strong_count(&self.map) == 1 {
            return;
        }
        let spare_map = self.spare_map.replace(self.map.clone()).and_then(Arc::into_inner);
        if let Some(mut map) = spare_map.filter(|map| self.has_changes_since(map.version)) {
            for (_, record) in self.build_delta(map.version).records {
                record.write_to(&mut map);
            }
            self.map = Arc::new(map);
        }
    }

    /// Returns whether every change after `version` is still known.
    fn has_changes_since(&self, version: u64) -> bool {
        version >= self.tombstone_floor && version > BOOTSTRAP_VERSION
    }

    /// Applies a whole map or a delta that [`Self::can_apply`] accepts. Returns the keys whose tombstones were dropped.
    pub fn apply_delta(&mut self, delta: MapDelta) -> Vec<RecordKey> {
        if delta.base_version == 0 {
            *self = Self { tombstone_floor: delta.header.tombstone_floor, ..Self::default() };
        }
        self.unshare_map();
        let map = Arc::make_mut(&mut self.map);
        for (version, record) in delta.records {
            let key = record.get_key();
            if let Some(previous_version) = self.versions.insert(key, version) {
                self.changes.remove(&(previous_version, key));
                self.tombstones.remove(&(previous_version, key));
            }
            self.changes.insert((version, key));
            if record.write_to(map) {
                self.tombstones.insert((version, key));
            }
        }
        let MapHeader { cluster_id, version, drop_version, next_table_id, settings, tombstone_floor } = delta.header;
        map.cluster_id = cluster_id;
        map.version = version;
        map.drop_version = drop_version;
        map.next_table_id = next_table_id;
        map.settings = settings;
        self.tombstone_floor = self.tombstone_floor.max(tombstone_floor);

        let mut dropped_keys = Vec::new();
        while self.tombstones.len() > MAX_TOMBSTONE_COUNT
            && let Some((version, key)) = self.tombstones.pop_first()
        {
            self.changes.remove(&(version, key));
            self.versions.remove(&key);
            self.tombstone_floor = self.tombstone_floor.max(version);
            dropped_keys.push(key);
        }
        dropped_keys
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::{decode, encode};

    #[test]
    fn test_version_3_node_is_its_own_process_and_is_rewritten_in_the_current_format() {
        let stored_node = b"\x05\x00\x09\x01\x09\x03h:1\x03url\x01m\x01z\x04\x02";
        let stored_tombstone = b"\x06\x00\x08\x00";
        let records = vec![decode(stored_node).unwrap(), decode(stored_tombstone).unwrap()];
        let mut copy = VersionedMap::default();
        copy.apply_delta(MapDelta { base_version: 0, header: copy.build_header(), records });

        let expected_node = NodeRecord {
            peer_address: "h:1".into(),
            api_url: "url".into(),
            machine: "m".into(),
            zone: "z".into(),
            thread_count: 4,
            state: NodeState::Draining,
            ..NodeRecord::from_id(NodeId(9))
        };
        let expected_records = [(5, Record::Node(NodeId(9), Some(expected_node))), (6, Record::Node(NodeId(8), None))];
        let rewritten: MapDelta = decode(&encode(&copy.build_delta(0))).unwrap();
        assert_eq!(rewritten.records, expected_records);
    }

    #[test]
    fn test_copies_converge_through_each_other_despite_dropped_tombstones() {
        for seed in 0..4 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let mut expected = ClusterMap { cluster_id: 7, ..ClusterMap::default() };
            let mut copies = vec![VersionedMap::default(); 5];
            for step in 0..6_000 {
                let id = GroupId(step / 2 + rng.u32(..20));
                let members = vec![NodeId(rng.u64(1..9))];
                let group = GroupRecord { id, target_members: members.clone(), members, is_active: true };
                Record::Group(id, (rng.u8(..8) == 0).then_some(group)).write_to(&mut expected);
                expected.version += 1;
                let change = copies[0].build_change(&expected, [RecordKey::Group(id)].into_iter());
                copies[0].apply_delta(change);

                // The last copy falls behind the tombstone floor.
                let receiver = if step % 5_000 == 10 { 4 } else { rng.usize(1..4) };
                let sender = if receiver == 4 { 0 } else { rng.usize(..4) };
                let delta = copies[sender].build_delta(copies[receiver].map.version);
                if copies[receiver].can_apply(&delta) {
                    let _reader = rng.bool().then(|| copies[receiver].map.clone());
                    copies[receiver].apply_delta(delta);
                    assert_eq!(copies[receiver].map, copies[sender].map, "seed={seed}, step={step}");
                }
            }
            assert_eq!(*copies[0].map, expected, "seed={seed}");
            assert_eq!(copies[0].tombstones.len(), MAX_TOMBSTONE_COUNT, "seed={seed}");
        }
    }
}
