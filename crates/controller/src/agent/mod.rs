//! The part of the control plane that runs on every node.
//!
//! Invariant: a node bootstraps a cluster only for an `init` request. Until then, or until a cluster
//! admits it, it has no map and serves nothing, so an emptied node cannot serve an empty database.

mod admission;
mod bootstrap;
mod clocks;
mod gossip;
mod group_recovery;
mod health;
mod history_conflicts;
mod known_nodes;
mod map_copy;
mod operations;
mod replacement_check;
mod reporting;
mod split_brain;
mod stale_restore_guard;
mod tasks;
mod trust_disk;
mod upgrade;

pub(crate) use clocks::ClockReading;

pub use history_conflicts::RollbackConflict;

use crate::messages::{Answer, ControllerResponse, Envelope, NodeDescription, PeerMessage, Query};
use crate::{AgentConfig, AgentOutput, LocalNode, NodeVersions};
use coppicedb_protocol::{
    CatalogResponse, ClusterMap, DecodeError, GroupResponse, GroupResult, MonotonicTime, NodeId, PeerAddress, decode,
    encode, is_same_process,
};
use known_nodes::{DiskState, PeerKind};
use replacement_check::ReplacementCheck;
use rustc_hash::FxHashSet;
pub(crate) use split_brain::{ClusterSummary, Conflict};
use stale_restore_guard::StaleRestoreGuard;
use std::sync::Arc;

/// Joins the cluster, reports to the controller, keeps and spreads the map, and executes admin requests.
///
/// After any call, the node executes [`Self::take_outputs`] and reads [`Self::get_next_tick`] again.
pub struct Agent {
    config: AgentConfig,
    rng: fastrand::Rng,
    /// Differs between the starts of the node.
    process_nonce: u64,
    /// The latest version whose formats the agent may write.
    format_version: u32,
    versions: NodeVersions,
    copy: map_copy::MapCopy,
    /// See [`Self::is_known_by_map`].
    known_node_ids: FxHashSet<NodeId>,
    has_replicas: bool,
    activation: known_nodes::Activation,
    history_conflicts: history_conflicts::HistoryConflicts,
    bootstrap: bootstrap::Bootstrap,
    admission: admission::Admission,
    gossip: gossip::Gossip,
    stale_restore_guard: StaleRestoreGuard,
    replacement_check: ReplacementCheck,
    reporting: reporting::Reporting,
    quorum_monitor: health::QuorumMonitor,
    conflicting_clusters: split_brain::ConflictingClusters,
    zone_count: usize,
    tasks: tasks::Tasks,
    step_filter: clocks::StepFilter,
    /// Messages that the node sent to itself.
    loopback: Vec<Envelope>,
    outputs: Vec<AgentOutput>,
    last_call_id: u64,
}

impl Agent {
    /// Creates an agent from the records of its last [`AgentOutput::Persist`] and [`AgentOutput::PersistChanges`], if
    /// there were any. `seed` must differ between processes.
    pub fn new(
        config: AgentConfig,
        [stored, stored_changes]: [Option<&[u8]>; 2],
        has_controller_replica: bool,
        seed: u64,
        now: MonotonicTime,
    ) -> Result<Self, DecodeError> {
        let stored =
            stored.map(|stored| map_copy::MapCopy::from_stored(stored, stored_changes, config.node.id)).transpose()?;
        // A disk can have been rolled back to the bootstrap map, so an interrupted bootstrap is never resumed.
        let stored = stored.filter(|copy| has_controller_replica || copy.has_controller_version());
        let has_stored_map = stored.is_some();
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut agent = Self {
            // An answer to the previous process must not match a call of this one.
            last_call_id: rng.u64(..1 << 40),
            stale_restore_guard: StaleRestoreGuard::new(seed, has_stored_map, &config.join_addresses),
            replacement_check: if has_stored_map { ReplacementCheck::new(&config, now) } else { Default::default() },
            step_filter: clocks::StepFilter::new((config.read_unix_seconds)(), now),
            config,
            rng,
            process_nonce: seed,
            format_version: 0,
            versions: NodeVersions { release: env!("CARGO_PKG_VERSION").into(), ..NodeVersions::default() },
            copy: stored.unwrap_or_default(),
            known_node_ids: FxHashSet::default(),
            has_replicas: has_controller_replica,
            activation: known_nodes::Activation::default(),
            history_conflicts: history_conflicts::HistoryConflicts::default(),
            bootstrap: bootstrap::Bootstrap::new(now, !has_stored_map),
            admission: admission::Admission::default(),
            gossip: gossip::Gossip::new(now, has_stored_map),
            reporting: reporting::Reporting::default(),
            quorum_monitor: health::QuorumMonitor::default(),
            conflicting_clusters: split_brain::ConflictingClusters::default(),
            zone_count: 0,
            tasks: tasks::Tasks::default(),
            loopback: Vec::new(),
            outputs: Vec::new(),
        };
        if has_stored_map {
            agent.publish_map(now);
        }
        Ok(agent)
    }

