//! What the kernel does not keep: directory entries and pages that were never synced, and blocks of a full volume.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use tempfile::TempDir;

use crate::fixture::*;
use crate::interception::{Call, intercept_calls, intercept_several_calls};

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
            let has_suffix = [".segment", ".sst"].iter().any(|suffix| name.ends_with(suffix));
            has_suffix || name.starts_with("MANIFEST") || ["log", "store", "checkpoint", "CURRENT"].contains(&&*name)
        };
        for directory in [root.clone(), root.join("log"), root.join("store")] {
            let entries = Vec::from_iter(list_entries(&directory).into_iter().filter(is_needed));
            let expected_entries = synced_entries.lock().unwrap().get(&directory).cloned().unwrap_or_default();
            assert!(entries.len() >= 2, "entries={entries:?}");
            assert_eq!(entries.iter().find(|entry| !expected_entries.contains(entry)), None);
        }
    };
    intercept_calls(libc::SYS_fsync, record_sync, || {
        // Five checkpoints start no compaction, whose unfinished files nothing needs.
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
fn test_start_is_repeated_if_another_program_takes_the_blocks_that_it_has_freed() {
    let fixture = Fixture::with_rocksdb();
    let refusal_count = Arc::new(Mutex::new(0));
    let count = Arc::clone(&refusal_count);
    let refuse_two_writes = move |call: &Call| {
        let mut count = count.lock().unwrap();
        let is_refused = *count < 2 && call.path.to_string_lossy().contains("MANIFEST");
        *count += usize::from(is_refused);
        is_refused.then_some(-libc::ENOSPC as i64)
    };
    intercept_several_calls(&[libc::SYS_write], refuse_two_writes, || {
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    });
    assert_eq!(*refusal_count.lock().unwrap(), 2);
}

#[test]
#[should_panic(expected = "known issue 21")]
fn test_store_opens_on_a_volume_without_a_free_block_or_a_reserve() {
    let fixture = Fixture::with_rocksdb();
    let root = fixture.directory.path().to_owned();
    truncate_file(&root.join("reserve"), 0);
    // The log overwrites its segments with `pwrite64`, which needs no block.
    let refuse_allocation = move |call: &Call| call.path.starts_with(&root).then_some(-libc::ENOSPC as i64);
    let mut message = String::new();
    intercept_several_calls(&[libc::SYS_write, libc::SYS_fallocate], refuse_allocation, || {
        message = fixture.open_storage().err().map(|error| error.to_string()).unwrap_or_default();
    });
    assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    assert!(!message.contains("No space left on device"), "known issue 21: {message}");
}
