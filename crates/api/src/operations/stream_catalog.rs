//! ListStreams, DescribeStream, and the stream of a table's description. They ask the catalog.

use super::call::Call;
use super::decoding::{decode_input, require_parameter, require_range};
use super::index_definitions::describe_key_schema;
use super::stream_names::{ShardId, StreamName, format_sequence_number};
use crate::Backend;
use crate::error::{ApiError, ApiResult, ErrorKind};
use crate::table_cache::parse_table_name;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, FeedRecord, StreamChange, StreamPosition,
    StreamSchema, StreamState, StreamViewType, TableRecord,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{collections::BTreeSet, sync::Arc, time::Duration};
use tokio::time::Instant;

const MAX_PAGE_LENGTH: i64 = 100;
/// How long UpdateTable waits for every group to get a new or ending feed, which usually takes three rounds of marks.
pub(super) const TRANSITION_TIMEOUT: Duration = Duration::from_secs(2);
pub(super) const TRANSITION_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct StreamSpecification {
    pub stream_enabled: bool,
    /// Tools also send it with a disabled stream, then sometimes as an empty string.
    stream_view_type: Option<String>,
}

impl StreamSpecification {
    pub fn into_change(self) -> ApiResult<StreamChange> {
        if !self.stream_enabled {
            return Ok(StreamChange::Disable);
        }
        let view_type = require_parameter("StreamViewType", self.stream_view_type)?;
        let view_type = serde_json::from_value::<StreamViewType>(view_type.into()).map_err(|_| {
            ApiError::from_invalid_input("StreamViewType must be KEYS_ONLY, NEW_IMAGE, OLD_IMAGE or NEW_AND_OLD_IMAGES")
        })?;
        Ok(StreamChange::Enable(view_type))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ListStreamsInput {
    table_name: Option<String>,
    limit: Option<i64>,
    exclusive_start_stream_arn: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct DescribeStreamInput {
    stream_arn: String,
    limit: Option<i64>,
    exclusive_start_shard_id: Option<String>,
    shard_filter: Option<ShardFilter>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ShardFilter {
    #[serde(rename = "Type")]
    _filter_type: ShardFilterType,
    shard_id: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "SCREAMING_SNAKE_CASE")]
enum ShardFilterType {
    ChildShards,
}

/// A feed that is a generation of a stream.
pub(super) struct Generation(pub Arc<FeedRecord>);

impl Generation {
    pub fn get_schema(&self) -> &StreamSchema {
        self.0.get_stream().expect("the feed of a generation is a stream")
    }

    /// Returns the positions of its first and, once that is known, its last possible record. Until its start is known,
    /// it has no shard.
    pub fn get_positions(&self) -> Option<(StreamPosition, Option<StreamPosition>)> {
        let first = StreamPosition(StreamPosition::from_sequence_end(self.0.start.sequence?).0 + 1);
        // An empty generation has one position, which no record can have because no data group has the id 0.
        Some((first, self.0.get_end_sequence().map(|end| StreamPosition::from_sequence_end(end).max(first))))
    }

    pub fn has_shard(&self, shard_id: ShardId) -> bool {
        let schema = self.get_schema();
        schema.generation_unix_ms == shard_id.generation_unix_ms
            && shard_id.index < u32::from(schema.shard_count)
            && self.get_positions().is_some()
    }

    /// Returns the id of each shard with that of its parent.
    fn iterate_shards(&self) -> impl Iterator<Item = (ShardId, Option<ShardId>)> {
        let StreamSchema { generation_unix_ms, parent_unix_ms, shard_count, .. } = *self.get_schema();
        (0..u32::from(shard_count)).map(move |index| {
            let parent_id = parent_unix_ms.map(|generation_unix_ms| ShardId { generation_unix_ms, index: index / 2 });
            (ShardId { generation_unix_ms, index }, parent_id)
        })
    }

    fn describe_shard(&self, shard_id: ShardId, parent_id: Option<ShardId>) -> Option<Value> {
        let (first, last) = self.get_positions()?;
        let mut shard = json!({
            "ShardId": shard_id.to_string(),
            "SequenceNumberRange": { "StartingSequenceNumber": format_sequence_number(first) },
        });
        if let Some(last) = last {
            shard["SequenceNumberRange"]["EndingSequenceNumber"] = format_sequence_number(last).into();
        }
        if let Some(parent_id) = parent_id {
            shard["ParentShardId"] = parent_id.to_string().into();
        }
        Some(shard)
    }
}

fn parse_limit(limit: Option<i64>) -> ApiResult<usize> {
    Ok(require_range("Limit", limit.unwrap_or(MAX_PAGE_LENGTH), 1..=MAX_PAGE_LENGTH)? as usize)
}

impl<B: Backend> Call<'_, B> {
    /// Returns the generations of `table_name`, or of all tables that the key may use, oldest first.
    async fn fetch_generations(&self, table_name: Option<&str>) -> ApiResult<Vec<Generation>> {
        table_name.map_or(Ok(()), |name| self.require_table(name))?;
        let request = ClientRequest::Catalog(CatalogRequest::ListStreams { table_name: table_name.map(String::from) });
        let response = self.server.backend.execute_until(request, self.get_read_deadline()).await?;
        let ClientResponse::Catalog(CatalogResponse::Streams(feeds)) = response else {
            return Err(ApiError::from_unexpected_response());
        };
        let is_permitted =
            |generation: &Generation| self.context.permissions.can_use_table(&generation.get_schema().table_name);
        Ok(feeds.into_iter().map(Generation).filter(is_permitted).collect())
    }

    /// Returns the one or more generations of `stream`, oldest first.
    pub async fn fetch_stream(&self, stream: &StreamName) -> ApiResult<Vec<Generation>> {
        let mut generations = self.fetch_generations(Some(&stream.table_name)).await?;
        generations.retain(|generation| StreamName::from_schema(generation.get_schema()) == *stream);
        if generations.is_empty() {
            let message =
                format!("Requested resource not found: Stream: {} not found", stream.format_arn(self.get_region()));
            return Err(ApiError::new(ErrorKind::ResourceNotFound, message));
        }
        Ok(generations)
    }

    /// Returns whether the latest stream of `table` is being enabled or disabled. An unavailable catalog counts as that.
    pub async fn is_stream_changing(&self, table: &TableRecord) -> bool {
        if table.settings.stream.latest_unix_ms.is_none() {
            return false;
        }
        let is_changing = |generation: &Generation| {
            matches!(generation.0.get_stream_state(), StreamState::Enabling | StreamState::Disabling)
        };
        self.fetch_generations(Some(&table.name))
            .await
            .map_or(true, |generations| generations.last().is_some_and(is_changing))
    }

    /// Most clients write at once after UpdateTable, and expect a record.
    pub async fn wait_for_stream_change(&self, table: &TableRecord) {
        let deadline = Instant::now() + TRANSITION_TIMEOUT;
        while Instant::now() < deadline && self.is_stream_changing(table).await {
            tokio::time::sleep(TRANSITION_POLL_INTERVAL).await;
        }
    }

    /// Adds the members about the stream of `table` to its `TableDescription`.
    pub fn add_stream_members(&self, table: &TableRecord, description: &mut Value) {
        if let Some(created_unix_ms) = table.settings.stream.latest_unix_ms {
            let stream = StreamName::new(&table.name, created_unix_ms);
            description["LatestStreamArn"] = stream.format_arn(self.get_region()).into();
            description["LatestStreamLabel"] = stream.label.into();
        }
        if let Some(view_type) = table.settings.stream.view_type {
            description["StreamSpecification"] = json!({ "StreamEnabled": true, "StreamViewType": view_type });
        }
    }

    pub async fn list_streams(&self) -> ApiResult<Value> {
        let input: ListStreamsInput = decode_input(self.request.body)?;
        let table_name = input.table_name.as_deref().map(|name| parse_table_name("TableName", name)).transpose()?;
        let parse_start = |arn: String| StreamName::parse_arn("ExclusiveStartStreamArn", &arn);
        let (after, limit) =
            (input.exclusive_start_stream_arn.map(parse_start).transpose()?, parse_limit(input.limit)?);
        let generations = self.fetch_generations(table_name).await?;
        if let Some(name) = table_name.filter(|_| generations.is_empty()) {
            self.fetch_record(name).await?;
        }
        let names =
            BTreeSet::from_iter(generations.iter().map(|generation| StreamName::from_schema(generation.get_schema())));
        let mut names = names.into_iter().filter(|name| Some(name) > after.as_ref());
        let streams = Vec::from_iter(names.by_ref().take(limit).map(|name| {
            json!({ "StreamArn": name.format_arn(self.get_region()), "TableName": name.table_name, "StreamLabel": name.label })
        }));
        let mut page = json!({ "Streams": streams });
        if names.next().is_some() {
            page["LastEvaluatedStreamArn"] = streams[limit - 1]["StreamArn"].clone();
        }
        Ok(page)
    }

    pub async fn describe_stream(&self) -> ApiResult<Value> {
        let input: DescribeStreamInput = decode_input(self.request.body)?;
        let (stream, limit) = (StreamName::parse_arn("StreamArn", &input.stream_arn)?, parse_limit(input.limit)?);
        let after =
            input.exclusive_start_shard_id.map(|id| ShardId::parse_id("ExclusiveStartShardId", &id)).transpose()?;
        let selected_parent_id =
            input.shard_filter.map(|filter| ShardId::parse_id("ShardId", &filter.shard_id)).transpose()?;
        let generations = self.fetch_stream(&stream).await?;
        let mut shards = generations.iter().flat_map(|generation| {
            let is_listed = |&(id, parent_id): &_| {
                Some(id) > after && (selected_parent_id.is_none() || parent_id == selected_parent_id)
            };
            generation
                .iterate_shards()
                .filter(is_listed)
                .filter_map(|(id, parent_id)| generation.describe_shard(id, parent_id))
        });
        let page = Vec::from_iter(shards.by_ref().take(limit));
        let latest = &generations[generations.len() - 1];
        let StreamSchema { key_schema, view_type, created_unix_ms, .. } = latest.get_schema();
        let mut description = json!({
            "StreamArn": input.stream_arn,
            "StreamLabel": stream.label,
            "StreamStatus": latest.0.get_stream_state(),
            "StreamViewType": view_type,
            "CreationRequestDateTime": *created_unix_ms as f64 / 1e3,
            "TableName": stream.table_name,
            "KeySchema": describe_key_schema(std::slice::from_ref(&key_schema.hash_key), key_schema.sort_key.as_slice()),
            "Shards": page,
        });
        if shards.next().is_some() {
            description["LastEvaluatedShardId"] = page[limit - 1]["ShardId"].clone();
        }
        Ok(json!({ "StreamDescription": description }))
    }
}
