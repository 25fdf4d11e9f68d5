//! Keeps the copies of large, cold leaves from delaying those of a viral range.
//!
//! Between machines such a copy takes half a minute. It counts towards the bytes that a group may migrate at once, and
//! prolongs a suspension. See `journal/decisions/1012-viral-ranges-beside-cold-leaves.md`.
//!
//! Invariant: only a migration that the balancer has chosen is aborted, and only while most of the load at stake is in far
//! fewer bytes. The next plan moves those, so no range is aborted for ever.

use super::MigrationSource;
use super::selection::{OVERHEAD_BYTES, compute_load_per_byte};
use super::source::Outgoing;
use crate::tree::Leaf;
use coppicedb_protocol::LeaderContext;

/// A leaf is cold beside one that has this multiple of its load per byte.
const COLD_FACTOR: f64 = 8.0;
/// A migration with fewer cold bytes left ends about as soon as a new one would.
const MIN_ABORTED_BYTES: u64 = 8 << 20;
/// Hot leaves take precedence only if they have at least this fraction of the write limit.
const MIN_HOT_FRACTION: f64 = 0.5;

/// The load per byte that separates the cold leaves from the hot ones. By default no leaf is cold.
#[derive(Clone, Copy, Default)]
pub(super) struct HeatThreshold(f64);

impl HeatThreshold {
    /// Returns a threshold if those of `leaves` above it have `min_hot_load`.
    fn from_leaves<'a>(leaves: impl Iterator<Item = &'a Leaf> + Clone, min_hot_load: f64) -> Option<Self> {
        let threshold = leaves.clone().map(compute_load_per_byte).fold(0.0, f64::max) / COLD_FACTOR;
        let hot_leaves = leaves.filter(|leaf| compute_load_per_byte(leaf) >= threshold);
        (hot_leaves.map(|leaf| leaf.traffic.get_load()).sum::<f64>() >= min_hot_load).then_some(Self(threshold))
    }

    /// A small leaf is never cold, since its copy delays nothing.
    pub(super) fn is_cold(self, leaf: &Leaf) -> bool {
        leaf.get_size_bytes() as f64 > OVERHEAD_BYTES && compute_load_per_byte(leaf) < self.0
    }
}

fn compute_min_hot_load(context: &LeaderContext<'_>) -> f64 {
    MIN_HOT_FRACTION * f64::from(context.map.settings.split_limits.write_rate)
}

impl MigrationSource<'_> {
    /// Prepares an urgent plan whose moves take leaves of up to `max_leaf_load`. If the hot ones among those have half of
    /// `remaining_load`, it aborts the copies of cold leaves, and returns the threshold below which no leaf should move.
    pub(super) fn prioritize_hot_leaves(
        &mut self,
        context: &mut LeaderContext<'_>,
        remaining_load: f64,
        max_leaf_load: f64,
    ) -> HeatThreshold {
        let leaves = self.tree.leaves.iter().map(|(_, leaf)| leaf);
        let leaves: Vec<&Leaf> =
            leaves.filter(|leaf| leaf.traffic.get_load() <= max_leaf_load && self.can_migrate(context, leaf)).collect();
        let min_hot_load = compute_min_hot_load(context).max(remaining_load / 2.0);
        let Some(threshold) = HeatThreshold::from_leaves(leaves.into_iter(), min_hot_load) else {
            return HeatThreshold::default();
        };
        let migrations =
            self.migrations.outgoing.iter().filter(|(_, outgoing)| self.has_cold_bytes(outgoing, threshold));
        for (id, destination) in migrations.map(|(&id, outgoing)| (id, outgoing.destination)).collect::<Vec<_>>() {
            self.abort_migration(context, id, destination);
        }
        threshold
    }

    /// Returns whether a small part of the migrating range has become hot. The controller counts its load as moved, so it
    /// would wait for all the cold bytes.
    pub(super) fn has_become_viral(&self, context: &LeaderContext<'_>, outgoing: &Outgoing) -> bool {
        let Some(initial_load) = outgoing.initial_load else { return false };
        let min_hot_load = compute_min_hot_load(context) + 2.0 * initial_load;
        let iterate_leaves = || self.tree.leaves.iter_overlapping(&outgoing.range).map(|(_, leaf)| leaf);
        iterate_leaves().map(|leaf| leaf.traffic.get_load()).sum::<f64>() >= min_hot_load
            && HeatThreshold::from_leaves(iterate_leaves().collect::<Vec<_>>().into_iter(), min_hot_load)
                .is_some_and(|threshold| self.has_cold_bytes(outgoing, threshold))
    }

    /// Returns whether the balancer has chosen `outgoing`, and its first pass has not finished some large, cold leaves.
    fn has_cold_bytes(&self, outgoing: &Outgoing, threshold: HeatThreshold) -> bool {
        let Some(range) = outgoing.get_unsent_range().filter(|_| outgoing.initial_load.is_some()) else { return false };
        let cold_leaves = self.tree.leaves.iter_overlapping(&range).filter(|(_, leaf)| threshold.is_cold(leaf));
        cold_leaves.map(|(_, leaf)| leaf.get_size_bytes()).sum::<u64>() >= MIN_ABORTED_BYTES
    }
}
