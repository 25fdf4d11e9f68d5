//! The admission policy of a full item cache, after 2Q and S3-FIFO. See `journal/decisions/271-item-cache-size-and-admission.md`.
//!
//! A new entry passes through a short queue, and is evicted at its end unless it was read often. Its hash then remains
//! as a ghost, and a key that returns while it has a ghost skips the queue. Keys that are read once therefore displace
//! nothing.
//!
//! Invariant: this only chooses what to evict, so a stale candidate or a false ghost cannot make a value wrong.

use std::collections::VecDeque;

/// An entry as it was when it entered the queue. Its slot can have been freed or reused since.
pub(crate) struct Candidate {
    pub hash: u32,
    pub slot_index: u32,
    pub size_bytes: usize,
    /// It passes through the queue up to this many more times while it is unread.
    pub extra_pass_count: u8,
}

#[derive(Default)]
pub(crate) struct Probation {
    candidates: VecDeque<Candidate>,
    size_bytes: usize,
    /// Direct-mapped, so each ghost lasts until another one takes its index.
    ghost_hashes: Vec<u32>,
}

impl Probation {
    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Queues `candidate` unless it has a ghost. The queue and the ghosts are bounded by the cache's `slot_count`.
    pub fn add_candidate(&mut self, candidate: Candidate, slot_count: usize) {
        if self.ghost_hashes.len() <= slot_count / 2 {
            self.ghost_hashes = vec![0; slot_count - slot_count / 4];
        }
        if self.find_ghost(candidate.hash).is_some_and(|hash| *hash == candidate.hash) {
            return;
        }
        if self.candidates.len() >= slot_count {
            self.pop_candidate();
        }
        self.push_candidate(candidate);
    }

    /// Queues `candidate`. There must be room for it, as after [`Self::pop_candidate`].
    pub fn push_candidate(&mut self, candidate: Candidate) {
        self.size_bytes += candidate.size_bytes;
        self.candidates.push_back(candidate);
    }

    /// Returns the candidate that leaves the queue after `index` others.
    pub fn get_candidate(&self, index: usize) -> Option<&Candidate> {
        self.candidates.get(index)
    }

    pub fn pop_candidate(&mut self) -> Option<Candidate> {
        self.candidates.pop_front().inspect(|candidate| self.size_bytes -= candidate.size_bytes)
    }

    pub fn add_ghost(&mut self, hash: u32) {
        if let Some(ghost_hash) = self.find_ghost(hash) {
            *ghost_hash = hash;
        }
    }

    fn find_ghost(&mut self, hash: u32) -> Option<&mut u32> {
        let index = (u64::from(hash) * self.ghost_hashes.len() as u64) >> u32::BITS;
        self.ghost_hashes.get_mut(index as usize)
    }
}
