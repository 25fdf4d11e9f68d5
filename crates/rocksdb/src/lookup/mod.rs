//! Reads values and short ranges from the table files without RocksDB, at a fraction of its CPU time.
//!
//! One search finds all files that can have a key. Their filters and indexes then name the blocks before any is read, so
//! a batch waits for the disk once. See `journal/decisions/620-own-table-reader.md`.
//!
//! Invariant: a result equals RocksDB's as of the listing of the files. RocksDB decides whatever depends on a range
//! deletion, an unknown format or a failed read. That includes a file that was reused since, because a block's checksum
//! depends on its file.

mod filter;
mod shadowing;
mod table;

use std::collections::HashMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use block::{BlockHandle, IndexCursor, visit_versions};
use bytes::Bytes;
pub(crate) use coppicedb_converter::old::{block, footer};
use coppicedb_model::{Key, get_next_key};
use coppicedb_storage::Visitor;
pub(crate) use filter::hash_key;
use rocksdb::LiveFile;
pub(crate) use shadowing::find_shadowed_keys;
use smallvec::SmallVec;
use table::Table;

use crate::TableIo;
use crate::options::find_shared_prefix;
use crate::scan::strip_space;
use crate::tables::{Extent, read_extents};

/// The keys from the first key of one file to the next such key of any file.
#[derive(Default)]
struct Interval {
    /// The files that overlap it, from the newest to the oldest.
    tables: Vec<Arc<Table>>,
    /// Ranges in which only this many of `tables` may be read: those newer than a range deletion or an unreadable file.
    limited_ranges: Vec<(Range<Bytes>, usize)>,
}

/// The table files of a store at one moment.
#[derive(Default)]
pub(crate) struct TableSet {
    /// By file name. `None` is a file that [`Table::open`] has refused.
    tables: HashMap<String, Option<Arc<Table>>>,
    /// For each of `intervals`, in ascending order. The first is empty.
    first_keys: Vec<Box<[u8]>>,
    intervals: Vec<Interval>,
}

/// The outcome of the lookup of one key.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Lookup {
    Decided(Option<Bytes>),
    /// RocksDB must read the key.
    Undecided,
}

/// A lookup that has further files to read.
struct PendingLookup<'a> {
    key_index: usize,
    /// The files whose filters have the key, from the oldest to the newest.
    candidates: SmallVec<[&'a Table; 4]>,
    /// The outcome if none of them has it.
    last_outcome: Lookup,
}

/// The consecutive blocks of one file that a range read needs.
struct BlockRun<'a> {
    table: &'a Table,
    /// At the last of `handles`, or at the end of the file.
    cursor: IndexCursor<'a>,
    handles: Vec<BlockHandle>,
}

/// The outcome of [`TableSet::read_range`].
pub(crate) struct RangeRead {
    /// The end of the part that was read, without its space, unless that is the whole range.
    pub pause_key: Option<Key>,
    /// The reads that waited for the disk.
    pub wait_count: usize,
}

impl TableSet {
    /// Returns the set of `files`, and opens those that `self` lacks. They are in RocksDB's order: by level, and within
    /// level 0 from the newest to the oldest.
    pub fn replace_files(&self, directory: &Path, files: &[LiveFile], table_io: TableIo) -> Self {
        let first_keys = files.iter().map(|file| file.start_key.as_deref().unwrap_or_default());
        let mut first_keys: Vec<&[u8]> = first_keys.chain([&[][..]]).collect();
        first_keys.sort_unstable();
        first_keys.dedup();
        let mut set = Self {
            tables: HashMap::with_capacity(files.len()),
            intervals: first_keys.iter().map(|_| Interval::default()).collect(),
            first_keys: first_keys.into_iter().map(Box::from).collect(),
        };
        for file in files {
            let open_table = || {
                Table::open(&directory.join(file.name.trim_start_matches('/')), file.size as u64, table_io)
                    .map(Arc::new)
            };
            set.add_older_file(file, self.tables.get(&file.name).cloned().unwrap_or_else(open_table));
        }
        set
    }

