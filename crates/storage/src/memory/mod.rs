//! An in-memory disk with seeded faults, for tests and the simulator.
//!
//! To crash a node, drop its [`crate::Storage`] and workers, optionally call [`MemoryDisk::lose_power`], and open
//! [`MemoryDisk::create_disk`] again. Jobs run inline, so [`MemoryDisk::fail_after`] is what stops one halfway.

mod copy;
mod damage;
mod engine;
mod file_system;
mod spill_directory;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use damage::DamageReports;
use engine::EngineContents;
use file_system::MemoryFile;
use parking_lot::Mutex;
use spill_directory::MemorySpillFile;

use crate::{BackgroundStatistics, Disk, MarkerStore, WriteLoad};

/// The persistent contents of a [`MemoryDisk`] at one moment. Shares its data with the disk.
#[derive(Clone, Default)]
pub struct DiskImage {
    files: BTreeMap<u64, MemoryFile>,
    /// The file number and the block indexes of the last frame that was written.
    last_frame: (u64, Range<usize>),
    engine: Arc<EngineContents>,
    spill_files: BTreeMap<u64, MemorySpillFile>,
}

struct DiskState {
    image: DiskImage,
    damage_reports: Arc<DamageReports>,
    markers: BTreeMap<u64, Vec<u8>>,
    rng: fastrand::Rng,
    capacity_bytes: u64,
    replaced_store_bytes: u64,
    /// The size of the unfinished imports.
    imported_bytes: u64,
    /// The current and the full size of the reserve.
    reserve_bytes: (u64, u64),
    reported_load: WriteLoad,
    is_cold: bool,
    is_backlogged: bool,
    is_near_backlog: bool,
    stalled_compaction_tick_count: u32,
    background: BackgroundStatistics,
    /// Writes and syncs that succeed before all of them fail.
    remaining_operation_count: Option<u64>,
}

impl DiskState {
    fn get_used_bytes(&self) -> u64 {
        self.reserve_bytes.0
            + self.replaced_store_bytes
            + self.imported_bytes
            + self.image.engine.size_bytes
            + self.image.spill_files.values().map(|file| file.contents.len() as u64).sum::<u64>()
            + self.image.files.values().map(MemoryFile::get_size_bytes).sum::<u64>()
    }

    fn get_free_bytes(&self) -> u64 {
        self.capacity_bytes.saturating_sub(self.get_used_bytes())
    }

    fn count_operation(&mut self) -> io::Result<()> {
        if let Some(count) = &mut self.remaining_operation_count {
            *count = count.checked_sub(1).ok_or_else(|| io::Error::other("injected I/O error"))?;
        }
        Ok(())
    }
}

/// One machine's disk and marker memory. A clone is another handle to the same machine.
#[derive(Clone)]
pub struct MemoryDisk(Arc<Mutex<DiskState>>);

