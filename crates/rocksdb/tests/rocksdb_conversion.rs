//! Converts stores that RocksDB has written under random operations, and compares the contents.
//!
//! With `COPPICE_FIXTURE_DIRECTORY`, it also writes the old stores that `crates/converter/tests` keeps.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_rocksdb::{
    EngineKind, KEPT_DIRECTORY_NAME, STORE_DIRECTORY_NAME, TableIo, convert_stores, create_overlay,
    open_disk_with_engine,
};
use coppicedb_storage::{Engine, OpenError, SpaceId, Storage, StorageConfig, WriteBuffer};
use fastrand::Rng;
use xxhash_rust::xxh3::Xxh3Default;

/// Gives checkpoints of 1 MiB, and so slices of 12 MiB.
const BUDGET_BYTES: u64 = 1 << 20;
const SPACES: [u64; 6] = [0, 1, 257, 511, 512, 1 << 40];
const KEY_COUNT: u16 = 2_000;

type Contents = BTreeMap<(SpaceId, Key), Bytes>;

fn open_engine(kind: EngineKind, directory: &Path) -> Result<Arc<dyn Engine>, OpenError> {
    Ok(open_disk_with_engine(kind, directory, directory, BUDGET_BYTES, TableIo::Buffered, Arc::default())?.engine)
}

fn read_contents(engine: &dyn Engine) -> Contents {
    let mut contents = Contents::new();
    let mut start = SpaceId(0);
    while let Some(space) = engine.find_space(start).unwrap() {
        KeyRange::ALL.scan_in_steps(Direction::Forward, |range| {
            let mut visit = |key: &[u8], value: &[u8]| {
                contents.insert((space, Key::copy_from_slice(key)), Bytes::copy_from_slice(value)).is_none()
            };
            engine.scan_step(space, range, Direction::Forward, 10_000, &mut visit).unwrap().pause_key
        });
        start = SpaceId(space.0 + 1);
    }
    contents
}

/// Some keys are long, since the hash of the key checksum has a different formula for each range of lengths.
fn create_key(index: u16) -> Key {
    let padding_bytes = match index % 100 {
        0 => usize::from(index),
        1..10 => usize::from(index % 257),
        _ => 0,
    };
    if index == 0 { Key::EMPTY } else { Key::from_parts(&[&index.to_be_bytes(), &vec![index as u8; padding_bytes]]) }
}

struct OldStore {
    rng: Rng,
    contents: Contents,
    checkpoint_count: u32,
    mean_value_bytes: usize,
}

impl OldStore {
    fn encode_metadata(&self) -> Vec<u8> {
        // A large value brings a padding entry with it.
        let size_bytes = if self.checkpoint_count.is_multiple_of(2) { 9_000 } else { 10 };
        [&8u32.to_le_bytes()[..], &self.checkpoint_count.to_le_bytes(), &vec![0; size_bytes]].concat()
    }

    fn write_checkpoint(&mut self, engine: &dyn Engine) {
        let mut changes = WriteBuffer::default();
        self.checkpoint_count += 1;
        for _ in 0..200 {
            let (space, index) = (SpaceId(SPACES[self.rng.usize(..SPACES.len())]), self.rng.u16(..KEY_COUNT));
            let key = create_key(index);
            match self.rng.u32(..8_000) {
                0 => {
                    let spaces = space..SpaceId(space.0 + 2);
                    self.contents.retain(|(space, _), _| !spaces.contains(space));
                    changes.drop_spaces(spaces);
                }
                1..60 => {
                    let range = KeyRange { start: key, end: create_key(index + 1 + self.rng.u16(..100)) };
                    self.contents.retain(|(other, key), _| *other != space || !range.contains(key));
                    changes.delete_range(space, &range);
                }
                60..1_000 => {
                    changes.delete(space, &key);
                    self.contents.remove(&(space, key));
                }
                _ => {
                    let value = self.checkpoint_count.to_le_bytes().repeat(self.rng.usize(..self.mean_value_bytes / 2));
                    changes.put(space, &key, &value);
                    self.contents.insert((space, key), value.into());
                }
            }
        }
        engine.write_checkpoint(&changes, &self.encode_metadata()).unwrap();
    }

