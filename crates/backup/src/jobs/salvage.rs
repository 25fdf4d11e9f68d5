//! The cluster's side of a salvage, which is a job whose command fills the tables.
//!
//! The command stages the definitions and the tokens in another hidden table. After its last step the job therefore
//! needs only the cluster, and the coordinator publishes it like a restore. Until then it has no visible effect.

use crate::cluster::requests::create_system_table;
use crate::cluster::state::{StoredState, open_state_table};
use crate::jobs::commands::check_new_table;
use crate::jobs::job::{Job, JobKind, JobSlot};
use crate::jobs::loading::{NewTable, build_loaded_item, load_items, spread_table};
use crate::jobs::tokens::{decode_tokens, load_tokens};
use crate::{BackupError, Host, JobStatus, Result};
use coppicedb_model::{Item, TableId};
use coppicedb_protocol::{StoredTableName, Timestamp};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::time::Duration;

/// No table of a client has this name.
const STAGING_TABLE_NAME: &str = "system:staging";
/// An unfinished salvage fails once its command has not renewed it for this long.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(60);
const POLL_INTERVAL: Duration = Duration::from_millis(200);
const READ_CONCURRENCY: usize = 8;

/// An idempotent step of a salvage that has started.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
#[allow(clippy::large_enum_variant, reason = "steps are sent one at a time")]
pub enum SalvageStep {
    /// Creates a hidden table for about `size_bytes` of items. Indexes count from 0.
    CreateTable { index: u64, table: NewTable, size_bytes: u64 },
    /// Stores items, each in DynamoDB JSON.
    LoadItems { table_index: u64, items: Vec<String> },
    /// Stages an encoded list of `ArchivedToken` in hexadecimal, whose expiries count from zero. Indexes count from 0.
    StageTokens { index: u64, encoded_tokens: String },
    /// Shows that the command is still running.
    Renew,
    /// Hands the job to the coordinator, after every other step has succeeded.
    Finish { table_count: u64, token_batch_count: u64 },
    /// Ends the job and so deletes its tables, unless `Finish` has succeeded.
    Abort,
}

/// What a salvage has staged. The counts are set by [`SalvageStep::Finish`].
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct StagedSalvage {
    table_id: TableId,
    table_count: u64,
    token_batch_count: u64,
}

impl StagedSalvage {
    pub async fn create_table(host: &impl Host, job_id: u64) -> Result<Self> {
        let table_id = create_system_table(host, &format_staging_table_name(job_id)).await?.id;
        Ok(Self { table_id, ..Self::default() })
    }

    /// A record that exists is from an earlier try of the same step, and stays.
    async fn write_record<T: Serialize + DeserializeOwned>(
        &self,
        host: &impl Host,
        name: &str,
        value: T,
    ) -> Result<()> {
        StoredState::new(self.table_id, name, Some(value)).try_save(host).await.map(drop)
    }

    async fn read_record<T: Serialize + DeserializeOwned>(&self, host: &impl Host, name: &str) -> Result<T> {
        let value = StoredState::<Option<T>>::load(host, self.table_id, name).await?.value;
        value.ok_or_else(|| BackupError::Permanent(format!("the salvage has not staged record={name}")))
    }

    /// Returns a table with its id in this cluster.
    async fn read_table(&self, host: &impl Host, index: u64) -> Result<(TableId, NewTable)> {
        self.read_record(host, &format_table_record_name(index)).await
    }

    pub async fn list_tables(&self, host: &impl Host) -> Result<Vec<(TableId, NewTable)>> {
        let tables = stream::iter(0..self.table_count).map(|index| self.read_table(host, index));
        tables.buffered(READ_CONCURRENCY).try_collect().await
    }

    pub async fn load_tokens(&self, host: &impl Host) -> Result<()> {
        let load_batch = async |index| {
            let encoded_tokens: String = self.read_record(host, &format_token_record_name(index)).await?;
            load_tokens(host, decode_tokens(&encoded_tokens)?, Timestamp::default(), self.token_batch_count as usize)
                .await
        };
        stream::iter(0..self.token_batch_count).map(load_batch).buffer_unordered(READ_CONCURRENCY).try_collect().await
    }
}

