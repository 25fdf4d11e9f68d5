//! What the kernel does not keep: directory entries and pages that were never synced, and blocks of a full volume.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use tempfile::TempDir;

use crate::fixture::*;
use crate::interception::*;

#[test]
fn test_directory_entry_of_each_needed_file_is_synced_before_a_write_is_reported_durable() {
    let synced_entries = Arc::new(Mutex::new(BTreeMap::new()));
    let entries_by_directory = Arc::clone(&synced_entries);
    let record_sync = move |call: &Call| {
        if call.path.is_dir() {
            entries_by_directory.lock().unwrap().insert(call.path.clone(), list_entries(&call.path));
        }
        None
    };
    let mut fixture = Fixture { directory: TempDir::new_in("/dev/shm").unwrap(), expected: BTreeMap::new() };
    let root = fixture.directory.path().to_owned();
    let assert_synced = || {
        let is_needed = |(path, _): &(PathBuf, u64)| {
            let name = path.file_name().unwrap().to_string_lossy();
            let has_suffix = [".segment", ".table", ".keys", ".manifest"].iter().any(|suffix| name.ends_with(suffix));
            has_suffix
                || name.starts_with("MANIFEST")
                || ["log", "store", "tables", "checkpoint", "CURRENT"].contains(&&*name)
        };
        for directory in [root.clone(), root.join("log"), root.join("store"), root.join("store/tables")] {
            let entries = Vec::from_iter(list_entries(&directory).into_iter().filter(is_needed));
            let expected_entries = synced_entries.lock().unwrap().get(&directory).cloned().unwrap_or_default();
            assert!(entries.len() >= 2, "entries={entries:?}");
            assert_eq!(entries.iter().find(|entry| !expected_entries.contains(entry)), None);
        }
    };
    intercept_calls(libc::SYS_fsync, record_sync, || {
        // Five checkpoints start no merge, whose unfinished files nothing needs.
        for checkpoint_count in [3, 2] {
            let mut opened = fixture.open_storage().unwrap();
            assert_synced();
            for number in 0..checkpoint_count {
                // The record needs several new segments.
                opened.storage.append_record(|output| output.extend(vec![1; 300_000]));
                opened.run_jobs();
                assert_synced();
                fixture.put_value(&mut opened, SPACES[0], number, vec![1]);
                complete_checkpoint(&mut opened);
                assert_synced();
            }
        }
    });
}

#[test]
fn test_files_and_names_of_a_checkpoint_are_synced_before_its_manifest_is_written() {
    let mut fixture = Fixture::new();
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
                if is_manifest_call(call) {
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
fn test_start_is_repeated_if_another_program_takes_the_blocks_that_it_has_freed() {
    let fixture = Fixture::new();
    let refusal_count = Arc::new(Mutex::new(0));
    let count = Arc::clone(&refusal_count);
    let refuse_two_writes = move |call: &Call| {
        let mut count = count.lock().unwrap();
        let is_refused = *count < 2 && is_manifest_call(call);
        *count += usize::from(is_refused);
        is_refused.then_some(-libc::ENOSPC as i64)
    };
    intercept_calls(libc::SYS_pwrite64, refuse_two_writes, || {
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    });
    assert_eq!(*refusal_count.lock().unwrap(), 2);
}

#[test]
fn test_store_opens_on_a_volume_without_a_free_block_or_a_reserve() {
    let fixture = Fixture::new();
    truncate_file(&fixture.directory.path().join("reserve"), 0);
    run_on_full_volume(fixture.directory.path(), || assert_opens_whole(&fixture));
}
