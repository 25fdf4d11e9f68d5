//! What the threads of a process share. Everything here is either a mailbox or changes rarely.

use super::admin_slots::AdminSlots;
use super::api_certificate::ApiCertificate;
use super::history::History;
use super::mailbox::Mailbox;
use super::metrics::{MetricsWriter, RequestMetrics};
use super::slow_requests::{SlowRequest, SlowRequestFilter};
use coppicedb_budget::Budget;
use coppicedb_controller::{AdminRequest, AdminResult};
use coppicedb_node::{Node, ShardMessage};
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, MonotonicTime, PeerAddress};
use coppicedb_rpc::InitTokenDigest;
use coppicedb_storage::StorageEvent;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::{Duration, Instant};
use tokio::runtime::RuntimeMetrics;
use tokio::sync::oneshot;

/// Names the API thread of a shard, and the slot in it, that waits for a response.
#[derive(Clone, Copy)]
pub struct RequestToken(pub u64);

impl RequestToken {
    pub fn new(thread_index: usize, slot_index: usize) -> Self {
        Self((thread_index as u64) << 32 | slot_index as u64)
    }

    pub fn get_thread_index(self) -> usize {
        (self.0 >> 32) as usize
    }

    pub fn get_slot_index(self) -> usize {
        self.0 as u32 as usize
    }
}

/// A message to the thread of a shard.
pub enum CoreInput {
    Request {
        token: RequestToken,
        request: ClientRequest,
        deadline: MonotonicTime,
    },
    /// The client of a request no longer waits for it.
    Withdraw(RequestToken),
    Shard(ShardMessage),
    Admin(Box<AdminRequest>, oneshot::Sender<AdminResult>),
    Metrics(oneshot::Sender<MetricsWriter>),
    SlowRequest(Box<SlowRequest>),
    Storage(StorageEvent),
    /// Hands off leadership, and then replies.
    Shutdown(oneshot::Sender<()>),
    /// Follows `Shutdown`. Gives the resume tokens to their holders, and then replies.
    IssueResumeTokens(oneshot::Sender<()>),
}

/// The state of one thread that serves HTTP. The alignment keeps it off its neighbours' cache lines.
#[derive(Default)]
#[repr(align(128))]
pub struct ApiThreadState {
    pub responses: Mailbox<(RequestToken, ClientResult)>,
    pub connection_count: AtomicUsize,
    pub moved_connection_count: AtomicU64,
    /// The number of connections that the thread should give to another, each after its next response.
    pub release_count: AtomicUsize,
    /// The thread was busier than the others at the last measurement, so it gets no new connection.
    pub is_too_busy: AtomicBool,
    pub runtime: OnceLock<RuntimeMetrics>,
    /// Locked by another thread only for `/metrics` and the history.
    pub metrics: Mutex<RequestMetrics>,
}

impl ApiThreadState {
    /// Returns the total time for which the thread has run tasks, as of its last poll of the sockets.
    pub fn get_busy_duration(&self) -> Duration {
        self.runtime.get().map_or(Duration::ZERO, |metrics| metrics.worker_total_busy_duration(0))
    }
}

/// What other threads see of a shard.
#[derive(Default)]
pub struct ShardState {
    /// Boxed, so that its lock does not share a cache line with the fields that every request reads.
    inputs: Box<Mailbox<CoreInput>>,
    api_threads: Vec<ApiThreadState>,
    is_overloaded: AtomicBool,
    is_load_light: AtomicBool,
    map: Mutex<Arc<ClusterMap>>,
    /// The node's map at the last [`Self::publish_map`].
    checked_map: Mutex<Arc<ClusterMap>>,
    /// Counts the changes of `map`. After a rollback, a gateway's map can be replaced by another of the same version.
    map_version: AtomicU64,
    format_version: AtomicU32,
}

impl ShardState {
    pub fn get_inputs(&self) -> &Mailbox<CoreInput> {
        &self.inputs
    }

    /// Returns the threads that submit their requests to this shard. The first is the shard's own.
    pub fn get_api_threads(&self) -> &[ApiThreadState] {
        &self.api_threads
    }

    pub fn count_connections(&self) -> usize {
        self.api_threads.iter().map(|thread| thread.connection_count.load(Ordering::Relaxed)).sum()
    }

    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded.load(Ordering::Relaxed)
    }

    /// Returns whether one CPU suffices for the shard. Its connections and its log thread then share that CPU.
    pub fn is_load_light(&self) -> bool {
        self.is_load_light.load(Ordering::Relaxed)
    }

    pub fn set_load_light(&self, is_light: bool) {
        self.is_load_light.store(is_light, Ordering::Relaxed);
    }

    pub fn get_map_version(&self) -> u64 {
        self.map_version.load(Ordering::Acquire)
    }

    /// Returns the node's active format version.
    pub fn get_format_version(&self) -> u32 {
        self.format_version.load(Ordering::Relaxed)
    }

    pub fn get_map(&self) -> Arc<ClusterMap> {
        self.map.lock().expect("a panic ends the process").clone()
    }

    fn publish_map(&self, map: &Arc<ClusterMap>) {
        let mut checked_map = self.checked_map.lock().expect("a panic ends the process");
        if Arc::ptr_eq(map, &checked_map) {
            return;
        }
        if map.get_position() != checked_map.get_position() || map.tables != checked_map.tables {
            *self.map.lock().expect("a panic ends the process") = Arc::clone(map);
            self.map_version.fetch_add(1, Ordering::Release);
        }
        *checked_map = Arc::clone(map);
    }

    /// Makes the map, the format version and the overload of `node` visible to the API threads, if they have changed.
    pub fn publish_state(&self, node: &Node) {
        if node.get_active_format_version() != self.get_format_version() {
            self.format_version.store(node.get_active_format_version(), Ordering::Relaxed);
        }
        self.publish_map(node.get_map());
        if node.is_overloaded() != self.is_overloaded() {
            self.is_overloaded.store(node.is_overloaded(), Ordering::Relaxed);
        }
    }
}

