//! PutItem, UpdateItem and DeleteItem, and the validation that they share with the actions of a transaction.

use super::call::{Call, Usage};
use super::decoding::{
    ReturnConsumedCapacity, ReturnItemCollectionMetrics, Text, decode_input, refuse_parameters, require_parameter,
};
use super::encoding::begin_member;
use super::expression_memory::ExpressionMemory;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::large_requests::LARGE_STEP_BYTES;
use crate::message::ResponseBuffer;
use crate::table_cache::Table;
use crate::{Backend, Operation};
use coppicedb_model::{
    ExpressionBinder, ExpressionNames, ExpressionValues, Item, WriteAction, WriteFailure, WriteKind,
};
use coppicedb_protocol::{
    CallIdentity, ClientError, ClientRequest, ClientResponse, ClientResult, ItemWrite, ReturnedItems, WriteReceipt,
    WriteRejection,
};
use futures_util::{FutureExt, future::Either};
use serde::Deserialize;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ActionType {
    Put,
    Update,
    Delete,
    ConditionCheck,
}

impl ActionType {
    pub fn from_operation(operation: Operation) -> Self {
        match operation {
            Operation::PutItem => Self::Put,
            Operation::UpdateItem => Self::Update,
            Operation::DeleteItem => Self::Delete,
            _ => unreachable!("operation={operation:?} is not a write of one item"),
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ReturnValues {
    None,
    AllOld,
    UpdatedOld,
    AllNew,
    UpdatedNew,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ReturnValuesOnFailure {
    AllOld,
    None,
}

/// The parameters of every kind of write to one item. Validation refuses those that its kind does not have.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct WriteInput<'a> {
    #[serde(borrow)]
    pub table_name: Text<'a>,
    item: Option<Item>,
    key: Option<Item>,
    update_expression: Option<Text<'a>>,
    condition_expression: Option<Text<'a>>,
    expression_attribute_names: Option<ExpressionNames>,
    expression_attribute_values: Option<ExpressionValues>,
    return_values_on_condition_check_failure: Option<ReturnValuesOnFailure>,
    return_values: Option<ReturnValues>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
    return_item_collection_metrics: Option<ReturnItemCollectionMetrics>,
}

/// A valid write whose key has not been checked against its table.
pub(super) struct BoundWrite {
    /// `None` for a put.
    key_attributes: Option<Item>,
    action: WriteAction,
    returned_items: ReturnedItems,
}

impl BoundWrite {
    /// Returns the `Item` or the `Key` parameter.
    pub fn get_attributes(&self) -> Option<&Item> {
        match &self.action.kind {
            WriteKind::Put(item) => Some(item),
            _ => self.key_attributes.as_ref(),
        }
    }

    pub fn into_item_write(self, table: &Table) -> ApiResult<ItemWrite> {
        let Self { key_attributes, action, returned_items } = self;
        let key = match &action.kind {
            WriteKind::Put(item) => table.build_item_key(item)?,
            _ => table.build_lookup_key(&require_parameter("Key", key_attributes)?)?,
        };
        Ok(ItemWrite { key, action, returned_items })
    }
}

impl WriteInput<'_> {
    /// Like [`Self::bind_action`], with the rules that apply only inside a transaction.
    pub fn bind_transaction_action(
        &mut self,
        action_type: ActionType,
        memory: &mut ExpressionMemory<'_>,
    ) -> ApiResult<BoundWrite> {
        // Libraries send placeholders with every action, and DynamoDB ignores those of an action without an expression.
        if self.update_expression.is_none() && self.condition_expression.is_none() {
            self.expression_attribute_names = None;
            self.expression_attribute_values = None;
        }
        match action_type {
            ActionType::Update => {
                require_parameter("UpdateExpression", self.update_expression.as_ref())?;
            }
            ActionType::ConditionCheck => {
                require_parameter("ConditionExpression", self.condition_expression.as_ref())?;
            }
            ActionType::Put | ActionType::Delete => {}
        }
        refuse_parameters([
            ("ReturnValues", self.return_values.is_some()),
            ("ReturnConsumedCapacity", self.return_consumed_capacity.is_some()),
            ("ReturnItemCollectionMetrics", self.return_item_collection_metrics.is_some()),
        ])?;
        self.bind_action(action_type, memory)
    }

    /// Validates all that does not depend on the table, and takes the item or the key.
    fn bind_action(&mut self, action_type: ActionType, memory: &mut ExpressionMemory<'_>) -> ApiResult<BoundWrite> {
        refuse_parameters([
            ("Item", self.item.is_some() && action_type != ActionType::Put),
            ("Key", self.key.is_some() && action_type == ActionType::Put),
            ("UpdateExpression", self.update_expression.is_some() && action_type != ActionType::Update),
        ])?;
        let returned_items = self.select_returned_items(action_type)?;
        let names = self.expression_attribute_names.as_ref();
        let values = self.expression_attribute_values.as_ref();
        let mut binder = ExpressionBinder::new(names, values);
        let condition = self.condition_expression.as_ref().map(|text| binder.bind_condition(text)).transpose()?;
        let key_attributes = self.key.take();
        let require_key = || require_parameter("Key", key_attributes.as_ref());
        let kind = match action_type {
            ActionType::Put => WriteKind::Put(require_parameter("Item", self.item.take())?),
            ActionType::Update => {
                WriteKind::Update(binder.bind_update(self.update_expression.as_deref(), require_key()?)?)
            }
            ActionType::Delete => require_key().map(|_| WriteKind::Delete)?,
            ActionType::ConditionCheck => require_key().map(|_| WriteKind::Check)?,
        };
        memory.finish_binder(&binder)?;
        Ok(BoundWrite { key_attributes, action: WriteAction { kind, condition }, returned_items })
    }

    fn select_returned_items(&self, action_type: ActionType) -> ApiResult<ReturnedItems> {
        let return_values = self.return_values.unwrap_or(ReturnValues::None);
        if action_type != ActionType::Update && !matches!(return_values, ReturnValues::None | ReturnValues::AllOld) {
            return Err(ApiError::from_invalid_input("ReturnValues can only be ALL_OLD or NONE"));
        }
        Ok(ReturnedItems {
            old: matches!(return_values, ReturnValues::AllOld | ReturnValues::UpdatedOld),
            new: matches!(return_values, ReturnValues::AllNew | ReturnValues::UpdatedNew),
            old_on_failure: self.return_values_on_condition_check_failure == Some(ReturnValuesOnFailure::AllOld),
            only_updated_paths: matches!(return_values, ReturnValues::UpdatedOld | ReturnValues::UpdatedNew),
        })
    }
}

/// Returns the bytes of data that an action sends.
pub(super) fn get_payload_size(write: &ItemWrite) -> usize {
    match &write.action.kind {
        WriteKind::Put(item) => item.get_size_bytes(),
        WriteKind::Update(update) => update.get_size_bytes(),
        WriteKind::Delete | WriteKind::Check => 0,
    }
}

fn create_rejection_error(rejection: WriteRejection) -> ApiError {
    let kind = match rejection.failure {
        WriteFailure::ConditionFailed => ErrorKind::ConditionalCheckFailed,
        WriteFailure::Invalid(_) => ErrorKind::Validation,
    };
    let mut error = ApiError::new(kind, rejection.failure.to_string());
    if let Some(item) = rejection.item {
        item.write_json(begin_member(&mut error.extra_members, "Item"));
    }
    error
}

/// Unlike that of a transaction, the record of a plain write dates from its execution. A batch has further writes.
fn classify_write_error(error: ApiError) -> ApiError {
    if error.is_ambiguous_call() { ApiError { kind: ErrorKind::AmbiguousWrite, ..error } } else { error }
}

impl<B: Backend> Call<'_, B> {
    /// Executes a write, a transaction or a table operation that sends `size_bytes` of data, and withdraws it if its client disconnects.
    ///
    /// A small write is sent before the first poll. An `async fn` would keep a copy of `write` at each level of the future.
    pub fn execute_write(&self, size_bytes: usize, write: ClientRequest) -> impl Future<Output = ClientResult> {
        let submission = if self.request.body.len() < LARGE_STEP_BYTES {
            Either::Left(self.send_write(write))
        } else {
            let submit = async || self.send_write(write).await;
            Either::Right(Box::pin(self.server.run_large_write(self.context.received_at, size_bytes, submit)))
        };
        submission.then(move |result| async move {
            // A 500 promises that no try can still apply. A client that closed only its sending half reads it, and a node
            // that stops loses track of its tries.
            let is_abandoned = self.request.is_disconnected() || self.server.is_shutting_down();
            if matches!(result, Err(ClientError::Unknown(_))) && is_abandoned {
                Box::pin(tokio::time::sleep_until(self.get_deadline())).await;
            }
            result
        })
    }

    fn send_write(&self, write: ClientRequest) -> impl Future<Output = ClientResult> {
        // It can have waited for its table or for capacity. An earlier attempt can still have applied.
        if self.request.is_disconnected() {
            let error = ClientError::Unknown("the client closed its connection before the write was sent".into());
            return Either::Right(std::future::ready(Err(error)));
        }
        let disconnection = self.request.wait_for_disconnection();
        Either::Left(self.server.backend.execute_unless_withdrawn(write, self.get_deadline(), disconnection))
    }

    pub fn submit_write(
        &self,
        write: ItemWrite,
        identity: CallIdentity,
    ) -> impl Future<Output = ApiResult<WriteReceipt>> {
        let execution = self.execute_write(get_payload_size(&write), ClientRequest::Write(write, identity));
        execution.then(move |result| async move {
            let ClientResponse::Write(result) = result? else { return Err(ApiError::from_unexpected_response()) };
            let item = match &result {
                Ok(receipt) => receipt.old_item.as_ref().or(receipt.new_item.as_ref()),
                Err(rejection) => rejection.item.as_ref(),
            };
            // The write was executed, so it cannot be refused. A retry gets its recorded result.
            let admission = self.server.admit_response(item.map_or(0, Item::get_size_bytes)).await;
            admission.map_err(|error| ApiError::new(ErrorKind::Unknown, error.message))?;
            result.map_err(create_rejection_error)
        })
    }

    pub async fn write_item(&mut self, action_type: ActionType, response: &mut ResponseBuffer) -> ApiResult {
        let mut memory = ExpressionMemory::new(self.server);
        // The input is dropped while its memory is in the processor's cache.
        let (write, table_name, capacity_mode) = {
            let mut input: WriteInput<'_> = decode_input(self.request.body)?;
            (input.bind_action(action_type, &mut memory)?, input.table_name, input.return_consumed_capacity)
        };
        let table = self.resolve_written_table(&table_name, None).await?;
        let write = write.into_item_write(&table)?;
        let result = self.submit_write(write, self.compute_identity()).await.map_err(classify_write_error);
        let (attributes, size_bytes) = match result {
            Ok(receipt) => (receipt.old_item.or(receipt.new_item), receipt.size_bytes as usize),
            Err(error) => self.error_mapping.map_error(error).map(|()| (None, 0))?,
        };
        let output = response.start_object();
        if let Some(attributes) = attributes {
            attributes.write_json(begin_member(output, "Attributes"));
        }
        self.record_usage(table.id, Usage::Write { size_bytes });
        self.write_capacity(capacity_mode, output);
        Ok(())
    }
}
