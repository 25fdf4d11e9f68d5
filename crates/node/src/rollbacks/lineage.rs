//! The stored states that a data directory has had, and the latest known state of the directories of nearby nodes.
//!
//! Invariant: a stamp leaves its node only after its sync. A directory that lacks a stamp of its own was therefore rolled
//! back, and no crash or power loss has that effect.

use crate::DeclaredHistory;
use coppicedb_protocol::NodeId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// The stamps of earlier runs count as present.
const MAX_RUN_COUNT: usize = 64;
const MAX_HISTORY_COUNT: usize = 8;
const MAX_PEER_COUNT: usize = 256;
/// No truncation of the log loses more stamps than this.
const TRUNCATION_MARGIN: u64 = 1 << 20;

/// One durable state of a data directory.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct DiskStamp {
    /// The incarnation of the process that has stored it.
    pub run_id: u64,
    /// The Unix time at which that process started. It grows over all runs of the directory, whatever the clock shows.
    pub run_start_ms: u64,
    /// Grows over all runs of the directory.
    pub counter: u64,
    /// The counter of the latest stamp that followed a change of the node's own replicas or map.
    pub change_counter: u64,
    /// The highest log sequence that the run is known to have synced, or 0. It can be later than `counter`.
    pub synced_sequence: u64,
    /// The [`DeclaredHistory::id`] values with which the directory has started, the latest last.
    pub history_ids: Vec<u64>,
}

/// The node record `disk-stamps`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct DiskLineage {
    /// The id and the last counter of each run, the latest last.
    runs: Vec<(u64, u64)>,
    /// See [`DiskStamp::run_start_ms`].
    run_start_ms: u64,
    /// Its value when the directory last began a rejoin, which replaces whatever earlier runs have lost.
    rejoin_start_ms: u64,
    /// Its value in the last run before the latest of `history_ids`.
    snapshot_run_start_ms: u64,
    /// The id of the last run with a stamp before the latest of `history_ids`, and the end of the log at that time.
    snapshot_end: Option<(u64, u64)>,
    /// See [`DiskStamp::change_counter`].
    change_counter: u64,
    /// Every stamp up to this counter counts as present.
    accepted_counter: u64,
    pub history_ids: Vec<u64>,
    /// The latest stamp of each peer, and the `update_count` with which it was set.
    peer_stamps: BTreeMap<NodeId, (DiskStamp, u64)>,
    update_count: u64,
}

impl DiskLineage {
    fn get_counter(&self) -> u64 {
        self.runs.last().map_or(0, |&(_, counter)| counter).max(self.accepted_counter)
    }

    /// Returns a new stamp of the run `run_id`. Without `has_changed`, it only follows the change of another node.
    pub fn advance_counter(&mut self, run_id: u64, has_changed: bool) -> DiskStamp {
        let counter = self.get_counter().saturating_add(1);
        if has_changed {
            self.change_counter = counter;
        }
        self.runs.pop_if(|run| run.0 == run_id);
        self.runs.push((run_id, counter));
        if self.runs.len() > MAX_RUN_COUNT {
            self.accepted_counter = self.accepted_counter.max(self.runs.remove(0).1);
        }
        let (run_start_ms, change_counter) = (self.run_start_ms, self.change_counter);
        let history_ids = self.history_ids.clone();
        DiskStamp { run_id, run_start_ms, counter, change_counter, synced_sequence: 0, history_ids }
    }

    /// Notes the start of a process at `unix_ms`, after [`Self::declare_history`].
    pub fn begin_run(&mut self, unix_ms: u64, is_rejoining: bool) {
        self.run_start_ms = unix_ms.max(self.run_start_ms.saturating_add(1));
        if is_rejoining {
            self.rejoin_start_ms = self.run_start_ms;
        }
    }

    /// Returns whether no rejoin has begun since the run of `lost_stamp`. Notes that one begins in that case.
    pub fn require_rejoin(&mut self, lost_stamp: &DiskStamp) -> bool {
        let is_required = lost_stamp.run_start_ms >= self.rejoin_start_ms;
        if is_required {
            self.begin_run(lost_stamp.run_start_ms.saturating_add(1), true);
        }
        is_required
    }

    /// Returns whether the directory already lacked `lost_stamp` in its last run before its latest history, and in no earlier
    /// history. The stamps that a rollback to that run has lost cannot be of a run that started earlier.
    pub fn is_lost_before_history(&self, lost_stamp: &DiskStamp) -> bool {
        lost_stamp.run_start_ms < self.snapshot_run_start_ms
            && self.history_ids.iter().rev().skip(1).all(|id| lost_stamp.history_ids.contains(id))
    }

    /// Returns whether the directory has had `stamp`, or its groups have replaced what it lost with that stamp.
    pub fn contains_stamp(&self, stamp: &DiskStamp) -> bool {
        stamp.counter <= self.accepted_counter || (self.contains_counter(stamp) && !self.is_after_snapshot(stamp))
    }

    /// Returns whether the directory has stored `stamp`, whatever its run has synced afterwards.
    pub fn contains_counter(&self, stamp: &DiskStamp) -> bool {
        self.runs.iter().any(|&(run_id, counter)| run_id == stamp.run_id && stamp.counter <= counter)
    }

    fn is_after_snapshot(&self, stamp: &DiskStamp) -> bool {
        self.snapshot_end.is_some_and(|(run_id, sequence)| run_id == stamp.run_id && stamp.synced_sequence > sequence)
    }

