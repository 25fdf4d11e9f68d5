//! Tags and time to live.

use super::call::Call;
use super::decoding::{BoundedList, decode_input, require_length};
use super::table::MAX_KEY_NAME_LENGTH;
use crate::Backend;
use crate::error::{ApiError, ApiResult};
use crate::table_cache::parse_table_name;
use coppicedb_protocol::{
    CatalogRequest, CatalogResponse, ClientRequest, ClientResponse, DISABLING_DELAY, MAX_TAG_COUNT, TableChange,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeMap;

const MAX_TAG_KEY_LENGTH: usize = 128;
const MAX_TAG_VALUE_LENGTH: usize = 256;

pub(super) type TagList = BoundedList<Tag, MAX_TAG_COUNT>;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
pub(super) struct Tag {
    key: String,
    value: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TagResourceInput {
    resource_arn: String,
    tags: TagList,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct UntagResourceInput {
    resource_arn: String,
    tag_keys: BoundedList<String, MAX_TAG_COUNT>,
}

/// All tags fit on one page, so no `NextToken` is valid.
#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct ListTagsInput {
    resource_arn: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct UpdateTimeToLiveInput {
    table_name: String,
    time_to_live_specification: TimeToLiveSpecification,
}

#[derive(Deserialize, Serialize)]
#[serde(rename_all = "PascalCase", deny_unknown_fields)]
struct TimeToLiveSpecification {
    enabled: bool,
    attribute_name: String,
}

pub(super) fn collect_tags(tags: TagList) -> ApiResult<BTreeMap<String, String>> {
    let mut values = BTreeMap::new();
    for Tag { key, value } in tags.into_elements("Tags", 0)? {
        require_length("a tag key", &key, 1..=MAX_TAG_KEY_LENGTH)?;
        require_length("a tag value", &value, 0..=MAX_TAG_VALUE_LENGTH)?;
        if values.contains_key(&key) {
            return Err(ApiError::from_invalid_input(format!("Tags repeats the key {key:?}")));
        }
        values.insert(key, value);
    }
    Ok(values)
}

impl<B: Backend> Call<'_, B> {
    async fn apply_change(&self, name: &str, change: TableChange) -> ApiResult {
        let call = self.compute_identity();
        let request = CatalogRequest::Update { name: name.into(), changes: vec![change], call };
        self.execute_table_request(name, request).await.map(drop)
    }

    pub async fn add_tags(&self) -> ApiResult<Value> {
        let input: TagResourceInput = decode_input(self.request.body)?;
        let name = parse_table_name("ResourceArn", &input.resource_arn)?;
        self.apply_change(name, TableChange::AddTags(collect_tags(input.tags)?)).await?;
        Ok(json!({}))
    }

    pub async fn remove_tags(&self) -> ApiResult<Value> {
        let input: UntagResourceInput = decode_input(self.request.body)?;
        let name = parse_table_name("ResourceArn", &input.resource_arn)?;
        let keys = input.tag_keys.into_elements("TagKeys", 0)?;
        keys.iter().try_for_each(|key| require_length("a tag key", key, 1..=MAX_TAG_KEY_LENGTH))?;
        self.apply_change(name, TableChange::RemoveTags(keys)).await?;
        Ok(json!({}))
    }

    pub async fn list_tags(&self) -> ApiResult<Value> {
        let input: ListTagsInput = decode_input(self.request.body)?;
        let record = self.fetch_record(parse_table_name("ResourceArn", &input.resource_arn)?).await?;
        let tags = record.settings.tags.iter().map(|(key, value)| json!({ "Key": key, "Value": value }));
        Ok(json!({ "Tags": tags.collect::<Value>() }))
    }

    /// Repeating the current setting succeeds, so that a retry does.
    pub async fn update_time_to_live(&self) -> ApiResult<Value> {
        let input: UpdateTimeToLiveInput = decode_input(self.request.body)?;
        let name = parse_table_name("TableName", &input.table_name)?;
        let TimeToLiveSpecification { enabled, attribute_name } = &input.time_to_live_specification;
        require_length("AttributeName", attribute_name, 1..=MAX_KEY_NAME_LENGTH)?;
        let change = TableChange::SetTimeToLive { attribute_name: attribute_name.clone(), is_enabled: *enabled };
        self.apply_change(name, change).await?;
        if !enabled {
            tokio::time::sleep(DISABLING_DELAY).await;
        }
        Ok(json!({ "TimeToLiveSpecification": input.time_to_live_specification }))
    }

    /// A client that has read `DISABLED` can rely on its expired items to stay.
    async fn wait_for_pending_deletions(&self) -> ApiResult {
        let response = self.server.backend.execute(ClientRequest::Catalog(CatalogRequest::GetExpiryDelay)).await?;
        let ClientResponse::Catalog(CatalogResponse::ExpiryDelay(delay)) = response else {
            return Err(ApiError::from_unexpected_response());
        };
        tokio::time::sleep(delay).await;
        Ok(())
    }

    pub async fn describe_time_to_live(&self) -> ApiResult<Value> {
        let record = self.fetch_record(&self.decode_table_name()?).await?;
        let description = match &record.settings.time_to_live_attribute {
            Some(name) => json!({ "TimeToLiveStatus": "ENABLED", "AttributeName": name }),
            None => {
                self.wait_for_pending_deletions().await?;
                json!({ "TimeToLiveStatus": "DISABLED" })
            }
        };
        Ok(json!({ "TimeToLiveDescription": description }))
    }
}
