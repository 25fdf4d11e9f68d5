//! The native store on a real directory. `crates/store` tests its reports and its recovery in memory, so these tests
//! are about what the kernel and the threads add.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use coppicedb_rocksdb::{EngineKind, TableIo, can_replace_store, create_overlay, open_disk_with_engine};
use coppicedb_storage::{DamagedRange, OpenError, StorageError};
use tempfile::TempDir;

use crate::durability::list_entries;
use crate::interception::{Call, intercept_calls, intercept_several_calls};
use crate::io_errors::{IO_ERROR, is_scrubber_read, read_wrong_bytes, wait_for_clean_pass, wait_for_failure};
use crate::{Fixture, KEY_COUNT, SPACES, STATE, complete_checkpoint, create_key, flip_bit, truncate_file, wait_until};

/// No two blocks of the fixture have more keys.
const MAX_LOST_KEY_COUNT: usize = 60;
/// This many checkpoints start a merge on any volume.
const MERGED_CHECKPOINT_COUNT: u16 = 16;

fn create_fixture() -> Fixture {
    Fixture::with_engine(EngineKind::Native)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = ["", "log", "store", "store/tables"].into_iter().flat_map(|name| fs::read_dir(directory.join(name)));
    let paths = entries.flatten().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

fn is_table_call(call: &Call) -> bool {
    call.path.parent().is_some_and(|directory| directory.ends_with("tables"))
}

#[test]
fn test_rocksdb_refuses_a_native_directory_and_changes_nothing() {
    let fixture = create_fixture();
    let path = fixture.directory.path();
    let expected_files = read_files(path);
    let error =
        open_disk_with_engine(EngineKind::RocksDb, path, path, 1 << 20, TableIo::Buffered, Arc::default()).err();
    let expected_advice = "start it with --native-store";
    assert!(matches!(&error, Some(OpenError::OtherEngine(text)) if text.ends_with(expected_advice)), "error={error:?}");
    assert!(read_files(path) == expected_files);
}

#[test]
fn test_flipped_bit_costs_at_most_the_keys_of_its_block_and_its_table_is_rewritten() {
    let size_bytes = create_fixture().get_newest_table().metadata().unwrap().len();
    for offset in (0..size_bytes).step_by(29_989).chain([size_bytes - 1]) {
        let fixture = create_fixture();
        let table_path = fixture.get_newest_table();
        flip_bit(&table_path, offset);
        let mut opened = fixture.open_storage().unwrap();
        let key_count = fixture.repair_until_readable(&mut opened);
        let expected_counts = if offset == size_bytes - 1 { 0..1 } else { 1..MAX_LOST_KEY_COUNT / 2 };
        assert!(expected_counts.contains(&key_count), "offset={offset}, key_count={key_count}");
        complete_checkpoint(&mut opened);
        wait_until(&mut opened, |_| !table_path.exists());
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage), "offset={offset}");
    }
}

#[test]
fn test_scrubber_finds_each_damaged_block_without_a_read() {
    let fixture = create_fixture();
    [100, 30_000, 50_000].into_iter().for_each(|offset| flip_bit(&fixture.get_newest_table(), offset));
    let mut ranges = Vec::new();
    wait_until(&mut fixture.open_storage().unwrap(), |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        ranges.len() == 3
    });
}

#[test]
fn test_missing_or_truncated_files_of_a_table_never_change_a_result() {
    let faults: [fn(&Path); 4] = [
        |path| fs::remove_file(path).unwrap(),
        |path| truncate_file(path, 100_000),
        |path| fs::remove_file(path.with_extension("keys")).unwrap(),
        |path| ["table", "keys"].into_iter().for_each(|name| truncate_file(&path.with_extension(name), 0)),
    ];
    for inject_fault in faults {
        let fixture = create_fixture();
        let table_path = fixture.get_newest_table();
        inject_fault(&table_path);
        let mut opened = fixture.open_storage().unwrap();
        fixture.repair_until_readable(&mut opened);
        complete_checkpoint(&mut opened);
        wait_until(&mut opened, |_| !table_path.exists() && !table_path.with_extension("keys").exists());
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    }
}

#[test]
fn test_store_without_a_valid_manifest_keeps_its_tables_and_is_replaced() {
    let fixture = create_fixture();
    fixture.list_files(".manifest").iter().for_each(|path| truncate_file(path, 10));
    let expected_files = read_files(fixture.directory.path());
    assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
    assert!(read_files(fixture.directory.path()) == expected_files);
    let path = fixture.directory.path();
    assert!(can_replace_store(path).unwrap());
    fs::rename(path.join("store"), path.join("damaged")).unwrap();
    open_disk_with_engine(EngineKind::Native, path, path, 1 << 20, TableIo::Buffered, Arc::default()).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
    assert_eq!(opened.storage.take_damaged_ranges(), [DamagedRange::ALL]);
}

