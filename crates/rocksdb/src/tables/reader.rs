//! Reads table files, and lets one thread wait for the blocks of many lookups at once.
//!
//! RocksDB's lookups block, and sleeping costs more CPU than the lookup. [`run_lookup`] therefore runs each one twice.
//! The first pass fails each read that would wait, and records it. All recorded reads then run
//! together, and the second pass finds its block in memory. See `journal/decisions/321-batched-cold-reads.md`.
//!
//! Invariant: the result of a lookup with a deferred read is discarded, whatever RocksDB made of the error. A fetched
//! block serves only the reader that deferred it. RocksDB has kept that reader open since, so the file is unchanged.
//! A lookup opens no table, whose metadata a deferred read would leave incomplete, because RocksDB keeps all of them
//! open.

use std::cell::{Cell, RefCell};
use std::io::{self, IoSliceMut};
use std::num::NonZeroU64;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Arc;
use std::{fs, mem};

use coppicedb_storage::{AlignedBuffer, BLOCK_BYTES};
use rustix::fs::{Advice, AtFlags, StatxFlags, fadvise, statx};
use rustix::io::{Errno, ReadWriteFlags, preadv2};

use super::async_io::{self, MAX_READ_COUNT, ReadRequest};
use super::pace_read;

/// A thread's buffer grows up to this size. A direct read that does not fit in it blocks.
const BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct TableReader {
    pub(super) file: fs::File,
    pub(super) is_direct: bool,
    /// Of the offset and the size of a read.
    pub(super) alignment_bytes: u64,
}

/// A direct read of the first pass.
struct DeferredRead {
    reader: Arc<TableReader>,
    offset: u64,
    size_bytes: usize,
    buffer_offset: usize,
    /// `None` until it has succeeded.
    read_bytes: Option<usize>,
}

#[derive(Default)]
struct ReadBatch {
    /// The running lookup is in its first pass.
    may_defer: bool,
    /// The reads of the running lookup that have failed because they were deferred.
    deferred_count: usize,
    reads: Vec<DeferredRead>,
    buffer: AlignedBuffer,
}

thread_local!(static BATCH: RefCell<ReadBatch> = RefCell::default());

impl ReadBatch {
    fn count_buffer_bytes(&self) -> usize {
        self.reads.last().map_or(0, |read| read.buffer_offset + read.size_bytes).next_multiple_of(BLOCK_BYTES)
    }

    /// Returns whether the read was recorded.
    fn defer_direct_read(&mut self, reader: &Arc<TableReader>, offset: u64, size_bytes: usize) -> bool {
        let buffer_offset = self.count_buffer_bytes();
        let can_defer =
            self.reads.len() < MAX_READ_COUNT && buffer_offset + size_bytes <= BUFFER_BYTES && async_io::is_supported();
        if can_defer {
            let reader = Arc::clone(reader);
            self.reads.push(DeferredRead { reader, offset, size_bytes, buffer_offset, read_bytes: None });
        }
        can_defer
    }

    fn run_reads(&mut self) {
        let buffer_bytes = self.count_buffer_bytes();
        let mut free_buffer = self.buffer.get_blocks(buffer_bytes);
        let mut requests = Vec::with_capacity(self.reads.len());
        for DeferredRead { reader, offset, size_bytes, .. } in &self.reads {
            let blocks = free_buffer.split_off_mut(..size_bytes.next_multiple_of(BLOCK_BYTES)).expect("the read fits");
            let buffer = &mut blocks[..*size_bytes];
            requests.push(ReadRequest { file: reader.file.as_fd(), offset: *offset, buffer, read_bytes: None });
        }
        async_io::run_requests(&mut requests);
        let results: Vec<_> = requests.iter().map(|request| request.read_bytes).collect();
        self.reads.iter_mut().zip(results).for_each(|(read, read_bytes)| read.read_bytes = read_bytes);
    }

    /// Returns false unless the batch has fetched all of `output`. A short or failed read is repeated by the caller.
    fn copy_block(&mut self, reader: &Arc<TableReader>, offset: u64, output: &mut [u8]) -> bool {
        let is_match = |read: &&DeferredRead| {
            Arc::ptr_eq(&read.reader, reader) && (read.offset, read.read_bytes) == (offset, Some(output.len()))
        };
        let Some(read) = self.reads.iter().find(is_match) else { return false };
        output.copy_from_slice(&self.buffer.get_blocks(read.buffer_offset + output.len())[read.buffer_offset..]);
        true
    }
}