    /// Returns the map of the latest [`AgentOutput::PublishMap`], or an empty one.
    pub fn get_map(&self) -> &Arc<ClusterMap> {
        &self.copy.published
    }

    /// Returns what the node must do.
    pub fn take_outputs(&mut self) -> Vec<AgentOutput> {
        std::mem::take(&mut self.outputs)
    }

    /// Receives the message of another node's [`AgentOutput::Send`]. A malformed one is ignored. `has_same_history`
    /// says whether its frame shows that one of the two nodes' maps descends from the other.
    pub fn handle_message(&mut self, now: MonotonicTime, node: &dyn LocalNode, message: &[u8], has_same_history: bool) {
        match decode(message) {
            Ok(envelope) => self.handle_envelope(now, node, envelope, has_same_history),
            Err(error) => tracing::debug!(%error, size_bytes = message.len(), "ignoring a malformed agent message"),
        }
    }

    /// Receives the result of an [`AgentOutput::Call`].
    pub fn handle_call_result(&mut self, now: MonotonicTime, call_id: u64, result: GroupResult) {
        if self.reporting.update_calls.remove(&call_id) {
            self.handle_update_result(now, call_id, result);
        } else if !self.quorum_monitor.finish_probe(now, call_id, &result) {
            self.finish_call(now, call_id, result.ok().map(tasks::Reply::Group));
        }
    }

    /// Decodes the response to [`crate::encode_catalog_request`], and fetches the map version that it reflects.
    pub fn handle_catalog_response(&mut self, now: MonotonicTime, response: GroupResponse) -> Option<CatalogResponse> {
        let ControllerResponse::Catalog { response, map_version } = ControllerResponse::from_group_response(&response)?
        else {
            return None;
        };
        if map_version > self.get_map().version {
            self.start_watch(now);
        }
        Some(response)
    }

    /// Runs timers.
    pub fn handle_tick(&mut self, now: MonotonicTime, node: &dyn LocalNode) {
        for envelope in std::mem::take(&mut self.loopback) {
            self.handle_envelope(now, node, envelope, true);
        }
        if now >= self.gossip.next_ping_at {
            self.send_discovery_pings(now);
            self.send_probes();
            self.spread_removals(now, node);
            self.notify_own_shards();
            self.probe_join_addresses(now);
        }
        if self.is_in_cluster() && now >= self.reporting.next_poll_at {
            self.poll_node(now, node);
            self.check_quorum(now, node);
        }
        self.persist_if_due(now);
        self.run_task_timers(now);
    }

    /// Returns the time at which [`Self::handle_tick`] is due.
    pub fn get_next_tick(&self) -> MonotonicTime {
        if !self.loopback.is_empty() {
            return MonotonicTime::default();
        }
        let next_poll = self.is_in_cluster().then_some(self.reporting.next_poll_at);
        next_poll.into_iter().chain(self.tasks.get_next_timer()).fold(self.gossip.next_ping_at, MonotonicTime::min)
    }

    fn is_in_cluster(&self) -> bool {
        self.get_map().cluster_id != 0
    }

    fn allocate_call_id(&mut self) -> u64 {
        self.last_call_id += 1;
        self.last_call_id
    }