    /// Leaves tables in several levels. A snapshot makes some of them keep older versions and range deletions.
    fn create_aged(directory: &Path, seed: u64, checkpoint_count: usize, mean_value_bytes: usize) -> Self {
        let mut store =
            Self { rng: Rng::with_seed(seed), contents: Contents::new(), checkpoint_count: 0, mean_value_bytes };
        let engine = open_engine(EngineKind::RocksDb, directory).unwrap();
        engine.confirm_recovery().unwrap();
        let mut snapshots = Vec::new();
        for index in 0..checkpoint_count {
            store.write_checkpoint(&*engine);
            if index % 29 == 4 {
                snapshots = vec![Arc::clone(&engine).create_snapshot(SpaceId::ALL)];
            }
            let deadline = Instant::now() + Duration::from_secs(300);
            while engine.get_status().unwrap().background.sorted_run_count > 20.min(checkpoint_count as u64 / 2) {
                assert!(Instant::now() < deadline, "the compactions do not keep up");
                thread::sleep(Duration::from_millis(5));
            }
        }
        drop((snapshots, engine));
        // Nothing is compacted before the recovery is confirmed.
        let engine = open_engine(EngineKind::RocksDb, directory).unwrap();
        (0..4).for_each(|_| store.write_checkpoint(&*engine));
        assert!(read_contents(&*engine) == store.contents);
        store
    }

    fn write_fixture(&self, directory: &Path, name: &str) {
        let Some(output_directory) = env::var_os("COPPICE_FIXTURE_DIRECTORY") else { return };
        let mut hasher = Xxh3Default::new();
        for ((space, key), value) in &self.contents {
            hasher.update(format!("{} {:?} {:?}", space.0, &key[..], value.len()).as_bytes());
            hasher.update(value);
        }
        fs::write(directory.join("expected"), format!("{} {:x}", self.contents.len(), hasher.digest())).unwrap();
        let mut command = Command::new("tar");
        command.args(["--create", "--gzip", "--owner=0", "--group=0", "--exclude=*.spare", "--exclude=LOG*", "--file"]);
        command.arg(Path::new(&output_directory).join(name)).args(["store", "log", "expected"]).current_dir(directory);
        assert!(command.status().unwrap().success());
    }

    fn check_engine(&self, engine: &dyn Engine) {
        assert_eq!(engine.read_metadata().unwrap().unwrap(), self.encode_metadata());
        assert!(read_contents(engine) == self.contents);
        assert_eq!(engine.take_damaged_ranges(), []);
    }
}

#[test]
fn test_converted_store_equals_the_old_one_and_continues() {
    let seeds = env::var("SEED_COUNT").map_or(0..1, |count| 0..count.parse().unwrap());
    for (seed, (name, checkpoint_count, mean_value_bytes)) in
        seeds.flat_map(|seed| [(seed, ("small.tar.gz", 24, 80)), (seed, ("aged.tar.gz", 100, 6_000))])
    {
        let directory = tempfile::tempdir().unwrap();
        let mut store =
            OldStore::create_aged(directory.path(), seed, checkpoint_count + 7 * seed as usize % 50, mean_value_bytes);
        store.write_fixture(directory.path(), name);
        let engine = open_engine(EngineKind::Native, directory.path()).unwrap();
        store.check_engine(&*engine);
        // A volume that other programs have filled can lack the space.
        if directory.path().join(KEPT_DIRECTORY_NAME).exists() {
            store
                .check_engine(&*open_engine(EngineKind::RocksDb, &directory.path().join(KEPT_DIRECTORY_NAME)).unwrap());
        }
        engine.confirm_recovery().unwrap();
        (0..10).for_each(|_| store.write_checkpoint(&*engine));
        drop(engine);
        store.check_engine(&*open_engine(EngineKind::Native, directory.path()).unwrap());
    }
}

/// Format 1 let RocksDB choose its compactions.
#[test]
fn test_store_of_leveled_compaction_is_converted() {
    let directory = tempfile::tempdir().unwrap();
    let mut options = rocksdb::Options::default();
    options.create_if_missing(true);
    options.set_compression_type(rocksdb::DBCompressionType::None);
    options.set_write_buffer_size(64 << 10);
    options.set_target_file_size_base(32 << 10);
    options.set_max_bytes_for_level_base(128 << 10);
    let database = rocksdb::DB::open(&options, directory.path().join("store")).unwrap();
    let mut store =
        OldStore { rng: Rng::with_seed(1), contents: Contents::new(), checkpoint_count: 1, mean_value_bytes: 0 };
    for version in 0..6_000u32 {
        let (space, key) = (SpaceId(SPACES[store.rng.usize(..2)]), create_key(store.rng.u16(..KEY_COUNT)));
        let old_key = [&space.0.to_be_bytes()[..], &key].concat();
        if version % 10 == 0 {
            database.delete(old_key).unwrap();
            store.contents.remove(&(space, key));
        } else {
            let value = version.to_le_bytes().repeat(100);
            database.put(old_key, &value).unwrap();
            store.contents.insert((space, key), value.into());
        }
    }
    database.put(u64::MAX.to_be_bytes(), store.encode_metadata()).unwrap();
    database.flush().unwrap();
    drop(database);
    drop(open_engine(EngineKind::RocksDb, directory.path()).unwrap());
    store.write_fixture(directory.path(), "leveled.tar.gz");
    store.check_engine(&*open_engine(EngineKind::Native, directory.path()).unwrap());
}

