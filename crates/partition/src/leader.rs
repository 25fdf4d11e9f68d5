//! The entry points of a data group's leader, and the order in which its components run.

use crate::expiry::{Expirer, ExpiryDemand, ExpiryPermit, find_expiry_demand};
use crate::group::Group;
use crate::inspection::{find_in_doubt_attempts, inspect_group, measure_leaves, measure_streams};
use crate::migration::{
    MAX_STEPS_PER_TURN, MigrationDestination, MigrationSource, Settlement, SuspensionEvent, handle_step_result,
    read_finished_recovery,
};
use crate::operations::{Operation, Scheduler};
use crate::retention::RecordIndexSize;
use crate::shape::Reshaper;
use crate::tables::TableDropper;
use crate::timer::{BACKGROUND_STEP_INTERVAL, PeriodicTimer};
use coppicedb_model::{Key, KeyRange};
use coppicedb_protocol::{
    AttemptId, ClusterMap, FeedBacklog, GroupCommand, GroupError, GroupLeader, GroupLoad, GroupRequest, GroupResponse,
    GroupResult, LeaderContext, MAX_CLEANUP_DELAY, MonotonicTime, RecoveryProgress, RequestId, encode,
};
use std::time::Duration;

/// The period of recovery checks, expiry and other maintenance.
/// About the memory of a leaf without traffic.
const LEAF_MEMORY_BYTES: usize = 1 << 10;
/// The fixed part of a node's memory covers this many leaves of each group.
const UNCOUNTED_LEAF_COUNT: usize = 64;
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(100);
/// The intent clock is logged while an intent is older than this. A ledger intent reaches two cleanup delays by design.
const CLOCK_SAVE_AGE: Duration = MAX_CLEANUP_DELAY.saturating_mul(3);

/// Hosts the partitions of one replica group while this node leads it.
pub struct PartitionLeader {
    group: Group,
    /// Present while the group is settling after a recovery. No other component runs meanwhile.
    settlement: Option<Settlement>,
    scheduler: Scheduler,
    reshaper: Reshaper,
    expirer: Expirer,
    table_dropper: TableDropper,
    maintenance_timer: PeriodicTimer,
    /// No tick is due before this time, because a full batch could not be proposed.
    suspended_until: MonotonicTime,
}

impl PartitionLeader {
    pub(crate) fn new(context: &mut LeaderContext<'_>, mut group: Group) -> Self {
        Self {
            settlement: Settlement::load(context, &mut group),
            scheduler: Scheduler::new(&group.config),
            group,
            reshaper: Reshaper::default(),
            expirer: Expirer::default(),
            table_dropper: TableDropper::default(),
            maintenance_timer: PeriodicTimer::default(),
            suspended_until: context.now,
        }
    }

    /// Returns the summary that the node reports to the controller.
    pub fn get_load(&self, now: MonotonicTime) -> GroupLoad {
        GroupLoad {
            in_doubt_transaction_count: find_in_doubt_attempts(&self.group.intents, now).len() as u32,
            spread_version: self.reshaper.get_spread_version(),
            drop_version: self.table_dropper.get_finished_version(),
            feed_backlogs: self.list_feed_backlogs(),
            stream_loads: self.list_stream_loads(),
            ..measure_leaves(&self.group.tree, &self.group.migrations)
        }
    }

    /// Returns [`GroupLoad::stream_loads`].
    pub fn list_stream_loads(&self) -> Vec<coppicedb_protocol::StreamLoad> {
        measure_streams(&self.group)
    }

    /// Returns the ranges of the group's leaves in key order, as of the leader's latest write.
    pub fn list_owned_ranges(&self) -> Vec<KeyRange> {
        self.group.tree.leaves.iter().filter(|_| self.settlement.is_none()).map(|(range, _)| range.clone()).collect()
    }

    /// Returns the age of the oldest unresolved intent, including the time before elections and migrations.
    pub fn measure_oldest_intent_age(&self, now: MonotonicTime) -> Duration {
        self.group.intents.iterate_ages(now).map(|(_, age)| age).max().unwrap_or_default()
    }

    /// Starts to load the intents of `attempt` and the locks of `keys` into the processor's cache.
    pub fn preload_intents(&self, attempt: AttemptId, keys: &[Key]) {
        self.group.intents.preload_attempt(attempt);
        keys.iter().for_each(|key| self.group.intents.locks.preload_lock(key));
    }

    /// Returns when the current suspension ends at the latest. A change of the leader before then would abort the
    /// migrations that relieve it.
    pub fn get_suspension_end(&self) -> Option<MonotonicTime> {
        self.group.migrations.get_suspension_end()
    }

    /// Returns the feeds for which the group can have undelivered changes.
    pub fn list_feed_backlogs(&self) -> Vec<FeedBacklog> {
        self.group.feeds.list_backlogs()
    }

    /// Returns the memory of the lists of tombstones that wait for their purge.
    pub fn get_tombstone_list_bytes(&self) -> usize {
        self.group.feeds.get_tombstone_bytes()
    }

    /// Returns the queues that can have records.
    pub fn iterate_feed_queues(&self) -> impl Iterator<Item = coppicedb_protocol::FeedQueueState> {
        self.group.feeds.iterate_queue_states()
    }

