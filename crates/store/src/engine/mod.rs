//! The [`Engine`] over the stores of one shard.
//!
//! A [`StoreSet`] holds the tables and commits their changes. Its owner runs [`Merge`]s and a [`Scrubber`] in steps, on
//! threads or inline, and is the [`Scheduler`] of the [`StoreEngine`] that the storage reads and writes.

mod checkpoint;
pub(crate) mod contents;
mod damage;
mod export;
mod files;
mod import;
mod inspection;
mod merge_worker;
mod scrubber;
pub(crate) mod store_set;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use contents::Contents;
pub use contents::TableTotals;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_storage::{
    BackgroundStatistics, DamageId, DamagedRange, Engine, EngineImport, EngineReader, EngineStatus, Export, LookupStep,
    ReadAhead, ScanExtent, ScanStep, SpaceId, StorageError, Visitor, WriteBuffer, WriteLoad,
};
pub use merge_worker::{Merge, MergeStep};
pub use scrubber::{RepairStep, Scrubber};
pub use store_set::{MemoryLimits, StoreSet};

use crate::{StoreError, read};

/// Runs and paces the background work of a [`StoreEngine`].
pub trait Scheduler: Send + Sync {
    /// Is called when a merge or a repair can have become due. Must not block.
    fn wake_workers(&self);
    /// See [`Engine::report_load`].
    fn report_load(&self, load: WriteLoad);
    /// Fills in the parts of `status` that depend on time or on the machine.
    fn complete_status(&self, status: EngineStatus) -> EngineStatus;
}

/// A [`StoreSet`] as the storage's engine.
pub struct StoreEngine {
    scheduler: Box<dyn Scheduler>,
    stores: Arc<StoreSet>,
    /// A step of a scan may do this much work whatever its limit. The simulator's limit is tiny, and each step must
    /// position a cursor in every table.
    pub(crate) min_step_work: usize,
}

impl StoreEngine {
    /// `scheduler` must run the background work of `stores`.
    pub fn new(stores: Arc<StoreSet>, scheduler: Box<dyn Scheduler>) -> Self {
        Self { scheduler, stores, min_step_work: 0 }
    }

    fn handle_read_error(&self, error: StoreError) -> StorageError {
        self.stores.record_error(&error);
        self.scheduler.wake_workers();
        error.into()
    }

    fn scan_contents(
        &self,
        contents: &Contents,
        (space, range): (SpaceId, &KeyRange),
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        let Some((layout, column)) = contents.find_layout(space) else { return Ok(ScanStep::default()) };
        let max_work = max_work.max(self.min_step_work);
        let StoreSet { directory, block_cache, .. } = &*self.stores;
        let result = read::scan_step(&**directory, block_cache, layout, (column, range), direction, max_work, visit);
        result.map_err(|error| self.handle_read_error(error))
    }
}

impl EngineReader for StoreEngine {
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        self.scan_contents(&self.stores.get_contents(), (space, range), direction, max_work, visit)
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        Ok(self.stores.get_contents().find_space(start))
    }
}

impl Engine for StoreEngine {
    fn read_metadata(&self) -> Result<Option<Bytes>, StorageError> {
        Ok(self.stores.get_contents().metadata.clone())
    }

    fn get(&self, space: SpaceId, key: &[u8]) -> Result<Option<Bytes>, StorageError> {
        self.get_values(&[(space, key)]).pop().expect("each key has a result")
    }

    fn get_values(&self, keys: &[(SpaceId, &[u8])]) -> Vec<Result<Option<Bytes>, StorageError>> {
        let contents = self.stores.get_contents();
        let locate_key = |(space, key): &(SpaceId, _)| {
            let (layout, column) = contents.find_layout(*space).unwrap_or((&contents::EMPTY_LAYOUT, 0));
            (layout, column, *key)
        };
        let keys: smallvec::SmallVec<[_; 8]> = keys.iter().map(locate_key).collect();
        let results = read::get_values(&*self.stores.directory, &keys).into_iter();
        results.map(|result| result.map_err(|error| self.handle_read_error(error))).collect()
    }

    fn may_contain(&self, space: SpaceId, key: &[u8]) -> bool {
        let contents = self.stores.get_contents();
        contents.find_layout(space).is_some_and(|(layout, column)| read::may_contain(layout, column, key))
    }

