//! Damage to the four files of the manifest, also after a crash during a checkpoint.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use coppicedb_storage::OpenError;
use tempfile::TempDir;

use crate::fixture::*;
use crate::interception::{
    Call, IO_ERROR, intercept_calls, intercept_several_calls, is_manifest_call, run_on_full_volume,
};

const NEW_STATE: Bytes = Bytes::from_static(b"state of the interrupted checkpoint");

/// Flips a bit of `state` in the file `path`.
fn damage_state(path: &Path, state: &[u8]) {
    flip_bit(path, find_bytes(&fs::read(path).unwrap(), state));
}

#[test]
fn test_damage_to_one_file_of_the_manifest_costs_nothing() {
    // The second argument is the length of the file's generation.
    let faults: [fn(&Path, u64); 7] = [
        |path, _| fs::remove_file(path).unwrap(),
        |path, _| truncate_file(path, 0),
        |path, size_bytes| truncate_file(path, size_bytes - 1),
        |path, size_bytes| flip_bit(path, size_bytes - 2),
        |path, size_bytes| flip_bit(path, size_bytes / 2),
        |path, _| erase_bytes(path, 0..measure_file(path)),
        |path, _| damage_state(path, &STATE),
    ];
    for (file_index, inject_fault) in (0..3).flat_map(|file_index| faults.map(|fault| (file_index, fault))) {
        let mut fixture = Fixture::new();
        // The second fault meets the files that the first repair has written.
        for number in 0..2 {
            inject_fault(&fixture.list_manifests()[file_index], fixture.measure_manifest());
            assert_opens_whole(&fixture);
            let mut opened = fixture.open_storage().unwrap();
            assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
            fixture.put_value(&mut opened, SPACES[0], number, vec![9]);
            complete_checkpoint(&mut opened);
        }
    }
}

#[test]
fn test_damage_to_the_files_that_stop_earlier_releases_costs_nothing_and_is_undone() {
    let fixture = Fixture::new();
    for name in ["store/CURRENT", "store/MANIFEST-000001"] {
        let path = fixture.directory.path().join(name);
        let expected = fs::read(&path).unwrap();
        for is_removed in [false, true] {
            if is_removed {
                fs::remove_file(&path).unwrap()
            } else {
                flip_bit(&path, 3)
            }
            assert_opens_whole(&fixture);
            assert_eq!(fs::read(&path).unwrap(), expected);
        }
    }
}

#[test]
fn test_start_that_is_killed_while_it_restores_a_truncated_manifest_keeps_the_other_copy() {
    for file_index in 0..2 {
        let fixture = Fixture::new();
        truncate_file(&fixture.list_manifests()[file_index], fixture.measure_manifest() - 5);
        // A copy of the directory at each of its writes and syncs is what a kill leaves there.
        let (source_path, images) = (fixture.directory.path().to_owned(), Arc::new(Mutex::new(Vec::new())));
        let recorded_images = Arc::clone(&images);
        let copy_directory = move |_: &Call| {
            let image = TempDir::new_in("/dev/shm").unwrap();
            for name in ["log", "store/tables"] {
                fs::create_dir_all(image.path().join(name)).unwrap();
                for entry in fs::read_dir(source_path.join(name)).unwrap().flatten() {
                    fs::copy(entry.path(), image.path().join(name).join(entry.file_name())).unwrap();
                }
            }
            recorded_images.lock().unwrap().push(image);
            None
        };
        let call_numbers = [libc::SYS_pwrite64, libc::SYS_fsync, libc::SYS_fdatasync];
        intercept_several_calls(&call_numbers, copy_directory, || assert_opens_whole(&fixture));
        let images = std::mem::take(&mut *images.lock().unwrap());
        assert!(images.len() > 6);
        for directory in images {
            assert_opens_whole(&Fixture { directory, expected: fixture.expected.clone() });
        }
    }
}

#[test]
fn test_truncated_manifest_on_a_full_volume_costs_nothing_once_there_is_space() {
    let fixture = Fixture::new();
    let table_paths = fixture.list_files(".table");
    truncate_file(&fixture.list_manifests()[0], fixture.measure_manifest() - 5);
    run_on_full_volume(fixture.directory.path(), || {
        for _ in 0..2 {
            let error = fixture.open_storage().err();
            assert!(!matches!(error, Some(OpenError::Damaged(_))), "error={error:?}");
        }
    });
    assert_eq!(fixture.list_files(".table"), table_paths);
    assert_opens_whole(&fixture);
}

#[test]
fn test_one_read_of_the_manifest_that_ends_early_loses_no_checkpoint() {
    for failing_index in 0..4 {
        let fixture = Fixture::new();
        // Only the other copy has the last checkpoint.
        let paths = fixture.list_manifests();
        truncate_file(&paths[1], 0);
        let mut indexes = 0..;
        let end_early =
            move |call: &Call| (call.path == paths[0] && indexes.next() == Some(failing_index)).then_some(0);
        intercept_calls(libc::SYS_pread64, end_early, || assert_opens_whole(&fixture));
    }
}

