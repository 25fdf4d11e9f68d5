//! The limit on open files. It applies to the whole process, so these tests have a program of their own.

use std::sync::Mutex;

use bytes::Bytes;
use coppicedb_disk::{TableIo, open_disk};
use coppicedb_storage::{Opened, SpaceId, Storage, StorageConfig, StorageError};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Keeps the tests from running at once.
static LIMIT_LOCK: Mutex<()> = Mutex::new(());

fn open_storage(directory: &tempfile::TempDir) -> Opened {
    let disk = open_disk(directory.path(), directory.path(), 1 << 20, TableIo::Buffered, Default::default()).unwrap();
    Storage::open(disk, StorageConfig::from_memory_budget(1 << 20)).unwrap()
}

fn count_open_descriptors() -> u64 {
    std::fs::read_dir("/proc/self/fd").unwrap().count() as u64
}

/// Writes checkpoints with six free descriptors, also on a full disk if `is_follower`. Returns the fatal error.
fn write_near_limit(is_follower: bool) -> String {
    let _guard = LIMIT_LOCK.lock().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_storage(&directory);
    let open_count = count_open_descriptors();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(open_count + 6), ..limit }).unwrap();
    for number in 0..10 {
        opened.storage.handle_tick();
        if is_follower || !opened.storage.get_health().is_full {
            opened.storage.put(SpaceId(1), &[number], b"value");
            opened.storage.begin_checkpoint(Bytes::new());
            opened.run_jobs();
        }
    }
    setrlimit(Resource::Nofile, limit).unwrap();
    for _ in 0..2 {
        opened.storage.handle_tick();
        opened.run_jobs();
    }
    let message = opened.storage.get_failure().map(ToString::to_string).unwrap_or_default();
    assert!(!opened.storage.get_health().is_full && !opened.storage.is_checkpoint_running(), "failure={message}");
    message
}

#[test]
fn test_store_that_nears_the_descriptor_limit_refuses_writes_instead_of_failing() {
    assert_eq!(write_near_limit(false), "");
}

#[test]
fn test_follower_whose_majority_has_descriptors_does_not_fail_at_its_own_limit() {
    assert_eq!(write_near_limit(true), "");
}

#[test]
fn test_checkpoints_between_two_ticks_notice_the_descriptor_limit() {
    let _guard = LIMIT_LOCK.lock().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_storage(&directory);
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(count_open_descriptors() + 40), ..limit }).unwrap();
    opened.storage.handle_tick();
    let mut write_count = 0;
    while write_count < 100 && !opened.storage.get_health().is_full {
        opened.storage.put(SpaceId(1), &[write_count], b"value");
        opened.storage.begin_checkpoint(Bytes::new());
        opened.run_jobs();
        write_count += 1;
    }
    setrlimit(Resource::Nofile, limit).unwrap();
    assert!((1..100).contains(&write_count), "write_count={write_count}");
    assert_eq!(opened.storage.get_failure().map(ToString::to_string), None);
}

#[test]
fn test_store_keeps_the_descriptors_for_a_merge_of_its_files() {
    let _guard = LIMIT_LOCK.lock().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_storage(&directory);
    for number in 0..7 {
        opened.storage.put(SpaceId(1), &[number], b"value");
        opened.storage.begin_checkpoint(Bytes::new());
        opened.run_jobs();
    }
    let open_count = count_open_descriptors();
    let limit = getrlimit(Resource::Nofile);
    let is_full = [30, 100].map(|free_count| {
        setrlimit(Resource::Nofile, Rlimit { current: Some(open_count + free_count), ..limit }).unwrap();
        opened.storage.handle_tick();
        opened.storage.get_health().is_full
    });
    setrlimit(Resource::Nofile, limit).unwrap();
    assert_eq!(is_full, [true, false]);
}

#[test]
fn test_export_and_inspection_without_a_free_descriptor_stop_no_node() {
    let _guard = LIMIT_LOCK.lock().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let mut opened = open_storage(&directory);
    opened.storage.put(SpaceId(1), b"key", b"value");
    opened.storage.begin_checkpoint(Bytes::new());
    opened.run_jobs();
    let export = opened.storage.export_spaces(SpaceId(0)..SpaceId(256)).unwrap();
    let size_bytes = export.get_size_bytes();
    let stream = export.read_bytes(0..size_bytes).unwrap();
    // The table's one block precedes its key list, which ends the stream.
    let block_offset = stream.windows(5).position(|bytes| bytes == b"value").unwrap() as u64;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(0), ..limit }).unwrap();
    let result = export.read_bytes(0..size_bytes);
    export.report_damage(block_offset);
    std::thread::sleep(std::time::Duration::from_millis(200));
    setrlimit(Resource::Nofile, limit).unwrap();
    assert!(matches!(result, Err(StorageError::NoSpace(_))), "result={result:?}");
    assert_eq!(export.read_bytes(0..size_bytes), Ok(stream));
    opened.storage.handle_tick();
    assert_eq!(opened.storage.get_failure(), None);
}
