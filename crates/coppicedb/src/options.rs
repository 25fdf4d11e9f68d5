//! Command-line options of a node, and the rules that derive their defaults.

use crate::certificates::parse_tls_name;
use crate::process::{count_cores, get_memory_limit_bytes};
use anyhow::{Result, ensure};
use clap::builder::{BoolishValueParser, NonEmptyStringValueParser};
use clap::{Args, ValueEnum, value_parser};
use coppicedb_disk::{Compression, TableIo, TableSettings};
use coppicedb_protocol::{ClusterSettings, PeerAddress};
use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;

/// The distance from an API port to its peer port. It is not a multiple of 100, so clusters that are started at round
/// port numbers do not collide.
const PEER_PORT_OFFSET: u16 = 5050;
/// Under load, the program, its allocators and a thousand connections take about half of it.
const MIN_MEMORY_BYTES: u64 = 256 << 20;
/// A shard's own work takes about as much CPU as the HTTP for it. See `journal/decisions/461-shards.md`.
const THREADS_PER_SHARD: usize = 2;
/// Each of several shards gets at least this much of the budget, with and without `--threads`.
const MIN_SHARD_MEMORY_BYTES: u64 = 128 << 20;
const MIN_DEFAULT_SHARD_MEMORY_BYTES: u64 = 512 << 20;
/// The default budget is at most the larger of these, the second for each thread.
const MAX_DEFAULT_MEMORY_BYTES: u64 = 4 << 30;
const MAX_DEFAULT_THREAD_MEMORY_BYTES: u64 = 2 << 30;
/// A gateway-only node shares its machine with an application.
const MAX_DEFAULT_GATEWAY_THREAD_COUNT: u32 = 4;
const MAX_THREAD_COUNT: u32 = 256;
/// Every certificate that a node issues for itself has these names. A proxy verifies all nodes by the first.
const COMMON_TLS_NAMES: [&str; 4] = ["node.coppice.internal", "localhost", "127.0.0.1", "::1"];

/// Parses a size such as `64MB`, in which every unit is a power of 1,024.
pub fn parse_size(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size::Config::new().with_binary().parse_size(text).ok().filter(|&size| size > 0);
    size_bytes.ok_or_else(|| "expected a positive size such as 512KB, 64MB or 2GB".into())
}

/// Refuses a size that can only be a number whose unit was forgotten, since every item would get leaves of its own.
pub fn parse_split_size(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    if size_bytes >= 1 << 10 { Ok(size_bytes) } else { Err("expected at least 1KB, such as 64MB".into()) }
}

fn parse_memory_size(text: &str) -> Result<u64, String> {
    let size_bytes = parse_size(text)?;
    if size_bytes >= MIN_MEMORY_BYTES { Ok(size_bytes) } else { Err("a node needs at least 256MB".into()) }
}

fn parse_socket_address(text: &str) -> Result<SocketAddr, String> {
    let addresses = text.to_socket_addrs().map_err(|error| format!("expected IP:PORT or HOST:PORT: {error}"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).ok_or_else(|| "the host has no address".into())
}

pub fn parse_peer_address(text: &str) -> Result<PeerAddress, String> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.trim().into())
        }
        _ => Err("expected HOST:PORT, with the port on which that node accepts peers".into()),
    }
}

/// Returns the default peer port of a node that serves the API on `api_port`.
pub fn derive_peer_port(api_port: u16) -> u16 {
    api_port.checked_add(PEER_PORT_OFFSET).unwrap_or_else(|| api_port - PEER_PORT_OFFSET)
}

pub fn is_loopback(address: SocketAddr) -> bool {
    address.ip().to_canonical().is_loopback()
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(Args, Clone, Debug)]
pub struct LogOptions {
    /// Least severe log level: error, warn, info, debug or trace
    #[arg(long, env = "COPPICE_LOG_LEVEL", value_name = "LEVEL", default_value = "info")]
    pub log_level: tracing::Level,
    /// Format of log lines
    #[arg(long, env = "COPPICE_LOG_FORMAT", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
}

