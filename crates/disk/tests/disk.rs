//! Tests of the storage layer on a real directory.

mod interception;

use std::fs;
use std::io::{BufRead, BufReader, IoSliceMut};
use std::os::unix::fs::{FileExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppicedb_disk::{AsyncPrefetcher, StoredFormat, TableIo, open_disk, read_stored_format};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::model_check::{StoreModel, generate_spaces};
use coppicedb_storage::{
    AlignedBuffer, BLOCK_BYTES, OpenError, Opened, PrefetchJob, SpaceId, Storage, StorageConfig, StorageError,
};
use tempfile::TempDir;

const BUDGET_BYTES: u64 = 1 << 20;
const SPACE: SpaceId = SpaceId(1);

/// A data directory and a runtime directory.
struct Directories(TempDir, TempDir);

impl Directories {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap(), TempDir::new_in("/dev/shm").unwrap())
    }

    fn open_storage(&self) -> Result<Opened, OpenError> {
        open_storage(self.0.path(), self.1.path(), TableIo::Buffered)
    }

    /// Checkpoints 1,000 values, and returns the table file that holds them.
    fn write_table_file(&self) -> PathBuf {
        let mut opened = self.open_storage().unwrap();
        (0..1000u32).for_each(|key| opened.storage.put(SPACE, &key.to_be_bytes(), &[7; 500]));
        complete_checkpoint(&mut opened);
        let paths = fs::read_dir(self.0.path().join("store/tables")).unwrap().map(|entry| entry.unwrap().path());
        let table_paths = paths.filter(|path| path.extension().is_some_and(|extension| extension == "table"));
        table_paths.max_by_key(|path| path.metadata().unwrap().len()).unwrap()
    }
}

fn open_storage(data_directory: &Path, runtime_directory: &Path, table_io: TableIo) -> Result<Opened, OpenError> {
    let config = StorageConfig {
        segment_bytes: 64 << 10,
        max_skipped_key_count: 2,
        ..StorageConfig::from_memory_budget(BUDGET_BYTES)
    };
    Storage::open(open_disk(data_directory, runtime_directory, BUDGET_BYTES, table_io, Default::default())?, config)
}

fn complete_checkpoint(opened: &mut Opened) {
    let id = opened.storage.begin_checkpoint(Bytes::new()).unwrap();
    opened.run_jobs();
    assert_eq!((opened.storage.get_durable_checkpoint(), opened.storage.get_failure()), (id, None));
}

#[test]
fn test_deleted_head_of_a_range_is_skipped_and_a_large_deletion_is_reclaimed() {
    interception::run_without_merges(|may_merge| {
        let directories = Directories::new();
        directories.write_table_file();
        let mut opened = directories.open_storage().unwrap();
        (900..1000u32).for_each(|key| opened.storage.put(SPACE, &key.to_be_bytes(), &[7; 10_000]));
        (0..900u32).for_each(|key| opened.storage.delete(SPACE, &key.to_be_bytes()));
        complete_checkpoint(&mut opened);
        let used_bytes = opened.storage.get_statistics().used_disk_bytes;
        for _ in 0..2 {
            let mut keys = Vec::new();
            opened.storage.scan(SPACE, &KeyRange::ALL, Direction::Forward, &mut |key, _| {
                keys.push(u32::from_be_bytes(key.try_into().unwrap()));
                true
            });
            assert_eq!(keys, Vec::from_iter(900..1000));
            assert_eq!(opened.storage.get_statistics().collapsed_range_count, 1);
        }

        may_merge.store(true, std::sync::atomic::Ordering::SeqCst);
        opened.storage.delete_range(SPACE, &KeyRange::ALL);
        (0..30).for_each(|_| opened.storage.handle_tick());
        assert!(opened.storage.needs_checkpoint());
        complete_checkpoint(&mut opened);
        let deadline = Instant::now() + Duration::from_secs(60);
        while opened.storage.get_statistics().used_disk_bytes > used_bytes - (1 << 20) {
            assert!(Instant::now() < deadline, "the deleted range keeps its space");
            std::thread::sleep(Duration::from_millis(10));
            opened.storage.handle_tick();
        }
    });
}

