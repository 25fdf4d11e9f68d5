//! Puts bulk requests under the budget of each process that works for them, and tells that budget about the foreground.
//!
//! A bulk request runs at once. Its leader and its gateway then charge their budgets, and the gateway holds the response for
//! the longer pause, which delays the client's next request.
//!
//! Invariant: what waits for the budget has finished, so it holds no intent, no lock and no credit of flow control.

use crate::calls::CallOrigin;
use crate::node::Node;
use coppicedb_budget::{Budget, Job, JobKind, Observation, Step};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    ArchiveRequest, ArchiveResponse, ClientError, ClientResponse, ClientResult, ClusterMap, FeedRequest, FeedResponse,
    GroupRequest, GroupResponse, GroupResult, Limit, MonotonicTime, NodeId, Overload, get_encoded_bytes,
};
use coppicedb_router::{CallToken, TryId};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;

/// A response is held for at most this long.
const MAX_PAUSE: Duration = Duration::from_millis(500);
/// The pages that are held may take this fraction of the shard's memory.
const HELD_PAGE_MEMORY_DIVISOR: u64 = 4;
/// They may also take this much, which exceeds what the smallest gateway reserves for its pages and their samples.
const MIN_HELD_PAGE_BYTES: u64 = 32 << 20;
/// A shard whose process sheds batch writes still admits them at this rate, so that no load stops for good.
const MIN_BATCH_BYTES_PER_SECOND: f64 = (256 << 10) as f64;
/// The minimum rate delays a step of a backfill or a load by at most this, whatever size a peer has named.
const MAX_FILL_PAUSE: Duration = Duration::from_secs(2);
/// The timers of an idle thread are late by up to this much.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

/// What a leader has charged for a bulk request.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct BulkCharge {
    step: Step,
    pause: Duration,
}

/// Returns the work that `request` itself carries, if it is a bulk request.
pub(crate) fn classify_request(request: &GroupRequest) -> Option<Step> {
    let create_job = |kind, key: &[u8]| Job { kind, id: TableId::from_key(key).0.into() };
    let create_load = |key: &[u8], item_count: usize| Step {
        job: create_job(JobKind::Load, key),
        size_bytes: get_encoded_bytes(request) as u64,
        item_count: item_count as u64,
    };
    match request {
        GroupRequest::Scan(scan) if !scan.is_query() => {
            Some(Step::from_bytes(create_job(JobKind::Scan, &scan.range.start), 0))
        }
        GroupRequest::Write { write, call } if call.is_in_batch => Some(create_load(&write.key, 1)),
        GroupRequest::Feed(request) => match &**request {
            FeedRequest::Backfill { range, .. } => {
                Some(Step::from_bytes(create_job(JobKind::Backfill, &range.start), 0))
            }
            _ => None,
        },
        GroupRequest::Archive(request) => match &**request {
            // The items of a load need no messages and no retry records of their own.
            ArchiveRequest::Load(items) => Some(create_load(&items.first()?.0, items.len() / 4)),
            ArchiveRequest::ReadPage { .. } | ArchiveRequest::ReadTokens { .. } | ArchiveRequest::ReadLog { .. } => {
                Some(Step::from_bytes(JobKind::Backup, 0))
            }
            _ => None,
        },
        _ => None,
    }
}

/// Returns the bytes and the items that were read for `response`.
fn measure_response(response: &GroupResponse) -> (usize, usize) {
    match response {
        GroupResponse::Page { items, .. } => (response.count_item_bytes(), items.len()),
        GroupResponse::Feed(response) => match **response {
            FeedResponse::Backfilled { size_bytes, .. } => (size_bytes as usize, 0),
            _ => (0, 0),
        },
        GroupResponse::Archive(response) => match &**response {
            ArchiveResponse::Page(page) => (get_encoded_bytes(page), page.items.len()),
            ArchiveResponse::Log { records, .. } => (records.len(), 0),
            ArchiveResponse::Tokens { tokens, .. } => (get_encoded_bytes(tokens), tokens.len()),
            _ => (0, 0),
        },
        _ => (0, 0),
    }
}

/// The two writes by which a backfill or a load fills a feed.
#[derive(Clone, Copy)]
pub(crate) enum FillStep {
    /// The owner of the items queues their entries.
    Enqueue,
    /// The owner of the entries stores them.
    Delivery,
}

