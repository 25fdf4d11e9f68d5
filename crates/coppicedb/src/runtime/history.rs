//! A day of this process's requests by minute, and of the cluster's events. It is kept in memory only.

use super::request_counts::{Counts, RequestCounts, Summary};
use super::routes::fetch_health;
use super::shared::SharedState;
use coppicedb_controller::AdminResponse;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, NodeRecord, NodeState, TableKind};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

const COLLECTION_INTERVAL: Duration = Duration::from_secs(1);
/// A collection that is later than this shows a pause of the process.
const MAX_COLLECTION_DELAY: Duration = Duration::from_millis(1_500);
/// Failed requests share one event while they are at most this far apart.
const MAX_FAILURE_GAP_SECONDS: u64 = 60;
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

/// Failed requests that follow each other closely.
#[derive(Clone, Copy)]
struct FailurePeriod {
    first_unix_seconds: u64,
    last_unix_seconds: u64,
    failure_count: u64,
}

impl FailurePeriod {
    fn create_event(self) -> Event {
        let Self { first_unix_seconds, last_unix_seconds, failure_count } = self;
        let message = match failure_count {
            1 => "1 request through this node failed".into(),
            _ => {
                let duration_seconds = last_unix_seconds - first_unix_seconds + 1;
                format!("{failure_count} requests through this node failed within {duration_seconds} s")
            }
        };
        Event { unix_seconds: first_unix_seconds, message }
    }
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
    /// The failures of `current_minute` that belong to a period already.
    observed_failure_count: u64,
    /// The latest period, which joins `events` when it has ended.
    failure_period: Option<FailurePeriod>,
    map: Arc<ClusterMap>,
    is_ready: bool,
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

/// A backup runs for as long as its table of restore points exists.
fn find_backup_epoch(map: &ClusterMap) -> Option<TableId> {
    let mut tables = map.tables.values().filter(|table| !table.is_deleting);
    tables.find(|table| table.get_kind() == TableKind::RestorePoints).map(|table| table.id)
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
    let [earlier_backup, later_backup] = [earlier, later].map(find_backup_epoch);
    if earlier_backup != later_backup {
        changes.push(format!("The backup was {}", if later_backup.is_some() { "started" } else { "stopped" }));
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
            for message in list_changes(&self.map, &map) {
                self.add_event(Event { unix_seconds, message });
            }
        }
        self.map = map;
    }

    fn add_event(&mut self, event: Event) {
        self.events.push_back(event);
        self.events.drain(..self.events.len().saturating_sub(MAX_EVENT_COUNT));
    }

    /// Without a quorum the map does not change, so only the node's `problem` and its failed requests show an outage.
    fn observe_health(&mut self, problem: Option<String>, unix_seconds: u64) {
        if std::mem::replace(&mut self.is_ready, problem.is_none()) != problem.is_none() {
            let message =
                problem.map_or("This node is ready".into(), |problem| format!("This node is not ready: {problem}"));
            self.add_event(Event { unix_seconds, message });
        }
    }

    fn observe_failures(&mut self, unix_seconds: u64) {
        let has_ended = |period: &mut FailurePeriod| {
            unix_seconds.checked_sub(period.last_unix_seconds).is_none_or(|gap| gap > MAX_FAILURE_GAP_SECONDS)
        };
        if let Some(period) = self.failure_period.take_if(has_ended) {
            self.add_event(period.create_event());
        }
        let total_count = self.current_minute.0.values().map(|counts| counts.failure_count).sum();
        let new_count = total_count - std::mem::replace(&mut self.observed_failure_count, total_count);
        if new_count > 0 {
            let (first_unix_seconds, earlier_count) = self
                .failure_period
                .map_or((unix_seconds, 0), |period| (period.first_unix_seconds, period.failure_count));
            let failure_count = earlier_count + new_count;
            self.failure_period =
                Some(FailurePeriod { first_unix_seconds, last_unix_seconds: unix_seconds, failure_count });
        }
    }

    fn advance_time(&mut self, unix_seconds: u64) {
        self.observe_failures(unix_seconds);
        let minute_start_seconds = unix_seconds - unix_seconds % SAMPLE_SECONDS;
        if minute_start_seconds == self.minute_start_seconds {
            return;
        }
        if self.minute_start_seconds != 0 {
            self.samples.push_back(self.create_sample());
            self.previous_minute = std::mem::take(&mut self.current_minute);
            self.observed_failure_count = 0;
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
        let mut events =
            Vec::from_iter(self.events.iter().cloned().chain(self.failure_period.map(FailurePeriod::create_event)));
        events.sort_by_key(|event| event.unix_seconds);
        HistoryResponse { unix_seconds: read_unix_seconds(), samples, events }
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
    let lock_history = || shared.history.lock().expect("a panic ends the process");
    lock_history().add_event(Event { unix_seconds: read_unix_seconds(), message: "This node started".into() });
    let record_changes = async {
        loop {
            let started_at = Instant::now();
            drop(History::collect_changes(&shared));
            tokio::time::sleep(COLLECTION_INTERVAL).await;
            let delay = started_at.elapsed().saturating_sub(COLLECTION_INTERVAL);
            if delay > MAX_COLLECTION_DELAY {
                let message = format!("This node did not run for at least {} s", delay.as_secs());
                lock_history()
                    .add_event(Event { unix_seconds: read_unix_seconds().saturating_sub(delay.as_secs()), message });
            }
        }
    };
    // A shard that is blocked delays its answer, which must not delay the samples.
    let record_health = async {
        loop {
            if let Ok(AdminResponse::Health(health)) = fetch_health(&shared).await {
                lock_history().observe_health(health.problem, read_unix_seconds());
            }
            tokio::time::sleep(COLLECTION_INTERVAL).await;
        }
    };
    tokio::join!(record_changes, record_health);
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

    /// Without a quorum the map does not change.
    #[test]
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
        assert!(!response.events.is_empty());
    }

    #[test]
    fn test_outage_has_one_event_for_its_failures_in_the_order_of_time() {
        let mut history = History::default();
        for unix_seconds in 100..400 {
            let counts = history.current_minute.0.entry((Some(TableId(1)), Operation::PutItem)).or_default();
            counts.failure_count +=
                if (110..175).contains(&unix_seconds) { 10 } else { u64::from(unix_seconds == 390) };
            history.advance_time(unix_seconds);
            history.observe_health((115..176).contains(&unix_seconds).then(|| "no quorum".into()), unix_seconds);
        }
        let events = history.create_response(&HistoryRequest { since_unix_seconds: 0 }).events;
        let expected_events = [
            (100, "This node is ready"),
            (110, "650 requests through this node failed within 65 s"),
            (115, "This node is not ready: no quorum"),
            (176, "This node is ready"),
            (390, "1 request through this node failed"),
        ];
        assert_eq!(Vec::from_iter(events.iter().map(|event| (event.unix_seconds, &*event.message))), expected_events);
    }
}
