//! The steps of [`crate::AdminRequest::RecoverGroups`]: a survey of all nodes, the command to each survivor, and the wait
//! for each group's report. The indexes are then rebuilt, and the streams replaced.
//!
//! Invariant: no replica changes without the operator's consent, or unless every group without a leader can be recovered.

use super::Agent;
use super::operations::{Descriptions, Operation, Step, StepResult};
use super::tasks::{Reply, Target};
use crate::admin::lost_groups::{Survey, Survivor, find_survivors};
use crate::controller::build_recovery_effect;
use crate::messages::{Answer, ControllerRequest, ControllerResponse, PeerMessage, Query, encode_catalog_request};
use crate::{
    AdminError, AdminResponse, AgentOutput, DAMAGED_SURVIVOR_FORMAT_VERSION, GroupRecovery, HostedReplica, LocalNode,
    RecoveredGroup,
};
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, GroupCommand, GroupId, GroupRequest, GroupResponse, LogIndex,
    LossReport, MonotonicTime, NodeId, PeerAddress, RecoveryProgress, StreamChange, TableChange, TableSettings, Term,
    decode, format_shard_address, parse_shard_address,
};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// Long enough for an election, a rejoin and the spread of a map.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(8);
/// A process that has not reached the controller gives the running nodes that its map lacks this long to make contact.
const CONTACT_TIMEOUT: Duration = Duration::from_secs(4);
const SETTLEMENT_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(300);
/// It names no address, because the operator must not copy the list from a map that can be old.
const MISSING_ADDRESSES_PROBLEM: &str = "the controller is lost, so nodes with newer replicas can have joined without \
    this node's knowledge; add --remaining-nodes with the --advertise address of every data node that still has its data, \
    from your own records. All other nodes count as lost";

enum Phase {
    /// The answers are those of the last round, or `None` after a wait.
    Survey(Option<Survey>),
    /// The nodes of the survivors that have not accepted the command yet.
    Restart(BTreeSet<NodeId>),
    Settlement {
        has_polled: bool,
        progress: BTreeMap<GroupId, RecoveryProgress>,
    },
    /// The controller is asked for `pending_count` further rebuilds of indexes and replacements of streams.
    FeedRepair {
        response: GroupRecovery,
        pending_count: usize,
        /// The reason of each refusal.
        refusals: Vec<String>,
    },
}

pub(super) struct RecoveryRun {
    group_ids: BTreeSet<GroupId>,
    accepts_data_loss: bool,
    remaining_addresses: BTreeSet<PeerAddress>,
    deadline: MonotonicTime,
    phase: Phase,
    /// The nodes to which the survey has sent this node's pending removals.
    notified_ids: BTreeSet<NodeId>,
}

fn join_ids<'a>(group_ids: impl IntoIterator<Item = &'a GroupId>) -> String {
    Vec::from_iter(group_ids.into_iter().map(ToString::to_string)).join(" ")
}

fn describe_repetition(group_ids: &BTreeSet<GroupId>) -> String {
    format!("finish with `coppice admin recover-group --accept-data-loss {}`", join_ids(group_ids))
}

impl RecoveryRun {
    pub fn new(
        now: MonotonicTime,
        group_ids: BTreeSet<GroupId>,
        accepts_data_loss: bool,
        remaining_addresses: BTreeSet<PeerAddress>,
    ) -> Box<Self> {
        let (deadline, phase) = (now + SURVEY_TIMEOUT, Phase::Survey(None));
        Box::new(Self {
            group_ids,
            accepts_data_loss,
            remaining_addresses,
            deadline,
            phase,
            notified_ids: BTreeSet::new(),
        })
    }

    pub fn add_reply(&mut self, target: &Target, reply: Reply) {
        match (&mut self.phase, target, reply) {
            (Phase::Survey(Some(survey)), _, Reply::Node(Answer::Description(description))) => {
                survey.descriptions.insert(description.node_id, description);
            }
            (
                Phase::Survey(Some(survey)),
                _,
                Reply::Node(Answer::Survivors { description, recoverable_group_ids, led_group_ids }),
            ) => {
                survey.damaged_leaders.extend(led_group_ids.into_iter().map(|id| (id, description.node_id)));
                survey
                    .recoverable_replicas
                    .extend(recoverable_group_ids.into_iter().map(|id| (description.node_id, id)));
                survey.descriptions.insert(description.node_id, description);
            }
            (Phase::Restart(node_ids), _, Reply::Node(Answer::Description(description))) => {
                node_ids.remove(&description.node_id);
            }
            (Phase::Settlement { progress, .. }, Target::Group(GroupId::CONTROLLER, _), Reply::Group(_)) => {
                progress.insert(GroupId::CONTROLLER, RecoveryProgress::Finished(LossReport::default()));
            }
            (
                Phase::Settlement { progress, .. },
                Target::Group(id, _),
                Reply::Group(GroupResponse::Internal(payload)),
            ) => {
                progress.extend(decode(&payload).map(|state| (*id, state)));
            }
            (Phase::FeedRepair { pending_count, refusals, .. }, _, Reply::Group(response)) => {
                let Some(ControllerResponse::Catalog { response, .. }) =
                    ControllerResponse::from_group_response(&response)
                else {
                    return;
                };
                match response {
                    // A table that is in use is in deletion.
                    CatalogResponse::Table(_) | CatalogResponse::NotFound | CatalogResponse::InUse => {
                        *pending_count -= 1
                    }
                    CatalogResponse::Invalid(reason) => refusals.push(reason),
                    _ => {}
                }
            }
            _ => {}
        }
    }

