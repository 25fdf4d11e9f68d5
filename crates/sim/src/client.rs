//! Sends requests as an SDK does: every try of a call has the same call id and token, and goes to any gateway.
//!
//! Invariant: all tries of a call end within the lifetime of its retry records, counted from the last acknowledged try.
//! That is the condition of the promise that a retry never applies twice. An abandoned try stays in flight, and can
//! arrive after its successor.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coppicedb_model::{Direction, Item, Key, KeyRange, TableId, build_key};
use coppicedb_node::REQUEST_TIMEOUT;
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, ClientError, ClientRequest, ClientResponse, ClientResult, ItemWrite, Page,
    ScanRequest, Timestamp, TransactionResult, TryNumber, UNIQUE_ID_NONCE, UNKNOWN_TRY_NUMBER, WriteRejection,
    WriteTransaction,
};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::join_all;

use crate::faults::Fault;
use crate::profile::{MAX_CLOCK_DRIFT, choose_duration};
use crate::simulation::Simulation;
use crate::workloads::SCRATCH_TABLE_NAME;
use crate::world::Input;

const MAX_TRY_COUNT: u32 = 4;
/// A gateway states deadlines by its last reading of the leader's clock, which a fault of their link can keep this long.
const MAX_CLOCK_READING_AGE: Duration = Duration::from_secs(10);
/// Longer than the longest fault phase plus its last fault, so nothing holds a try back for this long.
const MAX_TRY_DELAY: Duration = Duration::from_secs(35);
/// Covers the rounding of a record's remaining lifetime in migrations.
const LIFETIME_MARGIN: Duration = Duration::from_millis(20);

/// What the client knows about a plain write or a transaction.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum WriteOutcome {
    Applied {
        timestamp: Timestamp,
        old_item: Option<Item>,
        new_item: Option<Item>,
    },
    /// There is one entry for each write.
    Rejected(Vec<Option<WriteRejection>>),
    /// It was not applied and never will be.
    Refused,
    /// It may have been applied, but it is not applied after a later read.
    TimedOut,
}

/// How an SDK identifies the tries of a call.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum CallHeaders {
    Numbered,
    Unnumbered,
    /// Numbered, with the id of other calls.
    ReusedId,
}

/// The acknowledged one of the first two tries of a plain write.
pub(crate) struct AcknowledgedTry {
    call: CallIdentity,
    response: ClientResponse,
    record_expires_at: Duration,
}

pub(crate) fn convert_result(result: Option<ClientResult>) -> Result<WriteOutcome> {
    Ok(match result {
        Some(Ok(ClientResponse::Write(Ok(receipt)))) => {
            let old_item = receipt.old_item;
            let new_item = receipt.new_item;
            WriteOutcome::Applied { timestamp: receipt.timestamp, old_item, new_item }
        }
        Some(Ok(ClientResponse::Write(Err(rejection)))) => WriteOutcome::Rejected(vec![Some(rejection)]),
        Some(Ok(ClientResponse::Transaction(TransactionResult::Committed(timestamp)))) => {
            WriteOutcome::Applied { timestamp, old_item: None, new_item: None }
        }
        Some(Ok(ClientResponse::Transaction(TransactionResult::Canceled(rejections)))) => {
            ensure!(rejections.iter().any(Option::is_some), "a transaction was canceled without a reason");
            WriteOutcome::Rejected(rejections)
        }
        Some(Ok(response)) => bail!("a write got response={response:?}"),
        Some(Err(ClientError::Refused(_) | ClientError::TableDropped)) => WriteOutcome::Refused,
        Some(Err(ClientError::Unknown(_))) | None => WriteOutcome::TimedOut,
    })
}

impl Simulation {
    /// Returns the first try of a call with a new id.
    pub fn create_call(&self) -> CallIdentity {
        let id = self.fork_rng().u128(..);
        CallIdentity { is_in_batch: id.is_multiple_of(7), ..CallIdentity::new(id, 1) }
    }

