//! Delivers the queues of the groups that this node leads to the owners of the feeds' keys.
//!
//! One loop runs the requests of all queues. [`QueueProgress`] decides what each queue reads, sends and acknowledges,
//! within the [`DeliveryWindows`] that all of them share.

use crate::client::{call_group, call_node};
use crate::delivery_windows::DeliveryWindows;
use crate::host::{CHUNKED_READ_FORMAT_VERSION, FeedConfig, FeedHost, IDLE_INTERVAL};
use crate::queue_progress::{Delivery, QueueProgress, QueueRead, SequenceRange, TRACKED_RECORD_BYTES};
use crate::spread_limiter::SpreadLimiter;
use coppicedb_model::{Key, TableId};
use coppicedb_protocol::{
    FeedQueueState, FeedRequest, FeedResponse, FeedValue, GroupError, GroupId, JobRequest, JobResponse,
    MAX_QUEUE_CHUNK_COUNT, QueueBatch, Timestamp,
};
use futures_util::stream::{FuturesUnordered, StreamExt};
use std::{cell::RefCell, collections::BTreeMap, rc::Rc, time::Duration};

/// Bounds the work of one acknowledgment at its leader.
const MAX_ACKNOWLEDGED_COUNT: usize = 4_096;
/// The progress of partly delivered records takes at most this fraction of [`FeedConfig::max_delivery_bytes`].
const TRACKING_DIVISOR: usize = 4;

/// Requests in flight keep it after the queue has left the listing.
type Queue = Rc<RefCell<QueueProgress>>;

enum Action {
    /// Lists the queues after this pause.
    ListQueues(Duration),
    Read(Queue, QueueRead),
    /// Waits until the feed can take this many bytes.
    WaitForSpread(Queue, usize),
    Deliver(Queue, Delivery, Vec<(Key, FeedValue)>),
    Acknowledge(Queue, Vec<Timestamp>),
}

/// The end of an [`Action`].
enum Event {
    Listed(Duration, Vec<(GroupId, FeedQueueState)>),
    /// The batch, and the owner of each of its writes.
    Read(Queue, QueueRead, Option<(QueueBatch, Vec<Option<GroupId>>)>),
    Spread(Queue),
    Delivered(Queue, Delivery, Result<(), GroupError>),
    Acknowledged(Queue, Vec<Timestamp>, bool),
}

/// Delivers every queue with records, and never returns.
pub(crate) async fn dispatch_queues(host: &impl FeedHost, config: FeedConfig) {
    let limiter = &SpreadLimiter::default();
    let mut dispatcher = Dispatcher {
        host,
        config,
        limiter,
        windows: DeliveryWindows::new(config.max_delivery_bytes),
        queues: BTreeMap::new(),
        now: Duration::ZERO,
        can_track_records: true,
        actions: vec![Action::ListQueues(Duration::ZERO)],
    };
    let mut running_actions = FuturesUnordered::new();
    loop {
        running_actions.extend(dispatcher.actions.drain(..).map(|action| execute_action(host, limiter, action)));
        dispatcher.handle_event(running_actions.next().await.expect("a listing is always running"));
    }
}

async fn execute_action(host: &impl FeedHost, limiter: &SpreadLimiter, action: Action) -> Event {
    let get_ids = |queue: &Queue| (queue.borrow().group_id, queue.borrow().feed_id);
    match action {
        Action::ListQueues(pause) => {
            if !pause.is_zero() {
                host.sleep_for(pause).await;
            }
            let has_feeds = !host.get_map().feeds.is_empty();
            let response = if has_feeds { call_node(host, JobRequest::ListFeedQueues).await } else { None };
            Event::Listed(pause, if let Some(JobResponse::FeedQueues(states)) = response { states } else { Vec::new() })
        }
        Action::Read(queue, read) => {
            let result = read_queue(host, get_ids(&queue), &read).await;
            Event::Read(queue, read, result)
        }
        Action::WaitForSpread(queue, size_bytes) => {
            limiter.wait_for_spread(host, get_ids(&queue).1, size_bytes).await;
            Event::Spread(queue)
        }
        Action::Deliver(queue, delivery, values) => {
            let result = call_group(host, Some(delivery.owner), FeedRequest::Apply(values)).await;
            Event::Delivered(queue, delivery, result.map(drop))
        }
        Action::Acknowledge(queue, sequences) => {
            let (group_id, feed_id) = get_ids(&queue);
            let request = FeedRequest::AcknowledgeQueue { feed_id, sequences: sequences.clone() };
            Event::Acknowledged(queue, sequences, call_group(host, Some(group_id), request).await.is_ok())
        }
    }
}

/// Returns the first records of the range of `read`, and the owner of each of their writes.
async fn read_queue(
    host: &impl FeedHost,
    (group_id, feed_id): (GroupId, TableId),
    &QueueRead { range: SequenceRange { after, through }, chunk_count, .. }: &QueueRead,
) -> Option<(QueueBatch, Vec<Option<GroupId>>)> {
    let request = match chunk_count {
        1 => FeedRequest::ReadQueue { feed_id, after, through },
        _ => FeedRequest::ReadQueueChunks { feed_id, after, through, chunk_count },
    };
    let response = call_group(host, Some(group_id), request).await;
    let Ok(FeedResponse::Batch(batch)) = response else { return None };
    let keys: Vec<_> = batch.records.iter().flat_map(|(_, writes)| writes).map(|(key, _)| key.clone()).collect();
    if keys.is_empty() {
        return Some((batch, Vec::new()));
    }
    let Some(JobResponse::Owners(owners)) = call_node(host, JobRequest::FindOwners(keys)).await else { return None };
    Some((batch, owners))
}

