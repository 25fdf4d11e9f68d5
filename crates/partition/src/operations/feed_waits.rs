//! The waits of consistent index reads.
//!
//! Invariant: a wait succeeds only once the feed has every write that was acknowledged or read before the request arrived.

use super::BlockReason;
use crate::feed::RecordHash;
use crate::group::{Group, build_scan};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{ClusterMap, FeedResponse, FeedSchema, GroupError, LeaderContext, MonotonicTime, Timestamp};
use std::time::Duration;

/// A request is answered after this time, because its sender would take a longer silence for a failed leader.
const WAIT_TIMEOUT: Duration = Duration::from_millis(250);

/// What the tries of one waiting request have established.
pub(super) struct FeedWait {
    pub(super) timeout_at: MonotonicTime,
    /// Intents from this ordinal on were prepared after the first try.
    pub(super) arrival_ordinal: u64,
    /// No key below this one has an earlier intent.
    checked_key: Key,
    /// The clock of the leader once no key had an earlier intent.
    sequence: Option<Timestamp>,
}

fn check_feed(context: &LeaderContext<'_>, feed_id: TableId) -> Result<(), BlockReason> {
    match context.map.feeds.get_feed(feed_id) {
        Some(_) => Ok(()),
        None if context.map.is_table_dropped(feed_id) => Err(BlockReason::Refusal(GroupError::TableDropped)),
        None => Err(BlockReason::Refusal(GroupError::NotReady)),
    }
}

/// Returns the hash of the entries of all items in `item_range`, if they have only one.
fn find_entry_hash(map: &ClusterMap, feed_id: TableId, item_range: &KeyRange) -> Option<RecordHash> {
    let definition = &map.feeds.get_feed(feed_id)?.definition;
    let FeedSchema::Index(index) = &definition.schema else { return None };
    let table_schema = &map.tables.get(&definition.table_id)?.key_schema;
    Some(RecordHash::from_key(&index.build_local_hash_prefix(feed_id, table_schema, item_range)?))
}

impl FeedWait {
    pub(super) fn new(group: &Group, now: MonotonicTime) -> Self {
        let arrival_ordinal = group.intents.locks.get_next_ordinal();
        Self { timeout_at: now + WAIT_TIMEOUT, arrival_ordinal, checked_key: Key::EMPTY, sequence: None }
    }

    /// Executes one try of [`coppicedb_protocol::FeedRequest::AwaitVisibility`].
    pub(super) fn await_visibility(
        &self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        feed_id: TableId,
        ticket: &mut Option<Timestamp>,
    ) -> Result<FeedResponse, BlockReason> {
        check_feed(context, feed_id)?;
        if context.store.is_disk_full() {
            return Err(BlockReason::Refusal(GroupError::DiskFull));
        }
        group.feeds.record_reader(context.now);
        let ticket = *ticket.get_or_insert_with(|| group.state.issue_timestamp(context));
        let watermarks = group.feeds.get_watermarks(feed_id);
        if watermarks.visible < ticket && context.now < self.timeout_at {
            return Err(BlockReason::Feed);
        }
        Ok(FeedResponse::Visibility { ticket, watermarks })
    }

    /// Limits `range` to the first keys that the group owns, and succeeds once they have no earlier intent.
    fn await_earlier_intents(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        range: &mut KeyRange,
    ) -> Result<(), BlockReason> {
        // The range never grows, because keys that arrive between two tries can bring earlier intents.
        *range = group.find_owned_range(context, &build_scan(range.clone(), 1))?;
        let unchecked = KeyRange { start: (&range.start).max(&self.checked_key).clone(), end: range.end.clone() };
        if self.sequence.is_none()
            && !unchecked.is_empty()
            && let Some(key) = group.intents.locks.find_locked_key(&unchecked, Direction::Forward, self.arrival_ordinal)
        {
            self.checked_key = key.clone();
            return Err(BlockReason::Items([key].into()));
        }
        Ok(())
    }

    /// Returns whether the earlier records of the items in `range` have left the queue before the timeout.
    fn await_queue(
        &mut self,
        context: &LeaderContext<'_>,
        group: &Group,
        feed_id: TableId,
        range: &KeyRange,
    ) -> Result<bool, BlockReason> {
        let sequence = *self.sequence.get_or_insert_with(|| context.clock.get_latest());
        let hash = find_entry_hash(context.map, feed_id, range);
        match group.feeds.is_delivered(feed_id, sequence, hash) {
            false if context.now < self.timeout_at => Err(BlockReason::Feed),
            is_delivered => Ok(is_delivered),
        }
    }

    /// Executes one try of [`coppicedb_protocol::FeedRequest::AwaitDelivery`].
    pub(super) fn await_delivery(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        feed_id: TableId,
        range: &mut KeyRange,
    ) -> Result<FeedResponse, BlockReason> {
        check_feed(context, feed_id)?;
        self.await_earlier_intents(context, group, range)?;
        let earlier_owner_ids = group.feeds.list_earlier_owners(TableId::from_key(&range.start), feed_id);
        if earlier_owner_ids.is_none_or(|ids| !ids.is_empty()) {
            return Ok(FeedResponse::Delivery(None));
        }
        Ok(FeedResponse::Delivery(self.await_queue(context, group, feed_id, range)?.then(|| range.end.clone())))
    }

    /// Executes one try of [`coppicedb_protocol::FeedRequest::TraceDelivery`].
    pub(super) fn trace_delivery(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        feed_id: TableId,
        range: &mut KeyRange,
        is_earlier_owner: bool,
    ) -> Result<FeedResponse, BlockReason> {
        check_feed(context, feed_id)?;
        if !is_earlier_owner {
            self.await_earlier_intents(context, group, range)?;
        }
        Ok(match group.feeds.list_earlier_owners(TableId::from_key(&range.start), feed_id) {
            Some(earlier_owner_ids) if self.await_queue(context, group, feed_id, range)? => {
                FeedResponse::TracedDelivery { next_key: range.end.clone(), earlier_owner_ids }
            }
            _ => FeedResponse::Delivery(None),
        })
    }
}
