//! Sizes and thresholds.

const MIB: u64 = 1 << 20;

/// Returns the peak size of both write buffers while checkpoints keep up.
pub(crate) fn compute_usual_buffer_bytes(write_buffer_bytes: u64) -> u64 {
    (write_buffer_bytes / 4).saturating_mul(7)
}

/// Sizes and thresholds of a [`crate::Storage`]. Any of them can change between restarts.
#[derive(Clone, Debug)]
pub struct StorageConfig {
    /// Size of a log segment. Rounded up to a multiple of [`crate::BLOCK_BYTES`], and to at least two.
    pub segment_bytes: u64,
    /// Size of the write buffer at which a checkpoint is due. A frozen buffer exists beside the active one.
    pub write_buffer_bytes: u64,
    /// Log growth at which a checkpoint is due. Bounds the log's disk space and the replay at startup.
    pub checkpoint_log_bytes: u64,
    /// Size of the appended but unsynced records above which the storage reports a backlog.
    pub max_unsynced_bytes: u64,
    /// Capacity of the item cache, less whatever the engine, the Raft entries, the caller and a late checkpoint take.
    pub cache_bytes: u64,
    /// A scan that passes this many deleted keys before its first entry replaces them with one range deletion.
    pub max_skipped_key_count: usize,
    /// The work of one step of a scan in each layer of the store. Passing one key, deleted or not, is one unit.
    pub max_scan_step_work: usize,
    /// Free disk space below which the storage reports a full disk. At most an eighth of the disk is reserved.
    pub reserved_disk_bytes: u64,
    /// A directory of a later format version is refused. Only tests of upgrades change it.
    pub latest_format_version: u32,
}

impl StorageConfig {
    /// Divides `budget_bytes` between the write buffers and the item cache, and leaves up to 3/16 for the log's
    /// buffers and the allocators.
    pub fn from_memory_budget(budget_bytes: u64) -> Self {
        let write_buffer_bytes = (budget_bytes / 7).clamp(MIB, 256 * MIB);
        let headroom_bytes = budget_bytes / 8 + (budget_bytes / 16).min(24 * MIB);
        Self {
            segment_bytes: 4 * MIB,
            write_buffer_bytes,
            checkpoint_log_bytes: (2 * write_buffer_bytes).max(16 * MIB),
            max_unsynced_bytes: (write_buffer_bytes / 4).max(8 * MIB),
            cache_bytes: (budget_bytes - headroom_bytes).saturating_sub(compute_usual_buffer_bytes(write_buffer_bytes)),
            max_skipped_key_count: 256,
            max_scan_step_work: 8_192,
            reserved_disk_bytes: 256 * MIB + 3 * write_buffer_bytes,
            latest_format_version: crate::LATEST_FORMAT_VERSION,
        }
    }

    /// Lowers the thresholds so that the log and one checkpoint fit in the reserve of a volume of `total_bytes`.
    pub fn limit_to_volume(self, total_bytes: u64) -> Self {
        Self {
            write_buffer_bytes: self.write_buffer_bytes.min((total_bytes / 32).max(MIB)),
            checkpoint_log_bytes: self.checkpoint_log_bytes.min((total_bytes / 16).max(MIB)),
            ..self
        }
    }
}
