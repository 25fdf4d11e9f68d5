//! Decides whether a load balancer should send requests to this node.
//!
//! A node is ready while it has recent evidence that it reaches the quorum of at least one data group. One group is
//! enough, so a group without a quorum ejects no gateway. A node that leads a group with a quorum sends no probe.
//!
//! A node without a controller, or whose map has many nodes down, can be on the small side of a partition. It also
//! surveys a sample of the groups, and is not ready while most of them do not answer.

use super::Agent;
use crate::{AgentOutput, Health, LocalNode};
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, GroupId, GroupRequest, GroupResult, MonotonicTime, NodeState};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than the replacement of a silent leader plus `CHECK_INTERVAL`.
const EVIDENCE_TIMEOUT: Duration = Duration::from_secs(5);
/// The random groups that a check probes if no group answered the previous one.
const SEARCH_GROUP_COUNT: usize = 3;
const SURVEY_GROUP_COUNT: usize = 16;
/// A node is not ready after this many consecutive surveys in which most groups did not answer. One can span elections.
const MAX_FAILED_SURVEY_COUNT: u32 = 2;

/// Probes of random groups that start together.
#[derive(Default)]
struct Survey {
    pending_call_ids: BTreeSet<u64>,
    group_count: usize,
    answer_count: usize,
}

/// The evidence that the node reaches a data group's quorum.
#[derive(Default)]
pub(super) struct QuorumMonitor {
    confirmed_at: Option<MonotonicTime>,
    next_check_at: MonotonicTime,
    /// A group that has answered since the last check.
    responsive_group: Option<GroupId>,
    /// The probes in flight, by call id.
    probes: BTreeMap<u64, GroupId>,
    survey: Survey,
    failed_survey_count: u32,
}

impl QuorumMonitor {
    /// Returns whether `call_id` belongs to a probe.
    pub fn finish_probe(&mut self, now: MonotonicTime, call_id: u64, result: &GroupResult) -> bool {
        let Some(group_id) = self.probes.remove(&call_id) else { return false };
        if result.is_ok() {
            self.confirmed_at = Some(now);
            self.responsive_group = Some(group_id);
        }
        let Survey { pending_call_ids, group_count, answer_count } = &mut self.survey;
        if pending_call_ids.remove(&call_id) {
            *answer_count += usize::from(result.is_ok());
            if 2 * *answer_count >= *group_count {
                self.failed_survey_count = 0;
            } else if pending_call_ids.is_empty() {
                self.failed_survey_count += 1;
            }
        }
        true
    }

    fn has_evidence(&self, now: MonotonicTime) -> bool {
        self.confirmed_at.is_some_and(|confirmed_at| now - confirmed_at < EVIDENCE_TIMEOUT)
    }
}

impl Agent {
    /// Returns the node's own view of its health.
    pub fn get_health(&self, now: MonotonicTime) -> Health {
        let problem = self.describe_problem(now);
        Health {
            node_id: self.config.node.id,
            is_in_cluster: self.is_in_cluster(),
            is_ready: problem.is_none(),
            is_fully_replicated: problem.is_none() && self.is_fully_replicated(now),
            map_version: self.get_map().version,
            problem,
            degradation: self.config.node.degradation,
        }
    }

    fn describe_problem(&self, now: MonotonicTime) -> Option<String> {
        let map = self.get_map();
        let state = map.nodes.get(&self.config.node.id).map(|node| node.state);
        let has_joined = state.is_some() && map.tables.contains_key(&TableId::LEDGER);
        Some(if !self.is_in_cluster() {
            "the node is waiting for `coppice init`, or for a cluster at its --join addresses".into()
        } else if let Some(problem) = self.find_history_problem() {
            format!("the node is not in use: {problem}")
        } else if state == Some(NodeState::Removed) {
            "the node was removed from the cluster; start it with an empty data directory".into()
        } else if !has_joined && self.is_controller_reachable(now) {
            "the node is joining the cluster".into()
        } else if let Some(address) = self.find_preferred_cluster(now) {
            format!("`coppice init` ran twice, and the cluster of the node at {address} serves instead of this one")
        } else if !has_joined || !self.quorum_monitor.has_evidence(now) {
            "the node reaches no data group's quorum; check its peers, the network and --cluster-key-file".into()
        } else if self.quorum_monitor.failed_survey_count >= MAX_FAILED_SURVEY_COUNT {
            "the node reaches the quorums of fewer than half of the data groups; check its peers and the network".into()
        } else {
            return None;
        })
    }

    /// Logs a warning when the cluster comes to have exactly two zones.
    pub(super) fn check_zone_count(&mut self) {
        let nodes = self.copy.published.nodes.values();
        let nodes = nodes.filter(|node| node.state != NodeState::Removed && !node.is_gateway_only);
        let zones: BTreeSet<_> = nodes.map(|node| &node.zone).collect();
        if zones.len() == 2 && self.zone_count != 2 {
            tracing::warn!(?zones, "the loss of one of only two zones stops some groups; use three zones, or one");
        }
        self.zone_count = zones.len();
    }

    pub(super) fn check_quorum(&mut self, now: MonotonicTime, node: &dyn LocalNode) {
        let map = self.get_map().clone();
        if now < self.quorum_monitor.next_check_at || !map.tables.contains_key(&TableId::LEDGER) {
            return;
        }
        self.quorum_monitor.next_check_at = now + CHECK_INTERVAL;
        self.survey_groups(now, &map);
        let mut data_groups = node.list_led_groups().into_iter().filter(|group| group.id != GroupId::CONTROLLER);
        if data_groups.any(|group| 2 * group.healthy_voters.len() > group.voters.len()) {
            self.quorum_monitor.confirmed_at = Some(now);
            return;
        }
        let group_ids = match self.quorum_monitor.responsive_group.take() {
            Some(group_id) => vec![group_id],
            None => {
                self.rng.choose_multiple(map.iterate_active_data_groups().map(|group| group.id), SEARCH_GROUP_COUNT)
            }
        };
        for group_id in group_ids {
            self.send_quorum_probe(group_id);
        }
    }

    /// Returns the id of the call.
    fn send_quorum_probe(&mut self, group_id: GroupId) -> u64 {
        let call_id = self.allocate_call_id();
        self.quorum_monitor.probes.insert(call_id, group_id);
        let timeout = EVIDENCE_TIMEOUT / 2;
        self.outputs.push(AgentOutput::Call { call_id, group_id, request: GroupRequest::Ping, timeout });
        call_id
    }

    fn survey_groups(&mut self, now: MonotonicTime, map: &ClusterMap) {
        let nodes = map.nodes.values().filter(|node| node.state != NodeState::Removed && !node.is_gateway_only);
        let down_count = nodes.clone().filter(|node| node.state == NodeState::Down).count();
        if self.is_controller_reachable(now) && 2 * down_count < nodes.count() {
            self.quorum_monitor.survey = Survey::default();
            self.quorum_monitor.failed_survey_count = 0;
        } else if self.quorum_monitor.survey.pending_call_ids.is_empty() {
            let group_ids = map.iterate_active_data_groups().map(|group| group.id);
            let group_ids = self.rng.choose_multiple(group_ids, SURVEY_GROUP_COUNT);
            let pending_call_ids = group_ids.iter().map(|&group_id| self.send_quorum_probe(group_id)).collect();
            self.quorum_monitor.survey = Survey { pending_call_ids, group_count: group_ids.len(), answer_count: 0 };
        }
    }
}