/// Returns the result of `look_up`, and the number of its reads that waited for the disk together.
pub(crate) fn run_lookup<T>(look_up: impl Fn() -> T) -> (T, usize) {
    BATCH.with_borrow_mut(|batch| batch.may_defer = true);
    let first_result = look_up();
    let deferred_count = BATCH.with_borrow_mut(|batch| {
        batch.may_defer = false;
        mem::take(&mut batch.deferred_count)
    });
    if deferred_count == 0 {
        return (first_result, 0);
    }
    drop(first_result);
    BATCH.with_borrow_mut(ReadBatch::run_reads);
    let result = look_up();
    BATCH.with_borrow_mut(|batch| batch.reads.clear());
    (result, deferred_count)
}

/// The reads of one call of [`limit_reads`].
#[derive(Clone, Copy)]
pub(crate) struct LimitedReads {
    pub read_bytes: usize,
    pub has_refused_read: bool,
    max_bytes: usize,
}

thread_local!(static LIMITED_READS: Cell<Option<LimitedReads>> = const { Cell::new(None) });

/// Runs `operation`, whose reads of table files fail with `EAGAIN` once they have exceeded `max_bytes`.
pub(crate) fn limit_reads(max_bytes: usize, operation: impl FnOnce()) -> LimitedReads {
    LIMITED_READS.set(Some(LimitedReads { read_bytes: 0, has_refused_read: false, max_bytes }));
    operation();
    LIMITED_READS.take().expect("limits are not nested")
}

impl TableReader {
    pub fn open(path: &Path, is_direct: bool) -> io::Result<Arc<Self>> {
        let flags = if is_direct { libc::O_DIRECT } else { 0 };
        let file = fs::File::options().read(true).custom_flags(flags).open(path)?;
        // RocksDB reads ahead itself.
        fadvise(&file, 0, None, Advice::Random).ok();
        // Linux before 6.1 reports no alignment.
        let status = is_direct.then(|| statx(&file, "", AtFlags::EMPTY_PATH, StatxFlags::DIOALIGN));
        let alignment_bytes = match status {
            None => 1,
            Some(Ok(status)) if status.stx_dio_offset_align > 0 => status.stx_dio_offset_align.into(),
            Some(_) => BLOCK_BYTES as u64,
        };
        Ok(Arc::new(Self { file, is_direct, alignment_bytes }))
    }

    /// Fills `output` unless the file ends, and returns the number of bytes read. A deferred read fails with `EAGAIN`.
    pub fn read_data(self: &Arc<Self>, offset: u64, output: &mut [u8]) -> io::Result<usize> {
        let Some(mut reads) = LIMITED_READS.get() else { return self.read_unlimited(offset, output) };
        reads.has_refused_read = reads.read_bytes > reads.max_bytes;
        let result =
            if reads.has_refused_read { Err(Errno::AGAIN.into()) } else { self.read_unlimited(offset, output) };
        reads.read_bytes += result.as_ref().unwrap_or(&0);
        LIMITED_READS.set(Some(reads));
        result
    }

    fn read_unlimited(self: &Arc<Self>, offset: u64, output: &mut [u8]) -> io::Result<usize> {
        // A thread that is ending has no batch.
        let result = BATCH.try_with(|batch| self.read_in_batch(&mut batch.borrow_mut(), offset, output));
        result.ok().flatten().unwrap_or_else(|| pace_read(|| self.read_blocking(offset, output)))
    }

    /// Makes the next reads see what the device holds.
    pub fn evict_cached_pages(&self) {
        if !self.is_direct {
            fadvise(&self.file, 0, None, Advice::DontNeed).ok();
        }
    }

    /// Starts to read a part of the file into the page cache.
    pub fn start_readahead(&self, offset: u64, size_bytes: usize) {
        if let Some(size_bytes) = NonZeroU64::new(size_bytes as u64).filter(|_| !self.is_direct) {
            fadvise(&self.file, offset, Some(size_bytes), Advice::WillNeed).ok();
        }
    }

