//! Chooses the next merge of a shard, whose output must fit in the free space. It does no I/O.
//! `journal/decisions/801-merge-policy.md` has the measurements behind the constants.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::Ordering;

use coppicedb_storage::DiskUsage;

use super::plan::{BaseOptions, MergePart, MergePlan};
use crate::directory::IoPurpose;
use crate::layout::Slice;
use crate::table::Table;
use crate::{Compression, StoreConfig, StoreLayout};

/// The shares of their available space that a shard's tables take, at which the next two arrays apply. Ample space is
/// traded for fewer merges.
const USED_SHARES: [f64; 4] = [0.3, 0.5, 0.6, 0.85];
/// The most that a shard's deltas may hold, as a share of its bases.
const DELTA_LIMITS: [f64; 4] = [0.5, 0.25, 0.25, 0.12];
/// That limit falls to this share as the free space nears [`StoreConfig::reserved_disk_bytes`].
const MIN_DELTA_LIMIT: f64 = 1.0 / 16.0;
/// The factor of [`StoreConfig::checkpoint_table_count`].
const CHECKPOINT_FACTORS: [f64; 4] = [1.5, 1.0, 1.0, 1.0];
/// A slice of which deletions would free this share gets new bases.
const MAX_DELETED_SHARE: f64 = 0.25;
/// Checkpoint tables are merged early once their deletions would free this share of the store: without client writes,
/// and with.
const EARLY_MERGE_SHARES: (f64, f64) = (1.0 / 32.0, 0.5);
/// They are also merged early once they take this share of the free space, so that their merge still fits.
const MAX_FREE_SPACE_SHARE: f64 = 1.0 / 8.0;
/// A base has at most this share of the volume.
const MIN_BASE_COUNT: u64 = 64;
/// Writing a base is preferred to writing a delta if it is at most this many times as large.
const MAX_BASE_MULTIPLE: u64 = 3;
/// Uncompressed bases are compressed while the free space is below this multiple of the disk reserve.
const COMPRESSION_RESERVE_MULTIPLE: u64 = 2;
/// The urgency of such a merge, which is below that of each merge that keeps up with the writes.
const COMPRESSION_URGENCY: f64 = 0.5;

/// What the choice of a merge depends on, beside the tables.
#[derive(Clone, Copy, Debug)]
pub struct MergeConditions {
    /// The free space excludes what running jobs have reserved.
    pub usage: DiskUsage,
    /// The size of the shard's tables.
    pub used_bytes: u64,
    /// Whether clients have not written recently.
    pub is_idle: bool,
    /// Whether a merge within a slice is running, so that only checkpoint tables may be merged beside it.
    pub has_slice_merge: bool,
}

impl MergeConditions {
    /// The files of other programs count as neither used nor available, since no merge can shrink them.
    fn compute_used_share(&self) -> f64 {
        self.used_bytes as f64 / (self.used_bytes + self.usage.free_bytes).max(1) as f64
    }

    /// Interpolates between `values`, which belong to [`USED_SHARES`].
    fn interpolate_values(&self, values: [f64; 4]) -> f64 {
        let used_share = self.compute_used_share();
        let index = USED_SHARES[1..3].partition_point(|share| *share <= used_share);
        let progress = (used_share - USED_SHARES[index]) / (USED_SHARES[index + 1] - USED_SHARES[index]);
        values[index] + progress.clamp(0.0, 1.0) * (values[index + 1] - values[index])
    }

    fn compute_delta_limit(&self, config: &StoreConfig) -> f64 {
        let available_bytes = self.usage.free_bytes.saturating_sub(config.reserved_disk_bytes);
        let available_share = available_bytes as f64 / self.used_bytes.max(1) as f64;
        self.interpolate_values(DELTA_LIMITS).min(available_share.max(MIN_DELTA_LIMIT))
    }

    /// Returns `table_count` over the number of checkpoint tables that starts their merge.
    fn measure_checkpoint_backlog(&self, table_count: usize, config: &StoreConfig) -> f64 {
        table_count as f64
            / (config.checkpoint_table_count as f64 * self.interpolate_values(CHECKPOINT_FACTORS)).floor()
    }

