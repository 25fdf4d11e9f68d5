//! Table files that are missing, or that end within their data blocks.

use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use coppicedb_model::{Key, KeyRange};
use coppicedb_rocksdb::create_overlay;
use coppicedb_storage::{OpenError, SpaceId, Storage};
use tempfile::TempDir;

use super::metadata_copies::wait_for_metadata_files;
use super::table_repair::merge_table;
use crate::fixture::*;
use crate::interception::{Call, intercept_calls, intercept_several_calls};

/// Checkpoints new values for `numbers` in the second space, and returns the path of that table.
fn write_table(fixture: &mut Fixture, numbers: impl Iterator<Item = u16>, value_bytes: usize) -> PathBuf {
    let mut opened = fixture.open_storage().unwrap();
    let value = vec![fixture.list_files(".sst").len() as u8; value_bytes];
    numbers.for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, value.clone()));
    complete_checkpoint(&mut opened);
    fixture.get_newest_table()
}

/// Returns the lost keys of the reports so far, each of which must list them.
fn take_lost_keys(storage: &mut Storage) -> BTreeSet<(SpaceId, Key)> {
    let keys = storage.take_damaged_ranges().into_iter().flat_map(|range| range.keys.unwrap());
    keys.filter(|(space, _)| SPACES.contains(space)).collect()
}

fn create_keys(numbers: impl Iterator<Item = u16>) -> BTreeSet<(SpaceId, Key)> {
    numbers.map(|number| (SPACES[1], create_key(number))).collect()
}

#[test]
fn test_missing_or_truncated_checkpoint_or_compaction_never_changes_a_result_and_is_merged_after_its_repair() {
    for (is_merged, size_bytes) in [false, true]
        .into_iter()
        .flat_map(|is_merged| [None, Some(0), Some(10), Some(50_000)].map(|size_bytes| (is_merged, size_bytes)))
    {
        let mut fixture = Fixture::with_rocksdb();
        if is_merged {
            let (table_path, mut opened) = (fixture.get_newest_table(), fixture.open_storage().unwrap());
            merge_table(&mut fixture, &mut opened, &table_path);
            wait_for_metadata_files(&fixture, &mut opened);
            drop(opened);
            // The close can have interrupted a further compaction.
            drop(fixture.open_storage().unwrap());
        }
        let mut paths = fixture.list_files(".sst");
        paths.retain(|path| path.with_extension("metadata").exists() && path.metadata().unwrap().len() > 100_000);
        let path = paths.pop().unwrap();
        size_bytes.map_or_else(|| fs::remove_file(&path).unwrap(), |size_bytes| truncate_file(&path, size_bytes));
        // The first process stops before it has logged the loss.
        assert!(!fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
        let mut opened = fixture.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!(size_bytes != Some(50_000) || key_count < fixture.expected.len() - 50, "key_count={key_count}");
        complete_checkpoint(&mut opened);
        if !is_merged {
            merge_table(&mut fixture, &mut opened, &path);
        }
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    }
}

#[test]
fn test_missing_tables_lose_only_the_keys_that_no_newer_table_decides() {
    let mut fixture = Fixture::with_rocksdb();
    let paths = [0, 1].map(|first| write_table(&mut fixture, (first..KEY_COUNT).step_by(3), 400));
    let mut opened = fixture.open_storage().unwrap();
    (0..30).for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, vec![8]));
    opened.storage.delete(SPACES[1], &create_key(30));
    opened.storage.delete_range(SPACES[1], &KeyRange { start: create_key(31), end: create_key(60) });
    (30..60).for_each(|number| _ = fixture.expected.remove(&(SPACES[1], create_key(number))));
    complete_checkpoint(&mut opened);
    drop(opened);
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    let expected = create_keys((60..KEY_COUNT).filter(|number| number % 3 < 2));
    assert_eq!(take_lost_keys(&mut fixture.open_storage().unwrap().storage), expected);
    assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), expected.len());
}

#[test]
fn test_keys_that_a_snapshot_reads_in_a_damaged_block_are_lost_although_they_were_overwritten() {
    let mut fixture = Fixture::with_rocksdb();
    let path = write_table(&mut fixture, 0..5, 400);
    let mut opened = fixture.open_storage().unwrap();
    let _snapshot = opened.storage.create_snapshot(SpaceId::ALL);
    (0..4).for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, vec![8]));
    complete_checkpoint(&mut opened);
    erase_bytes(&path, 0..100);
    // Its key is in the same block, so this read starts the inspection.
    opened.storage.get_uncached(SPACES[1], &create_key(4));
    wait_until(&mut opened, |opened| take_lost_keys(&mut opened.storage) == create_keys(0..5));
}

#[test]
fn test_missing_table_with_over_4096_keys_is_one_report_of_only_those() {
    let mut fixture = Fixture::with_rocksdb();
    let numbers = (0..10_000).step_by(2);
    fs::remove_file(write_table(&mut fixture, numbers.clone(), 120)).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    assert_eq!(take_lost_keys(&mut opened.storage), create_keys(numbers));
    assert_eq!(opened.storage.get_statistics().damaged_range_count, 1);
}

