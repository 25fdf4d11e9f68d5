//! The sending side of a migration.
//!
//! The copy needs no snapshot. A cursor moves through the live items, and a key that is written behind the cursor is
//! sent again. Those keys and the range's growth are exempt from the rate limit, so a range that is written faster
//! than the limit still converges. A chunk grows with the writes of the previous round trip, so on an overloaded
//! leader, whose round trips are long, the copy takes precedence over the writes that cause the overload.
//!
//! Requests wait behind a chunk in the connection and the log, and for the handoff from the seal until the activation,
//! so both are kept small. See `journal/150-migration-chunks.md`.

use super::messages::{Chunk, MigrationId, Reply, Step};
use super::seal::SealedRecord;
use crate::layout::{ITEMS, RecordKind};
use crate::leader::{BACKGROUND_STEP_INTERVAL, PartitionLeader};
use crate::retention::ExportCursor;
use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, TableId, get_next_key};
use coppicedb_protocol::{
    Barrier, Effect, GroupId, GroupStore, LeaderContext, LeaderOutput, LogIndex, MonotonicTime, Route, Timestamp,
    encode, get_encoded_bytes,
};
use std::collections::BTreeSet;
use std::time::Duration;

const MAX_OUTGOING_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// The period at which a handoff that is too large is measured again.
const SEAL_RETRY_DELAY: Duration = Duration::from_millis(20);
/// An unsealed migration is aborted when the destination has accepted no step, or no handoff has fit, for this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// A chunk exceeds its usual size by this multiple of the bytes that were written during the last round trip.
const CATCH_UP_FACTOR: usize = 4;
/// A chunk usually holds what the rate limit allows in this fraction of a second.
const CHUNKS_PER_SECOND: u64 = 512;
/// The usual size of a chunk is between this fraction of the configured size and all of it.
const MIN_CHUNK_DIVISOR: usize = 4;
/// A chunk is at most this multiple of the configured size.
const MAX_CHUNK_GROWTH: usize = 32;
/// A large last chunk is sent like any other this many times, so that the handoff has only one round trip's writes.
const MAX_DEFERRED_SEAL_COUNT: u32 = 3;
/// A group is idle after this long without a write. One that takes 500 writes/s has many shorter gaps.
const IDLE_DURATION: Duration = Duration::from_millis(30);

#[derive(Default)]
struct CopyProgress {
    /// The next chunk. It takes several steps to fill if most retry records belong to other ranges.
    chunk: Chunk,
    deferred_seal_count: u32,
    /// When the copy was first complete and the handoff too large.
    oversized_since: Option<MonotonicTime>,
    /// The first key that the first pass has not sent.
    item_cursor: Key,
    /// Keys behind the cursor that were written after they were last sent.
    changed_keys: BTreeSet<Key>,
    retry_cursor: ExportCursor,
    ledger_cursor: ExportCursor,
    /// The bytes written to the range since the last chunk was read, except while the rate limit delayed the next.
    written_bytes: usize,
    /// The growth of the range since the last chunk was read.
    grown_bytes: i64,
    /// The group's write index at the previous step.
    write_index: LogIndex,
    /// The group counts as idle from this time, unless it takes a write.
    idle_at: MonotonicTime,
    /// The pacer allows the next step at this time.
    resume_at: MonotonicTime,
}

/// What happens to the next chunk after a step of the copy.
enum ChunkState {
    Open,
    Full,
    /// It holds everything that the destination lacks, and is sent in the handoff.
    Last,
}

enum Phase {
    Copying(Box<CopyProgress>),
    Sealed {
        generation: u64,
    },
    /// The destination owns the range and has answered [`Reply::Resolving`], so requests are redirected.
    Activated {
        generation: u64,
    },
}

pub(super) struct Outgoing {
    pub(super) range: KeyRange,
    pub(super) destination: GroupId,
    phase: Phase,
    /// The step that the destination has not accepted yet.
    pending_step: Option<Step>,
    /// When the pending step was first sent.
    pending_since: Option<MonotonicTime>,
    /// `None` while a call is in flight.
    pub(super) next_step_at: Option<MonotonicTime>,
}

