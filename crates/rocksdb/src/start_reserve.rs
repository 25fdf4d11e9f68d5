//! A file whose blocks let a node start after another program has filled the volume.
//!
//! RocksDB writes some files whenever it is opened, and an election needs the log. Each start on a full volume frees
//! half of the file, so that several starts in a row succeed even if the other program takes what each one leaves.

use std::fs::OpenOptions;
use std::io;
use std::path::Path;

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

/// Halves the file if the volume has less free space than that frees, and restores it if there is ample space.
pub(crate) fn adjust_start_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<()> {
    let file = OpenOptions::new().write(true).create(true).truncate(false).open(data_directory.join(FILE_NAME))?;
    let usage = read_volume_usage(&file, budget)?;
    let size_bytes = file.metadata()?.len();
    let full_size_bytes = compute_start_reserve_bytes(usage.total_bytes);
    if usage.free_bytes < size_bytes / 2 {
        file.set_len(size_bytes / 2)?;
    } else if usage.free_bytes > 2 * full_size_bytes {
        fallocate(&file, FallocateFlags::empty(), 0, full_size_bytes)?;
    }
    // A journaling file system reuses freed blocks only after a commit.
    file.sync_all()
}
