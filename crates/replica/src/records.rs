//! The durable format: write-ahead log records and the checkpoint state.
//!
//! Invariant: replaying the records on the last checkpoint's state gives the state at the last synced record. Each
//! change of identity is one record, so a crash leaves either the old replica or the new one.

use std::collections::BTreeMap;

use bytes::Bytes;
use coppicedb_protocol::{GroupId, LogIndex, NodeId, Term, decode_stored, encode};
use coppicedb_storage::{Recovery, Storage};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::identity::{CommittedState, LogPosition, ReplicaId};
use crate::log::LogEntry;
use crate::lost_ranges::ColumnRange;
use crate::message::Report;
use crate::spaces::{StoreEntry, StoreId};

/// The number of destroyed replicas of one group for which a node still answers queries.
const MAX_TOMBSTONES_PER_GROUP: usize = 8;
/// The node record with the [`StoredLostRanges`] of a checkpoint.
pub(crate) const LOST_RANGES_RECORD_KEY: &str = "lost-ranges";
/// A node record of directory version 8 and before. It lists the stores of unfinished snapshots, which a start now drops.
const PARTIAL_COPIES_RECORD_KEY: &str = "partial-copies";
/// The node record with the chunks of each store's spilled log.
pub(crate) const SPILLED_LOGS_RECORD_KEY: &str = "spilled-logs";

/// The keys of each store whose values are unknown.
pub(crate) type StoredLostRanges = BTreeMap<StoreId, Vec<ColumnRange>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: Term,
    pub vote: u64,
    pub commit_index: LogIndex,
}

/// The log positions that a rejoin learned, by reporting node. The replica votes for no log behind any of them.
/// A floor under its own node is a position that a truncated log had reached.
pub(crate) type VoteFloors = Vec<(NodeId, LogPosition)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ReplicaState {
    pub id: ReplicaId,
    pub store_id: StoreId,
    pub hard_state: HardState,
    /// The position of the store's contents.
    pub applied: CommittedState,
    /// The entries after `applied`.
    pub entries: Vec<LogEntry>,
    pub is_rejoining: bool,
    pub vote_floors: VoteFloors,
}

impl ReplicaState {
    pub fn new(id: ReplicaId, store_id: StoreId, applied: CommittedState) -> Self {
        let hard_state = HardState { term: applied.position.term, vote: 0, commit_index: applied.position.index };
        Self { id, store_id, hard_state, applied, entries: Vec::new(), is_rejoining: false, vote_floors: Vec::new() }
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Record {
    /// Sets the hard state. Unless `entries` is empty, it also replaces the log from `first_index` on.
    Append {
        group_id: GroupId,
        hard_state: HardState,
        first_index: LogIndex,
        entries: SmallVec<[LogEntry; 2]>,
    },
    /// Creates or replaces a replica. Its store is `entries` plus whatever a checkpoint holds under its store id.
    Install {
        group_id: GroupId,
        state: Box<ReplicaState>,
        entries: Vec<StoreEntry>,
    },
    Destroy {
        group_id: GroupId,
        tombstone: Box<Report>,
    },
    /// Every replica must rejoin.
    BeginRejoin,
    FinishRejoin {
        group_id: GroupId,
        hard_state: HardState,
        vote_floors: VoteFloors,
    },
    SetNodeId(NodeId),
    SetNodeValue {
        key: String,
        value: Option<Bytes>,
    },
    /// The checkpointed values of these keys are unknown.
    LoseRanges {
        store_id: StoreId,
        ranges: Vec<ColumnRange>,
    },
    /// Damage has removed synced records. Each group's log had reached at least this position.
    TruncateLog(BTreeMap<GroupId, LogPosition>),
}

/// The durable state that belongs to no replica.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct NodeState {
    pub node_id: Option<NodeId>,
    pub next_store_id: StoreId,
    pub records: BTreeMap<String, Bytes>,
    /// The last reports of destroyed replicas, oldest first.
    pub tombstones: BTreeMap<GroupId, Vec<Report>>,
}

/// A checkpoint's state is the encoding of a [`NodeState`] followed by this.
pub(crate) type ReplicaStates = BTreeMap<GroupId, ReplicaState>;

impl NodeState {
    pub fn allocate_store_id(&mut self) -> StoreId {
        let store_id = self.next_store_id;
        self.next_store_id = store_id.get_next();
        store_id
    }

    pub fn set_record(&mut self, key: String, value: Option<Bytes>) {
        match value {
            Some(value) => self.records.insert(key, value),
            None => self.records.remove(&key),
        };
    }

