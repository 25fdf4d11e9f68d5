//! Delays a chunk until the destination can import its records without waiting for the disk.

use super::messages::{Chunk, MigrationId, Step};
use crate::intent_clock::IntentClock;
use crate::leader::PartitionLeader;
use crate::retention::RetentionLog;
use coppicedb_protocol::{GroupResponse, LeaderContext, RequestId, encode};

pub(super) struct ReceivedChunk {
    id: MigrationId,
    chunk: Chunk,
    source_clock: IntentClock,
    /// Each prefetch runs at most once, since the cache can drop its result.
    prefetch_count: usize,
}

impl ReceivedChunk {
    pub(super) fn new(id: MigrationId, chunk: Chunk, source_clock: IntentClock) -> Self {
        Self { id, chunk, source_clock, prefetch_count: 0 }
    }
}

impl PartitionLeader {
    pub(super) fn prefetch_or_stage_chunk(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        mut received: ReceivedChunk,
    ) {
        let Chunk { retry_records, ledger_records, .. } = &received.chunk;
        let imports = [(&self.retry_records, retry_records), (&self.ledger_records, ledger_records)];
        let prefetches = [RetentionLog::prefetch_import_pages, RetentionLog::prefetch_import_copies];
        while let Some(prefetch) = prefetches.get(received.prefetch_count / imports.len()) {
            let (log, records) = imports[received.prefetch_count % imports.len()];
            received.prefetch_count += 1;
            if prefetch(log, context.store, records, request_id) {
                self.migrations.prefetching_chunks.insert(request_id, received);
                return;
            }
        }
        let reply = self.execute_step(context, received.id, Step::Stage(received.chunk), received.source_clock);
        context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(&reply))));
    }

    pub(crate) fn resume_chunk(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        if let Some(received) = self.migrations.prefetching_chunks.remove(&request_id) {
            self.prefetch_or_stage_chunk(context, request_id, received);
        }
    }
}
