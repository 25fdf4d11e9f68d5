//! Starts and stops `coppice` processes. Every process ends with the value that started it.

use crate::client::{Client, send_get};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};
use serde::Deserialize;
use serde_json::Value;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Output};
use std::time::{Duration, Instant};
use std::{fs, thread};
use tempfile::TempDir;
use tokio_rustls::rustls::pki_types::CertificateDer;

/// Only a broken cluster reaches it, however slow the machine is.
pub const TIMEOUT: Duration = Duration::from_secs(120);
pub const PEER_PORT_OFFSET: u16 = 5050;
const MAX_NODE_COUNT: u16 = 9;

pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timeout while waiting until {description}");
        thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the value of an unlabelled metric of the node at `url`.
pub fn fetch_metric(url: &str, name: &str) -> f64 {
    find_metric(&send_get(url, "/metrics").unwrap().1, name)
}

/// Returns the value of an unlabelled metric in the `text` of `/metrics`.
pub fn find_metric(text: &str, name: &str) -> f64 {
    let value = text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
    value.unwrap_or_else(|| panic!("no metric has name={name}")).parse().unwrap()
}

/// A child process that is killed when dropped.
pub struct Process(Child);

impl Process {
    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.0), signal).unwrap();
    }

    pub fn signal_and_wait(&mut self, signal: Signal) -> ExitStatus {
        self.send_signal(signal);
        self.0.wait().unwrap()
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

/// A temporary directory, and free ports from `first_port` with their peer ports.
pub struct Sandbox {
    pub first_port: u16,
    directory: TempDir,
    /// Holds the restart markers, which must be on tmpfs.
    runtime_directory: TempDir,
    /// Keeps other tests from choosing the same ports.
    _reservation: TcpListener,
}

impl Sandbox {
    pub fn new() -> Self {
        // It does not listen, because a process that another test is spawning briefly holds a copy of the socket.
        let is_port_free = |port| {
            let socket = tokio::net::TcpSocket::new_v4().unwrap();
            socket.set_reuseaddr(true).and_then(|()| socket.bind((Ipv4Addr::LOCALHOST, port).into())).is_ok()
        };
        // Both ranges lie below Linux's ephemeral ports.
        let candidates = std::iter::repeat_with(|| fastrand::u16(2_200..2_700) * (MAX_NODE_COUNT + 1));
        let reserved = candidates.take(1_000).find_map(|first_port| {
            let reservation = TcpListener::bind((Ipv4Addr::LOCALHOST, first_port + MAX_NODE_COUNT)).ok()?;
            let mut ports = (first_port..first_port + MAX_NODE_COUNT).flat_map(|port| [port, port + PEER_PORT_OFFSET]);
            ports.all(is_port_free).then_some((first_port, reservation))
        });
        let (first_port, _reservation) = reserved.expect("no free ports");
        Self {
            first_port,
            directory: TempDir::new().unwrap(),
            runtime_directory: TempDir::new_in("/dev/shm").unwrap(),
            _reservation,
        }
    }

    pub fn get_path(&self, name: &str) -> PathBuf {
        self.directory.path().join(name)
    }

    /// Writes `certificate.pem` and `key.pem` for `localhost`, as a Windows editor saves them, and returns the
    /// certificate.
    pub fn write_certificate(&self) -> CertificateDer<'static> {
        let certified_key = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
        let key_text = certified_key.signing_key.serialize_pem();
        for (name, text) in [("certificate.pem", certified_key.cert.pem()), ("key.pem", key_text)] {
            fs::write(self.get_path(name), format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        }
        certified_key.cert.into()
    }

    /// Has the effect of a reboot on nodes that are stopped.
    pub fn remove_restart_markers(&self) {
        fs::remove_dir_all(self.runtime_directory.path().join("markers")).unwrap();
    }

    pub fn get_url(&self, node_index: usize) -> String {
        format!("http://127.0.0.1:{}", self.first_port + node_index as u16)
    }

    /// Returns a command for the binary under test, in an environment without the user's settings or keys.
    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_coppice"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory).env_clear();
        command
            .env("TMPDIR", self.directory.path())
            .env("COPPICE_RUNTIME_DIR", self.runtime_directory.path().join("markers"));
        command
    }

    pub fn run_command(&self, arguments: &str) -> Output {
        self.create_command(arguments).output().unwrap()
    }

    /// Runs an inspecting command through the node at `url`. Returns `Null` if it fails.
    pub fn query_json(&self, url: &str, arguments: &str) -> Value {
        let output = self.run_command(&format!("{arguments} --json --endpoint {url}"));
        serde_json::from_slice(&output.stdout).unwrap_or_default()
    }

    /// Returns the standard output of a command that must succeed.
    pub fn expect_success(&self, arguments: &str) -> String {
        let output = self.run_command(arguments);
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        assert!(output.status.success(), "`coppice {arguments}` failed:\n{stdout}\n{stderr}");
        stdout
    }

    /// Asserts that a command exits with status 1 and prints `expected_text`.
    pub fn expect_failure(&self, arguments: &str, expected_text: &str) {
        let output = self.run_command(arguments);
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.code() == Some(1) && stderr.contains(expected_text), "`coppice {arguments}`: {output:?}");
    }

    /// Starts a command whose output goes to a log that is printed if the test fails.
    pub fn spawn_command(&self, arguments: &str) -> Process {
        self.spawn_logged(self.create_command(arguments), &self.get_path("commands.log"))
    }

    /// Starts `coppice node` on the ports of `node_index`.
    pub fn spawn_node(&self, node_index: u16, arguments: &str) -> Process {
        let port = self.first_port + node_index;
        let common = format!("--data-dir node-{node_index} --listen 127.0.0.1:{port}");
        let resources = if arguments.contains("--threads") { "" } else { "--threads 1 --memory 256MB" };
        self.spawn_command(&format!("node {common} {resources} {arguments}"))
    }

    /// Returns the `--moved-from` flag that the extracted directory of `node_index` needs on this sandbox's ports. It
    /// reads the flag from the refusal of a copy, so the directory itself stays unchanged.
    pub fn find_moved_from_flag(&self, node_index: u16) -> String {
        let paths = [format!("node-{node_index}"), "probed-node".into()].map(|name| self.get_path(&name));
        assert!(Command::new("cp").arg("-a").args(&paths).status().unwrap().success());
        let port = self.first_port + MAX_NODE_COUNT - 1;
        let output = self.run_command(&format!("node --data-dir probed-node --threads 1 --listen 127.0.0.1:{port}"));
        fs::remove_dir_all(&paths[1]).unwrap();
        let stderr = String::from_utf8(output.stderr).unwrap();
        let address = stderr.split_whitespace().skip_while(|word| *word != "--moved-from").nth(1);
        format!("--moved-from {}", address.unwrap_or_else(|| panic!("stderr={stderr}")))
    }

    fn spawn_logged(&self, mut command: Command, log_path: &Path) -> Process {
        let log = fs::File::options().create(true).append(true).open(log_path).unwrap();
        Process(command.stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap())
    }
}

