//! The changes with which a recovery gives a range to a group, or takes one from it, outside of a migration.

use super::claims::{compute_next_era_generation, list_gaps};
use crate::group::Group;
use crate::layout::{ITEMS, RecordKind};
use crate::migration::seal::SealedRecord;
use crate::shape::Traffic;
use crate::tree::{LeafRecord, LeafShape, Usage};
use coppicedb_model::{KeyRange, get_hash_prefix};
use coppicedb_protocol::{Effect, LeaderContext, LeaderOutput, Route, encode};
use std::time::Duration;

/// Cuts `range` so that only a range leaf ends within a hash key. Each part comes with whether it is such a leaf.
fn align_range(range: &KeyRange) -> Vec<(KeyRange, bool)> {
    let (mut parts, mut rest) = (Vec::new(), range.clone());
    for bound in [&range.start, &range.end] {
        let hash_prefix = get_hash_prefix(bound);
        let part = KeyRange::from_prefix(hash_prefix).intersect(&rest);
        if hash_prefix.len() < bound.len() && !part.is_empty() {
            if part.start == rest.start {
                rest.start = part.end.clone()
            } else {
                rest.end = part.start.clone()
            }
            parts.push((part, true));
        }
    }
    parts.extend((!rest.is_empty()).then_some((rest, false)));
    parts
}

impl Group {
    fn insert_leaf(&mut self, context: &mut LeaderContext<'_>, parent: Option<&LeafRecord>, shape: LeafShape) {
        let start = shape.range.start.clone();
        let parents = parent.map(std::slice::from_ref).unwrap_or_default();
        self.tree.create_leaf(context.store, parents, shape, Traffic::new(context.now));
        // The leaf claims no more than its parent did.
        let (_, leaf) = self.tree.leaves.get_mut(&start).expect("the leaf was just created");
        leaf.record.generation = parent.map_or(0, |parent| parent.generation);
        leaf.save(context.store);
    }

    /// Creates leaves of unknown size for `range`, which is a part of `parent` or has none.
    pub(super) fn insert_leaves(
        &mut self,
        context: &mut LeaderContext<'_>,
        parent: Option<&LeafRecord>,
        range: &KeyRange,
    ) {
        self.tree.remove_departures(context.store, range);
        for (range, is_range_leaf) in align_range(range) {
            let is_range_leaf = is_range_leaf || parent.is_some_and(|parent| parent.shape.is_range_leaf);
            let usage = Usage::default();
            let shape = LeafShape { range, is_range_leaf, usage, is_usage_estimated: true, is_sequential_end: false };
            self.insert_leaf(context, parent, shape);
        }
    }

    /// Undoes a seal. The source still has the items, and the handoff has the leaves and the intents.
    pub(super) fn revert_seal(
        &mut self,
        context: &mut LeaderContext<'_>,
        SealedRecord { id, route, handoff, .. }: SealedRecord,
    ) {
        self.migrations.outgoing.remove(&id);
        RecordKind::OutgoingMigration.delete_record(context.store, &encode(&id));
        self.tree.remove_departures(context.store, &route.range);
        for leaf in handoff.leaves {
            self.insert_leaf(context, Some(&leaf.record), leaf.record.shape.clone());
        }
        for (record, staged_item) in handoff.intents {
            self.intents.save_epoch_once(context);
            // The lost destination may have answered a probe.
            self.intents.import_intent(context.store, context.now, record, staged_item, Duration::ZERO, false);
        }
        self.intents.locks.mark_import();
    }

    /// Deletes whatever the group has of the range of `route`, and redirects its keys.
    pub(super) fn cede_range(&mut self, context: &mut LeaderContext<'_>, route: Route) {
        let overlapping = self.tree.leaves.iter_overlapping(&route.range);
        for leaf_range in overlapping.map(|(range, _)| range.clone()).collect::<Vec<_>>() {
            let leaf = self.tree.retire_leaves(context.store, &leaf_range).pop().expect("the range is that of a leaf");
            let range = leaf_range.intersect(&route.range);
            let before = KeyRange { start: leaf_range.start, end: range.start.clone() };
            let after = KeyRange { start: range.end.clone(), end: leaf_range.end };
            for rest in [before, after].iter().filter(|rest| !rest.is_empty()) {
                self.insert_leaves(context, Some(&leaf.record), rest);
            }
            self.intents.extract_range(context.store, &range);
            context.store.write(Effect::DeleteRange { column: ITEMS, range });
        }
        self.tree.remove_departures(context.store, &route.range);
        self.tree.add_departure(context.store, route);
    }

    /// Returns the owned keys that the recovery has deleted because they were damaged. Their intents are dropped, since
    /// those were prepared against the lost items.
    pub(super) fn take_damaged_ranges(&mut self, context: &mut LeaderContext<'_>) -> Vec<KeyRange> {
        let mut owned_ranges = Vec::new();
        for ranges in RecordKind::DamagedRanges.load_records::<Vec<KeyRange>>(context.store) {
            RecordKind::DamagedRanges.delete_record(context.store, &ranges[0].start);
            for range in ranges {
                let leaves = self.tree.leaves.iter_overlapping(&range);
                owned_ranges.extend(leaves.map(|(leaf_range, _)| leaf_range.intersect(&range)));
            }
        }
        for range in &owned_ranges {
            self.intents.extract_range(context.store, range);
            let (_, leaf) = self.tree.leaves.get_mut(&range.start).expect("the range is a part of a leaf");
            // The publication of the leaves saves it.
            leaf.record.shape.is_usage_estimated = true;
        }
        owned_ranges
    }

    /// Forgets the incoming migrations. Their items stay only where the group has got a leaf.
    pub(super) fn discard_incoming_migrations(&mut self, context: &mut LeaderContext<'_>) {
        for (id, incoming) in std::mem::take(&mut self.migrations.incoming) {
            RecordKind::IncomingMigration.delete_record(context.store, &encode(&id));
            for range in list_gaps(&self.tree.leaves, incoming.get_range()) {
                context.store.write(Effect::DeleteRange { column: ITEMS, range });
            }
        }
    }

    /// Gives the leaves in `range` generations that replace every cached route, and starts to serve them.
    pub(super) fn publish_leaves(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        find_claimed_generation: impl Fn(&KeyRange) -> u64,
    ) {
        for (range, leaf) in self.tree.leaves.iter_mut().filter(|(leaf_range, _)| leaf_range.overlaps(range)) {
            let generation = compute_next_era_generation(leaf.record.generation.max(find_claimed_generation(range)));
            leaf.record.generation = generation;
            leaf.save(context.store);
            context.emit_durably(LeaderOutput::PublishRoute(Route {
                range: range.clone(),
                group_id: self.id,
                generation,
            }));
        }
        self.changes.record_change_of_all_keys();
        self.ownership_index = context.store.get_write_index();
    }
}
