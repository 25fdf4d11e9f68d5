//! In-memory files that remember what was not synced.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::{Arc, LazyLock};

use super::MemoryDisk;
use crate::{BLOCK_BYTES, DiskUsage, File, FileSystem};

/// The unit that a device writes atomically.
const SECTOR_BYTES: usize = 512;
/// No segment has this number.
const POSITION_FILE_NUMBER: u64 = 0;

type Block = Arc<[u8]>;

static ZERO_BLOCK: LazyLock<Block> = LazyLock::new(|| vec![0; BLOCK_BYTES].into());

#[derive(Clone, Default)]
pub(super) struct MemoryFile {
    blocks: Vec<Block>,
    /// The durable contents of the blocks that were written since the last sync, by index.
    previous_blocks: BTreeMap<usize, Block>,
    synced_block_count: usize,
    is_directory_entry_synced: bool,
}

impl MemoryFile {
    pub fn get_size_bytes(&self) -> u64 {
        (self.blocks.len() * BLOCK_BYTES) as u64
    }

    /// Returns whether the file still exists.
    pub fn lose_power(&mut self, rng: &mut fastrand::Rng) -> bool {
        let loss_percent = [0, 10, 50, 100][rng.usize(..4)];
        for (index, previous) in std::mem::take(&mut self.previous_blocks) {
            let sectors = Arc::make_mut(&mut self.blocks[index]).chunks_mut(SECTOR_BYTES);
            for (sector, previous_sector) in sectors.zip(previous.chunks(SECTOR_BYTES)) {
                if rng.u8(..100) < loss_percent {
                    sector.copy_from_slice(previous_sector);
                }
            }
        }
        self.synced_block_count = rng.usize(self.synced_block_count..=self.blocks.len());
        self.blocks.truncate(self.synced_block_count);
        self.is_directory_entry_synced |= rng.bool();
        self.is_directory_entry_synced
    }

    pub fn damage_contents(&mut self, pattern: &[u8]) -> usize {
        let mut damaged_count = 0;
        for index in 0..self.blocks.len() {
            while let Some(offset) = self.blocks[index].windows(pattern.len()).position(|bytes| bytes == pattern) {
                self.damage_blocks(index, offset, 3);
                damaged_count += 1;
            }
        }
        damaged_count
    }

    pub fn erase_blocks(&mut self, indexes: Range<usize>) {
        self.blocks.iter_mut().take(indexes.end).skip(indexes.start).for_each(|block| *block = ZERO_BLOCK.clone());
    }

    pub fn flip_bit(&mut self, rng: &mut fastrand::Rng) {
        if let Some(index) = rng.choice(0..self.blocks.len()) {
            // Half of the flips hit the start of the block, where a frame header can be.
            let limit = if rng.bool() { 64 } else { BLOCK_BYTES };
            let offset = rng.usize(..limit);
            // Recovery corrects a single bit, so half of the flips take a second one along.
            self.damage_blocks(index, offset, rng.choice([1u8, 3]).unwrap_or(1).rotate_left(rng.u32(..8)));
        }
    }

    /// Inverts the bits of `mask` in one byte. Several bits are also inverted in the next block, which defeats the parity.
    fn damage_blocks(&mut self, index: usize, offset: usize, mask: u8) {
        for block in self.blocks[index..].iter_mut().take(mask.count_ones() as usize) {
            Arc::make_mut(block)[offset] ^= mask;
        }
    }
}

impl FileSystem for MemoryDisk {
    fn list_files(&self) -> io::Result<Vec<(u64, u64)>> {
        Ok(self
            .0
            .lock()
            .image
            .files
            .range(POSITION_FILE_NUMBER + 1..)
            .map(|(number, file)| (*number, file.get_size_bytes()))
            .collect())
    }

    fn open_file(&self, file_number: u64) -> io::Result<Box<dyn File>> {
        self.0.lock().image.files.entry(file_number).or_default();
        Ok(Box::new(FileHandle { disk: self.clone(), file_number }))
    }

    fn open_position_file(&self) -> io::Result<Box<dyn File>> {
        self.open_file(POSITION_FILE_NUMBER)
    }

    fn remove_file(&self, file_number: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.image.files.remove(&file_number);
        Ok(())
    }

    fn remove_replaced_store(&self) -> io::Result<()> {
        self.0.lock().replaced_store_bytes = 0;
        Ok(())
    }

    fn release_reserve(&self) -> io::Result<()> {
        self.0.lock().reserve_bytes.0 = 0;
        Ok(())
    }

    fn restore_reserve(&self) -> io::Result<bool> {
        let mut state = self.0.lock();
        let has_space = state.get_free_bytes() >= 2 * state.reserve_bytes.1;
        if has_space {
            state.reserve_bytes.0 = state.reserve_bytes.1;
        }
        Ok(has_space)
    }

    fn sync_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.image.files.values_mut().for_each(|file| file.is_directory_entry_synced = true);
        Ok(())
    }

    fn get_usage(&self) -> io::Result<DiskUsage> {
        let state = self.0.lock();
        Ok(DiskUsage { free_bytes: state.get_free_bytes(), total_bytes: state.capacity_bytes })
    }

    fn generate_nonce(&self) -> u64 {
        self.0.lock().rng.u64(..)
    }
}

struct FileHandle {
    disk: MemoryDisk,
    file_number: u64,
}

impl File for FileHandle {
    fn read_at(&mut self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let state = self.disk.0.lock();
        let file = state.image.files.get(&self.file_number).ok_or(io::ErrorKind::NotFound)?;
        for (index, block) in (offset as usize / BLOCK_BYTES..).zip(buffer.chunks_mut(BLOCK_BYTES)) {
            block.copy_from_slice(file.blocks.get(index).ok_or(io::ErrorKind::UnexpectedEof)?);
        }
        Ok(())
    }

    fn write_at(&mut self, offset: u64, data: &[u8]) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.count_operation()?;
        let mut free_bytes = state.get_free_bytes();
        let file = state.image.files.get_mut(&self.file_number).ok_or(io::ErrorKind::NotFound)?;
        for (index, block) in (offset as usize / BLOCK_BYTES..).zip(data.chunks(BLOCK_BYTES)) {
            if index == file.blocks.len() {
                free_bytes = free_bytes.checked_sub(BLOCK_BYTES as u64).ok_or(io::ErrorKind::StorageFull)?;
                file.blocks.push(ZERO_BLOCK.clone());
            }
            let block = if *block == **ZERO_BLOCK { ZERO_BLOCK.clone() } else { block.into() };
            let previous = std::mem::replace(&mut file.blocks[index], block);
            file.previous_blocks.entry(index).or_insert(previous);
        }
        if self.file_number != POSITION_FILE_NUMBER && !data.starts_with(&ZERO_BLOCK) {
            let start = offset as usize / BLOCK_BYTES;
            state.image.last_frame = (self.file_number, start..start + data.len() / BLOCK_BYTES);
        }
        Ok(())
    }

    fn sync_data(&mut self) -> io::Result<()> {
        let mut state = self.disk.0.lock();
        state.count_operation()?;
        let file = state.image.files.get_mut(&self.file_number).ok_or(io::ErrorKind::NotFound)?;
        file.previous_blocks.clear();
        file.synced_block_count = file.blocks.len();
        Ok(())
    }
}
