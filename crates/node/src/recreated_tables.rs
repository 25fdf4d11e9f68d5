//! Looks for the other tries of a plain write whose table was deleted and created again.
//!
//! The old table's records can be in any group, and they no longer move, because every group logged the deletion before
//! the name became free. A retry always asks for them. A first try asks only if it is among the calls that a retry
//! executed on an old table, or if its date allows it to be a copy of a request to one. The node lists both once.
//!
//! Invariant: a write is routed only after every data group has shown that it has no record of the call.

use crate::calls::CallOrigin;
use crate::node::Node;
use crate::write_lookups::{LookupOwner, UNAVAILABLE_GROUP_REASON};
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{
    CallFingerprint, CallIdentity, ClientRequest, ClusterMap, FailureCause, GroupId, GroupRequest, GroupResponse,
    GroupResult, ItemWrite, Limit, MonotonicTime, Overload, RequestDate, TableKind,
};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{mem, time::Duration};

const MAX_QUEUED_WRITE_COUNT: u64 = 65_536;
/// A queued write is refused this long after its deadline, so that one pass over the queued writes refuses many.
const EXPIRY_DELAY: Duration = Duration::from_millis(100);
/// How often a write checks whether the node can start its lookup.
const LOOKUP_RETRY_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
pub(crate) struct RecreatedTableDeduplicator {
    tables: FxHashMap<TableId, RecreatedTable>,
    /// The tables that a job has yet to name. Their predecessors are unknown, since those are found by name.
    unpublished_table_ids: FxHashSet<TableId>,
    /// Writes that wait for a cluster map with their table and its final name, or for its listing.
    queued_writes: Vec<PendingWrite>,
    /// The time at which the queued writes are examined again.
    resume_at: Option<MonotonicTime>,
}

/// A table with the name of recently deleted ones.
#[derive(Default)]
struct RecreatedTable {
    predecessor_ids: Vec<TableId>,
    retried_calls: FxHashSet<CallFingerprint>,
    /// Of the requests that were executed on the predecessors.
    latest_date: Option<RequestDate>,
    /// The groups whose retried calls are incomplete, or `None` before the first write.
    unlisted_groups: Option<Vec<GroupListing>>,
}

struct GroupListing {
    group_id: GroupId,
    cursor: Key,
    is_in_flight: bool,
}

pub(crate) struct PendingWrite {
    pub token: u64,
    pub write: ItemWrite,
    pub call: CallIdentity,
    pub deadline: MonotonicTime,
}

impl RecreatedTableDeduplicator {
    pub fn apply_map(&mut self, map: &ClusterMap, now: MonotonicTime) {
        let mut predecessors: FxHashMap<&str, Vec<TableId>> = FxHashMap::default();
        for (&table_id, name) in &map.deleted_tables {
            predecessors.entry(name).or_default().push(table_id);
        }
        let mut previous_tables = mem::take(&mut self.tables);
        self.unpublished_table_ids.clear();
        for table in map.tables.values() {
            if table.get_kind() == TableKind::User && table.is_unpublished() {
                self.unpublished_table_ids.insert(table.id);
            }
            if let Some(predecessor_ids) = predecessors.remove(&*table.name) {
                let state = previous_tables.remove(&table.id).unwrap_or_default();
                self.tables.insert(table.id, RecreatedTable { predecessor_ids, ..state });
            }
        }
        self.schedule_resumption(now);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.resume_at
    }

    fn schedule_resumption(&mut self, time: MonotonicTime) {
        if !self.queued_writes.is_empty() {
            self.resume_at = Some(self.resume_at.map_or(time, |resume_at| resume_at.min(time)));
        }
    }
}

