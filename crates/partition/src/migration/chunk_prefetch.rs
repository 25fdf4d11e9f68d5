//! Delays a chunk until the destination can import its records without waiting for the disk.

use super::MigrationDestination;
use super::copy::CHANGED_KEYS_PREFETCH_ID;
use super::messages::{Chunk, MigrationId, Step};
use crate::intents::clock::IntentClock;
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

impl MigrationDestination<'_> {
    pub(super) fn prefetch_or_stage_chunk(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        mut received: ReceivedChunk,
    ) {
        if self.group.records.prefetch_batch(
            context.store,
            &received.chunk.records,
            &mut received.prefetch_count,
            request_id,
        ) {
            self.group.migrations.prefetching_chunks.insert(request_id, received);
            return;
        }
        let reply = self.execute_step(context, received.id, Step::Stage(received.chunk), received.source_clock);
        context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(&reply))));
    }

    pub(crate) fn resume_chunk(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        if request_id == CHANGED_KEYS_PREFETCH_ID {
            self.group.migrations.is_prefetching_changed_keys = false;
        } else if let Some(received) = self.group.migrations.prefetching_chunks.remove(&request_id) {
            self.prefetch_or_stage_chunk(context, request_id, received);
        }
    }
}
