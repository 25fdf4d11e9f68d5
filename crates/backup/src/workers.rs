//! Executes the tasks that coordinators send to this node.

use crate::archiving::task::ArchivingTask;
use crate::cluster::requests::create_response_error;
use crate::cluster::task::TaskKind;
use crate::jobs::task::JobTask;
use crate::jobs::task_memory::TaskMemory;
use crate::{Host, Location, Result};
use bytes::Bytes;
use coppicedb_protocol::{ClientRequest, ClientResponse, JobRequest, JobResponse, decode, encode};
use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use std::time::Duration;

/// The tasks that a node executes at once.
const WORKER_COUNT: usize = 8;
const WORKER_RETRY_INTERVAL: Duration = Duration::from_secs(1);

async fn execute_task(host: &impl Host, memory: &TaskMemory, payload: &[u8]) -> Result<Bytes> {
    let (location, kind, task): (Location, TaskKind, Bytes) = decode(payload).map_err(|_| create_response_error())?;
    let archive = &host.open_archive(&location)?;
    match kind {
        TaskKind::Archiving => decode_task::<ArchivingTask>(&task)?.execute_task(host, archive).await,
        TaskKind::Job => decode_task::<JobTask>(&task)?.execute_task(host, archive, memory).await,
    }
}

fn decode_task<T: DeserializeOwned>(task: &[u8]) -> Result<T> {
    decode(task).map_err(|_| create_response_error())
}

/// Executes the tasks that reach this node, for ever.
pub(crate) async fn run_workers(host: &impl Host) {
    let execute = |request| host.execute_request(ClientRequest::Job(Box::new(request)));
    let memory = TaskMemory::default();
    let run_worker = async |_| {
        loop {
            if let Ok(ClientResponse::Job(JobResponse::Task { task_id, payload })) = execute(JobRequest::TakeTask).await
            {
                let result = encode(&execute_task(host, &memory, &payload).await);
                // Until the node has the result, it answers every poll as if the task were running.
                while execute(JobRequest::FinishTask { task_id, result: result.clone() }).await.is_err() {
                    host.sleep(WORKER_RETRY_INTERVAL).await;
                }
            } else {
                host.sleep(WORKER_RETRY_INTERVAL).await;
            }
        }
    };
    stream::iter(0..WORKER_COUNT).for_each_concurrent(None, run_worker).await;
}
