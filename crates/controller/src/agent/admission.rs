//! Decides which cluster a waiting node enters. An address is no identity: the members of a dead cluster ping their old
//! peers' addresses for ever.
//!
//! Invariant: a node gets its first map only from its own process, or from a member that has recently reached the
//! controller's quorum. That member's cluster has reserved the node, or one of the node's join addresses is in it, or
//! most of them are waiting too.

use super::Agent;
use crate::messages::PeerMessage;
use coppicedb_protocol::{MonotonicTime, PeerAddress, is_same_process};
use std::{collections::BTreeMap, time::Duration};

/// How long the answer of a join address counts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);
/// A node that cannot enter a cluster logs the reason at this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Admission {
    /// For each join address, the time of its last answer, and its cluster id or 0.
    answers: BTreeMap<PeerAddress, (MonotonicTime, u64)>,
    next_warning_at: Option<MonotonicTime>,
}

impl Admission {
    pub fn record_answer(&mut self, now: MonotonicTime, join_address: PeerAddress, cluster_id: u64) {
        self.answers.insert(join_address, (now, cluster_id));
    }

    /// The first refusal is not logged, because one is normal while the join addresses have yet to answer.
    pub fn log_refusal(&mut self, now: MonotonicTime, address: &str, reason: &str) {
        if now >= *self.next_warning_at.get_or_insert(now + WARNING_INTERVAL) {
            self.next_warning_at = Some(now + WARNING_INTERVAL);
            tracing::warn!("this node cannot enter the cluster of the node at {address}, because {reason}");
        }
    }
}

impl Agent {
    fn is_cluster_confirmed(&self, now: MonotonicTime, address: &PeerAddress, cluster_id: u64) -> bool {
        let own = &self.config.node;
        if is_same_process(address, &own.peer_address) || cluster_id == self.bootstrap.reserved_cluster_id {
            return true;
        }
        let find_cluster_id = |join_address: &PeerAddress| match self.admission.answers.get(join_address) {
            _ if is_same_process(join_address, &own.peer_address) => Some(0),
            _ if is_same_process(join_address, address) => Some(cluster_id),
            answer => answer.filter(|(time, _)| now - *time < ANSWER_LIFETIME).map(|&(_, cluster_id)| cluster_id),
        };
        let join_count = self.config.join_addresses.len();
        let cluster_ids: Vec<_> = self.config.join_addresses.iter().filter_map(find_cluster_id).collect();
        let are_most_waiting = 2 * cluster_ids.len() > join_count && cluster_ids.iter().all(|&id| id == 0);
        // The other shards follow shard 0, so that a process is never in two clusters.
        own.shard_index == 0 && (join_count == 0 || are_most_waiting || cluster_ids.contains(&cluster_id))
    }

    /// Returns whether this waiting node may pull the map of the member at `address`. If not, and `may_probe` is set,
    /// it asks its join addresses for their cluster.
    pub(super) fn check_cluster(
        &mut self,
        now: MonotonicTime,
        address: &PeerAddress,
        cluster_id: u64,
        may_probe: bool,
    ) -> bool {
        let is_confirmed = self.is_cluster_confirmed(now, address, cluster_id);
        if !is_confirmed && may_probe && self.config.node.shard_index == 0 {
            self.admission.log_refusal(now, address, "no --join address has answered as a member of it");
            for join_address in self.config.join_addresses.clone() {
                self.send_message(join_address.clone(), PeerMessage::Probe { nonce: 0, address: join_address });
            }
        }
        is_confirmed
    }

    /// Returns whether this member may give the waiting node at `address` its first map.
    pub(super) fn has_quorum_to_admit(&self, now: MonotonicTime, address: &str) -> bool {
        is_same_process(address, &self.config.node.peer_address) || self.is_controller_reachable(now)
    }
}
