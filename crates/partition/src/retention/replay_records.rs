//! Recognizes a late retry, and a captured request for as long as its signature is valid, which is longer than its retry
//! record or its token lasts. These records have no result and a log of their own, so they keep no item on the disk.
//!
//! A retry can be captured without reaching any node. So the record of an executed request also covers every date at
//! which its retry record or token would have answered a retry, and lasts until a signature of that date has expired.
//!
//! Invariant: a replay record only turns an execution into an unknown outcome. It acknowledges and refuses nothing.

use super::record::{RecordId, Retained, TokenRequest};
use super::write_records::extract_key_suffix;
use super::{RecordWriter, RetainedRecords, RetentionLog};
use coppicedb_model::{Key, KeyPosition};
use coppicedb_protocol::{CallIdentity, GroupStore, ReplayWindow, RequestDate};
use std::time::Duration;

/// Sets the interval of expiry.
pub(super) const TYPICAL_LIFETIME: Duration = Duration::from_secs(1_240);
/// The attempts of one request, and the repetitions of its token within one second, all arrive within this time.
const MIN_TRANSACTION_REPLAY_AGE: Duration = Duration::from_secs(60);

/// The latest date of the requests of a plain write's call.
#[derive(Clone, Copy)]
pub(crate) struct RecordedDate {
    date: Option<RequestDate>,
    retry_period: Duration,
}

/// Returns whether the request with `window` was signed less than `retry_period` after `recorded_date`, or before it.
fn is_signed_within(window: ReplayWindow, recorded_date: RequestDate, retry_period: Duration) -> bool {
    u64::from(window.date) < u64::from(recorded_date) + retry_period.as_secs()
}

impl RecordedDate {
    /// Returns whether `call`, which has no retry record, is a replay or a late try of an executed call.
    pub(crate) fn covers_call(self, call: CallIdentity) -> bool {
        self.date
            .zip(call.replay_window)
            .is_some_and(|(date, window)| is_signed_within(window, date, self.retry_period) || !window.can_be_new_call)
    }
}

impl RetentionLog {
    /// Returns for how long a record of this log answers a retry.
    fn get_retry_period(&self) -> Duration {
        Duration::from_millis(self.lifetime_ms)
    }

    fn find_token_request(&self, store: &mut dyn GroupStore, id: RecordId) -> Option<TokenRequest> {
        match self.find_record(store, id)? {
            Retained::TokenRequest(request) => Some(request),
            _ => None,
        }
    }

    /// Stores `request` under `id`, unless that has a request with the same or a later date.
    fn write_token_request(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        id: RecordId,
        request: TokenRequest,
        ledger_key: &[u8],
    ) {
        let recorded_date = self.find_token_request(store, id).map(|recorded| recorded.date);
        if Some(request.date) > recorded_date {
            let mut writer = self.open_replay_writer(store, elapsed_ms, request.lifetime_seconds, ledger_key);
            writer.write_recent_record(id, Retained::TokenRequest(request), recorded_date.is_some(), elapsed_ms);
        }
    }

    fn open_replay_writer<'a>(
        &'a mut self,
        store: &'a mut dyn GroupStore,
        elapsed_ms: u64,
        lifetime_seconds: u32,
        key: &[u8],
    ) -> RecordWriter<'a> {
        let expiry_ms = elapsed_ms + u64::from(lifetime_seconds) * 1_000;
        RecordWriter { log: self, store, position: KeyPosition::from_key(key), expiry_ms }
    }
}

fn compute_lifetime_seconds(window: ReplayWindow, retry_period: Duration) -> u32 {
    window.get_record_lifetime(retry_period).as_secs() as u32
}

impl RetainedRecords {
    pub(crate) fn find_recorded_date(&self, store: &mut dyn GroupStore, call: CallIdentity) -> RecordedDate {
        let id = RecordId::from_write_call(call.id);
        let date = match call.replay_window.and_then(|_| self.replays.find_record(store, id)) {
            Some(Retained::Replay { date, .. }) => Some(date),
            _ => None,
        };
        RecordedDate { date, retry_period: self.retries.get_retry_period() }
    }

