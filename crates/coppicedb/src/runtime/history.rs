//! A day of this process's requests by minute, and of the cluster's events. It is kept in memory only.

use super::request_counts::{Counts, RequestCounts, Summary};
use super::shared::SharedState;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, NodeRecord, NodeState};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, SystemTime};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
const SAMPLE_SECONDS: u64 = 60;
const MAX_SAMPLE_COUNT: usize = 24 * 60;
const MAX_EVENT_COUNT: usize = 1_000;
/// A sample has this many of the busiest tables, and as many of the slowest.
const SAMPLE_TABLE_COUNT: usize = 5;

#[derive(Clone, Serialize)]
struct Sample {
    /// The start of the minute.
    unix_seconds: u64,
    operations: BTreeMap<&'static str, Summary>,
    tables: BTreeMap<String, Summary>,
}

#[derive(Clone, Serialize)]
struct Event {
    unix_seconds: u64,
    message: String,
}

/// The parameters of the admin operation `history`.
#[derive(Deserialize)]
pub struct HistoryRequest {
    /// The samples of earlier minutes are left out.
    #[serde(default)]
    since_unix_seconds: u64,
}

/// The last sample is of the current minute.
#[derive(Serialize)]
pub struct HistoryResponse {
    unix_seconds: u64,
    samples: Vec<Sample>,
    events: Vec<Event>,
}

#[derive(Default)]
pub struct History {
    /// Since the start of the process, for the tables that exist.
    totals: RequestCounts,
    previous_minute: RequestCounts,
    current_minute: RequestCounts,
    minute_start_seconds: u64,
    samples: VecDeque<Sample>,
    events: VecDeque<Event>,
    map: Arc<ClusterMap>,
}

fn read_unix_seconds() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn describe_state(node: &NodeRecord) -> &'static str {
    match node.state {
        NodeState::Up if node.degradation.is_some() => "slow",
        NodeState::Up => "up",
        NodeState::Down => "down",
        NodeState::Draining => "draining",
        NodeState::Removed => "removed",
    }
}

/// Returns what an operator would notice between two maps of a cluster.
fn list_changes(earlier: &ClusterMap, later: &ClusterMap) -> Vec<String> {
    let nodes = later.nodes.values().filter(|node| node.shard_index == 0);
    let node_changes = nodes.filter_map(|node| match earlier.nodes.get(&node.id).map(describe_state) {
        None => Some(format!("Node {} joined", node.api_url)),
        Some(state) => {
            (state != describe_state(node)).then(|| format!("Node {} is {}", node.api_url, describe_state(node)))
        }
    });
    let mut changes = Vec::from_iter(node_changes);
    for (map, other, verb) in [(later, earlier, "created"), (earlier, later, "deleted")] {
        let is_missing = |id, name: &str| other.tables.get(&id).is_none_or(|table| table.name != name);
        let tables = map.tables.values().filter(|table| coppicedb_protocol::is_valid_table_name(&table.name));
        let tables = tables.filter(|table| is_missing(table.id, &table.name));
        changes.extend(tables.map(|table| format!("Table {} was {verb}", table.name)));
    }
    changes
}

