//! Table files that are missing, or that end within their data blocks.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use coppicedb_disk::can_replace_store;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{DamagedRange, SpaceId, Storage, StorageError};

use crate::fixture::*;
use crate::interception::run_on_full_volume;

/// Checkpoints new values for `numbers` in the second space, and returns the path of that table.
fn write_table(fixture: &mut Fixture, numbers: impl Iterator<Item = u16>, value_bytes: usize) -> PathBuf {
    let mut opened = fixture.open_storage().unwrap();
    let value = vec![fixture.list_files(".table").len() as u8; value_bytes];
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
fn test_missing_or_truncated_checkpoint_or_merge_never_changes_a_result_and_is_rewritten_after_its_repair() {
    for (is_merged, size_bytes) in [false, true]
        .into_iter()
        .flat_map(|is_merged| [None, Some(0), Some(10), Some(50_000)].map(|size_bytes| (is_merged, size_bytes)))
    {
        let mut fixture = Fixture::new();
        if is_merged {
            let (table_path, mut opened) = (fixture.get_newest_table(), fixture.open_storage().unwrap());
            fixture.merge_table(&mut opened, &table_path);
        }
        let path = fixture.list_live_tables().into_iter().rfind(|path| measure_file(path) > 60_000).unwrap();
        size_bytes.map_or_else(|| fs::remove_file(&path).unwrap(), |size_bytes| truncate_file(&path, size_bytes));
        // The first process stops before it has logged the loss.
        assert!(!fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
        let mut opened = fixture.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!(size_bytes != Some(50_000) || key_count < fixture.expected.len() - 50, "key_count={key_count}");
        complete_checkpoint(&mut opened);
        wait_until(&mut opened, |_| !path.with_extension("keys").exists());
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    }
}

#[test]
fn test_missing_or_truncated_files_of_a_table_never_change_a_result() {
    let faults: [fn(&Path); 5] = [
        |path| fs::remove_file(path).unwrap(),
        |path| truncate_file(path, 100_000),
        |path| ["table", "keys"].into_iter().for_each(|name| fs::remove_file(path.with_extension(name)).unwrap()),
        |path| fs::remove_file(path.with_extension("keys")).unwrap(),
        |path| ["table", "keys"].into_iter().for_each(|name| truncate_file(&path.with_extension(name), 0)),
    ];
    for inject_fault in faults {
        let fixture = Fixture::new();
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
fn test_missing_tables_lose_only_the_keys_that_no_newer_table_decides() {
    let mut fixture = Fixture::new();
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
fn test_snapshot_fails_on_a_damaged_block_whose_keys_were_overwritten_also_after_the_repair() {
    let mut fixture = Fixture::new();
    let path = write_table(&mut fixture, 0..5, 400);
    let mut opened = fixture.open_storage().unwrap();
    let snapshot = opened.storage.create_snapshot(SpaceId::ALL);
    (0..4).for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, vec![8]));
    complete_checkpoint(&mut opened);
    erase_bytes(&path, 0..100);
    assert_eq!(fixture.repair_until_readable(&mut opened), 1);
    complete_checkpoint(&mut opened);
    let result = snapshot.scan(SPACES[1], &KeyRange::ALL, Direction::Forward, &mut |_, _| true);
    assert!(matches!(result, Err(StorageError::Damaged(_))), "result={result:?}");
}

#[test]
fn test_missing_table_with_over_4096_keys_reports_only_those() {
    let mut fixture = Fixture::new();
    let numbers = (0..10_000).step_by(2);
    fs::remove_file(write_table(&mut fixture, numbers.clone(), 120)).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    assert_eq!(take_lost_keys(&mut opened.storage), create_keys(numbers));
    // One report covers up to 64 blocks.
    assert_eq!(opened.storage.get_statistics().damaged_range_count, 2);
}

#[test]
fn test_missing_table_on_a_full_volume_costs_only_its_keys() {
    let mut fixture = Fixture::new();
    let numbers = (0..KEY_COUNT).step_by(5);
    fs::remove_file(write_table(&mut fixture, numbers.clone(), 400)).unwrap();
    run_on_full_volume(fixture.directory.path(), || {
        assert_eq!(take_lost_keys(&mut fixture.open_storage().unwrap().storage), create_keys(numbers.clone()));
    });
    assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), numbers.len());
}

#[test]
fn test_missing_table_beyond_the_key_budget_is_repaired_by_key_ranges() {
    let mut fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    for key in (0..150_000u32).map(u32::to_be_bytes) {
        opened.storage.put(SPACES[1], &key, &[]);
        fixture.expected.insert((SPACES[1], Key::copy_from_slice(&key)), Vec::new());
    }
    complete_checkpoint(&mut opened);
    drop(opened);
    fs::remove_file(fixture.list_live_tables().into_iter().max_by_key(|path| measure_file(path)).unwrap()).unwrap();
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

#[test]
fn test_upgrade_of_a_directory_without_its_store_still_reports_every_key() {
    let fixture = Fixture::new();
    fixture.list_files("").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    let copy_path = fixture.directory.path().join("log/checkpoint");
    let current_copy = fs::read(&copy_path).unwrap();
    // The metadata starts with its version. It ends with a checksum, and so does the copy.
    let mut older_copy = current_copy[..current_copy.len() - 16].to_vec();
    older_copy[0] -= 1;
    (0..2).for_each(|_| older_copy.extend(xxhash_rust::xxh3::xxh3_64(&older_copy).to_le_bytes()));
    fs::write(&copy_path, older_copy).unwrap();
    for _ in 0..2 {
        assert_eq!(fixture.open_storage().unwrap().storage.take_damaged_ranges(), [DamagedRange::ALL]);
        assert_eq!(fs::read(&copy_path).unwrap(), current_copy);
    }
}

#[test]
fn test_directory_without_its_store_keeps_the_state_and_reports_every_key_until_a_checkpoint() {
    let fixture = Fixture::new();
    fixture.remove_store();
    assert!(can_replace_store(fixture.directory.path()).unwrap());
    for should_checkpoint in [false, true] {
        let mut opened = fixture.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        assert_eq!(opened.storage.take_damaged_ranges(), [DamagedRange::ALL]);
        if should_checkpoint {
            complete_checkpoint(&mut opened);
        }
    }
    assert_eq!(fixture.open_storage().unwrap().storage.take_damaged_ranges(), []);
}
