//! TransactWriteItems.
//!
//! Invariant: the digest of a transaction covers its validated actions, whose encoding is canonical. It does not depend
//! on JSON member order, whitespace, placeholder names, the spelling of numbers or table ids.

use super::call::{Call, Usage, require_distinct_keys};
use super::decoding::{
    BoundedList, ReturnConsumedCapacity, ReturnItemCollectionMetrics, Text, decode_input, require_length, require_range,
};
use super::encoding::{begin_element, begin_member, check_transaction_json, write_member};
use super::expression_memory::ExpressionMemory;
use super::write::{ActionType, BoundWrite, WriteInput, get_payload_size};
use crate::Backend;
use crate::connection::UNCOUNTED_BUFFER_BYTES;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::message::ResponseBuffer;
use coppicedb_model::{Condition, Key, TableId, ValidationError, WriteFailure, WriteKind, build_key};
use coppicedb_protocol::{
    ClientError, ClientRequest, ClientResponse, IndexRecord, ItemWrite, MAX_TRANSACTION_BYTES, TransactionResult,
    UNKNOWN_TRY_NUMBER, WriteRejection, WriteTransaction, encode_into,
};
use serde::Deserialize;

pub(super) const MAX_ACTION_COUNT: usize = 100;
pub(super) const DUPLICATE_ITEM_MESSAGE: &str = "Transaction request cannot include multiple operations on one item";
const MAX_TOKEN_LENGTH: usize = 36;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TransactWriteItemsInput<'a> {
    #[serde(borrow)]
    transact_items: BoundedList<TransactWriteItem<'a>, MAX_ACTION_COUNT>,
    client_request_token: Option<Text<'a>>,
    return_consumed_capacity: Option<ReturnConsumedCapacity>,
    #[serde(rename = "ReturnItemCollectionMetrics")]
    _return_item_collection_metrics: Option<ReturnItemCollectionMetrics>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TransactWriteItem<'a> {
    #[serde(borrow)]
    put: Option<Box<WriteInput<'a>>>,
    update: Option<Box<WriteInput<'a>>>,
    delete: Option<Box<WriteInput<'a>>>,
    condition_check: Option<Box<WriteInput<'a>>>,
}

impl<'a> TransactWriteItem<'a> {
    /// Returns the action with the name of its table.
    fn bind_action(self, memory: &mut ExpressionMemory<'_>) -> ApiResult<(Text<'a>, BoundWrite)> {
        let (action_type, mut input) = self.into_action()?;
        let write = input.bind_transaction_action(action_type, memory)?;
        Ok((input.table_name, write))
    }

    fn into_action(self) -> ApiResult<(ActionType, Box<WriteInput<'a>>)> {
        match (self.put, self.update, self.delete, self.condition_check) {
            (Some(input), None, None, None) => Ok((ActionType::Put, input)),
            (None, Some(input), None, None) => Ok((ActionType::Update, input)),
            (None, None, Some(input), None) => Ok((ActionType::Delete, input)),
            (None, None, None, Some(input)) => Ok((ActionType::ConditionCheck, input)),
            _ => Err(ApiError::from_invalid_input(
                "each element of TransactItems must have exactly one of ConditionCheck, Put, Update and Delete",
            )),
        }
    }
}

/// Appends the canonical form of an action. It names the table, whose id changes when it is created again.
fn encode_action(table_name: &str, write: &ItemWrite, buffer: &mut Vec<u8>) {
    let ItemWrite { key, action, returned_items } = write;
    let returned_items = (returned_items.old, returned_items.new, returned_items.old_on_failure);
    encode_into(&(table_name, Key::copy_from_slice(&key[size_of::<TableId>()..]), action, returned_items), buffer);
}

fn create_cancellation_error(rejections: &[Option<WriteRejection>]) -> ApiError {
    let get_code = |rejection: &Option<WriteRejection>| match rejection.as_ref().map(|rejection| &rejection.failure) {
        None => "None",
        Some(WriteFailure::ConditionFailed) => "ConditionalCheckFailed",
        Some(WriteFailure::Invalid(_)) => "ValidationError",
    };
    let codes = rejections.iter().map(get_code).collect::<Vec<_>>().join(", ");
    let message = format!("Transaction cancelled, please refer cancellation reasons for specific reasons [{codes}]");
    let mut error = ApiError::new(ErrorKind::TransactionCanceled, message);
    let output = &mut error.extra_members;
    begin_member(output, "CancellationReasons").push(b'[');
    for rejection in rejections {
        begin_element(output).push(b'{');
        write_member(output, "Code", get_code(rejection));
        if let Some(WriteRejection { failure, item }) = rejection {
            write_member(output, "Message", &failure.to_string());
            item.iter().for_each(|item| item.write_json(begin_member(output, "Item")));
        }
        output.push(b'}');
        if let Err(size_error) = check_transaction_json(output) {
            return ApiError::from_invalid_input(format!("{}; {}", error.message, size_error.message));
        }
    }
    output.push(b']');
    error
}

