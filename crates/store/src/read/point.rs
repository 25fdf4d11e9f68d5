//! Reads of single keys. The filters and indexes name the block of each key before any is read, so a batch waits for the
//! disk once. Only a false positive of a filter causes a further round.

use std::any::Any;
use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key};
use coppicedb_storage::{LookupStep, PausedLookup};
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

impl Outcome {
    fn into_result(self) -> Result<Option<Bytes>, StoreError> {
        match self {
            Self::Unmentioned | Self::Deleted => Ok(None),
            Self::Value(value) => Ok(Some(value)),
            Self::Failed(error) => Err(error),
        }
    }
}

/// The search of one key in a list of tables, from the newest to the oldest.
struct KeySearch {
    table_key: Key,
    hash: KeyHash,
    /// The tables before this index do not mention the key.
    table_index: usize,
    /// The block of that table that must be read next.
    block: Option<BlockLocation>,
    outcome: Outcome,
}

impl KeySearch {
    fn new(table_key: Key, tables: &[&Table]) -> Self {
        let hash = KeyHash::from_key(&table_key);
        tables.iter().for_each(|table| table.get_filter().preload_line(hash));
        Self { table_key, hash, table_index: 0, block: None, outcome: Outcome::Unmentioned }
    }

    /// Passes the tables that have no block for the key, until one has or the outcome is known.
    fn find_next_block(&mut self, tables: &[&Table]) {
        while let Some(table) = tables.get(self.table_index) {
            if table.get_filter().may_contain(self.hash)
                && table.get_tail().entry_range.as_ref().is_some_and(|range| self.table_key < range.end)
            {
                let block = table.get_tail().index.find_block(&self.table_key, Direction::Forward);
                self.block = block.filter(|block| !table.is_block_discarded(block.index));
            }
            if self.block.is_some() || !self.pass_table(table) {
                return;
            }
        }
    }

    /// Leaves the current `table`, which has no entry for the key. Returns whether the older tables matter.
    fn pass_table(&mut self, table: &Table) -> bool {
        let is_deleted = table.is_key_deleted(&self.table_key);
        if is_deleted {
            self.outcome = Outcome::Deleted;
        }
        self.table_index += 1;
        !is_deleted
    }

    /// Searches the `contents` of `block`, which the caller has taken from `self.block`.
    fn search_block(&mut self, tables: &[&Table], block: &BlockLocation, contents: &[u8]) {
        let table = tables[self.table_index];
        match find_entry(contents, &self.table_key) {
            None => self.outcome = Outcome::Failed(table.describe_damage(block)),
            Some(BlockLookup::Absent) if self.pass_table(table) => self.find_next_block(tables),
            Some(BlockLookup::Absent) => {}
            Some(BlockLookup::Tombstone) => self.outcome = Outcome::Deleted,
            Some(BlockLookup::Value(value)) => self.outcome = Outcome::Value(Bytes::copy_from_slice(value)),
        }
    }
}

/// A search whose blocks are read through the directory.
struct Lookup<'a> {
    search: KeySearch,
    tables: TableList<'a>,
    buffer: ExtentBuffer,
}

impl<'a> Lookup<'a> {
    fn new(table_key: Key, tables: TableList<'a>) -> Self {
        Self { search: KeySearch::new(table_key, &tables), tables, buffer: ExtentBuffer::default() }
    }

    fn create_read(&mut self) -> Option<ExtentRead<'_>> {
        let offsets = self.search.block.as_ref()?.offsets.clone();
        let file = self.tables[self.search.table_index].get_readable_file()?;
        Some(ExtentRead { file, offsets, buffer: &mut self.buffer })
    }

    fn finish_read(&mut self, directory: &dyn Directory, purpose: IoPurpose) {
        let Some(block) = self.search.block.take() else { return };
        let table = self.tables[self.search.table_index];
        let reread_block = || table.reread_block(directory, &block, purpose).map(Cow::Owned);
        match table.open_buffered_block(&self.buffer, &block).map_or_else(reread_block, Ok) {
            Ok(contents) => self.search.search_block(&self.tables, &block, &contents),
            Err(error) => self.search.outcome = Outcome::Failed(error),
        }
    }
}

/// A search whose blocks the caller reads.
struct SteppedLookup {
    search: KeySearch,
    layout: Arc<StoreLayout>,
    slice_index: Option<usize>,
    /// The table of `search.block`.
    table: Table,
}

/// Returns the step that follows from the state of `search`, whose tables are `tables`.
fn pause_search(
    search: KeySearch,
    tables: &[&Table],
    layout: &Arc<StoreLayout>,
    slice_index: Option<usize>,
) -> LookupStep {
    if search.block.is_none() {
        return search.outcome.into_result().map_or(LookupStep::MustBlock, LookupStep::Finished);
    }
    let table = tables[search.table_index].clone();
    if table.get_readable_file().is_none() {
        return LookupStep::MustBlock;
    }
    LookupStep::NeedsBlock(Box::new(SteppedLookup { search, layout: Arc::clone(layout), slice_index, table }))
}

impl PausedLookup for SteppedLookup {
    fn get_block(&self) -> (&dyn Any, Range<u64>) {
        let (file, block) = self.table.get_readable_file().zip(self.search.block.as_ref()).expect("it needs a block");
        (file, block.offsets.clone())
    }

    fn resume_lookup(self: Box<Self>, frame: &[u8]) -> LookupStep {
        let Self { mut search, layout, slice_index, table } = *self;
        let block = search.block.take().expect("it needs a block");
        let Some(contents) = table.open_block(frame, &block) else { return LookupStep::MustBlock };
        let tables = layout.list_tables(slice_index);
        search.search_block(&tables, &block, &contents);
        pause_search(search, &tables, &layout, slice_index)
    }
}

/// Runs [`coppicedb_storage::Engine::may_contain`] on one column of a store.
pub fn may_contain(layout: &StoreLayout, column: u8, key: &[u8]) -> bool {
    let table_key = encode_key(column, key);
    let hash = KeyHash::from_key(&table_key);
    let tables = layout.list_tables(layout.find_slice(&table_key));
    tables.iter().for_each(|table| table.get_filter().preload_line(hash));
    tables.iter().any(|table| table.get_filter().may_contain(hash))
}

/// Runs [`coppicedb_storage::Engine::start_lookup`] on one column of a store.
pub fn start_lookup(layout: &Arc<StoreLayout>, column: u8, key: &[u8]) -> LookupStep {
    let table_key = encode_key(column, key);
    let slice_index = layout.find_slice(&table_key);
    let tables = layout.list_tables(slice_index);
    let mut search = KeySearch::new(table_key, &tables);
    search.find_next_block(&tables);
    pause_search(search, &tables, layout, slice_index)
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
        lookups.iter_mut().for_each(|lookup| lookup.search.find_next_block(&lookup.tables));
        while lookups.iter().any(|lookup| lookup.search.block.is_some()) {
            // A lookup whose read has failed repeats it, and reports that error.
            _ = read_extents(directory, lookups.iter_mut().filter_map(Lookup::create_read), purpose);
            lookups.iter_mut().for_each(|lookup| lookup.finish_read(directory, purpose));
        }
        lookups.drain(..).for_each(|lookup| receive(lookup.search.outcome));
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
    look_up_keys(directory, keys, purpose, |outcome| receive(outcome.into_result()));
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