#[test]
fn test_store_matches_the_model_across_checkpoints_and_restarts() {
    let directories = Directories::new();
    let mut rng = fastrand::Rng::with_seed(1);
    let mut model = StoreModel::default();
    for table_io in [TableIo::Buffered, TableIo::Direct].repeat(3) {
        let mut opened = open_storage(directories.0.path(), directories.1.path(), table_io).unwrap();
        model.check_contents(&opened.storage);
        for _ in 0..40 {
            let spaces = generate_spaces(&mut rng);
            let snapshot = opened.storage.create_snapshot(spaces.clone());
            let snapshot_model = model.clone();
            for _ in 0..rng.usize(..100) {
                model.apply_random_write(&mut opened.storage, &mut rng);
                (0..4).for_each(|_| model.check_random_reads(&mut opened.storage, &mut rng));
            }
            complete_checkpoint(&mut opened);
            snapshot_model.check_snapshot(&snapshot, &spaces, 100);
        }
    }
}

/// Increments a counter in the log and in three spaces indefinitely, and prints each synced value.
fn run_counter(data_directory: &Path, runtime_directory: &Path) {
    let mut opened = open_storage(data_directory, runtime_directory, TableIo::Buffered).unwrap();
    opened.storage.enable_marker();
    loop {
        let counter = opened.storage.get_appended_sequence().0 + 1;
        let value = Bytes::copy_from_slice(&counter.to_le_bytes());
        opened.storage.append_record(|output| output.extend_from_slice(&value));
        (0..3).for_each(|space| opened.storage.put(SpaceId(space), b"counter", &value));
        if counter.is_multiple_of(3) {
            opened.storage.begin_checkpoint(value);
        }
        opened.run_jobs();
        println!("\nsynced={}", opened.storage.get_synced_sequence().0);
    }
}

#[test]
fn test_killed_process_restarts_current_with_an_atomic_checkpoint() {
    if let [Some(data), Some(runtime)] = ["COUNTER_DATA", "COUNTER_RUNTIME"].map(std::env::var_os) {
        return run_counter(data.as_ref(), runtime.as_ref());
    }
    let directories = Directories::new();
    for iteration in 0..15 {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["test_killed_process", "--nocapture"])
            .envs([("COUNTER_DATA", directories.0.path()), ("COUNTER_RUNTIME", directories.1.path())])
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines();
        let mut counters = lines.filter_map(|line| line.unwrap().strip_prefix("synced=")?.parse::<u64>().ok());
        let first_counter = counters.nth(iteration).unwrap();
        std::thread::sleep(std::time::Duration::from_micros(iteration as u64 * 700));
        child.kill().unwrap();
        child.wait().unwrap();
        let synced_counter = counters.last().unwrap_or(first_counter);

        let Opened { mut storage, recovery, .. } = directories.open_storage().unwrap();
        assert!(recovery.is_current && storage.get_synced_sequence().0 >= synced_counter);
        assert!((0..3).all(|space| storage.get(SpaceId(space), b"counter") == recovery.checkpoint_state));
        let first = recovery.checkpoint_state.map_or(0, |state| u64::from_le_bytes(state[..].try_into().unwrap())) + 1;
        let expected: Vec<_> = (first..=storage.get_synced_sequence().0).map(|n| n.to_le_bytes().to_vec()).collect();
        assert_eq!(recovery.records, expected);
    }
}

#[test]
fn test_copy_at_another_path_outdates_the_original() {
    let directories = Directories::new();
    let copy_directory = TempDir::new().unwrap();
    let mut opened = directories.open_storage().unwrap();
    opened.storage.enable_marker();
    opened.run_jobs();
    drop(opened);
    let copy_path = copy_directory.path().join("copy");
    assert!(Command::new("cp").arg("-r").arg(directories.0.path()).arg(&copy_path).status().unwrap().success());
    assert!(open_storage(&copy_path, directories.1.path(), TableIo::Buffered).unwrap().recovery.is_current);
    assert!(!directories.open_storage().unwrap().recovery.is_current);
}

