//! Decides when a request is tried, and when it stops waiting. See [`crate::queue`] for the order.

use super::archive::Archiver;
use super::delegation::{Delegation, ask_delegation};
use super::evaluation::TurnBudget;
use super::feed::FeedExecutor;
use super::hash_key_order::HashKeyWait;
use super::pause::WritePause;
use super::prepare::Preparer;
use super::read::{Reader, prefetch_items};
use super::resolve::Resolver;
use super::write::Writer;
use super::{BlockReason, Operation, TryResult};
use crate::config::PartitionConfig;
use crate::group::Group;
use crate::queue::Queues;
use crate::queue_rates::QueueRates;
use crate::retried_writes::RetriedWrites;
use coppicedb_model::{Item, Key, KeyRange};
use coppicedb_protocol::{
    Barrier, FeedRequest, GroupError, GroupRequest, GroupResponse, GroupResult, LeaderContext, LeaderOutput, Limit,
    MAX_LEADER_WAIT, MonotonicTime, Overload, RequestId,
};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// A request yields if an item still has a younger holder this long after the wound, which may have been lost.
const WOUND_TIMEOUT: Duration = Duration::from_millis(100);
/// A prepare behind fewer requests is never refused for the rate of their queue.
const MIN_REFUSED_QUEUE_LENGTH: usize = 64;
/// A request that needs another owner of its hash key is refused while the group has this many calls to such owners.
const MAX_OWNER_CALL_COUNT: usize = 1_024;

/// Holds the requests that address keys from their arrival until their reply, and dispatches each try.
pub(crate) struct Scheduler {
    queues: Queues,
    queue_rates: QueueRates,
    request_budget: TurnBudget,
    /// Separate, so that new requests cannot keep a prepared transaction from committing.
    commit_budget: TurnBudget,
    pause: WritePause,
    retried_writes: RetriedWrites,
    /// A watermark or a queue can have advanced since the waiters for feeds were tried.
    has_feed_progress: bool,
    /// The waiter that has sent each call of [`BlockReason::OtherOwners`]. A request id can be stale.
    owner_calls: FxHashMap<u64, RequestId>,
}

impl Scheduler {
    pub(crate) fn new(config: &PartitionConfig) -> Self {
        Self {
            queues: Queues::default(),
            queue_rates: QueueRates::default(),
            request_budget: TurnBudget::default(),
            commit_budget: TurnBudget::default(),
            pause: WritePause::default(),
            retried_writes: RetriedWrites::new(config.retry_record_lifetime),
            has_feed_progress: false,
            owner_calls: FxHashMap::default(),
        }
    }

    fn create_writer<'a>(&'a mut self, group: &'a mut Group) -> Writer<'a> {
        Writer::new(group, &self.queues, &mut self.request_budget, &mut self.retried_writes)
    }

    fn create_preparer<'a>(&'a mut self, group: &'a mut Group) -> Preparer<'a> {
        Preparer::new(group, &mut self.queues, &mut self.request_budget)
    }

    fn create_resolver<'a>(&'a mut self, group: &'a mut Group) -> Resolver<'a> {
        Resolver::new(group, &mut self.queues, &mut self.commit_budget)
    }

    fn create_archiver<'a>(&'a mut self, group: &'a mut Group) -> Archiver<'a> {
        Archiver::new(group, &mut self.queues, &mut self.pause)
    }

    pub(crate) fn get_retried_writes(&self) -> &RetriedWrites {
        &self.retried_writes
    }

    /// Returns whether a request waits only for the next turn.
    pub(crate) fn has_runnable_waiter(&self) -> bool {
        !self.queues.paused_scans.is_empty() || !self.queues.deferred_writes.is_empty()
    }

    pub(crate) fn get_next_timeout(&self) -> Option<MonotonicTime> {
        self.queues.get_next_timeout().into_iter().chain(self.pause.get_timeout()).min()
    }

    pub(crate) fn take_request_ids(&mut self) -> Vec<RequestId> {
        self.queues.take_request_ids()
    }

    /// See [`Resolver::request_recoveries`].
    pub(crate) fn request_recoveries(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        self.create_resolver(group).request_recoveries(context);
    }

