//! The thread of a shard, from its recovery to its retirement.

use super::api_thread::ApiThread;
use super::backend::{LocalShard, NodeBackend};
use super::backup::BackupHost;
use super::core_loop::CoreLoop;
use super::create_runtime;
use super::shard_directories::delete_shard_directory;
use super::shared::SharedState;
use super::storage_threads::StorageThreads;
use crate::allocator::enable_thread_cache;
use coppicedb_node::{Node, NodeConfig, NodeError, Shard, ShardConfig};
use coppicedb_protocol::NodeId;
use coppicedb_rpc::Transport;
use coppicedb_storage::{Recovery, Storage};
use std::{future::poll_fn, path::PathBuf, rc::Rc, sync::Arc, task::Poll, thread, time::UNIX_EPOCH};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

const STACK_BYTES: usize = 8 << 20;

/// A shard that has recovered.
pub struct StartedShard {
    pub node_id: NodeId,
    pub is_in_cluster: bool,
}

pub type StartResult = anyhow::Result<StartedShard>;

/// What the thread of a shard is started with.
pub struct ShardThread {
    pub config: ShardConfig,
    pub node_config: NodeConfig,
    pub data_directory: PathBuf,
    pub storage: Storage,
    pub recovery: Recovery,
    pub storage_threads: StorageThreads,
    pub transport: Transport,
    /// `None` for a retired shard.
    pub api: Option<ApiThread>,
    pub shared: Arc<SharedState>,
    /// Receives the error that stops the shard after it has started.
    pub failure_sender: mpsc::UnboundedSender<NodeError>,
}

/// The cluster would drop the replicas of a node that became gateway-only, even if no other node can take them.
fn check_gateway_directory(node: &Node) -> anyhow::Result<()> {
    let node_id = node.get_node_id();
    anyhow::ensure!(
        node.get_map().nodes.get(&node_id).is_none_or(|record| record.is_gateway_only),
        "--data-dir belongs to node_id={node_id}, which stores data; give --gateway-only an empty directory"
    );
    Ok(())
}

impl ShardThread {
    pub fn spawn_thread(self) -> anyhow::Result<oneshot::Receiver<StartResult>> {
        let (index, seed) = (self.config.index, getrandom::u64()?);
        let (started_sender, started_receiver) = oneshot::channel();
        thread::Builder::new().name(format!("shard-{index}")).stack_size(STACK_BYTES).spawn(move || {
            enable_thread_cache();
            let _span = (index > 0).then(|| tracing::error_span!("shard", index).entered());
            let runtime = create_runtime().expect("cannot create an event loop");
            // A spawned task takes its turn in the run queue, whereas the future of `block_on` is polled out of order.
            // It is unconstrained because a turn of the core loop must write to every peer.
            let task = runtime.spawn_local(tokio::task::unconstrained(self.run_shard(seed, started_sender)));
            runtime.block_on(task).expect("a panic ends the process");
        })?;
        Ok(started_receiver)
    }

    async fn run_shard(self, seed: u64, started_sender: oneshot::Sender<StartResult>) {
        let (index, shared) = (usize::from(self.config.index), self.shared);
        let (now, unix_time) = (shared.read_clock(), UNIX_EPOCH.elapsed().unwrap_or_default());
        let is_gateway_only = self.node_config.is_gateway_only;
        let open_shard = || {
            let shard = Shard::open(self.config, self.node_config, self.storage, self.recovery, now, unix_time, seed)?;
            if is_gateway_only {
                check_gateway_directory(shard.get_node())?;
            }
            Ok(shard)
        };
        let shard = match open_shard() {
            Ok(shard) => shard,
            Err(error) => return drop(started_sender.send(Err(error))),
        };
        let node = shard.get_node();
        let started = StartedShard { node_id: node.get_node_id(), is_in_cluster: node.get_map().cluster_id != 0 };
        started_sender.send(Ok(started)).ok();

        let local = Rc::new(LocalShard::new(shard, index, Arc::clone(&shared)));
        if let Some(api) = self.api {
            api.spawn_tasks(Rc::clone(&local));
        }
        let backend = NodeBackend::new(Rc::clone(&local));
        let backup_task = spawn_local(async move { coppicedb_backup::run_node(&BackupHost(&backend)).await });
        let mut core_loop = CoreLoop::new(local, self.transport, self.storage_threads);
        match core_loop.run_turns().await {
            // Dropping the node would close the store, which only delays the exit.
            Err(error) => drop(self.failure_sender.send(error)),
            Ok(()) => {
                backup_task.abort();
                backup_task.await.ok();
                drop(core_loop);
                match delete_shard_directory(&self.data_directory, index) {
                    Ok(()) => tracing::info!("deleted a retired shard, whose replicas have all moved"),
                    Err(error) => tracing::warn!(%error, "cannot delete a retired shard; the next start tries again"),
                }
            }
        }
        // Other shards keep sending until their maps no longer name this one.
        poll_fn(|context| {
            let mut inputs = Vec::new();
            shared.receive_inputs(index, &mut inputs, Some(context.waker()));
            if !inputs.is_empty() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }
}