impl History {
    /// Returns the history of `shared`, with all requests and events so far.
    pub fn collect_changes(shared: &SharedState) -> MutexGuard<'_, Self> {
        let mut history = shared.history.lock().expect("a panic ends the process");
        let unix_seconds = read_unix_seconds();
        for thread in (0..shared.get_shard_count()).flat_map(|index| shared.get_shard(index).get_api_threads()) {
            let counts = std::mem::take(&mut thread.metrics.lock().expect("a panic ends the process").recent_counts);
            history.totals.merge_from(&counts);
            history.current_minute.merge_from(&counts);
        }
        history.observe_map(shared.get_shard(0).get_map(), unix_seconds);
        history.advance_time(unix_seconds);
        history
    }

    fn observe_map(&mut self, map: Arc<ClusterMap>, unix_seconds: u64) {
        if !Arc::ptr_eq(&map, &self.map) && !self.map.nodes.is_empty() {
            let events = list_changes(&self.map, &map).into_iter().map(|message| Event { unix_seconds, message });
            self.events.extend(events);
            self.events.drain(..self.events.len().saturating_sub(MAX_EVENT_COUNT));
        }
        self.map = map;
    }

    fn advance_time(&mut self, unix_seconds: u64) {
        let minute_start_seconds = unix_seconds - unix_seconds % SAMPLE_SECONDS;
        if minute_start_seconds == self.minute_start_seconds {
            return;
        }
        if self.minute_start_seconds != 0 {
            self.samples.push_back(self.create_sample());
            self.previous_minute = std::mem::take(&mut self.current_minute);
        }
        self.minute_start_seconds = minute_start_seconds;
        // A clock that was set back would otherwise leave the samples out of order.
        self.samples.retain(|sample| sample.unix_seconds < minute_start_seconds);
        self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        self.totals.0.retain(|(table_id, _), _| table_id.is_some_and(|id| !self.map.is_table_dropped(id)));
    }

    fn create_sample(&self) -> Sample {
        let operations = self.current_minute.sum_counts(|_, operation| Some(operation.get_name()));
        let mut tables = self.current_minute.sum_counts(|table_id, _| Some(&self.map.tables.get(&table_id?)?.name));
        if let Some(other_tables) = tables.get_mut(SAMPLE_TABLE_COUNT..) {
            other_tables.sort_by_key(|(_, counts)| std::cmp::Reverse(counts.durations.get_max()));
        }
        tables.truncate(2 * SAMPLE_TABLE_COUNT);
        Sample {
            unix_seconds: self.minute_start_seconds,
            operations: operations.iter().map(|(name, counts)| (*name, counts.create_summary())).collect(),
            tables: tables.iter().map(|(name, counts)| (name.to_string(), counts.create_summary())).collect(),
        }
    }

    pub fn create_response(&self, request: &HistoryRequest) -> HistoryResponse {
        let samples = self.samples.iter().filter(|sample| sample.unix_seconds >= request.since_unix_seconds);
        let samples = samples.cloned().chain([self.create_sample()]).collect();
        HistoryResponse { unix_seconds: read_unix_seconds(), samples, events: self.events.clone().into() }
    }

    /// Returns the totals of reads and of writes of up to `max_count` tables. The recently busiest have precedence.
    pub fn list_table_totals(&self, max_count: usize) -> BTreeMap<TableId, [Counts; 2]> {
        let mut recent_counts = RequestCounts::default();
        [&self.previous_minute, &self.current_minute].into_iter().for_each(|counts| recent_counts.merge_from(counts));
        let mut tables = BTreeMap::<_, [Counts; 2]>::new();
        for (table_id, _) in [&recent_counts, &self.totals].into_iter().flat_map(|counts| counts.sum_counts(|id, _| id))
        {
            if tables.len() < max_count && !self.map.is_table_dropped(table_id) {
                tables.entry(table_id).or_default();
            }
        }
        for ((table_id, operation), counts) in &self.totals.0 {
            if let Some(totals) = table_id.and_then(|id| tables.get_mut(&id)) {
                totals[usize::from(operation.is_mutation())].merge_from(counts);
            }
        }
        tables
    }
}

/// Keeps the history of `shared` current, for ever.
pub async fn record_history(shared: Arc<SharedState>) {
    loop {
        drop(History::collect_changes(&shared));
        tokio::time::sleep(COLLECTION_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use coppicedb_api::Operation;

    #[test]
    fn test_history_keeps_a_day_in_order_and_prefers_recently_busy_tables() {
        let mut history = History::default();
        let add_requests = |history: &mut History, table_id, count| {
            let mut counts = RequestCounts::default();
            let entry = counts.0.entry((Some(TableId(table_id)), Operation::PutItem)).or_default();
            (0..count).for_each(|_| entry.durations.record_duration(Duration::ZERO));
            history.totals.merge_from(&counts);
            history.current_minute.merge_from(&counts);
        };
        add_requests(&mut history, 7, 100);
        (1..2_000).for_each(|minute| history.advance_time(minute * SAMPLE_SECONDS));
        assert_eq!(history.samples.len(), MAX_SAMPLE_COUNT);
        history.advance_time(1_900 * SAMPLE_SECONDS);
        let response = history.create_response(&HistoryRequest { since_unix_seconds: 1_898 * SAMPLE_SECONDS });
        let minutes = response.samples.iter().map(|sample| sample.unix_seconds / SAMPLE_SECONDS);
        assert_eq!(Vec::from_iter(minutes), [1_898, 1_899, 1_900]);

        add_requests(&mut history, 8, 1);
        let list_write_counts = |max_count| {
            let tables = history.list_table_totals(max_count).into_iter();
            Vec::from_iter(tables.map(|(table_id, [_, writes])| (table_id.0, writes.count_requests())))
        };
        assert_eq!((list_write_counts(1), list_write_counts(2)), (vec![(8, 1)], vec![(7, 100), (8, 1)]));
    }

    /// Without a quorum the map does not change, and it is the only source of events.
    #[test]
    #[should_panic(expected = "known issue 684")]
    fn test_minute_in_which_every_request_fails_has_an_event() {
        let mut history = History::default();
        history.advance_time(SAMPLE_SECONDS);
        let counts = history.current_minute.0.entry((Some(TableId(1)), Operation::PutItem)).or_default();
        (0..700).for_each(|_| counts.durations.record_duration(Duration::from_secs(5)));
        counts.failure_count = 700;
        history.observe_map(history.map.clone(), 2 * SAMPLE_SECONDS);
        history.advance_time(2 * SAMPLE_SECONDS);
        let response = history.create_response(&HistoryRequest { since_unix_seconds: 0 });
        assert_eq!(response.samples[0].operations.len(), 1);
        assert!(!response.events.is_empty(), "known issue 684");
    }
}
