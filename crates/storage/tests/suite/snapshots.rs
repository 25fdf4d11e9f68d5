//! What a snapshot costs the thread that owns the storage.

use coppicedb_storage::SpaceId;

use super::*;

#[test]
fn test_dropped_snapshot_leaves_its_buffers_to_the_checkpoint_worker() {
    let mut opened = open_storage(&MemoryDisk::new(1));
    opened.storage.put(SpaceId(1), b"key", b"value");
    let snapshot = opened.storage.create_snapshot(SpaceId::ALL);
    complete_checkpoint(&mut opened, "state");
    assert!(opened.storage.take_checkpoint_job().is_none());
    drop(snapshot);
    assert!(opened.storage.take_checkpoint_job().is_some());
}
