//! What a leader does for both of its logs between requests: expiry, sealing, and the limit on memory.

use super::{RecordIndexSize, RetainedRecords};
use crate::leader::BACKGROUND_STEP_INTERVAL;
use crate::state::GroupState;
use coppicedb_protocol::{LeaderContext, MonotonicTime};

impl RetainedRecords {
    pub(crate) fn measure_indexes(&self) -> [RecordIndexSize; 2] {
        [&self.retries, &self.tokens].map(|log| log.index.measure_size())
    }

    pub(crate) fn limit_indexes(&mut self, max_bytes_per_record: f64) {
        for log in [&mut self.retries, &mut self.tokens] {
            log.index.limit_memory(max_bytes_per_record);
        }
    }

    /// Drops expired records, and raises the attempt floor of `state` above them.
    pub(crate) fn expire_records(&mut self, context: &mut LeaderContext<'_>, state: &mut GroupState) {
        let elapsed_ms = state.get_elapsed_ms(context.now);
        for log in [&mut self.retries, &mut self.tokens] {
            context.counters.record_page_read_count += log.index.take_page_read_count();
            if let Some(floor) = log.expire_records(context.store, elapsed_ms) {
                state.raise_attempt_floor(context, floor);
            }
        }
    }

    pub(crate) fn get_next_index_step(&self) -> Option<MonotonicTime> {
        let has_work = self.retries.index.has_background_work() || self.tokens.index.has_background_work();
        has_work.then_some(self.next_index_step_at)
    }

    pub(crate) fn advance_indexes(&mut self, context: &mut LeaderContext<'_>) {
        if self.get_next_index_step().is_some_and(|time| time <= context.now) {
            self.next_index_step_at = context.now + BACKGROUND_STEP_INTERVAL;
            self.retries.index.run_background_step(context.store);
            if !context.store.is_batch_full() {
                self.tokens.index.run_background_step(context.store);
            }
        }
    }
}
