//! The dependency graph of a history.
//!
//! Invariant: its size is linear in the history. A many-to-many relation passes through connector nodes, which stand
//! for no operation; real-time order is one chain of connectors, sorted by completion time.

use std::collections::VecDeque;

use petgraph::algo::kosaraju_scc;
use petgraph::graph::{DiGraph, NodeIndex};
use petgraph::visit::EdgeRef;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{CycleStep, Dependency, History, Outcome};

pub(super) type Node = NodeIndex;

/// A node's weight is the index of its operation, or `None` for a connector.
#[derive(Default)]
pub(super) struct DependencyGraph(DiGraph<Option<usize>, Dependency>);

impl DependencyGraph {
    pub fn add_operation(&mut self, operation: usize) -> Node {
        self.0.add_node(Some(operation))
    }

    pub fn add_connector(&mut self) -> Node {
        self.0.add_node(None)
    }

    pub fn add_dependency(&mut self, earlier: Node, later: Node, dependency: Dependency) {
        self.0.add_edge(earlier, later, dependency);
    }

    /// Orders each operation after all that were answered before its invocation.
    pub fn add_real_time_order(&mut self, history: &History) {
        let nodes: Vec<_> =
            self.0.node_indices().filter_map(|node| Some((node, &history.operations[self.0[node]?]))).collect();
        let mut completions: Vec<(u64, Node)> = nodes
            .iter()
            .filter(|(_, record)| !matches!(record.outcome, Outcome::TimedOut | Outcome::Unknown))
            .map(|(node, record)| (record.completed_at_ns, *node))
            .collect();
        completions.sort_unstable();
        let mut chain: Vec<Node> = Vec::with_capacity(completions.len());
        for &(_, node) in &completions {
            let connector = self.add_connector();
            self.add_dependency(node, connector, Dependency::RealTime);
            if let Some(&previous) = chain.last() {
                self.add_dependency(previous, connector, Dependency::RealTime);
            }
            chain.push(connector);
        }
        for (node, record) in nodes {
            let earlier_count = completions.partition_point(|&(time_ns, _)| time_ns < record.invoked_at_ns);
            if let Some(&connector) = chain[..earlier_count].last() {
                self.add_dependency(connector, node, Dependency::RealTime);
            }
        }
    }

    /// Returns one cycle of each strongly connected component.
    pub fn find_cycles(&self) -> Vec<Vec<CycleStep>> {
        let components = kosaraju_scc(&self.0);
        components.iter().filter(|nodes| nodes.len() > 1).filter_map(|nodes| self.find_cycle(nodes)).collect()
    }

    /// Searches breadth-first, so that the reported cycle is short.
    fn find_cycle(&self, component: &[Node]) -> Option<Vec<CycleStep>> {
        let members: FxHashSet<Node> = component.iter().copied().collect();
        let start = component.iter().copied().filter(|&node| self.0[node].is_some()).min()?;
        let mut predecessors = FxHashMap::default();
        let mut queue = VecDeque::from([start]);
        while !predecessors.contains_key(&start) {
            let node = queue.pop_front()?;
            for edge in self.0.edges(node).filter(|edge| members.contains(&edge.target())) {
                predecessors.entry(edge.target()).or_insert_with(|| {
                    queue.push_back(edge.target());
                    (node, *edge.weight())
                });
            }
        }
        let mut steps = Vec::new();
        let mut node = start;
        loop {
            let (predecessor, precedes_by) = predecessors[&node];
            steps.extend(self.0[predecessor].map(|operation| CycleStep { operation, precedes_by }));
            node = predecessor;
            if node == start {
                steps.reverse();
                return Some(steps);
            }
        }
    }
}