    pub(crate) fn remove_idle_queue_rates(&mut self, now: MonotonicTime) {
        self.queue_rates.remove_idle_items(now);
    }

    pub(crate) fn refuse_all_waiters(&mut self, context: &mut LeaderContext<'_>, overload: Overload) {
        for request_id in self.queues.list_waiters(&KeyRange::ALL) {
            self.queues.refuse_waiter(context, request_id, GroupError::Overloaded(overload));
        }
    }

    pub(crate) fn start_operation(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        request_id: RequestId,
        mut operation: Operation,
    ) {
        if let GroupRequest::Prepare(prepare) = &operation.request
            && let Err(error) = self.create_preparer(group).check_estimated_updates(prepare)
        {
            return context.reply_now(request_id, Err(error));
        }
        let is_prefetching = match &operation.request {
            GroupRequest::Archive(request) => {
                self.create_archiver(group).prefetch_archive_read(context.store, request, request_id)
            }
            GroupRequest::Feed(request) => FeedExecutor::new(group).prefetch_reads(context.store, request, request_id),
            request => prefetch_items(context, group, request, request_id),
        };
        if is_prefetching || operation.prefetch_records_once(context.store, &group.records, request_id) {
            return self.queues.add_waiter(request_id, Box::new(operation), context.now);
        }
        let result = self.try_operation(context, group, request_id, &mut operation);
        if let Some(block_reason) = send_reply(context, request_id, result) {
            context.counters.queued_request_count += 1;
            self.queues.add_waiter(request_id, Box::new(operation), context.now);
            self.enqueue_blocked_request(context, group, request_id, block_reason);
        }
    }

    /// Succeeds if the group can execute an operation now, whatever its keys are, and prepares the group for it.
    fn admit_operation(
        &self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        is_item_read: bool,
        is_item_write: bool,
    ) -> Result<(), BlockReason> {
        if context.map.drop_version < group.state.get_drop_version() || context.map.version < group.feeds.get_version()
        {
            return Err(BlockReason::Refusal(GroupError::NotReady));
        }
        if context.store.is_batch_full() && !is_item_read {
            return Err(BlockReason::FullBatch);
        }
        if self.pause.get_timeout().is_some() && is_item_write {
            return Err(BlockReason::Pause);
        }
        group.follow_backup_table(context);
        group.feeds.raise_version(context.store, context.map.feeds.version);
        Ok(())
    }

    /// Returns whether the group can delete an expired item now, whatever its key is.
    pub(crate) fn can_expire_items(&self, context: &mut LeaderContext<'_>, group: &mut Group) -> bool {
        self.admit_operation(context, group, false, true).is_ok()
    }

    /// Deletes `item`, the current value of `key`, for time to live. It does not wait if it is blocked.
    pub(crate) fn try_expire_item(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        key: &Key,
        item: &Item,
    ) -> Result<(), BlockReason> {
        self.admit_operation(context, group, false, true)?;
        self.create_writer(group).try_expire_item(context, key, item)
    }

    /// See [`Queues::start_expiry_wait`].
    pub(crate) fn start_expiry_wait(&mut self, key: &Key, deadline: MonotonicTime) {
        self.queues.start_expiry_wait(key, deadline);
    }

    pub(crate) fn end_expiry_wait(&mut self, key: &Key) {
        self.queues.end_expiry_wait(key);
    }

