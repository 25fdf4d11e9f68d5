//! Answers the tries of one SDK call from one record.
//!
//! A second HTTP request with one id and try number is a copy of the first, or belongs to another call whose SDK has
//! repeated the id. The two are the same bytes, so such a request is neither executed nor acknowledged.
//!
//! Invariant: while an id has a record, nothing more is executed under it.

use crate::ReplayWindow;
use coppicedb_model::{Key, TableId, build_key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::time::Duration;

/// The attempt number of the `amz-sdk-request` header, from 1, or one of the two constants below.
pub type TryNumber = u32;

/// The `X-Amz-Date` of a request in Unix seconds, or 0 without one. A copy of a request has the same date, so dates are
/// compared only with each other, and never with a server's clock.
pub type RequestDate = u32;

/// The number of a try that has an invocation id and no attempt number. It can be any try of its call.
pub const UNKNOWN_TRY_NUMBER: TryNumber = 0;

/// Above the number of every client's try. A prepare with it fences all tries of its call, and never commits.
pub const FENCING_TRY_NUMBER: TryNumber = TryNumber::MAX;

/// The nonce of every try of a call whose id no other call can have.
pub const UNIQUE_ID_NONCE: u32 = 0;

/// Why the outcome is unknown after [`TryStatus::Ambiguous`].
pub const AMBIGUOUS_CALL_REASON: &str = "an earlier request had the same invocation id and body, and this one can be a \
    copy of it or another call, so it was not executed";

/// The promised periods run from one answer to the next arrival, and a record's lifetime from one execution to the
/// next. An execution can be 6 s from either, and a clock can gain 5 s in ten minutes.
pub(crate) const LIFETIME_MARGIN: Duration = Duration::from_secs(20);

/// How long everything is kept that answers a try within five minutes of the previous one.
pub const RETRY_RECORD_LIFETIME: Duration = Duration::from_secs(300).saturating_add(LIFETIME_MARGIN);

/// How long a `ClientRequestToken` is kept, so that it answers a request within ten minutes of the previous one.
pub const TOKEN_LIFETIME: Duration = Duration::from_secs(600).saturating_add(LIFETIME_MARGIN);

/// The rank of the fourth and all later tries.
pub const MAX_RETRY_RANK: usize = 3;

/// Bounds the size of a [`TryHistory`]. Further try numbers are treated like [`UNKNOWN_TRY_NUMBER`].
const MAX_TRY_NUMBER_COUNT: usize = 32;

/// Returns the priority of a try under load, from 0. The last try of a call thus competes only with the few that have
/// failed as often.
pub fn get_retry_rank(try_number: TryNumber) -> usize {
    (try_number.saturating_sub(1) as usize).min(MAX_RETRY_RANK)
}

/// Identifies one try of an SDK call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallIdentity {
    /// A digest of the `amz-sdk-invocation-id` header and the request, or a random value without that header. Each
    /// item of a batch has its own.
    #[serde(with = "postcard::fixint::le")]
    pub id: u128,
    /// See [`Self::is_possible_retry`].
    pub try_number: TryNumber,
    /// [`UNIQUE_ID_NONCE`], or else random for each HTTP request and constant over the router's own retries of it.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u32,
    /// `None` if no other request can have this `id` and `try_number`, because the sender of the call is the node.
    pub signed_at: Option<RequestDate>,
    /// `None` without a verified signature, or with neither an invocation id nor a token.
    pub replay_window: Option<ReplayWindow>,
    /// The call is one item of a batch, and so bulk work.
    pub is_in_batch: bool,
}

impl CallIdentity {
    /// Returns a try of a call whose `id` no other call has.
    pub fn new(id: u128, try_number: TryNumber) -> Self {
        Self { id, try_number, nonce: UNIQUE_ID_NONCE, signed_at: None, replay_window: None, is_in_batch: false }
    }

    /// Returns whether an earlier try may have been applied, or may still be in flight.
    pub fn is_possible_retry(&self) -> bool {
        self.try_number != 1
    }

