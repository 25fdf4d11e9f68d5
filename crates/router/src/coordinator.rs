//! The coordinator of one write transaction, up to the answer to the client. It keeps no durable state.
//!
//! An attempt commits if and only if every participant votes yes before it is fenced. Invariants:
//!
//! - Intents are released only when the attempt can never commit: some prepare was refused or was never executed and
//!   will not be sent again, or the ledger key's owner has answered with an abort.
//! - After a lost vote, the coordinator proposes an abort and obeys the answer, since a recoverer may have committed.
//!   If the ledger key's owner may be unavailable, it also revokes the intents, which no recoverer can then commit.
//! - A participant to which the commit was delegated can have applied it without a verdict. The coordinator then never
//!   revokes, and after a lost vote it proposes what a recoverer would; see [`delegation`].
//! - No data key is prepared while a participant is known to lack a quorum. An attempt may then ask only the ledger
//!   key's owner whether the token was used. It locks nothing, and never commits.
//! - A cancellation needs the vote of every participant, since its reasons tell which actions have passed.
//! - "Not applied" is reported only if no earlier try of the SDK call can commit. A yes or no vote of the ledger key's
//!   owner proves that, unless the try has no number. Such a try fences all tries of its call in one more attempt
//!   before it reports a cancellation. A numbered HTTP request fences its own number, since a proxy can have copied it.
//! - That attempt also fences the token. A request that may have arrived before the fence is evaluated, and never commits.

mod delegation;

use self::delegation::Delegation;
use crate::addressing::find_key_indices;
use crate::cancellation::{Cancellation, can_fail};
use crate::operation::{Step, Transition, convert_error};
use crate::resolution::Resolution;
use crate::revocation::Revocation;
use coppicedb_protocol::{
    AMBIGUOUS_CALL_REASON, AttemptId, AttemptStatus, ClientError, ClientResponse, ClientResult, FENCING_TRY_NUMBER,
    GroupError, GroupId, GroupRequest, GroupResponse, GroupResult, ItemWrite, Keys, LedgerWrite, MonotonicTime,
    Overload, Prepare, REQUEST_TIMEOUT, ReadMode, Timestamp, TransactionResult, UNKNOWN_TRY_NUMBER, Verdict, Vote,
    WriteRejection, WriteTransaction, get_encoded_bytes, limit_returned_items,
};
use smallvec::SmallVec;
use std::time::Duration;

/// The proposal of an abort gets at least this long, even after the client's deadline.
const MIN_DECISION_TIMEOUT: Duration = Duration::from_millis(250);
/// The transaction fails after this many attempts that an overloaded group refused.
const MAX_REFUSAL_COUNT: u32 = 2;
/// Larger reasons are not stored with the fence of a canceled call, so its later tries get an unknown outcome.
const MAX_STORED_CANCELLATION_BYTES: usize = 4 << 20;
const FENCED_TOKEN_REASON: &str = "a call with the same token was canceled, and this request can be older than that";

#[derive(Clone, Copy, PartialEq, Eq)]
enum KeyState {
    /// The vote is outstanding or was lost.
    Pending,
    Prepared,
    /// The key has no intent, or its release was sent.
    Released,
}

pub(crate) struct Coordinator {
    transaction: WriteTransaction,
    started_at: MonotonicTime,
    deadline: MonotonicTime,
    /// Set once the reasons of a cancellation could not be confirmed. See [`Prepare::read_lock_timeout`].
    read_lock_timeout: Option<Duration>,
    priority: AttemptId,
    retry_count: u32,
    refusal_count: u32,
    are_earlier_tries_fenced: bool,
    /// An attempt without data keys has found the token unused.
    has_checked_token: bool,
    /// The gateway has refused the transaction, which is reported once its token is found unused.
    deferred_refusal: Option<Overload>,
    /// See [`LedgerWrite::is_key_ambiguous`].
    is_key_ambiguous: bool,
    /// The reasons of a cancellation that is reported once all tries of the call are fenced.
    deferred_rejections: Option<Vec<Option<WriteRejection>>>,
    /// See [`LedgerWrite::older_fence`].
    older_fence: Option<AttemptId>,
    /// The request can be older than a fence of its token, so the ledger key's owner votes no on each attempt.
    is_fenced: bool,

