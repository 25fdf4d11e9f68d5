//! Copies one store to another engine as files, under merges, damage, crashes and a lack of space.

use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES, Engine, Export, ImportError, SpaceId, StorageError};
use coppicedb_store::directory::{Directory, FileName, IoPurpose, ReadRequest};

use crate::harness::{Model, TestStore, open_engine, read_contents};

const SOURCE_SPACES: Range<SpaceId> = SpaceId(256)..SpaceId(512);
const TARGET_SPACES: Range<SpaceId> = SpaceId(1_024)..SpaceId(1_280);

fn export_store(source: &TestStore) -> Option<Export> {
    Arc::clone(&source.engine).export_spaces(SOURCE_SPACES)
}

/// Returns the exported keys of `source` as their import has them.
fn build_imported_model(source: &TestStore) -> Model {
    let entries = source.model.iter().filter(|((space, _), _)| SOURCE_SPACES.contains(space));
    let shift_space = |space: SpaceId| SpaceId(space.0 - SOURCE_SPACES.start.0 + TARGET_SPACES.start.0);
    entries.map(|((space, key), value)| ((shift_space(*space), key.clone()), value.clone())).collect()
}

/// Copies in chunks of `chunk_bytes`, releases what was verified, and reports damage, as two nodes do.
fn copy_store(export: &Export, target: &TestStore, chunk_bytes: usize) -> Result<(), ImportError> {
    let mut import = Arc::clone(&target.engine).begin_import(TARGET_SPACES);
    let size_bytes = export.get_size_bytes();
    for start in (0..size_bytes).step_by(chunk_bytes) {
        let end = size_bytes.min(start + chunk_bytes as u64);
        let result = import.append_bytes(&export.read_bytes(start..end)?);
        if let Err(ImportError::DamagedStream { offset }) = result {
            export.report_damage(offset);
        }
        assert_eq!(result.clone()?.is_none(), end == size_bytes);
        result?.inspect(|&verified_bytes| export.release_bytes(verified_bytes));
    }
    Ok(())
}

#[test]
fn test_copy_equals_the_store_at_its_export_and_frees_the_replaced_files() {
    for seed in 0..30 {
        let [mut source, mut target] = [seed, seed + 100].map(TestStore::create_aged);
        let export = export_store(&source).unwrap();
        target.model.extend(build_imported_model(&source));
        for _ in 0..15 {
            source.write_random_checkpoint();
            source.finish_background_work();
        }
        assert!(export.measure_obsolete_bytes() > 0, "seed={seed}");
        copy_store(&export, &target, [1, 7, 100, 1 << 20][seed as usize % 4]).unwrap();
        drop(export);
        target.disk.lose_power();
        target.engine = open_engine(&target.disk);
        for store in [&source, &target] {
            store.finish_background_work();
            store.check_contents();
            assert_eq!(store.scrub_files(), [], "seed={seed}");
            assert!(!store.disk.scrub_engine(), "seed={seed}");
        }
    }
}

/// Gives each table file and key file an unused end that holds stale frames, as a reused file can have.
fn extend_files(directory: &dyn Directory) {
    for name in directory.list_files().unwrap().into_iter().filter(|name| !matches!(name, FileName::Manifest(_))) {
        let file = directory.open_file(name).unwrap();
        let mut buffer = AlignedBuffer::default();
        let blocks = buffer.get_blocks((file.get_size_bytes() as usize).next_multiple_of(BLOCK_BYTES));
        let mut requests = [ReadRequest::new(&*file, 0, blocks)];
        directory.read_batch(&mut requests, IoPurpose::Request);
        let [ReadRequest { buffer, result, .. }] = requests;
        directory.overwrite_file(name, &buffer[..result.unwrap()].repeat(2)).unwrap();
    }
}

