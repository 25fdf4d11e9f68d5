//! Peer transport over TCP and TLS.
