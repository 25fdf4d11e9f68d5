//! A real data directory with known contents, and the ways in which the tests damage, check and repair it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::os::unix::fs::{DirEntryExt, FileExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use bytes::Bytes;
use coppicedb_disk::{TableIo, can_replace_store, open_disk};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{DamagedRange, Disk, OpenError, Opened, SpaceId, Storage, StorageConfig, StorageError};
use coppicedb_store::directory::FileName;
use coppicedb_store::manifest::ManifestRecord;
use coppicedb_store::table::TableRecord;
use tempfile::TempDir;

pub const BUDGET_BYTES: u64 = 1 << 20;
pub const SPACES: [SpaceId; 3] = [SpaceId(1), SpaceId(2), SpaceId(3)];
pub const KEY_COUNT: u16 = 150;
pub const STATE: Bytes = Bytes::from_static(b"state of the owner");

const MANIFEST_HEADER_BYTES: usize = 20;
/// No block has this many keys.
pub const MAX_BLOCK_KEY_COUNT: usize = 30;
/// This many checkpoints start a merge on any volume.
pub const MERGED_CHECKPOINT_COUNT: u16 = 16;

/// A data directory, and the contents that it should have.
pub struct Fixture {
    pub directory: TempDir,
    pub expected: BTreeMap<(SpaceId, Key), Vec<u8>>,
}

pub fn create_key(number: u16) -> Key {
    Key::copy_from_slice(&number.to_be_bytes())
}

pub fn flip_bit(path: &Path, offset: u64) {
    let file = fs::File::options().read(true).write(true).open(path).unwrap();
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset).unwrap();
    file.write_all_at(&[byte[0] ^ 1 << (offset % 8)], offset).unwrap();
}

pub fn truncate_file(path: &Path, size_bytes: u64) {
    fs::File::options().write(true).open(path).unwrap().set_len(size_bytes).unwrap();
}

pub fn wait_until(opened: &mut Opened, mut condition: impl FnMut(&mut Opened) -> bool) {
    let deadline = Instant::now() + Duration::from_secs(200);
    while !condition(opened) {
        assert_eq!(opened.storage.get_failure(), None);
        assert!(Instant::now() < deadline, "the condition did not become true");
        std::thread::sleep(Duration::from_millis(2));
        opened.storage.handle_tick();
        opened.run_jobs();
    }
}

pub fn complete_checkpoint(opened: &mut Opened) {
    opened.storage.begin_checkpoint(STATE).unwrap();
    wait_until(opened, |opened| !opened.storage.is_checkpoint_running());
}

pub fn measure_file(path: &Path) -> u64 {
    path.metadata().unwrap().len()
}

/// Returns the contents of the files of a data directory.
pub fn read_files(directory: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = ["", "log", "store", "store/tables"].into_iter().flat_map(|name| fs::read_dir(directory.join(name)));
    let paths = entries.flatten().map(|entry| entry.unwrap().path());
    paths.filter_map(|path| Some((path.clone(), fs::read(path).ok()?))).collect()
}

/// Returns the path and the inode of each entry of `directory`.
pub fn list_entries(directory: &Path) -> BTreeSet<(PathBuf, u64)> {
    fs::read_dir(directory).unwrap().flatten().map(|entry| (entry.path(), entry.ino())).collect()
}

pub fn erase_bytes(path: &Path, offsets: Range<u64>) {
    let file = fs::File::options().write(true).open(path).unwrap();
    file.write_all_at(&vec![0xab; (offsets.end - offsets.start) as usize], offsets.start).unwrap();
}

pub fn assert_opens_whole(fixture: &Fixture) {
    let mut opened = fixture.open_storage().unwrap();
    assert!(fixture.verify_contents(&mut opened.storage));
    assert_eq!(opened.storage.take_damaged_ranges(), []);
}

pub fn find_bytes(contents: &[u8], pattern: &[u8]) -> u64 {
    contents.windows(pattern.len()).rposition(|bytes| bytes == pattern).unwrap() as u64
}

/// Waits for the end of the scrubber's pass. It fails the test on a report of damage.
pub fn wait_for_clean_pass(fixture: &Fixture, opened: &mut Opened) {
    let data_bytes: usize = fixture.expected.values().map(Vec::len).sum();
    wait_until(opened, |opened| {
        assert_eq!(opened.storage.take_damaged_ranges(), []);
        opened.storage.get_statistics().scrubbed_bytes > 2 * data_bytes as u64
    });
    assert!(fixture.verify_contents(&mut opened.storage));
}

/// Returns the error that stops the node.
pub fn wait_for_failure(opened: &mut Opened) -> StorageError {
    wait_until(opened, |opened| opened.storage.get_failure().is_some());
    opened.storage.get_failure().unwrap().clone()
}

