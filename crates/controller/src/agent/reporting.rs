//! Reports to the controller and receives its updates.
//!
//! A node reports at the interval that the controller gives it, and early when one of its groups changes or its load
//! rises. The hottest nodes report at the shortest interval.
//!
//! A watch is a long poll for the next version of the map. Every node of a small cluster keeps one; on a large
//! cluster only the controller's own node does, and the map spreads from there.

use super::Agent;
use super::tasks::GROUP_TIMEOUT;
use crate::messages::{ControllerRequest, ControllerResponse, NodeHistory, Report, Watch};
use crate::topology::{MIN_REPORT_INTERVAL, get_batch_interval, get_down_timeout, get_extra_report_interval};
use crate::{AgentOutput, LedGroup, LocalNode, ThreadUsage};
use coppicedb_protocol::{Degradation, GroupId, GroupResult, MonotonicTime, NodeId, Term};
use std::collections::BTreeSet;
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Groups react to a new map, so they are polled more often for `POLL_INTERVAL` after it.
const FAST_POLL_INTERVAL: Duration = Duration::from_millis(10);
/// The least time between reports of rising load, and between retries.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);
/// A report without a reply delays the next one by at most this much on a small cluster, since its receiver may be
/// silent.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_WATCHING_NODE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct Reporting {
    pub next_poll_at: MonotonicTime,
    fast_polls_end_at: MonotonicTime,
    /// Reports and watches in flight.
    pub update_calls: BTreeSet<u64>,
    report_call: Option<u64>,
    watch_call: Option<u64>,
    retry_at: MonotonicTime,
    reported_at: MonotonicTime,
    /// No report before this time is earlier than the controller asked.
    next_early_report_at: MonotonicTime,
    /// The groups of the last report, or `None` if it failed.
    reported_groups: Option<Vec<LedGroup>>,
    report_interval: Duration,
    frequent_report_load: f64,
    usage: ThreadUsage,
    is_stopping: bool,
    /// The time of the controller's last update, and whether it found the cluster fully replicated.
    last_update: Option<(MonotonicTime, bool)>,
    /// That update found a leader in every active group.
    is_available: bool,
    /// The groups that this node creates once [`Agent::can_accept_replica`] holds.
    uncreated_groups: Vec<GroupId>,
}

impl Reporting {
    pub fn is_awaiting_reply(&self) -> bool {
        self.report_call.is_some()
    }

    pub fn has_reached_controller(&self) -> bool {
        self.last_update.is_some()
    }

    pub fn observe_map_change(&mut self, now: MonotonicTime) {
        self.next_poll_at = now;
        self.fast_polls_end_at = now + POLL_INTERVAL;
    }
}

fn has_same_state(left: &[LedGroup], right: &[LedGroup]) -> bool {
    fn get_state(group: &LedGroup) -> (GroupId, Term, [&[NodeId]; 3], u64) {
        (group.id, group.term, [&group.voters, &group.healthy_voters, &group.full_voters], group.load.drop_version)
    }
    left.iter().map(get_state).eq(right.iter().map(get_state))
}

fn sum_load(groups: &[LedGroup]) -> f64 {
    groups.iter().map(|group| group.load.get_load()).sum()
}

impl Agent {
    /// Sets what the next reports say of the node's speed. A change of `degradation` is reported at the next poll.
    pub fn set_condition(&mut self, degradation: Option<Degradation>, usage: ThreadUsage) {
        self.reporting.usage = usage;
        if std::mem::replace(&mut self.config.node.degradation, degradation) != degradation {
            self.reporting.reported_groups = None;
        }
    }

    /// Tells the controller that the process is shutting down cleanly, so that its replicas are not rebuilt at once.
    pub fn announce_stop(&mut self, now: MonotonicTime) {
        let node = &self.config.node;
        if node.id == node.process_id && !node.is_gateway_only {
            self.reporting.is_stopping = true;
            self.reporting.reported_groups = None;
            self.reporting.next_poll_at = now;
        }
    }

