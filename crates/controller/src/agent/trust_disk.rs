//! The steps of [`crate::AdminRequest::TrustDisk`].
//!
//! Invariant: the operator's word reaches only the processes that were running when the request began, and none of a
//! node's shards if one of them objects.

use super::Agent;
use super::operations::{Descriptions, Operation, Step, StepResult, confirm_change};
use super::tasks::Target;
use crate::AdminError;
use crate::messages::{NodeDescription, Query};
use coppicedb_protocol::{GroupId, MonotonicTime, NodeId};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A replica gives the other members an election timeout to answer, and then needs a round trip to fence the absent ones.
const TRUST_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

pub(super) struct DiskTrust {
    node_id: NodeId,
    deadline: MonotonicTime,
    /// The nonce of each shard, from the first round.
    process_nonces: BTreeMap<NodeId, u64>,
    /// The groups that were waiting in the first round.
    group_ids: BTreeSet<GroupId>,
    /// The answers of the last round, or `None` after a wait.
    pub descriptions: Option<Descriptions>,
}

fn list_waiting_groups<'a>(descriptions: impl Iterator<Item = &'a NodeDescription>) -> BTreeSet<GroupId> {
    let replicas = descriptions.flat_map(|description| &description.replicas);
    replicas
        .filter(|replica| replica.survivor.is_rejoining || !replica.awaited_nodes.is_empty())
        .map(|replica| replica.group_id)
        .collect()
}

impl Agent {
    pub(super) fn start_disk_trust(&self, now: MonotonicTime, node_id: NodeId) -> StepResult {
        let (process_nonces, group_ids, descriptions) = Default::default();
        self.query_shards(DiskTrust { node_id, deadline: now + TRUST_TIMEOUT, process_nonces, group_ids, descriptions })
    }

    fn query_shards(&self, trust: DiskTrust) -> StepResult {
        let targets = self.find_shards(trust.node_id)?.into_iter().map(|shard| {
            let query = trust.process_nonces.get(&shard.id).map(|&process_nonce| Query::TrustDisk { process_nonce });
            Target::Node(shard.peer_address.clone(), query.unwrap_or(Query::Describe))
        });
        let targets = targets.collect();
        Ok(Step::Call(Operation::TrustDisk(DiskTrust { descriptions: Some(Descriptions::new()), ..trust }), targets))
    }

    pub(super) fn advance_disk_trust(&self, now: MonotonicTime, mut trust: DiskTrust) -> StepResult {
        let Some(mut descriptions) = trust.descriptions.take() else { return self.query_shards(trust) };
        let node_id = trust.node_id;
        let shards = self.find_shards(node_id)?;
        descriptions.retain(|id, _| shards.iter().any(|shard| shard.id == *id));
        let is_same_process = |(id, nonce)| descriptions.get(id).is_some_and(|shard| shard.process_nonce == nonce);
        if descriptions.is_empty() || !trust.process_nonces.iter().map(|(id, &nonce)| (id, nonce)).all(is_same_process)
        {
            return Err(AdminError::Unavailable(format!("node_id={node_id} does not answer, or has just restarted")));
        }
        if let Some(objection) = descriptions.values().find_map(|shard| shard.disk_objection.as_ref()) {
            return Err(AdminError::Refused(format!("node_id={node_id} cannot be trusted, because {objection}")));
        }
        let waiting_ids = list_waiting_groups(descriptions.values());
        if trust.process_nonces.is_empty() {
            if waiting_ids.is_empty() {
                return confirm_change(format!(
                    "no replica of node {node_id} waits for a peer, so nothing has changed"
                ));
            }
            trust.process_nonces = descriptions.iter().map(|(&id, shard)| (id, shard.process_nonce)).collect();
            trust.group_ids = waiting_ids;
            return self.query_shards(trust);
        }
        if !waiting_ids.is_empty() && now < trust.deadline {
            return Ok(Step::Wait(Operation::TrustDisk(trust), now + POLL_INTERVAL));
        }
        let trusted_count = trust.group_ids.difference(&waiting_ids).count();
        let remainder = format!("{} groups still wait, because too few of their members answer", waiting_ids.len());
        if trusted_count == 0 {
            return Err(AdminError::Unavailable(format!("{remainder}; start those, and repeat the command")));
        }
        confirm_change(format!(
            "the disk of node {node_id} is trusted in {trusted_count} groups, whose absent members will be replaced by \
             snapshots; if that disk is an old copy, the writes that only it and those members had are lost{}",
            if waiting_ids.is_empty() { String::new() } else { format!("; WARNING: {remainder}") }
        ))
    }
}
