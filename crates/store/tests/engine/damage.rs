//! Damages each part of each file in turn, and checks what is lost and how it is repaired.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Key, KeyRange};
use coppicedb_storage::{DamagedRange, Engine, SpaceId, StorageError, WriteBuffer};
use coppicedb_store::StoreConfig;
use coppicedb_store::directory::FileName;
use coppicedb_store::memory::MemoryDirectory;

use crate::harness::{SPACES, TestStore, create_key, list_keys, read_contents};

fn is_lost(ranges: &[DamagedRange], (space, key): &(SpaceId, Key)) -> bool {
    ranges.iter().flat_map(|range| range.list_lost_ranges(*space)).any(|range| range.contains(key))
}

/// Panics if a read has a wrong result. Returns the number of those that fail.
fn count_failed_reads(store: &TestStore) -> usize {
    let has_failed = |key: &(SpaceId, Key)| match store.engine.get(key.0, &key.1) {
        Err(StorageError::Damaged(_)) => true,
        result => {
            assert_eq!(result, Ok(store.model.get(key).cloned()), "key={key:?}");
            false
        }
    };
    let contents = read_contents(&*store.engine);
    assert!(matches!(contents, Err(StorageError::Damaged(_))) || contents.as_ref() == Ok(&store.model));
    list_keys().filter(has_failed).count()
}

/// Acts as the engine's owner until no damage is left. Returns the reports.
fn repair_store(store: &mut TestStore) -> Vec<DamagedRange> {
    let failed_count = count_failed_reads(store);
    let ranges = store.scrub_files();
    assert_eq!(count_failed_reads(store), failed_count, "a block was skipped before its discard");
    ranges.iter().for_each(|range| store.engine.discard_damaged_range(range.id));
    store.finish_background_work();
    let mut changes = WriteBuffer::default();
    for key in list_keys() {
        let value = store.engine.get(key.0, &key.1).unwrap();
        match store.model.get(&key) {
            expected if !is_lost(&ranges, &key) => assert_eq!(value.as_ref(), expected, "key={key:?}"),
            Some(value) => changes.put(key.0, &key.1, value),
            None => changes.delete(key.0, &key.1),
        }
    }
    store.write_changes(&changes);
    store.finish_background_work();
    store.check_contents();
    assert!(!store.disk.scrub_engine(), "a damaged table was not rewritten");
    ranges
}

/// Applies `damage` before a start, and also under a running process. Returns the reports of both.
fn repair_copies(store: &TestStore, damage: impl Fn(&MemoryDirectory)) -> Vec<DamagedRange> {
    let mut running_store = store.open_copy(|_| {});
    damage(running_store.get_directory());
    [repair_store(&mut store.open_copy(damage)), repair_store(&mut running_store)].concat()
}

#[test]
fn test_damage_to_a_table_file_loses_only_listed_keys() {
    for seed in 0..3 {
        let store = TestStore::create_aged(seed);
        let mut report_count = 0;
        for name in store.list_table_numbers().into_iter().map(FileName::Table) {
            let mut ranges = repair_copies(&store, |directory| directory.lose_file(name));
            for offset in (0..store.measure_file(name)).step_by(61) {
                println!("seed={seed}, name={name}, offset={offset}");
                ranges.extend(repair_copies(&store, |directory| match offset % 3 {
                    0 => directory.corrupt_bytes(name, offset..offset + 1),
                    1 => directory.make_unreadable(name, offset),
                    _ => directory.truncate_file(name, offset),
                }));
            }
            assert!(ranges.iter().all(|range| range.keys.is_some()), "ranges={ranges:?}");
            report_count += ranges.len();
        }
        assert!(report_count > 0);
    }
}

#[test]
fn test_damage_to_a_key_file_or_a_tail_loses_nothing() {
    let store = TestStore::create_aged(3);
    for number in store.list_table_numbers() {
        let [table, keys] = [FileName::Table(number), FileName::Keys(number)];
        let [table_bytes, key_file_bytes] = [table, keys].map(|name| store.measure_file(name));
        assert_eq!(repair_copies(&store, |directory| directory.corrupt_bytes(table, table_bytes - 1..table_bytes)), []);
        assert_eq!(repair_copies(&store, |directory| directory.lose_file(keys)), []);
        for offset in (0..key_file_bytes).step_by(37) {
            assert_eq!(repair_copies(&store, |directory| directory.corrupt_bytes(keys, offset..offset + 1)), []);
        }
    }
}

#[test]
fn test_loss_of_both_files_loses_a_key_range_of_one_store() {
    for seed in 0..6 {
        let store = TestStore::create_aged(seed);
        for number in store.list_table_numbers() {
            println!("seed={seed}, number={number}");
            let names = [FileName::Table(number), FileName::Keys(number)];
            let mut ranges =
                repair_copies(&store, |directory| names.into_iter().for_each(|name| directory.lose_file(name)));
            ranges.extend(repair_copies(&store, |directory| {
                names.into_iter().for_each(|name| directory.corrupt_bytes(name, 0..1));
            }));
            let store_ids: BTreeSet<_> =
                ranges.iter().flat_map(|range| [range.start.0.0 >> 8, range.end.0.0 >> 8]).collect();
            assert_eq!(store_ids.len(), 1, "ranges={ranges:?}");
        }
    }
}