    /// Returns the size of the data blocks at which a base ends.
    fn compute_max_base_bytes(&self, config: &StoreConfig) -> u64 {
        config.max_base_bytes.min((self.usage.total_bytes / MIN_BASE_COUNT).max(2 * config.min_delta_bytes))
    }

    /// Returns whether the blocks of new bases are compressed.
    fn should_compress(&self, config: &StoreConfig) -> bool {
        match config.compression {
            Compression::Never => false,
            Compression::WhenHalfFull => self.compute_used_share() > 0.5,
            Compression::Always => true,
        }
    }
}

/// How far the merges of a shard are behind. Each figure reaches 1 when a merge is due.
#[derive(Clone, Copy, Debug, Default)]
pub struct MergeBacklog {
    /// Of the store with the most checkpoint tables.
    pub checkpoint_backlog: f64,
    /// Of the slice with the most deltas, or of the size of all deltas. That size alone never raises it to 2.
    pub slice_backlog: f64,
    /// The most tables that a read can have to consult.
    pub sorted_run_count: usize,
}

/// Returns the backlog of a shard with the stores `layouts`.
pub fn measure_backlog<'a>(
    layouts: impl Iterator<Item = &'a StoreLayout> + Clone,
    conditions: MergeConditions,
    config: &StoreConfig,
) -> MergeBacklog {
    let checkpoint_count = layouts.clone().map(|layout| layout.get_checkpoint_tables().len()).max().unwrap_or(0);
    let slices = layouts.clone().flat_map(StoreLayout::get_slices);
    let delta_count = slices.clone().map(|slice| slice.get_deltas().len()).max().unwrap_or(0);
    let size_backlog = measure_delta_share(slices, config) / conditions.compute_delta_limit(config);
    MergeBacklog {
        checkpoint_backlog: conditions.measure_checkpoint_backlog(checkpoint_count, config),
        slice_backlog: (delta_count as f64 / (config.max_delta_count + 1) as f64).max(size_backlog.min(1.75)),
        sorted_run_count: layouts.map(StoreLayout::count_sorted_runs).max().unwrap_or(0),
    }
}

fn sum_data_bytes(tables: &[Table]) -> u64 {
    tables.iter().map(|table| table.get_record().data_bytes).sum()
}

/// Returns the size of the deltas of `slices` over that of their bases.
fn measure_delta_share<'a>(slices: impl IntoIterator<Item = &'a Slice>, config: &StoreConfig) -> f64 {
    let (base_bytes, delta_bytes) = slices.into_iter().fold((0, 0), |(base_bytes, delta_bytes), slice| {
        (base_bytes + sum_data_bytes(&slice.tables[..1]), delta_bytes + sum_data_bytes(slice.get_deltas()))
    });
    delta_bytes as f64 / base_bytes.max(config.min_delta_bytes) as f64
}

#[derive(Clone)]
enum MergeKind {
    /// Removes the tables that range deletions hide.
    CoveredTables(BTreeSet<u64>),
    /// Reduces the number of checkpoint tables in the cheapest way.
    Checkpoints,
    /// Divides all checkpoint tables among the slices.
    AllCheckpoints,
    /// Merges these of a slice's tables into one delta.
    Deltas {
        slice_index: usize,
        table_indexes: Range<usize>,
    },
    Base {
        slice_index: usize,
        purpose: IoPurpose,
    },
}

struct Candidate<'a> {
    /// At least 1 for a merge that must keep up with the writes.
    urgency: f64,
    store: (u64, &'a StoreLayout),
    kind: MergeKind,
}

struct Policy<'a> {
    conditions: MergeConditions,
    config: &'a StoreConfig,
    base_options: BaseOptions,
    is_excluded: &'a dyn Fn(&MergePlan) -> bool,
}

