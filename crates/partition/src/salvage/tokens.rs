//! The tokens of a stopped cluster, so that a repeated transaction does not apply to a salvaged state that has it.
//!
//! Invariant: a token is listed only if its transaction is applied to all its keys. Its expiry counts from zero.

use crate::layout::LEDGER_RECORDS;
use crate::retention::RetentionLog;
use crate::state::read_elapsed_ms;
use coppicedb_protocol::{ArchivedToken, GroupStore, Timestamp};
use std::collections::BTreeMap;
use std::time::Duration;

/// What the stored events say about the tokens of their attempts.
#[derive(Default)]
pub struct TokenVerdicts {
    /// The tokens that their ledger intents had yet to store.
    pub pending_tokens: Vec<ArchivedToken>,
    /// Whether a committed attempt is applied to all its keys, by the id of its token and its commit timestamp.
    pub(super) is_whole_by_token: BTreeMap<(u128, Timestamp), bool>,
}

impl TokenVerdicts {
    /// Returns whether the transaction of `token` is whole. One without a verdict is if it committed at or below
    /// `complete_until`, up to which every group has its prepares.
    pub fn is_whole(&self, token: &ArchivedToken, complete_until: Option<Timestamp>) -> bool {
        let verdict = self.is_whole_by_token.get(&(token.id, token.timestamp)).copied();
        verdict.unwrap_or_else(|| complete_until.is_none_or(|timestamp| token.timestamp <= timestamp))
    }
}

/// Returns the unexpired tokens in `store`, each as it was last renewed.
pub fn list_stored_tokens(store: &mut dyn GroupStore) -> Vec<ArchivedToken> {
    let elapsed_ms = read_elapsed_ms(store);
    let log = RetentionLog::load(store, LEDGER_RECORDS, Duration::ZERO);
    let (mut tokens, _) = log.read_tokens(store, elapsed_ms, Timestamp::default(), 0, usize::MAX);
    tokens.sort_unstable_by_key(|token| {
        (token.position.clone(), token.id, std::cmp::Reverse((token.timestamp, token.expiry)))
    });
    tokens.dedup_by_key(|token| token.id);
    tokens
}
