//! Decides whether a possible retry of a write may report that its table is missing, or that its keys do not fit it.
//!
//! An earlier try can have been applied to a table that was deleted since, or can still reach one that is created later.
//! So that error is reported only after the backend has excluded the first, and otherwise the outcome is unknown.

use super::call::Call;
use crate::Backend;
use crate::error::{ApiError, ErrorKind};
use crate::table_cache::parse_table_name;
use coppicedb_model::Key;
use coppicedb_protocol::{
    CallIdentity, ClientError, ClientRequest, ClientResponse, TransactionResult, WriteTransaction,
};
use futures_util::future::join_all;

impl<B: Backend> Call<'_, B> {
    /// Precedes the resolution of the table `reference` for plain writes. `list_calls` returns their identities, or none
    /// if the request also writes to other tables, on which an earlier try can still be in flight.
    pub fn plan_write_lookup(&mut self, reference: &str, list_calls: impl FnOnce(CallIdentity) -> Vec<CallIdentity>) {
        if self.request.is_possible_retry()
            && let Ok(name) = parse_table_name("TableName", reference)
        {
            let calls = list_calls(self.compute_identity());
            self.earlier_try_check = Some(Box::new(ClientRequest::FindWrites { table_name: name.into(), calls }));
        }
    }

    /// Precedes the resolution of a transaction's tables.
    pub fn plan_transaction_fence(&mut self, ledger_key: &Key, call: CallIdentity) {
        if call.is_possible_retry() {
            let fence = WriteTransaction::create_fence(ledger_key.clone(), call);
            self.earlier_try_check = Some(Box::new(ClientRequest::Transaction(fence)));
        }
    }

    async fn may_use_recreated_table(&self) -> bool {
        let checks = self.iterate_table_names().map(|name| {
            let check = ClientRequest::FindWrites { table_name: name.into(), calls: Vec::new() };
            self.server.backend.execute_write(check, self.received_at)
        });
        join_all(checks).await.iter().any(|result| *result != Err(ClientError::TableDropped))
    }

    /// Returns `error`, or an unknown outcome if it would wrongly claim that no try of the call applies.
    pub async fn account_for_earlier_tries(&mut self, error: ApiError) -> ApiError {
        let Some(check) = self.earlier_try_check.take() else { return error };
        let is_fence = matches!(*check, ClientRequest::Transaction(_));
        let can_check = match error.kind {
            // Nothing fences a plain write. A request that can be the first attempt must still learn of its error.
            ErrorKind::ResourceNotFound | ErrorKind::SchemaMismatch | ErrorKind::TransactionSchemaMismatch => {
                is_fence || !self.request.is_declared_retry()
            }
            // The token can be this call's own, with a digest of the keys of a deleted table.
            ErrorKind::IdempotentParameterMismatch if self.may_use_recreated_table().await => false,
            ErrorKind::TableDropped => is_fence,
            _ => return error,
        };
        let is_excluded = can_check
            && matches!(
                self.server.backend.execute_write(*check, self.received_at).await,
                Err(ClientError::TableDropped) | Ok(ClientResponse::Transaction(TransactionResult::Canceled(_)))
            );
        if is_excluded { error } else { error.into_unknown_outcome() }
    }
}
