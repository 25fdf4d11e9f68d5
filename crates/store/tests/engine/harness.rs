//! An engine beside a model of its contents.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_storage::{DamagedRange, Engine, EngineReader, SpaceId, StorageError, WriteBuffer};
use coppicedb_store::directory::FileName;
use coppicedb_store::memory::{MemoryDirectory, StoreDisk};
use coppicedb_store::{Directory, StoreConfig, StoreEngine};
use fastrand::Rng;

/// Two columns in each of three stores, including the first and the last column.
pub const SPACES: [SpaceId; 6] = [SpaceId(0), SpaceId(1), SpaceId(256), SpaceId(511), SpaceId(512), SpaceId(513)];
const KEY_COUNT: u8 = 40;

pub type Model = BTreeMap<(SpaceId, Key), Bytes>;

pub fn create_key(index: u8) -> Key {
    Key::copy_from_slice(&[b'k', index])
}

pub fn list_keys() -> impl Iterator<Item = (SpaceId, Key)> {
    SPACES.into_iter().flat_map(|space| (0..KEY_COUNT).map(move |index| (space, create_key(index))))
}

/// Returns random changes, and applies them to `model`.
pub fn generate_changes(rng: &mut Rng, model: &mut Model) -> WriteBuffer {
    let mut changes = WriteBuffer::default();
    for _ in 0..rng.usize(1..60) {
        let space = SPACES[rng.usize(..SPACES.len())];
        let key = create_key(rng.u8(..KEY_COUNT));
        match rng.u8(..200) {
            0 => {
                let spaces = space..SpaceId(space.0 + [1, 256, 300][rng.usize(..3)]);
                model.retain(|(space, _), _| !spaces.contains(space));
                changes.drop_spaces(spaces);
            }
            1..5 => {
                let range = KeyRange { start: key, end: create_key(rng.u8(..=KEY_COUNT)) };
                model.retain(|(other_space, key), _| *other_space != space || !range.contains(key));
                changes.delete_range(space, &range);
            }
            5..40 => {
                changes.delete(space, &key);
                model.remove(&(space, key));
            }
            _ => {
                let value: Bytes = (0..rng.usize(8..60)).map(|_| rng.u8(..)).collect();
                changes.put(space, &key, &value);
                model.insert((space, key), value);
            }
        }
    }
    changes
}

/// Scans every space that `reader` names.
pub fn read_contents(reader: &dyn EngineReader) -> Result<Model, StorageError> {
    let mut contents = Model::new();
    let mut start = SpaceId(0);
    while let Some(space) = reader.find_space(start)? {
        let step = reader.scan_step(space, &KeyRange::ALL, Direction::Forward, usize::MAX, &mut |key, value| {
            contents.insert((space, Key::copy_from_slice(key)), Bytes::copy_from_slice(value));
            true
        })?;
        assert_eq!(step.pause_key, None);
        start = SpaceId(space.0 + 1);
    }
    Ok(contents)
}

pub struct TestStore {
    pub disk: StoreDisk,
    pub engine: Arc<StoreEngine>,
    pub model: Model,
    pub rng: Rng,
    checkpoint_count: u64,
}

impl TestStore {
    pub fn new(seed: u64) -> Self {
        Self::with_config(seed, StoreConfig::for_tests(seed))
    }

    pub fn with_config(seed: u64, config: StoreConfig) -> Self {
        let disk = StoreDisk::new(seed, config);
        let engine = open_engine(&disk);
        Self { disk, engine, model: Model::new(), rng: Rng::with_seed(seed), checkpoint_count: 0 }
    }

    /// Returns a store that has checkpoint tables, deltas and bases, and no running merge.
    pub fn create_aged(seed: u64) -> Self {
        let mut store = Self::new(seed);
        for _ in 0..15 {
            store.write_random_checkpoint();
            store.finish_background_work();
        }
        store
    }

    pub fn get_directory(&self) -> &MemoryDirectory {
        self.disk.get_directory()
    }

    pub fn write_changes(&mut self, changes: &WriteBuffer) {
        self.checkpoint_count += 1;
        self.engine.write_checkpoint(changes, &self.checkpoint_count.to_le_bytes()).unwrap();
    }

    pub fn write_random_checkpoint(&mut self) {
        let changes = generate_changes(&mut self.rng, &mut self.model);
        self.write_changes(&changes);
    }

    pub fn finish_background_work(&self) {
        while self.disk.run_background_steps(usize::MAX) {}
    }

    /// Returns the store of a process that starts on a copy of the disk, after `change`.
    pub fn open_copy(&self, change: impl FnOnce(&MemoryDirectory)) -> Self {
        let disk = self.disk.copy_machine();
        change(disk.get_directory());
        let (model, rng) = (self.model.clone(), self.rng.clone());
        Self { engine: open_engine(&disk), disk, model, rng, checkpoint_count: self.checkpoint_count }
    }

    pub fn list_table_numbers(&self) -> Vec<u64> {
        let names = self.get_directory().list_files().unwrap().into_iter();
        names.filter_map(|name| if let FileName::Table(number) = name { Some(number) } else { None }).collect()
    }

    pub fn measure_file(&self, name: FileName) -> u64 {
        self.get_directory().open_file(name).unwrap().get_size_bytes()
    }

    /// Returns the ranges that a pass of the scrubber reports.
    pub fn scrub_files(&self) -> Vec<DamagedRange> {
        self.disk.scrub_engine();
        self.finish_background_work();
        self.engine.take_damaged_ranges()
    }

    /// Panics unless the engine equals the model, and the directory has no file beside those of its tables.
    pub fn check_contents(&self) {
        assert_eq!(read_contents(&*self.engine).as_ref(), Ok(&self.model));
        check_file_sizes(&self.disk, &self.engine);
    }
}

pub fn open_engine(disk: &StoreDisk) -> Arc<StoreEngine> {
    let engine = disk.open_engine().unwrap();
    engine.confirm_recovery().unwrap();
    Arc::new(engine)
}

/// Panics unless the tables and key files of `disk` are those that `engine` uses.
pub fn check_file_sizes(disk: &StoreDisk, engine: &StoreEngine) {
    let directory = disk.get_directory();
    let names = directory.list_files().unwrap().into_iter().filter(|name| !matches!(name, FileName::Manifest(_)));
    let size_bytes: u64 = names.map(|name| directory.open_file(name).unwrap().get_size_bytes()).sum();
    assert_eq!(size_bytes, engine.get_status().unwrap().used_bytes, "the directory has obsolete files");
}