    attempt: AttemptId,
    /// One entry for each write, and a last one for the ledger key.
    key_states: SmallVec<[KeyState; 16]>,
    pending_key_count: usize,
    /// See [`LedgerWrite::is_token_check`].
    is_token_check: bool,
    /// An intent of this attempt blocks an older transaction.
    is_wounded: bool,
    /// The highest vote of the data keys. A recoverer computes the same value, since it probes only those.
    timestamp: Timestamp,
    cancellation: Cancellation,
    /// The groups that await [`GroupRequest::OtherVotes`], each with the keys of its queued prepare.
    vote_queries: Vec<(GroupId, Keys)>,
    delegation: Delegation,
}

impl Coordinator {
    pub fn start(
        step: &mut Step<'_>,
        transaction: WriteTransaction,
        deferred_refusal: Option<Overload>,
        deadline: MonotonicTime,
    ) -> Self {
        let priority = step.issue_attempt_id();
        let is_fence = transaction.call.try_number == FENCING_TRY_NUMBER;
        let mut coordinator = Self {
            are_earlier_tries_fenced: !transaction.call.is_possible_retry(),
            is_key_ambiguous: !is_fence && !transaction.has_token(),
            deferred_rejections: is_fence.then(Vec::new),
            transaction,
            started_at: step.now,
            deadline,
            read_lock_timeout: None,
            priority,
            retry_count: 0,
            refusal_count: 0,
            has_checked_token: false,
            deferred_refusal,
            older_fence: None,
            is_fenced: false,
            is_token_check: false,
            attempt: priority,
            key_states: SmallVec::new(),
            pending_key_count: 0,
            is_wounded: false,
            timestamp: Timestamp::default(),
            cancellation: Cancellation::default(),
            vote_queries: Vec::new(),
            delegation: Delegation::default(),
        };
        coordinator.start_attempt(step, priority, None);
        coordinator
    }

    pub fn handle_result(&mut self, step: &mut Step<'_>, request: GroupRequest, result: GroupResult) -> Transition {
        match (request, result) {
            (GroupRequest::Prepare(prepare), Ok(GroupResponse::Vote(vote))) => self.handle_vote(step, &prepare, vote),
            (GroupRequest::Prepare(prepare), result) => {
                self.handle_failure(step, &prepare, result.err().unwrap_or(GroupError::Unknown))
            }
            (GroupRequest::Probe { keys, .. }, result) if self.delegation.is_probing() => {
                self.handle_probe_result(step, &keys, result)
            }
            (GroupRequest::Validate { keys, .. } | GroupRequest::Probe { keys, .. }, result) => {
                self.cancellation.record_check(&keys, &result);
                self.finish_checks(step)
            }
            (GroupRequest::Read { .. }, Ok(_)) => {
                let attempt = step.issue_attempt_id();
                self.start_attempt(step, attempt, None);
                Transition::Continue
            }
            (GroupRequest::Read { .. }, Err(error)) => self.retry_transaction(step, error),
            (_, Ok(GroupResponse::Status(AttemptStatus::Aborted))) => self.retry_transaction(step, GroupError::Unknown),
            (_, Ok(GroupResponse::Status(AttemptStatus::Committing { timestamp, .. }))) => self.commit(step, timestamp),
            (_, Ok(GroupResponse::Status(AttemptStatus::Committed(timestamp)))) => {
                self.key_states[self.transaction.writes.len()] = KeyState::Released;
                self.finish_with_result(step, TransactionResult::Committed(timestamp))
            }
            (_, Ok(GroupResponse::Status(AttemptStatus::Expired))) => {
                self.finish_with_error(step, ClientError::Unknown("the record of the transaction has expired".into()))
            }
            _ => match self.list_revocable_keys() {
                Some(keys) => Transition::Revoke(Revocation::start(step, self.attempt, keys)),
                None => Transition::Respond(Err(convert_error(&GroupError::Unknown, true))),
            },
        }
    }

    pub fn get_writes(&self) -> &[ItemWrite] {
        &self.transaction.writes
    }

