//! Aligned reads of parts of files, into buffers that each thread reuses.

use std::cell::RefCell;
use std::io;
use std::ops::Range;

use coppicedb_storage::BLOCK_BYTES;
use smallvec::SmallVec;

use crate::directory::{Directory, File, IoPurpose, ReadRequest};

/// A thread keeps unused buffers of up to this size in total.
const MAX_POOLED_BYTES: usize = 1 << 20;
const MIN_BUFFER_BYTES: usize = 16 << 10;

thread_local!(static POOL: RefCell<Vec<Vec<u8>>> = RefCell::default());

/// A part of one file, in memory.
#[derive(Default)]
pub(crate) struct ExtentBuffer {
    memory: Vec<u8>,
    /// The file offsets of the bytes that were read. The first is at the first aligned address of `memory`.
    offsets: Range<u64>,
}

impl ExtentBuffer {
    /// Returns the bytes at the file `offsets`, if they are not empty and the last read has yielded all of them.
    #[inline]
    pub fn get_bytes(&self, offsets: &Range<u64>) -> Option<&[u8]> {
        (!offsets.is_empty() && self.offsets.start <= offsets.start && offsets.end <= self.offsets.end).then(|| {
            let start = self.find_aligned_index() + (offsets.start - self.offsets.start) as usize;
            &self.memory[start..start + (offsets.end - offsets.start) as usize]
        })
    }

    #[inline]
    fn find_aligned_index(&self) -> usize {
        self.memory.as_ptr().addr().wrapping_neg() % BLOCK_BYTES
    }

    fn reserve_memory(&mut self, size_bytes: usize) -> &mut [u8] {
        let is_large_enough = |memory: &Vec<u8>| memory.len() >= size_bytes + BLOCK_BYTES;
        if !is_large_enough(&self.memory) {
            self.release_memory();
            let pooled_memory = POOL.with_borrow_mut(|pool| Some(pool.remove(pool.iter().position(is_large_enough)?)));
            let capacity_bytes = size_bytes.next_multiple_of(MIN_BUFFER_BYTES) + BLOCK_BYTES;
            self.memory = pooled_memory.unwrap_or_else(|| vec![0; capacity_bytes]);
        }
        let start = self.find_aligned_index();
        &mut self.memory[start..start + size_bytes]
    }

    /// Keeps the pool in ascending order of size. If it is full, the largest buffers are freed.
    fn release_memory(&mut self) {
        let memory = std::mem::take(&mut self.memory);
        if memory.is_empty() {
            return;
        }
        // The pool no longer exists while its thread ends.
        _ = POOL.try_with(|pool| {
            let mut pool = pool.borrow_mut();
            let index = pool.partition_point(|other| other.len() < memory.len());
            pool.insert(index, memory);
            while pool.iter().map(Vec::len).sum::<usize>() > MAX_POOLED_BYTES {
                pool.pop();
            }
        });
    }
}

impl Drop for ExtentBuffer {
    fn drop(&mut self) {
        self.release_memory();
    }
}

/// One read of [`read_extents`].
pub(crate) struct ExtentRead<'a> {
    pub file: &'a dyn File,
    pub offsets: Range<u64>,
    pub buffer: &'a mut ExtentBuffer,
}

/// Runs `reads` with one wait for the disk. A read that fails leaves its buffer empty.
///
/// Returns an error of one of the reads, unless that only means that the data is unreadable.
pub(crate) fn read_extents<'a>(
    directory: &dyn Directory,
    reads: impl IntoIterator<Item = ExtentRead<'a>>,
    purpose: IoPurpose,
) -> io::Result<()> {
    let alignment_bytes = directory.get_read_alignment() as u64;
    let mut reads: SmallVec<[_; 8]> = reads.into_iter().collect();
    if reads.is_empty() {
        return Ok(());
    }
    let requests = reads.iter_mut().map(|ExtentRead { file, offsets, buffer }| {
        offsets.start -= offsets.start % alignment_bytes;
        let size_bytes = (offsets.end.next_multiple_of(alignment_bytes) - offsets.start) as usize;
        ReadRequest::new(*file, offsets.start, buffer.reserve_memory(size_bytes))
    });
    let mut requests: SmallVec<[_; 8]> = requests.collect();
    directory.read_batch(&mut requests, purpose);
    let results: SmallVec<[_; 8]> = requests.into_iter().map(|request| request.result).collect();
    let mut outcome = Ok(());
    for (ExtentRead { offsets, buffer, .. }, result) in reads.into_iter().zip(results) {
        buffer.offsets = offsets.start..offsets.start + *result.as_ref().unwrap_or(&0) as u64;
        if let Err(error) = result
            && error.kind() != io::ErrorKind::InvalidData
        {
            outcome = Err(error);
        }
    }
    outcome
}
