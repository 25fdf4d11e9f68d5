//! Accepting API connections, and serving them on the thread that has the fewest.

use super::backend::NodeBackend;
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

/// A socket that is not yet registered with a runtime, and its share of the connection limit.
pub type AcceptedConnection = (std::net::TcpStream, OwnedSemaphorePermit);

/// The part of a thread that serves HTTP.
pub struct ApiThread {
    pub shared: Arc<SharedState>,
    pub thread_index: usize,
    pub config: ServerConfig,
    pub tls_acceptor: Option<TlsAcceptor>,
    pub connections: mpsc::UnboundedReceiver<AcceptedConnection>,
}

impl ApiThread {
    /// Spawns the tasks of this thread. They begin a graceful shutdown when the [`Acceptor`] stops.
    pub fn spawn_tasks(mut self) {
        let is_last_thread = self.thread_index + 1 == self.shared.api_threads.len();
        let server = Rc::new(Server::new(NodeBackend::new(self.shared, self.thread_index), self.config));
        let task_server = Rc::clone(&server);
        spawn_local(async move { task_server.get_backend().exchange_batches().await });
        if is_last_thread {
            let task_server = Rc::clone(&server);
            spawn_local(async move { task_server.run_expiry().await });
        }
        spawn_local(async move {
            while let Some((socket, permit)) = self.connections.recv().await {
                let (server, tls_acceptor) = (Rc::clone(&server), self.tls_acceptor.clone());
                spawn_local(async move {
                    if let Err(error) = serve_socket(&server, socket, tls_acceptor).await {
                        tracing::debug!(%error, "cannot set up an API connection");
                    }
                    server.get_backend().get_thread_state().connection_count.fetch_sub(1, Ordering::Relaxed);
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
    match tls_acceptor {
        None => server.serve_connection(socket, get_input_age).await,
        // Boxed, so that a plaintext connection's task does not hold the TLS state.
        Some(acceptor) => {
            let stream = Box::pin(tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, acceptor.accept(socket))).await??;
            server.serve_connection(Box::new(stream), get_input_age).await;
        }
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

/// Hands accepted connections to the API threads.
pub struct Acceptor {
    listener: TcpListener,
    shared: Arc<SharedState>,
    senders: Vec<mpsc::UnboundedSender<AcceptedConnection>>,
    permits: Arc<Semaphore>,
    max_connection_count: u32,
}

impl Acceptor {
    /// `senders` has one entry for each of `shared.api_threads`.
    pub fn new(
        listener: TcpListener,
        shared: Arc<SharedState>,
        senders: Vec<mpsc::UnboundedSender<AcceptedConnection>>,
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
                Ok(socket) => {
                    let thread_index = self.choose_thread();
                    self.shared.api_threads[thread_index].connection_count.fetch_add(1, Ordering::Relaxed);
                    self.senders[thread_index].send((socket, permit)).ok();
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    /// The core thread gets an equal share (journal/046-thread-layout.md). It wins ties, because its requests cross no
    /// thread.
    fn choose_thread(&self) -> usize {
        let count_connections =
            |&index: &usize| self.shared.api_threads[index].connection_count.load(Ordering::Relaxed);
        (0..self.senders.len()).min_by_key(count_connections).unwrap_or(0)
    }

    /// Closes the port, and waits until every connection has finished its request and closed.
    pub async fn drain_connections(self) {
        drop((self.listener, self.senders));
        drop(self.permits.acquire_many(self.max_connection_count).await);
    }
}