    pub fn get_attempt(&self) -> AttemptId {
        self.attempt
    }

    /// Withdraws the prepares that wait in a queue, which ends the attempt. If none waits, the attempt commits.
    pub fn handle_wound(&mut self, step: &mut Step<'_>) {
        self.is_wounded = true;
        let keys = self.select_keys(|state| state == KeyState::Pending);
        step.send_detached(None, GroupRequest::Withdraw { attempt: self.attempt, keys });
    }

    /// Tells `group_id` when every data key but `keys` is prepared.
    pub fn handle_vote_query(&mut self, step: &mut Step<'_>, group_id: GroupId, keys: Keys) {
        self.vote_queries.push((group_id, keys));
        self.answer_vote_queries(step);
    }

    fn answer_vote_queries(&mut self, step: &mut Step<'_>) {
        let writes = self.transaction.writes.iter().zip(&self.key_states);
        let open_keys = writes.filter(|(_, state)| **state != KeyState::Prepared).map(|(write, _)| &write.key);
        // A prepare has its keys in the order of the transaction.
        for (group_id, keys) in self.vote_queries.extract_if(.., |(_, keys)| open_keys.clone().eq(keys.iter())) {
            let request = GroupRequest::OtherVotes { attempt: self.attempt, keys, timestamp: self.timestamp };
            step.send_detached(Some(group_id), request);
        }
    }

    /// After a no vote, a data key's intent only keeps its condition true until the last data vote has arrived.
    fn release_unneeded_intents(&mut self, step: &mut Step<'_>) {
        if self.cancellation.rejections.is_empty() {
            return;
        }
        let writes = &self.transaction.writes;
        let awaits_only_ledger = self.pending_key_count == 1 && self.key_states[writes.len()] == KeyState::Pending;
        let mut keys = Keys::new();
        for (write, state) in writes.iter().zip(&mut self.key_states) {
            if *state == KeyState::Prepared && (awaits_only_ledger || !can_fail(write)) {
                *state = KeyState::Released;
                keys.push(write.key.clone());
            }
        }
        if !keys.is_empty() {
            step.release_keys(self.attempt, keys);
        }
    }

    /// Starts to confirm a cancellation, once every participant has voted.
    fn start_checks(&mut self, step: &mut Step<'_>) -> Transition {
        let ledger_index = self.transaction.writes.len();
        let held_keys = if self.key_states[ledger_index] == KeyState::Prepared {
            // Recovery releases no data key before it has removed the ledger key's intent, which thus speaks for all.
            self.key_states[ledger_index] = KeyState::Pending;
            self.release_keys(step, |state| state == KeyState::Prepared);
            [self.transaction.ledger_key.clone()].into()
        } else if self.cancellation.spans_groups() {
            self.select_keys(|state| state == KeyState::Prepared)
        } else {
            Keys::new()
        };
        self.cancellation.start_checks(step, (self.attempt, self.priority), held_keys, self.deadline);
        self.finish_checks(step)
    }

    fn finish_checks(&mut self, step: &mut Step<'_>) -> Transition {
        match self.cancellation.get_check_result() {
            None => Transition::Continue,
            Some(true) => self.cancel_transaction(step),
            Some(false) => {
                self.read_lock_timeout = Some(step.choose_read_lock_timeout(self.started_at));
                self.retry_transaction(step, GroupError::Contended)
            }
        }
    }

    fn cancel_transaction(&mut self, step: &mut Step<'_>) -> Transition {
        let rejections = std::mem::take(&mut self.cancellation.rejections);
        self.read_lock_timeout = None;
        if self.are_earlier_tries_fenced && self.transaction.call.signed_at.is_none() && !self.transaction.has_token() {
            return self.finish_with_result(step, TransactionResult::Canceled(rejections));
        }
        self.deferred_rejections = Some(rejections);
        // A numbered try fences only its copies, so the next try is evaluated again and no reasons are stored.
        let try_number =
            if self.are_earlier_tries_fenced { self.transaction.call.try_number + 1 } else { FENCING_TRY_NUMBER };
        self.restart_transaction(step, |transaction| {
            transaction.call.try_number = try_number;
            transaction.writes.clear();
        })
    }

