//! Plans migrations of leaves from hot nodes and large groups.
//!
//! Invariant: a move of load lowers the sum of the squared node loads, and a move of bytes makes no node hot. A node
//! takes part in no further move until its reports show the result of the last one, except as an overloaded source.
//! Leaves that are migrating no longer count for their source.

use super::Observations;
use super::capacity::CapacityWeights;
use super::noise::NoiseMeter;
use coppicedb_protocol::{
    ClusterMap, GroupCommand, GroupId, GroupLoad, GroupRecord, LoadPlan, MonotonicTime, NodeId, NodeRecord,
    SplitLimits, compute_load,
};
use rustc_hash::{FxHashMap, FxHashSet};
use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

/// The weight of a write on a follower, where it is 1 on the leader. It is half of the CPU cost, or a node that follows
/// little would be left to lead twice the mean. See `journal/decisions/240-thresholds-of-the-balancer.md`.
const FOLLOWER_WRITE_COST: f64 = 0.2;
/// A node is hot above the mean by this fraction of the mean led load, and by more than the noise of a measured rate.
const HOT_FRACTION: f64 = 0.06;
/// The noise of a rate, as a multiple of its standard deviation. With independent arrivals, that is its square root.
const NOISE_FACTOR: f64 = 3.0;
/// A load below this fraction of a leaf's write limit is light. It also bounds the noise.
const LIGHT_LOAD_FRACTION: f64 = 0.4;
/// A move is urgent above the mean by this fraction of the mean led load. Any other copies slowly.
const URGENT_FRACTION: f64 = 0.25;
/// The load of the parts into which a source splits a leaf that is too large for an urgent move, as a fraction of the
/// write limit. See `journal/decisions/310-leaves-too-large-to-move.md`.
const PART_FRACTION: f64 = 0.25;
/// Beside busy nodes, one that leads more than this fraction of the write limit may be asked for such a split. The rest
/// of the limit is for the growth of its load until the parts have moved.
const SPLIT_REQUEST_FRACTION: f64 = 0.75;
/// A very hot node keeps one share of its load and gives one to each of this many destinations. It can be offered many
/// times the load that it serves and reports. See `journal/decisions/640-spreading-a-viral-range.md`.
const MAX_DESTINATION_COUNT: usize = 32;
/// A load has more shares than this only while each is at least `PART_FRACTION` of the write limit and of the mean load.
const MIN_SHARE_COUNT: f64 = 8.0;
/// [`LoadPlan::suspension_load`] as a multiple of the mean led load. A cluster that is overloaded as a whole would lose
/// more by a suspension than it gains by the move.
const SUSPENSION_FACTOR: f64 = 5.0;
/// At most about this many overloaded nodes report at the shortest interval by themselves.
const MAX_FREQUENT_REPORTER_COUNT: usize = 100;
/// The coolest nodes that are compared for one move.
const CANDIDATE_COUNT: usize = 8;
/// The busiest groups of a node that are compared for one move. The first ones may each have one hot item.
const SOURCE_COUNT: usize = 4;
/// Reports are not simultaneous, so a change of the total load looks like an imbalance for up to this long.
const MIN_HOT_TIME: Duration = Duration::from_millis(600);
/// The smallest excess of a hot node must last this long. One that is twice as large needs a quarter of it.
const CONFIRMATION_SECONDS: f64 = 10.0;
/// A node without a leaf above this fraction of the limit must copy many bytes for each unit of load. It must stay hot
/// for one more second for each `PAYBACK_BYTES` of them, up to the maximum, or noise would keep it copying.
const HOT_LEAF_FRACTION: f64 = 0.3;
const PAYBACK_BYTES: f64 = (16 << 20) as f64;
const MAX_PAYBACK_SECONDS: f64 = 60.0;
/// A light excess is not moved if its payback takes longer.
const MAX_LIGHT_PAYBACK_SECONDS: f64 = 10.0;
/// Rates cover about a second, so they show the result of a migration this long after it.
const SETTLING_TIME: Duration = Duration::from_millis(1_200);
/// A long migration delays the next move of a node by at most this much.
const MAX_SETTLING_TIME: Duration = Duration::from_secs(4);
/// The size of one move of bytes, and the excess that a group needs for it, in leaves of the default size limit.
const LEAVES_PER_BYTE_MOVE: u64 = 4;