impl Fixture {
    /// Writes two checkpoints. The second overwrites or deletes most keys, so an ignored block shows old values.
    pub fn new() -> Self {
        let mut fixture = Self { directory: TempDir::new_in("/dev/shm").unwrap(), expected: BTreeMap::new() };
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

    pub fn open_disk(&self) -> Result<Disk, OpenError> {
        open_disk(
            self.directory.path(),
            &self.directory.path().join("markers"),
            BUDGET_BYTES,
            TableIo::Buffered,
            Default::default(),
        )
    }

    pub fn open_storage(&self) -> Result<Opened, OpenError> {
        let config = StorageConfig { segment_bytes: 64 << 10, ..StorageConfig::from_memory_budget(BUDGET_BYTES) };
        Storage::open(self.open_disk()?, config)
    }

    pub fn put_value(&mut self, opened: &mut Opened, space: SpaceId, number: u16, value: Vec<u8>) {
        opened.storage.put(space, &create_key(number), &value);
        self.expected.insert((space, create_key(number)), value);
    }

    /// Returns the files of the store whose names contain `pattern`, oldest first.
    pub fn list_files(&self, pattern: &str) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("store/tables")).unwrap().map(Result::unwrap);
        let mut paths: Vec<_> = entries
            .filter(|entry| entry.file_name().to_string_lossy().contains(pattern))
            .map(|entry| entry.path())
            .collect();
        let parse_number = |path: &Path| path.file_stem()?.to_str()?.parse::<u64>().ok();
        paths.sort_by_key(|path| (parse_number(path), path.clone()));
        paths
    }

    pub fn get_newest_table(&self) -> PathBuf {
        self.list_files(".table").pop().unwrap()
    }

    /// Returns the two files of the manifest's last generation, and then those of the one before.
    pub fn list_manifests(&self) -> Vec<PathBuf> {
        let mut paths = self.list_files(".manifest");
        // The generation follows the format version.
        let read_generation = |path: &PathBuf| u64::from_le_bytes(fs::read(path).unwrap()[4..12].try_into().unwrap());
        paths.sort_by_key(|path| Reverse(read_generation(path)));
        paths
    }

    /// Returns the length of the last generation in its files, which are longer.
    pub fn measure_manifest(&self) -> u64 {
        let record_bytes = u64::from_le_bytes(fs::read(&self.list_manifests()[0]).unwrap()[12..20].try_into().unwrap());
        MANIFEST_HEADER_BYTES as u64 + record_bytes + size_of::<u64>() as u64
    }

    /// Returns the records in the manifest of the closed store, by the paths of their table files.
    fn read_table_records(&self) -> BTreeMap<PathBuf, TableRecord> {
        let manifest_path = self.list_manifests().remove(0);
        let contents = fs::read(&manifest_path).unwrap();
        let manifest: ManifestRecord = postcard::from_bytes(&contents[MANIFEST_HEADER_BYTES..]).unwrap();
        let records = manifest.stores.values().flat_map(|layout| layout.iterate_tables());
        let get_path =
            |record: &TableRecord| manifest_path.with_file_name(FileName::Table(record.id.number).to_string());
        records.map(|record| (get_path(record), record.clone())).collect()
    }

    pub fn find_table_record(&self, path: &Path) -> TableRecord {
        self.read_table_records().remove(path).unwrap()
    }

    /// Returns the table files of the closed store, oldest first, without those that an interrupted merge has left.
    pub fn list_live_tables(&self) -> Vec<PathBuf> {
        let records = self.read_table_records();
        self.list_files(".table").into_iter().filter(|path| records.contains_key(path)).collect()
    }

    pub fn remove_store(&self) {
        fs::remove_dir_all(self.directory.path().join("store")).unwrap();
    }

    /// Writes checkpoints until a merge has replaced the file `table_path`.
    pub fn merge_table(&mut self, opened: &mut Opened, table_path: &Path) {
        for number in 0..MERGED_CHECKPOINT_COUNT {
            self.put_value(opened, SPACES[0], number, vec![9]);
            complete_checkpoint(opened);
        }
        wait_until(opened, |_| !table_path.exists());
        assert!(self.verify_contents(&mut opened.storage));
    }

    /// Reads every key in three ways. Returns false if a read has met damage, and otherwise asserts the results.
    pub fn verify_contents(&self, storage: &mut Storage) -> bool {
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
    pub fn repair_ranges(&self, storage: &mut Storage) -> Option<usize> {
        let ranges = storage.take_damaged_ranges();
        self.repair_reports(storage, ranges)
    }

    /// Like [`Self::repair_ranges`], for reports that were taken already.
    pub fn repair_reports(&self, storage: &mut Storage, ranges: Vec<DamagedRange>) -> Option<usize> {
        let mut key_count = None;
        for damage in ranges {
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
    pub fn assert_store_is_refilled(&self) {
        let path = self.directory.path();
        assert!(can_replace_store(path).unwrap());
        self.remove_store();
        let mut opened = self.open_storage().unwrap();
        assert_eq!(opened.recovery.checkpoint_state, Some(STATE));
        assert_eq!(self.repair_until_readable(&mut opened), self.expected.len());
    }

    /// Repairs the reported ranges until every read succeeds. Returns the number of keys that it has written anew.
    pub fn repair_until_readable(&self, opened: &mut Opened) -> usize {
        let mut key_count = 0;
        wait_until(opened, |opened| {
            key_count += self.repair_ranges(&mut opened.storage).unwrap_or(0);
            self.verify_contents(&mut opened.storage)
        });
        key_count
    }
}
