//! Moves a range of leaves to another group while it keeps serving.
//!
//! The destination reserves the range. The source sends its items, then its retry records, then the items that have
//! changed meanwhile, until what is left is small. One entry in the source's log seals the migration: the leaves
//! become forwarders, and the rest is logged as a handoff. The destination activates the range from that handoff, and
//! only then does the source delete its copy and redirect the requests that it has queued.
//!
//! Invariant: only the source's log decides between seal and abort. An unsealed migration exists only in its leader's
//! memory, so the end of that leadership aborts it. The destination never decides on a timeout: it asks the source.

mod chunk_prefetch;
mod cold_ranges;
mod copy;
mod destination;
mod messages;
mod pacer;
mod recovery;
mod seal;
mod selection;
mod source;
mod suspension;
mod throttle;

pub use recovery::build_recovery_effects;
pub(crate) use recovery::{Settlement, is_settling, read_finished_recovery};
pub(crate) use suspension::SuspensionEvent;

use crate::change_log::ChangeLog;
use crate::config::PartitionConfig;
use crate::feed::Feeds;
use crate::group::Group;
use crate::intents::clock::{IntentClock, IntentTime};
use crate::intents::{IntentRecord, Intents};
use crate::layout::RecordKind;
use crate::migrated_ranges::MigratedRanges;
use crate::retention::RetainedRecords;
use crate::state::GroupState;
use crate::tree::Tree;
use bytes::Bytes;
use chunk_prefetch::ReceivedChunk;
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    Barrier, GroupId, GroupResponse, GroupResult, GroupStore, LeaderContext, LeaderOutput, MonotonicTime, RequestId,
    Timestamp, decode, encode,
};
use destination::Incoming;
use messages::{MigrationId, Reply, Step};
use pacer::Pacer;
use recovery::RecoveryReply;
use source::Outgoing;
use std::collections::BTreeMap;
use std::time::Duration;
use suspension::Suspension;

/// A turn has one step, so that no request waits for the steps of all migrations. An overloaded leader has few turns, so
/// there it has up to `MAX_STEPS_PER_TURN` of those that have waited this long.
const MAX_STEP_DELAY: Duration = Duration::from_millis(30);
pub(crate) const MAX_STEPS_PER_TURN: usize = 8;

pub(crate) struct Migrations {
    outgoing: BTreeMap<MigrationId, Outgoing>,
    incoming: BTreeMap<MigrationId, Incoming>,
    /// Each migration has at most one call in flight.
    calls: BTreeMap<u64, MigrationId>,
    prefetching_chunks: BTreeMap<RequestId, ReceivedChunk>,
    /// The outgoing copies wait for the disk to read changed keys.
    is_prefetching_changed_keys: bool,
    next_ordinal: u64,
    pacer: Pacer,
    suspension: Suspension,
}

/// What a group stores of a range. A greater value is a better copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RangeCopy {
    /// The range has migrated away.
    Absent,
    /// The items that an incoming migration has brought so far.
    Staged,
    /// The items of a leaf with this generation, which a migration may have sealed.
    Complete(u64),
}

/// Returns what a group stores of each range that it knows. The range of a sealed migration is also listed as absent.
pub fn list_stored_ranges(store: &mut dyn GroupStore) -> Vec<(KeyRange, RangeCopy)> {
    let tree = Tree::load(store, GroupId::default(), MonotonicTime::default());
    let Migrations { outgoing, incoming, .. } = Migrations::load(store, MonotonicTime::default());
    let leaves = tree.leaves.iter().map(|(range, leaf)| (range, RangeCopy::Complete(leaf.record.generation)));
    let sealed = outgoing
        .values()
        .filter_map(|sealed| Some((&sealed.range, RangeCopy::Complete(sealed.get_sealed_generation()?))));
    let staged = incoming.values().map(|migration| (migration.get_range(), RangeCopy::Staged));
    let departures = tree.list_departures().map(|range| (range, RangeCopy::Absent));
    leaves.chain(sealed).chain(staged).chain(departures).map(|(range, copy)| (range.clone(), copy)).collect()
}

