//! An in-memory engine. A checkpoint is one atomic step, and snapshots share the contents until the next one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};

use super::MemoryDisk;
use super::copy::{MemoryExport, MemoryImport};
use super::damage::DamageReports;
use crate::{
    DamageId, DamagedRange, Engine, EngineImport, EngineReader, EngineStatus, Export, ScanStep, SpaceId, StorageError,
    Visitor, WriteBuffer, WriteLoad,
};

type EngineKey = (SpaceId, Key);

#[derive(Clone, Default)]
pub(super) struct EngineContents {
    pub values: BTreeMap<EngineKey, Bytes>,
    /// Every read of these keys fails, whatever was written since.
    pub damaged_ranges: Vec<DamagedRange>,
    /// The values were lost after the last checkpoint.
    pub is_lost: bool,
    metadata: Option<Bytes>,
    pub size_bytes: u64,
}

fn get_entry_bytes(key: &[u8], value: &Bytes) -> u64 {
    (key.len() + value.len()) as u64
}

impl EngineContents {
    pub fn delete_range(&mut self, range: Range<EngineKey>) {
        for ((_, key), value) in self.values.extract_if(range, |_, _| true) {
            self.size_bytes -= get_entry_bytes(&key, &value);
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
                    Some(value) => self.values.insert(create_key(key), value.clone()),
                    None => self.values.remove(&create_key(key)),
                };
                self.size_bytes += value.map_or(0, |value| get_entry_bytes(key, value));
                self.size_bytes -= previous.map_or(0, |previous| get_entry_bytes(key, &previous));
            }
        }
    }
}

/// Reads the contents that it was created with.
struct EngineSnapshot(Arc<EngineContents>, Arc<DamageReports>);

impl EngineSnapshot {
    /// Returns the first damaged part of `range` that a scan in `direction` reaches.
    fn find_damage(&self, space: SpaceId, range: &KeyRange, direction: Direction) -> Option<(KeyRange, DamageId)> {
        let damaged_ranges = self.0.damaged_ranges.iter();
        let parts =
            damaged_ranges.filter_map(|damage| Some((damage.intersect_space(space)?.intersect(range), damage.id)));
        let parts = parts.filter(|(part, _)| !part.is_empty());
        match direction {
            Direction::Forward => parts.min_by_key(|(part, _)| part.start.clone()),
            Direction::Backward => parts.max_by_key(|(part, _)| part.end.clone()),
        }
    }
}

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
        let damage = self.find_damage(space, range, direction);
        let readable_range =
            damage.as_ref().map(|(part, _)| range.split_at(part.get_first_bound(direction), direction).0);
        let KeyRange { start, end } = readable_range.unwrap_or_else(|| range.clone());
        let mut entries = self.0.values.range((space, start)..(space, end));
        let is_exhausted = match direction {
            Direction::Forward => entries.all(|((_, key), value)| visit(key, value)),
            Direction::Backward => entries.rev().all(|((_, key), value)| visit(key, value)),
        };
        match damage {
            Some((_, id)) if is_exhausted => Err(self.1.report_failed_read(id)),
            _ => Ok(ScanStep::default()),
        }
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        let first_key = self.0.values.range((start, Key::EMPTY)..).next().map(|(key, _)| key);
        let is_passed =
            |damage: &&DamagedRange| damage.end.0 >= start && first_key.is_none_or(|key| damage.start <= *key);
        match self.0.damaged_ranges.iter().find(is_passed) {
            Some(damage) => Err(self.1.report_failed_read(damage.id)),
            None => Ok(first_key.map(|(space, _)| *space)),
        }
    }
}

impl MemoryDisk {
    /// Counts `size_bytes` as occupied by another engine, which is used in place of this one.
    pub fn set_engine_bytes(&self, size_bytes: u64) {
        Arc::make_mut(&mut self.0.lock().image.engine).size_bytes = size_bytes;
    }

    fn get_contents(&self) -> EngineSnapshot {
        let state = self.0.lock();
        EngineSnapshot(Arc::clone(&state.image.engine), Arc::clone(&state.damage_reports))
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
        let EngineSnapshot(contents, reports) = self.get_contents();
        match contents.damaged_ranges.iter().find(|damage| damage.start <= key && key < damage.end) {
            Some(damage) => Err(reports.report_failed_read(damage.id)),
            None => Ok(contents.values.get(&key).cloned()),
        }
    }

    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError> {
        let describe_error = |error| StorageError::from_io("cannot write the checkpoint", &error);
        let mut state = self.0.lock();
        state.count_operation().map_err(describe_error)?;
        // The buffer's memory also has the values that were replaced or deleted.
        let entries = changes.iterate_spaces().flat_map(|(_, buffer)| buffer.iterate_entries());
        let size_bytes: u64 = entries.map(|(key, value)| get_entry_bytes(key, value.unwrap_or(&Bytes::new()))).sum();
        if size_bytes > state.get_free_bytes() {
            return Err(describe_error(std::io::ErrorKind::StorageFull.into()));
        }
        // An engine can read some of its data to place a checkpoint.
        if let Some(damage) = state.image.engine.damaged_ranges.iter().find(|damage| damage.id.0.is_multiple_of(4)) {
            return Err(state.damage_reports.report_failed_read(damage.id));
        }
        let contents = Arc::make_mut(&mut state.image.engine);
        contents.apply_changes(changes);
        contents.is_lost = false;
        contents.metadata = Some(Bytes::copy_from_slice(metadata));
        // A second operation, so that a checkpoint can be durable without having been reported.
        state.count_operation().map_err(describe_error)
    }

    /// A checkpoint frees the space of its deletions at once, so none is left to reclaim.
    fn estimate_size_bytes(&self, _: (SpaceId, &[u8]), _: (SpaceId, &[u8])) -> u64 {
        0
    }

    fn measure_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64 {
        let [start, end] = [start, end].map(|(space, key)| (space, Key::copy_from_slice(key)));
        self.get_contents().0.values.range(start..end).map(|((_, key), value)| get_entry_bytes(key, value)).sum()
    }

    fn create_snapshot(self: Arc<Self>, _: Range<SpaceId>) -> Box<dyn EngineReader> {
        Box::new(self.get_contents())
    }

    fn export_spaces(self: Arc<Self>, spaces: Range<SpaceId>) -> Option<Export> {
        Some(Arc::new(MemoryExport::new(&self, spaces)))
    }

    fn begin_import(self: Arc<Self>, spaces: Range<SpaceId>) -> Box<dyn EngineImport> {
        Box::new(MemoryImport { disk: Self::clone(&self), first_space: spaces.start, stream: Vec::new() })
    }

    fn take_damaged_ranges(&self) -> Vec<DamagedRange> {
        let state = self.0.lock();
        state.damage_reports.take_ranges(&state.image.engine)
    }

    fn discard_damaged_range(&self, id: DamageId) {
        Arc::make_mut(&mut self.0.lock().image.engine).damaged_ranges.retain(|damage| damage.id != id);
    }

    fn report_load(&self, load: WriteLoad) {
        self.0.lock().reported_load = load;
    }

    fn get_status(&self) -> Result<EngineStatus, StorageError> {
        let state = self.0.lock();
        Ok(EngineStatus {
            used_bytes: state.image.engine.size_bytes + state.imported_bytes,
            is_cold: state.is_cold,
            is_backlogged: state.is_backlogged,
            is_near_backlog: state.is_near_backlog,
            stalled_compaction_tick_count: state.stalled_compaction_tick_count,
            background: state.background,
            ..Default::default()
        })
    }
}