    /// Returns why the operator's request does not cover the recovery from `survivors`.
    fn find_refusal(&self, survivors: &BTreeMap<GroupId, Survivor>) -> Option<String> {
        let lost_ids = join_ids(survivors.keys());
        let lacks_addresses = survivors.contains_key(&GroupId::CONTROLLER) && self.remaining_addresses.is_empty();
        if survivors.is_empty() {
            self.group_ids.is_empty().then(|| "every group has a leader, so there is nothing to recover".into())
        } else if !self.group_ids.is_empty() && survivors.keys().any(|id| !self.group_ids.contains(id)) {
            Some(format!("these groups are lost, and can only be recovered together: {lost_ids}"))
        } else if !self.accepts_data_loss {
            let describe_survivor = |(id, Survivor { node_id, is_intact, .. }): (_, &Survivor)| {
                format!("group {id} from node {node_id}{}", if *is_intact { "" } else { " without its damaged items" })
            };
            Some(format!(
                "nothing has changed; with --accept-data-loss, this command restarts {}. Acknowledged writes that those \
                 replicas lack are then lost permanently, and their transactions can be half applied{}",
                Vec::from_iter(survivors.iter().map(describe_survivor)).join(", "),
                if lacks_addresses { format!("; {MISSING_ADDRESSES_PROBLEM}") } else { String::new() }
            ))
        } else {
            lacks_addresses.then(|| format!("nothing has changed; {MISSING_ADDRESSES_PROBLEM}"))
        }
    }
}

impl Agent {
    pub(super) fn describe_survivors(&self, now: MonotonicTime, node: &dyn LocalNode) -> Answer {
        match self.describe_node(now, node) {
            Answer::Description(description) => {
                let damaged_replicas = description.replicas.iter().filter(|replica| !replica.survivor.is_intact);
                let group_ids = damaged_replicas.map(|replica| replica.group_id);
                let recoverable_group_ids =
                    Vec::from_iter(group_ids.filter(|&id| node.can_recover_damaged_replica(id)));
                let mut led_group_ids = recoverable_group_ids.clone();
                led_group_ids.retain(|&id| node.leads_with_irreparable_loss(id));
                Answer::Survivors { description, recoverable_group_ids, led_group_ids }
            }
            answer => answer,
        }
    }

    pub(super) fn recover_local_group(&mut self, group_id: GroupId, last_position: (Term, LogIndex)) {
        let controller_effect =
            (group_id == GroupId::CONTROLLER).then(|| build_recovery_effect(&self.copy.versioned.build_delta(0)));
        self.outputs.push(AgentOutput::RecoverGroup { group_id, last_position, controller_effect });
    }

