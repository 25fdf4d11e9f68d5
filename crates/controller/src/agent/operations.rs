//! The steps of each admin request.

use super::Agent;
use super::bootstrap::Discovery;
use super::clocks::{ClockReadings, PeerReading};
use super::group_recovery::RecoveryRun;
use super::tasks::{Reply, Target};
use super::trust_disk::DiskTrust;
use super::upgrade::Finalization;
use crate::admin::inspection::{Collector, InspectionPurpose};
use crate::admin::processes::{combine_shards, iterate_shards};
use crate::admin::removal::{count_dependent_groups, describe_removal, is_awaited, is_awaited_without_replica};
use crate::admin::replica_check::ChecksumRun;
use crate::admin::status::build_status;
use crate::messages::{Answer, ControllerRequest, ControllerResponse, NodeDescription, Query, encode_catalog_request};
use crate::topology::get_down_timeout;
use crate::{AdminError, AdminRequest, AdminResponse, Confirmation, InitStep};
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, GroupId, GroupRequest, GroupResponse, MonotonicTime, NodeId,
    NodeRecord, NodeState, PeerAddress, SplitLimits, StreamChange, StreamSettings, TableChange, TableRecord,
};
use std::collections::BTreeMap;
use std::{sync::Arc, time::Duration};

const INIT_TIMEOUT: Duration = Duration::from_secs(120);
/// The time for which a request waits for a map with a table that the controller has.
const MAP_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_BUCKET_COUNT: u32 = 4_096;
/// The interval at which a request checks the local map or health again.
const LOCAL_CHECK_INTERVAL: Duration = Duration::from_millis(20);
const CHECKSUM_POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) type Descriptions = BTreeMap<NodeId, NodeDescription>;

/// The state of an admin request, into which the replies of a round are collected.
pub(super) enum Operation {
    Discover(Box<Discovery>),
    AwaitReplication {
        deadline: MonotonicTime,
    },
    /// Asks the controller about the table of `request`, which the local map lacks.
    FindTable {
        request: AdminRequest,
        response: Option<GroupResponse>,
    },
    AwaitTable {
        request: AdminRequest,
        deadline: MonotonicTime,
    },
    Status(Descriptions),
    Inspect(Box<Collector>),
    /// One call that changes something, with the message for its success.
    Change {
        group_id: GroupId,
        message: String,
        response: Option<GroupResponse>,
    },
    /// Checks that a node is down before its removal, and which groups need it.
    Probe {
        node_id: NodeId,
        deadline: MonotonicTime,
        descriptions: Descriptions,
    },
    Remove {
        node_id: NodeId,
        dependent_group_count: usize,
        unconfirmed_addresses: Vec<PeerAddress>,
    },
    CompareChecksums(ChecksumRun, Descriptions),
    AwaitChecksums(ChecksumRun),
    ReadClocks(ClockReadings),
    TrustDisk(DiskTrust),
    FinalizeUpgrade(Finalization),
    RecoverGroups(Box<RecoveryRun>),
}

pub(super) enum Step {
    Call(Operation, Vec<Target>),
    Wait(Operation, MonotonicTime),
    Done(AdminResponse),
}

pub(super) type StepResult = Result<Step, AdminError>;

impl Operation {
    pub fn add_reply(&mut self, now: MonotonicTime, target: &Target, reply: Reply) {
        match (self, target, reply) {
            (Self::Discover(discovery), _, reply) => discovery.add_reply(target, reply),
            (Self::RecoverGroups(run), _, reply) => run.add_reply(target, reply),
            (
                Self::Status(descriptions)
                | Self::Probe { descriptions, .. }
                | Self::CompareChecksums(_, descriptions)
                | Self::FinalizeUpgrade(Finalization { descriptions: Some(descriptions), .. })
                | Self::TrustDisk(DiskTrust { descriptions: Some(descriptions), .. }),
                _,
                Reply::Node(Answer::Description(description)),
            ) => drop(descriptions.insert(description.node_id, description)),
            (Self::Inspect(collector), Target::Group(id, _), Reply::Group(GroupResponse::Inspection(inspection))) => {
                collector.add_inspection(*id, inspection);
            }
            (Self::Change { response, .. } | Self::FindTable { response, .. }, _, Reply::Group(reply)) => {
                *response = Some(reply)
            }
            (Self::Remove { unconfirmed_addresses, .. }, Target::Node(address, _), Reply::Node(Answer::Removed)) => {
                unconfirmed_addresses.retain(|other| other != address);
            }
            (Self::ReadClocks(readings), _, Reply::Node(Answer::Clock { machine, reading })) => {
                readings.insert(machine, PeerReading { reading, unix_time: None, received_at: now });
            }
            (Self::ReadClocks(readings), _, Reply::Node(Answer::PreciseClock { machine, reading, unix_time })) => {
                readings.insert(machine, PeerReading { reading, unix_time: Some(unix_time), received_at: now });
            }
            _ => {}
        }
    }
}

