//! Point reads, read transactions and scans.
//!
//! Invariant: no read passes an intent that was logged before the read arrived, because its transaction may already
//! be acknowledged. Its barrier includes the entry that ended the intent.

use super::{BlockReason, Purpose, TryResult, read_item};
use crate::group::{Group, check_items_known, stop_before_lost_item};
use crate::layout::ITEMS;
use crate::queue::Queues;
use crate::queue::ReadLock;
use crate::shape::Access;
use bytes::BytesMut;
use coppicedb_model::{Direction, Item, Key, KeyRange, POSITION_BYTES, TableId, get_next_key};
use coppicedb_protocol::{
    AttemptId, Barrier, GroupRequest, GroupResponse, Keys, LeaderContext, LogIndex, MonotonicTime, ReadMode,
    ReadVersion, RequestId, ScanRequest,
};
use std::time::Duration;

/// The items of a page share allocations of this size.
const PAGE_CHUNK_BYTES: usize = 32 << 10;
/// A scan that has items returns them after this time, and leaves the rest of its range to another request.
const SCAN_TIMEOUT: Duration = Duration::from_millis(250);
/// Beside foreground requests, the reply to a Scan has this fraction of a step. Other messages wait behind it in the
/// turns of both nodes and in their connection.
const SHORT_REPLY_DIVISOR: usize = 2;

/// What the tries of a scan have read so far.
pub(super) struct ScanProgress {
    /// Intents from this ordinal on were prepared after the request arrived.
    arrival_ordinal: u64,
    timeout_at: MonotonicTime,
    items: Vec<Item>,
    /// The highest uncommitted entry on which the items depend.
    read_dependency: LogIndex,
    /// When the lock that blocked the previous try is in doubt.
    lock_in_doubt_at: Option<MonotonicTime>,
    has_waited_for_failure: bool,
}

impl ScanProgress {
    pub(super) fn new(now: MonotonicTime, arrival_ordinal: u64) -> Self {
        Self {
            arrival_ordinal,
            timeout_at: now + SCAN_TIMEOUT,
            items: Vec::new(),
            read_dependency: 0,
            lock_in_doubt_at: None,
            has_waited_for_failure: false,
        }
    }

    /// Returns when the scan stops waiting. One without items has nothing to return, and waits until its deadline.
    pub(super) fn get_timeout(&self) -> Option<MonotonicTime> {
        (!self.items.is_empty()).then_some(self.timeout_at)
    }
}

/// Returns the size of a step of `request`, and whether its reply ends with the first step.
fn plan_scan_step(context: &LeaderContext<'_>, group: &Group, request: &ScanRequest) -> (usize, bool) {
    // The gateway asks for the remainder, so the client's page is the same.
    let has_short_reply = !request.is_query() && context.budget.is_foreground_active(context.now.into());
    (group.config.chunk_size_bytes.div_ceil(if has_short_reply { SHORT_REPLY_DIVISOR } else { 1 }), has_short_reply)
}

/// Returns whether the request waits for its items to be read from the disk. A Query waits once for its page. A Scan
/// waits for each step, because its other segments would evict the rest of a page before it is used.
pub(super) fn prefetch_items(
    context: &mut LeaderContext<'_>,
    group: &Group,
    request: &GroupRequest,
    request_id: RequestId,
) -> bool {
    let GroupRequest::Scan(request) = request else {
        return context.store.prefetch_values(ITEMS, &mut request.iterate_item_keys(), request_id);
    };
    let size_bytes = if request.is_query() { usize::MAX } else { plan_scan_step(context, group, request).0 };
    let part =
        ScanRequest { max_size_bytes: size_bytes.min(request.max_size_bytes as usize) as u32, ..request.clone() };
    context.store.prefetch_range(ITEMS, &part, Item::read_size_bytes, request_id)
}

/// Removes `key`, if there is one, and the keys after it in scan order from `range`.
fn stop_before_key(range: &mut KeyRange, key: Option<&Key>, direction: Direction) {
    match (key, direction) {
        (Some(key), Direction::Forward) => range.end = key.clone(),
        (Some(key), Direction::Backward) => range.start = get_next_key(key),
        (None, _) => {}
    }
}

