//! Limits the API connections that have not yet sent a signed request.
//!
//! Invariant: such connections hold a bounded share of the memory and of the connection limit, and cannot keep it: at
//! their limit, a new connection replaces the oldest. A connection is never closed for that after its signature is verified.
//!
//! Each takes one ticket for its descriptor when it is accepted, and one for its buffers once it has sent a byte. Those
//! that wait for the second therefore cost little, and a silent one delays nobody. Some of the second kind are
//! reserved for each class of source addresses, so a flood delays only the connections of its own class. Others are
//! for connections whose first message is complete, and others for those that probably have a key; see [`BufferTickets`].

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{cell::RefCell, collections::VecDeque, io, sync::Arc, task::Poll, time::Duration};
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, oneshot};
use tokio::time::{Instant, timeout_at};

/// The most that such a connection holds: a TLS handshake message, or the TLS and HTTP buffers.
pub const MAX_CONNECTION_BYTES: usize = 96 << 10;
/// Tickets for descriptors are so many that only a flood takes them all.
pub const MIN_DESCRIPTOR_LIFETIME: Duration = Duration::from_secs(1);
/// A client that opens hundreds of connections at once needs seconds for their handshakes and first requests.
const MIN_BUFFER_LIFETIME: Duration = Duration::from_secs(10);
/// A plain request that has arrived whole needs nothing more from its client.
const MIN_COMPLETE_REQUEST_LIFETIME: Duration = Duration::from_millis(100);
const MIN_PEEK_INTERVAL: Duration = Duration::from_millis(5);
const MAX_PEEK_INTERVAL: Duration = Duration::from_secs(1);
const KNOWN_ADDRESS_COUNT: usize = 1 << 16;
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
    /// The source address of the connection, and the set to which a valid signature adds it.
    source: Option<(IpAddr, Arc<KnownAddresses>)>,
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
        Ticket { _permit: permit.expect("the semaphore is never closed"), eviction, source: None }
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

/// What the first bytes of a connection show, before any is consumed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FirstInput {
    /// Neither of the others.
    Incomplete,
    /// A whole ClientHello, or without TLS a whole request.
    Complete,
    /// Without TLS, a request head with a known key id and a recent date.
    KnownKey,
}

/// The source addresses from which a valid signature has come. An address replaces another with the same slot.
struct KnownAddresses {
    hasher: RandomState,
    hashes: Box<[AtomicU64]>,
}

impl KnownAddresses {
    fn new() -> Self {
        Self { hasher: RandomState::new(), hashes: (0..KNOWN_ADDRESS_COUNT).map(|_| AtomicU64::new(0)).collect() }
    }

    fn find_slot(&self, address: IpAddr) -> (&AtomicU64, u64) {
        let hash = self.hasher.hash_one(address);
        (&self.hashes[hash as usize % KNOWN_ADDRESS_COUNT], hash)
    }

    fn insert_address(&self, address: IpAddr) {
        let (slot, hash) = self.find_slot(address);
        slot.store(hash, Ordering::Relaxed);
    }

    fn contains_address(&self, address: IpAddr) -> bool {
        let (slot, hash) = self.find_slot(address);
        slot.load(Ordering::Relaxed) == hash
    }
}

/// The tickets for buffers.
pub struct BufferTickets {
    is_encrypted: bool,
    /// For any connection.
    shared: Mutex<UnauthenticatedConnections>,
    /// For any connection, by class of source address.
    reserved: [Mutex<UnauthenticatedConnections>; ADDRESS_CLASS_COUNT],
    /// For [`FirstInput::Complete`].
    for_complete_input: Mutex<UnauthenticatedConnections>,
    /// For [`FirstInput::KnownKey`], or under TLS for a whole ClientHello from one of `known_addresses`.
    for_known_clients: Mutex<UnauthenticatedConnections>,
    known_addresses: Arc<KnownAddresses>,
}

impl BufferTickets {
    /// The holders take at most `max_count` times [`MAX_CONNECTION_BYTES`]. A plain connection takes a third of that size.
    pub fn new(max_count: usize, is_encrypted: bool) -> Self {
        let create_limit = |count, lifetime| Mutex::new(UnauthenticatedConnections::new(count, lifetime));
        let reserved_count = max_count / 4 / ADDRESS_CLASS_COUNT;
        let (complete_count, complete_lifetime, known_count) = match is_encrypted {
            true => (max_count * 7 / 16, MIN_BUFFER_LIFETIME, max_count / 4),
            false => (max_count, MIN_COMPLETE_REQUEST_LIFETIME, max_count),
        };
        let total_count = if is_encrypted { max_count } else { 3 * max_count };
        let shared_count = total_count - complete_count - known_count - reserved_count * ADDRESS_CLASS_COUNT;
        Self {
            is_encrypted,
            shared: create_limit(shared_count, MIN_BUFFER_LIFETIME),
            reserved: std::array::from_fn(|_| create_limit(reserved_count, MIN_BUFFER_LIFETIME)),
            for_complete_input: create_limit(complete_count, complete_lifetime),
            for_known_clients: create_limit(known_count, MIN_BUFFER_LIFETIME),
            known_addresses: Arc::new(KnownAddresses::new()),
        }
    }

