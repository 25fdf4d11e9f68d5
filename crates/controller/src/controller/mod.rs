//! The logic of the controller group's leader.
//!
//! Reports only update memory and the pending changes. A round, which runs at a bounded rate, then detects failures,
//! plans, and writes everything as one version of the map. Catalog changes get a version each.

mod call_records;
mod catalog;
mod feeds;
mod membership;
mod planning;
mod publication;
mod refused_writes;
mod registration;
mod repair_timeouts;
mod state;
mod streams;
mod table_changes;
mod warm_tables;

use crate::admin::blocked_moves::explain_blocked_drain;
use crate::messages::{ControllerRequest, ControllerResponse, Update, Watch};
use crate::planner::{LoadBalancer, Observations};
use crate::topology::{MIN_REPORT_INTERVAL, get_batch_interval, get_extra_report_interval, get_report_interval};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    Barrier, CatalogRequest, GroupError, GroupId, GroupLeader, GroupRequest, GroupResponse, GroupResult, LeaderContext,
    LeaderOutput, MapPosition, MonotonicTime, NodeId, RequestId, Term, encode,
};
use planning::PendingPlan;
pub use planning::PlannerConfig;
use rustc_hash::{FxHashMap, FxHashSet};
use state::MapState;
pub(crate) use state::build_recovery_effect;
use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

/// The longest delay of the reply to a watch or a deletion.
pub const LONG_POLL_TIMEOUT: Duration = Duration::from_millis(500);
/// The interval of rounds when no report has changed a group or a node.
const IDLE_ROUND_INTERVAL: Duration = Duration::from_millis(100);
/// The interval of placement planning when no report has changed a group or a node.
const IDLE_PLACEMENT_INTERVAL: Duration = Duration::from_secs(2);

/// The leader of [`GroupId::CONTROLLER`].
pub struct Controller {
    state: MapState,
    observations: Observations,
    /// The latest term of each group and the time of its report, or of the group's creation.
    group_reports: FxHashMap<GroupId, (Term, MonotonicTime)>,
    /// Creation commands that no reply has carried yet.
    unsent_creations: FxHashMap<NodeId, Vec<GroupId>>,
    balancer: LoadBalancer,
    planner: PlannerConfig,
    /// No further round starts before it is applied.
    pending_plan: Option<PendingPlan>,
    refused_nodes: registration::RefusedNodes,
    /// The nodes that were last told to report often.
    awaited_nodes: FxHashSet<NodeId>,
    watches: VecDeque<(MonotonicTime, RequestId, Watch)>,
    /// The changes of tables that wait for a confirmation of this leadership, with their deadlines.
    unconfirmed_changes: BTreeMap<RequestId, (CatalogRequest, MonotonicTime)>,
    deletions: Vec<catalog::PendingDeletion>,
    record_expiry: call_records::RecordExpiry,
    shard_loads: streams::ShardLoadMonitor,
    /// When this leader first saw or last renewed each of the map's deleted tables, oldest first.
    deletion_times: VecDeque<(MonotonicTime, TableId)>,
    /// When time to live was last disabled, or this leader started.
    expiry_disabled_at: MonotonicTime,
    is_fully_replicated: bool,
    is_available: bool,
    /// Something has changed that can affect placement or a deletion.
    has_changed: bool,
    last_round_at: MonotonicTime,
    last_placement_at: MonotonicTime,
}

impl Controller {
    /// Reads the controller's state. The first leader finds an empty store, and takes the map of its bootstrapping
    /// node.
    pub fn load(context: &mut LeaderContext<'_>, planner: PlannerConfig) -> Self {
        let state = MapState::start_leadership(context);
        Self {
            deletion_times: state.get_map().deleted_tables.keys().map(|&table_id| (context.now, table_id)).collect(),
            observations: Observations {
                unreported_nodes: state.get_map().nodes.keys().copied().collect(),
                ..Observations::default()
            },
            state,
            group_reports: FxHashMap::default(),
            unsent_creations: FxHashMap::default(),
            balancer: LoadBalancer::default(),
            planner,
            pending_plan: None,
            refused_nodes: registration::RefusedNodes::default(),
            awaited_nodes: FxHashSet::default(),
            watches: VecDeque::new(),
            unconfirmed_changes: BTreeMap::new(),
            deletions: Vec::new(),
            record_expiry: call_records::RecordExpiry::default(),
            shard_loads: streams::ShardLoadMonitor::default(),
            expiry_disabled_at: context.now,
            is_fully_replicated: false,
            is_available: false,
            has_changed: true,
            last_round_at: context.now,
            last_placement_at: context.now,
        }
    }