    /// Returns whether a reachable controller has yet to record the stop that [`Self::announce_stop`] announced.
    pub fn is_announcing_stop(&self, now: MonotonicTime) -> bool {
        let node_id = self.config.node.id;
        self.reporting.is_stopping
            && self.is_controller_reachable(now)
            && !self.get_map().is_node_removed(node_id)
            && !self.get_map().stopped_processes.contains_key(&node_id)
    }

    /// Returns when the controller last brought the map up to date, or the start of time if it has not.
    pub fn get_map_time(&self) -> MonotonicTime {
        self.reporting.last_update.map(|(received_at, _)| received_at).unwrap_or_default()
    }

    fn get_recent_update(&self, now: MonotonicTime) -> Option<bool> {
        let (received_at, is_fully_replicated) = self.reporting.last_update?;
        (now - received_at < get_down_timeout(self.get_map()) / 2).then_some(is_fully_replicated)
    }

    /// Returns whether a leader of the controller has answered this node recently.
    pub fn is_controller_reachable(&self, now: MonotonicTime) -> bool {
        self.get_recent_update(now).is_some()
    }

    pub(super) fn is_cluster_available(&self, now: MonotonicTime) -> bool {
        self.is_controller_reachable(now) && self.reporting.is_available
    }

    pub(super) fn is_fully_replicated(&self, now: MonotonicTime) -> bool {
        self.get_recent_update(now) == Some(true)
    }

    pub(super) fn poll_node(&mut self, now: MonotonicTime, node: &dyn LocalNode) {
        let is_fast = now < self.reporting.fast_polls_end_at;
        let fast_interval = FAST_POLL_INTERVAL.max(get_batch_interval(self.get_map())).min(POLL_INTERVAL);
        self.reporting.next_poll_at = now + if is_fast { fast_interval } else { POLL_INTERVAL };

        let mut groups = node.list_led_groups();
        groups.sort_by_key(|group| group.id);
        // A node has two voters while its damaged replica is being replaced.
        for node_ids in
            groups.iter_mut().flat_map(|group| [&mut group.voters, &mut group.healthy_voters, &mut group.full_voters])
        {
            node_ids.sort();
            node_ids.dedup();
        }
        if now < self.reporting.retry_at {
            return;
        }
        let leads_controller = groups.first().is_some_and(|group| group.id == GroupId::CONTROLLER);
        if leads_controller || self.get_map().nodes.len() <= MAX_WATCHING_NODE_COUNT {
            self.start_watch(now);
        }
        if self.is_report_due(now, &groups) {
            let report = Report {
                node: self.config.node.clone(),
                map_position: self.get_map().get_position(),
                membership_position: self.copy.membership_position,
                history: self.describe_history(),
                disk: node.get_disk_space(),
                usage: self.reporting.usage,
                is_stopping: self.reporting.is_stopping,
                groups: groups.clone(),
                removed_nodes: self.copy.removed_nodes.iter().copied().collect(),
            };
            let create_request: fn(_) -> _ = match self.format_version {
                #[cfg(feature = "next-version")]
                crate::next_version::NEXT_FORMAT_VERSION.. => ControllerRequest::NextVersionReport,
                _ => ControllerRequest::Report,
            };
            self.reporting.report_call = Some(self.request_update(&create_request(report)));
            if now - self.reporting.reported_at < self.reporting.report_interval {
                self.reporting.next_early_report_at = now + get_extra_report_interval(self.get_map().nodes.len());
            }
            self.reporting.reported_at = now;
            self.reporting.reported_groups = Some(groups);
        }
    }