/// A refusal covers the tries of one call, and the application can have sent `token` in another.
fn convert_transaction_error(error: ClientError, token: Option<&str>) -> ApiError {
    let mut error = ApiError::from(error);
    if let Some(token) = token.filter(|_| error.kind == ErrorKind::Refused) {
        error.message += &format!("; another call with ClientRequestToken={token:?} may have been applied");
    }
    error
}

fn reject_empty_index_keys(indexes: &[IndexRecord], write: &WriteKind) -> Result<(), ValidationError> {
    indexes.iter().try_for_each(|index| index.schema.reject_empty_key_values(&index.name, write))
}

/// The validated actions of a transaction.
struct Actions {
    writes: Vec<ItemWrite>,
    digest: u128,
    empty_index_key: Option<Box<EmptyIndexKey>>,
}

/// The first action that gives a key attribute of an index an empty value.
struct EmptyIndexKey {
    action_index: usize,
    table_name: String,
    write: WriteKind,
}

impl EmptyIndexKey {
    /// An update is valid if it keeps the empty value of an item from before the index, which only its leader knows.
    fn is_invalid(&self, rejections: &[Option<WriteRejection>]) -> bool {
        let rejection = rejections.get(self.action_index).and_then(Option::as_ref);
        matches!(self.write, WriteKind::Put(_))
            || rejection.is_some_and(|rejection| matches!(rejection.failure, WriteFailure::Invalid(_)))
    }
}

/// The actions whose keys do not fit their tables. They cancel the transaction before any condition is evaluated.
pub(super) struct KeyErrors {
    action_count: usize,
    /// Empty while every key is valid.
    rejections: Vec<Option<WriteRejection>>,
}

impl KeyErrors {
    pub fn new(action_count: usize) -> Self {
        Self { action_count, rejections: Vec::new() }
    }

    /// Records the `error` of the action at `index`. As in DynamoDB, an empty key value invalidates the whole request.
    pub fn record_error(&mut self, index: usize, error: ApiError, has_empty_value: bool) -> ApiResult {
        if has_empty_value {
            return Err(error);
        }
        self.rejections.resize(self.action_count, None);
        self.rejections[index] = Some(WriteRejection { failure: WriteFailure::Invalid(error.message), item: None });
        Ok(())
    }

    pub fn into_result(self) -> ApiResult {
        if self.rejections.is_empty() {
            return Ok(());
        }
        Err(ApiError { kind: ErrorKind::TransactionSchemaMismatch, ..create_cancellation_error(&self.rejections) })
    }
}

