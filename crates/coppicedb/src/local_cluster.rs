//! A cluster of child processes on loopback, for `coppice cluster` and `coppice demo`.
//!
//! Invariant: a directory's cluster is bootstrapped at most once. After `founded.json` exists, emptied nodes wait to be
//! rebuilt from their peers and never serve a new, empty database.

use crate::admin_client::AdminClient;
use crate::affinity::{choose_node_cpus, confine_thread};
use crate::atomic_file::write_file_atomically;
use crate::commands::init::{bootstrap_with_token, bootstrap_without_token};
use crate::commands::keygen::write_cluster_key;
use crate::init_token::derive_init_token_path;
use crate::options::{SharedOptions, derive_peer_port, format_absolute_path};
use crate::runtime::read_bound_address;
use anyhow::{Context, Result, bail, ensure};
use coppicedb_controller::{AdminRequest, ClusterStatus};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use rustix::thread::CpuSet;
use serde::{Deserialize, Serialize};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, thread};

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);
const WAIT_REPORT_INTERVAL: Duration = Duration::from_secs(15);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Every node is told of this many nodes, so that it can join while some of them are down or emptied.
const JOIN_ADDRESS_COUNT: usize = 5;
const MANIFEST_FILE_NAME: &str = "cluster.json";
const BOOTSTRAP_FILE_NAME: &str = "founded.json";
const CLUSTER_KEY_FILE_NAME: &str = "cluster.key";

/// What must stay the same when a directory is reopened.
#[derive(Deserialize, Serialize)]
struct BootstrappedCluster {
    first_peer_port: u16,
}

/// Marks an error that waiting does not resolve.
#[derive(Debug, thiserror::Error)]
#[error("cannot found a cluster with --cluster-key-file")]
struct TokenInitFailure;

/// One node. It serializes as its entry in `cluster.json`.
#[derive(Serialize)]
pub struct LocalNode {
    pub pid: u32,
    pub api_url: String,
    data_dir: String,
    command: Vec<String>,
    pub log_file: String,
    #[serde(skip)]
    pub client: AdminClient,
    #[serde(skip)]
    cpus: Option<CpuSet>,
    /// `None` once the process has ended.
    #[serde(skip)]
    child: Option<Child>,
}

impl LocalNode {
    /// Starts the process. It receives SIGINT when the calling thread ends, so no node outlives a killed parent.
    pub fn start_process(&mut self) -> Result<()> {
        let log = fs::File::options().create(true).append(true).open(&self.log_file)?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // `command` holds every option, and a variable such as COPPICE_ADVERTISE cannot apply to all nodes.
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"COPPICE_")) {
            command.env_remove(name);
        }
        let cpus = self.cpus;
        let prepare_process = move || {
            confine_thread(cpus.as_ref());
            Ok(set_parent_process_death_signal(Some(Signal::INT))?)
        };
        // SAFETY: the closure only makes system calls, and neither allocates nor takes a lock.
        unsafe { command.pre_exec(prepare_process) };
        let child = command.spawn().with_context(|| format!("cannot start {}", self.command[0]))?;
        self.pid = child.id();
        self.child = Some(child);
        Ok(())
    }

    pub fn kill_process(&mut self) {
        if let Some(mut child) = self.child.take() {
            child.kill().and_then(|()| child.wait()).ok();
        }
    }

    /// Returns the exit status once, after the process has ended.
    pub fn take_exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// Fails with the end of the node's log if its process has ended.
    pub fn check_process(&mut self) -> Result<()> {
        let Some(status) = self.take_exit_status() else { return Ok(()) };
        let log = fs::read_to_string(&self.log_file).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last_lines = lines[lines.len().saturating_sub(5)..].join("\n  ");
        bail!("the node at {} ended ({status}). The end of {}:\n  {last_lines}", self.api_url, self.log_file)
    }
}

/// Running nodes. Dropping it stops them.
pub struct LocalCluster {
    pub nodes: Vec<LocalNode>,
    directory: PathBuf,
    first_peer_port: u16,
    init_token_path: PathBuf,
    /// Keeps a second supervisor out of the directory.
    _lock: fs::File,
}

