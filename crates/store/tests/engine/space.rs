//! Merges and manifests on volumes with little free space.

use std::sync::Arc;

use coppicedb_storage::{Engine, SpaceId, WriteBuffer};
use coppicedb_store::memory::MemoryDirectory;
use coppicedb_store::{Compression, MemoryLimits, MergeStep, StoreConfig, StoreEngine, StoreSet};

use crate::backlog::ManualScheduler;
use crate::harness::read_contents;

const ITEM_COUNT: u32 = 2_000;
const VALUE_BYTES: usize = 2_000;
const MAX_MERGE_COUNT: usize = 500;

struct SpaceTest {
    directory: MemoryDirectory,
    config: StoreConfig,
    stores: Arc<StoreSet>,
    engine: StoreEngine,
}

impl SpaceTest {
    fn open(directory: MemoryDirectory, config: StoreConfig) -> Self {
        let limits = MemoryLimits { block_cache_bytes: 0, table_bytes: u64::MAX, lost_key_bytes: 0 };
        let (shared_directory, copy) = (Arc::new(directory.clone()), Box::new(directory.clone()));
        let stores = StoreSet::open(shared_directory, copy, config.clone(), limits).unwrap();
        let engine = StoreEngine::new(Arc::clone(&stores), Box::new(ManualScheduler));
        engine.confirm_recovery().unwrap();
        Self { directory, config, stores, engine }
    }

    /// Returns a store whose large values are in uncompressed bases of `max_base_bytes`.
    fn create_loaded(max_base_bytes: u64) -> Self {
        let config = StoreConfig {
            block_bytes: 1 << 10,
            max_base_bytes,
            min_delta_bytes: max_base_bytes / 2,
            merge_read_bytes: 8 << 10,
            compression: Compression::Never,
            ..StoreConfig::default()
        };
        let test = Self::open(MemoryDirectory::new(1), StoreConfig { checkpoint_table_count: 1, ..config.clone() });
        test.write_changes(|changes| {
            (0..ITEM_COUNT).for_each(|index| changes.put(SpaceId(0), &(index << 8).to_be_bytes(), &[7; VALUE_BYTES]));
        });
        test.run_merges();
        test.restart_with(config)
    }

    fn restart_with(self, config: StoreConfig) -> Self {
        self.directory.lose_power();
        Self::open(self.directory, config)
    }

    fn restart_store(self) -> Self {
        let config = self.config.clone();
        self.restart_with(config)
    }

    fn write_changes(&self, change: impl FnOnce(&mut WriteBuffer)) {
        let mut changes = WriteBuffer::default();
        change(&mut changes);
        self.engine.write_checkpoint(&changes, b"").unwrap();
    }

    /// Writes tombstones for tiny items between the large ones, which no table has.
    fn delete_tiny_items(&self) {
        self.write_changes(|changes| {
            (0..2 * ITEM_COUNT).for_each(|index| changes.delete(SpaceId(0), &((index << 7) + 1).to_be_bytes()));
        });
    }

    fn set_free_bytes(&self, free_bytes: u64) {
        self.directory.set_capacity(self.directory.sum_used_bytes() + free_bytes);
    }

    /// Runs merges until none is due. Returns the number of those that failed, and the most space that the files took.
    fn run_merges(&self) -> (usize, u64) {
        let (mut failure_count, mut max_used_bytes) = (0, 0);
        for _ in 0..MAX_MERGE_COUNT {
            let Some(mut merge) = self.stores.begin_merge(true) else { return (failure_count, max_used_bytes) };
            let mut step = MergeStep::Continue;
            while step == MergeStep::Continue {
                step = merge.run_step();
                max_used_bytes = max_used_bytes.max(self.directory.sum_used_bytes());
            }
            failure_count += usize::from(step == MergeStep::Failed);
        }
        panic!("the merges do not end: failure_count={failure_count}");
    }

    fn count_items(&self) -> u32 {
        read_contents(&self.engine).unwrap().len() as u32
    }
}

#[test]
fn test_tombstones_of_tiny_items_beside_large_ones_start_no_merge_that_exceeds_the_free_space() {
    let test = SpaceTest::create_loaded(64 << 10);
    test.delete_tiny_items();
    let used_bytes = test.directory.sum_used_bytes();
    test.set_free_bytes(used_bytes / 3);
    test.stores.begin_merge(true).unwrap().run_step();
    let test = test.restart_store();
    let (failure_count, max_used_bytes) = test.run_merges();
    assert_eq!((failure_count, test.count_items()), (0, ITEM_COUNT));
    assert!(max_used_bytes < used_bytes * 9 / 8, "used_bytes={used_bytes}, max_used_bytes={max_used_bytes}");
}

