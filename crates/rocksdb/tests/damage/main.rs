//! Flipped bits and truncated files in a real store.

mod checkpoint_crash;
mod durability;
#[path = "../engines/mod.rs"]
mod engines;
mod interception;
mod io_errors;
mod lost_tables;
mod metadata_copies;
mod native;
mod overlay;
mod table_repair;

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_rocksdb::{EngineKind, TableIo, can_replace_store};
use coppicedb_storage::{DamagedRange, OpenError, Opened, SpaceId, Storage, StorageConfig, StorageError};
use engines::{ENGINE_KINDS, create_data_directory, open_disk};
use interception::{Call, intercept_calls};
use tempfile::TempDir;

const BUDGET_BYTES: u64 = 1 << 20;
const SPACES: [SpaceId; 3] = [SpaceId(1), SpaceId(2), SpaceId(3)];
const KEY_COUNT: u16 = 150;
const STATE: Bytes = Bytes::from_static(b"state of the owner");

/// A data directory, and the contents that it should have.
struct Fixture {
    directory: TempDir,
    expected: BTreeMap<(SpaceId, Key), Vec<u8>>,
}

fn create_key(number: u16) -> Key {
    Key::copy_from_slice(&number.to_be_bytes())
}

fn flip_bit(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset).unwrap();
}

fn truncate_file(path: &Path, size_bytes: u64) {
    fs::File::options().write(true).open(path).unwrap().set_len(size_bytes).unwrap();
}

fn wait_until(opened: &mut Opened, mut condition: impl FnMut(&mut Opened) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(200);
    while !condition(opened) {
        assert_eq!(opened.storage.get_failure(), None);
        assert!(Instant::now() < deadline, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(2));
        opened.storage.handle_tick();
        opened.run_jobs();
    }
}

fn complete_checkpoint(opened: &mut Opened) {
    opened.storage.begin_checkpoint(STATE).unwrap();
    wait_until(opened, |opened| !opened.storage.is_checkpoint_running());
}

impl Fixture {
    fn new() -> Self {
        Self::with_engine(EngineKind::RocksDb)
    }

    /// Writes two checkpoints. The second overwrites or deletes most keys, so an ignored block shows old values.
    fn with_engine(engine_kind: EngineKind) -> Self {
        let mut fixture = Self { directory: create_data_directory("/dev/shm", engine_kind), expected: BTreeMap::new() };
        let mut opened = fixture.open_storage().unwrap();
        for version in 0..2 {
            for (space, number) in
                SPACES.into_iter().flat_map(|space| (0..KEY_COUNT).map(move |number| (space, number)))
            {
                let size_bytes = if (space, number) == (SPACES[1], 71) { 70_001 } else { 300 + usize::from(number) };
                fixture.put_value(&mut opened, space, number, vec![version; size_bytes]);
                if version == 1 && number % 7 == 0 {
                    opened.storage.delete(space, &create_key(number));
                    fixture.expected.remove(&(space, create_key(number)));
                }
            }
            if version == 1 {
                let range = KeyRange { start: create_key(10), end: create_key(20) };
                opened.storage.delete_range(SPACES[0], &range);
                fixture.expected.retain(|(space, key), _| *space != SPACES[0] || !range.contains(key));
            }
            complete_checkpoint(&mut opened);
        }
        fixture
    }

    fn open_storage(&self) -> Result<Opened, OpenError> {
        let disk =
            open_disk(self.directory.path(), &self.directory.path().join("markers"), BUDGET_BYTES, TableIo::Buffered)?;
        Storage::open(
            disk,
            StorageConfig { segment_bytes: 64 << 10, ..StorageConfig::from_memory_budget(BUDGET_BYTES) },
        )
    }

    fn put_value(&mut self, opened: &mut Opened, space: SpaceId, number: u16, value: Vec<u8>) {
        opened.storage.put(space, &create_key(number), &value);
        self.expected.insert((space, create_key(number)), value);
    }

    /// Returns the files of the store whose names contain `pattern`, oldest first.
    fn list_files(&self, pattern: &str) -> Vec<PathBuf> {
        let [store, tables] = ["store", "store/tables"].map(|name| self.directory.path().join(name));
        let entries = fs::read_dir(if tables.exists() { tables } else { store }).unwrap().map(Result::unwrap);
        let mut paths: Vec<_> = entries
            .filter(|entry| entry.file_name().to_string_lossy().contains(pattern))
            .map(|entry| entry.path())
            .collect();
        paths.sort();
        paths
    }

    /// Leaves the tables as an earlier release has written them, until the scrubber's next pass.
    fn remove_metadata_files(&self) {
        self.list_files(".metadata").into_iter().for_each(|path| fs::remove_file(path).unwrap());
    }

    fn get_newest_table(&self) -> PathBuf {
        self.list_files(".sst").into_iter().chain(self.list_files(".table")).next_back().unwrap()
    }

