//! Raft replication of key-value effects, with rejoin and snapshots.
