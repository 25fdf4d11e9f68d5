//! Chooses the next compaction, whose output must fit in the free space. It does no I/O.
//! `journal/decisions/422-tiered-slices.md` has the measurements behind the constants.

use super::boundaries::Boundaries;
use super::layout::{
    LAST_LEVEL, Layout, Run, STAGING_LEVEL, Slice, TableFile, compute_mean_value_bytes, iterate_files, sum_bytes,
};

/// Checkpoints that are merged into one run, on a volume with ample free space.
const MAX_CHECKPOINT_COUNT: u64 = 12;
/// A slice with this many runs above its base is merged.
const MAX_UPPER_RUN_COUNT: usize = 10;
/// So is one whose upper runs reach this share of its base, on a volume with ample free space.
const MAX_UPPER_SHARE: f64 = 0.5;
/// So is one of which deletions would free this share.
const MAX_DELETED_SHARE: f64 = 0.25;
/// Checkpoints are merged early once their deletions would free this share of the store: without client writes, and
/// with.
const EARLY_MERGE_SHARES: (f64, f64) = (1.0 / 32.0, 0.5);
/// Smaller deletions cause no early merge.
const MIN_EARLY_MERGE_BYTES: f64 = (512 << 10) as f64;
/// The free space holds this many times the checkpoints of one merge: a backlog of three, its output, and a slice.
const FREE_SPACE_FACTOR: u64 = 6;
/// A slice of this many times the usual size is divided before it is merged.
const OVERSIZE_FACTOR: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum JobKind {
    /// Changes only the level of its files.
    Move,
    /// Must keep up with the writes.
    Merge,
    /// A merge whose only purpose is to free disk space.
    Reclaim,
}

#[derive(Debug)]
pub(super) struct Job {
    pub kind: JobKind,
    pub file_numbers: Vec<u64>,
    pub output_level: i32,
    /// The size of the inputs that it rewrites.
    pub max_output_bytes: u64,
}

impl Job {
    fn new<'a>(kind: JobKind, files: impl IntoIterator<Item = &'a TableFile>, output_level: i32) -> Self {
        let files: Vec<_> = files.into_iter().collect();
        let max_output_bytes = if kind == JobKind::Move { 0 } else { sum_bytes(files.iter().copied()) };
        Self { kind, file_numbers: files.iter().map(|file| file.number).collect(), output_level, max_output_bytes }
    }

    /// Merges `runs` into the level of the oldest.
    fn from_runs(kind: JobKind, runs: &[Run<'_>]) -> Self {
        Self::new(kind, iterate_files(runs), runs.last().expect("a merge has a run").level)
    }
}

/// The thresholds for one layout and the free space beside it.
pub(super) struct Policy<'a> {
    layout: &'a Layout,
    /// Those below the staging level.
    slices: Vec<Slice<'a>>,
    free_bytes: u64,
    checkpoint_count: u64,
    slice_bytes: u64,
    max_upper_share: f64,
}

impl<'a> Policy<'a> {
    /// `checkpoint_bytes` is the usual size of a checkpoint. Compactions shrink as the volume fills.
    pub fn new(layout: &'a Layout, checkpoint_bytes: u64, free_bytes: u64) -> Self {
        let checkpoint_count = (free_bytes / (FREE_SPACE_FACTOR * checkpoint_bytes)).clamp(1, MAX_CHECKPOINT_COUNT);
        Self {
            layout,
            slices: layout.list_slices(STAGING_LEVEL + 1),
            free_bytes,
            checkpoint_count,
            slice_bytes: checkpoint_count * checkpoint_bytes,
            max_upper_share: compute_max_upper_share(layout, free_bytes),
        }
    }

    /// Merges slices before their upper runs take the last `reserved_bytes`, below which the node refuses writes. Jobs
    /// can still use that space.
    pub fn keep_disk_reserve(self, reserved_bytes: u64) -> Self {
        Self {
            max_upper_share: compute_max_upper_share(self.layout, self.free_bytes.saturating_sub(reserved_bytes)),
            ..self
        }
    }

