//! Opening a connection: TCP, then TLS if there is a cluster key, then one [`Hello`] in each direction.
//!
//! The dialer sends no frame before it has the acceptor's hello, so an abandoned dial never delivers one.
//! A reply that opens no session is followed by the acceptor's node id.

use crate::address_book::AddressHints;
use crate::frame::{Checksum, HEADER_SIZE_BYTES, append_frame, parse_payload_size, take_frame};
use crate::tls::TlsEndpoints;
use coppicedb_protocol::{NodeId, PeerAddress, decode, encode};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::{io, os::fd::AsFd, time::Duration};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tokio_rustls::rustls::pki_types::ServerName;

const MAGIC: &[u8; 7] = b"COPPICE";
/// The version of the handshake and of the framing. A frame's payload has its own version; see `docs/internals/formats.md`.
const WIRE_VERSION: u8 = 2;
const MAX_HELLO_SIZE_BYTES: usize = 1024;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection is closed when sent data stays unacknowledged for this long. An idle connection sends nothing.
#[cfg(target_os = "linux")]
const UNACKNOWLEDGED_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets TLS encrypt a whole turn's frames before it writes to the socket.
const TLS_BUFFER_LIMIT_BYTES: usize = 1 << 20;

pub(crate) trait Stream: AsyncRead + AsyncWrite + Send + Unpin {
    fn get_socket_mut(&mut self) -> &mut TcpStream;

    /// Makes the calling thread's runtime poll the socket, instead of the one that accepted it.
    fn register_with_current_runtime(&mut self) -> io::Result<()> {
        let socket = self.get_socket_mut();
        *socket = TcpStream::from_std(socket.as_fd().try_clone_to_owned()?.into())?;
        Ok(())
    }
}

impl Stream for TcpStream {
    fn get_socket_mut(&mut self) -> &mut TcpStream {
        self
    }
}

impl Stream for TlsStream<TcpStream> {
    fn get_socket_mut(&mut self) -> &mut TcpStream {
        self.get_mut().0
    }
}

/// Identifies one side's state for one peer, from one disconnect to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SessionId {
    /// Random for each process.
    pub(crate) incarnation: u64,
    /// Grows within a process.
    pub(crate) sequence: u64,
}

/// The first message in each direction.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    /// The advertised address of the sender.
    pub(crate) source: PeerAddress,
    /// The address under which the sender knows the receiver.
    pub(crate) destination: PeerAddress,
    pub(crate) session_id: SessionId,
    /// An optional suffix of the encoding. Releases without hints ignore it.
    #[serde(skip)]
    pub(crate) hints: AddressHints,
}

impl Hello {
    pub(crate) fn append_to(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(MAGIC);
        buffer.push(WIRE_VERSION);
        append_frame(&encode(&(self, &self.hints)), Checksum::Xxh3, buffer);
    }

    /// Writes the hello, and then `node_id` in a frame of its own.
    pub(crate) async fn write_to(&self, stream: &mut dyn Stream, node_id: Option<NodeId>) -> io::Result<()> {
        let mut buffer = Vec::new();
        self.append_to(&mut buffer);
        if let Some(node_id) = node_id {
            append_frame(&encode(&node_id), Checksum::Xxh3, &mut buffer);
        }
        stream.write_all(&buffer).await?;
        stream.flush().await
    }

    async fn read_from(stream: &mut dyn Stream) -> io::Result<Self> {
        let create_error = |message: String| io::Error::new(io::ErrorKind::InvalidData, message);
        let mut preamble = [0; MAGIC.len() + 1];
        // A peer that expects TLS closes the connection after a plaintext hello.
        stream.read_exact(&mut preamble).await.map_err(|error| match error.kind() {
            io::ErrorKind::UnexpectedEof => {
                create_error("the peer sent no hello: it stopped, or only one side has a --cluster-key-file".into())
            }
            _ => error,
        })?;
        let [magic @ .., version] = &preamble;
        if magic != MAGIC {
            return Err(create_error("not a CoppiceDB peer, or only one side has a --cluster-key-file".into()));
        }
        if *version != WIRE_VERSION {
            return Err(create_error(format!("peer has wire_version={version}, expected {WIRE_VERSION}")));
        }
        let payload = read_payload(stream).await?;
        decode(&payload).map(|(hello, hints)| Self { hints, ..hello }).or_else(|_| decode_payload(&payload))
    }
}

pub(crate) async fn read_handshake_frame<T: DeserializeOwned>(stream: &mut dyn Stream) -> io::Result<T> {
    decode_payload(&read_payload(stream).await?)
}

