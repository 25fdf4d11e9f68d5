//! The threads of the merges, on a real directory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use coppicedb_disk::{TableIo, open_disk};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{Engine, EngineReader, EngineStatus, SpaceId, WriteBuffer};
use tempfile::TempDir;

const BUDGET_BYTES: u64 = 1 << 20;
const SPACE: SpaceId = SpaceId(1);
const VALUE_BYTES: u64 = 4_096;
const CHECKPOINT_KEY_COUNT: usize = 256;
const KEY_COUNT: u32 = 16_384;
const DATA_BYTES: u64 = KEY_COUNT as u64 * VALUE_BYTES;

/// An engine, and the expected version of each key.
struct Store {
    engine: Arc<dyn Engine>,
    versions: BTreeMap<u32, u32>,
    last_version: u32,
}

fn open_unconfirmed_engine(directory: &TempDir) -> Arc<dyn Engine> {
    open_disk(directory.path(), directory.path(), BUDGET_BYTES, TableIo::Buffered, Default::default()).unwrap().engine
}

fn open_engine(directory: &TempDir) -> Arc<dyn Engine> {
    let engine = open_unconfirmed_engine(directory);
    engine.confirm_recovery().unwrap();
    engine
}

fn build_value(version: u32) -> Vec<u8> {
    version.to_be_bytes().repeat(VALUE_BYTES as usize / 4)
}

fn read_versions(reader: &dyn EngineReader) -> BTreeMap<u32, u32> {
    let (mut versions, decode_number) =
        (BTreeMap::new(), |bytes: &[u8]| u32::from_be_bytes(*bytes.first_chunk().unwrap()));
    KeyRange::ALL.scan_in_steps(Direction::Forward, |range| {
        let mut visit = |key: &[u8], value: &[u8]| versions.insert(decode_number(key), decode_number(value)).is_none();
        reader.scan_step(SPACE, range, Direction::Forward, 10_000, &mut visit).unwrap().pause_key
    });
    versions
}

impl Store {
    /// Writes all keys in a random order.
    fn fill(directory: &TempDir) -> Self {
        let mut store = Self { engine: open_engine(directory), versions: BTreeMap::new(), last_version: 0 };
        let mut numbers = Vec::from_iter(0..KEY_COUNT);
        fastrand::Rng::with_seed(1).shuffle(&mut numbers);
        numbers.chunks(CHECKPOINT_KEY_COUNT).for_each(|numbers| store.write_checkpoint(numbers, &[]));
        store
    }

    /// Then waits for compaction, as the admission of writes does.
    fn write_checkpoint(&mut self, put_numbers: &[u32], deleted_numbers: &[u32]) {
        let mut changes = WriteBuffer::default();
        self.last_version += 1;
        for &number in put_numbers {
            changes.put(SPACE, &number.to_be_bytes(), &build_value(self.last_version));
            self.versions.insert(number, self.last_version);
        }
        for number in deleted_numbers {
            changes.delete(SPACE, &number.to_be_bytes());
            self.versions.remove(number);
        }
        self.engine.write_checkpoint(&changes, &self.last_version.to_be_bytes()).unwrap();
        self.wait_until(|status| status.background.sorted_run_count < 24);
    }

    fn write_random_checkpoints(&mut self, checkpoint_count: usize) {
        let mut rng = fastrand::Rng::with_seed(self.last_version.into());
        for _ in 0..checkpoint_count {
            let numbers: Vec<_> = (0..CHECKPOINT_KEY_COUNT + 16).map(|_| rng.u32(..KEY_COUNT)).collect();
            self.write_checkpoint(&numbers[16..], &numbers[..16]);
        }
    }

    fn delete_keys_from(&mut self, first_number: u32) {
        let mut changes = WriteBuffer::default();
        changes.delete_range(
            SPACE,
            &KeyRange { start: Key::copy_from_slice(&first_number.to_be_bytes()), ..KeyRange::ALL },
        );
        self.versions.split_off(&first_number);
        self.engine.write_checkpoint(&changes, &self.last_version.to_be_bytes()).unwrap();
    }

    fn reopen(self, directory: &TempDir) -> Self {
        drop(self.engine);
        Self { engine: open_engine(directory), versions: self.versions, last_version: self.last_version }
    }

