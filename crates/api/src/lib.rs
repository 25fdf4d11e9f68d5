//! DynamoDB wire protocol: HTTP, SigV4, validation and errors.
//!
//! A process creates one [`ServerConfig`]. Each of its threads creates a [`Server`] around a [`Backend`], and serves
//! accepted connections with it on a current-thread tokio runtime.

mod arrival;
mod audit;
mod authentication;
mod backend;
mod chunked;
mod connection;
mod credentials;
mod error;
mod gzip;
mod input;
mod large_requests;
mod log_limit;
mod message;
mod operations;
mod permissions;
mod preload;
mod request_context;
mod sdk;
mod send_time;
mod server;
mod sigv4;
mod table_cache;
mod target;

pub use arrival::{ArrivalClock, ConnectionDates, DatedStream};
pub use audit::AuditLog;
pub use backend::{Backend, BackupState, OtherRequest, OtherResponse, TableStatistics};
pub use credentials::{AccessKey, CredentialStore, Credentials, CredentialsError};
pub use log_limit::LogLimit;
pub use permissions::{Permissions, Role, TablePatterns};
pub use preload::box_with_preload;
pub use request_context::RequestRecord;
pub use server::{Server, ServerConfig};
pub use sigv4::{SignatureHeaders, Signer};
pub use target::Operation;
