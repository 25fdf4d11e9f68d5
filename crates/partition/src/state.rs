//! The watermarks of a data group.
//!
//! Invariant: a later leader never issues a timestamp at or below one that this leader logged, and never counts more
//! elapsed time than really passed. The leader's clock is never below the attempt floor. Replies carry that clock, so a
//! coordinator whose prepare the floor refused gives its next attempt an id above the floor.

use crate::layout::{METADATA, RecordKind};
use bytes::Bytes;
use coppicedb_protocol::{Column, GroupStore, LeaderContext, MonotonicTime, Timestamp, decode_stored, take_stored};
use serde::{Deserialize, Serialize};

/// The logged high-water mark runs this far ahead of the clock, so that it is not written with every entry.
///
/// A new leader continues from the mark, so each election can advance every hybrid clock that it reaches by this much.
const HIGH_WATER_MARGIN_NS: u64 = 50_000_000;
/// The margin of a record that states none, as those of data directories before version 7.
const DEFAULT_MARGIN_NS: u64 = 1_000_000_000;
/// [`GroupState::save_elapsed_time`] leaves at most one part in this many of a term unsaved, or the minimum interval.
const UNSAVED_TERM_DIVISOR: u64 = 8;
const MIN_SAVE_INTERVAL_MS: u64 = 1_000;

#[derive(Default, Serialize, Deserialize)]
struct StateRecord {
    high_water: Timestamp,
    elapsed_ms: u64,
    attempt_floor: Timestamp,
    drop_version: u64,
    /// The lead of `high_water` over the timestamp that raised it. It is stored after the other fields.
    #[serde(skip)]
    margin_ns: u64,
}

impl StateRecord {
    fn decode_record(stored_record: Option<Bytes>) -> Self {
        let Some(mut bytes) = stored_record.as_deref() else { return Self::default() };
        let record = take_stored(&mut bytes);
        Self { margin_ns: if bytes.is_empty() { DEFAULT_MARGIN_NS } else { decode_stored(bytes) }, ..record }
    }

    fn load_record(store: &mut dyn GroupStore) -> Self {
        Self::decode_record(store.get(METADATA, &RecordKind::GroupState.build_key(&[])))
    }
}

pub(crate) struct GroupState {
    record: StateRecord,
    loaded_at: MonotonicTime,
    elapsed_ms_at_load: u64,
}

impl GroupState {
    pub(crate) fn load(context: &mut LeaderContext<'_>) -> Self {
        let record = StateRecord::load_record(context.store);
        context.clock.observe_timestamp(record.high_water.max(record.attempt_floor));
        Self { elapsed_ms_at_load: record.elapsed_ms, loaded_at: context.now, record }
    }

    pub(crate) fn save(&mut self, store: &mut dyn GroupStore, now: MonotonicTime) {
        self.record.elapsed_ms = self.get_elapsed_ms(now);
        RecordKind::GroupState.put_record(store, &[], &(&self.record, self.record.margin_ns));
    }

    /// Bounds the elapsed time that the end of this term discards, with ever fewer entries as the term lasts.
    pub(crate) fn save_elapsed_time(&mut self, store: &mut dyn GroupStore, now: MonotonicTime) {
        let elapsed_ms = self.get_elapsed_ms(now);
        let interval_ms = ((elapsed_ms - self.elapsed_ms_at_load) / UNSAVED_TERM_DIVISOR).max(MIN_SAVE_INTERVAL_MS);
        if elapsed_ms >= self.record.elapsed_ms + interval_ms {
            self.save(store, now);
        }
    }

    /// Returns the monotonic time that the group's leaders have counted. Records expire by it.
    pub(crate) fn get_elapsed_ms(&self, now: MonotonicTime) -> u64 {
        self.elapsed_ms_at_load + (now - self.loaded_at).as_millis() as u64
    }

    /// Returns a timestamp above every earlier one of this group.
    pub(crate) fn issue_timestamp(&mut self, context: &mut LeaderContext<'_>) -> Timestamp {
        let timestamp = context.clock.issue_timestamp();
        self.raise_high_water(context, timestamp);
        timestamp
    }

    /// Returns a value that is at least every earlier timestamp of this group, and below every later one. It logs nothing,
    /// so it stops at the high-water mark.
    pub(crate) fn issue_unlogged_bound(&self, context: &mut LeaderContext<'_>) -> Timestamp {
        context.clock.issue_timestamp().min(self.record.high_water)
    }

    /// Makes every later timestamp of this group greater than `timestamp`.
    pub(crate) fn raise_high_water(&mut self, context: &mut LeaderContext<'_>, timestamp: Timestamp) {
        context.clock.observe_timestamp(timestamp);
        if timestamp > self.record.high_water {
            self.record.high_water = Timestamp(timestamp.0.saturating_add(HIGH_WATER_MARGIN_NS));
            self.record.margin_ns = HIGH_WATER_MARGIN_NS;
            self.save(context.store, context.now);
        }
    }

    /// An attempt at or below the floor may have had a fence or a ledger entry that has since been dropped.
    pub(crate) fn get_attempt_floor(&self) -> Timestamp {
        self.record.attempt_floor
    }

    pub(crate) fn raise_attempt_floor(&mut self, context: &mut LeaderContext<'_>, floor: Timestamp) {
        // The high-water mark does not cover fences or imported records, and a restart can set every clock back.
        context.clock.observe_timestamp(floor);
        self.record.attempt_floor = self.record.attempt_floor.max(floor);
        self.save(context.store, context.now);
    }

    /// A leader whose cluster map has a lower drop version could serve a deleted table.
    pub(crate) fn get_drop_version(&self) -> u64 {
        self.record.drop_version
    }

    pub(crate) fn set_drop_version(&mut self, context: &mut LeaderContext<'_>, drop_version: u64) {
        self.record.drop_version = drop_version;
        self.save(context.store, context.now);
    }
}

/// Returns the high-water mark of a stopped group, whose records `read_value` returns. Every commit that the group has
/// applied is at or below it.
pub fn read_high_water(read_value: impl FnOnce(Column, &[u8]) -> Option<Bytes>) -> Timestamp {
    StateRecord::decode_record(read_value(METADATA, &RecordKind::GroupState.build_key(&[]))).high_water
}

/// Returns a timestamp below every vote that follows the entries in `store`.
pub(crate) fn read_vote_floor(store: &mut dyn GroupStore) -> Timestamp {
    let record = StateRecord::load_record(store);
    Timestamp(record.high_water.0.saturating_sub(record.margin_ns))
}

/// Returns the elapsed time that the last leader of a stopped group has saved.
pub(crate) fn read_elapsed_ms(store: &mut dyn GroupStore) -> u64 {
    StateRecord::load_record(store).elapsed_ms
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::MemoryGroupStore;

    #[test]
    fn test_record_without_a_margin_has_a_vote_floor_one_second_below_its_mark() {
        let mut store = MemoryGroupStore::default();
        let record = StateRecord { high_water: Timestamp(5_000_000_000), elapsed_ms: 7, ..Default::default() };
        RecordKind::GroupState.put_record(&mut store, &[], &record);
        assert_eq!((read_vote_floor(&mut store), read_elapsed_ms(&mut store)), (Timestamp(4_000_000_000), 7));
    }
}
