//! The threads of a node process.
//!
//! | Thread | Work |
//! | --- | --- |
//! | `shard-N` | Owns one shard and its peer sockets, and serves a share of the API connections; half of `--threads` |
//! | `api-N` | Serves API connections for shard N; the other half |
//! | `tokio-rt-worker` | Exist while large request bodies are hashed and decoded, at a lower priority |
//! | `log` | Writes and syncs the log of one shard |
//! | `checkpoint` | Write checkpoints and prewrite log segments, at a lower priority |
//! | `prefault` | Faults in free memory while the process grows, and returns it near the limit |
//! | `huge-pages` | Restores the huge pages that `prefault` has split |
//! | `prefetch`, `prefetch-scan` | Several threads that wait for reads from the disk, while the data exceeds the page cache |
//! | main | Accepts and balances connections, reloads credentials and handles signals |

mod admin_slots;
mod advertised_address;
mod api_certificate;
mod api_thread;
mod backend;
mod backup;
mod balancer;
mod console;
mod core_loop;
mod data_directory;
pub mod feeds;
mod handshake_queue;
mod history;
mod huge_pages;
mod index_metrics;
mod inline_reads;
mod job_queue;
mod keys;
mod mailbox;
mod memory;
mod metrics;
mod passed_time;
mod previous_address;
mod replies;
mod request_counts;
mod resume_tokens;
mod routes;
mod shard_directories;
mod shard_thread;
mod shared;
mod slow_requests;
mod storage_threads;
pub mod stream_archive;
mod tls_records;
mod tls_upgrade;
mod unauthenticated;
mod waits;
mod wall_clock;

pub use keys::read_cluster_key;
pub use previous_address::read_bound_address;
pub use routes::INIT_TOKEN_REQUIRED_STATUS;

use crate::affinity::{leave_reserved_cpu, reserve_cpus};
use crate::options::{NodeAddresses, NodeOptions};
use crate::process::{lower_thread_priority, register_immediate_exit};
use anyhow::{Context, Result};
use api_certificate::{ApiCertificate, register_reload_flag};
use api_thread::{Acceptor, ApiThread};
use coppicedb_api::ServerConfig;
use coppicedb_budget::Budget;
use coppicedb_disk::DiskBudget;
use coppicedb_node::{NodeConfig, ShardConfig, combine_restart_checks};
use coppicedb_partition::ConflictRule;
use coppicedb_rpc::{ClusterKey, PeerAcceptor};
use coppicedb_storage::Opened;
use shard_directories::{count_stored_shards, get_shard_directory};
use shard_thread::{ShardThread, StartedShard};
use shared::{CoreInput, SharedState};
use std::net::SocketAddr;
use std::sync::atomic::Ordering;
use std::time::{Duration, UNIX_EPOCH};
use std::{io, sync::Arc, thread};
use storage_threads::{StorageThreads, prepare_merge_thread};
use tokio::net::{TcpListener, TcpSocket};
use tokio::runtime::{Builder, LocalRuntime};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::mpsc;
use tokio::time::timeout;

const LISTEN_BACKLOG: u32 = 4096;
/// Long enough for every request in progress to reach its deadline.
const DRAIN_TIMEOUT: Duration = coppicedb_node::REQUEST_TIMEOUT.saturating_add(Duration::from_secs(1));
const HANDOFF_TIMEOUT: Duration = Duration::from_secs(5);
/// The part of `--memory` for the program, its connections, the threads' heaps and the buffers of compactions.
const FIXED_MEMORY_BYTES: u64 = 176 << 20;
const FIXED_MEMORY_BYTES_PER_SHARD: u64 = 16 << 20;
/// The deliveries to indexes and streams take this fraction of the memory, and at least their default in each shard.
const DELIVERY_MEMORY_DIVISOR: u64 = 32;
/// The API must be able to buffer its largest request.
const MIN_API_BUFFER_BYTES: u64 = 24 << 20;

