//! A crash during a checkpoint, together with damage to the block of the store's metadata.

use std::fs;

use bytes::Bytes;

use crate::fixture::*;

const NEW_STATE: Bytes = Bytes::from_static(b"state of the interrupted checkpoint");

/// Leaves the files of a crash before the rename of `checkpoint.pending`, after the ingestion or before it.
fn interrupt_checkpoint(fixture: &Fixture, is_ingested: bool) {
    let get_path = |name| fixture.directory.path().join(name);
    let old_copy = fs::read(get_path("log/checkpoint")).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    opened.run_jobs();
    let store_files = fixture.list_files("").into_iter().filter_map(|path| Some((fs::read(&path).ok()?, path)));
    let old_files: Vec<_> = store_files.collect();
    opened.storage.begin_checkpoint(NEW_STATE).unwrap();
    opened.checkpoint_worker.run(opened.storage.take_checkpoint_job().unwrap());
    drop(opened);
    fs::rename(get_path("log/checkpoint"), get_path("log/checkpoint.pending")).unwrap();
    fs::write(get_path("log/checkpoint"), old_copy).unwrap();
    if !is_ingested {
        fixture.list_files("").into_iter().for_each(|path| fs::remove_file(path).unwrap());
        old_files.into_iter().for_each(|(contents, path)| fs::write(path, contents).unwrap());
    }
}

/// Flips a bit of `state` in the newest table file, and returns its offset.
fn damage_state(fixture: &Fixture, state: &[u8]) -> usize {
    let path = fixture.get_newest_table();
    let offset = fs::read(&path).unwrap().windows(state.len()).position(|bytes| bytes == state).unwrap();
    flip_bit(&path, offset as u64);
    offset
}

#[test]
fn test_store_with_a_damaged_metadata_block_opens_at_the_checkpoint_that_it_holds() {
    for (is_ingested, expected_state) in [(false, STATE), (true, NEW_STATE)] {
        let fixture = Fixture::with_rocksdb();
        interrupt_checkpoint(&fixture, is_ingested);
        damage_state(&fixture, &expected_state);
        for _ in 0..2 {
            assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(expected_state.clone()));
        }
        assert!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()) < 40);
    }
}

#[test]
fn test_crash_during_the_checkpoint_after_the_discard_of_the_metadata_costs_no_store() {
    for (is_ingested, expected_state) in [(false, STATE), (true, NEW_STATE)] {
        let fixture = Fixture::with_rocksdb();
        let path = fixture.get_newest_table();
        let offset = damage_state(&fixture, &STATE);
        let mut opened = fixture.open_storage().unwrap();
        wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
        wait_until(&mut opened, |_| fs::read(&path).unwrap()[offset + 1] == 0);
        drop(opened);
        interrupt_checkpoint(&fixture, is_ingested);
        assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(expected_state));
    }
}

#[test]
fn test_store_that_matches_neither_copy_of_its_damaged_metadata_is_refused() {
    for has_pending_file in [false, true] {
        let fixture = Fixture::with_rocksdb();
        interrupt_checkpoint(&fixture, true);
        damage_state(&fixture, &NEW_STATE);
        let pending_path = fixture.directory.path().join("log/checkpoint.pending");
        if has_pending_file { fs::write(pending_path, b"") } else { fs::remove_file(pending_path) }.unwrap();
        let error = fixture.open_storage().err();
        assert!(matches!(error, Some(coppicedb_storage::OpenError::Damaged(_))), "error={error:?}");
    }
}
