//! Reads that other threads make ahead of the caller.

use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::{StoreModel, generate_range};
use coppicedb_storage::{Opened, PrefetchJob, ScanExtent, ScanPriority, SpaceId, Storage, StorageConfig};

use crate::{complete_checkpoint, create_config};

fn open_cold_storage() -> Opened {
    let disk = MemoryDisk::new(1);
    disk.set_cold(true);
    Storage::open(disk.create_disk(), StorageConfig { cache_bytes: 2_000, ..create_config() }).unwrap()
}

#[test]
fn test_late_prefetch_never_returns_a_replaced_value() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut model = StoreModel::default();
    let mut opened = open_cold_storage();
    let mut events = Vec::new();
    for _ in 0..400_000 {
        match rng.u8(..32) {
            0 => complete_checkpoint(&mut opened, "state"),
            1..8 => model.apply_random_write(&mut opened.storage, &mut rng),
            8..16 => {
                let key = Key::from(vec![0; rng.usize(..4)]);
                opened.storage.prefetch_values(SpaceId(rng.u64(..4)), &mut [&key].into_iter(), (0, 0));
                events.extend(opened.storage.take_prefetch_jobs().map(|job| job.run()));
            }
            20..24 => {
                let range = generate_range(&mut rng);
                let direction = [Direction::Forward, Direction::Backward][rng.usize(..2)];
                let extent = ScanExtent {
                    range,
                    direction,
                    max_entry_count: rng.usize(1..30),
                    max_size_bytes: 1 << 20,
                    measure_value: <[u8]>::len,
                };
                opened.storage.prefetch_range(SpaceId(rng.u64(..4)), || extent, (0, 0));
                events.extend(opened.storage.take_prefetch_jobs().map(|job| job.run()));
            }
            16..20 | 24..28 if !events.is_empty() => {
                opened.storage.handle_event(events.swap_remove(rng.usize(..events.len())))
            }
            _ => model.check_random_reads(&mut opened.storage, &mut rng),
        }
    }
    assert!(opened.storage.get_statistics().prefetch_count > 1_000);
}

#[test]
fn test_long_scan_waits_once_for_each_window() {
    let mut opened = open_cold_storage();
    (0..32u8).for_each(|index| opened.storage.put(SpaceId(1), &[index], &[0; 100]));
    complete_checkpoint(&mut opened, "state");
    for index in 0..32u8 {
        let range = KeyRange { start: vec![index].into(), ..KeyRange::ALL };
        let is_window_start = index % 8 == 0;
        for _ in 0..2 {
            assert_eq!(
                opened.storage.prepare_scan_step(SpaceId(1), &range, 100, ScanPriority::Background),
                !is_window_start,
                "index={index}"
            );
        }
        assert_eq!(run_prefetch_jobs(&mut opened.storage), usize::from(is_window_start));
        assert!(opened.storage.prepare_scan_step(SpaceId(1), &range, 100, ScanPriority::Background));
    }
}

#[test]
fn test_scans_that_outnumber_the_windows_all_run() {
    let mut opened = open_cold_storage();
    let mut waiting_spaces: Vec<_> = (1..=100).map(SpaceId).collect();
    for _ in 0..10 {
        waiting_spaces.retain(|&space| {
            let can_run = opened.storage.prepare_scan_step(space, &KeyRange::ALL, 100, ScanPriority::Background);
            run_prefetch_jobs(&mut opened.storage);
            !can_run
        });
    }
    assert_eq!(waiting_spaces, []);
}

