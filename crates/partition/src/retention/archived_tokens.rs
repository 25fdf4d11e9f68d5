//! Copies committed tokens to a backup, and from there into another cluster.

use super::record::{RecordId, Retained, build_range_from, decode_bundle, decode_sequence};
use super::{RetainedRecords, RetentionLog};
use coppicedb_model::{Direction, Key, KeyPosition, KeyRange};
use coppicedb_protocol::{ArchivedToken, AttemptId, GroupStore, NodeId, Timestamp};

const NANOSECONDS_PER_MS: u64 = 1_000_000;

/// Returns the keys that [`RetentionLog::read_tokens`] reads.
pub(crate) fn build_token_range(first_sequence: u64) -> KeyRange {
    build_range_from(first_sequence)
}

impl RetentionLog {
    /// Returns the token that `ledger_key` gets at the hybrid time `now`.
    pub(crate) fn build_archived_token(
        &self,
        ledger_key: &Key,
        digest: u128,
        timestamp: Timestamp,
        now: Timestamp,
    ) -> ArchivedToken {
        ArchivedToken {
            position: KeyPosition::from_key(ledger_key).to_boundary(),
            id: RecordId::from_ledger_key(ledger_key).0,
            digest,
            timestamp,
            expiry: Timestamp(now.0 + self.lifetime_ms * NANOSECONDS_PER_MS),
        }
    }

    /// Returns the unexpired tokens in about `max_bytes` of the log from `first_sequence` on, and the sequence of the
    /// remainder, if any. Those of ranges that have migrated away are included.
    pub(crate) fn read_tokens(
        &self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        now: Timestamp,
        first_sequence: u64,
        max_bytes: usize,
    ) -> (Vec<ArchivedToken>, Option<u64>) {
        let mut tokens = Vec::new();
        let (mut size_bytes, mut next_sequence) = (0, None);
        store.scan(self.column, &build_range_from(first_sequence), Direction::Forward, &mut |key, value| {
            for (_, (header, content)) in decode_bundle(key, value, first_sequence) {
                let content = if let Retained::Replacement(_, content) = content { *content } else { content };
                if let Retained::Token { digest, timestamp, .. } = content
                    && let Some(remaining_ms) = header.expiry_ms.checked_sub(elapsed_ms)
                {
                    let (position, id) = (header.position.to_boundary(), header.id.0);
                    let expiry = Timestamp(now.0 + remaining_ms * NANOSECONDS_PER_MS);
                    tokens.push(ArchivedToken { position, id, digest, timestamp, expiry });
                }
            }
            size_bytes += value.len();
            next_sequence = (size_bytes >= max_bytes).then(|| decode_sequence(key) + 1);
            next_sequence.is_none()
        });
        (tokens, next_sequence)
    }
}

/// Returns the attempt of a loaded token, for which no recovery asks. It is below every real attempt, and ascends with
/// the commit timestamp in the source cluster, which no clock of this cluster may observe.
fn build_loaded_attempt(token: &ArchivedToken) -> AttemptId {
    AttemptId { time: Timestamp::default(), node_id: NodeId(token.timestamp.0) }
}

impl RetainedRecords {
    /// Adds `token` with the lifetime that it had at `source_time`, and returns it as of `now`. A backup has one record
    /// for each renewal and each reuse of a key, and they are loaded in any order. The key keeps the latest expiry and the
    /// latest transaction, and one that this cluster has committed counts as later than all loaded ones.
    pub(crate) fn load_token(
        &mut self,
        store: &mut dyn GroupStore,
        elapsed_ms: u64,
        token: &ArchivedToken,
        source_time: Timestamp,
        now: Timestamp,
    ) -> Option<ArchivedToken> {
        let id = RecordId(token.id);
        let remaining_ns = token.expiry.0.saturating_sub(source_time.0);
        let remaining_ms = (remaining_ns / NANOSECONDS_PER_MS).min(self.tokens.lifetime_ms);
        let stored_expiry_ms = self.tokens.read_record(store, id).map(|(header, _)| header.expiry_ms);
        let expiry_ms = (elapsed_ms + remaining_ms).max(stored_expiry_ms.unwrap_or(0));
        let loaded = Retained::Token { digest: token.digest, attempt: build_loaded_attempt(token), timestamp: now };
        let content = match stored_expiry_ms.and_then(|_| self.tokens.find_record(store, id)) {
            None => loaded,
            Some(Retained::Token { attempt, .. }) if attempt < build_loaded_attempt(token) => loaded,
            Some(stored @ Retained::Token { digest, .. })
                if digest == token.digest && stored_expiry_ms < Some(expiry_ms) =>
            {
                stored
            }
            Some(_) => return None,
        };
        let mut writer = self.tokens.open_writer(store, elapsed_ms, KeyPosition::from_key(&token.position));
        writer.expiry_ms = expiry_ms;
        writer.write_record(id, content, stored_expiry_ms.is_some());
        let expiry = Timestamp(now.0 + (expiry_ms - elapsed_ms) * NANOSECONDS_PER_MS);
        Some(ArchivedToken { timestamp: now, expiry, ..token.clone() })
    }
}