/// Returns whether `request` is a page of a backfill, or a load of a table with feeds.
pub(crate) fn is_feed_fill(map: &ClusterMap, request: &GroupRequest) -> bool {
    match request {
        GroupRequest::Feed(request) => matches!(**request, FeedRequest::Backfill { .. }),
        GroupRequest::Archive(request) if let ArchiveRequest::Load(items) = &**request => {
            items.first().is_some_and(|(key, _)| map.feeds.is_captured_key(key))
        }
        _ => false,
    }
}

/// A shard's use of its process's budget.
pub(crate) struct ShardBudget {
    pub budget: Budget,
    pub observation: Observation,
    /// The peers whose stores are near their backlog limits, as of the last report to the budget.
    backlogged_peer_ids: Vec<NodeId>,
    next_report_at: MonotonicTime,
    /// When the minimum rate permits the next batch write.
    next_batch_write_at: MonotonicTime,
    /// The same for each [`FillStep`].
    next_fill_times: [MonotonicTime; 2],
}

impl ShardBudget {
    pub fn new(budget: Budget) -> Self {
        let (observation, next_report_at, next_batch_write_at, next_fill_times) = Default::default();
        Self {
            budget,
            observation,
            backlogged_peer_ids: Vec::new(),
            next_report_at,
            next_batch_write_at,
            next_fill_times,
        }
    }

    fn has_backlogged_member(&self, member_ids: &[NodeId]) -> bool {
        self.backlogged_peer_ids.iter().any(|node_id| member_ids.contains(node_id))
    }

    /// Returns whether a leader may execute `step` of a backfill or a load, with `size_bytes`. Each kind of step has the
    /// minimum rate while the leader's own store `is_behind`, or that of one of its group's `member_ids`.
    pub fn admit_fill_step(
        &mut self,
        step: FillStep,
        size_bytes: u64,
        member_ids: &[NodeId],
        is_behind: bool,
        now: MonotonicTime,
    ) -> bool {
        if is_behind || self.has_backlogged_member(member_ids) {
            let next_step_at = &mut self.next_fill_times[step as usize];
            if now < *next_step_at {
                return false;
            }
            *next_step_at =
                now + Duration::from_secs_f64(size_bytes as f64 / MIN_BATCH_BYTES_PER_SECOND).min(MAX_FILL_PAUSE);
        }
        true
    }

    /// Returns whether a leader may execute the batch write `request`. It must not if its own store or that of one of
    /// its group's `member_ids` is near the backlog at which the foreground's writes would wait. While its
    /// group `is_paused` for a follower, batch writes have their minimum rate.
    pub fn admit_batch_write(
        &mut self,
        request: &GroupRequest,
        member_ids: &[NodeId],
        is_paused: bool,
        now: MonotonicTime,
    ) -> bool {
        if self.has_backlogged_member(member_ids) && self.budget.is_foreground_active(now.into()) {
            return false;
        }
        if is_paused || self.budget.should_shed_writes(now.into()) {
            if now < self.next_batch_write_at {
                return false;
            }
            let seconds = get_encoded_bytes(request) as f64 / MIN_BATCH_BYTES_PER_SECOND;
            self.next_batch_write_at = now + Duration::from_secs_f64(seconds);
        }
        true
    }

    /// Counts a request that the shard sends or executes, if a client waits for it and it is no bulk request.
    pub fn observe_request(&mut self, map: &ClusterMap, request: &GroupRequest) {
        if self.observation.has_enough_requests() {
            return;
        }
        let key = match request {
            GroupRequest::Scan(scan) => Some(&scan.range.start).filter(|_| scan.is_query()),
            GroupRequest::Write { call, .. } if call.is_in_batch => None,
            _ => request.iterate_item_keys().next(),
        };
        let table = key.and_then(|key| map.tables.get(&TableId::from_key(key)));
        self.observation.request_count += u32::from(table.is_some_and(|table| !table.get_kind().is_backup_state()));
    }

    /// Charges the leader for the request of `step`, which has `result`.
    pub fn charge_request(&self, mut step: Step, result: &GroupResult, now: MonotonicTime) -> Option<Box<BulkCharge>> {
        let (size_bytes, item_count) = measure_response(result.as_ref().ok()?);
        step.size_bytes += size_bytes as u64;
        step.item_count += item_count as u64;
        Some(Box::new(BulkCharge { step, pause: self.budget.charge_step(step, MAX_PAUSE, now.into()) }))
    }
}

