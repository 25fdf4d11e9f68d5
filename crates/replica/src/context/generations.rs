//! The generation of this data directory, and the highest known generation of each peer.
//!
//! Invariant: no generation decreases.

use crate::message::{Generation, Incarnation};
use bytes::Bytes;
use coppicedb_protocol::{NodeId, decode_stored, encode};
use rustc_hash::FxHashMap;
use std::collections::BTreeSet;

#[derive(Default)]
pub(crate) struct Generations {
    own: Generation,
    peers: FxHashMap<NodeId, Generation>,
}

impl Generations {
    pub fn decode_record(record: &[u8], own_id: NodeId) -> Self {
        let mut peers = FxHashMap::from_iter(decode_stored::<Vec<(NodeId, Generation)>>(record));
        Self { own: peers.remove(&own_id).unwrap_or(0), peers }
    }

    /// Omits `removed_nodes`, so that the record does not grow with the age of the cluster.
    pub fn encode_record(&self, own_id: NodeId, removed_nodes: &BTreeSet<NodeId>) -> Bytes {
        let peers = self.peers.iter().filter(|(node_id, _)| !removed_nodes.contains(node_id));
        encode(&Vec::from_iter(peers.chain([(&own_id, &self.own)])))
    }

    pub fn get_own(&self) -> Generation {
        self.own
    }

    pub fn get_peer(&self, node_id: NodeId) -> Generation {
        self.peers.get(&node_id).copied().unwrap_or(0)
    }

    pub fn raise_own(&mut self, generation: Generation) {
        self.own = self.own.max(generation);
    }

    pub fn raise_peer(&mut self, node_id: NodeId, generation: Generation) {
        self.peers.insert(node_id, self.get_peer(node_id).max(generation));
    }

    /// Counts a rejoin. Its `incarnation`, which is random, orders two copies that rejoin from the same generation.
    pub fn count_rejoin(&mut self, incarnation: Incarnation) {
        let rejoin_count = (self.own >> Incarnation::BITS) + 1;
        self.own = rejoin_count << Incarnation::BITS | u64::from(incarnation);
    }
}
