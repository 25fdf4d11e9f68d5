//! The worker that chooses merges, runs them in steps, and commits their results.
//!
//! Invariant: a store has at most one running merge, and the outputs of all running merges fit in the free space. A
//! merge whose output has exceeded it is not repeated until there is more.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::StoreSet;
use super::contents::Contents;
use super::files::JobOutputs;
use crate::StoreError;
use crate::directory::IoPurpose;
use crate::merge::{MergeBacklog, MergeConditions, MergeJob, MergePlan, choose_merge, measure_backlog};

/// For each store with a running merge, its purpose and the disk space that it has reserved.
pub(super) type RunningMerges = BTreeMap<u64, (IoPurpose, u64)>;
/// For the store and the inputs of each merge that has lacked space, the output limit that its next attempt needs.
pub(super) type FailedMerges = BTreeMap<(u64, BTreeSet<u64>), u64>;

/// After a lack of space, the next attempt needs what the merge had written and this fraction more.
const RETRY_MARGIN_DIVISOR: u64 = 4;

/// A merge that has begun. Dropping it abandons it.
pub struct Merge {
    stores: Arc<StoreSet>,
    store: u64,
    purpose: IoPurpose,
    input_numbers: BTreeSet<u64>,
    /// See [`MergePlan::compute_max_output_bytes`].
    max_output_bytes: u64,
    /// See [`MergePlan::compute_output_limit`].
    limit_bytes: u64,
    /// As of the last step that succeeded.
    output_bytes: u64,
    /// `None` once it has ended. The job closes its files before the outputs can be removed.
    job: Option<(MergeJob, JobOutputs)>,
}

/// The outcome of [`Merge::run_step`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MergeStep {
    /// It needs further steps.
    Continue,
    /// Its result is committed, or is no longer needed.
    Finished,
    /// It has met damage, a full volume or an error that stops the node. The next merge should follow after a pause.
    Failed,
}

impl Merge {
    /// Returns how its transfers are paced.
    pub fn get_purpose(&self) -> IoPurpose {
        self.purpose
    }

    /// Merges about [`crate::StoreConfig::merge_read_bytes`], and commits the result after the last step.
    pub fn run_step(&mut self) -> MergeStep {
        self.advance_job().unwrap_or_else(|error| {
            tracing::debug!(store = self.store, "a merge has failed: {error}");
            self.stores.record_error(&error);
            if matches!(error, StoreError::NoSpace(_)) {
                self.record_lack_of_space(&error);
            }
            MergeStep::Failed
        })
    }

    fn record_lack_of_space(&self, error: &StoreError) {
        let Self { store, output_bytes, max_output_bytes, .. } = *self;
        let mut required_bytes = output_bytes + output_bytes / RETRY_MARGIN_DIVISOR;
        // The maximum is inexact for compressed blocks, but it holds until the output exceeds it.
        if output_bytes <= max_output_bytes {
            required_bytes = required_bytes.min(max_output_bytes);
        }
        if self.stores.failed_merges.lock().insert((store, self.input_numbers.clone()), required_bytes).is_none() {
            tracing::warn!(store, output_bytes, required_bytes, "abandoned a merge: {error}");
        }
    }

    fn advance_job(&mut self) -> Result<MergeStep, StoreError> {
        let store = self.store;
        let Some((mut job, mut outputs)) = self.job.take() else { return Ok(MergeStep::Finished) };
        if !self.stores.get_contents().stores.contains_key(&store) {
            return Ok(MergeStep::Finished);
        }
        let Some(result) = job.run_step(&*self.stores.directory, &mut outputs)? else {
            self.output_bytes = job.sum_output_bytes();
            if self.output_bytes > self.limit_bytes {
                return Err(StoreError::NoSpace(format!("the output exceeds limit_bytes={}", self.limit_bytes)));
            }
            self.job = Some((job, outputs));
            return Ok(MergeStep::Continue);
        };
        outputs.commit_change(|contents| result.apply(contents.edit_layout(store)))?;
        Ok(MergeStep::Finished)
    }
}

