//! Reduces the inspections of all data groups to one response.
//!
//! Each inspection is reduced when it arrives, so only a tree or its outline takes memory in proportion to the leaf
//! count.

use super::{
    outline,
    types::{
        Activity, AdminError, AdminResponse, HotKeys, InDoubtTransaction, KeyRangeBucket, KeyRate, Migration,
        TableSize, Tree, TreeOutline, TreePartition, TreeSummary,
    },
};
use coppicedb_model::{Key, KeyFormat, KeyPosition, KeyRange, TableId};
use coppicedb_protocol::{
    AttemptId, ClusterMap, GroupCommand, GroupId, Inspection, InspectionRequest, PartitionId, PartitionKind,
    PartitionView, TableRecord, compute_load,
};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::{cmp::Reverse, sync::Arc};

const BUSIEST_LEAF_COUNT: usize = 100;
const MAX_LIST_LENGTH: usize = 1_000;

#[derive(PartialEq, Eq)]
pub(crate) enum InspectionPurpose {
    Tree,
    Outline { expanded_ids: BTreeSet<String> },
    Summary { bucket_count: usize },
    HotKeys { limit: usize },
    Activity,
    Size,
    Split { partition_id: PartitionId },
    Migrate { partition_id: PartitionId, destination: Option<GroupId> },
}

pub(crate) struct Collector {
    map: Arc<ClusterMap>,
    /// `None` for [`InspectionPurpose::Activity`].
    table: Option<Arc<TableRecord>>,
    purpose: InspectionPurpose,
    unanswered_groups: BTreeSet<GroupId>,
    /// The partitions that the purpose needs.
    partitions: Vec<(GroupId, PartitionView)>,
    /// The leaves of an outline. Sorting them as they arrive keeps each turn of the node short, and drops the second
    /// copy of a leaf that both ends of a migration list.
    leaves_by_start: BTreeMap<Key, (GroupId, PartitionView)>,
    totals: LeafTotals,
    /// The XOR of [`hash_bounds`] over the leaves. Each bound that two neighbours share cancels out.
    bounds_hash: u64,
    buckets: Vec<KeyRangeBucket>,
    /// Write and read rates, by whether the key is a hash key. The leaves of a hash key can be in many groups.
    key_rates: BTreeMap<(bool, Key), (f64, f64)>,
    in_doubt_attempts: BTreeMap<AttemptId, (u64, Vec<GroupId>)>,
    intent_count: u64,
    /// Reads and writes per second.
    table_rates: BTreeMap<TableId, f64>,
}

#[derive(Default)]
struct LeafTotals {
    leaf_count: u64,
    range_leaf_count: u64,
    max_depth: u32,
    size_bytes: u64,
    item_count: u64,
}

/// Returns the bounds of a range as fractions of its table's hash space.
pub(super) fn compute_fractions(range: &KeyRange) -> (f64, f64) {
    let start = KeyPosition::from_key(&range.start);
    let end = KeyPosition::from_key(&range.end);
    let get_fraction = |hash: u64| hash as f64 / u64::MAX as f64;
    (get_fraction(start.hash), if end.table_id == start.table_id { get_fraction(end.hash) } else { 1.0 })
}

fn hash_bounds(range: &KeyRange) -> u64 {
    let hasher = BuildHasherDefault::<DefaultHasher>::new();
    hasher.hash_one(&range.start[..]) ^ hasher.hash_one(&range.end[..])
}

fn add_to_buckets(buckets: &mut [KeyRangeBucket], leaf: &PartitionView) {
    let (start, end) = compute_fractions(&leaf.range);
    let start = start * buckets.len() as f64;
    let end = end * buckets.len() as f64;
    let first = (start as usize).min(buckets.len() - 1);
    let last = (end as usize).clamp(first, buckets.len() - 1);
    buckets[first].leaf_count += 1;
    for (index, bucket) in buckets.iter_mut().enumerate().take(last + 1).skip(first) {
        let overlap = end.min((index + 1) as f64) - start.max(index as f64);
        let share = if first == last { 1.0 } else { overlap / (end - start) };
        bucket.size_bytes += (leaf.size_bytes as f64 * share).round() as u64;
        bucket.write_rate += leaf.write_rate * share;
        bucket.read_rate += leaf.read_rate * share;
    }
}

pub(super) fn build_partition(schema: Option<&dyn KeyFormat>, group_id: GroupId, view: PartitionView) -> TreePartition {
    let (start_fraction, end_fraction) = compute_fractions(&view.range);
    let schema = schema.filter(|_| view.kind == PartitionKind::Range);
    TreePartition {
        id: view.id,
        hash_key: schema.and_then(|schema| schema.format_hash_key(&view.range.start)),
        parent_ids: view.parent_ids,
        depth: view.depth,
        kind: view.kind,
        group_id,
        generation: view.generation,
        size_bytes: view.size_bytes,
        item_count: view.item_count,
        write_rate: view.write_rate,
        read_rate: view.read_rate,
        start_fraction,
        end_fraction,
        migrating_to: view.migrating_to,
    }
}

