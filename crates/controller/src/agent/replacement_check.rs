//! Lets a restarted node find a cluster that has replaced its own, before it serves a client.
//!
//! Invariant: a node that starts with a stored map serves no request until each of its join addresses has answered or
//! refused the connection, or for [`ANSWER_TIMEOUT`]. The answer of another cluster brings the verdict of
//! [`super::split_brain`] with it.

use super::Agent;
use crate::AgentConfig;
use crate::messages::PeerMessage;
use crate::topology::get_report_interval;
use coppicedb_protocol::{MonotonicTime, PeerAddress, is_same_process};
use std::{collections::BTreeSet, time::Duration};

/// A join address that is silent for this long is taken to be down.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReplacementCheck {
    /// The join addresses for which requests wait, until `deadline`.
    awaited_addresses: BTreeSet<PeerAddress>,
    deadline: MonotonicTime,
    /// The join addresses that have not answered as members since the start.
    unconfirmed_addresses: BTreeSet<PeerAddress>,
    next_probe_at: MonotonicTime,
}

impl ReplacementCheck {
    pub fn new(config: &AgentConfig, now: MonotonicTime) -> Self {
        let is_other_process = |address: &&PeerAddress| !is_same_process(address, &config.node.peer_address);
        let addresses: BTreeSet<_> = config.join_addresses.iter().filter(is_other_process).cloned().collect();
        Self {
            awaited_addresses: addresses.clone(),
            deadline: now + ANSWER_TIMEOUT,
            unconfirmed_addresses: addresses,
            next_probe_at: now,
        }
    }

    pub fn stop_awaiting_address(&mut self, address: &str) {
        self.awaited_addresses.remove(address);
    }

    /// Records the answer of a join address that is waiting, or in this node's cluster if `is_member` is set.
    pub fn record_answer(&mut self, address: &str, is_member: bool) {
        self.stop_awaiting_address(address);
        if is_member {
            self.unconfirmed_addresses.remove(address);
        }
    }
}

impl Agent {
    /// Returns whether the node has yet to learn if its cluster was replaced. The caller then defers clients' requests.
    pub fn is_awaiting_join_addresses(&self, now: MonotonicTime) -> bool {
        now < self.replacement_check.deadline && !self.replacement_check.awaited_addresses.is_empty()
    }

    /// A replaced cluster has lost a group, so the probes go on only while a group has no leader.
    pub(super) fn probe_join_addresses(&mut self, now: MonotonicTime) {
        let is_needed = self.is_awaiting_join_addresses(now) || !self.is_cluster_available(now);
        if is_needed && now >= self.replacement_check.next_probe_at {
            self.replacement_check.next_probe_at = now + get_report_interval(self.get_map());
            for address in self.replacement_check.unconfirmed_addresses.clone() {
                self.send_message(address.clone(), PeerMessage::Probe { nonce: 0, address });
            }
        }
    }
}