/// Returns a store whose only table has the keys below `key_count`, in blocks of `block_bytes`.
fn create_single_table(key_count: u32, block_bytes: usize) -> (TestStore, FileName) {
    let mut store = TestStore::with_config(1, StoreConfig { block_bytes, ..StoreConfig::default() });
    let mut changes = WriteBuffer::default();
    for index in 0..key_count {
        let key = u8::try_from(index).map_or_else(|_| Key::copy_from_slice(&(!index).to_be_bytes()), create_key);
        changes.put(SPACES[0], &key, b"old");
        store.model.insert((SPACES[0], key), Bytes::from("old"));
    }
    store.write_changes(&changes);
    let name = FileName::Table(store.list_table_numbers()[0]);
    (store, name)
}

#[test]
fn test_failed_read_reports_the_keys_of_its_block_that_no_newer_table_decides() {
    let (mut store, name) = create_single_table(6, 4_096);
    let mut changes = WriteBuffer::default();
    changes.put(SPACES[0], &create_key(0), b"new");
    changes.delete(SPACES[0], &create_key(1));
    changes.delete_range(SPACES[0], &KeyRange { start: create_key(3), end: create_key(5) });
    store.write_changes(&changes);
    store.get_directory().corrupt_bytes(name, 0..1);
    for _ in 0..200 {
        assert!(matches!(store.engine.get(SPACES[0], &create_key(2)), Err(StorageError::Damaged(_))));
        store.finish_background_work();
    }
    let keys: Vec<_> = store.engine.take_damaged_ranges().into_iter().map(|range| range.keys).collect();
    assert_eq!(keys, [Some(vec![(SPACES[0], create_key(2)), (SPACES[0], create_key(5))])]);
    assert!(store.engine.get_status().is_ok());
}

#[test]
fn test_report_is_repeated_after_a_restart_until_its_discard_is_durable() {
    let (store, name) = create_single_table(6, 4_096);
    let store = store.open_copy(|directory| directory.corrupt_bytes(name, 0..1));
    assert_eq!(store.scrub_files().len(), 1);
    // Without space the table is not rewritten, so only the manifest has the discard.
    let store = store.open_copy(|directory| directory.set_capacity(directory.sum_used_bytes()));
    let snapshot = Arc::clone(&store.engine).create_snapshot(SpaceId::ALL);
    store.scrub_files().into_iter().for_each(|range| store.engine.discard_damaged_range(range.id));
    store.finish_background_work();
    assert!(matches!(read_contents(&*snapshot), Err(StorageError::Damaged(_))));
    let store = store.open_copy(|_| {});
    assert_eq!(store.engine.get(SPACES[0], &create_key(0)), Ok(None));
    assert_eq!(store.scrub_files(), []);
}

#[test]
fn test_lost_keys_beyond_the_budget_are_reported_as_ranges() {
    const KEY_COUNT: u32 = 40_000;
    let (store, name) = create_single_table(KEY_COUNT, 256);
    let store = store.open_copy(|directory| directory.lose_file(name));
    store.finish_background_work();
    let ranges = store.engine.take_damaged_ranges();
    let listed_count: usize = ranges.iter().flat_map(|range| &range.keys).map(Vec::len).sum();
    // The budget of 1 MiB has about 15,000 such keys, beside the 4,096 of each table.
    assert!((18_000..21_000).contains(&listed_count) && ranges.len() < 100, "listed_count={listed_count}");
    let lost_ranges: Vec<_> = ranges.iter().flat_map(|range| range.list_lost_ranges(SPACES[0])).collect();
    for (_, key) in store.model.keys().step_by(97) {
        assert!(lost_ranges.iter().any(|range| range.contains(key)), "key={key:?}");
    }
}

#[test]
fn test_transient_wrong_reads_lose_nothing() {
    let (store, _) = create_single_table(6, 4_096);
    // A read makes three attempts, and each of the two steps of an inspection as many.
    for read_count in 0..9 {
        let store = store.open_copy(|_| {});
        store.get_directory().corrupt_reads(read_count);
        assert_eq!(store.engine.get(SPACES[0], &create_key(0)).is_ok(), read_count < 3, "read_count={read_count}");
        store.finish_background_work();
        assert_eq!(store.engine.take_damaged_ranges(), [], "read_count={read_count}");
        store.check_contents();
    }
}

#[test]
fn test_reads_that_keep_failing_on_an_intact_table_stop_the_engine() {
    let (store, _) = create_single_table(6, 4_096);
    for _ in 0..100 {
        assert!(store.engine.get_status().is_ok());
        store.get_directory().corrupt_reads(3);
        assert!(store.engine.get(SPACES[0], &create_key(0)).is_err());
        store.finish_background_work();
    }
    assert!(matches!(store.engine.get_status(), Err(StorageError::Io(_))));
}

#[test]
fn test_merge_that_meets_damage_reports_it_and_changes_no_read() {
    let (mut store, name) = create_single_table(6, 4_096);
    store.get_directory().corrupt_bytes(name, 0..1);
    for _ in 0..14 {
        let mut changes = WriteBuffer::default();
        changes.put(SPACES[0], &create_key(0), b"old");
        store.write_changes(&changes);
        store.finish_background_work();
    }
    assert_eq!(store.engine.take_damaged_ranges().len(), 1);
    assert_eq!(count_failed_reads(&store), 5);
}
