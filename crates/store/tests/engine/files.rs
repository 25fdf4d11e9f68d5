//! When files are removed, and what a start makes of the manifest and the copy of the metadata.

use std::sync::Arc;

use coppicedb_storage::{DamagedRange, Engine, OpenError, SpaceId, WriteBuffer};
use coppicedb_store::Directory;
use coppicedb_store::directory::{FileName, IoPurpose, MetadataCopy};

use crate::harness::{TestStore, open_engine, read_contents};

const MANIFEST_NAMES: [FileName; 4] =
    [FileName::Manifest(0), FileName::Manifest(1), FileName::Manifest(2), FileName::Manifest(3)];

#[test]
fn test_snapshot_keeps_its_files_until_it_is_dropped() {
    let mut store = TestStore::create_aged(1);
    let snapshot = Arc::clone(&store.engine).create_snapshot(SpaceId::ALL);
    let (expected, pinned_numbers) = (store.model.clone(), store.list_table_numbers());
    for _ in 0..40 {
        store.write_random_checkpoint();
        store.finish_background_work();
    }
    assert_eq!(read_contents(&*snapshot), Ok(expected));
    drop(snapshot);
    store.finish_background_work();
    store.check_contents();
    assert!(pinned_numbers.iter().any(|number| !store.list_table_numbers().contains(number)));
}

#[test]
fn test_snapshot_keeps_no_file_of_another_store() {
    let mut store = TestStore::create_aged(1);
    let snapshot = Arc::clone(&store.engine).create_snapshot(SpaceId(256)..SpaceId(512));
    let mut changes = WriteBuffer::default();
    [SpaceId(0)..SpaceId(256), SpaceId(512)..SpaceId(768)].into_iter().for_each(|spaces| changes.drop_spaces(spaces));
    store.model.retain(|(space, _), _| (256..512).contains(&space.0));
    store.write_changes(&changes);
    store.check_contents();
    assert_eq!(read_contents(&*snapshot).as_ref(), Ok(&store.model));
}

#[test]
fn test_start_removes_no_file_and_merges_nothing_before_the_recovery_is_confirmed() {
    let mut store = TestStore::new(1);
    (0..20).for_each(|_| store.write_random_checkpoint());
    let disk = store.disk.copy_machine();
    let directory = disk.get_directory();
    directory.create_file(FileName::Table(1_000), 0, IoPurpose::Checkpoint).unwrap().finish_file().unwrap();
    let names = directory.list_files().unwrap();
    let engine = disk.open_engine().unwrap();
    engine.replace_metadata(b"upgraded").unwrap();
    disk.run_background_steps(usize::MAX);
    assert_eq!(directory.list_files().unwrap(), names);
    engine.confirm_recovery().unwrap();
    assert_eq!(directory.list_files().unwrap().len(), names.len() - 1);
}

#[test]
fn test_full_volume_still_starts_and_frees_the_space_of_a_dropped_store() {
    let mut store = TestStore::create_aged(2).open_copy(|directory| directory.set_capacity(directory.sum_used_bytes()));
    store.check_contents();
    let mut changes = WriteBuffer::default();
    changes.drop_spaces(SpaceId::ALL);
    store.write_changes(&changes);
    assert_eq!(store.list_table_numbers(), []);
}

#[test]
fn test_one_damaged_manifest_file_loses_nothing_and_the_start_restores_it() {
    let store = TestStore::create_aged(3);
    for name in MANIFEST_NAMES {
        for damage_index in 0..4 {
            let copy = store.open_copy(|directory| match damage_index {
                0 => directory.lose_file(name),
                1 => directory.truncate_file(name, 30),
                2 => directory.make_unreadable(name, 0),
                _ => directory.corrupt_bytes(name, 25..26),
            });
            copy.check_contents();
            let FileName::Manifest(number) = name else { unreachable!() };
            copy.open_copy(|directory| directory.corrupt_bytes(FileName::Manifest(number ^ 1), 25..26))
                .check_contents();
        }
    }
}

#[test]
fn test_scrubber_replaces_a_damaged_copy_of_the_manifest() {
    let store = TestStore::create_aged(3);
    store.disk.damage_manifest_copy();
    store.disk.run_scrub_pass();
    for name in MANIFEST_NAMES {
        store.open_copy(|directory| directory.corrupt_bytes(name, 25..26)).check_contents();
    }
}

#[test]
fn test_start_refuses_a_manifest_that_lacks_the_last_checkpoint() {
    let mut store = TestStore::new(4);
    (0..3).for_each(|_| store.write_random_checkpoint());
    let outcomes = [&MANIFEST_NAMES[..2], &MANIFEST_NAMES[2..], &MANIFEST_NAMES[..]].map(|names| {
        let disk = store.disk.copy_machine();
        names.iter().for_each(|name| disk.get_directory().corrupt_bytes(*name, 25..26));
        let names = disk.get_directory().list_files().unwrap();
        let result = disk.open_engine().map(|engine| assert_eq!(read_contents(&engine).as_ref(), Ok(&store.model)));
        assert_eq!(disk.get_directory().list_files().unwrap(), names);
        matches!(result, Err(OpenError::Damaged(_)))
    });
    assert!(outcomes[0] != outcomes[1] && outcomes[2], "outcomes={outcomes:?}");
}

#[test]
fn test_lost_store_is_reported_at_each_start_until_a_checkpoint() {
    let store = TestStore::create_aged(5);
    let disk = store.disk.copy_machine();
    disk.lose_engine();
    for expected_metadata in [store.engine.read_metadata().unwrap(), Some("upgraded".into())] {
        let engine = open_engine(&disk);
        assert_eq!(engine.read_metadata().unwrap(), expected_metadata);
        assert_eq!(engine.take_damaged_ranges(), [DamagedRange::ALL]);
        engine.replace_metadata(b"upgraded").unwrap();
    }
    open_engine(&disk).write_checkpoint(&WriteBuffer::default(), b"next").unwrap();
    assert_eq!(open_engine(&disk).take_damaged_ranges(), []);
}

#[test]
fn test_lost_store_stays_empty_after_a_loss_of_power() {
    for seed in 0..8 {
        let store = TestStore::create_aged(seed);
        let disk = store.disk.copy_machine();
        disk.get_directory().remove_file(FileName::Table(store.list_table_numbers()[0])).unwrap();
        disk.lose_engine();
        disk.lose_power();
        assert_eq!(open_engine(&disk).take_damaged_ranges(), [DamagedRange::ALL], "seed={seed}");
    }
}

#[test]
fn test_lost_copy_of_the_metadata_is_restored() {
    let store = TestStore::create_aged(6).open_copy(|directory| directory.lose_metadata_copy());
    store.check_contents();
    assert_eq!(store.get_directory().read_metadata(), store.engine.read_metadata());
}

#[test]
fn test_manifest_of_a_newer_release_is_refused_and_left_unchanged() {
    let store = TestStore::create_aged(7);
    let disk = store.disk.copy_machine();
    let mut manifest = [&u32::MAX.to_le_bytes()[..], &u64::MAX.to_le_bytes(), &0u64.to_le_bytes()].concat();
    manifest.extend(xxhash_rust::xxh3::xxh3_64(&manifest).to_le_bytes());
    disk.get_directory().overwrite_file(FileName::Manifest(0), &manifest).unwrap();
    let operation_count = disk.get_directory().get_operation_count();
    assert!(matches!(disk.open_engine(), Err(OpenError::NewerFormat { format_version: u32::MAX, .. })));
    assert_eq!(disk.get_directory().get_operation_count(), operation_count);
}
