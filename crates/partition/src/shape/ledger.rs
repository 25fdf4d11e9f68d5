//! Spreads the ledger over the groups before it has traffic (journal/decisions/474-recovery-storms.md).
//!
//! Every transaction writes the ledger. In a large cluster, the first transactions would overload its one leaf faster
//! than splits by heat could relieve it.

use super::hash_ranges::{HASH_COUNT, count_hashes};
use crate::group::Group;
use crate::migration::MigrationSource;
use coppicedb_model::{KeyPosition, KeyRange, TableId};
use coppicedb_protocol::{GroupId, LeaderContext};

/// A group keeps at most this multiple of an even share of the ledger's hashes. Most groups thus have none, so a random
/// destination soon has room, and the balancer stays free to move leaves by their load.
const MAX_SHARE_FACTOR: u128 = 6;

/// Migrates up to half of this group's share of the ledger to another group, if that share is too large.
pub(super) fn spread_ledger(context: &mut LeaderContext<'_>, group: &mut Group) {
    group.create_root(context, TableId::LEDGER);
    let ledger_range = TableId::LEDGER.get_range();
    let iterate_ranges = || group.tree.leaves.iter_overlapping(&ledger_range).map(|(range, _)| range);
    let Some(mut range) = iterate_ranges().max_by_key(|range| count_hashes(range)).cloned() else { return };
    let hash_count: u128 = iterate_ranges().map(count_hashes).sum();
    let mut group_ids: Vec<GroupId> = context.map.iterate_active_data_groups().map(|group| group.id).collect();
    if hash_count * group_ids.len() as u128 <= MAX_SHARE_FACTOR * HASH_COUNT
        || group.migrations.overlaps(&ledger_range)
        || context.store.is_batch_full()
    {
        return;
    }
    if count_hashes(&range) > hash_count / 2 {
        let mut middle = KeyPosition::from_key(&range.start);
        middle.hash += (count_hashes(&range) / 2) as u64;
        range = group.tree.isolate_leaf(context, &KeyRange { start: middle.to_boundary(), end: range.end });
    }
    group_ids.retain(|&group_id| group_id != group.id);
    if let Some(destination) = context.rng.choice(group_ids) {
        // After a refusal or an aborted migration, a later call chooses another destination.
        let _ = MigrationSource::new(group).start_migration(context, range, destination);
    }
}