impl Outgoing {
    pub(super) fn from_record(
        SealedRecord { id, route, handoff }: SealedRecord,
        next_step_at: Option<MonotonicTime>,
    ) -> (MigrationId, Self) {
        let Route { range, group_id: destination, generation } = route;
        let phase = Phase::Sealed { generation };
        let pending_step = Some(Step::Activate(handoff));
        (id, Self { range, destination, phase, pending_step, pending_since: None, next_step_at })
    }

    /// Returns the highest generation of the leaves that a seal has retired.
    pub(super) fn get_sealed_generation(&self) -> Option<u64> {
        if let Phase::Sealed { generation } = self.phase { Some(generation - 1) } else { None }
    }

    /// Returns a timestamp below that of every change that the destination of a sealed migration makes to the range.
    pub(super) fn get_resolved_bound(&self) -> Option<Timestamp> {
        let Some(Step::Activate(handoff)) = &self.pending_step else { return None };
        Some(
            handoff
                .intents
                .iter()
                .filter_map(|(record, _)| record.get_resolved_bound())
                .fold(handoff.high_water, Ord::min),
        )
    }

    pub(super) fn is_sealed(&self) -> bool {
        matches!(self.phase, Phase::Sealed { .. })
    }

    pub(super) fn record_change(&mut self, key: &Key, size_bytes: usize, grown_bytes: i64) {
        let Phase::Copying(copy) = &mut self.phase else { return };
        if self.range.contains(key) {
            copy.grown_bytes += grown_bytes;
            if self.next_step_at.is_none() || copy.item_cursor >= self.range.end {
                copy.written_bytes += key.len() + size_bytes;
            }
            if *key < copy.item_cursor {
                copy.changed_keys.insert(key.clone());
            }
        }
    }
}

impl PartitionLeader {
    /// Starts to migrate `range`, which consists of whole leaves. They can still split.
    pub(crate) fn start_migration(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: KeyRange,
        destination: GroupId,
    ) -> Result<(), String> {
        let is_active = context.map.groups.get(&destination).is_some_and(|group| group.is_active);
        if !is_active || destination == self.group_id || destination == GroupId::CONTROLLER {
            return Err(format!("group_id={destination} is not another active data group"));
        }
        if self.migrations.overlaps(&range) {
            return Err("the leaf is already migrating".into());
        }
        if self.migrations.outgoing.len() >= MAX_OUTGOING_COUNT {
            return Err(format!("group_id={} already has {MAX_OUTGOING_COUNT} outgoing migrations", self.group_id));
        }
        let id = MigrationId {
            source: self.group_id,
            term: context.store.get_term(),
            ordinal: self.migrations.issue_ordinal(),
        };
        let generation = self.get_generation(&range);
        let outgoing = Outgoing {
            phase: Phase::Copying(Box::new(CopyProgress {
                item_cursor: range.start.clone(),
                ..CopyProgress::default()
            })),
            pending_step: Some(Step::Reserve {
                range: range.clone(),
                generation,
                archive_settings: self.change_log.get_settings().clone(),
            }),
            range,
            destination,
            pending_since: None,
            next_step_at: Some(context.now),
        };
        self.migrations.outgoing.insert(id, outgoing);
        self.migrations.pacer.is_slowed = false;
        Ok(())
    }

    fn get_generation(&self, range: &KeyRange) -> u64 {
        self.tree.leaves.iter_overlapping(range).map(|(_, leaf)| leaf.record.generation).max().unwrap_or_default()
    }

    pub(super) fn advance_outgoing(&mut self, context: &mut LeaderContext<'_>, id: MigrationId) {
        let mut outgoing = self.migrations.outgoing.remove(&id).expect("the caller has found the migration");
        let mut next_step_at = context.now + BACKGROUND_STEP_INTERVAL;
        if let Phase::Copying(copy) = &mut outgoing.phase {
            let has_timed_out = copy.oversized_since.is_some_and(|time| context.now - time >= STEP_TIMEOUT);
            if has_timed_out || context.map.is_table_dropped(TableId::from_key(&outgoing.range.start)) {
                return self.abort_migration(context, id, outgoing.destination);
            }
            let unsent = KeyRange { start: copy.item_cursor.clone(), end: outgoing.range.end.clone() };
            if outgoing.pending_step.is_none()
                && context.store.prepare_scan_step(ITEMS, &unsent, self.config.chunk_size_bytes)
            {
                match self.advance_copy(context, &outgoing.range, copy) {
                    ChunkState::Open => next_step_at = next_step_at.max(copy.resume_at),
                    ChunkState::Full => {
                        let next_chunk = Chunk { sequence: copy.chunk.sequence + 1, ..Chunk::default() };
                        outgoing.pending_step = Some(Step::Stage(std::mem::replace(&mut copy.chunk, next_chunk)));
                    }
                    ChunkState::Last => {
                        let floor = copy.retry_cursor.floor.max(copy.ledger_cursor.floor);
                        let last_chunk = std::mem::take(&mut copy.chunk);
                        return self.seal_migration(context, id, outgoing, last_chunk, floor);
                    }
                }
            }
        }
        match &outgoing.pending_step {
            Some(step) => {
                outgoing.pending_since.get_or_insert(context.now);
                self.send_step(context, outgoing.destination, id, step);
            }
            None => outgoing.next_step_at = Some(next_step_at),
        }
        self.migrations.outgoing.insert(id, outgoing);
    }