/// The size of a merge's output that must fit in the free space.
#[derive(Clone, Copy, PartialEq, Eq)]
enum OutputSize {
    Maximum,
    /// Deletions must also free a volume that has no space for the values that they delete.
    Estimate,
}

/// Returns the most urgent merge among `stores` that fits in the free space. A store that `is_busy` gets none.
/// One that fits only by its estimate is chosen if no other is sure to fit.
pub fn choose_merge<'a>(
    stores: impl Iterator<Item = (u64, &'a StoreLayout)> + Clone,
    is_busy: &dyn Fn(u64) -> bool,
    is_excluded: &dyn Fn(&MergePlan) -> bool,
    conditions: MergeConditions,
    config: &StoreConfig,
) -> Option<MergePlan> {
    let base_options = BaseOptions {
        max_bytes: conditions.compute_max_base_bytes(config),
        is_compressed: conditions.should_compress(config),
    };
    let policy = Policy { conditions, config, base_options, is_excluded };
    let shard_share = measure_delta_share(stores.clone().flat_map(|(_, layout)| layout.get_slices()), config);
    let mut candidates = Vec::new();
    let mut shares = Vec::new();
    for store @ (_, layout) in stores.filter(|(store, _)| !is_busy(*store)) {
        let mut add_candidate = |(urgency, kind)| candidates.push(Candidate { urgency, store, kind });
        policy.find_store_merges(layout).for_each(&mut add_candidate);
        for (slice_index, slice) in layout.get_slices().iter().enumerate().filter(|_| !conditions.has_slice_merge) {
            policy.find_slice_merges(layout, slice_index).for_each(&mut add_candidate);
            shares.push((measure_delta_share([slice], config), store, slice_index));
        }
    }
    let size_urgency = shard_share / conditions.compute_delta_limit(config);
    if size_urgency > 1.0 {
        // A slice below the mean would be rewritten for little gain, while a busy store has the excess.
        shares.retain(|(share, ..)| *share >= conditions.compute_delta_limit(config));
        shares.sort_by(|left, right| right.0.total_cmp(&left.0));
        candidates.extend(shares.into_iter().map(|(_, store, slice_index)| {
            let kind = MergeKind::Base { slice_index, purpose: IoPurpose::SliceMerge };
            Candidate { urgency: size_urgency.min(1.5), store, kind }
        }));
    }
    candidates.sort_by(|left, right| right.urgency.total_cmp(&left.urgency));
    let find_plan = |size| candidates.iter().find_map(|candidate| policy.plan_merge(candidate, size));
    find_plan(OutputSize::Maximum).or_else(|| find_plan(OutputSize::Estimate))
}

