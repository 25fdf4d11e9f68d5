//! Chooses the destinations and the amounts for the load of one hot node.

use super::round::{Group, Node, Round};
use super::{CANDIDATE_COUNT, MAX_SETTLING_TIME, SETTLING_TIME};
use coppicedb_protocol::{ClusterMap, GroupCommand, GroupId, LoadPlan, compute_load};
use std::{collections::BTreeMap, time::Duration};

/// The load of the parts into which a source splits a leaf that is too large for an urgent move, as a fraction of the
/// write limit. See `journal/decisions/310-leaves-too-large-to-move.md`.
const PART_FRACTION: f64 = 0.25;
/// Beside busy nodes, one that leads more than this fraction of the write limit may be asked for such a split. The rest
/// of the limit is for the growth of its load until the parts have moved.
const SPLIT_REQUEST_FRACTION: f64 = 0.75;
/// A very hot node keeps one share of its load and gives one to each of this many destinations. It can be offered many
/// times the load that it serves and reports. See `journal/decisions/640-spreading-a-viral-range.md`.
const MAX_DESTINATION_COUNT: usize = 32;
/// In a cluster with many more cool nodes, a viral group is divided into up to this many parts, each of at least
/// `WIDE_PART_FRACTION` of the write limit. See `journal/decisions/940-rounds-of-a-viral-range.md`.
const WIDE_DESTINATION_COUNT: usize = 64;
const WIDE_PART_FRACTION: f64 = 0.06;
pub(super) const MIN_WIDE_NODE_COUNT: usize = 2 * WIDE_DESTINATION_COUNT;
/// A load has more shares than this only while each is at least `PART_FRACTION` of the write limit and of the mean load.
const MIN_SHARE_COUNT: f64 = 8.0;
/// [`LoadPlan::suspension_load`] as a multiple of the mean led load. A cluster that is overloaded as a whole would lose
/// more by a suspension than it gains by the move.
const SUSPENSION_FACTOR: f64 = 5.0;
/// Where plans can be wide, only their sources and destinations suspend at that load, and any other node at this multiple.
/// It can mostly serve what it is offered, so a suspension would be the only cause of refusals.
const NARROW_SUSPENSION_FACTOR: f64 = 2.0;
/// A viral node also leads more than this multiple of the write limit.
const VIRAL_FACTOR: f64 = 3.0;
/// The busiest groups of a node that are compared for one move. The first ones may each have one hot item.
const SOURCE_COUNT: usize = 4;
/// A node without a leaf above this fraction of the limit must copy many bytes for each unit of load. It must stay hot
/// for one more second for each `PAYBACK_BYTES` of them, up to the maximum, or noise would keep it copying.
const HOT_LEAF_FRACTION: f64 = 0.3;
const PAYBACK_BYTES: f64 = (16 << 20) as f64;
const MAX_PAYBACK_SECONDS: f64 = 60.0;
/// A light excess is not moved if its payback takes longer.
const MAX_LIGHT_PAYBACK_SECONDS: f64 = 10.0;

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

impl Round<'_> {
    /// Returns how long a hot node waits because of the bytes that it would copy, or `None` if no move is worth them.
    pub fn compute_payback_time(&self, map: &ClusterMap, node: usize) -> Option<Duration> {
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

    fn get_suspension_load(&self) -> f64 {
        SUSPENSION_FACTOR * self.mean_led_load.max(self.light_load)
    }

    /// Returns whether the node leads so much that it is probably saturated, and is offered far more than it reports.
    pub fn is_viral(&self, node: usize) -> bool {
        self.nodes[node].led_load > self.get_suspension_load().max(VIRAL_FACTOR * f64::from(self.limits.write_rate))
    }

    /// Returns the coolest group of `node`. That keeps its groups even, which a later leader change relies on.
    fn choose_destination(&self, node: usize) -> Option<usize> {
        let groups = self.nodes[node].led_groups.iter().copied().filter(|&group| self.groups[group].can_receive);
        groups.min_by(|&left, &right| self.groups[left].load.total_cmp(&self.groups[right].load))
    }

    /// Divides the busiest group of a viral node into equal parts for the coolest nodes. Returns false, and plans nothing,
    /// unless most of the node's load is in that group and in small leaves.
    fn scatter_group(&mut self, node: usize, cool_nodes: &mut Vec<usize>) -> bool {
        let Node { led_load, ref led_groups, .. } = self.nodes[node];
        let is_divisible = |&group: &usize| {
            let Group { load, summary, .. } = self.groups[group];
            load > led_load / 2.0 && summary.max_leaf_load < load / 4.0
        };
        let Some(source) = led_groups.iter().copied().find(is_divisible) else { return false };
        let Group { id, load: reported_load, .. } = self.groups[source];
        let min_part_load =
            (WIDE_PART_FRACTION * f64::from(self.limits.write_rate)).max(PART_FRACTION * self.mean_load);
        let part_load = min_part_load.max(reported_load / WIDE_DESTINATION_COUNT as f64);
        let mut moves = Vec::new();
        while self.groups[source].load > 1.5 * part_load
            && self.nodes[node].load > self.mean_load + part_load / 2.0
            && let Some(candidate) = cool_nodes.pop()
        {
            if let Some(destination) = self.choose_destination(candidate) {
                moves.push((self.groups[destination].id, part_load));
                self.record_move(source, destination, part_load, MAX_SETTLING_TIME);
                self.wide_destinations.push(self.nodes[candidate].id);
            }
        }
        let plan = LoadPlan { moves, reported_load, is_urgent: true, suspension_load: self.get_suspension_load() };
        self.commands.extend((!plan.moves.is_empty()).then_some((id, GroupCommand::MoveLoad(plan))));
        true
    }

    /// `cool_nodes` ends with the coolest. The node takes about `max_destination_count` of them at most, so that enough
    /// are left for the other parts of its range. `has_wide_part` is set for the destination of a recent wide plan.
    pub fn offload_node(
        &mut self,
        node: usize,
        is_urgent: bool,
        cool_nodes: &mut Vec<usize>,
        max_destination_count: usize,
        has_wide_part: bool,
    ) {
        if self.is_viral(node) && max_destination_count >= MIN_WIDE_NODE_COUNT && self.scatter_group(node, cool_nodes) {
            return;
        }
        let load = self.nodes[node].load;
        let share_count = load / (PART_FRACTION * self.mean_load.max(self.limits.write_rate.into()));
        let max_share_count = (cool_nodes.len().min(max_destination_count).min(MAX_DESTINATION_COUNT) + 1) as f64;
        let share = load / share_count.min(max_share_count).max(MIN_SHARE_COUNT);
        let factor =
            if self.nodes.len() >= MIN_WIDE_NODE_COUNT && !has_wide_part { NARROW_SUSPENSION_FACTOR } else { 1.0 };
        let suspension_load = factor * self.get_suspension_load();
        let mut plans: BTreeMap<GroupId, LoadPlan> = BTreeMap::new();
        for _ in 0..MAX_DESTINATION_COUNT {
            let mut best_move: Option<(Move, usize, usize, usize)> = None;
            let mut sources = self.nodes[node].led_groups.clone();
            sources.sort_by(|&left, &right| self.groups[right].load.total_cmp(&self.groups[left].load));
            for &source in sources.iter().take(SOURCE_COUNT) {
                for (position, &candidate) in cool_nodes.iter().enumerate().rev().take(CANDIDATE_COUNT) {
                    if let Some(destination) = self.choose_destination(candidate)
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
}
