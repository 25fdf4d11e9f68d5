//! The state of a data group's leader, and its entry points.

use crate::change_log::ChangeLog;
use crate::config::PartitionConfig;
use crate::intents::Intents;
use crate::layout::{LEDGER_RECORDS, RETRY_RECORDS};
use crate::migration::Migrations;
use crate::operations::Operation;
use crate::queue::Queues;
use crate::retention::RetentionLog;
use crate::retried_writes::RetriedWrites;
use crate::shape::SplitMergeScheduler;
use crate::state::GroupState;
use crate::tables::DropProgress;
use crate::tree::Tree;
use crate::versions::ChangeTracker;
use coppicedb_protocol::{
    AttemptId, GroupCommand, GroupId, GroupLeader, GroupRequest, GroupResponse, GroupResult, GroupStore, LeaderContext,
    LogIndex, MAX_CLEANUP_DELAY, MonotonicTime, RequestId,
};
use std::collections::VecDeque;
use std::time::Duration;

/// The period of recovery checks, expiry and other maintenance.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The intent clock is logged while an intent is older than this. A ledger intent reaches two cleanup delays by design.
const CLOCK_SAVE_AGE: Duration = MAX_CLEANUP_DELAY.saturating_mul(3);
/// The pause between two steps of a split key scan or of a migration's copy, in which requests are served.
pub(crate) const BACKGROUND_STEP_INTERVAL: Duration = Duration::from_millis(1);

/// Returns the first multiple of `interval` after `now`, so that the timers of a node's groups fire together.
pub(crate) fn align_after(now: MonotonicTime, interval: Duration) -> MonotonicTime {
    let interval_ns = interval.as_nanos() as u64;
    MonotonicTime((now.0 / interval_ns + 1) * interval_ns)
}

/// Hosts the partitions of one replica group while this node leads it.
pub struct PartitionLeader {
    pub(crate) group_id: GroupId,
    pub(crate) config: PartitionConfig,
    pub(crate) state: GroupState,
    pub(crate) tree: Tree,
    /// The entry that last changed which keys the group owns. Every answer depends on it.
    pub(crate) ownership_index: LogIndex,
    pub(crate) intents: Intents,
    pub(crate) queues: Queues,
    /// Waiters of which one continues in each turn, so that large pages do not delay other requests.
    pub(crate) paused_scans: VecDeque<RequestId>,
    /// Waiters that found the open batch full. A request id can be stale or repeated.
    pub(crate) deferred_writes: VecDeque<RequestId>,
    pub(crate) changes: ChangeTracker,
    pub(crate) retry_records: RetentionLog,
    pub(crate) ledger_records: RetentionLog,
    pub(crate) next_index_step_at: MonotonicTime,
    pub(crate) retried_writes: RetriedWrites,
    pub(crate) split_merge_scheduler: SplitMergeScheduler,
    pub(crate) migrations: Migrations,
    pub(crate) drop_progress: DropProgress,
    pub(crate) change_log: ChangeLog,
    /// The version of the last map in which the backup's table was looked up.
    pub(crate) backup_map_version: u64,
    next_maintenance_at: MonotonicTime,
    /// No tick is due before this time, because a full batch could not be proposed.
    suspended_until: MonotonicTime,
}

impl PartitionLeader {
    /// Derives the leader's state from the store, to which every entry of earlier terms has been applied.
    pub fn load(context: &mut LeaderContext<'_>, group_id: GroupId, config: PartitionConfig) -> Self {
        let tree = Tree::load(context.store, group_id, context.now);
        Self {
            group_id,
            state: GroupState::load(context),
            ownership_index: 0,
            intents: Intents::load(context.store, context.now, |key| tree.leaves.get(key).is_some()),
            tree,
            queues: Queues::default(),
            paused_scans: VecDeque::new(),
            deferred_writes: VecDeque::new(),
            changes: ChangeTracker::new(),
            retry_records: RetentionLog::load(context.store, RETRY_RECORDS, config.retry_record_lifetime),
            ledger_records: RetentionLog::load(context.store, LEDGER_RECORDS, config.ledger_lifetime),
            next_index_step_at: context.now,
            retried_writes: RetriedWrites::new(config.retry_record_lifetime),
            split_merge_scheduler: SplitMergeScheduler::default(),
            migrations: Migrations::load(context.store, context.now),
            drop_progress: DropProgress::default(),
            change_log: ChangeLog::load(context.store, config.max_change_log_bytes),
            backup_map_version: 0,
            next_maintenance_at: context.now,
            suspended_until: context.now,
            config,
        }
    }

    /// Drops the outcome markers of an attempt whose ledger key is committed.
    pub fn release_markers(&mut self, attempt: AttemptId) {
        self.intents.release_markers(attempt);
    }

