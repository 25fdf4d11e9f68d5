//! Delivers the queues of the groups that this node leads to the owners of the feeds' keys.
//!
//! Invariant: a record is acknowledged only after each of its keys has durably got its version or a higher one.

use crate::client::{call_group, call_node};
use crate::host::{FeedConfig, FeedHost, IDLE_INTERVAL};
use crate::spread_limiter::SpreadLimiter;
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{
    FeedRequest, FeedResponse, FeedValue, FeedWrites, GroupId, JobRequest, JobResponse, QueueBatch, Timestamp,
};
use futures_util::future::{Either, join_all, pending, select};
use futures_util::stream::{self, FuturesUnordered, StreamExt};
use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;

/// The batches of one queue that are in flight.
const MAX_BATCH_COUNT: usize = 32;
/// Those of them that are retries. The rest is for new records, so that a failed batch blocks no later one.
const MAX_RETRY_COUNT: usize = 16;

type QueueId = (GroupId, TableId);
type QueueRecords = Vec<(Timestamp, FeedWrites)>;

/// Runs one [`QueueDispatcher`] for each queue with records.
pub(crate) async fn dispatch_queues(host: &impl FeedHost, config: FeedConfig) {
    let pending_ids = &RefCell::new(BTreeSet::new());
    let running_ids = &RefCell::new(BTreeSet::new());
    let limiter = &SpreadLimiter::default();
    let mut dispatchers = FuturesUnordered::new();
    loop {
        limiter.remove_finished_feeds(host);
        let has_feeds = !host.get_map().feeds.is_empty();
        let response = if has_feeds { call_node(host, JobRequest::ListFeedQueues).await } else { None };
        let queue_ids = if let Some(JobResponse::FeedQueues(queue_ids)) = response { queue_ids } else { Vec::new() };
        pending_ids.replace(queue_ids.into_iter().collect());
        for &queue_id in pending_ids.borrow().iter().filter(|&&queue_id| running_ids.borrow_mut().insert(queue_id)) {
            dispatchers.push(async move {
                QueueDispatcher::new(host, config, limiter, queue_id)
                    .drain_queue(|| pending_ids.borrow().contains(&queue_id))
                    .await;
                running_ids.borrow_mut().remove(&queue_id);
            });
        }
        let progress = async {
            while dispatchers.next().await.is_some() {}
            pending::<()>().await;
        };
        let pause = host.sleep_for(if has_feeds { config.batch_interval } else { IDLE_INTERVAL });
        select(pin!(progress), pin!(pause)).await;
    }
}

/// Returns the value with the highest version for each key of `records`.
fn collect_latest_values(records: &QueueRecords) -> BTreeMap<Key, FeedValue> {
    let mut values = BTreeMap::new();
    for &(version, ref writes) in records {
        values.extend(writes.iter().cloned().map(|(key, payload)| (key, FeedValue { version, payload })));
    }
    values
}

fn count_payload_bytes(records: &QueueRecords) -> usize {
    records.iter().flat_map(|(_, writes)| writes).filter_map(|(_, payload)| Some(payload.as_ref()?.len())).sum()
}

struct QueueDispatcher<'a, H> {
    host: &'a H,
    config: FeedConfig,
    limiter: &'a SpreadLimiter,
    group_id: GroupId,
    feed_id: TableId,
    /// Every record up to this sequence is acknowledged, in flight, or in `failed_ranges`.
    cursor: Cell<Timestamp>,
    /// The arguments `after` and `through` of the reads that must be repeated.
    failed_ranges: RefCell<VecDeque<(Timestamp, Timestamp)>>,
    retry_count: Cell<usize>,
}

impl<'a, H: FeedHost> QueueDispatcher<'a, H> {
    fn new(host: &'a H, config: FeedConfig, limiter: &'a SpreadLimiter, (group_id, feed_id): QueueId) -> Self {
        let (cursor, failed_ranges, retry_count) = Default::default();
        Self { host, config, limiter, group_id, feed_id, cursor, failed_ranges, retry_count }
    }

