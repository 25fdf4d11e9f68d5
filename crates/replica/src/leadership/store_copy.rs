//! Reads a group's store in chunks while it changes.
//!
//! The range deletions of applied entries, and the copied keys that they wrote, are collected in each turn. Each chunk
//! first sends those, with the keys' current values. The copy therefore needs no old log entries, however long it takes
//! or its receiver pauses.
//!
//! Invariant: after a chunk that sends the changes of every applied entry, the copy equals the store below the cursor
//! and is empty from there on. Any leader whose log has the later entries can continue such a copy.

use std::collections::BTreeSet;

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, LogIndex};
use coppicedb_storage::{ScanPriority, SnapshotCursor, Storage};

use crate::log::Payload;
use crate::message::CopyProgress;
use crate::replica::Core;
use crate::spaces::{StoreEntry, get_column};

/// Further changes stay in the log, whose memory is limited.
const MAX_UNSENT_CHANGE_COUNT: usize = 65_536;

pub(super) struct StoreCopy {
    cursor: SnapshotCursor,
    /// The changes of the entries up to this one are sent or collected.
    pub index: LogIndex,
    unsent_deletions: Vec<Effect>,
    unsent_keys: BTreeSet<(Column, Key)>,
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
        Self {
            cursor: SnapshotCursor::default(),
            index: core.raft.raft_log.applied,
            unsent_deletions: Vec::new(),
            unsent_keys: BTreeSet::new(),
        }
    }

    /// Returns `None` unless the log has the position of `progress`, applied, and all later entries.
    pub fn resume_copy(core: &Core, progress: &CopyProgress) -> Option<Self> {
        let log = &core.raft.raft_log;
        let index = progress.position.index;
        let is_retained = (core.get_log().get_base_index()..=log.applied).contains(&index);
        let cursor = SnapshotCursor::new(core.store_id.get_space(progress.column), progress.key.clone());
        (is_retained && log.match_term(index, progress.position.term)).then(|| Self {
            cursor,
            index,
            ..Self::new(core)
        })
    }

    /// Describes the receiver's copy after the last chunk. Returns `None` if it lacks changes or is complete.
    pub fn get_progress(&self, core: &Core) -> Option<CopyProgress> {
        let (space, range) = self.cursor.get_unread_range();
        (self.has_sent_all_changes(core) && !self.cursor.is_finished()).then(|| CopyProgress {
            position: core.get_applied_state().position,
            column: get_column(space),
            key: range.start,
        })
    }

    fn has_sent_all_changes(&self, core: &Core) -> bool {
        self.index == core.raft.raft_log.applied && self.unsent_keys.is_empty()
    }

    /// Returns false while the next chunk is being prefetched.
    pub fn prepare_chunk(&self, storage: &mut Storage, max_bytes: usize) -> bool {
        let (space, range) = self.cursor.get_unread_range();
        storage.prepare_scan_step(space, &range, max_bytes, ScanPriority::Snapshot)
    }

    /// The chunk has only changes unless `max_entry_bytes` is given. Returns `None` if it would be empty, if the log has
    /// lost an entry that the copy needs, or after a read error.
    pub fn read_chunk(
        &mut self,
        core: &Core,
        storage: &mut Storage,
        max_change_bytes: usize,
        max_entry_bytes: Option<usize>,
    ) -> Option<CopyChunk> {
        if self.index < core.get_log().get_base_index() {
            return None;
        }
        self.collect_changes(core);
        let changes = self.read_changes(core, storage, max_change_bytes);
        let Some(max_bytes) = max_entry_bytes.filter(|_| self.has_sent_all_changes(core)) else {
            return (!changes.is_empty()).then_some(CopyChunk { changes, entries: Vec::new(), is_last: false });
        };
        let snapshot = storage.create_snapshot(core.store_id.get_spaces());
        let mut cursor = self.cursor.clone();
        let Ok(entries) = snapshot.read_chunk(&mut cursor, max_bytes) else {
            return (!changes.is_empty()).then_some(CopyChunk { changes, entries: Vec::new(), is_last: false });
        };
        self.cursor = cursor;
        let entries: Vec<_> = entries.into_iter().map(StoreEntry::from).collect();
        Some(CopyChunk { changes, entries, is_last: self.cursor.is_finished() })
    }

    /// Notes what the entries that were applied since the last call have changed. Must not be called after the last
    /// chunk.
    pub fn collect_changes(&mut self, core: &Core) {
        while (core.get_log().get_base_index()..core.raft.raft_log.applied).contains(&self.index)
            && self.unsent_keys.len() + self.unsent_deletions.len() < MAX_UNSENT_CHANGE_COUNT
        {
            self.index += 1;
            let Some(Payload::Effects(effects)) = Payload::from_entry(core.get_log().get_entry(self.index)) else {
                continue;
            };
            let mut add_key = |column, key: &[u8]| {
                if self.cursor.has_passed(core.store_id.get_space(column), key) {
                    self.unsent_keys.insert((column, Key::copy_from_slice(key)));
                }
            };
            for effect in effects {
                match effect {
                    Effect::Put { column, key, .. }
                    | Effect::Insert { column, key, .. }
                    | Effect::Delete { column, key } => add_key(column, key),
                    Effect::DeleteRange { column, range } => {
                        self.unsent_deletions.push(Effect::DeleteRange { column, range });
                    }
                    Effect::Move { source_column, source_key, column, key } => {
                        add_key(source_column, source_key);
                        add_key(column, key);
                    }
                }
            }
        }
    }

    /// A value can be newer than the collected entries. The entry that wrote it then adds its key again.
    fn read_changes(&mut self, core: &Core, storage: &mut Storage, max_bytes: usize) -> Vec<Effect> {
        let mut changes = std::mem::take(&mut self.unsent_deletions);
        let mut size_bytes = 0;
        while size_bytes < max_bytes
            && let Some((column, key)) = self.unsent_keys.pop_first()
        {
            let damaged_read_count = storage.get_damaged_read_count();
            let value = storage.get_uncached(core.store_id.get_space(column), &key);
            if storage.get_damaged_read_count() != damaged_read_count {
                self.unsent_keys.insert((column, key));
                break;
            }
            size_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            changes.push(match value {
                Some(value) => Effect::Put { column, key, value },
                None => Effect::Delete { column, key },
            });
        }
        changes
    }
}
