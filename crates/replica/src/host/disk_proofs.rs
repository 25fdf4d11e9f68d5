//! The two ways in which a rejoin ends without the reports of all members: a resume token, and an operator's word.
//!
//! Invariant: neither is used on a disk that is known to lack records, because damage has truncated its log or because a
//! peer knows of a later state.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use coppicedb_protocol::{GroupId, NodeId, decode_stored, encode};

use super::ReplicaHost;
use crate::identity::ReplicaId;
use crate::replica::{Replica, ResumeToken};

/// The node record with the resume token of each replica that has exactly one.
const TOKENS_RECORD_KEY: &str = "resume-tokens";
/// The node record with the resume tokens of each replica that has several. It exists since format version 10.
const SHARED_TOKENS_RECORD_KEY: &str = "shared-resume-tokens";
/// The node record that exists from a peer's proof that the disk is old until the end of the rejoin.
const OUTDATED_RECORD_KEY: &str = "outdated-disk";
/// The releases that support this format version lift their fences.
const LIFTED_FENCES_FORMAT_VERSION: u32 = 10;
/// The node record with the replicas whose acknowledgments this node does not count.
const FENCES_RECORD_KEY: &str = "fenced-replicas";

/// Why an operator cannot declare a disk current.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DiskObjection {
    /// See [`crate::summarize_truncated_records`].
    #[error("damage has truncated its log")]
    TruncatedLog,
    /// A later copy of the disk has run, or has acknowledged entries that this one lacks.
    #[error("a peer knows of a newer state of its disk")]
    NewerState,
}

