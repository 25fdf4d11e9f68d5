//! The storage spaces of one copy of a group's store.

use std::ops::Range;

use bytes::Bytes;
use coppicedb_model::Key;
use coppicedb_protocol::{Column, Effect, ITEM_COLUMN};
use coppicedb_storage::{SnapshotEntry, SpaceId, Storage};
use serde::{Deserialize, Serialize};

const COLUMN_BITS: u32 = u8::BITS;

/// Numbers a copy of a store on this node. Each installed snapshot gets a new one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StoreId(pub u64);

/// One key of a store, as a snapshot carries it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoreEntry {
    pub column: Column,
    pub key: Key,
    pub value: Bytes,
}

pub(crate) fn get_column(space: SpaceId) -> Column {
    Column(space.0 as u8)
}

impl From<SnapshotEntry> for StoreEntry {
    fn from(entry: SnapshotEntry) -> Self {
        Self { column: get_column(entry.space), key: entry.key, value: entry.value }
    }
}

impl StoreEntry {
    pub fn get_size_bytes(&self) -> usize {
        self.key.len() + self.value.len()
    }
}

impl StoreId {
    pub fn from_space(space: SpaceId) -> Self {
        Self(space.0 >> COLUMN_BITS)
    }

    pub fn get_next(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn get_space(self, column: Column) -> SpaceId {
        SpaceId(self.0 << COLUMN_BITS | u64::from(column.0))
    }

    pub fn get_spaces(self) -> Range<SpaceId> {
        self.get_space(Column(0))..self.get_next().get_space(Column(0))
    }

    pub fn insert_entries(self, storage: &mut Storage, entries: Vec<StoreEntry>) {
        for StoreEntry { column, key, value } in entries {
            storage.insert_new(self.get_space(column), &key, &value);
        }
    }

    /// Speeds up [`Self::apply_effects`] on a leader, whose writes also replace the values in its item cache.
    pub fn preload_written_values(self, storage: &Storage, effects: &[Effect]) {
        storage.preload_values(self.iterate_replaced_keys(effects));
    }

    /// Omits the keys of insertions, and of deletions other than those of items. Most of them are sequential.
    fn iterate_replaced_keys<V>(
        self,
        effects: &[Effect<impl AsRef<[u8]>, V>],
    ) -> impl Iterator<Item = (SpaceId, &[u8])> {
        effects.iter().filter_map(move |effect| match effect {
            Effect::Put { column, key, .. }
            | Effect::Move { column, key, .. }
            | Effect::Delete { column: column @ ITEM_COLUMN, key } => Some((self.get_space(*column), key.as_ref())),
            Effect::Insert { .. } | Effect::Delete { .. } | Effect::DeleteRange { .. } => None,
        })
    }

    pub fn apply_effects(self, storage: &mut Storage, effects: &[Effect<impl AsRef<[u8]>, impl AsRef<[u8]>>]) {
        storage.preload_buffer_entries(self.iterate_replaced_keys(effects));
        for effect in effects {
            match effect {
                Effect::Put { column, key, value } => {
                    storage.put(self.get_space(*column), key.as_ref(), value.as_ref())
                }
                Effect::Insert { column, key, value } => {
                    storage.insert_new(self.get_space(*column), key.as_ref(), value.as_ref());
                }
                Effect::Delete { column, key } => storage.delete(self.get_space(*column), key.as_ref()),
                Effect::DeleteRange { column, range } => storage.delete_range(self.get_space(*column), range),
                Effect::Move { source_column, source_key, column, key } => {
                    let source_space = self.get_space(*source_column);
                    let space = self.get_space(*column);
                    storage.move_value(source_space, source_key.as_ref(), space, key.as_ref());
                }
            }
        }
    }
}