    fn try_operation(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        request_id: RequestId,
        operation: &mut Operation,
    ) -> TryResult {
        if context.now >= operation.deadline {
            return Err(BlockReason::Refusal(GroupError::Expired));
        }
        let request = &operation.request;
        self.admit_operation(context, group, request.is_item_read(), request.is_client_write())?;
        // Discards the dependencies of earlier requests.
        context.store.take_read_dependency();
        match &mut operation.request {
            GroupRequest::Read { keys, mode, priority } => {
                Reader::new(group, &mut self.queues).try_read(context, request_id, keys, *mode, *priority)
            }
            GroupRequest::Validate { keys, version, priority } => {
                Reader::new(group, &mut self.queues).try_validate(context, keys, *version, *priority)
            }
            GroupRequest::Scan(request) => {
                Reader::new(group, &mut self.queues).try_scan(context, request, &mut operation.scan_progress)
            }
            GroupRequest::Write { write, call } => {
                self.create_writer(group).try_write(context, write, *call, &mut operation.hash_key_wait).inspect(
                    |(response, _)| {
                        // A failed condition and a repeat change no item, and still log their result.
                        group.migrations.record_retry_record(&write.key, response.count_item_bytes());
                    },
                )
            }
            GroupRequest::Prepare(prepare) => {
                let (results, wait) = (&mut operation.saved_results, &mut operation.hash_key_wait);
                let result = self.create_preparer(group).try_prepare(context, request_id, prepare, results, wait);
                if let Some(delegation) = operation.delegation.as_deref().filter(|_| result.is_ok()) {
                    self.commit_delegated_keys(context, group, delegation);
                }
                if let Err(BlockReason::Items(keys)) = &result
                    && !operation.has_asked_votes
                    && keys
                        .iter()
                        .any(|key| self.queues.get_queue_length(key) >= group.config.min_delegation_queue_length)
                {
                    operation.has_asked_votes = ask_delegation(context, prepare);
                }
                match (&result, &operation.last_keys) {
                    (Ok(_), Some(keys)) => drop(group.intents.mark_fully_prepared(prepare.attempt, keys)),
                    (Err(BlockReason::Items(keys)), _) => {
                        self.create_preparer(group).ask_other_votes(context, operation, keys)
                    }
                    _ => {}
                }
                result
            }
            GroupRequest::OtherVotes { attempt, keys, timestamp } => {
                self.create_preparer(group).handle_other_votes(context, *attempt, keys, *timestamp);
                Ok((GroupResponse::Done, Barrier::default()))
            }
            GroupRequest::DelegateCommit { attempt, keys, timestamp } => {
                let delegation = Delegation { attempt: *attempt, keys: keys.clone(), timestamp: *timestamp };
                self.handle_delegation(context, group, delegation);
                Ok((GroupResponse::Done, Barrier::default()))
            }
            GroupRequest::Commit { attempt, keys, timestamp } => {
                self.create_resolver(group).try_commit(context, *attempt, keys, *timestamp)
            }
            GroupRequest::Release { attempt, keys } => self.create_resolver(group).try_release(context, *attempt, keys),
            GroupRequest::Revoke { attempt, keys } => self.create_resolver(group).try_revoke(context, *attempt, keys),
            GroupRequest::Withdraw { attempt, keys } => {
                self.create_resolver(group).try_withdraw(context, *attempt, keys)
            }
            GroupRequest::Probe { attempt, keys } => self.create_resolver(group).try_probe(context, *attempt, keys),
            GroupRequest::Decide { attempt, ledger_key, proposal } => {
                self.create_resolver(group).try_decide(context, *attempt, ledger_key, *proposal)
            }
            GroupRequest::Archive(request) => self.create_archiver(group).try_archive_request(context, request),
            GroupRequest::Feed(request) => {
                self.has_feed_progress |= matches!(
                    **request,
                    FeedRequest::Mark { .. }
                        | FeedRequest::MarkFeeds { .. }
                        | FeedRequest::ReadQueue { .. }
                        | FeedRequest::ReadQueueChunks { .. }
                        | FeedRequest::AcknowledgeQueue { .. }
                );
                FeedExecutor::new(group).try_request(context, request, &mut operation.feed_wait)
            }
            GroupRequest::Command(_)
            | GroupRequest::PollTask { .. }
            | GroupRequest::Ping
            | GroupRequest::Inspect(_)
            | GroupRequest::Internal(_)
            | GroupRequest::FindWrite { .. }
            | GroupRequest::ListRetriedWrites { .. } => {
                unreachable!("handle_request answers the requests that address no key")
            }
        }
    }

