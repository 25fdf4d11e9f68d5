//! Writes a table file and its key file in one pass.

use std::sync::Arc;

use coppicedb_model::{Key, KeyRange, get_next_key};

use super::block::append_entry;
use super::filter::{Filter, KeyHash};
use super::frame::{FrameCompressor, FramePosition, seal_frame};
use super::index::{GROUP_BLOCK_COUNT, IndexBuilder};
use super::key::{count_shared_bytes, find_separator, get_column_range, get_prefix};
use super::key_file::KeyListBuilder;
use super::ranges::RangeSet;
use super::tail::{ColumnSummary, ShrinkageSample, Tail};
use super::{Table, TableRecord};
use crate::directory::{File, FileName, TableOutput};
use crate::{StoreConfig, StoreError};

/// A block of the usual size may add this many bytes to the index, which stays in memory. One that adds more is longer
/// in proportion.
const MAX_INDEX_ENTRY_BYTES: usize = 64;

/// Builds one table from entries in ascending order. After an error it can only be dropped.
pub struct TableWriter {
    output: TableOutput,
    block_bytes: usize,
    compressor: Option<FrameCompressor>,
    /// The entries of the unfinished block.
    block: Vec<u8>,
    block_start: Vec<u8>,
    key_list: KeyListBuilder,
    index: IndexBuilder,
    hashes: Vec<KeyHash>,
    first_key: Option<Key>,
    /// Empty before the first entry.
    last_key: Vec<u8>,
    /// The bytes that were appended to the table file.
    data_bytes: u64,
    /// The bytes that were appended to the key file.
    key_list_bytes: u64,
    deleted_ranges: Vec<KeyRange>,
    columns: Vec<ColumnSummary>,
    samples: Vec<ShrinkageSample>,
}

impl TableWriter {
    /// Returns a writer that compresses no block.
    pub fn new(output: TableOutput, config: &StoreConfig) -> Self {
        Self {
            output,
            block_bytes: config.block_bytes,
            compressor: None,
            block: Vec::new(),
            block_start: Vec::new(),
            key_list: KeyListBuilder::default(),
            index: IndexBuilder::default(),
            hashes: Vec::new(),
            first_key: None,
            last_key: Vec::new(),
            data_bytes: 0,
            key_list_bytes: 0,
            deleted_ranges: Vec::new(),
            columns: Vec::new(),
            samples: Vec::new(),
        }
    }

    /// Compresses the following blocks.
    pub fn enable_compression(&mut self) {
        self.compressor = Some(FrameCompressor::new());
    }

    /// Adds a value, or a tombstone for `None`. `table_key` must be greater than the previous one.
    pub fn add_entry(&mut self, table_key: &[u8], value: Option<&[u8]>) -> Result<(), StoreError> {
        assert!(*self.last_key < *table_key, "table_key={table_key:?} follows last_key={:?}", self.last_key);
        let value_bytes = value.map_or(0, <[u8]>::len);
        // A large value has a block of its own, so that a read of its neighbors stays small.
        let is_block_full = value_bytes > self.block_bytes || self.block.len() >= self.block_bytes;
        // Damage to a block of items must not also lose the records without which their group cannot serve.
        let is_new_column = self.last_key.first() != Some(&table_key[0]);
        if is_new_column || (is_block_full && self.can_start_block(table_key)) {
            self.finish_block()?;
        }
        let previous_key = if self.block.is_empty() {
            let start = if self.last_key.is_empty() { table_key } else { find_separator(&self.last_key, table_key) };
            start.clone_into(&mut self.block_start);
            self.first_key.get_or_insert_with(|| Key::copy_from_slice(table_key));
            &[][..]
        } else {
            &self.last_key
        };
        append_entry(&mut self.block, previous_key, table_key, value);
        self.key_list.add_key(&self.last_key, table_key);
        self.hashes.push(KeyHash::from_key(table_key));
        if let Some(prefix) = get_prefix(table_key).filter(|prefix| !self.last_key.starts_with(prefix)) {
            self.hashes.push(KeyHash::from_key(prefix));
        }
        if is_new_column {
            self.columns.push(ColumnSummary { column: table_key[0], ..ColumnSummary::default() });
        }
        let summary = self.columns.last_mut().expect("the column was added");
        summary.entry_count += 1;
        summary.tombstone_count += u64::from(value.is_none());
        summary.entry_bytes += (table_key.len() + value_bytes) as u64;
        table_key.clone_into(&mut self.last_key);
        // After a short key, the next block has a short start whatever its first key is.
        let is_complete = self.block.len() >= self.block_bytes && table_key.len() < MAX_INDEX_ENTRY_BYTES / 2;
        if is_complete { self.finish_block() } else { Ok(()) }
    }

