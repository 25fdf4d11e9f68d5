//! A machine's data directory, with one disk for each shard. A fault strikes all of them together.

use coppicedb_store::memory::{StoreDisk, StoreDiskImage};
use coppicedb_store::{Compression, StoreConfig};
use fastrand::Rng;

const MAX_PENDING_STEP_COUNT: usize = 16;

/// A backup of a [`Volume`].
pub(crate) type VolumeImage = Vec<StoreDiskImage>;

pub(crate) struct Volume {
    disks: Vec<StoreDisk>,
}

/// Returns random settings with which checkpoints of `write_buffer_bytes` have many blocks and soon need merges.
fn generate_store_config(seed: u64, write_buffer_bytes: u64) -> StoreConfig {
    let mut rng = Rng::with_seed(seed);
    let block_bytes = (write_buffer_bytes >> rng.u32(6..12)).clamp(32, 8 << 10);
    let max_base_bytes = (write_buffer_bytes << 2) >> rng.u32(..7);
    StoreConfig {
        block_bytes: block_bytes as usize,
        max_base_bytes,
        min_delta_bytes: max_base_bytes >> rng.u32(2..6),
        merge_read_bytes: (block_bytes << rng.u32(4..8)) as usize,
        compression: if rng.u8(..8) == 0 { Compression::Always } else { Compression::WhenHalfFull },
        ..StoreConfig::for_tests(seed)
    }
}

impl Volume {
    pub fn new(rng: &mut Rng, max_shard_count: usize, write_buffer_bytes: u64) -> Self {
        let create_disk = |_| {
            let seed = rng.u64(..);
            let disk = StoreDisk::new(seed, generate_store_config(seed, write_buffer_bytes));
            disk.set_cold(seed.is_multiple_of(3));
            // With the profile's steps of two keys in every store, a seed would take half as long again.
            disk.with_min_step_work(if seed.is_multiple_of(16) { 0 } else { 256 })
        };
        Self { disks: (0..max_shard_count).map(create_disk).collect() }
    }

    pub fn get_disk(&self, shard_index: usize) -> &StoreDisk {
        &self.disks[shard_index]
    }

    /// Returns one more than the highest index of a shard with data.
    pub fn count_stored_shards(&self) -> usize {
        self.disks.iter().rposition(|disk| disk.get_used_bytes() > 0).unwrap_or(0) + 1
    }

    /// Returns the disk of a random shard.
    pub fn choose_disk(&self, rng: &mut Rng) -> &StoreDisk {
        &self.disks[rng.usize(..self.count_stored_shards())]
    }

    pub fn create_image(&self) -> VolumeImage {
        self.disks.iter().map(StoreDisk::create_image).collect()
    }

    pub fn restore_image(&self, image: &VolumeImage) {
        self.disks.iter().zip(image).for_each(|(disk, image)| disk.restore_image(image));
    }

    pub fn copy_machine(&self) -> Self {
        Self { disks: self.disks.iter().map(StoreDisk::copy_machine).collect() }
    }

    /// Gives each shard `free_bytes` beyond what it uses.
    pub fn set_free_bytes(&self, free_bytes: u64) {
        self.disks.iter().for_each(|disk| disk.set_capacity(disk.get_used_bytes() + free_bytes));
    }

    /// Scrubs every shard, and returns whether any has damage.
    pub fn scrub_engines(&self) -> bool {
        self.disks.iter().filter(|disk| disk.scrub_engine()).count() > 0
    }

    /// Continues the merges of a process that is stopping, as far as each disk allows.
    pub fn run_pending_merges(&self) {
        self.disks.iter().for_each(|disk| _ = disk.run_background_steps(MAX_PENDING_STEP_COUNT));
    }

    pub fn erase_last_log_frames(&self) {
        self.disks.iter().for_each(|disk| disk.erase_last_log_frame());
    }

    /// Damages one spill file of each shard.
    pub fn damage_spill_files(&self) {
        self.disks.iter().for_each(|disk| disk.damage_spill_file());
    }

    pub fn lose_power(&self) {
        self.disks.iter().for_each(StoreDisk::lose_power);
    }

    pub fn reboot(&self) {
        self.disks.iter().for_each(|disk| disk.reboot());
    }
}
