//! Tests of several hosts on a simulated network and simulated disks.

mod bulk_pacing;
mod concurrent_moves;
mod disk_proofs;
mod exhausted_disks;
mod file_copies;
mod harness;
mod member_health;
mod mixed_logs;
mod random_faults;
mod rejoin;
mod repair;
mod replication;
mod spilled_entries;
mod stalled_store;