    /// Returns a digest of the id and the try number.
    pub fn compute_try_id(&self) -> u128 {
        xxhash_rust::xxh3::xxh3_128_with_seed(&self.id.to_le_bytes(), self.try_number.into())
    }

    /// Returns the ledger key of a transaction without a `ClientRequestToken`.
    pub fn build_ledger_key(&self) -> Key {
        // No client can send this token, because UTF-8 has no byte 0xff.
        let mut token = [0xff; 1 + size_of::<u128>()];
        token[1..].copy_from_slice(&self.id.to_le_bytes());
        build_key(TableId::LEDGER, &token, &[])
    }
}

/// The numbered HTTP requests under an id that can repeat. The default describes one call with unknown tries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TryHistory {
    #[serde(with = "postcard::fixint::le")]
    first_nonce: u32,
    /// Each request's try number, and its nonce XOR `first_nonce`, so that the first takes two bytes. Only the last can
    /// repeat a number. Version 4 stored a count in place of the nonce, which likewise matches no later request.
    requests: SmallVec<[(TryNumber, u32); 2]>,
}

impl TryHistory {
    /// Returns a history that makes every request with the id of `call` ambiguous, unless that id is unique.
    pub fn create_ambiguous(call: CallIdentity) -> Self {
        Self { first_nonce: UNIQUE_ID_NONCE, requests: SmallVec::from_elem((call.try_number, 0), 2) }
    }

    fn find_nonce(&self, try_number: TryNumber) -> Option<u32> {
        self.requests.iter().find(|request| request.0 == try_number).map(|request| request.1 ^ self.first_nonce)
    }

    fn has_repeated_number(&self) -> bool {
        self.requests.split_last().is_some_and(|(last, earlier)| earlier.iter().any(|request| request.0 == last.0))
    }

    /// Notes the request of `call`, and returns whether it counts as a try of the recorded call.
    fn add_request(&mut self, call: CallIdentity) -> bool {
        let earlier_nonce = self.find_nonce(call.try_number);
        if call.nonce == UNIQUE_ID_NONCE || earlier_nonce == Some(call.nonce) {
            return true;
        }
        if self.has_repeated_number() {
            return false;
        }
        if call.try_number == UNKNOWN_TRY_NUMBER {
            return true;
        }
        // An overtaken try, whose client no longer waits for it, or the try of another call. The latter's retries reach
        // a recorded number, and the retries of the recorded call must still succeed.
        if earlier_nonce.is_none() && self.requests.iter().any(|request| request.0 > call.try_number) {
            return false;
        }
        if self.requests.is_empty() {
            self.first_nonce = call.nonce;
        }
        if earlier_nonce.is_some() || self.requests.len() < MAX_TRY_NUMBER_COUNT {
            self.requests.push((call.try_number, call.nonce ^ self.first_nonce));
        }
        earlier_nonce.is_none()
    }
}

/// The result of the call that was executed under one id, and the requests with that id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct CallRecord<R> {
    pub result: R,
    pub tries: TryHistory,
}

/// What the records say about a try.
#[derive(Clone, Debug, PartialEq)]
pub enum TryStatus<R> {
    /// Its id has no record, so its call must be executed.
    New,
    /// Its call was executed with this result.
    Executed(R),
    /// It can belong to the executed call or to another. It must not be executed, and its outcome is unknown.
    Ambiguous,
}

/// Replicated storage of [`CallRecord`]s.
pub trait CallRecords {
    /// What every try of a call is answered with.
    type CallResult: Clone;

    /// Returns the record under `id`.
    fn read_record(&mut self, id: u128) -> Option<CallRecord<Self::CallResult>>;

    /// Keeps `record` for a whole lifetime from now. `is_replacement` tells whether `id` has a record.
    fn write_record(&mut self, id: u128, record: CallRecord<Self::CallResult>, is_replacement: bool);