impl Collector {
    pub fn new(map: Arc<ClusterMap>, table: Option<Arc<TableRecord>>, purpose: InspectionPurpose) -> Self {
        let bucket_count = if let InspectionPurpose::Summary { bucket_count } = purpose { bucket_count } else { 0 };
        Self {
            unanswered_groups: map.iterate_active_data_groups().map(|group| group.id).collect(),
            map,
            table,
            purpose,
            partitions: Vec::new(),
            leaves_by_start: BTreeMap::new(),
            totals: LeafTotals::default(),
            bounds_hash: 0,
            buckets: vec![KeyRangeBucket::default(); bucket_count],
            key_rates: BTreeMap::new(),
            in_doubt_attempts: BTreeMap::new(),
            intent_count: 0,
            table_rates: BTreeMap::new(),
        }
    }

    pub fn build_request(&self) -> InspectionRequest {
        let table_id = self.table.as_ref().map(|table| table.id);
        InspectionRequest {
            table_id,
            includes_forwarders: self.purpose == InspectionPurpose::Tree,
            includes_hot_keys: matches!(self.purpose, InspectionPurpose::HotKeys { .. }),
        }
    }

    pub fn add_inspection(&mut self, group_id: GroupId, inspection: Inspection) {
        self.unanswered_groups.remove(&group_id);
        for view in inspection.partitions {
            self.totals.leaf_count += 1;
            self.bounds_hash ^= hash_bounds(&view.range);
            self.totals.range_leaf_count += u64::from(view.kind == PartitionKind::Range);
            self.totals.max_depth = self.totals.max_depth.max(view.depth);
            self.totals.size_bytes += view.size_bytes;
            self.totals.item_count += view.item_count;
            *self.table_rates.entry(TableId::from_key(&view.range.start)).or_default() +=
                view.write_rate + view.read_rate;
            let is_needed = match self.purpose {
                InspectionPurpose::Tree => true,
                InspectionPurpose::Outline { .. } => {
                    self.leaves_by_start.insert(view.range.start.clone(), (group_id, view));
                    continue;
                }
                InspectionPurpose::Summary { .. } => {
                    add_to_buckets(&mut self.buckets, &view);
                    true
                }
                InspectionPurpose::Activity => view.migrating_to.is_some() && self.partitions.len() < MAX_LIST_LENGTH,
                InspectionPurpose::Split { partition_id } | InspectionPurpose::Migrate { partition_id, .. } => {
                    view.id == partition_id
                }
                InspectionPurpose::HotKeys { .. } | InspectionPurpose::Size => false,
            };
            if is_needed {
                self.partitions.push((group_id, view));
            }
        }
        match self.purpose {
            InspectionPurpose::Summary { .. } => {
                let get_load = |(_, leaf): &(GroupId, PartitionView)| compute_load(leaf.write_rate, leaf.read_rate);
                self.partitions.sort_by(|left, right| get_load(right).total_cmp(&get_load(left)));
                self.partitions.truncate(BUSIEST_LEAF_COUNT);
            }
            InspectionPurpose::HotKeys { .. } => {
                for hot_key in inspection.hot_keys {
                    let rates = self.key_rates.entry((hot_key.is_hash_key, hot_key.key)).or_default();
                    *rates = (rates.0 + hot_key.write_rate, rates.1 + hot_key.read_rate);
                }
            }
            InspectionPurpose::Activity => {
                self.intent_count += inspection.intent_count;
                for (attempt, age_ms) in inspection.in_doubt_attempts {
                    let (max_age_ms, group_ids) = self.in_doubt_attempts.entry(attempt).or_default();
                    *max_age_ms = age_ms.max(*max_age_ms);
                    group_ids.push(group_id);
                }
            }
            _ => {}
        }
    }

    /// Returns the command for the group that owns the leaf, if the purpose was to find one.
    pub fn build_command(&self) -> Result<Option<(GroupId, GroupCommand)>, AdminError> {
        let (InspectionPurpose::Split { partition_id } | InspectionPurpose::Migrate { partition_id, .. }) =
            self.purpose
        else {
            return Ok(None);
        };
        let Some(&(source, _)) = self.partitions.first() else {
            let message = format!("partition_id={partition_id} is not a leaf of the table");
            return Err(match self.unanswered_groups.first() {
                Some(group_id) => AdminError::Unavailable(format!("{message}, but group_id={group_id} did not answer")),
                None => AdminError::NotFound(message),
            });
        };
        let InspectionPurpose::Migrate { destination, .. } = self.purpose else {
            return Ok(Some((source, GroupCommand::Split { partition_id })));
        };
        let others = self.map.iterate_active_data_groups().map(|group| group.id).filter(|&group_id| group_id != source);
        let others = others.filter(|&group_id| destination.is_none_or(|destination| destination == group_id));
        match (others.min_by_key(|&group_id| (group_id < source, group_id)), destination) {
            (Some(destination), _) => Ok(Some((source, GroupCommand::Migrate { partition_id, destination }))),
            (None, Some(group_id)) if group_id == source => {
                Err(AdminError::Refused(format!("partition_id={partition_id} is already in group_id={group_id}")))
            }
            (None, Some(group_id)) => Err(AdminError::NotFound(format!("group_id={group_id} is not a data group"))),
            (None, None) => Err(AdminError::Refused("the cluster has only one data group".into())),
        }
    }

