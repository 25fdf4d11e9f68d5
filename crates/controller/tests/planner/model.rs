//! A model of a cluster that executes plans: replicas move in one step, and leaves split and migrate in time.

use coppicedb_controller::planner::*;
use coppicedb_protocol::*;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

pub const STEP: Duration = Duration::from_millis(100);
const MIGRATION_TIME: Duration = Duration::from_millis(600);
/// Rates are measured over a second and reported twice a second.
const REPORT_STEP_COUNT: u64 = 5;
const RATE_STEP_COUNT: usize = 10;
/// As in the partition crate's selection of leaves.
const OVERSHOOT_FACTOR: f64 = 1.3;

#[derive(Clone, Copy)]
pub struct Leaf {
    pub write_rate: f64,
    pub size_bytes: u64,
    /// Marks the descendants of one leaf, whose rates a test can then change.
    pub is_viral: bool,
    /// It is false for a single item.
    pub is_divisible: bool,
    migration: Option<(GroupId, MonotonicTime)>,
}

impl Leaf {
    pub fn new(write_rate: f64, size_bytes: u64) -> Self {
        Self { write_rate, size_bytes, is_viral: false, is_divisible: true, migration: None }
    }

    fn split_leaf(self, child_rate: f64, rng: &mut fastrand::Rng) -> Vec<Self> {
        let weights: Vec<f64> =
            (0..(self.write_rate / child_rate).max(2.0) as usize).map(|_| 0.5 + rng.f64()).collect();
        let total = weights.iter().sum::<f64>();
        let size_bytes = self.size_bytes / weights.len() as u64;
        let build_child =
            |weight| Self { write_rate: self.write_rate * weight / total, size_bytes, migration: None, ..self };
        weights.iter().map(build_child).collect()
    }
}

fn iterate_rates(leaves: &[Leaf], is_migrating: bool) -> impl Iterator<Item = f64> {
    leaves.iter().filter(move |leaf| leaf.migration.is_some() == is_migrating).map(|leaf| leaf.write_rate)
}

/// What a group is told to move to one destination.
#[derive(Clone, Copy)]
enum Amount {
    Load { load: f64, is_urgent: bool },
    Bytes(u64),
}

pub struct Model {
    pub rng: fastrand::Rng,
    pub map: ClusterMap,
    pub observations: Observations,
    pub now: MonotonicTime,
    pub leaves: BTreeMap<GroupId, Vec<Leaf>>,
    /// The relative error of each reported rate.
    pub rate_noise: f64,
    pub copied_replica_count: usize,
    pub max_parallel_copy_count: usize,
    pub migrated_leaf_count: usize,
    rate_history: BTreeMap<GroupId, Vec<f64>>,
    balancer: LoadBalancer,
}

impl Model {
    /// Creates a cluster whose only group is the controller, on one node.
    pub fn new(seed: u64, node_count: usize, zone_count: usize) -> Self {
        let mut model = Self {
            rng: fastrand::Rng::with_seed(seed),
            map: ClusterMap::default(),
            observations: Observations::default(),
            now: MonotonicTime(0),
            leaves: BTreeMap::new(),
            rate_noise: 0.0,
            copied_replica_count: 0,
            max_parallel_copy_count: 0,
            migrated_leaf_count: 0,
            rate_history: BTreeMap::new(),
            balancer: LoadBalancer::default(),
        };
        model.add_nodes(node_count, zone_count);
        model.add_group(model.map.nodes.keys().take(1).copied().collect());
        model
    }

    pub fn add_nodes(&mut self, node_count: usize, zone_count: usize) -> Vec<NodeId> {
        let indexes = self.map.nodes.len()..self.map.nodes.len() + node_count;
        let add_node = |index| {
            let id = NodeId(self.rng.u64(1..1 << 40));
            let node = NodeRecord {
                peer_address: format!("host{index}:7000").into(),
                api_url: format!("http://host{index}:8000"),
                machine: format!("host{index}"),
                zone: format!("zone{}", index % zone_count),
                thread_count: 2,
                ..NodeRecord::from_id(id)
            };
            self.map.nodes.insert(id, node);
            self.observations.nodes.insert(id, NodeObservation::default());
            id
        };
        indexes.map(add_node).collect()
    }

    fn add_group(&mut self, members: Vec<NodeId>) {
        let id = GroupId(self.map.groups.len() as u32);
        self.map.groups.insert(id, GroupRecord { id, target_members: members.clone(), members, is_active: true });
        self.observations.groups.insert(id, GroupObservation { is_healthy: true, ..Default::default() });
    }

    pub fn set_state(&mut self, node_id: NodeId, state: NodeState, is_lost: bool) {
        self.map.nodes.get_mut(&node_id).unwrap().state = state;
        self.observations.nodes.get_mut(&node_id).unwrap().is_lost = is_lost;
    }

