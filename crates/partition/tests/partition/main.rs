//! Scenario tests of data group leaders on an in-memory store.

mod harness;
mod migration;
mod queues;
mod shape;
mod transactions;