/// Returns the name of the table for the records of a job. It is deleted after the job's end.
pub(super) fn format_staging_table_name(job_id: u64) -> String {
    StoredTableName::Loading { job_id, final_name: STAGING_TABLE_NAME }.format_name()
}

fn format_table_record_name(index: u64) -> String {
    format!("table-{index}")
}

fn format_token_record_name(index: u64) -> String {
    format!("tokens-{index}")
}

pub(crate) async fn execute_step(host: &impl Host, job_id: u64, step: SalvageStep) -> Result<JobStatus> {
    let mut state =
        StoredState::<Job>::load(host, open_state_table(host).await?, JobSlot::Load.get_state_name()).await?;
    let job = &mut state.value;
    if job.status.job_id != job_id {
        return Err(BackupError::Permanent(format!("another job has replaced the salvage with job_id={job_id}")));
    }
    let (Some(JobKind::Salvage(staged)), false) = (&mut job.kind, job.is_filled) else {
        return match step {
            SalvageStep::Renew | SalvageStep::Finish { .. } | SalvageStep::Abort if job.is_filled => {
                Ok(state.value.status)
            }
            _ => Err(BackupError::Permanent(
                state.value.status.error.unwrap_or_else(|| format!("job_id={job_id} accepts no step of a salvage")),
            )),
        };
    };
    match step {
        SalvageStep::CreateTable { index, table, size_bytes } => {
            check_new_table(host, &table).await?;
            let table_id = table.create_hidden(host, job_id).await?;
            spread_table(host, table_id, (size_bytes as usize).div_ceil(host.get_config().object_bytes)).await;
            staged.write_record(host, &format_table_record_name(index), (table_id, table)).await?;
        }
        SalvageStep::LoadItems { table_index, items } => {
            let (table_id, NewTable { name, key_schema, .. }) = staged.read_table(host, table_index).await?;
            let parse_items = move || {
                let parse_item = |text: &String| {
                    build_loaded_item(table_id, &key_schema, Item::from_json(text).map_err(|error| error.to_string())?)
                };
                let mut items = items.iter().map(parse_item).collect::<Result<Vec<_>, String>>()?;
                items.sort_by(|left, right| left.0.cmp(&right.0));
                Ok(items)
            };
            let create_error =
                |error: String| BackupError::Permanent(format!("an item of table={name} is invalid: {error}"));
            load_items(host, host.run_blocking(parse_items).await.map_err(create_error)?).await?;
        }
        SalvageStep::StageTokens { index, encoded_tokens } => {
            decode_tokens(&encoded_tokens)?;
            staged.write_record(host, &format_token_record_name(index), encoded_tokens).await?;
        }
        SalvageStep::Renew => state.save(host).await?,
        SalvageStep::Finish { table_count, token_batch_count } => {
            (staged.table_count, staged.token_batch_count) = (table_count, token_batch_count);
            (job.is_filled, job.status.table_count) = (true, table_count);
            state.save(host).await?;
        }
        SalvageStep::Abort => {
            job.finish(Some("the salvage command has failed".into()));
            state.save(host).await?;
        }
    }
    Ok(state.value.status)
}

/// Waits for a change of `state`, which is that of an unfinished salvage, and ends the job if none comes.
pub(crate) async fn wait_for_renewal(host: &impl Host, mut state: StoredState<Job>) -> Result<()> {
    // A pause of this node does not count.
    for _ in 0..RENEWAL_TIMEOUT.as_millis() / POLL_INTERVAL.as_millis() {
        host.sleep(POLL_INTERVAL).await;
        if state.has_changed(host).await? {
            return Ok(());
        }
    }
    state.value.finish(Some(format!("the salvage command has not renewed its job within timeout={RENEWAL_TIMEOUT:?}")));
    state.save(host).await
}
