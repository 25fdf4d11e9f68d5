//! Two groups whose writes commit at once, with manual time and manual delivery of calls between them.

use coppicedb_model::*;
use coppicedb_partition::{LoadProgress, PartitionConfig, PartitionLeader, PartitionLoader};
use coppicedb_protocol::*;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

pub const TABLE: TableId = TableId(1);
pub const ROOT: GroupId = GroupId(1);
pub const OTHER: GroupId = GroupId(2);

struct Routes(RangeMap<(GroupId, u64)>);

impl RouteSource for Routes {
    fn find_group(&self, key: &[u8]) -> Option<GroupId> {
        self.find_route(key).map(|route| route.group_id)
    }

    fn find_route(&self, key: &[u8]) -> Option<Route> {
        self.0.get(key).map(|(range, &(group_id, generation))| Route { range: range.clone(), group_id, generation })
    }
}

pub struct Cluster {
    pub map: ClusterMap,
    pub now: MonotonicTime,
    pub format_version: u32,
    pub queueing_delay: Duration,
    pub budget: coppicedb_budget::Budget,
    pub counters: PartitionCounters,
    /// The most bytes that one call of a leader has written.
    pub largest_entry_bytes: usize,
    /// The intents that the latest new leader had registered before each step of its load.
    pub loaded_intent_counts: Vec<usize>,
    pub last_reply_barrier: Barrier,
    pub recoveries: Vec<AttemptId>,
    pub wounds: Vec<AttemptId>,
    pub vote_queries: Vec<AttemptId>,
    pub delegation_queries: Vec<(AttemptId, Keys)>,
    pub awaited_commits: Vec<AttemptId>,
    /// Calls that are not delivered yet: source, call id, destination and request.
    pub calls: VecDeque<(GroupId, u64, GroupId, GroupRequest)>,
    /// Calls to the owner of a key, which the test delivers: source, call id and request.
    pub owner_calls: Vec<(GroupId, u64, GroupRequest)>,
    config: PartitionConfig,
    groups: BTreeMap<GroupId, (MemoryGroupStore, Option<PartitionLeader>)>,
    replies: BTreeMap<RequestId, GroupResult>,
    routes: Routes,
    clock: HybridClock,
    rng: fastrand::Rng,
    next_id: u64,
}

pub fn create_key(hash_key: &str, sort_key: u32) -> Key {
    build_key(TABLE, hash_key.as_bytes(), &sort_key.to_be_bytes())
}

