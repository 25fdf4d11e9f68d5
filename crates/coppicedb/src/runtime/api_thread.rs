//! Accepting API connections, and serving each on one thread at a time.

use super::backend::NodeBackend;
use super::backup::BackupHost;
use super::balancer::{BALANCE_INTERVAL, Balancer};
use super::handshake_queue::HandshakeQueue;
use super::shared::SharedState;
use super::tls_records::{RecordSocket, has_complete_hello};
use super::unauthenticated::{
    BufferTickets, FirstInput, MAX_CONNECTION_BYTES, MIN_DESCRIPTOR_LIFETIME, Ticket, UnauthenticatedConnections,
    serve_until_eviction,
};
use crate::process::get_open_file_limit;
use coppicedb_api::{ConnectionDates, DatedStream, Server, ServerConfig, box_with_preload};
use coppicedb_protocol::{NodeId, REQUEST_TIMEOUT};
use std::os::fd::{AsFd, AsRawFd};
use std::sync::{Arc, atomic::Ordering};
use std::{io, pin::pin, rc::Rc, time::Duration};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::{JoinSet, spawn_local};
use tokio::time::{Instant, MissedTickBehavior};
use tokio_rustls::{LazyConfigAcceptor, TlsAcceptor, server::TlsStream};

const MAX_CONNECTION_COUNT: u64 = 65_536;
/// Requests are dated by polls of the event loop, so one poll must report every ready socket, of clients and of peers.
pub const MAX_POLL_EVENT_COUNT: usize = 2 * MAX_CONNECTION_COUNT as usize;
const TLS_HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// The head of an SDK's request fits, and so does a ClientHello with a post-quantum key share.
const MAX_PEEK_BYTES: usize = 4 << 10;
/// It exceeds a write's deadline by more than the wait for the client that a request's date can leave out.
const UNKNOWN_SOCKET_AGE: Duration = REQUEST_TIMEOUT.saturating_mul(2);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

enum ClientStream {
    /// It is not yet registered with a runtime, and needs a ticket of these connections before it is read.
    Accepted(std::net::TcpStream, Arc<BufferTickets>),
    /// Another thread has released it.
    Plain(TcpStream, ConnectionDates),
    Tls(Box<TlsStream<RecordSocket>>, ConnectionDates),
}

impl From<DatedStream<'_, TcpStream>> for ClientStream {
    fn from(stream: DatedStream<'_, TcpStream>) -> Self {
        let (socket, dates) = stream.into_parts();
        Self::Plain(socket, dates)
    }
}

impl From<DatedStream<'_, Box<TlsStream<RecordSocket>>>> for ClientStream {
    fn from(stream: DatedStream<'_, Box<TlsStream<RecordSocket>>>) -> Self {
        let (stream, dates) = stream.into_parts();
        Self::Tls(stream, dates)
    }
}

