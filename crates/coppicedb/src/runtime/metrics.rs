//! The metrics of a node, in the Prometheus text format.
//!
//! Each shard counts in plain integers of its own, which are combined only when `/metrics` is read. Labels are
//! constants of the program or table ids. Only a caller with a key gets table names, whose characters need no escape.

use super::history::History;
use super::index_metrics::list_index_metrics;
use super::request_counts::{FAILURE_NAMES, RequestCounts};
use super::shared::{ShardState, SharedState};
use super::waits::list_wait_metrics;
use coppicedb_api::{Operation, Permissions, RequestRecord};
use coppicedb_backup::BackupStatus;
use coppicedb_budget::{BudgetStatistics, JobKind};
use coppicedb_controller::Health;
use coppicedb_node::{Node, NodeMetrics};
use coppicedb_protocol::{DurationHistogram, Limit};
use coppicedb_router::REDIRECT_BUCKETS;
use coppicedb_rpc::TransportCounters;
use std::collections::BTreeMap;
use std::{sync::atomic::Ordering, time::SystemTime};

/// A metric whose name has one of these endings is the maximum of the shards. Any other is their sum.
const MAXIMUM_SUFFIXES: [&str; 16] = [
    "budget_cores",
    "budget_cost_seconds_total",
    "budget_pause_seconds_total",
    "_remaining_percent",
    "clock_unsynchronized",
    "_stall_milliseconds_total",
    "cpu_queue_milliseconds_total",
    "cpu_steal_milliseconds_total",
    "store_sorted_runs",
    "_milliseconds",
    "_microseconds",
    "uptime_seconds",
    "map_version",
    "overloaded",
    "degraded",
    "relayed_peers",
];

/// The tables that have series of their own.
const MAX_TABLE_COUNT: usize = 50;

/// The DynamoDB requests of one shard.
#[derive(Default)]
pub struct RequestMetrics {
    durations: [DurationHistogram; Operation::ALL.len()],
    error_counts: BTreeMap<&'static str, u64>,
    /// Since the history last took them.
    pub recent_counts: RequestCounts,
}

impl RequestMetrics {
    pub fn record_request(&mut self, record: &RequestRecord) {
        self.recent_counts.record_request(record);
        self.durations[record.operation as usize].record_duration(record.duration);
        if let Some(name) = record.error_name {
            *self.error_counts.entry(name).or_default() += 1;
        }
    }

    fn merge_from(&mut self, other: &Self) {
        self.durations.iter_mut().zip(&other.durations).for_each(|(total, durations)| total.merge_from(durations));
        other.error_counts.iter().for_each(|(name, count)| *self.error_counts.entry(name).or_default() += count);
    }
}

/// What the core loop knows.
pub struct CoreMetrics<'a> {
    pub transport: TransportCounters,
    pub peer_connection_count: usize,
    pub turn_durations: &'a DurationHistogram,
}

struct Family {
    name: &'static str,
    comments: String,
    /// Names with labels, and their values.
    samples: Vec<(String, f64)>,
}

impl Family {
    /// Adds the samples of the same family of another shard.
    fn merge_from(&mut self, other: Self) {
        assert_eq!(self.name, other.name, "all shards must write the same families");
        let is_maximum = MAXIMUM_SUFFIXES.iter().any(|suffix| self.name.ends_with(suffix));
        for (key, value) in other.samples {
            match self.samples.iter_mut().find(|sample| sample.0 == key) {
                Some((_, total)) if is_maximum => *total = total.max(value),
                Some((_, total)) => *total += value,
                None => self.samples.push((key, value)),
            }
        }
    }
}

/// The metric families of one shard. Every name gets the prefix `coppice_`.
#[derive(Default)]
pub struct MetricsWriter {
    families: Vec<Family>,
}

