//! The host's interface to the logic that runs on a leader.

use std::time::Duration;

use coppicedb_model::Key;
use coppicedb_protocol::{Barrier, Column, GroupId, LogIndex, MonotonicTime, NodeId, RequestId};

use super::ReplicaHost;
use crate::leadership::Leadership;
use crate::log::Payload;
use crate::{BarrierToken, CommitCondition, ConditionState, LeaderStore, TermConfirmation};

impl ReplicaHost {
    /// Makes the replica on `node_id`, if the group has one there, get the open batch at once. It affects only latency.
    pub fn prefer_follower(&mut self, group_id: GroupId, node_id: NodeId) {
        if let Some(leadership) = self.replicas.touch_replica(group_id).and_then(|replica| replica.leadership.as_mut())
        {
            leadership.prefer_follower(node_id);
        }
    }

    /// Keeps the leadership here until `time`, if only the placement's preference would move it.
    pub fn defer_preferred_leader(&mut self, group_id: GroupId, time: MonotonicTime) {
        if let Some(leadership) = self.replicas.touch_replica(group_id).and_then(|replica| replica.leadership.as_mut())
        {
            leadership.preference_deferred_until = time;
        }
    }

    /// While an entry is uncommitted and younger than `interval`, its group's next entry collects further writes. That
    /// saves frames and syncs on a busy node, and affects only latency.
    pub fn set_entry_interval(&mut self, interval: Duration) {
        self.context.entry_interval = interval;
    }

    fn get_leadership(&self, group_id: GroupId) -> Option<&Leadership> {
        self.replicas.get_replica(group_id)?.get_serving_leadership()
    }

    /// Returns whether [`Self::get_leader_store`] would return a store.
    pub fn is_leader(&self, group_id: GroupId) -> bool {
        self.get_leadership(group_id).is_some()
    }