    /// Notes an answered request of a plain write to `key`, unless `recorded_date` already covers its replays.
    pub(crate) fn record_signed_write(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        call: CallIdentity,
        RecordedDate { date: recorded_date, retry_period }: RecordedDate,
        key: &[u8],
        is_range_leaf: bool,
    ) {
        if let Some(window) = call.replay_window.filter(|window| Some(window.date) > recorded_date) {
            let lifetime_seconds = compute_lifetime_seconds(window, retry_period);
            let key_suffix = if is_range_leaf { extract_key_suffix(key) } else { Key::EMPTY };
            let content = Retained::Replay { date: window.date, lifetime_seconds, key_suffix };
            let mut writer = self.replays.open_replay_writer(store, elapsed_ms, lifetime_seconds, key);
            writer.write_record(RecordId::from_write_call(call.id), content, recorded_date.is_some());
        }
    }

    /// Notes a request of a transaction, and returns whether an equal one has arrived too long ago to be this one.
    /// This also covers a request that did not commit.
    pub(super) fn check_transaction_replay(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        call: CallIdentity,
        ledger_key: &[u8],
    ) -> bool {
        let Some(window) = call.replay_window else { return false };
        let id = RecordId::from_signed_transaction(ledger_key, window.date);
        if let Some((header, Retained::Replay { lifetime_seconds, .. })) = self.replays.read_record(store, id) {
            let age_ms = (elapsed_ms + u64::from(lifetime_seconds) * 1_000).saturating_sub(header.expiry_ms);
            return Duration::from_millis(age_ms) >= MIN_TRANSACTION_REPLAY_AGE;
        }
        // A retry has another date, so this record stops only a captured request.
        if window.duration_seconds > 0 {
            let lifetime_seconds = compute_lifetime_seconds(window, Duration::ZERO);
            let content = Retained::Replay { date: window.date, lifetime_seconds, key_suffix: Key::EMPTY };
            self.replays
                .open_replay_writer(store, elapsed_ms, lifetime_seconds, ledger_key)
                .write_recent_record(id, content, false, elapsed_ms);
        }
        false
    }

    /// Returns whether `call`, whose `ledger_key` has no token, was signed while it had one or is a late try of the call
    /// that has used it last. Any other request can use an expired token again.
    pub(super) fn is_covered_by_expired_token(
        &self,
        store: &mut dyn GroupStore,
        call: CallIdentity,
        ledger_key: &[u8],
    ) -> bool {
        let Some(window) = call.replay_window else { return false };
        self.replays.find_token_request(store, RecordId::from_committed_token(ledger_key)).is_some_and(|request| {
            is_signed_within(window, request.date, self.tokens.get_retry_period())
                || (request.call_hash == call.id as u32 && !window.can_be_new_call)
        })
    }

    /// Notes the request of `call` under `id`, if it has a window.
    pub(super) fn record_token_request(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        id: RecordId,
        call: CallIdentity,
        ledger_key: &[u8],
    ) {
        if let Some(window) = call.replay_window {
            let lifetime_seconds = compute_lifetime_seconds(window, self.tokens.get_retry_period());
            let request = TokenRequest { date: window.date, call_hash: call.id as u32, lifetime_seconds };
            self.replays.write_token_request(store, elapsed_ms, id, request, ledger_key);
        }
    }

    /// Makes the latest request with `ledger_key` cover its retries. Before the commit it must not, because the token
    /// of a canceled transaction can be used again at once.
    pub(super) fn commit_token_request(&mut self, store: &mut dyn GroupStore, elapsed_ms: u64, ledger_key: &[u8]) {
        if let Some(request) = self.replays.find_token_request(store, RecordId::from_requested_token(ledger_key)) {
            let id = RecordId::from_committed_token(ledger_key);
            self.replays.write_token_request(store, elapsed_ms, id, request, ledger_key);
        }
    }
}
