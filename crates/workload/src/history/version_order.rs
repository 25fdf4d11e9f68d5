//! Recovers the order of the writes to each register from the lists that were read.
//!
//! Invariant: every read of a register is a prefix of its longest read, or an anomaly is reported.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;

use super::{Access, Anomaly, History, Outcome, RegisterId, WriteId};

/// What the reads of one register reveal.
#[derive(Default)]
pub(super) struct VersionOrder {
    /// The operation that wrote each element of the longest list.
    pub writers: Vec<usize>,
    /// At index `n`, the invocation time and index of the last-invoked read that returned at most `n` elements.
    latest_readers: Vec<Option<(u64, usize)>>,
    /// At index `n`, the earliest completion time of a read that returned at least `n` elements.
    earliest_observations_ns: Vec<u64>,
}

impl VersionOrder {
    /// Returns a read invoked after `time_ns` that lacks the element at `index`; `None` is an element in no list.
    pub fn find_later_reader_without(&self, index: Option<usize>, time_ns: u64) -> Option<usize> {
        let (invoked_at_ns, reader) = (*self.latest_readers.get(index.unwrap_or(self.writers.len()))?)?;
        (invoked_at_ns > time_ns).then_some(reader)
    }

    /// Returns whether a read proved, before `time_ns`, that the list has at least `length` elements.
    pub fn has_reached_length(&self, length: usize, time_ns: u64) -> bool {
        length == 0 || self.earliest_observations_ns.get(length).is_some_and(|&observed_ns| observed_ns < time_ns)
    }
}

/// The version orders of all registers that the history addresses.
pub(super) struct VersionOrders {
    pub registers: BTreeMap<RegisterId, VersionOrder>,
    /// The list index of each write that some read returned.
    pub write_indexes: FxHashMap<WriteId, usize>,
}

/// Builds the version orders. They are meaningful only if no anomaly is added.
pub(super) fn build_version_orders(history: &History, anomalies: &mut Vec<Anomaly>) -> VersionOrders {
    let mut appends = FxHashMap::default();
    let mut register_reads: BTreeMap<RegisterId, Vec<(usize, &[WriteId])>> = BTreeMap::new();
    for (operation, record) in history.operations.iter().enumerate() {
        for access in &record.accesses {
            let reads = register_reads.entry(access.get_register()).or_default();
            match *access {
                Access::Read { ref write_ids, .. } if record.outcome == Outcome::Acknowledged => {
                    reads.push((operation, write_ids));
                }
                Access::Append { register, write_id, .. } => {
                    let previous_append = appends.insert(write_id, (operation, register));
                    anomalies.extend(previous_append.map(|_| Anomaly::ReusedWriteId { operation, write_id }));
                }
                Access::Read { .. } | Access::Check { .. } => {}
            }
        }
    }

    let mut orders = VersionOrders { registers: BTreeMap::new(), write_indexes: FxHashMap::default() };
    for (register, reads) in register_reads {
        let (operation, longest_list) = reads.iter().copied().max_by_key(|(_, list)| list.len()).unwrap_or_default();
        if let Some(&(other_operation, _)) = reads.iter().find(|(_, list)| !longest_list.starts_with(list)) {
            anomalies.push(Anomaly::DivergingReads { operation, other_operation, register });
        }
        let mut order = index_read_times(history, &reads, longest_list.len());
        for (index, &write_id) in longest_list.iter().enumerate() {
            match appends.get(&write_id) {
                Some(&(writer, written_register)) if written_register == register => order.writers.push(writer),
                _ => anomalies.push(Anomaly::UnwrittenValue { operation, register, write_id }),
            }
            if orders.write_indexes.insert(write_id, index).is_some() {
                anomalies.push(Anomaly::DuplicatedWrite { operation, register, write_id });
            }
        }
        orders.registers.insert(register, order);
    }
    orders
}

fn index_read_times(history: &History, reads: &[(usize, &[WriteId])], max_length: usize) -> VersionOrder {
    let mut latest_readers = vec![None; max_length + 1];
    let mut earliest_ns = vec![u64::MAX; max_length + 1];
    for &(reader, list) in reads {
        let record = &history.operations[reader];
        latest_readers[list.len()] = latest_readers[list.len()].max(Some((record.invoked_at_ns, reader)));
        earliest_ns[list.len()] = earliest_ns[list.len()].min(record.completed_at_ns);
    }
    for length in 1..=max_length {
        latest_readers[length] = latest_readers[length].max(latest_readers[length - 1]);
    }
    for length in (0..max_length).rev() {
        earliest_ns[length] = earliest_ns[length].min(earliest_ns[length + 1]);
    }
    VersionOrder { writers: Vec::new(), latest_readers, earliest_observations_ns: earliest_ns }
}
