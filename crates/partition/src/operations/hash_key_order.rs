//! Orders the writes to one hash key in a stream that is sharded by hash key.
//!
//! Invariant: a write or a prepare executes only after every owner of its hash key has ended the intents that it had
//! there when the request arrived, and after the clock has passed those of the other owners. Every write that was
//! acknowledged before then has a record with a lower sequence.

use super::{BlockReason, Purpose};
use crate::group::Group;
use coppicedb_model::{Key, KeyRange, WriteKind, get_hash_prefix};
use coppicedb_protocol::{
    AttemptId, FeedRequest, FeedResponse, GroupError, GroupRequest, GroupResponse, GroupResult, ItemWrite,
    LeaderContext, LeaderOutput, RangeMap,
};
use std::collections::BTreeSet;

/// The first format version that has [`FeedRequest::AwaitIntents`].
const MIN_FORMAT_VERSION: u32 = 10;
/// A response lists at most this many ranges, and a request starts at most this many calls at a time.
const MAX_RANGE_COUNT: usize = 32;

/// What the tries of one write or prepare have established.
pub(super) struct HashKeyWait {
    /// Intents from this ordinal on were prepared after the first try.
    arrival_ordinal: u64,
    /// The parts of the hash keys that can still have earlier intents.
    open_ranges: RangeMap<()>,
    pending_call_ids: Vec<u64>,
}

/// Returns the range of the hash key that `write` changes, if its stream orders that key.
fn find_ordered_range(context: &LeaderContext<'_>, write: &ItemWrite) -> Option<KeyRange> {
    let mut streams = context.map.feeds.iterate_open_feeds(&write.key).filter_map(|feed| feed.get_stream());
    let is_ordered = streams.any(|stream| stream.is_sharded_by_hash_key && stream.key_schema.sort_key.is_some())
        && !matches!(write.action.kind, WriteKind::Check);
    is_ordered.then(|| KeyRange::from_prefix(get_hash_prefix(&write.key)))
}

/// Returns the parts of `range` that `group` owns, once they have no change that was prepared before `ordinal`.
/// The intents of `own_attempt` do not count.
fn await_owned_ranges(
    group: &mut Group,
    range: &KeyRange,
    ordinal: u64,
    own_attempt: Option<AttemptId>,
) -> Result<Vec<KeyRange>, BlockReason> {
    if let Some(key) = group.intents.locks.find_latest_change(range, ordinal, own_attempt) {
        return Err(BlockReason::Items([key].into()));
    }
    Ok(group.list_owned_parts(range))
}

/// Executes one try of [`FeedRequest::AwaitIntents`].
pub(super) fn await_intents(
    context: &mut LeaderContext<'_>,
    group: &mut Group,
    range: &KeyRange,
    arrival_ordinal: u64,
    own_attempt: Option<AttemptId>,
) -> Result<FeedResponse, BlockReason> {
    group.check_ownership(context, [&range.start], Purpose::Access)?;
    let mut ranges = await_owned_ranges(group, range, arrival_ordinal, own_attempt)?;
    ranges.truncate(MAX_RANGE_COUNT);
    Ok(FeedResponse::SettledRanges { ranges, sequence: context.clock.get_latest() })
}

impl HashKeyWait {
    /// Succeeds once `writes` follow all earlier writes to their hash keys. `attempt_and_priority` is that of a prepare.
    pub(super) fn await_earlier_writes(
        wait: &mut Option<Box<Self>>,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        writes: &[ItemWrite],
        attempt_and_priority: Option<(AttemptId, AttemptId)>,
    ) -> Result<(), BlockReason> {
        if wait.is_none() && !context.map.feeds.is_empty() {
            let arrival_ordinal = group.intents.locks.get_next_ordinal();
            for range in writes.iter().filter_map(|write| find_ordered_range(context, write)) {
                let create_wait = || {
                    Box::new(Self { arrival_ordinal, open_ranges: RangeMap::default(), pending_call_ids: Vec::new() })
                };
                wait.get_or_insert_with(create_wait).open_ranges.replace_range(range, ());
            }
        }
        let Some(wait) = wait else { return Ok(()) };
        if !wait.pending_call_ids.is_empty() {
            return Err(BlockReason::OtherOwners(Vec::new()));
        }
        let own_attempt = attempt_and_priority.map(|(attempt, _)| attempt);
        for range in Vec::from_iter(wait.open_ranges.iter().map(|(range, ())| range.clone())) {
            let owned_ranges = await_owned_ranges(group, &range, wait.arrival_ordinal, own_attempt)?;
            owned_ranges.iter().for_each(|range| wait.open_ranges.remove_range(range));
        }
        if wait.open_ranges.is_empty() || context.format_version < MIN_FORMAT_VERSION {
            return Ok(());
        }
        // An owner answers for all its ranges of a hash key, so each round of calls reaches more of the others.
        let mut receivers = BTreeSet::new();
        let starts = wait.open_ranges.iter().map(|(range, ())| &range.start);
        let starts =
            starts.filter(|start| receivers.insert((get_hash_prefix(start), context.routes.find_group(start))));
        let build_request = |start: &Key| {
            let range = KeyRange { start: start.clone(), end: KeyRange::from_prefix(get_hash_prefix(start)).end };
            (group.migrations.issue_ordinal(), FeedRequest::AwaitIntents { range, attempt_and_priority })
        };
        Err(BlockReason::OtherOwners(starts.take(MAX_RANGE_COUNT).map(build_request).collect()))
    }

    /// Sends the requests of [`BlockReason::OtherOwners`].
    pub(super) fn start_calls(&mut self, context: &mut LeaderContext<'_>, calls: Vec<(u64, FeedRequest)>) {
        for (call_id, request) in calls {
            self.pending_call_ids.push(call_id);
            context.emit_now(LeaderOutput::CallOwner { call_id, request: GroupRequest::Feed(Box::new(request)) });
        }
    }

    /// Returns `None` if the call is that of an earlier request with the same id. An error refuses the waiting request.
    pub(super) fn handle_call_result(
        &mut self,
        context: &mut LeaderContext<'_>,
        call_id: u64,
        result: GroupResult,
    ) -> Option<Result<(), GroupError>> {
        let index = self.pending_call_ids.iter().position(|&id| id == call_id)?;
        self.pending_call_ids.swap_remove(index);
        Some(match &result {
            Ok(GroupResponse::Feed(response)) if let FeedResponse::SettledRanges { ranges, sequence } = &**response => {
                context.clock.observe_timestamp(*sequence);
                ranges.iter().for_each(|range| self.open_ranges.remove_range(range));
                Ok(())
            }
            Err(GroupError::Contended) => Err(GroupError::Contended),
            // Any other error describes the other group, or would claim that the request may have been executed.
            _ => Err(GroupError::NotReady),
        })
    }
}