    fn add_older_file(&mut self, file: &LiveFile, table: Option<Arc<Table>>) {
        let [first_key, last_key] = [&file.start_key, &file.end_key].map(|key| key.as_deref().unwrap_or_default());
        match &table {
            Some(table) => {
                table.deleted_ranges.iter().for_each(|range| self.limit_range(range));
                self.select_intervals(first_key, last_key).for_each(|interval| interval.tables.push(Arc::clone(table)));
            }
            None => self.limit_range(&(Bytes::copy_from_slice(first_key)..[last_key, &[0]].concat().into())),
        }
        self.tables.insert(file.name.clone(), table);
    }

    fn limit_range(&mut self, range: &Range<Bytes>) {
        for interval in self.select_intervals(&range.start, &range.end) {
            interval.limited_ranges.push((range.clone(), interval.tables.len()));
        }
    }

    fn select_intervals(&mut self, first_key: &[u8], last_key: &[u8]) -> impl Iterator<Item = &mut Interval> {
        let [first_index, last_index] = [first_key, last_key].map(|key| self.find_interval_index(key));
        self.intervals[..=last_index].iter_mut().skip(first_index)
    }

    fn find_interval_index(&self, key: &[u8]) -> usize {
        self.first_keys.partition_point(|first_key| **first_key <= *key) - 1
    }

    pub fn sum_memory_bytes(&self) -> u64 {
        self.tables.values().flatten().map(|table| table.memory_bytes as u64).sum()
    }

    /// Returns the outcome for each of the encoded `keys`, and the number of reads that waited for the disk.
    pub fn look_up_keys(&self, keys: &[impl AsRef<[u8]>]) -> (Vec<Lookup>, usize) {
        let mut outcomes = vec![Lookup::Undecided; keys.len()];
        let mut lookups: Vec<_> =
            keys.iter().enumerate().map(|(key_index, key)| self.start_lookup(key_index, key.as_ref())).collect();
        let mut wait_count = 0;
        // Only a false positive of a filter causes a further round.
        while !lookups.is_empty() {
            let mut reads = Vec::with_capacity(lookups.len());
            let mut extents = Vec::with_capacity(lookups.len());
            while let Some(mut lookup) = lookups.pop() {
                let Some(table) = lookup.candidates.pop() else {
                    outcomes[lookup.key_index] = lookup.last_outcome;
                    continue;
                };
                match table.seek_index(keys[lookup.key_index].as_ref()).map(|cursor| cursor.handle) {
                    Some(Some(handle)) => {
                        extents.push(Extent { reader: &table.reader, offsets: handle.offset..handle.get_end_offset() });
                        reads.push((lookup, table, handle));
                    }
                    Some(None) => lookups.push(lookup),
                    None => {}
                }
            }
            let result = read_extents(&extents, |parts| {
                for ((lookup, table, handle), data) in reads.into_iter().zip(parts) {
                    let block = handle.verify_block(data, handle.offset, table.checksum_context);
                    match block.and_then(|block| find_version(block, keys[lookup.key_index].as_ref())) {
                        Some(Some(outcome)) => outcomes[lookup.key_index] = outcome,
                        Some(None) => lookups.push(lookup),
                        None => {}
                    }
                }
            });
            wait_count += result.map_or(0, |((), wait_count)| wait_count);
        }
        (outcomes, wait_count)
    }