    pub fn list_data_groups(&self) -> impl Iterator<Item = &GroupRecord> {
        self.map.groups.values().skip(1)
    }

    /// Plans and executes until there is no move, and returns the number of rounds.
    pub fn converge_placement(&mut self) -> usize {
        (0..500).find(|_| !self.run_placement_round()).expect("placement converges")
    }

    /// Plans once, and finishes about half of the replica moves in progress. Returns false if there is no move.
    pub fn run_placement_round(&mut self) -> bool {
        let moves = plan_placement(&self.map, &self.observations);
        let is_alive = |map: &ClusterMap, id: &NodeId| map.nodes[id].state != NodeState::Down;
        let is_reached = |group: &GroupRecord| group.members == group.target_members;
        if moves.is_empty() && self.map.groups.values().all(is_reached) {
            return false;
        }
        for placement_move in moves {
            match placement_move {
                PlacementMove::CreateGroup { target_members } => self.add_group(target_members),
                PlacementMove::SetTarget { group_id, target_members } => {
                    self.map.groups.get_mut(&group_id).unwrap().target_members = target_members;
                }
            }
        }
        let mut copy_counts: BTreeMap<NodeId, usize> = BTreeMap::new();
        for mut group in self.map.groups.clone().into_values() {
            let added = group.target_members.iter().filter(|id| !group.members.contains(id));
            added.clone().for_each(|&id| *copy_counts.entry(id).or_default() += 1);
            if self.rng.bool() {
                self.copied_replica_count += added.count();
                group.members.clone_from(&group.target_members);
            }
            let is_healthy = group.members.iter().all(|id| is_alive(&self.map, id));
            self.observations.groups.get_mut(&group.id).unwrap().is_healthy = is_healthy;
            self.map.groups.insert(group.id, group);
        }
        self.max_parallel_copy_count = copy_counts.into_values().fold(self.max_parallel_copy_count, usize::max);
        true
    }

    /// Returns the lowest and highest value of a count over the nodes that are up.
    pub fn find_count_range(&self, list_nodes: impl Fn(&GroupRecord) -> &[NodeId]) -> (usize, usize) {
        let up_nodes = self.map.nodes.values().filter(|node| node.can_receive_replicas());
        let mut counts: BTreeMap<NodeId, usize> = up_nodes.map(|node| (node.id, 0)).collect();
        for &node_id in self.list_data_groups().flat_map(list_nodes) {
            counts.entry(node_id).and_modify(|count| *count += 1);
        }
        (*counts.values().min().unwrap(), *counts.values().max().unwrap())
    }

    pub fn find_max_peer_count(&self) -> usize {
        let mut peers: BTreeMap<NodeId, BTreeSet<NodeId>> = BTreeMap::new();
        for group in self.list_data_groups() {
            group.members.iter().for_each(|&node_id| peers.entry(node_id).or_default().extend(&group.members));
        }
        peers.values().map(|peers| peers.len() - 1).max().unwrap()
    }

    /// Returns the highest node load as a multiple of the mean. A write costs 0.4 on a follower.
    pub fn compute_imbalance(&self) -> f64 {
        self.compute_weighted_imbalance(0.4)
    }

    /// Returns the highest load that a node leads, as a multiple of the mean.
    pub fn compute_led_imbalance(&self) -> f64 {
        self.compute_weighted_imbalance(0.0)
    }