    /// Leaves `size_bytes` of the free space to a running job. The thresholds stay.
    pub fn reserve_space(self, size_bytes: u64) -> Self {
        Self { free_bytes: self.free_bytes.saturating_sub(size_bytes), ..self }
    }

    pub fn fit_boundaries(&self, boundaries: &mut Boundaries) {
        boundaries.fit_to_slices(&self.slices, self.slice_bytes);
    }

    /// Returns the checkpoints in level 0 over the number that starts a merge.
    pub fn measure_checkpoint_backlog(&self) -> f64 {
        self.layout.iterate_checkpoints().count() as f64 / self.checkpoint_count as f64
    }

    /// Like [`Self::measure_checkpoint_backlog`], for the slices. Their size alone never raises it to 2.
    pub fn measure_slice_backlog(&self) -> f64 {
        let upper_bytes = sum_bytes(self.slices.iter().flat_map(|slice| iterate_files(slice.get_upper_runs())));
        let base_bytes = sum_bytes(self.slices.iter().flat_map(Slice::iterate_base_files)).max(self.slice_bytes);
        let size_backlog = upper_bytes as f64 / base_bytes as f64 / self.max_upper_share;
        (self.count_upper_runs() as f64 / MAX_UPPER_RUN_COUNT as f64).max(size_backlog.min(1.75))
    }

    /// Returns the most sorted runs that a read can have to consult.
    pub fn count_sorted_runs(&self) -> usize {
        self.layout.iterate_checkpoints().count() + self.count_upper_runs() + 1
    }

    /// Returns whether level 0 should be merged. Its range deletions cover `deleted_range_bytes`.
    pub fn are_checkpoints_due(&self, deleted_range_bytes: u64, is_idle: bool) -> bool {
        let deleted_bytes =
            deleted_range_bytes + estimate_deleted_bytes(self.layout.iterate_checkpoints(), self.layout.get_files());
        let share = if is_idle { EARLY_MERGE_SHARES.0 } else { EARLY_MERGE_SHARES.1 };
        let backlog = self.measure_checkpoint_backlog();
        let min_deleted_bytes = (share * sum_bytes(self.layout.get_files()) as f64).max(MIN_EARLY_MERGE_BYTES);
        backlog >= 1.0 || (backlog > 0.0 && deleted_bytes as f64 >= min_deleted_bytes)
    }

    /// Returns the merge of level 0 into the staging level, or of as many of its oldest files as the free space holds.
    pub fn plan_checkpoint_merge(&self, deleted_range_bytes: u64) -> Option<Job> {
        let mut files: Vec<_> = self.layout.get_files().iter().filter(|file| file.level <= STAGING_LEVEL).collect();
        files.sort_by_key(|file| (-file.level, file.number));
        let slice_bytes = sum_bytes(self.layout.get_files()) - sum_bytes(files.iter().copied());
        let mut available_bytes = self.free_bytes + deleted_range_bytes.saturating_sub(slice_bytes);
        while sum_bytes(files.iter().copied()) > available_bytes {
            files.pop();
            // The range deletions can be in that file.
            available_bytes = self.free_bytes;
        }
        (files.last()?.level == 0).then(|| Job::new(JobKind::Merge, files, STAGING_LEVEL))
    }

    /// Returns the merge of all files if the store is so small that this writes less than a further run would cause.
    pub fn plan_store_merge(&self) -> Option<Job> {
        let slice_bytes = sum_bytes(self.slices.iter().flat_map(|slice| iterate_files(&slice.runs)));
        let is_small = 2 * slice_bytes <= 3 * sum_bytes(self.layout.iterate_checkpoints()).max(self.slice_bytes / 8);
        let has_space = sum_bytes(self.layout.get_files()) < self.free_bytes;
        (is_small && has_space).then(|| Job::new(JobKind::Merge, self.layout.get_files(), LAST_LEVEL))
    }

    /// Returns a move from the staging level onto a slice.
    pub fn plan_staged_move(&self) -> Option<Job> {
        plan_move(&self.layout.list_slices(STAGING_LEVEL), |level| level == STAGING_LEVEL)
    }

