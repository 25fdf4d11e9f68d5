//! Peer transport over TCP and TLS.
//!
//! [`Transport`] carries frames between advertised addresses. It is polled by the thread that owns the node, so a frame
//! crosses no other thread. Frames to one peer arrive in order and at most once. After a gap, the sender gets
//! [`Event::Disconnected`].

mod connection;
mod frame;
mod handshake;
mod tls;
mod transport;

pub use frame::MAX_FRAME_SIZE_BYTES;
pub use tls::{ClusterKey, ClusterKeyError, create_crypto_provider};
pub use transport::{Event, Transport, TransportCounters};