    /// Makes `request` another HTTP request of its call. An even call id is from an SDK whose ids are unique.
    pub fn start_try(&self, request: &mut ClientRequest, try_number: TryNumber) {
        if let ClientRequest::Write(_, call)
        | ClientRequest::Transaction(WriteTransaction { call, .. })
        | ClientRequest::Catalog(
            CatalogRequest::Create { call, .. }
            | CatalogRequest::Update { call, .. }
            | CatalogRequest::Delete { call, .. },
        ) = request
        {
            let random_nonce = self.fork_rng().u32(UNIQUE_ID_NONCE + 1..);
            let nonce = if call.id.is_multiple_of(2) { UNIQUE_ID_NONCE } else { random_nonce };
            let signed_at = call.id.is_multiple_of(3).then(|| self.get_time().as_secs() as u32);
            *call = CallIdentity { try_number, nonce, signed_at, ..*call };
        }
    }

    /// Sends `request` to a random gateway. Returns `None` if the connection closed without a response.
    pub async fn send_request(&self, request: ClientRequest, deadline: Duration) -> Option<ClientResult> {
        let is_delayed = self.is_fault_phase() && self.fork_rng().u8(..20) == 0;
        self.sleep_randomly(if is_delayed { 1.0..500.0 } else { 0.05..1.0 }).await;
        self.send_request_to(self.choose_gateway(), request, deadline).await
    }

    pub async fn send_request_to(
        &self,
        machine: usize,
        request: ClientRequest,
        deadline: Duration,
    ) -> Option<ClientResult> {
        let (sender, receiver) = oneshot::channel();
        let id = self.get_world().allocate_id();
        tracing::trace!(id, machine, ?deadline, ?request);
        let withdrawal_time = self.choose_withdrawal_time(&request);
        self.get_world().push_input(machine, Input::Request { request, deadline, withdrawal_time, sender });
        let result = receiver.await.ok();
        // Like the API, which holds this answer because a try of a withdrawn write can still be in flight.
        if matches!(result, Some(Err(ClientError::Unknown(_))))
            && withdrawal_time.is_some_and(|time| time <= self.get_time())
        {
            self.sleep_until(deadline).await;
        }
        tracing::trace!(id, ?result);
        result
    }

    /// Some writes of the fault phase are withdrawn. Their responses are judged like any other.
    fn choose_withdrawal_time(&self, request: &ClientRequest) -> Option<Duration> {
        let mut rng = self.fork_rng();
        let is_withdrawn = request.get_call().is_some() && self.is_fault_phase() && rng.u8(..16) == 0;
        is_withdrawn.then(|| self.get_time() + choose_duration(&mut rng, 0.05..500.0))
    }

    /// Prefers a machine whose process is running, as a load balancer does.
    pub fn choose_gateway(&self) -> usize {
        let mut world = self.get_world();
        let first_choice = world.choose_machine();
        if world.machines[first_choice].process.is_some() { first_choice } else { world.choose_machine() }
    }

    /// Returns the time until which a record that is written from now on certainly exists.
    pub fn compute_expiry(&self, lifetime: Duration) -> Duration {
        self.get_time() + lifetime.mul_f64(1.0 - MAX_CLOCK_DRIFT) - LIFETIME_MARGIN
    }

    fn choose_deadline(&self) -> Duration {
        let mut rng = self.fork_rng();
        let is_short = self.is_fault_phase() && rng.bool();
        self.get_time() + if is_short { choose_duration(&mut rng, 30.0..3e3) } else { REQUEST_TIMEOUT }
    }

    pub async fn read_items(&self, keys: impl IntoIterator<Item = Key>) -> Option<Vec<Option<Item>>> {
        match self.send_request(ClientRequest::Read(keys.into_iter().collect(), 1), self.choose_deadline()).await? {
            Ok(ClientResponse::Items(items)) => Some(items.into_vec()),
            _ => None,
        }
    }