#[test]
fn test_directory_is_locked_while_open() {
    let directories = Directories::new();
    let opened = directories.open_storage().unwrap();
    let error = directories.open_storage().err().unwrap();
    assert!(matches!(&error, OpenError::Io(message) if message.contains("another process")), "error={error}");
    drop(opened);
    assert!(directories.open_storage().is_ok());
}

#[test]
fn test_batch_of_cold_reads_returns_each_value_and_the_damage() {
    for table_io in [TableIo::Buffered, TableIo::Direct] {
        let directories = Directories::new();
        let path = directories.write_table_file();
        let mut opened = directories.open_storage().unwrap();
        opened.storage.put(SPACE, &500u32.to_be_bytes(), b"new");
        opened.storage.delete(SPACE, &600u32.to_be_bytes());
        complete_checkpoint(&mut opened);
        drop(opened);
        let mut contents = fs::read(&path).unwrap();
        contents[100] ^= 1;
        fs::write(&path, contents).unwrap();
        let file = fs::File::open(path).unwrap();
        file.sync_all().unwrap();
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();

        let engine = open_disk(directories.0.path(), directories.1.path(), BUDGET_BYTES, table_io, Default::default())
            .unwrap()
            .engine;
        let numbers: Vec<u32> = (100..1_100).step_by(10).chain([0]).collect();
        let keys: Vec<_> = numbers.iter().map(|number| number.to_be_bytes()).collect();
        let mut results = engine.get_values(&keys.iter().map(|key| (SPACE, &key[..])).collect::<Vec<_>>());
        assert!(matches!(results.pop(), Some(Err(StorageError::Damaged(_)))), "table_io={table_io:?}");
        for (number, result) in numbers.into_iter().zip(results) {
            let expected = match number {
                500 => Some(&b"new"[..]),
                600 | 1_000.. => None,
                _ => Some(&[7; 500][..]),
            };
            assert_eq!(result.unwrap().as_deref(), expected, "table_io={table_io:?}, number={number}");
        }
    }
}

/// Returns whether the kernel and the file system can read `path` directly without blocking.
fn supports_nonblocking_reads(path: &Path) -> bool {
    let file = fs::File::options().read(true).custom_flags(libc::O_DIRECT).open(path).unwrap();
    let mut buffer = AlignedBuffer::default();
    let slices = &mut [IoSliceMut::new(buffer.get_blocks(BLOCK_BYTES))];
    rustix::io::preadv2(&file, slices, 0, rustix::io::ReadWriteFlags::NOWAIT).is_ok()
}

