//! Sends spilled entries to the members that are behind the log in memory (journal/decisions/741-catch-up-from-disk.md).
//!
//! Raft sends nothing to such a member, but still tracks its progress. This module sends the ordinary appends that Raft
//! would send, so the follower's check of the previous entry's term, and Raft's handling of the response, apply as usual.

use std::collections::BTreeMap;

use coppicedb_budget::JobKind;
use coppicedb_protocol::{LogIndex, MonotonicTime};
use coppicedb_storage::SpillRead;

use super::{Leadership, Member};
use crate::context::Context;
use crate::identity::LogPosition;
use crate::log::LogEntry;
use crate::message::RaftBody;
use crate::replica::Core;
use crate::spilled_log::{ChunkContents, SpilledLog};

/// Small chunks are read ahead up to this size.
const MIN_READ_AHEAD_BYTES: usize = 64 << 10;
/// How often a pending read is polled.
const POLLS_PER_TICK: u32 = 20;

/// The pending and finished reads of the next chunks that one member needs, by file id.
#[derive(Default)]
pub(super) struct ChunkReads(BTreeMap<u64, SpillRead<ChunkContents>>);

impl ChunkReads {
    /// Reads the chunk with the entry after `index`, and `read_ahead_bytes` of later chunks. Forgets all others.
    fn move_window(&mut self, log: &SpilledLog, index: LogIndex, read_ahead_bytes: u64) {
        let mut previous_reads = std::mem::take(&mut self.0);
        let mut later_bytes = 0;
        for chunk in log.iterate_chunks_after(index) {
            let file_id = chunk.file.get_id();
            self.0.insert(file_id, previous_reads.remove(&file_id).unwrap_or_else(|| chunk.start_read()));
            later_bytes += if chunk.previous_index > index { chunk.file.get_size_bytes() } else { 0 };
            if later_bytes >= read_ahead_bytes {
                break;
            }
        }
    }
}

enum SendOutcome {
    Sent,
    ReadPending,
    /// The member needs no spilled entry, or its window or the rate limit is exhausted.
    Idle,
}

/// Returns the first of `entries`, and as many further ones as fit into `max_bytes`.
fn limit_entries(entries: &[LogEntry], max_bytes: usize) -> &[LogEntry] {
    let mut size_bytes = 0;
    let fitting_entries = entries.iter().take_while(|entry| {
        size_bytes += entry.estimate_encoded_bytes();
        size_bytes <= max_bytes
    });
    &entries[..fitting_entries.count().max(1)]
}

impl Member {
    pub(super) fn needs_spilled_entries(&self, core: &Core) -> bool {
        let spilled_indexes = self.get_sendable_base_index(core) + 1..=core.get_log().get_base_index();
        self.is_live
            && !spilled_indexes.is_empty()
            && core.raft.prs().get(self.id.0).is_some_and(|progress| spilled_indexes.contains(&progress.next_idx))
    }

    fn send_spilled_append(&mut self, core: &mut Core, context: &mut Context) -> SendOutcome {
        if !self.needs_spilled_entries(core) {
            self.chunk_reads.0.clear();
            return SendOutcome::Idle;
        }
        let max_bytes = core.get_log().get_remaining_catch_up_bytes().min(context.config.max_batch_bytes.div_ceil(2));
        let progress = core.raft.mut_prs().get_mut(self.id.0).expect("a member that needs entries has a progress");
        let index = progress.next_idx - 1;
        let read_ahead_bytes = context.config.compute_spill_chunk_bytes().max(MIN_READ_AHEAD_BYTES);
        self.chunk_reads.move_window(&core.spilled_log, index, read_ahead_bytes as u64);
        if progress.is_paused() || max_bytes == 0 {
            return SendOutcome::Idle;
        }
        let chunk = core.spilled_log.iterate_chunks_after(index).next().expect("the spilled log has no gap");
        let Some(result) = self.chunk_reads.0[&chunk.file.get_id()].get() else { return SendOutcome::ReadPending };
        let Some(contents) = result else {
            // The member needs a snapshot now, and the earlier chunks are of no use to any other.
            core.spilled_log.remove_chunks(chunk.last_index);
            context.statistics.failed_spill_read_count += 1;
            return SendOutcome::Idle;
        };
        assert_eq!(
            contents.entries.len() as u64,
            chunk.last_index - chunk.previous_index,
            "group_id={}",
            core.group_id
        );
        let (earlier_entries, later_entries) = contents.entries.split_at((index - chunk.previous_index) as usize);
        let term = earlier_entries.last().map_or(contents.previous_term, |entry| entry.term);
        let entries = limit_entries(later_entries, max_bytes).to_vec();
        progress.update_state(index + entries.len() as u64);

        let size_bytes = entries.iter().map(LogEntry::estimate_encoded_bytes).sum();
        core.raft.mut_store().lower_catch_up_limit(size_bytes);
        context.catch_up.charge_entries(&context.config, JobKind::Copy, size_bytes, context.now);
        context.statistics.sent_spilled_bytes += size_bytes as u64;
        let commit_index = core.raft.raft_log.committed;
        let body = RaftBody::Append { previous: LogPosition { term, index }, commit_index, entries };
        let message = body.into_message(core.id, self.id, core.raft.term);
        core.raft.msgs.push(message);
        SendOutcome::Sent
    }
}

impl Leadership {
    /// Returns the time of the next attempt if a member waits for a read.
    pub(super) fn send_spilled_entries(&mut self, core: &mut Core, context: &mut Context) -> Option<MonotonicTime> {
        let mut is_read_pending = false;
        for member in &mut self.members {
            is_read_pending |= loop {
                match member.send_spilled_append(core, context) {
                    SendOutcome::Sent => {}
                    SendOutcome::ReadPending => break true,
                    SendOutcome::Idle => break false,
                }
            };
        }
        is_read_pending.then(|| context.now + context.config.heartbeat_interval / POLLS_PER_TICK)
    }
}
