//! Runs many direct reads at once through Linux's `io_submit`. Container runtimes refuse io_uring by default.
//!
//! Invariant: the buffer of a read in flight is either borrowed by [`run_requests`] or owned by a [`ReadQueue`].

use std::cell::RefCell;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Once;
use std::{io, ptr};

use coppicedb_storage::AlignedBuffer;
use rustix::event::{EventfdFlags, eventfd};
use slab::Slab;
use smallvec::SmallVec;

/// `IOCB_FLAG_RESFD` of `linux/aio_abi.h`.
const SIGNAL_EVENT_DESCRIPTOR: u32 = 1;
/// The most reads that a thread has in flight.
pub(crate) const MAX_READ_COUNT: usize = 32;

thread_local! {
    /// `None` if the kernel refused.
    static CONTEXT: RefCell<Option<AsyncContext>> = RefCell::new(create_context());
}

/// `struct iocb` of `linux/aio_abi.h`. The opcode 0 is `IOCB_CMD_PREAD`.
#[repr(C)]
#[derive(Default)]
struct ControlBlock {
    user_data: u64,
    #[cfg(target_endian = "big")]
    read_flags: i32,
    key: u32,
    #[cfg(target_endian = "little")]
    read_flags: i32,
    opcode_and_priority: u32,
    descriptor: u32,
    buffer_address: u64,
    size_bytes: u64,
    offset: u64,
    reserved: u64,
    flags: u32,
    event_descriptor: u32,
}

/// `struct io_event` of `linux/aio_abi.h`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Completion {
    user_data: u64,
    control_block_address: u64,
    result: i64,
    reserved: i64,
}

pub(super) struct ReadRequest<'a> {
    pub file: BorrowedFd<'a>,
    pub offset: u64,
    pub buffer: &'a mut [u8],
    /// The number of bytes read, once the request has succeeded.
    pub read_bytes: Option<usize>,
}

/// Runs `requests` together. The caller repeats those that have not succeeded.
pub(super) fn run_requests(requests: &mut [ReadRequest<'_>]) {
    for requests in requests.chunks_mut(MAX_READ_COUNT) {
        CONTEXT.with_borrow_mut(|context| context.as_mut().map(|context| context.read_all(requests)));
    }
}

fn create_context() -> Option<AsyncContext> {
    static WARNING: Once = Once::new();
    let warn = |error: &io::Error| {
        WARNING.call_once(|| tracing::warn!("reads of the disk are slower, because io_setup failed: {error}"));
    };
    AsyncContext::create(MAX_READ_COUNT).inspect_err(warn).ok()
}

struct AsyncContext(libc::c_ulong);

impl AsyncContext {
    fn create(max_request_count: usize) -> io::Result<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes only `id`.
        let status = unsafe { libc::syscall(libc::SYS_io_setup, max_request_count, &raw mut id) };
        if status == 0 { Ok(Self(id)) } else { Err(io::Error::last_os_error()) }
    }

    /// Submits `requests` in one system call, and sleeps until all that the kernel accepted have ended.
    fn read_all(&mut self, requests: &mut [ReadRequest<'_>]) {
        let mut blocks: Vec<_> = (0..)
            .zip(&mut *requests)
            .map(|(user_data, request)| ControlBlock {
                user_data,
                descriptor: request.file.as_raw_fd() as u32,
                buffer_address: request.buffer.as_mut_ptr().expose_provenance() as u64,
                size_bytes: request.buffer.len() as u64,
                offset: request.offset,
                ..ControlBlock::default()
            })
            .collect();
        let pointers: Vec<_> = blocks.iter_mut().map(ptr::from_mut).collect();
        // SAFETY: the buffers stay borrowed until the loop below has received the completion of every accepted request.
        let submitted_count = unsafe { libc::syscall(libc::SYS_io_submit, self.0, pointers.len(), pointers.as_ptr()) };
        let mut completions = vec![Completion::default(); submitted_count.max(0) as usize];
        let mut received_count = 0;
        while received_count < completions.len() {
            let rest = &mut completions[received_count..];
            let timeout = ptr::null::<libc::timespec>();
            // SAFETY: the kernel writes at most `rest.len()` completions.
            let count = unsafe {
                libc::syscall(libc::SYS_io_getevents, self.0, rest.len(), rest.len(), rest.as_mut_ptr(), timeout)
            };
            if count >= 0 {
                received_count += count as usize;
            } else if io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
                // Unwinding would free buffers that the kernel still writes.
                tracing::error!("io_getevents failed with reads in flight: {}", io::Error::last_os_error());
                std::process::abort();
            }
        }
        for Completion { user_data, result, .. } in completions {
            requests[user_data as usize].read_bytes = usize::try_from(result).ok();
        }
    }
}

