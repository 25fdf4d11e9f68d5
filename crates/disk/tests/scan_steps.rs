//! Tests of scans whose steps reach their limit of work in the engine.

mod interception;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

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
fn test_scan_beyond_the_last_key_does_not_read_large_metadata_or_values() {
    const LARGE_BYTES: usize = 2 << 20;
    // `ScanStep::work` omits the first block of each table, so the test also counts the bytes that the kernel returns.
    let read_bytes = Arc::new(AtomicU64::new(0));
    let counter = Arc::clone(&read_bytes);
    let count_bytes = move |call: &interception::Call| {
        if call.thread_name != "merge" && !interception::is_scrubber_read(call) {
            counter.fetch_add(call.arguments[2], Ordering::SeqCst);
        }
        None
    };
    interception::intercept_calls(libc::SYS_pread64, count_bytes, || {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        let engine = open_disk(path, path, 1 << 20, TableIo::Buffered, Default::default()).unwrap().engine;
        engine.confirm_recovery().unwrap();
        let metadata = vec![7; LARGE_BYTES];
        let mut large_value = vec![0; LARGE_BYTES];
        fastrand::Rng::with_seed(0).fill(&mut large_value);
        let scan_range = |space, range: &KeyRange, direction| {
            read_bytes.store(0, Ordering::SeqCst);
            let mut key_count = 0;
            let mut count_key = |_: &[u8], _: &[u8]| {
                key_count += 1;
                true
            };
            let step = engine.scan_step(space, range, direction, 1 << 20, &mut count_key).unwrap();
            (key_count, step.work, read_bytes.load(Ordering::SeqCst))
        };
        // These are enough checkpoints for merges.
        for number in 0..30u32 {
            let mut changes = WriteBuffer::default();
            changes.put(SPACE, &number.to_be_bytes(), b"value");
            if number == 15 {
                changes.put(SpaceId(3), b"large", &large_value);
            }
            engine.write_checkpoint(&changes, &metadata).unwrap();
            let later_keys = KeyRange { start: Key::copy_from_slice(&(number + 1).to_be_bytes()), ..KeyRange::ALL };
            for (space, range) in [(SPACE, &later_keys), (SpaceId(2), &KeyRange::ALL), (SpaceId(4), &KeyRange::ALL)] {
                for direction in [Direction::Forward, Direction::Backward] {
                    let (key_count, work, size_bytes) = scan_range(space, range, direction);
                    assert!(
                        key_count == 0 && work < 1_000 && size_bytes < 64 << 10,
                        "number={number}, {space:?}, {direction:?}: key_count={key_count}, work={work}, \
                         size_bytes={size_bytes}"
                    );
                }
            }
            assert_eq!(engine.find_space(SpaceId(2)).unwrap(), (number >= 15).then_some(SpaceId(3)));
            assert_eq!(engine.find_space(SpaceId(4)).unwrap(), None);
        }
        let (key_count, _, size_bytes) = scan_range(SpaceId(3), &KeyRange::ALL, Direction::Forward);
        assert!(key_count == 1 && size_bytes >= LARGE_BYTES as u64, "key_count={key_count}, size_bytes={size_bytes}");
        assert_eq!(engine.read_metadata().unwrap().as_deref(), Some(&metadata[..]));
    });
}
