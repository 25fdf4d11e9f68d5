//! A shard as the HTTP server on its thread sees it. A request reaches the shard's node without crossing a thread.

use super::backup::BackupHost;
use super::metrics::RequestMetrics;
use super::routes;
use super::shared::SharedState;
use coppicedb_api::{Backend, BackupState, Operation, OtherRequest, OtherResponse, TableStatistics};
use coppicedb_controller::{AdminRequest, AdminResponse};
use coppicedb_model::TableId;
use coppicedb_node::{REQUEST_TIMEOUT, Shard};
use coppicedb_protocol::{ClientError, ClientRequest, ClientResult, ClusterMap, MonotonicTime, NodeId};
use slab::Slab;
use std::cell::{Cell, RefCell, RefMut};
use std::{ops::RangeInclusive, rc::Rc, sync::Arc, task::Waker, time::Duration};
use tokio::{sync::oneshot, time::Instant};

/// `DescribeTable` asks every group for its share of a table, so on a larger cluster it reports zeros.
const MAX_STATISTICS_GROUP_COUNT: usize = 128;
const STATISTICS_TIMEOUT: Duration = Duration::from_millis(500);

/// What the core loop and the HTTP connections of one thread share.
pub struct LocalShard {
    shard: RefCell<Shard>,
    index: usize,
    shared: Arc<SharedState>,
    /// Wakes the core loop.
    request_waker: Cell<Option<Waker>>,
    replies: RefCell<Slab<oneshot::Sender<ClientResult>>>,
    request_metrics: RefCell<RequestMetrics>,
}

impl LocalShard {
    pub fn new(shard: Shard, index: usize, shared: Arc<SharedState>) -> Self {
        let (request_waker, replies, request_metrics) = Default::default();
        Self { shard: RefCell::new(shard), index, shared, request_waker, replies, request_metrics }
    }

    pub fn get_index(&self) -> usize {
        self.index
    }

    pub fn get_shared(&self) -> &SharedState {
        &self.shared
    }

    /// The result must not be held across an `await`.
    pub fn borrow_shard(&self) -> RefMut<'_, Shard> {
        self.shard.borrow_mut()
    }

    pub fn borrow_request_metrics(&self) -> RefMut<'_, RequestMetrics> {
        self.request_metrics.borrow_mut()
    }

    /// Makes the next request wake `waker`.
    pub fn register_request_waker(&self, waker: &Waker) {
        self.request_waker.set(Some(waker.clone()));
    }

    /// Moves `responses` to the connections that wait for them.
    pub fn deliver_responses(&self, responses: &mut Vec<(u64, ClientResult)>) {
        let mut replies = self.replies.borrow_mut();
        for (token, result) in responses.drain(..) {
            replies.remove(token as usize).send(result).ok();
        }
    }

    fn submit_request(&self, request: ClientRequest, started_at: MonotonicTime) -> impl Future<Output = ClientResult> {
        let (sender, receiver) = oneshot::channel();
        let token = self.replies.borrow_mut().insert(sender) as u64;
        self.borrow_shard().get_node_mut().submit_request(token, request, started_at + REQUEST_TIMEOUT);
        if let Some(waker) = self.request_waker.take() {
            waker.wake();
        }
        async { receiver.await.unwrap_or(Err(ClientError::Unknown("the node is stopping".into()))) }
    }
}

pub struct NodeBackend {
    local: Rc<LocalShard>,
}

impl NodeBackend {
    pub fn new(local: Rc<LocalShard>) -> Self {
        Self { local }
    }

    pub fn get_node_id(&self) -> NodeId {
        self.local.borrow_shard().get_node().get_node_id()
    }
}

impl Backend for NodeBackend {
    fn get_map_version(&self) -> u64 {
        self.local.borrow_shard().get_node().get_map().version
    }

    fn get_cluster_map(&self) -> Arc<ClusterMap> {
        Arc::clone(self.local.borrow_shard().get_node().get_map())
    }

    fn execute(&self, request: ClientRequest) -> impl Future<Output = ClientResult> {
        self.local.submit_request(request, self.local.shared.read_clock())
    }

    fn execute_write(&self, request: ClientRequest, received_at: Instant) -> impl Future<Output = ClientResult> {
        let time_since_start = received_at.into_std().saturating_duration_since(self.local.shared.get_start_time());
        self.local.submit_request(request, MonotonicTime::default() + time_since_start)
    }

    fn is_overloaded(&self) -> bool {
        self.local.borrow_shard().get_node().is_overloaded()
    }

    async fn get_table_statistics(&self, table_id: TableId) -> TableStatistics {
        let map = self.get_cluster_map();
        let Some(table) = map.tables.get(&table_id).filter(|_| map.groups.len() <= MAX_STATISTICS_GROUP_COUNT) else {
            return TableStatistics::default();
        };
        let request = AdminRequest::TableSize { table: table.name.clone() };
        let call = self.local.shared.call_admin(request);
        match tokio::time::timeout(STATISTICS_TIMEOUT, call).await {
            Ok(Some(Ok(AdminResponse::TableSize(size)))) => {
                TableStatistics { item_count: size.item_count, size_bytes: size.size_bytes }
            }
            _ => TableStatistics::default(),
        }
    }

    fn get_expiry_range(&self) -> Option<RangeInclusive<u64>> {
        let map = self.get_cluster_map();
        let nodes = map.nodes.values().filter(|node| node.can_receive_replicas() && node.shard_index == 0);
        let node_ids: Vec<_> = nodes.map(|node| node.id).collect();
        compute_hash_share(&node_ids, self.get_node_id())
    }

    async fn fetch_agreed_unix_seconds(&self) -> Option<u64> {
        match self.local.shared.call_admin(AdminRequest::Time).await {
            Some(Ok(AdminResponse::Time(time))) => Some(time.unix_seconds),
            _ => None,
        }
    }

    async fn fetch_backup_state(&self) -> Option<BackupState> {
        let status = BackupHost(self).fetch_status().await?;
        let times = status.earliest_restorable_time.zip(status.latest_restorable_time);
        Some(BackupState { is_running: status.is_running, restorable_times: times.map(|(first, last)| first..=last) })
    }

    async fn serve_other(&self, request: OtherRequest<'_>) -> OtherResponse {
        Box::pin(routes::serve_request(&self.local.shared, &BackupHost(self), request)).await
    }

    fn record_request(&self, operation: Operation, error_name: Option<&'static str>, duration: Duration) {
        self.local.borrow_request_metrics().record_request(operation, error_name, duration);
    }
}

/// Divides the hash space equally among `node_ids` and returns the share of `node_id`.
fn compute_hash_share(node_ids: &[NodeId], node_id: NodeId) -> Option<RangeInclusive<u64>> {
    let index = node_ids.iter().position(|&id| id == node_id)?;
    let compute_start = |index: usize| ((index as u128) << 64) / node_ids.len() as u128;
    Some(compute_start(index) as u64..=(compute_start(index + 1) - 1) as u64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_hash_shares_cover_every_value_once() {
        for node_count in 1..20 {
            let node_ids: Vec<_> = (1..=node_count).map(NodeId).collect();
            let mut next_value = 0;
            for &node_id in &node_ids {
                let share = compute_hash_share(&node_ids, node_id).unwrap();
                assert_eq!(u128::from(*share.start()), next_value);
                next_value = u128::from(*share.end()) + 1;
            }
            assert_eq!(next_value, 1 << 64);
            assert_eq!(compute_hash_share(&node_ids, NodeId(99)), None);
        }
    }
}
