//! Point-in-time reads that outlive the turn in which they began.

use std::mem;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use parking_lot::Mutex;

use crate::store::Layers;
use crate::{SpaceId, StorageError, Visitor, WriteBuffer};

/// An unchanging view of a range of spaces. It pins their buffered writes and engine files until it is dropped.
///
/// After a read error, every read fails. An error other than damage is also latched in the [`crate::Storage`].
pub struct StoreSnapshot {
    pub(crate) layers: Layers,
    pub(crate) spaces: Range<SpaceId>,
    pub(crate) released_buffers: ReleasedBuffers,
}

/// The write buffers that the checkpoint worker has yet to free.
pub(crate) type ReleasedBuffers = Arc<Mutex<Vec<WriteBuffer>>>;

impl Drop for StoreSnapshot {
    /// After a checkpoint the snapshot is the last owner of its buffers, and freeing them would take a long turn.
    fn drop(&mut self) {
        let buffers = [&mut self.layers.active, &mut self.layers.frozen].map(mem::take);
        self.released_buffers.lock().extend(buffers.into_iter().filter(|buffer| !buffer.is_empty()));
    }
}

/// The position of the next entry of a [`StoreSnapshot`]. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotCursor {
    space: SpaceId,
    key: Key,
    is_finished: bool,
}

impl SnapshotCursor {
    /// Returns whether every entry has been read.
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }
}

/// One key of a [`StoreSnapshot`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SnapshotEntry {
    /// The space of the key.
    pub space: SpaceId,
    /// The key.
    pub key: Key,
    /// The value.
    pub value: Bytes,
}

impl StoreSnapshot {
    /// Visits the entries of `range` in order until `visit` returns false. `space` must be one of the snapshot's.
    pub fn scan(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), StorageError> {
        assert!(self.spaces.contains(&space), "space={space:?} is outside the snapshot's spaces={:?}", self.spaces);
        self.layers.scan(space, range, direction, visit);
        self.check_failure()
    }

    /// Returns the entries from `cursor` on until they reach `max_bytes`, and advances `cursor` past them.
    /// Deleted keys count as work, so a chunk can be short or empty before [`SnapshotCursor::is_finished`].
    pub fn read_chunk(
        &self,
        cursor: &mut SnapshotCursor,
        max_bytes: usize,
    ) -> Result<Vec<SnapshotEntry>, StorageError> {
        let mut entries: Vec<SnapshotEntry> = Vec::new();
        let mut size_bytes = 0;
        loop {
            // The search reads a block of each sorted run, so a cursor within a space skips it.
            let spaces = cursor.space.max(self.spaces.start)..self.spaces.end;
            let next_space = if cursor.key.is_empty() { self.layers.find_space(spaces) } else { Some(cursor.space) };
            let Some(space) = next_space else {
                cursor.is_finished = true;
                break;
            };
            let start = if space == cursor.space { cursor.key.clone() } else { Key::EMPTY };
            let range = KeyRange { start, ..KeyRange::ALL };
            let mut next_key = None;
            let step = self.layers.scan_step(space, &range, Direction::Forward, &mut |key, value| {
                let key = Key::copy_from_slice(key);
                if size_bytes >= max_bytes && !entries.is_empty() {
                    next_key = Some(key);
                    return false;
                }
                size_bytes += key.len() + value.len();
                entries.push(SnapshotEntry { space, key, value: Bytes::copy_from_slice(value) });
                true
            });
            self.check_failure()?;
            if let Some(key) = next_key.or(step.pause_key) {
                *cursor = SnapshotCursor { space, key, is_finished: false };
                break;
            }
            *cursor = SnapshotCursor { space: SpaceId(space.0 + 1), key: Key::EMPTY, is_finished: false };
        }
        self.check_failure().map(|()| entries)
    }

    fn check_failure(&self) -> Result<(), StorageError> {
        if self.layers.get_damaged_read_count() > 0 {
            return Err(StorageError::Damaged(format!("a read of spaces={:?} has failed its checksum", self.spaces)));
        }
        self.layers.failure.get().cloned().map_or(Ok(()), Err)
    }
}
