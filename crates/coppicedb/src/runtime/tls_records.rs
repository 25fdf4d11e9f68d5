//! Tells whether a TLS connection has received only part of a record or of its ClientHello, which rustls does not report.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

/// A record's header has a type, a version and the payload's length in its last two bytes (RFC 8446, section 5.1).
const HEADER_BYTES: usize = 5;

const HANDSHAKE_RECORD_TYPE: u8 = 22;
const CLIENT_HELLO_TYPE: u8 = 1;

/// Returns whether `input` starts with a whole record that holds a whole ClientHello. A handshake message starts with its
/// type and its length in three bytes (RFC 8446, section 4).
pub fn has_complete_hello(input: &[u8]) -> bool {
    let [HANDSHAKE_RECORD_TYPE, _, _, high, low, records @ ..] = input else { return false };
    let payload = records.get(..usize::from(u16::from_be_bytes([*high, *low])));
    let Some([CLIENT_HELLO_TYPE, 0, high, low, hello @ ..]) = payload else { return false };
    hello.len() >= usize::from(u16::from_be_bytes([*high, *low]))
}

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
    fn test_hello_is_complete_only_with_its_whole_message_in_a_whole_record() {
        let record = [22, 3, 1, 0, 6, 1, 0, 0, 2, 3, 3];
        assert!(has_complete_hello(&record));
        assert!((0..record.len()).all(|length| !has_complete_hello(&record[..length])));
        for index in [0, 4, 5, 6, 7, 8] {
            let mut changed_record = record;
            changed_record[index] += 1;
            assert!(!has_complete_hello(&changed_record), "index={index}");
        }
    }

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
