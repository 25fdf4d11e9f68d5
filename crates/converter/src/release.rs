//! Frees the converted parts of old table files.
//!
//! Invariant: a file with a second name is never changed, since that name can belong to a snapshot of the directory.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::{fs, io};

use coppicedb_storage::BLOCK_BYTES;
use rustix::fs::{FallocateFlags, fallocate};
use rustix::io::Errno;

use crate::old::{OldTable, ReleasedBytes};

pub(crate) fn ignore_not_found(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Returns the space that the removal of `path` frees.
pub(crate) fn measure_exclusive_bytes(path: &Path) -> io::Result<u64> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        Ok(metadata) if metadata.is_file() && metadata.nlink() == 1 => Ok(metadata.len().min(512 * metadata.blocks())),
        result => result.map(|_| 0),
    }
}

/// Frees the first `size_bytes` of `file`, which then read as zeros. Returns whether the file system can.
fn punch_hole(file: &fs::File, size_bytes: u64) -> io::Result<bool> {
    match fallocate(file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, size_bytes) {
        Err(Errno::OPNOTSUPP | Errno::NOSYS) => Ok(false),
        result => Ok(result.map(|()| true)?),
    }
}

/// Returns whether the file system can free a part of a file. It tries that on the empty file `path`.
pub(crate) fn can_punch_holes(path: &Path) -> io::Result<bool> {
    punch_hole(&fs::File::options().write(true).create(true).truncate(false).open(path)?, BLOCK_BYTES as u64)
}

/// Returns the space that [`release_part`] frees of a whole table.
pub(crate) fn measure_part(directory: &Path, table: &OldTable, part: ReleasedBytes) -> io::Result<u64> {
    let table_bytes = measure_exclusive_bytes(&table.get_path(directory))?;
    match part {
        ReleasedBytes::Prefix(size_bytes) => Ok((size_bytes - size_bytes % BLOCK_BYTES as u64).min(table_bytes)),
        ReleasedBytes::All => Ok(table_bytes + measure_exclusive_bytes(&table.get_metadata_path(directory))?),
    }
}

pub(crate) fn release_part(directory: &Path, table: &OldTable, part: ReleasedBytes) -> io::Result<()> {
    let path = table.get_path(directory);
    if part == ReleasedBytes::All {
        return [path, table.get_metadata_path(directory)]
            .iter()
            .try_for_each(|path| ignore_not_found(fs::remove_file(path)));
    }
    match measure_part(directory, table, part)? {
        0 => Ok(()),
        size_bytes => punch_hole(&fs::File::options().write(true).open(path)?, size_bytes).map(drop),
    }
}