/// A stream whose requests the calling thread can serve.
enum PreparedStream<'a> {
    Plain(DatedStream<'a, TcpStream>),
    Tls(DatedStream<'a, Box<TlsStream<RecordSocket>>>),
}

/// A connection on its way to a thread.
pub struct ClientConnection {
    stream: ClientStream,
    /// It moves only between the threads of this shard.
    shard_index: usize,
    /// Its share of the connection limit.
    permit: OwnedSemaphorePermit,
    /// Empty once it has sent a signed request.
    tickets: Vec<Ticket>,
    /// Returns the connection to the [`Acceptor`].
    release_sender: mpsc::UnboundedSender<Self>,
}

/// The part of a thread that serves HTTP.
pub struct ApiThread {
    pub shared: Arc<SharedState>,
    pub shard_index: usize,
    /// Among the threads of its shard.
    pub thread_index: usize,
    pub config: ServerConfig,
    pub feed_config: coppicedb_feed::FeedConfig,
    pub tls_acceptor: Option<TlsAcceptor>,
    pub connections: mpsc::UnboundedReceiver<ClientConnection>,
}

impl ApiThread {
    /// Spawns the tasks of this thread, and returns the background work, which ends when the result is dropped. The
    /// others begin a graceful shutdown when the [`Acceptor`] stops.
    pub fn spawn_tasks(mut self, node_id: NodeId) -> JoinSet<()> {
        let is_last_thread = self.thread_index + 1 == self.shared.get_shard(self.shard_index).get_api_threads().len();
        let backend = NodeBackend::new(self.shared, node_id, self.shard_index, self.thread_index);
        backend.get_thread_state().runtime.get_or_init(|| tokio::runtime::Handle::current().metrics());
        let server = Rc::new(Server::new(backend, self.config));
        let task_server = Rc::clone(&server);
        spawn_local(async move { task_server.get_backend().exchange_batches().await });
        let task_server = Rc::clone(&server);
        spawn_local(async move { task_server.record_polls().await });
        let mut background_tasks = JoinSet::new();
        if is_last_thread {
            let feed_server = Rc::clone(&server);
            background_tasks.spawn_local(async move {
                coppicedb_feed::run_node(feed_server.get_backend(), self.feed_config).await
            });
            let server = Rc::clone(&server);
            background_tasks
                .spawn_local(async move { coppicedb_backup::run_node(&BackupHost(server.get_backend())).await });
        }
        let tls_acceptor = self.tls_acceptor.map(|acceptor| (acceptor, HandshakeQueue::spawn_task()));
        spawn_local(async move {
            while let Some(ClientConnection { stream, shard_index, permit, tickets, release_sender }) =
                self.connections.recv().await
            {
                let server = Rc::clone(&server);
                let tls_acceptor = tls_acceptor.clone();
                let stream = Box::new(stream);
                spawn_local(box_with_preload(async move {
                    let result = serve_until_eviction(tickets, pin!(serve_stream(&server, stream, tls_acceptor))).await;
                    let thread = server.get_backend().get_thread_state();
                    thread.connection_count.fetch_sub(1, Ordering::Relaxed);
                    match result {
                        None | Some((Ok(None), _)) => {}
                        Some((Ok(Some(stream)), tickets)) => {
                            thread.moved_connection_count.fetch_add(1, Ordering::Relaxed);
                            drop(release_sender.clone().send(ClientConnection {
                                stream,
                                shard_index,
                                permit,
                                tickets,
                                release_sender,
                            }))
                        }
                        Some((Err(error), _)) => tracing::debug!(%error, "cannot set up an API connection"),
                    }
                }));
            }
            server.begin_shutdown();
        });
        background_tasks
    }
}

/// Returns the stream if it is released for another thread.
async fn serve_stream(
    server: &Server<NodeBackend>,
    stream: Box<ClientStream>,
    tls_acceptor: Option<(TlsAcceptor, HandshakeQueue)>,
) -> io::Result<Option<ClientStream>> {
    let is_new = matches!(*stream, ClientStream::Accepted(..));
    // The future and both streams are boxed, because every poll of the connection loads the whole enclosing future.
    let stream = Box::new(Box::pin(prepare_stream(server, *stream, tls_acceptor)).await?);
    Ok(match *stream {
        None => None,
        Some(PreparedStream::Plain(stream)) if is_new => server.serve_connection(stream).await.map(Into::into),
        Some(PreparedStream::Plain(stream)) => server.resume_connection(stream).await.map(Into::into),
        Some(PreparedStream::Tls(stream)) if is_new => server.serve_connection(stream).await.map(Into::into),
        Some(PreparedStream::Tls(stream)) => server.resume_connection(stream).await.map(Into::into),
    })
}

/// Registers `stream` with this thread, and admits it if it is new. Returns `None` if the server shuts down meanwhile.
async fn prepare_stream(
    server: &Server<NodeBackend>,
    stream: ClientStream,
    tls_acceptor: Option<(TlsAcceptor, HandshakeQueue)>,
) -> io::Result<Option<PreparedStream<'_>>> {
    let date_plain_stream = |socket, clock| PreparedStream::Plain(DatedStream::new(socket, clock, |_| false));
    let date_tls_stream = |stream: Box<TlsStream<RecordSocket>>, clock| {
        PreparedStream::Tls(DatedStream::new(stream, clock, |stream| stream.get_ref().0.has_partial_record()))
    };
    Ok(Some(match stream {
        ClientStream::Accepted(socket, buffered_connections) => {
            socket.set_nodelay(true)?;
            let socket = TcpStream::from_std(socket)?;
            let mut clock = server.create_arrival_clock(ConnectionDates::new(read_establishment_time(&socket)));
            let wait_for_input = async {
                let timeout = server.get_config().transfer_timeout;
                tokio::time::timeout(timeout, clock.wait_for_input(socket.peek(&mut [0]))).await??;
                let classify_input = async || classify_first_input(server, &socket, tls_acceptor.is_some()).await;
                buffered_connections.acquire_ticket(socket.peer_addr()?.ip(), classify_input).await
            };
            tokio::select! {
                biased;
                result = wait_for_input => result?,
                () = server.wait_for_shutdown() => return Ok(None),
            }
            let Some((acceptor, queue)) = tls_acceptor else { return Ok(Some(date_plain_stream(socket, clock))) };
            let hello = Box::pin(LazyConfigAcceptor::new(Default::default(), RecordSocket::new(socket)));
            let hello = tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, clock.wait_for_input(hello)).await??;
            // This computes the server's messages, and the first poll of its result sends them.
            let handshake = queue.run_computation(move || Box::pin(hello.into_stream(acceptor.config().clone()))).await;
            clock.record_output();
            let handshake = clock.wait_for_input(handshake);
            let stream = Box::new(tokio::time::timeout(TLS_HANDSHAKE_TIMEOUT, handshake).await??);
            date_tls_stream(stream, clock)
        }
        ClientStream::Plain(mut socket, dates) => {
            adopt_socket(&mut socket)?;
            date_plain_stream(socket, server.create_arrival_clock(dates))
        }
        ClientStream::Tls(mut stream, dates) => {
            adopt_socket(&mut stream.get_mut().0.socket)?;
            date_tls_stream(stream, server.create_arrival_clock(dates))
        }
    }))
}