    /// Delivers batches concurrently for as long as `is_pending` holds.
    async fn drain_queue(&self, is_pending: impl Fn() -> bool) {
        let is_pending = &is_pending;
        let batches = stream::unfold(false, |should_pause| async move {
            if should_pause {
                self.host.sleep_for(self.config.batch_interval).await;
            }
            if !is_pending() {
                return None;
            }
            let retried = self.read_failed_records().await;
            let mut new = self.read_new_records().await;
            if self.limiter.wait_for_spread(self.host, self.feed_id, count_payload_bytes(&new.records)).await {
                // The redirects of this batch update the routes before the backlog follows.
                self.deliver_records(std::mem::take(&mut new.records)).await;
            }
            let should_pause = new.paused_at.is_none() && retried.paused_at.is_none();
            let deliveries =
                [Either::Left(self.retry_records(retried.records)), Either::Right(self.deliver_records(new.records))];
            Some((stream::iter(deliveries), should_pause))
        });
        batches.flatten().for_each_concurrent(MAX_BATCH_COUNT, |delivery| delivery).await;
    }

    async fn read_queue(&self, after: Timestamp, through: Timestamp) -> Option<QueueBatch> {
        let request = FeedRequest::ReadQueue { feed_id: self.feed_id, after, through };
        match call_group(self.host, Some(self.group_id), request).await {
            Ok(FeedResponse::Batch(batch)) => Some(batch),
            _ => None,
        }
    }

    async fn read_new_records(&self) -> QueueBatch {
        let batch = self.read_queue(self.cursor.get(), Timestamp(u64::MAX)).await.unwrap_or_default();
        if let Some(cursor) = batch.paused_at.or(batch.records.last().map(|(sequence, _)| *sequence)) {
            self.cursor.set(cursor);
        }
        batch
    }

    async fn read_failed_records(&self) -> QueueBatch {
        let range = self.failed_ranges.borrow_mut().pop_front_if(|_| self.retry_count.get() < MAX_RETRY_COUNT);
        let Some((after, through)) = range else { return QueueBatch::default() };
        let batch = self.read_queue(after, through).await;
        if let Some(after) = batch.as_ref().map_or(Some(after), |batch| batch.paused_at) {
            self.failed_ranges.borrow_mut().push_front((after, through));
        }
        batch.unwrap_or_default()
    }

    async fn retry_records(&self, records: QueueRecords) {
        self.retry_count.update(|count| count + 1);
        self.deliver_records(records).await;
        self.retry_count.update(|count| count - 1);
    }

    /// Applies and acknowledges `records`. If that fails for any of them, their range is read again later.
    async fn deliver_records(&self, records: QueueRecords) {
        let (Some(&(first, _)), Some(&(last, _))) = (records.first(), records.last()) else { return };
        let applied_keys = self.apply_values(collect_latest_values(&records)).await;
        let applied_records =
            records.iter().filter(|(_, writes)| writes.iter().all(|(key, _)| applied_keys.contains(key)));
        let sequences: Vec<_> = applied_records.map(|(sequence, _)| *sequence).collect();
        let mut is_complete = sequences.len() == records.len();
        if !sequences.is_empty() {
            let request = FeedRequest::AcknowledgeQueue { feed_id: self.feed_id, sequences };
            is_complete &= call_group(self.host, Some(self.group_id), request).await.is_ok();
        }
        if !is_complete {
            self.failed_ranges.borrow_mut().push_back((Timestamp(first.0 - 1), last));
        }
    }

    /// Sends one request to each owner, and returns the keys that were applied. A redirect updates the node's routes.
    async fn apply_values(&self, values: BTreeMap<Key, FeedValue>) -> BTreeSet<Key> {
        let response = call_node(self.host, JobRequest::FindOwners(values.keys().cloned().collect())).await;
        let Some(JobResponse::Owners(owners)) = response else { return BTreeSet::new() };
        let mut values_by_owner: BTreeMap<GroupId, Vec<(Key, FeedValue)>> = BTreeMap::new();
        for (owner, value) in owners.into_iter().zip(values).filter_map(|(owner, value)| Some((owner?, value))) {
            values_by_owner.entry(owner).or_default().push(value);
        }
        let calls = values_by_owner.into_iter().map(async |(owner, values)| {
            let keys: Vec<_> = values.iter().map(|(key, _)| key.clone()).collect();
            call_group(self.host, Some(owner), FeedRequest::Apply(values)).await.map_or(Vec::new(), |_| keys)
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}
