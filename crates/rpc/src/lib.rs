//! Peer transport over TCP and TLS.
//!
//! [`Transport`] carries frames between advertised addresses. Each shard of a process polls one, and a
//! [`PeerAcceptor`] gives each its incoming connections. Frames to one peer arrive in order and at most once. After a
//! gap, the sender gets [`Event::Disconnected`].

mod acceptor;
mod address_book;
mod address_check;
mod cluster_key;
mod connection;
mod dial;
mod frame;
mod handshake;
mod output;
mod tls;
mod transport;

pub use acceptor::PeerAcceptor;
pub use address_book::Resolver;
pub use address_check::AddressCheck;
pub use cluster_key::{ClusterKey, ClusterKeyError, INIT_TOKEN_PREFIX, InitTokenDigest};
pub use frame::MAX_FRAME_SIZE_BYTES;
pub use tls::create_crypto_provider;
pub use transport::{Event, Transport, TransportCounters};