impl Policy<'_> {
    fn find_store_merges(&self, layout: &StoreLayout) -> impl Iterator<Item = (f64, MergeKind)> {
        let tables = layout.get_checkpoint_tables();
        let estimates = &layout.get_estimate().slices;
        let covered_numbers: BTreeSet<_> =
            estimates.iter().flat_map(|estimate| &estimate.all_tables.covered_table_numbers).copied().collect();
        let count_urgency = self.conditions.measure_checkpoint_backlog(tables.len(), self.config);
        let max_bytes = (MAX_FREE_SPACE_SHARE * self.conditions.usage.free_bytes as f64) as u64;
        let is_too_large = sum_data_bytes(tables) >= max_bytes.max(self.config.min_delta_bytes);
        [
            (!covered_numbers.is_empty()).then_some((f64::INFINITY, MergeKind::CoveredTables(covered_numbers))),
            is_too_large.then_some((count_urgency.max(1.0), MergeKind::AllCheckpoints)),
            (count_urgency >= 1.0).then_some((count_urgency, MergeKind::Checkpoints)),
            self.are_deletions_due(layout).then_some((0.99, MergeKind::AllCheckpoints)),
        ]
        .into_iter()
        .flatten()
    }

    /// Returns whether the deletions in the checkpoint tables should reach the slices, which can then drop them.
    fn are_deletions_due(&self, layout: &StoreLayout) -> bool {
        if layout.get_checkpoint_tables().is_empty() {
            return false;
        }
        let mut deleted_bytes = layout.get_estimate().unsliced_deleted_bytes;
        for (slice, estimate) in layout.get_slices().iter().zip(&layout.get_estimate().slices) {
            let (slice_tables, all_tables) = (&estimate.slice_tables, &estimate.all_tables);
            if all_tables.has_deletions && !slice_tables.has_deletions && self.is_scanned_in_vain(slice) {
                return true;
            } else if all_tables.compute_deleted_share() >= MAX_DELETED_SHARE {
                deleted_bytes += all_tables.deleted_bytes.saturating_sub(slice_tables.deleted_bytes);
            }
        }
        let store_bytes: u64 = layout.iterate_tables().map(|table| table.get_record().data_bytes).sum();
        let share = if self.conditions.is_idle { EARLY_MERGE_SHARES.0 } else { EARLY_MERGE_SHARES.1 };
        deleted_bytes >= ((share * store_bytes as f64) as u64).max(self.config.min_delta_bytes / 2)
    }

    /// Returns whether scans have skipped as many deleted entries as a merge of `slice` would read.
    fn is_scanned_in_vain(&self, slice: &Slice) -> bool {
        let summaries = slice.tables.iter().flat_map(|table| &table.get_tail().columns);
        let entry_count: u64 = summaries.map(|summary| summary.entry_count).sum();
        slice.skipped_entry_count.load(Ordering::Relaxed) >= entry_count.max(self.config.min_skipped_entry_count)
    }

    fn find_slice_merges(&self, layout: &StoreLayout, slice_index: usize) -> impl Iterator<Item = (f64, MergeKind)> {
        let slice = &layout.get_slices()[slice_index];
        let estimate = &layout.get_estimate().slices[slice_index].slice_tables;
        let merge_base = |purpose| MergeKind::Base { slice_index, purpose };
        let is_oversized = sum_data_bytes(slice.get_deltas()) >= self.base_options.max_bytes;
        let urgency = (slice.get_deltas().len() as f64 / (self.config.max_delta_count + 1) as f64).max(1.0);
        let table_indexes = self.select_deltas(slice);
        let is_base_cheap = table_indexes.clone().is_some_and(|indexes| {
            estimate.data_bytes - estimate.deleted_bytes <= MAX_BASE_MULTIPLE * sum_data_bytes(&slice.tables[indexes])
        });
        let deleted_share = estimate.compute_deleted_share();
        let is_wasteful =
            deleted_share >= MAX_DELETED_SHARE || (estimate.has_deletions && self.is_scanned_in_vain(slice));
        // Writes in ascending order, as those of a repair or a load, never make an earlier base due.
        let needs_compression = self.base_options.is_compressed
            && !slice.tables[0].is_compressed()
            && self.conditions.usage.free_bytes < COMPRESSION_RESERVE_MULTIPLE * self.config.reserved_disk_bytes;
        [
            (is_oversized || is_base_cheap).then(|| (urgency, merge_base(IoPurpose::SliceMerge))),
            table_indexes.map(|table_indexes| (urgency, MergeKind::Deltas { slice_index, table_indexes })),
            is_wasteful.then(|| (0.9 * deleted_share, merge_base(IoPurpose::Reclaim))),
            needs_compression.then(|| (COMPRESSION_URGENCY, merge_base(IoPurpose::Reclaim))),
        ]
        .into_iter()
        .flatten()
    }

    /// Returns the indexes in `slice.tables` of several deltas of similar size, or of the smallest pair of too many.
    fn select_deltas(&self, slice: &Slice) -> Option<Range<usize>> {
        let list_windows = |count: usize| {
            slice
                .get_deltas()
                .windows(count)
                .enumerate()
                .map(move |(index, tables)| (index + 1..index + 1 + count, tables))
        };
        let similar_window = list_windows(self.config.similar_delta_count).find(|(_, tables)| {
            let max_bytes = 2 * sum_data_bytes(tables) / tables.len() as u64;
            tables.iter().all(|table| table.get_record().data_bytes <= max_bytes)
        });
        let pairs = list_windows(2).filter(|_| slice.get_deltas().len() > self.config.max_delta_count);
        similar_window.or_else(|| pairs.min_by_key(|(_, tables)| sum_data_bytes(tables))).map(|(indexes, _)| indexes)
    }

    /// Returns `None` if the merge does not fit.
    fn plan_merge(&self, candidate: &Candidate<'_>, size: OutputSize) -> Option<MergePlan> {
        let store @ (store_number, layout) = candidate.store;
        let plan = match candidate.kind.clone() {
            MergeKind::CoveredTables(table_numbers) => MergePlan::remove_tables(store_number, table_numbers),
            MergeKind::Checkpoints => match self.select_small_checkpoints(layout) {
                Some(tables) => {
                    MergePlan::new(store_number, IoPurpose::CheckpointMerge, vec![MergePart::replace_tables(tables)])
                }
                None => self.plan_distribution(store, size)?,
            },
            MergeKind::AllCheckpoints => self.plan_distribution(store, size)?,
            MergeKind::Deltas { slice_index, table_indexes } => {
                let part = MergePart::replace_tables(&layout.get_slices()[slice_index].tables[table_indexes]);
                MergePlan::new(store_number, IoPurpose::SliceMerge, vec![part])
            }
            MergeKind::Base { slice_index, purpose } => {
                let available_bytes = self.conditions.usage.free_bytes.saturating_sub(self.config.reserved_disk_bytes);
                MergePlan::merge_base(store, slice_index, purpose, self.base_options, available_bytes)
            }
        };
        self.can_run(&plan, size).then_some(plan)
    }

    fn can_run(&self, plan: &MergePlan, size: OutputSize) -> bool {
        let size_bytes = match size {
            OutputSize::Maximum => plan.compute_max_output_bytes(),
            OutputSize::Estimate => plan.estimate_output_bytes(),
        };
        size_bytes <= plan.compute_output_limit(self.conditions.usage.free_bytes) && !(self.is_excluded)(plan)
    }

    /// If the checkpoint tables would give tiny deltas, returns the newest ones, without those that are far larger.
    fn select_small_checkpoints<'a>(&self, layout: &'a StoreLayout) -> Option<&'a [Table]> {
        let mut tables = layout.get_checkpoint_tables();
        let min_delta_bytes = self.config.min_delta_bytes;
        let large_slices = layout.get_slices().iter().filter(|slice| sum_data_bytes(&slice.tables) > min_delta_bytes);
        if sum_data_bytes(tables) >= large_slices.count() as u64 * min_delta_bytes {
            return None;
        }
        while tables.len() > 2 && sum_data_bytes(&tables[..1]) > sum_data_bytes(&tables[1..]) {
            tables = &tables[1..];
        }
        Some(tables)
    }

    /// Divides as many of the oldest checkpoint tables among the slices as the free space allows.
    fn plan_distribution(&self, store: (u64, &StoreLayout), size: OutputSize) -> Option<MergePlan> {
        let table_count = store.1.get_checkpoint_tables().len();
        let get_base_bytes =
            |bases: &MergePart| if size == OutputSize::Maximum { bases.max_data_bytes } else { bases.data_bytes };
        let is_cheap = |bases: &MergePart, delta_bytes: u64| {
            get_base_bytes(bases) <= (MAX_BASE_MULTIPLE * delta_bytes).max(self.config.min_delta_bytes)
        };
        let preferred_plan = MergePlan::distribute_checkpoints(store, table_count, self.base_options, is_cheap);
        let smaller_plans = (1..=table_count).rev().map(|table_count| {
            MergePlan::distribute_checkpoints(store, table_count, self.base_options, |bases, delta_bytes| {
                get_base_bytes(bases) <= delta_bytes
            })
        });
        [preferred_plan].into_iter().chain(smaller_plans).find(|plan| self.can_run(plan, size))
    }
}
