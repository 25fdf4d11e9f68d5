//! The threads of a node process.
//!
//! | Thread | Work |
//! | --- | --- |
//! | `core` | Owns the node and the peer sockets, and serves a share of the API connections |
//! | `api-N` | Serves API connections; there are `--threads` minus one |
//! | `tokio-rt-worker` | Exist while large request bodies are hashed and decoded, at a lower priority |
//! | `log` | Writes and syncs the log |
//! | `checkpoint` | Two threads that write checkpoints and prewrite log segments, at a lower priority |
//! | `prefault` | Faults in free memory while the process grows, and returns it near the limit |
//! | `prefetch`, `prefetch-scan` | Several threads that wait for reads from the disk, while the data exceeds the page cache |
//! | main | Accepts and balances API connections, reloads credentials and handles signals |

mod api_thread;
mod backend;
mod balancer;
mod console;
mod core_loop;
mod data_directory;
mod job_queue;
mod keys;
mod mailbox;
mod memory;
mod metrics;
mod polling;
mod routes;
mod shared;

use crate::affinity::{confine_api_thread, join_reserved_cpu, leave_reserved_cpu, reserve_core_cpu};
use crate::allocator::enable_thread_cache;
use crate::options::{NodeAddresses, NodeOptions};
use crate::process::lower_thread_priority;
use anyhow::{Context, Result};
use api_thread::{Acceptor, ApiThread};
use coppicedb_api::ServerConfig;
use coppicedb_node::{Node, NodeConfig};
use coppicedb_partition::ConflictRule;
use coppicedb_protocol::MonotonicTime;
use coppicedb_rocksdb::TableIo;
use coppicedb_rpc::{ClusterKey, Transport};
use coppicedb_storage::Opened;
use core_loop::{CoreLoop, StorageThreads};
use polling::PollingState;
use shared::{CoreInput, SharedState};
use std::net::SocketAddr;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};
use std::{io, sync::Arc, thread};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, LocalRuntime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;
use tokio_rustls::TlsAcceptor;

const LISTEN_BACKLOG: u32 = 4096;
/// Long enough for every request in progress to reach its deadline.
const DRAIN_TIMEOUT: Duration = coppicedb_node::REQUEST_TIMEOUT.saturating_add(Duration::from_secs(1));
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(5);
/// The part of `--memory` for the program, the threads' heaps and the buffers of compactions.
const FIXED_MEMORY_BYTES: u64 = 192 << 20;
/// The API must be able to buffer its largest request.
const MIN_API_BUFFER_BYTES: u64 = 24 << 20;