    fn get_next_round(&self) -> MonotonicTime {
        let batch_interval = get_batch_interval(self.state.get_map());
        let is_urgent = self.has_changed || self.state.has_pending_changes();
        self.last_round_at + if is_urgent { batch_interval } else { batch_interval.max(IDLE_ROUND_INTERVAL) }
    }

    fn run_round(&mut self, context: &mut LeaderContext<'_>) {
        let now = context.now;
        self.detect_failures(now);
        self.last_round_at = now;
        self.create_ledger_if_due();
        self.finish_deletions(now);
        self.finish_spreading();
        self.reshard_streams(context);
        self.delete_obsolete_archive_errors();
        self.expire_deleted_names(now);
        self.delete_obsolete_stops();
        if self.record_expiry.expire_records(context.store, now) {
            self.expire_refusal_dates(context.store);
        }

        let has_changed = std::mem::take(&mut self.has_changed) || self.state.has_pending_changes();
        self.start_planning(context, has_changed || now - self.last_placement_at >= IDLE_PLACEMENT_INTERVAL);
    }

    fn is_settled(&self) -> bool {
        self.is_fully_replicated && !self.state.has_pending_changes()
    }

    fn has_update(&self, watch: &Watch) -> bool {
        watch.map_position != self.state.get_map().get_position()
            || watch.is_fully_replicated != self.is_settled()
            || self.unsent_creations.contains_key(&watch.node_id)
    }

    fn send_update(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        node_id: NodeId,
        known_position: MapPosition,
    ) {
        let refused_addresses = self.list_refused_addresses(context.now);
        let map = self.state.get_map();
        let mut report_interval = get_report_interval(map);
        if self.balancer.is_awaiting_report(node_id) {
            self.awaited_nodes.insert(node_id);
            let interval = get_extra_report_interval(self.awaited_nodes.len());
            report_interval = interval.clamp(MIN_REPORT_INTERVAL, report_interval);
        } else {
            self.awaited_nodes.remove(&node_id);
        }
        let update = Update {
            map_position: map.get_position(),
            delta: (known_position != map.get_position())
                .then(|| self.state.get_written().build_delta_since(known_position)),
            created_groups: self.unsent_creations.remove(&node_id).unwrap_or_default(),
            is_fully_replicated: self.is_settled(),
            is_available: self.is_available,
            report_interval,
            refused_addresses,
            frequent_report_load: self.balancer.get_frequent_report_load(),
        };
        let result = Ok(GroupResponse::Internal(encode(&ControllerResponse::Update(update))));
        context.emit_durably(LeaderOutput::Reply { request_id, result });
    }

    fn answer_watches(&mut self, context: &mut LeaderContext<'_>) {
        for (expires_at, request_id, watch) in std::mem::take(&mut self.watches) {
            if context.now >= expires_at || self.has_update(&watch) {
                self.send_update(context, request_id, watch.node_id, watch.map_position);
            } else {
                self.watches.push_back((expires_at, request_id, watch));
            }
        }
    }
}

fn reply_confirmed(context: &mut LeaderContext<'_>, request_id: RequestId, response: &ControllerResponse) {
    context.reply_durably(request_id, Ok(GroupResponse::Internal(encode(response))));
}