/// Chooses migrations. It remembers only each node's weight and last load, how long it has been hot and when it was
/// last in a move.
#[derive(Debug, Default)]
pub struct LoadBalancer {
    planned_at: MonotonicTime,
    weights: CapacityWeights,
    noise: NoiseMeter,
    hot_periods: FxHashMap<NodeId, HotPeriod>,
    /// The latest end of the wait after the node's last move, and the time from which its reports show the result.
    settling: FxHashMap<NodeId, (MonotonicTime, MonotonicTime)>,
    frequent_report_load: Option<f64>,
}

#[derive(Clone, Copy, Debug)]
struct HotPeriod {
    started_at: MonotonicTime,
    /// The time since the node was last evaluated for a move, weighted by the square of its relative excess.
    weighted_seconds: f64,
}

struct Group<'a> {
    id: GroupId,
    /// Indexes of nodes, with the leader first.
    members: Vec<usize>,
    summary: &'a GroupLoad,
    /// `summary`'s remaining load after the planned moves.
    load: f64,
    can_receive: bool,
}

#[derive(Default)]
struct Node {
    id: NodeId,
    /// It includes `capacity_offset`.
    load: f64,
    /// The mean load minus the node's share by weight. Equal sums of the two are loads in proportion to the weights.
    capacity_offset: f64,
    /// `load` without that offset and the cost of following.
    led_load: f64,
    /// The cost of leading and following leaves that are migrating away, which `load` omits.
    outgoing_load: f64,
    led_groups: Vec<usize>,
    is_migrating: bool,
    is_available: bool,
}

/// A move between two groups that lowers the sum of squares.
#[derive(Clone, Copy)]
struct Move {
    load: f64,
    /// The decrease of the sum of squares.
    gain: f64,
    /// The source must split a leaf first, which it cannot if that has one hot item.
    needs_split: bool,
}

impl Move {
    fn is_better_than(self, other: Self) -> bool {
        (!self.needs_split, self.gain) > (!other.needs_split, other.gain)
    }
}

/// The state of one planning round.
struct Round<'a> {
    nodes: Vec<Node>,
    groups: Vec<Group<'a>>,
    mean_load: f64,
    /// The mean without the cost on followers.
    mean_led_load: f64,
    limits: SplitLimits,
    light_load: f64,
    /// A smaller excess can be noise.
    min_excess: f64,
    hot_load: f64,
    /// A node that leads more is overloaded.
    max_led_load: f64,
    commands: Vec<(GroupId, GroupCommand)>,
    /// Each with the longest time for which it takes part in no further move.
    moved_nodes: Vec<(usize, Duration)>,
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
            if let Some((deadline, settled_at)) = self.settling.get_mut(&node.id) {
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
        for &source in hot_nodes {
            let Some(payback_time) = round.compute_payback_time(map, source) else { continue };
            let Node { id, led_load, is_available, is_migrating, .. } = round.nodes[source];
            let is_overloaded = led_load > round.max_led_load;
            let load = round.get_ranked_load(source);
            let is_urgent = load - round.mean_load > URGENT_FRACTION * round.mean_led_load;
            // A slow copy outlasts the settling time, and the same excess must not move twice.
            let previous_period = previous_periods.get(&id).filter(|_| is_urgent || !is_migrating);
            let mut period = previous_period.copied().unwrap_or(HotPeriod { started_at: now, weighted_seconds: 0.0 });
            let relative_excess = (load - round.mean_load) / (round.hot_load - round.mean_load);
            period.weighted_seconds +=
                relative_excess * relative_excess * (now - planned_at.max(period.started_at)).as_secs_f64();
            if (is_available || is_overloaded)
                && get_report_time(id) > period.started_at
                && now - period.started_at >= MIN_HOT_TIME + payback_time
                && period.weighted_seconds >= CONFIRMATION_SECONDS
            {
                period.weighted_seconds = 0.0;
                if payback_time > MIN_HOT_TIME || is_overloaded {
                    period.started_at = now;
                }
                round.offload_node(source, is_urgent, &mut cool_nodes);
            }
            self.hot_periods.insert(id, period);
        }
        round.balance_bytes(map, observations);

        for &(node, max_settling_time) in &round.moved_nodes {
            self.settling.insert(round.nodes[node].id, (now + max_settling_time, now + SETTLING_TIME));
        }
        round.commands
    }
}

