//! Limits the API connections that have not yet sent a signed request.
//!
//! Invariant: such connections hold a bounded share of the memory and of the connection limit, and cannot keep it: at
//! their limit, a new connection replaces the oldest. A connection is never closed for that after its signature is verified.
//!
//! Each takes one ticket for its descriptor when it is accepted, and one for its buffers once it has sent a byte. Those
//! that wait for the second therefore cost little, and a silent one delays nobody. Some of the second kind are
//! reserved for each class of source addresses, so a flood delays only the connections of its own class. Others are
//! for plain connections whose first bytes name a known key id, which a flood without one cannot take.

use std::future::poll_fn;
use std::net::IpAddr;
use std::{cell::RefCell, collections::VecDeque, pin::Pin, sync::Arc, task::Poll, time::Duration};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

/// The most that such a connection holds: a TLS handshake message, or the TLS and HTTP buffers.
pub const MAX_CONNECTION_BYTES: usize = 96 << 10;
/// Tickets for descriptors are so many that only a flood takes them all.
pub const MIN_DESCRIPTOR_LIFETIME: Duration = Duration::from_secs(1);
/// A client that opens hundreds of connections at once needs seconds for their handshakes and first requests.
const MIN_BUFFER_LIFETIME: Duration = Duration::from_secs(10);
/// The classes of source addresses share a quarter of the tickets for buffers.
const ADDRESS_CLASS_COUNT: usize = 32;

tokio::task_local! {
    /// `None` once the connection has sent a valid signature. Later polls of its task do not set the variable.
    static TASK_TICKETS: RefCell<Option<Vec<Ticket>>>;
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
pub fn serve_until_eviction<T>(
    mut tickets: Vec<Ticket>,
    mut future: impl Future<Output = T> + Unpin,
) -> impl Future<Output = Option<(T, Vec<Ticket>)>> {
    let mut is_authenticated = false;
    poll_fn(move |context| {
        let result;
        if is_authenticated {
            result = Pin::new(&mut future).poll(context);
        } else {
            let remaining_tickets;
            (result, remaining_tickets) = TASK_TICKETS
                .sync_scope(RefCell::new(Some(std::mem::take(&mut tickets))), || {
                    (Pin::new(&mut future).poll(context), TASK_TICKETS.with(RefCell::take))
                });
            is_authenticated = remaining_tickets.is_none();
            tickets = remaining_tickets.unwrap_or_default();
        }
        if let Poll::Ready(output) = result {
            return Poll::Ready(Some((output, std::mem::take(&mut tickets))));
        }
        let is_evicted = |ticket: &mut Ticket| Pin::new(&mut ticket.eviction).poll(context).is_ready();
        if tickets.iter_mut().any(is_evicted) { Poll::Ready(None) } else { Poll::Pending }
    })
}

/// The tickets for buffers.
pub struct BufferTickets {
    shared: Mutex<UnauthenticatedConnections>,
    /// By class of source address.
    reserved: [Mutex<UnauthenticatedConnections>; ADDRESS_CLASS_COUNT],
    /// As many again. They are used only without TLS, where a connection holds a third of [`MAX_CONNECTION_BYTES`].
    for_known_keys: Mutex<UnauthenticatedConnections>,
}

impl BufferTickets {
    pub fn new(max_count: usize) -> Self {
        let create_limit = |count| Mutex::new(UnauthenticatedConnections::new(count, MIN_BUFFER_LIFETIME));
        let reserved_count = max_count / 4 / ADDRESS_CLASS_COUNT;
        Self {
            shared: create_limit(max_count - reserved_count * ADDRESS_CLASS_COUNT),
            reserved: std::array::from_fn(|_| create_limit(reserved_count)),
            for_known_keys: create_limit(max_count),
        }
    }

    async fn issue_ticket(&self, address: IpAddr, has_known_key: bool) -> Ticket {
        let address_bits = match address {
            IpAddr::V4(address) => address.to_bits() as usize,
            IpAddr::V6(address) => address.to_bits() as usize,
        };
        let reserved = &self.reserved[address_bits % ADDRESS_CLASS_COUNT];
        tokio::select! {
            biased;
            ticket = async { self.for_known_keys.lock().await.issue_ticket().await }, if has_known_key => ticket,
            ticket = async { self.shared.lock().await.issue_ticket().await } => ticket,
            ticket = async { reserved.lock().await.issue_ticket().await } => ticket,
        }
    }

    /// Waits in turn for a ticket, for the connection of the calling task, which comes from `address`.
    pub async fn acquire_ticket(&self, address: IpAddr, has_known_key: bool) {
        let ticket = self.issue_ticket(address, has_known_key).await;
        TASK_TICKETS.with(|tickets| tickets.borrow_mut().get_or_insert_default().push(ticket));
    }
}

/// Notes that the connection of the calling task has sent a valid signature.
pub fn return_tickets() {
    TASK_TICKETS.try_with(RefCell::take).ok();
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOOD_ADDRESS: [u8; 4] = [10, 0, 0, 1];

    /// Returns how long a connection from `address` waits while 1,000 requests stay unfinished.
    async fn measure_wait_beside_flood(address: [u8; 4], has_known_key: bool) -> Duration {
        let tickets = Arc::new(BufferTickets::new(256));
        for _ in 0..1_000 {
            let tickets = Arc::clone(&tickets);
            tokio::spawn(serve_until_eviction(
                Vec::new(),
                Box::pin(async move {
                    tickets.acquire_ticket(FLOOD_ADDRESS.into(), false).await;
                    std::future::pending::<()>().await
                }),
            ));
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
        let started_at = Instant::now();
        tickets.issue_ticket(address.into(), has_known_key).await;
        started_at.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn test_unfinished_requests_delay_no_connection_from_another_address() {
        assert_eq!(measure_wait_beside_flood([10, 0, 0, 2], false).await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn test_unfinished_requests_delay_no_connection_with_a_known_key() {
        assert_eq!(measure_wait_beside_flood(FLOOD_ADDRESS, true).await, Duration::ZERO);
    }

    /// A TLS handshake names no key.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue 104")]
    async fn test_unfinished_requests_delay_no_connection_from_their_own_address() {
        assert_eq!(measure_wait_beside_flood(FLOOD_ADDRESS, false).await, Duration::ZERO, "known issue 104");
    }
}
