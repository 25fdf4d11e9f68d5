//! Decides which cluster a waiting node enters. An address is no identity: the members of a dead cluster ping their old
//! peers' addresses for ever.
//!
//! Invariant: a node gets its first map only from its own process, or from a member that has recently reached the
//! controller's quorum and serves clients. A dead cluster can have that quorum and a join address, so the member's
//! cluster must also have [`Evidence::Strong`], or [`Evidence::Weak`] and a leader in every group.
//!
//! The exception is a node whose id the member already knows. That directory has entered this cluster before and has lost
//! its map, or was reserved for it. The controller's rejoin can wait for it, so its admission needs no quorum.

use super::Agent;
use super::known_nodes::PeerKind;
use crate::messages::PeerMessage;
use coppicedb_model::TableId;
use coppicedb_protocol::{MapPosition, MonotonicTime, NodeId, PeerAddress, is_same_process};
use std::{collections::BTreeMap, time::Duration};

/// How long the answer of a join address counts.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);
/// A node that cannot enter a cluster logs the reason at this interval.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// What shows a waiting node that a cluster is its own.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    None,
    /// A join address is in the cluster, or most are waiting and none is in another, or there are none.
    Weak,
    /// The cluster has reserved the node, or has its process, or most of the join addresses that are not waiting.
    Strong,
}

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
    fn find_evidence(&self, now: MonotonicTime, address: &PeerAddress, cluster_id: u64) -> Evidence {
        let own = &self.config.node;
        if is_same_process(address, &own.peer_address) || cluster_id == self.bootstrap.reserved_cluster_id {
            return Evidence::Strong;
        }
        // The other shards follow shard 0, so that a process is never in two clusters.
        if own.shard_index > 0 {
            return Evidence::None;
        }
        let find_cluster_id = |join_address: &PeerAddress| match self.admission.answers.get(join_address) {
            _ if is_same_process(join_address, &own.peer_address) => Some(0),
            _ if is_same_process(join_address, address) => Some(cluster_id),
            answer => answer.filter(|(time, _)| now - *time < ANSWER_LIFETIME).map(|&(_, cluster_id)| cluster_id),
        };
        let join_count = self.config.join_addresses.len();
        let cluster_ids: Vec<_> = self.config.join_addresses.iter().filter_map(find_cluster_id).collect();
        let [waiting_count, member_count] =
            [0, cluster_id].map(|expected_id| cluster_ids.iter().filter(|&&id| id == expected_id).count());
        let are_most_waiting = 2 * waiting_count > join_count && waiting_count == cluster_ids.len();
        if 2 * member_count > join_count - waiting_count {
            Evidence::Strong
        } else if member_count > 0 || are_most_waiting || join_count == 0 {
            Evidence::Weak
        } else {
            Evidence::None
        }
    }

    /// Makes this waiting node pull the map of the member at `address`, if its cluster can be the right one. While that
    /// is in doubt and `may_probe` is set, it asks its join addresses for their clusters.
    pub(super) fn request_admission(
        &mut self,
        now: MonotonicTime,
        address: &PeerAddress,
        cluster_id: u64,
        may_probe: bool,
    ) {
        let evidence = self.find_evidence(now, address, cluster_id);
        if evidence != Evidence::None {
            let message = PeerMessage::Join { has_weak_evidence: evidence == Evidence::Weak };
            self.start_pull(now, address, message);
        }
        if evidence != Evidence::Strong && may_probe && self.config.node.shard_index == 0 {
            if evidence == Evidence::None {
                self.admission.log_refusal(now, address, "no --join address has answered as a member of it");
            }
            for join_address in self.config.join_addresses.clone() {
                self.send_message(join_address.clone(), PeerMessage::Probe { nonce: 0, address: join_address });
            }
        }
    }

    /// Sends the waiting node at `address` its first map, or the reason why not.
    pub(super) fn answer_join(
        &mut self,
        now: MonotonicTime,
        (node_id, kind): (NodeId, PeerKind),
        address: PeerAddress,
        has_weak_evidence: bool,
    ) {
        let has_known_shard = || self.iterate_known_peers().any(|shard| shard.process_id == node_id);
        let is_known = kind == PeerKind::Known || has_known_shard();
        let has_data_groups = self.get_map().tables.contains_key(&TableId::LEDGER);
        let reason = if is_same_process(&address, &self.config.node.peer_address) {
            None
        } else if !is_known && !self.is_controller_reachable(now) {
            Some("that node reaches no quorum of the controller")
        } else if self.find_preferred_cluster(now).is_some() {
            Some("another cluster serves instead of it")
        } else {
            (!is_known && has_weak_evidence && has_data_groups && !self.is_cluster_available(now))
                .then_some("a group of it has no leader, and most --join addresses have not answered as its members")
        };
        match reason {
            Some(reason) => self.send_message(address, PeerMessage::JoinRefusal(reason.into())),
            None => self.serve_map(address, MapPosition::default()),
        }
    }
}
