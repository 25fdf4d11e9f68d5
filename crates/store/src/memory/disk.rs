//! One machine's disk in memory: the log and the marker of a [`MemoryDisk`], and a store on the same volume.

use std::io;
use std::ops::Deref;
use std::sync::{Arc, Weak};

use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use coppicedb_storage::{Disk, OpenError};
use parking_lot::Mutex;

use super::workers::InlineWorkers;
use super::{DirectoryImage, MemoryDirectory};
use crate::{Directory, MemoryLimits, StoreConfig, StoreEngine, StoreSet};

/// A checkpoint or a merge takes about this many times the operations of a batch of the log.
const MAX_OPERATION_FACTOR: u64 = 16;

/// The persistent contents of a [`StoreDisk`] at one moment. The default is an empty disk.
#[derive(Clone, Default)]
pub struct StoreDiskImage(DiskImage, DirectoryImage);

/// A clone is another handle to the same machine. The faults that concern only the log are those of [`MemoryDisk`].
#[derive(Clone)]
pub struct StoreDisk {
    volume: MemoryDisk,
    pub(super) directory: MemoryDirectory,
    config: StoreConfig,
    min_step_work: usize,
    /// Those of the running process.
    workers: Arc<Mutex<Weak<InlineWorkers>>>,
}

impl Deref for StoreDisk {
    type Target = MemoryDisk;

    fn deref(&self) -> &MemoryDisk {
        &self.volume
    }
}

impl StoreDisk {
    /// Returns an empty disk of 1 TiB. `seed` decides its identity and the outcome of its faults.
    pub fn new(seed: u64, config: StoreConfig) -> Self {
        Self::from_volume(MemoryDisk::new(seed), seed, config)
    }

    fn from_volume(volume: MemoryDisk, seed: u64, config: StoreConfig) -> Self {
        Self {
            directory: MemoryDirectory::on_volume(!seed, volume.clone()),
            volume,
            config,
            min_step_work: 0,
            workers: Arc::default(),
        }
    }

    /// Lets each step of a scan do `min_step_work` in the store, also if the storage has a lower limit.
    pub fn with_min_step_work(self, min_step_work: usize) -> Self {
        Self { min_step_work, ..self }
    }

    /// Returns the directory of the store's files.
    pub fn get_directory(&self) -> &MemoryDirectory {
        &self.directory
    }

    /// Returns the argument for [`coppicedb_storage::Storage::open`], and cancels [`Self::fail_after`].
    pub fn open_disk(&self) -> Result<Disk, OpenError> {
        self.directory.stop_failing();
        Ok(Disk { engine: Arc::new(self.open_engine()?), ..self.volume.create_disk() })
    }

    /// Opens only the store, with random limits of its memory. Its background work advances on each tick.
    pub fn open_engine(&self) -> Result<StoreEngine, OpenError> {
        let mut rng = fastrand::Rng::with_seed(self.directory.generate_nonce());
        let memory_limits = MemoryLimits {
            block_cache_bytes: [0, 1 << 10, 1 << 20, 1 << 20][rng.usize(..4)],
            table_bytes: if rng.u8(..4) == 0 { 0 } else { u64::MAX },
            lost_key_bytes: 1 << 20,
        };
        let [directory, metadata_copy] = [(); 2].map(|()| self.directory.clone());
        let stores = StoreSet::open(Arc::new(directory), Box::new(metadata_copy), self.config.clone(), memory_limits)?;
        let workers = InlineWorkers::new(Arc::clone(&stores), self.directory.clone(), self.volume.clone(), rng.u64(..));
        let workers = Arc::new(workers);
        *self.workers.lock() = Arc::downgrade(&workers);
        let mut engine = StoreEngine::new(stores, Box::new(workers));
        engine.min_step_work = self.min_step_work;
        Ok(engine)
    }

    /// Runs up to `max_step_count` steps of each worker of the running process. Returns whether work can remain.
    pub fn run_background_steps(&self, max_step_count: usize) -> bool {
        self.get_workers().is_some_and(|workers| workers.run_steps(max_step_count, false))
    }

    pub(super) fn get_workers(&self) -> Option<Arc<InlineWorkers>> {
        self.workers.lock().upgrade()
    }

    /// Like [`MemoryDisk::fail_after`]. The store's operations fail after a random multiple of `operation_count`.
    pub fn fail_after(&self, operation_count: u64) {
        self.volume.fail_after(operation_count);
        let factor = 1 + self.directory.generate_nonce() % MAX_OPERATION_FACTOR;
        self.directory.fail_after(operation_count * factor, io::ErrorKind::Other);
    }

    /// Keeps, drops or tears everything that is not synced, and loses the marker.
    pub fn lose_power(&self) {
        self.volume.lose_power();
        self.directory.lose_power();
    }

    /// Returns a backup of the log and the store.
    pub fn create_image(&self) -> StoreDiskImage {
        StoreDiskImage(self.volume.create_image(), self.directory.create_image())
    }

    /// Replaces the log and the store, and keeps the marker.
    pub fn restore_image(&self, image: &StoreDiskImage) {
        self.volume.restore_image(&image.0);
        self.directory.restore_image(&image.1);
    }

    /// Returns a machine with a copy of this disk and of its marker.
    pub fn copy_machine(&self) -> Self {
        let copy = Self::from_volume(self.volume.copy_machine(), self.directory.generate_nonce(), self.config.clone());
        copy.directory.restore_image(&self.directory.create_image());
        copy.with_min_step_work(self.min_step_work)
    }
}
