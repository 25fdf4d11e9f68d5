//! The requests of a node for one stream of files, and the reordering of their answers.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

/// The ticks without progress after which a request is repeated.
const RETRANSMIT_TICKS: u32 = 3;

struct Slot {
    offsets: Range<u64>,
    bytes: Option<Bytes>,
}

#[derive(Default)]
pub(super) struct StreamWindow {
    /// Adjacent, and the first has no bytes.
    slots: VecDeque<Slot>,
    requested_bytes: u64,
    ticks_without_progress: u32,
}

impl StreamWindow {
    /// Returns the length of the stream's prefix that has arrived.
    pub fn get_received_bytes(&self) -> u64 {
        self.slots.front().map_or(self.requested_bytes, |slot| slot.offsets.start)
    }

    pub fn get_requested_bytes(&self) -> u64 {
        self.requested_bytes
    }

    /// Returns the offsets of the next `size_bytes`, which the caller requests.
    pub fn add_request(&mut self, size_bytes: u64) -> Range<u64> {
        let offsets = self.requested_bytes..self.requested_bytes + size_bytes;
        self.requested_bytes = offsets.end;
        self.slots.push_back(Slot { offsets: offsets.clone(), bytes: None });
        offsets
    }

    /// Returns the bytes that extend the received prefix. A chunk that was not requested is ignored.
    pub fn add_chunk(&mut self, offset: u64, bytes: Bytes) -> Vec<Bytes> {
        if let Some(slot) = self.slots.iter_mut().find(|slot| slot.offsets == (offset..offset + bytes.len() as u64)) {
            slot.bytes = Some(bytes);
        }
        let chunks = Vec::from_iter(std::iter::from_fn(|| self.slots.pop_front_if(|slot| slot.bytes.is_some())?.bytes));
        if !chunks.is_empty() {
            self.ticks_without_progress = 0;
        }
        chunks
    }

    /// Returns the requests to repeat. An empty one only tells the source that the stream is still needed.
    pub fn handle_tick(&mut self) -> Vec<Range<u64>> {
        self.ticks_without_progress += 1;
        if !self.ticks_without_progress.is_multiple_of(RETRANSMIT_TICKS) {
            return Vec::new();
        } else if self.slots.is_empty() {
            return Vec::from_iter(Some(self.requested_bytes..self.requested_bytes));
        }
        // Behind a slow link the later chunks are still queued, so only those that another has overtaken count as lost.
        let count = self.slots.iter().rposition(|slot| slot.bytes.is_some()).unwrap_or(1);
        self.slots.iter().take(count).filter(|slot| slot.bytes.is_none()).map(|slot| slot.offsets.clone()).collect()
    }
}