    pub fn add_tombstone(&mut self, group_id: GroupId, tombstone: Report) {
        let tombstones = self.tombstones.entry(group_id).or_default();
        if tombstones.len() == MAX_TOMBSTONES_PER_GROUP {
            tombstones.remove(0);
        }
        tombstones.push(tombstone);
    }

    pub fn find_tombstone(&self, group_id: GroupId, id: ReplicaId) -> Option<&Report> {
        self.tombstones.get(&group_id)?.iter().find(|tombstone| tombstone.id == id)
    }
}

/// Returns what must outlast the `records` after a damaged frame; see [`Storage::open_with_truncation`].
pub fn summarize_truncated_records(records: &[Bytes]) -> Vec<Bytes> {
    tracing::error!(later_record_count = records.len(), "a frame of the log is damaged; truncating it and rejoining");
    let mut summary = Vec::new();
    let mut positions = BTreeMap::new();
    for record in records {
        match decode_stored(record) {
            Record::Append { group_id, first_index, entries, .. } => {
                if let Some(last) = entries.last() {
                    positions.insert(
                        group_id,
                        LogPosition { term: last.term, index: first_index + entries.len() as u64 - 1 },
                    );
                }
            }
            Record::Install { group_id, state, .. } => _ = positions.insert(group_id, state.applied.position),
            Record::LoseRanges { .. } | Record::TruncateLog(_) => summary.push(record.clone()),
            _ => {}
        }
    }
    summary.push(encode(&Record::TruncateLog(positions)));
    summary
}

/// Replays `recovery`, and drops the stores that no replica uses.
pub(crate) fn recover_state(storage: &mut Storage, recovery: Recovery) -> (NodeState, ReplicaStates, StoredLostRanges) {
    let (mut node, mut replicas): (NodeState, ReplicaStates) =
        recovery.checkpoint_state.map(|state| decode_stored(&state)).unwrap_or_default();
    let mut lost_ranges: StoredLostRanges =
        node.records.get(LOST_RANGES_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
    for record in recovery.records {
        replay_record(decode_stored(&record), &mut node, &mut replicas, &mut lost_ranges, storage);
    }
    node.records.remove(PARTIAL_COPIES_RECORD_KEY);
    let used_store_ids: Vec<_> = replicas.values().map(|replica| replica.store_id).collect();
    for store_id in storage.list_spaces().into_iter().map(StoreId::from_space) {
        if !used_store_ids.contains(&store_id) {
            storage.drop_spaces(store_id.get_spaces());
        }
    }
    // An import can have listed a store whose id no checkpoint had allocated. A later store must not inherit its keys.
    while let Some(space) = storage.find_stored_space(node.next_store_id.get_spaces().start) {
        let store_id = StoreId::from_space(space);
        storage.drop_spaces(store_id.get_spaces());
        node.next_store_id = store_id.get_next();
    }
    (node, replicas, lost_ranges)
}

fn replay_record(
    record: Record,
    node: &mut NodeState,
    replicas: &mut ReplicaStates,
    lost_ranges: &mut StoredLostRanges,
    storage: &mut Storage,
) {
    const MISSING_REPLICA: &str = "a replica's records follow its installation";
    match record {
        Record::Append { group_id, hard_state, first_index, entries } => {
            let replica = replicas.get_mut(&group_id).expect(MISSING_REPLICA);
            replica.hard_state = hard_state;
            if !entries.is_empty() {
                replica.entries.truncate((first_index - replica.applied.position.index - 1) as usize);
                replica.entries.extend(entries);
            }
        }
        Record::Install { group_id, state, entries } => {
            node.next_store_id = node.next_store_id.max(state.store_id.get_next());
            state.store_id.insert_entries(storage, entries);
            replicas.insert(group_id, *state);
        }
        Record::Destroy { group_id, tombstone } => {
            replicas.remove(&group_id);
            node.add_tombstone(group_id, *tombstone);
        }
        Record::BeginRejoin => replicas.values_mut().for_each(|replica| replica.is_rejoining = true),
        Record::FinishRejoin { group_id, hard_state, vote_floors } => {
            let replica = replicas.get_mut(&group_id).expect(MISSING_REPLICA);
            replica.hard_state = hard_state;
            replica.vote_floors = vote_floors;
            replica.is_rejoining = false;
        }
        Record::TruncateLog(positions) => {
            for (group_id, replica) in replicas {
                let floor = positions.get(group_id).copied().unwrap_or_default();
                replica.vote_floors.push((replica.id.get_node_id(), floor));
                replica.is_rejoining = true;
            }
        }
        Record::SetNodeId(node_id) => node.node_id = Some(node_id),
        Record::SetNodeValue { key, value } => node.set_record(key, value),
        Record::LoseRanges { store_id, ranges } => lost_ranges.entry(store_id).or_default().extend(ranges),
    }
}