#[test]
fn test_asynchronous_prefetches_cache_each_value_and_leave_damaged_and_large_blocks_to_a_thread() {
    const DAMAGED_KEY: u32 = 0;
    const LARGE_KEY: u32 = 700;
    let directories = Directories::new();
    let path = directories.write_table_file();
    let mut opened = directories.open_storage().unwrap();
    opened.storage.put(SPACE, &500u32.to_be_bytes(), b"new");
    opened.storage.delete(SPACE, &600u32.to_be_bytes());
    opened.storage.put(SPACE, &LARGE_KEY.to_be_bytes(), &[8; 40_000]);
    complete_checkpoint(&mut opened);
    drop(opened);
    let disk = open_disk(directories.0.path(), directories.1.path(), BUDGET_BYTES, TableIo::Direct, Default::default());
    let config = StorageConfig { cache_bytes: 16 << 20, ..StorageConfig::from_memory_budget(BUDGET_BYTES) };
    let mut opened = Storage::open(disk.unwrap(), config).unwrap();
    opened.storage.handle_tick();
    fs::File::options().write(true).open(&path).unwrap().write_all_at(&[0xab], 100).unwrap();
    fs::File::open(&path).unwrap().sync_all().unwrap();
    let can_read_inline = supports_nonblocking_reads(&path);
    // The server then uses only threads, as it does for the jobs that this test expects to block.
    let Ok(mut prefetcher) = AsyncPrefetcher::create() else { return println!("the kernel refuses io_setup") };

    let numbers: Vec<u32> = (100..1_100).step_by(50).collect();
    for job_numbers in numbers.chunks(2).chain([&[DAMAGED_KEY][..]]) {
        let keys: Vec<_> = job_numbers.iter().map(|number| Key::copy_from_slice(&number.to_be_bytes())).collect();
        // The filters exclude the keys that were never written.
        assert_eq!(opened.storage.prefetch_values(SPACE, &mut keys.iter(), (0, 0)), job_numbers[0] < 1_000);
    }
    let mut blocking_jobs: Vec<_> = opened.storage.take_prefetch_jobs().collect();
    let (job_count, mut events) = (blocking_jobs.len(), Vec::new());
    prefetcher.start_jobs(&mut blocking_jobs);
    let started_at = Instant::now();
    while events.len() + blocking_jobs.len() < job_count {
        assert!(started_at.elapsed() < Duration::from_secs(120), "only event_count={} jobs ended", events.len());
        prefetcher.collect_results(&mut events, &mut blocking_jobs);
        std::thread::sleep(Duration::from_millis(1));
    }
    assert!(blocking_jobs.len() >= 2, "the damaged or the large block was used");
    // A busy device refuses single reads.
    assert!(!can_read_inline || events.len() >= 2, "no read has succeeded");
    events.extend(PrefetchJob::run_batch(&mut blocking_jobs));
    events.into_iter().for_each(|event| opened.storage.handle_event(event));
    for number in numbers {
        let expected = match number {
            500 => Some(&b"new"[..]),
            600 | 1_000.. => None,
            LARGE_KEY => Some(&[8; 40_000][..]),
            _ => Some(&[7; 500][..]),
        };
        assert_eq!(opened.storage.get(SPACE, &number.to_be_bytes()).as_deref(), expected, "number={number}");
    }
    assert_eq!(opened.storage.get_statistics().engine_read_count, 0);
}

#[test]
fn test_other_users_cannot_read_the_data() {
    let directories = Directories::new();
    directories.open_storage().unwrap();
    for name in ["log", "store"] {
        let mode = fs::metadata(directories.0.path().join(name)).unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "name={name}");
    }
}

/// Returns whether a checkpoint is due a minute after `shrink_value` has changed a few large values among many small ones.
fn is_checkpoint_due_after_shrinkage(shrink_value: impl Fn(&mut Storage, &[u8])) -> bool {
    let directories = Directories::new();
    let mut opened = directories.open_storage().unwrap();
    for number in 0..10_000u32 {
        opened.storage.put(SPACE, &number.to_be_bytes(), &vec![7; if number < 20 { 300_000 } else { 10 }]);
    }
    complete_checkpoint(&mut opened);
    (0..20u32).for_each(|number| shrink_value(&mut opened.storage, &number.to_be_bytes()));
    (0..600).for_each(|_| opened.storage.handle_tick());
    opened.storage.needs_checkpoint()
}

#[test]
fn test_deletion_of_a_few_large_values_among_many_small_ones_starts_a_checkpoint_within_a_minute() {
    assert!(is_checkpoint_due_after_shrinkage(|storage, key| storage.delete(SPACE, key)));
}

#[test]
#[should_panic(expected = "known issue 110")]
fn test_overwrite_of_a_few_large_values_among_many_small_ones_starts_a_checkpoint_within_a_minute() {
    let is_due = is_checkpoint_due_after_shrinkage(|storage, key| storage.put(SPACE, key, &[7; 10]));
    assert!(is_due, "known issue 110: the overwrites wait for the periodic checkpoint");
}

#[test]
fn test_stored_format_is_read_without_opening_the_directory() {
    let directories = Directories::new();
    let data_directory = directories.0.path();
    assert_eq!(read_stored_format(data_directory).unwrap(), StoredFormat::Empty);
    assert_eq!(fs::read_dir(data_directory).unwrap().count(), 0);

    let _opened = directories.open_storage().unwrap();
    assert!(matches!(read_stored_format(data_directory).unwrap(), StoredFormat::Version(9..)));

    fs::write(data_directory.join("log/checkpoint"), [7; 100]).unwrap();
    assert_eq!(read_stored_format(data_directory).unwrap(), StoredFormat::Unknown);
}