/// Returns the node that leads the group or is about to. Leaves must not move for an imbalance that a transfer ends.
fn find_planned_leader<'a>(map: &ClusterMap, record: &'a GroupRecord) -> Option<&'a NodeId> {
    let is_fit = |node_id| map.nodes.get(node_id).is_some_and(NodeRecord::is_fit_to_lead);
    let mut candidates = record.target_members.iter();
    candidates.find(|node_id| record.members.contains(node_id) && is_fit(node_id)).or(record.members.first())
}

/// Returns what one unit of a group's load costs its member at `position`, where the leader is first.
fn compute_member_cost(summary: &GroupLoad, position: usize) -> f64 {
    if position == 0 {
        1.0
    } else {
        FOLLOWER_WRITE_COST * summary.write_rate / summary.get_load().max(f64::MIN_POSITIVE)
    }
}

impl<'a> Round<'a> {
    fn new(map: &ClusterMap, observations: &'a Observations, weights: &CapacityWeights) -> Self {
        // A group whose members are all degraded must still be able to shed its load.
        let leader_ids: FxHashSet<_> =
            map.iterate_active_data_groups().filter_map(|record| find_planned_leader(map, record)).collect();
        let up_nodes = map
            .nodes
            .values()
            .filter(|node| node.is_fit_to_lead() || (node.can_receive_replicas() && leader_ids.contains(&node.id)));
        let mut nodes: Vec<Node> =
            up_nodes.map(|node| Node { id: node.id, is_available: true, ..Node::default() }).collect();
        let mut groups = Vec::new();
        for record in map.iterate_active_data_groups() {
            let find_node = |node_id: &NodeId| nodes.binary_search_by_key(node_id, |node| node.id).ok();
            let leader = find_planned_leader(map, record).and_then(find_node);
            let Some((observation, leader)) = observations.groups.get(&record.id).zip(leader) else { continue };
            let mut members: Vec<usize> = record.members.iter().filter_map(find_node).collect();
            members.sort_by_key(|&member| member != leader);
            let can_receive = observation.is_healthy
                && map.nodes[&nodes[leader].id].is_fit_to_lead()
                && record.members.iter().all(|id| map.nodes.get(id).is_some_and(NodeRecord::can_receive_replicas))
                && record.members.iter().all(|&node_id| !observations.get_disk(node_id).is_nearly_full());
            let summary = &observation.load;
            let load = summary.get_remaining_load();
            nodes[leader].led_load += load;
            nodes[leader].is_migrating |= summary.migration_count > 0;
            nodes[leader].led_groups.push(groups.len());
            for (position, &member) in members.iter().enumerate() {
                let cost = compute_member_cost(summary, position);
                nodes[member].load += cost * load;
                nodes[member].outgoing_load += cost * summary.outgoing_load;
            }
            groups.push(Group { id: record.id, members, summary, load, can_receive });
        }
        let mean_load =
            nodes.iter().map(|node| node.load + node.outgoing_load).sum::<f64>() / nodes.len().max(1) as f64;
        let mean_led_load =
            groups.iter().map(|group| group.summary.get_load()).sum::<f64>() / nodes.len().max(1) as f64;
        let mean_weight = nodes.iter().map(|node| weights.get_weight(node.id)).sum::<f64>() / nodes.len().max(1) as f64;
        for node in &mut nodes {
            node.capacity_offset = mean_load * (1.0 - weights.get_weight(node.id) / mean_weight);
            node.load += node.capacity_offset;
        }
        let light_load = LIGHT_LOAD_FRACTION * f64::from(map.settings.split_limits.write_rate);
        let min_excess = light_load.min(NOISE_FACTOR * mean_led_load.sqrt());
        let hot_load = mean_load + min_excess.max(HOT_FRACTION * mean_led_load);
        Self {
            nodes,
            groups,
            mean_load,
            mean_led_load,
            limits: map.settings.split_limits,
            light_load,
            min_excess,
            hot_load,
            max_led_load: (1.0 + URGENT_FRACTION) * mean_led_load + light_load,
            commands: Vec::new(),
            moved_nodes: Vec::new(),
        }
    }