    fn start_lookup(&self, key_index: usize, key: &[u8]) -> PendingLookup<'_> {
        let Interval { tables, limited_ranges } = &self.intervals[self.find_interval_index(key)];
        let limit = limited_ranges.iter().find(|(range, _)| (&range.start[..]..&range.end[..]).contains(&key));
        let tables = &tables[..limit.map_or(tables.len(), |(_, table_count)| *table_count)];
        let key_hash = hash_key(key);
        PendingLookup {
            key_index,
            candidates: tables
                .iter()
                .rev()
                .map(Arc::as_ref)
                .filter(|table| table.filter.may_contain(key_hash))
                .collect(),
            last_outcome: if limit.is_some() { Lookup::Undecided } else { Lookup::Decided(None) },
        }
    }

    /// Visits the entries of the encoded `range` of one space in ascending order, until `visit` returns false. If its
    /// blocks exceed `max_bytes`, it reads only a first part if `may_pause`, and otherwise nothing. Returns `None` if it
    /// has visited nothing because RocksDB must read the range.
    pub fn read_range(
        &self,
        range: Range<&[u8]>,
        max_bytes: u64,
        may_pause: bool,
        visit: &mut Visitor<'_>,
    ) -> Option<RangeRead> {
        let interval_index = self.find_interval_index(range.start);
        let interval = &self.intervals[interval_index];
        let interval_end = self.first_keys.get(interval_index + 1).map_or(range.end, |key| range.end.min(key));
        let (runs, last_key) = select_blocks(interval, range.start..interval_end, max_bytes)?;
        let end = last_key.map_or_else(|| Key::copy_from_slice(interval_end), |key| get_next_key(&key));
        let part = range.start..&end[..];
        let is_limited = |(other, _): &(Range<Bytes>, _)| other.start < part.end && part.start < other.end;
        if interval.limited_ranges.iter().any(is_limited) || (part != range && !may_pause) {
            return None;
        }
        let build_extent = |run: &BlockRun<'_>| Some(run.handles.first()?.offset..run.handles.last()?.get_end_offset());
        let extents = runs.iter().map(|run| Some(Extent { reader: &run.table.reader, offsets: build_extent(run)? }));
        let result = read_extents(&extents.collect::<Option<Vec<_>>>()?, |parts| {
            let mut versions = Vec::new();
            for (BlockRun { table, handles, .. }, data) in runs.iter().zip(parts) {
                for handle in handles {
                    visit_versions(
                        handle.verify_block(data, handles[0].offset, table.checksum_context)?,
                        |key, value| {
                            if part.contains(&key) {
                                versions.push((Key::copy_from_slice(strip_space(key)), value));
                            }
                        },
                    )?;
                }
            }
            // The sort is stable, so each key's newest version stays first.
            versions.sort_by(|(left, _), (right, _)| left.cmp(right));
            versions.dedup_by(|(left, _), (right, _)| left == right);
            versions.iter().all(|(key, value)| value.is_none_or(|value| visit(key, value)));
            Some(())
        });
        let (Some(()), wait_count) = result.ok()? else { return None };
        Some(RangeRead { pause_key: (part != range).then(|| Key::copy_from_slice(strip_space(part.end))), wait_count })
    }
}

/// Returns `Some(None)` if the data block lacks `key`.
fn find_version(block: &[u8], key: &[u8]) -> Option<Option<Lookup>> {
    let mut outcome = None;
    visit_versions(block, |other_key, value| {
        if other_key == key {
            outcome.get_or_insert_with(|| Lookup::Decided(value.map(Bytes::copy_from_slice)));
        }
    })?;
    Some(outcome)
}

/// Returns the blocks of `range`, from the newest file to the oldest. If they exceed `max_bytes`, it returns those up to
/// some key, and that key.
fn select_blocks<'a>(
    interval: &'a Interval,
    range: Range<&[u8]>,
    max_bytes: u64,
) -> Option<(Vec<BlockRun<'a>>, Option<Key>)> {
    let prefix_hash = find_shared_prefix(range.start, range.end).map(hash_key);
    let may_have_range =
        |table: &&Arc<Table>| !table.has_prefix_filter || prefix_hash.is_none_or(|hash| table.filter.may_contain(hash));
    let mut runs = Vec::new();
    let mut size_bytes = 0;
    for table in interval.tables.iter().filter(may_have_range) {
        let cursor = table.seek_index(range.start)?;
        if let Some(handle) = cursor.handle {
            size_bytes += handle.size_bytes;
            runs.push(BlockRun { table, cursor, handles: vec![handle] });
        }
    }
    loop {
        let separators = runs.iter().enumerate().filter_map(|(index, run)| Some((run.cursor.get_separator()?, index)));
        let Some((separator, index)) = separators.min().filter(|(separator, _)| *separator < range.end) else {
            return Some((runs, None));
        };
        if size_bytes >= max_bytes {
            let last_key = Key::copy_from_slice(separator);
            return Some((runs, Some(last_key)));
        }
        let run = &mut runs[index];
        run.cursor.advance_entry()?;
        if let Some(handle) = run.cursor.handle {
            size_bytes += handle.size_bytes;
            run.handles.push(handle);
        }
    }
}

#[cfg(test)]
mod tests;
