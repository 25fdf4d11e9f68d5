//! A router whose requests are recorded, and answered by the test.
//!
//! Groups 1 to 4 live on nodes 1 to 3. The key `create_key(g, _)` is cached as belonging to group `g`, the root of its
//! table is group 1, and the ledger is in group 4.

use coppicedb_model::*;
use coppicedb_protocol::*;
use coppicedb_router::*;
use std::sync::Arc;
use std::time::Duration;

pub const TABLE_ID: TableId = TableId(1);
pub const LEDGER_GROUP: u32 = 4;
pub const TIMEOUT: Duration = Duration::from_secs(5);
pub const RECEIPT: WriteReceipt =
    WriteReceipt { timestamp: Timestamp(1), old_item: None, new_item: None, size_bytes: 0 };
pub const WRITTEN: GroupResult = Ok(GroupResponse::Write(Ok(RECEIPT)));
pub const BACKLOG: GroupError =
    GroupError::Overloaded(Overload { limit: Limit::StorageBacklog, group_id: None, usage: None, feed_id: None });
pub const REJECTION: Option<WriteRejection> =
    Some(WriteRejection { failure: WriteFailure::ConditionFailed, item: None });
pub const YES: Result<Vote, GroupError> = Ok(Vote::Yes(Timestamp(10)));
pub const HELD: GroupResult = Ok(GroupResponse::Probed(Some(Timestamp(10))));
pub const UNCHANGED: GroupResult = Ok(GroupResponse::Validated(true));
pub const LOCAL_NODE_ID: NodeId = NodeId(9);

#[derive(Debug)]
pub struct SentRequest {
    pub node_id: NodeId,
    pub follower_id: Option<NodeId>,
    pub try_id: TryId,
    pub group_id: GroupId,
    pub request: GroupRequest,
}

#[derive(Default)]
pub struct RecordingTransport {
    pub requests: Vec<SentRequest>,
    pub messages: Vec<(NodeId, RouterMessage)>,
    /// The node of each flush, with the number of unanswered requests at that time.
    pub flushes: Vec<(NodeId, usize)>,
    pub lacks_clock_readings: bool,
    pub slow_link_delays: std::collections::BTreeMap<NodeId, Duration>,
}

impl Transport for RecordingTransport {
    fn send_request(
        &mut self,
        node_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        _: MonotonicTime,
    ) -> Delivery {
        self.requests.push(SentRequest { node_id, follower_id: None, try_id, group_id, request: request.clone() });
        if self.lacks_clock_readings { Delivery::Expired } else { Delivery::Executable }
    }

    fn send_read_through_follower(
        &mut self,
        follower_id: NodeId,
        node_id: NodeId,
        try_id: TryId,
        group_id: GroupId,
        request: &GroupRequest,
        _: MonotonicTime,
    ) -> bool {
        self.requests.push(SentRequest {
            node_id,
            follower_id: Some(follower_id),
            try_id,
            group_id,
            request: request.clone(),
        });
        true
    }

    fn send_message(&mut self, node_id: NodeId, message: RouterMessage) {
        self.messages.push((node_id, message));
    }

    fn flush_messages(&mut self, node_id: NodeId) {
        self.flushes.push((node_id, self.requests.len()));
    }

    fn report_timeout(&mut self, _: NodeId) {}

    fn get_slow_link_delay(&self, node: &NodeRecord) -> Duration {
        self.slow_link_delays.get(&node.id).copied().unwrap_or_default()
    }

    fn get_local_leader(&self, _: GroupId) -> Option<NodeId> {
        None
    }
}

pub fn create_key(group: u32, index: u8) -> Key {
    vec![0, 0, 0, 1, group as u8, index].into()
}

pub fn create_ledger_key() -> Key {
    build_key(TableId::LEDGER, b"token", b"")
}

/// Returns a route to `owner` for the keys `create_key(group, _)`.
pub fn create_route(group: u32, owner: u32, generation: u64) -> Route {
    Route { range: KeyRange::from_prefix(&create_key(group, 0)[..5]), group_id: GroupId(owner), generation }
}

pub fn create_write(key: Key) -> ItemWrite {
    let action = WriteAction { kind: WriteKind::Delete, condition: None };
    ItemWrite { key, action, returned_items: ReturnedItems::default() }
}

pub fn create_version(group: u32) -> ReadVersion {
    ReadVersion { group_id: GroupId(group), term: 1, change_count: 1, dependency_index: 0 }
}

/// Returns the vote of `group` against its only write.
pub fn create_no_vote(group: u32) -> Result<Vote, GroupError> {
    Ok(Vote::No(vec![REJECTION], create_version(group)))
}

pub fn create_response(result: TransactionResult) -> Option<ClientResult> {
    Some(Ok(ClientResponse::Transaction(result)))
}

