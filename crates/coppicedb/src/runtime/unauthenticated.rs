//! Limits the API connections that have not yet sent a signed request.
//!
//! Invariant: such connections hold a bounded share of the memory and of the connection limit, and cannot keep it: at
//! their limit, a new connection replaces the oldest. A connection is never closed for that after its signature is verified.

use std::future::poll_fn;
use std::{cell::RefCell, collections::VecDeque, pin::Pin, sync::Arc, task::Poll, time::Duration};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

/// The most that such a connection holds: a TLS handshake message, or the TLS and HTTP buffers.
pub const MAX_CONNECTION_BYTES: usize = 96 << 10;
/// A connection has this long for its handshake and its first request, so that a burst of clients closes none.
const MIN_LIFETIME: Duration = Duration::from_secs(1);

tokio::task_local! {
    static TASK_TICKET: RefCell<Option<Ticket>>;
}

/// One connection's share of the limit.
pub struct Ticket {
    _permit: OwnedSemaphorePermit,
    /// Resolves once the connection must close.
    eviction: oneshot::Receiver<()>,
}

/// The connections that hold a [`Ticket`].
pub struct UnauthenticatedConnections {
    max_count: usize,
    permits: Arc<Semaphore>,
    /// The time of each ticket and the sender whose drop evicts it, oldest first. Some tickets have been returned.
    holders: VecDeque<(Instant, oneshot::Sender<()>)>,
}

impl UnauthenticatedConnections {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, permits: Arc::new(Semaphore::new(max_count)), holders: VecDeque::new() }
    }

    /// Waits until a ticket is returned or the oldest holder can be evicted.
    pub async fn issue_ticket(&mut self) -> Ticket {
        if self.holders.len() > 2 * self.max_count {
            self.holders.retain(|(_, sender)| !sender.is_closed());
        }
        let permit = loop {
            while self.holders.pop_front_if(|(_, sender)| sender.is_closed()).is_some() {}
            let deadline = self.holders.front().map_or_else(Instant::now, |(issued_at, _)| *issued_at) + MIN_LIFETIME;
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

/// Runs the `future` that serves a connection, and returns its output with the `ticket`, unless [`return_ticket`] took
/// that. Returns `None` if the connection is evicted first.
pub async fn serve_until_eviction<T>(
    ticket: Option<Ticket>,
    future: impl Future<Output = T>,
) -> Option<(T, Option<Ticket>)> {
    let eviction = poll_fn(|context| {
        TASK_TICKET.with(|ticket| match ticket.borrow_mut().as_mut() {
            Some(ticket) => Pin::new(&mut ticket.eviction).poll(context).map(drop),
            None => Poll::Pending,
        })
    });
    let serve_connection = async {
        tokio::select! {
            biased;
            output = future => Some((output, TASK_TICKET.with(RefCell::take))),
            () = eviction => None,
        }
    };
    TASK_TICKET.scope(RefCell::new(ticket), serve_connection).await
}

/// Notes that the connection of the calling task has sent a valid signature.
pub fn return_ticket() {
    TASK_TICKET.try_with(RefCell::take).ok();
}
