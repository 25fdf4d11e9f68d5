//! The live entries of all tables of an old store, in ascending order.
//!
//! The newest table that has an entry for a key, or a range deletion over it, decides that key. RocksDB's own point
//! reads rely on that order of its levels. Sequence numbers matter only within a table, where a range deletion hides
//! the entries with lower ones.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use super::block::EncodedKey;
use super::cursor::{OldCursor, Value};
use super::damage::{DamageLimit, OldDamage, UnreadablePart};
use super::{END_KEY, OldTable};

/// How much of a table file the keys that were not passed yet can do without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ReleasedBytes {
    /// This many bytes at its start.
    Prefix(u64),
    All,
}

pub(crate) struct OldEntries {
    directory: PathBuf,
    start: Vec<u8>,
    /// Each with its position in the order of age. The one that starts lowest is last.
    unopened_tables: Vec<(usize, OldTable)>,
    /// From the newest table to the oldest.
    cursors: Vec<(usize, OldCursor)>,
    passed_tables: Vec<OldTable>,
    lost_ranges: Vec<Range<Vec<u8>>>,
    /// Those of the closed cursors, with their table numbers.
    unreadable_parts: Vec<(u64, Vec<UnreadablePart>)>,
    damage_limit: Option<Arc<DamageLimit>>,
}

impl OldEntries {
    /// Reads the keys at or above `start`. `tables` are in the order of [`super::OldStore::tables`].
    pub fn new(directory: &Path, tables: &[OldTable], start: &[u8], damage_limit: Option<DamageLimit>) -> Self {
        let (passed_tables, mut unopened_tables): (Vec<_>, Vec<_>) =
            tables.iter().cloned().enumerate().partition(|(_, table)| *table.range.end <= *start);
        unopened_tables.sort_by(|(_, left), (_, right)| right.range.start.cmp(&left.range.start));
        Self {
            directory: directory.to_owned(),
            start: start.to_vec(),
            unopened_tables,
            cursors: Vec::new(),
            passed_tables: passed_tables.into_iter().map(|(_, table)| table).collect(),
            lost_ranges: Vec::new(),
            unreadable_parts: Vec::new(),
            damage_limit: damage_limit.map(Arc::new),
        }
    }

    /// Returns the next key that has a value or has lost it. After the last one, every table was read to its end.
    pub fn read_entry(&mut self) -> io::Result<Option<(EncodedKey, Value)>> {
        while let Some(index) = self.find_next_cursor()? {
            let entry = self.cursors[index].1.take_entry()?;
            let mut is_deleted = entry.value == Value::Deleted || entry.key[..] >= END_KEY[..];
            for (other_index, (_, cursor)) in self.cursors.iter_mut().enumerate() {
                if other_index <= index
                    && let Some(sequence) = cursor.find_deletion(&entry.key)
                {
                    is_deleted |= other_index < index || sequence > entry.sequence;
                }
                while other_index >= index && cursor.get_entry().is_some_and(|older| older.key == entry.key) {
                    cursor.take_entry()?;
                }
            }
            self.close_tables(Some(&entry.key));
            if !is_deleted {
                return Ok(Some((entry.key, entry.value)));
            }
        }
        self.close_tables(None);
        Ok(None)
    }

    /// Returns the newest of the cursors with the lowest key, after it has opened every table that can have that key.
    fn find_next_cursor(&mut self) -> io::Result<Option<usize>> {
        loop {
            let entries = self
                .cursors
                .iter()
                .enumerate()
                .filter_map(|(index, (_, cursor))| Some((&cursor.get_entry()?.key, index)));
            let next = entries.min();
            let is_due = |(_, table): &mut (usize, OldTable)| next.is_none_or(|(key, _)| *table.range.start <= **key);
            let Some((position, table)) = self.unopened_tables.pop_if(is_due) else {
                return Ok(next.map(|(_, index)| index));
            };
            let index = self.cursors.partition_point(|(other, _)| *other < position);
            let cursor = OldCursor::open(&self.directory, &table, &self.start, self.damage_limit.clone())?;
            self.cursors.insert(index, (position, cursor));
        }
    }

    /// Closes the tables that end at or below `key`, or all of them.
    fn close_tables(&mut self, key: Option<&[u8]>) {
        let is_passed = |(_, cursor): &mut (usize, OldCursor)| {
            cursor.get_entry().is_none() && key.is_none_or(|key| *cursor.table.range.end <= *key)
        };
        for (_, mut cursor) in self.cursors.extract_if(.., is_passed) {
            self.lost_ranges.append(&mut cursor.lost_ranges);
            self.unreadable_parts.push((cursor.table.number, cursor.unreadable_parts));
            self.passed_tables.push(cursor.table);
        }
    }

    /// Returns the ranges with unknown keys that were found since the last call. That includes all such ranges that
    /// start at or below the last key that was returned.
    pub fn take_lost_ranges(&mut self) -> Vec<Range<Vec<u8>>> {
        self.cursors.iter_mut().for_each(|(_, cursor)| self.lost_ranges.append(&mut cursor.lost_ranges));
        std::mem::take(&mut self.lost_ranges)
    }

    /// Adds the parts that were found unreadable since the last call to `damage`. Returns whether it lacked any.
    pub fn collect_damage(&mut self, damage: &mut OldDamage) -> bool {
        let cursors = self.cursors.iter_mut().map(|(_, cursor)| cursor);
        let open_parts = cursors.map(|cursor| (cursor.table.number, std::mem::take(&mut cursor.unreadable_parts)));
        let mut has_grown = false;
        for (table_number, parts) in self.unreadable_parts.drain(..).chain(open_parts) {
            parts.into_iter().for_each(|part| has_grown |= damage.add_part(table_number, part));
        }
        has_grown
    }

    /// Returns what no reader from `key` on needs. `key` is the last one that was returned. A table is returned as
    /// [`ReleasedBytes::All`] only once.
    pub fn take_released_parts(&mut self, key: &[u8]) -> Vec<(OldTable, ReleasedBytes)> {
        let open_tables = self
            .cursors
            .iter()
            .map(|(_, cursor)| (cursor.table.clone(), ReleasedBytes::Prefix(cursor.count_unneeded_bytes(key))));
        self.passed_tables.drain(..).map(|table| (table, ReleasedBytes::All)).chain(open_tables).collect()
    }
}