pub fn create_item(number: u32) -> Item {
    Item::from_json(&format!(r#"{{"id":{{"N":"{number}"}}}}"#)).unwrap()
}

pub fn create_map(node_count: u64) -> ClusterMap {
    let mut map = ClusterMap { version: 1, next_table_id: TableId(3), ..Default::default() };
    map.nodes.extend((1..=node_count).map(NodeId).map(|id| (id, NodeRecord::from_id(id))));
    for id in (1..=LEDGER_GROUP).map(GroupId) {
        let members = vec![NodeId(1), NodeId(2), NodeId(3)];
        map.groups.insert(id, GroupRecord { id, target_members: members.clone(), members, is_active: true });
    }
    for (id, root_group) in [(TableId::LEDGER, LEDGER_GROUP), (TABLE_ID, 1), (TableId(2), 1)] {
        let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::Number };
        let table = TableRecord {
            id,
            name: format!("table{}", id.0),
            key_schema: KeySchema { hash_key, sort_key: None },
            root_group_id: GroupId(root_group),
            created_unix_ms: 0,
            is_deleting: false,
            settings: TableSettings::default(),
        };
        map.tables.insert(id, Arc::new(table));
    }
    map
}

pub struct Fixture {
    pub router: Router,
    pub transport: RecordingTransport,
    pub map: ClusterMap,
    pub now: MonotonicTime,
    pub gateway_delay: Duration,
    /// The queueing delay that replies report.
    pub leader_delay: Duration,
    pub format_version: u32,
    clock: HybridClock,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_config(&RouterConfig::default())
    }

    pub fn with_config(config: &RouterConfig) -> Self {
        let mut fixture = Self::without_routes(config, LOCAL_NODE_ID, create_map(3));
        (1..LEDGER_GROUP).for_each(|group| fixture.router.insert_route(create_route(group, group, 1), &fixture.map));
        fixture
    }

    pub fn without_routes(config: &RouterConfig, node_id: NodeId, map: ClusterMap) -> Self {
        let now = MonotonicTime(1_000_000_000);
        let router = Router::new(config, node_id, node_id.0);
        let clock = HybridClock::new(Duration::ZERO, now);
        Self {
            router,
            transport: RecordingTransport::default(),
            map,
            now,
            gateway_delay: Duration::ZERO,
            leader_delay: Duration::ZERO,
            format_version: 10,
            clock,
        }
    }

    pub fn run_router(&mut self, action: impl FnOnce(&mut Router, &mut RouterContext<'_>)) {
        let mut context = RouterContext {
            now: self.now,
            queueing_delay: self.gateway_delay,
            format_version: self.format_version,
            map: &self.map,
            clock: &mut self.clock,
            transport: &mut self.transport,
        };
        action(&mut self.router, &mut context);
    }

    pub fn submit_request(&mut self, request: ClientRequest) {
        self.run_router(|router, context| router.submit_request(context, 7, request, context.now + TIMEOUT));
    }

    pub fn submit_write(&mut self, group: u32, try_number: u32) {
        self.submit_request(ClientRequest::Write(create_write(create_key(group, 0)), CallIdentity::new(1, try_number)));
    }

    /// Starts calls to group 1 that no client waits for.
    pub fn submit_background_calls(&mut self, call_count: u64) {
        for token in 0..call_count {
            let request =
                GroupRequest::FindWrite { call: CallIdentity::new(1, 1), table_id: TABLE_ID, returned_paths: None };
            self.run_router(|router, context| {
                router.submit_call(context, token, GroupId(1), request, context.now + TIMEOUT);
            });
        }
    }

    /// Writes one key in group 1 and one in group 2.
    pub fn submit_transaction(&mut self, try_number: u32) {
        self.submit_writes(&[1, 2], false, try_number);
    }

    /// Submits a transaction that writes one key in each of `groups`.
    pub fn submit_writes(&mut self, groups: &[u32], has_conditions: bool, try_number: u32) {
        let mut writes: Vec<_> = groups.iter().map(|&group| create_write(create_key(group, 0))).collect();
        for write in writes.iter_mut().filter(|_| has_conditions) {
            write.action.condition = Condition::parse("attribute_exists(id)", "").ok();
        }
        let call = CallIdentity::new(1, try_number);
        let transaction = WriteTransaction {
            ledger_key: create_ledger_key(),
            digest: 1,
            call,
            writes,
            upload_duration: Duration::ZERO,
        };
        self.submit_request(ClientRequest::Transaction(transaction));
    }

    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now = self.now + Duration::from_millis(1);
            self.run_router(|router, context| router.handle_tick(context));
        }
    }

    /// Removes the oldest unanswered request to `group`.
    #[track_caller]
    pub fn take_request(&mut self, group: u32) -> SentRequest {
        let index = self.transport.requests.iter().position(|sent| sent.group_id == GroupId(group));
        self.transport.requests.remove(index.expect("no request was sent to the group"))
    }

    pub fn deliver_reply(&mut self, sent: &SentRequest, result: GroupResult) {
        let delay = self.leader_delay;
        self.run_router(|router, context| router.handle_reply(context, sent.try_id, result, delay));
    }

    /// Answers the oldest unanswered request to `group`, and returns it.
    #[track_caller]
    pub fn answer_request(&mut self, group: u32, result: GroupResult) -> GroupRequest {
        let sent = self.take_request(group);
        self.deliver_reply(&sent, result);
        sent.request
    }

    /// Answers the oldest request to `group`, which must be a prepare.
    #[track_caller]
    pub fn answer_prepare(&mut self, group: u32, vote: Result<Vote, GroupError>) -> Prepare {
        match self.answer_request(group, vote.map(GroupResponse::Vote)) {
            GroupRequest::Prepare(prepare) => prepare,
            request => panic!("expected a prepare, found request={request:?}"),
        }
    }

    /// Answers the attempt that fences the token, without which no cancellation is reported.
    #[track_caller]
    pub fn answer_token_fence(&mut self) {
        assert_eq!(self.take_response(), None);
        let is_prepare = |sent: &SentRequest| matches!(sent.request, GroupRequest::Prepare(_));
        let index = self.transport.requests.iter().position(is_prepare).expect("no prepare was sent");
        let sent = self.transport.requests.remove(index);
        let GroupRequest::Prepare(Prepare { ledger_write: Some(write), writes, .. }) = &sent.request else {
            panic!("expected a ledger write, found request={:?}", sent.request)
        };
        assert!(write.is_token_fence && writes.is_empty(), "request={:?}", sent.request);
        self.deliver_reply(&sent, Ok(GroupResponse::Vote(Vote::No(Vec::new(), create_version(LEDGER_GROUP)))));
    }

    /// Answers every request with `error` until the client has a result, and returns that with the elapsed time.
    pub fn fail_until_response(&mut self, error: &GroupError) -> (ClientResult, Duration) {
        let started_at = self.now;
        while self.now - started_at < 2 * TIMEOUT {
            for sent in std::mem::take(&mut self.transport.requests) {
                self.deliver_reply(&sent, Err(error.clone()));
            }
            if let Some(result) = self.take_response() {
                return (result, self.now - started_at);
            }
            self.advance_time(1);
        }
        panic!("no response after error={error:?}");
    }

    /// Answers and returns the keys of every unanswered release, sorted.
    pub fn take_released_keys(&mut self) -> Vec<Key> {
        let is_release = |sent: &mut SentRequest| matches!(sent.request, GroupRequest::Release { .. });
        let mut released_keys = Vec::new();
        for sent in self.transport.requests.extract_if(.., is_release).collect::<Vec<_>>() {
            self.deliver_reply(&sent, Ok(GroupResponse::Done));
            if let GroupRequest::Release { keys, .. } = sent.request {
                released_keys.extend(keys);
            }
        }
        released_keys.sort();
        released_keys
    }

    pub fn take_response(&mut self) -> Option<ClientResult> {
        self.router.get_output_mut().responses.pop().map(|(_, result)| result)
    }

    #[track_caller]
    pub fn assert_no_request(&self) {
        assert!(self.transport.requests.is_empty(), "requests={:?}", self.transport.requests);
    }

    /// Checks the commit sequence for the keys `create_key(1, 0)` and `create_key(2, 0)`.
    #[track_caller]
    pub fn assert_commit_sequence(&mut self, attempt: AttemptId, timestamp: Timestamp) {
        let create_commit = |key: Key| GroupRequest::Commit { attempt, keys: vec![key].into(), timestamp };
        assert_eq!(self.answer_request(1, Ok(GroupResponse::Done)), create_commit(create_key(1, 0)));
        assert_eq!(self.answer_request(2, Err(GroupError::Unknown)), create_commit(create_key(2, 0)));
        assert_eq!(self.transport.requests.len(), 1, "the ledger key waits for every data key");
        assert_eq!(self.answer_request(2, Ok(GroupResponse::Done)), create_commit(create_key(2, 0)));
        let is_release =
            |(_, message): &mut (NodeId, RouterMessage)| matches!(message, RouterMessage::ReleaseMarkers(..));
        assert_eq!(self.transport.requests.len(), 1, "only the ledger key's commit is in flight");
        assert!(!self.transport.messages.iter_mut().any(is_release), "the markers wait for the ledger key");
        assert_eq!(self.answer_request(LEDGER_GROUP, Ok(GroupResponse::Done)), create_commit(create_ledger_key()));
        let releases: Vec<_> = self.transport.messages.extract_if(.., is_release).map(|(_, message)| message).collect();
        assert_eq!(releases, [1, 2].map(|group| RouterMessage::ReleaseMarkers(GroupId(group), attempt)));
        assert_eq!(self.router.get_call_count(), 0);
    }
}

/// Starts a transaction with a condition on one key of each of `groups`.
pub fn start_conditional_transaction(groups: [u32; 2]) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.router.insert_route(create_route(LEDGER_GROUP, LEDGER_GROUP, 1), &fixture.map);
    fixture.submit_writes(&groups, true, 1);
    fixture
}
