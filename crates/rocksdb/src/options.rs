//! RocksDB's settings. `journal/017-engine-settings.md` has the measurements behind them.

use crate::TableIo;
use coppicedb_model::POSITION_BYTES;
use coppicedb_storage::SpaceId;
use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

const MIB: u64 = 1 << 20;
/// Level 0 files, one for each checkpoint, at which a compaction starts on a volume with ample free space.
pub(crate) const MAX_COMPACTION_TRIGGER: u64 = 12;
/// Level 0 grows to about this multiple of the compaction trigger while the node sheds writes.
const BACKLOG_FACTOR: u64 = 3;
/// While it is the only other level, the level below level 0 holds up to this many times as much as level 0.
const BASE_LEVEL_FACTOR: u64 = 2;
/// A larger store has further levels, so its write amplification grows only slowly.
const MAX_COMPACTION_FACTOR: f64 = 3.0;
/// The filters also hold this prefix of each key, which the items of one hash key share.
pub(crate) const PREFIX_BYTES: usize = size_of::<SpaceId>() + POSITION_BYTES;

/// `checkpoint_bytes` is the usual size of a checkpoint.
pub(crate) fn create_options(checkpoint_bytes: u64, table_io: TableIo) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_size(8 << 10);
    // Keys of an index share prefixes only between restart points.
    table_options.set_index_block_restart_interval(8);
    table_options.set_bloom_filter(14.0, false);
    // Indexes and filters stay in memory, and the item cache shrinks to make room for them and for the block cache.
    match compute_block_cache_bytes(checkpoint_bytes, table_io) {
        0 => table_options.disable_cache(),
        size_bytes => table_options.set_block_cache(&Cache::new_lru_cache(size_bytes as usize)),
    }

    // Only an iterator that asks for it uses the prefix.
    let prefix_options = format!("prefix_extractor=rocksdb.CappedPrefix.{PREFIX_BYTES};prefix_seek_opt_in_only=true");
    let mut options = Options::default().get_options_from_string(prefix_options).expect("RocksDB has these options");
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table_options);
    if table_io == TableIo::Direct {
        // A scan reads its first block by itself, and then up to its end at once. Only with a block cache does RocksDB
        // end the readahead there.
        let readahead_options =
            "block_based_table_factory={num_file_reads_for_auto_readahead=1;initial_auto_readahead_size=256K}";
        options = options.get_options_from_string(readahead_options).expect("RocksDB has these options");
        options.set_use_direct_reads(true);
    }
    options.set_compression_type(DBCompressionType::None);
    // A compaction below level 0 must fit in the disk reserve: after ENOSPC, RocksDB needs twice its size free.
    options.set_target_file_size_base(compute_file_bytes(checkpoint_bytes));
    options.set_max_compaction_bytes((2 * checkpoint_bytes).max(8 * MIB));
    options.set_level_zero_file_num_compaction_trigger(MAX_COMPACTION_TRIGGER as i32);
    options.set_max_bytes_for_level_base(compute_base_level_bytes(checkpoint_bytes, MAX_COMPACTION_TRIGGER, 0));
    // The node sheds load itself. RocksDB would block the checkpoint thread.
    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    // No write uses the memtable, but RocksDB waits for this much free space before it resumes after ENOSPC.
    options.set_write_buffer_size(MIB as usize);
    // A sync of the log waits behind a read of this size.
    options.set_compaction_readahead_size(MIB as usize / 4);
    options.set_max_background_jobs(3);
    options.set_max_file_opening_threads(2);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_manifest_preallocation_size(64 << 10);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 * MIB as usize);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.get_options_from_string(select_layout_options(checkpoint_bytes)).expect("RocksDB has these options")
}

/// Returns the options of the experimental layout that `COPPICE_STORE_LAYOUT` names.
fn select_layout_options(checkpoint_bytes: u64) -> String {
    match std::env::var("COPPICE_STORE_LAYOUT").as_deref() {
        Ok("fanout-3") => "max_bytes_for_level_multiplier=3".into(),
        Ok("blobs") => format!(
            "enable_blob_files=true;min_blob_size=512;blob_file_size={checkpoint_bytes};\
             enable_blob_garbage_collection=true;blob_garbage_collection_force_threshold=0.5;\
             blob_compaction_readahead_size=256K"
        ),
        Ok("universal") => "compaction_style=kCompactionStyleUniversal;\
             compaction_options_universal={max_size_amplification_percent=50;min_merge_width=6;size_ratio=20;max_read_amp=24}"
            .into(),
        _ => String::new(),
    }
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

/// Returns the capacity of the level below level 0, if the levels below level 0 hold `compacted_bytes`.
///
/// Each compaction of level 0 rewrites that level. A small store is rewritten whole. Above a large one, a small level that
/// keeps the hot keys writes less; see `journal/272-compaction-of-large-stores.md`.
pub(crate) fn compute_base_level_bytes(checkpoint_bytes: u64, compaction_trigger: u64, compacted_bytes: u64) -> u64 {
    let level_zero_bytes = compaction_trigger * checkpoint_bytes;
    if compacted_bytes <= level_zero_bytes / 2 * 3 {
        BASE_LEVEL_FACTOR * level_zero_bytes
    } else {
        level_zero_bytes / 5 * 3
    }
}

/// Estimates the bytes that compaction writes for each byte of the log. The parameters are those of
/// [`compute_base_level_bytes`].
pub(crate) fn estimate_compaction_factor(checkpoint_bytes: u64, compaction_trigger: u64, compacted_bytes: u64) -> f64 {
    (1.0 + compacted_bytes as f64 / (3 * compaction_trigger * checkpoint_bytes) as f64).min(MAX_COMPACTION_FACTOR)
}

/// Returns how many checkpoints accumulate in level 0 before a compaction.
///
/// That compaction needs free space for both levels, so they shrink as the volume fills.
pub(crate) fn compute_compaction_trigger(checkpoint_bytes: u64, free_bytes: u64) -> u64 {
    (free_bytes / ((BACKLOG_FACTOR + BASE_LEVEL_FACTOR) * checkpoint_bytes)).clamp(1, MAX_COMPACTION_TRIGGER)
}