    /// Notes that each group has a voter with the state that was lost up to `lost_counter`. Returns whether that is new.
    /// A node with a later stamp keeps its proof, because that voter can itself be an old copy.
    pub fn record_repair(&mut self, lost_counter: u64) -> bool {
        let is_new = lost_counter > self.accepted_counter;
        self.accepted_counter = self.accepted_counter.max(lost_counter);
        is_new
    }

    /// Makes the stamps count as present that damage has cut from the end of the log.
    pub fn record_truncation(&mut self) {
        self.record_repair(self.get_counter().saturating_add(TRUNCATION_MARGIN));
    }

    /// Has no effect if the directory has already started with the id of `history`. Its log ends at `recovered_sequence`.
    pub fn declare_history(&mut self, history: DeclaredHistory, recovered_sequence: u64) {
        if self.history_ids.contains(&history.id) {
            return;
        }
        self.history_ids.push(history.id);
        self.snapshot_run_start_ms = self.run_start_ms;
        self.snapshot_end = self.runs.last().map(|&(run_id, _)| (run_id, recovered_sequence));
        self.history_ids.drain(..self.history_ids.len().saturating_sub(MAX_HISTORY_COUNT));
        if history.accepts_mixed_disks {
            self.peer_stamps.clear();
        }
    }

    pub fn get_peer_stamp(&self, node_id: NodeId) -> Option<&DiskStamp> {
        self.peer_stamps.get(&node_id).map(|(stamp, _)| stamp)
    }

    pub fn iterate_peers(&self) -> impl Iterator<Item = NodeId> {
        self.peer_stamps.keys().copied()
    }

    /// Raises the sequence of the stamp of `node_id`, if that is of the run `run_id`. Returns whether it has grown.
    pub fn observe_sequence(&mut self, node_id: NodeId, run_id: u64, synced_sequence: u64) -> bool {
        let stamp = self.peer_stamps.get_mut(&node_id).map(|(stamp, _)| stamp);
        let earlier_stamp = stamp.filter(|stamp| stamp.run_id == run_id && stamp.synced_sequence < synced_sequence);
        earlier_stamp.map(|stamp| stamp.synced_sequence = synced_sequence).is_some()
    }

    /// Keeps `stamp` if it is the latest of `node_id`, and returns whether it is.
    pub fn observe_stamp(&mut self, node_id: NodeId, mut stamp: DiskStamp) -> bool {
        let known_stamp = self.get_peer_stamp(node_id);
        if known_stamp.is_some_and(|known_stamp| known_stamp.counter >= stamp.counter) {
            return false;
        }
        if let Some(known_stamp) = known_stamp.filter(|known_stamp| known_stamp.run_id == stamp.run_id) {
            stamp.synced_sequence = stamp.synced_sequence.max(known_stamp.synced_sequence);
        }
        self.update_count += 1;
        self.peer_stamps.insert(node_id, (stamp, self.update_count));
        if self.peer_stamps.len() > MAX_PEER_COUNT {
            let oldest_id = self.peer_stamps.iter().min_by_key(|(_, entry)| entry.1).map(|(&id, _)| id);
            self.peer_stamps.retain(|&id, _| Some(id) != oldest_id);
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_protocol::{decode, encode};

    #[test]
    fn test_restored_copy_lacks_later_stamps_until_its_repair() {
        let mut lineage = DiskLineage::default();
        let earlier_stamp = lineage.advance_counter(1, true);
        let mut copy: DiskLineage = decode(&encode(&lineage)).unwrap();
        let later_stamps = [1, 2].map(|run_id| lineage.advance_counter(run_id, true));
        (0..10).for_each(|_| _ = copy.advance_counter(3, true));
        assert!(copy.contains_stamp(&earlier_stamp));
        assert!(later_stamps.iter().all(|stamp| lineage.contains_stamp(stamp) && !copy.contains_stamp(stamp)));
        copy.record_repair(later_stamps[0].counter);
        assert!(!copy.contains_stamp(&later_stamps[1]));
        copy.record_repair(later_stamps[1].counter);
        assert!(later_stamps.iter().all(|stamp| copy.contains_stamp(stamp)));
        assert!(copy.advance_counter(3, true).counter > later_stamps[1].counter);
    }

    #[test]
    fn test_named_snapshot_lacks_a_later_sequence_of_its_run_until_its_repair() {
        let mut lineage = DiskLineage::default();
        let stamp = lineage.advance_counter(1, true);
        lineage.declare_history(DeclaredHistory { id: 1, accepts_mixed_disks: false }, 10);
        let next_run_stamp = lineage.advance_counter(2, true);
        assert!(lineage.contains_stamp(&DiskStamp { synced_sequence: 10, ..stamp.clone() }));
        assert!(lineage.contains_stamp(&DiskStamp { synced_sequence: 11, ..next_run_stamp }));
        let lost_stamp = DiskStamp { synced_sequence: 11, ..stamp };
        assert!(!lineage.contains_stamp(&lost_stamp));
        lineage.record_repair(lost_stamp.counter);
        assert!(lineage.contains_stamp(&lost_stamp));
    }

    #[test]
    fn test_stamps_of_forgotten_runs_count_as_present() {
        let mut lineage = DiskLineage::default();
        let stamps: Vec<_> =
            (0..3 * MAX_RUN_COUNT as u64).map(|run_id| lineage.advance_counter(run_id, true)).collect();
        assert_eq!(lineage.runs.len(), MAX_RUN_COUNT);
        assert!(stamps.iter().all(|stamp| lineage.contains_stamp(stamp)));
    }
}
