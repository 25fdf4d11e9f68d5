//! Scans of one hash key that the item cache answers.

use coppicedb_model::{Direction, Key, KeyRange, POSITION_BYTES};
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::StoreModel;
use coppicedb_storage::{SpaceId, Storage, StorageConfig};

use crate::{complete_checkpoint, create_config};

const SPACE: SpaceId = SpaceId(1);
const PREFIX: [u8; POSITION_BYTES + 1] = [7; _];

fn build_key(index: u16) -> Key {
    [&PREFIX[..], &index.to_be_bytes()].concat().into()
}

/// Returns the number of entries of the hash key, and whether the cache answered.
fn scan_hash_key(storage: &mut Storage) -> (usize, bool) {
    let mut entry_count = 0;
    let cached_count = storage.get_statistics().cached_scan_count;
    storage.scan(SPACE, &KeyRange::from_prefix(&PREFIX), Direction::Forward, &mut |_, _| {
        entry_count += 1;
        true
    });
    (entry_count, storage.get_statistics().cached_scan_count > cached_count)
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
