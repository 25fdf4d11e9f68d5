//! Detects nodes that are far slower than the nodes with which they share groups, without the controller.
//!
//! Peers exchange reports beside their Raft messages, so a report needs no frame of its own. After each window a node
//! compares its peers, and tells each its verdict. A node is degraded once half of its peers find it slow, and until
//! they have not for its recovery delay. See `journal/decisions/401-slow-nodes.md`.
//!
//! A lasting verdict on one shard also counts for the other shards of its process, while few nodes of the cluster are degraded.
//!
//! A report also tells whether its sender's store is behind, so that its leaders shed their batch writes.
//!
//! Invariant: only that, and the choice of leaders, followers and relays, depend on these measurements.

mod history;
mod meter;
mod outliers;
mod shared_verdicts;
#[cfg(test)]
mod tests;

pub use self::shared_verdicts::SharedVerdicts;

use self::history::DelayHistory;
use self::meter::{LocalMeter, MeanDuration, Measurements};
use self::outliers::{Baseline, NodeSample};
use self::shared_verdicts::VerdictReader;
use coppicedb_controller::ThreadUsage;
use coppicedb_protocol::{ClusterMap, Degradation, MonotonicTime, NodeId};
use coppicedb_replica::ReplicaConfig;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// A node without leaderships can look healthy although it is not, so each relapse multiplies the recovery delay.
const MIN_RECOVERY_WINDOWS: u32 = 30;
const RECOVERY_BACKOFF_FACTOR: u32 = 4;
const MAX_RECOVERY_WINDOWS: u32 = 1_920;
/// Of a node's peers and itself, one in this many may be degraded.
const NODES_PER_DEGRADED_NODE: usize = 3;
/// At that cap, a node replaces a degraded one only if it exceeds its limits by this much more.
const DISPLACEMENT_FACTOR: f64 = 2.0;
/// Peers apply the cap to different sets of nodes, so a slow node can lack their verdicts for fewer windows than this.
const DISPLACEMENT_WINDOWS: u32 = 3;
/// One verdict cannot tell which end of a link is slow.
const MIN_VERDICT_COUNT: usize = 2;
const MAX_SILENT_WINDOWS: u32 = 2;
/// A shard's verdicts count for its process once it has had this many. A burst of 4 s causes five verdicts.
const SHARING_WINDOW_COUNT: u32 = 12;
/// A whole process gives up its groups only if at most one node in this many is then degraded.
const NODES_PER_RELIEVED_NODE: usize = 4;
/// A node judges itself once all its round trips exceed a window, in this many windows in a row. The end of a pause or a
/// partition causes one.
const LONG_QUEUE_WINDOW_COUNT: u32 = 2;
/// A store that stays behind for longer is no longer reported. Shedding has not helped it, and would stop every load.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(5);
/// A reported backlog counts for this many report intervals, in case its node has fallen silent.
const BACKLOG_INTERVAL_COUNT: u32 = 4;

/// The state of its sender, and the sender's verdict on its receiver.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SlownessReport {
    sent_at: MonotonicTime,
    /// The `sent_at` of the receiver's latest report, plus the time for which the sender has held it.
    echo: Option<MonotonicTime>,
    measurements: Measurements,
    is_degraded: bool,
    verdict: Option<Degradation>,
    is_storage_behind: bool,
}

#[derive(Default)]
struct Peer {
    next_report_at: MonotonicTime,
    /// The `sent_at` and the arrival of its latest report, until that is echoed.
    pending_echo: Option<(MonotonicTime, MonotonicTime)>,
    /// The windows until it no longer counts, unless it reports. It is 0 before its first report.
    remaining_windows: u32,
    round_trips: MeanDuration,
    round_trip_history: DelayHistory,
    /// Of the current window.
    least_round_trip: Option<Duration>,
    least_round_trip_history: DelayHistory,
    sample: NodeSample,
    is_degraded: bool,
    received_verdict: Option<Degradation>,
    sent_verdict: Option<Degradation>,
    storage_behind_until: MonotonicTime,
}

