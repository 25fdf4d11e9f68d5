//! An immutable sorted table: data blocks in a table file, a tail in memory, and a key file for damage reports.
//!
//! Invariant: no byte of a file is used before its frame's checksum was verified. A block that fails repeatedly is an
//! error, until the owner discards it. It then counts as empty.

pub(crate) mod block;
pub(crate) mod buffer;
mod encoding;
pub(crate) mod filter;
mod frame;
pub(crate) mod index;
pub(crate) mod key;
mod key_file;
pub(crate) mod ranges;
pub(crate) mod receiver;
pub(crate) mod tail;
mod writer;

use std::borrow::{Borrow, Cow};
use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use buffer::{ExtentBuffer, ExtentRead, read_extents};
use coppicedb_model::{Direction, Key, KeyRange};
use filter::Filter;
use frame::{FramePosition, open_frame, verify_frame};
use index::{BlockLocation, IndexBuilder};
pub use key::{decode_key, encode_key};
use serde::{Deserialize, Serialize};
use tail::{ColumnSummary, Tail};
pub use writer::TableWriter;

use crate::StoreError;
use crate::directory::{Directory, File, FileName, IoPurpose, TableId};

/// A frame is damaged if it fails this many reads of its own.
const READ_ATTEMPT_COUNT: usize = 2;

/// What the manifest keeps of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableRecord {
    /// The identity of the table.
    pub id: TableId,
    /// The size of the data blocks, and so the offset of the tail in the table file.
    pub data_bytes: u64,
    /// The size of the key lists, and so the offset of the tail in the key file.
    pub key_list_bytes: u64,
    /// The size of the tail.
    pub tail_bytes: u64,
    /// The table keys of all entries and range deletions.
    pub range: KeyRange,
    /// The indexes of the blocks that count as empty.
    pub discarded_blocks: BTreeSet<u32>,
    /// Whether the whole table counts as empty, because its one block was discarded while its tail was unreadable.
    pub is_discarded: bool,
}

impl TableRecord {
    /// Returns the record of a table whose files are both missing, so that all keys of `range` count as damaged.
    pub fn without_files(id: TableId, range: KeyRange) -> Self {
        let discarded_blocks = BTreeSet::new();
        Self { id, data_bytes: 0, key_list_bytes: 0, tail_bytes: 0, range, discarded_blocks, is_discarded: false }
    }
}

impl Borrow<TableRecord> for Table {
    fn borrow(&self) -> &TableRecord {
        self.get_record()
    }
}

#[derive(Clone)]
struct TableState {
    record: TableRecord,
    /// `None` if the table file is missing.
    file: Option<Arc<dyn File>>,
    /// Without a stored tail, its index has one block for the whole table.
    tail: Arc<Tail>,
    has_tail: bool,
    has_own_tail: bool,
    /// Has the [`select_column_bit`] of each range deletion, so that most lookups pass a table without loading its tail.
    deleting_column_bits: u64,
    filter: Filter,
}

/// Four columns share each bit.
fn select_column_bit(column: u8) -> u64 {
    1u64.wrapping_shl(column.into())
}

/// An open table. A clone is cheap, and keeps the table file open.
#[derive(Clone)]
pub struct Table(Arc<TableState>);

impl fmt::Debug for Table {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_record().fmt(formatter)
    }
}

impl Table {
    /// Reads the tail from `table_file` or else from `key_file`. If neither has it, the table consists of one damaged
    /// block, which spans the record's range.
    pub fn open(
        directory: &dyn Directory,
        record: &TableRecord,
        table_file: Option<Arc<dyn File>>,
        key_file: Option<&dyn File>,
    ) -> Result<Self, StoreError> {
        let read_copy = |file: Option<&dyn File>, offset| match file.filter(|_| !record.is_discarded) {
            Some(file) => read_tail(directory, file, record, offset, IoPurpose::Request),
            None => Ok(None),
        };
        let own_tail = read_copy(table_file.as_deref(), record.data_bytes)?;
        let has_own_tail = own_tail.is_some();
        let tail = if has_own_tail { own_tail } else { read_copy(key_file, record.key_list_bytes)? };
        Ok(Self::from_parts(record.clone(), table_file, tail, has_own_tail))
    }