    fn is_report_due(&self, now: MonotonicTime, groups: &[LedGroup]) -> bool {
        let reporting = &self.reporting;
        let map = self.get_map();
        let elapsed = now - reporting.reported_at;
        let Some(reported_groups) = &reporting.reported_groups else { return true };
        if reporting.report_call.is_some() && elapsed < REPORT_TIMEOUT.max(get_extra_report_interval(map.nodes.len())) {
            return false;
        }
        let min_increase = f64::from(map.settings.split_limits.write_rate) / 4.0;
        let has_load_risen = sum_load(groups) > 1.25 * sum_load(reported_groups) + min_increase;
        let has_changes = (elapsed >= get_batch_interval(map) && !has_same_state(groups, reported_groups))
            || (elapsed >= RETRY_INTERVAL && has_load_risen);
        if sum_load(groups).max(sum_load(reported_groups)) > reporting.frequent_report_load {
            return has_changes || elapsed >= MIN_REPORT_INTERVAL;
        }
        elapsed >= reporting.report_interval.max(MIN_REPORT_INTERVAL)
            || (has_changes && now >= reporting.next_early_report_at)
    }

    pub(super) fn start_watch(&mut self, now: MonotonicTime) {
        if self.reporting.watch_call.is_none() {
            let node_id = self.config.node.id;
            let map_position = self.get_map().get_position();
            let watch = Watch {
                history: self.describe_history(),
                node_id,
                map_position,
                is_fully_replicated: self.is_fully_replicated(now),
            };
            self.reporting.watch_call = Some(self.request_update(&ControllerRequest::Watch(watch)));
        }
    }

    fn describe_history(&self) -> NodeHistory {
        let (own, map) = (&self.config.node, self.get_map());
        NodeHistory {
            peer_address: own.peer_address.clone(),
            controller_members: map.get_controller_members().to_vec(),
            can_have_replicas: self.has_replicas || (self.is_data_node() && map.nodes.contains_key(&own.id)),
        }
    }

    fn request_update(&mut self, request: &ControllerRequest) -> u64 {
        let call_id = self.allocate_call_id();
        self.reporting.update_calls.insert(call_id);
        let request = request.to_group_request();
        self.outputs.push(AgentOutput::Call {
            call_id,
            group_id: GroupId::CONTROLLER,
            request,
            timeout: GROUP_TIMEOUT,
        });
        call_id
    }

    pub(super) fn handle_update_result(&mut self, now: MonotonicTime, call_id: u64, result: GroupResult) {
        let reporting = &mut self.reporting;
        let is_report = reporting.report_call.take_if(|id| *id == call_id).is_some();
        let is_watch = reporting.watch_call.take_if(|id| *id == call_id).is_some();
        let Some(ControllerResponse::Update(update)) =
            result.ok().as_ref().and_then(ControllerResponse::from_group_response)
        else {
            reporting.reported_groups.take_if(|_| is_report);
            if is_report || is_watch {
                reporting.retry_at =
                    now + RETRY_INTERVAL.max(get_extra_report_interval(self.copy.published.nodes.len()));
            }
            return;
        };
        reporting.last_update = Some((now, update.is_fully_replicated));
        reporting.is_available = update.is_available;
        reporting.report_interval = update.report_interval;
        reporting.frequent_report_load = update.frequent_report_load;
        // A deposed leader answers every watch of a later epoch at once.
        if is_watch && update.map_position.version >= self.copy.published.version {
            reporting.next_poll_at = now;
        }
        self.handle_controller_delta(now, update.map_position, update.delta);
        self.send_invitations(now);
        self.handle_refused_nodes(update.map_position, update.refused_addresses);
        self.reporting.uncreated_groups.extend(update.created_groups);
        self.create_assigned_groups(now);
    }

    pub(super) fn create_assigned_groups(&mut self, now: MonotonicTime) {
        if !self.can_accept_replica() {
            return;
        }
        for group_id in std::mem::take(&mut self.reporting.uncreated_groups) {
            self.outputs.push(AgentOutput::CreateGroup(group_id));
            self.reporting.observe_map_change(now);
        }
    }
}