impl Drop for Merge {
    fn drop(&mut self) {
        self.job = None;
        self.stores.merges.lock().remove(&self.store);
        self.stores.running_merge_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl StoreSet {
    /// Removes obsolete files, and begins the most urgent merge if there is one. `is_idle` tells whether clients have
    /// not written recently. Of two threads that call this, one is always left for the merges of checkpoint tables.
    pub fn begin_merge(self: &Arc<Self>, is_idle: bool) -> Option<Merge> {
        if !self.is_recovery_confirmed() || self.check_failure().is_err() {
            return None;
        }
        let conditions = self.remove_obsolete_files().and_then(|()| self.read_conditions(is_idle));
        let mut conditions = conditions.inspect_err(|error| self.record_error(error)).ok()?;
        // A merge ends under this lock after its commit, so the contents have the result of each one that has ended.
        let mut merges = self.merges.lock();
        let contents = self.get_contents();
        let reserved_bytes = merges.values().map(|(_, reserved_bytes)| reserved_bytes).sum();
        conditions.usage.free_bytes = conditions.usage.free_bytes.saturating_sub(reserved_bytes);
        let damaged_stores = self.damage.lock().list_damaged_stores(&contents);
        let is_busy = |store| merges.contains_key(&store) || damaged_stores.contains(&store);
        conditions.has_slice_merge = merges.values().any(|(purpose, _)| *purpose != IoPurpose::CheckpointMerge);
        let plan = self.choose_plan(&contents, &is_busy, conditions)?;
        let MergePlan { store, purpose, .. } = plan;
        tracing::debug!(store, ?purpose, inputs = ?plan.get_input_numbers(), "starting a merge");
        let (input_numbers, max_output_bytes) = (plan.get_input_numbers().clone(), plan.compute_max_output_bytes());
        let limit_bytes = plan.compute_output_limit(conditions.usage.free_bytes);
        merges.insert(store, (purpose, max_output_bytes.min(conditions.usage.free_bytes)));
        self.running_merge_count.fetch_add(1, Ordering::Relaxed);
        let job = Some((MergeJob::new(plan, &self.config), JobOutputs::new(self, purpose)));
        Some(Merge {
            stores: Arc::clone(self),
            store,
            purpose,
            input_numbers,
            max_output_bytes,
            limit_bytes,
            output_bytes: 0,
            job,
        })
    }

    /// A merge that has lacked space follows all others. A quota can have caused that, or a program that has since ended.
    fn choose_plan(
        &self,
        contents: &Contents,
        is_busy: &dyn Fn(u64) -> bool,
        conditions: MergeConditions,
    ) -> Option<MergePlan> {
        let mut failed_merges = self.failed_merges.lock();
        failed_merges.retain(|(store, numbers), _| {
            contents
                .stores
                .get(store)
                .is_some_and(|layout| numbers.iter().all(|number| layout.find_table(*number).is_some()))
        });
        let free_bytes = conditions.usage.free_bytes;
        let find_plan = |may_repeat: bool| {
            let is_excluded = |plan: &MergePlan| {
                let required_bytes = failed_merges.get(&(plan.store, plan.get_input_numbers().clone()));
                required_bytes
                    .is_some_and(|size_bytes| !may_repeat || plan.compute_output_limit(free_bytes) < *size_bytes)
            };
            let can_run = |plan: &MergePlan| plan.compute_max_output_bytes() <= free_bytes && !is_excluded(plan);
            let rewrite = self.plan_rewrite(contents, is_busy, &can_run).filter(|_| !conditions.has_slice_merge);
            let layouts = contents.stores.iter().map(|(store, layout)| (*store, &**layout));
            rewrite.or_else(|| choose_merge(layouts, is_busy, &is_excluded, conditions, &self.config))
        };
        find_plan(false).or_else(|| (!failed_merges.is_empty()).then(|| find_plan(true))?)
    }

    /// Returns how far the merges are behind. It visits every table.
    pub fn measure_backlog(&self, is_idle: bool) -> Result<MergeBacklog, StoreError> {
        let conditions = self.read_conditions(is_idle)?;
        let merges = self.merges.lock();
        let slice_merges = merges.iter().filter(|(_, (purpose, _))| *purpose != IoPurpose::CheckpointMerge);
        let waiting_stores: Vec<_> = slice_merges.map(|(store, _)| *store).collect();
        drop(merges);
        let contents = self.get_contents();
        let mut backlog = measure_backlog(contents.stores.values().map(|layout| &**layout), conditions, &self.config);
        // A store's checkpoint tables wait for the merge of its slice, which must therefore hurry as they accumulate.
        let waiting_layouts =
            waiting_stores.iter().filter_map(|store| contents.stores.get(store).map(|layout| &**layout));
        let waiting_backlog = measure_backlog(waiting_layouts, conditions, &self.config).checkpoint_backlog;
        backlog.slice_backlog = backlog.slice_backlog.max(waiting_backlog);
        Ok(backlog)
    }

    fn read_conditions(&self, is_idle: bool) -> Result<MergeConditions, StoreError> {
        let describe_error = |error| StoreError::Io(format!("cannot read the free disk space: {error}"));
        Ok(MergeConditions {
            used_bytes: self.get_totals().size_bytes,
            usage: self.directory.get_usage().map_err(describe_error)?,
            is_idle,
            has_slice_merge: false,
        })
    }

    /// Returns the merge that replaces a table with discarded blocks or damaged metadata.
    fn plan_rewrite(
        &self,
        contents: &Contents,
        is_busy: &dyn Fn(u64) -> bool,
        can_run: &dyn Fn(&MergePlan) -> bool,
    ) -> Option<MergePlan> {
        let damage = self.damage.lock();
        contents.iterate_tables().find_map(|(store, table)| {
            let table_number = table.get_id().number;
            let is_due = (table.has_discarded_blocks() || damage.needs_rewrite(table_number)) && !is_busy(store);
            let plan = is_due.then(|| MergePlan::rewrite_table(store, &contents.stores[&store], table_number))??;
            can_run(&plan).then_some(plan)
        })
    }
}