/// The options that `node` and `cluster` both take.
#[derive(Args, Clone, Debug, Default)]
pub struct SharedOptions {
    /// Request threads of a node; every two run one shard of its replicas [default: its share of the cores]
    #[arg(long, env = "COPPICE_THREADS", value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(MAX_THREAD_COUNT)))]
    pub threads: Option<u32>,
    /// Memory budget of a node [default: a quarter of the machine, or half of it among a cluster's nodes; up to 2GB
    /// for each thread, or 4GB]
    #[arg(long, env = "COPPICE_MEMORY", value_name = "SIZE", value_parser = parse_memory_size)]
    pub memory: Option<u64>,
    /// Size at which a leaf splits; read when the cluster is bootstrapped [default: 64MB]
    #[arg(long, env = "COPPICE_SPLIT_SIZE", value_name = "SIZE", value_parser = parse_split_size)]
    pub split_size: Option<u64>,
    /// Writes per second at which a leaf splits; read when the cluster is bootstrapped [default: 500]
    #[arg(long, env = "COPPICE_SPLIT_WRITE_RATE", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub split_write_rate: Option<u32>,
    /// Reads per second at which a leaf splits; read when the cluster is bootstrapped [default: 1500]
    #[arg(long, env = "COPPICE_SPLIT_READ_RATE", value_name = "N", value_parser = value_parser!(u32).range(1..))]
    pub split_read_rate: Option<u32>,
    /// Bytes per second that the migrations from one group copy; read when the cluster is bootstrapped [default: 32MB]
    #[arg(long, env = "COPPICE_MIGRATION_RATE", value_name = "SIZE", value_parser = parse_size)]
    pub migration_rate: Option<u64>,
    /// When stored data is compressed; a change applies to data as it is rewritten [default: auto]
    #[arg(long, env = "COPPICE_COMPRESSION", value_name = "WHEN", ignore_case = true)]
    pub compression: Option<CompressionMode>,
    /// Directory on tmpfs for the restart marker [default: a private directory in /dev/shm]
    #[arg(long, env = "COPPICE_RUNTIME_DIR", value_name = "DIR")]
    pub runtime_dir: Option<PathBuf>,
    /// Access keys in AWS credentials file format; changes apply without a restart
    #[arg(long, env = "COPPICE_CREDENTIALS_FILE", value_name = "FILE")]
    pub credentials_file: Option<PathBuf>,
    /// Secret that authenticates and encrypts the traffic between nodes; a node with --credentials-file requires it,
    /// and `cluster` then writes its own
    #[arg(long, env = "COPPICE_CLUSTER_KEY_FILE", value_name = "FILE")]
    pub cluster_key_file: Option<PathBuf>,
    /// Log each request that takes longer, with its request id and the time of each stage [default: 100ms]
    #[arg(long, env = "COPPICE_SLOW_REQUEST_THRESHOLD", value_name = "DURATION", value_parser = humantime::parse_duration)]
    pub slow_request_threshold: Option<std::time::Duration>,
    /// Let time to live count this machine's wall clock although the kernel does not show it as synchronized. Use it only if
    /// the clock is kept right in another way, because a clock that is ahead deletes live items
    #[arg(long, env = "COPPICE_TRUST_CLOCK", value_parser = BoolishValueParser::new())]
    pub trust_clock: bool,
    /// Bypass the page cache, so that --memory is all the memory that a node uses. It saves CPU, but free memory no
    /// longer serves reads, so use it when the data far exceeds the machine's memory, and give most of that to
    /// --memory; see journal/decisions/270-direct-io.md
    #[arg(long, env = "COPPICE_DIRECT_IO", help_heading = "Switches", value_parser = BoolishValueParser::new())]
    pub direct_io: bool,
    /// Refuse and retry a transaction that meets another, as DynamoDB's paper does. It holds no item while it waits,
    /// but makes a hot item far slower, so use it only for comparison; see journal/decisions/004-hot-items.md
    #[arg(long, env = "COPPICE_FAIL_FAST_CONFLICTS", help_heading = "Switches", value_parser = BoolishValueParser::new())]
    pub fail_fast_conflicts: bool,
    /// Learn routes only from redirects. It lets a stale route cache be measured, but such a cache needs the groups
    /// that a key has left to be available, so use it only for that; see journal/decisions/030-routing-and-deadlines.md
    #[arg(long, env = "COPPICE_FREEZE_ROUTES", help_heading = "Switches", value_parser = BoolishValueParser::new())]
    pub freeze_routes: bool,
}

