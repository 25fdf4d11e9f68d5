//! Tests of scans whose steps reach their limit of work in the engine.

mod interception;

use bytes::Bytes;
use coppicedb_disk::{TableIo, open_disk};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::model_check::{StoreModel, collect_keys_in_steps};
use coppicedb_storage::{Opened, SpaceId, Storage, StorageConfig, WriteBuffer};
use tempfile::TempDir;

const BUDGET_BYTES: u64 = 256 << 20;
const SPACE: SpaceId = SpaceId(1);

fn open_storage(directory: &TempDir, table_io: TableIo, max_scan_step_work: usize) -> Opened {
    let max_skipped_key_count = usize::MAX;
    let config =
        StorageConfig { max_scan_step_work, max_skipped_key_count, ..StorageConfig::from_memory_budget(BUDGET_BYTES) };
    Storage::open(
        open_disk(directory.path(), directory.path(), BUDGET_BYTES, table_io, Default::default()).unwrap(),
        config,
    )
    .unwrap()
}

fn write_checkpoint(opened: &mut Opened) {
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    assert_eq!(opened.storage.get_failure(), None);
}

#[test]
fn test_step_passes_few_deleted_keys_and_few_bytes_of_their_values() {
    interception::run_without_merges(|_| {
        for (table_io, key_count, value_bytes) in
            [(TableIo::Buffered, 50_000u32, 10), (TableIo::Buffered, 400, 100_000), (TableIo::Direct, 400, 100_000)]
        {
            let directory = tempfile::tempdir().unwrap();
            let mut opened = open_storage(&directory, table_io, 1_000);
            (0..key_count).for_each(|number| opened.storage.put(SPACE, &number.to_be_bytes(), &vec![7; value_bytes]));
            write_checkpoint(&mut opened);
            for number in (0..key_count).filter(|number| *number != key_count / 2) {
                opened.storage.delete(SPACE, &number.to_be_bytes());
            }
            write_checkpoint(&mut opened);
            for direction in [Direction::Forward, Direction::Backward] {
                let (keys, step_count) = collect_keys_in_steps(&mut opened.storage, SPACE, &KeyRange::ALL, direction);
                assert_eq!(keys, [Key::copy_from_slice(&(key_count / 2).to_be_bytes())]);
                assert!(
                    (10..200).contains(&step_count),
                    "key_count={key_count}, {direction:?}, step_count={step_count}"
                );
            }
        }
    });
}

#[test]
fn test_store_matches_the_model_with_any_limit_of_work() {
    for (seed, max_scan_step_work) in [1, 2, 3, 5, 8, 13, 21, 140].into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let table_io = [TableIo::Buffered, TableIo::Direct][seed % 2];
        let mut rng = fastrand::Rng::with_seed(seed as u64);
        let mut model = StoreModel::default();
        let mut opened = open_storage(&directory, table_io, max_scan_step_work);
        for _ in 0..30 {
            let snapshot = opened.storage.create_snapshot(SpaceId::ALL);
            let snapshot_model = model.clone();
            opened.storage.begin_checkpoint(Bytes::new()).unwrap();
            for _ in 0..rng.usize(..150) {
                model.apply_random_write(&mut opened.storage, &mut rng);
                (0..4).for_each(|_| model.check_random_reads(&mut opened.storage, &mut rng));
            }
            opened.run_jobs();
            snapshot_model.check_snapshot(&snapshot, &SpaceId::ALL, 100);
        }
        model.check_contents(&opened.storage);
    }
}

#[test]
fn test_scan_beyond_the_last_key_does_not_read_large_metadata() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_disk(directory.path(), directory.path(), 1 << 20, TableIo::Buffered, Default::default()).unwrap();
    let engine = disk.engine;
    engine.confirm_recovery().unwrap();
    let metadata = vec![7; 2 << 20];
    // These are enough checkpoints for merges.
    for number in 0..30u32 {
        let mut changes = WriteBuffer::default();
        changes.put(SPACE, &number.to_be_bytes(), b"value");
        engine.write_checkpoint(&changes, &metadata).unwrap();
        for direction in [Direction::Forward, Direction::Backward] {
            let step = engine.scan_step(SpaceId(2), &KeyRange::ALL, direction, 1 << 20, &mut |_, _| true).unwrap();
            assert!(step.work < 1_000, "number={number}, direction={direction:?}, work={}", step.work);
        }
        assert_eq!(engine.find_space(SpaceId(2)).unwrap(), None);
    }
    assert_eq!(engine.read_metadata().unwrap().as_deref(), Some(&metadata[..]));
}