    pub fn build_response(mut self) -> AdminResponse {
        let unavailable_groups = self.unanswered_groups.iter().copied().collect();
        let table = self.table.as_ref().map(|table| table.name.clone()).unwrap_or_default();
        let schema = self.table.as_ref().map(|table| self.map.get_key_format(table));
        let build_partitions = |partitions: Vec<(GroupId, PartitionView)>| {
            partitions.into_iter().map(|(group_id, view)| build_partition(schema, group_id, view)).collect()
        };
        let LeafTotals { leaf_count, range_leaf_count, max_depth, size_bytes, item_count } = self.totals;
        match self.purpose {
            InspectionPurpose::Tree => {
                self.partitions.sort_by(|(_, a), (_, b)| (&a.range.start, a.depth).cmp(&(&b.range.start, b.depth)));
                AdminResponse::Tree(Tree { table, partitions: build_partitions(self.partitions), unavailable_groups })
            }
            InspectionPurpose::Outline { ref expanded_ids } => {
                let leaves: Vec<_> = self.leaves_by_start.into_values().collect();
                let (rows, is_truncated) = outline::build_rows(schema, &leaves, expanded_ids);
                AdminResponse::TreeOutline(TreeOutline { table, rows, is_truncated, unavailable_groups })
            }
            InspectionPurpose::Summary { .. } => AdminResponse::TreeSummary(TreeSummary {
                table,
                leaf_count,
                range_leaf_count,
                max_depth,
                is_complete: self
                    .table
                    .as_ref()
                    .is_some_and(|table| hash_bounds(&table.id.get_range()) == self.bounds_hash),
                buckets: self.buckets,
                busiest_leaves: build_partitions(self.partitions),
                unavailable_groups,
            }),
            InspectionPurpose::HotKeys { limit } => {
                let hash_keys = self.list_key_rates(true, limit);
                let items = self.list_key_rates(false, limit);
                AdminResponse::HotKeys(HotKeys { table, hash_keys, items, unavailable_groups })
            }
            InspectionPurpose::Activity => AdminResponse::Activity(self.build_activity(unavailable_groups)),
            _ => AdminResponse::TableSize(TableSize { size_bytes, item_count, unavailable_groups }),
        }
    }

    fn list_key_rates(&self, is_hash_key: bool, limit: usize) -> Vec<KeyRate> {
        let entries = self.key_rates.iter().filter(|((is_hash, _), _)| *is_hash == is_hash_key);
        let mut rates: Vec<KeyRate> = entries
            .filter_map(|((_, key), &(write_rate, read_rate))| {
                let schema = self.map.get_key_format(self.table.as_ref()?);
                let hash_key = schema.format_hash_key(key)?;
                let sort_key = schema.format_sort_key(key);
                Some(KeyRate { hash_key, sort_key, write_rate, read_rate })
            })
            .collect();
        rates
            .sort_by(|left, right| (right.write_rate + right.read_rate).total_cmp(&(left.write_rate + left.read_rate)));
        rates.truncate(limit);
        rates
    }

    fn build_activity(self, unavailable_groups: Vec<GroupId>) -> Activity {
        let mut in_doubt_transactions: Vec<_> = (self.in_doubt_attempts.into_iter())
            .map(|(attempt_id, (age_ms, group_ids))| InDoubtTransaction {
                attempt: attempt_id.time.0.to_string(),
                coordinator: self.map.get_process_id(attempt_id.node_id),
                age_ms,
                group_ids,
            })
            .collect();
        in_doubt_transactions.sort_by_key(|transaction| Reverse(transaction.age_ms));
        in_doubt_transactions.truncate(MAX_LIST_LENGTH);
        let migrations = self.partitions.into_iter().filter_map(|(source, leaf)| {
            let table = self.map.tables.get(&TableId::from_key(&leaf.range.start))?.name.clone();
            let partition_id = leaf.id;
            let size_bytes = leaf.size_bytes;
            Some(Migration { table, partition_id, source, destination: leaf.migrating_to?, size_bytes })
        });
        let migrations = migrations.collect();
        let rates = self.map.iterate_user_tables().filter_map(|table| Some((*self.table_rates.get(&table.id)?, table)));
        let busiest_table = rates.filter(|(rate, _)| *rate >= 1.0).max_by(|left, right| left.0.total_cmp(&right.0));
        let busiest_table = busiest_table.map(|(_, table)| table.name.clone());
        Activity {
            in_doubt_transactions,
            migrations,
            intent_count: self.intent_count,
            busiest_table,
            unavailable_groups,
        }
    }
}