#[test]
fn test_backup_by_hard_links_keeps_its_files_through_a_repair_and_merges() {
    let mut fixture = create_fixture();
    flip_bit(&fixture.get_newest_table(), 100);
    let backup = TempDir::new_in("/dev/shm").unwrap();
    for path in fixture.list_files("") {
        fs::hard_link(&path, backup.path().join(path.file_name().unwrap())).unwrap();
    }
    let expected_files = read_files(backup.path());
    let oldest_path = fixture.list_files(".table").remove(0);
    let mut opened = fixture.open_storage().unwrap();
    fixture.repair_until_readable(&mut opened);
    for number in 0..MERGED_CHECKPOINT_COUNT {
        fixture.put_value(&mut opened, SPACES[0], number, vec![9; 100_000]);
        complete_checkpoint(&mut opened);
    }
    wait_until(&mut opened, |_| !oldest_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage) && read_files(backup.path()) == expected_files);
}

#[test]
fn test_overlay_reads_all_but_the_lost_keys_and_changes_no_file_of_its_source() {
    let mut source = create_fixture();
    let mut opened = source.open_storage().unwrap();
    [3, 90].into_iter().for_each(|number| source.put_value(&mut opened, SPACES[0], number, vec![9]));
    complete_checkpoint(&mut opened);
    drop(opened);
    let table_path = source.get_newest_table();
    fs::remove_file(&table_path).unwrap();
    truncate_file(&source.list_files(".manifest")[0], 10);
    fs::write(table_path.with_file_name("999.table"), vec![1; 5 << 20]).unwrap();
    let expected_files = read_files(source.directory.path());

    let overlay = Fixture { directory: TempDir::new().unwrap(), expected: source.expected.clone() };
    let _lock = create_overlay(source.directory.path(), overlay.directory.path()).unwrap();
    let mut opened = overlay.open_storage().unwrap();
    (0..KEY_COUNT).for_each(|number| _ = opened.storage.get_uncached(SPACES[0], &create_key(number)));
    assert_eq!(opened.storage.get_damaged_read_count(), 0);
    assert_eq!(overlay.repair_ranges(&mut opened.storage), Some(2));
    complete_checkpoint(&mut opened);
    assert!(overlay.verify_contents(&mut opened.storage));
    drop(opened);
    assert!(read_files(source.directory.path()) == expected_files);
}

#[test]
fn test_one_wrong_or_failed_read_of_a_start_a_request_or_the_scrubber_is_no_damage() {
    for (failing_index, is_scrubber) in (0..16).map(|index| (index, false)).chain((0..8).map(|index| (index, true))) {
        let fixture = create_fixture();
        for is_error in [false, true] {
            let mut indexes = 0..;
            let handle_call = move |call: &Call| {
                let is_counted = is_table_call(call) && is_scrubber_read(call) == is_scrubber;
                let should_fail = is_counted && indexes.next() == Some(failing_index);
                should_fail.then(|| if is_error { IO_ERROR } else { read_wrong_bytes(call) })
            };
            intercept_calls(libc::SYS_pread64, handle_call, || {
                let mut opened = fixture.open_storage().unwrap();
                assert!(
                    opened.recovery.checkpoint_state == Some(STATE) && fixture.verify_contents(&mut opened.storage)
                );
                if is_scrubber {
                    wait_for_clean_pass(&fixture, &mut opened);
                }
            });
        }
    }
}

#[test]
fn test_unreadable_sector_costs_the_keys_of_its_blocks_and_stops_no_node() {
    let fixture = create_fixture();
    let table_path = fixture.get_newest_table();
    let inode = table_path.metadata().unwrap().ino();
    let handle_call = move |call: &Call| {
        let [_, _, size_bytes, offset, ..] = call.arguments;
        let is_table = call.path.metadata().is_ok_and(|metadata| metadata.ino() == inode);
        (is_table && offset < 24_576 && offset + size_bytes > 20_480).then_some(IO_ERROR)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!((1..MAX_LOST_KEY_COUNT).contains(&key_count), "key_count={key_count}");
        wait_until(&mut opened, |_| !table_path.exists());
        assert_eq!(fixture.list_files(".unreadable")[0].metadata().unwrap().ino(), inode);
    });
}

