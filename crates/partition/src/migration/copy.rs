//! Fills the chunks of an outgoing migration, and decides when it can be sealed.
//!
//! The copy needs no snapshot. A cursor moves through the live items, and a key that is written behind the cursor is
//! sent again. Those keys and the range's growth are exempt from the rate limit, so a range that is written faster
//! than the limit still converges. A chunk grows with the writes of the previous round trip, so on an overloaded
//! leader, whose round trips are long, the copy takes precedence over the writes that cause the overload. Writes
//! that outpace the largest chunks are throttled.
//!
//! Requests wait behind a chunk in the connection and the log, and for the handoff from the seal until the activation,
//! so both are kept small. See `journal/decisions/150-migration-chunks.md`.

use super::MigrationSource;
use super::messages::Chunk;
use super::throttle::Throttle;
use crate::layout::ITEMS;
use crate::retention::{ExportProgress, prepare_export_step};
use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, get_next_key};
use coppicedb_protocol::{GroupStore, LeaderContext, LogIndex, MonotonicTime, RequestId, Timestamp, get_encoded_bytes};
use std::collections::BTreeSet;
use std::time::Duration;

/// The period at which a handoff that is too large is measured again.
const SEAL_RETRY_DELAY: Duration = Duration::from_millis(20);
/// A chunk exceeds its usual size by this multiple of the bytes that were written during the last round trip.
const CATCH_UP_FACTOR: usize = 4;
/// About the size of a retry record without items.
const RETRY_RECORD_BYTES: usize = 64;
/// A chunk usually holds what the rate limit allows in this fraction of a second.
const CHUNKS_PER_SECOND: u64 = 512;
/// The usual size of a chunk is between this fraction of the configured size and all of it.
const MIN_CHUNK_DIVISOR: usize = 4;
/// A chunk is at most this multiple of the configured size.
const MAX_CHUNK_GROWTH: usize = 32;
/// While the range's requests are suspended, round trips cost them more than chunks of this multiple of that size.
const SUSPENDED_CHUNK_GROWTH: usize = 4;
/// A large last chunk is sent like any other this many times, so that the handoff has only one round trip's writes.
const MAX_DEFERRED_SEAL_COUNT: u32 = 3;
/// A group is idle after this long without a write. One that takes 500 writes/s has many shorter gaps.
const IDLE_DURATION: Duration = Duration::from_millis(30);
/// One prefetch reads a changed key for each this many bytes of a chunk.
const PREFETCHED_KEY_BYTES: usize = 1 << 10;
/// Identifies the prefetch of changed keys. No request has it.
pub(super) const CHANGED_KEYS_PREFETCH_ID: RequestId = RequestId(u64::MAX);

#[derive(Default)]
pub(super) struct CopyProgress {
    /// The next chunk. It takes several steps to fill if most retry records belong to other ranges.
    chunk: Chunk,
    deferred_seal_count: u32,
    /// When the copy was first complete and the handoff too large.
    oversized_since: Option<MonotonicTime>,
    /// The first key that the first pass has not sent.
    item_cursor: Key,
    /// Keys behind the cursor that were written after they were last sent.
    changed_keys: BTreeSet<Key>,
    /// This many of them are read before the next prefetch.
    prefetched_key_count: usize,
    record_progress: ExportProgress,
    /// The bytes of items and retry records written since the last chunk was read, except while the rate limit delayed the next.
    written_bytes: usize,
    /// The growth of the range since the last chunk was read.
    grown_bytes: i64,
    /// The group's write index at the previous step.
    write_index: LogIndex,
    /// The group counts as idle from this time, unless it takes a write.
    idle_at: MonotonicTime,
    /// The end of the pause after a step through the records, or after a seal that had to wait.
    resume_at: MonotonicTime,
    pub(super) throttle: Throttle,
}

