//! Non-blocking reads and writes of one established connection.
//!
//! Invariants: a connection holds a buffer only while it has an incomplete frame or unwritten bytes, so an idle one
//! costs little more than its socket. Its owner never waits for a [`WriteJob`], and bytes leave in the order in which
//! they were queued, whichever thread writes them.

use crate::frame::take_frame;
use crate::handshake::Stream;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::task::{Context, Poll, Waker};
use std::{io, mem};
use tokio::io::{AsyncReadExt, AsyncWrite};

const READ_SIZE_BYTES: usize = 128 << 10;
/// One peer cannot keep the thread from the others for longer than it takes to handle this much.
const MAX_READ_BYTES_PER_TURN: usize = 1 << 20;

/// The part of a connection that a [`WriteJob`] shares.
struct Socket {
    stream: Box<dyn Stream>,
    /// Bytes to send, of which the first `written_size_bytes` are written.
    output: Vec<u8>,
    written_size_bytes: usize,
    /// The failure of a [`WriteJob`]. Nothing is written after it.
    job_error: Option<io::Error>,
}

impl Socket {
    fn append_output(&mut self, output: Vec<u8>) {
        if self.output.is_empty() { self.output = output } else { self.output.extend_from_slice(&output) }
    }

    /// Writes as much output as the stream accepts. `context` is woken when it accepts more.
    fn write_output(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.written_size_bytes < self.output.len() {
            match Pin::new(&mut self.stream).poll_write(context, &self.output[self.written_size_bytes..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(size_bytes) => self.written_size_bytes += size_bytes,
                Poll::Pending => {
                    // Compacting only past the middle moves each byte a constant number of times.
                    if self.written_size_bytes > self.output.len() / 2 {
                        self.output.drain(..mem::take(&mut self.written_size_bytes));
                    }
                    return Ok(());
                }
            }
        }
        (self.output, self.written_size_bytes) = (Vec::new(), 0);
        match Pin::new(&mut self.stream).poll_flush(context) {
            Poll::Ready(result) => result,
            Poll::Pending => Ok(()),
        }
    }
}

struct SharedSocket {
    socket: Mutex<Socket>,
    /// The connection's owner may have failed to lock `socket`.
    is_awaited: AtomicBool,
}

impl SharedSocket {
    /// Returns `None` while a [`WriteJob`] runs. That job then wakes the owner.
    fn try_lock(&self) -> io::Result<Option<MutexGuard<'_, Socket>>> {
        // Both threads swap the flag, so either the job sees it set, or the second attempt sees the job's unlock.
        let request_wake_up = |_| {
            self.is_awaited.swap(true, Ordering::AcqRel);
            self.socket.try_lock()
        };
        let Ok(socket) = self.socket.try_lock().or_else(request_wake_up) else { return Ok(None) };
        match &socket.job_error {
            Some(error) => Err(io::Error::new(error.kind(), error.to_string())),
            None => Ok(Some(socket)),
        }
    }
}

/// Encrypts and writes the queued frames of one connection, on any thread. It does not block on the network.
pub struct WriteJob {
    shared: Weak<SharedSocket>,
    waker: Waker,
}

impl WriteJob {
    /// Leaves a failure, and the bytes that the socket does not accept, to [`crate::Transport::poll_events`].
    pub fn run(self) {
        let Some(shared) = self.shared.upgrade() else { return };
        let mut socket = shared.socket.lock().expect("the lock holder cannot panic");
        if socket.job_error.is_none() {
            socket.job_error = socket.write_output(&mut Context::from_waker(&self.waker)).err();
        }
        let has_failed = socket.job_error.is_some();
        drop(socket);
        if shared.is_awaited.swap(false, Ordering::AcqRel) || has_failed {
            self.waker.wake();
        }
    }
}

pub(crate) struct Connection {
    shared: Arc<SharedSocket>,
    /// The start of an incomplete frame.
    input: Vec<u8>,
    /// Bytes to send after those of the socket.
    pub(crate) output: Vec<u8>,
    /// The unwritten bytes of the socket after the last [`Self::write_output`].
    blocked_size_bytes: usize,
}

impl Connection {
    pub(crate) fn new(stream: Box<dyn Stream>, output: Vec<u8>) -> Self {
        let socket = Socket { stream, output: Vec::new(), written_size_bytes: 0, job_error: None };
        let shared = Arc::new(SharedSocket { socket: Mutex::new(socket), is_awaited: AtomicBool::new(false) });
        Self { shared, input: Vec::new(), output, blocked_size_bytes: 0 }
    }

    /// Leaves out the output of the latest [`WriteJob`].
    pub(crate) fn count_unwritten_bytes(&self) -> usize {
        self.blocked_size_bytes + self.output.len()
    }

    /// Passes each frame that has arrived to `handle_frame`. `context` is woken when there may be more.
    pub(crate) fn read_frames(
        &mut self,
        context: &mut Context<'_>,
        mut handle_frame: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let Some(mut socket) = self.shared.try_lock()? else { return Ok(()) };
        let mut read_size_bytes = 0;
        loop {
            self.input.reserve(READ_SIZE_BYTES);
            match pin!(socket.stream.read_buf(&mut self.input)).poll(context)? {
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(size_bytes) => read_size_bytes += size_bytes,
                Poll::Pending => break,
            }
            let mut unparsed = self.input.as_slice();
            while let Some(payload) = take_frame(&mut unparsed)? {
                handle_frame(payload);
            }
            self.input.drain(..self.input.len() - unparsed.len());
            if read_size_bytes >= MAX_READ_BYTES_PER_TURN {
                context.waker().wake_by_ref();
                break;
            }
        }
        if self.input.is_empty() {
            self.input = Vec::new();
        }
        Ok(())
    }

    /// Writes as much output as the socket accepts. `waker` is woken when it accepts more. With `jobs`, appends a job for
    /// that instead, unless earlier output is still unwritten: writers that fall behind thus get no further work.
    pub(crate) fn write_output(&mut self, waker: &Waker, jobs: Option<&mut Vec<WriteJob>>) -> io::Result<()> {
        let Some(mut socket) = self.shared.try_lock()? else { return Ok(()) };
        let jobs = jobs.filter(|_| socket.output.is_empty() && !self.output.is_empty());
        socket.append_output(mem::take(&mut self.output));
        if let Some(jobs) = jobs {
            jobs.push(WriteJob { shared: Arc::downgrade(&self.shared), waker: waker.clone() });
            self.blocked_size_bytes = 0;
        } else {
            socket.write_output(&mut Context::from_waker(waker))?;
            self.blocked_size_bytes = socket.output.len() - socket.written_size_bytes;
        }
        Ok(())
    }
}
