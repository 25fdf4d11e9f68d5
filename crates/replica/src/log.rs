//! A replica's Raft log. It lives in memory; the write-ahead log is read only at recovery.
//!
//! Invariant: every entry is appended to the write-ahead log before it enters this log, though it may not be synced.

use std::cell::Cell;
use std::collections::VecDeque;

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Effect, LogIndex, Term, decode_stored, encode};
use raft::eraftpb::{Entry, EntryType, Snapshot};
use raft::{GetEntriesContext, RaftState, StorageError};
use serde::{Deserialize, Serialize};

use crate::identity::{Configuration, LogPosition};

/// The content of an entry. The entry with which a leader starts its term has none.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Payload<K = Key, V = Bytes> {
    Effects(Vec<Effect<K, V>>),
    Configuration(Configuration),
    /// Every replica hashes its store at this entry.
    Checksum,
}

impl<'a> Payload<&'a [u8], &'a [u8]> {
    pub fn from_entry(entry: &'a Entry) -> Option<Self> {
        (!entry.data.is_empty()).then(|| decode_stored(&entry.data))
    }
}

impl Payload {
    /// Returns an entry whose term and index Raft has yet to assign.
    pub fn to_entry(&self) -> Entry {
        LogEntry { term: 0, is_configuration: matches!(self, Self::Configuration(_)), payload: encode(self) }
            .into_entry(0)
    }
}

/// An entry in a message or a record, where the preceding position implies its index.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub term: Term,
    pub is_configuration: bool,
    pub payload: Bytes,
}

impl From<&Entry> for LogEntry {
    fn from(entry: &Entry) -> Self {
        Self { term: entry.term, is_configuration: is_configuration(entry), payload: entry.data.clone() }
    }
}

impl LogEntry {
    pub fn estimate_encoded_bytes(&self) -> usize {
        size_of::<Term>() + self.payload.len()
    }

    /// Raft reads only the type of a configuration entry, to postpone campaigns until it is applied.
    pub fn into_entry(self, index: LogIndex) -> Entry {
        let entry_type = if self.is_configuration { EntryType::EntryConfChangeV2 } else { EntryType::EntryNormal };
        Entry { entry_type, term: self.term, index, data: self.payload, ..Entry::default() }
    }
}

pub(crate) fn is_configuration(entry: &Entry) -> bool {
    entry.entry_type == EntryType::EntryConfChangeV2
}

fn get_entry_bytes(entry: &Entry) -> usize {
    size_of::<Entry>() + entry.data.len()
}

/// The bytes that Raft may still read for messages that start at or before `last_index`.
#[derive(Clone, Copy)]
pub(crate) struct CatchUpLimit {
    pub last_index: LogIndex,
    pub remaining_bytes: usize,
    /// What the links to the receivers permit of `remaining_bytes`.
    pub link_bytes: usize,
    /// The bytes that were sent, and are not charged to those links yet.
    pub sent_bytes: usize,
}

impl CatchUpLimit {
    pub fn new(last_index: LogIndex) -> Self {
        Self { last_index, remaining_bytes: 0, link_bytes: 0, sent_bytes: 0 }
    }

    fn get_sendable_bytes(self) -> usize {
        self.remaining_bytes.min(self.link_bytes)
    }

    fn charge_entries(&mut self, size_bytes: usize) {
        self.remaining_bytes = self.remaining_bytes.saturating_sub(size_bytes);
        self.link_bytes = self.link_bytes.saturating_sub(size_bytes);
        self.sent_bytes += size_bytes;
    }
}

pub(crate) struct MemoryLog {
    /// The position before the first entry.
    base: LogPosition,
    entries: VecDeque<Entry>,
    size_bytes: usize,
    appended_bytes: usize,
    are_entries_withheld: bool,
    /// Raft reads entries through a shared reference.
    catch_up_limit: Cell<Option<CatchUpLimit>>,
    /// The applied configuration.
    pub configuration: Configuration,
}

impl MemoryLog {
    pub fn new(base: LogPosition, configuration: Configuration) -> Self {
        Self {
            base,
            entries: VecDeque::new(),
            size_bytes: 0,
            appended_bytes: 0,
            are_entries_withheld: false,
            catch_up_limit: Cell::new(None),
            configuration,
        }
    }

    /// While `is_withheld` is set, Raft sends no append message that has entries.
    pub fn withhold_entries(&mut self, is_withheld: bool) {
        self.are_entries_withheld = is_withheld;
    }

    pub fn set_catch_up_limit(&mut self, limit: Option<CatchUpLimit>) {
        self.catch_up_limit.set(limit);
    }

    pub fn raise_catch_up_limit(&mut self, size_bytes: usize, link_bytes: usize) {
        if let Some(limit) = self.catch_up_limit.get_mut() {
            limit.remaining_bytes += size_bytes;
            limit.link_bytes = link_bytes;
        }
    }