#[test]
fn test_overlay_reads_every_key_but_those_of_a_missing_table() {
    let mut source = Fixture::with_rocksdb();
    let numbers = (0..KEY_COUNT).step_by(5);
    let path = write_table(&mut source, numbers.clone(), 400);
    fs::remove_file(&path).unwrap();
    let overlay = Fixture { directory: TempDir::new().unwrap(), expected: source.expected.clone() };
    let _lock = create_overlay(source.directory.path(), overlay.directory.path()).unwrap();
    let mut storage = overlay.open_storage().unwrap().storage;
    let lost_keys = take_lost_keys(&mut storage);
    assert_eq!(lost_keys, create_keys(numbers));
    for ((space, key), expected) in source.expected.iter().filter(|(key, _)| !lost_keys.contains(key)) {
        assert_eq!(storage.get_uncached(*space, key).as_deref(), Some(&expected[..]));
    }
    assert!(!path.exists());
}

fn is_damaged_without_table_space(fixture: &Fixture) -> bool {
    let refuse_allocation = |call: &Call| (call.path.extension()? == "sst").then_some(-libc::ENOSPC as i64);
    let mut is_damaged = false;
    intercept_calls(libc::SYS_fallocate, refuse_allocation, || {
        is_damaged = matches!(fixture.open_storage(), Err(OpenError::Damaged(_)));
    });
    is_damaged
}

#[test]
fn test_missing_table_is_recreated_only_once_the_disk_has_its_space() {
    let fixture = Fixture::with_rocksdb();
    fs::remove_file(fixture.get_newest_table()).unwrap();
    assert!(is_damaged_without_table_space(&fixture));
    fixture.repair_until_readable(&mut fixture.open_storage().unwrap());
}

#[test]
fn test_truncated_manifest_on_a_full_disk_costs_nothing_once_there_is_space() {
    // A full disk refuses new blocks, and it can also refuse the second names that protect the manifests.
    let allocations = [libc::SYS_write, libc::SYS_fallocate];
    let with_links = [libc::SYS_write, libc::SYS_fallocate, libc::SYS_linkat];
    for call_numbers in [&allocations[..], &with_links, &[libc::SYS_linkat]] {
        let fixture = Fixture::with_rocksdb();
        let (root, table_paths) = (fixture.directory.path().to_owned(), fixture.list_files(".sst"));
        let manifest_path = &fixture.list_files("MANIFEST")[0];
        truncate_file(manifest_path, manifest_path.metadata().unwrap().len() - 5);
        let refuse_allocation = move |call: &Call| {
            let is_refused = call.number == libc::SYS_linkat || call.path.starts_with(&root);
            is_refused.then_some(-libc::ENOSPC as i64)
        };
        intercept_several_calls(call_numbers, refuse_allocation, || {
            for _ in 0..2 {
                let error = fixture.open_storage().err();
                assert!(!matches!(error, Some(OpenError::Damaged(_))), "calls={call_numbers:?}, error={error:?}");
            }
        });
        assert_eq!(fixture.list_files(".sst"), table_paths);
        assert_opens_whole(&fixture);
    }
}

#[test]
fn test_missing_table_on_a_full_disk_is_repaired_by_replacing_the_store() {
    let fixture = Fixture::with_rocksdb();
    fs::remove_file(fixture.get_newest_table()).unwrap();
    assert!(is_damaged_without_table_space(&fixture));
    fixture.assert_store_is_refilled();
}

#[test]
fn test_missing_table_beyond_the_key_budget_is_repaired_by_key_ranges() {
    let mut fixture = Fixture::with_rocksdb();
    let mut opened = fixture.open_storage().unwrap();
    for key in (0..150_000u32).map(u32::to_be_bytes) {
        opened.storage.put(SPACES[1], &key, &[]);
        fixture.expected.insert((SPACES[1], Key::copy_from_slice(&key)), Vec::new());
    }
    complete_checkpoint(&mut opened);
    drop(opened);
    // The close can have interrupted a compaction, whose unfinished output has no metadata file.
    let path = fixture.list_files(".metadata").into_iter().max_by_key(|path| path.metadata().unwrap().len()).unwrap();
    fs::remove_file(path.with_extension("sst")).unwrap();
    let ranges = fixture.open_storage().unwrap().storage.take_damaged_ranges();
    assert!(ranges.iter().any(|range| range.keys.is_none()));
    wait_until(&mut fixture.open_storage().unwrap(), |opened| {
        let storage = &mut opened.storage;
        fixture.repair_ranges(storage);
        let damaged_read_count = storage.get_damaged_read_count();
        fixture.expected.iter().all(|((space, key), expected)| {
            let value = storage.get_uncached(*space, key);
            let is_readable = storage.get_damaged_read_count() == damaged_read_count;
            assert!(!is_readable || value.as_deref() == Some(&expected[..]), "key={key:?} has value={value:?}");
            is_readable
        })
    });
}
