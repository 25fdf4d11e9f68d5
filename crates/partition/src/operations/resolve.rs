//! The second phase of a transaction, and the participant's side of recovery.
//!
//! Invariants: the first verdict that the ledger key's owner logs is final. "No such intent" is answered only by the
//! key's confirmed owner, after it has logged a fence or found the attempt at or below its floor. "Prepared" is
//! answered only after logging that the intent was probed, and such an intent is revoked only if its attempt lacks another.

use super::evaluation::TurnBudget;
use super::{BlockReason, Purpose, TryResult, get_durable_barrier, read_item};
use crate::group::{AppliedChange, ChangeCause, Group, ITEM_LOST};
use crate::intents::{Intent, IntentRecord, IntentState};
use crate::queue::Queues;
use crate::tree::Usage;
use coppicedb_model::{Change, Item, Key, WriteKind};
use coppicedb_protocol::{
    AttemptId, AttemptStatus, Barrier, GroupError, GroupResponse, GroupStore, Keys, LeaderContext, LeaderOutput,
    Timestamp, Verdict,
};
use std::collections::BTreeMap;
use std::time::Duration;

/// An intent that blocks a request is recovered at this fraction of the usual delay.
const BLOCKING_DELAY_DIVISOR: u32 = 4;
/// One turn requests the recovery of at most this many intents and markers.
const MAX_RECOVERED_INTENT_COUNT: usize = 4_096;

/// Ends the intents of transactions, and answers their recovery.
pub(super) struct Resolver<'a> {
    group: &'a mut Group,
    queues: &'a mut Queues,
    commit_budget: &'a mut TurnBudget,
}

impl<'a> Resolver<'a> {
    pub(super) fn new(group: &'a mut Group, queues: &'a mut Queues, commit_budget: &'a mut TurnBudget) -> Self {
        Self { group, queues, commit_budget }
    }

    pub(super) fn try_commit(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        keys: &Keys,
        timestamp: Timestamp,
    ) -> TryResult {
        self.group.check_ownership(context, keys, Purpose::Resolution)?;
        self.group.state.raise_high_water(context, timestamp);
        let mut has_lost_item = false;
        for key in keys {
            // That intent stays until a recovery of the group drops it.
            if self.group.needs_lost_item(context, attempt, key) {
                has_lost_item = true;
                continue;
            }
            // An update logs its whole item, so a transaction can need several entries. The other keys stay locked.
            if context.store.is_batch_full() && self.group.intents.locks.is_locked(key) {
                return Err(BlockReason::FullBatch);
            }
            let mut current = None;
            if let Some(IntentRecord { state: IntentState::Action(action), .. }) =
                self.group.intents.get_intent(attempt, key)
            {
                current = read_item(context.store, key);
                self.commit_budget.reserve_work(context.now, action.estimate_cost(current.as_ref()))?;
            }
            self.commit_intent(context, attempt, key, timestamp, current);
        }
        if has_lost_item {
            return Err(ITEM_LOST);
        }
        // The client has its answer, and the items are unlocked in memory, so the entry can wait for other writes.
        Ok((GroupResponse::Done, Barrier { is_lazy: true, ..get_durable_barrier(context) }))
    }

