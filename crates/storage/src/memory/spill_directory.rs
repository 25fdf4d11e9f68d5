//! In-memory spill files, and their faults.

use std::io;

use bytes::Bytes;

use super::MemoryDisk;
use crate::SpillDirectory;

#[derive(Clone)]
pub(super) struct MemorySpillFile {
    pub contents: Bytes,
    is_directory_entry_synced: bool,
}

impl MemorySpillFile {
    /// Returns whether the file still exists.
    pub fn lose_power(&mut self, rng: &mut fastrand::Rng) -> bool {
        self.is_directory_entry_synced |= rng.bool();
        self.is_directory_entry_synced
    }
}

impl MemoryDisk {
    /// Flips a bit of a random spill file, truncates it, gives it the contents of another, or removes it.
    pub fn damage_spill_file(&self) {
        let state = &mut *self.0.lock();
        let (files, rng) = (&mut state.image.spill_files, &mut state.rng);
        let Some(other_contents) = rng.choice(files.values()).map(|file| file.contents.clone()) else { return };
        let Some((&file_id, file)) = rng.choice(files.iter_mut()) else { return };
        match (rng.u8(..6), rng.choice(0..file.contents.len())) {
            (0, _) | (_, None) => _ = files.remove(&file_id),
            (1, _) => file.contents = other_contents,
            (2, Some(offset)) => file.contents.truncate(offset),
            (_, Some(offset)) => {
                let mut contents = file.contents.to_vec();
                contents[offset] ^= 1 << rng.u8(..8);
                file.contents = contents.into();
            }
        }
    }
}

impl SpillDirectory for MemoryDisk {
    fn list_spill_files(&self) -> io::Result<Vec<(u64, u64)>> {
        Ok(self.0.lock().image.spill_files.iter().map(|(id, file)| (*id, file.contents.len() as u64)).collect())
    }

    fn write_spill_file(&self, file_id: u64, contents: &[u8]) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        let sync_result = state.count_operation();
        let max_bytes = (contents.len() as u64).min(state.get_free_bytes()) as usize;
        let size_bytes = if sync_result.is_ok() { max_bytes } else { state.rng.usize(..=max_bytes) };
        let file = MemorySpillFile {
            contents: Bytes::copy_from_slice(&contents[..size_bytes]),
            is_directory_entry_synced: false,
        };
        state.image.spill_files.insert(file_id, file);
        if max_bytes < contents.len() { Err(io::ErrorKind::StorageFull.into()) } else { sync_result }
    }

    fn read_spill_file(&self, file_id: u64) -> io::Result<Vec<u8>> {
        Ok(self.0.lock().image.spill_files.get(&file_id).ok_or(io::ErrorKind::NotFound)?.contents.to_vec())
    }

    fn remove_spill_file(&self, file_id: u64) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.image.spill_files.remove(&file_id);
        Ok(())
    }

    fn sync_spill_directory(&self) -> io::Result<()> {
        let mut state = self.0.lock();
        state.count_operation()?;
        state.image.spill_files.values_mut().for_each(|file| file.is_directory_entry_synced = true);
        Ok(())
    }
}