impl ReplicaHost {
    /// Returns whether any replica has a resume token. It must then rejoin even on a disk that is current, since a copy
    /// of the disk could otherwise spend that token later.
    pub(super) fn load_disk_proofs(&mut self) -> bool {
        self.context.fenced_replicas =
            self.get_node_record(FENCES_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        let tokens: BTreeMap<GroupId, ResumeToken> =
            self.get_node_record(TOKENS_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        let shared_tokens: BTreeMap<GroupId, Vec<ResumeToken>> =
            self.get_node_record(SHARED_TOKENS_RECORD_KEY).map(|record| decode_stored(record)).unwrap_or_default();
        let mut has_token = false;
        for (group_id, tokens) in tokens.into_iter().map(|(id, token)| (id, vec![token])).chain(shared_tokens) {
            if let Some(replica) = self.replicas.by_group.get_mut(&group_id)
                && tokens.iter().all(|token| token.issuer == replica.core.id)
            {
                replica.resume_tokens = if replica.get_truncation_floor().is_none() { tokens } else { Vec::new() };
                has_token = true;
            }
        }
        has_token
    }

    pub(super) fn store_resume_tokens(&mut self) {
        let (mut tokens, mut shared_tokens) = (BTreeMap::new(), BTreeMap::new());
        for (group_id, replica) in &self.replicas.by_group {
            match &replica.resume_tokens[..] {
                [] => {}
                [token] => _ = tokens.insert(group_id, token),
                several_tokens => _ = shared_tokens.insert(group_id, several_tokens),
            }
        }
        let records = [
            (TOKENS_RECORD_KEY, (!tokens.is_empty()).then(|| encode(&tokens))),
            (SHARED_TOKENS_RECORD_KEY, (!shared_tokens.is_empty()).then(|| encode(&shared_tokens))),
        ];
        for (key, record) in records {
            if self.get_node_record(key) != record.as_ref() {
                self.set_node_record(key, record);
            }
        }
    }

    /// Ends the participation of each replica for which a member can vouch after the restart. Call it last in a shutdown
    /// that will lose the restart marker. The next start waits for those members even if it has a marker.
    pub fn issue_resume_tokens(&mut self) {
        let mut tokens = Vec::new();
        self.replicas.touch_all(|replica| {
            let group_id = replica.core.group_id;
            tokens.extend(replica.issue_resume_tokens(&mut self.context).into_iter().map(|token| (group_id, token)));
        });
        self.store_resume_tokens();
        for (group_id, token) in tokens {
            self.replicas.by_group[&group_id].offer_resume_token(&mut self.context, token);
            self.context.undelivered_tokens.insert((group_id, token.holder));
        }
    }

    /// Returns whether every holder has received its resume token. The caller bounds its wait.
    pub fn are_resume_tokens_delivered(&self) -> bool {
        self.context.undelivered_tokens.is_empty()
    }

    /// Notes a peer's proof that the disk is old.
    pub(super) fn mark_disk_outdated(&mut self) {
        if self.get_node_record(OUTDATED_RECORD_KEY).is_none() {
            self.set_node_record(OUTDATED_RECORD_KEY, Some(Bytes::new()));
        }
        self.replicas.touch_all(|replica| replica.revoke_disk_proofs());
        self.store_resume_tokens();
    }

    /// Makes every replica rejoin, because a peer has proved that the disk is old.
    pub fn rejoin_with_outdated_disk(&mut self) {
        self.mark_disk_outdated();
        self.begin_node_rejoin();
    }

    /// Forgets that the disk was old once no replica is rejoining.
    pub(super) fn clear_outdated_mark(&mut self) {
        if self.get_node_record(OUTDATED_RECORD_KEY).is_some() && !self.is_rejoining() {
            self.set_node_record(OUTDATED_RECORD_KEY, None);
        }
    }

    /// Returns why [`Self::trust_disk`] would be refused.
    pub fn find_disk_objection(&self) -> Option<DiskObjection> {
        if self.replicas.by_group.values().any(|replica| replica.get_truncation_floor().is_some()) {
            Some(DiskObjection::TruncatedLog)
        } else {
            self.get_node_record(OUTDATED_RECORD_KEY).map(|_| DiskObjection::NewerState)
        }
    }

    /// Takes an operator's word that the disk is current. Each rejoining replica that forms a quorum with the members
    /// that have answered stops waiting for the others, and fences them. Returns the groups of those replicas.
    pub fn trust_disk(&mut self) -> Result<Vec<GroupId>, DiskObjection> {
        self.find_disk_objection().map_or(Ok(()), Err)?;
        let mut group_ids = self.list_groups();
        group_ids.retain(|&group_id| {
            let replica = self.replicas.touch_replica(group_id);
            let absent_ids = replica.and_then(|replica| replica.skip_absent_members(&mut self.context));
            absent_ids.map(|ids| self.fence_replicas(group_id, ids)).is_some()
        });
        Ok(group_ids)
    }

    /// If the operator was wrong, the logs of `ids` have committed entries that the group is about to replace. A leader
    /// on this node therefore counts none of their acknowledgments until [`Self::check_fences`] has shown otherwise. They
    /// can still win an election with their whole logs.
    pub(super) fn fence_replicas(&mut self, group_id: GroupId, ids: Vec<ReplicaId>) {
        let fenced_replicas = &mut self.context.fenced_replicas;
        let previous_count = fenced_replicas.len();
        fenced_replicas.extend(ids.into_iter().map(|id| (group_id, id)));
        if fenced_replicas.len() > previous_count {
            self.replicas.touch_replica(group_id).map(Replica::restart_fence_check);
            self.store_fences();
        }
    }

    /// Notes the latest format version that the release of `node_id` supports.
    pub fn observe_peer_release(&mut self, node_id: NodeId, latest_format_version: u32) {
        if latest_format_version < LIFTED_FENCES_FORMAT_VERSION {
            self.context.permanent_fence_nodes.insert(node_id);
        } else {
            self.context.permanent_fence_nodes.remove(&node_id);
        }
    }

    /// Returns whether this process has lifted a fence of the current member of `group_id` on `node_id`.
    pub fn has_lifted_fence(&self, group_id: GroupId, node_id: NodeId) -> bool {
        let replica = self.replicas.get_replica(group_id);
        let member_id = replica.and_then(|replica| replica.core.get_configuration().find_member(node_id));
        member_id.is_some_and(|id| self.context.lifted_fences.contains(&(group_id, id)))
    }

    /// Asks the fenced members for their logs, and lifts the fences that are needless.
    pub(super) fn check_fences(&mut self) {
        let group_ids: BTreeSet<_> = self.context.fenced_replicas.iter().map(|&(group_id, _)| group_id).collect();
        let previous_count = self.context.fenced_replicas.len();
        for group_id in group_ids {
            let Some(replica) = self.replicas.touch_replica(group_id) else { continue };
            for id in replica.check_fences(&mut self.context) {
                tracing::info!(%group_id, member = %id.get_node_id(), "fence lifted");
                self.context.fenced_replicas.remove(&(group_id, id));
                self.context.lifted_fences.insert((group_id, id));
            }
        }
        if self.context.fenced_replicas.len() < previous_count {
            self.store_fences();
        }
    }

    fn store_fences(&mut self) {
        let record = encode(&self.context.fenced_replicas);
        self.set_node_record(FENCES_RECORD_KEY, Some(record));
    }
}