    /// Returns the next job below the staging level.
    pub fn plan_slice_job(&self, boundaries: &Boundaries) -> Option<Job> {
        plan_move(&self.slices, |_| true).or_else(|| {
            let jobs = self.slices.iter().filter_map(|slice| self.plan_merge(slice, boundaries));
            jobs.max_by(|(left, _), (right, _)| left.total_cmp(right)).map(|(_, job)| job)
        })
    }

    /// Returns the urgency of the slice's merge, and that merge.
    fn plan_merge(&self, slice: &Slice<'_>, boundaries: &Boundaries) -> Option<(f64, Job)> {
        let upper_runs = slice.get_upper_runs();
        let upper_bytes = sum_bytes(iterate_files(upper_runs));
        let base_bytes = sum_bytes(slice.iterate_base_files());
        let total_bytes = upper_bytes + base_bytes;
        let deleted_bytes =
            estimate_deleted_bytes(iterate_files(upper_runs), iterate_files(&slice.runs)).min(total_bytes);
        let run_score = upper_runs.len() as f64 / MAX_UPPER_RUN_COUNT as f64;
        let size_score = upper_bytes as f64 / base_bytes as f64 / self.max_upper_share;
        let (urgency, kind) = match run_score.max(size_score.min(1.5)) {
            urgency if urgency >= 1.0 => (urgency, JobKind::Merge),
            _ => (deleted_bytes as f64 / total_bytes as f64, JobKind::Reclaim),
        };
        if urgency < MAX_DELETED_SHARE {
            return None;
        }
        let has_space = total_bytes - deleted_bytes <= self.free_bytes;
        let is_oversized = !has_space || base_bytes > OVERSIZE_FACTOR * self.slice_bytes;
        let is_worth_the_base = size_score >= 0.5 || deleted_bytes as f64 >= MAX_DELETED_SHARE * total_bytes as f64;
        let runs = if is_oversized && let Some(file) = boundaries.find_divisible_file(slice) {
            if !has_space && upper_bytes > self.free_bytes {
                return (file.size_bytes <= self.free_bytes).then(|| (urgency, Job::new(kind, [file], file.level)));
            }
            upper_runs
        } else if is_worth_the_base && has_space {
            &slice.runs
        } else if run_score >= 1.0 {
            select_similar_runs(upper_runs)
        } else {
            return None;
        };
        (has_space || sum_bytes(iterate_files(runs)) <= self.free_bytes).then(|| (urgency, Job::from_runs(kind, runs)))
    }

    fn count_upper_runs(&self) -> usize {
        self.slices.iter().map(|slice| slice.get_upper_runs().len()).max().unwrap_or(0)
    }
}

fn compute_max_upper_share(layout: &Layout, available_bytes: u64) -> f64 {
    let free_share = available_bytes as f64 / sum_bytes(layout.get_files()).max(1) as f64;
    free_share.clamp(MAX_UPPER_SHARE / 8.0, MAX_UPPER_SHARE)
}

/// Returns the space of `files` that the deletions and overwrites of `newer_files` would free.
fn estimate_deleted_bytes<'a>(
    newer_files: impl Iterator<Item = &'a TableFile>,
    files: impl IntoIterator<Item = &'a TableFile>,
) -> u64 {
    let mean_value_bytes = compute_mean_value_bytes(files);
    let estimate_bytes =
        |file: &TableFile| file.deletion_count.saturating_mul(mean_value_bytes).max(file.shrinkage_bytes);
    newer_files.map(estimate_bytes).fold(0, u64::saturating_add)
}

