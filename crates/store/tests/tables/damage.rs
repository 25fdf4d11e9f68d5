//! Damage to each block, tail and file of a store in turn.

use std::collections::BTreeSet;

use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{SpaceId, WriteBuffer};
use coppicedb_store::directory::FileName;
use coppicedb_store::merge::MergePlan;
use coppicedb_store::read::remove_shadowed_keys;
use coppicedb_store::table::{Table, decode_key, encode_key};
use coppicedb_store::{Directory, StoreConfig, StoreError};

use crate::harness::TestStore;
use crate::model::{COLUMNS, Model};

/// Returns a store with bases, deltas and checkpoint tables, and every table key that it ever had.
fn create_store(seed: u64) -> (TestStore, Model, BTreeSet<Key>) {
    let config = StoreConfig { block_bytes: 512, max_base_bytes: 16 << 10, ..StoreConfig::for_tests(seed) };
    let mut store = TestStore::new(seed, config);
    let mut model = Model::new(seed);
    let mut keys = BTreeSet::new();
    for index in 0..30 {
        store.write_checkpoint(&model.generate_changes());
        keys.extend(model.entries.keys().map(|(column, key)| encode_key(*column, key)));
        if index < 27 {
            store.run_due_merges();
        }
    }
    store.remove_unused_files();
    (store, model, keys)
}

/// Asserts that each read of a key that is not `is_lost` is right, or else fails with `error`.
fn check_reads(
    store: &TestStore,
    model: &Model,
    keys: &BTreeSet<Key>,
    error: Option<&StoreError>,
    is_lost: &dyn Fn(&Key) -> bool,
) {
    for table_key in keys {
        let (column, key) = decode_key(table_key);
        let expected_value = model.entries.get(&(column, Key::copy_from_slice(key))).cloned();
        match store.get_value(column, key) {
            Ok(value) if is_lost(table_key) => assert!(error.is_none(), "lost key={table_key:?} has value={value:?}"),
            Ok(value) => assert_eq!(value, expected_value, "key={table_key:?}"),
            Err(found_error) => assert_eq!(Some(&found_error), error),
        }
    }
    for (column, direction) in
        COLUMNS.into_iter().flat_map(|column| [(column, Direction::Forward), (column, Direction::Backward)])
    {
        let mut entries = Vec::new();
        let result = store.scan_range((column, &KeyRange::ALL), direction, (64, usize::MAX), &mut entries);
        let mut expected_entries = model.list_entries(column, &KeyRange::ALL, direction);
        if let Err(found_error) = result {
            assert_eq!(Some(&found_error), error);
            expected_entries.truncate(entries.len());
        } else if error.is_none() {
            for entries in [&mut entries, &mut expected_entries] {
                entries.retain(|(key, _)| !is_lost(&encode_key(column, key)));
            }
        }
        assert_eq!(entries, expected_entries, "column={column}, direction={direction:?}");
    }
}

#[test]
fn test_block_has_the_keys_of_one_column() {
    let (store, ..) = create_store(0);
    let mut boundary_count = 0;
    for table in store.layout.iterate_tables() {
        let key_file = store.directory.open_file(FileName::Keys(table.get_id().number)).unwrap();
        let mut table_columns = BTreeSet::new();
        for block_index in 0..table.get_block_count() {
            let keys = table.read_block_keys(&store.directory, &*key_file, block_index).unwrap();
            let columns = BTreeSet::from_iter(keys.iter().map(|key| decode_key(key).0));
            assert_eq!(columns.len(), 1, "block_index={block_index} has columns={columns:?}");
            table_columns.extend(columns);
        }
        boundary_count += table_columns.len().saturating_sub(1);
    }
    assert!(boundary_count > 0, "no table has several columns");
}

