//! Detects that a process's advertised address leads to another process which advertises it too.
//!
//! Peers keep one session for each address, so two such processes would keep closing each other's connections.

use crate::handshake::{Hello, SessionId, dial_peer};
use crate::tls::TlsEndpoints;
use coppicedb_protocol::PeerAddress;
use std::time::Duration;

/// Dials the process's own address.
pub struct AddressCheck {
    pub(crate) address: PeerAddress,
    /// That of the transport of shard 0.
    pub(crate) incarnation: u64,
    pub(crate) tls: Option<TlsEndpoints>,
}

impl AddressCheck {
    /// Returns whether another process answered as the owner of the address within `timeout`. A failed dial shows
    /// nothing, since a process need not be able to reach itself.
    pub async fn is_address_taken(&self, timeout: Duration) -> bool {
        // With another incarnation, the process's own transport only replies too, and opens no session.
        let session_id = SessionId { incarnation: !self.incarnation, sequence: 0 };
        let hello = Hello { source: self.address.clone(), destination: self.address.clone(), session_id };
        let Ok(Ok((_, reply))) = tokio::time::timeout(timeout, dial_peer(hello, self.tls.clone())).await else {
            return false;
        };
        reply.source == self.address && reply.session_id.incarnation != self.incarnation
    }
}