impl GroupLeader for Controller {
    fn handle_request(
        &mut self,
        context: &mut LeaderContext<'_>,
        request_id: RequestId,
        request: GroupRequest,
        deadline: MonotonicTime,
    ) {
        if context.now > deadline {
            return context.reply_now(request_id, Err(GroupError::Expired));
        }
        let request = match request {
            GroupRequest::Internal(bytes) => ControllerRequest::from_bytes(&bytes),
            GroupRequest::Archive(request) => {
                self.execute_archive_request(context, request_id, *request);
                return self.answer_watches(context);
            }
            _ => None,
        };
        let requester = match &request {
            Some(ControllerRequest::Report(report)) => Some((report.node.id, report.map_position, &report.history)),
            Some(ControllerRequest::Watch(watch)) => Some((watch.node_id, watch.map_position, &watch.history)),
            _ => None,
        };
        if requester.is_some_and(|(id, position, history)| !self.admit_node(context.now, id, position, history)) {
            // Any other reply would keep the node from looking for the controller of its own history.
            return context.reply_now(request_id, Err(GroupError::NotLeader { leader: None }));
        }
        match request {
            Some(ControllerRequest::Report(report)) => {
                let node_id = report.node.id;
                let map_position = report.map_position;
                let is_stopping = report.is_stopping;
                self.has_changed |= self.observations.unreported_nodes.remove(&node_id);
                self.apply_stop_report(&report);
                self.apply_report(context.now, report);
                if is_stopping {
                    // The process waits for the version that records its stop.
                    self.has_changed |= self.state.has_pending_changes();
                    self.state.write_version(context);
                }
                self.send_update(context, request_id, node_id, map_position);
            }
            Some(ControllerRequest::Watch(watch)) if self.has_update(&watch) => {
                self.send_update(context, request_id, watch.node_id, watch.map_position);
            }
            Some(ControllerRequest::Watch(watch)) => {
                self.watches.push_back((context.now + LONG_POLL_TIMEOUT, request_id, watch))
            }
            // A leader that has lost its quorum must not log the change, since no later one could tell a backup its time.
            Some(ControllerRequest::Catalog(request)) if request.get_call().is_some() => {
                self.unconfirmed_changes.insert(request_id, (request, deadline));
                context.outputs.push((Barrier::confirm_after(0), LeaderOutput::Resume(request_id)));
            }
            Some(ControllerRequest::Catalog(request)) => {
                self.execute_catalog_request(context, request_id, request);
                self.answer_watches(context);
            }
            Some(ControllerRequest::Drain { node_id, is_draining }) => {
                let result = self.set_draining(node_id, is_draining);
                let result = result.map(|()| explain_blocked_drain(self.state.get_map(), node_id));
                self.state.write_version(context);
                reply_confirmed(context, request_id, &ControllerResponse::Drain(result));
                self.answer_watches(context);
            }
            Some(ControllerRequest::SetRepairTimeouts(timeouts)) => {
                let result = self.set_repair_timeouts(timeouts);
                self.state.write_version(context);
                reply_confirmed(context, request_id, &ControllerResponse::RepairTimeouts(result));
                self.answer_watches(context);
            }
            #[cfg(feature = "next-version")]
            Some(ControllerRequest::NextVersionReport(_)) => unreachable!("from_bytes converts it"),
            None => {
                let message = format!("group_id={} is the controller and hosts no partitions", GroupId::CONTROLLER);
                context.reply_now(request_id, Ok(GroupResponse::Command(Err(message))));
            }
        }
    }

    fn resume_request(&mut self, context: &mut LeaderContext<'_>, request_id: RequestId) {
        let (request, deadline) = self.unconfirmed_changes.remove(&request_id).expect("a request is resumed once");
        if deadline < context.now {
            return context.reply_now(request_id, Err(GroupError::Expired));
        }
        self.execute_catalog_request(context, request_id, request);
        self.answer_watches(context);
    }

    /// The result only goes to the log: the next reports show what a command did.
    fn handle_call_result(&mut self, _context: &mut LeaderContext<'_>, _call_id: u64, result: GroupResult) {
        tracing::debug!(?result, "group answered a command");
    }

    fn handle_tick(&mut self, context: &mut LeaderContext<'_>) {
        if self.pending_plan.is_some() {
            self.poll_plan(context);
        } else if context.now >= self.get_next_round() {
            self.run_round(context);
        }
        self.answer_deletions(context);
        self.answer_watches(context);
    }

    fn get_next_tick(&self) -> MonotonicTime {
        let expiry_times = self.watches.front().map(|watch| watch.0).into_iter();
        let expiry_times = expiry_times.chain(self.deletions.first().map(|deletion| deletion.expires_at));
        let next_step = self.pending_plan.as_ref().map_or_else(|| self.get_next_round(), |plan| plan.next_poll_at);
        expiry_times.fold(next_step, MonotonicTime::min)
    }

    fn take_queued_request_ids(&mut self) -> Vec<RequestId> {
        let change_ids = std::mem::take(&mut self.unconfirmed_changes).into_keys();
        self.watches.drain(..).map(|(_, request_id, _)| request_id).chain(change_ids).collect()
    }
}
