//! The parameters that define secondary indexes, and the descriptions of those. The catalog checks their limits.

use super::decoding::{BoundedList, require_length, require_parameter};
use super::table::{
    AttributeDefinition, KeyRole, KeySchemaElement, MAX_KEY_NAME_LENGTH, ProvisionedThroughput, WarmThroughput,
};
use crate::TableStatistics;
use crate::error::{ApiError, ApiResult};
use coppicedb_model::{IndexProjection, IndexSchema, KeyAttribute};
use coppicedb_protocol::{
    ClusterMap, IndexRecord, MAX_INDEX_KEY_ATTRIBUTE_COUNT, TableChange, TableRecord, validate_index_name,
};
use serde::Deserialize;
use serde_json::{Value, json};

/// DynamoDB's limit on the `NonKeyAttributes` of one index.
const MAX_INCLUDED_NAME_COUNT: usize = 20;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct IndexInput {
    index_name: String,
    key_schema: BoundedList<KeySchemaElement, { 2 * MAX_INDEX_KEY_ATTRIBUTE_COUNT }>,
    projection: ProjectionInput,
    provisioned_throughput: Option<ProvisionedThroughput>,
    warm_throughput: Option<WarmThroughput>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ProjectionInput {
    projection_type: Option<ProjectionType>,
    non_key_attributes: Option<BoundedList<String, MAX_INCLUDED_NAME_COUNT>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ProjectionType {
    All,
    KeysOnly,
    Include,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct IndexUpdate {
    create: Option<IndexInput>,
    update: Option<ThroughputUpdate>,
    delete: Option<IndexDeletion>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ThroughputUpdate {
    index_name: String,
    provisioned_throughput: Option<ProvisionedThroughput>,
    warm_throughput: Option<WarmThroughput>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct IndexDeletion {
    index_name: String,
}

impl ProjectionInput {
    fn into_projection(self) -> ApiResult<IndexProjection> {
        let names =
            self.non_key_attributes.map_or(Ok(Vec::new()), |names| names.into_elements("NonKeyAttributes", 0))?;
        names.iter().try_for_each(|name| require_length("NonKeyAttributes", name, 1..=MAX_KEY_NAME_LENGTH))?;
        match (require_parameter("ProjectionType", self.projection_type)?, names.is_empty()) {
            (ProjectionType::All, true) => Ok(IndexProjection::All),
            (ProjectionType::KeysOnly, true) => Ok(IndexProjection::KeysOnly),
            (ProjectionType::Include, false) => Ok(IndexProjection::Include(names)),
            _ => Err(ApiError::from_invalid_input(
                "NonKeyAttributes must be specified exactly if ProjectionType is INCLUDE",
            )),
        }
    }
}

impl ThroughputUpdate {
    fn into_changes(self) -> ApiResult<Vec<TableChange>> {
        let Self { index_name, provisioned_throughput, warm_throughput } = self;
        let mut changes = Vec::from_iter(warm_throughput.map(|warm| warm.to_index_change(&index_name)).transpose()?);
        // Tools send zeros for the indexes of an on-demand table.
        if let Some(throughput) = provisioned_throughput.filter(|units| changes.is_empty() || !units.is_zero()) {
            changes.push(TableChange::SetIndexThroughput(index_name, throughput.into_units()?));
        }
        if changes.is_empty() {
            return Err(ApiError::from_invalid_input(
                "the Update of an index needs ProvisionedThroughput or WarmThroughput",
            ));
        }
        Ok(changes)
    }
}

impl IndexInput {
    /// Returns the change that sets the index's own warm throughput, if it has one.
    pub fn build_warm_change(&self) -> Option<ApiResult<TableChange>> {
        self.warm_throughput.map(|throughput| throughput.to_index_change(&self.index_name))
    }

    pub fn into_record(self, is_local: bool, definitions: &[AttributeDefinition]) -> ApiResult<IndexRecord> {
        validate_index_name(&self.index_name).map_err(ApiError::from_invalid_input)?;
        let elements = self.key_schema.into_elements("KeySchema", 1)?;
        let hash_count = elements.iter().take_while(|element| element.key_type == KeyRole::Hash).count();
        if elements[hash_count..].iter().any(|element| element.key_type == KeyRole::Hash) {
            return Err(ApiError::from_invalid_input(
                "the KeySchema of an index must list its HASH keys before its RANGE keys",
            ));
        }
        let attributes = elements.iter().map(|element| element.build_attribute(definitions));
        let mut hash_attributes = attributes.collect::<ApiResult<Vec<_>>>()?;
        let sort_attributes = hash_attributes.split_off(hash_count);
        let schema = IndexSchema { hash_attributes, sort_attributes, projection: self.projection.into_projection()? };
        // Tools send zeros for the indexes of an on-demand table.
        let throughput = self.provisioned_throughput.filter(|throughput| !throughput.is_zero());
        if is_local && throughput.is_some() {
            return Err(ApiError::from_invalid_input("a local secondary index has no ProvisionedThroughput"));
        }
        if is_local && self.warm_throughput.is_some() {
            return Err(ApiError::from_invalid_input("a local secondary index has no WarmThroughput"));
        }
        let provisioned_throughput = throughput.map(ProvisionedThroughput::into_units).transpose()?;
        Ok(IndexRecord { provisioned_throughput, ..IndexRecord::new(self.index_name, schema, is_local) })
    }
}

/// Returns the changes of `GlobalSecondaryIndexUpdates`.
pub(super) fn build_index_changes(
    updates: Vec<IndexUpdate>,
    definitions: &[AttributeDefinition],
) -> ApiResult<Vec<TableChange>> {
    let (mut names, mut all_changes) = (Vec::new(), Vec::new());
    for update in updates {
        let (name, changes) = match (update.create, update.update, update.delete) {
            (Some(index), None, None) => {
                let (name, warm_change) = (index.index_name.clone(), index.build_warm_change().transpose()?);
                let creation = TableChange::CreateIndex(index.into_record(false, definitions)?);
                (name, [creation].into_iter().chain(warm_change).collect())
            }
            (None, Some(update), None) => (update.index_name.clone(), update.into_changes()?),
            (None, None, Some(IndexDeletion { index_name })) => {
                (index_name.clone(), vec![TableChange::DeleteIndex(index_name)])
            }
            _ => {
                let message =
                    "each element of GlobalSecondaryIndexUpdates must have exactly one of Create, Update and Delete";
                return Err(ApiError::from_invalid_input(message));
            }
        };
        validate_index_name(&name).map_err(ApiError::from_invalid_input)?;
        if names.contains(&name) {
            let message = format!("Only one global secondary index update per index is allowed simultaneously: {name}");
            return Err(ApiError::from_invalid_input(message));
        }
        names.push(name);
        all_changes.extend(changes);
    }
    Ok(all_changes)
}

pub(super) fn describe_key_schema(hash_attributes: &[KeyAttribute], sort_attributes: &[KeyAttribute]) -> Value {
    let roles = hash_attributes.iter().map(|key| (key, "HASH")).chain(sort_attributes.iter().map(|key| (key, "RANGE")));
    roles.map(|(key, role)| json!({ "AttributeName": key.name, "KeyType": role })).collect()
}

pub(super) fn describe_throughput(units: Option<(u64, u64)>) -> Value {
    let (read_units, write_units) = units.unwrap_or_default();
    json!({ "ReadCapacityUnits": read_units, "WriteCapacityUnits": write_units, "NumberOfDecreasesToday": 0 })
}

/// Returns the `WarmThroughput` of a global `index` of `table`. `map` can be older than `table`.
pub(super) fn describe_warm_throughput(index: &IndexRecord, table: &TableRecord, map: &ClusterMap) -> Value {
    let throughput = table.settings.get_index_warm_throughput(&index.name);
    let hidden_table = map.tables.get(&index.feed_id);
    let known_throughput =
        map.tables.get(&table.id).and_then(|known| known.settings.get_index_warm_throughput(&index.name));
    let is_spreading = throughput.is_some_and(|warm| warm.is_spreading)
        || (throughput.is_some()
            && (known_throughput != throughput || hidden_table.is_none_or(|hidden| hidden.is_spreading())));
    // Release 0.2.0 did not spread an index for its table's throughput.
    let is_spread = hidden_table.is_some_and(|hidden| hidden.settings.warm_throughput.is_some());
    let rates = throughput.filter(|_| is_spreading || is_spread).unwrap_or_default();
    json!({
        "ReadUnitsPerSecond": rates.read_rate,
        "WriteUnitsPerSecond": rates.write_rate,
        "Status": if is_spreading { "UPDATING" } else { "ACTIVE" },
    })
}

/// Returns a `GlobalSecondaryIndexDescription` or a `LocalSecondaryIndexDescription`. `table` is its `TableDescription`.
pub(super) fn describe_index(
    index: &IndexRecord,
    table: &Value,
    statistics: TableStatistics,
    warm_throughput: Value,
) -> Value {
    let projection = match &index.schema.projection {
        IndexProjection::All => json!({ "ProjectionType": "ALL" }),
        IndexProjection::KeysOnly => json!({ "ProjectionType": "KEYS_ONLY" }),
        IndexProjection::Include(names) => json!({ "ProjectionType": "INCLUDE", "NonKeyAttributes": names }),
    };
    let mut description = json!({
        "IndexName": index.name,
        "IndexArn": format!("{}/index/{}", table["TableArn"].as_str().unwrap_or_default(), index.name),
        "KeySchema": describe_key_schema(&index.schema.hash_attributes, &index.schema.sort_attributes),
        "Projection": projection,
        "ItemCount": statistics.item_count,
        "IndexSizeBytes": statistics.size_bytes,
    });
    if !index.is_local {
        description["IndexStatus"] = table["TableStatus"].clone();
        description["ProvisionedThroughput"] = describe_throughput(index.provisioned_throughput);
        // Terraform's provider waits for this member.
        description["WarmThroughput"] = warm_throughput;
        if index.is_backfilling {
            (description["IndexStatus"], description["Backfilling"]) = ("CREATING".into(), true.into());
        }
    }
    description
}