#[test]
fn test_rocksdb_refuses_a_converted_and_a_new_native_store_without_calling_it_corrupt() {
    for is_converted in [true, false] {
        let directory = tempfile::tempdir().unwrap();
        if is_converted {
            OldStore::create_aged(directory.path(), 0, 0, 80);
        }
        drop(open_engine(EngineKind::Native, directory.path()).unwrap());
        let error = rocksdb::DB::open_default(directory.path().join(STORE_DIRECTORY_NAME)).unwrap_err();
        assert_eq!(error.kind(), rocksdb::ErrorKind::InvalidArgument, "error={error}");
        assert!(error.as_ref().contains("a newer release wrote this data directory"), "error={error}");
        open_engine(EngineKind::Native, directory.path()).unwrap();
    }
}

#[test]
fn test_damaged_shard_is_left_for_its_replacement_and_the_others_are_converted() {
    let directories = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let paths = directories.each_ref().map(|directory| directory.path().to_owned());
    let stores = paths.each_ref().map(|path| OldStore::create_aged(path, 1, 0, 80));
    for entry in fs::read_dir(paths[1].join(STORE_DIRECTORY_NAME)).unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("MANIFEST") {
            fs::write(entry.path(), "damage").unwrap();
        }
    }
    convert_stores(&paths, BUDGET_BYTES).unwrap();
    let kinds = paths.each_ref().map(|path| EngineKind::detect_engine(path).unwrap().unwrap());
    assert_eq!(kinds, [EngineKind::Native, EngineKind::RocksDb, EngineKind::Native]);
    assert!(matches!(open_engine(EngineKind::Native, &paths[1]), Err(OpenError::Damaged(_))));
    stores[2].check_engine(&*open_engine(EngineKind::Native, &paths[2]).unwrap());
}

#[test]
fn test_block_that_rocksdb_has_discarded_stays_discarded() {
    let directory = tempfile::tempdir().unwrap();
    let mut store = OldStore::create_aged(directory.path(), 2, 0, 400);
    let paths = fs::read_dir(directory.path().join(STORE_DIRECTORY_NAME)).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.filter(|path| path.extension().is_some_and(|extension| extension == "sst")).max().unwrap();
    let mut data = fs::read(&path).unwrap();
    data[20_000..20_100].fill(0xab);
    fs::write(path, data).unwrap();

    let engine = open_engine(EngineKind::RocksDb, directory.path()).unwrap();
    let deadline = Instant::now() + Duration::from_secs(300);
    while store.contents.keys().filter(|(space, key)| engine.get(*space, key).is_err()).count() > 0 {
        assert!(Instant::now() < deadline, "the block is not discarded");
        engine.take_damaged_ranges().iter().for_each(|range| engine.discard_damaged_range(range.id));
        thread::sleep(Duration::from_millis(5));
    }
    let remaining_contents = read_contents(&*engine);
    assert!(remaining_contents != store.contents);
    store.contents = remaining_contents;
    drop(engine);
    store.write_fixture(directory.path(), "discarded.tar.gz");
    store.check_engine(&*open_engine(EngineKind::Native, directory.path()).unwrap());
}

#[test]
fn test_conversion_of_an_overlay_changes_no_file_of_its_source() {
    let [source, overlay] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let append_record = |kind, path: &Path| {
        let disk = open_disk_with_engine(kind, path, path, BUDGET_BYTES, TableIo::Buffered, Arc::default());
        let mut opened = Storage::open(disk.unwrap(), StorageConfig::from_memory_budget(BUDGET_BYTES)).unwrap();
        opened.storage.append_record(|output| output.extend_from_slice(b"record"));
        let event = opened.log_worker.run(opened.storage.take_log_job().unwrap());
        opened.storage.handle_event(event);
        // That prepares the free segments, to which the next process writes.
        opened.storage.handle_tick();
        while let Some(job) = opened.storage.take_checkpoint_job() {
            opened.storage.handle_event(opened.checkpoint_worker.run(job));
        }
        assert_eq!(opened.storage.get_failure(), None);
    };
    let read_files = || {
        let entries = ["log", "store"].into_iter().flat_map(|name| fs::read_dir(source.path().join(name)).unwrap());
        BTreeMap::from_iter(
            entries.map(|entry| entry.unwrap().path()).map(|path| (path.clone(), fs::read(path).unwrap())),
        )
    };
    append_record(EngineKind::RocksDb, source.path());
    let files = read_files();
    let _lock = create_overlay(source.path(), overlay.path()).unwrap();
    append_record(EngineKind::Native, overlay.path());
    assert_eq!(EngineKind::detect_engine(overlay.path()).unwrap(), Some(EngineKind::Native));
    assert!(read_files() == files);
}
