//! Delivers peer messages to replicas, and answers for replicas that do not exist.
//!
//! Invariant: leaders forget a node's acknowledgments before they see any message from another incarnation of it.

use coppicedb_protocol::{GroupId, NodeId};

use super::ReplicaHost;
use crate::ReplicaMessage;
use crate::context::Address;
use crate::identity::{CommittedState, ReplicaId};
use crate::message::{Body, Query, RaftBody, Report};
use crate::records::Record;
use crate::replica::{Replica, Verdict};

impl ReplicaHost {
    /// Handles a message from the node `from`.
    pub fn handle_message(&mut self, from: NodeId, message: ReplicaMessage) {
        if from == self.context.node_id {
            return;
        }
        if self.context.cluster.removed_nodes.contains(&from) {
            self.notify_abandoned_member(from, &message);
        }
        let ReplicaMessage { group_id, sender_incarnation, receiver_incarnation, body, .. } = message;
        let local = ReplicaId::new(self.context.node_id, message.receiver_nonce);
        let address = Address { group_id, local, remote: ReplicaId::new(from, message.sender_nonce) };
        if let Body::Superseded { generation } = body {
            return self.handle_superseded(from, generation);
        }
        if !self.observe_generation(from, message.sender_generation) {
            return self.refuse_superseded_sender(address);
        }
        for (node_id, generation) in message.member_generations {
            self.observe_generation(node_id, generation);
        }
        if *self.context.peer_incarnations.entry(from).or_insert(sender_incarnation) != sender_incarnation {
            self.replicas.touch_all(|replica| replica.handle_peer_lost(&mut self.context, from, true));
            self.context.peer_incarnations.insert(from, sender_incarnation);
        }
        let can_accept_snapshot = self.context.can_accept_first_replica || self.has_replicas();
        let is_current = receiver_incarnation == self.context.incarnation;
        match (body, self.replicas.touch_replica(group_id).filter(|replica| replica.core.id == local)) {
            (Body::Query(query), _) => self.answer_query(address, *query),
            // The sender repeats the offer sooner than it would repeat a refused transfer.
            (Body::SnapshotOffer(_), _) if !can_accept_snapshot => {}
            (Body::SnapshotOffer(offer), _) => self.handle_snapshot_offer(address, *offer),
            (Body::StreamRequest(request), _) => self.handle_stream_request(address, request),
            (Body::StreamChunk(chunk), _) => self.handle_stream_chunk(group_id, chunk),
            (Body::StreamEnd { copy_id, damaged_offset }, _) => self.handle_stream_end(copy_id, damaged_offset),
            (body, Some(replica)) => {
                match replica.handle_message(&mut self.context, address.remote, is_current, body) {
                    Some(Verdict::Removed(proof)) => self.destroy_replica(group_id, proof),
                    Some(Verdict::DiskContradicted) => {
                        tracing::warn!(%group_id, leader = %from, "the disk lacks acknowledged entries; rejoining");
                        self.rejoin_with_outdated_disk();
                    }
                    Some(Verdict::DiskOutdated) => self.mark_disk_outdated(),
                    None => {}
                }
            }
            (Body::Raft { body: RaftBody::Heartbeat { .. }, .. }, None) => {
                self.context.send_durably(address, Body::NoSuchReplica);
            }
            (_, None) => {}
        }
    }

    /// Handles a closed connection to `node_id`. Its followers campaign at once. A later message from it cancels that,
    /// so call this after the connection's last message.
    pub fn handle_peer_lost(&mut self, node_id: NodeId) {
        self.replicas.touch_all(|replica| replica.handle_peer_lost(&mut self.context, node_id, false));
    }

    /// If the addressed replica is unknown, another one's report can still show the sender a newer configuration.
    fn answer_query(&mut self, address: Address, Query { nonce, resume_token, absent_ids }: Query) {
        let Address { group_id, local, remote } = address;
        // The sender takes the answer as a confirmation of these fences, also if it is fenced itself.
        self.fence_replicas(group_id, absent_ids);
        let replica = self.replicas.touch_replica(group_id);
        let is_token_spent =
            replica.is_some_and(|replica| replica.spend_resume_token(&self.context, remote, nonce, resume_token));
        let report = match (self.node_state.find_tombstone(group_id, local), self.replicas.touch_replica(group_id)) {
            (Some(tombstone), _) => Some(tombstone.clone()),
            (None, Some(replica)) => Some(replica.prepare_report(&mut self.context)),
            (None, None) => self.node_state.tombstones.get(&group_id).and_then(|reports| reports.last()).cloned(),
        };
        let truncation_floor = self.replicas.get_replica(group_id).and_then(Replica::get_truncation_floor);
        let report = report.map(Box::new);
        let staged_files = self.describe_staged_files(group_id).map(Box::new);
        let response = Body::QueryResponse { nonce, report, truncation_floor, staged_files, is_token_spent };
        self.context.send_durably(address, response);
    }

    /// Leaves a tombstone, which answers the rejoin of a member whose log still names this replica.
    pub(super) fn destroy_replica(&mut self, group_id: GroupId, proof: CommittedState) {
        let Some(mut replica) = self.replicas.by_group.remove(&group_id) else { return };
        tracing::info!(%group_id, "removed replica destroyed");
        replica.step_down(&mut self.context);
        let id = replica.core.id;
        let last = proof.position;
        let term = replica.core.raft.term.max(last.term);
        let tombstone = Report { id, term, last, committed: proof, additions: Vec::new() };
        self.context.append_record(&Record::Destroy { group_id, tombstone: Box::new(tombstone.clone()) });
        self.node_state.add_tombstone(group_id, tombstone);
        self.context.storage.drop_spaces(replica.core.store_id.get_spaces());
        self.context.pending_syncs.retain(|sync| sync.group_id != group_id);
    }
}
