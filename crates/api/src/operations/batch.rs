//! BatchGetItem and BatchWriteItem. The items of a batch are independent requests that run concurrently.
//!
//! Invariant: a write is reported as unprocessed only if it was not and will not be applied. Callers send unprocessed
//! writes again as a new call, which nothing would deduplicate. One unknown outcome therefore fails the whole batch:
//! the SDK retries it as the same call, and each write that was applied is recognized by its identity. Any other error
//! fails the batch only if none of its writes was applied, by this try or by an earlier one.

use super::call::{Call, Usage, derive_identity, require_distinct_keys};
use super::decoding::{
    BoundedList, BoundedMap, ReturnConsumedCapacity, ReturnItemCollectionMetrics, decode_input, require_range,
};
use super::encoding::{MAX_PAGE_JSON_BYTES, begin_element, begin_member, write_item, write_member};
use super::expression_memory::ExpressionMemory;
use super::read::get_item_size;
use crate::Backend;
use crate::connection::UNCOUNTED_BUFFER_BYTES;
use crate::error::{ApiError, ApiResult, ErrorKind};
use coppicedb_model::{Condition, ExpressionNames, Item, Projection, TableId, WriteAction, WriteKind};
use coppicedb_protocol::{ItemWrite, ReturnedItems};
use futures_util::future::join_all;
use serde::Deserialize;
use smallvec::smallvec;
use std::cell::Cell;
use std::collections::BTreeMap;

const MAX_READ_COUNT: usize = 100;
const MAX_WRITE_COUNT: usize = 25;
const MAX_RESPONSE_BYTES: usize = 16 << 20;
const FALSE_CONDITION: &str = "attribute_exists(a) AND attribute_not_exists(a)";
const DUPLICATE_KEY_MESSAGE: &str = "Provided list of item keys contains duplicates";

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct BatchGetItemInput {
    request_items: BoundedMap<KeysAndAttributes, MAX_READ_COUNT>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct KeysAndAttributes {
    keys: BoundedList<Item, MAX_READ_COUNT>,
    consistent_read: Option<bool>,
    projection_expression: Option<String>,
    expression_attribute_names: Option<ExpressionNames>,
}

/// The parameters of a table that `UnprocessedKeys` repeats. They are decoded only if a key is unprocessed.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct RepeatedInput {
    request_items: BTreeMap<String, RepeatedParameters>,
}

