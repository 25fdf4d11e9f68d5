//! The metrics that tell where requests wait: for the disk, for background work or for a processor.

use coppicedb_storage::StorageStatistics;
use std::fs;

/// The interval of [`coppicedb_storage::Storage::handle_tick`].
const TICK_MILLISECONDS: u64 = 100;

/// Returns the name, value and help text of each metric.
pub fn list_wait_metrics(storage: &StorageStatistics) -> Vec<(&'static str, u64, &'static str)> {
    let background = &storage.background;
    vec![
        ("checkpoint_written_bytes_total", background.checkpoint_written_bytes, "Bytes that checkpoints wrote."),
        ("compaction_written_bytes_total", background.compaction_written_bytes, "Bytes that compactions wrote."),
        ("compaction_read_bytes_total", background.compaction_read_bytes, "Bytes that compactions read."),
        ("store_sorted_runs", background.sorted_run_count, "The most sorted runs that a read consults."),
        (
            "background_paused_milliseconds_total",
            background.paused_microseconds / 1_000,
            "Time for which background threads left the disk to clients.",
        ),
        ("log_sync_milliseconds_total", storage.log_sync_microseconds / 1_000, "Time in writes and syncs of the log."),
        (
            "cold_read_milliseconds_total",
            storage.prefetch_tick_count * TICK_MILLISECONDS,
            "Time that all reads together have waited for the disk, sampled.",
        ),
        (
            "log_stall_milliseconds_total",
            storage.log_stall_tick_count * TICK_MILLISECONDS,
            "Time in which writes were held back for unsynced records.",
        ),
        (
            "checkpoint_stall_milliseconds_total",
            storage.checkpoint_stall_tick_count * TICK_MILLISECONDS,
            "Time in which writes were held back for a checkpoint.",
        ),
        (
            "compaction_stall_milliseconds_total",
            storage.compaction_stall_tick_count * TICK_MILLISECONDS,
            "Time in which writes were held back for compaction.",
        ),
        (
            "cpu_queue_milliseconds_total",
            read_run_queue_milliseconds(),
            "Time that the most delayed shard has waited for a CPU.",
        ),
        (
            "cpu_steal_milliseconds_total",
            read_steal_milliseconds(),
            "Time that the hypervisor took from all the machine's CPUs.",
        ),
    ]
}

/// Returns the number at `index` of the file's words, or 0 without that file.
fn read_number(path: &str, index: usize) -> u64 {
    let text = fs::read_to_string(path).unwrap_or_default();
    text.split_whitespace().nth(index).and_then(|word| word.parse().ok()).unwrap_or(0)
}

fn read_run_queue_milliseconds() -> u64 {
    read_number("/proc/thread-self/schedstat", 1) / 1_000_000
}

fn read_steal_milliseconds() -> u64 {
    read_number("/proc/stat", 8) * 1_000 / rustix::param::clock_ticks_per_second()
}
