//! Copies the lost ranges of a replica from any other member. See `journal/decisions/410-repair-of-damaged-ranges.md`.
//!
//! Meanwhile the replica votes, acknowledges and applies entries as usual. It can be elected, but serves only
//! once it knows that it has lost nothing but items which every other voter has lost too.
//!
//! Invariant: a chunk that was read at an applied index is installed at exactly that index. All replicas are equal
//! there, so a chunk is valid whoever sent it and however late or often it arrives.

use bytes::Bytes;
use coppicedb_model::{Direction, Key, KeyRange};
use coppicedb_protocol::{Column, Effect, GroupId, ITEM_COLUMN, LOST_ITEM_FORMAT_VERSION, LogIndex};
use coppicedb_storage::ScanPriority;

use super::Core;
use crate::context::{Context, NO_RECORD};
use crate::identity::ReplicaId;
use crate::lost_ranges::{ColumnRange, is_single_key};
use crate::message::{Body, RangeContents, RepairChunk, RepairRequest};

/// The limit of the ranges in one request.
const MAX_RANGE_COUNT: usize = 256;
/// The timeout of a request is one election timeout, and doubles up to this many times while chunks arrive too late.
const MAX_TIMEOUT_EXPONENT: u32 = 3;
/// A repair yields to a storage that is near its backlog for this many election timeouts in all. It then waits only
/// while writes are refused too, or else the records that those append could grow faster than it copies them.
const MAX_YIELD_TIMEOUT_COUNT: u32 = 20;
/// A repair has failed once every other voter has lacked every range in this many passes. One answer can be a late one
/// to an earlier request, or stem from a block that is about to be discarded.
const MAX_FAILED_PASS_COUNT: u32 = 2;
/// It then pauses for this many election timeouts after each request, because no entry is applied during one.
const FAILED_PAUSE_TIMEOUT_COUNT: u32 = 10;

#[derive(Default)]
enum Phase {
    /// A request is sent at the end of the turn, if a key is lost.
    #[default]
    Idle,
    /// No entry is applied, so that the store does not pass the index of the response.
    Requested { source: ReplicaId, elapsed_ticks: u32 },
    /// Entries are applied up to the chunk's index.
    Received(Box<RepairChunk>),
    /// The next request waits for a tick, and then for `remaining_ticks`.
    Backoff { remaining_ticks: u32 },
}

/// Passes over the lost ranges, so that those which no voter has do not keep the later ones from being requested.
#[derive(Default)]
struct RangeSearch {
    /// See [`crate::lost_ranges::LostRanges::get_addition_count`]. Further damage starts a new search.
    addition_count: u64,
    /// The start of the first range to request.
    cursor: Option<(Column, Key)>,
    /// The members that have answered that they lack all requested ranges.
    lacking_ids: Vec<ReplicaId>,
    /// The passes that have ended since the last chunk with a range.
    failed_pass_count: u32,
}

impl RangeSearch {
    fn has_failed(&self, core: &Core) -> bool {
        self.failed_pass_count >= MAX_FAILED_PASS_COUNT && self.addition_count == core.lost_ranges.get_addition_count()
    }

    fn iterate_remaining_ranges(&self, core: &Core) -> impl Iterator<Item = ColumnRange> {
        let is_passed = |(column, range): &ColumnRange| {
            self.cursor.as_ref().is_some_and(|cursor| (column, &range.start) < (&cursor.0, &cursor.1))
        };
        core.lost_ranges.iterate_ranges().skip_while(is_passed)
    }

    /// Returns the ranges of the next request.
    fn choose_ranges(&mut self, core: &Core, context: &Context) -> Vec<ColumnRange> {
        let addition_count = core.lost_ranges.get_addition_count();
        if self.addition_count != addition_count {
            *self = Self { addition_count, ..Self::default() };
        }
        let is_lacking =
            |id: &ReplicaId| *id == core.id || context.cluster.is_removed(*id) || self.lacking_ids.contains(id);
        if core.get_configuration().voters.iter().all(is_lacking)
            || self.iterate_remaining_ranges(core).next().is_none()
        {
            let next_range = self.iterate_remaining_ranges(core).nth(MAX_RANGE_COUNT);
            self.cursor = next_range.map(|(column, range)| (column, range.start));
            self.failed_pass_count = self.failed_pass_count.saturating_add(self.cursor.is_none().into());
            self.lacking_ids.clear();
        }
        self.iterate_remaining_ranges(core).take(MAX_RANGE_COUNT).collect()
    }
}

