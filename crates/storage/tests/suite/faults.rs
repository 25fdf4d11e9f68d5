//! Damage, full disks, back-pressure and size limits.

use bytes::Bytes;
use coppicedb_model::{Direction, KeyRange};
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{
    BLOCK_BYTES, Engine, FileSystem, OpenError, Opened, SnapshotCursor, SpaceId, Storage, StorageConfig, StorageHealth,
    WriteBuffer,
};

use crate::{complete_checkpoint, create_config, open_storage, sync_record};

const SPACE: SpaceId = SpaceId(7);

fn get_open_error(disk: &MemoryDisk) -> Option<OpenError> {
    Storage::open(disk.create_disk(), create_config()).err()
}

#[test]
fn test_flipped_bit_is_reported_or_costs_nothing() {
    let mut damaged_count = 0;
    let mut corrected_count = 0;
    for seed in 0..1000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let disk = MemoryDisk::new(seed);
        let mut opened = open_storage(&disk);
        opened.storage.enable_marker();
        (0..rng.usize(..12)).for_each(|_| sync_record(&mut opened, b"covered by the checkpoint"));
        complete_checkpoint(&mut opened, "state");
        let records: Vec<_> = (0..rng.u8(1..12)).map(|index| vec![index; rng.usize(..9000)]).collect();
        records.iter().for_each(|record| sync_record(&mut opened, record));
        disk.flip_log_bit();
        match Storage::open(disk.create_disk(), create_config()) {
            Err(OpenError::Damaged(_)) => damaged_count += 1,
            Err(error) => panic!("seed={seed}, error={error}"),
            Ok(opened) => {
                assert!(opened.recovery.records == records && opened.recovery.is_current, "seed={seed}");
                corrected_count += opened.storage.get_statistics().damaged_range_count;
            }
        }
    }
    assert!(damaged_count > 0 && corrected_count > 0);
}

#[test]
fn test_missing_segment_is_damage() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    (0..20).for_each(|_| sync_record(&mut opened, b"record"));
    disk.remove_file(2).unwrap();
    assert!(matches!(get_open_error(&disk), Some(OpenError::Damaged(_))));
}

#[test]
fn test_engine_that_lost_a_checkpoint_is_damage() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    let metadata = disk.read_metadata().unwrap().unwrap();
    complete_checkpoint(&mut opened, "state");
    disk.write_checkpoint(&WriteBuffer::default(), &metadata).unwrap();
    assert!(matches!(get_open_error(&disk), Some(OpenError::Damaged(_))));
}

#[test]
fn test_newer_format_is_refused() {
    let disk = MemoryDisk::new(1);
    drop(open_storage(&disk));
    let next_version = coppicedb_storage::LATEST_FORMAT_VERSION + 1;
    let version = next_version.to_le_bytes();
    let metadata = [&version[..], &xxhash_rust::xxh3::xxh3_64(&version).to_le_bytes()].concat();
    disk.write_checkpoint(&WriteBuffer::default(), &metadata).unwrap();
    let Some(OpenError::NewerFormat { format_version, .. }) = get_open_error(&disk) else {
        panic!("version={next_version} was not refused as a newer format");
    };
    assert_eq!(format_version, next_version);
}

#[test]
fn test_older_format_is_raised_at_open() {
    let disk = MemoryDisk::new(1);
    drop(open_storage(&disk));
    let expected = disk.read_metadata().unwrap().unwrap();
    let content = [&1u32.to_le_bytes()[..], &expected[4..expected.len() - 8]].concat();
    let metadata = [&content[..], &xxhash_rust::xxh3::xxh3_64(&content).to_le_bytes()].concat();
    disk.write_checkpoint(&WriteBuffer::default(), &metadata).unwrap();
    drop(open_storage(&disk));
    assert_eq!(disk.read_metadata().unwrap().unwrap(), expected);
}