/// Returns a read lock that lasts for `timeout`, or for the configured minimum.
pub(super) fn create_read_lock(group: &Group, now: MonotonicTime, priority: AttemptId, timeout: Duration) -> ReadLock {
    let expires_at = now + timeout.max(group.config.read_lock_timeout);
    ReadLock { priority, change_count: group.changes.get_change_count(), expires_at }
}

/// Executes one try of a read, a validation or a scan.
pub(super) struct Reader<'a> {
    group: &'a mut Group,
    queues: &'a mut Queues,
}

impl<'a> Reader<'a> {
    pub(super) fn new(group: &'a mut Group, queues: &'a mut Queues) -> Self {
        Self { group, queues }
    }

    /// Returns the entry that must be committed before the items that were just read can leave: the latest that has
    /// written them, unlocked them (`unlock_index`) or made the group their owner.
    fn take_read_dependency(&self, context: &mut LeaderContext<'_>, unlock_index: LogIndex) -> LogIndex {
        context.store.take_read_dependency().max(self.group.ownership_index).max(unlock_index)
    }

    pub(super) fn try_read(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        keys: &Keys,
        mode: ReadMode,
        priority: AttemptId,
    ) -> TryResult {
        self.group.check_ownership(context, keys, Purpose::Access)?;
        check_items_known(context.store, keys)?;
        let is_locking = matches!(mode, ReadMode::Locking(_));
        let is_blocked = |key: &&Key| {
            self.group.intents.locks.is_locked(key)
                || (is_locking && self.queues.has_earlier_waiter(key, priority, request_id))
        };
        let blocking_keys: Keys = keys.iter().filter(is_blocked).cloned().collect();
        if !blocking_keys.is_empty() {
            return Err(BlockReason::Items(blocking_keys));
        }
        let items = keys.iter().map(|key| read_item(context.store, key)).collect();
        for key in keys {
            self.group.record_access(context, key, Access::Read);
            if let ReadMode::Locking(timeout) = mode {
                self.queues.add_read_lock(key, create_read_lock(self.group, context.now, priority, timeout));
            }
        }
        let dependency_index = self.take_read_dependency(context, self.group.intents.unlocks.get_index_of_keys(keys));
        self.group.intents.unlocks.audit_read(dependency_index, |key| keys.contains(key));
        let version = self.group.create_version(context, dependency_index);
        // The validation of a tentative read confirms the same term and commits what it has read.
        let barrier = match mode {
            ReadMode::Complete => Barrier::confirm_after(version.dependency_index),
            ReadMode::Tentative | ReadMode::Locking(_) => Barrier::default(),
        };
        Ok((GroupResponse::Items { items, version }, barrier))
    }

    pub(super) fn try_validate(
        &mut self,
        context: &mut LeaderContext<'_>,
        keys: &Keys,
        version: ReadVersion,
        priority: AttemptId,
    ) -> TryResult {
        let is_valid = (version.group_id, version.term) == (self.group.id, context.store.get_term())
            && self.group.check_ownership(context, keys, Purpose::Access).is_ok()
            && !self.group.changes.has_imported_since(version.change_count)
            && keys.iter().all(|key| {
                self.group.changes.is_unchanged_since(key, version.change_count)
                    || self.queues.is_read_locked_since(key, priority, version.change_count)
            });
        for key in keys {
            self.queues.remove_read_lock(key, priority);
        }
        let dependency_index = version.dependency_index.max(self.group.ownership_index);
        let barrier = if is_valid { Barrier::confirm_after(dependency_index) } else { Barrier::default() };
        Ok((GroupResponse::Validated(is_valid), barrier))
    }

