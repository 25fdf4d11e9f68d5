//! Tells whether a TLS connection has read part of a record, which rustls does not report.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// A record's header has a type, a version and the payload's length in its last two bytes (RFC 8446, section 5.1).
const HEADER_BYTES: usize = 5;

/// The position in a sequence of records.
#[derive(Default)]
struct RecordCursor {
    header: [u8; HEADER_BYTES],
    /// The offset in the current record, including its header.
    offset: usize,
}

impl RecordCursor {
    fn skip_input(&mut self, mut input: &[u8]) {
        while let Some(&byte) = input.first() {
            if let Some(header_byte) = self.header.get_mut(self.offset) {
                *header_byte = byte;
            }
            let record_bytes = HEADER_BYTES + usize::from(u16::from_be_bytes([self.header[3], self.header[4]]));
            let step_bytes = if self.offset < HEADER_BYTES { 1 } else { input.len().min(record_bytes - self.offset) };
            self.offset = (self.offset + step_bytes) % record_bytes;
            input = &input[step_bytes..];
        }
    }
}

/// The socket below a TLS stream. It follows the record boundaries of its input.
pub struct RecordSocket {
    pub socket: TcpStream,
    cursor: RecordCursor,
}

impl RecordSocket {
    /// Nothing must have been read from `socket`.
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, cursor: RecordCursor::default() }
    }

    pub fn has_partial_record(&self) -> bool {
        self.cursor.offset > 0
    }
}

impl AsyncRead for RecordSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let start = buffer.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.cursor.skip_input(&buffer.filled()[start..]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for RecordSocket {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_cursor_finds_record_boundaries_for_every_read_size() {
        let (mut input, mut boundaries) = (Vec::new(), Vec::new());
        for payload_bytes in [300_u16, 0, 1, 256, 0, 0, 17] {
            input.extend([23, 3, 3].into_iter().chain(payload_bytes.to_be_bytes()));
            input.extend(vec![0xff; payload_bytes.into()]);
            boundaries.push(input.len());
        }
        for read_bytes in 1..=input.len() {
            let (mut cursor, mut offset) = (RecordCursor::default(), 0);
            for chunk in input.chunks(read_bytes) {
                cursor.skip_input(chunk);
                offset += chunk.len();
                assert_eq!(cursor.offset == 0, boundaries.contains(&offset), "read_bytes={read_bytes} offset={offset}");
            }
        }
    }
}
