//! Reads a group from the replicas of stopped nodes, each key from the most recent replica that has not lost it.
//!
//! The whole of the most recent log is applied, since a follower can hold acknowledged entries without knowing their
//! commit. The other replicas apply the same entries where their logs reach that one.

mod replica;

use std::cmp::Reverse;

use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupStore, LogIndex, Term};
use coppicedb_storage::{StorageError, Visitor};
use raft::eraftpb::Entry;

pub use self::replica::SalvagedReplica;
pub(crate) use self::replica::SalvagedStorage;
use crate::lost_ranges::LostRanges;

/// A group's store, for reads only.
pub struct SalvagedStore {
    /// In the order of preference, each with whether it has applied the most recent log.
    replicas: Vec<(SalvagedReplica, bool)>,
    /// For each replica, the entries that it has yet to apply.
    uncommitted_entries: Vec<Vec<Entry>>,
    retained_column: Column,
    has_quorum: bool,
    unreadable_ranges: LostRanges,
}

impl SalvagedStore {
    /// Takes at least one replica of one group, and applies the entries that are known to be committed. Keys of `retained_column` that the unapplied entries delete stay.
    pub fn new(mut replicas: Vec<SalvagedReplica>, retained_column: Column) -> Self {
        replicas.sort_by_key(|replica| (Reverse(replica.core.get_last_position()), replica.core.raft.raft_log.applied));
        let newest = &replicas[0].core;
        let last_configuration = newest.get_log().iterate_configurations_after(newest.raft.raft_log.applied).last();
        let configuration = last_configuration.as_ref().unwrap_or(newest.get_configuration());
        let has_quorum = configuration
            .has_quorum(|id| replicas.iter().any(|replica| replica.core.id == id && !replica.is_truncated));
        let logs: Vec<_> = replicas.iter().map(|replica| replica.list_entries_up_to(newest)).collect();
        let commit_index = replicas.iter().map(|replica| replica.core.raft.raft_log.committed).max().unwrap_or(0);
        let mut logs: Vec<_> = replicas.into_iter().zip(logs).collect();
        logs.sort_by_key(|(_, log)| log.is_err());
        let apply_committed_entries = |(mut replica, log): (SalvagedReplica, Result<Vec<Entry>, Vec<Entry>>)| {
            let is_newest = log.is_ok();
            let (Ok(mut entries) | Err(mut entries)) = log;
            let uncommitted_entries = entries.split_off(entries.partition_point(|entry| entry.index <= commit_index));
            replica.apply_entries(&entries, retained_column);
            ((replica, is_newest), uncommitted_entries)
        };
        let (replicas, uncommitted_entries) = logs.into_iter().map(apply_committed_entries).unzip();
        Self { replicas, uncommitted_entries, retained_column, has_quorum, unreadable_ranges: LostRanges::default() }
    }

    /// Applies the rest of the most recent log. Without a quorum, a later leader can have replaced those entries.
    pub fn apply_uncommitted_entries(&mut self) {
        for ((replica, _), entries) in self.replicas.iter_mut().zip(self.uncommitted_entries.drain(..)) {
            replica.apply_entries(&entries, self.retained_column);
        }
    }

    /// Returns whether the replicas are a majority of the voters, so that the store has every committed entry.
    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    /// Returns an error other than damage that a read has met.
    pub fn check_failure(&self) -> Result<(), StorageError> {
        self.replicas.iter().find_map(|(replica, _)| replica.get_failure()).map_or(Ok(()), Err)
    }

    /// Returns the ranges that reads have skipped, or have taken from a replica that lacks entries.
    pub fn iterate_unreadable_ranges(&self) -> impl Iterator<Item = (Column, KeyRange)> {
        self.unreadable_ranges.iterate_ranges()
    }

    /// Returns a prefix of `range`, and the index of the best replica for it.
    fn choose_replica(&self, column: Column, mut range: KeyRange) -> (KeyRange, Option<usize>) {
        for (index, (replica, _)) in self.replicas.iter().enumerate() {
            match replica.core.lost_ranges.find_intact_range(column, &range) {
                Some(intact) if intact.start == range.start => return (intact, Some(index)),
                Some(intact) => range.end = intact.start,
                None => {}
            }
        }
        (range, None)
    }

    fn scan_forward(&mut self, column: Column, range: &KeyRange, visit: &mut Visitor<'_>) {
        let mut unread = range.clone();
        while !unread.is_empty() {
            let (part, index) = self.choose_replica(column, unread.clone());
            if index.is_none_or(|index| !self.replicas[index].1) {
                self.unreadable_ranges.add_ranges([(column, part.clone())]);
            }
            let next_key = match index {
                Some(index) => self.replicas[index].0.scan_range(column, &part, visit),
                None => Some(part.end),
            };
            let Some(next_key) = next_key else { return };
            unread.start = next_key;
        }
    }
}

impl GroupStore for SalvagedStore {
    fn get(&mut self, column: Column, key: &[u8]) -> Option<Bytes> {
        let range = KeyRange::from_key(key);
        let mut result = None;
        self.scan_forward(column, &range, &mut |_, value| {
            result = Some(Bytes::copy_from_slice(value));
            false
        });
        result
    }

    fn scan(&mut self, column: Column, range: &KeyRange, direction: Direction, visitor: &mut Visitor<'_>) {
        if direction == Direction::Forward {
            return self.scan_forward(column, range, visitor);
        }
        let mut entries = Vec::new();
        self.scan_forward(column, range, &mut |key, value| {
            entries.push((key.to_vec(), value.to_vec()));
            true
        });
        entries.iter().rev().all(|(key, value)| visitor(key, value));
    }

    fn write(&mut self, effect: Effect) {
        unreachable!("a salvage does not write effect={effect:?}");
    }

    fn take_read_dependency(&mut self) -> LogIndex {
        0
    }

    fn get_write_index(&self) -> LogIndex {
        0
    }

    fn get_commit_index(&self) -> LogIndex {
        0
    }

    fn get_term(&self) -> Term {
        0
    }
}