    fn compute_frequent_report_load(&self) -> f64 {
        let mut loads: Vec<f64> = self.nodes.iter().map(|node| node.led_load).collect();
        loads.retain(|&load| load > self.max_led_load);
        loads.sort_by(|left, right| right.total_cmp(left));
        loads.get(MAX_FREQUENT_REPORTER_COUNT).copied().unwrap_or(self.max_led_load)
    }

    /// Returns the load by which a node is hot. It includes at least half of the mean cost of following, or a node that
    /// follows nothing could lead 1.5 times the mean. Moves are judged by the real loads, so that none is undone.
    fn get_ranked_load(&self, node: usize) -> f64 {
        let Node { load, led_load, capacity_offset, .. } = self.nodes[node];
        load.max(led_load + capacity_offset + (self.mean_load - self.mean_led_load) / 2.0)
    }

    /// Returns how long a hot node waits because of the bytes that it would copy, or `None` if no move is worth them.
    fn compute_payback_time(&self, map: &ClusterMap, node: usize) -> Option<Duration> {
        let Node { load, led_load, led_groups, .. } = &self.nodes[node];
        let summaries = || led_groups.iter().map(|&group| self.groups[group].summary);
        let size_bytes: u64 = summaries().map(|summary| summary.size_bytes).sum();
        let excess = load - self.mean_load;
        let seconds = size_bytes as f64 * (excess / led_load.max(1.0)).clamp(0.0, 1.0) / PAYBACK_BYTES;
        let hot_leaf_load = HOT_LEAF_FRACTION * f64::from(map.settings.split_limits.write_rate);
        if excess < self.light_load {
            let is_useful = *led_load >= self.light_load && seconds <= MAX_LIGHT_PAYBACK_SECONDS;
            is_useful.then(|| Duration::from_secs_f64(seconds))
        } else if summaries().any(|summary| summary.max_leaf_load >= hot_leaf_load) {
            Some(Duration::ZERO)
        } else {
            Some(Duration::from_secs_f64(seconds.min(MAX_PAYBACK_SECONDS)))
        }
    }

    /// Returns the change of each node's load for one unit of load that moves between the groups.
    fn compute_changes(&self, source: usize, destination: usize) -> Vec<(usize, f64)> {
        let summary = self.groups[source].summary;
        let mut changes: Vec<(usize, f64)> = Vec::new();
        for (group, sign) in [(source, -1.0), (destination, 1.0)] {
            for (position, &node) in self.groups[group].members.iter().enumerate() {
                let change = sign * compute_member_cost(summary, position);
                match changes.iter_mut().find(|entry| entry.0 == node) {
                    Some(entry) => entry.1 += change,
                    None => changes.push((node, change)),
                }
            }
        }
        changes
    }

    fn record_move(&mut self, source: usize, destination: usize, load: f64, max_settling_time: Duration) {
        for (node, change) in self.compute_changes(source, destination) {
            self.nodes[node].load += change * load;
        }
        for (group, change) in [(source, -load), (destination, load)] {
            let leader = self.groups[group].members[0];
            self.groups[group].load += change;
            self.nodes[leader].led_load += change;
            self.nodes[leader].is_available = false;
            self.moved_nodes.push((leader, max_settling_time));
        }
    }

    /// Returns the load of the parts of the group's busiest leaf, if a split is worth asking for. It is not on a node
    /// that leads less than one leaf may have, by a margin of the other nodes' load, and a leaf that stays above its
    /// limits cannot split.
    fn estimate_part_load(&self, group: usize) -> Option<f64> {
        let Group { members, summary, .. } = &self.groups[group];
        let write_limit = f64::from(self.limits.write_rate);
        let read_limit = f64::from(self.limits.read_rate);
        let led_load = self.nodes[members[0]].led_load;
        let other_nodes_load = (self.mean_led_load - led_load / self.nodes.len() as f64).max(0.0);
        let is_useful = led_load > (write_limit - other_nodes_load).max(SPLIT_REQUEST_FRACTION * write_limit)
            && (self.light_load..=compute_load(write_limit, read_limit)).contains(&summary.max_leaf_load);
        is_useful.then_some(PART_FRACTION * write_limit)
    }

