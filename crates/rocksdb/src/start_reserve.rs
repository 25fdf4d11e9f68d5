//! A file whose blocks let a node start after another program has filled the volume.
//!
//! RocksDB writes some files whenever it is opened, and an election needs the log. Each start on a full volume frees
//! half of the file, so that several starts in a row succeed even if the other program takes what each one leaves.
//! A running node whose log is blocked frees the upper half, since a restarted peer needs its votes.

use std::fs::{File, OpenOptions};
use std::io;
use std::path::Path;

use coppicedb_storage::DiskUsage;
use rustix::fs::{FallocateFlags, fallocate};

use crate::DiskBudget;
use crate::file_system::read_volume_usage;

const FILE_NAME: &str = "reserve";
const MAX_RESERVE_BYTES: u64 = 16 << 20;
/// The file takes at most this fraction of the volume.
const VOLUME_DIVISOR: u64 = 64;

/// Returns the full size of the file on a volume of `total_bytes`.
pub(crate) fn compute_start_reserve_bytes(total_bytes: u64) -> u64 {
    MAX_RESERVE_BYTES.min(total_bytes / VOLUME_DIVISOR)
}

/// Returns the file, and the usage of its volume.
fn open_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<(File, DiskUsage)> {
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(data_directory.join(FILE_NAME))?;
    read_volume_usage(&file, budget).map(|usage| (file, usage))
}

fn shrink_reserve(file: &File, size_bytes: u64) -> io::Result<()> {
    if file.metadata()?.len() <= size_bytes {
        return Ok(());
    }
    file.set_len(size_bytes)?;
    // A journaling file system reuses freed blocks only after a commit.
    file.sync_all()
}

/// Halves the file if the volume has less free space than that frees, and restores it if there is ample space.
pub(crate) fn adjust_start_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<()> {
    let (file, usage) = open_reserve(data_directory, budget)?;
    let half_bytes = file.metadata()?.len() / 2;
    if usage.free_bytes < half_bytes {
        shrink_reserve(&file, half_bytes)
    } else {
        restore_reserve(data_directory, budget).map(drop)
    }
}

pub(crate) fn release_log_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<()> {
    let (file, usage) = open_reserve(data_directory, budget)?;
    shrink_reserve(&file, compute_start_reserve_bytes(usage.total_bytes) / 2)
}

/// Gives the file its full size if there is ample space. Returns whether it has that size.
pub(crate) fn restore_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<bool> {
    let (file, usage) = open_reserve(data_directory, budget)?;
    let full_size_bytes = compute_start_reserve_bytes(usage.total_bytes);
    if file.metadata()?.len() >= full_size_bytes {
        return Ok(true);
    }
    let has_space = usage.free_bytes > 2 * full_size_bytes;
    if has_space {
        fallocate(&file, FallocateFlags::empty(), 0, full_size_bytes)?;
        file.sync_all()?;
    }
    Ok(has_space)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_blocked_log_leaves_half_of_the_reserve_for_starts() {
        let (directory, budget) = (tempfile::tempdir().unwrap(), DiskBudget::default());
        let measure_reserve = || directory.path().join(FILE_NAME).metadata().unwrap().len();
        adjust_start_reserve(directory.path(), &budget).unwrap();
        let full_size_bytes = measure_reserve();
        (0..2).for_each(|_| release_log_reserve(directory.path(), &budget).unwrap());
        assert!(full_size_bytes > 0 && measure_reserve() == full_size_bytes / 2);
        assert!(restore_reserve(directory.path(), &budget).unwrap() && measure_reserve() == full_size_bytes);
    }
}
