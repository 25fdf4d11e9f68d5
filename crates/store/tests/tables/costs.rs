//! The number of reads of each kind of request, and the disk space and writes of the merges.

use coppicedb_model::{Direction, Key, KeyRange, TableId, build_key, get_hash_prefix};
use coppicedb_storage::{ReadAhead, ScanExtent, SpaceId, WriteBuffer};
use coppicedb_store::merge::{MergeJob, measure_backlog};
use coppicedb_store::read::{BlockCache, get_values, read_range, scan_extent, scan_step};
use coppicedb_store::{Compression, StoreConfig};
use fastrand::Rng;

use crate::harness::TestStore;

const SPACE: SpaceId = SpaceId(1);
const SORT_KEY_COUNT: u32 = 20;
const VALUE_BYTES: usize = 500;

fn create_key(index: u32) -> Key {
    build_key(TableId(1), &(index / SORT_KEY_COUNT).to_be_bytes(), &(index % SORT_KEY_COUNT).to_be_bytes())
}

/// The default rules, with tables of 1/256 of the size.
fn create_store() -> TestStore {
    let config = StoreConfig {
        block_bytes: 2 << 10,
        max_base_bytes: 1 << 20,
        min_delta_bytes: 4 << 10,
        ..StoreConfig::default()
    };
    TestStore::new(0, config)
}

/// Writes a checkpoint for each 200 of `indexes`, and runs the merges that are due.
fn write_items(store: &mut TestStore, indexes: impl Iterator<Item = u32>, value: Option<&[u8]>) {
    for chunk in Vec::from_iter(indexes).chunks(200) {
        let mut buffer = WriteBuffer::default();
        for key in chunk.iter().map(|index| create_key(*index)) {
            match value {
                Some(value) => buffer.put(SPACE, &key, value),
                None => buffer.delete(SPACE, &key),
            }
        }
        store.write_checkpoint(&buffer);
        store.run_due_merges();
        store.remove_unused_files();
    }
}

fn create_aged_store(item_count: u32) -> TestStore {
    let mut store = create_store();
    let mut rng = Rng::with_seed(0);
    write_items(
        &mut store,
        (0..item_count).chain((0..item_count + 700).map(|_| rng.u32(..item_count))),
        Some(&[1; VALUE_BYTES]),
    );
    store.directory.take_counts();
    store
}

#[test]
fn test_batch_of_values_and_query_each_wait_for_the_disk_once() {
    let store = create_aged_store(10_000);
    assert!(store.layout.count_sorted_runs() >= 4);
    for index in 0..250 {
        let keys: Vec<_> = (0..4).map(|offset| create_key(index * 4 + offset)).collect();
        let values = get_values(&store.directory, &Vec::from_iter(keys.iter().map(|key| (&store.layout, 1, &key[..]))));
        assert!(values.iter().all(|value| matches!(value, Ok(Some(_)))));
    }
    let counts = store.directory.take_counts();
    assert!(counts.batch_count < 270 && counts.read_count < 1_020, "counts={counts:?}");

    (10_000..11_000).for_each(|index| assert_eq!(store.get_value(1, &create_key(index)), Ok(None)));
    let counts = store.directory.take_counts();
    assert!(counts.read_count < 30, "counts={counts:?}");

    for index in 0..100 {
        let range = KeyRange::from_prefix(get_hash_prefix(&create_key(index * SORT_KEY_COUNT)));
        let mut item_count = 0;
        let size = ReadAhead { max_bytes: 1 << 20, may_pause: false };
        let mut visit = |_: &[u8], _: &[u8]| {
            item_count += 1;
            true
        };
        read_range(&store.directory, &store.layout, (1, &range), size, &mut visit).unwrap();
        let counts = store.directory.take_counts();
        assert_eq!((item_count, counts.batch_count), (SORT_KEY_COUNT, 1));
        assert!(counts.read_count <= store.layout.count_sorted_runs() as u64);
    }
}