    fn get_status(&self) -> EngineStatus {
        self.engine.get_status().unwrap()
    }

    fn wait_until(&self, condition: impl Fn(&EngineStatus) -> bool) {
        let deadline = Instant::now() + Duration::from_secs(60);
        while !condition(&self.get_status()) {
            assert!(Instant::now() < deadline, "compaction has stopped at status={:?}", self.get_status());
            std::thread::sleep(Duration::from_millis(2));
        }
    }

    fn check_contents(&self) {
        assert!(read_versions(&*self.engine) == self.versions);
        assert_eq!(self.engine.read_metadata().unwrap().as_deref(), Some(&self.last_version.to_be_bytes()[..]));
    }

    /// Overwrites the data twice. Leveled compaction would write each byte over four times.
    fn check_amplification(&mut self) {
        let written_bytes = self.get_status().background.compaction_written_bytes;
        self.write_random_checkpoints(2 * KEY_COUNT as usize / CHECKPOINT_KEY_COUNT);
        self.wait_until(|status| status.used_bytes < DATA_BYTES * 7 / 4);
        let written_bytes = self.get_status().background.compaction_written_bytes - written_bytes;
        assert!(written_bytes < 7 * DATA_BYTES, "written_bytes={written_bytes}");
        self.check_contents();
    }
}

#[test]
fn test_overwrites_keep_contents_space_and_written_bytes_in_bounds_across_restarts() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::fill(&directory);
    for _ in 0..4 {
        store.write_random_checkpoints(13);
        store = store.reopen(&directory);
        store.check_contents();
    }
    store.check_amplification();
}

#[test]
fn test_deleted_keys_free_their_space_without_further_writes() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::fill(&directory);
    store.write_checkpoint(&[], &Vec::from_iter((0..KEY_COUNT).filter(|number| number % 10 != 0)));
    store.wait_until(|status| status.used_bytes < DATA_BYTES / 7);
    store.check_contents();
}

#[test]
fn test_deleted_range_stays_in_a_snapshot_and_is_freed_after_a_restart() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = Store::fill(&directory);
    let snapshot = Arc::clone(&store.engine).create_snapshot(SpaceId::ALL);
    let old_versions = store.versions.clone();
    store.delete_keys_from(KEY_COUNT / 8);
    store.write_checkpoint(&[KEY_COUNT / 2], &[]);
    assert!(read_versions(&*snapshot) == old_versions);
    drop(snapshot);
    store = store.reopen(&directory);
    store.wait_until(|status| status.used_bytes < DATA_BYTES / 3);
    store.check_contents();
}

#[test]
fn test_few_large_values_among_many_small_ones_free_their_space() {
    const LARGE_VALUE_BYTES: usize = 100_000;
    const GROUP_COUNT: u32 = 300;
    for (replacement, should_restart) in [(None, false), (Some(b"small"), false), (None, true)] {
        let directory = tempfile::tempdir().unwrap();
        let mut store = Store { engine: open_engine(&directory), versions: BTreeMap::new(), last_version: 0 };
        let build_key = |group: u32, index: u32| (group << 8 | index).to_be_bytes();
        for first_group in (0..GROUP_COUNT).step_by(10) {
            let mut changes = WriteBuffer::default();
            for group in first_group..first_group + 10 {
                changes.put(SPACE, &build_key(group, 0), &[7; LARGE_VALUE_BYTES]);
                (1..=100).for_each(|index| changes.put(SPACE, &build_key(group, index), b"small"));
            }
            store.engine.write_checkpoint(&changes, b"").unwrap();
        }
        let mut changes = WriteBuffer::default();
        for key in (0..GROUP_COUNT).map(|group| build_key(group, 0)) {
            match replacement {
                Some(value) => changes.put(SPACE, &key, value),
                None => changes.delete(SPACE, &key),
            }
        }
        if should_restart {
            // No compaction runs before a recovery is confirmed.
            drop(store.engine);
            store.engine = open_unconfirmed_engine(&directory);
        }
        store.engine.write_checkpoint(&changes, b"").unwrap();
        if should_restart {
            store = store.reopen(&directory);
        }
        store.wait_until(|status| status.used_bytes < u64::from(GROUP_COUNT) * LARGE_VALUE_BYTES as u64 / 4);
    }
}