    /// Reads `range` in pages of a random size and direction, and returns its items in ascending order.
    pub async fn scan_items(&self, mut range: KeyRange) -> Result<Option<Vec<Item>>> {
        let mut rng = self.fork_rng();
        let direction = if rng.bool() { Direction::Forward } else { Direction::Backward };
        let table_id = TableId::from_key(&range.start);
        let create_request = if range == table_id.get_range() { ClientRequest::Scan } else { ClientRequest::Query };
        let mut items = Vec::new();
        loop {
            let max_item_count = 1 << rng.u32(..8);
            let max_size_bytes = 200 << rng.u32(..8);
            let request = ScanRequest { range: range.clone(), direction, max_item_count, max_size_bytes };
            let result = self.send_request(create_request(request, 1), self.choose_deadline()).await;
            let Some(Ok(ClientResponse::Page(Page { items: page, is_limit_reached }))) = result else {
                return Ok(None);
            };
            ensure!(page.len() <= max_item_count as usize, "item_count={} exceeds {max_item_count}", page.len());
            ensure!(!is_limit_reached || !page.is_empty(), "an empty page of range={range:?} reached a limit");
            for item in page {
                let key = crate::workloads::build_schema().build_item_key(table_id, &item)?;
                ensure!(range.contains(&key), "item={item:?} is out of order in a scan of range={range:?}");
                match direction {
                    Direction::Forward => range.start = coppicedb_model::get_next_key(&key),
                    Direction::Backward => range.end = key,
                }
                items.push(item);
            }
            if !is_limit_reached {
                if direction == Direction::Backward {
                    items.reverse();
                }
                return Ok(Some(items));
            }
        }
    }

    pub async fn write_item(&self, write: ItemWrite) -> Result<WriteOutcome> {
        self.execute_call(ClientRequest::Write(write, self.create_call())).await
    }

    pub async fn send_one_try(&self, write: ItemWrite) -> Option<AcknowledgedTry> {
        let mut rng = self.fork_rng();
        let call = CallIdentity {
            signed_at: rng.bool().then(|| rng.u32(..4)),
            ..CallIdentity::new(rng.u128(..), rng.u32(1..=2))
        };
        let record_expires_at = self.compute_expiry(self.profile.partition.retry_record_lifetime);
        let response = self.send_request(ClientRequest::Write(write, call), self.choose_deadline()).await?.ok()?;
        Some(AcknowledgedTry { call, response, record_expires_at })
    }

    /// Sends the call's other try, or a copy of a dated one, to the table that has replaced that of `acknowledged`.
    pub async fn send_other_try(self, acknowledged: AcknowledgedTry, write: ItemWrite) -> Result<()> {
        let AcknowledgedTry { call, response: expected, record_expires_at } = acknowledged;
        let try_number = if call.signed_at.is_some() { call.try_number } else { 3 - call.try_number };
        let request = ClientRequest::Write(write, CallIdentity { try_number, ..call });
        if let Some(Ok(response)) = self.send_request(request, self.choose_deadline().min(record_expires_at)).await {
            self.count_branch(if try_number == 1 {
                "late first try on a new table"
            } else {
                "write retried on a new table"
            });
            ensure!(
                response == expected,
                "try_number={try_number} on a new table got response={response:?}, expected={expected:?}"
            );
        }
        Ok(())
    }

    pub fn build_transaction(&self, writes: Vec<ItemWrite>) -> WriteTransaction {
        let mut rng = self.fork_rng();
        let ledger_key = build_key(TableId::LEDGER, rng.u64(..).to_string().as_bytes(), &[]);
        let call = CallIdentity::new(rng.u128(..), 1);
        WriteTransaction { ledger_key, digest: rng.u128(..), call, writes, upload_duration: Duration::ZERO }
    }

    pub async fn write_transaction(&self, writes: Vec<ItemWrite>) -> Result<WriteOutcome> {
        let mut transaction = self.build_transaction(writes);
        if self.fork_rng().u8(..8) == 0 {
            transaction.ledger_key = transaction.call.build_ledger_key();
            return self.execute_call(ClientRequest::Transaction(transaction)).await;
        }
        let expires_at = self.compute_expiry(self.profile.partition.ledger_lifetime);
        let earlier_deadline = self.compute_expiry(self.profile.partition.retry_record_lifetime.min(REQUEST_TIMEOUT));
        let outcome = self.execute_call(ClientRequest::Transaction(transaction.clone())).await?;
        if let WriteOutcome::Applied { timestamp, .. } = outcome
            && self.fork_rng().u8(..8) == 0
        {
            self.spawn_check(self.clone().reuse_token(transaction, timestamp, expires_at));
        } else if matches!(outcome, WriteOutcome::Rejected(_))
            && !self.profile.faults.contains(&Fault::FreezeMachine)
            && self.fork_rng().u8(..4) == 0
        {
            self.spawn_check(self.clone().deliver_earlier_call(transaction, earlier_deadline));
        }
        Ok(outcome)
    }

