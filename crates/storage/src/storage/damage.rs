//! Damage that is confined to a range of keys, and does not stop the node.
//!
//! A read that meets damage has a meaningless result, and raises [`Storage::get_damaged_read_count`]. The engine then
//! reports the range of keys, which it also finds by itself. The owner logs their loss, lets the engine discard the
//! damaged data, and writes the range anew.

use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};

use crate::{CheckpointId, SpaceId, Storage};

/// Identifies a [`DamagedRange`] until the engine is closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DamageId(pub u64);

/// Keys whose checkpointed values are unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DamagedRange {
    /// The argument of [`Storage::discard_damaged_range`].
    pub id: DamageId,
    /// Inclusive lower bound.
    pub start: (SpaceId, Key),
    /// Exclusive upper bound.
    pub end: (SpaceId, Key),
    /// The lost keys in ascending order, if the engine knows them. Reads of the others also fail until the range is discarded.
    pub keys: Option<Vec<(SpaceId, Key)>>,
}

impl DamagedRange {
    /// The report of an engine that has lost everything but its metadata.
    pub const ALL: Self = Self {
        id: DamageId(0),
        start: (SpaceId::ALL.start, Key::EMPTY),
        end: (SpaceId::ALL.end, Key::EMPTY),
        keys: None,
    };

    /// Returns the damaged keys of `space`, or `None` if it has none.
    pub fn intersect_space(&self, space: SpaceId) -> Option<KeyRange> {
        let start = (space, KeyRange::ALL.start).max(self.start.clone());
        let end = (space, KeyRange::ALL.end).min(self.end.clone());
        (start < end).then_some(KeyRange { start: start.1, end: end.1 })
    }

    /// Returns the keys of `space` whose values are unknown once the range is discarded.
    pub fn list_lost_ranges(&self, space: SpaceId) -> Vec<KeyRange> {
        let Some(keys) = &self.keys else { return Vec::from_iter(self.intersect_space(space)) };
        let keys = &keys[keys.partition_point(|(key_space, _)| *key_space < space)..];
        keys.iter().take_while(|(key_space, _)| *key_space == space).map(|(_, key)| KeyRange::from_key(key)).collect()
    }
}

impl Storage {
    /// Returns the number of reads that have met damage. Whatever was computed while it changed must be discarded.
    pub fn get_damaged_read_count(&self) -> u64 {
        self.layers.get_damaged_read_count()
    }

    /// Returns the ranges that the engine has found damaged since the last call. The first call must precede the
    /// first checkpoint.
    pub fn take_damaged_ranges(&mut self) -> Vec<DamagedRange> {
        let ranges = self.engine.take_damaged_ranges();
        self.counters.damaged_range_count += ranges.len() as u64;
        ranges
    }

    /// Lets reads of the range `id` succeed again, with arbitrary old values or none. The caller must have synced a
    /// record of its loss.
    pub fn discard_damaged_range(&mut self, id: DamageId) {
        self.engine.discard_damaged_range(id);
    }

    /// Deletes `key` such that no later write exposes its checkpointed value, not even an insertion and its deletion.
    pub fn write_tombstone(&mut self, space: SpaceId, key: &[u8]) {
        // The first deletion can merely cancel an insertion.
        self.delete(space, key);
        self.delete(space, key);
    }

    /// Returns whether a write buffer decides `key`. If so, its checkpointed value is never read again.
    pub fn pin_buffered_key(&mut self, space: SpaceId, key: &[u8]) -> bool {
        let Some(value) = self.layers.get_buffered(space, key).map(Option::<&Bytes>::cloned) else { return false };
        self.write_tombstone(space, key);
        value.inspect(|value| self.put(space, key, value));
        true
    }

    /// Frees the space of the damaged store that this one has replaced, if there is one. Only the first call acts.
    pub fn remove_replaced_store(&mut self) {
        self.maintenance.request_store_removal();
    }

    /// Makes [`Self::needs_checkpoint`] true until the next checkpoint begins, and returns that checkpoint's id.
    pub fn request_checkpoint(&mut self) -> CheckpointId {
        self.checkpointer.request_checkpoint()
    }
}
