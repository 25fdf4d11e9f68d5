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
use crate::{Engine, ReadAhead, ScanStep, SpaceId, Visitor};

/// Every uncached scan searches the copies.
const MAX_COPY_COUNT: usize = 32;
/// A long scan is prefetched in windows of this many of its steps, up to `MAX_WINDOW_BYTES`.
const WINDOW_STEP_COUNT: usize = 8;
const MAX_WINDOW_BYTES: usize = 2 << 20;
/// If this many calls of [`Engine::read_range`] yield less than a step, the engine's scan reads the window.
const MAX_RANGE_READ_COUNT: usize = 8;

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

    /// Extends the empty copy towards `end`, for a scan in steps of `step_bytes` or `step_work`. Returns the last key at
    /// which a step can start.
    pub fn read_window(&mut self, engine: &dyn Engine, end: &Key, step_bytes: usize, step_work: usize) -> Key {
        let window_bytes = step_bytes.saturating_mul(WINDOW_STEP_COUNT).min(MAX_WINDOW_BYTES);
        let size = ReadAhead { max_bytes: window_bytes.saturating_add(step_bytes), may_pause: true };
        for _ in 0..MAX_RANGE_READ_COUNT {
            let unread = KeyRange { start: self.range.end.clone(), end: end.clone() };
            let step = engine.read_range(self.space, &unread, size, &mut |key, value| {
                self.append_entry(key, value);
                true
            });
            let Some(step) = step else { break };
            self.range.end = step.pause_key.unwrap_or(unread.end);
            if self.range.end == *end {
                return end.clone();
            } else if let Some(key) = self.find_last_step_start(step_bytes) {
                return key.clone();
            }
        }
        let last_key = self.read_ahead(engine, end, window_bytes, step_work.saturating_mul(WINDOW_STEP_COUNT));
        self.read_ahead(engine, end, step_bytes, step_work);
        last_key
    }

    fn find_last_step_start(&self, step_bytes: usize) -> Option<&Key> {
        let mut value_bytes = 0;
        self.entries.iter().rev().find_map(|(key, value)| {
            value_bytes += value.len();
            (value_bytes >= step_bytes).then_some(key)
        })
    }

    fn append_entry(&mut self, key: &[u8], value: &[u8]) {
        self.entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
        self.range.end = get_next_key(key);
        self.size_bytes += get_entry_bytes(key) + value.len();
    }

    /// Extends the copy towards `end` by up to `max_bytes` of values or `max_work`. Returns the key at which it
    /// stopped, or `end` after an error, which the later scan meets again.
    fn read_ahead(&mut self, engine: &dyn Engine, end: &Key, max_bytes: usize, max_work: usize) -> Key {
        let unread = KeyRange { start: self.range.end.clone(), end: end.clone() };
        if unread.is_empty() {
            return unread.end;
        }
        let mut value_bytes = 0;
        let mut last_key = None;
        let result = engine.scan_step(self.space, &unread, Direction::Forward, max_work, &mut |key, value| {
            self.append_entry(key, value);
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

    pub fn find_copy(&self, space: SpaceId, key: &[u8]) -> Option<&Arc<EngineCopy>> {
        self.0.iter().rfind(|copy| copy.space == space && copy.range.contains(key))
    }

    /// Like a forward [`crate::EngineReader::scan_step`], if a copy has the start of `range`. It pauses at that copy's
    /// end.
    pub fn scan_step(&self, space: SpaceId, range: &KeyRange, visit: &mut Visitor<'_>) -> Option<ScanStep> {
        let copy = self.find_copy(space, &range.start)?;
        let entries = &copy.entries[copy.entries.partition_point(|(key, _)| *key < range.start)..];
        let should_continue =
            entries.iter().take_while(|(key, _)| *key < range.end).all(|(key, value)| visit(key, value));
        let pause_key = (should_continue && copy.range.end < range.end).then(|| copy.range.end.clone());
        Some(ScanStep { pause_key, ..ScanStep::default() })
    }
}
