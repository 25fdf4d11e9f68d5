//! System calls that fail, or return wrong bytes, on a store whose files are intact.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use coppicedb_disk::can_replace_store;
use coppicedb_storage::{OpenError, StorageError};

use crate::fixture::*;
use crate::interception::*;

#[test]
fn test_one_wrong_or_failed_read_of_a_start_a_request_or_the_scrubber_is_no_damage() {
    for (failing_index, is_scrubber) in (0..20).map(|index| (index, false)).chain((0..10).map(|index| (index, true))) {
        let fixture = Fixture::new();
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
                assert_eq!(opened.storage.take_damaged_ranges(), []);
                if is_scrubber {
                    wait_for_clean_pass(&fixture, &mut opened);
                }
            });
        }
    }
}

#[test]
fn test_unreadable_sector_costs_the_keys_of_its_blocks_and_stops_no_node() {
    check_repair_of_unreadable_sector(IO_ERROR);
}

#[test]
fn test_medium_or_protection_error_counts_as_an_unreadable_sector() {
    [libc::ENODATA, libc::EILSEQ].into_iter().for_each(|number| check_repair_of_unreadable_sector(-number as i64));
}

#[test]
fn test_medium_error_in_a_manifest_or_in_the_log_prevents_no_start() {
    for suffix in [".manifest", ".segment"] {
        let fixture = Fixture::new();
        let mut paths = read_files(fixture.directory.path()).into_keys();
        let path = paths.find(|path| path.to_string_lossy().ends_with(suffix)).unwrap();
        let handle_call = move |call: &Call| {
            let [_, _, _, offset, ..] = call.arguments;
            (call.path == path && offset == 0).then_some(-libc::ENODATA as i64)
        };
        intercept_calls(libc::SYS_pread64, handle_call, || {
            assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage), "suffix={suffix}");
        });
    }
}

#[test]
fn test_inspection_that_always_fails_after_its_first_step_stops_the_node() {
    let fixture = Fixture::new();
    let table_path = fixture.get_newest_table();
    let is_armed = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_armed);
    // The last step of an inspection reads the key file.
    let handle_call = move |call: &Call| {
        let has_failed = if is_scrubber_read(call) {
            call.path == table_path.with_extension("keys")
        } else {
            call.path == table_path
        };
        let result = if is_scrubber_read(call) { -libc::ENOLINK as i64 } else { IO_ERROR };
        (has_failed && flag.load(Ordering::SeqCst)).then_some(result)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        is_armed.store(true, Ordering::SeqCst);
        fixture.verify_contents(&mut opened.storage);
        assert!(matches!(wait_for_failure(&mut opened), StorageError::Io(_)));
    });
}

fn check_repair_of_unreadable_sector(read_result: i64) {
    let fixture = Fixture::new();
    let table_path = fixture.get_newest_table();
    let inode = table_path.metadata().unwrap().ino();
    let handle_call = move |call: &Call| {
        let [_, _, size_bytes, offset, ..] = call.arguments;
        let is_table = call.path.metadata().is_ok_and(|metadata| metadata.ino() == inode);
        (is_table && offset < 24_576 && offset + size_bytes > 20_480).then_some(read_result)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!((1..2 * MAX_BLOCK_KEY_COUNT).contains(&key_count), "key_count={key_count}");
        wait_until(&mut opened, |_| !table_path.exists());
        assert_eq!(fixture.list_files(".unreadable")[0].metadata().unwrap().ino(), inode);
    });
}

#[test]
fn test_outage_of_the_device_stops_the_node_and_loses_no_key() {
    let fixture = Fixture::new();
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
        assert!(can_replace_store(fixture.directory.path()).is_err());
    });
    is_outage.store(false, Ordering::SeqCst);
    wait_for_clean_pass(&fixture, &mut fixture.open_storage().unwrap());
    assert!(fixture.list_files(".unreadable").is_empty());
}

#[test]
fn test_failed_sync_of_a_checkpoint_stops_the_node_and_leaves_a_store_that_opens() {
    // A checkpoint syncs its table, its key file, their directory and both files of the manifest.
    for failing_index in 0..5 {
        let fixture = Fixture::new();
        let is_armed = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&is_armed);
        let mut indexes = 0..;
        let handle_call = move |call: &Call| {
            let is_counted = flag.load(Ordering::SeqCst) && (is_table_call(call) || call.path.ends_with("tables"));
            (is_counted && indexes.next() == Some(failing_index)).then_some(IO_ERROR)
        };
        intercept_several_calls(&[libc::SYS_fsync, libc::SYS_fdatasync], handle_call, || {
            let mut opened = fixture.open_storage().unwrap();
            is_armed.store(true, Ordering::SeqCst);
            let key = (SPACES[0], create_key(1));
            opened.storage.put(key.0, &key.1, &fixture.expected[&key]);
            opened.storage.begin_checkpoint(STATE).unwrap();
            assert!(matches!(wait_for_failure(&mut opened), StorageError::Io(_)));
        });
        assert_opens_whole(&fixture);
    }
}

