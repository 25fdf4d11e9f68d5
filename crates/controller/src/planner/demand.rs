//! Estimates the load that all gateways together hold back or refuse for each group.
//!
//! The nodes of a large cluster report only every few seconds, so the latest reports serve as a sample of all gateways.
//! See `journal/decisions/864-spreading-by-demand.md`.

use coppicedb_protocol::{GroupId, MonotonicTime};
use rustc_hash::FxHashMap;
use std::{collections::VecDeque, time::Duration};

/// The sample holds the reports of this long before the latest one. Each node of a small cluster has one in it.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);

/// The unserved loads in the latest reports.
#[derive(Clone, Debug, Default)]
pub struct DemandSample {
    /// The oldest first.
    reports: VecDeque<(MonotonicTime, Vec<(GroupId, f32)>)>,
}

impl DemandSample {
    /// Adds the result of one node's [`crate::LocalNode::list_unserved_loads`].
    pub fn add_report(&mut self, now: MonotonicTime, loads: Vec<(GroupId, f32)>) {
        while self.reports.pop_front_if(|(reported_at, _)| now - *reported_at > SAMPLE_DURATION).is_some() {}
        self.reports.push_back((now, loads));
    }

    pub(super) fn estimate_unserved_loads(&self, gateway_count: usize) -> FxHashMap<GroupId, f64> {
        let weight = gateway_count as f64 / self.reports.len().max(1) as f64;
        let mut loads = FxHashMap::default();
        for &(group_id, load) in self.reports.iter().flat_map(|(_, loads)| loads) {
            *loads.entry(group_id).or_default() += weight * f64::from(load);
        }
        loads
    }
}
