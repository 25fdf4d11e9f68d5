//! Detects that a process's advertised address leads to another process which advertises it too, and asks
//! which node runs at another address.
//!
//! Peers keep one session for each address, so two such processes would keep closing each other's connections.

use crate::address_book::{AddressBook, AddressHints};
use crate::dial::dial_peer;
use crate::handshake::{Handshake, Hello, SessionId, read_handshake_frame};
use crate::tls::TlsEndpoints;
use coppicedb_protocol::{NodeId, PeerAddress};
use std::{io, time::Duration};

/// Dials addresses without opening a session.
pub struct AddressCheck {
    pub(crate) address: PeerAddress,
    /// That of the transport of shard 0.
    pub(crate) incarnation: u64,
    pub(crate) tls: Option<TlsEndpoints>,
    /// Has no hints, because the checks ask which process DNS leads to.
    pub(crate) address_book: AddressBook,
}

impl AddressCheck {
    /// Returns whether another process answered as the owner of the address within `timeout`. A failed dial shows
    /// nothing, since a process need not be able to reach itself.
    pub async fn is_address_taken(&self, timeout: Duration) -> bool {
        let Ok(Ok((_, reply))) = tokio::time::timeout(timeout, self.probe_address(&self.address)).await else {
            return false;
        };
        reply.source == self.address && reply.session_id.incarnation != self.incarnation
    }

    /// Returns the id of the node at `address`, if it has the same cluster key and answers within `timeout`.
    pub async fn fetch_node_id(&self, address: &PeerAddress, timeout: Duration) -> Option<NodeId> {
        let exchange = async { read_handshake_frame(&mut *self.probe_address(address).await?.0).await };
        tokio::time::timeout(timeout, exchange).await.ok()?.ok()
    }

    async fn probe_address(&self, address: &PeerAddress) -> io::Result<Handshake> {
        // A transport opens no session for a hello that names another destination, or its own address as the source
        // with another incarnation. That includes the process's own transport.
        let session_id = SessionId { incarnation: !self.incarnation, sequence: 0 };
        let hello =
            Hello { source: address.clone(), destination: address.clone(), session_id, hints: AddressHints::default() };
        dial_peer(hello, self.tls.clone(), &self.address_book).await
    }
}
