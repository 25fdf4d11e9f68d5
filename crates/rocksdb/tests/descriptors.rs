//! The limit on open files. It applies to the whole process, so this test has a program of its own.

use bytes::Bytes;
use coppicedb_rocksdb::{TableIo, open_disk};
use coppicedb_storage::{SpaceId, Storage, StorageConfig};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[test]
#[should_panic(expected = "known issue 29")]
fn test_store_that_nears_the_descriptor_limit_refuses_writes_instead_of_failing() {
    let directory = tempfile::tempdir().unwrap();
    let disk = open_disk(directory.path(), directory.path(), 1 << 20, TableIo::Buffered, Default::default()).unwrap();
    let mut opened = Storage::open(disk, StorageConfig::from_memory_budget(1 << 20)).unwrap();
    let open_count = std::fs::read_dir("/proc/self/fd").unwrap().count() as u64;
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: Some(open_count + 6), ..limit }).unwrap();
    for number in 0..10 {
        if !opened.storage.get_health().is_full {
            opened.storage.put(SpaceId(1), &[number], b"value");
            opened.storage.begin_checkpoint(Bytes::new());
            opened.run_jobs();
        }
    }
    setrlimit(Resource::Nofile, limit).unwrap();
    let message = opened.storage.get_failure().map(ToString::to_string).unwrap_or_default();
    assert!(!message.contains("Too many open files"), "known issue 29: {message}");
}
