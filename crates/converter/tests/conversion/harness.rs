//! An old data directory on disk, whose new tables go to a directory in memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_converter::old::CheckpointCopies;
use coppicedb_converter::{
    Conversion, ConversionConfig, Inspection, KEPT_DIRECTORY_NAME, Retention, StoreState, begin_conversion,
    detect_state, inspect_store,
};
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{DamagedRange, Engine, EngineStatus, OpenError, SpaceId, WriteLoad};
use coppicedb_store::directory::MetadataCopy;
use coppicedb_store::memory::MemoryDirectory;
use coppicedb_store::{MemoryLimits, MergeStep, RepairStep, Scheduler, Scrubber, StoreConfig, StoreEngine, StoreSet};
use tempfile::TempDir;
use xxhash_rust::xxh3::Xxh3Default;

pub type Contents = BTreeMap<(SpaceId, Key), Bytes>;
/// The contents of each file, by its path within a directory.
pub type Files = BTreeMap<PathBuf, Vec<u8>>;

pub fn read_files(directory: &Path) -> Files {
    let mut files = Files::new();
    for entry in fs::read_dir(directory).unwrap().map(Result::unwrap) {
        let name = PathBuf::from(entry.file_name());
        if entry.path().is_dir() {
            files.extend(read_files(&entry.path()).into_iter().map(|(path, data)| (name.join(path), data)));
        } else {
            files.insert(name, fs::read(entry.path()).unwrap());
        }
    }
    files
}

/// Returns the files of the archive `name`, and the contents of its store, which RocksDB has confirmed.
pub fn load_fixture(name: &str) -> (Files, Contents) {
    let directory = tempfile::tempdir().unwrap();
    let archive_path = Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/stores/{name}.tar.gz"));
    let mut command = Command::new("tar");
    assert!(
        command
            .args(["--extract", "--gzip", "--file"])
            .arg(archive_path)
            .current_dir(&directory)
            .status()
            .unwrap()
            .success()
    );
    let mut files = read_files(directory.path());
    let expected_summary = String::from_utf8(files.remove(Path::new("expected")).unwrap()).unwrap();
    files.insert("lock".into(), Vec::new());

    let shard = Shard::new(&files, 0);
    shard.convert_store(Retention::Keep).unwrap();
    let (contents, damaged_ranges) = shard.read_new_store();
    let mut hasher = Xxh3Default::new();
    for ((space, key), value) in &contents {
        hasher.update(format!("{} {:?} {:?}", space.0, &key[..], value.len()).as_bytes());
        hasher.update(value);
    }
    assert_eq!((format!("{} {:x}", contents.len(), hasher.digest()), damaged_ranges), (expected_summary, Vec::new()));
    (files, contents)
}

/// Returns the paths of the files with `extension`, from the oldest to the newest.
pub fn list_paths(files: &Files, extension: &str) -> Vec<PathBuf> {
    files.keys().filter(|path| path.extension().is_some_and(|other| other == extension)).cloned().collect()
}

struct NoScheduler;

impl Scheduler for NoScheduler {
    fn wake_workers(&self) {}
    fn report_load(&self, _: WriteLoad) {}
    fn complete_status(&self, status: EngineStatus) -> EngineStatus {
        status
    }
}

pub struct Shard {
    data_directory: TempDir,
    pub directory: MemoryDirectory,
    pub copies: CheckpointCopies,
    pub config: ConversionConfig,
}

impl Shard {
    pub fn new(files: &Files, seed: u64) -> Self {
        let directory = tempfile::tempdir().unwrap();
        for (path, data) in files {
            fs::create_dir_all(directory.path().join(path).parent().unwrap()).unwrap();
            fs::write(directory.path().join(path), data).unwrap();
        }
        let current =
            files.get(Path::new("log/checkpoint")).map(|data| Bytes::copy_from_slice(&data[..data.len() - 8]));
        let size_bytes: usize = files.values().map(Vec::len).sum();
        let config = ConversionConfig { step_bytes: size_bytes as u64 / 20, ..ConversionConfig::default() };
        Self {
            data_directory: directory,
            directory: MemoryDirectory::new(seed),
            copies: CheckpointCopies { current, ..CheckpointCopies::default() },
            config,
        }
    }