/// Classifies the start of the input that has arrived, without consuming it.
async fn classify_first_input(
    server: &Server<NodeBackend>,
    socket: &TcpStream,
    is_encrypted: bool,
) -> io::Result<FirstInput> {
    let mut input = vec![0; MAX_PEEK_BYTES];
    let size_bytes = socket.peek(&mut input).await?;
    input.truncate(size_bytes);
    if !is_encrypted && server.has_known_key(input.clone()) {
        return Ok(FirstInput::KnownKey);
    }
    let is_complete = if is_encrypted { has_complete_hello(&input) } else { server.has_complete_request(input) };
    Ok(if is_complete { FirstInput::Complete } else { FirstInput::Incomplete })
}

/// Registers `socket` with this thread's runtime instead of another's.
fn adopt_socket(socket: &mut TcpStream) -> io::Result<()> {
    *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
    Ok(())
}

/// Returns when the kernel established `socket`, on which nothing has been sent, to within a tick of at most 10 ms. That
/// covers its wait in the accept queue. If the kernel does not report it, a write that has already arrived is refused.
fn read_establishment_time(socket: &TcpStream) -> Instant {
    let (now, socket) = (Instant::now(), socket.as_raw_fd());
    let mut size_bytes = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, so zeros are valid, and the kernel writes at most `size_bytes` into it.
    let (status, information) = unsafe {
        let mut information: libc::tcp_info = std::mem::zeroed();
        let pointer = (&raw mut information).cast();
        (libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, pointer, &mut size_bytes), information)
    };
    now - if status == 0 { Duration::from_millis(information.tcpi_last_data_sent.into()) } else { UNKNOWN_SOCKET_AGE }
}

/// Hands accepted connections to the API threads.
pub struct Acceptor {
    listener: TcpListener,
    shared: Arc<SharedState>,
    senders: Vec<Vec<mpsc::UnboundedSender<ClientConnection>>>,
    permits: Arc<Semaphore>,
    max_connection_count: u32,
    max_unauthenticated_count: usize,
    /// Those without a signed request that have sent a byte.
    buffered_connections: Arc<BufferTickets>,
}

impl Acceptor {
    /// `senders` has one entry for each thread of each active shard. Connections without a signed request take at most
    /// the `max_buffered_bytes` of `config`.
    pub fn new(
        listener: TcpListener,
        shared: Arc<SharedState>,
        senders: Vec<Vec<mpsc::UnboundedSender<ClientConnection>>>,
        config: &ServerConfig,
    ) -> Self {
        // The other quarter of the file descriptors is for the store and for peers.
        let max_connection_count = (get_open_file_limit() / 4 * 3).min(MAX_CONNECTION_COUNT) as u32;
        let permits = Arc::new(Semaphore::new(max_connection_count as usize));
        let max_unauthenticated_count = max_connection_count.div_ceil(4) as usize;
        let buffered_connections =
            Arc::new(BufferTickets::new(config.max_buffered_bytes / MAX_CONNECTION_BYTES, config.is_encrypted));
        Self {
            listener,
            shared,
            senders,
            permits,
            max_connection_count,
            max_unauthenticated_count,
            buffered_connections,
        }
    }

