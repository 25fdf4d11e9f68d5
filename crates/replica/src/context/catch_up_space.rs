//! The disk space that missed entries may take on a node whose space is exhausted, for the groups that need that node.
//!
//! Invariant: they leave half of what was spare when the exhaustion began. A node whose log is blocked can record no deletion,
//! and stops all its groups.

use coppicedb_storage::Storage;

/// An entry takes space in the log, and again in a checkpoint.
const COPY_COUNT: u64 = 2;

#[derive(Default)]
pub(crate) struct CatchUpSpace {
    /// The spare bytes that must remain. It is present while the space is exhausted.
    floor_bytes: Option<u64>,
    /// What entries may take until the next tick measures the disk.
    remaining_bytes: u64,
}

impl CatchUpSpace {
    pub fn handle_tick(&mut self, storage: &Storage) {
        let spare_bytes = storage.measure_spare_bytes();
        let floor_bytes = self.floor_bytes.unwrap_or(spare_bytes.min(storage.get_disk_reserve_bytes() / 4) / 2);
        self.floor_bytes = storage.is_space_exhausted().then_some(floor_bytes);
        self.remaining_bytes = spare_bytes.saturating_sub(floor_bytes);
    }

    pub fn admit_bytes(&mut self, size_bytes: usize) -> bool {
        let remaining_bytes = self.remaining_bytes.checked_sub(COPY_COUNT * size_bytes as u64);
        remaining_bytes.map(|remaining_bytes| self.remaining_bytes = remaining_bytes).is_some()
    }
}
