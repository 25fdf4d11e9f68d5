//! Passes the tasks of backups and jobs from their coordinator to this node's workers, and their results back.
//!
//! Nothing here is durable. The coordinator repeats its poll with the whole task, so a forgotten one starts again.

use crate::calls::CallOrigin;
use crate::node::Node;
use bytes::Bytes;
use coppicedb_model::KeyRange;
use coppicedb_protocol::{ClientResponse, GroupResponse, JobRequest, JobResponse, MonotonicTime};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// A task that has not been polled for this long is forgotten.
const POLL_TIMEOUT: Duration = Duration::from_secs(10);

struct Task {
    polled_at: MonotonicTime,
    result: Option<Bytes>,
}

#[derive(Default)]
pub(crate) struct TaskQueue {
    tasks: BTreeMap<u64, Task>,
    unstarted_tasks: VecDeque<(u64, Bytes)>,
    /// The tokens of the workers' `TakeTask` requests.
    idle_workers: Vec<u64>,
}

impl Node {
    /// Returns the answer to a [`coppicedb_protocol::GroupRequest::PollTask`].
    pub(crate) fn poll_task(&mut self, task_id: u64, payload: Bytes) -> GroupResponse {
        let now = self.now;
        let TaskQueue { tasks, unstarted_tasks, .. } = &mut self.task_queue;
        let task = tasks.entry(task_id).or_insert_with(|| {
            unstarted_tasks.push_back((task_id, payload));
            Task { polled_at: now, result: None }
        });
        task.polled_at = now;
        let response = task.result.clone().map_or(GroupResponse::Done, GroupResponse::Internal);
        tasks.retain(|_, task| now - task.polled_at < POLL_TIMEOUT);
        unstarted_tasks.retain(|(task_id, _)| tasks.contains_key(task_id));
        self.start_task();
        response
    }

    fn start_task(&mut self) {
        let TaskQueue { unstarted_tasks, idle_workers, .. } = &mut self.task_queue;
        if !idle_workers.is_empty()
            && let Some((task_id, payload)) = unstarted_tasks.pop_front()
            && let Some(token) = idle_workers.pop()
        {
            self.respond_to_job(token, JobResponse::Task { task_id, payload });
        }
    }

    pub(crate) fn respond_to_job(&mut self, token: u64, response: JobResponse) {
        self.respond(token, Ok(ClientResponse::Job(response)));
    }

    pub(crate) fn start_job_request(&mut self, token: u64, request: JobRequest, deadline: MonotonicTime) {
        match request {
            JobRequest::Call { group_id, request } => {
                self.start_call(CallOrigin::Job { token }, group_id, request, Some(deadline));
            }
            JobRequest::TakeTask => {
                self.task_queue.idle_workers.push(token);
                self.start_task();
            }
            JobRequest::FinishTask { task_id, result } => {
                if let Some(task) = self.task_queue.tasks.get_mut(&task_id) {
                    task.result = Some(result);
                }
                self.respond_to_job(token, JobResponse::Done);
            }
            JobRequest::ReserveMemory(size_bytes) => {
                let storage = self.host.get_storage_mut();
                size_bytes.inspect(|&size_bytes| storage.set_task_bytes(size_bytes));
                let limit_bytes = storage.get_reservable_cache_bytes();
                self.respond_to_job(token, JobResponse::Memory { limit_bytes });
            }
            JobRequest::ListFeedQueues => {
                let queues = self
                    .iterate_partition_leaders()
                    .flat_map(|(group_id, _, leader)| leader.iterate_feed_queues().map(move |state| (group_id, state)));
                let queues: Vec<_> = queues.collect();
                // A backfill or a load alone stops at half of this size.
                let max_bytes = 2 * self.groups.get_config().max_fill_backlog_bytes;
                let long_queues = queues.iter().filter(|(_, state)| state.size_bytes > max_bytes);
                self.router.set_urgent_feeds(long_queues.map(|(_, state)| state.feed_id).collect());
                self.respond_to_job(token, JobResponse::FeedQueues(queues));
            }
            JobRequest::FindOwners(keys) => {
                let routes = self.router.get_routes();
                let owners =
                    keys.iter().map(|key| Some(routes.find_first_owner(&KeyRange::from_key(key), &self.map)?.0));
                self.respond_to_job(token, JobResponse::Owners(owners.collect()));
            }
            JobRequest::ReadClock => self.respond_to_job(token, JobResponse::Clock(self.clock.get_latest())),
        }
    }
}
