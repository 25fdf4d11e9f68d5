//! The first phase of a transaction.
//!
//! Invariant: a prepare logs an intent for every key or for none, and it holds nothing in this group while it waits.
//! Any vote but yes is final although it is not logged, because a prepare that was executed is never sent again.

use super::evaluation::TurnBudget;
use super::evaluation::{PeakItemSize, SavedResults};
use super::hash_key_order::HashKeyWait;
use super::read::create_read_lock;
use super::{BlockReason, Operation, Purpose, TryResult, get_durable_barrier, read_item};
use crate::group::{Group, check_items_known};
use crate::intents::{IntentRecord, IntentState};
use crate::queue::Queues;
use crate::shape::Access;
use crate::tree::Usage;
use coppicedb_model::{Item, Key, MAX_ITEM_BYTES, WriteAction, WriteFailure, WriteKind};
use coppicedb_protocol::{
    AttemptId, Barrier, GroupError, GroupRequest, GroupResponse, ItemWrite, Keys, LeaderContext, LeaderOutput,
    LedgerWrite, Limit, MAX_TRANSACTION_BYTES, Overload, Prepare, RequestId, Timestamp, Vote, WriteRejection,
    limit_returned_items,
};
use smallvec::SmallVec;

const CONFLICT: (GroupResponse, Barrier) = (GroupResponse::Vote(Vote::Conflict), Barrier::commit_through(0));

fn is_update(write: &ItemWrite) -> bool {
    matches!(write.action.kind, WriteKind::Update(_))
}

/// Rejects the update at which the updated items exceed DynamoDB's limit. A request's size does not show them, and their
/// commit logs them whole. Each group counts only its own, which bounds what one transaction adds to its log.
fn reject_oversized_updates(
    writes: &[ItemWrite],
    item_sizes: &[PeakItemSize],
    rejections: &mut [Option<WriteRejection>],
) {
    let mut total_bytes = 0;
    for ((_, size), rejection) in
        writes.iter().zip(item_sizes).zip(rejections).filter(|((write, _), _)| is_update(write))
    {
        total_bytes += size.size_bytes;
        if total_bytes > MAX_TRANSACTION_BYTES {
            let message = format!("the items that the transaction updates exceed limit_bytes={MAX_TRANSACTION_BYTES}");
            rejection.get_or_insert(WriteRejection { failure: WriteFailure::Invalid(message), item: None });
            return;
        }
    }
}

/// Executes one try of a prepare.
pub(super) struct Preparer<'a> {
    group: &'a mut Group,
    queues: &'a mut Queues,
    budget: &'a mut TurnBudget,
}

impl<'a> Preparer<'a> {
    pub(super) fn new(group: &'a mut Group, queues: &'a mut Queues, budget: &'a mut TurnBudget) -> Self {
        Self { group, queues, budget }
    }