#[derive(Deserialize, serde::Serialize)]
#[serde(rename_all = "PascalCase")]
struct RepeatedParameters {
    consistent_read: Option<bool>,
    projection_expression: Option<String>,
    expression_attribute_names: Option<BTreeMap<String, String>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct BatchWriteItemInput {
    request_items: BoundedMap<BoundedList<WriteRequest, MAX_WRITE_COUNT>, MAX_WRITE_COUNT>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
    #[serde(rename = "ReturnItemCollectionMetrics")]
    _return_item_collection_metrics: Option<ReturnItemCollectionMetrics>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct WriteRequest {
    put_request: Option<PutRequest>,
    delete_request: Option<DeleteRequest>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct PutRequest {
    item: Item,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct DeleteRequest {
    key: Item,
}

impl WriteRequest {
    fn write_json(&self, output: &mut Vec<u8>) {
        let put = self.put_request.iter().map(|request| (r#"{"PutRequest":{"Item":"#, &request.item));
        let delete = self.delete_request.iter().map(|request| (r#"{"DeleteRequest":{"Key":"#, &request.key));
        for (prefix, attributes) in put.chain(delete) {
            output.extend_from_slice(prefix.as_bytes());
            attributes.write_json(output);
            output.extend_from_slice(b"}}");
        }
    }
}

/// The part of a batch for one table.
struct TableBatch<Element> {
    /// The name or ARN, as the request has it.
    reference: String,
    table_id: TableId,
    elements: Vec<Element>,
}

/// A repeated member name would make the response ambiguous.
fn require_distinct_tables<T>(tables: &[(String, T)]) -> ApiResult {
    let is_repeated = |&index: &usize| tables[..index].iter().any(|(earlier, _)| *earlier == tables[index].0);
    match (0..tables.len()).find(is_repeated) {
        Some(index) => Err(ApiError::from_invalid_input(format!("RequestItems repeats table={:?}", tables[index].0))),
        None => Ok(()),
    }
}

/// Fails if no request succeeded, or if an error does not permit reporting its request as unprocessed.
fn check_results<T>(results: &[ApiResult<T>], is_unprocessed: impl Fn(ErrorKind) -> bool) -> ApiResult {
    let mut errors = results.iter().filter_map(|result| result.as_ref().err());
    let fatal_error = errors.clone().find(|error| !is_unprocessed(error.kind));
    let error = fatal_error.or_else(|| errors.next().filter(|_| results.iter().all(Result::is_err)));
    error.map_or(Ok(()), |error| Err(error.clone()))
}

impl<B: Backend> Call<'_, B> {
    pub async fn read_batch(&mut self, output: &mut Vec<u8>) -> ApiResult {
        let input: BatchGetItemInput = decode_input(self.request.body)?;
        let tables = input.request_items.0.into_elements("RequestItems", 1)?;
        require_distinct_tables(&tables)?;
        let mut batches: Vec<(TableBatch<Item>, Option<Projection>, bool)> = Vec::new();
        let mut keys = Vec::new();
        let mut memory = ExpressionMemory::new(self.server);
        let projections = tables.iter().map(|(_, request)| {
            memory
                .bind_projection(request.projection_expression.as_deref(), request.expression_attribute_names.as_ref())
        });
        let projections = projections.collect::<ApiResult<Vec<_>>>()?;
        for ((reference, request), projection) in tables.into_iter().zip(projections) {
            let elements = request.keys.into_elements("Keys", 1)?;
            require_range("number of keys in RequestItems", keys.len() + elements.len(), 1..=MAX_READ_COUNT)?;
            let table = self.resolve_table(&reference).await?;
            for key_attributes in &elements {
                keys.push(table.build_lookup_key(key_attributes)?);
            }
            let is_consistent = request.consistent_read == Some(true);
            batches.push((TableBatch { reference, table_id: table.id, elements }, projection, is_consistent));
        }
        require_distinct_keys(keys.iter(), DUPLICATE_KEY_MESSAGE)?;

        let first_key = keys[0].clone();
        let key_count = keys.len();
        // Small items count together with the one that completes a countable size.
        let uncounted_bytes = Cell::new(0);
        let read_key = async |key| {
            let items = self.read_keys(smallvec![key]).await?;
            let size_bytes = uncounted_bytes.get() + get_item_size(items[0].as_ref());
            let reservation = self.server.reserve_item(size_bytes)?;
            uncounted_bytes.set(if size_bytes > UNCOUNTED_BUFFER_BYTES { 0 } else { size_bytes });
            Ok((items, reservation))
        };
        let read = async || Ok(join_all(keys.into_iter().map(read_key)).await);
        let results = self.run_multi_key_read(first_key, key_count, read).await?;
        let item_sizes = results.iter().flatten().map(|(items, _)| get_item_size(items[0].as_ref()));
        self.server.wait_for_large_step(item_sizes.sum()).await;
        check_results(&results, |kind| kind != ErrorKind::TableDropped)?;
        let mut results = results.into_iter();
        let mut total_bytes = 0;
        begin_member(output, "Responses").push(b'{');
        for (batch, projection, is_consistent) in &mut batches {
            begin_member(output, &batch.reference).push(b'[');
            batch.elements.retain(|_| {
                let Some(Ok((items, _))) = results.next() else { return true };
                let size_bytes = get_item_size(items[0].as_ref());
                if total_bytes + size_bytes > MAX_RESPONSE_BYTES || output.len() >= MAX_PAGE_JSON_BYTES {
                    return true;
                }
                total_bytes += size_bytes;
                items.iter().flatten().for_each(|item| write_item(begin_element(output), item, projection.as_ref()));
                self.record_usage(batch.table_id, Usage::Read { size_bytes, is_consistent: *is_consistent });
                false
            });
            output.push(b']');
        }
        output.push(b'}');
        let unprocessed = batches.iter().map(|(batch, ..)| batch).filter(|batch| !batch.elements.is_empty());
        self.write_unprocessed_keys(&unprocessed.collect::<Vec<_>>(), output)?;
        self.write_capacity_list(input.return_consumed_capacity, output);
        Ok(())
    }

    fn write_unprocessed_keys(&self, batches: &[&TableBatch<Item>], output: &mut Vec<u8>) -> ApiResult {
        begin_member(output, "UnprocessedKeys").push(b'{');
        if !batches.is_empty() {
            let input: RepeatedInput = decode_input(self.request.body)?;
            for batch in batches {
                begin_member(output, &batch.reference).extend_from_slice(br#"{"Keys":["#);
                batch.elements.iter().for_each(|key_attributes| key_attributes.write_json(begin_element(output)));
                output.push(b']');
                let parameters = serde_json::json!(input.request_items.get(&batch.reference));
                for (name, value) in parameters.as_object().into_iter().flatten().filter(|(_, value)| !value.is_null())
                {
                    write_member(output, name, value);
                }
                output.push(b'}');
            }
        }
        output.push(b'}');
        Ok(())
    }

    pub async fn write_batch(&mut self, output: &mut Vec<u8>) -> ApiResult {
        let input: BatchWriteItemInput = self.server.process_body(self.request, |body| decode_input(body)).await?;
        let tables = input.request_items.0.into_elements("RequestItems", 1)?;
        require_distinct_tables(&tables)?;
        let has_one_table = tables.len() == 1;
        let mut batches = Vec::new();
        let mut writes = Vec::new();
        let mut index_key_error = None;
        for (reference, requests) in tables {
            let elements = requests.into_elements("the write requests of a table", 1)?;
            require_range("number of writes in RequestItems", writes.len() + elements.len(), 1..=MAX_WRITE_COUNT)?;
            // An earlier try can still be in flight on the other tables.
            let lookup_count = if has_one_table || !self.request.is_possible_retry() { elements.len() } else { 0 };
            let table = self.resolve_written_table(&reference, Some(writes.len()..writes.len() + lookup_count)).await?;
            for request in &elements {
                let (key, kind) = match (&request.put_request, &request.delete_request) {
                    (Some(PutRequest { item }), None) => {
                        index_key_error = index_key_error.or_else(|| table.validate_index_keys(item).err());
                        (table.build_item_key(item)?, WriteKind::Put(item.clone()))
                    }
                    (None, Some(DeleteRequest { key })) => (table.build_lookup_key(key)?, WriteKind::Delete),
                    _ => {
                        let message = "each write request must have exactly one of PutRequest and DeleteRequest";
                        return Err(ApiError::from_invalid_input(message));
                    }
                };
                let action = WriteAction { kind, condition: None };
                writes.push(ItemWrite { key, action, returned_items: ReturnedItems::default() });
            }
            require_distinct_keys(writes.iter().map(|write| &write.key), DUPLICATE_KEY_MESSAGE)?;
            batches.push(TableBatch { reference, table_id: table.id, elements });
        }
        if let Some(error) = &index_key_error {
            if !(self.request.is_possible_retry() && self.is_table_cache_bypassed()) {
                return Err(error.clone());
            }
            // An earlier try can predate the index. A write with a false condition returns the result of that try, or
            // else is rejected and keeps it from applying.
            let condition = Condition::parse(FALSE_CONDITION, "")?;
            writes.iter_mut().for_each(|write| write.action.condition = Some(condition.clone()));
        }

        let identity = self.compute_identity();
        let submit_write = |(index, write)| self.submit_write(write, derive_identity(identity, index));
        let results = join_all(writes.into_iter().enumerate().map(submit_write)).await;
        // An earlier try can have applied such a write. If all are dropped, the whole batch runs again.
        let is_dropped = |error: &&ApiError| error.kind == ErrorKind::TableDropped;
        let dropped_errors: Vec<_> =
            results.iter().filter_map(|result| result.as_ref().err()).filter(is_dropped).collect();
        if self.request.can_have_other_requests() && (1..results.len()).contains(&dropped_errors.len()) {
            return Err(dropped_errors[0].clone().into_unknown_outcome());
        }
        // A dropped table, or an index that only a leader knows, cannot fail the batch after another write: that would
        // claim that nothing applied.
        let is_rejection = |kind| matches!(kind, ErrorKind::Validation | ErrorKind::ConditionalCheckFailed);
        let is_unprocessed = |kind| is_rejection(kind) || matches!(kind, ErrorKind::Refused | ErrorKind::TableDropped);
        if let Err(error) = check_results(&results, is_unprocessed) {
            if !is_unprocessed(error.kind) {
                return Err(error);
            }
            let mut errors = results.into_iter().filter_map(Result::err);
            let rejection = index_key_error.or_else(|| errors.find(|error| error.kind == ErrorKind::Validation));
            return Err(match rejection.unwrap_or(error) {
                // That is the recorded result of an earlier try, whose index has been deleted since.
                error if error.kind == ErrorKind::ConditionalCheckFailed => {
                    ApiError::from_invalid_input("an earlier attempt of this call had an invalid index key")
                }
                error => error,
            });
        }
        let mut results = results.into_iter();
        begin_member(output, "UnprocessedItems").push(b'{');
        for TableBatch { reference, table_id, mut elements } in batches {
            elements.retain(|_| {
                let Some(Ok(receipt)) = results.next() else { return true };
                self.record_usage(table_id, Usage::Write { size_bytes: receipt.size_bytes as usize });
                false
            });
            if !elements.is_empty() {
                begin_member(output, &reference).push(b'[');
                elements.iter().for_each(|request| request.write_json(begin_element(output)));
                output.push(b']');
            }
        }
        output.push(b'}');
        self.write_capacity_list(input.return_consumed_capacity, output);
        Ok(())
    }
}
