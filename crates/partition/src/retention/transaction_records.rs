//! The records of transactions: committed tokens, the calls that share an id, and the fences of attempts, tries
//! and tokens.

use super::record::{RecordId, Retained};
use super::{RecordWriter, RetainedRecords, RetentionLog};
use crate::intents::ItemLocks;
use crate::state::GroupState;
use coppicedb_model::{Key, KeyPosition};
use coppicedb_protocol::{
    AttemptId, CallIdentity, CallRecord, CallRecords, FENCING_TRY_NUMBER, GroupStore, LeaderContext, LedgerWrite,
    Prepare, Timestamp, TryHistory, TryStatus, UNIQUE_ID_NONCE, UNKNOWN_TRY_NUMBER, Vote,
};
use std::time::Duration;

/// The rates of two monotonic clocks differ by less than one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 32;

/// The tries of a transaction without a token. The result is the id of its ledger key, which only version 4 could make
/// differ from the call id.
struct TransactionRecords<'a>(RecordWriter<'a>);

impl CallRecords for TransactionRecords<'_> {
    type CallResult = u128;

    fn read_record(&mut self, id: u128) -> Option<CallRecord<u128>> {
        match self.0.find_record(RecordId::from_transaction_call(id))? {
            Retained::TransactionCall(record) => Some(record),
            _ => None,
        }
    }

    fn write_record(&mut self, id: u128, record: CallRecord<u128>, is_replacement: bool) {
        self.0.write_record(RecordId::from_transaction_call(id), Retained::TransactionCall(record), is_replacement);
    }
}

/// Notes a try of a transaction without a token, and returns whether it is [`TryStatus::Ambiguous`]. `is_key_used` tells
/// whether its ledger key has a token or an intent.
fn is_try_ambiguous(records: &mut TransactionRecords<'_>, call: CallIdentity, is_key_used: bool) -> bool {
    match records.answer_try(call) {
        // Both can outlive the record of their tries, but no first try of their call arrives that late.
        TryStatus::New if is_key_used && !call.is_possible_retry() && call.nonce != UNIQUE_ID_NONCE => {
            let record = CallRecord { result: call.id, tries: TryHistory::create_ambiguous(call) };
            records.write_record(call.id, record, false);
            true
        }
        TryStatus::New => {
            records.record_result(call, call.id);
            false
        }
        TryStatus::Executed(ledger_id) => ledger_id != call.id,
        TryStatus::Ambiguous => true,
    }
}

impl RetentionLog {
    /// Returns the commit timestamp, if the token of `ledger_key` was committed by `attempt`.
    pub(crate) fn find_commit_timestamp(
        &self,
        store: &mut dyn GroupStore,
        attempt: AttemptId,
        ledger_key: &Key,
    ) -> Option<Timestamp> {
        match self.find_record(store, RecordId::from_ledger_key(ledger_key))? {
            Retained::Token { attempt: committed, timestamp, .. } if committed == attempt => Some(timestamp),
            _ => None,
        }
    }
}

impl RetainedRecords {
    /// Returns the token of `ledger_key`, unless it is a client's and has expired. The log can keep a token that a
    /// migration or a restore has brought for a further lifetime, because it drops records only in the order of their arrival.
    fn find_live_token(
        &self,
        context: &mut LeaderContext<'_>,
        state: &mut GroupState,
        call: CallIdentity,
        ledger_key: &Key,
    ) -> Option<Retained> {
        let (header, content) = self.tokens.read_record(context.store, RecordId::from_ledger_key(ledger_key))?;
        if header.expiry_ms >= state.get_elapsed_ms(context.now) || *ledger_key == call.build_ledger_key() {
            return Some(content.get_content().clone());
        }
        // A reuse hides this record, and its attempt must then not count as aborted. The call also logs the
        // elapsed time, so no later leader revives the token.
        state.raise_attempt_floor(context, content.get_floor());
        None
    }

    /// Returns the vote of a ledger write whose key can belong to another call or is committed, or whose try is fenced.
    pub(crate) fn check_ledger_write(
        &mut self,
        context: &mut LeaderContext<'_>,
        state: &mut GroupState,
        prepare: &mut Prepare,
        locks: &ItemLocks,
    ) -> Option<Vote> {
        let &mut LedgerWrite { call, digest: expected_digest, ref mut is_key_ambiguous, .. } =
            prepare.ledger_write.as_mut()?;
        let token = self.find_live_token(context, state, call, &prepare.ledger_key);
        let (store, elapsed_ms) = (&mut *context.store, state.get_elapsed_ms(context.now));
        let position = KeyPosition::from_key(&prepare.ledger_key);
        let is_replay = self.check_transaction_replay(store, elapsed_ms, call, &prepare.ledger_key);
        let token_id = RecordId::from_ledger_key(&prepare.ledger_key);
        if token.is_none() {
            if is_replay || self.is_covered_by_expired_token(store, call, &prepare.ledger_key) {
                return Some(Vote::AmbiguousCall);
            }
            let id = RecordId::from_requested_token(&prepare.ledger_key);
            self.record_token_request(store, elapsed_ms, id, call, &prepare.ledger_key);
        }
        let mut records = TransactionRecords(self.tokens.open_writer(store, elapsed_ms, position));
        if *is_key_ambiguous {
            if is_try_ambiguous(&mut records, call, token.is_some() || locks.is_locked(&prepare.ledger_key)) {
                return Some(Vote::AmbiguousCall);
            }
            // A prepare that waits for an item is tried again, and would read its own record from the store each time.
            *is_key_ambiguous = false;
        }
        if let Some(token @ Retained::Token { digest, timestamp, .. }) = token {
            if digest != expected_digest {
                return Some(Vote::TokenMismatch);
            }
            records.0.write_record(token_id, token, true);
            let id = RecordId::from_committed_token(&prepare.ledger_key);
            self.record_token_request(store, elapsed_ms, id, call, &prepare.ledger_key);
            return Some(Vote::AlreadyCommitted(timestamp));
        }
        let fence_id = RecordId::from_transaction_call(call.id);
        let mut writer = self.retries.open_writer(store, elapsed_ms, position);
        match writer.find_record(fence_id)? {
            Retained::Cancellation(rejections) if call.try_number != FENCING_TRY_NUMBER => {
                writer.write_record(fence_id, Retained::Cancellation(rejections.clone()), true);
                Some(Vote::AlreadyCanceled(rejections))
            }
            Retained::LatestTry { try_number } if try_number > call.try_number => Some(Vote::Superseded),
            _ => None,
        }
    }