    pub(super) fn try_prepare(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        prepare: &mut Prepare,
        saved_results: &mut SavedResults,
        hash_key_wait: &mut Option<Box<HashKeyWait>>,
    ) -> TryResult {
        self.group.check_ownership(context, prepare.iterate_keys(), Purpose::Access)?;
        if prepare.attempt.time <= self.group.state.get_attempt_floor()
            || self.group.records.is_fenced(context.store, prepare.attempt)
            // Waiting instead could deadlock, since the intents that must end can wait for this attempt elsewhere.
            || prepare.iterate_keys().any(|key| self.group.migrations.is_draining_intents(key, context.now))
        {
            return Ok(CONFLICT);
        }
        if prepare.writes.iter().any(|write| self.group.migrations.is_throttled(&write.key, context.now)) {
            return Err(BlockReason::Throttle);
        }
        let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
        if let Some(vote) =
            self.group.records.check_ledger_write(context, &mut self.group.state, prepare, &self.group.intents.locks)
        {
            self.group.log_token_renewal(context, prepare, &vote);
            return Ok((GroupResponse::Vote(vote), get_durable_barrier(context)));
        }
        // The commit of such an intent can wait for a data key without a quorum, and starts the token's lifetime.
        if let Some(write) = &prepare.ledger_write
            && let Some((digest, timestamp)) = self.group.intents.find_verdict(&prepare.ledger_key)
        {
            let vote = if digest == write.digest { Vote::AlreadyCommitted(timestamp) } else { Vote::TokenMismatch };
            return Ok((GroupResponse::Vote(vote), get_durable_barrier(context)));
        }
        if let Some(vote) = self.group.records.check_token_fence(context.store, elapsed_ms, prepare) {
            // Like a conflict, this vote only ends the attempt.
            return Ok((GroupResponse::Vote(vote), Barrier::commit_through(0)));
        }
        check_items_known(context.store, prepare.writes.iter().map(|write| &write.key))?;
        for write in &prepare.writes {
            self.group.check_feed_backlog(context.map, &write.key).map_err(BlockReason::Refusal)?;
        }
        let rule = self.group.config.conflict_rule;
        if !rule.raises_timestamps
            && prepare.iterate_keys().any(|key| prepare.attempt.time <= self.group.changes.get_write_timestamp(key))
        {
            return Ok(CONFLICT);
        }
        let block_on = |keys| if rule.queues_prepares { Err(BlockReason::Items(keys)) } else { Ok(CONFLICT) };
        let attempt_and_priority = Some((prepare.attempt, prepare.priority));
        HashKeyWait::await_earlier_writes(hash_key_wait, context, self.group, &prepare.writes, attempt_and_priority)?;
        let blocking_keys = self.find_blocking_keys(context, request_id, prepare);
        if !blocking_keys.is_empty() {
            return block_on(blocking_keys);
        }
        self.check_estimated_updates(prepare).map_err(BlockReason::Refusal)?;
        let current_items: SmallVec<[_; 4]> =
            prepare.writes.iter().map(|write| read_item(context.store, &write.key)).collect();
        let (mut rejections, item_sizes) = self.budget.evaluate_prepare(
            context.now,
            &context.map.feeds,
            &self.group.changes,
            &prepare.writes,
            &current_items,
            saved_results,
        )?;
        let shared_keys = self.find_keys_with_uncertain_size(&prepare.writes, &item_sizes);
        if !shared_keys.is_empty() {
            return block_on(shared_keys);
        }
        reject_oversized_updates(&prepare.writes, &item_sizes, &mut rejections);
        let is_fence = prepare.ledger_write.as_ref().is_some_and(LedgerWrite::is_fence);
        // After a failed read, an item can differ from the one for which its escrow was checked.
        let is_rejected = is_fence || rejections.iter().any(Option::is_some) || context.store.has_failed();
        // A no vote changes no item, so any number of them pass a read lock.
        let is_read_locked = |key: &&Key| !is_rejected && self.queues.is_read_locked(key);
        let read_locked_keys: Keys = prepare.iterate_keys().filter(is_read_locked).cloned().collect();
        if !read_locked_keys.is_empty() {
            return block_on(read_locked_keys);
        }
        if !is_rejected {
            self.admit_updates(context, prepare, &item_sizes).map_err(BlockReason::Refusal)?;
        }

        for key in prepare.iterate_keys() {
            self.group.record_access(context, key, Access::Write);
            if let Some(timeout) = prepare.read_lock_timeout.filter(|_| is_rejected) {
                self.queues.add_read_lock(key, create_read_lock(self.group, context.now, prepare.priority, timeout));
            }
        }
        self.group.records.fence_earlier_tries(context.store, elapsed_ms, prepare);
        self.group.records.fence_earlier_calls(context.store, elapsed_ms, prepare);
        let vote = if is_rejected {
            let mut rejections = rejections.into_vec();
            limit_returned_items(&mut rejections);
            // The vote's own barrier covers everything that it has read.
            Vote::No(rejections, self.group.create_version(context, 0))
        } else {
            for (write, size) in prepare.writes.iter().zip(&item_sizes) {
                self.group.migrations.charge_write(&write.key, size.encoded_bytes, context.now);
            }
            Vote::Yes(self.log_intents(context, prepare, &current_items))
        };
        Ok((GroupResponse::Vote(vote), get_durable_barrier(context)))
    }

