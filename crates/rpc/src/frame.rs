//! The frame format: payload length, payload checksum, payload. Both numbers are little-endian `u32` values.

use std::io;
use xxhash_rust::xxh3::xxh3_64;

/// The largest payload of a frame. This release sends at most 35 MB, but 0.2.0 could log an entry of 97 MB.
pub const MAX_FRAME_SIZE_BYTES: usize = 104 << 20;

pub(crate) const HEADER_SIZE_BYTES: usize = 8;

/// How a frame's checksum is computed.
#[derive(Clone, Copy)]
pub(crate) enum Checksum {
    Xxh3,
    /// For frames under TLS, which authenticates every byte.
    Zero,
}

impl Checksum {
    fn compute_bytes(self, payload: &[u8]) -> [u8; 4] {
        match self {
            Self::Xxh3 => (xxh3_64(payload) as u32).to_le_bytes(),
            Self::Zero => [0; 4],
        }
    }
}

pub(crate) fn encode_header(payload: &[u8], checksum: Checksum) -> [u8; HEADER_SIZE_BYTES] {
    let fields = [(payload.len() as u32).to_le_bytes(), checksum.compute_bytes(payload)];
    std::array::from_fn(|index| fields.as_flattened()[index])
}

pub(crate) fn append_frame(payload: &[u8], checksum: Checksum, buffer: &mut Vec<u8>) {
    buffer.extend_from_slice(&encode_header(payload, checksum));
    buffer.extend_from_slice(payload);
}

/// Returns the payload size that `header` announces.
pub(crate) fn parse_payload_size(header: &[u8; HEADER_SIZE_BYTES], limit_bytes: usize) -> io::Result<usize> {
    let size_bytes = u32::from_le_bytes([header[0], header[1], header[2], header[3]]) as usize;
    if size_bytes > limit_bytes {
        let message = format!("frame size_bytes={size_bytes} exceeds limit_bytes={limit_bytes}");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    Ok(size_bytes)
}

/// Removes the first frame from `bytes` and returns its payload, or returns `None` if that frame is incomplete.
pub(crate) fn take_frame<'a>(bytes: &mut &'a [u8], checksum: Checksum) -> io::Result<Option<&'a [u8]>> {
    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(None) };
    let size_bytes = parse_payload_size(header, MAX_FRAME_SIZE_BYTES)?;
    let Some((payload, rest)) = rest.split_at_checked(size_bytes) else { return Ok(None) };
    if header[4..] != checksum.compute_bytes(payload) {
        let message = format!("frame of size_bytes={size_bytes} does not match its checksum");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    *bytes = rest;
    Ok(Some(payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_truncated_frame_is_incomplete() {
        let mut buffer = Vec::new();
        append_frame(b"payload", Checksum::Xxh3, &mut buffer);
        for length in 0..buffer.len() {
            assert_eq!(take_frame(&mut &buffer[..length], Checksum::Xxh3).unwrap(), None);
        }
        assert_eq!(take_frame(&mut &buffer[..], Checksum::Xxh3).unwrap(), Some(&b"payload"[..]));
    }

    #[test]
    fn test_flipped_bit_never_yields_frame() {
        let mut buffer = Vec::new();
        append_frame(b"payload", Checksum::Xxh3, &mut buffer);
        for bit_index in 0..buffer.len() * 8 {
            let mut damaged = buffer.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!matches!(take_frame(&mut &damaged[..], Checksum::Xxh3), Ok(Some(_))), "bit_index={bit_index}");
        }
    }

    #[test]
    fn test_oversized_frame_is_refused_from_its_header() {
        assert!(
            take_frame(&mut &[0xff; HEADER_SIZE_BYTES][..], Checksum::Xxh3)
                .unwrap_err()
                .to_string()
                .contains("limit_bytes")
        );
    }
}
