//! Checksums of a replica's store at one log index, computed over several turns.

use std::collections::VecDeque;

use coppicedb_protocol::LogIndex;
use coppicedb_storage::{SnapshotCursor, StoreSnapshot};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::spaces::StoreEntry;

const BYTES_PER_TURN: usize = 256 << 10;
const MAX_CHECKSUMS: usize = 4;

/// The progress of a checksum on one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChecksumState {
    /// The replica has not reached the index, or is still hashing.
    Pending,
    /// The store's contents at the index.
    Ready {
        /// The hash of all columns, keys and values.
        checksum: u64,
        /// The number of keys.
        key_count: u64,
    },
    /// There is no replica here, or it passed the index by a snapshot or a restart, or it evicted the result.
    Unavailable,
}

struct Checksum {
    index: LogIndex,
    /// `None` once it is hashed.
    snapshot: Option<StoreSnapshot>,
    cursor: SnapshotCursor,
    hasher: Xxh3Default,
    key_count: u64,
}

/// The most recent checksums of one replica.
#[derive(Default)]
pub(crate) struct Checksums(VecDeque<Checksum>);

impl Checksums {
    pub fn begin_checksum(&mut self, index: LogIndex, snapshot: StoreSnapshot) {
        if self.0.len() == MAX_CHECKSUMS {
            self.0.pop_front();
        }
        let cursor = SnapshotCursor::default();
        let hasher = Xxh3Default::new();
        self.0.push_back(Checksum { index, snapshot: Some(snapshot), cursor, hasher, key_count: 0 });
    }

    pub fn has_work(&self) -> bool {
        self.0.back().is_some_and(|checksum| checksum.snapshot.is_some())
    }

    pub fn hash_chunk(&mut self) {
        let Some(checksum) = self.0.iter_mut().find(|checksum| checksum.snapshot.is_some()) else { return };
        let Some(snapshot) = &checksum.snapshot else { return };
        let Ok(entries) = snapshot.read_chunk(&mut checksum.cursor, BYTES_PER_TURN) else {
            return self.0.retain(|checksum| checksum.snapshot.is_none());
        };
        if checksum.cursor.is_finished() {
            checksum.snapshot = None;
        }
        for StoreEntry { column, key, value } in entries.into_iter().map(StoreEntry::from) {
            checksum.hasher.update(&[column.0]);
            for bytes in [&key[..], &value] {
                checksum.hasher.update(&(bytes.len() as u64).to_le_bytes());
                checksum.hasher.update(bytes);
            }
            checksum.key_count += 1;
        }
    }

    pub fn get_latest(&self) -> Option<(LogIndex, u64)> {
        let checksum = self.0.iter().rfind(|checksum| checksum.snapshot.is_none())?;
        Some((checksum.index, checksum.hasher.digest()))
    }

    pub fn get_state(&self, index: LogIndex, applied_index: LogIndex) -> ChecksumState {
        match self.0.iter().find(|checksum| checksum.index == index) {
            Some(Checksum { snapshot: None, hasher, key_count, .. }) => {
                ChecksumState::Ready { checksum: hasher.digest(), key_count: *key_count }
            }
            None if index <= applied_index => ChecksumState::Unavailable,
            _ => ChecksumState::Pending,
        }
    }
}
