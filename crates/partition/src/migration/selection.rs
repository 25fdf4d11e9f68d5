//! Chooses the leaves that carry out the controller's instruction to move load or bytes.
//!
//! Adjacent leaves migrate together, which costs one pass over the retry records and leaves one route.

use super::MigrationSource;
use super::cold_ranges::HeatThreshold;
use super::source::Outgoing;
use crate::inspection::measure_leaves;
use crate::tree::Leaf;
use coppicedb_model::KeyRange;
use coppicedb_protocol::{GroupId, LeaderContext, LoadPlan, get_encoded_bytes};
use std::time::Duration;

const MAX_RUN_COUNT: usize = 6;
/// A run ends at this size, so that its load moves within seconds.
const MAX_RUN_BYTES: u64 = 64 << 20;
/// The leaf records of a run take at most this fraction of a handoff, which leaves room for splits and for intents.
const HANDOFF_DIVISOR: usize = 4;
/// No further run starts while this much is migrating, so that copying leaves room for requests.
const MAX_MIGRATING_BYTES: u64 = 128 << 20;
/// A move may miss its amount by this fraction. More precision would cost a migration of cold leaves for each remainder.
const TOLERANCE: f64 = 0.3;
/// The successive splits for one plan. The first can be a promotion, which leaves the load in one leaf.
const MAX_SPLIT_COUNT: usize = 2;
/// A plan with more destinations expects far more load than it has measured, so its parts may be small enough to be cold.
const MAX_NARROW_PLAN_WIDTH: usize = 32;
/// A leaf is similar to the first of a run if it has this fraction of its score.
const SIMILAR_FRACTION: f64 = 0.5;
/// A leaf stays this long after a migration, until its group's report shows it.
const MIN_RESIDENCE: Duration = Duration::from_millis(600);
/// A migration yields to a new plan once its load has this multiple of both its first load and the write limit. The load
/// must multiply again before the next migration of those leaves yields, so some migration ends.
const OUTGROWN_FACTOR: f64 = 3.0;
/// A younger migration usually ends before a new plan could start.
const MIN_OUTGROWN_AGE: Duration = Duration::from_secs(2);
/// The fixed cost of a migration, expressed as bytes to copy.
pub(super) const OVERHEAD_BYTES: f64 = (4 << 20) as f64;

fn get_leaf_load(leaf: &Leaf) -> f64 {
    leaf.traffic.get_load()
}

pub(super) fn compute_load_per_byte(leaf: &Leaf) -> f64 {
    get_leaf_load(leaf) / (leaf.get_size_bytes() as f64 + OVERHEAD_BYTES)
}

