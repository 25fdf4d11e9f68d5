//! Detects a data directory of which another copy has run since, although its restart marker is valid.
//!
//! That copy had no marker, so it rejoined. Each rejoin raises the directory's generation, which every message carries.
//! A member stores it before it reports, and a later member receives it with each configuration.
//!
//! Invariant: a node ignores every message and term confirmation of a generation below the highest that it knows of the
//! sender. No message leaves before its generation is durable, since the next boot could otherwise choose a lower one.

use coppicedb_protocol::NodeId;
use coppicedb_storage::LogSequence;

use super::ReplicaHost;
use crate::context::{Address, Generations, NO_RECORD};
use crate::message::{Body, Generation};

/// The node record with the generation of this node and of its peers.
const RECORD_KEY: &str = "generations";

impl ReplicaHost {
    pub(super) fn load_generations(&mut self) {
        if let Some(record) = self.get_node_record(RECORD_KEY) {
            self.context.generations = Generations::decode_record(record, self.context.node_id);
        }
    }

    fn store_generations(&mut self) -> LogSequence {
        let context = &self.context;
        let record = context.generations.encode_record(context.node_id, &context.cluster.removed_nodes);
        self.set_node_record(RECORD_KEY, Some(record))
    }

    pub(super) fn advance_generation(&mut self) {
        self.context.generations.count_rejoin(self.context.incarnation);
        self.context.generation_sequence = self.store_generations();
    }

    /// Notes that the peer `node_id` has reached `generation`. Returns false if that one is superseded.
    pub(super) fn observe_generation(&mut self, node_id: NodeId, generation: Generation) -> bool {
        let known_generation = self.context.generations.get_peer(node_id);
        if generation > known_generation && node_id != self.context.node_id {
            self.context.generations.raise_peer(node_id, generation);
            self.store_generations();
        }
        generation >= known_generation
    }

    pub(super) fn refuse_superseded_sender(&mut self, address: Address) {
        let generation = self.context.generations.get_peer(address.remote.get_node_id());
        self.context.send_message(address, Body::Superseded { generation }, NO_RECORD);
    }

    pub(super) fn handle_superseded(&mut self, from: NodeId, generation: Generation) {
        if generation > self.context.generations.get_own() {
            tracing::warn!(peer = %from, "a newer copy of this data directory has run; rejoining");
            self.context.statistics.superseded_count += 1;
            self.context.generations.raise_own(generation);
            self.rejoin_with_outdated_disk();
        }
    }
}