    /// Reads every key in three ways. Returns false if a read has met damage, and otherwise asserts the results.
    fn verify_contents(&self, storage: &mut Storage) -> bool {
        let damaged_read_count = storage.get_damaged_read_count();
        let mut results = [BTreeMap::new(), BTreeMap::new(), BTreeMap::new()];
        for space in SPACES {
            for (result, direction) in results.iter_mut().zip([Direction::Forward, Direction::Backward]) {
                storage.scan(space, &KeyRange::ALL, direction, &mut |key, value| {
                    result.insert((space, Key::copy_from_slice(key)), value.to_vec());
                    true
                });
            }
            for key in (0..KEY_COUNT).map(create_key) {
                results[2].extend(storage.get_uncached(space, &key).map(|value| ((space, key), value.to_vec())));
            }
        }
        let is_readable = storage.get_damaged_read_count() == damaged_read_count;
        assert!(!is_readable || results.iter().all(|result| *result == self.expected), "a read has a wrong result");
        is_readable
    }

    /// Does what a replica does with each reported range. Returns the number of keys that it has written anew.
    fn repair_ranges(&self, storage: &mut Storage) -> Option<usize> {
        let mut key_count = None;
        for damage in storage.take_damaged_ranges() {
            storage.discard_damaged_range(damage.id);
            let key_count = key_count.get_or_insert(0);
            for (space, range) in SPACES
                .into_iter()
                .flat_map(|space| damage.list_lost_ranges(space).into_iter().map(move |range| (space, range)))
            {
                storage.delete_range(space, &range);
                for ((_, key), value) in self.expected.range((space, range.start)..(space, range.end)) {
                    storage.put(space, key, value);
                    *key_count += 1;
                }
            }
        }
        key_count
    }

    /// Does what a node does with a store that does not open: replaces it with an empty one, and copies every key.
    fn assert_store_is_refilled(&self) {
        let path = self.directory.path();
        assert!(can_replace_store(path).unwrap());
        fs::rename(path.join("store"), path.join("damaged")).unwrap();
        let mut opened = self.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        assert_eq!(self.repair_until_readable(&mut opened), self.expected.len());
    }

    /// Repairs the reported ranges until every read succeeds. Returns the number of keys that it has written anew.
    fn repair_until_readable(&self, opened: &mut Opened) -> usize {
        let mut key_count = 0;
        wait_until(opened, |opened| {
            key_count += self.repair_ranges(&mut opened.storage).unwrap_or(0);
            self.verify_contents(&mut opened.storage)
        });
        key_count
    }
}

#[test]
fn test_flipped_bit_costs_the_keys_of_its_block_and_never_changes_a_result() {
    let size_bytes = Fixture::new().get_newest_table().metadata().unwrap().len();
    // The last 2,500 bytes hold the metadata, the filter, the index, the range deletions, the properties and the
    // footer.
    let tail_offset = size_bytes - 2_500;
    for offset in (0..tail_offset - 1_000).step_by(7_919).chain((tail_offset..size_bytes).step_by(23)) {
        let fixture = Fixture::new();
        flip_bit(&fixture.get_newest_table(), offset);
        let mut opened = fixture.open_storage().unwrap_or_else(|error| panic!("offset={offset}: {error:?}"));
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        let key_count = fixture.repair_until_readable(&mut opened);
        assert!(key_count < 40 && (key_count > 0 || offset >= tail_offset), "offset={offset}, key_count={key_count}");
        complete_checkpoint(&mut opened);
        drop(opened);
        assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage), "offset={offset}");
    }
}

#[test]
fn test_scrubber_finds_each_damaged_block_without_a_read() {
    let fixture = Fixture::new();
    [100, 10_000, 50_000].into_iter().for_each(|offset| flip_bit(&fixture.get_newest_table(), offset));
    let mut opened = fixture.open_storage().unwrap();
    let mut ranges = Vec::new();
    wait_until(&mut opened, |opened| {
        ranges.extend(opened.storage.take_damaged_ranges());
        ranges.len() == 3
    });
    assert!(ranges.iter().all(|range| range.intersect_space(SPACES[2]).is_none()), "ranges={ranges:?}");
}

#[test]
fn test_compaction_that_meets_damage_finishes_after_the_repair() {
    let mut fixture = Fixture::new();
    let mut opened = fixture.open_storage().unwrap();
    let table_path = fixture.get_newest_table();
    flip_bit(&table_path, 30_000);
    for number in 0..15 {
        fixture.put_value(&mut opened, SPACES[0], number, vec![9]);
        complete_checkpoint(&mut opened);
    }
    let log_path = fixture.directory.path().join("store/LOG");
    wait_until(&mut opened, |_| fs::read_to_string(&log_path).unwrap().contains("Compaction error"));
    complete_checkpoint(&mut opened);
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    complete_checkpoint(&mut opened);
    wait_until(&mut opened, |_| !table_path.exists());
    assert!(fixture.verify_contents(&mut opened.storage));
}

