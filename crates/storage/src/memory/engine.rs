//! An in-memory engine. A checkpoint is one atomic step, and snapshots share the contents until the next one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};

use super::MemoryDisk;
use crate::{Engine, EngineReader, EngineStatus, ScanStep, SpaceId, StorageError, Visitor, WriteBuffer};

type EngineKey = (SpaceId, Key);

#[derive(Clone, Default)]
pub(super) struct EngineContents {
    /// `None` is a value that fails its checksum.
    values: BTreeMap<EngineKey, Option<Bytes>>,
    metadata: Option<Bytes>,
    pub size_bytes: u64,
}

fn get_entry_bytes(key: &[u8], value: Option<&Bytes>) -> u64 {
    (key.len() + value.map_or(0, Bytes::len)) as u64
}

fn verify_value<'a>(key: &EngineKey, value: &'a Option<Bytes>) -> Result<&'a Bytes, StorageError> {
    value.as_ref().ok_or_else(|| StorageError::Damaged(format!("injected checksum mismatch at key={key:?}")))
}

impl EngineContents {
    pub fn damage_value(&mut self, rng: &mut fastrand::Rng) {
        if let Some(value) = rng.choice(self.values.values_mut()).and_then(Option::take) {
            self.size_bytes -= value.len() as u64;
        }
    }

    fn delete_range(&mut self, range: Range<EngineKey>) {
        for ((_, key), value) in self.values.extract_if(range, |_, _| true) {
            self.size_bytes -= get_entry_bytes(&key, value.as_ref());
        }
    }

    fn apply_changes(&mut self, changes: &WriteBuffer) {
        for spaces in changes.get_dropped_spaces() {
            self.delete_range((spaces.start, Key::EMPTY)..(spaces.end, Key::EMPTY));
        }
        for (space, buffer) in changes.iterate_spaces() {
            let create_key = |key| (space, Key::copy_from_slice(key));
            for (start, end) in buffer.iterate_deleted_ranges() {
                self.delete_range(create_key(start)..create_key(end));
            }
            for (key, value) in buffer.iterate_entries() {
                let previous = match value {
                    Some(value) => self.values.insert(create_key(key), Some(value.clone())),
                    None => self.values.remove(&create_key(key)),
                };
                self.size_bytes += value.map_or(0, |value| get_entry_bytes(key, Some(value)));
                self.size_bytes -= previous.map_or(0, |previous| get_entry_bytes(key, previous.as_ref()));
            }
        }
    }
}

/// Reads the contents that it was created with.
struct EngineSnapshot(Arc<EngineContents>);

impl EngineReader for EngineSnapshot {
    /// The engine keeps no deleted keys, so its work is that of the visitor, and it never pauses.
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        _: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        let mut entries = self.0.values.range((space, range.start.clone())..(space, range.end.clone()));
        while let Some((key, value)) = match direction {
            Direction::Forward => entries.next(),
            Direction::Backward => entries.next_back(),
        } && visit(&key.1, verify_value(key, value)?)
        {}
        Ok(ScanStep::default())
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        Ok(self.0.values.range((start, Key::EMPTY)..).next().map(|((space, _), _)| *space))
    }
}

impl MemoryDisk {
    fn get_contents(&self) -> EngineSnapshot {
        EngineSnapshot(Arc::clone(&self.0.lock().image.engine))
    }
}

impl EngineReader for MemoryDisk {
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        self.get_contents().scan_step(space, range, direction, max_work, visit)
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        self.get_contents().find_space(start)
    }
}

impl Engine for MemoryDisk {
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        Ok(self.0.lock().image.engine.metadata.clone())
    }

    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        let key = (space, Key::copy_from_slice(key));
        self.get_contents().0.values.get(&key).map(|value| verify_value(&key, value).cloned()).transpose()
    }

    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError> {
        let describe_error = |error| StorageError::from_io("cannot write the checkpoint", &error);
        let mut state = self.0.lock();
        state.count_operation().map_err(describe_error)?;
        if changes.get_size_bytes() as u64 > state.get_free_bytes() {
            return Err(describe_error(std::io::ErrorKind::StorageFull.into()));
        }
        let contents = Arc::make_mut(&mut state.image.engine);
        contents.apply_changes(changes);
        contents.metadata = Some(Bytes::copy_from_slice(metadata));
        // A second operation, so that a checkpoint can be durable without having been reported.
        state.count_operation().map_err(describe_error)
    }

    /// A checkpoint frees the space of its deletions at once, so none is left to reclaim.
    fn estimate_size_bytes(&self, _: (SpaceId, &[u8]), _: (SpaceId, &[u8])) -> u64 {
        0
    }

    fn create_snapshot(self: Arc<Self>) -> Box<dyn EngineReader> {
        Box::new(self.get_contents())
    }

    fn get_status(&self) -> Result<EngineStatus, StorageError> {
        let state = self.0.lock();
        Ok(EngineStatus { used_bytes: state.image.engine.size_bytes, is_cold: state.is_cold, ..Default::default() })
    }
}
