//! The blocks of RocksDB's table format 7, as `table/block_based/block_builder.cc` describes them.
//!
//! Every function returns `None` for input that it cannot parse.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

/// The big-endian id of a space, followed by the space's key.
pub type EncodedKey = SmallVec<[u8; 128]>;

/// The compression type and the checksum.
pub const TRAILER_BYTES: usize = 5;
/// The entry type and the sequence number, which follow the user key in an internal key.
pub const KEY_SUFFIX_BYTES: usize = 8;
/// The entry type of a tombstone.
pub const DELETION_TYPE: u8 = 0;
pub(crate) const VALUE_TYPE: u8 = 1;

/// The position of a block in its file. The size excludes the trailer.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct BlockHandle {
    /// The offset of its first byte.
    pub offset: u64,
    /// The size of its contents.
    pub size_bytes: u64,
}

/// Removes a variable-length integer from the start of `input`.
pub fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..u64::BITS).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

impl BlockHandle {
    /// Removes a handle from the start of `input`.
    pub fn decode_handle(input: &mut &[u8]) -> Option<Self> {
        Some(Self { offset: take_varint(input)?, size_bytes: take_varint(input)? })
    }

    /// Returns the offset after the trailer.
    pub fn get_end_offset(self) -> u64 {
        self.offset + self.size_bytes + TRAILER_BYTES as u64
    }

    /// Returns the block if it is uncompressed and passes its checksum. `data` is the file from `data_offset` on.
    pub fn verify_block(self, data: &[u8], data_offset: u64, checksum_context: u32) -> Option<&[u8]> {
        let data = data.get(self.offset.checked_sub(data_offset)? as usize..)?;
        let (block, trailer) = data.split_at_checked(self.size_bytes as usize)?;
        let [0, checksum @ ..] = *trailer.first_chunk::<TRAILER_BYTES>()? else { return None };
        (u32::from_le_bytes(checksum) == compute_checksum(block, 0, self.offset, checksum_context)).then_some(block)
    }

    /// Returns `block` with the compression type "none" and its checksum.
    pub fn append_trailer(self, mut block: Vec<u8>, checksum_context: u32) -> Vec<u8> {
        let checksum = compute_checksum(&block, 0, self.offset, checksum_context);
        block.push(0);
        block.extend(checksum.to_le_bytes());
        block
    }
}

/// Returns the checksum of `data` at `offset` of a file. `last_byte_term` is zero if a zero byte follows `data`.
pub fn compute_checksum(data: &[u8], last_byte_term: u32, offset: u64, checksum_context: u32) -> u32 {
    let modifier = checksum_context ^ (offset as u32).wrapping_add((offset >> 32) as u32);
    (xxh3_64(data) as u32 ^ last_byte_term).wrapping_add(modifier)
}

/// Returns the entries and the offsets of the restart points, whose keys share no prefix with the previous one.
fn split_block(block: &[u8]) -> Option<(&[u8], &[[u8; 4]])> {
    let (rest, restart_count) = block.split_last_chunk()?;
    // The flags of other layouts are the high bits of the count, which then exceeds the block.
    let (entries, restarts) = rest.split_at(rest.len().checked_sub(4 * u32::from_le_bytes(*restart_count) as usize)?);
    Some((entries, restarts.as_chunks().0))
}

/// Passes the key and the value of each entry of `block` to `visit`.
pub fn visit_entries<'a>(block: &'a [u8], mut visit: impl FnMut(&[u8], &'a [u8]) -> Option<()>) -> Option<()> {
    let mut input = split_block(block)?.0;
    let mut key = EncodedKey::new();
    while !input.is_empty() {
        let value = take_entry(&mut input, &mut key)?;
        visit(&key, value)?;
    }
    Some(())
}

/// Removes the first entry of `input`, replaces the previous entry's `key` with its own, and returns its value.
pub fn take_entry<'a>(input: &mut &'a [u8], key: &mut EncodedKey) -> Option<&'a [u8]> {
    key.truncate(take_varint(input)? as usize);
    let unshared_bytes = take_varint(input)? as usize;
    let value_bytes = take_varint(input)? as usize;
    key.extend_from_slice(input.split_off(..unshared_bytes)?);
    input.split_off(..value_bytes)
}

/// A position in an index block whose handles are delta-encoded.
pub struct IndexCursor<'a> {
    input: &'a [u8],
    key: EncodedKey,
    key_suffix_bytes: usize,
    /// `None` after the last entry.
    pub handle: Option<BlockHandle>,
}

impl<'a> IndexCursor<'a> {
    /// Returns the cursor at the first data block.
    pub fn open(block: &'a [u8], key_suffix_bytes: usize) -> Option<Self> {
        let (entries, _) = split_block(block)?;
        let mut cursor = Self { input: entries, key: EncodedKey::new(), key_suffix_bytes, handle: None };
        cursor.advance_entry()?;
        Some(cursor)
    }

    /// Returns a user key at or above those of the data block. Later blocks have at most older versions of it.
    pub fn get_separator(&self) -> Option<&[u8]> {
        self.handle.map(|_| &self.key[..self.key.len() - self.key_suffix_bytes])
    }

    /// Moves to the next data block.
    pub fn advance_entry(&mut self) -> Option<()> {
        let previous_handle = self.handle.take();
        if self.input.is_empty() {
            return Some(());
        }
        let shared_bytes = take_varint(&mut self.input)? as usize;
        let unshared_bytes = take_varint(&mut self.input)? as usize;
        self.key.truncate(shared_bytes);
        self.key.extend_from_slice(self.input.split_off(..unshared_bytes)?);
        self.handle = Some(if shared_bytes == 0 {
            BlockHandle::decode_handle(&mut self.input)?
        } else {
            let zigzag_delta = take_varint(&mut self.input)?;
            let size_delta = (zigzag_delta >> 1) ^ (zigzag_delta & 1).wrapping_neg();
            let previous = previous_handle?;
            BlockHandle { offset: previous.get_end_offset(), size_bytes: previous.size_bytes.wrapping_add(size_delta) }
        });
        (self.key.len() >= self.key_suffix_bytes).then_some(())
    }
}
