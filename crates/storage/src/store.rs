//! Reads through the active write buffer, the frozen write buffer and the engine, in that order.
//!
//! Invariant: an engine error is latched or counted before the read returns, so the caller can discard its result.
//! The frozen buffer hides every key that its checkpoint changes, so reads do not depend on that checkpoint's progress.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};

use crate::engine_copy::EngineCopies;
use crate::merge::BaseScan;
use crate::{EngineReader, ScanStep, SpaceId, StorageError, Visitor, WriteBuffer};

/// Holds the first fatal error of a storage.
pub(crate) type FailureLatch = OnceLock<StorageError>;

/// The three layers of the store, either live or as a snapshot.
pub(crate) struct Layers {
    pub active: WriteBuffer,
    pub frozen: WriteBuffer,
    pub engine: Arc<dyn EngineReader>,
    pub copies: EngineCopies,
    pub failure: Arc<FailureLatch>,
    pub damaged_read_count: AtomicU64,
    /// See [`crate::StorageConfig::max_scan_step_work`].
    pub max_step_work: usize,
}

impl Layers {
    /// Returns `None` if the engine decides.
    pub fn get_buffered(&self, space: SpaceId, key: &[u8]) -> Option<Option<&Bytes>> {
        self.active.get(space, key).or_else(|| self.frozen.get(space, key))
    }

    /// Visits the entries of `range` until `visit` returns false, without a limit of work.
    pub fn scan(&self, space: SpaceId, range: &KeyRange, direction: Direction, visit: &mut Visitor<'_>) {
        range.scan_in_steps(direction, |unread| self.scan_step(space, unread, direction, visit).pause_key);
    }

    /// Like [`EngineReader::scan_step`], for all layers. The counts of the result are those of the engine.
    pub fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> ScanStep {
        let mut work = 0;
        let mut leading_deleted_count = 0;
        let mut scan_engine = |part: &KeyRange, visit: &mut Visitor<'_>| {
            if work >= self.max_step_work {
                return Some(part.get_first_bound(direction).clone());
            }
            let copied_step =
                if direction == Direction::Forward { self.copies.scan_step(space, part, visit) } else { None };
            let step = copied_step.unwrap_or_else(|| {
                self.latch_error(self.engine.scan_step(space, part, direction, self.max_step_work - work, visit))
            });
            work += step.work;
            leading_deleted_count += step.leading_deleted_count;
            step.pause_key
        };
        // The visited entries are a prefix of the range also if the engine meets damage.
        let damaged_read_count = self.get_damaged_read_count();
        let mut visit =
            |key: &[u8], value: &[u8]| self.get_damaged_read_count() == damaged_read_count && visit(key, value);
        let pause_key = self.scan_buffers(space, range, direction, &mut scan_engine, &mut visit);
        ScanStep { pause_key, work, leading_deleted_count }
    }

    /// Like [`Self::scan_step`], with `scan_base` in place of the engine. Returns the pause key.
    pub fn scan_buffers(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        scan_base: &mut BaseScan<'_>,
        visit: &mut Visitor<'_>,
    ) -> Option<Key> {
        let mut active_work = self.max_step_work;
        let mut frozen_work = self.max_step_work;
        let mut scan_frozen = |part: &KeyRange, visit: &mut Visitor<'_>| {
            self.frozen.scan_step((space, part), direction, &mut frozen_work, scan_base, visit)
        };
        let pause_key = self.active.scan_step((space, range), direction, &mut active_work, &mut scan_frozen, visit)?;
        let (passed, unread) = range.split_at(&pause_key, direction);
        assert!(!passed.is_empty(), "a step of range={range:?} has paused at its first bound");
        (!unread.is_empty()).then_some(pause_key)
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

    pub fn get_damaged_read_count(&self) -> u64 {
        self.damaged_read_count.load(Ordering::Relaxed)
    }

    /// Counts a read that has met damage, and latches any other error.
    pub fn latch_error<T: Default>(&self, result: Result<T, StorageError>) -> T {
        result.unwrap_or_else(|error| {
            match error {
                StorageError::Damaged(_) => _ = self.damaged_read_count.fetch_add(1, Ordering::Relaxed),
                error => _ = self.failure.get_or_init(|| error),
            }
            T::default()
        })
    }
}
