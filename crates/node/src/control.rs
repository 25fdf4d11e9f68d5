//! Connects the control plane's agent to the replicas and the router, and forwards catalog requests.

use crate::calls::CallOrigin;
use crate::expiry::TIME_REQUEST_TOKEN;
use crate::groups::{LedGroups, apply_placement};
use crate::message::Message;
use crate::node::Node;
use crate::stalls::StallMonitor;
use coppicedb_controller::{
    Agent, AgentOutput, DAMAGED_SURVIVOR_FORMAT_VERSION, DiskSpace, HostedReplica, LedGroup, LocalNode,
    encode_catalog_request,
};
use coppicedb_protocol::{
    AMBIGUOUS_CALL_REASON, CallIdentity, CatalogRequest, CatalogResponse, ClientError, ClientRequest, ClientResponse,
    ClientResult, ClusterMap, DecodeError, Effect, GroupError, GroupId, GroupResult, Limit, MonotonicTime, NodeId,
    decode, encode,
};
use coppicedb_replica::{GroupStatus, ReplicaHost};
use std::{collections::BTreeSet, sync::Arc};

/// The node record under which the agent's state is stored.
pub(crate) const AGENT_RECORD_KEY: &str = "agent";
/// The node record of [`AgentOutput::PersistChanges`].
pub(crate) const MAP_CHANGES_RECORD_KEY: &str = "map-changes";
const JOIN_RECORD_KEY: &str = "join";

/// Returns `None` if the local replica has lost keys without which its group cannot be recovered.
fn build_recovery_effects(
    host: &ReplicaHost,
    group_id: GroupId,
    controller_effect: Option<Effect>,
) -> Option<Vec<Effect>> {
    let lost_ranges = host.list_lost_ranges(group_id);
    if group_id == GroupId::CONTROLLER {
        return lost_ranges.is_empty().then(|| Vec::from_iter(controller_effect));
    }
    let can_delete_items = host.get_storage().get_format_versions().active >= DAMAGED_SURVIVOR_FORMAT_VERSION;
    (lost_ranges.is_empty() || can_delete_items).then(|| coppicedb_partition::build_recovery_effects(lost_ranges))?
}

struct LocalView<'a> {
    host: &'a ReplicaHost,
    groups: &'a LedGroups,
    stalls: &'a StallMonitor,
    now: MonotonicTime,
}

impl LocalNode for LocalView<'_> {
    fn list_led_groups(&self) -> Vec<LedGroup> {
        let describe_group = |(id, load)| {
            let status = self.host.get_status(id).filter(|_| self.host.is_leader(id))?;
            let GroupStatus { term, voters, intact_voters, full_voters, .. } = status;
            Some(LedGroup { id, term, voters, healthy_voters: intact_voters, full_voters, load })
        };
        let mut groups: Vec<_> = self.groups.iterate_loads(self.now).filter_map(describe_group).collect();
        groups.sort_unstable_by_key(|group| group.id);
        groups
    }

    fn list_replicas(&self) -> Vec<HostedReplica> {
        let describe_replica = |group_id| {
            let awaited_nodes = self.host.get_status(group_id)?.awaited_nodes;
            Some(HostedReplica {
                group_id,
                awaited_nodes,
                is_stalled: self.stalls.is_stalled(group_id),
                checksum: self.host.get_latest_checksum(group_id),
                is_hashing: self.host.is_hashing(group_id),
                survivor: self.host.describe_survivor(group_id)?,
            })
        };
        self.host.list_groups().into_iter().filter_map(describe_replica).collect()
    }

    fn can_recover_damaged_replica(&self, group_id: GroupId) -> bool {
        build_recovery_effects(self.host, group_id, None).is_some()
    }

    fn leads_with_irreparable_loss(&self, group_id: GroupId) -> bool {
        self.host.leads_with_irreparable_loss(group_id)
    }

    fn list_replica_peers(&self) -> BTreeSet<NodeId> {
        self.host.list_replica_peers()
    }

    fn find_disk_objection(&self) -> Option<String> {
        self.host.find_disk_objection().map(|objection| objection.to_string())
    }

    fn get_disk_space(&self) -> DiskSpace {
        let statistics = self.host.get_storage().get_statistics();
        DiskSpace {
            capacity_bytes: statistics.total_disk_bytes,
            free_bytes: statistics.free_disk_bytes,
            used_bytes: statistics.used_disk_bytes,
            has_kept_store: statistics.has_kept_store,
            is_refusing_copies: self.host.iterate_refused_copies().next().is_some(),
        }
    }
}