#[test]
fn test_query_with_overwritten_values_is_read_at_once_and_a_larger_one_not_at_all() {
    let size = ReadAhead { max_bytes: 3 * SORT_KEY_COUNT as usize * VALUE_BYTES, may_pause: false };
    for (table_count, value_bytes, expected_batch_count) in [(4, VALUE_BYTES, 1), (1, 4 * VALUE_BYTES, 0)] {
        let mut store = create_store();
        (0..table_count).for_each(|_| write_items(&mut store, 0..SORT_KEY_COUNT, Some(&vec![1; value_bytes])));
        store.directory.take_counts();
        let range = KeyRange::from_prefix(get_hash_prefix(&create_key(0)));
        read_range(&store.directory, &store.layout, (1, &range), size, &mut |_, _| true);
        assert_eq!(store.directory.take_counts().batch_count, expected_batch_count, "table_count={table_count}");
    }
}

#[test]
fn test_consecutive_pages_wait_for_the_disk_about_once_and_a_repeated_page_hardly_reads() {
    const PAGE_COUNT: u64 = 30;
    let store = create_aged_store(10_000);
    for (direction, max_entry_count, max_size_bytes) in [
        (Direction::Forward, usize::MAX, 200 * VALUE_BYTES),
        (Direction::Backward, usize::MAX, 200 * VALUE_BYTES),
        (Direction::Forward, 200, usize::MAX),
    ] {
        let cache = BlockCache::new(16 << 20);
        let measure_value = <[u8]>::len;
        let mut extent = ScanExtent { range: KeyRange::ALL, direction, max_entry_count, max_size_bytes, measure_value };
        let read_page = |extent: &ScanExtent| {
            let mut keys = Vec::new();
            let mut visit = |key: &[u8], _: &[u8]| {
                keys.push(Key::copy_from_slice(key));
                keys.len() < 200
            };
            scan_extent(&store.directory, &cache, &store.layout, (1, extent), usize::MAX, &mut visit).unwrap();
            assert_eq!(keys.len(), 200);
            (keys.pop().unwrap(), store.directory.take_counts())
        };
        let (mut batch_count, mut read_bytes, mut repeated_bytes) = (0, 0, 0);
        for _ in 0..PAGE_COUNT {
            let (last_key, counts) = read_page(&extent);
            batch_count += counts.batch_count;
            read_bytes += counts.read_bytes;
            repeated_bytes += read_page(&extent).1.read_bytes;
            extent.range = extent.range.split_at(&last_key, direction).1;
        }
        let page_bytes = PAGE_COUNT * 200 * VALUE_BYTES as u64;
        let message = format!("batch_count={batch_count}, read_bytes={read_bytes}, repeated_bytes={repeated_bytes}");
        assert!(batch_count < 2 * PAGE_COUNT && read_bytes < 3 * page_bytes, "{message}");
        assert!(repeated_bytes < page_bytes / 10, "{message}");
    }
}

#[test]
fn test_overwrites_keep_space_and_writes_within_bounds() {
    const ITEM_COUNT: u32 = 20_000;
    let mut store = create_aged_store(ITEM_COUNT);
    (store.checkpoint_bytes, store.merged_bytes) = (0, 0);
    let mut rng = Rng::with_seed(1);
    for _ in 0..20 {
        write_items(&mut store, (0..2_000).map(|_| rng.u32(..ITEM_COUNT)), Some(&[2; VALUE_BYTES]));
        let space_ratio = store.sum_table_bytes() as f64 / (f64::from(ITEM_COUNT) * VALUE_BYTES as f64);
        assert!(space_ratio < 1.5, "space_ratio={space_ratio}");
        let max_base_bytes = store.layout.iterate_bases().map(|table| table.get_record().data_bytes).max().unwrap();
        assert!(max_base_bytes < store.config.max_base_bytes * 33 / 32, "max_base_bytes={max_base_bytes}");
    }
    let write_ratio = 1.0 + store.merged_bytes as f64 / store.checkpoint_bytes as f64;
    assert!(write_ratio < 5.0, "write_ratio={write_ratio}");
}

#[test]
fn test_deletions_free_space_and_join_slices() {
    let mut store = create_aged_store(20_000);
    let (size_bytes, slice_count) = (store.sum_table_bytes(), store.layout.iterate_bases().count());
    store.conditions.is_idle = true;
    write_items(&mut store, (0..20_000).filter(|index| index % 10 != 0), None);
    assert!(store.sum_table_bytes() < size_bytes / 7, "before={size_bytes}, after={}", store.sum_table_bytes());
    assert!(store.layout.iterate_bases().count() <= slice_count / 3, "slice_count={slice_count}");
}

