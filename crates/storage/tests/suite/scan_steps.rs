//! Scans and snapshots over many buffered deletions.

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange, POSITION_BYTES};
use coppicedb_storage::memory::MemoryDisk;
use coppicedb_storage::model_check::collect_keys_in_steps;
use coppicedb_storage::{SnapshotCursor, SpaceId, Storage, StorageConfig};

use crate::{complete_checkpoint, create_config};

const SPACE: SpaceId = SpaceId(1);
const PREFIX: [u8; POSITION_BYTES + 1] = [7; _];
const KEY_COUNT: usize = 10_000;
const MAX_STEP_WORK: usize = 100;
/// Each of the two write buffers has its own limit.
const MIN_STEP_COUNT: usize = KEY_COUNT / (2 * MAX_STEP_WORK) - 1;

/// Returns a storage whose write buffers have deleted nearly all keys, and the remaining keys.
fn open_storage_with_deletions() -> (Storage, Vec<Key>) {
    let config = StorageConfig { max_scan_step_work: MAX_STEP_WORK, cache_bytes: 64 << 20, ..create_config() };
    let mut opened = Storage::open(MemoryDisk::new(1).create_disk(), config).unwrap();
    let keys: Vec<_> = (0..KEY_COUNT).map(|index| Key::from_parts(&[&PREFIX, &index.to_be_bytes()])).collect();
    keys.iter().for_each(|key| opened.storage.put(SPACE, key, b"value"));
    complete_checkpoint(&mut opened, "state");
    for first_index in 0..2 {
        for index in (first_index..KEY_COUNT).step_by(2).filter(|index| index % 1_000 != 500) {
            opened.storage.delete(SPACE, &keys[index]);
        }
        opened.storage.begin_checkpoint(Bytes::new());
    }
    (opened.storage, keys.into_iter().skip(500).step_by(1_000).collect())
}

#[test]
fn test_scan_passes_buffered_deletions_in_steps_and_caches_the_whole_range() {
    for direction in [Direction::Forward, Direction::Backward] {
        let (mut storage, expected_keys) = open_storage_with_deletions();
        let range = KeyRange::from_prefix(&PREFIX);
        let (keys, step_count) = collect_keys_in_steps(&mut storage, SPACE, &range, direction);
        assert_eq!(keys, expected_keys);
        assert!(step_count >= MIN_STEP_COUNT, "direction={direction:?}, step_count={step_count}");
        assert_eq!(collect_keys_in_steps(&mut storage, SPACE, &range, direction), (expected_keys, 1));
        assert_eq!(storage.get_statistics().cached_scan_count, 1);
    }
}

#[test]
fn test_snapshot_passes_buffered_deletions_in_chunks() {
    let (storage, expected_keys) = open_storage_with_deletions();
    let snapshot = storage.create_snapshot(SpaceId::ALL);
    let mut cursor = SnapshotCursor::default();
    let mut chunks = vec![];
    while !cursor.is_finished() {
        chunks.push(snapshot.read_chunk(&mut cursor, usize::MAX).unwrap());
    }
    assert!(chunks.len() >= MIN_STEP_COUNT, "chunk_count={}", chunks.len());
    assert_eq!(Vec::from_iter(chunks.into_iter().flatten().map(|entry| entry.key)), expected_keys);
}
