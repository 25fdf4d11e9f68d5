//! Keeps the Raft logs of all replicas within the node's memory and disk space, and their spilled parts across restarts.
//!
//! Invariant: a checkpoint lists each spilled log up to the applied index of that checkpoint, under the id of its store.
//! A start removes every file that is not listed for a current store, so none outlasts an installation or a rollback.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use coppicedb_protocol::{LogIndex, decode_stored, encode};

use super::ReplicaHost;
use crate::records::SPILLED_LOGS_RECORD_KEY;
use crate::replica::Replica;
use crate::spaces::StoreId;
use crate::spilled_log::{SpilledLog, StoredChunk};

type StoredSpilledLogs = BTreeMap<StoreId, Vec<StoredChunk>>;

impl ReplicaHost {
    /// Shrinks the largest logs first, since a follower that loses any entry it needs has no use for the others.
    /// A follower's log serves only a later leadership, so it goes before a leader's. Entries that a live follower or a
    /// running snapshot needs go last.
    pub(super) fn shrink_logs(&mut self, mut excess_bytes: usize) {
        let get_log_bytes = |replica: &Replica| replica.core.get_log().get_size_bytes();
        let mut replicas: Vec<_> = self.replicas.by_group.values_mut().collect();
        replicas.sort_by_key(|replica| (replica.leadership.is_some(), Reverse(get_log_bytes(replica))));
        for spares_live_members in [true, false] {
            for replica in &mut replicas {
                let leadership = replica.leadership.as_ref().filter(|_| spares_live_members);
                let index = leadership.map_or(LogIndex::MAX, |state| state.get_evictable_index(&replica.core));
                let size_bytes = get_log_bytes(replica);
                replica.evict_entries(&mut self.context, index, excess_bytes);
                excess_bytes = excess_bytes.saturating_sub(size_bytes - get_log_bytes(replica));
            }
        }
    }

    /// Drops the largest spilled logs until the disk has enough free space.
    pub(super) fn limit_spilled_logs(&mut self) {
        let cores = self.replicas.by_group.values_mut().map(|replica| &mut replica.core);
        let mut cores: Vec<_> = cores.filter(|core| !core.spilled_log.is_empty()).collect();
        cores.sort_by_key(|core| (!core.is_spill_required, core.spilled_log.get_size_bytes()));
        for core in cores.iter_mut().rev() {
            if !core.has_spill_space(&self.context, core.spilled_log.get_size_bytes()) {
                core.drop_spilled_log("the disk is nearly full");
            }
        }
        self.context.statistics.spilled_bytes = cores.iter().map(|core| core.spilled_log.get_size_bytes()).sum();
    }

    /// Puts the spilled logs into the node state, for the checkpoint that begins now. A restart from it has no applied
    /// entry in memory, so all of them are spilled first. An incomplete replica does that even if it has spilled none yet,
    /// since it can send no snapshot to the member that needs them (journal/bugs/7480-incomplete-majority-restarts.md).
    pub(super) fn store_spilled_logs(&mut self) {
        let mut logs = StoredSpilledLogs::new();
        let cores = self.replicas.by_group.values_mut().map(|replica| &mut replica.core);
        for core in cores {
            let log_bytes = core.get_log().get_size_bytes() as u64;
            if !core.spilled_log.is_empty() || (!core.is_intact() && core.has_spill_space(&self.context, log_bytes)) {
                core.spill_entries(&mut self.context, LogIndex::MAX);
                logs.insert(core.store_id, core.spilled_log.export_chunks());
            }
        }
        self.node_state.set_record(SPILLED_LOGS_RECORD_KEY.to_owned(), (!logs.is_empty()).then(|| encode(&logs)));
    }

    pub(super) fn load_spilled_logs(&mut self) {
        let mut files = self.context.storage.take_recovered_spill_files();
        let logs: StoredSpilledLogs =
            self.get_node_record(SPILLED_LOGS_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        for core in self.replicas.by_group.values_mut().map(|replica| &mut replica.core) {
            if let Some(chunks) = logs.get(&core.store_id) {
                core.spilled_log = SpilledLog::recover_chunks(chunks, core.get_log().get_base_index(), &mut files);
            }
        }
    }
}