#[test]
fn test_prefetched_range_and_absent_key_are_not_read_again() {
    let mut opened = open_cold_storage();
    opened.storage.put(SpaceId(1), &[7; 14], b"checkpointed");
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    let range = KeyRange::from_prefix(&[7; 13]);
    let extent = ScanExtent {
        range: range.clone(),
        direction: Direction::Forward,
        max_entry_count: 9,
        max_size_bytes: 99,
        measure_value: <[u8]>::len,
    };
    assert!(storage.prefetch_range(SpaceId(1), || extent, (0, 0)));
    assert!(storage.prefetch_values(SpaceId(1), &mut [&Key::copy_from_slice(b"absent")].into_iter(), (0, 1)));
    let events: Vec<_> = storage.take_prefetch_jobs().map(|job| job.run()).collect();
    storage.put(SpaceId(1), &[7; 15], b"buffered");
    events.into_iter().for_each(|event| storage.handle_event(event));

    let mut values = Vec::new();
    storage.scan(SpaceId(1), &range, Direction::Forward, &mut |_, value| {
        values.push(value.to_vec());
        true
    });
    assert_eq!(
        (values, storage.get(SpaceId(1), b"absent")),
        (vec![b"checkpointed".to_vec(), b"buffered".to_vec()], None)
    );
    let statistics = storage.get_statistics();
    assert_eq!((statistics.cached_scan_count, statistics.engine_read_count), (1, 0));
}

/// Runs the pending prefetch jobs, and returns their number.
fn run_prefetch_jobs(storage: &mut Storage) -> usize {
    let jobs: Vec<_> = storage.take_prefetch_jobs().collect();
    jobs.into_iter().map(|job| storage.handle_event(job.run())).count()
}

#[test]
fn test_prefetch_that_a_checkpoint_overtakes_is_repeated() {
    let mut opened = open_cold_storage();
    opened.storage.put(SpaceId(1), b"key", b"old");
    complete_checkpoint(&mut opened, "state");
    assert!(opened.storage.prefetch_values(SpaceId(1), &mut [&Key::copy_from_slice(b"key")].into_iter(), (0, 7)));
    let event = opened.storage.take_prefetch_jobs().next().unwrap().run();
    // Otherwise the write would enter the cache.
    opened.storage.evict_spaces(SpaceId::ALL);
    opened.storage.put(SpaceId(1), b"key", b"new");
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    storage.handle_event(event);
    assert_eq!((storage.pop_finished_prefetch(), run_prefetch_jobs(storage)), (None, 1));
    assert_eq!((storage.pop_finished_prefetch(), storage.get(SpaceId(1), b"key")), (Some((0, 7)), Some("new".into())));
    assert_eq!(storage.get_statistics().engine_read_count, 0);
}

#[test]
fn test_prefetch_that_waits_for_its_thread_during_a_checkpoint_is_not_repeated() {
    let mut opened = open_cold_storage();
    opened.storage.put(SpaceId(1), b"key", b"old");
    complete_checkpoint(&mut opened, "state");
    assert!(opened.storage.prefetch_values(SpaceId(1), &mut [&Key::copy_from_slice(b"key")].into_iter(), (0, 7)));
    let job = opened.storage.take_prefetch_jobs().next().unwrap();
    opened.storage.evict_spaces(SpaceId::ALL);
    opened.storage.put(SpaceId(1), b"key", b"new");
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    storage.handle_event(job.run());
    assert_eq!((storage.pop_finished_prefetch(), storage.get(SpaceId(1), b"key")), (Some((0, 7)), Some("new".into())));
    let statistics = storage.get_statistics();
    assert_eq!((statistics.repeated_prefetch_count, statistics.engine_read_count), (0, 0));
}

#[test]
fn test_jobs_that_start_and_end_late_never_return_a_replaced_value() {
    let mut rng = fastrand::Rng::with_seed(1);
    let mut model = StoreModel::default();
    let mut opened = open_cold_storage();
    let (mut jobs, mut events) = (Vec::<PrefetchJob>::new(), Vec::new());
    for _ in 0..200_000 {
        let (storage, space) = (&mut opened.storage, SpaceId(rng.u64(..4)));
        match rng.u8(..32) {
            0 => _ = storage.begin_checkpoint(Default::default()),
            1 => opened.run_jobs(),
            2..8 => model.apply_random_write(storage, &mut rng),
            8..12 => _ = storage.prefetch_values(space, &mut [&Key::from(vec![0; rng.usize(..4)])].into_iter(), (0, 0)),
            12..14 => {
                let (range, direction, measure_value) = (generate_range(&mut rng), Direction::Forward, <[u8]>::len);
                let extent = ScanExtent { range, direction, max_entry_count: 30, max_size_bytes: 999, measure_value };
                storage.prefetch_range(space, || extent, (0, 0));
            }
            14..20 if !jobs.is_empty() => events.push(jobs.swap_remove(rng.usize(..jobs.len())).run()),
            20..26 if !events.is_empty() => storage.handle_event(events.swap_remove(rng.usize(..events.len()))),
            _ => model.check_random_reads(storage, &mut rng),
        }
        jobs.extend(opened.storage.take_prefetch_jobs());
    }
    assert!(opened.storage.get_statistics().repeated_prefetch_count > 100);
}