pub(super) fn confirm_change(message: String) -> StepResult {
    Ok(Step::Done(AdminResponse::Message(Confirmation { message })))
}

fn start_change(group_id: GroupId, request: GroupRequest, message: String) -> StepResult {
    Ok(Step::Call(Operation::Change { group_id, message, response: None }, vec![Target::Group(group_id, request)]))
}

fn finish_change(group_id: GroupId, message: String, response: Option<GroupResponse>) -> StepResult {
    let unknown = || AdminError::Unavailable(format!("group_id={group_id} did not answer; the outcome is unknown"));
    let result = match response.ok_or_else(unknown)? {
        GroupResponse::Command(result) => result,
        response => match ControllerResponse::from_group_response(&response).ok_or_else(unknown)? {
            ControllerResponse::Drain(result) => result.map(|reason| match reason {
                Some(reason) => format!("{message}; WARNING: {reason}"),
                None => message,
            }),
            ControllerResponse::RepairTimeouts(result) => result,
            ControllerResponse::Catalog { response: CatalogResponse::Table(_) | CatalogResponse::Done, .. } => {
                Ok(message)
            }
            ControllerResponse::Catalog { response: CatalogResponse::IndexNotFound(name), .. } => {
                Err(format!("the table has no index {name}"))
            }
            ControllerResponse::Catalog { response: CatalogResponse::Invalid(reason), .. } => Err(reason),
            _ => Err("the table was deleted".into()),
        },
    };
    confirm_change(result.map_err(AdminError::Refused)?)
}

/// Only the controller knows that a table does not exist, because the local map can be outdated.
fn finish_table_lookup(now: MonotonicTime, request: AdminRequest, response: Option<GroupResponse>) -> StepResult {
    let name = request.get_table_name().unwrap_or_default();
    match response.as_ref().and_then(ControllerResponse::from_group_response) {
        Some(ControllerResponse::Catalog { response: CatalogResponse::Table(table), .. }) if !table.is_deleting => {
            Ok(Step::Wait(Operation::AwaitTable { request, deadline: now + MAP_TIMEOUT }, now))
        }
        Some(ControllerResponse::Catalog {
            response: CatalogResponse::Table(_) | CatalogResponse::NotFound, ..
        }) => Err(create_missing_table_error(name)),
        _ => Err(AdminError::Unavailable(format!(
            "this node knows no table {name:?}, and the controller did not answer"
        ))),
    }
}

fn create_missing_table_error(name: &str) -> AdminError {
    AdminError::NotFound(format!("table {name:?} does not exist"))
}

impl Agent {
    fn find_table(&self, name: &str) -> Result<Arc<TableRecord>, AdminError> {
        let table = self.get_map().tables.values().find(|table| table.name == name && !table.is_deleting);
        table.cloned().ok_or_else(|| create_missing_table_error(name))
    }

