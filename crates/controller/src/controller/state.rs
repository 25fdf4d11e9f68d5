//! The controller's durable state, and the changes that have no version yet.
//!
//! Invariant: a version is written to the store whole, before any reply shows it, and every reply waits for the commit
//! of all earlier writes. So only committed versions leave the controller.

use super::repair_timeouts::is_storage_process;
use super::table_changes::TableChangeLog;
use crate::versioned_map::{BOOTSTRAP_VERSION, MapDelta, Record, RecordKey, VersionedMap, list_record_keys};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{
    AbsenceTimeouts, ClusterMap, Column, Effect, GroupId, GroupRecord, GroupStore, LeaderContext, NodeId, NodeRecord,
    NodeState, RECOVERY_VERSION_GAP, TableRecord, decode_stored, encode,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

/// One key, which holds the map's header and the next group id.
const HEADER_COLUMN: Column = Column(0);
const HEADER_KEY: Key = Key::from_short_slice(b"header");
/// Each record and tombstone with its version.
const RECORD_COLUMN: Column = Column(1);
/// A second key of that column, which holds the nodes' newest map from a recovery of the group until its next leader.
const RECOVERED_MAP_KEY: Key = Key::from_short_slice(b"recovered");
/// A recovery skips this many table ids and group ids, which only the lost nodes may know to be in use.
const MAX_LOST_ID_COUNT: u32 = 1_000;
const MAX_EPOCH_COUNT: usize = 64;

pub(super) struct MapState {
    /// The latest written version, with the pending changes.
    map: ClusterMap,
    written: VersionedMap,
    pending_keys: BTreeSet<RecordKey>,
    next_group_id: GroupId,
    /// User tables by name.
    table_ids: BTreeMap<String, TableId>,
    table_changes: TableChangeLog,
}

/// Returns the latest written version and the next group id, or `None` if `store` is empty.
fn read_written_map(store: &mut dyn GroupStore) -> Option<(VersionedMap, GroupId)> {
    let header = store.get(HEADER_COLUMN, &HEADER_KEY)?;
    let mut written = VersionedMap::default();
    let (header, next_group_id) = decode_stored(&header);
    let mut records = Vec::new();
    store.scan(RECORD_COLUMN, &KeyRange::ALL, Direction::Forward, &mut |_, value| {
        records.push(decode_stored(value));
        true
    });
    written.apply_delta(MapDelta { base_version: 0, header, records });
    Some((written, next_group_id))
}

/// Returns the effect that makes the next leader continue from the whole map `delta`, unless it has a later version.
pub(crate) fn build_recovery_effect(delta: &MapDelta) -> Effect {
    Effect::Put { column: HEADER_COLUMN, key: RECOVERED_MAP_KEY, value: encode(delta) }
}

/// Replaces the stored map if the survivor of a recovery has missed versions. Returns whether there was a recovery.
fn store_recovered_map(store: &mut dyn GroupStore) -> bool {
    let Some(record) = store.get(HEADER_COLUMN, &RECOVERED_MAP_KEY) else { return false };
    store.write(Effect::Delete { column: HEADER_COLUMN, key: RECOVERED_MAP_KEY });
    let delta: MapDelta = decode_stored(&record);
    let mut recovered = VersionedMap::default();
    recovered.apply_delta(delta.clone());
    let (stored, next_group_id) = read_written_map(store).unwrap_or_default();
    if !stored.get_map().descends_from(recovered.get_map().get_position()) {
        store.write(Effect::DeleteRange { column: RECORD_COLUMN, range: KeyRange::ALL });
        delta.records.iter().for_each(|entry| write_record(store, entry));
        let next_group_id = recovered.get_map().groups.keys().map(|id| GroupId(id.0 + 1)).fold(next_group_id, Ord::max);
        store.write(Effect::Put {
            column: HEADER_COLUMN,
            key: HEADER_KEY,
            value: encode(&(delta.header, next_group_id)),
        });
    }
    true
}

fn write_record(store: &mut dyn GroupStore, entry: &(u64, Record)) {
    store.write(Effect::Put { column: RECORD_COLUMN, key: encode_key(&entry.1.get_key()), value: encode(entry) });
}

impl super::Controller {
    /// Returns the map in the controller's `store`, or `None` if it is empty. Writes nothing.
    pub fn read_stored_map(store: &mut dyn GroupStore) -> Option<Arc<ClusterMap>> {
        read_written_map(store).map(|(written, _)| Arc::clone(written.get_map()))
    }
}

impl MapState {
    /// Reads the store, and writes the first version of a new leader.
    pub fn start_leadership(context: &mut LeaderContext<'_>) -> Self {
        let is_recovered = store_recovered_map(context.store);
        let mut state = Self::load(context.store, context.map);
        state.record_upgrade_stops();
        state.start_epoch(context);
        if is_recovered {
            state.skip_lost_numbers(context);
        }
        state
    }

    /// Records a clean stop of every process if the map is of format 8 or earlier, which has no absence timeouts. All
    /// nodes stop for that upgrade, and each converts its store before it reports again.
    fn record_upgrade_stops(&mut self) {
        if self.written.get_record_version(RecordKey::AbsenceTimeouts) > 0 {
            return;
        }
        self.put_record(Record::AbsenceTimeouts(self.map.absence_timeouts));
        let nodes = self.map.nodes.values().filter(|node| is_storage_process(node));
        for process_id in nodes.map(|node| node.id).collect::<Vec<_>>() {
            self.put_record(Record::StoppedProcess(process_id, Some(self.map.version + 1)));
        }
    }

    /// The skipped versions belong to the new epoch, so a map that has one of them is found to have another history.
    fn skip_lost_numbers(&mut self, context: &mut LeaderContext<'_>) {
        self.next_group_id.0 += MAX_LOST_ID_COUNT;
        self.map.next_table_id.0 += MAX_LOST_ID_COUNT;
        self.map.version += RECOVERY_VERSION_GAP;
        // A data group serves under no map with a lower drop version than one that it has seen.
        self.map.drop_version = self.map.version + 1;
        self.table_changes = TableChangeLog::new(self.map.drop_version);
        self.put_record(Record::ReplicaCount(self.map.replica_count));
        self.write_version(context);
    }

    /// An empty store starts from `bootstrap_map`.
    fn load(store: &mut dyn GroupStore, bootstrap_map: &ClusterMap) -> Self {
        let Some((written, next_group_id)) = read_written_map(store) else {
            let written = VersionedMap::default();
            let map = ClusterMap { version: BOOTSTRAP_VERSION, ..bootstrap_map.clone() };
            let pending_keys = list_record_keys(&map).collect();
            let mut state = Self {
                map,
                written,
                pending_keys,
                next_group_id: GroupId(1),
                table_ids: BTreeMap::new(),
                table_changes: TableChangeLog::default(),
            };
            state.write_records(store);
            return state;
        };
        let map = ClusterMap::clone(written.get_map());
        let user_tables = map.tables.values().filter(|table| table.id != TableId::LEDGER);
        let table_ids = user_tables.map(|table| (table.name.clone(), table.id)).collect();
        let table_versions = map.tables.keys().map(|&id| written.get_record_version(RecordKey::Table(id)));
        let table_changes = TableChangeLog::new(table_versions.fold(map.drop_version, u64::max));
        Self { map, written, pending_keys: BTreeSet::new(), next_group_id, table_ids, table_changes }
    }

    pub fn get_map(&self) -> &ClusterMap {
        &self.map
    }

    pub fn get_written(&self) -> &VersionedMap {
        &self.written
    }

    pub fn get_table_ids(&self) -> &BTreeMap<String, TableId> {
        &self.table_ids
    }

    pub fn get_table_changes(&self) -> &TableChangeLog {
        &self.table_changes
    }

    pub fn has_pending_changes(&self) -> bool {
        !self.pending_keys.is_empty()
    }

    fn start_epoch(&mut self, context: &mut LeaderContext<'_>) {
        if let Some(&oldest_version) = self.map.epochs.0.keys().nth_back(MAX_EPOCH_COUNT - 1) {
            self.put_record(Record::Epoch(oldest_version, None));
        }
        self.put_record(Record::Epoch(self.map.version + 1, Some(context.rng.u64(..))));
        self.write_version(context);
    }

    /// Makes the pending changes the next version.
    pub fn write_version(&mut self, context: &mut LeaderContext<'_>) {
        let tables = Vec::from_iter(self.pending_keys.iter().filter_map(|key| match key {
            RecordKey::Table(id) => Some((*id, self.map.tables.get(id).cloned())),
            _ => None,
        }));
        self.write_records(context.store);
        if !tables.is_empty() {
            self.table_changes.record_change(self.map.version, context.now, context.clock.get_latest(), tables);
        }
    }

    fn write_records(&mut self, store: &mut dyn GroupStore) {
        if self.pending_keys.is_empty() {
            return;
        }
        self.map.version += 1;
        let change = self.written.build_change(&self.map, std::mem::take(&mut self.pending_keys).into_iter());
        change.records.iter().for_each(|entry| write_record(store, entry));
        for key in self.written.apply_delta(change) {
            store.write(Effect::Delete { column: RECORD_COLUMN, key: encode_key(&key) });
        }
        let value = encode(&(self.written.build_header(), self.next_group_id));
        store.write(Effect::Put { column: HEADER_COLUMN, key: HEADER_KEY, value });
    }

    pub fn put_record(&mut self, record: Record) {
        self.pending_keys.insert(record.get_key());
        record.write_to(&mut self.map);
    }

    pub fn put_repair_timeouts(&mut self, replacement_timeout: Duration, absence_timeouts: AbsenceTimeouts) {
        // The settings are in the header, which the version of the record carries.
        self.map.settings.replacement_timeout = replacement_timeout;
        self.put_record(Record::AbsenceTimeouts(absence_timeouts));
    }

    pub fn put_node(&mut self, node: NodeRecord) {
        if self.map.nodes.get(&node.id) != Some(&node) {
            self.put_record(Record::Node(node.id, Some(node)));
        }
    }

    pub fn set_node_state(&mut self, node_id: NodeId, state: NodeState) {
        if let Some(node) = self.map.nodes.get(&node_id).filter(|node| node.state != state) {
            tracing::info!(%node_id, address = &*node.peer_address, ?state, "node state changed");
            self.put_node(NodeRecord { state, ..node.clone() });
        }
    }

    pub fn put_group(&mut self, group: GroupRecord) {
        if self.map.groups.get(&group.id) != Some(&group) {
            self.put_record(Record::Group(group.id, Some(group)));
        }
    }

    pub fn create_group(&mut self, target_members: Vec<NodeId>) -> GroupId {
        let id = self.next_group_id;
        self.next_group_id.0 += 1;
        self.put_group(GroupRecord { id, members: Vec::new(), target_members, is_active: false });
        id
    }

    pub fn is_group_id_assigned(&self, group_id: GroupId) -> bool {
        group_id < self.next_group_id
    }

    /// Adds or changes a table. The version of a record in deletion is its drop version.
    pub fn put_table(&mut self, table: TableRecord) -> Arc<TableRecord> {
        if table.id != TableId::LEDGER {
            if let Some(previous) = self.map.tables.get(&table.id) {
                self.table_ids.remove(&previous.name);
            }
            self.table_ids.insert(table.name.clone(), table.id);
        }
        if table.is_deleting {
            self.map.drop_version = self.map.version + 1;
        }
        self.map.next_table_id = self.map.next_table_id.max(TableId(table.id.0 + 1));
        let table = Arc::new(table);
        self.put_record(Record::Table(table.id, Some(table.clone())));
        table
    }

    pub fn remove_table(&mut self, table: &TableRecord) {
        self.table_ids.remove(&table.name);
        self.put_record(Record::Table(table.id, None));
        self.put_record(Record::DeletedTable(table.id, Some(table.name.as_str().into())));
    }
}

fn encode_key(key: &impl serde::Serialize) -> Key {
    Key::copy_from_slice(&encode(key))
}
