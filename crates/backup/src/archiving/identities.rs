//! Tells whether the nodes of a cluster are those that ran its backup, or copies of them.
//!
//! Invariant: only the coordinator, or a node that runs in one cluster with a recorded node, adds to the recorded ones.

use crate::archiving::backup_state::{Backup, load_backup};
use crate::archiving::points::samples::find_backup_table;
use crate::archiving::task::ArchivingTask;
use crate::cluster::requests::{compute_backoff, list_data_groups, list_groups_of_distinct_leaders};
use crate::cluster::state::StoredState;
use crate::cluster::task::run_task;
use crate::{Host, Location, Result};
use coppicedb_model::TableId;
use coppicedb_protocol::{GroupId, NodeState, PeerAddress};
use futures_util::{StreamExt, future::join_all, future::select, stream::FuturesUnordered};
use serde::{Deserialize, Serialize};
use std::{pin::pin, time::Duration};

const MAX_ADDRESS_COUNT: usize = 32;
const MAX_IDENTITY_COUNT: usize = 32;
/// The leaders whose identities one refresh reads.
const REFRESHED_LEADER_COUNT: usize = 8;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(1);
const REGISTRATIONS_STATE_NAME: &str = "registered-nodes";
const REGISTRATION_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The identities that nodes have recorded themselves, with ascending numbers.
type Registrations = Vec<(u64, NodeIdentity)>;

/// What a running process knows about itself. The map cannot tell, since a copy starts with the old one.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NodeIdentity {
    address: PeerAddress,
    directory_id: u64,
    /// `None` also in the state of an earlier release.
    machine_id: Option<u64>,
}

impl NodeIdentity {
    pub fn from_host(host: &impl Host) -> Self {
        Self {
            address: host.get_peer_address(),
            directory_id: host.get_directory_id(),
            machine_id: host.get_machine_id(),
        }
    }

    /// A block-level copy has the same `directory_id`, so only its machine shows it.
    pub fn is_same_node(&self, other: &Self) -> bool {
        (&self.address, self.directory_id) == (&other.address, other.directory_id)
            && self.machine_id.zip(other.machine_id).is_none_or(|(left, right)| left == right)
    }
}

/// Some nodes of the cluster that executed a `backup start`. A copy of its disks has the command too, but other nodes.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ConfirmedNodes {
    peer_addresses: Vec<PeerAddress>,
    identities: Vec<NodeIdentity>,
}

impl ConfirmedNodes {
    /// Returns whether the `running` nodes, which differ from the backup's by `change`, are of the confirmed cluster.
    fn is_same_cluster(&self, running: &[&NodeIdentity], change: &NodeChange) -> bool {
        let pairs = || running.iter().flat_map(|node| self.identities.iter().map(move |known| (known, node)));
        if pairs().any(|(known, node)| known.address == node.address) {
            return pairs().any(|(known, node)| known.is_same_node(node));
        }
        // All nodes of `identities` can have stopped. Addresses decide only if they distinguish this cluster from the backup's.
        *change == NodeChange::NewAddresses && running.iter().any(|node| self.peer_addresses.contains(&node.address))
    }
}

/// How the running nodes compare with those that a backup has recorded.
#[derive(PartialEq)]
pub(crate) enum NodeChange {
    /// Some node is the same, or nothing shows a difference.
    Unchanged,
    NewAddresses,
    /// At the same addresses, every recorded data directory is replaced or on another machine, or the cluster key is new.
    NewDirectories,
}

pub(crate) fn list_peer_addresses(host: &impl Host) -> Vec<PeerAddress> {
    let map = host.get_map();
    let nodes = map.nodes.values().filter(|node| node.shard_index == 0 && node.state != NodeState::Removed);
    let addresses = nodes.filter(|node| !node.is_gateway_only).map(|node| node.peer_address.clone());
    addresses.take(MAX_ADDRESS_COUNT).chain([host.get_peer_address()]).collect()
}

/// Keeps the latest identity of each address in `recorded`, and at most `MAX_IDENTITY_COUNT`.
pub(crate) fn add_identities(recorded: &mut Vec<NodeIdentity>, identities: impl IntoIterator<Item = NodeIdentity>) {
    for identity in identities {
        recorded.retain(|known| known.address != identity.address);
        recorded.push(identity);
    }
    recorded.drain(..recorded.len().saturating_sub(MAX_IDENTITY_COUNT));
}

/// Returns the identities of some leaders that answer at once.
pub(crate) async fn read_leader_identities(host: &impl Host, location: &Location) -> Vec<NodeIdentity> {
    let group_ids = list_groups_of_distinct_leaders(&host.get_map(), REFRESHED_LEADER_COUNT);
    let reads: FuturesUnordered<_> = group_ids
        .into_iter()
        .map(|id| run_task::<NodeIdentity>(host, location, id, &ArchivingTask::ReadIdentity))
        .collect();
    let results: Vec<_> = reads.take_until(host.sleep(REFRESH_TIMEOUT)).collect().await;
    results.into_iter().flatten().collect()
}

impl Backup {
    async fn read_identity(&self, host: &impl Host, group_id: GroupId) -> Result<NodeIdentity> {
        run_task(host, &self.destination, group_id, &ArchivingTask::ReadIdentity).await
    }

    fn is_recorded(&self, node: &NodeIdentity) -> bool {
        self.identities.iter().any(|known| known.is_same_node(node))
    }