    fn handle_delegation(&mut self, context: &mut LeaderContext<'_>, group: &mut Group, delegation: Delegation) {
        context.clock.observe_timestamp(delegation.timestamp);
        self.commit_delegated_keys(context, group, &delegation);
        for request_id in self.queues.list_prepares(delegation.attempt) {
            if let Some(operation) = self.queues.get_operation_mut(request_id) {
                operation.delegation = Some(Box::new(delegation.clone()));
            }
        }
    }

    /// The coordinator's own commit applies the keys that this leaves, such as those for which the batch has no room.
    fn commit_delegated_keys(&mut self, context: &mut LeaderContext<'_>, group: &mut Group, delegation: &Delegation) {
        if let Some((keys, timestamp)) = delegation.find_commit(group) {
            let result = self.create_resolver(group).try_commit(context, delegation.attempt, &keys, timestamp);
            context.counters.delegated_commit_count += u64::from(result.is_ok());
        }
    }

    pub(crate) fn resume_prefetched_waiter(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        request_id: RequestId,
    ) {
        if let Some(operation) = self.queues.get_operation_mut(request_id)
            && !operation.prefetch_records_once(context.store, &group.records, request_id)
        {
            self.retry_waiter(context, group, request_id);
        }
    }

    /// Refuses the client's request whose prefetch has expired, unless it has meanwhile joined the queue of an item.
    /// The id can also be one of an earlier leadership.
    pub(crate) fn refuse_unprefetched_waiter(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &Group,
        request_id: RequestId,
    ) {
        if self.queues.get_waiter(request_id).is_some_and(|waiter| waiter.keys.is_empty())
            && self.queues.get_operation_mut(request_id).is_some_and(|operation| operation.request.is_client_request())
        {
            let overload = Overload::from_leader_wait(group.id, context.format_version);
            self.queues.refuse_waiter(context, request_id, GroupError::Overloaded(overload));
        }
    }

    fn retry_waiter(&mut self, context: &mut LeaderContext<'_>, group: &mut Group, request_id: RequestId) {
        let Some(mut operation) = self.queues.take_operation(request_id) else {
            return;
        };
        let result = self.try_operation(context, group, request_id, &mut operation);
        if let Ok((GroupResponse::Vote(_), _)) = &result
            && let Some(waiter) = self.queues.get_waiter(request_id)
        {
            waiter.keys.iter().for_each(|key| self.queue_rates.record_service(key, waiter.arrived_at, context.now));
        }
        let Some(block_reason) = send_reply(context, request_id, result) else {
            return self.queues.remove_waiter(request_id);
        };
        self.queues.restore_operation(request_id, operation);
        self.enqueue_blocked_request(context, group, request_id, block_reason);
    }