pub fn create_item(gold: i64) -> Item {
    Item::from_json(&format!(r#"{{"gold":{{"N":"{gold}"}},"padding":{{"S":"{:0100}"}}}}"#, 0)).unwrap()
}

fn create_write(key: &Key, kind: WriteKind, condition: Option<Condition>) -> ItemWrite {
    ItemWrite { key: key.clone(), action: WriteAction { kind, condition }, returned_items: ReturnedItems::default() }
}

pub fn create_put(key: &Key, gold: i64) -> ItemWrite {
    create_write(key, WriteKind::Put(create_item(gold)), None)
}

pub fn create_conditional_put(key: &Key, gold: i64, min_gold: i64) -> ItemWrite {
    let condition = Condition::parse("gold >= :n", &format!(r#"{{":n":{{"N":"{min_gold}"}}}}"#)).unwrap();
    create_write(key, WriteKind::Put(create_item(gold)), Some(condition))
}

pub fn create_delete(key: &Key) -> ItemWrite {
    create_write(key, WriteKind::Delete, None)
}

/// Adds `amount` on the condition that the result is not negative.
pub fn create_add(key: &Key, amount: i64) -> ItemWrite {
    let update = Update::parse("ADD gold :n", "{}", &format!(r#"{{":n":{{"N":"{amount}"}}}}"#)).unwrap();
    let condition = Condition::parse("gold >= :n", &format!(r#"{{":n":{{"N":"{}"}}}}"#, -amount)).unwrap();
    create_write(key, WriteKind::Update(update), Some(condition))
}

pub fn create_ledger_key(token: &str) -> Key {
    build_key(TableId::LEDGER, token.as_bytes(), &[])
}

impl Cluster {
    pub fn new() -> Self {
        Self::with_config(PartitionConfig::default())
    }

    pub fn with_config(config: PartitionConfig) -> Self {
        let mut map = ClusterMap { version: 1, next_table_id: TableId(2), ..ClusterMap::default() };
        for id in [TableId::LEDGER, TABLE] {
            let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::String };
            let table = TableRecord {
                id,
                name: format!("table{}", id.0),
                key_schema: KeySchema { hash_key, sort_key: None },
                root_group_id: ROOT,
                created_unix_ms: 0,
                is_deleting: false,
                settings: TableSettings::default(),
            };
            map.tables.insert(id, Arc::new(table));
        }
        for id in [ROOT, OTHER] {
            map.groups.insert(id, GroupRecord { id, members: vec![], target_members: vec![], is_active: true });
        }
        let mut cluster = Self {
            groups: map.groups.keys().map(|id| (*id, Default::default())).collect(),
            map,
            now: MonotonicTime(0),
            budget: Default::default(),
            counters: PartitionCounters::default(),
            format_version: u32::MAX,
            queueing_delay: Duration::ZERO,
            largest_entry_bytes: 0,
            loaded_intent_counts: Vec::new(),
            last_reply_barrier: Barrier::default(),
            recoveries: Vec::new(),
            wounds: Vec::new(),
            vote_queries: Vec::new(),
            delegation_queries: Vec::new(),
            awaited_commits: Vec::new(),
            calls: VecDeque::new(),
            owner_calls: Vec::new(),
            config,
            replies: BTreeMap::new(),
            routes: Routes(RangeMap::default()),
            clock: HybridClock::new(Duration::from_secs(1), MonotonicTime(0)),
            rng: fastrand::Rng::with_seed(1),
            next_id: 0,
        };
        cluster.advance_time(Duration::from_millis(1));
        cluster
    }

    pub fn call_leader<T>(
        &mut self,
        group_id: GroupId,
        call: impl FnOnce(&mut PartitionLeader, &mut LeaderContext<'_>) -> T,
    ) -> T {
        let (store, leader) = self.groups.get_mut(&group_id).unwrap();
        let mut outputs = Vec::new();
        self.clock.advance_to(self.now);
        let is_storage_saturated = store.is_disk_full;
        let mut context = LeaderContext {
            store,
            clock: &mut self.clock,
            now: self.now,
            map: &self.map,
            routes: &self.routes,
            rng: &mut self.rng,
            counters: &mut self.counters,
            is_storage_saturated,
            format_version: self.format_version,
            queueing_delay: self.queueing_delay,
            budget: &self.budget,
            outputs: &mut outputs,
        };
        let leader = leader.get_or_insert_with(|| {
            let mut loader = PartitionLoader::new(group_id, self.config.clone());
            self.loaded_intent_counts.clear();
            loop {
                self.loaded_intent_counts.push(loader.count_loaded_intents());
                match loader.run_step(&mut context) {
                    LoadProgress::Loading(next_loader) => loader = next_loader,
                    LoadProgress::Ready(leader) => break *leader,
                }
            }
        });
        let result = call(leader, &mut context);
        self.largest_entry_bytes = self.largest_entry_bytes.max(store.finish_batch(self.now));
        for (barrier, output) in outputs {
            match output {
                LeaderOutput::Reply { request_id, result } => {
                    self.last_reply_barrier = barrier;
                    assert!(self.replies.insert(request_id, result).is_none())
                }
                LeaderOutput::Call { call_id, group_id: target, request } => {
                    self.calls.push_back((group_id, call_id, target, request))
                }
                LeaderOutput::CallOwner { call_id, request } => self.owner_calls.push((group_id, call_id, request)),
                LeaderOutput::Recover { attempt, .. } => self.recoveries.push(attempt),
                LeaderOutput::Wound(attempt) => self.wounds.push(attempt),
                LeaderOutput::AwaitCommit(attempt) => self.awaited_commits.push(attempt),
                LeaderOutput::AskVotes { attempt, .. } => self.vote_queries.push(attempt),
                LeaderOutput::AskDelegation { attempt, keys } => self.delegation_queries.push((attempt, keys)),
                LeaderOutput::Resume(_) => unreachable!("only the controller resumes requests"),
                LeaderOutput::PublishRoute(route) => {
                    self.routes.0.replace_range(route.range, (route.group_id, route.generation))
                }
            }
        }
        result
    }

    /// Forgets every timestamp that the clock has seen, as a restart of all nodes does.
    pub fn reset_clock(&mut self) {
        self.clock = HybridClock::new(Duration::from_secs(1), MonotonicTime(0));
    }

    /// Forgets every route, as a restart of all nodes does.
    pub fn clear_routes(&mut self) {
        self.routes = Routes(RangeMap::default());
    }

    pub fn get_store(&mut self, group_id: GroupId) -> &mut MemoryGroupStore {
        &mut self.groups.get_mut(&group_id).unwrap().0
    }

    /// Replaces the group's leader with one that loads its state from the store.
    pub fn fail_over(&mut self, group_id: GroupId) {
        let (store, leader) = self.groups.get_mut(&group_id).unwrap();
        store.start_term();
        *leader = None;
        self.calls.retain(|call| call.0 != group_id);
    }

    pub fn fill_disk(&mut self, group_id: GroupId) {
        self.groups.get_mut(&group_id).unwrap().0.is_disk_full = true;
    }

    pub fn count_store_scans(&self) -> usize {
        self.groups.values().map(|group| group.0.scan_count).sum()
    }

    pub fn count_stored_items(&mut self, group_id: GroupId) -> usize {
        let mut item_count = 0;
        let store = &mut self.groups.get_mut(&group_id).unwrap().0;
        store.scan(coppicedb_partition::ITEM_COLUMN, &KeyRange::ALL, Direction::Forward, &mut |_, _| {
            item_count += 1;
            true
        });
        item_count
    }

    /// Returns the stored records of both groups, without the forwarders, whose number has a fixed limit.
    pub fn count_stored_records(&mut self) -> usize {
        const FORWARDER_KIND: u8 = 3;
        let mut record_count = 0;
        self.visit_stored_entries(|column, key, _| {
            record_count += usize::from(column != Column(0) || key[0] != FORWARDER_KIND);
        });
        record_count
    }

    /// Returns the size of the values that both groups store.
    pub fn count_stored_bytes(&mut self) -> usize {
        let mut size_bytes = 0;
        self.visit_stored_entries(|_, _, value| size_bytes += value.len());
        size_bytes
    }

    fn visit_stored_entries(&mut self, mut visit: impl FnMut(Column, &[u8], &[u8])) {
        for (store, _) in self.groups.values_mut() {
            for column in (0..Column::COUNT).map(Column) {
                store.scan(column, &KeyRange::ALL, Direction::Forward, &mut |key, value| {
                    visit(column, key, value);
                    true
                });
            }
        }
    }

    /// Runs the timers, and delivers no call.
    pub fn advance_time(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.now < end {
            let next_ticks = [ROOT, OTHER].map(|id| self.call_leader(id, |leader, _| leader.get_next_tick()));
            self.now = next_ticks[0].min(next_ticks[1]).clamp(self.now + Duration::from_micros(1), end);
            for id in [ROOT, OTHER] {
                self.call_leader(id, |leader, context| leader.handle_tick(context));
            }
        }
    }

    /// Delivers one call and its reply, and returns the call.
    pub fn deliver_call(&mut self) -> Option<(GroupId, GroupRequest)> {
        let (source, call_id, target, request) = self.calls.pop_front()?;
        let result = self.execute_request(target, request.clone());
        self.call_leader(source, |leader, context| leader.handle_call_result(context, call_id, result));
        Some((target, request))
    }

    /// Runs the timers and delivers every call. Returns the calls.
    pub fn run_for(&mut self, duration: Duration) -> Vec<(GroupId, GroupRequest)> {
        let end = self.now + duration;
        let mut calls = Vec::new();
        while self.now < end {
            self.advance_time(Duration::from_millis(10));
            calls.extend(std::iter::from_fn(|| self.deliver_call()));
        }
        calls
    }

    pub fn submit_request(&mut self, group_id: GroupId, request: GroupRequest) -> RequestId {
        self.next_id += 1;
        let request_id = RequestId(self.next_id);
        let deadline = self.now + Duration::from_secs(5);
        self.call_leader(group_id, |leader, context| leader.handle_request(context, request_id, request, deadline));
        request_id
    }

    pub fn take_reply(&mut self, request_id: RequestId) -> Option<GroupResult> {
        self.replies.remove(&request_id)
    }

    pub fn execute_request(&mut self, group_id: GroupId, request: GroupRequest) -> GroupResult {
        let request_id = self.submit_request(group_id, request);
        self.take_reply(request_id).expect("the request is queued")
    }

    pub fn find_owner(&self, key: &[u8]) -> GroupId {
        self.routes.find_group(key).unwrap_or(ROOT)
    }

    pub fn issue_attempt_id(&mut self) -> AttemptId {
        AttemptId { time: self.clock.issue_timestamp(), node_id: NodeId(1) }
    }

    pub fn submit_write(&mut self, write: ItemWrite) -> RequestId {
        let call_id = self.rng.u128(..);
        self.submit_request(
            self.find_owner(&write.key),
            GroupRequest::Write { write, call: CallIdentity::new(call_id, 1) },
        )
    }

    pub fn write_item(&mut self, write: ItemWrite) {
        let request_id = self.submit_write(write);
        let reply = self.take_reply(request_id);
        assert!(matches!(reply, Some(Ok(GroupResponse::Write(Ok(_))))), "reply={reply:?}");
    }

    pub fn submit_read(&mut self, key: &Key) -> RequestId {
        let request = GroupRequest::Read {
            keys: [key.clone()].into(),
            mode: ReadMode::Complete,
            priority: self.issue_attempt_id(),
        };
        self.submit_request(self.find_owner(key), request)
    }

    pub fn take_item(&mut self, request_id: RequestId) -> Option<Item> {
        match self.take_reply(request_id) {
            Some(Ok(GroupResponse::Items { mut items, .. })) => items.remove(0),
            reply => panic!("reply={reply:?}"),
        }
    }

    pub fn read_item(&mut self, key: &Key) -> Option<Item> {
        let request_id = self.submit_read(key);
        self.take_item(request_id)
    }

    pub fn submit_prepare(&mut self, attempt: AttemptId, write: ItemWrite) -> RequestId {
        let owner = self.find_owner(&write.key);
        let ledger_key = create_ledger_key("token");
        let prepare = Prepare {
            attempt,
            priority: attempt,
            ledger_key,
            ledger_write: None,
            writes: vec![write],
            read_lock_timeout: None,
        };
        self.submit_request(owner, GroupRequest::Prepare(prepare))
    }

    pub fn take_vote(&mut self, request_id: RequestId) -> Option<Vote> {
        self.take_reply(request_id).map(|reply| match reply {
            Ok(GroupResponse::Vote(vote)) => vote,
            reply => panic!("reply={reply:?}"),
        })
    }

    /// Prepares `write` under a new attempt, which must get a yes vote at once.
    pub fn prepare_write(&mut self, write: ItemWrite) -> AttemptId {
        let attempt = self.issue_attempt_id();
        let request_id = self.submit_prepare(attempt, write);
        let vote = self.take_vote(request_id);
        assert!(matches!(vote, Some(Vote::Yes(_))), "vote={vote:?}");
        attempt
    }

    pub fn submit_commit(&mut self, attempt: AttemptId, key: &Key) -> RequestId {
        let request = GroupRequest::Commit { attempt, keys: [key.clone()].into(), timestamp: self.clock.get_latest() };
        self.submit_request(self.find_owner(key), request)
    }

    pub fn commit_key(&mut self, attempt: AttemptId, key: &Key) {
        let request_id = self.submit_commit(attempt, key);
        assert_eq!(self.take_reply(request_id), Some(Ok(GroupResponse::Done)));
    }

    pub fn release_key(&mut self, attempt: AttemptId, key: &Key) {
        let request = GroupRequest::Release { attempt, keys: [key.clone()].into() };
        assert_eq!(self.execute_request(self.find_owner(key), request), Ok(GroupResponse::Done));
    }

    pub fn probe_key(&mut self, attempt: AttemptId, key: &Key) -> bool {
        match self.execute_request(self.find_owner(key), GroupRequest::Probe { attempt, keys: [key.clone()].into() }) {
            Ok(GroupResponse::Probed(vote)) => vote.is_some(),
            reply => panic!("reply={reply:?}"),
        }
    }

    /// Returns the group's leaves of `table_id` in key order.
    pub fn list_leaves(&mut self, group_id: GroupId, table_id: TableId) -> Vec<PartitionView> {
        let request =
            InspectionRequest { table_id: Some(table_id), includes_forwarders: false, includes_hot_keys: false };
        match self.execute_request(group_id, GroupRequest::Inspect(request)) {
            Ok(GroupResponse::Inspection(inspection)) => inspection.partitions,
            reply => panic!("reply={reply:?}"),
        }
    }

    pub fn send_command(&mut self, group_id: GroupId, command: GroupCommand) {
        let reply = self.execute_request(group_id, GroupRequest::Command(command));
        assert!(matches!(reply, Ok(GroupResponse::Command(Ok(_)))), "reply={reply:?}");
    }

    /// Starts the migration of the leaf of `key` to the other group.
    pub fn start_migration(&mut self, key: &Key) {
        let source = self.find_owner(key);
        let leaves = self.list_leaves(source, TableId::from_key(key));
        let partition_id = leaves.iter().find(|leaf| leaf.range.contains(key)).unwrap().id;
        let destination = if source == ROOT { OTHER } else { ROOT };
        self.send_command(source, GroupCommand::Migrate { partition_id, destination });
    }
}