/// Returns the intents and markers that sealed migrations hold, with their staged items.
pub(crate) fn list_sealed_intents(store: &mut dyn GroupStore) -> Vec<(IntentRecord, Option<Bytes>)> {
    seal::load_sealed_records(store).into_iter().flat_map(|record| record.handoff.intents).collect()
}

impl Migrations {
    pub(crate) fn load(store: &mut dyn GroupStore, now: MonotonicTime) -> Self {
        let outgoing = seal::load_sealed_records(store).into_iter();
        let incoming = RecordKind::IncomingMigration.load_records(store).into_iter();
        Self {
            outgoing: outgoing.map(|record| Outgoing::from_record(record, Some(now))).collect(),
            incoming: incoming.map(|record| Incoming::from_record(record, now)).collect(),
            calls: BTreeMap::new(),
            prefetching_chunks: BTreeMap::new(),
            is_prefetching_changed_keys: false,
            next_ordinal: 0,
            pacer: Pacer::default(),
            suspension: Suspension::default(),
        }
    }

    /// Also issues the ids of all calls of the leader.
    pub(crate) fn issue_ordinal(&mut self) -> u64 {
        self.next_ordinal += 1;
        self.next_ordinal
    }

    /// Sends `step` once everything that it was computed from is committed.
    fn send_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        clock: IntentClock,
        group_id: GroupId,
        id: MigrationId,
        step: &Step,
    ) {
        let call_id = self.issue_ordinal();
        self.calls.insert(call_id, id);
        let request = step.build_request(id, clock, context.now);
        context.emit_durably(LeaderOutput::Call { call_id, group_id, request });
    }

    /// Returns the ranges of all migrations, outgoing and incoming.
    pub(crate) fn list_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        let outgoing = self.outgoing.values().map(|migration| &migration.range);
        outgoing.chain(self.incoming.values().map(Incoming::get_range))
    }

    /// Returns the table and the [bound](Outgoing::get_resolved_bound) of each sealed migration.
    pub(crate) fn iterate_sealed_bounds(&self) -> impl Iterator<Item = (TableId, Timestamp)> {
        let migrations = self.outgoing.values();
        migrations
            .filter_map(|migration| Some((TableId::from_key(&migration.range.start), migration.get_resolved_bound()?)))
    }

    pub(crate) fn overlaps(&self, range: &KeyRange) -> bool {
        self.list_ranges().any(|other| other.overlaps(range))
    }

    fn find_outgoing(&self, key: &[u8]) -> Option<&Outgoing> {
        self.outgoing.values().find(|migration| migration.range.contains(key))
    }

    pub(crate) fn is_sealed(&self, key: &[u8]) -> bool {
        self.find_outgoing(key).is_some_and(Outgoing::is_sealed)
    }

    /// Returns whether `key` takes no new intent, so that the handoff of its migration becomes small enough.
    pub(crate) fn is_draining_intents(&self, key: &[u8], now: MonotonicTime) -> bool {
        self.find_outgoing(key).is_some_and(|migration| migration.is_draining_intents(now))
    }

    pub(crate) fn has_sealed_range(&self) -> bool {
        self.outgoing.values().any(Outgoing::is_sealed)
    }

    pub(crate) fn get_destination(&self, key: &[u8]) -> Option<GroupId> {
        self.find_outgoing(key).map(|migration| migration.destination)
    }

    /// Notes a write that left an item of `size_bytes`, which is `grown_bytes` larger than before.
    pub(crate) fn record_change(&mut self, key: &Key, size_bytes: usize, grown_bytes: i64) {
        self.outgoing.values_mut().for_each(|migration| migration.record_change(key, size_bytes, grown_bytes));
    }

    /// Notes the retry record of a write to `key`, whose result has `item_bytes`.
    pub(crate) fn record_retry_record(&mut self, key: &Key, item_bytes: usize) {
        self.outgoing.values_mut().for_each(|migration| migration.record_retry_record(key, item_bytes));
    }

    /// Returns the outgoing migration that has waited longest for a step that is due, as step `step_index` of a turn.
    pub(crate) fn take_due_step(&mut self, now: MonotonicTime, step_index: usize) -> Option<MigrationId> {
        let min_delay = if step_index == 0 { Duration::ZERO } else { MAX_STEP_DELAY };
        let is_due = |migration: &Outgoing| {
            migration.get_due_time(&self.pacer).is_some_and(|time| time <= now)
                && migration.next_step_at.is_some_and(|time| time + min_delay <= now)
        };
        let due_migrations = self.outgoing.iter_mut().filter(|(_, migration)| is_due(migration));
        let (&id, migration) = due_migrations.min_by_key(|(_, migration)| migration.next_step_at)?;
        migration.next_step_at = None;
        Some(id)
    }

    pub(crate) fn get_next_step(&self) -> Option<MonotonicTime> {
        let outgoing = self.outgoing.values().map(|migration| migration.get_due_time(&self.pacer));
        outgoing.chain(self.incoming.values().map(|migration| migration.next_check_at)).flatten().min()
    }
}