    /// Accepts connections, and balances them between each shard's threads, indefinitely.
    pub async fn accept_connections(&self) {
        let (release_sender, mut released_connections) = mpsc::unbounded_channel::<ClientConnection>();
        let balance_connections = async {
            let mut balancers: Vec<_> = self.senders.iter().map(|senders| Balancer::new(senders.len())).collect();
            let mut interval = tokio::time::interval(BALANCE_INTERVAL);
            interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
            while self.senders[0].len() > 1 {
                tokio::select! {
                    _ = interval.tick() => {
                        for (shard_index, balancer) in balancers.iter_mut().enumerate() {
                            let shard = self.shared.get_shard(shard_index);
                            balancer.balance_threads(shard.get_api_threads());
                            shard.set_load_light(balancer.is_load_light());
                        }
                    }
                    Some(connection) = released_connections.recv() => {
                        self.send_connection(balancers[connection.shard_index].choose_destination(), connection);
                    }
                }
            }
        };
        tokio::join!(self.accept_sockets(release_sender), balance_connections);
    }

    /// At the connection limit, further connections wait in the listen backlog.
    async fn accept_sockets(&self, release_sender: mpsc::UnboundedSender<ClientConnection>) {
        let mut unauthenticated_connections =
            UnauthenticatedConnections::new(self.max_unauthenticated_count, MIN_DESCRIPTOR_LIFETIME);
        while let Ok(permit) = Arc::clone(&self.permits).acquire_owned().await {
            match self.listener.accept().await.and_then(|(socket, _)| socket.into_std()) {
                Ok(socket) => {
                    let tickets = vec![unauthenticated_connections.issue_ticket().await];
                    let stream = ClientStream::Accepted(socket, Arc::clone(&self.buffered_connections));
                    let release_sender = release_sender.clone();
                    let (shard_index, thread_index) = self.choose_thread();
                    self.send_connection(
                        thread_index,
                        ClientConnection { stream, shard_index, permit, tickets, release_sender },
                    );
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept an API connection");
                    tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
                }
            }
        }
    }

    fn send_connection(&self, thread_index: usize, connection: ClientConnection) {
        let thread = &self.shared.get_shard(connection.shard_index).get_api_threads()[thread_index];
        thread.connection_count.fetch_add(1, Ordering::Relaxed);
        self.senders[connection.shard_index][thread_index].send(connection).ok();
    }

    /// Returns the shard with the fewest connections, and its thread that is not too busy and has the fewest. The
    /// shard's own thread wins ties, because its requests cross no thread.
    fn choose_thread(&self) -> (usize, usize) {
        let count_connections = |&index: &usize| self.shared.get_shard(index).count_connections();
        let shard_index = (0..self.senders.len()).min_by_key(count_connections).unwrap_or(0);
        let threads = self.shared.get_shard(shard_index).get_api_threads();
        let get_rank = |&index: &usize| {
            let thread = &threads[index];
            (thread.is_too_busy.load(Ordering::Relaxed), thread.connection_count.load(Ordering::Relaxed))
        };
        (shard_index, (0..threads.len()).min_by_key(get_rank).unwrap_or(0))
    }

    /// Closes the port, and waits until every connection has finished its request and closed.
    pub async fn drain_connections(self) {
        drop((self.listener, self.senders));
        drop(self.permits.acquire_many(self.max_connection_count).await);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::{fd::OwnedFd, unix::net::UnixStream};

    #[tokio::test]
    async fn test_socket_of_unknown_age_is_older_than_any_request_that_can_apply() {
        // `TCP_INFO` fails for a socket of another protocol.
        let (socket, _peer) = UnixStream::pair().unwrap();
        socket.set_nonblocking(true).unwrap();
        let socket = TcpStream::from_std(OwnedFd::from(socket).into()).unwrap();
        let age = read_establishment_time(&socket).elapsed();
        assert!(age > REQUEST_TIMEOUT + Duration::from_secs(1), "age={age:?}");
    }
}