/// What happens to the next chunk after a step of the copy.
pub(super) enum ChunkState {
    Open,
    Full,
    /// It holds everything that the destination lacks, and is sent in the handoff.
    Last,
}

impl CopyProgress {
    pub(super) fn new(range: &KeyRange) -> Self {
        Self { item_cursor: range.start.clone(), ..Self::default() }
    }

    /// Notes a write of `key` that counts as `written_bytes`, and has made the range `grown_bytes` larger.
    pub(super) fn record_change(&mut self, key: &Key, written_bytes: usize, grown_bytes: i64) {
        self.grown_bytes += grown_bytes;
        self.written_bytes += written_bytes;
        if *key < self.item_cursor {
            self.changed_keys.insert(key.clone());
        }
    }

    /// Notes a retry record of the range, whose result has `item_bytes`.
    pub(super) fn record_retry_record(&mut self, item_bytes: usize) {
        self.written_bytes += RETRY_RECORD_BYTES + item_bytes;
    }

    /// Returns whether the first pass has sent every item of `range`.
    pub(super) fn has_sent_items(&self, range: &KeyRange) -> bool {
        self.item_cursor >= range.end
    }

    /// Like [`prepare_export_step`], for the items of `range` that were not sent.
    pub(super) fn prepare_step(
        &self,
        store: &mut dyn GroupStore,
        range: &KeyRange,
        step_bytes: usize,
        is_urgent: bool,
    ) -> bool {
        prepare_export_step(store, ITEMS, &self.get_unsent_range(range), step_bytes, is_urgent)
    }

    pub(super) fn get_unsent_range(&self, range: &KeyRange) -> KeyRange {
        KeyRange { start: self.item_cursor.clone(), end: range.end.clone() }
    }

    pub(super) fn get_resume_time(&self) -> MonotonicTime {
        self.resume_at
    }

    /// Returns the time since the handoff was first too large to seal, or zero.
    pub(super) fn measure_seal_delay(&self, now: MonotonicTime) -> Duration {
        now - self.oversized_since.unwrap_or(now)
    }

    /// See [`ExportProgress::get_floor`].
    pub(super) fn get_attempt_floor(&self) -> Timestamp {
        self.record_progress.get_floor()
    }

    /// Returns the chunk that was filled, and starts the next.
    pub(super) fn take_chunk(&mut self) -> Chunk {
        let next_chunk = Chunk { sequence: self.chunk.sequence + 1, ..Chunk::default() };
        std::mem::replace(&mut self.chunk, next_chunk)
    }
}