/// Requests and installs chunks, one at a time.
#[derive(Default)]
pub(super) struct RepairReceiver {
    /// A leadership has ended because it read a lost key, as a later one would.
    pub is_lost_key_needed: bool,
    phase: Phase,
    search: RangeSearch,
    /// The checksum of the lost ranges whose repair has failed last, in this process or an earlier one.
    failure_checksum: Option<u64>,
    /// Selects the source among the other members. It advances when one does not answer or lacks the keys too.
    source_index: usize,
    timeout_exponent: u32,
    /// The sender of the last chunk had every key.
    has_intact_source: bool,
    /// The ticks at which a request was waiting for the storage.
    yield_tick_count: u32,
    /// Those of them since the last request.
    paused_tick_count: u32,
}

impl super::Replica {
    /// Returns whether this replica or one that it copies from has every key.
    pub fn has_intact_copy(&self) -> bool {
        self.core.is_intact() || self.repair_receiver.has_intact_source
    }

    /// Returns whether this replica leads, and has lost keys that every other voter has lost too.
    pub fn leads_with_irreparable_loss(&self) -> bool {
        self.leadership.is_some() && self.repair_receiver.search.has_failed(&self.core)
    }

    /// Takes the result of [`Self::update_repair_failure`] in the previous process.
    pub fn restore_repair_failure(&mut self, checksum: u64) {
        self.repair_receiver.failure_checksum = Some(checksum);
    }

    /// Lets the repair fail at once if that of the same ranges has failed before, so that it waits for no voter again.
    /// Returns the checksum of the ranges of the last failure.
    pub fn update_repair_failure(&mut self) -> Option<u64> {
        let RepairReceiver { search, failure_checksum, .. } = &mut self.repair_receiver;
        let lost_ranges = &self.core.lost_ranges;
        if lost_ranges.is_empty() {
            *failure_checksum = None;
        } else if search.has_failed(&self.core) {
            *failure_checksum = Some(lost_ranges.compute_checksum());
        } else if failure_checksum.is_some_and(|checksum| checksum == lost_ranges.compute_checksum()) {
            (search.addition_count, search.failed_pass_count) =
                (lost_ranges.get_addition_count(), MAX_FAILED_PASS_COUNT);
        }
        *failure_checksum
    }

    /// Logs `effects`, which delete the lost keys, and steps down so that the next leader loads their result.
    pub fn accept_loss(&mut self, context: &mut Context, effects: Vec<Effect>) {
        if self.leadership.as_mut().is_some_and(|leadership| leadership.propose_loss(&mut self.core, context, effects))
        {
            tracing::warn!(group_id = %self.core.group_id, "deleting the keys that every replica has lost, on an operator's word");
            self.flush_raft(context);
            self.step_down(context);
        }
    }

    pub(super) fn update_loss_tolerance(&mut self, context: &mut Context) {
        let is_tolerated = self.repair_receiver.tolerates_loss(&self.core, context);
        if is_tolerated && !self.core.is_loss_tolerated {
            tracing::error!(
                group_id = %self.core.group_id,
                "every replica has lost the same items, whose requests fail; write them again, or run `coppice admin recover-group`"
            );
        }
        self.core.is_loss_tolerated = is_tolerated;
        if !self.core.can_serve() && self.get_serving_leadership().is_some() {
            self.abandon_leadership(context);
        }
    }
}

impl RepairReceiver {
    /// Returns whether the replica has lost only items of a data group, and no voter can supply them.
    pub fn tolerates_loss(&self, core: &Core, context: &Context) -> bool {
        self.search.has_failed(core)
            && !self.is_lost_key_needed
            && core.group_id != GroupId::CONTROLLER
            && core.lost_ranges.is_confined_to_column(ITEM_COLUMN)
            && context.storage.get_format_versions().active >= LOST_ITEM_FORMAT_VERSION
    }

    pub fn finish_repair(&mut self, core: &mut Core, context: &mut Context) {
        tracing::info!(group_id = %core.group_id, "replica repaired");
        context.statistics.finished_repair_count += 1;
        core.repair_checkpoint = context.storage.request_checkpoint();
        *self = Self::default();
    }