    fn from_parts(
        record: TableRecord,
        file: Option<Arc<dyn File>>,
        tail: Option<(Tail, Filter)>,
        has_own_tail: bool,
    ) -> Self {
        let has_tail = tail.is_some();
        let (tail, filter) = tail.unwrap_or_else(|| {
            let mut index = IndexBuilder::default();
            index.add_block(&record.range.start, 0..record.data_bytes, 0);
            let columns = record.range.start[0]..=record.range.end[0];
            let columns = columns.map(|column| ColumnSummary { column, ..ColumnSummary::default() }).collect();
            let entry_range = Some(record.range.clone());
            (Tail { index: index.finish_index(), entry_range, columns, ..Tail::default() }, Filter::default())
        });
        let columns = tail.deleted_ranges.get_ranges().iter().map(|range| range.start[0]);
        let deleting_column_bits = columns.fold(0, |bits, column| bits | select_column_bit(column));
        Self(Arc::new(TableState {
            record,
            file,
            deleting_column_bits,
            tail: Arc::new(tail),
            has_tail,
            has_own_tail,
            filter,
        }))
    }

    fn replace_state(&self, record: TableRecord, filter: Filter) -> Self {
        Self(Arc::new(TableState { record, filter, ..TableState::clone(&self.0) }))
    }

    /// Returns a table whose reads and merges also treat `block_indexes` as empty. `self` does not change.
    pub fn with_discarded_blocks(&self, block_indexes: impl IntoIterator<Item = u32>) -> Self {
        let mut record = self.get_record().clone();
        if self.has_tail() {
            record.discarded_blocks.extend(block_indexes);
        } else {
            record.is_discarded |= block_indexes.into_iter().next().is_some();
        }
        self.replace_state(record, self.0.filter.clone())
    }

    /// Returns a table that needs no memory for its filter. A read of an absent key then reads one of its blocks.
    pub fn without_filter(&self) -> Self {
        self.replace_state(self.get_record().clone(), Filter::default())
    }

    /// Returns what the manifest must store to open this table again.
    pub fn get_record(&self) -> &TableRecord {
        &self.0.record
    }

    /// Returns the identity of the table.
    pub fn get_id(&self) -> TableId {
        self.0.record.id
    }

    /// Returns the table file, unless it is missing.
    pub fn get_file(&self) -> Option<&Arc<dyn File>> {
        self.0.file.as_ref()
    }

    /// Returns false if both copies of the tail were unreadable when the table was opened.
    pub fn has_tail(&self) -> bool {
        self.0.has_tail
    }

    /// Returns false if the tail of the table file was unreadable when the table was opened.
    pub fn has_own_tail(&self) -> bool {
        self.0.has_own_tail
    }

    pub(crate) fn is_compressed(&self) -> bool {
        self.0.tail.is_compressed
    }

    /// Returns the columns that have entries or range deletions, with repetitions.
    pub(crate) fn iterate_changed_columns(&self) -> impl Iterator<Item = u8> {
        let Tail { columns, deleted_ranges, .. } = self.get_tail();
        columns
            .iter()
            .map(|summary| summary.column)
            .chain(deleted_ranges.get_ranges().iter().map(|range| range.start[0]))
    }

    /// Returns false if the table has neither an entry nor a range deletion in `range`.
    pub(crate) fn can_change_range(&self, range: &KeyRange) -> bool {
        self.has_entries_around(range) || self.0.tail.deleted_ranges.intersect_range(range).next().is_some()
    }

    /// Returns whether `range` overlaps the keys from the first entry to the last.
    #[inline]
    pub(crate) fn has_entries_around(&self, range: &KeyRange) -> bool {
        self.0.tail.entry_range.as_ref().is_some_and(|entry_range| entry_range.overlaps(range))
    }

    /// Returns whether a range deletion of this table covers `table_key`.
    #[inline]
    pub(crate) fn is_key_deleted(&self, table_key: &Key) -> bool {
        self.0.deleting_column_bits & select_column_bit(table_key[0]) != 0
            && self.0.tail.deleted_ranges.contains_key(table_key)
    }

    /// Returns whether the block `block_index` counts as empty.
    #[inline]
    pub fn is_block_discarded(&self, block_index: u32) -> bool {
        let record = self.get_record();
        record.is_discarded || (self.has_tail() && record.discarded_blocks.contains(&block_index))
    }

    /// Returns whether any block counts as empty.
    pub fn has_discarded_blocks(&self) -> bool {
        self.0.record.is_discarded || (self.has_tail() && !self.0.record.discarded_blocks.is_empty())
    }

    /// Returns the size of both files.
    pub fn get_size_bytes(&self) -> u64 {
        let TableRecord { data_bytes, key_list_bytes, tail_bytes, .. } = self.get_record();
        data_bytes + key_list_bytes + 2 * tail_bytes
    }

    /// Returns the memory of the tail, including the filter.
    pub fn get_memory_bytes(&self) -> u64 {
        (size_of::<TableState>() + size_of::<Tail>() + self.0.tail.get_size_bytes()) as u64 + self.get_filter_bytes()
    }

    /// Returns the memory that [`Self::without_filter`] frees.
    pub fn get_filter_bytes(&self) -> u64 {
        self.0.filter.get_size_bytes() as u64
    }

