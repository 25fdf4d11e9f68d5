//! The socket under TLS. rustls reads about 4 KiB at a time, which would cost a system call for every two items.
//!
//! Invariant: the buffer is allocated only while it has unread bytes, unlike that of `tokio::io::BufReader`.

use bytes::{Buf, BytesMut};
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

const READ_SIZE_BYTES: usize = 64 << 10;

pub(crate) struct BufferedSocket {
    pub(crate) socket: TcpStream,
    unread: BytesMut,
}

impl BufferedSocket {
    pub(crate) fn new(socket: TcpStream) -> Self {
        Self { socket, unread: BytesMut::new() }
    }
}

impl AsyncRead for BufferedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        output: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let mut unread = std::mem::take(&mut self.unread);
        if unread.is_empty() {
            unread.reserve(READ_SIZE_BYTES);
            ready!(pin!(self.socket.read_buf(&mut unread)).poll(context))?;
        }
        let size_bytes = unread.len().min(output.remaining());
        output.put_slice(&unread[..size_bytes]);
        unread.advance(size_bytes);
        if !unread.is_empty() {
            self.unread = unread;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for BufferedSocket {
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
