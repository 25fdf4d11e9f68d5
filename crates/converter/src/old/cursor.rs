//! Reads the entries of one table file in ascending order.
//!
//! Invariant: each key of a damaged block is either yielded as lost or lies in a lost range. A table that is read
//! whole and undamaged must have the number of entries and the sum of key hashes that its writer has recorded.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use bytes::Bytes;

use super::block::{BlockHandle, DELETION_TYPE, EncodedKey, VALUE_TYPE, visit_entries};
use super::damage::{DamageLimit, UnreadablePart};
use super::file::OldFile;
use super::metadata_file::MetadataFile;
use super::tail::{RangeDeletion, Tail, read_tail, split_internal_key};
use super::{OldTable, compute_hash};

/// The size of one read, unless a block is larger.
const READ_BYTES: u64 = 256 << 10;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Value {
    Present(Bytes),
    Deleted,
    /// The block of the entry is damaged.
    Lost,
}

pub(super) struct Entry {
    pub key: EncodedKey,
    pub sequence: u64,
    pub value: Value,
}

pub(super) struct OldCursor {
    directory: PathBuf,
    pub table: OldTable,
    file: OldFile,
    /// `None` if it is lost, and with it the whole table.
    pub tail: Option<Tail>,
    /// It is opened at the first damaged block.
    metadata_file: Option<MetadataFile>,
    /// Lower keys are skipped.
    start: Vec<u8>,
    next_block_index: usize,
    /// The entries that were read and not passed. A key's newest version comes first.
    entries: VecDeque<Entry>,
    /// The range deletions that start above the last key of [`Self::find_deletion`], the next one last.
    later_deletions: Vec<RangeDeletion>,
    current_deletions: Vec<RangeDeletion>,
    /// The number of entries and the sum of their key hashes, unless some entries were not seen.
    totals: Option<(u64, u64)>,
    /// The ranges whose keys are unknown. The owner takes them.
    pub lost_ranges: Vec<Range<Vec<u8>>>,
    /// The causes of all lost keys and ranges. The owner takes them.
    pub unreadable_parts: Vec<UnreadablePart>,
    damage_limit: Option<Arc<DamageLimit>>,
}

impl OldCursor {
    /// Returns a cursor at the first entry at or above `start`.
    pub fn open(
        directory: &Path,
        table: &OldTable,
        start: &[u8],
        damage_limit: Option<Arc<DamageLimit>>,
    ) -> io::Result<Self> {
        let file = OldFile::open(table.get_path(directory))?;
        let mut tail = read_tail(directory, table, &file).map_err(|error| name_file(directory, table, &error))?;
        let next_block_index = tail.as_ref().map_or(0, |tail| find_block_index(tail, start));
        let deletions = tail.as_mut().map(|tail| std::mem::take(&mut tail.deletions)).unwrap_or_default();
        let mut cursor = Self {
            directory: directory.to_owned(),
            table: table.clone(),
            file,
            tail,
            metadata_file: None,
            start: start.max(&table.range.start).to_vec(),
            next_block_index,
            entries: VecDeque::new(),
            later_deletions: deletions.into_iter().rev().collect(),
            current_deletions: Vec::new(),
            totals: (next_block_index == 0).then_some((0, 0)),
            lost_ranges: Vec::new(),
            unreadable_parts: Vec::new(),
            damage_limit,
        };
        if cursor.tail.is_none() {
            cursor.record_damage(UnreadablePart { offsets: 0..u64::MAX, has_key_list: false })?;
            cursor.lost_ranges.push(cursor.start.clone()..table.range.end.clone());
        }
        cursor.read_entries()?;
        Ok(cursor)
    }

    /// Returns `None` after the last entry.
    pub fn get_entry(&self) -> Option<&Entry> {
        self.entries.front()
    }

    /// Removes the current entry.
    pub fn take_entry(&mut self) -> io::Result<Entry> {
        let entry = self.entries.pop_front().expect("the cursor is at an entry");
        self.read_entries()?;
        if self.get_entry().is_some_and(|next| next.key < entry.key) {
            return Err(self.describe_error(format!("the entry after key={:?} has a lower key", entry.key)));
        }
        Ok(entry)
    }

    /// Returns the highest sequence number of the range deletions over `key`, which may not fall between calls.
    pub fn find_deletion(&mut self, key: &[u8]) -> Option<u64> {
        while let Some(deletion) = self.later_deletions.pop_if(|deletion| *deletion.range.start <= *key) {
            self.current_deletions.push(deletion);
        }
        self.current_deletions.retain(|deletion| *key < *deletion.range.end);
        let sequence = self.current_deletions.iter().map(|deletion| deletion.sequence).max();
        sequence.filter(|_| *self.table.range.start <= *key && *key < *self.table.range.end)
    }

    /// Returns the size of the first part of the file that no cursor from `key` on reads.
    pub fn count_unneeded_bytes(&self, key: &[u8]) -> u64 {
        let Some(tail) = self.tail.as_ref().filter(|tail| !tail.is_index_rebuilt) else { return 0 };
        tail.index[..find_block_index(tail, key)].last().map_or(0, |entry| entry.handle.get_end_offset())
    }

