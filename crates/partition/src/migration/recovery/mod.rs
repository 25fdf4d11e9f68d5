//! Reconciles a data group that an operator has restarted from a lagging replica with all other data groups.
//!
//! The survivor can have missed a seal, an activation, a part of a transaction, or changes that a backup has archived. So
//! its leader first *settles*. It undoes its own seals, and collects the claims of every other group, which also ends
//! their migrations with it. A source whose handoff the survivor never got takes its range back. One log entry then
//! gives up the ranges that have another owner, creates leaves for those that have none, and stores the report.
//! See `journal/decisions/851-recover-group.md`.
//!
//! Invariant: until that entry the group serves no request and takes no step of a migration, so its claims are constant.

mod claims;
mod peer;
mod ranges;

pub(super) use peer::{RecoveryReply, RecoveryStep};

use super::messages::{MigrationId, Step};
use super::seal::load_sealed_records;
use crate::group::Group;
use crate::layout::{ITEMS, METADATA, RecordKind};
use claims::{Owners, list_gaps};
use coppicedb_model::{Key, KeyRange, TableId};
use coppicedb_protocol::{
    Column, Effect, GroupId, GroupResponse, GroupResult, GroupStore, LeaderContext, LeaderOutput, LossReport,
    MonotonicTime, RangeMap, RecoveryProgress, Route, Term, decode, encode,
};
use peer::Claims;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The report lists transactions until their keys have this size, and as many bytes of the bounds of damaged ranges.
const MAX_REPORTED_KEY_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
enum RecoveryRecord {
    Requested,
    /// Every migration from an earlier term has been undone or forgotten here.
    Settling {
        first_term: Term,
    },
    Finished(LossReport),
}

impl RecoveryRecord {
    fn load_record(store: &mut dyn GroupStore) -> Option<Self> {
        RecordKind::Recovery.load_records(store).pop()
    }
}

/// Returns the effects that make the next leader of a data group settle, and that delete the survivor's `lost_ranges`.
/// Returns `None` if those have other keys than those of items, or too many for the report.
pub fn build_recovery_effects(lost_ranges: Vec<(Column, KeyRange)>) -> Option<Vec<Effect>> {
    let size_bytes: usize = lost_ranges.iter().map(|(_, range)| range.start.len() + range.end.len()).sum();
    if size_bytes > MAX_REPORTED_KEY_BYTES || lost_ranges.iter().any(|(column, _)| *column != ITEMS) {
        return None;
    }
    let build_put = |key, value| Effect::Put { column: METADATA, key, value };
    let mut effects = vec![build_put(RecordKind::Recovery.build_key(&[]), encode(&RecoveryRecord::Requested))];
    let ranges = Vec::from_iter(lost_ranges.into_iter().map(|(_, range)| range));
    // Further damage can cause a second recovery before the group has settled.
    effects.extend(
        ranges.first().map(|first| build_put(RecordKind::DamagedRanges.build_key(&first.start), encode(&ranges))),
    );
    effects.extend(ranges.into_iter().map(|range| Effect::DeleteRange { column: ITEMS, range }));
    Some(effects)
}

pub(crate) fn is_settling(store: &mut dyn GroupStore) -> bool {
    matches!(RecoveryRecord::load_record(store), Some(RecoveryRecord::Requested | RecoveryRecord::Settling { .. }))
}

/// Answers [`coppicedb_protocol::GroupCommand::ReadRecovery`] for a group that is not settling.
pub(crate) fn read_finished_recovery(store: &mut dyn GroupStore) -> RecoveryProgress {
    match RecoveryRecord::load_record(store) {
        Some(RecoveryRecord::Finished(report)) => RecoveryProgress::Finished(report),
        _ => RecoveryProgress::Absent,
    }
}

/// Joins adjacent ranges of one table. `ranges` are in key order.
fn join_ranges(ranges: impl Iterator<Item = KeyRange>) -> Vec<KeyRange> {
    let mut joined: Vec<KeyRange> = Vec::new();
    for range in ranges {
        let table_id = TableId::from_key(&range.start);
        match joined.last_mut().filter(|last| last.end == range.start && TableId::from_key(&last.start) == table_id) {
            Some(last) => last.end = range.end,
            None => joined.push(range),
        }
    }
    joined
}

/// The progress of one leader of a settling group. A later leader starts again.
pub(crate) struct Settlement {
    id: MigrationId,
    claims: BTreeMap<GroupId, Claims>,
    /// The calls of the current round, and their receivers.
    calls: BTreeMap<u64, GroupId>,
    next_round_at: MonotonicTime,
}