impl Drop for Sandbox {
    fn drop(&mut self) {
        let paths = fs::read_dir(self.directory.path()).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| thread::panicking() && path.extension().is_some_and(|suffix| suffix == "log")) {
            let log = fs::read_to_string(&path).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            eprintln!("--- {}\n{}", path.display(), lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}

/// An entry of `cluster.json`.
#[derive(Deserialize)]
pub struct ClusterNode {
    pub api_url: String,
    pub data_dir: PathBuf,
    pub pid: i32,
    command: Vec<String>,
    log_file: PathBuf,
    /// The process, if the test restarted it.
    #[serde(skip)]
    process: Option<Process>,
}

/// A running `coppice cluster`.
pub struct Cluster {
    pub nodes: Vec<ClusterNode>,
    supervisor: Option<Process>,
    arguments: String,
    pub sandbox: Sandbox,
}

impl Cluster {
    /// Starts three nodes whose leaves split under a test's load.
    pub fn start_default() -> Self {
        Self::start_in(Sandbox::new(), "--split-write-rate 50")
    }

    pub fn start_in(sandbox: Sandbox, arguments: &str) -> Self {
        let mut cluster = Self { nodes: Vec::new(), supervisor: None, arguments: arguments.into(), sandbox };
        cluster.start_supervisor(3);
        cluster
    }

    pub fn start_supervisor(&mut self, node_count: usize) {
        let manifest_path = self.sandbox.get_path("cluster.json");
        fs::remove_file(&manifest_path).ok();
        let port = self.sandbox.first_port;
        let arguments = &self.arguments;
        let common = format!("--data-dir . --nodes {node_count} --port {port} --threads 4 --memory 368MB");
        let supervisor = self.supervisor.insert(self.sandbox.spawn_command(&format!("cluster {common} {arguments}")));
        wait_until("cluster.json exists", || {
            assert_eq!(supervisor.0.try_wait().unwrap(), None, "`coppice cluster` ended");
            manifest_path.exists()
        });
        let mut manifest: Value = serde_json::from_slice(&fs::read(manifest_path).unwrap()).unwrap();
        self.nodes = serde_json::from_value(manifest["nodes"].take()).unwrap();
    }

    pub fn stop_supervisor(&mut self) -> Option<ExitStatus> {
        self.nodes.clear();
        Some(self.supervisor.take()?.signal_and_wait(Signal::TERM))
    }

    /// Sends `signal` to a node that the supervisor started.
    pub fn signal_node(&self, index: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.nodes[index].pid).unwrap(), signal).unwrap();
    }