pub struct SharedState {
    /// The active shards, followed by the retired ones.
    shards: Vec<ShardState>,
    active_shard_count: usize,
    started_at: Instant,
    pub peer_address: PeerAddress,
    /// See [`coppicedb_backup::Host::get_directory_id`].
    pub directory_id: u64,
    /// See [`coppicedb_backup::Host::has_changed_address`]. Shard 0 sets it when it opens.
    pub has_changed_address: AtomicBool,
    /// Set if `init` needs the token of the cluster key.
    pub init_token_digest: Option<InitTokenDigest>,
    /// The cluster key has no init token, and was not generated for several clusters.
    pub is_key_possibly_used: bool,
    /// See [`coppicedb_feed::ObjectClient::get_key_fingerprint`].
    pub key_fingerprint: u64,
    /// Set if the API uses TLS.
    pub api_certificate: Option<Arc<ApiCertificate>>,
    pub slow_request_filter: Option<SlowRequestFilter>,
    pub history: Mutex<History>,
    pub admin_slots: AdminSlots,
    /// Its clock is the time since `started_at`.
    pub budget: Budget,
    pub load_window: coppicedb_backup::LoadWindow,
}

impl SharedState {
    /// Divides `thread_count` among the active shards. Each retired shard has one further thread.
    pub fn new(
        shard_count: usize,
        active_shard_count: usize,
        thread_count: usize,
        peer_address: PeerAddress,
        directory_id: u64,
    ) -> Self {
        let mut shards: Vec<_> = (0..shard_count).map(|_| ShardState::default()).collect();
        for index in (0..active_shard_count).cycle().take(thread_count).chain(active_shard_count..shard_count) {
            shards[index].api_threads.push(ApiThreadState::default());
        }
        let has_changed_address = AtomicBool::new(false);
        Self {
            shards,
            active_shard_count,
            started_at: Instant::now(),
            peer_address,
            directory_id,
            has_changed_address,
            init_token_digest: None,
            is_key_possibly_used: false,
            key_fingerprint: 0,
            api_certificate: None,
            slow_request_filter: None,
            history: Mutex::default(),
            admin_slots: AdminSlots::default(),
            budget: Budget::default(),
            load_window: Default::default(),
        }
    }

    /// Includes the retired shards.
    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn get_active_shard_count(&self) -> usize {
        self.active_shard_count
    }

    pub fn get_shard(&self, shard_index: usize) -> &ShardState {
        &self.shards[shard_index]
    }

    /// Returns the instant at which [`Self::read_clock`] was zero.
    pub fn get_start_time(&self) -> Instant {
        self.started_at
    }

    pub fn read_clock(&self) -> MonotonicTime {
        MonotonicTime::default() + self.started_at.elapsed()
    }

    /// Drops `input` if there is no shard `shard_index`.
    pub fn send_input(&self, shard_index: usize, input: CoreInput) {
        if let Some(shard) = self.shards.get(shard_index) {
            shard.inputs.send_item(input);
        }
    }

    /// Sends an input that carries a reply channel, before it is awaited. Yields `None` if the shard has stopped.
    pub fn call_shard<T, F: FnOnce(oneshot::Sender<T>) -> CoreInput>(
        &self,
        shard_index: usize,
        create_input: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (sender, receiver) = oneshot::channel();
        self.send_input(shard_index, create_input(sender));
        async { receiver.await.ok() }
    }

    /// Sends `request` to shard 0, whose id is that of the node.
    pub async fn call_admin(&self, request: AdminRequest) -> Option<AdminResult> {
        self.call_shard(0, |reply| CoreInput::Admin(request.into(), reply)).await
    }

    /// Calls the first `shard_count` shards at once, and returns the replies of those that have not stopped, in order.
    pub async fn call_shards<T>(
        &self,
        shard_count: usize,
        create_input: impl Fn(oneshot::Sender<T>) -> CoreInput,
    ) -> Vec<T> {
        let calls: Vec<_> = (0..shard_count).map(|index| self.call_shard(index, &create_input)).collect();
        let mut replies = Vec::new();
        for call in calls {
            replies.extend(call.await);
        }
        replies
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_model::{KeyAttribute, KeySchema, KeyType, TableId};
    use coppicedb_protocol::{GroupId, TableRecord};

    #[test]
    fn test_map_with_other_tables_is_published_at_an_equal_version() {
        let shard = ShardState::default();
        let mut map = ClusterMap { version: 5, ..ClusterMap::default() };
        shard.publish_map(&Arc::new(map.clone()));
        let previous_version = shard.get_map_version();
        let hash_key = KeyAttribute { name: "id".into(), key_type: KeyType::Number };
        let table = TableRecord {
            id: TableId(1),
            name: "orders".into(),
            key_schema: KeySchema { hash_key, sort_key: None },
            root_group_id: GroupId(1),
            created_unix_ms: 0,
            is_deleting: false,
            settings: Default::default(),
        };
        map.tables.insert(table.id, Arc::new(table));
        shard.publish_map(&Arc::new(map.clone()));
        assert_eq!(*shard.get_map(), map);
        assert_ne!(shard.get_map_version(), previous_version);
    }
}