    pub(super) fn advance_recovery(&mut self, now: MonotonicTime, mut run: Box<RecoveryRun>) -> StepResult {
        match &mut run.phase {
            Phase::Survey(survey) => match survey.take() {
                Some(survey) => self.finish_survey(now, run, &survey),
                None => {
                    *survey = Some(Survey::default());
                    let is_extended = self.format_version >= DAMAGED_SURVIVOR_FORMAT_VERSION;
                    self.query_members(
                        Operation::RecoverGroups(run),
                        if is_extended { Query::DescribeSurvivors } else { Query::Describe },
                    )
                }
            },
            Phase::FeedRepair { response, pending_count: 0, .. } => {
                Ok(Step::Done(AdminResponse::GroupRecovery(response.clone())))
            }
            Phase::FeedRepair { pending_count, refusals, .. } => Err(AdminError::Unavailable(format!(
                "the groups serve, but the indexes or streams of {pending_count} tables were not replaced, and can differ from \
                 their items, because {}; `coppice admin recover-group {}` prints the report; {}",
                refusals.first().map_or("the controller did not answer", String::as_str),
                join_ids(run.group_ids.iter().filter(|&&id| id != GroupId::CONTROLLER)),
                describe_repetition(&run.group_ids)
            ))),
            Phase::Restart(node_ids) => {
                if let Some(node_id) = node_ids.first() {
                    return Err(AdminError::Unavailable(format!(
                        "node_id={node_id} did not accept the command; repeat it through a node that was in the cluster \
                         before the loss"
                    )));
                }
                run.phase = Phase::Settlement { has_polled: false, progress: BTreeMap::new() };
                self.advance_recovery(now, run)
            }
            Phase::Settlement { has_polled, progress } => {
                let is_finished = |id: &GroupId| matches!(progress.get(id), Some(RecoveryProgress::Finished(_)));
                let pending_ids: Vec<_> = run.group_ids.iter().copied().filter(|id| !is_finished(id)).collect();
                if let Some((id, _)) = progress.iter().find(|(_, state)| **state == RecoveryProgress::Absent) {
                    Err(AdminError::Refused(format!("group_id={id} has a leader, and has never been recovered")))
                } else if pending_ids.is_empty() {
                    let response = self.build_recovery_response(progress);
                    self.start_feed_repair(run, response)
                } else if now >= run.deadline {
                    Err(create_settlement_error(&run.group_ids, &pending_ids, progress))
                } else if std::mem::replace(has_polled, !*has_polled) {
                    Ok(Step::Wait(Operation::RecoverGroups(run), now + POLL_INTERVAL))
                } else {
                    Ok(Step::Call(Operation::RecoverGroups(run), pending_ids.into_iter().map(create_poll).collect()))
                }
            }
        }
    }

    /// A node that was down or unknown during `remove-node` has no controller from which it could learn of it.
    fn forward_removals_to_replicas(&mut self, run: &mut RecoveryRun, descriptions: &Descriptions) {
        let removed_ids = &self.copy.removed_nodes;
        let is_unaware = |replica: &HostedReplica| {
            (replica.survivor.is_rejoining || !replica.survivor.lacks_quorum)
                && replica.survivor.member_nodes.iter().any(|node_id| removed_ids.contains(node_id))
        };
        let nodes = descriptions.values().filter(|node| node.replicas.iter().any(is_unaware));
        let nodes = nodes.filter_map(|node| self.get_map().nodes.get(&node.node_id));
        for address in
            Vec::from_iter(nodes.filter(|node| run.notified_ids.insert(node.id)).map(|node| node.peer_address.clone()))
        {
            self.forward_removals(address);
        }
    }

    /// Without a controller, this node learns a shard's new address only from a message of that shard. So it asks for each
    /// silent one at the remaining addresses, and at those of its process's other shards.
    fn probe_moved_nodes(&mut self, run: &RecoveryRun, descriptions: &Descriptions) {
        let map = self.get_map().clone();
        let data_nodes = map.nodes.values().filter(|node| !node.is_gateway_only && !map.is_node_removed(node.id));
        let (answering_nodes, silent_nodes): (Vec<_>, Vec<_>) =
            data_nodes.partition(|node| descriptions.contains_key(&node.id));
        let shard_indexes =
            BTreeSet::from_iter(silent_nodes.iter().map(|node| parse_shard_address(&node.peer_address).1));
        let process_ids = BTreeSet::from_iter(silent_nodes.iter().map(|node| node.process_id));
        let siblings = answering_nodes.iter().filter(|node| process_ids.contains(&node.process_id));
        let mut process_addresses = BTreeSet::from_iter(siblings.map(|node| node.get_process_address()));
        process_addresses.extend(run.remaining_addresses.iter().map(|address| &address[..]));
        let answering_addresses = BTreeSet::from_iter(answering_nodes.iter().map(|node| &node.peer_address));
        for process_address in process_addresses {
            let addresses = shard_indexes.iter().map(|&index| format_shard_address(process_address, index));
            for address in addresses.filter(|address| !answering_addresses.contains(address)) {
                let call_id = self.allocate_call_id();
                self.send_message(address, PeerMessage::Query { call_id, query: Query::Describe });
            }
        }
    }

