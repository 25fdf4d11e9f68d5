//! Finds the IP addresses of processes that advertise host names.
//!
//! DNS can be slow, unavailable or stale, so peers also exchange *hints* in their handshakes: the sender's own IP
//! address, and those of the peers that most recently opened a session with it from a new one. A process that has
//! reached one peer thereby finds the others that moved while it was stopped.
//!
//! Invariants: a hint is dialed only if DNS fails or is slow, and counts only if the process there advertises the dialed
//! address. Hints are never stored, so a copy of a data directory does not dial the peers of the original.

use coppicedb_protocol::parse_shard_address;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};

/// A hello with two addresses of the greatest length has this many bytes left for hints.
const MAX_HINTS_SIZE_BYTES: usize = 440;
/// The greatest encoded size of a hint, without the text of its address.
const HINT_OVERHEAD_BYTES: usize = 19;

/// Resolves `HOST:PORT`. It may block.
pub type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

pub(crate) fn create_system_resolver() -> Resolver {
    Arc::new(|address| Ok(address.to_socket_addrs()?.collect()))
}

/// The IP addresses that a hello reports.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddressHints {
    /// The address of the sender's listener, or `None` if that is a wildcard.
    listen_ip: Option<IpAddr>,
    /// The advertised and IP addresses of peers of the sender, with the most recently changed first.
    peer_ips: VecDeque<(String, IpAddr)>,
}

#[derive(Default)]
struct State {
    own_hints: AddressHints,
    /// By advertised address, the IP address from the last session with that process.
    observed_ips: FxHashMap<String, IpAddr>,
    /// By advertised address, the IP address that another process reported last.
    reported_ips: FxHashMap<String, IpAddr>,
}

/// The resolver and the hints of a process. Its shards share it.
#[derive(Clone)]
pub(crate) struct AddressBook {
    resolver: Resolver,
    state: Arc<Mutex<State>>,
}

impl AddressBook {
    pub(crate) fn new(resolver: Resolver, listen_ip: IpAddr) -> Self {
        let mut state = State::default();
        state.own_hints.listen_ip = (!listen_ip.is_unspecified()).then_some(listen_ip);
        Self { resolver, state: Arc::new(Mutex::new(state)) }
    }

    pub(crate) fn clone_without_hints(&self) -> Self {
        Self { resolver: self.resolver.clone(), state: Arc::default() }
    }

    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("the lock holder cannot panic")
    }

    /// Resolves `HOST:PORT`. Only the resolver's own timeouts apply: a shorter one would end each lookup before it
    /// reaches the second name server.
    pub(crate) async fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        if let Ok(socket_address) = address.parse() {
            return Ok(vec![socket_address]);
        }
        let (resolver, address) = (self.resolver.clone(), address.to_owned());
        tokio::task::spawn_blocking(move || resolver(&address)).await?
    }

    pub(crate) fn get_own_hints(&self) -> AddressHints {
        self.lock_state().own_hints.clone()
    }

    /// Records the `hints` of the shard at `source`, whose connection has the remote address `remote_ip`.
    pub(crate) fn record_hints(&self, source: &str, hints: AddressHints, remote_ip: IpAddr) {
        let (address, _) = parse_shard_address(source);
        let ip = hints.listen_ip.unwrap_or(remote_ip).to_canonical();
        let mut state = self.lock_state();
        state.reported_ips.extend(hints.peer_ips);
        if address.parse::<SocketAddr>().is_ok() || state.observed_ips.insert(address.into(), ip) == Some(ip) {
            return;
        }
        let peer_ips = &mut state.own_hints.peer_ips;
        peer_ips.retain(|(other_address, _)| other_address != address);
        peer_ips.push_front((address.into(), ip));
        let mut size_bytes = 0;
        peer_ips.retain(|(address, _)| {
            size_bytes += address.len() + HINT_OVERHEAD_BYTES;
            size_bytes <= MAX_HINTS_SIZE_BYTES
        });
    }

    /// Returns the hinted IP addresses of the process that advertises `address`, with the advertised port.
    pub(crate) fn list_hinted_addresses(&self, address: &str) -> Vec<SocketAddr> {
        let port = address.rsplit_once(':').and_then(|(_, port)| port.parse().ok());
        let state = self.lock_state();
        let ips = [state.observed_ips.get(address), state.reported_ips.get(address)];
        ips.into_iter().filter_map(|ip| Some(SocketAddr::new(*ip?, port?))).collect()
    }
}