    /// Returns the number of entries that have a value, and the size of all entries without compression.
    pub fn measure_values(&self) -> (u64, u64) {
        let columns = self.0.tail.columns.iter();
        let value_count = columns.clone().map(|summary| summary.entry_count - summary.tombstone_count).sum();
        (value_count, columns.map(|summary| summary.entry_bytes).sum())
    }

    /// Returns the number of data blocks.
    pub fn get_block_count(&self) -> u32 {
        self.0.tail.index.get_block_count()
    }

    /// Returns the offsets of a block in the table file.
    pub fn get_block_offsets(&self, block_index: u32) -> Range<u64> {
        self.0.tail.index.get_block(block_index).offsets
    }

    /// Returns the table keys for which a read can need a block.
    pub fn get_block_range(&self, block_index: u32) -> KeyRange {
        let Tail { index, entry_range, .. } = self.get_tail();
        let block = index.get_block(block_index);
        let end = index.get_next_block(&block).map(|next| next.start).or(entry_range.clone().map(|range| range.end));
        KeyRange { start: block.start, end: end.expect("a table with a block has entries") }
    }

    /// Returns the table keys of all entries and range deletions.
    pub fn get_range(&self) -> &KeyRange {
        &self.0.record.range
    }

    pub(crate) fn get_tail(&self) -> &Tail {
        &self.0.tail
    }

    pub(crate) fn get_filter(&self) -> &Filter {
        &self.0.filter
    }

    /// Returns the offsets of the blocks that can have keys of `range`, or `None` if there are none.
    pub(crate) fn find_extent(&self, range: &KeyRange) -> Option<Range<u64>> {
        let index = &self.0.tail.index;
        let last_block =
            index.find_block(&range.end, Direction::Backward).filter(|_| self.has_entries_around(range))?;
        let first_block = index.find_block(&range.start, Direction::Forward);
        Some(first_block.map_or(0, |block| block.offsets.start)..last_block.offsets.end)
    }

    /// Returns the size of the blocks that start within `range`, so the results for adjacent ranges add up.
    pub(crate) fn estimate_data_bytes(&self, range: &KeyRange) -> u64 {
        let count_lower_bytes = |bound: &[u8]| {
            self.0.tail.index.find_block(bound, Direction::Backward).map_or(0, |block| block.offsets.end)
        };
        let Some(entries) = self.0.tail.entry_range.as_ref().filter(|entries| entries.overlaps(range)) else {
            return 0;
        };
        let end = if entries.end <= range.end { self.0.record.data_bytes } else { count_lower_bytes(&range.end) };
        end - if range.start <= entries.start { 0 } else { count_lower_bytes(&range.start) }
    }

    /// Returns a bound strictly within `range`, below which the range has about `size_bytes` of blocks.
    pub(crate) fn find_bound(&self, range: &KeyRange, size_bytes: u64) -> Option<Key> {
        let index = &self.0.tail.index;
        let block = index.find_offset(self.find_extent(range)?.start + size_bytes)?;
        let is_within_range = |bound: &Key| range.start < *bound && *bound < range.end;
        let end = index.get_next_block(&block).map(|next| next.start);
        Some(block.start).filter(is_within_range).or(end.filter(is_within_range))
    }

