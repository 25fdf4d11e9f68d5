//! A position in one table that moves in one direction, and reads a block only when its first entry is needed.

use std::borrow::Cow;
use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};

use super::BlockCache;
use crate::StoreError;
use crate::directory::{Directory, IoPurpose};
use crate::table::Table;
use crate::table::block::BlockEntries;
use crate::table::buffer::{ExtentBuffer, ExtentRead};
use crate::table::index::BlockLocation;

/// Each read of a cursor is this many times as large as its previous one, up to [`ReadOptions::max_read_bytes`].
const READ_GROWTH_FACTOR: u64 = 4;
/// The second read of a cursor has at least this size.
const MIN_READ_AHEAD_BYTES: u64 = 64 << 10;

/// How cursors read their blocks.
#[derive(Clone, Copy)]
pub(crate) struct ReadOptions<'a> {
    pub directory: &'a dyn Directory,
    pub cache: Option<&'a BlockCache>,
    pub purpose: IoPurpose,
    /// The size of a cursor's first read. A read has at least one whole block.
    pub first_read_bytes: u64,
    pub max_read_bytes: u64,
}

/// The size of a scan, in two units.
#[derive(Clone, Copy)]
pub(crate) struct ScanSize {
    pub entry_count: usize,
    pub size_bytes: usize,
}

enum BlockContents {
    /// These file offsets of the cursor's buffer.
    Buffered(Range<u64>),
    Owned(Bytes),
}

pub(super) struct TableCursor {
    table: Table,
    direction: Direction,
    /// The keys that were not passed yet, other than those of `entry_indexes`.
    unread: KeyRange,
    /// The block in which `unread` begins, once that was looked up.
    next_block: Option<BlockLocation>,
    /// The contents of `next_block`, if the cache had them.
    cached_contents: Option<Bytes>,
    buffer: ExtentBuffer,
    /// The size limit of the last read, or `None` before the first one.
    read_bytes: Option<u64>,
    /// The size of the first read, if that exceeds [`ReadOptions::first_read_bytes`].
    planned_bytes: u64,
    contents: BlockContents,
    entries: BlockEntries,
    /// Those of `entries` that were not passed yet.
    entry_indexes: Range<usize>,
}

impl TableCursor {
    /// `table` must have an entry.
    pub fn new(table: Table, range: &KeyRange, direction: Direction) -> Self {
        Self {
            unread: range.intersect(table.get_tail().entry_range.as_ref().expect("the table has an entry")),
            table,
            direction,
            next_block: None,
            cached_contents: None,
            buffer: ExtentBuffer::default(),
            read_bytes: None,
            planned_bytes: 0,
            contents: BlockContents::Owned(Bytes::new()),
            entries: BlockEntries::default(),
            entry_indexes: 0..0,
        }
    }

    /// Returns whether the cursor is at an entry. If not, it is at a bound, and [`Self::load_block`] must be called.
    #[inline]
    pub fn has_entry(&self) -> bool {
        !self.entry_indexes.is_empty()
    }

    #[inline]
    pub fn has_ended(&self) -> bool {
        !self.has_entry() && self.unread.is_empty()
    }

    #[inline]
    fn get_entry_index(&self) -> usize {
        match self.direction {
            Direction::Forward => self.entry_indexes.start,
            Direction::Backward => self.entry_indexes.end - 1,
        }
    }

    /// Returns the key of the current entry, or else the first bound of the unread keys.
    #[inline]
    pub fn get_position(&self) -> &[u8] {
        if self.has_entry() {
            self.entries.get_key(self.get_entry_index())
        } else {
            self.unread.get_first_bound(self.direction)
        }
    }

    /// Returns the value of the current entry, or `None` for a tombstone.
    #[inline]
    pub fn get_value(&self) -> Option<&[u8]> {
        self.entries.get_value(self.get_entry_index(), self.contents.get_bytes(&self.buffer))
    }

