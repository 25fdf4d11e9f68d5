//! The worker that verifies all files in slow passes, and handles the damage that it or a read has found.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::StoreSet;
use super::inspection::{Inspection, InspectionStep, STEP_BLOCK_COUNT};
use crate::StoreError;

/// The node stops once this many inspections of a table, each after a failed read, have found no damage.
const MAX_CLEAN_INSPECTION_COUNT: u32 = 100;
/// It also stops once this many inspections of a table in a row have failed, as while the device answers no read.
const MAX_FAILED_INSPECTION_COUNT: u32 = 3;

/// The outcome of [`Scrubber::run_repair_step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RepairStep {
    /// There was nothing to do, or no space to do it.
    Idle,
    /// The next step should follow at once.
    Continue,
    /// The next step repeats failed reads, so it should follow after a pause.
    Confirm,
}

/// One thread calls it for each [`StoreSet`].
pub struct Scrubber {
    stores: Arc<StoreSet>,
    inspection: Option<Inspection>,
    clean_inspection_counts: BTreeMap<u64, u32>,
    failed_inspection_counts: BTreeMap<u64, u32>,
    /// The tables that the running pass has yet to finish, the next one last. `None` between passes.
    unverified_tables: Option<Vec<u64>>,
    next_block_index: u32,
    /// What is left of [`super::MemoryLimits::lost_key_bytes`] in this pass.
    key_budget_bytes: u64,
}

impl Scrubber {
    /// Returns a scrubber that has not started a pass.
    pub fn new(stores: Arc<StoreSet>) -> Self {
        Self {
            key_budget_bytes: stores.memory_limits.lost_key_bytes,
            stores,
            inspection: None,
            clean_inspection_counts: BTreeMap::new(),
            failed_inspection_counts: BTreeMap::new(),
            unverified_tables: None,
            next_block_index: 0,
        }
    }

    /// Discards the blocks whose loss is logged, or advances the inspection of a table whose read has failed.
    pub fn run_repair_step(&mut self) -> RepairStep {
        match self.stores.discard_logged_blocks() {
            Ok(true) => RepairStep::Continue,
            // The commit has recorded its error.
            Ok(false) | Err(_) => self.advance_inspection(),
        }
    }

    /// Lets reads skip every reported block although its loss is not logged, for a directory that no node opens again.
    pub fn discard_reported_blocks(&mut self) -> Result<(), StoreError> {
        self.stores.damage.lock().request_all_discards();
        self.stores.discard_logged_blocks().map(drop)
    }

    /// Verifies the next part of the files, and returns its size. Returns `None` at the end of a pass.
    pub fn run_scrub_step(&mut self) -> Option<u64> {
        let result = match self.unverified_tables.as_ref().map(|numbers| numbers.last().copied()) {
            None => self.begin_pass(),
            Some(Some(table_number)) => self.verify_next_blocks(table_number),
            Some(None) => {
                self.unverified_tables = None;
                self.key_budget_bytes = self.stores.memory_limits.lost_key_bytes;
                return None;
            }
        };
        let size_bytes = result.inspect_err(|error| tracing::warn!("cannot verify a file: {error}")).unwrap_or(0);
        self.stores.damage.lock().scrubbed_bytes += size_bytes;
        Some(size_bytes)
    }

    /// Also verifies the manifest.
    fn begin_pass(&mut self) -> Result<u64, StoreError> {
        let directory = &*self.stores.directory;
        let mut numbers: Vec<_> =
            self.stores.get_contents().iterate_tables().map(|(_, table)| table.get_id().number).collect();
        // In a random order, a node that restarts more often than a pass takes still reaches every table.
        fastrand::Rng::with_seed(directory.generate_nonce()).shuffle(&mut numbers);
        self.unverified_tables = Some(numbers);
        let (are_copies_intact, size_bytes) = self.stores.manifest.lock().verify_copies(directory)?;
        if !are_copies_intact {
            tracing::error!("a copy of the manifest is damaged; writing both again");
            self.stores.commit_change(|_| true)?;
        }
        Ok(size_bytes)
    }

