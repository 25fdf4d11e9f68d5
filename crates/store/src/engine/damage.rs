//! What the readers, the scrubber, the merges and the engine's owner tell each other about damage.
//!
//! A failed read requests an *inspection* of its table. That *reports* the keys of each damaged block. Once the owner
//! has logged their loss, the manifest marks the block as *discarded*, and a merge *rewrites* the table without it.
//!
//! Invariant: every read and merge of a damaged block fails until the owner has asked to discard it.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Range;

use coppicedb_storage::{DamageId, DamagedRange};

use super::StoreSet;
use super::contents::Contents;
use crate::StoreError;

/// The adjacent blocks of one report.
#[derive(Clone)]
pub(super) struct ReportedBlocks {
    pub table_number: u64,
    pub block_indexes: Range<u32>,
}

#[derive(Default)]
pub(super) struct DamageState {
    /// The tables that wait for an inspection, each with the block whose read has failed.
    suspected_tables: BTreeMap<u64, Option<u32>>,
    inspected_table: Option<u64>,
    new_ranges: Vec<DamagedRange>,
    /// The reports whose blocks are not durably discarded yet.
    reported_blocks: BTreeMap<DamageId, ReportedBlocks>,
    /// Those of them whose loss the owner has logged.
    logged_ids: BTreeSet<DamageId>,
    last_id: u64,
    /// The tables whose key file or tail is damaged.
    rewritten_tables: BTreeSet<u64>,
    pub scrubbed_bytes: u64,
}

impl DamageState {
    pub fn request_inspection(&mut self, table_number: u64, block_index: Option<u32>) {
        self.suspected_tables.entry(table_number).or_insert(block_index);
    }

    /// Ends the running inspection, and returns the table and the block of the next one.
    pub fn begin_next_inspection(&mut self) -> Option<(u64, Option<u32>)> {
        let request = self.suspected_tables.pop_first();
        self.inspected_table = request.map(|(table_number, _)| table_number);
        request
    }

    pub fn request_rewrite(&mut self, table_number: u64) {
        self.rewritten_tables.insert(table_number);
    }

    pub fn needs_rewrite(&self, table_number: u64) -> bool {
        self.rewritten_tables.contains(&table_number)
    }

    pub fn is_reported(&self, table_number: u64, block_index: u32) -> bool {
        let mut reports = self.reported_blocks.values();
        reports.any(|blocks| blocks.table_number == table_number && blocks.block_indexes.contains(&block_index))
    }

    /// Returns the identity for the report of `blocks`.
    pub fn add_reported_blocks(&mut self, blocks: ReportedBlocks) -> DamageId {
        self.last_id += 1;
        self.reported_blocks.insert(DamageId(self.last_id), blocks);
        DamageId(self.last_id)
    }

    pub fn report_range(&mut self, range: DamagedRange) {
        self.new_ranges.push(range);
    }

    pub fn take_ranges(&mut self) -> Vec<DamagedRange> {
        mem::take(&mut self.new_ranges)
    }

    pub fn request_discard(&mut self, id: DamageId) {
        if self.reported_blocks.contains_key(&id) {
            self.logged_ids.insert(id);
        }
    }

    pub fn request_all_discards(&mut self) {
        self.logged_ids.extend(self.reported_blocks.keys());
    }

    /// Returns the stores whose merges could fail on a damaged block.
    pub fn list_damaged_stores(&self, contents: &Contents) -> BTreeSet<u64> {
        let reported_numbers = self.reported_blocks.values().map(|blocks| blocks.table_number);
        let numbers = self.suspected_tables.keys().copied().chain(self.inspected_table).chain(reported_numbers);
        let numbers: BTreeSet<_> = numbers.collect();
        numbers.into_iter().filter_map(|number| Some(contents.find_table(number)?.0)).collect()
    }
}

impl StoreSet {
    /// Returns the tables that wait for an inspection.
    pub(crate) fn list_suspected_tables(&self) -> Vec<u64> {
        self.damage.lock().suspected_tables.keys().copied().collect()
    }

    /// Durably discards the blocks whose loss the owner has logged. Returns whether there were any.
    pub(super) fn discard_logged_blocks(&self) -> Result<bool, StoreError> {
        let damage = self.damage.lock();
        let reports: Vec<_> = damage.logged_ids.iter().map(|id| (*id, damage.reported_blocks[id].clone())).collect();
        drop(damage);
        if reports.is_empty() {
            return Ok(false);
        }
        self.commit_change(|contents| {
            for (_, blocks) in &reports {
                if let Some((store, table)) = contents.find_table(blocks.table_number) {
                    let table = table.with_discarded_blocks(blocks.block_indexes.clone());
                    contents.edit_layout(store).replace_table(&table);
                }
            }
            true
        })?;
        let mut damage = self.damage.lock();
        for (id, _) in reports {
            damage.logged_ids.remove(&id);
            damage.reported_blocks.remove(&id);
        }
        Ok(true)
    }
}
