//! Finds the bytes that a JSON string cannot contain literally: quotes, backslashes and control characters.

const BLOCK_BYTES: usize = 16;
pub(super) const WINDOW_BYTES: usize = 2 * BLOCK_BYTES;

/// A short token and the bytes that follow it. Scanning or copying a whole window needs no loop, no `memcpy` call
/// and no branch on the token's length.
pub(super) type Window = [u8; WINDOW_BYTES];

/// Returns the index of the first special byte, or `WINDOW_BYTES` if there is none.
#[inline(always)]
pub(super) fn find_in_window(window: &Window) -> usize {
    let (blocks, _) = window.as_chunks();
    (match_block(&blocks[0]) | match_block(&blocks[1]) << BLOCK_BYTES).trailing_zeros() as usize
}

/// Appends the first `length` bytes of `bytes`.
#[inline(always)]
pub(super) fn append_prefix<const SIZE: usize>(bytes: &[u8; SIZE], length: usize, output: &mut Vec<u8>) {
    let end = output.len() + length;
    output.extend_from_slice(bytes);
    output.truncate(end);
}

/// Returns the index of the first special byte, or the length of `bytes` if there is none.
#[inline(always)]
pub(super) fn find_special_byte(bytes: &[u8]) -> usize {
    let mut offset = 0;
    for window in bytes.as_chunks().0 {
        let index = find_in_window(window);
        if index < WINDOW_BYTES {
            return offset + index;
        }
        offset += WINDOW_BYTES;
    }
    if let Some(last_window) = bytes.last_chunk() {
        return bytes.len() - WINDOW_BYTES + find_in_window(last_window);
    }
    bytes.iter().take_while(|&&byte| !is_special(byte)).count()
}

#[inline(always)]
fn is_special(byte: u8) -> bool {
    byte < 0x20 || byte == b'"' || byte == b'\\'
}

/// Returns one bit for each byte of `block`, which is set if the byte is special.
#[inline(always)]
fn match_block(block: &[u8; BLOCK_BYTES]) -> u32 {
    let bytes = wide::u8x16::from_array(*block);
    let is_control = bytes.min(wide::u8x16::splat(0x1f)).simd_eq(bytes);
    let matches = is_control | bytes.simd_eq(wide::u8x16::splat(b'"')) | bytes.simd_eq(wide::u8x16::splat(b'\\'));
    matches.to_bitmask()
}