    /// Ends an attempt that can never commit, after a vote of the ledger, and starts one of the changed transaction.
    fn restart_transaction(&mut self, step: &mut Step<'_>, change: impl FnOnce(&mut WriteTransaction)) -> Transition {
        self.release_keys(step, |state| state != KeyState::Released);
        change(&mut self.transaction);
        self.is_key_ambiguous = false;
        let attempt = step.issue_attempt_id();
        self.start_attempt(step, attempt, None);
        Transition::Continue
    }

    fn start_attempt(&mut self, step: &mut Step<'_>, attempt: AttemptId, backoff_exponent: Option<u32>) {
        std::mem::take(&mut self.cancellation).release_read_locks(step, self.priority);
        if self.deferred_rejections.is_none() {
            step.release_results();
        }
        let WriteTransaction { ledger_key, digest, call, writes, .. } = &self.transaction;
        self.attempt = attempt;
        self.pending_key_count = writes.len() + 1;
        self.key_states = SmallVec::from_elem(KeyState::Pending, self.pending_key_count);
        self.is_wounded = false;
        self.timestamp = Timestamp::default();
        self.vote_queries.clear();
        self.delegation = Delegation::default();
        step.start_phase();
        let all_keys = std::iter::once(ledger_key).chain(writes.iter().map(|write| &write.key));
        let unavailable_key = step.find_unavailable_key(all_keys);
        self.is_token_check = (unavailable_key.is_some() || self.deferred_refusal.is_some())
            && unavailable_key != Some(ledger_key)
            && !self.has_checked_token;
        if self.is_token_check {
            self.key_states[..writes.len()].fill(KeyState::Released);
            self.pending_key_count = 1;
        } else if let Some(key) = unavailable_key {
            // A read locks nothing, and its answer shows that the quorum is back.
            self.key_states.fill(KeyState::Released);
            let keys = [key.clone()].into();
            let read = GroupRequest::Read { keys, mode: ReadMode::Complete, priority: self.priority };
            return step.call_owners(read, backoff_exponent, self.deadline);
        }
        let keys = writes.iter().map(|write| write.key.clone()).collect();
        let cancellation = self.deferred_rejections.as_ref().filter(|_| call.try_number == FENCING_TRY_NUMBER);
        let cancellation = cancellation.filter(|reasons| get_encoded_bytes(reasons) <= MAX_STORED_CANCELLATION_BYTES);
        let prepare = Prepare {
            attempt,
            priority: self.priority,
            ledger_key: ledger_key.clone(),
            ledger_write: Some(LedgerWrite {
                digest: *digest,
                call: *call,
                is_key_ambiguous: self.is_key_ambiguous,
                cancellation: cancellation.cloned().unwrap_or_default(),
                is_token_check: self.is_token_check || self.is_fenced,
                is_token_fence: self.deferred_rejections.is_some() && self.transaction.has_token(),
                older_fence: self.older_fence,
                keys,
            }),
            writes: if self.is_token_check { Vec::new() } else { writes.clone() },
            read_lock_timeout: self.read_lock_timeout,
        };
        step.call_owners(GroupRequest::Prepare(prepare), backoff_exponent, self.deadline);
    }

