//! A cancellation stops the earlier calls with its token, and no later one.

use crate::harness::{Cluster, Table, create_item};
use coppicedb_model::{Condition, TableId, build_key};
use coppicedb_protocol::{
    CallIdentity, ClientError, ClientRequest, ClientResponse, ClientResult, MonotonicTime, RequestDate,
    TransactionResult, TryNumber, UNKNOWN_TRY_NUMBER, WriteTransaction,
};
use std::time::Duration;

const REQUEST_DATE: RequestDate = 1_800_000_000;
const RETRY_DELAY: Duration = Duration::from_millis(25);

/// Each node's wall clock has another offset.
struct Fixture {
    cluster: Cluster,
    table: Table,
    /// Precedes the first call.
    started_at: MonotonicTime,
    /// That of the following calls.
    upload_duration: Duration,
}

impl Fixture {
    fn new() -> Self {
        let mut cluster = Cluster::bootstrap_cluster(3, 263, |_, _| {});
        let table = Table::create_table(&mut cluster);
        cluster.advance_time(Duration::from_secs(1));
        Self { started_at: cluster.now, cluster, table, upload_duration: Duration::ZERO }
    }

    fn create_call(&mut self, try_number: TryNumber, signed_at: Option<RequestDate>) -> CallIdentity {
        CallIdentity { signed_at, ..CallIdentity::new(self.cluster.allocate_id().into(), try_number) }
    }

    /// Sends a transaction that sets item 0 to 1 if it exists. Every call has the same token.
    fn send_call(&mut self, gateway: usize, call: CallIdentity, received_at: MonotonicTime) -> ClientResult {
        let mut write = self.table.create_write(0, 1);
        write.action.condition = Some(Condition::parse("attribute_exists(id)", "{}").unwrap());
        let ledger_key = build_key(TableId::LEDGER, b"token", &[]);
        let request = ClientRequest::Transaction(WriteTransaction {
            ledger_key,
            digest: 0,
            call,
            writes: vec![write],
            upload_duration: self.upload_duration,
        });
        let token = self.cluster.submit_delayed_request(gateway, request, received_at);
        self.cluster.wait_for_response(token)
    }

    #[track_caller]
    fn assert_cancellation(&mut self, call: CallIdentity) {
        let result = self.send_call(0, call, self.cluster.now);
        assert!(matches!(result, Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))), "result={result:?}");
    }

    fn satisfy_condition(&mut self, gateway: usize) {
        self.table.put_items(&mut self.cluster, gateway, 0..1, 0);
    }

    #[track_caller]
    fn assert_retryable_error(&mut self, gateway: usize, call: CallIdentity, received_at: MonotonicTime) {
        let result = self.send_call(gateway, call, received_at);
        assert!(matches!(result, Err(ClientError::Refused(_) | ClientError::Unknown(_))), "result={result:?}");
        assert_eq!(self.table.read_items(&mut self.cluster, gateway, 0..1), [Some(create_item(0, 0))]);
    }

    #[track_caller]
    fn assert_commit(&mut self, gateway: usize, call: CallIdentity) {
        crate::assert_committed(&self.send_call(gateway, call, self.cluster.now));
        self.table.assert_values(&mut self.cluster, gateway, 0..1, 1);
    }
}

#[test]
fn test_earlier_call_does_not_commit_after_a_cancellation_with_its_token() {
    for (try_number, date) in
        [(1, None), (1, Some(REQUEST_DATE)), (2, Some(REQUEST_DATE)), (UNKNOWN_TRY_NUMBER, Some(REQUEST_DATE))]
    {
        let mut fixture = Fixture::new();
        let call = fixture.create_call(try_number, date);
        fixture.assert_cancellation(call);
        fixture.satisfy_condition(0);
        for gateway in 0..3 {
            let earlier_call = fixture.create_call(try_number, date);
            fixture.assert_retryable_error(gateway, earlier_call, fixture.started_at);
            fixture.cluster.advance_time(Duration::from_secs(1));
        }
    }
}

