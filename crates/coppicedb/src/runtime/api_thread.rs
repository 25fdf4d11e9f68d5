//! Accepting API connections, and serving each on the thread of one shard.

use super::backend::{LocalShard, NodeBackend};
use super::shared::SharedState;
use crate::process::get_open_file_limit;
use coppicedb_api::{Server, ServerConfig};
use std::os::fd::{AsRawFd, RawFd};
use std::sync::{Arc, atomic::Ordering};
use std::{io, rc::Rc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_local;
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTION_COUNT: u64 = 65_536;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A connection on its way to a shard.
pub struct ClientConnection {
    /// It is not yet registered with a runtime.
    socket: std::net::TcpStream,
    /// Its share of the connection limit.
    permit: OwnedSemaphorePermit,
}

/// The part of a shard's thread that serves HTTP.
pub struct ApiThread {
    pub config: ServerConfig,
    pub tls_acceptor: Option<TlsAcceptor>,
    pub connections: mpsc::UnboundedReceiver<ClientConnection>,
}

impl ApiThread {
    /// Spawns the tasks of this thread. They begin a graceful shutdown when the [`Acceptor`] stops.
    pub fn spawn_tasks(mut self, local: Rc<LocalShard>) {
        let server = Rc::new(Server::new(NodeBackend::new(Rc::clone(&local)), self.config));
        if local.get_index() == 0 {
            let server = Rc::clone(&server);
            spawn_local(async move { server.run_expiry().await });
        }
        spawn_local(async move {
            while let Some(ClientConnection { socket, permit }) = self.connections.recv().await {
                let (server, local, tls_acceptor) = (Rc::clone(&server), Rc::clone(&local), self.tls_acceptor.clone());
                spawn_local(async move {
                    if let Err(error) = serve_socket(&server, socket, tls_acceptor).await {
                        tracing::debug!(%error, "cannot set up an API connection");
                    }
                    local.get_shared().get_connection_count(local.get_index()).fetch_sub(1, Ordering::Relaxed);
                    drop(permit);
                });
            }
            server.begin_shutdown();
        });
    }
}

async fn serve_socket(
    server: &Server<NodeBackend>,
    socket: std::net::TcpStream,
    tls_acceptor: Option<TlsAcceptor>,
) -> io::Result<()> {
    socket.set_nodelay(true)?;
    let descriptor = socket.as_raw_fd();
    let get_input_age = move || get_time_since_last_data(descriptor);
    let socket = TcpStream::from_std(socket)?;
    // The futures are boxed, so that a connection's task holds only one of them.
    if let Some(acceptor) = tls_acceptor {
        let stream = Box::pin(tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket))).await??;
        Box::pin(server.serve_connection(Box::new(stream), get_input_age)).await;
    } else {
        Box::pin(server.serve_connection(socket, get_input_age)).await;
    }
    Ok(())
}

/// Returns how long ago the kernel received data on a TCP socket, or zero if it does not report that.
fn get_time_since_last_data(socket: RawFd) -> Duration {
    let mut size_bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, so zeros are valid, and the kernel writes at most `size_bytes` into it.
    let information = unsafe {
        let mut information: libc::tcp_info = std::mem::zeroed();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, (&raw mut information).cast(), &mut size_bytes);
        information
    };
    Duration::from_millis(information.tcpi_last_data_recv.into())
}

/// Hands accepted connections to the shards.
pub struct Acceptor {
    listener: TcpListener,
    shared: Arc<SharedState>,
    senders: Vec<mpsc::UnboundedSender<ClientConnection>>,
    permits: Arc<Semaphore>,
    max_connection_count: u32,
}

impl Acceptor {
    /// `senders` has one entry for each active shard.
    pub fn new(
        listener: TcpListener,
        shared: Arc<SharedState>,
        senders: Vec<mpsc::UnboundedSender<ClientConnection>>,
    ) -> Self {
        // The other quarter of the file descriptors is for the store and for peers.
        let max_connection_count = (get_open_file_limit() / 4 * 3).min(MAX_CONNECTION_COUNT) as u32;
        let permits = Arc::new(Semaphore::new(max_connection_count as usize));
        Self { listener, shared, senders, permits, max_connection_count }
    }

    /// Accepts connections indefinitely. At the connection limit, further ones wait in the listen backlog.
    pub async fn accept_connections(&self) {
        while let Ok(permit) = Arc::clone(&self.permits).acquire_owned().await {
            match self.listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => self.send_connection(ClientConnection { socket, permit }),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// Gives `connection` to the shard that has the fewest.
    fn send_connection(&self, connection: ClientConnection) {
        let count_connections = |&index: &usize| self.shared.get_connection_count(index).load(Ordering::Relaxed);
        let shard_index = (0..self.senders.len()).min_by_key(count_connections).expect("a node has an active shard");
        self.shared.get_connection_count(shard_index).fetch_add(1, Ordering::Relaxed);
        self.senders[shard_index].send(connection).ok();
    }

    /// Closes the port, and waits until every connection has finished its request and closed.
    pub async fn drain_connections(self) {
        drop((self.listener, self.senders));
        drop(self.permits.acquire_many(self.max_connection_count).await);
    }
}
