//! A machine's data directory, with one disk for each shard. A fault strikes all of them together.

use coppicedb_storage::memory::{DiskImage, MemoryDisk};
use fastrand::Rng;

/// A backup of a [`Volume`].
pub(crate) type VolumeImage = Vec<DiskImage>;

pub(crate) struct Volume {
    disks: Vec<MemoryDisk>,
}

impl Volume {
    pub fn new(rng: &mut Rng, max_shard_count: usize) -> Self {
        let create_disk = |_| {
            let seed = rng.u64(..);
            let disk = MemoryDisk::new(seed);
            disk.set_cold(seed.is_multiple_of(3));
            disk
        };
        Self { disks: (0..max_shard_count).map(create_disk).collect() }
    }

    pub fn get_disk(&self, shard_index: usize) -> &MemoryDisk {
        &self.disks[shard_index]
    }

    /// Returns one more than the highest index of a shard with data.
    pub fn count_stored_shards(&self) -> usize {
        self.disks.iter().rposition(|disk| disk.get_used_bytes() > 0).unwrap_or(0) + 1
    }

    /// Returns the disk of a random shard.
    pub fn choose_disk(&self, rng: &mut Rng) -> &MemoryDisk {
        &self.disks[rng.usize(..self.count_stored_shards())]
    }

    pub fn create_image(&self) -> VolumeImage {
        self.disks.iter().map(MemoryDisk::create_image).collect()
    }

    pub fn restore_image(&self, image: &VolumeImage) {
        self.disks.iter().zip(image).for_each(|(disk, image)| disk.restore_image(image));
    }

    pub fn copy_machine(&self) -> Self {
        Self { disks: self.disks.iter().map(MemoryDisk::copy_machine).collect() }
    }

    /// Gives each shard `free_bytes` beyond what it uses.
    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() + free_bytes));
    }

    /// Scrubs every shard, and returns whether any has damage.
    pub fn scrub_engines(&self) -> bool {
        self.disks.iter().filter(|disk| disk.scrub_engine()).count() > 0
    }

    pub fn erase_last_log_frames(&self) {
        self.disks.iter().for_each(MemoryDisk::erase_last_log_frame);
    }

    /// Damages one spill file of each shard.
    pub fn damage_spill_files(&self) {
        self.disks.iter().for_each(MemoryDisk::damage_spill_file);
    }

    pub fn lose_power(&self) {
        self.disks.iter().for_each(MemoryDisk::lose_power);
    }

    pub fn reboot(&self) {
        self.disks.iter().for_each(MemoryDisk::reboot);
    }
}
