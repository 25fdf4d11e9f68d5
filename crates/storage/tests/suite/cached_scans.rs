//! Scans of one hash key that the item cache answers.

use coppicedb_model::{Direction, Key, KeyRange, POSITION_BYTES};
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::StoreModel;
use coppicedb_storage::{ScanExtent, SpaceId, Storage, StorageConfig};

use crate::{complete_checkpoint, create_config};

const SPACE: SpaceId = SpaceId(1);
const PREFIX: [u8; POSITION_BYTES + 1] = [7; _];

fn build_key(index: u16) -> Key {
    [&PREFIX[..], &index.to_be_bytes()].concat().into()
}

/// Returns the number of visited entries, which is at most `limit`, and whether the cache answered.
fn scan_range(storage: &mut Storage, range: &KeyRange, direction: Direction, limit: usize) -> (usize, bool) {
    let mut entry_count = 0;
    let cached_count = storage.get_statistics().cached_scan_count;
    storage.scan(SPACE, range, direction, &mut |_, _| {
        entry_count += 1;
        entry_count < limit
    });
    (entry_count, storage.get_statistics().cached_scan_count > cached_count)
}

fn scan_hash_key(storage: &mut Storage) -> (usize, bool) {
    scan_range(storage, &KeyRange::from_prefix(&PREFIX), Direction::Forward, usize::MAX)
}

/// Returns a storage whose engine has one hash key that is too long for a key list.
fn open_long_hash_key(is_cold: bool) -> Storage {
    let disk = MemoryDisk::new(1);
    disk.set_cold(is_cold);
    let config = StorageConfig { cache_bytes: 1 << 20, max_scan_step_work: 1_000, ..create_config() };
    let mut opened = Storage::open(disk.create_disk(), config).unwrap();
    (0..1_000).for_each(|index| opened.storage.put(SPACE, &build_key(index), b"value"));
    complete_checkpoint(&mut opened, "state");
    opened.storage
}

/// Both ends with a limit, and a sort key condition. Each has 10 entries.
fn list_partial_scans() -> [(KeyRange, Direction, usize); 3] {
    [
        (KeyRange::from_prefix(&PREFIX), Direction::Forward, 10),
        (KeyRange::from_prefix(&PREFIX), Direction::Backward, 10),
        (KeyRange { start: build_key(500), end: build_key(510) }, Direction::Backward, usize::MAX),
    ]
}

#[test]
fn test_partial_scans_of_one_hash_key_stay_cached_together() {
    let storage = &mut open_long_hash_key(false);
    for is_cached in [false, true] {
        for (range, direction, limit) in list_partial_scans() {
            assert_eq!(scan_range(storage, &range, direction, limit), (10, is_cached), "range={range:?}");
        }
    }
    let range = KeyRange::from_prefix(&PREFIX);
    storage.insert_new(SPACE, &build_key(1_000), b"value");
    assert_eq!(scan_range(storage, &range, Direction::Backward, 11), (11, true));
    storage.delete(SPACE, &build_key(0));
    let results = [(); 2].map(|()| scan_range(storage, &range, Direction::Forward, 10));
    assert_eq!(results, [(10, false), (10, true)]);
}

#[test]
fn test_partial_scan_is_prefetched_once() {
    let storage = &mut open_long_hash_key(true);
    for needs_prefetch in [true, false] {
        for (range, direction, limit) in list_partial_scans() {
            let extent = ScanExtent {
                range: range.clone(),
                direction,
                max_entry_count: limit,
                max_size_bytes: 999,
                measure_value: <[u8]>::len,
            };
            assert_eq!(storage.prefetch_range(SPACE, || extent, (0, 0)), needs_prefetch, "range={range:?}");
            let events: Vec<_> = storage.take_prefetch_jobs().map(|job| job.run()).collect();
            events.into_iter().for_each(|event| storage.handle_event(event));
            assert_eq!(scan_range(storage, &range, direction, limit), (10, true), "range={range:?}");
        }
    }
}

#[test]
fn test_cached_range_follows_writes_until_it_grows_too_long() {
    let config = StorageConfig { cache_bytes: 1 << 20, ..create_config() };
    let mut opened = Storage::open(MemoryDisk::new(1).create_disk(), config).unwrap();
    (0..10).for_each(|index| opened.storage.put(SPACE, &build_key(index), b"value"));
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    assert_eq!([scan_hash_key(storage), scan_hash_key(storage)], [(10, false), (10, true)]);

    storage.insert_new(SPACE, &build_key(10), b"value");
    storage.put(SPACE, &build_key(11), b"value");
    storage.delete(SPACE, &build_key(0));
    assert_eq!(scan_hash_key(storage), (11, true));
    assert_eq!((storage.get(SPACE, &build_key(12)), storage.get_statistics().engine_read_count), (None, 0));

    storage.delete_range(SPACE, &KeyRange { start: build_key(2), end: build_key(4) });
    assert_eq!([scan_hash_key(storage), scan_hash_key(storage)], [(9, false), (9, true)]);

    (100..400).for_each(|index| storage.put(SPACE, &build_key(index), b"value"));
    assert_eq!([scan_hash_key(storage), scan_hash_key(storage)], [(309, false); 2]);
}

#[test]
fn test_cached_scans_match_the_model() {
    for cache_bytes in [3_000, 10_000, 1 << 20] {
        let mut rng = fastrand::Rng::with_seed(cache_bytes);
        let mut model = StoreModel::default();
        let config = StorageConfig { cache_bytes, ..create_config() };
        let mut opened = Storage::open(MemoryDisk::new(1).create_disk(), config).unwrap();
        for index in 0..100_000 {
            model.apply_random_write(&mut opened.storage, &mut rng);
            (0..3).for_each(|_| model.check_random_reads(&mut opened.storage, &mut rng));
            if index % 100 == 0 {
                complete_checkpoint(&mut opened, "state");
            }
        }
        assert!(opened.storage.get_statistics().cached_scan_count > 500, "cache_bytes={cache_bytes}");
    }
}