    #[inline]
    pub fn pass_entry(&mut self) {
        match self.direction {
            Direction::Forward => self.entry_indexes.start += 1,
            Direction::Backward => self.entry_indexes.end -= 1,
        }
    }

    /// Passes all keys before `bound`, without any read.
    pub fn skip_keys(&mut self, bound: &Key) {
        let lower_count = self.entries.count_lower_keys(bound);
        let Range { start, end } = self.entry_indexes;
        self.entry_indexes = match self.direction {
            Direction::Forward => start.max(lower_count)..end,
            Direction::Backward => start..end.min(lower_count),
        };
        self.narrow_unread_keys(bound);
    }

    fn narrow_unread_keys(&mut self, bound: &Key) {
        match self.direction {
            Direction::Forward if *bound > self.unread.start => self.unread.start = bound.clone(),
            Direction::Backward if *bound < self.unread.end => self.unread.end = bound.clone(),
            _ => return,
        }
        self.next_block = None;
        self.cached_contents = None;
    }

    /// Estimates the number of values and the stored size of the blocks that the unread keys need.
    pub fn measure_unread_part(&self) -> ScanSize {
        let size_bytes = self.measure_blocks(&self.unread);
        let fraction = size_bytes as f64 / self.table.get_record().data_bytes.max(1) as f64;
        let entry_count = (self.table.measure_values().0 as f64 * fraction).ceil() as usize;
        ScanSize { entry_count, size_bytes: size_bytes as usize }
    }

    fn measure_blocks(&self, range: &KeyRange) -> u64 {
        let offsets = if range.is_empty() { None } else { self.table.find_extent(range) };
        offsets.map_or(0, |offsets| offsets.end - offsets.start)
    }

    /// Returns the bound at which the block ends that follows `size_bytes` of unread blocks, if there are so many.
    pub fn find_bound(&self, size_bytes: u64) -> Option<Key> {
        let offsets =
            self.table.find_extent(&self.unread).filter(|offsets| offsets.end - offsets.start > size_bytes)?;
        let index = &self.table.get_tail().index;
        match self.direction {
            Direction::Forward => Some(index.get_next_block(&index.find_offset(offsets.start + size_bytes)?)?.start),
            Direction::Backward => Some(index.find_offset(offsets.end - 1 - size_bytes)?.start),
        }
    }

    /// Makes the first read cover the unread keys before `bound`, or all of them, in up to `max_bytes`.
    pub fn plan_first_read(&mut self, bound: Option<&Key>, max_bytes: u64) {
        let range = bound.map(|bound| self.unread.split_at(bound, self.direction).0.intersect(&self.unread));
        self.planned_bytes = self.measure_blocks(range.as_ref().unwrap_or(&self.unread)).min(max_bytes);
    }

    /// Looks up the block in which the unread keys begin.
    fn find_next_block(&mut self) {
        if self.next_block.is_some() || self.unread.is_empty() {
            return;
        }
        let block = self.table.get_tail().index.find_block(self.unread.get_first_bound(self.direction), self.direction);
        self.next_block = Some(block.expect("the first block starts with the first entry"));
    }

