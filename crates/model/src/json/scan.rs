//! Finds the bytes that a JSON string cannot contain literally: quotes, backslashes and control characters.

const BLOCK_BYTES: usize = 16;

/// Returns the index of the first special byte, or the length of `bytes` if there is none.
#[inline(always)]
pub(super) fn find_special_byte(bytes: &[u8]) -> usize {
    let mut offset = 0;
    while let Some(block) = bytes[offset..].first_chunk() {
        let index = find_in_block(block);
        if index < BLOCK_BYTES {
            return offset + index;
        }
        offset += BLOCK_BYTES;
    }
    offset + bytes[offset..].iter().take_while(|&&byte| !is_special(byte)).count()
}

#[inline(always)]
fn is_special(byte: u8) -> bool {
    byte < 0x20 || byte == b'"' || byte == b'\\'
}

/// Returns the index of the first special byte, or at least `BLOCK_BYTES` if there is none.
#[inline(always)]
fn find_in_block(block: &[u8; BLOCK_BYTES]) -> usize {
    let bytes = wide::u8x16::from_array(*block);
    let is_control = bytes.min(wide::u8x16::splat(0x1f)).simd_eq(bytes);
    let matches = is_control | bytes.simd_eq(wide::u8x16::splat(b'"')) | bytes.simd_eq(wide::u8x16::splat(b'\\'));
    matches.to_bitmask().trailing_zeros() as usize
}
