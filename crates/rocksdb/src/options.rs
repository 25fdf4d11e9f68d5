//! RocksDB's settings.

use rocksdb::{BlockBasedOptions, Cache, DBCompressionType, LogLevel, Options};

const MIB: u64 = 1 << 20;
/// Level 0 files, one for each checkpoint, at which a compaction starts.
const COMPACTION_FILE_COUNT: u64 = 8;
/// Level 0 files at which the node sheds writes.
pub(crate) const BACKLOG_FILE_COUNT: u64 = 24;

/// Returns the value of the environment variable `COPPICE_ENGINE_<name>`, with which the benchmark selects a variant.
pub(crate) fn get_variant(name: &str) -> String {
    std::env::var(format!("COPPICE_ENGINE_{name}")).unwrap_or_default()
}

pub(crate) fn create_options(memory_budget_bytes: u64) -> Options {
    let mut table_options = BlockBasedOptions::default();
    table_options.set_block_size(get_variant("BLOCK_BYTES").parse().unwrap_or(16 << 10));
    table_options.set_bloom_filter(10.0, false);
    let cache_bytes = get_variant("CACHE_MIB").parse().map_or(memory_budget_bytes / 16, |mib: u64| mib * MIB);
    if cache_bytes == 0 {
        table_options.disable_cache();
    } else {
        table_options.set_block_cache(&Cache::new_lru_cache(cache_bytes as usize));
    }

    let mut options = Options::default();
    options.create_if_missing(true);
    options.set_block_based_table_factory(&table_options);
    options.set_compression_type(DBCompressionType::None);
    options.set_level_zero_file_num_compaction_trigger(COMPACTION_FILE_COUNT as i32);
    options.set_level_zero_slowdown_writes_trigger(1 << 20);
    options.set_level_zero_stop_writes_trigger(1 << 20);
    options.set_max_bytes_for_level_base(COMPACTION_FILE_COUNT * memory_budget_bytes / 6);
    options.set_write_buffer_size(1 << 30);
    options.set_max_background_jobs(2);
    options.set_max_file_opening_threads(2);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_bytes_per_sync(MIB);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(2);
    options.set_max_log_file_size(4 * MIB as usize);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.get_options_from_string(get_variant("OPTIONS")).expect("COPPICE_ENGINE_OPTIONS is valid")
}