impl Settlement {
    /// Returns `None` unless the group must settle.
    pub(crate) fn load(context: &mut LeaderContext<'_>, group: &mut Group) -> Option<Self> {
        let term = match RecoveryRecord::load_record(context.store)? {
            RecoveryRecord::Requested => {
                // Even a committed seal may have no destination left, and the claims show the ones that have.
                load_sealed_records(context.store).into_iter().for_each(|record| group.revert_seal(context, record));
                let first_term = context.store.get_term();
                RecordKind::Recovery.put_record(context.store, &[], &RecoveryRecord::Settling { first_term });
                first_term
            }
            RecoveryRecord::Settling { first_term } => first_term,
            RecoveryRecord::Finished(_) => return None,
        };
        let id = MigrationId { source: group.id, term, ordinal: 0 };
        Some(Self { id, claims: BTreeMap::new(), calls: BTreeMap::new(), next_round_at: context.now })
    }

    pub(crate) fn get_next_round(&self) -> MonotonicTime {
        self.next_round_at
    }

    pub(crate) fn list_awaited_groups(&self, context: &LeaderContext<'_>) -> Vec<GroupId> {
        let group_ids = context.map.iterate_active_data_groups().map(|group| group.id);
        group_ids.filter(|id| *id != self.id.source && !self.claims.contains_key(id)).collect()
    }

    pub(crate) fn handle_call_result(&mut self, call_id: u64, result: GroupResult) {
        if let (Some(group_id), Ok(GroupResponse::Internal(payload))) = (self.calls.remove(&call_id), result)
            && let Ok(RecoveryReply::Claims(claims)) = decode(&payload)
        {
            self.claims.insert(group_id, claims);
        }
    }

    fn send_step(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        to: GroupId,
        id: MigrationId,
        step: RecoveryStep,
    ) {
        let call_id = group.migrations.issue_ordinal();
        self.calls.insert(call_id, to);
        let request = Step::Recovery(step).build_request(id, group.intents.get_clock(), context.now);
        context.emit_durably(LeaderOutput::Call { call_id, group_id: to, request });
    }

    /// Takes the next step if the previous round has ended. Returns whether the group has settled.
    pub(crate) fn run_round(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) -> bool {
        self.next_round_at = context.now + ROUND_INTERVAL;
        if !self.calls.is_empty() || context.store.is_batch_full() {
            return false;
        }
        for group_id in self.list_awaited_groups(context) {
            self.send_step(context, group, group_id, self.id, RecoveryStep::ListClaims);
        }
        let map = context.map;
        let is_map_current = !map.is_unconfirmed
            && map.drop_version >= group.state.get_drop_version()
            && self.claims.values().all(|claims| claims.map_version <= map.version);
        if !self.calls.is_empty() || !is_map_current {
            return false;
        }
        // The survivor can have missed the creation of a root, which every other claim overrules.
        group.create_roots(context);
        let owners = self.find_owners(group);
        for (id, route) in self.list_lost_handoffs(group) {
            let routes = owners.iterate_routes(&route.range).collect();
            self.send_step(context, group, id.source, id, RecoveryStep::RevertSeal { routes });
            self.claims.remove(&id.source);
        }
        if self.calls.is_empty() {
            self.finish_settlement(context, group, &owners);
        }
        self.calls.is_empty()
    }

    fn iterate_other_routes(&self) -> impl Iterator<Item = (GroupId, &Route)> {
        self.claims.iter().flat_map(|(&id, claims)| claims.routes.iter().map(move |route| (id, route)))
    }

    fn find_owners(&self, group: &Group) -> Owners {
        let own_routes = group.list_claimed_routes();
        let settling_ids = self.claims.iter().filter(|(_, claims)| claims.is_settling).map(|(&id, _)| id);
        let routes = self.iterate_other_routes().chain(own_routes.iter().map(|route| (group.id, route)));
        Owners::new(routes, settling_ids.chain([group.id]).collect())
    }

    /// Returns the sealed migrations to this group that the survivor has not activated.
    fn list_lost_handoffs(&self, group: &Group) -> Vec<(MigrationId, Route)> {
        let is_activated = |route: &Route| {
            group.tree.leaves.iter_overlapping(&route.range).any(|(_, leaf)| leaf.record.generation >= route.generation)
                || group.tree.get_departure_generation(&route.range) > Some(route.generation)
        };
        self.claims
            .values()
            .flat_map(|claims| &claims.seals)
            .filter(|(_, route)| !is_activated(route))
            .cloned()
            .collect()
    }

