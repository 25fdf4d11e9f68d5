//! Creates the tables of a benchmark, with the index and the stream that `--index` and `--stream` select.

use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use serde_json::{Value, json};

use super::{CallError, Client};
use crate::arguments::{IndexKind, StreamView};

const TABLE_POLL_INTERVAL: Duration = Duration::from_millis(200);

impl IndexKind {
    pub(crate) fn get_index_name(self) -> &'static str {
        match self {
            Self::KeysOnly => "owners",
            Self::All => "items",
            Self::Local => "local-items",
        }
    }

    /// Returns the parameter of CreateTable that lists such an index.
    fn get_parameter_name(self) -> &'static str {
        if self == Self::Local { "LocalSecondaryIndexes" } else { "GlobalSecondaryIndexes" }
    }

    fn build_definition(self) -> Value {
        let key_names: &[&str] = if self == Self::Local { &["pk", "item_id"] } else { &["item_id"] };
        let projection = json!({"ProjectionType": if self == Self::All { "ALL" } else { "KEYS_ONLY" }});
        json!({"IndexName": self.get_index_name(), "KeySchema": build_key_schema(key_names), "Projection": projection})
    }

    fn find_description(self, table: &Value) -> Option<&Value> {
        table[self.get_parameter_name()].as_array()?.iter().find(|index| index["IndexName"] == self.get_index_name())
    }
}

fn build_key_schema(names: &[&str]) -> Value {
    names.iter().zip(["HASH", "RANGE"]).map(|(name, role)| json!({"AttributeName": name, "KeyType": role})).collect()
}

fn define_attributes(names: &[&str]) -> Value {
    let get_type = |name| if name == "item_id" { "N" } else { "S" };
    names.iter().map(|&name| json!({"AttributeName": name, "AttributeType": get_type(name)})).collect()
}

impl Client {
    async fn describe_table(&self, table: &str) -> Result<Value> {
        Ok(self.call_with_json("DescribeTable", &json!({"TableName": table})).await?["Table"].take())
    }

    /// Creates `table` and its index unless they exist, and waits until both are active.
    pub async fn create_table(&self, table: &str) -> Result<()> {
        let index = self.context.arguments.index;
        let mut request = json!({
            "TableName": table,
            "AttributeDefinitions": define_attributes(&["pk", "sk"]),
            "KeySchema": build_key_schema(&["pk", "sk"]),
            "BillingMode": "PAY_PER_REQUEST",
        });
        if let Some(index) = index {
            request["AttributeDefinitions"] = define_attributes(&["pk", "sk", "item_id"]);
            request[index.get_parameter_name()] = json!([index.build_definition()]);
        }
        if let Err(error) = self.call_with_json("CreateTable", &request).await
            && !matches!(error.downcast_ref(), Some(CallError::Rejected { name, .. }) if name == "ResourceInUseException")
        {
            return Err(error.context(format!("cannot create table={table}")));
        }
        self.wait_until_active(table, "/TableStatus").await?;
        match index {
            Some(index) => self.add_index(table, index).await,
            None => Ok(()),
        }
    }

    /// Returns the ARN of the stream of `table`, if one is enabled.
    pub async fn find_stream_arn(&self, table: &str) -> Result<Option<String>> {
        let description = self.describe_table(table).await?;
        let is_enabled = description["StreamSpecification"]["StreamEnabled"] == true;
        Ok(description["LatestStreamArn"].as_str().filter(|_| is_enabled).map(str::to_owned))
    }

    /// Gives `table` a stream unless it has one, and waits until every write has its records.
    pub async fn enable_stream(&self, table: &str, view: StreamView) -> Result<()> {
        let view_type = if view == StreamView::KeysOnly { "KEYS_ONLY" } else { "NEW_AND_OLD_IMAGES" };
        let specification = json!({"StreamEnabled": true, "StreamViewType": view_type});
        let request = json!({"TableName": table, "StreamSpecification": specification});
        // It fails if the table already has a stream.
        if let Err(error) = self.call_with_json("UpdateTable", &request).await
            && self.describe_table(table).await?["StreamSpecification"] != specification
        {
            return Err(error.context(format!("cannot give table={table} a stream with view_type={view_type}")));
        }
        self.wait_until_active(table, "/TableStatus").await
    }

    /// Sets the WarmThroughput of `table`, and waits until the table is spread.
    pub async fn warm_table(&self, table: &str, write_rate: u64) -> Result<()> {
        let request = json!({"TableName": table, "WarmThroughput": {"WriteUnitsPerSecond": write_rate}});
        self.call_with_json("UpdateTable", &request).await.with_context(|| format!("cannot spread table={table}"))?;
        self.wait_until_active(table, "/WarmThroughput/Status").await
    }

    /// `field` is a JSON pointer into the description of `table`.
    async fn wait_until_active(&self, table: &str, field: &str) -> Result<()> {
        let deadline = Instant::now() + self.context.arguments.setup_timeout;
        loop {
            let status = self.describe_table(table).await?.pointer(field).cloned().unwrap_or_default();
            if status == "ACTIVE" {
                return Ok(());
            }
            ensure!(Instant::now() < deadline, "table={table} still has {field}={status} after --setup-timeout");
            tokio::time::sleep(TABLE_POLL_INTERVAL).await;
        }
    }

    /// The wait has no timeout, because a backfill takes as long as its table is large.
    async fn add_index(&self, table: &str, index: IndexKind) -> Result<()> {
        let mut update_result = Ok(());
        if index.find_description(&self.describe_table(table).await?).is_none() {
            ensure!(index != IndexKind::Local, "table={table} has no local index; name a new table with --tables");
            let request = json!({
                "TableName": table,
                "AttributeDefinitions": define_attributes(&["item_id"]),
                "GlobalSecondaryIndexUpdates": [{"Create": index.build_definition()}],
            });
            // It fails if another process has just added the index.
            update_result = self.call_with_json("UpdateTable", &request).await.map(drop);
        }
        while let Some(description) = index.find_description(&self.describe_table(table).await?) {
            if description["IndexStatus"] != "CREATING" {
                return Ok(());
            }
            tokio::time::sleep(TABLE_POLL_INTERVAL).await;
        }
        update_result
            .and(Err(anyhow::anyhow!("it was deleted")))
            .with_context(|| format!("cannot add an index to table={table}"))
    }
}
