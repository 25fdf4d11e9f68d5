//! Flipped bits and truncated files in a store of RocksDB.

mod checkpoint_crash;
mod durability;
mod io_errors;
mod lost_tables;
mod metadata_copies;
mod overlay;
mod table_repair;

use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use coppicedb_rocksdb::{EngineKind, TableIo, open_disk_with_engine};
use coppicedb_storage::{OpenError, StorageError};

use crate::fixture::*;
use crate::interception::{Call, intercept_calls};

impl Fixture {
    fn with_rocksdb() -> Self {
        Self::with_engine(EngineKind::RocksDb)
    }

    /// Leaves the tables as an earlier release has written them, until the scrubber's next pass.
    fn remove_metadata_files(&self) {
        self.list_files(".metadata").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    }
}

#[test]
fn test_flipped_bit_costs_the_keys_of_its_block_and_never_changes_a_result() {
    let size_bytes = Fixture::with_rocksdb().get_newest_table().metadata().unwrap().len();
    // The last 2,500 bytes hold the metadata, the filter, the index, the range deletions, the properties and the
    // footer.
    let tail_offset = size_bytes - 2_500;
    for offset in (0..tail_offset - 1_000).step_by(7_919).chain((tail_offset..size_bytes).step_by(23)) {
        let fixture = Fixture::with_rocksdb();
        flip_bit(&fixture.get_newest_table(), offset);
        let mut opened = fixture.open_storage().unwrap_or_else(|error| panic!("offset={offset}: {error:?}"));
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!(key_count < 40 && (key_count > 0 || offset >= tail_offset), "offset={offset}, key_count={key_count}");
        complete_checkpoint(&mut opened);
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage), "offset={offset}");
    }
}

#[test]
fn test_scrubber_finds_each_damaged_block_without_a_read() {
    let fixture = Fixture::with_rocksdb();
    [100, 10_000, 50_000].into_iter().for_each(|offset| flip_bit(&fixture.get_newest_table(), offset));
    let mut opened = fixture.open_storage().unwrap();
    let mut ranges = Vec::new();
    wait_until(&mut opened, |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        ranges.len() == 3
    });
    assert!(ranges.iter().all(|range| range.intersect_space(SPACES[2]).is_none()), "ranges={ranges:?}");
}

#[test]
fn test_compaction_that_meets_damage_finishes_after_the_repair() {
    let mut fixture = Fixture::with_rocksdb();
    let mut opened = fixture.open_storage().unwrap();
    let table_path = fixture.get_newest_table();
    flip_bit(&table_path, 30_000);
    for number in 0..15 {
        fixture.put_value(&mut opened, SPACES[0], number, vec![9]);
        complete_checkpoint(&mut opened);
    }
    let log_path = fixture.directory.path().join("store/LOG");
    wait_until(&mut opened, |_| fs::read_to_string(&log_path).unwrap().contains("Compaction error"));
    complete_checkpoint(&mut opened);
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    complete_checkpoint(&mut opened);
    wait_until(&mut opened, |_| !table_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage));
}

#[test]
fn test_footer_that_is_damaged_while_open_is_rewritten() {
    static IS_DAMAGED: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::with_rocksdb();
    // The scrubber repeats an interrupted read, so its pass cannot precede the damage.
    let delay_scrubber = |call: &Call| {
        (call.thread_name == "scrub" && !IS_DAMAGED.load(Ordering::SeqCst)).then_some(-libc::EINTR as i64)
    };
    intercept_calls(libc::SYS_pread64, delay_scrubber, || {
        let mut opened = fixture.open_storage().unwrap();
        let table_path = fixture.get_newest_table();
        flip_bit(&table_path, table_path.metadata().unwrap().len() - 1);
        IS_DAMAGED.store(true, Ordering::SeqCst);
        wait_until(&mut opened, |_| !table_path.exists());
        assert_eq!(opened.storage.take_damaged_ranges(), []);
    });
    assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
}

#[test]
fn test_state_survives_damage_to_its_block_and_a_restart_after_the_discard() {
    let fixture = Fixture::with_rocksdb();
    let table_path = fixture.get_newest_table();
    let offset = fs::read(&table_path).unwrap().windows(STATE.len()).position(|bytes| bytes == STATE).unwrap();
    flip_bit(&table_path, offset as u64);
    let mut opened = fixture.open_storage().unwrap();
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    wait_until(&mut opened, |_| fs::read(&table_path).unwrap()[offset + 1] == 0);
    drop(opened);
    assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(STATE));
}

#[test]
fn test_block_of_a_file_that_a_backup_links_to_is_not_overwritten() {
    let fixture = Fixture::with_rocksdb();
    let backup_path = fixture.directory.path().join("backup");
    fs::hard_link(fixture.get_newest_table(), &backup_path).unwrap();
    flip_bit(&backup_path, 100);
    let expected = fs::read(&backup_path).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    wait_until(&mut opened, |opened| matches!(opened.storage.get_failure(), Some(StorageError::Damaged(_))));
    drop(opened);
    assert!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()) < 40);
    assert!(fs::read(backup_path).unwrap() == expected);
}

#[test]
fn test_truncated_manifest_is_damage_and_keeps_every_table() {
    let size_bytes = Fixture::with_rocksdb().list_files("MANIFEST")[0].metadata().unwrap().len();
    // A directory of an earlier release has no copy of the metadata.
    for (length, has_copy) in (0..size_bytes).step_by(9).flat_map(|length| [(length, true), (length, false)]) {
        let fixture = Fixture::with_rocksdb();
        let table_paths = fixture.list_files(".sst");
        fixture.list_files("MANIFEST").iter().for_each(|path| truncate_file(path, length));
        if !has_copy {
            fs::remove_file(fixture.directory.path().join("log/checkpoint")).unwrap();
        }
        for _ in 0..2 {
            let error = fixture.open_storage().err();
            assert!(matches!(error, Some(OpenError::Damaged(_))), "length={length}, error={error:?}");
            assert_eq!(fixture.list_files(".sst"), table_paths, "length={length}, has_copy={has_copy}");
        }
    }
}

#[test]
fn test_rocksdb_refuses_a_native_directory_and_changes_nothing() {
    let fixture = Fixture::new();
    let path = fixture.directory.path();
    let expected_files = read_files(path);
    let error =
        open_disk_with_engine(EngineKind::RocksDb, path, path, 1 << 20, TableIo::Buffered, Arc::default()).err();
    let expected_advice = "start it with --native-store";
    assert!(matches!(&error, Some(OpenError::OtherEngine(text)) if text.ends_with(expected_advice)), "error={error:?}");
    assert!(read_files(path) == expected_files);
}
