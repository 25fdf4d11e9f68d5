//! The records that a prepare has just written, which its later tries and its commit read again. A lookup in the store
//! would be a seek on the shard's thread for every transaction (`journal/decisions/821-recent-records-in-memory.md`).
//!
//! Invariant: this is only a copy. A sequence number names one record for ever, and the index decides which sequence
//! number is current, so a record that is missing here or has been replaced changes no answer.

use super::record::{Record, RecordId};
use std::collections::VecDeque;

/// A commit follows its prepare within this time, unless it needs a recovery.
const MAX_AGE_MS: u64 = 1_000;
const MAX_RECORD_COUNT: usize = 4_096;

struct RecentRecord {
    sequence: u64,
    written_at_ms: u64,
    record: Record,
}

/// In ascending order of their sequence numbers.
#[derive(Default)]
pub(super) struct RecentRecords(VecDeque<RecentRecord>);

impl RecentRecords {
    /// `elapsed_ms` is the group's elapsed time.
    pub(super) fn add_record(&mut self, sequence: u64, record: Record, elapsed_ms: u64) {
        self.drop_old_records(elapsed_ms);
        if self.0.len() == MAX_RECORD_COUNT {
            self.0.pop_front();
        }
        self.0.push_back(RecentRecord { sequence, written_at_ms: elapsed_ms, record });
    }

    pub(super) fn find_record(&self, sequence: u64, id: RecordId) -> Option<Record> {
        let index = self.0.binary_search_by_key(&sequence, |recent| recent.sequence).ok()?;
        Some(&self.0[index].record).filter(|(header, _)| header.id == id).cloned()
    }

    pub(super) fn drop_old_records(&mut self, elapsed_ms: u64) {
        while self.0.pop_front_if(|recent| recent.written_at_ms + MAX_AGE_MS < elapsed_ms).is_some() {}
        if self.0.len() < self.0.capacity() / 4 {
            self.0.shrink_to(2 * self.0.len());
        }
    }
}
