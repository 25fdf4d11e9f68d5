//! What the threads of a process share: a mailbox and a connection count for each shard.

use super::mailbox::Mailbox;
use super::metrics::MetricsWriter;
use coppicedb_controller::{AdminRequest, AdminResult};
use coppicedb_node::ShardMessage;
use coppicedb_protocol::MonotonicTime;
use coppicedb_storage::StorageEvent;
use std::{sync::atomic::AtomicUsize, task::Waker, time::Instant};
use tokio::sync::oneshot;

/// A message to the thread of a shard.
pub enum CoreInput {
    Shard(ShardMessage),
    Admin(Box<AdminRequest>, oneshot::Sender<AdminResult>),
    Metrics(oneshot::Sender<MetricsWriter>),
    Storage(StorageEvent),
    /// Hands off leadership, and then replies.
    Shutdown(oneshot::Sender<()>),
}

/// The alignment keeps it off its neighbours' cache lines.
#[derive(Default)]
#[repr(align(128))]
struct ShardState {
    inputs: Mailbox<CoreInput>,
    connection_count: AtomicUsize,
}

pub struct SharedState {
    /// The active shards, followed by the retired ones.
    shards: Vec<ShardState>,
    active_shard_count: usize,
    started_at: Instant,
}

impl SharedState {
    pub fn new(shard_count: usize, active_shard_count: usize) -> Self {
        let shards = (0..shard_count).map(|_| ShardState::default()).collect();
        Self { shards, active_shard_count, started_at: Instant::now() }
    }

    /// Includes the retired shards.
    pub fn get_shard_count(&self) -> usize {
        self.shards.len()
    }

    pub fn get_active_shard_count(&self) -> usize {
        self.active_shard_count
    }

    /// Returns the counter of a shard's client connections.
    pub fn get_connection_count(&self, shard_index: usize) -> &AtomicUsize {
        &self.shards[shard_index].connection_count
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

    /// Moves a shard's inputs into the empty `batch`. If there are none, the next one wakes `waker`.
    pub fn receive_inputs(&self, shard_index: usize, batch: &mut Vec<CoreInput>, waker: Option<&Waker>) {
        self.shards[shard_index].inputs.receive_batch(batch, waker);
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