    /// Returns the move between two groups, if one is worth it.
    fn evaluate_move(&self, source: usize, destination: usize, share: f64, is_urgent: bool) -> Option<Move> {
        let changes = self.compute_changes(source, destination);
        // A member that is down or degraded is not among the nodes, and so counts as having the mean load.
        let slope: f64 = changes.iter().map(|&(node, change)| (self.mean_load - self.nodes[node].load) * change).sum();
        let curvature: f64 = changes.iter().map(|&(_, change)| change * change).sum();
        let best_load = slope / curvature;

        let group = &self.groups[source];
        let receiver = self.groups[destination].members[0];
        let get_change = |node: usize| changes.iter().find(|entry| entry.0 == node).map_or(1.0, |entry| entry.1.abs());
        let excess = self.nodes[group.members[0]].load - self.mean_load;
        // The receiver will also follow what others receive, so it should lead no more than the mean.
        let Node { load: receiver_load, led_load, capacity_offset, .. } = self.nodes[receiver];
        let deficit = ((self.mean_load - receiver_load) / get_change(receiver))
            .min(self.mean_led_load - led_load - capacity_offset);
        let mut load = best_load.min(excess / get_change(group.members[0])).min(deficit.max(share));

        // A leaf moves whole. It lowers the sum of squares if it is below twice the best load.
        let max_leaf_load = group.summary.max_leaf_load.min(group.load);
        let other_load = group.load - max_leaf_load;
        let mean_leaf_load = other_load / f64::from(group.summary.leaf_count.max(2) - 1);
        let part_load = self.estimate_part_load(source).filter(|&part_load| is_urgent && part_load <= 1.5 * best_load);
        let min_load = self.min_excess / 4.0;
        let mut needs_split = false;
        if other_load < load / 2.0 && max_leaf_load <= 1.5 * best_load {
            load = load.max(max_leaf_load).min(group.load);
        } else if mean_leaf_load <= 1.5 * best_load && other_load >= min_load {
            // Idle leaves lower the mean, so the source can still find that it must split.
            load = load.max(mean_leaf_load).max(part_load.unwrap_or(0.0)).min(other_load);
        } else {
            load = load.max(part_load?).min(group.load);
            needs_split = true;
        }
        (load >= min_load).then_some(Move { load, gain: load * (2.0 * slope - load * curvature), needs_split })
    }

    /// `cool_nodes` ends with the coolest.
    fn offload_node(&mut self, node: usize, is_urgent: bool, cool_nodes: &mut Vec<usize>) {
        let load = self.nodes[node].load;
        let share_count = load / (PART_FRACTION * self.mean_load.max(self.limits.write_rate.into()));
        let max_share_count = (cool_nodes.len().min(MAX_DESTINATION_COUNT) + 1) as f64;
        let share = load / share_count.min(max_share_count).max(MIN_SHARE_COUNT);
        let suspension_load = SUSPENSION_FACTOR * self.mean_led_load.max(self.light_load);
        let mut plans: BTreeMap<GroupId, LoadPlan> = BTreeMap::new();
        for _ in 0..MAX_DESTINATION_COUNT {
            let mut best_move: Option<(Move, usize, usize, usize)> = None;
            let mut sources = self.nodes[node].led_groups.clone();
            sources.sort_by(|&left, &right| self.groups[right].load.total_cmp(&self.groups[left].load));
            for &source in sources.iter().take(SOURCE_COUNT) {
                for (position, &candidate) in cool_nodes.iter().enumerate().rev().take(CANDIDATE_COUNT) {
                    // The coolest group of a node keeps its groups even, which a later leader change relies on.
                    let groups = self.nodes[candidate].led_groups.iter().copied();
                    let groups = groups.filter(|&group| self.groups[group].can_receive);
                    let destination = groups.min_by(|&a, &b| self.groups[a].load.total_cmp(&self.groups[b].load));
                    if let Some(destination) = destination
                        && (is_urgent || !self.nodes[candidate].is_migrating)
                        && let Some(new_move) = self.evaluate_move(source, destination, share, is_urgent)
                        && new_move.gain > 0.0
                        && best_move.is_none_or(|best_move| new_move.is_better_than(best_move.0))
                    {
                        best_move = Some((new_move, source, destination, position));
                    }
                }
            }
            let Some((Move { load, .. }, source, destination, position)) = best_move else { break };
            cool_nodes.remove(position);
            let Group { id, load: reported_load, .. } = self.groups[source];
            let plan =
                plans.entry(id).or_insert(LoadPlan { moves: Vec::new(), reported_load, is_urgent, suspension_load });
            plan.moves.push((self.groups[destination].id, load));
            // A slow copy must not delay an urgent move.
            self.record_move(source, destination, load, if is_urgent { MAX_SETTLING_TIME } else { SETTLING_TIME });
            if self.nodes[node].load <= (self.mean_load + self.hot_load) / 2.0 {
                break;
            }
        }
        self.commands.extend(plans.into_iter().map(|(group_id, plan)| (group_id, GroupCommand::MoveLoad(plan))));
    }