    pub fn get_path(&self) -> &Path {
        self.data_directory.path()
    }

    pub fn get_kept_path(&self) -> PathBuf {
        self.get_path().join(KEPT_DIRECTORY_NAME)
    }

    pub fn inspect_store(&self) -> Result<Inspection, OpenError> {
        inspect_store(self.get_path(), &self.copies, &self.config)
    }

    /// Does what a start does before its first step. Returns `None` if nothing remains to be done.
    pub fn open_conversion(&self, retention: Retention) -> Result<Option<Conversion>, OpenError> {
        match detect_state(self.get_path()).unwrap() {
            StoreState::Native => return Ok(None),
            StoreState::RocksDb => begin_conversion(self.get_path(), self.inspect_store()?, retention)?,
            StoreState::Converting => {}
        }
        Conversion::open(self.get_path(), Arc::new(self.directory.clone()), self.config.clone()).map(Some)
    }

    pub fn convert_store(&self, retention: Retention) -> Result<(), OpenError> {
        let Some(mut conversion) = self.open_conversion(retention)? else { return Ok(()) };
        while !conversion.run_step()? {}
        Ok(())
    }

    /// Opens the engine and discards the damage that it reports. Returns its contents, and those reports.
    pub fn read_new_store(&self) -> (Contents, Vec<DamagedRange>) {
        assert_eq!(detect_state(self.get_path()).unwrap(), StoreState::Native);
        let expected_metadata = self.copies.pending.as_ref().or(self.copies.current.as_ref());
        expected_metadata.inspect(|metadata| self.directory.restore_copy(metadata).unwrap());
        let limits = MemoryLimits { block_cache_bytes: 0, table_bytes: u64::MAX, lost_key_bytes: u64::MAX };
        let (directory, copy) = (Arc::new(self.directory.clone()), Box::new(self.directory.clone()));
        let stores = StoreSet::open(directory, copy, StoreConfig::default(), limits).unwrap();
        let engine: &dyn Engine = &StoreEngine::new(Arc::clone(&stores), Box::new(NoScheduler));
        assert!(expected_metadata.is_none() || engine.read_metadata().unwrap().as_ref() == expected_metadata);
        engine.confirm_recovery().unwrap();
        let mut scrubber = Scrubber::new(Arc::clone(&stores));
        while scrubber.run_repair_step() != RepairStep::Idle {}
        let damaged_ranges = engine.take_damaged_ranges();
        damaged_ranges.iter().for_each(|range| engine.discard_damaged_range(range.id));
        while scrubber.run_repair_step() != RepairStep::Idle {}
        while let Some(mut merge) = stores.begin_merge(true) {
            let last_step = std::iter::repeat_with(|| merge.run_step()).find(|step| *step != MergeStep::Continue);
            assert_eq!(last_step, Some(MergeStep::Finished));
        }
        let mut contents = Contents::new();
        let mut start = SpaceId(0);
        while let Some(space) = engine.find_space(start).unwrap() {
            let mut visit = |key: &[u8], value: &[u8]| {
                contents.insert((space, Key::copy_from_slice(key)), Bytes::copy_from_slice(value)).is_none()
            };
            engine.scan_step(space, &KeyRange::ALL, Direction::Forward, usize::MAX, &mut visit).unwrap();
            start = SpaceId(space.0 + 1);
        }
        (contents, damaged_ranges)
    }

    /// Asserts that each key is as in `expected_contents` or is reported as lost. Returns the reports.
    pub fn check_new_store(&self, expected_contents: &Contents) -> Vec<DamagedRange> {
        let (contents, damaged_ranges) = self.read_new_store();
        for entry_key @ (space, key) in contents.keys().chain(expected_contents.keys()) {
            let mut lost_ranges = damaged_ranges.iter().flat_map(|range| range.list_lost_ranges(*space));
            let is_right = contents.get(entry_key) == expected_contents.get(entry_key);
            assert!(
                is_right || lost_ranges.any(|range| range.contains(key)),
                "key={entry_key:?} is wrong and not reported"
            );
        }
        damaged_ranges
    }
}