    /// Returns what time to live needs, if the synchronized clocks have passed `unix_seconds`.
    pub fn find_expiry_demand(&self, map: &ClusterMap, unix_seconds: Option<u64>) -> ExpiryDemand {
        find_expiry_demand(&self.group.tree, map, unix_seconds)
    }

    /// Lets the leader delete expired items until the permit ends. It can make the next tick earlier.
    pub fn set_expiry_permit(&mut self, permit: ExpiryPermit) {
        self.expirer.set_permit(permit);
    }

    /// Drops the outcome markers of an attempt whose ledger key is committed.
    pub fn release_markers(&mut self, attempt: AttemptId) {
        self.group.intents.release_markers(attempt);
    }

    /// Estimates the memory of the group's leaves, beyond that which every leader has.
    pub fn estimate_tree_bytes(&self) -> usize {
        self.group.tree.leaves.len().saturating_sub(UNCOUNTED_LEAF_COUNT) * LEAF_MEMORY_BYTES
    }

    /// Returns the sizes of the indexes of retry records and of tokens.
    pub fn measure_record_indexes(&self) -> [RecordIndexSize; 3] {
        self.group.records.measure_indexes()
    }

    /// Limits the memory of those indexes. With `max_bytes_per_record` below about 7, more lookups read the store.
    pub fn limit_record_indexes(&mut self, max_bytes_per_record: f64) {
        self.group.records.limit_indexes(max_bytes_per_record);
    }

    fn run_maintenance(&mut self, context: &mut LeaderContext<'_>) {
        self.scheduler.request_recoveries(context, &mut self.group);
        self.scheduler.remove_idle_queue_rates(context.now);
        self.group.intents.pending_updates.remove_old_attempts(context.now);
        if self.measure_oldest_intent_age(context.now) >= CLOCK_SAVE_AGE || self.group.migrations.has_sealed_range() {
            self.group.intents.save_epoch_once(context);
            self.group.intents.get_clock().save(context.store, context.now);
        }
        context.counters.relogged_intent_count +=
            self.group.intents.trim_log(context.store, context.now, self.group.config.recovery_delay);
        self.table_dropper.drop_deleted_tables(context, &mut self.group, &mut self.scheduler);
        let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
        self.group.change_log.free_stopped_or_oversized_log(context.store, elapsed_ms, context.map);
        self.group.records.expire_records(context, &mut self.group.state);
        self.group.feeds.drop_deleted_feeds(context);
        self.group.feeds.delete_delivered_arrivals(context);
        self.group.purge_tombstones(context);
    }

    fn update_suspension(&mut self, context: &mut LeaderContext<'_>) {
        match MigrationSource::new(&mut self.group).update_suspension(context) {
            Some(SuspensionEvent::RetryWaiters) => {
                self.scheduler.retry_waiters_in(context, &mut self.group, &KeyRange::ALL)
            }
            Some(SuspensionEvent::RefuseWaiters(overload)) => self.scheduler.refuse_all_waiters(context, overload),
            None => {}
        }
    }

    fn advance_migrations(&mut self, context: &mut LeaderContext<'_>) {
        self.update_suspension(context);
        for step_index in 0..MAX_STEPS_PER_TURN {
            let Some(id) = self.group.migrations.take_due_step(context.now, step_index) else { break };
            while let Some(sealed_range) = MigrationSource::new(&mut self.group).advance_outgoing(context, id) {
                self.scheduler.retry_waiters_in(context, &mut self.group, &sealed_range);
            }
            if context.store.is_batch_full() {
                break;
            }
        }
        self.scheduler.retry_throttled_writes(context, &mut self.group);
        MigrationDestination::new(&mut self.group).check_sources(context);
    }