#[test]
fn test_merge_that_exceeds_its_estimate_is_abandoned_before_the_volume_is_full_and_waits_for_more_space() {
    const FREE_BYTES: u64 = 400 << 10;
    let mut test = SpaceTest::create_loaded(1 << 20);
    test.delete_tiny_items();
    let used_bytes = test.directory.sum_used_bytes();
    test.set_free_bytes(FREE_BYTES);
    for _ in 0..2 {
        let (failure_count, max_used_bytes) = test.run_merges();
        assert!((1..20).contains(&failure_count), "failure_count={failure_count}");
        assert!(max_used_bytes < used_bytes + FREE_BYTES * 15 / 16, "max_used_bytes={max_used_bytes}");
        assert_eq!(test.run_merges().0, 0);
        test = test.restart_store();
    }
    test.run_merges();
    test.set_free_bytes(4 * FREE_BYTES);
    assert!(test.stores.begin_merge(true).is_some());
    assert_eq!((test.run_merges().0, test.count_items()), (0, ITEM_COUNT));
}

#[test]
fn test_deletions_free_a_volume_that_has_no_space_for_a_whole_base() {
    let test = SpaceTest::create_loaded(1 << 20);
    test.write_changes(|changes| {
        let indexes = (0..ITEM_COUNT).filter(|index| index % 10 != 0);
        indexes.for_each(|index| changes.delete(SpaceId(0), &(index << 8).to_be_bytes()));
    });
    let used_bytes = test.directory.sum_used_bytes();
    test.set_free_bytes(200 << 10);
    let test = test.restart_store();
    assert_eq!((test.run_merges().0, test.count_items()), (0, ITEM_COUNT / 10));
    assert!(test.directory.sum_used_bytes() < used_bytes / 5, "used_bytes={}", test.directory.sum_used_bytes());
}

#[test]
fn test_uncompressed_bases_are_compressed_once_the_free_space_nears_the_reserve() {
    const RESERVED_BYTES: u64 = 512 << 10;
    let test = SpaceTest::create_loaded(64 << 10);
    let compression = Compression::WhenHalfFull;
    let config = StoreConfig { compression, reserved_disk_bytes: RESERVED_BYTES, ..test.config.clone() };
    let test = test.restart_with(config);
    test.set_free_bytes(3 * RESERVED_BYTES);
    assert!(test.stores.begin_merge(true).is_none());
    let used_bytes = test.directory.sum_used_bytes();
    test.set_free_bytes(RESERVED_BYTES / 2);
    let mut merge = test.stores.begin_merge(true).unwrap();
    merge.run_step();
    assert!(test.engine.get_status().unwrap().is_compacting);
    drop(merge);
    assert!(!test.engine.get_status().unwrap().is_compacting);
    let test = test.restart_store();
    assert_eq!((test.run_merges().0, test.count_items()), (0, ITEM_COUNT));
    assert!(test.directory.sum_used_bytes() <= used_bytes - RESERVED_BYTES);
}

#[test]
fn test_manifest_files_shrink_after_a_checkpoint_with_a_large_state() {
    let test = SpaceTest::open(MemoryDirectory::new(1), StoreConfig::default());
    for size_bytes in [4 << 20, 4 << 20, 100] {
        test.engine.write_checkpoint(&WriteBuffer::default(), &vec![1; size_bytes]).unwrap();
    }
    assert!(test.directory.sum_used_bytes() < 64 << 10, "used_bytes={}", test.directory.sum_used_bytes());
    assert_eq!(test.restart_store().engine.read_metadata().unwrap().unwrap().len(), 100);
}

#[test]
fn test_store_starts_on_a_full_volume_after_its_manifest_could_not_grow() {
    for free_mib in 1..20 {
        let test = SpaceTest::open(MemoryDirectory::new(1), StoreConfig::default());
        test.set_free_bytes(free_mib << 20);
        let used_bytes = test.directory.sum_used_bytes();
        let result = test.engine.write_checkpoint(&WriteBuffer::default(), &vec![1; 4 << 20]);
        assert!(result.is_ok() || test.directory.sum_used_bytes() == used_bytes, "free_mib={free_mib}");
        test.set_free_bytes(0);
        assert_eq!(test.restart_store().engine.read_metadata().unwrap().is_some(), result.is_ok());
    }
}
