//! The host's interface to the recovery of a group that has lost its quorum permanently.

use coppicedb_protocol::{Effect, GroupId, LogIndex, NodeId, SurvivorStatus, Term};

use super::ReplicaHost;
use crate::ReplicaMessage;
use crate::context::Address;
use crate::identity::{ReplicaId, compute_next_era_term};
use crate::message::Body;

impl ReplicaHost {
    /// Returns what decides whether the group can be recovered from the local replica.
    pub fn describe_survivor(&self, group_id: GroupId) -> Option<SurvivorStatus> {
        Some(self.replicas.get_replica(group_id)?.describe_survivor(&self.context))
    }

    /// Tells the sender of `message` if its group was recovered without it, and changes nothing here. Call it for each
    /// message of a node that is no member of the cluster, since the lost members can still be a quorum of their own.
    pub fn notify_abandoned_member(&mut self, from: NodeId, message: &ReplicaMessage) {
        let (group_id, remote) = (message.group_id, ReplicaId::new(from, message.sender_nonce));
        let find_tombstone_state = || Some(self.node_state.tombstones.get(&group_id)?.last()?.committed.clone());
        let state = self.replicas.get_replica(group_id).map(|replica| replica.core.get_applied_state());
        if let Some(state) = state.or_else(find_tombstone_state)
            && state.position.term >= compute_next_era_term(0)
            && !state.configuration.contains(remote)
            && !matches!(message.body, Body::Abandoned(_))
        {
            let address = Address { group_id, local: ReplicaId::from_node(self.context.node_id), remote };
            self.context.send_durably(address, Body::Abandoned(Box::new(state)));
        }
    }

    /// Returns whether the local replica is the group's Raft leader, and has lost keys that every other voter has lost too.
    pub fn leads_with_irreparable_loss(&self, group_id: GroupId) -> bool {
        self.replicas.get_replica(group_id).is_some_and(|replica| replica.leads_with_irreparable_loss())
    }

    /// Makes the local replica the group's only voter, and logs `effects`. Writes that it lacks are lost. Does nothing
    /// unless its log still ends at `last_position` and the members that are not removed are no quorum. `effects` must
    /// delete the keys that it has lost.
    ///
    /// If [`Self::leads_with_irreparable_loss`], it logs `effects` as an ordinary entry instead, and changes no member.
    pub fn recover_group(&mut self, group_id: GroupId, last_position: (Term, LogIndex), effects: Vec<Effect>) {
        let Some(replica) = self.replicas.touch_replica(group_id) else { return };
        if replica.leads_with_irreparable_loss() {
            return replica.accept_loss(&mut self.context, effects);
        }
        let status = replica.describe_survivor(&self.context);
        if status.last_position == last_position && status.lacks_quorum && !status.is_rejoining {
            replica.become_sole_voter(&mut self.context, effects);
        }
    }
}