    /// Returns the table name of `request` if the local map has no such table.
    fn get_unknown_table_name<'a>(&self, request: &'a AdminRequest) -> Option<&'a str> {
        request.get_table_name().filter(|name| self.find_table(name).is_err())
    }

    pub(super) fn find_shards(&self, node_id: NodeId) -> Result<Vec<&NodeRecord>, AdminError> {
        let shards: Vec<_> = iterate_shards(self.get_map(), node_id).collect();
        if shards.is_empty() {
            return Err(AdminError::NotFound(format!("node_id={node_id} is not in the cluster")));
        }
        Ok(shards)
    }

    pub(super) fn list_member_addresses(&self, excluded_ids: &[NodeId]) -> Vec<PeerAddress> {
        let nodes = self.get_map().nodes.values();
        let nodes = nodes.filter(|node| node.state != NodeState::Removed && !excluded_ids.contains(&node.id));
        let nodes = nodes.filter(|node| !node.is_gateway_only || node.state != NodeState::Down);
        let mut addresses: Vec<_> = nodes.map(|node| node.peer_address.clone()).collect();
        addresses.sort();
        addresses.dedup();
        addresses
    }

    pub(super) fn query_members(&self, operation: Operation, query: Query) -> StepResult {
        let addresses = self.list_member_addresses(&[]).into_iter();
        Ok(Step::Call(operation, addresses.map(|address| Target::Node(address, query.clone())).collect()))
    }

    fn inspect_table(&self, name: &str, purpose: InspectionPurpose) -> StepResult {
        self.inspect_groups(Some(self.find_table(name)?), purpose)
    }

    fn inspect_groups(&self, table: Option<Arc<TableRecord>>, purpose: InspectionPurpose) -> StepResult {
        let collector = Collector::new(self.get_map().clone(), table, purpose);
        let groups = self.get_map().iterate_active_data_groups();
        let targets = groups.map(|group| Target::Group(group.id, GroupRequest::Inspect(collector.build_request())));
        let targets = targets.collect();
        Ok(Step::Call(Operation::Inspect(Box::new(collector)), targets))
    }

    fn start_drain(&self, node_id: NodeId, is_draining: bool) -> StepResult {
        self.find_shards(node_id)?;
        let message = if is_draining {
            format!("node {node_id} is draining; stop and remove it once status shows that it has 0 replicas")
        } else {
            format!("node {node_id} can host replicas")
        };
        start_change(GroupId::CONTROLLER, ControllerRequest::Drain { node_id, is_draining }.to_group_request(), message)
    }

    fn start_probe(&self, node_id: NodeId, deadline: MonotonicTime) -> StepResult {
        let mut addresses: Vec<_> =
            iterate_shards(self.get_map(), node_id).map(|shard| shard.peer_address.clone()).collect();
        addresses.extend(self.list_member_addresses(&[]));
        addresses.sort();
        addresses.dedup();
        let targets = addresses.into_iter().map(|address| Target::Node(address, Query::Describe)).collect();
        Ok(Step::Call(Operation::Probe { node_id, deadline, descriptions: Descriptions::new() }, targets))
    }

    fn start_removal(&self, node_id: NodeId, shard_ids: Vec<NodeId>, descriptions: &Descriptions) -> StepResult {
        let dependent_group_count = count_dependent_groups(self.get_map(), descriptions, &shard_ids);
        let mut unconfirmed_addresses = self.list_member_addresses(&shard_ids);
        // A node that has yet to register is not in its own map, and can be the only one that answers.
        if !self.get_map().nodes.contains_key(&self.config.node.id) {
            unconfirmed_addresses.push(self.config.node.peer_address.clone());
        }
        let targets = unconfirmed_addresses.iter().map(|to| Target::Node(to.clone(), Query::Remove(shard_ids.clone())));
        let targets = targets.collect();
        Ok(Step::Call(Operation::Remove { node_id, dependent_group_count, unconfirmed_addresses }, targets))
    }

    fn start_init_step(&mut self, now: MonotonicTime, step: InitStep) -> StepResult {
        match step {
            InitStep::Offer => Ok(Step::Done(AdminResponse::InitOffer(self.offer_cluster_id(now)?))),
            InitStep::Bootstrap { cluster_id } if self.is_in_cluster() && self.get_map().cluster_id == cluster_id => {
                Ok(Step::Wait(Operation::AwaitReplication { deadline: now + INIT_TIMEOUT }, now))
            }
            InitStep::Bootstrap { cluster_id } => self.start_discovery(now, Some(cluster_id)),
            InitStep::Withdraw { cluster_id } => {
                self.withdraw_cluster_id(cluster_id)?;
                confirm_change(format!("cluster {cluster_id:x} will not be bootstrapped"))
            }
        }
    }

    pub(super) fn start_operation(&mut self, now: MonotonicTime, request: AdminRequest) -> StepResult {
        if !matches!(request, AdminRequest::Init | AdminRequest::InitStep { .. } | AdminRequest::Health)
            && !self.is_in_cluster()
        {
            let message = "this node is not in a cluster yet: run `coppice init`, or check its --join addresses";
            return Err(AdminError::Unavailable(message.into()));
        }
        if let Some(name) = self.get_unknown_table_name(&request) {
            let lookup = encode_catalog_request(CatalogRequest::Describe { name: name.into() });
            let targets = vec![Target::Group(GroupId::CONTROLLER, lookup)];
            return Ok(Step::Call(Operation::FindTable { request, response: None }, targets));
        }
        match request {
            AdminRequest::Init | AdminRequest::InitStep { .. } if self.config.node.is_gateway_only => {
                Err(AdminError::Refused("this node has --gateway-only; send init to a node that stores data".into()))
            }
            AdminRequest::Init => self.start_discovery(now, None),
            AdminRequest::InitStep { step } => self.start_init_step(now, step),
            AdminRequest::Health => Ok(Step::Done(AdminResponse::Health(self.get_health(now)))),
            AdminRequest::Status => self.query_members(Operation::Status(Descriptions::new()), Query::Describe),
            AdminRequest::Tree { table } => self.inspect_table(&table, InspectionPurpose::Tree),
            AdminRequest::TreeSummary { table, bucket_count: bucket_count @ 1..=MAX_BUCKET_COUNT } => {
                self.inspect_table(&table, InspectionPurpose::Summary { bucket_count: bucket_count as usize })
            }
            AdminRequest::TreeSummary { bucket_count, .. } => {
                Err(AdminError::Refused(format!("bucket_count={bucket_count} is not in 1..={MAX_BUCKET_COUNT}")))
            }
            AdminRequest::TreeOutline { table, expanded_ids } => {
                self.inspect_table(&table, InspectionPurpose::Outline { expanded_ids })
            }
            AdminRequest::HotKeys { table, limit } => {
                self.inspect_table(&table, InspectionPurpose::HotKeys { limit: limit as usize })
            }
            AdminRequest::Activity => self.inspect_groups(None, InspectionPurpose::Activity),
            AdminRequest::TableSize { table } => self.inspect_table(&table, InspectionPurpose::Size),
            AdminRequest::Split { table, partition_id } => {
                self.inspect_table(&table, InspectionPurpose::Split { partition_id })
            }
            AdminRequest::Migrate { table, partition_id, destination } => {
                self.inspect_table(&table, InspectionPurpose::Migrate { partition_id, destination })
            }
            AdminRequest::SetLimits { table, size_bytes, write_rate, read_rate } => {
                let current = self.get_map().get_split_limits(self.find_table(&table)?.id);
                let is_reset = (size_bytes, write_rate, read_rate) == (None, None, None);
                let limits = (!is_reset).then(|| SplitLimits {
                    size_bytes: size_bytes.unwrap_or(current.size_bytes),
                    write_rate: write_rate.unwrap_or(current.write_rate),
                    read_rate: read_rate.unwrap_or(current.read_rate),
                });
                let SplitLimits { size_bytes, write_rate, read_rate } =
                    limits.unwrap_or(self.get_map().settings.split_limits);
                let values = format!("size_bytes={size_bytes}, write_rate={write_rate}, read_rate={read_rate}");
                if size_bytes == 0 || write_rate == 0 || read_rate == 0 {
                    return Err(AdminError::Refused(format!("every limit must be above 0: {values}")));
                }
                let message = format!("leaves of table {table} split at {values}");
                let changes = vec![TableChange::SetSplitLimits(limits)];
                let request =
                    CatalogRequest::Update { name: table, changes, call: CallIdentity::new(self.rng.u128(..), 1) };
                start_change(GroupId::CONTROLLER, encode_catalog_request(request), message)
            }
            AdminRequest::RebuildIndex { table, index } => {
                let message = format!("index {index} of table {table} is being backfilled; see `coppice status`");
                let changes = vec![TableChange::RebuildIndexes(Some(index))];
                let request =
                    CatalogRequest::Update { name: table, changes, call: CallIdentity::new(self.rng.u128(..), 1) };
                start_change(GroupId::CONTROLLER, encode_catalog_request(request), message)
            }
            AdminRequest::SetStream { table, options } => {
                let (mut settings, change) =
                    (self.find_table(&table)?.settings.stream, StreamChange::SetOptions(options));
                // The controller validates the change against its own settings.
                settings.view_type = None;
                settings.apply_change(change).map_err(AdminError::Refused)?;
                let StreamSettings { retention_seconds, min_shard_count, is_sharded_by_hash_key, .. } = settings;
                let message = format!(
                    "streams of table {table} have retention_seconds={retention_seconds}, \
                     min_shard_count={min_shard_count}, is_sharded_by_hash_key={is_sharded_by_hash_key}"
                );
                let (changes, call) =
                    (vec![TableChange::ChangeStream(change)], CallIdentity::new(self.rng.u128(..), 1));
                let request = CatalogRequest::Update { name: table, changes, call };
                start_change(GroupId::CONTROLLER, encode_catalog_request(request), message)
            }
            AdminRequest::DeleteStreams { table_name } => {
                let feed_ids = self.get_map().feeds.list_disabled_generations(&table_name);
                if feed_ids.is_empty() {
                    return Err(AdminError::NotFound(format!("table {table_name} has no disabled stream")));
                }
                let request = encode_catalog_request(CatalogRequest::DeleteGenerations { feed_ids });
                start_change(
                    GroupId::CONTROLLER,
                    request,
                    format!("the disabled streams of table {table_name} are deleted"),
                )
            }
            AdminRequest::DrainNode { node_id } => self.start_drain(node_id, true),
            AdminRequest::CancelDrain { node_id } => self.start_drain(node_id, false),
            AdminRequest::SetRepairTimeouts(timeouts) => {
                let request = ControllerRequest::SetRepairTimeouts(timeouts).to_group_request();
                start_change(GroupId::CONTROLLER, request, String::new())
            }
            AdminRequest::RemoveNode { node_id } => {
                self.start_probe(node_id, now + 2 * get_down_timeout(self.get_map()))
            }
            AdminRequest::FinalizeUpgrade => self.start_finalization(now),
            AdminRequest::TrustDisk { node_id } => self.start_disk_trust(now, node_id),
            AdminRequest::RecoverGroups { group_ids, accepts_data_loss, remaining_addresses } => {
                self.advance_recovery(now, RecoveryRun::new(now, group_ids, accepts_data_loss, remaining_addresses))
            }
            AdminRequest::Time => Ok(Step::Call(Operation::ReadClocks(ClockReadings::new()), self.choose_clocks())),
            AdminRequest::CheckReplicas => {
                self.advance_operation(now, Operation::AwaitChecksums(ChecksumRun::new(now)))
            }
        }
    }

    /// Takes the step after a round or a wait.
    pub(super) fn advance_operation(&mut self, now: MonotonicTime, operation: Operation) -> StepResult {
        match operation {
            Operation::Discover(discovery) => Ok(self
                .advance_discovery(now, discovery)?
                .unwrap_or(Step::Wait(Operation::AwaitReplication { deadline: now + INIT_TIMEOUT }, now))),
            Operation::AwaitReplication { .. } if self.get_health(now).is_fully_replicated => {
                let map = self.get_map();
                self.finish_init(format!(
                    "bootstrapped cluster {:x} with {} nodes",
                    map.cluster_id,
                    map.count_processes()
                ))
            }
            Operation::AwaitReplication { deadline } if now >= deadline => Err(AdminError::Unavailable(format!(
                "the cluster is bootstrapped, but not fully replicated after {INIT_TIMEOUT:?}; see `coppice status`"
            ))),
            Operation::AwaitReplication { .. } => Ok(Step::Wait(operation, now + LOCAL_CHECK_INTERVAL)),
            Operation::FindTable { request, response } => finish_table_lookup(now, request, response),
            Operation::AwaitTable { request, deadline } => match self.get_unknown_table_name(&request) {
                None => self.start_operation(now, request),
                Some(name) if now >= deadline => {
                    Err(AdminError::Unavailable(format!("this node's map lacks table {name:?} after {MAP_TIMEOUT:?}")))
                }
                Some(_) => Ok(Step::Wait(Operation::AwaitTable { request, deadline }, now + LOCAL_CHECK_INTERVAL)),
            },
            Operation::Status(descriptions) => {
                let mut status = build_status(self.get_map(), &descriptions);
                status.conflicting_clusters = self.conflicting_clusters.list_addresses(now);
                status.is_superseded = self.find_preferred_cluster(now).is_some();
                status.history_conflicts = self.list_history_conflicts(&descriptions);
                if status.unavailable_group_count > 0 {
                    status.awaited_addresses = self.list_awaited_addresses().iter().map(ToString::to_string).collect();
                }
                combine_shards(&mut status, self.get_map());
                Ok(Step::Done(AdminResponse::Status(status)))
            }
            Operation::Inspect(collector) => match collector.build_command()? {
                Some((group_id, command)) => start_change(group_id, GroupRequest::Command(command), String::new()),
                None => Ok(Step::Done(collector.build_response())),
            },
            Operation::Change { group_id, message, response } => finish_change(group_id, message, response),
            // A group's log can name a voter that joined after every surviving node had last stored its map.
            Operation::Probe { node_id, descriptions, .. }
                if !self.get_map().nodes.contains_key(&node_id)
                    && (is_awaited(&descriptions, node_id) || self.copy.removed_nodes.contains(&node_id)) =>
            {
                let shard_ids = iterate_shards(self.get_map(), node_id).map(|shard| shard.id);
                let silent_ids = shard_ids.filter(|shard_id| !descriptions.contains_key(shard_id));
                self.start_removal(node_id, silent_ids.chain([node_id]).collect(), &descriptions)
            }
            Operation::Probe { node_id, deadline, descriptions } => {
                let mut shards = self.find_shards(node_id)?;
                let blocks_rejoin = shards.iter().any(|shard| is_awaited_without_replica(&descriptions, shard.id));
                shards.retain(|shard| blocks_rejoin || !descriptions.contains_key(&shard.id));
                // The node may be cut off from this one only, so the controller must agree if it can be asked.
                let is_reporting = !blocks_rejoin
                    && shards.iter().any(|shard| shard.state == NodeState::Up)
                    && self.is_controller_reachable(now);
                if (descriptions.contains_key(&node_id) && !blocks_rejoin) || (is_reporting && now >= deadline) {
                    return Err(AdminError::Refused(format!("node_id={node_id} is up; drain it and stop it first")));
                }
                if is_reporting {
                    let operation = Operation::Probe { node_id, deadline, descriptions };
                    return Ok(Step::Wait(operation, now + LOCAL_CHECK_INTERVAL));
                }
                self.start_removal(node_id, shards.iter().map(|shard| shard.id).collect(), &descriptions)
            }
            Operation::Remove { node_id, dependent_group_count, unconfirmed_addresses } => {
                confirm_change(describe_removal(node_id, dependent_group_count, &unconfirmed_addresses))
            }
            Operation::CompareChecksums(mut run, descriptions) => {
                Ok(match run.compare_checksums(now, self.get_map(), &descriptions) {
                    Some(check) => Step::Done(AdminResponse::ReplicaCheck(check)),
                    None if run.due_groups.is_empty() => {
                        Step::Wait(Operation::AwaitChecksums(run), now + CHECKSUM_POLL_INTERVAL)
                    }
                    None => Step::Wait(Operation::AwaitChecksums(run), now),
                })
            }
            Operation::RecoverGroups(run) => self.advance_recovery(now, run),
            Operation::FinalizeUpgrade(finalization) => self.advance_finalization(now, finalization),
            Operation::TrustDisk(trust) => self.advance_disk_trust(now, trust),
            Operation::ReadClocks(readings) => Ok(Step::Done(AdminResponse::Time(self.agree_on_time(now, readings)?))),
            Operation::AwaitChecksums(mut run) => {
                let query = Query::StartChecksums(std::mem::take(&mut run.due_groups));
                self.query_members(Operation::CompareChecksums(run, Descriptions::new()), query)
            }
        }
    }
}
