//! Variable-length integers, and keys that omit the prefix that they share with the previous key.

use smallvec::SmallVec;

use super::key::count_shared_bytes;

/// Holds the current key of a sequence of prefix-compressed keys.
pub(crate) type KeyBuffer = SmallVec<[u8; 96]>;

pub(crate) fn append_varint(output: &mut Vec<u8>, mut value: usize) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

#[inline]
pub(crate) fn take_varint(input: &mut &[u8]) -> Option<usize> {
    let mut value = 0;
    for shift in (0..usize::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends the length of the prefix that `key` shares with `previous_key`, the length of the rest, and the rest.
pub(crate) fn append_key(output: &mut Vec<u8>, previous_key: &[u8], key: &[u8]) {
    let shared_bytes = count_shared_bytes(previous_key, key);
    append_varint(output, shared_bytes);
    append_varint(output, key.len() - shared_bytes);
    output.extend_from_slice(&key[shared_bytes..]);
}

/// Returns the length of the shared prefix and the rest of a key that [`append_key`] has written.
#[inline]
pub(crate) fn take_key_parts<'a>(input: &mut &'a [u8]) -> Option<(usize, &'a [u8])> {
    let shared_bytes = take_varint(input)?;
    let suffix_bytes = take_varint(input)?;
    Some((shared_bytes, input.split_off(..suffix_bytes)?))
}

/// Replaces `key` with the key that follows it in `input`.
#[inline]
pub(crate) fn take_key(input: &mut &[u8], key: &mut KeyBuffer) -> Option<()> {
    let (shared_bytes, suffix) = take_key_parts(input)?;
    key.truncate(shared_bytes);
    key.extend_from_slice(suffix);
    Some(())
}