/// The responses of bulk requests that wait for a budget.
pub(crate) struct HeldResponses {
    /// For the requests that have no response yet, by token.
    release_times: FxHashMap<u64, MonotonicTime>,
    responses: BTreeMap<(MonotonicTime, u64), ClientResult>,
    /// The size of the pages among `responses`.
    page_bytes: u64,
    max_page_bytes: u64,
}

fn measure_page(result: &ClientResult) -> u64 {
    let Ok(ClientResponse::Page(page)) = result else { return 0 };
    page.items.iter().map(|item| item.as_bytes().len() as u64).sum()
}

impl HeldResponses {
    /// `memory_bytes` is that of the shard.
    pub fn new(memory_bytes: u64) -> Self {
        let max_page_bytes = MIN_HELD_PAGE_BYTES.max(memory_bytes / HELD_PAGE_MEMORY_DIVISOR);
        Self { release_times: FxHashMap::default(), responses: BTreeMap::new(), page_bytes: 0, max_page_bytes }
    }

    /// A page that does not fit is replaced with a refusal, which is held as long, so its client stays paced.
    fn hold_response(&mut self, time: MonotonicTime, token: u64, mut result: ClientResult, now: MonotonicTime) {
        if time > now && self.page_bytes >= self.max_page_bytes && measure_page(&result) > 0 {
            let overload = Overload::new(Limit::GatewayMemory, None, self.page_bytes, self.max_page_bytes);
            result = Err(ClientError::Refused(overload.into()));
        }
        self.page_bytes += measure_page(&result);
        self.responses.insert((time, token), result);
    }

    pub fn get_next_deadline(&self) -> Option<MonotonicTime> {
        self.responses.first_key_value().map(|(&(time, _), _)| time)
    }

    /// Moves the responses that may leave at `now` to `output`, and keeps the rest of `responses`.
    pub fn pass_responses(
        &mut self,
        responses: &mut Vec<(u64, ClientResult)>,
        output: &mut Vec<(u64, ClientResult)>,
        now: MonotonicTime,
    ) {
        if self.release_times.is_empty() {
            output.append(responses);
        }
        for (token, result) in responses.drain(..) {
            match self.release_times.remove(&token) {
                Some(time) => self.hold_response(time, token, result, now),
                None => output.push((token, result)),
            }
        }
        while let Some(entry) = self.responses.first_entry().filter(|entry| entry.key().0 <= now) {
            let ((_, token), result) = entry.remove_entry();
            self.page_bytes -= measure_page(&result);
            output.push((token, result));
        }
    }
}

impl Node {
    /// Takes the delays of this turn, and reports to the budget when that is due.
    pub(crate) fn observe_foreground(&mut self, timer_lateness: Duration) {
        let ShardBudget { budget, observation, backlogged_peer_ids, next_report_at, .. } = &mut self.peers.budget;
        if !timer_lateness.is_zero() {
            observation.record_delay(timer_lateness.saturating_sub(TIMER_RESOLUTION));
        }
        self.peers.network.drain_frame_delays().for_each(|delay| observation.record_delay(delay));
        if self.now >= *next_report_at {
            *next_report_at = self.now + Observation::INTERVAL;
            let storage = self.host.get_storage();
            observation.is_storage_behind = storage.is_near_write_backlog() || storage.get_health().is_backlogged;
            self.slowness.set_storage_behind(observation.is_storage_behind, self.now);
            *backlogged_peer_ids = self.slowness.list_backlogged_peers(self.now);
            budget.record_observation(std::mem::take(observation), self.now.into());
        }
    }

    /// Charges the gateway for the reply to `try_id`, and delays the response that the reply belongs to.
    pub(crate) fn handle_bulk_charge(&mut self, try_id: TryId, BulkCharge { step, pause }: BulkCharge) {
        let (token, deadline) = match self.router.find_call_token(try_id) {
            Some((CallToken::Request(token), deadline)) => (token, deadline),
            Some((CallToken::Call(call_token), deadline)) => match self.call_origins[call_token as usize] {
                CallOrigin::Job { token } => (token, deadline),
                _ => return,
            },
            None => return,
        };
        // The items of a backfill stay at their owner, and one node requests the pages of all groups.
        let own_pause = match step.job.kind {
            JobKind::Backfill => Duration::ZERO,
            _ => self.peers.budget.budget.charge_step(step, MAX_PAUSE, self.now.into()),
        };
        let release_time = self.held_responses.release_times.entry(token).or_default();
        *release_time = (self.now + pause.max(own_pause).min(MAX_PAUSE)).min(deadline).max(*release_time);
    }
}