    fn record_identities(&mut self, identities: impl IntoIterator<Item = NodeIdentity>) {
        add_identities(&mut self.identities, identities);
    }

    /// Records each registration once, so that it never replaces a later identity. Returns all of them.
    async fn load_registrations(&mut self, host: &impl Host) -> Result<StoredState<Registrations>> {
        let state = StoredState::<Registrations>::load(host, self.epoch, REGISTRATIONS_STATE_NAME).await?;
        for (number, identity) in &state.value {
            if *number > self.last_registration_number {
                self.last_registration_number = *number;
                self.record_identities([identity.clone()]);
            }
        }
        Ok(state)
    }

    async fn read_leader_identities(&self, host: &impl Host) -> Vec<NodeIdentity> {
        read_leader_identities(host, &self.destination).await
    }

    /// Records the identities of this node, and the registrations and the leaders that can be read at once.
    pub(crate) async fn refresh_identities(&mut self, host: &impl Host) {
        select(pin!(self.load_registrations(host)), pin!(host.sleep(REFRESH_TIMEOUT))).await;
        self.record_running_nodes(host).await;
    }

    /// Records the identities of this node and of the leaders that answer at once.
    pub(crate) async fn record_running_nodes(&mut self, host: &impl Host) {
        let identities = self.read_leader_identities(host).await;
        self.record_identities(identities.into_iter().chain([NodeIdentity::from_host(host)]));
    }

    pub(crate) async fn read_confirmed_nodes(&self, host: &impl Host) -> ConfirmedNodes {
        let mut identities = self.read_leader_identities(host).await;
        identities.push(NodeIdentity::from_host(host));
        ConfirmedNodes { peer_addresses: list_peer_addresses(host), identities }
    }

    /// If the nodes have changed, this also discards a pending confirmation that another cluster has executed.
    pub(crate) async fn compare_nodes(&mut self, host: &impl Host) -> Result<NodeChange> {
        let own = NodeIdentity::from_host(host);
        // The state of an earlier release records no node. Its nodes are those that still have their first addresses.
        let is_earlier_node = self.peer_addresses.is_empty() && !self.is_possible_copy && !host.has_changed_address();
        if is_earlier_node || self.is_recorded(&own) {
            return Ok(NodeChange::Unchanged);
        }
        let reads = list_data_groups(&host.get_map()).into_iter().map(|id| self.read_identity(host, id));
        let results = join_all(reads).await;
        let running = || results.iter().flatten().chain([&own]);
        // The group of the registrations can lack a quorum, so they are required only if nothing else decides.
        if !running().any(|node| self.is_recorded(node)) {
            self.load_registrations(host).await?;
        }
        let is_recorded = |node: &NodeIdentity| self.is_recorded(node);
        let is_replaced = |node: &NodeIdentity| self.identities.iter().any(|known| known.address == node.address);
        let change = if running().any(is_recorded) {
            return Ok(NodeChange::Unchanged);
        } else if running().any(is_replaced) {
            NodeChange::NewDirectories
        } else if running().any(|node| self.peer_addresses.contains(&node.address)) {
            return Ok(NodeChange::Unchanged);
        } else {
            NodeChange::NewAddresses
        };
        // A leader that has not answered may be the same.
        results.iter().try_for_each(|result| result.clone().map(drop))?;
        if !self.confirmed_nodes.is_same_cluster(&Vec::from_iter(running()), &change) {
            self.checked_start_id = self.start_id;
        }
        Ok(change)
    }
}

/// Returns whether the backup of `epoch` has recorded this node, after registering it if a recorded leader answers.
async fn try_registration(host: &impl Host, epoch: TableId) -> Result<bool> {
    let Some(mut backup) = load_backup(host).await?.filter(|backup| backup.epoch == epoch) else { return Ok(false) };
    let mut state = backup.load_registrations(host).await?;
    let own = NodeIdentity::from_host(host);
    if backup.is_recorded(&own) {
        return Ok(true);
    }
    if backup.identities.is_empty()
        || !backup.read_leader_identities(host).await.iter().any(|leader| backup.is_recorded(leader))
    {
        return Ok(false);
    }
    state.value.retain(|(_, known)| known.address != own.address);
    state.value.push((backup.last_registration_number + 1, own));
    state.value.drain(..state.value.len().saturating_sub(MAX_IDENTITY_COUNT));
    state.try_save(host).await
}

/// Records this node in each backup of which it can become the coordinator, for ever.
///
/// All recorded nodes can be replaced in turn between two refreshes by the coordinator. A node therefore registers as soon
/// as it is chosen for the controller's group, while one of them still runs.
pub(crate) async fn register_identity(host: &impl Host) {
    let is_candidate = || {
        let (map, node_id) = (host.get_map(), host.get_node_id());
        let group = map.groups.get(&GroupId::CONTROLLER);
        group.is_some_and(|group| group.members.contains(&node_id) || group.target_members.contains(&node_id))
    };
    let (mut registered_epoch, mut try_number) = (None, 0u32);
    loop {
        host.sleep(REGISTRATION_POLL_INTERVAL.max(compute_backoff(try_number))).await;
        let epoch = is_candidate().then(|| find_backup_table(host)).flatten();
        if let Some(epoch) = epoch.filter(|&epoch| Some(epoch) != registered_epoch)
            && try_registration(host, epoch).await != Ok(true)
        {
            try_number = try_number.saturating_add(1);
        } else {
            (registered_epoch, try_number) = (epoch, 0);
        }
    }
}
