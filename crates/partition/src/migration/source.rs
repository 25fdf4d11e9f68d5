//! The sending side of a migration: its phases, and the step that each sends to the destination.

use super::copy::{ChunkState, CopyProgress};
use super::messages::{Chunk, MigrationId, Reply, Step};
use super::pacer::Pacer;
use super::seal::SealedRecord;
use super::throttle::Throttle;
use super::{Activation, MigrationSource};
use crate::layout::{ITEMS, RecordKind};
use crate::timer::BACKGROUND_STEP_INTERVAL;
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{Effect, GroupId, LeaderContext, LeaderOutput, MonotonicTime, Route, Timestamp, encode};
use std::ops::Range;
use std::time::Duration;

/// Two for each destination of the controller's widest plan.
const MAX_OUTGOING_COUNT: usize = 128;
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// An unsealed migration is aborted when the destination has accepted no step, or no handoff has fit, for this long.
const STEP_TIMEOUT: Duration = Duration::from_secs(10);
/// The range takes no new intent while its handoff has been too large for this long. The period ends well before a
/// request's deadline, because intents whose ledger is unavailable never drain.
const DRAIN_PERIOD: Range<Duration> = Duration::from_secs(1)..Duration::from_secs(3);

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
    /// The load with which the balancer has chosen the range. Any other migration never yields to a viral range.
    pub(super) initial_load: Option<f64>,
    pub(super) started_at: MonotonicTime,
    phase: Phase,
    /// The step that the destination has not accepted yet.
    pending_step: Option<Step>,
    /// When the pending step was first sent.
    pending_since: Option<MonotonicTime>,
    /// The pending step may have arrived or be in transit. Another copy could keep a slow link full for ever.
    is_maybe_received: bool,
    /// `None` while a call is in flight.
    pub(super) next_step_at: Option<MonotonicTime>,
}

impl Outgoing {
    pub(super) fn from_record(
        SealedRecord { id, route, handoff, revocable_indexes }: SealedRecord,
        next_step_at: Option<MonotonicTime>,
    ) -> (MigrationId, Self) {
        let Route { range, group_id: destination, generation } = route;
        let phase = Phase::Sealed { generation };
        let pending_step = Some(if revocable_indexes.is_empty() {
            Step::Activate(handoff)
        } else {
            Step::ActivateWithRevocableIntents(handoff, revocable_indexes)
        });
        (
            id,
            Self {
                range,
                destination,
                initial_load: None,
                started_at: MonotonicTime::default(),
                phase,
                pending_step,
                pending_since: None,
                is_maybe_received: false,
                next_step_at,
            },
        )
    }

    /// Returns the highest generation of the leaves that a seal has retired.
    pub(super) fn get_sealed_generation(&self) -> Option<u64> {
        if let Phase::Sealed { generation } = self.phase { Some(generation - 1) } else { None }
    }

    /// Returns a timestamp below that of every change that the destination of a sealed migration makes to the range.
    pub(super) fn get_resolved_bound(&self) -> Option<Timestamp> {
        let handoff = self.pending_step.as_ref()?.get_handoff()?;
        Some(
            handoff
                .intents
                .iter()
                .filter_map(|(record, _)| record.get_resolved_bound())
                .fold(handoff.high_water, Ord::min),
        )
    }

    /// Returns when the next step can run. One that reads items also waits for the rate limit.
    pub(super) fn get_due_time(&self, pacer: &Pacer) -> Option<MonotonicTime> {
        let reads_items = self.pending_step.is_none()
            && matches!(&self.phase, Phase::Copying(copy) if !copy.has_sent_items(&self.range));
        self.next_step_at.map(|time| if reads_items { time.max(pacer.rate_limit_at) } else { time })
    }

    /// Returns the keys that the first pass has yet to send, if there are any.
    pub(super) fn get_unsent_range(&self) -> Option<KeyRange> {
        let Phase::Copying(copy) = &self.phase else { return None };
        (!copy.has_sent_items(&self.range)).then(|| copy.get_unsent_range(&self.range))
    }

    pub(super) fn is_draining_intents(&self, now: MonotonicTime) -> bool {
        matches!(&self.phase, Phase::Copying(copy) if DRAIN_PERIOD.contains(&copy.measure_seal_delay(now)))
    }

    pub(super) fn is_sealed(&self) -> bool {
        matches!(self.phase, Phase::Sealed { .. })
    }

    /// Returns the copy if it includes `key`, and whether the rate limit delays its next step.
    fn find_copy(&mut self, key: &[u8]) -> Option<(&mut CopyProgress, bool)> {
        let Phase::Copying(copy) = &mut self.phase else { return None };
        let is_rate_limited = self.next_step_at.is_some() && !copy.has_sent_items(&self.range);
        self.range.contains(key).then_some((copy, is_rate_limited))
    }