    /// Returns [`Vote::TokenFenced`] if `prepare` could commit, and is not known to be newer than its token's fence.
    pub(crate) fn check_token_fence(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        prepare: &Prepare,
    ) -> Option<Vote> {
        let write = prepare.ledger_write.as_ref().filter(|write| !write.is_fence())?;
        let id = RecordId::from_token_fence(&prepare.ledger_key);
        let (header, content) = self.retries.read_record(store, id)?;
        let fence @ &Retained::TokenFence { attempt, date } = content.get_content() else { return None };
        if write.older_fence == Some(attempt) {
            return None;
        }
        let mut writer = self.retries.open_writer(store, elapsed_ms, header.position);
        // A new leader resumes the elapsed time from its last logged value, which can precede the fence.
        if writer.expiry_ms < header.expiry_ms {
            writer.write_record(id, fence.clone(), true);
        }
        // Both times are rounded down to milliseconds.
        let age = Duration::from_millis(writer.expiry_ms.saturating_sub(header.expiry_ms + 1));
        // Only its date shows that a request was delayed before the gateway. The numbered retry of a client with a slow
        // clock passes. A try without a number can be the first.
        let has_earlier_date = matches!(write.call.try_number, 1 | UNKNOWN_TRY_NUMBER)
            && write.call.signed_at.is_some_and(|signed_at| (1..date).contains(&signed_at));
        let min_age = if has_earlier_date { Duration::ZERO } else { age - age / CLOCK_DRIFT_DIVISOR };
        Some(Vote::TokenFenced { fence: attempt, min_age })
    }

    /// Lets a call report a cancellation: no request with its token has committed, and no earlier one can from now on.
    pub(crate) fn fence_earlier_calls(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, prepare: &Prepare) {
        let Some(write) = prepare.ledger_write.as_ref().filter(|write| write.is_token_fence) else { return };
        let id = RecordId::from_token_fence(&prepare.ledger_key);
        let mut writer = self.retries.open_writer(store, elapsed_ms, KeyPosition::from_key(&prepare.ledger_key));
        let previous_date = match writer.find_record(id) {
            Some(Retained::TokenFence { date, .. }) => Some(date),
            _ => None,
        };
        let date = write.call.signed_at.max(previous_date).unwrap_or(0);
        writer.write_record(id, Retained::TokenFence { attempt: prepare.attempt, date }, previous_date.is_some());
    }

    /// Lets a retry report a refusal: no earlier try of its call has committed, and none can from now on.
    pub(crate) fn fence_earlier_tries(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, prepare: &Prepare) {
        if let Some(LedgerWrite { call, cancellation, .. }) = &prepare.ledger_write
            && call.try_number > 1
        {
            let position = KeyPosition::from_key(&prepare.ledger_key);
            let content = match cancellation.as_slice() {
                [] => Retained::LatestTry { try_number: call.try_number },
                rejections => Retained::Cancellation(rejections.to_vec()),
            };
            let mut writer = self.retries.open_writer(store, elapsed_ms, position);
            writer.write_record(RecordId::from_transaction_call(call.id), content, true);
        }
    }

    pub(crate) fn is_fenced(&self, store: &mut dyn GroupStore, attempt: AttemptId) -> bool {
        attempt.time <= self.retries.get_latest_attempt_time()
            && self.retries.find_record(store, RecordId::from_attempt(attempt)).is_some()
    }

    /// Adds a fence of `attempt` that migrates with `key`.
    pub(crate) fn add_fence(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, attempt: AttemptId, key: &Key) {
        self.retries.insert_record(
            store,
            elapsed_ms,
            RecordId::from_attempt(attempt),
            key,
            Retained::Fence { attempt },
        );
    }

    /// Records that `attempt`, whose request has `digest`, has committed `ledger_key` at `timestamp`.
    pub(crate) fn add_token(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        attempt: AttemptId,
        ledger_key: &Key,
        digest: u128,
        timestamp: Timestamp,
    ) {
        let token = Retained::Token { digest, attempt, timestamp };
        self.tokens.insert_record(store, elapsed_ms, RecordId::from_ledger_key(ledger_key), ledger_key, token);
        self.commit_token_request(store, elapsed_ms, ledger_key);
    }

    pub(crate) fn get_tokens(&self) -> &RetentionLog {
        &self.tokens
    }
}
