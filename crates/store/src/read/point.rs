//! Reads of single keys. The filters and indexes name the block of each key before any is read, so a batch waits for the
//! disk once. Only a false positive of a filter causes a further round.

use std::borrow::Cow;

use bytes::Bytes;
use coppicedb_model::{Direction, Key};
use smallvec::SmallVec;

use crate::directory::{Directory, IoPurpose};
use crate::layout::TableList;
use crate::table::block::{BlockLookup, find_entry};
use crate::table::buffer::{ExtentBuffer, ExtentRead, read_extents};
use crate::table::filter::KeyHash;
use crate::table::index::BlockLocation;
use crate::table::{Table, encode_key};
use crate::{StoreError, StoreLayout};

/// The most reads that are submitted together.
const MAX_BATCH_KEY_COUNT: usize = 32;

/// What the newest table that mentions a key says of it.
enum Outcome {
    /// No table has an entry for the key or a range deletion over it.
    Unmentioned,
    Deleted,
    Value(Bytes),
    Failed(StoreError),
}

struct Lookup<'a> {
    table_key: Key,
    hash: KeyHash,
    tables: TableList<'a>,
    /// The tables before this index do not mention the key.
    table_index: usize,
    /// The block of that table that must be read next.
    block: Option<BlockLocation>,
    buffer: ExtentBuffer,
    outcome: Outcome,
}

impl<'a> Lookup<'a> {
    fn new(table_key: Key, tables: TableList<'a>) -> Self {
        let hash = KeyHash::from_key(&table_key);
        tables.iter().for_each(|table| table.get_filter().preload_line(hash));
        let buffer = ExtentBuffer::default();
        Self { table_key, hash, tables, table_index: 0, block: None, buffer, outcome: Outcome::Unmentioned }
    }

    /// Passes the tables that have no block for the key, until one has or the outcome is known.
    fn find_next_block(&mut self) {
        while let Some(table) = self.tables.get(self.table_index) {
            if table.get_filter().may_contain(self.hash)
                && table.get_tail().entry_range.as_ref().is_some_and(|range| self.table_key < range.end)
            {
                let block = table.get_tail().index.find_block(&self.table_key, Direction::Forward);
                self.block = block.filter(|block| !table.is_block_discarded(block.index));
            }
            if self.block.is_some() || !self.pass_table() {
                return;
            }
        }
    }

    /// Leaves a table that has no entry for the key. Returns whether the older tables matter.
    fn pass_table(&mut self) -> bool {
        let is_deleted = self.tables[self.table_index].get_tail().deleted_ranges.contains_key(&self.table_key);
        if is_deleted {
            self.outcome = Outcome::Deleted;
        }
        self.table_index += 1;
        !is_deleted
    }

    fn create_read(&mut self) -> Option<ExtentRead<'_>> {
        let offsets = self.block.as_ref()?.offsets.clone();
        Some(ExtentRead { file: self.tables[self.table_index].get_readable_file()?, offsets, buffer: &mut self.buffer })
    }

    fn finish_read(&mut self, directory: &dyn Directory, purpose: IoPurpose) {
        let Some(block) = self.block.take() else { return };
        match self.search_block(directory, self.tables[self.table_index], &block, purpose) {
            Ok(Outcome::Unmentioned) if self.pass_table() => self.find_next_block(),
            Ok(Outcome::Unmentioned) => {}
            result => self.outcome = result.unwrap_or_else(Outcome::Failed),
        }
    }

    fn search_block(
        &self,
        directory: &dyn Directory,
        table: &Table,
        block: &BlockLocation,
        purpose: IoPurpose,
    ) -> Result<Outcome, StoreError> {
        let contents = match table.open_buffered_block(&self.buffer, block) {
            Some(contents) => contents,
            None => Cow::Owned(table.reread_block(directory, block, purpose)?),
        };
        Ok(match find_entry(&contents, &self.table_key).ok_or_else(|| table.describe_damage(block))? {
            BlockLookup::Absent => Outcome::Unmentioned,
            BlockLookup::Tombstone => Outcome::Deleted,
            BlockLookup::Value(value) => Outcome::Value(Bytes::copy_from_slice(value)),
        })
    }
}

/// Passes the outcome of each of `keys`, a table key with the tables to search, to `receive` in order.
fn look_up_keys<'a>(
    directory: &dyn Directory,
    mut keys: impl Iterator<Item = (Key, TableList<'a>)>,
    purpose: IoPurpose,
    mut receive: impl FnMut(Outcome),
) {
    let mut lookups: SmallVec<[Lookup<'a>; 4]> = SmallVec::new();
    loop {
        lookups.extend(keys.by_ref().take(MAX_BATCH_KEY_COUNT).map(|(key, tables)| Lookup::new(key, tables)));
        if lookups.is_empty() {
            return;
        }
        lookups.iter_mut().for_each(Lookup::find_next_block);
        while lookups.iter().any(|lookup| lookup.block.is_some()) {
            // A lookup whose read has failed repeats it, and reports that error.
            _ = read_extents(directory, lookups.iter_mut().filter_map(Lookup::create_read), purpose);
            lookups.iter_mut().for_each(|lookup| lookup.finish_read(directory, purpose));
        }
        lookups.drain(..).for_each(|lookup| receive(lookup.outcome));
    }
}

/// Returns the value of each of `keys`, which are a store, a column and a key. Each has an allocation of its own.
pub fn get_values(
    directory: &dyn Directory,
    keys: &[(&StoreLayout, u8, &[u8])],
) -> Vec<Result<Option<Bytes>, StoreError>> {
    let mut values = Vec::with_capacity(keys.len());
    let keys = keys.iter().map(|(layout, column, key)| (*layout, encode_key(*column, key)));
    read_values(directory, keys, IoPurpose::Request, |result| values.push(result));
    values
}

/// Like [`get_values`], for table keys. It passes the results to `receive` in order.
pub(crate) fn read_values<'a>(
    directory: &dyn Directory,
    keys: impl Iterator<Item = (&'a StoreLayout, Key)>,
    purpose: IoPurpose,
    mut receive: impl FnMut(Result<Option<Bytes>, StoreError>),
) {
    let keys = keys.map(|(layout, table_key)| {
        let tables = layout.list_tables(layout.find_slice(&table_key));
        (table_key, tables)
    });
    look_up_keys(directory, keys, purpose, |outcome| {
        receive(match outcome {
            Outcome::Unmentioned | Outcome::Deleted => Ok(None),
            Outcome::Value(value) => Ok(Some(value)),
            Outcome::Failed(error) => Err(error),
        });
    });
}

/// Removes those `table_keys` of the table `table_number` that a newer table decides. A key stays if its read fails.
pub fn remove_shadowed_keys(
    directory: &dyn Directory,
    layout: &StoreLayout,
    table_number: u64,
    table_keys: &mut Vec<Key>,
) {
    let keys = table_keys.iter().map(|table_key| {
        let mut tables = layout.list_tables(layout.find_slice(table_key));
        tables.truncate(tables.iter().position(|table| table.get_id().number == table_number).unwrap_or(0));
        (table_key.clone(), tables)
    });
    let mut is_shadowed = Vec::with_capacity(table_keys.len());
    look_up_keys(directory, keys, IoPurpose::Request, |outcome| {
        is_shadowed.push(matches!(outcome, Outcome::Deleted | Outcome::Value(_)));
    });
    let mut is_shadowed = is_shadowed.into_iter();
    table_keys.retain(|_| is_shadowed.next() != Some(true));
}
