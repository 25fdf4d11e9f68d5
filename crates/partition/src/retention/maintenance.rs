//! What a leader does for all of its logs between requests: expiry, sealing, and the limit on memory.

use super::{RecordIndexSize, RetainedRecords};
use crate::state::GroupState;
use crate::timer::BACKGROUND_STEP_INTERVAL;
use coppicedb_protocol::{LeaderContext, MonotonicTime};

impl RetainedRecords {
    pub(crate) fn measure_indexes(&self) -> [RecordIndexSize; 3] {
        [&self.retries, &self.tokens, &self.replays].map(|log| log.index.measure_size())
    }

    pub(crate) fn limit_indexes(&mut self, max_bytes_per_record: f64) {
        for log in [&mut self.retries, &mut self.tokens, &mut self.replays] {
            log.index.limit_memory(max_bytes_per_record);
        }
    }

    /// Drops expired records, and raises the attempt floor of `state` above them.
    pub(crate) fn expire_records(&mut self, context: &mut LeaderContext<'_>, state: &mut GroupState) {
        let elapsed_ms = state.get_elapsed_ms(context.now);
        for log in [&mut self.retries, &mut self.tokens, &mut self.replays] {
            context.counters.record_page_read_count += log.index.take_page_read_count();
            if let Some(floor) = log.expire_records(context.store, elapsed_ms) {
                state.raise_attempt_floor(context, floor);
            }
        }
        // Clients may reuse a token after its lifetime. The other records have no upper limit of their age.
        if self.tokens.index.count_records() > 0 {
            state.save_elapsed_time(context.store, context.now);
        }
    }

    pub(crate) fn get_next_index_step(&self) -> Option<MonotonicTime> {
        let has_work = [&self.retries, &self.tokens, &self.replays].iter().any(|log| log.index.has_background_work());
        has_work.then_some(self.next_index_step_at)
    }

    pub(crate) fn advance_indexes(&mut self, context: &mut LeaderContext<'_>) {
        if self.get_next_index_step().is_some_and(|time| time <= context.now) {
            self.next_index_step_at = context.now + BACKGROUND_STEP_INTERVAL;
            self.retries.index.run_background_step(context.store);
            for log in [&mut self.tokens, &mut self.replays] {
                if !context.store.is_batch_full() {
                    log.index.run_background_step(context.store);
                }
            }
        }
    }
}