#[test]
fn test_footer_that_is_damaged_while_open_is_rewritten() {
    static IS_DAMAGED: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::new();
    // The scrubber repeats an interrupted read, so its pass cannot precede the damage.
    let delay_scrubber = |call: &Call| {
        (call.thread_name == "scrub" && !IS_DAMAGED.load(Ordering::SeqCst)).then_some(-libc::EINTR as i64)
    };
    intercept_calls(libc::SYS_pread64, delay_scrubber, || {
        let mut opened = fixture.open_storage().unwrap();
        let table_path = fixture.get_newest_table();
        flip_bit(&table_path, table_path.metadata().unwrap().len() - 1);
        IS_DAMAGED.store(true, Ordering::SeqCst);
        wait_until(&mut opened, |_| !table_path.exists());
        assert_eq!(opened.storage.take_damaged_ranges(), []);
    });
    assert!(fixture.verify_contents(&mut fixture.open_storage().unwrap().storage));
}

#[test]
fn test_state_survives_damage_to_its_block_and_a_restart_after_the_discard() {
    let fixture = Fixture::new();
    let table_path = fixture.get_newest_table();
    let offset = fs::read(&table_path).unwrap().windows(STATE.len()).position(|bytes| bytes == STATE).unwrap();
    flip_bit(&table_path, offset as u64);
    let mut opened = fixture.open_storage().unwrap();
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    wait_until(&mut opened, |_| fs::read(&table_path).unwrap()[offset + 1] == 0);
    drop(opened);
    assert_eq!(fixture.open_storage().unwrap().recovery.checkpoint_state, Some(STATE));
}

#[test]
fn test_block_of_a_file_that_a_backup_links_to_is_not_overwritten() {
    let fixture = Fixture::new();
    let backup_path = fixture.directory.path().join("backup");
    fs::hard_link(fixture.get_newest_table(), &backup_path).unwrap();
    flip_bit(&backup_path, 100);
    let expected = fs::read(&backup_path).unwrap();
    let mut opened = fixture.open_storage().unwrap();
    wait_until(&mut opened, |opened| fixture.repair_ranges(&mut opened.storage).is_some());
    wait_until(&mut opened, |opened| matches!(opened.storage.get_failure(), Some(StorageError::Damaged(_))));
    drop(opened);
    assert!(fixture.repair_until_readable(&mut fixture.open_storage().unwrap()) < 40);
    assert!(fs::read(backup_path).unwrap() == expected);
}

#[test]
fn test_truncated_manifest_is_damage_and_keeps_every_table() {
    let size_bytes = Fixture::new().list_files("MANIFEST")[0].metadata().unwrap().len();
    // A directory of an earlier release has no copy of the metadata.
    for (length, has_copy) in (0..size_bytes).step_by(9).flat_map(|length| [(length, true), (length, false)]) {
        let fixture = Fixture::new();
        let table_paths = fixture.list_files(".sst");
        fixture.list_files("MANIFEST").iter().for_each(|path| truncate_file(path, length));
        if !has_copy {
            fs::remove_file(fixture.directory.path().join("log/checkpoint")).unwrap();
        }
        for _ in 0..2 {
            let error = fixture.open_storage().err();
            assert!(matches!(error, Some(OpenError::Damaged(_))), "length={length}, error={error:?}");
            assert_eq!(fixture.list_files(".sst"), table_paths, "length={length}, has_copy={has_copy}");
        }
    }
}

#[test]
fn test_upgrade_of_a_directory_without_its_store_still_reports_every_key() {
    for engine_kind in ENGINE_KINDS {
        let fixture = Fixture::with_engine(engine_kind);
        fixture.list_files("").into_iter().for_each(|path| fs::remove_file(path).unwrap());
        let copy_path = fixture.directory.path().join("log/checkpoint");
        let current_copy = fs::read(&copy_path).unwrap();
        // The metadata starts with its version. It ends with a checksum, and so does the copy.
        let mut older_copy = current_copy[..current_copy.len() - 16].to_vec();
        older_copy[0] -= 1;
        (0..2).for_each(|_| older_copy.extend(xxhash_rust::xxh3::xxh3_64(&older_copy).to_le_bytes()));
        fs::write(&copy_path, older_copy).unwrap();
        for _ in 0..2 {
            assert_eq!(fixture.open_storage().unwrap().storage.take_damaged_ranges(), [DamagedRange::ALL]);
            assert_eq!(fs::read(&copy_path).unwrap(), current_copy);
        }
    }
}

#[test]
fn test_directory_without_its_store_keeps_the_state_and_reports_every_key_until_a_checkpoint() {
    let fixture = Fixture::new();
    fs::remove_dir_all(fixture.directory.path().join("store")).unwrap();
    assert!(can_replace_store(fixture.directory.path()).unwrap());
    for should_checkpoint in [false, true] {
        let mut opened = fixture.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        assert_eq!(opened.storage.take_damaged_ranges(), [DamagedRange::ALL]);
        if should_checkpoint {
            complete_checkpoint(&mut opened);
        }
    }
    assert_eq!(fixture.open_storage().unwrap().storage.take_damaged_ranges(), []);
}