    /// Delivers a call that has waited in a gateway's socket since before the `canceled` one with its token began.
    async fn deliver_earlier_call(self, mut canceled: WriteTransaction, deadline: Duration) -> Result<()> {
        self.sleep_randomly(0.1..3e3).await;
        canceled.call = self.create_call();
        let result = self.send_request(ClientRequest::Transaction(canceled), deadline).await;
        if matches!(result, Some(Ok(_))) {
            self.count_branch("earlier call with a canceled token answered");
        }
        let outcome = convert_result(result)?;
        ensure!(
            !matches!(outcome, WriteOutcome::Applied { .. }),
            "an earlier call with a canceled token got outcome={outcome:?}"
        );
        Ok(())
    }

    /// Sends a committed transaction's token in a new call, with the same or another digest.
    async fn reuse_token(self, mut original: WriteTransaction, timestamp: Timestamp, expiry: Duration) -> Result<()> {
        self.sleep_randomly(0.1..3e3).await;
        let mut rng = self.fork_rng();
        let expected =
            if rng.bool() { TransactionResult::Committed(timestamp) } else { TransactionResult::TokenMismatch };
        original.digest ^= u128::from(expected == TransactionResult::TokenMismatch);
        original.call.id = rng.u128(..);
        let deadline = self.choose_deadline().min(expiry);
        if let Some(Ok(response)) = self.send_request(ClientRequest::Transaction(original), deadline).await {
            self.count_branch("token reused");
            ensure!(
                response == ClientResponse::Transaction(expected.clone()),
                "a reused token got response={response:?}, expected={expected:?}"
            );
        }
        Ok(())
    }

    async fn execute_call(&self, request: ClientRequest) -> Result<WriteOutcome> {
        let headers = if self.fork_rng().u8(..8) == 0 { CallHeaders::Unnumbered } else { CallHeaders::Numbered };
        Ok(self.send_tries(request, headers).await?.0)
    }

    /// Like the API, reports a missing table to a possible retry only after asking about the call's other tries.
    async fn send_try(&self, request: ClientRequest, deadline: Duration) -> Option<ClientResult> {
        let check = match &request {
            ClientRequest::Write(_, call) => {
                ClientRequest::FindWrites { table_name: SCRATCH_TABLE_NAME.into(), calls: vec![*call] }
            }
            ClientRequest::Transaction(WriteTransaction { ledger_key, call, .. }) => {
                ClientRequest::Transaction(WriteTransaction::create_fence(ledger_key.clone(), *call))
            }
            _ => unreachable!("request={request:?} is not a write"),
        };
        let is_possible_retry = request.get_call().is_some_and(|call| call.is_possible_retry());
        let result = self.send_request(request, deadline).await?;
        if !(is_possible_retry && result == Err(ClientError::TableDropped)) {
            return Some(result);
        }
        Some(Err(match self.send_request(check, deadline).await? {
            Err(ClientError::TableDropped) | Ok(ClientResponse::Transaction(TransactionResult::Canceled(_))) => {
                ClientError::TableDropped
            }
            _ => ClientError::Unknown("another try may have been applied".into()),
        }))
    }

    /// Returns the frozen time that can extend the deadlines of a call that began at `started_at`.
    fn sum_freezes_since(&self, started_at: Duration) -> Duration {
        let world = self.get_world();
        let freezes = world.freezes.iter().filter(|freeze| freeze.end + MAX_CLOCK_READING_AGE > started_at);
        freezes.map(|freeze| freeze.end.saturating_sub(freeze.start)).sum()
    }