    /// Returns `None` if the read has to block.
    fn read_in_batch(
        self: &Arc<Self>,
        batch: &mut ReadBatch,
        offset: u64,
        output: &mut [u8],
    ) -> Option<io::Result<usize>> {
        if !batch.may_defer {
            return batch.copy_block(self, offset, output).then_some(Ok(output.len()));
        }
        if self.is_direct {
            batch.defer_direct_read(self, offset, output.len()).then_some(())?;
        } else if self.read_cached(offset, output)? {
            return Some(Ok(output.len()));
        }
        batch.deferred_count += 1;
        Some(Err(Errno::AGAIN.into()))
    }

    /// Returns whether the page cache has filled `output`, and otherwise starts a readahead. Returns `None` if the kernel
    /// cannot tell.
    pub(super) fn read_cached(&self, offset: u64, output: &mut [u8]) -> Option<bool> {
        match preadv2(&self.file, &mut [IoSliceMut::new(output)], offset, ReadWriteFlags::NOWAIT) {
            Ok(read_bytes) if read_bytes == output.len() => return Some(true),
            Ok(_) | Err(Errno::AGAIN) => self.start_readahead(offset, output.len()),
            Err(_) => return None,
        }
        Some(false)
    }

    pub(super) fn read_blocking(&self, offset: u64, output: &mut [u8]) -> io::Result<usize> {
        let mut read_bytes = 0;
        // A direct read ends within a sector only at the end of the file, and cannot continue there.
        while read_bytes < output.len() && (!self.is_direct || read_bytes.is_multiple_of(512)) {
            match self.file.read_at(&mut output[read_bytes..], offset + read_bytes as u64) {
                Ok(0) => break,
                Ok(size_bytes) => read_bytes += size_bytes,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        Ok(read_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a reader of a file that is not in the page cache, and the file's content. It ends within a sector.
    fn create_reader(path: &Path, is_direct: bool, seed: u64) -> (Arc<TableReader>, Vec<u8>) {
        let mut content = vec![0; 2 * BUFFER_BYTES + 100];
        fastrand::Rng::with_seed(seed).fill(&mut content);
        fs::write(path, &content).unwrap();
        let reader = TableReader::open(path, is_direct).unwrap();
        reader.file.sync_all().unwrap();
        fadvise(&reader.file, 0, None, Advice::DontNeed).unwrap();
        (reader, content)
    }

    /// Returns no bytes after an error, like a caller that ignores it.
    fn read_part(reader: &Arc<TableReader>, offset: usize, size_bytes: usize) -> Vec<u8> {
        let mut buffer = AlignedBuffer::default();
        let output = buffer.get_blocks(size_bytes);
        let read_bytes = reader.read_data(offset as u64, output).unwrap_or(0);
        output[..read_bytes].to_vec()
    }

    #[test]
    fn test_lookups_return_the_content_beyond_the_limits_of_a_batch_and_at_the_end_of_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let mut rng = fastrand::Rng::with_seed(1);
        for is_direct in [false, true] {
            let (reader, content) = create_reader(&directory.path().join("1.sst"), is_direct, 1);
            for (count, max_block_count) in [(1, 1), (2 * MAX_READ_COUNT, 3), (8, 300), (0, 1)] {
                let generate_part = |_| (rng.usize(..512) * BLOCK_BYTES, rng.usize(1..=max_block_count) * BLOCK_BYTES);
                let parts: Vec<_> =
                    [(2 * BUFFER_BYTES, BLOCK_BYTES)].into_iter().chain((0..count).map(generate_part)).collect();
                let read_parts =
                    || parts.iter().map(|&(offset, size_bytes)| read_part(&reader, offset, size_bytes)).collect();
                let (results, _): (Vec<_>, _) = run_lookup(read_parts);
                for (&(offset, size_bytes), actual) in parts.iter().zip(results) {
                    let expected = &content[offset..content.len().min(offset + size_bytes)];
                    assert!(actual == expected, "is_direct={is_direct}, offset={offset}, size_bytes={size_bytes}");
                }
            }
        }
    }

    #[test]
    fn test_fetched_block_does_not_serve_the_file_that_replaced_its_own() {
        let directory = tempfile::tempdir().unwrap();
        let tables = [1, 2].map(|seed| create_reader(&directory.path().join(format!("{seed}.sst")), true, seed));
        let pass_index = Cell::new(0);
        let (actual, deferred_count) = run_lookup(|| read_part(&tables[pass_index.replace(1)].0, 0, BLOCK_BYTES));
        assert!(actual == tables[deferred_count].1[..BLOCK_BYTES]);
        assert_eq!(deferred_count == 1, async_io::is_supported());
    }
}
