//! Checks a history for strict serializability, in time O(n log n) for a history of size n.
//!
//! Invariant: every reported anomaly is real. A dependency is added only if it holds in every serial order that
//! explains the history, so an operation with an unknown outcome counts only once a read shows one of its writes.

use std::collections::{BTreeMap, BTreeSet};

use super::graph::{DependencyGraph, Node};
use super::version_order::{VersionOrders, build_version_orders};
use super::{Access, Anomaly, Dependency, History, Operation, OperationKind, Outcome, RegisterId};

/// Returns the anomalies of `history`; none means that it is correct.
///
/// The checks run in three stages: lists, single writes, dependency cycles. The first stage that finds an anomaly
/// ends the check, because the later ones would report the same fault less precisely.
pub fn check_history(history: &History) -> Vec<Anomaly> {
    let mut anomalies = Vec::new();
    let orders = build_version_orders(history, &mut anomalies);
    if anomalies.is_empty() {
        check_writes(history, &orders, &mut anomalies);
    }
    if anomalies.is_empty() {
        check_dependencies(history, &orders, &mut anomalies);
    }
    anomalies
}

/// Compares each write's outcome with the reads of its register.
fn check_writes(history: &History, orders: &VersionOrders, anomalies: &mut Vec<Anomaly>) {
    for (operation, record) in history.operations.iter().enumerate() {
        for access in &record.accesses {
            let Access::Append { register, write_id, .. } = *access else { continue };
            let index = orders.write_indexes.get(&write_id).copied();
            let later_reader = orders.registers[&register].find_later_reader_without(index, record.completed_at_ns);
            anomalies.push(match (record.outcome, index, later_reader) {
                (Outcome::Refused | Outcome::ConditionFailed { .. }, Some(_), _) => {
                    Anomaly::RefusedWriteApplied { operation, register }
                }
                (Outcome::Acknowledged, None, Some(reader)) => Anomaly::LostWrite { operation, register, reader },
                (Outcome::Acknowledged, Some(_), Some(reader)) => Anomaly::StaleRead { operation, register, reader },
                (Outcome::TimedOut, Some(_), Some(reader)) => Anomaly::LateWrite { operation, register, reader },
                _ => continue,
            });
        }
    }
}

/// An operation that saw, or required, a list of exactly `length` elements.
struct Observation {
    operation: usize,
    node: Node,
    length: usize,
}

/// The graph nodes that touch one register.
#[derive(Default)]
struct RegisterNodes {
    /// The writers whose list index is known, from a read or from their own condition.
    indexed_writers: BTreeMap<usize, Node>,
    /// The applied, unconditional writers that no read shows. They follow every element that was read.
    unread_writers: BTreeSet<Node>,
    /// The number of appends that no read shows, but that are or may be applied.
    possible_unread_count: usize,
    observations: Vec<Observation>,
    /// Conditions that failed, with the length that the list did not have.
    failed_conditions: Vec<Observation>,
}

struct GraphBuilder<'a> {
    orders: &'a VersionOrders,
    graph: DependencyGraph,
    registers: BTreeMap<RegisterId, RegisterNodes>,
    anomalies: &'a mut Vec<Anomaly>,
}

fn check_dependencies(history: &History, orders: &VersionOrders, anomalies: &mut Vec<Anomaly>) {
    let mut builder = GraphBuilder { orders, graph: DependencyGraph::default(), registers: BTreeMap::new(), anomalies };
    for (operation, record) in history.operations.iter().enumerate() {
        match record.outcome {
            Outcome::Refused => {}
            Outcome::ConditionFailed { access_index } => builder.add_failed_condition(operation, record, access_index),
            Outcome::Acknowledged | Outcome::TimedOut | Outcome::Unknown => {
                let atomic_size = if record.kind == OperationKind::Query { 1 } else { record.accesses.len().max(1) };
                for accesses in record.accesses.chunks(atomic_size) {
                    builder.add_atomic_accesses(operation, record.outcome == Outcome::Acknowledged, accesses);
                }
            }
        }
    }
    for (register, nodes) in std::mem::take(&mut builder.registers) {
        builder.add_register_dependencies(register, &nodes);
    }
    builder.graph.add_real_time_order(history);
    builder.anomalies.extend(builder.graph.find_cycles().into_iter().map(|steps| Anomaly::Cycle { steps }));
}

