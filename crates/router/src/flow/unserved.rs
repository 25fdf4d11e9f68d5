//! Measures the load that a gateway holds back or refuses for each group, which the group's leader cannot see.

use coppicedb_protocol::{ClientRequest, GroupId, MonotonicTime, compute_load};
use rustc_hash::FxHashMap;
use std::time::Duration;

/// The time constant of the moving average.
const AVERAGING_TIME: Duration = Duration::from_millis(400);
/// A smaller load is forgotten.
const MIN_LOAD: f64 = 0.1;
/// Bounds the size of a report.
const MAX_LISTED_GROUP_COUNT: usize = 128;

/// For each group, the load of the requests that were queued or refused, minus that of those that have left the queue
/// to start. A queue of constant length thus counts only with its timeouts.
#[derive(Default)]
pub(super) struct UnservedLoads {
    /// Each group's load at the time of its last change. It is negative while a queue drains.
    by_group: FxHashMap<GroupId, (f64, MonotonicTime)>,
}

fn decay_load((load, changed_at): (f64, MonotonicTime), now: MonotonicTime) -> f64 {
    load * (-(now - changed_at).div_duration_f64(AVERAGING_TIME)).exp()
}

impl UnservedLoads {
    pub fn add_request(&mut self, group_id: GroupId, request: &ClientRequest, now: MonotonicTime) {
        self.change_load(group_id, request, 1.0, now);
    }

    pub fn remove_request(&mut self, group_id: GroupId, request: &ClientRequest, now: MonotonicTime) {
        self.change_load(group_id, request, -1.0, now);
    }

    fn change_load(&mut self, group_id: GroupId, request: &ClientRequest, count: f64, now: MonotonicTime) {
        let rate = count / AVERAGING_TIME.as_secs_f64();
        let is_write = matches!(request, ClientRequest::Write(..) | ClientRequest::Transaction(_));
        let change = if is_write { compute_load(rate, 0.0) } else { compute_load(0.0, rate) };
        let entry = self.by_group.entry(group_id).or_insert((0.0, now));
        *entry = (decay_load(*entry, now) + change, now);
    }

    /// Returns the groups with the highest loads.
    pub fn list_loads(&self, now: MonotonicTime) -> Vec<(GroupId, f32)> {
        let loads = self.by_group.iter().map(|(&group_id, &entry)| (group_id, decay_load(entry, now)));
        let mut loads = Vec::from_iter(loads.filter(|&(_, load)| load >= MIN_LOAD).map(|(id, load)| (id, load as f32)));
        loads.sort_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        loads.truncate(MAX_LISTED_GROUP_COUNT);
        loads
    }
}
