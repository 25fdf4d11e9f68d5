//! Encoding of one frame: a header, a slice of a batch of records, padding to a block boundary, and a parity
//! block, from which any one other block can be reconstructed.

use bytes::{Buf, BufMut};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::{BLOCK_BYTES, CheckpointId};

pub(super) const HEADER_BYTES: usize = 56;
/// The search for a flipped bit takes quadratic time: a few seconds at this size.
const MAX_CORRECTED_BYTES: usize = 128 << 10;
const STARTS_BATCH: u32 = 1;
const ENDS_BATCH: u32 = 2;
/// Frames of format version 4 and earlier lack the parity block.
const HAS_PARITY: u32 = 4;
/// The XOR of all blocks of a frame has only this byte. With zero, the parity of one block would be a second header.
const PARITY_SUM: u8 = 0xff;
/// One block with the header, and the parity block.
pub(super) const MIN_FRAME_BYTES: usize = 2 * BLOCK_BYTES;

/// The damage that a read of a frame corrects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Correction {
    None,
    /// Any change of one block.
    Block,
    /// That, or one flipped bit and any change of the padding.
    BlockOrBit,
}

fn xor_bytes(output: &mut [u8], input: &[u8]) {
    output.iter_mut().zip(input).for_each(|(output, input)| *output ^= input);
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct FrameHeader {
    /// Never reused, so a frame left over in a recycled segment cannot pass for a new one.
    pub frame_number: u64,
    pub previous_checksum: u64,
    /// Random for each process, so two continuations of one log never have the same checksums.
    pub nonce: u64,
    /// A checkpoint that was durable before the frame was written.
    pub checkpoint_id: CheckpointId,
    pub body_checksum: u64,
    pub payload_bytes: usize,
    pub starts_batch: bool,
    pub ends_batch: bool,
    pub has_parity: bool,
    /// Covers the other fields. Seeded with the disk identity, so a client's value cannot imitate a header.
    pub checksum: u64,
}

impl FrameHeader {
    pub fn get_frame_bytes(&self) -> usize {
        self.get_data_bytes() + usize::from(self.has_parity) * BLOCK_BYTES
    }

    /// Returns the size without the parity block.
    fn get_data_bytes(&self) -> usize {
        (HEADER_BYTES + self.payload_bytes).next_multiple_of(BLOCK_BYTES)
    }

    /// Sets the size and checksums, and returns the encoded frame.
    pub fn encode_frame<'a>(&mut self, disk_identity: u64, payload: &[u8], buffer: &'a mut AlignedBuffer) -> &'a [u8] {
        self.payload_bytes = payload.len();
        self.has_parity = true;
        let frame = buffer.get_blocks(self.get_frame_bytes());
        let (data, parity) = frame.split_at_mut(self.get_data_bytes());
        let (header, body) = data.split_at_mut(HEADER_BYTES);
        body[..payload.len()].copy_from_slice(payload);
        body[payload.len()..].fill(0);
        self.body_checksum = xxh3_64_with_seed(body, 0);
        let (fields, mut checksum) = header.split_at_mut(HEADER_BYTES - 8);
        let mut output = &mut *fields;
        for field in [self.frame_number, self.previous_checksum, self.nonce, self.checkpoint_id.0, self.body_checksum] {
            output.put_u64_le(field);
        }
        output.put_u32_le(self.payload_bytes as u32);
        let flags = (u32::from(self.starts_batch) * STARTS_BATCH) | (u32::from(self.ends_batch) * ENDS_BATCH);
        output.put_u32_le(flags | HAS_PARITY);
        self.checksum = xxh3_64_with_seed(fields, disk_identity);
        checksum.put_u64_le(self.checksum);
        parity.fill(PARITY_SUM);
        data.chunks(BLOCK_BYTES).for_each(|block| xor_bytes(parity, block));
        frame
    }

    /// Returns the header at the start of `data` if its checksum is valid.
    pub fn decode(disk_identity: u64, data: &[u8]) -> Option<Self> {
        let (mut fields, mut checksum) = data.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 8);
        let checksum = checksum.get_u64_le();
        if checksum != xxh3_64_with_seed(fields, disk_identity) {
            return None;
        }
        let [frame_number, previous_checksum, nonce, checkpoint_id, body_checksum] =
            std::array::from_fn(|_| fields.get_u64_le());
        let payload_bytes = fields.get_u32_le() as usize;
        let flags = fields.get_u32_le();
        Some(Self {
            frame_number,
            previous_checksum,
            nonce,
            checkpoint_id: CheckpointId(checkpoint_id),
            body_checksum,
            payload_bytes,
            starts_batch: flags & STARTS_BATCH != 0,
            ends_batch: flags & ENDS_BATCH != 0,
            has_parity: flags & HAS_PARITY != 0,
            checksum,
        })
    }

    /// Returns the payload of this header's frame, which starts `data`, if its checksum is valid.
    pub fn decode_payload<'a>(&self, data: &'a [u8]) -> Option<&'a [u8]> {
        let body = self.get_body(data)?;
        (xxh3_64_with_seed(body, 0) == self.body_checksum).then(|| &body[..self.payload_bytes])
    }

    /// Returns `None` if the file ends within the frame, as after a write that found no space.
    fn get_body<'a>(&self, data: &'a [u8]) -> Option<&'a [u8]> {
        Some(&data.get(..self.get_frame_bytes())?[HEADER_BYTES..self.get_data_bytes()])
    }

    /// Returns the frame at the start of `data` whose header satisfies `is_expected`.
    pub fn decode_frame(
        disk_identity: u64,
        data: &[u8],
        correction: Correction,
        is_expected: impl Fn(&Self) -> bool,
    ) -> Option<(Self, Vec<u8>)> {
        let (can_use_parity, can_flip_bit) = (correction != Correction::None, correction == Correction::BlockOrBit);
        let header = (Self::decode(disk_identity, data).filter(&is_expected))
            .or_else(|| can_use_parity.then(|| Self::reconstruct_header(disk_identity, data))?.filter(&is_expected))
            .or_else(|| can_flip_bit.then(|| Self::correct_header(disk_identity, data))?.filter(&is_expected))?;
        let payload = (header.decode_payload(data).map(<[u8]>::to_vec))
            .or_else(|| can_use_parity.then(|| header.reconstruct_payload(data))?)
            .or_else(|| can_flip_bit.then(|| header.correct_payload(data))?)?;
        Some((header, payload))
    }

    /// Like [`Self::decode`], but ignores the first block. Each later one is tried as the parity block.
    fn reconstruct_header(disk_identity: u64, data: &[u8]) -> Option<Self> {
        let mut bytes = [PARITY_SUM; HEADER_BYTES];
        data.chunks(BLOCK_BYTES).skip(1).find_map(|block| {
            xor_bytes(&mut bytes, block);
            Self::decode(disk_identity, &bytes)
        })
    }

    /// Like [`Self::decode_payload`], but one block can have any contents. Each is tried as that one.
    fn reconstruct_payload(&self, data: &[u8]) -> Option<Vec<u8>> {
        let mut frame = data.get(..self.get_frame_bytes()).filter(|_| self.has_parity)?.to_vec();
        let mut difference = [PARITY_SUM; BLOCK_BYTES];
        frame.chunks(BLOCK_BYTES).for_each(|block| xor_bytes(&mut difference, block));
        (0..self.get_data_bytes()).step_by(BLOCK_BYTES).find_map(|offset| {
            xor_bytes(&mut frame[offset..], &difference);
            let payload = self.decode_payload(&frame).map(<[u8]>::to_vec);
            xor_bytes(&mut frame[offset..], &difference);
            payload
        })
    }

    /// Like [`Self::decode`], but one bit of the header can be flipped.
    fn correct_header(disk_identity: u64, data: &[u8]) -> Option<Self> {
        let mut header = data.get(..HEADER_BYTES)?.to_vec();
        correct_bit(&mut header, HEADER_BYTES, |header| Self::decode(disk_identity, header).is_some());
        Self::decode(disk_identity, &header)
    }

    /// Like [`Self::decode_payload`], but the padding can be destroyed, and one bit of the payload flipped.
    fn correct_payload(&self, data: &[u8]) -> Option<Vec<u8>> {
        let mut body = self.get_body(data)?.to_vec();
        body[self.payload_bytes..].fill(0);
        let max_bytes = if self.payload_bytes <= MAX_CORRECTED_BYTES { self.payload_bytes } else { 0 };
        // The bytes before a block are hashed once for all its bits, which halves the search.
        let mut prefix_hasher = Xxh3Default::new();
        for offset in (0..max_bytes.max(1)).step_by(BLOCK_BYTES) {
            let is_valid = |suffix: &[u8]| {
                let mut hasher = prefix_hasher.clone();
                hasher.update(suffix);
                hasher.digest() == self.body_checksum
            };
            if correct_bit(&mut body[offset..], BLOCK_BYTES.min(max_bytes - offset), is_valid) {
                return Some(body[..self.payload_bytes].to_vec());
            }
            prefix_hasher.update(&body[offset..body.len().min(offset + BLOCK_BYTES)]);
        }
        None
    }

    /// Returns whether `data` starts with an intact or damaged header that has either of the two checksums.
    pub fn has_either_checksum(data: &[u8], previous_checksum: u64, checksum: u64) -> bool {
        let has_field =
            |offset: usize, value: u64| value != 0 && data.get(offset..offset + 8) == Some(&value.to_le_bytes());
        has_field(8, previous_checksum) || has_field(HEADER_BYTES - 8, checksum)
    }
}

