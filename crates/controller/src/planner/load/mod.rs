//! Plans migrations of leaves from hot nodes and large groups.
//!
//! Invariant: a move of load lowers the sum of the squared node loads, and a move of bytes makes no node hot. A node
//! takes part in no further move until its reports show the result of the last one, except as an overloaded source.
//! Leaves that are migrating no longer count for their source.

mod bytes;
mod hot_nodes;
mod round;

use super::Observations;
use super::capacity::CapacityWeights;
use super::noise::NoiseMeter;
use coppicedb_protocol::{ClusterMap, GroupCommand, GroupId, MonotonicTime, NodeId};
use hot_nodes::MIN_WIDE_NODE_COUNT;
use round::{NOISE_FACTOR, Node, Round, URGENT_FRACTION};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The coolest nodes that are compared for one move.
const CANDIDATE_COUNT: usize = 8;
/// Reports are not simultaneous, so a change of the total load looks like an imbalance for up to this long.
const MIN_HOT_TIME: Duration = Duration::from_millis(600);
/// The same for the first plan of a node that is not viral, in a cluster with wide plans. The first contacts of all gateways
/// saturate a node at a low rate for up to this long, and a plan for that rate would give its range too few destinations.
const LARGE_CLUSTER_HOT_TIME: Duration = Duration::from_secs(2);
/// The smallest excess of a hot node must last this long. One that is twice as large needs a quarter of it.
const CONFIRMATION_SECONDS: f64 = 10.0;
/// Rates cover about a second, so they show the result of a migration this long after it.
const SETTLING_TIME: Duration = Duration::from_millis(1_200);
/// A long migration delays the next move of a node by at most this much.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(4);
/// Cool nodes are kept for the destinations of a wide plan for this long, unless those get a plan earlier.
const RESERVATION_TIME: Duration = Duration::from_secs(5);
/// Sizes change slowly, so they are compared less often than loads.
const BYTE_PLANNING_INTERVAL: Duration = Duration::from_millis(500);

/// Chooses migrations. It remembers only each node's weight and last load, how long it has been hot and when it was
/// last in a move.
#[derive(Clone, Debug, Default)]
pub struct LoadBalancer {
    planned_at: MonotonicTime,
    next_byte_plan_at: MonotonicTime,
    weights: CapacityWeights,
    noise: NoiseMeter,
    hot_periods: FxHashMap<NodeId, HotPeriod>,
    settling: FxHashMap<NodeId, Settling>,
    /// The nodes that may soon need destinations for their parts of a viral range, with the end of that time.
    viral_parts: FxHashMap<NodeId, MonotonicTime>,
    frequent_report_load: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
struct HotPeriod {
    started_at: MonotonicTime,
    /// The time since the node was last evaluated for a move, weighted by the square of its relative excess.
    weighted_seconds: f64,
    has_been_viral: bool,
    has_plan: bool,
}

/// The wait of a node after its last move.
#[derive(Clone, Copy, Debug)]
struct Settling {
    /// The time from which its reports show the result.
    settled_at: MonotonicTime,
    /// The latest value of `settled_at`.
    deadline: MonotonicTime,
}

impl LoadBalancer {
    /// Returns whether the next decision waits for a report of this node.
    pub fn is_awaiting_report(&self, node_id: NodeId) -> bool {
        self.hot_periods.contains_key(&node_id) || self.settling.contains_key(&node_id)
    }

    /// Returns the led load above which a node should report at the shortest interval.
    pub fn get_frequent_report_load(&self) -> f64 {
        self.frequent_report_load.unwrap_or(f64::INFINITY)
    }

