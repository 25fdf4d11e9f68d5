//! The receiving side of a migration. Staged items lie at their final keys, and are invisible because no leaf has them.

use super::MigrationDestination;
use super::messages::{Chunk, Handoff, MigrationId, Reply, Step};
use crate::intents::clock::IntentClock;
use crate::layout::{ITEMS, RecordKind};
use crate::shape::Traffic;
use coppicedb_model::{Item, KeyRange, TableId};
use coppicedb_protocol::{Effect, GroupStore, LeaderContext, LeaderOutput, MonotonicTime, Route, encode};
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The period at which the destination asks whether the source has aborted.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Serialize, Deserialize)]
pub(super) struct IncomingRecord {
    id: MigrationId,
    range: KeyRange,
    next_sequence: u64,
}

pub(super) struct Incoming {
    record: IncomingRecord,
    /// `None` while a check is in flight.
    pub(super) next_check_at: Option<MonotonicTime>,
    /// The estimate from the step that was delayed least.
    source_clock: Option<IntentClock>,
}

impl Incoming {
    pub(super) fn from_record(record: IncomingRecord, now: MonotonicTime) -> (MigrationId, Self) {
        (record.id, Self { record, next_check_at: Some(now + CHECK_INTERVAL), source_clock: None })
    }

    pub(super) fn observe_source_clock(&mut self, clock: IntentClock) {
        self.source_clock = self.source_clock.max(Some(clock));
    }

    pub(super) fn get_range(&self) -> &KeyRange {
        &self.record.range
    }

    fn save(&self, store: &mut dyn GroupStore) {
        RecordKind::IncomingMigration.put_record(store, &encode(&self.record.id), &self.record);
    }
}

