//! A file whose blocks let a node start after another program has filled the volume.
//!
//! An election needs the log, and a start can have to restore a damaged file. Each start on a full volume frees
//! half of the file, so that several starts in a row succeed even if the other program takes what each one leaves.
//! A running node whose log is blocked frees the upper half, since a restarted peer needs its votes.

use std::fs::{File, OpenOptions};
use std::io;
use std::path::Path;

use coppicedb_storage::{DiskUsage, OpenError};
use rustix::fs::{FallocateFlags, fallocate};

use crate::DiskBudget;
use crate::file_system::read_volume_usage;

const FILE_NAME: &str = "reserve";
const MAX_RESERVE_BYTES: u64 = 16 << 20;
/// The file takes at most this fraction of the volume.
const VOLUME_DIVISOR: u64 = 64;
/// A start frees its half of the file in this many parts.
const START_PART_COUNT: u64 = 4;
/// The file is allocated in parts of this size, because Btrfs frees an extent only when no byte of it is in use.
const EXTENT_BYTES: u64 = 128 << 10;

/// Returns the full size of the file on a volume of `total_bytes`.
pub(crate) fn compute_start_reserve_bytes(total_bytes: u64) -> u64 {
    MAX_RESERVE_BYTES.min(total_bytes / VOLUME_DIVISOR)
}

/// Returns whether the error text `message` reports a full volume or an exhausted quota.
pub(crate) fn is_no_space(message: &str) -> bool {
    message.contains("No space left on device") || message.contains("Disk quota exceeded")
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

/// Restores the file if there is ample space. Returns its size, and whether the volume has less free space than half of it.
fn prepare_reserve(data_directory: &Path, budget: &DiskBudget) -> io::Result<(u64, bool)> {
    let (file, usage) = open_reserve(data_directory, budget)?;
    let is_full = usage.free_bytes < file.metadata()?.len() / 2;
    if !is_full {
        restore_reserve(data_directory, budget)?;
    }
    Ok((file.metadata()?.len(), is_full))
}

/// Calls `open`, and frees half of the file if the volume is full. Another program can take freed blocks first, so that
/// half is freed in parts, one for each attempt, and the rest after the last attempt, for the log.
pub(crate) fn open_with_reserve<T>(
    data_directory: &Path,
    budget: &DiskBudget,
    open: impl Fn() -> Result<T, OpenError>,
) -> Result<T, OpenError> {
    let log_error = |error: &io::Error| {
        let directory = data_directory.display();
        tracing::warn!("cannot use the reserve for a start on a full disk in data_directory={directory}: {error}");
    };
    let (size_bytes, is_full) = prepare_reserve(data_directory, budget).inspect_err(log_error).unwrap_or_default();
    let free_parts = |part_count: u64| {
        let remaining_bytes = size_bytes - size_bytes / 2 * part_count / START_PART_COUNT;
        if remaining_bytes < size_bytes {
            let result =
                open_reserve(data_directory, budget).and_then(|(file, _)| shrink_reserve(&file, remaining_bytes));
            result.unwrap_or_else(|error| log_error(&error));
        }
    };
    let mut part_count = u64::from(is_full);
    loop {
        free_parts(part_count);
        match open() {
            Err(OpenError::Io(cause)) if is_no_space(&cause) && part_count < START_PART_COUNT => {
                tracing::warn!(cause, "the disk is full; opening it again");
                part_count += 1;
            }
            result => {
                if part_count > 0 {
                    free_parts(START_PART_COUNT);
                }
                return result;
            }
        }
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
        for offset in (0..full_size_bytes).step_by(EXTENT_BYTES as usize) {
            fallocate(&file, FallocateFlags::empty(), offset, EXTENT_BYTES.min(full_size_bytes - offset))?;
        }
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
        open_with_reserve(directory.path(), &budget, || Ok(())).unwrap();
        let full_size_bytes = measure_reserve();
        (0..2).for_each(|_| release_log_reserve(directory.path(), &budget).unwrap());
        assert!(full_size_bytes > 0 && measure_reserve() == full_size_bytes / 2);
        assert!(restore_reserve(directory.path(), &budget).unwrap() && measure_reserve() == full_size_bytes);
    }

    #[test]
    fn test_start_that_never_finds_space_frees_only_half_of_the_reserve() {
        let (directory, budget) = (tempfile::tempdir().unwrap(), DiskBudget::default());
        let sizes = std::cell::RefCell::new(Vec::new());
        let measure_reserve = || directory.path().join(FILE_NAME).metadata().unwrap().len();
        let result = open_with_reserve(directory.path(), &budget, || {
            sizes.borrow_mut().push(measure_reserve());
            Err::<(), _>(OpenError::Io("No space left on device".into()))
        });
        let sizes = sizes.into_inner();
        assert!(
            result.is_err() && sizes.len() > 2 && sizes.is_sorted_by(|earlier, later| earlier > later),
            "sizes={sizes:?}"
        );
        assert_eq!(measure_reserve(), sizes[0].div_ceil(2));
    }
}
