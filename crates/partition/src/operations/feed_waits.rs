//! The waits of consistent index reads.
//!
//! Invariant: a wait succeeds only once the feed has every write that was acknowledged or read before the request arrived.

use super::BlockReason;
use crate::group::{Group, build_scan};
use coppicedb_model::{Direction, Key, KeyRange, TableId};
use coppicedb_protocol::{FeedResponse, GroupError, LeaderContext, MonotonicTime, Timestamp};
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

    /// Executes one try of [`coppicedb_protocol::FeedRequest::AwaitDelivery`].
    pub(super) fn await_delivery(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        feed_id: TableId,
        range: &mut KeyRange,
    ) -> Result<FeedResponse, BlockReason> {
        check_feed(context, feed_id)?;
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
        if !group.feeds.are_arrivals_delivered(feed_id) {
            return Ok(FeedResponse::Delivery(None));
        }
        let sequence = *self.sequence.get_or_insert_with(|| context.clock.get_latest());
        match group.feeds.is_delivered(feed_id, sequence) {
            true => Ok(FeedResponse::Delivery(Some(range.end.clone()))),
            false if context.now < self.timeout_at => Err(BlockReason::Feed),
            false => Ok(FeedResponse::Delivery(None)),
        }
    }
}