    fn advance_copy(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        copy: &mut CopyProgress,
    ) -> ChunkState {
        let configured_bytes = self.config.chunk_size_bytes;
        let write_index = context.store.get_write_index();
        if std::mem::replace(&mut copy.write_index, write_index) != write_index {
            copy.idle_at = context.now + IDLE_DURATION;
        }
        // Records are exempt from the rate limit, so their steps are small only for the sake of the group's writes.
        let usual_bytes = if context.now >= copy.idle_at && copy.item_cursor >= range.end {
            configured_bytes
        } else {
            ((context.map.settings.migration_rate / CHUNKS_PER_SECOND) as usize)
                .clamp(configured_bytes.div_ceil(MIN_CHUNK_DIVISOR), configured_bytes)
        };
        let is_complete = self.fill_chunk(context, range, copy, usual_bytes);
        let size_bytes = get_encoded_bytes(&copy.chunk);
        let unsealed_state = if size_bytes < usual_bytes / 2 { ChunkState::Open } else { ChunkState::Full };
        if !is_complete {
            return unsealed_state;
        }
        if size_bytes > usual_bytes / 2 && copy.deferred_seal_count < MAX_DEFERRED_SEAL_COUNT {
            copy.deferred_seal_count += 1;
            context.counters.deferred_seal_count += 1;
            return ChunkState::Full;
        }
        if self.can_seal(context.store, range) {
            return ChunkState::Last;
        }
        context.counters.oversized_handoff_count += u64::from(copy.oversized_since.is_none());
        copy.oversized_since.get_or_insert(context.now);
        copy.resume_at = context.now + SEAL_RETRY_DELAY;
        unsealed_state
    }

    /// Adds to the next chunk, and returns whether the destination has all items and records once it has that chunk.
    fn fill_chunk(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        copy: &mut CopyProgress,
        usual_bytes: usize,
    ) -> bool {
        let chunk = &mut copy.chunk;
        let grown_bytes = usize::try_from(std::mem::take(&mut copy.grown_bytes)).unwrap_or(0);
        let catch_up_bytes = CATCH_UP_FACTOR * std::mem::take(&mut copy.written_bytes) + grown_bytes;
        let mut budget_bytes = (usual_bytes + catch_up_bytes).min(self.config.chunk_size_bytes * MAX_CHUNK_GROWTH);
        if copy.item_cursor < range.end {
            let unsent =
                KeyRange { start: std::mem::replace(&mut copy.item_cursor, range.end.clone()), end: range.end.clone() };
            let mut size_bytes = 0;
            let pause_key = context.store.scan_step(ITEMS, &unsent, Direction::Forward, &mut |key, value| {
                chunk.items.push((Key::copy_from_slice(key), Some(Bytes::copy_from_slice(value))));
                size_bytes += key.len() + value.len();
                if size_bytes >= budget_bytes {
                    copy.item_cursor = get_next_key(key).min(range.end.clone());
                }
                size_bytes < budget_bytes
            });
            budget_bytes = budget_bytes.saturating_sub(size_bytes);
            copy.resume_at = self.migrations.pacer.pace_items(context, size_bytes.saturating_sub(grown_bytes));
            if let Some(pause_key) = pause_key {
                copy.item_cursor = pause_key;
                return false;
            }
        }
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        let store = &mut *context.store;
        for (log, cursor, records) in [
            (&self.retry_records, &mut copy.retry_cursor, &mut chunk.retry_records),
            (&self.ledger_records, &mut copy.ledger_cursor, &mut chunk.ledger_records),
        ] {
            records.extend(log.export_records(store, elapsed_ms, range, cursor, &mut budget_bytes));
        }
        if budget_bytes == 0 {
            if copy.item_cursor >= range.end {
                let pause = self.migrations.pacer.get_record_pause(self.migrations.outgoing.len() + 1);
                copy.resume_at = copy.resume_at.max(context.now + pause);
            }
            return false;
        }
        while budget_bytes > 0
            && let Some(key) = copy.changed_keys.pop_first()
        {
            let value = store.get(ITEMS, &key);
            budget_bytes = budget_bytes.saturating_sub(key.len() + value.as_ref().map_or(0, Bytes::len));
            chunk.items.push((key, value));
        }
        copy.changed_keys.is_empty()
    }

