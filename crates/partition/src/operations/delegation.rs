//! Commits an attempt's keys without a further round, once its coordinator has delegated that to their group.
//!
//! Writes cannot share an item whose changes a feed shows. A hot one would therefore take one transaction for each round
//! between its prepare and its commit (`journal/decisions/1131-delegated-commits.md`).
//!
//! Invariant: the group commits only while it has an intent or a marker for every delegated key. Every other key is
//! prepared, so each recoverer and the coordinator reach the same verdict and timestamp.

use crate::group::Group;
use crate::intents::IntentState;
use coppicedb_model::WriteKind;
use coppicedb_protocol::{AttemptId, ItemWrite, Keys, LeaderContext, LeaderOutput, Prepare, Timestamp};

/// The first format version that has [`coppicedb_protocol::GroupRequest::DelegateCommit`].
const MIN_FORMAT_VERSION: u32 = 10;

/// See [`coppicedb_protocol::GroupRequest::DelegateCommit`].
#[derive(Clone)]
pub(super) struct Delegation {
    pub(super) attempt: AttemptId,
    pub(super) keys: Keys,
    /// The highest vote of the other data keys.
    pub(super) timestamp: Timestamp,
}

/// Asks the coordinator of `prepare`, which has to wait, to delegate its commit. Does nothing and returns false unless
/// it changes an item of a table with an open feed.
pub(super) fn ask_delegation(context: &mut LeaderContext<'_>, prepare: &Prepare) -> bool {
    let is_captured = |write: &ItemWrite| {
        !matches!(write.action.kind, WriteKind::Check)
            && context.map.feeds.iterate_open_feeds(&write.key).next().is_some()
    };
    let should_ask = context.format_version >= MIN_FORMAT_VERSION && prepare.writes.iter().any(is_captured);
    if should_ask {
        let keys = prepare.iterate_keys().cloned().collect();
        context.emit_now(LeaderOutput::AskDelegation { attempt: prepare.attempt, keys });
    }
    should_ask
}

impl Delegation {
    /// Returns the delegated data keys and the commit timestamp, if `group` has prepared every delegated key.
    pub(super) fn find_commit(&self, group: &Group) -> Option<(Keys, Timestamp)> {
        let (mut data_keys, mut timestamp) = (Keys::new(), self.timestamp);
        for key in &self.keys {
            let intent = group.intents.get_intent(self.attempt, key)?;
            if !matches!(intent.state, IntentState::Ledger { .. }) {
                data_keys.push(key.clone());
                timestamp = timestamp.max(intent.vote);
            }
        }
        Some((data_keys, timestamp))
    }
}
