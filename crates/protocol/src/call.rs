//! Tells the tries of one SDK call from another call with the same id.
//!
//! An SDK sends each try number once, so a second HTTP request with that number belongs to another call.
//!
//! Invariant: the executions under one id never exceed the greatest count of HTTP requests that share a try number, so
//! they never exceed the count of calls.

use coppicedb_model::{Key, TableId, build_key};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_128_with_seed;

/// The attempt number of the `amz-sdk-request` header, from 1, or one of the two constants below.
pub type TryNumber = u32;

/// The number of a try that has an invocation id and no attempt number. It can be any try of its call.
pub const UNKNOWN_TRY_NUMBER: TryNumber = 0;

/// Above the number of every client's try. A prepare with it fences all tries of its call, and never commits.
pub const FENCING_TRY_NUMBER: TryNumber = TryNumber::MAX;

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
    /// Random for each HTTP request, and constant over the router's own retries of it.
    #[serde(with = "postcard::fixint::le")]
    pub nonce: u32,
}

impl CallIdentity {
    /// Returns a try of a call whose `id` no other call has.
    pub fn new(id: u128, try_number: TryNumber) -> Self {
        Self { id, try_number, nonce: try_number }
    }

    /// Returns whether an earlier try may have been applied, or may still be in flight.
    pub fn is_possible_retry(&self) -> bool {
        self.try_number != 1
    }

    /// Returns an id that no other HTTP request has.
    pub fn derive_request_id(&self) -> u128 {
        xxh3_128_with_seed(&self.id.to_be_bytes(), self.nonce.into())
    }

    /// Returns the ledger key of a transaction without a `ClientRequestToken`.
    pub fn build_ledger_key(&self) -> Key {
        // No client can send this token, because UTF-8 has no byte 0xff.
        let mut token = [0xff; 1 + size_of::<u128>()];
        token[1..].copy_from_slice(&self.id.to_le_bytes());
        build_key(TableId::LEDGER, &token, &[])
    }
}

/// The numbered HTTP requests that were answered under one call id. The default describes one call with unknown tries.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TryHistory {
    #[serde(with = "postcard::fixint::le")]
    latest_nonce: u32,
    request_counts: SmallVec<[(TryNumber, u32); 2]>,
}

impl TryHistory {
    fn get_latest_nonce(&self) -> Option<u32> {
        (!self.request_counts.is_empty()).then_some(self.latest_nonce)
    }

    fn get_request_count(&self, try_number: TryNumber) -> u32 {
        self.request_counts.iter().find(|entry| entry.0 == try_number).map_or(0, |entry| entry.1)
    }

    fn count_calls(&self) -> u32 {
        self.request_counts.iter().map(|entry| entry.1).max().unwrap_or(1)
    }

    fn can_count(&self, try_number: TryNumber) -> bool {
        try_number != UNKNOWN_TRY_NUMBER
            && (self.request_counts.len() < MAX_TRY_NUMBER_COUNT || self.get_request_count(try_number) > 0)
    }

    fn add_request(&mut self, call: CallIdentity) {
        self.latest_nonce = call.nonce;
        match self.request_counts.iter_mut().find(|entry| entry.0 == call.try_number) {
            Some((_, request_count)) => *request_count = request_count.saturating_add(1),
            None => self.request_counts.push((call.try_number, 1)),
        }
    }
}

/// The result of the latest call with one id, and the tries of all calls with that id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct CallRecord<R> {
    pub result: R,
    pub tries: TryHistory,
}

/// A try that [`CallRecords::answer_try`] could not answer, so that its call must be executed.
pub struct NewCall<R> {
    call: CallIdentity,
    previous_record: Option<CallRecord<R>>,
}

impl<R> NewCall<R> {
    /// Returns whether an earlier call had the same id.
    pub fn is_id_reused(&self) -> bool {
        self.previous_record.is_some()
    }
}

/// Replicated storage of [`CallRecord`]s. Each try costs at most two reads and two writes, however often an id is used.
pub trait CallRecords {
    /// What every try of a call is answered with.
    type CallResult: Clone;

    /// Returns the record under `id`.
    fn read_record(&mut self, id: u128) -> Option<CallRecord<Self::CallResult>>;

    /// Keeps `record` for a whole lifetime from now. `is_replacement` tells whether `id` has a record.
    fn write_record(&mut self, id: u128, record: CallRecord<Self::CallResult>, is_replacement: bool);