#[test]
fn test_later_calls_with_a_canceled_token_are_evaluated() {
    for gateway in 0..3 {
        let mut fixture = Fixture::new();
        for _ in 0..3 {
            let call = fixture.create_call(1, Some(REQUEST_DATE));
            fixture.assert_cancellation(call);
        }
        fixture.satisfy_condition(gateway);
        fixture.cluster.advance_time(Duration::from_millis(2));
        let call = fixture.create_call(1, Some(REQUEST_DATE));
        fixture.assert_commit(gateway, call);
    }
}

#[test]
fn test_first_try_with_an_earlier_date_does_not_commit_and_its_retry_does() {
    let mut fixture = Fixture::new();
    let call = fixture.create_call(1, Some(REQUEST_DATE));
    fixture.assert_cancellation(call);
    fixture.satisfy_condition(0);
    fixture.cluster.advance_time(Duration::from_secs(60));
    let call = fixture.create_call(1, Some(REQUEST_DATE - 1));
    fixture.assert_retryable_error(1, call, fixture.cluster.now);
    fixture.assert_commit(1, CallIdentity { try_number: 2, ..call });
}

#[test]
fn test_unnumbered_try_with_an_earlier_date_does_not_commit_until_it_is_dated_again() {
    let mut fixture = Fixture::new();
    let call = fixture.create_call(UNKNOWN_TRY_NUMBER, Some(REQUEST_DATE));
    fixture.assert_cancellation(call);
    fixture.satisfy_condition(0);
    fixture.cluster.advance_time(Duration::from_secs(60));
    let call = fixture.create_call(UNKNOWN_TRY_NUMBER, Some(REQUEST_DATE - 1));
    fixture.assert_retryable_error(1, call, fixture.cluster.now);
    fixture.assert_commit(1, CallIdentity { signed_at: Some(REQUEST_DATE), ..call });
}

#[test]
fn test_call_commits_only_if_its_upload_started_after_the_cancellation() {
    let mut fixture = Fixture::new();
    let call = fixture.create_call(1, None);
    fixture.assert_cancellation(call);
    fixture.satisfy_condition(0);
    fixture.cluster.advance_time(Duration::from_millis(400));
    fixture.upload_duration = fixture.cluster.now - fixture.started_at;
    let earlier_call = fixture.create_call(1, None);
    fixture.assert_retryable_error(1, earlier_call, fixture.cluster.now);
    fixture.upload_duration = Duration::from_millis(300);
    let later_call = fixture.create_call(1, None);
    fixture.assert_commit(1, later_call);
}

#[test]
fn test_new_leader_stops_an_earlier_call_and_admits_the_retry_of_a_later_one() {
    let mut fixture = Fixture::new();
    // The group logs its elapsed time after its first record, and not again before the second cancellation.
    for delay_seconds in [0, 10] {
        fixture.cluster.advance_time(Duration::from_secs(delay_seconds));
        fixture.started_at = fixture.cluster.now;
        let call = fixture.create_call(1, None);
        fixture.assert_cancellation(call);
    }
    let ledger_id = fixture.cluster.get_node(0).get_map().tables[&TableId::LEDGER].root_group_id;
    let leader = fixture.cluster.find_leader(ledger_id);
    fixture.cluster.crash_node(leader);
    let gateway = (leader + 1) % 3;
    fixture.satisfy_condition(gateway);
    let earlier_call = fixture.create_call(1, None);
    fixture.assert_retryable_error(gateway, earlier_call, fixture.started_at);
    fixture.cluster.advance_time(RETRY_DELAY);
    let call = fixture.create_call(2, None);
    fixture.assert_commit(gateway, call);
}

/// The delayed call looks like a new one, so it commits. A repetition with its token reveals that.
#[test]
fn test_token_reveals_the_commit_of_a_call_that_a_proxy_delayed_past_a_cancellation() {
    let mut fixture = Fixture::new();
    let [delayed_call, call] = [1, 1].map(|try_number| fixture.create_call(try_number, None));
    fixture.assert_cancellation(call);
    fixture.satisfy_condition(0);
    fixture.cluster.advance_time(Duration::from_secs(1));
    let result = fixture.send_call(1, delayed_call, fixture.cluster.now);
    crate::assert_committed(&result);
    fixture.satisfy_condition(0);
    let repetition = fixture.create_call(1, None);
    assert_eq!(fixture.send_call(2, repetition, fixture.cluster.now), result);
    fixture.table.assert_values(&mut fixture.cluster, 2, 0..1, 0);
}