pub(crate) struct SlownessMonitor {
    pub meter: LocalMeter,
    report_interval: Duration,
    window_duration: Duration,
    window_started_at: MonotonicTime,
    measurements: Measurements,
    peers: FxHashMap<NodeId, Peer>,
    /// The shortest round trip so far to each node that is or was a peer.
    idle_round_trips: FxHashMap<NodeId, Duration>,
    degradation: Option<Degradation>,
    degradation_count: u64,
    /// The windows since enough peers last found this node slow.
    healthy_windows: u32,
    recovery_windows: u32,
    /// The windows in which enough peers have found it slow, since the start of a degradation that was no relapse.
    slow_window_count: u32,
    storage_behind_since: Option<MonotonicTime>,
    /// See [`coppicedb_replica::ReplicaStatistics::repeated_deposition_count`].
    deposition_count: u64,
    verdict_reader: VerdictReader,
    /// Whether the other processes can take over the work of this one, as of the latest map.
    has_spare_nodes: bool,
    /// No other process has a degraded node.
    is_sole_outlier: bool,
    /// The consecutive windows that count towards `LONG_QUEUE_WINDOW_COUNT`.
    long_queue_window_count: u32,
}

impl SlownessMonitor {
    pub fn new(config: &ReplicaConfig, shared_verdicts: SharedVerdicts, now: MonotonicTime) -> Self {
        Self {
            meter: LocalMeter::default(),
            report_interval: config.heartbeat_interval / 2,
            window_duration: config.election_timeout,
            window_started_at: now,
            measurements: Measurements::default(),
            peers: FxHashMap::default(),
            idle_round_trips: FxHashMap::default(),
            degradation: None,
            degradation_count: 0,
            healthy_windows: u32::MAX,
            recovery_windows: MIN_RECOVERY_WINDOWS,
            slow_window_count: 0,
            storage_behind_since: None,
            deposition_count: 0,
            verdict_reader: VerdictReader::new(shared_verdicts),
            has_spare_nodes: false,
            is_sole_outlier: false,
            long_queue_window_count: 0,
        }
    }

    pub fn get_degradation(&self) -> Option<Degradation> {
        self.degradation
    }

    /// Returns how often this node has become degraded.
    pub fn get_degradation_count(&self) -> u64 {
        self.degradation_count
    }

    /// Counts the degraded data nodes of `map`, with all those of the process `process_id`.
    pub fn apply_map(&mut self, map: &ClusterMap, process_id: NodeId) {
        let nodes = map.nodes.values().filter(|node| node.can_receive_replicas());
        let relieved_nodes = nodes.clone().filter(|node| node.degradation.is_some() || node.process_id == process_id);
        self.is_sole_outlier = relieved_nodes.clone().all(|node| node.process_id == process_id);
        self.has_spare_nodes = relieved_nodes.count() * NODES_PER_RELIEVED_NODE <= nodes.count();
    }

    pub fn get_usage(&self) -> ThreadUsage {
        self.measurements.usage
    }

    /// Returns the degraded peers, and `local_id` if this node is degraded.
    pub fn list_degraded_nodes(&self, local_id: NodeId) -> Vec<NodeId> {
        let peer_ids = self.peers.iter().filter(|(_, peer)| peer.is_degraded).map(|(&node_id, _)| node_id);
        peer_ids.chain(self.degradation.map(|_| local_id)).collect()
    }

    /// Sets whether the next reports say that the local store is near its backlog limit.
    pub fn set_storage_behind(&mut self, is_behind: bool, now: MonotonicTime) {
        self.storage_behind_since = is_behind.then(|| self.storage_behind_since.unwrap_or(now));
    }

    /// Returns the peers whose latest reports say so of their stores.
    pub fn list_backlogged_peers(&self, now: MonotonicTime) -> Vec<NodeId> {
        self.peers.iter().filter(|(_, peer)| now < peer.storage_behind_until).map(|(&node_id, _)| node_id).collect()
    }

    /// Returns the report that accompanies a Raft message to `node_id`, if one is due.
    pub fn take_report(&mut self, now: MonotonicTime, node_id: NodeId) -> Option<SlownessReport> {
        let peer = self.peers.entry(node_id).or_default();
        if now < peer.next_report_at {
            return None;
        }
        peer.next_report_at = now + self.report_interval;
        Some(SlownessReport {
            sent_at: now,
            echo: peer.pending_echo.take().map(|(sent_at, received_at)| sent_at + (now - received_at)),
            measurements: self.measurements,
            is_degraded: self.degradation.is_some(),
            verdict: peer.sent_verdict,
            is_storage_behind: self.storage_behind_since.is_some_and(|time| now - time < MAX_BACKLOG_DURATION),
        })
    }