    async fn issue_ticket(&self, address: IpAddr, input: FirstInput) -> Ticket {
        let address_bits = match address {
            IpAddr::V4(address) => address.to_bits() as usize,
            IpAddr::V6(address) => address.to_bits() as usize,
        };
        let reserved = &self.reserved[address_bits % ADDRESS_CLASS_COUNT];
        let is_complete = input == FirstInput::Complete;
        let is_known = input == FirstInput::KnownKey
            || (self.is_encrypted && is_complete && self.known_addresses.contains_address(address));
        // A connection that idles after an unsigned request must not hold a ticket with a long lifetime.
        let needs_more_input = self.is_encrypted || !is_complete;
        tokio::select! {
            biased;
            ticket = async { self.for_known_clients.lock().await.issue_ticket().await }, if is_known => ticket,
            ticket = async { self.for_complete_input.lock().await.issue_ticket().await }, if is_complete => ticket,
            ticket = async { self.shared.lock().await.issue_ticket().await }, if needs_more_input => ticket,
            ticket = async { reserved.lock().await.issue_ticket().await }, if needs_more_input => ticket,
        }
    }

    /// Waits in turn for a ticket, for the connection of the calling task, which comes from `address`. While it waits with
    /// an incomplete input, it calls `classify_input` again at growing intervals.
    pub async fn acquire_ticket(
        &self,
        address: IpAddr,
        classify_input: impl AsyncFn() -> io::Result<FirstInput>,
    ) -> io::Result<()> {
        let mut input = classify_input().await?;
        let mut issuance = pin!(self.issue_ticket(address, input));
        // The socket stays readable, so further input causes no event.
        let mut interval = MIN_PEEK_INTERVAL;
        let mut ticket = loop {
            tokio::select! {
                biased;
                ticket = &mut issuance => break ticket,
                () = tokio::time::sleep(interval), if input == FirstInput::Incomplete => {}
            }
            interval = MAX_PEEK_INTERVAL.min(2 * interval);
            input = classify_input().await?;
            if input != FirstInput::Incomplete {
                issuance.set(self.issue_ticket(address, input));
            }
        };
        ticket.source = Some((address, Arc::clone(&self.known_addresses)));
        TASK_TICKETS.with(|tickets| tickets.borrow_mut().get_or_insert_default().push(ticket));
        Ok(())
    }
}

/// Notes that the connection of the calling task has sent a valid signature.
pub fn return_tickets() {
    let tickets = TASK_TICKETS.try_with(RefCell::take).ok().flatten().unwrap_or_default();
    for (address, known_addresses) in tickets.iter().filter_map(|ticket| ticket.source.as_ref()) {
        known_addresses.insert_address(*address);
    }
}

#[cfg(test)]
mod tests {
    use super::FirstInput::{Complete, Incomplete, KnownKey};
    use super::*;

    const FLOOD_ADDRESS: [u8; 4] = [10, 0, 0, 1];
    const CLIENT_ADDRESS: [u8; 4] = [10, 0, 1, 2];
    const FLOOD_CONNECTION_COUNT: usize = 1_000;

    /// Opens connections that send `input` and then stall, from `address_count` addresses.
    async fn start_flood(tickets: &Arc<BufferTickets>, input: FirstInput, address_count: usize) {
        for index in 0..FLOOD_CONNECTION_COUNT {
            let (tickets, mut address) = (Arc::clone(tickets), FLOOD_ADDRESS);
            address[3] += (index % address_count) as u8;
            tokio::spawn(serve_until_eviction(
                Vec::new(),
                Box::pin(async move {
                    let ticket = tickets.issue_ticket(address.into(), input).await;
                    TASK_TICKETS.with(|tickets| tickets.borrow_mut().get_or_insert_default().push(ticket));
                    std::future::pending::<()>().await
                }),
            ));
        }
        tokio::time::sleep(Duration::from_millis(1)).await;
    }

