//! Detects two clusters that were meant to be one, because `init` ran on both sides of a network partition.
//!
//! Invariant: while two such clusters are in contact, only the one with the higher [`ClusterRank`] serves requests.
//! Clusters conflict only if the join addresses of both show it, so one stale address that another cluster has reused
//! stops neither.

use super::Agent;
use crate::messages::PeerMessage;
use crate::topology::get_down_timeout;
use coppicedb_protocol::{MonotonicTime, PeerAddress};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Ordered by its fields, so that an empty cluster never displaces one with data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct ClusterRank {
    has_tables: bool,
    node_count: u64,
    cluster_id: u64,
}

/// What a node tells a node of another cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClusterSummary {
    rank: ClusterRank,
    join_addresses: BTreeSet<PeerAddress>,
    member_addresses: BTreeSet<PeerAddress>,
}

impl ClusterSummary {
    fn conflicts_with(&self, other: &Self) -> bool {
        let lists_member = |left: &Self, right: &Self| !left.join_addresses.is_disjoint(&right.member_addresses);
        (!self.join_addresses.is_empty() && self.join_addresses == other.join_addresses)
            || (lists_member(self, other) && lists_member(other, self))
    }
}

struct Conflict {
    address: PeerAddress,
    is_preferred: bool,
    expires_at: MonotonicTime,
}

/// The conflicting clusters, by cluster id.
#[derive(Default)]
pub(super) struct ConflictingClusters(BTreeMap<u64, Conflict>);

impl ConflictingClusters {
    fn iterate_unexpired(&self, now: MonotonicTime) -> impl Iterator<Item = &Conflict> {
        self.0.values().filter(move |conflict| now < conflict.expires_at)
    }

    /// Returns the address of one node of each cluster.
    pub fn list_addresses(&self, now: MonotonicTime) -> Vec<String> {
        self.iterate_unexpired(now).map(|conflict| conflict.address.to_string()).collect()
    }
}

impl Agent {
    /// Returns a node of the cluster that serves instead of this one. The caller then refuses clients' requests.
    pub fn find_preferred_cluster(&self, now: MonotonicTime) -> Option<&PeerAddress> {
        let mut conflicts = self.conflicting_clusters.iterate_unexpired(now);
        conflicts.find(|conflict| conflict.is_preferred).map(|conflict| &conflict.address)
    }

    fn summarize_cluster(&self) -> ClusterSummary {
        let map = self.get_map();
        let has_tables = map.iterate_user_tables().next().is_some();
        ClusterSummary {
            rank: ClusterRank { has_tables, node_count: map.count_processes() as u64, cluster_id: map.cluster_id },
            join_addresses: self.config.join_addresses.iter().cloned().collect(),
            member_addresses: map.nodes.values().map(|node| node.peer_address.clone()).collect(),
        }
    }

    /// Receives a message from the node at `address`, which is in another cluster.
    pub(super) fn handle_foreign_message(&mut self, now: MonotonicTime, address: PeerAddress, message: PeerMessage) {
        let summary = self.summarize_cluster();
        let PeerMessage::OtherCluster { summary: other, needs_reply } = message else {
            return self.send_message(address, PeerMessage::OtherCluster { summary, needs_reply: true });
        };
        if summary.conflicts_with(&other) {
            let is_preferred = other.rank > summary.rank;
            let expires_at = now + 2 * get_down_timeout(self.get_map());
            let conflict = Conflict { address: address.clone(), is_preferred, expires_at };
            let conflicts = &mut self.conflicting_clusters.0;
            conflicts.retain(|_, conflict| now < conflict.expires_at);
            if conflicts.insert(other.rank.cluster_id, conflict).is_none() {
                let refusing_cluster = if is_preferred { "this" } else { "that" };
                tracing::error!(
                    "`coppice init` ran twice: the node at {address} is in another cluster, and {refusing_cluster} \
                     cluster refuses requests; see `coppice status`"
                );
            }
        }
        if needs_reply {
            self.send_message(address, PeerMessage::OtherCluster { summary, needs_reply: false });
        }
    }
}