#[derive(Clone, Copy, Debug, Default, clap::ValueEnum)]
pub enum ResumeTokenMode {
    /// If the restart marker will be lost: as process 1 of a container, or while systemd shuts the machine down
    #[default]
    Auto,
    /// At every stop, as for a pod. Each restart then waits for one peer of each group
    Always,
    /// At no stop
    Never,
}

#[derive(Clone, Copy, Debug, Default, ValueEnum)]
pub enum CompressionMode {
    /// While the data takes more disk space than is free
    #[default]
    Auto,
    /// On any disk, at some cost in CPU time
    Always,
    /// Not even on a full disk
    Never,
}

impl SharedOptions {
    pub fn get_table_settings(&self) -> TableSettings {
        let compression = match self.compression.unwrap_or_default() {
            CompressionMode::Auto => Compression::WhenHalfFull,
            CompressionMode::Always => Compression::Always,
            CompressionMode::Never => Compression::Never,
        };
        TableSettings { io: if self.direct_io { TableIo::Direct } else { TableIo::Buffered }, compression }
    }

    pub fn get_runtime_directory(&self) -> PathBuf {
        self.runtime_dir.clone().unwrap_or_else(coppicedb_disk::get_default_runtime_directory)
    }

    /// Returns the threads of each of `node_count` nodes on this machine.
    pub fn get_thread_count(&self, node_count: usize) -> u32 {
        self.threads.unwrap_or_else(|| ((count_cores() / node_count) as u32).clamp(1, MAX_THREAD_COUNT))
    }

    /// Returns the memory budget of each of `node_count` nodes on this machine.
    pub fn get_memory_bytes(&self, node_count: usize) -> u64 {
        let share_bytes = || get_memory_limit_bytes() / 2 / node_count.max(2) as u64;
        let max_bytes = MAX_DEFAULT_MEMORY_BYTES
            .max(MAX_DEFAULT_THREAD_MEMORY_BYTES * u64::from(self.get_thread_count(node_count)));
        self.memory.unwrap_or_else(|| share_bytes().clamp(MIN_MEMORY_BYTES, max_bytes))
    }

    pub fn build_cluster_settings(&self) -> ClusterSettings {
        let mut settings = ClusterSettings::default();
        let limits = &mut settings.split_limits;
        limits.size_bytes = self.split_size.unwrap_or(limits.size_bytes);
        limits.write_rate = self.split_write_rate.unwrap_or(limits.write_rate);
        limits.read_rate = self.split_read_rate.unwrap_or(limits.read_rate);
        settings.migration_rate = self.migration_rate.unwrap_or(settings.migration_rate);
        settings
    }

