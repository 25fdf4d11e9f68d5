//! Scenario tests of data group leaders on an in-memory store.

mod archive;
mod cold_ranges;
mod entry_sizes;
mod escrow_reads;
mod evaluation_limits;
mod expiry;
mod feeds;
mod harness;
mod intent_ages;
mod loading;
mod migration;
mod migration_progress;
mod older_records;
mod ordered_puts;
mod pause;
mod pending_updates;
mod queues;
mod read_barriers;
mod read_locks;
mod removals;
mod replays;
mod retention;
mod revocations;
mod salvage;
mod shape;
mod transactions;