    /// Returns the size of the old entries that were sent under a limit since the previous call.
    pub fn take_sent_catch_up_bytes(&mut self) -> usize {
        self.catch_up_limit.get_mut().as_mut().map_or(0, |limit| std::mem::take(&mut limit.sent_bytes))
    }

    pub fn lower_catch_up_limit(&mut self, size_bytes: usize) {
        if let Some(limit) = self.catch_up_limit.get_mut() {
            limit.charge_entries(size_bytes);
        }
    }

    pub fn get_remaining_catch_up_bytes(&self) -> usize {
        self.catch_up_limit.get().map_or(usize::MAX, CatchUpLimit::get_sendable_bytes)
    }

    pub fn is_catch_up_limit_exhausted(&self) -> bool {
        self.get_remaining_catch_up_bytes() == 0
    }

    /// Returns the size of the entries that were appended since the previous call.
    pub fn take_appended_bytes(&mut self) -> usize {
        std::mem::take(&mut self.appended_bytes)
    }

    pub fn get_base_index(&self) -> LogIndex {
        self.base.index
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn get_last_index(&self) -> LogIndex {
        self.base.index + self.entries.len() as u64
    }

    /// `index` must be the base or an entry.
    pub fn get_position(&self, index: LogIndex) -> LogPosition {
        if index == self.base.index { self.base } else { LogPosition { term: self.get_entry(index).term, index } }
    }

    pub fn get_entry(&self, index: LogIndex) -> &Entry {
        &self.entries[(index - self.base.index - 1) as usize]
    }

    pub fn iterate_after(&self, index: LogIndex) -> impl Iterator<Item = &Entry> {
        self.entries.range((index - self.base.index) as usize..)
    }

    pub fn iterate_configurations_after(&self, index: LogIndex) -> impl Iterator<Item = Configuration> {
        let entries = self.iterate_after(index).filter(|entry| is_configuration(entry));
        entries.filter_map(|entry| match Payload::from_entry(entry) {
            Some(Payload::Configuration(configuration)) => Some(configuration),
            _ => None,
        })
    }

    /// Appends `entry`, after removing the entries at and above its index.
    pub fn append_entry(&mut self, entry: Entry) {
        let retained_count = (entry.index - self.base.index - 1) as usize;
        self.size_bytes -= self.entries.drain(retained_count..).map(|entry| get_entry_bytes(&entry)).sum::<usize>();
        self.size_bytes += get_entry_bytes(&entry);
        self.appended_bytes += get_entry_bytes(&entry);
        self.entries.push_back(entry);
    }

    /// Returns the lowest index up to which the entries take `size_bytes`, or else the last index.
    pub fn find_prefix_end(&self, size_bytes: usize) -> LogIndex {
        let mut prefix_bytes = 0;
        let prefix = self.entries.iter().take_while(|entry| {
            let is_included = prefix_bytes < size_bytes;
            prefix_bytes += get_entry_bytes(entry);
            is_included
        });
        self.base.index + prefix.count() as u64
    }

    /// Removes the entries up to `index`.
    pub fn compact_entries(&mut self, index: LogIndex) {
        while self.base.index < index
            && let Some(entry) = self.entries.pop_front()
        {
            self.base = LogPosition { term: entry.term, index: entry.index };
            self.size_bytes -= get_entry_bytes(&entry);
        }
        if self.entries.capacity() > 4 * self.entries.len().max(1024) {
            self.entries.shrink_to_fit();
        }
    }
}

impl raft::Storage for MemoryLog {
    /// The replica loads the hard state itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState { conf_state: self.configuration.build_raft_state(), ..RaftState::default() })
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        if low <= self.base.index {
            return Err(StorageError::Compacted.into());
        }
        // Only a read for an append message can be postponed. The next tick sends that message again.
        let limit = self.catch_up_limit.get().filter(|limit| context.can_async() && low <= limit.last_index);
        let remaining_bytes = limit.map_or(u64::MAX, |limit| limit.get_sendable_bytes() as u64);
        if remaining_bytes == 0 || (self.are_entries_withheld && context.can_async()) {
            return Err(StorageError::LogTemporarilyUnavailable.into());
        }
        let max_bytes = max_size.into().unwrap_or(u64::MAX).min(remaining_bytes);
        let mut size_bytes = 0;
        let entries = self.iterate_after(low - 1).take((high - low) as usize).take_while(|entry| {
            size_bytes += get_entry_bytes(entry) as u64;
            entry.index == low || size_bytes <= max_bytes
        });
        let entries: Vec<_> = entries.cloned().collect();
        if let Some(mut limit) = limit {
            limit.charge_entries(entries.iter().map(get_entry_bytes).sum());
            self.catch_up_limit.set(Some(limit));
        }
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        if index < self.base.index {
            Err(StorageError::Compacted.into())
        } else if index > self.get_last_index() {
            Err(StorageError::Unavailable.into())
        } else {
            Ok(self.get_position(index).term)
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.get_last_index())
    }

    /// Snapshots are streamed outside Raft, whose progress for the follower stays in the probe state meanwhile.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
