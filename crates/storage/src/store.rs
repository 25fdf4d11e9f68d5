//! Reads through the active write buffer, the frozen write buffer and the engine, in that order.
//!
//! Invariant: an engine error is latched before the read returns, so the caller can discard whatever it computed.
//! The frozen buffer hides every key that its checkpoint changes, so reads do not depend on that checkpoint's progress.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};

use crate::{EngineReader, SpaceId, StorageError, Visitor, WriteBuffer};

/// Holds the first fatal error of a storage.
pub(crate) type FailureLatch = OnceLock<StorageError>;

/// The three layers of the store, either live or as a snapshot.
pub(crate) struct Layers {
    pub active: WriteBuffer,
    pub frozen: WriteBuffer,
    pub engine: Arc<dyn EngineReader>,
    pub failure: Arc<FailureLatch>,
}

impl Layers {
    /// Returns `None` if the engine decides.
    pub fn get_buffered(&self, space: SpaceId, key: &[u8]) -> Option<Option<&Bytes>> {
        self.active.get(space, key).or_else(|| self.frozen.get(space, key))
    }

    pub fn get_checkpointed(&self, space: SpaceId, key: &[u8]) -> Option<Bytes> {
        self.latch_error(self.engine.get(space, key))
    }

    /// Returns the number of deleted keys that the engine passed before its first entries.
    pub fn scan(&self, space: SpaceId, range: &KeyRange, direction: Direction, visit: &mut Visitor<'_>) -> usize {
        let mut skipped_count = 0;
        let mut scan_engine = |range: &KeyRange, visit: &mut Visitor<'_>| {
            skipped_count += self.latch_error(self.engine.scan(space, range, direction, visit));
        };
        self.scan_buffers(space, range, direction, &mut scan_engine, visit);
        skipped_count
    }

    /// Like [`Self::scan`], with `scan_base` in place of the engine.
    pub fn scan_buffers(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        scan_base: &mut dyn FnMut(&KeyRange, &mut Visitor<'_>),
        visit: &mut Visitor<'_>,
    ) {
        let mut scan_frozen = |range: &KeyRange, visit: &mut Visitor<'_>| {
            self.frozen.scan(space, range, direction, scan_base, visit);
        };
        self.active.scan(space, range, direction, &mut scan_frozen, visit);
    }

    /// Returns the lowest of `spaces` that any layer mentions. It can be empty.
    pub fn find_space(&self, spaces: Range<SpaceId>) -> Option<SpaceId> {
        let checkpointed = self.latch_error(self.engine.find_space(spaces.start));
        let candidates = [self.active.find_space(spaces.start), self.frozen.find_space(spaces.start), checkpointed];
        candidates.into_iter().flatten().min().filter(|space| *space < spaces.end)
    }

    /// Returns those of `spaces` that hold a key.
    pub fn list_spaces(&self, mut spaces: Range<SpaceId>) -> Vec<SpaceId> {
        let mut result = Vec::new();
        while let Some(space) = self.find_space(spaces.clone()) {
            self.scan(space, &KeyRange::ALL, Direction::Forward, &mut |_, _| {
                result.push(space);
                false
            });
            spaces.start = SpaceId(space.0 + 1);
        }
        result
    }

    pub fn latch_error<T: Default>(&self, result: Result<T, StorageError>) -> T {
        result.unwrap_or_else(|error| {
            self.failure.get_or_init(|| error);
            T::default()
        })
    }
}
