//! CreateTable, UpdateTable and DeleteTable. The catalog executes each of them atomically.

use super::call::Call;
use super::decoding::{BoundedList, decode_input, refuse_parameters, require_length, require_parameter, require_range};
use super::index_definitions::{IndexInput, IndexUpdate, build_index_changes};
use super::stream_catalog::StreamSpecification;
use super::table_settings::{TagList, collect_tags};
use crate::Backend;
use crate::error::{ApiError, ApiResult};
use crate::table_cache::parse_table_name;
use coppicedb_model::{KeyAttribute, KeySchema, KeyType};
use coppicedb_protocol::{
    CatalogRequest, IndexRecord, MAX_GLOBAL_INDEX_COUNT, MAX_LOCAL_INDEX_COUNT, TableChange, TableSettings,
};
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use std::{collections::BTreeSet, time::SystemTime};

pub(super) const MAX_KEY_NAME_LENGTH: usize = 255;
/// The keys of a table and of the most indexes have fewer attributes.
const MAX_DEFINITION_COUNT: usize = 200;

/// The parameters of CreateTable and UpdateTable. Each refuses those of the other.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TableInput {
    table_name: String,
    attribute_definitions: Option<BoundedList<AttributeDefinition, MAX_DEFINITION_COUNT>>,
    key_schema: Option<BoundedList<KeySchemaElement, 2>>,
    billing_mode: Option<BillingMode>,
    provisioned_throughput: Option<ProvisionedThroughput>,
    warm_throughput: Option<WarmThroughput>,
    deletion_protection_enabled: Option<bool>,
    tags: Option<TagList>,
    global_secondary_indexes: Option<BoundedList<IndexInput, MAX_GLOBAL_INDEX_COUNT>>,
    local_secondary_indexes: Option<BoundedList<IndexInput, MAX_LOCAL_INDEX_COUNT>>,
    global_secondary_index_updates: Option<BoundedList<IndexUpdate, { 2 * MAX_GLOBAL_INDEX_COUNT }>>,
    stream_specification: Option<StreamSpecification>,
    // Tools send the following with values that select no feature.
    #[serde(rename = "SSESpecification")]
    encryption_specification: Option<EncryptionSpecification>,
    table_class: Option<String>,
}

/// The input of operations that take only a table.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TableNameInput {
    table_name: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct AttributeDefinition {
    attribute_name: String,
    attribute_type: AttributeType,
}