/// Returns the newest of `runs`, up to the last that is at most a third of them all. Each merge thus triples the size
/// of the run that a value is in.
fn select_similar_runs<'a, 'b>(runs: &'a [Run<'b>]) -> &'a [Run<'b>] {
    let measure_runs = |runs: &[Run<'_>]| sum_bytes(iterate_files(runs));
    let is_small = |&index: &usize| 2 * measure_runs(&runs[index..=index]) <= measure_runs(&runs[..index]);
    &runs[..=(1..runs.len()).rfind(is_small).unwrap_or(1)]
}

/// Returns the move of a run into the free levels below it, together with the equal moves of the next slices.
fn plan_move(slices: &[Slice<'_>], may_leave: impl Fn(i32) -> bool) -> Option<Job> {
    let mut moves = slices.iter().map(|slice| {
        let free_levels = slice.runs.iter().skip(1).map(|run| run.level - 1).chain([LAST_LEVEL]);
        slice.runs.iter().zip(free_levels).filter(|(run, level)| run.level < *level && may_leave(run.level)).last()
    });
    let (first_run, output_level) = moves.by_ref().flatten().next()?;
    let is_equal = |(run, level): &(&Run<'_>, i32)| (run.level, *level) == (first_run.level, output_level);
    let later_runs = moves.map_while(|next_move| next_move.filter(is_equal)).map(|(run, _)| run);
    let files = [first_run].into_iter().chain(later_runs).flat_map(|run| run.files.iter().copied());
    Some(Job::new(JobKind::Move, files, output_level))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn test_slice_whose_upper_runs_exceed_the_free_space_is_divided_file_by_file() {
        let build_file = |number: u8, level, [first_key, last_key]: [u8; 2]| TableFile {
            number: number.into(),
            level,
            first_key: vec![first_key],
            last_key: vec![last_key],
            size_bytes: 100,
            ..TableFile::default()
        };
        let base_files = (0..20).map(|number| build_file(number, LAST_LEVEL, [number; 2]));
        let upper_files = (20..31).map(|number| build_file(number, number.into(), [0, 19]));
        let layout = Layout::new(base_files.chain(upper_files).collect());
        let policy = Policy::new(&layout, 100, 900);
        let mut boundaries = Boundaries::default();
        policy.fit_boundaries(&mut boundaries);
        let job = policy.plan_slice_job(&boundaries).expect("writes wait for this slice");
        assert_eq!((job.file_numbers, job.output_level), (vec![20], 20));
    }

    #[test]
    fn test_overwritten_values_are_merged_before_they_take_the_disk_reserve() {
        let build_slice = |key: u8| {
            [(LAST_LEVEL, 100), (LAST_LEVEL - 1, 15)].map(|(level, size_bytes)| TableFile {
                number: u64::from(key) * 100 + level as u64,
                level,
                first_key: vec![key],
                last_key: vec![key],
                size_bytes,
                ..TableFile::default()
            })
        };
        let layout = Layout::new((0..10).flat_map(build_slice).collect());
        for (reserved_bytes, has_job) in [(0, false), (175, true)] {
            let policy = Policy::new(&layout, 100, 200).keep_disk_reserve(reserved_bytes);
            assert_eq!(policy.plan_slice_job(&Boundaries::default()).is_some(), has_job);
        }
    }

    #[test]
    fn test_merges_take_no_more_than_the_free_space() {
        let build_file =
            |(number, level)| TableFile { number, level, last_key: vec![1], size_bytes: 100, ..TableFile::default() };
        let layout = Layout::new((1..).zip([0; 3].into_iter().chain(20..=LAST_LEVEL)).map(build_file).collect());
        for (free_bytes, deleted_range_bytes, expected_numbers, expected_slice_file_count) in [
            (99, 0, None, None),
            (250, 0, Some(vec![1, 2]), None),
            (0, 1_500, Some(vec![1, 2, 3]), None),
            (1_200, 0, Some(vec![1, 2, 3]), Some(12)),
        ] {
            let policy = Policy::new(&layout, 100, free_bytes + 2_000).reserve_space(2_000);
            assert_eq!(policy.plan_checkpoint_merge(deleted_range_bytes).map(|job| job.file_numbers), expected_numbers);
            let slice_job = policy.plan_slice_job(&Boundaries::default());
            assert_eq!(
                slice_job.map(|job| job.file_numbers.len()),
                expected_slice_file_count,
                "free_bytes={free_bytes}"
            );
        }
    }
}