    fn start_lookup(&self, space: SpaceId, key: &[u8]) -> LookupStep {
        let (store, column) = contents::split_space(space);
        let contents = self.stores.get_contents();
        contents.stores.get(&store).map_or(LookupStep::Finished(None), |layout| read::start_lookup(layout, column, key))
    }

    fn read_range(
        &self,
        space: SpaceId,
        range: &KeyRange,
        size: ReadAhead,
        visit: &mut Visitor<'_>,
    ) -> Option<ScanStep> {
        let contents = self.stores.get_contents();
        let Some((layout, column)) = contents.find_layout(space) else { return Some(ScanStep::default()) };
        read::read_range(&*self.stores.directory, layout, (column, range), size, visit)
    }

    fn scan_extent(
        &self,
        space: SpaceId,
        extent: &ScanExtent,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        let contents = self.stores.get_contents();
        let Some((layout, column)) = contents.find_layout(space) else { return Ok(ScanStep::default()) };
        let max_work = max_work.max(self.min_step_work);
        let StoreSet { directory, block_cache, .. } = &*self.stores;
        let result = read::scan_extent(&**directory, block_cache, layout, (column, extent), max_work, visit);
        result.map_err(|error| self.handle_read_error(error))
    }

    fn write_checkpoint(&self, changes: &WriteBuffer, metadata: &[u8]) -> Result<(), StorageError> {
        let result = self.stores.write_checkpoint(Some(changes), metadata);
        self.scheduler.wake_workers();
        result
    }

    fn replace_metadata(&self, metadata: &[u8]) -> Result<(), StorageError> {
        self.stores.write_checkpoint(None, metadata)
    }

    fn report_load(&self, load: WriteLoad) {
        self.scheduler.report_load(load);
    }

    fn estimate_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64 {
        self.stores.get_contents().estimate_size_bytes(start, end)
    }

    fn create_snapshot(self: Arc<Self>, spaces: Range<SpaceId>) -> Box<dyn EngineReader> {
        Box::new(EngineSnapshot { contents: self.stores.get_contents().select_stores(spaces), engine: self })
    }

    fn export_spaces(self: Arc<Self>, spaces: Range<SpaceId>) -> Option<Export> {
        Some(Arc::new(export::StoreExport::new(self, contents::split_space(spaces.start).0)?))
    }

    fn begin_import(self: Arc<Self>, spaces: Range<SpaceId>) -> Box<dyn EngineImport> {
        Box::new(import::StoreImport::new(self, contents::split_space(spaces.start).0))
    }

    fn confirm_recovery(&self) -> Result<(), StorageError> {
        self.stores.confirm_recovery()?;
        self.scheduler.wake_workers();
        Ok(())
    }

    fn take_damaged_ranges(&self) -> Vec<DamagedRange> {
        self.stores.damage.lock().take_ranges()
    }

    fn discard_damaged_range(&self, id: DamageId) {
        self.stores.damage.lock().request_discard(id);
        self.scheduler.wake_workers();
    }

    fn get_status(&self) -> Result<EngineStatus, StorageError> {
        self.stores.check_failure()?;
        let totals = self.stores.get_totals();
        let scrubbed_bytes = self.stores.damage.lock().scrubbed_bytes;
        Ok(self.scheduler.complete_status(EngineStatus {
            is_compacting: self.stores.running_merge_count.load(Ordering::Relaxed) > 0,
            used_bytes: totals.size_bytes + self.stores.imported_bytes.load(Ordering::Relaxed),
            memory_bytes: totals.memory_bytes + self.stores.memory_limits.block_cache_bytes as u64,
            mean_value_bytes: totals.mean_value_bytes,
            scrubbed_bytes,
            background: BackgroundStatistics { sorted_run_count: totals.sorted_run_count, ..Default::default() },
            ..EngineStatus::default()
        }))
    }
}

/// Reads the tables that it was created with, and so keeps their files.
struct EngineSnapshot {
    contents: Contents,
    engine: Arc<StoreEngine>,
}

impl EngineReader for EngineSnapshot {
    fn scan_step(
        &self,
        space: SpaceId,
        range: &KeyRange,
        direction: Direction,
        max_work: usize,
        visit: &mut Visitor<'_>,
    ) -> Result<ScanStep, StorageError> {
        self.engine.scan_contents(&self.contents, (space, range), direction, max_work, visit)
    }

    fn find_space(&self, start: SpaceId) -> Result<Option<SpaceId>, StorageError> {
        Ok(self.contents.find_space(start))
    }
}