impl MigrationSource<'_> {
    pub(super) fn advance_copy(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        copy: &mut CopyProgress,
    ) -> ChunkState {
        let configured_bytes = self.config.chunk_size_bytes;
        let write_index = context.store.get_write_index();
        if std::mem::replace(&mut copy.write_index, write_index) != write_index {
            copy.idle_at = context.now + IDLE_DURATION;
        }
        // Records are exempt from the rate limit, so their steps are small only for the sake of the group's writes.
        let usual_bytes = if self.migrations.suspension.is_active() {
            configured_bytes * SUSPENDED_CHUNK_GROWTH
        } else if context.now >= copy.idle_at && copy.has_sent_items(range) {
            configured_bytes
        } else {
            ((context.map.settings.migration_rate / CHUNKS_PER_SECOND) as usize)
                .clamp(configured_bytes.div_ceil(MIN_CHUNK_DIVISOR), configured_bytes)
        };
        let is_complete = self.fill_chunk(context, range, copy, usual_bytes);
        let size_bytes = get_encoded_bytes(&copy.chunk);
        let unsealed_state = if size_bytes < usual_bytes / 2 { ChunkState::Open } else { ChunkState::Full };
        if !is_complete {
            return unsealed_state;
        }
        if size_bytes > usual_bytes / 2 && copy.deferred_seal_count < MAX_DEFERRED_SEAL_COUNT {
            copy.deferred_seal_count += 1;
            context.counters.deferred_seal_count += 1;
            return ChunkState::Full;
        }
        if self.can_seal(context.store, range) {
            return ChunkState::Last;
        }
        context.counters.oversized_handoff_count += u64::from(copy.oversized_since.is_none());
        copy.oversized_since.get_or_insert(context.now);
        copy.resume_at = context.now + SEAL_RETRY_DELAY;
        unsealed_state
    }

    /// Adds to the next chunk, and returns whether the destination has all items and records once it has that chunk.
    fn fill_chunk(
        &mut self,
        context: &mut LeaderContext<'_>,
        range: &KeyRange,
        copy: &mut CopyProgress,
        usual_bytes: usize,
    ) -> bool {
        let chunk = &mut copy.chunk;
        let grown_bytes = usize::try_from(std::mem::take(&mut copy.grown_bytes)).unwrap_or(0);
        let catch_up_bytes = CATCH_UP_FACTOR * std::mem::take(&mut copy.written_bytes) + grown_bytes;
        let max_bytes = self.config.chunk_size_bytes * MAX_CHUNK_GROWTH;
        let required_bytes = usual_bytes + catch_up_bytes;
        copy.throttle.record_chunk(context.now, required_bytes > max_bytes, max_bytes / CATCH_UP_FACTOR);
        // Throttled writes no longer show how far the copy is behind.
        let is_behind = copy.throttle.is_active() && copy.item_cursor >= range.end;
        let mut budget_bytes = if is_behind { max_bytes } else { required_bytes.min(max_bytes) };
        if copy.item_cursor < range.end {
            let unsent =
                KeyRange { start: std::mem::replace(&mut copy.item_cursor, range.end.clone()), end: range.end.clone() };
            let mut size_bytes = 0;
            let pause_key = context.store.scan_step(ITEMS, &unsent, Direction::Forward, &mut |key, value| {
                chunk.items.push((Key::copy_from_slice(key), Some(Bytes::copy_from_slice(value))));
                size_bytes += key.len() + value.len();
                if size_bytes >= budget_bytes {
                    copy.item_cursor = get_next_key(key).min(range.end.clone());
                }
                size_bytes < budget_bytes
            });
            budget_bytes = budget_bytes.saturating_sub(size_bytes);
            self.migrations.pacer.pace_items(context, size_bytes.saturating_sub(grown_bytes));
            if let Some(pause_key) = pause_key {
                copy.item_cursor = pause_key;
                return false;
            }
        }
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        let store = &mut *context.store;
        copy.record_progress.set_urgent(self.migrations.pacer.is_urgent);
        self.records.export_batch(
            store,
            elapsed_ms,
            range,
            &mut copy.record_progress,
            &mut chunk.records,
            &mut budget_bytes,
        );
        if budget_bytes == 0 {
            if copy.item_cursor >= range.end {
                let pause = self.migrations.pacer.get_record_pause(self.migrations.outgoing.len() + 1);
                copy.resume_at = copy.resume_at.max(context.now + pause);
            }
            return false;
        }
        while budget_bytes > 0 && !self.migrations.is_prefetching_changed_keys {
            if copy.prefetched_key_count == 0 {
                copy.prefetched_key_count = budget_bytes.div_ceil(PREFETCHED_KEY_BYTES);
                let keys = &mut copy.changed_keys.iter().take(copy.prefetched_key_count);
                self.migrations.is_prefetching_changed_keys =
                    store.prefetch_values(ITEMS, keys, CHANGED_KEYS_PREFETCH_ID);
                continue;
            }
            let Some(key) = copy.changed_keys.pop_first() else { break };
            copy.prefetched_key_count -= 1;
            let value = store.get(ITEMS, &key);
            budget_bytes = budget_bytes.saturating_sub(key.len() + value.as_ref().map_or(0, Bytes::len));
            chunk.items.push((key, value));
        }
        copy.changed_keys.is_empty()
    }
}