/// Runs a node until a signal or a failure. The caller then ends the process without waiting for its threads, which
/// loses nothing: whatever was acknowledged is already durable.
pub fn run_node(options: &NodeOptions) -> Result<()> {
    let addresses = options.resolve_addresses()?;
    let credentials = options.shared.credentials_file.as_deref().map(keys::load_credentials).transpose()?;
    let cluster_key = keys::load_cluster_key(&options.shared)?;
    let tls_files = options.tls_cert_file.as_deref().zip(options.tls_key_file.as_deref());
    let tls_acceptor = tls_files.map(|(certificate, key)| keys::load_tls_acceptor(certificate, key)).transpose()?;
    let budget_bytes = options.shared.get_memory_bytes(1);
    let memory_bytes = budget_bytes - FIXED_MEMORY_BYTES.min(budget_bytes / 8 * 3);
    let mut server_config = ServerConfig::new(credentials.clone());
    server_config.max_buffered_bytes = (memory_bytes / 8).max(MIN_API_BUFFER_BYTES) as usize;

    // The ports are bound early to report a conflict, and listen only after recovery, so that until then clients and
    // peers are refused at once and try another node.
    let api_socket = bind_socket("--listen", options.listen)?;
    let peer_socket = bind_socket("--peer-listen", addresses.peer_listen)?;
    let runtime_directory = options.shared.runtime_dir.clone();
    let runtime_directory = runtime_directory.unwrap_or_else(coppicedb_rocksdb::get_default_runtime_directory);
    let config = build_node_config(options, &addresses, memory_bytes);
    let has_reserved_cpu = reserve_core_cpu(config.thread_count, &config.peer_address);
    let polling = PollingState::new(has_reserved_cpu && !options.shared.no_polling);
    memory::retain_and_prefault_memory(memory_bytes, budget_bytes)?;
    let table_io = if options.shared.direct_io { TableIo::Direct } else { TableIo::Buffered };
    // The other eighths are for HTTP buffers and requests in flight. Raft entries take the memory of the item cache.
    let opened = data_directory::open_storage(&options.data_dir, &runtime_directory, memory_bytes / 8 * 6, table_io)?;

    let parts = CoreParts { config, opened, peer_socket, cluster_key, server_config, tls_acceptor, polling };
    let (started_sender, started_receiver) = oneshot::channel();
    let (exit_sender, exit_receiver) = oneshot::channel();
    spawn_runtime_thread("core".into(), async move || {
        let mut core_loop = match parts.start_core() {
            Ok((core_loop, started_core)) => {
                started_sender.send(Ok(started_core)).ok();
                core_loop
            }
            Err(error) => return drop(started_sender.send(Err(error))),
        };
        join_reserved_cpu();
        exit_sender.send(core_loop.run_turns().await).ok();
        // Dropping the node would close the store, which only delays the exit.
        std::future::pending().await
    })?;

    create_runtime()?.block_on(async {
        let (shared, senders) = started_receiver.await??;
        let acceptor = Acceptor::new(listen_on_socket("--listen", api_socket)?, Arc::clone(&shared), senders);
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            node_id = shared.node_id.0,
            api_url = %addresses.api_url,
            peer_address = %addresses.advertise,
            thread_count = shared.api_threads.len(),
            memory_bytes = budget_bytes,
            "node started"
        );
        if shared.get_map().cluster_id == 0 {
            tracing::info!("waiting to join a cluster; for a new one, run `coppice init --endpoint {}`", addresses.api_url);
        }
        if let Some(store) = credentials {
            tokio::spawn(keys::reload_credentials(store));
        }
        tokio::select! {
            result = serve_until_signal(acceptor, &shared) => result,
            result = exit_receiver => result?.context("the node failed; started again, it recovers from its log or its peers"),
        }
    })
}

/// Accepts connections until a signal, and then shuts down. After SIGTERM, returns at the handoff timeout.
async fn serve_until_signal(acceptor: Acceptor, shared: &SharedState) -> Result<()> {
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let should_hand_off = tokio::select! {
        () = acceptor.accept_connections() => false,
        _ = terminate.recv() => true,
        _ = interrupt.recv() => false,
    };
    tracing::info!("stopping: finishing the requests in progress");
    if timeout(DRAIN_TIMEOUT, acceptor.drain_connections()).await.is_err() {
        tracing::warn!(timeout = ?DRAIN_TIMEOUT, "closing API connections that did not finish");
    }
    if should_hand_off {
        tracing::info!("stopping: handing off leadership");
        shared.core_inputs.send_item(CoreInput::Shutdown);
        tokio::time::sleep(HANDOFF_TIMEOUT).await;
        tracing::warn!(timeout = ?HANDOFF_TIMEOUT, "stopping before leadership was handed off");
    }
    Ok(())
}

fn build_node_config(options: &NodeOptions, addresses: &NodeAddresses, memory_bytes: u64) -> NodeConfig {
    let mut config = NodeConfig::new(addresses.advertise.clone());
    config.api_url = addresses.api_url.clone();
    config.join_addresses = options.join.clone();
    config.machine = addresses.machine.clone();
    config.zone = options.zone.clone();
    config.is_gateway_only = options.gateway_only;
    config.read_unix_seconds = || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    config.thread_count = options.shared.get_thread_count(1);
    config.memory_bytes = memory_bytes;
    config.settings = options.shared.build_cluster_settings();
    config.replica.rejoin_timeout = options.shared.rejoin_timeout.map(Duration::from_secs);
    config.router.is_gossip_frozen = options.shared.freeze_routes;
    if options.shared.fail_fast_conflicts {
        config.partition.conflict_rule = ConflictRule::FAIL_FAST;
    }
    config
}

/// The cluster would drop the replicas of a node that became gateway-only, even if no other node can take them.
fn check_gateway_directory(node: &Node) -> Result<()> {
    let node_id = node.get_node_id();
    anyhow::ensure!(
        node.get_map().nodes.get(&node_id).is_none_or(|record| record.is_gateway_only),
        "--data-dir belongs to node_id={node_id}, which stores data; give --gateway-only an empty directory"
    );
    Ok(())
}

