//! Damage that the copy of the manifest, or the metadata file of a table, makes up for.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use coppicedb_storage::{OpenError, Opened};
use tempfile::TempDir;

use super::table_repair::{find_metadata_block, merge_table};
use crate::fixture::*;
use crate::interception::{Call, intercept_calls};

/// Waits until each table has a metadata file, and no other such file exists.
pub fn wait_for_metadata_files(fixture: &Fixture, opened: &mut Opened) {
    wait_until(opened, |_| {
        let paths: Vec<PathBuf> =
            fixture.list_files(".sst").iter().map(|path| path.with_extension("metadata")).collect();
        paths == fixture.list_files("metadata")
    });
}

#[test]
fn test_damage_to_one_file_of_the_manifest_or_to_its_name_costs_nothing() {
    let faults: [fn(&Path); 6] = [
        |path| fs::remove_file(path).unwrap(),
        |path| truncate_file(path, 0),
        |path| truncate_file(path, measure_file(path) - 1),
        |path| flip_bit(path, measure_file(path) - 2),
        |path| flip_bit(path, measure_file(path) / 2),
        |path| erase_bytes(path, 0..measure_file(path)),
    ];
    for (file_index, inject_fault) in (0..3).flat_map(|file_index| faults.map(|fault| (file_index, fault))) {
        let mut fixture = Fixture::with_rocksdb();
        // The second fault meets the files that the first repair has written.
        for number in 0..2 {
            inject_fault(&[fixture.list_files("MANIFEST"), fixture.list_files("CURRENT")].concat()[file_index]);
            assert_opens_whole(&fixture);
            let mut opened = fixture.open_storage().unwrap();
            fixture.put_value(&mut opened, SPACES[0], number, vec![9]);
            complete_checkpoint(&mut opened);
            wait_until(&mut opened, |_| fixture.list_files("MANIFEST").len() == 2);
        }
    }
}

#[test]
fn test_start_that_is_killed_while_it_tries_a_truncated_manifest_keeps_the_copy() {
    let fixture = Fixture::with_rocksdb();
    let manifest_path = &fixture.list_files("MANIFEST")[0];
    truncate_file(manifest_path, measure_file(manifest_path) - 5);
    // A copy of the directory at each of its syncs is what a kill leaves there.
    let (source_path, images) = (fixture.directory.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
    let recorded_images = Arc::clone(&images);
    let copy_directory = move |_: &Call| {
        let image = TempDir::new_in("/dev/shm").unwrap();
        for name in ["log", "store"] {
            fs::create_dir(image.path().join(name)).unwrap();
            for entry in fs::read_dir(source_path.join(name)).unwrap().flatten() {
                // RocksDB deletes obsolete files on another thread.
                fs::copy(entry.path(), image.path().join(name).join(entry.file_name())).ok();
            }
        }
        recorded_images.lock().unwrap().push(image);
        None
    };
    intercept_calls(libc::SYS_fsync, copy_directory, || assert_opens_whole(&fixture));
    let images = std::mem::take(&mut *images.lock().unwrap());
    assert!(images.len() > 10);
    images
        .into_iter()
        .for_each(|directory| assert_opens_whole(&Fixture { directory, expected: fixture.expected.clone() }));
}

/// Returns a store that an earlier release has changed since a start of this one was killed.
fn create_fixture_with_outdated_saved_files() -> Fixture {
    let mut fixture = Fixture::with_rocksdb();
    let paths = [fixture.list_files("MANIFEST").remove(0), fixture.list_files("CURRENT").remove(0)];
    let saved_files = paths.map(|path| {
        let saved_name = format!("saved-{}", path.file_name().unwrap().display());
        (path.with_file_name(saved_name), fs::read(path).unwrap())
    });
    let mut opened = fixture.open_storage().unwrap();
    fixture.put_value(&mut opened, SPACES[0], 1, b"written after the killed start".to_vec());
    complete_checkpoint(&mut opened);
    drop(opened);
    // An earlier release writes no copy, and ignores the saved files.
    fixture.list_files(".copy").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    saved_files.into_iter().for_each(|(path, contents)| fs::write(path, contents).unwrap());
    fixture
}

#[test]
fn test_killed_start_is_not_undone_after_an_earlier_release_has_used_the_store() {
    for has_empty_manifest in [false, true] {
        let fixture = create_fixture_with_outdated_saved_files();
        if has_empty_manifest {
            // A killed start of either release can leave one.
            fs::File::create(fixture.directory.path().join("store/MANIFEST-000999")).unwrap();
        }
        assert_opens_whole(&fixture);
        assert!(fixture.list_files("saved-").is_empty());
    }
}

#[test]
fn test_outdated_copy_of_a_destroyed_manifest_is_refused() {
    let fixture = Fixture::with_rocksdb();
    let mut opened = fixture.open_storage().unwrap();
    wait_until(&mut opened, |_| fixture.list_files("MANIFEST").len() == 2);
    let paths = fixture.list_files("MANIFEST");
    let size_bytes = measure_file(&paths[1]);
    complete_checkpoint(&mut opened);
    drop(opened);
    erase_bytes(&paths[0], 0..100);
    truncate_file(&paths[1], size_bytes);
    assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
    assert_eq!(fixture.list_files("MANIFEST"), paths);
}

#[test]
fn test_destroyed_or_truncated_tails_of_checkpoints_and_compactions_are_restored() {
    let mut fixture = Fixture::with_rocksdb();
    for is_truncated in [false, false, true] {
        for path in fixture.list_files(".sst") {
            let offset = find_metadata_block(&path, "BloomFilter").start;
            if is_truncated { truncate_file(&path, offset) } else { erase_bytes(&path, offset..measure_file(&path)) }
        }
        assert_opens_whole(&fixture);
        let (table_path, mut opened) = (fixture.get_newest_table(), fixture.open_storage().unwrap());
        merge_table(&mut fixture, &mut opened, &table_path);
        wait_for_metadata_files(&fixture, &mut opened);
    }
}

#[test]
fn test_destroyed_range_deletions_stay_in_effect() {
    let fixture = Fixture::with_rocksdb();
    let path = fixture.get_newest_table();
    erase_bytes(&path, find_metadata_block(&path, "range_del"));
    assert_opens_whole(&fixture);
}

#[test]
fn test_destroyed_index_beside_a_destroyed_block_costs_the_keys_of_that_block() {
    let fixture = Fixture::with_rocksdb();
    let path = fixture.get_newest_table();
    erase_bytes(&path, find_metadata_block(&path, "rocksdb.index"));
    erase_bytes(&path, 0..4_096);
    assert!((1..40).contains(&fixture.repair_until_readable(&mut fixture.open_storage().unwrap())));
}

#[test]
fn test_destroyed_sparse_blocks_lose_only_their_keys_also_in_a_table_of_an_earlier_release() {
    for has_metadata_file in [true, false] {
        let mut fixture = Fixture::with_rocksdb();
        let mut opened = fixture.open_storage().unwrap();
        for (space, number) in SPACES.into_iter().flat_map(|space| [(space, 1), (space, 148)]) {
            fixture.put_value(&mut opened, space, number, vec![7; 5_000]);
        }
        complete_checkpoint(&mut opened);
        if !has_metadata_file {
            drop(opened);
            fixture.remove_metadata_files();
            opened = fixture.open_storage().unwrap();
        }
        wait_for_metadata_files(&fixture, &mut opened);
        drop(opened);
        erase_bytes(&fixture.get_newest_table(), 0..30_000);
        assert_eq!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()), 6);
    }
}

