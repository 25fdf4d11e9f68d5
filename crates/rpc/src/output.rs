//! The bytes that wait for a connection. A large payload stays in the buffer in which it was encoded.

use crate::frame::{Checksum, encode_header};
use std::collections::VecDeque;
use std::io::IoSlice;

/// A smaller payload is copied, so that a queue of many holds few buffers.
const MIN_SEPARATE_BYTES: usize = 4 << 10;
/// A buffer of copied bytes takes no more above this size, so that it is freed soon after it is written.
const MAX_SHARED_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(crate) struct Output {
    buffers: VecDeque<Vec<u8>>,
    /// The last buffer is one of copied bytes.
    is_last_shared: bool,
    /// Of the first buffer.
    written_size_bytes: usize,
    size_bytes: usize,
}

impl Output {
    /// Returns the number of unwritten bytes.
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) {
        self.size_bytes += bytes.len();
        match self.buffers.back_mut().filter(|buffer| self.is_last_shared && buffer.len() < MAX_SHARED_BYTES) {
            Some(buffer) => buffer.extend_from_slice(bytes),
            None => self.buffers.push_back(bytes.to_vec()),
        }
        self.is_last_shared = true;
    }

    pub fn append_frame(&mut self, payload: Vec<u8>, checksum: Checksum) {
        self.append_bytes(&encode_header(&payload, checksum));
        // Behind a backlog, the unused capacity of many payloads would be memory that no limit counts.
        if payload.len() < MIN_SEPARATE_BYTES
            || (self.size_bytes > MAX_SHARED_BYTES && payload.capacity() / 2 > payload.len())
        {
            return self.append_bytes(&payload);
        }
        self.size_bytes += payload.len();
        self.buffers.push_back(payload);
        self.is_last_shared = false;
    }

    /// Appends `other`, of which nothing has been written.
    pub fn append_output(&mut self, mut other: Self) {
        assert_eq!(other.written_size_bytes, 0);
        self.size_bytes += other.size_bytes;
        self.buffers.append(&mut other.buffers);
        self.is_last_shared = false;
    }

    /// Sets the first of `slices` to the first unwritten bytes, and returns the number of those slices.
    pub fn fill_slices<'a>(&'a self, slices: &mut [IoSlice<'a>]) -> usize {
        slices.iter_mut().zip(&self.buffers).for_each(|(slice, buffer)| *slice = IoSlice::new(buffer));
        slices[0].advance(self.written_size_bytes);
        slices.len().min(self.buffers.len())
    }

    /// Removes the first `size_bytes`, which have been written.
    pub fn consume_bytes(&mut self, size_bytes: usize) {
        self.size_bytes -= size_bytes;
        self.written_size_bytes += size_bytes;
        while let Some(buffer) = self.buffers.pop_front_if(|buffer| buffer.len() <= self.written_size_bytes) {
            self.written_size_bytes -= buffer.len();
        }
        if self.size_bytes == 0 {
            self.buffers.shrink_to(4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::frame::append_frame;

    #[test]
    fn test_partial_writes_of_any_size_yield_the_frames_in_order() {
        let mut rng = fastrand::Rng::with_seed(1);
        let mut output = Output::default();
        let (mut expected, mut actual) = (Vec::new(), Vec::<u8>::new());
        for index in 0..2_000 {
            let payload = vec![index as u8; rng.usize(..1 << (index % 16))];
            append_frame(&payload, Checksum::Xxh3, &mut expected);
            if index % 7 == 0 {
                let mut other = Output::default();
                other.append_frame(payload, Checksum::Xxh3);
                output.append_output(other);
            } else {
                output.append_frame(payload, Checksum::Xxh3);
            }
            while output.get_size_bytes() > 0 && (rng.bool() || index == 1_999) {
                let mut slices = [IoSlice::new(&[]); 3];
                let slice_count = output.fill_slices(&mut slices);
                let bytes = slices[..slice_count].iter().flat_map(|slice| slice.iter());
                let previous_bytes = actual.len();
                actual.extend(bytes.take(rng.usize(1..20_000)));
                output.consume_bytes(actual.len() - previous_bytes);
            }
            assert_eq!(output.get_size_bytes(), expected.len() - actual.len());
        }
        assert!(actual == expected && output.buffers.is_empty());
    }
}
