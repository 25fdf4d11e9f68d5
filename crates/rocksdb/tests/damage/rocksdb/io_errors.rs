//! System calls that fail, or return wrong bytes, on a store whose files are intact.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use coppicedb_rocksdb::{can_replace_store, find_recorded_damage};
use coppicedb_storage::{OpenError, StorageError};

use crate::fixture::*;
use crate::interception::{Call, IO_ERROR, intercept_calls, is_scrubber_read, read_wrong_bytes};

#[test]
fn test_one_wrong_or_failed_read_of_the_scrubber_is_no_damage() {
    for (failing_index, is_error) in (0..10).flat_map(|index| [(index, false), (index, true)]) {
        let fixture = Fixture::with_rocksdb();
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            let should_fail = is_scrubber_read(call) && indexes.next() == Some(failing_index);
            should_fail.then(|| if is_error { IO_ERROR } else { read_wrong_bytes(call) })
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            wait_for_clean_pass(&fixture, &mut fixture.open_storage().unwrap());
        });
    }
}

#[test]
fn test_block_that_passes_its_checksum_again_is_not_overwritten() {
    let fixture = Fixture::with_rocksdb();
    let path = fixture.get_newest_table();
    let expected = fs::read(&path).unwrap();
    let offsets = [10_000, 50_000];
    offsets.into_iter().for_each(|offset| flip_bit(&path, offset));
    let mut opened = fixture.open_storage().unwrap();
    let mut ranges = Vec::new();
    wait_until(&mut opened, |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        ranges.len() == 2
    });
    flip_bit(&path, offsets[0]);
    ranges.iter().for_each(|range| opened.storage.discard_damaged_range(range.id));
    wait_until(&mut opened, |_| fs::read(&path).unwrap()[50_001..50_400] != expected[50_001..50_400]);
    assert!(fs::read(&path).unwrap()[..30_000] == expected[..30_000]);
}

#[test]
fn test_outage_of_the_device_stops_the_node_and_keeps_the_store() {
    let fixture = Fixture::with_rocksdb();
    let is_total_outage = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_total_outage);
    // The metadata of the files is readable, so the scrubber does not rewrite them.
    let handle_call = move |call: &Call| {
        let is_data_read = is_scrubber_read(call) && call.arguments[2] > 8_000 && call.arguments[3] < 100_000;
        (is_data_read || flag.load(Ordering::SeqCst)).then_some(IO_ERROR)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        wait_for_failure(&mut fixture.open_storage().unwrap());
        is_total_outage.store(true, Ordering::SeqCst);
        let error = fixture.open_storage().err();
        assert!(matches!(error, Some(OpenError::Io(_))), "error={error:?}");
        assert!(can_replace_store(fixture.directory.path()).is_err());
        is_total_outage.store(false, Ordering::SeqCst);
    });
    assert_eq!(find_recorded_damage(fixture.directory.path()), None);
    wait_for_clean_pass(&fixture, &mut fixture.open_storage().unwrap());
    assert!(fixture.list_files("DAMAGED").is_empty() && fixture.list_files(".unreadable").is_empty());
}

#[test]
fn test_one_wrong_or_failed_read_does_not_make_a_start_report_damage() {
    for (failing_index, is_error) in (0..20).flat_map(|index| [(index, false), (index, true)]) {
        let fixture = Fixture::with_rocksdb();
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            let should_fail = !is_scrubber_read(call) && indexes.next() == Some(failing_index);
            should_fail.then(|| if is_error { IO_ERROR } else { read_wrong_bytes(call) })
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            let mut opened = fixture.open_storage().unwrap_or_else(|error| panic!("index={failing_index}: {error}"));
            assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
            wait_until(&mut opened, |opened| fixture.verify_contents(&mut opened.storage));
            assert_eq!(opened.storage.take_damaged_ranges(), []);
        });
    }
}

#[test]
fn test_unreadable_sector_costs_the_keys_of_its_blocks() {
    let fixture = Fixture::with_rocksdb();
    let inode = fixture.get_newest_table().metadata().unwrap().ino();
    let handle_call = move |call: &Call| {
        let [_, _, size_bytes, offset, ..] = call.arguments;
        let is_table = call.path.metadata().is_ok_and(|metadata| metadata.ino() == inode);
        (is_table && offset < 24_576 && offset + size_bytes > 20_480).then_some(IO_ERROR)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        wait_for_failure(&mut fixture.open_storage().unwrap());
        let mut opened = fixture.open_storage().unwrap();
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!((1..80).contains(&key_count), "key_count={key_count}");
        assert_eq!(fixture.list_files(".unreadable")[0].metadata().unwrap().ino(), inode);
    });
}

