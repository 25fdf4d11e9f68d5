//! Logs each slow request with its id and the time of each stage, at a bounded rate.

use coppicedb_api::{LogLimit, Operation, RequestRecord};
use coppicedb_node::Node;
use coppicedb_protocol::MonotonicTime;
use std::time::{Duration, Instant};

const DEFAULT_THRESHOLD: Duration = Duration::from_millis(100);
const BURST_LINE_COUNT: u32 = 100;
const LINE_INTERVAL: Duration = Duration::from_millis(100);

/// Selects the requests that a process logs.
pub struct SlowRequestFilter {
    threshold: Duration,
    limit: LogLimit,
}

impl SlowRequestFilter {
    pub fn new(threshold: Option<Duration>) -> Self {
        Self {
            threshold: threshold.unwrap_or(DEFAULT_THRESHOLD),
            limit: LogLimit::new(BURST_LINE_COUNT, LINE_INTERVAL),
        }
    }

    /// `start_time` is the instant at which the node's clock was zero.
    pub fn select_request(&self, record: &RequestRecord, start_time: Instant) -> Option<Box<SlowRequest>> {
        if record.duration < self.threshold {
            return None;
        }
        let omitted_count = self.limit.admit_line(Instant::now())?;
        let received_at =
            MonotonicTime::default() + record.received_at.into_std().saturating_duration_since(start_time);
        Some(Box::new(SlowRequest { record: record.clone(), received_at, omitted_count }))
    }
}

/// A request on its way to its shard, which knows the calls that it has made.
pub struct SlowRequest {
    record: RequestRecord,
    received_at: MonotonicTime,
    omitted_count: Option<u64>,
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1e3
}

impl SlowRequest {
    pub fn write_line(&self, node: &Node) {
        let RequestRecord { id, operation, table_id, error_name, duration, receive_duration, .. } = self.record;
        let can_use_several_tables = matches!(
            operation,
            Operation::TransactWriteItems
                | Operation::TransactGetItems
                | Operation::BatchGetItem
                | Operation::BatchWriteItem
        );
        let map = node.get_map();
        // The calls for an index or a stream have the id of its hidden table.
        let is_used = |id| match (map.feeds.get_feed(id), operation) {
            (Some(feed), Operation::Query | Operation::Scan) => {
                table_id == Some(feed.definition.table_id) && feed.get_stream().is_none()
            }
            (Some(feed), Operation::GetRecords | Operation::GetShardIterator) => feed.get_stream().is_some(),
            (Some(_), _) => false,
            (None, _) => table_id.is_some_and(|table_id| can_use_several_tables || table_id == id),
        };
        let call = node.find_slowest_call(is_used, self.received_at, self.received_at + duration);
        let call_duration = call.map_or(Duration::ZERO, |call| call.get_duration());
        tracing::info!(
            request_id = id,
            operation = operation.get_name(),
            table = table_id.and_then(|id| map.tables.get(&id)).map(|table| table.name.as_str()),
            error = error_name,
            total_ms = convert_to_ms(duration),
            receive_ms = convert_to_ms(receive_duration),
            gateway_ms = convert_to_ms(duration.saturating_sub(receive_duration + call_duration)),
            retry_ms = call.map(|call| convert_to_ms(call_duration.saturating_sub(call.try_duration + call.lock_wait))),
            lock_ms = call.map(|call| convert_to_ms(call.lock_wait)),
            leader_ms = call.map(|call| convert_to_ms(call.try_duration)),
            leader_queue_ms = call.map(|call| convert_to_ms(call.queueing_delay)),
            retry_count = call.map(|call| call.retry_count),
            group_id = call.map(|call| call.group_id.0),
            leader = call.and_then(|call| map.nodes.get(&call.node_id)).map(|node| node.api_url.as_str()),
            omitted_count = self.omitted_count,
            "slow request"
        );
    }
}
