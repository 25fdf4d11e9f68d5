//! Detects a data directory of which another copy has run since, although its restart marker is valid.
//!
//! That copy had no marker, so it rejoined. Each rejoin raises the directory's generation, which every message carries.
//! A member stores it before it reports, and a later member receives it with each configuration.
//!
//! Invariant: a node ignores every message and term confirmation of a generation below the highest that it knows of the
//! sender.

use coppicedb_protocol::{NodeId, decode_stored, encode};

use super::ReplicaHost;
use crate::context::{Address, NO_RECORD};
use crate::message::{Body, Generation};

/// The node record with the generation of this node and of its peers.
const RECORD_KEY: &str = "generations";

impl ReplicaHost {
    pub(super) fn load_generations(&mut self) {
        let generations: Vec<(NodeId, Generation)> =
            self.get_node_record(RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        self.context.peer_generations.extend(generations);
        self.context.generation = self.context.peer_generations.remove(&self.context.node_id).unwrap_or(0);
    }

    fn store_generations(&mut self) {
        let context = &self.context;
        let peers = context.peer_generations.iter().filter(|(node_id, _)| !context.removed_nodes.contains(node_id));
        let generations: Vec<_> = peers.chain([(&context.node_id, &context.generation)]).collect();
        self.set_node_record(RECORD_KEY, Some(encode(&generations)));
    }

    /// The new incarnation, which is random, orders two copies that rejoin from the same generation.
    pub(super) fn advance_generation(&mut self) {
        let rejoin_count = (self.context.generation >> 32) + 1;
        self.context.generation = rejoin_count << 32 | u64::from(self.context.incarnation);
        self.store_generations();
    }

    /// Notes that the peer `node_id` has reached `generation`. Returns false if that one is superseded.
    pub(super) fn observe_generation(&mut self, node_id: NodeId, generation: Generation) -> bool {
        let known_generation = self.context.get_peer_generation(node_id);
        if generation > known_generation && node_id != self.context.node_id {
            self.context.peer_generations.insert(node_id, generation);
            self.store_generations();
        }
        generation >= known_generation
    }

    pub(super) fn refuse_superseded_sender(&mut self, address: Address) {
        let generation = self.context.get_peer_generation(address.remote.get_node_id());
        self.context.send_message(address, Body::Superseded { generation }, NO_RECORD);
    }

    pub(super) fn handle_superseded(&mut self, from: NodeId, generation: Generation) {
        if generation > self.context.generation {
            tracing::warn!(peer = %from, "a newer copy of this data directory has run; rejoining");
            self.context.statistics.superseded_count += 1;
            self.context.generation = generation;
            self.begin_node_rejoin();
        }
    }
}
