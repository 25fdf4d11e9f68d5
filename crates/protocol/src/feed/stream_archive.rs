//! The object store that takes the older records of streams.

use crate::{Location, NodeId, StreamPosition, Timestamp};
use coppicedb_model::TableId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The nodes whose failures the map has.
const MAX_ERROR_COUNT: usize = 4;
/// The latest owners, and the latest candidates, that the map has.
const MAX_INSTANCE_COUNT: usize = 32;

/// The *stream archive* of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamArchive {
    /// Its URL changes only while the cluster has no stream.
    pub location: Location,
    /// Records move there once they are this old.
    pub local_retention_seconds: u64,
    /// The deleted generations whose objects may still exist, each with a sequence that none of its records exceeds.
    pub deleted_generations: BTreeMap<TableId, Timestamp>,
    /// Why the latest pass of some nodes has failed.
    pub errors: BTreeMap<NodeId, String>,
    /// The instance ids of the nodes that may delete objects: those that have set or taken over the archive, and those that an owner has
    /// confirmed. No node of a copy of the cluster has one of these ids.
    pub owners: Vec<u64>,
    /// The instance ids of members of the controller's group that wait for that confirmation.
    pub candidates: Vec<u64>,
}

fn add_instance(instance_ids: &mut Vec<u64>, instance_id: u64) {
    if !instance_ids.contains(&instance_id) {
        instance_ids.push(instance_id);
        instance_ids.drain(..instance_ids.len().saturating_sub(MAX_INSTANCE_COUNT));
    }
}

impl StreamArchive {
    /// Returns the change with which the node `instance_id` passes the ownership on, or asks for it.
    pub fn plan_succession(&self, instance_id: u64, is_controller_member: bool) -> Option<StreamArchiveChange> {
        if self.owners.contains(&instance_id) {
            return self.candidates.first().copied().map(StreamArchiveChange::AddOwner);
        }
        let is_new = is_controller_member && !self.candidates.contains(&instance_id);
        is_new.then_some(StreamArchiveChange::AddCandidate(instance_id))
    }

    /// Lets the node `instance_id` delete objects.
    pub fn add_owner(&mut self, instance_id: u64) {
        self.candidates.retain(|&id| id != instance_id);
        add_instance(&mut self.owners, instance_id);
    }

    /// Asks the owners to confirm the node `instance_id`.
    pub fn add_candidate(&mut self, instance_id: u64) {
        add_instance(&mut self.candidates, instance_id);
    }

    /// Returns whether [`Self::errors`] would differ after `node_id` has reported `error`.
    pub fn needs_report(&self, node_id: NodeId, error: Option<&String>) -> bool {
        let is_listed = self.errors.contains_key(&node_id);
        is_listed != error.is_some() && (is_listed || self.errors.len() < MAX_ERROR_COUNT)
    }
}

/// An idempotent change of the [`StreamArchive`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum StreamArchiveChange {
    /// Without `local_retention_seconds`, that stays as it is, and is 10 minutes at first.
    Set {
        location: Location,
        local_retention_seconds: Option<u64>,
        /// The instance id of an existing owner, or of the node that has received the command and becomes one.
        owner: u64,
    },
    Remove,
    AddCandidate(u64),
    AddOwner(u64),
    /// The objects of this deleted generation are deleted.
    FinishDeletion(TableId),
    /// States the result of a node's latest pass.
    ReportPass {
        node_id: NodeId,
        error: Option<String>,
    },
}

/// A part of an object, which has all records of one shard in a range of positions. It is a Zstandard frame of their
/// encoded list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamBlock {
    /// The position of the preceding record, or 0.
    pub after: StreamPosition,
    /// The position of its last record.
    pub last: StreamPosition,
    /// The path of the object below the [`Location`].
    pub object_name: String,
    /// Where it starts in the object.
    pub offset: u64,
    /// The length of the frame.
    pub size_bytes: u64,
    /// The XXH3 of the frame.
    pub checksum: u64,
}
