//! Keeps the leaves of a group within their limits: splits by heat and by size, promotion, and merges.
//!
//! A split or a merge is one log entry that changes leaf records only. No item moves and no request waits, because
//! items, intents and retry records are addressed by key.

mod hash_ranges;
mod heat;
mod ledger;
mod merge;
mod sequence;
mod size;
mod split;
mod split_key_scan;
mod traffic;
mod warm_tables;

pub(crate) use size::SizeSplitter;
pub(crate) use traffic::{Access, Traffic, find_hot_keys};

use crate::config::PartitionConfig;
use crate::group::Group;
use crate::timer::PeriodicTimer;
use coppicedb_model::TableId;
use coppicedb_protocol::{ClusterMap, ClusterSettings, LeaderContext, MonotonicTime, SplitLimits};
use std::time::Duration;
use warm_tables::WarmTableSpreader;

/// The period at which sizes that changed only slightly are stored, and cold leaves are merged.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);
/// A new leader first serves the requests that have waited for its election.
const RECOUNT_DELAY: Duration = Duration::from_secs(10);

/// Returns the limits at which a leaf of `table_id` splits in a group of `leaf_count` leaves. Each leaf takes memory, so
/// lower limits than the defaults apply only while the group has room.
fn select_split_limits(
    map: &ClusterMap,
    table_id: TableId,
    leaf_count: usize,
    config: &PartitionConfig,
) -> SplitLimits {
    let limits = map.get_split_limits(table_id);
    if leaf_count < config.max_leaf_count {
        return limits;
    }
    let default_limits = ClusterSettings::default().split_limits;
    SplitLimits {
        size_bytes: limits.size_bytes.max(default_limits.size_bytes),
        write_rate: limits.write_rate.max(default_limits.write_rate),
        read_rate: limits.read_rate.max(default_limits.read_rate),
    }
}

/// Decides when a group's leaves are checked for splits and merges.
#[derive(Default)]
pub(crate) struct Reshaper {
    heat_timer: PeriodicTimer,
    merge_timer: PeriodicTimer,
    /// From this time on, the leaves with an inherited usage are counted again.
    recount_at: Option<MonotonicTime>,
    spreader: WarmTableSpreader,
}

impl Reshaper {
    pub(crate) fn get_next_step(&self) -> MonotonicTime {
        self.heat_timer.get_due_time()
    }

    /// Returns [`coppicedb_protocol::GroupLoad::spread_version`].
    pub(crate) fn get_spread_version(&self) -> u64 {
        self.spreader.finished_version
    }

    pub(crate) fn reshape_tree(&mut self, context: &mut LeaderContext<'_>, group: &mut Group) {
        if self.heat_timer.restart_if_due(context.now, group.config.traffic_window) {
            group.size_splitter.schedule_step(context.now);
            group.tree.split_hot_leaves(context, &group.config);
            ledger::spread_ledger(context, group);
            self.spreader.spread_tables(context, group);
        }
        if self.merge_timer.restart_if_due(context.now, SAVE_INTERVAL.min(group.config.merge_delay)) {
            group.tree.save_changed_usage(context.store);
            if context.now >= *self.recount_at.get_or_insert(context.now + RECOUNT_DELAY) {
                size::schedule_recounts(context, &mut group.tree);
            }
            merge::merge_cold_leaves(context, group);
            merge::merge_departures(context, group);
        }
        group.size_splitter.run_due_step(context, &mut group.tree, &group.config);
    }
}
