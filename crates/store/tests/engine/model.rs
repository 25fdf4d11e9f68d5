//! Compares the whole storage on this engine with the reference model.

use bytes::Bytes;
use coppicedb_storage::model_check::{StoreModel, generate_spaces};
use coppicedb_storage::{Engine, SpaceId, Storage, StorageConfig};
use coppicedb_store::StoreConfig;
use coppicedb_store::memory::StoreDisk;
use fastrand::Rng;

use crate::harness::{SPACES, TestStore, create_key, list_keys};

#[test]
fn test_storage_matches_the_model_across_merges_snapshots_and_power_losses() {
    for seed in 0..60 {
        println!("seed={seed}");
        let mut rng = Rng::with_seed(seed);
        let disk = StoreDisk::new(seed, StoreConfig::for_tests(seed));
        let config = StorageConfig {
            segment_bytes: 16 << 10,
            max_skipped_key_count: 2,
            max_scan_step_work: rng.usize(1..20),
            ..StorageConfig::from_memory_budget(1 << 20)
        };
        let mut durable_model = StoreModel::default();
        for _ in 0..3 {
            let mut opened = Storage::open(disk.open_disk().unwrap(), config.clone()).unwrap();
            let mut model = durable_model.clone();
            model.check_contents(&opened.storage);
            let mut snapshots = Vec::new();
            for _ in 0..800 {
                model.apply_random_write(&mut opened.storage, &mut rng);
                model.check_random_reads(&mut opened.storage, &mut rng);
                match rng.u8(..100) {
                    0 => {
                        let spaces = generate_spaces(&mut rng);
                        snapshots.push((opened.storage.create_snapshot(spaces.clone()), spaces, model.clone()));
                    }
                    1..6 => {
                        opened.storage.begin_checkpoint(Bytes::new()).unwrap();
                        opened.run_jobs();
                        durable_model = model.clone();
                    }
                    6..20 => _ = disk.run_background_steps(rng.usize(1..8)),
                    _ => {}
                }
            }
            for (snapshot, spaces, model) in snapshots {
                model.check_snapshot(&snapshot, &spaces, rng.usize(1..200));
            }
            drop(opened);
            disk.lose_power();
        }
    }
}

#[test]
fn test_batch_of_keys_of_several_stores_matches_the_model() {
    for seed in 0..20 {
        let store = TestStore::create_aged(seed);
        let keys: Vec<_> = list_keys().chain(list_keys().map(|(_, key)| (SpaceId(1 << 20), key)).take(1)).collect();
        let batch: Vec<_> = keys.iter().map(|(space, key)| (*space, &key[..])).collect();
        let expected: Vec<_> = keys.iter().map(|key| Ok(store.model.get(key).cloned())).collect();
        assert_eq!(store.engine.get_values(&batch), expected, "seed={seed}");
    }
}

#[test]
fn test_size_estimates_of_adjacent_ranges_add_up() {
    let store = TestStore::create_aged(1);
    let estimate = |start: SpaceId, end: SpaceId| store.engine.estimate_size_bytes((start, &[]), (end, &[]));
    let total_bytes = estimate(SpaceId::ALL.start, SpaceId::ALL.end);
    assert_eq!(SPACES.map(|space| estimate(space, SpaceId(space.0 + 1))).iter().sum::<u64>(), total_bytes);
    assert!((1..store.engine.get_status().unwrap().used_bytes).contains(&total_bytes), "total_bytes={total_bytes}");
    assert_eq!(estimate(SpaceId(512), SpaceId(0)), 0);
}

#[test]
fn test_key_that_the_filters_exclude_needs_no_prefetch() {
    let disk = StoreDisk::new(1, StoreConfig::default());
    disk.set_cold(true);
    let mut opened = Storage::open(disk.open_disk().unwrap(), StorageConfig::from_memory_budget(1 << 20)).unwrap();
    opened.storage.put(SPACES[0], &create_key(0), b"old");
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    let storage = &mut opened.storage;
    assert!(storage.prefetch_values(SPACES[0], &mut [&create_key(0)].into_iter(), (0, 0)));
    assert!(!storage.prefetch_values(SPACES[0], &mut [&create_key(1)].into_iter(), (0, 1)));
    assert_eq!((storage.get(SPACES[0], &create_key(1)), storage.get_statistics().engine_read_count), (None, 0));

    // Otherwise the item cache would answer.
    storage.evict_spaces(SpaceId::ALL);
    storage.put(SPACES[0], &create_key(1), b"new");
    storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    assert_eq!(opened.storage.get(SPACES[0], &create_key(1)), Some("new".into()));
}
