//! The load from which the engine derives the rate of a checkpoint.

use bytes::Bytes;
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::{SpaceId, Storage};

use crate::{create_config, open_storage};

#[test]
fn test_full_write_buffer_is_a_backlog_only_while_a_checkpoint_runs_or_is_awaited() {
    let disk = MemoryDisk::new(1);
    let storage = &mut open_storage(&disk).storage;
    let value = vec![0; create_config().write_buffer_bytes as usize];
    let measure_backlog = |storage: &mut Storage| {
        storage.handle_tick();
        disk.get_reported_load().checkpoint_backlog
    };
    storage.put(SpaceId(1), b"key", &value);
    assert_eq!(measure_backlog(storage), 0.0);
    storage.expedite_checkpoint();
    assert_eq!(measure_backlog(storage), 1.0);
    storage.begin_checkpoint(Bytes::new()).unwrap();
    storage.put(SpaceId(1), b"key", &value);
    assert!(measure_backlog(storage) >= 1.0);
}
