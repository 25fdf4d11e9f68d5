//! Transports that talk to each other over loopback sockets.

use coppicedb_protocol::PeerAddress;
use coppicedb_rpc::{ClusterKey, Event, MAX_FRAME_SIZE_BYTES, PeerAcceptor, Transport};
use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::{future::poll_fn, io, task::Poll, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

const TIMEOUT: Duration = Duration::from_secs(60);

struct Endpoint {
    address: PeerAddress,
    transport: Transport,
    /// Dropping it closes the port.
    _accept_task: JoinSet<()>,
    frames: Vec<(PeerAddress, Vec<u8>)>,
    disconnects: Vec<PeerAddress>,
}

async fn create_endpoint(listen_address: &str, key: Option<&ClusterKey>) -> Endpoint {
    let listener = TcpListener::bind(listen_address).await.unwrap();
    let address: PeerAddress = listener.local_addr().unwrap().to_string().into();
    let (acceptor, transports) = PeerAcceptor::new(&address, Ipv4Addr::LOCALHOST.into(), key, 1);
    start_endpoint(address, listener, acceptor, transports)
}

fn start_endpoint(
    address: PeerAddress,
    listener: TcpListener,
    acceptor: PeerAcceptor,
    mut transports: Vec<Transport>,
) -> Endpoint {
    let mut accept_task = JoinSet::new();
    accept_task.spawn(acceptor.accept_peers(listener).unwrap());
    Endpoint {
        address,
        transport: transports.remove(0),
        _accept_task: accept_task,
        frames: Vec::new(),
        disconnects: Vec::new(),
    }
}

async fn create_pair(keys: [Option<&ClusterKey>; 2]) -> [Endpoint; 2] {
    [create_endpoint("127.0.0.1:0", keys[0]).await, create_endpoint("127.0.0.1:0", keys[1]).await]
}

fn send_frame(endpoints: &mut [Endpoint], source_index: usize, destination_index: usize, payload: &[u8]) {
    let address = endpoints[destination_index].address.clone();
    endpoints[source_index].transport.send_frame(&address, payload.to_vec());
}

async fn poll_until(endpoints: &mut [Endpoint], condition: impl Fn(&[Endpoint]) -> bool) {
    let polling = poll_fn(|context| {
        for Endpoint { transport, frames, disconnects, .. } in endpoints.iter_mut() {
            transport.flush_frames();
            transport.poll_events(context, |event| match event {
                Event::Frame(address, payload) => frames.push((address.clone(), payload.to_vec())),
                Event::Disconnected(address) => disconnects.push(address.clone()),
            });
        }
        if condition(endpoints) { Poll::Ready(()) } else { Poll::Pending }
    });
    tokio::time::timeout(TIMEOUT, polling).await.expect("the condition was not reached");
}

#[tokio::test]
async fn test_simultaneous_dials_deliver_frames_in_order() {
    let key = ClusterKey::generate_key();
    for key in [None, Some(&key)] {
        let mut endpoints = create_pair([key, key]).await;
        let payloads: Vec<Vec<u8>> =
            (0..100).map(|index| vec![index as u8; (index % 23) * (index % 23) * 4001]).collect();
        for payload in &payloads {
            send_frame(&mut endpoints, 0, 1, payload);
            send_frame(&mut endpoints, 1, 0, payload);
        }
        poll_until(&mut endpoints, |all| all.iter().all(|endpoint| endpoint.frames.len() >= payloads.len())).await;
        for endpoint in &endpoints {
            assert!(endpoint.frames.iter().map(|(_, payload)| payload).eq(&payloads));
            assert_eq!(endpoint.disconnects, []);
        }
    }
}

#[tokio::test]
async fn test_reply_uses_same_connection() {
    let mut endpoints = create_pair([None, None]).await;
    send_frame(&mut endpoints, 0, 1, b"request");
    poll_until(&mut endpoints, |all| !all[1].frames.is_empty()).await;
    send_frame(&mut endpoints, 1, 0, b"reply");
    poll_until(&mut endpoints, |all| !all[0].frames.is_empty()).await;
    assert_eq!(endpoints[0].frames, [(endpoints[1].address.clone(), b"reply".to_vec())]);
    assert_eq!(endpoints.map(|endpoint| endpoint.transport.count_connections()), [1, 1]);
}

#[tokio::test]
async fn test_closed_and_refused_connections_are_reported_and_replaced() {
    let mut endpoints = Vec::from(create_pair([None, None]).await);
    send_frame(&mut endpoints, 0, 1, b"first");
    poll_until(&mut endpoints, |all| !all[1].frames.is_empty()).await;
    let address = endpoints.pop().unwrap().address;
    poll_until(&mut endpoints, |all| all[0].disconnects.len() == 1).await;
    endpoints[0].transport.send_frame(&address, b"lost".to_vec());
    poll_until(&mut endpoints, |all| all[0].disconnects.len() == 2).await;

    endpoints.push(create_endpoint(&address, None).await);
    send_frame(&mut endpoints, 0, 1, b"second");
    poll_until(&mut endpoints, |all| !all[1].frames.is_empty()).await;
    assert_eq!(endpoints[1].frames, [(endpoints[0].address.clone(), b"second".to_vec())]);
}

#[tokio::test]
async fn test_restarted_peer_replaces_connection_that_never_closed() {
    let mut endpoints = Vec::from(create_pair([None, None]).await);
    send_frame(&mut endpoints, 1, 0, b"before");
    poll_until(&mut endpoints, |all| all[0].frames.len() == 1).await;
    let silent_endpoint = endpoints.pop().unwrap();
    let mut successor = create_endpoint("127.0.0.1:0", None).await;
    successor.address = silent_endpoint.address.clone();
    successor.transport = PeerAcceptor::new(&successor.address, Ipv4Addr::LOCALHOST.into(), None, 1).1.remove(0);
    endpoints.push(successor);

    send_frame(&mut endpoints, 1, 0, b"after");
    poll_until(&mut endpoints, |all| all[0].frames.len() == 2).await;
    assert_eq!(endpoints[0].disconnects, std::slice::from_ref(&silent_endpoint.address));
    send_frame(&mut endpoints, 0, 1, b"reply");
    poll_until(&mut endpoints, |all| all[1].frames.len() == 1).await;
}

#[tokio::test]
async fn test_alias_and_own_address_are_reachable() {
    let mut endpoints = create_pair([None, None]).await;
    let alias = endpoints[1].address.replace("127.0.0.1", "localhost").into();
    endpoints[0].transport.send_frame(&alias, b"alias".to_vec());
    send_frame(&mut endpoints, 0, 1, b"advertised");
    send_frame(&mut endpoints, 0, 0, b"own");
    poll_until(&mut endpoints, |all| all[0].frames.len() == 1 && all[1].frames.len() == 2).await;
    assert!(endpoints.iter().all(|endpoint| endpoint.disconnects.is_empty()));
}

#[tokio::test]
async fn test_mismatched_keys_exchange_no_frames() {
    let key = ClusterKey::generate_key();
    let other_key = ClusterKey::generate_key();
    for other_key in [None, Some(&other_key)] {
        let mut endpoints = create_pair([Some(&key), other_key]).await;
        send_frame(&mut endpoints, 0, 1, b"secret");
        send_frame(&mut endpoints, 1, 0, b"secret");
        poll_until(&mut endpoints, |all| all.iter().all(|endpoint| !endpoint.disconnects.is_empty())).await;
        assert!(endpoints.iter().all(|endpoint| endpoint.frames.is_empty()));
    }
}

#[tokio::test]
async fn test_full_send_queue_is_reported_as_disconnect() {
    let mut endpoints = create_pair([None, None]).await;
    let payload = vec![0; MAX_FRAME_SIZE_BYTES];
    for _ in 0..3 {
        send_frame(&mut endpoints, 0, 1, &payload);
    }
    poll_until(&mut endpoints, |all| !all[0].disconnects.is_empty()).await;
    assert_eq!(endpoints[1].frames, []);
}

/// Release 0.2.0 logged a refusal that quoted a request of 16 MB with six bytes for each of its own.
#[tokio::test]
async fn test_frame_holds_the_largest_log_entry_of_earlier_releases() {
    let mut endpoints = create_pair([None, None]).await;
    send_frame(&mut endpoints, 0, 1, &vec![0; (6 * 16 + 1) << 20]);
    send_frame(&mut endpoints, 0, 1, b"next");
    poll_until(&mut endpoints, |all| all[1].frames.len() == 2 || !all[0].disconnects.is_empty()).await;
    assert_eq!(endpoints[1].frames.len(), 2);
}

#[tokio::test]
async fn test_malformed_handshake_is_closed() {
    let endpoint = create_endpoint("127.0.0.1:0", None).await;
    for request in [&b"GET / HT"[..], b"COPPICE\x7f", b"COPPICE\x02\xff\xff\xff\xff\0\0\0\0"] {
        let mut stream = TcpStream::connect(&*endpoint.address).await.unwrap();
        stream.write_all(request).await.unwrap();
        assert_eq!(stream.read(&mut [0; 1]).await.unwrap(), 0);
    }
}

#[tokio::test]
async fn test_peer_is_backlogged_until_it_has_read_its_frames() {
    let mut endpoints = create_pair([None, None]).await;
    send_frame(&mut endpoints, 0, 1, b"first");
    poll_until(&mut endpoints, |all| all[1].frames.len() == 1).await;
    send_frame(&mut endpoints, 0, 1, &vec![0; MAX_FRAME_SIZE_BYTES]);
    endpoints[0].transport.flush_frames();
    assert_eq!(endpoints[0].transport.list_backlogged_peers(), [endpoints[1].address.clone()]);
    poll_until(&mut endpoints, |all| all[1].frames.len() == 2).await;
    assert_eq!(endpoints[0].transport.list_backlogged_peers(), []);
}

/// A mock resolver that maps host names to addresses in 127.0.0.0/8.
#[derive(Clone)]
struct NameServer {
    /// By host name, the last bytes of its IP addresses.
    records: Arc<Mutex<HashMap<String, Vec<u8>>>>,
    delay: Duration,
    /// Holds, on 127.0.0.1, the port of all the endpoints.
    reservation: Arc<std::net::TcpListener>,
}

impl NameServer {
    fn new(delay: Duration, records: &[(&str, u8)]) -> Self {
        let reservation = std::net::TcpListener::bind("127.0.0.1:0").unwrap().into();
        let server = Self { records: Arc::default(), delay, reservation };
        records.iter().for_each(|&(name, host_number)| server.set_record(name, &[host_number]));
        server
    }

    fn set_record(&self, name: &str, host_numbers: &[u8]) {
        self.records.lock().unwrap().insert(self.format_address(name), host_numbers.into());
    }

    fn get_socket_address(&self, host_number: u8) -> SocketAddr {
        ([127, 0, 9, host_number], self.reservation.local_addr().unwrap().port()).into()
    }

    fn format_address(&self, name: &str) -> String {
        format!("{name}:{}", self.get_socket_address(0).port())
    }

    fn resolve_address(&self, address: &str) -> io::Result<Vec<SocketAddr>> {
        std::thread::sleep(self.delay);
        let host_numbers = self.records.lock().unwrap().get(address).cloned().ok_or(io::ErrorKind::NotFound)?;
        Ok(host_numbers.into_iter().map(|host_number| self.get_socket_address(host_number)).collect())
    }

    async fn create_endpoint(&self, name: &str, host_number: u8) -> Endpoint {
        let listener = TcpListener::bind(self.get_socket_address(host_number)).await.unwrap();
        let (address, server) = (self.format_address(name), self.clone());
        let resolver = Arc::new(move |address: &str| server.resolve_address(address));
        let (acceptor, transports) =
            PeerAcceptor::with_resolver(&address, listener.local_addr().unwrap().ip(), None, 1, resolver);
        start_endpoint(address.into(), listener, acceptor, transports)
    }
}

/// Asserts that one frame arrives without a disconnect.
async fn assert_delivery(endpoints: &mut [Endpoint], source_index: usize, destination_index: usize) {
    endpoints[source_index].disconnects.clear();
    endpoints[destination_index].frames.clear();
    send_frame(endpoints, source_index, destination_index, b"frame");
    poll_until(endpoints, |all| all[destination_index].frames.len() + all[source_index].disconnects.len() > 0).await;
    assert_eq!(endpoints[source_index].disconnects, []);
}

async fn poll_for(endpoints: &mut [Endpoint], duration: Duration) {
    tokio::time::timeout(duration, poll_until(endpoints, |_| false)).await.unwrap_err();
}

#[tokio::test]
async fn test_lookup_may_exceed_the_connect_timeout() {
    let server = NameServer::new(Duration::from_secs(6), &[]);
    server.set_record("b", &[3, 2]);
    assert_delivery(&mut [server.create_endpoint("a", 1).await, server.create_endpoint("b", 2).await], 0, 1).await;
}

#[tokio::test]
async fn test_peers_with_stale_or_missing_records_connect_through_hints() {
    // The record of `b` leads to no process, leads to `a`, or is missing.
    for stale_host_numbers in [&[9][..], &[1], &[]] {
        let server = NameServer::new(Duration::ZERO, &[("a", 1)]);
        server.set_record("b", stale_host_numbers);
        let mut endpoints = vec![server.create_endpoint("a", 1).await, server.create_endpoint("b", 2).await];
        assert_delivery(&mut endpoints, 1, 0).await;
        endpoints.push(server.create_endpoint("c", 3).await);
        assert_delivery(&mut endpoints, 2, 0).await;
        assert_delivery(&mut endpoints, 2, 1).await;
    }
}

#[tokio::test]
async fn test_hint_that_leads_to_another_process_is_ignored() {
    let server = NameServer::new(Duration::ZERO, &[("a", 1)]);
    let mut endpoints = vec![server.create_endpoint("a", 1).await, server.create_endpoint("b", 2).await];
    assert_delivery(&mut endpoints, 1, 0).await;
    let stopped_address = endpoints.pop().unwrap().address;
    poll_until(&mut endpoints, |all| all[0].disconnects.len() == 1).await;
    endpoints.push(server.create_endpoint("c", 2).await);
    endpoints[0].transport.send_frame(&stopped_address, b"lost".to_vec());
    poll_until(&mut endpoints, |all| all[0].disconnects.len() + all[1].frames.len() == 2).await;
    assert_eq!(endpoints[1].frames, []);
}

async fn create_three_endpoints(server: &NameServer) -> [Endpoint; 3] {
    [server.create_endpoint("a", 1).await, server.create_endpoint("b", 2).await, server.create_endpoint("c", 3).await]
}

#[tokio::test]
async fn test_alias_from_a_reused_ip_address_ends_once_dns_is_correct() {
    let server = NameServer::new(Duration::ZERO, &[("b", 3), ("c", 3)]);
    let mut endpoints = create_three_endpoints(&server).await;
    send_frame(&mut endpoints, 0, 1, b"misdirected");
    poll_until(&mut endpoints, |all| !all[2].frames.is_empty()).await;
    server.set_record("b", &[2]);
    let started_at = std::time::Instant::now();
    while endpoints[1].frames.is_empty() {
        assert!(started_at.elapsed() < TIMEOUT, "the frames for b still go to c");
        send_frame(&mut endpoints, 0, 1, b"frame");
        poll_for(&mut endpoints, Duration::from_millis(50)).await;
    }
    assert_eq!(endpoints[0].disconnects, [endpoints[1].address.clone()]);
}

#[tokio::test]
async fn test_late_stale_answer_does_not_redirect_a_connected_peer() {
    let server = NameServer::new(Duration::ZERO, &[("a", 1), ("b", 3), ("c", 3)]);
    let mut endpoints = create_three_endpoints(&server).await;
    // The dial to `b` reaches `c`, which answers only once it is polled.
    send_frame(&mut endpoints, 0, 1, b"first");
    poll_for(&mut endpoints[..2], Duration::from_millis(200)).await;
    assert_delivery(&mut endpoints[..2], 1, 0).await;
    poll_for(&mut endpoints, Duration::from_millis(200)).await;
    assert_delivery(&mut endpoints, 0, 1).await;
    assert_eq!(endpoints[2].frames, []);
}