    /// Returns whether the unfinished block is long enough for the index entry of a block that starts with `table_key`.
    /// Within a long hash key, that entry would otherwise take a quarter as much memory as the block takes space.
    fn can_start_block(&self, table_key: &[u8]) -> bool {
        let start = find_separator(&self.last_key, table_key);
        let suffix_bytes = start.len() - count_shared_bytes(&self.block_start, start);
        let entry_bytes = suffix_bytes + start.len() / GROUP_BLOCK_COUNT as usize;
        entry_bytes <= MAX_INDEX_ENTRY_BYTES
            || self.block.len() * MAX_INDEX_ENTRY_BYTES >= entry_bytes * self.block_bytes
    }

    /// Hides the table keys of `range`, which are in one column, in older tables. Ranges can be added in any order.
    pub fn delete_range(&mut self, range: KeyRange) {
        debug_assert!(range.is_empty() || range.end <= get_column_range(range.start[0]).end, "range={range:?}");
        self.deleted_ranges.push(range);
    }

    pub(crate) fn add_sample(&mut self, sample: ShrinkageSample) {
        self.samples.push(sample);
    }

    /// Returns the size of the data blocks so far.
    pub fn get_data_bytes(&self) -> u64 {
        self.data_bytes + self.block.len() as u64
    }

    /// Estimates the size that both files would have if the table ended here.
    pub fn estimate_file_bytes(&self) -> u64 {
        self.get_data_bytes() + self.key_list_bytes + 2 * Filter::compute_size_bytes(self.hashes.len()) as u64
    }

    /// Returns the number of hashes that the writer holds for the filter.
    pub(crate) fn get_hash_count(&self) -> usize {
        self.hashes.len()
    }

    /// Returns the key of the last entry, which is empty if there is none.
    pub fn get_last_key(&self) -> &[u8] {
        &self.last_key
    }

    fn finish_block(&mut self) -> Result<(), StoreError> {
        if self.block.is_empty() {
            return Ok(());
        }
        let (id, offset) = (self.output.id, self.data_bytes);
        match &mut self.compressor {
            Some(compressor) => compressor.seal_frame(&mut self.block, id, FramePosition::Block(offset)),
            None => seal_frame(&mut self.block, id, FramePosition::Block(offset)),
        }
        self.output.table_writer.append_data(&self.block).map_err(describe_error(FileName::Table(id.number)))?;
        self.data_bytes += self.block.len() as u64;
        self.block.clear();
        self.index.add_block(&self.block_start, offset..self.data_bytes, self.key_list_bytes);
        self.key_list.finish_block();
        if self.index.is_group_complete() { self.finish_key_list() } else { Ok(()) }
    }

    fn finish_key_list(&mut self) -> Result<(), StoreError> {
        let id = self.output.id;
        let Some(frame) = self.key_list.take_frame(id, self.key_list_bytes) else { return Ok(()) };
        self.key_list_bytes += frame.len() as u64;
        self.output.keys_writer.append_data(&frame).map_err(describe_error(FileName::Keys(id.number)))
    }

    /// Makes both files durable. The table must have an entry or a non-empty range deletion.
    pub fn finish_table(mut self) -> Result<Table, StoreError> {
        self.finish_block()?;
        self.finish_key_list()?;
        let id = self.output.id;
        let deleted_ranges = RangeSet::from_iter(self.deleted_ranges);
        let entry_range = self.first_key.map(|start| KeyRange { start, end: get_next_key(&self.last_key) });
        let range = (entry_range.iter().chain(deleted_ranges.get_ranges()).cloned())
            .reduce(|left, right| KeyRange { start: left.start.min(right.start), end: left.end.max(right.end) })
            .expect("a table is not empty");
        let filter = Filter::from_hashes(&self.hashes);
        let tail = Tail {
            index: self.index.finish_index(),
            entry_range,
            is_compressed: self.compressor.is_some(),
            deleted_ranges,
            columns: self.columns,
            samples: self.samples,
        };
        let mut frame = tail.encode_contents(&filter);
        seal_frame(&mut frame, id, FramePosition::Tail);
        let file = self.output.finish_files(&frame)?;
        let record = TableRecord {
            id,
            data_bytes: self.data_bytes,
            key_list_bytes: self.key_list_bytes,
            tail_bytes: frame.len() as u64,
            range,
            discarded_blocks: Default::default(),
            is_discarded: false,
        };
        Ok(Table::from_parts(record, Some(file), Some((tail, filter)), true))
    }
}

impl TableOutput {
    /// Ends both files with `tail_frame`, makes them durable, and returns the table file.
    pub(super) fn finish_files(mut self, tail_frame: &[u8]) -> Result<Arc<dyn File>, StoreError> {
        let [table_name, keys_name] = [FileName::Table(self.id.number), FileName::Keys(self.id.number)];
        self.table_writer.append_data(tail_frame).map_err(describe_error(table_name))?;
        self.keys_writer.append_data(tail_frame).map_err(describe_error(keys_name))?;
        let file = self.table_writer.finish_file().map_err(describe_error(table_name))?;
        self.keys_writer.finish_file().map_err(describe_error(keys_name))?;
        Ok(file)
    }
}

pub(super) fn describe_error(name: FileName) -> impl Fn(std::io::Error) -> StoreError {
    move |error| StoreError::from_io(format_args!("cannot write file={name}"), &error)
}