    fn balance_bytes(&mut self, map: &ClusterMap, observations: &Observations) {
        let get_size = |round: &Self, group: usize| round.groups[group].summary.size_bytes;
        let list_disks = |round: &Self, group: usize| -> Vec<_> {
            round.groups[group].members.iter().map(|&node| observations.get_disk(round.nodes[node].id)).collect()
        };
        let is_idle = |round: &Self, group: usize| {
            let group = &round.groups[group];
            group.summary.migration_count == 0 && round.nodes[group.members[0]].is_available
        };
        let mut order: Vec<usize> = (0..self.groups.len()).collect();
        order.sort_by_key(|&group| Reverse(get_size(self, group)));
        let mean_bytes = order.iter().map(|&group| get_size(self, group)).sum::<u64>() / order.len().max(1) as u64;
        let move_bytes = map.settings.split_limits.size_bytes.saturating_mul(LEAVES_PER_BYTE_MOVE);
        let large_bytes = (mean_bytes + mean_bytes / 4).saturating_add(move_bytes);
        let has_space = |group| list_disks(self, group).iter().all(|disk| disk.has_space_for(move_bytes));
        let mut destinations = order.clone();
        destinations.retain(|&group| self.groups[group].can_receive && has_space(group));

        for source in order {
            let source_bytes = get_size(self, source);
            let must_shed = list_disks(self, source).iter().any(|disk| disk.is_nearly_full());
            let is_large = source_bytes > large_bytes && self.groups[source].summary.leaf_count > 1;
            if !(is_large || (must_shed && source_bytes > 0)) || !is_idle(self, source) {
                continue;
            }
            while destinations.last().is_some_and(|&group| !is_idle(self, group)) {
                destinations.pop();
            }
            let choice = destinations.iter().rev().take(CANDIDATE_COUNT).find_map(|&destination| {
                let gap_bytes = source_bytes.saturating_sub(get_size(self, destination));
                let size_bytes = move_bytes.min(if must_shed { source_bytes } else { gap_bytes / 2 });
                let load = self.groups[source].load * size_bytes as f64 / source_bytes as f64;
                let changes = self.compute_changes(source, destination);
                let stays_cool = |&(node, change): &(usize, f64)| {
                    change <= 0.0 || self.nodes[node].load + change * load <= self.hot_load.max(self.light_load)
                };
                // Between the same nodes a move only keeps groups small enough to repair quickly.
                let is_useful = get_size(self, destination) < mean_bytes
                    && (changes.len() > self.groups[source].members.len()
                        || source_bytes > map.settings.group_size_bytes / 4);
                let is_allowed = must_shed || (is_useful && changes.iter().all(stays_cool));
                (is_allowed && is_idle(self, destination)).then_some((destination, size_bytes, load))
            });
            if let Some((destination, size_bytes, load)) = choice {
                let command = GroupCommand::MoveBytes { destination: self.groups[destination].id, size_bytes };
                self.commands.push((self.groups[source].id, command));
                self.record_move(source, destination, load, MAX_SETTLING_TIME);
            }
        }
    }
}