    /// Looks up the record of `call`, and renews it.
    fn answer_try(&mut self, call: CallIdentity) -> TryStatus<Self::CallResult> {
        let Some(mut record) = self.read_record(call.id) else { return TryStatus::New };
        let is_same_call = record.tries.add_request(call);
        let status = if is_same_call { TryStatus::Executed(record.result.clone()) } else { TryStatus::Ambiguous };
        self.write_record(call.id, record, true);
        status
    }

    /// Makes `result` the answer to the further tries of `call`, whose status is [`TryStatus::New`].
    fn record_result(&mut self, call: CallIdentity, result: Self::CallResult) {
        let mut tries = TryHistory::default();
        tries.add_request(call);
        self.write_record(call.id, CallRecord { result, tries }, false);
    }
}

#[cfg(test)]
mod tests {
    use super::TryStatus::{Ambiguous, Executed, New};
    use super::*;
    use std::collections::BTreeMap;

    #[derive(Default)]
    struct MemoryRecords(BTreeMap<u128, CallRecord<()>>);

    impl CallRecords for MemoryRecords {
        type CallResult = ();

        fn read_record(&mut self, id: u128) -> Option<CallRecord<()>> {
            self.0.get(&id).cloned()
        }

        fn write_record(&mut self, id: u128, record: CallRecord<()>, is_replacement: bool) {
            assert_eq!(self.0.insert(id, record).is_some(), is_replacement);
        }
    }

    impl MemoryRecords {
        fn send_try(&mut self, (try_number, nonce): (TryNumber, u32)) -> TryStatus<()> {
            let call = CallIdentity { nonce, ..CallIdentity::new(7, try_number) };
            let status = self.answer_try(call);
            if status == New {
                self.record_result(call, ());
            }
            status
        }
    }

    fn send_tries<const N: usize>(tries: [(TryNumber, u32); N]) -> [TryStatus<()>; N] {
        let mut records = MemoryRecords::default();
        tries.map(|request| records.send_try(request))
    }

    #[test]
    fn test_repeated_number_is_ambiguous_and_so_is_every_later_request() {
        let statuses = send_tries([(1, 10), (2, 11), (1, 12), (1, 12), (3, 13), (UNKNOWN_TRY_NUMBER, 14), (2, 11)]);
        assert_eq!(statuses, [New, Executed(()), Ambiguous, Ambiguous, Ambiguous, Ambiguous, Executed(())]);
    }

    #[test]
    fn test_overtaken_try_is_not_acknowledged_and_fails_no_retry() {
        let statuses = send_tries([(2, 10), (1, 11), (1, 11), (3, 12), (2, 13)]);
        assert_eq!(statuses, [New, Ambiguous, Ambiguous, Executed(()), Ambiguous]);
    }

    #[test]
    fn test_unique_id_and_unnumbered_try_always_get_the_result() {
        let unique_tries = [2, 2, 1].map(|try_number| (try_number, UNIQUE_ID_NONCE));
        for tries in [unique_tries, [10, 11, 12].map(|nonce| (UNKNOWN_TRY_NUMBER, nonce))] {
            assert_eq!(send_tries(tries), [New, Executed(()), Executed(())]);
        }
    }

    #[test]
    fn test_version_4_history_answers_a_retry_and_not_a_copy() {
        let tries: TryHistory = crate::decode_stored(&[10, 0, 0, 0, 1, 1, 1]);
        let mut records = MemoryRecords([(7, CallRecord { result: (), tries })].into());
        assert_eq!([(2, 20), (1, 21)].map(|request| records.send_try(request)), [Executed(()), Ambiguous]);
    }

    #[test]
    fn test_record_size_is_bounded_for_any_count_of_requests() {
        let mut records = MemoryRecords::default();
        assert_eq!(records.send_try((1, 1)), New);
        (2..1_000).for_each(|try_number| assert_eq!(records.send_try((try_number, try_number)), Executed(())));
        (1_000..2_000).for_each(|nonce| assert_eq!(records.send_try((1, nonce)), Ambiguous));
        assert!(records.0.values().all(|record| crate::get_encoded_bytes(record) < 100));
    }
}