    fn seal_migration(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        outgoing: Outgoing,
        last_chunk: Chunk,
        floor: Timestamp,
    ) {
        let Outgoing { range, destination, .. } = outgoing;
        let route = Route { generation: self.get_generation(&range) + 1, range: range.clone(), group_id: destination };
        let record = self.log_seal(context, id, route, last_chunk, floor);
        self.migrations.outgoing.extend([Outgoing::from_record(record, None)]);
        self.retry_waiters_in(context, &range);
        self.advance_outgoing(context, id);
    }

    pub(crate) fn abort_unsealed_migrations(&mut self, context: &mut LeaderContext<'_>) {
        let unsealed =
            self.migrations.outgoing.iter().filter(|(_, outgoing)| matches!(outgoing.phase, Phase::Copying(_)));
        for (id, destination) in unsealed.map(|(&id, outgoing)| (id, outgoing.destination)).collect::<Vec<_>>() {
            self.abort_migration(context, id, destination);
        }
    }

    fn abort_migration(&mut self, context: &mut LeaderContext<'_>, id: MigrationId, destination: GroupId) {
        self.migrations.outgoing.remove(&id);
        context.counters.aborted_migration_count += 1;
        self.send_step(context, destination, id, &Step::Discard);
    }

    pub(super) fn handle_destination_reply(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        reply: Option<Reply>,
    ) {
        let Some(outgoing) = self.migrations.outgoing.get_mut(&id) else { return };
        let destination = outgoing.destination;
        let has_timed_out = outgoing.pending_since.is_some_and(|time| context.now - time >= STEP_TIMEOUT);
        match (&outgoing.phase, reply) {
            (Phase::Copying(copy), Some(Reply::Accepted)) => {
                outgoing.next_step_at = Some(copy.resume_at);
                outgoing.pending_step = None;
                outgoing.pending_since = None;
            }
            (&Phase::Sealed { generation }, Some(Reply::Resolving)) => {
                // The recovery of those intents can need this range, so its requests must not be held any longer.
                outgoing.phase = Phase::Activated { generation };
                outgoing.next_step_at = Some(context.now + RETRY_DELAY);
                let range = outgoing.range.clone();
                self.retry_waiters_in(context, &range);
            }
            (&Phase::Sealed { generation } | &Phase::Activated { generation }, Some(Reply::Accepted)) => {
                let range = outgoing.range.clone();
                let resolved = outgoing.get_resolved_bound().expect("a sealed migration keeps its handoff");
                let sequence = self.state.issue_timestamp(context);
                self.change_log.record_departure(context.store, context.map, [sequence, resolved]);
                self.migrations.outgoing.remove(&id);
                RecordKind::OutgoingMigration.delete_record(context.store, &encode(&id));
                context.store.write(Effect::DeleteRange { column: ITEMS, range: range.clone() });
                context.counters.migration_count += 1;
                let route = Route { range: range.clone(), group_id: destination, generation };
                context.outputs.push((Barrier::default(), LeaderOutput::PublishRoute(route)));
                self.retry_waiters_in(context, &range);
            }
            (Phase::Copying(_), reply) if reply == Some(Reply::Refused) || has_timed_out => {
                self.abort_migration(context, id, destination);
            }
            _ => {
                outgoing.next_step_at = Some(context.now + RETRY_DELAY);
            }
        }
    }
}