impl Node {
    pub(crate) fn store_join_addresses(&mut self) -> Result<(), DecodeError> {
        let record = self.host.get_node_record(JOIN_RECORD_KEY).filter(|_| self.host.is_rejoining());
        let earlier_addresses = record.map(|record| decode(record)).transpose()?.unwrap_or_default();
        let addresses = self.agent.merge_join_addresses(earlier_addresses);
        self.host.set_node_record(JOIN_RECORD_KEY, Some(encode(&addresses)));
        Ok(())
    }

    /// Calls the agent and executes what it asks for.
    pub(crate) fn run_agent(&mut self, action: impl FnOnce(&mut Agent, MonotonicTime, &dyn LocalNode)) {
        self.call_agent(action);
        self.execute_agent_outputs();
    }

    /// The caller must then call [`Self::execute_agent_outputs`].
    pub(crate) fn call_agent(&mut self, action: impl FnOnce(&mut Agent, MonotonicTime, &dyn LocalNode)) {
        self.publish_format_versions();
        self.agent.set_has_replicas(self.host.has_replicas());
        action(
            &mut self.agent,
            self.now,
            &LocalView { host: &self.host, groups: &self.groups, stalls: &self.stalls, now: self.now },
        );
    }

    pub(crate) fn execute_agent_outputs(&mut self) {
        self.host.allow_leading_alone(self.agent.can_lead_alone());
        self.host.allow_finishing_rejoin(self.agent.can_finish_rejoin());
        self.host.allow_first_replica(self.agent.can_accept_replica());
        self.host.set_placement_time(self.agent.get_map_time());
        for output in self.agent.take_outputs() {
            match output {
                AgentOutput::Send { address, message, needs_reply } => {
                    if self.admit_agent_output(&address) {
                        self.peers.network.send_to_address(address, &<Message>::Agent(message), needs_reply);
                    }
                }
                AgentOutput::SuspectPath(address) => self.peers.network.suspect_path(&address),
                AgentOutput::Call { call_id, group_id, request, timeout } => {
                    self.start_call(CallOrigin::Agent { call_id }, group_id, request, Some(self.now + timeout));
                }
                AgentOutput::PublishMap(map) => self.apply_map(map),
                AgentOutput::Persist(record) => {
                    self.unsynced_agent_record = Some(self.host.set_node_record(AGENT_RECORD_KEY, Some(record)));
                }
                AgentOutput::PersistChanges(record) => {
                    self.host.set_node_record(MAP_CHANGES_RECORD_KEY, Some(record));
                }
                AgentOutput::CreateGroup(group_id) => self.host.create_group(group_id),
                AgentOutput::StartChecksum(group_id) => drop(self.host.begin_checksum(group_id)),
                AgentOutput::RaiseFormatVersion(version) => self.raise_format_version(version),
                AgentOutput::TrustDisk => drop(self.host.trust_disk()),
                AgentOutput::RecoverGroup { group_id, last_position, controller_effect } => {
                    if let Some(effects) = build_recovery_effects(&self.host, group_id, controller_effect) {
                        self.host.recover_group(group_id, last_position, effects);
                    }
                }
                AgentOutput::AdminResponse { request_id: TIME_REQUEST_TOKEN, result } => {
                    self.handle_expiry_time(result)
                }
                AgentOutput::AdminResponse { request_id, result } => self.admin_responses.push((request_id, result)),
            }
        }
    }