impl<B: Backend> Call<'_, B> {
    pub async fn write_transaction(&mut self, response: &mut ResponseBuffer) -> ApiResult {
        let input: TransactWriteItemsInput<'_> = decode_input(self.request.body)?;
        let token = input.client_request_token.as_deref();
        token.map_or(Ok(()), |token| require_length("ClientRequestToken", token, 1..=MAX_TOKEN_LENGTH))?;
        let mut call = self.compute_identity();
        // A token has no record of its tries, and a fence of lower numbers would let a copy of this request pass.
        if token.is_some() && self.request.can_be_resent() {
            call.try_number = UNKNOWN_TRY_NUMBER;
        }
        // A token is in the body, which the signature always covers.
        if token.is_some() {
            call.replay_window = self.compute_replay_window();
        }
        let ledger_key = match token {
            Some(token) => build_key(TableId::LEDGER, token.as_bytes(), &[]),
            // The gateway has drawn the id, so it serves as a token and needs no record of its tries. UTF-8 has no 0xfe.
            None if self.request.invocation_id.is_empty() => {
                build_key(TableId::LEDGER, &Key::from_parts(&[&[0xfe], &call.id.to_le_bytes()]), &[])
            }
            None => call.build_ledger_key(),
        };
        self.plan_transaction_fence(&ledger_key, call);
        let mut memory = ExpressionMemory::new(self.server);
        let Actions { writes, digest, empty_index_key } =
            self.build_actions(input.transact_items.into_elements("TransactItems", 1)?, &mut memory).await?;

        let upload_duration = self.request.upload_duration;
        let transaction = WriteTransaction { ledger_key, digest, call, writes, upload_duration };
        let result = self.execute_write(self.request.body.len(), ClientRequest::Transaction(transaction)).await;
        match result.map_err(|error| convert_transaction_error(error, token))? {
            ClientResponse::Transaction(TransactionResult::Committed(_)) => {
                self.write_capacity_list(input.return_consumed_capacity, response.start_object());
                Ok(())
            }
            ClientResponse::Transaction(TransactionResult::Canceled(rejections)) => {
                if let Some(action) = empty_index_key.filter(|action| action.is_invalid(&rejections)) {
                    Box::pin(self.report_empty_index_key(&action.table_name, &action.write)).await?;
                }
                let items = rejections.iter().flatten().flat_map(|rejection| &rejection.item);
                self.server.admit_response(items.map(|item| item.get_size_bytes()).sum()).await?;
                Err(create_cancellation_error(&rejections))
            }
            ClientResponse::Transaction(TransactionResult::TokenMismatch) => {
                let Some(token) = token else {
                    return Err(ApiError::new(
                        ErrorKind::Unknown,
                        "the call was applied to tables with other key schemas",
                    ));
                };
                let message = format!("ClientRequestToken={token:?} belongs to a transaction with other parameters");
                Err(ApiError::new(ErrorKind::IdempotentParameterMismatch, message))
            }
            _ => Err(ApiError::from_unexpected_response()),
        }
    }

    /// As in DynamoDB, an empty value for the key of an index invalidates the whole request. Only a canceled transaction
    /// reports that, because an earlier call with its token or id can have committed before the index existed.
    async fn report_empty_index_key(&self, table_name: &str, write: &WriteKind) -> ApiResult {
        // The cached index can have been deleted. Without the catalog, the cancellation is still a true answer.
        let Ok(record) = self.fetch_record(table_name).await else { return Ok(()) };
        Ok(reject_empty_index_keys(&record.settings.indexes, write)?)
    }

    async fn build_actions(
        &mut self,
        actions: Vec<TransactWriteItem<'_>>,
        memory: &mut ExpressionMemory<'_>,
    ) -> ApiResult<Actions> {
        let actions = actions.into_iter().map(|action| action.bind_action(memory)).collect::<ApiResult<Vec<_>>>()?;
        let mut buffer = Vec::with_capacity(UNCOUNTED_BUFFER_BYTES);
        let mut writes = Vec::with_capacity(actions.len());
        let mut total_bytes = 0;
        let mut empty_index_key = None;
        let mut key_errors = KeyErrors::new(actions.len());
        for (index, (table_name, write)) in actions.into_iter().enumerate() {
            let table = self.resolve_table(&table_name).await?;
            let has_empty_value = write.get_attributes().is_some_and(|item| table.key_schema.has_empty_key_value(item));
            let write = match write.into_item_write(&table) {
                Ok(write) => write,
                Err(error) => {
                    key_errors.record_error(index, error, has_empty_value)?;
                    continue;
                }
            };
            if empty_index_key.is_none() && reject_empty_index_keys(&table.indexes, &write.action.kind).is_err() {
                empty_index_key = Some(Box::new(EmptyIndexKey {
                    action_index: index,
                    table_name: table.name.clone(),
                    write: write.action.kind.clone(),
                }));
            }
            let size_bytes = get_payload_size(&write);
            total_bytes += size_bytes + write.action.condition.as_ref().map_or(0, Condition::get_size_bytes);
            require_range("size_bytes of the transaction", total_bytes, 0..=MAX_TRANSACTION_BYTES)?;
            self.record_usage(table.id, Usage::TransactionalWrite { size_bytes });
            encode_action(&table.name, &write, &mut buffer);
            writes.push(write);
        }
        key_errors.into_result()?;
        require_distinct_keys(writes.iter().map(|write| &write.key), DUPLICATE_ITEM_MESSAGE)?;
        Ok(Actions { writes, digest: xxhash_rust::xxh3::xxh3_128(&buffer), empty_index_key })
    }
}