    fn run_maintenance(&mut self, context: &mut LeaderContext<'_>) {
        self.request_recoveries(context);
        if self.measure_oldest_intent_age(context.now) >= CLOCK_SAVE_AGE || self.migrations.has_sealed_range() {
            self.intents.get_clock().save(context.store, context.now);
        }
        context.counters.relogged_intent_count +=
            self.intents.trim_log(context.store, context.now, self.config.recovery_delay);
        self.drop_deleted_tables(context);
        self.change_log.free_stopped_or_oversized_log(context.store, context.map);
        self.expire_records(context);
    }

    fn execute_command(&mut self, context: &mut LeaderContext<'_>, command: GroupCommand) -> Result<String, String> {
        let find_range = |partition_id| match self.tree.find_leaf(partition_id) {
            Some(leaf) => Ok(leaf.record.shape.range.clone()),
            None => Err(format!("partition_id={partition_id} is not a leaf of group_id={}", self.group_id)),
        };
        match command {
            GroupCommand::Split { partition_id } => {
                find_range(partition_id)?;
                self.split_merge_scheduler.request_split(partition_id);
                Ok(format!("splitting partition_id={partition_id}"))
            }
            GroupCommand::Migrate { partition_id, destination } => {
                let range = find_range(partition_id)?;
                self.start_migration(context, range, destination)?;
                Ok(format!("migrating partition_id={partition_id} to group_id={destination}"))
            }
            GroupCommand::MoveLoad { destination, load, is_urgent } => {
                self.move_load(context, destination, load, is_urgent)
            }
            GroupCommand::MoveBytes { destination, size_bytes } => self.move_bytes(context, destination, size_bytes),
        }
    }
}

impl GroupLeader for PartitionLeader {
    fn handle_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        request: GroupRequest,
        deadline: MonotonicTime,
    ) {
        match request {
            GroupRequest::Command(command) => {
                let result = self.execute_command(context, command);
                context.reply_now(request_id, Ok(GroupResponse::Command(result)));
            }
            GroupRequest::Ping => context.reply_durably(request_id, Ok(GroupResponse::Done)),
            GroupRequest::Inspect(request) => {
                let response = self.inspect_group(context, &request);
                context.reply_durably(request_id, Ok(response));
            }
            GroupRequest::FindWrite { call, table_id, returned_paths } => {
                let result = self.answer_from_earlier_table(context, call, table_id, returned_paths.as_ref());
                context.reply_durably(request_id, Ok(result.map_or(GroupResponse::Done, GroupResponse::Write)));
            }
            GroupRequest::ListRetriedWrites { table_ids, cursor } => {
                let elapsed_ms = self.state.get_elapsed_ms(context.now);
                let page = self.retried_writes.list_calls(context.store, elapsed_ms, &table_ids, cursor);
                context.reply_durably(request_id, Ok(page));
            }
            GroupRequest::Internal(payload) => self.handle_migration_request(context, request_id, &payload),
            request => {
                let operation = Operation::new(request, deadline, self.intents.get_next_ordinal());
                self.start_operation(context, request_id, operation);
            }
        }
        self.serve_changed_items(context);
    }

    fn handle_call_result(&mut self, context: &mut LeaderContext<'_>, call_id: u64, result: GroupResult) {
        self.handle_migration_reply(context, call_id, result);
        self.serve_changed_items(context);
    }

    fn handle_prefetch(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        self.resume_chunk(context, request_id);
        self.resume_prefetched_waiter(context, request_id);
        self.serve_changed_items(context);
    }

    fn handle_tick(&mut self, context: &mut LeaderContext<'_>) {
        self.handle_timeouts(context);
        if let Some(request_id) = self.paused_scans.pop_front() {
            self.retry_waiter(context, request_id);
        }
        // A call starts with a full batch only while the group changes its members or its leader.
        if context.store.is_batch_full() {
            self.suspended_until = context.now + BACKGROUND_STEP_INTERVAL;
        } else if context.now >= self.next_maintenance_at {
            self.next_maintenance_at = align_after(context.now, MAINTENANCE_INTERVAL);
            self.run_maintenance(context);
        }
        for run_step in
            [Self::advance_record_indexes, Self::reshape_tree, Self::advance_migrations, Self::retry_deferred_writes]
        {
            if !context.store.is_batch_full() {
                run_step(self, context);
            }
        }
        self.serve_changed_items(context);
    }

    fn get_next_tick(&self) -> MonotonicTime {
        if !self.paused_scans.is_empty() || !self.deferred_writes.is_empty() {
            return self.suspended_until;
        }
        let optional_ticks =
            [self.queues.get_next_timeout(), self.migrations.get_next_step(), self.get_next_index_step()];
        let periodic_tick = self.next_maintenance_at.min(self.split_merge_scheduler.get_next_step());
        optional_ticks.into_iter().flatten().fold(periodic_tick, Ord::min).max(self.suspended_until)
    }

    fn take_queued_request_ids(&mut self) -> Vec<RequestId> {
        self.queues.take_request_ids()
    }
}