/// The destination of an outgoing migration has taken over its range.
pub(crate) struct Activation {
    /// The range whose waiters are now redirected.
    pub(crate) redirected_range: Option<KeyRange>,
    /// The source has deleted its copy, and forgotten the migration.
    pub(crate) has_ended: bool,
}

/// The sending side of a group's migrations. It returns what the waiting requests must learn, and retries none itself.
pub(crate) struct MigrationSource<'a> {
    group_id: GroupId,
    config: &'a PartitionConfig,
    migrations: &'a mut Migrations,
    state: &'a mut GroupState,
    tree: &'a mut Tree,
    intents: &'a mut Intents,
    records: &'a mut RetainedRecords,
    change_log: &'a ChangeLog,
    migrated_ranges: &'a mut MigratedRanges,
    feeds: &'a Feeds,
}

impl<'a> MigrationSource<'a> {
    pub(crate) fn new(group: &'a mut Group) -> Self {
        let Group { id, config, migrations, state, tree, intents, records, change_log, migrated_ranges, feeds, .. } =
            group;
        Self { group_id: *id, config, migrations, state, tree, intents, records, change_log, migrated_ranges, feeds }
    }
}

/// The receiving side of a group's migrations. It answers every step that another group sends.
pub(crate) struct MigrationDestination<'a> {
    group: &'a mut Group,
}

impl<'a> MigrationDestination<'a> {
    pub(crate) fn new(group: &'a mut Group) -> Self {
        Self { group }
    }

    /// Returns whether a sealed range may have returned, so that the caller must retry its waiters.
    pub(crate) fn handle_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        payload: &[u8],
    ) -> bool {
        let reply = match decode::<(MigrationId, Step, IntentTime)>(payload) {
            Ok((id, Step::Recovery(step), _)) => {
                let reply = self.group.execute_recovery_step(context, id, step);
                context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(&reply))));
                return matches!(reply, RecoveryReply::Reverted);
            }
            Ok(_) if self.group.is_settling => Reply::Busy,
            Ok((id, step, sent_at)) => {
                let source_clock = IntentClock::from_reading(sent_at, context.now);
                if let Some(incoming) = self.group.migrations.incoming.get_mut(&id) {
                    incoming.observe_source_clock(source_clock);
                }
                if let Step::Stage(chunk) = step {
                    self.prefetch_or_stage_chunk(context, request_id, ReceivedChunk::new(id, chunk, source_clock));
                    return false;
                }
                self.execute_step(context, id, step, source_clock)
            }
            Err(_) => Reply::Busy,
        };
        // The source deletes the range after an activation. A node with only that deletion could not salvage the range.
        let barrier = Barrier { needs_broadcast: true, ..Barrier::confirm_after(context.store.get_write_index()) };
        let result = Ok(GroupResponse::Internal(encode(&reply)));
        context.outputs.push((barrier, LeaderOutput::Reply { request_id, result }));
        false
    }
}

/// Passes the `result` of a step that `group` has sent to the side that has sent it.
pub(crate) fn handle_step_result(
    context: &mut LeaderContext<'_>,
    group: &mut Group,
    call_id: u64,
    result: GroupResult,
) -> Option<Activation> {
    let id = group.migrations.calls.remove(&call_id)?;
    let reply = if let Ok(GroupResponse::Internal(payload)) = result { decode(&payload).ok() } else { None };
    if id.source == group.id {
        return MigrationSource::new(group).handle_destination_reply(context, id, reply);
    }
    MigrationDestination::new(group).handle_source_reply(context, id, reply);
    None
}
