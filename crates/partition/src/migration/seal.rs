//! The seal of a migration: the one log entry that retires the source's leaves and holds the handoff.
//!
//! Invariant: beside the last chunk, a handoff has at most `max_handoff_bytes`, so that it fits an entry and a message.

use super::MigrationSource;
use super::messages::{Chunk, Handoff, MigrationId, MovedLeaf};
use crate::layout::{METADATA, RecordKind};
use coppicedb_model::{Direction, KeyRange, TableId};
use coppicedb_protocol::{GroupStore, LeaderContext, Route, Timestamp, decode_stored, encode, get_encoded_bytes};
use serde::{Deserialize, Serialize};

/// The first format version whose handoffs tell which intents no probe has seen.
const REVOCABLE_INTENTS_FORMAT_VERSION: u32 = 10;

/// Stored from the seal until the activation.
#[derive(Serialize, Deserialize)]
pub(super) struct SealedRecord {
    pub(super) id: MigrationId,
    pub(super) route: Route,
    pub(super) handoff: Handoff,
    /// The ascending indexes of the intents that no probe has seen. If there are any, they are stored after the record.
    #[serde(skip)]
    pub(super) revocable_indexes: Vec<usize>,
}

pub(super) fn load_sealed_records(store: &mut dyn GroupStore) -> Vec<SealedRecord> {
    // Completes a record of version 3 with empty `prepare_times`, one up to version 8 with default `feeds`, and any
    // with empty `revocable_indexes`.
    const EMPTY_FIELDS: [u8; 4] = [0; 4];
    let mut records = Vec::new();
    let range = KeyRange::from_prefix(&RecordKind::OutgoingMigration.build_key(&[]));
    store.scan(METADATA, &range, Direction::Forward, &mut |_, value| {
        let (record, revocable_indexes) = decode_stored(&[value, &EMPTY_FIELDS].concat());
        records.push(SealedRecord { revocable_indexes, ..record });
        true
    });
    records
}

impl MigrationSource<'_> {
    /// Returns whether the leaf records and the intents of `range` fit a handoff.
    pub(super) fn can_seal(&self, store: &mut dyn GroupStore, range: &KeyRange) -> bool {
        let leaves = self.tree.leaves.iter_overlapping(range);
        let leaf_bytes = leaves.map(|(_, leaf)| get_encoded_bytes(&leaf.record)).sum();
        let max_intent_bytes = self.config.max_handoff_bytes.checked_sub(leaf_bytes);
        max_intent_bytes.is_some_and(|max_bytes| self.intents.is_range_within(store, range, max_bytes))
    }

    /// The commit point. `floor` covers the expired records that were not sent.
    pub(super) fn log_seal(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        route: Route,
        last_chunk: Chunk,
        floor: Timestamp,
    ) -> SealedRecord {
        let leaves = self.tree.retire_leaves(context.store, &route.range).into_iter().map(|leaf| MovedLeaf {
            write_rate: leaf.traffic.get_write_rate(),
            read_rate: leaf.traffic.get_read_rate(),
            record: leaf.into_migrated_record(),
        });
        let extracted = self.intents.extract_range(context.store, &route.range);
        let mut revocable_indexes = Vec::new();
        if context.format_version >= REVOCABLE_INTENTS_FORMAT_VERSION {
            revocable_indexes.extend((0..extracted.len()).filter(|&index| extracted[index].0.is_revocable()));
        }
        let (intents, prepare_times) =
            extracted.into_iter().map(|(intent, item)| ((intent.record, item), intent.prepared_at)).unzip();
        let handoff = Handoff {
            last_chunk,
            leaves: leaves.collect(),
            intents,
            high_water: context.clock.get_latest(),
            attempt_floor: self.state.get_attempt_floor().max(floor),
            prepare_times,
            feeds: self.feeds.build_handoff(context.map, TableId::from_key(&route.range.start)),
        };
        self.migrated_ranges.save_map_version(context.store, context.map);
        self.intents.get_clock().save(context.store, context.now);
        self.tree.add_departure(context.store, route.clone());
        let record = SealedRecord { id, route, handoff, revocable_indexes };
        if record.revocable_indexes.is_empty() {
            RecordKind::OutgoingMigration.put_record(context.store, &encode(&id), &record);
        } else {
            RecordKind::OutgoingMigration.put_record(
                context.store,
                &encode(&id),
                &(&record, &record.revocable_indexes),
            );
        }
        record
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::{GroupId, MemoryGroupStore};

    #[test]
    fn test_sealed_record_of_format_version_3_is_loaded() {
        let mut store = MemoryGroupStore::default();
        let id = MigrationId { source: GroupId(1), term: 2, ordinal: 3 };
        let route = Route { range: KeyRange::ALL, group_id: GroupId(4), generation: 5 };
        let handoff = (Chunk::default(), Vec::<()>::new(), Vec::<()>::new(), Timestamp(6), Timestamp(7));
        RecordKind::OutgoingMigration.put_record(&mut store, &encode(&id), &(id, &route, handoff));
        let record = load_sealed_records(&mut store).pop().unwrap();
        assert_eq!((record.id, record.route, record.handoff.attempt_floor), (id, route, Timestamp(7)));
        assert_eq!(record.handoff.prepare_times, []);
    }

    #[test]
    fn test_sealed_record_of_format_version_8_is_loaded() {
        let mut store = MemoryGroupStore::default();
        let id = MigrationId { source: GroupId(1), term: 2, ordinal: 3 };
        let route = Route { range: KeyRange::ALL, group_id: GroupId(4), generation: 5 };
        let handoff = (Chunk::default(), Vec::<()>::new(), Vec::<()>::new(), Timestamp(6), Timestamp(7), vec![8_i64]);
        RecordKind::OutgoingMigration.put_record(&mut store, &encode(&id), &(id, &route, handoff));
        let handoff = load_sealed_records(&mut store).pop().unwrap().handoff;
        assert_eq!((handoff.prepare_times.len(), handoff.feeds), (1, Default::default()));
    }
}