impl Drop for AsyncContext {
    fn drop(&mut self) {
        // SAFETY: the call has no pointer argument.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

/// A read of a [`ReadQueue`].
pub(super) struct QueuedRead<T> {
    pub tag: T,
    /// The data is at the start of its blocks.
    pub buffer: AlignedBuffer,
}

/// Runs direct reads without ever waiting for them. A read that would block fails with `EAGAIN`.
pub(super) struct ReadQueue<T> {
    /// It is dropped first, which waits for the reads in flight.
    context: AsyncContext,
    event_descriptor: OwnedFd,
    reads: Slab<QueuedRead<T>>,
    unsubmitted_blocks: Vec<ControlBlock>,
    /// The indexes and errors of the reads that the kernel has refused.
    refusals: Vec<(usize, io::Error)>,
    completions: Vec<Completion>,
}

impl<T> ReadQueue<T> {
    /// Returns a queue for up to `max_read_count` reads at once.
    pub fn create(max_read_count: usize) -> io::Result<Self> {
        Ok(Self {
            context: AsyncContext::create(max_read_count)?,
            event_descriptor: eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?,
            reads: Slab::new(),
            unsubmitted_blocks: Vec::new(),
            refusals: Vec::new(),
            completions: vec![Completion::default(); max_read_count],
        })
    }

    /// Returns a descriptor that an edge-triggered poll reports whenever a submitted read ends.
    pub fn get_event_descriptor(&self) -> BorrowedFd<'_> {
        self.event_descriptor.as_fd()
    }

    /// Returns the number of reads that were added and not taken.
    pub fn count_reads(&self) -> usize {
        self.reads.len()
    }

    /// Adds a read of `size_bytes` at `offset`. The tag of `read` must keep the file `descriptor` open.
    pub fn add_read(&mut self, mut read: QueuedRead<T>, descriptor: RawFd, offset: u64, size_bytes: usize) {
        let buffer_address = read.buffer.get_blocks(size_bytes).as_mut_ptr().expose_provenance() as u64;
        self.unsubmitted_blocks.push(ControlBlock {
            user_data: self.reads.insert(read) as u64,
            read_flags: libc::RWF_NOWAIT,
            descriptor: descriptor as u32,
            buffer_address,
            size_bytes: size_bytes as u64,
            offset,
            flags: SIGNAL_EVENT_DESCRIPTOR,
            event_descriptor: self.event_descriptor.as_raw_fd() as u32,
            ..ControlBlock::default()
        });
    }

    /// Submits the added reads. Returns whether any was refused, which the event descriptor does not report.
    pub fn submit_reads(&mut self) -> bool {
        let pointers: SmallVec<[_; MAX_READ_COUNT]> = self.unsubmitted_blocks.iter_mut().map(ptr::from_mut).collect();
        let mut index = 0;
        while let rest @ [_, ..] = &pointers[index..] {
            // SAFETY: the kernel copies the control blocks. Each buffer is a heap allocation that `self.reads` owns, and
            // does not touch, until its completion was received or the context was destroyed.
            let count = unsafe { libc::syscall(libc::SYS_io_submit, self.context.0, rest.len(), rest.as_ptr()) };
            if count <= 0 {
                self.refusals.push((self.unsubmitted_blocks[index].user_data as usize, io::Error::last_os_error()));
            }
            index += count.max(1) as usize;
        }
        self.unsubmitted_blocks.clear();
        !self.refusals.is_empty()
    }

    /// Moves each read that has ended to `finished_reads`, with the number of bytes read.
    pub fn take_finished_reads(&mut self, finished_reads: &mut Vec<(QueuedRead<T>, io::Result<usize>)>) {
        finished_reads.extend(self.refusals.drain(..).map(|(index, error)| (self.reads.remove(index), Err(error))));
        if self.reads.is_empty() {
            return;
        }
        let (completions, timeout) = (&mut self.completions, libc::timespec { tv_sec: 0, tv_nsec: 0 });
        let (min_count, max_count) = (0usize, completions.len());
        // SAFETY: the kernel writes at most `max_count` completions, and only reads `timeout`.
        let count = unsafe {
            let (id, address) = (self.context.0, completions.as_mut_ptr());
            libc::syscall(libc::SYS_io_getevents, id, min_count, max_count, address, &raw const timeout)
        };
        for &Completion { user_data, result, .. } in &completions[..count.max(0) as usize] {
            let result = usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32));
            finished_reads.push((self.reads.remove(user_data as usize), result));
        }
    }
}
