//! Converts unsigned numbers of up to 16 characters with word arithmetic: one digit per byte of a `u128`, the first
//! digit in the lowest byte. No branch depends on the digit count, which the branch predictor cannot learn.
//!
//! Invariant: a result equals that of the general functions in the parent module. `None` means "use those".

use super::{MIN_EXPONENT, POSITIVE, ZERO};

const WORD_BYTES: usize = 16;
const MAX_PAIR_COUNT: usize = WORD_BYTES / 2;
const ONES: u128 = u128::MAX / 0xff;
const ASCII_ZEROS: u128 = ONES * b'0' as u128;

/// `BYTE_MASKS[count]` selects the lowest `count` bytes.
static BYTE_MASKS: [u128; WORD_BYTES + 1] = {
    let mut masks = [0; WORD_BYTES + 1];
    let mut count = 1;
    while count <= WORD_BYTES {
        masks[count] = masks[count - 1] << 8 | 0xff;
        count += 1;
    }
    masks
};

/// Encodes the first `length` bytes of `window`. Returns a buffer and the length of the encoding in it.
#[inline(always)]
pub(crate) fn encode_text(window: &[u8], length: usize) -> Option<([u8; WORD_BYTES], usize)> {
    let mut digits = (u128::from_le_bytes(*window.first_chunk()?) ^ ASCII_ZEROS) & BYTE_MASKS.get(length)?;
    // The high bit of each byte above 9. A carry can only add a flag after a byte that has one.
    let non_digits = (digits | digits.wrapping_add(ONES * 0x76)) & (ONES * 0x80);
    let mut integer_length = length;
    if non_digits != 0 {
        integer_length = non_digits.trailing_zeros() as usize / 8;
        if non_digits & (non_digits - 1) != 0 || window[integer_length] != b'.' {
            return None;
        }
        let integer_mask = BYTE_MASKS[integer_length];
        digits = digits & integer_mask | (digits >> 8) & !integer_mask;
    }
    if integer_length == 0 {
        return None;
    }
    if digits == 0 {
        return Some(([ZERO; WORD_BYTES], 1));
    }
    let leading_zero_count = digits.trailing_zeros() as usize / 8;
    digits >>= leading_zero_count * 8;
    let pairs = pack_pairs(digits as u64) | pack_pairs((digits >> 64) as u64) << 32;
    let exponent = (integer_length as i64 - leading_zero_count as i64 - 1 - MIN_EXPONENT) as u8;
    let encoded = u128::from(POSITIVE) | u128::from(exponent) << 8 | u128::from(pairs) << 16;
    Some((encoded.to_le_bytes(), 2 + MAX_PAIR_COUNT - pairs.leading_zeros() as usize / 8))
}

/// Formats the encoded number in the first `length` bytes of `window`, if it is at least 1. Returns a buffer and the
/// length of the text in it.
#[inline(always)]
pub(crate) fn format_text(window: &[u8], length: usize) -> Option<([u8; WORD_BYTES], usize)> {
    let [POSITIVE, exponent, pairs @ ..] = window else { return None };
    let integer_length = (i64::from(*exponent) + MIN_EXPONENT + 1) as usize;
    if !(1..WORD_BYTES).contains(&integer_length) || !(3..=2 + MAX_PAIR_COUNT).contains(&length) {
        return None;
    }
    let pairs = u64::from_le_bytes(*pairs.first_chunk()?) & BYTE_MASKS[length - 2] as u64;
    let digits = u128::from(unpack_pairs(pairs as u32)) | u128::from(unpack_pairs((pairs >> 32) as u32)) << 64;
    let text = digits | ASCII_ZEROS;
    let integer_mask = BYTE_MASKS[integer_length];
    if digits & !integer_mask == 0 {
        return Some((text.to_le_bytes(), integer_length));
    }
    let digit_count = WORD_BYTES - digits.leading_zeros() as usize / 8;
    let mut text = (text & integer_mask | (text & !integer_mask) << 8).to_le_bytes();
    text[integer_length] = b'.';
    (digit_count < WORD_BYTES).then_some((text, digit_count + 1))
}

/// Combines 8 digits into 4 pairs in the low bytes.
#[inline(always)]
fn pack_pairs(digits: u64) -> u64 {
    let pairs = (digits * 10 + (digits >> 8)) & 0x00ff_00ff_00ff_00ff;
    let pairs = (pairs | pairs >> 8) & 0x0000_ffff_0000_ffff;
    (pairs | pairs >> 16) & 0xffff_ffff
}

/// Splits 4 pairs into 8 digits.
#[inline(always)]
fn unpack_pairs(pairs: u32) -> u64 {
    let pairs = (u64::from(pairs) | u64::from(pairs) << 16) & 0x0000_ffff_0000_ffff;
    let pairs = (pairs | pairs << 8) & 0x00ff_00ff_00ff_00ff;
    // Multiplying by 103/1024 divides a value below 100 by 10.
    let tens = ((pairs * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | (pairs - tens * 10) << 8
}