#[test]
fn test_scrubber_replaces_a_damaged_metadata_file_and_a_start_removes_an_obsolete_one() {
    for distance_bytes in [1, 20, 3_000] {
        let fixture = Fixture::with_rocksdb();
        let path = fixture.get_newest_table().with_extension("metadata");
        let expected = fs::read(&path).unwrap();
        fs::write(path.with_file_name("000999.metadata"), &expected).unwrap();
        flip_bit(&path, expected.len() as u64 - distance_bytes);
        let mut opened = fixture.open_storage().unwrap();
        wait_until(&mut opened, |_| fs::read(&path).unwrap() == expected);
        wait_for_metadata_files(&fixture, &mut opened);
    }
}

#[test]
fn test_metadata_file_of_another_table_is_not_used() {
    let fixture = Fixture::with_rocksdb();
    let paths = fixture.list_files(".metadata");
    fs::copy(&paths[paths.len() - 2], &paths[paths.len() - 1]).unwrap();
    let path = fixture.get_newest_table();
    let index_offset = find_metadata_block(&path, "rocksdb.index").start;
    flip_bit(&path, index_offset);
    assert!(fixture.open_storage().is_ok_and(|mut opened| fixture.verify_contents(&mut opened.storage)));
    fs::copy(&paths[paths.len() - 2], &paths[paths.len() - 1]).unwrap();
    erase_bytes(&path, 0..20_000);
    fixture.repair_until_readable(&mut fixture.open_storage().unwrap());
}

#[test]
fn test_missing_table_file_costs_less_than_the_store() {
    let fixture = Fixture::with_rocksdb();
    fs::remove_file(fixture.get_newest_table()).unwrap();
    let is_damaged = matches!(fixture.open_storage(), Err(OpenError::Damaged(_)));
    assert!(!is_damaged, "a missing table file makes the node replace its store");
}

#[test]
fn test_table_that_is_missing_with_its_metadata_file_is_repaired_by_replacing_the_store() {
    let fixture = Fixture::with_rocksdb();
    let path = fixture.get_newest_table();
    [path.with_extension("metadata"), path].iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
    fixture.assert_store_is_refilled();
}

#[test]
fn test_two_truncated_manifests_are_repaired_by_replacing_the_store() {
    let fixture = Fixture::with_rocksdb();
    fixture.list_files("MANIFEST").iter().for_each(|path| truncate_file(path, measure_file(path) / 2));
    assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
    fixture.assert_store_is_refilled();
}