/// Makes `is_valid` hold by flipping at most one bit within the first `max_bytes` of `data`. Returns whether it can.
pub fn correct_bit(data: &mut [u8], max_bytes: usize, is_valid: impl Fn(&[u8]) -> bool) -> bool {
    is_valid(data)
        || (0..8 * data.len().min(max_bytes)).any(|bit_index| {
            data[bit_index / 8] ^= 1 << (bit_index % 8);
            let is_corrected = is_valid(data);
            data[bit_index / 8] ^= u8::from(!is_corrected) << (bit_index % 8);
            is_corrected
        })
}

/// Reusable memory for direct I/O.
#[derive(Default)]
pub struct AlignedBuffer(Vec<u8>);

impl AlignedBuffer {
    /// Returns `size_bytes` at an address that is a multiple of the block size. New memory is zero.
    pub fn get_blocks(&mut self, size_bytes: usize) -> &mut [u8] {
        if self.0.len() < size_bytes + BLOCK_BYTES {
            self.0 = vec![0; size_bytes.next_power_of_two() + BLOCK_BYTES];
        }
        let start = self.0.as_ptr().addr().wrapping_neg() % BLOCK_BYTES;
        &mut self.0[start..start + size_bytes]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_flipped_bit_of_any_block_is_corrected_without_the_parity() {
        let payload: Vec<u8> = (0..2 * BLOCK_BYTES + 100).map(|index| (index % 251) as u8).collect();
        let mut buffer = AlignedBuffer::default();
        let intact_frame = FrameHeader::default().encode_frame(7, &payload, &mut buffer);
        for index in [0, BLOCK_BYTES - 1, BLOCK_BYTES, 2 * BLOCK_BYTES, payload.len() - 1] {
            let mut frame = intact_frame.to_vec();
            frame[HEADER_BYTES + payload.len()..].fill(0xa5);
            frame[HEADER_BYTES + index] ^= 0x80;
            let decode_payload = |frame: &[u8], correction| {
                FrameHeader::decode_frame(7, frame, correction, |_| true).map(|(_, payload)| payload)
            };
            assert_eq!(decode_payload(&frame, Correction::Block), None, "index={index}");
            assert_eq!(decode_payload(&frame, Correction::BlockOrBit).as_ref(), Some(&payload), "index={index}");
            frame[HEADER_BYTES + index] ^= 1;
            assert_eq!(decode_payload(&frame, Correction::BlockOrBit), None, "index={index}");
        }
    }
}
