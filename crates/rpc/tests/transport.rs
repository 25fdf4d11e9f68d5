//! Transports that talk to each other over loopback sockets.

use coppicedb_protocol::PeerAddress;
use coppicedb_rpc::{ClusterKey, Event, MAX_FRAME_SIZE_BYTES, PeerAcceptor, Transport};
use std::{future::poll_fn, task::Poll, time::Duration};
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
    let (acceptor, mut transports) = PeerAcceptor::new(&address, key, 1);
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
    endpoints[source_index].transport.send_frame(&address, payload);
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
    endpoints[0].transport.send_frame(&address, b"lost");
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
    successor.transport = PeerAcceptor::new(&successor.address, None, 1).1.remove(0);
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
    endpoints[0].transport.send_frame(&alias, b"alias");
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
