//! Acts as the cluster's operator, through admin and catalog requests only.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use coppicedb_controller::{AdminRequest, AdminResponse, ClusterStatus, GroupHealth};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientError, ClientRequest, ClientResponse, ClusterMap, LEDGER_TABLE_NAME, NodeId,
    NodeState, PartitionKind, TableChange, TableRecord, TableSettings, UNKNOWN_TRY_NUMBER,
};
use futures::channel::oneshot;

use crate::placement::{compute_replica_count, is_staying};
use crate::profile::{choose_duration, choose_magnitude};
use crate::simulation::Simulation;
use crate::workloads::build_schema;
use crate::world::{Input, MachineIndex, Termination};
use coppicedb_node::REQUEST_TIMEOUT;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(300);
pub(crate) const REPLICA_COUNT: usize = 3;
/// A status can be stale for an election timeout, so full replication must last for this many polls.
const STABLE_POLL_COUNT: u32 = 5;
/// A node with an old disk is declared lost once it has been awaited, while it answers, in this many polls.
const AWAITED_POLL_COUNT: u32 = 20;

impl Simulation {
    /// Sends `request` to a random node. Returns `None` after any error.
    pub async fn send_admin_request(&self, request: AdminRequest) -> Option<AdminResponse> {
        self.send_admin_request_to(self.choose_gateway(), request).await
    }

    pub async fn send_admin_request_to(&self, machine: MachineIndex, request: AdminRequest) -> Option<AdminResponse> {
        let (sender, receiver) = oneshot::channel();
        self.get_world().push_input(machine, Input::Admin(request.clone(), sender));
        let result = receiver.await.ok()?;
        tracing::debug!(machine, ?request, ?result);
        result.ok()
    }

    /// Repeats `request` until it gets a response. Some tries are abandoned while they are in flight, and some
    /// responses are lost. A later try must get the same response, and must not be refused.
    pub async fn execute_catalog_call(&self, request: CatalogRequest) -> Result<CatalogResponse> {
        let mut rng = self.fork_rng();
        let is_change = request.get_call().is_some();
        let is_numbered = rng.u8(..4) > 0;
        let mut request = ClientRequest::Catalog(request);
        let mut lost_response = None;
        let mut try_number = 0;
        loop {
            try_number += 1;
            self.start_try(&mut request, if is_numbered { try_number } else { UNKNOWN_TRY_NUMBER });
            let timeout = choose_duration(&mut rng, 10.0..20e3);
            let result = self.send_request(request.clone(), self.get_time() + REQUEST_TIMEOUT);
            match self.await_until(self.get_time() + timeout, result).await.flatten() {
                Some(Ok(ClientResponse::Catalog(response))) => {
                    let expected = lost_response.get_or_insert_with(|| response.clone());
                    ensure!(response == *expected, "try_number={try_number} got {response:?}, expected={expected:?}");
                    if !is_change || !self.is_fault_phase() || rng.bool() {
                        return Ok(response);
                    }
                }
                Some(Err(ClientError::Refused(reason))) if lost_response.is_some() => {
                    bail!("try_number={try_number} of an executed catalog change was refused: {reason}")
                }
                _ => {}
            }
            self.sleep_randomly(1.0..300.0).await;
        }
    }

    /// Retries until the table exists, which includes waiting for the deletion of its predecessor.
    pub async fn create_table(&self, name: &str) -> Result<TableId> {
        loop {
            let name = name.to_owned();
            let key_schema = build_schema();
            let settings = TableSettings::default();
            let call = self.create_call();
            let request =
                CatalogRequest::Create { name, key_schema, settings: settings.into(), created_unix_ms: 0, call };
            match self.execute_catalog_call(request).await? {
                CatalogResponse::Table(table) => return Ok(table.id),
                CatalogResponse::InUse => self.sleep_for(POLL_INTERVAL).await,
                response => bail!("the creation of a table got response={response:?}"),
            }
        }
    }

    /// Creates a table with a warm throughput of `write_rate`, and waits until it is spread.
    pub async fn create_warm_table(&self, name: &str, write_rate: u64) -> Result<TableId> {
        let table_id = self.create_table(name).await?;
        let changes = vec![TableChange::SetWarmThroughput { read_rate: Some(1), write_rate: Some(write_rate) }];
        self.execute_catalog_call(CatalogRequest::Update { name: name.into(), changes, call: self.create_call() })
            .await?;
        let is_spread = |table: &TableRecord| table.settings.warm_throughput.is_some() && !table.is_spreading();
        while !self.get_map().is_some_and(|map| map.tables.get(&table_id).is_some_and(|table| is_spread(table))) {
            self.sleep_for(POLL_INTERVAL).await;
        }
        Ok(table_id)
    }

    /// Returns the cluster map of a random node, unless its process is down.
    pub fn get_map(&self) -> Option<Arc<ClusterMap>> {
        let machine = self.choose_gateway();
        self.get_world().machines[machine].process.as_ref().map(|process| Arc::clone(process.get_node().get_map()))
    }