    /// Returns the throttle for `key`, unless the copy waits for its rate limit and not for the writes.
    pub(super) fn find_throttle(&mut self, key: &[u8]) -> Option<&mut Throttle> {
        self.find_copy(key).filter(|(_, is_rate_limited)| !is_rate_limited).map(|(copy, _)| &mut copy.throttle)
    }

    pub(super) fn record_change(&mut self, key: &Key, size_bytes: usize, grown_bytes: i64) {
        if let Some((copy, is_rate_limited)) = self.find_copy(key) {
            copy.record_change(key, if is_rate_limited { 0 } else { key.len() + size_bytes }, grown_bytes);
        }
    }

    pub(super) fn record_retry_record(&mut self, key: &Key, item_bytes: usize) {
        if let Some((copy, false)) = self.find_copy(key) {
            copy.record_retry_record(item_bytes);
        }
    }
}

impl MigrationSource<'_> {
    /// Starts to migrate `range`, which consists of whole leaves. They can still split.
    pub(crate) fn start_migration(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: KeyRange,
        destination: GroupId,
    ) -> Result<(), String> {
        self.start_outgoing(context, range, destination, None)
    }

    /// Like [`Self::start_migration`], with [`Outgoing::initial_load`].
    pub(super) fn start_outgoing(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: KeyRange,
        destination: GroupId,
        initial_load: Option<f64>,
    ) -> Result<(), String> {
        let is_active = context.map.groups.get(&destination).is_some_and(|group| group.is_active);
        if !is_active || destination == self.group_id || destination == GroupId::CONTROLLER {
            return Err(format!("group_id={destination} is not another active data group"));
        }
        if self.migrations.overlaps(&range) {
            return Err("the leaf is already migrating".into());
        }
        if context.store.find_lost_range(ITEMS, &range, Direction::Forward).is_some() {
            return Err("every replica has lost an item of the leaf".into());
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
            phase: Phase::Copying(Box::new(CopyProgress::new(&range))),
            pending_step: Some(Step::Reserve {
                range: range.clone(),
                generation,
                archive_settings: self.change_log.get_settings().clone(),
            }),
            range,
            destination,
            initial_load,
            started_at: context.now,
            pending_since: None,
            is_maybe_received: false,
            next_step_at: Some(context.now),
        };
        if self.migrations.outgoing.is_empty() {
            self.records.forget_export_gaps();
        }
        self.migrations.pacer.is_urgent &= !self.migrations.outgoing.is_empty();
        self.migrations.outgoing.insert(id, outgoing);
        self.migrations.pacer.is_slowed = false;
        Ok(())
    }

    fn get_generation(&self, range: &KeyRange) -> u64 {
        self.tree.leaves.iter_overlapping(range).map(|(_, leaf)| leaf.record.generation).max().unwrap_or_default()
    }

    /// Runs the next step of the migration `id`. Returns its range if that step was the seal. The caller then retries
    /// the waiters of the range, and calls this again to send the handoff.
    pub(crate) fn advance_outgoing(&mut self, context: &mut LeaderContext<'_>, id: MigrationId) -> Option<KeyRange> {
        let mut outgoing = self.migrations.outgoing.remove(&id).expect("the caller has found the migration");
        if self.has_become_viral(context, &outgoing) || self.has_outgrown_destination(context, &outgoing) {
            self.abort_migration(context, id, outgoing.destination);
            return None;
        }
        let mut next_step_at = context.now + BACKGROUND_STEP_INTERVAL;
        if let Phase::Copying(copy) = &mut outgoing.phase {
            let has_timed_out = copy.measure_seal_delay(context.now) >= STEP_TIMEOUT;
            if has_timed_out || context.map.is_table_dropped(TableId::from_key(&outgoing.range.start)) {
                self.abort_migration(context, id, outgoing.destination);
                return None;
            }
            if outgoing.pending_step.is_none()
                && copy.prepare_step(
                    context.store,
                    &outgoing.range,
                    self.config.chunk_size_bytes,
                    self.migrations.pacer.is_urgent,
                )
            {
                match self.advance_copy(context, &outgoing.range, copy) {
                    ChunkState::Open => next_step_at = next_step_at.max(copy.get_resume_time()),
                    ChunkState::Full => outgoing.pending_step = Some(Step::Stage(copy.take_chunk())),
                    ChunkState::Last => {
                        let floor = copy.get_attempt_floor();
                        let last_chunk = copy.take_chunk();
                        return Some(self.seal_migration(context, id, outgoing, last_chunk, floor));
                    }
                }
            }
        }
        match &outgoing.pending_step {
            Some(step) => {
                outgoing.pending_since.get_or_insert(context.now);
                let check = step.create_check().filter(|_| outgoing.is_maybe_received);
                self.migrations.send_step(
                    context,
                    self.intents.get_clock(),
                    outgoing.destination,
                    id,
                    check.as_ref().unwrap_or(step),
                );
            }
            None => outgoing.next_step_at = Some(next_step_at),
        }
        self.migrations.outgoing.insert(id, outgoing);
        None
    }

    fn seal_migration(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        outgoing: Outgoing,
        last_chunk: Chunk,
        floor: Timestamp,
    ) -> KeyRange {
        let Outgoing { range, destination, .. } = outgoing;
        let route = Route { generation: self.get_generation(&range) + 1, range: range.clone(), group_id: destination };
        let record = self.log_seal(context, id, route, last_chunk, floor);
        self.migrations.outgoing.extend([Outgoing::from_record(record, None)]);
        range
    }

    pub(crate) fn abort_unsealed_migrations(&mut self, context: &mut LeaderContext<'_>) {
        self.abort_migrations_to(context, |_| true);
    }

    /// Aborts the unsealed migrations whose destinations satisfy `predicate`.
    pub(super) fn abort_migrations_to(&mut self, context: &mut LeaderContext<'_>, predicate: impl Fn(GroupId) -> bool) {
        let is_selected =
            |outgoing: &Outgoing| matches!(outgoing.phase, Phase::Copying(_)) && predicate(outgoing.destination);
        let unsealed = self.migrations.outgoing.iter().filter(|(_, outgoing)| is_selected(outgoing));
        for (id, destination) in unsealed.map(|(&id, outgoing)| (id, outgoing.destination)).collect::<Vec<_>>() {
            self.abort_migration(context, id, destination);
        }
    }

    pub(super) fn abort_migration(&mut self, context: &mut LeaderContext<'_>, id: MigrationId, destination: GroupId) {
        let phase = self.migrations.outgoing.remove(&id).map(|outgoing| outgoing.phase);
        assert!(matches!(phase, None | Some(Phase::Copying(_))), "migration id={id:?} is sealed and cannot be aborted");
        context.counters.aborted_migration_count += 1;
        self.migrations.send_step(context, self.intents.get_clock(), destination, id, &Step::Discard);
    }

    pub(super) fn handle_destination_reply(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        reply: Option<Reply>,
    ) -> Option<Activation> {
        let outgoing = self.migrations.outgoing.get_mut(&id)?;
        let destination = outgoing.destination;
        let has_timed_out = outgoing.pending_since.is_some_and(|time| context.now - time >= STEP_TIMEOUT);
        outgoing.is_maybe_received = matches!(reply, None | Some(Reply::Resolving));
        match (&outgoing.phase, reply) {
            (Phase::Copying(copy), Some(Reply::Accepted)) => {
                outgoing.next_step_at = Some(copy.get_resume_time().max(context.now));
                outgoing.pending_step = None;
                outgoing.pending_since = None;
            }
            (&Phase::Sealed { generation }, Some(Reply::Resolving)) => {
                // The recovery of those intents can need this range, so its requests must not stay queued.
                outgoing.phase = Phase::Activated { generation };
                outgoing.next_step_at = Some(context.now + RETRY_DELAY);
                return Some(Activation { redirected_range: Some(outgoing.range.clone()), has_ended: false });
            }
            (&Phase::Sealed { generation } | &Phase::Activated { generation }, Some(Reply::Accepted)) => {
                let range = outgoing.range.clone();
                let resolved = outgoing.get_resolved_bound().expect("a sealed migration keeps its handoff");
                let sequence = self.state.issue_timestamp(context);
                self.migrated_ranges.record_takeover(context.store, context.map, sequence, resolved);
                self.migrations.outgoing.remove(&id);
                RecordKind::OutgoingMigration.delete_record(context.store, &encode(&id));
                context.store.write(Effect::DeleteRange { column: ITEMS, range: range.clone() });
                context.counters.migration_count += 1;
                let route = Route { range: range.clone(), group_id: destination, generation };
                context.emit_now(LeaderOutput::PublishRoute(route));
                // A redirect returns a credit, which its gateway would use for the leaves that are still migrating.
                let redirected_range = (!self.migrations.suspension.is_active()).then_some(range);
                return Some(Activation { redirected_range, has_ended: true });
            }
            (Phase::Copying(_), reply) if reply == Some(Reply::Refused) || has_timed_out => {
                self.abort_migration(context, id, destination);
            }
            _ => {
                outgoing.next_step_at = Some(context.now + RETRY_DELAY);
            }
        }
        None
    }
}