    /// `current` is the stored item, if the intent is an action.
    fn commit_intent(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        key: &Key,
        timestamp: Timestamp,
        current: Option<Item>,
    ) {
        let Some(&IntentRecord { ref state, vote, .. }) = self.group.intents.get_intent(attempt, key) else { return };
        if let IntentState::Ledger { digest, .. } = *state {
            self.group.intents.finish_intent(context, attempt, key);
            let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
            self.group.records.add_token(context.store, elapsed_ms, attempt, key, digest, timestamp);
            self.group.log_committed_token(context, key, digest, timestamp);
            return self.queues.mark_changed(key);
        }
        let Some((state, staged_item)) = self.group.intents.commit_intent(context, attempt, key) else {
            return;
        };
        let is_put = !matches!(state, IntentState::Action(_));
        let is_captured = context.map.feeds.is_captured_key(key);
        let current = if is_put && is_captured { read_item(context.store, key) } else { current };
        let log_change = |group: &mut Group, context: &mut LeaderContext<'_>, kind: &WriteKind, change: &Change| {
            let (timestamp, cause) = (Some(timestamp), ChangeCause::Transaction(attempt));
            group
                .log_change(context, AppliedChange { key, kind, old_item: current.as_ref(), change, timestamp, cause });
        };
        let move_item = |store: &mut dyn GroupStore| staged_item.move_to_key(store, key);
        match state {
            IntentState::StagedPut { old, new } => self.group.write_item(context, key, move_item, old, new),
            IntentState::OrderedPut { new } => {
                context.counters.superseded_put_count += self.group.intents.supersede_puts(context.store, key, vote);
                let old = Usage::from_item(read_item(context.store, key).as_ref());
                self.group.write_item(context, key, move_item, old, new);
            }
            IntentState::Action(action) => {
                debug_assert!(
                    action.condition.iter().all(|condition| condition.evaluate(current.as_ref()))
                        || context.store.has_failed(),
                    "the prepared condition on key={key:?} is false at its commit"
                );
                match action.kind.apply(current.as_ref()) {
                    Ok(change) => {
                        self.group.apply_change(context, key, current.as_ref(), &change);
                        log_change(self.group, context, &action.kind, &change);
                    }
                    Err(failure) => assert!(context.store.has_failed(), "a prepared action has failure={failure:?}"),
                }
            }
            IntentState::Ledger { .. } | IntentState::Committed => unreachable!("both states have returned above"),
        }
        if is_put
            && (is_captured || self.group.change_log.is_logging())
            && let Some(item) = read_item(context.store, key)
        {
            log_change(self.group, context, &WriteKind::Put(item.clone()), &Change::Put(item));
        }
        self.queues.mark_changed(key);
    }

    fn refuse_prepares(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId) {
        for request_id in self.queues.list_prepares(attempt) {
            self.queues.refuse_waiter(context, request_id, GroupError::Contended);
        }
    }

    pub(super) fn try_withdraw(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        keys: &Keys,
    ) -> TryResult {
        self.refuse_prepares(context, attempt);
        self.group.check_ownership(context, keys, Purpose::Resolution)?;
        Ok((GroupResponse::Done, Barrier::default()))
    }

    pub(super) fn try_release(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        keys: &Keys,
    ) -> TryResult {
        self.try_withdraw(context, attempt, keys)?;
        self.fence_missing_prepare(context, attempt, keys);
        self.group.intents.release_markers(attempt);
        for key in keys {
            self.release_intent(context, attempt, key);
        }
        Ok((GroupResponse::Done, Barrier::default()))
    }

    /// A verdict to commit needs a successful probe of every data key, so one revoked intent or fenced key excludes it. The
    /// probed intents are then released too. A key also has no intent once the whole attempt has committed, and then no
    /// other key has one either.
    pub(super) fn try_revoke(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, keys: &Keys) -> TryResult {
        self.try_withdraw(context, attempt, keys)?;
        let mut is_commit_excluded = keys.iter().any(|key| self.group.intents.is_revocable(attempt, key));
        // A full group refuses the prepare too, and must keep its log space for elections.
        if !context.store.is_disk_full()
            && let Some(key) = keys.iter().find(|key| self.group.intents.get_intent(attempt, key).is_none())
        {
            self.fence_attempt(context, attempt, key);
            is_commit_excluded = true;
        }
        let mut response = GroupResponse::Done;
        if is_commit_excluded {
            keys.iter().for_each(|key| self.release_intent(context, attempt, key));
            response = GroupResponse::Probed(None);
        }
        // Recovery cannot repeat a revocation, so its sender must.
        Ok((response, get_durable_barrier(context)))
    }

    /// The prepare can be on a slower path than its release, and its intents would then wait for recovery.
    fn fence_missing_prepare(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, keys: &Keys) {
        // A full group refuses that prepare too, and must keep its log space for elections.
        if !context.store.is_disk_full()
            && let Some(key) = keys.iter().find(|key| self.group.intents.get_intent(attempt, key).is_none())
            && !self.group.records.is_fenced(context.store, attempt)
        {
            self.fence_attempt(context, attempt, key);
        }
    }

    fn release_intent(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, key: &Key) {
        if self.group.intents.finish_intent(context, attempt, key) {
            self.queues.mark_changed(key);
        }
    }

    /// Makes sure that the attempt never prepares `key`, here or in any group that the key migrates to.
    fn fence_attempt(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, key: &Key) {
        context.counters.fence_count += 1;
        context.clock.observe_timestamp(attempt.time);
        self.group.records.add_fence(context.store, self.group.state.get_elapsed_ms(context.now), attempt, key);
        self.refuse_prepares(context, attempt);
    }

    pub(super) fn try_probe(&mut self, context: &mut LeaderContext<'_>, attempt: AttemptId, keys: &Keys) -> TryResult {
        self.group.check_ownership(context, keys, Purpose::Resolution)?;
        let mut highest_vote = Some(Timestamp::default());
        for key in keys {
            let Some(intent) = self.group.intents.get_intent(attempt, key) else {
                self.fence_attempt(context, attempt, key);
                highest_vote = None;
                break;
            };
            highest_vote = highest_vote.max(Some(intent.vote));
            self.group.intents.mark_probed(context.store, attempt, key);
        }
        Ok((GroupResponse::Probed(highest_vote), get_durable_barrier(context)))
    }

    pub(super) fn try_decide(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        ledger_key: &Key,
        proposal: Option<Verdict>,
    ) -> TryResult {
        self.group.check_ownership(context, [ledger_key], Purpose::Resolution)?;
        let status = self.decide_attempt(context, attempt, ledger_key, proposal);
        Ok((GroupResponse::Status(status), get_durable_barrier(context)))
    }

    fn decide_attempt(
        &mut self,
        context: &mut LeaderContext<'_>,
        attempt: AttemptId,
        ledger_key: &Key,
        proposal: Option<Verdict>,
    ) -> AttemptStatus {
        if let Some(intent) = self.group.intents.get_intent(attempt, ledger_key)
            && let IntentState::Ledger { keys, verdict, .. } = &intent.state
        {
            let keys = keys.clone();
            match (*verdict, proposal) {
                (Some(timestamp), _) => return AttemptStatus::Committing { timestamp, keys },
                (None, None) => return AttemptStatus::Undecided { keys },
                (None, Some(Verdict::Commit(timestamp))) => {
                    self.group.intents.set_verdict(context.store, attempt, ledger_key, timestamp);
                    self.queues.mark_changed(ledger_key);
                    return AttemptStatus::Committing { timestamp, keys };
                }
                (None, Some(Verdict::Abort)) => self.release_intent(context, attempt, ledger_key),
            }
        } else if let Some(timestamp) =
            self.group.records.get_tokens().find_commit_timestamp(context.store, attempt, ledger_key)
        {
            return AttemptStatus::Committed(timestamp);
        } else if attempt.time <= self.group.state.get_attempt_floor() {
            return AttemptStatus::Expired;
        }
        self.fence_attempt(context, attempt, ledger_key);
        AttemptStatus::Aborted
    }

    /// Asks the node to resolve the attempts whose intents or markers have stayed too long. Those that were checked
    /// least recently go first, so attempts that cannot be decided starve no other.
    pub(crate) fn request_recoveries(&mut self, context: &mut LeaderContext<'_>) {
        let delay = self.group.config.recovery_delay;
        let blocking_delay = delay / BLOCKING_DELAY_DIVISOR;
        let is_overdue = |intent: &&mut Intent| {
            let age = context.now - intent.checked_at;
            let is_blocking = || !intent.record.is_marker() && self.queues.get_queue_length(&intent.record.key) > 0;
            // Each migration restarts the delay, so a range that keeps moving must not have to outlast it.
            let is_imported_due = intent.is_imported && (intent.record.is_marker() || age >= blocking_delay);
            age >= delay || is_imported_due || (age >= blocking_delay && is_blocking())
        };
        let mut intents: Vec<_> = self.group.intents.iter_mut().filter(is_overdue).collect();
        if intents.len() > MAX_RECOVERED_INTENT_COUNT {
            intents.select_nth_unstable_by_key(MAX_RECOVERED_INTENT_COUNT, |intent| {
                (intent.checked_at, intent.record.attempt)
            });
            intents.truncate(MAX_RECOVERED_INTENT_COUNT);
        }
        let mut overdue: BTreeMap<AttemptId, (Key, Keys, Duration)> = BTreeMap::new();
        for intent in intents {
            intent.checked_at = context.now;
            intent.is_imported = false;
            let IntentRecord { key, attempt, ledger_key, .. } = &intent.record;
            let min_age = context.now - intent.created_at;
            overdue.entry(*attempt).or_insert_with(|| (ledger_key.clone(), Keys::new(), min_age)).1.push(key.clone());
        }
        for (attempt, (ledger_key, keys, min_age)) in overdue {
            context.outputs.push((Barrier::default(), LeaderOutput::Recover { attempt, ledger_key, keys, min_age }));
        }
    }
}
