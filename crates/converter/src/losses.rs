//! The keys that damage to the old store has cost, and their form in the new one.
//!
//! The new store has a way to report every kind of loss already, so a loss becomes the corresponding damage:
//!
//! | Lost | Becomes |
//! | --- | --- |
//! | Known keys | The newest table of their store, which has a key file but no table file |
//! | A range within a store | A newest table over that range without either file |
//! | Whole stores | An entry of the manifest |

use std::collections::BTreeMap;
use std::ops::Range;

use coppicedb_model::{Key, KeyRange, get_next_key};
use coppicedb_storage::SpaceId;
use coppicedb_store::directory::{FileName, TableId};
use coppicedb_store::manifest::ManifestRecord;
use coppicedb_store::table::{TableRecord, encode_key};
use coppicedb_store::{Directory, StoreConfig, StoreError, join_space, split_space};
use serde::{Deserialize, Serialize};

use crate::base::create_writer;
use crate::old::END_KEY;

/// A store keeps this many lost ranges apart. Further ones extend the last.
const MAX_RANGE_COUNT: usize = 64;

#[derive(Default, Serialize, Deserialize)]
struct StoreLosses {
    /// Table keys in ascending order.
    keys: Vec<Key>,
    /// In ascending order. They neither overlap nor touch.
    ranges: Vec<KeyRange>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Losses {
    stores: BTreeMap<u64, StoreLosses>,
    /// The ids of the spaces of whole stores.
    whole_stores: Vec<Range<u64>>,
    key_bytes: usize,
}

/// Returns the store and the lowest table key that are at or above the bound `old_key`.
fn locate_bound(old_key: &[u8]) -> (u64, Key) {
    let (prefix, key) = old_key.split_at(old_key.len().min(size_of::<u64>()));
    let mut space = [0; size_of::<u64>()];
    space[..prefix.len()].copy_from_slice(prefix);
    let (store, column) = split_space(SpaceId(u64::from_be_bytes(space)));
    (store, encode_key(column, key.min(&KeyRange::ALL.end)))
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.stores.is_empty() && self.whole_stores.is_empty()
    }

    /// Keys are added in ascending order. Those beyond `max_key_bytes` become ranges.
    pub fn add_key(&mut self, store: u64, table_key: Key, max_key_bytes: usize) {
        self.key_bytes += table_key.len();
        if self.key_bytes <= max_key_bytes {
            self.stores.entry(store).or_default().keys.push(table_key);
        } else {
            self.add_store_range(store, KeyRange { end: get_next_key(&table_key), start: table_key });
        }
    }

    /// Adds a range of the old store's keys.
    pub fn add_range(&mut self, range: &Range<Vec<u8>>) {
        let [start, end] = [&range.start, &range.end].map(|bound| bound.as_slice().min(&END_KEY[..]));
        if start >= end {
            return;
        }
        let ((first_store, start), (last_store, end)) = (locate_bound(start), locate_bound(end));
        if first_store == last_store {
            return self.add_store_range(first_store, KeyRange { start, end });
        }
        self.add_store_range(first_store, KeyRange { start, end: encode_key(u8::MAX, &KeyRange::ALL.end) });
        let next_space = join_space(first_store + 1, 0);
        if range.end[..] >= END_KEY[..] {
            self.add_whole_stores(next_space..SpaceId::ALL.end);
        } else {
            self.add_whole_stores(next_space..join_space(last_store, 0));
            self.add_store_range(last_store, KeyRange { start: encode_key(0, &[]), end });
        }
    }

    pub fn add_whole_stores(&mut self, spaces: Range<SpaceId>) {
        let ids = spaces.start.0..spaces.end.0;
        if !ids.is_empty() && !self.whole_stores.contains(&ids) {
            self.whole_stores.push(ids);
        }
    }

    fn add_store_range(&mut self, store: u64, range: KeyRange) {
        if range.is_empty() {
            return;
        }
        let ranges = &mut self.stores.entry(store).or_default().ranges;
        ranges.insert(ranges.partition_point(|other| other.start < range.start), range);
        let mut range_count = 1;
        ranges.dedup_by(|range, previous| {
            let should_join = range.start <= previous.end || range_count == MAX_RANGE_COUNT;
            if should_join && range.end > previous.end {
                previous.end = range.end.clone();
            }
            range_count += usize::from(!should_join);
            should_join
        });
    }

    /// Adds the losses to `record`, as tables from `first_number` on.
    pub fn write_tables(
        &self,
        directory: &dyn Directory,
        record: &mut ManifestRecord,
        first_number: u64,
        config: &StoreConfig,
    ) -> Result<(), StoreError> {
        let mut numbers = first_number..;
        for (store, StoreLosses { keys, ranges }) in &self.stores {
            let layout = record.stores.entry(*store).or_default();
            if !keys.is_empty() {
                let number = numbers.next().expect("the range has no end");
                let mut writer = create_writer(directory, number, config)?;
                keys.iter().try_for_each(|key| writer.add_entry(key, None))?;
                let table_record = writer.finish_table()?.get_record().clone();
                layout.add_checkpoint_table(table_record);
                let name = FileName::Table(number);
                directory.remove_file(name).map_err(|error| StoreError::from_io(name, &error))?;
            }
            for (range, number) in ranges.iter().zip(&mut numbers) {
                let id = TableId { number, checksum_seed: directory.generate_nonce() };
                layout.add_checkpoint_table(TableRecord::without_files(id, range.clone()));
            }
        }
        record.lost_spaces.clone_from(&self.whole_stores);
        Ok(())
    }
}
