//! GetItem and TransactGetItems. Every read is strongly consistent; `ConsistentRead` only affects consumed capacity.

use super::call::{Call, Usage, require_distinct_keys};
use super::decoding::{BoundedList, ReturnConsumedCapacity, Text, decode_input, require_range};
use super::encoding::{begin_element, begin_member, check_transaction_json, write_item};
use super::expression_memory::ExpressionMemory;
use super::transaction::{DUPLICATE_ITEM_MESSAGE, KeyErrors, MAX_ACTION_COUNT};
use crate::Backend;
use crate::connection::UNCOUNTED_BUFFER_BYTES;
use crate::error::{ApiError, ApiResult};
use crate::large_requests::{LARGE_STEP_BYTES, ReadSample};
use crate::message::ResponseBuffer;
use coppicedb_model::{ExpressionNames, Item, Key, MAX_ITEM_BYTES, Projection, TableId};
use coppicedb_protocol::{ClientRequest, ClientResponse, MAX_TRANSACTION_BYTES, ReadItems};
use futures_util::FutureExt;
use serde::Deserialize;
use smallvec::{SmallVec, smallvec};
use std::time::Duration;
use tokio::time::Instant;

/// The share of a multi-key read's deadline that its sample may take.
const SAMPLE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct GetItemInput<'a> {
    #[serde(borrow)]
    table_name: Text<'a>,
    key: Item,
    consistent_read: Option<bool>,
    projection_expression: Option<Text<'a>>,
    expression_attribute_names: Option<ExpressionNames>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TransactGetItemsInput<'a> {
    #[serde(borrow)]
    transact_items: BoundedList<TransactGetItem<'a>, MAX_ACTION_COUNT>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TransactGetItem<'a> {
    #[serde(borrow)]
    get: Get<'a>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct Get<'a> {
    #[serde(borrow)]
    table_name: Text<'a>,
    key: Item,
    projection_expression: Option<Text<'a>>,
    expression_attribute_names: Option<ExpressionNames>,
}

impl Get<'_> {
    /// DynamoDB ignores the placeholders of an action without an expression.
    fn bind_projection(&self, memory: &mut ExpressionMemory<'_>) -> ApiResult<Option<Projection>> {
        let text = self.projection_expression.as_deref();
        memory.bind_projection(text, text.and(self.expression_attribute_names.as_ref()))
    }
}

pub(super) fn get_item_size(item: Option<&Item>) -> usize {
    item.map_or(0, Item::get_size_bytes)
}

fn write_item_member(output: &mut Vec<u8>, item: Option<&Item>, projection: Option<&Projection>) {
    if let Some(item) = item {
        write_item(begin_member(output, "Item"), item, projection);
    }
}