    /// Returns the updated items that have intents, if their outcomes can decide [`reject_oversized_updates`].
    fn find_keys_with_uncertain_size(&self, writes: &[ItemWrite], item_sizes: &[PeakItemSize]) -> Keys {
        if writes.len() * MAX_ITEM_BYTES <= MAX_TRANSACTION_BYTES {
            return Keys::new();
        }
        let locks = &self.group.intents.locks;
        let updates = writes.iter().zip(item_sizes).filter(|(write, _)| is_update(write));
        let max_sizes = updates.clone().map(|(write, size)| size.size_bytes + locks.get_growth_bytes(&write.key));
        if max_sizes.sum::<usize>() <= MAX_TRANSACTION_BYTES {
            return Keys::new();
        }
        updates.map(|(write, _)| &write.key).filter(|key| locks.has_pending_change(key)).cloned().collect()
    }

    /// Refuses instead of waiting, since the attempts that must end first can wait for this one in another group.
    fn check_update_limit(&self, measure_bytes: impl FnOnce() -> usize) -> Result<(), GroupError> {
        let max_bytes = self.group.config.max_pending_update_bytes;
        let Some(used_bytes) = self.group.intents.pending_updates.find_excess(max_bytes, measure_bytes) else {
            return Ok(());
        };
        let overload = Overload::new(Limit::PendingUpdates, Some(self.group.id), used_bytes as u64, max_bytes as u64);
        Err(GroupError::Overloaded(overload))
    }

    /// Judges `prepare` by the mean item sizes of its leaves. Reading its items would cost as much as a commit.
    pub(super) fn check_estimated_updates(&self, prepare: &Prepare) -> Result<(), GroupError> {
        self.check_update_limit(|| {
            let updates = prepare.writes.iter().filter(|write| is_update(write));
            let usages = updates.filter_map(|write| Some(self.group.tree.leaves.get(&write.key)?.1.record.shape.usage));
            usages.map(|usage| (usage.get_size_bytes() / usage.item_count.max(1) as u64) as usize).sum()
        })
    }

    /// Reserves what the commit of `prepare` will log: its updated items, and the copies for feeds and the backup.
    fn admit_updates(
        &mut self,
        context: &LeaderContext<'_>,
        prepare: &Prepare,
        item_sizes: &[PeakItemSize],
    ) -> Result<(), GroupError> {
        let estimate_commit_bytes = |(write, size): (&ItemWrite, &PeakItemSize)| {
            let estimate_capture = || self.group.estimate_capture_bytes(context, &write.key, size.encoded_bytes);
            match write.action.kind {
                WriteKind::Check => 0,
                WriteKind::Update(_) => size.encoded_bytes + estimate_capture(),
                WriteKind::Put(_) | WriteKind::Delete => estimate_capture(),
            }
        };
        let size_bytes = prepare.writes.iter().zip(item_sizes).map(estimate_commit_bytes).sum();
        self.check_update_limit(|| size_bytes)?;
        self.group.intents.pending_updates.add_prepare(prepare.attempt, size_bytes, context.now);
        Ok(())
    }

    fn find_blocking_keys(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        prepare: &Prepare,
    ) -> Keys {
        let data_keys = prepare.writes.iter().map(|write| (&write.key, Some(write)));
        let ledger_key = prepare.ledger_write.as_ref().map(|_| (&prepare.ledger_key, None));
        let is_blocked = |(key, write): &(&Key, Option<&ItemWrite>)| {
            self.queues.has_earlier_waiter(key, prepare.priority, request_id)
                || (self.group.intents.locks.is_locked(key)
                    && !write.is_some_and(|write| self.can_join_holders(context, write)))
        };
        data_keys.chain(ledger_key).filter(is_blocked).map(|(key, _)| key.clone()).collect()
    }