impl MetricsWriter {
    fn start_family(&mut self, name: &'static str, kind: &str, help: &str) {
        let comments = format!("# HELP coppice_{name} {help}\n# TYPE coppice_{name} {kind}\n");
        self.families.push(Family { name, comments, samples: Vec::new() });
    }

    fn write_sample(&mut self, suffix: &str, labels: &[(&str, &str)], value: f64) {
        let labels: Vec<_> = labels.iter().map(|(name, value)| format!("{name}=\"{value}\"")).collect();
        let labels = if labels.is_empty() { String::new() } else { format!("{{{}}}", labels.join(",")) };
        let family = self.families.last_mut().expect("a sample follows the start of its family");
        family.samples.push((format!("coppice_{}{suffix}{labels}", family.name), value));
    }

    /// Writes one family for each name, value and help text. A name that ends in `_total` is a counter.
    fn write_values(&mut self, values: &[(&'static str, u64, &str)]) {
        for &(name, value, help) in values {
            self.start_family(name, if name.ends_with("_total") { "counter" } else { "gauge" }, help);
            self.write_sample("", &[], value as f64);
        }
    }

    /// `counts` is not cumulative, and has one more entry than `bounds`.
    fn write_histogram(&mut self, labels: &[(&str, &str)], bounds: &[f64], counts: &[u64], sum: f64) {
        let mut total_count = 0;
        for (bound, count) in bounds.iter().map(f64::to_string).chain(["+Inf".into()]).zip(counts) {
            total_count += count;
            self.write_sample("_bucket", &[labels, &[("le", &bound)]].concat(), total_count as f64);
        }
        self.write_sample("_sum", labels, sum);
        self.write_sample("_count", labels, total_count as f64);
    }

    fn format_text(&self) -> String {
        let mut text = String::new();
        for family in &self.families {
            text += &family.comments;
            text.extend(family.samples.iter().map(|(key, value)| format!("{key} {value}\n")));
        }
        text
    }

    fn write_durations(&mut self, labels: &[(&str, &str)], histogram: &DurationHistogram) {
        let bounds = DurationHistogram::BOUNDS_MICROSECONDS.map(|bound| bound as f64 / 1e6);
        self.write_histogram(labels, &bounds, histogram.get_counts(), histogram.get_sum().as_secs_f64());
    }
}

/// Returns the text of the combined metrics of `shards`, of the node's `health`, of a running `backup` and of the API's certificate.
pub fn format_metrics(
    shards: Vec<MetricsWriter>,
    health: Option<Health>,
    backup: Option<BackupStatus>,
    certificate_expires_at: Option<SystemTime>,
) -> String {
    let total = shards.into_iter().reduce(|mut total, shard| {
        total.families.iter_mut().zip(shard.families).for_each(|(family, other)| family.merge_from(other));
        total
    });
    let mut total = total.unwrap_or_default();
    let (is_ready, is_fully_replicated) =
        health.map_or((false, false), |health| (health.is_ready, health.is_fully_replicated));
    total.write_values(&[
        ("ready", is_ready.into(), "1 while /health answers with status 200."),
        (
            "fully_replicated",
            is_fully_replicated.into(),
            "1 if the controller has recently found every group healthy and at its placement.",
        ),
    ]);
    let time = backup.filter(|backup| backup.is_running).and_then(|backup| backup.latest_restorable_time);
    let help = "The running backup's latest point, as Unix time; 0 if there is none, or its state is unavailable.";
    total.write_values(&[("latest_restorable_time_seconds", time.unwrap_or(0), help)]);
    if let Some(expires_at) = certificate_expires_at {
        let time = expires_at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs();
        total.write_values(&[(
            "tls_certificate_expiry_time_seconds",
            time,
            "Expiry of the API's certificate, as Unix time.",
        )]);
    }
    total.format_text()
}

/// Returns the text of the metrics of the busiest tables, with the names of those that a key with `permissions` may use.
pub fn format_table_metrics(shared: &SharedState, permissions: Option<&Permissions>) -> String {
    let tables = History::collect_changes(shared).list_table_totals(MAX_TABLE_COUNT);
    let tables = Vec::from_iter(tables.iter().map(|(id, totals)| (id, format!("{:08x}", id.0), totals)));
    let mut writer = MetricsWriter::default();
    writer.start_family("table_request_duration_seconds", "histogram", "Time of the requests by their first table.");
    for (_, label, totals) in &tables {
        for (kind, counts) in ["read", "write"].into_iter().zip(*totals) {
            writer.write_durations(&[("table_id", label), ("kind", kind)], &counts.durations);
        }
    }
    writer.start_family("table_request_failures_total", "counter", "Those that were throttled or got status 500.");
    for (_, label, [reads, writes]) in &tables {
        writer.write_sample("", &[("table_id", label)], (reads.failure_count + writes.failure_count) as f64);
    }
    writer.start_family("table_info", "gauge", "The name of a table, for a request that is signed.");
    let map = shared.get_shard(0).get_map();
    for (table_id, label, _) in &tables {
        let name = map.tables.get(table_id).map(|table| table.name.as_str());
        if let Some(name) =
            name.filter(|name| permissions.is_some_and(|key| !key.key_id.is_empty() && key.can_use_table(name)))
        {
            writer.write_sample("", &[("table_id", label), ("table", name)], 1.0);
        }
    }
    writer.format_text()
}

pub fn collect_metrics(shared: &SharedState, shard_index: usize, node: &Node, core: &CoreMetrics) -> MetricsWriter {
    let mut writer = MetricsWriter::default();
    write_request_metrics(&mut writer, shared.get_shard(shard_index), node);
    write_node_metrics(&mut writer, &node.get_metrics());
    writer.write_values(&list_index_metrics(node));
    let transport = &core.transport;
    let has_replica = !node.get_replica_host().list_groups().is_empty();
    writer.write_values(&[
        ("peer_connections", core.peer_connection_count as u64, "Open connections to other nodes."),
        ("peer_disconnects_total", transport.disconnect_count, "Closed peer connections and failed dials."),
        ("peer_sent_frames_total", transport.sent_frame_count, "Frames queued for other nodes."),
        ("peer_writes_total", transport.write_count, "Writes to peer connections, each with one or more frames."),
        ("peer_sent_bytes_total", transport.sent_bytes, "Bytes queued for other nodes."),
        ("peer_received_frames_total", transport.received_frame_count, "Frames received from other nodes."),
        ("peer_received_bytes_total", transport.received_bytes, "Bytes received from other nodes."),
        ("shards", 1, "Running shards, including those that a lower --threads has retired."),
        ("shards_with_replicas", has_replica.into(), "Shards that host a replica."),
        ("map_version", node.get_map().version, "Version of this node's cluster map."),
        ("uptime_seconds", shared.get_start_time().elapsed().as_secs(), "Time since the node started."),
    ]);
    writer.start_family("turn_duration_seconds", "histogram", "Time that a shard spends on one batch.");
    writer.write_durations(&[], core.turn_durations);
    writer
}

fn write_request_metrics(writer: &mut MetricsWriter, shard: &ShardState, node: &Node) {
    let mut total = RequestMetrics::default();
    total.error_counts.extend(FAILURE_NAMES.map(|name| (name, 0)));
    let mut move_count = 0;
    for thread in shard.get_api_threads() {
        total.merge_from(&thread.metrics.lock().expect("a panic ends the process"));
        move_count += thread.moved_connection_count.load(Ordering::Relaxed);
    }
    writer.start_family("request_duration_seconds", "histogram", "Time from a request's arrival to its response.");
    for (operation, durations) in Operation::ALL.iter().zip(&total.durations) {
        if durations.get_counts().iter().any(|&count| count > 0) {
            writer.write_durations(&[("operation", operation.get_name())], durations);
        }
    }
    writer.start_family("request_errors_total", "counter", "Error responses by type.");
    total.error_counts.iter().for_each(|(name, count)| writer.write_sample("", &[("type", name)], *count as f64));
    writer.write_values(&[
        ("api_connections", shard.count_connections() as u64, "Open client connections."),
        ("api_connection_moves_total", move_count, "Client connections that moved to another thread."),
        ("overloaded", node.is_overloaded().into(), "1 while every new request waits."),
    ]);
}

/// All shards report the same values, which are those of their process.
fn write_budget_metrics(writer: &mut MetricsWriter, budget: &BudgetStatistics) {
    writer.start_family("budget_cores", "gauge", "Cores that background work may use, or 0 without a limit.");
    writer.write_sample("", &[], budget.share.unwrap_or_default());
    for (name, durations, help) in [
        ("budget_cost_seconds_total", budget.costs, "Estimated CPU time of background work."),
        ("budget_pause_seconds_total", budget.pauses, "Time for which background work has waited for the budget."),
    ] {
        writer.start_family(name, "counter", help);
        for (kind, duration) in JobKind::ALL.into_iter().zip(durations) {
            writer.write_sample("", &[("job", kind.get_name())], duration.as_secs_f64());
        }
    }
}

fn write_node_metrics(writer: &mut MetricsWriter, metrics: &NodeMetrics) {
    let NodeMetrics { partition, router, replica, storage, peers, .. } = metrics;
    writer.start_family("request_redirects", "histogram", "Redirects that a request followed.");
    let redirect_bounds = REDIRECT_BUCKETS.map(f64::from);
    writer.write_histogram(&[], &redirect_bounds, &router.redirect_histogram, router.redirect_count as f64);
    writer.start_family("refusals_total", "counter", "Requests that failed, by the limit that they met.");
    for (limit, count) in &router.refusal_counts {
        writer.write_sample("", &[("limit", limit.get_name())], *count as f64);
    }
    write_budget_metrics(writer, &metrics.budget);
    writer.start_family("intent_lifetime_seconds", "histogram", "Time from an intent's prepare to its resolution.");
    writer.write_durations(&[], &partition.intent_lifetimes);
    writer.write_values(&[
        ("led_groups", metrics.led_group_count as u64, "Groups that this node leads."),
        ("degraded", metrics.degradation.is_some().into(), "1 while this node is far slower than its peers."),
        (
            "clock_unsynchronized",
            metrics.is_clock_unsynchronized.into(),
            "1 while time to live does not count this node's wall clock.",
        ),
        ("degradations_total", metrics.degradation_count, "Times that this node became degraded."),
        ("unavailable_groups", metrics.unavailable_group_count as u64, "Hosted groups without a quorum for 10 s."),
        (
            "retry_index_bytes",
            storage.reserved_cache_bytes - storage.task_bytes,
            "Memory of the indexes of retry records and tokens.",
        ),
        ("cached_routes", metrics.route_count as u64, "Ranges in the route cache."),
        ("calls_in_flight", metrics.call_count as u64, "Requests to groups that await a reply or a retry."),
        ("peer_sent_messages_total", peers.sent_message_count, "Messages in the frames for other nodes."),
        ("relayed_peers", metrics.relayed_peer_count as u64, "Peers that this node reaches only through a relay."),
        ("peer_forwarded_frames_total", peers.forwarded_frame_count, "Frames of other nodes that this node relayed."),
        (
            "peer_trunk_frames_total",
            peers.trunk_frame_count,
            "Frames that shared a connection with those for other shards.",
        ),
        ("peer_grid_frames_total", peers.grid_frame_count, "Frames that went through a relay to save frames."),
        ("peer_saturation_reports_total", peers.saturation_report_count, "Frames that asked a peer to send fewer."),
        ("peer_queueing_microseconds", metrics.queueing_delay.as_micros() as u64, "Median queueing delay of frames."),
        ("peer_malformed_frames_total", peers.malformed_frame_count, "Frames that could not be decoded."),
        (
            "oldest_intent_milliseconds",
            metrics.oldest_intent_age.as_millis() as u64,
            "Age of the oldest unresolved intent in the groups that this node leads.",
        ),
        (
            "max_intent_lifetime_milliseconds",
            partition.intent_lifetimes.get_max().as_millis() as u64,
            "Longest lifetime among the intents that this process has resolved.",
        ),
        ("splits_total", partition.split_count, "Splits in groups that this node led, promotions included."),
        ("promotions_total", partition.promotion_count, "Hash keys that got a range leaf."),
        ("expired_items_total", partition.expired_item_count, "Items that time to live deleted."),
        ("expiry_scanned_bytes_total", partition.expiry_scanned_bytes, "Unexpired items that time to live read."),
        ("merges_total", partition.merge_count, "Merges of cold leaves."),
        ("migrations_total", partition.migration_count, "Outgoing migrations that finished."),
        ("aborted_migrations_total", partition.aborted_migration_count, "Outgoing migrations that were aborted."),
        ("queued_requests_total", partition.queued_request_count, "Requests that waited in an item's queue."),
        ("give_ways_total", partition.wound_timeout_count, "Prepares and reads that yielded to another transaction."),
        ("wounds_total", partition.wound_count, "Intents that blocked an older transaction."),
        ("shared_writes_total", partition.shared_write_count, "Commuting writes that shared an item."),
        ("retry_index_page_reads_total", partition.record_page_read_count, "Reads of stored pages of retry indexes."),
        ("repeated_writes_total", partition.repeated_write_count, "Retries answered from a retry record."),
        ("fences_total", partition.fence_count, "Transaction attempts that were fenced."),
        ("internal_retries_total", router.retry_count, "Requests to a group that were sent again."),
        ("follower_reads_total", router.follower_read_count, "Reads sent to their leader through a follower."),
        ("overdue_follower_reads_total", router.overdue_follower_read_count, "Such reads repeated directly."),
        ("transaction_retries_total", router.transaction_retry_count, "Transaction attempts after the first."),
        ("transaction_recoveries_total", router.recovery_count, "Recoveries of in-doubt transactions."),
        ("shed_requests_total", router.count_shed_requests(), "Requests that failed because of an overload."),
        ("delayed_requests_total", router.delayed_request_count, "Requests that waited for a credit."),
        ("waiting_requests", metrics.waiting_request_count as u64, "Requests that wait for a credit."),
        ("turn_delay_microseconds", metrics.turn_delay.as_micros() as u64, "How long inputs wait for a turn."),
        (
            "unavailable_requests_total",
            router.get_refusal_count(Limit::LeaderlessTime),
            "Requests refused for a leaderless group.",
        ),
        ("proposed_entries_total", replica.proposed_entry_count, "Raft entries that this node proposed."),
        ("late_quorums_total", replica.late_quorum_count, "Entries and rounds repeated for the other followers."),
        ("confirmation_rounds_total", replica.confirmation_round_count, "Rounds of leadership confirmation."),
        ("elections_won_total", replica.won_election_count, "Elections that this node won."),
        ("leader_transfers_total", replica.transfer_count, "Leader transfers that this node started."),
        ("snapshot_sent_bytes_total", replica.sent_snapshot_bytes, "Bytes of snapshots sent to other replicas."),
        ("snapshots_installed_total", replica.installed_snapshot_count, "Snapshots that this node installed."),
        ("damaged_ranges_total", storage.damaged_range_count, "Key ranges of the store that failed a checksum."),
        ("scrubbed_bytes_total", storage.scrubbed_bytes, "Stored bytes that were verified in the background."),
        ("incomplete_replicas", replica.incomplete_replica_count, "Replicas that have yet to copy keys from peers."),
        ("repaired_bytes_total", replica.repaired_bytes, "Bytes that incomplete replicas copied from peers."),
        ("repairs_total", replica.finished_repair_count, "Incomplete replicas that became complete."),
        ("rejoins_total", replica.finished_rejoin_count, "Rejoins that this node's replicas finished."),
        ("raft_log_bytes", replica.log_bytes, "Memory of Raft entries."),
        ("raft_spilled_bytes", replica.spilled_bytes, "Disk space of Raft entries kept for lagging replicas."),
        ("raft_spilled_sent_bytes_total", replica.sent_spilled_bytes, "Bytes of Raft entries sent from the disk."),
        ("raft_spill_failed_reads_total", replica.failed_spill_read_count, "Unreadable files of Raft entries."),
        ("log_syncs_total", storage.sync_count, "Syncs of the write-ahead log."),
        ("log_written_bytes_total", storage.log_written_bytes, "Bytes written to the write-ahead log."),
        ("checkpoints_total", storage.checkpoint_count, "Checkpoints of the store."),
        ("store_gets_total", storage.get_count, "Point reads of the store."),
        ("store_cache_hits_total", storage.cache_hit_count, "Point reads that the item cache answered."),
        ("store_engine_reads_total", storage.engine_read_count, "Point reads that reached the tables."),
        ("store_prefetches_total", storage.prefetch_count, "Reads that another thread fetched from the disk."),
        ("store_scans_total", storage.scan_count, "Range reads of the store."),
        ("store_cached_scans_total", storage.cached_scan_count, "Range reads that the item cache answered."),
        ("cache_bytes", storage.cache_bytes, "Memory of the item cache."),
        ("write_buffer_bytes", storage.write_buffer_bytes, "Memory of the write buffers."),
        ("disk_used_bytes", storage.used_disk_bytes, "Disk space of the log and the store."),
        ("disk_free_bytes", storage.free_disk_bytes, "Free space of the data volume."),
    ]);
    writer.write_values(&list_wait_metrics(storage));
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::time::Duration;

    #[test]
    fn test_histogram_buckets_are_cumulative_and_inclusive() {
        let mut histogram = DurationHistogram::default();
        [100, 101, 6_000_000].map(Duration::from_micros).into_iter().for_each(|value| histogram.record_duration(value));
        let mut writer = MetricsWriter::default();
        writer.start_family("example", "histogram", "An example.");
        writer.write_durations(&[("operation", "Scan")], &histogram);
        let text = format_metrics(vec![writer], None, None, None);
        for expected_line in [
            r#"coppice_example_bucket{operation="Scan",le="0.0001"} 1"#,
            r#"coppice_example_bucket{operation="Scan",le="5"} 2"#,
            r#"coppice_example_bucket{operation="Scan",le="+Inf"} 3"#,
            r#"coppice_example_count{operation="Scan"} 3"#,
        ] {
            assert!(text.lines().any(|line| line == expected_line), "{text}");
        }
    }

    #[test]
    fn test_shards_are_combined_by_sum_or_maximum() {
        let write_shard = |(value, error_name)| {
            let mut writer = MetricsWriter::default();
            writer.write_values(&[("splits_total", value, "Splits."), ("map_version", value, "Version.")]);
            writer.start_family("errors_total", "counter", "Errors.");
            writer.write_sample("", &[("type", error_name)], 1.0);
            writer
        };
        let text = format_metrics([(2, "a"), (5, "b"), (3, "a")].map(write_shard).into(), None, None, None);
        let expected_samples = [
            "coppice_splits_total 10",
            "coppice_map_version 5",
            r#"coppice_errors_total{type="a"} 2"#,
            r#"coppice_errors_total{type="b"} 1"#,
            "coppice_ready 0",
            "coppice_fully_replicated 0",
            "coppice_latest_restorable_time_seconds 0",
        ];
        assert_eq!(text.lines().filter(|line| !line.starts_with('#')).collect::<Vec<_>>(), expected_samples);
    }
}