#[test]
fn test_outage_of_the_device_stops_the_node_and_loses_no_key() {
    let fixture = create_fixture();
    let is_outage = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_outage);
    let handle_call = move |_: &Call| flag.load(Ordering::SeqCst).then_some(IO_ERROR);
    intercept_calls(libc::SYS_pread64, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        is_outage.store(true, Ordering::SeqCst);
        wait_until(&mut opened, |opened| {
            opened.storage.get_uncached(SPACES[0], &create_key(1));
            assert_eq!(opened.storage.take_damaged_ranges(), []);
            opened.storage.get_failure().is_some()
        });
        assert!(matches!(opened.storage.get_failure(), Some(StorageError::Io(_))));
        drop(opened);
        assert!(matches!(fixture.open_storage(), Err(OpenError::Io(_))));
    });
    is_outage.store(false, Ordering::SeqCst);
    wait_for_clean_pass(&fixture, &mut fixture.open_storage().unwrap());
    assert!(fixture.list_files(".unreadable").is_empty());
}

#[test]
fn test_failed_write_or_sync_of_a_merge_is_retried_or_stops_the_node() {
    for (call_number, error_number) in
        [(libc::SYS_pwrite64, libc::ENOSPC), (libc::SYS_pwrite64, libc::EIO), (libc::SYS_fdatasync, libc::EIO)]
    {
        let fixture = create_fixture();
        let oldest_path = fixture.list_files(".table").remove(0);
        let mut has_failed = false;
        let fail_once = move |call: &Call| {
            (call.thread_name == "merge" && !std::mem::replace(&mut has_failed, true)).then_some(-error_number as i64)
        };
        intercept_calls(call_number, fail_once, || {
            let mut opened = fixture.open_storage().unwrap();
            // No value changes, because the failure can come before the last checkpoint.
            let key = (SPACES[0], create_key(1));
            for _ in 0..MERGED_CHECKPOINT_COUNT {
                opened.storage.put(key.0, &key.1, &fixture.expected[&key]);
                opened.storage.begin_checkpoint(STATE);
                opened.run_jobs();
            }
            if error_number == libc::ENOSPC {
                wait_until(&mut opened, |_| !oldest_path.exists());
            } else {
                assert!(matches!(wait_for_failure(&mut opened), StorageError::Io(_)));
            }
        });
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    }
}

#[test]
fn test_files_and_names_of_a_checkpoint_are_synced_before_its_manifest_is_written() {
    let mut fixture = create_fixture();
    let tables_directory = fixture.directory.path().join("store/tables");
    let unsynced_paths = Arc::new(Mutex::new(Vec::<PathBuf>::new()));
    let checked_count = Arc::new(AtomicUsize::new(0));
    let (paths, count) = (Arc::clone(&unsynced_paths), Arc::clone(&checked_count));
    let mut synced_entries = list_entries(&tables_directory);
    let track_call = move |call: &Call| {
        let mut paths = paths.lock().unwrap();
        match call.number {
            libc::SYS_fsync if call.path == tables_directory => synced_entries = list_entries(&tables_directory),
            libc::SYS_fdatasync => paths.retain(|path| *path != call.path),
            libc::SYS_pwrite64 if is_table_call(call) => {
                if call.path.extension().is_some_and(|extension| extension == "manifest") {
                    let is_durable = paths.is_empty() && list_entries(&tables_directory) == synced_entries;
                    count.fetch_add(usize::from(is_durable), Ordering::SeqCst);
                }
                paths.push(call.path.clone());
            }
            _ => {}
        }
        None
    };
    intercept_several_calls(&[libc::SYS_fsync, libc::SYS_fdatasync, libc::SYS_pwrite64], track_call, || {
        let mut opened = fixture.open_storage().unwrap();
        checked_count.store(0, Ordering::SeqCst);
        // Three more checkpoints start no merge.
        for number in 1..=3 {
            fixture.put_value(&mut opened, SPACES[0], number, vec![1]);
            complete_checkpoint(&mut opened);
            assert_eq!(checked_count.load(Ordering::SeqCst), 2 * usize::from(number));
            assert_eq!(*unsynced_paths.lock().unwrap(), [] as [PathBuf; 0]);
        }
    });
}

#[test]
fn test_store_opens_on_a_volume_without_a_free_block_or_a_reserve() {
    let fixture = create_fixture();
    let root = fixture.directory.path().to_owned();
    truncate_file(&root.join("reserve"), 0);
    let refuse_allocation = move |call: &Call| {
        let [_, _, size_bytes, offset, ..] = call.arguments;
        let is_overwrite = call.number == libc::SYS_pwrite64
            && call.path.metadata().is_ok_and(|file| offset + size_bytes <= file.len());
        (call.path.starts_with(&root) && !is_overwrite).then_some(-libc::ENOSPC as i64)
    };
    intercept_several_calls(&[libc::SYS_write, libc::SYS_pwrite64, libc::SYS_fallocate], refuse_allocation, || {
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    });
}
