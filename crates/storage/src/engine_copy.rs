//! The entries that were read ahead for long scans, so that their steps do not wait for the disk on the core thread.
//! The engine's own cache can lose a block within a fraction of a second.
//!
//! Invariant: a copy equals the engine wherever the frozen buffer does not hide it, so each checkpoint discards all
//! copies.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};

use crate::key_list::RangeEntries;
use crate::write_buffer::get_entry_bytes;
use crate::{Engine, ScanStep, SpaceId, Visitor};

/// Every uncached scan searches the copies.
const MAX_COPY_COUNT: usize = 32;

/// All of the engine's entries in a range.
pub(crate) struct EngineCopy {
    space: SpaceId,
    range: KeyRange,
    entries: RangeEntries,
    size_bytes: usize,
}

impl EngineCopy {
    /// Returns the copy of the empty range at `start`.
    pub fn new(space: SpaceId, start: &Key) -> Self {
        Self { space, range: KeyRange { start: start.clone(), end: start.clone() }, entries: Vec::new(), size_bytes: 0 }
    }

    /// Extends the copy towards `end` by up to `max_bytes` of values or `max_work`. Returns the key at which it
    /// stopped, or `end` after an error, which the later scan meets again.
    pub fn read_ahead(&mut self, engine: &dyn Engine, end: &Key, max_bytes: usize, max_work: usize) -> Key {
        let unread = KeyRange { start: self.range.end.clone(), end: end.clone() };
        if unread.is_empty() {
            return unread.end;
        }
        let mut value_bytes = 0;
        let mut last_key = None;
        let result = engine.scan_step(self.space, &unread, Direction::Forward, max_work, &mut |key, value| {
            self.entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
            self.range.end = get_next_key(key);
            self.size_bytes += get_entry_bytes(key) + value.len();
            value_bytes += value.len();
            last_key = (value_bytes >= max_bytes).then(|| Key::copy_from_slice(key));
            last_key.is_none()
        });
        let Ok(step) = result else { return unread.end };
        last_key.unwrap_or_else(|| {
            self.range.end = step.pause_key.unwrap_or(unread.end);
            self.range.end.clone()
        })
    }
}

/// From the oldest to the newest. A clone shares them.
#[derive(Clone, Default)]
pub(crate) struct EngineCopies(VecDeque<Arc<EngineCopy>>);

impl EngineCopies {
    pub fn sum_bytes(&self) -> usize {
        self.0.iter().map(|copy| copy.size_bytes).sum()
    }

    /// Discards the copy that `copy` continues, and then the oldest ones until all fit in `max_bytes`.
    pub fn add_copy(&mut self, copy: EngineCopy, max_bytes: usize) {
        let start = &copy.range.start;
        self.0.retain(|other| other.space != copy.space || !(&other.range.start..=&other.range.end).contains(&start));
        let mut size_bytes = copy.size_bytes + self.sum_bytes();
        while let Some(oldest) = self.0.pop_front_if(|_| size_bytes > max_bytes) {
            size_bytes -= oldest.size_bytes;
        }
        if self.0.len() == MAX_COPY_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(Arc::new(copy));
    }

    /// Like a forward [`crate::EngineReader::scan_step`], if a copy has the start of `range`. It pauses at that copy's
    /// end.
    pub fn scan_step(&self, space: SpaceId, range: &KeyRange, visit: &mut Visitor<'_>) -> Option<ScanStep> {
        let copy = self.0.iter().rfind(|copy| copy.space == space && copy.range.contains(&range.start))?;
        let entries = &copy.entries[copy.entries.partition_point(|(key, _)| *key < range.start)..];
        let should_continue =
            entries.iter().take_while(|(key, _)| *key < range.end).all(|(key, value)| visit(key, value));
        let pause_key = (should_continue && copy.range.end < range.end).then(|| copy.range.end.clone());
        Some(ScanStep { pause_key, ..ScanStep::default() })
    }
}