    fn compute_backoff(&self, core: &Core, context: &Context) -> Phase {
        let timeout_count = if self.search.has_failed(core) { FAILED_PAUSE_TIMEOUT_COUNT } else { 0 };
        Phase::Backoff { remaining_ticks: timeout_count * context.election_ticks }
    }

    /// Returns the highest index that may be applied now.
    pub fn get_apply_limit(&self, applied_index: LogIndex) -> LogIndex {
        match &self.phase {
            Phase::Requested { .. } => applied_index,
            Phase::Received(chunk) => chunk.index,
            Phase::Idle | Phase::Backoff { .. } => LogIndex::MAX,
        }
    }

    pub fn handle_chunk(&mut self, core: &Core, context: &Context, from: ReplicaId, chunk: Box<RepairChunk>) {
        let Phase::Requested { source, .. } = self.phase else { return };
        self.has_intact_source = chunk.is_sender_intact;
        if chunk.index < core.raft.raft_log.applied {
            self.timeout_exponent = MAX_TIMEOUT_EXPONENT.min(self.timeout_exponent + 1);
        } else if !chunk.ranges.is_empty() {
            self.search.lacking_ids.clear();
            self.search.failed_pass_count = 0;
            self.failure_checksum = None;
            self.phase = Phase::Received(chunk);
        } else if from == source {
            if !chunk.is_sender_intact && !self.search.lacking_ids.contains(&source) {
                self.search.lacking_ids.push(source);
            }
            self.source_index += 1;
            self.phase = self.compute_backoff(core, context);
        }
    }

    pub fn handle_tick(&mut self, core: &Core, context: &Context) {
        match &mut self.phase {
            Phase::Requested { elapsed_ticks, .. }
                if *elapsed_ticks < context.election_ticks << self.timeout_exponent =>
            {
                *elapsed_ticks += 1;
            }
            Phase::Requested { .. } => {
                self.source_index += 1;
                self.phase =
                    if self.search.has_failed(core) { self.compute_backoff(core, context) } else { Phase::Idle };
            }
            Phase::Backoff { remaining_ticks } if *remaining_ticks > 0 && self.search.has_failed(core) => {
                *remaining_ticks -= 1;
            }
            Phase::Backoff { .. } => self.phase = Phase::Idle,
            Phase::Idle if !core.is_intact() => {
                self.yield_tick_count = self.yield_tick_count.saturating_add(1);
                self.paused_tick_count = self.paused_tick_count.saturating_add(1);
            }
            Phase::Idle | Phase::Received(_) => {}
        }
    }

    /// A repair requests at least one chunk in each election timeout, unless the write buffer is at its limit.
    fn must_wait_for_storage(&self, context: &Context, is_optional: bool) -> bool {
        let storage = &context.storage;
        if self.paused_tick_count >= context.election_ticks {
            return storage.is_buffer_limit_exceeded();
        }
        let may_yield = is_optional && self.yield_tick_count < MAX_YIELD_TIMEOUT_COUNT * context.election_ticks;
        storage.get_health().is_backlogged || (may_yield && storage.is_near_backlog())
    }

    /// Installs the received chunk if the store is at its index. Returns whether it did.
    pub fn install_chunk(&mut self, core: &mut Core, context: &mut Context) -> bool {
        let chunk = match &self.phase {
            Phase::Received(chunk) if chunk.index == core.raft.raft_log.applied => chunk,
            _ => return false,
        };
        for RangeContents { column, range, entries } in &chunk.ranges {
            let space = core.store_id.get_space(*column);
            // A lost table file has thousands of single keys, and each range deletion slows reads until it is merged.
            if is_single_key(range) {
                context.storage.delete(space, &range.start);
            } else {
                context.storage.delete_range(space, range);
            }
            for (key, value) in entries {
                context.storage.put(space, key, value);
                context.statistics.repaired_bytes += (key.len() + value.len()) as u64;
            }
            core.lost_ranges.remove_range(*column, range);
        }
        self.phase = Phase::Idle;
        if core.is_intact() {
            self.finish_repair(core, context);
        }
        true
    }

