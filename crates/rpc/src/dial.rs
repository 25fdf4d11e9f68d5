//! Connects to an advertised address: at the IP addresses from DNS, and else at the hinted ones.
//!
//! Invariant: a dial has one handshake at a time. A peer that answered two would end the session when one is dropped.

use crate::address_book::AddressBook;
use crate::handshake::{Handshake, Hello, exchange_hellos};
use crate::tls::TlsEndpoints;
use coppicedb_protocol::parse_shard_address;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use rustc_hash::FxHashSet;
use std::{io, net::SocketAddr, time::Duration};
use tokio::{net::TcpStream, time::timeout};

/// Linux repeats a SYN every second at first and then backs off. A new dial after this long keeps the delay after a
/// partition heals near one second.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// Bounds the time by which an obsolete hint delays the result of a dial.
const HINT_CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A dial that has no connection yet checks for new hints at this interval.
const HINT_INTERVAL: Duration = Duration::from_millis(250);

async fn connect_socket(address: SocketAddr, connect_timeout: Duration) -> io::Result<TcpStream> {
    timeout(connect_timeout, TcpStream::connect(address)).await?
}

async fn connect_by_name(address: &str, address_book: &AddressBook) -> io::Result<TcpStream> {
    let mut last_error = None;
    for socket_address in address_book.resolve_address(address).await? {
        match connect_socket(socket_address, CONNECT_TIMEOUT).await {
            Ok(socket) => return Ok(socket),
            Err(error) => last_error = Some(error),
        }
    }
    Err(last_error.unwrap_or_else(|| io::Error::other(format!("address={address} resolves to no IP address"))))
}

/// Connects to `hello.destination` and exchanges hellos. If no process that advertises that address answers, it returns
/// the result for the IP address from DNS: an error, or the hello of a process that advertises another address.
pub(crate) async fn dial_peer(
    hello: Hello,
    tls: Option<TlsEndpoints>,
    address_book: &AddressBook,
) -> io::Result<Handshake> {
    let (address, _) = parse_shard_address(&hello.destination);
    let mut connects = FuturesUnordered::new();
    connects.push(connect_by_name(address, address_book).map(|socket| (socket, false)).boxed());
    let mut dialed_addresses = FxHashSet::default();
    let mut dns_result = None;
    while !connects.is_empty() {
        if let Ok(Some((socket, is_hint))) = timeout(HINT_INTERVAL, connects.next()).await {
            dialed_addresses.extend(socket.iter().flat_map(TcpStream::peer_addr));
            match async { exchange_hellos(socket?, &hello, tls.as_ref()).await }.await {
                Ok((stream, reply)) if reply.source == hello.destination => return Ok((stream, reply)),
                _ if is_hint => {}
                result => dns_result = Some(result),
            }
        }
        for hint in address_book.list_hinted_addresses(address) {
            if dialed_addresses.insert(hint) {
                connects.push(connect_socket(hint, HINT_CONNECT_TIMEOUT).map(|socket| (socket, true)).boxed());
            }
        }
    }
    dns_result.expect("connect_by_name has finished")
}