#[test]
fn test_damage_is_reported_by_every_kind_of_read_and_is_not_fatal() {
    let reads: [fn(&mut Storage); 3] = [
        |storage| drop(storage.get(SPACE, b"key")),
        |storage| storage.scan(SPACE, &KeyRange::ALL, Direction::Forward, &mut |_, _| true),
        |storage| {
            drop(storage.create_snapshot(SpaceId::ALL).read_chunk(&mut SnapshotCursor::default(), 1).unwrap_err())
        },
    ];
    for read in reads {
        let disk = MemoryDisk::new(1);
        let mut opened = open_storage(&disk);
        opened.storage.put(SPACE, b"key", b"value");
        complete_checkpoint(&mut opened, "state");
        disk.damage_engine_range(1, |_, _| true);
        assert_eq!(opened.storage.take_damaged_ranges(), []);
        read(&mut opened.storage);
        let ranges = opened.storage.take_damaged_ranges();
        assert!(ranges[0].intersect_space(SPACE).unwrap().contains(b"key"), "ranges={ranges:?}");
        assert_eq!(opened.storage.get_failure(), None);
    }
}

#[test]
fn test_full_disk_is_reported_early_and_ends_with_free_space() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    disk.set_capacity(1 << 20);
    while !opened.storage.get_health().is_full {
        sync_record(&mut opened, &[1; 8000]);
        opened.storage.handle_tick();
    }
    assert!(!opened.storage.get_health().is_log_blocked);

    let sequence = opened.storage.append_record(|output| output.extend_from_slice(&[2; 1 << 20]));
    opened.storage.put(SPACE, b"key", &vec![3; 1 << 20]);
    let id = opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    assert!(opened.storage.get_health().is_log_blocked && opened.storage.get_synced_sequence() < sequence);

    disk.set_capacity(1 << 30);
    opened.storage.handle_tick();
    opened.run_jobs();
    assert_eq!((opened.storage.get_synced_sequence(), opened.storage.get_durable_checkpoint()), (sequence, id));
    assert_eq!((opened.storage.get_health(), opened.storage.get_failure()), (StorageHealth::default(), None));
}

#[test]
fn test_deletion_on_a_full_disk_is_checkpointed_and_frees_space() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    opened.storage.put(SPACE, b"key", &vec![3; 1 << 20]);
    complete_checkpoint(&mut opened, "state");
    disk.set_capacity(disk.get_used_bytes() + (64 << 10));
    opened.storage.drop_spaces(SpaceId::ALL);
    (0..30).for_each(|_| opened.storage.handle_tick());
    assert!(opened.storage.get_health().is_full && opened.storage.needs_checkpoint());
    complete_checkpoint(&mut opened, "state");
    assert!(!opened.storage.get_health().is_full);
}

#[test]
fn test_segments_that_a_burst_has_left_do_not_keep_the_disk_full() {
    let disk = MemoryDisk::new(1);
    let config = StorageConfig { checkpoint_log_bytes: 32 << 10, ..create_config() };
    let mut opened = Storage::open(disk.create_disk(), config).unwrap();
    (0..40).for_each(|_| sync_record(&mut opened, &[1; 8000]));
    complete_checkpoint(&mut opened, "state");
    disk.set_capacity(disk.get_used_bytes());
    for _ in 0..3 {
        opened.storage.handle_tick();
        opened.run_jobs();
    }
    assert!(!opened.storage.get_health().is_full, "used_bytes={}", disk.get_used_bytes());
}

#[test]
fn test_replicated_data_waits_for_a_checkpoint_below_the_disk_reserve() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    opened.storage.put(SPACE, b"key", &vec![3; 1 << 20]);
    complete_checkpoint(&mut opened, "state");
    disk.set_capacity(disk.get_used_bytes() + (64 << 10));
    opened.storage.handle_tick();
    opened.run_jobs();
    assert!(opened.storage.get_health().is_full && !opened.storage.is_buffer_limit_exceeded());
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    let job = opened.storage.take_checkpoint_job().unwrap();
    assert!(opened.storage.is_buffer_limit_exceeded());
    let event = opened.checkpoint_worker.run(job);
    opened.storage.handle_event(event);
    assert!(!opened.storage.is_buffer_limit_exceeded());
}

