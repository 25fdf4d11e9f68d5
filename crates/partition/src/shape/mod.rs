//! Keeps the leaves of a group within their limits: splits by heat and by size, promotion, and merges.
//!
//! A split or a merge is one log entry that changes leaf records only. No item moves and no request waits, because
//! items, intents and retry records are addressed by key.

mod heat;
mod ledger;
mod merge;
mod size;
mod split;
mod split_key_scan;
mod traffic;

pub(crate) use size::SizeSplitter;
pub(crate) use traffic::{Access, Traffic, find_hot_keys};

use crate::leader::PartitionLeader;
use coppicedb_protocol::LeaderContext;
use std::time::Duration;

/// The period at which sizes that changed only slightly are stored, and cold leaves are merged.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

impl PartitionLeader {
    pub(crate) fn reshape_tree(&mut self, context: &mut LeaderContext<'_>) {
        if self.heat_timer.restart_if_due(context.now, self.config.traffic_window) {
            self.size_splitter.schedule_step(context.now);
            self.tree.split_hot_leaves(context, self.config.traffic_window);
            self.spread_ledger(context);
        }
        if self.merge_timer.restart_if_due(context.now, SAVE_INTERVAL.min(self.config.merge_delay)) {
            self.tree.save_changed_usage(context.store);
            self.merge_cold_leaves(context);
            self.merge_departures(context);
        }
        self.size_splitter.run_due_step(context, &mut self.tree, self.config.chunk_size_bytes);
    }
}
