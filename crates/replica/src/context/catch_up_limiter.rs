//! Divides the node's `catch_up_bytes_per_second` equally among the groups that use it, and charges old entries to
//! the budget of its process.

use crate::ReplicaConfig;
use coppicedb_budget::{JobKind, Step};
use coppicedb_protocol::{MonotonicTime, NodeId};
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct CatchUpLimiter {
    /// The nodes whose catch-up was limited recently, each with the ticks until it counts as caught up.
    limited_nodes: FxHashMap<NodeId, u32>,
    /// The groups that had exhausted their share at the previous tick.
    previous_group_count: usize,
    /// The same at the current tick, so far.
    current_group_count: usize,
    /// The end of the last pause that the budget has asked for.
    paused_until: MonotonicTime,
}

impl CatchUpLimiter {
    /// Returns one group's bytes for this tick. `was_exhausted` tells whether it has used all of its previous share.
    pub fn take_share(&mut self, config: &ReplicaConfig, was_exhausted: bool) -> usize {
        self.current_group_count += usize::from(was_exhausted);
        (config.compute_catch_up_tick_bytes() / self.previous_group_count.max(1)).max(1)
    }

    /// Charges entries that were sent or received. A pause can span two heartbeats, so that a leader learns of it.
    pub fn charge_entries(&mut self, config: &ReplicaConfig, kind: JobKind, size_bytes: usize, now: MonotonicTime) {
        let step = Step::from_bytes(kind, size_bytes as u64);
        let pause = config.budget.charge_step(step, 2 * config.heartbeat_interval, now.into());
        self.paused_until = self.paused_until.max(now + pause);
    }

    /// Returns whether catch-up has used its part of the budget, and so must keep to its minimum rate.
    pub fn is_paused(&self, now: MonotonicTime) -> bool {
        now < self.paused_until
    }

    pub fn mark_limited(&mut self, node_id: NodeId, tick_count: u32) {
        self.limited_nodes.insert(node_id, tick_count);
    }

    pub fn is_limited(&self, node_id: NodeId) -> bool {
        self.limited_nodes.contains_key(&node_id)
    }

    pub fn handle_tick(&mut self) {
        self.previous_group_count = std::mem::take(&mut self.current_group_count);
        self.limited_nodes.retain(|_, remaining_ticks| {
            *remaining_ticks -= 1;
            *remaining_ticks > 0
        });
    }
}
