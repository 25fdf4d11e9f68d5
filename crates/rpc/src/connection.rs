//! Non-blocking reads and writes of one established connection.
//!
//! Invariant: a connection holds a buffer only while it has an incomplete frame or unwritten bytes, so an idle one
//! costs little more than its socket.

use crate::frame::{Checksum, take_frame};
use crate::handshake::Stream;
use crate::output::Output;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};
use tokio::io::{AsyncReadExt, AsyncWrite};

const READ_SIZE_BYTES: usize = 128 << 10;
/// The input buffer grows only if it has less room, since growing copies the incomplete frame.
const MIN_READ_SIZE_BYTES: usize = 16 << 10;
const MAX_WRITE_SLICE_COUNT: usize = 16;
/// One peer cannot keep the thread from the others for longer than it takes to handle this much.
const MAX_READ_BYTES_PER_TURN: usize = 1 << 20;

pub(crate) struct Connection {
    stream: Box<dyn Stream>,
    /// The start of an incomplete frame.
    input: Vec<u8>,
    pub(crate) output: Output,
}

impl Connection {
    pub(crate) fn new(stream: Box<dyn Stream>, output: Output) -> Self {
        Self { stream, input: Vec::new(), output }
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
            if self.input.spare_capacity_mut().len() < MIN_READ_SIZE_BYTES {
                self.input.reserve(READ_SIZE_BYTES);
            }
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
        while self.output.get_size_bytes() > 0 {
            let mut slices = [IoSlice::new(&[]); MAX_WRITE_SLICE_COUNT];
            let slice_count = self.output.fill_slices(&mut slices);
            match Pin::new(&mut self.stream).poll_write_vectored(context, &slices[..slice_count])? {
                Poll::Ready(0) => return Err(io::ErrorKind::WriteZero.into()),
                Poll::Ready(size_bytes) => self.output.consume_bytes(size_bytes),
                Poll::Pending => return Ok(()),
            }
        }
        match Pin::new(&mut self.stream).poll_flush(context) {
            Poll::Ready(result) => result,
            Poll::Pending => Ok(()),
        }
    }
}
