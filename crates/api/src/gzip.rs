//! Decompresses a body with `Content-Encoding: gzip`.
//!
//! Invariant: the output is counted against the memory limit before it is allocated, and never exceeds the size that
//! the body's trailer declares.

use crate::connection::Reservation;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::input::InputBuffer;
use crate::message::{MAX_BODY_BYTES, Request};
use crate::{Backend, Server};
use flate2::bufread::GzDecoder;
use std::io::Read;

const MAGIC_NUMBER: [u8; 2] = [0x1f, 0x8b];

/// Returns zero for a body in another format, which the decoder then rejects.
fn get_declared_bytes(body: &[u8]) -> usize {
    let size_field = body.strip_prefix(&MAGIC_NUMBER).and_then(<[u8]>::last_chunk);
    size_field.map_or(0, |&bytes| u32::from_le_bytes(bytes) as usize)
}

fn decompress_bytes(body: &[u8]) -> Result<Vec<u8>, String> {
    let declared_bytes = get_declared_bytes(body);
    let mut output = Vec::with_capacity(declared_bytes + 1);
    let mut decoder = GzDecoder::new(body);
    decoder.by_ref().take(declared_bytes as u64 + 1).read_to_end(&mut output).map_err(|error| error.to_string())?;
    if output.len() != declared_bytes || !decoder.into_inner().is_empty() {
        return Err(format!("expected a single member with declared_bytes={declared_bytes}"));
    }
    Ok(output)
}

impl<B: Backend> Server<B> {
    /// Returns the decompressed body of `request`, and the reservation of its memory.
    pub(crate) async fn decompress_body(&self, request: &Request<'_>) -> ApiResult<(InputBuffer, Reservation<'_>)> {
        let size_bytes = get_declared_bytes(request.body);
        if size_bytes > MAX_BODY_BYTES {
            let message = format!("the gzip body declares size_bytes={size_bytes}, above limit_bytes={MAX_BODY_BYTES}");
            return Err(ApiError::new(ErrorKind::Http(413), message));
        }
        let mut reservation = Reservation::new(&self.config.buffered_bytes);
        reservation.grow_for_input(size_bytes, self.config.max_buffered_bytes)?;
        let work_bytes = size_bytes.max(request.body.len());
        match self.process_body_of_size(request, work_bytes, decompress_bytes).await {
            Ok(body) => Ok((body.into(), reservation)),
            Err(cause) => Err(ApiError::new(ErrorKind::Http(400), format!("the body is not valid gzip: {cause}"))),
        }
    }
}
