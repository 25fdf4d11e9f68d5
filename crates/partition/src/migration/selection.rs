//! Chooses the leaves that carry out the controller's instruction to move load or bytes.
//!
//! Adjacent leaves migrate together, which costs one pass over the retry records and leaves one route.

use crate::leader::PartitionLeader;
use crate::tree::Leaf;
use coppicedb_model::KeyRange;
use coppicedb_protocol::{GroupId, LeaderContext, get_encoded_bytes};
use std::time::Duration;

const MAX_RUN_COUNT: usize = 6;
/// A run ends at this size, so that its load moves within seconds.
const MAX_RUN_BYTES: u64 = 64 << 20;
/// The leaf records of a run take at most this fraction of a handoff, which leaves room for splits and for intents.
const HANDOFF_DIVISOR: usize = 4;
/// No further run starts while this much is migrating, so that copying leaves room for requests.
const MAX_MIGRATING_BYTES: u64 = 128 << 20;
/// A leaf is chosen if it exceeds the remaining amount by at most this factor.
const OVERSHOOT_FACTOR: f64 = 1.3;
/// The splits for one move. The first can be a promotion, which leaves the load in one leaf.
const MAX_SPLIT_COUNT: usize = 2;
/// A leaf is similar to the first of a run if it has this fraction of its score.
const SIMILAR_FRACTION: f64 = 0.5;
/// A leaf stays this long after a migration, until its group's report shows it.
const MIN_RESIDENCE: Duration = Duration::from_millis(600);
/// The fixed cost of a migration, expressed as bytes to copy.
const OVERHEAD_BYTES: f64 = (4 << 20) as f64;

impl PartitionLeader {
    pub(crate) fn move_load(
        &mut self,
        context: &mut LeaderContext<'_>,
        destination: GroupId,
        load: f64,
        is_urgent: bool,
    ) -> Result<String, String> {
        let is_slowed = !is_urgent && (self.migrations.pacer.is_slowed || self.migrations.outgoing.is_empty());
        if is_urgent {
            self.split_until_leaves_fit(context, load);
        }
        let get_score = |leaf: &Leaf| leaf.traffic.get_load() / (leaf.get_size_bytes() as f64 + OVERHEAD_BYTES);
        let result = self.migrate_runs(context, destination, load, |leaf| leaf.traffic.get_load(), get_score);
        self.migrations.pacer.is_slowed = is_slowed;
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
        self.migrate_runs(context, destination, size_bytes as f64, |leaf| leaf.get_size_bytes() as f64, get_score)
    }

    fn can_migrate(&self, context: &LeaderContext<'_>, leaf: &Leaf) -> bool {
        leaf.traffic.arrived_at.is_none_or(|time| context.now - time >= MIN_RESIDENCE)
            && !self.migrations.overlaps(&leaf.record.shape.range)
            && !context.map.is_table_dropped(leaf.get_table_id())
    }

    /// Splits the busiest leaf that can split, while the leaves that fit `load` have less than half of it. The
    /// controller knows only a group's busiest leaf, and would repeat its request for ever.
    fn split_until_leaves_fit(&mut self, context: &mut LeaderContext<'_>, load: f64) {
        for _ in 0..MAX_SPLIT_COUNT {
            let leaves = self.tree.leaves.iter().filter(|(_, leaf)| self.can_migrate(context, leaf));
            let (fitting, mut large): (Vec<_>, Vec<_>) = leaves
                .map(|(range, leaf)| (leaf.traffic.get_load(), range.clone()))
                .partition(|(leaf_load, _)| *leaf_load <= load * OVERSHOOT_FACTOR);
            large.sort_by(|left, right| right.0.total_cmp(&left.0));
            if fitting.iter().map(|(leaf_load, _)| leaf_load).sum::<f64>() >= load / 2.0
                || !large.iter().any(|(_, range)| self.tree.split_for_move(context, range, self.config.traffic_window))
            {
                return;
            }
        }
    }

    /// Migrates leaves whose weights add up to about `amount`. Each run grows around the leaf with the best score.
    fn migrate_runs(
        &mut self,
        context: &mut LeaderContext<'_>,
        destination: GroupId,
        amount: f64,
        get_weight: impl Fn(&Leaf) -> f64,
        get_score: impl Fn(&Leaf) -> f64,
    ) -> Result<String, String> {
        let mut remaining = amount;
        for later_run_count in (0..MAX_RUN_COUNT).rev() {
            let migrating = self.migrations.list_ranges().flat_map(|range| self.tree.leaves.iter_overlapping(range));
            if migrating.map(|(_, leaf)| leaf.get_size_bytes()).sum::<u64>() >= MAX_MIGRATING_BYTES {
                break;
            }
            let is_movable = |leaf: &Leaf, remaining: f64| {
                get_weight(leaf) <= remaining * OVERSHOOT_FACTOR && self.can_migrate(context, leaf)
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
            self.start_migration(context, run, destination)?;
        }
        if remaining < amount {
            Ok(format!("migrating an amount of {:.0} to group_id={destination}", amount - remaining))
        } else {
            Err(format!("no leaf of group_id={} can move within amount={amount:.0}", self.group_id))
        }
    }
}
