//! What a leader does for both of its logs between requests: expiry, sealing, and the limit on memory.

use super::RecordIndexSize;
use crate::leader::{BACKGROUND_STEP_INTERVAL, PartitionLeader};
use coppicedb_protocol::{LeaderContext, MonotonicTime};

impl PartitionLeader {
    /// Returns the sizes of the indexes of retry records and of tokens.
    pub fn measure_record_indexes(&self) -> [RecordIndexSize; 2] {
        [&self.retry_records, &self.ledger_records].map(|log| log.index.measure_size())
    }

    /// Limits the memory of those indexes. Below about 7 bytes for each record, more lookups read the store.
    pub fn limit_record_indexes(&mut self, max_bytes_per_record: f64) {
        for log in [&mut self.retry_records, &mut self.ledger_records] {
            log.index.limit_memory(max_bytes_per_record);
        }
    }

    pub(crate) fn expire_records(&mut self, context: &mut LeaderContext<'_>) {
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        for log in [&mut self.retry_records, &mut self.ledger_records] {
            context.counters.record_page_read_count += log.index.take_page_read_count();
            if let Some(floor) = log.expire_records(context.store, elapsed_ms) {
                self.state.raise_attempt_floor(context, floor);
            }
        }
    }

    pub(crate) fn get_next_index_step(&self) -> Option<MonotonicTime> {
        let has_work =
            self.retry_records.index.has_background_work() || self.ledger_records.index.has_background_work();
        has_work.then_some(self.next_index_step_at)
    }

    pub(crate) fn advance_record_indexes(&mut self, context: &mut LeaderContext<'_>) {
        if self.get_next_index_step().is_some_and(|time| time <= context.now) {
            self.next_index_step_at = context.now + BACKGROUND_STEP_INTERVAL;
            self.retry_records.index.run_background_step(context.store);
            self.ledger_records.index.run_background_step(context.store);
        }
    }
}
