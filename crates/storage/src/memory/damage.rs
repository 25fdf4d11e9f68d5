//! Damage to the in-memory engine. It stays latent until a read meets it, or until a scrub.

use std::collections::BTreeMap;
use std::sync::Arc;

use coppicedb_model::get_next_key;
use parking_lot::Mutex;

use super::MemoryDisk;
use super::engine::EngineContents;
use crate::{DamageId, DamagedRange, SpaceId, StorageError};

/// The damage that the running process has found, and whether it was reported.
#[derive(Default)]
pub(super) struct DamageReports(Mutex<BTreeMap<DamageId, bool>>);

impl DamageReports {
    pub fn report_failed_read(&self, id: DamageId) -> StorageError {
        self.0.lock().entry(id).or_default();
        StorageError::Damaged(format!("injected checksum mismatch with id={}", id.0))
    }

    pub fn take_ranges(&self, contents: &EngineContents) -> Vec<DamagedRange> {
        if contents.is_lost {
            self.report_failed_read(DamagedRange::ALL.id);
        }
        let mut found = self.0.lock();
        let mut is_new = |id| found.get_mut(&id).is_some_and(|is_reported| !std::mem::replace(is_reported, true));
        let ranges = contents.damaged_ranges.iter().cloned().chain([DamagedRange::ALL]);
        ranges.filter(|damage| is_new(damage.id)).collect()
    }
}

impl MemoryDisk {
    /// Destroys a random run of at most `max_key_count` keys of one space, which all satisfy `is_eligible`. Returns
    /// false if no checkpointed key does.
    pub fn damage_engine_range(&self, max_key_count: usize, is_eligible: impl Fn(SpaceId, &[u8]) -> bool) -> bool {
        let state = &mut *self.0.lock();
        let contents = Arc::make_mut(&mut state.image.engine);
        let eligible_keys: Vec<_> = contents.values.keys().filter(|(space, key)| is_eligible(*space, key)).collect();
        let Some(start) = state.rng.choice(eligible_keys).cloned() else { return false };
        let keys = contents.values.range(&start..).map(|(key, _)| key).take(max_key_count);
        let last = keys.take_while(|(space, key)| *space == start.0 && is_eligible(*space, key)).last();
        let end = (start.0, get_next_key(&last.unwrap_or(&start).1));
        contents.delete_range(start.clone()..end.clone());
        contents.damaged_ranges.push(DamagedRange { id: DamageId(state.rng.u64(1..)), start, end, keys: None });
        true
    }

    /// Destroys every checkpointed key, and keeps the checkpoint's metadata. The process must be stopped.
    pub fn lose_engine(&self) {
        let mut state = self.0.lock();
        let contents = Arc::make_mut(&mut state.image.engine);
        contents.delete_range(DamagedRange::ALL.start..DamagedRange::ALL.end);
        contents.damaged_ranges.clear();
        contents.is_lost = true;
    }

    /// Occupies `size_bytes` until [`crate::FileSystem::remove_replaced_store`].
    pub fn keep_replaced_store(&self, size_bytes: u64) {
        self.0.lock().replaced_store_bytes = size_bytes;
    }

    /// Makes the running process find all damage. Returns whether any is left that it has not discarded.
    pub fn scrub_engine(&self) -> bool {
        let state = self.0.lock();
        for damage in &state.image.engine.damaged_ranges {
            state.damage_reports.report_failed_read(damage.id);
        }
        !state.image.engine.damaged_ranges.is_empty()
    }
}
