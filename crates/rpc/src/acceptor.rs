//! Accepts the peer connections of a process, and passes each to the shard that it names.

use crate::address_book::{AddressBook, Resolver, create_system_resolver};
use crate::cluster_key::ClusterKey;
use crate::handshake::accept_peer;
use crate::tls::TlsEndpoints;
use crate::transport::{HandshakeResult, Transport};
use coppicedb_protocol::{format_shard_address, parse_shard_address};
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Semaphore, mpsc};

/// Bounds the sockets and memory that unauthenticated connections can hold.
const MAX_INCOMING_HANDSHAKE_COUNT: usize = 1024;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A peer with another key dials several times a second, so at most one refusal in this interval is a warning.
const REFUSAL_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The peer port of a process.
pub struct PeerAcceptor {
    tls: Option<TlsEndpoints>,
    /// By shard index.
    senders: Vec<mpsc::UnboundedSender<HandshakeResult>>,
    next_warning_at: Mutex<Instant>,
}

impl PeerAcceptor {
    /// Returns the acceptor of the process that peers reach at `address`, and a transport for each of its shards.
    /// `listen_ip` is that of the listener, which can open after the first dial. Without `cluster_key`, traffic is plaintext.
    pub fn new(
        address: &str,
        listen_ip: IpAddr,
        cluster_key: Option<&ClusterKey>,
        shard_count: usize,
    ) -> (Self, Vec<Transport>) {
        Self::with_resolver(address, listen_ip, cluster_key, shard_count, create_system_resolver())
    }

    /// Like [`Self::new`], with `resolver` in place of the system's.
    pub fn with_resolver(
        address: &str,
        listen_ip: IpAddr,
        cluster_key: Option<&ClusterKey>,
        shard_count: usize,
        resolver: Resolver,
    ) -> (Self, Vec<Transport>) {
        let address_book = AddressBook::new(resolver, listen_ip);
        let tls = cluster_key.map(TlsEndpoints::new);
        let addresses = (0..=u8::MAX).take(shard_count).map(|index| format_shard_address(address, index));
        let transports: Vec<_> =
            addresses.map(|address| Transport::new(address, tls.clone(), address_book.clone())).collect();
        let senders = transports.iter().map(Transport::get_handshake_sender).collect();
        (Self { tls, senders, next_warning_at: Mutex::new(Instant::now()) }, transports)
    }

    /// Returns a task that accepts peers indefinitely. Without a cluster key, `listener` must be on loopback.
    pub fn accept_peers(self, listener: TcpListener) -> io::Result<impl Future<Output = ()>> {
        let local_address = listener.local_addr()?;
        if self.tls.is_none() && !local_address.ip().to_canonical().is_loopback() {
            return Err(io::Error::other(format!("listening on {local_address} requires a cluster key")));
        }
        let acceptor = Arc::new(self);
        let permits = Arc::new(Semaphore::new(MAX_INCOMING_HANDSHAKE_COUNT));
        Ok(async move {
            while let Ok(permit) = Arc::clone(&permits).acquire_owned().await {
                let (socket, remote_address) = match listener.accept().await {
                    Ok(accepted) => accepted,
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept a peer connection");
                        tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                        continue;
                    }
                };
                let acceptor = Arc::clone(&acceptor);
                tokio::spawn(async move {
                    if let Err(error) = acceptor.pass_connection(socket).await {
                        acceptor.log_refusal(remote_address, &error);
                    }
                    drop(permit);
                });
            }
        })
    }

    fn log_refusal(&self, remote_address: SocketAddr, error: &io::Error) {
        let now = Instant::now();
        let mut next_warning_at = self.next_warning_at.lock().expect("the lock holder cannot panic");
        if now >= *next_warning_at {
            *next_warning_at = now + REFUSAL_WARNING_INTERVAL;
            tracing::warn!(%remote_address, %error, "refused a peer connection");
        } else {
            tracing::debug!(%remote_address, %error, "refused a peer connection");
        }
    }

    /// Closes a connection for a shard that does not run.
    async fn pass_connection(&self, socket: TcpStream) -> io::Result<()> {
        let (stream, hello) = accept_peer(socket, self.tls.clone()).await?;
        let (_, shard_index) = parse_shard_address(&hello.destination);
        if let Some(sender) = self.senders.get(usize::from(shard_index)) {
            sender.send(HandshakeResult::Accepted((stream, hello))).ok();
        }
        Ok(())
    }
}
