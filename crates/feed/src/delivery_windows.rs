//! Divides the memory of one node's deliveries among the groups that they wait for. It performs no I/O.
//!
//! Invariant: a group gets further bytes only while it holds no more than are free. Groups that do not answer therefore
//! leave as much to the others as each of them holds.

use coppicedb_protocol::{GroupError, GroupId};
use std::collections::BTreeMap;

/// The window of an owner whose deliveries succeed.
const MAX_WINDOW_BYTES: usize = 8 << 20;
const MIN_WINDOW_BYTES: usize = 64 << 10;
/// The size of a delivery after a failure. A delivery has at least one value.
pub(crate) const PROBE_BYTES: usize = MIN_WINDOW_BYTES / 4;

/// The bytes in flight to one owner. `limit_bytes` halves with each failure and doubles with each success.
#[derive(Clone, Copy, PartialEq)]
struct Window {
    used_bytes: usize,
    limit_bytes: usize,
}

const IDLE_WINDOW: Window = Window { used_bytes: 0, limit_bytes: MAX_WINDOW_BYTES };

pub(crate) struct DeliveryWindows {
    max_bytes: usize,
    used_bytes: usize,
    /// The reservations of the reads in flight, by the group of their queue.
    read_bytes: BTreeMap<GroupId, usize>,
    /// No value is [`IDLE_WINDOW`].
    windows: BTreeMap<GroupId, Window>,
}

impl DeliveryWindows {
    pub(crate) fn new(max_bytes: usize) -> Self {
        Self { max_bytes, used_bytes: 0, read_bytes: BTreeMap::new(), windows: BTreeMap::new() }
    }

    pub(crate) fn get_free_bytes(&self) -> usize {
        self.max_bytes.saturating_sub(self.used_bytes)
    }

    /// Returns whether a read of a queue of `group_id` can start.
    pub(crate) fn can_read(&self, group_id: GroupId) -> bool {
        self.read_bytes.get(&group_id).copied().unwrap_or(0) < self.get_free_bytes()
    }

    pub(crate) fn charge_read(&mut self, group_id: GroupId, size_bytes: usize) {
        self.used_bytes += size_bytes;
        *self.read_bytes.entry(group_id).or_default() += size_bytes;
    }

    pub(crate) fn release_read(&mut self, group_id: GroupId, size_bytes: usize) {
        self.used_bytes -= size_bytes;
        *self.read_bytes.entry(group_id).or_default() -= size_bytes;
    }

    /// Returns the most bytes of a further delivery to `owner`, from a queue that has `queue_bytes` in flight to it.
    /// One queue gets at most half of the window.
    pub(crate) fn compute_allowance(&self, owner: GroupId, queue_bytes: usize) -> usize {
        let Window { used_bytes, limit_bytes } = self.windows.get(&owner).copied().unwrap_or(IDLE_WINDOW);
        if used_bytes > self.get_free_bytes() || used_bytes + queue_bytes >= limit_bytes {
            return 0;
        }
        (limit_bytes / 4).min(self.get_free_bytes() / 2).max(PROBE_BYTES)
    }

    pub(crate) fn charge_delivery(&mut self, owner: GroupId, size_bytes: usize) {
        self.used_bytes += size_bytes;
        self.update_window(owner, |window| window.used_bytes += size_bytes);
    }

    pub(crate) fn release_delivery(&mut self, owner: GroupId, size_bytes: usize) {
        self.used_bytes -= size_bytes;
        self.update_window(owner, |window| window.used_bytes -= size_bytes);
    }

    /// Adjusts the window of `owner` to the `result` of a delivery.
    pub(crate) fn record_result(&mut self, owner: GroupId, result: &Result<(), GroupError>) {
        self.update_window(owner, |Window { limit_bytes, .. }| match result {
            Ok(()) => *limit_bytes = MAX_WINDOW_BYTES.min(*limit_bytes * 2),
            Err(GroupError::Redirect(_) | GroupError::TableDropped) => {}
            Err(_) => *limit_bytes = MIN_WINDOW_BYTES.max(*limit_bytes / 2),
        });
    }

    fn update_window(&mut self, owner: GroupId, update: impl FnOnce(&mut Window)) {
        let window = self.windows.entry(owner).or_insert(IDLE_WINDOW);
        update(window);
        if *window == IDLE_WINDOW {
            self.windows.remove(&owner);
        }
    }
}
