//! Decides which nodes get the controller's map.
//!
//! Invariant: a node that can have replicas enters the map, or gets an update, only if the map has it as a data node
//! or descends from that node's own. Otherwise the logs of an abandoned history could win an election.

use super::Controller;
use crate::messages::NodeHistory;
use crate::topology::get_down_timeout;
use coppicedb_protocol::{MapPosition, MonotonicTime, NodeId, PeerAddress};
use std::{collections::BTreeMap, time::Duration};

/// A deposed leader refuses every new node with a later map, but steps down within this time.
const MIN_REPORTED_REFUSAL_DURATION: Duration = Duration::from_secs(2);

/// The times of the first and the latest refusal at each address.
#[derive(Default)]
pub(super) struct RefusedNodes(BTreeMap<PeerAddress, (MonotonicTime, MonotonicTime)>);

impl Controller {
    /// Returns whether a report or a watch of `node_id`, whose map is at `position`, is answered.
    pub(super) fn admit_node(
        &mut self,
        now: MonotonicTime,
        node_id: NodeId,
        position: MapPosition,
        history: &NodeHistory,
    ) -> bool {
        let map = self.state.get_map();
        // This controller is the old copy, so it is not that node that must be emptied.
        if map.is_superseded_by(position, &history.controller_members) {
            return false;
        }
        if !history.can_have_replicas || map.has_data_node(node_id) || map.descends_from(position) {
            self.refused_nodes.0.remove(&history.peer_address);
            return true;
        }
        self.refused_nodes.0.entry(history.peer_address.clone()).or_insert((now, now)).1 = now;
        false
    }

    pub(super) fn list_refused_addresses(&mut self, now: MonotonicTime) -> Vec<PeerAddress> {
        let timeout = get_down_timeout(self.state.get_map());
        self.refused_nodes.0.retain(|_, (_, latest)| now - *latest < timeout);
        let entries = self.refused_nodes.0.iter();
        let entries = entries.filter(|(_, (first, latest))| *latest - *first >= MIN_REPORTED_REFUSAL_DURATION);
        entries.map(|(address, _)| address.clone()).collect()
    }
}
