//! Limits the API connections that have not yet sent a signed request.
//!
//! Invariant: such connections hold a bounded share of the memory and of the connection limit, and cannot keep it: at
//! their limit, a new connection replaces the oldest. A connection is never closed for that after its signature is verified.
//!
//! Each takes one ticket for its descriptor when it is accepted, and one for its buffers once it has sent a byte. Those
//! that wait for the second therefore cost little, and a silent one delays nobody.

use std::future::poll_fn;
use std::{cell::RefCell, collections::VecDeque, pin::Pin, sync::Arc, task::Poll, time::Duration};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

/// The most that such a connection holds: a TLS handshake message, or the TLS and HTTP buffers.
pub const MAX_CONNECTION_BYTES: usize = 96 << 10;
/// Tickets for descriptors are so many that only a flood takes them all.
pub const MIN_DESCRIPTOR_LIFETIME: Duration = Duration::from_secs(1);
/// A client that opens hundreds of connections at once needs seconds for their handshakes and first requests.
pub const MIN_BUFFER_LIFETIME: Duration = Duration::from_secs(10);

tokio::task_local! {
    static TASK_TICKETS: RefCell<Vec<Ticket>>;
}

/// One connection's share of one limit.
pub struct Ticket {
    _permit: OwnedSemaphorePermit,
    /// Resolves once the connection must close.
    eviction: oneshot::Receiver<()>,
}

/// The connections that hold a [`Ticket`].
pub struct UnauthenticatedConnections {
    max_count: usize,
    min_lifetime: Duration,
    permits: Arc<Semaphore>,
    /// The time of each ticket and the sender whose drop evicts it, oldest first. Some tickets have been returned.
    holders: VecDeque<(Instant, oneshot::Sender<()>)>,
}

impl UnauthenticatedConnections {
    /// No holder is evicted before `min_lifetime`.
    pub fn new(max_count: usize, min_lifetime: Duration) -> Self {
        Self { max_count, min_lifetime, permits: Arc::new(Semaphore::new(max_count)), holders: VecDeque::new() }
    }

    /// Waits until a ticket is returned or the oldest holder can be evicted.
    pub async fn issue_ticket(&mut self) -> Ticket {
        if self.holders.len() > 2 * self.max_count {
            self.holders.retain(|(_, sender)| !sender.is_closed());
        }
        let permit = loop {
            while self.holders.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
            let deadline =
                self.holders.front().map_or_else(Instant::now, |(issued_at, _)| *issued_at) + self.min_lifetime;
            if let Ok(permit) = timeout_at(deadline, Arc::clone(&self.permits).acquire_owned()).await {
                break permit;
            }
            if self.holders.pop_front().is_some() {
                break Arc::clone(&self.permits).acquire_owned().await;
            }
        };
        let (sender, eviction) = oneshot::channel();
        self.holders.push_back((Instant::now(), sender));
        Ticket { _permit: permit.expect("the semaphore is never closed"), eviction }
    }
}

/// Runs the `future` that serves a connection, and returns its output with the tickets that it still holds. Returns
/// `None` if the connection is evicted first.
pub async fn serve_until_eviction<T>(
    tickets: Vec<Ticket>,
    future: impl Future<Output = T>,
) -> Option<(T, Vec<Ticket>)> {
    let eviction = poll_fn(|context| {
        let is_evicted = |ticket: &mut Ticket| Pin::new(&mut ticket.eviction).poll(context).is_ready();
        let is_evicted = TASK_TICKETS.with(|tickets| tickets.borrow_mut().iter_mut().any(is_evicted));
        if is_evicted { Poll::Ready(()) } else { Poll::Pending }
    });
    let serve_connection = async {
        tokio::select! {
            biased;
            output = future => Some((output, TASK_TICKETS.with(RefCell::take))),
            () = eviction => None,
        }
    };
    TASK_TICKETS.scope(RefCell::new(tickets), serve_connection).await
}

/// Waits in turn for a ticket of `connections`, for the connection of the calling task.
pub async fn acquire_ticket(connections: &Mutex<UnauthenticatedConnections>) {
    let ticket = connections.lock().await.issue_ticket().await;
    TASK_TICKETS.with(|tickets| tickets.borrow_mut().push(ticket));
}

/// Notes that the connection of the calling task has sent a valid signature.
pub fn return_tickets() {
    TASK_TICKETS.try_with(RefCell::take).ok();
}