impl GraphBuilder<'_> {
    /// A failed condition proves that the list was longer only if it cannot have been shorter.
    fn add_failed_condition(&mut self, operation: usize, record: &Operation, access_index: usize) {
        let Some(access) = record.accesses.get(access_index) else { return };
        let (register, Some(length)) = (access.get_register(), access.get_expected_length()) else { return };
        if self.orders.registers[&register].has_reached_length(length, record.invoked_at_ns) {
            let node = self.graph.add_operation(operation);
            self.registers.entry(register).or_default().failed_conditions.push(Observation { operation, node, length });
        }
    }

    fn add_atomic_accesses(&mut self, operation: usize, is_acknowledged: bool, accesses: &[Access]) {
        let write_indexes = &self.orders.write_indexes;
        let mut is_applied = is_acknowledged;
        for access in accesses {
            match access {
                Access::Append { write_id, .. } if write_indexes.contains_key(write_id) => is_applied = true,
                Access::Append { register, .. } => {
                    self.registers.entry(*register).or_default().possible_unread_count += 1;
                }
                Access::Read { .. } | Access::Check { .. } => {}
            }
        }
        if !is_applied {
            return;
        }
        let node = self.graph.add_operation(operation);
        for access in accesses {
            let register = access.get_register();
            let nodes = self.registers.entry(register).or_default();
            let observed_length = match access {
                Access::Read { write_ids, .. } => is_acknowledged.then_some(write_ids.len()),
                Access::Append { .. } | Access::Check { .. } => access.get_expected_length(),
            };
            nodes.observations.extend(observed_length.map(|length| Observation { operation, node, length }));
            let Access::Append { write_id, .. } = access else { continue };
            let read_index = write_indexes.get(write_id).copied();
            let Some(length) = observed_length.or(read_index) else {
                nodes.unread_writers.insert(node);
                continue;
            };
            let is_index_possible = match read_index {
                Some(index) => index == length,
                None => length >= self.orders.registers[&register].writers.len(),
            };
            if !is_index_possible || nodes.indexed_writers.insert(length, node).is_some() {
                self.anomalies.push(Anomaly::ConditionIgnored { operation, register, length });
            }
        }
    }

    fn add_register_dependencies(&mut self, register: RegisterId, nodes: &RegisterNodes) {
        let read_length = self.orders.registers[&register].writers.len();
        let max_length = read_length + nodes.possible_unread_count;
        let writers = &nodes.indexed_writers;
        let graph = &mut self.graph;
        for (&earlier, &later) in writers.values().zip(writers.values().skip(1)) {
            graph.add_dependency(earlier, later, Dependency::WriteWrite(register));
        }
        let end_of_read_list = graph.add_connector();
        if let Some((_, &last_writer)) = writers.range(..read_length).next_back() {
            graph.add_dependency(last_writer, end_of_read_list, Dependency::WriteWrite(register));
        }
        for &writer in &nodes.unread_writers {
            graph.add_dependency(end_of_read_list, writer, Dependency::WriteWrite(register));
        }
        for &Observation { operation, node, length } in &nodes.observations {
            if length > max_length {
                self.anomalies.push(Anomaly::ConditionIgnored { operation, register, length });
            }
            if let Some((_, &writer)) = writers.range(..length).next_back() {
                graph.add_dependency(writer, node, Dependency::WriteRead(register));
            }
            if let Some((_, &writer)) = writers.range(length..).next().filter(|&(_, &writer)| writer != node) {
                graph.add_dependency(node, writer, Dependency::ReadWrite(register));
            }
            // A node that reads the register and appends to it would otherwise precede itself.
            if length == read_length && !nodes.unread_writers.contains(&node) {
                graph.add_dependency(node, end_of_read_list, Dependency::ReadWrite(register));
            }
        }
        for &Observation { operation, node, length } in &nodes.failed_conditions {
            if let Some(&writer) = writers.get(&length) {
                graph.add_dependency(writer, node, Dependency::WriteRead(register));
            } else if length >= max_length {
                self.anomalies.push(Anomaly::FalseConditionFailure { operation, register, length });
            }
        }
    }
}
