//! Reads a replica of a stopped node, without the agreement of its group.
//!
//! Invariant: the host runs no turn afterwards, so the uncommitted entries that it applies never reach the disk.

use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{Column, GroupId, LogIndex, Term};
use coppicedb_storage::{StorageError, StoreSnapshot, Visitor};

use super::ReplicaHost;
use crate::log::Payload;
use crate::spaces::StoreId;

/// A replica's store after its whole log, since a follower can hold acknowledged entries without knowing their commit.
pub struct SalvagedStore {
    /// The group.
    pub group_id: GroupId,
    /// The position of the last entry. Of two replicas, the one with the higher position is the more recent.
    pub position: (Term, LogIndex),
    store_id: StoreId,
    snapshot: StoreSnapshot,
}

impl SalvagedStore {
    /// Visits the entries of `column` in order until `visit` returns false.
    pub fn scan_column(&self, column: Column, visit: &mut Visitor<'_>) -> Result<(), StorageError> {
        self.snapshot.scan(self.store_id.get_space(column), &KeyRange::ALL, Direction::Forward, visit)
    }
}

impl ReplicaHost {
    /// Returns the store of each replica.
    pub fn into_salvaged_stores(mut self) -> Vec<SalvagedStore> {
        let storage = &mut self.context.storage;
        let mut stores = Vec::new();
        for (&group_id, replica) in &self.replicas.by_group {
            let (core, last) = (&replica.core, replica.core.get_last_position());
            for entry in core.get_log().iterate_after(core.raft.raft_log.applied) {
                if let Some(Payload::Effects(effects)) = Payload::from_entry(entry) {
                    core.store_id.apply_effects(storage, &effects);
                }
            }
            let snapshot = storage.create_snapshot(core.store_id.get_spaces());
            stores.push(SalvagedStore {
                group_id,
                position: (last.term, last.index),
                store_id: core.store_id,
                snapshot,
            });
        }
        stores
    }
}