#[test]
fn test_files_with_unused_ends_are_read_verified_copied_and_merged() {
    for seed in 0..10 {
        let mut source = TestStore::create_aged(seed).open_copy(|directory| extend_files(directory));
        assert_eq!(read_contents(&*source.engine).as_ref(), Ok(&source.model), "seed={seed}");
        assert_eq!(source.scrub_files(), [], "seed={seed}");
        assert!(!source.disk.scrub_engine(), "seed={seed}");
        let mut target = TestStore::new(seed + 100);
        target.model = build_imported_model(&source);
        copy_store(&export_store(&source).unwrap(), &target, 100).unwrap();
        target.check_contents();
        for _ in 0..15 {
            source.write_random_checkpoint();
            source.finish_background_work();
        }
        assert_eq!(read_contents(&*source.engine).as_ref(), Ok(&source.model), "seed={seed}");
    }
}

#[test]
fn test_import_rejects_each_changed_byte() {
    let (source, target) = (TestStore::create_aged(1), TestStore::new(2));
    let export = export_store(&source).unwrap();
    let stream = export.read_bytes(0..export.get_size_bytes()).unwrap();
    for index in 0..stream.len() {
        let mut bytes = stream.to_vec();
        bytes[index] ^= 1;
        let result = Arc::clone(&target.engine).begin_import(TARGET_SPACES).append_bytes(&bytes);
        // A header that claims more than the stream's length never ends.
        let is_rejected = matches!(result, Err(ImportError::DamagedStream { offset }) if offset <= index.max(8) as u64);
        assert!(is_rejected || (index < 8 && result == Ok(Some(8))), "index={index}, result={result:?}");
        target.finish_background_work();
        target.check_contents();
    }
}

#[test]
fn test_damaged_file_is_not_copied_until_it_is_rewritten() {
    let intact_source = TestStore::create_aged(3);
    let mut failure_count = 0;
    for name in intact_source.list_table_numbers().into_iter().flat_map(|n| [FileName::Table(n), FileName::Keys(n)]) {
        for offset in [0, intact_source.measure_file(name) - 1] {
            let (source, mut target) = (intact_source.open_copy(|_| {}), TestStore::new(4));
            source.get_directory().corrupt_bytes(name, offset..offset + 1);
            if copy_store(&export_store(&source).unwrap(), &target, 50).is_err() {
                failure_count += 1;
                assert!(export_store(&source).is_none(), "the damage of file={name} was not reported");
                source.finish_background_work();
                let ranges = source.engine.take_damaged_ranges();
                if !ranges.is_empty() {
                    assert!(export_store(&source).is_none(), "file={name} has a reported block");
                    continue;
                }
                copy_store(&export_store(&source).unwrap(), &target, 50).unwrap();
            }
            target.model = build_imported_model(&source);
            target.finish_background_work();
            target.check_contents();
        }
    }
    assert!(failure_count >= 3, "failure_count={failure_count}");
}

#[test]
fn test_store_with_a_discarded_block_is_not_exported() {
    let source = TestStore::create_aged(5);
    assert!(source.disk.damage_block(|space, _| SOURCE_SPACES.contains(&space)));
    let ranges = source.scrub_files();
    // The rewrite of the table lacks space.
    source.get_directory().set_capacity(source.get_directory().sum_used_bytes());
    ranges.iter().for_each(|range| source.engine.discard_damaged_range(range.id));
    source.finish_background_work();
    assert!(read_contents(&*source.engine).is_ok() && export_store(&source).is_none());
    source.get_directory().set_capacity(1 << 40);
    source.finish_background_work();
    assert!(export_store(&source).is_some());
}

#[test]
fn test_import_that_fails_at_any_operation_leaves_all_of_its_store_or_nothing() {
    let source = TestStore::create_aged(6);
    for kind in [ErrorKind::Other, ErrorKind::StorageFull] {
        for operation_count in 0.. {
            let mut target = TestStore::new(operation_count);
            target.get_directory().fail_after(operation_count, kind);
            let result = copy_store(&export_store(&source).unwrap(), &target, 300);
            assert!(!matches!(result, Err(ImportError::Storage(StorageError::Damaged(_)))), "result={result:?}");
            target.disk.lose_power();
            target.get_directory().stop_failing();
            target.engine = open_engine(&target.disk);
            if result.is_ok() || target.engine.get_status().unwrap().used_bytes > 0 {
                target.model = build_imported_model(&source);
            }
            target.check_contents();
            assert_eq!(target.scrub_files(), [], "operation_count={operation_count}");
            if result.is_ok() {
                break;
            }
        }
    }
}