    /// Returns the outcome of the call, and whether its first try is known to have been acknowledged.
    pub async fn send_tries(&self, mut request: ClientRequest, headers: CallHeaders) -> Result<(WriteOutcome, bool)> {
        let mut rng = self.fork_rng();
        let is_transaction = matches!(request, ClientRequest::Transaction(_));
        let mut records_expire_at = self.compute_expiry(self.profile.partition.retry_record_lifetime);
        let started_at = self.get_time();
        let mut is_first_try_applied = false;
        let mut tries = Vec::new();
        for try_number in 1..=MAX_TRY_COUNT {
            // Without a retry by the client, a transaction depends on no record's lifetime.
            let is_only_try = is_transaction && try_number == 1 && rng.u8(..3) == 0;
            let deadline = self.choose_deadline().min(if is_only_try { Duration::MAX } else { records_expire_at });
            let renewed_expiry = self.compute_expiry(self.profile.partition.retry_record_lifetime);
            self.start_try(
                &mut request,
                if headers == CallHeaders::Unnumbered { UNKNOWN_TRY_NUMBER } else { try_number },
            );
            let simulation = self.clone();
            let request = request.clone();
            let result = self.spawn_task(async move { simulation.send_try(request, deadline).await }).shared();
            tries.push((result.clone(), deadline));
            let is_retry_injected = self.is_fault_phase() && rng.u8(..100) < self.profile.retry_percent;
            let is_abandoned = is_retry_injected && rng.bool();
            let timeout = if is_abandoned { choose_duration(&mut rng, 0.1..300.0) } else { 2 * REQUEST_TIMEOUT };
            let received = self.await_until(self.get_time() + timeout, result).await.flatten();
            if matches!(convert_result(received.clone())?, WriteOutcome::Applied { .. }) {
                is_first_try_applied |= try_number == 1;
                records_expire_at = renewed_expiry;
            }
            if is_only_try || (!is_retry_injected && matches!(received, Some(Ok(_) | Err(ClientError::TableDropped)))) {
                break;
            }
            self.sleep_randomly(0.1..100.0).await;
            if self.get_time() + LIFETIME_MARGIN >= records_expire_at {
                break;
            }
        }
        let try_count = tries.len() as u32;
        let outcome = convert_result(tries[tries.len() - 1].0.clone().await)?;
        self.count_branch(match outcome {
            WriteOutcome::Applied { .. } if try_count > 1 => "write acknowledged to a retry",
            WriteOutcome::Applied { .. } => "write acknowledged",
            WriteOutcome::Rejected(_) => "write rejected",
            WriteOutcome::Refused if try_count > 1 => "retry refused",
            WriteOutcome::Refused => "write refused",
            WriteOutcome::TimedOut => "write timed out",
        });
        if outcome == WriteOutcome::TimedOut {
            // The server's timeout speaks for one try. A try whose gateway is gone ends at its deadline.
            let last_deadline = tries.iter().map(|&(_, deadline)| deadline).max().unwrap_or_default();
            for (result, deadline) in tries {
                if result.await.is_none() {
                    self.sleep_until(deadline).await;
                }
            }
            let mut awaited_duration = Duration::ZERO;
            let get_frozen_duration = || self.sum_freezes_since(started_at).min(MAX_TRY_DELAY);
            while awaited_duration < get_frozen_duration() {
                awaited_duration = get_frozen_duration();
                self.sleep_until(last_deadline + awaited_duration).await;
            }
            return Ok((outcome, is_first_try_applied));
        }
        let final_outcome = outcome.clone();
        self.spawn_check(async move {
            for (result, try_number) in join_all(tries.into_iter().map(|(result, _)| result)).await.into_iter().zip(1..)
            {
                let earlier = convert_result(result)?;
                // A canceled transaction leaves no record, so its retry is evaluated again.
                let is_recorded = matches!(earlier, WriteOutcome::Applied { .. })
                    || (matches!(earlier, WriteOutcome::Rejected(_)) && !is_transaction);
                ensure!(
                    !is_recorded || earlier == final_outcome || headers == CallHeaders::ReusedId,
                    "try_number={try_number} got outcome={earlier:?}, but the last try got outcome={final_outcome:?}"
                );
            }
            Ok(())
        });
        Ok((outcome, is_first_try_applied))
    }
}