    pub(crate) fn tick_agent(&mut self) {
        if self.unsynced_agent_record.take_if(|sequence| self.host.is_synced(*sequence)).is_some() {
            self.run_agent(|agent, now, _| agent.handle_persisted(now));
        }
        if self.now >= self.agent.get_next_tick() {
            self.groups.account_for_records(&mut self.host);
            self.stalls.check_groups(self.now, &self.host, &self.map);
            self.run_agent(|agent, now, node| agent.handle_tick(now, node));
            self.renew_expiry_permit();
        }
    }

    /// Tells the replicas which nodes are degraded, and the agent whether this one is.
    pub(crate) fn publish_degradation(&mut self) {
        self.host.set_degraded_nodes(self.slowness.list_degraded_nodes(self.get_node_id()));
        self.agent.set_condition(self.slowness.get_degradation(), self.slowness.get_usage());
    }

    pub(crate) fn apply_map(&mut self, map: Arc<ClusterMap>) {
        let previous_position = self.map.get_position();
        if previous_position.epoch_id.is_some() && !map.descends_from(previous_position) {
            self.router.clear_routes();
            // A deposed leader of the controller can replace the map with an ancestor.
            if !self.map.descends_from(map.get_position()) {
                self.router.abandon_requests(self.now);
                self.peers.network.discard_unsent_frames();
            }
        }
        self.router.apply_map(&map, self.now);
        self.recreated_tables.apply_map(&map, self.now);
        self.peers.network.apply_map(map.clone());
        if let Some(node) = map.nodes.get(&self.get_node_id()) {
            self.slowness.apply_map(&map, node.process_id);
        }
        self.host.set_locations(map.clone());
        self.host.set_removed_nodes(self.agent.iterate_removed_nodes());
        let local_nodes = map.nodes.values().filter(|node| self.agent.is_in_own_process(node));
        self.host.set_local_nodes(local_nodes.map(|node| node.id));
        for group_id in self.host.list_groups() {
            apply_placement(&mut self.host, &map, group_id);
        }
        self.map = map;
    }

    pub(crate) fn start_catalog_request(&mut self, token: u64, request: CatalogRequest, deadline: MonotonicTime) {
        if let Err(overload) = self.check_call_count(Limit::TableOperations) {
            return self.router.refuse_request(token, &ClientRequest::Catalog(request), overload);
        }
        let origin = CallOrigin::Catalog { token, call: request.get_call() };
        self.start_call(origin, GroupId::CONTROLLER, encode_catalog_request(request), Some(deadline));
    }

    /// Returns the controller's response, or `None` after an error.
    pub(crate) fn decode_catalog_result(&mut self, result: GroupResult) -> Option<CatalogResponse> {
        let mut response = None;
        self.run_agent(|agent, now, _| {
            response = result.ok().and_then(|response| agent.handle_catalog_response(now, response));
        });
        response
    }

    pub(crate) fn finish_catalog_request(&mut self, token: u64, call: Option<CallIdentity>, result: GroupResult) {
        const REASON: &str = "the controller did not answer before the deadline";
        let is_maybe_executed = matches!(result, Ok(_) | Err(GroupError::Unknown));
        let is_maybe_applied = call.is_some_and(|call| is_maybe_executed || call.is_possible_retry());
        let response = self.decode_catalog_result(result);
        if response == Some(CatalogResponse::AmbiguousCall) {
            return self.respond(token, Err(ClientError::Unknown(AMBIGUOUS_CALL_REASON.into())));
        }
        let error =
            if is_maybe_applied { ClientError::Unknown(REASON.into()) } else { ClientError::Refused(REASON.into()) };
        self.respond(token, response.map(ClientResponse::Catalog).ok_or(error));
    }

    pub(crate) fn respond(&mut self, token: u64, result: ClientResult) {
        self.router.push_response(token, result);
    }
}