#[test]
fn test_failed_reads_during_checkpoints_leave_no_damage() {
    let mut fixture = Fixture::new();
    let is_armed = Arc::new(AtomicBool::new(false));
    let flag = Arc::clone(&is_armed);
    let handle_call = move |call: &Call| {
        (flag.load(Ordering::SeqCst) && is_table_call(call) && !is_scrubber_read(call)).then_some(IO_ERROR)
    };
    intercept_calls(libc::SYS_pread64, handle_call, || {
        let mut opened = fixture.open_storage().unwrap();
        is_armed.store(true, Ordering::SeqCst);
        for version in 2..4 {
            // A checkpoint reads samples of the values that it replaces.
            (0..KEY_COUNT).for_each(|number| fixture.put_value(&mut opened, SPACES[1], number, vec![version]));
            complete_checkpoint(&mut opened);
        }
    });
    assert_opens_whole(&fixture);
}

#[test]
fn test_failed_call_of_a_merge_is_retried_or_stops_the_node() {
    for (call_number, error_number, is_retried) in [
        (libc::SYS_pread64, libc::EIO, true),
        (libc::SYS_pwrite64, libc::ENOSPC, true),
        (libc::SYS_pwrite64, libc::EDQUOT, true),
        (libc::SYS_pwrite64, libc::EIO, false),
        (libc::SYS_fdatasync, libc::EIO, false),
    ] {
        let mut fixture = Fixture::new();
        let oldest_path = fixture.list_files(".table").remove(0);
        let has_failed = Arc::new(AtomicBool::new(false));
        let flag = Arc::clone(&has_failed);
        let fail_once = move |call: &Call| {
            (call.thread_name == "merge" && !flag.swap(true, Ordering::SeqCst)).then_some(-error_number as i64)
        };
        // The state and the contents of the last completed checkpoint, and of the one that the failure has interrupted.
        let mut checkpoints = vec![(STATE, fixture.expected.clone())];
        intercept_calls(call_number, fail_once, || {
            let mut opened = fixture.open_storage().unwrap();
            for number in 0..MERGED_CHECKPOINT_COUNT {
                let state = Bytes::from(format!("checkpoint {number}"));
                fixture.put_value(&mut opened, SPACES[0], number, state.to_vec());
                fixture.put_value(&mut opened, SPACES[2], 1, state.to_vec());
                opened.storage.delete(SPACES[1], &create_key(number));
                fixture.expected.remove(&(SPACES[1], create_key(number)));
                checkpoints.push((state.clone(), fixture.expected.clone()));
                opened.storage.begin_checkpoint(state);
                wait_until(&mut opened, |opened| {
                    opened.storage.get_failure().is_some() || !opened.storage.is_checkpoint_running()
                });
                if opened.storage.get_failure().is_some() {
                    break;
                }
                checkpoints.remove(0);
                assert!(!is_retried || fixture.verify_contents(&mut opened.storage));
            }
            if is_retried {
                wait_until(&mut opened, |_| !oldest_path.exists());
                assert!(fixture.verify_contents(&mut opened.storage));
                assert_eq!(opened.storage.get_failure(), None);
            } else {
                assert!(matches!(wait_for_failure(&mut opened), StorageError::Io(_)));
            }
        });
        assert!(has_failed.load(Ordering::SeqCst));
        let recovered_state = fixture.open_storage().unwrap().recovery.checkpoint_state;
        let checkpoint = checkpoints.into_iter().find(|(state, _)| Some(state) == recovered_state.as_ref());
        fixture.expected = checkpoint.unwrap_or_else(|| panic!("recovered_state={recovered_state:?} is outdated")).1;
        assert_opens_whole(&fixture);
    }
}

#[test]
fn test_store_works_on_a_file_system_without_hard_links() {
    intercept_calls(libc::SYS_linkat, |_| Some(-libc::EPERM as i64), || assert_opens_whole(&Fixture::new()));
}