async fn read_payload(stream: &mut dyn Stream) -> io::Result<Vec<u8>> {
    let mut header = [0; HEADER_SIZE_BYTES];
    stream.read_exact(&mut header).await?;
    let mut frame = header.to_vec();
    frame.resize(HEADER_SIZE_BYTES + parse_payload_size(&header, MAX_HELLO_SIZE_BYTES)?, 0);
    stream.read_exact(&mut frame[HEADER_SIZE_BYTES..]).await?;
    Ok(take_frame(&mut frame.as_slice(), Checksum::Xxh3)?.unwrap_or_default().to_vec())
}

fn decode_payload<T: DeserializeOwned>(payload: &[u8]) -> io::Result<T> {
    decode(payload).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, format!("malformed hello: {error}")))
}

/// A stream, and the hello that was read from it.
pub(crate) type Handshake = (Box<dyn Stream>, Hello);

fn configure_socket(socket: &TcpStream) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket2::SockRef::from(socket).set_tcp_user_timeout(Some(UNACKNOWLEDGED_TIMEOUT))?;
    socket.set_nodelay(true)
}

/// Sends `hello` on a dialed `socket`, and reads the reply.
pub(crate) async fn exchange_hellos(
    socket: TcpStream,
    hello: &Hello,
    tls: Option<&TlsEndpoints>,
) -> io::Result<Handshake> {
    configure_socket(&socket)?;
    let ip_address = socket.peer_addr()?.ip();
    let handshake = async {
        let mut stream: Box<dyn Stream> = match tls {
            Some(tls) => {
                let mut stream = tls.connector.connect(ServerName::from(ip_address), socket).await?;
                stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_LIMIT_BYTES));
                Box::new(TlsStream::from(stream))
            }
            None if ip_address.to_canonical().is_loopback() => Box::new(socket),
            None => return Err(io::Error::other("a peer that is not on loopback requires --cluster-key-file")),
        };
        hello.write_to(&mut *stream, None).await?;
        let reply = Hello::read_from(&mut *stream).await?;
        Ok((stream, reply))
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Reads the dialer's hello. The caller sends the reply.
pub(crate) async fn accept_peer(socket: TcpStream, tls: Option<TlsEndpoints>) -> io::Result<Handshake> {
    configure_socket(&socket)?;
    let handshake = async {
        let mut stream: Box<dyn Stream> = match tls {
            Some(tls) => {
                let mut stream = tls.acceptor.accept(socket).await?;
                stream.get_mut().1.set_buffer_limit(Some(TLS_BUFFER_LIMIT_BYTES));
                Box::new(TlsStream::from(stream))
            }
            None => Box::new(socket),
        };
        let hello = Hello::read_from(&mut *stream).await?;
        Ok((stream, hello))
    };
    tokio::time::timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::address_book::{AddressBook, create_system_resolver};
    use tokio::net::TcpListener;

    async fn transfer_hello(bytes: &[u8]) -> io::Result<Hello> {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut sender = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        sender.write_all(bytes).await.unwrap();
        Hello::read_from(&mut listener.accept().await.unwrap().0).await
    }

    #[tokio::test]
    async fn test_largest_hello_is_read_with_and_without_hints() {
        let ip = std::net::Ipv6Addr::from_bits(u128::MAX).into();
        let address_book = AddressBook::new(create_system_resolver(), ip);
        (100..200).for_each(|index| address_book.record_hints(&format!("{index}"), AddressHints::default(), ip));
        let source: PeerAddress = format!("{}:65535/255", "a".repeat(254)).into();
        let session_id = SessionId { incarnation: u64::MAX, sequence: u64::MAX };
        let hello = Hello { destination: source.clone(), source, session_id, hints: address_book.get_own_hints() };
        let mut with_hints = Vec::new();
        hello.append_to(&mut with_hints);
        let mut without_hints = with_hints[..=MAGIC.len()].to_vec();
        append_frame(&encode(&hello), Checksum::Xxh3, &mut without_hints);
        for bytes in [with_hints, without_hints] {
            assert_eq!(transfer_hello(&bytes).await.unwrap().session_id, session_id);
        }
    }

    #[tokio::test]
    async fn test_hello_of_another_wire_version_is_refused() {
        let session_id = SessionId { incarnation: 1, sequence: 2 };
        for version in [WIRE_VERSION - 1, WIRE_VERSION, WIRE_VERSION + 1] {
            let mut buffer = Vec::new();
            Hello { source: "a:1".into(), destination: "b:1".into(), session_id, hints: AddressHints::default() }
                .append_to(&mut buffer);
            buffer[MAGIC.len()] = version;
            let result = transfer_hello(&buffer).await;
            let message = format!("peer has wire_version={version}, expected {WIRE_VERSION}");
            let expected = if version == WIRE_VERSION { Ok(session_id) } else { Err(message) };
            assert_eq!(result.map(|hello| hello.session_id).map_err(|error| error.to_string()), expected);
        }
    }
}
