//! The tasks of a restore, an import or an export.

use crate::cluster::task::{Task, TaskKind};
use crate::jobs::import::task::ImportFileTask;
use crate::jobs::replay::MergeTask;
use crate::jobs::sorting::SortTask;
use crate::jobs::task_memory::TaskMemory;
use crate::jobs::tokens::RestoreTokensTask;
use crate::{Archive, Host, Result};
use bytes::Bytes;
use coppicedb_protocol::encode;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum JobTask {
    RestoreTokens(RestoreTokensTask),
    Sort(SortTask),
    Merge(MergeTask),
    ImportFile(ImportFileTask),
}

impl Task for JobTask {
    const KIND: TaskKind = TaskKind::Job;
}

impl JobTask {
    /// Returns the encoded result.
    pub async fn execute_task(self, host: &impl Host, archive: &impl Archive, memory: &TaskMemory) -> Result<Bytes> {
        Ok(match self {
            Self::RestoreTokens(task) => {
                encode(&memory.run_within_budget(host, task.measure_input(), task.restore_tokens(host, archive)).await?)
            }
            Self::Sort(task) => {
                encode(&memory.run_within_budget(host, task.measure_input(), task.sort_blocks(host, archive)).await?)
            }
            Self::Merge(task) => {
                encode(&memory.run_within_budget(host, task.measure_input(), task.merge_range(host, archive)).await?)
            }
            Self::ImportFile(task) => {
                encode(&memory.run_within_budget(host, task.measure_input(), task.import_file(host, archive)).await?)
            }
        })
    }
}
