//! Decides whether a write may report that its table is missing, or that its keys do not fit it.
//!
//! Another request of its call, which is an earlier try or the original of a proxy's copy, can have been applied to a
//! table that was deleted since, or can still reach one that is created later. So that error is reported only after the
//! backend has excluded both. If it cannot answer, the outcome of a possible retry is unknown.

use super::call::{Call, convert_lookup_error, derive_identity};
use crate::Backend;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::table_cache::{Table, parse_table_name};
use coppicedb_model::Key;
use coppicedb_protocol::{
    CallIdentity, CatalogRequest, CatalogResponse, ClientError, ClientRequest, ClientResponse, ClientResult,
    TransactionResult, WriteTransaction,
};
use futures_util::future::join_all;
use std::{ops::Range, rc::Rc};

/// How the other requests of a call are excluded.
pub(super) enum EarlierTryCheck {
    /// The table that was resolved last, and the indexes of its writes in a batch.
    Writes {
        table_name: String,
        batch_indexes: Option<Range<usize>>,
    },
    Transaction(Box<WriteTransaction>),
}

/// What is known about the other requests of a call.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    NoneApplies,
    Unavailable,
    MayApply,
}

impl<B: Backend> Call<'_, B> {
    /// Resolves the table `reference` for a plain write, or for the writes at `batch_indexes` of a batch. That range is
    /// empty if any recent deletion of such a table makes the outcome unknown.
    pub async fn resolve_written_table(
        &mut self,
        reference: &str,
        batch_indexes: Option<Range<usize>>,
    ) -> ApiResult<Rc<Table>> {
        if self.request.can_have_other_requests() {
            let table_name = parse_table_name("TableName", reference)?.into();
            self.earlier_try_check = Some(EarlierTryCheck::Writes { table_name, batch_indexes });
        }
        let table = self.resolve_table(reference).await?;
        if table.refused_tries.as_ref().is_some_and(|tries| tries.may_contain(self.compute_identity())) {
            Box::pin(self.check_refusal(&table.name)).await?;
        }
        Ok(table)
    }

    async fn check_refusal(&self, name: &str) -> ApiResult {
        let request = ClientRequest::Catalog(CatalogRequest::FindRefusal { call: self.compute_identity() });
        if self.execute_check(request).await.map_err(|error| convert_lookup_error(name, error.into()))?
            == ClientResponse::Catalog(CatalogResponse::NotFound)
        {
            return Ok(());
        }
        let message =
            format!("a request with the same invocation id and body was refused before table={name:?} existed");
        Err(ApiError::new(ErrorKind::Unknown, message))
    }

    /// Precedes the resolution of a transaction's tables.
    pub fn plan_transaction_fence(&mut self, ledger_key: &Key, call: CallIdentity) {
        if self.request.can_have_other_requests() {
            let fence = WriteTransaction::create_fence(ledger_key.clone(), call);
            self.earlier_try_check = Some(EarlierTryCheck::Transaction(Box::new(fence)));
        }
    }

    async fn execute_check(&self, request: ClientRequest) -> ClientResult {
        self.server.backend.execute_write(request, self.context.received_at).await
    }

    async fn may_use_recreated_table(&self) -> bool {
        let names = self.iterate_tables().map(|table| &*table.name).chain(self.unresolved_name.as_deref());
        let checks = names.map(|name| self.find_writes(name, Vec::new()));
        join_all(checks).await.iter().any(|evidence| *evidence != Evidence::NoneApplies)
    }

    async fn find_writes(&self, table_name: &str, calls: Vec<CallIdentity>) -> Evidence {
        match self.execute_check(ClientRequest::FindWrites { table_name: table_name.into(), calls }).await {
            Err(ClientError::TableDropped) => Evidence::NoneApplies,
            Err(ClientError::Refused(_)) => Evidence::Unavailable,
            _ => Evidence::MayApply,
        }
    }

    /// Keeps the call from applying to a later table, and then looks for it on the earlier ones.
    async fn exclude_writes(&self, table_name: &str, batch_indexes: Option<Range<usize>>) -> Evidence {
        let call = self.compute_identity();
        let table_id = self.iterate_tables().find(|table| table.name == table_name).map(|table| table.id);
        let request = CatalogRequest::RecordRefusal { call, table_name: table_name.into(), table_id };
        let evidence = match self.execute_check(ClientRequest::Catalog(request)).await {
            Ok(ClientResponse::Catalog(CatalogResponse::Refusal(_))) => Evidence::NoneApplies,
            Ok(_) => return Evidence::MayApply,
            Err(_) => Evidence::Unavailable,
        };
        let calls =
            batch_indexes.map_or(vec![call], |indexes| indexes.map(|index| derive_identity(call, index)).collect());
        evidence.max(self.find_writes(table_name, calls).await)
    }

    async fn fence_transaction(&self, fence: WriteTransaction) -> Evidence {
        match self.execute_check(ClientRequest::Transaction(fence)).await {
            Ok(ClientResponse::Transaction(TransactionResult::Canceled(_))) | Err(ClientError::TableDropped) => {
                Evidence::NoneApplies
            }
            // The token is another call's: this one is invalid, and was so unless one of its tables has been deleted.
            Ok(ClientResponse::Transaction(TransactionResult::TokenMismatch))
                if !self.request.is_possible_retry() && !self.may_use_recreated_table().await =>
            {
                Evidence::NoneApplies
            }
            Ok(_) => Evidence::MayApply,
            Err(_) => Evidence::Unavailable,
        }
    }

    /// Returns `error`, or an unknown outcome if it would wrongly claim that no request of the call applies.
    pub async fn account_for_earlier_tries(&mut self, error: ApiError) -> ApiError {
        let Some(check) = self.earlier_try_check.take() else { return error };
        let is_possible_retry = self.request.is_possible_retry();
        let is_table_error = matches!(
            error.kind,
            ErrorKind::ResourceNotFound
                | ErrorKind::SchemaMismatch
                | ErrorKind::TransactionSchemaMismatch
                | ErrorKind::TableDropped
        );
        let evidence = match check {
            // The token can be this call's own, with a digest of the keys of a deleted table.
            _ if error.kind == ErrorKind::IdempotentParameterMismatch
                && is_possible_retry
                && self.may_use_recreated_table().await =>
            {
                Evidence::MayApply
            }
            _ if !is_table_error => Evidence::NoneApplies,
            EarlierTryCheck::Transaction(fence) => self.fence_transaction(*fence).await,
            // A refusal fences only its own try number.
            EarlierTryCheck::Writes { .. }
                if self.request.is_declared_retry() || error.kind == ErrorKind::TableDropped =>
            {
                Evidence::MayApply
            }
            EarlierTryCheck::Writes { table_name, batch_indexes } => {
                self.exclude_writes(&table_name, batch_indexes).await
            }
        };
        let is_unknown = evidence == Evidence::MayApply || (evidence == Evidence::Unavailable && is_possible_retry);
        if is_unknown { error.into_unknown_outcome() } else { error }
    }
}