    fn finish_survey(&mut self, now: MonotonicTime, mut run: Box<RecoveryRun>, survey: &Survey) -> StepResult {
        if !self.reporting.has_reached_controller() && self.bootstrap.get_uptime(now) < CONTACT_TIMEOUT {
            run.deadline = now + SURVEY_TIMEOUT;
            return Ok(Step::Wait(Operation::RecoverGroups(run), now + POLL_INTERVAL));
        }
        let map = self.get_map();
        if let Some(id) = run.group_ids.iter().find(|id| !map.groups.contains_key(id)) {
            return Err(AdminError::NotFound(format!("group_id={id} is not in the cluster")));
        }
        let survivors = match find_survivors(map, survey, &run.group_ids, &run.remaining_addresses) {
            Ok(survivors) => survivors,
            Err(_) if now < run.deadline => {
                self.probe_moved_nodes(&run, &survey.descriptions);
                self.forward_removals_to_replicas(&mut run, &survey.descriptions);
                return Ok(Step::Wait(Operation::RecoverGroups(run), now + POLL_INTERVAL));
            }
            Err(mut reason) => {
                if let Some(address) = self.find_newer_unknown_node(now) {
                    let address = parse_shard_address(address).0;
                    reason += &format!("; the node at {address} is running, and this node cannot take its map");
                }
                return Err(AdminError::Refused(reason));
            }
        };
        run.find_refusal(&survivors).map_or(Ok(()), |reason| Err(AdminError::Refused(reason)))?;
        // The controller stores no report.
        run.group_ids.remove(&GroupId::CONTROLLER);
        run.group_ids.extend(survivors.keys());
        run.deadline = now + SETTLEMENT_TIMEOUT;
        run.phase = Phase::Restart(survivors.values().map(|survivor| survivor.node_id).collect());
        let targets = survivors.into_iter().filter_map(|(group_id, Survivor { node_id, last_position, .. })| {
            let address = map.nodes.get(&node_id)?.peer_address.clone();
            Some(Target::Node(address, Query::RecoverGroup { group_id, last_position }))
        });
        Ok(Step::Call(Operation::RecoverGroups(run), targets.collect()))
    }

    /// Any data group can have lost items, the values of feeds, or changes that it had yet to deliver to a feed.
    fn start_feed_repair(&mut self, mut run: Box<RecoveryRun>, mut response: GroupRecovery) -> StepResult {
        if run.accepts_data_loss && !response.groups.is_empty() {
            let list_tables = |has_feed: fn(&TableSettings) -> bool| {
                let tables =
                    self.get_map().tables.values().filter(|table| !table.is_deleting && has_feed(&table.settings));
                tables.map(|table| table.name.clone()).collect()
            };
            response.reindexed_tables = list_tables(|settings| !settings.indexes.is_empty());
            response.replaced_stream_tables = list_tables(|settings| settings.stream.view_type.is_some());
        }
        let rebuilds = response.reindexed_tables.iter().map(|name| (name, TableChange::RebuildIndexes(None)));
        let replacements =
            response.replaced_stream_tables.iter().map(|name| (name, TableChange::ChangeStream(StreamChange::Replace)));
        let targets = Vec::from_iter(rebuilds.chain(replacements).map(|(name, change)| {
            let call = CallIdentity::new(self.rng.u128(..), 1);
            let request = CatalogRequest::Update { name: name.clone(), changes: vec![change], call };
            Target::Group(GroupId::CONTROLLER, encode_catalog_request(request))
        }));
        run.phase = Phase::FeedRepair { response, pending_count: targets.len(), refusals: Vec::new() };
        Ok(Step::Call(Operation::RecoverGroups(run), targets))
    }

    fn build_recovery_response(&self, progress: &BTreeMap<GroupId, RecoveryProgress>) -> GroupRecovery {
        let groups = progress.iter().filter_map(|(&id, state)| match state {
            RecoveryProgress::Finished(report) if id != GroupId::CONTROLLER => {
                Some(RecoveredGroup::from_report(self.get_map(), id, report))
            }
            _ => None,
        });
        GroupRecovery {
            reindexed_tables: Vec::new(),
            replaced_stream_tables: Vec::new(),
            groups: groups.collect(),
            has_controller: progress.contains_key(&GroupId::CONTROLLER),
        }
    }
}

fn create_poll(group_id: GroupId) -> Target {
    let request = if group_id == GroupId::CONTROLLER {
        // It changes no timeout.
        ControllerRequest::SetRepairTimeouts(Default::default()).to_group_request()
    } else {
        GroupRequest::Command(GroupCommand::ReadRecovery)
    };
    Target::Group(group_id, request)
}

fn create_settlement_error(
    group_ids: &BTreeSet<GroupId>,
    pending_ids: &[GroupId],
    progress: &BTreeMap<GroupId, RecoveryProgress>,
) -> AdminError {
    let awaited_ids = progress.values().flat_map(|state| match state {
        RecoveryProgress::Settling(group_ids) => group_ids.as_slice(),
        _ => &[],
    });
    AdminError::Unavailable(format!(
        "groups [{}] do not serve after {SETTLEMENT_TIMEOUT:?}, and await groups [{}]; see `coppice status`, and {}",
        join_ids(pending_ids),
        join_ids(BTreeSet::from_iter(awaited_ids)),
        describe_repetition(group_ids)
    ))
}