    fn handle_vote(&mut self, step: &mut Step<'_>, prepare: &Prepare, vote: Vote) -> Transition {
        match vote {
            Vote::Yes(timestamp) => {
                self.record_result(prepare, KeyState::Prepared);
                self.cancellation.record_yes_vote(prepare);
                if !prepare.writes.is_empty() {
                    self.timestamp = self.timestamp.max(timestamp);
                    self.answer_vote_queries(step);
                }
                self.delegate_commit(step);
            }
            Vote::No(rejections, version) => {
                if let Some(deferred_rejections) = self.deferred_rejections.take() {
                    self.record_result(prepare, KeyState::Released);
                    return self.finish_with_result(step, TransactionResult::Canceled(deferred_rejections));
                }
                self.cancellation.record_no_vote(prepare, version);
                self.cancellation.rejections.resize(self.transaction.writes.len(), None);
                for (index, rejection) in self.record_result(prepare, KeyState::Released).into_iter().zip(rejections) {
                    self.cancellation.rejections[index] = rejection;
                }
                limit_returned_items(&mut self.cancellation.rejections);
            }
            Vote::Conflict => return self.handle_failure(step, prepare, GroupError::Contended),
            Vote::AlreadyCommitted(timestamp) => {
                return self.finish_with_result(step, TransactionResult::Committed(timestamp));
            }
            Vote::AlreadyCanceled(rejections) => {
                return self.finish_with_result(step, TransactionResult::Canceled(rejections));
            }
            Vote::TokenMismatch => return self.finish_with_result(step, TransactionResult::TokenMismatch),
            Vote::Superseded => {
                return self
                    .finish_with_error(step, ClientError::Unknown("a later try of the call has taken over".into()));
            }
            Vote::AmbiguousCall => {
                return self.finish_with_error(step, ClientError::Unknown(AMBIGUOUS_CALL_REASON.into()));
            }
            Vote::TokenFenced { fence, min_age } => {
                self.record_result(prepare, KeyState::Released);
                self.older_fence = Some(fence);
                self.is_fenced = self.measure_request_age(step.now) >= min_age;
                return self.restart_transaction(step, |_| {});
            }
        }
        self.are_earlier_tries_fenced |=
            prepare.ledger_write.is_some() && self.transaction.call.try_number != UNKNOWN_TRY_NUMBER;
        if self.pending_key_count > 0 {
            self.release_unneeded_intents(step);
            Transition::Continue
        } else if let Some(overload) = self.deferred_refusal {
            let error = convert_error(&GroupError::Overloaded(overload), !self.are_earlier_tries_fenced);
            self.finish_with_error(step, error)
        } else if self.is_token_check {
            self.has_checked_token = true;
            self.restart_transaction(step, |_| {})
        } else if self.cancellation.rejections.is_empty() {
            self.commit(step, self.timestamp)
        } else if self.is_fenced && self.cancellation.rejections.iter().all(Option::is_none) {
            let create_error = if self.are_earlier_tries_fenced { ClientError::Refused } else { ClientError::Unknown };
            self.finish_with_error(step, create_error(FENCED_TOKEN_REASON.into()))
        } else {
            self.start_checks(step)
        }
    }

    /// Returns the time since the request's first bytes reached this machine.
    fn measure_request_age(&self, now: MonotonicTime) -> Duration {
        (now + REQUEST_TIMEOUT - self.deadline).max(now - self.started_at) + self.transaction.upload_duration
    }

    fn handle_failure(&mut self, step: &mut Step<'_>, prepare: &Prepare, error: GroupError) -> Transition {
        let is_executed = error == GroupError::Unknown;
        self.record_result(prepare, if is_executed { KeyState::Pending } else { KeyState::Released });
        if self.cancellation.rejections.is_empty() && is_executed {
            if self.delegation.record_lost_vote() {
                self.probe_pending_keys(step);
                return Transition::Continue;
            }
            self.propose_verdict(step, Verdict::Abort);
            if self.key_states[self.transaction.writes.len()] != KeyState::Prepared
                && let Some(keys) = self.list_revocable_keys()
            {
                step.send_detached(None, GroupRequest::Revoke { attempt: self.attempt, keys });
            }
            Transition::Continue
        } else {
            self.retry_transaction(step, error)
        }
    }

    fn propose_verdict(&self, step: &mut Step<'_>, verdict: Verdict) {
        let (attempt, ledger_key) = (self.attempt, self.transaction.ledger_key.clone());
        self.start_decision_phase(step, GroupRequest::Decide { attempt, ledger_key, proposal: Some(verdict) });
    }

    fn start_decision_phase(&self, step: &mut Step<'_>, request: GroupRequest) {
        step.start_phase();
        step.call_owners(request, None, self.deadline.max(step.now + MIN_DECISION_TIMEOUT));
    }

    /// Returns the data keys of an attempt with a lost vote, unless it has none or its commit was delegated.
    fn list_revocable_keys(&self) -> Option<Keys> {
        let keys: Keys = self.transaction.writes.iter().map(|write| write.key.clone()).collect();
        (!keys.is_empty() && !self.delegation.is_probing()).then_some(keys)
    }

