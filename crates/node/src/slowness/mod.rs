//! Detects nodes that are far slower than the nodes with which they share groups, without the controller.
//!
//! Peers exchange reports beside their Raft messages, so a report needs no frame of its own. After each window a node
//! compares its peers, and tells each its verdict. A node is degraded once half of its peers find it slow, and until
//! they have not for its recovery delay. See `journal/decisions/401-slow-nodes.md`.
//!
//! A report also tells whether its sender's store is behind, so that its leaders shed their batch writes.
//!
//! Invariant: only that, and the choice of leaders, followers and relays, depend on these measurements.

mod history;
mod meter;
mod outliers;
#[cfg(test)]
mod tests;

use self::history::DelayHistory;
use self::meter::{LocalMeter, MeanDuration, Measurements};
use self::outliers::{Baseline, NodeSample};
use coppicedb_controller::ThreadUsage;
use coppicedb_protocol::{Degradation, MonotonicTime, NodeId};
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
    degradation: Option<Degradation>,
    degradation_count: u64,
    /// The windows since enough peers last found this node slow.
    healthy_windows: u32,
    recovery_windows: u32,
    storage_behind_since: Option<MonotonicTime>,
}

impl SlownessMonitor {
    pub fn new(config: &ReplicaConfig, now: MonotonicTime) -> Self {
        Self {
            meter: LocalMeter::default(),
            report_interval: config.heartbeat_interval / 2,
            window_duration: config.election_timeout,
            window_started_at: now,
            measurements: Measurements::default(),
            peers: FxHashMap::default(),
            degradation: None,
            degradation_count: 0,
            healthy_windows: u32::MAX,
            recovery_windows: MIN_RECOVERY_WINDOWS,
            storage_behind_since: None,
        }
    }

    pub fn get_degradation(&self) -> Option<Degradation> {
        self.degradation
    }

    /// Returns how often this node has become degraded.
    pub fn get_degradation_count(&self) -> u64 {
        self.degradation_count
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
        }
        peer.pending_echo = Some((report.sent_at, now));
        peer.remaining_windows = MAX_SILENT_WINDOWS;
        peer.sample.measurements = report.measurements;
        peer.received_verdict = report.verdict;
        peer.storage_behind_until =
            if report.is_storage_behind { now + self.report_interval * BACKLOG_INTERVAL_COUNT } else { now };
        std::mem::replace(&mut peer.is_degraded, report.is_degraded) != report.is_degraded
    }

    /// Ends the window if it is due, and returns whether it did.
    pub fn advance_window(&mut self, now: MonotonicTime) -> bool {
        let elapsed = now - self.window_started_at;
        if elapsed < self.window_duration {
            return false;
        }
        self.window_started_at = now;
        self.measurements = self.meter.finish_window(now, elapsed);
        self.peers.retain(|_, peer| peer.remaining_windows > 0);
        for peer in self.peers.values_mut() {
            peer.remaining_windows -= 1;
            peer.sample.round_trip =
                peer.round_trip_history.push_delay(std::mem::take(&mut peer.round_trips).get_mean());
        }
        self.judge_peers();
        self.count_verdicts();
        true
    }

    /// The local node is one of the samples, with the round trip to its nearest peer.
    fn judge_peers(&mut self) {
        let mut samples: Vec<_> = self.peers.values().map(|peer| peer.sample).collect();
        let round_trip =
            samples.iter().map(|sample| sample.round_trip).min_by_key(|delay| delay.tail).unwrap_or_default();
        let local_sample = NodeSample { measurements: self.measurements, round_trip };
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

    fn count_verdicts(&mut self) {
        let mut causes: Vec<_> = self.peers.values().filter_map(|peer| peer.received_verdict).collect();
        // Half suffices: a node of a large cluster has about four peers, and a slow one among them sees no outlier.
        let is_slow =
            2 * causes.len() >= self.peers.len() && (causes.len() >= MIN_VERDICT_COUNT || self.degradation.is_some());
        if !is_slow {
            self.healthy_windows = self.healthy_windows.saturating_add(1);
            let is_displaced =
                self.peers.values().filter(|peer| peer.is_degraded).count() >= self.get_max_degraded_count();
            let required_windows = if is_displaced { DISPLACEMENT_WINDOWS } else { self.recovery_windows };
            if self.healthy_windows >= required_windows && self.degradation.take().is_some() {
                tracing::info!("this node is no longer degraded");
            }
            return;
        }
        // The first cause stays, because each change of it would be a new version of the map.
        if self.degradation.is_none() {
            causes.sort_unstable();
            let cause = *self.degradation.insert(causes[causes.len() / 2]);
            let longer_delay = self.recovery_windows * RECOVERY_BACKOFF_FACTOR;
            let is_relapse = self.healthy_windows < longer_delay;
            self.recovery_windows =
                if is_relapse { longer_delay.min(MAX_RECOVERY_WINDOWS) } else { MIN_RECOVERY_WINDOWS };
            self.degradation_count += 1;
            let recovery_delay = self.window_duration * self.recovery_windows;
            tracing::warn!(%cause, ?recovery_delay, "this node is degraded: it is far slower than its peers, and hands off its leaderships");
        }
        self.healthy_windows = 0;
    }
}
