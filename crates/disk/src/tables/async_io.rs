//! Runs many direct reads at once through Linux's `io_submit`. Container runtimes refuse io_uring by default.
//!
//! Invariant: no read is in flight when a function of this module returns.

use std::cell::RefCell;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::sync::Once;
use std::{io, ptr};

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
    key_and_flags: u64,
    opcode_and_priority: u32,
    descriptor: u32,
    buffer_address: u64,
    size_bytes: u64,
    offset: u64,
    reserved: [u64; 2],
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
