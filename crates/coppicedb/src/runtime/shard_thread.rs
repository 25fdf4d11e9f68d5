//! The thread of a shard, from its recovery to its retirement.

use super::api_thread::ApiThread;
use super::core_loop::CoreLoop;
use super::create_runtime;
use super::previous_address::{MoveSettings, bind_address};
use super::shard_directories::delete_shard_directory;
use super::shared::SharedState;
use super::storage_threads::StorageThreads;
use crate::affinity::join_reserved_cpu;
use crate::allocator::enable_thread_cache;
use coppicedb_disk::DiskBudget;
use coppicedb_node::{Node, NodeConfig, NodeError, Shard, ShardConfig};
use coppicedb_protocol::NodeId;
use coppicedb_rpc::Transport;
use coppicedb_storage::{Recovery, Storage};
use std::future::{pending, poll_fn};
use std::sync::atomic::Ordering;
use std::{io, path::PathBuf, sync::Arc, task::Poll, thread, time::UNIX_EPOCH};
use tokio::sync::{mpsc, oneshot};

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
    pub move_settings: MoveSettings,
    pub storage: Storage,
    pub recovery: Recovery,
    pub storage_threads: StorageThreads,
    /// Whether this thread submits the point reads itself, which needs direct I/O.
    pub has_inline_reads: bool,
    pub disk_budget: Arc<DiskBudget>,
    pub transport: Transport,
    /// The first runs on the shard's own thread.
    pub api_threads: Vec<ApiThread>,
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

/// Runs `run_task` on a new thread with a runtime of its own.
fn spawn_runtime_thread(name: String, run_task: impl AsyncFnOnce() + Send + 'static) -> io::Result<()> {
    let (result_sender, result_receiver) = std::sync::mpsc::channel();
    let run_thread = move || {
        enable_thread_cache();
        let runtime = match create_runtime() {
            Ok(runtime) => runtime,
            Err(error) => return result_sender.send(error).unwrap_or_default(),
        };
        drop(result_sender);
        // A spawned task takes its turn in the run queue, whereas the future of `block_on` is polled out of order. It
        // is unconstrained because a turn of the core loop must write to every peer.
        let task = runtime.spawn_local(tokio::task::unconstrained(async move { run_task().await }));
        runtime.block_on(task).expect("a panic ends the process");
    };
    thread::Builder::new().name(name).stack_size(STACK_BYTES).spawn(run_thread)?;
    let Ok(error) = result_receiver.recv() else { return Ok(()) };
    Err(io::Error::new(error.kind(), format!("cannot create an event loop: {error}; check LimitNOFILE")))
}

impl ShardThread {
    pub fn spawn_thread(self) -> anyhow::Result<oneshot::Receiver<StartResult>> {
        let index = self.config.index;
        let seed = getrandom::u64()?;
        let (started_sender, started_receiver) = oneshot::channel();
        spawn_runtime_thread(format!("shard-{index}"), async move || {
            let _span = (index > 0).then(|| tracing::error_span!("shard", index).entered());
            self.run_shard(seed, started_sender).await;
        })?;
        Ok(started_receiver)
    }

    async fn run_shard(mut self, seed: u64, started_sender: oneshot::Sender<StartResult>) {
        let index = usize::from(self.config.index);
        let shared = self.shared;
        let now = shared.read_clock();
        let unix_time = UNIX_EPOCH.elapsed().unwrap_or_default();
        let is_gateway_only = self.node_config.is_gateway_only;
        let address = self.node_config.peer_address.clone();
        let address_check = self.transport.create_address_check();
        let open_shard = async {
            let shard = Shard::open(self.config, self.node_config, self.storage, self.recovery, now, unix_time, seed)?;
            if is_gateway_only {
                check_gateway_directory(shard.get_node())?;
            }
            if index == 0 {
                let settings = &self.move_settings;
                let has_changed_address =
                    bind_address(shard.get_node(), &address, settings, &address_check, &self.data_directory).await?;
                shared.has_changed_address.store(has_changed_address, Ordering::Relaxed);
            }
            let node_id = shard.get_node().get_node_id();
            self.transport.set_node_id(node_id);
            for api_thread in self.api_threads.drain(1..) {
                spawn_runtime_thread(format!("api-{index}"), async move || {
                    let _background_tasks = api_thread.spawn_tasks(node_id);
                    pending().await
                })?;
            }
            Ok(shard)
        };
        let shard = match open_shard.await {
            Ok(shard) => shard,
            Err(error) => return drop(started_sender.send(Err(error))),
        };
        let node = shard.get_node();
        let started = StartedShard { node_id: node.get_node_id(), is_in_cluster: node.get_map().cluster_id != 0 };
        join_reserved_cpu(index);
        let background_tasks = self.api_threads.remove(0).spawn_tasks(node.get_node_id());
        if self.has_inline_reads {
            self.storage_threads.enable_inline_reads();
        }
        let mut core_loop = CoreLoop::new(shard, index, Arc::clone(&shared), self.transport, self.storage_threads);
        // The first turn applies the recovered log, which no request should wait for.
        if let Err(error) = core_loop.run_first_turn() {
            return drop(started_sender.send(Err(error.into())));
        }
        started_sender.send(Ok(started)).ok();
        match core_loop.run_turns().await {
            // Dropping the node would close the store, which only delays the exit.
            Err(error) => drop(self.failure_sender.send(error)),
            Ok(()) => {
                drop(background_tasks);
                core_loop.close_storage();
                self.disk_budget.remove_store();
                match delete_shard_directory(&self.data_directory, index) {
                    Ok(()) => tracing::info!("deleted a retired shard, whose replicas have all moved"),
                    Err(error) => tracing::warn!(%error, "cannot delete a retired shard; the next start tries again"),
                }
            }
        }
        // Other shards keep sending until their maps no longer name this one.
        poll_fn(|context| {
            let mut inputs = Vec::new();
            shared.get_shard(index).get_inputs().receive_batch(&mut inputs, Some(context.waker()));
            if !inputs.is_empty() {
                context.waker().wake_by_ref();
            }
            Poll::Pending
        })
        .await
    }
}
