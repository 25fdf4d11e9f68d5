//! Divides the cluster's item bytes among its volumes.
//!
//! Equal shares keep the work of the shards even, so only a volume that an equal share would fill beyond half gets less.
//! Once all are beyond half, the shares are in proportion to the usable space. See
//! `journal/decisions/861-placement-by-bytes.md`.

use super::Volumes;
use crate::failure_domains::REPLICA_COUNT;
use coppicedb_protocol::{ClusterMap, NodeId};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet};

/// No share exceeds this fraction of its volume while another volume has room below it.
const EVEN_FILL_FRACTION: f64 = 0.5;
/// Weights are multiples of the inverse of this, so that nearly equal volumes get equal ones.
const WEIGHT_STEP_COUNT: f64 = 16.0;

/// The part of the item bytes that belongs on one process's volume.
#[derive(Clone, Copy, Debug)]
pub(super) struct ByteShare {
    pub target_bytes: f64,
    /// The share of each of its shards, relative to the mean.
    pub weight: f64,
}

struct Volume {
    process_id: NodeId,
    shard_count: f64,
    item_bytes: f64,
    /// The item bytes of one shard that would fill its part of the volume. It is infinite if the space is unknown.
    shard_capacity_bytes: f64,
}

/// Returns the share of each process that can receive replicas.
pub(super) fn compute_byte_shares(map: &ClusterMap, volumes: &Volumes) -> FxHashMap<NodeId, ByteShare> {
    let nodes = map.nodes.values().filter(|node| node.can_receive_replicas());
    // Each of exactly three zones holds one whole copy, so no byte can move between them.
    let has_copy_per_zone = nodes.clone().map(|node| &node.zone).collect::<BTreeSet<_>>().len() == REPLICA_COUNT;
    let mut shard_counts = BTreeMap::<_, BTreeMap<NodeId, f64>>::new();
    for node in nodes {
        let pool = shard_counts.entry(has_copy_per_zone.then_some(&node.zone)).or_default();
        *pool.entry(node.process_id).or_default() += 1.0;
    }
    let describe_volume = |(process_id, shard_count)| {
        let usage = volumes.get_usage(process_id);
        let shard_capacity_bytes = match usage.usable_bytes {
            0 => f64::INFINITY,
            usable_bytes => usable_bytes as f64 / volumes.amplification / shard_count,
        };
        Volume { process_id, shard_count, item_bytes: usage.get_planned_bytes() as f64, shard_capacity_bytes }
    };
    shard_counts.into_values().flat_map(|pool| divide_bytes(pool.into_iter().map(describe_volume).collect())).collect()
}

fn divide_bytes(mut pool: Vec<Volume>) -> impl Iterator<Item = (NodeId, ByteShare)> {
    pool.sort_by(|left, right| left.shard_capacity_bytes.total_cmp(&right.shard_capacity_bytes));
    let mut remaining_bytes = pool.iter().map(|volume| volume.item_bytes).sum::<f64>().max(1.0);
    let mut remaining_shard_count: f64 = pool.iter().map(|volume| volume.shard_count).sum();
    let mean_bytes = remaining_bytes / remaining_shard_count;
    let capacity_bytes: f64 = pool.iter().map(|volume| volume.shard_count * volume.shard_capacity_bytes).sum();
    let max_fraction = (remaining_bytes / capacity_bytes).max(EVEN_FILL_FRACTION);
    pool.into_iter().map(move |Volume { process_id, shard_count, shard_capacity_bytes, .. }| {
        let shard_bytes = (remaining_bytes / remaining_shard_count).min(max_fraction * shard_capacity_bytes);
        remaining_bytes -= shard_count * shard_bytes;
        remaining_shard_count -= shard_count;
        let weight = (shard_bytes / mean_bytes * WEIGHT_STEP_COUNT).round().max(1.0) / WEIGHT_STEP_COUNT;
        (process_id, ByteShare { target_bytes: (shard_count * shard_bytes).max(1.0), weight })
    })
}
