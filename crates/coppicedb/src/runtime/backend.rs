//! A shard as one API thread sees it: requests go to the shard's thread in batches, and responses return in batches.

use super::backup::BackupHost;
use super::replies::{PendingReply, Replies};
use super::routes;
use super::shared::{ApiThreadState, CoreInput, RequestToken, ShardState, SharedState};
use coppicedb_api::{Backend, BackupState, OtherRequest, OtherResponse, RequestRecord, TableStatistics};
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_model::TableId;
use coppicedb_protocol::{ClientRequest, ClientResult, ClusterMap, MonotonicTime, NodeId};
use futures_util::future::{Either, select};
use std::cell::{Cell, RefCell};
use std::sync::{Arc, atomic::Ordering};
use std::task::{Poll, Waker};
use std::{future::poll_fn, pin::pin, time::Duration};
use tokio::time::Instant;

/// A batch is sent when it has this many requests, or else when the thread has no other connection to serve.
const MAX_BATCH_REQUEST_COUNT: usize = 4;
/// `DescribeTable` asks every group for its share of a table, so on a larger cluster it reports zeros.
const MAX_STATISTICS_GROUP_COUNT: usize = 128;
const STATISTICS_TIMEOUT: Duration = Duration::from_millis(500);

pub struct NodeBackend {
    shared: Arc<SharedState>,
    node_id: NodeId,
    shard_index: usize,
    thread_index: usize,
    unsent_requests: RefCell<Vec<CoreInput>>,
    /// Wakes [`Self::exchange_batches`].
    exchange_waker: Cell<Option<Waker>>,
    replies: Replies,
}

impl NodeBackend {
    pub fn new(shared: Arc<SharedState>, node_id: NodeId, shard_index: usize, thread_index: usize) -> Self {
        Self {
            shared,
            node_id,
            shard_index,
            thread_index,
            unsent_requests: RefCell::default(),
            exchange_waker: Cell::new(None),
            replies: Replies::default(),
        }
    }

    pub fn get_node_id(&self) -> NodeId {
        self.node_id
    }

    pub fn get_shared_state(&self) -> &SharedState {
        &self.shared
    }

    fn get_shard(&self) -> &ShardState {
        self.shared.get_shard(self.shard_index)
    }

    pub fn get_thread_state(&self) -> &ApiThreadState {
        &self.get_shard().get_api_threads()[self.thread_index]
    }

    /// Sends requests and delivers responses in a loop. As a separate task, it is queued behind the connections that
    /// are ready, which is what forms a batch.
    pub async fn exchange_batches(&self) {
        let mut responses = Vec::new();
        poll_fn(|context| {
            self.get_shard().get_inputs().send_batch(&mut self.unsent_requests.borrow_mut());
            self.exchange_waker.set(Some(context.waker().clone()));
            self.get_thread_state().responses.receive_batch(&mut responses, Some(context.waker()));
            if !responses.is_empty() {
                responses
                    .iter()
                    .for_each(|(token, result)| self.replies.preload_delivery(token.get_slot_index(), result));
                for (token, result) in responses.drain(..) {
                    self.replies.deliver_result(token.get_slot_index(), result);
                }
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }

    fn submit_request(&self, request: ClientRequest, deadline: Instant) -> PendingReply<'_> {
        let time_since_start = deadline.into_std().saturating_duration_since(self.shared.get_start_time());
        let reply = self.replies.register_request();
        let token = RequestToken::new(self.thread_index, reply.get_slot_index());
        self.send_input(CoreInput::Request { token, request, deadline: MonotonicTime::default() + time_since_start });
        reply
    }

    fn send_input(&self, input: CoreInput) {
        let mut requests = self.unsent_requests.borrow_mut();
        requests.push(input);
        // On the shard's thread, the core loop is itself queued behind the connections that are ready.
        if self.thread_index == 0 || requests.len() >= MAX_BATCH_REQUEST_COUNT {
            self.get_shard().get_inputs().send_batch(&mut requests);
        } else if let Some(waker) = self.exchange_waker.take() {
            waker.wake();
        }
    }
}

impl Backend for NodeBackend {
    fn get_map_version(&self) -> u64 {
        self.get_shard().get_map_version()
    }

    fn get_cluster_map(&self) -> Arc<ClusterMap> {
        self.get_shard().get_map()
    }

    fn is_format_version_active(&self, version: u32) -> bool {
        self.get_shard().get_format_version() >= version
    }

    fn execute_until(&self, request: ClientRequest, deadline: Instant) -> impl Future<Output = ClientResult> {
        self.submit_request(request, deadline)
    }

    fn execute_unless_withdrawn(
        &self,
        request: ClientRequest,
        deadline: Instant,
        withdrawal: impl Future<Output = ()>,
    ) -> impl Future<Output = ClientResult> {
        let mut reply = self.submit_request(request, deadline);
        async move {
            if let Either::Left((result, _)) = select(&mut reply, pin!(withdrawal)).await {
                return result;
            }
            self.send_input(CoreInput::Withdraw(RequestToken::new(self.thread_index, reply.get_slot_index())));
            reply.await
        }
    }

    fn is_overloaded(&self) -> bool {
        self.get_shard().is_overloaded()
    }

    fn should_release_connection(&self) -> bool {
        let count = &self.get_thread_state().release_count;
        count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| count.checked_sub(1)).is_ok()
    }

    async fn get_table_statistics(&self, table_id: TableId) -> TableStatistics {
        let map = self.get_cluster_map();
        let Some(table) = map.tables.get(&table_id).filter(|_| map.groups.len() <= MAX_STATISTICS_GROUP_COUNT) else {
            return TableStatistics::default();
        };
        let request = AdminRequest::TableSize { table: table.name.clone() };
        let call = self.shared.call_admin(request);
        match tokio::time::timeout(STATISTICS_TIMEOUT, call).await {
            Ok(Some(Ok(AdminResponse::TableSize(size)))) => {
                TableStatistics { item_count: size.item_count, size_bytes: size.size_bytes }
            }
            _ => TableStatistics::default(),
        }
    }

    async fn fetch_backup_state(&self, table: &coppicedb_protocol::TableRecord) -> Option<BackupState> {
        BackupHost(self).fetch_table_state(table).await
    }

    async fn read_object(
        &self,
        location: &coppicedb_protocol::Location,
        name: &str,
        range: std::ops::Range<u64>,
    ) -> Result<bytes::Bytes, String> {
        coppicedb_feed::ObjectClient::get_object(self, location, name, Some(range)).await
    }

    async fn serve_other(&self, request: OtherRequest<'_>) -> OtherResponse {
        Box::pin(routes::serve_request(&self.shared, &BackupHost(self), request)).await
    }

    fn record_authentication(&self) {
        super::unauthenticated::return_tickets();
    }

    fn record_request(&self, record: &RequestRecord) {
        self.get_thread_state().metrics.lock().expect("a panic ends the process").record_request(record);
        let filter = self.shared.slow_request_filter.as_ref();
        if let Some(request) = filter.and_then(|filter| filter.select_request(record, self.shared.get_start_time())) {
            self.send_input(CoreInput::SlowRequest(request));
        }
    }
}