    /// Returns the contents of `block` if `buffer` holds it undamaged. Borrowed contents start where the block does.
    pub(crate) fn open_buffered_block<'a>(
        &self,
        buffer: &'a ExtentBuffer,
        block: &BlockLocation,
    ) -> Option<Cow<'a, [u8]>> {
        self.open_block(buffer.get_bytes(&block.offsets)?, block)
    }

    /// Returns the contents of `block`, or `None` unless `frame` is its intact frame.
    pub(crate) fn open_block<'a>(&self, frame: &'a [u8], block: &BlockLocation) -> Option<Cow<'a, [u8]>> {
        open_frame(frame, self.get_id(), FramePosition::Block(block.offsets.start))
    }

    fn open_buffered_frame<'a>(
        &self,
        buffer: &'a ExtentBuffer,
        offsets: &Range<u64>,
        position: FramePosition,
    ) -> Option<Cow<'a, [u8]>> {
        open_frame(buffer.get_bytes(offsets)?, self.get_id(), position)
    }

    /// Returns the table file, if its blocks can be located.
    pub(crate) fn get_readable_file(&self) -> Option<&dyn File> {
        self.0.file.as_deref().filter(|_| self.has_tail())
    }

    /// Reads `block` by itself, after a larger read has failed to yield it. That can be the fault of another block.
    pub(crate) fn reread_block(
        &self,
        directory: &dyn Directory,
        block: &BlockLocation,
        purpose: IoPurpose,
    ) -> Result<Vec<u8>, StoreError> {
        let file = self.get_readable_file().ok_or_else(|| self.describe_damage(block))?;
        let position = FramePosition::Block(block.offsets.start);
        let contents = read_frame(directory, file, self.get_id(), block.offsets.clone(), position, purpose)?;
        contents.ok_or_else(|| self.describe_damage(block))
    }

    pub(crate) fn describe_damage(&self, block: &BlockLocation) -> StoreError {
        StoreError::DamagedBlock { table_number: self.get_id().number, block_index: block.index }
    }

    pub(crate) fn read_extent(
        &self,
        directory: &dyn Directory,
        file: &dyn File,
        offsets: Range<u64>,
        purpose: IoPurpose,
    ) -> Result<ExtentBuffer, StoreError> {
        read_extent(directory, file, self.get_id(), offsets, purpose)
    }

    /// Returns those of `block_indexes` that are damaged and not discarded. It reads them all at once.
    pub fn verify_blocks(&self, directory: &dyn Directory, block_indexes: Range<u32>) -> Result<Vec<u32>, StoreError> {
        let block_indexes = block_indexes.start..block_indexes.end.min(self.get_block_count());
        let mut buffer = ExtentBuffer::default();
        if let Some(file) = self.get_readable_file().filter(|_| !block_indexes.is_empty()) {
            let [first, last] = [block_indexes.start, block_indexes.end - 1].map(|index| self.get_block_offsets(index));
            buffer = self.read_extent(directory, file, first.start..last.end, IoPurpose::Scrub)?;
        }
        let mut damaged_indexes = Vec::new();
        for block_index in block_indexes.filter(|index| !self.is_block_discarded(*index)) {
            let block = self.0.tail.index.get_block(block_index);
            let position = FramePosition::Block(block.offsets.start);
            if buffer.get_bytes(&block.offsets).and_then(|frame| verify_frame(frame, self.get_id(), position)).is_some()
            {
                continue;
            }
            match self.reread_block(directory, &block, IoPurpose::Scrub) {
                Ok(_) => {}
                Err(StoreError::DamagedBlock { .. }) => damaged_indexes.push(block_index),
                Err(error) => return Err(error),
            }
        }
        Ok(damaged_indexes)
    }

    /// Verifies the tail of the table file and of `key_file`. Damage is [`StoreError::DamagedMetadata`].
    pub fn verify_tails(&self, directory: &dyn Directory, key_file: &dyn File) -> Result<(), StoreError> {
        let record = self.get_record();
        let copies = [
            (FileName::Table(record.id.number), self.0.file.as_deref(), record.data_bytes),
            (FileName::Keys(record.id.number), Some(key_file), record.key_list_bytes),
        ];
        for (name, file, offset) in copies {
            let tail = file.map(|file| read_tail(directory, file, record, offset, IoPurpose::Scrub)).transpose()?;
            if tail.flatten().is_none() {
                return Err(StoreError::DamagedMetadata(format!("the tail of file={name} is damaged")));
            }
        }
        Ok(())
    }
}

/// Returns a buffer that lacks `offsets` if they are unreadable or beyond the end of `file`.
fn read_extent(
    directory: &dyn Directory,
    file: &dyn File,
    id: TableId,
    offsets: Range<u64>,
    purpose: IoPurpose,
) -> Result<ExtentBuffer, StoreError> {
    let mut buffer = ExtentBuffer::default();
    read_extents(directory, [ExtentRead { file, offsets, buffer: &mut buffer }], purpose)
        .map_err(|error| StoreError::from_io(format_args!("cannot read table_number={}", id.number), &error))?;
    Ok(buffer)
}

/// Returns the contents of the frame at `offsets`, or `None` if it is damaged.
fn read_frame(
    directory: &dyn Directory,
    file: &dyn File,
    id: TableId,
    offsets: Range<u64>,
    position: FramePosition,
    purpose: IoPurpose,
) -> Result<Option<Vec<u8>>, StoreError> {
    for _ in 0..READ_ATTEMPT_COUNT {
        let buffer = read_extent(directory, file, id, offsets.clone(), purpose)?;
        if let Some(contents) = buffer.get_bytes(&offsets).and_then(|frame| open_frame(frame, id, position)) {
            return Ok(Some(contents.into_owned()));
        }
    }
    Ok(None)
}

fn read_tail(
    directory: &dyn Directory,
    file: &dyn File,
    record: &TableRecord,
    offset: u64,
    purpose: IoPurpose,
) -> Result<Option<(Tail, Filter)>, StoreError> {
    let offsets = offset..offset + record.tail_bytes;
    let contents = read_frame(directory, file, record.id, offsets, FramePosition::Tail, purpose)?;
    Ok(contents.and_then(|contents| Tail::decode_contents(&contents)))
}
