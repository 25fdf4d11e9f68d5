//! The older part of a replica's Raft log, which is kept in spill files for a member that lags.
//!
//! Invariant: the chunks hold consecutive applied entries. If there is any chunk, the base of the log in memory is
//! not after their end, so the two together have no gap. Applied entries are committed, so no later leader replaces them.

use std::collections::{BTreeMap, VecDeque};

use coppicedb_protocol::{LogIndex, Term, decode, encode_into};
use coppicedb_storage::{SpillFile, SpillRead, Storage};
use serde::{Deserialize, Serialize};

use crate::log::{LogEntry, MemoryLog};

/// The contents of a chunk's file.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChunkContents {
    /// The term of the entry before the first.
    pub previous_term: Term,
    pub entries: Vec<LogEntry>,
}

/// The entries after `previous_index`, up to `last_index`.
pub(crate) struct Chunk {
    pub previous_index: LogIndex,
    pub last_index: LogIndex,
    /// The term of the entry `previous_index` and of all its own, if they have the same and this process has written it.
    pub term: Option<Term>,
    pub file: SpillFile,
}

impl Chunk {
    pub fn start_read(&self) -> SpillRead<ChunkContents> {
        self.file.start_read(|bytes| decode(bytes).ok())
    }
}

/// A [`Chunk`] in a checkpoint.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoredChunk {
    previous_index: LogIndex,
    last_index: LogIndex,
    file_id: u64,
}

#[derive(Default)]
pub(crate) struct SpilledLog {
    chunks: VecDeque<Chunk>,
    size_bytes: u64,
}

impl SpilledLog {
    /// Returns the longest run of `stored_chunks` that ends at `base_index` and whose files exist. Takes those out of
    /// `files`.
    pub fn recover_chunks(
        stored_chunks: &[StoredChunk],
        base_index: LogIndex,
        files: &mut BTreeMap<u64, SpillFile>,
    ) -> Self {
        let mut log = Self::default();
        for &StoredChunk { previous_index, last_index, file_id } in stored_chunks.iter().rev() {
            let is_adjacent = last_index == log.get_base_index().unwrap_or(base_index);
            let Some(file) = files.remove(&file_id).filter(|_| is_adjacent) else { break };
            log.size_bytes += file.get_size_bytes();
            log.chunks.push_front(Chunk { previous_index, last_index, term: None, file });
        }
        log
    }

    pub fn export_chunks(&self) -> Vec<StoredChunk> {
        let export_chunk = |&Chunk { previous_index, last_index, ref file, .. }| StoredChunk {
            previous_index,
            last_index,
            file_id: file.get_id(),
        };
        self.chunks.iter().map(export_chunk).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn get_size_bytes(&self) -> u64 {
        self.size_bytes
    }

    pub fn count_chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Returns the index before the first entry.
    pub fn get_base_index(&self) -> Option<LogIndex> {
        self.chunks.front().map(|chunk| chunk.previous_index)
    }

    pub fn get_last_index(&self) -> Option<LogIndex> {
        self.chunks.back().map(|chunk| chunk.last_index)
    }

    /// Returns the chunks that have an entry after `index`.
    pub fn iterate_chunks_after(&self, index: LogIndex) -> impl Iterator<Item = &Chunk> {
        self.chunks.range(self.chunks.partition_point(|chunk| chunk.last_index <= index)..)
    }

    /// Copies entries of `log` in chunks of about `chunk_bytes` until `min_index` is spilled, but none after
    /// `applied_index`.
    pub fn append_entries(
        &mut self,
        storage: &mut Storage,
        log: &MemoryLog,
        min_index: LogIndex,
        applied_index: LogIndex,
        chunk_bytes: usize,
    ) {
        let mut previous_index = self.get_last_index().unwrap_or(log.get_base_index());
        while previous_index < min_index.min(applied_index) {
            let mut contents =
                ChunkContents { previous_term: log.get_position(previous_index).term, entries: Vec::new() };
            let mut size_bytes = 0;
            for entry in log.iterate_after(previous_index).take((applied_index - previous_index) as usize) {
                let entry = LogEntry::from(entry);
                size_bytes += entry.estimate_encoded_bytes();
                contents.entries.push(entry);
                if size_bytes >= chunk_bytes {
                    break;
                }
            }
            let last_index = previous_index + contents.entries.len() as u64;
            let term = Some(contents.previous_term).filter(|&term| term == log.get_position(last_index).term);
            let file = storage.create_spill_file(size_bytes as u64, move |output| encode_into(&contents, output));
            self.size_bytes += file.get_size_bytes();
            self.chunks.push_back(Chunk { previous_index, last_index, term, file });
            previous_index = last_index;
        }
    }

    /// Removes the chunks that have no entry after `index`.
    pub fn remove_chunks(&mut self, index: LogIndex) {
        while let Some(chunk) = self.chunks.pop_front_if(|chunk| chunk.last_index <= index) {
            self.size_bytes -= chunk.file.get_size_bytes();
        }
    }
}
