//! The operator's choice of compression reaches the merges of a real directory.

use std::time::{Duration, Instant};

use coppicedb_disk::{Compression, TableIo, TableSettings, open_disk};
use coppicedb_storage::{SpaceId, WriteBuffer};

const CHECKPOINT_COUNT: u32 = 12;
static VALUE: [u8; 64 << 10] = [7; _];
const TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the size of the tables once the first merge has finished.
fn measure_merged_bytes(compression: Compression) -> u64 {
    let directory = tempfile::tempdir().unwrap();
    let (path, settings) = (directory.path(), TableSettings { io: TableIo::Buffered, compression });
    let disk = open_disk(path, path, 1 << 20, settings, Default::default()).unwrap();
    for index in 0..CHECKPOINT_COUNT {
        let mut changes = WriteBuffer::default();
        changes.put(SpaceId(1), &index.to_be_bytes(), &VALUE);
        disk.engine.write_checkpoint(&changes, b"metadata").unwrap();
    }
    // No merge runs before this call.
    disk.engine.confirm_recovery().unwrap();
    let started_at = Instant::now();
    while disk.engine.get_status().unwrap().background.sorted_run_count > 1 {
        assert!(started_at.elapsed() < TIMEOUT, "no merge has finished within timeout={TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(10));
    }
    assert_eq!(disk.engine.get(SpaceId(1), &0u32.to_be_bytes()).unwrap().as_deref(), Some(&VALUE[..]));
    disk.engine.get_status().unwrap().used_bytes
}

#[test]
fn test_bases_are_compressed_as_the_operator_has_chosen() {
    let data_bytes = u64::from(CHECKPOINT_COUNT) * VALUE.len() as u64;
    assert!(measure_merged_bytes(Compression::Never) >= data_bytes);
    assert!(measure_merged_bytes(Compression::Always) < data_bytes / 10);
}