    /// Returns the arguments that give these options to each of `node_count` nodes, from any working directory.
    pub fn build_arguments(&self, node_count: usize) -> Result<Vec<String>> {
        let mut arguments = Vec::new();
        let numbers = [
            ("--threads", Some(self.get_thread_count(node_count).into())),
            ("--memory", Some(self.get_memory_bytes(node_count))),
            ("--split-size", self.split_size),
            ("--split-write-rate", self.split_write_rate.map(u64::from)),
            ("--split-read-rate", self.split_read_rate.map(u64::from)),
            ("--migration-rate", self.migration_rate),
        ];
        for (flag, number) in numbers {
            arguments.extend(number.into_iter().flat_map(|number| [flag.into(), number.to_string()]));
        }
        let paths = [
            ("--runtime-dir", &self.runtime_dir),
            ("--credentials-file", &self.credentials_file),
            ("--cluster-key-file", &self.cluster_key_file),
        ];
        for (flag, path) in paths {
            if let Some(path) = path {
                arguments.extend([flag.into(), format_absolute_path(path)?]);
            }
        }
        if let Some(threshold) = self.slow_request_threshold {
            arguments.extend(["--slow-request-threshold".into(), humantime::format_duration(threshold).to_string()]);
        }
        if let Some(mode) = self.compression.and_then(|mode| mode.to_possible_value()) {
            arguments.extend(["--compression".into(), mode.get_name().into()]);
        }
        if self.trust_clock {
            arguments.push("--trust-clock".into());
        }
        if self.direct_io {
            arguments.push("--direct-io".into());
        }
        if self.fail_fast_conflicts {
            arguments.push("--fail-fast-conflicts".into());
        }
        if self.freeze_routes {
            arguments.push("--freeze-routes".into());
        }
        Ok(arguments)
    }
}

/// Returns the absolute form of `path` as text, which JSON can hold.
pub fn format_absolute_path(path: &std::path::Path) -> Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.map_err(|path| anyhow::anyhow!("path={path:?} is not valid UTF-8"))
}