#[test]
fn test_small_values_that_replace_large_ones_free_space() {
    let mut store = create_store();
    write_items(&mut store, 0..10_000, Some(&[1; 20]));
    write_items(&mut store, 0..200, Some(&[1; 50_000]));
    store.conditions.is_idle = true;
    write_items(&mut store, 0..200, Some(&[1; 20]));
    assert!(store.sum_table_bytes() < 1 << 20, "size_bytes={}", store.sum_table_bytes());
}

#[test]
fn test_range_deletion_frees_covered_tables_on_a_full_volume_without_a_read() {
    let mut store = create_aged_store(10_000);
    let size_bytes = store.sum_table_bytes();
    let mut buffer = WriteBuffer::default();
    buffer.delete_range(SPACE, &TableId(1).get_range());
    store.write_checkpoint(&buffer);
    store.conditions.usage.free_bytes = 0;
    store.run_due_merges();
    assert_eq!(store.directory.take_counts().read_count, 0);
    assert!(store.sum_table_bytes() < 1_000, "before={size_bytes}, layout={:?}", store.layout);
}

#[test]
fn test_head_of_a_queue_takes_one_read_for_each_table_after_a_million_deletions() {
    const DELETED_COUNT: u32 = 1_000_000;
    let mut store = TestStore::new(0, StoreConfig::default());
    let mut write_entries = |indexes: std::ops::Range<u32>, is_deletion: bool| {
        let mut buffer = WriteBuffer::default();
        for key in indexes.map(u32::to_be_bytes) {
            if is_deletion { buffer.delete(SPACE, &key) } else { buffer.put(SPACE, &key, b"entry") }
        }
        store.write_checkpoint(&buffer);
    };
    write_entries(0..DELETED_COUNT + 1_000, false);
    (0..4).for_each(|index| write_entries(index * DELETED_COUNT / 4..(index + 1) * DELETED_COUNT / 4, true));
    let find_head = |store: &TestStore, max_work| {
        let mut head = None;
        let mut visit = |key: &[u8], _: &[u8]| head.replace(key.to_vec()).is_some();
        let range = (1, &KeyRange::ALL);
        let step =
            scan_step(&store.directory, &store.cache, &store.layout, range, Direction::Forward, max_work, &mut visit);
        (head, step.unwrap())
    };
    let (head, step) = find_head(&store, 8_192);
    assert!(head.is_none() && step.pause_key.is_some() && step.leading_deleted_count > 256, "step={step:?}");
    assert!(step.work < 8_400, "step={step:?}");

    // The owner answers such a count with a range deletion.
    let head_key = DELETED_COUNT.to_be_bytes();
    let mut buffer = WriteBuffer::default();
    buffer.delete_range(SPACE, &KeyRange { start: Key::EMPTY, end: Key::copy_from_slice(&head_key) });
    store.write_checkpoint(&buffer);
    store.reopen_tables();
    store.cache = BlockCache::new(1 << 20);
    store.directory.take_counts();
    let (head, step) = find_head(&store, 8);
    assert_eq!((head, step.leading_deleted_count), (Some(head_key.to_vec()), 0));
    let counts = store.directory.take_counts();
    assert!(counts.batch_count == 1 && counts.read_count == 1 && counts.read_bytes < 10 << 10, "counts={counts:?}");
    find_head(&store, 8);
    assert_eq!(store.directory.take_counts().read_count, 0);
}

#[test]
fn test_scans_over_tombstones_cause_a_merge() {
    let mut store = create_store();
    write_items(&mut store, 0..1_600, Some(&[1; VALUE_BYTES]));
    write_items(&mut store, 0..160, None);
    let scan_store = |store: &TestStore| {
        store.scan_range((1, &KeyRange::ALL), Direction::Forward, (8_192, usize::MAX), &mut Vec::new()).unwrap()
    };
    let size_bytes = store.sum_table_bytes();
    scan_store(&store);
    assert!(store.choose_merge().is_none());
    (0..30).for_each(|_| _ = scan_store(&store));
    store.run_due_merges();
    assert_eq!(store.layout.count_sorted_runs(), 1);
    assert!(store.sum_table_bytes() < size_bytes * 91 / 100);
}