    fn enqueue_blocked_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        request_id: RequestId,
        block_reason: BlockReason,
    ) {
        if matches!(block_reason, BlockReason::FullBatch | BlockReason::FullTurn) {
            // It keeps its position in the queues of its items.
            context.counters.deferred_write_count += 1;
            return self.queues.deferred_writes.push_back(request_id);
        }
        if let BlockReason::OtherOwners(calls) = block_reason {
            return self.call_other_owners(context, group, request_id, calls);
        }
        if matches!(block_reason, BlockReason::Pause) {
            return self.pause.request_ids.push(request_id);
        }
        let needs_prefetch = |request: &GroupRequest| match block_reason {
            BlockReason::StepLimit => matches!(request, GroupRequest::Scan(scan) if !scan.is_query()),
            _ => matches!(block_reason, BlockReason::WorkLimit),
        };
        let is_paused_scan = matches!(block_reason, BlockReason::StepLimit | BlockReason::WorkLimit);
        let is_prefetching = is_paused_scan
            && self.queues.get_operation_mut(request_id).is_some_and(|Operation { request, .. }| {
                needs_prefetch(request) && prefetch_items(context, group, request, request_id)
            });
        if is_paused_scan && !is_prefetching {
            self.queues.paused_scans.push_back(request_id);
        }
        if matches!(block_reason, BlockReason::Throttle) {
            self.queues.throttled_writes.push(request_id);
        }
        if matches!(block_reason, BlockReason::Feed)
            && let Some(time) = self
                .queues
                .get_operation_mut(request_id)
                .and_then(|operation| operation.feed_wait.as_ref().map(|wait| wait.timeout_at))
        {
            self.queues.feed_waiters.insert(request_id);
            self.queues.advance_timeout(request_id, time);
        }
        let BlockReason::Items(keys) = block_reason else { return self.queues.leave_queues(request_id) };
        if let Some(time) = self.get_scan_timeout(request_id) {
            self.queues.advance_timeout(request_id, time);
        }
        let mut has_joined = false;
        for key in keys {
            group.intents.locks.await_holders(&key, |attempt| {
                context.counters.awaited_intent_count += 1;
                context.emit_now(LeaderOutput::AwaitCommit(attempt));
            });
            let length = self.queues.get_queue_length(&key);
            if self.queues.join_queue(request_id, key.clone()) {
                has_joined = true;
                if let Some(max_length) = self.find_exceeded_queue_length(group, request_id, &key, length) {
                    let overload = Overload::new(Limit::ItemQueue, Some(group.id), length as u64, max_length as u64);
                    return self.queues.refuse_waiter(context, request_id, GroupError::Overloaded(overload));
                }
            }
        }
        // No younger request becomes a holder of an item in whose queue this one is, so one check is enough.
        if has_joined && self.wound_younger_holders(context, group, request_id) {
            self.queues.advance_timeout(request_id, context.now + WOUND_TIMEOUT);
        }
    }

    /// Returns the limit that refuses a request which has joined `length` others in the queue of `key`. A prepare that
    /// would outlast its try is refused too, since it would hold its other items, and then need a fence.
    fn find_exceeded_queue_length(
        &self,
        group: &Group,
        request_id: RequestId,
        key: &Key,
        length: usize,
    ) -> Option<usize> {
        if length >= group.config.max_queue_length {
            return Some(group.config.max_queue_length);
        }
        if length < MIN_REFUSED_QUEUE_LENGTH || self.queues.get_waiter(request_id)?.attempt.is_none() {
            return None;
        }
        let max_length = self.queue_rates.count_served_prepares(key, MAX_LEADER_WAIT)?.max(MIN_REFUSED_QUEUE_LENGTH);
        self.queues.is_behind_waiters(key, request_id, max_length).then_some(max_length)
    }

    fn get_hash_key_wait(&mut self, request_id: RequestId) -> Option<&mut HashKeyWait> {
        self.queues.get_operation_mut(request_id)?.hash_key_wait.as_deref_mut()
    }

    fn call_other_owners(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &Group,
        request_id: RequestId,
        calls: Vec<(u64, FeedRequest)>,
    ) {
        let call_count = self.owner_calls.len();
        if call_count >= MAX_OWNER_CALL_COUNT && !calls.is_empty() {
            let overload =
                Overload::new(Limit::ItemQueue, Some(group.id), call_count as u64, MAX_OWNER_CALL_COUNT as u64);
            return self.queues.refuse_waiter(context, request_id, GroupError::Overloaded(overload));
        }
        self.queues.leave_queues(request_id);
        self.owner_calls.extend(calls.iter().map(|&(call_id, _)| (call_id, request_id)));
        self.get_hash_key_wait(request_id).expect("only that wait calls other owners").start_calls(context, calls);
    }

    /// Returns whether `call_id` is a call for [`Self::handle_owner_result`].
    pub(crate) fn has_owner_call(&self, call_id: u64) -> bool {
        self.owner_calls.contains_key(&call_id)
    }

    pub(crate) fn handle_owner_result(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        call_id: u64,
        result: GroupResult,
    ) {
        let Some(request_id) = self.owner_calls.remove(&call_id) else { return };
        match self.get_hash_key_wait(request_id).and_then(|wait| wait.handle_call_result(context, call_id, result)) {
            Some(Ok(())) => self.retry_waiter(context, group, request_id),
            Some(Err(error)) => self.queues.refuse_waiter(context, request_id, error),
            None => {}
        }
    }

    fn get_scan_timeout(&mut self, request_id: RequestId) -> Option<MonotonicTime> {
        self.queues.get_operation_mut(request_id)?.scan_progress.get_timeout()
    }

    /// Makes younger transactions leave the waiter's items, and returns whether any of them has an intent there.
    fn wound_younger_holders(
        &mut self,
        context: &mut LeaderContext<'_>,
        group: &mut Group,
        request_id: RequestId,
    ) -> bool {
        let Some(waiter) = self.queues.get_waiter(request_id) else { return false };
        let Some(priority) = waiter.policy.get_priority() else { return false };
        let mut has_younger_holder = false;
        for key in waiter.keys.clone() {
            self.queues.remove_younger_read_locks(&key, priority);
            for holder in group.intents.locks.iter_younger_holders(&key, priority) {
                has_younger_holder = true;
                if context.now >= holder.next_wound_at {
                    holder.next_wound_at = context.now + WOUND_TIMEOUT / 4;
                    context.counters.wound_count += 1;
                    context.emit_now(LeaderOutput::Wound(holder.attempt));
                }
            }
        }
        has_younger_holder
    }

    pub(crate) fn handle_timeouts(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        self.pause.expire_pause(&mut self.queues, context.now);
        self.queues.expire_read_locks(context.now);
        while let Some(request_id) = self.queues.pop_due_waiter(context.now) {
            if self.queues.get_waiter(request_id).is_some_and(|waiter| context.now >= waiter.deadline) {
                self.queues.refuse_waiter(context, request_id, GroupError::Expired);
            } else if self.get_scan_timeout(request_id).is_some() || self.queues.feed_waiters.remove(&request_id) {
                self.retry_waiter(context, group, request_id);
            } else if self.wound_younger_holders(context, group, request_id) {
                context.counters.wound_timeout_count += 1;
                self.queues.refuse_waiter(context, request_id, GroupError::Contended);
            }
        }
    }

    /// Tries the requests that found the open batch or the turn full, each once, until the batch is full again.
    pub(crate) fn retry_deferred_writes(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        for _ in 0..self.queues.deferred_writes.len() {
            if !context.store.is_batch_full()
                && let Some(request_id) = self.queues.deferred_writes.pop_front()
            {
                self.retry_waiter(context, group, request_id);
            }
        }
    }

    /// Tries each throttled request once, in the order of their arrival.
    pub(crate) fn retry_throttled_writes(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        for request_id in std::mem::take(&mut self.queues.throttled_writes) {
            self.retry_waiter(context, group, request_id);
        }
    }

    /// Continues the scan that has waited longest for a turn.
    pub(crate) fn resume_paused_scan(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        if let Some(request_id) = self.queues.paused_scans.pop_front() {
            self.retry_waiter(context, group, request_id);
        }
    }

    /// Tries the waiters of every item that has changed, until nothing changes any more.
    pub(crate) fn serve_changed_items(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        if std::mem::take(&mut self.has_feed_progress) {
            for request_id in std::mem::take(&mut self.queues.feed_waiters) {
                self.retry_waiter(context, group, request_id);
            }
        }
        while let Some(key) = self.queues.pop_changed_key() {
            for request_id in self.queues.list_eager_waiters(&key) {
                self.retry_waiter(context, group, request_id);
            }
            // A waiter that leaves the queue marks the item as changed, so the next one is tried in a later iteration.
            if let Some(request_id) = self.queues.get_first_waiter(&key) {
                self.retry_waiter(context, group, request_id);
            }
        }
    }

    /// Tries the waiters again after the ownership of `range` has changed.
    pub(crate) fn retry_waiters_in(&mut self, context: &mut LeaderContext<'_>, group: &mut Group, range: &KeyRange) {
        for request_id in self.queues.list_waiters(range) {
            self.retry_waiter(context, group, request_id);
        }
    }
}

/// Replies if the try has ended the request, and otherwise returns what it waits for.
fn send_reply(context: &mut LeaderContext<'_>, request_id: RequestId, result: TryResult) -> Option<BlockReason> {
    match result {
        Ok((response, barrier)) => {
            context.outputs.push((barrier, LeaderOutput::Reply { request_id, result: Ok(response) }))
        }
        Err(BlockReason::Refusal(error)) => context.reply_now(request_id, Err(error)),
        Err(block_reason) => return Some(block_reason),
    }
    None
}