    /// Returns the ranges for which this group's tree may be wrong. Its other departures lead to intact groups, which
    /// know the way from there.
    fn list_uncertain_ranges(&self, group: &Group, owners: &Owners) -> Vec<KeyRange> {
        let mut ranges = RangeMap::default();
        let mut departures = RangeMap::default();
        for route in group.list_claimed_routes() {
            if owners.is_settling(route.group_id) {
                ranges.replace_range(route.range, ());
            } else {
                departures.insert(route.range, route.generation);
            }
        }
        for (_, route) in self.iterate_other_routes().filter(|(_, route)| route.group_id == group.id) {
            let earlier =
                departures.iter_overlapping(&route.range).filter(|(_, generation)| **generation <= route.generation);
            let returned = earlier.map(|(range, _)| range.intersect(&route.range));
            returned.chain(list_gaps(&departures, &route.range)).for_each(|range| ranges.replace_range(range, ()));
        }
        join_ranges(ranges.iter().map(|(range, ())| range.clone()))
    }

    fn finish_settlement(&mut self, context: &mut LeaderContext<'_>, group: &mut Group, owners: &Owners) {
        let mut report = LossReport::default();
        let own_transactions = group.list_pending_transactions(context);
        let mut ranges = self.list_uncertain_ranges(group, owners);
        ranges.retain(|range| !context.map.is_table_deleted(TableId::from_key(&range.start)));
        let routes = ranges.iter().flat_map(|range| owners.iterate_routes(range));
        let (won, ceded): (Vec<_>, Vec<_>) = routes.partition(|route| route.group_id == group.id);
        ceded.into_iter().for_each(|route| group.cede_range(context, route));
        report.owned_ranges = join_ranges(won.into_iter().map(|route| route.range));
        report.emptied_ranges =
            report.owned_ranges.iter().flat_map(|range| list_gaps(&group.tree.leaves, range)).collect();
        report.emptied_ranges.iter().for_each(|range| group.insert_leaves(context, None, range));
        report.emptied_ranges.extend(group.take_damaged_ranges(context));
        group.discard_incoming_migrations(context);
        let find_generation = |range: &KeyRange| owners.iterate_routes(range).map(|route| route.generation).max();
        group.publish_leaves(context, &KeyRange::ALL, |range| find_generation(range).unwrap_or_default());

        // The replies have carried the clocks of all other groups. The floor replaces the fences that were lost.
        let timestamp = group.state.issue_timestamp(context);
        group.state.raise_attempt_floor(context, timestamp);
        // The survivor can have missed the feed version of the ranges that it has won.
        group.feeds.raise_version(context.store, context.map.feeds.version);
        group.follow_backup_table(context);
        self.claims.values().for_each(|claims| group.adopt_archive_settings(context, claims.archive_settings.clone()));
        group.change_log.record_lost_changes(context.store);

        self.list_transactions(group, own_transactions, &mut report);
        RecordKind::Recovery.put_record(context.store, &[], &RecoveryRecord::Finished(report));
        group.is_settling = false;
    }

    /// The usual recovery of transactions resolves them, but it can no longer tell whether each was acknowledged.
    fn list_transactions(&self, group: &Group, mut transactions: peer::PendingTransactions, report: &mut LossReport) {
        let other_transactions = || self.claims.values().flat_map(|claims| &claims.transactions);
        for (&attempt, _) in
            other_transactions().filter(|(_, keys)| keys.iter().any(|key| group.tree.leaves.get(key).is_some()))
        {
            transactions.entry(attempt).or_default();
        }
        for (attempt, keys) in other_transactions() {
            transactions.entry(*attempt).and_modify(|known_keys| known_keys.extend(keys.iter().cloned()));
        }
        let mut size_bytes = 0;
        for keys in transactions.into_values() {
            let keys: Vec<Key> = keys.into_iter().filter(|key| TableId::from_key(key) != TableId::LEDGER).collect();
            size_bytes += keys.iter().map(|key| key.len()).sum::<usize>();
            if size_bytes <= MAX_REPORTED_KEY_BYTES {
                report.transactions.push(keys);
            } else {
                report.omitted_transaction_count += 1;
            }
        }
    }
}