    /// Returns how long a connection from `address` waits, if its first bytes become `input` after `input_delay`.
    async fn measure_wait(
        tickets: &BufferTickets,
        address: [u8; 4],
        (input, input_delay): (FirstInput, Duration),
        is_signed: bool,
    ) -> Duration {
        let started_at = Instant::now();
        let classify_input = async || Ok(if started_at.elapsed() < input_delay { Incomplete } else { input });
        let serve_connection = async {
            tickets.acquire_ticket(address.into(), classify_input).await.unwrap();
            is_signed.then(return_tickets);
        };
        serve_until_eviction(Vec::new(), Box::pin(serve_connection)).await.unwrap();
        started_at.elapsed()
    }

    /// Returns how long a connection from `address` with `input` waits beside a flood from [`FLOOD_ADDRESS`].
    async fn measure_wait_beside_flood(
        is_encrypted: bool,
        flood_input: FirstInput,
        address: [u8; 4],
        input: FirstInput,
    ) -> Duration {
        let tickets = Arc::new(BufferTickets::new(256, is_encrypted));
        start_flood(&tickets, flood_input, 1).await;
        measure_wait(&tickets, address, (input, Duration::ZERO), true).await
    }

    #[tokio::test(start_paused = true)]
    async fn test_unfinished_requests_delay_no_connection_from_another_address() {
        for (is_encrypted, input) in [(false, Incomplete), (true, Incomplete), (true, Complete)] {
            assert_eq!(measure_wait_beside_flood(is_encrypted, input, CLIENT_ADDRESS, input).await, Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn test_unfinished_requests_delay_no_connection_with_a_known_key() {
        for flood_input in [Incomplete, Complete] {
            assert_eq!(measure_wait_beside_flood(false, flood_input, FLOOD_ADDRESS, KnownKey).await, Duration::ZERO);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn test_unfinished_requests_delay_no_connection_from_their_own_address() {
        for is_encrypted in [false, true] {
            let wait = measure_wait_beside_flood(is_encrypted, Incomplete, FLOOD_ADDRESS, Complete).await;
            assert_eq!(wait, Duration::ZERO, "is_encrypted={is_encrypted}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn test_input_that_arrives_in_parts_is_classified_again() {
        for (is_encrypted, input) in [(false, Complete), (false, KnownKey), (true, Complete)] {
            let (tickets, input_delay) = (Arc::new(BufferTickets::new(256, is_encrypted)), Duration::from_millis(50));
            start_flood(&tickets, Incomplete, ADDRESS_CLASS_COUNT).await;
            let wait = measure_wait(&tickets, FLOOD_ADDRESS, (input, input_delay), true).await;
            assert!(wait <= 2 * input_delay, "input={input:?}, wait={wait:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn test_connections_that_idle_after_an_unsigned_request_yield_to_a_health_check() {
        let wait = measure_wait_beside_flood(false, Complete, FLOOD_ADDRESS, Complete).await;
        assert!(wait < Duration::from_millis(500), "wait={wait:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn test_stalled_handshakes_from_many_addresses_delay_no_address_that_has_signed() {
        let (tickets, hello) = (Arc::new(BufferTickets::new(256, true)), (Complete, Duration::ZERO));
        measure_wait(&tickets, CLIENT_ADDRESS, hello, true).await;
        // An unsigned request does not admit the flood to the tickets of known clients.
        measure_wait(&tickets, FLOOD_ADDRESS, hello, false).await;
        start_flood(&tickets, Complete, 1).await;
        start_flood(&tickets, Complete, ADDRESS_CLASS_COUNT).await;
        assert_eq!(measure_wait(&tickets, CLIENT_ADDRESS, hello, true).await, Duration::ZERO);
    }

    #[tokio::test]
    async fn test_tickets_of_all_sets_fit_the_memory_bound() {
        for (max_count, is_encrypted, expected_count) in [(256, true, 256), (5_461, true, 5_461), (256, false, 768)] {
            let tickets = BufferTickets::new(max_count, is_encrypted);
            let sets = [&tickets.shared, &tickets.for_complete_input, &tickets.for_known_clients];
            let counts = sets.into_iter().chain(&tickets.reserved).map(|set| set.try_lock().unwrap().max_count);
            assert_eq!(counts.inspect(|count| assert!(*count > 0)).sum::<usize>(), expected_count);
        }
    }

    /// A ClientHello names no key.
    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "known issue 104")]
    async fn test_stalled_handshakes_delay_no_connection_from_their_own_address() {
        let wait = measure_wait_beside_flood(true, Complete, FLOOD_ADDRESS, Complete).await;
        assert_eq!(wait, Duration::ZERO, "known issue 104");
    }
}