    fn can_join_holders(&mut self, context: &mut LeaderContext<'_>, write: &ItemWrite) -> bool {
        let store = &mut *context.store;
        match write.action.kind {
            // A put that supersedes another would leave no record of it. A restore, a stream or a snapshot page would then
            // have half of its transaction.
            WriteKind::Put(_)
                if self.group.change_log.is_logging() || context.map.feeds.is_captured_key(&write.key) =>
            {
                false
            }
            WriteKind::Put(_) => {
                self.group.intents.locks.can_order_put(&write.key, &write.action, || read_item(store, &write.key))
            }
            _ => self.group.can_share_item(context, write),
        }
    }

    /// Asks the coordinator of a prepare that has to wait for its other votes, so that its puts can be followed.
    pub(super) fn ask_other_votes(
        &self,
        context: &mut LeaderContext<'_>,
        operation: &mut Operation,
        blocking_keys: &Keys,
    ) {
        let is_blocked_put =
            |write: &ItemWrite| matches!(write.action.kind, WriteKind::Put(_)) && blocking_keys.contains(&write.key);
        if let GroupRequest::Prepare(Prepare { attempt, writes, .. }) = &operation.request
            && self.group.config.conflict_rule.shares_commuting_updates
            && !operation.has_asked_votes
            && writes.iter().any(is_blocked_put)
        {
            operation.has_asked_votes = true;
            let keys = writes.iter().map(|write| write.key.clone()).collect();
            context.outputs.push((Barrier::default(), LeaderOutput::AskVotes { attempt: *attempt, keys }));
        }
    }

    pub(super) fn handle_other_votes(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        keys: &Keys,
        timestamp: Timestamp,
    ) {
        context.clock.observe_timestamp(timestamp);
        if self.group.intents.mark_fully_prepared(attempt, keys) {
            return keys.iter().for_each(|key| self.queues.mark_changed(key));
        }
        for request_id in self.queues.list_prepares(attempt) {
            if let Some(operation) = self.queues.get_operation_mut(request_id) {
                operation.last_keys = Some(keys.clone());
            }
        }
    }

    /// Logs the intents, and returns the vote's timestamp. `current_items` has the value of each written key.
    fn log_intents(
        &mut self,
        context: &mut LeaderContext<'_>,
        prepare: &mut Prepare,
        current_items: &[Option<Item>],
    ) -> Timestamp {
        context.clock.observe_timestamp(prepare.attempt.time);
        let vote = self.group.state.issue_timestamp(context);
        self.group.intents.save_epoch_once(context);
        let Prepare { attempt, priority, ref ledger_key, .. } = *prepare;
        let build_record =
            |key, state| IntentRecord { key, attempt, priority, ledger_key: ledger_key.clone(), vote, state };
        for (write, current) in prepare.writes.drain(..).zip(current_items) {
            let ItemWrite { key, action, .. } = write;
            self.group.changes.record_change(&key, attempt.time);
            let is_locked = self.group.intents.locks.is_locked(&key);
            let (state, staged_item) = match action.kind {
                WriteKind::Put(item) => {
                    context.counters.ordered_put_count += u64::from(is_locked);
                    let old = Usage::from_item(current.as_ref());
                    let new = Usage::from_item(Some(&item));
                    let state =
                        if is_locked { IntentState::OrderedPut { new } } else { IntentState::StagedPut { old, new } };
                    (state, Some(item.into_bytes()))
                }
                // The commit would store the item of an update. A delete keeps the item missing, and shares it with nobody.
                _ if action.is_removal_from_missing_item(current.as_ref()) => {
                    (IntentState::Action(WriteAction { kind: WriteKind::Delete, condition: None }), None)
                }
                _ => {
                    if is_locked {
                        context.counters.shared_write_count += 1;
                        self.group.intents.locks.reserve_share(&key, &action, current.as_ref());
                    }
                    (IntentState::Action(action), None)
                }
            };
            self.group.intents.add_intent(context.store, context.now, build_record(key, state), staged_item);
        }
        if let Some(LedgerWrite { digest, keys, .. }) = prepare.ledger_write.take() {
            self.group.changes.record_change(ledger_key, attempt.time);
            let record = build_record(ledger_key.clone(), IntentState::Ledger { digest, keys, verdict: None });
            self.group.intents.add_intent(context.store, context.now, record, None);
        }
        vote
    }
}
