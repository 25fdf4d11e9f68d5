//! Decides whether a replica keeps the entries that leave its memory.

use coppicedb_protocol::LogIndex;

use super::{Core, Replica};
use crate::context::Context;
use crate::identity::LogPosition;

/// Bounds the size of the checkpoint state, which lists every chunk.
const MAX_CHUNK_COUNT: usize = 8_192;
/// A small store can still be written fast.
const MIN_REQUIRED_LIMIT_BYTES: u64 = 1 << 30;

impl Core {
    /// Returns the index after which every entry is in memory or spilled.
    pub fn get_retained_base_index(&self) -> LogIndex {
        self.spilled_log.get_base_index().unwrap_or(LogIndex::MAX).min(self.get_log().get_base_index())
    }

    /// Returns whether the log is known to have `position`, and has every later entry.
    pub fn retains_position(&self, position: LogPosition) -> bool {
        if position.index >= self.get_log().get_base_index() {
            return self.raft.raft_log.match_term(position.index, position.term);
        }
        let chunk = self.spilled_log.iterate_chunks_after(position.index).next();
        chunk.is_some_and(|chunk| chunk.previous_index <= position.index && chunk.term == Some(position.term))
    }

    /// Returns the size of missed entries above which a snapshot copies at most 1.5 times as much. Required entries have a
    /// higher limit, so that only a copy which has stalled starts again.
    fn compute_spill_limit_bytes(&self, context: &Context) -> u64 {
        let store_bytes = context.storage.estimate_disk_bytes(&self.store_id.get_spaces());
        let limit_bytes =
            if self.is_spill_required { MIN_REQUIRED_LIMIT_BYTES.max(2 * store_bytes) } else { store_bytes / 3 * 2 };
        limit_bytes.max(context.config.min_spill_limit_bytes)
    }

    /// Returns whether the disk has space for spilled entries of `size_bytes`. One small file of an incomplete replica may
    /// use the reserve, as the entries that a group commits without a serving leader do.
    pub fn has_spill_space(&self, context: &Context, size_bytes: u64) -> bool {
        context.storage.compute_spill_headroom_bytes(self.is_spill_required) > 0
            || (!self.is_intact() && size_bytes <= context.config.compute_spill_chunk_bytes() as u64)
    }

    /// Spills at least the applied entries up to `min_index`.
    pub fn spill_entries(&mut self, context: &mut Context, min_index: LogIndex) {
        let (log, applied_index) = (self.raft.store(), self.raft.raft_log.applied);
        let chunk_bytes = context.config.compute_spill_chunk_bytes();
        self.spilled_log.append_entries(&mut context.storage, log, min_index, applied_index, chunk_bytes);
    }

    pub fn drop_spilled_log(&mut self, reason: &str) {
        if !self.spilled_log.is_empty() {
            let (group_id, size_bytes) = (self.group_id, self.spilled_log.get_size_bytes());
            tracing::info!(%group_id, size_bytes, reason, "dropping the entries that were kept for a lagging member");
            self.spilled_log.remove_chunks(LogIndex::MAX);
        }
    }
}

impl Replica {
    /// Removes the entries that no member needs, and a spilled log that has exceeded its limit.
    pub(super) fn compact_logs(&mut self, context: &Context) {
        let core = &mut self.core;
        let applied_index = core.raft.raft_log.applied;
        let index = self.compactable_index.min(applied_index);
        core.raft.mut_store().compact_entries(index);
        core.spilled_log.remove_chunks(index);
        let Some(last_index) = core.spilled_log.get_last_index() else { return };
        let indexes = [core.get_retained_base_index(), core.get_log().get_base_index(), last_index, applied_index];
        assert!(indexes.is_sorted(), "the spilled log of group_id={} has indexes={indexes:?}", core.group_id);
        if core.spilled_log.get_size_bytes() > core.compute_spill_limit_bytes(context) {
            core.drop_spilled_log("a snapshot is about as small");
        } else if core.spilled_log.count_chunks() > MAX_CHUNK_COUNT {
            core.drop_spilled_log("they take too many files");
        }
    }

    /// Removes applied entries up to `max_index` from memory until `size_bytes` are freed. Spills them first if a
    /// member can use them.
    pub fn evict_entries(&mut self, context: &mut Context, max_index: LogIndex, size_bytes: usize) {
        let core = &mut self.core;
        let log = core.get_log();
        let index = log.find_prefix_end(size_bytes).min(max_index).min(core.raft.raft_log.applied);
        if index <= log.get_base_index() {
            return;
        }
        // A leader announces zero for a member that has not answered it yet.
        let has_needed_entries = self.compactable_index == 0 || self.compactable_index >= log.get_base_index();
        let should_start = || {
            has_needed_entries
                && core.has_spill_space(context, log.get_size_bytes() as u64)
                && log.get_size_bytes() as u64 <= core.compute_spill_limit_bytes(context)
        };
        if context.is_spill_queue_full() {
            core.drop_spilled_log("the disk is too slow");
        } else if !core.spilled_log.is_empty() || should_start() {
            core.spill_entries(context, index);
        }
        core.raft.mut_store().compact_entries(index);
    }
}