#[test]
fn test_damaged_block_fails_its_reads_and_loses_only_its_listed_keys() {
    let (mut lost_key_count, mut shadowed_key_count) = (0, 0);
    for seed in 0..6 {
        let (mut store, model, keys) = create_store(seed);
        let layout = store.layout.clone();
        let blocks =
            layout.iterate_tables().flat_map(|table| (0..table.get_block_count()).map(move |index| (table, index)));
        for (table, block_index) in blocks {
            let table_number = table.get_id().number;
            let offsets = table.get_block_offsets(block_index);
            let offset = offsets.start + u64::from(block_index) * 97 % (offsets.end - offsets.start);
            store.directory.memory.corrupt_bytes(FileName::Table(table_number), offset..offset + 1);
            assert_eq!(table.verify_blocks(&store.directory, 0..u32::MAX), Ok(vec![block_index]));

            let key_file = store.directory.open_file(FileName::Keys(table_number)).unwrap();
            let mut lost_keys = table.read_block_keys(&store.directory, &*key_file, block_index).unwrap();
            assert!(
                !lost_keys.is_empty() && lost_keys.iter().all(|key| table.get_block_range(block_index).contains(key))
            );
            shadowed_key_count += lost_keys.len();
            remove_shadowed_keys(&store.directory, &layout, table_number, &mut lost_keys);
            shadowed_key_count -= lost_keys.len();
            lost_key_count += lost_keys.len();
            let is_lost = |key: &Key| lost_keys.contains(key);
            let error = StoreError::DamagedBlock { table_number, block_index };
            check_reads(&store, &model, &keys, Some(&error), &is_lost);
            let plan_rewrite = |store: &TestStore| MergePlan::rewrite_table(0, &store.layout, table_number).unwrap();
            assert_eq!(store.run_merge(plan_rewrite(&store)), Err(error));

            store.layout.replace_table(&table.with_discarded_blocks([block_index]));
            store.reopen_tables();
            check_reads(&store, &model, &keys, None, &is_lost);
            store.run_merge(plan_rewrite(&store)).unwrap();
            check_reads(&store, &model, &keys, None, &is_lost);

            // Each corruption adds one to the byte.
            (1..256)
                .for_each(|_| store.directory.memory.corrupt_bytes(FileName::Table(table_number), offset..offset + 1));
            store.layout = layout.clone();
        }
    }
    assert!(lost_key_count > 100 && shadowed_key_count > 100, "lost={lost_key_count}, shadowed={shadowed_key_count}");
}

#[test]
fn test_one_damaged_tail_loses_nothing_and_two_lose_the_range_of_the_table() {
    for seed in 0..6 {
        let table_count = create_store(seed).0.layout.iterate_tables().count();
        for table_index in 0..table_count {
            let (mut store, model, keys) = create_store(seed);
            let record = store.layout.iterate_tables().nth(table_index).unwrap().get_record().clone();
            let table_number = record.id.number;
            let get_table = |store: &TestStore| store.layout.find_table(table_number).unwrap().clone();
            let key_file = store.directory.open_file(FileName::Keys(table_number)).unwrap();
            assert_eq!(get_table(&store).verify_tails(&store.directory, &*key_file), Ok(()));
            store
                .directory
                .memory
                .corrupt_bytes(FileName::Table(table_number), record.data_bytes..record.data_bytes + 1);
            store.reopen_tables();
            assert!(get_table(&store).has_tail() && !get_table(&store).has_own_tail());
            assert!(matches!(
                get_table(&store).verify_tails(&store.directory, &*key_file),
                Err(StoreError::DamagedMetadata(_))
            ));
            check_reads(&store, &model, &keys, None, &|_| false);

            store.directory.memory.lose_file(FileName::Keys(table_number));
            store.reopen_tables();
            let table = get_table(&store);
            assert_eq!((table.has_tail(), table.get_block_range(0)), (false, record.range.clone()));
            assert_eq!(table.verify_blocks(&store.directory, 0..u32::MAX), Ok(vec![0]));
            check_reads(
                &store,
                &model,
                &keys,
                Some(&StoreError::DamagedBlock { table_number, block_index: 0 }),
                &|_| false,
            );

            store.layout.replace_table(&table.with_discarded_blocks([0]));
            store.reopen_tables();
            check_reads(&store, &model, &keys, None, &|key| record.range.contains(key));
            store.run_due_merges();
            check_reads(&store, &model, &keys, None, &|key| record.range.contains(key));
        }
    }
}