/// The shared state, and the queue of new connections of each API thread.
type StartedCore = (Arc<SharedState>, Vec<mpsc::UnboundedSender<api_thread::ClientConnection>>);

/// What the core thread is started with.
struct CoreParts {
    config: NodeConfig,
    opened: Opened,
    peer_socket: TcpSocket,
    cluster_key: Option<ClusterKey>,
    server_config: ServerConfig,
    tls_acceptor: Option<TlsAcceptor>,
    polling: PollingState,
}

impl CoreParts {
    /// Recovers the node on the calling thread, and spawns the storage and API threads.
    fn start_core(self) -> Result<(CoreLoop, StartedCore)> {
        let Opened { storage, log_worker, checkpoint_worker, recovery } = self.opened;
        let (peer_address, thread_count) = (self.config.peer_address.clone(), self.config.thread_count as usize);
        let started_at = Instant::now();
        let unix_time = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let is_gateway_only = self.config.is_gateway_only;
        let node = Node::open(self.config, storage, recovery, MonotonicTime::default(), unix_time, getrandom::u64()?)?;
        if is_gateway_only {
            check_gateway_directory(&node)?;
        }
        let shared = Arc::new(SharedState::new(
            node.get_node_id(),
            node.get_map().clone(),
            thread_count,
            started_at,
            self.polling,
        ));
        let storage_threads = StorageThreads::spawn_threads(&shared, log_worker, checkpoint_worker)?;
        let peer_listener = listen_on_socket("--peer-listen", self.peer_socket)?;
        let transport = Transport::new(peer_listener, peer_address, self.cluster_key.as_ref())?;

        let mut senders = Vec::new();
        for thread_index in 0..thread_count {
            let (sender, connections) = mpsc::unbounded_channel();
            senders.push(sender);
            let (config, tls_acceptor) = (self.server_config.clone(), self.tls_acceptor.clone());
            let api_thread = ApiThread { shared: Arc::clone(&shared), thread_index, config, tls_acceptor, connections };
            if thread_index == 0 {
                api_thread.spawn_tasks();
            } else {
                spawn_runtime_thread(format!("api-{thread_index}"), async move || {
                    confine_api_thread(thread_index - 1, thread_count - 1);
                    api_thread.spawn_tasks();
                    std::future::pending().await
                })?;
            }
        }
        Ok((CoreLoop::new(node, transport, storage_threads, Arc::clone(&shared)), (shared, senders)))
    }
}

fn create_runtime() -> io::Result<LocalRuntime> {
    // The threads of the blocking pool hash and decode large request bodies.
    let prepare_thread = || {
        lower_thread_priority();
        leave_reserved_cpu();
    };
    Builder::new_current_thread().on_thread_start(prepare_thread).enable_all().build_local(Default::default())
}

/// Runs `run_task` on a new thread with a runtime of its own.
fn spawn_runtime_thread(name: String, run_task: impl AsyncFnOnce() + Send + 'static) -> io::Result<()> {
    let run_thread = move || {
        enable_thread_cache();
        let runtime = create_runtime().expect("cannot create an event loop");
        // A spawned task takes its turn in the run queue, whereas the future of `block_on` is polled out of order. It
        // is unconstrained because a turn of the core loop must write to every peer.
        let task = runtime.spawn_local(tokio::task::unconstrained(async move { run_task().await }));
        runtime.block_on(task).expect("a panic ends the process");
    };
    thread::Builder::new().name(name).stack_size(8 << 20).spawn(run_thread).map(drop)
}

fn describe_bind_error(flag: &str, address: SocketAddr) -> String {
    format!("cannot listen on {address}; stop the program that uses this port, or choose another address with {flag}")
}

fn bind_socket(flag: &str, address: SocketAddr) -> Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address).with_context(|| describe_bind_error(flag, address))?;
    Ok(socket)
}

fn listen_on_socket(flag: &str, socket: TcpSocket) -> Result<TcpListener> {
    let address = socket.local_addr()?;
    socket.listen(LISTEN_BACKLOG).with_context(|| describe_bind_error(flag, address))
}
