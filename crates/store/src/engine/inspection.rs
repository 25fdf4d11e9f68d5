//! Finds the damaged blocks of one table, and reports what they have cost.
//!
//! Invariant: a key of a damaged block is left out of its report only if a newer table decides that key.

use std::ops::Range;

use coppicedb_model::Key;
use coppicedb_storage::DamagedRange;

use super::StoreSet;
use super::contents::{Contents, decode_table_key};
use super::damage::ReportedBlocks;
use super::store_set::open_file;
use crate::StoreError;
use crate::directory::FileName;
use crate::read::remove_shadowed_keys;
use crate::table::Table;

/// One step reads this many blocks.
pub(super) const STEP_BLOCK_COUNT: u32 = 64;
/// Each lost key becomes a range in the owner's log and state. This many of one table are always reported singly.
const MIN_LISTED_KEY_COUNT: usize = 4_096;
/// What a further key takes of the budget, besides its own bytes.
const KEY_OVERHEAD_BYTES: u64 = 64;

/// The outcome of [`Inspection::run_step`].
pub(super) enum InspectionStep {
    Continue,
    /// The next step reads blocks again that have failed.
    Confirm,
    Finished,
}

pub(super) struct Inspection {
    pub table_number: u64,
    pub has_found_damage: bool,
    /// The blocks of each remaining step, the next one last.
    steps: Vec<Range<u32>>,
    /// The blocks of the next step have failed once.
    is_confirming: bool,
    listed_key_count: usize,
}

impl Inspection {
    /// It starts at `first_block_index`, since a request can be waiting for that block.
    pub fn new(table: &Table, first_block_index: u32) -> Self {
        // The damage can be in the page cache alone.
        table.get_file().inspect(|file| file.evict_cached_pages());
        let starts = (0..table.get_block_count()).step_by(STEP_BLOCK_COUNT as usize);
        let mut steps: Vec<_> = starts.map(|start| start..start + STEP_BLOCK_COUNT).collect();
        let first_step_index = steps.iter().position(|step| step.contains(&first_block_index)).unwrap_or(0);
        steps.rotate_left(first_step_index);
        steps.reverse();
        let table_number = table.get_id().number;
        Self { table_number, has_found_damage: false, steps, is_confirming: false, listed_key_count: 0 }
    }

    /// Subtracts the keys that it reports singly from `key_budget_bytes`.
    pub fn run_step(&mut self, stores: &StoreSet, key_budget_bytes: &mut u64) -> Result<InspectionStep, StoreError> {
        let contents = stores.get_contents();
        let Some((store, table)) = contents.find_table(self.table_number) else { return Ok(InspectionStep::Finished) };
        let Some(block_indexes) = self.steps.last().cloned() else {
            stores.verify_table_metadata(table, None)?;
            return Ok(InspectionStep::Finished);
        };
        let mut damaged_indexes = table.verify_blocks(&*stores.directory, block_indexes)?;
        self.is_confirming = !self.is_confirming && !damaged_indexes.is_empty();
        if self.is_confirming {
            return Ok(InspectionStep::Confirm);
        }
        self.has_found_damage |= !damaged_indexes.is_empty();
        let damage = stores.damage.lock();
        damaged_indexes.retain(|block_index| !damage.is_reported(self.table_number, *block_index));
        drop(damage);
        let mut blocks = Vec::new();
        for block_index in damaged_indexes {
            let keys = list_lost_keys(stores, &contents, (store, table), block_index)?;
            blocks.push((block_index, keys.filter(|keys| self.charge_keys(keys, key_budget_bytes))));
        }
        for group in blocks.chunk_by(|left, right| left.0 + 1 == right.0 && left.1.is_some() == right.1.is_some()) {
            report_blocks(stores, (store, table), group);
        }
        self.steps.pop();
        Ok(InspectionStep::Continue)
    }

    /// Returns whether `keys` may be reported singly.
    fn charge_keys(&mut self, keys: &[Key], budget_bytes: &mut u64) -> bool {
        self.listed_key_count += keys.len();
        if self.listed_key_count <= MIN_LISTED_KEY_COUNT {
            return true;
        }
        let size_bytes = keys.iter().map(|key| key.len() as u64 + KEY_OVERHEAD_BYTES).sum();
        budget_bytes.checked_sub(size_bytes).inspect(|remaining_bytes| *budget_bytes = *remaining_bytes).is_some()
    }
}

/// Returns the table keys of a damaged block that no newer table decides, or `None` if its key list is damaged too.
fn list_lost_keys(
    stores: &StoreSet,
    contents: &Contents,
    (store, table): (u64, &Table),
    block_index: u32,
) -> Result<Option<Vec<Key>>, StoreError> {
    let directory = &*stores.directory;
    let table_number = table.get_id().number;
    let Some(key_file) = open_file(directory, FileName::Keys(table_number))? else { return Ok(None) };
    let mut keys = match table.read_block_keys(directory, &*key_file, block_index) {
        Err(StoreError::DamagedMetadata(_)) => return Ok(None),
        result => result?,
    };
    remove_shadowed_keys(directory, &contents.stores[&store], table_number, &mut keys);
    Ok(Some(keys))
}

/// `blocks` are adjacent, and either all or none of them have their lost keys.
fn report_blocks(stores: &StoreSet, (store, table): (u64, &Table), blocks: &[(u32, Option<Vec<Key>>)]) {
    let [first_index, last_index] = [blocks[0].0, blocks[blocks.len() - 1].0];
    let table_number = table.get_id().number;
    let offset = table.get_block_offsets(first_index).start;
    tracing::error!(table_number, offset, block_count = blocks.len(), "a block of a table file fails its checksum");
    let keys = blocks.iter().flat_map(|(_, keys)| keys.iter().flatten());
    let keys = blocks[0].1.is_some().then(|| keys.map(|key| decode_table_key(store, key)).collect());
    let start = decode_table_key(store, &table.get_block_range(first_index).start);
    let end = decode_table_key(store, &table.get_block_range(last_index).end);
    let mut damage = stores.damage.lock();
    let id = damage.add_reported_blocks(ReportedBlocks { table_number, block_indexes: first_index..last_index + 1 });
    damage.report_range(DamagedRange { id, start, end, keys });
}

impl StoreSet {
    /// Verifies the key lists of `block_indexes`, or else the tails and the names of both files. Damage to those loses
    /// no key, so it only requests a rewrite of `table`.
    pub(super) fn verify_table_metadata(
        &self,
        table: &Table,
        block_indexes: Option<Range<u32>>,
    ) -> Result<(), StoreError> {
        let directory = &*self.directory;
        let table_number = table.get_id().number;
        let describe_loss = |name| StoreError::DamagedMetadata(format!("file={name} is missing"));
        let open_required_file = |name| open_file(directory, name)?.ok_or_else(|| describe_loss(name));
        let result = open_required_file(FileName::Keys(table_number)).and_then(|key_file| match block_indexes {
            Some(block_indexes) => table.verify_key_lists(directory, &*key_file, block_indexes),
            None => open_required_file(FileName::Table(table_number))
                .and_then(|_| table.verify_tails(directory, &*key_file)),
        });
        let Err(StoreError::DamagedMetadata(cause)) = result else { return result };
        let mut damage = self.damage.lock();
        if !damage.needs_rewrite(table_number) {
            tracing::error!(table_number, cause, "the metadata of a table is damaged; rewriting the table");
            damage.request_rewrite(table_number);
        }
        Ok(())
    }
}
