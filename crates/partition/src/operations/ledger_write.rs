//! What the owner of a ledger key checks before a prepare: other calls with its id, its token, and its other tries.

use crate::call_records::TransactionRecords;
use crate::leader::PartitionLeader;
use crate::retention::{RecordId, Retained};
use coppicedb_model::KeyPosition;
use coppicedb_protocol::{CallIdentity, CallRecords, LeaderContext, LedgerWrite, Prepare, Vote};

/// Returns the id under which the call of a try without a token runs. `is_key_used` tells whether the ledger key of
/// `call.id` has a token or an intent.
fn resolve_call_id(records: &mut TransactionRecords<'_>, call: CallIdentity, is_key_used: bool) -> u128 {
    records.answer_try(call).unwrap_or_else(|new_call| {
        // Both can outlive the record of their tries, but no first try arrives that late.
        let is_id_taken = new_call.is_id_reused() || (is_key_used && !call.is_possible_retry());
        let call_id = if is_id_taken { call.derive_request_id() } else { call.id };
        records.record_result(new_call, call_id);
        call_id
    })
}

impl PartitionLeader {
    /// Returns the vote of a ledger write whose key belongs to another call or is committed, or whose try is fenced.
    pub(super) fn check_ledger_write(&mut self, context: &mut LeaderContext<'_>, prepare: &Prepare) -> Option<Vote> {
        let &LedgerWrite { call, digest: expected_digest, is_key_ambiguous, .. } = prepare.ledger_write.as_ref()?;
        let elapsed_ms = self.state.get_elapsed_ms(context.now);
        let position = KeyPosition::from_key(&prepare.ledger_key);
        let mut records = TransactionRecords(self.ledger_records.open_writer(context.store, elapsed_ms, position));
        let token_id = RecordId::from_ledger_key(&prepare.ledger_key);
        let token = records.0.find_record(token_id);
        if is_key_ambiguous {
            let call_id =
                resolve_call_id(&mut records, call, token.is_some() || self.intents.is_locked(&prepare.ledger_key));
            if call_id != call.id {
                return Some(Vote::OtherCallId(call_id));
            }
        }
        if let Some(token @ Retained::Token { digest, timestamp, .. }) = token {
            if digest != expected_digest {
                return Some(Vote::TokenMismatch);
            }
            if call.is_possible_retry() {
                records.0.write_record(token_id, token, true);
            }
            return Some(Vote::AlreadyCommitted(timestamp));
        }
        let latest_try = self.retry_records.find_record(context.store, RecordId::from_transaction_call(call.id));
        matches!(latest_try, Some(Retained::LatestTry { try_number }) if try_number > call.try_number)
            .then_some(Vote::Superseded)
    }

    /// Lets a retry report a refusal: no earlier try of its call has committed, and none can from now on.
    pub(super) fn fence_earlier_tries(&mut self, context: &mut LeaderContext<'_>, prepare: &Prepare) {
        if let Some(LedgerWrite { call, .. }) = &prepare.ledger_write
            && call.try_number > 1
        {
            let elapsed_ms = self.state.get_elapsed_ms(context.now);
            let position = KeyPosition::from_key(&prepare.ledger_key);
            let content = Retained::LatestTry { try_number: call.try_number };
            let mut writer = self.retry_records.open_writer(context.store, elapsed_ms, position);
            writer.write_record(RecordId::from_transaction_call(call.id), content, true);
        }
    }
}
