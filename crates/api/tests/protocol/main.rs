//! Tests of the wire protocol, through connections to a server with an in-memory backend.

mod authentication;
mod backend;
mod batches;
mod client;
mod connection;
mod deadlines;
mod delayed_writes;
mod encodings;
mod fuzz;
mod half_close;
mod items;
mod legacy_limits;
mod local_indexes;
mod memory;
mod pages;
mod refusals;
mod replaced_tables;
mod stream_archive;
mod tables;
mod transactions;