    /// Returns the result of the executed call that `call` is a try of, and renews its record.
    fn answer_try(&mut self, call: CallIdentity) -> Result<Self::CallResult, NewCall<Self::CallResult>> {
        let Some(record) = self.read_record(call.id) else { return Err(NewCall { call, previous_record: None }) };
        if record.tries.can_count(call.try_number) {
            if record.tries.get_latest_nonce() == Some(call.nonce) {
                return Ok(record.result);
            }
            if let Some(request_record) = self.read_record(call.derive_request_id()) {
                return Ok(request_record.result);
            }
            if record.tries.get_request_count(call.try_number) == record.tries.count_calls() {
                return Err(NewCall { call, previous_record: Some(record) });
            }
        }
        let result = record.result.clone();
        self.record_result(NewCall { call, previous_record: Some(record) }, result.clone());
        Ok(result)
    }

    /// Makes `result` the answer to the further tries of a call. No record may have changed since `answer_try`.
    fn record_result(&mut self, new_call: NewCall<Self::CallResult>, result: Self::CallResult) {
        let is_replacement = new_call.is_id_reused();
        let NewCall { call, previous_record } = new_call;
        let mut tries = previous_record.as_ref().map(|record| record.tries.clone()).unwrap_or_default();
        if tries.can_count(call.try_number) {
            // The router can still send the request whose nonce is replaced, so that request gets a record of its own.
            if let Some((record, nonce)) = previous_record.zip(tries.get_latest_nonce()) {
                let request_record = CallRecord { result: record.result, tries: TryHistory::default() };
                self.write_record(CallIdentity { nonce, ..call }.derive_request_id(), request_record, false);
            }
            tries.add_request(call);
        }
        self.write_record(call.id, CallRecord { result, tries }, is_replacement);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::BTreeMap;

    /// The result of a call is the count of executions up to it.
    #[derive(Default)]
    struct Counter {
        records: BTreeMap<u128, CallRecord<u32>>,
        execution_count: u32,
    }

    impl CallRecords for Counter {
        type CallResult = u32;

        fn read_record(&mut self, id: u128) -> Option<CallRecord<u32>> {
            self.records.get(&id).cloned()
        }

        fn write_record(&mut self, id: u128, record: CallRecord<u32>, is_replacement: bool) {
            assert_eq!(self.records.insert(id, record).is_some(), is_replacement);
        }
    }

    impl Counter {
        fn send_try(&mut self, try_number: TryNumber, nonce: u32) -> u32 {
            self.answer_try(CallIdentity { id: 7, try_number, nonce }).unwrap_or_else(|new_call| {
                self.execution_count += 1;
                self.record_result(new_call, self.execution_count);
                self.execution_count
            })
        }
    }

    #[test]
    fn test_tries_in_any_order_execute_each_call_once() {
        for seed in 0..500 {
            let mut rng = fastrand::Rng::with_seed(seed);
            let call_count = rng.u32(1..5);
            let try_numbers: Vec<_> = (0..call_count).flat_map(|_| 1..=rng.u32(1..5)).collect();
            let mut sendings = try_numbers.into_iter().zip(0..).collect::<Vec<(TryNumber, u32)>>().repeat(3);
            rng.shuffle(&mut sendings);
            let mut counter = Counter::default();
            let mut first_results = BTreeMap::new();
            for (try_number, nonce) in sendings {
                let result = counter.send_try(try_number, nonce);
                assert_eq!(*first_results.entry(nonce).or_insert(result), result, "seed={seed}");
            }
            assert_eq!(counter.execution_count, call_count, "seed={seed}");
        }
    }

    #[test]
    fn test_unnumbered_try_is_never_a_new_call() {
        let mut counter = Counter::default();
        assert_eq!([0, 1, 2].map(|nonce| counter.send_try(UNKNOWN_TRY_NUMBER, nonce)), [1, 1, 1]);
    }

    #[test]
    fn test_record_size_is_bounded_for_any_count_of_calls_and_tries() {
        let mut counter = Counter::default();
        (1..=1_000).for_each(|nonce| assert_eq!(counter.send_try(1, nonce), nonce));
        (2..1_000).for_each(|try_number| assert_eq!(counter.send_try(try_number, 1_000 + try_number), 1_000));
        assert!(counter.records.values().all(|record| crate::get_encoded_bytes(record) < 100));
    }
}