#[test]
fn test_merge_advances_in_bounded_steps() {
    let mut store = TestStore::new(0, StoreConfig { compression: Compression::Always, ..StoreConfig::default() });
    for table_index in 0..8 {
        let mut buffer = WriteBuffer::default();
        (0..4_000).for_each(|index| buffer.put(SPACE, &create_key(index * 8 + table_index), &[1; VALUE_BYTES]));
        store.write_checkpoint(&buffer);
    }
    let mut job = MergeJob::new(store.choose_merge().unwrap(), &store.config);
    let mut step_count = 1;
    while !store.run_step(&mut job).unwrap() {
        step_count += 1;
    }
    assert!((60..120).contains(&step_count), "step_count={step_count}");
    assert!(store.sum_table_bytes() < store.checkpoint_bytes / 8, "size_bytes={}", store.sum_table_bytes());
}

#[test]
fn test_checkpoint_tables_are_merged_beside_a_slice_merge_although_slices_are_more_urgent() {
    let mut store = create_aged_store(10_000);
    store.conditions.has_slice_merge = true;
    write_items(&mut store, (0..20_000).map(|index| index * 7 % 10_000), Some(&[2; VALUE_BYTES]));
    let backlog = measure_backlog([&store.layout].into_iter(), store.conditions, &store.config);
    assert!(backlog.checkpoint_backlog < 1.0 && backlog.slice_backlog > 1.5, "backlog={backlog:?}");
}

#[test]
fn test_bases_are_compressed_once_the_tables_take_more_space_than_is_free() {
    let measure_store = |used_bytes, free_bytes| {
        let mut store = create_store();
        (store.conditions.used_bytes, store.conditions.usage.free_bytes) = (used_bytes, free_bytes);
        write_items(&mut store, 0..1_600, Some(&[1; VALUE_BYTES]));
        store.sum_table_bytes()
    };
    // In the first case, other programs have filled the volume.
    assert!(measure_store(1 << 20, 1 << 30) > 4 * measure_store(3 << 30, 2 << 30));
}

#[test]
fn test_ample_space_is_traded_for_fewer_merges() {
    let [ample, half_full, full] = [0, 1 << 40, 9 << 40].map(|used_bytes| {
        let mut store = create_store();
        (store.conditions.used_bytes, store.config.compression) = (used_bytes, Compression::Never);
        let mut rng = Rng::with_seed(0);
        write_items(&mut store, (0..30_000).map(|_| rng.u32(..7_000)), Some(&[1; VALUE_BYTES]));
        store.merged_bytes
    });
    assert!(ample < half_full * 4 / 5 && half_full < full * 9 / 10, "merged_bytes={:?}", [ample, half_full, full]);
}

#[test]
fn test_overwritten_values_are_merged_before_they_take_the_disk_reserve() {
    const ITEM_COUNT: u32 = 7_000;
    let mut store = create_store();
    (store.conditions.used_bytes, store.config.compression) = (0, Compression::Never);
    let mut rng = Rng::with_seed(0);
    write_items(&mut store, (0..ITEM_COUNT).chain((0..9_000).map(|_| rng.u32(..ITEM_COUNT))), Some(&[1; VALUE_BYTES]));
    let size_bytes = store.sum_table_bytes();
    store.config.reserved_disk_bytes = store.conditions.usage.free_bytes;
    store.run_due_merges();
    assert!(store.sum_table_bytes() < size_bytes * 9 / 10, "size_bytes={size_bytes}, then {}", store.sum_table_bytes());
}

#[test]
fn test_tails_of_a_table_with_long_hash_keys_take_under_a_fiftieth_of_its_size() {
    let mut store = TestStore::new(0, StoreConfig::default());
    let mut buffer = WriteBuffer::default();
    let mut rng = Rng::with_seed(0);
    for _ in 0..300 {
        let hash_key = Vec::from_iter((0..2_040).map(|_| rng.u8(1..)));
        (0..4).for_each(|sort_key| buffer.put(SPACE, &build_key(TableId(1), &hash_key, &[sort_key]), &[1; 2_200]));
    }
    store.write_checkpoint(&buffer);
    let tail_bytes: u64 = store.layout.iterate_tables().map(|table| table.get_record().tail_bytes).sum();
    assert!(tail_bytes < 1_200 * 4_240 / 50, "tail_bytes={tail_bytes}");
}