#[derive(Clone, Copy, Deserialize)]
enum AttributeType {
    S,
    N,
    B,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct KeySchemaElement {
    attribute_name: String,
    pub key_type: KeyRole,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
pub(super) enum KeyRole {
    Hash,
    Range,
}

#[derive(Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum BillingMode {
    Provisioned,
    PayPerRequest,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct ProvisionedThroughput {
    read_capacity_units: i64,
    write_capacity_units: i64,
}

impl ProvisionedThroughput {
    pub fn is_zero(self) -> bool {
        (self.read_capacity_units, self.write_capacity_units) == (0, 0)
    }

    /// Returns the read and the write units.
    pub fn into_units(self) -> ApiResult<(u64, u64)> {
        let read_units = require_range("ReadCapacityUnits", self.read_capacity_units, 1..=i64::MAX)?;
        let write_units = require_range("WriteCapacityUnits", self.write_capacity_units, 1..=i64::MAX)?;
        Ok((read_units as u64, write_units as u64))
    }
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct WarmThroughput {
    read_units_per_second: Option<i64>,
    write_units_per_second: Option<i64>,
}

impl WarmThroughput {
    fn to_change(self) -> ApiResult<TableChange> {
        self.to_rates().map(|(read_rate, write_rate)| TableChange::SetWarmThroughput { read_rate, write_rate })
    }

    pub fn to_index_change(self, index_name: &str) -> ApiResult<TableChange> {
        let (read_rate, write_rate) = self.to_rates()?;
        Ok(TableChange::SetIndexWarmThroughput { name: index_name.into(), read_rate, write_rate })
    }

    /// Returns the read and the write rate. A unit counts as one item of any size.
    fn to_rates(self) -> ApiResult<(Option<u64>, Option<u64>)> {
        let get_rate = |name, units: Option<i64>| {
            units.map(|units| require_range(name, units, 1..=i64::MAX).map(|units| units as u64)).transpose()
        };
        let read_rate = get_rate("ReadUnitsPerSecond", self.read_units_per_second)?;
        let write_rate = get_rate("WriteUnitsPerSecond", self.write_units_per_second)?;
        if read_rate.or(write_rate).is_none() {
            return Err(ApiError::from_invalid_input("WarmThroughput needs ReadUnitsPerSecond or WriteUnitsPerSecond"));
        }
        Ok((read_rate, write_rate))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct EncryptionSpecification {
    enabled: Option<bool>,
    #[serde(rename = "SSEType")]
    encryption_type: Option<IgnoredAny>,
    #[serde(rename = "KMSMasterKeyId")]
    key_id: Option<IgnoredAny>,
}

impl EncryptionSpecification {
    fn is_enabled(&self) -> bool {
        self.enabled.unwrap_or(self.encryption_type.is_some() || self.key_id.is_some())
    }
}

impl TableInput {
    fn decode(body: &[u8]) -> ApiResult<Self> {
        let input: Self = decode_input(body)?;
        refuse_parameters([
            (
                "SSESpecification",
                input.encryption_specification.as_ref().is_some_and(EncryptionSpecification::is_enabled),
            ),
            ("TableClass", input.table_class.as_ref().is_some_and(|class| class != "STANDARD")),
        ])?;
        Ok(input)
    }

    /// Returns the provisioned read and write units, or `None` for an on-demand table.
    fn get_throughput(&self) -> ApiResult<Option<(u64, u64)>> {
        if self.billing_mode == Some(BillingMode::PayPerRequest) {
            let message = "ProvisionedThroughput cannot be specified when BillingMode is PAY_PER_REQUEST";
            return self.provisioned_throughput.map_or(Ok(None), |_| Err(ApiError::from_invalid_input(message)));
        }
        let throughput = self.provisioned_throughput.ok_or_else(|| {
            ApiError::from_invalid_input("ProvisionedThroughput is required unless BillingMode is PAY_PER_REQUEST")
        })?;
        throughput.into_units().map(Some)
    }

    /// Returns the indexes, and the changes that set their warm throughputs.
    fn take_indexes(&mut self, definitions: &[AttributeDefinition]) -> ApiResult<(Vec<IndexRecord>, Vec<TableChange>)> {
        let local_indexes = collect_elements("LocalSecondaryIndexes", self.local_secondary_indexes.take())?;
        let global_indexes = collect_elements("GlobalSecondaryIndexes", self.global_secondary_indexes.take())?;
        let local_records = local_indexes.into_iter().map(|index| index.into_record(true, definitions));
        let changes = global_indexes.iter().filter_map(IndexInput::build_warm_change).collect::<ApiResult<_>>()?;
        let global_records = global_indexes.into_iter().map(|index| index.into_record(false, definitions));
        Ok((local_records.chain(global_records).collect::<ApiResult<_>>()?, changes))
    }
}

fn has_index_throughput(change: &TableChange) -> bool {
    matches!(
        change,
        TableChange::SetIndexThroughput(..)
            | TableChange::CreateIndex(IndexRecord { provisioned_throughput: Some(_), .. })
    )
}

fn collect_elements<T, const MAX: usize>(parameter: &str, list: Option<BoundedList<T, MAX>>) -> ApiResult<Vec<T>> {
    list.map_or(Ok(Vec::new()), |list| list.into_elements(parameter, 0))
}

impl KeySchemaElement {
    pub fn build_attribute(&self, definitions: &[AttributeDefinition]) -> ApiResult<KeyAttribute> {
        let name = &self.attribute_name;
        require_length("AttributeName", name, 1..=MAX_KEY_NAME_LENGTH)?;
        let definition = definitions.iter().find(|definition| definition.attribute_name == *name).ok_or_else(|| {
            ApiError::from_invalid_input(format!("key attribute {name:?} is missing from AttributeDefinitions"))
        })?;
        let key_type = match definition.attribute_type {
            AttributeType::S => KeyType::String,
            AttributeType::N => KeyType::Number,
            AttributeType::B => KeyType::Binary,
        };
        Ok(KeyAttribute { name: name.clone(), key_type })
    }
}

/// Checks that `definitions` has each key attribute once, and no other attribute.
fn check_definition_count(
    definitions: &[AttributeDefinition],
    key_schema: &KeySchema,
    indexes: &[IndexRecord],
) -> ApiResult {
    let keys =
        key_schema.iterate_attributes().chain(indexes.iter().flat_map(|index| index.schema.iterate_attributes()));
    if definitions.len() == keys.map(|key| &key.name).collect::<BTreeSet<_>>().len() {
        return Ok(());
    }
    let message = "AttributeDefinitions must define exactly the attributes in KeySchema and in the keys of the indexes";
    Err(ApiError::from_invalid_input(message))
}

fn build_key_schema(elements: &[KeySchemaElement], definitions: &[AttributeDefinition]) -> ApiResult<KeySchema> {
    let build_attribute = |element: &KeySchemaElement, expected_role| {
        if element.key_type != expected_role {
            let message = "KeySchema must have one HASH key, optionally followed by one RANGE key";
            return Err(ApiError::from_invalid_input(message));
        }
        element.build_attribute(definitions)
    };
    let hash_key = build_attribute(&elements[0], KeyRole::Hash)?;
    let sort_key = elements.get(1).map(|element| build_attribute(element, KeyRole::Range)).transpose()?;
    if sort_key.as_ref().is_some_and(|sort_key| sort_key.name == hash_key.name) {
        return Err(ApiError::from_invalid_input(format!("KeySchema repeats the attribute {:?}", hash_key.name)));
    }
    Ok(KeySchema { hash_key, sort_key })
}

impl<B: Backend> Call<'_, B> {
    /// Decodes a request whose only parameter is `TableName`.
    pub fn decode_table_name(&self) -> ApiResult<String> {
        let input: TableNameInput = decode_input(self.request.body)?;
        Ok(parse_table_name("TableName", &input.table_name)?.into())
    }

    /// Refuses the `changes` that a node of the previous release could not decode.
    fn check_format_version(&self, changes: &[TableChange]) -> ApiResult {
        if changes.iter().any(|change| matches!(change, TableChange::SetIndexWarmThroughput { .. }))
            && !self.server.backend.is_format_version_active(coppicedb_protocol::INDEX_WARM_THROUGHPUT_FORMAT_VERSION)
        {
            let message = "the WarmThroughput of an index is available once the cluster's upgrade is finalized";
            return Err(ApiError::from_invalid_input(message));
        }
        Ok(())
    }

    pub async fn create_table(&self) -> ApiResult<Value> {
        let mut input = TableInput::decode(self.request.body)?;
        refuse_parameters([("GlobalSecondaryIndexUpdates", input.global_secondary_index_updates.is_some())])?;
        let name = &parse_table_name("TableName", &input.table_name)?.to_owned();
        let elements = require_parameter("KeySchema", input.key_schema.take())?.into_elements("KeySchema", 1)?;
        let definitions = require_parameter("AttributeDefinitions", input.attribute_definitions.take())?;
        let definitions = definitions.into_elements("AttributeDefinitions", 1)?;
        let key_schema = build_key_schema(&elements, &definitions)?;
        let (indexes, index_changes) = input.take_indexes(&definitions)?;
        self.check_format_version(&index_changes)?;
        check_definition_count(&definitions, &key_schema, &indexes)?;
        let mut settings = TableSettings {
            indexes,
            provisioned_throughput: input.get_throughput()?,
            is_deletion_protected: input.deletion_protection_enabled == Some(true),
            tags: input.tags.map(collect_tags).transpose()?.unwrap_or_default(),
            ..TableSettings::default()
        };
        if settings.provisioned_throughput.is_none()
            && let Some(index) = settings.indexes.iter().find(|index| index.provisioned_throughput.is_some())
        {
            return Err(ApiError::from_invalid_input(format!(
                "ProvisionedThroughput cannot be specified for index={:?} when BillingMode is PAY_PER_REQUEST",
                index.name
            )));
        }
        for change in input.warm_throughput.map(WarmThroughput::to_change).transpose()?.into_iter().chain(index_changes)
        {
            settings.apply_change(change).map_err(ApiError::from_invalid_input)?;
        }
        if let Some(stream) = input.stream_specification.filter(|stream| stream.stream_enabled) {
            settings.stream.apply_change(stream.into_change()?).map_err(ApiError::from_invalid_input)?;
        }
        let request = CatalogRequest::Create {
            name: name.into(),
            key_schema,
            settings: settings.into(),
            created_unix_ms: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64,
            call: self.compute_identity(),
        };
        self.change_table(name, request).await
    }

    pub async fn update_table(&self) -> ApiResult<Value> {
        let input = TableInput::decode(self.request.body)?;
        let name = parse_table_name("TableName", &input.table_name)?;
        refuse_parameters([
            ("KeySchema", input.key_schema.is_some()),
            ("Tags", input.tags.is_some()),
            ("GlobalSecondaryIndexes", input.global_secondary_indexes.is_some()),
            ("LocalSecondaryIndexes", input.local_secondary_indexes.is_some()),
        ])?;
        let mut changes = Vec::from_iter(input.deletion_protection_enabled.map(TableChange::SetDeletionProtection));
        if input.billing_mode.is_none() && input.provisioned_throughput.is_some() {
            changes.push(TableChange::RequireProvisionedMode);
        }
        if input.billing_mode.is_some() || input.provisioned_throughput.is_some() {
            changes.push(TableChange::SetProvisionedThroughput(input.get_throughput()?));
        }
        changes.extend(input.warm_throughput.map(WarmThroughput::to_change).transpose()?);
        let definitions = collect_elements("AttributeDefinitions", input.attribute_definitions)?;
        let updates = collect_elements("GlobalSecondaryIndexUpdates", input.global_secondary_index_updates)?;
        changes.extend(build_index_changes(updates, &definitions)?);
        if changes.iter().any(has_index_throughput) {
            changes.push(TableChange::RequireProvisionedMode);
        }
        let stream_change = input.stream_specification.map(StreamSpecification::into_change).transpose()?;
        changes.extend(stream_change.map(TableChange::ChangeStream));
        if changes.is_empty() {
            let message = "UpdateTable needs GlobalSecondaryIndexUpdates, StreamSpecification, BillingMode, ProvisionedThroughput, WarmThroughput or DeletionProtectionEnabled";
            return Err(ApiError::from_invalid_input(message));
        }
        self.check_format_version(&changes)?;
        let has_index_change =
            changes.iter().any(|change| matches!(change, TableChange::CreateIndex(_) | TableChange::DeleteIndex(_)));
        let request = CatalogRequest::Update { name: name.into(), changes, call: self.compute_identity() };
        let record = self.execute_table_request(name, request).await?;
        if has_index_change {
            self.wait_for_index_change(&record).await?;
        }
        if stream_change.is_some() {
            self.wait_for_stream_change(&record).await;
        }
        Ok(json!({ "TableDescription": self.build_description(&record).await }))
    }

    pub async fn delete_table(&self) -> ApiResult<Value> {
        let name = self.decode_table_name()?;
        self.change_table(&name, CatalogRequest::Delete { name: name.clone(), call: self.compute_identity() }).await
    }

    async fn change_table(&self, name: &str, request: CatalogRequest) -> ApiResult<Value> {
        let record = self.execute_table_request(name, request).await?;
        Ok(json!({ "TableDescription": self.build_description(&record).await }))
    }
}