fn count_payload_bytes(batch: &QueueBatch) -> usize {
    batch.records.iter().flat_map(|(_, writes)| writes).filter_map(|(_, payload)| Some(payload.as_ref()?.len())).sum()
}

struct Dispatcher<'a, H> {
    host: &'a H,
    config: FeedConfig,
    limiter: &'a SpreadLimiter,
    windows: DeliveryWindows,
    queues: BTreeMap<(GroupId, TableId), Queue>,
    /// The sum of the pauses between listings.
    now: Duration,
    can_track_records: bool,
    /// The actions to start.
    actions: Vec<Action>,
}

impl<H: FeedHost> Dispatcher<'_, H> {
    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Listed(pause, states) => self.handle_listing(pause, states),
            Event::Read(queue, read, None) => queue.borrow_mut().cancel_read(&mut self.windows, &read),
            Event::Read(queue, read, Some((batch, owners))) => self.handle_batch(queue, read, batch, owners),
            Event::Spread(queue) => queue.borrow_mut().resume_reads(),
            Event::Delivered(queue, delivery, result) => {
                let Self { windows, can_track_records, now, .. } = self;
                let sequences = queue.borrow_mut().finish_delivery(windows, delivery, result, *can_track_records, *now);
                self.start_acknowledgments(&queue, &sequences);
            }
            Event::Acknowledged(queue, sequences, has_succeeded) => {
                queue.borrow_mut().finish_acknowledgment(sequences, has_succeeded);
            }
        }
    }

    /// Follows the listing, and starts the reads that fit. The queue that has waited longest is first.
    fn handle_listing(&mut self, pause: Duration, states: Vec<(GroupId, FeedQueueState)>) {
        self.now += pause;
        self.limiter.remove_finished_feeds(self.host);
        self.queues.values().for_each(|queue| queue.borrow_mut().listed_state = None);
        let mut queues = Vec::with_capacity(states.len());
        for (group_id, state) in states {
            let create_queue = || Rc::new(RefCell::new(QueueProgress::new(group_id, state.feed_id)));
            let queue = self.queues.entry((group_id, state.feed_id)).or_insert_with(create_queue);
            queue.borrow_mut().listed_state = Some(state);
            queues.push(queue.clone());
        }
        self.queues.retain(|_, queue| queue.borrow().listed_state.is_some());
        let record_count: usize = queues.iter().map(|queue| queue.borrow().count_tracked_records()).sum();
        self.can_track_records =
            record_count * TRACKED_RECORD_BYTES < self.config.max_delivery_bytes / TRACKING_DIVISOR;
        queues.sort_by_cached_key(|queue| queue.borrow().get_wait_start());
        for queue in queues {
            let sequences = queue.borrow_mut().handle_tick(self.now);
            self.start_acknowledgments(&queue, &sequences);
            self.start_read(queue);
        }
        let has_feeds = !self.host.get_map().feeds.is_empty();
        self.actions.push(Action::ListQueues(if has_feeds { self.config.batch_interval } else { IDLE_INTERVAL }));
    }

    fn handle_batch(&mut self, queue: Queue, read: QueueRead, batch: QueueBatch, owners: Vec<Option<GroupId>>) {
        let (feed_id, size_bytes) = (queue.borrow().feed_id, count_payload_bytes(&batch));
        if read.is_new && !self.limiter.try_reserve_bytes(&self.host.get_map(), feed_id, size_bytes) {
            queue.borrow_mut().cancel_read(&mut self.windows, &read);
            queue.borrow_mut().suspend_reads();
            return self.actions.push(Action::WaitForSpread(queue, size_bytes));
        }
        let deliveries = queue.borrow_mut().start_deliveries(&mut self.windows, &read, batch, owners, self.now);
        let actions = deliveries.into_iter().map(|(delivery, values)| Action::Deliver(queue.clone(), delivery, values));
        self.actions.extend(actions);
        self.start_read(queue);
    }

    fn start_read(&mut self, queue: Queue) {
        // A backfill or a load yields to clients, and its larger deliveries would delay them.
        let can_read_chunks = self.host.is_format_version_active(CHUNKED_READ_FORMAT_VERSION)
            && !self.host.get_map().is_feed_loading(queue.borrow().feed_id);
        let max_chunk_count = if can_read_chunks { MAX_QUEUE_CHUNK_COUNT } else { 1 };
        let read = queue.borrow_mut().start_read(&mut self.windows, max_chunk_count, self.now);
        self.actions.extend(read.map(|read| Action::Read(queue, read)));
    }

    fn start_acknowledgments(&mut self, queue: &Queue, sequences: &[Timestamp]) {
        let chunks = sequences.chunks(MAX_ACKNOWLEDGED_COUNT);
        self.actions.extend(chunks.map(|chunk| Action::Acknowledge(queue.clone(), chunk.to_vec())));
    }
}