impl Node {
    pub(crate) fn start_write(&mut self, pending: PendingWrite) {
        let table_id = TableId::from_key(&pending.write.key);
        if table_id >= self.map.next_table_id {
            return self.enqueue_write(pending, "the node's cluster map does not have the table yet");
        }
        if self.recreated_tables.unpublished_table_ids.contains(&table_id) {
            return self.enqueue_write(pending, "the node's cluster map does not have the table's name yet");
        }
        let Some(table) = self.recreated_tables.tables.get(&table_id) else { return self.route_write(pending) };
        if pending.call.is_possible_retry()
            || table.retried_calls.contains(&CallFingerprint::from_call_id(pending.call.id))
            || pending.call.signed_at.is_some_and(|date| Some(date) <= table.latest_date)
        {
            if self.check_call_count(Limit::RetryLookups).is_err() {
                self.enqueue_write(pending, "the node has too many lookups for a table that was created again");
                return self.recreated_tables.schedule_resumption(self.now + LOOKUP_RETRY_DELAY);
            }
            self.start_lookup(LookupOwner::Write(pending), self.map.tables[&table_id].name.clone());
        } else if table.unlisted_groups.as_ref().is_some_and(Vec::is_empty) {
            self.route_write(pending);
        } else {
            self.request_listings(table_id);
            self.enqueue_write(pending, UNAVAILABLE_GROUP_REASON);
        }
    }

    pub(crate) fn resume_queued_writes(&mut self) {
        if self.recreated_tables.resume_at.take_if(|time| *time <= self.now).is_some() {
            mem::take(&mut self.recreated_tables.queued_writes)
                .into_iter()
                .for_each(|pending| self.start_write(pending));
        }
    }

    pub(crate) fn route_write(&mut self, PendingWrite { token, write, call, deadline }: PendingWrite) {
        self.route_request(token, ClientRequest::Write(write, call), deadline);
    }

    pub(crate) fn refuse_write(
        &mut self,
        PendingWrite { token, write, call, .. }: PendingWrite,
        cause: impl Into<FailureCause>,
    ) {
        self.router.refuse_request(token, &ClientRequest::Write(write, call), cause);
    }

    /// Queues `pending`, or refuses it with `reason` if its deadline has passed.
    fn enqueue_write(&mut self, pending: PendingWrite, reason: &'static str) {
        if pending.deadline <= self.now {
            return self.refuse_write(pending, reason);
        }
        let queued_count = self.recreated_tables.queued_writes.len() as u64;
        if queued_count >= MAX_QUEUED_WRITE_COUNT {
            let overload = Overload::new(Limit::NewTableWrites, None, queued_count, MAX_QUEUED_WRITE_COUNT);
            return self.refuse_write(pending, overload);
        }
        let resume_at = pending.deadline + EXPIRY_DELAY;
        self.recreated_tables.queued_writes.push(pending);
        self.recreated_tables.schedule_resumption(resume_at);
    }

    fn request_listings(&mut self, table_id: TableId) {
        let Some(table) = self.recreated_tables.tables.get_mut(&table_id) else { return };
        let listings = table.unlisted_groups.get_or_insert_with(|| {
            let group_ids = self.map.iterate_active_data_groups().map(|group| group.id);
            group_ids.map(|group_id| GroupListing { group_id, cursor: Key::EMPTY, is_in_flight: false }).collect()
        });
        let mut requests = Vec::new();
        for listing in listings.iter_mut().filter(|listing| !listing.is_in_flight) {
            listing.is_in_flight = true;
            let table_ids = table.predecessor_ids.clone();
            let cursor = listing.cursor.clone();
            requests.push((listing.group_id, GroupRequest::ListRetriedWrites { table_ids, cursor }));
        }
        for (group_id, request) in requests {
            self.start_call(CallOrigin::RetryListing { table_id, group_id }, group_id, request, None);
        }
    }

    /// A queued write asks for the next page, or repeats a failed request, when it is examined again.
    pub(crate) fn finish_listing_call(&mut self, table_id: TableId, group_id: GroupId, result: GroupResult) {
        let Some(table) = self.recreated_tables.tables.get_mut(&table_id) else { return };
        let Some(listings) = &mut table.unlisted_groups else { return };
        let Some(index) = listings.iter().position(|listing| listing.group_id == group_id) else { return };
        listings[index].is_in_flight = false;
        if let Ok(GroupResponse::RetriedWrites { fingerprints, cursor, latest_date }) = result {
            table.latest_date = table.latest_date.max(latest_date);
            table.retried_calls.extend(fingerprints);
            match cursor {
                Some(cursor) => listings[index].cursor = cursor,
                None => drop(listings.swap_remove(index)),
            }
        }
        if listings.iter().all(|listing| !listing.is_in_flight) {
            self.recreated_tables.schedule_resumption(self.now);
        }
    }
}