impl MigrationDestination<'_> {
    pub(super) fn execute_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        step: Step,
        source_clock: IntentClock,
    ) -> Reply {
        match step {
            Step::CheckAlive if self.group.migrations.outgoing.contains_key(&id) => Reply::Accepted,
            Step::CheckAlive => Reply::Refused,
            Step::CheckReceived { chunk_sequence } => self.check_receipt(context, id, chunk_sequence),
            _ if context.store.is_batch_full() => Reply::Busy,
            Step::Reserve { range, generation, archive_settings } => {
                self.group.adopt_archive_settings(context, archive_settings);
                self.reserve_range(context, id, range, generation, source_clock)
            }
            Step::Stage(chunk) => self.stage_chunk(context, id, chunk),
            Step::Activate(handoff) => self.activate_range(context, id, handoff, &[]),
            Step::ActivateWithRevocableIntents(handoff, indexes) => self.activate_range(context, id, handoff, &indexes),
            Step::Discard => self.discard_range(context, id),
            Step::Recovery(_) => unreachable!("the step of a recovery has another reply"),
        }
    }

    /// Asks the sources of incoming migrations whether they have aborted, as far as that is due.
    pub(crate) fn check_sources(&mut self, context: &mut LeaderContext<'_>) {
        let is_due = |time: &mut Option<MonotonicTime>| time.take_if(|time| *time <= context.now).is_some();
        let incoming = self.group.migrations.incoming.iter_mut();
        let due_ids: Vec<_> =
            incoming.filter_map(|(id, migration)| is_due(&mut migration.next_check_at).then_some(*id)).collect();
        for id in due_ids {
            self.group.migrations.send_step(context, self.group.intents.get_clock(), id.source, id, &Step::CheckAlive);
        }
    }

    pub(super) fn reserve_range(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        range: KeyRange,
        generation: u64,
        source_clock: IntentClock,
    ) -> Reply {
        if self.group.migrations.incoming.contains_key(&id) {
            return Reply::Accepted;
        }
        // A later departure shows that this is a delayed copy of a step of a migration that has ended.
        if self.group.tree.get_departure_generation(&range) > Some(generation)
            || self.group.tree.leaves.iter_overlapping(&range).next().is_some()
            || self.group.migrations.overlaps(&range)
            || context.is_storage_saturated
            || context.map.is_table_dropped(TableId::from_key(&range.start))
            || context.map.drop_version < self.group.state.get_drop_version()
        {
            return Reply::Refused;
        }
        let (_, mut incoming) = Incoming::from_record(IncomingRecord { id, range, next_sequence: 0 }, context.now);
        incoming.observe_source_clock(source_clock);
        incoming.save(context.store);
        self.group.migrations.incoming.insert(id, incoming);
        Reply::Accepted
    }

    pub(super) fn stage_chunk(&mut self, context: &mut LeaderContext<'_>, id: MigrationId, chunk: Chunk) -> Reply {
        let Some(incoming) = self.group.migrations.incoming.get_mut(&id) else { return Reply::Refused };
        if chunk.sequence != incoming.record.next_sequence {
            return if chunk.sequence < incoming.record.next_sequence { Reply::Accepted } else { Reply::Refused };
        }
        if context.is_storage_saturated {
            return Reply::Busy;
        }
        incoming.record.next_sequence += 1;
        incoming.save(context.store);
        self.apply_chunk(context, chunk);
        Reply::Accepted
    }

    fn apply_chunk(&mut self, context: &mut LeaderContext<'_>, chunk: Chunk) {
        for (key, value) in chunk.items {
            if let Some(value) =
                value.as_ref().filter(|_| context.map.feeds.get_feed(TableId::from_key(&key)).is_some())
            {
                self.group.list_if_tombstone(&key, &Item::from_encoded(value.clone()));
            }
            context.store.write(match value {
                Some(value) => Effect::Put { column: ITEMS, key, value },
                None => Effect::Delete { column: ITEMS, key },
            });
        }
        // These records state committed facts, so they do no harm if the migration is aborted.
        self.group.records.import_batch(context.store, self.group.state.get_elapsed_ms(context.now), chunk.records);
    }

    fn remove_incoming(&mut self, store: &mut dyn GroupStore, id: MigrationId) -> Option<IncomingRecord> {
        let incoming = self.group.migrations.incoming.remove(&id)?;
        RecordKind::IncomingMigration.delete_record(store, &encode(&id));
        Some(incoming.record)
    }

    /// A sealed migration is never discarded, so one that has no record here is already active.
    pub(super) fn activate_range(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        handoff: Handoff,
        revocable_indexes: &[usize],
    ) -> Reply {
        let incoming = self.group.migrations.incoming.get(&id);
        // Only a deposed leader lacks a chunk that its group has accepted. Its reply never passes the barrier.
        if incoming.is_some_and(|incoming| incoming.record.next_sequence != handoff.last_chunk.sequence) {
            return Reply::Busy;
        }
        // With the handoff's feed version and an older map, the group would refuse the requests for all its keys.
        if context.map.version < handoff.feeds.feed_version {
            return Reply::Busy;
        }
        let source_clock = incoming.and_then(|incoming| incoming.source_clock);
        if let Some(IncomingRecord { range, .. }) = self.remove_incoming(context.store, id) {
            self.apply_chunk(context, handoff.last_chunk);
            self.group.state.raise_high_water(context, handoff.high_water);
            self.group.state.raise_attempt_floor(context, handoff.attempt_floor);
            let table_id = TableId::from_key(&range.start);
            self.group.feeds.apply_handoff(context, table_id, id.source, handoff.feeds, handoff.high_water);
            self.group.tree.remove_departures(context.store, &range);
            let generation = handoff.leaves.iter().map(|leaf| leaf.record.generation).max().unwrap_or_default();
            for mut leaf in handoff.leaves {
                leaf.record.generation = generation;
                let traffic = Traffic::from_migration(context.now, leaf.write_rate, leaf.read_rate);
                let shape = leaf.record.shape.clone();
                self.group.tree.create_leaf(context.store, &[leaf.record], shape, traffic);
            }
            for (index, (record, staged_item)) in handoff.intents.into_iter().enumerate() {
                let prepared_at = handoff.prepare_times.get(index).copied().unwrap_or_default();
                let age = source_clock.expect("every step has a reading").measure_age(prepared_at, context.now);
                self.group.intents.save_epoch_once(context);
                let is_revocable = revocable_indexes.binary_search(&index).is_ok();
                self.group.intents.import_intent(context.store, context.now, record, staged_item, age, is_revocable);
            }
            self.group.intents.locks.mark_import();
            self.group.changes.record_change_of_all_keys();
            self.group.ownership_index = context.store.get_write_index();
            let route = Route { range, group_id: self.group.id, generation: generation + 1 };
            context.emit_durably(LeaderOutput::PublishRoute(route));
        }
        self.create_activation_reply(context)
    }

    /// Answers [`super::messages::Step::CheckReceived`].
    pub(super) fn check_receipt(
        &self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        chunk_sequence: Option<u64>,
    ) -> Reply {
        match (self.group.migrations.incoming.get(&id), chunk_sequence) {
            (Some(incoming), Some(sequence)) if sequence < incoming.record.next_sequence => Reply::Accepted,
            (Some(_), _) => Reply::Busy,
            (None, Some(_)) => Reply::Refused,
            (None, None) => self.create_activation_reply(context),
        }
    }

    fn create_activation_reply(&self, context: &mut LeaderContext<'_>) -> Reply {
        // While the source waits, it delays the end of the deletion, for which these intents must be resolved.
        if self.group.intents.has_intent_on_dropped_table(context.map) { Reply::Resolving } else { Reply::Accepted }
    }

    pub(super) fn discard_range(&mut self, context: &mut LeaderContext<'_>, id: MigrationId) -> Reply {
        if let Some(IncomingRecord { range, .. }) = self.remove_incoming(context.store, id) {
            context.store.write(Effect::DeleteRange { column: ITEMS, range });
        }
        Reply::Accepted
    }

    pub(super) fn handle_source_reply(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        reply: Option<Reply>,
    ) {
        if reply == Some(Reply::Refused) {
            self.discard_range(context, id);
        } else if let Some(incoming) = self.group.migrations.incoming.get_mut(&id) {
            incoming.next_check_at = Some(context.now + CHECK_INTERVAL);
        }
    }
}