    /// Returns the read that [`Self::load_block`] needs, if any. It does not read ahead past `last_bound`.
    pub fn prepare_read(&mut self, options: &ReadOptions<'_>, last_bound: Option<&Key>) -> Option<ExtentRead<'_>> {
        self.find_next_block();
        let block = self.next_block.as_ref().filter(|block| !self.table.is_block_discarded(block.index))?;
        if self.cached_contents.is_some() || self.buffer.get_bytes(&block.offsets).is_some() {
            return None;
        }
        let find_cached_block = |index| options.cache?.get_block(self.table.get_id(), index);
        self.cached_contents = find_cached_block(block.index);
        let read_bytes = self.read_bytes.map_or(options.first_read_bytes.max(self.planned_bytes), |size_bytes| {
            size_bytes.saturating_mul(READ_GROWTH_FACTOR).max(MIN_READ_AHEAD_BYTES).min(options.max_read_bytes)
        });
        if self.cached_contents.is_some() && self.read_bytes.is_some() {
            return None;
        }
        let mut offsets = block.offsets.clone();
        if read_bytes > offsets.end - offsets.start {
            let range = last_bound.map(|bound| self.unread.split_at(bound, self.direction).0.intersect(&self.unread));
            let (range, index) = (range.as_ref().unwrap_or(&self.unread), &self.table.get_tail().index);
            match self.direction {
                Direction::Forward => {
                    let end = index.find_block(&range.end, Direction::Backward).map_or(0, |last| last.offsets.end);
                    offsets.end = end.min(offsets.start.saturating_add(read_bytes)).max(offsets.end);
                }
                Direction::Backward => {
                    let start = index.find_block(&range.start, Direction::Forward).map_or(0, |last| last.offsets.start);
                    offsets.start = start.max(offsets.end.saturating_sub(read_bytes)).min(offsets.start);
                }
            }
        }
        // A page starts in the last block of the previous one, so that block alone does not replace a planned read.
        let is_middle_cached = || {
            let middle_block = self.table.get_tail().index.find_offset(offsets.start.midpoint(offsets.end));
            middle_block.is_some_and(|block| find_cached_block(block.index).is_some())
        };
        if self.cached_contents.is_some() && (offsets == block.offsets || is_middle_cached()) {
            self.read_bytes = Some(0);
            return None;
        }
        self.read_bytes = Some(read_bytes);
        Some(ExtentRead { file: self.table.get_readable_file()?, offsets, buffer: &mut self.buffer })
    }

    /// Moves from a bound into the next block, which can lack any unread key. Returns the block's stored size.
    pub fn load_block(&mut self, options: &ReadOptions<'_>) -> Result<u64, StoreError> {
        self.find_next_block();
        let Some(block) = self.next_block.take() else { return Ok(0) };
        if !self.table.is_block_discarded(block.index) {
            self.contents = match self.cached_contents.take() {
                Some(contents) => BlockContents::Owned(contents),
                None => self.verify_block(&block, options)?,
            };
            let contents = self.contents.get_bytes(&self.buffer);
            self.entries.parse_block(contents).ok_or_else(|| self.table.describe_damage(&block))?;
            self.entry_indexes = self.entries.find_range(&self.unread);
        }
        match self.direction {
            Direction::Forward => {
                let next_block = self.table.get_tail().index.get_next_block(&block);
                self.unread.start = next_block.as_ref().map_or(&self.unread.end, |next| &next.start).clone();
                self.next_block = next_block.filter(|_| !self.unread.is_empty());
            }
            Direction::Backward => self.unread.end = block.start,
        }
        Ok(block.offsets.end - block.offsets.start)
    }

    fn verify_block(&self, block: &BlockLocation, options: &ReadOptions<'_>) -> Result<BlockContents, StoreError> {
        let start = block.offsets.start;
        let contents = match self.table.open_buffered_block(&self.buffer, block) {
            Some(Cow::Borrowed(contents)) => BlockContents::Buffered(start..start + contents.len() as u64),
            Some(Cow::Owned(contents)) => BlockContents::Owned(contents.into()),
            None => BlockContents::Owned(self.table.reread_block(options.directory, block, options.purpose)?.into()),
        };
        if let Some(cache) = options.cache {
            cache.insert_block(self.table.get_id(), block.index, contents.get_bytes(&self.buffer));
        }
        Ok(contents)
    }
}

impl BlockContents {
    #[inline]
    fn get_bytes<'a>(&'a self, buffer: &'a ExtentBuffer) -> &'a [u8] {
        match self {
            Self::Buffered(offsets) => buffer.get_bytes(offsets).expect("no read starts while the cursor has an entry"),
            Self::Owned(contents) => contents,
        }
    }
}
