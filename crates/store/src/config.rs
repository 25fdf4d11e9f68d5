//! The sizes and thresholds of tables and merges. None of them is part of the stored format.

/// When a merge compresses the blocks of the base tables that it writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Compression {
    /// No block is compressed.
    Never,
    /// Blocks are compressed while the tables take more space than is free.
    #[default]
    WhenHalfFull,
    /// Blocks are compressed on any volume.
    Always,
}

/// The settings of one shard's stores.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// A data block ends with the entry that reaches this size, or later within a long key.
    pub block_bytes: usize,
    /// The largest base table, on a volume of at least 64 times this size.
    pub max_base_bytes: u64,
    /// Checkpoint tables are divided among the slices only once each slice gets about this much.
    pub min_delta_bytes: u64,
    /// The number of checkpoint tables that starts their merge. With ample free space it is half as many more.
    pub checkpoint_table_count: usize,
    /// The number of deltas of similar size that are merged into one.
    pub similar_delta_count: usize,
    /// A slice with more deltas merges its smallest adjacent pair.
    pub max_delta_count: usize,
    /// Scans must have skipped at least this many entries of a slice before they cause its merge.
    pub min_skipped_entry_count: u64,
    /// The size of a merge's reads. One step of a merge consumes about as much.
    pub merge_read_bytes: usize,
    /// The free space below which the node refuses writes. Overwritten values are merged before they take it.
    pub reserved_disk_bytes: u64,
    /// See [`Compression`].
    pub compression: Compression,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            block_bytes: 8 << 10,
            max_base_bytes: 256 << 20,
            min_delta_bytes: 1 << 20,
            checkpoint_table_count: 8,
            similar_delta_count: 6,
            max_delta_count: 8,
            min_skipped_entry_count: 4_096,
            merge_read_bytes: 256 << 10,
            reserved_disk_bytes: 0,
            compression: Compression::default(),
        }
    }
}

impl StoreConfig {
    /// Returns random settings with which a few kilobytes of data have many blocks, slices and merges.
    pub fn for_tests(seed: u64) -> Self {
        let mut rng = fastrand::Rng::with_seed(seed);
        let block_bytes = 16 << rng.u32(..6);
        Self {
            block_bytes,
            max_base_bytes: (block_bytes as u64) << rng.u32(3..7),
            min_delta_bytes: 32 << rng.u32(..5),
            checkpoint_table_count: rng.usize(2..=8),
            similar_delta_count: rng.usize(2..=6),
            max_delta_count: rng.usize(2..=8),
            min_skipped_entry_count: rng.u64(4..64),
            merge_read_bytes: 64 << rng.u32(..10),
            reserved_disk_bytes: 0,
            compression: if rng.bool() { Compression::Always } else { Compression::Never },
        }
    }
}