    /// Reads blocks until there is an entry or the file ends.
    fn read_entries(&mut self) -> io::Result<()> {
        while self.entries.is_empty()
            && let Some(tail) = &self.tail
        {
            let unread = &tail.index[self.next_block_index..];
            let Some(first) = unread.first() else { return self.verify_totals() };
            let start = first.handle.offset;
            let block_count =
                unread.partition_point(|entry| entry.handle.get_end_offset() <= start + READ_BYTES).max(1);
            let handles: Vec<_> = unread[..block_count].iter().map(|entry| entry.handle).collect();
            let checksum_context = tail.checksum_context;
            let data = self.file.read_bytes(&(start..handles[block_count - 1].get_end_offset()))?;
            let data = Bytes::from(data.unwrap_or_default());
            for handle in handles {
                let block = match handle.verify_block(&data, start, checksum_context) {
                    Some(block) => Some(data.slice_ref(block)),
                    None => self.reread_block(handle, checksum_context)?,
                };
                match block {
                    Some(block) => self.add_block(&block, handle)?,
                    None => self.add_damaged_block(handle, checksum_context)?,
                }
                self.next_block_index += 1;
            }
        }
        Ok(())
    }

    fn reread_block(&self, handle: BlockHandle, checksum_context: u32) -> io::Result<Option<Bytes>> {
        self.file.read_valid(&(handle.offset..handle.get_end_offset()), |data| {
            handle.verify_block(&data, handle.offset, checksum_context).map(Bytes::copy_from_slice)
        })
    }

    fn add_block(&mut self, block: &Bytes, handle: BlockHandle) -> io::Result<()> {
        let result = visit_entries(block, |internal_key, value| {
            let (key, sequence, entry_type) = split_internal_key(internal_key)?;
            // A deletion with padding replaces a damaged block, whose loss the owner has logged. Its key is arbitrary.
            let is_padded = entry_type == DELETION_TYPE && !value.is_empty();
            let add_key = |(count, sum): (u64, u64)| (count + 1, sum.wrapping_add(compute_hash(key)));
            self.totals = self.totals.filter(|_| !is_padded).map(add_key);
            let value = match entry_type {
                VALUE_TYPE if (&self.table.range.start[..]..&self.table.range.end[..]).contains(&key) => {
                    Value::Present(block.slice_ref(value))
                }
                DELETION_TYPE => Value::Deleted,
                _ => return None,
            };
            if *key >= *self.start {
                self.entries.push_back(Entry { key: key.into(), sequence, value });
            }
            Some(())
        });
        let offset = handle.offset;
        result.ok_or_else(|| self.describe_error(format!("the block at offset={offset} has an invalid entry")))
    }

    fn add_damaged_block(&mut self, handle: BlockHandle, checksum_context: u32) -> io::Result<()> {
        self.totals = None;
        if self.metadata_file.is_none() {
            let path = self.table.get_path(&self.directory);
            tracing::error!(path = %path.display(), offset = handle.offset, "a block of a table file is damaged");
            self.metadata_file = Some(MetadataFile::open(self.table.get_metadata_path(&self.directory))?);
        }
        let metadata_file = self.metadata_file.as_mut().expect("it was opened");
        let keys = metadata_file.read_block_keys(handle.offset, checksum_context)?;
        let offsets = handle.offset..handle.get_end_offset();
        self.record_damage(UnreadablePart { offsets, has_key_list: keys.is_some() })?;
        if let Some(keys) = keys {
            let keys = keys.into_iter().filter(|key| **key >= *self.start);
            self.entries.extend(keys.map(|key| Entry { key, sequence: u64::MAX, value: Value::Lost }));
            return Ok(());
        }
        let index = &self.tail.as_ref().expect("the block is in its index").index[..=self.next_block_index];
        let start = index.iter().nth_back(1).map_or(&self.start, |entry| (&entry.separator).max(&self.start));
        let end = [&index[self.next_block_index].separator[..], &[0]].concat();
        self.lost_ranges.push(start.clone()..end.min(self.table.range.end.clone()));
        Ok(())
    }

    fn record_damage(&mut self, part: UnreadablePart) -> io::Result<()> {
        if let Some(limit) = &self.damage_limit {
            limit.check_part(self.table.number, &part).map_err(|error| self.describe_error(error.to_string()))?;
        }
        self.unreadable_parts.push(part);
        Ok(())
    }

    fn verify_totals(&mut self) -> io::Result<()> {
        let (Some((entry_count, key_checksum)), Some(tail)) = (self.totals.take(), &self.tail) else { return Ok(()) };
        if entry_count == tail.entry_count && tail.key_checksum.is_none_or(|expected| expected == key_checksum) {
            return Ok(());
        }
        Err(self.describe_error(format!(
            "its blocks have entry_count={entry_count} and key_checksum={key_checksum}, but its properties have \
             entry_count={} and key_checksum={:?}",
            tail.entry_count, tail.key_checksum
        )))
    }

    fn describe_error(&self, cause: String) -> io::Error {
        name_file(&self.directory, &self.table, &io::Error::other(cause))
    }
}

/// Returns the index of the first block that can have a key at or above `key`.
fn find_block_index(tail: &Tail, key: &[u8]) -> usize {
    tail.index.partition_point(|entry| *entry.separator < *key)
}

fn name_file(directory: &Path, table: &OldTable, error: &io::Error) -> io::Error {
    io::Error::other(format!("cannot read path={}: {error}", table.get_path(directory).display()))
}
