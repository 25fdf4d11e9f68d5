//! Creation and recovery of [`SpillFile`]s, and their share of the disk.

use std::collections::BTreeMap;

use crate::{DiskUsage, SpillFile, Storage};

/// Spill files leave this fraction of the usable space free for merges, or the size of the store if that is less. They
/// also leave twice the reserve.
const MIN_FREE_DIVISOR: u64 = 10;

/// The usable space is the store plus the free space, so the files of other programs on the volume do not count.
fn compute_merge_space_bytes(usage: DiskUsage, store_bytes: u64) -> u64 {
    (store_bytes.saturating_add(usage.free_bytes) / MIN_FREE_DIVISOR).min(store_bytes)
}

impl Storage {
    /// Queues the write of a file of about `size_bytes`, whose contents `encode` produces on the worker's thread.
    /// A checkpoint that begins later waits for that write, but only for a few seconds.
    pub fn create_spill_file(
        &mut self,
        size_bytes: u64,
        encode: impl FnOnce(&mut Vec<u8>) + Send + 'static,
    ) -> SpillFile {
        let id = self.pool.file_system.generate_nonce();
        self.maintenance.get_spill_queue().create_file(id, size_bytes, Box::new(encode))
    }

    /// Returns the spill files of earlier processes, by id. Only the first call returns any.
    pub fn take_recovered_spill_files(&mut self) -> BTreeMap<u64, SpillFile> {
        self.maintenance.take_recovered_spill_files()
    }

    /// Returns the size of the spill files that are not written yet, and so still occupy memory.
    pub fn get_pending_spill_bytes(&self) -> u64 {
        self.maintenance.get_spill_queue().get_pending_write_bytes()
    }

    /// Returns the size by which the spill files may grow. If it is negative, the owner must drop that much.
    /// `is_required` tells that a copy cannot finish without them. They then leave only one and a half reserves.
    pub fn compute_spill_headroom_bytes(&self, is_required: bool) -> i64 {
        let (usage, queue) = (self.disk_usage, self.maintenance.get_spill_queue());
        let reserved_bytes = usage.limit_reserve(self.config.reserved_disk_bytes);
        let merge_bytes = compute_merge_space_bytes(usage, self.engine_status.used_bytes);
        let min_free_bytes = if is_required { reserved_bytes / 2 * 3 } else { merge_bytes.max(2 * reserved_bytes) };
        let free_bytes = usage.free_bytes.saturating_add(queue.get_pending_removal_bytes());
        i64::try_from(free_bytes).unwrap_or(i64::MAX) - (min_free_bytes + queue.get_pending_write_bytes()) as i64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_files_of_other_programs_do_not_take_the_space_of_spill_files() {
        for total_bytes in [25 << 30, 250 << 30] {
            let usage = DiskUsage { free_bytes: 12 << 30, total_bytes };
            assert_eq!(compute_merge_space_bytes(usage, 13 << 30), (25 << 30) / 10, "total_bytes={total_bytes}");
        }
    }
}
