//! Reports on a data group, for the controller and for operators.

use crate::group::Group;
use crate::intents::{IN_DOUBT_AGE, Intents};
use crate::layout::RecordKind;
use crate::migration::Migrations;
use crate::tree::{LeafRecord, Tree};
use coppicedb_model::TableId;
use coppicedb_protocol::{
    AttemptId, GroupLoad, GroupResponse, Inspection, InspectionRequest, LeaderContext, MonotonicTime, PartitionKind,
    PartitionView, StreamLoad, StreamPosition, StreamSeries, get_encoded_bytes,
};
use std::collections::BTreeMap;

const MAX_HOT_KEY_COUNT: usize = 40;
const MAX_HOT_LEAF_COUNT: usize = 32;
/// About 300,000 leaves with short keys.
const MAX_INSPECTION_BYTES: usize = 32 << 20;

fn build_forwarder_view(record: LeafRecord) -> PartitionView {
    PartitionView {
        id: record.id,
        parent_ids: record.parent_ids,
        depth: record.depth,
        kind: PartitionKind::Forwarder,
        range: record.shape.range,
        generation: record.generation,
        size_bytes: 0,
        item_count: 0,
        write_rate: 0.0,
        read_rate: 0.0,
        migrating_to: None,
    }
}

/// Returns the part of a [`GroupLoad`] that describes leaves and migrations.
pub(crate) fn measure_leaves(tree: &Tree, migrations: &Migrations) -> GroupLoad {
    let mut load = GroupLoad {
        leaf_count: tree.leaves.len() as u32,
        migration_count: migrations.list_ranges().count() as u32,
        ..GroupLoad::default()
    };
    for (range, leaf) in tree.leaves.iter() {
        load.write_rate += leaf.traffic.get_write_rate();
        load.read_rate += leaf.traffic.get_read_rate();
        if migrations.overlaps(range) {
            load.outgoing_load += leaf.traffic.get_load();
        } else {
            load.max_leaf_load = load.max_leaf_load.max(leaf.traffic.get_load());
        }
        load.size_bytes += leaf.get_size_bytes();
    }
    load
}

/// The bytes per second of the samples that each generation stores, even without a record.
const SAMPLE_BYTE_RATE: f64 = 27.0;

/// Returns [`GroupLoad::stream_loads`].
pub(crate) fn measure_streams(group: &Group) -> Vec<StreamLoad> {
    let loads = group.feeds.get_stream_ids().iter().filter_map(|&feed_id| {
        let range = feed_id.get_range();
        let parts = group.tree.leaves.iter_overlapping(&range).map(|(_, leaf)| {
            let (size_bytes, record_rate) = (leaf.get_size_bytes(), leaf.traffic.get_write_rate());
            let byte_rate = record_rate * size_bytes as f64 / leaf.record.shape.usage.item_count.max(1) as f64;
            StreamLoad { feed_id, size_bytes, record_rate, byte_rate }
        });
        let load = parts.reduce(StreamLoad::add_part)?;
        let sample_key = StreamSeries::SamplesByAge.build_key(feed_id, StreamPosition::MAX);
        let sample_byte_rate = if group.tree.leaves.get(&sample_key).is_some() { SAMPLE_BYTE_RATE } else { 0.0 };
        Some(StreamLoad { byte_rate: load.byte_rate + sample_byte_rate, ..load })
    });
    loads.collect()
}

/// Returns the age in milliseconds of each attempt that is in doubt.
pub(crate) fn find_in_doubt_attempts(intents: &Intents, now: MonotonicTime) -> BTreeMap<AttemptId, u64> {
    let overdue = intents.iterate_ages(now).filter(|(_, age)| *age > IN_DOUBT_AGE);
    overdue.map(|(attempt, age)| (attempt, age.as_millis() as u64)).collect()
}

pub(crate) fn inspect_group(
    context: &mut LeaderContext<'_>,
    group: &mut Group,
    request: &InspectionRequest,
) -> GroupResponse {
    group.create_roots(context);
    let map = context.map;
    let is_selected = |record: &LeafRecord| {
        let table_id = TableId::from_key(&record.shape.range.start);
        request.table_id.is_none_or(|selected| selected == table_id) && !map.is_table_dropped(table_id)
    };
    let mut leaves: Vec<_> =
        group.tree.leaves.iter().map(|entry| entry.1).filter(|leaf| is_selected(&leaf.record)).collect();
    let mut partitions: Vec<_> = leaves
        .iter()
        .map(|leaf| PartitionView {
            kind: if leaf.record.shape.is_range_leaf { PartitionKind::Range } else { PartitionKind::Hash },
            size_bytes: leaf.get_size_bytes(),
            item_count: leaf.record.shape.usage.item_count.max(0) as u64,
            write_rate: leaf.traffic.get_write_rate(),
            read_rate: leaf.traffic.get_read_rate(),
            migrating_to: group.migrations.get_destination(&leaf.record.shape.range.start),
            ..build_forwarder_view(leaf.record.clone())
        })
        .collect();
    if request.includes_forwarders {
        let forwarders = RecordKind::Forwarder.load_records(context.store);
        partitions.extend(forwarders.into_iter().filter(is_selected).map(build_forwarder_view));
    }
    leaves.retain(|leaf| request.includes_hot_keys && leaf.get_table_id() != TableId::LEDGER);
    leaves.sort_by(|left, right| right.traffic.get_load().total_cmp(&left.traffic.get_load()));
    let busiest = leaves.iter().take(MAX_HOT_LEAF_COUNT).map(|leaf| &leaf.traffic);
    let inspection = Inspection {
        partitions,
        hot_keys: crate::shape::find_hot_keys(busiest, MAX_HOT_KEY_COUNT),
        in_doubt_attempts: find_in_doubt_attempts(&group.intents, context.now).into_iter().collect(),
        intent_count: group.intents.iter().count() as u64,
    };
    match get_encoded_bytes(&inspection) {
        ..=MAX_INSPECTION_BYTES => GroupResponse::Inspection(inspection),
        size_bytes => GroupResponse::Command(Err(format!(
            "the inspection of group_id={} has size_bytes={size_bytes}, above {MAX_INSPECTION_BYTES}",
            group.id
        ))),
    }
}
