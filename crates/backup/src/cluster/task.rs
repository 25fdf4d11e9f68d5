//! Idempotent tasks that a coordinator has other nodes execute.
//!
//! The coordinator polls a group's leader with the whole task. That node starts a task that it does not know, so a task
//! whose node dies starts again on the next leader.

use crate::cluster::fanout::compute_min_poll_interval;
use crate::cluster::requests::{call_group, compute_backoff, create_response_error, list_data_groups};
use crate::{BackupError, Host, Location, Result};
use bytes::Bytes;
use coppicedb_protocol::{GroupId, GroupRequest, GroupResponse, decode, encode};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::{cell::RefCell, time::Duration};

const MAX_TRY_COUNT: u32 = 20;
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Tells a worker which layer's type a payload encodes.
#[derive(Serialize, Deserialize)]
pub(crate) enum TaskKind {
    Archiving,
    Job,
}

/// The enumeration of one layer's tasks.
pub(crate) trait Task: Serialize {
    const KIND: TaskKind;

    fn encode_payload(&self, location: &Location) -> Bytes {
        encode(&(location, Self::KIND, encode(&self)))
    }
}

/// Runs `task` once on the node that leads `group_id`. `T` is the result type of its kind.
pub(crate) async fn run_task<T: DeserializeOwned>(
    host: &impl Host,
    location: &Location,
    group_id: GroupId,
    task: &impl Task,
) -> Result<T> {
    let request = GroupRequest::PollTask { task_id: host.generate_id(), payload: task.encode_payload(location) };
    let min_interval = compute_min_poll_interval(host.get_map().groups.len());
    let mut poll_count = 0;
    loop {
        match call_group(host, Some(group_id), request.clone()).await? {
            Some(GroupResponse::Done) => poll_count += 1,
            Some(GroupResponse::Internal(result)) => {
                let output = decode::<Result<Bytes>>(&result).map_err(|_| create_response_error())??;
                return decode(&output).map_err(|_| create_response_error());
            }
            _ => return Err(create_response_error()),
        }
        host.sleep(compute_backoff(poll_count).min(MAX_POLL_INTERVAL).max(min_interval)).await;
    }
}

/// Runs `task` until it succeeds or fails for good. Each retry uses the next group, after `report_error`.
pub(crate) async fn retry_task<T: DeserializeOwned>(
    host: &impl Host,
    location: &Location,
    mut group_id: GroupId,
    task: &impl Task,
    report_error: impl Fn(String),
) -> Result<T> {
    let mut try_number = 1;
    loop {
        match run_task(host, location, group_id, task).await {
            Err(BackupError::Transient(message)) if try_number < MAX_TRY_COUNT => {
                report_error(message);
                host.sleep(compute_backoff(try_number)).await
            }
            result => return result,
        }
        try_number += 1;
        let group_ids = list_data_groups(&host.get_map());
        group_id = group_ids.into_iter().min_by_key(|&id| (id <= group_id, id)).unwrap_or(group_id);
    }
}

/// Runs `tasks`, one at a time for each group, and calls `count_task` after each. The results keep their order.
pub(crate) async fn run_tasks<T: DeserializeOwned>(
    host: &impl Host,
    location: &Location,
    tasks: Vec<impl Task>,
    count_task: impl Fn(),
) -> Result<Vec<T>> {
    let tasks = RefCell::new(tasks.into_iter().enumerate());
    let run_on_group = async |group_id| {
        let tasks = stream::iter(std::iter::from_fn(|| tasks.borrow_mut().next()));
        let log_error = |error| tracing::info!(error, "a task of the job starts again");
        let results = tasks
            .then(async |(index, task)| Ok((index, retry_task(host, location, group_id, &task, log_error).await?)));
        results.inspect_ok(|_| count_task()).try_collect::<Vec<(usize, T)>>().await
    };
    let results = try_join_all(list_data_groups(&host.get_map()).into_iter().map(run_on_group)).await?;
    Ok(results.into_iter().flatten().collect::<BTreeMap<_, _>>().into_values().collect())
}