/// Runs a node until a signal or a failure. The caller then ends the process without waiting for its threads, which
/// loses nothing: whatever was acknowledged is already durable.
pub fn run_node(options: &NodeOptions) -> Result<()> {
    let should_exit_immediately = register_immediate_exit()?;
    let has_reload_request = register_reload_flag()?;
    let addresses = options.resolve_addresses()?;
    let credentials = options.shared.credentials_file.as_deref().map(keys::load_credentials).transpose()?;
    let cluster_key = options.shared.cluster_key_file.as_deref().map(read_cluster_key).transpose()?;
    let certificate_source = options.get_certificate_source(&addresses);
    let certificate =
        certificate_source.map(|source| ApiCertificate::from_source(source, cluster_key.clone())).transpose()?;
    let tls_acceptor = certificate.clone().map(ApiCertificate::create_acceptor).transpose()?;
    let key_fingerprint = cluster_key.as_ref().map_or(0, ClusterKey::derive_fingerprint);
    let is_key_possibly_used =
        cluster_key.as_ref().is_some_and(|key| key.get_init_token_digest().is_none() && !key.is_reusable());
    let cluster_key = cluster_key.map(|key| if credentials.is_some() { key } else { key.derive_unsigned_api_key() });
    if options.uses_tls_by_default() {
        tls_upgrade::check_tls_default(&options.data_dir)?;
    }
    let thread_count = options.get_thread_count();
    let active_count = options.get_active_shard_count();
    let stored_count = count_stored_shards(&options.data_dir)
        .with_context(|| format!("cannot list the shards in --data-dir {}", options.data_dir.display()))?;
    let shard_count = active_count.max(stored_count);
    let budget_bytes = options.shared.get_memory_bytes(1);
    let fixed_bytes = FIXED_MEMORY_BYTES + FIXED_MEMORY_BYTES_PER_SHARD * shard_count as u64;
    let memory_bytes = budget_bytes - fixed_bytes.min(budget_bytes / 16 * 11);
    let mut server_config = ServerConfig::new(credentials.clone());
    server_config.is_encrypted = tls_acceptor.is_some();
    server_config.max_buffered_bytes = (memory_bytes / 8).max(MIN_API_BUFFER_BYTES) as usize;

    // The ports are bound early to report a conflict, and listen only after recovery, so that until then clients and
    // peers are refused at once and try another node.
    let api_socket = bind_socket("--listen", options.listen)?;
    let peer_socket = bind_socket("--peer-listen", addresses.peer_listen)?;
    let mut feed_config = coppicedb_feed::FeedConfig::default();
    let delivery_bytes = (memory_bytes / DELIVERY_MEMORY_DIVISOR) as usize / shard_count;
    feed_config.max_delivery_bytes = feed_config.max_delivery_bytes.max(delivery_bytes);
    let budget = Budget::new(thread_count);
    let mut node_config = build_node_config(options, &addresses, memory_bytes / shard_count as u64);
    node_config.budget = Some(budget.clone());
    node_config.shared_verdicts = Some(Default::default());
    reserve_cpus(active_count, thread_count, &addresses.advertise);
    memory::retain_and_prefault_memory(memory_bytes, budget_bytes)?;
    let disk_budget = Arc::new(DiskBudget::new(shard_count).with_merge_thread_setup(prepare_merge_thread));
    // The other eighths are for HTTP buffers and requests in flight. Raft entries take the memory of the item cache.
    let storages = open_storages(options, shard_count, node_config.memory_bytes / 8 * 6, &disk_budget)?;

    let jump_guard = wall_clock::are_jumps_checked(options)
        .then(|| passed_time::JumpGuard::from_directory(&options.data_dir, options.confirmed_time));

    let directory_id = backup::read_directory_id(&options.data_dir)
        .with_context(|| format!("cannot read the metadata of --data-dir {}", options.data_dir.display()))?;
    let mut shared =
        SharedState::new(shard_count, active_count, thread_count, addresses.advertise.clone(), directory_id);
    shared.init_token_digest = cluster_key.as_ref().and_then(ClusterKey::get_init_token_digest);
    shared.is_key_possibly_used = is_key_possibly_used;
    shared.key_fingerprint = key_fingerprint;
    shared.api_certificate = certificate;
    shared.slow_request_filter = Some(slow_requests::SlowRequestFilter::new(options.shared.slow_request_threshold));
    shared.budget = budget.clone();
    let shared = Arc::new(shared);
    disk_budget.set_process_budget(budget, shared.get_start_time());
    let (peer_acceptor, transports) =
        PeerAcceptor::new(&addresses.advertise, addresses.peer_listen.ip(), cluster_key.as_ref(), shard_count);
    let address_check = transports[0].create_address_check();
    let (failure_sender, mut failures) = mpsc::unbounded_channel();
    let mut threads = Vec::new();
    let mut connection_senders = Vec::new();
    for (index, (opened, transport)) in (0..=u8::MAX).zip(storages.into_iter().zip(transports)) {
        let config = ShardConfig { index, active_count, process_id: None };
        let create_api_thread = |thread_index| {
            let (sender, connections) = mpsc::unbounded_channel();
            let shared = Arc::clone(&shared);
            let config = server_config.clone();
            let tls_acceptor = tls_acceptor.clone();
            (
                sender,
                ApiThread {
                    shared,
                    shard_index: index.into(),
                    thread_index,
                    config,
                    feed_config,
                    tls_acceptor,
                    connections,
                },
            )
        };
        let api_thread_count = shared.get_shard(index.into()).get_api_threads().len();
        let (senders, api_threads): (Vec<_>, _) = (0..api_thread_count).map(create_api_thread).unzip();
        if !config.is_retired() {
            connection_senders.push(senders);
        }
        threads.push(ShardThread {
            config,
            node_config: node_config.clone(),
            data_directory: options.data_dir.clone(),
            move_settings: previous_address::MoveSettings::from_options(options, key_fingerprint),
            storage: opened.storage,
            recovery: opened.recovery,
            storage_threads: StorageThreads::spawn_threads(
                Arc::clone(&shared),
                index.into(),
                opened.log_worker,
                opened.checkpoint_worker,
            )?,
            has_inline_reads: options.shared.direct_io,
            disk_budget: Arc::clone(&disk_budget),
            transport,
            api_threads,
            shared: Arc::clone(&shared),
            failure_sender: failure_sender.clone(),
        });
    }

    create_runtime()?.block_on(async {
        advertised_address::check_address(&address_check, &addresses.advertise, advertised_address::STARTUP_TIMEOUT)
            .await?;
        let first_shard = start_shards(threads).await?;
        let (terminate, interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
        should_exit_immediately.store(false, Ordering::SeqCst);
        tokio::spawn(peer_acceptor.accept_peers(listen_on_socket("--peer-listen", peer_socket)?)?);
        let acceptor = Acceptor::new(
            listen_on_socket("--listen", api_socket)?,
            Arc::clone(&shared),
            connection_senders,
            &server_config,
        );
        tracing::info!(
            version = env!("CARGO_PKG_VERSION"),
            node_id = first_shard.node_id.0,
            api_url = %addresses.api_url,
            peer_address = %addresses.advertise,
            thread_count,
            shard_count = active_count,
            retired_shard_count = shard_count - active_count,
            memory_bytes = budget_bytes,
            "node started"
        );
        if !options.gateway_only && !wall_clock::is_clock_trusted(options) {
            tokio::spawn(wall_clock::log_synchronization_changes());
        }
        if let Some(guard) = jump_guard {
            tokio::spawn(guard.run_updates(Arc::clone(&shared)));
        }
        if !first_shard.is_in_cluster {
            tracing::info!(
                "waiting to join a cluster; for a new one, run `coppice init --endpoint {}`",
                addresses.api_url
            );
        }
        tokio::spawn(history::record_history(Arc::clone(&shared)));
        if let Some(certificate) = shared.api_certificate.clone() {
            tokio::spawn(certificate.run_reloads(has_reload_request));
        }
        if let Some(store) = credentials {
            tokio::spawn(keys::reload_credentials(store));
        }
        tokio::select! {
            result = serve_until_signal(acceptor, &shared, options, terminate, interrupt) => result,
            error = advertised_address::monitor_address(&address_check, &addresses.advertise) => Err(error),
            Some(error) = failures.recv() => {
                Err(error).context("the node failed; started again, it recovers from its log or its peers")
            }
        }
    })
}

/// Opens the storage of each shard with `memory_bytes`. Shard 0 comes first, because it locks the data directory.
fn open_storages(
    options: &NodeOptions,
    shard_count: usize,
    memory_bytes: u64,
    budget: &Arc<DiskBudget>,
) -> Result<Vec<Opened>> {
    let runtime_directory = options.shared.get_runtime_directory();
    let settings = options.shared.get_table_settings();
    let open_storage = |shard_index| {
        let directory = get_shard_directory(&options.data_dir, shard_index);
        data_directory::open_storage(&directory, &runtime_directory, memory_bytes, settings, budget)
    };
    let directories = Vec::from_iter((0..shard_count).map(|index| get_shard_directory(&options.data_dir, index)));
    coppicedb_disk::convert_stores(&directories, memory_bytes)
        .map_err(|error| data_directory::explain_error(&options.data_dir, error))?;
    let mut storages = vec![open_storage(0)?];
    storages.extend(thread::scope(|scope| {
        let threads: Vec<_> = (1..shard_count).map(|index| scope.spawn(move || open_storage(index))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a panic ends the process")).collect::<Result<Vec<_>>>()
    })?);
    combine_restart_checks(storages.iter_mut().map(|opened| &mut opened.recovery));
    Ok(storages)
}

/// Recovers shard 0, whose id the others need, and then the others in parallel. Returns shard 0.
async fn start_shards(mut threads: Vec<ShardThread>) -> Result<StartedShard> {
    let first_shard = threads.remove(0).spawn_thread()?.await??;
    threads.iter_mut().for_each(|thread| thread.config.process_id = Some(first_shard.node_id));
    for started_receiver in threads.into_iter().map(ShardThread::spawn_thread).collect::<Result<Vec<_>>>()? {
        started_receiver.await??;
    }
    Ok(first_shard)
}

/// Accepts connections until a signal, and then shuts down. After SIGTERM, it also hands off leadership.
async fn serve_until_signal(
    acceptor: Acceptor,
    shared: &SharedState,
    options: &NodeOptions,
    mut terminate: Signal,
    mut interrupt: Signal,
) -> Result<()> {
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
        if timeout(HANDOFF_TIMEOUT, shared.call_shards(shared.get_shard_count(), CoreInput::Shutdown)).await.is_err() {
            tracing::warn!(timeout = ?HANDOFF_TIMEOUT, "stopping before leadership was handed off");
        }
        resume_tokens::issue_tokens_if_needed(shared, options).await;
    }
    Ok(())
}

/// A logged item is in memory several times: in its entry, the write buffer and the queues to both followers.
const PENDING_UPDATE_MEMORY_DIVISOR: u64 = 32;
/// For each group. The item cache gives up what the lists of tombstones take.
const TOMBSTONE_MEMORY_DIVISOR: u64 = 32;
/// A shard leads several groups, whose leaves may take about a tenth of its memory.
const MEMORY_BYTES_PER_LEAF: u64 = 64 << 10;

fn build_node_config(options: &NodeOptions, addresses: &NodeAddresses, memory_bytes: u64) -> NodeConfig {
    let mut config = NodeConfig::new(addresses.advertise.clone());
    config.api_url = addresses.api_url.clone();
    config.join_addresses = options.join.clone();
    config.machine = addresses.machine.clone();
    config.zone = options.zone.clone();
    config.is_gateway_only = options.gateway_only;
    config.history = options.history.as_ref().map(|name| coppicedb_node::DeclaredHistory {
        id: xxhash_rust::xxh3::xxh3_64(name.as_bytes()),
        accepts_mixed_disks: options.accept_mixed_disks,
    });
    config.read_unix_seconds = || UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    config.read_unix_time = || UNIX_EPOCH.elapsed().unwrap_or_default();
    if !wall_clock::is_clock_trusted(options) {
        config.read_clock_error = wall_clock::read_clock_error;
    }
    config.read_max_confirmed_seconds = passed_time::read_max_confirmed_seconds;
    config.planner.spawn_job = |job| drop(tokio::task::spawn_blocking(job));
    config.memory_bytes = memory_bytes;
    config.partition.max_pending_update_bytes = (memory_bytes / PENDING_UPDATE_MEMORY_DIVISOR) as usize;
    config.partition.max_tombstone_list_bytes = (memory_bytes / TOMBSTONE_MEMORY_DIVISOR) as usize;
    config.partition.max_leaf_count =
        config.partition.max_leaf_count.min((memory_bytes / MEMORY_BYTES_PER_LEAF) as usize);
    config.settings = options.shared.build_cluster_settings();
    config.router.is_gossip_frozen = options.shared.freeze_routes;
    if options.shared.fail_fast_conflicts {
        config.partition.conflict_rule = ConflictRule::FAIL_FAST;
    }
    config
}

fn create_runtime() -> io::Result<LocalRuntime> {
    // The threads of the blocking pool hash and decode large request bodies.
    let prepare_thread = || {
        lower_thread_priority();
        leave_reserved_cpu();
    };
    Builder::new_current_thread()
        .on_thread_start(prepare_thread)
        .max_io_events_per_tick(api_thread::MAX_POLL_EVENT_COUNT)
        .enable_all()
        .build_local(Default::default())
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::Command;
    use clap::Parser;

    #[test]
    fn test_planner_runs_on_another_thread_if_the_clock_is_trusted() {
        let arguments = ["coppice", "node", "--data-dir=data", "--trust-clock"];
        let Command::Node(options) = Command::parse_from(arguments) else { unreachable!("arguments={arguments:?}") };
        let config = build_node_config(&options, &options.resolve_addresses().unwrap(), 1 << 30);
        let (sender, receiver) = std::sync::mpsc::channel();
        let runtime = create_runtime().unwrap();
        let _guard = runtime.enter();
        (config.planner.spawn_job)(Box::new(move || sender.send(std::thread::current().id()).unwrap()));
        assert_ne!(receiver.recv().unwrap(), std::thread::current().id());
    }
}