#[derive(Args, Clone, Debug)]
pub struct NodeOptions {
    /// Directory of this node's data; created if absent
    #[arg(long, env = "COPPICE_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Address of the API
    #[arg(long, env = "COPPICE_LISTEN", value_name = "ADDR", default_value = "127.0.0.1:8000")]
    #[arg(value_parser = parse_socket_address)]
    pub listen: SocketAddr,
    /// Address that accepts other nodes [default: the host of --listen, and the port of --advertise or else the API
    /// port plus 5050]
    #[arg(long, env = "COPPICE_PEER_LISTEN", value_name = "ADDR", value_parser = parse_socket_address)]
    pub peer_listen: Option<SocketAddr>,
    /// Address at which other nodes reach this one [default: --peer-listen]
    #[arg(long, env = "COPPICE_ADVERTISE", value_name = "HOST:PORT", value_parser = parse_peer_address)]
    pub advertise: Option<PeerAddress>,
    /// The previous --advertise of a data directory that starts at a new address. A copy of a cluster also needs a new
    /// cluster key
    #[arg(long, env = "COPPICE_MOVED_FROM", value_name = "HOST:PORT", value_parser = parse_peer_address)]
    pub moved_from: Option<PeerAddress>,
    /// After a rollback of all disks: a new name, the same for all restored nodes. Nodes with later data then refuse
    /// requests. It may stay set
    #[arg(long, env = "COPPICE_HISTORY", value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    pub history: Option<String>,
    /// With a new --history: serve although the nodes' disks are from different times. Transactions can then be torn, and
    /// indexes wrong
    #[arg(long, env = "COPPICE_ACCEPT_MIXED_DISKS", requires_if("true", "history"), value_parser = BoolishValueParser::new())]
    pub accept_mixed_disks: bool,
    /// Accept --moved-from with an unchanged cluster key although no other node answers, as when all nodes move at once.
    /// The directory must never start at its previous address again
    #[arg(long, env = "COPPICE_CONFIRM_MOVE", value_parser = BoolishValueParser::new())]
    pub confirm_move: bool,
    /// Peer addresses of some nodes of the cluster; may include this node. A cluster of one node grows only if this
    /// names another
    #[arg(long, env = "COPPICE_JOIN", value_name = "HOST:PORT,...", value_delimiter = ',')]
    #[arg(value_parser = parse_peer_address)]
    pub join: Vec<PeerAddress>,
    /// Name of the machine; replicas avoid sharing one [default: the advertised host]
    #[arg(long, env = "COPPICE_MACHINE", value_name = "NAME")]
    pub machine: Option<String>,
    /// Name of the zone; replicas avoid sharing one
    #[arg(long, env = "COPPICE_ZONE", value_name = "NAME", default_value = "default")]
    pub zone: String,
    /// Serve requests but host no replica. Run it beside an application, in place of a load balancer; it needs the
    /// cluster key, so its host must be trusted like a database server
    #[arg(long, env = "COPPICE_GATEWAY_ONLY", requires_if("true", "join"), value_parser = BoolishValueParser::new())]
    pub gateway_only: bool,
    /// When SIGTERM gives peers resume tokens, with which the node serves after a reboot although another peer is down
    #[arg(long, env = "COPPICE_RESUME_TOKENS", value_name = "WHEN", value_enum, default_value_t)]
    pub resume_tokens: ResumeTokenMode,
    /// A Unix time that has passed. After a stop of over 10 minutes, time to live otherwise continues from the time of
    /// the stop, until two other machines confirm the clock, or for a day
    #[arg(long, env = "COPPICE_CONFIRMED_TIME", value_name = "SECONDS")]
    pub confirmed_time: Option<u64>,
    /// Serve the API over TLS, with a certificate that the node derives from the cluster key [default: on, unless
    /// --listen is a loopback address]
    #[arg(long, env = "COPPICE_TLS", value_parser = BoolishValueParser::new())]
    pub tls: bool,
    /// Names or IP addresses for that certificate besides the advertised host, such as a TCP load balancer's; implies
    /// --tls
    #[arg(long = "tls-name", env = "COPPICE_TLS_NAME", value_name = "NAME,...", value_delimiter = ',')]
    #[arg(value_parser = parse_tls_name, conflicts_with = "tls_cert_file")]
    pub tls_names: Vec<String>,
    /// Serve the API without TLS beyond loopback, so that anyone on the network can read items and replay writes
    #[arg(long, env = "COPPICE_ALLOW_PLAIN_HTTP", value_parser = BoolishValueParser::new())]
    pub allow_plain_http: bool,
    /// Certificate chain in PEM format to serve in place of the derived one; SIGHUP reloads it
    #[arg(long, env = "COPPICE_TLS_CERT_FILE", value_name = "FILE", requires = "tls_key_file")]
    pub tls_cert_file: Option<PathBuf>,
    /// Private key of --tls-cert-file in PEM format
    #[arg(long, env = "COPPICE_TLS_KEY_FILE", value_name = "FILE", requires = "tls_cert_file")]
    pub tls_key_file: Option<PathBuf>,
    #[command(flatten)]
    pub shared: SharedOptions,
    #[command(flatten)]
    pub log: LogOptions,
}

/// The addresses of a node, with every default applied.
#[derive(Debug, PartialEq)]
pub struct NodeAddresses {
    pub peer_listen: SocketAddr,
    pub advertise: PeerAddress,
    pub machine: String,
    pub api_url: String,
}

/// Where the certificate of the API port comes from.
#[derive(Debug, PartialEq)]
pub enum CertificateSource {
    Files { certificate_path: PathBuf, key_path: PathBuf },
    ClusterKey { names: Vec<String> },
}

fn get_host(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(host, _)| host)
}

impl NodeOptions {
    fn has_tls_flag(&self) -> bool {
        self.tls || !self.tls_names.is_empty() || self.tls_cert_file.is_some()
    }

    /// Returns whether the API uses TLS although no flag says so.
    pub fn uses_tls_by_default(&self) -> bool {
        !self.has_tls_flag() && !self.allow_plain_http && !is_loopback(self.listen)
    }

    pub fn uses_tls(&self) -> bool {
        self.has_tls_flag() || self.uses_tls_by_default()
    }

