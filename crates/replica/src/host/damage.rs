//! Turns the damage that the storage reports into lost ranges of the replicas that own the keys.
//!
//! Invariant: the storage discards damaged data only after the record of its loss is synced.

use std::collections::BTreeMap;

use coppicedb_model::KeyRange;
use coppicedb_protocol::{Column, GroupId, LOST_ITEM_FORMAT_VERSION, decode_stored, encode};
use coppicedb_storage::DamagedRange;

use super::ReplicaHost;
use crate::lost_ranges::ColumnRange;
use crate::records::{LOST_RANGES_RECORD_KEY, Record, StoredLostRanges};
use crate::spaces::StoreId;

/// The node record with the checksum of each store's lost ranges that no other voter has. It exists since format version 10.
const FAILED_REPAIRS_RECORD_KEY: &str = "failed-repairs";

fn list_damaged_ranges(damage: &DamagedRange, store_id: StoreId) -> Vec<ColumnRange> {
    let list_ranges =
        |column| damage.list_lost_ranges(store_id.get_space(column)).into_iter().map(move |range| (column, range));
    (0..Column::COUNT).map(Column).flat_map(list_ranges).collect()
}

impl ReplicaHost {
    /// Ends the leadership of a group whose [`crate::LeaderStore`] has failed, and drops its open batch. The caller
    /// discards the outputs that it computed from that store.
    pub fn abandon_leadership(&mut self, group_id: GroupId) {
        if let Some(replica) = self.replicas.touch_replica(group_id) {
            replica.abandon_leadership(&mut self.context);
        }
    }

    /// Returns whether no replica has a lost key, or would have one after a restart.
    pub fn is_intact(&self) -> bool {
        self.replicas.by_group.values().all(|replica| replica.core.is_durably_intact(&self.context))
    }

    /// Returns the keys whose values this node's replica of `group_id` has lost.
    pub fn list_lost_ranges(&self, group_id: GroupId) -> Vec<(Column, KeyRange)> {
        let replica = self.replicas.by_group.get(&group_id);
        replica.into_iter().flat_map(|replica| replica.core.lost_ranges.iterate_ranges()).collect()
    }

    pub(super) fn handle_damage(&mut self) {
        let synced = self.context.storage.get_synced_sequence();
        while let Some((_, damage)) = self.unsynced_damage.pop_front_if(|(sequence, _)| *sequence <= synced) {
            self.context.storage.discard_damaged_range(damage.id);
        }
        for damage in self.context.storage.take_damaged_ranges() {
            let context = &mut self.context;
            self.replicas.touch_all(|replica| {
                let store_id = replica.core.store_id;
                let ranges = list_damaged_ranges(&damage, store_id);
                if !ranges.is_empty() {
                    let group_id = replica.core.group_id;
                    tracing::error!(%group_id, "stored keys are damaged; copying them from another replica");
                    context.append_record(&Record::LoseRanges { store_id, ranges: ranges.clone() });
                    replica.add_damaged_ranges(context, ranges);
                }
            });
            let is_damaged = |store_id| !list_damaged_ranges(&damage, store_id).is_empty();
            self.discard_damaged_imports(is_damaged);
            self.context.exports.cancel_exports(is_damaged);
            self.unsynced_damage.push_back((self.context.storage.get_appended_sequence(), damage));
            // The range can include the engine's copy of the checkpoint state.
            self.context.storage.request_checkpoint();
        }
        if self.context.storage.get_health().is_full
            && self.replicas.by_group.values().all(|replica| replica.has_intact_copy())
        {
            self.context.storage.remove_replaced_store();
        }
    }

    /// Deletes the keys of a replica that is offered a snapshot. Its log must lack that snapshot's position, so that
    /// a quorum has a later state without it.
    pub(super) fn free_obsolete_store(&mut self, group_id: GroupId) {
        let Some(replica) = self.replicas.touch_replica(group_id) else { return };
        let (context, store_id) = (&mut self.context, replica.core.store_id);
        let ranges = list_damaged_ranges(&DamagedRange::ALL, store_id);
        let has_no_key = replica.core.lost_ranges.iterate_ranges().eq(ranges.iter().cloned());
        if std::mem::replace(&mut replica.has_freed_store, true) && has_no_key {
            return;
        }
        tracing::warn!(%group_id, "the disk is full; deleting the store that the arriving snapshot replaces");
        context.append_record(&Record::LoseRanges { store_id, ranges: ranges.clone() });
        ranges.iter().for_each(|(column, range)| context.storage.delete_range(store_id.get_space(*column), range));
        replica.add_lost_ranges(context, ranges);
        context.storage.request_checkpoint();
    }

    pub(super) fn load_failed_repairs(&mut self) {
        let checksums: BTreeMap<StoreId, u64> =
            self.get_node_record(FAILED_REPAIRS_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        for replica in self.replicas.by_group.values_mut() {
            if let Some(&checksum) = checksums.get(&replica.core.store_id) {
                replica.restore_repair_failure(checksum);
            }
        }
    }

    /// Keeps the failed repairs across a restart, after which a voter can be down. Call it at each tick.
    pub(super) fn update_failed_repairs(&mut self) {
        let replicas = self.replicas.by_group.values_mut();
        let checksums: BTreeMap<StoreId, u64> =
            replicas.filter_map(|replica| Some((replica.core.store_id, replica.update_repair_failure()?))).collect();
        let record = (!checksums.is_empty()).then(|| encode(&checksums));
        if self.context.storage.get_format_versions().active >= LOST_ITEM_FORMAT_VERSION
            && self.get_node_record(FAILED_REPAIRS_RECORD_KEY) != record.as_ref()
        {
            self.set_node_record(FAILED_REPAIRS_RECORD_KEY, record);
        }
    }

    /// Puts the lost ranges into the node state, for the checkpoint that begins now.
    pub(super) fn store_lost_ranges(&mut self) {
        let cores = self.replicas.by_group.values().map(|replica| &replica.core).filter(|core| !core.is_intact());
        let ranges: StoredLostRanges =
            cores.map(|core| (core.store_id, core.lost_ranges.iterate_ranges().collect())).collect();
        self.node_state.set_record(LOST_RANGES_RECORD_KEY.to_owned(), (!ranges.is_empty()).then(|| encode(&ranges)));
    }
}