impl<B: Backend> Call<'_, B> {
    /// Returns one entry for each key, as of one point in time.
    pub fn read_keys(&self, keys: SmallVec<[Key; 1]>) -> impl Future<Output = ApiResult<ReadItems>> {
        self.read_keys_until(keys, self.get_read_deadline())
    }

    /// The read is sent before the first poll, so that the future need not store `keys`.
    fn read_keys_until(
        &self,
        keys: SmallVec<[Key; 1]>,
        deadline: Instant,
    ) -> impl Future<Output = ApiResult<ReadItems>> {
        let key_count = keys.len();
        let request = ClientRequest::Read(keys, self.request.get_try_number());
        self.server.backend.execute_until(request, deadline).map(move |result| match result? {
            ClientResponse::Items(items) if items.len() == key_count => Ok(items),
            ClientResponse::OversizedItems { size_bytes } => Err(ApiError::from_invalid_input(format!(
                "total size_bytes of the items is at least {size_bytes}, and must be at most {MAX_TRANSACTION_BYTES}"
            ))),
            _ => Err(ApiError::from_unexpected_response()),
        })
    }

    /// Runs `read`, which returns `key_count` items. If memory is scarce, that of `first_key` predicts their size.
    pub async fn run_multi_key_read<T>(
        &self,
        first_key: Key,
        key_count: usize,
        read: impl AsyncFnOnce() -> ApiResult<T>,
    ) -> ApiResult<T> {
        let read_sample = async || {
            // After a failure, the other keys of a batch must still be read.
            let deadline = self.get_read_deadline().min(Instant::now() + SAMPLE_TIMEOUT);
            let items = self.read_keys_until(smallvec![first_key], deadline).await;
            let item_bytes = items.map_or(0, |items| get_item_size(items[0].as_ref()));
            let size_bytes = item_bytes * key_count;
            let is_small = item_bytes <= UNCOUNTED_BUFFER_BYTES && size_bytes < LARGE_STEP_BYTES;
            Ok(if is_small { ReadSample::Small } else { ReadSample::Large { size_bytes } })
        };
        self.server.run_multi_item_read(key_count * MAX_ITEM_BYTES, read_sample, read).await
    }

    pub async fn get_item(&mut self, response: &mut ResponseBuffer) -> ApiResult {
        let GetItemInput {
            table_name,
            key,
            consistent_read,
            projection_expression,
            expression_attribute_names,
            return_consumed_capacity,
        } = decode_input(self.request.body)?;
        let mut memory = ExpressionMemory::new(self.server);
        let projection =
            memory.bind_projection(projection_expression.as_deref(), expression_attribute_names.as_ref())?;
        let table = self.resolve_table(&table_name).await?;
        let keys = smallvec![table.build_lookup_key(&key)?];
        // The next request reuses the memory while it is in the processor's cache.
        drop(key);
        let items = self.read_keys(keys).await?;
        let item = items[0].as_ref();
        let is_consistent = consistent_read == Some(true);
        self.server.admit_response(get_item_size(item)).await?;
        let output = response.start_object();
        write_item_member(output, item, projection.as_ref());
        self.record_usage(table.id, Usage::Read { size_bytes: get_item_size(item), is_consistent });
        self.write_capacity(return_consumed_capacity, output);
        Ok(())
    }

    pub async fn read_transaction(&mut self, output: &mut Vec<u8>) -> ApiResult {
        let input: TransactGetItemsInput<'_> = decode_input(self.request.body)?;
        let actions = input.transact_items.into_elements("TransactItems", 1)?;
        let mut keys = SmallVec::with_capacity(actions.len());
        let mut results: SmallVec<[(TableId, Option<Projection>); 8]> = SmallVec::new();
        let mut memory = ExpressionMemory::new(self.server);
        let projections = actions.iter().map(|action| action.get.bind_projection(&mut memory));
        let projections = projections.collect::<ApiResult<SmallVec<[_; 8]>>>()?;
        let mut key_errors = KeyErrors::new(actions.len());
        for (index, (TransactGetItem { get }, projection)) in actions.into_iter().zip(projections).enumerate() {
            let table = self.resolve_table(&get.table_name).await?;
            match table.build_lookup_key(&get.key) {
                Ok(key) => keys.push(key),
                Err(error) => key_errors.record_error(index, error, table.key_schema.has_empty_key_value(&get.key))?,
            }
            results.push((table.id, projection));
        }
        key_errors.into_result()?;
        require_distinct_keys(keys.iter(), DUPLICATE_ITEM_MESSAGE)?;

        let first_key = Key::clone(&keys[0]);
        let key_count = keys.len();
        let items = self.run_multi_key_read(first_key, key_count, || self.read_keys(keys)).await?;
        items.iter().flatten().for_each(Item::preload_bytes);
        let size_bytes = items.iter().flatten().map(Item::get_size_bytes).sum();
        require_range("total size_bytes of the items", size_bytes, 0..=MAX_TRANSACTION_BYTES)?;
        self.server.admit_response(size_bytes).await?;
        begin_member(output, "Responses").push(b'[');
        for (item, (table_id, projection)) in items.iter().zip(results) {
            begin_element(output).push(b'{');
            // Unlike GetItem, a transaction omits an item of which nothing is projected.
            let projected_item = projection.zip(item.as_ref()).map(|(projection, item)| projection.apply(item));
            write_item_member(output, projected_item.as_ref().or(item.as_ref()).filter(|item| !item.is_empty()), None);
            output.push(b'}');
            check_transaction_json(output)?;
            self.record_usage(table_id, Usage::TransactionalRead { size_bytes: get_item_size(item.as_ref()) });
        }
        output.push(b']');
        self.write_capacity_list(input.return_consumed_capacity, output);
        Ok(())
    }
}
