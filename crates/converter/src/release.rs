//! Frees the converted parts of old table files.
//!
//! Invariant: a file with a second name is never changed, since that name can belong to a snapshot of the directory.

use std::os::fd::AsRawFd;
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

/// `_IOWR('f', 11, struct fiemap)`, from `linux/fs.h`.
const FS_IOC_FIEMAP: u32 = 0xc020_660b;
const FIEMAP_EXTENT_LAST: u32 = 0x1;
const FIEMAP_EXTENT_SHARED: u32 = 0x2000;
const MAX_EXTENT_COUNT: usize = 32;

/// `struct fiemap_extent` of `linux/fiemap.h`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
struct Extent {
    offset: u64,
    physical_offset: u64,
    size_bytes: u64,
    reserved_words: [u64; 2],
    flags: u32,
    reserved_flags: [u32; 3],
}

/// `struct fiemap`, with its array.
#[derive(Default)]
#[repr(C)]
struct ExtentRequest {
    offset: u64,
    size_bytes: u64,
    flags: u32,
    mapped_extent_count: u32,
    extent_count: u32,
    reserved_flags: u32,
    extents: [Extent; MAX_EXTENT_COUNT],
}

/// Returns how many of the first `size_bytes` of `path` a reflink copy or a snapshot shares, if the file system tells.
fn measure_shared_bytes(path: &Path, size_bytes: u64) -> io::Result<u64> {
    let file = fs::File::open(path)?;
    let (mut offset, mut shared_bytes) = (0, 0);
    while offset < size_bytes {
        let extent_count = MAX_EXTENT_COUNT as u32;
        let mut request = ExtentRequest { offset, size_bytes: size_bytes - offset, extent_count, ..Default::default() };
        // SAFETY: `request` has the kernel's layout, and room for `extent_count` extents.
        if unsafe { libc::ioctl(file.as_raw_fd(), FS_IOC_FIEMAP as _, &raw mut request) } != 0 {
            let error = io::Error::last_os_error();
            let is_unsupported =
                matches!(Errno::from_io_error(&error), Some(Errno::OPNOTSUPP | Errno::NOTTY | Errno::INVAL));
            return if is_unsupported { Ok(0) } else { Err(error) };
        }
        let extents = &request.extents[..request.mapped_extent_count as usize];
        for extent in extents.iter().filter(|extent| extent.flags & FIEMAP_EXTENT_SHARED != 0) {
            shared_bytes += size_bytes.min(extent.offset + extent.size_bytes).saturating_sub(offset.max(extent.offset));
        }
        let last_extent = extents.last().filter(|extent| extent.flags & FIEMAP_EXTENT_LAST == 0);
        offset = last_extent.map_or(size_bytes, |extent| extent.offset + extent.size_bytes);
    }
    Ok(shared_bytes)
}

/// Returns the space that the removal of `path` frees.
pub(crate) fn measure_exclusive_bytes(path: &Path) -> io::Result<u64> {
    measure_exclusive_prefix(path, u64::MAX)
}

/// Returns the space that a hole over the first `size_bytes` of `path` frees.
fn measure_exclusive_prefix(path: &Path, size_bytes: u64) -> io::Result<u64> {
    match measure_changeable_bytes(path)?.min(size_bytes) {
        0 => Ok(0),
        size_bytes => Ok(size_bytes.saturating_sub(measure_shared_bytes(path, size_bytes)?)),
    }
}

/// Returns the allocated size of `path`, or zero unless that is the only name of a file.
fn measure_changeable_bytes(path: &Path) -> io::Result<u64> {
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
    let path = table.get_path(directory);
    match part {
        ReleasedBytes::Prefix(size_bytes) => {
            measure_exclusive_prefix(&path, size_bytes - size_bytes % BLOCK_BYTES as u64)
        }
        ReleasedBytes::All => {
            Ok(measure_exclusive_bytes(&path)? + measure_exclusive_bytes(&table.get_metadata_path(directory))?)
        }
    }
}

pub(crate) fn release_part(directory: &Path, table: &OldTable, part: ReleasedBytes) -> io::Result<()> {
    let path = table.get_path(directory);
    let ReleasedBytes::Prefix(size_bytes) = part else {
        return [path, table.get_metadata_path(directory)]
            .iter()
            .try_for_each(|path| ignore_not_found(fs::remove_file(path)));
    };
    let size_bytes = size_bytes - size_bytes % BLOCK_BYTES as u64;
    if size_bytes == 0 || measure_changeable_bytes(&path)? == 0 {
        return Ok(());
    }
    punch_hole(&fs::File::options().write(true).open(path)?, size_bytes).map(drop)
}