    fn compute_weighted_imbalance(&self, follower_cost: f64) -> f64 {
        let mut loads: BTreeMap<NodeId, f64> = BTreeMap::new();
        for (group_id, leaves) in &self.leaves {
            let write_rate: f64 = leaves.iter().map(|leaf| leaf.write_rate).sum();
            for (position, &node_id) in self.map.groups[group_id].members.iter().enumerate() {
                *loads.entry(node_id).or_default() += write_rate * if position == 0 { 1.0 } else { follower_cost };
            }
        }
        loads.values().copied().fold(0.0, f64::max) * self.map.nodes.len() as f64 / loads.values().sum::<f64>()
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.now = self.now + STEP;
            self.advance_leaves();
            self.report_loads();
            for (source, command) in self.balancer.plan_moves(self.now, &self.map, &self.observations) {
                self.execute_command(source, &command);
            }
        }
    }

    fn advance_leaves(&mut self) {
        let mut arrivals = Vec::new();
        for leaves in self.leaves.values_mut() {
            arrivals.extend(leaves.extract_if(.., |leaf| leaf.migration.is_some_and(|(_, end)| self.now >= end)));
            let hot_leaves: Vec<_> =
                leaves.extract_if(.., |leaf| leaf.is_divisible && leaf.write_rate > 500.0).collect();
            leaves.extend(hot_leaves.into_iter().flat_map(|leaf| leaf.split_leaf(250.0, &mut self.rng)));
        }
        self.migrated_leaf_count += arrivals.len();
        for leaf in arrivals {
            self.leaves.entry(leaf.migration.unwrap().0).or_default().push(Leaf { migration: None, ..leaf });
        }
    }

    fn report_loads(&mut self) {
        let step = self.now.0 / STEP.as_nanos() as u64;
        let is_reporting = |node_id: NodeId| (node_id.0 + step).is_multiple_of(REPORT_STEP_COUNT);
        let destinations: BTreeSet<_> = self.leaves.values().flatten().filter_map(|l| Some(l.migration?.0)).collect();
        for group in self.map.groups.values() {
            let leaves = self.leaves.get(&group.id).map_or(&[][..], Vec::as_slice);
            let history = self.rate_history.entry(group.id).or_insert(vec![0.0; RATE_STEP_COUNT]);
            history[step as usize % RATE_STEP_COUNT] = leaves.iter().map(|leaf| leaf.write_rate).sum();
            if is_reporting(group.members[0]) {
                let error = 1.0 + self.rate_noise * (2.0 * self.rng.f64() - 1.0);
                self.observations.groups.get_mut(&group.id).unwrap().load = GroupLoad {
                    write_rate: error * history.iter().sum::<f64>() / RATE_STEP_COUNT as f64,
                    outgoing_load: error * iterate_rates(leaves, true).sum::<f64>(),
                    max_leaf_load: iterate_rates(leaves, false).fold(0.0, f64::max),
                    size_bytes: leaves.iter().map(|leaf| leaf.size_bytes).sum(),
                    leaf_count: leaves.len() as u32,
                    migration_count: u32::from(destinations.contains(&group.id))
                        + leaves.iter().filter(|leaf| leaf.migration.is_some()).count() as u32,
                    ..GroupLoad::default()
                };
            }
        }
        for (_, node) in self.observations.nodes.iter_mut().filter(|(node_id, _)| is_reporting(**node_id)) {
            node.reported_at = self.now;
        }
    }

    fn execute_command(&mut self, source: GroupId, command: &GroupCommand) {
        match *command {
            GroupCommand::MoveLoad(ref plan) => {
                let sum_load = |model: &mut Self| iterate_rates(model.leaves.entry(source).or_default(), false).sum();
                let initial_load = sum_load(self);
                for (index, &(destination, planned_load)) in plan.moves.iter().enumerate() {
                    let load = plan.compute_move_load(index, initial_load, sum_load(self));
                    if load > (OVERSHOOT_FACTOR - 1.0) * planned_load {
                        self.start_migrations(source, destination, Amount::Load { load, is_urgent: plan.is_urgent });
                    }
                }
            }
            GroupCommand::MoveBytes { destination, size_bytes } => {
                self.start_migrations(source, destination, Amount::Bytes(size_bytes));
            }
            _ => panic!("unexpected command {command:?}"),
        }
    }

    /// Takes leaves, the hottest or the coldest first, while they fit the requested amount. If too few fit an urgent
    /// move, one splits first.
    fn start_migrations(&mut self, source: GroupId, destination: GroupId, amount: Amount) {
        let leaves = self.leaves.entry(source).or_default();
        let sort_leaves =
            |leaves: &mut [Leaf]| leaves.sort_by(|left, right| right.write_rate.total_cmp(&left.write_rate));
        sort_leaves(leaves);
        if let Amount::Load { load, is_urgent: true } = amount {
            let fits = |leaf: &Leaf| leaf.write_rate <= OVERSHOOT_FACTOR * load;
            let fitting_leaves = leaves.iter().filter(|leaf| leaf.migration.is_none() && fits(leaf));
            let can_split =
                |leaf: &Leaf| leaf.migration.is_none() && leaf.is_divisible && leaf.write_rate > 500.0 / 3.0;
            if fitting_leaves.map(|leaf| leaf.write_rate).sum::<f64>() < load / 2.0
                && let Some(index) = leaves.iter().position(|leaf| can_split(leaf) && !fits(leaf))
            {
                let children = leaves.remove(index).split_leaf(100.0, &mut self.rng);
                leaves.extend(children);
                sort_leaves(leaves);
            }
        }
        let (mut remainder, get_amount): (_, fn(&Leaf) -> f64) = match amount {
            Amount::Load { load, .. } => (load, |leaf| leaf.write_rate),
            Amount::Bytes(size_bytes) => {
                leaves.reverse();
                (size_bytes as f64, |leaf| leaf.size_bytes as f64)
            }
        };
        let slowdown = if matches!(amount, Amount::Load { is_urgent: false, .. }) { 4 } else { 1 };
        for leaf in leaves.iter_mut().filter(|leaf| leaf.migration.is_none()) {
            if get_amount(leaf) > 0.0 && get_amount(leaf) <= OVERSHOOT_FACTOR * remainder {
                remainder -= get_amount(leaf);
                leaf.migration = Some((destination, self.now + MIGRATION_TIME * slowdown));
            }
        }
    }
}