    /// Adds to `progress` and shrinks `request` by what it has read, so that a later try continues from there.
    pub(super) fn try_scan(
        &mut self,
        context: &mut LeaderContext<'_>,
        request: &mut ScanRequest,
        progress: &mut ScanProgress,
    ) -> TryResult {
        progress.has_waited_for_failure |= progress.lock_in_doubt_at.take().is_some_and(|time| context.now >= time);
        let ScanProgress { arrival_ordinal, timeout_at, ref mut items, ref mut read_dependency, .. } = *progress;
        let mut is_limit_reached = false;
        let (max_step_bytes, has_short_reply) = plan_scan_step(context, self.group, request);
        if !request.range.is_empty() {
            let owned = self.group.find_owned_range(context, request)?;
            let mut readable = stop_before_lost_item(context.store, owned, request.direction)?;
            let locked_key = self.group.intents.locks.find_locked_key(&readable, request.direction, arrival_ordinal);
            stop_before_key(&mut readable, locked_key.as_ref(), request.direction);
            let mut first_key = None;
            let mut paused_key = None;
            let mut step_bytes = 0;
            let mut work_limit_key = None;
            if !readable.is_empty() {
                let is_feed = context.map.feeds.get_feed(TableId::from_key(&readable.start)).is_some();
                let mut chunk = BytesMut::new();
                work_limit_key = context.store.scan_step(ITEMS, &readable, request.direction, &mut |key, value| {
                    // The next step must start at an owned key. A redirect would discard the items so far.
                    if step_bytes >= max_step_bytes {
                        paused_key = Some(Key::copy_from_slice(key));
                        return false;
                    }
                    first_key.get_or_insert_with(|| Key::copy_from_slice(key));
                    if chunk.capacity() < value.len() {
                        chunk = BytesMut::with_capacity(value.len().max(PAGE_CHUNK_BYTES));
                    }
                    chunk.extend_from_slice(value);
                    let item = Item::from_encoded(chunk.split().freeze());
                    step_bytes += key.len() + value.len();
                    if is_feed && self.group.list_if_tombstone(key, &item) {
                        return true;
                    }
                    request.max_item_count = request.max_item_count.saturating_sub(1);
                    request.max_size_bytes = request.max_size_bytes.saturating_sub(item.get_size_bytes() as u32);
                    items.push(item);
                    is_limit_reached = request.max_item_count == 0 || request.max_size_bytes == 0;
                    !is_limit_reached
                });
            }
            stop_before_key(&mut readable, paused_key.as_ref(), request.direction);
            if let Some(key) = &work_limit_key {
                readable = readable.split_at(key, request.direction).0;
            }
            // A Query that finds nothing still loads its hash key. The start of a Scan has no hash key.
            let is_empty_query = items.is_empty() && !readable.is_empty() && readable.start.len() > POSITION_BYTES;
            if let Some(key) = first_key.as_ref().or(is_empty_query.then_some(&readable.start)) {
                self.group.record_access(context, key, Access::Read);
            }
            let unlock_index = self.group.intents.unlocks.get_index_of_range(&readable);
            *read_dependency = self.take_read_dependency(context, unlock_index).max(*read_dependency);
            self.group.intents.unlocks.audit_read(*read_dependency, |key| readable.contains(key));
            match request.direction {
                Direction::Forward => request.range.start = readable.end,
                Direction::Backward => request.range.end = readable.start,
            }
            let block_reason = if paused_key.is_some() {
                Some(BlockReason::StepLimit).filter(|_| !has_short_reply || items.is_empty())
            } else if work_limit_key.is_some() {
                Some(BlockReason::WorkLimit)
            } else {
                locked_key.filter(|_| !is_limit_reached).map(|key| {
                    progress.lock_in_doubt_at = Some(self.group.intents.compute_in_doubt_time(&key, context.now));
                    BlockReason::Items([key].into())
                })
            };
            if let Some(block_reason) = block_reason.filter(|_| items.is_empty() || context.now < timeout_at) {
                return Err(block_reason);
            }
        }
        let remainder = (!is_limit_reached && !request.range.is_empty()).then(|| request.range.clone());
        let execution_duration = (!progress.has_waited_for_failure).then(|| context.now + SCAN_TIMEOUT - timeout_at);
        let page =
            GroupResponse::Page { items: std::mem::take(items), is_limit_reached, remainder, execution_duration };
        Ok((page, Barrier::confirm_after(self.group.ownership_index.max(*read_dependency))))
    }
}