impl LocalCluster {
    /// Starts `node_count` nodes, or as many as `directory` has if that is more. Node `i` serves `first_port + i`.
    pub fn start_nodes(
        directory: &Path,
        node_count: usize,
        first_port: u16,
        options: &SharedOptions,
        extra_arguments: &[String],
    ) -> Result<Self> {
        let directory = PathBuf::from(format_absolute_path(directory)?);
        let lock = fs::create_dir_all(&directory)
            .and_then(|()| fs::File::create(directory.join("cluster.lock")))
            .with_context(|| format!("cannot write to --data-dir {}", directory.display()))?;
        lock.try_lock().with_context(|| {
            format!("another `coppice cluster` uses {}; stop it, or choose another --data-dir", directory.display())
        })?;
        let bootstrap_path = directory.join(BOOTSTRAP_FILE_NAME);
        let first_peer_port = if bootstrap_path.exists() {
            let cluster: Result<BootstrappedCluster> = (|| Ok(serde_json::from_slice(&fs::read(&bootstrap_path)?)?))();
            cluster.with_context(|| format!("cannot read {}", bootstrap_path.display()))?.first_peer_port
        } else {
            derive_peer_port(first_port)
        };
        let node_count = node_count.max(count_existing_nodes(&directory)?);
        ensure!(
            usize::from(first_port.max(first_peer_port)) + node_count <= 1 << 16,
            "--port {first_port} leaves no room for {node_count} API ports, and for peer ports from {first_peer_port}"
        );
        let init_token_path = options.cluster_key_file.as_deref().map(derive_init_token_path).unwrap_or_default();
        let mut cluster = Self { nodes: Vec::new(), directory, first_peer_port, init_token_path, _lock: lock };
        cluster.remove_manifest();

        let program = format_absolute_path(&std::env::current_exe()?)?;
        let format_address = |first_port: u16, index: usize| format!("127.0.0.1:{}", usize::from(first_port) + index);
        let join_addresses =
            (0..node_count.min(JOIN_ADDRESS_COUNT)).map(|index| format_address(first_peer_port, index));
        let join_addresses = join_addresses.collect::<Vec<_>>().join(",");
        let options = add_cluster_key(options, &cluster.directory)?;
        let shared_arguments = [&options.build_arguments(node_count)?, extra_arguments].concat();
        for index in 0..node_count {
            let data_dir = format_absolute_path(&cluster.directory.join(format!("node-{index}")))?;
            let listen = format_address(first_port, index);
            let peer_listen = format_address(first_peer_port, index);
            let arguments = ["node", "--data-dir", &data_dir, "--listen", &listen, "--peer-listen", &peer_listen];
            let command = [program.as_str()].into_iter().chain(arguments).chain(["--join", &join_addresses]);
            // A first start that failed, as after a port conflict, can be repeated with another --port.
            let moved_from = read_bound_address(Path::new(&data_dir))
                .filter(|address| *address != peer_listen && !bootstrap_path.exists());
            let command =
                command.chain(moved_from.iter().flat_map(|address| ["--moved-from", address, "--confirm-move"]));
            let api_url = format!("http://{listen}");
            let mut node = LocalNode {
                pid: 0,
                client: AdminClient::new(&api_url, options.credentials_file.as_deref(), None)?,
                api_url,
                command: command.map(String::from).chain(shared_arguments.iter().cloned()).collect(),
                log_file: format!("{data_dir}.log"),
                data_dir,
                cpus: choose_node_cpus(index, node_count, options.get_thread_count(node_count)),
                child: None,
            };
            node.start_process()?;
            cluster.nodes.push(node);
        }
        Ok(cluster)
    }

    /// Bootstraps the cluster if it is new, and waits until it serves requests with its full replication. Returns
    /// `false` if `should_stop` was set first.
    pub fn wait_until_ready(&mut self, should_stop: &AtomicBool) -> Result<bool> {
        let mut report_at = Instant::now() + WAIT_REPORT_INTERVAL;
        loop {
            let result = self.advance_startup();
            thread::sleep(POLL_INTERVAL);
            if should_stop.load(Ordering::Relaxed) {
                return Ok(false);
            }
            self.nodes.iter_mut().try_for_each(LocalNode::check_process)?;
            let Err(error) = result else { return Ok(true) };
            if error.is::<TokenInitFailure>() {
                return Err(error);
            }
            if Instant::now() >= report_at {
                eprintln!("Still waiting for the cluster: {error:#}");
                report_at += WAIT_REPORT_INTERVAL;
            }
        }
    }