#[test]
fn test_deletion_replaces_a_checkpoint_that_does_not_fit() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    opened.storage.put(SPACE, b"old", b"value");
    complete_checkpoint(&mut opened, "first");
    disk.set_capacity(disk.get_used_bytes() + (256 << 10));
    opened.storage.put(SPACE, b"large", &vec![3; 1 << 20]);
    opened.storage.put(SPACE, b"kept", b"frozen");
    opened.storage.put(SPACE, b"replaced", b"frozen");
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    let requested_id = opened.storage.request_checkpoint();
    opened.storage.delete_range(SPACE, &KeyRange::from_prefix(b"l"));
    opened.storage.put(SPACE, b"later", b"active");
    opened.storage.put(SPACE, b"replaced", b"active");
    opened.storage.delete(SPACE, b"old");
    for _ in 0..30 {
        assert!(!opened.storage.needs_checkpoint());
        opened.storage.handle_tick();
        opened.run_jobs();
    }
    assert!(opened.storage.get_health().is_full && opened.storage.needs_checkpoint());
    opened.storage.begin_checkpoint("second".into()).unwrap();
    opened.storage.handle_tick();
    opened.run_jobs();
    assert_eq!(opened.storage.get_durable_checkpoint(), requested_id);

    drop(opened);
    let mut opened = open_storage(&disk);
    assert_eq!(opened.recovery.checkpoint_state, Some("second".into()));
    let values = ["old", "large", "kept", "replaced", "later"].map(|key| opened.storage.get(SPACE, key.as_bytes()));
    assert_eq!(values, [None, None, Some("frozen".into()), Some("active".into()), Some("active".into())]);
}

#[test]
fn test_slow_checkpoint_is_reported_as_backlog() {
    let mut opened = open_storage(&MemoryDisk::new(1));
    let value = Bytes::from(vec![0; 2 * create_config().write_buffer_bytes as usize]);
    opened.storage.put(SPACE, b"first", &value);
    assert!(opened.storage.needs_checkpoint());
    opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.storage.put(SPACE, b"second", &value);
    assert!(opened.storage.get_health().is_backlogged && !opened.storage.needs_checkpoint());
    assert_eq!(opened.storage.begin_checkpoint(Bytes::new()), None);
    opened.run_jobs();
    assert!(!opened.storage.get_health().is_backlogged && opened.storage.needs_checkpoint());
}

#[test]
fn test_log_reuses_its_segments() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    let mut run_cycles = || {
        for _ in 0..10 {
            (0..20).for_each(|_| sync_record(&mut opened, &[1; 5000]));
            complete_checkpoint(&mut opened, "state");
        }
        disk.list_files().unwrap()
    };
    assert_eq!(run_cycles(), run_cycles());
}

#[test]
fn test_record_of_64_mib_is_recovered() {
    let disk = MemoryDisk::new(1);
    let open = || Storage::open(disk.create_disk(), StorageConfig::from_memory_budget(1 << 30)).unwrap();
    let record: Vec<u8> = (0..64 << 20).map(|index| (index % 251) as u8).collect();
    sync_record(&mut open(), &record);
    assert!(open().recovery.records == [record]);
}

#[test]
fn test_deleted_new_key_leaves_nothing_to_checkpoint() {
    let mut storage = open_storage(&MemoryDisk::new(1)).storage;
    storage.insert_new(SPACE, b"key", b"first");
    storage.put(SPACE, b"key", b"second");
    storage.delete(SPACE, b"key");
    let value_bytes = "first".len() + "second".len();
    assert_eq!(storage.get_statistics().write_buffer_bytes, value_bytes as u64, "only the arena keeps memory");
}

#[test]
fn test_cache_answers_repeated_reads_within_its_capacity() {
    let config = StorageConfig { cache_bytes: 10_000, ..create_config() };
    let mut opened = Storage::open(MemoryDisk::new(1).create_disk(), config).unwrap();
    (0..100).for_each(|index| opened.storage.put(SPACE, &[index], &[index; 1000]));
    complete_checkpoint(&mut opened, "state");
    for index in (1..100).flat_map(|index| [0, 0, index]) {
        assert_eq!(opened.storage.get(SPACE, &[index]), Some(vec![index; 1000].into()));
    }
    let statistics = opened.storage.get_statistics();
    assert!(statistics.engine_read_count <= 100 && statistics.cache_bytes <= 10_000, "{statistics:?}");
}

