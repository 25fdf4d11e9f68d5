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
mod copy;
mod destination;
mod messages;
mod pacer;
mod seal;
mod selection;
mod source;

use crate::intents::IntentRecord;
use crate::intents::clock::{IntentClock, IntentTime};
use crate::layout::RecordKind;
use crate::leader::PartitionLeader;
use crate::tree::Tree;
use bytes::Bytes;
use chunk_prefetch::ReceivedChunk;
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{
    GroupId, GroupRequest, GroupResponse, GroupResult, GroupStore, LeaderContext, LeaderOutput, MonotonicTime,
    RequestId, Timestamp, decode, encode,
};
use destination::Incoming;
use messages::{MigrationId, Reply, Step};
use pacer::Pacer;
use source::Outgoing;
use std::collections::BTreeMap;

pub(crate) struct Migrations {
    outgoing: BTreeMap<MigrationId, Outgoing>,
    incoming: BTreeMap<MigrationId, Incoming>,
    /// Each migration has at most one call in flight.
    calls: BTreeMap<u64, MigrationId>,
    prefetching_chunks: BTreeMap<RequestId, ReceivedChunk>,
    next_ordinal: u64,
    pacer: Pacer,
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
            next_ordinal: 0,
            pacer: Pacer::default(),
        }
    }

    fn issue_ordinal(&mut self) -> u64 {
        self.next_ordinal += 1;
        self.next_ordinal
    }

    /// Returns the ranges of all migrations, outgoing and incoming.
    pub(crate) fn list_ranges(&self) -> impl Iterator<Item = &KeyRange> {
        let outgoing = self.outgoing.values().map(|migration| &migration.range);
        outgoing.chain(self.incoming.values().map(Incoming::get_range))
    }

    /// See [`Outgoing::get_resolved_bound`].
    pub(crate) fn iterate_sealed_bounds(&self) -> impl Iterator<Item = Timestamp> {
        self.outgoing.values().filter_map(Outgoing::get_resolved_bound)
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

    pub(crate) fn get_next_step(&self) -> Option<MonotonicTime> {
        let outgoing = self.outgoing.values().map(|migration| migration.next_step_at);
        outgoing.chain(self.incoming.values().map(|migration| migration.next_check_at)).flatten().min()
    }
}

impl PartitionLeader {
    /// Sends `step` once everything that it was computed from is committed.
    fn send_step(&mut self, context: &mut LeaderContext<'_>, group_id: GroupId, id: MigrationId, step: &Step) {
        let call_id = self.migrations.issue_ordinal();
        self.migrations.calls.insert(call_id, id);
        let request = GroupRequest::Internal(encode(&(id, step, self.intents.get_clock().read_time(context.now))));
        context.emit_durably(LeaderOutput::Call { call_id, group_id, request });
    }

    fn execute_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        id: MigrationId,
        step: Step,
        source_clock: IntentClock,
    ) -> Reply {
        match step {
            Step::CheckAlive if self.migrations.outgoing.contains_key(&id) => Reply::Accepted,
            Step::CheckAlive => Reply::Refused,
            _ if context.store.is_batch_full() => Reply::Busy,
            Step::Reserve { range, generation, archive_settings } => {
                self.adopt_archive_settings(context, archive_settings);
                self.reserve_range(context, id, range, generation, source_clock)
            }
            Step::Stage(chunk) => self.stage_chunk(context, id, chunk),
            Step::Activate(handoff) => self.activate_range(context, id, handoff),
            Step::Discard => self.discard_range(context, id),
        }
    }

    pub(crate) fn handle_migration_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        payload: &[u8],
    ) {
        let reply = match decode::<(MigrationId, Step, IntentTime)>(payload) {
            Ok((id, step, sent_at)) => {
                let source_clock = IntentClock::from_reading(sent_at, context.now);
                if let Some(incoming) = self.migrations.incoming.get_mut(&id) {
                    incoming.observe_source_clock(source_clock);
                }
                if let Step::Stage(chunk) = step {
                    return self.prefetch_or_stage_chunk(
                        context,
                        request_id,
                        ReceivedChunk::new(id, chunk, source_clock),
                    );
                }
                self.execute_step(context, id, step, source_clock)
            }
            Err(_) => Reply::Busy,
        };
        context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(&reply))));
    }

    pub(crate) fn handle_migration_reply(
        &mut self,
        context: &mut LeaderContext<'_>,
        call_id: u64,
        result: GroupResult,
    ) {
        let Some(id) = self.migrations.calls.remove(&call_id) else { return };
        let reply = if let Ok(GroupResponse::Internal(payload)) = result { decode(&payload).ok() } else { None };
        if id.source == self.group_id {
            self.handle_destination_reply(context, id, reply);
        } else {
            self.handle_source_reply(context, id, reply);
        }
    }

    pub(crate) fn advance_migrations(&mut self, context: &mut LeaderContext<'_>) {
        let now = context.now;
        let is_due = |time: &mut Option<MonotonicTime>| time.take_if(|time| *time <= now).is_some();
        // One step in each turn, so that no request waits for the steps of all migrations.
        let outgoing = self.migrations.outgoing.iter_mut().filter(|(_, migration)| migration.next_step_at.is_some());
        if let Some((&id, migration)) = outgoing.min_by_key(|(_, migration)| migration.next_step_at)
            && is_due(&mut migration.next_step_at)
        {
            self.advance_outgoing(context, id);
        }
        let incoming = self.migrations.incoming.iter_mut();
        for id in incoming
            .filter_map(|(id, migration)| is_due(&mut migration.next_check_at).then_some(*id))
            .collect::<Vec<_>>()
        {
            self.send_step(context, id.source, id, &Step::CheckAlive);
        }
    }
}