    fn verify_next_blocks(&mut self, table_number: u64) -> Result<u64, StoreError> {
        // Only the table is pinned meanwhile, and not the files of the other ones.
        let table = self.stores.get_contents().find_table(table_number).map(|(_, table)| table.clone());
        let start = self.next_block_index;
        let Some(table) = table.as_ref().filter(|table| start < table.get_block_count()) else {
            self.unverified_tables.as_mut().and_then(Vec::pop);
            self.next_block_index = 0;
            let Some(table) = table else { return Ok(0) };
            return self.stores.verify_table_metadata(&table, None).map(|()| 2 * table.get_record().tail_bytes);
        };
        let end = table.get_block_count().min(start + STEP_BLOCK_COUNT);
        self.next_block_index = end;
        let damaged_indexes = table.verify_blocks(&*self.stores.directory, start..end)?;
        let mut damage = self.stores.damage.lock();
        if let Some(block_index) = damaged_indexes.into_iter().find(|index| !damage.is_reported(table_number, *index)) {
            damage.request_inspection(table_number, Some(block_index));
        }
        drop(damage);
        self.stores.verify_table_metadata(table, Some(start..end))?;
        Ok(table.get_block_offsets(end - 1).end - table.get_block_offsets(start).start)
    }

    fn advance_inspection(&mut self) -> RepairStep {
        let Some(mut inspection) = self.inspection.take().or_else(|| self.begin_inspection()) else {
            return RepairStep::Idle;
        };
        let table_number = inspection.table_number;
        let result = inspection.run_step(&self.stores, &mut self.key_budget_bytes);
        if matches!(result, Ok(InspectionStep::Finished)) {
            self.failed_inspection_counts.remove(&table_number);
        }
        match result {
            Ok(step @ (InspectionStep::Continue | InspectionStep::Confirm)) => {
                self.inspection = Some(inspection);
                return if matches!(step, InspectionStep::Confirm) {
                    RepairStep::Confirm
                } else {
                    RepairStep::Continue
                };
            }
            Ok(InspectionStep::Finished) if inspection.has_found_damage => {
                self.clean_inspection_counts.remove(&table_number);
            }
            Ok(InspectionStep::Finished) => self.count_clean_inspection(table_number),
            // No descriptor is free.
            Err(StoreError::NoSpace(_)) => {
                self.inspection = Some(inspection);
                return RepairStep::Idle;
            }
            Err(error) => self.count_failed_inspection(table_number, &error),
        }
        RepairStep::Continue
    }

    fn count_failed_inspection(&mut self, table_number: u64, error: &StoreError) {
        let count = self.failed_inspection_counts.entry(table_number).or_default();
        *count += 1;
        if *count >= MAX_FAILED_INSPECTION_COUNT {
            return self.stores.record_error(error);
        }
        tracing::warn!(table_number, "cannot inspect a table: {error}");
        self.stores.damage.lock().request_inspection(table_number, None);
    }

    /// Skips the requests whose damage is known already.
    fn begin_inspection(&self) -> Option<Inspection> {
        loop {
            let (table_number, block_index) = self.stores.damage.lock().begin_next_inspection()?;
            let contents = self.stores.get_contents();
            let Some((_, table)) = contents.find_table(table_number) else { continue };
            let is_known =
                |index| table.is_block_discarded(index) || self.stores.damage.lock().is_reported(table_number, index);
            if !block_index.is_some_and(is_known) {
                return Some(Inspection::new(table, block_index.unwrap_or(0)));
            }
        }
    }

    fn count_clean_inspection(&mut self, table_number: u64) {
        let count = self.clean_inspection_counts.entry(table_number).or_default();
        *count += 1;
        if *count >= MAX_CLEAN_INSPECTION_COUNT {
            let message = format!("reads of table_number={table_number} keep failing, although it shows no damage");
            self.stores.record_error(&StoreError::Io(message));
        }
    }
}