    /// Succeeds if the cluster is ready, and otherwise says what it lacks.
    fn advance_startup(&self) -> Result<()> {
        let healths = self.nodes.iter().map(|node| node.client.fetch_health()).collect::<Result<Vec<_>>>()?;
        let client = &self.nodes[0].client;
        if !self.directory.join(BOOTSTRAP_FILE_NAME).exists() {
            // A port conflict must not make this supervisor found a cluster from another directory's nodes.
            let has_started = |node: &LocalNode| Path::new(&node.data_dir).is_dir();
            ensure!(self.nodes.iter().all(has_started), "a node has not created its directory");
            // `BOOTSTRAP_FILE_NAME` keeps this directory from founding a second cluster.
            if !healths.iter().any(|health| health.is_in_cluster) && bootstrap_without_token(client, true)?.is_none() {
                bootstrap_with_token(client, &self.init_token_path).context(TokenInitFailure)?;
            }
            self.write_json_file(BOOTSTRAP_FILE_NAME, &BootstrappedCluster { first_peer_port: self.first_peer_port })?;
        }
        for (node, health) in self.nodes.iter().zip(&healths) {
            ensure!(health.is_ready, "{} has not joined; see {}", node.api_url, node.log_file);
        }
        let status: ClusterStatus = client.fetch_response(&AdminRequest::Status)?;
        let is_up = |node_id| status.nodes.iter().any(|node| node.id == node_id && node.up);
        ensure!(healths.iter().all(|health| is_up(health.node_id)), "a node is not up; see `coppice status`");
        ensure!(
            status.under_replicated_group_count == 0 && healths[0].is_fully_replicated,
            "some groups lack replicas; see `coppice status`"
        );
        Ok(())
    }

    /// Writes `cluster.json` and returns its path.
    pub fn write_manifest(&self) -> Result<PathBuf> {
        self.write_json_file(MANIFEST_FILE_NAME, &serde_json::json!({ "nodes": self.nodes }))
    }

    /// A script that waits for the file must not find the process ids of an earlier run.
    fn remove_manifest(&self) {
        fs::remove_file(self.directory.join(MANIFEST_FILE_NAME)).ok();
    }

    fn write_json_file(&self, name: &str, value: &impl Serialize) -> Result<PathBuf> {
        let path = self.directory.join(name);
        write_file_atomically(&path, &(serde_json::to_string_pretty(value)? + "\n"), 0o666)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.remove_manifest();
        // SIGINT skips the leadership handoff, for which no peer would remain.
        for child in self.nodes.iter().filter_map(|node| node.child.as_ref()) {
            kill_process(Pid::from_child(child), Signal::INT).ok();
        }
        let deadline = Instant::now() + STOP_TIMEOUT;
        for node in &mut self.nodes {
            while node.child.is_some() && node.take_exit_status().is_none() && Instant::now() < deadline {
                thread::sleep(POLL_INTERVAL);
            }
            node.kill_process();
        }
    }
}

/// Returns `options` with the key of `directory`, which is created if absent, if they have credentials and no cluster
/// key.
fn add_cluster_key(options: &SharedOptions, directory: &Path) -> Result<SharedOptions> {
    let mut options = options.clone();
    if options.credentials_file.is_some() && options.cluster_key_file.is_none() {
        let path = directory.join(CLUSTER_KEY_FILE_NAME);
        if !path.exists() {
            write_cluster_key(&path)?;
        }
        options.cluster_key_file = Some(path);
    }
    Ok(options)
}

/// Returns one more than the highest index of a node directory in `directory`.
fn count_existing_nodes(directory: &Path) -> Result<usize> {
    let mut node_count = 0;
    for entry in fs::read_dir(directory)? {
        let name = entry?.file_name();
        let index = name.to_str().and_then(|name| name.strip_prefix("node-")?.parse::<u16>().ok());
        node_count = node_count.max(index.map_or(0, |index| usize::from(index) + 1));
    }
    Ok(node_count)
}
