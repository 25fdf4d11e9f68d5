//! DynamoDB wire protocol: HTTP, SigV4, validation and errors.
//!
//! A process creates one [`ServerConfig`]. Each of its threads creates a [`Server`] around a [`Backend`], and serves
//! accepted connections with it on a current-thread tokio runtime.

mod arrival;
mod authentication;
mod backend;
mod chunked;
mod connection;
mod credentials;
mod error;
mod expiry;
mod gzip;
mod large_requests;
mod message;
mod operations;
mod role;
mod sdk;
mod server;
mod sigv4;
mod table_cache;
mod target;

pub use arrival::{ArrivalClock, DatedStream};
pub use backend::{Backend, BackupState, OtherRequest, OtherResponse, TableStatistics};
pub use credentials::{AccessKey, CredentialStore, Credentials, CredentialsError};
pub use role::Role;
pub use server::{Server, ServerConfig};
pub use sigv4::{SignatureHeaders, Signer};
pub use target::Operation;
