//! Reads parts of several table files with one wait for the disk.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::os::fd::AsFd;

use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES};

use super::async_io::{ReadRequest, run_requests};
use super::reader::TableReader;

/// A thread keeps a buffer of up to this size for its next call.
const MAX_REUSED_BUFFER_BYTES: usize = 256 << 10;

thread_local!(static BUFFER: Cell<AlignedBuffer> = Cell::default());

/// A part of a table file.
pub(crate) struct Extent<'a> {
    pub reader: &'a TableReader,
    pub offsets: Range<u64>,
}

impl Extent<'_> {
    /// Returns the offset and the size of the read that covers the extent.
    fn align_read(&self) -> (u64, usize) {
        let alignment_bytes = self.reader.alignment_bytes;
        let offset = self.offsets.start / alignment_bytes * alignment_bytes;
        (offset, (self.offsets.end.next_multiple_of(alignment_bytes) - offset) as usize)
    }
}

/// Passes the bytes of each of `extents` to `use_parts`. Returns its result, and the number of reads that waited for the
/// disk.
pub(crate) fn read_extents<T>(extents: &[Extent<'_>], use_parts: impl FnOnce(&[&[u8]]) -> T) -> io::Result<(T, usize)> {
    let buffer_bytes = extents.iter().map(|extent| extent.align_read().1.next_multiple_of(BLOCK_BYTES)).sum();
    let mut reused_buffer = BUFFER.take();
    let mut large_buffer = AlignedBuffer::default();
    let buffer = if buffer_bytes <= MAX_REUSED_BUFFER_BYTES { &mut reused_buffer } else { &mut large_buffer };
    let mut free_buffer = buffer.get_blocks(buffer_bytes);
    let mut requests = Vec::with_capacity(extents.len());
    let mut wait_count = 0;
    for extent @ Extent { reader, .. } in extents {
        let (offset, size_bytes) = extent.align_read();
        let blocks = free_buffer.split_off_mut(..size_bytes.next_multiple_of(BLOCK_BYTES)).expect("the read fits");
        let buffer = &mut blocks[..size_bytes];
        let is_cached = if reader.is_direct { Some(false) } else { reader.read_cached(offset, buffer) };
        wait_count += usize::from(is_cached == Some(false));
        let read_bytes = (is_cached == Some(true)).then_some(size_bytes);
        requests.push(ReadRequest { file: reader.file.as_fd(), offset, buffer, read_bytes });
    }
    // A single blocking read needs one system call less.
    if extents.len() > 1 && extents[0].reader.is_direct {
        run_requests(&mut requests);
    }
    let mut parts = Vec::with_capacity(extents.len());
    for (ReadRequest { offset, buffer, read_bytes, .. }, Extent { reader, offsets }) in
        requests.into_iter().zip(extents)
    {
        let read_bytes = read_bytes.map_or_else(|| reader.read_blocking(offset, buffer), Ok)?;
        let part = buffer[..read_bytes].get((offsets.start - offset) as usize..(offsets.end - offset) as usize);
        parts.push(part.ok_or(io::ErrorKind::InvalidData)?);
    }
    let result = use_parts(&parts);
    BUFFER.set(reused_buffer);
    Ok((result, wait_count))
}