#[test]
fn test_listed_range_that_lacks_a_value_is_read_by_key_and_then_as_a_range() {
    let mut opened = open_cold_storage();
    (14..17).for_each(|length| opened.storage.put(SpaceId(1), &vec![7; length], b"value"));
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    let range = KeyRange::from_prefix(&[7; 13]);
    storage.scan(SpaceId(1), &range, Direction::Forward, &mut |_, _| true);
    let extent = ScanExtent {
        range: range.clone(),
        direction: Direction::Forward,
        max_entry_count: 9,
        max_size_bytes: 99,
        measure_value: <[u8]>::len,
    };
    assert!(!storage.prefetch_range(SpaceId(1), || extent.clone(), (0, 0)));

    // The list still names the deleted key, so the point read cannot complete it.
    let [start, end] = [15, 16].map(|length| Key::copy_from_slice(&vec![7; length]));
    storage.delete_range(SpaceId(1), &KeyRange { start, end });
    assert!(storage.prefetch_range(SpaceId(1), || extent.clone(), (0, 1)));
    assert_eq!((run_prefetch_jobs(storage), storage.pop_finished_prefetch()), (1, None));
    assert_eq!((run_prefetch_jobs(storage), storage.pop_finished_prefetch()), (1, Some((0, 1))));
    assert_eq!(storage.get_statistics().completed_range_count, 1);
    assert!(!storage.prefetch_range(SpaceId(1), || extent, (0, 2)));
}

#[test]
fn test_prefetch_that_is_overtaken_twice_ends() {
    let mut opened = open_cold_storage();
    assert!(opened.storage.prefetch_values(SpaceId(1), &mut [&Key::copy_from_slice(b"key")].into_iter(), (0, 7)));
    for expected_tag in [None, Some((0, 7))] {
        let event = opened.storage.take_prefetch_jobs().next().unwrap().run();
        opened.storage.evict_spaces(SpaceId::ALL);
        opened.storage.put(SpaceId(1), b"key", b"value");
        complete_checkpoint(&mut opened, "state");
        opened.storage.handle_event(event);
        assert_eq!(opened.storage.pop_finished_prefetch(), expected_tag);
    }
    assert_eq!(opened.storage.get(SpaceId(1), b"key"), Some("value".into()));
}

#[test]
fn test_each_job_of_a_batch_gets_its_own_values() {
    let mut opened = open_cold_storage();
    let keys = [b"a", b"b", b"c"].map(|key| Key::copy_from_slice(key));
    let entries = [(1, 0, Some("1a")), (1, 1, None), (1, 2, Some("1c")), (3, 0, None), (3, 1, Some("3b"))];
    for (space, index, value) in entries {
        value.inspect(|value| opened.storage.put(SpaceId(space), &keys[index], value.as_bytes()));
    }
    complete_checkpoint(&mut opened, "state");
    let storage = &mut opened.storage;
    let extent = ScanExtent {
        range: KeyRange::ALL,
        direction: Direction::Forward,
        max_entry_count: 9,
        max_size_bytes: 99,
        measure_value: <[u8]>::len,
    };
    assert!(storage.prefetch_values(SpaceId(1), &mut keys.iter(), (0, 1)));
    assert!(storage.prefetch_range(SpaceId(2), || extent, (0, 2)));
    assert!(storage.prefetch_values(SpaceId(3), &mut keys.iter(), (0, 3)));
    let mut jobs = storage.take_prefetch_jobs().collect();
    PrefetchJob::run_batch(&mut jobs).for_each(|event| storage.handle_event(event));

    assert!(std::iter::from_fn(|| storage.pop_finished_prefetch()).eq([(0, 1), (0, 2), (0, 3)]));
    for (space, index, expected) in entries {
        assert_eq!(storage.get(SpaceId(space), &keys[index]), expected.map(Into::into), "space={space}, index={index}");
    }
    assert_eq!(storage.get_statistics().engine_read_count, 0);
}