impl MigrationSource<'_> {
    pub(crate) fn move_load(&mut self, context: &mut LeaderContext<'_>, plan: &LoadPlan) -> Result<String, String> {
        // No request is redirected before all migrations have ended, so further ones would delay the next round.
        if self.migrations.suspension.is_active() {
            return Err(format!("group_id={} is suspended until its migrations have ended", self.group_id));
        }
        let is_slowed = !plan.is_urgent && (self.migrations.pacer.is_slowed || self.migrations.outgoing.is_empty());
        let initial_load = measure_leaves(self.tree, self.migrations).get_remaining_load();
        let mut result = Err(format!("group_id={} has only load={initial_load:.0} left", self.group_id));
        let (mut threshold, mut returned_load) = (HeatThreshold::default(), 0.0);
        if plan.is_urgent && !plan.moves.is_empty() {
            self.split_until_leaves_fit(context, plan.compute_excess(initial_load), plan.moves.len());
            let max_leaf_load = (1.0 + TOLERANCE) * plan.compute_move_load(0, initial_load, initial_load);
            let split_load = measure_leaves(self.tree, self.migrations).get_remaining_load();
            threshold = self.prioritize_hot_leaves(context, initial_load, max_leaf_load);
            // The load of the aborted migrations is no part of the plan.
            returned_load = measure_leaves(self.tree, self.migrations).get_remaining_load() - split_load;
        }
        for (index, &(destination, load)) in plan.moves.iter().enumerate() {
            let amount = plan.compute_move_load(
                index,
                initial_load,
                measure_leaves(self.tree, self.migrations).get_remaining_load() - returned_load,
            );
            if amount > TOLERANCE * load {
                result = result.or(self.migrate_runs(
                    context,
                    destination,
                    amount,
                    threshold,
                    get_leaf_load,
                    compute_load_per_byte,
                ));
            }
        }
        self.migrations.pacer.is_slowed = is_slowed;
        self.migrations.pacer.is_urgent |= plan.is_urgent;
        self.migrations.suspension.min_load = Some(plan.suspension_load);
        context.counters.slowed_move_count += u64::from(is_slowed && result.is_ok());
        result
    }

    pub(crate) fn move_bytes(
        &mut self,
        context: &mut LeaderContext<'_>,
        destination: GroupId,
        size_bytes: u64,
    ) -> Result<String, String> {
        let get_score = |leaf: &Leaf| leaf.get_size_bytes() as f64 / (leaf.traffic.get_load() + 1.0);
        self.migrate_runs(
            context,
            destination,
            size_bytes as f64,
            HeatThreshold::default(),
            |leaf| leaf.get_size_bytes() as f64,
            get_score,
        )
    }

    /// Returns whether `outgoing` has far more load than the balancer meant for its destination, in leaves that a new plan
    /// can divide. The controller counts that load as moved, and its writes keep the copy from ending.
    pub(super) fn has_outgrown_destination(&self, context: &LeaderContext<'_>, outgoing: &Outgoing) -> bool {
        let Some(initial_load) = outgoing.initial_load else { return false };
        if context.now - outgoing.started_at < MIN_OUTGROWN_AGE || self.migrations.suspension.is_active() {
            return false;
        }
        let loads = self.tree.leaves.iter_overlapping(&outgoing.range).map(|(_, leaf)| get_leaf_load(leaf));
        let (load, max_leaf_load) = loads.fold((0.0, 0.0), |(sum, max), load| (sum + load, load.max(max)));
        let write_limit = f64::from(context.map.settings.split_limits.write_rate);
        load >= OUTGROWN_FACTOR * initial_load.max(write_limit) && max_leaf_load < load / 2.0
    }

    pub(crate) fn is_at_migrating_byte_limit(&self) -> bool {
        let migrating = self.migrations.list_ranges().flat_map(|range| self.tree.leaves.iter_overlapping(range));
        migrating.map(|(_, leaf)| leaf.get_size_bytes()).sum::<u64>() >= MAX_MIGRATING_BYTES
    }

    pub(super) fn can_migrate(&self, context: &LeaderContext<'_>, leaf: &Leaf) -> bool {
        leaf.traffic.arrived_at.is_none_or(|time| context.now - time >= MIN_RESIDENCE)
            && !self.migrations.overlaps(&leaf.record.shape.range)
            && !context.map.is_table_dropped(leaf.get_table_id())
    }

    /// Splits the best leaves for moving `total_load` where they are too large for one of `destination_count` equal
    /// parts. Otherwise cold leaves would move in their place, or the controller would repeat its request for ever.
    fn split_until_leaves_fit(&mut self, context: &mut LeaderContext<'_>, total_load: f64, destination_count: usize) {
        let max_load = (1.0 + TOLERANCE) * total_load / destination_count as f64;
        let max_rate = if destination_count > MAX_NARROW_PLAN_WIDTH { max_load.ceil() as u32 } else { u32::MAX };
        for _ in 0..MAX_SPLIT_COUNT {
            let leaves = self.tree.leaves.iter().filter(|(_, leaf)| self.can_migrate(context, leaf));
            let mut leaves: Vec<_> =
                leaves.map(|(range, leaf)| (compute_load_per_byte(leaf), get_leaf_load(leaf), range.clone())).collect();
            leaves.sort_by(|left, right| left.0.total_cmp(&right.0));
            let mut movable_load = 0.0;
            while movable_load < (1.0 - TOLERANCE / destination_count as f64) * total_load
                && let Some((_, load, range)) = leaves.pop()
            {
                if load <= max_load || self.tree.split_for_move(context, &range, max_rate, self.config.traffic_window) {
                    movable_load += load;
                }
            }
        }
    }

    /// Migrates leaves whose weights add up to about `amount`. Each run grows around the leaf with the best score.
    /// Those that are cold by `threshold` stay.
    fn migrate_runs(
        &mut self,
        context: &mut LeaderContext<'_>,
        destination: GroupId,
        amount: f64,
        threshold: HeatThreshold,
        get_weight: impl Fn(&Leaf) -> f64,
        get_score: impl Fn(&Leaf) -> f64,
    ) -> Result<String, String> {
        let mut remaining = amount;
        for later_run_count in (0..MAX_RUN_COUNT).rev() {
            if remaining <= TOLERANCE * amount || self.is_at_migrating_byte_limit() {
                break;
            }
            let is_movable = |leaf: &Leaf, remaining: f64| {
                get_weight(leaf) <= remaining + remaining.min(TOLERANCE * amount)
                    && !threshold.is_cold(leaf)
                    && self.can_migrate(context, leaf)
            };
            let leaves = self.tree.leaves.iter().map(|entry| entry.1);
            let seeds = leaves.filter(|leaf| get_weight(leaf) > 0.0 && is_movable(leaf, remaining));
            let Some(seed) = seeds.max_by(|left, right| get_score(left).total_cmp(&get_score(right))) else { break };
            let mut run: KeyRange = seed.record.shape.range.clone();
            let mut run_bytes = seed.get_size_bytes();
            let mut record_bytes = get_encoded_bytes(&seed.record);
            remaining -= get_weight(seed);
            while remaining > 0.0 && record_bytes < self.config.max_handoff_bytes / HANDOFF_DIVISOR {
                // Where further runs can carry the rest, they copy fewer bytes than much worse neighbours would.
                let can_end = remaining <= later_run_count as f64 * get_weight(seed) * SIMILAR_FRACTION;
                let neighbours = [self.tree.leaves.get_before(&run.start), self.tree.leaves.get(&run.end)];
                let candidates = neighbours.into_iter().flatten().filter(|(_, leaf)| {
                    leaf.get_table_id() == seed.get_table_id()
                        && run_bytes + leaf.get_size_bytes() <= MAX_RUN_BYTES
                        && is_movable(leaf, remaining)
                        && !(can_end && get_score(leaf) < SIMILAR_FRACTION * get_score(seed))
                });
                let Some((range, leaf)) =
                    candidates.max_by(|left, right| get_score(left.1).total_cmp(&get_score(right.1)))
                else {
                    break;
                };
                run = KeyRange { start: run.start.min(range.start.clone()), end: run.end.max(range.end.clone()) };
                run_bytes += leaf.get_size_bytes();
                record_bytes += get_encoded_bytes(&leaf.record);
                remaining -= get_weight(leaf);
            }
            let load = self.tree.leaves.iter_overlapping(&run).map(|(_, leaf)| get_leaf_load(leaf)).sum();
            self.start_outgoing(context, run, destination, Some(load))?;
        }
        if remaining < amount {
            Ok(format!("migrating an amount of {:.0} to group_id={destination}", amount - remaining))
        } else {
            Err(format!("no leaf of group_id={} can move within amount={amount:.0}", self.group_id))
        }
    }
}