#[test]
#[should_panic(expected = "known issue 664")]
fn test_memory_of_the_index_of_a_table_grows_more_slowly_than_its_data() {
    let [small_bytes, large_bytes] = [1_000u32, 8_000].map(|key_count| {
        let (mut store, mut buffer) = (TestStore::new(0, StoreConfig::default()), WriteBuffer::default());
        (0..key_count)
            .for_each(|index| buffer.put(SPACE, &build_key(TableId(1), &index.to_be_bytes(), b""), &[1; 2_000]));
        store.write_checkpoint(&buffer);
        store.layout.iterate_tables().map(|table| table.get_memory_bytes() - table.get_filter_bytes()).sum::<u64>()
    });
    assert!(large_bytes < 3 * small_bytes, "known issue 664: small_bytes={small_bytes} large_bytes={large_bytes}");
}

#[test]
fn test_index_takes_under_a_hundredth_of_a_table_whatever_its_keys_and_values_are() {
    for (hash_key_bytes, sort_key_count, value_bytes) in [
        (2_040, 1, 2_200),
        (2_040, 3, 9_000),
        (2_040, 1_000, 2_200),
        (2_040, 100, 2_200),
        (300, 50, 400),
        (300, 7, 9_000),
    ] {
        let mut store = TestStore::new(0, StoreConfig::default());
        let (mut buffer, mut rng, mut keys) = (WriteBuffer::default(), Rng::with_seed(0), Vec::new());
        while keys.len() * value_bytes < 8 << 20 {
            let hash_key = Vec::from_iter((0..hash_key_bytes).map(|_| rng.u8(1..)));
            keys.extend(
                (0..sort_key_count).map(|sort_key: u32| build_key(TableId(1), &hash_key, &sort_key.to_be_bytes())),
            );
        }
        keys.iter().for_each(|key| buffer.put(SPACE, key, &vec![1; value_bytes]));
        store.write_checkpoint(&buffer);
        let table = store.layout.iterate_tables().next().unwrap();
        let index_bytes = table.get_memory_bytes() - table.get_filter_bytes();
        let case = (hash_key_bytes, sort_key_count, value_bytes);
        assert!(index_bytes < table.get_record().data_bytes / 100, "index_bytes={index_bytes}, case={case:?}");

        let mut scanned_keys = Vec::new();
        let size = ReadAhead { max_bytes: usize::MAX, may_pause: false };
        read_range(&store.directory, &store.layout, (1, &KeyRange::ALL), size, &mut |key, _| {
            scanned_keys.push(Key::copy_from_slice(key));
            true
        });
        keys.sort();
        assert!(scanned_keys == keys, "case={case:?}");
    }
}

#[test]
fn test_read_ahead_of_a_compressed_table_is_limited_by_its_decompressed_values() {
    const LARGE_VALUE_BYTES: usize = 100_000;
    let mut store = TestStore::new(0, StoreConfig { compression: Compression::Always, ..StoreConfig::default() });
    for table_index in 0..12 {
        write_items(&mut store, table_index * 20..(table_index + 1) * 20, Some(&[1; LARGE_VALUE_BYTES]));
    }
    let size = ReadAhead { max_bytes: 1 << 20, may_pause: true };
    assert!(store.sum_table_bytes() < 120 * LARGE_VALUE_BYTES as u64, "size_bytes={}", store.sum_table_bytes());
    let (mut next_key, mut value_counts) = (Some(Key::EMPTY), Vec::new());
    while let Some(start) = next_key {
        let mut value_count = 0;
        let step = read_range(
            &store.directory,
            &store.layout,
            (1, &KeyRange { start, ..KeyRange::ALL }),
            size,
            &mut |_, _| {
                value_count += 1;
                true
            },
        );
        value_counts.push(value_count);
        next_key = step.unwrap().pause_key;
    }
    assert_eq!((value_counts.iter().sum::<usize>(), value_counts.iter().max()), (240, Some(&11)));
}