    /// Returns whether the sender has become degraded or has recovered.
    pub fn handle_report(&mut self, now: MonotonicTime, node_id: NodeId, report: &SlownessReport) -> bool {
        let peer = self.peers.entry(node_id).or_default();
        if let Some(echo) = report.echo.filter(|&echo| echo <= now) {
            peer.round_trips.add_sample(now - echo);
            peer.least_round_trip = Some(peer.least_round_trip.unwrap_or(Duration::MAX).min(now - echo));
            let idle_round_trip = self.idle_round_trips.entry(node_id).or_insert(Duration::MAX);
            *idle_round_trip = (now - echo).min(*idle_round_trip);
        }
        peer.pending_echo = Some((report.sent_at, now));
        peer.remaining_windows = MAX_SILENT_WINDOWS;
        peer.sample.measurements = report.measurements;
        peer.received_verdict = report.verdict;
        peer.storage_behind_until =
            if report.is_storage_behind { now + self.report_interval * BACKLOG_INTERVAL_COUNT } else { now };
        std::mem::replace(&mut peer.is_degraded, report.is_degraded) != report.is_degraded
    }

    /// Takes the count of the terms that this node has lost again after an earlier loss. Returns whether it has become
    /// degraded by one. Its peers cannot measure a node whose frames take longer than an election timeout.
    pub fn observe_depositions(&mut self, count: u64) -> bool {
        if std::mem::replace(&mut self.deposition_count, count) == count || self.is_cap_reached() {
            return false;
        }
        let is_late = self.measurements.timer_lateness.tail > self.window_duration / 2;
        let was_degraded = self.degradation.is_some();
        self.mark_degraded(if is_late { Degradation::Cpu } else { Degradation::Network });
        !was_degraded
    }

    /// Ends the window if it is due, and returns whether it did.
    pub fn advance_window(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now - self.window_started_at;
        if elapsed < self.window_duration {
            return false;
        }
        self.window_started_at = now;
        self.measurements = self.meter.finish_window(now, elapsed);
        // A window without any round trip changes no count, since a long queue can cause it.
        if let Some((delay, peer_count)) = self.measure_own_queue() {
            self.check_long_queue(delay, peer_count);
        }
        self.peers.retain(|_, peer| peer.remaining_windows > 0);
        for (node_id, peer) in &mut self.peers {
            peer.remaining_windows -= 1;
            peer.sample.round_trip =
                peer.round_trip_history.push_delay(std::mem::take(&mut peer.round_trips).get_mean());
            let history = &mut peer.least_round_trip_history;
            peer.sample.least_round_trip = history.push_delay(peer.least_round_trip.take().unwrap_or_default()).tail;
            peer.sample.standing_round_trip = history.find_standing_delay();
            let idle_round_trip = self.idle_round_trips.get(node_id).copied().unwrap_or_default();
            peer.sample.link_queue = peer.sample.least_round_trip.saturating_sub(idle_round_trip);
        }
        self.judge_peers();
        self.count_verdicts();
        true
    }

    /// Returns the least time for which a round trip of this window has queued, and the number of peers with one.
    fn measure_own_queue(&self) -> Option<(Duration, usize)> {
        let delays =
            self.peers.iter().filter_map(|(id, peer)| Some(peer.least_round_trip? - self.idle_round_trips[id]));
        Some((delays.clone().min()?, delays.count()))
    }

    /// Degrades this node without verdicts if those would wait in its queue for longer than a window.
    fn check_long_queue(&mut self, delay: Duration, peer_count: usize) {
        let measurements = self.peers.values().map(|peer| &peer.sample.measurements).chain([&self.measurements]);
        let thread_delay = measurements.map(Measurements::estimate_thread_delay).max().unwrap_or_default();
        let is_long = delay > self.window_duration + 2 * thread_delay && peer_count >= MIN_VERDICT_COUNT;
        self.long_queue_window_count = if is_long { self.long_queue_window_count.saturating_add(1) } else { 0 };
        if self.long_queue_window_count >= LONG_QUEUE_WINDOW_COUNT
            && (self.has_spare_nodes || self.is_sole_outlier)
            && !self.is_cap_reached()
        {
            self.mark_degraded(Degradation::Network);
        }
    }

