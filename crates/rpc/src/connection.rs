//! Non-blocking reads and writes of one established connection.
//!
//! Invariant: a connection holds a buffer only while it has an incomplete frame or unwritten bytes, so an idle one
//! costs little more than its socket.

use crate::frame::{Checksum, take_frame};
use crate::handshake::Stream;
use std::io;
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use tokio::io::{AsyncReadExt, AsyncWrite};

const READ_SIZE_BYTES: usize = 128 << 10;
/// One peer cannot keep the thread from the others for longer than it takes to handle this much.
const MAX_READ_BYTES_PER_TURN: usize = 1 << 20;

pub(crate) struct Connection {
    stream: Box<dyn Stream>,
    /// The start of an incomplete frame.
    input: Vec<u8>,
    /// Bytes to send, of which the first `written_size_bytes` are written.
    pub(crate) output: Vec<u8>,
    written_size_bytes: usize,
}

impl Connection {
    pub(crate) fn new(stream: Box<dyn Stream>, output: Vec<u8>) -> Self {
        Self { stream, input: Vec::new(), output, written_size_bytes: 0 }
    }

    pub(crate) fn count_unwritten_bytes(&self) -> usize {
        self.output.len() - self.written_size_bytes
    }

    /// Passes each frame that has arrived to `handle_frame`. `context` is woken when there may be more.
    pub(crate) fn read_frames(
        &mut self,
        context: &mut Context<'_>,
        checksum: Checksum,
        mut handle_frame: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let mut read_size_bytes = 0;
        loop {
            self.input.reserve(READ_SIZE_BYTES);
            match pin!(self.stream.read_buf(&mut self.input)).poll(context)? {
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(size_bytes) => read_size_bytes += size_bytes,
                Poll::Pending => break,
            }
            let mut unparsed = self.input.as_slice();
            while let Some(payload) = take_frame(&mut unparsed, checksum)? {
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

    /// Writes as much output as the socket accepts. `context` is woken when it accepts more.
    pub(crate) fn write_output(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.written_size_bytes < self.output.len() {
            match Pin::new(&mut self.stream).poll_write(context, &self.output[self.written_size_bytes..])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(size_bytes) => self.written_size_bytes += size_bytes,
                Poll::Pending => {
                    // Compacting only past the middle moves each byte a constant number of times.
                    if self.written_size_bytes > self.output.len() / 2 {
                        self.output.drain(..std::mem::take(&mut self.written_size_bytes));
                    }
                    return Ok(());
                }
            }
        }
        self.written_size_bytes = 0;
        self.output = Vec::new();
        match Pin::new(&mut self.stream).poll_flush(context) {
            Poll::Ready(result) => result,
            Poll::Pending => Ok(()),
        }
    }
}
