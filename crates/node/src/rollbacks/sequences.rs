//! Refines the stamps with log sequences, which prove a rollback by less than the interval of the stamps.
//!
//! Invariant: a node reports only a sequence that it has synced, before its next message of a replica. The receiver logs
//! the latest reports in the batch that has the effects of those messages, so they need no sync of their own.

use super::lineage::DiskLineage;
use super::{LineageMessage, RollbackDetector};
use crate::node::Node;
use coppicedb_protocol::{DecodeError, NodeId, decode, encode};
use coppicedb_replica::ReplicaHost;
use serde::{Deserialize, Serialize};

const SEQUENCES_RECORD_KEY: &str = "peer-sequences";
/// One proof suffices, and the record of the stamps has the sequences of the other peers.
const MAX_SEQUENCE_COUNT: usize = 4;

/// The log sequence that the process `run_id` of a peer has synced. The node record `peer-sequences` is a list of these.
#[derive(Serialize, Deserialize)]
pub(super) struct PeerSequence {
    node_id: NodeId,
    run_id: u64,
    synced_sequence: u64,
}

/// Raises the stamps of `lineage` to the sequences that were logged after them.
pub(super) fn load_peer_sequences(host: &ReplicaHost, lineage: &mut DiskLineage) -> Result<(), DecodeError> {
    let record = host.get_node_record(SEQUENCES_RECORD_KEY).map(|record| decode::<Vec<PeerSequence>>(record));
    for PeerSequence { node_id, run_id, synced_sequence } in record.transpose()?.unwrap_or_default() {
        lineage.observe_sequence(node_id, run_id, synced_sequence);
    }
    Ok(())
}

impl RollbackDetector {
    pub(super) fn observe_peer_sequence(&mut self, node_id: NodeId, run_id: u64, synced_sequence: u64) {
        if self.lineage.observe_sequence(node_id, run_id, synced_sequence) {
            self.latest_sequences.retain(|sequence| sequence.node_id != node_id);
            self.latest_sequences.truncate(MAX_SEQUENCE_COUNT - 1);
            self.latest_sequences.insert(0, PeerSequence { node_id, run_id, synced_sequence });
            self.has_unstored_sequences = true;
        }
    }
}

impl Node {
    /// Sends the synced sequence to `node_id` if that has grown. Call it before a message of a replica.
    pub(crate) fn report_synced_sequence(&mut self, node_id: NodeId) {
        let detector = &mut self.peers.rollbacks;
        let synced_sequence = self.host.get_storage().get_synced_sequence().0;
        // Only a run that has a stamp is of interest, and none has one before format version 10.
        if let Some(session) = detector.sessions.get_mut(&node_id).filter(|_| detector.synced_stamp.is_some())
            && std::mem::replace(&mut session.reported_sequence, synced_sequence) < synced_sequence
        {
            self.send_lineage_message(node_id, LineageMessage::SyncedSequence(synced_sequence));
        }
    }

    /// Adds the peers' latest sequences to the next log job, if that has other records. Call it before the job is taken.
    pub(crate) fn store_peer_sequences(&mut self) {
        let (detector, storage) = (&mut self.peers.rollbacks, self.host.get_storage());
        if detector.has_unstored_sequences && storage.can_write_records() && !storage.get_health().is_full {
            detector.has_unstored_sequences = false;
            self.host.set_node_record(SEQUENCES_RECORD_KEY, Some(encode(&detector.latest_sequences)));
        }
    }
}