    /// Returns the commands to send now, each with its source group.
    pub fn plan_moves(
        &mut self,
        now: MonotonicTime,
        map: &ClusterMap,
        observations: &Observations,
    ) -> Vec<(GroupId, GroupCommand)> {
        self.weights.update_weights(now - self.planned_at, map, observations);
        let mut round = Round::new(map, observations, &self.weights);
        self.noise.observe_loads(now, observations, round.nodes.iter().map(|node| (node.id, node.led_load)));
        round.hot_load = round.hot_load.max(round.mean_load + NOISE_FACTOR * self.noise.get_deviation());
        self.frequent_report_load = Some(round.compute_frequent_report_load());
        let get_report_time = |node_id| observations.nodes.get(&node_id).map_or(now, |node| node.reported_at);
        for node in &mut round.nodes {
            if let Some(Settling { deadline, settled_at, .. }) = self.settling.get_mut(&node.id) {
                let reported_at = get_report_time(node.id);
                if node.is_migrating {
                    *settled_at = (*settled_at).max(reported_at + SETTLING_TIME).min(*deadline);
                }
                if reported_at >= *settled_at {
                    self.settling.remove(&node.id);
                } else {
                    node.is_available = false;
                }
            }
        }
        self.settling.retain(|node_id, _| map.nodes.contains_key(node_id));

        let mut order: Vec<usize> = (0..round.nodes.len()).collect();
        // Nodes with adjacent ids often share their groups, so idle ones must not become destinations in that order.
        fastrand::Rng::with_seed(now.0).shuffle(&mut order);
        order.sort_by(|&left, &right| round.get_ranked_load(right).total_cmp(&round.get_ranked_load(left)));
        let hot_count = order.partition_point(|&node| round.get_ranked_load(node) > round.hot_load);
        let (hot_nodes, other_nodes) = order.split_at(hot_count);
        let is_destination = |&node: &usize| {
            let node = &round.nodes[node];
            node.is_available && node.load + node.outgoing_load < round.mean_load && !node.led_groups.is_empty()
        };
        let mut cool_nodes: Vec<usize> = other_nodes.iter().copied().filter(is_destination).collect();

        let previous_periods = std::mem::take(&mut self.hot_periods);
        let planned_at = std::mem::replace(&mut self.planned_at, now);
        self.viral_parts.retain(|_, until| now < *until);
        let is_other_viral_node =
            |&&node: &&usize| round.is_viral(node) && !self.viral_parts.contains_key(&round.nodes[node].id);
        let claimant_count = self.viral_parts.len() + hot_nodes.iter().filter(is_other_viral_node).count();
        let max_destination_count = cool_nodes.len() / claimant_count.max(1);
        let is_large_cluster = round.nodes.len() >= MIN_WIDE_NODE_COUNT;
        for &source in hot_nodes {
            let Some(payback_time) = round.compute_payback_time(map, source) else { continue };
            let Node { id, led_load, is_available, is_migrating, .. } = round.nodes[source];
            let is_overloaded = led_load > round.max_led_load;
            let is_viral = round.is_viral(source);
            let load = round.get_ranked_load(source);
            let is_urgent = load - round.mean_load > URGENT_FRACTION * round.mean_led_load;
            // A slow copy outlasts the settling time, and the same excess must not move twice.
            let previous_period = previous_periods.get(&id).filter(|_| is_urgent || !is_migrating);
            let new_period =
                HotPeriod { started_at: now, weighted_seconds: 0.0, has_been_viral: false, has_plan: false };
            let mut period = previous_period.copied().unwrap_or(new_period);
            let relative_excess = (load - round.mean_load) / (round.hot_load - round.mean_load);
            period.weighted_seconds +=
                relative_excess * relative_excess * (now - planned_at.max(period.started_at)).as_secs_f64();
            let min_hot_time = if is_large_cluster && !period.has_plan { LARGE_CLUSTER_HOT_TIME } else { MIN_HOT_TIME };
            let is_confirmed = get_report_time(id) > period.started_at
                && now - period.started_at >= min_hot_time.max(MIN_HOT_TIME + payback_time)
                && period.weighted_seconds >= CONFIRMATION_SECONDS;
            let is_newly_viral = is_viral && !period.has_been_viral && payback_time.is_zero();
            period.has_been_viral |= is_viral;
            if (is_available || is_overloaded) && (is_confirmed || is_newly_viral) {
                period.weighted_seconds = 0.0;
                period.has_plan = true;
                if payback_time > MIN_HOT_TIME || is_overloaded {
                    period.started_at = now;
                }
                let has_wide_part = self.viral_parts.remove(&id).is_some();
                round.offload_node(source, is_urgent, &mut cool_nodes, max_destination_count, has_wide_part);
            }
            self.hot_periods.insert(id, period);
        }
        if now >= self.next_byte_plan_at {
            self.next_byte_plan_at = now + BYTE_PLANNING_INTERVAL;
            round.balance_bytes(map, observations);
        }

        for &(node, max_settling_time) in &round.moved_nodes {
            let settling = Settling { settled_at: now + SETTLING_TIME, deadline: now + max_settling_time };
            self.settling.insert(round.nodes[node].id, settling);
        }
        self.viral_parts.extend(round.wide_destinations.iter().map(|&id| (id, now + RESERVATION_TIME)));
        round.commands
    }
}
