//! Tests of the storage layer on the in-memory disk.

mod cache_capacity;
mod cached_scans;
mod checkpoint_pacing;
mod crashes;
mod faults;
mod format_version;
mod log_damage;
mod prefetch;
mod restart_marker;
mod scan_steps;
mod snapshots;

use bytes::Bytes;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{Opened, Storage, StorageConfig};

fn create_config() -> StorageConfig {
    StorageConfig { segment_bytes: 16 << 10, max_skipped_key_count: 2, ..StorageConfig::from_memory_budget(1 << 20) }
}

fn open_storage(disk: &MemoryDisk) -> Opened {
    Storage::open(disk.create_disk(), create_config()).unwrap()
}

/// Appends `record` as a batch of its own.
fn sync_record(opened: &mut Opened, record: &[u8]) {
    let sequence = opened.storage.append_record(|output| output.extend_from_slice(record));
    opened.run_jobs();
    assert_eq!(opened.storage.get_synced_sequence(), sequence);
}

fn complete_checkpoint(opened: &mut Opened, state: &'static str) {
    let id = opened.storage.begin_checkpoint(Bytes::from(state)).unwrap();
    opened.run_jobs();
    assert_eq!(opened.storage.get_durable_checkpoint(), id);
}