#[test]
fn test_truncated_manifests_are_damage_and_keep_every_table() {
    let size_bytes = Fixture::new().measure_manifest();
    // The longer files still hold the generation before the last checkpoint.
    for (length, has_copy) in (0..size_bytes).step_by(9).flat_map(|length| [(length, true), (length, false)]) {
        let fixture = Fixture::new();
        fixture.list_manifests().iter().for_each(|path| truncate_file(path, length));
        if !has_copy {
            fs::remove_file(fixture.directory.path().join("log/checkpoint")).unwrap();
        }
        let table_paths = fixture.list_files(".table");
        for _ in 0..2 {
            let error = fixture.open_storage().err();
            assert!(matches!(error, Some(OpenError::Damaged(_))), "length={length}, error={error:?}");
            assert_eq!(fixture.list_files(".table"), table_paths, "length={length}, has_copy={has_copy}");
        }
    }
}

#[test]
fn test_store_without_its_last_generation_is_unchanged_and_is_repaired_by_replacing_it() {
    let faults: [fn(&Path); 3] =
        [|path| fs::remove_file(path).unwrap(), |path| truncate_file(path, 10), |path| erase_bytes(path, 0..100)];
    for (inject_fault, file_count) in faults.into_iter().flat_map(|fault| [(fault, 2), (fault, 4)]) {
        let fixture = Fixture::new();
        fixture.list_manifests()[..file_count].iter().for_each(|path| inject_fault(path));
        let expected_files = read_files(fixture.directory.path());
        assert!(matches!(fixture.open_storage(), Err(OpenError::Damaged(_))));
        assert!(read_files(fixture.directory.path()) == expected_files);
        fixture.assert_store_is_refilled();
    }
}

/// Leaves the files of a crash before the rename of `checkpoint.pending`, after the commit of the manifest or before it.
fn interrupt_checkpoint(fixture: &Fixture, is_committed: bool) {
    let get_path = |name| fixture.directory.path().join(name);
    let old_copy = fs::read(get_path("log/checkpoint")).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    opened.run_jobs();
    let old_manifests = fixture.list_manifests().into_iter().map(|path| (fs::read(&path).unwrap(), path));
    let old_manifests: Vec<_> = old_manifests.filter(|_| !is_committed).collect();
    opened.storage.begin_checkpoint(NEW_STATE).unwrap();
    opened.checkpoint_worker.run(opened.storage.take_checkpoint_job().unwrap());
    drop(opened);
    fs::rename(get_path("log/checkpoint"), get_path("log/checkpoint.pending")).unwrap();
    fs::write(get_path("log/checkpoint"), old_copy).unwrap();
    old_manifests.into_iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
}

#[test]
fn test_store_with_a_damaged_manifest_file_opens_at_the_checkpoint_that_it_holds_after_a_crash() {
    for (is_committed, expected_state) in [(false, STATE), (true, NEW_STATE)] {
        for (file_index, is_pending_file_torn) in [(0, false), (1, false), (0, true)] {
            let fixture = Fixture::new();
            interrupt_checkpoint(&fixture, is_committed);
            damage_state(&fixture.list_manifests()[file_index], &expected_state);
            if is_pending_file_torn {
                truncate_file(&fixture.directory.path().join("log/checkpoint.pending"), 0);
            }
            for _ in 0..2 {
                assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(expected_state.clone()));
            }
            assert_opens_whole(&fixture);
        }
    }
}

#[test]
fn test_interrupted_checkpoint_without_either_manifest_file_leaves_the_previous_one() {
    let fixture = Fixture::new();
    interrupt_checkpoint(&fixture, true);
    fixture.list_manifests()[..2].iter().for_each(|path| damage_state(path, &NEW_STATE));
    assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(STATE));
    assert_opens_whole(&fixture);
}

#[test]
fn test_store_that_is_behind_or_ahead_of_the_copy_of_its_metadata_is_refused() {
    for is_behind in [false, true] {
        let fixture = Fixture::new();
        let pending_path = fixture.directory.path().join("log/checkpoint.pending");
        interrupt_checkpoint(&fixture, !is_behind);
        if is_behind {
            fs::rename(&pending_path, pending_path.with_extension("")).unwrap();
            fs::write(pending_path, b"").unwrap();
        } else {
            fs::remove_file(pending_path).unwrap();
        }
        // Only damage that is found before the log is read leaves the log, and so the node's id, in use.
        let error = fixture.open_disk().err();
        assert!(matches!(error, Some(OpenError::Damaged(_))), "is_behind={is_behind}, error={error:?}");
    }
}

#[test]
fn test_failed_read_of_the_manifest_never_returns_the_previous_checkpoint() {
    for failing_index in 0..10 {
        let fixture = Fixture::new();
        interrupt_checkpoint(&fixture, true);
        let mut indexes = 0..;
        let handle_call =
            move |call: &Call| (is_manifest_call(call) && indexes.next() == Some(failing_index)).then_some(IO_ERROR);
        intercept_calls(libc::SYS_pread64, handle_call, || {
            assert_eq!(
                fixture.open_storage().unwrap().recovery.checkpoint_state,
                Some(NEW_STATE),
                "index={failing_index}"
            );
        });
    }
}