#[test]
fn test_windows_change_no_result_across_writes_and_checkpoints() {
    let mut opened = open_cold_storage();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut model = StoreModel::default();
    let mut events = Vec::new();
    for _ in 0..20_000 {
        let storage = &mut opened.storage;
        model.apply_random_write(storage, &mut rng);
        model.check_random_reads(storage, &mut rng);
        match rng.u8(..20) {
            0 => _ = storage.begin_checkpoint(Default::default()),
            1 => opened.run_jobs(),
            2 => model.check_contents(storage),
            3..6 => events.drain(..).for_each(|event| storage.handle_event(event)),
            _ => {
                storage.prepare_scan_step(
                    SpaceId(rng.u64(..4)),
                    &generate_range(&mut rng),
                    rng.usize(1..20),
                    ScanPriority::Background,
                );
                events.extend(storage.take_prefetch_jobs().map(|job| job.run()));
            }
        }
    }
}

#[test]
fn test_step_within_a_window_reads_its_copy_and_pauses_at_its_end() {
    let mut opened = open_cold_storage();
    (0..32u8).for_each(|index| opened.storage.put(SpaceId(1), &[index], &[0; 100]));
    complete_checkpoint(&mut opened, "state");
    assert!(!opened.storage.prepare_scan_step(SpaceId(1), &KeyRange::ALL, 100, ScanPriority::Background));
    run_prefetch_jobs(&mut opened.storage);
    let pause_key = opened.storage.scan_step(SpaceId(1), &KeyRange::ALL, Direction::Forward, &mut |_, _| true);
    assert_eq!(pause_key.as_deref(), Some(&[8, 0][..]));
}

#[test]
fn test_scans_yield_to_queueing_reads_in_the_order_of_their_priority() {
    for (pending_count, expected_job_count) in [(8, 3), (64, 2), (200, 1)] {
        let mut opened = open_cold_storage();
        let storage = &mut opened.storage;
        for index in 0..pending_count {
            assert!(storage.prefetch_values(SpaceId(1), &mut [&Key::copy_from_slice(&[index])].into_iter(), (0, 0)));
        }
        storage.take_prefetch_jobs().for_each(drop);
        storage.handle_tick();
        for (space, priority) in (1..).zip([ScanPriority::Background, ScanPriority::Snapshot, ScanPriority::Urgent]) {
            assert!(!storage.prepare_scan_step(SpaceId(space), &KeyRange::ALL, 100, priority));
        }
        assert_eq!(storage.take_prefetch_jobs().count(), expected_job_count, "pending_count={pending_count}");
    }
}

#[test]
fn test_large_scans_start_a_few_at_a_time_in_order_and_delay_no_small_one() {
    let mut opened = open_cold_storage();
    let storage = &mut opened.storage;
    for index in 0..=10 {
        let max_size_bytes = if index < 10 { 1 << 20 } else { 1 << 10 };
        let (range, direction, measure_value) = (KeyRange::ALL, Direction::Forward, <[u8]>::len);
        let extent = ScanExtent { range, direction, max_entry_count: 999, max_size_bytes, measure_value };
        assert!(storage.prefetch_range(SpaceId(1), || extent, (0, index)));
    }
    for expected_indexes in [&[10, 0, 1, 2, 3][..], &[4, 5, 6, 7], &[8, 9], &[]] {
        let jobs: Vec<_> = storage.take_prefetch_jobs().collect();
        assert_eq!(storage.take_prefetch_jobs().count(), 0);
        jobs.into_iter().for_each(|job| storage.handle_event(job.run()));
        let indexes: Vec<_> = std::iter::from_fn(|| Some(storage.pop_finished_prefetch()?.1)).collect();
        assert_eq!(indexes, expected_indexes);
    }
}