    /// The local node is one of the samples, with the round trip to its nearest peer.
    fn judge_peers(&mut self) {
        let mut samples: Vec<_> = self.peers.values().map(|peer| peer.sample).collect();
        let nearest_sample = samples.iter().copied().min_by_key(|sample| sample.round_trip.tail).unwrap_or_default();
        let local_sample = NodeSample { measurements: self.measurements, ..nearest_sample };
        tracing::trace!(?local_sample, "window ended");
        samples.push(local_sample);
        let baseline = Baseline::new(&samples);

        let peers = self.peers.iter().map(|(&node_id, peer)| (Some(node_id), peer.sample, peer.is_degraded));
        let mut ranking = Vec::new();
        for (peer_id, sample, is_degraded) in peers.chain([(None, local_sample, self.degradation.is_some())]) {
            let outlier = baseline.check_sample(&sample, is_degraded);
            let severity = outlier.map_or(1.0, |outlier| outlier.severity);
            let score = if is_degraded { DISPLACEMENT_FACTOR * severity } else { severity };
            ranking.push((score, peer_id, outlier.map(|outlier| outlier.cause)));
        }
        // All nodes must break ties alike, or no peer would get enough verdicts.
        ranking.sort_unstable_by(|left, right| right.0.total_cmp(&left.0).then(left.1.cmp(&right.1)));
        let max_degraded_count = self.get_max_degraded_count();
        for (rank, (_, peer_id, cause)) in ranking.into_iter().enumerate() {
            if let Some(peer) = peer_id.and_then(|node_id| self.peers.get_mut(&node_id)) {
                peer.sent_verdict = cause.filter(|_| rank < max_degraded_count);
            }
        }
    }

    fn get_max_degraded_count(&self) -> usize {
        (self.peers.len() + 1).div_ceil(NODES_PER_DEGRADED_NODE)
    }

    fn is_cap_reached(&self) -> bool {
        self.peers.values().filter(|peer| peer.is_degraded).count() >= self.get_max_degraded_count()
    }

    fn count_verdicts(&mut self) {
        let mut causes: Vec<_> = self.peers.values().filter_map(|peer| peer.received_verdict).collect();
        // Half suffices: a node of a large cluster has about four peers, and a slow one among them sees no outlier.
        let is_slow =
            2 * causes.len() >= self.peers.len() && (causes.len() >= MIN_VERDICT_COUNT || self.degradation.is_some());
        causes.sort_unstable();
        let own_cause = causes.get(causes.len() / 2).copied().filter(|_| is_slow);
        self.slow_window_count = self.slow_window_count.saturating_add(own_cause.is_some().into());
        let is_lasting = self.degradation.is_some() && self.slow_window_count >= SHARING_WINDOW_COUNT;
        let shared_cause = self.verdict_reader.exchange_verdicts(own_cause.filter(|_| is_lasting));
        if let Some(cause) = own_cause.or(shared_cause.filter(|_| self.has_spare_nodes || self.degradation.is_some())) {
            self.mark_degraded(cause);
        } else if is_slow {
            // A node without peers has no evidence of its recovery.
            self.healthy_windows = 0;
        } else {
            self.healthy_windows = self.healthy_windows.saturating_add(1);
            let required_windows = if self.is_cap_reached() { DISPLACEMENT_WINDOWS } else { self.recovery_windows };
            if self.healthy_windows >= required_windows && self.degradation.take().is_some() {
                tracing::info!("this node is no longer degraded");
            }
        }
    }

    /// The first cause stays, because each change of it would be a new version of the map.
    fn mark_degraded(&mut self, cause: Degradation) {
        if self.degradation.is_none() {
            self.degradation = Some(cause);
            let longer_delay = self.recovery_windows * RECOVERY_BACKOFF_FACTOR;
            let is_relapse = self.healthy_windows < longer_delay;
            self.recovery_windows =
                if is_relapse { longer_delay.min(MAX_RECOVERY_WINDOWS) } else { MIN_RECOVERY_WINDOWS };
            self.slow_window_count = if is_relapse { self.slow_window_count } else { 0 };
            self.degradation_count += 1;
            let recovery_delay = self.window_duration * self.recovery_windows;
            tracing::warn!(%cause, ?recovery_delay, "this node is degraded: it is far slower than its peers, and hands off its leaderships");
        }
        self.healthy_windows = 0;
    }
}
