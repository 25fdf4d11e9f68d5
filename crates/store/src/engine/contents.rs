//! The tables of all stores at one moment, and the reads of them. A *store* is a run of 256 spaces, its *columns*.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};
use coppicedb_storage::SpaceId;

use crate::layout::StoreLayout;
use crate::manifest::ManifestRecord;
use crate::table::{Table, decode_key, encode_key};

const COLUMN_BITS: u32 = u8::BITS;

/// That of a store without tables.
pub(super) static EMPTY_LAYOUT: LazyLock<StoreLayout> = LazyLock::new(StoreLayout::default);

/// Returns the store and the column of `space`.
pub fn split_space(space: SpaceId) -> (u64, u8) {
    (space.0 >> COLUMN_BITS, space.0 as u8)
}

/// Reverses [`split_space`].
pub fn join_space(store: u64, column: u8) -> SpaceId {
    SpaceId(store << COLUMN_BITS | u64::from(column))
}

/// Returns the space and the key of a key or bound of a table of `store`.
pub(crate) fn decode_table_key(store: u64, table_key: &[u8]) -> (SpaceId, Key) {
    let (column, key) = decode_key(table_key);
    (join_space(store, column), Key::copy_from_slice(key))
}

/// Totals over all tables.
#[derive(Clone, Copy, Debug, Default)]
pub struct TableTotals {
    /// The number of tables, each of which keeps one file open.
    pub table_count: u64,
    /// The size of their files.
    pub size_bytes: u64,
    /// The memory of their indexes and filters.
    pub memory_bytes: u64,
    /// The mean size of an entry that has a value.
    pub mean_value_bytes: u64,
    /// The most tables that a read of one key can have to consult.
    pub sorted_run_count: u64,
}

/// What one generation of the manifest describes. It keeps the files of its tables from being removed.
#[derive(Clone, Default)]
pub(crate) struct Contents {
    pub metadata: Option<Bytes>,
    /// See [`ManifestRecord::lost_spaces`].
    pub lost_spaces: Vec<Range<u64>>,
    /// None of them is empty.
    pub stores: BTreeMap<u64, Arc<StoreLayout>>,
    pub totals: TableTotals,
}

impl Contents {
    pub fn build_record(&self) -> ManifestRecord {
        let stores = self.stores.iter().map(|(store, layout)| {
            let Ok(records) = layout.try_map_tables(|table| Ok::<_, Infallible>(table.get_record().clone()));
            (*store, records)
        });
        ManifestRecord {
            metadata: self.metadata.clone(),
            lost_spaces: self.lost_spaces.clone(),
            stores: stores.collect(),
        }
    }

    /// Returns every table with its store.
    pub fn iterate_tables(&self) -> impl Iterator<Item = (u64, &Table)> {
        self.stores.iter().flat_map(|(store, layout)| layout.iterate_tables().map(|table| (*store, table)))
    }

    pub fn find_table(&self, table_number: u64) -> Option<(u64, &Table)> {
        self.iterate_tables().find(|(_, table)| table.get_id().number == table_number)
    }

    /// Returns the tables and the column of `space`, unless its store has no table.
    pub fn find_layout(&self, space: SpaceId) -> Option<(&StoreLayout, u8)> {
        let (store, column) = split_space(space);
        Some((self.stores.get(&store)?, column))
    }

    /// Returns contents that are valid only for reading `spaces`, and that keep no file of another store.
    pub fn select_stores(&self, spaces: Range<SpaceId>) -> Self {
        let stores = self
            .stores
            .range(split_space(spaces.start).0..)
            .take_while(|(store, _)| join_space(**store, 0) < spaces.end);
        Self { stores: stores.map(|(store, layout)| (*store, Arc::clone(layout))).collect(), ..Self::default() }
    }

    /// Returns the layout of `store` for a change. [`Self::finish_change`] must follow.
    pub fn edit_layout(&mut self, store: u64) -> &mut StoreLayout {
        Arc::make_mut(self.stores.entry(store).or_default())
    }

    /// Removes empty stores, evicts the filters of bases while the tables exceed `max_memory_bytes`, and updates the
    /// totals.
    pub fn finish_change(&mut self, max_memory_bytes: u64) {
        self.stores.retain(|_, layout| !layout.is_empty());
        let mut memory_bytes: u64 = self.iterate_tables().map(|(_, table)| table.get_memory_bytes()).sum();
        for layout in self.stores.values_mut() {
            while memory_bytes > max_memory_bytes
                && let Some(base) = { layout.iterate_bases().find(|base| base.get_filter_bytes() > 0).cloned() }
            {
                memory_bytes -= base.get_filter_bytes();
                Arc::make_mut(layout).replace_table(&base.without_filter());
            }
        }
        let sorted_run_count = self.stores.values().map(|layout| layout.count_sorted_runs() as u64).max().unwrap_or(0);
        let mut totals = TableTotals { memory_bytes, sorted_run_count, ..TableTotals::default() };
        let [mut value_count, mut entry_bytes] = [0; 2];
        for (_, table) in self.iterate_tables() {
            totals.table_count += 1;
            totals.size_bytes += table.get_size_bytes();
            let (table_value_count, table_entry_bytes) = table.measure_values();
            value_count += table_value_count;
            entry_bytes += table_entry_bytes;
        }
        self.totals = TableTotals { mean_value_bytes: entry_bytes / value_count.max(1), ..totals };
    }

    /// See [`coppicedb_storage::EngineReader::find_space`].
    pub fn find_space(&self, start: SpaceId) -> Option<SpaceId> {
        let (start_store, start_column) = split_space(start);
        self.stores.range(start_store..).find_map(|(&store, layout)| {
            Some(join_space(store, layout.find_column(if store == start_store { start_column } else { 0 })?))
        })
    }

    /// See [`coppicedb_storage::Engine::estimate_size_bytes`].
    pub fn estimate_size_bytes(&self, start: (SpaceId, &[u8]), end: (SpaceId, &[u8])) -> u64 {
        if start >= end {
            return 0;
        }
        let [(start_store, start_column), (end_store, end_column)] = [start.0, end.0].map(split_space);
        let estimate_store = |(&store, layout): (&u64, &Arc<StoreLayout>)| {
            let start = if store == start_store { encode_key(start_column, start.1) } else { encode_key(0, &[]) };
            let end = if store == end_store {
                encode_key(end_column, end.1)
            } else {
                encode_key(u8::MAX, &KeyRange::ALL.end)
            };
            layout.estimate_size_bytes(&KeyRange { start, end })
        };
        self.stores.range(start_store..=end_store).map(estimate_store).sum()
    }
}
