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
use crate::message::Request;
use crate::request_context::RequestContext;
use crate::{Backend, Operation, Server};
use call::Call;
use std::sync::Arc;
use write::ActionType;

/// Executes `request` and appends the response body to `output`.
pub(crate) async fn execute_operation<B: Backend>(
    server: &Server<B>,
    operation: Operation,
    request: &Request<'_>,
    context: &RequestContext,
    output: &mut Vec<u8>,
) -> ApiResult {
    let output_start = output.len();
    match execute_call(Call::new(server, request, context), operation, output).await {
        Err(error) if error.kind == ErrorKind::LegacyParameter => output.truncate(output_start),
        result => return result,
    }
    Box::pin(async {
        let (body, error_mapping) = legacy::translate_request(operation, request.body)?;
        let body = Arc::new(body);
        let request = request.replace_body(&body);
        let mut call = Call::new(server, &request, context);
        call.error_mapping = error_mapping;
        execute_call(call, operation, output).await
    })
    .await
}

/// Executes the request, and once more if it used a stale table.
async fn execute_call<B: Backend>(mut call: Call<'_, B>, operation: Operation, output: &mut Vec<u8>) -> ApiResult {
    let output_start = output.len();
    loop {
        output.push(b'{');
        let result = match operation {
            Operation::GetItem => call.get_item(output).await,
            Operation::PutItem | Operation::UpdateItem | Operation::DeleteItem => {
                call.write_item(ActionType::from_operation(operation), output).await
            }
            // Boxed, because the size of this future is part of every connection and is moved for every request.
            _ => Box::pin(execute_large_operation(&mut call, operation, output)).await,
        };
        output.push(b'}');
        let Err(mut error) = result else { return Ok(()) };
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
        output.truncate(output_start);
    }
}

/// Like every operation, appends the members of the response object without its braces.
async fn execute_large_operation<B: Backend>(
    call: &mut Call<'_, B>,
    operation: Operation,
    output: &mut Vec<u8>,
) -> ApiResult {
    let members = match operation {
        Operation::TransactWriteItems => return call.write_transaction(output).await,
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
        Operation::GetItem | Operation::PutItem | Operation::UpdateItem | Operation::DeleteItem => {
            unreachable!("operation={operation:?} is executed without boxing")
        }
    };
    for (name, value) in members.as_object().into_iter().flatten() {
        encoding::write_member(output, name, value);
    }
    Ok(())
}