impl MemoryDisk {
    /// Returns an empty disk of 1 TiB. `seed` decides its identity and the outcome of its faults.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(DiskState {
            image: DiskImage::default(),
            damage_reports: Arc::default(),
            markers: BTreeMap::new(),
            rng: fastrand::Rng::with_seed(seed),
            capacity_bytes: 1 << 40,
            replaced_store_bytes: 0,
            imported_bytes: 0,
            reserve_bytes: (0, 0),
            reported_load: WriteLoad::default(),
            is_cold: false,
            is_backlogged: false,
            is_near_backlog: false,
            stalled_compaction_tick_count: 0,
            background: BackgroundStatistics::default(),
            remaining_operation_count: None,
        })))
    }

    /// Returns the argument for [`crate::Storage::open`], and cancels [`Self::fail_after`].
    pub fn create_disk(&self) -> Disk {
        self.0.lock().remaining_operation_count = None;
        self.0.lock().damage_reports = Arc::default();
        Disk {
            file_system: Box::new(self.clone()),
            engine: Arc::new(self.clone()),
            spill_directory: Arc::new(self.clone()),
            marker: Box::new(self.clone()),
        }
    }

    /// Makes every write, sync and marker update fail once `operation_count` more of them have succeeded.
    pub fn fail_after(&self, operation_count: u64) {
        self.0.lock().remaining_operation_count = Some(operation_count);
    }

    /// Keeps, drops or tears each unsynced block and file, and loses the marker.
    pub fn lose_power(&self) {
        let state = &mut *self.0.lock();
        state.image.files.retain(|_, file| file.lose_power(&mut state.rng));
        state.image.spill_files.retain(|_, file| file.lose_power(&mut state.rng));
        state.markers.clear();
    }

    /// Loses the marker and keeps all data, as an orderly reboot does.
    pub fn reboot(&self) {
        self.0.lock().markers.clear();
    }

    /// Occupies `size_bytes` until [`crate::FileSystem::release_reserve`].
    pub fn keep_reserve(&self, size_bytes: u64) {
        self.0.lock().reserve_bytes = (size_bytes, size_bytes);
    }

    /// Returns a backup of the log and the engine.
    pub fn create_image(&self) -> DiskImage {
        self.0.lock().image.clone()
    }

    /// Replaces the log and the engine, and keeps the marker. The default image is an empty disk.
    pub fn restore_image(&self, image: &DiskImage) {
        self.0.lock().image = image.clone();
    }

    /// Returns a machine with a copy of this disk and of its marker.
    pub fn copy_machine(&self) -> Self {
        let state = &mut *self.0.lock();
        let copy = Self::new(state.rng.u64(..));
        copy.restore_image(&state.image);
        copy.0.lock().markers.clone_from(&state.markers);
        copy
    }

    /// Sets the size of the volume. Writes that would exceed it fail.
    pub fn set_capacity(&self, capacity_bytes: u64) {
        self.0.lock().capacity_bytes = capacity_bytes;
    }

    /// Returns the argument of the last [`crate::Engine::report_load`].
    pub fn get_reported_load(&self) -> WriteLoad {
        self.0.lock().reported_load
    }

    /// Sets whether the engine reports that its reads wait for the disk. The owner must then run the prefetch jobs.
    pub fn set_cold(&self, is_cold: bool) {
        self.0.lock().is_cold = is_cold;
    }

    /// Sets whether the engine reports that its compaction is behind.
    pub fn set_backlogged(&self, is_backlogged: bool) {
        self.0.lock().is_backlogged = is_backlogged;
    }

    /// Sets whether the engine reports that its compaction is almost behind.
    pub fn set_near_backlog(&self, is_near_backlog: bool) {
        self.0.lock().is_near_backlog = is_near_backlog;
    }

    /// Sets for how many ticks the engine reports that its compaction has made no progress.
    pub fn set_stalled_compaction_ticks(&self, tick_count: u32) {
        self.0.lock().stalled_compaction_tick_count = tick_count;
    }

    /// Makes the engine report that a checkpoint has written another `size_bytes`.
    pub fn record_checkpoint_progress(&self, size_bytes: u64) {
        self.0.lock().background.checkpoint_written_bytes += size_bytes;
    }

    /// Returns the space that the log and the engine occupy.
    pub fn get_used_bytes(&self) -> u64 {
        self.0.lock().get_used_bytes()
    }

    /// Inverts two bits of each occurrence of `pattern` within a block of the log's files, and of the next block.
    /// Returns their number.
    pub fn damage_log_contents(&self, pattern: &[u8]) -> usize {
        self.0.lock().image.files.values_mut().map(|file| file.damage_contents(pattern)).sum()
    }

    /// Replaces every block of the last written frame with zeros. The process must be stopped.
    pub fn erase_last_log_frame(&self) {
        let image = &mut self.0.lock().image;
        let (file_number, block_indexes) = image.last_frame.clone();
        if let Some(file) = image.files.get_mut(&file_number) {
            file.erase_blocks(block_indexes);
        }
    }

    /// Inverts one bit of the log's files, or two in each of two blocks. They can be in a block that recovery does not need.
    pub fn flip_log_bit(&self) {
        let state = &mut *self.0.lock();
        if let Some(file) = state.rng.choice(state.image.files.values_mut()) {
            file.flip_bit(&mut state.rng);
        }
    }
}

impl MarkerStore for MemoryDisk {
    fn read_marker(&mut self, disk_identity: u64) -> io::Result<Option<Vec<u8>>> {
        Ok(self.0.lock().markers.get(&disk_identity).cloned())
    }

    fn write_marker(&mut self, disk_identity: u64, marker: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        marker.clone_into(state.markers.entry(disk_identity).or_default());
        Ok(())
    }

    fn remove_marker(&mut self, disk_identity: u64) -> io::Result<()> {
        self.0.lock().markers.remove(&disk_identity);
        Ok(())
    }
}
