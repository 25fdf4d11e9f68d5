//! Reads a group's store in chunks while it changes.
//!
//! Each chunk first covers the log entries that were applied since the previous one, with their range deletions and
//! the current values of the copied keys that they wrote. The log is therefore needed for one chunk at a time, however
//! long the whole copy takes.
//!
//! Invariant: after a chunk that covers every applied entry, the copy equals the store below the cursor and is empty
//! from there on.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, LogIndex};
use coppicedb_storage::{SnapshotCursor, Storage};

use crate::log::Payload;
use crate::replica::Core;
use crate::spaces::StoreEntry;

pub(super) struct StoreCopy {
    cursor: SnapshotCursor,
    /// The chunks so far cover the entries up to this one.
    pub index: LogIndex,
}

/// The receiver applies `changes`, and then adds `entries`, whose keys it lacks.
pub(super) struct CopyChunk {
    pub changes: Vec<Effect>,
    pub entries: Vec<StoreEntry>,
    /// The copy now equals the store.
    pub is_last: bool,
}

impl StoreCopy {
    pub fn new(core: &Core) -> Self {
        Self { cursor: SnapshotCursor::default(), index: core.raft.raft_log.applied }
    }

    /// Returns false while the next chunk is being prefetched.
    pub fn prepare_chunk(&self, storage: &mut Storage, max_bytes: usize) -> bool {
        let (space, range) = self.cursor.get_unread_range();
        storage.prepare_scan_step(space, &range, max_bytes)
    }

    /// The chunk has only changes unless `may_advance` is set. Returns `None` if it would be empty, if the log has lost
    /// an entry that the copy needs, or after a read error, which is latched in `storage` and stops the node.
    pub fn read_chunk(
        &mut self,
        core: &Core,
        storage: &mut Storage,
        max_bytes: usize,
        may_advance: bool,
    ) -> Option<CopyChunk> {
        if self.index < core.get_log().get_base_index() {
            return None;
        }
        let changes = self.read_changes(core, storage, max_bytes);
        if !may_advance || self.index < core.raft.raft_log.applied {
            return (!changes.is_empty()).then_some(CopyChunk { changes, entries: Vec::new(), is_last: false });
        }
        let snapshot = storage.create_snapshot(core.store_id.get_spaces());
        let entries = snapshot.read_chunk(&mut self.cursor, max_bytes).ok()?;
        let entries: Vec<_> = entries.into_iter().map(StoreEntry::from).collect();
        let is_last = entries.iter().map(StoreEntry::get_size_bytes).sum::<usize>() < max_bytes;
        Some(CopyChunk { changes, entries, is_last })
    }

    /// A value can be newer than the covered entries. The entry that wrote it is then covered by a later chunk.
    fn read_changes(&mut self, core: &Core, storage: &mut Storage, max_bytes: usize) -> Vec<Effect> {
        let (mut deleted_ranges, mut changes) = (Vec::new(), Vec::new());
        let mut changed_keys: BTreeSet<(Column, Key)> = BTreeSet::new();
        let mut size_bytes = 0;
        while self.index < core.raft.raft_log.applied && size_bytes < max_bytes {
            self.index += 1;
            let Some(Payload::Effects(effects)) = Payload::from_entry(core.get_log().get_entry(self.index)) else {
                continue;
            };
            let mut add_key = |column, key: &[u8]| {
                let space = core.store_id.get_space(column);
                if self.cursor.has_passed(space, key) && changed_keys.insert((column, Key::copy_from_slice(key))) {
                    let (value, key) = (storage.get_uncached(space, key), Key::copy_from_slice(key));
                    size_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
                    changes.push(match value {
                        Some(value) => Effect::Put { column, key, value },
                        None => Effect::Delete { column, key },
                    });
                }
            };
            for effect in effects {
                match effect {
                    Effect::Put { column, key, .. }
                    | Effect::Insert { column, key, .. }
                    | Effect::Delete { column, key } => add_key(column, key),
                    Effect::DeleteRange { column, range } => deleted_ranges.push(Effect::DeleteRange { column, range }),
                    Effect::Move { source_column, source_key, column, key } => {
                        add_key(source_column, source_key);
                        add_key(column, key);
                    }
                }
            }
        }
        deleted_ranges.extend(changes);
        deleted_ranges
    }
}
