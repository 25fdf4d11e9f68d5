//! The stored form of one intent or outcome marker.

use crate::tree::Usage;
use coppicedb_model::{Key, WriteAction};
use coppicedb_protocol::{AttemptId, Timestamp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum IntentState {
    /// A put. Its item is staged, so that the commit does not log it again.
    StagedPut { old: Usage, new: Usage },
    /// An update, a delete or a check, which the commit applies to the item of that time.
    Action(WriteAction),
    /// The ledger entry. `verdict` is a logged decision to commit.
    Ledger { digest: u128, keys: Vec<Key>, verdict: Option<Timestamp> },
    /// An outcome marker: the intent has been applied, and the ledger entry may not be committed yet.
    Committed,
    /// A staged put that follows others, so that the value it replaces is unknown.
    OrderedPut { new: Usage },
}

impl IntentState {
    pub(crate) fn has_staged_item(&self) -> bool {
        matches!(self, Self::StagedPut { .. } | Self::OrderedPut { .. })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IntentRecord {
    pub(crate) key: Key,
    pub(crate) attempt: AttemptId,
    pub(crate) priority: AttemptId,
    pub(crate) ledger_key: Key,
    pub(crate) vote: Timestamp,
    pub(crate) state: IntentState,
}

impl IntentRecord {
    pub(crate) fn is_marker(&self) -> bool {
        matches!(self.state, IntentState::Committed)
    }

    /// Returns a timestamp below that of the change which the intent can still make to an item or a token, if any.
    pub(crate) fn get_resolved_bound(&self) -> Option<Timestamp> {
        match self.state {
            IntentState::Committed => None,
            // The commit timestamp is the highest vote of the data keys, which can be below the ledger's.
            IntentState::Ledger { .. } => Some(self.attempt.time),
            _ => Some(Timestamp(self.vote.0 - 1)),
        }
    }
}