    fn execute_command(&mut self, context: &mut LeaderContext<'_>, command: GroupCommand) -> Result<String, String> {
        let find_range = |partition_id| match self.group.tree.find_leaf(partition_id) {
            Some(leaf) => Ok(leaf.record.shape.range.clone()),
            None => Err(format!("partition_id={partition_id} is not a leaf of group_id={}", self.group.id)),
        };
        match command {
            GroupCommand::Split { partition_id } => {
                find_range(partition_id)?;
                self.group.size_splitter.request_split(partition_id);
                Ok(format!("splitting partition_id={partition_id}"))
            }
            GroupCommand::Migrate { partition_id, destination } => {
                let range = find_range(partition_id)?;
                MigrationSource::new(&mut self.group).start_migration(context, range, destination)?;
                Ok(format!("migrating partition_id={partition_id} to group_id={destination}"))
            }
            GroupCommand::MoveLoad(plan) => MigrationSource::new(&mut self.group).move_load(context, &plan),
            GroupCommand::MoveBytes { destination, size_bytes } => {
                MigrationSource::new(&mut self.group).move_bytes(context, destination, size_bytes)
            }
            GroupCommand::ReadRecovery => unreachable!("that command has another response"),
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
            GroupRequest::Command(GroupCommand::ReadRecovery) => {
                let progress = match &self.settlement {
                    Some(settlement) => RecoveryProgress::Settling(settlement.list_awaited_groups(context)),
                    None => read_finished_recovery(context.store),
                };
                context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(&progress))));
            }
            GroupRequest::Internal(payload) => {
                if MigrationDestination::new(&mut self.group).handle_request(context, request_id, &payload) {
                    self.scheduler.retry_waiters_in(context, &mut self.group, &KeyRange::ALL);
                }
            }
            _ if self.settlement.is_some() => context.reply_now(request_id, Err(GroupError::NotReady)),
            GroupRequest::Command(command) => {
                let result = self.execute_command(context, command);
                context.reply_now(request_id, Ok(GroupResponse::Command(result)));
            }
            GroupRequest::Ping => context.reply_durably(request_id, Ok(GroupResponse::Done)),
            GroupRequest::Inspect(request) => {
                let response = inspect_group(context, &mut self.group, &request);
                context.reply_durably(request_id, Ok(response));
            }
            GroupRequest::FindWrite { call, table_id, returned_paths } => {
                let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
                let paths = returned_paths.as_ref();
                let result =
                    self.group.records.answer_from_earlier_table(context.store, elapsed_ms, call, table_id, paths);
                context.reply_durably(request_id, Ok(result.unwrap_or(GroupResponse::Done)));
            }
            GroupRequest::ListRetriedWrites { table_ids, cursor } => {
                let elapsed_ms = self.group.state.get_elapsed_ms(context.now);
                let page =
                    self.scheduler.get_retried_writes().list_calls(context.store, elapsed_ms, &table_ids, cursor);
                context.reply_durably(request_id, Ok(page));
            }
            request => {
                let operation =
                    Operation::new(request, deadline, context.now, self.group.intents.locks.get_next_ordinal());
                self.scheduler.start_operation(context, &mut self.group, request_id, operation);
            }
        }
        self.scheduler.serve_changed_items(context, &mut self.group);
    }

    fn handle_call_result(&mut self, context: &mut LeaderContext<'_>, call_id: u64, result: GroupResult) {
        if let Some(settlement) = &mut self.settlement {
            return settlement.handle_call_result(call_id, result);
        }
        if self.scheduler.has_owner_call(call_id) {
            self.scheduler.handle_owner_result(context, &mut self.group, call_id, result);
        } else if let Some(activation) = handle_step_result(context, &mut self.group, call_id, result) {
            if let Some(range) = &activation.redirected_range {
                self.scheduler.retry_waiters_in(context, &mut self.group, range);
            }
            if activation.has_ended {
                self.update_suspension(context);
            }
        }
        self.scheduler.serve_changed_items(context, &mut self.group);
    }

    fn handle_prefetch(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        MigrationDestination::new(&mut self.group).resume_chunk(context, request_id);
        self.scheduler.resume_prefetched_waiter(context, &mut self.group, request_id);
        self.scheduler.serve_changed_items(context, &mut self.group);
    }

    fn handle_expired_prefetch(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        self.scheduler.refuse_unprefetched_waiter(context, &self.group, request_id);
    }

    fn handle_tick(&mut self, context: &mut LeaderContext<'_>) {
        self.settlement.take_if(|settlement| settlement.run_round(context, &mut self.group));
        if self.settlement.is_some() {
            return;
        }
        self.scheduler.handle_timeouts(context, &mut self.group);
        self.scheduler.resume_paused_scan(context, &mut self.group);
        // A call starts with a full batch only while the group changes its members or its leader, or has a backlog.
        if context.store.is_batch_full() {
            self.suspended_until = context.now + BACKGROUND_STEP_INTERVAL;
        } else if self.maintenance_timer.restart_if_due(context.now, MAINTENANCE_INTERVAL) {
            self.run_maintenance(context);
        }
        if !context.store.is_batch_full() {
            self.group.records.advance_indexes(context);
        }
        if !context.store.is_batch_full() {
            self.reshaper.reshape_tree(context, &mut self.group);
        }
        if !context.store.is_batch_full() {
            self.advance_migrations(context);
        }
        if !context.store.is_batch_full() {
            self.scheduler.retry_deferred_writes(context, &mut self.group);
        }
        self.expirer.run_due_step(context, &mut self.group, &mut self.scheduler);
        self.scheduler.serve_changed_items(context, &mut self.group);
    }

    fn get_next_tick(&self) -> MonotonicTime {
        if let Some(settlement) = &self.settlement {
            return settlement.get_next_round();
        }
        if self.scheduler.has_runnable_waiter() {
            return self.suspended_until;
        }
        let optional_ticks = [
            self.scheduler.get_next_timeout(),
            self.group.migrations.get_next_step(),
            self.group.records.get_next_index_step(),
            self.group.size_splitter.get_next_step(),
            self.expirer.get_next_step(),
        ];
        let periodic_tick = self.maintenance_timer.get_due_time().min(self.reshaper.get_next_step());
        optional_ticks.into_iter().flatten().fold(periodic_tick, Ord::min).max(self.suspended_until)
    }

    fn take_queued_request_ids(&mut self) -> Vec<RequestId> {
        self.scheduler.take_request_ids()
    }
}