    /// Splits and migrates random leaves until the fault phase ends.
    pub async fn reshape_trees(&self) -> Result<()> {
        let mut rng = self.fork_rng();
        let max_interval_ms = choose_magnitude(&mut rng, 30.0..3e3);
        while self.is_fault_phase() {
            self.sleep_randomly(max_interval_ms / 4.0..max_interval_ms).await;
            let Some(map) = self.get_map() else { continue };
            let table = rng.choice(map.tables.values()).map_or(LEDGER_TABLE_NAME, |table| &table.name).to_owned();
            let response = self.send_admin_request(AdminRequest::Tree { table: table.clone() }).await;
            let Some(AdminResponse::Tree(mut tree)) = response else { continue };
            tree.partitions.retain(|partition| partition.kind != PartitionKind::Forwarder);
            let Some(partition_id) = rng.choice(&tree.partitions).map(|leaf| leaf.id) else { continue };
            let destination = rng.choice(map.groups.keys()).copied();
            let request = match rng.u8(..4) {
                0 => AdminRequest::Split { table, partition_id },
                _ => AdminRequest::Migrate { table, partition_id, destination },
            };
            self.send_admin_request(request).await;
        }
        Ok(())
    }

    pub async fn remove_node(&self, node_id: NodeId) {
        if self.send_admin_request(AdminRequest::RemoveNode { node_id }).await.is_some() {
            self.count_branch("node removed");
        }
    }

    pub fn replace_disk(&self, machine: MachineIndex) {
        let mut world = self.get_world();
        world.stop_process(machine, Termination::Crash);
        world.erase_disk(machine);
        world.start_process(machine);
    }

    pub async fn get_status(&self) -> Option<ClusterStatus> {
        match self.send_admin_request(AdminRequest::Status).await? {
            AdminResponse::Status(status) => Some(status),
            _ => None,
        }
    }

    fn is_fully_replicated(&self, status: &ClusterStatus) -> bool {
        let nodes = status.nodes.iter().filter(|node| !node.is_gateway_only && is_staying(node.state));
        let machines = nodes.map(|node| (node.zone.as_str(), node.machine.as_str()));
        status.groups.iter().all(|group| {
            group.health == GroupHealth::Healthy
                && group.waiting_for.is_empty()
                && group.healthy_members.len() == compute_replica_count(group.id, machines.clone())
                && group.members.iter().all(|&node_id| self.get_world().find_machine(node_id).is_some())
                && self.is_spread(&group.members)
        })
    }

    /// Waits until every group has all its replicas, and healthy. It removes a node only if the status shows that a rejoin or
    /// a repair waits, and the node's data is gone: its directory was erased, or `restored_machine`'s old disk lacks a
    /// replica.
    pub async fn wait_until_replicated(&self, restored_machine: Option<MachineIndex>) {
        let mut stable_count = 0;
        let mut awaited_count = 0;
        while stable_count < STABLE_POLL_COUNT {
            self.sleep_for(POLL_INTERVAL).await;
            let Some(status) = self.get_status().await else {
                stable_count = 0;
                continue;
            };
            stable_count = if self.is_fully_replicated(&status) { stable_count + 1 } else { 0 };
            let is_awaited = |node_id: NodeId| status.groups.iter().any(|group| group.waiting_for.contains(&node_id));
            if let Some(machine) = restored_machine {
                let node_id = self.get_world().machines[machine].node_id;
                let is_answering = status.nodes.iter().any(|node| Some(node.id) == node_id && node.up);
                awaited_count = if is_answering && node_id.is_some_and(is_awaited) { awaited_count + 1 } else { 0 };
                if awaited_count == AWAITED_POLL_COUNT {
                    self.replace_disk(machine);
                }
            }
            let lost_node_ids = self.get_world().lost_node_ids.clone();
            let lost_nodes = status.nodes.iter().filter(|node| lost_node_ids.contains(&node.id));
            for node in lost_nodes.filter(|node| node.state != NodeState::Removed) {
                let has_successor = status
                    .nodes
                    .iter()
                    .any(|other| other.up && !other.is_gateway_only && other.machine == node.machine);
                if status.blocked_moves.iter().any(|blocked| !blocked.waits_for_timeout) && !has_successor {
                    self.count_branch("repair waited for a removal");
                    self.remove_node(node.id).await;
                }
            }
            for node_id in lost_node_ids.into_iter().filter(|&node_id| is_awaited(node_id)) {
                self.count_branch("rejoin waited for a lost node");
                self.remove_node(node_id).await;
            }
        }
    }

    /// Repeats `check-replicas` until every replica has answered. Only a fault may cause a repetition.
    pub async fn check_replicas(&self, may_have_faults: bool) -> Result<()> {
        loop {
            if let Some(AdminResponse::ReplicaCheck(check)) = self.send_admin_request(AdminRequest::CheckReplicas).await
            {
                ensure!(check.mismatched_groups.is_empty(), "replicas differ: {check:?}");
                ensure!(check.is_consistent || may_have_faults, "groups gave no checksum: {check:?}");
                if check.is_consistent {
                    return Ok(());
                }
            }
            self.wait_until_replicated(None).await;
        }
    }
}