    fn send_message(&mut self, address: PeerAddress, body: PeerMessage) {
        let envelope = Envelope {
            sender_id: self.config.node.id,
            sender_address: self.config.node.peer_address.clone(),
            cluster_id: self.get_map().cluster_id,
            map_version: if self.can_admit(&address) { self.copy.get_shared_version() } else { 0 },
            is_from_gateway: self.is_in_gateway_process(&self.config.node),
            body,
        };
        if address == envelope.sender_address {
            self.loopback.push(envelope);
        } else {
            let needs_reply = matches!(envelope.body, PeerMessage::Query { .. });
            self.outputs.push(AgentOutput::Send { address, message: encode(&envelope), needs_reply });
        }
    }

    fn handle_envelope(
        &mut self,
        now: MonotonicTime,
        node: &dyn LocalNode,
        envelope: Envelope,
        has_same_history: bool,
    ) {
        let Envelope { sender_id, sender_address: address, cluster_id, map_version, is_from_gateway, body } = envelope;
        let own_cluster_id = self.get_map().cluster_id;
        let is_same_cluster = cluster_id == own_cluster_id && cluster_id != 0;
        if is_same_cluster {
            self.observe_address(now, sender_id, &address);
        } else if own_cluster_id == 0 {
            self.bootstrap.observe_contact(now, &address, cluster_id);
        } else if cluster_id != 0 {
            return self.handle_foreign_message(now, address, body);
        }
        let kind = self.classify_peer(node, sender_id, &address, is_from_gateway);
        let is_probe_reply = matches!(body, PeerMessage::ProbeReply { .. });
        match body {
            PeerMessage::Hello { mut needs_reply } => {
                if is_same_cluster && !self.get_map().nodes.contains_key(&sender_id) {
                    self.forward_removals(address.clone());
                    // No member pings a node that has left the map, although its own copy may still list it.
                    needs_reply |= map_version < self.copy.get_shared_version();
                }
                if needs_reply && !self.can_admit(&address) {
                    self.refuse_waiting_node(address.clone());
                } else if needs_reply && self.is_in_cluster() {
                    self.send_message(address.clone(), PeerMessage::Hello { needs_reply: false });
                } else if needs_reply && let Some(delay) = self.bootstrap.get_ping_delay() {
                    self.send_message(address.clone(), PeerMessage::DelayPing(delay));
                }
            }
            PeerMessage::DelayPing(delay) => self.delay_ping(now, delay),
            PeerMessage::Probe { nonce, address: probed_address } => {
                self.answer_probe(address.clone(), nonce, probed_address);
            }
            PeerMessage::ProbeReply { address: probed_address, .. } if own_cluster_id == 0 => {
                self.admission.record_answer(now, probed_address, cluster_id);
            }
            PeerMessage::ProbeReply { nonce, address: probed_address, has_other_data_node } => {
                self.replacement_check.record_answer(&probed_address, is_same_cluster);
                let can_show_growth = map_version > self.get_map().version && (has_other_data_node || !is_from_gateway);
                self.handle_probe_reply(&address, can_show_growth, nonce, probed_address);
            }
            PeerMessage::Release { cluster_id } => self.bootstrap.release_reservation(cluster_id),
            PeerMessage::Standalone => self.log_refusal(&address),
            PeerMessage::Conflict { cluster_id, conflict } if is_same_cluster => {
                self.record_conflict(now, cluster_id, conflict, true)
            }
            PeerMessage::OtherCluster { .. } | PeerMessage::Conflict { .. } => {}
            PeerMessage::Join { has_weak_evidence } => {
                self.answer_join(now, (sender_id, kind), address.clone(), has_weak_evidence)
            }
            PeerMessage::JoinRefusal(reason) => {
                self.gossip.finish_pull(now);
                return self.admission.log_refusal(now, &address, &reason);
            }
            PeerMessage::PullMap { .. } if !self.can_share_map(sender_id) => {}
            PeerMessage::PullMap { known_position } => self.answer_pull(kind, address.clone(), known_position),
            PeerMessage::Map(delta) => {
                // A shard gives a new shard its map without asking the controller, so that map can be an old copy.
                if own_cluster_id == 0 && is_same_process(&address, &self.config.node.peer_address) {
                    self.copy.state = DiskState::Active;
                }
                self.handle_peer_delta(now, node, kind, delta);
            }
            PeerMessage::Activate(position) => self.handle_activation_request(now, address.clone(), position),
            PeerMessage::Activated(delta) => {
                delta.into_iter().for_each(|delta| self.handle_peer_delta(now, node, PeerKind::Known, delta));
                self.activate_shard(now);
            }
            PeerMessage::OldCopy if is_same_cluster && is_same_process(&address, &self.config.node.peer_address) => {
                self.mark_as_old_copy();
            }
            PeerMessage::RegistrationRefusal(position) if is_same_cluster => {
                self.handle_registration_refusal(now, position);
            }
            PeerMessage::OldCopy | PeerMessage::RegistrationRefusal(_) => {}
            PeerMessage::Query { call_id, query } => {
                let answer = match query {
                    Query::Reserve { cluster_id } => Some(self.answer_reservation(now, &address, cluster_id)),
                    _ if !is_same_cluster => None,
                    Query::Describe => {
                        let mut answer = self.describe_node(now, node);
                        // The node's leaders refuse the requests of such a sender.
                        if let Answer::Description(description) = &mut answer
                            && kind == PeerKind::UnknownDataNode
                            && !has_same_history
                        {
                            description.groups.clear();
                        }
                        Some(answer)
                    }
                    Query::DescribeSurvivors => Some(self.describe_survivors(now, node)),
                    Query::StartChecksums(group_ids) => {
                        let groups = node.list_led_groups().into_iter().filter(|group| group_ids.contains(&group.id));
                        self.outputs.extend(groups.map(|group| AgentOutput::StartChecksum(group.id)));
                        Some(self.describe_node(now, node))
                    }
                    Query::ReadClock => Some(self.read_clock(now)),
                    // The other queries are an operator's decisions, which hold only in their own history.
                    _ if kind == PeerKind::UnknownDataNode && self.is_data_node() => None,
                    _ if kind != PeerKind::Known && !has_same_history => None,
                    Query::RecoverGroup { group_id, last_position } => {
                        self.recover_local_group(group_id, last_position);
                        Some(self.describe_node(now, node))
                    }
                    Query::TrustDisk { process_nonce } => {
                        if process_nonce == self.process_nonce {
                            self.trust_stored_map();
                            self.outputs.push(AgentOutput::TrustDisk);
                        }
                        Some(self.describe_node(now, node))
                    }
                    Query::Remove(node_ids) => {
                        self.remove_nodes(now, node_ids, address.clone(), call_id);
                        None
                    }
                };
                if let Some(answer) = answer {
                    self.send_message(address.clone(), PeerMessage::Answer { call_id, answer });
                }
            }
            PeerMessage::Answer { call_id, answer } => self.finish_call(now, call_id, Some(tasks::Reply::Node(answer))),
        }
        if self.is_in_cluster() {
            self.pull_map(now, &address, map_version, kind);
        } else if map_version > 0 {
            self.request_admission(now, &address, cluster_id, !is_probe_reply);
        }
    }

    fn describe_node(&self, now: MonotonicTime, node: &dyn LocalNode) -> Answer {
        let is_old_copy = self.is_old_copy();
        let mut awaited_known_nodes = self.list_awaited_known_nodes(now);
        awaited_known_nodes.extend(self.find_newer_unknown_node(now).map(|_| self.config.node.id));
        Answer::Description(NodeDescription {
            node_id: self.config.node.id,
            is_clock_unsynchronized: self.is_clock_unsynchronized(),
            disk: node.get_disk_space(),
            groups: if is_old_copy { Vec::new() } else { node.list_led_groups() },
            replicas: if is_old_copy { Vec::new() } else { node.list_replicas() },
            is_old_copy,
            process_nonce: self.process_nonce,
            map_version: self.get_map().version,
            disk_objection: (node.find_disk_objection())
                .or_else(|| is_old_copy.then(|| "it is a copy from before the cluster grew".into())),
            awaited_known_nodes,
            degradation: self.config.node.degradation,
            versions: self.versions.clone(),
        })
    }
}
