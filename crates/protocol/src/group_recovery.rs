//! The facts with which a group that has lost its quorum permanently is recovered, and the account of what it has lost.

use crate::{GroupId, LogIndex, NodeId, Term};
use coppicedb_model::{Key, KeyRange};
use serde::{Deserialize, Serialize};

/// A replica as a candidate for the recovery of its group.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SurvivorStatus {
    /// The end of its log. The highest one has lost least.
    pub last_position: (Term, LogIndex),
    /// The nodes of its current and pending configurations.
    pub member_nodes: Vec<NodeId>,
    /// The voters on nodes that are not removed are no quorum, or it is the last member and has lost keys.
    pub lacks_quorum: bool,
    /// It still waits for the reports of other members.
    pub is_rejoining: bool,
    /// Its store has no lost key.
    pub is_intact: bool,
}

/// The answer to [`crate::GroupCommand::ReadRecovery`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecoveryProgress {
    /// The group has never been recovered.
    Absent,
    /// It serves nothing until these groups have answered it.
    Settling(Vec<GroupId>),
    /// Its latest recovery has ended.
    Finished(LossReport),
}

/// What a recovered data group may have lost. It is stored.
///
/// It has no time, because timestamps follow the fastest clock that any node has had.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LossReport {
    /// The keys that the group owned afterwards.
    pub owned_ranges: Vec<KeyRange>,
    /// Those of them that migrated to the group without reaching the survivor, or were damaged there. Any of their items
    /// can be missing.
    pub emptied_ranges: Vec<KeyRange>,
    /// The known keys of each transaction that was in progress and involves the group.
    pub transactions: Vec<Vec<Key>>,
    /// Further such transactions, for which the report had no room.
    pub omitted_transaction_count: u64,
}