    /// Returns `None` if the API uses plain HTTP.
    pub fn get_certificate_source(&self, addresses: &NodeAddresses) -> Option<CertificateSource> {
        if let Some((certificate_path, key_path)) = self.tls_cert_file.clone().zip(self.tls_key_file.clone()) {
            return Some(CertificateSource::Files { certificate_path, key_path });
        }
        let mut names = self.tls_names.clone();
        names.extend(COMMON_TLS_NAMES.map(String::from));
        names.extend(parse_tls_name(get_host(&addresses.advertise)));
        names.extend((!self.listen.ip().is_unspecified()).then(|| self.listen.ip().to_string()));
        names.sort_unstable();
        names.dedup();
        self.uses_tls().then_some(CertificateSource::ClusterKey { names })
    }

    /// Returns the number of threads that serve requests.
    pub fn get_thread_count(&self) -> usize {
        let is_limited = self.gateway_only && self.shared.threads.is_none();
        let max_count = if is_limited { MAX_DEFAULT_GATEWAY_THREAD_COUNT } else { MAX_THREAD_COUNT };
        self.shared.get_thread_count(1).min(max_count) as usize
    }

    /// Returns the number of shards among which those threads are divided.
    pub fn get_active_shard_count(&self) -> usize {
        let shard_bytes =
            if self.shared.threads.is_some() { MIN_SHARD_MEMORY_BYTES } else { MIN_DEFAULT_SHARD_MEMORY_BYTES };
        let max_count = (self.shared.get_memory_bytes(1) / shard_bytes) as usize;
        (self.get_thread_count() / THREADS_PER_SHARD).min(max_count).max(1)
    }

