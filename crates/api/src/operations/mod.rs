//! Turns the body of a request into backend requests, and their results into the body of a response.
//!
//! Invariant: a request is validated completely before any part of it is submitted, so an invalid request applies
//! nothing. Decoding refuses unknown members, so no parameter is ignored.

mod batch;
mod call;
mod decoding;
mod description;
mod earlier_tries;
mod encoding;
mod expression_memory;
mod index_changes;
mod index_definitions;
mod index_reads;
mod legacy;
mod page;
mod read;
mod stream_catalog;
mod stream_names;
mod stream_reads;
mod table;
mod table_settings;
mod transaction;
mod write;

use crate::error::{ApiResult, ErrorKind};
use crate::message::{Request, ResponseBuffer};
use crate::request_context::RequestContext;
use crate::{Backend, Operation, Server, box_with_preload};
use call::Call;
use write::ActionType;

/// Executes `request` and writes the body of `response`.
pub(crate) async fn execute_operation<B: Backend>(
    server: &Server<B>,
    operation: Operation,
    request: &Request<'_>,
    context: &RequestContext,
    response: &mut ResponseBuffer,
) -> ApiResult {
    match execute_call(&mut Call::new(server, request, context), operation, response).await {
        Err(error) if error.kind == ErrorKind::LegacyParameter => {}
        result => return result,
    }
    Box::pin(async {
        let (body, error_mapping) = legacy::translate_request(operation, request.body)?;
        let body = body.into();
        let request = request.replace_body(&body);
        let mut call = Call::new(server, &request, context);
        call.error_mapping = error_mapping;
        execute_call(&mut call, operation, response).await
    })
    .await
}

/// Executes the request, and once more if it used a stale table.
async fn execute_call<B: Backend>(
    call: &mut Call<'_, B>,
    operation: Operation,
    response: &mut ResponseBuffer,
) -> ApiResult {
    loop {
        let result = match operation {
            Operation::GetItem => call.get_item(response).await,
            // The other futures are boxed, because every poll of every connection loads this one.
            Operation::PutItem | Operation::UpdateItem | Operation::DeleteItem => {
                box_with_preload(call.write_item(ActionType::from_operation(operation), response)).await
            }
            Operation::TransactWriteItems => box_with_preload(call.write_transaction(response)).await,
            _ => Box::pin(execute_large_operation(call, operation, response.start_object())).await,
        };
        let Err(mut error) = result else {
            response.finish_object();
            return Ok(());
        };
        call.name_backlogged_feed(&mut error);
        // A transaction's digest covers its keys, as the cached schema encodes them.
        let is_stale = matches!(
            error.kind,
            ErrorKind::TableDropped
                | ErrorKind::SchemaMismatch
                | ErrorKind::TransactionSchemaMismatch
                | ErrorKind::IdempotentParameterMismatch
        );
        if !(is_stale && call.bypass_table_cache()) {
            return Err(Box::pin(call.account_for_earlier_tries(error)).await);
        }
    }
}

/// Like every operation, appends the members of the response object without its braces.
async fn execute_large_operation<B: Backend>(
    call: &mut Call<'_, B>,
    operation: Operation,
    output: &mut Vec<u8>,
) -> ApiResult {
    let members = match operation {
        Operation::TransactGetItems => return call.read_transaction(output).await,
        Operation::Query => return call.query_items(output).await,
        Operation::Scan => return call.scan_items(output).await,
        Operation::BatchGetItem => return call.read_batch(output).await,
        Operation::BatchWriteItem => return call.write_batch(output).await,
        Operation::GetRecords => return call.get_records(output).await,
        Operation::GetShardIterator => call.get_shard_iterator().await?,
        Operation::ListStreams => call.list_streams().await?,
        Operation::DescribeStream => call.describe_stream().await?,
        Operation::CreateTable => call.create_table().await?,
        Operation::DescribeTable => call.describe_table().await?,
        Operation::ListTables => call.list_tables().await?,
        Operation::UpdateTable => call.update_table().await?,
        Operation::DeleteTable => call.delete_table().await?,
        Operation::TagResource => call.add_tags().await?,
        Operation::UntagResource => call.remove_tags().await?,
        Operation::ListTagsOfResource => call.list_tags().await?,
        Operation::UpdateTimeToLive => call.update_time_to_live().await?,
        Operation::DescribeTimeToLive => call.describe_time_to_live().await?,
        Operation::DescribeContinuousBackups => call.describe_backups().await?,
        Operation::DescribeEndpoints => call.describe_endpoints()?,
        Operation::DescribeLimits => call.describe_limits()?,
        Operation::GetItem
        | Operation::PutItem
        | Operation::UpdateItem
        | Operation::DeleteItem
        | Operation::TransactWriteItems => {
            unreachable!("operation={operation:?} starts its own response")
        }
    };
    for (name, value) in members.as_object().into_iter().flatten() {
        encoding::write_member(output, name, value);
    }
    Ok(())
}