    /// Returns the group's store, if this node leads it. All writes through one returned value share a log entry.
    /// While the group's unapplied writes exceed their memory, the store reports a full batch.
    pub fn get_leader_store(&mut self, group_id: GroupId) -> Option<LeaderStore<'_>> {
        let max_batch_bytes = self.context.config.max_batch_bytes;
        let replica = self.replicas.touch_replica(group_id)?;
        let unapplied_bytes = replica.leadership.as_ref()?.overlay.get_size_bytes();
        // Client writes are refused one batch earlier, so the work that cannot be refused goes first.
        let must_wait =
            unapplied_bytes > max_batch_bytes && self.exceeds_memory_share(unapplied_bytes - max_batch_bytes);
        let replica = self.replicas.touch_replica(group_id)?;
        if let Some(leadership) = replica.leadership.as_mut().filter(|state| state.is_batch_full(&self.context)) {
            leadership.propose_batch(&mut replica.core, &mut self.context);
            replica.flush_raft(&mut self.context);
        }
        let leadership = replica.leadership.as_mut().filter(|leadership| leadership.is_serving)?;
        let space = leadership.describe_space(&replica.core, &self.context);
        Some(LeaderStore::new(
            &replica.core,
            &mut leadership.overlay,
            &mut self.context.storage,
            if must_wait { 0 } else { max_batch_bytes },
            space,
        ))
    }

    /// See [`coppicedb_storage::Storage::preload_values`].
    pub fn preload_values<'a>(&self, column: Column, keys: impl Iterator<Item = (GroupId, &'a Key)>) {
        let find_space = |group_id| Some(self.replicas.get_replica(group_id)?.core.store_id.get_space(column));
        self.context.storage.preload_values(keys.filter_map(|(group_id, key)| Some((find_space(group_id)?, &key[..]))));
    }

    /// Returns the group and the request id of a prefetch that a [`LeaderStore`] has started, once it has finished.
    pub fn pop_finished_prefetch(&mut self) -> Option<(GroupId, RequestId)> {
        self.context
            .storage
            .pop_finished_prefetch()
            .map(|(group_id, request_id)| (GroupId(group_id as _), RequestId(request_id)))
    }

    /// Makes the prefetch that was just started for `request_id`, if any, expire unless it runs within `timeout`.
    pub fn limit_prefetch_wait(&mut self, group_id: GroupId, request_id: RequestId, timeout: Duration) {
        let count_ticks = || self.context.config.convert_to_ticks(timeout);
        self.context.storage.limit_prefetch_wait((group_id.0.into(), request_id.0), count_ticks);
    }

    /// Like [`Self::pop_finished_prefetch`], for a prefetch that has expired.
    pub fn pop_expired_prefetch(&mut self) -> Option<(GroupId, RequestId)> {
        let (group_id, request_id) = self.context.storage.pop_expired_prefetch()?;
        Some((GroupId(group_id as _), RequestId(request_id)))
    }

    /// Starts the work that `barrier` waits for. The token never passes if this node does not lead the group.
    pub fn register_barrier(&mut self, group_id: GroupId, barrier: Barrier) -> BarrierToken {
        let Some(replica) = self.replicas.touch_replica(group_id) else { return BarrierToken::NEVER_PASSED };
        match replica.leadership.as_mut().filter(|leadership| leadership.is_serving) {
            Some(leadership) => leadership.register_barrier(&replica.core, barrier),
            None => BarrierToken::NEVER_PASSED,
        }
    }

    /// Returns whether the barrier has passed. Check a token when it is registered, and then on each
    /// [`crate::ReplicaEvent::BarriersPassed`] and [`crate::ReplicaEvent::LeadershipLost`] of its group.
    pub fn is_barrier_passed(&self, group_id: GroupId, token: BarrierToken) -> bool {
        self.replicas.get_replica(group_id).is_some_and(|replica| replica.barrier_progress.is_passed(token))
    }

    /// Returns the last entry that the local replica has synced.
    pub fn get_synced_index(&self, group_id: GroupId) -> LogIndex {
        self.replicas.get_replica(group_id).map_or(0, |replica| replica.core.raft.raft_log.persisted)
    }

    /// Returns the condition under which the follower on `node_id` knows that the barrier passes, if it was sent the
    /// barrier's entry and its sync is all that the commit still needs.
    pub fn delegate_barrier(&self, group_id: GroupId, token: BarrierToken, node_id: NodeId) -> Option<CommitCondition> {
        let replica = self.replicas.get_replica(group_id)?;
        replica.get_serving_leadership()?.delegate_barrier(&replica.core, &self.context, token, node_id)
    }

    /// Returns whether the local replica meets the `condition` that the node `leader_id` has sent.
    pub fn check_condition(&self, leader_id: NodeId, condition: CommitCondition) -> ConditionState {
        let replica = self.replicas.get_replica(condition.group_id);
        replica.map_or(ConditionState::Invalid, |replica| condition.check_replica(replica, &self.context, leader_id))
    }

    /// Returns whether this node leads the group, and the follower on `node_id` has acknowledged the entry `index`.
    pub fn is_acknowledged_by(&self, group_id: GroupId, node_id: NodeId, index: LogIndex) -> bool {
        let Some(replica) = self.replicas.get_replica(group_id) else { return false };
        replica.get_serving_leadership().is_some_and(|state| state.is_acknowledged_by(&replica.core, node_id, index))
    }

    /// Returns the local voter's statement of its term. A gateway takes it after the client's request has arrived.
    pub fn get_term_confirmation(&self, group_id: GroupId) -> Option<TermConfirmation> {
        let replica = self.replicas.get_replica(group_id)?;
        let generation = self.context.generations.get_own();
        let confirmation = TermConfirmation { replica_id: replica.core.id, term: replica.core.raft.term, generation };
        (!replica.is_rejoining() && replica.core.raft.promotable()).then_some(confirmation)
    }

    /// Returns whether this leader and `confirmation` are a quorum in the current term. If so, the barriers of the
    /// request that carried `confirmation` need no confirmation.
    pub fn is_confirmed_by(&self, group_id: GroupId, confirmation: TermConfirmation) -> bool {
        let is_current = confirmation.generation
            >= self.context.generations.get_peer(confirmation.replica_id.get_node_id())
            && !self.context.is_fenced(group_id, confirmation.replica_id);
        let Some(replica) = self.replicas.get_replica(group_id).filter(|_| is_current) else { return false };
        replica.get_serving_leadership().is_some_and(|state| state.is_confirmed_by(&replica.core, confirmation))
    }

    /// Returns whether the group's unapplied writes exceed their limit, so that the node must shed client writes.
    pub fn is_backlogged(&self, group_id: GroupId) -> bool {
        let Some(replica) = self.replicas.get_replica(group_id) else { return false };
        replica.get_serving_leadership().is_some_and(|leadership| {
            let unapplied_bytes = leadership.overlay.get_size_bytes();
            unapplied_bytes > leadership.get_backlog_limit_bytes(&replica.core, &self.context)
                || self.exceeds_memory_share(unapplied_bytes)
        })
    }

    /// Returns whether a group may not have `unapplied_bytes` of writes. While all groups together exceed their limit, each
    /// has an equal part of it and at least one batch, so a group whose quorum is slow delays no other.
    fn exceeds_memory_share(&self, unapplied_bytes: usize) -> bool {
        let config = &self.context.config;
        if unapplied_bytes > config.max_uncommitted_bytes || unapplied_bytes <= config.max_batch_bytes {
            return unapplied_bytes > config.max_uncommitted_bytes;
        }
        let leaderships = self.replicas.by_group.values().filter_map(|replica| replica.leadership.as_ref());
        let sizes = leaderships.map(|leadership| leadership.overlay.get_size_bytes());
        let max_bytes = config.max_total_uncommitted_bytes;
        sizes.clone().sum::<usize>() > max_bytes && unapplied_bytes > max_bytes / sizes.count()
    }

    /// Returns whether this node leads the group, and should refuse its batch writes so that a slow follower keeps up.
    pub fn should_pause_bulk_writes(&self, group_id: GroupId) -> bool {
        let leadership = self.replicas.get_replica(group_id).and_then(|replica| replica.get_serving_leadership());
        leadership.is_some_and(|leadership| leadership.should_pause_bulk_writes())
    }

    /// Returns whether this node leads the group, and a commit would need a full disk, so that it must add no data.
    pub fn lacks_space(&self, group_id: GroupId) -> bool {
        let Some(replica) = self.replicas.get_replica(group_id) else { return false };
        replica.get_serving_leadership().is_some_and(|state| state.lacks_space(&replica.core, &self.context))
    }

    /// Returns the node to which the leadership is being handed. New writes are not proposed meanwhile and are lost if
    /// the transfer succeeds, so the node should queue or redirect requests.
    pub fn get_transfer_target(&self, group_id: GroupId) -> Option<NodeId> {
        self.get_leadership(group_id)?.get_transfer_target()
    }

    /// Logs an entry at which every replica hashes its store, and returns its index for [`Self::get_checksum`].
    /// Returns `None` if this node does not lead the group, or is changing its leader or its members.
    pub fn begin_checksum(&mut self, group_id: GroupId) -> Option<LogIndex> {
        let replica = self.replicas.touch_replica(group_id)?;
        let leadership = replica.leadership.as_mut()?;
        let index = leadership.propose_payload(&mut replica.core, &mut self.context, |_| Payload::Checksum);
        replica.flush_raft(&mut self.context);
        index
    }
}