    /// Applies the defaults, and refuses a node whose ports need authentication and lack it.
    pub fn resolve_addresses(&self) -> Result<NodeAddresses> {
        let advertised_port = self.advertise.as_ref().and_then(|address| address.rsplit_once(':')?.1.parse().ok());
        let peer_port = advertised_port.unwrap_or(derive_peer_port(self.listen.port()));
        let peer_listen = self.peer_listen.unwrap_or(SocketAddr::new(self.listen.ip(), peer_port));
        let has_keys = self.shared.credentials_file.is_some() && self.shared.cluster_key_file.is_some();
        for (flag, address) in [("--listen", self.listen), ("--peer-listen", peer_listen)] {
            ensure!(address.port() != 0, "{flag} {address} needs a fixed port, because other nodes store it");
            ensure!(
                has_keys || is_loopback(address),
                "{flag} {address} is not a loopback address, so --credentials-file and --cluster-key-file are both \
                 required; `coppice keygen` writes them"
            );
        }
        ensure!(
            has_keys || self.shared.credentials_file.is_none(),
            "--credentials-file requires --cluster-key-file, because a node without a key could otherwise join and \
             serve the data unsigned; `coppice keygen` writes both"
        );
        ensure!(
            self.advertise.is_some() || !peer_listen.ip().is_unspecified(),
            "other nodes cannot connect to {peer_listen}; give this machine's address with --advertise HOST:{}",
            peer_listen.port()
        );
        let advertise = self.advertise.clone().unwrap_or_else(|| peer_listen.to_string().into());
        ensure!(
            !(self.allow_plain_http && self.has_tls_flag()),
            "--allow-plain-http excludes --tls, --tls-name and --tls-cert-file, because the API port serves one protocol"
        );
        let host = get_host(&advertise);
        let scheme = if self.uses_tls() { "https" } else { "http" };
        let api_url = if self.listen.ip().is_unspecified() {
            format!("{scheme}://{host}:{}", self.listen.port())
        } else {
            format!("{scheme}://{}", self.listen)
        };
        let machine = self.machine.clone().unwrap_or_else(|| host.into());
        Ok(NodeAddresses { peer_listen, advertise, machine, api_url })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::commands::Command;
    use clap::Parser;

    fn resolve_addresses(arguments: &str) -> Result<NodeAddresses> {
        let command = Command::try_parse_from(format!("coppice node --data-dir data {arguments}").split_whitespace())?;
        let Command::Node(options) = command else { unreachable!("the arguments select `node`") };
        options.resolve_addresses()
    }

    #[test]
    fn test_memory_setting_that_a_node_would_exceed_is_refused() {
        let error = resolve_addresses("--memory 255MB").map(drop).unwrap_err();
        assert!(error.to_string().contains("at least 256MB"), "error={error}");
        resolve_addresses("--memory 256MB").unwrap();
    }

    #[test]
    fn test_compression_reaches_the_store_and_the_nodes_of_a_cluster() {
        let command = Command::try_parse_from("coppice node --data-dir data --compression Always".split(' ')).unwrap();
        let Command::Node(options) = command else { unreachable!("the arguments select `node`") };
        assert_eq!(options.shared.get_table_settings().compression, Compression::Always);
        assert!(options.shared.build_arguments(3).unwrap().join(" ").contains("--compression always"));
    }

    #[test]
    fn test_addresses_derive_from_listen_and_advertise() {
        assert_eq!(&*resolve_addresses("").unwrap().advertise, "127.0.0.1:13050");
        let arguments = "--listen 0.0.0.0:8000 --credentials-file a --cluster-key-file b";
        assert!(resolve_addresses(arguments).unwrap_err().to_string().contains("--advertise"));
        let expected_addresses = NodeAddresses {
            peer_listen: "0.0.0.0:7000".parse().unwrap(),
            advertise: "db1:7000".into(),
            machine: "db1".into(),
            api_url: "https://db1:8000".into(),
        };
        assert_eq!(resolve_addresses(&format!("{arguments} --advertise db1:7000")).unwrap(), expected_addresses);
    }

    #[test]
    fn test_listening_beyond_loopback_requires_both_key_files() {
        for flag in ["--listen", "--peer-listen"] {
            for key_file in ["", "--credentials-file a", "--cluster-key-file b"] {
                let error = resolve_addresses(&format!("{flag} 0.0.0.0:8000 --advertise db1:7000 {key_file}"));
                assert!(error.unwrap_err().to_string().contains("coppice keygen"), "{flag} {key_file}");
            }
        }
    }

    #[test]
    fn test_api_uses_tls_beyond_loopback_unless_plain_http_is_allowed() {
        let keys = "--advertise db1:7000 --credentials-file a --cluster-key-file b";
        for (arguments, expected_url) in [
            ("--listen 127.0.0.1:8000", "http://127.0.0.1:8000"),
            ("--listen 127.0.0.1:8000 --peer-listen 0.0.0.0:7000", "http://127.0.0.1:8000"),
            ("--listen 127.0.0.1:8000 --tls", "https://127.0.0.1:8000"),
            ("--listen 127.0.0.1:8000 --tls-name db.example", "https://127.0.0.1:8000"),
            ("--listen 10.0.0.1:8000", "https://10.0.0.1:8000"),
            ("--listen 10.0.0.1:8000 --allow-plain-http", "http://10.0.0.1:8000"),
        ] {
            assert_eq!(resolve_addresses(&format!("{keys} {arguments}")).unwrap().api_url, expected_url);
        }
        for arguments in ["--tls --allow-plain-http", "--tls-name https://db.example", "--tls-name db.example:8000"] {
            assert!(resolve_addresses(&format!("{keys} {arguments}")).is_err(), "arguments={arguments}");
        }
    }

    #[test]
    fn test_sizes_use_powers_of_1024() {
        assert_eq!(["64MB", "64mib", "67108864"].map(|text| parse_size(text).unwrap()), [64 << 20; 3]);
        assert!(["0", "-1MB", "large", ""].iter().all(|text| parse_size(text).is_err()));
    }
}