#[test]
fn test_cache_stays_coherent_across_many_range_deletions() {
    let mut opened = open_storage(&MemoryDisk::new(1));
    (0..200).for_each(|index| opened.storage.put(SPACE, &[index], b"value"));
    complete_checkpoint(&mut opened, "state");
    assert!((0..200).all(|index| opened.storage.get(SPACE, &[index]).is_some()));
    for index in (0..200).step_by(2) {
        opened.storage.delete_range(SPACE, &KeyRange::from_prefix(&[index]));
    }
    assert!((0..200).all(|index| opened.storage.get(SPACE, &[index]).is_some() == (index % 2 == 1)));
}

#[test]
fn test_bulk_writes_wait_before_client_writes_are_shed() {
    let mut storage = open_storage(&MemoryDisk::new(1)).storage;
    storage.begin_checkpoint(Bytes::new());
    let mut states = Vec::new();
    for key in 0..200u8 {
        storage.put(SPACE, &[key], &[0; 10_000]);
        states.push((storage.is_near_backlog(), storage.get_health().is_backlogged));
    }
    states.dedup();
    assert_eq!(states, [(false, false), (true, false), (true, true)]);
}

#[test]
fn test_log_with_random_damage_is_refused_or_yields_a_prefix() {
    let mut damaged_count = 0;
    let mut truncated_count = 0;
    for seed in 0..2_000 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let disk = MemoryDisk::new(seed);
        let mut opened = open_storage(&disk);
        opened.storage.enable_marker();
        let records: Vec<_> = (0..rng.u8(1..16)).map(|index| vec![index; rng.usize(..9000)]).collect();
        records.iter().for_each(|record| sync_record(&mut opened, record));
        for _ in 0..rng.usize(1..4) {
            let (file_number, length_bytes) = rng.choice(disk.list_files().unwrap()).unwrap();
            let mut file = disk.open_file(file_number).unwrap();
            let mut contents = vec![0; length_bytes as usize];
            file.read_at(0, &mut contents).unwrap();
            let [source, target] = [(); 2].map(|()| rng.usize(..contents.len() / BLOCK_BYTES) * BLOCK_BYTES);
            let field_offset = target + rng.usize(..64);
            match rng.u8(..4) {
                0 => contents.copy_within(source..source + BLOCK_BYTES, target),
                1 => rng.fill(&mut contents[target..target + BLOCK_BYTES]),
                2 => contents[field_offset..field_offset + 8].fill(0xff),
                _ => contents[target..].fill(0),
            }
            file.write_at(0, &contents).unwrap();
        }
        match Storage::open(disk.create_disk(), create_config()) {
            Err(OpenError::Damaged(_)) => damaged_count += 1,
            Err(error) => panic!("seed={seed}, error={error}"),
            Ok(Opened { recovery, .. }) => {
                assert!(
                    records.starts_with(&recovery.records.iter().map(|record| record.to_vec()).collect::<Vec<_>>()),
                    "seed={seed}"
                );
                assert!(!recovery.is_current || recovery.records.len() == records.len(), "seed={seed}");
                truncated_count += usize::from(!recovery.is_current);
            }
        }
    }
    assert!(damaged_count > 0 && truncated_count > 0);
}

#[test]
fn test_blocked_log_takes_the_reserve_and_restores_it_later() {
    let disk = MemoryDisk::new(1);
    let mut opened = open_storage(&disk);
    // That is 16 frames.
    disk.keep_reserve(128 << 10);
    disk.set_capacity(disk.get_used_bytes());
    for _ in 0..20 {
        opened.storage.append_record(|output| output.push(1));
        opened.storage.handle_tick();
        opened.run_jobs();
    }
    assert!(opened.storage.get_synced_sequence().0 >= 12 && opened.storage.get_health().is_full);
    let used_bytes = disk.get_used_bytes();
    disk.set_capacity(1 << 30);
    opened.storage.handle_tick();
    sync_record(&mut opened, b"record");
    assert!(disk.get_used_bytes() >= used_bytes + (128 << 10));
}

#[test]
fn test_reserve_that_the_start_has_taken_is_restored_without_a_restart() {
    let disk = MemoryDisk::new(1);
    disk.keep_reserve(64 << 10);
    disk.release_reserve().unwrap();
    let mut opened = open_storage(&disk);
    sync_record(&mut opened, b"record");
    let used_bytes = disk.get_used_bytes();
    disk.release_reserve().unwrap();
    assert_eq!(used_bytes - disk.get_used_bytes(), 64 << 10);
}
