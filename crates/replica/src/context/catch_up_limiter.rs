//! Divides the node's `catch_up_bytes_per_second` equally among the groups that use it.

use crate::ReplicaConfig;
use coppicedb_protocol::NodeId;
use rustc_hash::FxHashMap;

#[derive(Default)]
pub(crate) struct CatchUpLimiter {
    /// The nodes whose catch-up was limited recently, each with the ticks until it counts as caught up.
    limited_nodes: FxHashMap<NodeId, u32>,
    /// The groups that had exhausted their share at the previous tick.
    previous_group_count: usize,
    /// The same at the current tick, so far.
    current_group_count: usize,
}

impl CatchUpLimiter {
    /// Returns one group's bytes for this tick. `was_exhausted` tells whether it has used all of its previous share.
    pub fn take_share(&mut self, config: &ReplicaConfig, was_exhausted: bool) -> usize {
        self.current_group_count += usize::from(was_exhausted);
        let tick_bytes = config.catch_up_bytes_per_second as f64 * config.heartbeat_interval.as_secs_f64();
        (tick_bytes as usize / self.previous_group_count.max(1)).max(1)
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
