//! Operations that describe tables and the service. They ask the catalog, so they show every acknowledged change.

use super::call::Call;
use super::decoding::{decode_input, require_range};
use super::index_definitions::{describe_index, describe_key_schema, describe_throughput, describe_warm_throughput};
use crate::Backend;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::table_cache::{format_table_arn, parse_table_name};
use coppicedb_protocol::{CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, TableRecord};
use futures_util::future::join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::BTreeSet;

const MAX_NAMES_PER_PAGE: i64 = 100;
/// The names that one request to the catalog reads for a key that may use only some tables.
const FILTERED_PAGE_NAME_COUNT: usize = 1_000;
/// Reported where the protocol requires a throughput limit. None is enforced.
const UNLIMITED_UNITS: i32 = i32::MAX;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ListTablesInput {
    exclusive_start_table_name: Option<String>,
    limit: Option<i64>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyInput {}

impl<B: Backend> Call<'_, B> {
    /// Returns a `TableDescription`.
    pub async fn build_description(&self, record: &TableRecord) -> Value {
        let TableRecord { id, name, key_schema, created_unix_ms, settings, .. } = record;
        let table_ids = [*id].into_iter().chain(settings.indexes.iter().map(|index| index.feed_id));
        let mut all_statistics = join_all(table_ids.map(|id| self.server.backend.get_table_statistics(id))).await;
        let statistics = all_statistics.remove(0);
        let mut names = BTreeSet::new();
        let definitions = record.iterate_key_attributes().filter(|attribute| names.insert(&attribute.name)).map(
            |attribute| json!({ "AttributeName": attribute.name, "AttributeType": attribute.key_type.get_type_name() }),
        );
        let billing_mode = if settings.provisioned_throughput.is_some() { "PROVISIONED" } else { "PAY_PER_REQUEST" };
        let warm_throughput = settings.warm_throughput.unwrap_or_default();
        let status = match record.is_deleting {
            true => "DELETING",
            false if self.server.backend.get_cluster_map().has_pending_index_change(record) => "UPDATING",
            false if self.is_stream_changing(record).await => "UPDATING",
            false => "ACTIVE",
        };
        let mut description = json!({
            "TableName": name,
            "TableArn": format_table_arn(self.get_region(), name),
            "TableId": format!("{:08x}-0000-4000-8000-{created_unix_ms:012x}", id.0),
            "TableStatus": status,
            "CreationDateTime": *created_unix_ms as f64 / 1e3,
            "AttributeDefinitions": definitions.collect::<Value>(),
            "KeySchema": describe_key_schema(std::slice::from_ref(&key_schema.hash_key), key_schema.sort_key.as_slice()),
            "ItemCount": statistics.item_count,
            "TableSizeBytes": statistics.size_bytes,
            "DeletionProtectionEnabled": settings.is_deletion_protected,
            "BillingModeSummary": { "BillingMode": billing_mode },
            "ProvisionedThroughput": describe_throughput(settings.provisioned_throughput),
            // Terraform's provider waits for this member.
            "WarmThroughput": {
                "ReadUnitsPerSecond": warm_throughput.read_rate,
                "WriteUnitsPerSecond": warm_throughput.write_rate,
                "Status": if record.is_spreading() { "UPDATING" } else { "ACTIVE" },
            },
        });
        let map = self.server.backend.get_cluster_map();
        for (member, is_local) in [("GlobalSecondaryIndexes", false), ("LocalSecondaryIndexes", true)] {
            let indexes = settings.indexes.iter().zip(&all_statistics).filter(|(index, _)| index.is_local == is_local);
            let indexes: Vec<_> = indexes
                .map(|(index, &statistics)| {
                    describe_index(index, &description, statistics, describe_warm_throughput(index, record, &map))
                })
                .collect();
            if !indexes.is_empty() {
                description[member] = indexes.into();
            }
        }
        self.add_stream_members(record, &mut description);
        description
    }

    pub async fn describe_table(&self) -> ApiResult<Value> {
        let record = self.fetch_record(&self.decode_table_name()?).await?;
        Ok(json!({ "Table": self.build_description(&record).await }))
    }

    pub async fn list_tables(&self) -> ApiResult<Value> {
        let ListTablesInput { exclusive_start_table_name: after, limit } = decode_input(self.request.body)?;
        let after =
            after.map(|name| parse_table_name("ExclusiveStartTableName", &name).map(String::from)).transpose()?;
        let limit = require_range("Limit", limit.unwrap_or(MAX_NAMES_PER_PAGE), 1..=MAX_NAMES_PER_PAGE)? as usize;
        // One more name than the limit shows whether another page follows.
        let names = self.fetch_permitted_names(after, limit + 1).await?;
        if names.len() > limit {
            return Ok(json!({ "TableNames": names[..limit], "LastEvaluatedTableName": names[limit - 1] }));
        }
        Ok(json!({ "TableNames": names }))
    }

    /// Returns the first names after `after` that the key may use: `min_count` or more, or else all of them.
    async fn fetch_permitted_names(&self, mut after: Option<String>, min_count: usize) -> ApiResult<Vec<String>> {
        let permissions = &self.context.permissions;
        let limit = if permissions.tables.is_some() { FILTERED_PAGE_NAME_COUNT } else { min_count };
        let mut permitted_names = Vec::new();
        loop {
            let request = ClientRequest::Catalog(CatalogRequest::List { after, limit: limit as u32 });
            let response = self.server.backend.execute_until(request, self.get_read_deadline()).await?;
            let ClientResponse::Catalog(CatalogResponse::Names(names)) = response else {
                return Err(ApiError::from_unexpected_response());
            };
            after = names.get(limit - 1).cloned();
            permitted_names.extend(names.into_iter().filter(|name| permissions.can_use_table(name)));
            if after.is_none() || permitted_names.len() >= min_count {
                return Ok(permitted_names);
            }
        }
    }

    pub async fn describe_backups(&self) -> ApiResult<Value> {
        let table = self.fetch_record(&self.decode_table_name()?).await.map_err(|error| match error.kind {
            ErrorKind::ResourceNotFound => ApiError { kind: ErrorKind::TableNotFound, ..error },
            _ => error,
        })?;
        let state = self.server.backend.fetch_backup_state(&table).await;
        let state = state.ok_or_else(|| ApiError::new(ErrorKind::Refused, "the state of the backup is unavailable"))?;
        let status = if state.is_running { "ENABLED" } else { "DISABLED" };
        let mut recovery = json!({ "PointInTimeRecoveryStatus": status });
        if let Some(times) = state.restorable_times {
            recovery["EarliestRestorableDateTime"] = (*times.start()).into();
            recovery["LatestRestorableDateTime"] = (*times.end()).into();
        }
        Ok(json!({ "ContinuousBackupsDescription": {
            "ContinuousBackupsStatus": status,
            "PointInTimeRecoveryDescription": recovery,
        }}))
    }

    /// Names the address that the client already uses, which may be a load balancer's.
    pub fn describe_endpoints(&self) -> ApiResult<Value> {
        let EmptyInput {} = decode_input(self.request.body)?;
        let address = String::from_utf8_lossy(self.request.host);
        Ok(json!({ "Endpoints": [{ "Address": address, "CachePeriodInMinutes": 24 * 60 }] }))
    }

    pub fn describe_limits(&self) -> ApiResult<Value> {
        let EmptyInput {} = decode_input(self.request.body)?;
        Ok(json!({
            "AccountMaxReadCapacityUnits": UNLIMITED_UNITS,
            "AccountMaxWriteCapacityUnits": UNLIMITED_UNITS,
            "TableMaxReadCapacityUnits": UNLIMITED_UNITS,
            "TableMaxWriteCapacityUnits": UNLIMITED_UNITS,
        }))
    }
}