#[test]
fn test_failed_sync_of_the_manifest_leaves_a_store_that_opens() {
    // A checkpoint syncs the manifest and its copy to reserve a file number, and to add the file.
    for failing_index in 0..4 {
        let fixture = Fixture::with_rocksdb();
        let is_armed = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_armed);
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            let is_manifest = call.path.to_string_lossy().contains("MANIFEST");
            (is_manifest && flag.load(Ordering::SeqCst) && indexes.next() == Some(failing_index)).then_some(IO_ERROR)
        };
        intercept_calls(libc::SYS_fdatasync, handle_call, || {
            let mut opened = fixture.open_storage().unwrap();
            is_armed.store(true, Ordering::SeqCst);
            opened.storage.begin_checkpoint(STATE).unwrap();
            assert!(matches!(wait_for_failure(&mut opened), StorageError::Io(_)));
        });
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    }
}

/// Fails one call of a compaction, and writes checkpoints until one has merged the first files or the node stops.
fn fail_compaction_call(call_number: libc::c_long, error_number: i32) -> Option<StorageError> {
    let mut fixture = Fixture::with_rocksdb();
    let table_path = fixture.get_newest_table();
    let call_count = Arc::new(AtomicUsize::new(0));
    let counter = Arc::clone(&call_count);
    let handle_call = move |call: &Call| {
        // The table set reads only the ends of the files.
        let is_compaction =
            call.thread_name.starts_with("compact") && call.arguments[3] == 0 && call.arguments[2] > 4_096;
        (is_compaction && counter.fetch_add(1, Ordering::SeqCst) == 0).then_some(-i64::from(error_number))
    };
    let mut failure = None;
    intercept_calls(call_number, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        let mut numbers = 0..15;
        wait_until(&mut opened, |opened| {
            if !opened.storage.is_checkpoint_running()
                && let Some(number) = numbers.next()
            {
                fixture.put_value(opened, SPACES[0], number, vec![9]);
                opened.storage.begin_checkpoint(STATE);
            }
            failure = opened.storage.get_failure().cloned();
            failure.is_some() || (!table_path.exists() && !opened.storage.is_checkpoint_running())
        });
        if failure.is_none() {
            complete_checkpoint(&mut opened);
            assert!(fixture.verify_contents(&mut opened.storage));
        }
    });
    assert!(call_count.load(Ordering::SeqCst) > 0);
    failure
}

#[test]
fn test_failed_call_of_a_compaction_is_retried_or_stops_the_node() {
    assert_eq!(fail_compaction_call(libc::SYS_pread64, libc::EIO), None);
    assert_eq!(fail_compaction_call(libc::SYS_pwrite64, libc::EDQUOT), None);
    assert!(matches!(fail_compaction_call(libc::SYS_pwrite64, libc::EIO), Some(StorageError::Io(_))));
}

#[test]
fn test_one_read_of_the_manifest_that_ends_early_loses_no_checkpoint() {
    let fixture = Fixture::with_rocksdb();
    let mut indexes = 0..;
    let handle_call = move |call: &Call| {
        let [descriptor, address, size_bytes, ..] = call.arguments;
        if !call.path.to_string_lossy().contains("MANIFEST") {
            return None;
        }
        match indexes.next() {
            // SAFETY: the calling thread is blocked, and has passed this buffer to be written.
            Some(0) => {
                Some(unsafe { libc::read(descriptor as i32, address as *mut _, size_bytes as usize) } as i64 - 9)
            }
            _ => None,
        }
    };
    intercept_calls(libc::SYS_read, handle_call, || {
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
    });
    assert!(fixture.list_files("saved-").is_empty());
}

#[test]
fn test_failed_read_of_the_metadata_never_returns_the_previous_checkpoint() {
    for failing_index in 0..10 {
        let fixture = Fixture::with_rocksdb();
        let copy_path = fixture.directory.path().join("log/checkpoint");
        let previous_copy = fs::read(&copy_path).unwrap();
        let mut opened = fixture.open_storage().unwrap();
        opened.run_jobs();
        opened.storage.begin_checkpoint("new state".into()).unwrap();
        opened.checkpoint_worker.run(opened.storage.take_checkpoint_job().unwrap());
        drop(opened);
        fs::rename(&copy_path, copy_path.with_extension("pending")).unwrap();
        fs::write(&copy_path, previous_copy).unwrap();
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            // The metadata is in the first block of the last table.
            let is_first_block =
                call.path.extension().is_some_and(|extension| extension == "sst") && call.arguments[3] == 0;
            (is_first_block && !is_scrubber_read(call) && indexes.next() == Some(failing_index)).then_some(IO_ERROR)
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            let state = fixture.open_storage().unwrap().recovery.checkpoint_state;
            assert_eq!(state.unwrap(), "new state", "index={failing_index}");
        });
    }
}

#[test]
fn test_failed_reads_of_new_checkpoints_record_no_damage() {
    let fixture = Fixture::with_rocksdb();
    for _ in 0..2 {
        let handle_call = |call: &Call| call.path.ends_with("checkpoint.partial").then_some(IO_ERROR);
        intercept_calls(libc::SYS_pread64, handle_call, || {
            let mut opened = fixture.open_storage().unwrap();
            opened.storage.begin_checkpoint(STATE).unwrap();
            wait_for_failure(&mut opened);
        });
    }
    assert_eq!(find_recorded_damage(fixture.directory.path()), None);
}
