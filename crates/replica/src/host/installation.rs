//! Decides whether a snapshot may be installed, and installs it.
//!
//! Invariant: a snapshot is written to spaces that no replica uses, and one log record switches to it. Its data is
//! either in that record or in a checkpoint that was durable before. Until then an existing replica is unchanged,
//! unless the disk has no room for both. Its keys then count as lost, and it keeps its log and its votes.

use coppicedb_protocol::GroupId;

use super::ReplicaHost;
use crate::context::{Address, NO_RECORD};
use crate::identity::{CommittedState, LogPosition};
use crate::message::{Body, SnapshotOutcome};
use crate::records::{Record, ReplicaState};
use crate::replica::Replica;
use crate::spaces::{StoreEntry, StoreId};

fn has_position(replica: &Replica, position: LogPosition) -> bool {
    let log = &replica.core.raft.raft_log;
    log.committed >= position.index || log.match_term(position.index, position.term)
}

impl ReplicaHost {
    /// Deletes the store that the snapshot at `state` replaces, if its sender leads the replica and cannot update it from
    /// a log that begins after `log_base`. Returns the answer to a snapshot that must not be installed.
    pub(super) fn make_room_for_snapshot(
        &mut self,
        address: Address,
        state: &CommittedState,
        log_base: LogPosition,
    ) -> Option<SnapshotOutcome> {
        let outcome = self.prepare_installation(address, state);
        let is_obsolete = self.replicas.get_replica(address.group_id).is_some_and(|replica| {
            replica.get_leader_node() == Some(address.remote.get_node_id()) && !has_position(replica, log_base)
        });
        if outcome.is_none() && is_obsolete {
            self.free_obsolete_store(address.group_id);
        }
        outcome
    }

    pub(super) fn send_outcome(&mut self, mut address: Address, transfer_id: u64, outcome: SnapshotOutcome) {
        let body = Body::SnapshotResponse { transfer_id, outcome };
        match (outcome, self.replicas.get_replica(address.group_id)) {
            (SnapshotOutcome::Installed(_), Some(replica)) => {
                address.local = replica.core.id;
                self.context.send_durably(address, body);
            }
            _ => self.context.send_message(address, body, NO_RECORD),
        }
    }

    /// Returns the answer to a snapshot that must not be installed. Destroys a replica that it proves to be removed.
    pub(super) fn prepare_installation(&mut self, address: Address, state: &CommittedState) -> Option<SnapshotOutcome> {
        let replica = self.replicas.get_replica(address.group_id);
        let member = state.configuration.find_member(self.context.node_id);
        let is_valid = !state.configuration.voters.is_empty() && state.position.index > 0 && state.position.term > 0;
        if address.local.is_node_address() && is_valid && member.is_none() {
            if replica.is_none_or(|replica| state.proves_removal(replica.core.id, replica.core.get_last_position())) {
                self.destroy_replica(address.group_id, state.clone());
                return None;
            }
        } else if let Some(replica) = replica
            && is_valid
            && (replica.core.id, member) == (address.local, Some(address.local))
            && !replica.is_rejoining()
        {
            // A log that contains the position can also contain later entries that this replica has acknowledged.
            return has_position(replica, state.position).then_some(SnapshotOutcome::Installed(state.position.index));
        }
        Some(SnapshotOutcome::Refused)
    }

    /// `entries` is the part of the snapshot that no checkpoint holds.
    pub(super) fn install_snapshot(
        &mut self,
        address: Address,
        transfer_id: u64,
        applied: CommittedState,
        store_id: StoreId,
        entries: Vec<StoreEntry>,
    ) {
        let group_id = address.group_id;
        if let Some(outcome) = self.prepare_installation(address, &applied) {
            self.context.storage.drop_spaces(store_id.get_spaces());
            return self.send_outcome(address, transfer_id, outcome);
        }
        let state = match self.replicas.by_group.remove(&group_id) {
            Some(mut replica) => {
                replica.step_down(&mut self.context);
                self.context.storage.drop_spaces(replica.core.store_id.get_spaces());
                self.context.pending_syncs.retain(|sync| sync.group_id != group_id);
                let previous = replica.export_state();
                let mut state = ReplicaState::new(previous.id, store_id, applied);
                if previous.hard_state.term >= state.hard_state.term {
                    state.hard_state.term = previous.hard_state.term;
                    state.hard_state.vote = previous.hard_state.vote;
                }
                ReplicaState { vote_floors: previous.vote_floors, ..state }
            }
            None => ReplicaState::new(self.generate_replica_id(group_id), store_id, applied),
        };
        let index = state.applied.position.index;
        tracing::info!(%group_id, index, "snapshot installed");
        self.context.statistics.installed_snapshot_count += 1;
        self.install_replica(group_id, state, entries, Some(transfer_id));
        self.send_outcome(address, transfer_id, SnapshotOutcome::Installed(index));
    }

    pub(super) fn install_replica(
        &mut self,
        group_id: GroupId,
        state: ReplicaState,
        entries: Vec<StoreEntry>,
        transfer_id: Option<u64>,
    ) {
        let record = Record::Install { group_id, state: Box::new(state.clone()), entries: entries.clone() };
        self.context.append_record(&record);
        state.store_id.insert_entries(&mut self.context.storage, entries);
        let mut replica = Replica::new(&mut self.context, group_id, state);
        replica.installed_transfer_id = transfer_id;
        self.replicas.insert_replica(replica);
    }

    /// Returns the groups whose copies have filled the disk before, and are refused until it has more space.
    pub fn iterate_refused_copies(&self) -> impl Iterator<Item = GroupId> {
        let free_bytes = self.context.storage.get_statistics().free_disk_bytes;
        let group_ids = self.oversized_copies.iterate_refused_groups(free_bytes);
        group_ids.filter(|&group_id| !self.has_replica(group_id) && !self.imports.contains_group(group_id))
    }
}
