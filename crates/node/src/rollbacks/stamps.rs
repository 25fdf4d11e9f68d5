//! Stores the node's stamps, and sends them to the peers of its replicas.

use super::lineage::DiskStamp;
use super::{LINEAGE_RECORD_KEY, LineageMessage};
use crate::node::Node;
use crate::peers::is_known_node;
use coppicedb_protocol::{NodeId, encode};

impl Node {
    /// Logs the record if a replica has committed an entry, the map has changed, or a peer has a new stamp.
    pub(super) fn store_lineage(&mut self) {
        let detector = &mut self.peers.rollbacks;
        let statuses = self.host.list_groups().into_iter().filter_map(|group_id| self.host.get_status(group_id));
        let progress = statuses.map(|status| status.commit_index).fold(self.map.version, u64::wrapping_add);
        let has_progressed = detector.stamped_progress != Some(progress);
        if !(has_progressed || detector.has_unstored_stamps)
            || detector.unsynced_record.is_some()
            || (!self.host.has_replicas() && detector.lineage.iterate_peers().next().is_none())
            || self.host.get_storage().get_health().is_full
        {
            return;
        }
        let is_stamp_due = std::mem::take(&mut detector.has_peer_changed) || has_progressed;
        let run_id = self.peers.network.get_incarnation();
        let stamp = is_stamp_due.then(|| detector.lineage.advance_counter(run_id, has_progressed));
        (detector.stamped_progress, detector.has_unstored_stamps) = (Some(progress), false);
        let sequence = self.host.set_node_record(LINEAGE_RECORD_KEY, Some(encode(&detector.lineage)));
        detector.unsynced_record = Some((sequence, stamp));
    }

    /// Answers the queries for stamps that the directory has, once this run has a stamp of its own or cannot store one.
    pub(super) fn answer_current_peers(&mut self) {
        if self.peers.rollbacks.unanswered_peers.is_empty() {
            return;
        }
        if self.peers.rollbacks.synced_stamp.is_none() && self.is_lineage_active() {
            self.store_lineage();
            let detector = &mut self.peers.rollbacks;
            detector.poll_record(&self.host);
            if detector.unsynced_record.is_some() && !self.host.get_storage().get_health().is_full {
                return;
            }
        }
        while let Some(node_id) = self.peers.rollbacks.unanswered_peers.pop_first() {
            self.send_lineage_message(node_id, LineageMessage::Current(self.peers.rollbacks.synced_stamp.clone()));
        }
    }

    /// Logs the first stamp of a peer's run at once, so that even a brief run leaves a proof wherever it has had an effect.
    pub(super) fn store_stamp_of_new_run(&mut self, node_id: NodeId, stamp: DiskStamp) {
        let detector = &mut self.peers.rollbacks;
        let is_new_run = detector.lineage.get_peer_stamp(node_id).is_some_and(|known| known.run_id != stamp.run_id);
        if is_new_run && is_known_node(&self.agent, &self.host, node_id) {
            detector.observe_stamp(node_id, stamp);
            if !self.host.get_storage().get_health().is_full {
                self.host.set_node_record(LINEAGE_RECORD_KEY, Some(encode(&detector.lineage)));
            }
        }
    }

    /// Sends the stamps to each peer of this node's replicas, and each distant peer, that is up and lacks them.
    pub(super) fn announce_stamps(&mut self) {
        let detector = &mut self.peers.rollbacks;
        let Some(own_stamp) = detector.synced_stamp.clone() else { return };
        let mut receivers = Vec::new();
        for (&node_id, session) in &mut detector.sessions {
            let is_admitted = session.incarnation == session.admitted_incarnation;
            let is_due = session.is_active && is_admitted && session.announced_version != detector.stamp_version;
            if let Some(incarnation) = session.incarnation.filter(|_| is_due) {
                receivers.push((node_id, incarnation));
            }
        }
        if receivers.is_empty() {
            return;
        }
        let peer_ids = self.host.list_replica_peers();
        let peer_stamps = peer_ids.iter().filter_map(|&id| Some((id, detector.lineage.get_peer_stamp(id)?.clone())));
        // A receiver that was stopped throughout an abandoned history would take these for proofs against its own cluster.
        let can_relay = detector.is_confirmed && detector.inquiry.is_none();
        let stamps: Vec<_> = peer_stamps.filter(|_| can_relay).chain([(self.peers.node_id, own_stamp)]).collect();
        let mut messages = Vec::new();
        for (node_id, receiver_incarnation) in receivers {
            let session = detector.sessions.entry(node_id).or_default();
            session.is_active = false;
            let is_replica_peer = std::mem::take(&mut session.has_replica_output) || peer_ids.contains(&node_id);
            let is_distant_peer =
                std::mem::take(&mut session.has_requested_stamps) || detector.distant_peer_ids.contains(&node_id);
            if !is_replica_peer && !is_distant_peer {
                continue;
            }
            session.announced_version = detector.stamp_version;
            messages.push((node_id, LineageMessage::Stamps { receiver_incarnation, stamps: stamps.clone() }));
            let stored_counter = detector.lineage.get_peer_stamp(node_id).map(|stamp| stamp.counter);
            if let Some(lost_counter) = session.repaired_counter.filter(|&counter| Some(counter) >= stored_counter)
                && is_replica_peer
            {
                messages.push((node_id, LineageMessage::Repaired { lost_counter }));
            }
        }
        messages.into_iter().for_each(|(node_id, message)| self.send_lineage_message(node_id, message));
    }
}