    /// Sends `signal` to a node and waits for its end.
    pub fn stop_node(&mut self, index: usize, signal: Signal) {
        let node = &mut self.nodes[index];
        if let Some(mut process) = node.process.take() {
            process.signal_and_wait(signal);
        } else {
            let pid = Pid::from_raw(node.pid).unwrap();
            kill_process(pid, signal).unwrap();
            wait_until("the node has ended", || test_kill_process(pid).is_err());
        }
    }

    /// Runs a stopped node's `command`, and waits until it has joined.
    pub fn restart_node(&mut self, index: usize) {
        self.spawn_node(index);
        wait_until("the node is ready", || matches!(send_get(&self.nodes[index].api_url, "/health"), Some((200, _))));
    }

    /// Replaces the value of `flag` in the command that starts a node.
    pub fn set_node_option(&mut self, index: usize, flag: &str, value: impl ToString) {
        let command = &mut self.nodes[index].command;
        let flag_index = command.iter().position(|argument| argument == flag).unwrap();
        command[flag_index + 1] = value.to_string();
    }

    pub fn spawn_node(&mut self, index: usize) {
        self.spawn_node_with_arguments(index, &[]);
    }

    /// Appends `arguments` to the node's command, for this start only.
    pub fn spawn_node_with_arguments(&mut self, index: usize, arguments: &[&str]) {
        let node = &mut self.nodes[index];
        let mut command = Command::new(&node.command[0]);
        command.args(&node.command[1..]).args(arguments).env_clear();
        node.pid = node.process.insert(self.sandbox.spawn_logged(command, &node.log_file)).0.id() as i32;
    }

    /// Returns a client that fails over between all nodes.
    pub fn create_client(&self) -> Client {
        Client::new(self.nodes.iter().map(|node| node.api_url.clone()).collect())
    }

    pub fn query_json(&self, index: usize, arguments: &str) -> Value {
        self.sandbox.query_json(&self.nodes[index].api_url, arguments)
    }

    pub fn fetch_metric(&self, index: usize, name: &str) -> f64 {
        fetch_metric(&self.nodes[index].api_url, name)
    }

    pub fn sum_metric(&self, name: &str) -> f64 {
        (0..self.nodes.len()).map(|index| self.fetch_metric(index, name)).sum()
    }

    /// Waits until every node is up, every group has all its replicas and no transaction is in doubt.
    pub fn wait_until_healthy(&self) {
        wait_until("the cluster is healthy", || {
            let status = self.query_json(0, "status");
            let up_count = status["nodes"].as_array().into_iter().flatten().filter(|node| node["up"] == true).count();
            up_count == self.nodes.len()
                && status["under_replicated_group_count"] == 0
                && status["in_doubt_transaction_count"] == 0
        });
    }

    pub fn assert_replicas_equal(&self) {
        self.wait_until_healthy();
        wait_until("every replica gave a checksum", || {
            let check = self.query_json(0, "admin check-replicas");
            assert!(check["mismatched_groups"].as_array().is_none_or(Vec::is_empty), "{check}");
            check["is_consistent"] == true
        });
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_supervisor();
    }
}

/// Asserts that only their owner can access the entries below `directory`, at any depth.
pub fn assert_private_entries(directory: &Path) {
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let metadata = entry.metadata().unwrap();
        assert_eq!(metadata.mode() & 0o077, 0, "path={}", entry.path().display());
        if metadata.is_dir() {
            assert_private_entries(&entry.path());
        }
    }
}