    /// Sets the state of the keys of `prepare`, and returns the indices of its writes.
    fn record_result(&mut self, prepare: &Prepare, state: KeyState) -> SmallVec<[usize; 8]> {
        let writes = &self.transaction.writes;
        let part_keys = prepare.writes.iter().map(|write| &write.key);
        let indices: SmallVec<_> = find_key_indices(writes.iter().map(|write| &write.key), part_keys).collect();
        for index in indices.iter().copied().chain(prepare.ledger_write.as_ref().map(|_| writes.len())) {
            self.key_states[index] = state;
            self.pending_key_count -= 1;
        }
        indices
    }

    /// Ends an attempt that can never commit, and starts another unless `error` is final.
    fn retry_transaction(&mut self, step: &mut Step<'_>, error: GroupError) -> Transition {
        self.refusal_count += u32::from(matches!(
            error,
            GroupError::Overloaded(_) | GroupError::NotReady | GroupError::DiskFull | GroupError::ItemLost
        ));
        if step.now >= self.deadline || self.refusal_count >= MAX_REFUSAL_COUNT || error == GroupError::TableDropped {
            return self.finish_with_error(step, convert_error(&error, !self.are_earlier_tries_fenced));
        }
        self.retry_count += 1;
        *step.retry_count += 1;
        let attempt = step.issue_attempt_id();
        if self.is_wounded && error == GroupError::Contended {
            // The new attempt queues before the old one is released, so only older transactions get its items.
            let old_attempt = self.attempt;
            let keys = self.select_keys(|state| state != KeyState::Released);
            self.start_attempt(step, attempt, None);
            step.release_keys(old_attempt, keys);
            return Transition::Continue;
        }
        self.release_keys(step, |state| state != KeyState::Released);
        let backoff_exponent = match error {
            GroupError::Contended | GroupError::Unknown => self.retry_count.checked_sub(3).map(|count| count.min(3)),
            // A group is unavailable. The pause lets other requests use the items of the available ones.
            _ => Some(6),
        };
        self.start_attempt(step, attempt, backoff_exponent);
        Transition::Continue
    }

    fn commit(&mut self, step: &mut Step<'_>, timestamp: Timestamp) -> Transition {
        step.clock.observe_timestamp(timestamp);
        let keys = self.transaction.writes.drain(..).map(|write| write.key).collect();
        let mut resolution = Resolution::new(self.attempt, std::mem::take(&mut self.transaction.ledger_key), keys);
        resolution.unsent_verdict = Some(timestamp);
        resolution.commit_data_keys(step, timestamp);
        Transition::Commit(timestamp, resolution)
    }

    fn finish_with_result(&mut self, step: &mut Step<'_>, result: TransactionResult) -> Transition {
        self.finish_transaction(step, Ok(ClientResponse::Transaction(result)))
    }

    fn finish_with_error(&mut self, step: &mut Step<'_>, error: ClientError) -> Transition {
        self.finish_transaction(step, Err(error))
    }

    fn finish_transaction(&mut self, step: &mut Step<'_>, result: ClientResult) -> Transition {
        self.release_keys(step, |state| state != KeyState::Released);
        self.cancellation.release_read_locks(step, self.priority);
        Transition::Respond(result)
    }

    fn select_keys(&self, is_selected: fn(KeyState) -> bool) -> Keys {
        let all_keys = self.transaction.writes.iter().map(|write| &write.key).chain([&self.transaction.ledger_key]);
        all_keys.zip(&self.key_states).filter(|(_, state)| is_selected(**state)).map(|(key, _)| key.clone()).collect()
    }

    fn release_keys(&mut self, step: &mut Step<'_>, is_selected: fn(KeyState) -> bool) {
        let keys = self.select_keys(is_selected);
        self.key_states.iter_mut().filter(|state| is_selected(**state)).for_each(|state| *state = KeyState::Released);
        if !keys.is_empty() {
            step.release_keys(self.attempt, keys);
        }
    }
}
