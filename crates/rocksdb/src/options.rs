//! RocksDB's settings. `journal/decisions/017-engine-settings.md` has the measurements behind them.

use crate::TableIo;
use crate::compaction::{LEVEL_COUNT, set_partitioner};
use coppicedb_model::POSITION_BYTES;
use coppicedb_storage::SpaceId;
use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

const MIB: u64 = 1 << 20;
/// A data block ends with the entry that reaches this size.
pub(crate) const DATA_BLOCK_BYTES: usize = 8 << 10;
/// The entries between two restart points of a data block.
pub(crate) const DATA_RESTART_INTERVAL: usize = 16;
/// Likewise in an index.
pub(crate) const INDEX_RESTART_INTERVAL: usize = 8;
/// The filters also hold this prefix of each key, which the items of one hash key share.
const PREFIX_BYTES: usize = size_of::<SpaceId>() + POSITION_BYTES;

pub(crate) fn get_prefix_extractor_name() -> String {
    format!("rocksdb.CappedPrefix.{PREFIX_BYTES}")
}

/// Returns the filtered prefix of all keys from `start` to `end`, if they have the same.
pub(crate) fn find_shared_prefix<'a>(start: &'a [u8], end: &[u8]) -> Option<&'a [u8]> {
    start.get(..PREFIX_BYTES).filter(|prefix| end.starts_with(prefix))
}

/// `checkpoint_bytes` is the usual size of a checkpoint.
pub(crate) fn create_options(checkpoint_bytes: u64, table_io: TableIo) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_size(DATA_BLOCK_BYTES);
    // Keys of an index share prefixes only between restart points.
    table_options.set_index_block_restart_interval(INDEX_RESTART_INTERVAL as i32);
    table_options.set_block_restart_interval(DATA_RESTART_INTERVAL as i32);
    table_options.set_bloom_filter(14.0, false);
    // Indexes and filters stay in memory, and the item cache shrinks to make room for them and for the block cache.
    match compute_block_cache_bytes(checkpoint_bytes, table_io) {
        0 => table_options.disable_cache(),
        size_bytes => table_options.set_block_cache(&Cache::new_lru_cache(size_bytes as usize)),
    }

    // Only an iterator that asks for it uses the prefix.
    let prefix_options = format!("prefix_extractor={};prefix_seek_opt_in_only=true", get_prefix_extractor_name());
    let mut options = Options::default().get_options_from_string(prefix_options).expect("RocksDB has these options");
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table_options);
    if table_io == TableIo::Direct {
        // A scan reads its first block by itself, and then doubles its reads up to its end. Only with a block cache
        // does RocksDB end the readahead there. A larger first read would mostly be wasted in the small runs.
        let readahead_options =
            "block_based_table_factory={num_file_reads_for_auto_readahead=1;initial_auto_readahead_size=64K}";
        options = options.get_options_from_string(readahead_options).expect("RocksDB has these options");
        options.set_use_direct_reads(true);
    }
    options.set_compression_type(DBCompressionType::None);
    // This also turns off RocksDB's write stalls. The node sheds load itself.
    options.set_disable_auto_compactions(true);
    options.set_num_levels(LEVEL_COUNT);
    options.set_level_compaction_dynamic_level_bytes(false);
    // Otherwise RocksDB would rewrite a file instead of moving it above a large slice.
    options.set_max_compaction_bytes(u64::MAX / 4);
    set_partitioner(&mut options);
    // No write uses the memtable, but RocksDB waits for this much free space before it resumes after ENOSPC.
    options.set_write_buffer_size(MIB as usize);
    // A sync of the log waits behind a read of this size.
    options.set_compaction_readahead_size(MIB as usize / 4);
    options.set_max_file_opening_threads(2);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 * MIB as usize);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options
}

/// Returns the capacity of the block cache, which holds the blocks of a scan from its prefetch until it runs. With
/// buffered I/O, the page cache does that.
pub(crate) fn compute_block_cache_bytes(checkpoint_bytes: u64, table_io: TableIo) -> u64 {
    if table_io == TableIo::Direct { (checkpoint_bytes / 4).max(4 * MIB) } else { 0 }
}

/// Returns the size of the files that a compaction writes.
pub(crate) fn compute_file_bytes(checkpoint_bytes: u64) -> u64 {
    (checkpoint_bytes / 4).max(2 * MIB)
}