#[test]
fn test_lost_table_of_only_range_deletions_fails_the_reads_of_its_range() {
    let mut store = TestStore::new(0, StoreConfig::default());
    let mut buffers = [(); 2].map(|()| WriteBuffer::default());
    buffers[0].put(SpaceId(1), b"key", b"value");
    buffers[1].delete_range(SpaceId(1), &KeyRange::from_prefix(b"k"));
    buffers.iter().for_each(|buffer| store.write_checkpoint(buffer));
    [FileName::Table(2), FileName::Keys(2)].into_iter().for_each(|name| store.directory.memory.lose_file(name));
    store.reopen_tables();
    assert_eq!(store.get_value(1, b"key"), Err(StoreError::DamagedBlock { table_number: 2, block_index: 0 }));
    assert_eq!(store.layout.find_table(2).unwrap().verify_blocks(&store.directory, 0..1), Ok(vec![0]));
}

fn create_large_table() -> (TestStore, Model, Table) {
    let mut store = TestStore::new(0, StoreConfig { block_bytes: 64, ..StoreConfig::default() });
    let mut model = Model::new(1);
    (0..40).for_each(|_| store.write_checkpoint(&model.generate_changes()));
    store.run_due_merges();
    let table = store.layout.iterate_tables().max_by_key(|table| table.get_block_count()).unwrap().clone();
    assert!(table.get_block_count() > 32, "table={table:?}");
    (store, model, table)
}

#[test]
fn test_unreadable_sector_and_short_file_damage_only_their_blocks() {
    let (store, _, table) = create_large_table();
    let name = FileName::Table(table.get_id().number);
    let list_blocks = |offsets: std::ops::Range<u64>| {
        let overlaps = |index: &u32| {
            table.get_block_offsets(*index).start < offsets.end && offsets.start < table.get_block_offsets(*index).end
        };
        (0..table.get_block_count()).filter(overlaps).collect::<Vec<_>>()
    };
    store.directory.memory.truncate_file(name, 2_000);
    assert_eq!(table.verify_blocks(&store.directory, 0..u32::MAX), Ok(list_blocks(2_000..u64::MAX)));
    store.directory.memory.make_unreadable(name, 512);
    let expected_indexes = [list_blocks(512..1_024), list_blocks(2_000..u64::MAX)].concat();
    assert_eq!(table.verify_blocks(&store.directory, 0..u32::MAX), Ok(expected_indexes));
}

#[test]
fn test_damaged_key_list_hides_only_the_keys_of_its_group() {
    let (store, _, table) = create_large_table();
    let name = FileName::Keys(table.get_id().number);
    let key_file = store.directory.open_file(name).unwrap();
    assert_eq!(table.verify_key_lists(&store.directory, &*key_file, 0..u32::MAX), Ok(()));
    let offset = table.get_record().key_list_bytes - 1;
    store.directory.memory.corrupt_bytes(name, offset..offset + 1);
    assert_eq!(table.verify_key_lists(&store.directory, &*key_file, 0..16), Ok(()));
    assert!(matches!(
        table.verify_key_lists(&store.directory, &*key_file, 0..u32::MAX),
        Err(StoreError::DamagedMetadata(_))
    ));
    assert!(table.read_block_keys(&store.directory, &*key_file, 0).is_ok());
    let result = table.read_block_keys(&store.directory, &*key_file, table.get_block_count() - 1);
    assert!(matches!(result, Err(StoreError::DamagedMetadata(_))));
}

#[test]
fn test_one_corrupt_read_is_no_damage() {
    let (store, model, _) = create_large_table();
    for ((column, key), value) in &model.entries {
        store.directory.memory.corrupt_reads(1);
        assert_eq!(store.get_value(*column, key), Ok(Some(value.clone())));
    }
}

#[test]
fn test_blocks_of_another_table_fail_their_checksums() {
    let (store, _, table) = create_large_table();
    let mut record = table.get_record().clone();
    record.id.checksum_seed += 1;
    let other_table = Table::open(&store.directory, &record, table.get_file().cloned(), None).unwrap();
    assert!(!other_table.has_tail());
}
