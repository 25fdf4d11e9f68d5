//! Keeps the tasks of jobs within a node's memory budget. They take their memory from its item cache.

use crate::cluster::requests::{create_response_error, execute_call};
use crate::{Host, Result};
use coppicedb_protocol::{ClientRequest, ClientResponse, JobRequest, JobResponse};
use std::{cell::Cell, time::Duration};

/// A task holds its input, an index of its records or its items, and its output.
const MEMORY_PER_INPUT_BYTE: u64 = 4;
/// A task's input is up to this multiple of the planned size, since blocks overlap its range.
const MAX_INPUT_FACTOR: u64 = 3;
/// Beside the foreground, tasks start at this rate of input. Each first reads and decodes its input without a pause, and
/// the threads of several would together take most of a core.
const START_BYTES_PER_SECOND: f64 = (64 << 20) as f64;
const POLL_INTERVAL: Duration = Duration::from_millis(10);

async fn reserve_memory(host: &impl Host, get_size_bytes: impl Fn() -> Option<u64>) -> Result<u64> {
    match execute_call(host, |_| ClientRequest::Job(Box::new(JobRequest::ReserveMemory(get_size_bytes())))).await? {
        ClientResponse::Job(JobResponse::Memory { limit_bytes }) => Ok(limit_bytes),
        _ => Err(create_response_error()),
    }
}

/// Returns the size of input that a task of a job is planned with, so that it fits this node's cache.
pub(crate) async fn fetch_task_bytes(host: &impl Host) -> Result<u64> {
    let max_bytes = host.get_config().get_task_bytes();
    let limit_bytes = reserve_memory(host, || None).await?;
    Ok((limit_bytes / MEMORY_PER_INPUT_BYTE / MAX_INPUT_FACTOR).clamp(max_bytes / 8, max_bytes))
}

/// The memory of the tasks that run on one shard.
#[derive(Default)]
pub(crate) struct TaskMemory {
    used_bytes: Cell<u64>,
    /// The monotonic time at which the next task may start beside the foreground.
    next_start_at: Cell<Duration>,
}

impl TaskMemory {
    /// Runs `work`, which holds `input_bytes` of blocks, once it fits beside the other tasks or is the only one.
    pub async fn run_within_budget<T>(
        &self,
        host: &impl Host,
        input_bytes: u64,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let size_bytes = input_bytes * MEMORY_PER_INPUT_BYTE;
        let limit_bytes = reserve_memory(host, || None).await?;
        let is_early = || host.is_foreground_active() && host.read_monotonic_clock() < self.next_start_at.get();
        while self.used_bytes.get() > 0 && (self.used_bytes.get() + size_bytes > limit_bytes || is_early()) {
            host.sleep(POLL_INTERVAL).await;
        }
        let start_interval = Duration::from_secs_f64(input_bytes as f64 / START_BYTES_PER_SECOND);
        self.next_start_at.set(host.read_monotonic_clock() + start_interval);
        let publish_usage = || reserve_memory(host, || Some(self.used_bytes.get()));
        self.used_bytes.update(|used_bytes| used_bytes + size_bytes);
        let result = async { publish_usage().await.map(|_| work)?.await }.await;
        self.used_bytes.update(|used_bytes| used_bytes - size_bytes);
        publish_usage().await.and(result)
    }
}