    pub fn request_chunk(&mut self, core: &Core, context: &mut Context) {
        if core.is_intact() || !matches!(self.phase, Phase::Idle) {
            return;
        }
        // Otherwise the group may need this replica to serve.
        let is_optional = self.has_intact_source && ![raft::INVALID_ID, core.id.0].contains(&core.raft.leader_id);
        // The reserve of a full disk is for the log.
        if self.must_wait_for_storage(context, is_optional) || (is_optional && context.storage.get_health().is_full) {
            return;
        }
        self.paused_tick_count = 0;
        let ranges = self.search.choose_ranges(core, context);
        let members = core.get_configuration().iterate_members();
        let mut sources: Vec<_> = members.filter(|&id| id != core.id && !context.cluster.is_removed(id)).collect();
        sources.sort_by_key(|id| id.0 != core.raft.leader_id);
        let Some(&source) = sources.get(self.source_index % sources.len().max(1)) else {
            self.phase = self.compute_backoff(core, context);
            return;
        };
        let request = RepairRequest { min_index: core.raft.raft_log.applied, ranges };
        context.send_message(core.get_address(source), Body::RepairRequest(Box::new(request)), NO_RECORD);
        self.phase = Phase::Requested { source, elapsed_ticks: 0 };
    }
}

/// Answers the requests of other members, within the node's rate of snapshots.
#[derive(Default)]
pub(super) struct RepairSender {
    /// At most one for each node.
    requests: Vec<(ReplicaId, RepairRequest)>,
}

impl RepairSender {
    pub fn handle_request(&mut self, from: ReplicaId, request: RepairRequest) {
        self.requests.retain(|(id, _)| id.get_node_id() != from.get_node_id());
        self.requests.push((from, request));
    }

    pub fn send_chunks(&mut self, core: &Core, context: &mut Context) {
        self.requests.retain(|(id, request)| {
            if core.raft.raft_log.applied < request.min_index || context.snapshot_budget_bytes <= 0 {
                return true;
            }
            let Some(chunk) = read_chunk(core, context, request) else { return true };
            context.send_message(core.get_address(*id), Body::RepairChunk(Box::new(chunk)), NO_RECORD);
            false
        });
    }
}

/// Returns `None` while the first range is being prefetched. The chunk is empty if every range is lost here too.
fn read_chunk(core: &Core, context: &mut Context, request: &RepairRequest) -> Option<RepairChunk> {
    let mut chunk =
        RepairChunk { index: core.raft.raft_log.applied, ranges: Vec::new(), is_sender_intact: core.is_intact() };
    let mut remaining_bytes = context.config.snapshot_chunk_bytes.max(1);
    for (column, range) in &request.ranges {
        let Some(range) = core.lost_ranges.find_intact_range(*column, range) else { continue };
        let space = core.store_id.get_space(*column);
        if chunk.ranges.is_empty()
            && !context.storage.prepare_scan_step(space, &range, remaining_bytes, ScanPriority::Background)
        {
            return None;
        }
        let Some(contents) = read_range(core, context, (*column, &range), &mut remaining_bytes) else { continue };
        let is_complete = contents.range == range;
        chunk.ranges.push(contents);
        if !is_complete || remaining_bytes == 0 {
            break;
        }
    }
    Some(chunk)
}

/// Reads a non-empty prefix of `range`, and subtracts its size from the positive `remaining_bytes`. Returns `None` if
/// the read meets damage.
fn read_range(
    core: &Core,
    context: &mut Context,
    (column, range): (Column, &KeyRange),
    remaining_bytes: &mut usize,
) -> Option<RangeContents> {
    let mut entries = Vec::new();
    let mut next_key = None;
    let Context { storage, snapshot_budget_bytes, .. } = context;
    let damaged_read_count = storage.get_damaged_read_count();
    let pause_key = storage.scan_step(core.store_id.get_space(column), range, Direction::Forward, &mut |key, value| {
        if *remaining_bytes == 0 {
            next_key = Some(Key::copy_from_slice(key));
            return false;
        }
        *remaining_bytes = remaining_bytes.saturating_sub(key.len() + value.len());
        *snapshot_budget_bytes -= (key.len() + value.len()) as i64;
        entries.push((Key::copy_from_slice(key), Bytes::copy_from_slice(value)));
        true
    });
    let range =
        KeyRange { start: range.start.clone(), end: next_key.or(pause_key).unwrap_or_else(|| range.end.clone()) };
    (storage.get_damaged_read_count() == damaged_read_count).then_some(RangeContents { column, range, entries })
}
